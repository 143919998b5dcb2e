//! A perimeter, indexed for containment and distance queries.

use std::collections::BTreeMap;

use firemesh_types::{Fix, Perimeter, PerimeterVertex};
use rstar::primitives::{GeomWithData, Line};
use rstar::{AABB, PointDistance, RTree};

/// Metres north and east of [`BurnedGround::origin`].
type Point = [f64; 2];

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
        let [north_m, east_m] = self.origin.compute_offset_m(fix);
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

    /// Whether the straight path from `fix`, of `path_m` north and east, crosses an edge.
    pub fn is_crossed_by_path(&self, fix: &Fix, path_m: [f64; 2]) -> bool {
        let start = self.origin.compute_offset_m(fix);
        let path = Line::new(start, [start[0] + path_m[0], start[1] + path_m[1]]);
        (self.edges)
            .locate_in_envelope_intersecting(AABB::from_corners(path.from, path.to))
            .any(|edge| separates_ends(&path, edge.geom()) && separates_ends(edge.geom(), &path))
    }

    /// Returns the distance from `fix` to the nearest edge, or infinity for an empty perimeter.
    pub fn compute_edge_distance_m(&self, fix: &Fix) -> f64 {
        let point = self.origin.compute_offset_m(fix);
        let nearest_edge = self.edges.nearest_neighbor(point);
        nearest_edge.map_or(f64::INFINITY, |edge| edge.distance_2(&point).sqrt())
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
