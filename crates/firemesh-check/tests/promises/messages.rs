use firemesh_check::record::{DiskMode, TruthEvent};
use firemesh_check::report::MessageKind;
use firemesh_check::{Clause, Promise};
use firemesh_types::{
    DutyState, FeedEvent, Message, MessageBody, MessageId, ReceiptState, ShownMessage, Trust,
    UnitRole, Zone, ZoneKind, ZoneShape,
};

use crate::fixture::*;

const ISSUER: usize = 0;
const CREW: usize = 1;

fn create_message(index: usize, id: u8, body: MessageBody) -> Message {
    Message {
        id: MessageId([id; 20]),
        key: create_key(index, 0),
        time_ms: None,
        serial: 0,
        body,
    }
}

fn create_emergency() -> Message {
    let text = "Overrun".to_owned();
    create_message(CREW, 1, MessageBody::Emergency { text })
}

fn create_order() -> Message {
    let body = MessageBody::Order {
        text: "Withdraw".to_owned(),
        addressees: [to_unit(CREW)].into_iter().collect(),
        supersedes: None,
    };
    create_message(ISSUER, 2, body)
}

fn create_receipt(state: ReceiptState) -> Message {
    let message = create_order().id;
    create_message(
        CREW,
        3 + state as u8,
        MessageBody::Receipt { message, state },
    )
}

fn create_tally() -> Message {
    let body = MessageBody::Tally {
        order: create_order().id,
        received: Default::default(),
        acknowledged: [to_unit(CREW)].into_iter().collect(),
    };
    create_message(ISSUER, 5, body)
}

fn show(run: &mut Run, observer: usize, time_s: f64, message: &Message) {
    let (message, trust) = (message.clone(), Trust::Trusted);
    let event = FeedEvent::MessageShown(Box::new(ShownMessage { message, trust }));
    run.publish(observer, time_s, event);
}

fn sign(run: &mut Run, time_s: f64, message: &Message) {
    let index = message.key.unit.to_index();
    run.publish(
        index,
        time_s,
        FeedEvent::MessageSigned(message.clone().into()),
    );
    show(run, index, time_s, message);
}

fn request(run: &mut Run, time_s: f64, message: &Message) {
    let (unit, body) = (message.key.unit, message.body.clone());
    (run.truth).push((time_s, TruthEvent::MessageRequested { unit, body }));
}

/// The emergency is raised at 12 s. Node 0 shows it after 1 s, and node 2 at each of `shown_times_s`.
fn raise_emergency(run: Run, shown_times_s: &[f64]) -> Run {
    let (mut run, emergency) = (run.play(), create_emergency());
    request(&mut run, 12.0, &emergency);
    sign(&mut run, 12.0, &emergency);
    show(&mut run, 0, 13.0, &emergency);
    for time_s in shown_times_s {
        show(&mut run, 2, *time_s, &emergency);
    }
    run
}

/// The order is sent at 12 s, shown by its addressee at 13 s and acknowledged at 15 s.
fn send_order(received_s: f64, acknowledged_s: f64) -> Run {
    let (mut run, order) = (Run::new(3, 40.0).play(), create_order());
    let (unit, role) = (to_unit(ISSUER), UnitRole::Command);
    (run.truth).push((0.0, TruthEvent::RoleCertified { unit, role }));
    request(&mut run, 12.0, &order);
    sign(&mut run, 12.0, &order);
    show(&mut run, CREW, 13.0, &order);
    let receipts = [ReceiptState::Received, ReceiptState::Acknowledged].map(create_receipt);
    sign(&mut run, 13.5, &receipts[0]);
    request(&mut run, 15.0, &receipts[1]);
    sign(&mut run, 15.0, &receipts[1]);
    show(&mut run, ISSUER, received_s, &receipts[0]);
    show(&mut run, ISSUER, acknowledged_s, &receipts[1]);
    run
}

#[test]
fn run_without_messages_does_not_test_the_promise() {
    let report = Run::new(3, 20.0).play().assert_passes();
    assert_eq!(report.promises[&Promise::Messages].checked, 0);
}

#[test]
fn every_connected_node_shows_an_emergency_within_three_seconds() {
    let report = raise_emergency(Run::new(3, 40.0), &[15.0]).assert_passes();
    assert_eq!(
        report.latency_messages_ms[&MessageKind::Emergency].max,
        3000
    );
    for shown_times_s in [&[15.01][..], &[]] {
        raise_emergency(Run::new(3, 40.0), shown_times_s)
            .assert_violations(&[(Clause::LateMessage, 1)]);
    }
}

#[test]
fn request_that_is_never_signed_is_late_everywhere() {
    let mut run = Run::new(3, 40.0).play();
    request(&mut run, 12.0, &create_emergency());
    run.assert_violations(&[(Clause::LateMessage, 3)]);
}

#[test]
fn node_behind_a_partition_has_ten_seconds_from_the_heal() {
    let run = Run::new(3, 40.0).with(|run| run.partition(&[0, 0, 1], 11.0..20.0));
    raise_emergency(run.clone(), &[30.0]).assert_passes();
    raise_emergency(run, &[30.01]).assert_violations(&[(Clause::MessageNotShown, 1)]);
}

#[test]
fn node_with_an_empty_disk_has_ten_seconds_from_its_start() {
    let run = Run::new(3, 40.0).with(|run| run.restart(2, 18.0..20.0, DiskMode::Empty));
    raise_emergency(run.clone(), &[13.0, 30.0]).assert_passes();
    raise_emergency(run, &[13.0, 30.01]).assert_violations(&[(Clause::MessageNotShown, 1)]);
}

#[test]
fn lone_node_keeps_an_emergency_on_an_intact_disk() {
    for (disk, expected) in [
        (DiskMode::Empty, &[][..]),
        (DiskMode::PowerLoss, &[(Clause::MessageNotShown, 1)]),
    ] {
        let run = Run::new(3, 40.0).with(|run| {
            run.restart(2, 18.0..20.0, disk);
            run.partition(&[0, 0, 1], 19.0..50.0);
        });
        raise_emergency(run, &[13.0]).assert_violations(expected);
    }
}

#[test]
fn emergency_that_every_node_drops_is_missing() {
    let mut run = raise_emergency(Run::new(3, 40.0), &[13.0]);
    (0..3).for_each(|index| {
        run.publish(
            index,
            25.0,
            FeedEvent::MessageRemoved(create_emergency().id),
        )
    });
    run.assert_violations(&[(Clause::MessageNotShown, 3)]);
}

#[test]
fn issuer_shows_each_state_of_a_receipt_within_ten_seconds() {
    send_order(23.0, 25.0).assert_passes();
    send_order(23.01, 25.0).assert_violations(&[(Clause::LateReceipt, 1)]);
    send_order(23.0, 25.01).assert_violations(&[(Clause::LateReceipt, 1)]);
}

#[test]
fn only_a_tally_may_replace_a_receipt_at_the_issuer() {
    let mut run = send_order(14.0, 16.0);
    for state in [ReceiptState::Received, ReceiptState::Acknowledged] {
        run.publish(
            ISSUER,
            28.0,
            FeedEvent::MessageRemoved(create_receipt(state).id),
        );
    }
    run.assert_violations(&[(Clause::MessageNotShown, 2)]);
    sign(&mut run, 28.0, &create_tally());
    run.assert_passes();
}

#[test]
fn altered_message_or_invented_receipt_is_unsigned() {
    let altered = Message {
        body: MessageBody::Emergency {
            text: String::new(),
        },
        ..create_emergency()
    };
    raise_emergency(Run::new(3, 40.0), &[13.0])
        .with(|run| show(run, 2, 20.0, &altered))
        .assert_violations(&[(Clause::UnsignedMessage, 1)]);

    let mut tally = create_tally();
    if let MessageBody::Tally { received, .. } = &mut tally.body {
        *received = [to_unit(2)].into_iter().collect();
    }
    (send_order(14.0, 16.0).with(|run| sign(run, 20.0, &tally)))
        .assert_violations(&[(Clause::UnsignedMessage, 1)]);
}

#[test]
fn order_or_foreign_cancellation_needs_the_role() {
    let body = MessageBody::Cancellation {
        target: create_emergency().id,
        on_behalf_of: None,
    };
    let run = raise_emergency(Run::new(3, 40.0), &[13.0]);
    for message in [create_order(), create_message(2, 9, body.clone())] {
        (run.with(|run| sign(run, 20.0, &message)))
            .assert_violations(&[(Clause::UnauthorizedMessage, 1)]);
    }
    (run.with(|run| sign(run, 20.0, &create_message(CREW, 9, body)))).assert_passes();
}

#[test]
fn only_an_emergency_is_newly_shown_under_a_retired_key() {
    let mut run = Run::new(4, 40.0);
    run.start_rogue(3, "replay", 11.0);
    let mut run = run.play_with(|origin, _, _| (origin != 3).then_some(LATENCY_S));
    run.publish(0, 15.0, FeedEvent::KeyRevoked(create_key(3, 0)));
    let text = "Help".to_owned();
    show(
        &mut run,
        0,
        20.0,
        &create_message(3, 8, MessageBody::Emergency { text: text.clone() }),
    );
    run.assert_passes();
    show(
        &mut run,
        0,
        20.0,
        &create_message(3, 9, MessageBody::Text { text }),
    );
    run.assert_violations(&[(Clause::UnauthorizedMessage, 1)]);
}

#[test]
fn hazard_division_or_stand_down_of_a_retired_key_needs_a_flag() {
    let mut run = Run::new(4, 40.0);
    run.start_rogue(3, "replay", 11.0);
    let mut run = run.play_with(|origin, _, _| (origin != 3).then_some(LATENCY_S));
    let (unit, role) = (to_unit(3), UnitRole::Command);
    (run.truth).push((0.0, TruthEvent::RoleCertified { unit, role }));
    run.publish(0, 15.0, FeedEvent::KeyRevoked(create_key(3, 0)));
    let create_zone = |kind| {
        MessageBody::Zone(
            Zone {
                kind,
                name: String::new(),
                shape: ZoneShape::Line(Vec::new()),
                expiry_ms: 0,
                drawing_tag: None,
                excluded_keys: Vec::new(),
            }
            .into(),
        )
    };
    let (division, state) = ("B".to_owned(), DutyState::Released);
    for (body, allowed_trusts) in [
        (
            create_zone(ZoneKind::DropZone),
            &[Trust::Revoked, Trust::Replaced][..],
        ),
        (create_zone(ZoneKind::SafetyZone), &[]),
        (
            MessageBody::Division { unit, division },
            &[Trust::Revoked, Trust::Replaced],
        ),
        (MessageBody::Duty { unit, state }, &[Trust::Revoked]),
    ] {
        for trust in [Trust::Trusted, Trust::Revoked, Trust::Replaced] {
            let message = create_message(3, 8, body.clone());
            let event = FeedEvent::MessageShown(Box::new(ShownMessage { message, trust }));
            let run = run.with(|run| run.publish(0, 20.0, event));
            if allowed_trusts.contains(&trust) {
                run.assert_passes();
            } else {
                run.assert_violations(&[(Clause::UnauthorizedMessage, 1)]);
            }
        }
    }
}
