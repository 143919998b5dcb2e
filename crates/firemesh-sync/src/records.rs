//! The replicated set of certificates, revocations, hop keys, proofs and the perimeter.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_log::HopKeyChunk;
use firemesh_types::{KeyId, MAX_UNIT_COUNT, UnitId, UnixMs};
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize, Serializer};

pub const BUCKET_COUNT: usize = 64;
/// A hop key in more chunks than this would delay the bundles that share the live lane.
const MAX_URGENT_CHUNK_COUNT: u16 = 4;

/// In the order in which they are sent. A proof needs its members' certificates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RecordKind {
    Certificate,
    /// A revocation, or a chunk of a hop key that is small enough to travel with it.
    Revocation,
    Proof,
    /// A chunk of any other hop key.
    HopKey,
    Perimeter,
    /// A certificate that is not news to this node.
    RosterCertificate,
}

impl RecordKind {
    pub fn from_chunk(chunk: &HopKeyChunk) -> Self {
        match chunk.chunk_count {
            Some(..=MAX_URGENT_CHUNK_COUNT) => Self::Revocation,
            _ => Self::HopKey,
        }
    }
}

/// In postcard this equals the default, which encodes one byte at a time.
fn serialize_bytes<Sink: Serializer>(bytes: &[u8], sink: Sink) -> Result<Sink::Ok, Sink::Error> {
    sink.serialize_bytes(bytes)
}

/// A verified record in its encoded form.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldRecord {
    pub kind: RecordKind,
    pub id: u64,
    #[serde(serialize_with = "serialize_bytes")]
    pub bytes: Arc<[u8]>,
    /// True for a certificate that retires an earlier key.
    #[serde(skip)]
    pub replaces_key: bool,
    /// The unit, if this is its first certificate.
    #[serde(skip)]
    pub enrolled_unit: Option<UnitId>,
}

impl HeldRecord {
    pub fn new(kind: RecordKind, bytes: &[u8]) -> Self {
        Self {
            kind,
            id: compute_record_id(bytes),
            bytes: bytes.into(),
            replaces_key: false,
            enrolled_unit: None,
        }
    }

    pub fn from_proof(key: KeyId, bytes: &[u8]) -> Self {
        Self {
            kind: RecordKind::Proof,
            id: compute_proof_id(key),
            bytes: bytes.into(),
            replaces_key: false,
            enrolled_unit: None,
        }
    }
}

/// All proofs against one key share an id, because any one of them suffices.
pub fn compute_proof_id(key: KeyId) -> u64 {
    compute_record_id([key.unit.0.to_be_bytes(), key.epoch.to_be_bytes()].as_flattened())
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
    /// The newest epoch of which the set holds every chunk.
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
pub enum Version<'a> {
    Permanent,
    HopKey(&'a HopKeyChunk),
    Perimeter(u32),
}

/// Only the authority and equivocators can add to the set, so the roster bounds its size.
///
/// The digest counts the first certificates of the roster too, whose bytes stay in the directory.
/// So nodes that hold the same records have the same digest, whichever roster each started with.
#[derive(Default)]
pub struct RecordSet {
    records: BTreeMap<u64, HeldRecord>,
    /// The units whose first certificate is held, in `records` or in the roster.
    enrolled_units: FixedBitSet,
    /// Without its count and checksum.
    digest: RecordDigest,
    /// The whole digest and the urgent counts. They are computed on demand, so that a file of many
    /// records costs one pass over the set.
    summary: OnceCell<(RecordDigest, [u16; 2])>,
    /// Each chunk and its record id, by epoch and chunk index.
    hop_chunks: BTreeMap<(u32, u16), (HopKeyChunk, u64)>,
    active_hop_epoch: u32,
    /// The record ids of the chunks that this boot has dropped.
    expired_hop_ids: BTreeSet<u64>,
}

impl RecordSet {
    pub fn get_digest(&self) -> RecordDigest {
        self.summary.get_or_init(|| self.compute_summary()).0
    }

    /// Returns the number of proofs, and of records that retire a key or bring a short hop key.
    pub fn get_urgent_counts(&self) -> [u16; 2] {
        self.summary.get_or_init(|| self.compute_summary()).1
    }

    /// Returns the lowest unit whose first certificate is not held.
    pub fn find_first_unknown_unit(&self) -> UnitId {
        let index = self.enrolled_units.zeroes().next();
        UnitId(index.unwrap_or(self.enrolled_units.len()) as u16)
    }

    /// Returns the bounds of the ranges of units from `first_unit` on whose first certificate is not
    /// held: a start, an exclusive end, and so on. The last range has no end.
    pub fn list_unknown_bounds(&self, first_unit: UnitId) -> Vec<UnitId> {
        let last_index = self.enrolled_units.len().max(first_unit.to_index());
        let mut is_enrolled = true;
        (first_unit.to_index()..=last_index.min(MAX_UNIT_COUNT - 1))
            .filter(|index| {
                std::mem::replace(&mut is_enrolled, self.enrolled_units[*index]) != is_enrolled
            })
            .map(|index| UnitId(index as u16))
            .collect()
    }

    pub fn get(&self, id: u64) -> Option<&HeldRecord> {
        self.records.get(&id)
    }

    pub fn iter(&self) -> impl Iterator<Item = &HeldRecord> {
        self.records.values()
    }

    /// The newest complete epoch whose activation time has passed, or 0.
    pub fn get_active_hop_epoch(&self) -> u32 {
        self.active_hop_epoch
    }

    /// Returns the records that bring the hop key in use to `unit`: all chunks if they are few.
    pub fn list_active_hop_records(&self, unit: UnitId) -> Vec<HeldRecord> {
        (self.iter_epoch(self.active_hop_epoch))
            .filter_map(|(chunk, id)| {
                let record = self.get(*id)?;
                (record.kind != RecordKind::HopKey || chunk.has_entry(unit)).then(|| record.clone())
            })
            .collect()
    }

    pub fn iter_hop_chunks(&self) -> impl DoubleEndedIterator<Item = &HopKeyChunk> {
        self.hop_chunks.values().map(|(chunk, _)| chunk)
    }

    /// Leaves out each epoch of which a chunk is missing. A node that changed to such a key could
    /// not pass it on to every neighbour, and the chunk may be lost for good.
    pub fn iter_complete_hop_chunks(&self) -> impl DoubleEndedIterator<Item = &HopKeyChunk> {
        self.iter_hop_chunks()
            .filter(|chunk| self.is_complete(chunk))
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
    pub fn remove_expired_hop_keys(&mut self, now_ms: UnixMs) {
        let active_chunk =
            (self.iter_complete_hop_chunks()).rfind(|chunk| chunk.activation_ms <= now_ms);
        self.active_hop_epoch = active_chunk.map_or(0, |chunk| chunk.epoch);
        while let Some(entry) = self.hop_chunks.first_entry()
            && entry.key().0 < self.active_hop_epoch
        {
            let (_, id) = entry.remove();
            self.records.remove(&id);
            self.expired_hop_ids.insert(id);
            self.summary.take();
        }
    }

    pub fn add_roster_units(&mut self, units: impl Iterator<Item = UnitId>) {
        units.for_each(|unit| self.enrolled_units.grow_and_insert(unit.to_index()));
        self.summary.take();
    }

    /// Returns whether the set has a chunk of another hop key with the epoch of `chunk`.
    pub fn has_other_hop_key(&self, chunk: &HopKeyChunk) -> bool {
        self.iter_epoch(chunk.epoch).any(|(held, _)| {
            (held.activation_ms, held.chunk_count) != (chunk.activation_ms, chunk.chunk_count)
                || held.chunk_index == chunk.chunk_index && held != chunk
        })
    }

    /// Returns whether `chunk` has an earlier epoch and a later activation time than the hop key in
    /// use, and was never held.
    pub fn is_out_of_order(&self, id: u64, chunk: &HopKeyChunk) -> bool {
        chunk.epoch < self.active_hop_epoch
            && !self.expired_hop_ids.contains(&id)
            && (self.iter_epoch(self.active_hop_epoch))
                .any(|(active, _)| active.activation_ms < chunk.activation_ms)
    }

    /// Returns whether the set changed.
    pub fn insert(&mut self, record: &HeldRecord, version: Version) -> bool {
        if self.records.contains_key(&record.id) {
            return false;
        }
        match version {
            Version::HopKey(chunk) if chunk.epoch < self.active_hop_epoch => return false,
            Version::HopKey(chunk) => {
                self.hop_chunks
                    .insert((chunk.epoch, chunk.chunk_index), (chunk.clone(), record.id));
                if self.is_complete(chunk) {
                    self.digest.hop_key_epoch = self.digest.hop_key_epoch.max(chunk.epoch);
                }
            }
            Version::Perimeter(number) if number < self.digest.perimeter_version => return false,
            Version::Perimeter(number) => {
                if number > std::mem::replace(&mut self.digest.perimeter_version, number) {
                    self.records.retain(|_, held| held.kind != record.kind);
                }
            }
            Version::Permanent => {}
        }
        if let Some(unit) = record.enrolled_unit {
            self.enrolled_units.grow_and_insert(unit.to_index());
        }
        self.records.insert(record.id, record.clone());
        self.summary.take();
        true
    }

    fn iter_epoch(&self, epoch: u32) -> impl Iterator<Item = &(HopKeyChunk, u64)> {
        (self.hop_chunks.range((epoch, 0)..=(epoch, u16::MAX))).map(|(_, entry)| entry)
    }

    /// Returns whether the set holds every chunk of the epoch of `chunk`.
    fn is_complete(&self, chunk: &HopKeyChunk) -> bool {
        (chunk.chunk_count).is_none_or(|count| self.iter_epoch(chunk.epoch).count() >= count.into())
    }

    fn compute_summary(&self) -> (RecordDigest, [u16; 2]) {
        let count = |is_counted: fn(&HeldRecord) -> bool| {
            self.records
                .values()
                .filter(|record| is_counted(record))
                .count() as u16
        };
        let urgent_counts = [
            count(|record| record.kind == RecordKind::Proof),
            count(|record| record.kind == RecordKind::Revocation || record.replaces_key),
        ];
        // The count implies the units before the first unknown one, so they need no checksum.
        let prefix_count = self.find_first_unknown_unit().to_index();
        let units = self.enrolled_units.ones().skip(prefix_count);
        let ids = (self.iter().filter(|record| record.enrolled_unit.is_none()))
            .map(|record| record.id)
            .chain(units.map(|index| compute_record_id(&(index as u16).to_be_bytes())));
        let mut digest = self.digest;
        (digest.count, digest.checksum) = ids
            .fold((prefix_count as u32, 0), |(count, checksum), id| {
                (count + 1, checksum ^ (id >> 32) as u32)
            });
        (digest, urgent_counts)
    }
}

fn get_bucket(id: u64) -> usize {
    id as usize % BUCKET_COUNT
}

#[cfg(test)]
mod tests {
    use firemesh_log::{Authority, Record};
    use firemesh_types::UnitKind;

    use super::*;

    #[test]
    fn a_hop_key_counts_only_once_all_of_its_chunks_are_held() {
        let mut authority = Authority::new(&[0; 32], 500);
        let units: Vec<_> = (1..=64)
            .map(|index| (format!("Crew {index}"), UnitKind::Crew, [index; 32]))
            .collect();
        authority.enroll_all(&units).unwrap();
        let revoked: Vec<_> = (0..64).step_by(2).map(UnitId).collect();
        let records = authority.revoke(&revoked, 1000, &[99; 32]).unwrap();
        let mut set = RecordSet::default();
        let mut states = Vec::new();
        for record in &records {
            if let Record::HopKey(chunk) = record {
                let held = HeldRecord::new(RecordKind::from_chunk(chunk), &record.encode());
                assert!(set.insert(&held, Version::HopKey(chunk)));
                set.remove_expired_hop_keys(2000);
                states.push((
                    set.iter_complete_hop_chunks().count(),
                    set.get_digest().hop_key_epoch,
                    set.list_active_hop_records(UnitId(1)).len(),
                ));
            }
        }
        assert_eq!(states, [(0, 0, 0), (2, 1, 2)]);
    }
}
