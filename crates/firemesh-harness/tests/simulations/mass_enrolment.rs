//! Units that are in no other node's roster switch on together, and their certificates fill the channel.

use firemesh_check::Clause;

use crate::support::{assert_only_known_violations, simulate_text};

#[test]
fn every_new_unit_is_shown_within_13_s() {
    let report = simulate_text(
        r#"
        name = "test"
        duration_s = 30
        channel = { bitrate_bps = 1_400_000 }
        jammer = [{ pattern = "random", loss = 0.4 }]
        group = [
            { name = "crews", kind = "crew", count = 40, layout = { shape = "disc", center_m = [0, 0], radius_m = 11000 } },
            { name = "drones", kind = "drone", count = 40, speed_mps = 18.0, layout = { shape = "disc", center_m = [0, 0], radius_m = 11000 } },
            { name = "new", kind = "crew", count = 130, start_s = 10, enrolled = "late", layout = { shape = "disc", center_m = [0, 0], radius_m = 11000 } },
        ]"#,
    );
    // The known issue "A mass enrolment".
    assert_only_known_violations(&report, &[Clause::LateUpdate]);
    assert!(
        report.latency_ms.unwrap().max < 13_000,
        "{}",
        report.format_verdict()
    );
}
