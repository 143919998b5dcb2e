//! `GET /v1/usng`, so that the map needs no projection code of its own.

use axum::Json;
use axum::extract::Query;
use axum::extract::rejection::QueryRejection;
use axum::http::StatusCode;
use geoconvert::LatLon;
use serde::{Deserialize, Serialize};

use super::error::ApiError;

/// Digits in the easting and in the northing, for 1 m.
const DIGIT_COUNT: usize = 5;
/// A tenth of a millimetre.
const BOUNDARY_OFFSET_DEG: f64 = 1e-9;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Position {
    latitude_deg: f64,
    longitude_deg: f64,
}

#[derive(Serialize)]
pub(super) struct GridReference {
    usng: String,
}

pub(super) async fn convert_position(
    position: Result<Query<Position>, QueryRejection>,
) -> Result<Json<GridReference>, ApiError> {
    let Position {
        latitude_deg,
        longitude_deg,
    } = position?.0;
    let usng = format_usng(latitude_deg, longitude_deg).ok_or_else(|| {
        let expected = "latitude_deg in -90 to 90 and longitude_deg in -180 to 180";
        ApiError(
            StatusCode::BAD_REQUEST,
            format!("expected {expected}, got {latitude_deg} and {longitude_deg}"),
        )
    })?;
    Ok(Json(GridReference { usng }))
}

/// Separates the grid zone, the 100 km square, the easting and the northing by spaces.
fn format_usng(latitude_deg: f64, longitude_deg: f64) -> Option<String> {
    // The library's range excludes 180.
    let longitude_deg = match longitude_deg {
        180.0 => -180.0,
        _ => longitude_deg,
    };
    // The library panics on the equator, and gives other band boundaries to the southern band.
    let latitude_deg = match latitude_deg {
        _ if latitude_deg.abs() < 2.0 * BOUNDARY_OFFSET_DEG => BOUNDARY_OFFSET_DEG,
        -80.0..84.0 => latitude_deg + BOUNDARY_OFFSET_DEG,
        _ => latitude_deg,
    };
    let position = LatLon::create(latitude_deg, longitude_deg).ok()?;
    let mgrs = position.to_mgrs(DIGIT_COUNT as i32).to_string();
    let (letters, digits) = mgrs.split_at(mgrs.len() - 2 * DIGIT_COUNT);
    let (zone, square) = letters.split_at(letters.len() - 2);
    let (easting, northing) = digits.split_at(DIGIT_COUNT);
    Some(format!("{zone} {square} {easting} {northing}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The expected values are from GeographicLib's `GeoConvert -m -p 0`.
    #[test]
    fn references_equal_geographiclib() {
        for (latitude_deg, longitude_deg, expected) in [
            (0.0, 29.00001, "35N QA 22596 00000"),
            (40.0, 4.00001, "31T EE 85361 28236"),
            (-24.0, 77.0, "43K GP 03449 44328"),
            (8.0, -174.00001, "01P HJ 30742 85503"),
        ] {
            assert_eq!(format_usng(latitude_deg, longitude_deg).unwrap(), expected);
        }
    }

    #[test]
    fn every_zone_boundary_converts_and_other_values_are_refused() {
        let list_angles = |limit: i32| {
            let angles = (-limit..=limit).flat_map(|degrees| {
                [-1e-5, -BOUNDARY_OFFSET_DEG, 0.0, 1e-5].map(|offset| f64::from(degrees) + offset)
            });
            angles.filter(move |angle| angle.abs() <= limit.into())
        };
        for latitude_deg in list_angles(90) {
            for longitude_deg in list_angles(180) {
                assert!(format_usng(latitude_deg, longitude_deg).is_some());
            }
        }
        for [latitude_deg, longitude_deg] in [[90.1, 0.0], [0.0, 180.1], [f64::NAN, 0.0]] {
            assert_eq!(format_usng(latitude_deg, longitude_deg), None);
        }
    }
}
