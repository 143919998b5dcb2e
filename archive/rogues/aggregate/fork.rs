//! `fork`: signs an update whose link contradicts one that it sent earlier.
//!
//! The honest log skips the forked slot and starts a new segment, as after a restart. No two
//! updates then share a slot, and the link is the only evidence.

use std::time::Duration;

use firemesh_log::{HashedUpdate, Link, Update};
use firemesh_proto::Output;
use firemesh_types::Slot;
use rand::Rng;

use super::branch_sender::BranchSender;
use crate::rogue::behavior::{Behavior, Context};

pub struct Fork {
    sender: BranchSender,
    forked_slot: Option<Slot>,
}

impl Fork {
    pub fn new(context: &mut Context) -> Self {
        Self {
            sender: BranchSender::new(context),
            forked_slot: None,
        }
    }

    /// Returns the forked slot, or `None` while there are no two audiences.
    fn send_fork(&mut self, context: &mut Context, head: HashedUpdate) -> Option<Slot> {
        let [first, second] = context.split_neighbours(None)?;
        // The link either skips `head`, or names its slot with another hash.
        let skipping_link = head.update().previous.filter(|_| context.rng.random());
        let link = skipping_link.unwrap_or(Link {
            slot: head.slot(),
            hash: context.rng.random(),
        });
        let fork = context.hash_update(Update {
            slot: head.slot() + 1,
            report: head.update().report,
            previous: Some(link),
        });
        self.sender
            .send_updates(context, [(head, first), (fork, second)]);
        Some(fork.slot())
    }
}

impl Behavior for Fork {
    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if self.forked_slot.is_none()
            && let Some(head) = context.read_made_update(&output)
        {
            self.forked_slot = self.send_fork(context, head);
        }
        self.sender.filter_output(output)
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        self.sender.poll(context)
    }

    fn get_skipped_slot(&self) -> Option<Slot> {
        self.forked_slot
    }
}
