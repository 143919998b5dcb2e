//! Portable evidence that one key signed two conflicting updates.
//!
//! Each side is an excerpt of a bundle. The other members appear only as their signed hashes.
//! That is sound because the scheme is unforgeable for arbitrary 128-bit messages, provided that
//! every member has a certificate and appears once.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_types::{KeyId, Report, Slot, UpdateHash};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::bundle::validate_members;
use crate::certificate::CertificateData;
use crate::format::{FileFormat, deserialize, serialize, strip_version};
use crate::incident::Signed;
use crate::verify::{SealClaim, verify_seals};
use crate::{
    BundleError, Certificate, DecodeError, HashedUpdate, Incident, Link, MAX_BUNDLE_MEMBERS, Run,
    Scheme, Seal, Update, VerifiedBundle, is_conflict,
};

/// Upper bound of [`Proof::encode`]'s length.
pub const MAX_PROOF_BYTES: usize = 8 * 1024;
/// Upper bound of [`Proof::export`]'s length.
pub const MAX_EXPORTED_PROOF_BYTES: usize = MAX_PROOF_BYTES + 2 * MAX_BUNDLE_MEMBERS * 700;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("no certificate for unit {} at key epoch {}", .0.unit, .0.epoch)]
    UnknownKey(KeyId),
    #[error(transparent)]
    Bundle(#[from] BundleError),
    #[error("the two updates do not conflict")]
    NoConflict,
    #[error("a signature over the updates is invalid")]
    InvalidSeal,
    #[error("the updates are not sealed under an accepted signature scheme")]
    WrongScheme,
}

/// A proof whose signatures have been verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    excerpts: Arc<[Excerpt; 2]>,
}

/// A proof whose updates conflict and whose signatures have not been checked.
#[derive(Clone, Debug)]
pub struct UnverifiedProof {
    excerpts: Arc<[Excerpt; 2]>,
}

impl Proof {
    /// Returns `None` unless the runs of `key` in the two bundles conflict.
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
            excerpts: Arc::new(excerpts),
        })
    }

    pub fn key(&self) -> KeyId {
        self.certificate().key
    }

    pub fn certificate(&self) -> &Arc<Certificate> {
        &self.excerpts[0].run.certificate
    }

    pub fn get_conflicting_updates(&self) -> [&HashedUpdate; 2] {
        get_oldest_updates(&self.excerpts)
    }

    /// The form for the radio, which names certificates by [`KeyId`].
    pub fn encode(&self) -> Vec<u8> {
        serialize(&(WIRE_VERSION, self.to_data()))
    }

    /// Checks everything except the signatures, which must be of `scheme`.
    pub fn decode(
        bytes: &[u8],
        scheme: Scheme,
        resolve: impl Fn(KeyId) -> Option<Arc<Certificate>>,
    ) -> Result<UnverifiedProof, ProofError> {
        if bytes.len() > MAX_PROOF_BYTES {
            return Err(DecodeError::Corrupt(FORMAT.name).into());
        }
        let body = strip_version(FORMAT.name, WIRE_VERSION, bytes)?;
        UnverifiedProof::from_data(deserialize(FORMAT.name, body)?, &[scheme], &resolve)
    }

    /// Returns the key that an encoded proof claims to accuse, without any check.
    pub fn peek_key(bytes: &[u8]) -> Option<KeyId> {
        postcard::from_bytes(bytes.strip_prefix(&[WIRE_VERSION])?).ok()
    }

    /// The self-contained form, which anyone can check with the authority's public key.
    pub fn export(&self) -> Vec<u8> {
        let certificates: BTreeMap<_, _> = self
            .excerpts
            .iter()
            .flat_map(|excerpt| excerpt.to_claim().members)
            .map(|(certificate, _)| (certificate.key, certificate.to_signed()))
            .collect();
        FORMAT.encode(&ExportData {
            slot_ms: self.certificate().slot_ms,
            certificates: certificates.into_values().collect(),
            proof: self.to_data(),
        })
    }

    /// Each seal must be of one of `schemes`.
    pub fn verify_exported(
        bytes: &[u8],
        authority_public_key: &[u8; 32],
        schemes: &[Scheme],
    ) -> Result<Self, ProofError> {
        let data: ExportData = FORMAT.decode(bytes)?;
        if data.slot_ms == 0 || bytes.len() > MAX_EXPORTED_PROOF_BYTES {
            return Err(DecodeError::Corrupt(FORMAT.name).into());
        }
        let incident = Incident::new(*authority_public_key, data.slot_ms);
        let mut certificates = BTreeMap::new();
        for signed in data.certificates {
            certificates.insert(signed.body.key, Certificate::verify(signed, &incident)?);
        }
        let resolve = |key| certificates.get(&key).cloned();
        let proof = UnverifiedProof::from_data(data.proof, schemes, &resolve)?;
        // With one seal in each check, no weight has to be secret.
        proof.verify_in_batches(1, &[0; 32])
    }

    fn to_data(&self) -> ProofData {
        ProofData {
            key: self.key(),
            excerpts: self.excerpts.each_ref().map(Excerpt::to_data),
        }
    }
}

impl UnverifiedProof {
    pub fn key(&self) -> KeyId {
        self.excerpts[0].run.certificate.key
    }

    /// `weight_seed` must be secret and fresh.
    pub fn verify(self, weight_seed: &[u8; 32]) -> Result<Proof, ProofError> {
        self.verify_in_batches(2, weight_seed)
    }

    fn verify_in_batches(self, batch_size: usize, seed: &[u8; 32]) -> Result<Proof, ProofError> {
        let claims = self.excerpts.each_ref().map(Excerpt::to_claim);
        let mut batches = claims.chunks(batch_size);
        if batches.any(|batch| verify_seals(batch, seed).contains(&false)) {
            return Err(ProofError::InvalidSeal);
        }
        Ok(Proof {
            excerpts: self.excerpts,
        })
    }

    fn from_data(
        data: ProofData,
        schemes: &[Scheme],
        resolve: &Resolver<'_>,
    ) -> Result<Self, ProofError> {
        let [a, b] = data
            .excerpts
            .map(|excerpt| Excerpt::from_data(data.key, excerpt, resolve));
        let excerpts = [a?, b?];
        let is_allowed = |excerpt: &Excerpt| {
            schemes
                .iter()
                .any(|scheme| scheme.allows_seal(&excerpt.seal))
        };
        if !excerpts.iter().all(is_allowed) {
            return Err(ProofError::WrongScheme);
        }
        let [a_update, b_update] = get_oldest_updates(&excerpts);
        if !is_conflict(a_update, b_update) {
            return Err(ProofError::NoConflict);
        }
        Ok(Self {
            excerpts: Arc::new(excerpts),
        })
    }
}

const WIRE_VERSION: u8 = 1;
const FORMAT: FileFormat = FileFormat {
    name: "proof",
    magic: *b"FMPF",
    version: 1,
};

type Resolver<'a> = dyn Fn(KeyId) -> Option<Arc<Certificate>> + 'a;

/// The part of a bundle that authenticates one update of the accused key.
#[derive(Debug, PartialEq, Eq)]
struct Excerpt {
    /// From the conflicting update to the signed head.
    run: Run,
    other_members: Vec<(Arc<Certificate>, UpdateHash)>,
    seal: Seal,
}

impl Excerpt {
    fn new(key: KeyId, bundle: &VerifiedBundle, first_index: usize) -> Option<Self> {
        let run = bundle.find_run(key)?;
        let runs = bundle.runs().iter();
        Some(Self {
            run: Run {
                certificate: run.certificate.clone(),
                updates: run.updates[first_index..].into(),
            },
            other_members: runs
                .filter(|other| other.certificate.key != key)
                .map(|other| (other.certificate.clone(), *other.head().hash()))
                .collect(),
            seal: bundle.seal().clone(),
        })
    }

    fn from_data(
        key: KeyId,
        data: ExcerptData,
        resolve: &Resolver<'_>,
    ) -> Result<Self, ProofError> {
        let resolve = |key| {
            resolve(key)
                .filter(|certificate| certificate.key == key)
                .ok_or(ProofError::UnknownKey(key))
        };
        let certificate = resolve(key)?;
        let mut previous = data.first_link;
        let mut updates = SmallVec::new();
        for (slot, report) in data.reports {
            let update = Update {
                slot,
                report,
                previous,
            };
            let update = HashedUpdate::new(&certificate, update);
            previous = Some(update.to_link());
            updates.push(update);
        }
        let run = Run {
            certificate,
            updates,
        };
        run.validate(previous.map_or(0, |head| head.slot))?;
        let other_members = data.other_members.into_iter();
        let excerpt = Self {
            run,
            other_members: other_members
                .map(|(key, hash)| Ok((resolve(key)?, hash)))
                .collect::<Result<_, ProofError>>()?,
            seal: Seal::from_bytes(&data.seal).ok_or(DecodeError::Corrupt(FORMAT.name))?,
        };
        let members = excerpt.to_claim().members;
        validate_members(&excerpt.seal, members.iter().map(|member| member.0))?;
        Ok(excerpt)
    }

    fn to_data(&self) -> ExcerptData {
        let updates = self.run.updates.iter().map(HashedUpdate::update);
        let other_members = self.other_members.iter();
        ExcerptData {
            first_link: self.run.updates[0].update().previous,
            reports: updates.map(|update| (update.slot, update.report)).collect(),
            other_members: other_members
                .map(|(certificate, hash)| (certificate.key, *hash))
                .collect(),
            seal: self.seal.as_bytes().to_vec(),
        }
    }

    fn to_claim(&self) -> SealClaim<'_> {
        let (accused, head) = (&*self.run.certificate, self.run.head());
        let other_members = self.other_members.iter();
        let mut members: Vec<_> = other_members
            .map(|(certificate, hash)| (&**certificate, hash))
            .collect();
        let index = members.partition_point(|member| member.0.key < accused.key);
        members.insert(index, (accused, head.hash()));
        SealClaim {
            slot: head.slot(),
            seal: &self.seal,
            members,
        }
    }
}

fn get_oldest_updates(excerpts: &[Excerpt; 2]) -> [&HashedUpdate; 2] {
    excerpts.each_ref().map(|excerpt| &excerpt.run.updates[0])
}

#[derive(Serialize, Deserialize)]
struct ProofData {
    /// First, for `peek_key`.
    key: KeyId,
    excerpts: [ExcerptData; 2],
}

#[derive(Serialize, Deserialize)]
struct ExcerptData {
    first_link: Option<Link>,
    reports: Vec<(Slot, Report)>,
    other_members: Vec<(KeyId, UpdateHash)>,
    seal: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct ExportData {
    slot_ms: u32,
    certificates: Vec<Signed<CertificateData>>,
    proof: ProofData,
}
