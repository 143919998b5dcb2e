//! Learns where dwells begin on this node's clock, from the silences that jamming leaves.
//!
//! A jammed dwell is a silence of exactly one dwell, always at the same phase.

use std::time::Duration;

use firemesh_types::Monotonic;

const BIN_COUNT: u64 = 10;
/// Radios report frames in batches, so this many bins between two dwells belong to neither.
const EDGE_BIN_COUNT: u64 = 2;
const CORE_BIN_COUNT: u64 = BIN_COUNT - EDGE_BIN_COUNT;
/// For each counted silence.
const DECAY: f64 = 0.99;
/// The best phase must explain this much more than the opposite one, of a total of 1.
const MIN_LEAD: f64 = 0.25;

pub struct DwellPhase {
    bin_micros: u64,
    /// By first bin: the share of recent silences that covered the whole core of such a dwell.
    scores: [f64; BIN_COUNT as usize],
    first_bin: Option<u64>,
}

impl DwellPhase {
    pub fn new(dwell: Duration) -> Self {
        Self {
            bin_micros: (dwell.as_micros() as u64 / BIN_COUNT).max(1),
            scores: [0.0; BIN_COUNT as usize],
            first_bin: None,
        }
    }

    /// Takes the times of two successive received frames.
    pub fn add_silence(&mut self, start: Monotonic, end: Monotonic) {
        let (first_bin, end_bin) = (self.to_bin(start) + 1, self.to_bin(end));
        // A longer silence fits every phase.
        if !(CORE_BIN_COUNT..CORE_BIN_COUNT + BIN_COUNT - 1)
            .contains(&end_bin.saturating_sub(first_bin))
        {
            return;
        }
        self.scores.iter_mut().for_each(|score| *score *= DECAY);
        for bin in first_bin..=end_bin - CORE_BIN_COUNT {
            self.scores[(bin % BIN_COUNT) as usize] += 1.0 - DECAY;
        }
        let get_score = |bin: u64| self.scores[(bin % BIN_COUNT) as usize];
        self.first_bin = (0..BIN_COUNT)
            .max_by(|first, second| get_score(*first).total_cmp(&get_score(*second)))
            .filter(|bin| get_score(*bin) - get_score(bin + BIN_COUNT / 2) > MIN_LEAD);
    }

    /// Returns whether frames that were reported at these times were on air in one dwell.
    pub fn is_same_dwell(&self, first: Monotonic, second: Monotonic) -> bool {
        let find_dwell = |time| {
            let bin = self.to_bin(time) + BIN_COUNT - self.first_bin?;
            (bin % BIN_COUNT < CORE_BIN_COUNT).then_some(bin / BIN_COUNT)
        };
        find_dwell(first).is_some_and(|dwell| find_dwell(second) == Some(dwell))
    }

    fn to_bin(&self, time: Monotonic) -> u64 {
        time.micros / self.bin_micros
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const DWELL_MICROS: u64 = 10_000;

    /// Receives a frame in most of the 2 ms batches, except in the dwells that are jammed.
    fn listen(phase_micros: u64, loss: f64) -> DwellPhase {
        let mut rng = ChaCha8Rng::seed_from_u64(phase_micros);
        let is_jammed: Vec<_> = (0..3001).map(|_| rng.random_bool(loss)).collect();
        let mut phase = DwellPhase::new(Duration::from_micros(DWELL_MICROS));
        let mut heard_at = Monotonic::default();
        for micros in (DWELL_MICROS..3000 * DWELL_MICROS).step_by(2000) {
            let dwell_index = (micros - phase_micros) / DWELL_MICROS;
            if !is_jammed[dwell_index as usize] && rng.random_bool(0.7) {
                let now = Monotonic::from_micros(micros);
                phase.add_silence(std::mem::replace(&mut heard_at, now), now);
            }
        }
        phase
    }

    #[test]
    fn frames_in_one_dwell_are_told_from_frames_in_two() {
        for phase_micros in [0, 2000, 4000, 6000, 8000] {
            let phase = listen(phase_micros, 0.4);
            let to_time = |offset_ms: u64| {
                Monotonic::from_micros(1_000_000 + phase_micros + 1000 * offset_ms)
            };
            assert!(
                phase.is_same_dwell(to_time(2), to_time(6)),
                "{phase_micros}"
            );
            assert!(
                !phase.is_same_dwell(to_time(8), to_time(10)),
                "{phase_micros}"
            );
            assert!(
                !phase.is_same_dwell(to_time(4), to_time(14)),
                "{phase_micros}"
            );
        }
    }

    #[test]
    fn silences_without_jamming_give_no_phase() {
        assert_eq!(listen(0, 0.0).first_bin, None);
    }
}
