//! What each unit reports of its device and its radio.

use serde::{Deserialize, Serialize};

use crate::{KeyId, Slot, UnitId};

/// What the driver knows of its device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceHealth {
    /// The major, minor and patch number of the program.
    pub version: [u8; 3],
    /// From 0 to 100.
    pub battery_percent: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnitHealth {
    pub device: DeviceHealth,
    /// The units whose frames it receives directly. `None` without a radio.
    pub neighbour_count: Option<u16>,
    /// The share of the forwarders' frames that it loses, from 0 to 100. `None` if it hears none.
    pub loss_percent: Option<u8>,
}

/// A unit's health as another node has verified it, with the link report of the same run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HealthReport {
    pub key: KeyId,
    /// Of the update that carries it.
    pub sequence: Slot,
    pub health: UnitHealth,
    /// From the key's certificate.
    pub net: Option<String>,
    /// The distances of the farthest ground and elevated unit that it hears, as the link report codes them.
    pub range_codes: [u8; 2],
    /// The units that should be in its range, and that it does not hear.
    pub unheard: Vec<UnitId>,
}

impl DeviceHealth {
    /// Returns the report of this build.
    pub fn new(battery_percent: Option<u8>) -> Self {
        let version = [
            env!("CARGO_PKG_VERSION_MAJOR"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_PATCH"),
        ];
        Self {
            version: version.map(|number| number.parse().unwrap_or(u8::MAX)),
            battery_percent,
        }
    }
}
