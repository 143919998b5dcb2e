//! Scenarios in which a restarted or paused node once showed an older update or a wrong age.

use firemesh_check::{Clause, Promise};

use crate::support::simulate_text;

#[test]
fn sequence_numbers_and_ages_stay_right_through_restarts_and_pauses() {
    for text in [
        include_str!("../../../../scenarios/regressions/sequence-decreases.toml"),
        include_str!("../../../../scenarios/regressions/age-understated.toml"),
    ] {
        let report = simulate_text(text);
        let result = &report.promises[&Promise::Monotonicity];
        assert!(
            result.checked > 0 && result.violations == 0,
            "{}",
            report.format_verdict()
        );
    }
}

/// Known issue: drones without a fix on a nearly full channel.
#[test]
#[should_panic(expected = "updates are late")]
fn nodes_that_boot_without_gnss_time_make_no_update_late() {
    let report = simulate_text(include_str!(
        "../../../../scenarios/regressions/no-gnss-at-boot.toml"
    ));
    let count_violations = |promise| report.promises[&promise].violations;
    assert!(
        (report.promises.values())
            .flat_map(|result| &result.violations_by_clause)
            .all(|(clause, count)| *clause == Clause::LateUpdate || *count == 0),
        "{}",
        report.format_verdict()
    );
    assert!(
        count_violations(Promise::Delivery) < 10_000,
        "{}",
        report.format_verdict()
    );
    assert!(count_violations(Promise::Delivery) == 0, "updates are late");
}

#[test]
fn simulated_mesh_without_a_connected_pair_is_not_tested() {
    for keys in [
        "channel = { range_ground_ground_m = 100 }",
        r#"jammer = [{ pattern = "random", loss = 0.85 }]"#,
    ] {
        let report = simulate_text(&format!(
            r#"
            name = "test"
            duration_s = 20
            {keys}
            group = [{{ name = "crews", kind = "crew", count = 40, layout = {{ shape = "line", from_m = [0, 0], to_m = [16000, 0] }} }}]"#
        ));
        assert_eq!(report.get_exit_status(), 3, "{}", report.format_verdict());
        assert!(!report.passed && report.on_time_fraction < 0.9);
    }
}
