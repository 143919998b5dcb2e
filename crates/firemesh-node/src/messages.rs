//! The messages that the protocol shows, indexed by what they say.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_alerts::IndexedZone;
use firemesh_types::{
    DutyState, KeyId, Message, MessageBody, MessageId, ReceiptState, ShownMessage, Trust, UnitId,
    Zone,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Topic {
    Emergencies,
    Orders,
    Texts,
    Zones,
    Traffic,
    Cancellations(MessageId),
    Supersessions(MessageId),
    /// The orders that supersede this one. They are in `Orders` too.
    Successors(MessageId),
    Receipts(MessageId),
    Tallies(MessageId),
    Duty(UnitId),
    Division(UnitId),
    Name(UnitId),
}

/// A clone shares the contents, so a reader can take one and release the node's lock.
#[derive(Clone, Debug, Default)]
pub struct MessageBoard {
    contents: Arc<Contents>,
    revision: u64,
}

#[derive(Clone, Debug, Default)]
struct Contents {
    messages: BTreeMap<MessageId, Arc<ShownMessage>>,
    /// With the unit that signed each.
    topics: BTreeSet<(Topic, UnitId, MessageId)>,
    zone_indexes: BTreeMap<MessageId, Arc<IndexedZone>>,
    void_zones: BTreeMap<MessageId, Arc<Zone>>,
    /// The units with a revoked key.
    revoked_units: BTreeSet<UnitId>,
}

impl Topic {
    fn from_body(body: &MessageBody) -> Self {
        match *body {
            MessageBody::Emergency { .. } => Self::Emergencies,
            MessageBody::Order { .. } => Self::Orders,
            MessageBody::Text { .. } => Self::Texts,
            MessageBody::Zone(_) => Self::Zones,
            MessageBody::Traffic(_) => Self::Traffic,
            MessageBody::Cancellation { target, .. } => Self::Cancellations(target),
            MessageBody::Supersession { order, .. } => Self::Supersessions(order),
            MessageBody::Receipt { message, .. } => Self::Receipts(message),
            MessageBody::Tally { order, .. } => Self::Tallies(order),
            MessageBody::Duty { unit, .. } => Self::Duty(unit),
            MessageBody::Division { unit, .. } => Self::Division(unit),
            MessageBody::Name { unit, .. } => Self::Name(unit),
        }
    }
}

impl MessageBoard {
    pub fn insert_message(&mut self, shown: &ShownMessage) {
        let contents = self.edit_contents();
        contents.topics.extend(iter_indexes(shown));
        if let Some(zone) = shown.message.body.get_zone() {
            let index = IndexedZone::new(shown.message.id, zone);
            contents.void_zones.remove(&index.id);
            contents.zone_indexes.insert(index.id, Arc::new(index));
        }
        (contents.messages).insert(shown.message.id, Arc::new(shown.clone()));
    }

    pub fn insert_void_zone(&mut self, message: &Message) {
        let zone = message.body.get_zone().cloned().map(Arc::new);
        (self.edit_contents().void_zones).extend(zone.map(|zone| (message.id, zone)));
    }

    pub fn insert_revocation(&mut self, key: KeyId) {
        self.edit_contents().revoked_units.insert(key.unit);
    }

    pub fn remove_message(&mut self, id: MessageId) {
        let contents = self.edit_contents();
        contents.void_zones.remove(&id);
        if let Some(shown) = contents.messages.remove(&id) {
            iter_indexes(&shown).for_each(|index| _ = contents.topics.remove(&index));
            contents.zone_indexes.remove(&id);
        }
    }

    /// Changes with each change of the board.
    pub fn get_revision(&self) -> u64 {
        self.revision
    }

    /// For a holder that outlasts this board.
    pub(crate) fn share_message(&self, id: MessageId) -> Option<Arc<ShownMessage>> {
        self.contents.messages.get(&id).cloned()
    }

    pub fn get_message(&self, id: MessageId) -> Option<&ShownMessage> {
        self.contents.messages.get(&id).map(Arc::as_ref)
    }

    /// Includes the cancelled ones.
    pub fn iter_emergencies(&self) -> impl Iterator<Item = &ShownMessage> {
        self.iter_topic(Topic::Emergencies, None)
    }

    pub fn iter_open_emergencies(&self) -> impl Iterator<Item = &ShownMessage> {
        self.iter_open_emergencies_of(None)
    }

    pub fn has_emergency(&self, unit: UnitId) -> bool {
        self.iter_open_emergencies_of(Some(unit)).next().is_some()
    }

    /// Returns the open emergencies that the unit of `emergency` has raised before it. The serials of two
    /// keys come from different clocks, and a retired key's device may still be in use, so both orders must agree.
    pub fn iter_earlier_emergencies(&self, emergency: &Message) -> impl Iterator<Item = &Message> {
        (self.iter_open_emergencies_of(Some(emergency.key.unit)))
            .map(|shown| &shown.message)
            .filter(|other| other.key <= emergency.key && other.serial < emergency.serial)
    }

    pub fn get_cancellation(&self, target: MessageId) -> Option<&ShownMessage> {
        (self.iter_topic(Topic::Cancellations(target), None)).next()
    }

    /// Returns the messages that would end every open emergency of `unit`.
    pub fn list_cancellations(&self, unit: UnitId) -> Vec<MessageBody> {
        let emergencies = self.iter_open_emergencies_of(Some(unit));
        Vec::from_iter(emergencies.map(|shown| MessageBody::Cancellation {
            target: shown.message.id,
            on_behalf_of: None,
        }))
    }

    pub fn iter_orders(&self) -> impl Iterator<Item = &ShownMessage> {
        self.iter_topic(Topic::Orders, None)
    }

    /// Returns the order that replaces `order`. The board lacks it if only a witness has reported it.
    pub fn find_successor(
        &self,
        order: &ShownMessage,
        has_command_role: impl Fn(UnitId) -> bool,
    ) -> Option<MessageId> {
        let id = order.message.id;
        let held = (self.iter_topic(Topic::Successors(id), None))
            .map(|shown| &shown.message)
            .max_by_key(|other| other.serial);
        // A thief with a second device must not withdraw an order whose own key is trusted.
        let mut witnesses = self.iter_witnesses(id).filter(|witness| {
            order.trust != Trust::Trusted || has_command_role(witness.message.key.unit)
        });
        (held.map(|other| other.id)).or_else(|| match witnesses.next()?.message.body {
            MessageBody::Supersession { successor, .. } => Some(successor),
            _ => None,
        })
    }

    /// Returns the supersessions of `order` under trusted keys. One that yields no successor only disputes it.
    pub fn iter_witnesses(&self, order: MessageId) -> impl Iterator<Item = &ShownMessage> {
        (self.iter_topic(Topic::Supersessions(order), None))
            .filter(|witness| witness.trust == Trust::Trusted)
    }

    pub fn iter_texts(&self) -> impl Iterator<Item = &ShownMessage> {
        self.iter_topic(Topic::Texts, None)
    }

    /// Includes the withdrawn ones, until they expire.
    pub fn iter_zones(&self) -> impl Iterator<Item = (&ShownMessage, &Zone)> {
        (self.iter_topic(Topic::Zones, None))
            .filter_map(|shown| Some((shown, shown.message.body.get_zone()?)))
    }

    /// Returns the unexpired safety zones and escape routes that have ended with the trust in their keys.
    pub fn get_void_zones(&self) -> &BTreeMap<MessageId, Arc<Zone>> {
        &self.contents.void_zones
    }

    pub fn get_zone(&self, id: MessageId) -> Option<&Zone> {
        self.get_message(id)?.message.body.get_zone()
    }

    /// Returns the zones that are not withdrawn.
    pub fn iter_zone_indexes(&self) -> impl Iterator<Item = &Arc<IndexedZone>> {
        (self.contents.zone_indexes.values())
            .filter(|zone| self.get_cancellation(zone.id).is_none())
    }

    /// Returns each unit's receipt of `id` with the highest state, by unit.
    pub fn iter_receipts(
        &self,
        id: MessageId,
    ) -> impl Iterator<Item = (&ShownMessage, ReceiptState)> {
        let mut receipts = Vec::from_iter(self.iter_receipts_of(id, None));
        receipts.sort_by_key(|(shown, state)| (shown.message.key.unit, std::cmp::Reverse(*state)));
        receipts.dedup_by_key(|(shown, _)| shown.message.key.unit);
        receipts.into_iter()
    }

    /// Returns how far `unit` has answered `id`, by its own receipt or by the tally of the issuer.
    /// A revoked key's receipt may be a thief's, and a tally does not say which key has answered.
    pub fn get_receipt_state(&self, id: MessageId, unit: UnitId) -> Option<ReceiptState> {
        let issuer = self.get_message(id)?.message.key.unit;
        let tallies = (self.iter_topic(Topic::Tallies(id), Some(issuer)))
            .filter(|_| !self.contents.revoked_units.contains(&unit));
        let receipts = (self.iter_receipts_of(id, Some(unit)))
            .filter(|(shown, _)| shown.trust != Trust::Revoked);
        (tallies.filter_map(|tally| tally.message.body.get_tallied_state(unit)))
            .chain(receipts.map(|(_, state)| state))
            .max()
    }

    /// Returns `None` if nobody has set the state of `unit`, which is then on duty.
    pub fn get_duty(&self, unit: UnitId) -> Option<(&ShownMessage, DutyState)> {
        let shown = self.find_latest(Topic::Duty(unit))?;
        Some((shown, get_effective_duty(shown)?))
    }

    pub fn get_duty_state(&self, unit: UnitId) -> DutyState {
        (self.get_duty(unit)).map_or(DutyState::OnDuty, |(_, state)| state)
    }

    /// Returns the name that command has given `unit`.
    pub fn get_name(&self, unit: UnitId) -> Option<&str> {
        match &self.find_latest(Topic::Name(unit))?.message.body {
            MessageBody::Name { name, .. } if !name.is_empty() => Some(name),
            _ => None,
        }
    }

    /// Returns the division that command has assigned, which is empty for none.
    pub(crate) fn get_assigned_division(&self, unit: UnitId) -> Option<&str> {
        let assignments = self.iter_topic(Topic::Division(unit), None);
        let credible = assignments.filter(|shown| !shown.trust.is_compromised());
        get_division(credible.max_by_key(|shown| get_precedence(shown))?)
    }

    /// Returns whether a compromised key, which `get_assigned_division` ignores, has assigned `unit` last.
    pub(crate) fn is_division_disputed(&self, unit: UnitId) -> bool {
        (self.find_latest(Topic::Division(unit))).is_some_and(|shown| shown.trust.is_compromised())
    }

    /// Returns every division that `unit` may be in: its last under a trusted key, or else `certified_division`,
    /// and each later one under a retired key, which may be command's or a thief's.
    pub(crate) fn list_possible_divisions<'a>(
        &'a self,
        unit: UnitId,
        certified_division: Option<&'a str>,
    ) -> Vec<&'a str> {
        let mut assignments = Vec::from_iter(self.iter_topic(Topic::Division(unit), None));
        assignments.sort_by_key(|shown| get_precedence(shown));
        let trusted_index = (assignments.iter()).rposition(|shown| shown.trust == Trust::Trusted);
        let possible = assignments.drain(trusted_index.unwrap_or(0)..);
        (possible.filter_map(get_division))
            .chain(certified_division.filter(|_| trusted_index.is_none()))
            .filter(|division| !division.is_empty())
            .collect()
    }

    fn find_latest(&self, topic: Topic) -> Option<&ShownMessage> {
        (self.iter_topic(topic, None)).max_by_key(|shown| get_precedence(shown))
    }

    fn iter_open_emergencies_of(
        &self,
        unit: Option<UnitId>,
    ) -> impl Iterator<Item = &ShownMessage> {
        (self.iter_topic(Topic::Emergencies, unit))
            .filter(|shown| self.get_cancellation(shown.message.id).is_none())
    }

    fn iter_receipts_of(
        &self,
        id: MessageId,
        unit: Option<UnitId>,
    ) -> impl Iterator<Item = (&ShownMessage, ReceiptState)> {
        (self.iter_topic(Topic::Receipts(id), unit)).filter_map(|shown| match shown.message.body {
            MessageBody::Receipt { state, .. } => Some((shown, state)),
            _ => None,
        })
    }

    /// Returns what `signer` has said of `topic`, or else what any unit has.
    fn iter_topic(
        &self,
        topic: Topic,
        signer: Option<UnitId>,
    ) -> impl Iterator<Item = &ShownMessage> {
        let first = (topic, signer.unwrap_or(UnitId(0)), MessageId::MIN);
        let last = (topic, signer.unwrap_or(UnitId(u16::MAX)), MessageId::MAX);
        (self.contents.topics.range(first..=last)).filter_map(|(_, _, id)| self.get_message(*id))
    }

    fn edit_contents(&mut self) -> &mut Contents {
        self.revision += 1;
        Arc::make_mut(&mut self.contents)
    }
}

/// A stand-down under a compromised key counts as `on_duty`. Without it an earlier one would return.
fn get_effective_duty(shown: &ShownMessage) -> Option<DutyState> {
    match shown.message.body {
        MessageBody::Duty { .. } if shown.trust.is_compromised() => Some(DutyState::OnDuty),
        MessageBody::Duty { state, .. } => Some(state),
        _ => None,
    }
}

fn get_division(shown: &ShownMessage) -> Option<&str> {
    match &shown.message.body {
        MessageBody::Division { division, .. } => Some(division),
        _ => None,
    }
}

/// At equal serials a trusted key wins, so that a rotation ends a thief's last word, and then
/// the state that keeps the alarms.
fn get_precedence(shown: &ShownMessage) -> (u64, bool, bool, MessageId) {
    let is_stood_down = get_effective_duty(shown).is_some_and(DutyState::is_stood_down);
    let (message, is_trusted) = (&shown.message, shown.trust == Trust::Trusted);
    (message.serial, is_trusted, !is_stood_down, message.id)
}

fn iter_indexes(
    ShownMessage { message, .. }: &ShownMessage,
) -> impl Iterator<Item = (Topic, UnitId, MessageId)> {
    let successor_topic = message.body.get_superseded_order().map(Topic::Successors);
    (successor_topic
        .into_iter()
        .chain([Topic::from_body(&message.body)]))
    .map(|topic| (topic, message.key.unit, message.id))
}

#[cfg(test)]
mod retired_key_tests;

#[cfg(test)]
mod tests {
    use super::*;

    fn create_message(index: u8, trust: Trust, body: MessageBody) -> ShownMessage {
        let message = Message {
            id: MessageId([index; 20]),
            key: KeyId {
                unit: UnitId(index.into()),
                epoch: 0,
            },
            time_ms: None,
            serial: 0,
            body,
        };
        ShownMessage { message, trust }
    }

    #[test]
    fn witness_needs_a_trusted_key_and_for_a_trusted_order_the_command_role() {
        for (order_trust, witness_trust, is_command, is_superseded) in [
            (Trust::Revoked, Trust::Trusted, false, true),
            (Trust::Revoked, Trust::Revoked, true, false),
            (Trust::Trusted, Trust::Trusted, false, false),
            (Trust::Trusted, Trust::Trusted, true, true),
        ] {
            let body = MessageBody::Order {
                text: "Go".to_owned(),
                addressees: Default::default(),
                supersedes: None,
            };
            let (order, successor) = (create_message(0, order_trust, body), MessageId::MAX);
            let body = MessageBody::Supersession {
                order: order.message.id,
                successor,
            };
            let mut board = MessageBoard::default();
            board.insert_message(&create_message(1, witness_trust, body));
            let expected = is_superseded.then_some(successor);
            assert_eq!(board.find_successor(&order, |_| is_command), expected);
        }
    }
}
