//! Unverified updates from bundles that wait for some other member.
//!
//! A bundle resolves only as a whole. Without these, each member that a catching-up node lacks
//! would waste what it has received of all the others. A hint serves only as the predecessor in
//! a later bundle of the same relay, whose signature check then covers it.

use std::collections::HashMap;
use std::sync::Arc;

use firemesh_log::{Bundle, Certificate, HashedUpdate, Run};
use firemesh_types::{KeyId, Slot, UnitId};

use super::bundle_encoder::MAX_BASE_DISTANCE;
use super::wire::bundle::{Resolver, WireBundle};
use crate::replica::Replica;

const MAX_UPDATES_PER_UNIT: usize = 6;
const MAX_ENTRY_COUNT: usize = 6000;

#[derive(Default)]
pub struct Hints {
    /// By relay and unit, in increasing slots.
    updates: HashMap<(UnitId, UnitId), Vec<HashedUpdate>>,
    /// By unit: the two newest heads that were handed to the verifier. Later bundles of any relay may
    /// build on them, so that a slow processor does not make the node ask for what it has.
    /// Most entries are empty, so boxes keep the table small.
    queued_heads: Vec<[Option<Box<HashedUpdate>>; 2]>,
}

/// Looks in the verified chains first, then in one relay's hints.
pub struct HintResolver<'a> {
    replica: &'a Replica,
    hints: &'a Hints,
    relay: UnitId,
}

impl Hints {
    pub fn get_resolver<'a>(&'a self, replica: &'a Replica, relay: UnitId) -> HintResolver<'a> {
        HintResolver {
            replica,
            hints: self,
            relay,
        }
    }

    pub fn get_newest_slot(&self, relay: UnitId, unit: UnitId) -> Slot {
        self.updates
            .get(&(relay, unit))
            .and_then(|updates| updates.last())
            .into_iter()
            .chain(self.iter_queued(unit))
            .map(HashedUpdate::slot)
            .max()
            .unwrap_or(0)
    }

    pub fn add_queued(&mut self, bundle: &Bundle) {
        for head in bundle.runs().iter().map(Run::head) {
            let index = head.key().unit.to_index();
            if self.queued_heads.len() <= index {
                self.queued_heads.resize(index + 1, [None, None]);
            }
            let heads = &mut self.queued_heads[index];
            *heads = [heads[1].take(), Some(Box::new(*head))];
        }
    }

    /// Takes a bundle that has got its verdict.
    pub fn remove_queued(&mut self, bundle: &Bundle) {
        for head in bundle.runs().iter().map(Run::head) {
            for queued in self
                .queued_heads
                .get_mut(head.key().unit.to_index())
                .into_iter()
                .flatten()
            {
                queued.take_if(|queued| queued.hash() == head.hash());
            }
        }
    }

    fn iter_queued(&self, unit: UnitId) -> impl Iterator<Item = &HashedUpdate> {
        self.queued_heads
            .get(unit.to_index())
            .into_iter()
            .flatten()
            .filter_map(Option::as_deref)
    }

    /// Keeps the members of `wire` that resolve. Returns whether any is new.
    pub fn add_members(&mut self, replica: &Replica, relay: UnitId, wire: &WireBundle) -> bool {
        let mut has_added = false;
        for (unit, run) in &wire.members {
            let resolver = self.get_resolver(replica, relay);
            if resolver.get_base(*unit, wire.slot).is_some()
                || self.updates.len() >= MAX_ENTRY_COUNT
            {
                continue;
            }
            let Ok((certificate, base)) = wire.find_source(&resolver, *unit, run) else {
                continue;
            };
            let Some(run) = (run.resolve(wire.slot, certificate, base))
                .filter(|_| replica.directory.is_current(certificate.key))
            else {
                continue;
            };
            let updates = self.updates.entry((relay, *unit)).or_default();
            updates.extend(run.updates);
            updates.sort_by_key(HashedUpdate::slot);
            updates.dedup_by_key(|update| update.slot());
            updates.drain(..updates.len().saturating_sub(MAX_UPDATES_PER_UNIT));
            has_added |= updates.iter().any(|update| update.slot() == wire.slot);
        }
        has_added
    }

    /// One of the relay's bundles has failed, so its hints may be wrong.
    pub fn remove_relay(&mut self, relay: UnitId) {
        self.updates
            .retain(|(hint_relay, _), _| *hint_relay != relay);
    }

    pub fn remove_expired(&mut self, current_slot: Slot) {
        self.updates.retain(|_, updates| {
            updates
                .last()
                .is_some_and(|update| update.slot() + MAX_BASE_DISTANCE >= current_slot)
        });
        self.updates.shrink_to(self.updates.len() * 2);
    }
}

impl Resolver for HintResolver<'_> {
    fn get_base(&self, unit: UnitId, slot: Slot) -> Option<(&Arc<Certificate>, &HashedUpdate)> {
        self.replica.get_base(unit, slot).or_else(|| {
            let has_slot = |update: &&HashedUpdate| update.slot() == slot;
            let update = self.hints.iter_queued(unit).find(has_slot).or_else(|| {
                self.hints
                    .updates
                    .get(&(self.relay, unit))?
                    .iter()
                    .find(has_slot)
            })?;
            // A hint from before a rotation became known may be a thief's update.
            let current = self.replica.directory.get_current(unit)?;
            (current.key == update.key()).then_some((current, update))
        })
    }

    fn get_certificate(&self, key: KeyId) -> Option<&Arc<Certificate>> {
        self.replica.get_certificate(key)
    }
}
