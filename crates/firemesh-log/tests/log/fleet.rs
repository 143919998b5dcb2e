//! A seeded authority with enrolled units.

use std::sync::Arc;

use firemesh_log::*;
use firemesh_types::{Fix, KeyId, Report, Slot, UnitKind};
use proptest::test_runner::{Config, RngSeed};

pub const SCHEMES: [Scheme; 2] = [Scheme::Aggregate, Scheme::Ed25519];

pub struct Fleet {
    pub authority: Authority,
    pub units: Vec<Arc<Identity>>,
}

impl Fleet {
    pub fn new(unit_count: u8) -> Self {
        Self::with_seed(200, unit_count)
    }

    pub fn with_seed(seed: u8, unit_count: u8) -> Self {
        let mut authority = Authority::new(&[seed; 32], 500);
        let requests: Vec<_> = (0..unit_count)
            .map(|index| (format!("Crew {index}"), UnitKind::Crew, [index; 32]))
            .collect();
        let identities = authority.enroll_all(&requests).unwrap();
        let units = identities.into_iter().map(Arc::new).collect();
        Self { authority, units }
    }

    pub fn resolve(&self, key: KeyId) -> Option<Arc<Certificate>> {
        Some(self.units.get(key.unit.to_index())?.certificate.clone())
    }
}

pub fn build_config(cases: u32) -> Config {
    Config {
        cases,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    }
}

pub fn build_report(latitude: i32) -> Report {
    Report {
        fix: Some(Fix {
            time_ms: 1_800_000_000_000,
            latitude,
            longitude: -12_120_000,
            altitude_hae_m: Some(900),
            ground_velocity: Some([3, -4]),
            climb: Some(1),
        }),
        has_fix: true,
    }
}

pub fn build_update(
    identity: &Identity,
    slot: Slot,
    latitude: i32,
    previous: Option<&HashedUpdate>,
) -> HashedUpdate {
    let update = Update {
        slot,
        report: build_report(latitude),
        previous: previous.map(HashedUpdate::to_link),
    };
    HashedUpdate::new(&identity.certificate, update)
}

pub fn build_chain(identity: &Identity, slots: &[Slot], latitude: i32) -> Vec<HashedUpdate> {
    let mut chain = Vec::new();
    for &slot in slots {
        chain.push(build_update(identity, slot, latitude, chain.last()));
    }
    chain
}

pub fn build_run(identity: &Identity, updates: &[HashedUpdate]) -> Run {
    Run {
        certificate: identity.certificate.clone(),
        updates: updates.into(),
        preamble: None,
    }
}

/// Signs without the signer's guard, as a rogue does.
pub fn sign_bundle(identity: &Identity, scheme: Scheme, updates: &[HashedUpdate]) -> Bundle {
    let run = build_run(identity, updates);
    let seal = identity.sign_update(scheme, run.head());
    Bundle::new(run.head().slot(), vec![run], seal).unwrap()
}

pub fn build_job(bundles: &[Bundle]) -> VerifyJob {
    VerifyJob {
        bundles: bundles.to_vec(),
        weight_seed: [9; 32],
    }
}

pub fn sign_and_verify(
    identity: &Identity,
    scheme: Scheme,
    updates: &[HashedUpdate],
) -> VerifiedBundle {
    let job = build_job(&[sign_bundle(identity, scheme, updates)]);
    job.run().remove(0).unwrap()
}

/// Yields `bytes` with one bit flipped in each byte, then each proper prefix, then one more byte.
pub fn iter_corruptions(bytes: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let flips = (0..bytes.len()).map(|index| {
        let mut corrupt = bytes.to_vec();
        corrupt[index] ^= 1 << (index % 8);
        corrupt
    });
    let prefixes = (0..bytes.len()).map(|length| bytes[..length].to_vec());
    flips.chain(prefixes).chain([[bytes, &[0]].concat()])
}

/// Signs a self-contained run of `reports` from `first_slot` on, without the signer's guard.
pub fn sign_reports(
    identity: &Identity,
    first_slot: Slot,
    reports: &[Report],
    preamble: Preamble,
) -> VerifiedBundle {
    let (certificate, preamble) = (identity.certificate.clone(), preamble.into_boxed());
    let first = HashedUpdate::open_run(&certificate, first_slot, reports[0], preamble.as_deref());
    let mut run = Run {
        preamble,
        ..build_run(identity, &[first])
    };
    for (slot, &report) in (first_slot + 1..).zip(&reports[1..]) {
        let previous = Some(run.head().to_link());
        run.updates.push(HashedUpdate::new(
            &certificate,
            Update {
                slot,
                report,
                previous,
            },
        ));
    }
    let seal = identity.sign_update(Scheme::Aggregate, run.head());
    let bundle = Bundle::new(run.head().slot(), vec![run], seal).unwrap();
    build_job(&[bundle]).run().remove(0).unwrap()
}
