//! The velocity of a drone that reports none. An autopilot predicts no conflict without it.

use std::collections::{BTreeMap, VecDeque};

use firemesh_types::{Fix, UnitId, UnixMs, VELOCITY_STEPS_PER_MPS};

/// A shorter baseline turns the position's noise into speed, and a longer one sees a turn late.
const PREFERRED_BASELINE_MS: UnixMs = 2000;
/// The rounding of two positions gives an error of up to 3 m/s over this time.
const MIN_BASELINE_MS: UnixMs = 500;
const MAX_BASELINE_MS: UnixMs = 10_000;

#[derive(Default)]
pub(super) struct VelocityEstimator {
    /// Each drone's latest fixes, the oldest first.
    fixes: BTreeMap<UnitId, VecDeque<Fix>>,
}

impl VelocityEstimator {
    /// Records `fix`, and gives it the mean velocity since an earlier one if it has none.
    pub fn fill_velocity(&mut self, unit: UnitId, fix: &mut Fix) {
        let fixes = self.fixes.entry(unit).or_default();
        let compute_interval_ms = |earlier: &Fix| fix.time_ms.saturating_sub(earlier.time_ms);
        fixes.retain(|earlier| (1..=MAX_BASELINE_MS).contains(&compute_interval_ms(earlier)));
        while (fixes.get(1)).is_some_and(|next| compute_interval_ms(next) >= PREFERRED_BASELINE_MS)
        {
            fixes.pop_front();
        }
        let derived_velocity = fixes.front().and_then(|base| {
            let interval_ms =
                Some(compute_interval_ms(base)).filter(|&ms| ms >= MIN_BASELINE_MS)?;
            let steps_per_m = VELOCITY_STEPS_PER_MPS * 1000.0 / interval_ms as f64;
            Some((base.compute_offset_m(fix)).map(|metres| (metres * steps_per_m).round() as i16))
        });
        fixes.push_back(*fix);
        fix.ground_velocity = fix.ground_velocity.or(derived_velocity);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn missing_velocity_follows_the_positions_of_the_last_two_seconds() {
        let mut estimator = VelocityEstimator::default();
        // Nine steps are 10 m. The drone flies north for 4 s, stops, and is unheard from 7 to 20 s.
        for (time_s, reported, expected) in [
            (0, None, None),
            (1, None, Some([20, 0])),
            (1, None, Some([20, 0])),
            (2, Some([1, 2]), Some([1, 2])),
            (4, None, Some([20, 0])),
            (5, None, Some([13, 0])),
            (6, None, Some([0, 0])),
            (20, None, None),
        ] {
            let mut fix = Fix {
                time_ms: i64::from(time_s) * 1000,
                latitude: 9 * time_s.min(4),
                longitude: 0,
                altitude_hae_m: None,
                ground_velocity: reported,
                climb: None,
            };
            estimator.fill_velocity(UnitId(1), &mut fix);
            assert_eq!(fix.ground_velocity, expected, "at {time_s} s");
        }
    }
}
