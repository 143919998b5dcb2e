//! An export names the times that it lacks.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::sync::Arc;

use firemesh_node::storage::{DiskObserver, DiskStep, HistoryConfig, StateDirectory};
use firemesh_types::UnixMs;
use serde_json::json;

use crate::synthetic::*;
use crate::{create_history, get_stderr, read_rows};

const START_MS: UnixMs = FIRST_SLOT as UnixMs * 500;

fn list_gap_lines(directory: &Path, arguments: &str) -> (i32, Vec<String>) {
    let output = run_history(directory, arguments);
    let lines = get_stderr(&output).lines();
    let gaps =
        lines.filter_map(|line| Some(line.strip_prefix("gap: ")?.replace("2027-08-11T", "")));
    (output.status.code().unwrap(), gaps.collect())
}

struct FailingAlertFiles;

impl DiskObserver for FailingAlertFiles {
    fn observe_step(&self, step: DiskStep<'_>) -> io::Result<()> {
        match step {
            DiskStep::FileSynced(name) if name.ends_with("-alerts") => {
                Err(io::ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        }
    }
}

/// Boots, and logs one alert at `elapsed_s`.
fn log_alert(
    directory: &Path,
    max_disk_mib: u32,
    observer: Option<Arc<dyn DiskObserver>>,
    (elapsed_s, callsign): (i64, &str),
) -> io::Result<()> {
    let alert = json!({
        "id": "overdue-1", "kind": "overdue", "unit_ids": [1], "callsigns": [callsign],
        "is_clearing": false, "trust": "trusted", "is_from_before_restart": false,
        "latitude_deg": 39.9, "longitude_deg": -121.2,
    });
    let time_ms = START_MS + elapsed_s * 1000;
    let line = json!({"version": 1, "time_ms": time_ms, "change": "raised", "alert": alert});
    let state_directory = directory.join("state");
    // A child that another test has forked holds the previous boot's lock until it executes.
    let file = File::open(&state_directory).unwrap();
    file.lock().and_then(|()| file.unlock()).unwrap();
    let mut state = StateDirectory::open(&state_directory, observer).unwrap();
    let archive = state.directory.open_archive(HistoryConfig {
        max_disk_mib,
        ..HistoryConfig::default()
    });
    archive.append_alerts(format!("{line}\n").as_bytes())
}

#[test]
fn times_without_a_position_are_listed_up_to_both_ends_of_the_range() {
    let directory = create_history(|seconds| {
        for range in [50..55, 120..140, 270..300] {
            seconds[range].fill(Vec::new());
        }
    });
    let expected = [
        "no position from 15:59:00.000Z to 16:00:00.000Z (60 s)",
        "no position from 16:01:59.500Z to 16:02:20.000Z (20 s)",
        "no position from 16:04:29.500Z to 16:04:50.000Z (20 s)",
    ];
    let (status, gaps) = list_gap_lines(directory.path(), "0 --from 2027-08-11T15:59Z");
    assert_eq!((status, gaps), (0, expected.map(String::from).into()));
    assert_eq!(
        list_gap_lines(directory.path(), "0 --from 60s --to 30s"),
        (0, vec![])
    );
}

#[test]
fn alert_export_lists_the_times_when_the_node_was_off() {
    let directory = create_history(|_| {});
    assert_eq!(list_gap_lines(directory.path(), "--alerts"), (0, vec![]));
    for second in [200, 210, 220] {
        let name = format!("state/history-{}", FIRST_SLOT + 2 * second);
        fs::remove_file(directory.path().join(name)).unwrap();
    }
    let (_, gaps) = list_gap_lines(directory.path(), "--alerts");
    assert!(gaps.len() == 1 && gaps[0].ends_with("from 16:03:10.000Z to 16:03:50.000Z (40 s)"));
}

#[test]
fn alert_export_lists_the_times_before_the_first_start_and_after_the_last_stop() {
    let directory = create_history(|_| {});
    for (from, to, expected) in [
        (
            "15:59:30",
            "15:59:35",
            "from 15:59:30.000Z to 16:00:00.000Z (30 s)",
        ),
        (
            "16:04:00",
            "16:06:00",
            "from 16:04:50.000Z to 16:06:00.000Z (70 s)",
        ),
    ] {
        let arguments = format!("--alerts --from 2027-08-11T{from}Z --to 2027-08-11T{to}Z");
        let (_, gaps) = list_gap_lines(directory.path(), &arguments);
        assert!(gaps.len() == 1 && gaps[0].ends_with(expected), "{gaps:?}");
    }
}

#[test]
fn alert_export_fails_for_a_range_whose_entries_were_removed() {
    let directory = create_history(|_| {});
    let directory = directory.path();
    for elapsed_s in [10, 20] {
        log_alert(directory, 0, None, (elapsed_s, "Crew 1")).unwrap();
    }
    let expected = vec![
        "the alert log lacks up to 2 entries from 16:00:10.000Z to 16:00:20.000Z, \
         because the oldest files were removed"
            .to_owned(),
    ];
    assert_eq!(list_gap_lines(directory, "--alerts"), (1, expected.clone()));
    log_alert(directory, 1, None, (280, "Crew 1")).unwrap();
    assert_eq!(read_rows(&run_history(directory, "--alerts")).len(), 1);
    assert_eq!(list_gap_lines(directory, "--alerts"), (0, expected.clone()));
    let (status, gaps) = list_gap_lines(directory, "--alerts --from 1h");
    assert!(gaps[0].starts_with("the node was off"), "{gaps:?}");
    assert_eq!((status, &gaps[1..]), (1, &expected[..]));
    assert_eq!(list_gap_lines(directory, "--alerts --from 1m"), (0, vec![]));
}

#[test]
fn alert_export_fails_for_a_range_whose_entries_the_disk_refused() {
    let directory = create_history(|_| {});
    let directory = directory.path();
    log_alert(
        directory,
        1,
        Some(Arc::new(FailingAlertFiles)),
        (10, "Crew 1"),
    )
    .unwrap_err();
    log_alert(directory, 1, None, (280, "Crew 1")).unwrap();
    let (status, gaps) = list_gap_lines(directory, "--alerts");
    assert!(
        status == 1 && gaps[0].ends_with("the disk did not take them"),
        "{gaps:?}"
    );
    assert_eq!(list_gap_lines(directory, "--alerts --from 1m"), (0, vec![]));
}

#[test]
fn gpx_is_well_formed_with_characters_that_xml_forbids() {
    let directory = create_history(|_| {});
    log_alert(
        directory.path(),
        1,
        None,
        (10, "<a\u{FFFF}b\u{FFFE}c\u{1}d"),
    )
    .unwrap();
    let output = run_history(directory.path(), "--alerts --format gpx");
    let gpx = roxmltree::Document::parse(str::from_utf8(&output.stdout).unwrap()).unwrap();
    let name = gpx.descendants().find(|node| node.has_tag_name("name"));
    assert_eq!(name.unwrap().text(), Some("<a b c d: overdue raised"));
}

#[test]
fn gpx_export_fails_for_an_alert_without_a_position() {
    let directory = create_history(|_| {});
    log_alert(directory.path(), 1, None, (10, "Crew 1")).unwrap();
    let path = directory.path().join("state/archive-15-alerts");
    fs::write(
        &path,
        fs::read_to_string(&path).unwrap().replace("39.9", "null"),
    )
    .unwrap();
    assert!(run_history(directory.path(), "--alerts").status.success());
    let output = run_history(directory.path(), "--alerts --format gpx");
    assert!(get_stderr(&output).contains("alerts without a position"));
    assert_eq!(output.status.code(), Some(1));
}
