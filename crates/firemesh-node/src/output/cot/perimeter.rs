//! When one CoT destination is due the perimeter.

use std::time::{Duration, Instant};

use super::source::EventSource;
use crate::output::read_output_time_ms;

/// Reaches clients that join a multicast group later, or lost a datagram.
const REPEAT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct PerimeterStream {
    /// The version, and when it was sent.
    last_send: Option<(u32, Instant)>,
    max_shape_count: usize,
}

impl PerimeterStream {
    pub fn encode_due_events(&mut self, source: &EventSource) -> Vec<String> {
        let is_sent = |version| {
            (self.last_send)
                .is_some_and(|(sent, time)| sent == version && time.elapsed() < REPEAT_INTERVAL)
        };
        let loaded = source.alerts.load_perimeter().unwrap_or_default();
        let Some(loaded) = loaded.filter(|loaded| !is_sent(loaded.version)) else {
            return Vec::new();
        };
        self.last_send = Some((loaded.version, Instant::now()));
        let now_ms = source.handle.read_state(read_output_time_ms);
        let mut events = (source.style).encode_perimeter(&loaded.perimeter, loaded.version, now_ms);
        self.max_shape_count = self.max_shape_count.max(events.len());
        let unused_indexes = events.len()..self.max_shape_count;
        events
            .extend(unused_indexes.map(|index| source.style.encode_shape_deletion(index, now_ms)));
        events
    }
}
