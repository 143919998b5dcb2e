//! A perimeter, indexed for containment and distance queries.

use std::collections::BTreeMap;

use firemesh_types::{Fix, Perimeter, PerimeterVertex};
use rstar::primitives::{GeomWithData, Line};
use rstar::{AABB, RTree};

/// Metres north and east of [`BurnedGround::origin`].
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
    fn from_points(from: Point, to: Point) -> Self {
        let bearing_rad = (to[1] - from[1]).atan2(to[0] - from[0]);
        Self {
            distance_m: compute_distance_m(from, to),
            bearing_deg: bearing_rad.to_degrees().rem_euclid(360.0),
        }
    }
}

pub(crate) fn compute_distance_m(from: Point, to: Point) -> f64 {
    ((to[0] - from[0]).powi(2) + (to[1] - from[1]).powi(2)).sqrt()
}

pub struct BurnedGround {
    origin: Fix,
    /// Each edge carries the index of its polygon.
    edges: RTree<GeomWithData<Line<Point>, usize>>,
}

impl BurnedGround {
    pub fn new(perimeter: &Perimeter) -> Self {
        let to_fix = |vertex: &PerimeterVertex| Fix {
            time_ms: 0,
            latitude: vertex.latitude,
            longitude: vertex.longitude,
            altitude_hae_m: None,
            ground_velocity: None,
            climb: None,
        };
        let first_vertex = perimeter.polygons.iter().flatten().next();
        let origin = to_fix(&first_vertex.copied().unwrap_or_default());
        let mut edges = Vec::new();
        for (polygon_index, polygon) in perimeter.polygons.iter().enumerate() {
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
            edges: RTree::bulk_load(edges),
        }
    }

    /// Whether `fix` lies in any polygon.
    pub fn contains(&self, fix: &Fix) -> bool {
        self.contains_point(self.project_fix(fix))
    }

    pub(crate) fn project_fix(&self, fix: &Fix) -> Point {
        self.origin.compute_offset_m(fix)
    }

    pub(crate) fn contains_point(&self, [north_m, east_m]: Point) -> bool {
        let eastward_ray = AABB::from_corners([north_m, east_m], [north_m, f64::MAX]);
        let mut winding_numbers = BTreeMap::<usize, i32>::new();
        for edge in self.edges.locate_in_envelope_intersecting(eastward_ray) {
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
        let path = Line::new(start, [start[0] + path_m[0], start[1] + path_m[1]]);
        (self.edges)
            .locate_in_envelope_intersecting(AABB::from_corners(path.from, path.to))
            .any(|edge| separates_ends(&path, edge.geom()) && separates_ends(edge.geom(), &path))
    }

    /// Returns `None` for an empty perimeter.
    pub(crate) fn find_nearest_edge(&self, point: Point) -> Option<Edge> {
        let line = self.edges.nearest_neighbor(point)?.geom();
        Some(Edge::from_points(point, line.nearest_point(&point)))
    }

    /// As `find_nearest_edge` from burned ground, but skips edges that lie inside another polygon.
    pub(crate) fn find_nearest_exit(&self, point: Point) -> Option<Edge> {
        let is_exit = |edge_point: &Point| {
            let scale = 1.0 + EXIT_PROBE_M / compute_distance_m(point, *edge_point);
            let probe = [0, 1].map(|axis| point[axis] + (edge_point[axis] - point[axis]) * scale);
            scale.is_infinite() || !self.contains_point(probe)
        };
        (self.edges.nearest_neighbor_iter(point))
            .take(MAX_EXIT_CANDIDATE_COUNT)
            .map(|edge| edge.geom().nearest_point(&point))
            .find(is_exit)
            .map(|edge_point| Edge::from_points(point, edge_point))
            .or_else(|| self.find_nearest_edge(point))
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
