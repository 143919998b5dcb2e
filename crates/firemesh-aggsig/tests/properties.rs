//! Seeded property tests of the public API.

mod common;

use std::collections::BTreeMap;
use std::sync::LazyLock;

use common::*;
use firemesh_aggsig::{
    Claim, Message, PublicKey, SecretKey, Signature, add_signatures, verify_claims,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const KEY_COUNT: usize = 90;

static KEYS: LazyLock<Vec<(SecretKey, PublicKey)>> = LazyLock::new(|| {
    let secrets = (0..KEY_COUNT as u8).map(create_secret_key);
    secrets
        .map(|secret| (secret.clone(), secret.derive_public_key()))
        .collect()
});

#[derive(Clone, Debug)]
enum Corruption {
    MessageBit(usize),
    SignatureBit(usize),
    WrongSlot,
    MissingMember,
}

/// A claim that owns its data. Each member is an index into `KEYS`.
#[derive(Debug)]
struct Sample {
    slot: u64,
    signature: Signature,
    members: BTreeMap<usize, Message>,
    is_valid: bool,
}

impl Sample {
    fn new(
        mut slot: u64,
        mut members: BTreeMap<usize, Message>,
        corruption: Option<Corruption>,
    ) -> Self {
        let period = create_period(slot);
        let signatures: Vec<_> = members
            .iter()
            .map(|(&index, message)| KEYS[index].0.sign(&period, message))
            .collect();
        let mut signature = add_signatures(&signatures).unwrap();
        match corruption {
            Some(Corruption::MessageBit(bit)) => {
                members.first_entry().unwrap().get_mut()[bit / 8] ^= 1 << (bit % 8)
            }
            Some(Corruption::SignatureBit(bit)) => signature.0[bit / 8] ^= 1 << (bit % 8),
            Some(Corruption::WrongSlot) => slot ^= 1,
            Some(Corruption::MissingMember) => drop(members.pop_last()),
            None => {}
        }
        Self {
            slot,
            signature,
            members,
            is_valid: corruption.is_none(),
        }
    }

    fn as_claim(&self) -> Claim<'_> {
        let members = self
            .members
            .iter()
            .map(|(&index, message)| (&KEYS[index].1, message));
        Claim {
            slot: self.slot,
            signature: &self.signature,
            members: members.collect(),
        }
    }
}

fn generate_sample(
    max_member_count: usize,
    corruption_probability: f64,
) -> impl Strategy<Value = Sample> {
    let message = prop_oneof![8 => any::<Message>(), 1 => Just([0; 16]), 1 => Just([0xff; 16])];
    let corruption = prop_oneof![
        (0..128usize).prop_map(Corruption::MessageBit),
        (0..384usize).prop_map(Corruption::SignatureBit),
        Just(Corruption::WrongSlot),
        Just(Corruption::MissingMember),
    ];
    let members = prop::collection::btree_map(0..KEY_COUNT, message, 1..=max_member_count);
    (
        0..4u64,
        members,
        prop::option::weighted(corruption_probability, corruption),
    )
        .prop_map(|(slot, members, corruption)| Sample::new(slot, members, corruption))
}

fn assert_verdicts(samples: &[Sample], weight_seed: &[u8; 32]) {
    let claims: Vec<_> = samples.iter().map(Sample::as_claim).collect();
    let expected: Vec<_> = samples.iter().map(|sample| sample.is_valid).collect();
    assert_eq!(verify_claims(&INCIDENT_ID, &claims, weight_seed), expected);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn many_small_claims_get_their_own_verdicts(
        samples in (0.01..0.99).prop_flat_map(|probability| prop::collection::vec(generate_sample(3, probability), 0..45)),
        weight_seed: [u8; 32],
    ) {
        assert_verdicts(&samples, &weight_seed);
    }

    #[test]
    fn large_claims_get_their_own_verdicts(samples in prop::collection::vec(generate_sample(80, 0.3), 1..4), weight_seed: [u8; 32]) {
        assert_verdicts(&samples, &weight_seed);
    }

    #[test]
    fn signatures_equal_those_of_the_reference(seed_byte: u8, slot: u64, message: Message) {
        let expected = encode_signature(ReferenceKey::new(seed_byte).sign(slot, &message));
        prop_assert_eq!(create_secret_key(seed_byte).sign(&create_period(slot), &message), expected);
    }

    #[test]
    fn any_flipped_bit_invalidates_a_possession_proof(bit in 0..768usize, context: Vec<u8>) {
        let (secret, public) = &KEYS[0];
        let mut proof = secret.prove_possession(&context);
        prop_assert!(public.verify_possession(&context, &proof).is_ok());
        proof[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(public.verify_possession(&context, &proof).is_err());
    }

    #[test]
    fn any_flipped_bit_invalidates_a_key(bit in 0..3072usize) {
        let mut bytes = KEYS[0].1.to_bytes();
        bytes[bit / 8] ^= 1 << (bit % 8);
        prop_assert!(PublicKey::from_certified_bytes(&bytes).is_err());
    }
}

/// blst changes algorithm at 16 pairings and at 32 points.
#[test]
fn claims_of_many_slots_and_identical_claims_verify() {
    let create_sample = |slot| Sample::new(slot, [(0, to_message(1))].into(), None);
    assert_verdicts(
        &(0..40).rev().map(create_sample).collect::<Vec<_>>(),
        &[1; 32],
    );
    assert_verdicts(&[SLOT; 40].map(create_sample), &[1; 32]);
}

#[test]
fn claim_of_another_incident_is_invalid() {
    let sample = Sample::new(SLOT, [(0, to_message(1))].into(), None);
    assert_eq!(
        verify_claims(&[0; 16], &[sample.as_claim()], &[1; 32]),
        [false]
    );
}

#[test]
fn debug_output_omits_the_secret() {
    assert_eq!(format!("{:?}", KEYS[0].0), "SecretKey(redacted)");
}
