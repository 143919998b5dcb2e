//! Heights, velocities and framing of the outputs, and the spreading of a perimeter.

use std::fs;
use std::thread;
use std::time::Duration;

use crate::autopilot::start_drone;
use crate::clients::{CotClient, TrafficListener};
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, wait_until};
use crate::receiver::Receiver;

fn start_observer(fleet: &Fleet) -> (Node, TrafficListener, Receiver) {
    let (receiver, traffic) = (Receiver::start_stationary(4.0), TrafficListener::start());
    let config = format!("{}\n{}", receiver.format_config(), traffic.config);
    (
        fleet.start_configured_node("units/0001-bravo", &config),
        traffic,
        receiver,
    )
}

#[test]
fn cot_has_ellipsoid_height_and_adsb_has_sea_level_height_of_other_drones_only() {
    let fleet = Fleet::enroll();
    let (bravo, traffic, _bravo_receiver) = start_observer(&fleet);
    let receiver = Receiver::start_stationary(4.1);
    let _nodes =
        ["units/0000-alpha", "units/0002-charlie"].map(|path| fleet.start_node(path, &receiver));
    bravo.wait_until_live("Alpha");
    bravo.wait_until_live("Charlie");
    let event = CotClient::connect(&bravo).read_event_of("firemesh-0");
    assert!((event.get_attribute("hae").parse::<f64>().unwrap() - 1107.8).abs() <= 0.5);
    for _ in 0..10 {
        let (_, report) = traffic.reports.recv_timeout(STARTUP_TIMEOUT).unwrap();
        assert_eq!(report.callsign.to_str(), Ok("ALPHA"));
        assert!((report.altitude - 1_127_400).abs() <= 500, "{report:?}");
    }
}

#[test]
fn autopilot_velocity_keeps_its_unit_and_sign() {
    let fleet = Fleet::enroll();
    let (_bravo, traffic, _bravo_receiver) = start_observer(&fleet);
    let (alpha, autopilot) = start_drone(&fleet);
    let (_, report) = wait_until("a traffic report arrives", STARTUP_TIMEOUT, || {
        autopilot.send_epoch(&alpha, 0);
        traffic.reports.try_recv().ok()
    });
    assert_eq!(
        (report.ver_velocity, report.hor_velocity, report.heading),
        (250, 500, 9000)
    );
}

#[test]
fn cot_stream_has_nothing_between_events_and_answers_a_ping() {
    let fleet = Fleet::enroll();
    let (bravo, _traffic, _receiver) = start_observer(&fleet);
    bravo.wait_until_live("Bravo");
    let mut client = CotClient::connect(&bravo);
    for _ in 0..4 {
        let event = client.read_event();
        assert!(event.0.starts_with("<?xml "), "{:?}", event.0);
    }
    assert_eq!(
        client.read_event_of("firemesh-1").get_attribute("callsign"),
        "Bravo"
    );
    client.send_text("<event version='2.0' uid='phone-ping' type='t-x-c-t'></event>");
    assert_eq!(
        client.read_event_of("takPong").get_attribute("type"),
        "t-x-c-t-r"
    );
}

#[test]
fn signed_perimeter_spreads_and_alerts_a_crew_on_an_unburned_island() {
    let fleet = Fleet::enroll();
    let (bravo, _traffic, receiver) = start_observer(&fleet);
    let charlie = fleet.start_node("units/0002-charlie", &receiver);
    charlie.wait_until_live("Bravo");
    // The shell's zigzag survives simplification, so the payload takes many frames.
    let make_ring = |radius_deg: f64, vertex_count: u32| {
        Vec::from_iter((0..vertex_count).map(|index| {
            let angle = std::f64::consts::TAU * f64::from(index) / f64::from(vertex_count);
            let radius_deg = radius_deg + 3e-4 * f64::from(index % 2);
            [
                -121.3 + radius_deg * angle.cos(),
                44.067 + radius_deg * angle.sin(),
            ]
        }))
    };
    let rings = [make_ring(0.2, 3000), make_ring(0.02, 8)];
    let polygon = serde_json::json!({"type": "Polygon", "coordinates": rings});
    fs::write(fleet.get_path("ring.geojson"), polygon.to_string()).unwrap();
    let summary = fleet.run_command("inspect perimeter ring.geojson --point 44.06667,-121.3");
    assert!(summary.contains("\"burned\": false"), "{summary}");

    fleet.run_command("authority perimeter authority ring.geojson --output perimeter");
    bravo.submit_records(&fleet.get_path("perimeter/records.bin"));
    wait_until("the perimeter arrives", STARTUP_TIMEOUT, || {
        (charlie.get_json("/v1/status")["perimeter"]["name"] == "ring").then_some(())
    });
    thread::sleep(Duration::from_secs(1));
    let alerts = charlie.get_json("/v1/alerts").to_string();
    assert!(alerts.contains("inside_burned_ground"), "{alerts}");
}
