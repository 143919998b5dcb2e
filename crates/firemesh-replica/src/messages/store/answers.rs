//! The answers to a message: who may give one, and which cover others.

use firemesh_types::{Message, MessageBody, MessageId, ReceiptState, Trust, UnitId};

use super::{Entry, MessageStore};

impl MessageStore {
    /// Returns the cancellations, supersessions, receipts and tallies of `target`: those of `unit`, or else all.
    pub(in crate::messages) fn iter_answers(
        &self,
        target: MessageId,
        unit: Option<UnitId>,
    ) -> impl Iterator<Item = &Entry> {
        let first = (target, unit.unwrap_or(UnitId(0)), MessageId::MIN);
        let last = (target, unit.unwrap_or(UnitId(u16::MAX)), MessageId::MAX);
        (self.answers.range(first..=last)).map(|(_, _, id)| &*self.entries[id])
    }

    pub(in crate::messages) fn get_cancellation(&self, target: MessageId) -> Option<&Entry> {
        (self.iter_answers(target, None)).find(|entry| entry.signed.get_attachment().is_some())
    }

    /// Returns how far `unit` has answered `target`, by its own receipt or by the issuer's tally.
    pub(in crate::messages) fn find_receipt_state(
        &self,
        target: MessageId,
        unit: UnitId,
    ) -> Option<ReceiptState> {
        let answers = self.iter_answers(target, Some(unit));
        let receipts = answers.filter_map(|entry| match entry.get_message().body {
            MessageBody::Receipt { state, .. } if entry.trust != Trust::Revoked => Some(state),
            _ => None,
        });
        let issuer = (self.get_issuer(target)).filter(|_| !self.revoked_units.contains(&unit));
        let tallies = (issuer.into_iter())
            .flat_map(|issuer| self.iter_answers(target, Some(issuer)))
            .filter_map(|tally| tally.get_message().body.get_tallied_state(unit));
        receipts.chain(tallies).max()
    }

    /// Returns how many addressees have not answered as far as `receipt`, or 0 if it is no receipt of an order.
    pub(super) fn count_missing_receipts(&self, receipt: &MessageBody) -> usize {
        if let MessageBody::Receipt { message: id, state } = *receipt
            && let Some(order) = self.get_entry(id)
            && let MessageBody::Order { addressees, .. } = &order.get_message().body
        {
            let is_missing = |unit: &UnitId| self.find_receipt_state(id, *unit) < Some(state);
            return addressees.iter().filter(is_missing).count();
        }
        0
    }

    /// Returns whether `entry` is a receipt or a tally whose target is not held, or not its signer's to answer.
    pub(super) fn lacks_target(&self, entry: &Entry) -> bool {
        let Message { key, body, .. } = entry.get_message();
        let target = body.get_target().and_then(|id| self.get_entry(id));
        match (body, target.map(|target| &target.get_message().body)) {
            (MessageBody::Tally { order, .. }, _) => self.get_issuer(*order) != Some(key.unit),
            (MessageBody::Receipt { .. }, Some(MessageBody::Order { addressees, .. })) => {
                !addressees.contains(key.unit)
            }
            (MessageBody::Receipt { .. }, Some(MessageBody::Text { .. })) => {
                !entry.has_command_role
            }
            (MessageBody::Receipt { state, .. }, Some(MessageBody::Emergency { .. })) => {
                *state != ReceiptState::Acknowledged
            }
            _ => matches!(body, MessageBody::Receipt { .. }),
        }
    }

    /// Returns the held answers that may cover `entry`.
    pub(super) fn iter_competitors(&self, entry: &Entry) -> impl Iterator<Item = &Entry> {
        let Message { key, body, .. } = entry.get_message();
        let target = body.get_target();
        let issuer = target.and_then(|id| self.get_issuer(id));
        let units = match body {
            MessageBody::Cancellation { .. } | MessageBody::Supersession { .. } => vec![None],
            _ => vec![Some(key.unit), issuer.or(Some(key.unit))],
        };
        (units.into_iter()).flat_map(move |unit| {
            target
                .into_iter()
                .flat_map(move |id| self.iter_answers(id, unit))
        })
    }

    /// Returns the answers that have become redundant through the message with `id`.
    pub(super) fn list_covered(&self, id: MessageId) -> Vec<MessageId> {
        let Message { key, body, .. } = self.entries[&id].get_message();
        let unit = matches!(body, MessageBody::Receipt { .. }).then_some(key.unit);
        let answers = self.iter_answers(body.get_target().unwrap_or(id), unit);
        let covered = answers.filter(|entry| {
            self.iter_competitors(entry)
                .any(|held| self.covers(held, entry))
        });
        covered.map(|entry| entry.get_message().id).collect()
    }

    /// Returns whether `held` says all that `other` says, of two answers to one message.
    pub(super) fn covers(&self, held: &Entry, other: &Entry) -> bool {
        let (first, second) = (held.get_message(), other.get_message());
        let is_same_unit = first.key.unit == second.key.unit;
        let precedes = held.get_precedence() > other.get_precedence();
        let includes = |tally: &MessageBody, part: &MessageBody| match part {
            MessageBody::Tally {
                received,
                acknowledged,
                ..
            } => (received.iter().chain(acknowledged.iter()))
                .all(|unit| tally.get_tallied_state(unit) >= part.get_tallied_state(unit)),
            _ => false,
        };
        first.id != second.id
            && match (&first.body, &second.body) {
                (MessageBody::Cancellation { .. }, MessageBody::Cancellation { .. })
                | (MessageBody::Supersession { .. }, MessageBody::Supersession { .. }) => precedes,
                _ if !held.is_trusted() => false,
                (MessageBody::Receipt { state: held, .. }, MessageBody::Receipt { state, .. }) => {
                    is_same_unit && (held > state || held == state && precedes)
                }
                (MessageBody::Tally { order, .. }, MessageBody::Receipt { state, .. }) => {
                    first.body.get_tallied_state(second.key.unit) >= Some(*state)
                        && self.get_issuer(*order) == Some(first.key.unit)
                        && !self.revoked_units.contains(&second.key.unit)
                }
                (tally @ MessageBody::Tally { .. }, part) => {
                    is_same_unit && includes(tally, part) && (precedes || !includes(part, tally))
                }
                _ => false,
            }
    }
}
