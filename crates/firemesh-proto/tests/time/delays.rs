//! Position sources whose epochs arrive late, or are off by about a second.

use firemesh_types::UnitKind;

use crate::mesh::{HOUR_MS, Mesh};

#[test]
fn late_source_takes_the_time_of_its_peers() {
    for kind in [UnitKind::Crew, UnitKind::Drone] {
        for (unit_count, slot_ms, delay_ms) in
            [(5, 500, 850), (3, 500, 1300), (2, 500, 850), (3, 100, 300)]
        {
            let mut mesh = Mesh::new(&vec![kind; unit_count], slot_ms);
            mesh.nodes[0].receiver_delay_ms = delay_ms;
            mesh.start_nodes();
            let units = Vec::from_iter(0..unit_count);
            mesh.check_for(20, |mesh| {
                mesh.assert_live(&units, 3000 + delay_ms);
                for &unit in &units {
                    mesh.assert_age_is_true(unit, 0, 50);
                    mesh.assert_age_is_true(0, unit, 50);
                    assert!(!mesh.get_status(unit).has_time_conflict);
                }
            });
        }
    }
}

#[test]
fn late_source_lowers_no_age_after_a_restart() {
    let mut mesh = Mesh::start(4, |nodes| nodes[0].receiver_delay_ms = 450);
    mesh.start_node(0);
    mesh.check_for(8, |mesh| {
        if mesh.nodes[0].time_base.is_some() {
            mesh.assert_age_is_true(0, 1, 200);
        }
    });
}

#[test]
fn late_source_lowers_no_age_at_a_first_start() {
    for kind in [UnitKind::Crew, UnitKind::Drone] {
        for (unit_count, delay_ms) in [(2, 450), (3, 850), (4, 1300), (8, 450)] {
            let mut mesh = Mesh::new(&vec![kind; unit_count], 500);
            mesh.nodes[0].receiver_delay_ms = delay_ms;
            (1..unit_count).for_each(|index| mesh.start_node(index));
            mesh.run_for(10);
            mesh.start_node(0);
            mesh.check_for(8, |mesh| {
                if mesh.nodes[0].time_base.is_some() {
                    (1..unit_count).for_each(|unit| mesh.assert_age_is_true(0, unit, 200));
                }
            });
            mesh.assert_live(&Vec::from_iter(0..unit_count), 3000 + delay_ms);
        }
    }
}

#[test]
fn late_majority_accepts_a_prompt_peer() {
    for delay_ms in [400, 850, 1200] {
        let mut mesh = Mesh::start(5, |nodes| {
            (nodes[1..].iter_mut()).for_each(|node| node.receiver_delay_ms = delay_ms);
        });
        mesh.run_for(10);
        mesh.check_for(20, |mesh| mesh.assert_live(&[0, 1, 2, 3, 4], 4000));
    }
}

#[test]
fn peer_that_is_ahead_moves_nobody() {
    for kind in [UnitKind::Crew, UnitKind::Drone] {
        for unit_count in [3, 5] {
            let mut mesh = Mesh::new(&vec![kind; unit_count], 500);
            mesh.nodes[0].receiver_error_ms = 1200;
            mesh.start_nodes();
            let units = Vec::from_iter(1..unit_count);
            mesh.check_for(20, |mesh| {
                mesh.assert_live(&units, 3000);
                assert!(units.iter().all(|unit| mesh.get_clock_error_ms(*unit) == 0));
            });
        }
    }
}

#[test]
fn growing_delay_lowers_no_age() {
    let mut mesh = Mesh::start(3, |_| {});
    mesh.run_for(1);
    mesh.check_for(60, |mesh| {
        // At 200 ms after an epoch, a longer delay neither repeats nor skips one.
        if mesh.now_ms % 1100 == 200 {
            mesh.nodes[0].receiver_delay_ms += 100;
        }
        mesh.assert_age_is_true(0, 1, 50);
        assert!(mesh.get_true_age_ms(0, 1).unwrap() < 3000);
    });
    assert!(mesh.nodes[0].receiver_delay_ms > 3000);
    assert!(mesh.get_status(0).has_time_conflict);
}

#[test]
fn one_early_epoch_costs_only_its_fix() {
    let mut mesh = Mesh::start(3, |_| {});
    mesh.nodes[0].receiver_error_ms = 1200;
    mesh.run_for(1);
    mesh.nodes[0].receiver_error_ms = 0;
    mesh.check_for(20, |mesh| {
        assert_eq!(mesh.get_clock_error_ms(0), 0);
        assert!(mesh.get_true_age_ms(1, 0).unwrap() < 3500);
    });
}

#[test]
fn leap_second_keeps_every_unit_live() {
    let mut mesh = Mesh::new(&[UnitKind::Crew; 4], 500);
    for index in 0..4 {
        mesh.start_node(index);
        mesh.run_for(4);
    }
    (mesh.nodes.iter_mut()).for_each(|node| node.receiver_error_ms = -1000);
    mesh.check_for(25, |mesh| mesh.assert_live(&[0, 1, 2, 3], 3500));
    assert!((0..4).all(|index| mesh.get_clock_error_ms(index) == -1000));
}

#[test]
fn restart_without_a_counter_signs_no_slot_of_a_corrected_delay_again() {
    let mut mesh = Mesh::start(4, |nodes| {
        (nodes[0].receiver_delay_ms, nodes[0].wall_clock_error_ms) = (1400, HOUR_MS);
    });
    for _ in 0..4 {
        mesh.check_for(1, |mesh| assert!(mesh.get_clock_error_ms(0).abs() < 50));
        let last_slot = mesh.nodes[0].entries[&0].sequence;
        mesh.kill_node(0);
        mesh.nodes[0].files.clear();
        mesh.start_node(0);
        mesh.check_for(10, |mesh| {
            assert!((mesh.nodes[0].entries.get(&0)).is_none_or(|entry| entry.sequence > last_slot));
        });
    }
}

#[test]
fn frames_that_wait_for_the_air_are_no_time_conflict() {
    let mut mesh = Mesh::start(3, |_| {});
    mesh.nodes[0].partition = 1;
    mesh.check_for(20, |mesh| {
        mesh.replay_frames(0, &[1, 2], 4000);
        assert!(!mesh.get_status(0).has_time_conflict);
    });
}

#[test]
fn late_source_that_has_set_the_wall_clock_hears_its_only_peer() {
    for delay_ms in [600, 900, 1200] {
        let mut mesh = Mesh::start(2, |nodes| {
            (nodes[0].receiver_delay_ms, nodes[0].wall_clock_error_ms) = (delay_ms, -delay_ms);
        });
        mesh.check_for(20, |mesh| {
            mesh.assert_live(&[0, 1], 3000 + delay_ms);
            mesh.assert_age_is_true(0, 1, 50);
        });
    }
}

/// The limit of the time "Shared delay".
#[test]
#[should_panic(expected = "the node follows its neighbour")]
fn one_neighbour_does_not_outvote_the_receiver_and_the_wall_clock() {
    let mut mesh = Mesh::start(2, |nodes| nodes[0].receiver_error_ms = 1300);
    mesh.check_for(10, |mesh| {
        let error_ms = mesh.get_clock_error_ms(1);
        assert_eq!(error_ms, 0, "the node follows its neighbour");
    });
}

#[test]
fn followers_do_not_keep_the_error_of_a_unit_that_has_left() {
    let mut mesh = Mesh::new(&[UnitKind::Crew; 5], 500);
    mesh.nodes[0].receiver_error_ms = 1300;
    mesh.start_node(0);
    for index in 1..4 {
        mesh.nodes[index].wall_clock_error_ms = HOUR_MS;
        (mesh.nodes[0].partition, mesh.nodes[index].partition) = (index as u8, index as u8);
        mesh.start_node(index);
        mesh.run_for(12);
        assert!(mesh.get_clock_error_ms(index) > 1000);
    }
    mesh.kill_node(0);
    (mesh.nodes.iter_mut()).for_each(|node| node.partition = 0);
    mesh.run_for(10);
    mesh.start_node(4);
    mesh.run_for(15);
    assert!((1..5).all(|index| mesh.get_clock_error_ms(index) == 0));
}

#[test]
fn node_with_a_silent_receiver_does_not_keep_its_first_neighbours_lead() {
    let mut mesh = Mesh::new(&[UnitKind::Crew; 5], 500);
    mesh.start_node(0);
    mesh.run_for(6);
    (mesh.nodes[0].has_gnss, mesh.nodes[1].receiver_error_ms) = (false, 1200);
    mesh.start_node(1);
    mesh.run_for(8);
    assert!(mesh.get_clock_error_ms(0) > 1000);
    mesh.kill_node(1);
    (2..5).for_each(|index| mesh.start_node(index));
    mesh.run_for(15);
    assert_eq!(mesh.get_clock_error_ms(0), 0);
}

#[test]
fn first_fix_of_a_2_s_receiver_lasts_until_its_second() {
    let mut mesh = Mesh::start(3, |nodes| nodes[0].has_gnss = false);
    let mut has_had_fix = false;
    for second in 0..8 {
        mesh.nodes[0].has_gnss = second % 2 == 0;
        mesh.check_for(1, |mesh| {
            let entry = mesh.nodes[0].entries.get(&0);
            let has_fix = entry.is_some_and(|entry| entry.report.has_fix);
            assert!(has_fix || !has_had_fix, "no fix at {} ms", mesh.now_ms);
            has_had_fix |= has_fix;
        });
    }
    assert!(has_had_fix);
}

/// They see what two prompt ones see of a unit that is ahead.
#[test]
fn two_adjacent_late_sources_lower_no_age() {
    // With one of the delays, the order of the first frames can happen to correct node 1.
    for delay_ms in [900, 700, 1100] {
        let mut mesh = Mesh::new(&[UnitKind::Crew; 5], 500);
        mesh.is_chain = true;
        (mesh.nodes[..2].iter_mut()).for_each(|node| node.receiver_delay_ms = delay_ms);
        mesh.start_nodes();
        mesh.run_for(20);
        mesh.assert_age_is_true(2, 3, 50);
        mesh.assert_age_is_true(1, 3, 200);
    }
}

/// After a pause of 40 s, the node reads the frames of its first seconds from its socket's buffer.
#[test]
fn buffered_frames_do_not_set_back_a_listener_that_was_paused() {
    let mut mesh = Mesh::start(6, |nodes| {
        (nodes[0].has_gnss, nodes[0].wall_clock_error_ms) = (false, -40_000);
    });
    mesh.kill_node(5);
    mesh.run_for(10);
    let entry = mesh.nodes[0].entries[&5];
    mesh.nodes[0].partition = 1;
    mesh.run_for(40);
    for delay_ms in (36_000..=40_000).rev().step_by(10) {
        mesh.replay_frames(0, &[1, 2, 3, 4], delay_ms);
    }
    mesh.nodes[0].partition = 0;
    mesh.check_for(3, |mesh| assert_eq!(mesh.nodes[0].entries[&5], entry));
    mesh.check_for(10, |mesh| assert!(mesh.get_true_age_ms(0, 1) < Some(3000)));
}

#[test]
fn frames_that_wait_for_the_air_undo_no_lasting_correction() {
    let mut mesh = Mesh::start(4, |nodes| nodes[0].receiver_delay_ms = 450);
    mesh.run_for(50);
    mesh.nodes[0].partition = 1;
    mesh.check_for(10, |mesh| {
        mesh.replay_frames(0, &[1, 2, 3], 600);
        assert!(mesh.get_clock_error_ms(0).abs() < 50);
    });
}
