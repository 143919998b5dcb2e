//! Times and sets of times.

use crate::record::HarnessMicros;

pub const MILLISECOND: i64 = 1000;
pub const SECOND: i64 = 1_000_000;
/// Later than any time in a record, and safe to add a duration to.
pub const FOREVER: HarnessMicros = 1 << 60;

/// A closed interval of time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Window {
    pub start: HarnessMicros,
    pub end: HarnessMicros,
}

impl Window {
    pub fn new(start: HarnessMicros, duration_micros: i64) -> Self {
        Self {
            start,
            end: start + duration_micros,
        }
    }
}

/// Sorted, disjoint, half-open intervals, no two of which touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct IntervalSet(Vec<(HarnessMicros, HarnessMicros)>);

impl IntervalSet {
    pub fn contains(&self, time: HarnessMicros) -> bool {
        self.covers(Window::new(time, 0))
    }

    pub fn covers(&self, window: Window) -> bool {
        self.find_next(window.start)
            .is_some_and(|(start, end)| start <= window.start && window.end < end)
    }

    pub fn overlaps(&self, window: Window) -> bool {
        self.find_next(window.start)
            .is_some_and(|(start, _)| start <= window.end)
    }

    /// Returns the interval that contains `time`, or else the first one after it.
    pub fn find_next(&self, time: HarnessMicros) -> Option<(HarnessMicros, HarnessMicros)> {
        self.0
            .get(self.0.partition_point(|&(_, end)| end <= time))
            .copied()
    }

    pub fn iter(&self) -> impl Iterator<Item = (HarnessMicros, HarnessMicros)> {
        self.0.iter().copied()
    }

    pub fn subtract(&self, other: &Self) -> Self {
        let mut pieces = Vec::new();
        for (mut start, end) in self.iter() {
            while start < end {
                let (gap_start, gap_end) = other.find_next(start).unwrap_or((end, end));
                pieces.push((start, gap_start.min(end)));
                start = gap_end;
            }
        }
        pieces.into_iter().collect()
    }
}

/// The union of any intervals. Empty ones are dropped.
impl FromIterator<(HarnessMicros, HarnessMicros)> for IntervalSet {
    fn from_iter<Items: IntoIterator<Item = (HarnessMicros, HarnessMicros)>>(items: Items) -> Self {
        let mut intervals: Vec<_> = items
            .into_iter()
            .filter(|(start, end)| start < end)
            .collect();
        intervals.sort_unstable();
        intervals.dedup_by(|next, kept| {
            let is_joined = next.0 <= kept.1;
            if is_joined {
                kept.1 = kept.1.max(next.1);
            }
            is_joined
        });
        Self(intervals)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn operations_agree_with_sets_of_points() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for _ in 0..300 {
            let [kept, removed] = [(); 2].map(|()| {
                [(); 4].map(|()| {
                    let start = rng.random_range(0..30);
                    (start, start + rng.random_range(0..9))
                })
            });
            let is_in = |intervals: [(i64, i64); 4], time| {
                intervals
                    .iter()
                    .any(|&(start, end)| (start..end).contains(&time))
            };
            let is_expected = |time| is_in(kept, time) && !is_in(removed, time);
            let set = IntervalSet::from_iter(kept).subtract(&IntervalSet::from_iter(removed));
            for start in 0..40 {
                let window = Window::new(start, rng.random_range(0..5));
                assert_eq!(set.covers(window), (start..=window.end).all(is_expected));
                assert_eq!(set.overlaps(window), (start..=window.end).any(is_expected));
            }
        }
    }
}
