//! Silence never raises the load that a large fleet offers to an IP radio.

use std::sync::Arc;

use firemesh_dissemination::state::load::Load;
use firemesh_link::frame::{FrameKind, Header};
use firemesh_log::Authority;
use firemesh_replica::timing::Timing;
use firemesh_types::{FrameType, GnssEpoch, LinkId, Monotonic, Ms, RadioProfile, UnitId, UnitKind};

use crate::{Boot, Input, Output, Protocol, RotatingNode};

const SLOT_MS: Ms = 500;
const START_MS: Ms = 1_800_000_000_000;

fn create_radio(has_send_reports: bool) -> RadioProfile {
    RadioProfile {
        has_send_reports,
        frame_overhead_bytes: 115,
        ..RadioProfile::default()
    }
}

/// Returns whether the channel counts as congested in each slot, if no frame arrives in the first four.
fn list_congested_slots(
    unit_count: usize,
    has_send_reports: bool,
    silence_ms: Ms,
    neighbour_count: usize,
) -> Vec<bool> {
    let mut load = Load::new(
        create_radio(has_send_reports),
        Timing::from_slot_ms(SLOT_MS),
    );
    load.update(unit_count, unit_count, 7.0, [1.0, 0.1], 0.4, false);
    let is_congested = |slot: u64| {
        let now_ms = slot as Ms * SLOT_MS;
        load.observe_silence(
            now_ms,
            if slot < 4 { silence_ms } else { 0 },
            neighbour_count,
        );
        load.update_signing_interval(slot, now_ms, 0.0, Vec::new(), false);
        load.congestion > 1.0
    };
    (0..12).map(is_congested).collect()
}

#[test]
fn a_blackout_counts_as_congestion_until_every_unit_has_signed_again() {
    assert_eq!(
        list_congested_slots(600, false, 1000, 50),
        [[true; 10].as_slice(), &[false; 2]].concat()
    );
}

#[test]
fn silence_is_no_congestion_in_a_burst_on_an_idle_channel_or_with_send_reports() {
    for (unit_count, has_send_reports, silence_ms) in
        [(600, false, 500), (20, false, 1000), (600, true, 1000)]
    {
        assert_eq!(
            list_congested_slots(unit_count, has_send_reports, silence_ms, 50),
            [false; 12]
        );
    }
}

#[test]
fn silence_of_a_single_neighbour_is_no_blackout() {
    assert_eq!(list_congested_slots(600, false, 1000, 1), [false; 12]);
}

/// Returns the key requests in seconds 20 to 30 of a node of 600. Without `has_contact`, its last
/// readable frame came at 10 s.
fn count_key_requests(has_unreadable_frames: bool, has_contact: bool) -> usize {
    let mut authority = Authority::new(&[1; 32], SLOT_MS as _);
    let identities = Vec::from_iter((0..600u16).map(|index| {
        let seed = blake3::hash(&index.to_le_bytes());
        (authority.enroll(&format!("unit-{index}"), UnitKind::Crew, seed.as_bytes())).unwrap()
    }));
    let mut node = RotatingNode::new(&Boot {
        identity: Arc::new(identities.into_iter().next().unwrap()),
        roster: Arc::new(authority.build_roster()),
        radio: create_radio(false),
        may_relay: true,
        seed: [2; 32],
        now: Monotonic::default(),
        wall_clock_ms: START_MS,
        stored: Default::default(),
    });
    let frame = Header {
        kind: FrameKind::Uplink,
        sender: UnitId(1),
    }
    .encode();
    let mut request_count = 0;
    for elapsed_ms in (0..30_000).step_by(10) {
        let (now, outputs) = (
            Monotonic::from_micros(elapsed_ms as u64 * 1000),
            &mut Vec::new(),
        );
        if elapsed_ms % SLOT_MS == 0 {
            let epoch = GnssEpoch {
                time_ms: START_MS + elapsed_ms,
                fix: None,
            };
            node.handle_input(
                now,
                Input::Gnss {
                    epoch,
                    queue_delay: Default::default(),
                },
                outputs,
            );
            if elapsed_ms <= 10_000 {
                node.handle_input(now, Input::Frame(LinkId::PRIMARY, &frame), outputs);
            } else if has_unreadable_frames {
                node.handle_input(now, Input::UndecryptableFrames(LinkId::PRIMARY), outputs);
            }
        }
        if has_contact {
            node.contact.observe_authentic_frame(elapsed_ms);
        }
        node.context.selector.neighbour_count = 50;
        node.poll(now, outputs);
        let is_request = |output: &&Output| {
            matches!(
                output,
                Output::Transmit {
                    frame_type: FrameType::Record,
                    ..
                }
            )
        };
        if elapsed_ms >= 20_000 {
            request_count += outputs.iter().filter(is_request).count();
        }
        let frame_count = (outputs.iter())
            .filter(|output| matches!(output, Output::Transmit { .. }))
            .count();
        node.handle_input(
            now,
            Input::FramesSent(LinkId::PRIMARY, frame_count),
            outputs,
        );
    }
    request_count
}

#[test]
fn a_node_asks_for_the_hop_key_beside_unreadable_frames_but_not_in_a_blackout() {
    assert!(count_key_requests(true, false) >= 10);
    assert_eq!(count_key_requests(false, false), 0);
}

#[test]
fn undecryptable_frames_draw_only_announcements_from_a_forwarder_of_a_large_group() {
    let request_count = count_key_requests(true, true);
    assert!(request_count <= 1, "{request_count} requests in 10 s");
}
