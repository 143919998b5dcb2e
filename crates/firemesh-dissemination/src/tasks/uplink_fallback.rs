//! Detects that the forwarders which an origin hears do not hear it.
//!
//! The link model cannot show that, since drones report no crews. The origin then adds an untagged
//! copy to each repeat of an uplink, and any node that overhears it bundles the run.

use crate::parameters::{Ms, SILENCE_MS};

/// Independent losses do not take this many runs in succession.
const MIN_LOST_COUNT: u32 = 3;
/// One forwarder that hears the origin acknowledges runs only during its rounds.
const RECOVERY_RUN_COUNT: u32 = 8;

/// How a run has ended.
#[derive(Clone, Copy)]
pub(crate) enum RunOutcome {
    Acknowledged,
    /// No collector has acknowledged it, and a bundle has returned it.
    Bundled,
    /// Neither has happened, on a channel that has room and delivers the broadcasts of others.
    Lost,
}

#[derive(Default)]
pub(crate) struct UplinkFallback {
    /// The successive lost runs, and the time that they cover.
    lost_count: u32,
    lost_ms: Ms,
    /// The successive acknowledgements that end the fallback. 0 while it is inactive.
    remaining_count: u32,
}

impl UplinkFallback {
    pub(crate) fn is_active(&self) -> bool {
        self.remaining_count > 0
    }

    /// `period_ms` is the time between two runs.
    pub(crate) fn count_run(&mut self, outcome: RunOutcome, period_ms: Ms) {
        (self.lost_count, self.lost_ms) = match outcome {
            RunOutcome::Lost => (self.lost_count.saturating_add(1), self.lost_ms + period_ms),
            _ => (0, 0),
        };
        let has_timed_out = self.lost_count >= MIN_LOST_COUNT && self.lost_ms >= SILENCE_MS;
        self.remaining_count = match outcome {
            RunOutcome::Acknowledged => self.remaining_count.saturating_sub(1),
            // The untagged copy may be the only one that arrives.
            _ if has_timed_out || self.is_active() => RECOVERY_RUN_COUNT,
            _ => 0,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::RunOutcome::*;
    use super::*;

    fn count_runs(fallback: &mut UplinkFallback, outcome: RunOutcome, count: u32, period_ms: Ms) {
        (0..count).for_each(|_| fallback.count_run(outcome, period_ms));
    }

    #[test]
    fn the_fallback_needs_three_successive_lost_runs_that_cover_five_seconds() {
        for (period_ms, expected_count) in [(500, 10), (2000, 3), (10_000, 3)] {
            let mut fallback = UplinkFallback::default();
            count_runs(&mut fallback, Lost, expected_count - 1, period_ms);
            fallback.count_run(Bundled, period_ms);
            count_runs(&mut fallback, Lost, expected_count - 1, period_ms);
            assert!(!fallback.is_active(), "period_ms = {period_ms}");
            fallback.count_run(Lost, period_ms);
            assert!(fallback.is_active(), "period_ms = {period_ms}");
        }
    }

    #[test]
    fn only_successive_acknowledgements_end_the_fallback() {
        let mut fallback = UplinkFallback::default();
        count_runs(&mut fallback, Lost, 3, 2000);
        count_runs(&mut fallback, Acknowledged, RECOVERY_RUN_COUNT - 1, 2000);
        count_runs(&mut fallback, Bundled, 100, 2000);
        count_runs(&mut fallback, Acknowledged, RECOVERY_RUN_COUNT - 1, 2000);
        assert!(fallback.is_active());
        fallback.count_run(Acknowledged, 2000);
        assert!(!fallback.is_active());
    }
}
