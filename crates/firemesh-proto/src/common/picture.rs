//! Decides what the node shows. A shown sequence number never decreases.

use std::collections::BTreeSet;
use std::hint::black_box;

use firemesh_log::HashedUpdate;
use firemesh_types::{
    FeedEvent, KeyId, PictureEntry, Report, Slot, Suspicion, Trust, UnitId, UnixMs,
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
    held_back: BTreeSet<UnitId>,
    is_catching_up: bool,
}

#[derive(Clone, Copy)]
struct ShownUnit {
    entry: PictureEntry,
    restart_count: u8,
    /// When `restart_count` and the suspicion expire.
    expiry_ms: UnixMs,
}

impl Default for Picture {
    fn default() -> Self {
        Self {
            units: Vec::new(),
            first_safe_slot: Slot::MAX,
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

    pub fn get_entry(&self, unit: UnitId) -> Option<&PictureEntry> {
        Some(&self.units.get(unit.to_index())?.as_ref()?.entry)
    }

    pub(super) fn set_first_safe_slot(&mut self, slot: Slot) {
        self.first_safe_slot = slot;
    }

    pub(super) fn remove_held_back(&mut self, unit: UnitId) {
        self.held_back.remove(&unit);
    }

    /// Loads the unit's entry into the cache.
    pub(super) fn prefetch_unit(&self, unit: UnitId) {
        black_box(self.units.get(unit.to_index()).copied());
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
        if !matches!(self.units.get(key.unit.to_index()), Some(Some(_))) {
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
        let index = key.unit.to_index();
        if self.units.len() <= index {
            self.units.resize(index + 1, None);
        }
        let before = self.units[index];
        if before.is_some_and(|shown| shown.entry.sequence >= update.slot()) {
            return false;
        }
        let report = update.update().report;
        let entry = PictureEntry {
            key,
            sequence: update.slot(),
            hash: *update.hash(),
            report,
            trust,
            suspicion: None,
        };
        let mut shown = ShownUnit {
            entry,
            restart_count: 0,
            expiry_ms: 0,
        };
        // A thief may have signed the entry of a replaced key, so nothing carries over from it.
        if let Some(before) = before.filter(|before| before.entry.key == key) {
            shown.entry.report.fix = report.fix.or(before.entry.report.fix);
            if now_ms < before.expiry_ms {
                (shown.entry.suspicion, shown.restart_count) =
                    (before.entry.suspicion, before.restart_count);
                shown.expiry_ms = before.expiry_ms;
            }
            if update.update().previous.is_none() {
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
        self.units[index] = Some(shown);
        outputs.push(Output::Feed(FeedEvent::Shown(shown.entry)));
        true
    }

    /// Lets any update of `unit` be shown next.
    pub(super) fn remove_unit(&mut self, unit: UnitId) {
        if let Some(shown) = self.units.get_mut(unit.to_index()) {
            *shown = None;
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
        {
            entry.trust = get_trust(entry.key);
            outputs.push(Output::Feed(FeedEvent::Shown(*entry)));
        }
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
