//! A new hop key, wrapped for each unit that may learn it.

use firemesh_types::{HopKey, UnitId, UnixMs};
use serde::{Deserialize, Serialize};
use x25519_dalek::{PublicKey, SharedSecret, StaticSecret};

use crate::Certificate;
use crate::format::truncate_hash;
use crate::incident::Signed;

pub const UNITS_PER_HOP_KEY_CHUNK: usize = 16;

/// An identity holds this many keys before the newest, any of which may still be in use.
pub const MAX_PREVIOUS_HOP_KEY_COUNT: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduledHopKey {
    pub epoch: u32,
    pub key: HopKey,
    /// When radios change to this key.
    pub activation_ms: UnixMs,
}

/// One hop key for [`UNITS_PER_HOP_KEY_CHUNK`] consecutive units. It fits in one frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HopKeyChunk {
    pub epoch: u32,
    pub chunk_index: u16,
    /// When radios change to this key.
    pub activation_ms: UnixMs,
    pub(crate) signed: Box<Signed<HopKeyChunkData>>,
}

impl HopKeyChunk {
    /// Returns the `chunk_index` of the chunk that serves `unit`.
    pub fn compute_index(unit: UnitId) -> u16 {
        unit.0 / UNITS_PER_HOP_KEY_CHUNK as u16
    }

    pub(crate) fn from_authentic(signed: Box<Signed<HopKeyChunkData>>) -> Self {
        Self {
            epoch: signed.body.epoch,
            chunk_index: signed.body.chunk_index,
            activation_ms: signed.body.activation_ms,
            signed,
        }
    }

    pub(crate) fn unwrap_key(
        &self,
        recipient: &Certificate,
        secret: &StaticSecret,
    ) -> Option<HopKey> {
        let data = &self.signed.body;
        if Self::compute_index(recipient.key.unit) != data.chunk_index {
            return None;
        }
        let wrapped_key = data.wrapped_keys[compute_entry_index(recipient)]?;
        let shared_secret = secret.diffie_hellman(&data.ephemeral_key.into());
        let hop_key = HopKey(data.apply_pad(&shared_secret, recipient, wrapped_key));
        (compute_commitment(&hop_key) == data.commitment).then_some(hop_key)
    }
}

/// The chunk's signature authenticates the entries, so they need no tags of their own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HopKeyChunkData {
    epoch: u32,
    chunk_index: u16,
    activation_ms: UnixMs,
    ephemeral_key: [u8; 32],
    /// Tells a unit whose keys have changed that its entry was not wrapped for it.
    commitment: [u8; 16],
    wrapped_keys: [Option<[u8; 32]>; UNITS_PER_HOP_KEY_CHUNK],
}

impl HopKeyChunkData {
    /// `recipients` is not empty, and all of them belong to one chunk.
    pub fn wrap_key(
        hop_key: &HopKey,
        epoch: u32,
        activation_ms: UnixMs,
        ephemeral_secret: &StaticSecret,
        recipients: &[&Certificate],
    ) -> Self {
        let mut data = Self {
            epoch,
            chunk_index: HopKeyChunk::compute_index(recipients[0].key.unit),
            activation_ms,
            ephemeral_key: PublicKey::from(ephemeral_secret).to_bytes(),
            commitment: compute_commitment(hop_key),
            wrapped_keys: [None; UNITS_PER_HOP_KEY_CHUNK],
        };
        for recipient in recipients {
            let shared_secret = ephemeral_secret.diffie_hellman(&recipient.x25519_key.into());
            data.wrapped_keys[compute_entry_index(recipient)] =
                Some(data.apply_pad(&shared_secret, recipient, hop_key.0));
        }
        data
    }

    /// Wraps or unwraps `key` with a pad that is unique to the recipient and the hop key.
    fn apply_pad(&self, secret: &SharedSecret, recipient: &Certificate, key: [u8; 32]) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_derive_key("firemesh v1 hop key pad");
        hasher.update(secret.as_bytes()).update(&recipient.digest);
        hasher.update(&self.ephemeral_key).update(&self.commitment);
        let pad = hasher.finalize();
        std::array::from_fn(|index| key[index] ^ pad.as_bytes()[index])
    }
}

fn compute_entry_index(recipient: &Certificate) -> usize {
    recipient.key.unit.to_index() % UNITS_PER_HOP_KEY_CHUNK
}

fn compute_commitment(hop_key: &HopKey) -> [u8; 16] {
    truncate_hash(blake3::derive_key("firemesh v1 hop key commitment", &hop_key.0).into())
}
