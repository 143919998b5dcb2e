//! One entry of a unit's log, its hash, and when two entries contradict each other.

use firemesh_types::{KeyId, Report, Slot, UpdateHash};
use serde::{Deserialize, Serialize};

use crate::bits::BitWriter;
use crate::extension::OrderTable;
use crate::format::truncate_hash;
use crate::{Certificate, Checkpoint, Preamble};

/// Names the preceding update, and so claims that none lies between the two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Link {
    pub slot: Slot,
    pub hash: UpdateHash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Update {
    pub slot: Slot,
    pub report: Report,
    /// `None` at the start of a segment or of a self-contained run.
    pub previous: Option<Link>,
}

/// An update with its hash under one key. That alone says nothing about who made it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct HashedUpdate {
    key: KeyId,
    update: Update,
    hash: UpdateHash,
    /// The rest of the untruncated hash. It tells apart updates that their signer made collide.
    pub(crate) hash_suffix: [u8; 16],
    /// Tells apart certificates that share `key`, such as those of two incidents.
    certificate_tag: u64,
    opening: Opening,
}

/// Whether an update is the first of a self-contained run, and what its hash then covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Opening {
    No,
    Bare,
    WithPreamble,
    WithSegmentStart,
}

impl HashedUpdate {
    pub fn new(certificate: &Certificate, update: Update) -> Self {
        Self::from_canonical(certificate, update, Opening::No, &encode_canonical(&update))
    }

    /// Makes the first update of a self-contained run. It has no link, so the run verifies without
    /// history, and checkpoints chain the runs.
    pub fn open_run(
        certificate: &Certificate,
        slot: Slot,
        report: Report,
        preamble: Option<&Preamble>,
    ) -> Self {
        let update = Update {
            slot,
            report,
            previous: None,
        };
        let mut canonical = encode_canonical(&update);
        canonical[0] |= OPENING_FLAG;
        let Some(preamble) = preamble else {
            return Self::from_canonical(certificate, update, Opening::Bare, &canonical);
        };
        let mut writer = BitWriter::default();
        writer.write_bytes(&canonical);
        preamble.write(&mut writer, &mut OrderTable::default());
        let opening = match preamble.checkpoint {
            Some(Checkpoint::SEGMENT_START) => Opening::WithSegmentStart,
            _ => Opening::WithPreamble,
        };
        Self::from_canonical(certificate, update, opening, &writer.finish())
    }

    pub fn opens_run(&self) -> bool {
        self.opening != Opening::No
    }

    /// Returns whether the update follows no other, as after a boot or a key change.
    pub fn starts_segment(&self) -> bool {
        match self.opening {
            Opening::No => self.update.previous.is_none(),
            opening => opening == Opening::WithSegmentStart,
        }
    }

    pub fn key(&self) -> KeyId {
        self.key
    }

    pub fn update(&self) -> &Update {
        &self.update
    }

    pub fn hash(&self) -> &UpdateHash {
        &self.hash
    }

    pub fn slot(&self) -> Slot {
        self.update.slot
    }

    pub fn to_link(&self) -> Link {
        Link {
            slot: self.slot(),
            hash: self.hash,
        }
    }

    /// Returns whether the hash covers exactly `preamble`.
    pub(crate) fn has_preamble(
        &self,
        certificate: &Certificate,
        preamble: Option<&Preamble>,
    ) -> bool {
        match preamble {
            None => matches!(self.opening, Opening::No | Opening::Bare),
            Some(_) => {
                *self == Self::open_run(certificate, self.slot(), self.update.report, preamble)
            }
        }
    }

    fn from_canonical(
        certificate: &Certificate,
        update: Update,
        opening: Opening,
        bytes: &[u8],
    ) -> Self {
        let hash = blake3::keyed_hash(&certificate.digest, bytes);
        Self {
            key: certificate.key,
            update,
            hash: truncate_hash(hash),
            hash_suffix: std::array::from_fn(|index| hash.as_bytes()[16 + index]),
            certificate_tag: compute_certificate_tag(certificate),
            opening,
        }
    }

    pub(crate) fn is_hashed_for(&self, certificate: &Certificate) -> bool {
        self.certificate_tag == compute_certificate_tag(certificate)
    }
}

/// Returns whether no honest log can contain both updates. They conflict if they are under one
/// key, and either share a slot and differ, or one names the other's slot with another hash, or
/// one lies strictly inside the other's link. A missing link contradicts nothing.
///
/// Different updates with one hash conflict too: their signer needs 2^64 hashes for that, and a
/// forger 2^128.
pub fn is_conflict(a: &HashedUpdate, b: &HashedUpdate) -> bool {
    if a.certificate_tag != b.certificate_tag {
        return false;
    }
    if a.slot() == b.slot() {
        return (a.hash, a.hash_suffix) != (b.hash, b.hash_suffix);
    }
    let (older, newer) = if a.slot() < b.slot() { (a, b) } else { (b, a) };
    newer
        .update
        .previous
        .is_some_and(|link| link.slot <= older.slot() && link != older.to_link())
}

const OPENING_FLAG: u8 = 1 << 6;

fn compute_certificate_tag(certificate: &Certificate) -> u64 {
    u64::from_le_bytes(truncate_hash(certificate.digest.into()))
}

/// Little-endian fields at fixed offsets, in one BLAKE3 block. An absent field is zero, and a
/// flag tells it from a present zero.
fn encode_canonical(update: &Update) -> [u8; 57] {
    let mut bytes = [0; 57];
    let mut flags = u8::from(update.report.has_fix);
    bytes[1..9].copy_from_slice(&update.slot.to_le_bytes());
    if let Some(link) = &update.previous {
        flags |= 1 << 1;
        bytes[9..17].copy_from_slice(&link.slot.to_le_bytes());
        bytes[17..33].copy_from_slice(&link.hash);
    }
    if let Some(fix) = &update.report.fix {
        flags |= 1 << 2;
        bytes[33..41].copy_from_slice(&fix.time_ms.to_le_bytes());
        bytes[41..45].copy_from_slice(&fix.latitude.to_le_bytes());
        bytes[45..49].copy_from_slice(&fix.longitude.to_le_bytes());
        if let Some(altitude) = fix.altitude_hae_m {
            flags |= 1 << 3;
            bytes[49..51].copy_from_slice(&altitude.to_le_bytes());
        }
        if let Some([north, east]) = fix.ground_velocity {
            flags |= 1 << 4;
            bytes[51..53].copy_from_slice(&north.to_le_bytes());
            bytes[53..55].copy_from_slice(&east.to_le_bytes());
        }
        if let Some(climb) = fix.climb {
            flags |= 1 << 5;
            bytes[55..57].copy_from_slice(&climb.to_le_bytes());
        }
    }
    bytes[0] = flags;
    bytes
}

#[cfg(test)]
mod tests {
    use firemesh_types::UnitKind;

    use super::*;
    use crate::{Authority, Run};

    /// A real collision takes 2^64 hashes, so one update's hash is overwritten.
    #[test]
    fn different_updates_with_one_hash_conflict() {
        let identity = Authority::new(&[1; 32], 500).enroll("Crew", UnitKind::Crew, &[2; 32]);
        let certificate = identity.unwrap().certificate;
        let [first, mut second] = [false, true].map(|has_fix| {
            let report = Report { fix: None, has_fix };
            HashedUpdate::open_run(&certificate, 10, report, None)
        });
        second.hash = first.hash;
        assert!(is_conflict(&first, &second) && !is_conflict(&second, &second));
        let [first_run, second_run] = [first, second].map(|opening| {
            let update = Update {
                slot: 11,
                report: Report::default(),
                previous: Some(opening.to_link()),
            };
            Run {
                certificate: certificate.clone(),
                updates: [opening, HashedUpdate::new(&certificate, update)].into(),
                preamble: None,
            }
        });
        assert_eq!(first_run.head(), second_run.head());
        assert_ne!(
            first_run.combine_hash_suffixes(11),
            second_run.combine_hash_suffixes(11)
        );
    }
}
