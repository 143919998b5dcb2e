//! Turns a peer's statuses into answers for the clock, as NTP's clock filter does.

use std::time::Duration;

use firemesh_clock::TimeAnswer;
use firemesh_types::{Monotonic, Ms};

/// The narrowest sample of each such period renews the answer.
const PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct TimeSample {
    pub arrival: Monotonic,
    pub answer: TimeAnswer,
    pub round_trip: Duration,
}

#[derive(Default)]
pub struct TimeFilter {
    taken: Option<(Monotonic, Duration)>,
    narrowest: Option<TimeSample>,
}

impl TimeSample {
    /// The estimate counts half of the round trip as the way here, which on a satellite link is
    /// 300 ms. The upper bound counts all of it.
    pub fn new(arrival: Monotonic, mut answer: TimeAnswer, round_trip_ms: Ms) -> Self {
        answer.time_ms = answer.time_ms.saturating_add(round_trip_ms / 2);
        let round_trip = Duration::from_millis(round_trip_ms.unsigned_abs().div_ceil(2));
        Self {
            arrival,
            answer,
            round_trip,
        }
    }

    fn get_width(&self) -> Duration {
        self.round_trip + Duration::from_millis(self.answer.uncertainty_ms.into())
    }
}

impl TimeFilter {
    /// Returns a sample for the clock. Most have waited in a queue, and would only widen its bounds.
    pub fn add_sample(&mut self, sample: TimeSample) -> Option<TimeSample> {
        let now = sample.arrival;
        let narrowest =
            (self.narrowest.take()).filter(|held| held.get_width() < sample.get_width());
        let width = self
            .narrowest
            .insert(narrowest.unwrap_or(sample))
            .get_width();
        if (self.taken).is_some_and(|(at, taken_width)| now - at < PERIOD && width >= taken_width) {
            return None;
        }
        self.taken = Some((now, width));
        self.narrowest.take()
    }
}
