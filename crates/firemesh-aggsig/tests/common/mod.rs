//! Throwaway keys, and a reference implementation on `bls12_381`, which shares no code with blst.

#![allow(dead_code)] // Each test binary uses a subset.

use bls12_381::hash_to_curve::{ExpandMsgXmd, HashToCurve};
use bls12_381::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar, pairing};
use firemesh_aggsig::{Claim, Message, Period, PublicKey, SecretKey, Signature, verify_claims};

pub const INCIDENT_ID: [u8; 16] = *b"test-incident-01";
pub const SLOT: u64 = 7;

/// A key whose secret scalars the test knows.
pub struct ReferenceKey {
    pub x: Scalar,
    pub y: Scalar,
    pub public: PublicKey,
}

impl ReferenceKey {
    /// Derives the key that `create_secret_key(seed_byte)` holds.
    pub fn new(seed_byte: u8) -> Self {
        let [x, y] = [0, 1].map(|index| {
            hash_to_scalar(
                "firemesh aggsig v1 secret key",
                &[&[seed_byte; 32], &[index]],
            )
        });
        Self::from_scalars(x, y)
    }

    pub fn from_scalars(x: Scalar, y: Scalar) -> Self {
        let generator = G2Affine::generator();
        let public = PublicKey::from_bytes(&encode_key(generator * x, generator * y)).unwrap();
        Self { x, y, public }
    }

    pub fn sign(&self, slot: u64, message: &Message) -> G1Projective {
        hash_period(slot) * (self.x + to_scalar(message) * self.y)
    }

    pub fn prove_possession(&self, context: &[u8]) -> [u8; 96] {
        let [x_nonce, y_nonce] = [0, 1].map(|index| {
            hash_to_scalar(
                "firemesh aggsig v1 possession nonce",
                &[&self.x.to_bytes(), &self.y.to_bytes(), &[index], context],
            )
        });
        let generator = G2Affine::generator();
        let challenge = compute_challenge(
            &self.public.to_bytes(),
            [generator * x_nonce, generator * y_nonce],
            context,
        );
        encode_proof([
            challenge,
            x_nonce + challenge * self.x,
            y_nonce + challenge * self.y,
        ])
    }
}

pub fn create_secret_key(seed_byte: u8) -> SecretKey {
    SecretKey::from_seed(&[seed_byte; 32])
}

pub fn create_period(slot: u64) -> Period {
    Period::new(&INCIDENT_ID, slot)
}

pub fn create_claim<'a>(
    signature: &'a Signature,
    members: &[(&'a PublicKey, &'a Message)],
) -> Claim<'a> {
    Claim {
        slot: SLOT,
        signature,
        members: members.to_vec(),
    }
}

pub fn compute_verdicts(claims: &[Claim]) -> Vec<bool> {
    verify_claims(&INCIDENT_ID, claims, &[0x5a; 32])
}

/// Evaluates the unweighted pairing equation over all members of `claims`, with no other check.
pub fn satisfies_naive_equation(claims: &[Claim]) -> bool {
    let signature_sum: G1Projective = claims
        .iter()
        .map(|claim| decode_signature(claim.signature))
        .sum();
    let key_sum: G2Projective = (claims.iter().flat_map(|claim| &claim.members))
        .map(|(key, message)| {
            let [x, y] = decode_key(key);
            x + y * to_scalar(message)
        })
        .sum();
    pairing(&signature_sum.into(), &G2Affine::generator())
        == pairing(&hash_period(claims[0].slot).into(), &key_sum.into())
}

pub fn compute_challenge(
    key: &[u8; 384],
    [x_commitment, y_commitment]: [G2Projective; 2],
    context: &[u8],
) -> Scalar {
    hash_to_scalar(
        "firemesh aggsig v1 possession challenge",
        &[key, &encode_key(x_commitment, y_commitment), context],
    )
}

pub fn hash_period(slot: u64) -> G1Projective {
    <G1Projective as HashToCurve<ExpandMsgXmd<sha2_v09::Sha256>>>::hash_to_curve(
        [INCIDENT_ID.as_slice(), &slot.to_be_bytes()].concat(),
        b"FIREMESH-V01-CS01-with-BLS12381G1_XMD:SHA-256_SSWU_RO_",
    )
}

pub fn to_scalar(message: &Message) -> Scalar {
    let value = u128::from_le_bytes(*message);
    Scalar::from_raw([value as u64, (value >> 64) as u64, 0, 0])
}

pub fn to_message(value: u128) -> Message {
    value.to_le_bytes()
}

pub fn encode_signature(point: G1Projective) -> Signature {
    Signature(G1Affine::from(point).to_compressed())
}

pub fn decode_signature(signature: &Signature) -> G1Projective {
    G1Affine::from_compressed_unchecked(&signature.0)
        .unwrap()
        .into()
}

pub fn encode_key(x: G2Projective, y: G2Projective) -> [u8; 384] {
    [x, y]
        .map(|point| G2Affine::from(point).to_uncompressed())
        .concat()
        .try_into()
        .unwrap()
}

pub fn decode_key(key: &PublicKey) -> [G2Projective; 2] {
    key.get_components().map(|bytes| {
        G2Affine::from_uncompressed_unchecked(bytes.try_into().unwrap())
            .unwrap()
            .into()
    })
}

pub fn encode_proof(scalars: [Scalar; 3]) -> [u8; 96] {
    scalars
        .map(|scalar| scalar.to_bytes())
        .concat()
        .try_into()
        .unwrap()
}

fn hash_to_scalar(domain: &str, inputs: &[&[u8]]) -> Scalar {
    let mut bytes = [0; 64];
    blake3::Hasher::new_derive_key(domain)
        .update(&inputs.concat())
        .finalize_xof()
        .fill(&mut bytes);
    Scalar::from_bytes_wide(&bytes)
}
