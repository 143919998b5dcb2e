//! Repeaters and viewers.

use std::fs;
use std::time::Duration;

use firemesh_node::api::Condition;
use firemesh_node::clock::read_wall_clock_ms;
use jiff::Timestamp;

use crate::fleet::{Fleet, STARTUP_TIMEOUT, check_repeatedly, wait_until};
use crate::receiver::Receiver;

const UNIT_LIST: &str = "callsign,kind\nCrew,crew\nRidge,repeater\nPost,viewer\nEngine,crew\n";
const FIXED_POSITION: &str =
    "fixed_position = { latitude_deg = 44.2, longitude_deg = -121.25, altitude_hae_m = 1840 }";

#[test]
fn repeater_reports_its_fixed_position_and_outlasts_its_receiver() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let receivers = [4.0, 5.0].map(Receiver::start_stationary);
    let crew = fleet.start_node("units/0000-crew", &receivers[0]);
    let config = format!("{FIXED_POSITION}\n{}", receivers[1].format_config());
    let _repeater = fleet.start_configured_node("units/0001-ridge", &config);
    crew.wait_until_live("Ridge");
    receivers[1].set_script(|_| String::new());
    check_repeatedly(Duration::from_secs(5), || {
        let unit = crew.find_unit("Ridge").unwrap();
        let position = (unit.latitude_deg, unit.longitude_deg);
        assert_eq!(
            (unit.condition, position),
            (Condition::Live, (44.2, -121.25))
        );
    });
}

#[test]
fn fixed_position_is_refused_for_a_crew_and_out_of_range() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let swapped = "fixed_position = { latitude_deg = -121.25, longitude_deg = 44.2 }";
    for (directory, position, expected) in [
        (
            "0000-crew",
            FIXED_POSITION,
            "only for a unit that is enrolled as a repeater",
        ),
        ("0001-ridge", swapped, "line 1: latitude_deg is -121.25"),
    ] {
        let path = format!("units/{directory}/node.toml");
        fs::write(fleet.get_path(&path), format!("{position}\n[radio.udp]\n")).unwrap();
        let (code, text) = fleet.try_command(&format!("node --config {path}"));
        assert!(code == 2 && text.contains(expected), "{text}");
    }
}

#[test]
fn viewer_with_a_receiver_signs_no_position() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let receiver = Receiver::start_stationary(4.0);
    let viewer = fleet.start_node("units/0002-post", &receiver);
    let crew = fleet.start_node("units/0000-crew", &receiver);
    viewer.wait_until_live("Crew");
    check_repeatedly(Duration::from_secs(3), || {
        assert!(crew.find_unit("Post").is_none() && viewer.find_unit("Post").is_none());
    });
    assert_eq!(viewer.get_mesh_status("signing"), "viewer");
}

#[test]
fn viewer_is_not_counted_or_listed_as_unheard() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let receiver = Receiver::start_stationary(4.0);
    let crew = fleet.start_node("units/0000-crew", &receiver);
    crew.wait_until_live("Crew");
    assert_eq!(crew.get_json("/v1/status")["unit_counts"]["not_heard"], 2);
    let (_, text) = fleet.run_node_command("picture", &crew);
    assert!(text.contains("Engine") && !text.contains("Post"), "{text}");
}

#[test]
fn repeater_without_a_receiver_signs_by_its_neighbours_time_and_survives_a_lost_disk() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let receiver = Receiver::start_stationary(4.0);
    let crew = fleet.start_node("units/0000-crew", &receiver);
    let repeater = fleet.start_configured_node("units/0001-ridge", FIXED_POSITION);
    crew.wait_until_live("Ridge");
    repeater.wait_until_live("Crew");
    drop(repeater);
    fs::remove_dir_all(fleet.get_path("units/0001-ridge/state")).unwrap();
    let moved_position = FIXED_POSITION.replace("44.2", "44.2001");
    let _repeater = fleet.start_configured_node("units/0001-ridge", &moved_position);
    crew.wait_for_unit("Ridge", STARTUP_TIMEOUT, |unit| {
        (unit.condition, unit.latitude_deg) == (Condition::Live, 44.2001)
    });
}

#[test]
fn viewer_without_a_receiver_shows_true_ages_and_raises_alerts() {
    let fleet = Fleet::enroll_units(UNIT_LIST);
    let receiver = Receiver::start_stationary(4.0);
    let crew = fleet.start_node("units/0000-crew", &receiver);
    let viewer = fleet.start_configured_node("units/0002-post", "api.alerts.crew_overdue_s = 6");
    viewer.wait_until_live("Crew");
    let before_ms = read_wall_clock_ms();
    let unit = viewer.find_unit("Crew").unwrap();
    let fix_time: Timestamp = unit.fix_time.unwrap().parse().unwrap();
    let time_ms = fix_time.as_millisecond() + unit.age_ms.unwrap() as i64;
    assert!((before_ms - 200..=read_wall_clock_ms() + 200).contains(&time_ms));
    drop(crew);
    wait_until("the crew is overdue", STARTUP_TIMEOUT, || {
        let alerts = viewer.get_json("/v1/alerts")["alerts"].take();
        let mut kinds = alerts.as_array()?.iter().map(|alert| &alert["kind"]);
        kinds.any(|kind| kind == "overdue").then_some(())
    });
}
