//! Keeps the silent units' heads, their age offsets and the node's time across a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_clock::{AgeOffset, Time, TimeRecord};
use firemesh_log::{archive, decode_bundle_header};
use firemesh_types::Slot;

use super::Replica;
use crate::age_offsets::UpdateId;
use crate::item::{encode_bundle_item, split_bundle_item};
use crate::parameters::LIVE_MS;
use crate::timing::Timing;
use crate::{Output, StateFile};

#[derive(Default)]
pub(super) struct StoredHeads {
    /// The bundle items of earlier boots. They stay in the file until they are verified.
    items: BTreeMap<Arc<[u8]>, StoredItem>,
    has_read_history: bool,
    /// The two parts of the file, as last stored.
    pub record: Option<TimeRecord>,
    file_items: BTreeSet<Arc<[u8]>>,
    /// The node's time has jumped, or a signer's.
    is_store_due: bool,
    pub has_store_failed: bool,
}

#[derive(Default)]
struct StoredItem {
    /// The updates for which it is held.
    ids: Vec<UpdateId>,
    is_from_history: bool,
    /// The periodic stores since it was offered for verification.
    store_count: Option<u8>,
}

impl StoredHeads {
    /// The items that wait for their verification are dropped, so all are offered again.
    pub fn handle_jump(&mut self) {
        self.is_store_due = true;
        self.items
            .values_mut()
            .for_each(|item| item.store_count = None);
    }
}

impl Replica {
    /// Takes the file of the last boot: its record, and the `entries` that follow that.
    pub(super) fn load_stored_heads(&mut self, record: Option<TimeRecord>, entries: &[u8]) {
        let offsets = &mut self.picture.age_offsets;
        if let Some(record) = &record {
            (record.offsets.iter()).for_each(|(id, offset)| offsets.add_offset(*id, *offset));
            self.steps_back.clone_from(&record.steps_back);
            self.passed_slots.clone_from(&record.passed_slots);
            self.picture
                .max_used_slots
                .extend(record.max_used_slots.iter().copied());
        }
        self.stored_heads.record = record;
        for entry in archive::read_entries(entries).into_iter().flatten() {
            let item = Arc::<[u8]>::from(encode_bundle_item(entry));
            let (wrapper, encoded) = split_bundle_item(&item);
            let Some(header) = decode_bundle_header(encoded) else {
                continue;
            };
            let ids = Vec::from_iter(header.keys.iter().map(|key| (key.unit, header.slot)));
            // The record has only the runs that were heads, and the bundle's others are as old.
            let offset = (ids.iter().find_map(|id| offsets.get_offset(*id))).unwrap_or(
                AgeOffset::from_report(
                    self.identity
                        .incident
                        .to_start_ms(wrapper.offset_slot_count),
                ),
            );
            ids.iter().for_each(|id| offsets.add_offset(*id, offset));
            self.stored_heads.file_items.insert(item.clone());
            self.stored_heads.items.entry(item).or_default().ids = ids;
        }
    }

    /// Returns the bundle items of earlier boots that are now to be verified, with their age offsets:
    /// first the silent heads that were stored, and later the newest in the history for each unit that
    /// has not been heard since. Call it in each slot.
    pub fn take_stored_heads(&mut self, time: Time) -> Vec<Arc<[u8]>> {
        let (stored, offsets) = (&mut self.stored_heads, &mut self.picture.age_offsets);
        if self.history.is_loaded() && !std::mem::replace(&mut stored.has_read_history, true) {
            for (unit, (slot, bytes)) in self.history.take_stored_heads() {
                offsets.add_offset((unit, slot), offsets.stored_offset);
                let item = stored.items.entry(bytes).or_insert_with(|| StoredItem {
                    is_from_history: true,
                    ..StoredItem::default()
                });
                item.ids.push((unit, slot));
            }
        }
        let uptime_ms = self.clock.get_uptime(time.now).as_millis() as i64;
        // No earlier boot can hold a later slot, unless one of the two times is wrong.
        let end_slot = self.clock.get_first_new_slot().unwrap_or(time.slot);
        let (mut items, mut due_items) = (std::mem::take(&mut self.stored_heads.items), Vec::new());
        items.retain(|bytes, item| {
            let slot_count = self.count_item_offset_slots(&item.ids);
            let is_past = |(_, slot): &UpdateId| slot.saturating_sub(slot_count) < end_slot;
            if item.store_count.is_some() || item.is_from_history && uptime_ms < LIVE_MS {
                return true;
            }
            if !item.ids.iter().all(is_past) {
                // A later boot would take it for younger than it is.
                return !self.clock.has_agreement() || self.clock.has_dissent();
            }
            // A head with an offset may be older, although its slot is later.
            let is_useful = |(unit, slot): &UpdateId| {
                (self.ledger.get_head(*unit)).is_none_or(|head| head.slot < *slot)
            };
            if item.is_from_history && !item.ids.iter().any(is_useful) {
                return false;
            }
            item.store_count = Some(0);
            let (mut wrapper, encoded) = split_bundle_item(bytes);
            wrapper.offset_slot_count = slot_count;
            due_items.push(wrapper.encode_item(encoded).into());
            true
        });
        self.stored_heads.items = items;
        due_items
    }

    /// Stores the file if it has changed. Without `is_periodic` only a change of the time counts, which
    /// cannot wait, because updates of the new time reach the picture file at once.
    pub fn store_heads(&mut self, time: Time, is_periodic: bool, outputs: &mut Vec<Output>) {
        let (mut record, stored) = (self.clock.build_record(time.now), &mut self.stored_heads);
        let has_new_clocks = (record.as_ref()).is_some_and(|record| {
            (stored.record.as_ref()).is_none_or(|stored| !stored.has_same_clocks(record))
        });
        let max_used_slots = self.picture.list_max_used_slots();
        stored.is_store_due |=
            (stored.record.as_ref()).is_some_and(|record| record.max_used_slots != max_used_slots);
        // The history's heads get their offsets when it has been read.
        let has_stored_offset = self.picture.age_offsets.stored_offset.ms != 0;
        if !(is_periodic || has_new_clocks || stored.is_store_due)
            || has_stored_offset && !stored.has_read_history
        {
            return;
        }
        if is_periodic && stored.has_read_history {
            stored.items.retain(|_, item| {
                item.store_count = item.store_count.map(|count| count + 1);
                item.store_count < Some(2)
            });
            let heads = (self.ledger.iter_reports_and_heads())
                .map(|head| (head.key.unit, head.signed_slot));
            let ids = (stored.items.values()).flat_map(|item| item.ids.iter().copied());
            let held = BTreeSet::from_iter(self.picture.iter_update_ids().chain(heads).chain(ids));
            self.picture.age_offsets.retain_offsets(&held);
        }
        let cutoff = Timing::new(&self.identity.incident).get_silence_cutoff(time.slot);
        // The history lacks a live head's offset, and is read too late for the report that needs that head.
        let live_heads = self.ledger.iter_heads().filter(|head| {
            let last = self
                .ledger
                .get_last_position(head.key.unit, &self.directory);
            head.slot != head.signed_slot || last.is_some_and(|last| last.key < head.key)
        });
        let heads = self
            .ledger
            .iter_silent_heads(cutoff, &self.directory)
            .chain(live_heads);
        let kept =
            (stored.items.iter()).filter(|(_, item)| !item.is_from_history || has_stored_offset);
        let items = heads
            .map(|head| &head.item.bytes)
            .chain(kept.map(|(bytes, _)| bytes));
        let items = BTreeSet::from_iter(items.cloned());
        // Until this boot has a time, the offsets refer to the last one's.
        record = record
            .filter(|_| has_new_clocks || stored.is_store_due)
            .or(stored.record.clone());
        if let Some(record) = &mut record {
            record.offsets = self.picture.age_offsets.list_offsets();
            record.steps_back.clone_from(&self.steps_back);
            record.passed_slots.clone_from(&self.passed_slots);
            record.max_used_slots = max_used_slots;
        }
        stored.is_store_due = false;
        if std::mem::take(&mut stored.has_store_failed)
            || record != stored.record
            || items != stored.file_items
        {
            let mut bytes = (record.as_ref()).map_or(Vec::new(), TimeRecord::encode);
            bytes.extend(archive::FILE_HEADER);
            (items.iter()).for_each(|item| archive::append_entry(&mut bytes, &item[1..]));
            (stored.record, stored.file_items) = (record, items);
            let file = StateFile::Heads;
            outputs.push(Output::Store { file, bytes });
        }
        if let Some((correction_slot, _)) = self.steps_back.last() {
            (self.history).mark_suspended_segments(time.slot, *correction_slot, outputs);
        }
    }

    fn count_item_offset_slots(&self, ids: &[UpdateId]) -> Slot {
        let counts = ids
            .iter()
            .map(|(unit, slot)| self.count_offset_slots(*unit, *slot));
        counts.max().unwrap_or(0)
    }
}
