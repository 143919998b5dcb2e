//! Slots of 10 s, in which no later update replaces a lost one in time.

use crate::support::simulate_text;

#[test]
fn a_chain_keeps_the_deadline_from_its_second_signed_slot() {
    assert_chain_is_on_time(29);
}

/// Known issue "Slots of several seconds".
#[test]
#[should_panic(expected = "after its fix")]
fn a_chain_keeps_the_deadline_from_its_first_signed_slot() {
    assert_chain_is_on_time(14);
}

fn assert_chain_is_on_time(warmup_s: u32) {
    for seed in 1..=4 {
        let report = simulate_text(&format!(
            r#"
            name = "test"
            seed = {seed}
            duration_s = 100
            warmup_s = {warmup_s}
            report_rate_hz = 0.1
            channel = {{ radio = "ip" }}
            group = [{{ name = "crews", kind = "crew", count = 6, start_s = 1, start_spread_s = 3, layout = {{ shape = "line", from_m = [0, 0], to_m = [5000, 0] }} }}]"#
        ));
        assert!(report.passed, "{}", report.format_verdict());
    }
}
