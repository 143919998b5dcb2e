//! The incident's history on running nodes.

use std::fs;

use serde_json::Value;

use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, wait_until};
use crate::receiver::{Receiver, format_epoch};

const PERIMETER: &str = r#"{"type": "Polygon",
    "coordinates": [[[-121.4, 44.0], [-121.2, 44.0], [-121.2, 44.1], [-121.4, 44.1], [-121.4, 44.0]]]}"#;

/// Waits until Charlie's track has `count` points under `key_epoch`, and returns all its points.
fn wait_for_track(node: &Node, key_epoch: u16, count: usize) -> Vec<Value> {
    wait_until("the track grows", STARTUP_TIMEOUT, || {
        let points = node.get_json("/v1/units/2/track")["points"].take();
        let points: Vec<Value> = serde_json::from_value(points).unwrap();
        let under_key = points
            .iter()
            .filter(|point| point["key_epoch"] == key_epoch);
        (under_key.count() >= count).then_some(points)
    })
}

fn export_rows(fleet: &Fleet, arguments: &str) -> Vec<Value> {
    let command =
        format!("history {arguments} --config units/0000-alpha/node.toml --format geojson");
    let collection: Value = serde_json::from_str(&fleet.run_command(&command)).unwrap();
    let features = collection["features"].as_array().unwrap();
    Vec::from_iter(features.iter().map(|feature| feature["properties"].clone()))
}

#[test]
fn unit_that_nobody_hears_records_its_own_positions() {
    let fleet = Fleet::enroll();
    let receiver = Receiver::start_stationary(4.0);
    let _alpha = fleet.start_node("units/0000-alpha", &receiver);
    wait_until("the history grows", STARTUP_TIMEOUT, || {
        (export_rows(&fleet, "Alpha").len() >= 6).then_some(())
    });
}

#[test]
fn state_of_another_incident_is_set_aside_and_comes_back() {
    let [first, second] = [(); 2].map(|()| Fleet::enroll());
    let [first_state, second_state] =
        [&first, &second].map(|fleet| fleet.get_path("units/0000-alpha/state"));
    let receiver = Receiver::start_stationary(4.0);
    let alpha = first.start_node("units/0000-alpha", &receiver);
    wait_until("the history grows", STARTUP_TIMEOUT, || {
        export_rows(&first, "Alpha").pop()
    });
    drop(alpha);
    let rows = export_rows(&first, "Alpha");

    fs::rename(&first_state, &second_state).unwrap();
    drop(second.start_configured_node("units/0000-alpha", ""));
    assert!(export_rows(&second, "Alpha").is_empty());

    fs::rename(&second_state, &first_state).unwrap();
    let (status, text) = first.try_command("history Alpha --config units/0000-alpha/node.toml");
    assert!(status == 2 && text.contains("another incident"), "{text}");
    drop(first.start_configured_node("units/0000-alpha", ""));
    assert_eq!(export_rows(&first, "Alpha"), rows);
}

#[test]
fn track_from_before_an_hour_of_silence_survives_a_restart() {
    let fleet = Fleet::enroll();
    let receiver = Receiver::start_silent();
    receiver.set_script(|time_ms| format_epoch(time_ms - 3_600_000, 4.0));
    let charlie = fleet.start_node("units/0002-charlie", &receiver);
    let before = wait_for_track(&charlie, 0, 3);
    drop(charlie);

    let receiver = Receiver::start_stationary(4.2);
    for _ in 0..2 {
        let charlie = fleet.start_node("units/0002-charlie", &receiver);
        charlie.wait_until_live("Charlie");
        let after = wait_for_track(&charlie, 0, 1);
        assert!(
            after[0]["fix_time"].as_str() <= before[1]["fix_time"].as_str(),
            "{after:?}"
        );
    }
}

#[test]
fn archived_positions_of_a_time_that_was_ahead_stay_out_after_its_correction() {
    let fleet = Fleet::enroll();
    let receiver = Receiver::start_silent();
    receiver.set_script(|time_ms| format_epoch(time_ms + 7_200_000, 4.0));
    let alpha = fleet.start_node("units/0000-alpha", &receiver);
    let state_directory = fleet.get_path("units/0000-alpha/state");
    wait_until("the history grows", STARTUP_TIMEOUT, || {
        (export_rows(&fleet, "Alpha").pop()).filter(|_| state_directory.join("heads").exists())
    });
    drop(alpha);
    // A segment expires after 30 minutes.
    for entry in fs::read_dir(&state_directory).unwrap().map(Result::unwrap) {
        if let Some(slot) = entry.file_name().to_str().unwrap().strip_prefix("history-") {
            let archive_path = state_directory.join(format!("archive-0-{slot}"));
            fs::rename(entry.path(), archive_path).unwrap();
        }
    }
    let receivers = [4.2, 4.1].map(Receiver::start_stationary);
    let _alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let _bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    let has_only_true_rows = |option: &str| {
        let rows = export_rows(&fleet, &format!("Alpha --to 2100-01-01T00:00Z{option}"));
        !rows.is_empty() && rows.iter().all(|row| row["latitude_deg"] == 44.07)
    };
    wait_until("the export has only true dates", STARTUP_TIMEOUT, || {
        has_only_true_rows("").then_some(())
    });
    assert!(!has_only_true_rows(" --include-abandoned"));
}

#[test]
fn track_export_and_alert_log_survive_a_key_rotation_and_a_restart() {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.2, 4.21].map(Receiver::start_stationary);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[1]);
    fs::write(fleet.get_path("ridge.geojson"), PERIMETER).unwrap();
    fleet.run_command("authority perimeter authority ridge.geojson --output perimeter");
    alpha.submit_records(&fleet.get_path("perimeter/records.bin"));
    wait_for_track(&alpha, 0, 3);

    drop(charlie);
    fleet.run_command("authority rotate authority Charlie --output replacement");
    let charlie = fleet.start_node("replacement/0002-charlie", &receivers[2]);
    let before = wait_for_track(&alpha, 1, 3);
    drop((alpha, charlie));

    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let after = wait_for_track(&alpha, 1, 2);
    assert!(after[0]["fix_time"].as_str() <= before[0]["fix_time"].as_str());
    assert!(
        after.len() + 1 >= before.len(),
        "{before:?} became {after:?}"
    );

    let rows = export_rows(&fleet, "charlie --from 10m");
    for (key_epoch, latitude_deg, trust) in [(0, 44.07, "replaced"), (1, 44.07017, "trusted")] {
        let rows = Vec::from_iter(rows.iter().filter(|row| row["key_epoch"] == key_epoch));
        let is_expected =
            |row: &&Value| row["latitude_deg"] == latitude_deg && row["trust"] == trust;
        assert!(rows.len() > 5 && rows.iter().all(is_expected), "{rows:?}");
    }
    // A kill loses the last 3 s of a segment, which can hold only the last point of the track.
    for point in &before[..before.len() - 1] {
        assert!(rows.iter().any(|row| row["time"] == point["fix_time"]));
    }
    assert!(export_rows(&fleet, "charlie --to 10m").is_empty());

    // Each boot raises the alert once.
    wait_until("both boots have logged the alert", STARTUP_TIMEOUT, || {
        let mut rows = export_rows(&fleet, "Charlie --alerts");
        rows.retain(|row| row["kind"] == "inside_burned_ground" && row["change"] == "raised");
        (rows.len() == 2).then_some(())
    });
    assert!(export_rows(&fleet, "Bravo --alerts").is_empty());
}
