//! Converts the protocol's durations to the incident's slots.

use firemesh_log::MAX_RUN_LENGTH;
use firemesh_types::Slot;

use crate::rotating::parameters::{
    MAX_SIGNATURE_INTERVAL_MS, MIN_UPLINK_END_MS, Ms, ROUND_MS, SILENCE_MS,
};

#[derive(Clone, Copy)]
pub struct Timing {
    pub slot_ms: Ms,
}

impl Timing {
    /// Rounds up.
    pub fn count_slots(self, duration_ms: Ms) -> Slot {
        (duration_ms as Slot).div_ceil(self.slot_ms as Slot)
    }

    pub fn to_round(self, slot: Slot) -> u64 {
        slot / self.count_slots(ROUND_MS)
    }

    pub fn to_first_slot(self, round: u64) -> Slot {
        round * self.count_slots(ROUND_MS)
    }

    pub fn get_max_cadence(self) -> u64 {
        ((MAX_SIGNATURE_INTERVAL_MS / self.slot_ms) as u64).clamp(1, MAX_RUN_LENGTH as u64)
    }

    /// An origin sends a run until its slot has this age.
    pub fn get_uplink_end_ms(self) -> Ms {
        (self.slot_ms).clamp(MIN_UPLINK_END_MS, MAX_SIGNATURE_INTERVAL_MS)
    }

    /// Returns whether the next slot's run comes too late to replace a lost one.
    pub fn has_long_slots(self) -> bool {
        self.slot_ms > MAX_SIGNATURE_INTERVAL_MS
    }

    pub fn count_silence_slots(self) -> Slot {
        self.count_slots(SILENCE_MS).max(3)
    }

    /// In `slot`, a head below the result is silent.
    pub fn get_silence_cutoff(self, slot: Slot) -> Slot {
        slot.saturating_sub(self.count_silence_slots())
    }
}
