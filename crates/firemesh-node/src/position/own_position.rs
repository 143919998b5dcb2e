//! The unit's newest position, whether or not the node can sign it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use firemesh_alerts::AgedFix;
use firemesh_interop::mavlink::Estimate;
use firemesh_types::{Fix, GnssFix, Monotonic};

/// An estimator can diverge, so a fix of a 1 Hz receiver is preferred until the next is late.
const FIX_PREFERENCE: Duration = Duration::from_millis(1500);

#[derive(Clone, Default)]
pub(crate) struct OwnPosition(Arc<Mutex<Samples>>);

/// Each has the time at which it was read.
#[derive(Clone, Copy, Default)]
struct Samples {
    fix: Option<(Monotonic, GnssFix)>,
    estimate: Option<(Monotonic, Estimate)>,
    height_offset_m: Option<f64>,
}

impl OwnPosition {
    pub fn set_fix(&self, read_at: Monotonic, fix: GnssFix) {
        let mut samples = self.lock_samples();
        samples.fix = Some((read_at, fix));
        if let (Some(hae_m), Some((estimate_at, estimate))) = (fix.altitude_hae_m, samples.estimate)
            && read_at <= estimate_at + FIX_PREFERENCE
        {
            let age_s = (read_at - estimate_at).as_secs_f64();
            let gain_m = estimate.position.climb_mps.unwrap_or(0.0) * age_s;
            samples.height_offset_m = Some(hae_m - estimate.altitude_msl_m - gain_m);
        }
    }

    /// Returns the source's ellipsoid height minus the autopilot's estimated sea-level height, when
    /// both were last known. It is the geoid separation less the estimate's drift.
    pub fn get_height_offset_m(&self) -> Option<f64> {
        self.lock_samples().height_offset_m
    }

    pub fn set_estimate(&self, read_at: Monotonic, estimate: Estimate) {
        self.lock_samples().estimate = Some((read_at, estimate));
    }

    /// `get_separation_m` gives the geoid separation at a position. The result has no `time_ms`.
    pub fn get_newest(
        &self,
        now: Monotonic,
        get_separation_m: impl FnOnce(&GnssFix) -> f64,
    ) -> Option<AgedFix> {
        let Samples { fix, estimate, .. } = *self.lock_samples();
        let estimate = estimate
            .filter(|&(read_at, _)| fix.is_none_or(|(fix_at, _)| fix_at + FIX_PREFERENCE < read_at))
            .map(|(read_at, estimate)| {
                let mut position = estimate.position;
                position.altitude_hae_m =
                    Some(estimate.altitude_msl_m + get_separation_m(&position));
                (read_at, position)
            });
        let (read_at, position) = estimate.or(fix)?;
        Some(AgedFix {
            fix: Fix::quantize(0, &position)?,
            age_ms: (now - read_at).as_millis() as u64,
        })
    }

    /// Gives `own` the autopilot's latest estimated height, and that height's age, if it has none.
    pub fn fill_altitude(&self, now: Monotonic, mut own: AgedFix, separation_m: f64) -> AgedFix {
        if own.fix.altitude_hae_m.is_none()
            && let Some((read_at, estimate)) = self.lock_samples().estimate
        {
            own.fix.altitude_hae_m = Some((estimate.altitude_msl_m + separation_m).round() as i16);
            own.age_ms = (now - read_at).as_millis() as u64;
        }
        own
    }

    fn lock_samples(&self) -> MutexGuard<'_, Samples> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_position(altitude_hae_m: Option<f64>) -> GnssFix {
        GnssFix {
            latitude_deg: 44.0,
            longitude_deg: -121.0,
            altitude_hae_m,
            ground_velocity_mps: None,
            climb_mps: Some(4.0),
        }
    }

    /// Its autopilot has estimated 880 m above sea level at time zero.
    fn create_own_position() -> OwnPosition {
        let own_position = OwnPosition::default();
        let estimate = Estimate {
            position: make_position(None),
            altitude_msl_m: 880.0,
        };
        own_position.set_estimate(Monotonic::default(), estimate);
        own_position
    }

    #[test]
    fn fix_without_a_height_takes_the_autopilots() {
        let now = Monotonic::from_micros(70_000_000);
        for (altitude_hae_m, expected) in [(None, (860, 70_000)), (Some(900.0), (900, 0))] {
            let fix = Fix::quantize(0, &make_position(altitude_hae_m)).unwrap();
            let own = create_own_position().fill_altitude(now, AgedFix { fix, age_ms: 0 }, -20.0);
            assert_eq!((own.fix.altitude_hae_m.unwrap(), own.age_ms), expected);
        }
    }

    #[test]
    fn height_offset_comes_only_from_a_fix_and_an_estimate_of_one_time() {
        let own_position = create_own_position();
        for (time_ms, altitude_hae_m) in [(500, Some(902.0)), (1000, None), (5000, Some(0.0))] {
            let read_at = Monotonic::from_micros(time_ms * 1000);
            own_position.set_fix(read_at, make_position(altitude_hae_m));
            assert_eq!(own_position.get_height_offset_m(), Some(20.0));
        }
    }
}
