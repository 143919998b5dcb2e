//! Runs of updates from several units under one signature.

use std::ops::Deref;
use std::sync::Arc;

use firemesh_types::{KeyId, Slot};
use smallvec::SmallVec;

use crate::aggsig::half_aggregate::{self, VerifyingKey};
use crate::format::truncate_hash;
use crate::seal::build_update_message;
use crate::{Certificate, Checkpoint, HashedUpdate, Preamble, Seal, aggsig};

pub const MAX_RUN_LENGTH: usize = 16;

/// Consecutive updates of one key, oldest first. The last is signed, and vouches for the others.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    pub certificate: Arc<Certificate>,
    pub updates: SmallVec<[HashedUpdate; 2]>,
    /// What the first update's hash covers besides its report.
    pub preamble: Option<Box<Preamble>>,
}

impl Run {
    pub fn get_checkpoint(&self) -> Option<Checkpoint> {
        self.preamble.as_ref()?.checkpoint
    }

    /// Returns [`Preamble::max_used_slot`] if that is after the run, and otherwise 0.
    pub fn get_max_used_slot(&self) -> Slot {
        let slot = (self.preamble.as_ref()).and_then(|preamble| preamble.max_used_slot);
        slot.filter(|slot| *slot > self.head().slot()).unwrap_or(0)
    }

    /// # Panics
    /// If `updates` is empty, which it never is inside a [`Bundle`].
    pub fn head(&self) -> &HashedUpdate {
        self.updates.last().expect("a run has at least one update")
    }

    /// Returns a value that differs for two runs which their signer gave one hash in `last_slot`.
    pub fn combine_hash_suffixes(&self, last_slot: Slot) -> u128 {
        let updates = (self.updates.iter()).take_while(|update| update.slot() <= last_slot);
        updates.fold(0, |sum, update| {
            sum ^ u128::from_le_bytes(update.hash_suffix)
        })
    }

    pub(crate) fn validate(&self, slot: Slot) -> Result<(), BundleError> {
        let key = self.certificate.key;
        if !(1..=MAX_RUN_LENGTH).contains(&self.updates.len()) {
            return Err(BundleError::RunLength(key));
        }
        let mut updates = self.updates.iter();
        if !updates.all(|update| update.is_hashed_for(&self.certificate)) {
            return Err(BundleError::WrongCertificate(key));
        }
        let oldest = self.updates[0].update();
        let is_chain = oldest.previous.is_none_or(|link| link.slot < oldest.slot)
            && self.updates[0].has_preamble(&self.certificate, self.preamble.as_deref())
            && self.updates.windows(2).all(|pair| {
                pair[0].slot() < pair[1].slot()
                    && pair[1].update().previous == Some(pair[0].to_link())
            });
        if !is_chain {
            return Err(BundleError::BrokenChain(key));
        }
        if self.head().slot() != slot || slot < self.certificate.first_slot {
            return Err(BundleError::WrongSlot(key));
        }
        Ok(())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BundleError {
    #[error("a bundle has {0} members, which its seal cannot cover")]
    MemberCount(usize),
    #[error("the members are not in strictly increasing unit order")]
    MemberOrder,
    #[error("the members belong to different incidents")]
    MixedIncidents,
    #[error("the run of unit {} does not have 1 to {MAX_RUN_LENGTH} updates", .0.unit)]
    RunLength(KeyId),
    #[error("an update of unit {} was hashed for another certificate", .0.unit)]
    WrongCertificate(KeyId),
    #[error("an update of unit {} does not link to an earlier one in its run", .0.unit)]
    BrokenChain(KeyId),
    #[error("the head of unit {} is not in the bundle's slot, or precedes first_slot", .0.unit)]
    WrongSlot(KeyId),
    #[error("the seals are neither all aggregates nor all plain Ed25519 signatures")]
    UnmergeableSeals,
}

/// A bundle whose structure is valid and whose seal has not been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bundle {
    slot: Slot,
    /// Shared, so that a clone is cheap and compares equal by its address.
    runs: Arc<Vec<Run>>,
    seal: Seal,
    /// A hash of exactly what the seal's validity depends on.
    digest: blake3::Hash,
}

impl Bundle {
    pub fn new(slot: Slot, runs: Vec<Run>, seal: Seal) -> Result<Self, BundleError> {
        validate_members(&seal, runs.iter().map(|run| &*run.certificate))?;
        let mut content = Vec::with_capacity(73 + 20 * runs.len());
        content.extend(slot.to_le_bytes());
        // A half-aggregate's length wraps, but never to 48, and the content's length implies it.
        content.push(seal.as_bytes().len() as u8);
        content.extend(seal.as_bytes());
        for run in &runs {
            run.validate(slot)?;
            content.extend(run.certificate.key.unit.0.to_le_bytes());
            content.extend(run.certificate.key.epoch.to_le_bytes());
            content.extend(run.head().hash());
        }
        Ok(Self {
            slot,
            runs: Arc::new(runs),
            seal,
            digest: blake3::keyed_hash(b"firemesh v1 bundle identifier   ", &content),
        })
    }

    pub fn slot(&self) -> Slot {
        self.slot
    }

    /// In increasing unit order.
    pub fn runs(&self) -> &[Run] {
        &self.runs
    }

    pub fn seal(&self) -> &Seal {
        &self.seal
    }

    /// Covers the slot, the seal, and each member's key and head, but not the runs' lengths.
    pub fn id(&self) -> [u8; 16] {
        truncate_hash(self.digest)
    }

    /// Returns the memory of the runs, without the certificates that they share.
    pub fn count_memory_bytes(&self) -> usize {
        let spilled_runs = self.runs.iter().filter(|run| run.updates.spilled());
        let spilled_count: usize = spilled_runs.map(|run| run.updates.capacity()).sum();
        self.runs.capacity() * size_of::<Run>() + spilled_count * size_of::<HashedUpdate>()
    }

    pub fn find_run(&self, key: KeyId) -> Option<&Run> {
        let index = self
            .runs
            .binary_search_by_key(&key, |run| run.certificate.key);
        index.ok().map(|index| &self.runs[index])
    }

    /// The untruncated `id`. A sender chooses both sides of a collision, so 128 bits are too few
    /// to carry a verdict from one bundle to another.
    pub(crate) fn digest(&self) -> &blake3::Hash {
        &self.digest
    }
}

/// Evidence that each update in the bundle was signed, directly or through the chain, by its key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedBundle(Arc<Bundle>);

impl VerifiedBundle {
    /// Combines bundles of one slot that have no unit in common. Aggregate seals are summed, and
    /// Ed25519 seals are half-aggregated.
    pub fn merge(bundles: &[Self]) -> Result<Self, BundleError> {
        let first = bundles.first().ok_or(BundleError::MemberCount(0))?;
        let mut runs: Vec<Run> = bundles
            .iter()
            .flat_map(|bundle| bundle.runs.iter().cloned())
            .collect();
        runs.sort_by_key(|run| run.certificate.key);
        let seal = merge_seals(bundles).ok_or(BundleError::UnmergeableSeals)?;
        Bundle::new(first.slot, runs, seal).map(Self::from_authentic)
    }

    pub(crate) fn from_authentic(bundle: Bundle) -> Self {
        Self(Arc::new(bundle))
    }
}

impl Deref for VerifiedBundle {
    type Target = Bundle;

    fn deref(&self) -> &Bundle {
        &self.0
    }
}

/// Strict order keeps a key from appearing twice in one equation, which would allow forgery.
pub(crate) fn validate_members<'a>(
    seal: &Seal,
    members: impl ExactSizeIterator<Item = &'a Certificate> + Clone,
) -> Result<(), BundleError> {
    if !seal.can_cover(members.len()) {
        return Err(BundleError::MemberCount(members.len()));
    }
    for (left, right) in members.clone().zip(members.skip(1)) {
        if left.key.unit >= right.key.unit {
            return Err(BundleError::MemberOrder);
        }
        if left.incident_id != right.incident_id {
            return Err(BundleError::MixedIncidents);
        }
    }
    Ok(())
}

/// Returns `None` for a mix of schemes, or a half-aggregate, which cannot be extended.
fn merge_seals(bundles: &[VerifiedBundle]) -> Option<Seal> {
    match bundles.first()?.seal() {
        Seal::Aggregate(_) => sum_aggregates(bundles),
        single @ Seal::Ed25519(_) if bundles.len() == 1 => Some(single.clone()),
        _ => half_aggregate_signatures(bundles),
    }
}

fn sum_aggregates(bundles: &[VerifiedBundle]) -> Option<Seal> {
    let signatures = bundles.iter().map(|bundle| match bundle.seal() {
        Seal::Aggregate(signature) => Some(*signature),
        _ => None,
    });
    let sum = aggsig::add_verified_signatures(&signatures.collect::<Option<Vec<_>>>()?);
    sum.ok().map(Seal::Aggregate)
}

fn half_aggregate_signatures(bundles: &[VerifiedBundle]) -> Option<Seal> {
    // The coefficients depend on the order, which must be that of the merged bundle's runs.
    let mut sorted_bundles = Vec::from_iter(bundles);
    sorted_bundles.sort_by_key(|bundle| bundle.runs()[0].certificate.key);
    let entries = sorted_bundles.into_iter().map(|bundle| {
        let ([run], Seal::Ed25519(signature)) = (bundle.runs(), bundle.seal()) else {
            return None;
        };
        let key = VerifyingKey::from_bytes(&run.certificate.ed25519_key).ok()?;
        Some((
            key,
            build_update_message(bundle.slot(), run.head().hash()),
            *signature,
        ))
    });
    let bytes = half_aggregate::aggregate(&entries.collect::<Option<Vec<_>>>()?);
    Some(Seal::HalfAggregate(bytes.into()))
}
