//! The steps that recover a lost run or bundle before its deadline, on a busy channel.

use std::collections::BTreeSet;
use std::sync::Arc;

use firemesh_log::{Authority, Bundle, HashedUpdate, Identity, Link, Run, Scheme, encode_bundle};
use firemesh_types::{FrameType, Monotonic, RadioProfile, Report, Slot, UnitId, UnitKind};

use super::context::{Context, Received};
use super::parameters::*;
use super::state::ledger::{Head, HeadItem};
use super::state::load::Load;
use super::state::store::LiveItem;
use super::state::timing::Timing;
use super::tasks::acceptance::{Acceptance, is_beyond_ledger};
use super::tasks::collector::Collector;
use super::tasks::decoder::Decoder;
use super::tasks::intake::Intake;
use super::tasks::puller::Puller;
use super::tasks::transmitter::Transmitter;
use super::wire::broadcast::{Broadcast, Digest, compute_receipt};
use super::wire::item::{ItemId, compute_item_id, encode_bundle_item};
use super::wire::uplink::Uplink;
use crate::{Boot, Output};

pub const SLOT_MS: Ms = 500;
pub const SLOT: Slot = 100;
pub const ITEM_ID: ItemId = 2;
const UNIT_COUNT: u8 = 20;

/// Returns the context of unit 0 at the start of `SLOT`, and all identities. The node has an IP
/// radio, predicts the load of 600 units, and holds each unit's run of `head_slot`.
pub fn create_context(head_slot: Slot) -> (Context, Vec<Arc<Identity>>) {
    let mut authority = Authority::new(&[1; 32], SLOT_MS as _);
    let enroll_unit = |index| {
        let identity = authority.enroll(&format!("unit-{index}"), UnitKind::Crew, &[index; 32]);
        Arc::new(identity.unwrap())
    };
    let identities = Vec::from_iter((2..2 + UNIT_COUNT).map(enroll_unit));
    let mut context = Context::new(&Boot {
        identity: identities[0].clone(),
        roster: Arc::new(authority.build_roster()),
        radio: RadioProfile {
            has_send_reports: false,
            frame_overhead_bytes: 71,
            ..RadioProfile::default()
        },
        may_relay: true,
        seed: [0; 32],
        now: Default::default(),
        wall_clock_ms: 0,
        stored: Default::default(),
    });
    context.load.update(600, 600, 7.0, [1.0, 0.1], 0.4, false);
    context.load.cadence = 3;
    set_slot_age(&mut context, 0);
    for identity in &identities {
        set_head(&mut context, identity, head_slot);
    }
    (context, identities)
}

pub fn set_slot_age(context: &mut Context, age_ms: Ms) {
    context.now_ms = SLOT as Ms * SLOT_MS + age_ms;
    context.time.now = Monotonic::from_micros(context.now_ms as u64 * 1000);
    context.time.unix_ms = context.replica.get_incident().to_start_ms(SLOT) + age_ms;
    context.time.slot = SLOT + (age_ms / SLOT_MS) as Slot;
}

pub fn set_head(context: &mut Context, identity: &Identity, slot: Slot) {
    context.ledger.set_head(Head {
        first_slot: 0,
        received_slot: 0,
        key: identity.certificate.key,
        slot,
        run_length: 3,
        hash: Default::default(),
        item: Arc::new(HeadItem {
            id: ITEM_ID,
            member_count: 1,
            bytes: [].into(),
        }),
    });
}

/// Returns a run of one fix in `SLOT`.
pub fn sign_run(origin: &Identity) -> Bundle {
    sign_run_in_slot(origin, SLOT)
}

fn sign_run_in_slot(origin: &Identity, slot: Slot) -> Bundle {
    let update = HashedUpdate::open_run(&origin.certificate, slot, Report::default(), None);
    let seal = origin.sign_update(Scheme::Aggregate, &update);
    let run = Run {
        certificate: origin.certificate.clone(),
        updates: [update].into_iter().collect(),
        preamble: None,
    };
    Bundle::new(slot, vec![run], seal).unwrap()
}

#[test]
fn a_small_far_bundle_is_shed_only_while_the_picture_is_late() {
    let is_forwarded = |head_slot| {
        let (mut context, _) = create_context(head_slot);
        context.load.congestion = 2.0 * SHED_CONGESTION;
        (context.store).insert(context.now_ms, ITEM_ID, &[0; 80].into());
        context.store.get_mut(ITEM_ID).unwrap().live = Some(LiveItem {
            slot: SLOT - 3,
            expiry_ms: context.now_ms + ROUND_MS,
            units: vec![UnitId(1)],
            distance_m: 2.0 * SHED_DISTANCE_M,
            is_pushed: false,
        });
        context.push_item(ITEM_ID, false);
        context.retire_items();
        context.outbox.is_queued(ITEM_ID)
    };
    assert!(is_forwarded(SLOT - 3));
    assert!(!is_forwarded(SLOT - 8));
}

/// Returns the slot ages at which the node asks for an item that a holder lists and never sends.
fn list_request_ages_ms(context: &mut Context) -> Vec<Ms> {
    let (mut puller, holder) = (Puller::default(), UnitId(1));
    let broadcast = Broadcast {
        duty_mask: 0xf,
        ..Broadcast::default()
    };
    let digest = Digest {
        items: vec![(ITEM_ID, false)],
        ..Digest::default()
    };
    let is_request = |output: Output| matches!(output, Output::Transmit { frame_type, .. } if frame_type == FrameType::Pull);
    let sends_request = |&age_ms: &Ms| {
        set_slot_age(context, age_ms);
        let (now_ms, round) = (context.now_ms, context.get_round());
        (context.peers).observe_broadcast(now_ms, holder, age_ms as u16, &broadcast, 0, round);
        // The holder delivers other items, so it is not given up.
        context.peers.get_mut(holder).unwrap().unanswered_count = 0;
        puller.observe_digest(context, holder, &digest);
        puller.poll(context, &Decoder::default());
        context.outputs.drain(..).any(is_request)
    };
    (0..2 * ROUND_MS).filter(sends_request).collect()
}

#[test]
fn a_fading_listener_that_asks_in_vain_stops_backing_off() {
    let (mut context, _) = create_context(SLOT - 1);
    (context.peers.delivery_ratios, context.load.congestion) = ([0.6; 2], 1.6);
    let ages_ms = list_request_ages_ms(&mut context);
    let index = usize::from(OPEN_REQUEST_COUNT);
    assert!(
        ages_ms[index + 1] - ages_ms[index] < RETRY_MS,
        "{ages_ms:?}"
    );
}

/// Returns the age at which a member bundles a run of one fix that arrives as its slot begins.
fn find_bundle_age_ms(origin_head_slot: Slot, other_head_slot: Slot) -> Option<Ms> {
    let (mut context, identities) = create_context(other_head_slot);
    let (origin, certificate) = (&identities[1], &identities[1].certificate);
    set_head(&mut context, origin, origin_head_slot);
    context.planner.forced_round = u64::MAX;
    let key = context.get_receive_key(certificate.key.unit).unwrap();
    let frame = Uplink::encode(&sign_run(origin), false, &[key]);
    let mut collector = Collector::new(Arc::new(Authority::new(&[1; 32], 500).build_roster()));
    (collector.handle_uplink(&mut context, certificate.key.unit, &frame)).unwrap();
    (0..ROUND_MS).find(|age_ms| {
        set_slot_age(&mut context, *age_ms);
        collector.poll(&mut context, &mut Transmitter::default());
        (context.outputs.drain(..)).any(|output| matches!(output, Output::Verify { .. }))
    })
}

#[test]
fn a_run_that_replaces_a_lost_one_does_not_wait_for_the_other_origins() {
    let usual_age_ms = find_bundle_age_ms(SLOT - 1, SLOT - 1).unwrap();
    assert!(usual_age_ms > 400, "{usual_age_ms}");
    assert_eq!(
        find_bundle_age_ms(SLOT - 4, SLOT - 1),
        Some(RETRY_WINDOW_MS)
    );
    // While all runs are late, more bundles would add to the cause.
    assert_eq!(find_bundle_age_ms(SLOT - 4, SLOT - 8), Some(usual_age_ms));
}

#[test]
fn no_frame_of_a_full_fleet_has_the_receipt_of_another_recent_one() {
    let frames = (0..1024).flat_map(|unit| (1000..1064).map(move |sequence| (unit, sequence)));
    let receipts = frames.map(|(unit, sequence)| compute_receipt(UnitId(unit), sequence));
    assert_eq!(BTreeSet::from_iter(receipts).len(), 1024 * 64);
}

#[test]
fn congestion_adds_no_fix_once_the_predicted_cadence_has_risen() {
    let mut load = Load::new(RadioProfile::default(), Timing { slot_ms: SLOT_MS });
    for (slot, is_near_flood) in (0..).zip([false, false, false, true]) {
        let clear_ratio = if is_near_flood { 0.8 } else { 1.0 };
        load.update(600, 600, 7.0, [clear_ratio, 0.1], 0.4, is_near_flood);
        load.update_cadence(slot, slot as Ms * SLOT_MS, 100.0, Vec::new(), false);
        assert!(load.proposed_cadence <= 3, "slot {slot}");
    }
    assert!(load.congestion > CADENCE_CONGESTION);
    assert_eq!(load.proposed_cadence, 3);
}

/// Returns how long a listener waits before it checks an urgent bundle, if its last check took `delay_ms` too long.
fn measure_verification_pause_ms(delay_ms: Ms) -> Option<Ms> {
    let (mut context, identities) = create_context(SLOT - 6);
    let mut intake = Intake::default();
    let add_run = |intake: &mut Intake, context: &mut Context, origin| {
        let bytes = encode_bundle_item(&encode_bundle(&sign_run(origin)));
        let item = Received {
            id: compute_item_id(&bytes),
            bytes: bytes.into(),
            is_signed: true,
            sender: None,
        };
        intake.add_bundle(context, item, true);
    };
    let take_job = |intake: &mut Intake, context: &mut Context| {
        intake.poll(context);
        context.outputs.drain(..).find_map(|output| match output {
            Output::Verify { job, .. } => Some(job),
            _ => None,
        })
    };
    add_run(&mut intake, &mut context, &identities[1]);
    let job = take_job(&mut intake, &mut context)?;
    let (duration_ms, verdicts) = ((job.estimate_micros() / 1000) as Ms + delay_ms, job.run());
    set_slot_age(&mut context, duration_ms);
    intake.handle_verdicts(&mut context, &mut Acceptance::new(&[]), verdicts);
    add_run(&mut intake, &mut context, &identities[2]);
    (0..ROUND_MS).find(|pause_ms| {
        set_slot_age(&mut context, duration_ms + pause_ms);
        take_job(&mut intake, &mut context).is_some()
    })
}

#[test]
fn a_listener_with_a_busy_processor_checks_late_bundles_in_fewer_jobs() {
    let pauses_ms =
        [VERIFY_MARGIN_MS, VERIFY_MARGIN_MS + 20, 400].map(measure_verification_pause_ms);
    assert_eq!(pauses_ms, [0, 120, MAX_VERIFY_PAUSE_MS].map(Some));
}

#[test]
fn a_late_bundle_needs_the_history_only_if_the_ledger_lacks_its_slots() {
    let (mut context, identities) = create_context(SLOT - 1);
    let late_bundle = sign_run_in_slot(&identities[1], SLOT - 8);
    let needs_history = [SLOT - 7, SLOT - 9].map(|slot| {
        (context.ledger).insert_run(&sign_run_in_slot(&identities[1], slot).runs()[0]);
        is_beyond_ledger(&context, &late_bundle)
    });
    assert_eq!(needs_history, [true, false]);

    let mut cut_run = sign_run(&identities[1]).runs()[0].clone();
    let mut update = *cut_run.head().update();
    update.previous = Some(Link {
        slot: SLOT - 1,
        hash: [1; 16],
    });
    cut_run.updates[0] = HashedUpdate::new(&cut_run.certificate, update);
    context.ledger.insert_run(&cut_run);
    assert!(is_beyond_ledger(&context, &late_bundle));
}
