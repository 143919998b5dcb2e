//! The closest approach of two aircraft that keep their velocities.

use firemesh_types::Fix;
use serde::{Deserialize, Serialize};

/// The number of steps in a look-ahead window, when the closest approach is searched stepwise.
const SEARCH_STEP_COUNT: u32 = 100;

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
    /// A unit that reports no velocity may move this fast in any direction.
    pub unknown_speed_mps: f64,
    /// A drone that reports no climb rate may climb or descend this fast.
    pub unknown_climb_mps: f64,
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
            unknown_climb_mps: 6.0,
            max_age_s: 10.0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Approach {
    /// From now until the distance in three dimensions is least, which may be past the look-ahead.
    /// A drone of unknown velocity or climb is assumed to head for the other.
    pub time_s: f64,
    pub horizontal_m: f64,
    /// `None` if an altitude is unknown, which counts as the same level.
    pub vertical_m: Option<f64>,
    /// The least distance in three dimensions within the look-ahead.
    pub least_distance_m: f64,
    pub present_distance_m: f64,
    /// How fast the reported velocities reduce `present_distance_m`.
    pub closing_speed_mps: f64,
    /// Within the look-ahead window: the least horizontal distance at the same level over the
    /// widened horizontal separation, or the height difference over the widened vertical one if the
    /// pair is never at the same level. Below 1, it is a conflict.
    pub separation_ratio: f64,
    /// The lowest is the worst. Each quarter below 1 holds one kind of conflict: measured ones, then
    /// those that need an assumed height, the margin for age, and an assumed velocity or climb.
    /// Without a conflict it is `separation_ratio`.
    pub threat_rank: f64,
}

/// Finds where two drones are closest, and whether they lose both separations at once.
///
/// Each is moved on from its fix to now. Each separation is widened by both position errors and by
/// the distance that each drone can have flown unseen: its age times its speed. An unknown velocity
/// or climb widens it further with each second of the look-ahead.
pub fn compute_closest_approach(
    first: &AgedFix,
    second: &AgedFix,
    separation: &Separation,
) -> Approach {
    let motions = [first, second].map(|drone| Motion::new(drone, separation));
    compute_approach(&motions[0], &motions[1], separation, 1.0)
}

/// What [`compute_approach`] needs of one drone, computed once for all of its pairs.
#[derive(Clone, Copy)]
pub(crate) struct Motion {
    pub fix: Fix,
    age_s: f64,
    /// North and east.
    velocity_mps: [f64; 2],
    climb_mps: f64,
    /// Horizontal and vertical.
    error_m: f64,
    /// `error_m` if an unknown velocity or climb is zero.
    reported_error_m: f64,
    /// How fast the drone can leave its predicted path. Zero for a reported velocity or climb.
    horizontal_drift_mps: f64,
    vertical_drift_mps: f64,
}

impl Motion {
    pub fn new(drone: &AgedFix, separation: &Separation) -> Self {
        let position = drone.fix.to_gnss_fix();
        let age_s = drone.age_ms as f64 / 1000.0;
        let velocity_mps = position.ground_velocity_mps.unwrap_or_default();
        let climb_mps = position.climb_mps.unwrap_or_default();
        let horizontal_drift_mps =
            (position.ground_velocity_mps).map_or(separation.unknown_speed_mps, |_| 0.0);
        let vertical_drift_mps = (position.climb_mps).map_or(separation.unknown_climb_mps, |_| 0.0);
        let ground_speed_mps = velocity_mps[0].hypot(velocity_mps[1]);
        let speed_mps =
            (ground_speed_mps + horizontal_drift_mps).hypot(climb_mps.abs() + vertical_drift_mps);
        Self {
            fix: drone.fix,
            age_s,
            velocity_mps,
            climb_mps,
            error_m: separation.position_error_m + age_s * speed_mps,
            reported_error_m: separation.position_error_m
                + age_s * ground_speed_mps.hypot(climb_mps),
            horizontal_drift_mps,
            vertical_drift_mps,
        }
    }

    /// Predicts from an age that is `uncertainty_ms` lower. The error still allows for the higher one.
    pub fn remove_time_uncertainty(self, uncertainty_ms: u64) -> Self {
        let age_s = (self.age_s - uncertainty_ms as f64 / 1000.0).max(0.0);
        Self { age_s, ..self }
    }

    fn remove_drift(&self) -> Self {
        Self {
            error_m: self.reported_error_m,
            horizontal_drift_mps: 0.0,
            vertical_drift_mps: 0.0,
            ..*self
        }
    }

    /// Two drones conflict only if their fixes are closer than the sum of their reaches.
    pub fn compute_reach_m(&self, separation: &Separation, scale: f64) -> f64 {
        let speed_mps = self.velocity_mps[0].hypot(self.velocity_mps[1]);
        speed_mps * self.age_s
            + (speed_mps + self.horizontal_drift_mps) * separation.look_ahead_s * scale
            + (separation.horizontal_m / 2.0 + self.error_m) * scale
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

    let error_m = first.error_m + second.error_m;
    let horizontal_limit = Limit {
        initial_m: (separation.horizontal_m + error_m) * scale,
        growth_mps: first.horizontal_drift_mps + second.horizontal_drift_mps,
    };
    let vertical_limit = Limit {
        initial_m: (separation.vertical_m + error_m) * scale,
        growth_mps: first.vertical_drift_mps + second.vertical_drift_mps,
    };
    let look_ahead_s = separation.look_ahead_s * scale;
    let same_level_interval = match height_m {
        Some(height_m) => {
            find_same_level_interval(height_m, climb_mps, vertical_limit, look_ahead_s)
        }
        None => Some((0.0, look_ahead_s)),
    };

    let (start_s, end_s) = same_level_interval.unwrap_or((0.0, look_ahead_s));
    let compute_distances_m = |time_s: f64| {
        let [north_m, east_m] = [0, 1].map(|axis| offset_m[axis] + velocity_mps[axis] * time_s);
        let vertical_m = height_m.map(|height_m| (height_m + climb_mps * time_s).abs());
        ((north_m * north_m + east_m * east_m).sqrt(), vertical_m)
    };
    let compute_horizontal_ratio =
        |time_s: f64| compute_distances_m(time_s).0 / horizontal_limit.compute_m(time_s);
    let closing = -compute_dot_product(offset_m, velocity_mps);
    let speed_squared = compute_dot_product(velocity_mps, velocity_mps);
    // The ratio has one stationary point, so its minimum is there or at an end of the interval.
    let stationary_time_s = (horizontal_limit.growth_mps * compute_dot_product(offset_m, offset_m)
        + horizontal_limit.initial_m * closing)
        / (horizontal_limit.initial_m * speed_squared + horizontal_limit.growth_mps * closing);
    let (horizontal_ratio, worst_time_s) = [stationary_time_s.max(start_s).min(end_s), end_s]
        .map(|time_s| (compute_horizontal_ratio(time_s), time_s))
        .into_iter()
        .fold(
            (compute_horizontal_ratio(start_s), start_s),
            |least, other| if other.0 < least.0 { other } else { least },
        );
    let vertical_ratio = match same_level_interval {
        Some(_) => 0.0,
        None => {
            let vertical_m = compute_distances_m(worst_time_s).1.unwrap_or_default();
            vertical_m / vertical_limit.compute_m(worst_time_s)
        }
    };

    let compute_least_distances_m = |time_s: f64| {
        let (horizontal_m, vertical_m) = compute_distances_m(time_s);
        let subtract_drift =
            |distance_m: f64, limit: Limit| (distance_m - limit.growth_mps * time_s).max(0.0);
        (
            subtract_drift(horizontal_m, horizontal_limit),
            vertical_m.map(|vertical_m| subtract_drift(vertical_m, vertical_limit)),
        )
    };
    let compute_squared_distance = |time_s: f64| {
        let (horizontal_m, vertical_m) = compute_least_distances_m(time_s);
        horizontal_m.powi(2) + vertical_m.unwrap_or_default().powi(2)
    };
    let has_drift =
        horizontal_limit.growth_mps > 0.0 || height_m.is_some() && vertical_limit.growth_mps > 0.0;
    let [known_height_m, known_climb_mps] =
        height_m.map_or([0.0; 2], |height_m| [height_m, climb_mps]);
    let spatial_closing = closing - known_height_m * known_climb_mps;
    let time_s = if has_drift {
        find_first_minimum_s(look_ahead_s, compute_squared_distance)
    } else {
        // Without relative motion the quotient is NaN, for which `max` gives zero.
        (spatial_closing / (speed_squared + known_climb_mps.powi(2))).max(0.0)
    };
    let (horizontal_m, vertical_m) = compute_least_distances_m(time_s);
    let separation_ratio = horizontal_ratio.max(vertical_ratio);
    // A grown limit gives a distant drone a lower ratio than one that is within the separation.
    let threat_rank = if separation_ratio >= 1.0 {
        separation_ratio
    } else if horizontal_limit.growth_mps + vertical_limit.growth_mps > 0.0 {
        let reported = compute_approach(
            &first.remove_drift(),
            &second.remove_drift(),
            separation,
            scale,
        );
        reported.threat_rank.min((3.0 + separation_ratio) / 4.0)
    } else if first.error_m.max(second.error_m) > separation.position_error_m {
        let [first, second] = [first, second].map(|motion| Motion {
            error_m: separation.position_error_m,
            ..*motion
        });
        let measured = compute_approach(&first, &second, separation, scale);
        measured.threat_rank.min((2.0 + separation_ratio) / 4.0)
    } else {
        (f64::from(height_m.is_none()) + separation_ratio) / 4.0
    };
    let present_distance_m = compute_squared_distance(0.0).sqrt();
    Approach {
        time_s,
        horizontal_m,
        vertical_m,
        least_distance_m: compute_squared_distance(time_s.min(look_ahead_s)).sqrt(),
        present_distance_m,
        closing_speed_mps: spatial_closing / present_distance_m.max(f64::EPSILON),
        separation_ratio,
        threat_rank,
    }
}

/// A separation that grows through the look-ahead window.
#[derive(Clone, Copy)]
struct Limit {
    initial_m: f64,
    growth_mps: f64,
}

impl Limit {
    fn compute_m(self, time_s: f64) -> f64 {
        self.initial_m + self.growth_mps * time_s
    }
}

fn compute_dot_product(first: [f64; 2], second: [f64; 2]) -> f64 {
    first[0] * second[0] + first[1] * second[1]
}

/// Returns when the convex `compute_value` stops falling, at most two look-ahead windows from now.
fn find_first_minimum_s(look_ahead_s: f64, compute_value: impl Fn(f64) -> f64) -> f64 {
    let step_s = look_ahead_s / f64::from(SEARCH_STEP_COUNT);
    (0..2 * SEARCH_STEP_COUNT)
        .map(|step| f64::from(step) * step_s)
        .find(|&time_s| compute_value(time_s + step_s) >= compute_value(time_s))
        .unwrap_or(2.0 * look_ahead_s)
}

/// Returns the part of the look-ahead window in which the height difference is under `limit`.
fn find_same_level_interval(
    height_m: f64,
    climb_mps: f64,
    limit: Limit,
    look_ahead_s: f64,
) -> Option<(f64, f64)> {
    let (mut start_s, mut end_s) = (0.0_f64, look_ahead_s);
    for sign in [-1.0, 1.0] {
        // The excess over the limit on this side must be negative.
        let excess_m = sign * height_m - limit.initial_m;
        let excess_rate_mps = sign * climb_mps - limit.growth_mps;
        if excess_rate_mps > 0.0 {
            end_s = end_s.min(-excess_m / excess_rate_mps);
        } else if excess_rate_mps < 0.0 {
            start_s = start_s.max(-excess_m / excess_rate_mps);
        } else if excess_m >= 0.0 {
            return None;
        }
    }
    (start_s < end_s).then_some((start_s, end_s))
}
