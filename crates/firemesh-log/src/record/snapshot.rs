//! What a node knows of the authority's records, and whether a new hop key agrees with it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_types::{KeyId, UnitId};

use super::FILE_FORMAT;
use crate::hop_key::{EntryKind, list_entry_kinds};
use crate::{Certificate, HopKeyChunk, Record};

const MAX_LISTED_CALLSIGN_COUNT: usize = 10;

#[derive(Debug, Default)]
pub struct RecordSnapshot {
    /// Sorted by key.
    pub certificates: Vec<Arc<Certificate>>,
    /// The newest revoked epoch of each unit that has one.
    pub revoked_epochs: BTreeMap<UnitId, u16>,
    /// Of the newest hop key of which every chunk is held.
    pub hop_key_epoch: u32,
    /// The revocations, the hop key chunks and the perimeter, as [`Record::encode`] gives them.
    pub encoded_records: Vec<Arc<[u8]>>,
}

/// A hop key whose authority did not know of earlier changes.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum OutdatedHopKey {
    #[error("hop key epoch {epoch} would cut off active units ({callsigns})")]
    OmitsUnits { epoch: u32, callsigns: String },
    #[error("hop key epoch {epoch} would reach revoked or replaced devices ({callsigns})")]
    ReachesRetiredKeys { epoch: u32, callsigns: String },
    #[error("the file would revoke or replace keys that it does not know ({callsigns})")]
    RetiresOtherKeys { callsigns: String },
}

impl RecordSnapshot {
    /// Returns a record file of everything in the snapshot, one record at a time.
    pub fn into_file_parts(self) -> impl Iterator<Item = Vec<u8>> {
        let record_count = self.certificates.len() + self.encoded_records.len();
        let certificates = self.certificates.into_iter().map(Record::Certificate);
        let records =
            (certificates.map(|record| record.encode().into())).chain(self.encoded_records);
        // In a file, a record has no version byte.
        let items = records.map(|bytes: Arc<[u8]>| bytes[1..].to_vec());
        FILE_FORMAT.encode_sequence(record_count, items)
    }

    /// Checks each hop key of a record file that is newer than the held ones, and the keys that it retires.
    ///
    /// Only a whole file can be judged. On the radio a hop key precedes the revocations that explain it.
    pub fn check_hop_keys(&self, file: &[Record]) -> Result<(), OutdatedHopKey> {
        self.check_retired_keys(file)?;
        let chunks = Vec::from_iter(file.iter().filter_map(Record::as_hop_key_chunk));
        let epochs = BTreeSet::from_iter(chunks.iter().map(|chunk| chunk.epoch));
        (epochs
            .into_iter()
            .filter(|epoch| *epoch > self.hop_key_epoch))
        .try_for_each(|epoch| {
            let chunks = chunks.iter().copied().filter(|chunk| chunk.epoch == epoch);
            self.check_recipients(epoch, chunks, file)
        })
    }

    /// Returns whether `record` is a held revocation or certificate, which a later hop key's file may repeat.
    pub fn has_retirement(&self, record: &Record) -> bool {
        match record {
            Record::Revocation(revocation) => self.is_revoked(revocation.key),
            Record::Certificate(certificate) => (self.certificates)
                .binary_search_by_key(&certificate.key, |held| held.key)
                .is_ok_and(|index| self.certificates[index] == *certificate),
            _ => false,
        }
    }

    /// A revocation or rotation hits whichever unit has its id here. So the certificates of that id in
    /// `file` must be the held ones, or later ones of the same unit.
    fn check_retired_keys(&self, file: &[Record]) -> Result<(), OutdatedHopKey> {
        let revocations = file.iter().filter_map(Record::as_revocation);
        let revoked_units = BTreeSet::from_iter(revocations.map(|revocation| revocation.key.unit));
        let mut others = BTreeMap::new();
        for record in file {
            if let Record::Certificate(certificate) = record
                && let unit = certificate.key.unit
                && (certificate.key.epoch > 0 || revoked_units.contains(&unit))
            {
                let start = (self.certificates).partition_point(|held| held.key.unit < unit);
                let mut held =
                    (self.certificates[start..].iter()).take_while(|held| held.key.unit == unit);
                others.extend(
                    held.find(|held| is_other_unit(certificate, held))
                        .map(|held| (unit, held)),
                );
            }
        }
        if others.is_empty() {
            return Ok(());
        }
        let callsigns = list_callsigns(&Vec::from_iter(others.into_values()));
        Err(OutdatedHopKey::RetiresOtherKeys { callsigns })
    }

    fn is_revoked(&self, key: KeyId) -> bool {
        self.revoked_epochs.get(&key.unit) >= Some(&key.epoch)
    }

    fn check_recipients<'a>(
        &self,
        epoch: u32,
        chunks: impl Iterator<Item = &'a HopKeyChunk>,
        file: &[Record],
    ) -> Result<(), OutdatedHopKey> {
        let (mut certified_keys, mut revoked_keys) = (BTreeSet::new(), BTreeSet::new());
        for record in file {
            match record {
                Record::Certificate(certificate) => _ = certified_keys.insert(certificate.key),
                Record::Revocation(revocation) => _ = revoked_keys.insert(revocation.key),
                _ => {}
            }
        }
        let entry_kinds = list_entry_kinds(chunks);
        let (mut omitted, mut retired) = (Vec::new(), Vec::new());
        for certificates in (self.certificates).chunk_by(|a, b| a.key.unit == b.key.unit) {
            let newest = &certificates[certificates.len() - 1];
            let key = newest.key;
            let last_key = KeyId {
                epoch: u16::MAX,
                ..key
            };
            let find_newest_key =
                |keys: &BTreeSet<KeyId>| keys.range(key..=last_key).last().copied();
            // An identity holds the hop keys that precede it.
            let holds_hop_key = certificates.iter().any(|held| held.hop_key_epoch >= epoch);
            let file_key = find_newest_key(&certified_keys);
            if holds_hop_key || file_key > Some(key) {
                continue;
            }
            let has_earlier_key =
                (certified_keys.range(KeyId { epoch: 0, ..key }..key).next()).is_some();
            match (entry_kinds[key.unit.to_index()], self.is_revoked(key)) {
                (None, false) if file_key.or(find_newest_key(&revoked_keys)).is_none() => {
                    omitted.push(newest);
                }
                (Some(_), true) => retired.push(newest),
                (Some(EntryKind::Shared), false) if key.epoch > 0 => retired.push(newest),
                // The file names the key that the entry is for.
                (Some(EntryKind::Own), false) if file_key.is_none() && has_earlier_key => {
                    retired.push(newest)
                }
                _ => {}
            }
        }
        if !omitted.is_empty() {
            let callsigns = list_callsigns(&omitted);
            Err(OutdatedHopKey::OmitsUnits { epoch, callsigns })
        } else if !retired.is_empty() {
            let callsigns = list_callsigns(&retired);
            Err(OutdatedHopKey::ReachesRetiredKeys { epoch, callsigns })
        } else {
            Ok(())
        }
    }
}

/// Two rotations of one unit under one epoch only conflict, and the node reports that.
fn is_other_unit(certificate: &Certificate, held: &Certificate) -> bool {
    certificate.contradicts(held) && (held.key.epoch == 0 || held.callsign != certificate.callsign)
}

fn list_callsigns(certificates: &[&Arc<Certificate>]) -> String {
    let listed = certificates.iter().take(MAX_LISTED_CALLSIGN_COUNT);
    let list = Vec::from_iter(listed.map(|certificate| format!("{:?}", certificate.callsign)));
    match certificates.len() - list.len() {
        0 => list.join(", "),
        count => format!("{} and {count} more", list.join(", ")),
    }
}
