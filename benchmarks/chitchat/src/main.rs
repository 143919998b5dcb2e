//! Runs chitchat in firemesh's simulator, and prints the checker's figures as one line of JSON.
//!
//! The method and the results are in `journal/chitchat-comparison.md`.

mod codec;
mod link;
mod node;
mod server;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::ensure;
use clap::Parser;
use firemesh_check::Promise;
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_harness::sim::{SimOptions, simulate};
use serde::Serialize;

#[derive(Parser)]
struct Arguments {
    /// A scenario without rogues or events.
    scenario: PathBuf,
    /// Scales the groups to this many nodes in all.
    #[arg(long, value_parser = clap::value_parser!(u16).range(2..=1200))]
    node_count: u16,
    #[arg(long)]
    seed: Option<u64>,
    #[arg(long)]
    duration_s: Option<f64>,
    #[command(flatten)]
    tuning: Tuning,
}

#[derive(Clone, Copy, clap::Args, Serialize)]
struct Tuning {
    /// The time between the handshakes that a node starts.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(10..=60_000))]
    interval_ms: u64,
    /// Frames sent for each 100 frames of a message, rounded down. The extra ones are parity.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(100..=400))]
    coded_percent: u16,
    /// How much more often a drone is chosen as a peer than a crew.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    drone_weight: u16,
    /// Discards the deltas that are addressed to other nodes, as unicast does.
    #[arg(long)]
    no_overhearing: bool,
    /// Leaves out the 64-byte signature of each update, and with it all authenticity.
    #[arg(long)]
    unsigned: bool,
}

fn main() -> anyhow::Result<()> {
    let Arguments {
        scenario,
        node_count,
        seed,
        duration_s,
        tuning,
    } = Arguments::parse();
    let mut scenario = Scenario::load(&scenario, Overrides { seed, duration_s })?;
    ensure!(
        scenario.rogues.is_empty() && scenario.events.is_empty(),
        "the scenario has rogues or events"
    );
    scale_groups(&mut scenario, node_count.into());
    let options = SimOptions {
        protocol_name: "chitchat".into(),
        factory: Arc::new(move |boot| Box::new(node::Node::new(boot, tuning))),
        thread_count: None,
    };
    let directory = tempfile::tempdir()?;
    simulate(scenario, options, directory.path())?;
    let report = firemesh_check::check_record(directory.path())?;
    for promise in [Promise::Authenticity, Promise::Monotonicity] {
        ensure!(
            report.promises[&promise].violations == 0,
            "the adapter is faulty:\n{}",
            report.format_verdict()
        );
    }
    let figures = serde_json::json!({
        "node_count": report.node_count,
        "seed": report.seed,
        "tuning": tuning,
        "latency_ms": report.latency_ms,
        "late_fraction": report.late_pairs.fraction,
        "connected_pair_fraction": report.connected_pair_fraction,
        "utilization": report.airtime.utilization,
    });
    println!("{figures}");
    Ok(())
}

/// Rounds the running total, so that the counts add up to `node_count`.
fn scale_groups(scenario: &mut Scenario, node_count: usize) {
    let original_count = scenario.get_node_count();
    let (mut original_total, mut scaled_total) = (0, 0);
    for group in &mut scenario.groups {
        original_total += group.count;
        group.count =
            (original_total * node_count + original_count / 2) / original_count - scaled_total;
        scaled_total += group.count;
    }
    scenario.groups.retain(|group| group.count > 0);
}
