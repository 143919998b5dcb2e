//! Separates the slow drift of an autopilot's height estimate from sudden errors of either source.

use std::time::Duration;

use firemesh_types::Monotonic;

/// A sample that is further from the drift may be an error of either source.
const MAX_HEIGHT_ERROR_M: f64 = 20.0;
/// Of the low-pass filter.
const TIME_CONSTANT: Duration = Duration::from_secs(20);
/// The first sample after an outage counts for no longer than this.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The estimate has been reset if, between two samples, the receiver's height moved less than this
/// and the estimate moved this much further.
const MIN_RESET_STEP_M: f64 = MAX_HEIGHT_ERROR_M / 2.0;
/// After this long without a sample, the estimate may have drifted unseen.
const MAX_ESTABLISHED_GAP: Duration = Duration::from_secs(60);
/// A receiver has corrected itself if its stated error has shrunk to this share.
const CORRECTED_ERROR_RATIO: f64 = 0.5;

/// The sea-level heights of the two sources at one time.
#[derive(Clone, Copy, Debug)]
pub(super) struct HeightPair {
    pub estimate_m: f64,
    pub receiver_m: f64,
    /// As the receiver states it.
    pub receiver_error_m: Option<f64>,
}

impl HeightPair {
    pub fn compute_difference_m(self) -> f64 {
        self.estimate_m - self.receiver_m
    }

    fn is_reset_since(self, earlier: Self) -> bool {
        let receiver_step_m = (self.receiver_m - earlier.receiver_m).abs();
        receiver_step_m < MIN_RESET_STEP_M
            && (self.estimate_m - earlier.estimate_m).abs() > receiver_step_m + MIN_RESET_STEP_M
    }
}

/// Each value is a height of the estimate above one receiver's.
#[derive(Clone, Copy, Debug)]
pub(super) struct HeightDrift {
    sampled_at: Monotonic,
    latest_heights: HeightPair,
    /// The latest sample near the drift. An estimate can take seconds to move from it.
    settled_heights: Option<HeightPair>,
    drift_m: f64,
    /// `drift_m` with the samples that were rejected since. It is adopted if they last, unless
    /// `drift_m` is established.
    candidate_m: f64,
    /// How long samples have agreed with `drift_m`. `TIME_CONSTANT` establishes it.
    agreed_duration: Duration,
    /// The receiver's stated error in the latest sample that agreed.
    agreed_error_m: Option<f64>,
    /// How much longer a first difference must last, because it may be the receiver's error.
    unconfirmed_duration: Duration,
    /// `drift_m` and `unconfirmed_duration` before the latest reset, which may have been a spike.
    previous_drift: Option<(f64, Duration)>,
}

impl HeightDrift {
    pub fn new(now: Monotonic, heights: HeightPair) -> Self {
        let sample_m = heights.compute_difference_m();
        Self {
            sampled_at: now,
            latest_heights: heights,
            settled_heights: Some(heights),
            drift_m: sample_m,
            candidate_m: sample_m,
            agreed_duration: Duration::ZERO,
            agreed_error_m: heights.receiver_error_m,
            unconfirmed_duration: TIME_CONSTANT,
            previous_drift: None,
        }
    }

    /// Returns whether `heights` agree with the drift. `margin_m` widens the tolerance.
    pub fn agrees_with(&self, heights: HeightPair, margin_m: f64) -> bool {
        (heights.compute_difference_m() - self.drift_m).abs() <= MAX_HEIGHT_ERROR_M + margin_m
    }

    /// Returns whether a lasting difference may replace the drift. Once that is established, a
    /// receiver that leaves it is as likely wrong as right, so only more evidence decides.
    fn may_adopt_candidate(&self, heights: HeightPair, other_receiver_m: Option<f64>) -> bool {
        self.agreed_duration < TIME_CONSTANT
            || (heights.receiver_error_m.zip(self.agreed_error_m))
                .is_some_and(|(error_m, agreed_m)| error_m <= agreed_m * CORRECTED_ERROR_RATIO)
            || other_receiver_m
                .is_some_and(|other_m| (other_m - heights.receiver_m).abs() <= MAX_HEIGHT_ERROR_M)
    }

    /// Adds `heights` to the filter, and returns whether they agree with a confirmed drift.
    pub fn accept_sample(
        &mut self,
        now: Monotonic,
        heights: HeightPair,
        other_receiver_m: Option<f64>,
        margin_m: f64,
    ) -> bool {
        if now - self.sampled_at > MAX_ESTABLISHED_GAP {
            self.agreed_duration = Duration::ZERO;
        }
        let sample_m = heights.compute_difference_m();
        let agrees_with =
            |drift_m: f64| (sample_m - drift_m).abs() <= MAX_HEIGHT_ERROR_M + margin_m;
        // After a step of the receiver, a real climb or descent could bring its height back.
        if (heights.receiver_m - self.latest_heights.receiver_m).abs() >= MIN_RESET_STEP_M {
            self.settled_heights = None;
        }
        // A difference near zero shows no reset, because a receiver's error may equal the drift.
        let is_reset = (self
            .settled_heights
            .into_iter()
            .chain([self.latest_heights]))
        .any(|earlier| heights.is_reset_since(earlier));
        let is_first_difference_gone = !self.unconfirmed_duration.is_zero() && agrees_with(0.0);
        if !self.agrees_with(heights, margin_m) && (is_reset || is_first_difference_gone) {
            let (drift_m, unconfirmed_duration) = (self.previous_drift)
                .filter(|&(drift_m, _)| agrees_with(drift_m) && !agrees_with(0.0))
                .unwrap_or((sample_m, TIME_CONSTANT));
            *self = Self {
                drift_m,
                unconfirmed_duration,
                previous_drift: Some((self.drift_m, self.unconfirmed_duration)),
                ..Self::new(now, heights)
            };
        }
        let interval = (now - self.sampled_at).min(MAX_SAMPLE_INTERVAL);
        let decay = (-interval.div_duration_f64(TIME_CONSTANT)).exp();
        let filtered_m =
            [self.drift_m, self.candidate_m].map(|old_m| sample_m + (old_m - sample_m) * decay);
        let choice_count = 1 + usize::from(self.may_adopt_candidate(heights, other_receiver_m));
        let accepted_m =
            (filtered_m.into_iter().take(choice_count)).find(|&drift_m| agrees_with(drift_m));
        let (agreed_duration, agreed_error_m) = match accepted_m {
            Some(_) if agrees_with(filtered_m[0]) => {
                (self.agreed_duration + interval, heights.receiver_error_m)
            }
            Some(_) => (Duration::ZERO, heights.receiver_error_m),
            None => (self.agreed_duration, self.agreed_error_m),
        };
        *self = Self {
            sampled_at: now,
            latest_heights: heights,
            settled_heights: ((sample_m - self.drift_m).abs() < MIN_RESET_STEP_M / 2.0)
                .then_some(heights)
                .or(self.settled_heights),
            agreed_duration,
            agreed_error_m,
            previous_drift: self.previous_drift,
            drift_m: accepted_m.unwrap_or(self.drift_m),
            candidate_m: accepted_m.unwrap_or(filtered_m[1]),
            unconfirmed_duration: match self.drift_m.abs() <= MAX_HEIGHT_ERROR_M + margin_m {
                true => Duration::ZERO,
                false if accepted_m.is_none() => self.unconfirmed_duration,
                false => self.unconfirmed_duration.saturating_sub(interval),
            },
        };
        accepted_m.is_some() && self.unconfirmed_duration.is_zero()
    }

    /// Returns what to subtract from the estimate. The result lies between the two sources' heights,
    /// so it is right at once when the autopilot resets its estimate.
    pub fn get_correction_m(&self) -> f64 {
        let sample_m = self.latest_heights.compute_difference_m();
        (self.drift_m).clamp(sample_m.min(0.0), sample_m.max(0.0))
    }
}
