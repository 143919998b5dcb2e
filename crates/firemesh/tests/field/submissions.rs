//! What the exit status of `submit` promises.

mod restored_authority;

use std::fs;

use firemesh_log::{Authority, Record, encode_record_file};
use firemesh_types::{MAX_UNIT_COUNT, Trust, UnitKind};

use crate::fleet::{Fleet, Node, STARTUP_TIMEOUT, wait_until};
use crate::receiver::{Receiver, format_epoch};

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
fn node_with_an_outvoted_time_refuses_records() {
    let fleet = Fleet::enroll();
    let receivers = [4.0, 4.1, 4.2].map(Receiver::start_stationary);
    receivers[0].set_script(|time_ms| format_epoch(time_ms + 3_600_000, 4.0));
    let bravo = fleet.start_node("units/0001-bravo", &receivers[1]);
    let _charlie = fleet.start_node("units/0002-charlie", &receivers[2]);
    bravo.wait_until_live("Charlie");
    let alpha = fleet.start_node(ALPHA_DIRECTORY, &receivers[0]);
    wait_until("the time is outvoted", STARTUP_TIMEOUT, || {
        let status = &alpha.get_json("/v1/status")["mesh"];
        (status["has_time_conflict"] == true && status["signing"] == "waiting_for_time")
            .then_some(())
    });
    fleet.run_command("authority revoke authority Charlie --output revoked");
    let (code, text) = fleet.run_node_command("submit revoked/records.bin", &alpha);
    assert!(code == 2 && text.contains("time differs"), "{text}");
    let (code, text) = fleet.run_node_command("submit revoked/records.bin", &bravo);
    assert_eq!(code, 0, "{text}");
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

#[test]
fn records_of_an_old_copy_of_the_authority_are_refused() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(4.0));
    let charlie = fleet.start_node("units/0002-charlie", &receiver);
    fs::create_dir(fleet.get_path("copy")).unwrap();
    fs::copy(
        fleet.get_path("authority/authority.key"),
        fleet.get_path("copy/authority.key"),
    )
    .unwrap();
    for (authority, callsign) in [("authority", "Delta"), ("copy", "Echo")] {
        let list_file = fleet.get_path(&format!("{authority}.csv"));
        fs::write(list_file, format!("callsign,kind\n{callsign},crew\n")).unwrap();
    }
    let commands = [
        ("enroll NAME NAME.csv", "key 0 of unit 3"),
        ("revoke NAME Alpha", "hop key epoch 1"),
        ("rotate NAME Alpha", "key 1 of unit 0"),
    ];
    for (index, (command, record)) in commands.into_iter().enumerate() {
        let [first, second] = ["authority", "copy"].map(|authority| {
            let (command, output) = (
                command.replace("NAME", authority),
                format!("{authority}-{index}"),
            );
            fleet.run_command(&format!("authority {command} --output {output}"));
            fleet.run_node_command(&format!("submit {output}/records.bin"), &charlie)
        });
        assert_eq!(first.0, 0, "{first:?}");
        assert!(second.0 == 2 && second.1.contains(record), "{second:?}");
        wait_until("the status reports it", STARTUP_TIMEOUT, || {
            let (_, text) = fleet.run_node_command("status", &charlie);
            text.contains(record).then_some(())
        });
    }
    assert_eq!(get_trust(&charlie, "Delta"), Trust::Trusted);
}

#[test]
fn largest_submission_is_verified_off_the_protocol_thread() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_silent());
    let mut authority =
        Authority::decode(&fs::read(fleet.get_path("authority/authority.key")).unwrap()).unwrap();
    let requests = Vec::from_iter((3..MAX_UNIT_COUNT).map(|index| {
        let mut seed = [1; 32];
        seed[..8].copy_from_slice(&index.to_le_bytes());
        (format!("Crew {index}"), UnitKind::Crew, seed)
    }));
    let identities = authority.enroll_all(&requests).unwrap().into_iter();
    let records =
        Vec::from_iter(identities.map(|identity| Record::Certificate(identity.certificate)));
    fs::write(fleet.get_path("records.bin"), encode_record_file(&records)).unwrap();

    let alpha = fleet.start_node(ALPHA_DIRECTORY, &receiver);
    let before = alpha.read_cpu_ticks();
    alpha.submit_records(&fleet.get_path("records.bin"));
    let after = alpha.read_cpu_ticks();
    let [protocol_ticks, total_ticks] = [0, 1].map(|index| after[index] - before[index]);
    assert!(
        2 * protocol_ticks < total_ticks,
        "{protocol_ticks} of {total_ticks} ticks"
    );
}

#[test]
fn node_without_the_hop_key_takes_records_and_does_not_confirm_them() {
    let (fleet, receiver) = (Fleet::enroll(), Receiver::start_stationary(4.0));
    let alpha = fleet.start_node(ALPHA_DIRECTORY, &receiver);
    let format_time = |offset_s| jiff::Timestamp::now() + jiff::SignedDuration::from_secs(offset_s);
    let revoke = |callsign| {
        let time = format_time(1);
        fleet.run_command(&format!(
            "authority revoke authority {callsign} --at {time} --output {callsign}"
        ));
    };
    fleet.schedule_rotation(format_time(3600), "new");
    revoke("Bravo");
    alpha.submit_records(&fleet.get_path("Bravo/records.bin"));
    wait_until("the node is locked out", STARTUP_TIMEOUT, || {
        (alpha.get_mesh_status("signing") == "waiting_for_hop_key").then_some(())
    });
    revoke("Charlie");
    wait_until("submit exits 2", STARTUP_TIMEOUT, || {
        let (code, text) = fleet.run_node_command("submit Charlie/records.bin", &alpha);
        (code == 2 && text.contains("cannot unwrap the hop key")).then_some(())
    });
    wait_until("the node has the revocation", STARTUP_TIMEOUT, || {
        (get_trust(&alpha, "Charlie") == Trust::Revoked).then_some(())
    });
    alpha.install_identity(&fleet.get_path("new/0000-alpha/identity.key"));
    wait_until("submit exits 0", STARTUP_TIMEOUT, || {
        let (code, _) = fleet.run_node_command("submit Charlie/records.bin", &alpha);
        (code == 0).then_some(())
    });
}
