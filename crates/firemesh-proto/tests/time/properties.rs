//! The invariants of the time, over random delays, jumps, restarts, disk faults and lying neighbours.

use std::collections::BTreeMap;

use firemesh_types::UnitKind::{Crew, Drone};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::mesh::{HOUR_MS, Mesh};

const UNIT_COUNT: usize = 6;
const ERRORS_MS: [i64; 6] = [4000, -4000, 20_000, -20_000, HOUR_MS, -HOUR_MS];

/// `FIREMESH_TIME_SEEDS=200` runs more.
fn list_seeds() -> std::ops::Range<u64> {
    0..std::env::var("FIREMESH_TIME_SEEDS").map_or(4, |count| count.parse().unwrap())
}

fn start_late_mesh(rng: &mut ChaCha8Rng) -> Mesh {
    let mut mesh = Mesh::new(&[Drone, Drone, Crew, Crew, Crew, Crew], 500);
    let max_delay_steps = *[0, 45, 120].choose(rng).unwrap();
    for node in &mut mesh.nodes {
        node.receiver_delay_ms = 10 * rng.random_range(0..=max_delay_steps);
        node.wall_clock_error_ms = *[0, 0, -1000 * HOUR_MS].choose(rng).unwrap();
        node.picture_file = Some(BTreeMap::new());
    }
    mesh.nodes[UNIT_COUNT - 1].has_gnss = rng.random_bool(0.5);
    mesh.start_nodes();
    mesh
}

/// Asserts that no `age_max_ms` is below the true age, and that no entry gives way to an older position.
fn check_entries(
    mesh: &Mesh,
    units: &[usize],
    fix_times_ms: &mut BTreeMap<[usize; 2], i64>,
    seed: u64,
) {
    for pair @ [observer, origin] in
        (units.iter()).flat_map(|first| units.iter().map(|second| [*first, *second]))
    {
        let Some(true_age_ms) = mesh.get_true_age_ms(observer, origin) else {
            continue;
        };
        let max_age_ms = mesh.get_max_age_ms(observer, origin);
        assert!(
            max_age_ms.is_none_or(|age_ms| age_ms >= true_age_ms),
            "seed {seed}, {} ms: {observer} states at most {max_age_ms:?} ms for {origin}, and not {true_age_ms}",
            mesh.now_ms
        );
        let previous_ms = fix_times_ms.insert(pair, mesh.now_ms - true_age_ms);
        assert!(
            previous_ms <= Some(mesh.now_ms - true_age_ms),
            "seed {seed}, {} ms: {observer} shows an older position of {origin}",
            mesh.now_ms
        );
    }
}

/// The liars' receivers, which may be most of a node's neighbours, give any time. The mesh itself
/// asserts that no key is marked.
#[test]
fn right_receivers_understate_no_age_among_liars_and_disk_faults() {
    for seed in list_seeds() {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut mesh = start_late_mesh(&mut rng);
        let liar_count = rng.random_range(0..=3);
        // Liars who are most of its neighbours set the time of a node without a receiver.
        mesh.nodes[UNIT_COUNT - 1].has_gnss |= liar_count > 1;
        let honest = Vec::from_iter(liar_count..UNIT_COUNT);
        let (mut fix_times_ms, mut old_files) = (BTreeMap::new(), BTreeMap::new());
        for _ in 0..14 {
            let index = rng.random_range(0..UNIT_COUNT);
            let node = &mut mesh.nodes[index];
            node.partition = u8::from(rng.random_bool(0.2) && node.has_gnss && liar_count != 1);
            if index < liar_count {
                node.receiver_error_ms = *[&ERRORS_MS[..], &[0, 1200, -1200]]
                    .concat()
                    .choose(&mut rng)
                    .unwrap();
            } else if rng.random_bool(0.6) {
                let files = old_files.insert(index, node.files.clone());
                match rng.random_range(0..4) {
                    0 => (node.files, node.picture_file) = Default::default(),
                    1 => node.files = files.unwrap_or_default(),
                    _ => node.power_cycle_count += 1,
                }
            }
            if rng.random_bool(0.6) || index >= liar_count {
                mesh.kill_node(index);
                mesh.start_node(index);
                fix_times_ms.retain(|[observer, _]: &[usize; 2], _| *observer != index);
            }
            mesh.check_for(rng.random_range(1..8), |mesh| {
                check_entries(mesh, &honest, &mut fix_times_ms, seed)
            });
        }
        let has_repeated_slot = |unit: &usize| mesh.nodes[*unit].repeated_slot_count > 0;
        assert!(!honest.iter().any(has_repeated_slot), "seed {seed}");
    }
}

/// All receivers share each error. Once they are right, so is every bound, also for the units that fell
/// silent meanwhile and at the nodes that were off.
#[test]
fn jumps_of_all_receivers_leave_no_age_understated() {
    for seed in list_seeds() {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut mesh = start_late_mesh(&mut rng);
        let units = Vec::from_iter(0..UNIT_COUNT);
        let mut is_running = [true; UNIT_COUNT];
        for round in 0..5 {
            let error_ms = *ERRORS_MS
                .choose(&mut rng)
                .filter(|_| round < 4)
                .unwrap_or(&0);
            (mesh.nodes.iter_mut()).for_each(|node| node.receiver_error_ms = error_ms);
            mesh.run_for(rng.random_range(12..20));
            // Nodes 0 and 1 keep running.
            let index = rng.random_range(2..UNIT_COUNT);
            is_running[index] = rng.random_bool(0.5);
            mesh.kill_node(index);
            if is_running[index] {
                mesh.start_node(index);
            }
            mesh.run_for(rng.random_range(1..10));
        }
        mesh.run_for(20);
        for index in units.iter().filter(|index| !is_running[**index]) {
            mesh.nodes[*index].has_gnss = false;
            mesh.start_node(*index);
        }
        let mut fix_times_ms = BTreeMap::new();
        mesh.check_for(20, |mesh| {
            check_entries(mesh, &units, &mut fix_times_ms, seed)
        });
    }
}
