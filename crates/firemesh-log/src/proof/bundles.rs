//! Version 2 of a proof: whole bundles, whose compact encoding is shorter than their members' hashes.
//!
//! Two bundles may hold conflicting updates. Otherwise the last bundle holds a checkpoint, and the
//! others hold every run that it covers, in order, which do not hash to it.

use std::sync::Arc;

use firemesh_types::KeyId;

use super::error::{FORMAT_NAME, ProofError};
use crate::format::{deserialize, serialize};
use crate::{
    Bundle, Checkpoint, CodecError, DecodeError, HashedUpdate, MAX_SPAN_RUN_COUNT, Resolve, Run,
    decode_bundle, is_conflict,
};

pub const VERSION: u8 = 2;

#[derive(Debug, PartialEq, Eq)]
pub struct BundleEvidence {
    pub bundles: Vec<Bundle>,
    pub certificate: Arc<crate::Certificate>,
    /// For a fork, the last covered update and the first of the checkpoint's run.
    pub conflict: [HashedUpdate; 2],
    /// The bytes that were checked. A bundle has many encodings, and another could exceed `MAX_PROOF_BYTES`.
    encoded: Vec<u8>,
}

/// Returns the radio form of a proof against `key`. [`crate::Proof::decode`] tells whether it is one.
pub fn encode_bundle_proof(key: KeyId, encoded_bundles: &[&[u8]]) -> Vec<u8> {
    serialize(&(VERSION, key, encoded_bundles))
}

impl BundleEvidence {
    pub fn encode(&self) -> Vec<u8> {
        self.encoded.clone()
    }

    /// As `encode`, with zeros for the padding bits of each bundle, which a sender can choose.
    pub fn encode_without_padding(&self) -> Vec<u8> {
        let (_, key, mut encoded): (u8, KeyId, Vec<Vec<u8>>) =
            deserialize(FORMAT_NAME, &self.encoded).expect("`decode` has read these bytes");
        for (bytes, bundle) in encoded.iter_mut().zip(&self.bundles) {
            clear_padding(bytes, bundle);
        }
        serialize(&(VERSION, key, encoded))
    }

    pub fn decode(bytes: &[u8], resolve: impl Resolve) -> Result<Self, ProofError> {
        let corrupt = DecodeError::Corrupt(FORMAT_NAME);
        let (_, key, encoded): (u8, KeyId, Vec<Vec<u8>>) = deserialize(FORMAT_NAME, bytes)?;
        if encoded.len() > MAX_SPAN_RUN_COUNT + 1 {
            return Err(corrupt.into());
        }
        let bundles = (encoded.iter().map(|bytes| decode_bundle(bytes, &resolve)))
            .collect::<Result<Vec<_>, _>>()
            .map_err(|error| match error {
                CodecError::UnknownKey(key) => ProofError::UnknownKey(key),
                CodecError::Malformed => corrupt.into(),
            })?;
        let runs: Option<Vec<_>> = bundles.iter().map(|bundle| bundle.find_run(key)).collect();
        let runs = runs.ok_or(ProofError::NoConflict)?;
        let conflict =
            (find_conflict(&runs).or_else(|| find_fork(&runs))).ok_or(ProofError::NoConflict)?;
        Ok(Self {
            certificate: runs[0].certificate.clone(),
            conflict,
            bundles,
            encoded: bytes.to_vec(),
        })
    }
}

/// `bytes` encode `bundle`. The padding is the low bits before the seal that do not change it.
fn clear_padding(bytes: &mut [u8], bundle: &Bundle) {
    let index = bytes.len() - bundle.seal().as_bytes().len() - 1;
    let resolve = |key| Some(bundle.find_run(key)?.certificate.clone());
    for width in 1..u8::BITS {
        let previous = bytes[index];
        bytes[index] &= u8::MAX << width;
        if decode_bundle(bytes, resolve).ok().as_ref() != Some(bundle) {
            bytes[index] = previous;
            return;
        }
    }
}

fn find_conflict(runs: &[&Run]) -> Option<[HashedUpdate; 2]> {
    let [first, second] = runs else { return None };
    let pairs = (first.updates.iter())
        .flat_map(|left| second.updates.iter().map(move |right| [*left, *right]));
    // Two positions in one slot tell an operator more than two hashes do.
    (pairs.filter(|[left, right]| is_conflict(left, right))).max_by_key(|[left, right]| {
        left.slot() == right.slot() && left.update().report != right.update().report
    })
}

fn find_fork(runs: &[&Run]) -> Option<[HashedUpdate; 2]> {
    let (last, covered) = runs.split_last()?;
    let (checkpoint, opening) = (last.get_checkpoint()?, last.updates[0]);
    let mut next_slot = opening.slot().checked_sub(checkpoint.slot_count.into())?;
    for run in covered {
        if run.updates[0].slot() != next_slot || !run.updates[0].opens_run() {
            return None;
        }
        next_slot = run.head().slot() + 1;
    }
    let digest = Checkpoint::compute_digest(covered.iter().map(|run| run.head().hash()));
    (next_slot == opening.slot() && digest != checkpoint.digest)
        .then_some([*covered.last()?.head(), opening])
}
