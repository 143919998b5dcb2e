//! Separates the constant part of a sender's transit time from the part that a queue adds.
//!
//! The constant part is the radio's latency plus the difference of the two monotonic clocks. Sending
//! less does not shorten it.

use firemesh_types::Ms;

use crate::frame::expand_time;
use crate::parameters::IDLE_DELAY_MS;

/// Transit times within this range of each other count as constant.
const MAX_STEADY_RANGE_MS: Ms = 25;
/// A queue follows the bursts of each slot, so it is not constant for this long and this many frames.
const MIN_STEADY_MS: Ms = 2000;
const MIN_STEADY_COUNT: u32 = 8;
/// No admitted frame has waited longer, so its sender's clock has restarted.
const MAX_EXCESS_MS: Ms = 3000;
/// A radio's latency reorders no more frames than this, so a lower sequence number follows a restart.
const MAX_REORDERED_COUNT: u16 = 8;
/// Two clocks drift apart by at most the elapsed time divided by this, which is 200 ppm.
const DRIFT_DIVISOR: Ms = 5000;
/// A least transit time that no frame has reached for this long rises by that drift.
const MAX_MINIMUM_AGE_MS: Ms = 300_000;

/// A transit time is this node's monotonic time less the sender's, of which a frame has the low bits.
#[derive(Clone, Copy)]
pub struct Transit {
    min_ms: Ms,
    /// Since when the clocks may have drifted from `min_ms`.
    measured_ms: Ms,
    sequence: u16,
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
    pub fn new(now_ms: Ms, sequence: u16, uptime_ms: u16) -> Self {
        let transit_ms = now_ms - Ms::from(uptime_ms);
        Self {
            min_ms: transit_ms,
            measured_ms: now_ms,
            sequence,
            steady: SteadyFrames::new(now_ms, transit_ms),
        }
    }

    /// Takes a signed frame. Returns by how much its transit time exceeds the constant part.
    pub fn observe_frame(&mut self, now_ms: Ms, sequence: u16, uptime_ms: u16) -> Ms {
        if now_ms - self.measured_ms >= MAX_MINIMUM_AGE_MS {
            self.min_ms += (now_ms - self.measured_ms) / DRIFT_DIVISOR;
            self.measured_ms = now_ms;
        }
        let excess_ms = self.measure_excess_ms(now_ms, uptime_ms);
        if excess_ms > MAX_EXCESS_MS || sequence < self.sequence.saturating_sub(MAX_REORDERED_COUNT)
        {
            *self = Self::new(now_ms, sequence, uptime_ms);
            return 0;
        }
        self.sequence = sequence;
        let (steady, transit_ms) = (&mut self.steady, self.min_ms + excess_ms);
        steady.count = steady.count.saturating_add(1);
        steady.min_ms = steady.min_ms.min(transit_ms);
        steady.max_ms = steady.max_ms.max(transit_ms);
        if steady.max_ms - steady.min_ms > MAX_STEADY_RANGE_MS {
            *steady = SteadyFrames::new(now_ms, transit_ms);
        }
        // The node has throttled itself to no effect, so the latency has risen.
        if steady.min_ms > self.min_ms + IDLE_DELAY_MS
            && steady.count >= MIN_STEADY_COUNT
            && now_ms - steady.started_ms >= MIN_STEADY_MS
        {
            self.min_ms = steady.min_ms;
        }
        if transit_ms <= self.min_ms {
            (self.min_ms, self.measured_ms) = (transit_ms, now_ms);
        }
        transit_ms - self.min_ms
    }

    /// The result is negative for a frame that is faster than all before it.
    pub fn measure_excess_ms(&self, now_ms: Ms, uptime_ms: u16) -> Ms {
        now_ms - self.min_ms - expand_time(uptime_ms, now_ms - self.min_ms)
    }

    /// Returns the time that a frame states if it arrives at `now_ms` without any wait.
    pub fn to_sender_time_ms(&self, now_ms: Ms) -> u16 {
        (now_ms - self.min_ms) as u16
    }

    /// Follows a clock that is slow. A frame that did not wait undoes it.
    pub fn add_drift(&mut self, drift_ms: Ms) {
        self.min_ms += drift_ms;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sender's low bits wrap during each test.
    const START_MS: Ms = 60_000;

    /// Returns the last excess after a first frame, and 10 s of frames that are slower by `transits_ms` in turn.
    fn measure_excess_ms(transits_ms: &[Ms]) -> Option<Ms> {
        let mut transit = Transit::new(100, 0, START_MS as u16);
        let frames = (1..=100).zip(transits_ms.iter().cycle());
        let observe_frame = |(index, transit_ms): (Ms, &Ms)| {
            let uptime_ms = START_MS + 100 * index - transit_ms;
            transit.observe_frame(100 * index + 100, index as u16, uptime_ms as u16)
        };
        frames.map(observe_frame).reduce(|_, excess_ms| excess_ms)
    }

    #[test]
    fn an_increase_counts_as_a_queue_unless_it_is_constant() {
        assert_eq!(measure_excess_ms(&[200, 240]), Some(240));
        assert_eq!(measure_excess_ms(&[200, 210]), Some(10));
    }

    #[test]
    fn drift_during_a_silence_is_no_delay() {
        for (silence_s, drift_ppm) in [(3600, 100), (14 * 3600, 40), (14 * 86_400, 2), (3600, -200)]
        {
            let mut transit = Transit::new(0, 0, 0);
            let now_ms = silence_s * 1000;
            let uptime_ms = now_ms - silence_s * drift_ppm / 1000;
            assert_eq!(transit.observe_frame(now_ms, 1, uptime_ms as u16), 0);
            assert_eq!(
                transit.observe_frame(now_ms + 300, 2, uptime_ms as u16),
                300
            );
        }
    }

    #[test]
    fn a_restart_of_the_sender_is_no_delay() {
        for (sequence, uptime_ms, expected_ms) in [(0, 9000, 0), (101, 1000, 0), (101, 9000, 1000)]
        {
            let mut transit = Transit::new(0, 100, 9000);
            assert_eq!(
                transit.observe_frame(1000, sequence, uptime_ms),
                expected_ms
            );
        }
    }
}
