//! A large perimeter that is submitted at one end of a fleet on a slow channel.

use std::path::Path;
use std::time::Duration;

use firemesh_check::{Clause, Promise};
use firemesh_harness::fleet::Fleet;
use firemesh_harness::scenario::{Overrides, Scenario};
use firemesh_proto::{Input, Output, Protocol};
use firemesh_types::{MAX_PERIMETER_BYTES, Monotonic, UnitId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::interceptor::{Interceptor, simulate_intercepted};
use crate::support::assert_only_known_violations;

const SUBMISSION_S: u64 = 20;
const LAST_CREW: UnitId = UnitId(27);

struct Submission {
    record: Vec<u8>,
    due_time: Option<Monotonic>,
}

impl Interceptor for Submission {
    fn intercept(&mut self, node: &mut dyn Protocol, now: Monotonic, outputs: &mut Vec<Output>) {
        if self.due_time.take_if(|time| *time <= now).is_some() {
            node.handle_input(now, Input::Record(&self.record), outputs);
        }
    }

    fn get_due_time(&self) -> Option<Monotonic> {
        self.due_time
    }
}

fn count_late_pairs(seed: u64) -> u64 {
    let text = format!(
        r#"
        name = "test"
        seed = {seed}
        duration_s = 90
        warmup_s = {SUBMISSION_S}
        channel = {{ radio = "ip", bitrate_bps = 217_000 }}
        jammer = [{{ pattern = "random", loss = 0.4 }}]
        group = [
            {{ name = "crews", kind = "crew", count = 28, speed_mps = 2, roam_m = 90, layout = {{ shape = "line", from_m = [0, 0], to_m = [15000, 0] }} }},
            {{ name = "drones", kind = "drone", count = 12, speed_mps = 13, layout = {{ shape = "line", from_m = [700, 0], to_m = [14300, 0] }} }},
        ]"#
    );
    // The scenario's seed fixes the authority's key.
    let scenario = Scenario::parse(Path::new("test.toml"), text.clone(), Overrides::default());
    let mut fleet = Fleet::enroll(&scenario.unwrap()).unwrap();
    let mut payload = vec![0; MAX_PERIMETER_BYTES];
    ChaCha8Rng::seed_from_u64(seed).fill(&mut payload[..]);
    let record = fleet.sign_perimeter(payload).unwrap().encode();
    let report = simulate_intercepted(&text, move |boot| Submission {
        record: record.clone(),
        due_time: (boot.identity.certificate.key.unit == LAST_CREW)
            .then(|| boot.now + Duration::from_secs(SUBMISSION_S)),
    });
    assert_only_known_violations(&report, &[Clause::LateUpdate]);
    report.promises[&Promise::Delivery].violations
}

/// Known issue "A large perimeter on a slow channel".
#[test]
#[should_panic(expected = "updates are late")]
fn largest_perimeter_makes_no_update_late_on_a_slow_channel() {
    let late_counts: Vec<_> = (1..=4).into_par_iter().map(count_late_pairs).collect();
    assert_eq!(late_counts, [0; 4], "updates are late");
}
