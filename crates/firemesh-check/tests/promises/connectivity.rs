//! What counts as connected. No node here delivers anything, so every checked pair is late.

use firemesh_check::Promise;
use firemesh_check::record::{JammerArea, JammerPattern, NodeKind, TruthEvent};
use firemesh_types::HopKey;

use crate::fixture::*;

/// The slots from 10 s to 17 s.
const SLOT_COUNT: u64 = 15;

fn count_pairs(node_count: usize, edit: impl FnOnce(&mut Run)) -> u64 {
    let report = Run::new(node_count, 20.0)
        .with(edit)
        .play_with(|_, _, _| None)
        .check();
    assert_eq!(
        report.late_pairs.count,
        report.promises[&Promise::Delivery].checked
    );
    report.late_pairs.count
}

#[test]
fn range_depends_on_both_kinds() {
    use NodeKind::*;
    for (kinds, range_m) in [
        ([Crew, Crew], 1500.0),
        ([Drone, Crew], 6000.0),
        ([Drone, Drone], 15000.0),
        ([Crew, Repeater], 6000.0),
        ([Aircraft, Repeater], 15000.0),
        ([Viewer, Crew], 1500.0),
        ([Viewer, Aircraft], 6000.0),
    ] {
        let origin_count = if kinds[0] == Viewer { 1 } else { 2 };
        for (distance_m, expected) in [(range_m, origin_count * SLOT_COUNT), (range_m + 1.0, 0)] {
            let pair_count = count_pairs(2, |run| {
                [run.header.nodes[0].kind, run.header.nodes[1].kind] = kinds;
                run.set_positions(0.0, [0.0, distance_m]);
            });
            assert_eq!(pair_count, expected, "{kinds:?}, {distance_m} m apart");
        }
    }
}

#[test]
fn a_path_has_any_length_and_only_honest_nodes() {
    let line = [0.0, 1400.0, 2800.0, 4200.0];
    assert_eq!(
        count_pairs(4, |run| run.set_positions(0.0, line)),
        12 * SLOT_COUNT
    );
    let with_late_rogue = count_pairs(4, |run| {
        run.set_positions(0.0, line);
        run.start_rogue(1, "blackhole", 19.9);
    });
    assert_eq!(with_late_rogue, 2 * SLOT_COUNT);
}

#[test]
fn one_path_must_hold_throughout() {
    // Nodes 2 and 3 swap places at 14 s, so that 0 and 1 always have a path, but not the same one.
    let pair_count = count_pairs(4, |run| {
        run.set_positions(0.0, [0.0, 2800.0, 1400.0, 9000.0]);
        run.set_positions(14.0, [0.0, 2800.0, 9000.0, 1400.0]);
    });
    // The six slots from 11 s to 13.5 s include the swap.
    assert_eq!(pair_count, 6 * (SLOT_COUNT - 6));
}

#[test]
fn losses_combine_and_only_more_than_40_percent_breaks_a_link() {
    let count_with = |fading_loss, jammer_losses: &[f64]| {
        count_pairs(2, |run| {
            run.header.fading_loss = fading_loss;
            run.header.jammers = jammer_losses
                .iter()
                .map(|&loss| create_jammer(JammerPattern::Sweep, loss))
                .collect();
        })
    };
    assert_eq!(
        [
            count_with(0.4, &[]),
            count_with(0.0, &[0.4]),
            count_with(0.2, &[0.25])
        ],
        [2 * SLOT_COUNT; 3]
    );
    assert_eq!(
        [
            count_with(0.401, &[]),
            count_with(0.01, &[0.4]),
            count_with(0.0, &[0.2, 0.26])
        ],
        [0; 3]
    );
}

#[test]
fn a_jammer_acts_in_its_area_and_time() {
    let pair_count = count_pairs(3, |run| {
        let mut jammer = create_jammer(JammerPattern::Random, 0.5);
        jammer.area = Some(JammerArea {
            center_m: [250.0, 0.0],
            radius_m: 100.0,
        });
        jammer.end_s = Some(12.0);
        run.header.jammers.push(jammer);
    });
    assert_eq!(pair_count, 2 * 4 + 6 * (SLOT_COUNT - 4));
}

#[test]
fn heavy_loss_still_has_a_latency_figure() {
    let report = Run::new(2, 20.0)
        .with(|run| run.header.fading_loss = 0.5)
        .play()
        .assert_passes();
    assert_eq!(
        (report.latency_ms, report.connected_pair_fraction),
        (None, 0.0)
    );
    assert_eq!(report.latency_all_pairs_ms.unwrap().max, 700);
}

#[test]
fn only_a_burst_of_more_than_500_ms_breaks_a_link() {
    let count_with = |loss| {
        count_pairs(2, |run| {
            run.header.jammers.push(create_jammer(
                JammerPattern::Burst {
                    period_ms: 10_000.0,
                    first_burst_s: 4.2,
                },
                loss,
            ))
        })
    };
    assert_eq!(count_with(0.05), 2 * SLOT_COUNT);
    // The burst from 14.2 s to 14.8 s touches the seven slots from 11.5 s to 14.5 s.
    assert_eq!(count_with(0.06), 2 * (SLOT_COUNT - 7));
}

#[test]
fn a_keyed_jammer_breaks_links_until_the_radios_leave_its_key() {
    let pair_count = count_pairs(2, |run| {
        let [old_key, new_key] = [0, 1].map(|byte| (&HopKey([byte; 32])).into());
        run.header
            .jammers
            .push(create_jammer(JammerPattern::Keyed, 1.0));
        run.truth.push((
            0.0,
            TruthEvent::JammerKeyed {
                jammer_index: 0,
                key: old_key,
            },
        ));
        for (index, time_s, key) in [
            (0, 0.0, old_key),
            (1, 0.0, old_key),
            (0, 12.0, new_key),
            (1, 15.0, new_key),
        ] {
            run.truth.push((
                time_s,
                TruthEvent::RadioKeyed {
                    unit: to_unit(index),
                    key,
                },
            ));
        }
    });
    assert_eq!(pair_count, 2 * 5);
}

#[test]
fn a_pair_that_terrain_blocks_is_connected_only_through_a_third_node() {
    let play_without_node_0 = |others: &[usize]| {
        let mut run = Run::new(3, 20.0);
        let (unit, others) = (to_unit(0), others.iter().copied().map(to_unit).collect());
        run.truth
            .push((0.0, TruthEvent::LinksBlocked { unit, others }));
        run.play_with(|origin, observer, _| (origin != 0 && observer != 0).then_some(LATENCY_S))
    };
    assert_eq!(play_without_node_0(&[1]).check().get_exit_status(), 1);
    let report = play_without_node_0(&[1, 2]).assert_passes();
    assert_eq!(report.on_time_fraction, 1.0 / 3.0);
}

#[test]
fn a_deaf_node_reaches_both_sides_and_does_not_join_them() {
    let count_with_deafness = |span| {
        count_pairs(4, |run| {
            run.set_positions(0.0, [0.0, 1400.0, 2800.0, 4200.0]);
            run.deafen(1, span);
        })
    };
    // Node 1 reaches the three others, and nodes 2 and 3 reach each other.
    assert_eq!(count_with_deafness(0.0..30.0), 5 * SLOT_COUNT);
    // The 8 slots from 11 s to 14.5 s overlap it.
    assert_eq!(
        count_with_deafness(14.0..15.0),
        5 * 8 + 12 * (SLOT_COUNT - 8)
    );
}
