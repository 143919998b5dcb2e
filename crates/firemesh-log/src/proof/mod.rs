//! Portable evidence that one key signed updates that no honest log contains.

mod bundles;
mod error;
mod excerpts;

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_types::KeyId;
use serde::{Deserialize, Serialize};

use self::bundles::BundleEvidence;
pub use self::bundles::encode_bundle_proof;
use self::error::FORMAT_NAME;
pub use self::error::ProofError;
use self::excerpts::{Excerpt, ProofData, get_oldest_updates};
use crate::certificate::CertificateData;
use crate::format::{FileFormat, deserialize, serialize, strip_version};
use crate::incident::Signed;
use crate::verify::{SealClaim, verify_seals};
use crate::{
    Certificate, DecodeError, HashedUpdate, Incident, MAX_BUNDLE_MEMBERS, MAX_SPAN_RUN_COUNT,
    Resolve, Scheme, VerifiedBundle, is_conflict,
};

/// Upper bound of [`Proof::encode`]'s length.
pub const MAX_PROOF_BYTES: usize = 20 * 1024;
/// Upper bound of [`Proof::export`]'s length.
pub const MAX_EXPORTED_PROOF_BYTES: usize =
    MAX_PROOF_BYTES + (MAX_SPAN_RUN_COUNT + 1) * MAX_BUNDLE_MEMBERS * 700;

/// A proof whose signatures have been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    evidence: Arc<Evidence>,
}

/// A proof whose updates conflict and whose signatures have not been checked.
#[derive(Clone, Debug)]
pub struct UnverifiedProof {
    evidence: Arc<Evidence>,
}

impl Proof {
    /// Returns `None` unless the runs of `key` in the two bundles conflict. Both are of a linked log:
    /// [`encode_bundle_proof`] serves self-contained runs.
    pub fn new(key: KeyId, a: &VerifiedBundle, b: &VerifiedBundle) -> Option<Self> {
        let (a_updates, b_updates) = (&a.find_run(key)?.updates, &b.find_run(key)?.updates);
        // The newest conflicting pair needs the shortest paths to the signed heads.
        let (a_index, b_index) = (0..a_updates.len())
            .flat_map(|a_index| (0..b_updates.len()).map(move |b_index| (a_index, b_index)))
            .filter(|&(a_index, b_index)| is_conflict(&a_updates[a_index], &b_updates[b_index]))
            .max_by_key(|(a_index, b_index)| a_index + b_index)?;
        let excerpts = [
            Excerpt::new(key, a, a_index)?,
            Excerpt::new(key, b, b_index)?,
        ];
        Some(Self {
            evidence: Arc::new(Evidence::Excerpts(Box::new(excerpts))),
        })
    }

    pub fn key(&self) -> KeyId {
        self.certificate().key
    }

    pub fn certificate(&self) -> &Arc<Certificate> {
        self.evidence.get_certificate()
    }

    /// For a checkpoint that contradicts the runs before it, these are the last update that it
    /// covers and the update that carries it.
    pub fn get_conflicting_updates(&self) -> [&HashedUpdate; 2] {
        match &*self.evidence {
            Evidence::Excerpts(excerpts) => get_oldest_updates(excerpts),
            Evidence::Bundles(evidence) => evidence.conflict.each_ref(),
        }
    }

    /// The form for the radio, which names certificates by [`KeyId`].
    pub fn encode(&self) -> Vec<u8> {
        match &*self.evidence {
            Evidence::Excerpts(excerpts) => {
                serialize(&(excerpts::VERSION, ProofData::new(excerpts)))
            }
            Evidence::Bundles(evidence) => evidence.encode(),
        }
    }

    /// Checks everything except the signatures, which must be of `scheme`.
    pub fn decode(
        bytes: &[u8],
        scheme: Scheme,
        resolve: impl Resolve,
    ) -> Result<UnverifiedProof, ProofError> {
        UnverifiedProof::new(Evidence::decode(bytes, resolve)?, &[scheme])
    }

    /// Returns the key that an encoded proof claims to accuse, without any check.
    pub fn peek_key(bytes: &[u8]) -> Option<KeyId> {
        match bytes.split_first()? {
            (&(excerpts::VERSION | bundles::VERSION), body) => postcard::from_bytes(body).ok(),
            _ => None,
        }
    }

    /// The self-contained form, which anyone can check with the authority's public key.
    pub fn export(&self) -> Vec<u8> {
        let certificates: BTreeMap<_, _> = (self.evidence.list_claims().into_iter())
            .flat_map(|claim| claim.members)
            .map(|(certificate, _)| (certificate.key, certificate.to_signed()))
            .collect();
        let context = ExportContext {
            slot_ms: self.certificate().slot_ms,
            certificates: certificates.into_values().collect(),
        };
        match &*self.evidence {
            Evidence::Excerpts(excerpts) => {
                EXCERPT_FORMAT.encode(&(context, ProofData::new(excerpts)))
            }
            Evidence::Bundles(evidence) => {
                FORMAT.encode(&(context, evidence.encode_without_padding()))
            }
        }
    }

    /// Each seal must be of one of `schemes`.
    pub fn verify_exported(
        bytes: &[u8],
        authority_public_key: &[u8; 32],
        schemes: &[Scheme],
    ) -> Result<Self, ProofError> {
        let (context, encoded): (ExportContext, Vec<u8>) = match FORMAT.decode(bytes) {
            Err(DecodeError::UnsupportedVersion {
                version: excerpts::VERSION,
                ..
            }) => {
                let (context, data): (_, ProofData) = EXCERPT_FORMAT.decode(bytes)?;
                (context, serialize(&(excerpts::VERSION, data)))
            }
            result => result?,
        };
        if context.slot_ms == 0 || bytes.len() > MAX_EXPORTED_PROOF_BYTES {
            return Err(DecodeError::Corrupt(FORMAT.name).into());
        }
        let incident = Incident::new(*authority_public_key, context.slot_ms);
        let mut certificates = BTreeMap::new();
        for signed in context.certificates {
            certificates.insert(signed.body.key, Certificate::verify(signed, &incident)?);
        }
        let evidence = Evidence::decode(&encoded, |key| certificates.get(&key).cloned())?;
        // With one seal in each check, no weight has to be secret.
        let proof = UnverifiedProof::new(evidence, schemes)?.verify_in_batches(1, &[0; 32])?;
        // No signature covers padding, the width of an integer or an unused certificate.
        if proof.export() != bytes {
            return Err(DecodeError::Corrupt(FORMAT.name).into());
        }
        Ok(proof)
    }
}

impl UnverifiedProof {
    pub fn key(&self) -> KeyId {
        self.evidence.get_certificate().key
    }

    /// `weight_seed` must be secret and fresh.
    pub fn verify(self, weight_seed: &[u8; 32]) -> Result<Proof, ProofError> {
        self.verify_in_batches(usize::MAX, weight_seed)
    }

    fn new(evidence: Evidence, schemes: &[Scheme]) -> Result<Self, ProofError> {
        let is_allowed =
            |claim: &SealClaim| schemes.iter().any(|scheme| scheme.allows_seal(claim.seal));
        if !evidence.list_claims().iter().all(is_allowed) {
            return Err(ProofError::WrongScheme);
        }
        Ok(Self {
            evidence: Arc::new(evidence),
        })
    }

    fn verify_in_batches(self, batch_size: usize, seed: &[u8; 32]) -> Result<Proof, ProofError> {
        let claims = self.evidence.list_claims();
        let mut batches = claims.chunks(batch_size);
        if batches.any(|batch| verify_seals(batch, seed).contains(&false)) {
            return Err(ProofError::InvalidSeal);
        }
        Ok(Proof {
            evidence: self.evidence,
        })
    }
}

const FORMAT: FileFormat = FileFormat {
    name: FORMAT_NAME,
    magic: *b"FMPF",
    version: bundles::VERSION,
};
const EXCERPT_FORMAT: FileFormat = FileFormat {
    version: excerpts::VERSION,
    ..FORMAT
};

#[derive(Debug, PartialEq, Eq)]
enum Evidence {
    Excerpts(Box<[Excerpt; 2]>),
    Bundles(Box<BundleEvidence>),
}

impl Evidence {
    fn decode(bytes: &[u8], resolve: impl Resolve) -> Result<Self, ProofError> {
        if bytes.len() > MAX_PROOF_BYTES {
            return Err(DecodeError::Corrupt(FORMAT.name).into());
        }
        if bytes.first() == Some(&bundles::VERSION) {
            return Ok(Self::Bundles(Box::new(BundleEvidence::decode(
                bytes, resolve,
            )?)));
        }
        let body = strip_version(FORMAT.name, excerpts::VERSION, bytes)?;
        let data: ProofData = deserialize(FORMAT.name, body)?;
        Ok(Self::Excerpts(Box::new(data.into_excerpts(resolve)?)))
    }

    fn get_certificate(&self) -> &Arc<Certificate> {
        match self {
            Self::Excerpts(excerpts) => &excerpts[0].run.certificate,
            Self::Bundles(evidence) => &evidence.certificate,
        }
    }

    fn list_claims(&self) -> Vec<SealClaim<'_>> {
        match self {
            Self::Excerpts(excerpts) => excerpts.iter().map(Excerpt::to_claim).collect(),
            Self::Bundles(evidence) => evidence
                .bundles
                .iter()
                .map(SealClaim::from_bundle)
                .collect(),
        }
    }
}

/// What an exported proof needs besides its evidence.
#[derive(Serialize, Deserialize)]
struct ExportContext {
    slot_ms: u32,
    certificates: Vec<Signed<CertificateData>>,
}
