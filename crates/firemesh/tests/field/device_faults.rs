//! Autopilots, receivers and clients that are misconfigured, shared, parked or cut off.

use std::collections::BTreeSet;
use std::net::UdpSocket;
use std::time::Duration;

use firemesh_interop::mavlink::{MavMessage, MavlinkReader};
use firemesh_node::api::Condition;
use firemesh_node::clock::read_wall_clock_ms;
use mavlink::MavHeader;
use mavlink::dialects::common::{
    GLOBAL_POSITION_INT_DATA, GPS_RAW_INT_DATA, GpsFixType, HEARTBEAT_DATA, MavAutopilot,
    MavModeFlag, MavState,
};

use crate::clients::{CotClient, CotEvent, TrafficListener};
use crate::fleet::{Fleet, MAVLINK_PORT, Node, STARTUP_TIMEOUT, check_repeatedly, wait_until};
use crate::perimeters::submit_fire;
use crate::receiver::{Receiver, format_epoch, format_sentence};

/// An autopilot at rest, level with the receivers, on a UDP port of its own.
struct Vehicle {
    socket: UdpSocket,
    header: MavHeader,
    boot_time_ms: i64,
    latitude: i32,
    is_armed: bool,
}

impl Vehicle {
    /// It is 11 m north of a receiver at 6 minutes.
    fn new(node: &Node) -> Self {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.connect((node.host, MAVLINK_PORT)).unwrap();
        socket.set_nonblocking(true).unwrap();
        Self {
            socket,
            header: MavHeader {
                system_id: 1,
                component_id: 1,
                sequence: 0,
            },
            boot_time_ms: read_wall_clock_ms() - 900_000,
            latitude: 441_001_000,
            is_armed: true,
        }
    }

    /// Sends an epoch, and returns what has arrived.
    fn exchange_messages(&self) -> Vec<MavMessage> {
        let (time_ms, lat, lon, alt) = (
            read_wall_clock_ms(),
            self.latitude,
            -1_213_000_000,
            1_127_400,
        );
        let mut base_mode = MavModeFlag::empty();
        base_mode.set(MavModeFlag::MAV_MODE_FLAG_SAFETY_ARMED, self.is_armed);
        let mut datagram = Vec::new();
        for message in [
            MavMessage::HEARTBEAT(HEARTBEAT_DATA {
                autopilot: MavAutopilot::MAV_AUTOPILOT_PX4,
                base_mode,
                system_status: match self.is_armed {
                    true => MavState::MAV_STATE_ACTIVE,
                    false => MavState::MAV_STATE_STANDBY,
                },
                ..HEARTBEAT_DATA::default()
            }),
            MavMessage::GPS_RAW_INT(GPS_RAW_INT_DATA {
                time_usec: time_ms as u64 * 1000,
                fix_type: GpsFixType::GPS_FIX_TYPE_3D_FIX,
                lat,
                lon,
                alt,
                ..GPS_RAW_INT_DATA::default()
            }),
            MavMessage::GLOBAL_POSITION_INT(GLOBAL_POSITION_INT_DATA {
                time_boot_ms: (time_ms - self.boot_time_ms) as u32,
                lat,
                lon,
                alt,
                ..GLOBAL_POSITION_INT_DATA::default()
            }),
        ] {
            mavlink::write_v2_msg(&mut datagram, self.header, &message).unwrap();
        }
        // The node may not listen yet.
        let _ = self.socket.send(&datagram);
        let mut buffer = [0; 512];
        Vec::from_iter(std::iter::from_fn(|| {
            let length = self.socket.recv(&mut buffer).ok()?;
            Some(
                MavlinkReader::new(&buffer[..length])
                    .read_any_message()
                    .unwrap()
                    .1,
            )
        }))
    }

    fn wait_for_message(&self, description: &str, is_expected: impl Fn(&MavMessage) -> bool) {
        wait_until(description, STARTUP_TIMEOUT, || {
            self.exchange_messages().into_iter().find(&is_expected)
        });
    }
}

fn is_traffic_report(message: &MavMessage) -> bool {
    matches!(message, MavMessage::ADSB_VEHICLE(_))
}

fn start_alpha(fleet: &Fleet) -> (Node, Vehicle) {
    let link = format!("link = 'udpin:HOST:{MAVLINK_PORT}'");
    let config = format!("position.mavlink.{link}\noutput.mavlink.{link}");
    let alpha = fleet.start_configured_node("units/0000-alpha", &config);
    let vehicle = Vehicle::new(&alpha);
    (alpha, vehicle)
}

/// `pointer` leads to the source or output in the status.
fn wait_for_problem(node: &Node, pointer: &str, expected: &str, mut drive_devices: impl FnMut()) {
    wait_until(
        &format!("{pointer} has the problem {expected:?}"),
        STARTUP_TIMEOUT,
        || {
            drive_devices();
            let status = node.get_json("/v1/status");
            let problem = status.pointer(pointer)?["problem"].as_str();
            (problem.map_or(expected.is_empty(), |text| {
                !expected.is_empty() && text.contains(expected)
            }))
            .then_some(())
        },
    );
}

#[test]
fn second_vehicle_with_the_system_id_is_named_and_never_shown() {
    let fleet = Fleet::enroll();
    let (alpha, vehicle) = start_alpha(&fleet);
    let other = Vehicle {
        boot_time_ms: read_wall_clock_ms() - 500_000,
        latitude: 441_006_400,
        ..Vehicle::new(&alpha)
    };
    let wait_for_condition = |expected, senders: &[&Vehicle]| {
        wait_until(&format!("Alpha is {expected:?}"), STARTUP_TIMEOUT, || {
            senders
                .iter()
                .for_each(|sender| drop(sender.exchange_messages()));
            let unit = alpha.find_unit("Alpha")?;
            assert_eq!(unit.latitude_deg, 44.1001);
            (unit.condition == expected).then_some(())
        })
    };
    wait_for_condition(Condition::Live, &[&vehicle]);
    wait_for_condition(Condition::NoFix, &[&other, &vehicle]);
    wait_for_problem(&alpha, "/position_source", "two vehicles", || {});
    wait_for_condition(Condition::Live, &[&vehicle]);
    wait_for_problem(&alpha, "/position_source", "", || {
        drop(vehicle.exchange_messages())
    });
}

#[test]
fn traffic_goes_to_the_autopilot_and_not_to_a_gimbal_on_its_port() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(6.0));
    let _bravo = fleet.start_node("units/0001-bravo", &receiver);
    let (alpha, vehicle) = start_alpha(&fleet);
    vehicle.wait_for_message("Bravo is reported", is_traffic_report);
    let mut gimbal = Vehicle::new(&alpha);
    gimbal.header.component_id = 154;
    let mut report_count = 0;
    wait_until("Bravo is still reported", STARTUP_TIMEOUT, || {
        report_count += vehicle
            .exchange_messages()
            .into_iter()
            .filter(is_traffic_report)
            .count();
        assert_eq!(gimbal.exchange_messages(), []);
        (report_count >= 4).then_some(())
    });
}

#[test]
fn parked_drone_is_reported_only_to_an_autopilot_in_flight() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(6.0));
    let _bravo = fleet.start_node("units/0001-bravo", &receiver);
    let (alpha, mut vehicle) = start_alpha(&fleet);
    vehicle.is_armed = false;
    let assert_no_report = || assert!(!vehicle.exchange_messages().iter().any(is_traffic_report));
    wait_until("Bravo is live", STARTUP_TIMEOUT, || {
        assert_no_report();
        alpha
            .find_unit("Bravo")
            .filter(|unit| unit.condition == Condition::Live)
    });
    check_repeatedly(Duration::from_secs(2), assert_no_report);
    vehicle.is_armed = true;
    vehicle.wait_for_message("Bravo is reported", is_traffic_report);
}

#[test]
fn pilot_is_told_when_the_radio_is_cut_off_and_when_it_is_back() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(6.0));
    let _bravo = fleet.start_node("units/0001-bravo", &receiver);
    let (alpha, vehicle) = start_alpha(&fleet);
    vehicle.wait_for_message("Bravo is reported", is_traffic_report);
    for (is_connected, text, state) in [
        (
            false,
            "firemesh: no radio contact, traffic unknown",
            MavState::MAV_STATE_CRITICAL,
        ),
        (true, "firemesh: working again", MavState::MAV_STATE_ACTIVE),
    ] {
        fleet.set_connected(&alpha, is_connected);
        vehicle.wait_for_message(text, |message| {
            matches!(message, MavMessage::STATUSTEXT(status) if status.text.to_str() == Ok(text))
        });
        vehicle.wait_for_message("the heartbeat agrees", |message| {
            matches!(message, MavMessage::HEARTBEAT(heartbeat) if heartbeat.system_status == state)
        });
    }
}

#[test]
fn drone_that_nobody_hears_says_so_in_every_output_and_gives_no_all_clear() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(5.7));
    let _others =
        ["units/0001-bravo", "units/0002-charlie"].map(|unit| fleet.start_node(unit, &receiver));
    let (alpha, vehicle) = start_alpha(&fleet);
    vehicle.wait_for_message("Bravo is reported", is_traffic_report);
    let wait_for_text = |text| {
        vehicle.wait_for_message(text, |message| {
            matches!(message, MavMessage::STATUSTEXT(status) if status.text.to_str() == Ok(text))
        })
    };
    *fleet.mute_host.lock().unwrap() = Some(alpha.host);
    wait_for_text("firemesh: other units do not see this drone");
    let report = alpha.get_json("/v1/alerts");
    assert_eq!(report["incomplete_reasons"][0], "unheard");
    assert!(report["alerts"].is_null(), "{report}");
    assert_eq!(alpha.get_mesh_status("is_unheard"), true);
    let (_, text) = fleet.run_node_command("status", &alpha);
    assert!(text.contains("no other unit confirms them"), "{text}");
    let event = CotClient::connect(&alpha).read_event_of("firemesh-unheard-0");
    assert!(event.0.contains("Not seen by other units"), "{}", event.0);

    *fleet.mute_host.lock().unwrap() = None;
    wait_for_text("firemesh: working again");
    assert_eq!(alpha.get_mesh_status("is_unheard"), false);
}

#[test]
fn drone_without_a_velocity_is_reported_with_that_of_its_positions() {
    let (fleet, traffic) = (Fleet::enroll(), TrafficListener::start());
    let receivers = [Receiver::start_silent(), Receiver::start_stationary(6.0)];
    let start_ms = read_wall_clock_ms();
    // 15 m/s north.
    receivers[0].set_script(move |time_ms| {
        let epoch = format_epoch(time_ms, 5.0 + (time_ms - start_ms) as f64 * 0.015 / 1853.0);
        let bodies = epoch
            .lines()
            .map(|line| line[1..line.len() - 3].replace("0.00,0.00", ","));
        bodies.map(|body| format_sentence(&body)).collect()
    });
    let _alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let config = format!("{}\n{}", receivers[1].format_config(), traffic.config);
    let _bravo = fleet.start_configured_node("units/0001-bravo", &config);
    let report = wait_until("a velocity is flagged valid", STARTUP_TIMEOUT, || {
        let mut reports = traffic.reports.try_iter().map(|(_, report)| report);
        reports.find(|report| report.flags.bits() & 8 != 0)
    });
    assert!(
        report.heading == 0 && report.hor_velocity.abs_diff(1500) <= 150,
        "{report:?}"
    );
}

#[test]
fn status_names_a_wrong_system_id_and_an_output_that_cannot_be_opened() {
    let fleet = Fleet::enroll();
    let config = format!(
        "position.mavlink.link = 'udpin:HOST:{MAVLINK_PORT}'\n\
         output.mavlink.link = 'serial:{}:57600'",
        fleet.get_path("absent-port").display()
    );
    let alpha = fleet.start_configured_node("units/0000-alpha", &config);
    wait_for_problem(&alpha, "/outputs/0", "No such file", || {});
    wait_for_problem(&alpha, "/position_source", "no data arrives", || {});
    let mut vehicle = Vehicle::new(&alpha);
    wait_for_problem(&alpha, "/position_source", "baud rate", || {
        vehicle
            .socket
            .send(b"$GPTXT,01,01,02,not MAVLink*00\r\n")
            .unwrap();
    });
    for (system_id, expected) in [(7, "is system 7, component 1, not system_id = 1"), (1, "")] {
        vehicle.header.system_id = system_id;
        wait_for_problem(&alpha, "/position_source", expected, || {
            drop(vehicle.exchange_messages())
        });
    }
    let status = fleet.run_node_command("status", &alpha).1;
    assert!(
        status.contains("absent-port:57600: No such file"),
        "{status}"
    );
}

#[test]
fn output_on_the_port_of_another_source_is_refused() {
    let fleet = Fleet::enroll();
    for (position, output_link) in [
        (
            "nmea.link = 'serial:/dev/ttyS9:9600'",
            "serial:/dev/ttyS9:9600",
        ),
        (
            "mavlink.link = 'serial:/dev/ttyS9:57600'",
            "serial:/dev/ttyS9:115200",
        ),
        (
            "mavlink.link = 'udpin:0.0.0.0:14540'",
            "udpin:127.0.0.1:14540",
        ),
    ] {
        let config =
            format!("position.{position}\noutput.mavlink.link = '{output_link}'\n[radio.udp]\n");
        std::fs::write(fleet.get_path("node.toml"), config).unwrap();
        let (code, text) = fleet.try_command("node --config node.toml");
        assert!(code == 2 && text.contains("line 2: link"), "{text}");
    }
}

#[test]
fn lost_shapes_of_a_perimeter_are_sent_again_within_seconds() {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.set_nonblocking(true).unwrap();
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(6.0));
    let config = format!(
        "{}\noutput.cot.udp_destination = '{}'",
        receiver.format_config(),
        socket.local_addr().unwrap()
    );
    let alpha = fleet.start_configured_node("units/0000-alpha", &config);
    submit_fire(&fleet, &alpha);
    let (mut send_times, mut datagram) = (BTreeSet::new(), [0; 65_536]);
    wait_until(
        "the first shape is sent three times",
        STARTUP_TIMEOUT,
        || {
            while let Ok(length) = socket.recv(&mut datagram) {
                let event = CotEvent(String::from_utf8(datagram[..length].to_vec()).unwrap());
                if event.get_attribute("uid") == "firemesh-perimeter-0" {
                    send_times.insert(event.get_time_ms("start"));
                }
            }
            (send_times.len() >= 3).then_some(())
        },
    );
}
