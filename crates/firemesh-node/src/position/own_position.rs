//! The unit's newest position, whether or not the node can sign it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use firemesh_alerts::AgedFix;
use firemesh_interop::mavlink::Estimate;
use firemesh_types::{Fix, GnssFix, Monotonic};

/// An estimator can diverge, so a fix of a 1 Hz receiver is preferred until the next is late.
const FIX_PREFERENCE: Duration = Duration::from_millis(1500);
/// An autopilot that sends no estimate for this long may have rebooted, which ends its drift.
const HEIGHT_OFFSET_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub(crate) struct OwnPosition(Arc<Mutex<Samples>>);

/// Each has the time at which it was read.
#[derive(Clone, Copy, Default)]
struct Samples {
    fix: Option<(Monotonic, GnssFix)>,
    estimate: Option<(Monotonic, Estimate)>,
    height_offset_m: Option<f64>,
    /// The offset while no estimates arrive. Their uptime will tell a stalled link from a reboot.
    suspended_offset_m: Option<f64>,
    /// The estimate's height above the receiver's, from when they disagree until a height is known.
    disputed_difference_m: Option<f64>,
}

impl OwnPosition {
    /// `delay` is how much longer `fix` took to arrive than the autopilot's estimates do.
    pub fn set_fix(&self, read_at: Monotonic, delay: Duration, fix: GnssFix) {
        let mut samples = self.lock_samples();
        samples.fix = Some((read_at, fix));
        if (samples.estimate).is_some_and(|(at, _)| read_at > at + HEIGHT_OFFSET_TIMEOUT)
            && let Some(offset_m) = samples.height_offset_m.take()
        {
            samples.suspended_offset_m = Some(offset_m);
        }
        if let (Some(hae_m), Some((estimate_at, estimate))) = (fix.altitude_hae_m, samples.estimate)
            && read_at <= estimate_at + FIX_PREFERENCE
        {
            let age_s = (read_at - estimate_at).as_secs_f64() - delay.as_secs_f64();
            let gain_m = estimate.position.climb_mps.unwrap_or(0.0) * age_s;
            samples.height_offset_m = Some(hae_m - estimate.altitude_msl_m - gain_m);
            samples.disputed_difference_m = None;
        }
    }

    /// Returns the source's ellipsoid height minus the autopilot's estimated sea-level height, when
    /// both were last known. It is the geoid separation less the estimate's drift.
    pub fn get_height_offset_m(&self) -> Option<f64> {
        self.lock_samples().height_offset_m
    }

    pub fn set_disputed_difference(&self, difference_m: f64) {
        self.lock_samples().disputed_difference_m = Some(difference_m);
    }

    /// Returns the height offset for a drone at `other_hae_m`. `offset_m` holds if the estimate is
    /// right. While the receiver disputes that, the drone is as near to the own level as either allows.
    pub fn select_height_offset_m(
        &self,
        other_hae_m: f64,
        offset_m: f64,
        geoid_separation_m: f64,
    ) -> f64 {
        let samples = *self.lock_samples();
        let Some((difference_m, (_, estimate))) =
            samples.disputed_difference_m.zip(samples.estimate)
        else {
            return offset_m;
        };
        let receiver_offset_m = geoid_separation_m - difference_m;
        (other_hae_m - estimate.altitude_msl_m).clamp(
            offset_m.min(receiver_offset_m),
            offset_m.max(receiver_offset_m),
        )
    }

    pub fn set_estimate(&self, read_at: Monotonic, estimate: Estimate) {
        let mut samples = self.lock_samples();
        if let Some((previous_at, _)) = samples.estimate.replace((read_at, estimate))
            && let Some(offset_m) = samples.suspended_offset_m.take()
            // The autopilot booted before the previous estimate.
            && Duration::from_millis(estimate.uptime_ms.into()) > read_at - previous_at
        {
            samples.height_offset_m = Some(offset_m);
        }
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
            uptime_ms: 5000,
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
    fn late_fix_is_paired_with_the_estimate_at_its_own_time() {
        let own_position = create_own_position();
        let (read_at, delay) = (Monotonic::from_micros(500_000), Duration::from_millis(1500));
        own_position.set_fix(read_at, delay, make_position(Some(896.0)));
        assert_eq!(own_position.get_height_offset_m(), Some(20.0));
    }

    #[test]
    fn traffic_is_nearest_to_the_own_level_while_the_height_is_disputed() {
        // The own ellipsoid height is 900 m by the estimate, and 840 m by the receiver.
        let own_position = create_own_position();
        let get_spacing_m =
            |hae_m| hae_m - own_position.select_height_offset_m(hae_m, 20.0, 20.0) - 880.0;
        own_position.set_disputed_difference(60.0);
        let spacings_m = [800.0, 840.0, 900.0, 1000.0].map(get_spacing_m);
        assert_eq!(spacings_m, [-40.0, 0.0, 0.0, 100.0]);
        own_position.set_fix(
            Monotonic::default(),
            Duration::ZERO,
            make_position(Some(900.0)),
        );
        assert_eq!(get_spacing_m(840.0), -60.0);
    }

    #[test]
    fn height_offset_ends_once_the_autopilot_sends_no_estimates() {
        let own_position = create_own_position();
        for (time_s, expected_m) in [(0, Some(20.0)), (10, Some(20.0)), (11, None)] {
            let read_at = Monotonic::from_micros(time_s * 1_000_000);
            own_position.set_fix(read_at, Duration::ZERO, make_position(Some(900.0)));
            assert_eq!(own_position.get_height_offset_m(), expected_m);
        }
    }

    #[test]
    fn height_offset_outlasts_a_stall_of_the_link_but_not_a_reboot() {
        // The uptime was 5 s. After a reboot it can be lower or higher.
        for (uptime_ms, expected_m) in [(18_000, Some(20.0)), (3000, None), (9000, None)] {
            let own_position = create_own_position();
            let read_at = Monotonic::from_micros(13_000_000);
            for fix_at in [Monotonic::default(), read_at] {
                own_position.set_fix(fix_at, Duration::ZERO, make_position(Some(900.0)));
            }
            let (_, estimate) = own_position.lock_samples().estimate.unwrap();
            own_position.set_estimate(
                read_at,
                Estimate {
                    uptime_ms,
                    ..estimate
                },
            );
            assert_eq!(
                own_position.get_height_offset_m(),
                expected_m,
                "uptime_ms={uptime_ms}"
            );
        }
    }

    #[test]
    fn height_offset_comes_only_from_a_fix_and_an_estimate_of_one_time() {
        let own_position = create_own_position();
        for (time_ms, altitude_hae_m) in [(500, Some(902.0)), (1000, None), (5000, Some(0.0))] {
            let read_at = Monotonic::from_micros(time_ms * 1000);
            own_position.set_fix(read_at, Duration::ZERO, make_position(altitude_hae_m));
            assert_eq!(own_position.get_height_offset_m(), Some(20.0));
        }
    }
}
