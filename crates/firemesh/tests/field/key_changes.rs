//! Scheduled keys, and what a lost device can still read.

use std::fs;
use std::process::Command;
use std::time::Duration;

use firemesh_node::api::Condition;
use jiff::Timestamp;

use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, check_repeatedly, wait_until};
use crate::receiver::Receiver;

const UNIT_DIRECTORIES: [&str; 3] = ["units/0000-alpha", "units/0001-bravo", "units/0002-charlie"];

fn start_fleet() -> (Fleet, [Receiver; 3], [Node; 3]) {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.1, 4.2].map(Receiver::start_stationary);
    let nodes = [0, 1, 2].map(|index| fleet.start_node(UNIT_DIRECTORIES[index], &receivers[index]));
    for node in &nodes {
        for callsign in ["Alpha", "Bravo", "Charlie"] {
            node.wait_until_live(callsign);
        }
    }
    (fleet, receivers, nodes)
}

#[test]
fn old_key_works_until_a_scheduled_rotation_even_across_a_restart() {
    let (fleet, receivers, [alpha, bravo, _charlie]) = start_fleet();
    let first_time = Timestamp::now() + Duration::from_secs(30);
    fleet.schedule_rotation(first_time, "new");
    bravo.submit_records(&fleet.get_path("new/records.bin"));
    alpha.install_identity(&fleet.get_path("new/0000-alpha/identity.key"));
    check_repeatedly(Duration::from_secs(8), || {
        let unit = bravo.find_unit("Alpha").unwrap();
        assert_eq!((unit.key_epoch, unit.condition), (0, Condition::Live));
    });
    let status = fleet.run_command(&format!("status --api {}", bravo.format_url("")));
    let expected = format!(
        "Hop key epoch   0; changes to 1 at {}",
        first_time.strftime("%FT%T")
    );
    assert!(status.contains(&expected), "{status}");

    drop(alpha);
    let sequence = bravo
        .wait_for_unit("Alpha", STARTUP_TIMEOUT, |unit| unit.age_ms > Some(2000))
        .sequence;
    let _alpha = fleet.start_node(UNIT_DIRECTORIES[0], &receivers[0]);
    let unit = bravo.wait_for_unit("Alpha", STARTUP_TIMEOUT, |unit| unit.sequence > sequence);
    assert_eq!(unit.key_epoch, 0);
    bravo.wait_for_unit("Alpha", Duration::from_secs(30), |unit| unit.key_epoch == 1);
    assert!(Timestamp::now() + Duration::from_secs(1) > first_time);
}

/// Starts Alpha, and schedules its rotation for the next day. The new keys are in `new/0000-alpha`.
fn schedule_rotation(receiver: &Receiver) -> (Fleet, Node) {
    let fleet = Fleet::enroll();
    let alpha = fleet.start_node(UNIT_DIRECTORIES[0], receiver);
    wait_until("the identity is stored", STARTUP_TIMEOUT, || {
        fs::metadata(fleet.get_path("units/0000-alpha/state/identity")).ok()
    });
    let first_time = Timestamp::now() + Duration::from_secs(86_400);
    fleet.schedule_rotation(first_time, "new");
    (fleet, alpha)
}

/// Returns whether the node signs within 10 s of getting GNSS time.
fn observe_signing(node: &Node) -> bool {
    wait_until("the node has time", STARTUP_TIMEOUT, || {
        node.get_json("/v1/status")["time"].as_str().map(drop)
    });
    let mut has_signed = false;
    check_repeatedly(Duration::from_secs(10), || {
        has_signed |= node.get_mesh_status("signing") == "signing";
    });
    has_signed
}

#[test]
fn replacement_with_a_restored_state_directory_does_not_sign_with_the_old_key() {
    let receiver = Receiver::start_stationary(4.0);
    let (fleet, alpha) = schedule_rotation(&receiver);
    drop(alpha);
    let paths = ["units/0000-alpha/state", "new/0000-alpha"].map(|path| fleet.get_path(path));
    assert!(
        Command::new("cp")
            .arg("-a")
            .args(paths)
            .status()
            .unwrap()
            .success()
    );
    let replacement = fleet.start_node("new/0000-alpha", &receiver);
    assert!(!observe_signing(&replacement));
}

#[test]
fn unit_that_loses_its_state_signs_until_its_scheduled_rotation() {
    let receiver = Receiver::start_stationary(4.0);
    let (fleet, alpha) = schedule_rotation(&receiver);
    alpha.install_identity(&fleet.get_path("new/0000-alpha/identity.key"));
    let previous_file = fleet.get_path("units/0000-alpha/identity.key.previous");
    wait_until("the old keys are saved", STARTUP_TIMEOUT, || {
        (fs::metadata(&previous_file).ok()).filter(|metadata| metadata.len() > 0)
    });
    drop(alpha);
    fs::remove_dir_all(fleet.get_path("units/0000-alpha/state")).unwrap();
    // Without its counter, the unit signs once another has confirmed its time.
    let witness_receiver = Receiver::start_stationary(4.1);
    let witness = fleet.start_node(UNIT_DIRECTORIES[1], &witness_receiver);
    let alpha = fleet.start_node(UNIT_DIRECTORIES[0], &receiver);
    wait_until("the unit signs", STARTUP_TIMEOUT, || {
        (alpha.get_mesh_status("signing") == "signing").then_some(())
    });
    drop(witness);

    let copy = fleet.get_path("new/0000-alpha/identity.key.previous");
    fs::copy(&previous_file, copy).unwrap();
    fleet.run_command("authority rotate authority Alpha --output newest");
    alpha.install_identity(&fleet.get_path("newest/0000-alpha/identity.key"));
    wait_until("the old keys are erased", STARTUP_TIMEOUT, || {
        (!previous_file.exists()).then_some(())
    });
    drop(alpha);
    let replacement = fleet.start_node("new/0000-alpha", &receiver);
    assert!(
        !observe_signing(&replacement),
        "a copy of the old keys signs"
    );
}

#[test]
fn revoked_device_reads_nothing_after_20_s_even_of_a_unit_that_lost_its_state() {
    lock_out_alpha("revoke");
}

#[test]
fn replaced_device_reads_nothing_after_20_s_even_of_a_unit_that_lost_its_state() {
    lock_out_alpha("rotate");
}

fn lock_out_alpha(command: &str) {
    let (fleet, receivers, [alpha, bravo, charlie]) = start_fleet();
    fleet.run_command(&format!(
        "authority {command} authority Alpha --output change"
    ));
    bravo.submit_records(&fleet.get_path("change/records.bin"));
    wait_until("the new hop key is in use", Duration::from_secs(20), || {
        [&bravo, &charlie]
            .iter()
            .all(|node| node.get_mesh_status("hop_key_epoch") == 1)
            .then_some(())
    });
    let changed_time = Timestamp::now();

    drop(charlie);
    fs::remove_dir_all(fleet.get_path(UNIT_DIRECTORIES[2]).join("state")).unwrap();
    let sequence = bravo
        .wait_for_unit("Charlie", STARTUP_TIMEOUT, |unit| unit.age_ms > Some(2000))
        .sequence;
    let _charlie = fleet.start_node(UNIT_DIRECTORIES[2], &receivers[2]);
    bravo.wait_for_unit("Charlie", STARTUP_TIMEOUT, |unit| unit.sequence > sequence);
    check_repeatedly(Duration::from_secs(5), || {
        for callsign in ["Bravo", "Charlie"] {
            let fix_time = alpha.find_unit(callsign).unwrap().fix_time.unwrap();
            assert!(
                fix_time.parse::<Timestamp>().unwrap() <= changed_time,
                "{callsign} at {fix_time}"
            );
        }
    });
}

#[test]
fn last_position_under_a_replaced_key_is_flagged_and_survives_a_restart() {
    let (fleet, receivers, [alpha, _bravo, charlie]) = start_fleet();
    drop(charlie);
    fleet.run_command("authority rotate authority Charlie --output new");
    alpha.submit_records(&fleet.get_path("new/records.bin"));
    let expected = alpha.wait_for_unit("Charlie", STARTUP_TIMEOUT, |unit| {
        unit.condition == Condition::Replaced
    });
    drop(alpha);
    let alpha = fleet.start_node(UNIT_DIRECTORIES[0], &receivers[0]);
    let unit = alpha.find_unit("Charlie").unwrap();
    assert_eq!(
        (unit.condition, unit.fix_time),
        (Condition::Replaced, expected.fix_time)
    );
}

#[test]
fn fetched_last_position_of_a_revoked_unit_survives_a_restart() {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.1, 4.2].map(Receiver::start_stationary);
    let start_node = |index: usize| fleet.start_node(UNIT_DIRECTORIES[index], &receivers[index]);
    let (alpha, charlie) = (start_node(0), start_node(2));
    alpha.wait_until_live("Charlie");
    drop(charlie);
    fleet.run_command("authority revoke authority Charlie --output revoked");
    alpha.submit_records(&fleet.get_path("revoked/records.bin"));
    // A bundle that is still live would reach Bravo unflagged.
    alpha.wait_for_unit("Charlie", STARTUP_TIMEOUT, |unit| unit.age_ms > Some(5000));
    let bravo = start_node(1);
    let fetched = bravo.wait_for_unit("Charlie", 2 * STARTUP_TIMEOUT, |_| true);
    assert!(fetched.is_from_before_restart, "{fetched:?}");
    drop((alpha, bravo));

    let stored = start_node(1).find_unit("Charlie");
    let stored = stored.expect("the first response lacks the fetched position");
    assert_eq!(stored.fix_time, fetched.fix_time);
}

#[test]
fn node_without_gnss_refuses_a_submission_only_without_a_valid_key() {
    let receiver = Receiver::start_silent();
    let (fleet, alpha) = schedule_rotation(&receiver);
    drop(alpha);
    let paths = ["new/0000-alpha", UNIT_DIRECTORIES[0]].map(|path| fleet.get_path(path));
    fs::copy(paths[0].join("identity.key"), paths[1].join("identity.key")).unwrap();
    fleet.run_command("authority revoke authority Charlie --output revoked");
    let replacement = fleet.start_node("new/0000-alpha", &receiver);
    let (code, text) = fleet.run_node_command("submit revoked/records.bin", &replacement);
    assert!(code == 2 && text.contains("not valid yet"), "{text}");
    let alpha = fleet.start_node(UNIT_DIRECTORIES[0], &receiver);
    let (code, text) = fleet.run_node_command("submit revoked/records.bin", &alpha);
    assert_eq!(code, 0, "{text}");
}
