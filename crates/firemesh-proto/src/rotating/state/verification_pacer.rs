//! Spaces a listener's signature checks by the time that they take.
//!
//! Each job has a fixed cost, and late bundles arrive one by one. Without a pause, a busy processor
//! would make bundles late, and late bundles would keep the processor busy.

use crate::rotating::parameters::*;

#[derive(Default)]
pub struct VerificationPacer {
    start_ms: Ms,
    /// The end of the pause after the last job.
    pub ready_ms: Ms,
}

impl VerificationPacer {
    pub fn start_job(&mut self, now_ms: Ms) {
        self.start_ms = now_ms;
    }

    pub fn finish_job(&mut self, now_ms: Ms) {
        let pause_ms = VERIFY_PAUSE_FACTOR * (now_ms - self.start_ms - USUAL_VERIFY_MS).max(0);
        self.ready_ms = now_ms + pause_ms.min(MAX_VERIFY_PAUSE_MS);
    }
}
