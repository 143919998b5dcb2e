//! Distances between receivers' positions.

use geo::{Distance, Haversine, Point};

/// Takes two pairs of latitude and longitude.
pub(crate) fn compute_distance_m(first_deg: [f64; 2], second_deg: [f64; 2]) -> f64 {
    let to_point =
        |[latitude_deg, longitude_deg]: [f64; 2]| Point::new(longitude_deg, latitude_deg);
    Haversine.distance(to_point(first_deg), to_point(second_deg))
}
