//! When a message ends by its age, and what stays of it.

use firemesh_types::{MAX_REPORT_LEAD_MS, Message, MessageBody, MessageId, UnixMs};

use super::{Class, Entry, LIFETIME_MS, MessageContext, MessageStore, Sharing};

/// A node that was away may hold an earlier version of a corrected order or text for a whole fire.
const TOMBSTONE_LIFETIME_MS: UnixMs = 30 * LIFETIME_MS;
/// An older traffic report is neither taken nor passed on.
const TRAFFIC_LIFETIME_MS: UnixMs = 4000;

impl MessageContext<'_> {
    pub(super) fn needs_tombstone(&self, entry: &Entry) -> bool {
        let age_ms = (self.time_ms.zip(entry.get_message().time_ms))
            .map_or(0, |(now_ms, time_ms)| now_ms.saturating_sub(time_ms));
        entry.signed.get_revision() > 0
            && entry.get_class().has_expiry()
            && age_ms < TOMBSTONE_LIFETIME_MS
    }

    /// A withdrawn zone ends with the version that its cancellation carries, since other nodes hold no other.
    pub(super) fn find_expired_target(&self, entry: &Entry) -> Option<MessageId> {
        let target = entry.signed.get_attachment()?.get_message();
        self.is_expired(target).then_some(target.id)
    }

    pub(in crate::messages) fn is_expired(&self, message: &Message) -> bool {
        let expiry_ms = match &message.body {
            // Without both times its age is unknown, and it may be stale.
            MessageBody::Traffic(_) => {
                return (self.time_ms.zip(message.time_ms)).is_none_or(|(now_ms, time_ms)| {
                    !(-MAX_REPORT_LEAD_MS..TRAFFIC_LIFETIME_MS)
                        .contains(&now_ms.saturating_sub(time_ms))
                });
            }
            MessageBody::Zone(zone) => Some(zone.expiry_ms),
            body => (message.time_ms)
                .filter(|_| Class::from_body(body).has_expiry())
                .map(|time_ms| time_ms.saturating_add(LIFETIME_MS)),
        };
        (self.time_ms.zip(expiry_ms)).is_some_and(|(now_ms, expiry_ms)| now_ms >= expiry_ms)
    }
}

impl MessageStore {
    /// Returns the held order that `body` supersedes. It would be in force again if `body` expired first.
    pub(super) fn find_ended_order(&self, body: &MessageBody) -> Option<&Entry> {
        let id = match *body {
            MessageBody::Supersession { order, .. } => order,
            _ => body.get_superseded_order()?,
        };
        (self.get_entry(id)).filter(|entry| entry.get_class() == Class::Order)
    }

    fn iter_ended_orders(&self, entry: &Entry) -> impl Iterator<Item = &Message> {
        let find_earlier =
            |later: &Message| self.find_ended_order(&later.body).map(Entry::get_message);
        std::iter::successors(find_earlier(entry.get_message()), move |later| {
            find_earlier(later)
        })
    }

    /// Follows the whole chain, so that expired orders do not keep each other.
    pub(super) fn ends_unexpired_order(&self, context: MessageContext, entry: &Entry) -> bool {
        (self.iter_ended_orders(entry)).any(|order| !context.is_expired(order))
    }

    /// Call it before `entry` is removed between two refreshes, or they would be in force until the next.
    pub(super) fn expire_ended_orders(&mut self, context: MessageContext, entry: &Entry) {
        let ids = Vec::from_iter(self.iter_ended_orders(entry).map(|order| order.id));
        for id in ids.into_iter().rev() {
            self.expire_entry(context, id);
        }
    }

    pub(super) fn expire_entry(&mut self, context: MessageContext, id: MessageId) {
        let Some(entry) = self.entries.get(&id) else {
            return;
        };
        let message = entry.get_message();
        let is_expired =
            context.is_expired(message) || entry.is_tombstone && context.time_ms.is_none();
        let has_ended = is_expired && !self.ends_unexpired_order(context, entry);
        let is_removed = has_ended && !(entry.is_tombstone && context.needs_tombstone(entry));
        if let Some(id) = context
            .find_expired_target(entry)
            .or(is_removed.then_some(id))
        {
            self.remove_expired(context, id);
        } else if let Some(entry) = self.entries.get_mut(&id) {
            entry.is_expired = is_expired;
            match std::mem::replace(&mut entry.is_tombstone, has_ended) == has_ended {
                true => self.update_sharing(id),
                false => self.publish_entry(id),
            }
        }
    }

    /// A boot without a time calls it for each tombstone of the file.
    pub(crate) fn remove_expired(&mut self, context: MessageContext, id: MessageId) {
        let entries = self.remove_entry(id);
        if let Some(entry) = entries.first() {
            let (is_expired, sharing) = (true, Sharing::Unshared);
            self.insert_entry(
                context,
                Entry {
                    is_expired,
                    sharing,
                    ..entry.clone()
                },
            );
        }
        if self.is_time_doubted {
            self.hidden.add_group(context.now, entries);
        }
    }
}
