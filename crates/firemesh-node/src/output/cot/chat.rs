//! Which chat messages one CoT destination is due.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use firemesh_interop::cot::CotChat;
use firemesh_types::{MessageBody, MessageId, ReceiptState, ShownMessage, Trust};

use super::source::EventSource;
use crate::alerts::list_acknowledging_units;
use crate::output::read_output_time_ms;
use crate::shared::NodeState;

/// A datagram can be lost. A client keeps one copy of each message.
const REPEAT_INTERVAL: Duration = Duration::from_secs(30);
/// Bounds a batch's size. The others follow at the next calls.
const MAX_BATCH_COUNT: usize = 8;
/// Of each own emergency.
const MAX_ACKNOWLEDGEMENT_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct ChatStream {
    /// By [`CotChat::id`].
    send_times: BTreeMap<String, Instant>,
}

impl ChatStream {
    /// Call it about once a second.
    pub fn encode_due_events(&mut self, source: &EventSource) -> Vec<String> {
        let (chats, now_ms) =
            (source.handle).read_state(|state| (list_chats(state), read_output_time_ms(state)));
        self.send_times
            .retain(|_, time| time.elapsed() < REPEAT_INTERVAL);
        let due_chats = (chats.iter()).filter(|chat| !self.send_times.contains_key(&chat.id));
        let due_chats = Vec::from_iter(due_chats.take(MAX_BATCH_COUNT));
        (self.send_times).extend(
            due_chats
                .iter()
                .map(|chat| (chat.id.clone(), Instant::now())),
        );
        Vec::from_iter(
            due_chats
                .iter()
                .map(|chat| source.style.encode_chat(chat, now_ms)),
        )
    }
}

/// Short enough to type with gloves.
pub(super) fn format_reply_code(id: MessageId) -> String {
    id.to_string()[..4].to_owned()
}

/// Returns what the own unit should acknowledge, the most urgent first: orders to it, and with the
/// command role also the emergencies and texts of others.
pub(super) fn list_unanswered_messages(state: &NodeState) -> Vec<MessageId> {
    let (board, own_unit) = (&state.messages, state.own_unit);
    let is_command = state.has_command_role(own_unit);
    let current_orders = iter_own_orders(state).filter(|(_, successor)| successor.is_none());
    let mut orders = Vec::from_iter(current_orders.map(|(shown, _)| shown));
    orders.sort_by_key(|shown| shown.message.serial);
    let emergencies = board.iter_open_emergencies().filter(|_| is_command);
    (emergencies
        .chain(orders)
        .chain(board.iter_texts().filter(|_| is_command)))
    .map(|shown| &shown.message)
    .filter(|message| {
        message.key.unit != own_unit
            && board.get_receipt_state(message.id, own_unit) != Some(ReceiptState::Acknowledged)
    })
    .map(|message| message.id)
    .collect()
}

/// Returns each order to the own unit, with the order that replaces it.
fn iter_own_orders(state: &NodeState) -> impl Iterator<Item = (&ShownMessage, Option<MessageId>)> {
    let board = &state.messages;
    (board.iter_orders())
        .filter(|shown| {
            matches!(&shown.message.body,
                MessageBody::Order { addressees, .. } if addressees.contains(state.own_unit))
        })
        .map(|shown| {
            (
                shown,
                board.find_successor(shown, |unit| state.has_command_role(unit)),
            )
        })
}

fn list_chats(state: &NodeState) -> Vec<CotChat> {
    let make_chat = |id, sender, text| CotChat {
        id,
        sender,
        sender_callsign: state.get_callsign(sender).to_owned(),
        text,
    };
    let mut chats = Vec::new();
    let emergencies = state
        .messages
        .iter_open_emergencies()
        .map(|shown| &shown.message);
    for message in emergencies.filter(|message| message.key.unit == state.own_unit) {
        for unit in list_acknowledging_units(state, message.id)
            .into_iter()
            .take(MAX_ACKNOWLEDGEMENT_COUNT)
        {
            let text = format!(
                "{} has acknowledged your emergency.",
                state.get_callsign(unit)
            );
            chats.push(make_chat(format!("{}-{unit}", message.id), unit, text));
        }
    }
    for (ShownMessage { message, .. }, successor) in iter_own_orders(state) {
        let (suffix, title) = match successor {
            Some(id) if state.messages.get_message(id).is_none() => {
                ("superseded", "ORDER NO LONGER APPLIES")
            }
            None if state.messages.iter_witnesses(message.id).next().is_some() => {
                ("disputed", "ORDER MAY NO LONGER APPLY")
            }
            _ => continue,
        };
        let text = format!(
            "{title}: {} [its replacement cannot be delivered; ask command]",
            message.body.get_text().unwrap_or_default()
        );
        chats.push(make_chat(
            format!("{}-{suffix}", message.id),
            message.key.unit,
            text,
        ));
    }
    let ids = list_unanswered_messages(state).into_iter();
    for shown in ids.filter_map(|id| state.messages.get_message(id)) {
        let message = &shown.message;
        let title = match message.body {
            MessageBody::Emergency { .. } => "EMERGENCY",
            MessageBody::Order {
                supersedes: Some(_),
                ..
            } => "ORDER, replacing an earlier one",
            MessageBody::Order { .. } => "ORDER",
            _ => "Text",
        };
        let warning = match shown.trust {
            Trust::Trusted => "",
            _ => " (its key is no longer trusted)",
        };
        let text = format!(
            "{title}{warning}: {} [reply ACK {}]",
            message.body.get_text().unwrap_or_default(),
            format_reply_code(message.id)
        );
        chats.push(make_chat(message.id.to_string(), message.key.unit, text));
    }
    chats
}
