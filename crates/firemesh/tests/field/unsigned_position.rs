//! A node that cannot sign still alerts its own unit, from its receiver's fix.

use std::time::Duration;

use firemesh_node::alerts::AlertKind;

use crate::alerts::{find_alert, wait_for_alert};
use crate::clients::CotClient;
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, check_repeatedly, wait_until};
use crate::perimeters::{INSIDE_MINUTES, OUTSIDE_MINUTES, submit_fire};
use crate::receiver::{Receiver, format_epoch};

const INSIDE: AlertKind = AlertKind::InsideBurnedGround;

fn retire_key(fleet: &Fleet, node: &Node, callsign: &str) {
    fleet.run_command(&format!(
        "authority rotate authority {callsign} --output rotated"
    ));
    node.submit_records(&fleet.get_path("rotated/records.bin"));
    wait_until("the key is retired", STARTUP_TIMEOUT, || {
        (node.get_mesh_status("signing") == "key_retired").then_some(())
    });
}

#[test]
fn crew_that_cannot_sign_is_alerted_in_burned_ground() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(OUTSIDE_MINUTES));
    let charlie = fleet.start_node("units/0002-charlie", &receiver);
    let signed = charlie.wait_until_live("Charlie");
    submit_fire(&fleet, &charlie);
    retire_key(&fleet, &charlie, "Charlie");

    receiver.set_script(|time_ms| format_epoch(time_ms, INSIDE_MINUTES));
    let alert = wait_for_alert(&charlie, INSIDE);
    let is_inside = |latitude_deg: f64| (latitude_deg - 44.0 - INSIDE_MINUTES / 60.0).abs() < 1e-4;
    assert!(is_inside(alert.latitude_deg.unwrap()), "{alert:?}");
    let event = CotClient::connect(&charlie).read_event_of("firemesh-inside_burned_ground-2");
    assert!(is_inside(event.get_attribute("lat").parse().unwrap()));
    let source = &charlie.get_json("/v1/status")["position_source"];
    assert!(is_inside(
        source["unsigned_position"]["latitude_deg"]
            .as_f64()
            .unwrap()
    ));
    // The picture holds signed positions only.
    let shown = charlie.find_unit("Charlie").unwrap();
    assert_eq!(shown.latitude_deg, signed.latitude_deg);

    receiver.set_script(|time_ms| format_epoch(time_ms, OUTSIDE_MINUTES));
    wait_until("the alert ends", STARTUP_TIMEOUT, || {
        find_alert(&charlie, INSIDE).is_none().then_some(())
    });
}

#[test]
fn fix_whose_time_is_refused_clears_no_alert() {
    let fleet = Fleet::enroll();
    let receivers = [OUTSIDE_MINUTES, 8.0, INSIDE_MINUTES].map(Receiver::start_stationary);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let _bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    let config = receivers[2].format_config() + "\napi.alerts.clear_delay_s = 1";
    let charlie = fleet.start_configured_node("units/0002-charlie", &config);
    for callsign in ["Alpha", "Bravo", "Charlie"] {
        charlie.wait_until_live(callsign);
    }
    submit_fire(&fleet, &alpha);
    wait_for_alert(&charlie, INSIDE);

    receivers[2].set_script(|time_ms| format_epoch(time_ms + 3_600_000, OUTSIDE_MINUTES));
    wait_until("the time is refused", STARTUP_TIMEOUT, || {
        (charlie.get_mesh_status("has_time_conflict") == true).then_some(())
    });
    check_repeatedly(Duration::from_secs(8), || {
        assert!(find_alert(&charlie, INSIDE).is_some());
    });
    assert!(charlie.get_json("/v1/status")["position_source"]["unsigned_position"].is_null());
}

#[test]
fn drone_that_cannot_sign_is_alerted_to_its_conflict() {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 8.0].map(Receiver::start_stationary);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let _bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    alpha.wait_until_live("Bravo");
    retire_key(&fleet, &alpha, "Alpha");
    assert_eq!(find_alert(&alpha, AlertKind::DroneConflict), None);

    receivers[0].set_script(|time_ms| format_epoch(time_ms, 8.0));
    let alert = wait_for_alert(&alpha, AlertKind::DroneConflict);
    assert_eq!(alert.callsigns, ["Alpha", "Bravo"]);
}
