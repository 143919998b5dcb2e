//! Whether the node knows enough to say that there is no alert.

use firemesh_alerts::{MonitoredUnit, PassTime, compute_last_heard_ms};
use firemesh_types::{Trust, UnitId};

use super::IncompleteReason;

/// The node has contact while some other unit's newest update is at most this old.
const CONTACT_TIMEOUT_MS: u64 = 5000;
/// The mesh spreads a silent unit's last update within this time.
pub(super) const CATCH_UP_MS: u64 = 10_000;
/// After contact is gained, an own update is confirmed within the deadline, and the status shows it 1 s later.
const CONFIRMATION_MS: u64 = 4000;
/// A perimeter or a message usually follows its announcement within this time.
const RECORD_TRANSFER_MS: u64 = 3000;

/// Version 0 is no perimeter.
#[derive(Clone, Copy)]
pub(super) struct PerimeterVersions {
    pub held: u32,
    /// The newest that a neighbour has announced lately.
    pub announced: Option<u32>,
}

pub(super) struct Coverage {
    own_unit: UnitId,
    slot_ms: u32,
    contact_start_ms: Option<u64>,
    lack_start_ms: Option<u64>,
    /// A neighbour has had a newer perimeter or further messages for `RECORD_TRANSFER_MS`.
    pub is_record_overdue: bool,
    /// The protocol has a last position that is not yet among the units. Set it before `update`.
    pub has_withheld_position: bool,
    /// A neighbour may hold messages that change the alerts. Set it before `update`.
    pub has_missing_messages: bool,
    /// No other node confirms the own updates. Set it before `update`.
    pub is_unheard: bool,
    pub never_heard_count: usize,
    pub incomplete_reason: Option<IncompleteReason>,
}

impl Coverage {
    pub fn new(own_unit: UnitId, slot_ms: u32) -> Self {
        Self {
            own_unit,
            slot_ms,
            contact_start_ms: None,
            lack_start_ms: None,
            is_record_overdue: false,
            has_withheld_position: false,
            has_missing_messages: false,
            is_unheard: false,
            never_heard_count: 0,
            incomplete_reason: None,
        }
    }

    pub fn update(
        &mut self,
        units: &[MonitoredUnit],
        perimeter: PerimeterVersions,
        time: PassTime,
    ) {
        let units = units.iter().filter(|unit| unit.kind.is_origin());
        // A revoked unit counts, because it may be a lost crew whose position only others hold.
        self.never_heard_count = (units.clone())
            .filter(|unit| unit.entry.is_none_or(|entry| entry.report.fix.is_none()))
            .count();
        let mut others = units.filter(|unit| unit.unit != self.own_unit);
        let peers = others.clone().filter(|unit| unit.trust != Trust::Revoked);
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
        let lacks_record = perimeter.announced > Some(perimeter.held) || self.has_missing_messages;
        self.lack_start_ms = lacks_record.then(|| self.lack_start_ms.unwrap_or(time.monotonic_ms));
        self.is_record_overdue = (self.lack_start_ms)
            .is_some_and(|start_ms| time.monotonic_ms >= start_ms + RECORD_TRANSFER_MS);
        self.incomplete_reason = match self.contact_start_ms {
            _ if time.gnss_ms.is_none() => Some(IncompleteReason::NoTime),
            None => Some(IncompleteReason::NoContact),
            Some(start_ms)
                if self.is_unheard && time.monotonic_ms >= start_ms + CONFIRMATION_MS =>
            {
                Some(IncompleteReason::Unheard)
            }
            _ if lacks_record || self.is_unheard || self.has_withheld_position => {
                Some(IncompleteReason::CatchingUp)
            }
            // A stored perimeter may be superseded, until a neighbour announces its own.
            Some(start_ms) => (time.monotonic_ms < start_ms + CATCH_UP_MS
                && !(perimeter.held > 0
                    && others.all(|unit| perimeter.announced.is_some() && is_heard(unit))))
            .then_some(IncompleteReason::CatchingUp),
        };
    }
}

#[cfg(test)]
mod tests {
    use firemesh_types::{KeyId, PictureEntry, UnitKind};

    use super::*;

    fn create_live_unit(unit: UnitId, time_ms: u64) -> MonitoredUnit {
        MonitoredUnit {
            unit,
            kind: UnitKind::Crew,
            trust: Trust::Trusted,
            is_marked: false,
            emergency: None,
            stand_down: None,
            entry: Some(PictureEntry {
                key: KeyId { unit, epoch: 0 },
                sequence: time_ms / 500,
                hash: [0; 16],
                report: Default::default(),
                trust: Trust::Trusted,
                suspicion: None,
                is_from_before_restart: false,
                age_offset_ms: 0,
            }),
        }
    }

    #[test]
    fn no_all_clear_is_given_while_a_revoked_units_last_position_may_be_on_its_way() {
        let mut coverage = Coverage::new(UnitId(0), 500);
        for (time_ms, is_complete) in [(0, false), (CATCH_UP_MS - 1, false), (CATCH_UP_MS, true)] {
            let revoked = MonitoredUnit {
                trust: Trust::Revoked,
                entry: None,
                ..create_live_unit(UnitId(2), time_ms)
            };
            let time = PassTime {
                monotonic_ms: time_ms,
                gnss_ms: Some(time_ms as i64),
            };
            let perimeter = PerimeterVersions {
                held: 1,
                announced: Some(1),
            };
            coverage.update(
                &[create_live_unit(UnitId(1), time_ms), revoked],
                perimeter,
                time,
            );
            assert_eq!(
                coverage.incomplete_reason.is_none(),
                is_complete,
                "at {time_ms} ms"
            );
        }
    }

    #[test]
    fn no_all_clear_is_given_while_a_position_is_withheld() {
        let mut coverage = Coverage::new(UnitId(0), 500);
        for (time_ms, is_withheld) in [(0, true), (2 * CATCH_UP_MS, true), (3 * CATCH_UP_MS, false)]
        {
            let time = PassTime {
                monotonic_ms: time_ms,
                gnss_ms: Some(time_ms as i64),
            };
            let perimeter = PerimeterVersions {
                held: 1,
                announced: Some(1),
            };
            coverage.has_withheld_position = is_withheld;
            coverage.update(&[create_live_unit(UnitId(1), time_ms)], perimeter, time);
            assert_eq!(
                coverage.incomplete_reason.is_some(),
                is_withheld,
                "at {time_ms} ms"
            );
        }
    }

    #[test]
    fn no_all_clear_is_given_while_messages_are_missing() {
        let mut coverage = Coverage::new(UnitId(0), 500);
        for (time_ms, is_missing) in [(0, true), (2 * CATCH_UP_MS, true), (3 * CATCH_UP_MS, false)]
        {
            let time = PassTime {
                monotonic_ms: time_ms,
                gnss_ms: Some(time_ms as i64),
            };
            let perimeter = PerimeterVersions {
                held: 1,
                announced: Some(1),
            };
            coverage.has_missing_messages = is_missing;
            coverage.update(&[create_live_unit(UnitId(1), time_ms)], perimeter, time);
            assert_eq!(
                coverage.incomplete_reason.is_some(),
                is_missing,
                "at {time_ms} ms"
            );
            assert_eq!(coverage.is_record_overdue, time_ms == 2 * CATCH_UP_MS);
        }
    }

    #[test]
    fn stored_perimeter_gives_no_all_clear_before_it_is_confirmed_or_once_it_is_superseded() {
        let mut coverage = Coverage::new(UnitId(0), 500);
        for (time_ms, announced, is_complete) in [
            (0, None, false),
            (1000, Some(1), true),
            (2000, Some(2), false),
            (60_000, Some(2), false),
            (61_000, None, true),
        ] {
            let peer = create_live_unit(UnitId(1), time_ms);
            let time = PassTime {
                monotonic_ms: time_ms,
                gnss_ms: Some(time_ms as i64),
            };
            coverage.update(&[peer], PerimeterVersions { held: 1, announced }, time);
            assert_eq!(
                coverage.incomplete_reason.is_none(),
                is_complete,
                "at {time_ms} ms"
            );
            // The peer has sent no position, so it is not checked.
            assert_eq!(coverage.never_heard_count, 1);
            assert_eq!(coverage.is_record_overdue, time_ms == 60_000);
        }
    }
}
