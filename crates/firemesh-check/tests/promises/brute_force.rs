//! Compares the streaming checker with the definitions, evaluated directly on random records.

use firemesh_check::record::{DiskMode, FarPairs, JammerArea, JammerPattern, NodeKind, TruthEvent};
use firemesh_check::report::INFINITE_MS;
use firemesh_check::{Clause, Promise};
use firemesh_types::{FeedEvent, Slot};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;

const NODE_COUNT: usize = 6;
const DURATION_S: f64 = 40.0;
/// Every event of a generated run is on this grid, which floating point holds exactly.
const STEP_S: f64 = 0.25;

/// Indexed by transmitter and receiver.
type Links = [[bool; NODE_COUNT]; NODE_COUNT];

struct Pair {
    latency_ms: u64,
    is_late: bool,
    /// The very update arrived.
    is_exact: bool,
}

/// A run, with its links and pictures at every step.
struct Oracle {
    run: Run,
    /// Indexed by step, then by whether the limit on loss is ignored.
    links: Vec<[Links; 2]>,
    /// Indexed by step, observer and origin.
    pictures: Vec<[[Option<Slot>; NODE_COUNT]; NODE_COUNT]>,
}

#[test]
fn the_checker_agrees_with_a_direct_evaluation() {
    compare_with_oracle(generate_run);
}

#[test]
fn the_checker_agrees_on_deaf_nodes_and_far_pairs() {
    compare_with_oracle(|rng| {
        let mut run = generate_run(rng);
        for index in 0..NODE_COUNT {
            if rng.random_bool(0.3) {
                let start_s = f64::from(rng.random_range(0..120)) * STEP_S;
                run.deafen(
                    index,
                    start_s..start_s + f64::from(rng.random_range(1..80)) * STEP_S,
                );
            }
        }
        run.header.far_pairs = rng.random::<bool>().then_some(FarPairs {
            near_m: 1000.0,
            deadline_s: 3.5,
        });
        run
    });
}

fn compare_with_oracle(create_run: impl Fn(&mut ChaCha8Rng) -> Run) {
    let (mut late_total, mut silent_total, mut pair_total) = (0, 0, 0);
    for seed in 0..60 {
        let oracle = Oracle::new(create_run(&mut ChaCha8Rng::seed_from_u64(seed)));
        let report = oracle.run.check();
        let delivery = &report.promises[&Promise::Delivery];
        let pairs = oracle.list_pairs(false);
        let late_count = pairs.iter().filter(|pair| pair.is_late).count() as u64;
        let exact_count = pairs.iter().filter(|pair| pair.is_exact).count();
        assert_eq!(
            (delivery.checked, report.late_pairs.count),
            (pairs.len() as u64, late_count),
            "seed {seed}"
        );
        assert_eq!(
            report.exact_delivery_fraction,
            exact_count as f64 / pairs.len().max(1) as f64,
            "seed {seed}"
        );
        for (actual, pairs) in [
            (report.latency_ms, &pairs),
            (report.latency_all_pairs_ms, &oracle.list_pairs(true)),
        ] {
            let expected = pairs.last().map(|max| {
                (
                    pairs[pairs.len().div_ceil(2) - 1].latency_ms.min(8000),
                    max.latency_ms,
                )
            });
            assert_eq!(
                actual.map(|actual| (actual.p50.min(8000), actual.max)),
                expected,
                "seed {seed}"
            );
        }
        let silent_count = oracle.count_unspread_last_updates();
        assert_eq!(
            delivery
                .violations_by_clause
                .get(&Clause::SilentUnitNotShown)
                .copied()
                .unwrap_or(0),
            silent_count,
            "seed {seed}"
        );
        (late_total, silent_total, pair_total) = (
            late_total + late_count,
            silent_total + silent_count,
            pair_total + delivery.checked,
        );
    }
    assert!(
        late_total > 500 && silent_total > 10 && pair_total > 5 * late_total,
        "{late_total} late, {silent_total} silent, {pair_total} pairs"
    );
}

fn generate_run(rng: &mut ChaCha8Rng) -> Run {
    let draw_span = |rng: &mut ChaCha8Rng| {
        let start_s = f64::from(rng.random_range(20..140)) * STEP_S;
        start_s..start_s + f64::from(rng.random_range(1..40)) * STEP_S
    };
    let mut run = Run::new(NODE_COUNT, DURATION_S);
    let mut east_m = [(); NODE_COUNT].map(|()| rng.random_range(0.0..4000.0));
    for time_s in run.list_slot_times() {
        east_m = east_m.map(|east| east + rng.random_range(-90.0..90.0));
        run.set_positions(time_s, east_m);
    }
    for index in 0..NODE_COUNT {
        let (span, unit) = (draw_span(rng), to_unit(index));
        match rng.random_range(0..10) {
            0 | 1 => run.kill(index, span.start),
            2 => run.restart(index, span, DiskMode::Empty),
            3 => run.truth.extend([
                (span.start, TruthEvent::Paused { unit }),
                (span.end, TruthEvent::Resumed { unit }),
            ]),
            4 => run.start_rogue(index, "blackhole", span.start),
            5 => run.header.nodes[index].kind = NodeKind::Drone,
            _ => {}
        }
    }
    for _ in 0..rng.random_range(0..3) {
        run.partition(
            &[(); NODE_COUNT].map(|()| rng.random_range(0..2)),
            draw_span(rng),
        );
    }
    run.header.fading_loss = 0.1;
    for _ in 0..rng.random_range(0..4) {
        let span = draw_span(rng);
        let burst = JammerPattern::Burst {
            period_ms: 5000.0,
            first_burst_s: span.end,
        };
        let mut jammer = create_jammer(
            if rng.random() {
                burst
            } else {
                JammerPattern::Random
            },
            [0.1, 0.25, 0.5][rng.random_range(0..3)],
        );
        (jammer.start_s, jammer.end_s) = (span.start, Some(span.end));
        jammer.area = rng.random_bool(0.7).then(|| JammerArea {
            center_m: [rng.random_range(0.0..4000.0), 0.0],
            radius_m: 1000.0,
        });
        run.header.jammers.push(jammer);
    }
    run.play_with(|_, _, _| {
        rng.random_bool(0.7)
            .then(|| f64::from(rng.random_range(1..16)) * STEP_S)
    })
}

impl Oracle {
    fn new(run: Run) -> Self {
        let times = || (0..=to_step(DURATION_S)).map(|step| step as f64 * STEP_S);
        let links = times()
            .map(|time_s| [false, true].map(|ignores_loss| list_links(&run, time_s, ignores_loss)))
            .collect();
        let pictures = times()
            .map(|time_s| std::array::from_fn(|observer| compute_picture(&run, observer, time_s)))
            .collect();
        Self {
            run,
            links,
            pictures,
        }
    }

    /// Returns the transitive closure of the links that are up at every step.
    fn compute_paths(&self, start_s: f64, duration_s: f64, ignores_loss: bool) -> Links {
        let steps = &self.links[to_step(start_s)..=to_step(start_s + duration_s)];
        let mut paths: Links = std::array::from_fn(|first| {
            std::array::from_fn(|second| {
                steps
                    .iter()
                    .all(|links| links[usize::from(ignores_loss)][first][second])
            })
        });
        for middle in 0..NODE_COUNT {
            for (first, second) in list_index_pairs() {
                paths[first][second] |= paths[first][middle] && paths[middle][second];
            }
        }
        paths
    }

    /// Returns the connected pairs, by latency.
    fn list_pairs(&self, ignores_loss: bool) -> Vec<Pair> {
        let mut pairs = Vec::new();
        for time_s in self
            .run
            .list_slot_times()
            .filter(|time_s| (10.0..=DURATION_S - 3.0).contains(time_s))
        {
            let positions = find_positions(&self.run, time_s);
            for (origin, observer) in list_index_pairs() {
                let distance_m = f64::from((positions[origin][0] - positions[observer][0]).abs());
                let deadline_s = (self.run.header.far_pairs)
                    .filter(|far| distance_m > far.near_m)
                    .map_or(3.0, |far| far.deadline_s);
                if origin == observer
                    || time_s + deadline_s > DURATION_S
                    || !self.compute_paths(time_s, deadline_s, ignores_loss)[origin][observer]
                {
                    continue;
                }
                let update = create_update(create_key(origin, 0), time_s);
                let step_count = self.pictures[to_step(time_s)..]
                    .iter()
                    .position(|pictures| pictures[observer][origin] >= Some(update.sequence));
                let is_exact = self.run.feeds[observer]
                    .iter()
                    .any(|(_, event)| match event {
                        FeedEvent::Shown(entry) => entry.hash == update.hash,
                        FeedEvent::Received { hash, .. } => *hash == update.hash,
                        _ => false,
                    });
                let latency_ms = step_count.map_or(INFINITE_MS, |count| count as u64 * 250);
                let is_late = latency_ms as f64 > deadline_s * 1000.0;
                pairs.push(Pair {
                    latency_ms,
                    is_late,
                    is_exact,
                });
            }
        }
        pairs.sort_unstable_by_key(|pair| pair.latency_ms);
        pairs
    }

    fn count_unspread_last_updates(&self) -> u64 {
        let mut violations = std::collections::BTreeSet::new();
        for step in 0..=to_step(DURATION_S - 10.0) {
            let paths = self.compute_paths(step as f64 * STEP_S, 10.0, false);
            let (before, after) = (&self.pictures[step], &self.pictures[step + to_step(10.0)]);
            for (origin, observer) in
                list_index_pairs().filter(|&(origin, _)| !is_rogue(&self.run, origin))
            {
                let find_newest = |pictures: &[[Option<Slot>; NODE_COUNT]; NODE_COUNT]| {
                    (0..NODE_COUNT)
                        .filter(|&node| paths[observer][node] && paths[node][observer])
                        .filter_map(|node| pictures[node][origin])
                        .max()
                };
                let last = find_newest(before);
                if last >= Some(to_slot(10.0))
                    && last == find_newest(after)
                    && after[observer][origin] < last
                {
                    violations.insert((origin, observer, last));
                }
            }
        }
        violations.len() as u64
    }
}

fn list_links(run: &Run, time_s: f64, ignores_loss: bool) -> Links {
    let positions = find_positions(run, time_s);
    let mut deaf_units = std::collections::BTreeSet::new();
    let mut partitions = std::collections::BTreeMap::new();
    for (_, event) in run.truth.iter().filter(|(event_s, _)| *event_s <= time_s) {
        match event {
            TruthEvent::ReceptionLost { unit } => drop(deaf_units.insert(unit)),
            TruthEvent::ReceptionRestored { unit } => drop(deaf_units.remove(unit)),
            TruthEvent::PartitionStarted {
                partition_id,
                sides,
            } => drop(partitions.insert(partition_id, sides)),
            TruthEvent::PartitionEnded { partition_id } => drop(partitions.remove(partition_id)),
            _ => {}
        }
    }
    let is_usable: [bool; NODE_COUNT] = std::array::from_fn(|index| {
        let (mut success, mut is_in_burst) = (1.0 - run.header.fading_loss, false);
        for jammer in &run.header.jammers {
            let is_in_area = jammer.area.is_none_or(|area| {
                (f64::from(positions[index][0]) - area.center_m[0]).abs() <= area.radius_m
            });
            if is_in_area && (jammer.start_s..jammer.end_s.unwrap()).contains(&time_s) {
                success *= 1.0 - jammer.loss;
                if let JammerPattern::Burst { first_burst_s, .. } = jammer.pattern {
                    is_in_burst |= jammer.loss > 0.1
                        && (time_s - first_burst_s).rem_euclid(5.0) < 5.0 * jammer.loss;
                }
            }
        }
        let is_running = run
            .find_active_since(index, time_s)
            .is_some_and(|since_s| time_s >= since_s + 3.0);
        is_running && !is_rogue(run, index) && !is_in_burst && (ignores_loss || success >= 0.5999)
    });
    std::array::from_fn(|first| {
        std::array::from_fn(|second| {
            let range_m = match [first, second].map(|index| run.header.nodes[index].kind) {
                [NodeKind::Crew, NodeKind::Crew] => 1500.0,
                [NodeKind::Drone, NodeKind::Drone] => 15000.0,
                _ => 6000.0,
            };
            is_usable[first]
                && is_usable[second]
                && !deaf_units.contains(&to_unit(second))
                && (positions[first][0] - positions[second][0]).abs() <= range_m
                && partitions
                    .values()
                    .all(|sides| sides[first] == sides[second])
        })
    })
}

fn find_positions(run: &Run, time_s: f64) -> &[[f32; 2]] {
    let sample = run
        .truth
        .iter()
        .rev()
        .find_map(|(event_s, event)| match event {
            TruthEvent::Positions(positions) if *event_s <= time_s => Some(positions),
            _ => None,
        });
    sample.unwrap()
}

fn compute_picture(run: &Run, observer: usize, time_s: f64) -> [Option<Slot>; NODE_COUNT] {
    let events = || {
        run.feeds[observer]
            .iter()
            .filter(|(event_s, _)| *event_s <= time_s)
    };
    let boot_s = events()
        .filter(|(_, event)| matches!(event, FeedEvent::TimeSet(_)))
        .map(|&(boot_s, _)| boot_s)
        .fold(0.0, f64::max);
    let mut picture = [None; NODE_COUNT];
    for (_, event) in events().filter(|(event_s, _)| *event_s >= boot_s) {
        if let FeedEvent::Shown(entry) = event {
            let sequence = &mut picture[entry.key.unit.to_index()];
            *sequence = Some(entry.sequence).max(*sequence);
        }
    }
    picture
}

fn is_rogue(run: &Run, index: usize) -> bool {
    run.truth.iter().any(|(_, event)| matches!(event, TruthEvent::RogueStarted { unit, .. } if *unit == to_unit(index)))
}

fn list_index_pairs() -> impl Iterator<Item = (usize, usize)> {
    (0..NODE_COUNT).flat_map(|first| (0..NODE_COUNT).map(move |second| (first, second)))
}

fn to_step(time_s: f64) -> usize {
    (time_s / STEP_S) as usize
}
