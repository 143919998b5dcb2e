//! `flood`: sends junk updates at a high rate, with or without using airtime.

use std::time::Duration;

use firemesh_types::{FrameType, Monotonic};
use rand::Rng;

use super::Role;
use super::behavior::{Behavior, Context, Pacer};

/// Junk that uses no airtime goes out in batches, so that the harness can keep up with it.
const BATCH_PERIOD: Duration = Duration::from_millis(5);
const UPDATE_FRAME_BYTES: usize = 110;

pub struct Flood {
    pacer: Pacer,
    uses_airtime: bool,
    next_batch: Monotonic,
}

impl Flood {
    pub fn new(role: &Role, context: &Context) -> Self {
        Self {
            pacer: Pacer::new(
                role.entry.get_rate_hz() / role.entry.count as f64,
                context.now,
            ),
            uses_airtime: role.entry.airtime.unwrap_or(false),
            next_batch: context.now,
        }
    }

    fn create_junk(&mut self, context: &mut Context) -> Vec<u8> {
        let mut frame = vec![0; UPDATE_FRAME_BYTES];
        context.rng.fill(&mut frame[..]);
        frame
    }
}

impl Behavior for Flood {
    fn poll(&mut self, context: &mut Context) -> Duration {
        if self.uses_airtime {
            for _ in 0..self.pacer.take_due_count(context.now) {
                if context.can_transmit() {
                    let frame = self.create_junk(context);
                    context.broadcast_frame(frame, FrameType::Junk);
                }
            }
            return BATCH_PERIOD;
        }
        if context.now >= self.next_batch {
            self.next_batch = context.now + BATCH_PERIOD;
            let count = self.pacer.take_due_count(context.now);
            if count > 0 {
                let frames = (0..count).map(|_| self.create_junk(context)).collect();
                context.inject_frames(frames);
            }
        }
        self.next_batch - context.now
    }
}
