//! Separates a standing queue from a radio's latency and batching, if `MIN_TRANSIT_PERCENT` is set.
//!
//! Latency and batching delay some frames, and a standing queue delays all. So the queue is the least
//! transit time of the last moments, less the least ever seen. The rest of the mean is latency.

use super::parameters::*;
use std::collections::VecDeque;

#[derive(Default)]
pub struct Transit {
    /// Arrival times and transit times.
    recent: VecDeque<(i64, i64)>,
    least_ms: Option<i64>,
    latency_ms: f64,
}

impl Transit {
    /// Returns the standing queue.
    pub fn observe_frame(&mut self, now_ms: i64, transit_ms: i64) -> i64 {
        (self.recent).retain(|entry| entry.0 > now_ms - *MIN_TRANSIT_WINDOW_MS);
        self.recent.push_back((now_ms, transit_ms));
        let least_ms = self.least_ms.map_or(transit_ms, |ms| ms.min(transit_ms));
        self.least_ms = Some(least_ms);
        let recent_ms = self.recent.iter().map(|entry| entry.1).min().unwrap();
        let queue_ms = recent_ms - least_ms;
        self.latency_ms += ((transit_ms - queue_ms) as f64 - self.latency_ms) / 50.0;
        queue_ms
    }

    /// Returns what a timeout must allow for the latency of a frame and its answer.
    pub fn get_round_trip_ms(&self) -> i64 {
        (self.latency_ms as i64 - *SLACK_MS).max(0) * *ROUND_TRIP_PERCENT / 100
    }
}
