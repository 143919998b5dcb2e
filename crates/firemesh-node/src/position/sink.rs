//! Hands epochs to the protocol thread.

use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use firemesh_interop::ReceiverEpoch;
use firemesh_interop::time::{EARLIEST_LIVE_TIME_MS, correct_week_rollover, format_time};
use firemesh_types::{Fix, Monotonic, UnixMs};

use super::datum_notice::DatumNotice;
use super::{OwnPosition, PositionSource};
use crate::clock::{read_monotonic_clock, read_wall_clock_ms};
use crate::handle::{Command, NodeHandle};
use crate::warning::ThrottledWarning;

const UNUSABLE_INPUT_TIMEOUT: Duration = Duration::from_secs(30);
/// Half of the time by which a fix outlasts a 1 Hz receiver's interval.
const EPOCH_GRACE_PERIOD: Duration = Duration::from_millis(250);
/// The next epoch of a faster receiver ends an incomplete one in time.
const MIN_EPOCH_INTERVAL_MS: u64 = 1000;
const MAX_EPOCH_INTERVAL_MS: u64 = 2000;
/// A fix that seems later than this has a wrong time.
const MAX_SOURCE_DELAY: Duration = Duration::from_secs(2);

/// The latest geoid separation that the unit's own receiver used.
#[derive(Clone, Default)]
pub(crate) struct GeoidSeparation(Arc<Mutex<Option<f64>>>);

impl GeoidSeparation {
    pub fn get_metres(&self) -> Option<f64> {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn set_metres(&self, separation_m: f64) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some(separation_m);
    }
}

pub(crate) struct EpochSink {
    handle: NodeHandle,
    geoid_separation: GeoidSeparation,
    own_position: OwnPosition,
    /// The fixes are the autopilot's estimates, and have the same delay.
    is_autopilot: bool,
    last_epoch_at: Instant,
    last_epoch_ms: UnixMs,
    /// When the next epoch is overdue, and no longer waits for a missing message.
    pub(super) epoch_deadline: Option<Instant>,
    datum_notice: DatumNotice,
    warning: ThrottledWarning,
}

impl EpochSink {
    pub(super) fn new(handle: NodeHandle, source: &PositionSource, is_autopilot: bool) -> Self {
        Self {
            is_autopilot,
            handle,
            geoid_separation: source.geoid_separation.clone(),
            own_position: source.own_position.clone(),
            last_epoch_at: Instant::now(),
            last_epoch_ms: 0,
            epoch_deadline: None,
            datum_notice: DatumNotice::default(),
            warning: ThrottledWarning::default(),
        }
    }

    /// Returns how much later than the autopilot's estimate for `time_ms` a fix was read.
    fn compute_delay(&self, read_at: Monotonic, time_ms: UnixMs) -> Duration {
        let now_ms = self
            .handle
            .read_state(|state| state.get_gnss_time_ms(read_at));
        let delay_ms = now_ms.and_then(|now_ms| u64::try_from(now_ms - time_ms).ok());
        let delay = Duration::from_millis(delay_ms.unwrap_or(0));
        if self.is_autopilot || delay > MAX_SOURCE_DELAY {
            Duration::ZERO
        } else {
            delay
        }
    }

    /// Takes what the decoder knows after each line.
    pub(super) fn observe_datum(&mut self, is_other_datum: bool) {
        if is_other_datum {
            self.datum_notice.send_once(&self.handle);
        }
    }

    /// Takes the result of decoding each line or message, even an empty one.
    pub fn send_epochs(&mut self, epochs: impl IntoIterator<Item = ReceiverEpoch>) {
        self.send_epochs_read_at(read_monotonic_clock(), epochs);
    }

    pub fn send_epochs_read_at(
        &mut self,
        read_at: Monotonic,
        epochs: impl IntoIterator<Item = ReceiverEpoch>,
    ) {
        let (mut has_fix, mut newest_fix) = (None, None);
        for ReceiverEpoch {
            mut epoch,
            geoid_separation_m,
        } in epochs
        {
            self.last_epoch_at = Instant::now();
            let reported_ms = epoch.time_ms;
            let interval_ms = (reported_ms.abs_diff(self.last_epoch_ms))
                .clamp(MIN_EPOCH_INTERVAL_MS, MAX_EPOCH_INTERVAL_MS);
            self.last_epoch_ms = reported_ms;
            self.epoch_deadline =
                Some(self.last_epoch_at + Duration::from_millis(interval_ms) + EPOCH_GRACE_PERIOD);
            if reported_ms < EARLIEST_LIVE_TIME_MS {
                // The system clock only selects the 19.6-year period. It never supplies the time.
                epoch.time_ms = correct_week_rollover(reported_ms, read_wall_clock_ms());
                let is_corrected = epoch.time_ms >= EARLIEST_LIVE_TIME_MS;
                self.warning.print(format_args!(
                    "the receiver reports {}: {}",
                    format_time(reported_ms),
                    match is_corrected {
                        true => "corrected for the GPS week rollover",
                        false => "ignored; to correct a week rollover, set the system clock",
                    }
                ));
                if !is_corrected {
                    continue;
                }
            }
            if let Some(separation_m) = geoid_separation_m {
                self.geoid_separation.set_metres(separation_m);
            }
            if let Some(fix) = epoch.fix {
                let delay = self.compute_delay(read_at, epoch.time_ms);
                self.own_position.set_fix(read_at, delay, fix);
                self.datum_notice.observe_fix(epoch.time_ms);
                newest_fix = Fix::quantize(epoch.time_ms, &fix).map(|fix| (read_at, fix));
            }
            has_fix = Some(epoch.fix.is_some());
            self.handle.send_command(Command::Gnss { epoch, read_at });
        }
        self.handle.update_state(|state| {
            if let Some(health) = &mut state.position_source {
                health.last_data_at = Some(read_at);
                health.newest_fix = newest_fix.or(health.newest_fix);
                if let Some(has_fix) = has_fix {
                    health.last_fix_at = has_fix.then_some(read_at);
                }
            }
        });
        if self.last_epoch_at.elapsed() > UNUSABLE_INPUT_TIMEOUT {
            self.warning.print(
                "the position source sends data but no fix; check its antenna, and the baud rate \
                 or system_id",
            );
        }
    }
}
