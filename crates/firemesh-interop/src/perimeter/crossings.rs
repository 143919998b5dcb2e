//! How often a feature's rings cross, which decides the memory that its even-odd area takes.

use geo::line_intersection::line_intersection;
use geo::{Line, LineIntersection, LineString};
use rstar::primitives::{GeomWithData, Rectangle};
use rstar::{RTree, RTreeObject};

use super::{Feature, ImportError};

/// Upper bound of the pairs of edges that cross or coincide within each feature, summed.
pub(super) const MAX_CROSSING_COUNT: usize = 500_000;
/// Likewise, of the pairs whose bounding boxes overlap. Long parallel edges take quadratic time.
const MAX_NEAR_PAIR_COUNT: usize = 20_000_000;

pub(super) fn check_crossings(features: &[Feature]) -> Result<(), ImportError> {
    let (mut crossing_count, mut near_pair_count) = (0, 0);
    for feature in features {
        visit_near_pairs(&feature.rings, |first, second| {
            near_pair_count += 1;
            crossing_count += usize::from(match line_intersection(first, second) {
                Some(LineIntersection::SinglePoint { is_proper, .. }) => is_proper,
                intersection => intersection.is_some(),
            });
            if crossing_count > 2 * MAX_CROSSING_COUNT {
                Err(ImportError::TooManyCrossings)
            } else if near_pair_count > 2 * MAX_NEAR_PAIR_COUNT {
                let items = "pairs of edges whose bounding boxes overlap";
                Err(ImportError::OverLimit(MAX_NEAR_PAIR_COUNT, items))
            } else {
                Ok(())
            }
        })?;
    }
    Ok(())
}

/// Visits each pair in both orders, so that the count of visits bounds the time of the search.
fn visit_near_pairs(
    rings: &[LineString],
    mut visit: impl FnMut(Line, Line) -> Result<(), ImportError>,
) -> Result<(), ImportError> {
    let edges = rings.iter().flat_map(LineString::lines);
    let edges: Vec<Line> = edges.filter(|edge| edge.start != edge.end).collect();
    let boxes = edges.iter().enumerate().map(|(index, edge)| {
        let corners: [[f64; 2]; 2] = [edge.start.into(), edge.end.into()];
        GeomWithData::new(Rectangle::from_corners(corners[0], corners[1]), index)
    });
    let tree = RTree::bulk_load(boxes.collect());
    tree.iter().try_for_each(|first| {
        (tree.locate_in_envelope_intersecting(first.envelope()))
            .filter(|second| first.data != second.data)
            .try_for_each(|second| visit(edges[first.data], edges[second.data]))
    })
}
