//! What counts on the board under a replaced or revoked key.

use super::*;

const CREW: UnitId = UnitId(2);
const COMMAND: UnitId = UnitId(0);

/// The serial is also the id.
fn create_message(unit: UnitId, serial: u8, trust: Trust, body: MessageBody) -> ShownMessage {
    let message = Message {
        id: MessageId([serial; 20]),
        key: KeyId { unit, epoch: 0 },
        time_ms: None,
        serial: serial.into(),
        body,
    };
    ShownMessage { message, trust }
}

fn build_board(messages: impl IntoIterator<Item = ShownMessage>) -> MessageBoard {
    let mut board = MessageBoard::default();
    (messages.into_iter()).for_each(|shown| board.insert_message(&shown));
    board
}

#[test]
fn stand_down_of_a_compromised_key_counts_as_on_duty() {
    for (trust, expected) in [
        (Trust::Replaced, DutyState::Released),
        (Trust::Revoked, DutyState::OnDuty),
        (Trust::Untrusted, DutyState::OnDuty),
    ] {
        let create_duty = |state| MessageBody::Duty { unit: CREW, state };
        let board = build_board([
            create_message(CREW, 1, Trust::Trusted, create_duty(DutyState::OffShift)),
            create_message(COMMAND, 2, trust, create_duty(DutyState::Released)),
        ]);
        assert_eq!(board.get_duty_state(CREW), expected, "{trust:?}");
    }
}

#[test]
fn division_of_a_retired_key_only_adds_a_possible_one() {
    for (trusts, expected_shown, expected_possible) in [
        ([Trust::Trusted, Trust::Revoked], Some("B"), vec!["B", "C"]),
        ([Trust::Trusted, Trust::Replaced], Some("C"), vec!["B", "C"]),
        ([Trust::Revoked, Trust::Trusted], Some("C"), vec!["C"]),
        ([Trust::Revoked, Trust::Revoked], None, vec!["B", "C", "A"]),
    ] {
        let board = build_board((0..2).map(|index| {
            let division = ["B", "C"][index].to_owned();
            let body = MessageBody::Division {
                unit: CREW,
                division,
            };
            create_message(UnitId(index as u16), index as u8, trusts[index], body)
        }));
        assert_eq!(board.get_assigned_division(CREW), expected_shown);
        assert_eq!(
            board.list_possible_divisions(CREW, Some("A")),
            expected_possible
        );
    }
}

#[test]
fn only_a_receipt_under_a_later_key_counts_for_a_revoked_unit() {
    let body = MessageBody::Order {
        text: "Withdraw".to_owned(),
        addressees: [CREW].into_iter().collect(),
        supersedes: None,
    };
    let order = create_message(COMMAND, 1, Trust::Trusted, body);
    let id = order.message.id;
    let tally = MessageBody::Tally {
        order: id,
        received: Default::default(),
        acknowledged: [CREW].into_iter().collect(),
    };
    let mut board = build_board([order, create_message(COMMAND, 2, Trust::Trusted, tally)]);
    assert_eq!(
        board.get_receipt_state(id, CREW),
        Some(ReceiptState::Acknowledged)
    );
    board.insert_revocation(KeyId {
        unit: CREW,
        epoch: 0,
    });
    for (serial, trust, state, expected) in [
        (3, Trust::Revoked, ReceiptState::Acknowledged, None),
        (
            4,
            Trust::Trusted,
            ReceiptState::Received,
            Some(ReceiptState::Received),
        ),
    ] {
        let body = MessageBody::Receipt { message: id, state };
        board.insert_message(&create_message(CREW, serial, trust, body));
        assert_eq!(board.get_receipt_state(id, CREW), expected);
    }
}

/// Returns whether the emergency with the key epoch and serial of `other` is earlier than that of `target`.
fn is_earlier_emergency(other: (u16, u8), target: (u16, u8)) -> bool {
    let [other, target] = [other, target].map(|(epoch, serial)| {
        let text = String::new();
        let body = MessageBody::Emergency { text };
        let mut shown = create_message(CREW, serial, Trust::Trusted, body);
        shown.message.key.epoch = epoch;
        shown
    });
    let board = build_board([other.clone(), target.clone()]);
    (board.iter_earlier_emergencies(&target.message)).any(|earlier| *earlier == other.message)
}

#[test]
fn emergency_under_a_later_key_is_later_whatever_its_serial() {
    assert!(!is_earlier_emergency((1, 1), (0, 9)));
    assert!(!is_earlier_emergency((1, 9), (0, 1)));
}

#[test]
fn emergency_under_an_earlier_key_is_earlier_only_with_a_lower_serial() {
    assert!(is_earlier_emergency((0, 1), (1, 9)));
    assert!(!is_earlier_emergency((0, 9), (1, 1)));
}
