//! Whether a perimeter can be a later state of the fire that the current one describes.

use firemesh_types::Perimeter;
use geo::orient::Direction;
use geo::{Area, BooleanOps, MultiPolygon, Orient, Polygon, unary_union};

use crate::time::format_time;

/// Burned ground does not shrink, but a newer map may correct a rough one by this much.
const MIN_COVERED_FRACTION: f64 = 0.75;
/// Applies unless the mapping times show that the new perimeter is the newer one.
const MIN_COVERED_FRACTION_UNDATED: f64 = 0.95;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ReplacementError {
    #[error("it was mapped at {new_time}, before the current one, at {current_time}")]
    Older {
        new_time: String,
        current_time: String,
    },
    #[error("it does not overlap the current one")]
    Disjoint,
    #[error("it covers only {0}% of the current one's burned ground")]
    Smaller(u8),
}

pub fn check_replacement(current: &Perimeter, new: &Perimeter) -> Result<(), ReplacementError> {
    let min_fraction = match (current.mapped_time_ms, new.mapped_time_ms) {
        (Some(current_ms), Some(new_ms)) if new_ms < current_ms => {
            return Err(ReplacementError::Older {
                new_time: format_time(new_ms),
                current_time: format_time(current_ms),
            });
        }
        (Some(current_ms), Some(new_ms)) if new_ms > current_ms => MIN_COVERED_FRACTION,
        _ => MIN_COVERED_FRACTION_UNDATED,
    };
    let [current, new] = [current, new].map(unite_polygons);
    match current.intersection(&new).unsigned_area() / current.unsigned_area() {
        0.0 => Err(ReplacementError::Disjoint),
        fraction if fraction < min_fraction => {
            Err(ReplacementError::Smaller((fraction * 100.0) as u8))
        }
        _ => Ok(()),
    }
}

fn unite_polygons(perimeter: &Perimeter) -> MultiPolygon {
    let polygons = perimeter.polygons.iter().map(|vertices| {
        let ring = vertices.iter().map(|vertex| vertex.to_degrees()).collect();
        Polygon::new(ring, Vec::new()).orient(Direction::Default)
    });
    unary_union(&Vec::from_iter(polygons))
}
