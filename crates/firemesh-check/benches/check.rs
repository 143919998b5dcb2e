//! Writes the record of an ideal fleet and times the checker on it.
//!
//! `cargo bench -p firemesh-check -- NODE_COUNT DURATION_S`. The record goes under `TMPDIR`.

use std::fs;
use std::path::Path;
use std::time::Instant;

use firemesh_check::record::*;
use firemesh_types::*;
use rayon::prelude::*;

const START_SLOT: Slot = 3_571_214_400;
const SLOT_MS: u32 = 500;
/// Each node gets the fleet's updates in this many bundles a second, two updates for each unit.
const BUNDLE_COUNT: u16 = 8;
const FIX: GnssFix = GnssFix {
    latitude_deg: 39.9,
    longitude_deg: -121.2,
    altitude_hae_m: Some(100.0),
    ground_velocity_mps: Some([1.0, 1.0]),
    climb_mps: Some(0.0),
};

fn main() -> anyhow::Result<()> {
    let mut numbers = std::env::args().filter_map(|argument| argument.parse::<u16>().ok());
    let (node_count, duration_s) = (numbers.next().unwrap_or(20), numbers.next().unwrap_or(60));
    let slot_count = 2 * u64::from(duration_s);
    let directory = tempfile::tempdir()?;
    let output_directory = directory.path();
    create_record_directory(output_directory)?;
    create_header(node_count, duration_s).write(output_directory)?;
    write_truth(output_directory, node_count, slot_count)?;
    let write_seconds = (0..node_count)
        .into_par_iter()
        .map(|unit| write_feed(output_directory, unit, node_count, slot_count))
        .sum::<anyhow::Result<f64>>()?;
    let event_count = f64::from(node_count).powi(2) * slot_count as f64;
    let byte_count = fs::read_dir(get_record_directory(output_directory))?
        .map(|entry| entry?.metadata().map(|metadata| metadata.len()))
        .sum::<std::io::Result<u64>>()? as f64;
    println!(
        "record: {:.1} MB, {:.2} bytes and {:.0} ns for each event",
        byte_count / 1e6,
        byte_count / event_count,
        write_seconds * 1e9 / event_count
    );
    for _ in 0..3 {
        let start = Instant::now();
        let report = firemesh_check::check_record(output_directory)?;
        anyhow::ensure!(
            report.passed && report.exact_delivery_fraction == 1.0,
            "{}",
            report.format_verdict()
        );
        println!(
            "check: {:.3} s for {} pairs",
            start.elapsed().as_secs_f64(),
            report.promises[&Promise::Delivery].checked
        );
    }
    Ok(())
}

fn create_header(node_count: u16, duration_s: u16) -> Header {
    let create_node = |index| Node {
        callsign: format!("unit-{index}"),
        group: "fleet".into(),
        is_enrolled_late: false,
        net_index: Some(0),
        second_net_index: None,
        backhaul: None,
        source_delay_ms: [0.0; 2],
        kind: if index % 10 < 3 {
            NodeKind::Drone
        } else {
            NodeKind::Crew
        },
    };
    Header {
        scenario: "benchmark".into(),
        mode: Mode::Sim,
        protocol: "ideal".into(),
        seed: 0,
        start_unix_ms: to_micros(0) / 1000,
        duration_s: duration_s.into(),
        warmup_s: 0.0,
        informational: Vec::new(),
        slot_length_ms: SLOT_MS,
        clock_skew_ms: 0.0,
        range_ground_ground_m: 1500.0,
        range_air_ground_m: 6000.0,
        range_air_air_m: 15000.0,
        fading_loss: 0.4,
        channel: None,
        far_pairs: None,
        jammers: Vec::new(),
        nodes: (0..node_count).map(create_node).collect(),
    }
}

fn write_truth(output_directory: &Path, node_count: u16, slot_count: u64) -> anyhow::Result<()> {
    let mut truth = TruthWriter::create(output_directory, "benchmark")?;
    let angles = (0..node_count)
        .map(|index| std::f32::consts::TAU * f32::from(index) / f32::from(node_count));
    let positions = TruthEvent::Positions(
        angles
            .map(|angle| [14_000.0 * angle.cos(), 9_000.0 * angle.sin()])
            .collect(),
    );
    for unit in (0..node_count).map(UnitId) {
        truth.push(
            to_micros(0),
            &TruthEvent::Started {
                unit,
                boot_index: 0,
                disk: DiskMode::Empty,
            },
        )?;
    }
    for time in (0..slot_count).map(to_micros) {
        truth.push(time, &positions)?;
        let epoch = GnssEpoch {
            time_ms: time / 1000,
            fix: Some(FIX),
        };
        (0..node_count).try_for_each(|index| {
            truth.push(
                time,
                &TruthEvent::GnssEpoch {
                    unit: UnitId(index),
                    epoch,
                },
            )
        })?;
    }
    Ok(truth.flush()?)
}

/// Returns the seconds that it took.
fn write_feed(
    output_directory: &Path,
    observer: u16,
    node_count: u16,
    slot_count: u64,
) -> anyhow::Result<f64> {
    let start = Instant::now();
    let mut feed = FeedWriter::create(output_directory, UnitId(observer), 0)?;
    let mut push =
        |time: HarnessMicros, event| feed.push(time, Monotonic::from_micros(time as u64), &event);
    for unit in (0..node_count).map(UnitId) {
        push(
            to_micros(0),
            FeedEvent::Enrolled(UnitProfile {
                unit,
                callsign: String::new(),
                kind: UnitKind::Crew,
            }),
        )?;
    }
    for slot_index in (1..slot_count).step_by(2) {
        let templates = [slot_index - 1, slot_index].map(create_entry);
        let copy_for = |origin: u16| {
            templates.map(|entry| PictureEntry {
                key: KeyId {
                    unit: UnitId(origin),
                    epoch: 0,
                },
                ..entry
            })
        };
        for PictureEntry {
            key,
            sequence,
            hash,
            report,
            ..
        } in copy_for(observer)
        {
            push(
                to_micros(slot_index),
                FeedEvent::Made {
                    key,
                    sequence,
                    hash,
                    report,
                    previous: Some((sequence - 1, hash)),
                },
            )?;
        }
        for bundle in 0..BUNDLE_COUNT {
            let time = to_micros(slot_index) + 50_000 * i64::from(bundle) + i64::from(observer);
            for [earlier, newest] in (bundle..node_count)
                .step_by(BUNDLE_COUNT.into())
                .map(copy_for)
            {
                push(
                    time,
                    FeedEvent::Received {
                        key: earlier.key,
                        sequence: earlier.sequence,
                        hash: earlier.hash,
                    },
                )?;
                push(time, FeedEvent::Shown(newest))?;
            }
        }
    }
    feed.flush()?;
    Ok(start.elapsed().as_secs_f64())
}

fn create_entry(slot_index: u64) -> PictureEntry {
    PictureEntry {
        key: KeyId {
            unit: UnitId(0),
            epoch: 0,
        },
        sequence: START_SLOT + slot_index,
        hash: u128::from(slot_index).to_le_bytes(),
        report: Report {
            fix: Fix::quantize(to_micros(slot_index) / 1000, &FIX),
            has_fix: true,
        },
        trust: Trust::Trusted,
        suspicion: None,
        is_from_before_restart: false,
        age_offset_ms: 0,
    }
}

fn to_micros(slot_index: u64) -> HarnessMicros {
    ((START_SLOT + slot_index) * u64::from(SLOT_MS) * 1000) as i64
}
