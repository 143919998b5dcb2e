//! Decides what the node shows. A shown sequence number never decreases.
//!
//! After a restart, each unit's stored entry is a lower bound. It is exact on an intact disk. A
//! disk can be old without a sign of it, so updates from before the boot are held back as well.
//!
//! A later slot replaces an entry. An earlier one does only after its signer's time has jumped back.

use std::collections::{BTreeMap, BTreeSet};

use firemesh_clock::{AgeOffset, AgeStep, OffsetSource};
use firemesh_log::HashedUpdate;
use firemesh_types::{
    FeedEvent, KeyId, Ms, PictureEntry, Report, Slot, Suspicion, Trust, UnitId, UnixMs, prefetch,
};

use crate::Output;
use crate::age_offsets::{AgeOffsets, UpdateId};

/// Faster than any aircraft on a fire.
const MAX_SPEED_MPS: f64 = 250.0;
/// A receiver's first fixes can be this far off.
const JUMP_TOLERANCE_M: f64 = 200.0;
const MAX_RESTART_COUNT: u8 = 4;
/// How long a suspicion stays, and how long a restart counts.
const SUSPICION_MS: i64 = 60_000;
/// A lead that falls by less stays, so that jitter causes no feed event.
const LEAD_HYSTERESIS_MS: Ms = 50;

pub struct Picture {
    units: Vec<Option<ShownUnit>>,
    /// An earlier boot may have shown any slot below this one, so an older update becomes a
    /// unit's first entry only when the protocol releases it.
    first_safe_slot: Slot,
    held_back: BTreeSet<UnitId>,
    is_catching_up: bool,
    pub(super) age_offsets: AgeOffsets,
    /// What each key's newest run names, if its signer's time has jumped back.
    pub(super) max_used_slots: BTreeMap<KeyId, Slot>,
}

#[derive(Clone, Copy)]
struct ShownUnit {
    entry: PictureEntry,
    restart_count: u8,
    /// When `restart_count` and the suspicion expire.
    expiry_ms: UnixMs,
    /// How far the unit's time was ahead of the node's at its last update.
    lead_ms: Ms,
    /// The node received the update while it was new.
    is_timed: bool,
    /// The unit has signed a newer update in an earlier slot.
    is_superseded: bool,
}

impl ShownUnit {
    fn new(entry: PictureEntry) -> Self {
        Self {
            entry,
            restart_count: 0,
            expiry_ms: 0,
            lead_ms: 0,
            is_timed: false,
            is_superseded: false,
        }
    }

    /// Returns whether `update` is too old to replace the entry. A stored entry's own update confirms it.
    fn supersedes(&self, update: &HashedUpdate) -> bool {
        let min_slot = self.entry.sequence + u64::from(!self.entry.is_from_before_restart);
        update.slot() < min_slot && !self.is_superseded
    }

    /// Returns whether `update` would remove the position, which no other key's entry may carry.
    fn loses_fix(&self, key: KeyId, update: &HashedUpdate) -> bool {
        self.entry.key != key
            && self.entry.report.fix.is_some()
            && update.update().report.fix.is_none()
    }
}

impl Default for Picture {
    fn default() -> Self {
        Self {
            units: Vec::new(),
            first_safe_slot: Slot::MAX,
            held_back: BTreeSet::new(),
            is_catching_up: true,
            age_offsets: AgeOffsets::default(),
            max_used_slots: BTreeMap::new(),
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

    pub(super) fn set_first_safe_slot(&mut self, slot: Slot) {
        self.first_safe_slot = slot;
    }

    /// Call it before showing a key's newest run, of `slot`. It replaces an entry of a later slot if it is
    /// the first to name `max_used_slot`, which covers that entry, or if the entry is after `max_slot`.
    pub(super) fn supersede_entry(
        &mut self,
        key: KeyId,
        slot: Slot,
        max_used_slot: Slot,
        max_slot: Slot,
    ) {
        let previous = match max_used_slot {
            0 => self.max_used_slots.remove(&key),
            _ => self.max_used_slots.insert(key, max_used_slot),
        };
        if let Some(Some(shown)) = self.units.get_mut(key.unit.to_index()) {
            let sequence = shown.entry.sequence;
            let is_named = max_used_slot >= sequence && Some(max_used_slot) > previous;
            shown.is_superseded |= sequence > slot && (is_named || sequence > max_slot);
        }
    }

    /// Returns the part of `max_used_slots` that describes the entries, whose file lacks it.
    pub(super) fn list_max_used_slots(&self) -> Vec<(KeyId, Slot)> {
        let is_shown = |(key, slot): &(KeyId, Slot)| {
            (self.get_lower_bound(key.unit)).is_some_and(|shown| {
                !shown.is_superseded && shown.entry.key == *key && shown.entry.sequence < *slot
            })
        };
        Vec::from_iter(
            self.max_used_slots
                .iter()
                .map(|(key, slot)| (*key, *slot))
                .filter(is_shown),
        )
    }

    /// Call it after showing an update of `slot` that has arrived while it was new.
    pub(super) fn set_lead(
        &mut self,
        unit: UnitId,
        slot: Slot,
        lead_ms: Ms,
        outputs: &mut Vec<Output>,
    ) {
        if let Some(Some(shown)) = self.units.get_mut(unit.to_index())
            && shown.entry.sequence == slot
        {
            shown.is_timed = true;
            if !(shown.lead_ms - LEAD_HYSTERESIS_MS..=shown.lead_ms).contains(&lead_ms) {
                shown.lead_ms = lead_ms;
                self.publish_age_offset(unit, outputs);
            }
        }
    }

    pub(super) fn iter_update_ids(&self) -> impl Iterator<Item = UpdateId> {
        (self.units.iter().flatten()).map(|shown| (shown.entry.key.unit, shown.entry.sequence))
    }

    /// `heads` are the other updates that the node holds.
    pub(super) fn apply_step(
        &mut self,
        step: AgeStep,
        heads: impl Iterator<Item = UpdateId>,
        outputs: &mut Vec<Output>,
    ) {
        let source = OffsetSource::Measured;
        for ShownUnit { entry, .. } in (self.units.iter().flatten()).filter(|shown| shown.is_timed)
        {
            (self.age_offsets).add_offset(
                (entry.key.unit, entry.sequence),
                AgeOffset { ms: 0, source },
            );
        }
        let ids = Vec::from_iter(self.iter_update_ids());
        (ids.iter().copied().chain(heads))
            .for_each(|id| self.age_offsets.add_offset(id, AgeOffset::default()));
        self.age_offsets.apply_step(step);
        (ids.into_iter()).for_each(|(unit, _)| self.publish_age_offset(unit, outputs));
    }

    pub(super) fn publish_age_offset(&mut self, unit: UnitId, outputs: &mut Vec<Output>) {
        if let Some(Some(ShownUnit { entry, lead_ms, .. })) = self.units.get_mut(unit.to_index()) {
            let offset_ms =
                self.age_offsets.get_offset_ms((unit, entry.sequence)) as u64 + *lead_ms as u64;
            if std::mem::replace(&mut entry.age_offset_ms, offset_ms) != offset_ms {
                outputs.push(Output::Feed(FeedEvent::AgeOffsetSet { unit, offset_ms }));
            }
        }
    }

    fn replace_entry(&mut self, mut shown: ShownUnit, outputs: &mut Vec<Output>) {
        let (unit, slot) = (shown.entry.key.unit, shown.entry.sequence);
        if let Some(before) = *self.get_unit_mut(unit) {
            shown.lead_ms = before.lead_ms;
            shown.entry.age_offset_ms = before.entry.age_offset_ms;
            // The unit's signer dates a fix of an abandoned time anew, so an equal one is the same.
            if !shown.entry.report.has_fix
                && shown.entry.report.fix.is_some()
                && shown.entry.report.fix == before.entry.report.fix
            {
                (self.age_offsets).copy_offset((unit, before.entry.sequence), (unit, slot));
            }
        }
        *self.get_unit_mut(unit) = Some(shown);
        outputs.push(Output::Feed(match shown.entry.is_from_before_restart {
            true => FeedEvent::Restored(shown.entry),
            false => FeedEvent::Shown(shown.entry),
        }));
        self.publish_age_offset(unit, outputs);
    }

    /// `trust` is the directory's, which may have lost a mark.
    pub(super) fn restore_entry(
        &mut self,
        mut entry: PictureEntry,
        trust: Trust,
        outputs: &mut Vec<Output>,
    ) {
        entry.is_from_before_restart = true;
        let trust = self.keep_mark(entry.key, trust);
        if trust != Trust::Trusted {
            entry.trust = trust;
        }
        self.replace_entry(ShownUnit::new(entry), outputs);
    }

    /// Shows a verified `update` like a stored entry, unless the unit's entry is as new. An entry of this
    /// boot stays too, unless `replaces_any`.
    pub(super) fn restore_update(
        &mut self,
        key: KeyId,
        update: &HashedUpdate,
        trust: Trust,
        replaces_any: bool,
        outputs: &mut Vec<Output>,
    ) {
        let before = self.get_lower_bound(key.unit);
        if before.is_none_or(|shown| {
            (replaces_any || shown.entry.is_from_before_restart)
                && shown.entry.sequence != update.slot()
                && !shown.supersedes(update)
                && !shown.loses_fix(key, update)
        }) {
            let before = before.map(|shown| shown.entry);
            self.restore_entry(build_entry(key, update, trust, before), trust, outputs);
        }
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
        self.replace_entry(shown, outputs);
        true
    }

    pub(super) fn clear_restart_count(&mut self, unit: UnitId) {
        if let Some(shown) = self.get_unit_mut(unit) {
            shown.restart_count = 0;
        }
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
        *self.units.get(unit.to_index())?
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
        age_offset_ms: 0,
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
        picture.restore_entry(stored, Trust::Trusted, outputs);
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
