//! The wait for a receiver's datum after a reconnection.
//!
//! A receiver may declare its datum only every 30 s, and the link may now lead to another receiver
//! that declares none. So neither the previous datum nor WGS 84 can be assumed.

use crate::time::DAY_MS;

/// Spans two declarations at an interval of 30 s.
const TIMEOUT_MS: i64 = 65_000;
/// A gap or a jump in the receiver's time counts for no more than this.
const MAX_STEP_MS: i64 = 2000;

pub(crate) const PENDING_WARNING: &str = "the receiver's positions are refused until it declares \
    its datum again, or for 65 s, because its link has named another datum than WGS 84; set every \
    receiver on that link to WGS 84";

#[derive(Debug, Default)]
pub(crate) struct DatumConfirmation {
    remaining_ms: i64,
    last_time_ms: Option<i64>,
}

impl DatumConfirmation {
    /// Starts a new connection. One that is pending starts over.
    pub fn restart(&mut self, had_other_datum: bool) {
        if had_other_datum || self.is_pending() {
            (self.remaining_ms, self.last_time_ms) = (TIMEOUT_MS, None);
        }
    }

    pub fn is_pending(&self) -> bool {
        self.remaining_ms > 0
    }

    pub fn confirm(&mut self) {
        self.remaining_ms = 0;
    }

    /// Takes the Unix time or the time of day of each position.
    pub fn count_position(&mut self, time_ms: i64) {
        if let Some(last_ms) = self.last_time_ms.replace(time_ms) {
            // A sentence that lags behind its successor steps back.
            let step_ms = (time_ms - last_ms + DAY_MS / 2).rem_euclid(DAY_MS) - DAY_MS / 2;
            if self.is_pending() {
                self.remaining_ms -= step_ms.clamp(-MAX_STEP_MS, MAX_STEP_MS);
            }
        }
    }
}
