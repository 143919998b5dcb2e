//! A proof of work on a certificate that travels alone.
//!
//! Its receivers share no key with the sender yet, so nothing cheaper than a signature check tells
//! it from junk. A stamp costs about a million hashes, which limits junk that carries one.

use firemesh_types::UnixMs;
use siphasher::sip::SipHasher24;

const ZERO_BIT_COUNT: u32 = 20;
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
    /// Does one step of the search, and returns the stamp once it is found.
    pub fn advance(&mut self, record_id: u64, time_ms: UnixMs) -> Option<u32> {
        let period = compute_period(time_ms);
        if self.subject.0 != record_id || period.abs_diff(self.subject.1) > 1 {
            (self.subject, self.nonce) = ((record_id, period), 0);
        }
        for _ in 0..STEP_HASH_COUNT {
            if is_solution(self.subject, self.nonce) {
                return Some(self.nonce);
            }
            self.nonce = self.nonce.wrapping_add(1);
        }
        None
    }
}

pub fn is_valid_stamp(record_id: u64, time_ms: UnixMs, stamp: u32) -> bool {
    let period = compute_period(time_ms);
    [period, period.wrapping_sub(1)]
        .into_iter()
        .any(|period| is_solution((record_id, period), stamp))
}

fn compute_period(time_ms: UnixMs) -> u64 {
    (time_ms / PERIOD_MS) as u64
}

fn is_solution((record_id, period): (u64, u64), nonce: u32) -> bool {
    let key = (u128::from(record_id) << 64 | u128::from(period)).to_le_bytes();
    let hash = SipHasher24::new_with_key(&key).hash(&u64::from(nonce).to_le_bytes());
    hash.leading_zeros() >= ZERO_BIT_COUNT
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stamp_fits_one_record_for_two_periods() {
        let mut search = StampSearch::default();
        let stamp = std::iter::repeat_with(|| search.advance(7, PERIOD_MS))
            .flatten()
            .next()
            .unwrap();
        assert!(is_valid_stamp(7, PERIOD_MS, stamp));
        assert!(is_valid_stamp(7, 2 * PERIOD_MS, stamp));
        assert!(!is_valid_stamp(7, 3 * PERIOD_MS, stamp));
        assert!(!is_valid_stamp(8, PERIOD_MS, stamp));
    }
}
