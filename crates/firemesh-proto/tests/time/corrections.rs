//! What a mesh keeps when all of its receivers step back together.

use std::collections::BTreeMap;

use firemesh_types::UnitKind::Crew;

use crate::mesh::{HOUR_MS, Mesh};

pub fn set_errors(mesh: &mut Mesh, error_ms: i64) {
    (mesh.nodes.iter_mut()).for_each(|node| node.receiver_error_ms = error_ms);
}

/// Unit 3 falls silent after `duration_s`, 6 s before the correction. Node 4 has not started.
fn correct_mesh_with_silent_unit(error_ms: i64, duration_s: i64) -> Mesh {
    let mut mesh = Mesh::new(&[Crew; 5], 500);
    set_errors(&mut mesh, error_ms);
    (0..4).for_each(|index| mesh.start_node(index));
    mesh.run_for(duration_s);
    mesh.kill_node(3);
    mesh.run_for(6);
    set_errors(&mut mesh, 0);
    mesh
}

#[test]
fn fork_from_before_a_correction_is_marked_at_the_heal() {
    assert_fork_is_marked(&[0, 2000, 18_000], false);
}

#[test]
fn fork_from_before_a_correction_is_marked_after_a_restart() {
    assert_fork_is_marked(&[0, 2000, 18_000], true);
}

/// Known issue: fork evidence after a time correction.
#[test]
#[should_panic(expected = "error of 3600000 ms")]
fn fork_in_slots_that_have_not_come_is_marked_after_a_correction() {
    assert_fork_is_marked(&[HOUR_MS], false);
}

fn assert_fork_is_marked(errors_ms: &[i64], is_restarted: bool) {
    for &error_ms in errors_ms {
        let mut mesh = Mesh::new(&[Crew; 8], 500);
        mesh.clone_identity(0, 7);
        (mesh.nodes[4..].iter_mut()).for_each(|node| node.partition = 1);
        set_errors(&mut mesh, error_ms);
        mesh.start_nodes();
        mesh.run_for(20);
        mesh.kill_node(0);
        mesh.kill_node(7);
        mesh.run_for(3);
        set_errors(&mut mesh, 0);
        mesh.run_for(20);
        if is_restarted {
            (1..7).for_each(|index| mesh.start_node(index));
            mesh.run_for(15);
        }
        (mesh.nodes.iter_mut()).for_each(|node| node.partition = 0);
        mesh.run_for(10);
        for node in &mesh.nodes[1..7] {
            assert!(node.marked_units.contains(&0), "error of {error_ms} ms");
        }
    }
}

#[test]
fn silent_unit_reaches_a_later_node_after_a_correction() {
    let mut mesh = correct_mesh_with_silent_unit(2000, 12);
    mesh.check_for(20, |mesh| mesh.assert_age_is_true(0, 3, 500));
    mesh.start_node(4);
    mesh.check_for(10, |mesh| mesh.assert_age_is_true(0, 3, 500));
    assert!(
        mesh.nodes[4].entries.contains_key(&3),
        "the silent unit is not shown"
    );
}

#[test]
fn units_that_fell_silent_in_different_slots_keep_their_ages() {
    for interval_ms in [300, 500, 700] {
        let mut mesh = Mesh::start(8, |nodes| {
            (nodes.iter_mut()).for_each(|node| node.receiver_error_ms = 3000);
        });
        let (start_ms, mut silent_units) = (mesh.now_ms, 3..8);
        mesh.check_for(6, |mesh| {
            if (mesh.now_ms - start_ms) % interval_ms == 0
                && let Some(unit) = silent_units.next()
            {
                mesh.kill_node(unit);
            }
        });
        set_errors(&mut mesh, 0);
        mesh.run_for(60);
        for observer in 0..3 {
            (3..8).for_each(|unit| mesh.assert_age_is_true(observer, unit, 500));
        }
    }
}

#[test]
fn nodes_that_missed_the_corrected_updates_do_not_replace_them_at_the_heal() {
    let mut mesh = Mesh::start(5, |nodes| {
        (nodes.iter_mut()).for_each(|node| node.receiver_error_ms = 25_000);
    });
    (mesh.nodes[3..].iter_mut()).for_each(|node| node.partition = 1);
    set_errors(&mut mesh, 0);
    mesh.run_for(12);
    mesh.kill_node(2);
    mesh.run_for(5);
    let hash = mesh.nodes[0].entries[&2].hash;
    mesh.run_for(280);
    (mesh.nodes.iter_mut()).for_each(|node| node.partition = 0);
    mesh.run_for(20);
    for observer in [0, 1] {
        assert_eq!(mesh.nodes[observer].entries[&2].hash, hash);
        mesh.assert_age_is_true(observer, 2, 500);
    }
}

#[test]
fn unit_that_was_long_silent_survives_a_correction_and_a_restart() {
    let mut mesh = Mesh::start(4, |nodes| {
        (nodes.iter_mut()).for_each(|node| node.receiver_error_ms = 2000);
    });
    mesh.kill_node(3);
    mesh.run_for(40);
    let hash = mesh.nodes[0].entries[&3].hash;
    set_errors(&mut mesh, 0);
    mesh.run_for(20);
    (0..3).for_each(|index| mesh.start_node(index));
    mesh.run_for(10);
    assert_eq!(
        mesh.nodes[0].entries.get(&3).map(|entry| entry.hash),
        Some(hash)
    );
}

#[test]
fn withheld_head_does_not_replace_an_update_of_the_corrected_time() {
    let mut mesh = Mesh::start(3, |nodes| {
        (nodes.iter_mut()).for_each(|node| node.receiver_error_ms = 25_000);
    });
    set_errors(&mut mesh, 0);
    mesh.run_for(12);
    mesh.kill_node(2);
    mesh.run_for(5);
    let hash = mesh.nodes[0].entries[&2].hash;
    mesh.run_for(280);
    assert_eq!(mesh.nodes[0].entries[&2].hash, hash);
}

#[test]
fn mesh_that_is_set_back_and_returns_keeps_a_silent_unit_and_its_age() {
    for error_ms in [-3000, -600_000] {
        let mut mesh = correct_mesh_with_silent_unit(0, 12);
        let hash = mesh.nodes[0].entries[&3].hash;
        set_errors(&mut mesh, error_ms);
        mesh.run_for(20);
        set_errors(&mut mesh, 0);
        mesh.run_for(10);
        mesh.start_node(4);
        mesh.run_for(10);
        for observer in [0, 4] {
            assert_eq!(
                mesh.nodes[observer].entries.get(&3).map(|entry| entry.hash),
                Some(hash)
            );
            mesh.assert_age_is_true(observer, 3, 0);
        }
    }
}

#[test]
fn silent_unit_reaches_a_later_node_within_10_s_of_a_large_correction() {
    let mut mesh = correct_mesh_with_silent_unit(18_000, 12);
    mesh.run_for(20);
    mesh.start_node(4);
    mesh.run_for(10);
    assert!(
        mesh.nodes[4].entries.contains_key(&3),
        "the silent unit is not shown"
    );
}

#[test]
fn later_node_states_the_true_age_of_an_update_from_before_a_correction() {
    let mut mesh = Mesh::new(&[Crew; 5], 500);
    set_errors(&mut mesh, 2000);
    (0..4).for_each(|index| mesh.start_node(index));
    mesh.run_for(12);
    mesh.kill_node(3);
    mesh.run_for(40);
    set_errors(&mut mesh, 0);
    mesh.run_for(20);
    mesh.start_node(4);
    mesh.run_for(10);
    assert_shows_last_position(&mesh, 4, 200);
}

#[track_caller]
fn assert_shows_last_position(mesh: &Mesh, observer: usize, tolerance_ms: i64) {
    let entry = mesh.nodes[observer].entries.get(&3);
    assert_eq!(
        entry.map(|entry| entry.hash),
        Some(mesh.nodes[0].entries[&3].hash)
    );
    mesh.assert_age_is_true(observer, 3, tolerance_ms);
}

#[test]
fn shift_of_a_silent_unit_survives_restarts_and_a_second_hop() {
    for (error_ms, silence_s) in [(2000, 1), (2000, 40), (18_000, 6), (HOUR_MS, 6)] {
        let mut mesh = Mesh::new(&[Crew; 6], 500);
        set_errors(&mut mesh, error_ms);
        (mesh.nodes.iter_mut()).for_each(|node| node.picture_file = Some(BTreeMap::new()));
        (0..4).for_each(|index| mesh.start_node(index));
        mesh.run_for(12);
        mesh.kill_node(3);
        mesh.run_for(silence_s);
        let hash = mesh.nodes[0].entries[&3].hash;
        set_errors(&mut mesh, 0);
        mesh.run_for(20);
        for _ in 0..2 {
            (0..3).for_each(|index| mesh.start_node(index));
            mesh.run_for(15);
            assert_eq!(mesh.nodes[0].entries[&3].hash, hash);
            assert_shows_last_position(&mesh, 0, 0);
        }
        for index in [4, 5] {
            mesh.start_node(index);
            mesh.run_for(10);
            assert_shows_last_position(&mesh, index, 0);
            (0..index).for_each(|index| mesh.kill_node(index));
        }
    }
}

#[test]
fn two_corrections_add_up() {
    let mut mesh = correct_mesh_with_silent_unit(20_000, 12);
    set_errors(&mut mesh, 10_000);
    mesh.run_for(20);
    set_errors(&mut mesh, 0);
    mesh.run_for(20);
    mesh.start_node(4);
    mesh.run_for(10);
    for observer in [0, 4] {
        assert_shows_last_position(&mesh, observer, 0);
    }
}

#[test]
fn receivers_that_are_corrected_in_turn_pass_on_true_ages() {
    let mut mesh = correct_mesh_with_silent_unit(2000, 12);
    set_errors(&mut mesh, 2000);
    for index in 0..5 {
        mesh.nodes[index].receiver_error_ms = 0;
        mesh.run_for(4);
    }
    mesh.run_for(10);
    mesh.start_node(4);
    mesh.run_for(10);
    assert_shows_last_position(&mesh, 4, 0);
}

/// This is also what a neighbour achieves that invents a shift.
#[test]
fn head_without_a_shift_replaces_the_same_head_with_one() {
    let mut mesh = correct_mesh_with_silent_unit(0, 12);
    let entry = mesh.nodes[0].entries[&3];
    set_errors(&mut mesh, -3000);
    mesh.run_for(20);
    mesh.start_node(4);
    mesh.run_for(10);
    assert_eq!(mesh.nodes[4].entries[&3].age_offset_ms, 3000);
    set_errors(&mut mesh, 0);
    mesh.run_for(25);
    assert_eq!(mesh.nodes[4].entries[&3], entry);
}

/// Node 4 is switched off 12 s before unit 3, and holds its older head without a shift.
#[test]
fn older_head_of_the_abandoned_time_does_not_replace_a_shifted_one() {
    let mut mesh = Mesh::start(5, |nodes| {
        for node in nodes {
            (node.receiver_error_ms, node.picture_file) = (20_000, Some(BTreeMap::new()));
        }
    });
    mesh.kill_node(4);
    mesh.run_for(12);
    mesh.kill_node(3);
    mesh.run_for(8);
    let hash = mesh.nodes[0].entries[&3].hash;
    set_errors(&mut mesh, 0);
    mesh.run_for(24);
    for indexes in [4..5, 0..3, 4..5] {
        indexes.for_each(|index| mesh.start_node(index));
        mesh.check_for(20, |mesh| {
            let entry = mesh.nodes[0].entries.get(&3);
            assert!(entry.is_none_or(|entry| entry.hash == hash), "{entry:?}");
        });
        for observer in [0, 1, 2, 4] {
            assert_shows_last_position(&mesh, observer, 0);
        }
    }
}

/// The unit's last corrected update directly precedes the slots that it signed while it was ahead.
#[test]
fn corrected_update_before_the_abandoned_slots_replaces_a_shifted_head() {
    let mut mesh = Mesh::start(5, |nodes| {
        (nodes.iter_mut()).for_each(|node| node.receiver_error_ms = 25_000);
    });
    (mesh.nodes[3..].iter_mut()).for_each(|node| node.partition = 1);
    set_errors(&mut mesh, 0);
    mesh.run_for(22);
    mesh.kill_node(2);
    mesh.run_for(30);
    let hash = mesh.nodes[0].entries[&2].hash;
    (mesh.nodes.iter_mut()).for_each(|node| node.partition = 0);
    mesh.run_for(20);
    for observer in [0, 1, 3, 4] {
        assert_eq!(mesh.nodes[observer].entries[&2].hash, hash);
        mesh.assert_age_is_true(observer, 2, 500);
    }
}

/// Nodes 0 and 1 alone hold unit 3's last update. Their time is set back until they restart and rejoin.
fn restart_pair_after_a_time_that_was_behind() -> Mesh {
    let mut mesh = Mesh::start(5, |nodes| {
        (nodes.iter_mut()).for_each(|node| node.picture_file = Some(BTreeMap::new()));
    });
    for index in [2, 4] {
        mesh.nodes[index].partition = 1;
    }
    mesh.run_for(15);
    mesh.kill_node(3);
    mesh.run_for(5);
    let hash = mesh.nodes[0].entries[&3].hash;
    (mesh.nodes[..2].iter_mut()).for_each(|node| node.receiver_error_ms = -HOUR_MS);
    mesh.run_for(30);
    set_errors(&mut mesh, 0);
    (0..2).for_each(|index| mesh.start_node(index));
    mesh.run_for(15);
    (mesh.nodes.iter_mut()).for_each(|node| node.partition = 0);
    mesh.run_for(20);
    for observer in [0, 1, 2, 4] {
        assert_eq!(mesh.nodes[observer].entries[&3].hash, hash);
    }
    mesh
}

#[test]
fn last_position_survives_a_restart_after_a_time_that_was_behind() {
    restart_pair_after_a_time_that_was_behind();
}

#[test]
fn restart_after_a_time_that_was_behind_states_true_ages() {
    restart_pair_after_a_time_that_was_behind().assert_age_is_true(0, 3, 200);
}

#[test]
fn shifted_head_of_a_revoked_unit_survives_a_restart_and_reaches_a_later_node() {
    let mut mesh = Mesh::new(&[Crew; 5], 500);
    set_errors(&mut mesh, 20_000);
    (mesh.nodes.iter_mut()).for_each(|node| node.picture_file = Some(BTreeMap::new()));
    (0..4).for_each(|index| mesh.start_node(index));
    mesh.run_for(12);
    mesh.kill_node(3);
    mesh.run_for(6);
    set_errors(&mut mesh, 0);
    mesh.run_for(20);
    mesh.revoke_in_roster(3);
    for indexes in [0..3, 4..5] {
        let observer = indexes.start;
        indexes.for_each(|index| mesh.start_node(index));
        mesh.run_for(15);
        assert_shows_last_position(&mesh, observer, 0);
    }
}

#[test]
fn node_that_starts_before_a_correction_states_true_ages() {
    for was_time_right in [false, true] {
        let mut mesh = correct_mesh_with_silent_unit(if was_time_right { 0 } else { 20_000 }, 12);
        set_errors(&mut mesh, 20_000);
        mesh.run_for(10);
        mesh.start_node(4);
        mesh.run_for(30);
        set_errors(&mut mesh, 0);
        mesh.run_for(20);
        for observer in [0, 4] {
            assert_shows_last_position(&mesh, observer, 200);
        }
    }
}

/// Unit 3 falls silent under the true time. Node 4 fetches its last update under a time that is
/// ahead, and is its only holder when node 2 returns with an older one.
fn return_older_holder_after_a_correction() -> (Mesh, firemesh_types::UpdateHash) {
    let mut mesh = Mesh::start(5, |nodes| {
        (nodes.iter_mut()).for_each(|node| node.picture_file = Some(BTreeMap::new()));
    });
    mesh.kill_node(4);
    mesh.nodes[2].partition = 1;
    mesh.run_for(10);
    mesh.kill_node(3);
    mesh.run_for(8);
    let last_hash = mesh.nodes[0].entries[&3].hash;
    set_errors(&mut mesh, 60_000);
    mesh.run_for(10);
    mesh.start_node(4);
    mesh.run_for(30);
    (0..2).for_each(|index| mesh.kill_node(index));
    set_errors(&mut mesh, 0);
    mesh.run_for(20);
    mesh.nodes[2].partition = 0;
    mesh.run_for(20);
    (mesh, last_hash)
}

#[test]
fn older_update_does_not_replace_a_head_that_was_fetched_before_a_correction() {
    let (mesh, last_hash) = return_older_holder_after_a_correction();
    assert_eq!(mesh.nodes[4].entries[&3].hash, last_hash);
}

/// The limit of the time "Unsigned offset".
#[test]
#[should_panic(expected = "4 states")]
fn head_that_was_fetched_before_a_correction_keeps_its_true_age() {
    let (mesh, _) = return_older_holder_after_a_correction();
    mesh.assert_age_is_true(4, 3, 500);
}

#[test]
fn node_that_restarts_before_a_correction_states_true_ages() {
    let mut mesh = correct_mesh_with_silent_unit(20_000, 12);
    set_errors(&mut mesh, 20_000);
    mesh.run_for(10);
    mesh.start_node(0);
    mesh.run_for(30);
    set_errors(&mut mesh, 0);
    mesh.run_for(20);
    assert_shows_last_position(&mesh, 0, 200);
}

/// The limit of the time "Unsigned offset". The neighbours send the offset that an insider would.
#[test]
#[should_panic(expected = "4 states")]
fn neighbour_alone_cannot_overstate_the_age_of_a_silent_unit() {
    let mut mesh = correct_mesh_with_silent_unit(0, 12);
    set_errors(&mut mesh, -3000);
    mesh.run_for(20);
    set_errors(&mut mesh, 0);
    (mesh.nodes.iter_mut()).for_each(|node| node.power_cycle_count += 1);
    (0..3).for_each(|index| mesh.start_node(index));
    mesh.run_for(10);
    mesh.start_node(4);
    mesh.run_for(10);
    mesh.assert_age_is_true(4, 3, 200);
}

#[test]
fn node_that_is_off_during_a_correction_states_true_ages() {
    let mut mesh = correct_mesh_with_silent_unit(40_000, 12);
    (0..3).for_each(|index| mesh.kill_node(index));
    mesh.run_for(40);
    mesh.start_node(0);
    mesh.run_for(15);
    mesh.assert_age_is_true(0, 3, 200);
}

/// Node 4 fetches the head of unit 3 under a time that is ahead, and is cut off. The others are
/// corrected, and unit 3 signs for a while before that head's slot. Node 4 is corrected after it.
fn heal_after_a_late_correction(is_restarted: bool) {
    let mut mesh = correct_mesh_with_silent_unit(90_000, 12);
    set_errors(&mut mesh, 90_000);
    mesh.run_for(10);
    mesh.start_node(4);
    mesh.run_for(20);
    mesh.nodes[4].partition = 1;
    if is_restarted {
        mesh.start_node(4);
    }
    (mesh.nodes[..4].iter_mut()).for_each(|node| node.receiver_error_ms = 0);
    mesh.run_for(10);
    mesh.start_node(3);
    mesh.run_for(15);
    mesh.kill_node(3);
    mesh.run_for(50);
    let hash = mesh.nodes[0].entries[&3].hash;
    set_errors(&mut mesh, 0);
    mesh.run_for(20);
    mesh.nodes[4].partition = 0;
    mesh.run_for(30);
    for observer in [0, 4] {
        let is_kept = mesh.nodes[observer].entries[&3].hash == hash;
        assert!(is_kept, "{observer} shows an older position");
        mesh.assert_age_is_true(observer, 3, 500);
    }
}

#[test]
fn head_that_was_fetched_before_its_slot_replaces_no_corrected_update() {
    heal_after_a_late_correction(false);
}

#[test]
fn head_that_was_stored_before_its_slot_replaces_no_corrected_update() {
    heal_after_a_late_correction(true);
}

/// Node 4 starts after the signed slot of the head has come, beside node 2, which is still ahead. The head may then be of the true time.
#[test]
fn head_that_was_fetched_after_its_slot_replaces_no_corrected_update() {
    let mut mesh = correct_mesh_with_silent_unit(40_000, 12);
    for node in mesh.nodes[2..].iter_mut().step_by(2) {
        (node.partition, node.receiver_error_ms) = (1, 40_000);
    }
    mesh.run_for(10);
    mesh.start_node(3);
    mesh.run_for(15);
    mesh.kill_node(3);
    mesh.run_for(20);
    let hash = mesh.nodes[0].entries[&3].hash;
    mesh.start_node(4);
    mesh.run_for(20);
    mesh.kill_node(2);
    set_errors(&mut mesh, 0);
    mesh.run_for(20);
    mesh.nodes[4].partition = 0;
    mesh.run_for(30);
    let is_kept = mesh.nodes[0].entries[&3].hash == hash;
    assert!(is_kept, "0 shows an older position");
}

/// Unit 3 falls silent while all receivers are `error_ms` off `base_error_ms`, to which they then return.
fn return_after_a_unit_fell_silent(base_error_ms: i64, error_ms: i64) -> Mesh {
    let mut mesh = Mesh::new(&[Crew; 5], 500);
    set_errors(&mut mesh, base_error_ms);
    (mesh.nodes.iter_mut()).for_each(|node| node.picture_file = Some(BTreeMap::new()));
    (0..4).for_each(|index| mesh.start_node(index));
    mesh.run_for(12);
    set_errors(&mut mesh, base_error_ms + error_ms);
    mesh.run_for(35);
    mesh.kill_node(3);
    mesh.run_for(10);
    let hash = mesh.nodes[0].entries[&3].hash;
    set_errors(&mut mesh, base_error_ms);
    mesh.check_for(25, |mesh| {
        for observer in 0..3 {
            let is_kept = mesh.nodes[observer].entries[&3].hash == hash;
            assert!(is_kept, "{observer} shows an older position");
            assert!(mesh.get_true_age_ms(observer, 1) < Some(10_000));
        }
    });
    mesh
}

#[test]
fn last_position_from_a_time_that_was_behind_outlasts_the_return() {
    for error_ms in [-300_000, -HOUR_MS] {
        let mut mesh = return_after_a_unit_fell_silent(0, error_ms);
        let hash = mesh.nodes[0].entries[&3].hash;
        for indexes in [4..5, 0..3] {
            indexes.for_each(|index| mesh.start_node(index));
            mesh.run_for(15);
            for observer in [0, 1, 2, 4] {
                assert_eq!(mesh.nodes[observer].entries[&3].hash, hash);
            }
        }
        mesh.start_node(3);
        mesh.run_for(12);
        mesh.assert_live(&[0, 1, 2, 3, 4], 3000);
    }
}

#[test]
fn update_between_two_times_that_were_ahead_yields_to_a_later_one() {
    let mut mesh = return_after_a_unit_fell_silent(300_000, -300_000);
    set_errors(&mut mesh, 0);
    mesh.run_for(20);
    mesh.assert_age_is_true(0, 3, 500);
    mesh.nodes[0].partition = 1;
    mesh.start_node(3);
    mesh.run_for(15);
    mesh.kill_node(3);
    mesh.run_for(10);
    mesh.nodes[0].partition = 0;
    mesh.run_for(10);
    assert_shows_last_position(&mesh, 1, 500);
}

/// The limit of the time "Time that was behind".
#[test]
#[should_panic(expected = "0 states")]
fn last_position_from_a_time_that_was_behind_keeps_its_true_age() {
    return_after_a_unit_fell_silent(0, -300_000).assert_age_is_true(0, 3, 500);
}

/// Node 2 is off meanwhile.
#[test]
fn last_position_from_a_time_that_was_behind_reaches_a_holder_of_an_earlier_one() {
    let mut mesh = Mesh::start(4, |_| {});
    mesh.kill_node(2);
    set_errors(&mut mesh, -300_000);
    mesh.run_for(35);
    mesh.kill_node(3);
    mesh.run_for(10);
    let hash = mesh.nodes[0].entries[&3].hash;
    set_errors(&mut mesh, 0);
    mesh.run_for(15);
    mesh.start_node(2);
    mesh.run_for(30);
    for observer in 0..3 {
        let is_kept = mesh.nodes[observer].entries[&3].hash == hash;
        assert!(is_kept, "{observer} shows an older position");
    }
}

#[test]
fn missed_update_from_a_time_that_was_behind_arrives_after_the_return() {
    for error_ms in [-15_000, -300_000] {
        let mut mesh = Mesh::new(&[Crew; 4], 500);
        (0..3).for_each(|index| mesh.start_node(index));
        mesh.run_for(12);
        set_errors(&mut mesh, error_ms);
        mesh.run_for(10);
        mesh.start_node(3);
        mesh.run_for(22);
        mesh.nodes[0].partition = 1;
        mesh.run_for(10);
        mesh.kill_node(3);
        mesh.run_for(3);
        set_errors(&mut mesh, 0);
        mesh.run_for(10);
        let hash = mesh.nodes[1].entries[&3].hash;
        assert_ne!(mesh.nodes[0].entries[&3].hash, hash);
        mesh.nodes[0].partition = 0;
        mesh.run_for(10);
        let is_shown = mesh.nodes[0].entries[&3].hash == hash;
        assert!(is_shown, "0 shows an older position after {error_ms} ms");
    }
}

/// The error outlasts its step.
#[test]
fn last_position_from_a_time_that_was_behind_outlasts_a_late_return() {
    let mut mesh = Mesh::start(4, |_| {});
    set_errors(&mut mesh, -60_000);
    mesh.run_for(35);
    mesh.kill_node(3);
    mesh.run_for(40);
    let hash = mesh.nodes[0].entries[&3].hash;
    set_errors(&mut mesh, 0);
    mesh.run_for(25);
    let is_kept = mesh.nodes[0].entries[&3].hash == hash;
    assert!(is_kept, "0 shows an older position");
}

/// Its runs then name no used slot, as an owner's do after a thief has named any.
#[test]
fn unit_that_loses_its_disk_around_a_correction_stays_live() {
    for is_corrected_first in [false, true] {
        let mut mesh = Mesh::start(4, |nodes| {
            (nodes.iter_mut()).for_each(|node| node.receiver_error_ms = HOUR_MS);
        });
        set_errors(&mut mesh, 0);
        if !is_corrected_first {
            mesh.kill_node(3);
        }
        mesh.run_for(15);
        mesh.nodes[3].files.clear();
        mesh.start_node(3);
        mesh.run_for(10);
        mesh.check_for(10, |mesh| {
            mesh.assert_live(&[0, 1, 2, 3], 3000);
            mesh.assert_age_is_true(0, 3, 0);
        });
    }
}

#[test]
fn correction_changes_no_entry() {
    let mut mesh = correct_mesh_with_silent_unit(18_000, 12);
    let expected = firemesh_types::PictureEntry {
        age_offset_ms: 18_000,
        ..mesh.nodes[0].entries[&3]
    };
    mesh.run_for(20);
    assert_eq!(mesh.nodes[0].entries[&3], expected);
}

/// The unit is silent in the slots that it has signed, and a recording of them looks new.
#[test]
fn recording_of_a_time_that_was_ahead_is_not_shown_when_its_slots_come() {
    let mut mesh = Mesh::start(4, |nodes| {
        (nodes.iter_mut()).for_each(|node| node.receiver_error_ms = 40_000);
    });
    set_errors(&mut mesh, 0);
    mesh.run_for(25);
    mesh.check_for(25, |mesh| {
        mesh.replay_frames(0, &[1, 2, 3], 40_000);
        (1..4).for_each(|origin| mesh.assert_age_is_true(0, origin, 200));
    });
}
