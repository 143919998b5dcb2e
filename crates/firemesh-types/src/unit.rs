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

/// Certificates store the variant's index, so new variants go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnitKind {
    Crew,
    Drone,
    /// An unattended radio at a fixed position.
    Repeater,
    /// Shows the picture and signs no position.
    Viewer,
    /// A crewed aircraft.
    Aircraft,
}

impl UnitKind {
    /// The radio class: an elevated antenna has a long range, and any other a ground unit's.
    pub fn is_long_range(self) -> bool {
        matches!(self, Self::Drone | Self::Repeater | Self::Aircraft)
    }

    /// Returns whether the unit signs a log of positions, and so belongs to the roll call.
    pub fn is_origin(self) -> bool {
        self != Self::Viewer
    }

    pub fn is_airborne(self) -> bool {
        matches!(self, Self::Drone | Self::Aircraft)
    }
}

/// What a key is certified to sign beside its own position. Certificates store the variant's index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnitRole {
    Command,
}
