//! Converts between GeoJSON's geometry and the shape that is signed.

use firemesh_types::{
    COORDINATE_STEPS_PER_DEGREE, MAX_ZONE_RADIUS_M, MAX_ZONE_VERTEX_COUNT, PerimeterVertex,
    ZoneKind, ZoneShape,
};
use geo::algorithm::buffer::LineJoin;
use geo::{Area, BooleanOps, BoundingRect, Buffer, Coord, LineString, MultiPolygon, Polygon};
use serde::{Deserialize, Serialize};

use crate::perimeter::outline::{Plane, ROUNDING_MARGIN_M, simplify_rings, widen_rings};

/// Bounds the time that a simplification takes.
const MAX_INPUT_VERTEX_COUNT: usize = 20_000;
/// A crew must still find a simplified route or safety zone.
const MAX_TOLERANCE_M: f64 = 20.0;
const MAX_HAZARD_TOLERANCE_M: f64 = 500.0;
const TOLERANCE_FACTOR: f64 = 1.4;
/// Covers the two simplifications, of half a tolerance and of one, and the chords of an arc.
const MARGIN_FACTOR: f64 = 1.7;
/// Admits a freehand outline that overshoots its start.
const MAX_CROSSED_SHARE: f64 = 0.05;

/// A GeoJSON geometry. A position is a longitude and a latitude, which a height may follow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", content = "coordinates")]
pub enum ZoneGeometry {
    Point(Vec<f64>),
    LineString(Vec<Vec<f64>>),
    Polygon(Vec<Vec<Vec<f64>>>),
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum ShapeError {
    #[error("the position {0:?} is not longitude and latitude in degrees")]
    NotDegrees(Vec<f64>),
    #[error("it spans over 180 degrees of longitude; split it at the antimeridian")]
    CrossesAntimeridian,
    #[error("radius_m is {0}; expected 0 to {MAX_ZONE_RADIUS_M}, and only with a point")]
    InvalidRadius(f64),
    #[error("it has {0} vertices; the limit is {MAX_INPUT_VERTEX_COUNT}")]
    TooManyVertices(usize),
    #[error("it does not fit {MAX_ZONE_VERTEX_COUNT} vertices within {0} m; split it")]
    TooComplex(f64),
    #[error("a safety zone cannot have a hole, which would be shown as safe; split it")]
    Hole,
    #[error("its edges cross; give the corners in their order around it")]
    CrossingEdges,
    #[error("{0}")]
    Defect(&'static str),
}

impl ZoneGeometry {
    /// Returns the geometry of `shape`, and the radius of a circle.
    pub fn from_shape(shape: &ZoneShape) -> (Self, Option<f64>) {
        let to_position = |vertex: &PerimeterVertex| vertex.to_degrees().to_vec();
        match shape {
            ZoneShape::Circle { center, radius_m } => {
                (Self::Point(to_position(center)), Some(f64::from(*radius_m)))
            }
            ZoneShape::Line(vertices) => (
                Self::LineString(vertices.iter().map(to_position).collect()),
                None,
            ),
            ZoneShape::Polygon(vertices) => {
                let ring = vertices.iter().chain(vertices.first()).map(to_position);
                (Self::Polygon(vec![ring.collect()]), None)
            }
        }
    }

    /// Simplifies a shape that has too many vertices. A hazard then only grows, and a safety zone
    /// only shrinks. A hazard's holes are filled.
    pub fn to_shape(&self, kind: ZoneKind, radius_m: Option<f64>) -> Result<ZoneShape, ShapeError> {
        let radius_m = radius_m.unwrap_or(0.0);
        let max_radius_m = match self {
            Self::Point(_) => MAX_ZONE_RADIUS_M.into(),
            _ => 0.0,
        };
        if !(0.0..=max_radius_m).contains(&radius_m) {
            return Err(ShapeError::InvalidRadius(radius_m));
        }
        let shape = match self {
            Self::Point(position) => ZoneShape::Circle {
                center: quantize_vertex(&parse_position(position)?),
                radius_m: radius_m.round() as u16,
            },
            Self::LineString(positions) => {
                let line = parse_path(positions)?;
                ZoneShape::Line(fit_path(&line, MAX_TOLERANCE_M, simplify_path)?)
            }
            Self::Polygon(rings) if rings.len() > 1 && !kind.is_hazard() => {
                return Err(ShapeError::Hole);
            }
            Self::Polygon(rings) => {
                let mut ring = parse_path(rings.first().map_or(&[], Vec::as_slice))?;
                ring.close();
                // Growing or shrinking a ring hides its crossings.
                if ring.0.len() > MAX_ZONE_VERTEX_COUNT
                    && outline_ring(&ring).is_some_and(|outline| has_crossing_edges(&outline))
                {
                    return Err(ShapeError::CrossingEdges);
                }
                let mut vertices = match kind.is_hazard() {
                    true => fit_path(&ring, MAX_HAZARD_TOLERANCE_M, grow_ring)?,
                    false => fit_path(&ring, MAX_TOLERANCE_M, shrink_ring)?,
                };
                if has_crossing_edges(&vertices) {
                    return Err(ShapeError::CrossingEdges);
                }
                vertices.pop();
                ZoneShape::Polygon(vertices)
            }
        };
        (shape.find_defect(kind)).map_or(Ok(shape), |defect| Err(ShapeError::Defect(defect)))
    }
}

fn parse_position(position: &[f64]) -> Result<Coord, ShapeError> {
    match *position {
        [x, y, ..] if x.abs() <= 180.0 && y.abs() <= 90.0 => Ok(Coord { x, y }),
        _ => Err(ShapeError::NotDegrees(
            position.iter().copied().take(3).collect(),
        )),
    }
}

fn parse_path(positions: &[Vec<f64>]) -> Result<LineString, ShapeError> {
    if positions.len() > MAX_INPUT_VERTEX_COUNT {
        return Err(ShapeError::TooManyVertices(positions.len()));
    }
    let path: LineString = (positions.iter())
        .map(|position| parse_position(position))
        .collect::<Result<_, _>>()?;
    match path.bounding_rect() {
        Some(bounds) if bounds.width() > 180.0 => Err(ShapeError::CrossesAntimeridian),
        _ => Ok(path),
    }
}

/// Crossing edges make the signed area differ from the even-odd one, which alerts use.
fn has_crossing_edges(ring: &[PerimeterVertex]) -> bool {
    let coordinates = ring.iter().map(|vertex| vertex.to_degrees());
    let polygon = Polygon::new(coordinates.collect(), Vec::new());
    let even_odd_area = polygon.union(&MultiPolygon::empty()).unsigned_area();
    (even_odd_area - polygon.unsigned_area()).abs()
        > (MAX_CROSSED_SHARE * even_odd_area).max(COORDINATE_STEPS_PER_DEGREE.powi(-2))
}

/// Returns `ring` with few enough vertices that finding its crossings is fast.
fn outline_ring(ring: &LineString) -> Option<Vec<PerimeterVertex>> {
    let plane = Plane::new(*ring.0.first()?);
    let projected = plane.project_ring(ring);
    let outline = iter_tolerances_m(MAX_HAZARD_TOLERANCE_M)
        .find_map(|tolerance_m| coarsen_ring(&projected, tolerance_m))?;
    Some(Vec::from_iter(
        plane.unproject_ring(&outline).coords().map(quantize_vertex),
    ))
}

fn iter_tolerances_m(max_tolerance_m: f64) -> impl Iterator<Item = f64> {
    std::iter::successors(Some(1.0), |last| Some(last * TOLERANCE_FACTOR))
        .take_while(move |tolerance_m| *tolerance_m <= max_tolerance_m)
}

fn quantize_vertex(vertex: &Coord) -> PerimeterVertex {
    let to_steps = |degrees: f64| (degrees * COORDINATE_STEPS_PER_DEGREE).round() as i32;
    PerimeterVertex {
        latitude: to_steps(vertex.y),
        longitude: to_steps(vertex.x),
    }
}

/// Raises the tolerance of `simplify`, which works in metres, until its result fits.
fn fit_path(
    path: &LineString,
    max_tolerance_m: f64,
    simplify: fn(&LineString, f64) -> Option<LineString>,
) -> Result<Vec<PerimeterVertex>, ShapeError> {
    let quantize_if_fitting = |path: &LineString| {
        let mut vertices = Vec::from_iter(path.coords().map(quantize_vertex));
        vertices.dedup();
        (vertices.len() <= MAX_ZONE_VERTEX_COUNT).then_some(vertices)
    };
    let simplify_to_fit = || {
        let plane = Plane::new(path[0]);
        let projected = plane.project_ring(path);
        iter_tolerances_m(max_tolerance_m)
            .filter_map(|tolerance_m| simplify(&projected, tolerance_m))
            .find_map(|simplified| quantize_if_fitting(&plane.unproject_ring(&simplified)))
    };
    (quantize_if_fitting(path).or_else(simplify_to_fit))
        .ok_or(ShapeError::TooComplex(max_tolerance_m))
}

fn simplify_path(path: &LineString, tolerance_m: f64) -> Option<LineString> {
    simplify_rings(std::slice::from_ref(path), tolerance_m).pop()
}

/// Returns `None` while the result has so many vertices that an offset is slow and cannot fit.
fn coarsen_ring(ring: &LineString, tolerance_m: f64) -> Option<LineString> {
    simplify_path(ring, tolerance_m / 2.0).filter(|ring| ring.0.len() <= 4 * MAX_ZONE_VERTEX_COUNT)
}

fn grow_ring(ring: &LineString, tolerance_m: f64) -> Option<LineString> {
    let margin_m = MARGIN_FACTOR * tolerance_m + ROUNDING_MARGIN_M;
    let rings = vec![coarsen_ring(ring, tolerance_m)?];
    let outline = widen_rings(rings, margin_m, LineJoin::Round(0.4)).pop()?;
    simplify_path(&outline, tolerance_m)
}

/// Keeps the largest part if the area falls apart.
fn shrink_ring(ring: &LineString, tolerance_m: f64) -> Option<LineString> {
    let margin_m = MARGIN_FACTOR * tolerance_m + ROUNDING_MARGIN_M;
    let area = Polygon::new(coarsen_ring(ring, tolerance_m)?, Vec::new());
    let parts = area.union(&MultiPolygon::empty()).buffer(-margin_m);
    let largest = (parts.into_iter())
        .max_by(|left, right| left.unsigned_area().total_cmp(&right.unsigned_area()))
        .filter(|part| part.interiors().is_empty())?;
    simplify_path(largest.exterior(), tolerance_m)
}
