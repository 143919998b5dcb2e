//! Converts the protocol's durations to the incident's slots.

use firemesh_log::{Incident, MAX_RUN_LENGTH};
use firemesh_types::{Ms, Slot};

use crate::parameters::{MAX_SIGNATURE_INTERVAL_MS, SILENCE_MS};

#[derive(Clone, Copy)]
pub struct Timing {
    pub slot_ms: Ms,
}

impl Timing {
    pub fn new(incident: &Incident) -> Self {
        Self {
            slot_ms: incident.slot_ms.into(),
        }
    }

    /// Rounds up.
    pub fn count_slots(self, duration_ms: Ms) -> Slot {
        (duration_ms as Slot).div_ceil(self.slot_ms as Slot)
    }

    pub fn get_max_cadence(self) -> u64 {
        ((MAX_SIGNATURE_INTERVAL_MS / self.slot_ms) as u64).clamp(1, MAX_RUN_LENGTH as u64)
    }

    pub fn count_silence_slots(self) -> Slot {
        self.count_slots(SILENCE_MS).max(3)
    }

    /// In `slot`, a head below the result is silent.
    pub fn get_silence_cutoff(self, slot: Slot) -> Slot {
        slot.saturating_sub(self.count_silence_slots())
    }
}
