use std::collections::HashSet;

use firemesh_log::*;
use firemesh_types::Fix;

use crate::fleet::*;

#[test]
fn hash_covers_every_field_the_key_and_the_incident() {
    let (fleet, other_fleet) = (Fleet::new(2), Fleet::with_seed(201, 1));
    let base = *build_chain(&fleet.units[0], &[9, 10], 0)[1].update();
    fn get_fix(update: &mut Update) -> &mut Fix {
        update.report.fix.as_mut().unwrap()
    }
    let changes: &[fn(&mut Update)] = &[
        |_| (),
        |update| update.slot += 1 << 60,
        |update| update.previous = None,
        |update| update.previous.as_mut().unwrap().slot += 1 << 60,
        |update| update.previous.as_mut().unwrap().hash[15] ^= 1,
        |update| update.report.has_fix = false,
        |update| update.report.fix = None,
        |update| get_fix(update).time_ms += 1 << 60,
        |update| get_fix(update).latitude += 1 << 30,
        |update| get_fix(update).longitude += 1 << 30,
        |update| get_fix(update).altitude_hae_m = None,
        |update| get_fix(update).altitude_hae_m = Some(0),
        |update| get_fix(update).ground_velocity = None,
        |update| get_fix(update).ground_velocity = Some([0, 0]),
        |update| get_fix(update).ground_velocity = Some([0, 1]),
        |update| get_fix(update).ground_velocity = Some([1, 0]),
        |update| get_fix(update).climb = None,
        |update| get_fix(update).climb = Some(0),
    ];
    let mut hashes = HashSet::new();
    for identity in fleet.units.iter().chain(&other_fleet.units) {
        for (index, change) in changes.iter().enumerate() {
            let mut update = base;
            change(&mut update);
            let hash = *HashedUpdate::new(&identity.certificate, update).hash();
            assert!(hashes.insert(hash), "change {index}");
        }
    }
}

#[test]
fn malformed_runs_are_refused() {
    let (mut fleet, other_fleet) = (Fleet::new(2), Fleet::with_seed(201, 1));
    let unit = &fleet.units[0];
    let key = unit.certificate.key;
    let seal = Seal::Ed25519([0; 64]);
    let get_error = |identity: &Identity, updates: &[HashedUpdate]| {
        Bundle::new(20, vec![build_run(identity, updates)], seal.clone()).err()
    };
    let chain = build_chain(unit, &Vec::from_iter(4..=20), 0);
    assert_eq!(get_error(unit, &chain[1..]), None);
    assert_eq!(get_error(unit, &chain), Some(BundleError::RunLength(key)));
    assert_eq!(get_error(unit, &[]), Some(BundleError::RunLength(key)));
    assert_eq!(
        get_error(unit, &chain[..2]),
        Some(BundleError::WrongSlot(key))
    );
    for broken in [
        &[chain[14], chain[16]][..],
        &[build_update(unit, 19, 1, None), chain[16]],
        &build_chain(unit, &[21, 20], 0),
        &build_chain(unit, &[20, 20], 0)[1..],
    ] {
        assert_eq!(get_error(unit, broken), Some(BundleError::BrokenChain(key)));
    }
    for stranger in [&fleet.units[1], &other_fleet.units[0]] {
        let error = get_error(unit, &build_chain(stranger, &[20], 0));
        assert_eq!(error, Some(BundleError::WrongCertificate(key)));
    }
    let rotated = fleet.authority.rotate(key.unit, 21, &[99; 32]).unwrap();
    let error = get_error(&rotated, &build_chain(&rotated, &[20], 0));
    assert_eq!(error, Some(BundleError::WrongSlot(rotated.certificate.key)));
}

#[test]
fn malformed_member_lists_are_refused() {
    let (fleet, other_fleet) = (Fleet::new(129), Fleet::with_seed(201, 2));
    let to_run = |unit: &Identity| build_run(unit, &build_chain(unit, &[5], 0));
    let runs: Vec<_> = fleet.units.iter().map(|unit| to_run(unit)).collect();
    let get_error = |runs: &[Run]| {
        Bundle::new(
            5,
            runs.to_vec(),
            Seal::Aggregate(aggsig::Signature([0; 48])),
        )
        .err()
    };
    assert_eq!(get_error(&runs[..128]), None);
    assert_eq!(get_error(&runs), Some(BundleError::MemberCount(129)));
    assert_eq!(get_error(&[]), Some(BundleError::MemberCount(0)));
    for indexes in [[1, 1], [1, 0]] {
        let error = get_error(&indexes.map(|index| runs[index].clone()));
        assert_eq!(error, Some(BundleError::MemberOrder));
    }
    let error = get_error(&[runs[0].clone(), to_run(&other_fleet.units[1])]);
    assert_eq!(error, Some(BundleError::MixedIncidents));
    let error = Bundle::new(5, runs[..2].to_vec(), Seal::Ed25519([0; 64])).err();
    assert_eq!(error, Some(BundleError::MemberCount(2)));
}

#[test]
fn mixed_job_gives_each_bundle_its_own_verdict() {
    let fleet = Fleet::new(3);
    let (mut bundles, mut expected) = (Vec::new(), Vec::new());
    for scheme in SCHEMES {
        for (unit, slot) in fleet.units.iter().zip(10..) {
            let genuine = sign_bundle(unit, scheme, &build_chain(unit, &[9, slot], 0));
            let altered = build_run(unit, &build_chain(unit, &[9, slot], 1));
            bundles.push(Bundle::new(slot, vec![altered], genuine.seal().clone()).unwrap());
            bundles.push(genuine);
            expected.extend([false, true]);
        }
    }
    let cache = VerdictCache::new();
    build_job(&bundles[3..8]).run_cached(&cache);
    let job = || build_job(&bundles);
    for verdicts in [
        job().run(),
        job().run_cached(&cache),
        job().run_cached(&cache),
    ] {
        assert_eq!(Vec::from_iter(verdicts.iter().map(Result::is_ok)), expected);
    }
    let genuine: Vec<_> = bundles.into_iter().skip(1).step_by(2).collect();
    assert!(build_job(&genuine).run().iter().all(Result::is_ok));
}

#[test]
fn frame_signature_is_not_an_update_signature() {
    let fleet = Fleet::new(2);
    let unit = &fleet.units[0];
    let update = build_update(unit, 5, 0, None);
    let signature = unit.sign_frame(update.hash());
    assert!(unit.certificate.verify_frame(update.hash(), &signature));
    assert!(!unit.certificate.verify_frame(b"other", &signature));
    assert!(
        !fleet.units[1]
            .certificate
            .verify_frame(update.hash(), &signature)
    );
    let bundle = Bundle::new(
        5,
        vec![build_run(unit, &[update])],
        Seal::Ed25519(signature),
    );
    assert!(build_job(&[bundle.unwrap()]).run()[0].is_err());
}

#[test]
fn merged_bundle_verifies_and_overlaps_are_refused() {
    let fleet = Fleet::new(3);
    let sign = |index: usize, scheme, slot| {
        let unit = &fleet.units[index];
        sign_and_verify(unit, scheme, &build_chain(unit, &[slot], 0))
    };
    let parts = [2, 0, 1].map(|index| sign(index, Scheme::Aggregate, 7));
    let pair = VerifiedBundle::merge(&parts[..2]).unwrap();
    let merged = VerifiedBundle::merge(&[parts[2].clone(), pair.clone()]).unwrap();
    assert_eq!(merged.runs().len(), 3);
    assert_eq!(build_job(&[(*merged).clone()]).run(), [Ok(merged)]);

    let get_error = |other| VerifiedBundle::merge(&[pair.clone(), other]).unwrap_err();
    let key = fleet.units[1].certificate.key;
    assert_eq!(get_error(parts[0].clone()), BundleError::MemberOrder);
    assert_eq!(
        get_error(sign(1, Scheme::Aggregate, 8)),
        BundleError::WrongSlot(key)
    );
    assert_eq!(
        get_error(sign(1, Scheme::Ed25519, 7)),
        BundleError::UnmergeableSeals
    );
}

#[test]
fn id_ignores_only_the_length_of_runs() {
    let unit = &Fleet::new(1).units[0];
    let chain = build_chain(unit, &[5, 6, 7], 0);
    let bundle = sign_bundle(unit, Scheme::Aggregate, &chain[2..]);
    let compute_id = |updates: &[HashedUpdate], seal: &Seal| {
        Bundle::new(7, vec![build_run(unit, updates)], seal.clone())
            .unwrap()
            .id()
    };
    assert_eq!(compute_id(&chain, bundle.seal()), bundle.id());
    assert_ne!(
        compute_id(&build_chain(unit, &[5, 6, 7], 1), bundle.seal()),
        bundle.id()
    );
    assert_ne!(compute_id(&chain, &Seal::Ed25519([0; 64])), bundle.id());
}
