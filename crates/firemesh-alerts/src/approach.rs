//! The closest approach of two aircraft that keep their velocities.

use firemesh_types::Fix;
use serde::{Deserialize, Serialize};

/// A position and its age.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct AgedFix {
    pub fix: Fix,
    pub age_ms: u64,
}

/// The separation that two drones must keep, and the errors that widen it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Separation {
    pub horizontal_m: f64,
    pub vertical_m: f64,
    pub look_ahead_s: f64,
    /// The error of each drone's position, horizontal and vertical.
    pub position_error_m: f64,
    /// The speed assumed for a drone that reports no velocity.
    pub unknown_speed_mps: f64,
    /// An older position says too little about where the drone is to predict a conflict.
    pub max_age_s: f64,
}

impl Default for Separation {
    fn default() -> Self {
        Self {
            horizontal_m: 50.0,
            vertical_m: 20.0,
            look_ahead_s: 20.0,
            position_error_m: 5.0,
            unknown_speed_mps: 20.0,
            max_age_s: 10.0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Approach {
    /// From now until the distance in three dimensions is least, which may be past the look-ahead.
    pub time_s: f64,
    pub horizontal_m: f64,
    /// `None` if an altitude is unknown, which counts as the same level.
    pub vertical_m: Option<f64>,
    /// Within the look-ahead window: the least horizontal distance at the same level over the
    /// widened horizontal separation, or the height difference over the widened vertical one if the
    /// pair is never at the same level. Below 1, it is a conflict. Rank by it.
    pub separation_ratio: f64,
}

/// Finds where two drones are closest, and whether they lose both separations at once.
///
/// Each is moved on from its fix to now. Each separation is widened by both position errors and by
/// the distance that each drone can have flown unseen: its age times its speed.
pub fn compute_closest_approach(
    first: &AgedFix,
    second: &AgedFix,
    separation: &Separation,
) -> Approach {
    let motions = [first, second].map(|drone| Motion::new(drone, separation));
    compute_approach(&motions[0], &motions[1], separation, 1.0)
}

/// What [`compute_approach`] needs of one drone, computed once for all of its pairs.
pub(crate) struct Motion {
    pub fix: Fix,
    age_s: f64,
    /// North and east.
    velocity_mps: [f64; 2],
    climb_mps: f64,
    horizontal_error_m: f64,
    vertical_error_m: f64,
}

impl Motion {
    pub fn new(drone: &AgedFix, separation: &Separation) -> Self {
        let position = drone.fix.to_gnss_fix();
        let age_s = drone.age_ms as f64 / 1000.0;
        let velocity_mps = position.ground_velocity_mps.unwrap_or_default();
        let climb_mps = position.climb_mps.unwrap_or_default();
        let speed_mps = position
            .ground_velocity_mps
            .map_or(separation.unknown_speed_mps, |[north, east]| {
                north.hypot(east)
            });
        Self {
            fix: drone.fix,
            age_s,
            velocity_mps,
            climb_mps,
            horizontal_error_m: separation.position_error_m + age_s * speed_mps,
            vertical_error_m: separation.position_error_m + age_s * climb_mps.abs(),
        }
    }

    /// Two drones conflict only if their fixes are closer than the sum of their reaches.
    pub fn compute_reach_m(&self, separation: &Separation, scale: f64) -> f64 {
        let speed_mps = self.velocity_mps[0].hypot(self.velocity_mps[1]);
        speed_mps * (self.age_s + separation.look_ahead_s * scale)
            + (separation.horizontal_m / 2.0 + self.horizontal_error_m) * scale
    }
}

/// `scale` multiplies both separations and the look-ahead window, for hysteresis.
pub(crate) fn compute_approach(
    first: &Motion,
    second: &Motion,
    separation: &Separation,
    scale: f64,
) -> Approach {
    let fix_offset_m = first.fix.compute_offset_m(&second.fix);
    let offset_m = [0, 1].map(|axis| {
        fix_offset_m[axis] + second.velocity_mps[axis] * second.age_s
            - first.velocity_mps[axis] * first.age_s
    });
    let velocity_mps = [0, 1].map(|axis| second.velocity_mps[axis] - first.velocity_mps[axis]);
    let predict_altitude_m = |motion: &Motion| {
        Some(f64::from(motion.fix.altitude_hae_m?) + motion.climb_mps * motion.age_s)
    };
    let height_m = predict_altitude_m(second)
        .zip(predict_altitude_m(first))
        .map(|(second, first)| second - first);
    let climb_mps = second.climb_mps - first.climb_mps;

    let horizontal_limit_m =
        (separation.horizontal_m + first.horizontal_error_m + second.horizontal_error_m) * scale;
    let vertical_limit_m =
        (separation.vertical_m + first.vertical_error_m + second.vertical_error_m) * scale;
    let look_ahead_s = separation.look_ahead_s * scale;
    let same_level_interval = match height_m {
        Some(height_m) => {
            find_same_level_interval(height_m, climb_mps, vertical_limit_m, look_ahead_s)
        }
        None => Some((0.0, look_ahead_s)),
    };

    let (start_s, end_s) = same_level_interval.unwrap_or((0.0, look_ahead_s));
    let compute_distances_m = |time_s: f64| {
        let [north_m, east_m] = [0, 1].map(|axis| offset_m[axis] + velocity_mps[axis] * time_s);
        let vertical_m = height_m.map(|height_m| (height_m + climb_mps * time_s).abs());
        ((north_m * north_m + east_m * east_m).sqrt(), vertical_m)
    };
    // `vertical` is the relative height and climb rate to take into account.
    let compute_closest_time_s = |vertical: [f64; 2]| {
        let speed_squared = velocity_mps[0].powi(2) + velocity_mps[1].powi(2) + vertical[1].powi(2);
        let closing = -(offset_m[0] * velocity_mps[0]
            + offset_m[1] * velocity_mps[1]
            + vertical[0] * vertical[1]);
        if closing > 0.0 {
            closing / speed_squared
        } else {
            0.0
        }
    };

    let worst_time_s = compute_closest_time_s([0.0; 2]).max(start_s).min(end_s);
    let (worst_horizontal_m, worst_vertical_m) = compute_distances_m(worst_time_s);
    let vertical_ratio = match same_level_interval {
        Some(_) => 0.0,
        None => worst_vertical_m.unwrap_or_default() / vertical_limit_m,
    };
    let time_s = compute_closest_time_s(height_m.map_or([0.0; 2], |height| [height, climb_mps]));
    let (horizontal_m, vertical_m) = compute_distances_m(time_s);
    Approach {
        time_s,
        horizontal_m,
        vertical_m,
        separation_ratio: (worst_horizontal_m / horizontal_limit_m).max(vertical_ratio),
    }
}

/// Returns the part of the look-ahead window in which the height difference is under `limit_m`.
fn find_same_level_interval(
    height_m: f64,
    climb_mps: f64,
    limit_m: f64,
    look_ahead_s: f64,
) -> Option<(f64, f64)> {
    if climb_mps == 0.0 {
        return (height_m.abs() < limit_m).then_some((0.0, look_ahead_s));
    }
    let [first_s, second_s] = [-limit_m, limit_m].map(|bound_m| (bound_m - height_m) / climb_mps);
    let start_s = first_s.min(second_s).max(0.0);
    let end_s = first_s.max(second_s).min(look_ahead_s);
    (start_s < end_s).then_some((start_s, end_s))
}
