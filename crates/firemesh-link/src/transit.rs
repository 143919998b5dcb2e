//! Separates the constant part of a sender's transit time from the part that a queue adds.
//!
//! The constant part is the radio's latency plus the difference of the two clocks. Sending less
//! does not shorten it.

use firemesh_types::Ms;

use crate::parameters::IDLE_DELAY_MS;

/// Transit times within this range of each other count as constant.
const MAX_STEADY_RANGE_MS: Ms = 25;
/// A queue follows the bursts of each slot, so it is not constant for this long and this many frames.
const MIN_STEADY_MS: Ms = 2000;
const MIN_STEADY_COUNT: u32 = 8;

/// A transit time is this node's monotonic time less the frame's time, so that a correction of this
/// node's clock does not change it.
#[derive(Clone, Copy)]
pub struct Transit {
    min_ms: Ms,
    steady: SteadyFrames,
}

/// The latest frames whose transit times are within `MAX_STEADY_RANGE_MS`.
#[derive(Clone, Copy)]
struct SteadyFrames {
    started_ms: Ms,
    count: u32,
    min_ms: Ms,
    max_ms: Ms,
}

impl SteadyFrames {
    fn new(now_ms: Ms, transit_ms: Ms) -> Self {
        Self {
            started_ms: now_ms,
            count: 1,
            min_ms: transit_ms,
            max_ms: transit_ms,
        }
    }
}

impl Transit {
    pub fn new(now_ms: Ms, transit_ms: Ms) -> Self {
        Self {
            min_ms: transit_ms,
            steady: SteadyFrames::new(now_ms, transit_ms),
        }
    }

    /// Returns by how much `transit_ms` exceeds the constant part.
    pub fn observe_frame(&mut self, now_ms: Ms, transit_ms: Ms) -> Ms {
        let steady = &mut self.steady;
        steady.count = steady.count.saturating_add(1);
        steady.min_ms = steady.min_ms.min(transit_ms);
        steady.max_ms = steady.max_ms.max(transit_ms);
        if steady.max_ms - steady.min_ms > MAX_STEADY_RANGE_MS {
            *steady = SteadyFrames::new(now_ms, transit_ms);
        }
        // The node has throttled itself to no effect: the latency has risen, or the sender's clock was set back.
        if steady.min_ms > self.min_ms + IDLE_DELAY_MS
            && steady.count >= MIN_STEADY_COUNT
            && now_ms - steady.started_ms >= MIN_STEADY_MS
        {
            self.min_ms = steady.min_ms;
        }
        self.min_ms = self.min_ms.min(transit_ms);
        transit_ms - self.min_ms
    }

    /// Follows a clock that is slow. A frame that did not wait undoes it.
    pub fn add_drift(&mut self, drift_ms: Ms) {
        self.min_ms += drift_ms;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the last excess after a first frame of 100 ms and 10 s of frames of `transits_ms` in turn.
    fn measure_excess_ms(transits_ms: &[Ms]) -> Option<Ms> {
        let mut transit = Transit::new(0, 100);
        let frames = (1..=100).zip(transits_ms.iter().cycle());
        (frames.map(|(index, transit_ms)| transit.observe_frame(100 * index, *transit_ms)))
            .reduce(|_, excess_ms| excess_ms)
    }

    #[test]
    fn an_increase_counts_as_a_queue_unless_it_is_constant() {
        assert_eq!(measure_excess_ms(&[300, 340]), Some(240));
        assert_eq!(measure_excess_ms(&[300, 310]), Some(10));
    }
}
