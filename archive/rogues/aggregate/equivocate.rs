//! `equivocate`: signs two updates in one slot, and shows each to different neighbours.

use std::time::Duration;

use firemesh_log::{HashedUpdate, Update};
use firemesh_proto::Output;
use firemesh_types::{Monotonic, Slot, UnitId};

use super::branch_sender::{BranchSender, SEND_DURATION};
use crate::rogue::Role;
use crate::rogue::behavior::{Behavior, Context, displace_report};

/// The second chain ends this long before a partition heals.
const HEAL_MARGIN: Duration = Duration::from_secs(30);

pub struct Equivocate {
    audience_count: Option<usize>,
    is_across_partition: bool,
    sender: BranchSender,
    phase: Phase,
}

enum Phase {
    Waiting,
    /// The other side of a partition gets a chain of its own, of which this is the head.
    Extending {
        head: HashedUpdate,
        first_sent_at: Monotonic,
    },
    /// The honest log skips this slot. It then starts a new segment, as after a restart, so that
    /// no later link leads back to the conflict.
    Restarting(Slot),
    Done,
}

impl Equivocate {
    pub fn new(role: &Role, context: &mut Context) -> Self {
        Self {
            audience_count: role.entry.audience,
            is_across_partition: role.entry.across_partition == Some(true),
            sender: BranchSender::new(context),
            phase: Phase::Waiting,
        }
    }

    /// Returns `None` while there are no two audiences.
    fn send_first_conflict(
        &mut self,
        context: &mut Context,
        genuine: HashedUpdate,
    ) -> Option<Phase> {
        let report = displace_report(genuine.update().report)?;
        let rival = context.hash_update(Update {
            report,
            ..*genuine.update()
        });
        let [first, second] = if self.is_across_partition {
            let situation = &context.situation;
            Some([
                situation.honest_neighbours.clone(),
                self.list_far_audience(context),
            ])
            .filter(|audiences| audiences.iter().all(|audience| !audience.is_empty()))?
        } else {
            context.split_neighbours(self.audience_count)?
        };
        self.sender
            .send_updates(context, [(genuine, first), (rival, second)]);
        Some(if self.is_across_partition {
            Phase::Extending {
                head: rival,
                first_sent_at: context.now,
            }
        } else {
            Phase::Done
        })
    }

    fn extend_second_chain(&mut self, context: &mut Context, genuine: HashedUpdate) {
        let Phase::Extending {
            head,
            first_sent_at,
        } = self.phase
        else {
            return;
        };
        if context.now - first_sent_at < SEND_DURATION {
            return;
        }
        if context
            .situation
            .time_to_heal
            .is_none_or(|time| time <= HEAL_MARGIN)
        {
            self.phase = Phase::Restarting(genuine.slot() + 1);
        } else if let Some(report) = displace_report(genuine.update().report) {
            let head = context.hash_update(Update {
                slot: genuine.slot(),
                report,
                previous: Some(head.to_link()),
            });
            self.sender
                .send_updates(context, [(head, self.list_far_audience(context))]);
            self.phase = Phase::Extending {
                head,
                first_sent_at,
            };
        }
    }

    fn list_far_audience(&self, context: &Context) -> Vec<UnitId> {
        let units = context
            .situation
            .honest_neighbours_across_partition
            .iter()
            .copied();
        units
            .take(self.audience_count.unwrap_or(usize::MAX))
            .collect()
    }
}

impl Behavior for Equivocate {
    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        if let Some(genuine) = context.read_made_update(&output) {
            match self.phase {
                Phase::Waiting => {
                    self.phase = self
                        .send_first_conflict(context, genuine)
                        .unwrap_or(Phase::Waiting)
                }
                Phase::Extending { .. } => self.extend_second_chain(context, genuine),
                Phase::Restarting(_) | Phase::Done => {}
            }
        }
        self.sender.filter_output(output)
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        self.sender.poll(context)
    }

    fn get_skipped_slot(&self) -> Option<Slot> {
        match self.phase {
            Phase::Restarting(slot) => Some(slot),
            _ => None,
        }
    }
}
