//! The search for conflicting pairs of drones.

use firemesh_types::{EARTH_RADIUS_M, Fix, UnitId};

use crate::approach::{Motion, compute_approach};
use crate::{Approach, CLEAR_THRESHOLD_FACTOR, Separation};

/// Keeps the alert count linear when many drones stand on one landing pad.
pub(crate) const MAX_CONFLICTS_PER_DRONE: usize = 3;
/// Covers the difference between chords and distances on the local flat Earth.
const REACH_MARGIN_FACTOR: f64 = 1.05;

/// Returns each drone's worst conflicts, lower unit first. A pair may appear twice.
/// `is_candidate` takes two indexes of `drones`.
pub(crate) fn find_conflicts(
    drones: &[(UnitId, Motion)],
    separation: &Separation,
    is_candidate: impl Fn([usize; 2]) -> bool,
    is_raised: impl Fn([UnitId; 2]) -> bool,
) -> Vec<([UnitId; 2], Approach)> {
    let mut spheres: Vec<_> = (drones.iter().enumerate())
        .map(|(drone_index, (_, motion))| Sphere {
            drone_index,
            center_m: to_earth_centered_m(&motion.fix),
            radius_m: motion.compute_reach_m(separation, CLEAR_THRESHOLD_FACTOR)
                * REACH_MARGIN_FACTOR,
        })
        .collect();
    // Sweeping along one axis costs less than building a tree that serves one query for each drone.
    let get_lower_bound_m = |sphere: &Sphere| sphere.center_m[2] - sphere.radius_m;
    spheres.sort_unstable_by(|a, b| get_lower_bound_m(a).total_cmp(&get_lower_bound_m(b)));

    let mut worst_conflicts = vec![Vec::<([UnitId; 2], Approach)>::new(); drones.len()];
    for (index, sphere) in spheres.iter().enumerate() {
        let neighbors = (spheres[index + 1..].iter())
            .take_while(|other| get_lower_bound_m(other) < sphere.center_m[2] + sphere.radius_m)
            .filter(|other| {
                sphere.intersects(other) && is_candidate([sphere.drone_index, other.drone_index])
            });
        for neighbor in neighbors {
            let mut drone_indexes = [sphere.drone_index, neighbor.drone_index];
            drone_indexes.sort_unstable_by_key(|&drone_index| drones[drone_index].0);
            let [(first_unit, first), (second_unit, second)] =
                drone_indexes.map(|drone_index| &drones[drone_index]);
            let pair = [*first_unit, *second_unit];
            // The own unit can have a signed and an unsigned position.
            if first_unit == second_unit {
                continue;
            }
            let find_approach = |scale| {
                Some(compute_approach(first, second, separation, scale))
                    .filter(|approach| approach.separation_ratio < 1.0)
            };
            let Some(wide_approach) = find_approach(CLEAR_THRESHOLD_FACTOR) else {
                continue;
            };
            // A pair within only the wider thresholds ranks below every pair within the real ones.
            let held_approach = || {
                is_raised(pair).then_some(Approach {
                    separation_ratio: 1.0,
                    threat_rank: 1.0,
                    ..wide_approach
                })
            };
            let Some(approach) = find_approach(1.0).or_else(held_approach) else {
                continue;
            };
            for drone_index in drone_indexes {
                let conflicts = &mut worst_conflicts[drone_index];
                let rank = conflicts
                    .partition_point(|(_, other)| other.threat_rank <= approach.threat_rank);
                conflicts.insert(rank, (pair, approach));
                conflicts.truncate(MAX_CONFLICTS_PER_DRONE);
            }
        }
    }
    worst_conflicts.concat()
}

/// The space in which a drone can conflict with another.
struct Sphere {
    drone_index: usize,
    center_m: [f64; 3],
    radius_m: f64,
}

impl Sphere {
    fn intersects(&self, other: &Self) -> bool {
        let squares = [0, 1, 2].map(|axis| (self.center_m[axis] - other.center_m[axis]).powi(2));
        squares.iter().sum::<f64>() < (self.radius_m + other.radius_m).powi(2)
    }
}

/// Three axes have no seam at the antimeridian.
fn to_earth_centered_m(fix: &Fix) -> [f64; 3] {
    let position = fix.to_gnss_fix();
    let (latitude_sine, latitude_cosine) = position.latitude_deg.to_radians().sin_cos();
    let (longitude_sine, longitude_cosine) = position.longitude_deg.to_radians().sin_cos();
    [
        latitude_cosine * longitude_cosine,
        latitude_cosine * longitude_sine,
        latitude_sine,
    ]
    .map(|axis| axis * EARTH_RADIUS_M)
}
