//! What the exit status of `submit` promises.

use std::fs;

use firemesh_types::Trust;

use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, wait_until};
use crate::receiver::Receiver;

const ALPHA_DIRECTORY: &str = "units/0000-alpha";

fn get_trust(node: &Node, callsign: &str) -> Trust {
    let units = node.get_picture().units_without_position;
    units
        .iter()
        .find(|unit| unit.callsign == callsign)
        .unwrap()
        .trust
}

#[test]
fn submit_succeeds_only_once_the_records_are_on_disk() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(4.0));
    let alpha = fleet.start_node(ALPHA_DIRECTORY, &receiver);
    fleet.run_command("authority revoke authority Bravo --output revoked");
    let obstacle = fleet.get_path(ALPHA_DIRECTORY).join("state/records.tmp");
    fs::create_dir(&obstacle).unwrap();
    let (code, text) = fleet.run_node_command("submit revoked/records.bin", &alpha);
    assert!(
        code == 2 && text.contains("cannot save the records"),
        "{text}"
    );
    wait_until("the status reports it", STARTUP_TIMEOUT, || {
        let (_, text) = fleet.run_node_command("status", &alpha);
        text.contains("are not saved").then_some(())
    });

    fs::remove_dir(&obstacle).unwrap();
    let (code, text) = fleet.run_node_command("submit revoked/records.bin", &alpha);
    assert_eq!(code, 0, "{text}");
    drop(alpha);
    let alpha = fleet.start_node(ALPHA_DIRECTORY, &receiver);
    assert_eq!(get_trust(&alpha, "Bravo"), Trust::Revoked);
}

#[test]
fn node_with_a_retired_key_refuses_records() {
    for (command, cause) in [("revoke", "key is revoked"), ("rotate", "key is replaced")] {
        let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(4.0));
        let alpha = fleet.start_node(ALPHA_DIRECTORY, &receiver);
        fleet.run_command(&format!("authority {command} authority Alpha --output own"));
        alpha.submit_records(&fleet.get_path("own/records.bin"));
        wait_until("the key is retired", STARTUP_TIMEOUT, || {
            (alpha.get_mesh_status("signing") == "key_retired").then_some(())
        });
        fleet.run_command("authority revoke authority Bravo --output other");
        let (code, text) = fleet.run_node_command("submit other/records.bin", &alpha);
        assert!(code == 2 && text.contains(cause), "{text}");
        assert_eq!(get_trust(&alpha, "Bravo"), Trust::Trusted);
    }
}
