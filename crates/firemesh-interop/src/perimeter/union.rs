//! The union of many overlapping shapes in bounded memory.

use geo::{BoundingRect, Coord, MultiPoint, MultiPolygon, unary_union};

/// One overlay of this many shapes has few intersections, however they overlap.
const BATCH_LENGTH: usize = 32;

/// Unites neighbouring `shapes` first, so that edges inside their union never meet the others.
/// One overlay of them all holds an intersection for each overlapping pair.
///
/// `unite_batch` unites a few shapes, and `reduce` may remove detail from each partial result.
pub(super) fn unite_shapes<T>(
    shapes: &mut [T],
    get_vertex: fn(&T) -> Coord,
    unite_batch: &impl Fn(&[T]) -> MultiPolygon,
    reduce: fn(MultiPolygon) -> MultiPolygon,
) -> MultiPolygon {
    let bounds = MultiPoint::from_iter(shapes.iter().map(get_vertex)).bounding_rect();
    let Some(bounds) = bounds.filter(|_| shapes.len() > BATCH_LENGTH) else {
        return reduce(unite_batch(shapes));
    };
    let get_key = |shape: &T| match bounds.width() > bounds.height() {
        true => get_vertex(shape).x,
        false => get_vertex(shape).y,
    };
    let middle_index = shapes.len() / 2;
    shapes.select_nth_unstable_by(middle_index, |left, right| {
        get_key(left).total_cmp(&get_key(right))
    });
    let halves = <[_; 2]>::from(shapes.split_at_mut(middle_index))
        .map(|half| unite_shapes(half, get_vertex, unite_batch, reduce));
    reduce(unary_union(&halves))
}
