//! Finds the edges of an outline that are near a point or a rectangle.

use rstar::primitives::{GeomWithData, Line};
use rstar::{AABB, Envelope, PointDistance, RTree, RTreeObject};

use crate::burned_ground::Point;

/// It carries the index of its polygon.
pub(crate) type IndexedEdge = GeomWithData<Line<Point>, usize>;

#[derive(Debug)]
pub(crate) enum EdgeIndex {
    Tree(RTree<IndexedEdge>),
    /// For zones, which are many and small. A tree takes four times the memory.
    List(Box<[IndexedEdge]>),
}

impl EdgeIndex {
    pub fn build_tree(edges: Vec<IndexedEdge>) -> Self {
        Self::Tree(RTree::bulk_load(edges))
    }

    pub fn build_list(edges: Vec<IndexedEdge>) -> Self {
        Self::List(edges.into())
    }

    /// Returns the edges whose bounding boxes intersect `area`.
    pub fn iter_intersecting(&self, area: AABB<Point>) -> impl Iterator<Item = &IndexedEdge> {
        let (tree, list) = self.split_variants();
        let listed = list
            .iter()
            .filter(move |edge| edge.envelope().intersects(&area));
        (tree
            .into_iter()
            .flat_map(move |tree| tree.locate_in_envelope_intersecting(area)))
        .chain(listed)
    }

    /// Returns each edge with its squared distance from `point`.
    pub fn iter_nearest_first(&self, point: Point) -> impl Iterator<Item = (&IndexedEdge, f64)> {
        let (tree, list) = self.split_variants();
        let mut listed = Vec::from_iter(list.iter().map(|edge| (edge, edge.distance_2(&point))));
        // Callers usually stop after two or three, so it selects and does not sort.
        let take_nearest = move || {
            let index = (0..listed.len()).min_by(|a, b| listed[*a].1.total_cmp(&listed[*b].1))?;
            Some(listed.swap_remove(index))
        };
        (tree
            .into_iter()
            .flat_map(move |tree| tree.nearest_neighbor_iter_with_distance_2(point)))
        .chain(std::iter::from_fn(take_nearest))
    }

    fn split_variants(&self) -> (Option<&RTree<IndexedEdge>>, &[IndexedEdge]) {
        match self {
            Self::Tree(tree) => (Some(tree), &[]),
            Self::List(edges) => (None, edges),
        }
    }
}
