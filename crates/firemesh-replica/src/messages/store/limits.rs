//! What the quotas displace, and what the rates count.

use std::collections::BTreeMap;

use firemesh_log::SignedMessage;
use firemesh_types::{Message, MessageBody, MessageId};

use super::{
    Account, Class, Group, MessageContext, MessageStore, Origin, Rank, Scope, create_entry,
    get_group, get_rank, get_scope,
};

/// A key with fewer open emergencies needs no rate for another. Its cancellations bound a flood.
const FREE_EMERGENCY_COUNT: usize = 4;

impl MessageStore {
    /// Returns the messages, held or of `batch`, for which the quotas have no room beside `batch`.
    pub(in crate::messages) fn list_displaced<'a>(
        &'a self,
        context: MessageContext,
        batch: &[&'a Message],
    ) -> Vec<&'a Message> {
        let mut groups = BTreeMap::<Group, Vec<&Message>>::new();
        for message in batch {
            groups.entry(get_group(message)).or_default().push(message);
        }
        Vec::from_iter(
            groups
                .into_iter()
                .flat_map(|(group @ (class, _, key), mut messages)| {
                    let ranks = self.groups.get(&group).map_or(&[][..], Vec::as_slice);
                    // A renewal takes the position of its earlier version.
                    let is_renewed = |id| messages.iter().any(|message| message.id == id);
                    let ranks = Vec::from_iter(ranks.iter().filter(|(_, _, id)| !is_renewed(*id)));
                    let surplus_count = (ranks.len() + messages.len())
                        .saturating_sub(context.get_quota(key, class).held_count);
                    let oldest = ranks.iter().take(surplus_count);
                    messages.extend(oldest.map(|(_, _, id)| self.entries[id].get_message()));
                    messages.sort_by_key(|message| get_rank(message));
                    messages.into_iter().take(surplus_count)
                }),
        )
    }

    /// Returns whether the quota of its key is full of newer messages. Those that other nodes do not take
    /// never count against one that they do, or the sets would differ for good.
    pub(in crate::messages) fn is_outranked(
        &self,
        context: MessageContext,
        signed: &SignedMessage,
    ) -> bool {
        let group @ (class, _, key) = get_group(signed.get_message());
        let held_count = context.get_quota(key, class).held_count;
        let Some(ranks) = (self.groups.get(&group)).filter(|ranks| ranks.len() >= held_count)
        else {
            return false;
        };
        let is_shared = get_scope(signed, context.directory.get_known_trust(key)) == Scope::Shared;
        let rank = get_rank(signed.get_message());
        let newer = &ranks[ranks.partition_point(|held| *held <= rank)..];
        let counts = |(_, _, id): &&Rank| {
            // An earlier version of it makes room.
            *id != signed.get_message().id && (!is_shared || self.entries[id].is_admissible())
        };
        newer.len() >= held_count && newer.iter().filter(counts).count() >= held_count
    }

    /// Returns the message for which the quota of `group` has no room.
    pub(super) fn find_displaced(
        &self,
        context: MessageContext,
        group: Group,
    ) -> Option<MessageId> {
        let held_count = context.get_quota(group.2, group.0).held_count;
        let surplus = self.groups.get(&group)?.iter().rev().skip(held_count);
        (surplus.map(|(_, _, id)| *id))
            .find(|id| self.is_outranked(context, &self.entries[id].signed))
    }

    /// Returns the rates that `signed` uses, each with the serial that it has there.
    ///
    /// A message that fills a free position costs nothing, because that can happen only once. Nor does a
    /// stronger cancellation, which can happen once for each key change.
    pub(in crate::messages) fn list_charges(
        &self,
        context: MessageContext,
        signed: &SignedMessage,
    ) -> Vec<(Account, u64)> {
        let message @ Message {
            key, body, serial, ..
        } = signed.get_message();
        let group @ (class, subject, _) = get_group(message);
        let mut charges = Vec::new();
        let is_charged = match (
            signed.get_attachment().map(SignedMessage::get_message),
            body,
        ) {
            (Some(target), _) => {
                let held = self.get_cancellation(target.id);
                match Class::from_body(&target.body) {
                    Class::Emergency if held.is_none() && target.key.unit == key.unit => {
                        charges.push(((target.key, class), target.serial))
                    }
                    // A cancellation must not carry its target past the rate of that one's key.
                    target_class if !self.entries.contains_key(&target.id) => {
                        charges.push(((target.key, target_class), target.serial))
                    }
                    _ => {}
                }
                held.is_some_and(|held| {
                    held.get_strength()
                        >= create_entry(context, signed.clone(), Origin::Mesh).get_strength()
                })
            }
            (_, MessageBody::Receipt { message: id, .. }) => {
                (self.iter_answers(*id, Some(key.unit))).any(|held| held.get_group() == group)
            }
            _ => subject.is_none() || self.groups.contains_key(&group),
        };
        charges.extend(is_charged.then_some(((*key, class), *serial)));
        charges
    }

    pub(super) fn is_free_emergency(&self, message: &Message) -> bool {
        matches!(message.body, MessageBody::Emergency { .. })
            && self.iter_open_emergencies(message.key).count() < FREE_EMERGENCY_COUNT
    }
}
