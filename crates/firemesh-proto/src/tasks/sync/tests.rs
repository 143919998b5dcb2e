//! What forged frames and lost devices can draw from one node.

use firemesh_dissemination::testing::{SLOT, SLOT_MS, create_context, set_slot_age};
use firemesh_dissemination::view::NodeState;
use firemesh_dissemination::wire::broadcast::OVERHEAD_BYTES;
use firemesh_link::work_stamp::{STAMP_LEVEL_COUNT, StampSearch};
use firemesh_log::{Authority, MessageStamp, Record, SignedMessage, compress_record};
use firemesh_sync::records::compute_record_id;
use firemesh_sync::{Status, encode_fragments};
use firemesh_types::{MessageBody, Monotonic, UnitKind};

use super::*;
use crate::Boot;
use crate::composition::{add_record, start_context};
use crate::wire::sync_frame::compute_record_tag;

/// A node whose clock stands still, so that no budget refills, with one neighbour in its roster.
struct Listener {
    authority: Authority,
    context: NodeState,
    reconciler: Reconciler,
    contact: Contact,
    /// Of the frames that it receives.
    sender: UnitId,
}

const SENDER: UnitId = UnitId(1);

impl Listener {
    fn new() -> Self {
        let mut authority = Authority::new(&[1; 32], 500);
        let [own, _] = [2, 3].map(|seed| {
            (authority.enroll(&format!("Crew {seed}"), UnitKind::Crew, &[seed; 32])).unwrap()
        });
        let identity = Arc::new(own);
        let context = start_context(&Boot {
            identity: identity.clone(),
            roster: Arc::new(authority.build_roster()),
            radio: Default::default(),
            may_relay: true,
            seed: [6; 32],
            now: Default::default(),
            wall_clock_ms: 0,
            stored: Default::default(),
        });
        Self {
            authority,
            context,
            reconciler: Reconciler::new(identity),
            contact: Contact::new(0),
            sender: SENDER,
        }
    }

    fn issue_certificate(&mut self, seed: u8) -> Vec<u8> {
        let identity =
            (self.authority).enroll(&format!("Crew {seed}"), UnitKind::Crew, &[seed; 32]);
        Record::Certificate(identity.unwrap().certificate).encode()
    }

    /// Returns the record that replaces the unit's first key.
    fn retire_key(&mut self, unit: UnitId) -> Vec<u8> {
        let identity = self
            .authority
            .rotate(unit, 0, &[8 + unit.0 as u8; 32])
            .unwrap();
        let record = Record::Certificate(identity.certificate).encode();
        assert_eq!(self.receive_record(&record, 0), Ok(()));
        record
    }

    fn compute_tag(&mut self, record: &[u8]) -> u32 {
        let key = self.context.get_receive_key(SENDER).unwrap();
        compute_record_tag(&key, compute_record_id(record))
    }

    /// Returns whether a status under `key_epoch` draws a frame.
    fn is_status_answered(&mut self, now_ms: Ms, key_epoch: u16) -> bool {
        self.context.now_ms = now_ms;
        self.context.time.now = Monotonic::from_micros(now_ms as u64 * 1000);
        self.context.link.drain_outputs().for_each(drop);
        _ = self.receive_message(
            &SyncMessage::Status(Status {
                key_epoch,
                ..Status::default()
            }),
            0,
        );
        self.context.link.drain_outputs().count() > 0
    }

    fn receive_record(&mut self, record: &[u8], credential: u32) -> Result<(), DropReason> {
        let fragment = encode_fragments(false, record, usize::MAX).remove(0);
        self.receive_message(&SyncMessage::Fragment(&fragment), credential)
    }

    fn receive_message(
        &mut self,
        message: &SyncMessage,
        credential: u32,
    ) -> Result<(), DropReason> {
        (self.reconciler)
            .handle_message(
                &mut self.context.narrow(),
                &self.contact,
                self.sender,
                message,
                credential,
            )
            .map(drop)
    }
}

fn find_stamp(record: &[u8], level: usize) -> u32 {
    let (mut search, id) = (StampSearch::default(), compute_record_id(record));
    let stamps = std::iter::repeat_with(|| search.advance(id, 0, level));
    stamps.flatten().next().unwrap()
}

/// The known issue "A very fast flooder".
#[test]
#[should_panic(expected = "the certificate is not checked")]
fn certificate_is_checked_during_a_flood_of_the_highest_stamps() {
    let mut listener = Listener::new();
    let record = listener.issue_certificate(4);
    // What junk with such stamps does, at 8 billion hashes a second.
    for budget in &mut listener.reconciler.receiver.stamp_budgets {
        assert!(budget.try_spend(listener.context.time.now, CHECK_RATE_HZ));
    }
    let result = listener.receive_record(&record, find_stamp(&record, STAMP_LEVEL_COUNT - 1));
    assert!(result.is_ok(), "the certificate is not checked");
}

#[test]
fn only_a_stamp_or_a_tag_gets_a_record_checked_during_a_flood() {
    let mut listener = Listener::new();
    let [stamped, tagged] = [4, 5].map(|seed| listener.issue_certificate(seed));
    let (tag, stamp) = (listener.compute_tag(&tagged), find_stamp(&stamped, 0));
    let mut receive_record =
        |record: &[u8], credential| listener.receive_record(record, credential);
    for _ in 0..CHECK_RATE_HZ as usize {
        assert_eq!(receive_record(&[7; 500], 0), Err(DropReason::BadSignature));
    }
    assert_eq!(receive_record(&stamped, 0), Err(DropReason::OverBudget));
    assert_eq!(receive_record(&stamped, tag), Err(DropReason::OverBudget));
    assert_eq!(receive_record(&stamped, stamp), Ok(()));
    assert_eq!(receive_record(&tagged, tag), Ok(()));
}

#[test]
fn a_flood_of_stamps_is_outbid_and_blocks_no_tag() {
    let mut listener = Listener::new();
    let [stamped, tagged] = [4, 5].map(|seed| listener.issue_certificate(seed));
    let junk = (0..=u8::MAX).map(|byte| ([byte; 500], find_stamp(&[byte; 500], 0)));
    let mut results = junk.map(|(record, stamp)| listener.receive_record(&record, stamp));
    assert!(results.any(|result| result == Err(DropReason::OverBudget)));
    let level = listener.reconciler.receiver.get_stamp_level(0);
    assert_eq!(level, 1);
    assert_eq!(
        listener.receive_record(&stamped, find_stamp(&stamped, level)),
        Ok(())
    );
    let tag = listener.compute_tag(&tagged);
    assert_eq!(listener.receive_record(&tagged, tag), Ok(()));
}

#[test]
fn a_retired_key_that_never_stops_asking_is_answered_rarely() {
    let mut listener = Listener::new();
    let identity = listener.authority.rotate(SENDER, 0, &[8; 32]).unwrap();
    let record = Record::Certificate(identity.certificate).encode();
    assert_eq!(listener.receive_record(&record, 0), Ok(()));
    let seconds =
        Vec::from_iter((1..=100).filter(|second| listener.is_status_answered(second * 1000, 0)));
    assert_eq!(seconds[..10], Vec::from_iter(1..=10));
    assert!((15..=21).contains(&seconds.len()), "{seconds:?}");
}

#[test]
fn a_retired_key_draws_few_hop_key_chunks() {
    for key_epoch in [0, u16::MAX] {
        let mut listener = Listener::new();
        for record in listener.authority.revoke(&[SENDER], 0, &[8; 32]).unwrap() {
            assert_eq!(listener.receive_record(&record.encode(), 0), Ok(()));
        }
        (listener.context.replica.records).remove_expired_hop_keys(1);
        let answer_count = (1..=100)
            .filter(|second| listener.is_status_answered(second * 1000, key_epoch))
            .count();
        assert!((15..=21).contains(&answer_count), "{answer_count}");
    }
}

#[test]
fn a_replacement_is_not_ignored_for_the_junk_of_the_old_key() {
    let mut listener = Listener::new();
    let tag = listener.compute_tag(&[7; 500]);
    assert!(listener.receive_record(&[7; 500], tag).is_err());
    assert!(!listener.context.is_credible(SENDER));
    let identity = listener.authority.rotate(SENDER, 0, &[8; 32]).unwrap();
    let record = Record::Certificate(identity.certificate).encode();
    assert_eq!(listener.receive_record(&record, 0), Ok(()));
    assert!(listener.context.is_credible(SENDER));
}

#[test]
fn a_retired_key_gets_one_answer_in_a_fallback_window_and_fewer_under_congestion() {
    for (congestion, expected_count) in [(0.0, 4), (3.0, 1)] {
        let mut listener = Listener::new();
        listener.retire_key(SENDER);
        listener.context.load.congestion = congestion;
        let times_ms = (1..=4).flat_map(|second| [0, 30, 60, 90].map(|ms| 1000 * second + ms));
        let answers = times_ms.filter(|now_ms| listener.is_status_answered(*now_ms, 0));
        assert_eq!(answers.count(), expected_count, "congestion = {congestion}");
    }
}

#[test]
fn a_listener_answers_only_the_retired_key_whose_answers_it_does_not_overhear() {
    let mut listener = Listener::new();
    let certificate = listener.issue_certificate(4);
    assert_eq!(listener.receive_record(&certificate, 0), Ok(()));
    let units = [SENDER, UnitId(2)];
    let records = units.map(|unit| listener.retire_key(unit));
    // Every node is a forwarder of round 0.
    listener.context.time.slot = 100;
    listener.context.selector.neighbour_count = 500;
    let mut answer_counts = [0; 2];
    for second in 1..=8 {
        for (unit, answer_count) in units.into_iter().zip(&mut answer_counts) {
            let now_ms = 1000 * second + 30 * Ms::from(unit.0);
            listener.sender = unit;
            *answer_count += usize::from(listener.is_status_answered(now_ms, 0));
        }
        // A neighbour's answer to the first unit has waited for the air. The second gets none.
        _ = listener.receive_record(&compress_record(&records[0]), 0);
    }
    assert!(matches!(answer_counts, [0, 5..=8]), "{answer_counts:?}");
}

#[test]
fn a_unit_that_asks_every_holder_gets_one_record_a_second() {
    let (mut context, _) = create_context(SLOT - 1);
    context.selector.forced_round = u64::MAX;
    // A copy is expensive in a full fleet.
    (context.load).update(600, 600, 10.0, [1.0, 0.0], 0.4, false);
    let mut answers = Answers::default();
    assert_eq!(answers.ration_answer(&context.narrow(), SENDER), usize::MAX);
    (0..12).for_each(|_| answers.count_request(&context.narrow(), SENDER));
    let record_counts = [0, 0, 1].map(|elapsed_s| {
        context.time.now = context.time.now + std::time::Duration::from_millis(1100 * elapsed_s);
        answers.ration_answer(&context.narrow(), SENDER)
    });
    assert_eq!(record_counts, [1, 0, 1]);
    assert_eq!(
        answers.ration_answer(&context.narrow(), UnitId(2)),
        usize::MAX
    );
}

#[test]
fn a_missing_head_is_requested_under_congestion_only_on_an_idle_channel() {
    let is_requested = |idle_share| {
        let (mut context, identities) = create_context(SLOT - 1);
        // A latency that is not recognized reads as this much congestion.
        (context.load.congestion, context.load.idle_share) = (30.0, idle_share);
        let mut summary = context.replica.summarize_collections(SLOT);
        summary.head_count = identities.len() as u16 + 1;
        let mut reconciler = Reconciler::new(context.replica.identity.clone());
        (0..8).any(|_| {
            context.now_ms += 500;
            context.link.drain_outputs().for_each(drop);
            reconciler.observe_digest(&mut context.narrow(), SENDER, SLOT, &summary);
            context.link.drain_outputs().count() > 0
        })
    };
    assert_eq!([0.0, 0.4].map(is_requested), [false, true]);
}

/// Returns a forwarder of the round before that of `SLOT`, which has just received an emergency of `age_ms`.
fn receive_emergency(age_ms: Ms) -> NodeState {
    let (mut context, identities) = create_context(SLOT - 1);
    context.selector.forced_round = context.get_round() - 1;
    set_slot_age(&mut context, SLOT_MS / 2);
    let time_ms = context.time.unix_ms - age_ms;
    let stamp = MessageStamp {
        time_ms: Some(time_ms),
        serial: time_ms as u64,
        nonce: Default::default(),
    };
    let body = MessageBody::Emergency {
        text: String::new(),
    };
    let message = SignedMessage::sign(&identities[1], stamp, body, None).unwrap();
    add_record(&mut context, false, message.get_bytes()).unwrap();
    let mut reconciler = Reconciler::new(identities[0].clone());
    assert!(reconciler.take_new_records(&mut context.narrow(), Some(SENDER), true));
    reconciler.sender.poll(&mut context.narrow());
    context
}

#[test]
fn only_the_forwarders_of_its_own_round_push_a_new_message() {
    let count_queued = |age_ms| receive_emergency(age_ms).outbox.queue.len();
    assert_eq!([0, SLOT_MS, 10_000].map(count_queued), [0, 1, 1]);
}

#[test]
fn emergency_waits_for_no_bundle_and_has_credit_for_a_repeat() {
    let context = receive_emergency(SLOT_MS);
    let item = &context.outbox.queue[0];
    assert!(item.is_preemptive());
    let frame_cost = context.load.get_cost(OVERHEAD_BYTES + item.bytes.len());
    assert!(context.outbox.push_credit >= 2.0 * frame_cost);
}
