//! `firemesh incident` on stored files.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use firemesh_log::{Identity, Roster, archive, decode_bundle, encode_bundle};
use firemesh_node::history::HistoryReader;
use firemesh_node::history::export::{verify_export, write_export};
use tempfile::TempDir;

use crate::synthetic::*;
use crate::{create_history, get_stderr, list_exported_seconds};

pub fn read_roster(directory: &Path) -> Roster {
    Roster::decode(&fs::read(directory.join("roster.bin")).unwrap()).unwrap()
}

/// Returns the exit status and the output of the verification, and the rows of its gaps.
pub fn export_and_verify(directory: &Path) -> (i32, String, Vec<String>) {
    let export = run_firemesh(directory, "incident export --output incident.fmx");
    let key = hex::encode(read_roster(directory).incident.authority_public_key);
    let arguments =
        format!("incident verify incident.fmx --authority {key} --gaps gaps.csv --extract files");
    let output = run_firemesh(directory, &arguments);
    let [export_text, text] =
        [export.stdout, output.stdout].map(|bytes| String::from_utf8(bytes).unwrap());
    assert_eq!(
        export_text
            .lines()
            .filter(|line| text.contains(line))
            .count(),
        2
    );
    let gaps = fs::read_to_string(directory.join("gaps.csv")).unwrap();
    (
        output.status.code().unwrap(),
        text,
        Vec::from_iter(gaps.lines().skip(1).map(str::to_owned)),
    )
}

/// Returns `bytes` with one position moved, under the old signature.
pub fn forge_bundle(roster: &Roster, bytes: &[u8]) -> Vec<u8> {
    let resolve =
        |key: firemesh_types::KeyId| roster.certificates.get(key.unit.to_index()).cloned();
    let bundle = decode_bundle(bytes, resolve).unwrap();
    let mut runs = bundle.runs().to_vec();
    let run = runs.last_mut().unwrap();
    let mut head = *run.head().update();
    head.report.fix.as_mut().unwrap().latitude += 1;
    *run.updates.last_mut().unwrap() = firemesh_log::HashedUpdate::new(&run.certificate, head);
    encode_bundle(&firemesh_log::Bundle::new(bundle.slot(), runs, bundle.seal().clone()).unwrap())
}

#[test]
fn each_units_gaps_are_listed_and_the_extracted_history_is_the_nodes() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    let seconds = create_partial_incident(directory, 5, 120, 1, |unit, second| match unit {
        0 => !(30..50).contains(&second),
        1 => second < 100 && !(10..19).contains(&second),
        2 => second >= 60,
        _ => unit == 3,
    });
    write_segments(directory, &seconds);
    let (code, text, gaps) = export_and_verify(directory);
    assert!(
        code == 0 && text.contains("5, of which 4 have gaps"),
        "{text}"
    );
    assert!(text.contains("\"Crew 4\": no position at all"), "{text}");
    let time = |clock| format!("2027-08-11T16:{clock}Z");
    let expected = [
        (
            "\"'=1+1 <b>&\"\"Squad\"\", 7\",0",
            "00:29.500",
            "00:50.000",
            20,
        ),
        ("Crew 1,1", "01:39.500", "01:59.500", 20),
        ("Crew 2,2", "00:00.000", "01:00.000", 60),
        ("Crew 4,4", "00:00.000", "01:59.500", 119),
    ]
    .map(|(unit, from, to, length)| {
        format!("{unit},{},{},{length},no_update", time(from), time(to))
    });
    assert_eq!(gaps, expected);
    let extracted = run_history(directory, "0 --extracted files");
    assert_eq!(list_exported_seconds(&extracted).len(), 100);
    assert_eq!(extracted, run_history(directory, "0"));

    let output = run_firemesh(directory, "incident export --output incident.fmx");
    assert!(get_stderr(&output).contains("exists already"));
    let key = "1".repeat(64);
    let output = run_firemesh(
        directory,
        &format!("incident verify incident.fmx --authority {key} --extract other"),
    );
    assert_eq!(output.stdout, b"invalid: it is from another authority\n");
    assert!(output.status.code() == Some(1) && !directory.join("other").exists());
}

#[test]
fn any_altered_missing_or_added_byte_is_detected() {
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    write_segments(directory, &create_incident(directory, 1, 3));
    fs::write(directory.join("state/archive-9-alerts"), "{}\n").unwrap();
    assert_eq!(export_and_verify(directory).0, 0);
    let bytes = fs::read(directory.join("incident.fmx")).unwrap();
    let key = read_roster(directory).incident.authority_public_key;
    let is_valid = |bytes: &[u8]| verify_export(bytes, &key, None).is_ok();
    assert!(is_valid(&bytes) && !is_valid(&[&bytes[..], &[0]].concat()));
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 1 << (index % 8);
        assert!(
            !is_valid(&altered) && !is_valid(&bytes[..index]),
            "byte {index}"
        );
    }
}

#[test]
fn exporter_cannot_invent_a_position_at_any_distance_from_a_checkpoint() {
    let directory = TempDir::new().unwrap();
    let mut seconds = create_incident(directory.path(), 3, 300);
    let roster = read_roster(directory.path());
    // Every 17th, and a stretch that is long enough to be a gap.
    let forged_seconds = Vec::from_iter((0..280).step_by(17).chain(285..300));
    for &second in &forged_seconds {
        seconds[second][0] = forge_bundle(&roster, &seconds[second][0]);
    }
    write_segments(directory.path(), &seconds);
    let (code, text, gaps) = export_and_verify(directory.path());
    let counts = format!("time, {} invalid, 0 unreadable", forged_seconds.len());
    assert!(
        code == 1 && text.starts_with("invalid") && text.contains(&counts),
        "{text}"
    );
    assert_eq!(gaps.len(), 3);
}

#[test]
fn checkpoints_spare_most_signature_checks() {
    let directory = create_history(|_| {});
    let (code, text, gaps) = export_and_verify(directory.path());
    assert!(code == 0 && gaps.is_empty());
    // The runs from the three units' last checkpoints on.
    assert!(text.contains("300 authentic (14 by signature"), "{text}");
}

#[test]
fn state_of_version_1_is_exported_whole_with_its_proof() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../firemesh-node/tests/fixtures/v1");
    let directory = TempDir::new().unwrap();
    let directory = directory.path();
    for name in ["identity.key", "roster.bin"] {
        fs::copy(fixture.join(name), directory.join(name)).unwrap();
    }
    fs::set_permissions(
        directory.join("identity.key"),
        Permissions::from_mode(0o600),
    )
    .unwrap();
    let config = format!(
        "state_directory = {:?}\nradio.udp = {{}}",
        fixture.join("state")
    );
    fs::write(directory.join("node.toml"), config).unwrap();
    let (code, text, _) = export_and_verify(directory);
    assert!(
        code == 0 && text.contains("0 invalid, 0 unreadable"),
        "{text}"
    );
    assert!(
        text.contains("of unit 4 signed conflicting updates"),
        "{text}"
    );
    let positions = run_history(directory, "0 --extracted files");
    assert_eq!(crate::read_rows(&positions).len(), 53);
    // Only the state directory has a gap after its last position.
    let stored = run_history(directory, "0");
    assert_eq!(
        (positions.status, &positions.stdout),
        (stored.status, &stored.stdout)
    );
    assert!(stored.stderr.starts_with(&positions.stderr), "{stored:?}");
}

#[test]
fn export_holds_no_secret_and_without_history_names_every_unit() {
    let directory = create_history(|_| {});
    let (directory, state) = (directory.path(), directory.path().join("state"));
    fs::remove_dir_all(&state).unwrap();
    fs::create_dir(&state).unwrap();
    let identity_file = fs::read(directory.join("identity.key")).unwrap();
    fs::write(state.join("identity"), &identity_file).unwrap();
    assert!(
        export_and_verify(directory)
            .1
            .contains("3, of which 3 have gaps")
    );
    // The roster has every public part of an identity, so the rest is secret.
    let [export, roster] =
        ["incident.fmx", "roster.bin"].map(|name| fs::read(directory.join(name)).unwrap());
    let has_part = |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).any(|other| other == part);
    let secrets = Vec::from_iter(
        identity_file
            .chunks_exact(16)
            .filter(|part| !has_part(&roster, part)),
    );
    assert!(secrets.len() >= 6 && !secrets.iter().any(|part| has_part(&export, part)));
}

#[test]
fn silence_before_the_last_alert_is_a_gap() {
    let directory = create_history(|_| {});
    let roster = read_roster(directory.path());
    let end_ms = HistoryReader::open(&directory.path().join("state"), &roster)
        .map(|reader| reader.get_end_time_ms());
    let end_ms = end_ms.unwrap().unwrap();
    // The first is of a time that was ahead.
    let lines =
        [86_400_000, 30_000].map(|offset_ms| format!("{{\"time_ms\":{}}}\n", end_ms + offset_ms));
    fs::write(
        directory.path().join("state/archive-9-alerts"),
        lines.concat(),
    )
    .unwrap();
    let (code, text, gaps) = export_and_verify(directory.path());
    assert!(
        code == 0 && gaps.len() == roster.certificates.len(),
        "{text}"
    );
    assert!(
        gaps.iter().all(|gap| gap.ends_with(",30,no_update")),
        "{gaps:?}"
    );
}

#[test]
fn time_since_the_last_stored_position_is_a_gap() {
    let directory = create_history(|_| {});
    let directory = directory.path();
    let last_segment = directory.join(format!("state/history-{}", FIRST_SLOT + 580));
    set_modification_time(&last_segment, SystemTime::now() - Duration::from_secs(600));
    let (code, text, gaps) = export_and_verify(directory);
    assert!(code == 0 && gaps.len() == 3, "{text}");
    assert!(gaps[1].starts_with("Crew 1,1,2027-08-11T16:04:59.500Z,2027-08-11T16:1"));
    for arguments in ["0", "--alerts"] {
        let output = run_history(directory, arguments);
        assert!(
            get_stderr(&output).contains("to 2027-08-11T16:1"),
            "{output:?}"
        );
    }
}

#[test]
fn directory_of_no_node_or_of_another_incident_is_refused() {
    let directory = create_history(|_| {});
    let directory = directory.path();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../firemesh-node/tests/fixtures/v1");
    let set_aside = directory.join("incident-0011223344556677");
    fs::rename(directory.join("state"), &set_aside).unwrap();
    for (path, expected) in [
        (directory.to_owned(), "not a state directory"),
        (fixture.join("state"), "another incident"),
        (set_aside, "another incident"),
    ] {
        let config = format!("state_directory = {path:?}\nradio.udp = {{}}");
        fs::write(directory.join("node.toml"), config).unwrap();
        for arguments in ["incident export --output incident.fmx", "history --alerts"] {
            let output = run_firemesh(directory, arguments);
            assert_eq!(output.status.code(), Some(2), "{path:?}");
            assert!(get_stderr(&output).contains(expected), "{output:?}");
        }
    }
}

#[test]
fn entries_that_arrive_during_a_slow_export_are_left_out() {
    /// Once the records are read, the node stores entries under a key that they lack.
    struct SlowOutput<'a>(Vec<u8>, &'a Path);
    impl Write for SlowOutput<'_> {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            let mut entry = Vec::new();
            archive::append_entry(&mut entry, b"unknown");
            let line = b"{\"message\":\"00\"}\n".to_vec();
            let segment_name = format!("history-{}", FIRST_SLOT + 580);
            for (name, bytes) in [(&*segment_name, entry), ("archive-99-alerts", line)] {
                (fs::File::options().append(true).open(self.1.join(name)))?.write_all(&bytes)?;
            }
            self.0.write(bytes)
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }
    let directory = create_history(|_| {});
    let (state, roster) = (
        directory.path().join("state"),
        read_roster(directory.path()),
    );
    fs::write(state.join("archive-99-alerts"), "{}\n").unwrap();
    let identity = Identity::decode(&fs::read(directory.path().join("identity.key")).unwrap());
    let mut output = SlowOutput(Vec::new(), &state);
    write_export(&state, &roster, &identity.unwrap(), &mut output).unwrap();
    let report = verify_export(&output.0[..], &roster.incident.authority_public_key, None).unwrap();
    assert_eq!(
        (report.invalid_message_count, report.bundles.unreadable),
        (0, 0)
    );
    assert_eq!((report.alert_count, report.bundles.authentic), (1, 300));
}
