//! Verifies records and proofs, adds them to the replica and applies them.

use firemesh_log::{Proof, ProofError, Record, Roster};
use firemesh_types::{FeedEvent, KeyId, Monotonic, UnitId};
use rand::Rng;

use super::record_store::{Flag, RECORD_STORE_INTERVAL};
use super::{ChainStore, Replica};
use crate::Output;
use crate::common::records::{
    HeldRecord, RecordKind, Version, compute_proof_id, compute_record_id,
};

/// Why a record or proof was not added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordError {
    /// No honest node sends these bytes.
    Invalid,
    /// The proof names a key whose certificate has not arrived yet.
    UnknownKey,
}

impl<Chains: ChainStore> Replica<Chains> {
    /// Verifies and adds an encoded proof or authority record. A known one costs only a hash.
    pub fn add_held_record(
        &mut self,
        now: Monotonic,
        is_proof: bool,
        bytes: &[u8],
        outputs: &mut Vec<Output>,
    ) -> Result<(), RecordError> {
        if is_proof {
            let key = Proof::peek_key(bytes).ok_or(RecordError::Invalid)?;
            self.unshared_proof_ids.remove(&compute_proof_id(key));
            if self.directory.get_proof(key).is_none() {
                let resolve = |key| self.directory.get_certificate(key).cloned();
                let proof = Proof::decode(bytes, self.own_log.get_scheme(), resolve)
                    .and_then(|proof| proof.verify(&self.rng.random()))
                    .map_err(|error| match error {
                        ProofError::UnknownKey(_) => RecordError::UnknownKey,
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
            let held = HeldRecord {
                enrolled_unit: get_enrolled_unit(&record),
                ..HeldRecord::new(RecordKind::RosterCertificate, bytes)
            };
            self.insert_into_set(now, held, Version::Permanent);
        }
    }

    /// Reports a submitted hop key from an authority that is behind the mesh. The set has dropped
    /// the first key of that epoch, so `describe_conflict` cannot compare them.
    pub(super) fn check_hop_key_order(&self, bytes: &[u8], outputs: &mut Vec<Output>) {
        let id = compute_record_id(bytes);
        if self.records.get(id).is_none()
            && let Ok(Record::HopKey(chunk)) = Record::decode(bytes, self.get_incident())
            && self.records.is_out_of_order(id, &chunk)
        {
            let description = format!("hop key epoch {}", chunk.epoch);
            outputs.push(Output::Feed(FeedEvent::RecordRefused(description)));
        }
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
        if self.insert_into_set(now, held, version) {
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
            Record::HopKey(_) => self.schedule_hop_keys(),
        }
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
        self.new_records.push(record);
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
