//! A PX4 autopilot on a UDP link.

use std::net::UdpSocket;

use firemesh_interop::mavlink::MavMessage;
use firemesh_node::clock::read_wall_clock_ms;
use firemesh_types::UnixMs;
use mavlink::MavHeader;
use mavlink::dialects::common::{
    GLOBAL_POSITION_INT_DATA, GPS_RAW_INT_DATA, GpsFixType, SYSTEM_TIME_DATA,
};

use crate::fleet::{Fleet, MAVLINK_PORT, Node};
use crate::receiver::sleep_until_next_epoch;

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
            vy: 500,
            vz: -250,
            ..GLOBAL_POSITION_INT_DATA::default()
        });
        let header = MavHeader {
            system_id: 1,
            component_id: 1,
            sequence: 0,
        };
        let mut datagram = Vec::new();
        for message in [status, clock, position] {
            mavlink::write_v2_msg(&mut datagram, header, &message).unwrap();
        }
        (self.socket.send_to(&datagram, (node.host, MAVLINK_PORT))).unwrap();
    }
}
