//! Receivers that are wrong by many seconds, and are corrected.

use firemesh_proto::StateFile;
use firemesh_types::SigningState;
use firemesh_types::UnitKind::{Crew, Drone};

use crate::mesh::{HOUR_MS, Mesh, Node};

fn set_errors(nodes: &mut [Node], error_ms: i64) {
    (nodes.iter_mut()).for_each(|node| node.receiver_error_ms = error_ms);
}

#[test]
fn jump_against_the_peers_is_not_adopted() {
    for (error_ms, wall_clock_error_ms) in
        [(30_000, 0), (1200, 0), (-HOUR_MS, 0), (HOUR_MS, -HOUR_MS)]
    {
        let mut mesh = Mesh::start(4, |nodes| {
            nodes[0].wall_clock_error_ms = wall_clock_error_ms
        });
        mesh.nodes[0].receiver_error_ms = error_ms;
        mesh.check_for(15, |mesh| {
            assert_eq!(mesh.get_clock_error_ms(0), 0);
            assert!(mesh.get_true_age_ms(0, 1).unwrap() < 3000);
            mesh.assert_age_is_true(1, 0, 0);
        });
        assert!(mesh.get_status(0).has_time_conflict);
        mesh.nodes[0].receiver_error_ms = 0;
        mesh.run_for(3);
        mesh.check_for(35, |mesh| mesh.assert_live(&[0, 1, 2, 3], 3000));
    }
}

#[test]
fn node_that_starts_ahead_of_its_peers_loses_no_slots() {
    let mut mesh = Mesh::start(4, |_| {});
    mesh.kill_node(0);
    mesh.nodes[0].receiver_error_ms = 30_000;
    mesh.start_node(0);
    mesh.run_for(15);
    let status = mesh.get_status(0);
    assert!(status.has_time_conflict && status.signing == SigningState::WaitingForTime);
    mesh.nodes[0].receiver_error_ms = 0;
    mesh.run_for(9);
    mesh.check_for(30, |mesh| mesh.assert_live(&[0, 1, 2, 3], 3000));
}

#[test]
fn node_that_starts_behind_its_peers_without_a_counter_signs_nothing() {
    let mut mesh = Mesh::start(4, |_| {});
    mesh.run_for(20);
    mesh.kill_node(0);
    mesh.nodes[0].files.clear();
    (
        mesh.nodes[0].receiver_error_ms,
        mesh.nodes[0].wall_clock_error_ms,
    ) = (-25_000, -25_000);
    // The frames of this instant are from before the kill.
    let start_ms = mesh.now_ms + 1;
    mesh.start_node(0);
    mesh.run_for(15);
    assert!(!mesh.list_signers(start_ms).contains(&0));
    assert_eq!(mesh.nodes[0].repeated_slot_count, 0);
    mesh.nodes[0].receiver_error_ms = 0;
    mesh.run_for(9);
    mesh.check_for(5, |mesh| mesh.assert_live(&[0, 1, 2, 3], 3000));
}

#[test]
fn replays_stop_no_node_that_has_a_neighbour() {
    let mut mesh = Mesh::start(5, |_| {});
    mesh.run_for(20);
    (0..5).for_each(|index| mesh.kill_node(index));
    let replay =
        |mesh: &mut Mesh| (0..2).for_each(|index| mesh.replay_frames(index, &[2, 3, 4], 25_000));
    for index in 0..2 {
        mesh.nodes[index].wall_clock_error_ms = -25_000;
        mesh.start_node(index);
    }
    mesh.check_for(8, replay);
    mesh.check_for(10, |mesh| {
        replay(mesh);
        mesh.assert_live(&[0, 1], 4000);
    });
}

#[test]
fn peer_that_stays_wrong_does_not_prevent_a_correction() {
    for wall_clock_error_ms in [0, -1000 * HOUR_MS] {
        let mut mesh = Mesh::start(5, |nodes| {
            set_errors(&mut nodes[..2], HOUR_MS);
            nodes[0].wall_clock_error_ms = wall_clock_error_ms;
        });
        assert!(mesh.nodes[0].entries.contains_key(&1));
        mesh.nodes[0].receiver_error_ms = 0;
        mesh.run_for(10);
        mesh.check_for(5, |mesh| mesh.assert_live(&[0, 2, 3, 4], 3000));
    }
}

#[test]
fn fleet_that_was_ahead_recovers_without_a_restart() {
    for wall_clock_error_ms in [0, -1000 * HOUR_MS] {
        let mut mesh = Mesh::start(4, |nodes| {
            set_errors(nodes, HOUR_MS);
            (nodes.iter_mut()).for_each(|node| node.wall_clock_error_ms = wall_clock_error_ms);
        });
        mesh.kill_node(3);
        set_errors(&mut mesh.nodes, 0);
        mesh.check_for(10, |mesh| mesh.assert_age_is_true(0, 3, 500));
        mesh.check_for(5, |mesh| mesh.assert_live(&[0, 1, 2], 3000));
    }
}

#[test]
fn update_of_a_time_that_was_ahead_is_never_passed_on() {
    // The second error is shorter than the fault, so the update's slot has passed at the correction.
    for (error_ms, restart_delay_s) in [(30_000, None), (8000, None), (30_000, Some(35))] {
        let mut mesh = Mesh::start(5, |nodes| {
            set_errors(&mut nodes[..2], error_ms);
            (nodes[..2].iter_mut()).for_each(|node| node.partition = 1);
        });
        mesh.kill_node(0);
        mesh.run_for(8);
        assert!(mesh.nodes[1].entries.contains_key(&0));
        (mesh.nodes[1].receiver_error_ms, mesh.nodes[1].partition) = (0, 0);
        let check =
            |mesh: &mut Mesh| (1..5).for_each(|observer| mesh.assert_age_is_true(observer, 0, 500));
        if let Some(delay_s) = restart_delay_s {
            mesh.check_for(delay_s, check);
            mesh.start_node(1);
        }
        mesh.check_for(45, check);
        mesh.assert_live(&[1, 2, 3, 4], 3000);
    }
}

#[test]
fn stored_update_from_the_future_is_never_passed_on() {
    let mut mesh = Mesh::start(5, |nodes| {
        set_errors(&mut nodes[..2], 40_000);
        (nodes[..2].iter_mut()).for_each(|node| node.partition = 1);
    });
    mesh.kill_node(0);
    mesh.run_for(15);
    (mesh.nodes[1].receiver_error_ms, mesh.nodes[1].partition) = (0, 0);
    for _ in 0..2 {
        mesh.start_node(1);
        mesh.check_for(45, |mesh| {
            (1..5).for_each(|observer| mesh.assert_age_is_true(observer, 0, 500))
        });
    }
}

#[test]
fn time_set_back_lets_no_replay_in_and_loses_no_silent_unit() {
    let mut mesh = Mesh::start(4, |_| {});
    mesh.run_for(30);
    (1..4).for_each(|index| mesh.kill_node(index));
    mesh.run_for(4);
    let before = mesh.nodes[0].entries.clone();
    mesh.nodes[0].receiver_error_ms = -30_000;
    mesh.check_for(20, |mesh| {
        mesh.replay_frames(0, &[1, 2, 3], 30_000);
        for origin in 0..4 {
            let entry = mesh.nodes[0].entries[&origin];
            assert!(entry.is_from_before_restart || entry.sequence >= before[&origin].sequence);
            assert!(origin == 0 || entry.hash == before[&origin].hash);
        }
        mesh.assert_age_is_true(0, 1, 500);
    });
    assert_eq!(mesh.get_clock_error_ms(0), -30_000);
    mesh.nodes[0].receiver_error_ms = 0;
    mesh.run_for(15);
    mesh.assert_age_is_true(0, 1, 0);
    mesh.nodes[3].files.clear();
    mesh.start_node(3);
    mesh.run_for(15);
    assert_eq!(mesh.nodes[3].entries[&1].hash, before[&1].hash);
}

#[test]
fn node_with_a_wrong_time_delays_no_other() {
    for error_ms in [18_000, -18_000, HOUR_MS, -HOUR_MS] {
        let mut mesh = Mesh::new(&[Drone, Drone, Crew], 500);
        mesh.nodes[0].receiver_error_ms = error_ms;
        mesh.start_nodes();
        mesh.check_for(30, |mesh| mesh.assert_live(&[1, 2], 3000));
    }
}

#[test]
fn first_fix_behind_the_neighbours_deletes_no_history() {
    let mut mesh = Mesh::start(3, |nodes| nodes[0].has_gnss = false);
    mesh.run_for(20);
    let files = mesh.nodes[0].files.clone();
    assert!(
        files
            .keys()
            .any(|file| matches!(file, StateFile::History(_)))
    );
    (mesh.nodes[0].has_gnss, mesh.nodes[0].receiver_error_ms) = (true, -HOUR_MS);
    mesh.run_for(10);
    assert!(
        files
            .keys()
            .all(|file| mesh.nodes[0].files.contains_key(file))
    );
}

#[test]
fn node_that_signed_slots_twice_while_isolated_is_not_marked() {
    for is_corrected_first in [true, false] {
        let mut mesh = Mesh::start(4, |_| {});
        mesh.run_for(20);
        mesh.nodes[0].files.clear();
        (mesh.nodes[0].receiver_error_ms, mesh.nodes[0].partition) = (-25_000, 1);
        mesh.start_node(0);
        mesh.run_for(15);
        match is_corrected_first {
            true => mesh.nodes[0].receiver_error_ms = 0,
            false => mesh.nodes[0].partition = 0,
        }
        mesh.run_for(10);
        (mesh.nodes[0].receiver_error_ms, mesh.nodes[0].partition) = (0, 0);
        mesh.run_for(30);
        mesh.start_node(0);
        mesh.run_for(30);
        mesh.assert_live(&[0, 1, 2, 3], 3000);
    }
}

/// The limit of the time "No witness".
#[test]
#[should_panic(expected = "a slot is signed twice")]
fn isolated_node_that_starts_behind_without_a_counter_signs_no_slot_twice() {
    let mut mesh = Mesh::start(1, |_| {});
    mesh.run_for(10);
    let last_slot = mesh.nodes[0].entries[&0].sequence;
    mesh.nodes[0].files.clear();
    mesh.nodes[0].receiver_error_ms = -15_000;
    mesh.start_node(0);
    mesh.run_for(8);
    let is_repeated = mesh.get_status(0).signing == SigningState::Signing
        && mesh.nodes[0].entries[&0].sequence <= last_slot;
    assert!(!is_repeated, "a slot is signed twice");
}

/// The limit of the time "No witness".
#[test]
#[should_panic(expected = "the node is silent")]
fn isolated_node_that_started_ahead_is_not_silent_later() {
    let mut mesh = Mesh::start(1, |nodes| nodes[0].receiver_error_ms = 30_000);
    mesh.nodes[0].receiver_error_ms = 0;
    mesh.run_for(10);
    assert_eq!(mesh.get_status(0).signing, SigningState::Signing);
    mesh.check_for(30, |mesh| {
        assert!(
            mesh.get_status(0).signing == SigningState::Signing,
            "the node is silent"
        );
    });
}

#[test]
fn relay_that_keeps_the_time_against_its_receiver_has_no_conflict_with_its_peers() {
    let kinds = [Drone, Crew, Crew, Crew];
    let mut mesh = Mesh::new(&kinds, 500);
    mesh.start_nodes();
    mesh.run_for(10);
    mesh.nodes[0].receiver_error_ms = -40_000;
    mesh.run_for(7);
    mesh.check_for(40, |mesh| {
        let status = mesh.get_status(0);
        assert!(status.has_time_conflict && !status.has_peer_time_conflict);
    });
}
