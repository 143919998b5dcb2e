//! What a full quota displaces, how long answers last, and what costs no rate.

use firemesh_types::{MessageRefusal, ZoneKind};

use super::zones::create_zone;
use super::*;

const ORDER_QUOTA: u64 = 1024;

fn create_order(supersedes: Option<MessageId>) -> MessageBody {
    MessageBody::Order {
        text: "Withdraw".to_owned(),
        addressees: [UnitId(CREW as u16)].into_iter().collect(),
        supersedes,
    }
}

fn create_receipt(target: &SignedMessage, state: ReceiptState) -> MessageBody {
    let message = get_id(target);
    MessageBody::Receipt { message, state }
}

/// Signs `body` as the unit `index`, a minute after the last request.
fn send_body(
    fleet: &Fleet,
    node: &mut Node,
    index: usize,
    body: MessageBody,
) -> Result<MessageId, MessageRefusal> {
    node.now = node.now + Duration::from_secs(60);
    node.run_author(fleet, |store, signatory| {
        let identity = &fleet.identities[index];
        let signatory = Signatory {
            identity,
            ..signatory
        };
        let mut author = MessageAuthor::new([0; 32]);
        Ok(author.sign_bodies(store, signatory, &[body])?[0])
    })
}

#[test]
fn full_quota_of_orders_displaces_only_one_that_has_ended() {
    let fleet = Fleet::enroll();
    let mut node = fleet.start_node();
    let foreign = fleet.sign(1, 0, create_order(None));
    let orders = Vec::from_iter((0..ORDER_QUOTA).map(|serial| {
        let supersedes = (serial == 2).then(|| get_id(&foreign));
        fleet.sign(COMMAND, serial, create_order(supersedes))
    }));
    assert!(
        orders
            .iter()
            .chain([&foreign])
            .all(|order| node.merge(order))
    );
    let refuse_for = |index: usize| {
        Err(MessageRefusal::TooManyOrders(
            ORDER_QUOTA as usize,
            get_id(&orders[index]),
        ))
    };
    let acknowledge = |node: &mut Node, index: usize| {
        let body = create_receipt(&orders[index], ReceiptState::Acknowledged);
        assert!(node.merge(&fleet.sign(CREW, 0, body)));
    };
    assert_eq!(
        send_body(&fleet, &mut node, COMMAND, create_order(None)),
        refuse_for(0)
    );
    acknowledge(&mut node, 0);
    send_body(&fleet, &mut node, COMMAND, create_order(None)).unwrap();
    assert_eq!(
        send_body(&fleet, &mut node, COMMAND, create_order(None)),
        refuse_for(1)
    );
    send_body(
        &fleet,
        &mut node,
        COMMAND,
        create_order(Some(get_id(&orders[1]))),
    )
    .unwrap();
    // Without it, the order of the other key would be in force again.
    acknowledge(&mut node, 2);
    assert_eq!(
        send_body(&fleet, &mut node, COMMAND, create_order(None)),
        refuse_for(2)
    );
}

#[test]
fn order_is_superseded_only_once() {
    let fleet = Fleet::enroll();
    let mut node = fleet.start_node();
    let mut send_order =
        |supersedes| send_body(&fleet, &mut node, COMMAND, create_order(supersedes));
    let first = send_order(None).unwrap();
    let second = send_order(Some(first)).unwrap();
    assert_eq!(
        send_order(Some(first)),
        Err(MessageRefusal::AlreadySuperseded(second))
    );
    send_order(Some(second)).unwrap();
}

#[test]
fn successor_and_receipt_last_as_long_as_their_order() {
    let fleet = Fleet::enroll();
    let stamp = MessageStamp {
        time_ms: Some(NOW_MS + 60_000),
        ..create_stamp(0)
    };
    let order = SignedMessage::sign(&fleet.identities[1], stamp, create_order(None), None).unwrap();
    let successor = fleet.sign(COMMAND, 0, create_order(Some(get_id(&order))));
    let receipt = fleet.sign(CREW, 0, create_receipt(&order, ReceiptState::Acknowledged));
    let (mut veteran, mut newcomer) = (fleet.start_node(), fleet.start_node());
    veteran.merge_slowly([&order, &successor, &receipt]);
    for node in [&mut veteran, &mut newcomer] {
        node.time_ms = Some(NOW_MS + DAY_MS);
        node.refresh();
    }
    newcomer.merge_slowly([&order, &successor, &receipt]);
    for node in [&mut veteran, &mut newcomer] {
        node.assert_shares(&[&order, &successor, &receipt]);
        node.time_ms = Some(NOW_MS + DAY_MS + 60_000);
        node.refresh();
        node.assert_shares(&[]);
    }
}

#[test]
fn chain_of_orders_expires_at_once() {
    let fleet = Fleet::enroll();
    let (mut node, mut supersedes) = (fleet.start_node(), None);
    for _ in 0..20 {
        supersedes = send_body(&fleet, &mut node, COMMAND, create_order(supersedes)).ok();
    }
    assert_eq!(node.list_shared().len(), 20);
    node.time_ms = Some(NOW_MS + DAY_MS);
    node.refresh();
    node.assert_shares(&[]);
}

#[test]
fn open_emergency_outlasts_any_number_of_presses_and_beacon_tests() {
    let fleet = Fleet::enroll();
    let mut node = fleet.start_node();
    let create_emergency = |text: &str| MessageBody::Emergency {
        text: text.to_owned(),
    };
    send_body(&fleet, &mut node, CREW, create_emergency("Two burned")).unwrap();
    for press_index in 0..100 {
        let target = send_body(&fleet, &mut node, CREW, create_emergency("")).unwrap();
        if press_index >= 40 {
            let on_behalf_of = None;
            send_body(
                &fleet,
                &mut node,
                CREW,
                MessageBody::Cancellation {
                    target,
                    on_behalf_of,
                },
            )
            .unwrap();
        }
        let shared = node.list_shared().into_iter();
        let mut shared = shared
            .map(|bytes| SignedMessage::verify(&bytes, &|key| node.directory.get_certificate(key)));
        assert!(
            shared.any(|held| held.unwrap().get_message().body == create_emergency("Two burned")),
            "press {press_index}"
        );
    }
}

#[test]
fn emergency_needs_no_rate_while_few_of_its_key_are_open() {
    let fleet = Fleet::enroll();
    let mut node = fleet.start_node();
    for serial in 0..EMERGENCY_QUOTA * 2 {
        let emergency = fleet.raise_emergency(CREW, serial);
        assert!(
            node.merge(&emergency) && node.merge(&fleet.cancel(CREW, &emergency)),
            "serial {serial}"
        );
    }
}

#[test]
fn restarted_node_takes_a_whole_quota_and_the_signers_burst_at_once() {
    let fleet = Fleet::enroll();
    let mut node = fleet.start_node();
    let sign_zone = |serial| {
        fleet.sign(
            COMMAND,
            serial,
            create_zone(ZoneKind::SafetyZone, 100 + serial as i64),
        )
    };
    node.run_author(&fleet, |store, signatory| {
        (0..64).for_each(|serial| {
            store.load_message(signatory.context, sign_zone(serial), Origin::Mesh)
        });
    });
    assert!((64..2 * 64 + 72).all(|serial| node.merge(&sign_zone(serial))));
}

#[test]
fn text_of_a_command_role_is_displaced_only_after_another_has_received_it() {
    let fleet = Fleet::enroll();
    let mut node = fleet.start_node();
    let body = MessageBody::Text {
        text: "Water".to_owned(),
    };
    let texts = Vec::from_iter((0..16).map(|serial| fleet.sign(COMMAND, serial, body.clone())));
    node.merge_slowly(&texts);
    for (receiver, is_refused) in [(CREW, true), (COMMAND, true), (1, false)] {
        node.merge(&fleet.sign(
            receiver,
            0,
            create_receipt(&texts[0], ReceiptState::Received),
        ));
        let result = send_body(&fleet, &mut node, COMMAND, body.clone());
        assert_eq!(
            result.err(),
            is_refused.then_some(MessageRefusal::UnreceivedTexts(16))
        );
    }
}

#[test]
fn what_expires_under_a_doubted_time_returns_with_its_answers_when_that_is_corrected() {
    for is_time_doubted in [true, false] {
        let fleet = Fleet::enroll();
        let order = fleet.send_order(COMMAND, 0);
        let receipt = fleet.sign(CREW, 0, create_receipt(&order, ReceiptState::Acknowledged));
        let withdrawal = fleet.cancel(
            COMMAND,
            &fleet.sign(COMMAND, 0, create_zone(ZoneKind::SafetyZone, 100)),
        );
        let mut node = fleet.start_node();
        node.merge_slowly([&order, &receipt, &withdrawal]);
        (node.time_ms, node.store.is_time_doubted) = (Some(NOW_MS + DAY_MS), is_time_doubted);
        node.refresh();
        node.assert_shares(&[]);
        (node.time_ms, node.store.is_time_doubted) = (Some(NOW_MS), false);
        node.refresh();
        node.assert_shares(&[&order, &receipt, &withdrawal][..3 * usize::from(is_time_doubted)]);
    }
}

#[test]
fn acknowledgement_that_no_tally_lists_is_a_record_too() {
    let fleet = Fleet::enroll();
    let order = send_order_to(&fleet, 9, 0);
    let (mut node, mut author) = receive_orders(&fleet, std::slice::from_ref(&order));
    let body = create_receipt(&order, ReceiptState::Acknowledged);
    (node.run_author(&fleet, |store, signatory| {
        author.sign_bodies(store, signatory, &[body])
    }))
    .unwrap();
    let counts = [(); 7].map(|()| {
        (
            begin_run(&fleet, &mut node, &mut author).len(),
            node.list_shared().len(),
        )
    });
    assert_eq!(
        counts,
        [(1, 1), (1, 1), (1, 1), (1, 1), (0, 1), (1, 2), (0, 2)]
    );
}

#[test]
fn undated_order_does_not_return_after_its_dated_version_has_expired() {
    let fleet = Fleet::enroll();
    let identity = &fleet.identities[COMMAND];
    let undated =
        SignedMessage::sign(identity, MessageStamp::default(), create_order(None), None).unwrap();
    let dated = undated.sign_again(identity, NOW_MS).unwrap();
    let (mut node, mut absent) = (fleet.start_node(), fleet.start_node());
    assert!(node.merge(&dated) && absent.merge(&undated));
    for node in [&mut node, &mut absent] {
        node.time_ms = Some(NOW_MS + DAY_MS);
        node.refresh();
        node.store.take_changes();
    }
    assert!(!node.merge(&undated) && absent.merge(&dated));
    let changes = absent.store.take_changes();
    assert!(
        matches!(
            changes[..],
            [
                MessageChange::Unshared(_),
                MessageChange::Removed(_),
                MessageChange::Shared(..)
            ]
        ),
        "{changes:?}"
    );
}

#[test]
fn emergency_of_a_restored_disk_is_not_raised_again_when_later_ones_displace_it() {
    let fleet = Fleet::enroll();
    let raise_emergency = |serial: u64| {
        let stamp = MessageStamp {
            time_ms: Some(NOW_MS - 100 + serial as i64),
            ..create_stamp(serial)
        };
        let body = MessageBody::Emergency {
            text: String::new(),
        };
        SignedMessage::sign(&fleet.identities[CREW], stamp, body, None).unwrap()
    };
    let (mut node, mut author) = (fleet.start_node(), MessageAuthor::new([0; 32]));
    node.run_author(&fleet, |store, signatory| {
        store.load_message(signatory.context, raise_emergency(0), Origin::Own);
        author.resume_emergencies(store);
    });
    assert!(
        (1..=EMERGENCY_QUOTA)
            .all(|serial| node.merge(&fleet.cancel(CREW, &raise_emergency(serial))))
    );
    repeat_displaced(&fleet, &mut node, &mut author);
    assert_eq!(author.take_signed_messages(), []);
}

#[test]
fn tombstone_of_a_successor_takes_the_expired_order_with_it() {
    let fleet = Fleet::enroll();
    let (identity, order) = (&fleet.identities[1], fleet.send_order(COMMAND, 0));
    let body = create_order(Some(get_id(&order)));
    let undated = SignedMessage::sign(identity, MessageStamp::default(), body, None).unwrap();
    let tombstone = undated.sign_again(identity, NOW_MS).unwrap();
    let mut node = fleet.start_node();
    node.merge_slowly([&order, &undated]);
    node.time_ms = Some(NOW_MS + DAY_MS);
    node.merge(&tombstone);
    node.assert_shares(&[&tombstone]);
}

#[test]
fn emergency_that_was_open_at_a_press_is_raised_again_if_those_of_a_lost_disk_displace_it() {
    let fleet = Fleet::enroll();
    let (mut node, mut author) = (fleet.start_node(), MessageAuthor::new([0; 32]));
    let [open, press] = ["Two burned", ""].map(|text| MessageBody::Emergency {
        text: text.to_owned(),
    });
    node.merge(&fleet.sign(CREW, 0, open.clone()));
    (node.run_author(&fleet, |store, signatory| {
        author.sign_bodies(store, signatory, &[press])
    }))
    .unwrap();
    for serial in 1..EMERGENCY_QUOTA {
        node.merge(&fleet.cancel(CREW, &fleet.raise_emergency(CREW, serial)));
    }
    repeat_displaced(&fleet, &mut node, &mut author);
    assert_eq!(author.take_signed_messages().pop().unwrap().body, open);
}

/// The known issue "A quota can still displace a message in force".
#[test]
#[should_panic(expected = "the open emergency is displaced")]
fn open_emergency_outlasts_a_quota_of_a_disk_that_lacks_it() {
    let fleet = Fleet::enroll();
    let (mut node, open) = (fleet.start_node(), fleet.raise_emergency(CREW, 0));
    node.merge(&open);
    for serial in 1..=EMERGENCY_QUOTA {
        node.merge(&fleet.cancel(CREW, &fleet.raise_emergency(CREW, serial)));
    }
    assert!(
        node.list_shared().contains(open.get_bytes()),
        "the open emergency is displaced"
    );
}

/// The same known issue.
#[test]
#[should_panic(expected = "the open emergency is displaced")]
fn seventeenth_open_emergency_displaces_none() {
    let fleet = Fleet::enroll();
    let mut node = fleet.start_node();
    for index in 0..=EMERGENCY_QUOTA {
        let text = format!("Danger {index}");
        send_body(&fleet, &mut node, CREW, MessageBody::Emergency { text }).unwrap();
    }
    assert!(
        node.list_shared().len() as u64 > EMERGENCY_QUOTA,
        "the open emergency is displaced"
    );
}

/// The known issue "A displaced message can return". Version 0.5.0 stores a key's last four emergencies.
#[test]
#[should_panic(expected = "the cancelled emergency has returned")]
fn emergency_that_the_previous_release_displaced_stays_cancelled() {
    let fleet = Fleet::enroll();
    let mut node = fleet.start_node();
    for serial in 1..=4 {
        assert!(node.merge(&fleet.cancel(CREW, &fleet.raise_emergency(CREW, serial))));
    }
    assert!(
        !node.merge(&fleet.raise_emergency(CREW, 0)),
        "the cancelled emergency has returned"
    );
}
