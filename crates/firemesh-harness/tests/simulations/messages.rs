//! Emergencies and an order beside rogues, a partition, key changes and lost disks.

use firemesh_check::report::MessageKind;

use crate::support::{assert_only_known_violations, simulate_text};

#[test]
fn evacuation_keeps_every_promise() {
    let report = simulate_text(include_str!("../../../../scenarios/evacuation-60.toml"));
    assert_only_known_violations(&report, &[]);
    let kinds = [
        MessageKind::Emergency,
        MessageKind::Order,
        MessageKind::Receipt,
        MessageKind::Acknowledgement,
    ];
    assert!(report.latency_messages_ms.keys().eq(&kinds));
}

#[test]
fn receipts_of_a_large_order_take_no_records_beside_health_reports() {
    let report = simulate_text(
        r#"
        name = "large-order"
        duration_s = 26
        health_reports = true
        channel = { radio = "ip" }
        jammer = [{ pattern = "random", loss = 0.4 }]
        group = [
            { name = "crews", kind = "crew", count = 90, layout = { shape = "disc", center_m = [0, 0], radius_m = 3000 } },
            { name = "drones", kind = "drone", count = 10, layout = { shape = "disc", center_m = [0, 0], radius_m = 2000 } },
            { name = "command", kind = "viewer", role = "command", count = 1, layout = { shape = "disc", center_m = [0, 0], radius_m = 100 } },
        ]
        event = [{ at_s = 12, action = "order", group = "command", to = ["crews", "drones"] }]
        "#,
    );
    assert_only_known_violations(&report, &[]);
    assert!((report.latency_messages_ms).contains_key(&MessageKind::Acknowledgement));
    let airtime = serde_json::to_value(&report.airtime).unwrap();
    let record_share = airtime["utilization_by_cause"]["record"].as_f64().unwrap();
    assert!(record_share < 0.001, "record_share = {record_share}");
}
