//! The age offsets of the updates that the node holds. They change no update and order none.

use std::collections::{BTreeMap, BTreeSet};

use firemesh_clock::{AgeOffset, AgeStep, OffsetSource};
use firemesh_types::{Ms, Slot, UnitId};

/// A unit and a signed slot.
pub(crate) type UpdateId = (UnitId, Slot);

#[derive(Default)]
pub(crate) struct AgeOffsets {
    /// Empty unless the time has jumped, or the node has just started.
    offsets: BTreeMap<UpdateId, AgeOffset>,
    /// Of an update that the last boot has stored without one.
    pub stored_offset: AgeOffset,
}

impl AgeOffsets {
    pub fn get_offset(&self, id: UpdateId) -> Option<AgeOffset> {
        self.offsets.get(&id).copied()
    }

    /// Returns what the update's age gains.
    pub fn get_offset_ms(&self, id: UpdateId) -> Ms {
        self.offsets.get(&id).map_or(0, |offset| offset.ms.max(0))
    }

    /// An offset that is known stays.
    pub fn add_offset(&mut self, id: UpdateId, offset: AgeOffset) {
        self.offsets.entry(id).or_insert(offset);
    }

    pub fn copy_offset(&mut self, from: UpdateId, to: UpdateId) {
        if let Some(&offset) = self.offsets.get(&from) {
            self.add_offset(to, offset);
        }
    }

    /// Takes the offset with which a neighbour has sent the update. The lowest is kept, so that one
    /// honest neighbour undoes a false one.
    pub fn add_report(&mut self, id: UpdateId, offset_ms: Ms) {
        let is_lower =
            |held: &AgeOffset| held.source != OffsetSource::Measured && offset_ms < held.ms;
        if self.offsets.get(&id).map_or(offset_ms > 0, is_lower) {
            self.offsets.insert(id, AgeOffset::from_report(offset_ms));
        }
    }

    pub fn apply_step(&mut self, step: AgeStep) {
        for offset in self.offsets.values_mut().chain([&mut self.stored_offset]) {
            offset.apply_step(step);
        }
    }

    pub fn retain_offsets(&mut self, held: &BTreeSet<UpdateId>) {
        (self.offsets).retain(|id, offset| offset.ms != 0 && held.contains(id));
    }

    pub fn list_offsets(&self) -> Vec<(UpdateId, AgeOffset)> {
        let offsets = self.offsets.iter().filter(|(_, offset)| offset.ms != 0);
        Vec::from_iter(offsets.map(|(id, offset)| (*id, *offset)))
    }
}
