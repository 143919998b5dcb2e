//! The authority and proof commands, run as an operator runs them.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use firemesh_log::{Identity, Record, Roster, decode_record_file};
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

    /// Returns standard output followed by standard error.
    fn run_command(&self, expected_status: i32, arguments: &str) -> String {
        let output = Command::new(env!("CARGO_BIN_EXE_firemesh"))
            .args(arguments.split(' '))
            .current_dir(self.0.path())
            .output()
            .unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(expected_status), "{text}");
        text
    }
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
    let [Record::Revocation(_), Record::HopKey(chunk)] = &records[..] else {
        panic!("unexpected records {records:?}");
    };
    assert_eq!(chunk.activation_ms, 1_893_456_000_000);
    assert_eq!(drone.unwrap_hop_key(chunk), Some(spare.hop_key));
    let roster = Roster::decode(&workspace.read_file("spare/0000-e7/roster.bin")).unwrap();
    assert_eq!((roster.certificates.len(), roster.records), (3, records));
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
    let [Record::Certificate(_), Record::HopKey(chunk)] = &records[..] else {
        panic!("unexpected records {records:?}");
    };
    assert_eq!(other.unwrap_hop_key(chunk), Some(new.hop_key));
    assert_eq!(old.unwrap_hop_key(chunk), None);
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
    workspace.run_command(0, "authority enroll ca first.csv --output first");
    let read_state =
        || ["ca/authority.key", "first/0000-a/identity.key"].map(|name| workspace.read_file(name));
    let before = read_state();
    for (arguments, expected) in [
        ("init ca", "already exists"),
        (
            "enroll ca repeat.csv --output new",
            "repeat.csv:3: callsign \"a\" for unit 2 is already used by unit 0",
        ),
        ("rotate ca A --output first", "first already exists"),
        (
            "rotate ca A --output first.csv/new",
            "cannot write first.csv/new",
        ),
        ("rotate ca A --output ca/a/b", "--output must be outside ca"),
        ("rotate ca A --config bad.toml --output new", "bad.toml"),
        ("revoke ca A Z --output new", "no unit has callsign \"Z\""),
        ("list missing", "cannot read missing/authority.key"),
    ] {
        let text = workspace.run_command(2, &format!("authority {arguments}"));
        assert!(text.contains(expected), "{text}");
        assert_eq!(read_state(), before);
        assert!(!workspace.get_path("new").exists());
    }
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
    let identity = Identity::decode(include_bytes!("fixtures/v2/identity.key")).unwrap();
    assert_eq!(
        (identity.hop_key_epoch, identity.previous_hop_keys.len()),
        (1, 1)
    );

    let workspace = Workspace::with_authority();
    workspace.write_file(
        "ca/authority.key",
        include_bytes!("fixtures/v2/authority.key"),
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
    let [Record::Revocation(_), Record::HopKey(chunk)] = &records[..] else {
        panic!("unexpected records {records:?}");
    };
    let hop_key = identity.unwrap_hop_key(chunk).unwrap();
    assert_eq!(late.unwrap_hop_key(chunk), Some(hop_key));
    assert_eq!(lost.unwrap_hop_key(chunk), None);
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
