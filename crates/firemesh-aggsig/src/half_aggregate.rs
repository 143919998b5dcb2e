//! Half-aggregation of ordinary Ed25519 signatures (Chalkias, Garillot, Kondi and Nikolaenko).
//!
//! The aggregate of `n` signatures `(R, s)` is every `R`, followed by `sum z*s`: `32n + 32` bytes.
//! Each 128-bit coefficient `z` is a hash of all keys, messages and `R`. Keys need no possession
//! proof and may repeat. The equation is cofactored, so it accepts whatever RFC 8032 accepts,
//! except for keys of small order.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
pub use ed25519_dalek::VerifyingKey;
use sha2::{Digest, Sha512};

/// Returns the length in bytes of an aggregate of `signature_count` signatures.
pub fn get_length(signature_count: usize) -> usize {
    ELEMENT_BYTES * (signature_count + 1)
}

/// Aggregates signatures without verifying them. One forged signature invalidates the result.
pub fn aggregate(entries: &[(VerifyingKey, impl AsRef<[u8]>, [u8; 64])]) -> Vec<u8> {
    let mut output = Vec::with_capacity(get_length(entries.len()));
    let (mut challenges, mut responses) = (Vec::new(), Vec::new());
    for (key, message, signature) in entries {
        let signature = ed25519_dalek::Signature::from_bytes(signature);
        output.extend(signature.r_bytes());
        challenges.push(compute_challenge(
            signature.r_bytes(),
            key,
            message.as_ref(),
        ));
        responses.push(Scalar::from_bytes_mod_order(*signature.s_bytes()));
    }
    let terms = generate_coefficients(&challenges).zip(responses);
    let response_sum: Scalar = terms
        .map(|(coefficient, response)| coefficient * response)
        .sum();
    output.extend(response_sum.as_bytes());
    output
}

/// Verifies an aggregate of `entries`, in the same order. Refuses an empty list.
pub fn verify(entries: &[(VerifyingKey, impl AsRef<[u8]>)], aggregate: &[u8]) -> bool {
    let ([commitments @ .., response_sum], []) = aggregate.as_chunks::<ELEMENT_BYTES>() else {
        return false;
    };
    if entries.is_empty()
        || commitments.len() != entries.len()
        || entries.iter().any(|(key, _)| key.is_weak())
    {
        return false;
    }
    let Some(response_sum) = Scalar::from_canonical_bytes(*response_sum).into_option() else {
        return false;
    };
    let challenges: Vec<_> = (entries.iter().zip(commitments))
        .map(|((key, message), commitment)| compute_challenge(commitment, key, message.as_ref()))
        .collect();
    let mut scalars = vec![-response_sum];
    let mut points = vec![Some(ED25519_BASEPOINT_POINT)];
    for (index, coefficient) in generate_coefficients(&challenges).enumerate() {
        scalars.push(coefficient);
        points.push(CompressedEdwardsY(commitments[index]).decompress());
        scalars.push(coefficient * Scalar::from_bytes_mod_order_wide(&challenges[index]));
        points.push(Some(entries[index].0.to_edwards()));
    }
    EdwardsPoint::optional_multiscalar_mul(scalars, points)
        .is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

const ELEMENT_BYTES: usize = 32;
const COEFFICIENT_DOMAIN: &str = "firemesh half-aggregate v1 coefficients";

/// Returns Ed25519's `SHA-512(R || A || message)`.
fn compute_challenge(commitment: &[u8; 32], key: &VerifyingKey, message: &[u8]) -> [u8; 64] {
    Sha512::new()
        .chain_update(commitment)
        .chain_update(key)
        .chain_update(message)
        .finalize()
        .into()
}

/// Yields one coefficient per challenge. Each depends on all challenges and on their order.
fn generate_coefficients(challenges: &[[u8; 64]]) -> impl Iterator<Item = Scalar> {
    let mut hasher = blake3::Hasher::new_derive_key(COEFFICIENT_DOMAIN);
    let mut stream = hasher.update(challenges.as_flattened()).finalize_xof();
    challenges.iter().map(move |_| {
        let mut bytes = [0; 16];
        stream.fill(&mut bytes);
        Scalar::from(u128::from_le_bytes(bytes))
    })
}
