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
