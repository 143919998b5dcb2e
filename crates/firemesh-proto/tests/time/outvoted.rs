//! Nodes that boot with a wrong time in range of a correct majority.

use firemesh_types::{SigningState, UnitKind};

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

/// The limit of the time "No witness".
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

/// The limit of the time "No witness".
#[test]
#[should_panic(expected = "the pair goes on signing")]
fn two_nodes_whose_wall_clocks_are_ahead_too_stop_signing() {
    assert!(!has_wrong_pair_signed(30_000, 0));
    assert!(
        !has_wrong_pair_signed(30_000, 30_000),
        "the pair goes on signing"
    );
}

#[test]
fn half_of_a_fleet_without_clock_batteries_does_not_outvote_the_other() {
    for error_ms in [2000, 30_000] {
        let mut mesh = Mesh::start(5, |nodes| {
            (nodes.iter_mut()).for_each(|node| node.wall_clock_error_ms = -24 * HOUR_MS);
            (nodes[..2].iter_mut()).for_each(|node| node.receiver_error_ms = error_ms);
            nodes[4].has_gnss = false;
        });
        mesh.check_for(30, |mesh| mesh.assert_live(&[2, 3], 3000));
    }
}

/// Returns a mesh of seven, 15 s after the first `wrong_count` nodes have started with `error_ms`.
fn join_with_wrong_time(wrong_count: usize, error_ms: i64, wall_clock_error_ms: i64) -> Mesh {
    let mut mesh = Mesh::new(&[UnitKind::Crew; 7], 500);
    (wrong_count..7).for_each(|index| mesh.start_node(index));
    mesh.run_for(10);
    for index in 0..wrong_count {
        mesh.nodes[index].wall_clock_error_ms = wall_clock_error_ms;
        restart_node(&mut mesh, index, error_ms);
    }
    mesh.run_for(15);
    mesh
}

#[test]
fn nodes_that_start_2_s_ahead_are_outvoted() {
    for (wrong_count, wall_clock_error_ms) in [(1, 0), (2, 0), (3, 0), (2, -4000), (2, -HOUR_MS)] {
        let mut mesh = join_with_wrong_time(wrong_count, 2000, wall_clock_error_ms);
        mesh.check_for(30, |mesh| {
            mesh.assert_live(&[3, 4, 5, 6], 3000);
            for status in (0..wrong_count).map(|index| mesh.get_status(index)) {
                assert!(
                    status.has_time_conflict && status.signing == SigningState::WaitingForTime,
                    "{wrong_count}, {wall_clock_error_ms} ms, at {} ms: {status:?}",
                    mesh.now_ms
                );
            }
        });
        (0..wrong_count).for_each(|index| mesh.nodes[index].receiver_error_ms = 0);
        mesh.run_for(15);
        mesh.check_for(10, |mesh| mesh.assert_live(&UNITS, 3000));
    }
}

#[test]
fn frames_that_wait_2_s_for_the_air_outvote_no_pair_with_slow_wall_clocks() {
    let mut mesh = Mesh::new(&[UnitKind::Crew; 6], 500);
    for node in &mut mesh.nodes[..2] {
        (node.partition, node.wall_clock_error_ms) = (1, -2000);
    }
    mesh.start_nodes();
    mesh.check_for(20, |mesh| {
        (0..2).for_each(|index| mesh.replay_frames(index, &UNITS[2..], 2000));
        mesh.assert_live(&[0, 1], 3000);
    });
}

#[test]
fn two_nodes_that_are_1_s_ahead_understate_no_age() {
    join_with_wrong_time(2, 1000, 0).check_for(20, |mesh| mesh.assert_age_is_true(6, 0, 200));
}

/// The slot of a stored head comes under the wrong time just when the node verifies it.
#[test]
fn stored_head_is_neither_live_nor_a_vote_after_a_boot_that_is_behind() {
    for error_ms in [-6000, -7000] {
        let mut mesh = Mesh::start(6, |nodes| nodes[0].picture_file = Some(Default::default()));
        mesh.run_for(10);
        mesh.kill_node(5);
        mesh.run_for(5);
        let node = &mut mesh.nodes[0];
        (node.power_cycle_count, node.wall_clock_error_ms) = (1, error_ms);
        restart_node(&mut mesh, 0, error_ms);
        mesh.check_for(20, |mesh| {
            let mut entries = mesh.nodes[0].entries.values();
            assert!(entries.all(|entry| entry.is_from_before_restart));
        });
        assert_eq!(mesh.get_status(0).signing, SigningState::WaitingForTime);
        mesh.nodes[0].receiver_error_ms = 0;
        mesh.run_for(20);
        mesh.assert_live(&UNITS[..5], 3000);
        mesh.assert_age_is_true(0, 5, 200);
    }
}

/// Nodes 0 and 1 have the true time and no clock batteries. They join three others, which have the
/// receiver's `error_ms` and `delay_ms`, over a link with `latency_ms`.
fn assert_correct_pair_signs(error_ms: i64, delay_ms: i64, latency_ms: i64) {
    let mut mesh = Mesh::new(&[UnitKind::Crew; 5], 500);
    (mesh.nodes.iter_mut()).for_each(|node| node.wall_clock_error_ms = -24 * HOUR_MS);
    for node in &mut mesh.nodes[2..] {
        (node.receiver_error_ms, node.receiver_delay_ms) = (error_ms, delay_ms);
        node.partition = 1;
    }
    let deliver_frames = |mesh: &mut Mesh| {
        (0..2).for_each(|index| mesh.replay_frames(index, &UNITS[2..], latency_ms));
        (2..5).for_each(|index| mesh.replay_frames(index, &UNITS[..2], latency_ms));
    };
    (2..5).for_each(|index| mesh.start_node(index));
    mesh.run_for(10);
    (0..2).for_each(|index| mesh.start_node(index));
    mesh.check_for(15, deliver_frames);
    mesh.check_for(25, |mesh| {
        deliver_frames(mesh);
        for status in (0..2).map(|index| mesh.get_status(index)) {
            let is_signing = status.signing == SigningState::Signing;
            assert!(is_signing, "the correct pair stops signing");
        }
    });
}

#[test]
fn late_majority_on_a_radio_with_latency_stops_no_correct_pair() {
    for (delay_ms, latency_ms) in [(1000, 600), (1200, 400), (1400, 150)] {
        assert_correct_pair_signs(0, delay_ms, latency_ms);
    }
}

/// The limit of the time "Wrong majority".
#[test]
#[should_panic(expected = "the correct pair stops signing")]
fn three_cold_receivers_stop_no_correct_pair_without_clock_batteries() {
    assert_correct_pair_signs(2000, 0, 20);
}

/// The limit of the time "Wrong majority".
#[test]
#[should_panic(expected = "the correct pair stops signing")]
fn three_receivers_that_are_1700_ms_behind_stop_no_correct_pair() {
    assert_correct_pair_signs(-1700, 0, 20);
}

#[test]
fn pair_that_is_1700_ms_ahead_on_a_radio_with_latency_reports_the_conflict() {
    let mut mesh = Mesh::new(&[UnitKind::Crew; 5], 500);
    for node in &mut mesh.nodes[..2] {
        (node.receiver_error_ms, node.partition) = (1700, 1);
    }
    (2..5).for_each(|index| mesh.start_node(index));
    mesh.run_for(10);
    (0..2).for_each(|index| mesh.start_node(index));
    mesh.check_for(30, |mesh| {
        (0..2).for_each(|index| mesh.replay_frames(index, &UNITS[2..], 250));
        (2..5).for_each(|index| mesh.replay_frames(index, &UNITS[..2], 250));
    });
    assert!(
        (0..2).all(|index| mesh.get_status(index).has_time_conflict),
        "the pair reports no conflict"
    );
}
