//! A unit changes its key, and the first frames with its new certificate are lost.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use firemesh_harness::sim::SimOptions;
use firemesh_proto::parameters::MIN_RECORD_BYTES;
use firemesh_proto::{Input, Output, Protocol, ProtocolKind};
use firemesh_types::{FrameType, KeyId, Monotonic, ProtocolStatus};

use crate::support::simulate_with_options;

const LOST_FRAME_COUNT: usize = 9;

struct RecordLoss {
    inner: Box<dyn Protocol>,
    /// The frames of `FrameType::Record` that are still to be lost.
    remaining_count: usize,
    loss_times: Arc<Mutex<Vec<Monotonic>>>,
}

impl RecordLoss {
    /// A lost frame keeps its airtime and its send report, and no receiver can decode it.
    fn corrupt_records(&mut self, now: Monotonic, outputs: &mut [Output]) {
        for output in outputs {
            if let Output::Transmit {
                frame, frame_type, ..
            } = output
                && *frame_type == FrameType::Record
                && frame.len() >= MIN_RECORD_BYTES
                && self.remaining_count > 0
            {
                frame.fill(u8::MAX);
                self.remaining_count -= 1;
                self.loss_times.lock().unwrap().push(now);
            }
        }
    }
}

impl Protocol for RecordLoss {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        if matches!(input, Input::Identity(_)) {
            self.remaining_count = LOST_FRAME_COUNT;
        }
        let first_index = outputs.len();
        self.inner.handle_input(now, input, outputs);
        self.corrupt_records(now, &mut outputs[first_index..]);
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        let first_index = outputs.len();
        let next_poll = self.inner.poll(now, outputs);
        self.corrupt_records(now, &mut outputs[first_index..]);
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

#[test]
fn updates_stay_on_time_although_nine_copies_of_a_new_certificate_are_lost() {
    for seed in 1..=3 {
        let loss_times = Arc::<Mutex<Vec<Monotonic>>>::default();
        let shared_times = loss_times.clone();
        let options = SimOptions {
            factory: Arc::new(move |boot| {
                Box::new(RecordLoss {
                    inner: ProtocolKind::Rotating.start(boot),
                    remaining_count: 0,
                    loss_times: shared_times.clone(),
                })
            }),
            ..SimOptions::new(ProtocolKind::Rotating, Some(1))
        };
        let text = format!(
            r#"
            name = "test"
            seed = {seed}
            duration_s = 26
            group = [{{ name = "crews", kind = "crew", count = 6, layout = {{ shape = "line", from_m = [0, 0], to_m = [2500, 0] }} }}]
            event = [{{ at_s = 12, action = "rotate_key", group = "crews", count = 1 }}]"#
        );
        let report = simulate_with_options(&text, options);
        assert!(report.passed, "{}", report.format_verdict());
        // The old key's thief meets the deadline too, so the verdict alone does not show a delay.
        let loss_times = loss_times.lock().unwrap();
        let duration = loss_times[LOST_FRAME_COUNT - 1] - loss_times[0];
        assert!(duration < Duration::from_secs(2), "{duration:?}");
    }
}
