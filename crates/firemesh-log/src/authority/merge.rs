//! Brings an old copy of the authority up to date from the records that a node holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_types::{KeyId, UnitId, UnixMs};

use super::{Authority, AuthorityError, derive_first_hop_key};
use crate::{Certificate, HopKeyChunk, Record, RecordSnapshot, ScheduledHopKey};

/// What [`Authority::merge_records`] has changed.
#[derive(Debug, Default)]
pub struct MergeReport {
    /// The node's certificates, revocations and perimeter that were new to this copy.
    pub learned_records: Vec<Record>,
    /// What this copy had issued under a number that the node holds with other content.
    pub discarded_records: Vec<Record>,
    /// The certificates, revocations and hop keys that the node lacks.
    pub issued_records: Vec<Record>,
    /// The last hop key of `issued_records` is from this merge.
    pub has_new_hop_key: bool,
    /// The version of this copy's perimeter, if the node's is earlier.
    pub missing_perimeter_version: Option<u32>,
}

impl Authority {
    /// Takes a node's `records`, which must have been verified under this incident.
    ///
    /// The node's record wins a conflict, because the mesh runs on it. A hop key that either side
    /// has issued without the other's changes is replaced by one for `activation_ms`.
    pub fn merge_records(
        &mut self,
        records: &[Record],
        activation_ms: UnixMs,
        seed: &[u8; 32],
    ) -> Result<MergeReport, AuthorityError> {
        let mut report = MergeReport::default();
        self.merge_certificates(records, &mut report)?;
        self.merge_revocations(records, &mut report);
        let has_learned_keys = !report.learned_records.is_empty();
        self.merge_perimeter(records, &mut report);

        let chunks = Vec::from_iter(records.iter().filter_map(Record::as_hop_key_chunk));
        let node_epoch = chunks.iter().map(|chunk| chunk.epoch).max().unwrap_or(0);
        let is_foreign = |chunk: &&HopKeyChunk| {
            self.iter_hop_chunks().all(|own| own != *chunk)
                && self.iter_hop_keys().all(|own| !chunk.has_key(&own.key))
        };
        let has_foreign_key = chunks.iter().any(is_foreign);
        // An entry of its own is for the key that this copy knew, and does not name it.
        let has_earlier_rotation = iter_certificates(&report.learned_records)
            .any(|learned| learned.key.epoch > 0 && learned.hop_key_epoch < self.hop_key.epoch);
        // A discarded identity holds the hop key in use.
        let has_discarded_key = iter_certificates(&report.discarded_records)
            .next()
            .is_some();
        report.has_new_hop_key = has_discarded_key
            || match node_epoch == self.hop_key.epoch {
                true => has_foreign_key || has_earlier_rotation || !self.is_newest_hop_key_right(),
                false => has_foreign_key || has_learned_keys,
            };
        if report.has_new_hop_key {
            let epoch = node_epoch.max(self.hop_key.epoch) + 1;
            self.adopt_hop_keys(&chunks, node_epoch);
            self.replace_hop_key(epoch, activation_ms, seed);
        }
        report.issued_records = self.list_missing_records(records, node_epoch);
        Ok(report)
    }

    /// Leaves out the certificates between a unit's first and its newest, which have no effect.
    fn list_missing_records(&self, node_records: &[Record], node_epoch: u32) -> Vec<Record> {
        let node_keys = BTreeSet::from_iter(iter_certificates(node_records).map(|held| held.key));
        let revocations = node_records.iter().filter_map(Record::as_revocation);
        let revoked_keys = BTreeSet::from_iter(revocations.map(|revocation| revocation.key));
        let certificates = (self.certificates.iter())
            .flat_map(|epochs| epochs.first().into_iter().chain(epochs[1..].last()))
            .filter(|certificate| !node_keys.contains(&certificate.key));
        let others = self.records.iter().filter(|record| match record {
            Record::Revocation(revocation) => !revoked_keys.contains(&revocation.key),
            Record::HopKey(chunk) => chunk.epoch > node_epoch,
            Record::Certificate(_) | Record::Perimeter(_) => false,
        });
        (certificates.cloned().map(Record::Certificate))
            .chain(others.cloned())
            .collect()
    }

    fn merge_certificates(
        &mut self,
        records: &[Record],
        report: &mut MergeReport,
    ) -> Result<(), AuthorityError> {
        let own_certificates = self.certificates.iter().flatten();
        let mut merged = BTreeMap::from_iter(own_certificates.map(|own| (own.key, own.clone())));
        let node_certificates =
            BTreeMap::from_iter(iter_certificates(records).map(|held| (held.key, held)));
        let mut reassigned_units = BTreeSet::new();
        for (key, certificate) in node_certificates {
            if merged.get(&key) == Some(certificate) {
                continue;
            } else if merged.contains_key(&key) {
                // With the first certificate the unit's id changes its owner, so no later key stays.
                let epoch = if key.epoch == 0 { u16::MAX } else { key.epoch };
                let discarded = merged.extract_if(key..=KeyId { epoch, ..key }, |_, _| true);
                (report.discarded_records)
                    .extend(discarded.map(|(_, own)| Record::Certificate(own)));
                reassigned_units.extend((key.epoch == 0).then_some(key.unit));
            }
            merged.insert(key, certificate.clone());
            (report.learned_records).push(Record::Certificate(certificate.clone()));
        }
        let units = BTreeSet::from_iter(merged.keys().map(|key| key.unit));
        let mut pairs = (0..).map(UnitId).zip(units);
        if let Some((unit, _)) = pairs.find(|(expected_unit, unit)| expected_unit != unit) {
            return Err(AuthorityError::MissingCertificate(unit));
        }
        self.records.retain(|record| {
            !matches!(record, Record::Revocation(own) if reassigned_units.contains(&own.key.unit))
        });
        self.reassigned_units.extend(reassigned_units);
        // The release that wrote this copy issued no subtree keys, and may have enrolled the new units.
        if self.first_tree_index >= self.certificates.len().max(1) {
            self.first_tree_index = merged
                .keys()
                .last()
                .map_or(0, |key| key.unit.to_index() + 1);
        }
        self.certificates.clear();
        self.units_by_callsign.clear();
        (merged.into_values()).for_each(|certificate| self.insert_certificate(certificate));
        Ok(())
    }

    fn merge_revocations(&mut self, records: &[Record], report: &mut MergeReport) {
        for record in records {
            if matches!(record, Record::Revocation(_)) && !self.records.contains(record) {
                self.records.push(record.clone());
                report.learned_records.push(record.clone());
            }
        }
    }

    fn merge_perimeter(&mut self, records: &[Record], report: &mut MergeReport) {
        let get_version = |record: &Record| match record {
            Record::Perimeter(perimeter) => Some(perimeter.version),
            _ => None,
        };
        let own_version = self.records.iter().find_map(get_version);
        let node_version = records.iter().filter_map(get_version).max();
        report.missing_perimeter_version = own_version.filter(|_| own_version > node_version);
        if let Some(record) = records.iter().max_by_key(|record| get_version(record))
            && get_version(record) >= own_version.or(Some(0))
            && !self.records.contains(record)
        {
            let own = self
                .records
                .extract_if(.., |own| get_version(own).is_some());
            (report.discarded_records)
                .extend(own.filter(|own| get_version(own) == get_version(record)));
            self.records.push(record.clone());
            report.learned_records.push(record.clone());
        }
    }

    fn is_newest_hop_key_right(&self) -> bool {
        let revocations = self.records.iter().filter_map(Record::as_revocation);
        let revoked_keys = BTreeSet::from_iter(revocations.map(|revocation| revocation.key));
        let snapshot = RecordSnapshot {
            certificates: self.certificates.concat(),
            revoked_epochs: (revoked_keys.iter().map(|key| (key.unit, key.epoch))).collect(),
            hop_key_epoch: self.hop_key.epoch.saturating_sub(1),
            encoded_records: Vec::new(),
        };
        snapshot.check_hop_keys(&self.records).is_ok()
    }

    /// Puts the node's hop keys in place of this copy's, so that no later identity or roster brings
    /// the mesh a key that it has refused. One without an entry for a subtree stays unknown.
    fn adopt_hop_keys(&mut self, chunks: &[&HopKeyChunk], node_epoch: u32) {
        let is_kept = |key: &ScheduledHopKey| {
            let mut same_epoch = chunks.iter().filter(|chunk| chunk.epoch == key.epoch);
            key.epoch <= node_epoch && same_epoch.all(|chunk| chunk.has_key(&key.key))
        };
        let unwrapped = (chunks.iter()).filter_map(|chunk| chunk.unwrap_as_authority(&self.seed));
        let keys = [derive_first_hop_key(&self.seed)].into_iter();
        let keys = (keys.chain(self.iter_hop_keys().filter(is_kept))).chain(unwrapped);
        let keys = BTreeMap::from_iter(keys.map(|key| (key.epoch, key)));
        self.previous_hop_keys = keys.into_values().collect();
        self.hop_key = (self.previous_hop_keys.pop()).expect("the first hop key is always kept");
        (self.records).retain(|record| !matches!(record, Record::HopKey(_)));
        let chunks = chunks.iter().map(|chunk| Record::HopKey((*chunk).clone()));
        let mut chunks = Vec::from_iter(chunks);
        chunks.sort_by_key(|record| record.as_hop_key_chunk().map(|chunk| chunk.epoch));
        // Every revocation then counts as issued with the next hop key.
        self.records.splice(..0, chunks);
    }

    fn iter_hop_chunks(&self) -> impl Iterator<Item = &HopKeyChunk> {
        self.records.iter().filter_map(Record::as_hop_key_chunk)
    }

    fn iter_hop_keys(&self) -> impl Iterator<Item = ScheduledHopKey> {
        self.previous_hop_keys.iter().copied().chain([self.hop_key])
    }
}

fn iter_certificates(records: &[Record]) -> impl Iterator<Item = &Arc<Certificate>> {
    records.iter().filter_map(|record| match record {
        Record::Certificate(certificate) => Some(certificate),
        _ => None,
    })
}
