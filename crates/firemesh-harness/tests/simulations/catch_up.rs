//! When a node that restarts on an old or empty disk may show a head from before its boot.
//!
//! Each overloaded fleet is a generated one that broke monotonicity. See journal/silent-heads.md.

use firemesh_check::{Clause, Promise, Report};

use crate::support::{assert_only_known_violations, simulate_text};

/// Asserts that no clause is violated but the two of the known issue "Small fleets on slow channels".
#[track_caller]
fn assert_safety(script: &str) -> Report {
    let report = simulate_text(&format!(
        r#"
        name = "test"
        duration_s = 64
        warmup_s = 4
        {script}"#
    ));
    assert_only_known_violations(&report, &[Clause::LateUpdate, Clause::SilentUnitNotShown]);
    report
}

/// Runs the seeds from 1 to `seed_count` in parallel. The checker needs rayon's pool for itself.
fn assert_safety_of_seeds(seed_count: usize, script: &str) {
    const THREAD_COUNT: usize = 8;
    std::thread::scope(|scope| {
        for first_seed in 1..=THREAD_COUNT {
            scope.spawn(move || {
                for seed in (first_seed..=seed_count).step_by(THREAD_COUNT) {
                    assert_safety(&format!("seed = {seed}{script}"));
                }
            });
        }
    });
}

#[test]
fn a_node_that_restarts_alone_shows_a_silent_unit_once_it_has_a_neighbour() {
    for disk in ["intact", "old"] {
        let report = simulate_text(&format!(
            r#"
            name = "test"
            duration_s = 64
            warmup_s = 4
            group = [
                {{ name = "crews", kind = "crew", count = 2, layout = {{ shape = "disc", center_m = [0, 0], radius_m = 300 }} }},
                {{ name = "post", kind = "crew", count = 1, layout = {{ shape = "disc", center_m = [0, 0], radius_m = 300 }} }},
            ]
            event = [
                {{ at_s = 16, action = "kill", group = "crews", count = 1 }},
                {{ at_s = 28, action = "partition", sides = [["post"]], duration_s = 20 }},
                {{ at_s = 30, action = "kill", group = "post", duration_s = 1, disk = "{disk}" }},
            ]"#
        ));
        assert!(report.passed, "{}", report.format_verdict());
    }
}

#[test]
fn a_head_claim_without_airtime_is_not_overruled() {
    assert_safety(
        r#"
        seed = 37
        channel = { bitrate_bps = 60000 }
        jammer = [{ pattern = "random", loss = 0.4 }]
        group = [{ name = "crews", kind = "crew", count = 27, layout = { shape = "line", from_m = [0, 0], to_m = [20250, 0] } }]
        event = [
            { at_s = 21, action = "kill", group = "crews", count = 2 },
            { at_s = 12, action = "kill", group = "crews", count = 2, duration_s = 2, disk = "empty" },
            { at_s = 28, action = "kill", group = "crews", count = 2, duration_s = 1, disk = "old" },
            { at_s = 35, action = "kill", group = "crews", count = 6, duration_s = 1, disk = "old" },
        ]"#,
    );
}

#[test]
fn a_head_claim_that_cannot_be_delivered_is_not_overruled() {
    assert_safety(
        r#"
        seed = 79
        channel = { bitrate_bps = 73000 }
        jammer = [{ pattern = "random", loss = 0.3 }]
        group = [{ name = "crews", kind = "crew", count = 16, layout = { shape = "ellipse", center_m = [0, 0], radii_m = [2000, 1333], width_m = 100 } }]
        rogue = [{ group = "crews", behavior = "replay", start_s = 5 }]
        event = [
            { at_s = 13, action = "kill", group = "crews", count = 3 },
            { at_s = 12, action = "kill", group = "crews", count = 4, duration_s = 2, disk = "old" },
            { at_s = 26, action = "kill", group = "crews", count = 1, duration_s = 1, disk = "old" },
            { at_s = 35, action = "kill", group = "crews", count = 1, duration_s = 1, disk = "old" },
        ]"#,
    );
}

#[test]
fn a_majority_does_not_overrule_a_head_claim_past_capacity() {
    assert_safety(
        r#"
        seed = 137
        channel = { bitrate_bps = 120000 }
        jammer = [{ pattern = "random", loss = 0.3 }]
        group = [{ name = "crews", kind = "crew", count = 29, layout = { shape = "ellipse", center_m = [0, 0], radii_m = [1933, 1288], width_m = 100 } }]
        event = [
            { at_s = 9, action = "kill", group = "crews", count = 3 },
            { at_s = 18, action = "kill", group = "crews", count = 7, duration_s = 1, disk = "empty" },
            { at_s = 26, action = "kill", group = "crews", count = 2, duration_s = 1, disk = "old" },
            { at_s = 33, action = "kill", group = "crews", count = 4, duration_s = 2, disk = "empty" },
        ]"#,
    );
}

#[test]
fn a_head_claim_lasts_between_infrequent_digests() {
    assert_safety(
        r#"
        seed = 150
        channel = { bitrate_bps = 86000 }
        jammer = [{ pattern = "random", loss = 0.3 }]
        group = [{ name = "crews", kind = "crew", count = 23, layout = { shape = "line", from_m = [0, 0], to_m = [17250, 0] } }]
        rogue = [{ group = "crews", behavior = "replay", start_s = 5 }]
        event = [
            { at_s = 14, action = "kill", group = "crews", count = 1 },
            { at_s = 14, action = "kill", group = "crews", count = 3, duration_s = 1, disk = "empty" },
            { at_s = 26, action = "kill", group = "crews", count = 5, duration_s = 1, disk = "empty" },
            { at_s = 32, action = "kill", group = "crews", count = 5, duration_s = 2, disk = "old" },
        ]"#,
    );
}

const SLOW_CHAIN: &str = r#"
        channel = { bitrate_bps = 500000 }
        jammer = [{ pattern = "random", loss = 0.4 }]
        group = [
            { name = "crews", kind = "crew", count = 26, layout = { shape = "line", from_m = [0, 0], to_m = [19500, 0] } },
            { name = "post", kind = "crew", count = 2, layout = { shape = "disc", center_m = [0, 0], radius_m = 300 } },
        ]
        event = [
            { at_s = 29, action = "kill", group = "crews", count = 2 },
            { at_s = 20, action = "kill", group = "crews", count = 6, duration_s = 1, disk = "empty" },
            { at_s = 27, action = "kill", group = "crews", count = 4, duration_s = 1, disk = "old" },
            { at_s = 34, action = "kill", group = "crews", count = 6, duration_s = 2, disk = "empty" },
            { at_s = 22, action = "partition", sides = [["post"]], duration_s = 23 },
            { at_s = 23, action = "kill", group = "post", duration_s = 1, disk = "intact" },
        ]"#;

#[test]
fn a_head_claim_is_not_overruled_while_congestion_prevents_requests() {
    assert_safety(&format!("seed = 128{SLOW_CHAIN}"));
}

#[test]
fn neighbours_that_all_lack_a_head_do_not_confirm_an_older_one() {
    assert_safety_of_seeds(200, SLOW_CHAIN);
}

/// Returns `SLOW_CHAIN` with other numbers of crews, of those that restart together, and of bits a second.
fn format_chain(crew_count: usize, restart_count: usize, bitrate_bps: usize) -> String {
    SLOW_CHAIN
        .replace("count = 4", &format!("count = {}", restart_count.min(4)))
        .replace("count = 6", &format!("count = {restart_count}"))
        .replace("count = 26", &format!("count = {crew_count}"))
        .replace("19500", &(780 * (crew_count - 1)).to_string())
        .replace("500000", &bitrate_bps.to_string())
}

/// The partition heals while the restarted nodes still wait, so that few units remain silent.
#[test]
fn a_short_slow_chain_confirms_no_older_head_at_a_heal() {
    let script = format_chain(14, 4, 250_000);
    assert_safety_of_seeds(60, &script);
}

/// Known issue "Small fleets on slow channels". About a sixth of the pairs are late.
#[test]
#[should_panic(expected = "deadlines are missed on a slow channel")]
fn a_chain_on_a_slow_channel_keeps_the_deadlines_through_restarts() {
    let report = assert_safety(&format!("seed = 1{}", format_chain(14, 4, 250_000)));
    let delivery = &report.promises[&Promise::Delivery];
    assert!(
        3 * delivery.violations <= delivery.checked,
        "{}",
        report.format_verdict()
    );
    assert!(report.passed, "deadlines are missed on a slow channel");
}

/// The limit "Head beyond the wait". About one seed in fifty shows it.
#[test]
#[should_panic(expected = "before its restart")]
fn an_overloaded_chain_with_few_silent_units_confirms_no_older_head() {
    let script = format_chain(9, 3, 150_000);
    for seed in 1..=1000 {
        assert_safety(&format!("seed = {seed}{script}"));
    }
}

/// The limit "Head beyond the wait".
#[test]
#[should_panic(expected = "a silent unit is confirmed late")]
fn a_restarted_node_on_a_long_chain_confirms_silent_units_in_time() {
    let script = format_chain(14, 4, 2_500_000);
    let report = simulate_text(&format!(
        "name = 'test'\nduration_s = 64\nwarmup_s = 4{script}"
    ));
    let violations = &report.promises[&Promise::Delivery].violations_by_clause;
    assert!(
        !violations.contains_key(&Clause::SilentUnitNotShown),
        "a silent unit is confirmed late"
    );
}
