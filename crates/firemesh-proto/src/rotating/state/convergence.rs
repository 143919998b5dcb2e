//! Tells whether silent units are returning, as after a boot or a heal. Other heads that look
//! silent are then likely to be superseded in a moment, so none is requested or sent.

use firemesh_types::Monotonic;

use crate::common::budget::Budget;
use crate::rotating::parameters::*;

pub struct Convergence {
    /// When the last convergence began.
    pub start_ms: Ms,
    end_ms: Ms,
    /// In milliseconds, so that units that keep returning cannot hide a silent one.
    budget: Budget,
}

impl Default for Convergence {
    fn default() -> Self {
        Self {
            end_ms: NEVER,
            start_ms: NEVER,
            budget: Budget::new(1000.0 * CONVERGENCE_SHARE, MAX_CONVERGENCE_MS as f64),
        }
    }
}

impl Convergence {
    pub fn is_active(&self, now_ms: Ms) -> bool {
        now_ms < self.end_ms
    }

    /// Returns whether this starts a convergence.
    pub fn observe_return(&mut self, now: Monotonic, now_ms: Ms) -> bool {
        let was_active = self.is_active(now_ms);
        if !was_active {
            self.start_ms = now_ms;
        }
        let extension_ms = now_ms + CONVERGENCE_MS - self.end_ms.max(now_ms);
        if self.budget.try_spend(now, extension_ms as f64) {
            self.end_ms = now_ms + CONVERGENCE_MS;
        }
        !was_active && self.is_active(now_ms)
    }
}
