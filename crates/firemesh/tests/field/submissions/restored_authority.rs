//! An authority that is restored from a backup which lacks a running unit.

use std::fs;
use std::time::Duration;

use firemesh_node::api::Condition;
use firemesh_types::Trust;
use jiff::Timestamp;

use super::{ALPHA_DIRECTORY, get_trust};
use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, wait_until};
use crate::receiver::Receiver;

/// Backs the authority up to `restored`, and then enrols Delta and Echo. Revoking Charlie with the
/// backup leaves them without an entry.
fn enroll_after_backup() -> Fleet {
    let fleet = Fleet::enroll();
    fs::create_dir(fleet.get_path("restored")).unwrap();
    let [source, target] =
        ["authority", "restored"].map(|name| fleet.get_path(name).join("authority.key"));
    fs::copy(source, target).unwrap();
    fs::write(fleet.get_path("late.csv"), "Delta,crew\nEcho,crew\n").unwrap();
    fleet.run_command("authority enroll authority late.csv --output late");
    fleet
}

fn format_hop_key_option() -> String {
    format!("--at {}", Timestamp::now() + Duration::from_secs(2))
}

fn wait_for_epoch(nodes: &[&Node], epoch: u32) {
    wait_until("every node has the hop key", STARTUP_TIMEOUT, || {
        (nodes
            .iter()
            .all(|node| node.get_mesh_status("hop_key_epoch") == epoch))
        .then_some(())
    });
}

/// Requires a position that was signed from now on.
fn wait_for_new_position(node: &Node, callsign: &str) {
    let slot = Timestamp::now().as_millisecond() as u64 / 500;
    node.wait_for_unit(callsign, STARTUP_TIMEOUT, |unit| {
        unit.condition == Condition::Live && unit.sequence > Some(slot)
    });
}

#[test]
fn hop_key_without_an_active_unit_is_refused_until_the_authority_is_synced() {
    let (fleet, receivers) = (
        enroll_after_backup(),
        [4.0, 4.1].map(Receiver::start_stationary),
    );
    let alpha = fleet.start_node(ALPHA_DIRECTORY, &receivers[0]);
    let delta = fleet.start_node("late/0003-delta", &receivers[1]);
    alpha.wait_until_live("Delta");

    fleet.run_command("authority revoke restored Charlie --output outdated");
    let (code, text) = fleet.run_node_command("submit outdated/records.bin", &alpha);
    assert!(
        code == 2 && text.contains("cut off active units (\"Delta\""),
        "{text}"
    );
    assert_eq!(get_trust(&alpha, "Charlie"), Trust::Trusted);

    let command = format!(
        "authority sync restored --output synced {}",
        format_hop_key_option()
    );
    let (code, text) = fleet.run_node_command(&command, &delta);
    assert!(
        code == 0 && text.contains("Learned unit 4, \"Echo\""),
        "{text}"
    );
    let (code, text) = fleet.run_node_command("submit synced/records.bin", &alpha);
    assert_eq!(code, 0, "{text}");
    wait_for_epoch(&[&alpha, &delta], 2);
    wait_for_new_position(&alpha, "Delta");
    assert_eq!(get_trust(&delta, "Charlie"), Trust::Revoked);

    let (_, text) = fleet.run_node_command("authority sync restored --output unused", &alpha);
    assert!(
        text.contains("needs no new hop key") && !fleet.get_path("unused").exists(),
        "{text}"
    );
    fleet.run_command("authority init other");
    let (code, text) = fleet.run_node_command("authority sync other", &alpha);
    assert!(code == 2 && text.contains("cannot verify"), "{text}");
}

#[test]
fn mesh_follows_a_node_that_did_not_know_the_unit_and_a_sync_brings_the_unit_back() {
    let (fleet, receivers) = (
        enroll_after_backup(),
        [4.0, 4.1, 4.2].map(Receiver::start_stationary),
    );
    let alpha = fleet.start_node(ALPHA_DIRECTORY, &receivers[0]);
    fleet.set_connected(&alpha, false);
    let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    let delta = fleet.start_node("late/0003-delta", &receivers[2]);
    bravo.wait_until_live("Delta");
    let option = format_hop_key_option();
    fleet.run_command(&format!(
        "authority revoke restored Charlie --output outdated {option}"
    ));
    alpha.submit_records(&fleet.get_path("outdated/records.bin"));
    fleet.set_connected(&alpha, true);
    wait_for_epoch(&[&alpha, &bravo], 1);
    wait_for_new_position(&alpha, "Bravo");
    wait_until("Delta says that it is cut off", STARTUP_TIMEOUT, || {
        (delta.get_mesh_status("signing") == "waiting_for_hop_key").then_some(())
    });

    // The newest authority has missed that revocation, and has no network.
    fs::write(fleet.get_path("held.bin"), bravo.get_bytes("/v1/records")).unwrap();
    let option = format_hop_key_option();
    let text = fleet.run_command(&format!(
        "authority sync authority --records held.bin --output synced {option}"
    ));
    assert!(
        text.contains("\"Charlie\", with key epoch 0: revoked"),
        "{text}"
    );
    bravo.submit_records(&fleet.get_path("synced/records.bin"));
    wait_for_epoch(&[&alpha, &bravo, &delta], 2);
    wait_for_new_position(&alpha, "Delta");
}

#[test]
fn files_of_one_authority_are_taken_out_of_order_or_without_an_earlier_one() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(4.0));
    let alpha = fleet.start_node(ALPHA_DIRECTORY, &receiver);
    fs::write(fleet.get_path("late.csv"), "Delta,crew\n").unwrap();
    fleet.run_command("authority revoke authority Bravo --output skipped");
    fleet.run_command("authority revoke authority Charlie --output revoked");
    fleet.run_command("authority enroll authority late.csv --output late");
    for name in ["late", "revoked"] {
        let (code, text) = fleet.run_node_command(&format!("submit {name}/records.bin"), &alpha);
        assert_eq!(code, 0, "{text}");
    }
    wait_until("the skipped revocation shows", STARTUP_TIMEOUT, || {
        (get_trust(&alpha, "Bravo") == Trust::Revoked).then_some(())
    });
}
