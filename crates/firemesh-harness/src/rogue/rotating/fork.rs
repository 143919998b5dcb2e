//! `fork`: signs a checkpoint that contradicts the runs before it, which honest nodes hold.
//!
//! The honest log skips the checkpoint's slot and starts a new segment, as after a restart. No two
//! updates then share a slot, and the proof needs every covered run's whole bundle.

use std::collections::BTreeSet;
use std::time::Duration;

use firemesh_log::{Checkpoint, Link, Preamble, Run};
use firemesh_proto::Output;
use firemesh_types::{Monotonic, Slot};
use rand::Rng;

use super::branch_sender::{BranchSender, CONFLICT_COPY_COUNT};
use super::frames::{decode_broadcast, get_frame, peek_item};
use super::runs::{OwnRuns, build_run, sign_run};
use crate::rogue::behavior::{Behavior, Context};

/// A longer span makes a larger proof, so the fork waits for one, but not past `SPAN_TIMEOUT`.
const SPAN_RUN_COUNT: usize = 8;
const SPAN_TIMEOUT: Duration = Duration::from_secs(4);

pub struct Fork {
    sender: BranchSender,
    own_runs: OwnRuns,
    /// The first and last slot of each own run, oldest first.
    run_slots: Vec<[Slot; 2]>,
    /// The slots of the own runs that a broadcast has carried.
    published_slots: BTreeSet<Slot>,
    deadline: Monotonic,
    forked_slot: Option<Slot>,
}

impl Fork {
    pub fn new(context: &Context) -> Self {
        Self {
            sender: BranchSender::default(),
            own_runs: OwnRuns::default(),
            run_slots: Vec::new(),
            published_slots: BTreeSet::new(),
            deadline: context.now + SPAN_TIMEOUT,
            forked_slot: None,
        }
    }

    /// Returns the forked slot, or `None` if it is too early or there are no two audiences.
    fn send_fork(&mut self, context: &mut Context, last: Run) -> Option<Slot> {
        let (head, mut first_slot, mut run_count) = (*last.head(), last.updates[0].slot(), 1);
        for &[first, last] in self.run_slots.iter().rev().take(SPAN_RUN_COUNT - 1) {
            if last + 1 == first_slot && self.published_slots.contains(&last) {
                (first_slot, run_count) = (first, run_count + 1);
            }
        }
        self.run_slots.push([last.updates[0].slot(), head.slot()]);
        if head.slot() != context.get_slot()
            || run_count < SPAN_RUN_COUNT && context.now < self.deadline
        {
            return None;
        }
        let [first, second] = context.split_neighbours(None)?;
        let (slot, digest) = (head.slot() + 1, context.rng.random());
        let slot_count = (slot - first_slot) as u8;
        let preamble = Preamble {
            checkpoint: Some(Checkpoint { slot_count, digest }),
            ..Preamble::default()
        };
        let fork = build_run(
            &last.certificate,
            slot,
            [head.update().report],
            preamble.into_boxed(),
        );
        // To the checker, a checkpoint is a link to the last update that it covers.
        context.report_linked_update(
            fork.head(),
            Some(Link {
                slot: head.slot(),
                hash: digest,
            }),
        );
        let identity = &context.boot.identity;
        self.sender
            .add_branch(sign_run(identity, last), first, CONFLICT_COPY_COUNT);
        self.sender
            .add_branch(sign_run(identity, fork), second, CONFLICT_COPY_COUNT);
        Some(slot)
    }
}

impl Behavior for Fork {
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        if self.forked_slot.is_none()
            && let Some((broadcast, _)) = decode_broadcast(context, frame)
        {
            let key = context.boot.identity.certificate.key;
            let bundles = broadcast.items.into_iter().filter_map(peek_item);
            let slots = bundles
                .filter(|(_, keys)| keys.contains(&key))
                .map(|(slot, _)| slot);
            self.published_slots.extend(slots);
        }
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if let Some(frame) = get_frame(&output) {
            self.observe_frame(context, frame);
        }
        if self.forked_slot.is_none()
            && let Some(run) = self.own_runs.find_new_run(context, &output)
        {
            self.forked_slot = self.send_fork(context, run);
        }
        Some(self.sender.transmitter.restamp_output(context, output))
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        self.sender.poll(context)
    }

    fn get_skipped_slot(&self) -> Option<Slot> {
        self.forked_slot
    }
}
