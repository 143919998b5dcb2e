//! What other units' signatures say of the time. Every time here is an offset from the node's
//! monotonic clock, in microseconds.
//!
//! A frame or a fix can only arrive late, so it is a lower bound on its signer's time. An answer to
//! a nonce cannot be a replay, so it is an upper bound too.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{Monotonic, UnitId, UnixMs, prefetch};
use strum::FromRepr;

use crate::receiver::{JUMP_LIMIT_MICROS, PRECISION_MICROS};

/// A unit that shares the node's time is heard with at most this delay.
pub(crate) const MAX_TRANSIT_MICROS: i64 = 2_600_000;
/// A sample yields to a lower one at this age, so that its signer's correction shows.
const REPLACEMENT_AGE: Duration = Duration::from_millis(1500);
/// Shorter than a step's confirmation, so that units whose receivers step together do not object.
pub(crate) const RECENT: Duration = Duration::from_secs(4);
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);
/// It spans several requests, so that lost answers rarely change a majority.
pub(crate) const ANSWER_LIFETIME: Duration = Duration::from_secs(20);
/// The answer that a node follows links it to a receiver for this long, which spans a lost renewal.
const CURRENT_ANSWER_AGE: Duration = Duration::from_secs(150);
/// The hop count of a time that no working receiver is known to measure.
pub(crate) const HOLDOVER_HOP_COUNT: u8 = 8;
/// The host's clocks drift by at most the elapsed time divided by this, which is 100 ppm.
pub(crate) const DRIFT_DIVISOR: i64 = 10_000;

/// Where the time in a frame comes from, by increasing credibility.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, FromRepr)]
#[repr(u8)]
pub enum TimeSource {
    WallClock,
    Neighbours,
    #[default]
    Gnss,
    /// GNSS time that the sender's receiver now contradicts. It counts as `Neighbours`.
    Disputed,
}

/// A node's time when it answered a nonce.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeAnswer {
    pub time_ms: UnixMs,
    /// The upper bound less `time_ms`. It saturates.
    pub uncertainty_ms: u16,
    /// From the nearest receiver. It is 0 for the node's own, and at most `HOLDOVER_HOP_COUNT`.
    pub hop_count: u8,
    /// Of the hop key that the node uses.
    pub hop_key_epoch: u32,
}

#[derive(Clone, Copy)]
struct Sample {
    micros: i64,
    at: Monotonic,
}

#[derive(Clone, Copy)]
pub(crate) struct Answer {
    /// The sender's best estimate lies from `min_micros` to `round_trip_micros` above it.
    pub min_micros: i64,
    pub round_trip_micros: i64,
    pub max_micros: i64,
    pub hop_count: u8,
    /// `None` if the sender does not share the node's radio.
    pub hop_key_epoch: Option<u32>,
    pub at: Monotonic,
}

impl Answer {
    /// Returns the upper bound with the drift since the answer.
    pub fn compute_max_micros(&self, now: Monotonic) -> i64 {
        self.max_micros + (now - self.at).as_micros() as i64 / DRIFT_DIVISOR
    }

    /// Saturates as `TimeAnswer::uncertainty_ms` does.
    pub fn compute_width_micros(&self, now: Monotonic) -> i64 {
        (self.compute_max_micros(now) - self.min_micros).clamp(0, i64::from(u16::MAX) * 1000)
    }

    pub fn is_current(&self, now: Monotonic) -> bool {
        self.hop_count < HOLDOVER_HOP_COUNT && now - self.at < CURRENT_ANSWER_AGE
    }
}

#[derive(Clone, Copy, Default)]
struct Unit {
    fix: Option<Sample>,
    /// False if the unit may have dated its fix by other units' time.
    is_fix_measured: bool,
    /// The last that the node has learned is that the unit shares its time.
    is_agreeing: bool,
}

#[derive(Default)]
pub(crate) struct Neighbours {
    frames: BTreeMap<UnitId, (Option<Sample>, TimeSource)>,
    answers: BTreeMap<UnitId, Answer>,
    /// By unit. Fixes come from the whole mesh.
    units: Vec<Unit>,
    pub agreeing_count: usize,
    pub agreed_at: Option<Monotonic>,
}

impl Neighbours {
    pub fn add_frame(&mut self, now: Monotonic, unit: UnitId, micros: i64, source: TimeSource) {
        let frame = self.frames.entry(unit).or_insert((None, source));
        if frame.1 != source {
            *frame = (None, source);
        }
        replace_sample(&mut frame.0, now, micros);
    }

    pub fn add_fix(&mut self, now: Monotonic, unit: UnitId, micros: i64, is_measured: bool) {
        let unit = self.get_unit(unit);
        unit.is_fix_measured = is_measured;
        replace_sample(&mut unit.fix, now, micros);
    }

    pub fn add_answer(&mut self, unit: UnitId, answer: Answer) {
        self.answers.insert(unit, answer);
    }

    pub fn remove_expired(&mut self, now: Monotonic) {
        (self.frames).retain(|_, (sample, _)| get_micros(*sample, now, SAMPLE_LIFETIME).is_some());
        (self.answers).retain(|_, answer| now - answer.at < ANSWER_LIFETIME);
    }

    pub fn is_agreeing(&self, unit: UnitId) -> bool {
        (self.units.get(unit.to_index())).is_some_and(|unit| unit.is_agreeing)
    }

    pub fn set_agreement(&mut self, now: Monotonic, unit: UnitId, is_agreeing: bool) {
        let was_agreeing = std::mem::replace(&mut self.get_unit(unit).is_agreeing, is_agreeing);
        self.agreeing_count += usize::from(is_agreeing);
        self.agreeing_count -= usize::from(was_agreeing);
        self.agreed_at = is_agreeing.then_some(now).or(self.agreed_at);
    }

    pub fn clear_agreements(&mut self) {
        (self.units.iter_mut()).for_each(|unit| unit.is_agreeing = false);
        self.agreeing_count = 0;
    }

    pub fn prefetch_unit(&self, unit: UnitId) {
        (self.units.get(unit.to_index())).inspect(|unit| prefetch(*unit));
    }

    pub fn iter_frames(
        &self,
        now: Monotonic,
        lifetime: Duration,
    ) -> impl Iterator<Item = (UnitId, i64, TimeSource)> {
        (self.frames.iter()).filter_map(move |(unit, (sample, source))| {
            Some((*unit, get_micros(*sample, now, lifetime)?, *source))
        })
    }

    pub fn iter_answers(&self) -> impl Iterator<Item = (UnitId, Answer)> + Clone {
        self.answers.iter().map(|(unit, answer)| (*unit, *answer))
    }

    /// Returns the time of the last frames of `unit`, unless a fix of it has arrived since.
    pub fn find_frame_micros(&self, unit: UnitId) -> Option<i64> {
        let frame = self.frames.get(&unit)?.0?;
        let fix = self.units.get(unit.to_index()).and_then(|unit| unit.fix);
        (fix.is_none_or(|fix| fix.at < frame.at)).then_some(frame.micros)
    }

    /// Returns the time that the receiver of `unit` is known to have reached.
    pub fn find_receiver_micros(&self, now: Monotonic, unit: UnitId) -> Option<i64> {
        let frame = (self.frames.get(&unit)).filter(|(_, source)| *source == TimeSource::Gnss);
        let fix = self.units.get(unit.to_index()).and_then(|unit| unit.fix);
        let frame_micros = frame.and_then(|(sample, _)| get_micros(*sample, now, RECENT));
        frame_micros.max(get_micros(fix, now, RECENT))
    }

    /// Returns the latest time that most neighbours have reached, of those that the delay of a
    /// receiver at `receiver_micros` explains. Returns `None` without a vote.
    pub fn find_majority_micros(
        &self,
        now: Monotonic,
        receiver_micros: i64,
        wall_micros: i64,
    ) -> Option<i64> {
        let is_plausible = |micros: &i64| *micros <= receiver_micros + JUMP_LIMIT_MICROS;
        // The receiver may have set the wall clock, so that counts only if it is ahead.
        let wall_micros = Some(wall_micros)
            .filter(|micros| *micros > receiver_micros + PRECISION_MICROS && is_plausible(micros));
        let frames = self.iter_frames(now, SAMPLE_LIFETIME);
        let mut votes = Vec::from_iter(frames.filter_map(|(unit, micros, source)| {
            let vote = match source {
                TimeSource::Gnss => Some(micros).filter(is_plausible),
                // Nodes that follow each other would keep an error, unless the wall clock bounds it.
                _ => Some(micros.min(wall_micros?)),
            };
            Some((vote.unwrap_or(receiver_micros), Some(unit)))
        }));
        if votes.is_empty() {
            return None;
        }
        votes.extend(wall_micros.map(|micros| (micros, None)));
        // One neighbour needs a second unit whose fix is ahead too, unless none is heard.
        if let [(_, Some(sender))] = votes[..] {
            let fixes = self.iter_fixes(now, SAMPLE_LIFETIME);
            let others = fixes.filter_map(|(unit, micros)| (unit != sender).then_some(micros));
            if others.max().is_some_and(|micros| micros <= receiver_micros) {
                return Some(receiver_micros);
            }
        }
        votes.sort_unstable();
        Some(votes[(votes.len() - 1) / 2].0)
    }

    /// Returns how many units keep `base_micros`, and how many have left it for `step_micros` or have
    /// a receiver that has left it.
    pub fn count_step_votes(
        &self,
        now: Monotonic,
        base_micros: i64,
        step_micros: i64,
    ) -> [usize; 2] {
        let is_disagreement = |micros: i64| {
            is_near(micros - base_micros)
                && match step_micros > base_micros {
                    true => micros < base_micros.midpoint(step_micros),
                    false => micros > step_micros + PRECISION_MICROS,
                }
        };
        let mut votes = BTreeMap::new();
        let fixes = self.iter_fixes(now, RECENT);
        votes.extend(
            (fixes.filter(|(_, micros)| is_disagreement(*micros))).map(|(unit, _)| (unit, 0)),
        );
        for (unit, micros, source) in self.iter_frames(now, SAMPLE_LIFETIME) {
            let is_nearer = micros.abs_diff(step_micros) < micros.abs_diff(base_micros);
            match source {
                TimeSource::Disputed if is_near(micros - base_micros) => _ = votes.insert(unit, 1),
                TimeSource::Gnss
                    if self
                        .find_receiver_micros(now, unit)
                        .is_some_and(is_disagreement) =>
                {
                    votes.insert(unit, 0);
                }
                TimeSource::Gnss if is_nearer && is_near(micros - step_micros) => {
                    votes.entry(unit).or_insert(1);
                }
                _ => {}
            }
        }
        [0, 1].map(|side| votes.values().filter(|vote| **vote == side).count())
    }

    /// Returns the sorted times of the units with a receiver that are after `max_micros`, or whose
    /// answer `is_earlier`. An answer of another unit counts if `is_relayed_vote`.
    pub fn list_dissenting_micros(
        &self,
        now: Monotonic,
        max_micros: i64,
        is_earlier: impl Fn(&Answer) -> bool,
        is_relayed_vote: impl Fn(&Answer) -> bool,
    ) -> Vec<i64> {
        let frames = (self.iter_frames(now, SAMPLE_LIFETIME))
            .filter(|(_, micros, source)| *source == TimeSource::Gnss && *micros > max_micros)
            .map(|(unit, micros, _)| (unit, micros));
        let answers = (self.iter_answers())
            .filter(|(_, answer)| answer.hop_count == 0 || is_relayed_vote(answer))
            .filter(|(_, answer)| answer.min_micros > max_micros || is_earlier(answer))
            .map(|(unit, answer)| (unit, answer.min_micros));
        let dissenters = frames
            .chain(answers)
            .filter(|(unit, _)| !self.is_agreeing(*unit));
        let mut times = Vec::from_iter(BTreeMap::from_iter(dissenters).into_values());
        times.sort_unstable();
        times
    }

    /// Returns the latest time that two frames' senders have reached, or the only one. A replay is
    /// earlier, and one unit that is ahead does not count. Senders with a receiver come first, and the flag is true for their time.
    pub fn find_shared_micros(&self, now: Monotonic) -> Option<(bool, i64)> {
        let frames = self.iter_frames(now, SAMPLE_LIFETIME);
        let mut times =
            Vec::from_iter(frames.map(|(_, micros, source)| (source == TimeSource::Gnss, micros)));
        times.sort_unstable();
        let (has_receiver, latest_micros) = times.pop()?;
        let second = times.pop().filter(|(other, _)| *other == has_receiver);
        Some(second.unwrap_or((has_receiver, latest_micros)))
    }

    /// Returns the median answer of the units nearest to a receiver, with the highest upper bound of
    /// those that share its time. The wall clock decides a tie, also with units that are further away.
    pub fn find_median_answer(
        &self,
        wall_micros: i64,
        is_counted: impl Fn(&Answer) -> bool,
    ) -> Option<Answer> {
        let answers = Vec::from_iter(self.answers.values().copied().filter(is_counted));
        let nearest = find_nearest_median(answers.clone(), wall_micros)?;
        let (agreeing, mut others): (Vec<_>, Vec<_>) = (answers.into_iter())
            .partition(|answer| is_same_time(answer.min_micros, nearest.min_micros));
        others.retain(|answer| supports(wall_micros, answer.min_micros, nearest.min_micros));
        match others.len() >= agreeing.len() {
            true => find_nearest_median(others, wall_micros),
            false => Some(nearest),
        }
    }

    pub fn iter_fixes(
        &self,
        now: Monotonic,
        lifetime: Duration,
    ) -> impl Iterator<Item = (UnitId, i64)> {
        std::iter::zip((0..).map(UnitId), &self.units)
            .filter(|(_, unit)| unit.is_fix_measured)
            .filter_map(move |(id, unit)| Some((id, get_micros(unit.fix, now, lifetime)?)))
    }

    fn get_unit(&mut self, unit: UnitId) -> &mut Unit {
        if self.units.len() <= unit.to_index() {
            self.units.resize(unit.to_index() + 1, Unit::default());
        }
        &mut self.units[unit.to_index()]
    }
}

fn find_nearest_median(mut answers: Vec<Answer>, wall_micros: i64) -> Option<Answer> {
    let hop_count = answers.iter().map(|answer| answer.hop_count).min()?;
    answers.retain(|answer| answer.hop_count == hop_count);
    answers.sort_unstable_by_key(|answer| answer.min_micros);
    let median = [answers.len() / 2, (answers.len() - 1) / 2].map(|index| answers[index]);
    let is_lower = supports(wall_micros, median[1].min_micros, median[0].min_micros);
    let median = median[usize::from(is_lower)];
    answers.retain(|answer| is_same_time(answer.min_micros, median.min_micros));
    Some(Answer {
        max_micros: answers.iter().map(|answer| answer.max_micros).max()?,
        ..median
    })
}

/// Returns whether a unit whose time arrives `lead_micros` ahead can share the node's.
pub(crate) fn is_near(lead_micros: i64) -> bool {
    (-MAX_TRANSIT_MICROS..=JUMP_LIMIT_MICROS).contains(&lead_micros)
}

pub(crate) fn is_same_time(first_micros: i64, second_micros: i64) -> bool {
    first_micros.abs_diff(second_micros) <= MAX_TRANSIT_MICROS as u64
}

/// Returns whether the wall clock is four times closer to `micros` than to `other_micros`.
pub(crate) fn supports(wall_micros: i64, micros: i64, other_micros: i64) -> bool {
    micros.abs_diff(wall_micros) < other_micros.abs_diff(wall_micros) / 4
}

fn get_micros(sample: Option<Sample>, now: Monotonic, lifetime: Duration) -> Option<i64> {
    Some(sample.filter(|sample| now - sample.at < lifetime)?.micros)
}

fn replace_sample(sample: &mut Option<Sample>, now: Monotonic, micros: i64) {
    if get_micros(*sample, now, REPLACEMENT_AGE) <= Some(micros) {
        *sample = Some(Sample { micros, at: now });
    }
}
