//! Whether the vehicle flies, has landed, or has come down in some other way.
//!
//! ArduCopter and PX4 report a crashed vehicle as disarmed and on the ground, like a landed one. So
//! a landing also needs a gentle descent near the takeoff point, with no report of a failure.

use std::time::Duration;

use firemesh_types::Monotonic;
use mavlink::MessageData;
use mavlink::dialects::common::{
    EXTENDED_SYS_STATE_DATA, MavLandedState, MavMessage, MavModeFlag, MavSeverity, MavState,
};

use super::Estimate;
use super::streams::make_stream_request;
use crate::distance::compute_distance_m;

/// Spans two lost messages.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(3);
const STREAM_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_INTERVAL: Duration = Duration::from_secs(10);
/// Shorter than it takes a pilot to reach the battery.
const SETTLING_DURATION: Duration = Duration::from_secs(2);
/// A node that has lost its disk learns within this time whether the vehicle was flying.
const PARKING_DURATION: Duration = Duration::from_secs(15);
const MAX_RESTING_SPEED_MPS: f64 = 1.0;
/// Twice the fastest default descent of both autopilots' multicopters.
const MAX_DESCENT_MPS: f64 = 5.0;
/// ArduCopter disarms 2 s after an impact.
const DESCENT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_LANDING_DISTANCE_M: f64 = 300.0;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FlightPhase {
    /// Also between disarming and coming to rest.
    Armed,
    /// At rest on the ground, and not seen armed. It may have crashed before the node's start.
    Parked,
    Landed,
    /// The flight has ended for this reason, which is not that of a normal landing.
    Down(String),
}

#[derive(Debug, Default)]
pub struct FlightMonitor {
    /// When the latest heartbeat arrived, and whether it was armed.
    heartbeat: Option<(Monotonic, bool)>,
    landed_state: Option<(Monotonic, MavLandedState)>,
    estimate: Option<(Monotonic, Estimate)>,
    resting_since: Option<Monotonic>,
    /// From arming until the vehicle rests.
    flight: Option<Flight>,
    last_outcome: Option<FlightPhase>,
    requested_at: Option<Monotonic>,
}

#[derive(Debug, Default)]
struct Flight {
    takeoff_deg: Option<[f64; 2]>,
    fast_descent_at: Option<Monotonic>,
    /// The autopilot's latest report of a failure, and when it arrived.
    failure: Option<(Monotonic, String)>,
    /// The latest heartbeat that was armed.
    armed_at: Monotonic,
}

impl FlightMonitor {
    /// Takes each message of the vehicle's autopilot, and the estimate in it.
    pub fn observe_message(
        &mut self,
        now: Monotonic,
        message: &MavMessage,
        estimate: Option<Estimate>,
    ) {
        let mut failure = None;
        match message {
            MavMessage::HEARTBEAT(heartbeat) => {
                let is_armed =
                    (heartbeat.base_mode).contains(MavModeFlag::MAV_MODE_FLAG_SAFETY_ARMED);
                self.heartbeat = Some((now, is_armed));
                if is_armed {
                    self.flight.get_or_insert_default().armed_at = now;
                }
                failure = match heartbeat.system_status {
                    MavState::MAV_STATE_EMERGENCY => Some("an emergency".to_owned()),
                    MavState::MAV_STATE_FLIGHT_TERMINATION => Some("flight termination".to_owned()),
                    _ => None,
                };
            }
            MavMessage::EXTENDED_SYS_STATE(state) => {
                self.landed_state = Some((now, state.landed_state));
            }
            MavMessage::STATUSTEXT(status)
                if status.severity == MavSeverity::MAV_SEVERITY_EMERGENCY =>
            {
                failure = Some(format!("{:?}", status.text.to_str().unwrap_or_default()));
            }
            _ => {}
        }
        self.estimate = estimate.map(|estimate| (now, estimate)).or(self.estimate);
        if let Some(flight) = &mut self.flight {
            flight.failure = failure.map(|text| (now, text)).or(flight.failure.take());
            if let Some(estimate) = estimate {
                flight
                    .takeoff_deg
                    .get_or_insert(get_position_deg(&estimate));
                if estimate.position.climb_mps < Some(-MAX_DESCENT_MPS) {
                    flight.fast_descent_at = Some(now);
                }
            }
        }
        self.resting_since = self
            .is_resting(now)
            .then(|| self.resting_since.unwrap_or(now));
        if self.has_rested_for(now, SETTLING_DURATION)
            && let Some(flight) = self.flight.take()
        {
            let landing_deg = get_recent(now, self.estimate)
                .as_ref()
                .map(get_position_deg);
            self.last_outcome = Some(flight.judge_outcome(landing_deg));
        }
    }

    /// Returns `None` while the autopilot is silent, or has not said enough.
    pub fn get_phase(&self, now: Monotonic) -> Option<FlightPhase> {
        get_recent(now, self.heartbeat)?;
        match self.flight {
            Some(_) if get_recent(now, self.heartbeat) == Some(true) => Some(FlightPhase::Armed),
            Some(_) => None,
            None => (self.last_outcome.clone())
                .or((self.has_rested_for(now, PARKING_DURATION)).then_some(FlightPhase::Parked)),
        }
    }

    /// Returns a request for EXTENDED_SYS_STATE, which ArduPilot does not send by default.
    pub fn poll_request(&mut self, now: Monotonic, system_id: u8) -> Option<MavMessage> {
        let is_due = get_recent(now, self.heartbeat).is_some()
            && get_recent(now, self.landed_state).is_none()
            && (self.requested_at).is_none_or(|time| now - time >= REQUEST_INTERVAL);
        is_due.then(|| {
            self.requested_at = Some(now);
            make_stream_request(system_id, EXTENDED_SYS_STATE_DATA::ID, STREAM_INTERVAL)
        })
    }

    fn is_resting(&self, now: Monotonic) -> bool {
        let is_moving = |Estimate { position, .. }| {
            let [north_mps, east_mps] = position.ground_velocity_mps.unwrap_or_default();
            (north_mps.hypot(east_mps)).hypot(position.climb_mps.unwrap_or_default())
                > MAX_RESTING_SPEED_MPS
        };
        get_recent(now, self.heartbeat) == Some(false)
            && get_recent(now, self.landed_state)
                == Some(MavLandedState::MAV_LANDED_STATE_ON_GROUND)
            && !get_recent(now, self.estimate).is_some_and(is_moving)
    }

    fn has_rested_for(&self, now: Monotonic, duration: Duration) -> bool {
        (self.resting_since).is_some_and(|time| now - time >= duration)
    }
}

impl Flight {
    fn judge_outcome(self, landing_deg: Option<[f64; 2]>) -> FlightPhase {
        let is_at_end = |time: Monotonic| time + DESCENT_TIMEOUT >= self.armed_at;
        if let Some((_, failure)) = self.failure.filter(|&(time, _)| is_at_end(time)) {
            return FlightPhase::Down(format!("its autopilot reported {failure}"));
        }
        if self.fast_descent_at.is_some_and(is_at_end) {
            return FlightPhase::Down(format!("it descended at over {MAX_DESCENT_MPS} m/s"));
        }
        let distance_m = (self.takeoff_deg.zip(landing_deg))
            .map(|(takeoff_deg, landing_deg)| compute_distance_m(takeoff_deg, landing_deg));
        match distance_m {
            Some(..=MAX_LANDING_DISTANCE_M) => FlightPhase::Landed,
            Some(distance_m) => {
                FlightPhase::Down(format!("it is {distance_m:.0} m from its takeoff"))
            }
            None => FlightPhase::Down("its autopilot has no position".to_owned()),
        }
    }
}

fn get_position_deg(estimate: &Estimate) -> [f64; 2] {
    [
        estimate.position.latitude_deg,
        estimate.position.longitude_deg,
    ]
}

fn get_recent<T>(now: Monotonic, sample: Option<(Monotonic, T)>) -> Option<T> {
    sample.and_then(|(time, value)| (now - time <= MESSAGE_TIMEOUT).then_some(value))
}
