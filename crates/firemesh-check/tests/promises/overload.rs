use firemesh_check::record::{Mode, TruthEvent};
use firemesh_check::{Clause, Promise};

use crate::fixture::*;

#[test]
fn a_late_update_breaks_the_promise_only_during_a_flood() {
    let mut run = Run::new(3, 40.0);
    run.start_rogue(2, "flood", 20.0);
    run.truth
        .push((25.0, TruthEvent::RogueEnded { unit: to_unit(2) }));
    // Two honest pairs, and the slots from 17 s to 24.5 s.
    assert_eq!(
        run.clone().play().assert_passes().promises[&Promise::Overload].checked,
        2 * 16
    );
    let lose_from = |start_s: f64| {
        run.clone().play_with(|_, _, time_s| {
            (!(start_s..start_s + 2.5).contains(&time_s)).then_some(LATENCY_S)
        })
    };
    lose_from(24.5).assert_violations(&[(Clause::LateUpdate, 2), (Clause::LateDuringFlood, 2)]);
    lose_from(25.0).assert_violations(&[(Clause::LateUpdate, 2)]);
}

#[test]
fn honest_nodes_are_measured_and_stay_within_64_mib() {
    let mut run = Run::new(3, 20.0).play();
    run.start_rogue(2, "flood", 5.0);
    let measure = |index, cpu_micros, peak_rss_bytes| {
        (
            20.0,
            TruthEvent::Resources {
                unit: to_unit(index),
                boot_index: 0,
                cpu_micros,
                peak_rss_bytes,
            },
        )
    };
    run.truth.extend([
        measure(0, 5_000_000, 64 << 20),
        measure(1, 10_000_000, 1 << 20),
        measure(2, 20_000_000, 1 << 30),
    ]);
    let after_slow_start = run.with(|run| run.truth.push((0.0, measure(1, 4_000_000, 0).1)));
    assert_eq!(after_slow_start.check().node.unwrap().cpu_cores_max, 0.3);
    let node = run.assert_passes().node.unwrap();
    assert_eq!(
        (node.cpu_cores_mean, node.cpu_cores_max, node.rss_mib_max),
        (0.375, 0.5, 64.0)
    );
    assert_eq!(
        run.with(|run| run.header.mode = Mode::Sim).check().node,
        None
    );
    run.truth.push(measure(1, 10_000_000, (64 << 20) + 1));
    run.assert_violations(&[(Clause::MemoryExceeded, 1)]);
}

#[test]
fn without_a_flood_the_promise_is_not_tested_and_can_still_be_broken() {
    let create_run = |peak_rss_bytes| {
        let resources = TruthEvent::Resources {
            unit: to_unit(0),
            boot_index: 0,
            cpu_micros: 0,
            peak_rss_bytes,
        };
        (Run::new(2, 20.0).play()).with(|run| run.truth.push((20.0, resources)))
    };
    let verdict = create_run(1 << 20).assert_passes().format_verdict();
    assert!(verdict.contains("overload        not tested"), "{verdict}");
    let report = create_run(1 << 30).assert_violations(&[(Clause::MemoryExceeded, 1)]);
    assert_eq!(report.promises[&Promise::Overload].checked, 1);
}
