//! Nodes that boot with a wrong time in range of a correct majority.

use firemesh_types::SigningState;

use crate::mesh::{HOUR_MS, Mesh};

const UNITS: [usize; 6] = [0, 1, 2, 3, 4, 5];

fn restart_node(mesh: &mut Mesh, index: usize, receiver_error_ms: i64) {
    mesh.kill_node(index);
    mesh.nodes[index].receiver_error_ms = receiver_error_ms;
    mesh.start_node(index);
}

/// Returns the mesh 15 s after nodes 0 and 1 have started on empty disks, and whether they have signed since.
fn start_wrong_pair(error_ms: i64) -> (Mesh, bool) {
    let mut mesh = Mesh::start(6, |_| {});
    mesh.run_for(20);
    for index in 0..2 {
        mesh.nodes[index].files.clear();
        restart_node(&mut mesh, index, error_ms);
    }
    let start_ms = mesh.now_ms + 1;
    mesh.run_for(15);
    let has_signed = mesh.list_signers(start_ms).iter().any(|index| *index < 2);
    (mesh, has_signed)
}

#[test]
fn two_nodes_that_start_behind_the_mesh_sign_nothing() {
    let (mut mesh, has_signed) = start_wrong_pair(-18_000);
    assert!(!has_signed);
    for status in [0, 1].map(|index| mesh.get_status(index)) {
        assert_eq!(status.signing, SigningState::WaitingForTime);
        assert!(status.has_time_conflict);
    }
    (0..2).for_each(|index| mesh.nodes[index].receiver_error_ms = 0);
    mesh.run_for(15);
    mesh.check_for(25, |mesh| mesh.assert_live(&UNITS, 3000));
}

#[test]
fn two_nodes_that_start_ahead_of_the_mesh_sign_nothing() {
    let (mut mesh, has_signed) = start_wrong_pair(30_000);
    assert!(!has_signed, "the pair has signed future slots");
    let start_ms = mesh.now_ms;
    mesh.check_for(60, |mesh| mesh.assert_live(&UNITS[2..], 3000));
    assert!(mesh.list_signers(start_ms).iter().all(|index| *index >= 2));
    (0..2).for_each(|index| mesh.nodes[index].receiver_error_ms = 0);
    mesh.run_for(10);
    mesh.check_for(35, |mesh| mesh.assert_live(&UNITS, 3000));
}

#[test]
fn minority_with_the_time_of_the_wall_clocks_stops_no_node() {
    let mut mesh = Mesh::start(5, |nodes| {
        (nodes.iter_mut()).for_each(|node| node.wall_clock_error_ms = -30_000);
        (nodes[3..].iter_mut()).for_each(|node| node.receiver_error_ms = -30_000);
    });
    mesh.check_for(40, |mesh| mesh.assert_live(&UNITS[..3], 3000));
}

/// Known issue "Two nodes with one future time at a common start".
#[test]
#[should_panic(expected = "the pair has signed future slots")]
fn two_nodes_that_are_ahead_at_a_common_start_sign_nothing() {
    let mut mesh = Mesh::start(6, |nodes| {
        (nodes[..2].iter_mut()).for_each(|node| node.receiver_error_ms = 30_000);
    });
    mesh.run_for(20);
    let has_signed = |start_ms| mesh.list_signers(start_ms).iter().any(|index| *index < 2);
    assert!(!has_signed(6000));
    assert!(!has_signed(0), "the pair has signed future slots");
}

#[test]
fn recorded_answers_stop_no_node() {
    let (mut mesh, has_signed) = start_wrong_pair(30_000);
    assert!(!has_signed);
    mesh.run_for(15);
    (0..6).for_each(|index| mesh.kill_node(index));
    for index in 0..2 {
        mesh.nodes[index].wall_clock_error_ms = -30_000;
        restart_node(&mut mesh, index, 0);
    }
    let replay =
        |mesh: &mut Mesh| (0..2).for_each(|index| mesh.replay_frames(index, &UNITS[2..], 30_000));
    mesh.check_for(8, replay);
    mesh.check_for(20, |mesh| {
        replay(mesh);
        mesh.assert_live(&[0, 1], 3000);
    });
}

#[test]
fn slots_of_an_outvoted_time_are_signed_after_a_restart() {
    let mut mesh = Mesh::start(6, |_| {});
    let last_sequence = mesh.nodes[0].entries[&0].sequence;
    restart_node(&mut mesh, 0, 45_000);
    mesh.run_for(25);
    // An update under a scheduled key would make the daemon erase the key in use.
    assert!(mesh.nodes[0].entries[&0].sequence <= last_sequence);
    restart_node(&mut mesh, 0, 0);
    mesh.run_for(10);
    mesh.check_for(45, |mesh| mesh.assert_live(&UNITS, 3000));
}

#[test]
fn stored_head_is_spread_after_a_boot_under_an_outvoted_time() {
    let mut mesh = Mesh::start(6, |_| {});
    (mesh.nodes[0].partition, mesh.nodes[5].partition) = (1, 1);
    mesh.run_for(15);
    mesh.kill_node(5);
    mesh.run_for(20);
    let expected_sequence = mesh.nodes[0].entries[&5].sequence;
    mesh.nodes[0].partition = 0;
    restart_node(&mut mesh, 0, -HOUR_MS);
    mesh.run_for(12);
    mesh.nodes[0].receiver_error_ms = 0;
    mesh.run_for(30);
    for node in &mesh.nodes[..5] {
        assert_eq!(node.entries[&5].sequence, expected_sequence);
    }
}

fn has_wrong_pair_signed(error_ms: i64, wall_clock_error_ms: i64) -> bool {
    let mut mesh = Mesh::start(6, |_| {});
    mesh.run_for(20);
    for index in 0..2 {
        mesh.nodes[index].wall_clock_error_ms = wall_clock_error_ms;
        restart_node(&mut mesh, index, error_ms);
    }
    mesh.run_for(5);
    let start_ms = mesh.now_ms;
    mesh.check_for(40, |mesh| mesh.assert_live(&UNITS[2..], 3000));
    mesh.list_signers(start_ms).iter().any(|index| *index < 2)
}

#[test]
fn two_nodes_without_clock_batteries_stop_signing_under_a_wrong_time() {
    for error_ms in [30_000, -18_000] {
        assert!(!has_wrong_pair_signed(error_ms, -24 * HOUR_MS));
    }
}

#[test]
fn majority_without_clock_batteries_is_not_stopped_by_a_wrong_pair() {
    for error_ms in [30_000, -18_000] {
        let mut mesh = Mesh::start(5, |nodes| {
            (nodes.iter_mut()).for_each(|node| node.wall_clock_error_ms = -24 * HOUR_MS);
            (nodes[..2].iter_mut()).for_each(|node| node.receiver_error_ms = error_ms);
        });
        mesh.check_for(30, |mesh| mesh.assert_live(&UNITS[2..5], 3000));
    }
}

/// Known issue "Two nodes with one future time at a common start".
#[test]
#[should_panic(expected = "the pair goes on signing")]
fn two_nodes_whose_wall_clocks_are_ahead_too_stop_signing() {
    assert!(!has_wrong_pair_signed(30_000, 0));
    assert!(
        !has_wrong_pair_signed(30_000, 30_000),
        "the pair goes on signing"
    );
}
