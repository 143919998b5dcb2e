//! Keeps an autopilot sending the messages that the position decoder needs, at its rates.

use std::time::Duration;

use firemesh_types::Monotonic;
use mavlink::dialects::common::{
    ADSB_VEHICLE_DATA, COMMAND_LONG_DATA, GLOBAL_POSITION_INT_DATA, GPS_RAW_INT_DATA,
    GPS2_RAW_DATA, GpsFixType, MavCmd, MavMessage, SYSTEM_TIME_DATA,
};
use mavlink::{MavHeader, Message, MessageData};

use super::{AUTOPILOT_COMPONENT_ID, is_from_autopilot};

pub(super) const POSITION_INTERVAL: Duration = Duration::from_millis(200);
/// Each message's id and interval.
const STREAMS: [(u32, Duration); 4] = [
    (GLOBAL_POSITION_INT_DATA::ID, POSITION_INTERVAL),
    (GPS_RAW_INT_DATA::ID, Duration::from_millis(500)),
    (SYSTEM_TIME_DATA::ID, Duration::from_secs(1)),
    (GPS2_RAW_DATA::ID, Duration::from_millis(500)),
];
/// Messages are counted over this time.
const WINDOW: Duration = Duration::from_secs(3);
/// The first window of a connection is shorter, because its streams may be missing.
const FIRST_WINDOW: Duration = Duration::from_secs(1);
/// An autopilot sends a heartbeat each second, so a longer silence is an outage of the link.
const MAX_MESSAGE_GAP: Duration = Duration::from_millis(1500);
/// A stream with a smaller share of its expected messages is requested again.
const MIN_RATE_RATIO: f64 = 0.6;
/// ArduPilot sends one aircraft in each interval, and its list of 25 at most once a second.
const TRAFFIC_INTERVAL: Duration = Duration::from_millis(40);
/// A restarted autopilot has forgotten the request, and under an empty sky nothing shows that.
const TRAFFIC_REQUEST_INTERVAL: Duration = Duration::from_secs(10);

/// Requests the aircraft of the autopilot's own ADS-B receiver, which ArduCopter does not send by default.
#[derive(Debug, Default)]
pub struct TrafficRequester {
    is_autopilot_heard: bool,
    requested_at: Option<Monotonic>,
}

impl TrafficRequester {
    /// Call it for each message of the vehicle's autopilot.
    pub fn count_message(&mut self) {
        self.is_autopilot_heard = true;
    }

    pub fn poll_request(&mut self, now: Monotonic, system_id: u8) -> Option<MavMessage> {
        let is_due = std::mem::take(&mut self.is_autopilot_heard)
            && (self.requested_at).is_none_or(|time| now - time >= TRAFFIC_REQUEST_INTERVAL);
        is_due.then(|| {
            self.requested_at = Some(now);
            make_stream_request(system_id, ADSB_VEHICLE_DATA::ID, TRAFFIC_INTERVAL)
        })
    }
}

/// The state of one connection.
#[derive(Debug)]
pub struct StreamRequester {
    system_id: u8,
    window_started_at: Option<Monotonic>,
    is_first_window: bool,
    /// A window restarts only once, so that a sparse autopilot is still asked.
    is_window_restarted: bool,
    last_message_at: Option<Monotonic>,
    /// In the order of `STREAMS`.
    message_counts: [u32; STREAMS.len()],
    has_fix: bool,
    /// Until then an autopilot may have no estimate and no time to send.
    has_receiver_fix: bool,
    /// The streams that have been requested, and did not arrive in the window after that.
    missing_names: Vec<&'static str>,
}

impl StreamRequester {
    pub fn new(system_id: u8) -> Self {
        Self {
            system_id,
            window_started_at: None,
            is_first_window: true,
            is_window_restarted: false,
            last_message_at: None,
            message_counts: [0; STREAMS.len()],
            has_fix: false,
            has_receiver_fix: false,
            missing_names: Vec::new(),
        }
    }

    /// `has_fix` says whether `message` completed a fix.
    pub fn count_message(
        &mut self,
        now: Monotonic,
        header: MavHeader,
        message: &MavMessage,
        has_fix: bool,
    ) {
        self.has_fix |= has_fix;
        if !is_from_autopilot(header, self.system_id) {
            return;
        }
        self.has_receiver_fix |= matches!(message, MavMessage::GPS_RAW_INT(raw)
            if ![GpsFixType::GPS_FIX_TYPE_NO_GPS, GpsFixType::GPS_FIX_TYPE_NO_FIX].contains(&raw.fix_type));
        // A silent link says nothing about the rates, and a request would slow a faster stream.
        let previous_at = self.last_message_at.replace(now);
        if !self.is_window_restarted
            && previous_at.is_none_or(|previous_at| now - previous_at > MAX_MESSAGE_GAP)
        {
            self.window_started_at = Some(now);
            self.is_window_restarted = true;
            self.is_first_window |= previous_at.is_none();
            self.message_counts = [0; STREAMS.len()];
        }
        if let Some(index) = STREAMS
            .iter()
            .position(|(id, _)| *id == message.message_id())
        {
            self.message_counts[index] = self.message_counts[index].saturating_add(1);
        }
    }

    /// Names the streams whose absence leaves the unit without a fix.
    pub fn describe_problem(&self) -> Option<String> {
        (!self.has_fix && !self.missing_names.is_empty()).then(|| {
            format!(
                "the autopilot does not send {} on request; check the wire to it, and that its \
                 port accepts unsigned MAVLink 2",
                self.missing_names.join(" or ")
            )
        })
    }

    /// Returns the commands for missing and slow streams, at the end of each window.
    pub fn poll_requests(&mut self, now: Monotonic) -> Vec<MavMessage> {
        let elapsed = now - *self.window_started_at.get_or_insert(now);
        if elapsed
            < if self.is_first_window {
                FIRST_WINDOW
            } else {
                WINDOW
            }
        {
            return Vec::new();
        }
        let is_slow = |interval: Duration, count: u32| {
            interval.saturating_mul(count) < elapsed.mul_f64(MIN_RATE_RATIO)
        };
        // Most vehicles have no second receiver, so its absence matters only without a fix.
        let is_needed = |id, count| {
            id != GPS2_RAW_DATA::ID || self.is_first_window || count > 0 || !self.has_fix
        };
        let requests = (STREAMS.into_iter().zip(self.message_counts))
            .filter(|&((id, interval), count)| is_slow(interval, count) && is_needed(id, count))
            .map(|((id, interval), _)| make_stream_request(self.system_id, id, interval))
            .collect();
        let [position_count, raw_count, time_count, second_raw_count] = self.message_counts;
        let is_heard = (self.last_message_at).is_some_and(|time| now - time <= MAX_MESSAGE_GAP);
        let is_judged = is_heard && !self.is_first_window && !self.has_fix;
        let missing_names = [
            (
                GPS_RAW_INT_DATA::NAME,
                raw_count == 0 && second_raw_count == 0,
            ),
            (
                GLOBAL_POSITION_INT_DATA::NAME,
                position_count == 0 && self.has_receiver_fix,
            ),
            (
                SYSTEM_TIME_DATA::NAME,
                time_count == 0 && self.has_receiver_fix,
            ),
        ]
        .into_iter()
        .filter_map(|(name, is_missing)| (is_judged && is_missing).then_some(name))
        .collect();
        *self = Self {
            missing_names,
            window_started_at: Some(now),
            is_first_window: false,
            last_message_at: self.last_message_at,
            ..Self::new(self.system_id)
        };
        requests
    }
}

pub(super) fn make_stream_request(
    system_id: u8,
    message_id: u32,
    interval: Duration,
) -> MavMessage {
    MavMessage::COMMAND_LONG(COMMAND_LONG_DATA {
        command: MavCmd::MAV_CMD_SET_MESSAGE_INTERVAL,
        param1: message_id as f32,
        param2: interval.as_micros() as f32,
        target_system: system_id,
        target_component: AUTOPILOT_COMPONENT_ID,
        ..COMMAND_LONG_DATA::default()
    })
}
