//! The first pass over the feeds: what each node signed, and what it knew of keys and when.

use firemesh_types::{FeedEvent, KeyId, Message, Slot, UnitId};
use rayon::prelude::*;

use crate::interval::IntervalSet;
use crate::record::{HarnessMicros, SignedUpdate};
use crate::world::World;

#[derive(Default)]
pub struct NodeSummary {
    pub made: Vec<SignedUpdate>,
    /// Each fact with the time from which a process knew it, and the time at which that ended.
    facts: Vec<(Fact, HarnessMicros, HarnessMicros)>,
    pub old_relays: Vec<(HarnessMicros, Vec<(UnitId, Slot)>)>,
    pub signed_messages: Vec<(HarnessMicros, Message)>,
    pub has_shown_message: bool,
}

/// Something that a process knows until it ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fact {
    /// The key and the unit's earlier ones are replaced or revoked.
    Retired(KeyId),
    Marked(KeyId),
    HopKey {
        epoch: u32,
    },
}

impl Fact {
    pub fn from_event(event: &FeedEvent) -> Option<Self> {
        match *event {
            FeedEvent::KeyReplaced(key) => Self::from_new_key(key),
            FeedEvent::KeyRevoked(key) => Some(Self::Retired(key)),
            FeedEvent::KeyMarked(key) => Some(Self::Marked(key)),
            FeedEvent::HopKeyAdopted { epoch } => Some(Self::HopKey { epoch }),
            _ => None,
        }
    }

    pub fn from_new_key(key: KeyId) -> Option<Self> {
        Some(Self::Retired(KeyId {
            epoch: key.epoch.checked_sub(1)?,
            ..key
        }))
    }

    fn implies(self, other: Self) -> bool {
        match (self, other) {
            (Self::Retired(key), Self::Retired(other)) => {
                key.unit == other.unit && key.epoch >= other.epoch
            }
            (Self::HopKey { epoch }, Self::HopKey { epoch: other }) => epoch >= other,
            _ => self == other,
        }
    }
}

impl NodeSummary {
    pub fn read_all(world: &World) -> anyhow::Result<Vec<Self>> {
        (0..world.nodes.len())
            .into_par_iter()
            .map(|index| Self::read(world, index))
            .collect()
    }

    /// Returns the times at which the node knows `fact`.
    pub fn list_known_times(&self, fact: Fact) -> IntervalSet {
        let matching = self.facts.iter().filter(|(known, ..)| known.implies(fact));
        matching.map(|&(_, start, end)| (start, end)).collect()
    }

    pub fn list_marks(&self) -> impl Iterator<Item = (KeyId, HarnessMicros)> {
        self.facts
            .iter()
            .filter_map(|&(fact, start, _)| match fact {
                Fact::Marked(key) => Some((key, start)),
                _ => None,
            })
    }

    fn read(world: &World, node_index: usize) -> anyhow::Result<Self> {
        let mut summary = Self::default();
        for boot in &world.nodes[node_index].boots {
            world
                .open_feed(node_index, boot)
                .read_summary(|time, event| {
                    summary
                        .facts
                        .extend(Fact::from_event(&event).map(|fact| (fact, time, boot.end)));
                    summary.made.extend(SignedUpdate::from_event(&event));
                    match event {
                        FeedEvent::RelayedOld(members) => summary.old_relays.push((time, members)),
                        FeedEvent::MessageSigned(message) => {
                            summary.signed_messages.push((time, *message))
                        }
                        FeedEvent::MessageShown(_) => summary.has_shown_message = true,
                        _ => {}
                    }
                    Ok(())
                })?;
        }
        Ok(summary)
    }
}

/// Returns, for each node, the times at which it knows `fact`.
pub fn list_known_times(summaries: &[NodeSummary], fact: Fact) -> Vec<IntervalSet> {
    summaries
        .iter()
        .map(|summary| summary.list_known_times(fact))
        .collect()
}
