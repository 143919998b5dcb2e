//! What every part of the node works with.

use std::sync::Arc;
use std::time::Duration;

use firemesh_log::Certificate;
use firemesh_types::{FrameType, Monotonic, RadioProfile, Slot, UnitId, UnitKind};
use rand::Rng;

use super::schedule::Schedule;
use super::send_queue::SendQueue;
pub use super::send_queue::Ticket;
use super::survey::SilentWeights;
use crate::replica::Replica;
use firemesh_proto::Output;
use firemesh_proto::common::pair_keys::PairKeyCache;
use firemesh_proto::common::replica::Time;

const CONTENTION_GROWTH: f64 = 2.5;
const ELECTION_SPAN: Duration = ms(2300);
pub const COLD_START_SPAN: Duration = ms(5000);
const USUAL_QUEUE_DELAY: Duration = ms(12);
const PACING_FACTOR: u32 = 8;
const MAX_PACING_DELAY: Duration = ms(1500);
/// The same while congestion may still be a passing burst.
const MAX_BRIEF_PACING_DELAY: Duration = ms(150);

pub struct Context {
    pub time: Time,
    pub silent_weights: SilentWeights,
    pub replica: Replica,
    pub schedule: Schedule,
    /// The time between two signatures under this node's relay.
    pub period: Duration,
    pub radio: RadioProfile,
    /// False where the radios flood frames by themselves.
    pub may_forward: bool,
    pub pair_keys: PairKeyCache,
    pub outputs: Vec<Output>,
    /// When the first frame arrived.
    pub first_frame_at: Option<Monotonic>,
    /// No relay has been heard that was running before this node began to listen.
    pub is_mesh_new: bool,
    /// The node has dropped its relays and elected anew, at `first_frame_at`.
    pub has_reelected: bool,
    /// The channel has been full for seconds, or the fleet is starting, so requests must be rare.
    pub is_overloaded: bool,
    /// See `grounding.rs`.
    pub is_grounded: bool,
    pub send_queue: SendQueue,
    deadline: Monotonic,
}

/// Spaces one kind of frame by a multiple of its last wait for airtime. Radios share airtime
/// equally, so without this a crowd of requesters would starve the few relays.
#[derive(Default)]
pub struct Pacer {
    queued: Option<(Ticket, Monotonic)>,
    ready_at: Monotonic,
}

impl Pacer {
    pub fn transmit(&mut self, context: &mut Context, frame: Vec<u8>, frame_type: FrameType) {
        self.queued = Some((context.transmit(frame, frame_type), context.time.now));
    }

    /// Returns whether the last frame had left the queue when `is_ready` was last called.
    pub fn is_idle(&self) -> bool {
        self.queued.is_none()
    }

    pub fn is_ready(&mut self, context: &Context) -> bool {
        let now = context.time.now;
        if let Some((_, queued_at)) = self.queued.take_if(|(ticket, _)| context.is_sent(*ticket)) {
            self.ready_at = now
                + ((now - queued_at).saturating_sub(USUAL_QUEUE_DELAY) * PACING_FACTOR).min(
                    if context.is_overloaded {
                        MAX_PACING_DELAY
                    } else {
                        MAX_BRIEF_PACING_DELAY
                    },
                );
        }
        self.queued.is_none() && now >= self.ready_at
    }
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

impl Context {
    pub fn new(
        replica: Replica,
        radio: RadioProfile,
        may_forward: bool,
        schedule: Schedule,
    ) -> Self {
        Self {
            time: Time::default(),
            silent_weights: SilentWeights::new(replica.get_incident()),
            replica,
            schedule,
            period: Duration::ZERO,
            radio,
            may_forward,
            pair_keys: PairKeyCache::default(),
            outputs: Vec::new(),
            first_frame_at: None,
            is_mesh_new: true,
            has_reelected: false,
            is_overloaded: false,
            is_grounded: false,
            send_queue: SendQueue::default(),
            deadline: Monotonic::default(),
        }
    }

    pub fn get_own_unit(&self) -> UnitId {
        self.replica.get_own_key().unit
    }

    /// Returns the unit's current certificate, unless a proof has marked its key.
    pub fn get_unmarked(&self, unit: UnitId) -> Option<&Arc<Certificate>> {
        let directory = &self.replica.directory;
        directory.get_trusted_kind(unit)?;
        directory.get_current(unit)
    }

    pub fn is_drone(&self, unit: UnitId) -> bool {
        self.replica.directory.get_trusted_kind(unit) == Some(UnitKind::Drone)
    }

    /// Returns the time until the next signature of a unit whose last one covered `run_length` updates.
    pub fn to_period(&self, run_length: u8) -> Duration {
        let slot_count = run_length.clamp(self.schedule.cadence, self.schedule.max_cadence);
        ms(u64::from(slot_count) * u64::from(self.replica.get_incident().slot_ms))
    }

    /// Returns the time since the start of `slot`, which may come from a received frame.
    pub fn compute_age_ms(&self, slot: Slot) -> i64 {
        (self.time.unix_ms).saturating_sub(self.replica.get_incident().to_start_ms(slot))
    }

    pub fn get_listening_time(&self) -> Duration {
        self.first_frame_at
            .map_or(Duration::ZERO, |at| self.time.now - at)
    }

    /// Returns whether a large fleet has just been switched on and is still electing its relays.
    /// Each relay must send every unit's explicit form once, which fills the channel for two seconds.
    /// Bundles wait until all relays are up, so that it happens once and not again for each of them.
    pub fn is_electing(&self) -> bool {
        self.is_mesh_new && self.schedule.cadence > 1 && self.get_listening_time() < ELECTION_SPAN
    }

    /// Returns whether drones are electing the relays of a fleet that was grounded or had collapsed.
    pub fn is_reelecting(&self) -> bool {
        self.has_reelected && self.is_electing()
    }

    /// Returns whether the relays of a large fleet that has just been switched on may still be sending explicit forms.
    pub fn is_starting(&self) -> bool {
        self.is_mesh_new
            && self.schedule.cadence > 1
            && self.get_listening_time() < COLD_START_SPAN + self.schedule.start_extension
    }

    /// Returns whether newer updates than `slot` are about to follow for all units, after a new election.
    pub fn is_outdated(&self, slot: Slot) -> bool {
        let age_ms = self.compute_age_ms(slot);
        self.is_restarting() && age_ms > self.get_listening_time().as_millis() as i64
    }

    /// Returns whether a new election's relays may still be sending explicit forms.
    pub fn is_restarting(&self) -> bool {
        self.has_reelected && self.is_starting()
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
        tracing::trace!(?frame_type, length = frame.len(), "transmit");
        (self.send_queue).push_frame(self.time.now, frame, frame_type, &mut self.outputs)
    }

    /// Sends a frame ahead of those that yield.
    pub fn transmit_urgently(&mut self, frame: Vec<u8>, frame_type: FrameType) {
        tracing::trace!(?frame_type, length = frame.len(), "transmit");
        (self.send_queue).push_urgent_frame(self.time.now, frame, frame_type, &mut self.outputs);
    }

    /// Each sender waits for its last frame before it queues another, which bounds offered load.
    pub fn is_sent(&self, ticket: Ticket) -> bool {
        self.send_queue.is_sent(ticket)
    }

    /// Starts a poll, during which each part names the time at which it has work.
    pub fn begin_poll(&mut self, latest_deadline: Monotonic) {
        self.deadline = latest_deadline;
        self.send_queue.expire_frames(self.time.now);
    }

    pub fn end_poll(&mut self) {
        if let Some(due) = self.send_queue.poll(self.time.now, &mut self.outputs) {
            self.is_due(due);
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
    /// may share. About `initial_count` act on the first round, and each round multiplies that.
    pub fn draw_contention(
        &mut self,
        round_index: u32,
        initial_count: f64,
        contender_count: usize,
    ) -> bool {
        let probability = initial_count * CONTENTION_GROWTH.powi(round_index.min(30) as i32)
            / contender_count.max(1) as f64;
        self.replica.rng.random_bool(probability.min(1.0))
    }
}
