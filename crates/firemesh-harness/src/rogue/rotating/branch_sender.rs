//! Sends each branch of a forked log to its own audience.
//!
//! An uplink would reach a collector, which publishes it. A broadcast reaches ordinary nodes, which
//! have no duty to.

use std::time::Duration;

use firemesh_log::Bundle;
use firemesh_types::{FrameType, Monotonic, UnitId};

use super::frames::encode_item;
use super::transmitter::{Transmitter, build_broadcast};
use crate::rogue::behavior::{Context, IDLE_POLL_INTERVAL};
use crate::rogue::{Audience, Label};

/// Together they outlast a jamming burst, and end while the run is recent.
pub const CONFLICT_COPY_COUNT: usize = 16;
const COPY_INTERVAL: Duration = Duration::from_millis(55);

#[derive(Default)]
pub struct BranchSender {
    pub transmitter: Transmitter,
    branches: Vec<Branch>,
    next_copy_at: Monotonic,
}

struct Branch {
    bundle: Bundle,
    audience: Vec<UnitId>,
    remaining_count: usize,
}

impl BranchSender {
    /// `bundle` has one member.
    pub fn add_branch(&mut self, bundle: Bundle, audience: Vec<UnitId>, copy_count: usize) {
        self.branches.push(Branch {
            bundle,
            audience,
            remaining_count: copy_count,
        });
    }

    pub fn poll(&mut self, context: &mut Context) -> Duration {
        if self.branches.is_empty() {
            return IDLE_POLL_INTERVAL;
        }
        if context.now >= self.next_copy_at {
            self.next_copy_at = context.now + COPY_INTERVAL;
            let slot = context.get_slot();
            for branch in self
                .branches
                .iter_mut()
                .filter(|branch| branch.bundle.slot() <= slot)
            {
                branch.remaining_count -= 1;
                if context.can_transmit() {
                    branch.send_copy(context, &mut self.transmitter);
                }
            }
            self.branches.retain(|branch| branch.remaining_count > 0);
        }
        self.next_copy_at - context.now
    }
}

impl Branch {
    /// The frame is fresh, signed and tagged, so each tagged unit would act on it even in a flood.
    fn send_copy(&self, context: &mut Context, transmitter: &mut Transmitter) {
        let (item, stamp) = (encode_item(&self.bundle), transmitter.take_stamp(context));
        let broadcast = build_broadcast(context, vec![&item]);
        let (frame, tagged_units) =
            transmitter.sign_broadcast(context, &broadcast, stamp, &self.audience);
        let head = self.bundle.runs()[0].head();
        let labels = vec![Label {
            key: head.key(),
            sequence: head.slot(),
            hash: *head.hash(),
            actors: Audience::ALL,
        }];
        context.aim_frame(frame, FrameType::Junk, Audience::Only(tagged_units), labels);
    }
}
