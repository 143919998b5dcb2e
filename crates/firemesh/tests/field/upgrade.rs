//! Files that commit 937a18a wrote, which every later release must open whole.
//!
//! They are Alpha's and the authority's, after a run in which Bravo was cloned, Charlie fell silent
//! inside the perimeter "oak", Echo was rotated and Delta was revoked. The keys protect nothing.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use firemesh_node::alerts::AlertKind;
use firemesh_node::api::Condition;
use serde_json::json;

use crate::alerts::get_report;
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, check_repeatedly, wait_until};
use crate::receiver::Receiver;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/937a18a");

/// Git does not keep the mode of secret files.
fn copy_privately(source: &Path, destination: &Path) {
    if source.is_dir() {
        fs::create_dir(destination).unwrap();
        for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
            copy_privately(&entry.path(), &destination.join(entry.file_name()));
        }
    } else {
        fs::copy(source, destination).unwrap();
        fs::set_permissions(destination, fs::Permissions::from_mode(0o600)).unwrap();
    }
}

fn create_workspace() -> Fleet {
    let fleet = Fleet::enroll();
    copy_privately(Path::new(FIXTURE_DIRECTORY), &fleet.get_path("old"));
    fleet
}

#[test]
fn node_keeps_its_mark_revocation_hop_key_perimeter_and_silent_unit() {
    let fleet = create_workspace();
    let receiver = Receiver::start_stationary(4.0);
    let alpha = fleet.start_node("old/unit", &receiver);
    alpha.wait_until_live("Alpha");
    wait_until("the stored hop key is in use", STARTUP_TIMEOUT, || {
        (alpha.get_mesh_status("hop_key_epoch") == 1).then_some(())
    });
    let status = alpha.get_json("/v1/status");
    assert_eq!(status["marked_keys"], json!([{"unit": 1, "epoch": 0}]));
    assert_eq!(status["perimeter"]["name"], "oak");
    let units = alpha.get_picture().units_without_position;
    let delta = units.iter().find(|unit| unit.callsign == "Delta").unwrap();
    assert_eq!(delta.condition, Condition::Revoked);
    let charlie = alpha.wait_for_unit("Charlie", STARTUP_TIMEOUT, |_| true);
    assert_eq!(charlie.latitude_deg, 44.07);
    assert_eq!(
        alpha.get_bytes("/v1/units/1/proof"),
        fs::read(fleet.get_path("old/bravo.proof")).unwrap()
    );
    alpha.submit_records(&fleet.get_path("old/records.bin"));
}

#[test]
fn authority_keeps_its_units_verifies_the_proof_and_issues_a_hop_key_to_an_old_identity() {
    let fleet = create_workspace();
    let list = fleet.run_command("authority list old/authority");
    assert!(
        list.contains("0  revoked  Delta") && list.contains("1  active   Echo"),
        "{list}"
    );
    let public_key = fleet.run_command("authority public-key old/authority");
    let command = format!(
        "proof verify old/bravo.proof --authority {}",
        public_key.trim()
    );
    assert!(
        fleet
            .run_command(&command)
            .starts_with("valid: key epoch 0 of unit 1")
    );

    let now = jiff::Timestamp::now();
    fleet.run_command(&format!(
        "authority revoke old/authority Bravo --at {now} --output change"
    ));
    let receiver = Receiver::start_stationary(4.0);
    let alpha = fleet.start_node("old/unit", &receiver);
    alpha.submit_records(&fleet.get_path("change/records.bin"));
    wait_until("the new hop key is in use", STARTUP_TIMEOUT, || {
        (alpha.get_mesh_status("hop_key_epoch") == 2).then_some(())
    });
}

fn has_overdue_alert(node: &Node, callsign: &str) -> bool {
    let mut alerts = get_report(node).alerts.into_iter().flatten();
    alerts.any(|alert| alert.kind == AlertKind::Overdue && alert.callsigns == [callsign])
}

#[test]
fn retired_unit_whose_position_may_have_expired_is_overdue_also_after_a_restart() {
    let fleet = create_workspace();
    // A full history of version 1, without a bundle of Delta.
    let paths = (0..186).map(|slot| fleet.get_path(&format!("old/unit/state/history-{slot}")));
    paths.clone().for_each(|path| fs::write(path, [1]).unwrap());
    let receiver = Receiver::start_stationary(4.0);
    for _ in 0..2 {
        let alpha = fleet.start_node("old/unit", &receiver);
        wait_until("Delta is overdue", STARTUP_TIMEOUT, || {
            has_overdue_alert(&alpha, "Delta").then_some(())
        });
        drop(alpha);
        paths.clone().for_each(|path| _ = fs::remove_file(path));
    }
}

#[test]
fn retired_unit_is_overdue_if_the_earlier_release_stopped_between_two_segments() {
    let fleet = create_workspace();
    // With the fixture's 3 segments, the 186 that remain after a removal.
    for slot in 0..183 {
        let path = fleet.get_path(&format!("old/unit/state/history-{slot}"));
        fs::write(path, [1]).unwrap();
    }
    let receiver = Receiver::start_stationary(4.0);
    let alpha = fleet.start_node("old/unit", &receiver);
    wait_until("Delta is overdue", STARTUP_TIMEOUT, || {
        has_overdue_alert(&alpha, "Delta").then_some(())
    });
}

#[test]
fn retired_unit_that_a_complete_history_lacks_is_not_overdue() {
    let fleet = create_workspace();
    let receiver = Receiver::start_stationary(4.0);
    let alpha = fleet.start_node("old/unit", &receiver);
    alpha.wait_until_live("Alpha");
    check_repeatedly(Duration::from_secs(14), || {
        assert!(!has_overdue_alert(&alpha, "Delta"));
    });
}
