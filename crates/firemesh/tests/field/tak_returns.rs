//! What has ended stays ended, through a client's repeat or absence, a second import and a restart.

use std::{fs, thread};

use firemesh_node::alert_log::read_alert_log;
use serde_json::{Value, json};

use crate::clients::CotClient;
use crate::emergencies::{
    UNIT_LIST, format_beacon, format_cancellation, post_json, start_base_and_crew,
};
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, wait_until};
use crate::perimeters::{submit_fire, write_fire};
use crate::receiver::Receiver;
use crate::zones::{format_circle, run_command, wait_for_zones};

const BASE_DIRECTORY: &str = "units/0001-base";

fn start_base(fleet: &Fleet, receiver: &Receiver) -> Node {
    let config = format!(
        "{}\noutput.cot.safety_zones_from = ['127.0.0.1']",
        receiver.format_config()
    );
    let base = fleet.start_configured_node(BASE_DIRECTORY, &config);
    base.wait_until_live("Base");
    base
}

/// Writes a point for each name and latitude.
fn write_zones(fleet: &Fleet, file_name: &str, points: &[(&str, f64)]) {
    let features = points.iter().map(|(name, latitude)| {
        json!({"type": "Feature", "properties": {"name": name}, "geometry": {"type": "Point", "coordinates": [-121.3, latitude]}})
    });
    let file = json!({"type": "FeatureCollection", "features": Vec::from_iter(features)});
    fs::write(fleet.get_path(file_name), file.to_string()).unwrap();
}

fn format_renewal(zone: &Value) -> Value {
    let properties = &zone["properties"];
    json!({"zones": [{
        "kind": properties["kind"], "name": properties["name"], "radius_m": properties["radius_m"],
        "geometry": zone["geometry"], "replaces": zone["id"],
    }]})
}

/// Waits until the ledger has the imported zones, and so the withdrawal before them.
fn wait_for_ledger(fleet: &Fleet) {
    let path = fleet.get_path(BASE_DIRECTORY).join("state/zone-ledger");
    wait_until("the ledger is stored", STARTUP_TIMEOUT, || {
        (path.metadata().ok()?.len() > 64 * 8).then_some(())
    });
}

#[test]
fn withdrawal_outlasts_its_message_and_a_restart() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(4.0),
    );
    let base = start_base(&fleet, &receiver);
    let (mut client, drawing) = (
        CotClient::connect(&base),
        format_circle("first", "SZ 1", 100),
    );
    client.send_text(&drawing);
    let uid = client.read_event_with("SZ 1 [until").get_attribute("uid");
    drop(client);
    let id = wait_for_zones(&base, &["SZ 1"])[0]["id"].clone();
    post_json(
        &base,
        &format!("/v1/zones/{}/withdrawal", id.as_str().unwrap()),
        &json!({}),
    );
    let points = Vec::from_iter((0..64).map(|index| ("SZ", 44.3 + 0.001 * f64::from(index))));
    write_zones(&fleet, "zones.geojson", &points);
    run_command(&fleet, "zone import zones.geojson", &base, 0);
    assert_eq!(base.get_json("/v1/zones")["withdrawn"], json!([]));
    wait_for_ledger(&fleet);
    drop(base);

    let base = start_base(&fleet, &receiver);
    CotClient::connect(&base).read_event_with(&format!("{uid}-delete"));
    let mut client = CotClient::connect(&base);
    client.send_text(&drawing);
    client.read_event_with("NOT confirmed: it was withdrawn");
}

#[test]
fn renewed_zone_follows_its_drawing_and_a_stale_renewal_is_refused() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(4.0),
    );
    let base = start_base(&fleet, &receiver);
    let mut client = CotClient::connect(&base);
    client.send_text(&format_circle("first", "SZ 1", 100));
    let renewal = format_renewal(&wait_for_zones(&base, &["SZ 1"])[0]);
    // A client repeats its request, also while the first is open.
    thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| post_json(&base, "/v1/zones", &renewal));
        }
    });
    let is_conflict = |path: &str, body: &Value| {
        let request = ureq::post(base.format_url(path)).content_type("application/json");
        matches!(
            request.send(body.to_string()),
            Err(ureq::Error::StatusCode(409))
        )
    };
    wait_for_zones(&base, &["SZ 1"]);
    client.send_text(&format_circle("first", "SZ 2", 50));
    wait_for_zones(&base, &["SZ 2"]);
    assert!(is_conflict("/v1/zones", &renewal));
    wait_for_zones(&base, &["SZ 2"]);
}

#[test]
fn repeated_drawing_does_not_undo_its_replacement() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(4.0),
    );
    let base = start_base(&fleet, &receiver);
    let mut client = CotClient::connect(&base);
    let drawing = format_circle("first", "SZ 1", 300);
    client.send_text(&drawing);
    let mut replacement = format_renewal(&wait_for_zones(&base, &["SZ 1"])[0]);
    replacement["zones"][0]["radius_m"] = json!(50);
    post_json(&base, "/v1/zones", &replacement);
    // Events are handled in order, so the second zone shows that the repeat has been handled.
    client.send_text(&(drawing + &format_circle("second", "SZ 1", 70)));
    let radii = wait_until("the second drawing is a zone", STARTUP_TIMEOUT, || {
        let zones = base.get_json("/v1/zones");
        let radii = (zones["features"].as_array()?.iter())
            .filter_map(|zone| zone["properties"]["radius_m"].as_f64());
        Some(Vec::from_iter(radii)).filter(|radii| radii.contains(&70.0))
    });
    assert!(radii.len() == 2 && radii.contains(&50.0), "{radii:?}");
}

#[test]
fn second_import_revives_no_zone_and_moves_one_that_has_changed() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(4.0),
    );
    let base = start_base(&fleet, &receiver);
    write_zones(
        &fleet,
        "day-1.geojson",
        &[("SZ-1", 44.1), ("SZ-2", 44.2), ("Spot fire 1", 44.3)],
    );
    run_command(&fleet, "zone import day-1.geojson", &base, 0);
    run_command(&fleet, "zone withdraw SZ-1", &base, 0);
    run_command(&fleet, "zone import day-1.geojson", &base, 0);
    wait_for_zones(&base, &["SZ-2", "Spot fire 1"]);

    // Another file's spot fire is another fire.
    write_zones(
        &fleet,
        "day-2.geojson",
        &[("Spot fire 1", 44.4), ("SZ-2", 44.5)],
    );
    let output = run_command(&fleet, "zone import day-2.geojson", &base, 0);
    assert!(output.contains("SZ-2: WITHDRAWN"), "{output}");
    run_command(&fleet, "zone import day-1.geojson", &base, 0);
    wait_for_zones(&base, &["Spot fire 1", "Spot fire 1", "SZ-2"]);
    run_command(&fleet, "zone import day-1.geojson --restore", &base, 0);
    wait_for_zones(&base, &["SZ-1", "SZ-2", "Spot fire 1", "Spot fire 1"]);
}

#[test]
fn returning_client_gets_the_cancellation_also_after_a_restart() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let (base, crew, receiver) = start_base_and_crew(&fleet, "");
    let mut crew_client = CotClient::connect(&crew);
    crew_client.send_text(&format_beacon("phone"));
    CotClient::connect(&base).read_event_with("uid=\"firemesh-emergency-2\"");
    crew_client.send_text(&format_cancellation("phone-9-1-1"));
    wait_until("the end is logged", STARTUP_TIMEOUT, || {
        let log = read_alert_log(&fleet.get_path(BASE_DIRECTORY).join("state"), |_| true);
        (log.unwrap().0.len() >= 2).then_some(())
    });
    let cancellation = "uid=\"firemesh-emergency-2\" type=\"b-a-o-can\"";
    CotClient::connect(&base).read_event_with(cancellation);
    drop(base);
    let base = fleet.start_node(BASE_DIRECTORY, &receiver);
    CotClient::connect(&base).read_event_with(cancellation);
}

#[test]
fn returning_client_deletes_the_surplus_shapes_of_a_perimeter() {
    let (fleet, receiver) = (
        Fleet::enroll_units(UNIT_LIST),
        Receiver::start_stationary(4.0),
    );
    let base = start_base(&fleet, &receiver);
    submit_fire(&fleet, &base);
    CotClient::connect(&base).read_event_with("uid=\"firemesh-perimeter-1\"");
    write_fire(&fleet, "second", 11, &[[4.0, 7.0]]);
    fleet.run_command("authority perimeter authority second.geojson --output second");
    base.submit_records(&fleet.get_path("second/records.bin"));
    CotClient::connect(&base).read_event_with("firemesh-perimeter-1-delete");
}

#[test]
fn withdrawal_outlasts_a_renewal_across_a_partition() {
    let fleet = Fleet::enroll_units(&UNIT_LIST.replace("Charlie,crew,", "Charlie,crew,command"));
    let (base, charlie, _receiver) = start_base_and_crew(&fleet, "");
    run_command(
        &fleet,
        "zone add safety_zone --name SZ --point 44.1,-121.3",
        &base,
        0,
    );
    let zone = wait_for_zones(&charlie, &["SZ"]).remove(0);
    fleet.set_connected(&charlie, false);
    run_command(&fleet, "zone withdraw SZ", &charlie, 0);
    post_json(&base, "/v1/zones", &format_renewal(&zone));
    // Charlie lists no zone even before the renewal arrives, so it awaits a later one.
    let arguments = "zone add safety_zone --name Later --point 44.2,-121.3";
    run_command(&fleet, arguments, &base, 0);
    fleet.set_connected(&charlie, true);
    for node in [&base, &charlie] {
        wait_for_zones(node, &["Later"]);
    }
}

#[test]
fn stale_withdrawal_ends_a_renewed_zone_or_is_refused() {
    let fleet = Fleet::enroll_units(&UNIT_LIST.replace("Charlie,crew,", "Charlie,crew,command"));
    let (base, charlie, _receiver) = start_base_and_crew(&fleet, "");
    for (renewer, is_refused) in [(&base, false), (&charlie, true)] {
        run_command(
            &fleet,
            "zone add safety_zone --name SZ --point 44.1,-121.3",
            &base,
            0,
        );
        let zone = wait_for_zones(renewer, &["SZ"]).remove(0);
        post_json(renewer, "/v1/zones", &format_renewal(&zone));
        let url = renewer.format_url(&format!(
            "/v1/zones/{}/withdrawal",
            zone["id"].as_str().unwrap()
        ));
        let result = ureq::post(url).content_type("application/json").send("{}");
        assert_eq!(
            matches!(result, Err(ureq::Error::StatusCode(409))),
            is_refused
        );
        for node in [&base, &charlie].into_iter().filter(|_| !is_refused) {
            wait_for_zones(node, &[]);
        }
    }
}
