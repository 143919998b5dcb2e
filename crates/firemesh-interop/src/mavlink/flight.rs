//! Whether the vehicle flies, has landed, or has come down in some other way.
//!
//! ArduCopter and PX4 report a crashed vehicle as disarmed and on the ground, like a landed one. So
//! a landing also needs a gentle descent that the node has seen, near a takeoff point that it knows.

use std::time::Duration;

use firemesh_types::Monotonic;
use mavlink::MessageData;
use mavlink::dialects::common::{
    EXTENDED_SYS_STATE_DATA, GLOBAL_POSITION_INT_DATA, MavLandedState, MavMessage, MavModeFlag,
    MavSeverity, MavState,
};

use super::Estimate;
use super::streams::{POSITION_INTERVAL, make_stream_request};
use super::touchdown::{
    MAX_RESTING_SPEED_MPS, MESSAGE_TIMEOUT, TouchdownMonitor, compute_speed_mps, get_position_deg,
};
use crate::distance::compute_distance_m;

const STREAM_INTERVAL: Duration = Duration::from_secs(1);
const REQUEST_INTERVAL: Duration = Duration::from_secs(10);
/// Shorter than it takes a pilot to reach the battery.
const SETTLING_DURATION: Duration = Duration::from_secs(2);
/// A node that has lost its disk learns within this time whether the vehicle was flying.
const PARKING_DURATION: Duration = Duration::from_secs(15);
const MAX_LANDING_DISTANCE_M: f64 = 300.0;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FlightPhase {
    /// Also between disarming and coming to rest.
    Armed,
    /// At rest on the ground, and not seen armed. It may have crashed before the node's start.
    Parked,
    Landed,
    /// Disarmed again without having moved, which says nothing of how it came to be there.
    Unmoved,
    /// The flight has ended for this reason, which is not that of a normal landing.
    Down(String),
}

#[derive(Debug, Default)]
pub struct FlightMonitor {
    /// When the latest heartbeat arrived, and whether it was armed.
    heartbeat: Option<(Monotonic, bool)>,
    landed_state: Option<(Monotonic, MavLandedState)>,
    estimate: Option<(Monotonic, Estimate)>,
    /// The latest GLOBAL_POSITION_INT, with or without a position.
    position_message_at: Option<Monotonic>,
    /// The latest position while disarmed.
    ground_position_deg: Option<(Monotonic, [f64; 2])>,
    /// Of a flight at the node's last stop, until the first heartbeat.
    stored_takeoff_deg: Option<[f64; 2]>,
    resting_since: Option<Monotonic>,
    /// From arming until the vehicle rests.
    flight: Option<Flight>,
    last_outcome: Option<FlightPhase>,
    requested_at: Option<Monotonic>,
}

#[derive(Debug, Default)]
struct Flight {
    takeoff_deg: Option<[f64; 2]>,
    /// The arming, until the first position after it.
    unlocated_since: Option<Monotonic>,
    touchdown: TouchdownMonitor,
}

impl FlightMonitor {
    /// `takeoff_deg` is what [`Self::get_takeoff_deg`] returned before the node's restart.
    pub fn new(takeoff_deg: Option<[f64; 2]>) -> Self {
        Self {
            stored_takeoff_deg: takeoff_deg,
            ..Self::default()
        }
    }

    /// Returns the takeoff point of the current flight.
    pub fn get_takeoff_deg(&self) -> Option<[f64; 2]> {
        (self.flight.as_ref()).map_or(self.stored_takeoff_deg, |flight| flight.takeoff_deg)
    }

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
                let stored_takeoff_deg = self.stored_takeoff_deg.take();
                if is_armed && self.flight.is_none() {
                    self.flight = Some(self.start_flight(now, stored_takeoff_deg));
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
            MavMessage::GLOBAL_POSITION_INT(_) => self.position_message_at = Some(now),
            MavMessage::STATUSTEXT(status)
                if status.severity == MavSeverity::MAV_SEVERITY_EMERGENCY =>
            {
                failure = Some(format!("{:?}", status.text.to_str().unwrap_or_default()));
            }
            _ => {}
        }
        self.estimate = estimate.map(|estimate| (now, estimate)).or(self.estimate);
        if let Some(estimate) = estimate {
            self.observe_estimate(now, estimate);
        }
        if let (Some(flight), Some(failure)) = (&mut self.flight, failure) {
            flight.touchdown.observe_failure(&failure);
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

    /// Returns requests for the missing ones of EXTENDED_SYS_STATE, which ArduPilot does not send by
    /// default, and GLOBAL_POSITION_INT, which only a position source requests otherwise.
    pub fn poll_requests(&mut self, now: Monotonic, system_id: u8) -> Vec<MavMessage> {
        let is_due = get_recent(now, self.heartbeat).is_some()
            && (self.requested_at).is_none_or(|time| now - time >= REQUEST_INTERVAL);
        let streams = [
            (
                EXTENDED_SYS_STATE_DATA::ID,
                STREAM_INTERVAL,
                self.landed_state.map(|(time, _)| time),
            ),
            (
                GLOBAL_POSITION_INT_DATA::ID,
                POSITION_INTERVAL,
                self.position_message_at,
            ),
        ];
        let requests = Vec::from_iter(
            (streams.into_iter())
                .filter(|(.., time)| is_due && time.is_none_or(|time| now - time > MESSAGE_TIMEOUT))
                .map(|(id, interval, _)| make_stream_request(system_id, id, interval)),
        );
        if !requests.is_empty() {
            self.requested_at = Some(now);
        }
        requests
    }

    fn start_flight(&self, now: Monotonic, stored_takeoff_deg: Option<[f64; 2]>) -> Flight {
        let mut flight = Flight {
            takeoff_deg: stored_takeoff_deg.or(get_recent(now, self.ground_position_deg)),
            unlocated_since: Some(now),
            ..Flight::default()
        };
        if stored_takeoff_deg.is_some() {
            (flight.touchdown).observe_anomaly("its node restarted in the descent".to_owned());
        }
        flight
    }

    fn observe_estimate(&mut self, now: Monotonic, estimate: Estimate) {
        let is_disarmed = get_recent(now, self.heartbeat) == Some(false);
        let (is_on_ground, position_deg) = (self.is_on_ground(now), get_position_deg(&estimate));
        if is_disarmed {
            self.ground_position_deg = Some((now, position_deg));
        }
        if let Some(flight) = &mut self.flight {
            // It may have flown before this position, so the lack of motion proves nothing.
            if (flight.unlocated_since.take()).is_some_and(|time| now - time > MESSAGE_TIMEOUT) {
                (flight.touchdown).observe_anomaly("its autopilot had no position".to_owned());
            }
            (flight.touchdown).observe_estimate(now, estimate, !is_disarmed);
            // The node may have started between the arming and the takeoff.
            if is_on_ground && !flight.touchdown.has_moved() {
                flight.takeoff_deg.get_or_insert(position_deg);
            }
        }
    }

    fn is_on_ground(&self, now: Monotonic) -> bool {
        get_recent(now, self.landed_state) == Some(MavLandedState::MAV_LANDED_STATE_ON_GROUND)
    }

    fn is_resting(&self, now: Monotonic) -> bool {
        get_recent(now, self.heartbeat) == Some(false)
            && self.is_on_ground(now)
            && get_recent(now, self.estimate)
                .is_none_or(|estimate| compute_speed_mps(&estimate) <= MAX_RESTING_SPEED_MPS)
    }

    fn has_rested_for(&self, now: Monotonic, duration: Duration) -> bool {
        (self.resting_since).is_some_and(|time| now - time >= duration)
    }
}

impl Flight {
    fn judge_outcome(self, landing_deg: Option<[f64; 2]>) -> FlightPhase {
        if let Some(cause) = self.touchdown.get_anomaly() {
            return FlightPhase::Down(cause.to_owned());
        }
        let Some(landing_deg) = landing_deg else {
            return FlightPhase::Down("its autopilot has no position".to_owned());
        };
        if !self.touchdown.has_moved() {
            return FlightPhase::Unmoved;
        }
        match (self.takeoff_deg).map(|takeoff_deg| compute_distance_m(takeoff_deg, landing_deg)) {
            Some(..=MAX_LANDING_DISTANCE_M) => FlightPhase::Landed,
            Some(distance_m) => {
                FlightPhase::Down(format!("it is {distance_m:.0} m from its takeoff"))
            }
            None => FlightPhase::Down("its node did not see the takeoff".to_owned()),
        }
    }
}

fn get_recent<T>(now: Monotonic, sample: Option<(Monotonic, T)>) -> Option<T> {
    sample.and_then(|(time, value)| (now - time <= MESSAGE_TIMEOUT).then_some(value))
}
