//! The node's time while no receiver measures it: which answers count, and what a receiver that stops
//! leaves behind.

use std::ops::RangeInclusive;
use std::time::Duration;

use firemesh_types::Monotonic;

use super::{Clock, WALL_CLOCK_DELAY};
use crate::neighbours::{
    ANSWER_LIFETIME, Answer, DRIFT_DIVISOR, HOLDOVER_HOP_COUNT, is_same_time, supports,
};
use crate::receiver::{JITTER_MICROS, JUMP_LIMIT_MICROS};

/// The monotonic clock drifts by at most 60 ms in this time, which ages tolerate.
pub(super) const RECEIVER_TIMEOUT: Duration = Duration::from_secs(600);

impl Clock {
    /// Turns the last measurement of a receiver that has stopped into an answer, which ages like any.
    pub(super) fn expire_measurements(&mut self, now: Monotonic) {
        // After a suspend, the receiver and the neighbours get the time to correct the drift.
        if now - self.polled_at >= RECEIVER_TIMEOUT {
            self.timed_at = now + WALL_CLOCK_DELAY;
        }
        self.polled_at = self.polled_at.max(now);
        let at = self.receiver.get_measurement_instant();
        if now - at >= RECEIVER_TIMEOUT
            && let Some(micros) = self.receiver.take_offset_micros()
        {
            self.answer = Some(Answer {
                min_micros: self.base.map_or(micros, |base| base.offset_micros),
                round_trip_micros: 0,
                max_micros: micros + self.max_delay_micros,
                hop_count: HOLDOVER_HOP_COUNT,
                hop_key_epoch: None,
                at,
            });
            self.correction_micros = None;
            self.neighbours.clear_agreements();
        }
    }

    /// Returns the wall clock at boot, less what the monotonic clock that carries it may have gained.
    pub(super) fn compute_min_wall_micros(&self, now: Monotonic) -> i64 {
        let uptime_micros = self.get_uptime(now).as_micros() as i64;
        let tolerated_micros = RECEIVER_TIMEOUT.as_micros() as i64;
        self.wall_micros - (uptime_micros - tolerated_micros).max(0) / DRIFT_DIVISOR
    }

    /// Returns the offsets that drift and delay explain for a receiver that returns. Any other is a step.
    pub(super) fn compute_expected_range(&self, now: Monotonic) -> Option<RangeInclusive<i64>> {
        self.compute_drift_range(now).filter(|_| self.has_gnss_time)
    }

    /// Returns the offsets that drift and delay explain for any receiver.
    fn compute_drift_range(&self, now: Monotonic) -> Option<RangeInclusive<i64>> {
        let (base, bound) = self.get_interval(now)?;
        let max_micros = bound.max_base.offset_micros.max(base.offset_micros);
        Some(2 * base.offset_micros - max_micros - JUMP_LIMIT_MICROS..=max_micros)
    }

    /// Returns the held answer, while it links the node to a working receiver.
    pub(super) fn get_current_answer(&self, now: Monotonic) -> Option<Answer> {
        self.answer.filter(|answer| answer.is_current(now))
    }

    /// Returns whether a relayed `answer` has another time. Nodes that follow this one have its time,
    /// or the one that it has just left.
    fn is_dissent(&self, now: Monotonic, answer: &Answer) -> bool {
        let is_abandoned = self.abandoned.is_some_and(|(base, at)| {
            now - at < 2 * ANSWER_LIFETIME && is_same_time(answer.min_micros, base.offset_micros)
        });
        answer.hop_count < HOLDOVER_HOP_COUNT
            && !is_abandoned
            && (self.base).is_some_and(|base| !is_same_time(answer.min_micros, base.offset_micros))
    }

    /// Returns whether a relayed `answer` has another time, which the wall clock supports.
    pub(super) fn is_supported_dissent(&self, now: Monotonic, answer: &Answer) -> bool {
        self.is_dissent(now, answer)
            && (self.base).is_some_and(|base| {
                supports(self.wall_micros, answer.min_micros, base.offset_micros)
            })
    }

    /// Returns whether a holdover, the node's or a neighbour's, and the wall clock both contradict `answer`
    /// by more than drift explains, and fewer than two working receivers have its time.
    fn is_answer_outvoted(&self, now: Monotonic, answer: &Answer) -> bool {
        let Some((base, range)) = self.base.zip(self.compute_drift_range(now)) else {
            return false;
        };
        let is_holdover = |other: Answer| {
            other.hop_count == HOLDOVER_HOP_COUNT
                && is_same_time(other.min_micros, base.offset_micros)
        };
        let has_holdover_vote = self.has_gnss_time && self.answer.is_some_and(is_holdover)
            || self.get_current_answer(now).is_none()
                && (self.neighbours.iter_answers()).any(|(_, other)| is_holdover(other));
        let nearest_micros = answer.min_micros.clamp(*range.start(), *range.end());
        let receivers = self.neighbours.iter_answers().filter(|(_, other)| {
            other.hop_count == 0 && is_same_time(other.min_micros, answer.min_micros)
        });
        has_holdover_vote
            && !is_same_time(answer.min_micros, nearest_micros)
            && supports(self.wall_micros, base.offset_micros, answer.min_micros)
            && receivers.count() < 2
    }

    /// Returns the answer that replaces the held one. One from a unit that is further from a receiver
    /// than this node may derive from the node's own.
    pub(super) fn select_answer(&self, now: Monotonic) -> Option<Answer> {
        let current = self.get_current_answer(now);
        let max_hop_count = current.map_or(HOLDOVER_HOP_COUNT - 1, |held| held.hop_count);
        let is_independent = |answer: &Answer| {
            (answer.hop_count <= max_hop_count || self.is_supported_dissent(now, answer))
                && !self.is_answer_outvoted(now, answer)
        };
        match self
            .neighbours
            .find_median_answer(self.wall_micros, is_independent)
        {
            None if current.is_none() => self.merge_holdover_answers(now),
            // Only further units answer. A median with another time does not derive from this node.
            None => (self.neighbours)
                .find_median_answer(self.wall_micros, |_| true)
                .filter(|median| self.is_dissent(now, median)),
            answer => answer,
        }
    }

    /// Keeps a group without any working receiver on one time. The narrowest intervals have the newest
    /// measurements.
    fn merge_holdover_answers(&self, now: Monotonic) -> Option<Answer> {
        let answers = self.neighbours.iter_answers().map(|(_, answer)| answer);
        let min_width = (answers
            .clone()
            .map(|answer| answer.compute_width_micros(now)))
        .min()?;
        let is_narrow = |answer: &Answer| answer.compute_width_micros(now) <= 2 * min_width;
        let Some((held, base)) = self.answer.zip(self.base) else {
            return (self.neighbours).find_median_answer(self.wall_micros, is_narrow);
        };
        let own = Answer {
            min_micros: base.offset_micros,
            ..held
        };
        // A median would let two halves of a chain drift apart.
        (answers.filter(is_narrow))
            .filter_map(|other| self.merge_answers(now, own, other))
            .max_by_key(|merged| merged.min_micros.abs_diff(own.min_micros))
    }

    /// The upper bound grows only by drift, so no loop of answers widens it.
    fn merge_answers(&self, now: Monotonic, own: Answer, other: Answer) -> Option<Answer> {
        let [width, other_width] = [own, other].map(|answer| answer.compute_width_micros(now));
        let (micros, other_micros) = (own.min_micros, other.min_micros);
        let distance_micros = (other_micros - micros).abs();
        if distance_micros > width + other_width + JUMP_LIMIT_MICROS {
            let is_preferred = supports(self.wall_micros, other_micros, micros)
                || other_width < width && !supports(self.wall_micros, micros, other_micros);
            return is_preferred.then_some(other);
        }
        let min_micros = match distance_micros {
            _ if other_width > 2 * width + JITTER_MICROS => return None,
            _ if width > 2 * other_width => other_micros,
            ..=JITTER_MICROS => micros,
            // Both ends of a link may move at once.
            _ => micros.midpoint(other_micros),
        };
        let tightest = std::cmp::min_by_key(own, other, |answer| answer.compute_max_micros(now));
        Some(Answer {
            min_micros: min_micros.min(tightest.compute_max_micros(now)),
            round_trip_micros: 0,
            hop_count: HOLDOVER_HOP_COUNT,
            ..tightest
        })
    }
}
