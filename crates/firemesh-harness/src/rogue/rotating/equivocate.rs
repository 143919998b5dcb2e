//! `equivocate`: signs two runs for the same slots, and shows each to different neighbours.

use std::time::Duration;

use firemesh_log::Run;
use firemesh_proto::Output;
use firemesh_replica::checkpoints::CheckpointChain;
use firemesh_types::{Slot, UpdateHash};
use rand::Rng;

use super::branch_sender::{BranchSender, CONFLICT_COPY_COUNT};
use super::frames::{decode_uplink, get_frame};
use super::runs::{OwnRuns, displace_run, sign_false_run, sign_run};
use crate::rogue::Role;
use crate::rogue::behavior::{Behavior, Context};

/// The second chain ends this long before a partition heals.
const HEAL_MARGIN: Duration = Duration::from_secs(30);
/// Of each later run that the far side gets.
const CHAIN_COPY_COUNT: usize = 5;

pub struct Equivocate {
    audience_count: Option<usize>,
    is_across_partition: bool,
    /// How the far side's chain ends: by a fake restart, or by [`Phase::Splicing`].
    fakes_restart: bool,
    sender: BranchSender,
    own_runs: OwnRuns,
    phase: Phase,
    /// The far side's chain has checkpoints of its own, and so is consistent.
    far_checkpoints: CheckpointChain,
    skipped_slot: Option<Slot>,
    /// No collector gets the run of this slot, so only the two halves hold either.
    withheld_slot: Option<Slot>,
}

#[derive(Clone, Copy)]
enum Phase {
    Waiting,
    /// The far side of a partition gets a chain of its own, which has this head.
    Extending(Slot, UpdateHash),
    /// The far side gets the genuine runs, except the next one with a checkpoint, which would expose
    /// the splice. That looks like the loss of one run.
    Splicing,
    /// The far side gets the genuine runs, so that the heads agree at the heal.
    Rejoining,
    Done,
}

impl Equivocate {
    pub fn new(role: &Role, context: &mut Context) -> Self {
        Self {
            audience_count: role.entry.audience,
            is_across_partition: role.entry.across_partition == Some(true),
            fakes_restart: context.rng.random(),
            sender: BranchSender::default(),
            own_runs: OwnRuns::default(),
            phase: Phase::Waiting,
            far_checkpoints: CheckpointChain::default(),
            skipped_slot: None,
            withheld_slot: None,
        }
    }

    fn handle_run(&mut self, context: &mut Context, genuine: Run) {
        let mut far_units = context.situation.honest_neighbours_across_partition.clone();
        far_units.truncate(self.audience_count.unwrap_or(usize::MAX));
        let is_healing = (context.situation.time_to_heal).is_none_or(|time| time <= HEAL_MARGIN);
        let (identity, slot) = (context.boot.identity.clone(), genuine.head().slot());
        match self.phase {
            Phase::Waiting if self.is_across_partition => {
                let near_units = context.situation.honest_neighbours.clone();
                if !near_units.is_empty() && !far_units.is_empty() {
                    let conflicting = self.extend_far_chain(context, &genuine, None);
                    self.sender.add_branch(
                        sign_false_run(context, conflicting),
                        far_units,
                        CONFLICT_COPY_COUNT,
                    );
                    self.sender.add_branch(
                        sign_run(&identity, genuine),
                        near_units,
                        CONFLICT_COPY_COUNT,
                    );
                }
            }
            Phase::Waiting => {
                let Some([first, second]) = context.split_neighbours(self.audience_count) else {
                    return;
                };
                let conflicting = displace_run(&genuine, genuine.preamble.clone());
                self.sender.add_branch(
                    sign_false_run(context, conflicting),
                    second,
                    CONFLICT_COPY_COUNT,
                );
                self.sender
                    .add_branch(sign_run(&identity, genuine), first, CONFLICT_COPY_COUNT);
                if self.audience_count.is_none() {
                    // A fake restart keeps the next checkpoint from exposing either run.
                    (self.withheld_slot, self.skipped_slot) =
                        (Some(slot), Some(context.get_slot() + 1));
                }
                self.phase = Phase::Done;
            }
            Phase::Extending(..) if is_healing && !self.fakes_restart => {
                self.phase = Phase::Splicing;
                self.handle_run(context, genuine);
            }
            Phase::Extending(..) if is_healing => {
                (self.phase, self.skipped_slot) = (Phase::Rejoining, Some(context.get_slot() + 1));
            }
            Phase::Extending(head_slot, hash) => {
                let previous_hash = (head_slot + 1 == genuine.updates[0].slot()).then_some(hash);
                let conflicting = self.extend_far_chain(context, &genuine, previous_hash);
                self.sender.add_branch(
                    sign_false_run(context, conflicting),
                    far_units,
                    CHAIN_COPY_COUNT,
                );
            }
            Phase::Splicing | Phase::Rejoining if far_units.is_empty() => self.phase = Phase::Done,
            Phase::Splicing if genuine.get_checkpoint().is_some() => self.phase = Phase::Rejoining,
            Phase::Splicing | Phase::Rejoining if Some(slot) > self.skipped_slot => {
                self.sender
                    .add_branch(sign_run(&identity, genuine), far_units, CHAIN_COPY_COUNT);
            }
            Phase::Splicing | Phase::Rejoining | Phase::Done => {}
        }
    }

    fn extend_far_chain(
        &mut self,
        context: &Context,
        genuine: &Run,
        previous_hash: Option<UpdateHash>,
    ) -> Run {
        (self.far_checkpoints).open_run(
            context.get_unit(),
            genuine.updates[0].slot(),
            previous_hash,
            None,
            Vec::new(),
        );
        let conflicting = displace_run(genuine, self.far_checkpoints.clone_preamble());
        self.phase = Phase::Extending(conflicting.head().slot(), *conflicting.head().hash());
        conflicting
    }
}

impl Behavior for Equivocate {
    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if !matches!(self.phase, Phase::Done)
            && let Some(run) = self.own_runs.find_new_run(context, &output)
        {
            self.handle_run(context, run);
        }
        let uplink = get_frame(&output).and_then(|frame| decode_uplink(context, frame));
        if uplink.is_some_and(|bundle| Some(bundle.slot()) == self.withheld_slot) {
            return None;
        }
        Some(self.sender.transmitter.restamp_output(context, output))
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        self.sender.poll(context)
    }

    fn get_skipped_slot(&self) -> Option<Slot> {
        self.skipped_slot
    }
}
