//! Converts the live path's rounds and deadlines to the incident's slots.

use firemesh_replica::timing::Timing;
use firemesh_types::{Ms, Slot};

use crate::parameters::*;

pub trait RoundTiming {
    fn to_round(self, slot: Slot) -> u64;

    fn to_first_slot(self, round: u64) -> Slot;

    /// An origin sends a run until its slot has this age, and longer only while few others do.
    fn get_uplink_end_ms(self) -> Ms;

    /// Returns whether the next slot's run comes too late to replace a lost one.
    fn has_long_slots(self) -> bool;
}

impl RoundTiming for Timing {
    fn to_round(self, slot: Slot) -> u64 {
        slot / self.count_slots(ROUND_MS)
    }

    fn to_first_slot(self, round: u64) -> Slot {
        round * self.count_slots(ROUND_MS)
    }

    fn get_uplink_end_ms(self) -> Ms {
        (self.slot_ms).clamp(MIN_UPLINK_END_MS, MAX_SIGNATURE_INTERVAL_MS)
    }

    fn has_long_slots(self) -> bool {
        self.slot_ms > MAX_SIGNATURE_INTERVAL_MS
    }
}
