//! What peers' signatures say of their clocks. A frame or a fix can only arrive late, so each is a
//! lower bound: a replay can claim an earlier time, and never a later one.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId, prefetch};

use crate::TimeSource;
use crate::gnss_clock::{JITTER_MICROS, JUMP_LIMIT_MICROS, PRECISION_MICROS};

/// A peer that shares the node's time is heard with at most this delay.
pub(super) const MAX_DELAY_MICROS: i64 = 2_600_000;
/// No frame waits this long for the air.
pub(super) const MAX_QUEUE_DELAY_MICROS: i64 = 60_000_000;
/// A vote yields to a lower one at this age, so that a peer's correction shows.
const REPLACEMENT_AGE: Duration = Duration::from_millis(1500);
/// Shorter than a step's confirmation, so that peers whose receivers step together do not object.
const OBJECTION_LIFETIME: Duration = Duration::from_secs(4);
pub(super) const VOTE_LIFETIME: Duration = Duration::from_secs(10);
/// Fixes come from the whole mesh, and support for another time only from neighbours.
const MAX_FIX_OBJECTION_COUNT: usize = 2;

#[derive(Default)]
pub struct TimeVotes {
    /// By unit.
    voters: Vec<Voter>,
    /// The voters with `has_agreed`, and the others.
    agreed_count: usize,
    dissent_count: usize,
}

#[derive(Clone, Copy, Default)]
struct Voter {
    /// From its signed frames.
    frame: Option<Vote>,
    source: TimeSource,
    /// From the fixes in its runs.
    fix: Option<Vote>,
    /// It has shared the node's time since the node's last step.
    has_agreed: bool,
    has_voted: bool,
}

/// The peer's time less the node's monotonic time.
#[derive(Clone, Copy)]
struct Vote {
    offset_micros: i64,
    at: Monotonic,
}

/// The peers for the node's time, and those for another.
pub struct Tally {
    pub objection_count: usize,
    pub support_count: usize,
}

impl TimeVotes {
    /// Returns false for a replay. `base_micros` is the node's own offset.
    pub fn add_frame(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        (offset_micros, source): (i64, TimeSource),
        base_micros: Option<i64>,
    ) -> bool {
        let voter = self.get_voter(unit);
        let lead_micros = base_micros.map(|base| offset_micros.saturating_sub(base));
        if voter.has_agreed && lead_micros < Some(-MAX_DELAY_MICROS) {
            return false;
        }
        if std::mem::replace(&mut voter.source, source) != source {
            voter.frame = None;
        }
        replace_vote(&mut voter.frame, now, offset_micros);
        true
    }

    pub fn prefetch_unit(&self, unit: UnitId) {
        self.voters
            .get(unit.to_index())
            .inspect(|voter| prefetch(*voter));
    }

    /// Takes the time of a current fix in a verified run, which is near the node's.
    pub fn add_fix(&mut self, now: Monotonic, unit: UnitId, offset_micros: i64) {
        replace_vote(&mut self.get_voter(unit).fix, now, offset_micros);
    }

    /// Returns how many peers have shared the node's time since its last step, and how many have voted and never did.
    pub fn get_voter_counts(&self) -> (usize, usize) {
        (self.agreed_count, self.dissent_count)
    }

    /// Returns the offset of the last frames of `unit`, unless a fix has shared the node's time since.
    pub fn find_frame_offset(&self, unit: UnitId) -> Option<i64> {
        let voter = self.voters.get(unit.to_index())?;
        let frame = (voter.frame).filter(|frame| voter.fix.is_none_or(|fix| fix.at < frame.at));
        Some(frame?.offset_micros)
    }

    /// Counts the peers that keep `base_micros` against `step_micros`, and those that have left it
    /// or whose receivers have.
    pub fn count_step_votes(&self, now: Monotonic, base_micros: i64, step_micros: i64) -> Tally {
        let objects = |vote: Option<Vote>| {
            get_offset(vote, now, OBJECTION_LIFETIME).is_some_and(|offset| {
                is_near(offset.saturating_sub(base_micros))
                    && match step_micros > base_micros {
                        true => offset < base_micros.midpoint(step_micros),
                        false => offset > step_micros.saturating_add(PRECISION_MICROS),
                    }
            })
        };
        let (mut frame_count, mut fix_count, mut support_count) = (0, 0, 0);
        for voter in &self.voters {
            let offset = get_offset(voter.frame, now, VOTE_LIFETIME);
            let is_near_to =
                |other: i64| offset.is_some_and(|offset| is_near(offset.saturating_sub(other)));
            if voter.source == TimeSource::Disputed {
                support_count += usize::from(is_near_to(base_micros));
            } else if voter.source == TimeSource::Gnss && objects(voter.frame) {
                frame_count += 1;
            } else if objects(voter.fix) {
                fix_count += 1;
            } else if voter.source == TimeSource::Gnss {
                let is_nearer =
                    |offset: i64| offset.abs_diff(step_micros) < offset.abs_diff(base_micros);
                support_count +=
                    usize::from(is_near_to(step_micros) && offset.is_some_and(is_nearer));
            }
        }
        Tally {
            objection_count: frame_count.max(MAX_FIX_OBJECTION_COUNT.min(frame_count + fix_count)),
            support_count,
        }
    }

    /// Returns the offset that most neighbours with GNSS time share, and their number.
    pub fn find_common_offset(&self, now: Monotonic) -> Option<(i64, usize)> {
        let offsets =
            Vec::from_iter(self.iter_frames(now).filter_map(|(_, voter, offset)| {
                (voter.source == TimeSource::Gnss).then_some(offset)
            }));
        let count_near = |offset: i64| {
            let is_shared = |other: &&i64| is_near(other.saturating_sub(offset));
            (offset, offsets.iter().filter(is_shared).count())
        };
        (offsets.iter().copied().map(count_near)).max_by_key(|(_, count)| *count)
    }

    /// Returns the latest offset that the receivers of most neighbours have reached, within
    /// `JUMP_LIMIT_MICROS` of `receiver_micros`. One neighbour needs a second unit whose fix is ahead
    /// too, unless no second unit is heard.
    pub fn find_majority_offset(&self, now: Monotonic, receiver_micros: i64) -> Option<i64> {
        let mut votes = Vec::from_iter(self.iter_frames(now).map(|(index, voter, offset)| {
            // A time that was itself taken from peers would echo.
            let is_valid = voter.source == TimeSource::Gnss
                && offset.saturating_sub(receiver_micros) <= JUMP_LIMIT_MICROS;
            (is_valid.then_some(offset), index)
        }));
        if let [(offset, sender_index)] = votes[..] {
            let others =
                (self.voters.iter().enumerate()).filter(|(index, _)| *index != sender_index);
            let fixes = others.filter_map(|(_, voter)| get_offset(voter.fix, now, VOTE_LIFETIME));
            return offset.filter(|_| fixes.max().is_none_or(|fix| fix > receiver_micros));
        }
        votes.sort_unstable();
        votes.get(votes.len().checked_sub(1)? / 2)?.0
    }

    /// Returns whether most neighbours are over `JITTER_MICROS` behind `base_micros`. Those that
    /// follow peers would keep each other's error, so they support it only if `counts_followers`.
    pub fn is_majority_behind(
        &self,
        now: Monotonic,
        base_micros: i64,
        counts_followers: bool,
    ) -> bool {
        let signs = self.iter_frames(now).map(|(_, voter, offset)| {
            match offset < base_micros - JITTER_MICROS {
                true => 1,
                false if voter.source == TimeSource::Neighbours && !counts_followers => 0,
                false => -1,
            }
        });
        signs.sum::<i32>() > 0
    }

    fn iter_frames(&self, now: Monotonic) -> impl Iterator<Item = (usize, &Voter, i64)> {
        (self.voters.iter().enumerate()).filter_map(move |(index, voter)| {
            Some((index, voter, get_offset(voter.frame, now, VOTE_LIFETIME)?))
        })
    }

    pub fn count_voter(&mut self, unit: UnitId, is_agreeing: bool) {
        let voter = self.get_voter(unit);
        let previous = *voter;
        (voter.has_voted, voter.has_agreed) = (true, previous.has_agreed || is_agreeing);
        if !previous.has_agreed {
            self.agreed_count += usize::from(is_agreeing);
            self.dissent_count += usize::from(!is_agreeing);
            self.dissent_count -= usize::from(previous.has_voted);
        }
    }

    fn get_voter(&mut self, unit: UnitId) -> &mut Voter {
        if self.voters.len() <= unit.to_index() {
            self.voters.resize(unit.to_index() + 1, Voter::default());
        }
        &mut self.voters[unit.to_index()]
    }
}

/// Returns whether a peer whose time arrives `lead_micros` ahead can share the node's.
pub(super) fn is_near(lead_micros: i64) -> bool {
    (-MAX_DELAY_MICROS..=JUMP_LIMIT_MICROS).contains(&lead_micros)
}

fn get_offset(vote: Option<Vote>, now: Monotonic, lifetime: Duration) -> Option<i64> {
    Some(vote.filter(|vote| now - vote.at < lifetime)?.offset_micros)
}

fn replace_vote(vote: &mut Option<Vote>, now: Monotonic, offset_micros: i64) {
    if get_offset(*vote, now, REPLACEMENT_AGE) <= Some(offset_micros) {
        *vote = Some(Vote {
            offset_micros,
            at: now,
        });
    }
}
