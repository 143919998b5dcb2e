//! Unit and key identifiers.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Upper bound, exclusive, of a [`UnitId`]. Frames carry it in 13 bits.
pub const MAX_UNIT_COUNT: usize = 1 << 13;

/// A unit's roster index. The authority assigns it densely from 0, and it survives key changes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct UnitId(pub u16);

impl UnitId {
    pub fn to_index(self) -> usize {
        usize::from(self.0)
    }
}

impl fmt::Display for UnitId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// One certified key set of a unit. The epoch is 0 at enrolment and grows with each rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeyId {
    pub unit: UnitId,
    pub epoch: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnitKind {
    Crew,
    Drone,
}
