//! Keeps a conflict in the autopilot's reports while the other's position is late.

use firemesh_alerts::AgedFix;
use firemesh_types::Fix;

use super::MAX_AGE_MS;

const METRES_PER_DEGREE: f64 = 111_195.0;

/// Moves a position that is too old for an autopilot on to now, at its velocity. It has the highest
/// age that an autopilot takes, so that ArduPilot drops it a second after the last report.
pub(super) fn predict_late_fix(aged_fix @ AgedFix { fix, age_ms }: AgedFix) -> AgedFix {
    if age_ms <= MAX_AGE_MS {
        return aged_fix;
    }
    let (mut position, age_s) = (fix.to_gnss_fix(), age_ms as f64 / 1000.0);
    let [north_deg, east_deg] = (position.ground_velocity_mps.unwrap_or_default())
        .map(|speed_mps| speed_mps * age_s / METRES_PER_DEGREE);
    let longitude_deg =
        position.longitude_deg + east_deg / position.latitude_deg.to_radians().cos();
    position.longitude_deg = (longitude_deg + 180.0).rem_euclid(360.0) - 180.0;
    position.latitude_deg += north_deg;
    let gain_m = position.climb_mps.unwrap_or(0.0) * age_s;
    position.altitude_hae_m = position.altitude_hae_m.map(|height_m| height_m + gain_m);
    AgedFix {
        fix: Fix::quantize(fix.time_ms, &position).unwrap_or(fix),
        age_ms: MAX_AGE_MS,
    }
}
