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

    fn lock_samples(&self) -> MutexGuard<'_, Samples> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
