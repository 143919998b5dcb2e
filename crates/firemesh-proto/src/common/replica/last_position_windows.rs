//! Bounds when a retired key's last position may replace an earlier one.
//!
//! A node that was out of range gets the record that retires a key before the updates that it has
//! missed. Nothing tells those from a thief's, who can sign any slot. So the node takes one only
//! for a short time after that record reaches it while it runs, and only of a slot before that.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{KeyId, Monotonic};

/// Covers a change of hop key, and the hops through a group that returns together.
const WINDOW_DURATION: Duration = Duration::from_secs(30);

struct Window {
    record_time: Monotonic,
    /// The first digest since. An isolated node has nobody to ask.
    start_time: Option<Monotonic>,
}

impl Window {
    fn is_open(&self, now: Monotonic) -> bool {
        (self.start_time).is_none_or(|start_time| now - start_time < WINDOW_DURATION)
    }
}

#[derive(Default)]
pub struct LastPositionWindows {
    windows: BTreeMap<KeyId, Window>,
    /// When a silent unit last returned under its current key.
    return_time: Option<Monotonic>,
}

impl LastPositionWindows {
    /// Call it for the first record that retires `key`.
    pub(super) fn open_window(&mut self, now: Monotonic, key: KeyId) {
        let window = Window {
            record_time: now,
            start_time: None,
        };
        self.windows.insert(key, window);
    }

    pub fn observe_digest(&mut self, now: Monotonic) {
        self.windows.retain(|_, window| {
            window.start_time.get_or_insert(now);
            window.is_open(now)
        });
    }

    pub fn observe_return(&mut self, now: Monotonic) {
        self.return_time = Some(now);
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = KeyId> {
        self.windows.keys().copied()
    }

    /// Returns the time since the record that retires `key` arrived, if its window is open.
    pub(super) fn get_record_age(&self, now: Monotonic, key: KeyId) -> Option<Duration> {
        let window = self.windows.get(&key)?;
        window.is_open(now).then(|| now - window.record_time)
    }

    pub(super) fn has_recent_return(&self, now: Monotonic) -> bool {
        (self.return_time).is_some_and(|return_time| now - return_time < WINDOW_DURATION)
    }
}
