//! What a change of the time means for the other parts of a node.

use firemesh_types::{Slot, TimeBase, UnixMs};

/// What the picture must do to keep the ages of its entries true.
#[derive(Clone, Copy, Debug)]
pub enum ClockEvent {
    /// The time from which ages are computed has changed.
    AgeBaseSet(TimeBase),
    BootSlotSet {
        slot: Slot,
        is_gnss_time: bool,
    },
    /// The entries from `start_slot` on were made under a time that may have been ahead.
    ShiftedBack {
        start_slot: Slot,
        slot_count: Slot,
    },
    /// Takes back up to `slot_count` of a shift that is not confirmed.
    ShiftedForward {
        slot_count: Slot,
    },
    ShiftConfirmed,
    ConfirmedShiftUndone {
        slot_count: Slot,
    },
    /// Replaces the shift that this boot gives to the stored entries from `start_slot` on.
    StoredEntriesShifted {
        start_slot: Slot,
        slot_count: Slot,
    },
    /// The last boot's step has shifted some stored entries by `slot_count`.
    StoredEntriesSelected {
        slot_count: Slot,
    },
}

/// A change of the time, as a schedule of keys needs it.
#[derive(Clone, Copy, Debug)]
pub struct TimeChange {
    pub now_ms: UnixMs,
    /// The length of a jump between two times of the mesh.
    pub step_ms: Option<i64>,
    /// True for a jump, and for the first time from GNSS or a neighbour.
    pub is_new_time: bool,
    pub has_stepped_back: bool,
}

#[derive(Clone, Copy, Debug)]
pub enum TimeCorrection {
    /// Time has jumped back. Either time may be the wrong one, so nothing may be deleted yet.
    SteppedBack {
        /// The first slot of which the node may hold an update of the abandoned time.
        start_slot: Slot,
        /// The slot in which that time began. It is above `start_slot` if it has not come yet.
        time_start_slot: Slot,
        abandoned: TimeBase,
    },
    /// The abandoned time was wrong. Its updates would look younger than they are.
    Confirmed { correction_slot: Slot },
    /// The abandoned time is the node's again.
    Undone {
        correction_slot: Slot,
        /// The length of the step, if updates of the time in between have replaced entries. Otherwise 0.
        step_slots: Slot,
    },
}
