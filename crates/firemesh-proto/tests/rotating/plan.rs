//! A plan is a connected dominating set that rotates, and that liars can enlarge only a little.

use firemesh_dissemination::parameters::CLASS_COUNT;
use firemesh_dissemination::plan::Topology;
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
        ranges_m: RANGES_M,
        blocked: vec![Vec::new(); unit_count],
    }
}

fn block_link(topology: &mut Topology, first: usize, second: usize) {
    topology.blocked[first].push(UnitId(second as u16));
    topology.blocked[second].push(UnitId(first as u16));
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

fn is_dominated(topology: &Topology, plan: &FixedBitSet, unit: usize) -> bool {
    plan.ones().any(|member| topology.is_linked(member, unit))
}

proptest! {
    #![proptest_config(get_property_config(64))]

    #[test]
    fn plan_is_a_connected_dominating_set_of_candidates(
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
            let plan = topology.compute_plan(round);
            prop_assert!(plan.is_subset(&topology.candidates));
            prop_assert!(is_connected(&topology, &plan));
            prop_assert!((0..unit_count).all(|unit| is_dominated(&topology, &plan, unit)));
        }
    }

    /// Nodes may know rosters of different lengths.
    #[test]
    fn plan_depends_only_on_the_known_units_and_the_round(seed: u64, drone_count in 0..40usize) {
        let topology = build_topology(seed, 120, drone_count, 12_000.0);
        let mut extended = build_topology(seed, 200, drone_count, 12_000.0);
        extended.known.remove_range(120..);
        extended.candidates.remove_range(120..);
        let [first, second] = [topology, extended].map(|topology| topology.compute_plan(ROUND));
        prop_assert_eq!(Vec::from_iter(first.ones()), Vec::from_iter(second.ones()));
    }

    #[test]
    fn consecutive_plans_have_different_drones_where_there_is_a_choice(seed: u64) {
        let topology = build_topology(seed, 300, 150, 25_000.0);
        let mut members = FixedBitSet::new();
        for round in ROUND..ROUND + CLASS_COUNT {
            let plan = topology.compute_plan(round);
            prop_assert!(plan.is_subset(&topology.drones) && plan.is_disjoint(&members));
            members.union_with(&plan);
        }
    }

    /// A liar that is in every plan would not be routed around.
    #[test]
    fn central_position_wins_one_round_in_three_at_most(seed: u64) {
        let mut topology = build_topology(seed, 200, 60, 11_000.0);
        topology.positions[0] = [5500.0, 1000.0];
        let rounds = ROUND..ROUND + CLASS_COUNT;
        prop_assert!(rounds.filter(|round| topology.compute_plan(*round).contains(0)).count() <= 1);
    }

    #[test]
    fn one_false_position_or_survey_adds_few_members(
        seed: u64,
        liar in prop_oneof![Just(0), Just(199usize)],
        position in [-20_000.0..45_000f32, -20_000.0..20_000f32],
        is_deaf: bool,
    ) {
        let mut topology = build_topology(seed, 200, 60, 25_000.0);
        let honest_plan = topology.compute_plan(ROUND);
        topology.positions[liar] = position;
        for member in honest_plan.ones().filter(|member| is_deaf && *member != liar) {
            block_link(&mut topology, liar, member);
        }
        let size = topology.compute_plan(ROUND).count_ones(..);
        prop_assert!(size <= honest_plan.count_ones(..) + 3, "{size} members");
    }

    /// Chains of false positions just beyond the range make every liar a member.
    #[test]
    fn many_false_positions_recruit_few_honest_members(seed: u64, spacing_m in 500.0..9000f32) {
        let mut topology = build_topology(seed, 300, 60, 25_000.0);
        let honest_size = topology.compute_plan(ROUND).count_ones(..);
        for liar in 250..300 {
            topology.positions[liar] = [12_000.0, (liar - 249) as f32 * spacing_m];
        }
        let honest_count = topology.compute_plan(ROUND).count_ones(..250);
        prop_assert!(honest_count <= honest_size + 3, "{honest_count} honest members");
    }
}
