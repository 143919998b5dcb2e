//! What witnesses sign for the messages of a retired key.

use firemesh_types::{MessageRefusal, ZoneKind};

use super::zones::create_zone;
use super::*;

const SECOND_COMMAND: usize = 1;

fn supersede_order(fleet: &Fleet, index: usize, order: &SignedMessage) -> SignedMessage {
    let body = MessageBody::Order {
        text: "Hold".to_owned(),
        addressees: (0..4).map(UnitId).collect(),
        supersedes: Some(get_id(order)),
    };
    fleet.sign(index, 1, body)
}

/// Returns what unit `index` signs in the first 20 s after it learns of the fleet's revocations.
fn list_repeats(fleet: &Fleet, node: &mut Node, index: usize) -> Vec<MessageBody> {
    node.directory = fleet.load_directory();
    let mut author = MessageAuthor::new([0; 32]);
    for _ in 0..20 {
        node.now = node.now + Duration::from_secs(1);
        node.refresh();
        node.run_author(fleet, |store, signatory| {
            let identity = &fleet.identities[index];
            author.repeat_retired(
                store,
                Signatory {
                    identity,
                    ..signatory
                },
            );
        });
    }
    let messages = author.take_signed_messages().into_iter();
    Vec::from_iter(messages.map(|message| message.body))
}

#[test]
fn one_witness_suffices_unless_it_lacks_the_command_role_and_another_has_it() {
    for (issuer, witnesses, expected_counts) in [
        (COMMAND, [CREW, 3, SECOND_COMMAND], [1, 0, 1]),
        (SECOND_COMMAND, [CREW, SECOND_COMMAND, 3], [1, 1, 0]),
    ] {
        let mut fleet = Fleet::enroll();
        let (mut node, order) = (fleet.start_node(), fleet.send_order(issuer, 0));
        node.merge_slowly([&order, &supersede_order(&fleet, COMMAND, &order)]);
        fleet.revoke(COMMAND);
        let counts = witnesses.map(|index| list_repeats(&fleet, &mut node, index).len());
        assert_eq!(counts, expected_counts, "issuer {issuer}");
        let order_count = usize::from(issuer != COMMAND);
        assert_eq!(node.list_shared().len(), order_count + 1);
    }
}

#[test]
fn supersession_needs_the_signed_successor_of_its_order() {
    let fleet = Fleet::enroll();
    let orders = [0, 1].map(|serial| fleet.send_order(COMMAND, serial));
    let successors = (orders.each_ref()).map(|order| supersede_order(&fleet, COMMAND, order));
    let sign = |successor, evidence| {
        let (order, successor) = (get_id(&orders[0]), get_id(successor));
        let body = MessageBody::Supersession { order, successor };
        SignedMessage::sign(&fleet.identities[CREW], create_stamp(0), body, evidence)
    };
    assert!(sign(&successors[0], Some(&successors[0])).is_ok());
    for (successor, evidence) in [
        (&successors[0], None),
        (&successors[0], Some(&successors[1])),
        (&successors[1], Some(&successors[1])),
    ] {
        let result = sign(successor, evidence);
        assert!(matches!(result, Err(MessageRefusal::UnknownMessage(_))));
    }
}

#[test]
fn command_repeats_a_revoked_keys_withdrawal_of_a_safety_zone_and_not_of_a_hazard() {
    for (kind, expected_count) in [(ZoneKind::SafetyZone, 1), (ZoneKind::DropZone, 0)] {
        let mut fleet = Fleet::enroll();
        let zone = fleet.sign(SECOND_COMMAND, 0, create_zone(kind, 3600));
        let mut node = fleet.start_node();
        node.merge(&fleet.cancel(COMMAND, &zone));
        fleet.revoke(COMMAND);
        let repeats = list_repeats(&fleet, &mut node, SECOND_COMMAND);
        assert_eq!(repeats.len(), expected_count, "{kind:?}");
    }
}
