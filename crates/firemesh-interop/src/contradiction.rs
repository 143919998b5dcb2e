//! Whether a link's positions can be those of one receiver.

use std::collections::VecDeque;

use crate::distance::compute_distance_m;
use crate::time::DAY_MS;

/// Two positions of one epoch that are further apart contradict each other.
const MAX_POSITION_SPREAD_M: f64 = 50.0;
/// The first position of each following epoch may be the wrong receiver's too.
const CONTRADICTION_TIMEOUT_MS: i64 = 2000;
/// An outlier makes two jumps. One more within this time takes a second receiver.
const JUMP_WINDOW_MS: i64 = 2500;
const MAX_JUMP_COUNT: usize = 2;
/// Added to the reported speed.
const SPEED_MARGIN_MPS: f64 = 20.0;
const UNKNOWN_SPEED_MPS: f64 = 300.0;
/// Spans the delay between two receivers' messages of one epoch.
const RECENT_POSITION_COUNT: usize = 32;

/// All times are times of day.
#[derive(Debug, Default)]
pub(crate) struct ContradictionDetector {
    /// The newest is first.
    recent_positions: VecDeque<(i64, [f64; 2])>,
    jump_times_ms: VecDeque<i64>,
    contradicted_time_ms: Option<i64>,
}

impl ContradictionDetector {
    pub fn is_contradicted(&self) -> bool {
        self.contradicted_time_ms.is_some()
    }

    /// Takes each message's time, its position if that is valid, and the latest reported speed.
    pub fn observe_position(
        &mut self,
        time_ms: i64,
        position_deg: Option<[f64; 2]>,
        speed_mps: Option<f64>,
    ) {
        let compute_interval_ms = |other_ms: i64| {
            let age_ms = (time_ms - other_ms).rem_euclid(DAY_MS);
            age_ms.min(DAY_MS - age_ms)
        };
        (self.contradicted_time_ms)
            .take_if(|&mut ms| compute_interval_ms(ms) > CONTRADICTION_TIMEOUT_MS);
        let Some(position_deg) = position_deg else {
            return;
        };
        let max_speed_mps =
            speed_mps.map_or(UNKNOWN_SPEED_MPS, |speed_mps| speed_mps + SPEED_MARGIN_MPS);
        let is_out_of_reach = |&(other_ms, other_deg): &(i64, [f64; 2])| {
            compute_distance_m(position_deg, other_deg)
                > MAX_POSITION_SPREAD_M
                    + max_speed_mps * compute_interval_ms(other_ms) as f64 / 1000.0
        };
        let is_jump = self.recent_positions.front().is_some_and(is_out_of_reach);
        if is_jump {
            (self.jump_times_ms).retain(|&ms| compute_interval_ms(ms) <= JUMP_WINDOW_MS);
            self.jump_times_ms.truncate(MAX_JUMP_COUNT);
            self.jump_times_ms.push_front(time_ms);
        }
        let mut same_epoch =
            (self.recent_positions.iter()).filter(|(other_ms, _)| *other_ms == time_ms);
        if is_jump && self.jump_times_ms.len() > MAX_JUMP_COUNT || same_epoch.any(is_out_of_reach) {
            self.contradicted_time_ms = Some(time_ms);
        }
        self.recent_positions.truncate(RECENT_POSITION_COUNT - 1);
        self.recent_positions.push_front((time_ms, position_deg));
    }
}
