//! The first chunk format, with one entry for each of 16 consecutive units. It is only read.

use firemesh_types::{HopKey, UnitId};
use serde::{Deserialize, Serialize};
use x25519_dalek::StaticSecret;

use super::{ChunkHeader, apply_pad};
use crate::Certificate;

const UNITS_PER_CHUNK: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct UnitChunkData {
    pub(super) header: ChunkHeader,
    wrapped_keys: [Option<[u8; 32]>; UNITS_PER_CHUNK],
}

impl UnitChunkData {
    pub(super) fn find_entry(&self, unit: UnitId) -> Option<[u8; 32]> {
        self.wrapped_keys[unit.to_index() % UNITS_PER_CHUNK]
            .filter(|_| unit.to_index() / UNITS_PER_CHUNK == usize::from(self.header.chunk_index))
    }

    pub(super) fn unwrap_key(
        &self,
        recipient: &Certificate,
        secret: &StaticSecret,
    ) -> Option<HopKey> {
        let wrapped_key = self.find_entry(recipient.key.unit)?;
        let pad = (self.header).derive_unit_pad(secret, self.header.ephemeral_key, recipient);
        Some(HopKey(apply_pad(wrapped_key, pad)))
    }
}
