//! `flood`: sends junk updates at a high rate, with or without using airtime.

use std::time::Duration;

use firemesh_log::{Authority, Identity};
use firemesh_proto::Output;
use firemesh_types::{FrameType, Monotonic, UnitKind};
use rand::Rng;

use super::Role;
use super::behavior::{Behavior, Context, Pacer};
use crate::scenario::Junk;

/// Junk that uses no airtime goes out in batches, so that the harness can keep up with it.
const BATCH_PERIOD: Duration = Duration::from_millis(5);

/// Makes the junk that suits one protocol.
pub trait JunkSource: Send {
    fn observe_frame(&mut self, context: &Context, frame: &[u8]);

    /// Sees an output of the honest protocol, and may replace its frame.
    fn filter_output(&mut self, _context: &mut Context, output: Output) -> Output {
        output
    }

    fn create_junk(&mut self, context: &mut Context) -> Vec<u8>;
}

pub struct Flood<S> {
    source: S,
    pacer: Pacer,
    uses_airtime: bool,
    next_batch: Monotonic,
}

impl<S> Flood<S> {
    pub fn new(role: &Role, context: &Context, source: S) -> Self {
        Self {
            source,
            pacer: Pacer::new(
                role.entry.get_rate_hz() / role.entry.count as f64,
                context.now,
            ),
            uses_airtime: role.entry.airtime.unwrap_or(false),
            next_batch: context.now,
        }
    }
}

pub fn create_random_junk(context: &mut Context, length: usize) -> Vec<u8> {
    let mut frame = vec![0; length];
    context.rng.fill(&mut frame[..]);
    frame
}

/// Flips one bit in the second half of `data`, where it is least likely to break the framing.
pub fn corrupt_tail(context: &mut Context, data: &mut [u8]) {
    if !data.is_empty() {
        data[context.rng.random_range(data.len() / 2..data.len())] ^=
            1 << context.rng.random_range(0..8);
    }
}

impl<S: JunkSource> Behavior for Flood<S> {
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        self.source.observe_frame(context, frame);
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        Some(self.source.filter_output(context, output))
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        if self.uses_airtime {
            for _ in 0..self.pacer.take_due_count(context.now) {
                if context.can_transmit() {
                    let frame = self.source.create_junk(context);
                    context.broadcast_frame(frame, FrameType::Junk);
                }
            }
            return BATCH_PERIOD;
        }
        if context.now >= self.next_batch {
            self.next_batch = context.now + BATCH_PERIOD;
            let count = self.pacer.take_due_count(context.now);
            if count > 0 {
                let frames = (0..count)
                    .map(|_| self.source.create_junk(context))
                    .collect();
                context.inject_frames(frames);
            }
        }
        self.next_batch - context.now
    }
}

/// Returns `kind`, or a random other kind for `Junk::Mixed`.
pub fn draw_junk_kind(context: &mut Context, kind: Junk) -> Junk {
    match kind {
        Junk::Mixed => [Junk::Random, Junk::Spoofed, Junk::Unknown, Junk::Signed]
            [context.rng.random_range(0..4)],
        kind => kind,
    }
}

/// Returns an identity certified by a new authority, which no honest node trusts.
pub fn create_foreign_identity(context: &mut Context) -> Option<Identity> {
    let mut authority = Authority::new(
        &context.rng.random(),
        context.boot.identity.incident.slot_ms,
    );
    authority
        .enroll("stranger", UnitKind::Drone, &context.rng.random())
        .ok()
}
