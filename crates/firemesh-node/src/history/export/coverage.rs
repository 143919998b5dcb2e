//! When one unit has updates and positions, in memory that grows only with its gaps.

use std::collections::BTreeMap;

use firemesh_log::{Incident, Run};
use firemesh_types::UnixMs;
use serde::Serialize;

/// A longer time without a position is a gap.
pub const MAX_POSITION_INTERVAL_MS: UnixMs = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Gap {
    pub times_ms: [UnixMs; 2],
    pub cause: GapCause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum GapCause {
    /// The unit was off or out of reach for at least part of it. Another node may hold more.
    NoUpdate,
    /// The unit has signed throughout that it had no fix.
    NoFix,
}

#[derive(Clone, Default)]
pub(super) struct UnitCoverage {
    updates: Intervals,
    positions: Intervals,
    /// By the time of the last fix, which an update without a new one repeats: until when there was none.
    no_fix_ends_ms: BTreeMap<UnixMs, UnixMs>,
}

/// None has a gap inside. They may overlap, in any order.
#[derive(Clone, Default)]
struct Intervals(Vec<[UnixMs; 2]>);

impl UnitCoverage {
    pub fn add_run(&mut self, incident: &Incident, run: &Run) {
        for update in run.updates.iter().rev() {
            (self.updates).add_interval([incident.to_start_ms(update.slot()); 2]);
            let report = update.update().report;
            if let Some(fix) = report.fix {
                self.positions.add_interval([fix.time_ms; 2]);
            }
            if !report.has_fix {
                // The next run's first fix is from before the end of its slot.
                let end_ms = incident.to_start_ms(update.slot().saturating_add(2));
                self.add_no_fix_time(report.fix.map_or(UnixMs::MIN, |fix| fix.time_ms), end_ms);
            }
        }
    }

    fn add_no_fix_time(&mut self, last_fix_ms: UnixMs, end_ms: UnixMs) {
        let known_end_ms = self.no_fix_ends_ms.entry(last_fix_ms).or_insert(end_ms);
        *known_end_ms = end_ms.max(*known_end_ms);
    }

    pub fn merge(&mut self, other: Self) {
        self.updates.0.extend(other.updates.0);
        self.positions.0.extend(other.positions.0);
        for (last_fix_ms, end_ms) in other.no_fix_ends_ms {
            self.add_no_fix_time(last_fix_ms, end_ms);
        }
    }

    /// Returns the times of the first and the last position, and the gaps within `times_ms`.
    pub fn summarize(self, times_ms: [UnixMs; 2]) -> (Option<[UnixMs; 2]>, Vec<Gap>) {
        let ends_ms = self.positions.0.iter().flatten().copied();
        let span_ms = ends_ms.clone().min().zip(ends_ms.max()).map(Into::into);
        let update_gaps = self.updates.list_gaps(times_ms);
        let gaps = self.positions.list_gaps(times_ms).into_iter().map(|gap| {
            let index = update_gaps.partition_point(|other| other[1] <= gap[0]);
            let lacks_update = update_gaps
                .get(index)
                .is_some_and(|other| other[0] < gap[1]);
            // Updates that are missing for too short a time to be a gap may have had the first new fixes.
            let no_fix_end = self.no_fix_ends_ms.range(..=gap[0]).next_back();
            let lacks_update = lacks_update
                || gap[1] < times_ms[1] && no_fix_end.is_none_or(|(_, end_ms)| *end_ms < gap[1]);
            Gap {
                times_ms: gap,
                cause: [GapCause::NoFix, GapCause::NoUpdate][usize::from(lacks_update)],
            }
        });
        (span_ms, gaps.collect())
    }
}

impl Intervals {
    fn add_interval(&mut self, [from_ms, to_ms]: [UnixMs; 2]) {
        match self.0.last_mut() {
            Some(last) if !is_gap(last[1], from_ms) && !is_gap(to_ms, last[0]) => {
                *last = [last[0].min(from_ms), last[1].max(to_ms)];
            }
            _ => self.0.push([from_ms, to_ms]),
        }
    }

    fn list_gaps(mut self, [start_ms, end_ms]: [UnixMs; 2]) -> Vec<[UnixMs; 2]> {
        self.0.retain(|interval| interval[0] <= end_ms);
        self.0.sort_unstable();
        let (mut gaps, mut covered_ms) = (Vec::new(), start_ms);
        for [from_ms, to_ms] in self.0.into_iter().chain([[end_ms; 2]]) {
            gaps.extend(is_gap(covered_ms, from_ms).then_some([covered_ms, from_ms]));
            covered_ms = covered_ms.max(to_ms);
        }
        gaps
    }
}

fn is_gap(from_ms: UnixMs, to_ms: UnixMs) -> bool {
    to_ms.saturating_sub(from_ms) > MAX_POSITION_INTERVAL_MS
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn gap_is_for_lack_of_a_fix_only_if_updates_cover_all_of_it() {
        let coverage = UnitCoverage {
            updates: Intervals(vec![[0, 50_000], [70_000, 90_000]]),
            positions: Intervals(vec![[0, 10_000], [30_000, 35_000], [70_000, 90_000]]),
            no_fix_ends_ms: BTreeMap::from([(10_000, 30_000), (35_000, 50_000)]),
        };
        let gaps = coverage.summarize([0, 90_000]).1.into_iter();
        assert_eq!(
            Vec::from_iter(gaps.map(|gap| (gap.times_ms, gap.cause))),
            [
                ([10_000, 30_000], GapCause::NoFix),
                ([35_000, 70_000], GapCause::NoUpdate)
            ]
        );
    }

    #[test]
    fn gap_whose_last_updates_are_missing_is_not_for_lack_of_a_fix() {
        let coverage = UnitCoverage {
            updates: Intervals(vec![[0, 40_000]]),
            positions: Intervals(vec![[0, 10_000], [30_000, 40_000]]),
            no_fix_ends_ms: BTreeMap::from([(10_000, 24_000)]),
        };
        assert_eq!(
            coverage.summarize([0, 40_000]).1[0].cause,
            GapCause::NoUpdate
        );
    }

    #[test]
    fn gaps_are_those_of_the_sorted_times_in_any_order() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for count in 0..100 {
            let mut times_ms = Vec::from_iter((0..count).map(|_| rng.random_range(0..300) * 1000));
            times_ms.shuffle(&mut rng);
            let mut intervals = Intervals::default();
            (times_ms.iter()).for_each(|&time_ms| intervals.add_interval([time_ms; 2]));
            times_ms.extend([0, 300_000]);
            times_ms.sort_unstable();
            let mut expected = Vec::from_iter(times_ms.array_windows().copied());
            expected.retain(|[from_ms, to_ms]| to_ms - from_ms > 10_000);
            assert_eq!(intervals.list_gaps([0, 300_000]), expected);
        }
    }
}
