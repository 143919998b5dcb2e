//! Decides what the node shows. A shown sequence number never decreases.
//!
//! After a restart, each unit's stored entry is a lower bound. It is exact on an intact disk. A
//! disk can be old without a sign of it, so updates from before the boot are held back as well.
//!
//! When time steps back, the entries of the abandoned time move with it, so that their ages stay
//! true. They are flagged like stored ones. Their signed slots remain the lower bound until the new
//! time is confirmed, or a spoofed receiver would let replays move them backwards.

use std::collections::BTreeSet;
use std::ops::Range;

use firemesh_log::HashedUpdate;
use firemesh_types::{
    FeedEvent, KeyId, PictureEntry, Report, Slot, Suspicion, Trust, UnitId, UnixMs, UpdateHash,
    prefetch,
};

use crate::Output;

/// Faster than any aircraft on a fire.
const MAX_SPEED_MPS: f64 = 250.0;
/// A receiver's first fixes can be this far off.
const JUMP_TOLERANCE_M: f64 = 200.0;
const MAX_RESTART_COUNT: u8 = 4;
/// How long a suspicion stays, and how long a restart counts.
const SUSPICION_MS: i64 = 60_000;

pub struct Picture {
    units: Vec<Option<ShownUnit>>,
    /// An earlier boot may have shown any slot below this one, so an older update becomes a
    /// unit's first entry only when the protocol releases it.
    first_safe_slot: Slot,
    /// A stored entry above this slot was accepted under a wrong time, and bounds nothing.
    max_stored_slot: Slot,
    held_back: BTreeSet<UnitId>,
    is_catching_up: bool,
}

#[derive(Clone, Copy)]
struct ShownUnit {
    entry: PictureEntry,
    restart_count: u8,
    /// When `restart_count` and the suspicion expire.
    expiry_ms: UnixMs,
    /// `Some` for an entry of this boot that has moved with the time: by how many slots it precedes
    /// its signed one.
    shift: Option<Slot>,
    /// The lowest slot that may replace a moved entry.
    min_slot: Slot,
    /// The last confirmed step has moved the entry.
    is_of_last_step: bool,
    /// `Some` for an entry of the picture file: the part of `shift` by which this boot's time is behind the last boot's.
    boot_shift: Option<Slot>,
}

impl ShownUnit {
    fn new(entry: PictureEntry) -> Self {
        Self {
            entry,
            restart_count: 0,
            expiry_ms: 0,
            shift: None,
            min_slot: 0,
            is_of_last_step: false,
            boot_shift: None,
        }
    }

    /// Returns whether `update` is too old to replace the entry. A stored entry's own update confirms it.
    fn supersedes(&self, update: &HashedUpdate) -> bool {
        let min_slot = self.entry.sequence + u64::from(!self.entry.is_from_before_restart);
        update.slot() < min_slot.max(self.min_slot) || self.has_moved(update)
    }

    /// Returns whether `update` would remove the position, which no other key's entry may carry.
    fn loses_fix(&self, key: KeyId, update: &HashedUpdate) -> bool {
        self.entry.key != key
            && self.entry.report.fix.is_some()
            && update.update().report.fix.is_none()
    }

    /// A stored entry's shift may rest on the wall clock, so the same update without it may replace the entry.
    fn has_moved(&self, update: &HashedUpdate) -> bool {
        self.shift > Some(0)
            && *update.hash() == self.entry.hash
            && (self.boot_shift.is_none() || self.min_slot > 0)
    }

    fn set_shift(&mut self, shift: Slot, slot_ms: u32, outputs: &mut Vec<Output>) {
        let change = self.shift.replace(shift).unwrap_or(0) as i64 - shift as i64;
        self.entry.sequence = self.entry.sequence.saturating_add_signed(change);
        if let Some(fix) = &mut self.entry.report.fix {
            fix.time_ms = fix.time_ms.saturating_add(change * i64::from(slot_ms));
        }
        (self.entry.is_from_before_restart, self.expiry_ms) = (true, 0);
        outputs.push(Output::Feed(FeedEvent::Restored(self.entry)));
    }
}

impl Default for Picture {
    fn default() -> Self {
        Self {
            units: Vec::new(),
            first_safe_slot: Slot::MAX,
            max_stored_slot: Slot::MAX,
            held_back: BTreeSet::new(),
            is_catching_up: true,
        }
    }
}

impl Picture {
    /// Returns whether the node has started recently and may still lack what its neighbours hold.
    pub fn is_holding_back(&self) -> bool {
        self.is_catching_up
    }

    pub fn finish_catching_up(&mut self) {
        self.is_catching_up = false;
    }

    /// Returns the units that have no entry because their heads are from before the boot.
    pub fn iter_held_back(&self) -> impl Iterator<Item = UnitId> {
        self.held_back.iter().copied()
    }

    /// Returns what this boot has shown, and never a stored entry.
    pub fn get_entry(&self, unit: UnitId) -> Option<&PictureEntry> {
        Some(&self.units.get(unit.to_index())?.as_ref()?.entry)
            .filter(|entry| !entry.is_from_before_restart)
    }

    /// True for a stored entry too.
    pub(super) fn has_entry(&self, unit: UnitId) -> bool {
        self.get_lower_bound(unit).is_some()
    }

    /// Returns whether the unit has an entry, and `update` is neither that entry's nor older.
    pub(super) fn is_ahead_of_entry(&self, unit: UnitId, update: &HashedUpdate) -> bool {
        self.get_lower_bound(unit).is_some_and(|shown| {
            update.slot() >= shown.entry.sequence && *update.hash() != shown.entry.hash
        })
    }

    pub(super) fn set_boot_slot(&mut self, boot_slot: Slot, is_gnss_time: bool) {
        // The earlier boot accepted updates one slot ahead of its time.
        self.first_safe_slot = boot_slot + 2;
        if is_gnss_time {
            self.max_stored_slot = self.first_safe_slot;
        }
    }

    /// Takes an entry of the picture file, which the last boot has moved back by `shift`.
    pub(super) fn restore_stored_entry(
        &mut self,
        entry: PictureEntry,
        trust: Trust,
        shift: Slot,
        slot_ms: u32,
        outputs: &mut Vec<Output>,
    ) {
        self.restore_entry(entry, trust, outputs);
        if let Some(shown) = self.get_unit_mut(entry.key.unit) {
            shown.boot_shift = Some(0);
            if shift > 0 {
                shown.set_shift(shift, slot_ms, outputs);
            }
        }
    }

    /// Holds the stored entries from `start_slot` on `slot_count` before their slots of the last boot.
    pub(super) fn shift_stored_entries(
        &mut self,
        start_slot: Slot,
        slot_count: Slot,
        slot_ms: u32,
        outputs: &mut Vec<Output>,
    ) {
        for shown in self.units.iter_mut().flatten() {
            let Some(previous) = shown.boot_shift else {
                continue;
            };
            let slot = shown.entry.sequence.saturating_add(previous);
            let boot_shift = slot_count.min(slot);
            if slot >= start_slot && boot_shift != previous {
                let shift = shown.shift.unwrap_or(0).saturating_sub(previous) + boot_shift;
                (shown.boot_shift, shown.is_of_last_step) = (Some(boot_shift), boot_shift > 0);
                shown.set_shift(shift, slot_ms, outputs);
            }
        }
    }

    /// Selects for `undo_confirmed_shift` the stored entries that the last boot has moved by `slot_count`.
    pub(super) fn select_stored_entries(&mut self, slot_count: Slot) {
        for shown in self.units.iter_mut().flatten() {
            if shown.boot_shift.is_some() {
                shown.is_of_last_step = shown.shift >= Some(slot_count.saturating_sub(1));
            }
        }
    }

    /// Returns the present slot of each entry that has moved with the time.
    pub(super) fn list_moved_entries(&self) -> Vec<(UnitId, UpdateHash, Slot)> {
        let moved = (self.units.iter().flatten()).filter(|shown| shown.shift.is_some());
        Vec::from_iter(
            moved.map(|ShownUnit { entry, .. }| (entry.key.unit, entry.hash, entry.sequence)),
        )
    }

    /// `trust` is the directory's, which may have lost a mark.
    fn restore_entry(&mut self, mut entry: PictureEntry, trust: Trust, outputs: &mut Vec<Output>) {
        entry.is_from_before_restart = true;
        let trust = self.keep_mark(entry.key, trust);
        if trust != Trust::Trusted {
            entry.trust = trust;
        }
        *self.get_unit_mut(entry.key.unit) = Some(ShownUnit::new(entry));
        outputs.push(Output::Feed(FeedEvent::Restored(entry)));
    }

    /// Shows a verified `update` like a stored entry, unless the unit's entry is as new or of this boot.
    pub(super) fn restore_update(
        &mut self,
        key: KeyId,
        update: &HashedUpdate,
        trust: Trust,
        outputs: &mut Vec<Output>,
    ) {
        let before = self.get_lower_bound(key.unit);
        if before.is_none_or(|shown| {
            shown.entry.is_from_before_restart
                && shown.entry.sequence < update.slot()
                && !shown.supersedes(update)
                && !shown.loses_fix(key, update)
        }) {
            let before = before.map(|shown| shown.entry);
            self.restore_entry(build_entry(key, update, trust, before), trust, outputs);
        }
    }

    /// Shows a verified `update` like a stored entry, `shift` slots earlier than it was signed. A
    /// neighbour may have invented the shift, so the same update without it replaces the entry, and
    /// only a shift `is_from_disk`, which is the node's own, lowers the entry of that update. An entry of `key` in
    /// `replaced_slots` is older than `update`.
    pub(super) fn restore_shifted_update(
        &mut self,
        (key, update): (KeyId, &HashedUpdate),
        (shift, replaced_slots, slot_ms): (Slot, &Range<Slot>, u32),
        trust: Trust,
        is_from_disk: bool,
        outputs: &mut Vec<Output>,
    ) {
        let (before, slot) = (self.get_lower_bound(key.unit), update.slot() - shift);
        let stored = before.filter(|shown| {
            is_from_disk
                && (shown.shift.is_none() || shown.boot_shift.is_some())
                && shown.entry.hash == *update.hash()
        });
        let is_superseded = before.is_some_and(|shown| {
            let is_replaced = shown.entry.key == key
                && shown.shift.is_none()
                && replaced_slots.contains(&shown.entry.sequence);
            !is_replaced && slot <= shown.entry.sequence.max(shown.min_slot)
                || shown.has_moved(update)
        });
        if is_superseded && stored.is_none() {
            return;
        }
        let mut entry = stored.map_or(build_entry(key, update, trust, None), |shown| shown.entry);
        if let Some(fix) = &mut entry.report.fix {
            // A stored entry may have moved already.
            let slot_count = (entry.sequence as i64).saturating_sub(slot as i64);
            let shift_ms = slot_count.saturating_mul(slot_ms.into());
            fix.time_ms = fix.time_ms.saturating_sub(shift_ms);
        } else if let Some(before) = before.filter(|before| before.entry.key == key) {
            entry.report.fix = before.entry.report.fix;
        }
        entry.sequence = slot;
        let mut shown = ShownUnit::new(entry);
        shown.set_shift(0, slot_ms, outputs);
        *self.get_unit_mut(key.unit) = Some(shown);
    }

    pub fn remove_held_back(&mut self, unit: UnitId) {
        self.held_back.remove(&unit);
    }

    pub(super) fn prefetch_unit(&self, unit: UnitId) {
        (self.units.get(unit.to_index())).inspect(|shown| prefetch(*shown));
    }

    /// As `set_entry`, unless the update must be held back.
    pub(super) fn show(
        &mut self,
        key: KeyId,
        update: &HashedUpdate,
        trust: Trust,
        now_ms: UnixMs,
        outputs: &mut Vec<Output>,
    ) -> bool {
        if self.get_entry(key.unit).is_none() {
            if update.slot() < self.first_safe_slot {
                self.held_back.insert(key.unit);
                return false;
            }
            self.remove_held_back(key.unit);
        }
        self.set_entry(key, update, trust, now_ms, outputs)
    }

    /// Shows `update` if it is the unit's newest. Returns whether it did.
    pub(super) fn set_entry(
        &mut self,
        key: KeyId,
        update: &HashedUpdate,
        trust: Trust,
        now_ms: UnixMs,
        outputs: &mut Vec<Output>,
    ) -> bool {
        let before = self.get_lower_bound(key.unit);
        if before.is_some_and(|shown| shown.supersedes(update) || shown.loses_fix(key, update)) {
            return false;
        }
        let (report, trust) = (update.update().report, self.keep_mark(key, trust));
        let mut shown = ShownUnit::new(build_entry(
            key,
            update,
            trust,
            before.map(|shown| shown.entry),
        ));
        // A thief may have signed the entry of a replaced key, so nothing carries over from it.
        if let Some(before) = before.filter(|before| before.entry.key == key) {
            if now_ms < before.expiry_ms {
                (shown.entry.suspicion, shown.restart_count) =
                    (before.entry.suspicion, before.restart_count);
                shown.expiry_ms = before.expiry_ms;
            }
            if update.starts_segment() {
                shown.restart_count = shown.restart_count.saturating_add(1);
                shown.expiry_ms = now_ms + SUSPICION_MS;
                if shown.restart_count > MAX_RESTART_COUNT {
                    shown.entry.suspicion = Some(Suspicion::FrequentRestarts);
                }
            }
            if is_impossible_jump(&before.entry.report, &report) {
                (shown.entry.suspicion, shown.expiry_ms) =
                    (Some(Suspicion::ImpossibleJump), now_ms + SUSPICION_MS);
            }
        }
        *self.get_unit_mut(key.unit) = Some(shown);
        outputs.push(Output::Feed(FeedEvent::Shown(shown.entry)));
        true
    }

    pub(super) fn clear_restart_count(&mut self, unit: UnitId) {
        if let Some(shown) = self.get_unit_mut(unit) {
            shown.restart_count = 0;
        }
    }

    /// Moves the stored entries and this boot's from `first_slot` on back by `slot_count`.
    pub(super) fn shift_back(
        &mut self,
        first_slot: Slot,
        slot_count: Slot,
        slot_ms: u32,
        outputs: &mut Vec<Output>,
    ) {
        for shown in self.units.iter_mut().flatten() {
            let is_movable =
                shown.shift.or(shown.boot_shift).is_some() || !shown.entry.is_from_before_restart;
            if is_movable && shown.entry.sequence >= first_slot {
                shown.min_slot = shown.min_slot.max(shown.entry.sequence);
                let shift = shown.shift.unwrap_or(0) + slot_count.min(shown.entry.sequence);
                shown.set_shift(shift, slot_ms, outputs);
            }
        }
    }

    /// Undoes up to `slot_count` of `shift_back`.
    pub(super) fn shift_forward(
        &mut self,
        slot_count: Slot,
        slot_ms: u32,
        outputs: &mut Vec<Output>,
    ) {
        for shown in self.units.iter_mut().flatten() {
            if let Some(shift) = shown.shift.filter(|_| shown.min_slot > 0) {
                shown.set_shift(shift.saturating_sub(slot_count), slot_ms, outputs);
            }
        }
    }

    /// Lets updates of the corrected time replace the moved entries.
    pub(super) fn confirm_shift(&mut self) {
        for shown in self.units.iter_mut().flatten() {
            shown.is_of_last_step = std::mem::take(&mut shown.min_slot) > 0;
        }
    }

    /// As `shift_forward`, after `confirm_shift`.
    pub(super) fn undo_confirmed_shift(
        &mut self,
        slot_count: Slot,
        slot_ms: u32,
        outputs: &mut Vec<Output>,
    ) {
        for shown in self.units.iter_mut().flatten() {
            if let Some(shift) = shown.shift.filter(|_| shown.is_of_last_step) {
                shown.set_shift(shift.saturating_sub(slot_count), slot_ms, outputs);
            }
        }
    }

    /// Returns whether the unit's entry is `update`, moved with the time.
    pub(super) fn has_moved(&self, unit: UnitId, update: &HashedUpdate) -> bool {
        (self.get_lower_bound(unit)).is_some_and(|shown| shown.has_moved(update))
    }

    /// Shows the node's own update flagged, while its time may have been set back.
    pub(super) fn show_unconfirmed(
        &mut self,
        key: KeyId,
        update: &HashedUpdate,
        trust: Trust,
        outputs: &mut Vec<Output>,
    ) {
        let before = self.get_lower_bound(key.unit).map(|shown| shown.entry);
        self.restore_entry(build_entry(key, update, trust, before), trust, outputs);
    }

    pub(super) fn refresh_trust(
        &mut self,
        unit: UnitId,
        get_trust: impl Fn(KeyId) -> Trust,
        outputs: &mut Vec<Output>,
    ) {
        if let Some(Some(ShownUnit { entry, .. })) = self.units.get_mut(unit.to_index())
            && entry.trust != get_trust(entry.key)
            && (entry.trust, get_trust(entry.key)) != (Trust::Untrusted, Trust::Trusted)
        {
            entry.trust = get_trust(entry.key);
            outputs.push(Output::Feed(match entry.is_from_before_restart {
                true => FeedEvent::Restored(*entry),
                false => FeedEvent::Shown(*entry),
            }));
        }
    }

    /// Returns the entry that no older update may replace.
    fn get_lower_bound(&self, unit: UnitId) -> Option<ShownUnit> {
        self.units.get(unit.to_index())?.filter(|shown| {
            !shown.entry.is_from_before_restart
                || shown.shift.is_some() && shown.boot_shift.is_none()
                || shown.entry.sequence <= self.max_stored_slot
        })
    }

    /// A key never loses its mark. A damaged disk can keep a marked entry and lose its proof.
    fn keep_mark(&self, key: KeyId, trust: Trust) -> Trust {
        let entry =
            (self.units.get(key.unit.to_index())).and_then(|unit| Some(&unit.as_ref()?.entry));
        let is_marked =
            entry.is_some_and(|entry| (entry.key, entry.trust) == (key, Trust::Untrusted));
        match trust {
            Trust::Trusted if is_marked => Trust::Untrusted,
            _ => trust,
        }
    }

    fn get_unit_mut(&mut self, unit: UnitId) -> &mut Option<ShownUnit> {
        let index = unit.to_index();
        if self.units.len() <= index {
            self.units.resize(index + 1, None);
        }
        &mut self.units[index]
    }
}

/// An update without a fix keeps the fix of `before`, if that has the same key.
pub(super) fn build_entry(
    key: KeyId,
    update: &HashedUpdate,
    trust: Trust,
    before: Option<PictureEntry>,
) -> PictureEntry {
    let mut report = update.update().report;
    if let Some(before) = before.filter(|before| before.key == key) {
        report.fix = report.fix.or(before.report.fix);
    }
    PictureEntry {
        key,
        sequence: update.slot(),
        hash: *update.hash(),
        report,
        trust,
        suspicion: None,
        is_from_before_restart: false,
    }
}

fn is_impossible_jump(before: &Report, after: &Report) -> bool {
    let (Some(before), Some(after)) = (before.fix, after.fix) else {
        return false;
    };
    // Under 100 steps on both axes is under JUMP_TOLERANCE_M, which spares the trigonometry.
    if before
        .latitude
        .abs_diff(after.latitude)
        .max(before.longitude.abs_diff(after.longitude))
        < 100
    {
        return false;
    }
    let elapsed_s = after.time_ms.abs_diff(before.time_ms) as f64 / 1000.0;
    before.compute_distance_m(&after) > JUMP_TOLERANCE_M + MAX_SPEED_MPS * elapsed_s
}

#[cfg(test)]
mod tests {
    use firemesh_log::Authority;
    use firemesh_types::{Report, UnitKind};

    use super::*;

    #[test]
    fn stored_mark_outlasts_its_proof_but_not_its_key() {
        let mut authority = Authority::new(&[1; 32], 500);
        let certificate = (authority.enroll("Crew", UnitKind::Crew, &[2; 32]))
            .unwrap()
            .certificate;
        let make_update =
            |slot| HashedUpdate::open_run(&certificate, slot, Report::default(), None);
        let (key, mut picture, outputs) = (certificate.key, Picture::default(), &mut Vec::new());
        let stored = build_entry(key, &make_update(10), Trust::Untrusted, None);
        // The file of records was damaged, so the directory trusts the key.
        picture.restore_stored_entry(stored, Trust::Trusted, 0, 500, outputs);
        let get_trust = |picture: &Picture| picture.get_entry(key.unit).unwrap().trust;
        assert!(picture.set_entry(key, &make_update(20), Trust::Trusted, 0, outputs));
        assert_eq!(get_trust(&picture), Trust::Untrusted);
        picture.refresh_trust(key.unit, |_| Trust::Trusted, outputs);
        assert_eq!(get_trust(&picture), Trust::Untrusted);
        let successor = KeyId { epoch: 1, ..key };
        assert!(picture.set_entry(successor, &make_update(30), Trust::Trusted, 0, outputs));
        assert_eq!(get_trust(&picture), Trust::Trusted);
    }
}
