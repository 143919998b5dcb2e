//! `firemesh history` on stored files.

mod export;
mod fill;
mod gaps;
mod keys;
mod synthetic;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Output;

use firemesh_interop::time::format_time;
use firemesh_log::archive::{FILE_HEADER, TimeMark};
use firemesh_node::storage::HistoryConfig;
use serde_json::Value;
use tempfile::TempDir;

use crate::synthetic::*;

/// More than one batch of segments.
const DURATION_S: usize = 300;

fn create_history(change: impl FnOnce(&mut [Vec<Vec<u8>>])) -> TempDir {
    let directory = TempDir::new().unwrap();
    let mut seconds = create_incident(directory.path(), 3, DURATION_S);
    change(&mut seconds);
    write_segments(directory.path(), &seconds);
    directory
}

fn read_rows(output: &Output) -> Vec<csv::StringRecord> {
    let reader = csv::Reader::from_reader(&output.stdout[..]);
    reader.into_records().map(Result::unwrap).collect()
}

/// Requires that each row is what unit 0 signed, and returns the seconds that have both fixes.
fn list_exported_seconds(output: &Output) -> Vec<usize> {
    let slots = Vec::from_iter(read_rows(output).iter().map(|row| {
        let slot = row[10].parse().unwrap();
        let (time_ms, fix) = (slot as i64 * 500, create_fix(0, slot).to_gnss_fix());
        assert_eq!(row[0], format_time(time_ms));
        let expected = [
            fix.latitude_deg,
            fix.longitude_deg,
            fix.altitude_hae_m.unwrap(),
        ];
        assert_eq!(
            [3, 4, 5].map(|index| row[index].parse::<f64>().unwrap()),
            expected
        );
        (slot - FIRST_SLOT) as usize
    }));
    Vec::from_iter(slots.chunks(2).map(|pair| {
        assert_eq!(pair, [pair[0] / 2 * 2, pair[0] + 1]);
        pair[0] / 2
    }))
}

fn get_stderr(output: &Output) -> &str {
    str::from_utf8(&output.stderr).unwrap()
}

#[test]
fn time_range_is_exported_in_each_format_and_the_callsign_stays_text() {
    let directory = create_history(|seconds| seconds[120..140].fill(Vec::new()));
    let range = "0 --from 2027-08-11T09:01:40-07:00 --to 2027-08-11T16:03:19.5Z";
    let output = run_history(directory.path(), range);
    let expected = Vec::from_iter((100..120).chain(140..200));
    assert_eq!(list_exported_seconds(&output), expected);
    assert_eq!(read_rows(&output)[0][2], format!("'{CALLSIGN}"));
    assert!(output.status.success() && !get_stderr(&output).contains("warning"));

    let output = run_history(directory.path(), &format!("{range} --format geojson"));
    let collection: Value = serde_json::from_slice(&output.stdout).unwrap();
    let features = collection["features"].as_array().unwrap();
    assert_eq!(features.len(), 160);
    assert_eq!(features[0]["properties"]["callsign"], CALLSIGN);
    assert_eq!(features[0]["geometry"]["coordinates"][1], 39.902);

    let arguments = format!("{range} --output track.GPX");
    assert!(run_history(directory.path(), &arguments).status.success());
    let text = fs::read_to_string(directory.path().join("track.GPX")).unwrap();
    let gpx = roxmltree::Document::parse(&text).unwrap();
    let iter_elements = |tag| gpx.descendants().filter(move |node| node.has_tag_name(tag));
    let get_text = |tag| iter_elements(tag).next().unwrap().text().unwrap();
    assert_eq!(
        get_text("name"),
        format!("{CALLSIGN} (key epoch 0, trusted)")
    );
    assert_eq!(
        ["trkseg", "trkpt"].map(|tag| iter_elements(tag).count()),
        [2, 160]
    );
    // Sea level is about 25 m below the ellipsoid there.
    assert!((922.0..928.0).contains(&get_text("ele").parse::<f64>().unwrap()));
    assert_eq!(
        run_history(directory.path(), &arguments).status.code(),
        Some(2)
    );
}

#[test]
fn update_that_arrived_minutes_late_is_found() {
    let directory = create_history(|seconds| seconds.swap(5, DURATION_S - 1));
    let output = run_history(directory.path(), "0 --to 2027-08-11T16:00:09.5Z");
    assert_eq!(list_exported_seconds(&output), Vec::from_iter(0..10));
}

/// The history lies in 2027-08, whatever the system clock says.
#[test]
fn duration_counts_from_the_end_of_the_history() {
    let directory = create_history(|_| {});
    let output = run_history(directory.path(), "0 --from 19.5s --to 10s");
    assert_eq!(list_exported_seconds(&output), Vec::from_iter(280..290));
}

/// Archives the segment of each of `seconds` before all others, as a corrected time does.
fn abandon_segments(directory: &Path, seconds: std::ops::Range<usize>) {
    for second in seconds.step_by(RUNS_PER_SEGMENT) {
        let slot = FIRST_SLOT + 2 * second as u64;
        let [from, to] = [format!("history-{slot}"), format!("archive-0-{slot}")];
        fs::rename(
            directory.join("state").join(from),
            directory.join("state").join(to),
        )
        .unwrap();
    }
}

#[test]
fn positions_of_a_time_that_was_ahead_do_not_end_the_history() {
    let directory = create_history(|seconds| seconds[200..270].fill(Vec::new()));
    abandon_segments(directory.path(), 200..DURATION_S);
    let output = run_history(directory.path(), "0 --from 19.5s");
    assert_eq!(list_exported_seconds(&output), Vec::from_iter(180..200));
    assert!(get_stderr(&output).contains("last time were left out: 60"));
    let output = run_history(directory.path(), "0 --from 9.5s --to 2028-01-01T00:00Z");
    assert_eq!(
        list_exported_seconds(&output),
        Vec::from_iter((190..200).chain(270..300))
    );
}

/// Appends `mark` to the segment of each of `seconds`.
fn mark_segments(directory: &Path, seconds: std::ops::Range<usize>, mark: TimeMark) {
    for second in seconds.step_by(RUNS_PER_SEGMENT) {
        let path = directory.join(format!("state/history-{}", FIRST_SLOT + 2 * second as u64));
        fs::write(&path, [fs::read(&path).unwrap(), mark.encode()].concat()).unwrap();
    }
}

#[test]
fn positions_of_a_time_that_was_ahead_stay_out_once_that_time_has_come() {
    let directory = create_history(|_| {});
    let correction_slot = FIRST_SLOT + 2 * 200 - 1;
    mark_segments(
        directory.path(),
        200..230,
        TimeMark::Abandoned(correction_slot),
    );
    abandon_segments(directory.path(), 200..230);
    let output = run_history(directory.path(), "0");
    let expected = Vec::from_iter((0..200).chain(230..DURATION_S));
    assert_eq!(list_exported_seconds(&output), expected);
    assert!(get_stderr(&output).contains("that was ahead were left out: 30"));
    assert_eq!(get_stderr(&output).matches("warning").count(), 1);

    let all_seconds = Vec::from_iter(0..DURATION_S);
    let output = run_history(directory.path(), "0 --include-abandoned");
    assert_eq!(list_exported_seconds(&output), all_seconds);

    let file = [
        &FILE_HEADER[..],
        &TimeMark::Undone(correction_slot).encode(),
    ]
    .concat();
    let name = format!("state/history-{}", FIRST_SLOT + 2 * DURATION_S as u64);
    fs::write(directory.path().join(name), file).unwrap();
    let output = run_history(directory.path(), "0");
    assert_eq!(list_exported_seconds(&output), all_seconds);
    assert!(!get_stderr(&output).contains("warning"));
}

/// Archives a segment that holds only `mark`, after `file_count` others.
fn archive_mark(directory: &Path, file_count: usize, slot: u64, mark: TimeMark) {
    let path = directory.join(format!("state/archive-{file_count}-{slot}"));
    fs::write(path, [&FILE_HEADER[..], &mark.encode()].concat()).unwrap();
}

#[test]
fn mark_in_the_archive_covers_the_earlier_files_until_it_is_undone() {
    let directory = create_history(|_| {});
    let correction_slot = FIRST_SLOT + 2 * 50 - 1;
    let mark = TimeMark::Abandoned(correction_slot);
    archive_mark(
        directory.path(),
        100 / RUNS_PER_SEGMENT,
        correction_slot,
        mark,
    );
    let output = run_history(directory.path(), "0");
    let expected = Vec::from_iter((0..50).chain(100..DURATION_S));
    assert_eq!(list_exported_seconds(&output), expected);
    let mark = TimeMark::Undone(correction_slot);
    archive_mark(directory.path(), DURATION_S, correction_slot, mark);
    let output = run_history(directory.path(), "0");
    assert_eq!(
        list_exported_seconds(&output),
        Vec::from_iter(0..DURATION_S)
    );
}

#[test]
fn segment_of_another_time_hides_none_that_was_open_at_the_start_of_a_range() {
    let directory = create_history(|_| {});
    let mark = TimeMark::Undone(FIRST_SLOT);
    archive_mark(directory.path(), DURATION_S, FIRST_SLOT + 2 * 101, mark);
    let output = run_history(directory.path(), "0 --from 2027-08-11T16:01:45Z");
    assert_eq!(
        list_exported_seconds(&output),
        Vec::from_iter(105..DURATION_S)
    );
}

/// The limit of the time "Signed dates".
#[test]
#[should_panic(expected = "wrongly dated positions are exported")]
fn positions_dated_before_a_correction_do_not_keep_its_error() {
    let directory = create_history(|_| {});
    let mark = TimeMark::Abandoned(FIRST_SLOT + 2 * 220 - 1);
    mark_segments(directory.path(), 200..230, mark);
    let seconds = list_exported_seconds(&run_history(directory.path(), "0"));
    assert!(seconds.contains(&230) && !seconds.contains(&225));
    assert!(
        !seconds.contains(&215),
        "wrongly dated positions are exported"
    );
}

#[test]
fn altered_bundles_lose_only_their_own_points() {
    // Each copy has one bit flipped. Some have a checkpoint, and some are the newest of a batch.
    let altered_seconds = BTreeSet::from_iter((0..DURATION_S).step_by(3).chain([239, 299]));
    let directory = create_history(|seconds| {
        for &second in &altered_seconds {
            let bundle = &mut seconds[second][0];
            let index = second % (bundle.len() - 48);
            bundle[index] ^= 0x80 >> (second % 7);
        }
    });
    let output = run_history(directory.path(), "0");
    let exported = BTreeSet::from_iter(list_exported_seconds(&output));
    assert!(
        (0..DURATION_S)
            .all(|second| exported.contains(&second) || altered_seconds.contains(&second))
    );
    assert!(get_stderr(&output).contains("invalid signature"));
    assert_eq!(output.status.code(), Some(1));
}

#[test]
fn consistent_log_without_a_valid_signature_yields_nothing() {
    let directory = create_history(|seconds| {
        let first = seconds[0][0].clone();
        for bundle in seconds[1..].iter_mut().flatten() {
            let signature = bundle.last_chunk_mut::<48>().unwrap();
            *signature = *first.last_chunk().unwrap();
        }
    });
    // Without the file that a node writes, such a history counts as another incident's.
    let key = export::read_roster(directory.path())
        .incident
        .authority_public_key;
    let contents = [key, blake3::hash(&key).into()].concat();
    fs::write(directory.path().join("state/incident"), contents).unwrap();
    let output = run_history(directory.path(), "0");
    assert_eq!(list_exported_seconds(&output), [0]);
    assert!(get_stderr(&output).contains("invalid signature were left out: 299"));
}

#[test]
fn torn_segment_is_read_up_to_the_tear_and_reported() {
    let directory = create_history(|_| {});
    let path = (directory.path()).join(format!("state/archive-0-{FIRST_SLOT}"));
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    let output = run_history(directory.path(), "0");
    let expected = (0..DURATION_S).filter(|&second| second != RUNS_PER_SEGMENT - 1);
    assert_eq!(list_exported_seconds(&output), Vec::from_iter(expected));
    assert!(get_stderr(&output).contains("unreadable bundles were left out: 1"));
}

#[test]
fn bad_arguments_are_refused_with_their_cause() {
    let directory = create_history(|_| {});
    for (arguments, expected) in [
        ("Nobody", "no unit has the callsign or id"),
        ("0 --from 1h --to 2h", "--from is later than --to"),
        (
            "0 --from 2027-08-11T16:00",
            "expected a time with its offset",
        ),
        ("0 --config other.toml", "cannot read other.toml"),
    ] {
        let output = run_history(directory.path(), arguments);
        assert!(get_stderr(&output).contains(expected), "{output:?}");
        assert_eq!(output.status.code(), Some(2));
    }
}

/// In the fixture's 28 s, unit 4 equivocated.
#[test]
fn segments_of_version_1_are_verified_and_exported() {
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("../firemesh-node/tests/fixtures/v1");
    let directory = TempDir::new().unwrap();
    let config = format!(
        "radio.udp.interface = 'lo'\nroster_file = {:?}\nstate_directory = {:?}",
        fixture.join("roster.bin"),
        fixture.join("state")
    );
    fs::write(directory.path().join("node.toml"), config).unwrap();
    for (unit, expected_trust, min_count) in [("1", "trusted", 50), ("4", "untrusted", 10)] {
        let output = run_history(directory.path(), unit);
        let rows = read_rows(&output);
        assert!(
            rows.len() >= min_count && output.status.success(),
            "{output:?}"
        );
        assert!(rows.iter().all(|row| &row[11] == expected_trust));
        let output = run_history(directory.path(), &format!("{unit} --to 0s"));
        assert_eq!(read_rows(&output), rows);
    }
}

#[test]
fn day_of_600_units_fits_the_default_disk_limit() {
    // Two spans of checkpoints.
    const SAMPLE_S: usize = 32;
    const BLOCK_BYTES: u64 = 4096;
    let directory = TempDir::new().unwrap();
    let seconds = create_incident(directory.path(), 600, SAMPLE_S);
    write_segments(directory.path(), &seconds);
    let sample_bytes: u64 = (fs::read_dir(directory.path().join("state")).unwrap())
        .map(|entry| entry.unwrap().metadata().unwrap().len())
        .map(|length| length.next_multiple_of(BLOCK_BYTES))
        .sum();
    let day_mib = (sample_bytes * 86_400 / SAMPLE_S as u64) >> 20;
    // Leaves room for smaller bundles, for one fix a signature, and for the alert log.
    let limit_mib = u64::from(HistoryConfig::default().max_disk_mib) / 3;
    assert!((100..limit_mib).contains(&day_mib), "{day_mib} MiB");
}
