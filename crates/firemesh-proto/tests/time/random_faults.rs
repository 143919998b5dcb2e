//! Random mixes of wrong receivers, partitions and restarts.

use firemesh_types::UnitKind::{Crew, Drone};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::mesh::{HOUR_MS, Mesh};

const ERRORS_MS: [i64; 9] = [0, 0, 0, 1000, -1000, 4000, -20_000, HOUR_MS, -HOUR_MS];

#[test]
fn faults_mark_no_key_and_end_with_their_cause() {
    // These once took 14 s to recover.
    for seed in [49, 71, 79, 103] {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut mesh = Mesh::new(&[Drone, Drone, Crew, Crew], 500);
        for node in &mut mesh.nodes {
            node.wall_clock_error_ms = *[0, -1000 * HOUR_MS].choose(&mut rng).unwrap();
        }
        mesh.start_nodes();
        for _ in 0..12 {
            let index = rng.random_range(0..4);
            let node = &mut mesh.nodes[index];
            node.receiver_error_ms = *ERRORS_MS.choose(&mut rng).unwrap();
            node.partition = u8::from(rng.random_bool(0.2));
            if rng.random_bool(0.3) {
                mesh.kill_node(index);
                mesh.start_node(index);
            }
            mesh.run_for(rng.random_range(1..8));
        }
        for node in &mut mesh.nodes {
            (node.receiver_error_ms, node.partition) = (0, 0);
        }
        mesh.run_for(11);
        mesh.check_for(10, |mesh| {
            mesh.assert_live(&[0, 1, 2, 3], 4000);
            assert!(
                (0..4).all(|index| mesh.get_clock_error_ms(index).abs() <= 100),
                "seed {seed}"
            );
        });
    }
}
