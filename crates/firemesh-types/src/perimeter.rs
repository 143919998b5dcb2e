//! The fire perimeter that the authority signs and the mesh spreads.

use serde::{Deserialize, Serialize};

use crate::{COORDINATE_STEPS_PER_DEGREE, UnixMs};

/// Upper bound of an encoded [`Perimeter`].
pub const MAX_PERIMETER_BYTES: usize = 16 * 1024;

const FORMAT_VERSION: u8 = 1;

/// The ground that crews must treat as burned: the union of `polygons`.
///
/// Polygons have no holes, because an unburned island is enclosed by fire and is not safe.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Perimeter {
    pub name: String,
    /// When the fire was mapped, if the source says so.
    pub mapped_time_ms: Option<UnixMs>,
    pub signed_time_ms: UnixMs,
    /// Each has at least 3 vertices in either direction. The first is not repeated at the end.
    /// Polygons may overlap each other.
    pub polygons: Vec<Vec<PerimeterVertex>>,
}

/// A point in steps of [`COORDINATE_STEPS_PER_DEGREE`], like a [`crate::Fix`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PerimeterVertex {
    pub latitude: i32,
    pub longitude: i32,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PerimeterError {
    #[error("the perimeter takes {0} bytes, over the limit of {MAX_PERIMETER_BYTES}")]
    TooLarge(usize),
    #[error("perimeter format version {0} is not supported; expected {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the perimeter payload is malformed")]
    Malformed,
}

impl Perimeter {
    /// Returns the payload to sign: a version byte, then postcard with vertex deltas.
    pub fn encode(&self) -> Result<Vec<u8>, PerimeterError> {
        let mut previous = PerimeterVertex::default();
        let mut to_delta = |vertex: &PerimeterVertex| previous.advance_to(*vertex);
        let encoded = EncodedPerimeter {
            name: &self.name,
            mapped_time_ms: self.mapped_time_ms,
            signed_time_ms: self.signed_time_ms,
            polygon_deltas: (self.polygons.iter())
                .map(|polygon| polygon.iter().map(&mut to_delta).collect())
                .collect(),
        };
        let payload = postcard::to_extend(&encoded, vec![FORMAT_VERSION])
            .map_err(|_| PerimeterError::Malformed)?;
        if payload.len() > MAX_PERIMETER_BYTES {
            return Err(PerimeterError::TooLarge(payload.len()));
        }
        Ok(payload)
    }

    pub fn decode(payload: &[u8]) -> Result<Self, PerimeterError> {
        if payload.len() > MAX_PERIMETER_BYTES {
            return Err(PerimeterError::TooLarge(payload.len()));
        }
        let (&version, body) = payload.split_first().ok_or(PerimeterError::Malformed)?;
        if version != FORMAT_VERSION {
            return Err(PerimeterError::UnsupportedVersion(version));
        }
        let Ok((encoded, [])) = postcard::take_from_bytes::<EncodedPerimeter>(body) else {
            return Err(PerimeterError::Malformed);
        };
        let mut vertex = PerimeterVertex::default();
        let mut to_vertex = |delta: &[i32; 2]| vertex.advance_by(*delta);
        let polygons: Vec<Vec<_>> = (encoded.polygon_deltas.iter())
            .map(|deltas| deltas.iter().map(&mut to_vertex).collect())
            .collect();
        let is_valid = polygons
            .iter()
            .all(|polygon| polygon.len() >= 3 && polygon.iter().all(PerimeterVertex::is_on_earth));
        if !is_valid {
            return Err(PerimeterError::Malformed);
        }
        Ok(Self {
            name: encoded.name.to_owned(),
            mapped_time_ms: encoded.mapped_time_ms,
            signed_time_ms: encoded.signed_time_ms,
            polygons,
        })
    }
}

impl PerimeterVertex {
    /// Returns longitude and latitude, in GeoJSON's order.
    pub fn to_degrees(self) -> [f64; 2] {
        [self.longitude, self.latitude].map(|steps| f64::from(steps) / COORDINATE_STEPS_PER_DEGREE)
    }

    /// Moves to `next`, and returns the change of latitude and longitude.
    pub(crate) fn advance_to(&mut self, next: Self) -> [i32; 2] {
        let previous = std::mem::replace(self, next);
        [
            next.latitude.wrapping_sub(previous.latitude),
            next.longitude.wrapping_sub(previous.longitude),
        ]
    }

    /// The inverse of `advance_to`. Returns the new vertex.
    pub(crate) fn advance_by(&mut self, delta: [i32; 2]) -> Self {
        self.latitude = self.latitude.wrapping_add(delta[0]);
        self.longitude = self.longitude.wrapping_add(delta[1]);
        *self
    }

    pub(crate) fn is_on_earth(&self) -> bool {
        let [longitude_deg, latitude_deg] = self.to_degrees();
        latitude_deg.abs() <= 90.0 && longitude_deg.abs() <= 180.0
    }
}

#[derive(Serialize, Deserialize)]
struct EncodedPerimeter<'a> {
    name: &'a str,
    mapped_time_ms: Option<UnixMs>,
    signed_time_ms: UnixMs,
    /// Latitude and longitude, each relative to the previous vertex of any polygon.
    polygon_deltas: Vec<Vec<[i32; 2]>>,
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIANGLE_PAYLOAD: &[u8] = b"\x01\x03Oak\x00\x02\x01\x03\x02\x03\x02\x00\x00\x02";

    fn make_triangle() -> Perimeter {
        let vertices = [(1, -2), (2, -2), (2, -1)].map(|(latitude, longitude)| PerimeterVertex {
            latitude,
            longitude,
        });
        Perimeter {
            name: "Oak".into(),
            mapped_time_ms: None,
            signed_time_ms: 1,
            polygons: vec![vertices.to_vec()],
        }
    }

    #[test]
    fn version_1_encoding_is_stable() {
        assert_eq!(make_triangle().encode().unwrap(), TRIANGLE_PAYLOAD);
        assert_eq!(Perimeter::decode(TRIANGLE_PAYLOAD), Ok(make_triangle()));
    }

    #[test]
    fn truncated_extended_and_future_payloads_are_refused() {
        for length in 0..TRIANGLE_PAYLOAD.len() {
            assert!(Perimeter::decode(&TRIANGLE_PAYLOAD[..length]).is_err());
        }
        assert!(Perimeter::decode(&[TRIANGLE_PAYLOAD, &[0]].concat()).is_err());
        assert_eq!(
            Perimeter::decode(&[2]),
            Err(PerimeterError::UnsupportedVersion(2))
        );
    }

    #[test]
    fn oversized_perimeter_is_refused() {
        let mut perimeter = make_triangle();
        perimeter.polygons = vec![perimeter.polygons[0].clone(); 3000];
        assert!(matches!(
            perimeter.encode(),
            Err(PerimeterError::TooLarge(_))
        ));
    }
}
