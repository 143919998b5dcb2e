//! A synchronized aggregate signature on BLS12-381. **Unaudited**: see `docs/cryptography.md`.
//!
//! A secret key is two scalars `(x, y)` and its public key is `(X, Y) = (xG, yG)` in G2. With
//! `h = H(incident, slot)` in G1, the signature of the 128-bit message `c` is `(x + c*y) h`.
//! The sum of one slot's signatures verifies as `e(sum, G) = e(h, sum X + sum c*Y)`.
//!
//! The scheme is secure only if the caller meets three conditions:
//!
//! 1. A key signs at most one message per slot. Two signatures let anyone forge that slot.
//! 2. Every key in a [`Claim`] was certified after [`PublicKey::from_bytes`] and
//!    [`PublicKey::verify_possession`] accepted it, and no X or Y was certified twice.
//! 3. The `weight_seed` of [`verify_claims`] is secret.

#[allow(unsafe_code)]
mod curve;
pub mod half_aggregate;
mod keys;
mod possession;
mod shared_period;
mod signature;
#[cfg(target_arch = "x86_64")]
mod simd;
mod table;
mod table_cache;
mod verify;

pub use keys::{PUBLIC_KEY_BYTES, PublicKey, SecretKey, compress_key, expand_key};
pub use possession::POSSESSION_PROOF_BYTES;
pub use shared_period::SharedPeriod;
pub use signature::{
    Message, Period, SIGNATURE_BYTES, Signature, add_signatures, add_verified_signatures,
};
pub use table::TableSize;
pub use table_cache::limit_table_count;
pub use verify::{Claim, estimate_verify_micros, verify_claims};

/// The reason why a key, a signature or a proof was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the bytes are not the canonical encoding of a curve point")]
    InvalidEncoding,
    #[error("the point is the identity")]
    IdentityPoint,
    #[error("the point is outside the prime-order subgroup")]
    OutsideSubgroup,
    #[error("the public key has X equal to Y")]
    EqualComponents,
    #[error("the possession proof does not match the public key and the context")]
    InvalidPossessionProof,
    #[error("the list of signatures is empty")]
    NoSignatures,
}
