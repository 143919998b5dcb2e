//! Verifies records and proofs, adds them to the replica and applies them.

use std::sync::Arc;

use firemesh_log::{Proof, ProofError, Record, RecordSnapshot, Roster, Scheme};
use firemesh_sync::records::{
    HeldRecord, RecordKind, Version, compute_proof_id, compute_record_id,
};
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
    /// Verifies and adds an encoded proof or authority record. A known one costs only a hash.
    pub fn add_held_record(
        &mut self,
        now: Monotonic,
        is_proof: bool,
        bytes: &[u8],
        rng: &mut impl Rng,
        outputs: &mut Vec<Output>,
    ) -> Result<(), RecordError> {
        if is_proof {
            let key = Proof::peek_key(bytes).ok_or(RecordError::Invalid)?;
            self.spread
                .unshared_proof_ids
                .remove(&compute_proof_id(key));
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
            let record =
                Record::decode(bytes, self.get_incident()).map_err(|_| RecordError::Invalid)?;
            // Anyone can replay the roster, and spreading it again would only cost airtime.
            if !self.is_certified(&record) {
                self.insert_record(now, &record, outputs);
            }
        }
        Ok(())
    }

    /// Holds the bytes of a first certificate from this node's roster, so that they are pushed on.
    /// Call it when an operator or a neighbour sends it, because other rosters may lack it.
    pub fn adopt_certificate(&mut self, now: Monotonic, bytes: &[u8]) {
        if self.records.get(compute_record_id(bytes)).is_none()
            && let Ok(record) = Record::decode(bytes, self.get_incident())
            && self.is_certified(&record)
        {
            self.hold_roster_certificate(now, &record, bytes);
        }
    }

    fn hold_roster_certificate(&mut self, now: Monotonic, record: &Record, bytes: &[u8]) {
        let held = HeldRecord {
            enrolled_unit: get_enrolled_unit(record),
            ..HeldRecord::new(RecordKind::RosterCertificate, bytes)
        };
        self.insert_into_set(now, held, Version::Permanent);
    }

    /// Checks no signature, so that the largest file does not hold up the protocol.
    pub fn add_submitted_record(
        &mut self,
        now: Monotonic,
        record: &Record,
        outputs: &mut Vec<Output>,
    ) {
        let bytes = record.encode();
        let id = compute_record_id(&bytes);
        if self.records.get(id).is_none() {
            match self.is_certified(record) {
                true => self.hold_roster_certificate(now, record, &bytes),
                false => self.insert_record(now, record, outputs),
            }
        }
        if let Record::HopKey(chunk) = record {
            let newest_epoch = chunk.epoch.max(self.records.get_digest().hop_key_epoch);
            self.spread.retirement_gate.bind_records(newest_epoch);
        }
        self.spread.add_submission(id);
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
    /// not name the key of its unit, so a rotation that is new to this node always counts.
    fn may_retired_key_unwrap(&self) -> bool {
        let newest_epoch = self.records.get_digest().hop_key_epoch;
        let chunks = (self.records.iter_hop_chunks()).filter(|chunk| chunk.epoch == newest_epoch);
        let chunks = Vec::from_iter(chunks);
        let units = (0..self.directory.get_unit_count() as u16).map(UnitId);
        let mut newest_keys =
            units.filter_map(|unit| Some(self.directory.get_certificates(unit).last()?.key));
        self.spread
            .new_records
            .iter()
            .any(|record| record.replaces_key)
            || newest_keys.any(|key| match self.directory.get_trust(key) {
                Trust::Revoked => chunks.iter().any(|chunk| chunk.has_entry(key.unit)),
                _ => key.epoch > 0 && chunks.iter().any(|chunk| chunk.has_shared_entry(key.unit)),
            })
    }

    pub(super) fn insert_roster_certificates(
        &mut self,
        now: Monotonic,
        roster: &Roster,
        outputs: &mut Vec<Output>,
    ) {
        let keys = roster
            .certificates
            .iter()
            .map(|certificate| certificate.key);
        (self.records).add_roster_units(keys.filter(|key| key.epoch == 0).map(|key| key.unit));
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
                let held = self.directory.get_certificate(certificate.key)?;
                (held != certificate).then(|| {
                    let (callsign, held_callsign) = (&certificate.callsign, &held.callsign);
                    format!(
                        "key {epoch} of unit {unit}, for {callsign:?} and for {held_callsign:?}"
                    )
                })
            }
            Record::HopKey(chunk) => (self.records.has_other_hop_key(chunk))
                .then(|| format!("hop key epoch {}", chunk.epoch)),
            Record::Perimeter(perimeter) => (perimeter.version
                == self.records.get_digest().perimeter_version
                && self
                    .records
                    .get(compute_record_id(&record.encode()))
                    .is_none())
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
        if let Some(description) = self.describe_conflict(record) {
            if let Record::Certificate(certificate) = record {
                (self.refused_certificates.entry(certificate.key)).or_insert(certificate.clone());
            }
            return outputs.push(Output::Feed(FeedEvent::RecordRefused(description)));
        }
        let (kind, version) = match record {
            Record::Certificate(_) => (RecordKind::Certificate, Version::Permanent),
            Record::Revocation(_) => (RecordKind::Revocation, Version::Permanent),
            Record::HopKey(chunk) => (RecordKind::from_chunk(chunk), Version::HopKey(chunk)),
            Record::Perimeter(perimeter) => {
                (RecordKind::Perimeter, Version::Perimeter(perimeter.version))
            }
        };
        let held = HeldRecord {
            replaces_key: matches!(record, Record::Certificate(certificate) if certificate.key.epoch > 0),
            enrolled_unit: get_enrolled_unit(record),
            ..HeldRecord::new(kind, &record.encode())
        };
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
        if self.insert_into_set(now, held, version) {
            if let Some(key) = retired_key {
                self.spread.retirement_gate.add_record(id);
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
            matches!(
                record.kind,
                RecordKind::Revocation | RecordKind::HopKey | RecordKind::Perimeter
            )
        };
        let records = self.records.iter().filter(is_listed);
        RecordSnapshot {
            certificates: self.directory.iter_certificates().cloned().collect(),
            revoked_epochs: self.directory.get_revoked_epochs().clone(),
            hop_key_epoch: self.records.get_digest().hop_key_epoch,
            encoded_records: records.map(|record| record.bytes.clone()).collect(),
        }
    }

    /// Returns the newest few records that tell the holder of `key` that it is revoked or replaced.
    pub fn list_retiring_records(&self, key: KeyId) -> Vec<Arc<[u8]>> {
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
            .filter_map(|(_, id)| Some(self.records.get(*id)?.bytes.clone()))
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
        self.is_withholding_records() && self.spread.retirement_gate.contains(id)
    }

    /// A hop key of any size has the rank of the revocations that wait for it.
    pub fn to_outgoing_record(&self, record: &HeldRecord) -> HeldRecord {
        let kind = match record.kind {
            RecordKind::HopKey if self.is_withholding_records() => RecordKind::Revocation,
            kind => kind,
        };
        HeldRecord {
            kind,
            ..record.clone()
        }
    }

    pub fn is_withholding_records(&self) -> bool {
        (self.spread.retirement_gate).is_closed(self.records.get_digest().hop_key_epoch)
    }

    /// Takes the newest hop key epoch of which a credible neighbour claims every chunk.
    pub fn observe_neighbour_epoch(&mut self, epoch: u32) {
        (self.spread.retirement_gate).observe_epoch(epoch, self.records.get_digest().hop_key_epoch);
    }

    pub fn insert_proof(&mut self, now: Monotonic, proof: Proof) {
        let key = proof.key();
        tracing::debug!(unit = %key.unit, key.epoch, "key marked");
        self.insert_into_set(
            now,
            HeldRecord::from_proof(key, &proof.encode()),
            Version::Permanent,
        );
        self.directory.add_proof(proof);
        self.record_store.defer_flag(now, Flag::Marked(key));
    }

    fn insert_into_set(&mut self, now: Monotonic, record: HeldRecord, version: Version) -> bool {
        if !self.records.insert(&record, version) {
            return false;
        }
        // Hop key chunks arrive by the dozen, so they share one write.
        let due = if record.kind == RecordKind::HopKey {
            now + RECORD_STORE_INTERVAL
        } else {
            now
        };
        self.record_store.schedule_store(due);
        self.spread.new_records.push(record);
        true
    }
}

fn get_enrolled_unit(record: &Record) -> Option<UnitId> {
    match record {
        Record::Certificate(certificate) if certificate.key.epoch == 0 => {
            Some(certificate.key.unit)
        }
        _ => None,
    }
}
