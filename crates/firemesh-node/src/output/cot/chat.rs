//! Which chat messages one CoT destination is due.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use firemesh_interop::cot::{CotChat, format_short_time};
use firemesh_types::{MessageBody, MessageId, ReceiptState, ShownMessage, Trust, UnitId};

use super::source::EventSource;
use crate::alerts::list_acknowledging_units;
use crate::handle::NodeHandle;
use crate::messages::MessageBoard;
use crate::output::read_output_time_ms;

/// A datagram can be lost. A client keeps one copy of each message.
const REPEAT_INTERVAL: Duration = Duration::from_secs(30);
/// Bounds a destination's memory. The others follow at the next lookups.
const MAX_DUE_COUNT: usize = 256;
/// Of each own emergency.
const MAX_ACKNOWLEDGEMENT_COUNT: usize = 3;
/// Short enough to type with gloves.
const REPLY_CODE_LENGTH: usize = 4;
/// Tells apart the messages that share a code.
const LONG_REPLY_CODE_LENGTH: usize = 8;
const MAX_CHOICE_COUNT: usize = 4;
/// From this age on, a chat has the time of its message.
const MIN_DATED_AGE_MS: i64 = 60_000;

#[derive(Default)]
pub(super) struct ChatStream {
    /// By the hash of [`CotChat::id`].
    send_times: BTreeMap<u64, Instant>,
    due_chats: VecDeque<CotChat>,
}

impl ChatStream {
    /// Call it about once a second. Those that were never sent go first, and then the longest unsent.
    pub fn look_up_chats(&mut self, handle: &NodeHandle) {
        let mut send_times = BTreeMap::new();
        let mut due_chats = Vec::from_iter(list_chats(handle).into_iter().filter_map(|chat| {
            let sent_at = self.send_times.get(&hash_id(&chat)).copied();
            send_times.extend(sent_at.map(|time| (hash_id(&chat), time)));
            (sent_at.is_none_or(|time| time.elapsed() >= REPEAT_INTERVAL))
                .then_some((sent_at, chat))
        }));
        due_chats.sort_by_key(|(sent_at, _)| *sent_at);
        self.send_times = send_times;
        self.due_chats.clear();
        (self.due_chats).extend(
            due_chats
                .into_iter()
                .take(MAX_DUE_COUNT)
                .map(|(_, chat)| chat),
        );
    }

    pub fn encode_next_event(&mut self, source: &EventSource) -> Option<String> {
        let chat = self.due_chats.pop_front()?;
        self.send_times.insert(hash_id(&chat), Instant::now());
        Some((source.style).encode_chat(&chat, source.handle.read_state(read_output_time_ms)))
    }
}

fn hash_id(chat: &CotChat) -> u64 {
    xxhash_rust::xxh3::xxh3_64(chat.id.as_bytes())
}

/// Returns the unanswered message whose id starts with `code`.
pub(super) fn find_acknowledged_message(
    handle: &NodeHandle,
    code: &str,
) -> Result<MessageId, String> {
    let board = handle.get_message_board();
    let mut messages = list_unanswered_messages(handle, &board);
    messages.retain(|shown| {
        code.len() >= REPLY_CODE_LENGTH && shown.message.id.to_string().starts_with(code)
    });
    let describe_choice = |ShownMessage { message, .. }: &ShownMessage| {
        let text = message.body.get_text().unwrap_or_default();
        format!(
            "ACK {} for {text:?}",
            &message.id.to_string()[..LONG_REPLY_CODE_LENGTH]
        )
    };
    match messages[..] {
        [] => Err("ACK needs the code of one unacknowledged message".to_owned()),
        [shown] => Ok(shown.message.id),
        _ => {
            let choices = Vec::from_iter(
                messages
                    .into_iter()
                    .take(MAX_CHOICE_COUNT)
                    .map(describe_choice),
            );
            Err(format!(
                "several messages have that code; reply {}",
                choices.join(", or ")
            ))
        }
    }
}

/// Returns what the own unit should acknowledge, the most urgent first: orders to it, and with the
/// command role also the emergencies and texts of others, the newest text first.
fn list_unanswered_messages<'a>(
    handle: &NodeHandle,
    board: &'a MessageBoard,
) -> Vec<&'a ShownMessage> {
    let (own_unit, is_command) =
        handle.read_state(|state| (state.own_unit, state.has_command_role(state.own_unit)));
    let current_orders =
        (list_own_orders(handle, board).into_iter()).filter(|(_, successor)| successor.is_none());
    let mut orders = Vec::from_iter(current_orders.map(|(shown, _)| shown));
    orders.sort_by_key(|shown| shown.message.serial);
    let mut texts = Vec::from_iter(board.iter_texts().filter(|_| is_command));
    texts.sort_by_key(|shown| Reverse(shown.message.serial));
    let emergencies = board.iter_open_emergencies().filter(|_| is_command);
    (emergencies.chain(orders).chain(texts))
        .filter(|ShownMessage { message, .. }| {
            message.key.unit != own_unit
                && board.get_receipt_state(message.id, own_unit) != Some(ReceiptState::Acknowledged)
        })
        .collect()
}

/// Returns each order to the own unit, with the order that replaces it.
fn list_own_orders<'a>(
    handle: &NodeHandle,
    board: &'a MessageBoard,
) -> Vec<(&'a ShownMessage, Option<MessageId>)> {
    let own_unit = handle.read_state(|state| state.own_unit);
    let has_command_role = |unit| handle.read_state(|state| state.has_command_role(unit));
    (board.iter_orders())
        .filter(|shown| {
            matches!(&shown.message.body,
                MessageBody::Order { addressees, .. } if addressees.contains(own_unit))
        })
        .map(|shown| (shown, board.find_successor(shown, has_command_role)))
        .collect()
}

/// It works on a clone of the board, because the protocol thread waits for the node's lock.
fn list_chats(handle: &NodeHandle) -> Vec<CotChat> {
    let (own_unit, board) = handle.read_state(|state| (state.own_unit, state.messages.clone()));
    let get_callsign =
        |unit: UnitId| handle.read_state(|state| state.get_callsign(unit).to_owned());
    let make_chat = |id, sender, text| CotChat {
        id,
        sender,
        sender_callsign: get_callsign(sender),
        text,
    };
    let (mut chats, now_ms) = (Vec::new(), handle.read_state(read_output_time_ms));
    let emergencies = board.iter_open_emergencies().map(|shown| &shown.message);
    for message in emergencies.filter(|message| message.key.unit == own_unit) {
        for unit in handle
            .read_state(|state| list_acknowledging_units(state, message.id))
            .into_iter()
            .take(MAX_ACKNOWLEDGEMENT_COUNT)
        {
            let text = format!("{} has acknowledged your emergency.", get_callsign(unit));
            chats.push(make_chat(format!("{}-{unit}", message.id), unit, text));
        }
    }
    for (ShownMessage { message, .. }, successor) in list_own_orders(handle, &board) {
        let (suffix, title) = match successor {
            Some(id) if board.get_message(id).is_none() => {
                ("superseded", "ORDER NO LONGER APPLIES")
            }
            None if board.iter_witnesses(message.id).next().is_some() => {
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
    for shown in list_unanswered_messages(handle, &board) {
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
        // A client dates a chat at its arrival.
        let date = (message.time_ms)
            .filter(|time_ms| now_ms.saturating_sub(*time_ms) >= MIN_DATED_AGE_MS)
            .map(|time_ms| format!(" [sent {}]", format_short_time(time_ms)));
        let text = format!(
            "{title}{warning}: {}{} [reply ACK {}]",
            message.body.get_text().unwrap_or_default(),
            date.unwrap_or_default(),
            &message.id.to_string()[..REPLY_CODE_LENGTH]
        );
        chats.push(make_chat(message.id.to_string(), message.key.unit, text));
    }
    chats
}
