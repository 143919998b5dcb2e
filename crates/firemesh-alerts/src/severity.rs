//! When an alert escalates without a change of its kind.

use crate::{AlertConfig, Approach, CLEAR_THRESHOLD_FACTOR, Cause};

/// A conflict escalates as its least distance within the look-ahead falls below each of these.
const PREDICTED_DISTANCES_M: &[f64] = &[40.0, 20.0, COLLISION_DISTANCE_M];
/// It also escalates as the present distance does, which covers a slow drift and an unknown velocity.
const PRESENT_DISTANCES_M: &[f64] = &[40.0, 20.0, 10.0, 5.0, 2.0];
/// The same two for a crewed aircraft.
const AIRCRAFT_DISTANCES_M: &[f64] = &[300.0, 150.0, 50.0];
const PRESENT_DISTANCE_INDEX: usize = 1;
/// Two drones that close faster than `MIN_CLOSING_SPEED_MPS` to within this are on a collision course.
const COLLISION_DISTANCE_M: f64 = 10.0;
/// Above the velocity noise of parked drones.
const MIN_CLOSING_SPEED_MPS: f64 = 1.0;
/// A collision course escalates as it begins, and again at this time to the closest approach.
const COLLISION_TIMES_S: &[f64] = &[f64::INFINITY, 10.0];
const EDGE_DISTANCES_M: &[f64] = &[50.0, 20.0];
/// A crew inside burned ground escalates this far from the nearest exit, and at each doubling.
const FIRST_DEPTH_M: f64 = 25.0;

/// How many limits each measure of a cause has passed. A rise in any one is an escalation.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Severity([u8; 3]);

impl Severity {
    pub fn measure(cause: &Cause) -> Self {
        Self::measure_with_hysteresis(cause, Hysteresis::NONE)
    }

    /// Follows `cause`, and returns whether it has escalated. A measure that has eased past the
    /// hysteresis can escalate again.
    pub fn update(&mut self, cause: &Cause, config: &AlertConfig) -> bool {
        let hysteresis = Hysteresis {
            factor: CLEAR_THRESHOLD_FACTOR,
            min_distance_m: config.separation.position_error_m,
        };
        let (held, present) = (self.0, Self::measure(cause).0);
        let eased = Self::measure_with_hysteresis(cause, hysteresis).0;
        self.0 = std::array::from_fn(|index| held[index].min(eased[index]).max(present[index]));
        let mut has_risen: [bool; 3] = std::array::from_fn(|index| present[index] > held[index]);
        // The predicted distance has already announced what a reported closing speed brings.
        if let Cause::DroneConflict { approach, .. } = cause {
            has_risen[PRESENT_DISTANCE_INDEX] &=
                approach.closing_speed_mps <= MIN_CLOSING_SPEED_MPS;
        }
        has_risen.contains(&true)
    }

    fn measure_with_hysteresis(cause: &Cause, hysteresis: Hysteresis) -> Self {
        let count_distances = |limits_m, distance_m| {
            count_limits_above(limits_m, hysteresis.reduce_distance_m(distance_m))
        };
        Self(match cause {
            Cause::DroneConflict { approach, .. } => [
                count_distances(PREDICTED_DISTANCES_M, approach.least_distance_m),
                count_distances(PRESENT_DISTANCES_M, approach.present_distance_m),
                measure_collision_course(approach, hysteresis),
            ],
            Cause::AircraftConflict { approach, .. }
            | Cause::ReportedAircraftConflict { approach, .. } => [
                count_distances(AIRCRAFT_DISTANCES_M, approach.least_distance_m),
                count_distances(AIRCRAFT_DISTANCES_M, approach.present_distance_m),
                measure_collision_course(approach, hysteresis),
            ],
            Cause::InsideBurnedGround(exit) | Cause::InsideZone { exit, .. } => {
                let depth_m = hysteresis.extend_distance_m(exit.distance_m);
                // The cast maps every depth under `FIRST_DEPTH_M` to zero.
                [((depth_m / FIRST_DEPTH_M).log2() + 1.0) as u8, 0, 0]
            }
            Cause::NearBurnedGround(edge) => {
                [count_distances(EDGE_DISTANCES_M, edge.distance_m), 0, 0]
            }
            Cause::Emergency(_) | Cause::Untrusted | Cause::Overdue { .. } => [0; 3],
        })
    }
}

/// How much worse than its value a measure is taken to be, so that noise at a limit escalates once.
#[derive(Clone, Copy)]
struct Hysteresis {
    factor: f64,
    min_distance_m: f64,
}

impl Hysteresis {
    const NONE: Self = Self {
        factor: 1.0,
        min_distance_m: 0.0,
    };

    fn reduce_distance_m(self, distance_m: f64) -> f64 {
        (distance_m / self.factor).min(distance_m - self.min_distance_m)
    }

    fn extend_distance_m(self, distance_m: f64) -> f64 {
        (distance_m * self.factor).max(distance_m + self.min_distance_m)
    }
}

fn measure_collision_course(approach: &Approach, hysteresis: Hysteresis) -> u8 {
    let is_collision_course = approach.closing_speed_mps * hysteresis.factor
        > MIN_CLOSING_SPEED_MPS
        && hysteresis.reduce_distance_m(approach.least_distance_m) < COLLISION_DISTANCE_M;
    let level = count_limits_above(COLLISION_TIMES_S, approach.time_s / hysteresis.factor);
    if is_collision_course { level } else { 0 }
}

fn count_limits_above(limits: &[f64], value: f64) -> u8 {
    limits.iter().filter(|&&limit| value < limit).count() as u8
}
