//! Which of a key's messages its quota must not displace.
//!
//! Receivers displace by rank alone, so that their merge depends on no order of arrival. The signer
//! therefore checks what a batch would displace before it signs.

use firemesh_types::{
    KeyId, Message, MessageBody, MessageId, MessageRefusal, ReceiptState, UnitId,
};

use super::quota::Class;
use super::store::{MessageContext, MessageStore};

/// Refuses a `batch` of one key that would displace an order, a text or a zone in force.
pub(super) fn check_displacement(
    store: &MessageStore,
    context: MessageContext,
    batch: &[&Message],
) -> Result<(), MessageRefusal> {
    let displaced = store.list_displaced(context, batch);
    let is_ended = |id| {
        store.get_cancellation(id).is_some()
            || store.find_successor(id).is_some()
            || (batch.iter()).any(|new| match new.body {
                MessageBody::Cancellation { target, .. } => target == id,
                _ => new.body.get_superseded_order() == Some(id),
            })
    };
    let is_retained =
        |id| store.get_entry(id).is_some() && displaced.iter().all(|old| old.id != id);
    for old in displaced.iter().filter(|old| {
        !context.is_expired(old) || old.body.get_superseded_order().is_some_and(is_retained)
    }) {
        let held_count = (context.get_quota(old.key, Class::from_body(&old.body))).held_count;
        match &old.body {
            MessageBody::Order {
                addressees,
                supersedes,
                ..
            } => {
                let is_acknowledged = |unit| {
                    store.find_receipt_state(old.id, unit) == Some(ReceiptState::Acknowledged)
                };
                if supersedes.is_some_and(is_retained)
                    || !is_ended(old.id) && !addressees.iter().all(is_acknowledged)
                {
                    return Err(MessageRefusal::TooManyOrders(held_count, old.id));
                }
            }
            MessageBody::Text { .. } if !is_received(store, context, old) => {
                return Err(MessageRefusal::UnreceivedTexts(held_count));
            }
            MessageBody::Zone(_) if !is_ended(old.id) => {
                return Err(MessageRefusal::TooManyZones(held_count));
            }
            _ => {}
        }
    }
    Ok(())
}

/// An emergency is never refused. Returns the open ones that `key` must sign again before `body`,
/// so that the quota displaces one that is cancelled, or that a later one repeats.
pub(super) fn list_emergencies_to_repeat(
    store: &MessageStore,
    context: MessageContext,
    key: KeyId,
    body: &MessageBody,
) -> Vec<MessageBody> {
    let held = Vec::from_iter(store.iter_emergencies(key));
    if held.len() < context.get_quota(key, Class::Emergency).held_count {
        return Vec::new();
    }
    let is_open = |id: MessageId| store.get_cancellation(id).is_none();
    let redundant_index = (0..held.len()).find(|&index| {
        let old = held[index];
        !is_open(old.id)
            || old.body == *body
            || (held[index + 1..].iter()).any(|later| later.body == old.body && is_open(later.id))
    });
    let needed = &held[..redundant_index.unwrap_or(0)];
    Vec::from_iter(needed.iter().map(|old| old.body.clone()))
}

/// Returns whether a receipt by `unit` tells the sender of `text` that command has it.
pub(super) fn is_text_recipient(context: MessageContext, text: &Message, unit: UnitId) -> bool {
    let directory = context.directory;
    let has_command_role =
        |other| (directory.get_current(other)).is_some_and(|held| held.has_command_role());
    unit != text.key.unit
        || !(directory.iter_current()).any(|other| other != unit && has_command_role(other))
}

fn is_received(store: &MessageStore, context: MessageContext, text: &Message) -> bool {
    (store.iter_answers(text.id, None))
        .any(|receipt| is_text_recipient(context, text, receipt.get_message().key.unit))
}
