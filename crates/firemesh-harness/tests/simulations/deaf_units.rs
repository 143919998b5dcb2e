//! A unit that transmits and receives nothing is still an origin.

use firemesh_check::Clause;

use crate::support::{assert_only_known_violations, simulate_text};

#[test]
fn a_deaf_crew_is_shown_by_every_node() {
    let report = simulate_text(
        r#"
        name = "deaf"
        duration_s = 20
        channel = { radio = "ip" }
        event = [{ at_s = 0, action = "deafen", group = "deaf", duration_s = 20 }]
        group = [
            { name = "deaf", kind = "crew", count = 1, layout = { shape = "disc", center_m = [-1000, 0], radius_m = 10 } },
            { name = "crews", kind = "crew", count = 3, layout = { shape = "line", from_m = [0, 0], to_m = [2400, 0] } },
        ]"#,
    );
    assert_only_known_violations(&report, &[Clause::LateUpdate]);
    let late = &report.late_pairs;
    assert!(late.top_origins.iter().all(|origin| origin.id == 0));
    assert_eq!(late.count, 0, "the deaf crew is late");
}
