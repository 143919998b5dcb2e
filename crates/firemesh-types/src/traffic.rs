//! The aircraft that a unit has heard on ADS-B, as it reports them to the mesh.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Fix, PerimeterVertex, UnixMs};

/// The rate of one key. It keeps a track younger than the 4 s that an autopilot takes. See journal/traffic-reports.md.
pub const TRAFFIC_REPORT_INTERVAL: Duration = Duration::from_secs(2);
/// A report of this many takes about 600 bytes.
pub const MAX_REPORTED_TRACK_COUNT: usize = 16;
/// A report may be dated this far ahead of a node's time. A later one would outlast its lifetime.
pub const MAX_REPORT_LEAD_MS: UnixMs = 2000;
/// An ICAO address has 24 bits, and one more sets any other apart.
const ADDRESS_BIT_COUNT: u32 = 25;
const MAX_CALLSIGN_LENGTH: usize = 8;

/// The signature of its message shows only who claims to have heard it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportedTrack {
    pub address: u32,
    /// Empty if it is unknown.
    pub callsign: String,
    /// Its `time_ms` is zero.
    pub fix: Fix,
    pub height_error_m: u16,
    /// At the time of the message.
    pub age_ms: u16,
}

impl ReportedTrack {
    pub fn is_valid(&self) -> bool {
        let position = PerimeterVertex {
            latitude: self.fix.latitude,
            longitude: self.fix.longitude,
        };
        self.address >> ADDRESS_BIT_COUNT == 0
            && self.callsign.len() <= MAX_CALLSIGN_LENGTH
            && self
                .callsign
                .bytes()
                .all(|byte| byte.is_ascii_alphanumeric())
            && self.fix.time_ms == 0
            && position.is_on_earth()
    }
}
