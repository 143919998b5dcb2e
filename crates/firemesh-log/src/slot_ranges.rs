//! A bounded over-approximation of a set of slots.

use std::ops::RangeInclusive;

use firemesh_types::Slot;
use serde::{Deserialize, Serialize};

/// Sorted, disjoint ranges. Slots are never removed: past the bound, the closest two are joined.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct SlotRanges(Vec<RangeInclusive<Slot>>);

const MAX_RANGE_COUNT: usize = 8;

impl SlotRanges {
    pub fn insert(&mut self, range: RangeInclusive<Slot>) {
        let ranges = &mut self.0;
        ranges.push(range);
        ranges.sort_by_key(|range| *range.start());
        while let Some((gap, index)) = (1..ranges.len())
            .map(|index| {
                let gap = ranges[index]
                    .start()
                    .saturating_sub(*ranges[index - 1].end());
                (gap, index)
            })
            .min()
        {
            if gap > 1 && ranges.len() <= MAX_RANGE_COUNT {
                break;
            }
            let upper = ranges.remove(index);
            let lower = &mut ranges[index - 1];
            *lower = *lower.start()..=*lower.end().max(upper.end());
        }
    }

    pub fn overlaps(&self, first: Slot, last: Slot) -> bool {
        let mut ranges = self.0.iter();
        ranges.any(|range| *range.start() <= last && first <= *range.end())
    }
}
