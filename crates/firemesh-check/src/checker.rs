//! Runs the passes in order and assembles the report.

use std::cmp::Reverse;

use crate::findings::Findings;
use crate::measurements;
use crate::network::Network;
use crate::promises::deadline::{Latencies, Obligations};
use crate::promises::{Evidence, accountability, keys, messages, picture, restart, silence};
use crate::record::Promise;
use crate::report::{Example, Heal, LateNode, LatePairs, PromiseReport, Report, TimelineSecond};
use crate::summary::NodeSummary;
use crate::topology::measure_topology;
use crate::trace::{TraceSelection, trace_pairs};
use crate::updates::UnitLog;
use crate::world::World;

const TOP_NODE_COUNT: usize = 10;

/// Also returns the frames of the pairs of `selection` as text.
pub fn check_world(world: &World, selection: &TraceSelection) -> anyhow::Result<(Report, String)> {
    let mut summaries = NodeSummary::read_all(world)?;
    let logs = UnitLog::build_all(world, &mut summaries);
    let mut evidence = Evidence {
        world,
        network: Network::new(world),
        summaries,
        logs,
    };
    let hop_key_findings = keys::check_hop_keys(&evidence);
    keys::exclude_nodes_without_key(&mut evidence);

    let obligations = Obligations::build(&evidence);
    let replay = picture::replay_pictures(&evidence, &obligations)?;
    let (conflict_findings, detection_ms_max) =
        accountability::check_conflicts(&evidence, replay.receipts);
    let (message_findings, latency_messages_ms) = messages::check_messages(&evidence)?;
    let mut findings = replay
        .findings
        .merge(message_findings)
        .merge(hop_key_findings)
        .merge(conflict_findings)
        .merge(keys::check_key_changes(&evidence))
        .merge(accountability::check_marks(&evidence))
        .merge(restart::check_regressions(&evidence, &replay.regressions)?)
        .merge(silence::check_silent_units(&evidence, replay.stale_spans));

    let mut latencies = replay.latencies;
    let traces = trace_pairs(world, std::mem::take(&mut latencies.sample), selection)?;
    let pair_count = latencies.connected.count_samples();
    findings.add_checked(Promise::Delivery, pair_count);
    findings.add_checked(Promise::Overload, latencies.flooded_count);
    let node = measurements::measure_resources(world, &mut findings);
    let harness = measurements::assess_harness(world, replay.torn_files);
    let promises =
        Promise::ALL.map(|promise| (promise, build_promise_report(world, &findings, promise)));
    let mut all_pairs = latencies.connected.clone();
    all_pairs.merge(&latencies.lossy);
    let header = &world.header;
    let mut report = Report {
        generator: concat!("firemesh ", env!("CARGO_PKG_VERSION")),
        scenario: header.scenario.clone(),
        mode: header.mode,
        protocol: header.protocol.clone(),
        seed: header.seed,
        node_count: header.nodes.len(),
        duration_s: header.duration_s,
        passed: false,
        promises: promises.into(),
        latency_ms: latencies.connected.compute_percentiles(),
        latency_all_pairs_ms: all_pairs.compute_percentiles(),
        latency_near_ms: latencies.near.compute_percentiles(),
        latency_near_drones_ms: latencies.near_drones.compute_percentiles(),
        latency_close_drones_ms: latencies.close_drones.compute_percentiles(),
        latency_rostered_ms: latencies.rostered.compute_percentiles(),
        latency_messages_ms,
        latency_phases_ms: traces.phases_ms,
        traced_pairs: traces.traced_pairs,
        on_time_fraction: compute_fraction(latencies.on_time_count, latencies.running_count),
        connected_pair_fraction: compute_fraction(pair_count, latencies.running_count),
        exact_delivery_fraction: compute_fraction(latencies.exact_count, pair_count),
        detection_ms_max,
        heal: Heal {
            convergence_ms_max: latencies.convergence_ms_max,
            stale_updates_sent: measurements::count_stale_updates(&evidence),
        },
        airtime: measurements::measure_airtime(world),
        topology: measure_topology(world, &evidence.network),
        node,
        harness,
        late_pairs: build_late_pairs(world, &latencies),
        rogues: measurements::list_rogues(world),
        timeline: build_timeline(&latencies),
    };
    report.passed = report.get_exit_status() == 0;
    Ok((report, traces.text))
}

fn build_promise_report(world: &World, findings: &Findings, promise: Promise) -> PromiseReport {
    let violations_by_clause = findings.count_violations(promise);
    let examples = findings
        .list_examples(promise)
        .into_iter()
        .map(|(violation, cause)| Example {
            clause: violation.clause,
            time_s: world.to_seconds(violation.time),
            origin: violation.origin,
            observer: violation.observer,
            sequence: violation.sequence,
            cause: cause.clone(),
        });
    PromiseReport {
        checked: findings.get_checked_count(promise),
        violations: violations_by_clause.values().sum(),
        informational: world.header.informational.contains(&promise),
        violations_by_clause,
        examples: examples.collect(),
    }
}

fn build_late_pairs(world: &World, latencies: &Latencies) -> LatePairs {
    let list_top_nodes = |counts: &[u64]| {
        let mut ids: Vec<usize> = (0..counts.len()).filter(|&id| counts[id] > 0).collect();
        ids.sort_by_key(|&id| Reverse(counts[id]));
        let top_ids = ids.into_iter().take(TOP_NODE_COUNT);
        top_ids
            .map(|id| LateNode {
                id,
                callsign: world.header.nodes[id].callsign.clone(),
                count: counts[id],
            })
            .collect()
    };
    let count = latencies.late_counts_by_origin.iter().sum();
    let local_count = (latencies.seconds.iter())
        .map(|second| second.local_late_count)
        .sum();
    LatePairs {
        count,
        local_count,
        local_fraction: compute_fraction(local_count, latencies.local_count),
        fraction: compute_fraction(count, latencies.connected.count_samples()),
        top_origins: list_top_nodes(&latencies.late_counts_by_origin),
        top_observers: list_top_nodes(&latencies.late_counts_by_observer),
    }
}

fn build_timeline(latencies: &Latencies) -> Vec<TimelineSecond> {
    let seconds = latencies.seconds.iter().enumerate();
    seconds
        .filter_map(|(time_s, second)| {
            let percentiles = second.histogram.compute_percentiles()?;
            Some(TimelineSecond {
                time_s,
                pairs: second.histogram.count_samples(),
                late_pairs: second.late_count,
                local_late_pairs: second.local_late_count,
                p50_ms: percentiles.p50,
                p99_ms: percentiles.p99,
                max_ms: percentiles.max,
            })
        })
        .collect()
}

/// A share of nothing is 0, so that a run that checked nothing never looks perfect.
fn compute_fraction(part: u64, total: u64) -> f64 {
    part as f64 / total.max(1) as f64
}
