//! The encoding of the messages, and the reassembly of fragments.

use std::collections::BTreeSet;

use firemesh_sync::{
    Assembler, Collection, Fragment, Listing, PartialRecord, RecordFilter, Request, State, Status,
    Summary, SyncMessage, encode_fragments,
};
use firemesh_types::{KeyId, Slot, UnitId};
use proptest::collection::{btree_map, btree_set, vec};
use proptest::prelude::*;

const MAX_BYTES: usize = 1100;

fn generate_unit() -> impl Strategy<Value = UnitId> {
    (0..8192u16).prop_map(UnitId)
}

fn generate_message() -> impl Strategy<Value = SyncMessage<'static>> {
    let state =
        (0..1000u32, 1..20_000u32, any::<u16>()).prop_map(|(version, count, checksum)| State {
            version,
            count,
            checksum,
        });
    let states = prop::array::uniform7(prop_oneof![Just(State::default()), state]);
    let summary = (any::<(u8, u16)>(), states, 0..1u64 << 40).prop_map(
        |((salt, head_count), states, silent_lag)| Summary {
            salt,
            states,
            head_count,
            silent_lag,
        },
    );
    let key = (generate_unit(), any::<u16>()).prop_map(|(unit, epoch)| KeyId { unit, epoch });
    let status = (
        any::<(u32, u16)>(),
        vec(key, 0..=4),
        prop::option::of(summary),
    )
        .prop_map(
            |((hop_key_epoch, key_epoch), unknown_keys, summary)| Status {
                hop_key_epoch,
                key_epoch,
                unknown_keys,
                summary,
            },
        );
    let listing = prop_oneof![
        (vec(any::<u64>(), 0..400), any::<u8>())
            .prop_map(|(ids, salt)| Listing::Filter(RecordFilter::new(&ids, salt, 200))),
        btree_set(generate_unit(), 0..20)
            .prop_map(|units| Listing::MissingUnits(Vec::from_iter(units))),
        btree_map(generate_unit(), prop_oneof![Just(0), 1..1u64 << 33], 0..20)
            .prop_map(|heads| Listing::Heads(Vec::from_iter(heads))),
    ];
    let partial = (any::<u32>(), vec(any::<bool>(), 1..255)).prop_map(|(checksum, held_flags)| {
        PartialRecord {
            checksum,
            held_flags,
        }
    });
    let request = (
        generate_unit(),
        any::<(Option<u16>, u32)>(),
        0..Collection::COUNT,
        listing,
        prop::option::of(partial),
    )
        .prop_map(
            |(holder, (time, hop_key_epoch), index, listing, partial_record)| Request {
                holder,
                time,
                hop_key_epoch,
                collection: Collection::ALL[index],
                listing,
                partial_record,
            },
        );
    prop_oneof![
        status.prop_map(SyncMessage::Status),
        request.prop_map(SyncMessage::Request)
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: prop::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn message_round_trips(message in generate_message()) {
        let bytes = message.encode();
        prop_assert_eq!(SyncMessage::decode(&bytes), Some(message));
    }

    #[test]
    fn whatever_decodes_round_trips(kind in 0..6u8, body in vec(any::<u8>(), 0..200)) {
        let bytes = [vec![kind], body].concat();
        if let Some(message) = SyncMessage::decode(&bytes) {
            let encoded = message.encode();
            prop_assert_eq!(SyncMessage::decode(&encoded), Some(message));
        }
    }

    #[test]
    fn record_filter_misses_no_held_id_and_finds_a_new_id_under_some_salt(
        ids in vec(any::<u64>(), 0..700),
        new_id: u64,
    ) {
        let filters = Vec::from_iter((0..12).map(|salt| RecordFilter::new(&ids, salt, 400)));
        prop_assert!(filters.iter().all(|filter| ids.iter().all(|id| !filter.is_missing(*id))));
        prop_assert!(filters.iter().any(|filter| filter.is_missing(new_id)));
    }
}

#[test]
fn one_request_names_a_roster_of_units_that_were_never_heard() {
    let mut heads = Vec::from_iter((0..2000).map(|index| (UnitId(index), 0)));
    heads[0].1 = 3_600_000_000;
    assert_eq!(
        Listing::from_heads(heads.clone(), &mut UnitId(700), MAX_BYTES),
        Listing::Heads(heads)
    );
}

fn encode_head_request(heads: Vec<(UnitId, Slot)>) -> Vec<u8> {
    let request = Request {
        holder: UnitId(0),
        time: None,
        hop_key_epoch: 0,
        collection: Collection::Heads,
        listing: Listing::Heads(heads),
        partial_record: None,
    };
    SyncMessage::Request(request).encode()
}

#[test]
fn consecutive_requests_name_every_silent_head() {
    let get_slot = |index: u16| 3_600_000_000 + Slot::from(index) * 7919 % 20_000;
    let heads = Vec::from_iter((0..600).map(|index| (UnitId(index), get_slot(index))));
    let (mut named, mut first_unit) = (BTreeSet::new(), UnitId(450));
    for _ in 0..3 {
        let Listing::Heads(selected) =
            Listing::from_heads(heads.clone(), &mut first_unit, MAX_BYTES)
        else {
            panic!("not a listing of heads");
        };
        assert!(selected.is_sorted() && selected.len() < heads.len());
        let length = encode_head_request(selected.clone()).len();
        assert!(length <= MAX_BYTES + encode_head_request(Vec::new()).len());
        named.extend(selected);
    }
    assert_eq!(Vec::from_iter(named), heads);
}

#[test]
fn senders_complete_each_other_and_a_false_fragment_only_costs_a_repeat() {
    let record = Vec::from_iter(0..=255);
    let items = encode_fragments(false, &record, 100);
    let mut false_item = items[0].clone();
    *false_item.last_mut().unwrap() ^= 1;
    let add_item = |assembler: &mut Assembler, sender, item: &[u8]| {
        assembler.add_fragment(0, UnitId(sender), Fragment::decode(item).unwrap())
    };
    let list_flags = |assembler: &Assembler| {
        assembler
            .find_partial_record(0, UnitId(2))
            .unwrap()
            .held_flags
    };
    for (first_item, is_honest) in [(&items[0], true), (&false_item, false)] {
        let mut assembler = Assembler::default();
        assert!(add_item(&mut assembler, 1, first_item).is_none());
        assert!(add_item(&mut assembler, 2, &items[1]).is_none());
        assert_eq!(list_flags(&assembler), [true, true, false]);
        let mut assembled = add_item(&mut assembler, 2, &items[2]);
        if !is_honest {
            assert!(assembled.is_none());
            assert_eq!(list_flags(&assembler), [false, true, true]);
            assembled = add_item(&mut assembler, 2, &items[0]);
        }
        assert_eq!(assembled, Some((record.clone(), !is_honest)));
    }
}

#[test]
fn another_holder_completes_a_record_after_a_gap_with_only_the_missing_fragments() {
    let record = Vec::from_iter((0..11_000).map(|index| (index % 251) as u8));
    let items = encode_fragments(false, &record, MAX_BYTES);
    let fragments = Vec::from_iter(items.iter().map(|item| Fragment::decode(item).unwrap()));
    let mut assembler = Assembler::default();
    for fragment in &fragments[4..] {
        assert!(assembler.add_fragment(0, UnitId(0), *fragment).is_none());
    }
    assert!((assembler.add_fragment(60_000, UnitId(1), fragments[3])).is_none());
    let partial = assembler.find_partial_record(60_000, UnitId(1)).unwrap();
    let missing = fragments.iter().filter(|each| !partial.contains(**each));
    let results = missing.map(|fragment| assembler.add_fragment(60_000, UnitId(1), *fragment));
    assert_eq!(Vec::from_iter(results), [None, None, Some((record, false))]);
}
