//! The stored form of a node's records.

use firemesh_log::{Proof, Record, Roster, Scheme, is_certificate};
use firemesh_sync::Collection;
use firemesh_sync::records::RecordSet;
use serde::{Deserialize, Serialize};

use crate::directory::Directory;

const VERSION: u8 = 1;
/// Any other value of `StoredRecord::kind` is a record of the authority.
const PROOF_KIND: u8 = 2;

#[derive(Serialize, Deserialize)]
pub(super) struct StoredRecord<'a> {
    kind: u8,
    id: u64,
    #[serde(with = "serde_bytes")]
    pub bytes: &'a [u8],
}

impl StoredRecord<'_> {
    pub fn is_proof(&self) -> bool {
        self.kind == PROOF_KIND
    }
}

/// Messages have a file of their own.
pub(super) fn encode_records(records: &RecordSet) -> Vec<u8> {
    let stored = (records.iter())
        .filter(|record| !record.collection.is_message() && !record.is_refused)
        .map(|record| StoredRecord {
            kind: if record.collection == Collection::Proofs {
                PROOF_KIND
            } else {
                0
            },
            id: record.id,
            bytes: &record.bytes,
        });
    postcard::to_stdvec(&(VERSION, Vec::from_iter(stored))).expect("records serialize to a Vec")
}

/// Returns certificates first, and last the proofs that need them. A damaged file is ignored: every
/// record in it verifies itself and can be pulled again.
pub(super) fn decode_records(file: &[u8]) -> Vec<StoredRecord<'_>> {
    let Ok((VERSION, mut records)) = postcard::from_bytes::<(u8, Vec<StoredRecord>)>(file) else {
        return Vec::new();
    };
    records.sort_by_key(|record| (record.is_proof(), !is_certificate(record.bytes)));
    records
}

/// Returns whether the roster's authority signed any of the file's records, if there are some.
pub fn verify_any_record(roster: &Roster, record_file: &[u8]) -> Option<bool> {
    let mut records = decode_records(record_file);
    records.retain(|record| !record.is_proof());
    let is_authentic =
        |record: &StoredRecord| Record::decode(record.bytes, &roster.incident).is_ok();
    (!records.is_empty()).then(|| records.iter().any(is_authentic))
}

/// Returns the keys that a node knows, for a reader of its history. `weight_seed` must be secret.
pub fn load_directory(roster: &Roster, record_file: &[u8], weight_seed: &[u8; 32]) -> Directory {
    let held = decode_records(record_file);
    let (proofs, others): (Vec<_>, Vec<_>) = (held.iter()).partition(|record| record.is_proof());
    let stored =
        (others.iter()).filter_map(|record| Record::decode(record.bytes, &roster.incident).ok());
    let certificates = roster.certificates.iter().cloned().map(Record::Certificate);
    let mut directory = Directory::default();
    for record in certificates.chain(roster.records.clone()).chain(stored) {
        match record {
            Record::Certificate(certificate) => _ = directory.add_certificate(certificate),
            Record::Revocation(revocation) => directory.revoke(revocation.key),
            _ => {}
        }
    }
    for record in proofs {
        let resolve = |key| directory.get_certificate(key).cloned();
        let proof = (Scheme::ALL.into_iter())
            .find_map(|scheme| Proof::decode(record.bytes, scheme, resolve).ok());
        if let Some(Ok(proof)) = proof.map(|proof| proof.verify(weight_seed)) {
            directory.add_proof(proof);
        }
    }
    directory
}
