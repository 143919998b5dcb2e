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
}

impl OwnPosition {
    pub fn set_fix(&self, read_at: Monotonic, fix: GnssFix) {
        self.lock_samples().fix = Some((read_at, fix));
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
        let Samples { fix, estimate } = *self.lock_samples();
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

    /// Gives `fix` the autopilot's latest estimated height if it has none.
    pub fn fill_altitude(&self, mut fix: Fix, separation_m: f64) -> Fix {
        fix.altitude_hae_m = fix.altitude_hae_m.or_else(|| {
            let (_, mut estimate) = self.lock_samples().estimate?;
            estimate.position.altitude_hae_m = Some(estimate.altitude_msl_m + separation_m);
            Fix::quantize(0, &estimate.position)?.altitude_hae_m
        });
        fix
    }

    fn lock_samples(&self) -> MutexGuard<'_, Samples> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::clock::read_monotonic_clock;

    #[test]
    fn fix_without_a_height_takes_the_autopilots() {
        let make_position = |altitude_hae_m| GnssFix {
            latitude_deg: 44.0,
            longitude_deg: -121.0,
            altitude_hae_m,
            ground_velocity_mps: None,
            climb_mps: None,
        };
        let own_position = OwnPosition::default();
        let estimate = Estimate {
            position: make_position(None),
            altitude_msl_m: 880.0,
        };
        own_position.set_estimate(read_monotonic_clock(), estimate);
        for (altitude_hae_m, expected_m) in [(None, 860.0), (Some(900.0), 900.0)] {
            let fix = Fix::quantize(0, &make_position(altitude_hae_m)).unwrap();
            let position = own_position.fill_altitude(fix, -20.0).to_gnss_fix();
            assert_eq!(position.altitude_hae_m, Some(expected_m));
        }
    }
}
