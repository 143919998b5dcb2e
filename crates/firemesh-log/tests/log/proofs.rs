use firemesh_log::*;
use firemesh_types::{KeyId, Report, UpdateHash};

use crate::fleet::*;

#[test]
fn conflict_follows_the_three_rules() {
    let fleet = Fleet::new(2);
    let unit = &fleet.units[0];
    let chain = build_chain(unit, &[10, 12, 13], 0);
    for (other, expected) in [
        (build_update(unit, 12, 1, Some(&chain[0])), true),
        (build_update(unit, 10, 1, None), true),
        (build_update(unit, 11, 0, None), true),
        (build_chain(unit, &[11, 14], 0)[1], true),
        (chain[0], false),
        (chain[1], false),
        (chain[2], false),
        (build_update(unit, 9, 1, None), false),
        (build_update(unit, 13, 1, None), false),
        (build_update(&fleet.units[1], 12, 1, None), false),
    ] {
        assert_eq!(is_conflict(&chain[1], &other), expected, "{other:?}");
        assert_eq!(is_conflict(&other, &chain[1]), expected, "{other:?}");
    }
}

#[test]
fn proof_survives_the_radio_and_export() {
    let fleet = Fleet::new(4);
    let authority_key = fleet.authority.incident().authority_public_key;
    for scheme in SCHEMES {
        let proof = build_proof(&fleet, scheme);
        let bytes = proof.encode();
        assert_eq!(
            Proof::peek_key(&bytes),
            Some(fleet.units[1].certificate.key)
        );
        assert_eq!(verify_encoded(&fleet, scheme, &bytes).as_ref(), Ok(&proof));
        for other_scheme in SCHEMES.into_iter().filter(|other| *other != scheme) {
            assert_eq!(
                verify_encoded(&fleet, other_scheme, &bytes),
                Err(ProofError::WrongScheme)
            );
        }
        let exported = Proof::verify_exported(&proof.export(), &authority_key, &[scheme]);
        assert_eq!(exported.as_ref(), Ok(&proof));

        let other_key = Fleet::with_seed(201, 0)
            .authority
            .incident()
            .authority_public_key;
        assert_eq!(
            Proof::verify_exported(&proof.export(), &other_key, &[scheme]),
            Err(DecodeError::InvalidSignature("certificate").into())
        );
    }
}

#[test]
fn any_corruption_invalidates_a_proof() {
    let fleet = Fleet::new(4);
    for scheme in SCHEMES {
        for corrupt in iter_corruptions(&build_proof(&fleet, scheme).encode()) {
            assert!(
                verify_encoded(&fleet, scheme, &corrupt).is_err(),
                "{corrupt:?}"
            );
        }
    }
}

#[test]
fn member_without_a_certificate_is_named() {
    let fleet = Fleet::new(4);
    let missing = fleet.units[3].certificate.key;
    let bytes = build_proof(&fleet, Scheme::Aggregate).encode();
    let result = Proof::decode(&bytes, Scheme::Aggregate, |key| {
        fleet.resolve(key).filter(|_| key != missing)
    });
    assert_eq!(result.err(), Some(ProofError::UnknownKey(missing)));
}

#[test]
fn honest_updates_yield_no_proof() {
    let fleet = Fleet::new(1);
    let (unit, key) = (&fleet.units[0], fleet.units[0].certificate.key);
    let chain = build_chain(unit, &[5, 6, 8], 0);
    let older = sign_and_verify(unit, Scheme::Aggregate, &chain[..2]);
    let newer = sign_and_verify(unit, Scheme::Aggregate, &chain[1..]);
    assert_eq!(Proof::new(key, &older, &newer), None);

    let genuine = [(&chain[1], older.seal()), (&chain[2], newer.seal())];
    let result = verify_encoded(
        &fleet,
        Scheme::Aggregate,
        &encode_excerpts(key, genuine, &[]),
    );
    assert_eq!(result, Err(ProofError::NoConflict));
    let invented = build_update(unit, 6, 1, None);
    let forged = [(&chain[1], older.seal()), (&invented, older.seal())];
    let result = verify_encoded(
        &fleet,
        Scheme::Aggregate,
        &encode_excerpts(key, forged, &[]),
    );
    assert_eq!(result, Err(ProofError::InvalidSeal));
    let repeated_member = encode_excerpts(key, forged, &[(key, [1; 16])]);
    let result = verify_encoded(&fleet, Scheme::Aggregate, &repeated_member);
    assert_eq!(result, Err(BundleError::MemberOrder.into()));
}

#[test]
fn largest_proof_fits_the_limits() {
    let fleet = Fleet::new(MAX_BUNDLE_MEMBERS as u8);
    let sign_all = |slots: &[u64]| {
        let units = fleet.units.iter();
        let parts: Vec<_> = units
            .map(|unit| sign_bundle(unit, Scheme::Aggregate, &build_chain(unit, slots, i32::MIN)))
            .collect();
        let parts: Result<Vec<_>, _> = build_job(&parts).run().into_iter().collect();
        VerifiedBundle::merge(&parts.unwrap()).unwrap()
    };
    let slots = Vec::from_iter(u64::MAX - 31..=u64::MAX - 1);
    let (older, newer) = (sign_all(&slots[..16]), sign_all(&slots[15..]));
    let proof = Proof::new(fleet.units[9].certificate.key, &older, &newer).unwrap();
    assert_eq!(
        verify_encoded(&fleet, Scheme::Aggregate, &proof.encode()).as_ref(),
        Ok(&proof)
    );
    let authority_key = fleet.authority.incident().authority_public_key;
    assert_eq!(
        Proof::verify_exported(&proof.export(), &authority_key, &[Scheme::Aggregate]),
        Ok(proof)
    );
}

/// Unit 1's conflict is in slot 11, which only a later signature authenticates on one side.
fn build_proof(fleet: &Fleet, scheme: Scheme) -> Proof {
    let rogue = &fleet.units[1];
    let first = sign_and_verify(rogue, scheme, &build_chain(rogue, &[10, 11], 0));
    let mut second = sign_and_verify(rogue, scheme, &build_chain(rogue, &[11, 12, 13], 1));
    if scheme == Scheme::Aggregate {
        for unit in [0, 2, 3].map(|index| &fleet.units[index]) {
            let part = sign_and_verify(unit, scheme, &build_chain(unit, &[12, 13], 0));
            second = VerifiedBundle::merge(&[second, part]).unwrap();
        }
    }
    assert_eq!(
        Proof::new(fleet.units[0].certificate.key, &first, &second),
        None
    );
    Proof::new(rogue.certificate.key, &first, &second).unwrap()
}

fn verify_encoded(fleet: &Fleet, scheme: Scheme, bytes: &[u8]) -> Result<Proof, ProofError> {
    Proof::decode(bytes, scheme, |key| fleet.resolve(key))?.verify(&[3; 32])
}

/// Writes the wire format directly, as a forger would.
fn encode_excerpts(
    key: KeyId,
    sides: [(&HashedUpdate, &Seal); 2],
    other_members: &[(KeyId, UpdateHash)],
) -> Vec<u8> {
    let excerpts = sides.map(|(update, seal)| {
        let reports: Vec<(u64, Report)> = vec![(update.slot(), update.update().report)];
        (
            update.update().previous,
            reports,
            other_members,
            seal.as_bytes(),
        )
    });
    postcard::to_stdvec(&(1_u8, key, excerpts)).unwrap()
}

/// A receiver that jumps to and fro makes an honest unit sign both stories, so no rule may mark them.
#[test]
fn an_honest_signer_can_sign_two_stories_on_alternate_slots() {
    let unit = &Fleet::new(1).units[0];
    let mut signer = Signer::new(unit.clone(), &[], Scheme::Aggregate);
    signer.request_reservation(10).unwrap();
    signer.confirm_reservation(true);
    let updates = [(10, 0), (11, 9000), (12, 0), (13, 9000)].map(|(slot, latitude)| {
        HashedUpdate::open_run(&unit.certificate, slot, build_report(latitude), None)
    });
    for update in updates {
        assert!(signer.sign(&[update]).is_ok());
        assert!(!updates.iter().any(|other| is_conflict(other, &update)));
    }
}
