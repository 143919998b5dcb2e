//! Times `firemesh history` for one unit's hour among 600 units, as a whole process.
//!
//! `RAYON_NUM_THREADS` limits the cores of the export.

#[path = "../tests/history/synthetic.rs"]
mod synthetic;

use std::path::Path;
use std::time::Instant;

use firemesh_node::storage::{HistoryConfig, StateDirectory};
use firemesh_proto::StateFile;
use synthetic::{create_incident, run_history, write_segments};

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let seconds = create_incident(directory, 600, 3600);
    let byte_count: usize = (seconds.iter().flatten())
        .map(|bundle| bundle.len() + 2)
        .sum();
    println!(
        "an hour of bundles: {:.1} MiB",
        byte_count as f64 / f64::from(1 << 20)
    );

    write_segments(directory, &seconds);
    for format in ["csv", "geojson", "gpx"] {
        time_export(directory, format, &format!("0 --format {format}"), 7200);
    }
    time_export(
        directory,
        "searching a later hour",
        "0 --to 2027-08-11T16:00:00Z",
        1,
    );

    // A missing bundle breaks its checkpoint's span, whose signatures must then all be checked.
    for period in [101, 20, 10] {
        let mut seconds = seconds.clone();
        let lost_seconds = seconds.iter_mut().step_by(period);
        let lost_count = lost_seconds.map(|bundles| bundles.remove(0)).count();
        write_segments(directory, &seconds);
        let name = format!("csv, 1 in {period} of the unit's bundles missing");
        time_export(directory, &name, "0", 7200 - 2 * lost_count);
    }
    time_retention(directory);
}

/// Times what the daemon adds to the protocol's own writes, with the archive at its limit.
fn time_retention(directory: &Path) {
    let mut state = StateDirectory::open(&directory.join("state"), None).unwrap();
    let archive = (state.directory).open_archive(HistoryConfig {
        max_disk_mib: 10,
        ..HistoryConfig::default()
    });
    let segments = state.stored.history_segments;
    let start = Instant::now();
    for &slot in &segments {
        (state.directory.remove_file(StateFile::History(slot))).unwrap();
    }
    println!(
        "archiving a segment: {:.0?}",
        start.elapsed() / segments.len() as u32
    );
    let start = Instant::now();
    (0..1000).for_each(|_| archive.append_alerts(&[b'x'; 400]).unwrap());
    println!("appending an alert: {:.0?}", start.elapsed() / 1000);
}

fn time_export(directory: &Path, name: &str, arguments: &str, expected_count: usize) {
    let durations_s = [(); 3].map(|()| {
        let start = Instant::now();
        let output = run_history(directory, arguments);
        let summary = String::from_utf8_lossy(&output.stderr);
        assert!(
            summary.starts_with(&format!("{expected_count} verified")),
            "{summary}"
        );
        start.elapsed().as_secs_f64()
    });
    println!("{name}: {durations_s:.2?} s");
}
