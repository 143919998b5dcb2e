//! The steps that recover a lost run or bundle before its deadline, on a busy channel.

use firemesh_dissemination::context::Received;
use firemesh_dissemination::parameters::{
    MAX_VERIFY_PAUSE_MS, OPEN_REQUEST_COUNT, RETRY_MS, SHED_CONGESTION, SHED_DISTANCE_M,
    SIGNING_INTERVAL_CONGESTION, VERIFY_MARGIN_MS,
};
use firemesh_dissemination::state::load::Load;
use firemesh_dissemination::state::store::LiveItem;
use firemesh_dissemination::tasks::decoder::Decoder;
use firemesh_dissemination::tasks::puller::Puller;
use firemesh_dissemination::testing::*;
use firemesh_dissemination::view::NodeState;
use firemesh_dissemination::wire::broadcast::{Broadcast, Digest};
use firemesh_dissemination::wire::item::compute_item_id;
use firemesh_link::Output;
use firemesh_log::{HashedUpdate, Link, encode_bundle};
use firemesh_replica::item::encode_bundle_item;
use firemesh_replica::timing::Timing;
use firemesh_types::{FrameType, RadioProfile, UnitId};

use crate::parameters::*;
use crate::tasks::acceptance::{Acceptance, is_beyond_ledger};
use crate::tasks::intake::Intake;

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
fn list_request_ages_ms(context: &mut NodeState) -> Vec<Ms> {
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
        let broadcast = Broadcast {
            uptime_ms: now_ms as u16,
            ..broadcast.clone()
        };
        (context.peers).observe_broadcast(now_ms, holder, age_ms as u16, &broadcast, round);
        // The holder delivers other items, so it is not given up.
        context.peers.get_mut(holder).unwrap().unanswered_count = 0;
        puller.observe_digest(&mut context.narrow(), holder, &digest);
        puller.poll(&mut context.narrow(), &Decoder::default());
        context.link.drain_outputs().any(is_request)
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

#[test]
fn congestion_adds_no_fix_once_the_predicted_signing_interval_has_risen() {
    let mut load = Load::new(RadioProfile::default(), Timing::from_slot_ms(SLOT_MS));
    for (slot, is_near_flood) in (0..).zip([false, false, false, true]) {
        let clear_ratio = if is_near_flood { 0.8 } else { 1.0 };
        load.update(600, 600, 7.0, [clear_ratio, 0.1], 0.4, is_near_flood);
        load.update_signing_interval(slot, slot as Ms * SLOT_MS, 100.0, Vec::new(), false);
        assert!(load.proposed_signing_interval <= 3, "slot {slot}");
    }
    assert!(load.congestion > SIGNING_INTERVAL_CONGESTION);
    assert_eq!(load.proposed_signing_interval, 3);
}

/// Returns how long a listener waits before it checks an urgent bundle, if its last check took `delay_ms` too long.
fn measure_verification_pause_ms(delay_ms: Ms) -> Option<Ms> {
    let (mut context, identities) = create_context(SLOT - 6);
    let mut intake = Intake::default();
    let add_run = |intake: &mut Intake, context: &mut NodeState, origin| {
        let bytes = encode_bundle_item(&encode_bundle(&sign_run(origin)));
        let item = Received {
            id: compute_item_id(&bytes),
            bytes: bytes.into(),
            is_signed: true,
            sender: None,
        };
        intake.add_bundle(&mut context.narrow(), item, true);
    };
    let take_job = |intake: &mut Intake, context: &mut NodeState| {
        intake.poll(&mut context.narrow());
        context
            .verifications
            .pop()
            .map(|verification| verification.job)
    };
    add_run(&mut intake, &mut context, &identities[1]);
    let job = take_job(&mut intake, &mut context)?;
    let (duration_ms, verdicts) = ((job.estimate_micros() / 1000) as Ms + delay_ms, job.run());
    set_slot_age(&mut context, duration_ms);
    intake.handle_verdicts(&mut context.narrow(), &mut Acceptance::default(), verdicts);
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
        (context.replica.ledger).insert_run(&sign_run_in_slot(&identities[1], slot).runs()[0]);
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
    context.replica.ledger.insert_run(&cut_run);
    assert!(is_beyond_ledger(&context, &late_bundle));
}
