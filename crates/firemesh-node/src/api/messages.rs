//! The body of `GET /v1/messages`, and what messages add to a unit of the picture.

use std::cmp::Reverse;
use std::mem;

use firemesh_interop::time::try_format_time;
use firemesh_types::{
    DutyState, MAX_TEXT_BYTES, MessageBody, ReceiptState, ShownMessage, Trust, UnitId, UnitRole,
};
use serde::{Deserialize, Serialize};

use super::document::Document;
use super::snapshot::Snapshot;
use crate::shared::UnitState;

/// Each list starts with the newest, and open emergencies precede cancelled ones.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Messages {
    pub own_id: UnitId,
    pub has_command_role: bool,
    pub max_text_bytes: usize,
    pub emergencies: Vec<Emergency>,
    pub orders: Vec<Order>,
    pub texts: Vec<Text>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Signature {
    pub unit_id: UnitId,
    pub callsign: String,
    pub key_epoch: u16,
    pub trust: Trust,
    /// As the signer claims it. `None` if it had no time.
    pub time: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Emergency {
    pub id: String,
    pub signed_by: Signature,
    pub text: String,
    pub cancelled_by: Option<Signature>,
    /// The unit that cancelled it first, if `cancelled_by` only repeats that after a key change.
    pub cancelled_on_behalf_of: Option<UnitId>,
    pub acknowledged_by: Vec<Signature>,
}

/// Each addressee is in one of the three lists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub id: String,
    pub signed_by: Signature,
    pub text: String,
    pub supersedes: Option<String>,
    pub superseded_by: Option<String>,
    /// A witness without the command role, by which a key that is now retired has superseded it.
    #[serde(default)]
    pub disputed_by: Option<Signature>,
    pub not_received: Vec<UnitId>,
    pub received: Vec<UnitId>,
    pub acknowledged: Vec<UnitId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Text {
    pub id: String,
    pub signed_by: Signature,
    pub text: String,
    pub received_by: Vec<Signature>,
    pub acknowledged_by: Vec<Signature>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Assignment {
    pub has_emergency: bool,
    pub duty: DutyState,
    pub duty_set_by: Option<Box<Signature>>,
    pub division: Option<String>,
    /// Command's name for the unit, beside its certified callsign.
    pub name: Option<String>,
    pub role: Option<UnitRole>,
}

impl Signature {
    pub(super) fn build(
        snapshot: &Snapshot,
        ShownMessage { message, trust }: &ShownMessage,
    ) -> Self {
        let unit = snapshot.find_unit(message.key.unit);
        Self {
            unit_id: message.key.unit,
            callsign: unit.map_or_else(String::new, |unit| unit.profile.callsign.clone()),
            key_epoch: message.key.epoch,
            trust: *trust,
            time: message.time_ms.and_then(try_format_time),
        }
    }
}

impl Assignment {
    pub(super) fn build(snapshot: &Snapshot, unit: &UnitState) -> Self {
        let (board, id) = (&snapshot.messages, unit.profile.unit);
        Self {
            has_emergency: board.has_emergency(id),
            duty: board.get_duty_state(id),
            duty_set_by: (board.get_duty(id))
                .map(|(shown, _)| Box::new(Signature::build(snapshot, shown))),
            division: unit.get_division(board).map(str::to_owned),
            name: board.get_name(id).map(str::to_owned),
            role: unit.role,
        }
    }
}

impl Messages {
    pub(super) fn build(snapshot: &Snapshot) -> Self {
        let board = &snapshot.messages;
        let mut emergencies = sort_newest_first(board.iter_emergencies());
        emergencies.sort_by_key(|shown| board.get_cancellation(shown.message.id).is_some());
        let orders = sort_newest_first(board.iter_orders());
        Self {
            own_id: snapshot.own_unit,
            has_command_role: has_command_role(snapshot, snapshot.own_unit),
            max_text_bytes: MAX_TEXT_BYTES,
            emergencies: (emergencies.into_iter())
                .map(|shown| build_emergency(snapshot, shown))
                .collect(),
            orders: (orders.iter())
                .filter_map(|shown| build_order(snapshot, shown))
                .collect(),
            texts: (sort_newest_first(board.iter_texts()).into_iter())
                .map(|shown| build_text(snapshot, shown))
                .collect(),
        }
    }

    pub(super) fn into_document(mut self) -> Document {
        let emergencies = mem::take(&mut self.emergencies);
        let (orders, texts) = (mem::take(&mut self.orders), mem::take(&mut self.texts));
        // The key matters only if a slow client's document is replaced.
        let get_key = |id: &str| u32::from_str_radix(&id[..8], 16).unwrap_or_default();
        Document::new(&self, &["emergencies", "orders", "texts"])
            .with_list("emergencies", emergencies, |item| get_key(&item.id))
            .with_list("orders", orders, |item| get_key(&item.id))
            .with_list("texts", texts, |item| get_key(&item.id))
    }
}

fn sort_newest_first<'a>(
    messages: impl Iterator<Item = &'a ShownMessage>,
) -> Vec<&'a ShownMessage> {
    let mut messages = Vec::from_iter(messages);
    messages.sort_by_key(|shown| Reverse(shown.message.serial));
    messages
}

fn has_command_role(snapshot: &Snapshot, unit: UnitId) -> bool {
    (snapshot.find_unit(unit)).is_some_and(|unit| unit.role == Some(UnitRole::Command))
}

fn get_text(shown: &ShownMessage) -> String {
    shown.message.body.get_text().unwrap_or_default().to_owned()
}

fn list_signers(snapshot: &Snapshot, shown: &ShownMessage, state: ReceiptState) -> Vec<Signature> {
    let receipts = snapshot.messages.iter_receipts(shown.message.id);
    (receipts.filter(|(_, receipt_state)| *receipt_state == state))
        .map(|(receipt, _)| Signature::build(snapshot, receipt))
        .collect()
}

fn build_emergency(snapshot: &Snapshot, shown: &ShownMessage) -> Emergency {
    let cancellation = snapshot.messages.get_cancellation(shown.message.id);
    Emergency {
        id: shown.message.id.to_string(),
        signed_by: Signature::build(snapshot, shown),
        text: get_text(shown),
        cancelled_by: cancellation.map(|shown| Signature::build(snapshot, shown)),
        cancelled_on_behalf_of: cancellation.and_then(|shown| match shown.message.body {
            MessageBody::Cancellation { on_behalf_of, .. } => on_behalf_of,
            _ => None,
        }),
        acknowledged_by: list_signers(snapshot, shown, ReceiptState::Acknowledged),
    }
}

fn build_order(snapshot: &Snapshot, shown: &ShownMessage) -> Option<Order> {
    let (id, body) = (shown.message.id, &shown.message.body);
    let MessageBody::Order {
        addressees,
        supersedes,
        ..
    } = body
    else {
        return None;
    };
    let successor =
        (snapshot.messages).find_successor(shown, |unit| has_command_role(snapshot, unit));
    let mut order = Order {
        id: id.to_string(),
        signed_by: Signature::build(snapshot, shown),
        text: get_text(shown),
        supersedes: supersedes.map(|id| id.to_string()),
        superseded_by: successor.map(|id| id.to_string()),
        disputed_by: (snapshot.messages.iter_witnesses(id).next())
            .filter(|_| successor.is_none())
            .map(|witness| Signature::build(snapshot, witness)),
        not_received: Vec::new(),
        received: Vec::new(),
        acknowledged: Vec::new(),
    };
    for unit in addressees.iter() {
        match snapshot.messages.get_receipt_state(id, unit) {
            None => order.not_received.push(unit),
            Some(ReceiptState::Received) => order.received.push(unit),
            Some(ReceiptState::Acknowledged) => order.acknowledged.push(unit),
        }
    }
    Some(order)
}

/// Any key can sign a receipt, but only command's tells the sender that its text has arrived.
fn build_text(snapshot: &Snapshot, shown: &ShownMessage) -> Text {
    let list_command_signers = |state| {
        let mut signers = list_signers(snapshot, shown, state);
        signers.retain(|signer| has_command_role(snapshot, signer.unit_id));
        signers
    };
    Text {
        id: shown.message.id.to_string(),
        signed_by: Signature::build(snapshot, shown),
        text: get_text(shown),
        received_by: list_command_signers(ReceiptState::Received),
        acknowledged_by: list_command_signers(ReceiptState::Acknowledged),
    }
}
