//! The thresholds of the alerts.

use firemesh_types::UnitKind;
use serde::{Deserialize, Serialize};

use crate::Separation;

/// Upper bound of every threshold. It keeps sums and products of them finite.
const MAX_THRESHOLD: f64 = 100_000.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AlertConfig {
    pub separation: Separation,
    pub aircraft_separation: AircraftSeparation,
    /// A crew this close to burned ground is nearing it.
    pub burned_ground_margin_m: f64,
    /// So is a crew whose velocity takes it into burned ground within this time.
    pub burned_ground_look_ahead_s: f64,
    /// A unit without a new position for this long is overdue.
    pub crew_overdue_s: f64,
    pub drone_overdue_s: f64,
    /// An alert stays listed this long after its cause ends.
    pub clear_delay_s: f64,
}

/// What replaces the drones' [`Separation`] between a drone and a crewed aircraft.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AircraftSeparation {
    pub horizontal_m: f64,
    pub vertical_m: f64,
    pub look_ahead_s: f64,
    /// An aircraft that reports no velocity may move this fast in any direction.
    pub unknown_speed_mps: f64,
}

impl Default for AircraftSeparation {
    fn default() -> Self {
        Self {
            horizontal_m: 600.0,
            vertical_m: 100.0,
            look_ahead_s: 35.0,
            unknown_speed_mps: 70.0,
        }
    }
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("{name} is {value}; expected a number from {minimum} to {MAX_THRESHOLD}")]
pub struct ThresholdError {
    pub name: &'static str,
    value: f64,
    minimum: f64,
}

impl Default for AlertConfig {
    fn default() -> Self {
        Self {
            separation: Separation::default(),
            aircraft_separation: AircraftSeparation::default(),
            burned_ground_margin_m: 100.0,
            burned_ground_look_ahead_s: 30.0,
            crew_overdue_s: 30.0,
            drone_overdue_s: 10.0,
            clear_delay_s: 3.0,
        }
    }
}

impl AlertConfig {
    /// Returns what a drone must keep from a unit of `kind`. An aircraft's is never the smaller.
    pub fn get_separation(&self, kind: UnitKind) -> Separation {
        let (drone, aircraft) = (self.separation, self.aircraft_separation);
        match kind {
            UnitKind::Aircraft => Separation {
                horizontal_m: aircraft.horizontal_m.max(drone.horizontal_m),
                vertical_m: aircraft.vertical_m.max(drone.vertical_m),
                look_ahead_s: aircraft.look_ahead_s.max(drone.look_ahead_s),
                unknown_speed_mps: aircraft.unknown_speed_mps.max(drone.unknown_speed_mps),
                ..drone
            },
            _ => drone,
        }
    }

    pub fn validate(&self) -> Result<(), ThresholdError> {
        let (separation, aircraft) = (&self.separation, &self.aircraft_separation);
        let thresholds = [
            ("separation.horizontal_m", separation.horizontal_m, 1.0),
            ("separation.vertical_m", separation.vertical_m, 1.0),
            ("separation.look_ahead_s", separation.look_ahead_s, 1.0),
            (
                "separation.position_error_m",
                separation.position_error_m,
                0.0,
            ),
            (
                "separation.unknown_speed_mps",
                separation.unknown_speed_mps,
                0.0,
            ),
            (
                "separation.unknown_climb_mps",
                separation.unknown_climb_mps,
                0.0,
            ),
            ("separation.max_age_s", separation.max_age_s, 1.0),
            (
                "aircraft_separation.horizontal_m",
                aircraft.horizontal_m,
                1.0,
            ),
            ("aircraft_separation.vertical_m", aircraft.vertical_m, 1.0),
            (
                "aircraft_separation.look_ahead_s",
                aircraft.look_ahead_s,
                1.0,
            ),
            (
                "aircraft_separation.unknown_speed_mps",
                aircraft.unknown_speed_mps,
                0.0,
            ),
            ("burned_ground_margin_m", self.burned_ground_margin_m, 0.0),
            (
                "burned_ground_look_ahead_s",
                self.burned_ground_look_ahead_s,
                0.0,
            ),
            ("crew_overdue_s", self.crew_overdue_s, 1.0),
            ("drone_overdue_s", self.drone_overdue_s, 1.0),
            ("clear_delay_s", self.clear_delay_s, 0.0),
        ];
        for (name, value, minimum) in thresholds {
            if !(minimum..=MAX_THRESHOLD).contains(&value) {
                return Err(ThresholdError {
                    name,
                    value,
                    minimum,
                });
            }
        }
        Ok(())
    }
}
