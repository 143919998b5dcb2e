//! What the position source has delivered lately, for the status.

use firemesh_alerts::AgedFix;
use firemesh_interop::time::try_format_time;
use firemesh_types::{Fix, Monotonic};
use serde::{Deserialize, Serialize};

use crate::link::{LinkHealth, SILENCE_TIMEOUT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SourceState {
    /// The link is down or silent.
    NoData,
    /// Data arrives, with no valid position in it.
    NoFix,
    Fix,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SourceStatus {
    /// The kind and the link or file, such as `gpsd tcp:127.0.0.1:2947`.
    pub name: String,
    pub state: SourceState,
    /// What is wrong with the source or its settings, if the node can tell.
    #[serde(default)]
    pub problem: Option<String>,
    /// The source's newest fix, while the unit's entry in the picture does not show it.
    #[serde(default)]
    pub unsigned_position: Option<UnsignedPosition>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnsignedPosition {
    pub fix_time: Option<String>,
    pub age_ms: u64,
    pub latitude_deg: f64,
    pub longitude_deg: f64,
    pub altitude_hae_m: Option<f64>,
    pub velocity_north_mps: Option<f64>,
    pub velocity_east_mps: Option<f64>,
    pub climb_mps: Option<f64>,
}

impl From<AgedFix> for UnsignedPosition {
    fn from(AgedFix { fix, age_ms }: AgedFix) -> Self {
        let position = fix.to_gnss_fix();
        Self {
            fix_time: try_format_time(fix.time_ms),
            age_ms,
            latitude_deg: position.latitude_deg,
            longitude_deg: position.longitude_deg,
            altitude_hae_m: position.altitude_hae_m,
            velocity_north_mps: position.ground_velocity_mps.map(|[north, _]| north),
            velocity_east_mps: position.ground_velocity_mps.map(|[_, east]| east),
            climb_mps: position.climb_mps,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct SourceHealth {
    pub name: String,
    pub link: LinkHealth,
    pub last_data_at: Option<Monotonic>,
    /// `None` after an epoch without a fix.
    pub last_fix_at: Option<Monotonic>,
    /// With the time at which it was read. It outlasts the loss of the fix.
    pub newest_fix: Option<(Monotonic, Fix)>,
}

impl SourceHealth {
    pub fn get_status(&self, now: Monotonic, unsigned_fix: Option<AgedFix>) -> SourceStatus {
        let is_recent =
            |time: Option<Monotonic>| time.is_some_and(|time| now - time < SILENCE_TIMEOUT);
        SourceStatus {
            name: self.name.clone(),
            problem: self.link.describe_problem(now),
            unsigned_position: unsigned_fix.map(Into::into),
            state: match (is_recent(self.last_data_at), is_recent(self.last_fix_at)) {
                (_, true) => SourceState::Fix,
                (true, false) => SourceState::NoFix,
                (false, false) => SourceState::NoData,
            },
        }
    }
}
