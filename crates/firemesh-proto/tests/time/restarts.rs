//! Ages of stored updates when the time of one boot is not that of the next.

use std::collections::BTreeMap;

use firemesh_log::archive::{TimeMark, split_time_marks};
use firemesh_proto::StateFile;
use firemesh_types::UnitKind::Crew;

use crate::corrections::set_errors;
use crate::mesh::{HOUR_MS, Mesh};

/// One slot, to which a passed-on age offset is rounded up.
const TOLERANCE_MS: i64 = 500;

/// Nodes 0 to 2 have run for 20 s, and unit 3 has been silent for 8 s. Node 4 has not started.
fn start_mesh(error_ms: i64, wall_clock_error_ms: i64) -> Mesh {
    let mut mesh = Mesh::new(&[Crew; 5], 500);
    set_errors(&mut mesh, error_ms);
    for node in &mut mesh.nodes {
        node.picture_file = Some(BTreeMap::new());
        node.wall_clock_error_ms = wall_clock_error_ms;
    }
    (0..4).for_each(|index| mesh.start_node(index));
    mesh.run_for(12);
    mesh.kill_node(3);
    mesh.run_for(8);
    mesh
}

fn stop_nodes(mesh: &mut Mesh, duration_s: i64, is_power_cycle: bool) {
    for index in 0..mesh.nodes.len() {
        mesh.kill_node(index);
        mesh.nodes[index].power_cycle_count += u8::from(is_power_cycle);
    }
    mesh.run_for(duration_s);
}

/// Asserts in each step in which `observer` has GNSS time that it shows `units` with their true ages.
#[track_caller]
fn check_ages(mesh: &mut Mesh, duration_s: i64, observer: usize, units: &[usize]) {
    mesh.check_for(duration_s, |mesh| {
        for unit in units
            .iter()
            .filter(|_| mesh.nodes[observer].time_base.is_some())
        {
            assert!(mesh.nodes[observer].entries.contains_key(unit));
            mesh.assert_age_is_true(observer, *unit, TOLERANCE_MS);
        }
    });
}

/// Starts node 4, which gets `units` from node 0.
#[track_caller]
fn check_later_node(mesh: &mut Mesh, units: &[usize]) {
    mesh.start_node(4);
    mesh.run_for(15);
    check_ages(mesh, 1, 4, units);
    for unit in units {
        let [first, later] = [0, 4].map(|index| mesh.nodes[index].entries[unit].hash);
        assert_eq!(first, later);
    }
}

/// Units 1 and 2 were live when node 0 stopped, so only its history and its picture file have them.
#[test]
fn stored_updates_keep_their_ages_across_a_correction_between_boots() {
    for (error_ms, outage_s) in [(3000, 1), (40_000, 40), (40_000, 5), (HOUR_MS, 20)] {
        for (is_power_cycle, wall_clock_error_ms) in
            [(false, error_ms), (true, 0), (true, -HOUR_MS)]
        {
            let mut mesh = start_mesh(error_ms, wall_clock_error_ms);
            stop_nodes(&mut mesh, outage_s, is_power_cycle);
            set_errors(&mut mesh, 0);
            for _ in 0..2 {
                mesh.start_node(0);
                check_ages(&mut mesh, 20, 0, &[1, 2, 3]);
            }
            check_later_node(&mut mesh, &[1, 2, 3]);
        }
    }
}

#[test]
fn entry_without_a_stored_bundle_keeps_its_age() {
    let mut mesh = start_mesh(40_000, 0);
    stop_nodes(&mut mesh, 40, false);
    (mesh.nodes[0].files).retain(|file, _| !matches!(file, StateFile::History(_)));
    set_errors(&mut mesh, 0);
    for _ in 0..2 {
        mesh.start_node(0);
        check_ages(&mut mesh, 20, 0, &[1, 2, 3]);
    }
}

#[test]
fn node_that_was_off_lowers_no_age_at_the_nodes_that_saw_the_correction() {
    for gnss_delay_s in [0, 20] {
        let mut mesh = start_mesh(40_000, 40_000);
        mesh.kill_node(0);
        set_errors(&mut mesh, 0);
        mesh.run_for(60);
        mesh.nodes[0].has_gnss = false;
        mesh.start_node(0);
        check_ages(&mut mesh, gnss_delay_s, 1, &[3]);
        mesh.nodes[0].has_gnss = true;
        check_ages(&mut mesh, 20, 1, &[3]);
        check_ages(&mut mesh, 1, 0, &[1, 2, 3]);
    }
}

#[test]
fn stored_head_does_not_replace_a_corrected_update() {
    let mut mesh = start_mesh(60_000, 0);
    mesh.kill_node(0);
    set_errors(&mut mesh, 0);
    mesh.run_for(20);
    mesh.kill_node(2);
    mesh.run_for(60);
    let hash = mesh.nodes[1].entries[&2].hash;
    mesh.start_node(0);
    check_ages(&mut mesh, 25, 1, &[2]);
    for observer in [0, 1] {
        assert_eq!(mesh.nodes[observer].entries[&2].hash, hash);
    }
}

#[test]
fn stored_updates_move_with_a_correction_after_the_boot() {
    // The last wall clock stops during the outage.
    for (is_power_cycle, wall_clock_error_ms) in [(false, 0), (true, 0), (true, -HOUR_MS)] {
        let mut mesh = start_mesh(20_000, 0);
        for _ in 0..2 {
            stop_nodes(&mut mesh, 5, is_power_cycle);
            mesh.nodes[0].wall_clock_error_ms += wall_clock_error_ms;
            mesh.start_node(0);
            check_ages(&mut mesh, 30, 0, &[1, 2, 3]);
        }
        set_errors(&mut mesh, 0);
        mesh.start_node(4);
        mesh.run_for(30);
        for observer in [0, 4] {
            check_ages(&mut mesh, 1, observer, &[1, 2, 3]);
        }
    }
}

#[test]
fn fetched_head_moves_with_a_correction_between_boots() {
    let mut mesh = start_mesh(40_000, 0);
    mesh.start_node(4);
    mesh.run_for(20);
    stop_nodes(&mut mesh, 60, false);
    set_errors(&mut mesh, 0);
    mesh.start_node(4);
    check_ages(&mut mesh, 20, 4, &[3]);
}

#[test]
fn boot_under_a_wrong_time_leaves_the_stored_ages_true() {
    for error_ms in [-HOUR_MS, -3000, 20_000] {
        for (is_power_cycle, is_restarted) in [(false, false), (true, false), (false, true)] {
            let mut mesh = start_mesh(0, 0);
            stop_nodes(&mut mesh, 10, is_power_cycle);
            set_errors(&mut mesh, error_ms);
            mesh.start_node(0);
            mesh.run_for(20);
            set_errors(&mut mesh, 0);
            if is_restarted {
                mesh.start_node(0);
            }
            mesh.run_for(15);
            check_ages(&mut mesh, 10, 0, &[1, 2, 3]);
            check_later_node(&mut mesh, &[1, 2, 3]);
        }
    }
}

#[test]
fn wall_clock_that_is_set_changes_no_age() {
    for (error_ms, is_power_cycle) in [(-HOUR_MS, false), (HOUR_MS, false), (HOUR_MS, true)] {
        let mut mesh = start_mesh(0, error_ms);
        stop_nodes(&mut mesh, 10, is_power_cycle);
        mesh.nodes[0].wall_clock_error_ms = 0;
        mesh.start_node(0);
        check_ages(&mut mesh, 20, 0, &[1, 2, 3]);
    }
    let mut mesh = start_mesh(0, -HOUR_MS);
    mesh.nodes[0].wall_clock_error_ms = 0;
    mesh.run_for(10);
    stop_nodes(&mut mesh, 10, true);
    mesh.start_node(0);
    check_ages(&mut mesh, 20, 0, &[1, 2, 3]);
}

/// The wall clock of node 0 is set forward during a power cycle, which looks like a corrected receiver.
fn set_wall_clock_during_power_cycle(has_neighbours: bool) {
    let mut mesh = start_mesh(0, -HOUR_MS);
    (0..if has_neighbours { 1 } else { 3 }).for_each(|index| mesh.kill_node(index));
    mesh.run_for(10);
    (
        mesh.nodes[0].power_cycle_count,
        mesh.nodes[0].wall_clock_error_ms,
    ) = (1, 0);
    mesh.start_node(0);
    check_ages(&mut mesh, 15, 1, &[3]);
    check_ages(&mut mesh, 5, 0, &[3]);
}

#[test]
fn neighbours_correct_the_ages_after_a_wall_clock_was_set_during_a_power_cycle() {
    set_wall_clock_during_power_cycle(true);
}

/// The limit of the time "Power cycle".
#[test]
#[should_panic(expected = "0 states")]
fn wall_clock_that_is_set_during_a_power_cycle_changes_no_age() {
    set_wall_clock_during_power_cycle(false);
}

/// The limit of the time "Power cycle".
#[test]
#[should_panic(expected = "0 states")]
fn node_without_a_clock_battery_states_true_ages_after_a_correction() {
    let mut mesh = start_mesh(40_000, 0);
    stop_nodes(&mut mesh, 60, true);
    set_errors(&mut mesh, 0);
    mesh.nodes[0].wall_clock_error_ms = -60_000;
    mesh.start_node(0);
    check_ages(&mut mesh, 20, 0, &[3]);
}

fn list_marks(mesh: &Mesh) -> Vec<Vec<TimeMark>> {
    let segments =
        (mesh.nodes[0].files.iter()).filter(|(file, _)| matches!(file, StateFile::History(_)));
    Vec::from_iter(segments.map(|(_, bytes)| split_time_marks(bytes).1))
}

#[test]
fn segments_are_marked_at_a_step_back_and_a_return_undoes_the_marks() {
    for is_restarted in [false, true] {
        let mut mesh = start_mesh(0, 0);
        let mut step_to = |error_ms| {
            set_errors(&mut mesh, error_ms);
            (0..3)
                .filter(|_| is_restarted)
                .for_each(|index| mesh.start_node(index));
            mesh.run_for(20);
            list_marks(&mesh)
        };
        let marks = step_to(-4000);
        let [TimeMark::Abandoned(slot)] = marks[0][..] else {
            panic!("the first segment has no mark: {marks:?}");
        };
        assert_eq!(marks.last(), Some(&Vec::new()));
        assert!(step_to(0).contains(&vec![TimeMark::Undone(slot)]));
    }
}

#[test]
fn return_after_two_steps_back_undoes_the_marks_of_the_first() {
    let mut mesh = start_mesh(0, 0);
    let mut step_to = |error_ms| {
        set_errors(&mut mesh, error_ms);
        mesh.run_for(20);
        list_marks(&mesh)
    };
    let marks = step_to(-4000);
    let [TimeMark::Abandoned(slot)] = marks[0][..] else {
        panic!("the first segment has no mark: {marks:?}");
    };
    step_to(-8000);
    let is_undone = step_to(0).contains(&vec![TimeMark::Undone(slot)]);
    assert!(is_undone, "true history stays marked");
}

#[test]
fn marked_segment_supplies_no_head() {
    let mut mesh = start_mesh(18_000, 0);
    set_errors(&mut mesh, 0);
    mesh.run_for(12);
    mesh.kill_node(2);
    mesh.run_for(30);
    let hash = mesh.nodes[0].entries[&2].hash;
    stop_nodes(&mut mesh, 5, true);
    mesh.start_node(0);
    check_ages(&mut mesh, 20, 0, &[1, 2, 3]);
    assert_eq!(mesh.nodes[0].entries[&2].hash, hash);
}

#[test]
fn time_is_stored_with_its_first_updates() {
    for has_run_before in [false, true] {
        let mut mesh = Mesh::new(&[Crew; 5], 500);
        if has_run_before {
            mesh = start_mesh(0, 0);
            stop_nodes(&mut mesh, 5, false);
        }
        mesh.nodes[0].picture_file.get_or_insert_default();
        set_errors(&mut mesh, 20_000);
        (mesh.nodes.iter_mut()).for_each(|node| node.wall_clock_error_ms = 20_000);
        (0..3).for_each(|index| mesh.start_node(index));
        mesh.run_for(5);
        mesh.assert_live(&[0, 1], 3000);
        stop_nodes(&mut mesh, 30, false);
        set_errors(&mut mesh, 0);
        mesh.start_node(0);
        check_ages(&mut mesh, 20, 0, &[1, 2]);
        if has_run_before {
            check_later_node(&mut mesh, &[3]);
        }
    }
}

#[test]
fn power_cycles_around_a_time_that_was_ahead_leave_the_stored_ages_true() {
    for errors_ms in [&[18_000][..], &[18_000, 18_000]] {
        for is_corrected_in_boot in [false, true] {
            let mut mesh = start_mesh(0, 0);
            for &error_ms in errors_ms {
                stop_nodes(&mut mesh, 10, true);
                set_errors(&mut mesh, error_ms);
                mesh.start_node(0);
                mesh.run_for(15);
            }
            set_errors(&mut mesh, 0);
            if !is_corrected_in_boot {
                stop_nodes(&mut mesh, 10, true);
                mesh.start_node(0);
            }
            mesh.run_for(15);
            check_ages(&mut mesh, 1, 0, &[1, 2, 3]);
            check_later_node(&mut mesh, &[1, 2, 3]);
        }
    }
}

/// Node 2 holds an update of unit 3 from before the first start of the nodes that boot behind.
#[test]
fn last_position_outlasts_a_boot_that_was_behind_and_a_power_cycle() {
    for holder_count in [1, 2] {
        let mut mesh = Mesh::new(&[Crew; 4], 500);
        (mesh.nodes.iter_mut()).for_each(|node| node.picture_file = Some(BTreeMap::new()));
        (2..4).for_each(|index| mesh.start_node(index));
        mesh.run_for(12);
        mesh.kill_node(2);
        mesh.run_for(8);
        (0..holder_count).for_each(|index| mesh.start_node(index));
        mesh.run_for(12);
        mesh.kill_node(3);
        mesh.run_for(12);
        let hash = mesh.nodes[0].entries[&3].hash;
        for error_ms in [-300_000, 0] {
            stop_nodes(&mut mesh, 5, true);
            set_errors(&mut mesh, error_ms);
            (0..holder_count).for_each(|index| mesh.start_node(index));
            mesh.run_for(25);
        }
        mesh.start_node(2);
        mesh.run_for(25);
        for observer in [0, 2] {
            assert_eq!(mesh.nodes[observer].entries[&3].hash, hash);
        }
        if holder_count == 1 {
            check_ages(&mut mesh, 1, 0, &[3]);
        }
    }
}

/// Unit 2 falls silent under the corrected time, 40 s before the signed slot of the head that node 0 stores.
fn check_corrected_update_stays(is_power_cycle: bool, wall_clock_error_ms: i64) {
    let mut mesh = start_mesh(80_000, wall_clock_error_ms);
    mesh.kill_node(0);
    mesh.nodes[0].power_cycle_count += u8::from(is_power_cycle);
    set_errors(&mut mesh, 0);
    mesh.run_for(40);
    mesh.kill_node(2);
    mesh.run_for(10);
    let hash = mesh.nodes[1].entries[&2].hash;
    mesh.start_node(0);
    mesh.run_for(70);
    for observer in [1, 0] {
        assert_eq!(mesh.nodes[observer].entries[&2].hash, hash);
    }
}

#[test]
fn stored_head_does_not_replace_a_corrected_update_after_a_power_cycle() {
    check_corrected_update_stays(true, 0);
}

#[test]
fn stored_head_does_not_replace_a_corrected_update_while_the_wall_clock_is_ahead() {
    for is_power_cycle in [false, true] {
        check_corrected_update_stays(is_power_cycle, 80_000);
    }
}

#[test]
fn last_position_outlasts_a_wall_clock_that_is_set_during_a_power_cycle() {
    let mut mesh = Mesh::new(&[Crew; 3], 500);
    (mesh.nodes.iter_mut()).for_each(|node| node.picture_file = Some(BTreeMap::new()));
    mesh.nodes[0].wall_clock_error_ms = -HOUR_MS;
    (1..3).for_each(|index| mesh.start_node(index));
    mesh.run_for(12);
    mesh.kill_node(1);
    mesh.run_for(8);
    mesh.start_node(0);
    mesh.run_for(12);
    mesh.kill_node(2);
    mesh.run_for(12);
    let hash = mesh.nodes[0].entries[&2].hash;
    stop_nodes(&mut mesh, 5, true);
    mesh.nodes[0].wall_clock_error_ms = 0;
    (0..2).for_each(|index| mesh.start_node(index));
    mesh.run_for(25);
    let is_kept = mesh.nodes[0].entries[&2].hash == hash;
    assert!(is_kept, "an older position has replaced the last one");
}

/// Node 4 fetches the head of unit 3 under a time that is ahead, and misses its later updates.
#[test]
fn fetched_head_does_not_replace_a_corrected_update() {
    let mut mesh = start_mesh(120_000, 0);
    mesh.start_node(4);
    mesh.run_for(20);
    mesh.kill_node(4);
    set_errors(&mut mesh, 0);
    mesh.run_for(20);
    mesh.start_node(3);
    mesh.run_for(20);
    mesh.kill_node(3);
    mesh.run_for(10);
    let hash = mesh.nodes[1].entries[&3].hash;
    mesh.start_node(4);
    mesh.run_for(80);
    assert_eq!(mesh.nodes[1].entries[&3].hash, hash);
}

#[test]
fn stored_head_reaches_a_listener_while_the_wall_clock_is_ahead() {
    let mut mesh = start_mesh(40_000, 40_000);
    stop_nodes(&mut mesh, 60, true);
    set_errors(&mut mesh, 0);
    (mesh.nodes[4].has_gnss, mesh.nodes[4].wall_clock_error_ms) = (false, 0);
    mesh.start_node(0);
    mesh.start_node(4);
    mesh.run_for(30);
    assert!(mesh.nodes[0].entries.contains_key(&3));
    let has_entry = mesh.nodes[4].entries.contains_key(&3);
    assert!(has_entry, "the listener has no entry");
}

/// All receivers step back by 60 s, and have returned at the first of `power_cycle_count` starts.
fn end_step_back_during_a_power_cycle(power_cycle_count: usize) -> Mesh {
    let mut mesh = start_mesh(0, 0);
    let hash = mesh.nodes[0].entries[&3].hash;
    set_errors(&mut mesh, -60_000);
    mesh.run_for(20);
    set_errors(&mut mesh, 0);
    for _ in 0..power_cycle_count {
        stop_nodes(&mut mesh, 10, true);
        (0..3).for_each(|index| mesh.start_node(index));
        mesh.run_for(20);
        assert_eq!(mesh.nodes[0].entries[&3].hash, hash);
    }
    mesh
}

/// The limit of the time "Power cycle".
#[test]
#[should_panic(expected = "0 states")]
fn step_back_that_ends_during_a_power_cycle_changes_no_age() {
    end_step_back_during_a_power_cycle(1).assert_age_is_true(0, 3, TOLERANCE_MS);
}

#[test]
fn further_power_cycles_add_nothing_to_the_shift_of_a_step_back() {
    let mesh = end_step_back_during_a_power_cycle(4);
    mesh.assert_age_is_true(0, 3, 60_000 + TOLERANCE_MS);
}

#[test]
fn recording_of_a_time_that_was_ahead_is_not_shown_after_a_restart() {
    for is_corrected_between_boots in [false, true] {
        let mut mesh = Mesh::start(2, |nodes| {
            (nodes.iter_mut()).for_each(|node| node.receiver_error_ms = 60_000);
            nodes[0].picture_file = Some(BTreeMap::new());
        });
        mesh.start_node(0);
        mesh.run_for(10);
        set_errors(&mut mesh, 0);
        if is_corrected_between_boots {
            mesh.start_node(0);
        }
        mesh.run_for(20);
        mesh.kill_node(1);
        mesh.run_for(8);
        mesh.start_node(0);
        mesh.run_for(8);
        let age_ms = mesh.get_true_age_ms(0, 1).unwrap() - mesh.now_ms;
        mesh.check_for(25, |mesh| {
            mesh.replay_frames(0, &[1], 60_000);
            assert_eq!(
                mesh.get_true_age_ms(0, 1),
                Some(age_ms + mesh.now_ms),
                "a replay is shown"
            );
        });
    }
}

#[test]
fn lone_node_that_knows_of_its_lost_counter_signs_no_slot_twice() {
    let mut mesh = Mesh::start(1, |_| {});
    mesh.run_for(50);
    mesh.nodes[0].files.clear();
    mesh.nodes[0].receiver_error_ms = -55_000;
    mesh.start_node(0);
    mesh.report_lost_counter(0);
    mesh.run_for(63);
    assert_eq!(mesh.nodes[0].repeated_slot_count, 0);
    mesh.assert_live(&[0], 2000);
}

#[test]
fn nodes_that_have_lost_their_counters_witness_each_other() {
    for lost_count in [1, 2] {
        let mut mesh = Mesh::start(2, |_| {});
        for index in 0..lost_count {
            mesh.nodes[index].files.clear();
            mesh.start_node(index);
            mesh.report_lost_counter(index);
        }
        mesh.run_for(6);
        mesh.assert_live(&[0, 1], 3000);
    }
}
