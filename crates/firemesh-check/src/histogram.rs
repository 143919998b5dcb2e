//! Latency distributions in bounded memory.

use crate::report::{INFINITE_MS, Percentiles};

/// Counts whole milliseconds exactly below `2 << PRECISION_BITS`, and to that many bits above.
#[derive(Clone, Default)]
pub struct Histogram<const PRECISION_BITS: u32> {
    bucket_counts: Vec<u64>,
    infinite_count: u64,
    max_ms: u64,
}

impl<const PRECISION_BITS: u32> Histogram<PRECISION_BITS> {
    /// `None` is an infinite latency.
    #[inline]
    pub fn add(&mut self, latency_ms: Option<u64>) {
        let Some(latency_ms) = latency_ms else {
            self.infinite_count += 1;
            return;
        };
        let shift = (latency_ms | 1).ilog2().saturating_sub(PRECISION_BITS);
        let index = ((shift as usize) << PRECISION_BITS) + (latency_ms >> shift) as usize;
        if index >= self.bucket_counts.len() {
            self.bucket_counts.resize(index + 1, 0);
        }
        self.bucket_counts[index] += 1;
        self.max_ms = self.max_ms.max(latency_ms);
    }

    pub fn merge(&mut self, other: &Self) {
        self.bucket_counts
            .resize(self.bucket_counts.len().max(other.bucket_counts.len()), 0);
        for (count, other_count) in self.bucket_counts.iter_mut().zip(&other.bucket_counts) {
            *count += other_count;
        }
        self.infinite_count += other.infinite_count;
        self.max_ms = self.max_ms.max(other.max_ms);
    }

    pub fn count_samples(&self) -> u64 {
        self.bucket_counts.iter().sum::<u64>() + self.infinite_count
    }

    /// Uses the nearest rank and rounds up. Returns `None` without samples.
    pub fn compute_percentiles(&self) -> Option<Percentiles> {
        (self.count_samples() > 0).then(|| Percentiles {
            p50: self.find_percentile(500),
            p99: self.find_percentile(990),
            p999: self.find_percentile(999),
            max: self.find_percentile(1000),
        })
    }

    pub fn find_percentile(&self, per_mille: u64) -> u64 {
        let rank = (self.count_samples() * per_mille).div_ceil(1000);
        let mut seen_count = 0;
        for (index, count) in self.bucket_counts.iter().enumerate() {
            seen_count += count;
            if seen_count >= rank {
                let shift = (index >> PRECISION_BITS).saturating_sub(1);
                let mantissa = (index - (shift << PRECISION_BITS)) as u64;
                return (((mantissa + 1) << shift) - 1).min(self.max_ms);
            }
        }
        INFINITE_MS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_exact_below_the_precision_limit_and_never_understated() {
        for step_ms in [1, 7, 1001] {
            let mut histogram = Histogram::<9>::default();
            (1..=1000).for_each(|index| histogram.add(Some(index * step_ms)));
            let percentiles = histogram.compute_percentiles().unwrap();
            for (actual, rank) in [
                (percentiles.p50, 500),
                (percentiles.p99, 990),
                (percentiles.p999, 999),
            ] {
                let expected = rank * step_ms;
                assert!(
                    (expected..=expected + expected / 1024 * 2).contains(&actual),
                    "{actual} for {expected}"
                );
            }
            assert_eq!(percentiles.max, 1000 * step_ms);
        }
    }

    #[test]
    fn an_undelivered_pair_is_infinite() {
        let mut histogram = Histogram::<4>::default();
        assert!(histogram.compute_percentiles().is_none());
        histogram.add(Some(5));
        histogram.add(None);
        let percentiles = histogram.compute_percentiles().unwrap();
        assert_eq!((percentiles.p50, percentiles.p99), (5, INFINITE_MS));
    }
}
