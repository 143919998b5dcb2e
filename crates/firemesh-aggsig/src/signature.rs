//! Signatures, their sums and the per-slot base point.

use crate::Error;
use crate::curve::{G1, G1Affine};

pub const SIGNATURE_BYTES: usize = 48;

/// A collision-resistant digest of the signed content, read as a little-endian integer.
pub type Message = [u8; 16];

/// A compressed G1 point. The bytes are not validated until they are used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Signature(pub [u8; SIGNATURE_BYTES]);

/// The base point `h` that all signatures of one slot of one incident share.
#[derive(Clone)]
pub struct Period(pub(crate) G1);

/// Sums signatures of one slot. Refuses an empty list, an invalid point and an identity sum.
pub fn add_signatures(signatures: &[Signature]) -> Result<Signature, Error> {
    sum_points(signatures, Signature::decode)
}

/// As [`add_signatures`] for those that have passed verification, and so its subgroup check. That
/// check takes three times as long as the rest.
pub fn add_verified_signatures(signatures: &[Signature]) -> Result<Signature, Error> {
    sum_points(signatures, |signature| G1Affine::decode(&signature.0))
}

fn sum_points(
    signatures: &[Signature],
    decode: fn(&Signature) -> Result<G1Affine, Error>,
) -> Result<Signature, Error> {
    if signatures.is_empty() {
        return Err(Error::NoSignatures);
    }
    let mut sum = G1::default();
    for signature in signatures {
        sum = sum.add_affine(&decode(signature)?);
    }
    let sum = sum.to_affine();
    if sum.is_identity() {
        return Err(Error::IdentityPoint);
    }
    Ok(Signature(sum.encode()))
}

impl Period {
    pub fn new(incident_id: &[u8; 16], slot: u64) -> Self {
        let input = [incident_id.as_slice(), &slot.to_be_bytes()].concat();
        Self(G1::from_hash(PERIOD_DOMAIN, &input))
    }
}

impl Signature {
    /// Decodes a non-identity point of the prime-order subgroup.
    pub(crate) fn decode(&self) -> Result<G1Affine, Error> {
        let point = G1Affine::decode(&self.0)?;
        point.check_subgroup()?;
        Ok(point)
    }
}

const PERIOD_DOMAIN: &[u8] = b"FIREMESH-V01-CS01-with-BLS12381G1_XMD:SHA-256_SSWU_RO_";
