//! Version 1 of a proof, for logs in which every update links to the one before.
//!
//! Each side is an excerpt of a bundle. The other members appear only as their signed hashes.
//! That is sound because the scheme is unforgeable for arbitrary 128-bit messages, provided that
//! every member has a certificate and appears once.

use std::sync::Arc;

use firemesh_types::{KeyId, Report, Slot, UpdateHash};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::error::{FORMAT_NAME, ProofError};
use crate::bundle::validate_members;
use crate::verify::SealClaim;
use crate::{
    Certificate, DecodeError, HashedUpdate, Link, Resolve, Run, Seal, Update, VerifiedBundle,
    is_conflict,
};

pub const VERSION: u8 = 1;

/// The part of a bundle that authenticates one update of the accused key.
#[derive(Debug, PartialEq, Eq)]
pub struct Excerpt {
    /// From the conflicting update to the signed head.
    pub run: Run,
    other_members: Vec<(Arc<Certificate>, UpdateHash)>,
    pub seal: Seal,
}

impl Excerpt {
    pub fn new(key: KeyId, bundle: &VerifiedBundle, first_index: usize) -> Option<Self> {
        let run = bundle.find_run(key)?;
        let runs = bundle.runs().iter();
        Some(Self {
            run: Run {
                certificate: run.certificate.clone(),
                updates: run.updates[first_index..].into(),
                preamble: None,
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
        resolve: &impl Resolve,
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
            preamble: None,
        };
        run.validate(previous.map_or(0, |head| head.slot))?;
        let other_members = data.other_members.into_iter();
        let excerpt = Self {
            run,
            other_members: other_members
                .map(|(key, hash)| Ok((resolve(key)?, hash)))
                .collect::<Result<_, ProofError>>()?,
            seal: Seal::from_bytes(&data.seal).ok_or(DecodeError::Corrupt(FORMAT_NAME))?,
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

    pub fn to_claim(&self) -> SealClaim<'_> {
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

impl ProofData {
    pub fn new(excerpts: &[Excerpt; 2]) -> Self {
        Self {
            key: excerpts[0].run.certificate.key,
            excerpts: excerpts.each_ref().map(Excerpt::to_data),
        }
    }

    /// Checks everything except the seals.
    pub fn into_excerpts(self, resolve: impl Resolve) -> Result<[Excerpt; 2], ProofError> {
        let [a, b] = (self.excerpts).map(|excerpt| Excerpt::from_data(self.key, excerpt, &resolve));
        let excerpts = [a?, b?];
        let [a_update, b_update] = get_oldest_updates(&excerpts);
        if !is_conflict(a_update, b_update) {
            return Err(ProofError::NoConflict);
        }
        Ok(excerpts)
    }
}

pub fn get_oldest_updates(excerpts: &[Excerpt; 2]) -> [&HashedUpdate; 2] {
    excerpts.each_ref().map(|excerpt| &excerpt.run.updates[0])
}

#[derive(Serialize, Deserialize)]
pub struct ProofData {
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
