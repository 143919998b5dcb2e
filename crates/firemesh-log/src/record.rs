//! The authority's signed statements, which any node may pass on.

mod snapshot;

use std::borrow::Cow;
use std::sync::Arc;

use firemesh_types::KeyId;
pub use firemesh_types::MAX_PERIMETER_BYTES;
use serde::{Deserialize, Serialize};

pub use self::snapshot::{OutdatedHopKey, RecordSnapshot};
use crate::certificate::CertificateData;
use crate::format::{Domain, FileFormat, deserialize, serialize, strip_version};
use crate::hop_key::{SignedChunk, SubtreeChunkData, UnitChunkData};
use crate::incident::Signed;
use crate::simulation_cache::SimulationCache;
use crate::{Certificate, DecodeError, HopKeyChunk, Incident, aggsig};

/// Upper bound of [`Record::encode`]'s length.
pub const MAX_RECORD_BYTES: usize = MAX_PERIMETER_BYTES + 80;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    Certificate(Arc<Certificate>),
    Revocation(Revocation),
    HopKey(HopKeyChunk),
    Perimeter(Perimeter),
}

/// Withdraws `key` and the unit's earlier keys. A later epoch enrols the unit again.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revocation {
    pub key: KeyId,
    signature: [u8; 64],
}

/// The fire perimeter. The highest version wins, and this crate does not interpret `payload`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Perimeter {
    pub version: u32,
    pub payload: Vec<u8>,
    signature: [u8; 64],
}

impl Record {
    /// Equal records have equal encodings.
    pub fn encode(&self) -> Vec<u8> {
        serialize(&(RECORD_VERSION, self.to_data()))
    }

    /// Verifies the authority's signature.
    pub fn decode(bytes: &[u8], incident: &Incident) -> Result<Self, DecodeError> {
        if bytes.len() > MAX_RECORD_BYTES {
            return Err(DecodeError::Corrupt(RECORD_NAME));
        }
        let body = strip_version(RECORD_NAME, RECORD_VERSION, bytes)?;
        Self::verify(deserialize(RECORD_NAME, body)?, incident)
    }

    pub fn as_hop_key_chunk(&self) -> Option<&HopKeyChunk> {
        match self {
            Self::HopKey(chunk) => Some(chunk),
            _ => None,
        }
    }

    pub(crate) fn as_revocation(&self) -> Option<&Revocation> {
        match self {
            Self::Revocation(revocation) => Some(revocation),
            _ => None,
        }
    }

    /// The caller has authenticated `data`, or the file that contains it.
    pub(crate) fn from_authentic(
        data: RecordData,
        incident: &Incident,
    ) -> Result<Self, DecodeError> {
        Ok(match data {
            RecordData::Certificate(signed) => {
                Self::Certificate(Certificate::from_authentic(*signed, incident)?)
            }
            RecordData::Revocation(signed) => Self::Revocation(Revocation {
                key: signed.body,
                signature: signed.signature,
            }),
            RecordData::UnitChunk(signed) => {
                Self::HopKey(HopKeyChunk::from_authentic(SignedChunk::Units(signed)))
            }
            RecordData::SubtreeChunk(signed) => {
                Self::HopKey(HopKeyChunk::from_authentic(SignedChunk::Subtrees(signed)))
            }
            RecordData::Perimeter(signed) => Self::Perimeter(Perimeter {
                version: signed.body.0,
                payload: signed.body.1,
                signature: signed.signature,
            }),
        })
    }

    pub(crate) fn to_data(&self) -> RecordData {
        match self {
            Self::Certificate(certificate) => {
                RecordData::Certificate(Box::new(certificate.to_signed()))
            }
            Self::Revocation(revocation) => RecordData::Revocation(Signed {
                body: revocation.key,
                signature: revocation.signature,
            }),
            Self::HopKey(chunk) => match chunk.signed.clone() {
                SignedChunk::Units(signed) => RecordData::UnitChunk(signed),
                SignedChunk::Subtrees(signed) => RecordData::SubtreeChunk(signed),
            },
            Self::Perimeter(perimeter) => RecordData::Perimeter(Signed {
                body: (perimeter.version, perimeter.payload.clone()),
                signature: perimeter.signature,
            }),
        }
    }

    pub(crate) fn verify(data: RecordData, incident: &Incident) -> Result<Self, DecodeError> {
        let is_authentic = match &data {
            RecordData::Certificate(signed) => signed.is_authentic(Domain::Certificate, incident),
            RecordData::Revocation(signed) => signed.is_authentic(Domain::Revocation, incident),
            RecordData::UnitChunk(signed) => signed.is_authentic(Domain::UnitChunk, incident),
            RecordData::SubtreeChunk(signed) => signed.is_authentic(Domain::SubtreeChunk, incident),
            RecordData::Perimeter(signed) => signed.is_authentic(Domain::Perimeter, incident),
        };
        if !is_authentic {
            return Err(DecodeError::InvalidSignature(RECORD_NAME));
        }
        Self::from_authentic(data, incident)
    }
}

/// `bytes` is an encoded record.
pub fn is_certificate(bytes: &[u8]) -> bool {
    bytes.starts_with(&CERTIFICATE_PREFIX)
}

/// Returns the form of an encoded record for the radio. A certificate's is about a third shorter.
pub fn compress_record(bytes: &[u8]) -> Cow<'_, [u8]> {
    let compress = || {
        let (head, signature) = (bytes.strip_prefix(&CERTIFICATE_PREFIX)?)
            .split_last_chunk::<SIGNATURE_FIELD_BYTES>()?;
        let (head, key) = head.split_last_chunk()?;
        Some(
            [
                &[COMPRESSED_CERTIFICATE][..],
                head,
                &aggsig::compress_key(key).ok()?,
                signature,
            ]
            .concat(),
        )
    };
    compress().map_or(Cow::Borrowed(bytes), Cow::Owned)
}

/// Undoes [`compress_record`]. Any other bytes are returned as they are, and verify as no record.
pub fn expand_record(bytes: &[u8]) -> Cow<'_, [u8]> {
    static KEYS: SimulationCache<Vec<u8>, Option<Vec<u8>>> = SimulationCache::new(1 << 12);
    let expand = || {
        let (head, signature) = (bytes.strip_prefix(&[COMPRESSED_CERTIFICATE])?)
            .split_last_chunk::<SIGNATURE_FIELD_BYTES>()?;
        let (head, key) = head.split_last_chunk()?;
        Some(
            [
                &CERTIFICATE_PREFIX[..],
                head,
                &KEYS.get_or_compute(|| Vec::from(*key), || aggsig::expand_key(key).ok())?,
                signature,
            ]
            .concat(),
        )
    };
    expand().map_or(Cow::Borrowed(bytes), Cow::Owned)
}

pub fn encode_record_file(records: &[Record]) -> Vec<u8> {
    FILE_FORMAT.encode(&records.iter().map(Record::to_data).collect::<Vec<_>>())
}

/// Verifies every record, and refuses the whole file if one fails.
pub fn decode_record_file(bytes: &[u8], incident: &Incident) -> Result<Vec<Record>, DecodeError> {
    FILE_FORMAT
        .decode::<Vec<RecordData>>(bytes)?
        .into_iter()
        .map(|data| Record::verify(data, incident))
        .collect()
}

const RECORD_NAME: &str = "record";
const RECORD_VERSION: u8 = 1;
/// An encoded certificate starts with its version and variant. It ends with the aggregate key, and
/// the signature with its length.
const CERTIFICATE_PREFIX: [u8; 2] = [RECORD_VERSION, 0];
const SIGNATURE_FIELD_BYTES: usize = 65;
/// Replaces that prefix. No version of a record or a proof has this value.
const COMPRESSED_CERTIFICATE: u8 = 0x81;
const FILE_FORMAT: FileFormat = FileFormat {
    name: "record file",
    magic: *b"FMRC",
    version: 1,
};

#[derive(Serialize, Deserialize)]
pub(crate) enum RecordData {
    Certificate(Box<Signed<CertificateData>>),
    Revocation(Signed<KeyId>),
    UnitChunk(Box<Signed<UnitChunkData>>),
    Perimeter(Signed<(u32, Vec<u8>)>),
    SubtreeChunk(Box<Signed<SubtreeChunkData>>),
}

#[cfg(test)]
mod tests {
    use firemesh_types::{UnitId, UnitKind};

    use super::*;
    use crate::Authority;

    #[test]
    fn only_a_certificate_is_compressed_and_every_record_is_restored() {
        let mut authority = Authority::new(&[1; 32], 500);
        let identities = [2, 3].map(|seed| {
            (authority.enroll(&format!("Crew {seed}"), UnitKind::Crew, &[seed; 32])).unwrap()
        });
        let mut records = authority.revoke(&[UnitId(0)], 1000, &[4; 32]).unwrap();
        records.extend(identities.map(|identity| Record::Certificate(identity.certificate)));
        for record in records {
            let bytes = record.encode();
            let compressed = compress_record(&bytes);
            let saved_count = if matches!(record, Record::Certificate(_)) {
                193
            } else {
                0
            };
            assert_eq!(bytes.len() - compressed.len(), saved_count);
            assert_eq!(expand_record(&compressed), bytes);
        }
    }

    #[test]
    fn a_compressed_certificate_with_an_invalid_point_is_not_expanded() {
        let bytes = [COMPRESSED_CERTIFICATE; 1].into_iter().chain([0; 340]);
        let bytes = Vec::from_iter(bytes);
        assert_eq!(expand_record(&bytes), bytes);
    }
}
