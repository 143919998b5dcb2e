//! Finds the recent runs that the rest of the mesh may lack, whatever kept them from it.
//!
//! At a fixed interval one member publishes an inventory of its bundles. A node that holds another
//! bundle publishes tips of its runs. So of two conflicting runs, one at least gets a tip.
//! No inventory silences another, so a false one hides nothing, and each slot is in two.
//! Inventories pause while the channel is disturbed. The skipped slots follow once airtime is idle.

use std::collections::BTreeSet;
use std::ops::Range;

use firemesh_dissemination::context::Context;
use firemesh_dissemination::plan::compute_rendezvous_hash;
use firemesh_dissemination::rounds::RoundTiming;
use firemesh_log::decode_bundle_header;
use firemesh_types::{KeyId, Slot, UnitId};
use rand::Rng;

use crate::parameters::*;
use crate::wire::inventory::Inventory;

#[derive(Default)]
pub struct InventoryCheck {
    /// The round of the last call of `take_inventory`.
    round: u64,
    /// The recent updates that a published tip has named.
    compared: BTreeSet<(Slot, KeyId)>,
    /// The slots whose inventory was due while the node was not steady, and has not come since.
    skipped_slots: BTreeSet<Slot>,
}

impl InventoryCheck {
    /// Returns an inventory, once in each round in which this node is the author and `is_steady`.
    pub fn take_inventory(
        &mut self,
        context: &mut Context,
        max_length: usize,
        is_steady: bool,
    ) -> Option<Inventory> {
        let (round, round_count) = (context.get_round(), get_interval_round_count(context));
        if std::mem::replace(&mut self.round, round) == round {
            return None;
        }
        self.compared
            .retain(|(slot, _)| is_recent_slot(context, *slot));
        let author = (context.planner.iter_members(round))
            .min_by_key(|unit| compute_rendezvous_hash(round, unit.to_index()));
        let age = context.timing.count_slots(MIN_INVENTORY_AGE_MS);
        let mut end = context.time.slot.checked_sub(age)? + 1;
        // A node that has just joined lacks the earlier slots.
        let joined_age_ms = context.now_ms - context.joined_ms - JOIN_MS;
        let is_held = |slot: &Slot| context.get_slot_age_ms(*slot) < joined_age_ms;
        self.skipped_slots = self
            .skipped_slots
            .split_off(&context.replica.history.oldest_slot);
        self.skipped_slots.split_off(&end);
        if !is_steady {
            let first = end.saturating_sub(context.timing.count_slots(ROUND_MS));
            self.skipped_slots.extend((first..end).filter(is_held));
        }
        if !is_steady || author != Some(context.get_own_unit()) {
            return None;
        }
        let starts = if round.is_multiple_of(round_count) {
            Vec::from_iter((end.saturating_sub(get_slot_count(context))..end).filter(is_held))
        } else if round % round_count == 1 && context.load.idle_share > 0.0 {
            let first = *self.skipped_slots.first()?;
            let starts = (self.skipped_slots).range(first..first + get_slot_count(context));
            end = starts.clone().next_back()? + 1;
            starts.copied().collect()
        } else {
            return None;
        };
        let salt = context.rng.random();
        (starts.into_iter())
            .map(|start| {
                let bundles = context.replica.history.iter_bundles(start..=end - 1);
                Inventory::new(start..end, salt, bundles)
            })
            .find(|inventory| inventory.encode().len() <= max_length)
    }

    /// Takes the slots of an inventory that this node or a planned one has published.
    pub fn remove_skipped(&mut self, slots: &Range<Slot>) {
        self.skipped_slots.retain(|slot| !slots.contains(slot));
    }

    pub fn observe_tips(&mut self, context: &Context, updates: &[(KeyId, Slot)]) {
        let recent = (updates.iter()).filter(|(_, slot)| is_recent_slot(context, *slot));
        self.compared.extend(recent.map(|&(key, slot)| (slot, key)));
    }

    /// Returns the held updates that are in no bundle of `inventory`, and have had no tip.
    pub fn find_unlisted_updates(
        &self,
        context: &Context,
        author: UnitId,
        inventory: &Inventory,
    ) -> Vec<(KeyId, Slot)> {
        let slots = &inventory.slots;
        let is_late = !is_recent_slot(context, slots.start);
        if slots.is_empty() || is_late && context.load.idle_share <= 0.0 {
            return Vec::new();
        }
        let mut updates = Vec::new();
        let max_end = (context.time.slot).min(slots.start.saturating_add(get_slot_count(context)));
        for slot in slots.start..slots.end.min(max_end) {
            // After a partition all runs differ, and the search of the gap needs tips of few.
            // That search ignores the short gaps of a disturbed channel, which a late inventory is about.
            let is_in_gap = |slot: &Slot| context.replica.history.coverage.is_in_gap(author, *slot);
            let min_gap_length = if is_late {
                context.timing.count_silence_slots() as usize
            } else {
                1
            };
            let earlier = (0..slot).rev().take(min_gap_length).take_while(is_in_gap);
            let later = (slot..).take(min_gap_length).take_while(is_in_gap);
            if is_in_gap(&slot) && earlier.chain(later).count() >= min_gap_length {
                continue;
            }
            let (listed, unlisted): (Vec<_>, Vec<_>) =
                (context.replica.history.iter_bundles(slot..=slot))
                    .partition(|bytes| inventory.contains(bytes));
            if unlisted.is_empty() {
                continue;
            }
            let headers = listed.into_iter().filter_map(decode_bundle_header);
            let listed_keys = BTreeSet::from_iter(headers.flat_map(|header| header.keys));
            let is_open = |key: KeyId| {
                !listed_keys.contains(&key)
                    && !self.compared.contains(&(slot, key))
                    && context.replica.directory.get_proof(key).is_none()
            };
            for bundle in
                (unlisted.into_iter()).filter_map(|bytes| context.decode_bundle(bytes).ok())
            {
                let runs = (bundle.runs().iter()).filter(|run| is_open(run.certificate.key));
                // A rival run may overlap any one of the slots.
                let run_updates = runs.flat_map(|run| &run.updates);
                updates.extend(run_updates.map(|update| (update.key(), update.slot())));
            }
        }
        updates
    }
}

/// Returns whether an inventory, or a tip that answers one, can name `slot`.
pub fn is_recent_slot(context: &Context, slot: Slot) -> bool {
    let max_age = (context.timing).count_slots(MIN_INVENTORY_AGE_MS + SEARCH_TIMEOUT_MS)
        + get_slot_count(context);
    (context.time.slot.checked_sub(slot)).is_some_and(|age| age <= max_age)
}

/// Returns the number of slots in an inventory.
pub fn get_slot_count(context: &Context) -> Slot {
    (context.timing).to_first_slot(2 * get_interval_round_count(context))
}

fn get_interval_round_count(context: &Context) -> u64 {
    INVENTORY_ROUND_COUNT << u8::from(context.load.is_slow())
}
