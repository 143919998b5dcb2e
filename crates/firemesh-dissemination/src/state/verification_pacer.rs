//! Spaces a listener's signature checks by the time that they wait for the processor.
//!
//! Each job has a fixed cost, and late bundles arrive one by one. Without a pause, a busy processor
//! would make bundles late, and late bundles would keep the processor busy.

use crate::parameters::*;

#[derive(Default)]
pub struct VerificationPacer {
    /// When an idle processor would finish the last job. A large job is efficient, and needs no pause.
    pub expected_end_ms: Ms,
    /// The end of the pause after the last job.
    pub ready_ms: Ms,
}

impl VerificationPacer {
    pub fn finish_job(&mut self, now_ms: Ms) {
        let pause_ms =
            VERIFY_PAUSE_FACTOR * (now_ms - self.expected_end_ms - VERIFY_MARGIN_MS).max(0);
        self.ready_ms = now_ms + pause_ms.min(MAX_VERIFY_PAUSE_MS);
    }
}
