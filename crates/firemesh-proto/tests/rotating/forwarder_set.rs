//! A forwarder set is a connected dominating set that rotates, and that liars can enlarge only a little.

use std::f32::consts::TAU;

use firemesh_dissemination::forwarder_set::{Graph, Topology};
use firemesh_dissemination::parameters::CLASS_COUNT;
use firemesh_types::UnitId;
use fixedbitset::FixedBitSet;
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::get_property_config;

const RANGES_M: [f32; 3] = [1500.0, 6000.0, 15_000.0];
const ROUND: u64 = 1_800_000_000;

/// Returns units that are uniform in a strip, of which the first `drone_count` are drones.
fn build_topology(seed: u64, unit_count: usize, drone_count: usize, length_m: f32) -> Topology {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let build_set = |count| {
        let mut set = FixedBitSet::with_capacity(unit_count);
        set.insert_range(..count);
        set
    };
    let draw_position = |_| [length_m, 2000.0].map(|size_m| rng.random_range(0.0..size_m));
    Topology {
        positions: (0..unit_count).map(draw_position).collect(),
        known: build_set(unit_count),
        candidates: build_set(unit_count),
        drones: build_set(drone_count),
        aircraft: FixedBitSet::new(),
        ranges_m: RANGES_M,
        blocked: vec![Vec::new(); unit_count],
    }
}

fn block_link(topology: &mut Topology, first: usize, second: usize) {
    topology.block_link(UnitId(first as u16), UnitId(second as u16));
}

/// Returns whether `units` are connected by links among themselves.
fn is_connected(topology: &Topology, units: &FixedBitSet) -> bool {
    let mut unreached = Vec::from_iter(units.ones());
    let mut frontier = Vec::from_iter(unreached.pop());
    while let Some(unit) = frontier.pop() {
        frontier.extend(unreached.extract_if(.., |other| topology.is_linked(unit, *other)));
    }
    unreached.is_empty()
}

fn is_dominated(topology: &Topology, forwarder_set: &FixedBitSet, unit: usize) -> bool {
    forwarder_set
        .ones()
        .any(|forwarder| topology.is_linked(forwarder, unit))
}

proptest! {
    #![proptest_config(get_property_config(64))]

    #[test]
    fn forwarder_set_is_a_connected_dominating_set_of_candidates(
        seed: u64,
        unit_count in 60..200usize,
        drone_count in prop_oneof![Just(0), 1..40usize],
        length_m in 2000.0..20_000f32,
    ) {
        let mut topology = build_topology(seed, unit_count, drone_count, length_m);
        for unit in (1..unit_count).step_by(10) {
            topology.candidates.remove(unit);
            block_link(&mut topology, unit - 1, (unit + 16) % unit_count);
        }
        let is_reachable = |unit| is_dominated(&topology, &topology.candidates, unit);
        prop_assume!(is_connected(&topology, &topology.candidates));
        prop_assume!((0..unit_count).all(is_reachable));
        for round in ROUND..ROUND + CLASS_COUNT {
            let forwarder_set = topology.compute_forwarders(round);
            prop_assert!(forwarder_set.is_subset(&topology.candidates));
            prop_assert!(is_connected(&topology, &forwarder_set));
            prop_assert!((0..unit_count).all(|unit| is_dominated(&topology, &forwarder_set, unit)));
        }
    }

    /// Nodes may know rosters of different lengths.
    #[test]
    fn forwarder_set_depends_only_on_the_known_units_and_the_round(seed: u64, drone_count in 0..40usize) {
        let topology = build_topology(seed, 120, drone_count, 12_000.0);
        let mut extended = build_topology(seed, 200, drone_count, 12_000.0);
        extended.known.remove_range(120..);
        extended.candidates.remove_range(120..);
        let [first, second] = [topology, extended].map(|topology| topology.compute_forwarders(ROUND));
        prop_assert_eq!(Vec::from_iter(first.ones()), Vec::from_iter(second.ones()));
    }

    #[test]
    fn consecutive_forwarder_sets_have_different_drones_where_there_is_a_choice(seed: u64) {
        let topology = build_topology(seed, 300, 150, 25_000.0);
        let mut forwarders = FixedBitSet::new();
        for round in ROUND..ROUND + CLASS_COUNT {
            let forwarder_set = topology.compute_forwarders(round);
            prop_assert!(forwarder_set.is_subset(&topology.drones) && forwarder_set.is_disjoint(&forwarders));
            forwarders.union_with(&forwarder_set);
        }
    }

    #[test]
    fn no_drone_forwards_in_two_consecutive_rounds_where_there_is_a_choice(seed: u64) {
        let topology = build_topology(seed, 300, 150, 25_000.0);
        let mut previous = FixedBitSet::new();
        for round in ROUND..ROUND + 3 * CLASS_COUNT {
            let forwarders = topology.compute_next_set(round, &previous).forwarders;
            prop_assert!(forwarders.is_disjoint(&previous));
            previous = forwarders;
        }
    }

    /// A liar that is in every forwarder set would not be routed around.
    #[test]
    fn central_position_wins_one_round_in_three_at_most(seed: u64) {
        let mut topology = build_topology(seed, 200, 60, 11_000.0);
        topology.positions[0] = [5500.0, 1000.0];
        let rounds = ROUND..ROUND + CLASS_COUNT;
        prop_assert!(rounds.filter(|round| topology.compute_forwarders(*round).contains(0)).count() <= 1);
    }

    #[test]
    fn one_false_position_or_link_report_adds_few_forwarders(
        seed: u64,
        liar in prop_oneof![Just(0), Just(199usize)],
        position in [-20_000.0..45_000f32, -20_000.0..20_000f32],
        is_deaf: bool,
    ) {
        let mut topology = build_topology(seed, 200, 60, 25_000.0);
        let honest_set = topology.compute_forwarders(ROUND);
        topology.positions[liar] = position;
        for forwarder in honest_set.ones().filter(|forwarder| is_deaf && *forwarder != liar) {
            block_link(&mut topology, liar, forwarder);
        }
        let size = topology.compute_forwarders(ROUND).count_ones(..);
        prop_assert!(size <= honest_set.count_ones(..) + 3, "{size} forwarders");
    }

    /// Chains of false positions just beyond the range make every liar a forwarder.
    #[test]
    fn many_false_positions_recruit_few_honest_forwarders(seed: u64, spacing_m in 500.0..9000f32) {
        let mut topology = build_topology(seed, 300, 60, 25_000.0);
        let honest_size = topology.compute_forwarders(ROUND).count_ones(..);
        for liar in 250..300 {
            topology.positions[liar] = [12_000.0, (liar - 249) as f32 * spacing_m];
        }
        let honest_count = topology.compute_forwarders(ROUND).count_ones(..250);
        prop_assert!(honest_count <= honest_size + 3, "{honest_count} honest forwarders");
    }
}

/// Returns `crew_count` crews on a ring, after `drone_count` drones that are evenly spaced on it.
fn build_ring(seed: u64, crew_count: usize, drone_count: usize, radius_m: f32) -> Topology {
    let mut topology = build_topology(seed, crew_count + drone_count, drone_count, 1.0);
    for (unit, position) in topology.positions.iter_mut().enumerate() {
        let count = if unit < drone_count {
            drone_count
        } else {
            crew_count
        };
        let (sine, cosine) = (TAU * unit as f32 / count as f32).sin_cos();
        let distance_m = radius_m + position[1] / 4.0;
        *position = [distance_m * cosine, distance_m * sine];
    }
    topology
}

#[test]
fn a_ring_of_crews_is_closed_and_has_few_more_forwarders_than_hops() {
    for seed in 0..4 {
        let topology = build_ring(seed, 500, 0, 10_000.0);
        let forwarder_set = topology.compute_forwarders(ROUND);
        let hop_count = (TAU * 10_250.0 / RANGES_M[0]) as usize;
        assert!(
            forwarder_set.count_ones(..) <= hop_count * 11 / 10,
            "{forwarder_set}"
        );
        for forwarder in forwarder_set.ones() {
            let mut others = forwarder_set.clone();
            others.remove(forwarder);
            assert!(is_connected(&topology, &others), "seed {seed}");
        }
    }
}

/// Each drone covers the ring to just beyond the next, so six of the eleven are the optimum.
#[test]
fn a_large_fleet_has_the_smallest_forwarder_set_and_a_second_forwarder_for_each_crew() {
    let topology = build_ring(1, 1100, 11, 9000.0);
    let mut previous = topology.compute_forwarders(ROUND - 1);
    for round in ROUND..ROUND + CLASS_COUNT {
        let forwarder_set = topology.compute_next_set(round, &previous);
        assert_eq!(forwarder_set.forwarders.count_ones(..), 6);
        let selected = &(&forwarder_set.forwarders | &forwarder_set.standbys) | &previous;
        for crew in 11..1111 {
            let count = topology.find_neighbours(crew).intersection_count(&selected);
            assert!(count >= 2, "crew {crew} has {count} forwarders");
        }
        previous = forwarder_set.forwarders;
    }
}

#[test]
fn a_false_report_that_cuts_a_chain_leaves_both_ends_of_its_link_forwarders() {
    let mut topology = build_topology(1, 5, 0, 1.0);
    topology.positions = (0..5).map(|unit| [unit as f32, 0.0]).collect();
    for (first, second) in (0..5).flat_map(|first| (0..5).map(move |second| (first, second))) {
        if usize::abs_diff(first, second) > 1 || (first, second) == (3, 2) {
            block_link(&mut topology, first, second);
        }
    }
    for round in ROUND..ROUND + CLASS_COUNT {
        assert!(
            topology
                .compute_forwarders(round)
                .contains_all_in_range(1..4)
        );
    }
}

proptest! {
    #![proptest_config(get_property_config(64))]

    #[test]
    fn cut_vertices_are_those_that_removing_each_unit_finds(seed: u64, drone_count in 0..3usize) {
        let mut topology = build_topology(seed, 40, drone_count, 14_000.0);
        topology.candidates.remove_range(36..);
        let graph = Graph::new(&topology);
        let main_part = graph.find_main_part(&topology.candidates);
        let forwarders = &main_part & &topology.candidates;
        prop_assert!(is_connected(&topology, &forwarders));
        let is_cut_vertex = |unit: &usize| {
            let mut others = forwarders.clone();
            others.remove(*unit);
            let is_served = |other| other == *unit || is_dominated(&topology, &others, other);
            !is_connected(&topology, &others) || !main_part.ones().all(is_served)
        };
        let mut found = Vec::from_iter(graph.list_cut_vertices().into_iter().map(|(unit, _)| unit));
        found.sort_unstable();
        prop_assert_eq!(found, Vec::from_iter(forwarders.ones().filter(is_cut_vertex)));
    }
}

#[test]
fn a_large_fleet_with_repeaters_selects_no_aircraft() {
    for (unit_count, uses_aircraft) in [(600, false), (300, true)] {
        let mut topology = build_topology(1, unit_count, 60, 40_000.0);
        topology.aircraft = (20..60).collect();
        let mut sets = (ROUND..ROUND + CLASS_COUNT).map(|round| topology.compute_forwarders(round));
        assert!(
            sets.clone()
                .all(|forwarder_set| is_connected(&topology, &forwarder_set))
        );
        assert_eq!(
            sets.any(|forwarder_set| !forwarder_set.is_disjoint(&topology.aircraft)),
            uses_aircraft
        );
    }
}
