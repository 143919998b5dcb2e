//! Fleets whose crews must relay, on a channel that cannot carry every update to every node.

mod support;

use firemesh_check::Promise;
use support::simulate_text;

#[test]
fn near_units_stay_on_time_without_drones_and_all_units_after_their_return() {
    const RETURN_S: usize = 28;
    let report = simulate_text(
        r#"
        name = "test"
        duration_s = 44
        informational = ["delivery"]
        channel = { bitrate_bps = 600_000 }
        jammer = [{ pattern = "random", loss = 0.3 }]
        group = [
            { name = "crews", kind = "crew", count = 80, layout = { shape = "line", from_m = [0, 0], to_m = [28000, 0] } },
            { name = "drones", kind = "drone", count = 14, layout = { shape = "line", from_m = [1000, 500], to_m = [27000, 500] } },
        ]
        event = [{ at_s = 12, action = "kill", group = "drones", duration_s = 16 }]"#,
    );
    let verdict = report.format_verdict();
    assert!(report.passed, "{verdict}");
    assert!(report.latency_near_ms.unwrap().max <= 3000, "{verdict}");
    let last_late_second = (report.timeline.iter()).rfind(|second| second.late_pairs > 0);
    // The first bound shows that the channel was overloaded.
    let expected_range = RETURN_S - 5..RETURN_S + 10;
    assert!(
        expected_range.contains(&last_late_second.unwrap().time_s),
        "{verdict}"
    );
}

/// Whole neighbourhoods agree on old heads here, while other nodes hold newer ones.
#[test]
fn a_node_that_restarts_under_overload_shows_no_older_update() {
    for seed in 1..=3 {
        let report = simulate_text(&format!(
            r#"
            name = "test"
            seed = {seed}
            duration_s = 45
            warmup_s = 4
            channel = {{ bitrate_bps = 650_000 }}
            jammer = [{{ pattern = "random", loss = 0.35 }}]
            group = [{{ name = "crews", kind = "crew", count = 60, layout = {{ shape = "line", from_m = [0, 0], to_m = [45000, 0] }} }}]
            event = [
                {{ at_s = 12, action = "kill", group = "crews", count = 10, duration_s = 2 }},
                {{ at_s = 17, action = "kill", group = "crews", count = 10, duration_s = 2 }},
                {{ at_s = 22, action = "kill", group = "crews", count = 10, duration_s = 2 }},
                {{ at_s = 27, action = "kill", group = "crews", count = 10, duration_s = 2 }},
            ]"#
        ));
        let count_violations = |promise| report.promises[&promise].violations;
        assert!(count_violations(Promise::Delivery) > 0, "no overload");
        assert_eq!(
            count_violations(Promise::Monotonicity),
            0,
            "{}",
            report.format_verdict()
        );
    }
}

/// The crews elect dozens of relays before the first drone starts, which fills the channel.
#[test]
fn a_fleet_that_starts_crews_first_recovers_by_a_new_election() {
    let format_group = |kind, count, start_s, width_m| {
        format!(
            r#"{{ name = "{kind}-{start_s}", kind = "{kind}", count = {count}, start_s = {start_s}, layout = {{ shape = "ellipse", center_m = [0, 0], radii_m = [11000, 7000], width_m = {width_m} }} }},"#
        )
    };
    let crews = [0, 2, 4, 6].map(|start_s| format_group("crew", 28, start_s, 500));
    let drones = [8, 9, 10].map(|start_s| format_group("drone", 12, start_s, 1000));
    let report = simulate_text(&format!(
        r#"
        name = "test"
        seed = 2
        duration_s = 48
        informational = ["delivery"]
        channel = {{ bitrate_bps = 850_000 }}
        jammer = [{{ pattern = "random", loss = 0.4 }}]
        group = [{}{}]"#,
        crews.concat(),
        drones.concat()
    ));
    let verdict = report.format_verdict();
    assert!(report.passed, "{verdict}");
    let last_late_second = (report.timeline.iter()).rfind(|second| second.late_pairs > 0);
    assert!(
        (13..42).contains(&last_late_second.unwrap().time_s),
        "{verdict}"
    );
}
