//! Divides a pair's latency into phases.

use std::collections::BTreeMap;

use strum::{EnumCount, IntoEnumIterator};

use super::Tracer;
use super::path::Path;
use crate::histogram::Histogram;
use crate::record::HarnessMicros;
use crate::report::{Distribution, Phase, SlowPairs};

/// The phases of one pair. Each ends where the next begins, so they sum to its latency.
pub struct PhaseTimes {
    micros: [i64; Phase::COUNT],
    cursor: HarnessMicros,
    end: HarnessMicros,
}

impl PhaseTimes {
    pub fn measure(tracer: &Tracer, path: &Path) -> Self {
        let (pair, world) = (path.pair, tracer.world);
        let mut times = Self {
            micros: [0; Phase::COUNT],
            cursor: pair.shown_time - pair.latency_micros,
            end: pair.shown_time,
        };
        let mut phase = Phase::Signature;
        let last_slot = path.slot.unwrap_or(pair.shown_sequence);
        for (slot, run) in (tracer.index).list_runs(pair.origin, pair.sequence..=last_slot) {
            times.extend_phase(phase, world.get_slot_time(slot));
            phase = match run.bundles.is_empty() {
                true => Phase::LostUplink,
                false => Phase::LostBundle,
            };
        }
        let mut previous_is_uplink = None;
        let mut arrival_phase = Phase::Verification;
        for hop in &path.hops {
            let is_uplink = hop.item.bundle.is_none();
            let queued_time = hop.first.get_queued_time();
            let wait_phase = match previous_is_uplink.replace(is_uplink) {
                None if hop.get_sender() != pair.origin => Phase::Untraced,
                None if is_uplink => Phase::UplinkTurn,
                None | Some(true) => Phase::CollectorHold,
                Some(false) => {
                    let accepted_time = (tracer.acceptance_times)
                        .get_time(hop.get_sender(), pair.origin, hop.item.slot)
                        .filter(|&time| time <= queued_time);
                    times.extend_phase(arrival_phase, accepted_time.unwrap_or(0));
                    match hop.is_requested(hop.first) {
                        true => Phase::Pull,
                        false => Phase::NodeQueue,
                    }
                }
            };
            times.extend_phase(wait_phase, queued_time);
            let [queue_phase, air_phase, repeat_phase] = match is_uplink {
                true => [Phase::UplinkAir, Phase::UplinkAir, Phase::UplinkRepeats],
                false if hop.is_requested(hop.delivery) => {
                    [Phase::RadioQueue, Phase::Air, Phase::Pull]
                }
                false => [Phase::RadioQueue, Phase::Air, Phase::Repeats],
            };
            times.extend_phase(queue_phase, hop.first.get_start_time());
            times.extend_phase(air_phase, hop.first.end);
            times.extend_phase(repeat_phase, hop.delivery.end);
            arrival_phase = match hop.is_exported {
                true => Phase::Backhaul,
                false => Phase::Verification,
            };
        }
        let last_phase = match previous_is_uplink {
            None => Phase::Untraced,
            Some(true) => Phase::CollectorHold,
            Some(false) => arrival_phase,
        };
        times.extend_phase(last_phase, pair.shown_time);
        times
    }

    pub fn get_micros(&self, phase: Phase) -> i64 {
        self.micros[phase as usize]
    }

    pub fn sum_micros(&self) -> i64 {
        self.micros.iter().sum()
    }

    /// The wait for the signature is left out, because the signing interval fixes it.
    pub fn find_largest_phase(&self) -> Phase {
        (Phase::iter().filter(|&phase| phase != Phase::Signature))
            .max_by_key(|&phase| self.get_micros(phase))
            .unwrap_or(Phase::Untraced)
    }

    fn extend_phase(&mut self, phase: Phase, until: HarnessMicros) {
        let until = until.clamp(self.cursor, self.end);
        self.micros[phase as usize] += until - self.cursor;
        self.cursor = until;
    }
}

/// Returns `None` without pairs.
pub fn compute_distribution(
    pairs: &[PhaseTimes],
    get_micros: impl Fn(&PhaseTimes) -> i64,
) -> Option<Distribution> {
    let mut histogram = Histogram::<12>::default();
    for times in pairs {
        histogram.add(Some((get_micros(times) as u64).div_ceil(1000)));
    }
    Some(Distribution {
        percentiles: histogram.compute_percentiles()?,
        p90: histogram.find_percentile(900),
        mean: compute_mean_ms(pairs, get_micros),
    })
}

/// Returns `None` without pairs.
pub fn summarize_slow_pairs(pairs: &[PhaseTimes]) -> Option<SlowPairs> {
    let mut counts = BTreeMap::<Phase, usize>::new();
    for times in pairs {
        *counts.entry(times.find_largest_phase()).or_default() += 1;
    }
    let compute_mean = |phase| compute_mean_ms(pairs, |times| times.get_micros(phase));
    Some(SlowPairs {
        traced_count: pairs.len(),
        min_latency_ms: (pairs.iter().map(PhaseTimes::sum_micros).min()? as u64).div_ceil(1000),
        fraction_by_largest_phase: (counts.into_iter())
            .map(|(phase, count)| (phase, count as f64 / pairs.len() as f64))
            .collect(),
        mean_ms_by_phase: (Phase::iter().map(|phase| (phase, compute_mean(phase)))).collect(),
    })
}

fn compute_mean_ms(pairs: &[PhaseTimes], get_micros: impl Fn(&PhaseTimes) -> i64) -> f64 {
    let sum_micros: f64 = pairs.iter().map(|times| get_micros(times) as f64).sum();
    sum_micros / 1e3 / pairs.len() as f64
}
