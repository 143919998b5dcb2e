//! A fleet that runs `aggregate`, stops, and restarts on its disks with the default protocol.

mod support;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use firemesh_alternatives::ProtocolKind;
use firemesh_check::Report;
use firemesh_harness::sim::SimOptions;
use support::simulate_with_options;

/// The first `unit_count` boots run `aggregate`.
fn simulate_upgrade(unit_count: usize, script: &str) -> Report {
    let boot_count = AtomicUsize::new(0);
    let options = SimOptions {
        factory: Arc::new(move |boot| {
            match boot_count.fetch_add(1, Ordering::Relaxed) < unit_count {
                true => ProtocolKind::Aggregate.start(boot),
                false => ProtocolKind::default().start(boot),
            }
        }),
        ..SimOptions::new(ProtocolKind::default(), Some(1))
    };
    simulate_with_options(&format!("name = \"test\"\n{script}"), options)
}

/// The silent unit's last bundle has so many members that it exceeds a frame.
#[test]
fn a_silent_unit_survives_the_upgrade_and_reaches_a_node_with_an_empty_disk() {
    let report = simulate_upgrade(
        151,
        r#"
        duration_s = 66
        group = [
            { name = "crews", kind = "crew", count = 149, layout = { shape = "disc", center_m = [0, 0], radius_m = 500 } },
            { name = "silent", kind = "crew", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 500 } },
            { name = "wiped", kind = "crew", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 500 } },
        ]
        event = [
            { at_s = 14, action = "kill", group = "silent" },
            { at_s = 36, action = "kill", group = "crews", duration_s = 1 },
            { at_s = 36, action = "kill", group = "wiped", duration_s = 10, disk = "empty" },
        ]"#,
    );
    assert!(report.passed, "{}", report.format_verdict());
}

/// Only the history files of version 1 hold the two conflicting updates.
#[test]
fn a_conflict_from_before_the_upgrade_is_proved_after_it() {
    let report = simulate_upgrade(
        11,
        r#"
        duration_s = 60
        warmup_s = 4
        group = [
            { name = "west", kind = "crew", count = 5, layout = { shape = "line", from_m = [-500, 0], to_m = [0, 0] } },
            { name = "east", kind = "crew", count = 5, layout = { shape = "line", from_m = [100, 0], to_m = [500, 0] } },
            { name = "rogue", kind = "crew", count = 1, layout = { shape = "disc", center_m = [50, 0], radius_m = 10 } },
        ]
        rogue = [{ group = "rogue", behavior = "equivocate", across_partition = true, start_s = 8, end_s = 16 }]
        event = [
            { at_s = 6, action = "partition", sides = [["east"]], duration_s = 38 },
            { at_s = 29, action = "kill", group = "west", duration_s = 1 },
            { at_s = 29, action = "kill", group = "east", duration_s = 1 },
        ]"#,
    );
    assert!(report.passed, "{}", report.format_verdict());
    assert!(report.detection_ms_max.is_some());
}
