//! A perimeter, indexed for containment and distance queries.

use std::collections::BTreeMap;

use firemesh_types::{EARTH_RADIUS_M, Fix, Perimeter, PerimeterVertex};
use rstar::AABB;
use rstar::primitives::{GeomWithData, Line};

use crate::edge_index::{EdgeIndex, IndexedEdge};

/// Metres north and east of [`BurnedGround::origin`]. The east axis is true only at the origin's
/// latitude, so every distance and bearing goes through [`BurnedGround::compute_east_scale`].
pub(crate) type Point = [f64; 2];

/// An edge is an exit if the ground this far beyond it is not burned.
const EXIT_PROBE_M: f64 = 0.5;
/// Bounds the search for an exit among the edges of overlapping polygons.
const MAX_EXIT_CANDIDATE_COUNT: usize = 64;

/// The straight line from a position to a point of the perimeter.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Edge {
    pub distance_m: f64,
    /// Clockwise from true north, from 0 to 360.
    pub bearing_deg: f64,
}

impl Edge {
    pub(crate) fn from_offset([north_m, east_m]: [f64; 2]) -> Self {
        Self {
            distance_m: north_m.hypot(east_m),
            bearing_deg: east_m.atan2(north_m).to_degrees().rem_euclid(360.0),
        }
    }
}

#[derive(Debug)]
pub struct BurnedGround {
    origin: Fix,
    edges: EdgeIndex,
}

impl BurnedGround {
    pub fn new(perimeter: &Perimeter) -> Self {
        Self::from_polygons(&perimeter.polygons, EdgeIndex::build_tree)
    }

    pub(crate) fn from_polygons(
        polygons: &[Vec<PerimeterVertex>],
        build_index: fn(Vec<IndexedEdge>) -> EdgeIndex,
    ) -> Self {
        let to_fix = |vertex: &PerimeterVertex| Fix::from(*vertex);
        let first_vertex = polygons.iter().flatten().next();
        let origin = to_fix(&first_vertex.copied().unwrap_or_default());
        let mut edges = Vec::new();
        for (polygon_index, polygon) in polygons.iter().enumerate() {
            let points = polygon
                .iter()
                .map(|vertex| origin.compute_offset_m(&to_fix(vertex)));
            let next_points = points.clone().cycle().skip(1);
            let lines = points
                .zip(next_points)
                .map(|(from, to)| Line::new(from, to));
            // A zero-length edge has no defined nearest point.
            let lines = lines.filter(|line| line.from != line.to);
            edges.extend(lines.map(|line| GeomWithData::new(line, polygon_index)));
        }
        Self {
            origin,
            edges: build_index(edges),
        }
    }

    /// Whether `fix` lies in any polygon.
    pub fn contains(&self, fix: &Fix) -> bool {
        self.contains_point(self.project_fix(fix))
    }

    pub(crate) fn project_fix(&self, fix: &Fix) -> Point {
        self.origin.compute_offset_m(fix)
    }

    /// Returns the metres that one unit of the east axis spans at `point`.
    fn compute_east_scale(&self, point: Point) -> f64 {
        let origin_latitude_rad = self.origin.to_gnss_fix().latitude_deg.to_radians();
        (origin_latitude_rad + point[0] / EARTH_RADIUS_M).cos() / origin_latitude_rad.cos()
    }

    pub(crate) fn compute_distance_m(&self, from: Point, to: Point) -> f64 {
        (to[0] - from[0]).hypot((to[1] - from[1]) * self.compute_east_scale(from))
    }

    /// Returns the point that lies `offset_m` north and east of `start`.
    fn move_point(&self, start: Point, [north_m, east_m]: [f64; 2]) -> Point {
        [
            start[0] + north_m,
            start[1] + east_m / self.compute_east_scale(start),
        ]
    }

    pub(crate) fn contains_point(&self, [north_m, east_m]: Point) -> bool {
        let eastward_ray = AABB::from_corners([north_m, east_m], [north_m, f64::MAX]);
        let mut winding_numbers = BTreeMap::<usize, i32>::new();
        for edge in self.edges.iter_intersecting(eastward_ray) {
            let Line { from, to } = edge.geom();
            let is_crossing = (from[0] > north_m) != (to[0] > north_m)
                && east_m < from[1] + (north_m - from[0]) / (to[0] - from[0]) * (to[1] - from[1]);
            if is_crossing {
                *winding_numbers.entry(edge.data).or_default() +=
                    if to[0] > from[0] { 1 } else { -1 };
            }
        }
        winding_numbers
            .values()
            .any(|&winding_number| winding_number != 0)
    }

    /// Whether the straight path from `start`, of `path_m` north and east, crosses an edge.
    pub(crate) fn is_crossed_by_path(&self, start: Point, path_m: [f64; 2]) -> bool {
        let path = Line::new(start, self.move_point(start, path_m));
        (self.edges)
            .iter_intersecting(AABB::from_corners(path.from, path.to))
            .any(|edge| separates_ends(&path, edge.geom()) && separates_ends(edge.geom(), &path))
    }

    /// Returns `None` for an empty perimeter.
    pub(crate) fn find_nearest_edge(&self, point: Point) -> Option<Edge> {
        self.find_nearest_match(point, usize::MAX, |_| true)
    }

    /// As `find_nearest_edge` from burned ground, but skips edges that lie inside another polygon.
    pub(crate) fn find_nearest_exit(&self, point: Point) -> Option<Edge> {
        let is_exit = |offset_m: [f64; 2]| {
            let scale = 1.0 + EXIT_PROBE_M / offset_m[0].hypot(offset_m[1]);
            let probe = self.move_point(point, offset_m.map(|axis_m| axis_m * scale));
            scale.is_infinite() || !self.contains_point(probe)
        };
        self.find_nearest_match(point, MAX_EXIT_CANDIDATE_COUNT, is_exit)
            .or_else(|| self.find_nearest_edge(point))
    }

    /// `is_match` takes the metres north and east to an edge's nearest point.
    fn find_nearest_match(
        &self,
        point: Point,
        max_candidate_count: usize,
        is_match: impl Fn([f64; 2]) -> bool,
    ) -> Option<Edge> {
        let east_scale = self.compute_east_scale(point);
        let to_offset_m = |to: Point| [to[0] - point[0], (to[1] - point[1]) * east_scale];
        let mut nearest: Option<Edge> = None;
        let candidates = self.edges.iter_nearest_first(point);
        for (candidate, indexed_distance_squared) in candidates.take(max_candidate_count) {
            let is_nearer = |distance_m| nearest.is_none_or(|edge| distance_m < edge.distance_m);
            // The index orders by unscaled distance, which bounds that of every later edge.
            if !is_nearer(indexed_distance_squared.sqrt() * east_scale.min(1.0)) {
                break;
            }
            let Line { from, to } = *candidate.geom();
            let offset_m = Line::new(to_offset_m(from), to_offset_m(to)).nearest_point(&[0.0; 2]);
            if is_nearer(offset_m[0].hypot(offset_m[1])) && is_match(offset_m) {
                nearest = Some(Edge::from_offset(offset_m));
            }
        }
        nearest
    }
}

/// Whether the ends of `segment` lie on different sides of the infinite extension of `line`.
fn separates_ends(line: &Line<Point>, segment: &Line<Point>) -> bool {
    let Line { from, to } = line;
    let is_left = |point: Point| {
        (to[0] - from[0]) * (point[1] - from[1]) < (to[1] - from[1]) * (point[0] - from[0])
    };
    is_left(segment.from) != is_left(segment.to)
}
