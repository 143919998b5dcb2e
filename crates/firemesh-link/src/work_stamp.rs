//! A proof of work on a certificate that travels alone.
//!
//! Its receivers share no key with the sender yet, so nothing cheaper than a signature check tells
//! it from junk. A stamp costs about a million hashes, which limits junk that carries one.
//! Each further level costs four times as much, so that one sender can outbid a flood of stamps.

use firemesh_types::UnixMs;
use siphasher::sip::SipHasher24;

pub const STAMP_LEVEL_COUNT: usize = 4;
const ZERO_BIT_COUNT: u32 = 20;
const LEVEL_BIT_COUNT: u32 = 2;
/// A stamp is valid in its period and the next, so that none can be hoarded.
const PERIOD_MS: i64 = 30_000;
/// About 2 ms of work.
const STEP_HASH_COUNT: u32 = 1 << 17;

#[derive(Default)]
pub struct StampSearch {
    /// The record id and the period.
    subject: (u64, u64),
    nonce: u32,
}

impl StampSearch {
    /// Does one step of the search, and returns a stamp of at least `level` once it is found.
    pub fn advance(&mut self, record_id: u64, time_ms: UnixMs, level: usize) -> Option<u32> {
        let period = compute_period(time_ms);
        if self.subject.0 != record_id || period.abs_diff(self.subject.1) > 1 {
            (self.subject, self.nonce) = ((record_id, period), 0);
        }
        for _ in 0..STEP_HASH_COUNT {
            if compute_level(self.subject, self.nonce) >= Some(level) {
                return Some(self.nonce);
            }
            self.nonce = self.nonce.wrapping_add(1);
        }
        None
    }
}

/// Returns `None` for an invalid stamp.
pub fn find_stamp_level(record_id: u64, time_ms: UnixMs, stamp: u32) -> Option<usize> {
    let period = compute_period(time_ms);
    [period, period.wrapping_sub(1)]
        .into_iter()
        .find_map(|period| compute_level((record_id, period), stamp))
}

fn compute_period(time_ms: UnixMs) -> u64 {
    (time_ms / PERIOD_MS) as u64
}

fn compute_level((record_id, period): (u64, u64), nonce: u32) -> Option<usize> {
    let key = (u128::from(record_id) << 64 | u128::from(period)).to_le_bytes();
    let hash = SipHasher24::new_with_key(&key).hash(&u64::from(nonce).to_le_bytes());
    let level = hash.leading_zeros().checked_sub(ZERO_BIT_COUNT)? / LEVEL_BIT_COUNT;
    Some((level as usize).min(STAMP_LEVEL_COUNT - 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stamp_fits_one_record_for_two_periods() {
        let mut search = StampSearch::default();
        let stamp = std::iter::repeat_with(|| search.advance(7, PERIOD_MS, 0))
            .flatten()
            .next()
            .unwrap();
        let is_valid_stamp = |id, time_ms, stamp| find_stamp_level(id, time_ms, stamp).is_some();
        assert!(is_valid_stamp(7, PERIOD_MS, stamp));
        assert!(is_valid_stamp(7, 2 * PERIOD_MS, stamp));
        assert!(!is_valid_stamp(7, 3 * PERIOD_MS, stamp));
        assert!(!is_valid_stamp(8, PERIOD_MS, stamp));
    }
}
