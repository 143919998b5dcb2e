//! MAVLink: an autopilot's position in, and traffic reports out.

mod battery;
mod estimate;
mod flight;
mod frames;
mod height_drift;
mod monitor;
mod position;
mod streams;
mod touchdown;
mod traffic;
mod vehicles;

use mavlink::dialects::common::{HEARTBEAT_DATA, MavAutopilot, MavState, MavType};
use mavlink::{MAVLinkV2MessageRaw, MavHeader};

pub use battery::BatteryMonitor;
pub use estimate::{Estimate, decode_estimate};
pub use flight::{FlightMonitor, FlightPhase};
pub use frames::read_message;
pub use mavlink::MavlinkReader;
pub use mavlink::dialects::common::MavMessage;
pub use mavlink::error::MessageReadError;
pub use monitor::{AutopilotMonitor, MessageSource};
pub use position::MavlinkDecoder;
pub use streams::{StreamRequester, TrafficRequester};
pub use traffic::{
    decode_adsb_vehicle, get_compass_point, make_adsb_profile, make_adsb_vehicle,
    make_pilot_warning, make_traffic_warning,
};

/// `MAV_COMP_ID_ADSB`: the node is a traffic receiver on board the vehicle.
const OWN_COMPONENT_ID: u8 = 156;
const AUTOPILOT_COMPONENT_ID: u8 = 1;
/// 2 g. An estimate whose speed grows faster is wrong.
const MAX_ACCELERATION_MPS2: f64 = 20.0;

/// Numbers and serializes the MAVLink 2 frames of one link.
#[derive(Debug)]
pub struct MavlinkEncoder {
    header: MavHeader,
}

impl MavlinkEncoder {
    /// `system_id` is the vehicle's.
    pub fn new(system_id: u8) -> Self {
        Self {
            header: MavHeader {
                system_id: system_id.into(),
                component_id: OWN_COMPONENT_ID,
                sequence: 0,
            },
        }
    }

    pub fn encode(&mut self, message: &MavMessage) -> Vec<u8> {
        let mut frame = MAVLinkV2MessageRaw::new();
        frame.serialize_message(self.header, message);
        self.header.sequence = self.header.sequence.wrapping_add(1);
        frame.raw_bytes().to_vec()
    }
}

/// Returns the message that announces the node to autopilots and routers.
pub fn make_heartbeat(is_healthy: bool) -> MavMessage {
    MavMessage::HEARTBEAT(HEARTBEAT_DATA {
        mavtype: MavType::MAV_TYPE_ADSB,
        autopilot: MavAutopilot::MAV_AUTOPILOT_INVALID,
        system_status: match is_healthy {
            true => MavState::MAV_STATE_ACTIVE,
            false => MavState::MAV_STATE_CRITICAL,
        },
        mavlink_version: 3,
        ..HEARTBEAT_DATA::default()
    })
}

fn is_from_autopilot(header: MavHeader, system_id: u8) -> bool {
    (header.system_id, header.component_id) == (system_id.into(), AUTOPILOT_COMPONENT_ID)
}
