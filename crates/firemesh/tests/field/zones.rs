//! Zones across the mesh of running nodes: from the command line, a file and a TAK client.

use std::fs;

use firemesh_node::alerts::AlertKind;
use serde_json::{Value, json};

use crate::alerts::{find_alert, wait_for_alert};
use crate::clients::{CotClient, TrafficListener};
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, wait_until};
use crate::receiver::{Receiver, format_epoch};

const UNIT_LIST: &str = "callsign,kind,role\nAlpha,drone,\nBase,crew,command\nCharlie,crew,\n";
const ALPHA_DIRECTORY: &str = "units/0000-alpha";
const BASE_DIRECTORY: &str = "units/0001-base";
const CHARLIE_DIRECTORY: &str = "units/0002-charlie";

#[track_caller]
pub fn run_command(fleet: &Fleet, arguments: &str, node: &Node, expected_code: i32) -> String {
    let (code, text) = fleet.run_node_command(arguments, node);
    assert_eq!(code, expected_code, "{text}");
    text
}

/// Waits until the zones in effect have the `expected` names, nearest first, and returns them.
pub fn wait_for_zones(node: &Node, expected: &[&str]) -> Vec<Value> {
    let description = format!("{} has the zones {expected:?}", node.host);
    wait_until(&description, STARTUP_TIMEOUT, || {
        let zones = node.get_json("/v1/zones")["features"].as_array()?.clone();
        let names = zones.iter().map(|zone| &zone["properties"]["name"]);
        names.eq(expected).then_some(zones)
    })
}

pub fn format_circle(uid: &str, name: &str, radius_m: u32) -> String {
    format!(
        "<event uid='{uid}' type='u-d-c-c'><point lat='44.2' lon='-121.3'/><detail><shape>\
         <ellipse major='{radius_m}' minor='{radius_m}' angle='360'/></shape><contact callsign='{name}'/></detail></event>"
    )
}

#[test]
fn no_fly_zone_crosses_the_mesh_and_reaches_the_alerts_the_pilot_and_tak() {
    let (fleet, autopilot) = (Fleet::enroll_units(UNIT_LIST), TrafficListener::start());
    let receivers = [6.0, 4.0].map(Receiver::start_stationary);
    let config = format!("{}\n{}", receivers[0].format_config(), autopilot.config);
    let alpha = fleet.start_configured_node(ALPHA_DIRECTORY, &config);
    let base = fleet.start_node(BASE_DIRECTORY, &receivers[1]);
    base.wait_until_live("Alpha");
    // Its centre is 111 m north of Alpha.
    let add = "zone add no-fly-zone --name Helispot --point 44.101,-121.3 --radius-m 300";
    assert!(run_command(&fleet, add, &alpha, 2).contains("command role"));
    run_command(&fleet, add, &base, 0);
    for node in [&alpha, &base] {
        let alert = wait_for_alert(node, AlertKind::InsideNoFlyZone);
        assert_eq!(alert.callsigns, ["Alpha"]);
        assert_eq!(
            alert.describe_details(),
            "\"Helispot\", edge 189 m away at 180 deg true"
        );
    }
    wait_until("the pilot is told", STARTUP_TIMEOUT, || {
        (autopilot.warnings.try_iter()).find(|text| text == "Inside no-fly zone, exit 189m S")
    });
    let mut client = CotClient::connect(&alpha);
    let uid = client
        .read_event_with("No-fly zone Helispot [until")
        .get_attribute("uid");

    assert!(run_command(&fleet, "zone withdraw helispot", &alpha, 2).contains("command role"));
    run_command(&fleet, "zone withdraw helispot", &base, 0);
    client.read_event_with(&format!("{uid}-delete"));
    CotClient::connect(&alpha).read_event_with(&format!("{uid}-delete"));
    wait_until("the alert ends", STARTUP_TIMEOUT, || {
        find_alert(&alpha, AlertKind::InsideNoFlyZone)
            .is_none()
            .then_some(())
    });
    let export =
        format!("history --messages --format geojson --config {ALPHA_DIRECTORY}/node.toml");
    let features = wait_until("the history has both", STARTUP_TIMEOUT, || {
        let history: Value = serde_json::from_str(&fleet.run_command(&export)).unwrap();
        history["features"]
            .as_array()
            .filter(|rows| rows.len() == 2)
            .cloned()
    });
    let [zone, withdrawal] = [0, 1].map(|index| &features[index]["properties"]);
    assert_eq!(
        features[0]["geometry"]["coordinates"],
        json!([-121.3, 44.101])
    );
    assert_eq!(
        (&zone["state"], &zone["radius_m"]),
        (&json!("no_fly_zone"), &json!(300.0))
    );
    assert_eq!(withdrawal["refers_to"], zone["message_id"]);
}

#[test]
fn imported_zones_survive_a_kill_a_partition_and_a_lost_disk_until_they_end() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(6.0),
    );
    let base = fleet.start_node(BASE_DIRECTORY, &receiver);
    let charlie = fleet.start_node(CHARLIE_DIRECTORY, &receiver);
    base.wait_until_live("Charlie");
    let features = [("SZ far", 44.12), ("SZ near", 44.09)].map(|(name, latitude)| {
        json!({"type": "Feature", "properties": {"name": name}, "geometry": {"type": "Point", "coordinates": [-121.3, latitude]}})
    });
    let file = json!({"type": "FeatureCollection", "features": features});
    fs::write(fleet.get_path("zones.geojson"), file.to_string()).unwrap();
    fleet.set_connected(&charlie, false);
    for _ in 0..2 {
        run_command(&fleet, "zone import zones.geojson --radius-m 112", &base, 0);
    }
    drop(base);
    let base = fleet.start_node(BASE_DIRECTORY, &receiver);
    fleet.set_connected(&charlie, true);
    wait_for_zones(&charlie, &["SZ near", "SZ far"]);
    let list = run_command(&fleet, "zone list", &charlie, 0);
    assert!(
        list.starts_with("Measured from the unit's last position, which is "),
        "{list}"
    );
    assert!(
        list.contains("SZ near: 1000 m at 180 deg true\n  from Base"),
        "{list}"
    );

    // Charlie still holds the zone that the empty disk must not take back.
    fleet.set_connected(&charlie, false);
    let alpha = fleet.start_node(ALPHA_DIRECTORY, &receiver);
    let id = wait_for_zones(&base, &["SZ near", "SZ far"])[0]["id"].clone();
    run_command(
        &fleet,
        &format!("zone withdraw {}", id.as_str().unwrap()),
        &base,
        0,
    );
    wait_until("Alpha has the withdrawal", STARTUP_TIMEOUT, || {
        let zones = alpha.get_json("/v1/zones");
        (zones["withdrawn"]
            .as_array()?
            .iter()
            .any(|zone| zone["id"] == id))
        .then_some(())
    });
    drop(base);
    fs::remove_dir_all(fleet.get_path(BASE_DIRECTORY).join("state")).unwrap();
    let base = fleet.start_node(BASE_DIRECTORY, &receiver);
    fleet.set_connected(&charlie, true);
    for node in [&charlie, &base] {
        wait_for_zones(node, &["SZ far"]);
    }

    run_command(
        &fleet,
        "zone add spot_fire --point 44.1,-121.3 --expires-in 5s",
        &charlie,
        0,
    );
    let mut client = CotClient::connect(&charlie);
    let uid = client
        .read_event_with("Spot fire [until")
        .get_attribute("uid");
    client.read_event_with(&format!("{uid}-delete"));
    for node in [&charlie, &base] {
        wait_for_zones(node, &["SZ far"]);
    }
}

#[test]
fn tak_client_draws_moves_and_deletes_a_hazard_and_needs_a_setting_for_a_safety_zone() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(6.0),
    );
    let base = fleet.start_node(BASE_DIRECTORY, &receiver);
    let charlie = fleet.start_node(CHARLIE_DIRECTORY, &receiver);
    base.wait_until_live("Charlie");
    let mut client = CotClient::connect(&base);
    client.send_text(&format_circle("first", "DZ 1", 200).repeat(3));
    client.send_text(&format_circle("second", "SZ 1", 200));
    client.read_event_with("NOT confirmed: 127.0.0.1 is not in output.cot.safety_zones_from");
    assert_eq!(base.get_json("/v1/zones")["withdrawn"], json!([]));
    let id = wait_for_zones(&charlie, &["DZ 1"])[0]["id"].clone();
    // Every client knows the uid that the node gives it.
    let format_deletion = |uid: &str| {
        format!(
            "<event uid='x' type='t-x-d-d'><detail><link uid='{uid}' relation='none'/></detail></event>"
        )
    };
    client.send_text(&format_deletion(&format!(
        "firemesh-zone-{}",
        id.as_str().unwrap()
    )));
    // Only the disk can keep this one.
    fleet.set_connected(&charlie, false);
    client.send_text(&format_circle("third", "DZ 2", 100));
    client.read_event_with("Drop zone DZ 2 [until");

    drop(base);
    let config = format!(
        "{}\noutput.cot.safety_zones_from = ['127.0.0.1']",
        receiver.format_config()
    );
    let base = fleet.start_configured_node(BASE_DIRECTORY, &config);
    fleet.set_connected(&charlie, true);
    base.wait_until_live("Charlie");
    let mut client = CotClient::connect(&base);
    client.send_text(&(format_circle("first", "DZ 1", 50) + &format_circle("second", "SZ 1", 200)));
    wait_for_zones(&charlie, &["SZ 1", "DZ 2", "DZ 1"]);
    client.send_text(&(format_deletion("first") + &format_circle("third", "Old DZ", 100)));
    wait_for_zones(&charlie, &["SZ 1"]);
    client.send_text(&format_circle("third", "DZ 2", 100));
    client.read_event_with("NOT confirmed: it was withdrawn");
}

#[test]
fn node_with_an_outvoted_time_confirms_no_zone() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let receivers = [4.0, 4.1, 4.2].map(Receiver::start_stationary);
    receivers[1].set_script(|time_ms| format_epoch(time_ms - 7_200_000, 4.1));
    let alpha = fleet.start_node(ALPHA_DIRECTORY, &receivers[0]);
    let _charlie = fleet.start_node(CHARLIE_DIRECTORY, &receivers[2]);
    alpha.wait_until_live("Charlie");
    let base = fleet.start_node(BASE_DIRECTORY, &receivers[1]);
    wait_until("the time is outvoted", STARTUP_TIMEOUT, || {
        let status = &base.get_json("/v1/status")["mesh"];
        (status["has_time_conflict"] == true && status["signing"] == "waiting_for_time")
            .then_some(())
    });
    let add = "zone add spot_fire --point 44.1,-121.3 --expires-in 1h";
    assert!(run_command(&fleet, add, &base, 2).contains("time differs"));
    run_command(&fleet, add, &alpha, 0);
}

#[test]
fn tak_client_that_missed_a_revocation_gets_the_deletion_also_after_restarts() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(6.0),
    );
    let base = fleet.start_node(BASE_DIRECTORY, &receiver);
    let mut charlie = fleet.start_node(CHARLIE_DIRECTORY, &receiver);
    charlie.wait_until_live("Base");
    run_command(
        &fleet,
        "zone add safety_zone --name Meadow --point 44.1,-121.3",
        &base,
        0,
    );
    let uid =
        (CotClient::connect(&charlie).read_event_with("Safety zone Meadow")).get_attribute("uid");
    let message_path = fleet.get_path(CHARLIE_DIRECTORY).join("state/messages");
    wait_until("the zone is stored", STARTUP_TIMEOUT, || {
        message_path.exists().then_some(())
    });
    drop(base);
    fleet.run_command("authority revoke authority Base --output change");
    charlie.submit_records(&fleet.get_path("change/records.bin"));
    for boot_index in 0..3 {
        if boot_index > 0 {
            drop(charlie);
            charlie = fleet.start_node(CHARLIE_DIRECTORY, &receiver);
        }
        wait_for_zones(&charlie, &[]);
        CotClient::connect(&charlie).read_event_with(&format!("{uid}-delete"));
        // The node confirms it once it has replaced the file of its messages.
        run_command(&fleet, "text Water", &charlie, 0);
    }
}
