//! A few running units of a large roster. The others start as the scenario ends.

use firemesh_check::Report;

use crate::support::simulate_text;

fn simulate_partial_roster(seed: u64, off_count: usize, groups: &str, events: &str) -> Report {
    simulate_text(&format!(
        r#"
        name = "test"
        seed = {seed}
        duration_s = 60
        channel = {{ radio = "ip" }}
        jammer = [{{ pattern = "random", loss = 0.4 }}]
        group = [
            {groups}
            {{ name = "off", kind = "crew", count = {off_count}, start_s = 59.9, layout = {{ shape = "disc", center_m = [0, 50000], radius_m = 9000 }} }},
        ]
        event = [{events}]"#
    ))
}

#[test]
fn eight_of_600_units_keep_the_deadline() {
    let groups = r#"{ name = "crews", kind = "crew", count = 8, layout = { shape = "line", from_m = [0, 0], to_m = [5000, 0] } },"#;
    for seed in [1, 3] {
        let report = simulate_partial_roster(seed, 592, groups, "");
        assert!(report.passed, "{}", report.format_verdict());
    }
}

#[test]
fn a_silent_unit_is_shown_after_a_heal_and_after_a_restart() {
    let groups = r#"
        { name = "silent", kind = "crew", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 300 } },
        { name = "crews", kind = "crew", count = 3, layout = { shape = "disc", center_m = [0, 0], radius_m = 300 } },
        { name = "post", kind = "crew", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 300 } },"#;
    let events = r#"
        { at_s = 12, action = "partition", sides = [["post"]], duration_s = 14 },
        { at_s = 18, action = "kill", group = "silent" },
        { at_s = 42, action = "kill", group = "post", duration_s = 1, disk = "old" },"#;
    let report = simulate_partial_roster(1, 1995, groups, events);
    assert!(report.passed, "{}", report.format_verdict());
}
