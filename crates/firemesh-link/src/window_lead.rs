//! Aligns the fallback windows of nodes whose receivers have different delays.
//!
//! Two radios lose each other's frames while only one is in its window, and no receipt shows that. So each
//! node places its windows by the mean time of the senders that it hears. Their frames' transit time biases
//! that mean alike at all nodes. See `journal/fallback-window-alignment.md`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use firemesh_types::{Ms, UnitId, UnixMs};

const SAMPLE_LIFETIME_MS: Ms = 30_000;
/// A sender that is less far ahead may have the node's time, and a receiver with jitter.
const MIN_AHEAD_MS: Ms = 15;
/// The clock corrects or disputes a greater difference.
const MAX_DIFFERENCE_MS: Ms = 300;
/// One liar is no evidence that the times differ.
const MIN_WITNESS_COUNT: usize = 2;
/// The mean omits one in this many samples at each end.
const TRIMMED_DIVISOR: usize = 6;
/// A later window would not end in its period.
const LEAD_RANGE_MS: RangeInclusive<Ms> = -120..=200;

#[derive(Default)]
pub struct WindowLead {
    /// Only senders with a certificate get an entry, so the roster bounds it.
    samples: BTreeMap<UnitId, Sample>,
    is_behind: bool,
}

struct Sample {
    arrived_ms: Ms,
    /// The sender's time less this node's monotonic time. A frame can only arrive late, so it is a lower bound.
    offset_ms: Ms,
    is_behind: bool,
}

impl WindowLead {
    /// Takes a signed frame that states `time_ms` and `is_behind`, and that would have arrived at `arrived_ms` without any wait.
    pub fn observe_frame(
        &mut self,
        sender: UnitId,
        arrived_ms: Ms,
        time_ms: UnixMs,
        is_behind: bool,
    ) {
        let sample = Sample {
            arrived_ms,
            offset_ms: time_ms - arrived_ms,
            is_behind,
        };
        self.samples.insert(sender, sample);
    }

    /// Returns whether the time of some senders is ahead of this node's. A node that is ahead cannot tell
    /// that from a delay, so the others say it.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Returns how much earlier than by the node's `time_ms` its windows begin. That is 0 among equal
    /// times, whatever the delay is. `hold_ms` is the mean time for which the radio holds a frame.
    pub(crate) fn compute_lead_ms(&mut self, now_ms: Ms, time_ms: UnixMs, hold_ms: Ms) -> Ms {
        (self.samples).retain(|_, sample| now_ms - sample.arrived_ms < SAMPLE_LIFETIME_MS);
        let senders = (self.samples.values())
            .map(|sample| (sample.offset_ms - (time_ms - now_ms), sample.is_behind))
            .filter(|(ahead_ms, _)| ahead_ms.abs() <= MAX_DIFFERENCE_MS);
        let ahead = (senders.clone()).filter(|(ahead_ms, _)| *ahead_ms >= MIN_AHEAD_MS);
        self.is_behind = ahead.count() >= MIN_WITNESS_COUNT;
        let behind = senders.clone().filter(|(_, is_behind)| *is_behind);
        if !self.is_behind && behind.count() < MIN_WITNESS_COUNT {
            return 0;
        }
        let mut leads_ms =
            Vec::from_iter(senders.map(|(ahead_ms, _)| ahead_ms + hold_ms).chain([0]));
        leads_ms.sort_unstable();
        let trimmed_count = leads_ms.len() / TRIMMED_DIVISOR;
        let middle = &leads_ms[trimmed_count..leads_ms.len() - trimmed_count];
        (middle.iter().sum::<Ms>() / middle.len() as Ms)
            .clamp(*LEAD_RANGE_MS.start(), *LEAD_RANGE_MS.end())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIME_MS: UnixMs = 1_800_000_000_000;

    /// Each of `senders` is how far its frames show its time to be ahead, and its `is_behind`.
    fn observe_senders(senders: &[(Ms, bool)]) -> WindowLead {
        let mut lead = WindowLead::default();
        for (unit, (ahead_ms, is_behind)) in (0..).zip(senders) {
            lead.observe_frame(UnitId(unit), 0, TIME_MS + ahead_ms, *is_behind);
        }
        lead
    }

    fn compute_lead_ms(senders: &[(Ms, bool)]) -> Ms {
        observe_senders(senders).compute_lead_ms(0, TIME_MS, 0)
    }

    #[test]
    fn nodes_with_different_source_delays_get_one_window() {
        let delays_ms = [20, 40, 60, 100, 120, 140];
        for own_delay_ms in delays_ms {
            let others = delays_ms
                .iter()
                .filter(|delay_ms| **delay_ms != own_delay_ms);
            let senders = others.map(|delay_ms| (own_delay_ms - delay_ms, *delay_ms >= 60));
            assert_eq!(own_delay_ms - compute_lead_ms(&Vec::from_iter(senders)), 80);
        }
    }

    #[test]
    fn delay_and_one_liar_cause_no_lead() {
        let honest = [(-250, false), (-10, false), (1, false), (2, false)];
        assert_eq!(compute_lead_ms(&[&honest[..], &[(200, true)]].concat()), 0);
    }

    #[test]
    fn a_small_minority_and_far_times_move_no_window() {
        for (ahead_ms, liar_count) in [(MAX_DIFFERENCE_MS, 2), (MAX_DIFFERENCE_MS + 1, 20)] {
            let senders = [vec![(0, false); 10], vec![(ahead_ms, true); liar_count]].concat();
            assert_eq!(compute_lead_ms(&senders), 0, "ahead_ms = {ahead_ms}");
        }
    }

    #[test]
    fn a_correction_of_the_own_time_and_expiry_end_the_lead() {
        let mut lead = observe_senders(&[(60, false); 5]);
        for (now_ms, step_ms, expected_ms) in
            [(100, 0, 60), (100, 60, 0), (SAMPLE_LIFETIME_MS, 0, 0)]
        {
            assert_eq!(
                lead.compute_lead_ms(now_ms, TIME_MS + now_ms + step_ms, 0),
                expected_ms
            );
            assert_eq!(lead.is_behind(), expected_ms > 0);
        }
    }
}
