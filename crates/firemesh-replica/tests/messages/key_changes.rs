//! What nodes hold and share after a key is replaced or revoked.

use firemesh_types::{Trust, ZoneKind};

use super::zones::create_zone;
use super::*;

const CREW_UNIT: UnitId = UnitId(CREW as u16);

/// Gives unit `index` a new key, with which the fleet then signs.
fn rotate_key(fleet: &mut Fleet, index: usize) {
    let identity = fleet.authority.rotate(UnitId(index as u16), 0, &[8; 32]);
    fleet.identities[index] = identity.unwrap();
}

fn retire_key(fleet: &mut Fleet, index: usize, trust: Trust) {
    match trust {
        Trust::Revoked => _ = fleet.revoke(index),
        _ => rotate_key(fleet, index),
    }
}

fn refresh_trust(fleet: &Fleet, node: &mut Node) {
    node.directory = fleet.load_directory();
    node.refresh();
}

fn exchange_messages(first: &mut Node, second: &mut Node) {
    (first.list_shared().iter()).for_each(|bytes| _ = second.merge_bytes(bytes));
    (second.list_shared().iter()).for_each(|bytes| _ = first.merge_bytes(bytes));
}

fn sign_duty(fleet: &Fleet, serial: u64, state: DutyState) -> SignedMessage {
    let unit = CREW_UNIT;
    fleet.sign(COMMAND, serial, MessageBody::Duty { unit, state })
}

#[test]
fn sets_converge_after_a_missed_stand_down_of_a_replaced_and_then_revoked_key() {
    let mut fleet = Fleet::enroll();
    let on_duty = sign_duty(&fleet, 1, DutyState::OnDuty);
    let off_shift = sign_duty(&fleet, 2, DutyState::OffShift);
    let (mut present, mut absent) = (fleet.start_node(), fleet.start_node());
    assert!(present.merge(&off_shift) && absent.merge(&on_duty));
    for (trust, expected) in [(Trust::Replaced, &on_duty), (Trust::Revoked, &off_shift)] {
        retire_key(&mut fleet, COMMAND, trust);
        refresh_trust(&fleet, &mut present);
        refresh_trust(&fleet, &mut absent);
        exchange_messages(&mut present, &mut absent);
        present.assert_shares(&[expected]);
        absent.assert_shares(&[expected]);
    }
}

#[test]
fn hazard_and_division_of_a_retired_key_reach_a_newcomer() {
    for trust in [Trust::Replaced, Trust::Revoked] {
        let mut fleet = Fleet::enroll();
        let (unit, division) = (CREW_UNIT, "B".to_owned());
        let messages = [
            MessageBody::Division { unit, division },
            create_zone(ZoneKind::NoFlyZone, 1000),
            create_zone(ZoneKind::SafetyZone, 1000),
        ]
        .map(|body| fleet.sign(COMMAND, 0, body));
        let mut holder = fleet.start_node();
        holder.merge_slowly(&messages);
        retire_key(&mut fleet, COMMAND, trust);
        refresh_trust(&fleet, &mut holder);
        let mut newcomer = fleet.start_node();
        exchange_messages(&mut holder, &mut newcomer);
        newcomer.assert_shares(&[&messages[0], &messages[1]]);
    }
}

/// Returns a node that holds command's cancellations of `count` zones, and their repeats under the next key.
fn rotate_after_cancellations(count: i64) -> (Node, Vec<SignedMessage>) {
    let mut fleet = Fleet::enroll();
    let zones =
        (0..count).map(|index| fleet.sign(1, 0, create_zone(ZoneKind::DropZone, 100 + index)));
    let cancellations = Vec::from_iter(zones.map(|zone| fleet.cancel(COMMAND, &zone)));
    let mut node = fleet.start_node();
    node.merge_slowly(&cancellations);
    rotate_key(&mut fleet, COMMAND);
    node.directory = fleet.load_directory();
    let identity = &fleet.identities[COMMAND];
    let repeats = (cancellations.iter()).map(|signed| signed.sign_again(identity, 0).unwrap());
    (node, repeats.collect())
}

#[test]
fn successor_key_repeats_every_cancellation_at_once() {
    let (mut node, repeats) = rotate_after_cancellations(48);
    node.refresh();
    assert!(repeats.iter().all(|repeat| node.merge(repeat)));
}

#[test]
fn repeat_by_another_unit_is_taken_before_the_next_refresh() {
    let mut fleet = Fleet::enroll();
    let emergency = fleet.raise_emergency(CREW, 0);
    let mut node = fleet.start_node();
    assert!(node.merge(&fleet.cancel(CREW, &emergency)));
    rotate_key(&mut fleet, CREW);
    node.directory = fleet.load_directory();
    let body = MessageBody::Cancellation {
        target: get_id(&emergency),
        on_behalf_of: Some(CREW_UNIT),
    };
    let identity = &fleet.identities[COMMAND];
    let repeat = SignedMessage::sign(identity, create_stamp(1), body, Some(&emergency)).unwrap();
    assert!(node.merge(&repeat));
    node.assert_shares(&[&repeat]);
}

#[test]
fn own_cancellation_replaces_an_earlier_one_of_command() {
    let fleet = Fleet::enroll();
    let emergency = fleet.raise_emergency(CREW, 0);
    let by_command = fleet.cancel(COMMAND, &emergency);
    let (identity, body) = (
        &fleet.identities[CREW],
        by_command.get_message().body.clone(),
    );
    let own = SignedMessage::sign(identity, create_stamp(1), body, Some(&emergency)).unwrap();
    for messages in [[&by_command, &own], [&own, &by_command]] {
        let mut node = fleet.start_node();
        node.merge_slowly(messages);
        node.assert_shares(&[&own]);
    }
}

#[test]
fn retired_key_signs_on_duty_and_no_stand_down() {
    let mut fleet = Fleet::enroll();
    fleet.revoke(CREW);
    let (mut node, mut author) = (fleet.start_node(), MessageAuthor::new([0; 32]));
    let results = [DutyState::OnDuty, DutyState::OffShift].map(|state| {
        let bodies = [MessageBody::Duty {
            unit: CREW_UNIT,
            state,
        }];
        node.run_author(&fleet, |store, signatory| {
            author.sign_bodies(store, signatory, &bodies).is_ok()
        })
    });
    assert_eq!(results, [true, false]);
}

/// The known issue "Messages of a retired key at a node that was away".
#[test]
#[should_panic(expected = "the newcomer lacks it")]
fn order_of_a_replaced_key_reaches_a_newcomer() {
    let fleet = Fleet::enroll();
    let order = fleet.send_order(COMMAND, 0);
    assert_reaches_newcomer(fleet, &order);
}

/// The same known issue.
#[test]
#[should_panic(expected = "the newcomer lacks it")]
fn withdrawal_of_a_hazard_by_a_replaced_key_reaches_a_newcomer() {
    let fleet = Fleet::enroll();
    let zone = fleet.sign(COMMAND, 0, create_zone(ZoneKind::DropZone, 1000));
    let withdrawal = fleet.cancel(COMMAND, &zone);
    assert_reaches_newcomer(fleet, &withdrawal);
}

/// Only a crew holds command's `message` when that key is replaced.
fn assert_reaches_newcomer(mut fleet: Fleet, message: &SignedMessage) {
    let (mut holder, mut author) = (fleet.start_node(), MessageAuthor::new([0; 32]));
    assert!(holder.merge(message));
    rotate_key(&mut fleet, COMMAND);
    for _ in 0..20 {
        holder.now = holder.now + Duration::from_secs(1);
        refresh_trust(&fleet, &mut holder);
        holder.run_author(&fleet, |store, signatory| {
            author.repeat_retired(store, signatory)
        });
    }
    let mut newcomer = fleet.start_node();
    exchange_messages(&mut holder, &mut newcomer);
    let is_shown = (newcomer.store.take_changes().iter()).any(
        |change| matches!(change, MessageChange::Shown(shown, _) if shown.message.id == get_id(message)),
    );
    assert!(is_shown, "the newcomer lacks it");
}

/// The known issue "A thief's withdrawal of the stolen post's own hazard zones".
#[test]
#[should_panic(expected = "the withdrawal has gained trust")]
fn command_repeats_no_withdrawal_of_a_revoked_keys_own_hazard() {
    let mut fleet = Fleet::enroll();
    let zone = fleet.sign(COMMAND, 0, create_zone(ZoneKind::NoFlyZone, 1000));
    let (mut node, mut author) = (fleet.start_node(), MessageAuthor::new([0; 32]));
    assert!(node.merge(&fleet.cancel(COMMAND, &zone)));
    fleet.revoke(COMMAND);
    refresh_trust(&fleet, &mut node);
    node.run_author(&fleet, |store, signatory| {
        let identity = &fleet.identities[1];
        author.repeat_retired(
            store,
            Signatory {
                identity,
                ..signatory
            },
        );
    });
    assert!(
        author.take_signed_messages().is_empty(),
        "the withdrawal has gained trust"
    );
}

/// Returns the encoding of each record that `node` has added since the last call, and its `is_transient`.
fn take_added_records(node: &mut Node) -> Vec<(Arc<[u8]>, bool)> {
    let changes = node.store.take_changes().into_iter();
    Vec::from_iter(changes.filter_map(|change| match change {
        MessageChange::Shared(record, _) => Some((record.bytes, record.is_transient)),
        _ => None,
    }))
}

#[test]
fn new_receipt_of_a_retired_keys_order_is_pushed_and_not_reconciled() {
    for trust in [Trust::Replaced, Trust::Revoked] {
        let mut fleet = Fleet::enroll();
        let order = fleet.send_order(COMMAND, 0);
        let message = get_id(&order);
        let [received, acknowledged] = [ReceiptState::Received, ReceiptState::Acknowledged]
            .map(|state| fleet.sign(CREW, 0, MessageBody::Receipt { message, state }));
        let mut node = fleet.start_node();
        assert!(node.merge(&order) && node.merge(&received));
        take_added_records(&mut node);
        retire_key(&mut fleet, COMMAND, trust);
        refresh_trust(&fleet, &mut node);
        assert_eq!(take_added_records(&mut node), []);
        assert!(node.merge(&acknowledged));
        let bytes = acknowledged.get_bytes();
        assert_eq!(take_added_records(&mut node), [(bytes.clone(), true)]);
        node.assert_shares(&[]);
        if trust == Trust::Replaced {
            let repeat = order.sign_again(&fleet.identities[COMMAND], 0).unwrap();
            assert!(node.merge(&repeat));
            assert!(take_added_records(&mut node).contains(&(bytes.clone(), false)));
            node.assert_shares(&[&repeat, &acknowledged]);
        }
    }
}

/// The known issue "A receipt of a retired key's order is sent only once".
#[test]
#[should_panic(expected = "the acknowledgement is not shared")]
fn acknowledgement_of_a_replaced_keys_order_reaches_another_holder() {
    let mut fleet = Fleet::enroll();
    let order = fleet.send_order(COMMAND, 0);
    let (mut crew, mut post) = (fleet.start_node(), fleet.start_node());
    assert!(crew.merge(&order) && post.merge(&order));
    rotate_key(&mut fleet, COMMAND);
    refresh_trust(&fleet, &mut crew);
    refresh_trust(&fleet, &mut post);
    let (message, state) = (get_id(&order), ReceiptState::Acknowledged);
    let receipt = fleet.sign(CREW, 0, MessageBody::Receipt { message, state });
    assert!(crew.merge(&receipt));
    exchange_messages(&mut crew, &mut post);
    assert!(!post.merge(&receipt), "the acknowledgement is not shared");
}

/// The known issue "A displaced message can return".
#[test]
#[should_panic(expected = "the withdrawn zone has returned")]
fn displaced_hazard_stays_withdrawn_after_a_rotation() {
    let mut fleet = Fleet::enroll();
    let zones = Vec::from_iter((0..=16).map(|index| {
        let body = create_zone(ZoneKind::SpotFire, 10_000 + index);
        fleet.sign(CREW, 0, body)
    }));
    let mut node = fleet.start_node();
    assert!(node.merge(&fleet.cancel(CREW, &zones[0])));
    node.merge_slowly(&zones[1..]);
    assert!(!node.merge(&zones[0]));
    rotate_key(&mut fleet, CREW);
    refresh_trust(&fleet, &mut node);
    for zone in &zones[1..] {
        assert!(node.merge(&zone.sign_again(&fleet.identities[CREW], 0).unwrap()));
    }
    assert!(!node.merge(&zones[0]), "the withdrawn zone has returned");
}
