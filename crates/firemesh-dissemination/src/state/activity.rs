//! What the node has recently sent and overheard, and when it must be polled.

use crate::parameters::*;

/// What one task has done or heard, and others depend on.
pub struct Activity {
    /// How much of the budget for data frames is left, from 0 to 1.
    pub push_fill_fraction: f64,
    /// Until then the node sends digests although no forwarder set has it.
    pub advertise_until_ms: Ms,
    /// When the node last listed an item, in a digest or in parity.
    pub advertised_ms: Ms,
    /// When the node last published a notice.
    pub published_ms: Ms,
    /// When any unit was last overheard, and when the last blackout ended.
    pub overheard_ms: Ms,
    pub silence_end_ms: Ms,
    /// When the stride last was `timing.recent_stride`.
    pub(crate) stride_ms: Ms,
}

impl Default for Activity {
    fn default() -> Self {
        Self {
            push_fill_fraction: 1.0,
            advertise_until_ms: NEVER,
            advertised_ms: NEVER,
            published_ms: NEVER,
            overheard_ms: NEVER,
            silence_end_ms: NEVER,
            stride_ms: NEVER,
        }
    }
}

#[derive(Default)]
pub struct Timer {
    /// The earliest time for which a task has asked in this poll.
    pub wake_ms: Ms,
}
