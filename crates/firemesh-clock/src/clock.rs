//! The node's time. Its receiver's epoch is the lower bound, and the source's longest delay above
//! that the upper one. Neighbours move the best estimate between the two. A node without a working
//! receiver takes both bounds from their answers.

mod disputes;
mod holdover;

use std::time::Duration;

use firemesh_types::{Monotonic, Slot, TimeBase, TimeBound, TimeOrigin, UnitId, UnixMs};

use crate::age_offset::AgeStep;
use crate::neighbours::{
    Answer, DRIFT_DIVISOR, HOLDOVER_HOP_COUNT, MAX_TRANSIT_MICROS, Neighbours, TimeAnswer,
    TimeSource, is_near,
};
use crate::receiver::{
    JITTER_MICROS, JUMP_LIMIT_MICROS, MAX_TIME_MS, PRECISION_MICROS, Receiver,
    compute_drift_micros, is_current,
};
use crate::time_record::{HostClock, TimeRecord};

/// Without GNSS time for this long after boot, and with no neighbour's, the node uses its wall clock.
const WALL_CLOCK_DELAY: Duration = Duration::from_millis(2000);
/// Two forwarders send a digest within this.
const FIRST_VOTE_DELAY: Duration = Duration::from_millis(400);
/// How far the times of two boots may differ, through the delay of the position source and the part
/// of it that the earlier boot had corrected.
pub const BOOT_TIME_MARGIN: Duration = Duration::from_micros(400_000 + JUMP_LIMIT_MICROS as u64);
/// Frames that wait for the air look behind too. So a correction is given up only after this part of
/// the time for which it has held, within the two limits.
const RETRACTION_DIVISOR: u32 = 4;
const MIN_RETRACTION_DELAY: Duration = Duration::from_secs(2);
const MAX_RETRACTION_DELAY: Duration = Duration::from_secs(60);
/// The upper bound is rounded up to this, so that few epochs change it.
const BOUND_RESOLUTION_MICROS: i64 = 10_000;
/// A smaller change of the neighbours' time only reflects its truncation to milliseconds. A node that is
/// behind changes its hop key late, and so loses frames at both ends of each fallback window.
const MIN_ADVANCE_MICROS: i64 = 2000;
/// Frames that span this long were not all read from one backlog.
const MIN_LIVE_SPAN: Duration = Duration::from_secs(1);
/// Stands for an uncertainty that an answer cannot state. Clocks drift apart by this in 35 days.
const SATURATED_UNCERTAINTY_MS: i64 = 600_000;

/// One instant on all of a node's time scales.
#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    pub now: Monotonic,
    pub unix_ms: UnixMs,
    pub slot: Slot,
    /// Milliseconds since the start of `slot`.
    pub slot_elapsed_ms: i64,
}

impl Time {
    pub fn to_monotonic(&self, unix_ms: UnixMs) -> Monotonic {
        self.now + Duration::from_millis((unix_ms - self.unix_ms).max(0) as u64)
    }
}

/// What the node knows of the time when it starts.
pub struct ClockBoot {
    pub own_unit: UnitId,
    pub slot_ms: u32,
    pub now: Monotonic,
    pub wall_clock_ms: UnixMs,
    /// The time of the newest stored update. A wall clock that is behind it is certainly wrong.
    pub history_ms: UnixMs,
    pub time_record: Option<TimeRecord>,
}

/// The node's first time from a receiver or a neighbour, or a jump of it.
#[derive(Clone, Copy, Debug)]
pub struct TimeChange {
    pub now_ms: UnixMs,
    /// The length of a jump. It is `None` for the first time.
    pub step_ms: Option<i64>,
    /// It is true also if the first time is before the wall clock's, which the node has used.
    pub has_stepped_back: bool,
    pub age_step: Option<AgeStep>,
}

pub struct Clock {
    own_unit: UnitId,
    slot_ms: u32,
    started_at: Monotonic,
    /// The wall clock at boot, less the monotonic clock.
    wall_micros: i64,
    fallback_base: TimeBase,
    host_clock: Option<HostClock>,
    /// The last boot's, until this one has a time.
    previous_record: Option<TimeRecord>,
    receiver: Receiver,
    /// The receiver has given the time since the boot.
    has_gnss_time: bool,
    /// When the last epoch with a fix arrived, or else the first epoch.
    fix_read_at: Option<Monotonic>,
    max_delay_micros: i64,
    neighbours: Neighbours,
    /// The best estimate, once a receiver or a neighbour has given the time.
    base: Option<TimeBase>,
    /// The best estimate before the last jump, and when that was.
    abandoned: Option<(TimeBase, Monotonic)>,
    polled_at: Monotonic,
    /// Since when the node has had any time, without which it reads no frame.
    timed_at: Monotonic,
    /// The neighbours' time, while it is ahead of the receiver's. It outlasts them, as the delay does.
    correction_micros: Option<i64>,
    /// Since when most neighbours have been behind `correction_micros`.
    behind_since: Option<Monotonic>,
    /// For how long most neighbours have supported it.
    support_duration: Duration,
    /// The answer that gives the bounds of a node without a working receiver.
    answer: Option<Answer>,
    has_new_answer: bool,
    /// When the first frame and the last one with a time arrived.
    frame_span: Option<(Monotonic, Monotonic)>,
    updated_at: Monotonic,
    disputes: disputes::Disputes,
}

impl Clock {
    pub fn new(boot: ClockBoot) -> Self {
        Self {
            own_unit: boot.own_unit,
            slot_ms: boot.slot_ms,
            started_at: boot.now,
            wall_micros: to_offset_micros(boot.now, boot.wall_clock_ms),
            fallback_base: TimeBase {
                offset_micros: to_offset_micros(boot.now, boot.wall_clock_ms.max(boot.history_ms)),
            },
            host_clock: None,
            previous_record: boot.time_record,
            receiver: Receiver::default(),
            has_gnss_time: false,
            fix_read_at: None,
            max_delay_micros: JUMP_LIMIT_MICROS,
            neighbours: Neighbours::default(),
            base: None,
            abandoned: None,
            polled_at: boot.now,
            timed_at: boot.now + WALL_CLOCK_DELAY,
            correction_micros: None,
            behind_since: None,
            support_duration: Duration::ZERO,
            answer: None,
            has_new_answer: false,
            frame_span: None,
            updated_at: boot.now,
            disputes: Default::default(),
        }
    }

    /// Takes the longest delay of the source. `None` allows for a slow serial line.
    pub fn set_max_delay(&mut self, max_delay: Option<Duration>) {
        self.max_delay_micros =
            max_delay.map_or(JUMP_LIMIT_MICROS, |delay| delay.as_micros() as i64);
    }

    /// `monotonic_id` is equal for two processes only if they have the same monotonic clock.
    pub fn set_host_clock(&mut self, now: Monotonic, monotonic_id: [u8; 16], wall_ms: UnixMs) {
        let offset_micros = to_offset_micros(now, wall_ms);
        self.host_clock = Some(HostClock {
            monotonic_id,
            wall_base: TimeBase { offset_micros },
        });
    }

    /// Returns the best estimate. That is `None` for a moment after boot, and then the wall clock
    /// until a receiver or a neighbour has given the time.
    pub fn get_time(&self, now: Monotonic) -> Option<Time> {
        let unix_ms = self.get_time_base(now)?.to_unix_ms(now).max(0);
        let slot = firemesh_types::to_slot(unix_ms, self.slot_ms);
        Some(Time {
            now,
            unix_ms,
            slot,
            slot_elapsed_ms: unix_ms - firemesh_types::to_start_ms(slot, self.slot_ms),
        })
    }

    pub fn get_time_base(&self, now: Monotonic) -> Option<TimeBase> {
        (self.base).or((now >= self.get_fallback_instant()).then_some(self.fallback_base))
    }

    pub fn get_gnss_time_base(&self) -> Option<TimeBase> {
        self.base.filter(|_| self.has_working_receiver())
    }

    /// Returns the best estimate and the upper bound. Without a receiver or an answer there is no
    /// upper bound, and so no age.
    pub fn get_interval(&self, now: Monotonic) -> Option<(TimeBase, TimeBound)> {
        let (max_micros, measured_at, origin) = match self.receiver.get_offset_micros() {
            Some(micros) => {
                let at = self.receiver.get_measurement_instant();
                (micros + self.max_delay_micros, at, TimeOrigin::Receiver)
            }
            None => {
                let answer = self.answer?;
                let origin = match self.has_gnss_time && answer.hop_count == HOLDOVER_HOP_COUNT {
                    true => TimeOrigin::Receiver,
                    false => TimeOrigin::Neighbours,
                };
                (answer.max_micros, answer.at, origin)
            }
        };
        let max_micros = max_micros + (now - measured_at).as_micros() as i64 / DRIFT_DIVISOR;
        let step_count = max_micros.div_euclid(BOUND_RESOLUTION_MICROS) + 1;
        let offset_micros = step_count * BOUND_RESOLUTION_MICROS;
        let max_base = TimeBase { offset_micros };
        Some((self.base?, TimeBound { max_base, origin }))
    }

    /// Returns the time that the median answer shows to have come, at a node without a receiver. No
    /// frame moves it.
    pub fn get_answered_base(&self) -> Option<TimeBase> {
        let offset_micros = self.answer.filter(|_| !self.has_gnss_time())?.min_micros;
        Some(TimeBase { offset_micros })
    }

    /// Returns the latest of the answers' time, the wall clock and the history, once there is an answer.
    pub fn get_latest_known_ms(&self, now: Monotonic) -> Option<UnixMs> {
        let base = self.get_answered_base().and(self.base)?;
        Some(base.to_unix_ms(now).max(self.fallback_base.to_unix_ms(now)))
    }

    /// Returns the last slot that a unit with the node's time may have reached at `time`.
    pub fn get_max_peer_slot(&self, time: Time) -> Slot {
        let max_ms = time.unix_ms + JUMP_LIMIT_MICROS / 1000;
        firemesh_types::to_slot(max_ms, self.slot_ms).max(time.slot + 1)
    }

    /// Returns the first slot that no earlier boot can have shown, once the node has the mesh's time.
    pub fn get_first_new_slot(&self) -> Option<Slot> {
        let boot = self.base.and(self.get_time(self.started_at))?;
        Some(self.get_max_peer_slot(boot) + 1)
    }

    /// Returns by how much the receiver of `unit` is measurably ahead of the best estimate. Either
    /// may be right, so the unit's ages count from its own time.
    pub fn get_lead_ms(&self, now: Monotonic, unit: UnitId) -> i64 {
        (self
            .neighbours
            .find_receiver_micros(now, unit)
            .zip(self.base))
        .map(|(micros, base)| (micros - base.offset_micros).min(JUMP_LIMIT_MICROS))
        .filter(|lead_micros| *lead_micros > PRECISION_MICROS)
        .map_or(0, |lead_micros| lead_micros / 1000)
    }

    /// Returns when `get_time` has a result at the latest.
    pub fn get_fallback_instant(&self) -> Monotonic {
        self.started_at + WALL_CLOCK_DELAY
    }

    pub fn get_wall_clock_ms(&self, now: Monotonic) -> UnixMs {
        let offset_micros = self.wall_micros;
        TimeBase { offset_micros }.to_unix_ms(now)
    }

    pub fn get_uptime(&self, now: Monotonic) -> Duration {
        now - self.started_at
    }

    /// Returns whether the neighbours' frames have had the time to outvote the node's first time.
    pub fn has_listened(&self, now: Monotonic) -> bool {
        now >= self.timed_at + FIRST_VOTE_DELAY
    }

    /// Returns whether the receiver has given the time since the boot, although it may have stopped.
    pub fn has_gnss_time(&self) -> bool {
        self.has_gnss_time
    }

    pub fn has_working_receiver(&self) -> bool {
        self.receiver.get_offset_micros().is_some()
    }

    pub fn get_time_source(&self) -> TimeSource {
        match self.base {
            None => TimeSource::WallClock,
            Some(_) if self.has_working_receiver() => TimeSource::Gnss,
            Some(_) => TimeSource::Neighbours,
        }
    }

    /// Returns the source that the node's frames name.
    pub fn get_advertised_time_source(&self, now: Monotonic) -> TimeSource {
        let correction = self
            .correction_micros
            .zip(self.receiver.get_offset_micros());
        if self.receiver.has_conflict(now) {
            TimeSource::Disputed
        } else if correction.is_some_and(|(micros, own)| micros > own + PRECISION_MICROS) {
            TimeSource::Neighbours
        } else {
            self.get_time_source()
        }
    }

    /// Returns the node's answer to a nonce, on any link.
    pub fn build_answer(&self, now: Monotonic, hop_key_epoch: u32) -> Option<TimeAnswer> {
        let (base, bound) = self.get_interval(now)?;
        // After a suspend, a challenge can precede the first `update`.
        let is_measured =
            now - self.receiver.get_measurement_instant() < holdover::RECEIVER_TIMEOUT;
        let hop_count = match self.has_working_receiver() && is_measured {
            true => self.receiver.has_conflict(now).into(),
            false => (self.get_current_answer(now))
                .map_or(HOLDOVER_HOP_COUNT, |answer| answer.hop_count + 1),
        };
        Some(TimeAnswer {
            time_ms: base.to_unix_ms(now),
            uncertainty_ms: (bound.compute_uncertainty_ms(base).try_into()).unwrap_or(u16::MAX),
            hop_count,
            hop_key_epoch,
        })
    }

    /// Returns what a later boot needs to measure a jump. The caller adds the offsets.
    pub fn build_record(&self, now: Monotonic) -> Option<TimeRecord> {
        Some(TimeRecord::new(self.host_clock?, self.base?, now))
    }

    /// Takes the receiver's epoch of `epoch_ms`, which the driver read at `read_at`.
    pub fn observe_epoch(&mut self, read_at: Monotonic, epoch_ms: UnixMs) {
        self.fix_read_at = Some(read_at);
        self.add_epoch(read_at, epoch_ms);
    }

    /// Takes an epoch without a fix. The receiver's own oscillator has carried its time since the last.
    pub fn observe_epoch_without_fix(&mut self, read_at: Monotonic, epoch_ms: UnixMs) {
        if read_at - *self.fix_read_at.get_or_insert(read_at) < holdover::RECEIVER_TIMEOUT {
            self.add_epoch(read_at, epoch_ms);
        }
    }

    fn add_epoch(&mut self, read_at: Monotonic, epoch_ms: UnixMs) {
        self.expire_measurements(read_at);
        (self.receiver).set_expected_range(self.compute_expected_range(read_at));
        let mut receiver = std::mem::take(&mut self.receiver);
        let is_live = (self.frame_span).is_some_and(|(first, last)| last - first >= MIN_LIVE_SPAN);
        receiver.set_independent_time(self.base.filter(|_| is_live));
        let allows_step = |step_micros| self.allows_step(read_at, step_micros);
        let has_stepped = receiver.observe_epoch(read_at, epoch_ms, allows_step);
        let is_far = |(micros, base): (i64, TimeBase)| {
            micros.abs_diff(base.offset_micros) > 2 * JITTER_MICROS as u64
        };
        if has_stepped
            && receiver
                .get_offset_micros()
                .zip(self.base)
                .is_some_and(is_far)
        {
            self.disputes.has_left_shared_time |= self.neighbours.agreed_at.is_some();
            (self.neighbours, self.correction_micros) = Default::default();
        }
        self.receiver = receiver;
        self.has_gnss_time |= self.has_working_receiver();
    }

    /// Takes the time in a frame that `unit` has signed. Returns whether `update` is due.
    pub fn observe_frame(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        time_ms: UnixMs,
        source: TimeSource,
    ) -> bool {
        let micros = to_offset_micros(now, time_ms);
        let lead_micros = (self.base).map_or(i64::MAX, |base| micros - base.offset_micros);
        let is_replay = self.neighbours.is_agreeing(unit) && lead_micros < -MAX_TRANSIT_MICROS;
        if unit == self.own_unit || source == TimeSource::WallClock || is_replay {
            return false;
        }
        self.frame_span.get_or_insert((now, now)).1 = now;
        self.neighbours.add_frame(now, unit, micros, source);
        if source == TimeSource::Gnss {
            self.judge_agreement(now, unit, micros, false);
        }
        lead_micros > PRECISION_MICROS
    }

    /// Takes the time of the current fix in a verified run that has come over the air. It is a vote
    /// only if `is_measured`, since a configured position has the time that its unit took from others.
    pub fn observe_fix(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        time_ms: UnixMs,
        is_measured: bool,
    ) {
        let micros = to_offset_micros(now, time_ms);
        if unit != self.own_unit
            && self
                .base
                .is_some_and(|base| is_near(micros - base.offset_micros))
        {
            self.neighbours.add_fix(now, unit, micros, is_measured);
            if is_measured {
                self.judge_agreement(now, unit, micros, false);
            }
        }
    }

    /// Takes the authentic answer of `unit` to a nonce that the node has sent `round_trip` ago, on the
    /// radio. The first answers need not be the majority's, so pass those to one nonce together.
    pub fn observe_answer(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        answer: TimeAnswer,
        round_trip: Duration,
    ) {
        self.add_answer(now, unit, answer, round_trip, Some(answer.hop_key_epoch));
    }

    /// Takes the time of a peer on the backhaul, which the link's asymmetry may shift by `error`.
    pub fn observe_remote_answer(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        mut answer: TimeAnswer,
        error: Duration,
    ) {
        let Some(base) = self.get_gnss_time_base() else {
            return self.add_answer(now, unit, answer, error, None);
        };
        // Only the part of a difference that the link cannot explain counts against the receiver.
        let (own_ms, error_ms) = (base.to_unix_ms(now), error.as_millis() as i64);
        let lead_ms = answer.time_ms.saturating_sub(own_ms);
        let lead_ms = lead_ms - lead_ms.clamp(-error_ms, error_ms);
        answer.time_ms = own_ms.saturating_add(lead_ms);
        if answer.hop_count < HOLDOVER_HOP_COUNT
            && lead_ms.unsigned_abs() > JUMP_LIMIT_MICROS as u64 / 1000
        {
            self.observe_stale_frame(now);
        }
        self.add_answer(now, unit, answer, Duration::ZERO, None);
    }

    fn add_answer(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        answer: TimeAnswer,
        round_trip: Duration,
        hop_key_epoch: Option<u32>,
    ) {
        if unit == self.own_unit || answer.hop_count > HOLDOVER_HOP_COUNT {
            return;
        }
        let min_micros = to_offset_micros(now, answer.time_ms);
        // The times are truncated to milliseconds.
        let round_trip_micros = round_trip.as_micros() as i64 + 2000;
        let uncertainty_ms = match answer.uncertainty_ms {
            u16::MAX => SATURATED_UNCERTAINTY_MS,
            uncertainty_ms => uncertainty_ms.into(),
        };
        let answer = Answer {
            min_micros,
            round_trip_micros,
            max_micros: min_micros + round_trip_micros + uncertainty_ms * 1000,
            hop_count: answer.hop_count,
            hop_key_epoch,
            at: now,
        };
        self.neighbours.add_answer(unit, answer);
        self.has_new_answer = true;
        if answer.hop_count == 0 {
            self.judge_agreement(now, unit, min_micros, true);
        }
    }

    pub fn prefetch_unit(&self, unit: UnitId) {
        self.neighbours.prefetch_unit(unit);
    }

    /// Applies what the node has observed. Call it after each epoch, and at least once in each slot.
    pub fn update(&mut self, now: Monotonic) -> Option<TimeChange> {
        self.neighbours.remove_expired(now);
        self.expire_measurements(now);
        let micros = match self.receiver.get_offset_micros() {
            Some(receiver_micros) => self.correct_delay(now, receiver_micros),
            None => self.follow_neighbours(now)?,
        };
        let used_base = self.get_time_base(now);
        let previous = self.base;
        if previous.is_none()
            || self.has_working_receiver()
            || self.get_current_answer(now).is_some()
        {
            self.timed_at = self.timed_at.min(now);
        }
        if !previous.is_some_and(|base| is_current(base, micros)) {
            self.base = Some(TimeBase {
                offset_micros: micros,
            });
        }
        let step_micros = used_base.map_or(0, |base| micros - base.offset_micros);
        let has_jumped = step_micros.abs() > JUMP_LIMIT_MICROS;
        let abandoned = previous.filter(|_| has_jumped);
        self.abandoned = abandoned.map(|base| (base, now)).or(self.abandoned);
        self.judge_time(now, abandoned);
        let age_step = match previous {
            Some(_) if !has_jumped => return None,
            Some(_) => Some(AgeStep {
                back_ms: -step_micros.div_euclid(1000),
                is_from_wall_clock: false,
            }),
            None => self.measure_boot_step(now, micros),
        };
        Some(TimeChange {
            now_ms: self.base?.to_unix_ms(now).max(0),
            step_ms: previous.map(|_| step_micros / 1000),
            has_stepped_back: has_jumped && step_micros < 0,
            age_step,
        })
    }

    /// Returns the best estimate: the receiver's time, or that of most neighbours while it is later.
    fn correct_delay(&mut self, now: Monotonic, receiver_micros: i64) -> i64 {
        let interval = now - std::mem::replace(&mut self.updated_at, now);
        let held = (self.correction_micros).map(|micros| micros - compute_drift_micros(interval));
        let majority = (self.neighbours).find_majority_micros(
            now,
            receiver_micros,
            self.compute_min_wall_micros(now),
        );
        let is_behind = (majority.zip(held))
            .is_some_and(|(majority, held)| majority.max(receiver_micros) < held - JITTER_MICROS);
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        let delay = (self.support_duration / RETRACTION_DIVISOR)
            .clamp(MIN_RETRACTION_DELAY, MAX_RETRACTION_DELAY);
        let held = held.filter(|_| self.behind_since.is_none_or(|at| now - at < delay));
        if held.is_none() {
            self.support_duration = Duration::ZERO;
        } else if majority.is_some() && !is_behind {
            self.support_duration += interval;
        }
        self.correction_micros = held
            .max(majority.filter(|micros| *micros > receiver_micros + PRECISION_MICROS))
            .filter(|micros| *micros > receiver_micros);
        (self.correction_micros.unwrap_or(receiver_micros)).min(receiver_micros + JUMP_LIMIT_MICROS)
    }

    /// Returns the best estimate without a working receiver. Frames can be replays, so they only
    /// advance it, and not beyond the answers' bound.
    fn follow_neighbours(&mut self, now: Monotonic) -> Option<i64> {
        let held = self.base.map(|base| base.offset_micros);
        let new_answer = std::mem::take(&mut self.has_new_answer)
            .then(|| self.select_answer(now))
            .flatten();
        self.answer = new_answer.or(self.answer);
        let is_possible = |(has_receiver, micros): &(bool, i64)| {
            // A sender without a receiver may follow this node, and both would then follow the faster clock.
            let is_confirmed = |answer: Answer| {
                *micros <= answer.min_micros + answer.round_trip_micros + PRECISION_MICROS
            };
            (self.answer).is_none_or(|answer| {
                *micros <= answer.compute_max_micros(now) && (*has_receiver || is_confirmed(answer))
            })
        };
        let heard = (self.neighbours.find_shared_micros(now).filter(is_possible))
            .map(|(_, micros)| micros)
            .max(self.answer.map(|answer| answer.min_micros))?;
        let is_kept = |held: &i64| {
            let is_too_late = |answer: Answer| {
                *held > heard.max(answer.min_micros + answer.round_trip_micros) + PRECISION_MICROS
            };
            heard <= *held + MIN_ADVANCE_MICROS && !new_answer.is_some_and(is_too_late)
        };
        Some(held.filter(is_kept).unwrap_or(heard))
    }

    fn measure_boot_step(&mut self, now: Monotonic, micros: i64) -> Option<AgeStep> {
        let (record, host_clock) = self.previous_record.take().zip(self.host_clock)?;
        let previous = record.translate_base(host_clock);
        let elapsed_ms = previous.to_unix_ms(now).abs_diff(record.time_ms);
        let margin_ms = BOOT_TIME_MARGIN.as_millis() as u64 + elapsed_ms / DRIFT_DIVISOR as u64;
        let back_ms = -micros
            .saturating_sub(previous.offset_micros)
            .div_euclid(1000);
        (back_ms.unsigned_abs() > margin_ms).then_some(AgeStep {
            back_ms,
            is_from_wall_clock: record.host_clock.monotonic_id != host_clock.monotonic_id,
        })
    }
}

/// Clamps `time_ms`, so that no difference of two offsets overflows.
fn to_offset_micros(now: Monotonic, time_ms: UnixMs) -> i64 {
    time_ms.clamp(0, MAX_TIME_MS) * 1000 - now.micros as i64
}
