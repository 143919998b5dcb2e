//! Nodes without GNSS time.

use firemesh_proto::StateFile;
use firemesh_types::UnitKind::{Crew, Drone};

use crate::mesh::{HOUR_MS, Mesh};

#[test]
fn listener_receives_with_any_wall_clock_and_the_history_of_another_slot_length() {
    for error_ms in [-720 * HOUR_MS, 720 * HOUR_MS, 0] {
        let mut mesh = Mesh::start(3, |nodes| {
            (nodes[0].has_gnss, nodes[0].wall_clock_error_ms) = (false, error_ms);
            if error_ms == 0 {
                (nodes[0].files).insert(StateFile::History(7_200_000_000), Vec::new());
            }
        });
        mesh.check_for(5, |mesh| {
            assert!(mesh.get_true_age_ms(0, 1).unwrap() < 3000)
        });
    }
}

#[test]
fn replays_of_several_units_do_not_outvote_one_live_forwarder() {
    let mut mesh = Mesh::new(&[Crew, Drone, Crew, Drone, Drone, Drone], 500);
    (2..6).for_each(|index| mesh.start_node(index));
    mesh.run_for(60);
    (3..6).for_each(|index| mesh.kill_node(index));
    mesh.is_chain = true;
    mesh.start_node(1);
    mesh.run_for(20);
    (mesh.nodes[0].has_gnss, mesh.nodes[0].wall_clock_error_ms) = (false, -HOUR_MS);
    mesh.start_node(0);
    let replay = |mesh: &mut Mesh| mesh.replay_frames(0, &[3, 4, 5], 75_000);
    mesh.check_for(10, replay);
    mesh.check_for(45, |mesh| {
        replay(mesh);
        let age_ms = mesh.get_true_age_ms(0, 2);
        assert!(
            age_ms.is_some_and(|age_ms| age_ms < 3000),
            "{age_ms:?} at {} ms",
            mesh.now_ms
        );
    });
}

/// Returns the largest true age in a chain, in which `F` is a node with a fix and `N` one without.
fn measure_chain_age_ms(layout: &str) -> i64 {
    let mut mesh = Mesh::new(&vec![Crew; layout.len()], 500);
    mesh.is_chain = true;
    for (node, symbol) in mesh.nodes.iter_mut().zip(layout.chars()) {
        (node.has_gnss, node.wall_clock_error_ms) = (symbol == 'F', -HOUR_MS);
    }
    mesh.start_nodes();
    mesh.run_for(20);
    let mut max_age_ms = 0;
    mesh.check_for(40, |mesh| {
        for (origin, _) in layout.match_indices('F') {
            for observer in 0..layout.len() {
                let age_ms = mesh.get_true_age_ms(observer, origin);
                max_age_ms = max_age_ms.max(age_ms.expect("every unit is heard"));
            }
        }
    });
    max_age_ms
}

#[test]
fn nodes_without_gnss_hear_a_lone_unit_and_join_two() {
    for layout in ["FN", "FNF", "FNN", "FNNF", "FFNNNFF"] {
        let age_ms = measure_chain_age_ms(layout);
        assert!(age_ms <= 4000, "{layout}: {age_ms} ms");
    }
}

#[test]
fn first_fix_beside_a_lone_unit_is_shown_within_a_second() {
    let mut mesh = Mesh::start(2, |nodes| nodes[0].has_gnss = false);
    mesh.nodes[0].has_gnss = true;
    mesh.run_for(2);
    assert!(mesh.get_true_age_ms(1, 0).is_some());
}
