//! The evidence that a flight has ended under control.
//!
//! Each sign of a crash stands until the vehicle has since descended gently under power. The time
//! that a wreck lies still or stays armed clears nothing.

use std::time::Duration;

use firemesh_types::Monotonic;

use super::{Estimate, MAX_ACCELERATION_MPS2};
use crate::distance::compute_distance_m;

/// Spans two lost messages.
pub(super) const MESSAGE_TIMEOUT: Duration = Duration::from_secs(3);
pub(super) const MAX_RESTING_SPEED_MPS: f64 = 1.0;
/// Below ArduCopter's lowest landing speed of 0.3 m/s.
const MIN_DESCENT_MPS: f64 = 0.25;
/// Above the fastest default descent of both autopilots' multicopters, 2.5 m/s.
const MAX_DESCENT_MPS: f64 = 3.0;
/// An estimate settles faster after an impact, and a pilot's flare takes longer.
const MIN_GENTLE_DESCENT_DURATION: Duration = Duration::from_secs(2);
/// The autopilot's own report of a failure needs more evidence against it.
const MIN_DURATION_AFTER_FAILURE: Duration = Duration::from_secs(5);
/// A lesser loss of speed between two estimates may be a correction by the estimator.
const MIN_IMPACT_SPEED_MPS: f64 = 5.0;
/// How far the estimate of a resting vehicle wanders.
const MAX_RESTING_DISTANCE_M: f64 = 10.0;
const MAX_RESTING_HEIGHT_M: f64 = 5.0;

#[derive(Debug, Default)]
pub(super) struct TouchdownMonitor {
    first_estimate: Option<Estimate>,
    last_estimate: Option<(Monotonic, Estimate)>,
    has_moved: bool,
    /// The latest sign of a crash, and the duration of gentle descent since.
    anomaly: Option<(String, Duration)>,
    /// The autopilot has reported the anomaly, which says more than what its motion shows.
    is_reported: bool,
}

impl TouchdownMonitor {
    pub fn observe_failure(&mut self, failure: &str) {
        self.anomaly = Some((format!("its autopilot reported {failure}"), Duration::ZERO));
        self.is_reported = true;
    }

    pub fn observe_anomaly(&mut self, cause: String) {
        let reported = self.anomaly.take().filter(|_| self.is_reported);
        self.anomaly = Some((reported.map_or(cause, |(cause, _)| cause), Duration::ZERO));
    }

    pub fn observe_estimate(&mut self, now: Monotonic, estimate: Estimate, is_armed: bool) {
        self.has_moved |= are_apart(self.first_estimate.get_or_insert(estimate), &estimate);
        let (previous_at, previous) =
            (self.last_estimate.replace((now, estimate))).unwrap_or((now, estimate));
        let interval = now - previous_at;
        let descent_mps = -estimate.position.climb_mps.unwrap_or_default();
        let lost_speed_mps = compute_speed_mps(&previous) - compute_speed_mps(&estimate);
        let max_lost_speed_mps =
            MIN_IMPACT_SPEED_MPS.max(MAX_ACCELERATION_MPS2 * interval.as_secs_f64());
        if descent_mps > MAX_DESCENT_MPS {
            self.observe_anomaly(format!("it descended at over {MAX_DESCENT_MPS} m/s"));
        } else if !is_armed && descent_mps > MAX_RESTING_SPEED_MPS {
            self.observe_anomaly("it descended while disarmed".to_owned());
        } else if interval > MESSAGE_TIMEOUT {
            if are_apart(&previous, &estimate) {
                self.observe_anomaly("its autopilot gave no position in the descent".to_owned());
            }
        } else if lost_speed_mps > max_lost_speed_mps {
            // The impact of a fall keeps the fall as its cause.
            let fall = (self.anomaly.take()).filter(|(_, duration)| duration.is_zero());
            self.observe_anomaly(fall.map_or("it stopped abruptly".to_owned(), |(cause, _)| cause));
        } else if is_armed
            && descent_mps >= MIN_DESCENT_MPS
            && let Some((_, gentle_duration)) = &mut self.anomaly
        {
            // A backlog arrives at once, so the autopilot's clock counts unless it has stopped or jumped.
            let uptime_ms = estimate.uptime_ms.wrapping_sub(previous.uptime_ms);
            *gentle_duration += Some(Duration::from_millis(uptime_ms.into()))
                .filter(|elapsed| !elapsed.is_zero() && *elapsed <= MESSAGE_TIMEOUT)
                .unwrap_or(interval);
            let min_duration = match self.is_reported {
                true => MIN_DURATION_AFTER_FAILURE,
                false => MIN_GENTLE_DESCENT_DURATION,
            };
            if *gentle_duration >= min_duration {
                (self.anomaly, self.is_reported) = (None, false);
            }
        }
    }

    pub fn has_moved(&self) -> bool {
        self.has_moved
    }

    /// Returns the sign of a crash that no gentle descent has followed.
    pub fn get_anomaly(&self) -> Option<&str> {
        self.anomaly.as_ref().map(|(cause, _)| cause.as_str())
    }
}

pub(super) fn compute_speed_mps(Estimate { position, .. }: &Estimate) -> f64 {
    let [north_mps, east_mps] = position.ground_velocity_mps.unwrap_or_default();
    (north_mps.hypot(east_mps)).hypot(position.climb_mps.unwrap_or_default())
}

pub(super) fn get_position_deg(Estimate { position, .. }: &Estimate) -> [f64; 2] {
    [position.latitude_deg, position.longitude_deg]
}

fn are_apart(first: &Estimate, second: &Estimate) -> bool {
    compute_distance_m(get_position_deg(first), get_position_deg(second)) > MAX_RESTING_DISTANCE_M
        || (first.altitude_msl_m - second.altitude_msl_m).abs() > MAX_RESTING_HEIGHT_M
}
