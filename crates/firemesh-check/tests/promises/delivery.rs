use firemesh_check::record::{DiskMode, FarPairs, NodeKind, TruthEvent};
use firemesh_check::report::INFINITE_MS;
use firemesh_check::{Clause, Promise};
use firemesh_types::FeedEvent;

use crate::fixture::*;

#[test]
fn a_clean_run_has_the_hand_computed_figures() {
    let report = Run::new(3, 20.0).play().assert_passes();
    // Six ordered pairs, and the 15 slots from 10 s to 17 s.
    assert_eq!(report.promises[&Promise::Delivery].checked, 90);
    let latency = report.latency_ms.unwrap();
    assert_eq!((latency.p50, latency.max), (700, 700));
    assert_eq!(
        (report.latency_all_pairs_ms, report.latency_near_ms),
        (Some(latency), Some(latency))
    );
    assert_eq!(report.latency_near_drones_ms, None);
    assert_eq!(
        (
            report.connected_pair_fraction,
            report.exact_delivery_fraction
        ),
        (1.0, 1.0)
    );
    assert_eq!(
        (
            report.detection_ms_max,
            report.heal.convergence_ms_max,
            report.heal.stale_updates_sent
        ),
        (None, None, None)
    );
}

#[test]
fn the_deadline_is_three_seconds() {
    let delay_pair = |latency_s| {
        Run::new(3, 20.0).play_with(|origin, observer, _| {
            Some(if (origin, observer) == (2, 0) {
                latency_s
            } else {
                LATENCY_S
            })
        })
    };
    delay_pair(3.0).assert_passes();
    let report = delay_pair(3.001).assert_violations(&[(Clause::LateUpdate, 15)]);
    let example = &report.promises[&Promise::Delivery].examples[0];
    assert_eq!(
        (
            example.origin,
            example.observer,
            example.sequence,
            example.time_s
        ),
        (Some(2), 0, Some(to_slot(10.0)), 10.0)
    );
    assert_eq!(example.cause, "shown 3001 ms after its fix, 200 m away");
    assert_eq!(
        report.latency_ms.unwrap().max,
        INFINITE_MS,
        "the last update is not shown before the end"
    );
    assert_eq!(
        (
            report.late_pairs.top_origins[0].id,
            report.late_pairs.top_observers[0].id
        ),
        (2, 0)
    );
    assert_eq!(
        (
            report.late_pairs.count,
            report.timeline[0].time_s,
            report.timeline[0].late_pairs
        ),
        (15, 10, 2)
    );
    assert_eq!(
        (
            report.late_pairs.local_count,
            report.timeline[0].local_late_pairs
        ),
        (15, 2)
    );
}

#[test]
fn a_later_update_meets_the_deadline_and_is_not_an_exact_delivery() {
    let report = Run::new(2, 20.5)
        .play_with(|_, _, time_s| (time_s % 1.0 == 0.5).then_some(LATENCY_S))
        .assert_passes();
    assert_eq!(
        (
            report.exact_delivery_fraction,
            report.latency_ms.unwrap().max
        ),
        (0.5, 1200)
    );
    let reordered = Run::new(2, 20.5)
        .play_with(|_, _, time_s| Some(if time_s % 1.0 == 0.5 { LATENCY_S } else { 2.0 }))
        .assert_passes();
    assert_eq!(
        (
            reordered.exact_delivery_fraction,
            reordered.latency_ms.unwrap().max
        ),
        (1.0, 1200)
    );
}

#[test]
fn updates_of_the_warm_up_have_no_deadline() {
    let lose_until =
        |end_s| Run::new(2, 20.0).play_with(|_, _, time_s| (time_s >= end_s).then_some(LATENCY_S));
    lose_until(12.0).assert_passes();
    lose_until(12.5).assert_violations(&[(Clause::LateUpdate, 2)]);
}

#[test]
fn an_update_that_was_not_made_counts_only_if_the_origin_had_a_fix() {
    let mut run = Run::new(3, 20.0).play();
    for feed in &mut run.feeds {
        feed.retain(|(_, event)| {
            *event != create_shown_event(0, 12.0)
                && *event != create_made_event(create_update(create_key(0, 0), 12.0))
        });
    }
    let report = run.assert_violations(&[(Clause::MissingUpdate, 2)]);
    assert_eq!(report.latency_ms.unwrap().max, INFINITE_MS);
    run.truth.retain(|(time_s, event)| !matches!(event, TruthEvent::GnssEpoch { unit, .. } if (*time_s, *unit) == (12.0, to_unit(0))));
    assert_eq!(run.assert_passes().promises[&Promise::Delivery].checked, 88);
}

#[test]
fn a_restart_or_pause_is_excused_for_three_seconds() {
    let restarted = Run::new(2, 30.0).with(|run| run.restart(1, 12.0..15.0, DiskMode::Intact));
    let paused = Run::new(2, 30.0).with(|run| {
        run.truth
            .push((12.0, TruthEvent::Paused { unit: to_unit(1) }));
        run.truth
            .push((15.0, TruthEvent::Resumed { unit: to_unit(1) }));
    });
    for run in [restarted, paused] {
        let lose_until = |end_s| {
            run.clone()
                .play_with(|_, _, time_s| (time_s >= end_s).then_some(LATENCY_S))
        };
        lose_until(20.0).assert_passes();
        lose_until(20.5).assert_violations(&[(Clause::LateUpdate, 2)]);
    }
}

#[test]
fn a_shown_unit_must_be_listed() {
    let mut run = Run::new(2, 5.0).play();
    run.feeds[1].retain(
        |(_, event)| !matches!(event, FeedEvent::Enrolled(profile) if profile.unit == to_unit(0)),
    );
    run.assert_violations(&[(Clause::UnlistedUnit, 9)]);
}

/// Node 0 dies at 15 s. Its last update reaches node 1 at 15.2 s, and never node 2.
fn create_silent_unit(mut run: Run) -> Run {
    run.kill(0, 15.0);
    run.play_with(|origin, observer, time_s| {
        ((origin, observer, time_s) != (0, 2, 14.5)).then_some(LATENCY_S)
    })
}

#[test]
fn a_silent_unit_s_last_update_must_spread_within_ten_seconds() {
    let run = create_silent_unit(Run::new(3, 45.0));
    let expected = [(Clause::SilentUnitNotShown, 1)];
    run.assert_violations(&expected);
    let show_at = |time_s| run.with(|run| run.publish(2, time_s, create_shown_event(0, 14.5)));
    show_at(25.2).assert_passes();
    show_at(25.3).assert_violations(&expected);
    show_at(40.0)
        .with(|run| run.partition(&[0, 0, 1], 16.0..30.0))
        .assert_passes();
    show_at(40.1)
        .with(|run| run.partition(&[0, 0, 1], 16.0..30.0))
        .assert_violations(&expected);
}

#[test]
fn a_restarted_node_must_list_a_silent_unit_again() {
    let run = create_silent_unit(
        Run::new(3, 45.0).with(|run| run.restart(2, 20.0..21.0, DiskMode::Empty)),
    );
    run.with(|run| run.publish(2, 34.0, create_shown_event(0, 14.5)))
        .assert_passes();
    run.assert_violations(&[(Clause::SilentUnitNotShown, 1)]);
}

#[test]
fn a_stored_entry_does_not_stand_for_a_last_update_and_must_be_signed() {
    let mut run = Run::new(3, 45.0);
    run.kill(0, 15.0);
    run.restart(2, 16.0..17.0, DiskMode::Intact);
    let run = run.play_with(|origin, observer, time_s| {
        ((origin, observer, time_s) != (0, 1, 14.5)).then_some(LATENCY_S)
    });
    let restore = |time_s| {
        let entry = create_entry(create_update(create_key(0, 0), time_s));
        run.with(|run| run.publish(2, 17.1, firemesh_types::FeedEvent::Restored(entry)))
    };
    let not_shown = (Clause::SilentUnitNotShown, 1);
    restore(14.5).assert_violations(&[not_shown]);
    restore(14.0).assert_violations(&[not_shown]);
    restore(15.5).assert_violations(&[(Clause::UnsignedEntry, 1), not_shown]);
}

#[test]
fn near_figures_cover_pairs_within_one_kilometre() {
    let mut run = Run::new(4, 20.0);
    run.set_positions(0.0, [0.0, 1000.0, 1900.0, 3000.0]);
    run.header.nodes[0].kind = NodeKind::Drone;
    run.header.nodes[1].kind = NodeKind::Drone;
    let report = run
        .play_with(
            |origin, observer, _| match (origin.min(observer), origin.max(observer)) {
                (0, 1) => Some(0.1),
                (1, 2) => Some(0.2),
                _ => Some(0.9),
            },
        )
        .assert_passes();
    let maxima = [
        report.latency_near_drones_ms,
        report.latency_near_ms,
        report.latency_ms,
    ]
    .map(|latency| latency.unwrap().max);
    assert_eq!(maxima, [100, 200, 900]);
}

#[test]
fn healing_is_timed_and_stale_relays_are_counted() {
    let mut run = Run::new(3, 45.0);
    run.partition(&[0, 1, 1], 11.0..30.2);
    run.kill(2, 16.0);
    let mut run = run.play_with(|origin, observer, time_s| {
        ((origin == 0) == (observer == 0) || time_s > 30.2).then_some(LATENCY_S)
    });
    run.publish(0, 32.0, create_shown_event(2, 15.5));
    let relay = |members: &[(usize, f64)]| {
        FeedEvent::RelayedOld(
            members
                .iter()
                .map(|&(origin, time_s)| (to_unit(origin), to_slot(time_s)))
                .collect(),
        )
    };
    // Before the heal, under 10 s old, and an aggregate that carries the dead unit's head.
    run.publish(1, 30.0, relay(&[(1, 12.0)]));
    run.publish(1, 32.0, relay(&[(1, 22.5)]));
    run.publish(1, 32.0, relay(&[(1, 15.5), (2, 15.5)]));
    let heal = run.assert_passes().heal;
    assert_eq!(
        (heal.convergence_ms_max, heal.stale_updates_sent),
        (Some(1000), Some(0))
    );
    run.publish(1, 32.0, relay(&[(1, 15.0), (2, 15.0)]));
    assert_eq!(run.assert_passes().heal.stale_updates_sent, Some(2));
}

/// Only nodes 0 and 2 are over 150 m apart. Their pairs have 5 s, and the 11 slots from 10 s to 15 s.
fn create_run_with_far_pairs() -> Run {
    let mut run = Run::new(3, 20.0);
    run.header.far_pairs = Some(FarPairs {
        near_m: 150.0,
        deadline_s: 5.0,
    });
    run
}

#[test]
fn only_far_pairs_have_the_far_deadline() {
    let delay_origin = |delayed_origin, latency_s| {
        create_run_with_far_pairs().play_with(|origin, observer, _| {
            let is_delayed = (origin, observer) == (delayed_origin, 0);
            Some(if is_delayed { latency_s } else { LATENCY_S })
        })
    };
    let report = delay_origin(2, 5.0).assert_passes();
    assert_eq!(report.promises[&Promise::Delivery].checked, 4 * 15 + 2 * 11);
    assert_eq!(
        (report.on_time_fraction, report.exact_delivery_fraction),
        (1.0, 1.0)
    );
    delay_origin(2, 5.001).assert_violations(&[(Clause::LateUpdate, 11)]);
    delay_origin(1, 3.001).assert_violations(&[(Clause::LateUpdate, 15)]);
}

#[test]
fn a_far_pair_must_be_connected_until_the_far_deadline() {
    let run = create_run_with_far_pairs().with(|run| run.partition(&[0, 0, 1], 18.0..19.0));
    let report = run.play().assert_passes();
    // Node 2 has 10 slots before 15 s with node 1, and 6 before 13 s with node 0.
    assert_eq!(
        report.promises[&Promise::Delivery].checked,
        2 * (15 + 10 + 6)
    );
}

#[test]
fn a_deaf_node_is_an_origin_and_no_observer() {
    let run = Run::new(3, 20.0).with(|run| run.deafen(0, 0.0..30.0));
    let report = (run.clone())
        .play_with(|_, observer, _| (observer != 0).then_some(LATENCY_S))
        .assert_passes();
    assert_eq!(report.promises[&Promise::Delivery].checked, 4 * 15);
    assert_eq!(report.on_time_fraction, 1.0);
    run.play_with(|origin, observer, _| {
        Some(if (origin, observer) == (0, 2) {
            3.5
        } else {
            LATENCY_S
        })
    })
    .assert_violations(&[(Clause::LateUpdate, 15)]);
}

#[test]
fn a_viewer_is_an_observer_and_no_origin() {
    let run = Run::new(3, 20.0).with(|run| run.header.nodes[0].kind = NodeKind::Viewer);
    let report = (run.clone())
        .play_with(|origin, _, _| (origin != 0).then_some(LATENCY_S))
        .assert_passes();
    assert_eq!(report.promises[&Promise::Delivery].checked, 4 * 15);
    run.play_with(|_, observer, _| Some(if observer == 0 { 3.5 } else { LATENCY_S }))
        .assert_violations(&[(Clause::LateUpdate, 2 * 15)]);
}
