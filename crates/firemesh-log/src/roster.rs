//! Everything public that a node needs before its first frame.

use std::sync::Arc;

use ed25519_dalek::SigningKey;
use serde::{Deserialize, Serialize};

use crate::certificate::CertificateData;
use crate::format::{Domain, FileFormat};
use crate::incident::Signed;
use crate::record::RecordData;
use crate::{Certificate, DecodeError, Incident, Record, aggsig};

/// It holds no secret. One signature covers the whole file, so loading costs one check.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Roster {
    pub incident: Incident,
    /// Sorted by key. Replaced and revoked keys stay, so that old bundles and proofs verify.
    pub certificates: Vec<Arc<Certificate>>,
    /// Revocations, the hop keys that may still be used and the newest perimeter.
    pub records: Vec<Record>,
    signature: [u8; 64],
}

impl Roster {
    pub fn encode(&self) -> Vec<u8> {
        FORMAT.encode(&Signed {
            body: RosterData::new(&self.incident, &self.certificates, &self.records),
            signature: self.signature,
        })
    }

    /// Verifies against the authority that the file itself names, so the caller must compare
    /// `incident` with one that it trusts, such as its identity's.
    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let signed: Signed<RosterData> = FORMAT.decode(bytes)?;
        if !signed.is_authentic(Domain::Roster, &signed.body.incident) {
            return Err(DecodeError::InvalidSignature(FORMAT.name));
        }
        let RosterData {
            incident,
            certificates,
            records,
        } = signed.body;
        let mut certificates = (certificates.into_iter())
            .map(|certificate| Certificate::from_authentic(certificate, &incident))
            .collect::<Result<Vec<_>, _>>()?;
        // `collect` reuses the allocation of the encoded certificates, which is 70 times as large.
        certificates.shrink_to_fit();
        Ok(Self {
            certificates,
            records: records
                .into_iter()
                .map(|record| Record::from_authentic(record, &incident))
                .collect::<Result<_, _>>()?,
            incident,
            signature: signed.signature,
        })
    }

    /// Does the one-time work of checking aggregate signatures, up to 0.2 ms for each key.
    /// Most units of a roster above `MAX_PREPARED_KEY_COUNT` cannot be running, so repeated checks do it.
    pub fn prepare_verification(&self) {
        if self.certificates.len() > LARGE_ROSTER_KEY_COUNT {
            aggsig::limit_table_count(LARGE_ROSTER_TABLE_COUNT);
        }
        if self.certificates.len() > MAX_PREPARED_KEY_COUNT {
            return;
        }
        let size = aggsig::TableSize::from_key_count(self.certificates.len());
        let keys = (self.certificates.iter()).map(|certificate| &certificate.aggregate_key);
        aggsig::PublicKey::prepare_all(&Vec::from_iter(keys), size);
    }

    pub(crate) fn sign(
        incident: &Incident,
        certificates: Vec<Arc<Certificate>>,
        records: Vec<Record>,
        key: &SigningKey,
    ) -> Self {
        let data = RosterData::new(incident, &certificates, &records);
        Self {
            signature: Signed::sign(Domain::Roster, data, key, incident).signature,
            incident: incident.clone(),
            certificates,
            records,
        }
    }
}

/// Their tables take 14 MiB.
const MAX_PREPARED_KEY_COUNT: usize = 2048;
/// The units of a larger roster need the memory of half of those tables.
const LARGE_ROSTER_KEY_COUNT: usize = 2500;
const LARGE_ROSTER_TABLE_COUNT: usize = 1024;

const FORMAT: FileFormat = FileFormat {
    name: "roster",
    magic: *b"FMRO",
    version: 1,
};

#[derive(Serialize, Deserialize)]
struct RosterData {
    incident: Incident,
    certificates: Vec<Signed<CertificateData>>,
    records: Vec<RecordData>,
}

impl RosterData {
    fn new(incident: &Incident, certificates: &[Arc<Certificate>], records: &[Record]) -> Self {
        Self {
            incident: incident.clone(),
            certificates: certificates.iter().map(|item| item.to_signed()).collect(),
            records: records.iter().map(Record::to_data).collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use firemesh_types::UnitKind;

    use super::*;
    use crate::Authority;

    #[test]
    fn a_roster_beyond_any_running_fleet_builds_no_tables_in_advance() {
        let mut authority = Authority::new(&[1; 32], 500);
        authority.enroll("Crew", UnitKind::Crew, &[2; 32]).unwrap();
        let mut roster = authority.build_roster();
        let certificate = roster.certificates[0].clone();
        for (key_count, is_prepared) in [(8192, false), (MAX_PREPARED_KEY_COUNT, true)] {
            roster.certificates.resize(key_count, certificate.clone());
            roster.prepare_verification();
            assert_eq!(certificate.aggregate_key.is_prepared(), is_prepared);
        }
    }
}
