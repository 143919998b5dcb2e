//! The figures that the harness measured: airtime, resources, rogues' traffic and its own health.

use std::collections::BTreeMap;

use firemesh_types::FrameType;

use crate::findings::{Clause, Findings, Violation};
use crate::interval::SECOND;
use crate::promises::Evidence;
use crate::record::{Mode, Promise, TruthEvent};
use crate::report::{Airtime, Harness, NodeResources, Rogue};
use crate::trace::{measure_airtime_causes, measure_radio_time};
use crate::world::World;

const MAX_LAG_MS: u64 = 250;
const MAX_RSS_MIB: f64 = 64.0;
const MAX_STARTUP_MICROS: i64 = 10 * SECOND;
const MAX_FAILURE_COUNT: usize = 20;
const STALE_MICROS: i64 = 10 * SECOND;

pub fn measure_airtime(world: &World) -> Airtime {
    let mut totals = BTreeMap::new();
    for &(time, ref event) in &world.events {
        if let TruthEvent::Airtime {
            frame_type,
            bit_count,
            busy_micros,
            ..
        } = *event
            && time > world.start
        {
            let (bits, busy_seconds) = totals.entry(frame_type).or_insert((0.0, 0.0));
            *bits += bit_count as f64;
            *busy_seconds += busy_micros as f64 / 1e6;
        }
    }
    // The figures are the mean of the nets.
    let duration_s = world.header.duration_s.max(1e-6) * world.header.count_nets() as f64;
    Airtime {
        utilization: totals
            .values()
            .fold(0.0, |sum, (_, busy_seconds)| sum + busy_seconds)
            / duration_s,
        bits_per_second_by_frame_type: totals
            .iter()
            .map(|(&frame_type, (bits, _))| (frame_type, (bits / duration_s).round() as u64))
            .collect(),
        utilization_by_frame_type: totals
            .iter()
            .map(|(&frame_type, (_, busy_seconds))| (frame_type, busy_seconds / duration_s))
            .collect(),
        utilization_by_cause: measure_airtime_causes(world),
        radio_time_fraction: measure_radio_time(world),
        collision_loss_by_frame_type: measure_collision_loss(world),
    }
}

fn measure_collision_loss(world: &World) -> Option<BTreeMap<FrameType, f64>> {
    let mut totals = BTreeMap::new();
    for (_, event) in &world.events {
        if let TruthEvent::Collisions {
            frame_type,
            offered_count,
            lost_count,
        } = *event
        {
            let (offered, lost) = totals.entry(frame_type).or_insert((0.0, 0.0));
            *offered += offered_count as f64;
            *lost += lost_count as f64;
        }
    }
    let shares = (totals.iter())
        .map(|(&frame_type, (offered, lost))| (frame_type, lost / f64::max(*offered, 1.0)));
    (!totals.is_empty()).then(|| shares.collect())
}

/// Measures the honest nodes, and checks their memory limit. Call it after the flooded pairs have
/// been counted: without any, memory within the limit says nothing of `overload`.
pub fn measure_resources(world: &World, findings: &mut Findings) -> Option<NodeResources> {
    let is_flooded = findings.get_checked_count(Promise::Overload) > 0;
    // For each node and boot: the time of the last sample, and the CPU time by then.
    // CPU time from before the run, while the fleet starts, is a baseline to subtract.
    let mut baseline_micros = vec![0; world.nodes.len()];
    let mut cpu_samples = vec![BTreeMap::new(); world.nodes.len()];
    let mut rss_mib_peaks = vec![0.0_f64; world.nodes.len()];
    for &(time, ref event) in &world.events {
        if let TruthEvent::Resources {
            unit,
            boot_index,
            cpu_micros,
            peak_rss_bytes,
        } = *event
            && world.nodes[unit.to_index()].is_honest()
        {
            let observer = unit.to_index();
            cpu_samples[observer].insert(boot_index, (time, cpu_micros));
            if time <= world.start {
                baseline_micros[observer] = cpu_micros;
            }
            let rss_mib = peak_rss_bytes as f64 / f64::from(1 << 20);
            findings.add_checked(
                Promise::Overload,
                u64::from(is_flooded || rss_mib > MAX_RSS_MIB),
            );
            if rss_mib > MAX_RSS_MIB && rss_mib_peaks[observer] <= MAX_RSS_MIB {
                let violation = Violation {
                    time,
                    origin: None,
                    observer,
                    sequence: None,
                    clause: Clause::MemoryExceeded,
                };
                findings.add_violation(violation, || {
                    format!("resident memory is {rss_mib:.1} MiB, limit {MAX_RSS_MIB} MiB")
                });
            }
            rss_mib_peaks[observer] = rss_mib_peaks[observer].max(rss_mib);
        }
    }
    let mut core_shares = Vec::new();
    for (index, node) in world.nodes.iter().enumerate() {
        let (mut cpu_micros, mut elapsed_micros) = (-(baseline_micros[index] as f64), 0.0);
        for boot in &node.boots {
            if let Some(&(time, sample_micros)) = cpu_samples[index].get(&boot.index) {
                cpu_micros += sample_micros as f64;
                elapsed_micros += (time - boot.start.max(world.start)) as f64;
            }
        }
        core_shares.extend((elapsed_micros > 0.0).then(|| cpu_micros / elapsed_micros));
    }
    (world.header.mode == Mode::Run && !core_shares.is_empty()).then(|| NodeResources {
        cpu_cores_mean: core_shares.iter().sum::<f64>() / core_shares.len() as f64,
        cpu_cores_max: core_shares.iter().copied().fold(0.0, f64::max),
        rss_mib_max: rss_mib_peaks.into_iter().fold(0.0, f64::max),
    })
}

/// `torn_feeds` holds each torn feed's file name, and whether its process was killed.
pub fn assess_harness(world: &World, torn_feeds: Vec<(String, bool)>) -> Harness {
    let mut harness = Harness {
        torn_files: world.torn_file_names.clone(),
        ..Harness::default()
    };
    for &(time, ref event) in &world.events {
        match event {
            TruthEvent::HarnessLag {
                lag_micros,
                dropped_frame_count,
            } => {
                harness.lag_ms_max = harness.lag_ms_max.max(lag_micros.div_ceil(1000));
                harness.dropped_frames =
                    harness.dropped_frames.saturating_add(*dropped_frame_count);
            }
            TruthEvent::ClockOffsetBound { bound_micros } => {
                harness.clock_offset_bound_ms = Some(
                    harness
                        .clock_offset_bound_ms
                        .unwrap_or(0.0)
                        .max(*bound_micros as f64 / 1e3),
                );
            }
            TruthEvent::SpotCheck {
                unit, mismatches, ..
            } => {
                harness.spot_checks += 1;
                let time_s = world.to_seconds(time);
                harness.failures.extend(mismatches.first().map(|mismatch| {
                    format!(
                        "the API of node {unit} differs from its feed at {time_s:.1} s: {mismatch}"
                    )
                }));
            }
            TruthEvent::UnscriptedOutage(description) => {
                let time_s = world.to_seconds(time);
                harness
                    .unscripted_outages
                    .push(format!("{time_s:.1} s: {description}"));
            }
            TruthEvent::HarnessFailure(message) => harness.failures.push(message.clone()),
            _ => {}
        }
    }
    // These come first, because the damage may cause the other failures.
    // A manifest is written after the last feed is complete, so no kill explains a torn feed.
    let damaged_feeds = (torn_feeds.iter())
        .filter(|(_, was_killed)| *was_killed && world.manifest_failures.is_some())
        .map(|(name, _)| name);
    let damaged_files = (world.torn_file_names.iter().chain(damaged_feeds))
        .map(|name| format!("{name} is damaged"));
    let mut file_failures = world.manifest_failures.clone().unwrap_or_default();
    for failure in list_missing_feeds(world).map(|name| format!("{name} is missing")) {
        if !file_failures.contains(&failure) {
            file_failures.push(failure);
        }
    }
    harness
        .failures
        .splice(..0, damaged_files.chain(file_failures));
    for (name, was_killed) in torn_feeds {
        if !was_killed {
            harness
                .failures
                .push(format!("{name} is damaged, and its process was not killed"));
        }
        harness.torn_files.push(name);
    }
    if harness.lag_ms_max > MAX_LAG_MS {
        harness.failures.insert(
            0,
            format!(
                "the harness lagged by {} ms, limit {MAX_LAG_MS} ms",
                harness.lag_ms_max
            ),
        );
    }
    if world.nodes.iter().all(|node| node.boots.is_empty()) {
        harness.failures.insert(0, "no node was started".to_owned());
    }
    harness.failures.truncate(MAX_FAILURE_COUNT);
    harness
}

/// A feed is created at its process's first event, so a short-lived process may have none.
fn list_missing_feeds(world: &World) -> impl Iterator<Item = String> {
    (world.nodes.iter().enumerate()).flat_map(move |(index, node)| {
        (node.boots.iter())
            .filter(|boot| boot.end.min(world.end) - boot.start > MAX_STARTUP_MICROS)
            .map(move |boot| world.open_feed(index, boot))
            .filter(|feed| !feed.exists())
            .map(|feed| feed.get_file_name())
    })
}

pub fn list_rogues(world: &World) -> Vec<Rogue> {
    let mut rogues = BTreeMap::new();
    for (time, event) in &world.events {
        match event {
            TruthEvent::RogueStarted { unit, behavior } => {
                let rogue = Rogue {
                    id: unit.to_index(),
                    behavior: behavior.clone(),
                    start_s: world.to_seconds(*time),
                    frames_sent: 0,
                    bytes_sent: 0,
                };
                rogues.insert(unit, rogue);
            }
            TruthEvent::RogueSent {
                unit,
                frame_count,
                byte_count,
            } => {
                rogues.entry(unit).and_modify(|rogue| {
                    rogue.frames_sent = rogue.frames_sent.saturating_add(*frame_count);
                    rogue.bytes_sent = rogue.bytes_sent.saturating_add(*byte_count);
                });
            }
            _ => {}
        }
    }
    rogues.into_values().collect()
}

/// Returns `None` if no partition ended. Call it after the replay, which finds the heads.
pub fn count_stale_updates(evidence: &Evidence) -> Option<u64> {
    let world = evidence.world;
    let heal_time = world
        .partitions
        .iter()
        .map(|partition| partition.end)
        .filter(|&end| end <= world.end)
        .min()?;
    let relays = world
        .list_honest_nodes()
        .into_iter()
        .flat_map(|index| &evidence.summaries[index].old_relays);
    let stale_counts = relays
        .filter(|(time, _)| *time >= heal_time)
        .map(|&(time, ref members)| {
            let stale_members = members
                .iter()
                .filter(|&&(_, sequence)| time - world.get_slot_time(sequence) > STALE_MICROS);
            let carries_head = stale_members.clone().any(|&(unit, sequence)| {
                evidence
                    .logs
                    .get(unit.to_index())
                    .is_some_and(|log| log.is_head(sequence, time))
            });
            if carries_head {
                0
            } else {
                stale_members.count() as u64
            }
        });
    Some(stale_counts.sum())
}
