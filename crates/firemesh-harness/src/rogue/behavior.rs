//! What a rogue's behaviour can see and do.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_check::record::SignedUpdate;
use firemesh_proto::{Boot, Output};
use firemesh_types::{FrameType, Monotonic, RADIO_QUEUE_CAPACITY, TimeBase};
use rand_chacha::ChaCha8Rng;

use super::{Audience, FromRogue, Label, Situation};

/// The frames that a behaviour may keep queued. The rest of the queue is the honest protocol's.
const MAX_QUEUED_ROGUE_FRAMES: usize = RADIO_QUEUE_CAPACITY / 2;

/// A misbehaviour. The honest protocol goes on running beneath it.
pub trait Behavior: Send {
    /// Sees a frame that this node or an accomplice heard.
    fn observe_frame(&mut self, _context: &mut Context, _frame: &[u8]) {}

    /// Returns what is left of an output of the honest protocol.
    fn filter_output(&mut self, _context: &mut Context, output: Output) -> Option<Output> {
        Some(output)
    }

    /// Does the work that is due, and returns the longest wait until the next call.
    fn poll(&mut self, context: &mut Context) -> Duration;
}

pub struct Context {
    pub now: Monotonic,
    /// The node's current identity, its roster and its radio. The stored state is empty.
    pub boot: Boot,
    pub time_base: Option<TimeBase>,
    pub situation: Situation,
    pub rng: ChaCha8Rng,
    pub(super) messages: Vec<FromRogue>,
    /// Who waits for each frame in the radio's queue.
    pub(super) queued_frames: VecDeque<FrameOwner>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum FrameOwner {
    Protocol,
    Behavior,
}

impl Context {
    pub fn can_transmit(&self) -> bool {
        let own_frames = self
            .queued_frames
            .iter()
            .filter(|&&owner| owner == FrameOwner::Behavior);
        self.queued_frames.len() < RADIO_QUEUE_CAPACITY
            && own_frames.count() < MAX_QUEUED_ROGUE_FRAMES
    }

    /// Queues a frame for every radio in range.
    pub fn broadcast_frame(&mut self, frame: Vec<u8>, frame_type: FrameType) {
        self.aim_frame(frame, frame_type, Audience::ALL, Vec::new());
    }

    pub fn aim_frame(
        &mut self,
        frame: Vec<u8>,
        frame_type: FrameType,
        audience: Audience,
        labels: Vec<Label>,
    ) {
        self.queued_frames.push_back(FrameOwner::Behavior);
        self.messages.push(FromRogue::Transmit {
            frame,
            frame_type,
            audience,
            labels,
        });
    }

    /// Hands `frames` to every radio in range, without loss or airtime.
    pub fn inject_frames(&mut self, frames: Vec<Vec<u8>>) {
        self.messages.push(FromRogue::Inject(frames));
    }

    /// Tells the checker of an update that this node signed outside its honest log.
    pub fn report_signed(&mut self, update: SignedUpdate) {
        self.messages.push(FromRogue::Signed(update));
    }
}

/// Turns a rate into a count of actions that are due.
pub struct Pacer {
    rate_hz: f64,
    last_time: Monotonic,
    credit: f64,
}

impl Pacer {
    pub fn new(rate_hz: f64, now: Monotonic) -> Self {
        Self {
            rate_hz,
            last_time: now,
            credit: 0.0,
        }
    }

    /// Returns how many actions became due since the last call, counting one second at most.
    pub fn take_due_count(&mut self, now: Monotonic) -> usize {
        self.credit += self.rate_hz * (now - self.last_time).as_secs_f64().min(1.0);
        self.last_time = now;
        let count = self.credit as usize;
        self.credit -= count as f64;
        count
    }
}
