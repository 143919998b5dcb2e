//! When one CoT destination is due the perimeter.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use super::source::EventSource;
use crate::essential_thread::spawn_essential_thread;
use crate::output::read_output_time_ms;
use crate::warning::ThrottledWarning;

/// Fits a stream reader's 64 KiB buffer.
const MAX_STREAM_EVENT_BYTES: usize = 60 * 1024;
/// Fits one packet. A datagram is lost with any of its fragments, and multicast has no retries.
const MAX_DATAGRAM_EVENT_BYTES: usize = 1400;
const STREAM_REPEAT_INTERVAL: Duration = Duration::from_secs(60);
/// The interval doubles from the first to the second, so that lost shapes of a new version follow
/// soon, and clients that join a multicast group later get all.
const DATAGRAM_REPEAT_INTERVALS: [Duration; 2] =
    [Duration::from_millis(250), Duration::from_secs(20)];
/// Its length is the count, so that a write is atomic and needs no room on the disk.
const COUNT_FILE_NAME: &str = "cot-shape-count";
/// More shapes than fit into a perimeter. It bounds the deletions that a damaged file causes.
const MAX_SHAPE_COUNT: u64 = 16_384;

pub(super) struct PerimeterStream {
    max_event_bytes: usize,
    /// The first and the longest.
    repeat_intervals: [Duration; 2],
    /// The version, when it was sent, and the interval until its repetition.
    last_send: Option<(u32, Instant, Duration)>,
    max_shape_count: usize,
    /// Where `max_shape_count` is kept for the next boot. A stream keeps it in the zone ledger.
    count_path: Option<PathBuf>,
}

impl PerimeterStream {
    /// Also deletes the shapes of a perimeter that an earlier connection may have had.
    pub fn for_stream(source: &EventSource) -> Self {
        Self {
            max_event_bytes: MAX_STREAM_EVENT_BYTES,
            repeat_intervals: [STREAM_REPEAT_INTERVAL; 2],
            last_send: None,
            max_shape_count: source
                .handle
                .zone_ledger
                .update_sent_output(|_| {})
                .stream_shape_count,
            count_path: None,
        }
    }

    /// Also deletes the shapes of an earlier boot's perimeter, which a UDP client still shows.
    pub fn resume_from_file(source: &EventSource) -> Self {
        let count_path = (source.alerts.get_log_directory()).map(|path| path.join(COUNT_FILE_NAME));
        let metadata = count_path.as_ref().and_then(|path| path.metadata().ok());
        Self {
            max_event_bytes: MAX_DATAGRAM_EVENT_BYTES,
            repeat_intervals: DATAGRAM_REPEAT_INTERVALS,
            last_send: None,
            max_shape_count: metadata.map_or(0, |file| file.len().min(MAX_SHAPE_COUNT) as usize),
            count_path,
        }
    }

    /// Writes on a thread of its own, because a hung disk must not delay the positions.
    fn raise_shape_count(&mut self, source: &EventSource, shape_count: usize) {
        self.max_shape_count = shape_count;
        let Some(path) = self.count_path.clone() else {
            (source.handle.zone_ledger).update_sent_output(|sent| {
                sent.stream_shape_count = shape_count.max(sent.stream_shape_count)
            });
            return;
        };
        let warn = |error: io::Error| {
            ThrottledWarning::default().print(format_args!(
                "cannot store the count of CoT shapes: {error}"
            ));
        };
        let store = move || extend_file(&path, shape_count as u64).unwrap_or_else(warn);
        if let Err(error) = spawn_essential_thread("cot-shapes", store) {
            warn(error);
        }
    }

    pub fn encode_due_events(&mut self, source: &EventSource) -> Vec<String> {
        let Some(loaded) = source.alerts.load_perimeter().unwrap_or_default() else {
            return Vec::new();
        };
        let [first_interval, max_interval] = self.repeat_intervals;
        let interval = match self.last_send.filter(|sent| sent.0 == loaded.version) {
            Some((_, sent_at, interval)) if sent_at.elapsed() < interval => return Vec::new(),
            Some((_, _, interval)) => (2 * interval).min(max_interval),
            None => first_interval,
        };
        self.last_send = Some((loaded.version, Instant::now(), interval));
        let now_ms = source.handle.read_state(read_output_time_ms);
        let mut events = (source.style).encode_perimeter(
            &loaded.perimeter,
            loaded.version,
            self.max_event_bytes,
            now_ms,
        );
        if events.len() > self.max_shape_count {
            self.raise_shape_count(source, events.len());
        }
        let unused_indexes = events.len()..self.max_shape_count;
        events
            .extend(unused_indexes.map(|index| source.style.encode_shape_deletion(index, now_ms)));
        events
    }
}

fn extend_file(path: &Path, length: u64) -> io::Result<()> {
    let file = File::options().append(true).create(true).open(path)?;
    file.set_len(length.max(file.metadata()?.len()))?;
    file.sync_all()
}
