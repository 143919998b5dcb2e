//! The slots in which a node holds each unit's updates.

use std::ops::Range;

use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_types::{MAX_UNIT_COUNT, Slot, UnitId};

const FIRST_SLOT_ORDER: u32 = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// Not empty.
    pub slots: Range<Slot>,
    /// By unit: increasing intervals within `slots`, of which none is empty and no two are adjacent.
    pub intervals: Vec<Vec<Range<Slot>>>,
}

/// Tells how many of some ranges contain a slot.
pub struct RangeCounter([Vec<Slot>; 2]);

impl RangeCounter {
    pub fn new(ranges: impl Iterator<Item = Range<Slot>>) -> Self {
        let ranges = ranges.filter(|range| !range.is_empty());
        let mut bounds = <[Vec<_>; 2]>::from(ranges.map(|range| (range.start, range.end)).unzip());
        bounds.iter_mut().for_each(|slots| slots.sort_unstable());
        Self(bounds)
    }

    pub fn count(&self, slot: Slot) -> usize {
        let [start_count, end_count] =
            (self.0.each_ref()).map(|bounds| bounds.partition_point(|bound| *bound <= slot));
        start_count - end_count
    }
}

impl Coverage {
    /// Returns whether `unit` is held in any of `slots`.
    pub fn has_unit(&self, unit: UnitId, slots: &Range<Slot>) -> bool {
        let mut intervals = self.intervals.get(unit.to_index()).into_iter().flatten();
        intervals.any(|held| held.start < slots.end && slots.start < held.end)
    }

    /// Extends each unit's outer intervals to the ends of `slots` that are within `margin`, which
    /// shortens the encoding.
    pub fn round_outward(&mut self, margin: Slot) {
        let Range { start, end } = self.slots;
        for intervals in &mut self.intervals {
            if let Some(first) = intervals
                .first_mut()
                .filter(|held| held.start <= start + margin)
            {
                first.start = start;
            }
            if let Some(last) = intervals.last_mut().filter(|held| held.end + margin >= end) {
                last.end = end;
            }
        }
    }

    pub fn write(&self, writer: &mut BitWriter) {
        let Range { start, end } = self.slots;
        writer.write_unsigned(FIRST_SLOT_ORDER, start);
        writer.write_unsigned(4, end - start - 1);
        writer.write_unsigned(6, self.intervals.len() as u64);
        // Most units are held in all slots or in none, and so are their neighbours in the roster.
        let is_uniform = |intervals: &[_]| is_uniform(intervals, &self.slots);
        for series in
            (self.intervals).chunk_by(|first, second| first == second && is_uniform(first))
        {
            let intervals = &series[0];
            writer.write_flag(intervals.first().is_some_and(|first| first.start == start));
            let bounds = intervals.iter().flat_map(|held| [held.start, held.end]);
            // Most bounds are near the start or the end of a partition, which `slots` spans.
            for bound in bounds.filter(|bound| ![start, end].contains(bound)) {
                writer.write_flag(true);
                writer.write_flag(bound - start <= end - bound);
                writer.write_unsigned(1, (bound - start).min(end - bound) - 1);
            }
            writer.write_flag(false);
            if is_uniform(intervals) {
                writer.write_unsigned(0, series.len() as u64 - 1);
            }
        }
    }

    pub fn read(reader: &mut BitReader) -> Option<Self> {
        let start = reader.read_unsigned(FIRST_SLOT_ORDER)?;
        let slots = start
            ..start
                .checked_add(reader.read_unsigned(4)?)?
                .checked_add(1)?;
        let unit_count =
            (reader.read_unsigned(6)).filter(|count| *count <= MAX_UNIT_COUNT as u64)?;
        let mut intervals = Vec::new();
        while (intervals.len() as u64) < unit_count {
            let of_unit = read_intervals(reader, &slots)?;
            let max_count = unit_count - intervals.len() as u64;
            let repeat_count = match is_uniform(&of_unit, &slots) {
                true => (reader.read_unsigned(0)).filter(|count| *count < max_count)?,
                false => 0,
            };
            intervals.resize(intervals.len() + 1 + repeat_count as usize, of_unit);
        }
        Some(Self { slots, intervals })
    }
}

fn is_uniform(intervals: &[Range<Slot>], slots: &Range<Slot>) -> bool {
    intervals.iter().all(|held| held == slots)
}

fn read_intervals(reader: &mut BitReader, slots: &Range<Slot>) -> Option<Vec<Range<Slot>>> {
    let mut bounds = Vec::from_iter(reader.read_flag()?.then_some(slots.start));
    while reader.read_flag()? {
        let is_from_start = reader.read_flag()?;
        let distance = (reader.read_unsigned(1)?.checked_add(1))
            .filter(|distance| *distance < slots.end - slots.start)?;
        bounds.push(match is_from_start {
            true => slots.start + distance,
            false => slots.end - distance,
        });
    }
    // The last of an odd number of bounds is then unused.
    bounds.push(slots.end);
    let (pairs, _) = bounds.as_chunks();
    (bounds.is_sorted_by(|first, second| first < second))
        .then(|| pairs.iter().map(|&[start, end]| start..end).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_units_of_the_largest_roster_take_few_bytes() {
        let slots = 3_600_000_000..3_600_000_040;
        let mut intervals = vec![Vec::new(); MAX_UNIT_COUNT];
        for index in [3, 4000, MAX_UNIT_COUNT - 1] {
            intervals[index].push(slots.clone());
        }
        let coverage = Coverage { slots, intervals };
        let mut writer = BitWriter::default();
        coverage.write(&mut writer);
        let bytes = writer.finish();
        assert!(bytes.len() < 32, "{} bytes", bytes.len());
        assert_eq!(Coverage::read(&mut BitReader::new(&bytes)), Some(coverage));
    }
}
