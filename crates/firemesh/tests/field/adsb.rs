//! An aircraft that only other units hear.

use std::fs;
use std::io::Write;
use std::net::TcpListener;
use std::thread;
use std::time::Duration;

use firemesh_node::alerts::AlertKind;

use crate::alerts::wait_for_alert;
use crate::clients::{CotClient, TrafficListener};
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, wait_until};
use crate::receiver::Receiver;

/// A helicopter that hovers 330 m north of Alpha, and an airliner above it.
const TRACK_LINES: &str = "MSG,3,1,1,A1B2C3,1,,,,,N123,3700,0,0,44.103,-121.3,0,,,,,0\r\n\
    MSG,3,1,1,ABCDEF,1,,,,,UAL1,35000,450,90,44.1,-121.3,0,,,,,0\r\n";

/// Returns the setting that connects a node to it.
fn start_adsb_receiver() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let config = format!("adsb.link = 'tcp:{}'", listener.local_addr().unwrap());
    thread::spawn(move || {
        let mut stream = listener.accept().unwrap().0;
        while stream.write_all(TRACK_LINES.as_bytes()).is_ok() {
            thread::sleep(Duration::from_millis(500));
        }
    });
    config
}

/// Returns the reporter once `node` lists the helicopter alone.
fn find_reporter(node: &Node) -> Option<u64> {
    match &node.get_json("/v1/adsb")["aircraft"].as_array()?[..] {
        [aircraft] if aircraft["callsign"] == "N123" => aircraft["reported_by"].as_u64(),
        _ => None,
    }
}

#[test]
fn drone_without_a_receiver_is_warned_until_the_last_reporter_ends() {
    let (fleet, autopilot) = (Fleet::enroll(), TrafficListener::start());
    let receivers = [6.0, 4.0].map(Receiver::start_stationary);
    let config = format!("{}\n{}", receivers[0].format_config(), autopilot.config);
    let alpha = fleet.start_configured_node("units/0000-alpha", &config);
    let start_hearer = |directory| {
        let config = format!(
            "{}\n{}",
            receivers[1].format_config(),
            start_adsb_receiver()
        );
        fleet.start_configured_node(directory, &config)
    };
    let bravo = start_hearer("units/0001-bravo");
    let details = wait_for_alert(&alpha, AlertKind::AircraftConflict).describe_details();
    assert!(
        details.starts_with("N123 (ADS-B via Bravo, unverified)"),
        "{details}"
    );
    wait_until("the autopilot has the track", STARTUP_TIMEOUT, || {
        (autopilot.reports.try_iter()).find(|(_, report)| report.lat == 441_030_000)
    });
    wait_until("the pilot is told", STARTUP_TIMEOUT, || {
        (autopilot.warnings.try_iter()).find(|text| text == "Aircraft N123 on ADS-B, 334m N")
    });
    CotClient::connect(&alpha).read_event_with("N123 [ADS-B via Bravo]");

    let charlie = start_hearer("units/0002-charlie");
    alpha.wait_until_live("Charlie");
    wait_until("Bravo reports it", STARTUP_TIMEOUT, || {
        find_reporter(&alpha).filter(|id| *id == 1)
    });
    drop(bravo);
    wait_until("Charlie reports it", STARTUP_TIMEOUT, || {
        find_reporter(&alpha).filter(|id| *id == 2)
    });
    drop(charlie);
    wait_until("the track ends", STARTUP_TIMEOUT, || {
        (alpha.get_json("/v1/adsb")["aircraft"]
            .as_array()?
            .is_empty())
        .then_some(())
    });
    let history = fleet.run_command("history --messages --config units/0000-alpha/node.toml");
    assert!(!history.contains("traffic"), "{history}");
    let stored = fs::read(fleet.get_path("units/0000-alpha/state/messages")).unwrap_or_default();
    assert!(!stored.windows(4).any(|bytes| bytes == b"N123"));
}
