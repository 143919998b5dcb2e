//! Signature checks, packaged so that another thread can run them.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use ed25519_zebra::batch;
use firemesh_types::{Slot, UpdateHash};
use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::SeedableRng;

use crate::seal::{build_update_message, verify_half_aggregate};
use crate::simulation_cache::{SimulationCache, get_shared_period};
use crate::{Bundle, Certificate, Seal, VerifiedBundle, aggsig};

/// `Err` returns a bundle whose seal is invalid.
pub type Verdict = Result<VerifiedBundle, Bundle>;

pub struct VerifyJob {
    pub bundles: Vec<Bundle>,
    /// Secret and fresh for each job. It keeps the errors of two bundles from cancelling.
    pub weight_seed: [u8; 32],
}

impl VerifyJob {
    /// Returns one verdict for each bundle, in order.
    pub fn run(self) -> Vec<Verdict> {
        let claims: Vec<_> = self.bundles.iter().map(SealClaim::from_bundle).collect();
        let validities = verify_seals(&claims, &self.weight_seed);
        (self.bundles.into_iter().zip(validities))
            .map(|(bundle, is_valid)| make_verdict(bundle, is_valid))
            .collect()
    }

    /// Like `run`, but skips bundles that any user of `cache` has checked. For simulation only.
    pub fn run_cached(self, cache: &VerdictCache) -> Vec<Verdict> {
        let cached: Vec<_> = self
            .bundles
            .iter()
            .map(|item| cache.0.get(item.digest()))
            .collect();
        let claims: Vec<_> = (self.bundles.iter().zip(&cached))
            .filter(|(_, entry)| entry.is_none())
            .map(|(bundle, _)| SealClaim::from_bundle(bundle))
            .collect();
        let mut validities = verify_seals(&claims, &self.weight_seed).into_iter();
        let get_verdict = |(bundle, entry): (Bundle, Option<CacheEntry>)| match entry {
            Some(Some(shared)) if *shared == bundle => Ok(shared),
            Some(entry) => make_verdict(bundle, entry.is_some()),
            None => {
                let digest = *bundle.digest();
                let verdict = make_verdict(bundle, validities.next() == Some(true));
                cache
                    .0
                    .get_or_insert(digest, verdict.as_ref().ok().cloned());
                verdict
            }
        };
        (self.bundles.into_iter().zip(cached))
            .map(get_verdict)
            .collect()
    }

    /// Estimates the CPU time of `run` if every seal is valid.
    pub fn estimate_micros(&self) -> u64 {
        let (aggregates, ed25519_bundles): (Vec<_>, Vec<_>) = self
            .bundles
            .iter()
            .partition(|bundle| matches!(bundle.seal(), Seal::Aggregate(_)));
        let mut micros = 0;
        if !aggregates.is_empty() {
            let member_count = aggregates.iter().map(|bundle| bundle.runs().len()).sum();
            let slots: BTreeSet<_> = aggregates.iter().map(|bundle| bundle.slot()).collect();
            micros += aggsig::estimate_verify_micros(aggregates.len(), member_count, slots.len());
        }
        // Each half-aggregate is one equation, and all plain signatures share another.
        let member_counts = ed25519_bundles
            .iter()
            .map(|bundle| bundle.runs().len() as u64);
        let equation_count = member_counts.clone().filter(|count| *count > 1).count() as u64
            + u64::from(member_counts.clone().any(|count| count == 1));
        micros
            + ED25519_BATCH_MICROS * equation_count
            + ED25519_ITEM_MICROS * member_counts.sum::<u64>()
    }
}

fn make_verdict(bundle: Bundle, is_valid: bool) -> Verdict {
    match is_valid {
        true => Ok(VerifiedBundle::from_authentic(bundle)),
        false => Err(bundle),
    }
}

impl fmt::Debug for VerifyJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("VerifyJob")
            .field("bundles", &self.bundles)
            .finish_non_exhaustive()
    }
}

/// Recently checked bundles. The nodes of one simulation share each verdict and its allocation.
#[derive(Debug)]
pub struct VerdictCache(SimulationCache<blake3::Hash, CacheEntry>);

/// `None` for an invalid seal.
type CacheEntry = Option<VerifiedBundle>;

impl VerdictCache {
    pub fn new() -> Self {
        Self(SimulationCache::new(1 << 13))
    }
}

impl Default for VerdictCache {
    fn default() -> Self {
        Self::new()
    }
}

const ED25519_BATCH_MICROS: u64 = 35;
const ED25519_ITEM_MICROS: u64 = 22;

/// What a seal asserts. The members have passed `validate_members`.
pub(crate) struct SealClaim<'a> {
    pub slot: Slot,
    pub seal: &'a Seal,
    pub members: Vec<(&'a Certificate, &'a UpdateHash)>,
}

impl<'a> SealClaim<'a> {
    pub fn from_bundle(bundle: &'a Bundle) -> Self {
        let runs = bundle.runs().iter();
        Self {
            slot: bundle.slot(),
            seal: bundle.seal(),
            members: runs
                .map(|run| (&*run.certificate, run.head().hash()))
                .collect(),
        }
    }
}

pub(crate) fn verify_seals(claims: &[SealClaim<'_>], weight_seed: &[u8; 32]) -> Vec<bool> {
    let mut aggregates_by_incident: BTreeMap<_, (Vec<_>, Vec<_>)> = BTreeMap::new();
    let mut singles = Vec::new();
    let mut validities = vec![false; claims.len()];
    for (index, claim) in claims.iter().enumerate() {
        let (certificate, hash) = claim.members[0];
        match claim.seal {
            Seal::Aggregate(signature) => {
                let aggregate = aggsig::Claim {
                    slot: claim.slot,
                    signature,
                    members: (claim.members.iter())
                        .map(|(certificate, hash)| (&certificate.aggregate_key, *hash))
                        .collect(),
                };
                validities[index] = get_shared_period(&certificate.incident_id, claim.slot)
                    .is_some_and(|period| period.is_known_sum(&aggregate));
                if !validities[index] {
                    let group = aggregates_by_incident.entry(certificate.incident_id);
                    let (indexes, aggregates) = group.or_default();
                    indexes.push(index);
                    aggregates.push(aggregate);
                }
            }
            Seal::Ed25519(signature) => {
                let message = build_update_message(claim.slot, hash);
                let item = (certificate.ed25519_key.into(), signature.into(), &message);
                singles.push((index, batch::Item::from(item)));
            }
            Seal::HalfAggregate(bytes) => {
                validities[index] = verify_half_aggregate(claim.slot, &claim.members, bytes);
            }
        }
    }
    for (incident_id, (indexes, aggregates)) in aggregates_by_incident {
        let results = aggsig::verify_claims(&incident_id, &aggregates, weight_seed);
        for (index, is_valid) in indexes.into_iter().zip(results) {
            validities[index] = is_valid;
        }
    }
    let is_batch_valid = singles.len() > 1 && {
        let mut verifier = batch::Verifier::new();
        for (_, item) in &singles {
            verifier.queue(item.clone());
        }
        let seed = blake3::derive_key("firemesh v1 ed25519 batch weights", weight_seed);
        verifier.verify(ChaCha8Rng::from_seed(seed)).is_ok()
    };
    for (index, item) in singles {
        validities[index] = is_batch_valid || item.verify_single().is_ok();
    }
    validities
}
