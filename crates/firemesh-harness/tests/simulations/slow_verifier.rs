//! Nodes whose thread for ordinary signature checks waits for a saturated processor.

use std::time::Duration;

use firemesh_check::Clause;
use firemesh_proto::{Output, Protocol};
use firemesh_types::Monotonic;

use crate::interceptor::{Interceptor, simulate_intercepted};
use crate::support::assert_only_known_violations;

/// Starts the waiting jobs `scheduling_delay` after the first of them.
struct SlowVerifier {
    scheduling_delay: Duration,
    waiting_jobs: Vec<Output>,
    start_time: Option<Monotonic>,
}

impl Interceptor for SlowVerifier {
    fn intercept(&mut self, _: &mut dyn Protocol, now: Monotonic, outputs: &mut Vec<Output>) {
        let is_ordinary_job =
            |output: &mut Output| matches!(output, Output::Verify { is_urgent, .. } if !*is_urgent);
        for job in outputs.extract_if(.., is_ordinary_job) {
            self.start_time.get_or_insert(now + self.scheduling_delay);
            self.waiting_jobs.push(job);
        }
        if self.start_time.take_if(|time| *time <= now).is_some() {
            outputs.append(&mut self.waiting_jobs);
        }
    }

    fn get_due_time(&self) -> Option<Monotonic> {
        self.start_time
    }
}

/// Returns the sum over two seeds.
fn measure_utilization(scheduling_delay: Duration) -> f64 {
    let simulate_seed = |seed| {
        let text = format!(
            r#"
            name = "test"
            seed = {seed}
            duration_s = 25
            channel = {{ radio = "ip", frame_overhead_bytes = 135 }}
            jammer = [{{ pattern = "random", loss = 0.4 }}]
            group = [
                {{ name = "crews", kind = "crew", count = 35, layout = {{ shape = "ellipse", center_m = [0, 0], radii_m = [11000, 7000], width_m = 700 }} }},
                {{ name = "drones", kind = "drone", count = 15, layout = {{ shape = "ellipse", center_m = [0, 0], radii_m = [11000, 7000], width_m = 700 }} }},
            ]"#
        );
        let report = simulate_intercepted(&text, move |_| SlowVerifier {
            scheduling_delay,
            waiting_jobs: Vec::new(),
            start_time: None,
        });
        assert_only_known_violations(&report, &[Clause::LateUpdate]);
        report.airtime.utilization
    };
    (1..=2).map(simulate_seed).sum()
}

/// Known issue "A processor that is fully used".
#[test]
#[should_panic(expected = "the airtime grows")]
fn slow_signature_checks_add_no_airtime() {
    let growth_factor =
        measure_utilization(Duration::from_millis(500)) / measure_utilization(Duration::ZERO);
    assert!(
        growth_factor < 1.25,
        "the airtime grows by a factor of {growth_factor:.2}"
    );
}
