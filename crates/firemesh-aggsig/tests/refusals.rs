//! Each test builds a bad input from throwaway keys, shows with the reference implementation that
//! the bare pairing equation accepts it, and shows which check refuses it.

mod common;

use bls12_381::{G1Affine, G1Projective, G2Affine, G2Projective, Scalar};
use common::*;
use firemesh_aggsig::{Claim, Error, PublicKey, Signature, add_signatures, verify_claims};

#[test]
fn repeated_signer_is_refused_in_one_claim_and_across_claims() {
    let signer = ReferenceKey::new(1);
    let [lower, signed, higher] = [999, 1000, 1001].map(to_message);
    let overheard = signer.sign(SLOT, &signed);

    let doubled = encode_signature(overheard.double());
    let claims = [create_claim(
        &doubled,
        &[(&signer.public, &lower), (&signer.public, &higher)],
    )];
    assert!(satisfies_naive_equation(&claims));
    assert_eq!(compute_verdicts(&claims), [false]);

    let signature = encode_signature(overheard);
    let claims =
        [&lower, &higher].map(|message| create_claim(&signature, &[(&signer.public, message)]));
    assert!(satisfies_naive_equation(&claims));
    assert_eq!(compute_verdicts(&claims), [false, false]);
}

#[test]
fn keys_that_share_y_are_refused() {
    let first = ReferenceKey::new(1);
    let second = ReferenceKey::from_scalars(Scalar::from(5), first.y);
    let [first_message, second_message] = [10, 20].map(to_message);
    let signature =
        encode_signature(first.sign(SLOT, &first_message) + second.sign(SLOT, &second_message));
    // Anyone can exchange the two messages.
    let claims = [create_claim(
        &signature,
        &[
            (&first.public, &second_message),
            (&second.public, &first_message),
        ],
    )];
    assert!(satisfies_naive_equation(&claims));
    assert_eq!(compute_verdicts(&claims), [false]);
}

#[test]
fn keys_that_share_x_or_exchange_components_are_refused() {
    let first = ReferenceKey::new(1);
    let other_scalar = Scalar::from(5);
    let message = to_message(10);
    for (x, y) in [
        (first.x, other_scalar),
        (first.y, other_scalar),
        (other_scalar, first.x),
    ] {
        let second = ReferenceKey::from_scalars(x, y);
        let signature = encode_signature(first.sign(SLOT, &message) + second.sign(SLOT, &message));
        let claims = [create_claim(
            &signature,
            &[(&first.public, &message), (&second.public, &message)],
        )];
        assert!(satisfies_naive_equation(&claims));
        assert_eq!(compute_verdicts(&claims), [false]);
    }
}

#[test]
fn cancelling_errors_are_refused_at_every_pair_of_indexes() {
    let keys = [1, 2, 3, 4].map(ReferenceKey::new);
    let message = to_message(10);
    for (first, second) in [(0, 1), (0, 2), (0, 3), (1, 2), (1, 3), (2, 3)] {
        let mut points = keys.each_ref().map(|key| key.sign(SLOT, &message));
        points[first] += G1Projective::generator();
        points[second] -= G1Projective::generator();
        let signatures = points.map(encode_signature);
        let claims = [0, 1, 2, 3]
            .map(|index| create_claim(&signatures[index], &[(&keys[index].public, &message)]));
        assert!(satisfies_naive_equation(&claims));
        assert_eq!(
            compute_verdicts(&claims),
            [0, 1, 2, 3].map(|index| index != first && index != second)
        );
    }
}

#[test]
fn key_that_cancels_another_has_no_possession_proof() {
    let honest = ReferenceKey::new(1);
    let known = ReferenceKey::new(2);
    let ([honest_x, honest_y], [known_x, known_y]) =
        (decode_key(&honest.public), decode_key(&known.public));
    let message = to_message(10);
    let crafted_x = known_x - honest_x - honest_y * to_scalar(&message);
    let crafted = PublicKey::from_bytes(&encode_key(crafted_x, known_y)).unwrap();
    let signature = encode_signature(known.sign(SLOT, &message));
    let claims = [create_claim(
        &signature,
        &[(&honest.public, &message), (&crafted, &message)],
    )];
    assert!(satisfies_naive_equation(&claims));
    // Verification cannot detect such a key, so certification must.
    assert_eq!(compute_verdicts(&claims), [true]);

    // The owner of the crafted key can give the correct response for y, but not for x.
    let nonces = [Scalar::from(11), Scalar::from(12)];
    let challenge = compute_challenge(
        &crafted.to_bytes(),
        nonces.map(|nonce| G2Affine::generator() * nonce),
        b"unit 2",
    );
    let partial_proof = encode_proof([
        challenge,
        nonces[0] + challenge * known.x,
        nonces[1] + challenge * known.y,
    ]);
    for proof in [
        partial_proof,
        known.prove_possession(b"unit 2"),
        honest.prove_possession(b"unit 2"),
    ] {
        assert_eq!(
            crafted.verify_possession(b"unit 2", &proof),
            Err(Error::InvalidPossessionProof)
        );
    }
}

#[test]
fn possession_proof_is_bound_to_its_context_and_covers_both_scalars() {
    let key = ReferenceKey::new(1);
    let proof = key.prove_possession(b"unit 1");
    assert_eq!(key.public.verify_possession(b"unit 1", &proof), Ok(()));
    assert_eq!(
        key.public.verify_possession(b"unit 2", &proof),
        Err(Error::InvalidPossessionProof)
    );

    let other = ReferenceKey::new(2);
    for (x, y) in [(other.x, key.y), (key.x, other.y)] {
        let half_known = ReferenceKey {
            x,
            y,
            public: key.public.clone(),
        };
        let proof = half_known.prove_possession(b"unit 1");
        assert_eq!(
            key.public.verify_possession(b"unit 1", &proof),
            Err(Error::InvalidPossessionProof)
        );
    }
}

#[test]
fn possession_proof_with_an_unreduced_scalar_is_refused() {
    let key = ReferenceKey::new(1);
    for scalar_index in 0..3 {
        let mut proof = key.prove_possession(b"");
        // Adds the group order, as (order - 1) with an initial carry.
        let mut carry = 1;
        for (byte, addend) in proof[32 * scalar_index..]
            .iter_mut()
            .zip((-Scalar::one()).to_bytes())
        {
            carry += u16::from(*byte) + u16::from(addend);
            *byte = carry as u8;
            carry >>= 8;
        }
        assert_eq!(
            key.public.verify_possession(b"", &proof),
            Err(Error::InvalidPossessionProof)
        );
    }
}

#[test]
fn identity_signature_and_empty_claim_are_refused() {
    let identity = encode_signature(G1Projective::identity());
    let message = to_message(10);
    let y = Scalar::from(3);
    let key = ReferenceKey::from_scalars(-y * to_scalar(&message), y);
    let claims = [
        create_claim(&identity, &[(&key.public, &message)]),
        create_claim(&identity, &[]),
    ];
    assert!(satisfies_naive_equation(&claims[..1]) && satisfies_naive_equation(&claims[1..]));
    assert_eq!(compute_verdicts(&claims), [false, false]);

    let point = G1Projective::generator();
    let signature = encode_signature(point);
    assert_eq!(
        compute_verdicts(&[
            create_claim(&signature, &[(&key.public, &message)]),
            create_claim(&signature, &[])
        ]),
        [false, false]
    );
    assert_eq!(add_signatures(&[]), Err(Error::NoSignatures));
    assert_eq!(
        add_signatures(&[signature, identity]),
        Err(Error::IdentityPoint)
    );
    assert_eq!(
        add_signatures(&[signature, encode_signature(-point)]),
        Err(Error::IdentityPoint)
    );
}

/// A weight that is a multiple of 3 would hide a point of order 3 from a check of the sum.
#[test]
fn signature_outside_the_subgroup_is_refused_for_every_weight() {
    // The point with x = 0 has order 3.
    let mut encoding = [0; 48];
    encoding[0] = 0x80;
    let torsion = G1Projective::from(G1Affine::from_compressed_unchecked(&encoding).unwrap());
    assert_eq!(torsion * Scalar::from(3), G1Projective::identity());

    let keys = [1, 2].map(ReferenceKey::new);
    let message = to_message(10);
    let signatures = [
        keys[0].sign(SLOT, &message),
        keys[1].sign(SLOT, &message) + torsion,
    ]
    .map(encode_signature);
    let claims =
        [0, 1].map(|index| create_claim(&signatures[index], &[(&keys[index].public, &message)]));
    assert!(satisfies_naive_equation(&claims));
    for seed_byte in 0..24 {
        assert_eq!(
            verify_claims(&INCIDENT_ID, &claims, &[seed_byte; 32]),
            [true, false]
        );
    }
    assert_eq!(add_signatures(&signatures), Err(Error::OutsideSubgroup));
}

#[test]
fn key_with_an_identity_or_equal_components_is_refused() {
    let [point, identity] = [G2Projective::generator(), G2Projective::identity()];
    for (x, y, expected) in [
        (point, identity, Error::IdentityPoint),
        (identity, point, Error::IdentityPoint),
        (point, point, Error::EqualComponents),
    ] {
        assert_eq!(PublicKey::from_bytes(&encode_key(x, y)), Err(expected));
        assert_eq!(
            PublicKey::from_certified_bytes(&encode_key(x, y)),
            Err(expected)
        );
    }
}

#[test]
fn key_outside_the_subgroup_is_refused_before_certification() {
    let outside: G2Projective = (1..=u8::MAX)
        .find_map(|x| {
            let mut encoding = [0; 96];
            (encoding[0], encoding[95]) = (0x80, x);
            G2Affine::from_compressed_unchecked(&encoding).into_option()
        })
        .unwrap()
        .into();
    let inside = G2Projective::generator();
    for bytes in [encode_key(outside, inside), encode_key(inside, outside)] {
        assert_eq!(PublicKey::from_bytes(&bytes), Err(Error::OutsideSubgroup));
        let key = PublicKey::from_certified_bytes(&bytes).unwrap();
        assert_eq!(
            key.verify_possession(b"", &[0; 96]),
            Err(Error::OutsideSubgroup)
        );
    }
}

/// A second encoding of one point would defeat the duplicate checks, which compare bytes.
#[test]
fn second_encoding_of_a_key_is_refused() {
    let key = ReferenceKey::new(1).public;
    let mut compressed = key.to_bytes();
    compressed[192..288].copy_from_slice(&G2Affine::from(decode_key(&key)[1]).to_compressed());
    let mut flagged = key.to_bytes();
    flagged[0] |= 0x20;
    let mut off_curve = key.to_bytes();
    off_curve[383] ^= 1;
    for bytes in [compressed, flagged, off_curve] {
        assert_eq!(
            PublicKey::from_certified_bytes(&bytes),
            Err(Error::InvalidEncoding)
        );
    }
}

/// A limit of the scheme: the caller must identify an aggregate by its whole content.
#[test]
fn colluders_can_fit_one_signature_to_two_sets_of_their_own_messages() {
    let first = ReferenceKey::new(1);
    let second = ReferenceKey::from_scalars(Scalar::from(5), -first.y);
    let messages = [10, 20].map(to_message);
    let signature =
        encode_signature(first.sign(SLOT, &messages[0]) + second.sign(SLOT, &messages[0]));
    let claims = messages.each_ref().map(|message| {
        create_claim(
            &signature,
            &[(&first.public, message), (&second.public, message)],
        )
    });
    assert_eq!(compute_verdicts(&claims), [true, true]);
}

/// A limit of the scheme: the caller must sign once per slot.
#[test]
fn two_signatures_in_one_slot_allow_forgery_in_that_slot_only() {
    let key = ReferenceKey::new(1);
    let [first, second, forged_message] = [10, 11, 12].map(to_message);
    let forged: Signature =
        encode_signature(key.sign(SLOT, &second).double() - key.sign(SLOT, &first));
    let claim = create_claim(&forged, &[(&key.public, &forged_message)]);
    assert_eq!(
        compute_verdicts(&[
            claim.clone(),
            Claim {
                slot: SLOT + 1,
                ..claim
            }
        ]),
        [true, false]
    );
}
