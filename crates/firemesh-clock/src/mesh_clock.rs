//! The time of a node that has had no GNSS time since boot, taken from neighbours' signed frames.
//! It lets the node receive. It never selects a slot to sign and never yields an age.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{Monotonic, TimeBase, UnitId, UnixMs};
use strum::FromRepr;

use crate::gnss_clock::JUMP_LIMIT_MICROS;
use crate::live_times::{DISSENT_LIFETIME, LiveMajority, is_same_time};
use crate::node_clock::WALL_CLOCK_RATIO;
use crate::time_votes::MAX_DELAY_MICROS;

const MAX_VOTE_COUNT: usize = 64;
const VOTE_LIFETIME: Duration = Duration::from_secs(30);
/// From this age a vote yields to a slightly lower one, so that a live neighbour's never expires.
const VOTE_RENEWAL_AGE: Duration = Duration::from_secs(15);
const WITNESS_LIFETIME: Duration = Duration::from_secs(10);
/// Offsets this close describe one time.
const AGREEMENT_MICROS: i64 = 400_000;
/// Smaller corrections only reflect queueing delays.
const MIN_CORRECTION_MICROS: u64 = 30_000;
/// Votes that span this long were not all read from one backlog.
const MIN_LIVE_SPAN: Duration = Duration::from_secs(1);

/// Where a node's time comes from, by increasing credibility.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, FromRepr)]
#[repr(u8)]
pub enum TimeSource {
    WallClock,
    Neighbours,
    #[default]
    Gnss,
    /// GNSS time that the node's receiver now contradicts. It counts as `Neighbours`.
    Disputed,
}

pub struct MeshClock {
    wall_clock: TimeBase,
    /// Each unit's largest recent offset. A replay can only yield a smaller one.
    votes: BTreeMap<UnitId, (i64, Monotonic)>,
    /// Only the most credible source heard votes, so that nodes cannot echo each other's error.
    vote_source: TimeSource,
    time_base: Option<TimeBase>,
    /// When the first vote and the last one arrived.
    vote_span: Option<(Monotonic, Monotonic)>,
    /// The start and the end of the last gap between votes that a late frame has ended.
    vote_gap: Option<(Monotonic, Monotonic)>,
    /// The last two units that have shown a time to have come, newest first, with its offset.
    witnesses: [Option<(UnitId, i64, Monotonic)>; 2],
    /// When each unit last signed a time near the wall clock's.
    wall_clock_witnesses: BTreeMap<UnitId, Monotonic>,
    /// The time that the node left with its first jump.
    first_offset_micros: Option<i64>,
    /// While it is recent, no other time gets a vote.
    live_majority: Option<LiveMajority>,
    /// When a unit that does not share the time was last heard with an earlier one.
    earlier_dissent_at: Option<Monotonic>,
    /// When a later time last lost its vote to `live_majority`.
    later_dissent_at: Option<Monotonic>,
}

impl MeshClock {
    pub fn new(now: Monotonic, wall_clock_ms: UnixMs) -> Self {
        Self {
            wall_clock: TimeBase {
                offset_micros: compute_offset_micros(now, wall_clock_ms),
            },
            votes: BTreeMap::new(),
            vote_source: TimeSource::Neighbours,
            time_base: None,
            vote_span: None,
            vote_gap: None,
            witnesses: [None; 2],
            wall_clock_witnesses: BTreeMap::new(),
            first_offset_micros: None,
            live_majority: None,
            earlier_dissent_at: None,
            later_dissent_at: None,
        }
    }

    /// Returns the wall clock until a neighbour has been heard.
    pub fn get_time_base(&self) -> TimeBase {
        self.time_base.unwrap_or(self.wall_clock)
    }

    /// Returns `None` until a neighbour has been heard.
    pub fn get_voted_time_base(&self) -> Option<TimeBase> {
        self.time_base
    }

    /// As `get_voted_time_base`, unless all votes may have waited in one buffer.
    pub fn get_live_time_base(&self) -> Option<TimeBase> {
        let (first_at, last_at) = self.vote_span?;
        self.time_base
            .filter(|_| last_at - first_at >= MIN_LIVE_SPAN)
    }

    /// Returns whether the wall clock or this boot's first time supports the time against `abandoned`.
    pub fn is_corroborated(&self, abandoned: TimeBase) -> bool {
        self.time_base.is_some_and(|TimeBase { offset_micros }| {
            let compute_error = |offset: i64| offset.abs_diff(self.wall_clock.offset_micros);
            let is_first = |first: i64| first.abs_diff(offset_micros) <= JUMP_LIMIT_MICROS as u64;
            compute_error(offset_micros) < compute_error(abandoned.offset_micros) / WALL_CLOCK_RATIO
                || self.first_offset_micros.is_some_and(is_first)
        })
    }

    /// Returns whether units are heard with an earlier time, and the wall clock does not have the node's.
    pub fn has_dissent(&self, now: Monotonic) -> bool {
        (self.earlier_dissent_at).is_some_and(|at| now - at < DISSENT_LIFETIME)
            && !is_near_wall_clock(self.wall_clock, self.get_time_base().offset_micros)
    }

    pub fn has_later_dissent(&self, now: Monotonic) -> bool {
        (self.later_dissent_at).is_some_and(|at| now - at < WITNESS_LIFETIME)
    }

    /// Returns whether the node follows `majority`, which must outnumber the votes for other times too.
    pub fn set_live_majority(&mut self, majority: Option<LiveMajority>) -> bool {
        self.live_majority = majority.filter(|majority| {
            let offsets = self.votes.values().map(|(offset, _)| *offset);
            let others = offsets.filter(|offset| !is_same_time(*offset, majority.offset_micros));
            majority.unit_count > others.count()
        });
        self.live_majority.is_some()
    }

    /// Takes a time that `unit` has signed in any form. Votes from before the time of two witnesses
    /// are replays, however many units they name, unless the wall clock shares their time.
    pub fn add_witness(&mut self, now: Monotonic, unit: UnitId, time_ms: UnixMs) {
        let offset_micros = compute_offset_micros(now, time_ms);
        if is_near_wall_clock(self.wall_clock, offset_micros) {
            self.wall_clock_witnesses.insert(unit, now);
        }
        if offset_micros < self.get_min_offset_micros(now) {
            return;
        }
        if self.witnesses[0].is_none_or(|(other, ..)| other != unit) {
            self.witnesses[1] = self.witnesses[0];
        }
        self.witnesses[0] = Some((unit, offset_micros, now));
    }

    fn get_min_offset_micros(&self, now: Monotonic) -> i64 {
        let [first, second] = self.witnesses.map(|witness| match witness {
            Some((_, offset_micros, at)) if now - at < WITNESS_LIFETIME => offset_micros,
            _ => i64::MIN,
        });
        first.min(second).saturating_sub(MAX_DELAY_MICROS)
    }

    /// Takes the time in a frame that `unit` has signed.
    pub fn add_vote(&mut self, now: Monotonic, unit: UnitId, time_ms: UnixMs, source: TimeSource) {
        let offset_micros = compute_offset_micros(now, time_ms);
        let live_micros = (self.live_majority)
            .filter(|majority| majority.is_recent(now))
            .map(|majority| majority.offset_micros);
        if source == TimeSource::Gnss {
            self.note_dissent(now, unit, offset_micros, live_micros);
        }
        let min_micros = live_micros.map_or(self.get_min_offset_micros(now), |_| i64::MIN);
        let (wall_clock, vote_count) = (self.wall_clock, self.votes.len());
        let is_valid = |offset: i64| match live_micros {
            Some(live_micros) => is_same_time(offset, live_micros),
            None => offset >= min_micros || is_near_wall_clock(wall_clock, offset),
        };
        if !is_valid(offset_micros) {
            return;
        }
        if is_near_wall_clock(wall_clock, offset_micros) {
            self.wall_clock_witnesses.insert(unit, now);
        }
        (self.wall_clock_witnesses).retain(|_, at| now - *at < WITNESS_LIFETIME);
        self.votes.retain(|_, (offset, _)| is_valid(*offset));
        if vote_count > 0 && self.votes.is_empty() {
            self.vote_source = TimeSource::Neighbours;
        }
        self.remove_expired_votes(now, offset_micros);
        let source = match source {
            TimeSource::Disputed => TimeSource::Neighbours,
            source => source,
        };
        if source > self.vote_source {
            self.votes.clear();
            self.vote_source = source;
        } else if source < self.vote_source {
            return;
        }
        self.vote_span.get_or_insert((now, now)).1 = now;
        let vote = self.votes.entry(unit).or_insert((offset_micros, now));
        let is_renewal = now - vote.1 >= VOTE_RENEWAL_AGE
            && offset_micros.abs_diff(vote.0) <= MIN_CORRECTION_MICROS;
        if offset_micros >= vote.0 || is_renewal {
            *vote = (offset_micros, now);
        }
        if self.votes.len() > MAX_VOTE_COUNT
            && let Some((&earliest_unit, _)) = self.votes.iter().min_by_key(|(_, vote)| **vote)
        {
            self.votes.remove(&earliest_unit);
        }
        let Some(offset_micros) = self.choose_offset_micros(min_micros) else {
            return;
        };
        if let Some(base) = self.time_base
            && base.offset_micros.abs_diff(offset_micros) > JUMP_LIMIT_MICROS as u64
        {
            self.first_offset_micros.get_or_insert(base.offset_micros);
        }
        if self
            .time_base
            .is_none_or(|base| base.offset_micros.abs_diff(offset_micros) > MIN_CORRECTION_MICROS)
        {
            self.time_base = Some(TimeBase { offset_micros });
        }
    }

    /// After a pause of the node, the first frames come from a buffer and look like an earlier time.
    /// So the votes outlast a gap until that has been read. `offset_micros` is that of the new vote.
    fn remove_expired_votes(&mut self, now: Monotonic, offset_micros: i64) {
        if let Some((_, last_at)) = self.vote_span
            && now - last_at >= MIN_LIVE_SPAN
            && offset_micros < self.get_time_base().offset_micros - MAX_DELAY_MICROS
        {
            self.vote_gap = Some((last_at, now));
        }
        let checked_at = (self.vote_gap)
            .filter(|(_, end)| now - *end < MIN_LIVE_SPAN)
            .map_or(now, |(start, _)| start);
        (self.votes).retain(|_, (_, at)| checked_at < *at + VOTE_LIFETIME);
    }

    fn note_dissent(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        offset_micros: i64,
        live_micros: Option<i64>,
    ) {
        let base_micros = self.get_time_base().offset_micros;
        let has_agreed =
            (self.votes.get(&unit)).is_some_and(|(offset, _)| is_same_time(*offset, base_micros));
        if offset_micros < base_micros - MAX_DELAY_MICROS && !has_agreed {
            self.earlier_dissent_at = Some(now);
        } else if live_micros.is_some_and(|live| offset_micros > live + MAX_DELAY_MICROS) {
            self.later_dissent_at = Some(now);
        }
    }

    /// Takes the latest time that two sources share, so that neither replays nor one unit that
    /// signs a future time can move it. The wall clock counts as one source, and its time
    /// prevails if at least two units share it, and no fewer than vote for later ones.
    fn choose_offset_micros(&self, min_micros: i64) -> Option<i64> {
        let mut offsets: Vec<_> = self.votes.values().map(|(offset, _)| *offset).collect();
        let is_near = |offset: &i64| is_near_wall_clock(self.wall_clock, *offset);
        let is_later = |offset: &&i64| **offset > self.wall_clock.offset_micros && !is_near(offset);
        let later_count = offsets.iter().filter(is_later).count();
        if self.wall_clock_witnesses.len() >= later_count.max(2) && offsets.iter().any(is_near) {
            offsets.retain(is_near);
        } else {
            offsets.retain(|offset| *offset >= min_micros);
        }
        offsets.sort_unstable_by(|first, second| second.cmp(first));
        let agrees = |first: i64, second: i64| first.abs_diff(second) <= AGREEMENT_MICROS as u64;
        (0..offsets.len())
            .find_map(|index| match offsets.get(index + 1) {
                Some(&next) if agrees(offsets[index], next) => Some(next),
                _ => Some(offsets[index])
                    .filter(|offset| agrees(*offset, self.wall_clock.offset_micros)),
            })
            .or(offsets.first().copied())
    }
}

fn is_near_wall_clock(wall_clock: TimeBase, offset_micros: i64) -> bool {
    offset_micros.abs_diff(wall_clock.offset_micros) <= MAX_DELAY_MICROS as u64
}

pub(super) fn compute_offset_micros(now: Monotonic, time_ms: UnixMs) -> i64 {
    time_ms
        .saturating_mul(1000)
        .saturating_sub(now.micros as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE_MS: UnixMs = 1_800_000_000_000;

    fn compute_error_ms(wall_clock_error_ms: i64, votes: &[(u16, i64)]) -> i64 {
        let now = Monotonic::from_micros(5_000_000);
        let mut clock = MeshClock::new(now, TRUE_MS + wall_clock_error_ms);
        for (unit, error_ms) in votes {
            clock.add_vote(now, UnitId(*unit), TRUE_MS + error_ms, TimeSource::Gnss);
            clock.add_vote(
                now,
                UnitId(99),
                TRUE_MS + wall_clock_error_ms,
                TimeSource::Neighbours,
            );
        }
        clock.get_time_base().to_unix_ms(now) - TRUE_MS
    }

    #[test]
    fn one_neighbour_overrides_a_stepped_wall_clock() {
        assert_eq!(compute_error_ms(3_600_000, &[]), 3_600_000);
        assert_eq!(compute_error_ms(3_600_000, &[(1, 0)]), 0);
        assert_eq!(compute_error_ms(-3_600_000, &[(1, 0)]), 0);
    }

    #[test]
    fn votes_from_one_backlog_are_not_a_live_time() {
        let mut clock = MeshClock::new(Monotonic::default(), TRUE_MS);
        for (now_ms, sent_ms, is_live) in [
            (9000, 0, false),
            (9001, 2000, false),
            (10_000, 10_000, true),
        ] {
            let now = Monotonic::from_micros(now_ms * 1000);
            clock.add_vote(now, UnitId(1), TRUE_MS + sent_ms, TimeSource::Gnss);
            assert_eq!(clock.get_live_time_base().is_some(), is_live);
        }
    }

    #[test]
    fn replays_and_one_future_time_do_not_move_a_shared_time() {
        let replays = [(1, -9000), (3, -9000), (4, -9000), (5, -9000)];
        let votes = [&[(1, 0), (2, 0), (6, 60_000)], &replays[..]].concat();
        assert_eq!(compute_error_ms(-3_600_000, &votes), 0);
        assert_eq!(compute_error_ms(50, &[(1, 0), (6, 60_000)]), 0);
    }
}
