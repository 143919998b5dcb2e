//! The stored form of a node's records.

use firemesh_log::{Proof, Record, Roster, Scheme};
use firemesh_sync::records::{HeldRecord, RecordKind, RecordSet};

use crate::directory::Directory;

const VERSION: u8 = 1;

pub(super) fn encode_records(records: &RecordSet) -> Vec<u8> {
    postcard::to_stdvec(&(VERSION, Vec::from_iter(records.iter())))
        .expect("records serialize to a Vec")
}

/// Returns certificates before the proofs that need them. A damaged file is ignored: every record
/// in it verifies itself and can be pulled again.
pub(super) fn decode_records(file: &[u8]) -> Vec<HeldRecord> {
    let Ok((VERSION, mut records)) = postcard::from_bytes::<(u8, Vec<HeldRecord>)>(file) else {
        return Vec::new();
    };
    records.sort_by_key(|record| record.kind);
    records
}

/// Returns whether the roster's authority signed any of the file's records, if there are some.
pub fn verify_any_record(roster: &Roster, record_file: &[u8]) -> Option<bool> {
    let mut records = decode_records(record_file);
    records.retain(|record| record.kind != RecordKind::Proof);
    let is_authentic =
        |record: &HeldRecord| Record::decode(&record.bytes, &roster.incident).is_ok();
    (!records.is_empty()).then(|| records.iter().any(is_authentic))
}

/// Returns the keys that a node knows, for a reader of its history. `weight_seed` must be secret.
pub fn load_directory(roster: &Roster, record_file: &[u8], weight_seed: &[u8; 32]) -> Directory {
    let held = decode_records(record_file);
    let (proofs, others): (Vec<_>, Vec<_>) =
        (held.iter()).partition(|record| record.kind == RecordKind::Proof);
    let stored =
        (others.iter()).filter_map(|record| Record::decode(&record.bytes, &roster.incident).ok());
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
            .find_map(|scheme| Proof::decode(&record.bytes, scheme, resolve).ok());
        if let Some(Ok(proof)) = proof.map(|proof| proof.verify(weight_seed)) {
            directory.add_proof(proof);
        }
    }
    directory
}
