//! A ring of crews without a long-range unit, whose forwarder set would overload the channel.

use firemesh_check::Clause;

use crate::support::{assert_only_known_violations, simulate_text};

/// With a forwarder set, a third of the pairs are over 25 s old, and the p99 is infinite.
#[test]
fn far_units_of_an_overloaded_ring_have_a_bounded_age() {
    let report = simulate_text(
        r#"
        name = "test"
        duration_s = 50
        near_m = 1200
        far_deadline_s = 25
        channel = { radio = "ip", bitrate_bps = 1_400_000 }
        jammer = [{ pattern = "random", loss = 0.4 }]
        group = [
            { name = "crews", kind = "crew", count = 200, speed_mps = 1.5, layout = { shape = "ellipse", center_m = [0, 0], radii_m = [7000, 5000], width_m = 1000 } },
        ]"#,
    );
    // The known issue "No drones".
    assert_only_known_violations(&report, &[Clause::LateUpdate]);
    let [near, all] = [report.latency_near_ms, report.latency_ms].map(Option::unwrap);
    assert!(
        near.p99 < 3000 && all.p99 < 25_000,
        "{}",
        report.format_verdict()
    );
}
