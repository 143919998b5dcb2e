//! One period for all signers and verifiers of a simulation, which holds every key in one process.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use crate::curve::{G1, G1Affine, Scalar};
use crate::verify::has_distinct_members;
use crate::{Claim, Message, Period, SecretKey, Signature};

/// The table takes as long to build as it saves in this many signatures.
const MIN_TABLE_SIGNATURE_COUNT: usize = 8;
const DIGIT_COUNT: usize = 64;
/// The greatest magnitude of a signed digit in base 16.
const MAX_DIGIT: usize = 8;

/// Remembers the signatures that it has made. **Not constant-time**, so real keys must not use it.
pub struct SharedPeriod {
    period: Period,
    /// By the digest of the signer's public key, and the message.
    signatures: Mutex<Signatures>,
    /// For each digit's index: its weight times the period, times 1 to `MAX_DIGIT`.
    table: OnceLock<Vec<G1Affine>>,
}

type Signatures = HashMap<([u8; 32], Message), G1Affine>;

impl SharedPeriod {
    pub fn new(incident_id: &[u8; 16], slot: u64) -> Self {
        Self {
            period: Period::new(incident_id, slot),
            signatures: Mutex::default(),
            table: OnceLock::new(),
        }
    }

    /// Returns the same bytes as [`SecretKey::sign`].
    pub fn sign(&self, key: &SecretKey, message: &Message) -> Signature {
        let exponent = key.compute_exponent(message);
        let has_few_signatures = self.lock_signatures().len() < MIN_TABLE_SIGNATURE_COUNT;
        let point = match has_few_signatures {
            true => self.period.0 * &exponent,
            false => self.multiply_by_table(&exponent),
        }
        .to_affine();
        let id = (key.get_public_digest(), *message);
        self.lock_signatures().insert(id, point);
        Signature(point.encode())
    }

    /// Returns whether the claim's signature is the sum of those that [`Self::sign`] has made for
    /// its members. Then [`crate::verify_claims`] accepts it under this period. False implies nothing.
    pub fn is_known_sum(&self, claim: &Claim) -> bool {
        let points: Option<Vec<_>> = {
            let signatures = self.lock_signatures();
            (claim.members.iter())
                .map(|(key, message)| signatures.get(&(key.digest, **message)).copied())
                .collect()
        };
        let sum = match points.as_deref() {
            None => return false,
            Some([point]) => *point,
            Some(points) => (points.iter())
                .fold(G1::default(), G1::add_affine)
                .to_affine(),
        };
        !sum.is_identity() && sum.encode() == claim.signature.0 && has_distinct_members(claim)
    }

    fn lock_signatures(&self) -> MutexGuard<'_, Signatures> {
        (self.signatures.lock()).unwrap_or_else(PoisonError::into_inner)
    }

    fn multiply_by_table(&self, scalar: &Scalar) -> G1 {
        let table = self.table.get_or_init(|| build_table(self.period.0));
        let nibbles = (scalar.as_le_bytes().iter()).flat_map(|byte| [byte & 15, byte >> 4]);
        let (mut product, mut is_negative) = (G1::default(), false);
        // The scalar is below 2^255, so the last digit leaves no carry.
        for (nibble, multiples) in nibbles.zip(table.chunks(MAX_DIGIT)) {
            let digit = usize::from(nibble) + usize::from(is_negative);
            is_negative = digit > MAX_DIGIT;
            if let Some(index) = digit.min(2 * MAX_DIGIT - digit).checked_sub(1) {
                product = match is_negative {
                    true => -(-product).add_affine(&multiples[index]),
                    false => product.add_affine(&multiples[index]),
                };
            }
        }
        product
    }
}

fn build_table(mut base: G1) -> Vec<G1Affine> {
    let mut points = Vec::with_capacity(DIGIT_COUNT * MAX_DIGIT);
    for _ in 0..DIGIT_COUNT {
        let mut multiple = G1::default();
        for _ in 0..MAX_DIGIT {
            multiple += base;
            points.push(multiple);
        }
        base = multiple + multiple;
    }
    G1::to_affine_batch(&points)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PublicKey, add_signatures, verify_claims};

    const INCIDENT_ID: [u8; 16] = [1; 16];
    const SLOT: u64 = 7;

    #[test]
    fn signatures_are_the_same_with_and_without_the_table() {
        let shared = SharedPeriod::new(&INCIDENT_ID, SLOT);
        let period = Period::new(&INCIDENT_ID, SLOT);
        for index in 0..100 {
            let (key, message) = (SecretKey::from_seed(&[index; 32]), [!index; 16]);
            assert_eq!(shared.sign(&key, &message), key.sign(&period, &message));
        }
        for byte in [0x00, 0x0f, 0x88, 0x99, 0xff] {
            let scalar = Scalar::from_le_bytes(&[byte; 31]);
            let product = shared.multiply_by_table(&scalar).to_affine();
            assert!(product == (period.0 * &scalar).to_affine(), "{byte:#x}");
        }
    }

    #[test]
    fn a_sum_is_known_exactly_when_it_verifies() {
        let shared = SharedPeriod::new(&INCIDENT_ID, SLOT);
        let secrets = [2, 3].map(|seed| SecretKey::from_seed(&[seed; 32]));
        let [first, second] = &secrets.each_ref().map(SecretKey::derive_public_key);
        let (one, two) = (&[1; 16], &[2; 16]);
        let signatures = [(0, one), (1, two), (0, two)]
            .map(|(index, message)| shared.sign(&secrets[index], message));
        let member_lists: [&[(&PublicKey, &Message)]; 7] = [
            &[],
            &[(first, one)],
            &[(second, one)],
            &[(first, two)],
            &[(first, one), (second, two)],
            &[(first, two), (second, two)],
            &[(first, one), (first, two)],
        ];
        let mut valid_count = 0;
        for indexes in [&[0][..], &[1], &[2], &[0, 1], &[0, 2], &[1, 2]] {
            let parts = Vec::from_iter(indexes.iter().map(|index| signatures[*index]));
            for members in member_lists {
                let claims = [Claim {
                    slot: SLOT,
                    signature: &add_signatures(&parts).unwrap(),
                    members: members.to_vec(),
                }];
                let is_valid = verify_claims(&INCIDENT_ID, &claims, &[4; 32])[0];
                assert_eq!(shared.is_known_sum(&claims[0]), is_valid, "{claims:?}");
                valid_count += usize::from(is_valid);
            }
        }
        assert_eq!(valid_count, 4);
    }
}
