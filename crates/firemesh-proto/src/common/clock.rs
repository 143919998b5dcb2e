//! GNSS time, carried forward by the monotonic clock.

use std::time::Duration;

use firemesh_types::{Monotonic, TimeBase, UnixMs};

/// An epoch further than this from the carried time is a jump, and is ignored.
pub(super) const JUMP_LIMIT_MICROS: i64 = 1_500_000;
/// A jump that the receiver keeps reporting for this long replaces the carried time.
const JUMP_CONFIRMATION: Duration = Duration::from_secs(5);
/// Offsets are forgotten after one to two windows, which follows the oscillator's drift.
const WINDOW: Duration = Duration::from_secs(10);
const MIN_WINDOW_EPOCH_COUNT: u32 = 5;
/// Smaller corrections are not worth a feed event.
const MIN_CORRECTION_MICROS: i64 = 1000;

/// Two epochs are live if the second's delay is shorter by at most their interval divided by this.
const PACE_DIVISOR: i64 = 4;
/// A first epoch is live if it is no later than this by the neighbours' time.
const MAX_FIRST_DELAY_MICROS: i64 = 50_000;

/// An epoch can only arrive late, so the largest recent offset is the best estimate, and the one
/// that least understates ages.
#[derive(Default)]
pub struct GnssClock {
    time_base: Option<TimeBase>,
    /// The largest offset of the previous window and of the current one.
    window_offsets: [i64; 2],
    window_started_at: Monotonic,
    window_epoch_count: u32,
    candidate: Option<Candidate>,
    independent_base: Option<TimeBase>,
}

/// A time that is not trusted yet.
struct Candidate {
    /// Of the newest epoch.
    offset_micros: i64,
    time_micros: i64,
    first_seen_at: Monotonic,
}

impl GnssClock {
    pub fn get_time_base(&self) -> Option<TimeBase> {
        self.time_base
    }

    pub fn has_conflict(&self) -> bool {
        self.time_base.is_some() && self.candidate.is_some()
    }

    /// Spares the wait for a second epoch if the first is live according to `time_base`.
    pub fn set_independent_time(&mut self, time_base: Option<TimeBase>) {
        self.independent_base = time_base;
    }

    /// Returns whether the epoch agrees with the carried time.
    pub fn observe_epoch(&mut self, now: Monotonic, time_ms: UnixMs) -> bool {
        let Some(time_micros) = time_ms.checked_mul(1000).filter(|micros| *micros > 0) else {
            return false;
        };
        let offset_micros = time_micros - now.micros as i64;
        let agrees_with =
            |other_micros: i64| other_micros.abs_diff(offset_micros) <= JUMP_LIMIT_MICROS as u64;
        let confirms_epoch = |base: TimeBase| {
            agrees_with(base.offset_micros)
                && base.offset_micros - offset_micros <= MAX_FIRST_DELAY_MICROS
        };
        if self.time_base.is_none() && self.independent_base.is_some_and(confirms_epoch) {
            self.window_offsets = [offset_micros; 2];
        } else if !self
            .time_base
            .is_some_and(|base| agrees_with(base.offset_micros))
        {
            let confirmation = if self.time_base.is_some() {
                JUMP_CONFIRMATION
            } else {
                Duration::ZERO
            };
            match &mut self.candidate {
                Some(candidate) if agrees_with(candidate.offset_micros) => {
                    let interval_micros = time_micros - candidate.time_micros;
                    if interval_micros <= 0 {
                        return false;
                    }
                    // Epochs that waited in a buffer arrive faster than they were measured.
                    let is_live =
                        offset_micros - candidate.offset_micros <= interval_micros / PACE_DIVISOR;
                    if !is_live || now - candidate.first_seen_at < confirmation {
                        (candidate.offset_micros, candidate.time_micros) =
                            (offset_micros, time_micros);
                        return false;
                    }
                    self.window_offsets = [candidate.offset_micros; 2];
                }
                _ => {
                    self.candidate = Some(Candidate {
                        offset_micros,
                        time_micros,
                        first_seen_at: now,
                    });
                    return false;
                }
            }
        }
        self.candidate = None;
        self.add_offset(now, offset_micros);
        true
    }

    fn add_offset(&mut self, now: Monotonic, offset_micros: i64) {
        if now - self.window_started_at >= WINDOW
            && self.window_epoch_count >= MIN_WINDOW_EPOCH_COUNT
        {
            self.window_offsets = [self.window_offsets[1], offset_micros];
            self.window_started_at = now;
            self.window_epoch_count = 0;
        }
        self.window_epoch_count += 1;
        self.window_offsets[1] = self.window_offsets[1].max(offset_micros);
        let best_micros = self.window_offsets[0].max(self.window_offsets[1]);
        // Any forward correction applies, so that an accepted epoch is never in the future.
        let is_current = |base: TimeBase| {
            (0..MIN_CORRECTION_MICROS).contains(&(base.offset_micros - best_micros))
        };
        if !self.time_base.is_some_and(is_current) {
            self.time_base = Some(TimeBase {
                offset_micros: best_micros,
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START_MS: UnixMs = 1_800_000_000_000;

    fn at_ms(elapsed_ms: i64) -> Monotonic {
        Monotonic::from_micros(elapsed_ms as u64 * 1000)
    }

    fn start_clock() -> GnssClock {
        let mut clock = GnssClock::default();
        assert!(!clock.observe_epoch(at_ms(0), START_MS));
        assert!(
            !clock.observe_epoch(at_ms(100), START_MS),
            "a repeated epoch does not advance"
        );
        assert!(clock.observe_epoch(at_ms(500), START_MS + 500));
        clock
    }

    fn get_error_ms(clock: &GnssClock) -> i64 {
        clock.get_time_base().unwrap().to_unix_ms(at_ms(0)) - START_MS
    }

    #[test]
    fn epochs_queued_during_a_pause_do_not_move_time() {
        let mut clock = start_clock();
        for elapsed_ms in (1000..=30_000).step_by(500) {
            clock.observe_epoch(at_ms(30_000), START_MS + elapsed_ms);
            assert_eq!(get_error_ms(&clock), 0);
        }
    }

    #[test]
    fn epochs_queued_before_the_first_time_do_not_set_it() {
        for backlog_ms in [0, 500, 1000, 8000] {
            let mut clock = GnssClock::default();
            for elapsed_ms in (10_000 - backlog_ms..=10_000).step_by(500) {
                assert!(!clock.observe_epoch(at_ms(10_400), START_MS + elapsed_ms));
            }
            assert!(!clock.observe_epoch(at_ms(10_500), START_MS + 10_500));
            assert_eq!(clock.get_time_base(), None);
            assert!(clock.observe_epoch(at_ms(11_000), START_MS + 11_000));
            assert_eq!(get_error_ms(&clock), 0);
        }
    }

    #[test]
    fn an_independent_time_confirms_a_first_epoch_only_if_it_did_not_wait() {
        for (delay_ms, is_accepted) in [(0, true), (50, true), (51, false), (1400, false)] {
            let mut clock = GnssClock::default();
            clock.set_independent_time(start_clock().get_time_base());
            assert_eq!(clock.observe_epoch(at_ms(delay_ms), START_MS), is_accepted);
        }
    }

    #[test]
    fn a_jump_is_adopted_only_after_confirmation() {
        let mut clock = start_clock();
        for elapsed_ms in (1000..6000).step_by(500) {
            assert!(!clock.observe_epoch(at_ms(elapsed_ms), START_MS + elapsed_ms - 3_600_000));
            assert!(clock.has_conflict());
            assert_eq!(get_error_ms(&clock), 0);
        }
        assert!(clock.observe_epoch(at_ms(6000), START_MS + 6000 - 3_600_000));
        assert_eq!(get_error_ms(&clock), -3_600_000);
    }
}
