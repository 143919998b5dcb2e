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

/// Stale frames must arrive for this long, with no peer's update between them, to be a conflict.
const PEER_CONFLICT_DELAY: Duration = Duration::from_secs(3);
const PEER_CONFLICT_MEMORY: Duration = Duration::from_secs(10);

/// Notices that no neighbour shares the node's time. Anyone can send a stale frame, so this only
/// informs the operator.
#[derive(Default)]
pub struct PeerTimeCheck {
    /// The first and the last stale frame since a peer's update was accepted.
    stale_span: Option<(Monotonic, Monotonic)>,
}

impl PeerTimeCheck {
    pub fn note_stale_frame(&mut self, now: Monotonic) {
        let first_at = self
            .get_recent_span(now)
            .map_or(now, |(first_at, _)| first_at);
        self.stale_span = Some((first_at, now));
    }

    pub fn note_peer_update(&mut self) {
        self.stale_span = None;
    }

    pub fn has_conflict(&self, now: Monotonic) -> bool {
        self.get_recent_span(now)
            .is_some_and(|(first_at, last_at)| last_at - first_at >= PEER_CONFLICT_DELAY)
    }

    fn get_recent_span(&self, now: Monotonic) -> Option<(Monotonic, Monotonic)> {
        self.stale_span
            .filter(|(_, last_at)| now - *last_at < PEER_CONFLICT_MEMORY)
    }
}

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
}

/// A time that is not trusted yet.
struct Candidate {
    offset_micros: i64,
    first_time_ms: UnixMs,
    first_seen_at: Monotonic,
}

impl GnssClock {
    pub fn get_time_base(&self) -> Option<TimeBase> {
        self.time_base
    }

    pub fn has_conflict(&self) -> bool {
        self.time_base.is_some() && self.candidate.is_some()
    }

    /// Spares the wait for a second epoch if the first agrees with `time_base`.
    pub fn add_independent_time(&mut self, now: Monotonic, time_base: TimeBase) {
        if self.time_base.is_none() && self.candidate.is_none() {
            self.candidate = Some(Candidate {
                offset_micros: time_base.offset_micros,
                first_time_ms: 0,
                first_seen_at: now,
            });
        }
    }

    /// Returns whether the epoch agrees with the carried time.
    pub fn observe_epoch(&mut self, now: Monotonic, time_ms: UnixMs) -> bool {
        let Some(time_micros) = time_ms.checked_mul(1000).filter(|micros| *micros > 0) else {
            return false;
        };
        let offset_micros = time_micros - now.micros as i64;
        let agrees_with =
            |other_micros: i64| other_micros.abs_diff(offset_micros) <= JUMP_LIMIT_MICROS as u64;
        if !self
            .time_base
            .is_some_and(|base| agrees_with(base.offset_micros))
        {
            let confirmation = if self.time_base.is_some() {
                JUMP_CONFIRMATION
            } else {
                Duration::ZERO
            };
            match &self.candidate {
                Some(candidate) if agrees_with(candidate.offset_micros) => {
                    if time_ms <= candidate.first_time_ms
                        || now - candidate.first_seen_at < confirmation
                    {
                        return false;
                    }
                    // An independent time only confirms the epoch, and contributes no offset.
                    let is_epoch = candidate.first_time_ms > 0;
                    self.window_offsets = [if is_epoch {
                        candidate.offset_micros
                    } else {
                        offset_micros
                    }; 2];
                }
                _ => {
                    self.candidate = Some(Candidate {
                        offset_micros,
                        first_time_ms: time_ms,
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
    fn stale_frames_are_a_conflict_only_while_no_peer_agrees() {
        let mut check = PeerTimeCheck::default();
        for elapsed_ms in [0, 1500, 3000] {
            assert!(!check.has_conflict(at_ms(elapsed_ms)));
            check.note_stale_frame(at_ms(elapsed_ms));
        }
        assert!(check.has_conflict(at_ms(3000)));
        assert!(!check.has_conflict(at_ms(13_000)));
        check.note_peer_update();
        check.note_stale_frame(at_ms(3500));
        assert!(!check.has_conflict(at_ms(3500)));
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
