//! Conflicts with aircraft that are not enrolled, and that only ADS-B reports.

use firemesh_types::{UnitId, UnitKind};

use crate::approach::{Motion, compute_approach};
use crate::{AgedFix, AlertConfig, Approach, CLEAR_THRESHOLD_FACTOR};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ReportedAircraft {
    pub address: u32,
    /// `None` if this node hears it. Several may report one address.
    pub reporter: Option<UnitId>,
    pub aged_fix: AgedFix,
    /// Widens the vertical separation.
    pub height_error_m: f64,
}

impl ReportedAircraft {
    /// Returns the approach if it is a conflict.
    pub fn find_conflict(&self, drone: &AgedFix, config: &AlertConfig) -> Option<Approach> {
        self.find_scaled_conflict(&Motion::new(drone, &config.separation), config, || false)
    }

    /// A conflict that `is_raised` lasts until it is outside the wider thresholds.
    pub(crate) fn find_scaled_conflict(
        &self,
        drone: &Motion,
        config: &AlertConfig,
        is_raised: impl FnOnce() -> bool,
    ) -> Option<Approach> {
        let mut separation = config.get_separation(UnitKind::Aircraft);
        separation.vertical_m += self.height_error_m;
        let aircraft = Motion::new(&self.aged_fix, &separation);
        let reaches_m = [drone, &aircraft]
            .map(|motion| motion.compute_reach_m(&separation, CLEAR_THRESHOLD_FACTOR));
        if drone.fix.compute_distance_m(&aircraft.fix) > reaches_m[0] + reaches_m[1] {
            return None;
        }
        let scale = if is_raised() {
            CLEAR_THRESHOLD_FACTOR
        } else {
            1.0
        };
        Some(compute_approach(drone, &aircraft, &separation, scale))
            .filter(|approach| approach.separation_ratio < 1.0)
    }
}
