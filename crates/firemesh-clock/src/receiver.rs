//! The receiver's time, carried forward by the monotonic clock.
//!
//! An epoch can only arrive late, so the estimate follows the promptest epochs, which least
//! understates ages. It takes two epochs to advance it, and it falls back no faster than an
//! oscillator drifts. Any larger change is a step, which needs confirmation.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use firemesh_types::{Monotonic, TimeBase, UnixMs};

/// Far enough from `i64::MAX` that no sum of times in microseconds overflows.
pub(crate) const MAX_TIME_MS: UnixMs = 1 << 48;
/// A step beyond this is a jump. No source's delay or leap second explains it.
pub const JUMP_LIMIT_MICROS: i64 = 1_500_000;
/// Epochs of one steady source differ by at most this.
pub const JITTER_MICROS: i64 = 250_000;
/// A smaller error is tolerated in ages.
pub(super) const PRECISION_MICROS: i64 = 100_000;
/// A receiver that stays further than this from the carried time contradicts it.
pub(super) const CONFLICT_MICROS: i64 = 500_000;
const CONFLICT_DELAY: Duration = Duration::from_secs(2);
/// A step needs this many epochs, over `STEP_CONFIRMATION`.
const MIN_STEP_EPOCH_COUNT: usize = 3;
const STEP_CONFIRMATION: Duration = Duration::from_secs(5);
const OUTLIER_LIFETIME: Duration = Duration::from_secs(11);
const MAX_OUTLIER_COUNT: usize = 1024;
/// The monotonic clock gains at most elapsed time divided by this, which is 500 ppm.
const DRIFT_DIVISOR: i64 = 2000;
/// So that one late epoch after an outage does not count for all of it.
const MAX_DRIFT_INTERVAL: Duration = Duration::from_secs(1);
/// Smaller corrections are not worth a feed event.
const MIN_CORRECTION_MICROS: i64 = 1000;

/// Two epochs are live if the second's delay is shorter by at most their interval divided by this.
const PACE_DIVISOR: i64 = 4;
/// A first epoch is live if it is no later than this by the neighbours' time.
const MAX_FIRST_DELAY_MICROS: i64 = 50_000;

#[derive(Default)]
pub struct Receiver {
    offset_micros: Option<i64>,
    /// An epoch that was ahead of `offset_micros`, until a second one is.
    peak: Option<Sample>,
    /// The recent epochs that do not fit `offset_micros`, oldest first.
    outliers: VecDeque<Sample>,
    /// When the epochs began to be over `CONFLICT_MICROS` off.
    conflict_started_at: Option<Monotonic>,
    last_epoch_at: Monotonic,
    /// When an epoch last fitted `offset_micros`.
    measured_at: Monotonic,
    independent_base: Option<TimeBase>,
    /// The offsets at which a receiver that has stopped may return without a step.
    expected_range: Option<RangeInclusive<i64>>,
}

#[derive(Clone, Copy)]
struct Sample {
    offset_micros: i64,
    time_micros: i64,
    at: Monotonic,
}

impl Receiver {
    /// Returns GNSS time less monotonic time.
    pub fn get_offset_micros(&self) -> Option<i64> {
        self.offset_micros
    }

    /// Forgets the offset, so that the next epochs set it again.
    pub fn take_offset_micros(&mut self) -> Option<i64> {
        (self.peak, self.conflict_started_at) = (None, None);
        self.offset_micros.take()
    }

    pub fn set_expected_range(&mut self, range: Option<RangeInclusive<i64>>) {
        self.expected_range = range;
    }

    fn is_expected(&self, offset_micros: i64) -> bool {
        (self.expected_range.as_ref()).is_none_or(|range| range.contains(&offset_micros))
    }

    /// Returns since when only the monotonic clock has carried the time.
    pub fn get_measurement_instant(&self) -> Monotonic {
        self.measured_at
    }

    /// Returns whether the receiver's newest epochs contradict the carried time.
    pub fn has_conflict(&self, now: Monotonic) -> bool {
        let Some(last) = (self.outliers.back()).filter(|last| now - last.at < OUTLIER_LIFETIME)
        else {
            return false;
        };
        let Some(offset_micros) = self.offset_micros else {
            return !self.is_expected(last.offset_micros);
        };
        self.conflict_started_at.is_some_and(|started_at| {
            last.at - started_at >= CONFLICT_DELAY
                || last.offset_micros.abs_diff(offset_micros) > JUMP_LIMIT_MICROS as u64
        })
    }

    /// Spares the wait for a second epoch if the first is live according to `time_base`.
    pub fn set_independent_time(&mut self, time_base: Option<TimeBase>) {
        self.independent_base = time_base;
    }

    /// `allows_step` may refuse the offset that the receiver has confirmed in place of the carried
    /// one. Returns whether the clock has stepped.
    pub fn observe_epoch(
        &mut self,
        now: Monotonic,
        time_ms: UnixMs,
        allows_step: impl FnOnce(i64) -> bool,
    ) -> bool {
        if !(1..MAX_TIME_MS).contains(&time_ms) {
            return false;
        }
        let time_micros = time_ms * 1000;
        let sample = Sample {
            offset_micros: time_micros - now.micros as i64,
            time_micros,
            at: now,
        };
        let interval = now - std::mem::replace(&mut self.last_epoch_at, now);
        (self.outliers).retain(|other| now - other.at < OUTLIER_LIFETIME);
        let Some(offset_micros) = self.offset_micros else {
            match self.find_first_offset(sample) {
                Some(micros) if self.is_expected(micros) => self.set_offset(micros),
                Some(_) => return self.try_step(sample, allows_step),
                None => self.add_outlier(sample),
            }
            return false;
        };
        let lead_micros = sample.offset_micros.saturating_sub(offset_micros);
        if lead_micros.unsigned_abs() <= CONFLICT_MICROS as u64 {
            self.conflict_started_at = None;
        } else {
            self.conflict_started_at.get_or_insert(now);
        }
        if (-JUMP_LIMIT_MICROS..0).contains(&lead_micros) {
            let drift_micros = compute_drift_micros(interval);
            self.offset_micros = Some(offset_micros + lead_micros.max(-drift_micros));
        }
        if (-PRECISION_MICROS..=JITTER_MICROS).contains(&lead_micros) {
            self.measured_at = now;
            // A source whose delay varies has late epochs between its prompt ones.
            self.outliers.retain(|other| {
                (1..=JUMP_LIMIT_MICROS).contains(&other.offset_micros.saturating_sub(offset_micros))
            });
            if lead_micros > 0 {
                self.advance_offset(sample);
            }
            return false;
        }
        self.try_step(sample, allows_step)
    }

    fn try_step(&mut self, sample: Sample, allows_step: impl FnOnce(i64) -> bool) -> bool {
        self.add_outlier(sample);
        let Some(offset_micros) = self.find_step_offset(sample) else {
            return false;
        };
        let is_allowed = allows_step(offset_micros);
        if is_allowed {
            self.set_offset(offset_micros);
        }
        is_allowed
    }

    fn set_offset(&mut self, offset_micros: i64) {
        *self = Self {
            offset_micros: Some(offset_micros),
            last_epoch_at: self.last_epoch_at,
            measured_at: self.last_epoch_at,
            ..Self::default()
        };
    }

    fn add_outlier(&mut self, sample: Sample) {
        if self.outliers.len() == MAX_OUTLIER_COUNT {
            self.outliers.pop_front();
        }
        self.outliers.push_back(sample);
    }

    /// Takes an epoch that is ahead, and advances as far as two epochs agree.
    fn advance_offset(&mut self, sample: Sample) {
        let peak = self.peak.unwrap_or(sample);
        if peak.time_micros != sample.time_micros {
            let shared_micros = peak.offset_micros.min(sample.offset_micros);
            self.offset_micros = self.offset_micros.max(Some(shared_micros));
        }
        let is_peak_kept =
            peak.offset_micros > sample.offset_micros && sample.at - peak.at < OUTLIER_LIFETIME;
        self.peak = Some(if is_peak_kept { peak } else { sample });
    }

    fn find_first_offset(&self, sample: Sample) -> Option<i64> {
        let confirms_epoch = |base: TimeBase| {
            (-MAX_FIRST_DELAY_MICROS..=JITTER_MICROS)
                .contains(&sample.offset_micros.saturating_sub(base.offset_micros))
        };
        if self.independent_base.is_some_and(confirms_epoch) {
            return Some(sample.offset_micros);
        }
        let earlier = self.outliers.iter().rfind(|other| other.precedes(sample))?;
        Some(earlier.offset_micros.max(sample.offset_micros))
    }

    /// Returns the offset to step to, if the receiver has kept that of `sample` for long enough.
    /// A delay that keeps growing is no step.
    fn find_step_offset(&self, sample: Sample) -> Option<i64> {
        let earlier = self.outliers.iter().filter(|other| other.precedes(sample));
        if sample.at - earlier.clone().next()?.at + Duration::from_micros(PRECISION_MICROS as u64)
            < STEP_CONFIRMATION
            || earlier.count() + 1 < MIN_STEP_EPOCH_COUNT
        {
            return None;
        }
        let mut offsets = Vec::from_iter(self.outliers.iter().map(|other| other.offset_micros));
        offsets.retain(|other| other.abs_diff(sample.offset_micros) <= JITTER_MICROS as u64);
        offsets.sort_unstable();
        offsets.into_iter().nth_back(1)
    }
}

impl Sample {
    /// Returns whether `later` continues this epoch's time. Epochs that waited in a buffer do not,
    /// because they arrive faster than they were measured.
    fn precedes(&self, later: Self) -> bool {
        let interval_micros = later.time_micros - self.time_micros;
        interval_micros > 0
            && (-JITTER_MICROS..=JITTER_MICROS.min(interval_micros / PACE_DIVISOR))
                .contains(&later.offset_micros.saturating_sub(self.offset_micros))
    }
}

/// Returns how much the monotonic clock may have gained between two epochs.
pub(super) fn compute_drift_micros(interval: Duration) -> i64 {
    interval.min(MAX_DRIFT_INTERVAL).as_micros() as i64 / DRIFT_DIVISOR
}

/// Returns whether `time_base` is close enough to `offset_micros` to stay. Any forward correction
/// applies, so that no age is understated.
pub(super) fn is_current(time_base: TimeBase, offset_micros: i64) -> bool {
    (0..MIN_CORRECTION_MICROS).contains(&time_base.offset_micros.saturating_sub(offset_micros))
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: UnixMs = 1_800_000_000_000;

    fn at_ms(elapsed_ms: i64) -> Monotonic {
        Monotonic::from_micros(elapsed_ms as u64 * 1000)
    }

    /// Returns the clock's error after an epoch of `time_ms` that arrives at `arrival_ms`.
    fn add_epoch(clock: &mut Receiver, arrival_ms: i64, time_ms: i64) -> Option<i64> {
        clock.observe_epoch(at_ms(arrival_ms), START_MS + time_ms, |_| true);
        Some((clock.get_offset_micros()? - START_MS * 1000) / 1000)
    }

    fn start_clock() -> Receiver {
        let mut clock = Receiver::default();
        assert_eq!(add_epoch(&mut clock, 0, 0), None);
        assert_eq!(
            add_epoch(&mut clock, 100, 0),
            None,
            "a repeated epoch does not advance"
        );
        assert_eq!(add_epoch(&mut clock, 500, 500), Some(0));
        clock
    }

    #[test]
    fn epochs_queued_during_a_pause_do_not_move_time() {
        let mut clock = start_clock();
        for elapsed_ms in (1000..=30_000).step_by(500) {
            assert_eq!(add_epoch(&mut clock, 30_000, elapsed_ms), Some(0));
        }
    }

    #[test]
    fn epochs_queued_before_the_first_time_do_not_set_it() {
        for backlog_ms in [0, 500, 1000, 8000] {
            let mut clock = Receiver::default();
            for elapsed_ms in (10_000 - backlog_ms..=10_000).step_by(500) {
                assert_eq!(add_epoch(&mut clock, 10_400, elapsed_ms), None);
            }
            assert_eq!(add_epoch(&mut clock, 10_500, 10_500), None);
            assert_eq!(add_epoch(&mut clock, 11_000, 11_000), Some(0));
        }
    }

    #[test]
    fn an_independent_time_confirms_a_first_epoch_only_if_it_did_not_wait() {
        for (delay_ms, is_accepted) in [(0, true), (50, true), (51, false), (1400, false)] {
            let mut clock = Receiver::default();
            clock.set_independent_time(Some(TimeBase {
                offset_micros: START_MS * 1000,
            }));
            assert_eq!(add_epoch(&mut clock, delay_ms, 0).is_some(), is_accepted);
        }
    }

    #[test]
    fn a_step_is_adopted_only_after_confirmation() {
        for step_ms in [-3_600_000, -1000, 1000, 3_600_000] {
            let mut clock = start_clock();
            for elapsed_ms in (2000..7000).step_by(500) {
                let error_ms = add_epoch(&mut clock, elapsed_ms, elapsed_ms + step_ms).unwrap();
                assert!((-5..=0).contains(&error_ms), "{step_ms}: {error_ms}");
                assert_eq!(
                    clock.has_conflict(at_ms(elapsed_ms)),
                    step_ms.abs() > 1000 || elapsed_ms >= 4000
                );
            }
            assert_eq!(add_epoch(&mut clock, 7000, 7000 + step_ms), Some(step_ms));
            assert!(!clock.has_conflict(at_ms(7000)));
        }
    }

    #[test]
    fn the_epochs_of_a_jump_are_rejected_until_it_is_confirmed() {
        for jump_ms in [-3_600_000, 3_600_000] {
            let mut clock = start_clock();
            for elapsed_ms in (1000..=6000).step_by(500) {
                let (now, is_confirmed) = (at_ms(elapsed_ms), elapsed_ms == 6000);
                let has_stepped =
                    clock.observe_epoch(now, START_MS + elapsed_ms + jump_ms, |_| true);
                assert_eq!(has_stepped, is_confirmed);
                assert_eq!(clock.has_conflict(now), !is_confirmed);
                let expected_ms = START_MS + i64::from(is_confirmed) * jump_ms;
                assert_eq!(clock.get_offset_micros(), Some(expected_ms * 1000));
            }
        }
    }

    #[test]
    fn one_epoch_never_moves_time() {
        for error_ms in [40, 250, 1000, 1400, 2000] {
            let mut clock = start_clock();
            for elapsed_ms in (1000..30_000).step_by(200) {
                let time_ms = elapsed_ms + i64::from(elapsed_ms == 2000) * error_ms;
                assert_eq!(add_epoch(&mut clock, elapsed_ms, time_ms), Some(0));
            }
        }
        let mut clock = Receiver::default();
        assert_eq!(add_epoch(&mut clock, 0, 1000), None);
        assert_eq!(add_epoch(&mut clock, 2000, 2000), None);
        assert_eq!(add_epoch(&mut clock, 3000, 3000), Some(0));
    }

    #[test]
    fn a_conflict_ends_when_the_receiver_falls_silent() {
        let mut clock = start_clock();
        add_epoch(&mut clock, 1000, 61_000);
        assert!(!clock.has_conflict(at_ms(20_000)));
        assert_eq!(add_epoch(&mut clock, 20_000, 80_000), Some(0));
    }

    #[test]
    fn a_growing_delay_does_not_set_time_back() {
        let mut clock = start_clock();
        for time_ms in (1000..100_000).step_by(1000) {
            let error_ms = add_epoch(&mut clock, time_ms * 11 / 10, time_ms).unwrap();
            assert!((-10..=0).contains(&error_ms), "{error_ms}");
        }
    }

    #[test]
    fn time_follows_the_prompt_epochs_of_a_varying_source_and_a_drifting_oscillator() {
        for drift_ppm in [-200, 200] {
            let mut clock = Receiver::default();
            for index in 0..3000 {
                let drift_ms = index * drift_ppm / 1000;
                let delay_ms = if index < 4 || index % 2 == 0 { 700 } else { 0 };
                let error_ms =
                    add_epoch(&mut clock, index * 1000 + delay_ms + drift_ms, index * 1000);
                assert!(
                    index < 15 || (error_ms.unwrap() + drift_ms).abs() < 5,
                    "{index}"
                );
            }
        }
    }
}
