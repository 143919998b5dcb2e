//! Simplification that only grows the burned area.
//!
//! Douglas-Peucker moves a ring by at most its tolerance, in either direction. So each ring is
//! first widened by more than both simplifications and the rounding can take back.

use firemesh_types::{
    COORDINATE_STEPS_PER_DEGREE, MAX_PERIMETER_BYTES, Perimeter, PerimeterVertex,
};
use geo::algorithm::buffer::{BufferStyle, LineCap, LineJoin};
use geo::{
    Buffer, Coord, LineString, MultiLineString, MultiPolygon, Polygon, Simplify, unary_union,
};
use i_overlay::core::fill_rule::FillRule;
use i_overlay::core::overlay::IntOverlayOptions;
use i_overlay::core::simplify::Simplify as ResolveIntersections;
use i_overlay::i_float::int::point::IntPoint;

use super::union::unite_shapes;
use super::{ImportError, SimplifiedPerimeter};

pub(super) const METRES_PER_DEGREE: f64 = 111_195.0;
const MIN_TOLERANCE_M: f64 = 1.0;
const MAX_TOLERANCE_M: f64 = 2000.0;
const TOLERANCE_FACTOR: f64 = 1.4;
/// Rounding to the signed resolution moves an edge by under 0.8 m, and so does rounding the points
/// at which it then crosses another.
pub(crate) const ROUNDING_MARGIN_M: f64 = 1.6;
/// Rings of up to this many vertices are united before the search for a tolerance. Satellite
/// detections are thousands of them, nearly all inside the others' union.
const MAX_FOOTPRINT_VERTEX_COUNT: usize = 256;
/// Gives a footprint that is a point or a line an area.
const FOOTPRINT_RADIUS_M: f64 = 0.1;
/// Arcs are drawn as chords of this angle, which come within 2% of the radius.
const ARC_STEP_RADIANS: f64 = 0.4;
const CHORD_MARGIN_FACTOR: f64 = 1.1;
/// Bounds the recursion depth and the quadratic worst case of Douglas-Peucker.
const SIMPLIFIED_CHUNK_LENGTH: usize = 2048;

/// Fills `perimeter` with the finest outline of `rings` whose encoding fits.
pub fn fit_outline(
    rings: &[&LineString],
    mut perimeter: Perimeter,
) -> Result<SimplifiedPerimeter, ImportError> {
    // The plane overstates distances further from the equator, so it never understates the growth.
    let origin = (rings.iter().flat_map(|ring| ring.coords()))
        .min_by(|left, right| left.y.abs().total_cmp(&right.y.abs()));
    let plane = Plane::new(*origin.ok_or(ImportError::NoPolygon)?);
    let (footprints, mut rings): (Vec<_>, Vec<_>) = (rings.iter())
        .map(|ring| plane.project_ring(ring))
        .partition(|ring| ring.0.len() <= MAX_FOOTPRINT_VERTEX_COUNT);
    rings.extend(widen_rings(footprints, FOOTPRINT_RADIUS_M, LineJoin::Bevel));
    let mut tolerance_m = MIN_TOLERANCE_M;
    while tolerance_m <= MAX_TOLERANCE_M {
        let coarse_rings = simplify_rings(&rings, tolerance_m / 2.0);
        // A vertex takes at least 2 bytes, so widening many more is slow and cannot succeed.
        let vertex_count: usize = coarse_rings.iter().map(|ring| ring.0.len() - 2).sum();
        if vertex_count <= MAX_PERIMETER_BYTES {
            let radius_m = (1.5 * tolerance_m + ROUNDING_MARGIN_M) * CHORD_MARGIN_FACTOR;
            let widened = widen_rings(coarse_rings, radius_m, LineJoin::Round(ARC_STEP_RADIANS));
            let outlines = simplify_rings(&widened, tolerance_m);
            let outlines = outlines.iter().map(|outline| plane.quantize_ring(outline));
            perimeter.polygons = resolve_intersections(outlines.collect());
            if let Ok(payload) = perimeter.encode() {
                return Ok(SimplifiedPerimeter {
                    perimeter,
                    payload,
                    max_growth_m: 2.0 * radius_m + FOOTPRINT_RADIUS_M,
                });
            }
        }
        tolerance_m *= TOLERANCE_FACTOR;
    }
    Err(ImportError::TooComplex(MAX_TOLERANCE_M))
}

pub(crate) fn simplify_rings(rings: &[LineString], tolerance_m: f64) -> Vec<LineString> {
    let simplify_ring = |ring: &LineString| {
        let mut vertices = vec![ring[0]];
        for start_index in (0..ring.0.len()).step_by(SIMPLIFIED_CHUNK_LENGTH) {
            let end_index = (start_index + SIMPLIFIED_CHUNK_LENGTH).min(ring.0.len() - 1);
            let chunk = LineString::new(ring.0[start_index..=end_index].to_vec());
            vertices.extend(chunk.simplify(tolerance_m).into_iter().skip(1));
        }
        vertices.resize(vertices.len().max(2), ring[0]);
        LineString::new(vertices)
    };
    rings.iter().map(simplify_ring).collect()
}

/// Returns the outer boundaries of everything within `radius_m` of `rings`.
///
/// Rings are widened as lines, not as areas, so direction, nesting and self-intersection do not
/// matter. Dropping the holes then fills all that they enclose.
pub(crate) fn widen_rings(
    mut rings: Vec<LineString>,
    radius_m: f64,
    join: LineJoin<f64>,
) -> Vec<LineString> {
    for ring in &mut rings {
        // An open end gives a ring that collapsed to a point or a line a length and round caps.
        ring.0.push(ring[0] + Coord::from([0.05, 0.05]));
    }
    let style = BufferStyle::new(radius_m)
        .line_join(join)
        .line_cap(LineCap::Round(ARC_STEP_RADIANS));
    let widen_batch = |batch: &[LineString]| {
        MultiLineString::new(batch.to_vec()).buffer_with_style(style.clone())
    };
    let area = unite_shapes(&mut rings, |ring| ring[0], &widen_batch, fill_holes);
    (fill_holes(unary_union(&area)).into_iter())
        .map(|polygon| polygon.into_inner().0)
        .collect()
}

/// A polygon inside another's hole remains, until the next union.
fn fill_holes(area: MultiPolygon) -> MultiPolygon {
    (area.into_iter())
        .map(|polygon| Polygon::new(polygon.into_inner().0, Vec::new()))
        .collect()
}

/// Simplification and rounding make outlines cross. Returns simple polygons that do not overlap.
fn resolve_intersections(mut outlines: Vec<Vec<IntPoint<i32>>>) -> Vec<Vec<PerimeterVertex>> {
    // The second pass absorbs the polygons inside the holes that the first one fills.
    for _ in 0..2 {
        let shapes =
            ResolveIntersections::simplify(&outlines, FillRule::NonZero, IntOverlayOptions::ogc());
        outlines = Vec::from_iter(
            shapes
                .into_iter()
                .filter_map(|shape| shape.into_iter().next()),
        );
    }
    let to_vertex = |point: &IntPoint<i32>| PerimeterVertex {
        latitude: point.y,
        longitude: point.x,
    };
    (outlines.iter())
        .map(|outline| outline.iter().map(to_vertex).collect())
        .collect()
}

/// Metres east and north of an origin. The mapping is linear, so it preserves containment.
pub(crate) struct Plane {
    origin_deg: Coord,
    east_metres_per_degree: f64,
}

impl Plane {
    pub fn new(origin_deg: Coord) -> Self {
        let east_scale = origin_deg.y.to_radians().cos().max(0.01);
        Self {
            origin_deg,
            east_metres_per_degree: METRES_PER_DEGREE * east_scale,
        }
    }

    pub fn project_ring(&self, ring: &LineString) -> LineString {
        let project = |vertex: &Coord| {
            let offset_deg = *vertex - self.origin_deg;
            [
                offset_deg.x * self.east_metres_per_degree,
                offset_deg.y * METRES_PER_DEGREE,
            ]
        };
        ring.coords().map(project).collect()
    }

    pub fn unproject_ring(&self, ring: &LineString) -> LineString {
        let unproject = |vertex: &Coord| Coord {
            x: self.origin_deg.x + vertex.x / self.east_metres_per_degree,
            y: self.origin_deg.y + vertex.y / METRES_PER_DEGREE,
        };
        ring.coords().map(unproject).collect()
    }

    /// Omits the closing vertex.
    fn quantize_ring(&self, ring: &LineString) -> Vec<IntPoint<i32>> {
        let to_steps = |degrees: f64, limit_deg: f64| {
            (degrees.clamp(-limit_deg, limit_deg) * COORDINATE_STEPS_PER_DEGREE).round() as i32
        };
        let quantize = |vertex: &Coord| IntPoint {
            y: to_steps(vertex.y, 90.0),
            x: to_steps(vertex.x, 180.0),
        };
        Vec::from_iter(self.unproject_ring(ring).coords().skip(1).map(quantize))
    }
}
