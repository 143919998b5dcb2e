//! The alarms of a dialer whose key is not trusted.

use firemesh_log::{MessageStamp, SignedMessage, peek_message};
use firemesh_types::{DutyState, MessageBody};

use super::*;

fn create_bodies(index: usize) -> [MessageBody; 2] {
    let (unit, state) = (UnitId(index as u16), DutyState::OffShift);
    let text = "Cut off".to_owned();
    [
        MessageBody::Duty { unit, state },
        MessageBody::Emergency { text },
    ]
}

/// Returns a hub that has refused the revoked source.
fn start_refusing_hub() -> Hub {
    let mut hub = Hub::start();
    let records = (hub.authority).revoke(&[UnitId(SOURCE as u16)], START_MS + 900_000, &[9; 32]);
    (records.unwrap().iter()).for_each(|record| hub.handle_input(Input::VerifiedRecord(record)));
    hub.connect_peer(CLIENT);
    hub.sent.clear();
    hub.receive_hello(SOURCE, [1; 32], true);
    hub
}

#[track_caller]
fn assert_only_refused(hub: &Hub) {
    let sent = Vec::from_iter(
        hub.sent[&SOURCE]
            .iter()
            .map(|bytes| BackhaulMessage::decode(bytes)),
    );
    assert!(
        matches!(sent[..], [Some(BackhaulMessage::Refusal { .. })]),
        "{sent:?}"
    );
    assert_eq!(
        hub.close_reasons.get(&SOURCE),
        Some(&CloseReason::KeyNotTrusted)
    );
}

#[test]
fn hub_takes_only_the_alarms_of_a_revoked_dialer_and_sends_it_nothing() {
    let mut hub = start_refusing_hub();
    let messages = create_bodies(SOURCE).map(|body| {
        SignedMessage::sign(&hub.identities[SOURCE], MessageStamp::default(), body, None).unwrap()
    });
    let encodings = messages.each_ref().map(|signed| &signed.get_bytes()[..]);
    hub.receive_message(SOURCE, BackhaulMessage::Alarms(encodings.to_vec()));
    hub.advance_slots(1);
    let mut payloads = hub.take_payloads(CLIENT);
    payloads.retain(|bytes| peek_message(bytes).is_some());
    assert_eq!(payloads, [encodings[1]]);
    assert_only_refused(&hub);
}

#[test]
fn hub_closes_a_revoked_dialer_that_sends_nothing() {
    let mut hub = start_refusing_hub();
    hub.advance_slots(10);
    assert_only_refused(&hub);
}

#[test]
fn dialer_answers_only_an_authentic_refusal_with_its_alarms() {
    for (binding, expected_count) in [([1; 32], 1), ([2; 32], 0)] {
        let (mut node, bodies) = (Hub::start(), create_bodies(0));
        (bodies.chunks(1)).for_each(|body| node.handle_input(Input::Messages(body)));
        let opened = BackhaulEvent::Opened {
            binding: [1; 32],
            is_dialer: true,
        };
        node.handle_input(Input::Backhaul(ConnectionId(SOURCE as u64), opened));
        node.sent.clear();
        let identity = &node.identities[SOURCE];
        let certificate = &Record::Certificate(identity.certificate.clone()).encode();
        let signature = identity.sign_binding(&binding, false);
        node.receive_message(
            SOURCE,
            BackhaulMessage::Refusal {
                certificate,
                signature,
            },
        );
        let sent = node.sent.remove(&SOURCE).unwrap_or_default();
        assert_eq!(sent.len(), expected_count);
        for bytes in sent {
            let Some(BackhaulMessage::Alarms(alarms)) = BackhaulMessage::decode(&bytes) else {
                panic!("the dialer has sent {bytes:?}");
            };
            let alarms = Vec::from_iter(alarms.iter().map(|alarm| peek_message(alarm).unwrap().1));
            assert_eq!(alarms, bodies[1..]);
        }
    }
}

#[test]
fn damaged_alarms_add_no_message() {
    let sample = start_refusing_hub();
    let [_, body] = create_bodies(SOURCE);
    let signed = SignedMessage::sign(
        &sample.identities[SOURCE],
        MessageStamp::default(),
        body,
        None,
    );
    let encoded = BackhaulMessage::Alarms(vec![signed.unwrap().get_bytes()]).encode();
    let mut hub = sample;
    for index in 0..encoded.len() {
        let mut changed = encoded.to_vec();
        changed[index] ^= 1 << (index % 8);
        for bytes in [&changed[..], &encoded[..index]] {
            let event = BackhaulEvent::Received(bytes.into());
            hub.handle_input(Input::Backhaul(ConnectionId(SOURCE as u64), event));
            assert!(hub.close_reasons.remove(&SOURCE).is_some());
            hub.receive_hello(SOURCE, [1; 32], true);
        }
    }
    assert!(!(hub.feed.iter()).any(|event| matches!(event, FeedEvent::MessageShown(_))));
}
