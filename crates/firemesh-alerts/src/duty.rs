//! Which alarms a unit's stand-down ends.

use firemesh_types::{Fix, UnitKind, UnixMs};

/// Above the velocity noise of a parked drone, and the speed of someone who carries it.
pub(crate) const MIN_FLIGHT_SPEED_MPS: f64 = 3.0;

/// The unit is landed, off shift or released.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StandDown {
    /// `None` if its signer had no time.
    pub time_ms: Option<UnixMs>,
}

impl StandDown {
    /// Returns whether the unit may have reported `fix` since.
    pub fn precedes_fix(self, fix: &Fix) -> bool {
        self.time_ms.is_none_or(|time_ms| fix.time_ms > time_ms)
    }

    /// Returns false if the unit's last position shows it in flight since, so that a forgotten
    /// state hides neither a conflict nor a crash.
    pub fn is_in_effect(self, kind: UnitKind, fix: Option<Fix>) -> bool {
        let is_in_flight = |fix: Fix| {
            let position = fix.to_gnss_fix();
            let [north_mps, east_mps] = position.ground_velocity_mps.unwrap_or_default();
            let speed_mps = (north_mps.hypot(east_mps)).hypot(position.climb_mps.unwrap_or(0.0));
            self.precedes_fix(&fix) && speed_mps >= MIN_FLIGHT_SPEED_MPS
        };
        !(kind.is_airborne() && fix.is_some_and(is_in_flight))
    }
}
