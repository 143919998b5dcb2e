//! The authority and proof commands, run as an operator runs them.

mod perimeters;
mod unit_lists;

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use firemesh_log::{Identity, Record, Roster, decode_record_file};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tempfile::TempDir;

/// Files written by the first release, which every later one must open. The keys are test keys.
const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v1");

struct Workspace(TempDir);

impl Workspace {
    fn with_authority() -> Self {
        let workspace = Self(TempDir::new().unwrap());
        workspace.run_command(0, "authority init ca");
        workspace
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.get_path(name), contents).unwrap();
    }

    fn read_file(&self, name: &str) -> Vec<u8> {
        fs::read(self.get_path(name)).unwrap()
    }

    fn list_directory(&self, name: &str) -> Vec<String> {
        let mut names: Vec<_> = (fs::read_dir(self.get_path(name)).unwrap())
            .map(|entry| entry.unwrap().file_name().into_string().unwrap())
            .collect();
        names.sort();
        names
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_firemesh"));
        command
            .args(arguments.split(' '))
            .current_dir(self.0.path());
        command
    }

    /// Returns standard output followed by standard error.
    fn run_command(&self, expected_status: i32, arguments: &str) -> String {
        check_output(&mut self.build_command(arguments), expected_status)
    }

    /// As `run_command`, under the `ulimit` options in `limits`.
    fn run_limited_command(&self, limits: &str, expected_status: i32, arguments: &str) -> String {
        let script = format!("ulimit {limits} && exec \"$0\" {arguments}");
        let mut command = Command::new("bash");
        command.args(["-c", &script, env!("CARGO_BIN_EXE_firemesh")]);
        check_output(command.current_dir(self.0.path()), expected_status)
    }
}

fn check_output(command: &mut Command, expected_status: i32) -> String {
    let output = command.output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert_eq!(output.status.code(), Some(expected_status), "{text}");
    text
}

#[test]
fn lost_device_is_revoked_and_replaced() {
    let workspace = Workspace::with_authority();
    workspace.write_file(
        "units.csv",
        "\u{feff}Callsign;Kind\r\nE7;crew\r\n../K 1;drone\r\n",
    );
    workspace.run_command(0, "authority enroll ca units.csv");
    workspace.run_command(0, "authority revoke ca e7 --at 2030-01-01T00:00:00Z");
    assert!(
        workspace
            .run_command(0, "authority list ca")
            .contains("0  revoked  E7")
    );
    workspace.run_command(0, "authority rotate ca E7 --output spare");
    assert!(
        workspace
            .run_command(0, "authority list ca")
            .contains("1  active   E7")
    );

    let drone_file = "ca-units/1/0001-k-1/identity.key";
    let drone = Identity::decode(&workspace.read_file(drone_file)).unwrap();
    let spare = Identity::decode(&workspace.read_file("spare/0000-e7/identity.key")).unwrap();
    let records = workspace.read_file("ca/issued/1/records.bin");
    let records = decode_record_file(&records, &drone.incident).unwrap();
    // The certificates are of the revoked unit, and of the one with an entry of its own.
    let [
        Record::Certificate(_),
        Record::Certificate(_),
        Record::Revocation(_),
        Record::HopKey(chunk),
    ] = &records[..]
    else {
        panic!("unexpected records {records:?}");
    };
    assert_eq!(chunk.activation_ms, 1_893_456_000_000);
    assert_eq!(drone.unwrap_hop_key(chunk), Some(spare.hop_key));
    let roster = Roster::decode(&workspace.read_file("spare/0000-e7/roster.bin")).unwrap();
    assert_eq!(
        (roster.certificates.len(), &roster.records[..]),
        (3, &records[2..])
    );
    for secret_file in ["ca/authority.key", drone_file] {
        let metadata = fs::metadata(workspace.get_path(secret_file)).unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn rotation_keeps_the_configuration_and_locks_the_old_identity_out_of_the_new_hop_key() {
    let workspace = Workspace::with_authority();
    workspace.write_file("units.csv", "Call Sign,Type\nE7,Engine\nK1,UAS\n");
    workspace.run_command(0, "authority enroll ca units.csv");
    workspace.run_command(0, "authority rotate ca K1");
    assert!(workspace.get_path("ca-units/1/0001-k1/node.toml").exists());
    assert!(!workspace.get_path("ca-units/2/0001-k1/node.toml").exists());
    assert_eq!(fs::read_dir(workspace.get_path("ca")).unwrap().count(), 1);

    let [other, old, new] = ["1/0000-e7", "1/0001-k1", "2/0001-k1"].map(|name| {
        Identity::decode(&workspace.read_file(&format!("ca-units/{name}/identity.key"))).unwrap()
    });
    let records = workspace.read_file("ca-units/2/records.bin");
    let records = decode_record_file(&records, &new.incident).unwrap();
    let [
        Record::Certificate(_),
        Record::Certificate(_),
        Record::HopKey(chunk),
    ] = &records[..]
    else {
        panic!("unexpected records {records:?}");
    };
    assert_eq!(other.unwrap_hop_key(chunk), Some(new.hop_key));
    assert_eq!(old.unwrap_hop_key(chunk), None);
}

/// Runs `commands` and then rotates A. Returns the hop key epochs in that last file.
fn list_epochs_of_replacement(commands: &[&str]) -> Vec<u32> {
    let workspace = Workspace::with_authority();
    workspace.write_file("units.csv", "A,crew\nB,crew\nC,crew\n");
    workspace.run_command(0, "authority enroll ca units.csv --output units");
    for command in commands {
        workspace.run_command(0, &format!("authority {command}"));
    }
    workspace.run_command(0, "authority rotate ca A --output spare");
    let lost = Identity::decode(&workspace.read_file("units/0000-a/identity.key")).unwrap();
    let records = decode_record_file(&workspace.read_file("spare/records.bin"), &lost.incident);
    let mut epochs = Vec::new();
    for record in records.unwrap() {
        if let Record::HopKey(chunk) = record {
            assert_eq!(lost.unwrap_hop_key(&chunk), None);
            epochs.push(chunk.epoch);
        }
    }
    epochs
}

#[test]
fn rotation_of_a_revoked_unit_carries_the_hop_key_that_locks_it_out() {
    assert_eq!(list_epochs_of_replacement(&["revoke ca A"]), [1]);
    let commands = [
        "rotate ca B --hop-key-at 2100-01-01T00:00:00Z",
        "revoke ca A --at 2099-01-01T00:00:00Z",
        "rotate ca C --hop-key-at 2100-01-02T00:00:00Z",
    ];
    assert_eq!(list_epochs_of_replacement(&commands), [2]);
}

#[test]
fn rotation_of_a_revoked_unit_carries_no_hop_key_of_another_change() {
    // The file has B's revocation too, so it cuts off no unit that it does not retire.
    assert_eq!(
        list_epochs_of_replacement(&["revoke ca A", "revoke ca B"]),
        [1, 2]
    );
    for command in [
        "rotate ca B",
        "rotate ca B --hop-key-at 2100-01-01T00:00:00Z",
    ] {
        let epochs = list_epochs_of_replacement(&["revoke ca A", command]);
        assert_eq!(epochs, [1], "{command}");
    }
}

#[test]
fn rotation_of_a_revoked_unit_carries_a_hop_key_that_an_unsubmitted_one_supersedes() {
    let commands = ["revoke ca A --at 2100-01-01T00:00:00Z", "rotate ca B"];
    let epochs = list_epochs_of_replacement(&commands);
    assert!(!epochs.is_empty(), "the file has no hop key");
}

#[test]
fn configuration_with_a_value_out_of_range_is_not_issued() {
    let workspace = Workspace::with_authority();
    workspace.write_file("units.csv", "A,crew\n");
    for (table, key) in [
        ("", "bitrate_bps"),
        ("[api]", "stale_after_ms"),
        ("[api.alerts]", "crew_overdue_s"),
    ] {
        workspace.write_file("bad.toml", format!("[radio.udp]\n{table}\n{key} = 0\n"));
        let text = workspace.run_command(2, "authority enroll ca units.csv --config bad.toml");
        assert!(text.contains("bad.toml") && text.contains(key), "{text}");
    }
}

#[test]
fn value_that_no_node_starts_with_is_refused_with_its_line() {
    let workspace = Workspace::with_authority();
    workspace.write_file("units.csv", "A,crew\n");
    for lines in [
        "\n\nbitrate_bps = 2500",
        "[api]\n\nlisten = '192.0.2.1:7600'",
        "[api]\n\nalerts.separation.vertical_m = 0",
        "\n\n[output.cot]",
        "[output.cot]\n\nudp_destination = '239.2.3.1:6969'",
        "[output.cot]\ntcp_listen = '127.0.0.1:0'\ninterval_ms = 1",
        "[output.mavlink]\nlink = 'udpin:127.0.0.1:0'\nvehicle_count = 0",
    ] {
        workspace.write_file("bad.toml", format!("[radio.udp]\n{lines}\n"));
        for command in ["authority enroll ca units.csv", "node"] {
            let text = workspace.run_command(2, &format!("{command} --config bad.toml"));
            assert!(text.contains("bad.toml, line 4: "), "{lines}: {text}");
        }
    }
}

#[test]
fn rotation_cannot_be_scheduled() {
    let workspace = Workspace::with_authority();
    workspace.write_file("units.csv", "A,crew\n");
    workspace.run_command(0, "authority enroll ca units.csv");
    let text = workspace.run_command(2, "authority rotate ca A --at 2100-01-02T00:00:00Z");
    assert!(text.contains("--hop-key-at"), "{text}");
    workspace.run_command(0, "authority rotate ca A --at 2020-01-01T00:00:00Z");
}

#[test]
fn file_with_a_hop_key_carries_a_skipped_rotation() {
    let workspace = Workspace::with_authority();
    workspace.write_file("units.csv", "A,crew\nB,crew\n");
    workspace.run_command(0, "authority enroll ca units.csv");
    workspace.run_command(0, "authority rotate ca A --output skipped");
    workspace.run_command(0, "authority revoke ca B --output last");
    let identity = Identity::decode(&workspace.read_file("skipped/0000-a/identity.key")).unwrap();
    let records = decode_record_file(&workspace.read_file("last/records.bin"), &identity.incident);
    assert!(
        records
            .unwrap()
            .contains(&Record::Certificate(identity.certificate))
    );
}

#[test]
fn authority_file_that_other_users_can_read_is_refused() {
    let workspace = Workspace::with_authority();
    let path = workspace.get_path("ca/authority.key");
    fs::set_permissions(path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(
        workspace
            .run_command(2, "authority list ca")
            .contains("has mode 0644")
    );
}

#[test]
fn refused_command_changes_nothing() {
    let workspace = Workspace::with_authority();
    workspace.write_file("first.csv", "A,crew\n");
    workspace.write_file("repeat.csv", "callsign,kind\nB,crew\na,drone\n");
    workspace.write_file("bad.toml", "radio = 1\n");
    workspace.write_file("flood.toml", "protocol = \"flood\"\n[radio.udp]\n");
    workspace.run_command(0, "authority enroll ca first.csv --output first/");
    let read_state =
        || ["ca/authority.key", "first/0000-a/identity.key"].map(|name| workspace.read_file(name));
    let before = read_state();
    for (arguments, expected) in [
        ("init ca", "already exists"),
        (
            "enroll ca repeat.csv --output new",
            "repeat.csv:3: callsign \"a\" is already used by unit 0",
        ),
        ("rotate ca A --output first", "first already exists"),
        (
            "rotate ca A --output first.csv/new",
            "cannot write first.csv/new",
        ),
        ("rotate ca A --output ca/a/b", "--output must be outside ca"),
        ("rotate ca A --config bad.toml --output new", "bad.toml"),
        (
            "rotate ca A --config flood.toml --output new",
            "the only protocol is \"rotating\"",
        ),
        ("revoke ca A Z --output new", "no unit has callsign \"Z\""),
        ("list missing", "cannot read missing/authority.key"),
    ] {
        let text = workspace.run_command(2, &format!("authority {arguments}"));
        assert!(text.contains(expected), "{text}");
        assert_eq!(read_state(), before);
        assert!(!workspace.get_path("new").exists());
    }
}

/// The file size limit kills the command after it has written its output, while it saves the authority.
#[test]
fn killed_command_leaves_no_usable_output_and_no_copy_of_the_secret() {
    let workspace = Workspace::with_authority();
    workspace.write_file("units.csv", "A,crew\nB,crew\n");
    workspace.run_command(0, "authority enroll ca units.csv --output initial");
    let before = workspace.read_file("ca/authority.key");
    workspace.run_command(0, "authority revoke ca A --output trial");
    let limit = Some(workspace.read_file("ca/authority.key").len() as u64 - 16);
    workspace.write_file("ca/authority.key", &before);

    // The lock holds the command back until its limits are set.
    let lock = fs::File::open(workspace.get_path("ca")).unwrap();
    lock.lock().unwrap();
    let mut command = workspace.build_command("authority revoke ca A --output killed");
    let mut child = command.spawn().unwrap();
    for (resource, current) in [(Resource::Fsize, limit), (Resource::Core, Some(0))] {
        let maximum = current;
        prlimit(
            Some(Pid::from_child(&child)),
            resource,
            Rlimit { current, maximum },
        )
        .unwrap();
    }
    lock.unlock().unwrap();
    assert_eq!(child.wait().unwrap().code(), None);

    let text = workspace.run_command(0, "authority list ca");
    assert_eq!(
        workspace.list_directory("."),
        ["ca", "initial", "trial", "units.csv"]
    );
    assert_eq!(workspace.list_directory("ca"), ["authority.key"]);
    assert_eq!(workspace.read_file("ca/authority.key"), before);
    assert!(text.contains("killed changed nothing; repeat it"), "{text}");
}

#[test]
fn change_reaches_the_target_of_a_linked_authority_file() {
    let workspace = Workspace::with_authority();
    fs::create_dir(workspace.get_path("linked")).unwrap();
    let link = workspace.get_path("linked/authority.key");
    std::os::unix::fs::symlink("../ca/authority.key", &link).unwrap();
    workspace.write_file("units.csv", "Alpha,crew\n");
    workspace.run_command(0, "authority enroll linked units.csv");
    assert!(link.is_symlink());
    assert!(
        workspace
            .run_command(0, "authority list ca")
            .contains("Alpha")
    );
}

#[test]
fn saved_change_exits_0_even_if_standard_output_is_full() {
    let workspace = Workspace::with_authority();
    workspace.write_file("units.csv", "Alpha,crew\n");
    workspace.run_command(0, "authority enroll ca units.csv");
    let full_device = fs::File::options().write(true).open("/dev/full").unwrap();
    let mut command = workspace.build_command("authority rotate ca Alpha");
    let output = command.stdout(Stdio::from(full_device)).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("records.bin"));
}

#[test]
fn concurrent_commands_issue_distinct_unit_ids() {
    let workspace = &Workspace::with_authority();
    std::thread::scope(|scope| {
        for index in 0..8 {
            workspace.write_file(&format!("{index}.csv"), format!("Crew {index},crew"));
            scope.spawn(move || {
                workspace.run_command(0, &format!("authority enroll ca {index}.csv"))
            });
        }
    });
    assert_eq!(
        workspace
            .run_command(0, "authority list ca")
            .matches("active")
            .count(),
        8
    );
}

#[test]
fn first_release_files_still_open() {
    let read_fixture = |name| fs::read(Path::new(FIXTURE_DIRECTORY).join(name)).unwrap();
    let identity = Identity::decode(&read_fixture("unit/identity.key")).unwrap();
    let roster = Roster::decode(&read_fixture("unit/roster.bin")).unwrap();
    assert_eq!(roster.certificates[2], identity.certificate);
    let records = decode_record_file(&read_fixture("records.bin"), &identity.incident).unwrap();
    assert!(
        matches!(&records[1], Record::HopKey(chunk) if identity.unwrap_hop_key(chunk).is_some())
    );

    let workspace = Workspace::with_authority();
    let other_key = workspace.run_command(0, "authority public-key ca");
    workspace.write_file("ca/authority.key", read_fixture("authority/authority.key"));
    assert!(
        workspace
            .run_command(0, "authority list ca")
            .contains("revoked  Hotshot 2")
    );
    let key = workspace.run_command(0, "authority public-key ca");
    let verify_proof = |expected_status, bytes: &[u8], key: &str| {
        workspace.write_file("proof.bin", bytes);
        workspace.run_command(
            expected_status,
            &format!("proof verify proof.bin --authority {key}"),
        )
    };
    let proof = read_fixture("proof.bin");
    assert!(verify_proof(0, &proof, &key).starts_with("valid: key epoch 0 of unit 1"));
    assert!(verify_proof(1, &proof, &other_key).starts_with("invalid:"));
    assert!(verify_proof(2, &proof[..100], &key).contains("truncated or corrupt"));
}

/// Both were written while a hop key was pending, which version 1 could not express.
#[test]
fn version_2_identity_and_authority_still_open() {
    let identity = Identity::decode(include_bytes!("../fixtures/v2/identity.key")).unwrap();
    assert_eq!(
        (identity.hop_key_epoch, identity.previous_hop_keys.len()),
        (1, 1)
    );

    let workspace = Workspace::with_authority();
    workspace.write_file(
        "ca/authority.key",
        include_bytes!("../fixtures/v2/authority.key"),
    );
    workspace.write_file("late.csv", "Late,crew");
    workspace.run_command(0, "authority enroll ca late.csv --output late");
    let late = Identity::decode(&workspace.read_file("late/0003-late/identity.key")).unwrap();
    assert_eq!(late.incident, identity.incident);
    assert_eq!(late.hop_key, identity.hop_key);

    // The older identity has no subtree keys, and the new one has.
    workspace.write_file("lost.csv", "Lost,crew");
    workspace.run_command(0, "authority enroll ca lost.csv --output lost");
    workspace.run_command(0, "authority revoke ca Lost --output revocation");
    let lost = Identity::decode(&workspace.read_file("lost/0004-lost/identity.key")).unwrap();
    let records = workspace.read_file("revocation/records.bin");
    let records = decode_record_file(&records, &identity.incident).unwrap();
    // The file repeats the revocation and the rotation that the fixture has, and names each unit's key.
    let [
        certificates @ ..,
        Record::Revocation(_),
        Record::Revocation(_),
        Record::HopKey(chunk),
    ] = &records[..]
    else {
        panic!("unexpected records {records:?}");
    };
    let list_key = |record: &Record| match record {
        Record::Certificate(certificate) => (certificate.key.unit.0, certificate.key.epoch),
        _ => panic!("unexpected record {record:?}"),
    };
    assert_eq!(
        Vec::from_iter(certificates.iter().map(list_key)),
        [(0, 0), (1, 0), (2, 1), (3, 0), (4, 0)]
    );
    let hop_key = identity.unwrap_hop_key(chunk).unwrap();
    assert_eq!(late.unwrap_hop_key(chunk), Some(hop_key));
    assert_eq!(lost.unwrap_hop_key(chunk), None);
}

#[test]
fn sync_names_the_rosters_with_a_discarded_key() {
    let workspace = Workspace::with_authority();
    fs::create_dir(workspace.get_path("old")).unwrap();
    fs::copy(
        workspace.get_path("ca/authority.key"),
        workspace.get_path("old/authority.key"),
    )
    .unwrap();
    workspace.write_file("mesh.csv", "E12,crew\n");
    workspace.write_file("old.csv", "D3,crew\nD4,crew\n");
    workspace.run_command(0, "authority enroll ca mesh.csv --output mesh");
    workspace.run_command(0, "authority enroll old old.csv");
    let text = workspace.run_command(
        0,
        "authority sync old --records mesh/records.bin --output synced",
    );
    assert!(
        text.contains("restart it. These include: \"D4\"\n"),
        "{text}"
    );
    let roster = Roster::decode(&workspace.read_file("synced/roster.bin")).unwrap();
    let callsigns = roster
        .certificates
        .iter()
        .map(|certificate| &certificate.callsign);
    assert_eq!(Vec::from_iter(callsigns), ["E12", "D4"]);
}

#[test]
fn unit_of_an_agency_spreadsheet_is_found_whatever_the_encoding_of_its_accents() {
    let workspace = Workspace::with_authority();
    let unit_list = "Call Sign,Type\nPen\u{303}a,Engine\nKestrel,UAS\n";
    workspace.write_file("units.csv", unit_list);
    workspace.run_command(0, "authority enroll ca units.csv");
    workspace.run_command(0, "authority revoke ca Pe\u{f1}a");
    let list = workspace.run_command(0, "authority list ca");
    assert!(list.contains("crew       0  revoked"), "{list}");
}

#[test]
fn exact_callsign_selects_among_two_that_the_last_release_kept_apart() {
    for (callsign, expected) in [
        ("Pe\u{f1}a", "0  crew       0  revoked"),
        ("Pen\u{303}a", "1  crew       0  revoked"),
    ] {
        let workspace = Workspace::with_authority();
        let file = include_bytes!("../fixtures/937a18a/authority-with-equivalent-callsigns.key");
        workspace.write_file("ca/authority.key", file);
        workspace.run_command(0, &format!("authority revoke ca {callsign}"));
        let list = workspace.run_command(0, "authority list ca");
        assert!(list.contains(expected), "{list}");
    }
}

#[test]
fn hop_key_time_of_a_revocation_counts_from_the_lock() {
    let workspace = Workspace::with_authority();
    workspace.write_file("units.csv", "callsign,kind\nE7,crew\nE8,crew\n");
    workspace.run_command(0, "authority enroll ca units.csv");
    let lock = fs::File::open(workspace.get_path("ca")).unwrap();
    lock.lock().unwrap();
    let mut command = workspace.build_command("authority revoke ca E7");
    let process = command.stdout(Stdio::piped()).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    let unlock_time = jiff::Timestamp::now();
    lock.unlock().unwrap();
    let text = String::from_utf8(process.wait_with_output().unwrap().stdout).unwrap();
    let (_, time) = text.split_once("The hop key changes at ").unwrap();
    let time: jiff::Timestamp = time.trim().trim_end_matches('.').parse().unwrap();
    assert!(time.as_second() >= unlock_time.as_second() + 15, "{text}");
}
