//! Ends the stand-down of a drone or an aircraft whose positions show a flight since.
//!
//! One position cannot tell a hover from a landing, and may have no velocity.

use std::collections::BTreeMap;

use firemesh_types::{Fix, UnitId, UnixMs};

use crate::duty::MIN_FLIGHT_SPEED_MPS;
use crate::{MonitoredUnit, StandDown};

/// Positions that are closer in time turn their noise into speed.
const MIN_INTERVAL_MS: UnixMs = 3000;
/// Above the climb of someone who carries a drone, and below both autopilots' default takeoff.
const MIN_CLIMB_MPS: f64 = 1.2;
/// A receiver that measures less is at rest, however its position wanders.
const MAX_RESTING_SPEED_MPS: f64 = 0.75;
/// A jump of a resting receiver's position is motion in one interval only.
const MIN_MOVING_INTERVAL_COUNT: u8 = 2;

#[derive(Default)]
pub struct FlightDetector {
    units: BTreeMap<UnitId, MotionHistory>,
}

/// Since `stand_down`.
struct MotionHistory {
    stand_down: StandDown,
    base: Option<Fix>,
    /// Consecutive. It stays once it has reached the minimum.
    moving_interval_count: u8,
}

impl FlightDetector {
    /// Takes the units of each pass, and removes the stand-down of those that have flown since it.
    pub fn remove_ended_stand_downs(&mut self, units: &mut [MonitoredUnit]) {
        for monitored in units.iter_mut().filter(|unit| unit.kind.is_airborne()) {
            let Some(stand_down) = monitored.stand_down else {
                self.units.remove(&monitored.unit);
                continue;
            };
            let create_history = || MotionHistory {
                stand_down,
                base: None,
                moving_interval_count: 0,
            };
            let history = (self.units.entry(monitored.unit)).or_insert_with(create_history);
            if history.stand_down != stand_down {
                *history = create_history();
            }
            let fix = monitored.entry.and_then(|entry| entry.report.fix);
            if let Some(fix) =
                fix.filter(|fix| stand_down.precedes_fix(fix) && !history.has_flown())
            {
                history.observe_fix(fix);
            }
            monitored.stand_down.take_if(|_| history.has_flown());
        }
    }

    /// Returns the units whose stand-down a flight has ended.
    pub fn iter_flown_units(&self) -> impl Iterator<Item = UnitId> {
        (self.units.iter()).filter_map(|(unit, history)| history.has_flown().then_some(*unit))
    }
}

impl MotionHistory {
    fn has_flown(&self) -> bool {
        self.moving_interval_count >= MIN_MOVING_INTERVAL_COUNT
    }

    fn observe_fix(&mut self, fix: Fix) {
        let base = *self.base.get_or_insert(fix);
        let interval_ms = fix.time_ms.saturating_sub(base.time_ms);
        if (0..MIN_INTERVAL_MS).contains(&interval_ms) {
            return;
        }
        let interval_s = interval_ms as f64 / 1000.0;
        let gain_m = (fix.altitude_hae_m.zip(base.altitude_hae_m))
            .map_or(0.0, |(height_m, base_m)| {
                f64::from(height_m) - f64::from(base_m)
            });
        let has_moved = interval_ms > 0
            && (base.compute_distance_m(&fix) >= MIN_FLIGHT_SPEED_MPS * interval_s
                || gain_m >= MIN_CLIMB_MPS * interval_s);
        self.moving_interval_count = match has_moved && !(is_at_rest(&base) && is_at_rest(&fix)) {
            true => self.moving_interval_count + 1,
            false => 0,
        };
        self.base = Some(fix);
    }
}

fn is_at_rest(fix: &Fix) -> bool {
    let position = fix.to_gnss_fix();
    (position.ground_velocity_mps).is_some_and(|[north_mps, east_mps]| {
        (north_mps.hypot(east_mps)).hypot(position.climb_mps.unwrap_or(0.0))
            <= MAX_RESTING_SPEED_MPS
    })
}
