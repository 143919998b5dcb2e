//! The offset between another machine's clock and the harness's, from the link's own messages.
//!
//! No message arrives before it is sent, so each round trip bounds the offset from both sides,
//! however asymmetric the network is.

use std::collections::VecDeque;

/// Bounds on the machine's clock minus the harness's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OffsetBounds {
    pub lower_micros: i64,
    pub upper_micros: i64,
}

/// Intersects the bounds of the last few seconds.
#[derive(Default)]
pub struct OffsetEstimator {
    /// The intersection for each second of the harness's clock.
    windows: VecDeque<(i64, OffsetBounds)>,
}

const WINDOW_COUNT: usize = 4;
/// Two clocks that each drift by 100 parts per million, over all windows.
const MAX_DRIFT_MICROS: i64 = 200 * WINDOW_COUNT as i64;

impl OffsetBounds {
    pub fn get_estimate_micros(self) -> i64 {
        self.lower_micros.midpoint(self.upper_micros)
    }

    /// Returns the largest possible error of the estimate.
    pub fn get_error_bound_micros(self) -> u64 {
        (self.upper_micros.abs_diff(self.lower_micros) / 2).saturating_add(MAX_DRIFT_MICROS as u64)
    }

    fn intersect(self, other: Self) -> Self {
        Self {
            lower_micros: self.lower_micros.max(other.lower_micros),
            upper_micros: self.upper_micros.min(other.upper_micros),
        }
    }
}

impl OffsetEstimator {
    /// Adds the bounds of a round trip that ended at `now_micros`, and returns the tightest ones.
    pub fn add_sample(&mut self, now_micros: i64, sample: OffsetBounds) -> OffsetBounds {
        let second = now_micros.div_euclid(1_000_000);
        match self.windows.back_mut() {
            Some((last_second, bounds)) if *last_second == second => {
                *bounds = bounds.intersect(sample)
            }
            _ => self.windows.push_back((second, sample)),
        }
        if self.windows.len() > WINDOW_COUNT {
            self.windows.pop_front();
        }
        let bounds = self
            .windows
            .iter()
            .fold(sample, |bounds, window| bounds.intersect(window.1));
        if bounds.lower_micros > bounds.upper_micros.saturating_add(MAX_DRIFT_MICROS) {
            // The clock stood still, as in a suspended virtual machine.
            self.windows = VecDeque::from([(second, sample)]);
            return sample;
        }
        bounds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_sample(
        offset_micros: i64,
        [outbound_micros, inbound_micros]: [i64; 2],
    ) -> OffsetBounds {
        OffsetBounds {
            lower_micros: offset_micros - inbound_micros,
            upper_micros: offset_micros + outbound_micros,
        }
    }

    #[test]
    fn estimate_uses_the_fastest_message_of_each_direction() {
        let mut estimator = OffsetEstimator::default();
        estimator.add_sample(0, build_sample(7_000_000, [300, 90_000]));
        let bounds = estimator.add_sample(1_500_000, build_sample(7_000_000, [50_000, 100]));
        assert_eq!(bounds.get_estimate_micros(), 7_000_100);
        assert_eq!(bounds.get_error_bound_micros(), 200 + 800);
    }

    #[test]
    fn estimate_follows_a_clock_that_stood_still() {
        let mut estimator = OffsetEstimator::default();
        estimator.add_sample(0, build_sample(7_000_000, [100, 100]));
        let bounds = estimator.add_sample(5_000_000, build_sample(2_000_000, [100, 100]));
        assert_eq!(bounds.get_estimate_micros(), 2_000_000);
    }
}
