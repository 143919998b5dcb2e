use firemesh_log::*;
use firemesh_types::Slot;

use crate::fleet::*;

#[test]
fn merged_seal_verifies_and_any_change_is_refused() {
    let fleet = Fleet::new(3);
    let mut parts = sign_all(&fleet, &[6, 7], 0);
    parts.swap(0, 2);
    let merged = VerifiedBundle::merge(&parts).unwrap();
    assert_eq!(merged.seal().as_bytes().len(), 3 * 32 + 32);
    let is_valid = |runs: &[Run], seal_bytes: &[u8]| {
        Seal::from_bytes(seal_bytes)
            .and_then(|seal| Bundle::new(7, runs.to_vec(), seal).ok())
            .is_some_and(|bundle| build_job(&[bundle]).run()[0].is_ok())
    };
    let (runs, seal_bytes) = (merged.runs(), merged.seal().as_bytes());
    assert!(is_valid(runs, seal_bytes));
    assert!(iter_corruptions(seal_bytes).all(|corrupt| !is_valid(runs, &corrupt)));
    assert!(!is_valid(&runs[1..], seal_bytes));
    assert!(!is_valid(&runs[1..], &seal_bytes[32..]));
    for (index, unit) in fleet.units.iter().enumerate() {
        let mut altered = runs.to_vec();
        altered[index] = build_run(unit, &build_chain(unit, &[6, 7], 1));
        assert!(!is_valid(&altered, seal_bytes));
    }
}

#[test]
fn merge_refuses_half_aggregates_and_too_many_members() {
    let parts = sign_all(&Fleet::new(MAX_HALF_AGGREGATE_MEMBERS as u8 + 1), &[7], 0);
    assert_eq!(VerifiedBundle::merge(&parts[..1]).as_ref(), Ok(&parts[0]));
    let pair = VerifiedBundle::merge(&parts[..2]).unwrap();
    assert_eq!(
        VerifiedBundle::merge(&[parts[2].clone(), pair]),
        Err(BundleError::UnmergeableSeals)
    );
    assert_eq!(
        VerifiedBundle::merge(&parts),
        Err(BundleError::MemberCount(parts.len()))
    );
}

#[test]
fn largest_proof_fits_the_limits_and_verifies_offline() {
    let fleet = Fleet::new(MAX_HALF_AGGREGATE_MEMBERS as u8);
    let slots = Vec::from_iter(u64::MAX - 31..=u64::MAX - 1);
    let [older, newer] = [&slots[..16], &slots[15..]]
        .map(|slots| VerifiedBundle::merge(&sign_all(&fleet, slots, i32::MIN)).unwrap());
    let proof = Proof::new(fleet.units[9].certificate.key, &older, &newer).unwrap();
    let encoding = proof.encode();
    // The longest `KeyId` takes 3 bytes more than this fleet's.
    assert!(encoding.len() + 2 * 3 * MAX_HALF_AGGREGATE_MEMBERS <= MAX_PROOF_BYTES);
    let decoded =
        Proof::decode(&encoding, Scheme::HalfAggregate, |key| fleet.resolve(key)).unwrap();
    assert_eq!(decoded.verify(&[3; 32]).as_ref(), Ok(&proof));
    let authority_key = fleet.authority.incident().authority_public_key;
    assert_eq!(
        Proof::verify_exported(&proof.export(), &authority_key, &[Scheme::HalfAggregate]),
        Ok(proof)
    );
}

#[test]
fn proof_is_refused_under_other_schemes() {
    let fleet = Fleet::new(3);
    let [first, second] =
        [0, 1].map(|latitude| VerifiedBundle::merge(&sign_all(&fleet, &[7], latitude)).unwrap());
    let proof = Proof::new(fleet.units[1].certificate.key, &first, &second).unwrap();
    let schemes = [Scheme::Aggregate, Scheme::Ed25519];
    for scheme in schemes {
        let result = Proof::decode(&proof.encode(), scheme, |key| fleet.resolve(key));
        assert_eq!(result.err(), Some(ProofError::WrongScheme));
    }
    let authority_key = fleet.authority.incident().authority_public_key;
    assert_eq!(
        Proof::verify_exported(&proof.export(), &authority_key, &schemes),
        Err(ProofError::WrongScheme)
    );
}

fn sign_all(fleet: &Fleet, slots: &[Slot], latitude: i32) -> Vec<VerifiedBundle> {
    (fleet.units.iter())
        .map(|unit| {
            sign_and_verify(
                unit,
                Scheme::HalfAggregate,
                &build_chain(unit, slots, latitude),
            )
        })
        .collect()
}
