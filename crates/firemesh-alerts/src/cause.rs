//! Why a unit has an alert.

use firemesh_types::UnitId;

use crate::{Approach, Edge};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    DroneConflict {
        other_unit: UnitId,
        approach: Approach,
    },
    /// The edge is the nearest exit.
    InsideBurnedGround(Edge),
    NearBurnedGround(Edge),
    /// The unit's key signed conflicting updates.
    Untrusted,
    /// `age_ms` is the age of the position. Without one, it is a lower bound.
    Overdue {
        age_ms: u64,
    },
}
