//! Measures how long each status of a peer was on its way, so that its time can serve the clock.
//!
//! A status bounds the offset between the two connection clocks from one side, and its echo from the other. The
//! tightest bounds of all statuses count, so a queue that builds later in either direction moves no estimate.

use std::time::Duration;

use firemesh_types::Ms;

/// Of two clocks against each other.
const MAX_DRIFT: f64 = 200e-6;

/// A larger error of the first statuses may come from the handshake's queue, which is in one direction.
const MAX_FIRST_ERROR: Duration = Duration::from_millis(150);
const FIRST_SAMPLE_COUNT: usize = 3;

#[derive(Default)]
pub struct TimeFilter {
    /// When the bounds held, and the least and greatest value of the peer's clock less this node's.
    bounds: Option<(Ms, [f64; 2])>,
    sample_count: usize,
}

impl TimeFilter {
    /// Returns whether the last estimate, with `error`, may set the clock.
    pub fn is_settled(&self, error: Duration) -> bool {
        error <= MAX_FIRST_ERROR || self.sample_count > FIRST_SAMPLE_COUNT
    }

    /// Takes a status that has the peer's `sent_ms` and arrives at `now_ms`. Returns the best estimate
    /// of its delay, and by how much the true delay can be longer.
    pub fn measure_delay(&mut self, now_ms: Ms, sent_ms: Ms, round_trip_ms: Ms) -> (Ms, Duration) {
        self.sample_count = self.sample_count.saturating_add(1);
        let offset_ms = sent_ms as f64 - now_ms as f64;
        let sample = [offset_ms, offset_ms + round_trip_ms as f64];
        let merged = self.bounds.map(|(at_ms, [min_ms, max_ms])| {
            let drift_ms = MAX_DRIFT * (now_ms - at_ms) as f64;
            [
                sample[0].max(min_ms - drift_ms),
                sample[1].min(max_ms + drift_ms),
            ]
        });
        // Bounds that contradict the earlier ones follow a jump of either clock.
        let [min_ms, max_ms] =
            (merged.filter(|[min_ms, max_ms]| min_ms <= max_ms)).unwrap_or(sample);
        self.bounds = Some((now_ms, [min_ms, max_ms]));
        let error_ms = ((max_ms - min_ms) / 2.0).ceil() as u64;
        (
            (min_ms.midpoint(max_ms) - offset_ms).round() as Ms,
            Duration::from_millis(error_ms),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_queue_in_either_direction_moves_no_estimate() {
        let mut filter = TimeFilter::default();
        // The peer's clock is 5 s ahead, and each direction takes 300 ms when it is idle.
        let mut measure = |now_ms: Ms, outbound_ms: Ms, inbound_ms: Ms| {
            filter.measure_delay(now_ms, now_ms + 5000 - inbound_ms, outbound_ms + inbound_ms)
        };
        assert_eq!(measure(1000, 900, 300), (600, Duration::from_millis(600)));
        assert_eq!(measure(2000, 300, 2000), (2000, Duration::from_millis(301)));
        assert_eq!(measure(30_000, 4000, 700).0, 700);
    }

    #[test]
    fn a_jump_of_a_clock_replaces_the_bounds() {
        let mut filter = TimeFilter::default();
        filter.measure_delay(1000, 1000, 100);
        assert_eq!(
            filter.measure_delay(2000, 60_000, 100),
            (50, Duration::from_millis(50))
        );
    }
}
