//! Every frame and item survives a round trip, is bound to its key, and parses without a panic.

use std::sync::LazyLock;

use firemesh_dissemination::wire::broadcast::{
    BEHIND_MARKER_BYTES, Broadcast, Digest, OVERHEAD_BYTES, ReceiverTags,
};
use firemesh_dissemination::wire::item::{Item, NoticeKind, encode_fragments, encode_notice};
use firemesh_dissemination::wire::parity::{Parity, SYMBOL_BYTES};
use firemesh_dissemination::wire::poll::Poll;
use firemesh_dissemination::wire::proposal::{MAJORITY_RANK, MAX_FORWARDER_COUNT, Proposal};
use firemesh_dissemination::wire::request::{Envelope, Request};
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_link::acknowledgement::{decode_acknowledgement, encode_acknowledgement};
use firemesh_link::frame::{HEADER_BYTES, Header, SIGNATURE_BYTES, SLOT_BITS, Stamp};
use firemesh_link::receipts::{RECEIPT_BYTES, Receipt};
use firemesh_log::{Authority, Bundle, HashedUpdate, Identity, Run, Scheme};
use firemesh_proto::wire::fingerprints::{FingerprintGroup, Fingerprints, RunSpan};
use firemesh_proto::wire::inventory::{BundleList, Inventory};
use firemesh_replica::coverage::Coverage;
use firemesh_replica::item::encode_bundle_item;
use firemesh_sync::Summary;
use firemesh_sync::records::compute_record_id;
use firemesh_types::{KeyId, MAX_UNIT_COUNT, Report, Slot, UnitId, UnitKind, UnixMs};
use proptest::collection::{btree_map, btree_set, vec};
use proptest::option;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::get_property_config;

const SLOT: Slot = 3_600_000_000;
const NOW_MS: UnixMs = SLOT as UnixMs * 500;
const KEYS: [[u8; 16]; 3] = [[1; 16], [2; 16], [3; 16]];
const OTHER_KEY: [u8; 16] = [4; 16];
const STAMP: Stamp = Stamp {
    time: NOW_MS as u16,
    sequence: 77,
    token: [9; 6],
};

static IDENTITIES: LazyLock<[Identity; 2]> = LazyLock::new(|| {
    let mut authority = Authority::new(&[0; 32], 500);
    [1, 2].map(|number| {
        (authority.enroll(&format!("Unit {number}"), UnitKind::Crew, &[number; 32])).unwrap()
    })
});

fn generate_unit() -> impl Strategy<Value = UnitId> {
    (0..MAX_UNIT_COUNT as u16).prop_map(UnitId)
}

fn generate_recent_slot() -> impl Strategy<Value = Slot> {
    SLOT - 20..=SLOT + 1
}

fn generate_bytes(max_length: usize) -> impl Strategy<Value = Vec<u8>> {
    vec(any::<u8>(), 1..=max_length)
}

prop_compose! {
    fn generate_poll()(
        slot in generate_recent_slot(),
        step_count in option::of(0..512i64),
        received in btree_set(generate_unit(), 0..100),
    ) -> Poll {
        Poll { slot, round_trip_ms: step_count.map(|count| 4 * count), received: Vec::from_iter(received) }
    }
}

prop_compose! {
    fn generate_digest()(
        items in vec(any::<(u32, bool)>(), 0..20),
        queued_count in 0..=64u8,
        (head_count, silent_lag) in (0..=8192u16, 0..1u64 << 40),
        range_codes: [u8; 3],
    ) -> Digest {
        let sync = Summary { head_count, silent_lag, ..Summary::default() };
        Digest { items, queued_count, range_codes, sync }
    }
}

prop_compose! {
    fn generate_parity()(
        slot in generate_recent_slot(),
        is_live: bool,
        window in vec((any::<u32>(), 1..1200usize), 1..10),
        symbols in vec(any::<[u8; SYMBOL_BYTES]>(), 1..5),
    ) -> Parity {
        Parity { slot, is_live, window, seed: STAMP.sequence, symbols: symbols.concat() }
    }
}

prop_compose! {
    fn generate_proposal()(
        forwarders in proptest::collection::btree_set(generate_unit(), 1..=MAX_FORWARDER_COUNT),
        rank in 0..=MAJORITY_RANK,
        vote: Option<u8>,
    ) -> Proposal {
        Proposal { forwarders: forwarders.into_iter().collect(), rank, vote }
    }
}

prop_compose! {
    fn generate_broadcast()(
        duty_mask in 0..16u8,
        is_behind: bool,
        signing_interval in 1..=8u8,
        [is_busy, is_flooded, is_probe] in any::<[bool; 3]>(),
        polls in vec(generate_poll(), 0..=3),
        receipts in vec((generate_unit(), any::<u16>(), any::<u16>()), 0..=7),
        sensor_reports in 0..1u32 << 16,
        acknowledgers: Option<[u8; 4]>,
        digest in option::of(generate_digest()),
        parity in option::of(generate_parity()),
        proposal in option::of(generate_proposal()),
    ) -> Broadcast<'static> {
        Broadcast {
            time_ms: NOW_MS,
            is_behind,
            duty_mask,
            signing_interval,
            is_busy,
            is_flooded,
            uptime_ms: sensor_reports as u16,
            is_probe,
            polls,
            receipts: Vec::from_iter(receipts.into_iter().map(|(unit, sequence, mask)| Receipt::new(unit, sequence, mask))),
            sensor_reports,
            acknowledgers,
            digest,
            proposal: proposal.filter(|_| parity.is_none()),
            parity,
            ..Broadcast::default()
        }
    }
}

prop_compose! {
    fn generate_request()(
        is_flooded: bool,
        items in vec(any::<u32>(), 0..20),
        symbol_counts in vec((generate_recent_slot(), 0..200usize), 0..4),
    ) -> Request {
        Request {
            is_signed: false,
            is_flooded,
            items,
            symbol_counts,
            ..Request::default()
        }
    }
}

prop_compose! {
    fn generate_fingerprints()(
        salt: u32,
        digest: [u8; 16],
        runs in vec((generate_unit(), 0..4u16, 16..SLOT, 0..16u64, 0..4096u16), 0..30),
    ) -> Fingerprints {
        let to_fingerprint = |&(unit, epoch, last_slot, slot_difference, fingerprint)| {
            let (key, first_slot) = (KeyId { unit, epoch }, last_slot - slot_difference);
            (RunSpan { key, last_slot, first_slot }, fingerprint)
        };
        let groups = runs.chunks(7).map(|runs| FingerprintGroup {
            fingerprints: runs.iter().map(to_fingerprint).collect(),
            digest,
        });
        Fingerprints { salt, groups: groups.collect() }
    }
}

fn sign_bundle(slot: Slot) -> Bundle {
    let certificate = IDENTITIES[0].certificate.clone();
    let update = HashedUpdate::open_run(&certificate, slot, Report::default(), None);
    let seal = IDENTITIES[0].sign_update(Scheme::Aggregate, &update);
    let run = Run {
        certificate,
        updates: [update].into_iter().collect(),
        preamble: None,
    };
    Bundle::new(slot, vec![run], seal).unwrap()
}

fn decode_broadcast(frame: &[u8]) -> Option<(Broadcast<'_>, ReceiverTags<'_>)> {
    let (message, _) = frame.split_last_chunk::<SIGNATURE_BYTES>()?;
    let (stamp, body) = Stamp::decode(message.get(HEADER_BYTES..)?)?;
    let (tags, body) = ReceiverTags::decode(body)?;
    Some((Broadcast::decode(stamp, body, SLOT)?, tags))
}

fn run_every_parser(bytes: &[u8]) {
    Header::decode(bytes);
    Item::decode(bytes);
    Fingerprints::decode(bytes);
    Inventory::decode(bytes);
    Broadcast::decode_unsigned(STAMP, &[&[u8::MAX], bytes].concat(), NOW_MS, SLOT);
    if let Some((_, tags)) = decode_broadcast(bytes) {
        (0..3000).for_each(|unit| _ = tags.get_tag(UnitId(unit)));
    }
    if let Some(uplink) = Uplink::decode(bytes, SLOT) {
        uplink.find_tag(&OTHER_KEY);
        uplink.read_bundle(IDENTITIES[0].certificate.clone());
    }
    Envelope::decode(bytes, NOW_MS).and_then(|envelope| envelope.read_request(SLOT));
}

fn flip_bit(bytes: &[u8], bit: Index) -> Vec<u8> {
    let (mut bytes, bit) = (bytes.to_vec(), bit.index(bytes.len() * 8));
    bytes[bit / 8] ^= 1 << (bit % 8);
    bytes
}

proptest! {
    #![proptest_config(get_property_config(128))]

    #[test]
    fn uplink_round_trips_and_tells_each_collector_its_rank(
        slot in generate_recent_slot(),
        is_flooded: bool,
        key_count in 1..=KEYS.len(),
    ) {
        let bundle = sign_bundle(slot);
        let frame = Uplink::encode(&bundle, is_flooded, Some((NOW_MS - 40) as u16), &KEYS[..key_count]);
        let uplink = Uplink::decode(&frame, SLOT).unwrap();
        prop_assert_eq!(uplink.measure_round_trip_ms(NOW_MS), Some(40));
        prop_assert_eq!(uplink.is_flooded, is_flooded);
        prop_assert_eq!(uplink.read_bundle(IDENTITIES[0].certificate.clone()), Some(bundle));
        for (index, key) in KEYS.iter().enumerate() {
            prop_assert_eq!(uplink.find_tag(key), (index < key_count).then_some(index));
        }
    }

    #[test]
    fn altered_or_late_uplink_has_no_valid_tag(bit: Index) {
        let frame = Uplink::encode(&sign_bundle(SLOT), false, None, &KEYS[..1]);
        let find_tag = |frame, slot| Uplink::decode(frame, slot)?.find_tag(&KEYS[0]);
        let altered = flip_bit(&frame, bit);
        prop_assert_eq!(find_tag(&altered, SLOT), None);
        prop_assert_eq!(find_tag(&frame, SLOT + (1 << SLOT_BITS)), None);
    }

    #[test]
    fn acknowledgement_round_trips(code: [u8; 3], sender in generate_unit()) {
        let frame = encode_acknowledgement(sender, code);
        let (header, body) = Header::decode(&frame).unwrap();
        prop_assert_eq!(header.sender, sender);
        prop_assert_eq!(decode_acknowledgement(body), Some(code));
        prop_assert_eq!(decode_acknowledgement(&body[1..]), None);
    }


    #[test]
    fn broadcast_round_trips_within_its_estimated_length(
        broadcast in generate_broadcast(),
        items in vec(generate_bytes(300), 0..4),
        tags in btree_map((500..1500u16).prop_map(UnitId), any::<u8>(), 0..50),
    ) {
        let broadcast = Broadcast { items: items.iter().map(Vec::as_slice).collect(), ..broadcast };
        let encoded_tags = ReceiverTags::encode(&Vec::from_iter(tags.clone()));
        let frame = broadcast.encode(&IDENTITIES[0], STAMP, &encoded_tags);
        let (decoded, decoded_tags) = decode_broadcast(&frame).unwrap();
        prop_assert_eq!(&decoded, &broadcast);
        for unit in (0..2000).map(UnitId) {
            prop_assert_eq!(decoded_tags.get_tag(unit), tags.get(&unit).copied());
        }
        // The transmitter fills frames by these estimates, and a radio refuses a longer frame.
        let estimate = OVERHEAD_BYTES
            + encoded_tags.len()
            + usize::from(broadcast.is_behind) * BEHIND_MARKER_BYTES
            + broadcast.receipts.len() * RECEIPT_BYTES
            + broadcast.polls.iter().map(Poll::measure_length).sum::<usize>()
            + items.iter().map(|item| item.len() + 2).sum::<usize>()
            + broadcast.digest.as_ref().map_or(0, Digest::estimate_length)
            + broadcast.proposal.as_ref().map_or(0, |proposal| proposal.encode().len())
            + broadcast.parity.as_ref().map_or(0, |parity| {
                parity.symbols.len() + Parity::estimate_window_length(parity.window.len())
            });
        prop_assert!(frame.len() <= estimate, "{} > {estimate}", frame.len());
    }

    #[test]
    fn request_round_trips(request in generate_request(), target in generate_unit()) {
        let frame = request.encode(UnitId(1), target, NOW_MS, &KEYS[0]);
        let envelope = Envelope::decode(&frame, NOW_MS + 900).unwrap();
        prop_assert_eq!((envelope.target, envelope.time_ms), (target, NOW_MS));
        prop_assert_eq!(envelope.read_request(SLOT), Some(request));
        prop_assert!(envelope.is_authentic(&KEYS[0]) && !envelope.is_authentic(&OTHER_KEY));
    }

    #[test]
    fn signed_request_round_trips(request in generate_request(), target in generate_unit()) {
        let request = Request { is_signed: true, ..request };
        let message = request.encode(UnitId(1), target, NOW_MS, &KEYS[0]);
        let signature = IDENTITIES[0].sign_frame(&message);
        let frame = [&message[..], &signature].concat();
        let envelope = Envelope::decode(&frame, NOW_MS).unwrap();
        prop_assert_eq!(envelope.signed, Some((&message[..], &signature)));
        prop_assert!(envelope.target == target && envelope.is_authentic(&KEYS[0]));
        prop_assert_eq!(envelope.read_request(SLOT), Some(request));
    }

    #[test]
    fn unsigned_broadcast_has_the_data_and_no_claim(
        broadcast in generate_broadcast(),
        items in vec(generate_bytes(300), 0..4),
    ) {
        let broadcast = Broadcast { items: items.iter().map(Vec::as_slice).collect(), ..broadcast };
        let frame = broadcast.encode_unsigned(UnitId(1), STAMP);
        let body = &frame[HEADER_BYTES + Stamp::BYTES..];
        let decoded = Broadcast::decode_unsigned(STAMP, body, NOW_MS, SLOT).unwrap();
        prop_assert_eq!((decoded.items, decoded.parity), (broadcast.items, broadcast.parity));
        prop_assert_eq!((decoded.duty_mask, decoded.digest), (0, None));
    }

    #[test]
    fn altered_or_late_request_is_not_authentic(request in generate_request(), bit: Index) {
        let frame = request.encode(UnitId(1), UnitId(2), NOW_MS, &KEYS[0]);
        for (frame, now_ms) in [(&flip_bit(&frame, bit), NOW_MS), (&frame, NOW_MS + (1 << 16))] {
            let envelope = Envelope::decode(frame, now_ms);
            prop_assert!(envelope.is_none_or(|envelope| !envelope.is_authentic(&KEYS[0])));
        }
    }

    #[test]
    fn fragments_fit_and_reassemble(
        is_proof: bool,
        bytes in generate_bytes(5000),
        max_length in 128..1200usize,
    ) {
        let (items, mut joined) = (encode_fragments(is_proof, &bytes, max_length), Vec::new());
        for (index, item) in items.iter().enumerate() {
            let Some(Item::Fragment(fragment)) = Item::decode(item) else {
                panic!("item {index} is not a fragment");
            };
            prop_assert!(item.len() <= max_length);
            prop_assert_eq!(
                (fragment.is_proof, fragment.checksum, fragment.index, fragment.count),
                (is_proof, compute_record_id(&bytes) as u32, index as u8, items.len() as u8)
            );
            joined.extend_from_slice(fragment.data);
        }
        prop_assert_eq!(joined, bytes);
    }

    #[test]
    fn bundle_item_round_trips(bytes in generate_bytes(100)) {
        let item = encode_bundle_item(&bytes);
        prop_assert_eq!(Item::decode(&item), Some(Item::Bundle(&bytes)));
    }

    #[test]
    fn inventory_round_trips(
        bounds in vec(btree_set(SLOT..=SLOT + 40, 0..8), 0..30),
        margin in 0..30u64,
        bundles: Option<Vec<Vec<u8>>>,
    ) {
        let to_intervals = |bounds| {
            let bounds = Vec::from_iter(bounds);
            bounds.chunks_exact(2).map(|pair| pair[0]..pair[1]).collect()
        };
        let mut coverage = Coverage {
            slots: SLOT..SLOT + 40,
            intervals: bounds.into_iter().map(to_intervals).collect(),
        };
        coverage.round_outward(margin);
        let bundles = bundles.map(|bundles| BundleList::new(7, bundles.iter().map(Vec::as_slice)));
        let inventory = Inventory { coverage, bundles };
        let bytes = inventory.encode();
        prop_assert_eq!(Inventory::decode(&bytes), Some(inventory));
        prop_assert!((0..bytes.len()).all(|length| Inventory::decode(&bytes[..length]).is_none()));
    }

    #[test]
    fn notice_round_trips_and_is_bound_to_its_author(fingerprints in generate_fingerprints(), bit: Index) {
        let item = encode_notice(&IDENTITIES[0], SLOT, NoticeKind::Fingerprints, &fingerprints.encode());
        let read_fingerprints = |item: &[u8], author: &Identity| match Item::decode(item)? {
            Item::Notice(notice) if notice.is_signed_by(&author.certificate) => {
                Some(Fingerprints::decode(notice.content))
            }
            _ => None,
        };
        prop_assert_eq!(read_fingerprints(&item, &IDENTITIES[0]), Some(Some(fingerprints)));
        prop_assert_eq!(read_fingerprints(&item, &IDENTITIES[1]), None);
        prop_assert_eq!(read_fingerprints(&flip_bit(&item, bit), &IDENTITIES[0]), None);
    }

    #[test]
    fn no_parser_panics_on_random_damaged_or_truncated_bytes(
        random_bytes in generate_bytes(200),
        broadcast in generate_broadcast(),
        (request, fingerprints) in (generate_request(), generate_fingerprints()),
        indexes in vec(any::<Index>(), 20),
    ) {
        let tags = ReceiverTags::encode(&[(UnitId(70), 1), (UnitId(99), 2)]);
        for bytes in [
            random_bytes,
            Uplink::encode(&sign_bundle(SLOT), false, None, &KEYS),
            broadcast.encode_unsigned(UnitId(1), STAMP),
            broadcast.encode(&IDENTITIES[0], STAMP, &tags),
            request.encode(UnitId(1), UnitId(2), NOW_MS, &KEYS[0]),
            fingerprints.encode(),
        ] {
            for index in &indexes {
                run_every_parser(&flip_bit(&bytes, *index));
                run_every_parser(&bytes[..index.index(bytes.len())]);
            }
        }
    }
}
