//! An index of the history: the intervals in which it has each unit, and the gaps between them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use firemesh_types::{Slot, UnitId, prefetch};
use smallvec::SmallVec;

use crate::coverage::Coverage;
use crate::parameters::*;
use crate::timing::Timing;

/// A brief period with more units is a run of the node itself, or a contact with a group that has a gap there.
const MAX_CONTACT_UNIT_COUNT: usize = 4;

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
    /// The last slot in which a coverage arrived that has the unit in the gap before it.
    answer_slot: Option<Slot>,
}

/// A slot to be searched, in which the node lacked a unit and held another.
#[derive(Debug, PartialEq, Eq)]
pub struct SearchSlot {
    pub slot: Slot,
    /// True if it lies in a gap of at least the `min_long_length` of `take_gaps`.
    pub is_in_long_gap: bool,
    /// True if the node held at most `MAX_SIDE_RATIO` units for each that has returned since, and
    /// only brief contacts have followed the gap.
    pub is_urgent: bool,
}

/// The result of comparing another node's coverage with the index.
#[derive(Default)]
pub struct Comparison {
    /// The slots in which the other node has all of this node's units, and few more.
    pub equal_slots: Vec<Slot>,
    /// The units that both nodes have in slots in which they share few, with the hull of those slots.
    pub shared_units: BTreeMap<UnitId, Range<Slot>>,
    /// The slots in which the nodes share few units.
    pub disjoint_slots: BTreeSet<Slot>,
}

impl CoverageIndex {
    pub fn new(timing: Timing) -> Self {
        Self {
            margin: timing.get_max_cadence().max(2),
            timing,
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
            self.intervals
                .resize_with(unit.to_index() + 1, SmallVec::new);
        }
        let intervals = &mut self.intervals[unit.to_index()];
        let first =
            intervals.partition_point(|held| held.slots.end + max_hole_length < slots.start);
        let end = intervals.partition_point(|held| held.slots.start <= slots.end + max_hole_length);
        let mut merged = Interval {
            slots,
            is_new,
            answer_slot: intervals[first..end]
                .first()
                .and_then(|held| held.answer_slot),
        };
        for held in &intervals[first..end] {
            merged.slots = compute_hull(&merged.slots, &held.slots);
            merged.is_new &= held.is_new;
        }
        self.has_new_interval |= merged.is_new;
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

    /// Returns the slots of the gaps that have closed since the last call. A unit's first interval
    /// closes a gap from the start of the history.
    ///
    /// An earlier contact may have been too brief for a search, or one-way. So a unit's return also
    /// reopens each gap that only brief contacts have followed, and each of its long gaps unless the
    /// unit stayed for a whole search after an answer.
    pub fn take_gaps(&mut self, min_long_length: Slot) -> Vec<SearchSlot> {
        if !std::mem::take(&mut self.has_new_interval) {
            return Vec::new();
        }
        let (history_start, search_length) = (
            self.get_gap_start(),
            self.timing.count_slots(SEARCH_TIMEOUT_MS),
        );
        let mut gaps = Vec::new();
        for intervals in &mut self.intervals {
            let (mut has_returned, mut has_only_brief_contacts) = (false, true);
            for index in (0..intervals.len()).rev() {
                let gap = get_gap_before(intervals, index, history_start);
                let held = &mut intervals[index];
                let is_new = std::mem::take(&mut held.is_new);
                let is_long = gap.start + min_long_length <= gap.end;
                let is_settled =
                    (held.answer_slot).is_some_and(|slot| slot + search_length <= held.slots.end);
                has_returned |= is_new;
                has_only_brief_contacts &= held.slots.end < held.slots.start + search_length;
                let is_urgent = is_new || has_returned && has_only_brief_contacts;
                if !gap.is_empty() && (is_urgent || has_returned && is_long && !is_settled) {
                    gaps.push((gap, is_long, is_urgent));
                }
            }
        }
        let hull = (gaps.iter().map(|(gap, ..)| gap.clone()))
            .reduce(|first, second| compute_hull(&first, &second))
            .unwrap_or_default();
        let max_length = 2 * self.timing.count_slots(HISTORY_MS);
        let periods = self
            .list_running_periods()
            .into_iter()
            .filter_map(|period| {
                let end = period.end.min(hull.end);
                let start = period.start.max(hull.start);
                (start < end).then(|| start.max(end.saturating_sub(max_length))..end)
            });
        periods
            .flat_map(|slots| self.select_slots(slots, &gaps))
            .collect()
    }

    /// Returns the hulls of the intervals between the node's long outages, with a slot to spare.
    fn list_running_periods(&self) -> Vec<Range<Slot>> {
        self.list_periods(self.timing.count_slots(LONG_OUTAGE_MS))
    }

    /// Returns the periods that have ended, and are too brief for a slot away from both their ends.
    /// A lone node holds no unit around such a contact, and no other node need have a gap there.
    fn list_brief_contacts(&self) -> Vec<Range<Slot>> {
        let mut periods = self.list_periods(self.margin);
        periods.pop();
        let count_units = |period: &Range<Slot>| {
            let is_inside = |held: &Interval| period.contains(&held.slots.start);
            (self.intervals.iter())
                .filter(|intervals| intervals.iter().any(is_inside))
                .count()
        };
        periods.retain(|period| {
            period.end - period.start <= 3 * self.margin
                && count_units(period) <= MAX_CONTACT_UNIT_COUNT
        });
        periods
    }

    /// Returns the hulls of the intervals between pauses of `min_pause_length`, with a slot to spare.
    fn list_periods(&self, min_pause_length: Slot) -> Vec<Range<Slot>> {
        let held = self.intervals.iter().flatten();
        let mut periods =
            Vec::from_iter(held.map(|held| held.slots.start.saturating_sub(1)..held.slots.end + 1));
        periods.sort_unstable_by_key(|period| period.start);
        periods.dedup_by(|next, period| {
            let is_merged = next.start < period.end + min_pause_length;
            if is_merged {
                period.end = period.end.max(next.end);
            }
            is_merged
        });
        periods
    }

    /// Returns those of `slots` to be searched. Each gap has the flags `is_long` and `is_urgent`.
    fn select_slots(
        &self,
        slots: Range<Slot>,
        gaps: &[(Range<Slot>, bool, bool)],
    ) -> Vec<SearchSlot> {
        let long_gaps = gaps.iter().filter(|(_, is_long, _)| *is_long);
        let long_counts = count_ranges(&slots, long_gaps.map(|(gap, ..)| gap.clone()));
        let urgent_gaps = gaps.iter().filter(|(.., is_urgent)| *is_urgent);
        let urgent_counts = count_ranges(&slots, urgent_gaps.map(|(gap, ..)| gap.clone()));
        let held = self.intervals.iter().flatten();
        let held_counts = count_ranges(&slots, held.map(|held| held.slots.clone()));
        let lasts = self.intervals.iter().filter_map(|held| held.last());
        let unit_counts = count_ranges(&slots, lasts.map(|held| 0..held.slots.end));
        // Units end and start a little apart at the node's own outage. The other nodes have a gap there.
        let brief_counts = count_ranges(&slots, self.list_brief_contacts().into_iter());
        let was_running = |index: usize| {
            let margin = self.margin as usize;
            let end = held_counts.len().min(index + margin + 1);
            !held_counts[index.saturating_sub(margin)..end].contains(&0)
                || brief_counts[index] > 0 && held_counts[index] > 0
        };
        (slots.enumerate().filter(|(index, _)| was_running(*index)))
            .map(|(index, slot)| SearchSlot {
                slot,
                is_in_long_gap: long_counts[index] > 0,
                is_urgent: urgent_counts[index] > 0
                    && held_counts[index]
                        <= MAX_SIDE_RATIO * (unit_counts[index] - held_counts[index]),
            })
            .filter(|slot| slot.is_in_long_gap || slot.is_urgent)
            .collect()
    }

    /// Records which gaps `other` answers: those in whose middle it has the missing unit.
    pub fn observe_coverage(&mut self, other: &Coverage, current_slot: Slot) {
        let history_start = self.get_gap_start();
        for (intervals, other_intervals) in self.intervals.iter_mut().zip(&other.intervals) {
            for index in 0..intervals.len() {
                let gap = get_gap_before(intervals, index, history_start);
                let middle = gap.start.midpoint(gap.end);
                if other_intervals.iter().any(|held| held.contains(&middle)) {
                    intervals[index].answer_slot = Some(current_slot);
                }
            }
        }
    }

    /// Returns the start of the gap before each unit's first interval. Units start a little apart.
    fn get_gap_start(&self) -> Slot {
        let firsts = self.intervals.iter().filter_map(|held| held.first());
        firsts.map(|held| held.slots.start).min().unwrap_or(0) + self.margin
    }

    /// Returns whether the node lacks `unit` in `slot`, beyond a lost run.
    pub fn is_in_gap(&self, unit: UnitId, slot: Slot) -> bool {
        let mut intervals = self.intervals.get(unit.to_index()).into_iter().flatten();
        !intervals.any(|held| held.slots.contains(&slot))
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
    /// `pair` is this node's unit and the author's. The nodes were apart while they lacked each
    /// other. Congestion has that effect too, so unless `is_idle` they must differ in half the units.
    pub fn compare_coverage(
        &self,
        other: &Coverage,
        pair: [UnitId; 2],
        is_idle: bool,
    ) -> Comparison {
        let [own_unit, author] = pair;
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
        let is_listed = |index: &usize| {
            [&own, other].iter().any(|coverage| {
                (coverage.intervals.get(*index)).is_some_and(|held| !held.is_empty())
            })
        };
        let unit_count = own.intervals.len().max(other.intervals.len());
        let indices = Vec::from_iter((0..unit_count).filter(is_listed));
        let mut comparison = Comparison::default();
        for slots in bounds.windows(2).map(|pair| pair[0]..pair[1]) {
            let has_unit = |coverage: &Coverage, index: usize, margin: Slot| {
                (coverage.intervals.get(index).into_iter().flatten()).any(|held| {
                    held.start <= slots.start + margin && slots.start < held.end + margin
                })
            };
            let (mut shared, mut unshared_count) = (Vec::new(), 0);
            let (mut missing_count, mut extra_count) = (0, 0);
            for &index in &indices {
                let (is_own, is_other) = (has_unit(&own, index, 0), has_unit(other, index, 0));
                shared.extend((is_own && is_other).then_some(UnitId(index as u16)));
                unshared_count += usize::from(is_own != is_other);
                missing_count += usize::from(is_own && !has_unit(other, index, margin));
                extra_count += usize::from(is_other && !has_unit(&own, index, margin));
            }
            let is_different =
                missing_count + extra_count > 0 || unshared_count >= shared.len().max(1);
            let is_mutually_missing = !has_unit(other, own_unit.to_index(), margin)
                && !has_unit(&own, author.to_index(), margin);
            if is_mutually_missing && (is_idle || shared.len() <= unshared_count)
                || is_different
                    && shared.len() <= MIN_SHARED_UNIT_LIMIT.max(unshared_count / SHARED_UNIT_RATIO)
            {
                if !shared.is_empty() {
                    comparison.disjoint_slots.extend(slots.clone());
                }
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

fn get_gap_before(intervals: &[Interval], index: usize, history_start: Slot) -> Range<Slot> {
    let start = (intervals[..index].last()).map_or(history_start, |held| held.slots.end);
    start..intervals[index].slots.start
}

/// Returns, for each of `slots`, the number of `ranges` that contain it.
fn count_ranges(slots: &Range<Slot>, ranges: impl Iterator<Item = Range<Slot>>) -> Vec<usize> {
    let to_index = |slot: Slot| (slot.clamp(slots.start, slots.end) - slots.start) as usize;
    let mut changes = vec![0; to_index(slots.end) + 1];
    for range in ranges {
        changes[to_index(range.start)] += 1;
        changes[to_index(range.end)] -= 1;
    }
    changes.pop();
    let counts = changes.into_iter().scan(0isize, |count, change| {
        *count += change;
        Some(*count as usize)
    });
    counts.collect()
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

    fn take_slots(index: &mut CoverageIndex, is_urgent: bool) -> Vec<Slot> {
        let slots = index.take_gaps(10);
        assert!(slots.iter().all(|slot| slot.is_urgent == is_urgent));
        slots.into_iter().map(|slot| slot.slot).collect()
    }

    #[test]
    fn both_sides_report_a_gap_once_and_the_smaller_as_urgent() {
        let mut smaller = create_index(100, |unit| unit < 10);
        assert_eq!(take_slots(&mut smaller, true), Vec::from_iter(20..80));
        assert!(smaller.take_gaps(10).is_empty());
        let mut larger = create_index(100, |unit| unit >= 10);
        assert_eq!(take_slots(&mut larger, false), Vec::from_iter(20..80));
        // A node that was down held nothing.
        assert!(create_index(100, |_| false).take_gaps(10).is_empty());
    }

    /// Known issue "A listener's brief contact with a group".
    #[test]
    #[should_panic(expected = "the contact is not searched")]
    fn a_brief_contact_with_five_units_is_searched() {
        let is_searched = |unit_count| {
            let mut index = CoverageIndex::new(Timing { slot_ms: 500 });
            index.insert_run(UnitId(9), 0..20, 1, false);
            (0..unit_count).for_each(|unit| index.insert_run(UnitId(unit), 50..56, 1, false));
            index.insert_run(UnitId(9), 80..81, 1, true);
            !index.take_gaps(10).is_empty()
        };
        assert!(is_searched(4));
        assert!(is_searched(5), "the contact is not searched");
    }

    #[test]
    fn a_return_reopens_a_gap_unless_the_unit_stayed_after_an_answer() {
        for (answer_slot, is_reopened) in [(None, true), (Some(95), true), (Some(80), false)] {
            let mut index = create_index(2, |unit| unit == 0);
            index.take_gaps(10);
            let answer = create_index(2, |unit| unit == 1).make_coverage(10..90);
            if let Some(slot) = answer_slot {
                index.observe_coverage(&answer, slot);
            }
            index.insert_run(UnitId(0), 100..121, 1, true);
            index.insert_run(UnitId(1), 120..121, 1, true);
            let expected = (20..80).filter(|_| is_reopened).chain(100..120);
            let slots = index.take_gaps(10).into_iter().map(|slot| slot.slot);
            assert_eq!(Vec::from_iter(slots), Vec::from_iter(expected));
        }
    }

    #[test]
    fn the_sides_of_a_partition_share_only_the_unit_that_both_heard() {
        let west = create_index(100, |unit| unit <= 50);
        let east = create_index(100, |unit| unit >= 50);
        let comparison = east.compare_coverage(&west.make_coverage(10..90), [UnitId(50); 2], false);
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
    fn the_sides_of_a_partition_compare_40_units_that_both_heard() {
        let west = create_index(600, |unit| unit < 320).make_coverage(10..90);
        let east = create_index(600, |unit| unit >= 280);
        let comparison = east.compare_coverage(&west, [UnitId(599), UnitId(0)], false);
        assert_eq!(comparison.shared_units.len(), 40);
    }

    #[test]
    fn a_gap_is_reported_after_an_outage_of_a_year() {
        let mut index = create_index(2, |unit| unit == 0);
        for unit in [0, 1] {
            index.insert_run(UnitId(unit), 63_000_000..63_000_010, 1, true);
        }
        let slots = index.take_gaps(10).into_iter().map(|slot| slot.slot);
        assert_eq!(Vec::from_iter(slots), Vec::from_iter(20..80));
    }

    #[test]
    fn a_coverage_that_omits_a_unit_or_adds_the_other_side_is_not_equal() {
        let west = create_index(100, |unit| unit <= 50);
        let count_equal_slots = |other: CoverageIndex| {
            (west
                .compare_coverage(&other.make_coverage(30..70), [UnitId(0), UnitId(1)], false)
                .equal_slots)
                .len()
        };
        assert_eq!(count_equal_slots(create_index(100, |unit| unit <= 50)), 40);
        assert_eq!(count_equal_slots(create_index(100, |unit| unit < 50)), 0);
        assert_eq!(count_equal_slots(create_index(100, |_| true)), 0);
    }
}
