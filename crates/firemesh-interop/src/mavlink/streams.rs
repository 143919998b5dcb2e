//! Keeps an autopilot sending the messages that the position decoder needs, at its rates.

use std::time::Duration;

use firemesh_types::Monotonic;
use mavlink::dialects::common::{
    COMMAND_LONG_DATA, GLOBAL_POSITION_INT_DATA, GPS_RAW_INT_DATA, GPS2_RAW_DATA, MavCmd,
    MavMessage, SYSTEM_TIME_DATA,
};
use mavlink::{MavHeader, Message, MessageData};

use super::{AUTOPILOT_COMPONENT_ID, is_from_autopilot};

/// Each message's id and interval.
const STREAMS: [(u32, Duration); 4] = [
    (GLOBAL_POSITION_INT_DATA::ID, Duration::from_millis(200)),
    (GPS_RAW_INT_DATA::ID, Duration::from_millis(500)),
    (SYSTEM_TIME_DATA::ID, Duration::from_secs(1)),
    (GPS2_RAW_DATA::ID, Duration::from_millis(500)),
];
/// Messages are counted over this time.
const WINDOW: Duration = Duration::from_secs(3);
/// A stream with a smaller share of its expected messages is requested again.
const MIN_RATE_RATIO: f64 = 0.6;

/// The state of one connection.
#[derive(Debug)]
pub struct StreamRequester {
    system_id: u8,
    window_started_at: Option<Monotonic>,
    /// In the order of `STREAMS`.
    message_counts: [u32; STREAMS.len()],
    has_fix: bool,
}

impl StreamRequester {
    pub fn new(system_id: u8) -> Self {
        Self {
            system_id,
            window_started_at: None,
            message_counts: [0; STREAMS.len()],
            has_fix: false,
        }
    }

    /// `has_fix` says whether `message` completed a fix.
    pub fn count_message(&mut self, header: MavHeader, message: &MavMessage, has_fix: bool) {
        self.has_fix |= has_fix;
        if is_from_autopilot(header, self.system_id)
            && let Some(index) = STREAMS
                .iter()
                .position(|(id, _)| *id == message.message_id())
        {
            self.message_counts[index] = self.message_counts[index].saturating_add(1);
        }
    }

    /// Returns the commands that are due: all at the first call, and then those of slow streams.
    pub fn poll_requests(&mut self, now: Monotonic) -> Vec<MavMessage> {
        let elapsed = self.window_started_at.map(|started_at| now - started_at);
        if elapsed.is_some_and(|elapsed| elapsed < WINDOW) {
            return Vec::new();
        }
        let is_slow = |interval: Duration, count: u32| {
            elapsed.is_none_or(|elapsed| {
                interval.saturating_mul(count) < elapsed.mul_f64(MIN_RATE_RATIO)
            })
        };
        // Most vehicles have no second receiver, so its absence matters only without a fix.
        let is_needed =
            |id, count| id != GPS2_RAW_DATA::ID || elapsed.is_none() || count > 0 || !self.has_fix;
        let requests = (STREAMS.into_iter().zip(self.message_counts))
            .filter(|&((id, interval), count)| is_slow(interval, count) && is_needed(id, count))
            .map(|((id, interval), _)| {
                MavMessage::COMMAND_LONG(COMMAND_LONG_DATA {
                    command: MavCmd::MAV_CMD_SET_MESSAGE_INTERVAL,
                    param1: id as f32,
                    param2: interval.as_micros() as f32,
                    target_system: self.system_id,
                    target_component: AUTOPILOT_COMPONENT_ID,
                    ..COMMAND_LONG_DATA::default()
                })
            })
            .collect();
        *self = Self {
            window_started_at: Some(now),
            ..Self::new(self.system_id)
        };
        requests
    }
}
