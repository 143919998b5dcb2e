//! An index of the history: the intervals in which it has each unit, and the gaps between them.

use std::ops::Range;

use firemesh_types::{Slot, UnitId, prefetch};
use smallvec::SmallVec;

use crate::coverage::{Coverage, RangeCounter};
use crate::parameters::*;
use crate::timing::Timing;

pub struct CoverageIndex {
    /// The longest run, by which the ends of two connected nodes' intervals may differ.
    pub margin: Slot,
    timing: Timing,
    /// By unit, in increasing order. Most units have one, which every run extends.
    intervals: Vec<SmallVec<[Interval; 1]>>,
    has_new_interval: bool,
}

struct Interval {
    slots: Range<Slot>,
    /// True until `take_gaps` has seen the gap before it.
    is_new: bool,
    /// False while it has only last positions, overheard runs or runs of earlier boots.
    is_live: bool,
}

impl CoverageIndex {
    pub fn new(timing: Timing) -> Self {
        Self {
            margin: timing.get_max_signing_interval().max(2),
            timing,
            intervals: Vec::new(),
            has_new_interval: false,
        }
    }

    /// A hole of up to `max_hole_length` slots is a lost run, and not a gap.
    /// `is_live` is false if the run does not show that its unit has just returned.
    pub fn insert_run(
        &mut self,
        unit: UnitId,
        slots: Range<Slot>,
        max_hole_length: Slot,
        is_live: bool,
    ) {
        if self.intervals.len() <= unit.to_index() {
            self.intervals
                .resize_with(unit.to_index() + 1, SmallVec::new);
        }
        let intervals = &mut self.intervals[unit.to_index()];
        let first =
            intervals.partition_point(|held| held.slots.end + max_hole_length < slots.start);
        let end = intervals.partition_point(|held| held.slots.start <= slots.end + max_hole_length);
        let mut merged = Interval {
            slots,
            is_new: true,
            is_live,
        };
        for held in &intervals[first..end] {
            merged.slots = compute_hull(&merged.slots, &held.slots);
            merged.is_new &= held.is_new;
            merged.is_live |= held.is_live;
        }
        self.has_new_interval |= merged.is_new && merged.is_live;
        if end == first + 1 {
            intervals[first] = merged;
        } else {
            intervals.drain(first..end);
            intervals.insert(first, merged);
        }
        if intervals.len() > MAX_INTERVAL_COUNT {
            intervals[1].slots.start = intervals[0].slots.start;
            intervals.remove(0);
        }
    }

    pub(crate) fn prefetch_unit(&self, unit: UnitId) {
        self.intervals
            .get(unit.to_index())
            .inspect(|intervals| prefetch(*intervals));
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

    /// Returns the gaps that have closed since the last call. A unit's first interval closes a gap from
    /// the start of the history. A return also reopens the gaps that only brief contacts have followed.
    pub fn take_gaps(&mut self) -> Vec<Range<Slot>> {
        if !std::mem::take(&mut self.has_new_interval) {
            return Vec::new();
        }
        let firsts = self.intervals.iter().filter_map(|held| held.first());
        // Units start a little apart.
        let history_start = firsts.map(|held| held.slots.start).min().unwrap_or(0) + self.margin;
        let (brief_length, mut gaps) = (self.timing.count_slots(BRIEF_CONTACT_MS), Vec::new());
        for intervals in &mut self.intervals {
            let mut is_open = false;
            for index in (0..intervals.len()).rev() {
                let start =
                    (intervals[..index].last()).map_or(history_start, |held| held.slots.end);
                let Interval {
                    slots,
                    is_new,
                    is_live,
                } = &mut intervals[index];
                is_open = *is_live && std::mem::take(is_new)
                    || is_open && slots.end < slots.start + brief_length;
                gaps.extend((is_open && start < slots.start).then_some(start..slots.start));
            }
        }
        gaps
    }

    /// Returns whether the node holds `unit` in `slot`, or has only lost a run there.
    pub fn has_unit(&self, unit: UnitId, slot: Slot) -> bool {
        let mut intervals = self.intervals.get(unit.to_index()).into_iter().flatten();
        intervals.any(|held| held.slots.contains(&slot))
    }

    pub fn count_held_units(&self, slot: Slot) -> usize {
        (self.intervals.iter().flatten())
            .filter(|held| held.slots.contains(&slot))
            .count()
    }

    /// Returns the number of units in each slot: that the node holds, and that it holds then or later.
    pub fn count_units(&self) -> [RangeCounter; 2] {
        let lasts = self.intervals.iter().filter_map(|held| held.last());
        [
            RangeCounter::new((self.intervals.iter().flatten()).map(|held| held.slots.clone())),
            RangeCounter::new(lasts.map(|held| 0..held.slots.end)),
        ]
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

    /// Returns the number of units in each slot of `other`: of this node, of `other`, and of both.
    pub fn compare_coverage(&self, other: &Coverage) -> [RangeCounter; 3] {
        let own = self.make_coverage(other.slots.clone());
        let shared = (own.intervals.iter().zip(&other.intervals)).flat_map(|(own, other)| {
            (own.iter()).flat_map(move |own| {
                (other.iter()).map(|other| own.start.max(other.start)..own.end.min(other.end))
            })
        });
        [
            RangeCounter::new(own.intervals.iter().flatten().cloned()),
            RangeCounter::new(other.intervals.iter().flatten().cloned()),
            RangeCounter::new(shared),
        ]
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
        let mut index = CoverageIndex::new(Timing::from_slot_ms(500));
        for slot in 0..100 {
            for unit in (0..unit_count).filter(|unit| side(*unit) || !(20..80).contains(&slot)) {
                index.insert_run(UnitId(unit), slot..slot + 1, 1, true);
            }
        }
        index
    }

    #[test]
    fn the_gap_of_each_returning_unit_is_reported_once() {
        let mut index = create_index(100, |unit| unit < 10);
        assert_eq!(index.take_gaps(), vec![20..80; 90]);
        assert!(index.take_gaps().is_empty());
    }

    #[test]
    fn a_return_reopens_a_gap_unless_a_long_contact_followed_it() {
        for (contact_end, is_reopened) in [(100, true), (150, false)] {
            let mut index = create_index(2, |unit| unit == 0);
            index.take_gaps();
            index.insert_run(UnitId(1), 99..contact_end, 1, true);
            index.insert_run(UnitId(1), 200..201, 1, true);
            let expected = std::iter::once(contact_end..200).chain(is_reopened.then_some(20..80));
            assert_eq!(index.take_gaps(), Vec::from_iter(expected));
        }
    }

    #[test]
    fn a_gap_is_reported_after_an_outage_of_a_year() {
        let mut index = create_index(2, |unit| unit == 0);
        for unit in [0, 1] {
            index.insert_run(UnitId(unit), 63_000_000..63_000_010, 1, true);
        }
        assert_eq!(
            index.take_gaps(),
            [100..63_000_000, 100..63_000_000, 20..80]
        );
    }

    #[test]
    fn the_sides_of_a_partition_share_only_the_units_that_both_heard() {
        let west = create_index(600, |unit| unit < 320).make_coverage(10..90);
        let counters = create_index(600, |unit| unit >= 290).compare_coverage(&west);
        for (slot, expected) in [
            (19, [600; 3]),
            (20, [310, 320, 30]),
            (80, [600; 3]),
            (90, [0; 3]),
        ] {
            assert_eq!(counters.each_ref().map(|units| units.count(slot)), expected);
        }
    }
}
