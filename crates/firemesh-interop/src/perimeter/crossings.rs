//! How often a feature's rings cross, which decides the memory that its even-odd area takes.

use geo::line_intersection::line_intersection;
use geo::{Line, LineIntersection, LineString};
use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{RTree, RTreeObject};

/// Counts the pairs of edges that cross or coincide, and stops at `max_count`.
pub(super) fn count_crossings(rings: &[LineString], max_count: usize) -> usize {
    let edges = rings.iter().flat_map(LineString::lines);
    let edges: Vec<Line> = edges.filter(|edge| edge.start != edge.end).collect();
    let boxes = edges.iter().enumerate().map(|(index, edge)| {
        let corners: [[f64; 2]; 2] = [edge.start.into(), edge.end.into()];
        GeomWithData::new(Rectangle::from_corners(corners[0], corners[1]), index)
    });
    let tree = RTree::bulk_load(boxes.collect());
    let pairs = tree.iter().flat_map(|first| {
        (tree.locate_in_envelope_intersecting(first.envelope()))
            .filter(|second| first.data < second.data)
            .map(|second| line_intersection(edges[first.data], edges[second.data]))
    });
    let is_crossing = |intersection: &LineIntersection<f64>| match intersection {
        LineIntersection::SinglePoint { is_proper, .. } => *is_proper,
        LineIntersection::Collinear { .. } => true,
    };
    pairs.flatten().filter(is_crossing).take(max_count).count()
}
