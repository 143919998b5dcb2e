//! Near drones verify each other's uplinks, and so wait for no collector.

use crate::support::simulate_text;

#[test]
fn near_drones_show_each_other_before_their_bundle_exists() {
    let report = simulate_text(
        r#"
        name = "test"
        duration_s = 20
        group = [
            { name = "crews", kind = "crew", count = 24, layout = { shape = "disc", center_m = [0, 0], radius_m = 4000 } },
            { name = "drones", kind = "drone", count = 12, layout = { shape = "disc", center_m = [0, 0], radius_m = 400 } },
        ]"#,
    );
    assert!(report.passed, "{}", report.format_verdict());
    let [near, all] = [report.latency_near_drones_ms, report.latency_ms].map(Option::unwrap);
    assert!(2 * near.p50 < all.p50, "{}", report.format_verdict());
}
