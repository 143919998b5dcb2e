//! Withdrawn identities pool their secrets, and ignore the subtree that an entry names.

use firemesh_types::UnitKind;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::*;
use crate::{Authority, Identity, Record};

#[derive(Clone, Debug)]
enum Operation {
    Enroll,
    Rotate(Index),
    Revoke(Index),
}

/// Tries every secret of `identity` on every entry of `records`.
fn can_unwrap_any_entry(identity: &Identity, records: &[Record]) -> bool {
    records.iter().any(|record| {
        let Record::HopKey(HopKeyChunk {
            signed: SignedChunk::Subtrees(signed),
            ..
        }) = record
        else {
            return false;
        };
        let (header, secret) = (&signed.body.header, &identity.secrets.x25519);
        let unit_pad = header.derive_unit_pad(secret, header.ephemeral_key, &identity.certificate);
        let mut pads = (identity.subtree_keys.iter())
            .map(|key| header.derive_subtree_pad(key))
            .chain([unit_pad]);
        pads.any(|pad| {
            signed.body.entries.iter().any(|(_, wrapped_seed)| {
                let hop_key = HopKeySeed(apply_pad(*wrapped_seed, pad)).derive_hop_key();
                compute_commitment(&hop_key) == header.commitment
            })
        })
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 12, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn no_secret_of_a_withdrawn_identity_unwraps_a_later_hop_key(
        initial_count in 1..20usize,
        operations in prop::collection::vec(
            prop_oneof![
                Just(Operation::Enroll),
                any::<Index>().prop_map(Operation::Rotate),
                any::<Index>().prop_map(Operation::Revoke),
            ],
            8..24,
        ),
    ) {
        let mut authority = Authority::new(&[0; 32], 500);
        // Each identity ever issued, and whether it is neither revoked nor replaced.
        let mut identities: Vec<(Identity, bool)> = Vec::new();
        let enrolments = std::iter::repeat_n(Operation::Enroll, initial_count);
        for (step, operation) in (1..).zip(enrolments.chain(operations)) {
            // Every command of an operator starts from the file.
            authority = Authority::decode(&authority.encode()).unwrap();
            let (seed, unit_count) = ([step; 32], authority.iter_certificates().count());
            let mut withdraw_unit = |index: Index| {
                let unit = UnitId(index.index(unit_count) as u16);
                for (identity, is_current) in &mut identities {
                    *is_current &= identity.certificate.key.unit != unit;
                }
                unit
            };
            match operation {
                Operation::Enroll => {
                    let identity = authority.enroll(&step.to_string(), UnitKind::Crew, &seed);
                    identities.push((identity.unwrap(), true));
                }
                Operation::Rotate(index) => {
                    let identity = authority.rotate(withdraw_unit(index), 0, &seed);
                    identities.push((identity.unwrap(), true));
                }
                Operation::Revoke(index) => {
                    let records = authority.revoke(&[withdraw_unit(index)], 0, &seed).unwrap();
                    for (identity, is_current) in &identities {
                        let can_unwrap = can_unwrap_any_entry(identity, &records);
                        prop_assert_eq!(can_unwrap, *is_current, "{:?}", identity);
                    }
                }
            }
        }
    }
}
