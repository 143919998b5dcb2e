//! The climb rate of a receiver that reports only heights, as every NMEA receiver does.

use std::collections::VecDeque;

use firemesh_types::UnixMs;

/// A shorter baseline turns the height's noise into climb, and a longer one sees a descent late.
const MIN_BASELINE_MS: UnixMs = 2000;
const MAX_BASELINE_MS: UnixMs = 5000;
/// Over a shorter interval, heights in whole metres give a rate that is over 1 m/s off.
const MIN_DERIVATION_INTERVAL_MS: UnixMs = 1000;
/// gpsd rounds its heights and rates.
const MAX_ROUNDING_ERROR_MPS: f64 = 0.005;

#[derive(Debug, Default)]
pub(crate) struct ClimbEstimator {
    /// Times and heights, the oldest first.
    samples: VecDeque<(UnixMs, f64)>,
}

impl ClimbEstimator {
    /// Returns whether `climb_mps` is only the step from a very recent height to `altitude_m`.
    pub fn is_derived_climb(&self, time_ms: UnixMs, altitude_m: f64, climb_mps: f64) -> bool {
        self.samples.back().is_some_and(|&(last_ms, last_m)| {
            let derived_mps = (altitude_m - last_m) * 1000.0 / (time_ms - last_ms) as f64;
            time_ms - last_ms < MIN_DERIVATION_INTERVAL_MS
                && (climb_mps - derived_mps).abs() <= MAX_ROUNDING_ERROR_MPS
        })
    }

    /// Returns the mean climb rate since the newest height that is `MIN_BASELINE_MS` old.
    pub fn estimate_climb_mps(&mut self, time_ms: UnixMs, altitude_m: f64) -> Option<f64> {
        let samples = &mut self.samples;
        samples.retain(|(sample_ms, _)| (1..=MAX_BASELINE_MS).contains(&(time_ms - sample_ms)));
        samples.push_back((time_ms, altitude_m));
        let (base_ms, base_altitude_m) =
            (samples.iter()).rfind(|(sample_ms, _)| time_ms - sample_ms >= MIN_BASELINE_MS)?;
        Some((altitude_m - base_altitude_m) * 1000.0 / (time_ms - base_ms) as f64)
    }
}
