//! The sentences of several receivers behind another gpsd, which no connection can separate.
//!
//! One with a time and a position belongs to the report that has both. Any other that degrades a
//! fix may be about each of the receivers.

use std::collections::VecDeque;

use firemesh_types::UnixMs;

use crate::distance::compute_distance_m;
use crate::epoch::Observation;
use crate::gpsd_selection::DeviceFix;
use crate::time::DAY_MS;

/// A sentence of a report's time is that device's if their positions differ only by rounding.
const MAX_ROUNDING_ERROR_M: f64 = 0.5;
/// Spans two epochs of four receivers.
const MAX_OBSERVATION_COUNT: usize = 16;
/// A receiver may send its GSA this rarely.
const GSA_TIMEOUT_MS: u64 = 5000;

/// What the shared sentences say of one receiver.
#[derive(Debug, Default)]
pub(crate) struct SharedSentences {
    /// The latest sentences without a fix, or with too few satellites for a height.
    degraded_observations: VecDeque<Observation>,
    has_new_2d_gsa: bool,
    /// The time of the report that followed the latest GSA of a 2D fix.
    last_2d_time_ms: Option<UnixMs>,
}

impl SharedSentences {
    pub fn add_degraded_observation(&mut self, observation: Observation) {
        (self.degraded_observations).truncate(MAX_OBSERVATION_COUNT - 1);
        self.degraded_observations.push_front(observation);
    }

    pub fn add_2d_gsa(&mut self) {
        self.has_new_2d_gsa = true;
    }

    pub fn is_withdrawn(&self, fix: Option<DeviceFix>) -> bool {
        (self.degraded_observations.iter())
            .any(|observation| observation.is_invalid && is_same_fix(fix, observation))
    }

    /// Takes each report, and returns whether its height may be held.
    pub fn update_height_state(&mut self, time_ms: UnixMs, fix: Option<DeviceFix>) -> bool {
        if std::mem::take(&mut self.has_new_2d_gsa) {
            self.last_2d_time_ms = Some(time_ms);
        }
        (self.last_2d_time_ms).is_some_and(|last_ms| time_ms.abs_diff(last_ms) <= GSA_TIMEOUT_MS)
            || (self.degraded_observations.iter()).any(|observation| is_same_fix(fix, observation))
    }
}

pub(crate) fn is_same_fix(fix: Option<DeviceFix>, observation: &Observation) -> bool {
    (fix.zip(observation.position_deg)).is_some_and(|((time_ms, own_deg), other_deg)| {
        time_ms.rem_euclid(DAY_MS) == observation.time_of_day_ms
            && compute_distance_m(own_deg, other_deg) <= MAX_ROUNDING_ERROR_M
    })
}
