//! Separates the slow drift of an autopilot's height estimate from sudden errors of either source.

use std::time::Duration;

use firemesh_types::Monotonic;

/// A sample that is further from the drift may be an error of either source.
const MAX_HEIGHT_ERROR_M: f64 = 20.0;
/// Of the low-pass filter.
const TIME_CONSTANT: Duration = Duration::from_secs(20);
/// The first sample after an outage counts for no longer than this.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Each value is a height of the estimate above one receiver's.
#[derive(Clone, Copy, Debug)]
pub(super) struct HeightDrift {
    sampled_at: Monotonic,
    latest_sample_m: f64,
    drift_m: f64,
    /// `drift_m` with the samples that were rejected since. It is adopted if they last.
    candidate_m: f64,
}

impl HeightDrift {
    pub fn new(now: Monotonic, sample_m: f64) -> Self {
        Self {
            sampled_at: now,
            latest_sample_m: sample_m,
            drift_m: sample_m,
            candidate_m: sample_m,
        }
    }

    /// Returns whether `sample_m` agrees with the drift. `margin_m` widens the tolerance.
    pub fn accept_sample(&mut self, now: Monotonic, sample_m: f64, margin_m: f64) -> bool {
        let interval = (now - self.sampled_at).min(MAX_SAMPLE_INTERVAL);
        let decay = (-interval.div_duration_f64(TIME_CONSTANT)).exp();
        let filtered_m =
            [self.drift_m, self.candidate_m].map(|old_m| sample_m + (old_m - sample_m) * decay);
        let accepted_m = (filtered_m.into_iter())
            .find(|drift_m| (sample_m - drift_m).abs() <= MAX_HEIGHT_ERROR_M + margin_m);
        *self = Self {
            sampled_at: now,
            latest_sample_m: sample_m,
            drift_m: accepted_m.unwrap_or(self.drift_m),
            candidate_m: accepted_m.unwrap_or(filtered_m[1]),
        };
        accepted_m.is_some()
    }

    /// Returns what to subtract from the estimate. The result lies between the two sources' heights,
    /// so it is right at once when the autopilot resets its estimate.
    pub fn get_correction_m(&self) -> f64 {
        (self.drift_m).clamp(self.latest_sample_m.min(0.0), self.latest_sample_m.max(0.0))
    }
}
