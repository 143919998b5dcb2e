//! Verifies records and proofs, adds them to the replica and applies them.

use std::sync::Arc;

use firemesh_log::{
    Certificate, HopKeyChunk, Proof, ProofError, Record, RecordSnapshot, Roster, Scheme,
    is_certificate, is_message,
};
use firemesh_sync::Collection;
use firemesh_sync::records::{HeldRecord, compute_proof_id, compute_record_id};
use firemesh_types::{FeedEvent, KeyId, Monotonic, Trust, UnitId};
use rand::Rng;

use crate::replica::record_store::{Flag, RECORD_STORE_INTERVAL};
use crate::{Output, Replica};

/// The newest of a unit may be a scheduled rotation, which retires no key yet.
const MAX_RETIRING_RECORD_COUNT: usize = 2;

/// Why a record or proof was not added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordError {
    /// No honest node sends these bytes.
    Invalid,
    /// The proof names a key whose certificate has not arrived yet.
    UnknownKey(KeyId),
}

impl Replica {
    /// Verifies and adds an encoded proof, message or authority record. A known one costs only a hash.
    pub fn add_held_record(
        &mut self,
        now: Monotonic,
        sender: Option<UnitId>,
        is_proof: bool,
        bytes: &[u8],
        rng: &mut impl Rng,
        outputs: &mut Vec<Output>,
    ) -> Result<(), RecordError> {
        if is_proof {
            let key = Proof::peek_key(bytes).ok_or(RecordError::Invalid)?;
            self.spread.confirm_record(compute_proof_id(key));
            if self.directory.get_proof(key).is_none() {
                let resolve = |key| self.directory.get_certificate(key).cloned();
                let proof = Proof::decode(bytes, Scheme::Aggregate, resolve)
                    .and_then(|proof| proof.verify(&rng.random()))
                    .map_err(|error| match error {
                        ProofError::UnknownKey(key) => RecordError::UnknownKey(key),
                        _ => RecordError::Invalid,
                    })?;
                self.insert_proof(now, proof);
            }
        } else if self.records.get(compute_record_id(bytes)).is_none() {
            if is_message(bytes) {
                return self.add_received_message(now, sender, bytes, outputs);
            }
            let record =
                Record::decode(bytes, self.get_incident()).map_err(|_| RecordError::Invalid)?;
            // Anyone can replay the roster, and spreading it again would only cost airtime.
            if !self.is_certified(&record) {
                self.insert_record(now, &record, outputs);
            }
        }
        Ok(())
    }

    /// Checks no signature, so that the largest file does not hold up the protocol. A record that
    /// contradicts a held one is not spread, because a node that lacks the held one would apply it.
    pub fn add_submitted_record(
        &mut self,
        now: Monotonic,
        record: &Record,
        outputs: &mut Vec<Output>,
    ) {
        let HeldRecord {
            id,
            bytes,
            collection,
            ..
        } = HeldRecord::from_record(record);
        let conflict = self.describe_conflict(record);
        if conflict.is_none() && self.records.get(id).is_none() && !self.is_certified(record) {
            self.insert_record(now, record, outputs);
        }
        if let Record::HopKey(chunk) = record {
            (self.spread).bind_withheld_records(chunk.epoch.max(self.records.get_hop_key_epoch()));
        }
        if let Some(description) = conflict {
            return outputs.push(Output::Feed(FeedEvent::RecordRefused(description)));
        }
        self.spread.unconfirmed_ids.insert(id, collection);
        self.check_hop_key_order(record, &bytes, outputs);
        self.record_store.schedule_store(now);
    }

    /// Reports a submitted hop key from an authority that is behind the mesh. The set has dropped
    /// the first key of that epoch, so `describe_conflict` cannot compare them.
    fn check_hop_key_order(&self, record: &Record, bytes: &[u8], outputs: &mut Vec<Output>) {
        let id = compute_record_id(bytes);
        if self.records.get(id).is_none()
            && let Record::HopKey(chunk) = record
            && self.records.is_out_of_order(id, chunk)
            && self.may_retired_key_unwrap()
        {
            let description = format!("hop key epoch {}", chunk.epoch);
            outputs.push(Output::Feed(FeedEvent::RecordRefused(description)));
        }
    }

    /// Returns whether the newest hop key may be wrapped for a revoked or replaced key. An entry does
    /// not name the key of its unit, so a unit's newest certificate counts if it is new to this node.
    fn may_retired_key_unwrap(&self) -> bool {
        let newest_epoch = self.records.get_hop_key_epoch();
        let chunks = (self.records.iter_hop_chunks()).filter(|chunk| chunk.epoch == newest_epoch);
        let chunks = Vec::from_iter(chunks);
        let units = (0..self.directory.get_unit_count() as u16).map(UnitId);
        let mut newest = units.filter_map(|unit| self.directory.get_certificates(unit).last());
        let is_new = |certificate: &Arc<Certificate>| {
            let id = compute_record_id(&Record::Certificate(certificate.clone()).encode());
            (self.spread.new_records.iter()).any(|record| record.id == id)
        };
        newest.any(|certificate| {
            let key = certificate.key;
            let has_entry = chunks.iter().any(|chunk| chunk.has_entry(key.unit));
            match self.directory.get_trust(key) {
                Trust::Revoked => has_entry,
                _ => {
                    key.epoch > 0
                        && (chunks.iter().any(|chunk| chunk.has_shared_entry(key.unit))
                            || has_entry && is_new(certificate))
                }
            }
        })
    }

    pub(super) fn insert_roster_certificates(
        &mut self,
        now: Monotonic,
        roster: &Roster,
        outputs: &mut Vec<Output>,
    ) {
        for certificate in &roster.certificates {
            let record = Record::Certificate(certificate.clone());
            match certificate.key.epoch {
                0 => self.apply_record(now, &record, outputs),
                _ => self.insert_record(now, &record, outputs),
            }
        }
    }

    pub(super) fn insert_identity_records(&mut self, now: Monotonic, outputs: &mut Vec<Output>) {
        for record in &self.identity.clone().hop_key_records {
            self.insert_record(now, record, outputs);
        }
        let key = self.get_own_key();
        self.is_own_certificate_new |= key.epoch > 0;
        if self.is_own_certificate_new {
            self.insert_record(
                now,
                &Record::Certificate(self.identity.certificate.clone()),
                outputs,
            );
        }
    }

    fn is_certified(&self, record: &Record) -> bool {
        matches!(record, Record::Certificate(certificate) if certificate.key.epoch == 0
            && self.directory.get_certificate(certificate.key) == Some(certificate))
    }

    /// Describes `record` if the node holds another with its number, which only an old or second
    /// copy of the authority issues.
    fn describe_conflict(&self, record: &Record) -> Option<String> {
        match record {
            Record::Certificate(certificate) => {
                let KeyId { unit, epoch } = certificate.key;
                let mut held = self.directory.get_certificates(unit).iter();
                held.find(|held| certificate.contradicts(held)).map(|held| {
                    let (callsign, held_callsign) = (&certificate.callsign, &held.callsign);
                    format!(
                        "key {epoch} of unit {unit}, for {callsign:?} and for {held_callsign:?}"
                    )
                })
            }
            Record::HopKey(chunk) => (self.records.has_other_hop_key(chunk))
                .then(|| format!("hop key epoch {}", chunk.epoch)),
            Record::Perimeter(perimeter) => (perimeter.version
                == self.records.get_perimeter_version()
                && self
                    .records
                    .get(compute_record_id(&record.encode()))
                    .is_none_or(|held| held.is_refused))
            .then(|| format!("perimeter version {}", perimeter.version)),
            Record::Revocation(_) => None,
        }
    }

    pub(super) fn insert_record(
        &mut self,
        now: Monotonic,
        record: &Record,
        outputs: &mut Vec<Output>,
    ) {
        let mut held = HeldRecord::from_record(record);
        if let Some(description) = self.describe_conflict(record) {
            if let Record::Certificate(certificate) = record {
                (self.refused_certificates.entry(certificate.key)).or_insert(certificate.clone());
            }
            held.is_refused = true;
            self.insert_into_set(now, held, None);
            return outputs.push(Output::Feed(FeedEvent::RecordRefused(description)));
        }
        let retired_key = match record {
            Record::Revocation(revocation) => Some(revocation.key),
            Record::Certificate(certificate) => {
                (certificate.key.epoch.checked_sub(1)).map(|epoch| KeyId {
                    epoch,
                    ..certificate.key
                })
            }
            _ => None,
        };
        let id = held.id;
        if self.insert_into_set(now, held, record.as_hop_key_chunk()) {
            if let Some(key) = retired_key {
                self.spread.withhold_record(id);
                // A revocation outranks a rotation, which may be scheduled.
                if matches!(record, Record::Revocation(_)) || !self.retiring_ids.contains_key(&key)
                {
                    self.retiring_ids.insert(key, id);
                }
            }
            self.apply_record(now, record, outputs);
        }
    }

    fn apply_record(&mut self, now: Monotonic, record: &Record, outputs: &mut Vec<Output>) {
        match record {
            Record::Certificate(certificate) => {
                if self.directory.add_certificate(certificate.clone()) {
                    outputs.push(Output::Feed(FeedEvent::Enrolled(certificate.get_profile())));
                    let (key, role) = (certificate.key, certificate.role);
                    if key.epoch > 0 || role.is_some() || certificate.division.is_some() {
                        outputs.push(Output::Feed(FeedEvent::Certified {
                            unit: key.unit,
                            role,
                            division: certificate.division.clone(),
                        }));
                    }
                    self.replace_key(now, certificate.key, outputs);
                }
            }
            Record::Revocation(revocation) => {
                self.directory.revoke(revocation.key);
                (self.record_store).defer_flag(now, Flag::Revoked(revocation.key));
            }
            Record::Perimeter(perimeter) => {
                let payload = perimeter.payload.clone();
                outputs.push(Output::Feed(FeedEvent::PerimeterSet {
                    version: perimeter.version,
                    payload,
                }));
            }
            Record::HopKey(_) => self.unwrap_hop_keys(),
        }
    }

    /// Copies no record's bytes, so that it does not hold up the protocol.
    pub fn export_records(&self) -> RecordSnapshot {
        let is_listed = |record: &&HeldRecord| {
            matches!(record.collection, Collection::Keys | Collection::Perimeter)
                && !record.is_refused
                && !is_certificate(&record.bytes)
        };
        let records = self.records.iter().filter(is_listed);
        RecordSnapshot {
            certificates: self.directory.iter_certificates().cloned().collect(),
            revoked_epochs: self.directory.get_revoked_epochs().clone(),
            hop_key_epoch: self.records.get_hop_key_epoch(),
            encoded_records: records.map(|record| record.bytes.clone()).collect(),
        }
    }

    /// Returns the newest few records that tell the holder of `key` that it is revoked or replaced.
    pub fn list_retiring_records(&self, key: KeyId) -> Vec<HeldRecord> {
        let last_key = KeyId {
            epoch: u16::MAX,
            ..key
        };
        let ids = self
            .retiring_ids
            .range(key..=last_key)
            .rev()
            .take(MAX_RETIRING_RECORD_COUNT);
        ids.filter(|(_, id)| !self.directory.is_current(key) && !self.is_record_withheld(**id))
            .filter_map(|(_, id)| self.records.get(*id).cloned())
            .collect()
    }

    /// Returns each unit that has a revocation or a rotation, once.
    pub fn iter_units_with_retired_key(&self) -> impl Iterator<Item = UnitId> {
        let mut previous = None;
        (self.retiring_ids.keys().map(|key| key.unit))
            .filter(move |unit| previous.replace(*unit) != Some(*unit))
    }

    /// Returns whether the record with `id` must wait until a neighbour has the newest hop key.
    pub fn is_record_withheld(&self, id: u64) -> bool {
        self.spread
            .is_withheld(id, self.records.get_hop_key_epoch())
    }

    /// Takes the newest hop key epoch of which a credible neighbour claims every chunk.
    pub fn observe_neighbour_epoch(&mut self, epoch: u32) {
        self.spread
            .observe_epoch(epoch, self.records.get_hop_key_epoch());
    }

    pub fn insert_proof(&mut self, now: Monotonic, proof: Proof) {
        let key = proof.key();
        tracing::debug!(unit = %key.unit, key.epoch, "key marked");
        self.insert_into_set(now, HeldRecord::from_proof(key, &proof.encode()), None);
        self.directory.add_proof(proof);
        self.record_store.defer_flag(now, Flag::Marked(key));
    }

    fn insert_into_set(
        &mut self,
        now: Monotonic,
        record: HeldRecord,
        chunk: Option<&HopKeyChunk>,
    ) -> bool {
        if !self.records.insert(&record, chunk) {
            return false;
        }
        // Hop key chunks arrive by the dozen, so they share one write.
        let due = if chunk.is_some() && !record.is_urgent {
            now + RECORD_STORE_INTERVAL
        } else {
            now
        };
        self.record_store.schedule_store(due);
        self.spread.new_records.push(record);
        true
    }
}
