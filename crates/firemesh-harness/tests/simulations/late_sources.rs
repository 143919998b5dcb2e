//! Fleets whose fixes arrive late.

use std::sync::Arc;
use std::time::Duration;

use firemesh_check::report::Phase;
use firemesh_check::{Clause, Promise, Report};
use firemesh_harness::sim::SimOptions;
use firemesh_proto::{Input, Output, Protocol, ProtocolKind};
use firemesh_types::{KeyId, Monotonic, ProtocolStatus};

use crate::support::{assert_only_known_violations, simulate_text, simulate_with_options};

/// A node whose operator has set `max_delay_ms`.
struct ConfiguredNode {
    node: Box<dyn Protocol>,
    max_delay: Option<Duration>,
}

impl Protocol for ConfiguredNode {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        if let Some(max_delay) = self.max_delay.take().map(Some) {
            (self.node).handle_input(now, Input::PositionSourceStarted { max_delay }, outputs);
        }
        self.node.handle_input(now, input, outputs);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        self.node.poll(now, outputs)
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        self.node.get_status(now)
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.node.export_proof(key)
    }
}

fn simulate_late_fleet(max_delay: Option<Duration>) -> Report {
    let mut options = SimOptions::new(ProtocolKind::default(), Some(1));
    options.factory = Arc::new(move |boot| {
        Box::new(ConfiguredNode {
            node: ProtocolKind::default().start(boot),
            max_delay,
        })
    });
    let scenario = r#"
        name = "late-sources"
        duration_s = 20
        channel = { radio = "ip" }
        group = [
            { name = "crews", kind = "crew", count = 8, source_delay_ms = [50, 450], layout = { shape = "disc", center_m = [0, 0], radius_m = 1500 } },
            { name = "drones", kind = "drone", count = 3, source_delay_ms = [20, 150], layout = { shape = "disc", center_m = [0, 0], radius_m = 1500 } },
        ]"#;
    simulate_with_options(scenario, options)
}

#[test]
fn late_sources_keep_every_promise() {
    assert_only_known_violations(&simulate_late_fleet(None), &[]);
}

#[test]
fn a_node_that_allows_for_no_delay_understates_its_maximum_ages() {
    let report = simulate_late_fleet(Some(Duration::ZERO));
    assert_only_known_violations(&report, &[Clause::MaxAgeTooLow]);
    assert!(report.promises[&Promise::Monotonicity].violations > 0);
}

#[test]
fn late_sources_cause_no_loss_on_a_clear_channel() {
    let report = simulate_text(
        r#"
        name = "late-sources"
        duration_s = 30
        channel = { radio = "ip" }
        group = [
            { name = "crews", kind = "crew", count = 24, source_delay_ms = [50, 450], layout = { shape = "disc", center_m = [0, 0], radius_m = 4000 } },
            { name = "drones", kind = "drone", count = 8, source_delay_ms = [20, 150], layout = { shape = "disc", center_m = [0, 0], radius_m = 1500 } },
        ]"#,
    );
    let phases_ms = report.latency_phases_ms.unwrap();
    for phase in [Phase::UplinkRepeats, Phase::Repeats, Phase::Pull] {
        assert_eq!(phases_ms[&phase].percentiles.p99, 0, "phase = {phase:?}");
    }
}
