//! Scenarios in which a restarted or paused node once showed an older update or a wrong age.

mod support;

use firemesh_check::Promise;
use support::simulate_text;

#[test]
fn sequence_numbers_and_ages_stay_right_through_restarts_and_pauses() {
    for text in [
        include_str!("../../../scenarios/regressions/sequence-decreases.toml"),
        include_str!("../../../scenarios/regressions/age-understated.toml"),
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
