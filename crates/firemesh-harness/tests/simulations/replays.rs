//! An outsider repeats a small fleet's frames to any node, in range of their sender or not.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use firemesh_harness::sim::SimOptions;
use firemesh_proto::{Input, Output, Protocol, ProtocolKind};
use firemesh_types::{KeyId, LinkId, Monotonic, ProtocolStatus, UnitId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::simulate_with_options;

const UNIT_COUNT: usize = 15;

struct Replayer {
    rng: ChaCha8Rng,
    copy_count: usize,
    frames: Vec<Vec<u8>>,
    /// By unit.
    inboxes: [Vec<Vec<u8>>; UNIT_COUNT],
}

impl Replayer {
    fn record_frame(&mut self, frame: &[u8]) {
        self.frames.push(frame.to_vec());
        for _ in 0..self.copy_count {
            // The exponent spreads the ages evenly over orders of magnitude, as in the black box.
            let distance = (self.frames.len() as f64).powf(self.rng.random()) as usize;
            let frame = self.frames[self.frames.len() - distance].clone();
            self.inboxes[self.rng.random_range(0..UNIT_COUNT)].push(frame);
        }
    }
}

struct ReplayTarget {
    inner: Box<dyn Protocol>,
    unit: UnitId,
    replayer: Arc<Mutex<Replayer>>,
}

impl Protocol for ReplayTarget {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        self.inner.handle_input(now, input, outputs);
    }

    /// `outputs` also has what `handle_input` added since the last poll.
    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        let mut replayer = self.replayer.lock().unwrap();
        for frame in replayer.inboxes[self.unit.to_index()].drain(..) {
            self.inner
                .handle_input(now, Input::Frame(LinkId::PRIMARY, &frame), outputs);
        }
        let next_poll = self.inner.poll(now, outputs);
        for output in outputs.iter() {
            if let Output::Transmit { frame, .. } = output {
                replayer.record_frame(frame);
            }
        }
        next_poll
    }

    fn get_receive_delay(&self) -> Duration {
        self.inner.get_receive_delay()
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        self.inner.get_status(now)
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.inner.export_proof(key)
    }
}

/// Returns the sum of the p99 latencies of three seeds, with `copy_count` replays for each frame.
fn measure_latency_ms(copy_count: usize) -> u64 {
    let measure_seed = |seed| {
        let replayer = Arc::new(Mutex::new(Replayer {
            rng: ChaCha8Rng::seed_from_u64(seed),
            copy_count,
            frames: Vec::new(),
            inboxes: Default::default(),
        }));
        let options = SimOptions {
            factory: Arc::new(move |boot| {
                Box::new(ReplayTarget {
                    unit: boot.identity.certificate.key.unit,
                    replayer: replayer.clone(),
                    inner: ProtocolKind::Rotating.start(boot),
                })
            }),
            ..SimOptions::new(ProtocolKind::Rotating, Some(1))
        };
        let scenario = format!(
            r#"
            name = "test"
            seed = {seed}
            duration_s = 30
            channel = {{ radio = "ip", fading_loss = 0.4, range_air_ground_m = 3000, range_air_air_m = 6000 }}
            group = [
                {{ name = "crews", kind = "crew", count = 10, layout = {{ shape = "line", from_m = [300, 0], to_m = [8700, 0] }} }},
                {{ name = "drones", kind = "drone", count = 5, layout = {{ shape = "line", from_m = [900, 0], to_m = [8100, 0] }} }},
            ]"#
        );
        let report = simulate_with_options(&scenario, options);
        assert!(report.passed, "{}", report.format_verdict());
        report.latency_ms.unwrap().p99
    };
    (1..=3).map(measure_seed).sum()
}

/// False links shrink the forwarder set, and leave the far units to pull what no forwarder sends them.
#[test]
fn replays_from_afar_do_not_delay_updates() {
    let [undisturbed_ms, replayed_ms] = [0, 3].map(measure_latency_ms);
    assert!(
        4 * replayed_ms <= 5 * undisturbed_ms,
        "{replayed_ms} ms with replays, and {undisturbed_ms} ms without"
    );
}
