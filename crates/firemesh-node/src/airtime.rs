//! The share of the channel that this node sends and hears.

use firemesh_types::{Monotonic, RadioProfile};

pub(crate) struct AirtimeMeter {
    profile: RadioProfile,
    bit_count: u64,
    window_start: Monotonic,
}

impl AirtimeMeter {
    pub fn new(profile: RadioProfile, now: Monotonic) -> Self {
        Self {
            profile,
            bit_count: 0,
            window_start: now,
        }
    }

    pub fn count_frame(&mut self, frame: &[u8]) {
        self.bit_count += 8 * (frame.len() as u64 + u64::from(self.profile.frame_overhead_bytes));
    }

    /// Returns the share of the time since the previous call that the counted frames took.
    pub fn take_fraction(&mut self, now: Monotonic) -> f64 {
        let window = now - std::mem::replace(&mut self.window_start, now);
        let capacity_bits = window.as_secs_f64() * f64::from(self.profile.bitrate_bps);
        std::mem::take(&mut self.bit_count) as f64 / capacity_bits.max(1.0)
    }
}
