//! The slots in which a node holds each unit's updates.

use std::ops::Range;

use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_types::{MAX_UNIT_COUNT, Slot};

const FIRST_SLOT_ORDER: u32 = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// Not empty.
    pub slots: Range<Slot>,
    /// By unit: increasing intervals within `slots`, of which none is empty and no two are adjacent.
    pub intervals: Vec<Vec<Range<Slot>>>,
}

impl Coverage {
    pub fn encode(&self) -> Vec<u8> {
        let Range { start, end } = self.slots;
        let mut writer = BitWriter::default();
        writer.write_unsigned(FIRST_SLOT_ORDER, start);
        writer.write_unsigned(4, end - start - 1);
        writer.write_unsigned(6, self.intervals.len() as u64);
        // A large roster has long series of units that are not held.
        for series in
            (self.intervals).chunk_by(|first, second| first.is_empty() && second.is_empty())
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
            if intervals.is_empty() {
                writer.write_unsigned(0, series.len() as u64 - 1);
            }
        }
        writer.finish()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = BitReader::new(bytes);
        let start = reader.read_unsigned(FIRST_SLOT_ORDER)?;
        let slots = start
            ..start
                .checked_add(reader.read_unsigned(4)?)?
                .checked_add(1)?;
        let unit_count =
            (reader.read_unsigned(6)).filter(|count| *count <= MAX_UNIT_COUNT as u64)?;
        let mut intervals = Vec::new();
        while (intervals.len() as u64) < unit_count {
            intervals.push(read_intervals(&mut reader, &slots)?);
            if intervals.last()?.is_empty() {
                let max_count = unit_count - intervals.len() as u64;
                let count = reader
                    .read_unsigned(0)
                    .filter(|count| *count <= max_count)?;
                intervals.resize(intervals.len() + count as usize, Vec::new());
            }
        }
        Some(Self { slots, intervals })
    }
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
        let bytes = coverage.encode();
        assert!(bytes.len() < 32, "{} bytes", bytes.len());
        assert_eq!(Coverage::decode(&bytes), Some(coverage));
    }
}
