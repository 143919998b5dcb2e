//! A repeater's configured position.

use anyhow::ensure;
use firemesh_types::{GnssFix, UnitKind};
use serde::Deserialize;

use crate::setting::{SettingError, ensure_setting};

/// The `[fixed_position]` table of the configuration, on WGS84.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FixedPosition {
    latitude_deg: f64,
    longitude_deg: f64,
    altitude_hae_m: Option<f64>,
}

impl FixedPosition {
    pub(crate) fn validate(&self) -> Result<(), SettingError> {
        let (latitude_deg, longitude_deg) = (self.latitude_deg, self.longitude_deg);
        ensure_setting!(
            "fixed_position.latitude_deg",
            (-90.0..=90.0).contains(&latitude_deg),
            "latitude_deg is {latitude_deg}, expected -90 to 90"
        );
        ensure_setting!(
            "fixed_position.longitude_deg",
            (-180.0..=180.0).contains(&longitude_deg),
            "longitude_deg is {longitude_deg}, expected -180 to 180"
        );
        let altitude_hae_m = self.altitude_hae_m.unwrap_or(0.0);
        ensure_setting!(
            "fixed_position.altitude_hae_m",
            (-1000.0..=10_000.0).contains(&altitude_hae_m),
            "altitude_hae_m is {altitude_hae_m}, expected -1000 to 10000"
        );
        Ok(())
    }

    /// Refuses any kind that can move, because its stale position would be shown as fresh.
    pub fn check_kind(kind: UnitKind) -> anyhow::Result<()> {
        ensure!(
            kind == UnitKind::Repeater,
            "[fixed_position] is only for a unit that is enrolled as a repeater; remove it, or \
             use `firemesh authority rotate --kind repeater`"
        );
        Ok(())
    }

    pub(crate) fn to_gnss_fix(self) -> GnssFix {
        GnssFix {
            latitude_deg: self.latitude_deg,
            longitude_deg: self.longitude_deg,
            altitude_hae_m: self.altitude_hae_m,
            ground_velocity_mps: Some([0.0; 2]),
            climb_mps: Some(0.0),
        }
    }
}
