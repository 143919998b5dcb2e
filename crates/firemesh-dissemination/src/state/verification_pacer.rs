//! Spaces a listener's signature checks by the time that they wait for the processor.
//!
//! Each job has a fixed cost, and late bundles arrive one by one. Without a pause, a busy processor
//! would make bundles late, and late bundles would keep the processor busy. That needs a lag that
//! stands: after a burst of other work, a long pause would only delay the bundles that are late already.

use crate::parameters::*;

/// A lag stands if this many jobs in a row have had it. They span about a second.
const STANDING_LAG_JOB_COUNT: usize = 4;
/// A lag that does not stand counts up to this.
const MAX_BURST_LAG_MS: Ms = 10;
/// No burst causes a lag of `MAX_VERIFY_PAUSE_MS`. The mean forgets one within this many jobs.
const SATURATED_JOB_COUNT: u8 = 12;

#[derive(Default)]
pub struct VerificationPacer {
    /// When an idle processor would finish the last job. A large job is efficient, and needs no pause.
    pub expected_end_ms: Ms,
    /// The running mean of the time by which jobs end later than that.
    mean_lag_ms: Ms,
    /// The lags of the last jobs, newest first.
    lags_ms: [Option<Ms>; STANDING_LAG_JOB_COUNT],
    /// For this many more jobs any lag counts in full.
    saturated_job_count: u8,
    /// The end of the pause after the last job.
    pub ready_ms: Ms,
}

impl VerificationPacer {
    pub fn finish_job(&mut self, now_ms: Ms) {
        let lag_ms =
            (now_ms - self.expected_end_ms - VERIFY_MARGIN_MS).clamp(0, MAX_VERIFY_PAUSE_MS);
        self.mean_lag_ms = (3 * self.mean_lag_ms + lag_ms) / 4;
        self.lags_ms.rotate_right(1);
        self.lags_ms[0] = Some(lag_ms);
        self.saturated_job_count = match lag_ms {
            MAX_VERIFY_PAUSE_MS => SATURATED_JOB_COUNT,
            _ => self.saturated_job_count.saturating_sub(1),
        };
        let standing_lag_ms = self.lags_ms.into_iter().flatten().fold(lag_ms, Ms::min);
        let max_lag_ms = match self.saturated_job_count {
            0 => standing_lag_ms.max(MAX_BURST_LAG_MS),
            _ => MAX_VERIFY_PAUSE_MS,
        };
        let pause_ms = VERIFY_PAUSE_FACTOR * lag_ms.max(self.mean_lag_ms).min(max_lag_ms);
        self.ready_ms = now_ms + pause_ms.min(MAX_VERIFY_PAUSE_MS);
    }

    /// Returns when the next job may start. The pause ends early for the first of `deadlines_ms` that the job can still meet.
    pub fn get_ready_ms(&self, now_ms: Ms, deadlines_ms: impl Iterator<Item = Ms>) -> Ms {
        let feasible = deadlines_ms.filter(|deadline_ms| *deadline_ms > now_ms + self.mean_lag_ms);
        (feasible.map(|deadline_ms| deadline_ms - VERIFY_RESERVE_MS - 3 * self.mean_lag_ms))
            .fold(self.ready_ms, Ms::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standing_lag_causes_a_long_pause() {
        let mut pacer = VerificationPacer::default();
        let pauses_ms = [0, 100, 100, 100, 100, 0].map(|lag_ms| {
            pacer.finish_job(lag_ms);
            pacer.ready_ms - lag_ms
        });
        assert_eq!(pauses_ms, [0, 60, 60, 60, MAX_VERIFY_PAUSE_MS, 60]);
        pacer.finish_job(1000);
        assert_eq!(pacer.ready_ms, 1000 + MAX_VERIFY_PAUSE_MS);
    }

    #[test]
    fn a_pause_ends_early_only_for_a_deadline_that_can_be_met() {
        let mut pacer = VerificationPacer::default();
        pacer.finish_job(100);
        let get_ready_ms = |deadline_ms| pacer.get_ready_ms(100, [deadline_ms].into_iter());
        assert_eq!(get_ready_ms(2000), 100 + MAX_VERIFY_PAUSE_MS);
        assert!(get_ready_ms(400) <= 400 - VERIFY_RESERVE_MS);
        assert_eq!(get_ready_ms(105), 100 + MAX_VERIFY_PAUSE_MS);
    }
}
