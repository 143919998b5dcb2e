//! The search for conflicting pairs of drones.

use firemesh_types::{Fix, UnitId};
use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{RTree, RTreeObject};

use crate::approach::{Motion, compute_approach};
use crate::{Approach, CLEAR_THRESHOLD_FACTOR, Separation};

/// Keeps the alert count linear when many drones stand on one landing pad.
const MAX_CONFLICTS_PER_DRONE: usize = 3;
/// The equatorial radius. The index needs only a bound on distances.
const INDEX_RADIUS_M: f64 = 6_378_137.0;
/// Covers the difference between distances in the index and on the local flat Earth.
const REACH_MARGIN_FACTOR: f64 = 1.05;

/// Returns each drone's worst conflicts, lower unit first. A pair may appear twice.
pub(crate) fn find_conflicts(
    drones: &[(UnitId, Motion)],
    separation: &Separation,
    is_raised: impl Fn([UnitId; 2]) -> bool,
) -> Vec<([UnitId; 2], Approach)> {
    let boxes = drones.iter().enumerate().map(|(index, (_, motion))| {
        let center_m = to_earth_centered_m(&motion.fix);
        let reach_m =
            motion.compute_reach_m(separation, CLEAR_THRESHOLD_FACTOR) * REACH_MARGIN_FACTOR;
        let [lower, upper] =
            [-reach_m, reach_m].map(|shift_m| center_m.map(|axis_m| axis_m + shift_m));
        GeomWithData::new(Rectangle::from_corners(lower, upper), index)
    });
    let index = RTree::bulk_load(boxes.collect());

    let mut worst_conflicts = vec![Vec::<([UnitId; 2], Approach)>::new(); drones.len()];
    for first_box in &index {
        let (first_unit, first) = &drones[first_box.data];
        for second_box in index.locate_in_envelope_intersecting(first_box.envelope()) {
            let (second_unit, second) = &drones[second_box.data];
            if first_unit >= second_unit {
                continue;
            }
            let pair = [*first_unit, *second_unit];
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
                    ..wide_approach
                })
            };
            let Some(approach) = find_approach(1.0).or_else(held_approach) else {
                continue;
            };
            for drone_index in [first_box.data, second_box.data] {
                let conflicts = &mut worst_conflicts[drone_index];
                let rank = conflicts.partition_point(|(_, other)| {
                    other.separation_ratio <= approach.separation_ratio
                });
                conflicts.insert(rank, (pair, approach));
                conflicts.truncate(MAX_CONFLICTS_PER_DRONE);
            }
        }
    }
    worst_conflicts.concat()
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
    .map(|axis| axis * INDEX_RADIUS_M)
}
