//! Detects a radio that delivers frames in batches, as Wi-Fi does to save power.
//!
//! The times of arrival show it whatever the load is, so no queue can pass for a batch interval.

use std::collections::VecDeque;

use firemesh_types::find_percentile;

use crate::parameters::*;

/// Frames that arrive within this time of each other are in one batch.
const MAX_SPACING_MS: Ms = 1;
/// A shorter pause is the node's own work on a batch.
const MIN_GAP_MS: Ms = 5;
const GAP_SAMPLE_COUNT: usize = 9;
/// A radio delivers in batches if over this share of frames arrives together with another.
const MIN_BATCHED_FRACTION: f64 = 0.55;
/// A shorter interval is the node's own sleep.
const MIN_INTERVAL_MS: Ms = 35;
const MAX_INTERVAL_MS: Ms = 420;

#[derive(Default)]
pub struct BatchDetector {
    arrived_ms: Option<Ms>,
    /// The running share of frames that arrive together with the one before.
    batched_fraction: f64,
    /// Before the last batches, newest first.
    gaps_ms: VecDeque<Ms>,
    interval_ms: Ms,
}

impl BatchDetector {
    pub fn observe_arrival(&mut self, arrived_ms: Ms) {
        let Some(previous_ms) = self.arrived_ms.replace(arrived_ms) else {
            return;
        };
        let silence_ms = arrived_ms - previous_ms;
        self.batched_fraction +=
            (f64::from(silence_ms <= MAX_SPACING_MS) - self.batched_fraction) / 32.0;
        if silence_ms <= MIN_GAP_MS {
            return;
        }
        self.gaps_ms.truncate(GAP_SAMPLE_COUNT - 1);
        self.gaps_ms.push_front(silence_ms);
        // An empty batch doubles a gap, so the shorter gaps show the interval.
        self.interval_ms = (self.batched_fraction > MIN_BATCHED_FRACTION)
            .then(|| find_percentile(self.gaps_ms.clone().into(), 30))
            .flatten()
            .filter(|gap_ms| *gap_ms >= MIN_INTERVAL_MS)
            .map_or(0, |gap_ms| gap_ms.min(MAX_INTERVAL_MS));
    }

    /// Returns how long the radio has been holding frames for the next batch.
    pub fn get_hold_ms(&self, now_ms: Ms) -> Ms {
        (self.arrived_ms).map_or(0, |arrived_ms| {
            (now_ms - arrived_ms).clamp(0, self.interval_ms)
        })
    }

    /// Returns 0 if frames arrive singly.
    pub fn get_interval_ms(&self) -> Ms {
        self.interval_ms
    }
}
