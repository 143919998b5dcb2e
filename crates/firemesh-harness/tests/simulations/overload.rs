//! A channel that cannot carry every update to every node: safety holds meanwhile, and the
//! deadline holds again within 3 s of the overload's end.
//!
//! The seeds are the first ones, and each bit rate follows from the fleet's size.

use std::ops::RangeInclusive;

use firemesh_check::Clause::{self, LateDuringFlood, LateUpdate, SilentUnitNotShown};
use firemesh_check::{Promise, Report};
use rayon::prelude::*;

use crate::support::{assert_only_known_violations, simulate_text};

const SEEDS: RangeInclusive<u64> = 1..=4;
const RECOVERY_S: usize = 3;
/// Of about a million pairs. More is another failure than the known one.
const MAX_KNOWN_LATE_PAIR_COUNT: u64 = 5000;
/// A unit's share of the channel in the full fleet: 2.5 Mbit/s for 600.
const BITRATE_PER_UNIT_BPS: usize = 2_500_000 / 600;

/// Runs `script` with each seed, and asserts that no clause outside `known_clauses` is violated.
fn simulate_seeds(bitrate_bps: usize, script: &str, known_clauses: &[Clause]) -> Vec<Report> {
    let simulate_seed = |seed| {
        let report = simulate_text(&format!(
            r#"
            name = "test"
            seed = {seed}
            channel = {{ bitrate_bps = {bitrate_bps} }}
            jammer = [{{ pattern = "random", loss = 0.4 }}]
            {script}"#
        ));
        assert_only_known_violations(&report, known_clauses);
        report
    };
    SEEDS.into_par_iter().map(simulate_seed).collect()
}

/// Asserts that no pair is late after the recovery. `known_failures` are the expected failures of
/// the known issue "Slow recovery": a seed, and the last second in which it is still late.
#[track_caller]
fn assert_recovery(reports: &[Report], overload_end_s: usize, known_failures: &[(u64, usize)]) {
    let find_last_late_second = |report: &Report| {
        let recovered_seconds: Vec<_> = (report.timeline.iter())
            .filter(|second| second.time_s >= overload_end_s + RECOVERY_S)
            .collect();
        assert!(recovered_seconds.len() >= 10, "{}", report.format_verdict());
        let late_count: u64 = recovered_seconds
            .iter()
            .map(|second| second.late_pairs)
            .sum();
        assert!(
            late_count <= MAX_KNOWN_LATE_PAIR_COUNT,
            "{}",
            report.format_verdict()
        );
        let late_second = (recovered_seconds.iter()).rfind(|second| second.late_pairs > 0)?;
        Some((report.seed, late_second.time_s))
    };
    let failures = Vec::from_iter(reports.iter().filter_map(find_last_late_second));
    assert_eq!(failures, known_failures);
}

/// Returns a group on the perimeter of a fire that is three or four hops across.
fn format_ring_group(kind: &str, count: usize, start_s: usize) -> String {
    format!(
        r#"{{ name = "{kind}-{start_s}", kind = "{kind}", count = {count}, start_s = {start_s}, layout = {{ shape = "ellipse", center_m = [0, 0], radii_m = [11000, 7000], width_m = 700 }} }},"#
    )
}

/// Until the drones start, nearly every second crew has to relay.
#[test]
fn a_fleet_that_starts_crews_first_is_on_time_once_its_drones_run() {
    let crews = [0, 2, 4, 6].map(|start_s| format_ring_group("crew", 28, start_s));
    let drones = [8, 9, 10].map(|start_s| format_ring_group("drone", 12, start_s));
    let script = format!(
        "duration_s = 48\ngroup = [{}{}]",
        crews.concat(),
        drones.concat()
    );
    let reports = simulate_seeds(148 * BITRATE_PER_UNIT_BPS, &script, &[LateUpdate]);
    assert_recovery(&reports, 10, &[(1, 13), (2, 13), (3, 13)]);
}

/// Twenty radios with full queues leave each other radio a twentieth of the airtime at most.
#[test]
fn a_fleet_is_on_time_again_after_flooders_have_filled_the_channel() {
    let groups =
        [("crew", 112), ("drone", 36)].map(|(kind, count)| format_ring_group(kind, count, 0));
    let script = format!(
        r#"
        duration_s = 38
        group = [{}]
        rogue = [{{ group = "crew-0", count = 20, behavior = "flood", junk = "random", airtime = true, start_s = 12, end_s = 20 }}]"#,
        groups.concat()
    );
    let reports = simulate_seeds(
        148 * BITRATE_PER_UNIT_BPS,
        &script,
        &[LateUpdate, LateDuringFlood],
    );
    assert_recovery(&reports, 20, &[]);
}

#[test]
fn near_units_stay_on_time_without_drones_and_all_units_after_their_return() {
    let script = r#"
        duration_s = 46
        group = [
            { name = "crews", kind = "crew", count = 80, layout = { shape = "line", from_m = [0, 0], to_m = [28000, 0] } },
            { name = "drones", kind = "drone", count = 14, layout = { shape = "line", from_m = [1000, 500], to_m = [27000, 500] } },
        ]
        event = [{ at_s = 12, action = "kill", group = "drones", duration_s = 16 }]"#;
    let reports = simulate_seeds(
        94 * BITRATE_PER_UNIT_BPS,
        script,
        &[LateUpdate, SilentUnitNotShown],
    );
    for report in &reports {
        let near_max_ms = report.latency_near_ms.unwrap().max;
        assert!(near_max_ms <= 3000, "{}", report.format_verdict());
    }
    assert_recovery(&reports, 28, &[(3, 31)]);
}

/// Whole neighbourhoods agree on old heads here, while other nodes hold newer ones. No protocol
/// carries 60 units along this line of 59 hops at this bit rate.
#[test]
fn a_node_that_restarts_under_overload_shows_no_older_update() {
    let script = r#"
        duration_s = 45
        warmup_s = 4
        group = [{ name = "crews", kind = "crew", count = 60, layout = { shape = "line", from_m = [0, 0], to_m = [45000, 0] } }]
        event = [
            { at_s = 12, action = "kill", group = "crews", count = 10, duration_s = 2 },
            { at_s = 17, action = "kill", group = "crews", count = 10, duration_s = 2 },
            { at_s = 22, action = "kill", group = "crews", count = 10, duration_s = 2 },
            { at_s = 27, action = "kill", group = "crews", count = 10, duration_s = 2 },
        ]"#;
    let known_clauses = [LateUpdate, SilentUnitNotShown];
    for report in simulate_seeds(60 * BITRATE_PER_UNIT_BPS, script, &known_clauses) {
        assert!(
            report.promises[&Promise::Delivery].violations > 0,
            "no overload"
        );
    }
}

/// Runs 93 units on an IP channel that carries a fraction of their updates, and asserts that only those are late.
fn assert_records_cross_six_overloaded_hops(events: &str) {
    let simulate_seed = |seed| {
        simulate_text(&format!(
            r#"
            name = "test"
            seed = {seed}
            duration_s = 55
            channel = {{ radio = "ip", bitrate_bps = 330_000 }}
            jammer = [{{ pattern = "random", loss = 0.4 }}]
            group = [
                {{ name = "crews", kind = "crew", count = 86, layout = {{ shape = "line", from_m = [-24000, 0], to_m = [24000, 0] }} }},
                {{ name = "repeaters", kind = "repeater", count = 7, layout = {{ shape = "line", from_m = [-24000, 0], to_m = [24000, 0] }} }},
            ]
            event = [{events}]"#
        ))
    };
    let reports: Vec<_> = SEEDS.into_par_iter().map(simulate_seed).collect();
    for report in &reports {
        assert_only_known_violations(report, &[LateUpdate]);
        let late_count = report.promises[&Promise::Delivery].violations;
        assert!(late_count > 0, "no overload");
    }
}

#[test]
fn emergencies_cross_six_hops_of_an_overloaded_slow_channel_in_time() {
    assert_records_cross_six_overloaded_hops(
        r#"{ at_s = 25, action = "emergency", group = "crews", count = 1 },
        { at_s = 35, action = "emergency", group = "crews", count = 1 },
        { at_s = 45, action = "emergency", group = "crews", count = 1 }"#,
    );
}

#[test]
fn revocations_cross_six_hops_of_an_overloaded_slow_channel_in_time() {
    assert_records_cross_six_overloaded_hops(
        r#"{ at_s = 25, action = "revoke", group = "crews", count = 3 }"#,
    );
}

/// Known issue "Key changes and marks on a full channel".
#[test]
#[should_panic(expected = "a key change is late")]
fn key_changes_reach_every_crew_while_uplinks_fill_the_channel() {
    let count_late_changes = |seed| {
        let report = simulate_text(&format!(
            r#"
            name = "test"
            seed = {seed}
            duration_s = 32
            channel = {{ bitrate_bps = 400_000, fading_loss = 0.25 }}
            jammer = [{{ pattern = "sweep", loss = 0.2 }}]
            group = [{{ name = "crews", kind = "crew", count = 140, layout = {{ shape = "ellipse", center_m = [0, 0], radii_m = [3800, 500], width_m = 400 }} }}]
            event = [{{ at_s = 20, action = "rotate_key", group = "crews", count = 6 }}]"#
        ));
        let known_clauses = [LateUpdate, SilentUnitNotShown, Clause::KeyChangeNotLearned];
        assert_only_known_violations(&report, &known_clauses);
        report.promises[&Promise::Authenticity].violations
    };
    let late_count: u64 = SEEDS.into_par_iter().map(count_late_changes).sum();
    assert_eq!(late_count, 0, "a key change is late");
}

/// Runs 84 units on an IP channel that is about two thirds full without `event`.
fn simulate_simultaneous_events(seed: u64, event: &str) -> Report {
    let groups =
        [("crew", 60), ("drone", 24)].map(|(kind, count)| format_ring_group(kind, count, 0));
    simulate_text(&format!(
        r#"
        name = "test"
        seed = {seed}
        duration_s = 24
        warmup_s = 14
        channel = {{ radio = "ip", bitrate_bps = 900_000, frame_overhead_bytes = 135 }}
        jammer = [{{ pattern = "random", loss = 0.4 }}]
        group = [{}]
        event = [{event}]"#,
        groups.concat()
    ))
}

/// Known issue "Many key changes in one instant".
#[test]
#[should_panic(expected = "the rotations make updates late")]
fn twenty_rotations_in_one_instant_make_no_update_late() {
    assert_only_known_violations(&simulate_simultaneous_events(1, ""), &[]);
    let event = r#"{ at_s = 15, action = "rotate_key", group = "crew-0", count = 20 }"#;
    let report = simulate_simultaneous_events(1, event);
    assert_only_known_violations(&report, &[LateUpdate]);
    let late_count = report.promises[&Promise::Delivery].violations;
    assert_eq!(late_count, 0, "the rotations make updates late");
}

/// Known issue "Many emergencies in one instant".
#[test]
#[should_panic(expected = "emergencies or updates are late")]
fn forty_emergencies_in_one_instant_keep_every_deadline() {
    let event = r#"{ at_s = 15, action = "emergency", group = "crew-0", count = 40 }"#;
    let count_violations = |seed| {
        let report = simulate_simultaneous_events(seed, event);
        assert_only_known_violations(&report, &[LateUpdate, Clause::LateMessage]);
        [Promise::Messages, Promise::Delivery].map(|promise| report.promises[&promise].violations)
    };
    let counts: Vec<_> = SEEDS.into_par_iter().map(count_violations).collect();
    assert_eq!(counts, [[0; 2]; 4], "emergencies or updates are late");
}
