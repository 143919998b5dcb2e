//! When a node that restarts on an old or empty disk may show a head from before its boot.
//!
//! Each overloaded fleet is a generated one that broke monotonicity. See journal/silent-heads.md.

mod support;

use support::simulate_text;

/// Asserts that no promise but the deadline is broken.
#[track_caller]
fn assert_safety(script: &str) {
    let report = simulate_text(&format!(
        r#"
        name = "test"
        duration_s = 64
        warmup_s = 4
        informational = ["delivery", "overload"]
        {script}"#
    ));
    assert!(report.passed, "{}", report.format_verdict());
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
fn an_objector_without_airtime_is_not_overruled() {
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
fn an_objector_that_cannot_deliver_is_not_overruled() {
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
fn a_majority_does_not_overrule_an_objector_past_capacity() {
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
fn an_objection_lasts_between_infrequent_digests() {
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

/// Known issue "An older position after a restart". In this seed no neighbour has the newer head.
#[test]
#[should_panic(expected = "before its restart")]
fn an_objector_is_not_overruled_while_congestion_prevents_requests() {
    assert_safety(&format!("seed = 128{SLOW_CHAIN}"));
}

/// Known issue "An older position after a restart" in README.md. About one seed in twenty shows it.
#[test]
#[should_panic(expected = "before its restart")]
fn neighbours_that_all_lack_a_head_do_not_confirm_an_older_one() {
    for seed in 1..=200 {
        assert_safety(&format!("seed = {seed}{SLOW_CHAIN}"));
    }
}
