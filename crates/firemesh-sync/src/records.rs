//! The records that a node holds: certificates, revocations, hop keys, proofs, messages and the perimeter.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_log::{HopKeyChunk, Record};
use firemesh_types::{KeyId, UnitId, UnitSet, UnixMs, mix_pair};

use crate::{Collection, Priority, State, Summary};

/// A hop key in more chunks than this would delay the bundles.
const MAX_URGENT_CHUNK_COUNT: u16 = 4;

/// A verified record in its encoded form.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HeldRecord {
    pub collection: Collection,
    pub id: u64,
    pub bytes: Arc<[u8]>,
    /// True if it goes before bundles.
    pub is_urgent: bool,
    /// True if it goes before overdue bundles too: an emergency, and a rotated key's certificate, without
    /// which no node can verify its unit's next bundle.
    pub is_preemptive: bool,
    /// The epoch of a hop key, or the version of a perimeter. A later one supersedes the record.
    pub version: Option<u32>,
    /// True if another record with its number was first. It is not applied or stored, and spreads so
    /// that every node reports the conflict.
    pub is_refused: bool,
    /// True if it is only pushed. It changes every second, or not every node takes it, so summaries with it would never agree.
    pub is_transient: bool,
    /// When a message was signed, as its signer claims. It selects the forwarders.
    pub time_ms: Option<UnixMs>,
    pub priority: Priority,
    /// Of an order, which has `Priority::Instruction` for them.
    pub addressees: Option<Arc<UnitSet>>,
}

impl HeldRecord {
    pub fn new(collection: Collection, bytes: &[u8]) -> Self {
        Self {
            collection,
            id: compute_record_id(bytes),
            bytes: bytes.into(),
            is_urgent: collection.is_urgent(),
            is_preemptive: false,
            version: None,
            is_refused: false,
            is_transient: false,
            time_ms: None,
            priority: Priority::Emergency,
            addressees: None,
        }
    }

    pub fn get_priority(&self, requester: UnitId) -> Priority {
        match &self.addressees {
            Some(addressees) if addressees.contains(requester) => Priority::Instruction,
            _ => self.priority,
        }
    }

    pub fn from_record(record: &Record) -> Self {
        let create = |collection| Self::new(collection, &record.encode());
        match record {
            Record::Certificate(certificate) if certificate.key.epoch == 0 => {
                create(Collection::Certificates)
            }
            Record::Certificate(_) => Self {
                is_preemptive: true,
                ..create(Collection::Keys)
            },
            Record::Revocation(_) => create(Collection::Keys),
            Record::HopKey(chunk) => Self {
                is_urgent: matches!(chunk.chunk_count, Some(..=MAX_URGENT_CHUNK_COUNT)),
                version: Some(chunk.epoch),
                ..create(Collection::Keys)
            },
            Record::Perimeter(perimeter) => Self {
                version: Some(perimeter.version),
                ..create(Collection::Perimeter)
            },
        }
    }

    pub fn from_proof(key: KeyId, bytes: &[u8]) -> Self {
        Self {
            id: compute_proof_id(key),
            ..Self::new(Collection::Proofs, bytes)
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

/// What a summary says of one collection, kept up to date so that a summary visits no record.
struct Totals {
    count: u32,
    /// By salt.
    checksums: [u16; 256],
}

impl Default for Totals {
    fn default() -> Self {
        Self {
            count: 0,
            checksums: [0; _],
        }
    }
}

/// The first certificates of the roster are not in it, because the directory has them.
#[derive(Default)]
pub struct RecordSet {
    records: BTreeMap<u64, HeldRecord>,
    /// The newest epoch of which the set holds every chunk.
    hop_key_epoch: u32,
    perimeter_version: u32,
    /// By collection, without the transient records.
    totals: Box<[Totals; Collection::COUNT - 1]>,
    /// The ids inserted since the last `take_added_ids`. `None` before the first.
    added_ids: Option<BTreeSet<u64>>,
    /// Each chunk and its record id, by epoch and chunk index.
    hop_chunks: BTreeMap<(u32, u16), (HopKeyChunk, u64)>,
    active_hop_epoch: u32,
    /// The record ids of the chunks that this boot has dropped.
    expired_hop_ids: BTreeSet<u64>,
}

impl RecordSet {
    /// The caller fills in the certificates and the heads.
    pub fn summarize(&self, salt: u8) -> Summary {
        let mut states = self.totals.each_ref().map(|totals| State {
            version: 0,
            count: totals.count,
            checksum: totals.checksums[usize::from(salt)],
        });
        states[Collection::Keys as usize].version = self.hop_key_epoch;
        states[Collection::Perimeter as usize].version = self.perimeter_version;
        Summary {
            salt,
            states,
            ..Summary::default()
        }
    }

    /// Returns the ids of the held records that were inserted since the last call, and none at the first.
    pub fn take_added_ids(&mut self) -> BTreeSet<u64> {
        self.added_ids.replace(BTreeSet::new()).unwrap_or_default()
    }

    pub fn get_hop_key_epoch(&self) -> u32 {
        self.hop_key_epoch
    }

    pub fn get_perimeter_version(&self) -> u32 {
        self.perimeter_version
    }

    pub fn iter_collection(&self, collection: Collection) -> impl Iterator<Item = &HeldRecord> {
        self.iter()
            .filter(move |record| record.collection == collection && !record.is_transient)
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

    /// Returns the chunks of the hop key in use that `unit` needs: all if they are few. A larger key adds
    /// the chunk at `extra_index`, so that forged requests, which use up the budget, keep no chunk back.
    pub fn list_active_hop_records(&self, unit: UnitId, extra_index: usize) -> Vec<HeldRecord> {
        let chunks = Vec::from_iter(self.iter_epoch(self.active_hop_epoch));
        (chunks.iter().enumerate())
            .filter_map(|(index, (chunk, id))| {
                let record = self.get(*id)?;
                (record.is_urgent || chunk.has_entry(unit) || index == extra_index % chunks.len())
                    .then(|| record.clone())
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

    /// Drops the hop keys before the one in use at `now_ms`. Every node does so at the same time.
    pub fn remove_expired_hop_keys(&mut self, now_ms: UnixMs) {
        let active_chunk =
            (self.iter_complete_hop_chunks()).rfind(|chunk| chunk.activation_ms <= now_ms);
        self.active_hop_epoch = active_chunk.map_or(0, |chunk| chunk.epoch);
        while let Some(entry) = self.hop_chunks.first_entry()
            && entry.key().0 < self.active_hop_epoch
        {
            let (_, id) = entry.remove();
            self.expired_hop_ids.insert(id);
            self.remove_versions_before(Collection::Keys, self.active_hop_epoch);
        }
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

    /// Returns whether the set changed. `chunk` is the content of a hop key's record.
    pub fn insert(&mut self, record: &HeldRecord, chunk: Option<&HopKeyChunk>) -> bool {
        let min_version = match record.collection {
            Collection::Perimeter => self.perimeter_version,
            _ => self.active_hop_epoch,
        };
        if self.records.contains_key(&record.id)
            || record.version.is_some_and(|version| version < min_version)
        {
            return false;
        }
        if let Some(chunk) = chunk.filter(|_| !record.is_refused) {
            (self.hop_chunks).insert((chunk.epoch, chunk.chunk_index), (chunk.clone(), record.id));
            if self.is_complete(chunk) {
                self.hop_key_epoch = self.hop_key_epoch.max(chunk.epoch);
            }
        } else if let (Collection::Perimeter, Some(version)) = (record.collection, record.version) {
            self.perimeter_version = version;
            self.remove_versions_before(Collection::Perimeter, version);
        }
        self.records.insert(record.id, record.clone());
        self.update_totals(record, 1);
        if let Some(ids) = &mut self.added_ids {
            ids.insert(record.id);
        }
        true
    }

    pub fn remove_message(&mut self, id: u64) {
        self.remove_record(id);
    }

    fn remove_record(&mut self, id: u64) {
        if let Some(record) = self.records.remove(&id) {
            self.update_totals(&record, -1);
        }
        if let Some(ids) = &mut self.added_ids {
            ids.remove(&id);
        }
    }

    fn remove_versions_before(&mut self, collection: Collection, min_version: u32) {
        let superseded = (self.iter_collection(collection))
            .filter(|record| record.version.is_some_and(|version| version < min_version));
        for id in Vec::from_iter(superseded.map(|record| record.id)) {
            self.remove_record(id);
        }
    }

    fn update_totals(&mut self, record: &HeldRecord, count_change: i32) {
        if !record.is_transient {
            let totals = &mut self.totals[record.collection as usize];
            totals.count = totals.count.wrapping_add_signed(count_change);
            for (salt, checksum) in (0..).zip(&mut totals.checksums) {
                *checksum ^= mix_pair(record.id, salt) as u16;
            }
        }
    }

    fn iter_epoch(&self, epoch: u32) -> impl Iterator<Item = &(HopKeyChunk, u64)> {
        (self.hop_chunks.range((epoch, 0)..=(epoch, u16::MAX))).map(|(_, entry)| entry)
    }

    /// Returns whether the set holds every chunk of the epoch of `chunk`.
    fn is_complete(&self, chunk: &HopKeyChunk) -> bool {
        (chunk.chunk_count).is_none_or(|count| self.iter_epoch(chunk.epoch).count() >= count.into())
    }
}

#[cfg(test)]
mod tests {
    use firemesh_log::Authority;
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
                assert!(set.insert(&HeldRecord::from_record(record), Some(chunk)));
                set.remove_expired_hop_keys(2000);
                states.push((
                    set.iter_complete_hop_chunks().count(),
                    set.get_hop_key_epoch(),
                    set.list_active_hop_records(UnitId(1), 0).len(),
                ));
            }
        }
        assert_eq!(states, [(0, 0, 0), (2, 1, 2)]);
    }
}
