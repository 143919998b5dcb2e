//! Slots past a reservation, which a boot may sign only as the host's monotonic clock reaches them.
//!
//! They bridge a write that stalls. A later process with the same clock knows which of them had been
//! reached when it started, and need not wait for the others. Any other process must.

use firemesh_types::Slot;
use serde::{Deserialize, Serialize};

use crate::Incident;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SlotExtension {
    pub monotonic_id: [u8; 16],
    /// A slot is reached when it has begun at the monotonic time plus this.
    pub offset_ms: i64,
    pub first_slot: Slot,
    pub last_slot: Slot,
}

impl SlotExtension {
    /// Returns the last slot of the reservation and its extension that `monotonic_ms` allows.
    pub fn find_last_slot(&self, incident: &Incident, monotonic_ms: i64) -> Slot {
        let reached_slot = incident.to_slot(monotonic_ms.saturating_add(self.offset_ms).max(0));
        (reached_slot.min(self.last_slot)).max(self.first_slot.saturating_sub(1))
    }
}
