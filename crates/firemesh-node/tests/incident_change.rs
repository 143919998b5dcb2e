//! The first start in an incident, on an earlier one's state directory or on a full disk.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use firemesh_log::{Authority, Roster};
use firemesh_node::history::verify_contents;
use firemesh_node::storage::{DiskObserver, DiskStep, StateDirectory};
use firemesh_types::UnitKind;
use tempfile::TempDir;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v1");

/// Returns a copy of the fixture's state, its roster, and another incident's with the same unit ids.
fn prepare_directory() -> (TempDir, Roster, Roster) {
    let (directory, fixture) = (TempDir::new().unwrap(), Path::new(FIXTURE_DIRECTORY));
    for entry in fs::read_dir(fixture.join("state"))
        .unwrap()
        .map(Result::unwrap)
    {
        fs::copy(entry.path(), directory.path().join(entry.file_name())).unwrap();
    }
    let roster = Roster::decode(&fs::read(fixture.join("roster.bin")).unwrap()).unwrap();
    let mut other = Authority::new(&[99; 32], roster.incident.slot_ms);
    for index in 0..roster.certificates.len() as u8 {
        (other.enroll(&index.to_string(), UnitKind::Crew, &[index; 32])).unwrap();
    }
    (directory, roster, other.build_roster())
}

#[test]
fn first_start_with_the_wrong_keys_loses_nothing() {
    let (directory, roster, other_roster) = prepare_directory();
    let open_state = |roster| {
        let stored =
            (StateDirectory::open_for_incident(directory.path(), roster, verify_contents, None))
                .unwrap()
                .stored;
        (stored.records, stored.history_segments)
    };
    let records = fs::read(directory.path().join("records")).unwrap();
    assert_eq!(open_state(&other_roster), (Vec::new(), Vec::new()));
    let (restored_records, segments) = open_state(&roster);
    assert!(restored_records == records && !segments.is_empty());
}

#[test]
fn each_incident_has_its_own_counter_and_returns_beside_a_users_file() {
    let (directory, roster, other_roster) = prepare_directory();
    let open_state = |roster| {
        StateDirectory::open_for_incident(directory.path(), roster, verify_contents, None).unwrap()
    };
    let first_counter = open_state(&roster).stored.counter;
    let mut state = open_state(&other_roster);
    assert!(state.stored.counter.is_empty() && !first_counter.is_empty());
    state.counter.store(b"second").unwrap();
    drop(state);
    let id = hex::encode(&roster.incident.authority_public_key[..8]);
    fs::write(
        directory.path().join(format!("incident-{id}/notes.txt")),
        "",
    )
    .unwrap();
    for _ in 0..2 {
        assert_eq!(open_state(&roster).stored.counter, first_counter);
        assert_eq!(open_state(&other_roster).stored.counter, b"second");
    }
}

#[test]
fn damaged_file_ends_are_not_taken_for_another_incident() {
    let (directory, roster, _) = prepare_directory();
    fs::remove_file(directory.path().join("records")).unwrap();
    for entry in fs::read_dir(directory.path()).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("history-") {
            let mut bytes = fs::read(entry.path()).unwrap();
            // The last bundle still decodes, and its signature is invalid.
            let index = bytes.len() - 20;
            bytes[index] ^= 1;
            fs::write(entry.path(), bytes).unwrap();
        }
    }
    let state = StateDirectory::open_for_incident(directory.path(), &roster, verify_contents, None);
    assert_eq!(state.unwrap().stored.history_segments.len(), 3);
}

/// No write succeeds while the reserve holds the last space.
struct FullDisk {
    reserve_file: PathBuf,
}

impl DiskObserver for FullDisk {
    fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
        match matches!(step, DiskStep::Written(_)) && self.reserve_file.exists() {
            true => Err(io::ErrorKind::StorageFull.into()),
            false => Ok(()),
        }
    }
}

#[test]
fn full_disk_takes_a_new_incident() {
    let (directory, roster, other_roster) = prepare_directory();
    drop(
        StateDirectory::open_for_incident(directory.path(), &roster, verify_contents, None)
            .unwrap(),
    );
    let reserve_file = directory.path().join("reserve");
    fs::write(&reserve_file, [0; 4096]).unwrap();
    let disk = Arc::new(FullDisk { reserve_file });
    let state = StateDirectory::open_for_incident(
        directory.path(),
        &other_roster,
        verify_contents,
        Some(disk),
    );
    let mut state = state.unwrap();
    assert!(state.stored.history_segments.is_empty() && directory.path().join("counter").exists());
    state.counter.store(b"slots").unwrap();
}

#[test]
fn full_disk_without_a_reserve_takes_a_new_incident() {
    let (directory, _, other_roster) = prepare_directory();
    // This file stays, so no write ever succeeds.
    let reserve_file = directory.path().join("version");
    let disk = Arc::new(FullDisk { reserve_file });
    let state = StateDirectory::open_for_incident(
        directory.path(),
        &other_roster,
        verify_contents,
        Some(disk),
    );
    assert!(state.unwrap().stored.history_segments.is_empty());
}

#[test]
fn first_counter_gets_the_space_of_the_reserve() {
    let directory = TempDir::new().unwrap();
    let reserve_file = directory.path().join("reserve");
    fs::write(&reserve_file, [0; 4096]).unwrap();
    let disk = Arc::new(FullDisk { reserve_file });
    let mut state = StateDirectory::open(directory.path(), Some(disk)).unwrap();
    state.counter.store(b"first").unwrap();
    drop(state);
    assert_eq!(
        StateDirectory::open(directory.path(), None)
            .unwrap()
            .stored
            .counter,
        b"first"
    );
}
