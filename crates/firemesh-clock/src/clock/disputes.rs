//! What the node does when its receiver or its neighbours contradict its time. Two intervals that do
//! not overlap cannot both be right. The wall clock at boot is one vote, and decides nothing alone.

use std::time::Duration;

use firemesh_types::{Monotonic, TimeBase, UnitId};

use super::Clock;
use crate::neighbours::{
    Answer, HOLDOVER_HOP_COUNT, MAX_TRANSIT_MICROS, RECENT, TimeSource, is_same_time, supports,
};
use crate::receiver::{CONFLICT_MICROS, JUMP_LIMIT_MICROS};

/// After its first time, the node waits this long for the answers that could outvote it.
const VOTING_PERIOD: Duration = Duration::from_secs(2);
/// Without the wall clock's support, no majority stops a node that more units have agreed with.
const MAX_MINORITY_COUNT: usize = 3;
/// A request draws too few answers to outvote more units.
const MAX_OUTVOTED_COUNT: usize = 16;
/// No frame waits this long for the air.
const MAX_QUEUE_DELAY_MICROS: i64 = 60_000_000;
/// A frame that is this late shows the drift of a node that has had no recent answer.
const MAX_HOLDOVER_DELAY_MICROS: i64 = 1_000_000;
/// A node that has lost its counter signs without a witness from this uptime on. It then repeats no slot
/// unless its time is further behind. A receiver that lacks the leap seconds errs by 18 s.
const WITNESS_TIMEOUT: Duration = Duration::from_secs(60);
/// Stale frames must arrive for this long, and no unit agree, to be a conflict.
const CONFLICT_DELAY: Duration = Duration::from_secs(3);
const CONFLICT_MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Disputes {
    is_outvoted: bool,
    /// Earlier boots have signed unknown slots, and no other unit has confirmed the time yet.
    awaits_witness: bool,
    /// Most units have a time that is too far from the node's for their frames to be taken.
    is_in_minority: bool,
    /// Frames have another time, which may be a replay's or the majority's.
    has_dissent: bool,
    /// The time has jumped back, and nothing has confirmed that yet.
    is_step_unconfirmed: bool,
    pub has_left_shared_time: bool,
    receiver_set_at: Option<Monotonic>,
    /// The first and the last recent frame that was too old to use.
    stale_span: Option<(Monotonic, Monotonic)>,
}

impl Clock {
    /// Returns whether the neighbours have another time, or have yet to witness the node's. It then signs
    /// nothing, since nobody would accept it, and the slots would be lost or may have been signed before.
    pub fn is_outvoted(&self) -> bool {
        self.disputes.is_outvoted || self.disputes.awaits_witness
    }

    /// Call it at boot if the node has signed before, and has lost the record of those slots.
    pub fn require_witness(&mut self) {
        self.disputes.awaits_witness = true;
    }

    /// Returns whether the time is outvoted, or may be by the end of the hop key check.
    pub fn is_time_doubted(&self, is_hop_key_unchecked: bool) -> bool {
        let is_supported = |base: TimeBase| is_same_time(base.offset_micros, self.wall_micros);
        self.is_outvoted()
            || is_hop_key_unchecked
                && self
                    .get_gnss_time_base()
                    .is_some_and(|base| !is_supported(base))
    }

    /// Returns false after a jump back that a spoofer of the receiver alone could have caused.
    pub fn is_time_confirmed(&self) -> bool {
        self.base.is_some() && !self.disputes.is_step_unconfirmed
    }

    pub fn has_agreement(&self) -> bool {
        self.neighbours.agreeing_count > 0
    }

    /// Returns whether the receiver or the neighbours contradict the node's time.
    pub fn has_conflict(&self, now: Monotonic) -> bool {
        self.receiver.has_conflict(now) || self.has_peer_conflict(now)
    }

    pub fn has_peer_conflict(&self, now: Monotonic) -> bool {
        let disputes = &self.disputes;
        let has_stale_frames = (disputes.stale_span).is_some_and(|(first, last)| {
            last - first >= CONFLICT_DELAY && now - last < CONFLICT_MEMORY
        });
        disputes.is_outvoted
            || disputes.is_in_minority
            || self.has_working_receiver()
                && self.neighbours.agreed_at.is_none()
                && (has_stale_frames || disputes.has_left_shared_time)
    }

    /// Returns how far the neighbours' time is ahead of the node's: 0 if they have just confirmed
    /// that, and `None` if they neither confirm nor outvote it.
    pub fn find_neighbour_lead_ms(&self, now: Monotonic) -> Option<i64> {
        let micros = self.base?.offset_micros;
        if self.disputes.is_outvoted || self.disputes.is_in_minority {
            let times = (self.neighbours).list_dissenting_micros(
                now,
                micros + JUMP_LIMIT_MICROS,
                |answer| answer.min_micros + JUMP_LIMIT_MICROS < micros,
                |answer| self.is_supported_dissent(now, answer),
            );
            return times
                .get(times.len() / 2)
                .map(|other| (other - micros) / 1000);
        }
        let is_confirmed = match self.has_working_receiver() {
            true => (self.neighbours.agreed_at).is_some_and(|at| now - at < VOTING_PERIOD),
            false => (self.answer).is_some_and(|answer| answer.hop_count < HOLDOVER_HOP_COUNT),
        };
        is_confirmed.then_some(0)
    }

    /// Returns whether only answers can tell if the node's time is the neighbours'.
    pub fn has_dissent(&self) -> bool {
        self.disputes.has_dissent || self.disputes.is_outvoted || self.disputes.is_in_minority
    }

    /// Takes a frame that is too old to use. Anyone can send one, so it only informs the operator, or prompts a challenge.
    pub fn observe_stale_frame(&mut self, now: Monotonic) {
        let span = (self.disputes.stale_span).filter(|(_, last)| now - *last < CONFLICT_MEMORY);
        self.disputes.stale_span = Some((span.map_or(now, |(first, _)| first), now));
    }

    /// Returns false if the stale frames of `unit` come from its clock, and not from a full channel.
    /// While other units are on time, a long wait for the air explains none.
    pub fn may_share_time(&self, now: Monotonic, unit: UnitId) -> bool {
        let max_delay_micros = match self.neighbours.agreed_at {
            Some(at) if now - at < VOTING_PERIOD => MAX_TRANSIT_MICROS,
            _ => MAX_QUEUE_DELAY_MICROS,
        };
        let times = (self.neighbours.find_frame_micros(unit)).zip(self.get_gnss_time_base());
        times.is_none_or(|(micros, base)| {
            (-max_delay_micros..=JUMP_LIMIT_MICROS).contains(&(micros - base.offset_micros))
        })
    }

    /// Returns the latest hop key that half of the answers with the node's time have reached, if
    /// those are most of the answers, and two at least.
    pub fn find_agreed_hop_key_epoch(&self) -> Option<u32> {
        let base = self.base?;
        let answers =
            (self.neighbours.iter_answers()).filter(|(_, answer)| answer.hop_key_epoch.is_some());
        let agreeing = (answers.clone().map(|(_, answer)| answer))
            .filter(|answer| is_same_time(answer.min_micros, base.offset_micros));
        let mut epochs = Vec::from_iter(agreeing.filter_map(|answer| answer.hop_key_epoch));
        epochs.sort_unstable();
        (epochs.len() >= 2 && 2 * epochs.len() > answers.count()).then(|| epochs[epochs.len() / 2])
    }

    /// Takes a time of the receiver of `unit`. An earlier one counts against the node only if `is_answer`.
    pub(super) fn judge_agreement(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        micros: i64,
        is_answer: bool,
    ) {
        if let Some(base) = self.get_gnss_time_base() {
            let lead_micros = micros - base.offset_micros;
            if is_answer || lead_micros >= -JUMP_LIMIT_MICROS {
                (self.neighbours).set_agreement(now, unit, lead_micros.abs() <= JUMP_LIMIT_MICROS);
            }
        }
    }

    /// Returns whether the node follows its receiver to `step_micros`.
    pub(super) fn allows_step(&self, now: Monotonic, step_micros: i64) -> bool {
        let Some(TimeBase { offset_micros }) = self.base else {
            return true;
        };
        let [disagreement_count, support_count] =
            (self.neighbours).count_step_votes(now, offset_micros, step_micros);
        let count_wall_clock =
            |micros, other| usize::from(supports(self.wall_micros, micros, other));
        // A source that has become prompter than the neighbours' would otherwise lose every fix.
        (0..=CONFLICT_MICROS).contains(&(step_micros - offset_micros))
            || disagreement_count == 0
            || 1 + support_count + count_wall_clock(step_micros, offset_micros)
                > disagreement_count + count_wall_clock(offset_micros, step_micros)
    }

    /// Call it with each new best estimate. `abandoned` is the one that it has jumped from.
    pub(super) fn judge_time(&mut self, now: Monotonic, abandoned: Option<TimeBase>) {
        let Some(micros) = self.base.map(|base| base.offset_micros) else {
            return;
        };
        if self.disputes.awaits_witness {
            self.disputes.awaits_witness = self.find_neighbour_lead_ms(now) != Some(0)
                && self.get_uptime(now) < WITNESS_TIMEOUT;
        }
        let is_confirmed = is_same_time(micros, self.wall_micros)
            || abandoned.is_some_and(|base| supports(self.wall_micros, micros, base.offset_micros))
            || (self.neighbours.iter_answers()).any(|(_, answer)| {
                // A unit without a receiver may have taken the time from this node's.
                (answer.hop_count == 0 || !self.has_working_receiver())
                    && is_same_time(answer.min_micros, micros)
            });
        self.disputes.is_step_unconfirmed |=
            abandoned.is_some_and(|base| base.offset_micros > micros);
        self.disputes.is_step_unconfirmed &= !is_confirmed;
        let Some(receiver_micros) = self.receiver.get_offset_micros() else {
            let max_delay_micros = match self.answer {
                Some(answer) if !answer.is_current(now) => MAX_HOLDOVER_DELAY_MICROS,
                _ => MAX_TRANSIT_MICROS,
            };
            // A receiver's answer would narrow an interval that drift has widened.
            let is_wide = self.answer.is_some_and(|answer| {
                !answer.is_current(now) && answer.compute_width_micros(now) > MAX_TRANSIT_MICROS
            });
            let has_dissent =
                (self.neighbours.iter_frames(now, RECENT)).any(|(_, other, source)| {
                    !(-max_delay_micros..=CONFLICT_MICROS).contains(&(other - micros))
                        || is_wide && source == TimeSource::Gnss
                });
            // Only broadcasts state a signed time, and a receiver may send none.
            let has_dissent = has_dissent
                || is_wide && self.neighbours.iter_fixes(now, RECENT).next().is_some()
                || (self.disputes.stale_span).is_some_and(|(_, last)| now - last < RECENT)
                    && (self.neighbours.iter_frames(now, RECENT))
                        .all(|(.., source)| source != TimeSource::Gnss);
            self.disputes.has_dissent = has_dissent;
            // The vote against a receiver that has stopped holds until an answer replaces its time.
            let is_vote_kept = has_dissent && self.get_current_answer(now).is_none();
            self.disputes.is_outvoted &= is_vote_kept;
            self.disputes.is_in_minority &= is_vote_kept;
            return;
        };
        let is_vote_open = now - *self.disputes.receiver_set_at.get_or_insert(now) < VOTING_PERIOD;
        let agreeing_count = self.neighbours.agreeing_count;
        // Returns the wall clock's vote for `other`, or `None` if no majority for `other` may stop the node.
        let weigh_wall_clock = |other: i64| {
            // A time that is behind may have been signed before, so the wall clock does not excuse it.
            let is_excused =
                supports(self.wall_micros, micros, other) && (agreeing_count > 0 || other < micros);
            match supports(self.wall_micros, other, micros) {
                true => Some(1),
                false => (agreeing_count <= MAX_MINORITY_COUNT && !is_excused).then_some(0),
            }
        };
        let is_majority = |is_earlier: &dyn Fn(&Answer) -> bool| {
            let max_micros = receiver_micros + JUMP_LIMIT_MICROS;
            let times =
                (self.neighbours).list_dissenting_micros(now, max_micros, is_earlier, |answer| {
                    self.is_supported_dissent(now, answer)
                });
            let wall_count = times
                .get(times.len() / 2)
                .and_then(|other| weigh_wall_clock(*other));
            // One unit stops the node only from signing slots that it may have signed before.
            (times.len() >= 2 || times.first() > Some(&micros))
                && wall_count.is_some_and(|count| times.len() + count > 1 + agreeing_count)
        };
        let has_dissent = agreeing_count <= MAX_OUTVOTED_COUNT
            && (self.neighbours.iter_frames(now, RECENT)).any(|(unit, other, source)| {
                source == TimeSource::Gnss
                    && other < micros - JUMP_LIMIT_MICROS
                    && !self.neighbours.is_agreeing(unit)
                    && weigh_wall_clock(other).is_some()
            });
        let is_outvoted = is_majority(&|answer| {
            answer.min_micros + answer.round_trip_micros + JUMP_LIMIT_MICROS < receiver_micros
        });
        self.disputes.is_in_minority =
            is_majority(&|answer| answer.min_micros + JUMP_LIMIT_MICROS < micros);
        self.disputes.is_outvoted = is_outvoted || has_dissent && is_vote_open;
        self.disputes.has_dissent = has_dissent;
    }
}
