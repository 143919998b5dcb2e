//! Slots of 10 s, in which no later update replaces a lost one in time.

mod support;

use support::simulate_text;

#[test]
fn a_chain_keeps_the_deadline_from_its_second_signed_slot() {
    for seed in 1..=4 {
        let report = simulate_text(&format!(
            r#"
            name = "test"
            seed = {seed}
            duration_s = 100
            warmup_s = 29
            report_rate_hz = 0.1
            channel = {{ radio = "ip" }}
            group = [{{ name = "crews", kind = "crew", count = 6, start_s = 1, start_spread_s = 3, layout = {{ shape = "line", from_m = [0, 0], to_m = [5000, 0] }} }}]"#
        ));
        assert!(report.passed, "{}", report.format_verdict());
    }
}
