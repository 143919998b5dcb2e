//! Perimeters that must not replace the current one, and their replacement in a TAK client.

use std::fs;

use firemesh_node::alerts::AlertKind;
use serde_json::json;

use crate::alerts::{find_alert, start_crew_in_fire, wait_for_alert};
use crate::clients::CotClient;
use crate::fleet::{Fleet, Node};

/// Positions relative to the fire of [`submit_fire`], in the receivers' minutes north of 44 N.
pub const INSIDE_MINUTES: f64 = 4.2;
pub const OUTSIDE_MINUTES: f64 = 3.0;

/// Writes one polygon for each span of minutes north of 44 N.
pub fn write_fire(fleet: &Fleet, name: &str, mapped_day: u8, spans_minutes: &[[f64; 2]]) {
    let polygons = Vec::from_iter(spans_minutes.iter().map(|span| {
        let [south, north] = span.map(|minutes| 44.0 + minutes / 60.0);
        [[
            [-121.32, south],
            [-121.28, south],
            [-121.28, north],
            [-121.32, north],
        ]]
    }));
    let feature = json!({
        "type": "Feature",
        "properties": {"poly_PolygonDateTime": format!("2025-07-{mapped_day:02}T00:00:00Z")},
        "geometry": {"type": "MultiPolygon", "coordinates": polygons},
    });
    fs::write(
        fleet.get_path(&format!("{name}.geojson")),
        feature.to_string(),
    )
    .unwrap();
}

pub fn submit_fire(fleet: &Fleet, node: &Node) {
    write_fire(fleet, "first", 10, &[[4.0, 6.0], [6.5, 6.6]]);
    fleet.run_command("authority perimeter authority first.geojson --output first");
    node.submit_records(&fleet.get_path("first/records.bin"));
}

#[test]
fn wrong_perimeter_needs_force_and_a_submission_without_effect_says_so() {
    let fleet = Fleet::enroll();
    let (alpha, _charlie, _receivers) = start_crew_in_fire(&fleet);
    for (mapped_day, span_minutes, expected_text) in [
        (9, [3.5, 7.0], "before the current one"),
        (11, [5.5, 7.0], "covers only 2"),
        (11, [20.0, 30.0], "does not overlap"),
    ] {
        write_fire(&fleet, "wrong", mapped_day, &[span_minutes]);
        let (code, text) =
            fleet.try_command("authority perimeter authority wrong.geojson --output wrong");
        assert!(code == 2 && text.contains(expected_text), "{code}: {text}");
        assert!(!fleet.get_path("wrong").exists());
    }
    let (code, text) = fleet.run_node_command("submit first/records.bin", &alpha);
    assert!(code == 0 && text.starts_with("No effect"), "{code}: {text}");

    write_fire(&fleet, "grown", 11, &[[3.9, 7.0]]);
    fleet.run_command("authority perimeter authority grown.geojson --output grown");
    let (_, text) = fleet.run_node_command("submit grown/records.bin", &alpha);
    assert!(text.ends_with("handed to the mesh: 1\n"), "{text}");
    assert!(find_alert(&alpha, AlertKind::InsideBurnedGround).is_some());

    fleet.run_command("authority perimeter authority wrong.geojson --output wrong --force");
    alpha.submit_records(&fleet.get_path("wrong/records.bin"));
    let (code, text) = fleet.run_node_command("submit first/records.bin", &alpha);
    assert!(
        code == 2 && text.contains("the node holds version 3"),
        "{code}: {text}"
    );
}

#[test]
fn tak_client_gets_the_alert_and_the_shapes_and_then_their_removal() {
    let fleet = Fleet::enroll();
    let (alpha, _charlie, _receivers) = start_crew_in_fire(&fleet);
    wait_for_alert(&alpha, AlertKind::InsideBurnedGround);
    let alert_uid = "firemesh-inside_burned_ground-2";
    let mut client = CotClient::connect(&alpha);
    assert_eq!(
        client.read_event_of(alert_uid).get_attribute("type"),
        "b-a-g"
    );
    assert_eq!(
        client
            .read_event_of("firemesh-perimeter-1")
            .get_attribute("type"),
        "u-d-f"
    );

    write_fire(&fleet, "corrected", 11, &[[4.4, 7.0]]);
    fleet.run_command("authority perimeter authority corrected.geojson --output corrected");
    alpha.submit_records(&fleet.get_path("corrected/records.bin"));
    let shape = client.read_event_of("firemesh-perimeter-0");
    assert_eq!(shape.get_attribute("callsign"), "corrected perimeter v2");
    let deletion = client.read_event_of("firemesh-perimeter-1-delete");
    assert!(
        deletion.0.contains("<link uid=\"firemesh-perimeter-1\""),
        "{}",
        deletion.0
    );
    // One repeat can fall within the clear delay.
    let mut types = (0..2).map(|_| client.read_event_of(alert_uid).get_attribute("type"));
    assert!(types.any(|event_type| event_type == "b-a-o-can"));
}
