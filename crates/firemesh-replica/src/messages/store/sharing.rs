//! Which messages are shown and reconciled, and with which priority.

use std::sync::Arc;

use firemesh_sync::Priority;
use firemesh_sync::records::HeldRecord;
use firemesh_types::{Message, MessageBody, MessageId, ShownMessage};

use super::{Class, Entry, MessageChange, MessageStore, Sharing};

impl MessageStore {
    /// Shares the message with `id` if it is a withheld receipt.
    pub(in crate::messages) fn release_receipt(&mut self, id: MessageId) {
        if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.is_withheld) {
            entry.is_withheld = false;
            self.update_sharing(id);
        }
    }

    pub(super) fn publish_entry(&mut self, id: MessageId) {
        let entry = &self.entries[&id];
        let target = entry.signed.get_attachment();
        let target_id = target.map(|target| target.get_message().id);
        if !entry.is_tombstone {
            self.changes.push(MessageChange::Shown(
                ShownMessage {
                    message: entry.get_message().clone(),
                    trust: entry.trust,
                },
                entry.signed.get_bytes().clone(),
            ));
        }
        let answer_ids = Vec::from_iter(
            self.iter_answers(id, None)
                .map(|answer| answer.get_message().id),
        );
        for id in target_id.into_iter().chain([id]).chain(answer_ids) {
            self.update_sharing(id);
        }
    }

    /// An emergency or zone travels inside its cancellation, while other nodes take that. What they take
    /// only beside another message is reconciled only while that one is, or the sets would differ for good.
    pub(super) fn update_sharing(&mut self, id: MessageId) {
        let Some(entry) = self.entries.get(&id) else {
            return;
        };
        let body = &entry.get_message().body;
        let is_carried = (self.iter_answers(id, None))
            .any(|entry| entry.get_class() == Class::Cancellation && entry.is_admissible());
        let prerequisite = match entry.get_class() {
            Class::Receipt(_) | Class::Tally => body.get_target().and_then(|id| self.get_entry(id)),
            _ => self.find_ended_order(body).filter(|_| entry.is_expired),
        };
        let sharing = match prerequisite {
            _ if is_carried || entry.is_withheld || !entry.is_admissible() => Sharing::Unshared,
            // Only the holders of a retired key's order take its receipts, so no summary may count them.
            Some(other) if !other.is_admissible() => match entry.get_class() {
                Class::Receipt(_) => Sharing::Pushed,
                _ => Sharing::Unshared,
            },
            Some(other) if other.is_expired && other.sharing != Sharing::Reconciled => {
                Sharing::Unshared
            }
            _ => Sharing::Reconciled,
        };
        if sharing == entry.sharing {
            return;
        }
        if entry.sharing != Sharing::Unshared {
            (self.changes).push(MessageChange::Unshared(entry.signed.get_bytes().clone()));
        }
        // A key change does not push the receipts that nodes have been reconciling.
        if sharing == Sharing::Reconciled || entry.sharing == Sharing::Unshared {
            let mut record = self.build_record(entry);
            record.is_transient |= sharing == Sharing::Pushed;
            self.changes
                .push(MessageChange::Shared(record, entry.origin));
        }
        (self.entries.entry(id)).and_modify(|entry| entry.sharing = sharing);
    }

    fn build_record(&self, entry: &Entry) -> HeldRecord {
        let Message { body, time_ms, .. } = entry.get_message();
        let target = (body.get_target().and_then(|id| self.get_entry(id))).map(Entry::get_message);
        let target_body = target.map(|target| &target.body);
        let is_open = || target.is_some_and(|target| self.get_cancellation(target.id).is_none());
        let priority = match (body, target_body) {
            (MessageBody::Emergency { .. }, _) => Priority::Emergency,
            (MessageBody::Supersession { .. }, _) => Priority::Instruction,
            (MessageBody::Receipt { .. }, Some(MessageBody::Emergency { .. })) if is_open() => {
                Priority::Instruction
            }
            (MessageBody::Zone(_) | MessageBody::Duty { .. }, _) => Priority::Warning,
            (_, Some(MessageBody::Zone(zone))) if !zone.kind.is_hazard() => Priority::Warning,
            (MessageBody::Cancellation { .. }, _) => Priority::Cancellation,
            (MessageBody::Receipt { .. } | MessageBody::Tally { .. }, _) => Priority::Receipt,
            _ if entry.is_tombstone => Priority::Cancellation,
            _ => Priority::Information,
        };
        let is_for_text = matches!(target_body, Some(MessageBody::Text { .. }));
        let collection = (entry.get_class()).get_collection(entry.has_command_role, is_for_text);
        HeldRecord {
            // One copy serves the store and the set.
            bytes: entry.signed.get_bytes().clone(),
            is_transient: body.is_transient(),
            is_preemptive: priority == Priority::Emergency,
            time_ms: *time_ms,
            priority,
            addressees: match body {
                MessageBody::Order { addressees, .. } => Some(Arc::new(addressees.clone())),
                _ => None,
            },
            ..HeldRecord::new(collection, entry.signed.get_bytes())
        }
    }
}
