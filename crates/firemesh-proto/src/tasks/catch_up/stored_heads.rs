//! Selects the heads of earlier boots, and gives them the shift that this boot's time requires.

use std::collections::BTreeSet;
use std::sync::Arc;

use firemesh_clock::{StoredShift, TimeSource};
use firemesh_dissemination::context::{Context, Received, to_own_item};
use firemesh_dissemination::wire::item::compute_item_id;
use firemesh_log::{archive, decode_bundle_header, decode_bundle_slot};
use firemesh_replica::item::encode_bundle_item;
use firemesh_types::Slot;

use crate::composition::is_time_doubted;
use crate::parameters::*;
use crate::tasks::catch_up::CatchUp;
use crate::tasks::catch_up::shifted_bundle::{
    decode_abandoned_slots, reduce_bundle_shift, shift_bundle_item, split_bundle_item,
};

impl CatchUp {
    /// Returns bundles of earlier boots to verify: first the silent heads that were stored, and
    /// later the newest in the history for each unit that has not been heard since.
    pub fn take_stored_heads(&mut self, context: &mut Context) -> Vec<Received> {
        // Bundles from the future are dropped, so all are offered again while the time is a guess.
        let has_mesh_time = context.replica.clock.get_time_source() != TimeSource::WallClock
            && !is_time_doubted(context)
            && !context.replica.clock.is_stored_shift_pending();
        let file = self.heads_file.clone();
        if has_mesh_time && !file.is_empty() {
            (self.heads_file, self.stored_ms) = (Vec::new(), context.now_ms);
        }
        let mut items = BTreeSet::<Arc<[u8]>>::new();
        for entry in archive::read_entries(&file).into_iter().flatten() {
            let item = encode_bundle_item(entry).into();
            let Some(item) = self.apply_stored_shift(context, item, has_mesh_time) else {
                continue;
            };
            let (shift, encoded) = split_bundle_item(&item);
            if shift > 0 {
                self.add_stored_shifted_head(context, item);
            } else if has_mesh_time
                || !decode_bundle_slot(encoded).is_some_and(|slot| seems_new(context, slot))
            {
                items.insert(item);
            }
        }
        if !self.has_read_history
            && context.replica.history.is_loaded()
            && context.get_uptime_ms() >= LIVE_MS
        {
            self.has_read_history = has_mesh_time;
            let mut heads = context.replica.history.list_stored_heads(has_mesh_time);
            // The history has the same runs without their shift.
            heads.retain(|(unit, slot, _)| self.shifted_slots.get(unit) < Some(slot));
            for (unit, slot, item) in heads {
                let Some(item) = self.apply_stored_shift(context, item, has_mesh_time) else {
                    continue;
                };
                let shift = split_bundle_item(&item).0;
                // No earlier boot can hold a later slot, unless its time was ahead.
                let age_ms = context.get_slot_age_ms(slot.saturating_sub(shift));
                if age_ms + FRAME_AGE_MS + context.timing.slot_ms < context.get_uptime_ms() {
                    continue;
                }
                if shift > 0 {
                    self.add_stored_shifted_head(context, item);
                } else if (context.replica.ledger.get_head(unit)).is_none_or(|head| head.slot < slot)
                    // After a brief restart a true head can seem new. Any other is offered again.
                    && (has_mesh_time || !seems_new(context, slot))
                {
                    items.insert(item);
                }
            }
        }
        Vec::from_iter(items.into_iter().map(to_own_item))
    }

    fn add_stored_shifted_head(&mut self, context: &Context, item: Arc<[u8]>) {
        let (shift, encoded) = split_bundle_item(&item);
        let Some(header) = decode_bundle_header(encoded) else {
            return;
        };
        for key in header.keys {
            let slot = self.shifted_slots.entry(key.unit).or_default();
            *slot = header.slot.max(*slot);
        }
        if header.slot.saturating_sub(shift) <= context.time.slot + 1 {
            self.shifted_heads.insert(compute_item_id(&item), item);
        }
    }

    /// Returns `None` for an item that needs a shift which is not yet `is_final`.
    fn apply_stored_shift(
        &mut self,
        context: &mut Context,
        item: Arc<[u8]>,
        is_final: bool,
    ) -> Option<Arc<[u8]>> {
        let (shift, encoded) = split_bundle_item(&item);
        let slot = decode_bundle_slot(encoded).map_or(0, |slot| slot.saturating_sub(shift));
        match context.replica.clock.get_stored_shift() {
            Some(StoredShift::Add {
                slot_count,
                start_slot,
                unverified_slot,
            }) if slot >= unverified_slot => {
                self.remove_head_item(context, &item);
                if !is_final {
                    return None;
                }
                // A head that precedes `start_slot` has no abandoned slots.
                let first_slot = if slot < start_slot {
                    Slot::MAX
                } else {
                    start_slot
                };
                let shifted = shift_bundle_item(&item, slot_count, first_slot);
                self.withheld_heads.insert(item);
                Some(shifted.into())
            }
            Some(StoredShift::Existing {
                slot_count,
                start_slot,
                is_undone,
            }) if is_final && was_moved(&item, slot, slot_count, start_slot) => {
                let original = reduce_bundle_shift(&item, slot_count).into();
                if is_undone {
                    return Some(original);
                }
                self.withheld_heads.insert(original);
                Some(item)
            }
            Some(StoredShift::Returned {
                slot_count,
                start_slot,
            }) if is_final && was_moved(&item, slot, slot_count, start_slot) => {
                self.remove_head_item(context, &item);
                Some(shift_bundle_item(&reduce_bundle_shift(&item, shift), shift, 0).into())
            }
            _ => Some(item),
        }
    }

    /// Removes the heads that `item` has set while the time was a guess.
    fn remove_head_item(&mut self, context: &mut Context, item: &[u8]) {
        let id = compute_item_id(item);
        self.shifted_heads.remove(&id);
        let header = decode_bundle_header(split_bundle_item(item).1);
        for key in header.into_iter().flat_map(|header| header.keys) {
            if (context.replica.ledger.get_head(key.unit))
                .is_some_and(|head| head.item.id == id && head.received_slot == 0)
            {
                context.replica.ledger.remove_unit(key.unit);
                self.held_back.remove(&key.unit);
            }
        }
    }
}

/// Returns whether a stored run of `slot` would be shown as live, or pass for a peer that shares the
/// node's time. That time is then behind the one under which it was stored.
fn seems_new(context: &Context, slot: Slot) -> bool {
    context.replica.clock.has_gnss_time()
        && context.get_slot_age_ms(slot)
            < context
                .get_uptime_ms()
                .max(LIVE_MS + context.timing.slot_ms)
}

/// Returns whether a jump back by `slot_count` has moved `item` to `slot`. Two measurements of one
/// jump can differ by a slot.
fn was_moved(item: &[u8], slot: Slot, slot_count: Slot, start_slot: Slot) -> bool {
    split_bundle_item(item).0 >= slot_count.saturating_sub(1).max(1)
        && (slot.saturating_add(slot_count) >= start_slot
            || matches!(decode_abandoned_slots(item).start, 0 | Slot::MAX))
}
