//! What an autopilot is told while its own position or height is doubtful.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;

use firemesh_interop::mavlink::{MavMessage, MavlinkReader};
use firemesh_node::clock::read_wall_clock_ms;
use mavlink::MavHeader;
use mavlink::dialects::common::{
    ADSB_VEHICLE_DATA, AdsbFlags, GLOBAL_POSITION_INT_DATA, GPS_RAW_INT_DATA, GpsFixType,
};

use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, wait_until};
use crate::receiver::{Receiver, format_epoch, sleep_until_next_epoch};

const HEADER: MavHeader = MavHeader {
    system_id: 1,
    component_id: 1,
    sequence: 0,
};

/// Returns the node's connection, and the messages that arrive on it.
fn accept_connection(listener: &TcpListener) -> (TcpStream, mpsc::Receiver<MavMessage>) {
    let stream = listener.accept().unwrap().0;
    let mut reader = MavlinkReader::new(stream.try_clone().unwrap());
    let (sender, messages) = mpsc::channel();
    thread::spawn(move || {
        while let Ok((_, message)) = reader.read_any_message() {
            let _ = sender.send(message);
        }
    });
    (stream, messages)
}

/// Returns a function that sends an estimate at 44.101 N 121.3 W, and the messages that arrive.
fn accept_node(
    listener: &TcpListener,
    altitude_mm: i32,
) -> (impl FnMut() + use<>, mpsc::Receiver<MavMessage>) {
    let (mut stream, messages) = accept_connection(listener);
    let estimate = MavMessage::GLOBAL_POSITION_INT(GLOBAL_POSITION_INT_DATA {
        lat: 441_010_000,
        lon: -1_213_000_000,
        alt: altitude_mm,
        ..GLOBAL_POSITION_INT_DATA::default()
    });
    let mut frame = Vec::new();
    mavlink::write_v2_msg(&mut frame, HEADER, &estimate).unwrap();
    (move || stream.write_all(&frame).unwrap(), messages)
}

/// Starts Bravo with its traffic output to `listener`.
fn start_bravo(fleet: &Fleet, receiver: &Receiver, listener: &TcpListener) -> Node {
    let config = format!(
        "{}\noutput.mavlink.link = 'tcp:{}'",
        receiver.format_config(),
        listener.local_addr().unwrap()
    );
    fleet.start_configured_node("units/0001-bravo", &config)
}

#[test]
fn warning_follows_the_estimate_of_a_drone_that_has_lost_its_fix() {
    let fleet = Fleet::enroll();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    // Bravo's last fix is 3.7 km south of Alpha.
    let receivers = [6.0, 4.0].map(Receiver::start_stationary);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let bravo = start_bravo(&fleet, &receivers[1], &listener);
    bravo.wait_until_live("Alpha");
    bravo.wait_until_live("Bravo");
    receivers[1].set_script(|_| String::new());
    drop(alpha);

    let (mut send_estimate, messages) = accept_node(&listener, 0);
    let text = wait_until("the pilot is warned", 2 * STARTUP_TIMEOUT, || {
        send_estimate();
        messages.try_iter().find_map(|message| match message {
            MavMessage::STATUSTEXT(status) => Some(status.text.to_str().unwrap().to_owned())
                .filter(|text| text.starts_with("Drone")),
            _ => None,
        })
    });
    assert!(
        text.starts_with("Drone ALPHA lost ") && text.ends_with("s, 111m S"),
        "{text}"
    );
}

#[test]
fn level_drone_is_reported_at_the_autopilots_own_drifted_height() {
    let (fleet, listener) = (Fleet::enroll(), TcpListener::bind("127.0.0.1:0").unwrap());
    // Both receivers report 1127.4 m.
    let receivers = [6.0, 6.06].map(Receiver::start_stationary);
    let _alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let _bravo = start_bravo(&fleet, &receivers[1], &listener);
    let (mut send_estimate, messages) = accept_node(&listener, 1_087_400);
    wait_until("Alpha is reported at 1087 m", 2 * STARTUP_TIMEOUT, || {
        send_estimate();
        messages.try_iter().find(|message| {
            matches!(message, MavMessage::ADSB_VEHICLE(report) if (report.altitude - 1_087_400).abs() <= 500)
        })
    });
}

#[test]
fn level_drone_is_reported_level_after_a_step_of_the_estimate() {
    const RECEIVER_ALTITUDE_MM: i32 = 1_127_400;
    let (fleet, listener) = (Fleet::enroll(), TcpListener::bind("127.0.0.1:0").unwrap());
    let receiver = Receiver::start_stationary(6.0);
    let _alpha = fleet.start_node("units/0000-alpha", &receiver);
    let link = format!("link = 'tcp:{}'", listener.local_addr().unwrap());
    let config = format!("position.mavlink.{link}\noutput.mavlink.{link}");
    let bravo = fleet.start_configured_node("units/0001-bravo", &config);
    let (mut stream, messages) = accept_connection(&listener);
    let (boot_time_ms, [lat, lon]) = (read_wall_clock_ms(), [441_010_000, -1_213_000_000]);
    // A step of over 100 m is never taken for a drift, so the height stays disputed.
    for estimate_mm in [RECEIVER_ALTITUDE_MM, RECEIVER_ALTITUDE_MM + 110_000] {
        let description = format!("Alpha is reported at {estimate_mm} mm");
        wait_until(&description, 2 * STARTUP_TIMEOUT, || {
            let time_ms = sleep_until_next_epoch(200);
            let measurement = MavMessage::GPS_RAW_INT(GPS_RAW_INT_DATA {
                time_usec: time_ms as u64 * 1000,
                fix_type: GpsFixType::GPS_FIX_TYPE_3D_FIX,
                lat,
                lon,
                alt: RECEIVER_ALTITUDE_MM,
                alt_ellipsoid: RECEIVER_ALTITUDE_MM - 19_600,
                ..GPS_RAW_INT_DATA::default()
            });
            let estimate = MavMessage::GLOBAL_POSITION_INT(GLOBAL_POSITION_INT_DATA {
                time_boot_ms: (time_ms - boot_time_ms) as u32,
                lat,
                lon,
                alt: estimate_mm,
                ..GLOBAL_POSITION_INT_DATA::default()
            });
            for message in [measurement, estimate] {
                mavlink::write_v2_msg(&mut stream, HEADER, &message).unwrap();
            }
            let is_level = messages.try_iter().any(|message| {
                matches!(message, MavMessage::ADSB_VEHICLE(report) if (report.altitude - estimate_mm).abs() <= 1000)
            });
            bravo.find_unit("Bravo").filter(|_| is_level)
        });
    }
}

#[test]
fn pilot_is_warned_of_a_drone_without_a_height_once_the_own_height_is_old() {
    let (fleet, listener) = (Fleet::enroll(), TcpListener::bind("127.0.0.1:0").unwrap());
    let receivers = [6.0, 6.06].map(|north_minutes| {
        let receiver = Receiver::start_silent();
        // RMC alone has no height.
        receiver.set_script(move |time_ms| {
            let epoch = format_epoch(time_ms, north_minutes);
            epoch.split_inclusive('\n').next_back().unwrap().to_owned()
        });
        receiver
    });
    let _alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let _bravo = start_bravo(&fleet, &receivers[1], &listener);
    let (mut send_estimate, messages) = accept_node(&listener, 1_087_400);
    send_estimate();
    wait_until("the pilot is warned", 2 * STARTUP_TIMEOUT, || {
        messages.try_iter().find(|message| {
            matches!(message, MavMessage::STATUSTEXT(status) if status.text.to_str() == Ok("Drone ALPHA no height, 111m S"))
        })
    });
}

#[test]
fn other_vehicles_traffic_is_reported_to_the_own_autopilot() {
    let (fleet, listener) = (Fleet::enroll(), TcpListener::bind("127.0.0.1:0").unwrap());
    let receiver = Receiver::start_stationary(6.0);
    let _bravo = start_bravo(&fleet, &receiver, &listener);
    let (mut stream, messages) = accept_connection(&listener);
    let header = MavHeader {
        system_id: 2,
        ..HEADER
    };
    let aircraft = MavMessage::ADSB_VEHICLE(ADSB_VEHICLE_DATA {
        ICAO_address: 0xA1B2C3,
        lat: 441_010_000,
        lon: -1_213_000_000,
        flags: AdsbFlags::ADSB_FLAGS_VALID_COORDS,
        ..ADSB_VEHICLE_DATA::default()
    });
    wait_until("the aircraft is reported", 2 * STARTUP_TIMEOUT, || {
        mavlink::write_v2_msg(&mut stream, header, &aircraft).unwrap();
        (messages.try_iter()).find(|message| matches!(message, MavMessage::ADSB_VEHICLE(_)))
    });
}
