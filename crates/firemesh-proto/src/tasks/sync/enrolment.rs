//! Detects that many units are enrolled at once, and decides which forwarder pushes each certificate.
//!
//! The burst outlasts several forwarder sets. A forwarder that pushed what arrived in its own round would
//! repeat the previous set for some listeners, and omit others. So a certificate stays with the set that
//! began its push. See `journal/mass-enrolment.md`.

use std::collections::BTreeMap;

use firemesh_link::budget::Budget;
use firemesh_types::UnitId;
use fixedbitset::FixedBitSet;

use super::Context;
use crate::parameters::*;

/// First certificates that arrive beyond this rate and burst are a mass enrolment.
const USUAL_RATE_HZ: f64 = 4.0;
const USUAL_BURST_COUNT: f64 = 20.0;
/// It lasts this long after the last of those, for the repairs.
const REPAIR_MS: Ms = 7000;
/// The pushes have ended when none has brought a new certificate for this long.
const PUSH_TIMEOUT_MS: Ms = 1000;
/// A forwarder continues a push that has stalled for this long, if this many of its listeners have had no copy.
const STALL_MS: Ms = 4000;
const MIN_UNCOVERED_COUNT: usize = 6;
const PENDING_TIMEOUT_MS: Ms = 12_000;

pub struct Enrolment {
    arrival_budget: Budget,
    /// When a certificate last arrived beyond that budget.
    excess_ms: Ms,
    /// By record id, so that all forwarders begin the pushes in one order.
    pending: BTreeMap<u64, Pending>,
}

struct Pending {
    /// `None` until a broadcast has carried the certificate.
    push: Option<Push>,
    expiry_ms: Ms,
}

struct Push {
    /// The node's listeners that no copy has reached.
    uncovered: FixedBitSet,
    first_copy_ms: Ms,
    last_copy_ms: Ms,
    /// True if a forwarder of one of this node's sets has sent it.
    is_owed: bool,
}

impl Default for Enrolment {
    fn default() -> Self {
        Self {
            arrival_budget: Budget::new(USUAL_RATE_HZ, USUAL_BURST_COUNT),
            excess_ms: NEVER,
            pending: BTreeMap::new(),
        }
    }
}

impl Enrolment {
    pub fn is_active(&self, now_ms: Ms) -> bool {
        now_ms - self.excess_ms < REPAIR_MS
    }

    pub fn is_pushing(&self, now_ms: Ms) -> bool {
        now_ms - self.excess_ms < PUSH_TIMEOUT_MS
    }

    /// Returns whether the pushes have ended, so that the node has missed what it still lacks.
    pub fn is_repairing(&self, now_ms: Ms) -> bool {
        self.is_active(now_ms) && !self.is_pushing(now_ms)
    }

    pub fn is_pending(&self, id: u64) -> bool {
        self.pending.contains_key(&id)
    }

    /// Takes a new first certificate that a neighbour has sent. Returns whether `take_next_id` decides on its push.
    pub fn add_certificate(&mut self, context: &Context, id: u64) -> bool {
        if !self.arrival_budget.try_spend(context.time.now, 1.0) {
            self.excess_ms = context.now_ms;
        }
        // What a node that has just started receives is new to no other node. A sparse mesh has no sets.
        let is_tracked = self.is_active(context.now_ms)
            && context.get_uptime_ms() >= CATCH_UP_MS
            && context.may_relay
            && !context.timing.is_sparse;
        if is_tracked {
            let expiry_ms = context.now_ms + PENDING_TIMEOUT_MS;
            self.pending.insert(
                id,
                Pending {
                    push: None,
                    expiry_ms,
                },
            );
        }
        is_tracked
    }

    /// Takes a copy of the record `id` in a broadcast of `sender`.
    pub fn observe_copy(&mut self, context: &Context, sender: UnitId, id: u64) {
        let Some(pending) = (self.pending.get_mut(&id)).filter(|_| !context.is_distrusted(sender))
        else {
            return;
        };
        let (selector, own_unit, round) = (
            &context.selector,
            context.get_own_unit(),
            context.get_round(),
        );
        let topology = &selector.topology;
        let push = pending.push.get_or_insert_with(|| Push {
            uncovered: topology.find_neighbours(own_unit.to_index()),
            first_copy_ms: context.now_ms,
            last_copy_ms: NEVER,
            is_owed: false,
        });
        // Consecutive sets share few forwarders, so the sender names the set.
        let sender_round =
            (round.saturating_sub(2)..=round).rfind(|round| selector.is_forwarder(sender, *round));
        push.is_owed |= sender_round.is_some_and(|round| selector.is_forwarder(own_unit, round));
        push.last_copy_ms = context.now_ms;
        (push.uncovered).difference_with(&topology.find_neighbours(sender.to_index()));
        if push.uncovered.is_clear() && topology.known.contains(own_unit.to_index()) {
            self.pending.remove(&id);
        }
    }

    /// Returns whether any certificate remains.
    pub fn remove_expired(&mut self, now_ms: Ms) -> bool {
        self.pending.retain(|_, pending| now_ms < pending.expiry_ms);
        !self.pending.is_empty()
    }

    /// Returns the id of the next certificate to push, and takes it as sent. Begun pushes go first.
    pub fn take_next_id(&mut self, context: &Context) -> Option<u64> {
        let pushes =
            (self.pending.iter()).filter_map(|(id, pending)| Some((*id, pending.push.as_ref()?)));
        let owed = pushes.filter(|(_, push)| push.is_owed);
        let id = match owed.min_by_key(|(_, push)| push.first_copy_ms) {
            Some((id, _)) => id,
            None if context.selector.is_on_duty(context.time.slot) => {
                self.find_unowned_id(context)?
            }
            None => return None,
        };
        self.pending.remove(&id);
        Some(id)
    }

    fn find_unowned_id(&self, context: &Context) -> Option<u64> {
        let topology = &context.selector.topology;
        let mut listeners = topology.find_neighbours(context.get_own_unit().to_index());
        // A long-range unit hears many forwarders.
        listeners.difference_with(&topology.drones);
        let has_stalled = |push: &Push| {
            context.now_ms - push.last_copy_ms > STALL_MS
                && push.uncovered.intersection_count(&listeners) >= MIN_UNCOVERED_COUNT
        };
        let (id, _) = (self.pending.iter())
            .find(|(_, pending)| pending.push.as_ref().is_none_or(has_stalled))?;
        Some(*id)
    }
}
