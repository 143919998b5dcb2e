//! The replicated set of certificates, revocations, hop keys, proofs and the perimeter.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_log::HopKeyChunk;
use firemesh_types::{KeyId, UnixMs};
use serde::{Deserialize, Serialize};

pub const BUCKET_COUNT: usize = 64;

/// In the order in which they are sent. A proof needs its members' certificates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RecordKind {
    Certificate,
    Revocation,
    Proof,
    HopKey,
    Perimeter,
    /// A certificate that is not news to this node.
    RosterCertificate,
}

/// A verified record in its encoded form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldRecord {
    pub kind: RecordKind,
    pub id: u64,
    pub bytes: Arc<[u8]>,
}

impl HeldRecord {
    pub fn new(kind: RecordKind, bytes: &[u8]) -> Self {
        Self {
            kind,
            id: compute_record_id(bytes),
            bytes: bytes.into(),
        }
    }

    /// All proofs against one key share an id, because any one of them suffices.
    pub fn from_proof(key: KeyId, bytes: &[u8]) -> Self {
        let id =
            compute_record_id([key.unit.0.to_be_bytes(), key.epoch.to_be_bytes()].as_flattened());
        Self {
            kind: RecordKind::Proof,
            id,
            bytes: bytes.into(),
        }
    }
}

pub fn compute_record_id(bytes: &[u8]) -> u64 {
    let mut id = [0; 8];
    blake3::Hasher::new()
        .update(bytes)
        .finalize_xof()
        .fill(&mut id);
    u64::from_be_bytes(id)
}

/// A summary of a [`RecordSet`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RecordDigest {
    pub hop_key_epoch: u32,
    pub perimeter_version: u32,
    pub count: u32,
    pub checksum: u32,
}

impl RecordDigest {
    /// True only if this set holds a record that `other` lacks. Of two different sets it is true
    /// for at least one, so repeated pulls converge.
    pub fn is_ahead_of(&self, other: &Self) -> bool {
        let get_rank =
            |digest: &Self| (digest.hop_key_epoch, digest.perimeter_version, digest.count);
        self != other && get_rank(self) >= get_rank(other)
    }
}

/// What decides when a record is superseded.
#[derive(Clone, Copy)]
pub(super) enum Version<'a> {
    Permanent,
    HopKey(&'a HopKeyChunk),
    Perimeter(u32),
}

/// Only the authority and equivocators can add to the set, so the roster bounds its size.
#[derive(Default)]
pub struct RecordSet {
    records: BTreeMap<u64, HeldRecord>,
    digest: RecordDigest,
    /// The id and activation time of each chunk, by epoch and chunk index.
    hop_chunks: BTreeMap<(u32, u16), (u64, UnixMs)>,
    active_hop_epoch: u32,
}

impl RecordSet {
    pub fn get_digest(&self) -> RecordDigest {
        self.digest
    }

    pub fn get(&self, id: u64) -> Option<&HeldRecord> {
        self.records.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &HeldRecord> {
        self.records.values()
    }

    /// The newest epoch in the set whose activation time has passed, or 0.
    pub fn get_active_hop_epoch(&self) -> u32 {
        self.active_hop_epoch
    }

    pub fn get_active_hop_chunk(&self, chunk_index: u16) -> Option<&HeldRecord> {
        self.get(
            self.hop_chunks
                .get(&(self.active_hop_epoch, chunk_index))?
                .0,
        )
    }

    /// `salt` varies the checksums, so that a collision hides a difference only once.
    pub fn compute_bucket_checksums(&self, salt: u8) -> [u8; BUCKET_COUNT] {
        let mut checksums = [0; BUCKET_COUNT];
        for id in self.records.keys() {
            checksums[get_bucket(*id)] ^= id.rotate_right(8 + u32::from(salt) % 48) as u8;
        }
        checksums
    }

    /// Returns the records of each bucket whose checksum differs from a peer's.
    pub fn iter_differing(
        &self,
        salt: u8,
        peer_checksums: &[u8; BUCKET_COUNT],
    ) -> impl Iterator<Item = &HeldRecord> {
        let checksums = self.compute_bucket_checksums(salt);
        self.iter().filter(move |record| {
            checksums[get_bucket(record.id)] != peer_checksums[get_bucket(record.id)]
        })
    }

    /// Drops the hop keys before the one in use at `now_ms`. Every node does so at the same time.
    pub(super) fn remove_expired_hop_keys(&mut self, now_ms: UnixMs) {
        self.active_hop_epoch = (self.hop_chunks.iter())
            .rfind(|(_, (_, activation_ms))| *activation_ms <= now_ms)
            .map_or(0, |((epoch, _), _)| *epoch);
        while let Some(entry) = self.hop_chunks.first_entry()
            && entry.key().0 < self.active_hop_epoch
        {
            self.records.remove(&entry.remove().0);
            self.refresh_digest();
        }
    }

    /// Returns whether the set changed.
    pub(super) fn insert(&mut self, record: &HeldRecord, version: Version) -> bool {
        if self.records.contains_key(&record.id) {
            return false;
        }
        match version {
            Version::HopKey(chunk) if chunk.epoch < self.active_hop_epoch => return false,
            Version::HopKey(chunk) => {
                self.digest.hop_key_epoch = self.digest.hop_key_epoch.max(chunk.epoch);
                self.hop_chunks.insert(
                    (chunk.epoch, chunk.chunk_index),
                    (record.id, chunk.activation_ms),
                );
            }
            Version::Perimeter(number) if number < self.digest.perimeter_version => return false,
            Version::Perimeter(number) => {
                if number > std::mem::replace(&mut self.digest.perimeter_version, number) {
                    self.records.retain(|_, held| held.kind != record.kind);
                }
            }
            Version::Permanent => {}
        }
        self.records.insert(record.id, record.clone());
        self.refresh_digest();
        true
    }

    fn refresh_digest(&mut self) {
        self.digest.count = self.records.len() as u32;
        self.digest.checksum = self
            .records
            .keys()
            .fold(0, |checksum, id| checksum ^ (id >> 32) as u32);
    }
}

fn get_bucket(id: u64) -> usize {
    id as usize % BUCKET_COUNT
}
