//! What one boot of a node shows, derived from its feed alone.

use std::collections::{BTreeMap, BTreeSet};

use firemesh_types::{FeedEvent, Message, MessageBody, MessageId, ReceiptState, UnitId};

/// What a node can say of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fact {
    Shown,
    Cancelled,
    Superseded,
    /// The unit has answered at least this far.
    Answered(UnitId, ReceiptState),
}

#[derive(Default)]
pub struct Board {
    pub messages: BTreeMap<MessageId, Message>,
    /// The ids of the shown messages that refer to each message.
    references: BTreeMap<MessageId, BTreeSet<MessageId>>,
    /// Every fact that this boot has shown.
    past_facts: BTreeMap<MessageId, BTreeSet<Fact>>,
}

impl Board {
    /// Returns a fact of a shown message that `events` have reverted.
    pub fn apply_events(&mut self, events: Vec<FeedEvent>) -> Option<(MessageId, Fact)> {
        let mut changed_ids = BTreeSet::new();
        for event in events {
            match event {
                FeedEvent::MessageShown(shown) => {
                    let message = shown.message;
                    let target = find_reference(&message.body);
                    if let Some(target) = target {
                        (self.references.entry(target).or_default()).insert(message.id);
                    }
                    changed_ids.extend(target.into_iter().chain([message.id]));
                    self.messages.insert(message.id, message);
                }
                FeedEvent::MessageRemoved(id) => {
                    let removed = self.messages.remove(&id);
                    if let Some(target) = removed.and_then(|old| find_reference(&old.body)) {
                        self.references.entry(target).or_default().remove(&id);
                        changed_ids.insert(target);
                    }
                }
                _ => {}
            }
        }
        changed_ids.into_iter().find_map(|id| {
            let facts = Some(self.list_facts(id)).filter(|facts| !facts.is_empty())?;
            let past_facts = self.past_facts.entry(id).or_default();
            past_facts.extend(&facts);
            Some((id, *past_facts.difference(&facts).next()?))
        })
    }

    /// Returns none if the message is not shown.
    pub fn list_facts(&self, id: MessageId) -> BTreeSet<Fact> {
        let Some(target) = self.messages.get(&id) else {
            return BTreeSet::new();
        };
        let mut facts = BTreeSet::from([Fact::Shown]);
        let mut answers = Vec::new();
        for reference in self.references.get(&id).into_iter().flatten() {
            let Message { key, body, .. } = &self.messages[reference];
            match body {
                MessageBody::Cancellation { .. } => _ = facts.insert(Fact::Cancelled),
                MessageBody::Receipt { state, .. } => answers.push((key.unit, *state)),
                MessageBody::Tally {
                    received,
                    acknowledged,
                    ..
                } if key.unit == target.key.unit => {
                    answers.extend(received.iter().map(|unit| (unit, ReceiptState::Received)));
                    answers.extend(
                        (acknowledged.iter()).map(|unit| (unit, ReceiptState::Acknowledged)),
                    );
                }
                MessageBody::Tally { .. } => {}
                _ => _ = facts.insert(Fact::Superseded),
            }
        }
        for (unit, state) in answers {
            facts.extend([ReceiptState::Received, state].map(|state| Fact::Answered(unit, state)));
        }
        facts
    }

    pub fn has_fact(&self, id: MessageId, fact: Fact) -> bool {
        match fact {
            Fact::Shown => self.messages.contains_key(&id),
            _ => self.list_facts(id).contains(&fact),
        }
    }

    /// Returns the facts of every message that answers no other.
    pub fn list_all_facts(&self) -> BTreeSet<(MessageId, Fact)> {
        let targets = (self.messages.values()).filter(|held| held.body.get_target().is_none());
        let list_pairs = |id| (self.list_facts(id).into_iter()).map(move |fact| (id, fact));
        targets.flat_map(|held| list_pairs(held.id)).collect()
    }
}

fn find_reference(body: &MessageBody) -> Option<MessageId> {
    body.get_target().or(body.get_superseded_order())
}
