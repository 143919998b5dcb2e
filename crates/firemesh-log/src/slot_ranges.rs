//! A bounded over-approximation of a set of slots.

use std::ops::RangeInclusive;

use firemesh_types::Slot;
use serde::{Deserialize, Serialize};

/// Sorted, disjoint ranges. Slots are never removed: past the bound, two are joined.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SlotRanges(Vec<RangeInclusive<Slot>>);

const MAX_RANGE_COUNT: usize = 8;

impl SlotRanges {
    pub fn insert(&mut self, range: RangeInclusive<Slot>, current_slot: Slot) {
        self.0.push(range);
        self.0.sort_by_key(|range| *range.start());
        while let Some(index) = self.choose_gap(current_slot) {
            let upper = self.0.remove(index);
            let lower = &mut self.0[index - 1];
            *lower = *lower.start()..=*lower.end().max(upper.end());
        }
    }

    /// Returns the index of a range to join with the one before it.
    ///
    /// The slots of a closed gap are never signed, so the earliest gap is closed. It is not the one
    /// ahead of `current_slot`, nor one that is much wider than all later ones: if the clock is
    /// ahead, the true time lies in such a gap.
    fn choose_gap(&self, current_slot: Slot) -> Option<usize> {
        let ranges = &self.0;
        let get_width = |index: &usize| {
            ranges[*index]
                .start()
                .saturating_sub(*ranges[index - 1].end())
        };
        let mut indexes = Vec::from_iter(1..ranges.len());
        let adjacent_index = indexes.iter().copied().find(|index| get_width(index) <= 1);
        if adjacent_index.is_some() || ranges.len() <= MAX_RANGE_COUNT {
            return adjacent_index;
        }
        indexes.retain(|index| {
            !(*ranges[index - 1].start()..*ranges[*index].start()).contains(&current_slot)
        });
        let is_ordinary = |index: &usize| {
            (index + 1..ranges.len()).any(|later| get_width(&later) >= get_width(index) / 2)
        };
        (indexes.iter().copied().find(is_ordinary)).or(indexes.first().copied())
    }

    /// Returns the last slot, if a range begins after `slot`.
    pub fn find_future_end(&self, slot: Slot) -> Option<Slot> {
        let last = self.0.last().filter(|range| *range.start() > slot)?;
        Some(*last.end())
    }

    pub fn count_future_ranges(&self, slot: Slot) -> usize {
        self.0.iter().filter(|range| *range.start() > slot).count()
    }

    pub fn overlaps(&self, first: Slot, last: Slot) -> bool {
        let mut ranges = self.0.iter();
        ranges.any(|range| *range.start() <= last && first <= *range.end())
    }
}
