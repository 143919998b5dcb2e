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
        Ok(Self {
            certificates: certificates
                .into_iter()
                .map(|certificate| Certificate::from_authentic(certificate, &incident))
                .collect::<Result<_, _>>()?,
            records: records
                .into_iter()
                .map(|record| Record::from_authentic(record, &incident))
                .collect::<Result<_, _>>()?,
            incident,
            signature: signed.signature,
        })
    }

    /// Does the one-time work of checking aggregate signatures, about 0.2 ms for each key.
    pub fn prepare_verification(&self) {
        let size = aggsig::TableSize::from_key_count(self.certificates.len());
        for certificate in &self.certificates {
            certificate.aggregate_key.prepare(size);
        }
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
