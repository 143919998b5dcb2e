//! Why a unit has an alert.

use firemesh_types::{MessageId, UnitId, ZoneKind};

use crate::{Approach, Edge};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    /// The unit's newest open emergency.
    Emergency(MessageId),
    /// Between a drone and a crewed aircraft.
    AircraftConflict {
        other_unit: UnitId,
        approach: Approach,
    },
    /// Between a drone and the ADS-B aircraft with `address`.
    ReportedAircraftConflict {
        address: u32,
        reporter: Option<UnitId>,
        approach: Approach,
    },
    DroneConflict {
        other_unit: UnitId,
        approach: Approach,
    },
    /// The edge is the nearest exit.
    InsideBurnedGround(Edge),
    NearBurnedGround(Edge),
    /// Inside a drop zone or a no-fly zone.
    InsideZone {
        kind: ZoneKind,
        zone: MessageId,
        exit: Edge,
    },
    /// The unit's key signed conflicting updates.
    Untrusted,
    /// `age_ms` is the age of the position. Without one, it is a lower bound.
    Overdue {
        age_ms: u64,
    },
}

impl Cause {
    pub fn get_zone(&self) -> Option<MessageId> {
        match *self {
            Self::InsideZone { zone, .. } => Some(zone),
            _ => None,
        }
    }

    /// Returns the second unit of a conflict.
    pub fn get_other_unit(&self) -> Option<UnitId> {
        match *self {
            Self::AircraftConflict { other_unit, .. } | Self::DroneConflict { other_unit, .. } => {
                Some(other_unit)
            }
            _ => None,
        }
    }
}
