//! The pairs that are traced. The choice depends only on the record, not on the order of the pairs.

use std::collections::BinaryHeap;

use firemesh_types::Slot;

use crate::record::HarnessMicros;

/// The uniform sample takes one pair in at most this many.
const MAX_STRIDE: u64 = 512;
/// A run with few pairs gets a denser sample, of about this size.
const MIN_SAMPLE_SIZE: u64 = 4096;
const MAX_LATE_SAMPLE_SIZE: usize = 4096;

/// An update, and the entry with which an observer first showed it or a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ShownPair {
    /// First, so that pairs sort by it.
    pub latency_micros: i64,
    pub sequence: Slot,
    pub origin: usize,
    pub observer: usize,
    pub shown_sequence: Slot,
    pub shown_time: HarnessMicros,
}

#[derive(Default)]
pub struct PairSample {
    /// A pair whose hash is at most this is in `uniform`.
    max_hash: u64,
    pub uniform: Vec<ShownPair>,
    /// The late pairs with the lowest hashes.
    late: BinaryHeap<(u64, ShownPair)>,
    pub slowest: Option<ShownPair>,
}

impl PairSample {
    pub fn new(pair_count: u64) -> Self {
        Self {
            max_hash: u64::MAX / (pair_count / MIN_SAMPLE_SIZE).clamp(1, MAX_STRIDE),
            ..Self::default()
        }
    }

    #[inline]
    pub fn offer_pair(&mut self, pair: ShownPair, is_late: bool) {
        let key = pair.sequence << 32 | (pair.origin << 16 | pair.observer) as u64;
        let hash = xxhash_rust::xxh3::xxh3_64(&key.to_le_bytes());
        if hash <= self.max_hash {
            self.uniform.push(pair);
        }
        if is_late {
            self.offer_late_pair(hash, pair);
        }
        if self.slowest.is_none_or(|slowest| pair > slowest) {
            self.slowest = Some(pair);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.uniform.extend(&other.uniform);
        for &(hash, pair) in &other.late {
            self.offer_late_pair(hash, pair);
        }
        self.slowest = self.slowest.max(other.slowest);
    }

    /// Any prefix of the result is a uniform sample of the late pairs.
    pub fn list_late_pairs(&self) -> Vec<ShownPair> {
        let sorted = self.late.clone().into_sorted_vec();
        sorted.into_iter().map(|(_, pair)| pair).collect()
    }

    fn offer_late_pair(&mut self, hash: u64, pair: ShownPair) {
        if self.late.len() < MAX_LATE_SAMPLE_SIZE {
            self.late.push((hash, pair));
        } else if let Some(mut highest) = self.late.peek_mut()
            && (hash, pair) < *highest
        {
            *highest = (hash, pair);
        }
    }
}
