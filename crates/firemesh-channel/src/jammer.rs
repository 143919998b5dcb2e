//! Jammers: which frequencies they cover at a time, and at which receivers.

use std::ops::Range;
use std::time::Duration;

use firemesh_types::HopKey;
use rand::{Rng, SeedableRng, seq::index};
use rand_chacha::ChaCha8Rng;

use crate::config::is_within;
use crate::hopping::HopSequence;
use crate::{Position, RadioSet};

#[derive(Clone, Debug, PartialEq)]
pub struct JammerConfig {
    pub pattern: JamPattern,
    pub active: Range<Duration>,
    /// `None` covers every receiver.
    pub area: Option<Area>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Area {
    pub center_m: Position,
    pub radius_m: f64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum JamPattern {
    /// A fresh share `loss` of the frequencies in each dwell.
    Random { loss: f64 },
    /// A block of that share, which moves by one frequency in each dwell.
    Sweep { loss: f64 },
    /// Every frequency for the share `loss` of each period. Bursts start at `phase + n * period`.
    Burst {
        loss: f64,
        period: Duration,
        phase: Duration,
    },
    /// The frequency that this key gives.
    Keyed(HopKey),
}

pub(crate) struct Jammer {
    config: JammerConfig,
    seed: [u8; 32],
    frequency_count: u32,
    covered_radios: RadioSet,
    cached_dwell_index: Option<u64>,
    jammed_frequencies: Vec<bool>,
}

impl Jammer {
    pub fn new(config: JammerConfig, frequency_count: u32, seed: [u8; 32]) -> Self {
        Self {
            config,
            seed,
            frequency_count,
            covered_radios: RadioSet::new(),
            cached_dwell_index: None,
            jammed_frequencies: vec![false; frequency_count as usize],
        }
    }

    pub fn set_positions(&mut self, positions: &[Position]) {
        self.covered_radios.grow(positions.len());
        for (radio, &position) in positions.iter().enumerate() {
            let is_covered = self
                .config
                .area
                .is_none_or(|area| is_within(area.center_m, position, area.radius_m));
            self.covered_radios.set(radio, is_covered);
        }
    }

    /// Removes the `receivers` that lose a frame which starts at `start` on `frequency`.
    pub fn remove_jammed(
        &mut self,
        start: Duration,
        dwell_index: u64,
        frequency: u32,
        receivers: &mut RadioSet,
    ) {
        if self.config.active.contains(&start) && self.is_jamming(start, dwell_index, frequency) {
            receivers.difference_with(&self.covered_radios);
        }
    }

    fn is_jamming(&mut self, start: Duration, dwell_index: u64, frequency: u32) -> bool {
        if let JamPattern::Burst {
            loss,
            period,
            phase,
        } = self.config.pattern
        {
            let offset = (start + period - phase).as_nanos() % period.as_nanos();
            return offset < period.mul_f64(loss).as_nanos();
        }
        if self.cached_dwell_index != Some(dwell_index) {
            self.select_frequencies(dwell_index);
        }
        self.jammed_frequencies[frequency as usize]
    }

    fn select_frequencies(&mut self, dwell_index: u64) {
        let total = self.frequency_count as usize;
        let mut rng = ChaCha8Rng::from_seed(self.seed);
        rng.set_stream(dwell_index);
        // Random rounding keeps the mean at `loss` when the share is not a whole number.
        let mut draw_count =
            |loss: f64| ((loss * total as f64 + rng.random::<f64>()) as usize).min(total);
        let frequencies = match self.config.pattern {
            JamPattern::Random { loss } => {
                let count = draw_count(loss);
                index::sample(&mut rng, total, count).into_vec()
            }
            JamPattern::Sweep { loss } => (0..draw_count(loss))
                .map(|offset| (dwell_index as usize + offset) % total)
                .collect(),
            JamPattern::Keyed(key) => {
                vec![
                    HopSequence::new(key, self.frequency_count).get_frequency(dwell_index) as usize,
                ]
            }
            JamPattern::Burst { .. } => Vec::new(),
        };
        self.jammed_frequencies.fill(false);
        for frequency in frequencies {
            self.jammed_frequencies[frequency] = true;
        }
        self.cached_dwell_index = Some(dwell_index);
    }
}
