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

#[cfg(test)]
mod tests {
    use super::*;

    /// Delivers `frame_count` frames together after each of `gaps_ms`, for 60 batches.
    fn measure_interval_ms(gaps_ms: &[Ms], frame_count: usize) -> Ms {
        let (mut detector, mut now_ms) = (BatchDetector::default(), 0);
        for gap_ms in gaps_ms.iter().cycle().take(60) {
            now_ms += gap_ms;
            (0..frame_count).for_each(|_| detector.observe_arrival(now_ms));
        }
        detector.get_interval_ms()
    }

    #[test]
    fn the_interval_is_that_of_the_batches_even_if_some_are_empty() {
        assert_eq!(measure_interval_ms(&[102], 20), 102);
        assert_eq!(measure_interval_ms(&[307, 614], 4), 307);
        assert_eq!(measure_interval_ms(&[5000], 20), MAX_INTERVAL_MS);
    }

    #[test]
    fn sparse_frames_and_a_listener_with_occasional_silences_have_no_batches() {
        assert_eq!(measure_interval_ms(&[102], 1), 0);
        assert_eq!(measure_interval_ms(&[15, 15, 90], 6), 0);
    }

    #[test]
    fn the_hold_grows_from_each_batch_until_the_next_is_due() {
        let mut detector = BatchDetector::default();
        (0..400).for_each(|index| detector.observe_arrival(index / 20 * 100));
        let holds_ms = [1900, 1940, 2500].map(|now_ms| detector.get_hold_ms(now_ms));
        assert_eq!(holds_ms, [0, 40, 100]);
    }
}
