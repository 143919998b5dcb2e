//! Alerts that must come, stay or be declared unknown, as each kind of client sees them.

use std::fs;
use std::time::Duration;

use firemesh_interop::time::parse_time;
use firemesh_node::alerts::{Alert, AlertKind, AlertReport, IncompleteReason, Measurements};
use firemesh_node::clock::read_wall_clock_ms;
use firemesh_types::Trust;

use crate::clients::{CotClient, TrafficListener};
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, check_repeatedly, wait_until};
use crate::perimeters::{INSIDE_MINUTES, OUTSIDE_MINUTES, submit_fire};
use crate::receiver::{Receiver, format_epoch, format_epoch_at_altitude};

const INSIDE: AlertKind = AlertKind::InsideBurnedGround;

pub fn get_report(node: &Node) -> AlertReport {
    serde_json::from_value(node.get_json("/v1/alerts")).unwrap()
}

pub fn find_alert(node: &Node, kind: AlertKind) -> Option<Alert> {
    (get_report(node).alerts?.into_iter()).find(|alert| alert.kind == kind)
}

pub fn wait_for_alert(node: &Node, kind: AlertKind) -> Alert {
    wait_until(kind.get_title(), STARTUP_TIMEOUT, || find_alert(node, kind))
}

/// Starts Alpha outside the fire and Charlie inside it.
pub fn start_crew_in_fire(fleet: &Fleet) -> (Node, Node, [Receiver; 2]) {
    let receivers = [OUTSIDE_MINUTES, INSIDE_MINUTES].map(Receiver::start_stationary);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[1]);
    alpha.wait_until_live("Charlie");
    submit_fire(fleet, &alpha);
    (alpha, charlie, receivers)
}

#[test]
fn restarted_node_alerts_from_stored_positions_and_says_what_it_cannot_judge() {
    let fleet = Fleet::enroll();
    let (alpha, charlie, receivers) = start_crew_in_fire(&fleet);
    wait_for_alert(&alpha, INSIDE);
    // Lets the perimeter reach the disk.
    check_repeatedly(Duration::from_secs(2), || {
        assert!(find_alert(&alpha, INSIDE).is_some())
    });
    drop((alpha, charlie));

    let alpha = fleet.start_node("units/0000-alpha", &Receiver::start_silent());
    assert_eq!(
        get_report(&alpha).incomplete_reasons,
        [IncompleteReason::NoTime]
    );
    let alert = find_alert(&alpha, INSIDE).expect("the first response");
    assert!(alert.is_from_before_restart && alert.position_age_ms.is_none());
    let mut client = CotClient::connect(&alpha);
    let event = client.read_event_of("firemesh-inside_burned_ground-2");
    assert!(event.0.contains("from before the restart"), "{}", event.0);
    assert_eq!(
        client.read_event_of("firemesh-2").get_attribute("callsign"),
        "Charlie [STALE ?]"
    );
    drop(alpha);

    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    wait_until("the position's age is known", STARTUP_TIMEOUT, || {
        find_alert(&alpha, INSIDE).unwrap().position_age_ms
    });
    assert_eq!(
        get_report(&alpha).incomplete_reasons,
        [IncompleteReason::NoContact]
    );
}

#[test]
fn list_is_empty_only_once_the_node_can_judge_and_unheard_units_are_counted() {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.2].map(Receiver::start_stationary);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    alpha.wait_until_live("Alpha");
    check_repeatedly(Duration::from_secs(11), || {
        assert_eq!(get_report(&alpha).alerts, None)
    });
    let (code, text) = fleet.run_node_command("alerts", &alpha);
    assert!(
        code == 3 && text.contains("hears no other unit"),
        "{code}: {text}"
    );
    assert!(!text.contains("No alerts"), "{text}");
    CotClient::connect(&alpha).read_event_of("firemesh-no_contact-0");

    let _charlie = fleet.start_node("units/0002-charlie", &receivers[1]);
    alpha.wait_until_live("Charlie");
    assert_eq!(
        get_report(&alpha).incomplete_reasons,
        [IncompleteReason::CatchingUp]
    );
    let alerts = wait_until("the node can judge", STARTUP_TIMEOUT, || {
        get_report(&alpha).alerts
    });
    assert_eq!((alerts.len(), get_report(&alpha).never_heard_count), (0, 1));
    let (code, text) = fleet.run_node_command("alerts", &alpha);
    assert!(
        code == 0 && text.contains("never heard, and are not checked: 1"),
        "{code}: {text}"
    );
}

#[test]
fn running_unit_that_never_had_a_fix_becomes_overdue() {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.2].map(Receiver::start_stationary);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let _charlie = fleet.start_node("units/0002-charlie", &receivers[1]);
    let bravo = fleet.start_node("units/0001-bravo", &Receiver::start_silent());
    bravo.wait_for_unit("Alpha", 2 * STARTUP_TIMEOUT, |_| true);
    // A drone is overdue after 10 s.
    let alert = wait_until("Bravo is overdue", Duration::from_secs(15), || {
        let mut alerts = get_report(&alpha).alerts.into_iter().flatten();
        alerts.find(|alert| alert.callsigns == ["Bravo"])
    });
    assert!(alert.kind == AlertKind::Overdue && alert.latitude_deg.is_none());
    for node in [&alpha, &bravo] {
        let (_, text) = fleet.run_node_command("picture", node);
        let row = text.lines().find(|line| line.contains("Bravo")).unwrap();
        assert!(row.contains("NO_FIX") && !row.contains("never"), "{row}");
        assert!(
            text.contains("heard without a position, and are not checked: 1"),
            "{text}"
        );
    }
}

#[test]
fn alert_is_raised_unwatched_and_outlasts_the_revocation_of_its_crew() {
    let fleet = Fleet::enroll();
    let (alpha, _charlie, _receivers) = start_crew_in_fire(&fleet);
    std::thread::sleep(Duration::from_secs(4));
    let first_request_ms = read_wall_clock_ms();
    let alert = find_alert(&alpha, INSIDE).unwrap();
    assert!(parse_time(alert.raised_time.as_ref().unwrap()).unwrap() < first_request_ms - 1000);
    // The southern edge is 0.2 minutes away, and the signed outline is a few metres wider.
    let Some(Measurements::Edge {
        distance_m,
        bearing_deg,
    }) = alert.measurements
    else {
        panic!("{alert:?}");
    };
    assert!(
        (370.0..380.0).contains(&distance_m) && bearing_deg == 180.0,
        "{alert:?}"
    );

    fleet.run_command("authority revoke authority Charlie --output revocation");
    alpha.submit_records(&fleet.get_path("revocation/records.bin"));
    alpha.wait_for_unit("Charlie", STARTUP_TIMEOUT, |unit| {
        unit.trust == Trust::Revoked
    });
    check_repeatedly(Duration::from_secs(6), || {
        let kept = find_alert(&alpha, INSIDE).unwrap();
        assert_eq!((kept.trust, kept.is_clearing), (Trust::Revoked, false));
        assert_eq!(kept.raised_time, alert.raised_time);
    });
    let (code, text) = fleet.run_node_command("alerts", &alpha);
    assert!(
        code == 1 && text.contains("at 180 deg true, revoked"),
        "{code}: {text}"
    );
    let (_, text) = fleet.run_node_command("picture", &alpha);
    let first_row = text.lines().nth(1).unwrap();
    assert!(
        first_row.contains("Charlie") && first_row.contains("INSIDE_BURNED_GROUND"),
        "{text}"
    );
}

#[test]
fn node_that_was_away_raises_the_alert_of_a_crew_that_was_revoked_meanwhile() {
    let fleet = Fleet::enroll();
    let receivers = [OUTSIDE_MINUTES; 3].map(Receiver::start_stationary);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[2]);
    let earlier = alpha.wait_until_live("Charlie");
    submit_fire(&fleet, &bravo);
    wait_until("Alpha has the perimeter", STARTUP_TIMEOUT, || {
        get_report(&alpha).has_perimeter.then_some(())
    });

    fleet.set_connected(&alpha, false);
    receivers[2].set_script(|time_ms| format_epoch(time_ms, INSIDE_MINUTES));
    let expected = wait_for_alert(&bravo, INSIDE);
    drop(charlie);
    fleet.run_command("authority revoke authority Charlie --output revocation");
    for node in [&alpha, &bravo] {
        node.submit_records(&fleet.get_path("revocation/records.bin"));
    }
    fleet.set_connected(&alpha, true);

    let alert = wait_until("the alert", 2 * STARTUP_TIMEOUT, || {
        find_alert(&alpha, INSIDE)
    });
    assert!(
        alert.is_from_retired_key_report && alert.latitude_deg == expected.latitude_deg,
        "{alert:?}"
    );
    assert_eq!(
        alpha.find_unit("Charlie").unwrap().latitude_deg,
        earlier.latitude_deg
    );
    let (_, text) = fleet.run_node_command("picture", &alpha);
    let latitude = format!("{:.5}", expected.latitude_deg.unwrap());
    assert!(
        text.contains(&format!(
            "Charlie has an unconfirmed later report under its retired key: {latitude}"
        )),
        "{text}"
    );
}

#[test]
fn marked_drone_raises_an_alert_and_is_still_reported_to_autopilots() {
    let fleet = Fleet::enroll();
    fs::create_dir(fleet.get_path("copy")).unwrap();
    for name in ["identity.key", "roster.bin"] {
        let source = fleet.get_path("units/0000-alpha").join(name);
        fs::copy(source, fleet.get_path("copy").join(name)).unwrap();
    }
    let receivers = [4.0, 4.1, 4.15].map(Receiver::start_stationary);
    let traffic = TrafficListener::start();
    let config = format!("{}\n{}", receivers[0].format_config(), traffic.config);
    let bravo = fleet.start_configured_node("units/0001-bravo", &config);
    let _alpha = fleet.start_node("units/0000-alpha", &receivers[1]);
    bravo.wait_until_live("Alpha");
    let copy = fleet.start_node("copy", &receivers[2]);
    assert_eq!(
        wait_for_alert(&bravo, AlertKind::Untrusted).callsigns,
        ["Alpha"]
    );
    drop(copy);

    let marked_ms = read_wall_clock_ms();
    wait_until("a report follows the mark", STARTUP_TIMEOUT, || {
        traffic
            .reports
            .try_iter()
            .find(|(time_ms, _)| *time_ms > marked_ms + 5000)
    });
    wait_until("the pilot is warned", STARTUP_TIMEOUT, || {
        traffic
            .warnings
            .try_iter()
            .find(|text| text == "Drone ALPHA untrusted, 185m N")
    });
}

#[test]
fn descent_of_an_nmea_drone_onto_another_is_a_collision() {
    let fleet = Fleet::enroll();
    let receivers = [4.0; 2].map(Receiver::start_stationary);
    // An unknown climb is a conflict, so Bravo is far away until both sources have derived theirs.
    receivers[1].set_script(|time_ms| format_epoch_at_altitude(time_ms, 6.0, 1227.4));
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let _bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    alpha.wait_until_live("Bravo");
    let [alpha_fix, _] = ["Alpha", "Bravo"]
        .map(|name| alpha.wait_for_unit(name, STARTUP_TIMEOUT, |unit| unit.climb_mps == Some(0.0)));
    receivers[1].set_script(|time_ms| format_epoch_at_altitude(time_ms, 4.0, 1227.4));
    alpha.wait_for_unit("Bravo", STARTUP_TIMEOUT, |unit| {
        (unit.latitude_deg, unit.longitude_deg) == (alpha_fix.latitude_deg, alpha_fix.longitude_deg)
    });
    assert_eq!(find_alert(&alpha, AlertKind::DroneConflict), None);

    let start_ms = read_wall_clock_ms();
    receivers[1].set_script(move |time_ms| {
        format_epoch_at_altitude(time_ms, 4.0, 1227.4 - 0.006 * (time_ms - start_ms) as f64)
    });
    alpha.wait_for_unit("Bravo", STARTUP_TIMEOUT, |unit| {
        unit.climb_mps == Some(-6.0)
    });
    let compute_expected_s = || 100.0 / 6.0 - (read_wall_clock_ms() - start_ms) as f64 / 1000.0;
    let before_request_s = compute_expected_s();
    let alert = find_alert(&alpha, AlertKind::DroneConflict).unwrap();
    let after_request_s = compute_expected_s();
    let Some(Measurements::Approach {
        time_to_closest_s,
        horizontal_m,
        vertical_m,
    }) = alert.measurements
    else {
        panic!("{alert:?}");
    };
    assert_eq!((horizontal_m, vertical_m), (0.0, Some(0.0)));
    assert!(
        (after_request_s - 1.5..before_request_s + 0.5).contains(&time_to_closest_s),
        "{alert:?}"
    );
}
