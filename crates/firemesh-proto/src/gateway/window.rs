//! Limits the bundles that are on their way to one peer, so that none waits in a transport's queue
//! while a newer one exists.

use std::collections::VecDeque;

use firemesh_types::Ms;

use super::STATUS_INTERVAL_MS;

/// About 2 s of the bundles of 5,000 units. A receiver closes a connection that exceeds it.
pub const MAX_UNPROCESSED_BYTES: usize = 256 * 1024;
/// Heads may fill only this much, so that they delay live bundles by 0.3 s at 1 Mbit/s.
const MAX_HEAD_BYTES: usize = 32 * 1024;
/// The queueing delay at which a link counts as congested.
const MAX_QUEUE_DELAY_MS: Ms = 1000;

#[derive(Default)]
pub struct SendWindow {
    /// When each bundle that is not acknowledged was sent, and its length.
    unacknowledged: VecDeque<(Ms, usize)>,
    unacknowledged_bytes: usize,
    acknowledged_count: u64,
    min_round_trip_ms: Option<Ms>,
}

impl SendWindow {
    pub fn observe_round_trip(&mut self, round_trip_ms: Ms) {
        let min_ms = self.min_round_trip_ms.get_or_insert(round_trip_ms);
        // It rises by 4 ms each second, in case the route has become longer.
        *min_ms = round_trip_ms.min(*min_ms + 1);
    }

    /// Bundles arrive in any order, so the count acknowledges the oldest ones only approximately.
    pub fn acknowledge(&mut self, processed_count: u64) {
        while self.acknowledged_count < processed_count
            && let Some((_, length)) = self.unacknowledged.pop_front()
        {
            self.acknowledged_count += 1;
            self.unacknowledged_bytes -= length;
        }
    }

    pub fn is_congested(&self, now_ms: Ms) -> bool {
        let max_age_ms =
            self.min_round_trip_ms.unwrap_or(0) + STATUS_INTERVAL_MS + MAX_QUEUE_DELAY_MS;
        // Half, because `unacknowledged_bytes` is approximate.
        self.unacknowledged_bytes >= MAX_UNPROCESSED_BYTES / 2
            || (self.unacknowledged.front()).is_some_and(|(at_ms, _)| now_ms - at_ms > max_age_ms)
    }

    /// A few heads may always go, because live bundles alone can exceed `MAX_HEAD_BYTES`.
    pub fn count_head_bytes(&self) -> usize {
        (MAX_HEAD_BYTES.saturating_sub(self.unacknowledged_bytes)).max(MAX_HEAD_BYTES / 8)
    }

    pub fn add_bundle(&mut self, now_ms: Ms, length: usize) {
        self.unacknowledged.push_back((now_ms, length));
        self.unacknowledged_bytes += length;
    }

    pub fn get_sent_count(&self) -> u64 {
        self.acknowledged_count + self.unacknowledged.len() as u64
    }

    pub fn get_acknowledged_count(&self) -> u64 {
        self.acknowledged_count
    }
}
