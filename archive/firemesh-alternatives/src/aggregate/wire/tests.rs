//! Every frame and item decodes to what was encoded, and no bytes make a decoder panic.

mod golden;
mod strategies;

use firemesh_log::{HashedUpdate, Link, MAX_HALF_AGGREGATE_MEMBERS, Scheme, Seal, Update};
use firemesh_types::{Fix, Report, UnitId};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;

use super::announce::{Announce, Envelope, append_tags};
use super::bundle::WireBundle;
use super::direct::Direct;
use super::header::{FrameKind, Header, WIRE_VERSION, has_valid_tag};
use super::item::Item;
use super::key_request::KeyRequest;
use super::pull::Pull;
use super::run::WireRun;
use super::stream_frame::{StreamFrame, Symbol};
use super::uplink::Uplink;
use firemesh_log::bits::{BitReader, BitWriter};
use strategies::*;

const KEY: [u8; 16] = [7; 16];

proptest! {
    #![proptest_config(crate::testing::get_property_config())]

    #[test]
    fn header_round_trips(kind in 0u8..7, flags: [bool; 5], sender in generate_unit(), body: Vec<u8>) {
        let header = Header { kind: FrameKind::from_repr(kind).unwrap(), flags, sender };
        let mut frame = header.encode(&body);
        prop_assert_eq!(Header::decode(&frame), Some((header, &body[..])));
        frame[0] = frame[0] & 0x1f | (WIRE_VERSION + 1) << 5;
        prop_assert_eq!(Header::decode(&frame), None);
    }

    #[test]
    fn run_resolves_to_the_signed_updates(chain in generate_chain(), usual_length in 1usize..=4) {
        let certificate = &IDENTITY.certificate;
        let with_base = Some((Some(&chain[0]), &chain[1..])).filter(|_| chain.len() > 1);
        for (base, updates) in with_base.into_iter().chain([(None, &chain[..])]) {
            let run = build_run(base, updates);
            let bytes = encode_run(&run, usual_length);
            let decoded = WireRun::read(&mut BitReader::new(&bytes), usual_length);
            prop_assert_eq!(decoded.as_ref(), Some(&run));
            let resolved = run.resolve(SLOT, certificate, base).unwrap();
            prop_assert_eq!(&resolved.updates[..], updates);
            let truncated = &bytes[..bytes.len() - 1];
            prop_assert_eq!(WireRun::read(&mut BitReader::new(truncated), usual_length), None);
        }
    }

    #[test]
    fn arbitrary_run_resolves_only_to_fixes_on_earth_and_in_the_past(
        chain in generate_chain(),
        index: Index,
        mask in 1u8..,
        slot in prop_oneof![Just(SLOT), 0u64..20, any::<u64>()],
    ) {
        let mut bytes = encode_run(&build_run(None, &chain), 2);
        *index.get_mut(&mut bytes) ^= mask;
        let run = WireRun::read(&mut BitReader::new(&bytes), 2)
            .and_then(|run| run.resolve(slot, &IDENTITY.certificate, chain.last()));
        for update in run.iter().flat_map(|run| &run.updates) {
            let Some(fix) = update.update().report.fix else { continue };
            prop_assert!(fix.latitude.abs() <= MAX_LATITUDE && fix.longitude.abs() <= MAX_LONGITUDE);
            prop_assert!((0..to_start_ms(update.slot() + 1)).contains(&fix.time_ms));
        }
    }

    #[test]
    fn uplink_round_trips(uplink in generate_uplink(), sender in generate_unit(), skew in -100i64..100) {
        let frame = uplink.encode(sender, &KEY);
        let (header, body) = Header::decode(&frame).unwrap();
        prop_assert_eq!((header.kind, header.sender), (FrameKind::Uplink, sender));
        prop_assert_eq!(Uplink::decode(&header, body, SLOT.wrapping_add_signed(skew), Scheme::Aggregate), Some(uplink));
        prop_assert!(has_valid_tag(&frame, &KEY, SLOT));
        // The frame's truncated slot recurs after 256 slots.
        prop_assert!(!has_valid_tag(&frame, &KEY, SLOT + 256));
        prop_assert!(!has_valid_tag(&frame, &[8; 16], SLOT));
        decode_prefixes(&frame);
    }

    #[test]
    fn direct_frames_round_trip(uplink in generate_uplink(), sender in generate_unit(), other in generate_unit()) {
        let Uplink { slot, signature, run, .. } = uplink;
        for direct in [Direct::Update { slot, signature, run: run.into() }, Direct::Request(vec![other])] {
            let frame = direct.encode(sender);
            let (header, body) = Header::decode(&frame).unwrap();
            prop_assert_eq!((header.kind, header.sender), (FrameKind::Direct, sender));
            prop_assert_eq!(Direct::decode(&header, body, SLOT, Scheme::Aggregate), Some(direct));
            decode_prefixes(&frame);
        }
    }

    #[test]
    fn pull_round_trips(pull in generate_pull(), sender in generate_unit(), index: Index) {
        let mut frame = pull.encode(sender, &KEY);
        let (header, body) = Header::decode(&frame).unwrap();
        prop_assert_eq!((header.kind, header.sender), (FrameKind::Pull, sender));
        prop_assert_eq!(Pull::decode(&header, body, NOW_MS), Some(pull.clone()));
        prop_assert!(has_valid_tag(&frame, &KEY, pull.time_ms as u64));
        *index.get_mut(&mut frame) ^= 1;
        prop_assert!(!has_valid_tag(&frame, &KEY, pull.time_ms as u64));
        decode_prefixes(&frame);
    }

    #[test]
    fn announce_round_trips(announce in generate_announce(), receiver in generate_unit(), has_tags: bool) {
        let mut frame = announce.encode(&IDENTITY);
        if has_tags {
            append_tags(&mut frame, receiver, [Some(KEY)].into_iter());
        }
        let (header, _) = Header::decode(&frame).unwrap();
        let envelope = Envelope::decode(&header, &frame, NOW_MS).unwrap();
        prop_assert!(IDENTITY.certificate.verify_frame(envelope.signed, envelope.signature));
        prop_assert_eq!(envelope.has_tag_for(receiver, &KEY), has_tags);
        let token = announce.relay.as_ref().map(|relay| (relay.token_index, &relay.token));
        prop_assert_eq!(envelope.token, token);
        prop_assert_eq!(Announce::is_call(&header), announce.needs_relay);
        prop_assert_eq!(Announce::decode(&header, &envelope), Some(announce));
        decode_prefixes(&frame);
    }

    #[test]
    fn stream_frame_round_trips(
        expected in generate_stream_frame(),
        symbol: Option<(u8, Vec<u8>)>,
        is_signed: bool,
    ) {
        let symbol = symbol.as_ref().map(|(span, data)| Symbol { span: *span, data });
        let expected = StreamFrame { symbol, ..expected };
        let frame = expected.encode(IDENTITY.certificate.key.unit, is_signed.then_some(&IDENTITY));
        let (header, body) = Header::decode(&frame).unwrap();
        prop_assert_eq!(StreamFrame::peek_token(body), Some((expected.index, &expected.token)));
        prop_assert_eq!(StreamFrame::decode(&header, body, NOW_MS), Some(expected));
        let verdict = StreamFrame::split_signature(&header, &frame)
            .map(|(message, signature)| IDENTITY.certificate.verify_frame(message, signature));
        prop_assert_eq!(verdict, is_signed.then_some(true));
        decode_prefixes(&frame);
    }

    #[test]
    fn bundle_and_tips_round_trip(item in generate_item(), skew in -32i64..=32, length: Index) {
        let bytes = item.encode(SLOT);
        prop_assert_eq!(Item::peek_bundle(&bytes).is_some(), matches!(item, Item::Bundle { .. }));
        prop_assert_eq!(Item::decode(&bytes, SLOT.wrapping_add_signed(skew), Scheme::Aggregate), Some(item));
        prop_assert_eq!(Item::decode(&bytes[..length.index(bytes.len())], SLOT, Scheme::Aggregate), None);
    }

    #[test]
    fn half_aggregate_seals_round_trip(mut uplink in generate_uplink(), mut item in generate_item(), byte: u8) {
        let scheme = Scheme::HalfAggregate;
        let build_seal = |member_count| Seal::from_bytes(&vec![byte; scheme.get_seal_length(member_count)]).unwrap();
        uplink.signature = build_seal(1);
        let frame = uplink.encode(IDENTITY.certificate.key.unit, &KEY);
        let (header, body) = Header::decode(&frame).unwrap();
        prop_assert_eq!(Uplink::decode(&header, body, SLOT, scheme), Some(uplink));
        if let Item::Bundle { bundle, .. } = &mut item {
            bundle.members.truncate(MAX_HALF_AGGREGATE_MEMBERS);
            bundle.signature = build_seal(bundle.members.len());
        }
        let bytes = item.encode(SLOT);
        prop_assert_eq!(Item::decode(&bytes, SLOT, scheme), Some(item));
    }

    #[test]
    fn record_and_proof_round_trip(bytes: Vec<u8>) {
        for item in [Item::Record(&bytes), Item::Proof(&bytes)] {
            let encoding = item.encode(SLOT);
            prop_assert_eq!(Item::decode(&encoding, SLOT, Scheme::Aggregate), Some(item));
        }
    }

    /// Runs of equal bits make the longest variable-length codes.
    #[test]
    fn arbitrary_bytes_do_not_panic(
        flags: [bool; 5],
        body in vec(prop_oneof![Just(0), Just(0xff), any::<u8>()], 0..200),
    ) {
        let header = Header { kind: FrameKind::Stream, flags, sender: IDENTITY.certificate.key.unit };
        decode_prefixes(&header.encode(&body));
    }
}

#[test]
fn steady_fix_takes_four_bits() {
    let reports = (0..9).map(|index| Report {
        fix: Some(Fix {
            time_ms: to_start_ms(SLOT - 8 + index),
            latitude: 3_990_000 + 9 * index as i32,
            longitude: -12_120_000,
            altitude_hae_m: Some(900),
            ground_velocity: Some([40, 0]),
            climb: Some(0),
        }),
        has_fix: true,
    });
    let chain = link_reports(None, &reports.collect::<Vec<_>>());
    let run = build_run(Some(&chain[0]), &chain[1..]);
    // One bit for the run's form, and 8 steps.
    assert_eq!(encode_run(&run, 8).len(), (1 + 8 * 4usize).div_ceil(8));
}

#[test]
fn explicit_member_near_the_previous_takes_under_24_bytes() {
    for climb in [None, Some(0)] {
        let build_member = |index: u16| {
            let fix = Fix {
                time_ms: to_start_ms(SLOT),
                latitude: 3_990_000 + 1900 * i32::from(index % 3),
                longitude: -12_120_000 - 2000 * i32::from(index % 2),
                altitude_hae_m: Some(900),
                ground_velocity: Some([3, -1]),
                climb,
            };
            let link = Link {
                slot: SLOT - 1,
                hash: [index as u8; 16],
            };
            let chain = link_reports(
                Some(link),
                &[Report {
                    fix: Some(fix),
                    has_fix: true,
                }],
            );
            (UnitId(index), build_run(None, &chain))
        };
        let [first_length, length] = [1, 101].map(|member_count| {
            let bundle = WireBundle {
                slot: SLOT,
                signature: Seal::from_bytes(&[1; 48]).unwrap(),
                members: (0..member_count).map(build_member).collect(),
            };
            let item = Item::Bundle {
                hop_count: 0,
                bundle,
            };
            let bytes = item.encode(SLOT);
            assert_eq!(Item::decode(&bytes, SLOT, Scheme::Aggregate), Some(item));
            bytes.len()
        });
        assert!(length - first_length < 100 * 24, "length is {length}");
    }
}

#[test]
fn fix_from_the_future_has_no_encoding() {
    let fix = Fix {
        time_ms: to_start_ms(SLOT + 1),
        latitude: 0,
        longitude: 0,
        altitude_hae_m: None,
        ground_velocity: None,
        climb: None,
    };
    let update = Update {
        slot: SLOT,
        report: Report {
            fix: Some(fix),
            has_fix: true,
        },
        previous: None,
    };
    let signed = HashedUpdate::new(&IDENTITY.certificate, update);
    let resolved = build_run(None, &[signed]).resolve(SLOT, &IDENTITY.certificate, None);
    assert_ne!(resolved.unwrap().head().hash(), signed.hash());
}

fn encode_run(run: &WireRun, usual_length: usize) -> Vec<u8> {
    let mut writer = BitWriter::default();
    run.write(&mut writer, usual_length);
    writer.finish()
}

/// Hands each prefix of `frame` to every decoder, whatever the kind in its header.
fn decode_prefixes(frame: &[u8]) {
    for prefix in (0..=frame.len()).map(|length| &frame[..length]) {
        let Some((header, body)) = Header::decode(prefix) else {
            continue;
        };
        Uplink::decode(&header, body, SLOT, Scheme::Aggregate);
        Uplink::decode(&header, body, SLOT, Scheme::HalfAggregate);
        Pull::decode(&header, body, NOW_MS);
        StreamFrame::decode(&header, body, NOW_MS);
        Envelope::decode(&header, prefix, NOW_MS)
            .and_then(|envelope| Announce::decode(&header, &envelope));
        KeyRequest::decode(body);
        Direct::decode(&header, body, SLOT, Scheme::Aggregate);
        Item::decode(body, SLOT, Scheme::Aggregate);
        Item::decode(body, SLOT, Scheme::HalfAggregate);
    }
}
