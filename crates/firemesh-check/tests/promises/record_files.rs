//! The record's files: size, merging, torn tails and damage.

use std::fs;
use std::path::Path;

use firemesh_check::record::{
    DiskMode, TruthEvent, TruthWriter, create_record_directory, get_record_directory,
    write_manifest,
};
use firemesh_check::{check_and_write, check_record};
use rand::{Rng, SeedableRng};

use crate::fixture::*;

fn edit_file(output_directory: &Path, name: &str, edit: impl FnOnce(&mut Vec<u8>)) {
    let path = get_record_directory(output_directory).join(name);
    let mut bytes = fs::read(&path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_feed_of_several_chunks_is_reproducible() {
    let run = Run::new(2, 600.0).play();
    let [first, second] = [(); 2].map(|()| {
        let directory = tempfile::tempdir().unwrap();
        run.write(directory.path());
        fs::read(get_record_directory(directory.path()).join("feed-0-0.bin")).unwrap()
    });
    assert!(first.len() > 64 << 10 && first == second);
    assert_eq!(run.assert_passes().exact_delivery_fraction, 1.0);
}

#[test]
fn a_shown_entry_takes_five_bytes() {
    let directory = tempfile::tempdir().unwrap();
    let mut run = Run::new(1, 5.0);
    (0..1000).for_each(|origin| run.publish(0, 1.0, create_shown_event(origin, 0.5)));
    run.write(directory.path());
    edit_file(directory.path(), "feed-0-0.bin", |bytes| {
        assert!((5000..5060).contains(&bytes.len()), "{} bytes", bytes.len())
    });
}

#[test]
fn parts_of_the_truth_are_merged() {
    let directory = tempfile::tempdir().unwrap();
    let whole = Run::new(3, 20.0).play();
    let mut part = whole.clone();
    let other_events = part.truth.split_off(50);
    part.write(directory.path());
    let mut writer = TruthWriter::create(directory.path(), "machine2").unwrap();
    other_events
        .iter()
        .rev()
        .for_each(|(time_s, event)| writer.push(to_unix_ms(*time_s) * 1000, event).unwrap());
    writer.flush().unwrap();
    assert_eq!(
        check_record(directory.path()).unwrap(),
        whole.assert_passes()
    );
}

#[test]
fn a_torn_feed_is_accepted_only_from_a_killed_process() {
    let run = Run::new(3, 30.0)
        .with(|run| run.restart(1, 15.0..16.0, DiskMode::PowerLoss))
        .play();
    for tail in [&[9_u8, 0, 0][..], &[9, 0, 0, 0, 1, 2, 3, 4, 5], &[0; 4096]] {
        for (name, expected_status) in [("feed-1-0.bin", 0), ("feed-1-1.bin", 2)] {
            let directory = tempfile::tempdir().unwrap();
            run.write(directory.path());
            edit_file(directory.path(), name, |bytes| bytes.extend(tail));
            let report = check_record(directory.path()).unwrap();
            assert_eq!(
                (report.get_exit_status(), report.harness.torn_files),
                (expected_status, vec![name.to_owned()])
            );
        }
    }
}

#[test]
fn a_torn_truth_file_invalidates_the_run() {
    let directory = tempfile::tempdir().unwrap();
    Run::new(2, 15.0).play().write(directory.path());
    edit_file(directory.path(), "truth-test.bin", |bytes| bytes.push(9));
    let report = check_record(directory.path()).unwrap();
    assert_eq!(report.harness.failures, ["truth-test.bin is damaged"]);
    assert_eq!(report.get_exit_status(), 2);
}

#[test]
fn a_missing_feed_invalidates_the_run_unless_its_process_had_just_started() {
    let run = Run::new(3, 30.0)
        .with(|run| run.restart(1, 28.0..29.9, DiskMode::Intact))
        .play();
    for (name, is_expected) in [
        ("feed-0-0.bin", true),
        ("feed-1-0.bin", true),
        ("feed-1-1.bin", false),
    ] {
        let directory = tempfile::tempdir().unwrap();
        run.write(directory.path());
        fs::remove_file(directory.path().join("record").join(name)).unwrap();
        let report = check_record(directory.path()).unwrap();
        let expected_failures = Vec::from_iter(is_expected.then(|| format!("{name} is missing")));
        assert_eq!(report.harness.failures, expected_failures);
        assert_eq!(report.get_exit_status() == 2, is_expected, "{name}");
    }
}

#[test]
fn any_damage_to_a_record_with_a_manifest_invalidates_the_run() {
    let run = Run::new(3, 30.0)
        .with(|run| run.restart(1, 15.0..22.0, DiskMode::Intact))
        .play();
    let directory = tempfile::tempdir().unwrap();
    let output = directory.path();
    run.write(output);
    write_manifest(output).unwrap();
    assert_eq!(check_record(output).unwrap().get_exit_status(), 0);
    for name in [
        "feed-0-0.bin",
        "feed-1-0.bin",
        "feed-1-1.bin",
        "truth-test.bin",
        "manifest.bin",
    ] {
        let path = get_record_directory(output).join(name);
        let bytes = fs::read(&path).unwrap();
        let mut inverted_bytes = bytes.clone();
        inverted_bytes[bytes.len() / 2] ^= 1;
        let first_chunk_end = 12 + u32::from_le_bytes(bytes[4..8].try_into().unwrap()) as usize;
        let truncations = [0, 4, first_chunk_end].map(|length| &bytes[..length]);
        let assert_invalid = || match check_record(output) {
            Ok(report) => {
                assert_eq!(report.get_exit_status(), 2, "{name}");
                assert!(report.harness.failures[0].contains(name), "{name}");
            }
            // The checker cannot start without these two.
            Err(error) => assert!(!name.starts_with("feed"), "{error:#}"),
        };
        for damaged_bytes in truncations.into_iter().chain([&inverted_bytes[..]]) {
            if damaged_bytes != bytes {
                fs::write(&path, damaged_bytes).unwrap();
                assert_invalid();
            }
        }
        if name != "manifest.bin" {
            fs::remove_file(&path).unwrap();
            assert_invalid();
        }
        fs::write(&path, bytes).unwrap();
    }
}

#[test]
fn a_damaged_record_never_passes() {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let directory = tempfile::tempdir().unwrap();
    let run = Run::new(2, 15.0).play();
    for name in ["feed-1-0.bin", "truth-test.bin"].repeat(100) {
        run.write(directory.path());
        edit_file(directory.path(), name, |bytes| {
            let index = rng.random_range(0..bytes.len());
            if rng.random() {
                bytes.truncate(index)
            } else {
                bytes[index] ^= 1 << rng.random_range(0..8)
            }
        });
        assert!(!check_record(directory.path()).is_ok_and(|report| report.passed));
    }
}

#[test]
fn an_unreadable_record_is_refused_with_its_file_and_cause() {
    let directory = tempfile::tempdir().unwrap();
    let assert_error = |expected: [&str; 2]| {
        let message = format!("{:#}", check_record(directory.path()).unwrap_err());
        assert!(
            expected.iter().all(|part| message.contains(part)),
            "{message}"
        );
    };
    assert_error(["header.json", "No such file"]);
    let run = Run::new(2, 15.0);
    run.with(|run| run.header.duration_s = 1e300)
        .write(directory.path());
    assert_error(["header.json", "duration_s"]);
    run.with(|run| {
        run.truth
            .push((1.0, TruthEvent::Killed { unit: to_unit(2) }))
    })
    .write(directory.path());
    assert_error(["truth-test.bin", "unit 2"]);
    run.write(directory.path());
    edit_file(directory.path(), "feed-0-0.bin", |bytes| bytes[3] = 99);
    assert_error(["feed-0-0.bin", "version 1"]);
    edit_file(directory.path(), "header.json", |bytes| {
        *bytes = br#"{"version": 2, "header": {}}"#.to_vec()
    });
    assert_error(["header.json", "version is 2"]);
}

#[test]
fn a_new_run_removes_an_earlier_run_and_nothing_else() {
    for name in [
        "record/notes.txt",
        "record/header.json",
        "record/feed-0-0.bin",
        "report.json",
        "report.html",
    ] {
        let directory = tempfile::tempdir().unwrap();
        let output = directory.path();
        Run::new(2, 5.0).play().write(output);
        check_and_write(output).unwrap();
        check_and_write(output).unwrap();
        fs::write(output.join(name), "{ a user's file").unwrap();
        assert!(
            create_record_directory(output)
                .unwrap_err()
                .to_string()
                .contains(name)
        );
        assert_eq!(check_and_write(output).is_ok(), name.ends_with(".txt"));
        assert_eq!(
            fs::read_to_string(output.join(name)).unwrap(),
            "{ a user's file"
        );
        assert!(output.join("record/truth-test.bin").exists());

        fs::remove_file(output.join(name)).unwrap();
        create_record_directory(output).unwrap();
        assert_eq!(
            [output, &output.join("record")].map(|path| fs::read_dir(path).unwrap().count()),
            [1, 0]
        );
    }
}
