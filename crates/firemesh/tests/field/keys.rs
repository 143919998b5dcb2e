//! Wiped and copied devices.

use std::fs;
use std::io::Write;
use std::process::Command;
use std::time::Duration;

use firemesh_node::api::{Condition, Unit};
use firemesh_types::Trust;

use crate::clients::CotClient;
use crate::fleet::{Fleet, STARTUP_TIMEOUT, check_repeatedly, wait_until};
use crate::receiver::Receiver;

fn is_live_under_new_key(unit: &Unit) -> bool {
    unit.key_epoch == 1 && unit.condition == Condition::Live
}

#[test]
fn wiped_unit_returns_as_one_marker_on_a_peer_that_was_partitioned() {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.1, 4.2, 4.01].map(Receiver::start_stationary);
    let old_alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[2]);
    bravo.wait_until_live("Alpha");
    charlie.wait_until_live("Alpha");

    fleet.set_connected(&charlie, false);
    drop(old_alpha);
    fleet.run_command("authority rotate authority Alpha --output replacement");
    let new_alpha = fleet.start_node("replacement/0000-alpha", &receivers[3]);
    bravo.wait_for_unit("Alpha", STARTUP_TIMEOUT, is_live_under_new_key);
    assert_eq!(charlie.find_unit("Alpha").unwrap().key_epoch, 0);

    fleet.set_connected(&charlie, true);
    charlie.wait_for_unit("Alpha", Duration::from_secs(10), is_live_under_new_key);

    let _old_alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    check_repeatedly(Duration::from_secs(10), || {
        for observer in [&new_alpha, &bravo, &charlie] {
            let unit = observer.find_unit("Alpha").unwrap();
            assert!(is_live_under_new_key(&unit), "{unit:?}");
            assert_eq!(unit.latitude_deg, 44.06683);
        }
    });
}

#[test]
fn reload_of_an_unchanged_identity_file_says_why_it_has_no_effect() {
    let fleet = Fleet::enroll();
    let alpha = fleet.start_configured_node("units/0000-alpha", "");
    alpha.send_signal("HUP");
    wait_until("the node prints the cause", STARTUP_TIMEOUT, || {
        (alpha.read_log().contains("already uses epoch 0")).then_some(())
    });
}

#[test]
fn copied_unit_directory_yields_a_proof_and_rotation_recovers() {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.1, 4.2].map(Receiver::start_stationary);
    let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    bravo.wait_until_live("Alpha");
    drop(alpha);
    let paths = ["units/0000-alpha", "copy"].map(|path| fleet.get_path(path));
    assert!(
        Command::new("cp")
            .arg("-a")
            .args(paths)
            .status()
            .unwrap()
            .success()
    );

    let original = fleet.start_node("units/0000-alpha", &receivers[0]);
    let copy = fleet.start_node("copy", &receivers[2]);
    copy.wait_for_unit("Alpha", STARTUP_TIMEOUT, |_| true);
    bravo.wait_for_unit("Alpha", Duration::from_secs(10), |unit| {
        unit.trust == Trust::Untrusted
    });
    fs::write(
        fleet.get_path("alpha.proof"),
        bravo.get_bytes("/v1/units/0/proof"),
    )
    .unwrap();
    let public_key = fleet.run_command("authority public-key authority");
    fleet.run_command(&format!(
        "proof verify alpha.proof --authority {}",
        public_key.trim()
    ));
    let event = CotClient::connect(&bravo).read_event_of("firemesh-0");
    assert!(
        event
            .get_attribute("callsign")
            .starts_with("Alpha [UNTRUSTED ")
    );

    drop((original, copy));
    fleet.run_command("authority rotate authority Alpha --output replacement");
    let _alpha = fleet.start_node("replacement/0000-alpha", &receivers[0]);
    bravo.wait_for_unit("Alpha", STARTUP_TIMEOUT, is_live_under_new_key);
}

#[test]
fn revoked_unit_learns_no_new_position_and_a_partitioned_unit_gets_the_new_hop_key() {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.1, 4.2].map(Receiver::start_stationary);
    let alpha = fleet.start_node("units/0000-alpha", &receivers[0]);
    let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    let charlie = fleet.start_node("units/0002-charlie", &receivers[2]);
    alpha.wait_until_live("Bravo");
    charlie.wait_until_live("Bravo");

    fleet.set_connected(&charlie, false);
    let activation_time = jiff::Timestamp::now() + Duration::from_secs(3);
    fleet.run_command(&format!(
        "authority revoke authority Alpha --at {activation_time} --output revoked"
    ));
    bravo.submit_records(&fleet.get_path("revoked/records.bin"));
    std::thread::sleep(Duration::from_secs(15));
    assert_eq!(bravo.get_json("/v1/status")["mesh"]["hop_key_epoch"], 1);

    fleet.set_connected(&charlie, true);
    charlie.wait_until_live("Bravo");
    bravo.wait_until_live("Charlie");
    check_repeatedly(Duration::from_secs(10), || {
        let fix_time: jiff::Timestamp = alpha
            .find_unit("Bravo")
            .unwrap()
            .fix_time
            .unwrap()
            .parse()
            .unwrap();
        assert!(
            fix_time <= activation_time,
            "{fix_time} is after {activation_time}"
        );
    });
}

#[test]
fn node_keeps_signing_while_the_read_of_its_identity_file_hangs() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(4.0));
    let alpha = fleet.start_node("units/0000-alpha", &receiver);
    alpha.wait_until_live("Alpha");
    fleet.run_command("authority rotate authority Alpha --output new");
    let path = fleet.get_path("units/0000-alpha/identity.key");
    fs::remove_file(&path).unwrap();
    let status = Command::new("mkfifo")
        .args(["-m", "600"])
        .arg(&path)
        .status();
    assert!(status.unwrap().success());
    alpha.send_signal("HUP");
    // This returns once the node has opened the pipe.
    let mut pipe = fs::File::create(&path).unwrap();
    let sequence = alpha.find_unit("Alpha").unwrap().sequence.unwrap();
    alpha.wait_for_unit("Alpha", STARTUP_TIMEOUT, |unit| {
        unit.sequence > Some(sequence + 2)
    });

    let identity = fs::read(fleet.get_path("new/0000-alpha/identity.key")).unwrap();
    pipe.write_all(&identity).unwrap();
    drop(pipe);
    alpha.wait_for_unit("Alpha", STARTUP_TIMEOUT, |unit| unit.key_epoch == 1);
}
