//! The climb rate of a receiver that reports only heights, as every NMEA receiver does.

use std::collections::VecDeque;

use firemesh_types::UnixMs;

/// A shorter baseline turns the height's noise into climb, and a longer one sees a descent late.
const MIN_BASELINE_MS: UnixMs = 2000;
const MAX_BASELINE_MS: UnixMs = 5000;
/// Over a shorter interval, heights in whole metres give a rate that is over 1 m/s off.
const MIN_DERIVATION_INTERVAL_MS: UnixMs = 1000;
/// gpsd's geoid separation changes by less than this between two epochs.
const MAX_ROUNDING_ERROR_M: f64 = 0.01;
/// A constant rate that is further from the heights' is no longer being updated.
const MAX_CONSTANT_RATE_ERROR_MPS: f64 = 0.5;

#[derive(Debug, Default)]
pub(crate) struct ClimbEstimator {
    /// Times and heights, the oldest first.
    samples: VecDeque<(UnixMs, f64)>,
    gpsd_climb: Option<ConstantRate>,
    /// The latest sample that followed an epoch without a measured height.
    resumed_ms: Option<UnixMs>,
    is_height_missing: bool,
}

/// gpsd's latest rate.
#[derive(Debug)]
struct ConstantRate {
    climb_mps: f64,
    since_ms: UnixMs,
    /// The heights have contradicted it for longer than one step of theirs does.
    is_frozen: bool,
}

impl ClimbEstimator {
    /// Takes an epoch without a measured height. gpsd may derive its next rate from an assumed one.
    pub fn observe_missing_height(&mut self) {
        self.is_height_missing = true;
    }

    /// Returns gpsd's `climb_mps`, or the mean rate where that is wrong: gpsd derives a missing rate from
    /// two consecutive heights, and gpsd 3.22 repeats a u-blox receiver's first rate for good.
    pub fn correct_gpsd_climb_mps(
        &mut self,
        time_ms: UnixMs,
        altitude_m: f64,
        climb_mps: f64,
    ) -> Option<f64> {
        if std::mem::take(&mut self.is_height_missing) {
            self.resumed_ms = Some(time_ms);
        }
        let previous = self.samples.back().copied();
        let mean_mps = self.estimate_climb_mps(time_ms, altitude_m);
        let is_whole = |value_m: f64| (value_m - value_m.round()).abs() <= MAX_ROUNDING_ERROR_M;
        let is_coarse = previous.is_some_and(|(last_ms, last_m)| {
            let derived_step_m = climb_mps * (time_ms - last_ms) as f64 / 1000.0;
            time_ms - last_ms < MIN_DERIVATION_INTERVAL_MS
                && (derived_step_m - (altitude_m - last_m)).abs() <= MAX_ROUNDING_ERROR_M
        }) && (self.samples.iter())
            .all(|(_, sample_m)| is_whole(sample_m - altitude_m));
        let is_contradicted = self.is_contradicted_twice(climb_mps);
        (self.gpsd_climb).take_if(|rate| rate.climb_mps != climb_mps || rate.since_ms > time_ms);
        let rate = self.gpsd_climb.get_or_insert(ConstantRate {
            climb_mps,
            since_ms: time_ms,
            is_frozen: false,
        });
        let is_wrong = time_ms - rate.since_ms >= MIN_BASELINE_MS
            && mean_mps
                .is_some_and(|mean_mps| (mean_mps - climb_mps).abs() > MAX_CONSTANT_RATE_ERROR_MPS);
        rate.is_frozen |= is_wrong && is_contradicted;
        if is_coarse || is_wrong && rate.is_frozen || self.resumed_ms == Some(time_ms) {
            mean_mps
        } else {
            Some(climb_mps)
        }
    }

    /// Returns false if the heights agree with `climb_mps` in either half of the latest baseline.
    fn is_contradicted_twice(&self, climb_mps: f64) -> bool {
        let find_earlier = |&(later_ms, _): &(UnixMs, f64)| {
            (self.samples.iter().copied())
                .rfind(|(sample_ms, _)| later_ms - sample_ms >= MIN_BASELINE_MS / 2)
        };
        let ends = std::iter::successors(self.samples.back().copied(), find_earlier);
        (ends.clone().zip(ends.skip(1)).take(2)).all(|((end_ms, end_m), (start_ms, start_m))| {
            let mean_mps = (end_m - start_m) * 1000.0 / (end_ms - start_ms) as f64;
            (mean_mps - climb_mps).abs() > MAX_CONSTANT_RATE_ERROR_MPS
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
