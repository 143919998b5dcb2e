//! The node's GNSS time: its receiver's, checked against its peers'.
//!
//! Peers can refuse a step of the receiver, and can reveal its delay. Either takes a majority. The
//! wall clock at boot is one more vote, and decides nothing alone.

use std::time::Duration;

use firemesh_types::{Monotonic, TimeBase, UnitId, UnixMs};

use crate::TimeSource;
use crate::gnss_clock::{
    CONFLICT_MICROS, GnssClock, JUMP_LIMIT_MICROS, PRECISION_MICROS, compute_drift_micros,
    is_current,
};
use crate::live_times::{DISSENT_LIFETIME, LiveMajority};
use crate::mesh_clock::compute_offset_micros;
use crate::time_votes::{
    MAX_DELAY_MICROS, MAX_QUEUE_DELAY_MICROS, TimeVotes, VOTE_LIFETIME, is_near,
};

/// The first neighbours that are heard need not be a majority of all.
const VOTING_PERIOD: Duration = Duration::from_secs(2);
/// Frames that wait for the air look behind too, so a correction is not given up at once.
const RETRACTION_DELAY: Duration = Duration::from_secs(2);
/// The wall clock supports one of two times if it is this many times closer to it.
pub(super) const WALL_CLOCK_RATIO: u64 = 4;
/// A node with more peers of its time sends no challenge without the wall clock's support. Otherwise a
/// fleet without clock batteries would send them when frames wait for the air.
const MAX_MINORITY_COUNT: usize = 3;

pub struct NodeClock {
    receiver: GnssClock,
    votes: TimeVotes,
    time_base: Option<TimeBase>,
    /// The peers' offset, while it is ahead of the receiver's.
    peer_offset_micros: Option<i64>,
    /// Since when most neighbours have been behind `peer_offset_micros`.
    behind_since: Option<Monotonic>,
    first_vote_at: Option<Monotonic>,
    /// When a peer last shared the time.
    agreed_at: Option<Monotonic>,
    last_epoch_at: Monotonic,
    wall_clock_micros: i64,
    /// The time that the node left with this boot's first step.
    first_offset_micros: Option<i64>,
    /// When the receiver first gave the time.
    time_set_at: Option<Monotonic>,
    /// Of the recent frames with another time, the offset nearest to the wall clock's, and its arrival.
    dissent: Option<(i64, Monotonic)>,
    live_majority: Option<LiveMajority>,
}

impl NodeClock {
    pub fn new(now: Monotonic, wall_clock_ms: UnixMs) -> Self {
        Self {
            receiver: GnssClock::default(),
            votes: TimeVotes::default(),
            time_base: None,
            peer_offset_micros: None,
            behind_since: None,
            first_vote_at: None,
            agreed_at: None,
            last_epoch_at: now,
            wall_clock_micros: compute_offset_micros(now, wall_clock_ms),
            first_offset_micros: None,
            time_set_at: None,
            dissent: None,
            live_majority: None,
        }
    }

    pub fn get_time_base(&self) -> Option<TimeBase> {
        self.time_base
    }

    pub fn get_wall_clock_ms(&self, now: Monotonic) -> UnixMs {
        let offset_micros = self.wall_clock_micros;
        TimeBase { offset_micros }.to_unix_ms(now)
    }

    /// Returns the time for ages. Until the vote on the source's delay ends, it follows the neighbours
    /// that have voted so far. They may be wrong, so nothing that is signed or stored depends on it.
    pub fn compute_age_base(&self, now: Monotonic) -> Option<TimeBase> {
        let (base, receiver_micros) = self.time_base.zip(self.receiver.get_offset_micros())?;
        let majority = (self.is_vote_open())
            .then(|| self.find_leading_majority(now, receiver_micros))
            .flatten();
        let offset_micros = base.offset_micros.max(majority.unwrap_or(i64::MIN));
        Some(TimeBase { offset_micros })
    }

    /// Returns whether no epoch has come since the neighbours have had `VOTING_PERIOD`.
    pub fn is_vote_open(&self) -> bool {
        (self.first_vote_at).is_none_or(|at| self.last_epoch_at < at + VOTING_PERIOD)
    }

    /// Returns whether the receiver contradicts the time.
    pub fn has_conflict(&self, now: Monotonic) -> bool {
        self.receiver.has_conflict(now)
    }

    /// Returns what the node tells its peers of its time.
    pub fn get_source(&self, now: Monotonic) -> TimeSource {
        if self.has_conflict(now) {
            TimeSource::Disputed
        } else if self.get_delay_micros() > PRECISION_MICROS {
            TimeSource::Neighbours
        } else {
            TimeSource::Gnss
        }
    }

    /// Returns false if `unit` has signed a time that no wait for the air explains. While other
    /// peers are on time, a short wait explains none.
    pub fn may_share_time(&self, now: Monotonic, unit: UnitId) -> bool {
        let is_on_time = self.agreed_at.is_some_and(|at| now - at < VOTING_PERIOD);
        let max_delay_micros = if is_on_time {
            MAX_DELAY_MICROS
        } else {
            MAX_QUEUE_DELAY_MICROS
        };
        (self.votes.find_frame_offset(unit).zip(self.time_base)).is_none_or(|(offset, base)| {
            (-max_delay_micros..=JUMP_LIMIT_MICROS)
                .contains(&offset.saturating_sub(base.offset_micros))
        })
    }

    /// Returns whether a peer has shared the time since the last step.
    pub fn has_agreement(&self) -> bool {
        self.agreed_at.is_some()
    }

    /// Returns whether a peer has shared the time since the last step, and no majority contradicts it.
    /// The first peer may have the same fault, so without the wall clock the others get time to vote.
    pub fn is_confirmed(&self) -> bool {
        let now = self.last_epoch_at;
        self.agreed_at.is_some()
            && (self.matches_wall_clock()
                || self
                    .first_vote_at
                    .is_none_or(|at| now >= at + VOTE_LIFETIME))
            && !self.is_outvoted(now)
    }

    /// Returns whether the peers that are heard with another time outnumber the sources of this one.
    /// Once a peer has shared it, they need the wall clock too, and a later time or answers to a
    /// challenge, which no replay has. The first challenges get `VOTING_PERIOD`.
    pub fn is_outvoted(&self, now: Monotonic) -> bool {
        if self.is_outvoted_by_answers(now)
            || self.time_set_at.is_some_and(|at| now - at < VOTING_PERIOD) && self.has_dissent(now)
        {
            return true;
        }
        let (agreed_count, dissent_count) = self.votes.get_voter_counts();
        let Some(base) = self.time_base.filter(|_| dissent_count >= agreed_count) else {
            return false;
        };
        let base_micros = base.offset_micros;
        (self.votes.find_common_offset(now)).is_some_and(|(offset_micros, count)| {
            let support_count = self.count_wall_clock(offset_micros, base_micros);
            // A time that is behind may have been signed before, so the wall clock does not excuse it.
            let is_behind = offset_micros > base_micros;
            let is_majority = match (self.agreed_at, is_behind) {
                (Some(_), _) => is_behind && support_count > 0 && count >= agreed_count,
                (None, true) => count + support_count > 1,
                (None, false) => {
                    count + support_count > 1 + self.count_wall_clock(base_micros, offset_micros)
                }
            };
            !is_near(offset_micros.saturating_sub(base_micros)) && is_majority
        })
    }

    pub fn is_outvoted_by_answers(&self, now: Monotonic) -> bool {
        (self.live_majority.zip(self.time_base)).is_some_and(|(majority, base)| {
            let support_count = self.count_wall_clock(majority.offset_micros, base.offset_micros);
            let lead_micros = majority.offset_micros.saturating_sub(base.offset_micros);
            // An answer has aged by up to its round trip, and a late source explains the rest.
            let may_be_delayed = is_near(lead_micros)
                && lead_micros + majority.round_trip_micros >= -JUMP_LIMIT_MICROS;
            majority.is_recent(now)
                && !may_be_delayed
                && majority.unit_count + support_count > 1 + self.votes.get_voter_counts().0
                && self.is_supported_alternative(majority.offset_micros)
        })
    }

    /// Returns whether a peer that has never shared the node's time is heard with the wall clock's.
    pub fn has_dissent(&self, now: Monotonic) -> bool {
        self.dissent.is_some_and(|(offset_micros, at)| {
            now - at < DISSENT_LIFETIME && self.is_supported_alternative(offset_micros)
        })
    }

    pub fn set_live_majority(&mut self, majority: Option<LiveMajority>) {
        self.live_majority = majority;
    }

    /// Returns whether `offset_micros` is not the node's time, and the wall clock supports it. If that
    /// supports neither, or a wait for the air can explain it, the node must be in a small minority.
    fn is_supported_alternative(&self, offset_micros: i64) -> bool {
        let (agreed_count, dissent_count) = self.votes.get_voter_counts();
        self.time_base.is_some_and(|base| {
            let lead_micros = offset_micros.saturating_sub(base.offset_micros);
            let is_refused = lead_micros.unsigned_abs() > JUMP_LIMIT_MICROS as u64;
            let is_minority = agreed_count <= MAX_MINORITY_COUNT && dissent_count > agreed_count;
            if self.count_wall_clock(offset_micros, base.offset_micros) > 0 {
                !is_near(lead_micros) || is_refused && is_minority
            } else {
                self.count_wall_clock(base.offset_micros, offset_micros) == 0
                    && is_refused
                    && is_minority
                    && agreed_count > 0
            }
        })
    }

    /// Returns whether a peer that is heard with `offset_micros` counts as sharing the node's time. One
    /// that is too far behind for its frames to be taken does so only with the wall clock's support.
    fn is_agreeing(&self, offset_micros: i64) -> bool {
        self.time_base.is_some_and(|base| {
            let lead_micros = offset_micros.saturating_sub(base.offset_micros);
            is_near(lead_micros)
                && (lead_micros >= -JUMP_LIMIT_MICROS
                    || self.count_wall_clock(base.offset_micros, offset_micros) > 0)
        })
    }

    /// Returns whether the source may have a delay that neither peers nor the wall clock have measured.
    pub fn may_be_late(&self) -> bool {
        self.time_base.is_none_or(|base| {
            self.peer_offset_micros.is_none()
                && base.offset_micros.abs_diff(self.wall_clock_micros) > PRECISION_MICROS as u64
        })
    }

    /// Returns whether the wall clock or this boot's first time supports the time against `abandoned`.
    pub fn is_corroborated(&self, abandoned: TimeBase) -> bool {
        self.time_base.is_some_and(|TimeBase { offset_micros }| {
            let is_first = |first: i64| first.abs_diff(offset_micros) <= JUMP_LIMIT_MICROS as u64;
            self.count_wall_clock(offset_micros, abandoned.offset_micros) > 0
                || self.first_offset_micros.is_some_and(is_first)
        })
    }

    /// Returns whether the wall clock has the node's time, which a spoofer of the receiver cannot read.
    pub fn matches_wall_clock(&self) -> bool {
        self.time_base.is_some_and(|base| {
            base.offset_micros.abs_diff(self.wall_clock_micros) <= MAX_DELAY_MICROS as u64
        })
    }

    /// Takes the time in a frame that `unit` has signed. Returns false for a replay.
    pub fn observe_frame(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        time_ms: UnixMs,
        source: TimeSource,
    ) -> bool {
        let offset_micros = compute_offset_micros(now, time_ms);
        let base_micros = self.time_base.map(|base| base.offset_micros);
        self.first_vote_at.get_or_insert(now);
        if source == TimeSource::Gnss
            && base_micros.is_some_and(|base| is_near(offset_micros.saturating_sub(base)))
        {
            self.agreed_at = Some(now);
        }
        let is_agreeing = self.is_agreeing(offset_micros);
        let is_vote = (self.votes).add_frame(now, unit, (offset_micros, source), base_micros);
        if is_vote {
            self.votes.count_voter(unit, is_agreeing);
        }
        let compute_error = |offset: i64| offset.abs_diff(self.wall_clock_micros);
        if is_vote
            && source == TimeSource::Gnss
            && (base_micros.is_none() || self.is_supported_alternative(offset_micros))
            && self.dissent.is_none_or(|(held_micros, at)| {
                now - at >= VOTING_PERIOD
                    || compute_error(offset_micros) <= compute_error(held_micros)
            })
        {
            self.dissent = Some((offset_micros, now));
        }
        is_vote
    }

    /// Takes the time of a current fix in a verified run of another unit.
    pub fn observe_fix(&mut self, now: Monotonic, unit: UnitId, time_ms: UnixMs) {
        let offset_micros = compute_offset_micros(now, time_ms);
        if let Some(base) = self.time_base
            && is_near(offset_micros.saturating_sub(base.offset_micros))
        {
            self.agreed_at = Some(now);
            self.votes.add_fix(now, unit, offset_micros);
            if self.is_agreeing(offset_micros) {
                self.votes.count_voter(unit, true);
            }
        }
    }

    pub fn prefetch_unit(&self, unit: UnitId) {
        self.votes.prefetch_unit(unit);
    }

    /// `neighbours_base` spares the wait for a second epoch.
    pub fn observe_epoch(
        &mut self,
        now: Monotonic,
        time_ms: UnixMs,
        neighbours_base: Option<TimeBase>,
    ) {
        let mut receiver = std::mem::take(&mut self.receiver);
        receiver.set_independent_time(neighbours_base);
        let has_stepped = receiver.observe_epoch(now, time_ms, |step| self.allows_step(now, step));
        self.receiver = receiver;
        let Some(receiver_micros) = self.receiver.get_offset_micros() else {
            return;
        };
        self.time_set_at.get_or_insert(now);
        let is_far =
            |base: TimeBase| base.offset_micros.abs_diff(receiver_micros) > CONFLICT_MICROS as u64;
        if has_stepped && self.time_base.is_some_and(is_far) {
            let previous_micros = self.time_base.map(|base| base.offset_micros);
            self.first_offset_micros = self.first_offset_micros.or(previous_micros);
            self.votes = TimeVotes::default();
            (self.dissent, self.live_majority) = (None, None);
            (self.peer_offset_micros, self.first_vote_at, self.agreed_at) = (None, None, None);
        }
        self.measure_delay(now, receiver_micros);
        let offset_micros = receiver_micros + self.get_delay_micros();
        if !self
            .time_base
            .is_some_and(|base| is_current(base, offset_micros))
        {
            self.time_base = Some(TimeBase { offset_micros });
        }
    }

    fn get_delay_micros(&self) -> i64 {
        let offsets = (self.peer_offset_micros).zip(self.receiver.get_offset_micros());
        offsets.map_or(0, |(peer, receiver)| {
            (peer - receiver).clamp(0, JUMP_LIMIT_MICROS)
        })
    }

    /// Follows the majority of the neighbours while it is ahead of the receiver. The correction
    /// outlasts them, because the delay does. The wall clock has no vote, since the receiver may have set it.
    fn measure_delay(&mut self, now: Monotonic, receiver_micros: i64) {
        let interval = now - std::mem::replace(&mut self.last_epoch_at, now);
        let held = (self.peer_offset_micros).map(|offset| offset - compute_drift_micros(interval));
        let is_behind = held.is_some_and(|offset| {
            let counts_followers = self.count_wall_clock(offset, receiver_micros) > 0;
            self.votes.is_majority_behind(now, offset, counts_followers)
        });
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let held = held.filter(|_| {
            self.behind_since
                .is_none_or(|at| now - at < RETRACTION_DELAY)
        });
        let majority = (!self.is_vote_open())
            .then(|| self.find_leading_majority(now, receiver_micros))
            .flatten();
        self.peer_offset_micros = held
            .max(majority)
            .filter(|offset| *offset > receiver_micros);
    }

    /// Returns the offset of most neighbours, if it is measurably ahead of the receiver's.
    fn find_leading_majority(&self, now: Monotonic, receiver_micros: i64) -> Option<i64> {
        (self.votes.find_majority_offset(now, receiver_micros))
            .filter(|offset| *offset > receiver_micros + PRECISION_MICROS)
    }

    fn allows_step(&self, now: Monotonic, step_micros: i64) -> bool {
        let Some(TimeBase { offset_micros }) = self.time_base else {
            return true;
        };
        // A source that has become prompter than the peers' would otherwise lose every fix.
        if (0..=CONFLICT_MICROS).contains(&step_micros.saturating_sub(offset_micros)) {
            return true;
        }
        let tally = self.votes.count_step_votes(now, offset_micros, step_micros);
        tally.objection_count == 0
            || 1 + tally.support_count + self.count_wall_clock(step_micros, offset_micros)
                > tally.objection_count + self.count_wall_clock(offset_micros, step_micros)
    }

    /// Returns 1 if the wall clock supports `offset_micros` against `other_micros`, or else 0.
    fn count_wall_clock(&self, offset_micros: i64, other_micros: i64) -> usize {
        let compute_error = |offset: i64| offset.abs_diff(self.wall_clock_micros);
        usize::from(compute_error(offset_micros) < compute_error(other_micros) / WALL_CLOCK_RATIO)
    }
}
