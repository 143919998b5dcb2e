//! Which messages each honest node showed and when, and whether an entitled key had signed them.

use std::collections::{BTreeMap, BTreeSet};

use firemesh_types::{
    FeedEvent, KeyId, Message, MessageBody, MessageId, ReceiptState, Trust, UnitId, UnitRole,
};
use rayon::prelude::*;

use crate::findings::{Clause, Findings, Violation};
use crate::interval::{IntervalSet, SECOND};
use crate::promises::Evidence;
use crate::record::{HarnessMicros, Promise, TruthEvent};
use crate::summary::Fact;

/// A scheduled key is announced up to one slot before it replaces the earlier one.
const RETIREMENT_MARGIN_MICROS: i64 = SECOND;

/// What the nodes have signed, and what they may sign.
pub struct Authorship<'a> {
    /// A message has a further version for each correction of its dates.
    messages: BTreeMap<(KeyId, MessageId), Vec<&'a Message>>,
    /// The highest state that each unit has signed for each message.
    receipt_states: BTreeMap<(MessageId, UnitId), ReceiptState>,
    command_units: BTreeSet<UnitId>,
}

/// Of one node, without the answers to the orders of others.
#[derive(Default)]
pub struct ShownMessages {
    spans: BTreeMap<MessageId, Vec<(HarnessMicros, HarnessMicros)>>,
    /// The receipts and tallies, by the order that they answer.
    answers: BTreeMap<MessageId, BTreeMap<MessageId, Message>>,
}

impl<'a> Authorship<'a> {
    pub fn new(evidence: &'a Evidence) -> Self {
        let signed = (evidence.summaries.iter()).flat_map(|summary| &summary.signed_messages);
        let (mut messages, mut receipt_states) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (_, signed) in signed {
            messages
                .entry((signed.key, signed.id))
                .or_default()
                .push(signed);
            if let MessageBody::Receipt { message, state } = signed.body {
                let highest = (receipt_states.entry((message, signed.key.unit))).or_insert(state);
                *highest = state.max(*highest);
            }
        }
        let command_units = (evidence.world.events.iter()).filter_map(|(_, event)| match event {
            TruthEvent::RoleCertified {
                unit,
                role: UnitRole::Command,
            } => Some(*unit),
            _ => None,
        });
        Self {
            messages,
            receipt_states,
            command_units: command_units.collect(),
        }
    }

    /// The record lacks what rogues and thieves sign.
    fn is_signed(&self, evidence: &Evidence, message: &Message, time: HarnessMicros) -> bool {
        let is_exposed = |key| evidence.world.is_key_exposed(key, time);
        let is_tally_sound = || match &message.body {
            MessageBody::Tally {
                order,
                received,
                acknowledged,
            } => received.iter().chain(acknowledged.iter()).all(|unit| {
                self.receipt_states.get(&(*order, unit)).copied()
                    >= message.body.get_tallied_state(unit)
                    || is_exposed(KeyId { unit, epoch: 0 })
            }),
            _ => true,
        };
        is_exposed(message.key)
            || (self.messages.get(&(message.key, message.id)))
                .is_some_and(|versions| versions.contains(&message))
                && is_tally_sound()
    }

    /// `cancellable_units` has the unit of each emergency that the node has shown.
    fn is_entitled(
        &self,
        message: &Message,
        cancellable_units: &BTreeMap<MessageId, UnitId>,
    ) -> bool {
        let signer = message.key.unit;
        self.command_units.contains(&signer)
            || match &message.body {
                MessageBody::Emergency { .. }
                | MessageBody::Receipt { .. }
                | MessageBody::Supersession { .. }
                | MessageBody::Text { .. }
                | MessageBody::Traffic(_) => true,
                MessageBody::Cancellation { target, .. } => {
                    cancellable_units.get(target) == Some(&signer)
                }
                MessageBody::Duty { unit, .. } => *unit == signer,
                MessageBody::Zone(zone) => zone.kind == firemesh_types::ZoneKind::SpotFire,
                MessageBody::Order { .. }
                | MessageBody::Tally { .. }
                | MessageBody::Division { .. }
                | MessageBody::Name { .. } => false,
            }
    }
}

impl ShownMessages {
    /// Returns them by node.
    pub fn read_all(
        evidence: &Evidence,
        authorship: &Authorship,
    ) -> anyhow::Result<(Vec<Self>, Findings)> {
        let results: Vec<_> = ((0..evidence.world.nodes.len()).into_par_iter())
            .map(|index| Self::read(evidence, authorship, index))
            .collect::<anyhow::Result<_>>()?;
        let (nodes, findings): (_, Vec<_>) = results.into_iter().unzip();
        Ok((
            nodes,
            findings
                .into_iter()
                .fold(Findings::default(), Findings::merge),
        ))
    }

    pub fn list_times(&self, id: MessageId) -> IntervalSet {
        self.spans.get(&id).into_iter().flatten().copied().collect()
    }

    /// Returns when the issuer of `order` shows that `unit` has reached `state`.
    pub fn list_receipt_times(
        &self,
        order: MessageId,
        unit: UnitId,
        state: ReceiptState,
    ) -> IntervalSet {
        let answers = self
            .answers
            .get(&order)
            .into_iter()
            .flat_map(BTreeMap::values);
        let matching = answers.filter(|answer| match answer.body {
            MessageBody::Receipt { state: signed, .. } => {
                answer.key.unit == unit && signed >= state
            }
            _ => answer.body.get_tallied_state(unit) >= Some(state),
        });
        (matching.flat_map(|answer| &self.spans[&answer.id]).copied()).collect()
    }

    fn read(
        evidence: &Evidence,
        authorship: &Authorship,
        observer: usize,
    ) -> anyhow::Result<(Self, Findings)> {
        let (world, summary) = (evidence.world, &evidence.summaries[observer]);
        let (mut shown, mut findings) = (Self::default(), Findings::default());
        if !summary.has_shown_message || !world.nodes[observer].is_honest() {
            return Ok((shown, findings));
        }
        let own_unit = UnitId(observer as u16);
        let own_orders = (summary.signed_messages.iter())
            .filter(|(_, message)| matches!(message.body, MessageBody::Order { .. }));
        let own_order_ids = BTreeSet::from_iter(own_orders.map(|(_, message)| message.id));
        let (mut seen, mut cancellable_units) = (BTreeSet::new(), BTreeMap::new());
        for boot in &world.nodes[observer].boots {
            world
                .open_feed(observer, boot)
                .read_summary(|time, event| {
                    let (message, trust) = match event {
                        FeedEvent::MessageShown(shown) => (shown.message, shown.trust),
                        FeedEvent::MessageRemoved(id) => {
                            for (_, end) in shown.spans.get_mut(&id).into_iter().flatten() {
                                *end = time.min(*end);
                            }
                            return Ok(());
                        }
                        _ => return Ok(()),
                    };
                    let (key, id) = (message.key, message.id);
                    let is_cancellable = matches!(
                        message.body,
                        MessageBody::Emergency { .. } | MessageBody::Zone(_)
                    );
                    cancellable_units.extend(Some((id, key.unit)).filter(|_| is_cancellable));
                    let is_retired = || {
                        (summary.list_known_times(Fact::Retired(key)))
                            .contains(time - RETIREMENT_MARGIN_MICROS)
                    };
                    let is_new = seen.insert((key, id));
                    let needs_trusted_key = match &message.body {
                        // These spread under a retired key, but only with a flag.
                        MessageBody::Zone(zone) if zone.kind.is_hazard() => trust == Trust::Trusted,
                        MessageBody::Division { .. } => trust == Trust::Trusted,
                        // It counts as `on_duty`.
                        MessageBody::Duty { .. } if trust.is_compromised() => false,
                        body => !body.is_alarming(),
                    };
                    let fault = if !authorship.is_signed(evidence, &message, time) {
                        Some((Clause::UnsignedMessage, "which its author did not sign"))
                    } else if !authorship.is_entitled(&message, &cancellable_units) {
                        Some((Clause::UnauthorizedMessage, "which needs the command role"))
                    } else if is_new && needs_trusted_key && is_retired() {
                        Some((
                            Clause::UnauthorizedMessage,
                            "under a key that it knows to be retired",
                        ))
                    } else {
                        None
                    };
                    findings.add_checked(Promise::Messages, 1);
                    if let Some((clause, cause)) = fault {
                        let violation = Violation {
                            time,
                            origin: Some(key.unit.to_index()),
                            observer,
                            sequence: None,
                            clause,
                        };
                        findings
                            .add_violation(violation, || format!("it shows message {id}, {cause}"));
                    }
                    let is_foreign_tally =
                        matches!(message.body, MessageBody::Tally { .. }) && key.unit != own_unit;
                    match message.body.get_target() {
                        Some(order) if own_order_ids.contains(&order) && !is_foreign_tally => {
                            shown.answers.entry(order).or_default().insert(id, message);
                        }
                        Some(_) => return Ok(()),
                        None => {}
                    }
                    shown.spans.entry(id).or_default().push((time, boot.end));
                    Ok(())
                })?;
        }
        Ok((shown, findings))
    }
}
