//! Which messages on a link are from the unit's own autopilot, and what is wrong with its setup.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::Monotonic;
use mavlink::MavHeader;
use mavlink::dialects::common::{MavAutopilot, MavMessage, MavModeFlag, MavState};

use super::vehicles::VehicleTracker;
use super::{AUTOPILOT_COMPONENT_ID, decode_estimate, is_from_autopilot};

/// Spans two lost heartbeats.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(3);
/// Bounds the memory, and the length of a problem's text.
const MAX_OTHER_AUTOPILOT_COUNT: usize = 8;

/// The source of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageSource {
    OwnAutopilot,
    /// The first of several vehicles with the system id. It is answered, and not read.
    Incumbent,
    Other,
}

/// It outlasts a connection, because a reconnection does not change whose vehicle is whose.
#[derive(Debug)]
pub struct AutopilotMonitor {
    system_id: u8,
    vehicles: VehicleTracker,
    /// Of the first message since the link was last silent, and of the latest.
    activity: Option<[Monotonic; 2]>,
    last_own_message_at: Option<Monotonic>,
    /// When the latest heartbeat arrived, if it said that the vehicle is on the ground.
    on_ground_at: Option<Monotonic>,
    /// The latest heartbeat of each other autopilot, by system id and component id.
    other_autopilots: BTreeMap<(u32, u8), Monotonic>,
}

impl AutopilotMonitor {
    pub fn new(system_id: u8) -> Self {
        Self {
            system_id,
            vehicles: VehicleTracker::default(),
            activity: None,
            last_own_message_at: None,
            on_ground_at: None,
            other_autopilots: BTreeMap::new(),
        }
    }

    /// Takes every message of the link.
    pub fn identify_source(
        &mut self,
        now: Monotonic,
        header: MavHeader,
        message: &MavMessage,
    ) -> MessageSource {
        let activity = self.activity.filter(|&[_, last]| is_recent(now, last));
        self.activity = Some([activity.map_or(now, |[first, _]| first), now]);
        if !is_from_autopilot(header, self.system_id) {
            if let MavMessage::HEARTBEAT(heartbeat) = message
                && heartbeat.autopilot != MavAutopilot::MAV_AUTOPILOT_INVALID
            {
                let others = &mut self.other_autopilots;
                others.retain(|_, &mut time| is_recent(now, time));
                if others.len() < MAX_OTHER_AUTOPILOT_COUNT {
                    others.insert((header.system_id, header.component_id), now);
                }
            }
            return MessageSource::Other;
        }
        self.last_own_message_at = Some(now);
        let uptime_ms = match message {
            MavMessage::GLOBAL_POSITION_INT(position) => Some(position.time_boot_ms),
            MavMessage::SYSTEM_TIME(time) => Some(time.time_boot_ms),
            _ => None,
        };
        if let Some(uptime_ms) = uptime_ms {
            let estimate = decode_estimate(header, self.system_id, message);
            if self.vehicles.is_late_copy(now, uptime_ms, estimate) {
                return MessageSource::Other;
            }
            self.vehicles.observe_uptime(now, uptime_ms, estimate);
        }
        if !self.vehicles.is_readable(now) {
            return match uptime_ms.is_some() && self.vehicles.is_latest_the_incumbent(now) {
                true => MessageSource::Incumbent,
                false => MessageSource::Other,
            };
        }
        if let MavMessage::HEARTBEAT(heartbeat) = message {
            // ArduPilot stays in standby from arming until takeoff.
            let is_on_ground = match heartbeat.system_status {
                MavState::MAV_STATE_STANDBY => true,
                MavState::MAV_STATE_ACTIVE => false,
                _ => !(heartbeat.base_mode).contains(MavModeFlag::MAV_MODE_FLAG_SAFETY_ARMED),
            };
            self.on_ground_at = is_on_ground.then_some(now);
        }
        MessageSource::OwnAutopilot
    }

    /// Returns false unless a recent heartbeat says so.
    pub fn is_on_ground(&self, now: Monotonic) -> bool {
        self.on_ground_at.is_some_and(|time| is_recent(now, time))
    }

    /// Returns whether another vehicle with the same system id keeps the autopilot from being read.
    pub fn is_system_id_shared(&self, now: Monotonic) -> bool {
        self.vehicles.is_ambiguous(now)
    }

    /// Returns why the link's messages are not read as the autopilot's, if none is.
    pub fn describe_problem(&self, now: Monotonic) -> Option<String> {
        let system_id = self.system_id;
        if self.is_system_id_shared(now) {
            return Some(format!(
                "two vehicles on this link have used system id {system_id}, so neither is read; \
                 give each its own, and restart the node if only this unit's remains"
            ));
        }
        let [first_message_at, _] = self.activity?;
        if is_recent(now, first_message_at)
            || (self.last_own_message_at).is_some_and(|time| is_recent(now, time))
        {
            return None;
        }
        let others = Vec::from_iter(
            (self.other_autopilots.iter())
                .filter(|&(_, &time)| is_recent(now, time))
                .map(|((system, component), _)| format!("system {system}, component {component}")),
        );
        let expected = format!("system_id = {system_id}, component {AUTOPILOT_COMPONENT_ID}");
        Some(match others.is_empty() {
            true => {
                format!("the link carries MAVLink, but nothing from the autopilot ({expected})")
            }
            false => format!(
                "the link's autopilot is {}, not {expected}",
                others.join(" or ")
            ),
        })
    }
}

fn is_recent(now: Monotonic, time: Monotonic) -> bool {
    now - time <= HEARTBEAT_TIMEOUT
}
