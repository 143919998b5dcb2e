//! Measures the choice of forwarders on the layouts of scenarios, without simulating them.
//!
//! `cargo bench --bench forwarders [-- SCENARIO...]`, with names relative to `scenarios/`.

use std::path::Path;
use std::time::Instant;

use firemesh_dissemination::forwarder_set::{Graph, Topology};
use firemesh_dissemination::state::selector::{decode_range, encode_range};
use firemesh_harness::layout::build_topology;
use firemesh_harness::scenario::{Overrides, Scenario};
use fixedbitset::FixedBitSet;
use rand::seq::index::sample;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const DEFAULT_SCENARIOS: [&str; 8] = [
    "incident-600",
    "hotspots-600",
    "long-fire-600",
    "incident-1500",
    "terrain-600",
    "target/large-fire-1200",
    "target/no-aircraft-600",
    "target/wide-fire-2500",
];
const SEEDS: std::ops::Range<u64> = 21..27;
const ROUNDS: std::ops::Range<u64> = 30..39;
/// A node with a worse picture lacks the last run of this share of the units.
const MISSED_FRACTION: f64 = 0.05;
/// The best known size is the least of this many searches, each with another order of the units.
const RESTART_COUNT: u64 = 40;
const COLUMNS: [&str; 7] = [
    "forwarders",
    "best known",
    "diameter",
    "repeated",
    "standbys",
    "agreement %",
    "time, us",
];

/// Returns the topology as the nodes know it, with ranges that are rounded down.
fn estimate_topology(scenario: &Scenario, time_s: f64) -> Topology {
    let mut topology = build_topology(scenario, time_s);
    topology.ranges_m = (topology.ranges_m).map(|range_m| decode_range(encode_range(range_m)));
    topology
}

/// Returns the positions at `time_s` that follow from the fixes and velocities of `age_s` earlier.
fn extrapolate_positions(scenario: &Scenario, time_s: f64, age_s: f32) -> Vec<[f32; 2]> {
    let [from, to] = [age_s + 0.5, age_s]
        .map(|age_s| build_topology(scenario, time_s - f64::from(age_s)).positions);
    let extrapolate = |(from, to): ([f32; 2], [f32; 2])| {
        [0, 1].map(|axis| to[axis] + (to[axis] - from[axis]) / 0.5 * age_s)
    };
    from.into_iter().zip(to).map(extrapolate).collect()
}

/// Gives some units their `earlier` positions with 1 m of noise, and drops one blocked link of every fourth of those.
fn miss_runs(mut topology: Topology, earlier: &[[f32; 2]], rng: &mut impl Rng) -> Topology {
    let unit_count = topology.positions.len();
    for unit in sample(
        rng,
        unit_count,
        (MISSED_FRACTION * unit_count as f64) as usize,
    ) {
        topology.positions[unit] = earlier[unit].map(|metres| metres + rng.random_range(-1.0..1.0));
        if let Some(other) = topology.blocked[unit].pop_if(|_| rng.random_bool(0.25)) {
            topology.blocked[other.to_index()].retain(|blocked| blocked.to_index() != unit);
        }
    }
    topology
}

/// Returns one row of `COLUMNS` for each round.
fn measure_rounds(scenario: &Scenario) -> Vec<[f64; 7]> {
    let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
    let mut previous = FixedBitSet::new();
    let measure_round = |round| {
        let topology = estimate_topology(scenario, round as f64);
        let earlier = extrapolate_positions(scenario, round as f64, 2.0);
        let start = Instant::now();
        let forwarder_set = topology.compute_next_set(round, &previous);
        let time_us = start.elapsed().as_secs_f64() * 1e6;
        let other =
            miss_runs(topology.clone(), &earlier, &mut rng).compute_next_set(round, &previous);
        let restarts =
            (0..RESTART_COUNT).map(|index| topology.compute_smallest_set(index).count_ones(..));
        let forwarder_count = forwarder_set.forwarders.count_ones(..);
        let row = [
            forwarder_count as f64,
            restarts.fold(forwarder_count, usize::min) as f64,
            Graph::new(&topology).compute_diameter(&forwarder_set.forwarders) as f64,
            forwarder_set.forwarders.intersection_count(&previous) as f64,
            forwarder_set.standbys.count_ones(..) as f64,
            100.0
                * forwarder_set
                    .forwarders
                    .intersection_count(&other.forwarders) as f64
                / forwarder_count as f64,
            time_us,
        ];
        previous = forwarder_set.forwarders;
        row
    };
    ROUNDS.map(measure_round).collect()
}

fn main() -> anyhow::Result<()> {
    let mut names = Vec::from_iter(std::env::args().skip(1).filter(|name| name != "--bench"));
    if names.is_empty() {
        names.extend(DEFAULT_SCENARIOS.map(String::from));
    }
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    println!(
        "{:24}{}",
        "",
        COLUMNS.map(|name| format!("{name:>13}")).concat()
    );
    for name in names {
        let mut rows = Vec::new();
        for seed in SEEDS {
            let overrides = Overrides {
                seed: Some(seed),
                duration_s: None,
            };
            let scenario = Scenario::load(&directory.join(format!("{name}.toml")), overrides)?;
            rows.extend(measure_rounds(&scenario));
        }
        let means = (0..COLUMNS.len())
            .map(|column| rows.iter().map(|row| row[column]).sum::<f64>() / rows.len() as f64);
        println!(
            "{name:24}{}",
            String::from_iter(means.map(|mean| format!("{mean:13.1}")))
        );
    }
    Ok(())
}
