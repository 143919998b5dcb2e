//! A PX4 autopilot on a UDP link.

use std::net::UdpSocket;

use firemesh_interop::mavlink::MavMessage;
use firemesh_node::clock::read_wall_clock_ms;
use firemesh_types::UnixMs;
use mavlink::MavHeader;
use mavlink::dialects::common::{
    EXTENDED_SYS_STATE_DATA, GLOBAL_POSITION_INT_DATA, GPS_RAW_INT_DATA, GpsFixType,
    HEARTBEAT_DATA, MavLandedState, MavModeFlag, MavSeverity, STATUSTEXT_DATA, SYS_STATUS_DATA,
    SYSTEM_TIME_DATA,
};

use crate::fleet::{Fleet, MAVLINK_PORT, Node};
use crate::receiver::sleep_until_next_epoch;

#[derive(Clone, Copy, PartialEq)]
pub enum FlightState {
    Flying,
    Crashing,
    OnGround,
}

pub struct Autopilot {
    socket: UdpSocket,
    boot_time_ms: UnixMs,
}

/// Starts Alpha with an autopilot as its position source.
pub fn start_drone(fleet: &Fleet) -> (Node, Autopilot) {
    let config = format!("position.mavlink.link = 'udpin:HOST:{MAVLINK_PORT}'");
    let autopilot = Autopilot {
        socket: UdpSocket::bind("127.0.0.1:0").unwrap(),
        boot_time_ms: read_wall_clock_ms(),
    };
    (
        fleet.start_configured_node("units/0000-alpha", &config),
        autopilot,
    )
}

impl Autopilot {
    /// Waits for the next 5 Hz epoch, and reports a flight east at 5 m/s that climbs at 2.5 m/s.
    pub fn send_epoch(&self, node: &Node, clock_error_ms: i64) {
        self.send_messages(node, clock_error_ms, [500, -250], Vec::new());
    }

    /// As `send_epoch`, at rest and with the charge of the battery.
    pub fn send_battery(&self, node: &Node, battery_remaining: i8) {
        let status = MavMessage::SYS_STATUS(SYS_STATUS_DATA {
            battery_remaining,
            ..Default::default()
        });
        self.send_messages(node, 0, [0, 0], vec![status]);
    }

    /// As `send_epoch`, at rest.
    pub fn send_flight_state(&self, node: &Node, state: FlightState) {
        let (base_mode, landed_state) = match state {
            FlightState::OnGround => (
                MavModeFlag::empty(),
                MavLandedState::MAV_LANDED_STATE_ON_GROUND,
            ),
            _ => (
                MavModeFlag::MAV_MODE_FLAG_SAFETY_ARMED,
                MavLandedState::MAV_LANDED_STATE_IN_AIR,
            ),
        };
        let mut messages = vec![
            MavMessage::HEARTBEAT(HEARTBEAT_DATA {
                base_mode,
                ..Default::default()
            }),
            MavMessage::EXTENDED_SYS_STATE(EXTENDED_SYS_STATE_DATA {
                landed_state,
                ..Default::default()
            }),
        ];
        messages.extend((state == FlightState::Crashing).then(|| {
            MavMessage::STATUSTEXT(STATUSTEXT_DATA {
                severity: MavSeverity::MAV_SEVERITY_EMERGENCY,
                text: "Crash: Disarming".into(),
                ..Default::default()
            })
        }));
        self.send_messages(node, 0, [0, 0], messages);
    }

    /// `vy` is east and `vz` down, in cm/s.
    fn send_messages(
        &self,
        node: &Node,
        clock_error_ms: i64,
        [vy, vz]: [i16; 2],
        extra_messages: Vec<MavMessage>,
    ) {
        let time_ms = sleep_until_next_epoch(200);
        let time_boot_ms = (time_ms - self.boot_time_ms) as u32;
        let status = MavMessage::GPS_RAW_INT(GPS_RAW_INT_DATA {
            time_usec: time_ms as u64 * 1000,
            fix_type: GpsFixType::GPS_FIX_TYPE_3D_FIX,
            ..GPS_RAW_INT_DATA::default()
        });
        let clock = MavMessage::SYSTEM_TIME(SYSTEM_TIME_DATA {
            time_unix_usec: (time_ms + clock_error_ms) as u64 * 1000,
            time_boot_ms,
        });
        let position = MavMessage::GLOBAL_POSITION_INT(GLOBAL_POSITION_INT_DATA {
            time_boot_ms,
            lat: 440_680_000,
            lon: -1_213_000_000,
            alt: 1_200_000,
            vy,
            vz,
            ..GLOBAL_POSITION_INT_DATA::default()
        });
        let header = MavHeader {
            system_id: 1,
            component_id: 1,
            sequence: 0,
        };
        let mut datagram = Vec::new();
        for message in [status, clock, position].into_iter().chain(extra_messages) {
            mavlink::write_v2_msg(&mut datagram, header, &message).unwrap();
        }
        (self.socket.send_to(&datagram, (node.host, MAVLINK_PORT))).unwrap();
    }
}
