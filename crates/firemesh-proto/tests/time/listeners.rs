//! Nodes without GNSS time.

use firemesh_proto::StateFile;
use firemesh_types::UnitKind::{Crew, Drone};
use firemesh_types::{TimeOrigin, UnitId};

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

#[test]
fn unit_on_gpsd_keeps_the_deadline_from_3_s_after_its_start() {
    // Each start has other fallback windows.
    for start_s in 0..16 {
        let mut mesh = Mesh::new(&[Crew; 2], 500);
        mesh.run_for(start_s);
        (mesh.nodes.iter_mut()).for_each(|node| node.has_gnss = false);
        (0..2).for_each(|index| mesh.start_node(index));
        // gpsd's decoder withholds two fixes.
        mesh.run_for(2);
        mesh.nodes[0].has_gnss = true;
        mesh.run_for(4);
        let is_on_time = mesh.get_true_age_ms(1, 0).is_some();
        mesh.run_for(2);
        assert!(mesh.get_true_age_ms(1, 0).is_some(), "start_s={start_s}");
        assert!(is_on_time, "the first update is late");
    }
}

/// Node 0 is a listener among four correct units. Units 5 and 6 have run for 15 s, 600 s ahead.
fn start_wrong_minority(wall_clock_error_ms: i64) -> Mesh {
    let mut mesh = Mesh::new(&[Crew; 7], 500);
    (mesh.nodes[0].has_gnss, mesh.nodes[0].wall_clock_error_ms) = (false, wall_clock_error_ms);
    (0..5).for_each(|index| mesh.start_node(index));
    mesh.run_for(10);
    for index in 5..7 {
        mesh.nodes[index].receiver_error_ms = 600_000;
        mesh.start_node(index);
    }
    mesh.run_for(15);
    mesh
}

#[track_caller]
fn assert_listener_is_current(mesh: &Mesh, mut origins: std::ops::Range<usize>) {
    let is_current = |origin| {
        mesh.get_true_age_ms(0, origin)
            .is_some_and(|age_ms| age_ms < 4000)
    };
    assert!(
        origins.all(is_current),
        "the listener is behind at {} ms",
        mesh.now_ms
    );
}

#[test]
fn minority_with_a_future_time_does_not_outvote_the_wall_clock_and_the_majority() {
    for wall_clock_error_ms in [0, 2000, -2000] {
        let mut mesh = start_wrong_minority(wall_clock_error_ms);
        mesh.check_for(40, |mesh| assert_listener_is_current(mesh, 1..5));
    }
}

#[test]
fn minority_with_a_future_time_does_not_outvote_the_majority_alone() {
    for wall_clock_error_ms in [-HOUR_MS, HOUR_MS] {
        let mut mesh = start_wrong_minority(wall_clock_error_ms);
        mesh.check_for(60, |mesh| assert_listener_is_current(mesh, 1..5));
    }
}

#[test]
fn replay_at_a_listener_changes_no_entry() {
    let mut mesh = Mesh::start(5, |nodes| nodes[0].has_gnss = false);
    (mesh.nodes[3..].iter_mut()).for_each(|node| node.partition = 1);
    mesh.run_for(20);
    (3..5).for_each(|index| mesh.kill_node(index));
    mesh.run_for(25);
    let list_hashes = |mesh: &Mesh| [0, 1].map(|observer| mesh.nodes[observer].entries[&3].hash);
    let hashes = list_hashes(&mesh);
    mesh.check_for(20, |mesh| mesh.replay_frames(0, &[3, 4], 42_000));
    assert_eq!(list_hashes(&mesh), hashes);
}

#[test]
fn listener_shows_units_again_after_their_correction() {
    let mut mesh = Mesh::start(3, |nodes| {
        nodes[0].has_gnss = false;
        (nodes.iter_mut()).for_each(|node| node.receiver_error_ms = 600_000);
    });
    assert_listener_is_current(&mesh, 1..3);
    (mesh.nodes.iter_mut()).for_each(|node| node.receiver_error_ms = 0);
    // The votes for the wrong time last 30 s, because a lower one may be a replay.
    mesh.run_for(40);
    mesh.check_for(10, |mesh| assert_listener_is_current(mesh, 1..3));
}

#[test]
fn listener_that_returns_to_its_first_time_shows_the_corrected_units() {
    let mut mesh = start_wrong_minority(-10 * HOUR_MS);
    (mesh.nodes.iter_mut()).for_each(|node| node.receiver_error_ms = 0);
    mesh.run_for(45);
    mesh.check_for(10, |mesh| assert_listener_is_current(mesh, 1..7));
}

#[test]
fn unit_whose_receiver_gives_no_time_is_known_across_the_mesh_and_a_listener_is_not() {
    let mut mesh = Mesh::new(&[Crew; 7], 500);
    mesh.is_chain = true;
    (mesh.nodes[0].has_gnss, mesh.nodes[6].has_gnss) = (false, false);
    (0..7).for_each(|index| mesh.start_node(index));
    (0..6).for_each(|index| mesh.start_position_source(index));
    let assert_ages = |mesh: &Mesh| {
        for observer in 1..6 {
            let ages_ms = Vec::from_iter(mesh.get_status(observer).no_time_ages_ms);
            assert!(
                matches!(ages_ms[..], [(UnitId(0), age_ms)] if age_ms.abs_diff(mesh.now_ms as u64) < 3000),
                "at {} ms, {observer} has {ages_ms:?}",
                mesh.now_ms
            );
        }
    };
    mesh.run_for(25);
    assert_ages(&mesh);
    mesh.start_node(5);
    mesh.run_for(65);
    assert_ages(&mesh);
    mesh.nodes[0].has_gnss = true;
    mesh.run_for(8);
    assert!((0..7).all(|observer| mesh.get_status(observer).no_time_ages_ms.is_empty()));
}

#[test]
fn listeners_show_true_ages_up_to_nine_hops_from_a_receiver() {
    let mut mesh = Mesh::new(&[Crew; 10], 500);
    mesh.is_chain = true;
    for node in &mut mesh.nodes[1..] {
        (node.has_gnss, node.wall_clock_error_ms) = (false, -HOUR_MS);
    }
    mesh.start_nodes();
    mesh.run_for(80);
    for observer in 1..=9 {
        let bound = mesh.nodes[observer].time_bound.expect("an answer has come");
        assert_eq!(bound.origin, TimeOrigin::Neighbours);
        mesh.assert_age_is_true(observer, 0, 200);
        assert!(
            mesh.get_max_age_ms(observer, 0) >= Some(mesh.get_true_age_ms(observer, 0).unwrap())
        );
    }
}

#[test]
fn replays_alone_give_a_listener_no_age() {
    let mut mesh = Mesh::new(&[Crew; 4], 500);
    (1..4).for_each(|index| mesh.start_node(index));
    mesh.run_for(30);
    (1..4).for_each(|index| mesh.kill_node(index));
    (mesh.nodes[0].has_gnss, mesh.nodes[0].wall_clock_error_ms) = (false, -25_000);
    mesh.start_node(0);
    mesh.check_for(20, |mesh| mesh.replay_frames(0, &[1, 2, 3], 25_000));
    assert!(mesh.nodes[0].entries.contains_key(&1));
    assert_eq!(mesh.nodes[0].time_base, None);
}

#[test]
fn node_without_gnss_removes_its_expired_history_once_neighbours_give_the_time() {
    for has_neighbours in [true, false] {
        let mut mesh = Mesh::start(if has_neighbours { 3 } else { 1 }, |nodes| {
            nodes[0].has_gnss = false;
            // More files than the 186 that are always kept.
            (nodes[0].files).extend((1..=200).map(|slot| (StateFile::History(slot), Vec::new())));
        });
        mesh.run_for(10);
        let is_held = |slot| mesh.nodes[0].files.contains_key(&StateFile::History(slot));
        assert_eq!([1, 100].map(is_held), [!has_neighbours, true]);
    }
}
