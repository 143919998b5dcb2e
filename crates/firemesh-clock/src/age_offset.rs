//! Keeps the age of a held update true when the time jumps. The update itself never changes.

use serde::{Deserialize, Serialize};

use crate::BOOT_TIME_MARGIN;

/// How much older an update is than its signed times say. A negative one lowers no age, because the
/// update may have been a replay. It only cancels a jump back of the same size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgeOffset {
    pub ms: i64,
    pub source: OffsetSource,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OffsetSource {
    /// The node did not receive the update while it was new, so it relies on a neighbour or its disk.
    #[default]
    Reported,
    /// The monotonic clock has timed the update since it was new. No neighbour lowers the offset.
    Measured,
    /// The wall clock has measured a jump during a power cycle.
    WallClock,
}

/// How far the time has jumped back since the node took the updates that it holds.
#[derive(Clone, Copy, Debug)]
pub struct AgeStep {
    /// It is negative for a jump forward.
    pub back_ms: i64,
    /// Only the wall clock measures a jump during a power cycle, and it may have been set or stopped.
    pub is_from_wall_clock: bool,
}

impl AgeOffset {
    pub fn from_report(ms: i64) -> Self {
        let source = OffsetSource::Reported;
        Self { ms, source }
    }

    pub fn apply_step(&mut self, step: AgeStep) {
        let sum_ms = self.ms.saturating_add(step.back_ms);
        let is_return = u128::from(sum_ms.unsigned_abs()) <= BOOT_TIME_MARGIN.as_millis();
        if step.is_from_wall_clock {
            // A wall clock that has stopped looks like a jump forward, so it takes back only its own.
            let is_own = self.source == OffsetSource::WallClock && is_return;
            if step.back_ms < 0 && self.ms > 0 && !is_own {
                return;
            }
            self.source = OffsetSource::WallClock;
        }
        self.ms = match is_return {
            true => 0,
            false if step.back_ms > 0 => sum_ms.max(step.back_ms),
            false => sum_ms,
        };
    }
}
