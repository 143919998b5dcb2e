//! An index of the history: the intervals in which it has each unit, and the gaps between them.

use std::collections::BTreeMap;
use std::ops::Range;

use firemesh_types::{Slot, UnitId};

use super::timing::Timing;
use crate::rotating::parameters::*;
use crate::rotating::wire::coverage::Coverage;

pub struct CoverageIndex {
    /// The longest run, by which the ends of two connected nodes' intervals may differ.
    pub margin: Slot,
    /// By unit, in increasing order.
    intervals: Vec<Vec<Interval>>,
    has_new_interval: bool,
}

struct Interval {
    slots: Range<Slot>,
    /// True until `take_gaps` has seen the gap before it.
    is_new: bool,
}

/// The result of comparing another node's coverage with the index.
#[derive(Default)]
pub struct Comparison {
    /// The slots in which the other node has all of this node's units, and few more.
    pub equal_slots: Vec<Slot>,
    /// The units that both nodes have in slots in which they share few, with the hull of those slots.
    pub shared_units: BTreeMap<UnitId, Range<Slot>>,
}

impl CoverageIndex {
    pub fn new(timing: Timing) -> Self {
        Self {
            margin: timing.get_max_cadence().max(2),
            intervals: Vec::new(),
            has_new_interval: false,
        }
    }

    /// A hole of up to `max_hole_length` slots is a lost run, and not a gap.
    /// `is_new` is false if an earlier boot has dealt with the gap before `slots`.
    pub fn insert_run(
        &mut self,
        unit: UnitId,
        slots: Range<Slot>,
        max_hole_length: Slot,
        is_new: bool,
    ) {
        if self.intervals.len() <= unit.to_index() {
            self.intervals.resize_with(unit.to_index() + 1, Vec::new);
        }
        let intervals = &mut self.intervals[unit.to_index()];
        let first =
            intervals.partition_point(|held| held.slots.end + max_hole_length < slots.start);
        let end = intervals.partition_point(|held| held.slots.start <= slots.end + max_hole_length);
        let mut merged = Interval { slots, is_new };
        for held in intervals.drain(first..end) {
            merged.slots = compute_hull(&merged.slots, &held.slots);
            merged.is_new &= held.is_new;
        }
        self.has_new_interval |= merged.is_new;
        intervals.insert(first, merged);
        if intervals.len() > MAX_INTERVAL_COUNT {
            intervals[1].slots.start = intervals[0].slots.start;
            intervals.remove(0);
        }
    }

    pub fn remove_before(&mut self, slot: Slot) {
        for intervals in &mut self.intervals {
            intervals.retain_mut(|held| {
                held.slots.start = held.slots.start.max(slot);
                !held.slots.is_empty()
            });
        }
    }

    pub fn remove_from(&mut self, slot: Slot) {
        for intervals in &mut self.intervals {
            intervals.retain_mut(|held| {
                held.slots.end = held.slots.end.min(slot);
                !held.slots.is_empty()
            });
        }
    }

    /// Returns the gaps that have closed since the last call. A unit's first interval closes a gap
    /// from the start of the history. One side's coverage suffices, so the larger omits the gap.
    pub fn take_gaps(&mut self) -> Vec<Range<Slot>> {
        if !std::mem::take(&mut self.has_new_interval) {
            return Vec::new();
        }
        let firsts = self.intervals.iter().filter_map(|held| held.first());
        let first_slot = firsts.map(|held| held.slots.start).min().unwrap_or(0);
        let mut gaps = Vec::new();
        for intervals in &mut self.intervals {
            // Units start a little apart.
            let mut start = first_slot + self.margin;
            for held in intervals {
                if std::mem::take(&mut held.is_new) && held.slots.start > start {
                    gaps.push(start..held.slots.start);
                }
                start = held.slots.end;
            }
        }
        gaps.sort_unstable_by_key(|gap| (gap.start, gap.end));
        gaps.dedup();
        gaps.retain(|gap| {
            let middle = gap.start.midpoint(gap.end);
            let next_starts = self.intervals.iter().filter_map(|intervals| {
                Some(
                    intervals
                        .iter()
                        .find(|held| held.slots.end > middle)?
                        .slots
                        .start,
                )
            });
            let (held, returned): (Vec<_>, Vec<_>) =
                next_starts.partition(|start| *start <= middle);
            (1..=MAX_SIDE_RATIO * returned.len()).contains(&held.len())
        });
        gaps
    }

    /// Returns each unit with its last slot.
    pub fn iter_last_slots(&self) -> impl Iterator<Item = (UnitId, Slot)> {
        let units = (0..).map(UnitId).zip(&self.intervals);
        units.filter_map(|(unit, intervals)| Some((unit, intervals.last()?.slots.end - 1)))
    }

    pub fn make_coverage(&self, slots: Range<Slot>) -> Coverage {
        let clip = |held: &Interval| {
            Some(held.slots.start.max(slots.start)..held.slots.end.min(slots.end))
                .filter(|clipped| !clipped.is_empty())
        };
        let intervals = (self.intervals.iter()).map(|held| held.iter().filter_map(clip).collect());
        Coverage {
            intervals: intervals.collect(),
            slots,
        }
    }

    /// The time taken grows with the length of `other.slots`, which the caller must bound.
    pub fn compare_coverage(&self, other: &Coverage) -> Comparison {
        let (own, margin) = (self.make_coverage(other.slots.clone()), self.margin);
        // Nothing changes between two of these slots.
        let intervals = own.intervals.iter().chain(&other.intervals).flatten();
        let mut bounds: Vec<_> = intervals
            .flat_map(|held| {
                let early_start = held.start.saturating_sub(margin);
                [early_start, held.start, held.end, held.end + margin]
            })
            .filter(|slot| own.slots.contains(slot))
            .chain([own.slots.start, own.slots.end])
            .collect();
        bounds.sort_unstable();
        bounds.dedup();
        let mut comparison = Comparison::default();
        for slots in bounds.windows(2).map(|pair| pair[0]..pair[1]) {
            let has_unit = |coverage: &Coverage, index: usize, margin: Slot| {
                (coverage.intervals.get(index).into_iter().flatten()).any(|held| {
                    held.start <= slots.start + margin && slots.start < held.end + margin
                })
            };
            let (mut shared, mut unshared_count) = (Vec::new(), 0);
            let (mut missing_count, mut extra_count) = (0, 0);
            for index in 0..self.intervals.len().max(other.intervals.len()) {
                let (is_own, is_other) = (has_unit(&own, index, 0), has_unit(other, index, 0));
                shared.extend((is_own && is_other).then_some(UnitId(index as u16)));
                unshared_count += usize::from(is_own != is_other);
                missing_count += usize::from(is_own && !has_unit(other, index, margin));
                extra_count += usize::from(is_other && !has_unit(&own, index, margin));
            }
            let is_different =
                missing_count + extra_count > 0 || unshared_count >= shared.len().max(1);
            if is_different
                && shared.len() <= MIN_SHARED_UNIT_LIMIT.max(unshared_count / SHARED_UNIT_RATIO)
            {
                for &unit in &shared {
                    let hull = comparison.shared_units.entry(unit).or_insert(slots.clone());
                    hull.end = slots.end;
                }
            } else if missing_count == 0 && extra_count * SHARED_UNIT_RATIO <= shared.len() {
                comparison.equal_slots.extend(slots);
            }
        }
        comparison
    }
}

fn compute_hull(first: &Range<Slot>, second: &Range<Slot>) -> Range<Slot> {
    first.start.min(second.start)..first.end.max(second.end)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Holds all of `0..unit_count` in the slots 0 to 99, except in 20 to 79, where it holds `side`.
    fn create_index(unit_count: u16, side: impl Fn(u16) -> bool) -> CoverageIndex {
        let mut index = CoverageIndex::new(Timing { slot_ms: 500 });
        for slot in 0..100 {
            for unit in (0..unit_count).filter(|unit| side(*unit) || !(20..80).contains(&slot)) {
                index.insert_run(UnitId(unit), slot..slot + 1, 1, true);
            }
        }
        index
    }

    #[test]
    fn only_the_smaller_side_reports_a_gap_and_only_once() {
        let mut smaller = create_index(100, |unit| unit < 10);
        assert_eq!(smaller.take_gaps().first(), Some(&(20..80)));
        assert!(smaller.take_gaps().is_empty());
        assert!(create_index(100, |unit| unit >= 10).take_gaps().is_empty());
        // A node that was down held nothing.
        assert!(create_index(100, |_| false).take_gaps().is_empty());
    }

    #[test]
    fn the_sides_of_a_partition_share_only_the_unit_that_both_heard() {
        let west = create_index(100, |unit| unit <= 50);
        let east = create_index(100, |unit| unit >= 50);
        let comparison = east.compare_coverage(&west.make_coverage(10..90));
        assert_eq!(
            comparison.shared_units,
            BTreeMap::from([(UnitId(50), 20..80)])
        );
        assert_eq!(
            comparison.equal_slots,
            Vec::from_iter((10..20).chain(80..90))
        );
    }

    #[test]
    fn a_coverage_that_omits_a_unit_or_adds_the_other_side_is_not_equal() {
        let west = create_index(100, |unit| unit <= 50);
        let count_equal_slots = |other: CoverageIndex| {
            (west
                .compare_coverage(&other.make_coverage(30..70))
                .equal_slots)
                .len()
        };
        assert_eq!(count_equal_slots(create_index(100, |unit| unit <= 50)), 40);
        assert_eq!(count_equal_slots(create_index(100, |unit| unit < 50)), 0);
        assert_eq!(count_equal_slots(create_index(100, |_| true)), 0);
    }
}
