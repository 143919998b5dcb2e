//! The bytes of wire version 1. A change here needs a new `WIRE_VERSION`.

use firemesh_log::aggsig::Signature;
use firemesh_log::{HashedUpdate, Link, Seal};
use firemesh_types::{Fix, KeyId, Report, UnitId};

use super::KEY;
use super::strategies::{IDENTITY, NOW_MS, SLOT, build_run, link_reports};
use crate::aggregate::schedule::Turn;
use crate::aggregate::wire::announce::{Announce, Digest, RelayState, append_tags};
use crate::aggregate::wire::bundle::WireBundle;
use crate::aggregate::wire::direct::Direct;
use crate::aggregate::wire::item::{Item, Tip, compute_tip_checksum};
use crate::aggregate::wire::key_request::KeyRequest;
use crate::aggregate::wire::pull::{Nack, Pull};
use crate::aggregate::wire::stream_frame::{Poll, StreamFrame, Symbol, compute_check};
use crate::aggregate::wire::uplink::Uplink;
use firemesh_proto::common::records::{BUCKET_COUNT, RecordDigest};

const SENDER: UnitId = UnitId(599);
const SIGNATURE: Seal = Seal::Aggregate(Signature([0xa5; 48]));

#[test]
fn encodings_match_the_released_bytes() {
    let chain = build_chain();
    let tip = Tip {
        unit: SENDER,
        slot: SLOT,
        checksum: compute_tip_checksum(&chain[4].to_link(), 9),
    };
    let bundle = WireBundle {
        slot: SLOT,
        signature: SIGNATURE,
        members: vec![
            (UnitId(3), build_run(None, &chain)),
            (SENDER, build_run(Some(&chain[0]), &chain[1..3])),
        ],
    };
    let explicit_bundle = WireBundle {
        members: vec![
            (UnitId(3), build_run(None, &chain)),
            (SENDER, build_run(None, &chain[1..])),
        ],
        ..bundle.clone()
    };
    let encodings = [
        ("update_hash", chain[4].hash().to_vec()),
        ("uplink", encode_uplink(&chain)),
        ("stream", encode_stream_frame()),
        ("announce", encode_announce()),
        ("pull", encode_pull()),
        (
            "key_request",
            KeyRequest::encode(SENDER, 1, NOW_MS, &[(UnitId(3), KEY)]),
        ),
        (
            "bundle",
            Item::Bundle {
                hop_count: 2,
                bundle,
            }
            .encode(SLOT + 1),
        ),
        (
            "explicit_bundle",
            Item::Bundle {
                hop_count: 2,
                bundle: explicit_bundle,
            }
            .encode(SLOT + 1),
        ),
        ("record", Item::Record(&[1, 2]).encode(SLOT)),
        ("proof", Item::Proof(&[1, 2]).encode(SLOT)),
        (
            "tips",
            Item::Tips {
                salt: 9,
                tips: vec![tip],
            }
            .encode(SLOT),
        ),
        (
            "direct_request",
            Direct::Request(vec![UnitId(3), UnitId(40)]).encode(SENDER),
        ),
        (
            "direct_update",
            Direct::Update {
                slot: SLOT,
                signature: SIGNATURE,
                run: build_run(None, &chain).into(),
            }
            .encode(SENDER),
        ),
    ];
    let lines = encodings.map(|(name, bytes)| format!("{name} = {}\n", hex::encode(bytes)));
    let actual = lines.concat();
    assert!(
        actual == include_str!("golden.txt"),
        "the encodings are:\n{actual}"
    );
}

/// Has one step of each kind: steady, accelerating, repeated and replaced.
fn build_chain() -> Vec<HashedUpdate> {
    let fix = Fix {
        time_ms: NOW_MS - 2000,
        latitude: 3_990_000,
        longitude: -12_120_000,
        altitude_hae_m: Some(900),
        ground_velocity: Some([40, -12]),
        climb: Some(4),
    };
    let steady = Fix {
        time_ms: NOW_MS - 1500,
        latitude: 3_990_010,
        ..fix
    };
    let accelerating = Fix {
        time_ms: NOW_MS - 990,
        longitude: -12_120_030,
        climb: Some(-1),
        ..steady
    };
    let mut reports = [fix, steady, accelerating, accelerating, accelerating].map(|fix| Report {
        fix: Some(fix),
        has_fix: true,
    });
    reports[4].has_fix = false;
    let link = Link {
        slot: SLOT - 6,
        hash: [0x11; 16],
    };
    link_reports(Some(link), &reports)
}

fn encode_uplink(chain: &[HashedUpdate]) -> Vec<u8> {
    let uplink = Uplink {
        slot: SLOT,
        signature: SIGNATURE,
        run: build_run(Some(&chain[2]), &chain[3..]),
        is_joining: true,
        is_dependent: false,
        signs_every_slot: true,
    };
    uplink.encode(SENDER, &KEY)
}

fn encode_stream_frame() -> Vec<u8> {
    let token = [1, 2, 3, 4, 5, 6];
    let frame = StreamFrame {
        index: 200,
        token,
        previous_check: compute_check(&token, b"previous frame"),
        symbol_count: 1000,
        poll: Some(Poll {
            time_ms: NOW_MS - 3,
            missing: vec![UnitId(3), UnitId(40), SENDER],
            joined: vec![UnitId(7)],
        }),
        symbol: Some(Symbol {
            span: 5,
            data: &[0xde, 0xad],
        }),
        ..StreamFrame::default()
    };
    frame.encode(SENDER, Some(&IDENTITY))
}

fn encode_announce() -> Vec<u8> {
    let announce = Announce {
        time_ms: NOW_MS,
        is_repairing: true,
        digest: Digest {
            live: (0..600).filter(|index| index % 250 != 1).collect(),
            silent_age: 77,
            records: RecordDigest {
                hop_key_epoch: 1,
                perimeter_version: 2,
                count: 3,
                checksum: 0x0102_0304,
            },
        },
        relay: Some(RelayState {
            token_index: 456,
            token: [1, 2, 3, 4, 5, 6],
            session: 0xbeef,
            turn: Turn {
                cadence: 2,
                phase: 1,
            },
            follower_count: 80,
            is_congested: true,
            sponsor: Some(SENDER),
            neighbours: vec![UnitId(3), UnitId(40)],
            ..RelayState::default()
        }),
        ..Announce::default()
    };
    let mut frame = announce.encode(&IDENTITY);
    append_tags(&mut frame, UnitId(3), [Some(KEY), None].into_iter());
    frame
}

fn encode_pull() -> Vec<u8> {
    let pull = Pull {
        time_ms: NOW_MS,
        is_dependent: true,
        nack: Some(Nack {
            frame_index: 200,
            first_missing: 998,
            deficit: 2,
        }),
        heads: vec![(UnitId(3), 0), (UnitId(40), SLOT - 4)],
        bundles: vec![(SENDER, SLOT)],
        members: vec![(UnitId(7), SLOT - 1)],
        certificates: vec![KeyId {
            unit: SENDER,
            epoch: 1,
        }],
        record_checksums: Some([0x33; BUCKET_COUNT]),
        ..Pull::default()
    };
    pull.encode(SENDER, &KEY)
}
