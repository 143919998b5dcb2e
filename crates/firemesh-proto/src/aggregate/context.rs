//! What every part of the node works with.

use std::time::Duration;

use firemesh_types::{FrameType, Monotonic, RadioProfile, UnitId};
use rand::Rng;

use super::pair_keys::PairKeyCache;
use super::schedule::Schedule;
use crate::Output;
use crate::common::replica::{Replica, Time};

/// A frame that the radio has not reported after this long is presumed sent.
const SEND_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Context {
    pub time: Time,
    pub replica: Replica,
    pub schedule: Schedule,
    pub radio: RadioProfile,
    pub pair_keys: PairKeyCache,
    pub outputs: Vec<Output>,
    queued_count: u64,
    sent_count: u64,
    queue_moved_at: Monotonic,
    deadline: Monotonic,
}

/// A frame's position in the order of sending.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ticket(u64);

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

impl Context {
    pub fn new(replica: Replica, radio: RadioProfile, schedule: Schedule) -> Self {
        Self {
            time: Time::default(),
            replica,
            schedule,
            radio,
            pair_keys: PairKeyCache::default(),
            outputs: Vec::new(),
            queued_count: 0,
            sent_count: 0,
            queue_moved_at: Monotonic::default(),
            deadline: Monotonic::default(),
        }
    }

    pub fn get_own_unit(&self) -> UnitId {
        self.replica.get_own_key().unit
    }

    pub fn get_send_key(&mut self, unit: UnitId) -> Option<[u8; 16]> {
        self.pair_keys
            .get(&self.replica, unit)
            .map(|keys| keys.send)
    }

    pub fn get_receive_key(&mut self, unit: UnitId) -> Option<[u8; 16]> {
        self.pair_keys
            .get(&self.replica, unit)
            .map(|keys| keys.receive)
    }

    pub fn transmit(&mut self, frame: Vec<u8>, frame_type: FrameType) -> Ticket {
        if self.sent_count == self.queued_count {
            self.queue_moved_at = self.time.now;
        }
        self.outputs.push(Output::Transmit { frame, frame_type });
        self.queued_count += 1;
        Ticket(self.queued_count)
    }

    /// Each sender waits for its last frame before it queues another, which bounds offered load.
    pub fn is_sent(&self, ticket: Ticket) -> bool {
        ticket.0 <= self.sent_count
    }

    pub fn count_sent_frames(&mut self, frame_count: usize) {
        self.sent_count = self.queued_count.min(self.sent_count + frame_count as u64);
        self.queue_moved_at = self.time.now;
    }

    /// Starts a poll, during which each part names the time at which it has work.
    pub fn begin_poll(&mut self, latest_deadline: Monotonic) {
        self.deadline = latest_deadline;
        if self.time.now - self.queue_moved_at > SEND_TIMEOUT {
            self.sent_count = self.queued_count;
        }
    }

    pub fn get_deadline(&self) -> Monotonic {
        self.deadline
    }

    /// Returns whether `due` has come. If not, the node is polled again when it does.
    pub fn is_due(&mut self, due: Monotonic) -> bool {
        if due > self.time.now {
            self.deadline = self.deadline.min(due);
        }
        due <= self.time.now
    }

    /// Returns a time between half and one and a half `mean_delay` from now.
    pub fn draw_time(&mut self, mean_delay: Duration) -> Monotonic {
        self.time.now + mean_delay.mul_f64(self.replica.rng.random_range(0.5..1.5))
    }

    /// Decides whether to act on round `round_index` of a request that any of `contender_count` nodes
    /// may share. About `initial_count` act on the first round, and each round triples that.
    pub fn win_contention(
        &mut self,
        round_index: u32,
        initial_count: f64,
        contender_count: usize,
    ) -> bool {
        let probability =
            initial_count * 3f64.powi(round_index.min(20) as i32) / contender_count.max(1) as f64;
        self.replica.rng.random_bool(probability.min(1.0))
    }
}
