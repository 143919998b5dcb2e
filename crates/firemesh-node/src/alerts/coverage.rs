//! Whether the node knows enough to say that there is no alert.

use firemesh_alerts::{MonitoredUnit, PassTime, compute_last_heard_ms};
use firemesh_types::{Trust, UnitId};

use super::IncompleteReason;

/// The node has contact while some other unit's newest update is at most this old.
const CONTACT_TIMEOUT_MS: u64 = 5000;
/// The mesh spreads a silent unit's last update within this time.
const CATCH_UP_MS: u64 = 10_000;

pub(super) struct Coverage {
    own_unit: UnitId,
    slot_ms: u32,
    contact_start_ms: Option<u64>,
    pub never_heard_count: usize,
    pub incomplete_reason: Option<IncompleteReason>,
}

impl Coverage {
    pub fn new(own_unit: UnitId, slot_ms: u32) -> Self {
        Self {
            own_unit,
            slot_ms,
            contact_start_ms: None,
            never_heard_count: 0,
            incomplete_reason: None,
        }
    }

    pub fn update(&mut self, units: &[MonitoredUnit], has_perimeter: bool, time: PassTime) {
        // A revoked unit counts, because it may be a lost crew whose position only others hold.
        self.never_heard_count = units.iter().filter(|unit| unit.entry.is_none()).count();
        let mut peers = (units.iter())
            .filter(|unit| unit.trust != Trust::Revoked && unit.unit != self.own_unit);
        let is_heard = |unit: &MonitoredUnit| {
            (unit
                .entry
                .filter(|entry| !entry.is_from_before_restart)
                .zip(time.gnss_ms))
            .and_then(|(entry, now_ms)| compute_last_heard_ms(&entry, self.slot_ms, now_ms))
            .is_some_and(|age_ms| age_ms <= CONTACT_TIMEOUT_MS)
        };
        let has_contact = peers.clone().next().is_none() || peers.clone().any(is_heard);
        self.contact_start_ms =
            has_contact.then(|| self.contact_start_ms.unwrap_or(time.monotonic_ms));
        self.incomplete_reason = match self.contact_start_ms {
            _ if time.gnss_ms.is_none() => Some(IncompleteReason::NoTime),
            None => Some(IncompleteReason::NoContact),
            Some(start_ms) => (time.monotonic_ms < start_ms + CATCH_UP_MS
                && !(has_perimeter && peers.all(is_heard)))
            .then_some(IncompleteReason::CatchingUp),
        };
    }
}
