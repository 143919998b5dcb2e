//! The merge rule of messages.
//!
//! A key keeps its newest messages of each class, an answer lasts as long as its target, and a message
//! goes once another covers it. So arrival order and repeats do not matter, once refusals are retried.
//! The shared
//! messages, which nodes reconcile, are a function of those seen, the trust in their keys and the time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_log::{OrderPrefix, SignedMessage};
use firemesh_sync::Priority;
use firemesh_sync::records::HeldRecord;
use firemesh_types::{
    KeyId, MAX_REPORT_LEAD_MS, Message, MessageBody, MessageId, Monotonic, ReceiptState,
    ShownMessage, Trust, UnitId, UnixMs,
};
use serde::{Deserialize, Serialize};

use super::hidden::HiddenMessages;
use super::quota::{Account, Class, Quota, RateLimiter};
use super::retired_keys::{Scope, get_scope, is_lapsed};
use crate::directory::Directory;

/// For orders and texts. One without a time lasts until its signer dates it.
pub(super) const LIFETIME_MS: UnixMs = 24 * 3_600_000;
/// A node that was away may hold an earlier version of a corrected order or text for a whole fire.
const TOMBSTONE_LIFETIME_MS: UnixMs = 30 * LIFETIME_MS;
/// An older traffic report is neither taken nor passed on.
const TRAFFIC_LIFETIME_MS: UnixMs = 4000;
/// While an order lacks at most this many receipts, they travel as records. Unlike a run, a record
/// reaches an issuer that returns after its unit has stopped.
const MAX_RECEIPT_RECORD_COUNT: usize = 8;
/// A key with fewer open emergencies needs no rate for another. Its cancellations bound a flood.
const FREE_EMERGENCY_COUNT: usize = 4;

#[derive(Clone, Copy)]
pub struct MessageContext<'a> {
    pub directory: &'a Directory,
    pub now: Monotonic,
    /// From the receiver or the neighbours.
    pub time_ms: Option<UnixMs>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// A neighbour sent it. It may bear this node's key all the same.
    Mesh,
    /// This node signed it.
    Own,
}

#[derive(Debug)]
pub enum MessageChange {
    /// The message is new, or the trust in its key has changed.
    Shown(ShownMessage, Arc<[u8]>),
    /// A transient message has none, because its reader knows its age.
    Removed(MessageId),
    /// A safety zone or an escape route has ended with the trust in its key.
    Voided(Message),
    Shared(HeldRecord, Origin),
    Unshared(Arc<[u8]>),
}

#[derive(Clone)]
pub(super) struct Entry {
    pub signed: SignedMessage,
    pub origin: Origin,
    pub trust: Trust,
    pub has_command_role: bool,
    /// When this boot last saw the trust in the key change.
    pub trust_since: Monotonic,
    /// True for this node's receipt of an order, while only its runs carry it.
    pub is_withheld: bool,
    is_shared: bool,
    /// True if it stays only because the order that it ends is held.
    is_expired: bool,
    /// True if it is shared and not shown, so that no earlier version with a later expiry or none returns.
    pub is_tombstone: bool,
}

/// What a message of a class with one quota for each unit or order is about.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Unit(UnitId),
    Order(MessageId),
}

/// The messages that share a quota.
type Group = (Class, Option<Subject>, KeyId);
type Rank = (u64, Option<UnixMs>, MessageId);

#[derive(Default)]
pub struct MessageStore {
    entries: BTreeMap<MessageId, Entry>,
    /// Each is sorted. Most have one rank, for which a tree would take 500 bytes.
    groups: BTreeMap<Group, Vec<Rank>>,
    /// The superseded order, and the id of each order that supersedes it.
    successors: BTreeSet<(MessageId, MessageId)>,
    /// The target, unit and id of each cancellation, supersession, receipt and tally.
    answers: BTreeSet<(MessageId, UnitId, MessageId)>,
    /// Neither shown nor shared. They stay until their expiry, because a TAK client may still show them.
    void_zones: BTreeMap<MessageId, Entry>,
    /// The units with a revoked key. A tally names no key, so only their own receipts count.
    revoked_units: BTreeSet<UnitId>,
    hidden: HiddenMessages,
    /// While it is true, what expires is only hidden.
    pub is_time_doubted: bool,
    rate_limiter: RateLimiter,
    changes: Vec<MessageChange>,
    /// The node's own messages that a quota has displaced, until the author takes them.
    displaced_ids: Vec<MessageId>,
}

impl MessageContext<'_> {
    pub(super) fn has_command_role(&self, key: KeyId) -> bool {
        (self.directory.get_certificate(key)).is_some_and(|held| held.has_command_role())
    }

    pub(super) fn get_quota(&self, key: KeyId, class: Class) -> Quota {
        class.get_quota(self.has_command_role(key))
    }

    fn has_changed_trust(&self, entry: &Entry) -> bool {
        self.directory.get_known_trust(entry.get_message().key) != entry.trust
    }

    fn needs_tombstone(&self, entry: &Entry) -> bool {
        let age_ms = (self.time_ms.zip(entry.get_message().time_ms))
            .map_or(0, |(now_ms, time_ms)| now_ms.saturating_sub(time_ms));
        entry.signed.get_revision() > 0
            && entry.get_class().has_expiry()
            && age_ms < TOMBSTONE_LIFETIME_MS
    }

    /// A withdrawn zone ends with the version that its cancellation carries, since other nodes hold no other.
    fn find_expired_target(&self, entry: &Entry) -> Option<MessageId> {
        let target = entry.signed.get_attachment()?.get_message();
        self.is_expired(target).then_some(target.id)
    }

    pub(super) fn is_expired(&self, message: &Message) -> bool {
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

impl Entry {
    pub fn get_message(&self) -> &Message {
        self.signed.get_message()
    }

    pub fn is_trusted(&self) -> bool {
        self.trust == Trust::Trusted
    }

    /// Returns whether nodes take it and pass it on.
    fn is_admissible(&self) -> bool {
        get_scope(&self.signed, self.trust) == Scope::Shared
    }

    fn is_void(&self) -> bool {
        get_scope(&self.signed, self.trust) == Scope::Void
    }

    /// Returns the emergency or hazard of another unit that this message cancels.
    pub fn get_silenced_alarm(&self) -> Option<&Message> {
        let target = self.signed.get_attachment()?.get_message();
        let is_alarm = (target.body.get_zone()).is_none_or(|zone| zone.kind.is_hazard());
        (target.key.unit != self.get_message().key.unit && is_alarm).then_some(target)
    }

    pub fn get_class(&self) -> Class {
        Class::from_body(&self.get_message().body)
    }

    fn get_group(&self) -> Group {
        get_group(self.get_message())
    }

    fn get_rank(&self) -> Rank {
        get_rank(self.get_message())
    }

    /// Of answers that say the same, one under a trusted key stays, or else one that others take.
    /// Command's supersession says more than another unit's, and a unit's own cancellation never lapses.
    fn get_strength(&self) -> (bool, bool, bool) {
        let is_authoritative = match self.get_class() {
            Class::Supersession => self.has_command_role,
            Class::Cancellation => (self.signed.get_attachment())
                .is_some_and(|target| target.get_message().key.unit == self.get_message().key.unit),
            _ => false,
        };
        (self.is_trusted(), self.is_admissible(), is_authoritative)
    }

    /// At equal strength the earliest stays.
    fn get_precedence(&self) -> impl Ord + use<> {
        (self.get_strength(), Reverse(self.get_rank()))
    }

    /// Orders the encodings of one id. One key can make many valid signatures of one message.
    fn get_version(&self) -> (KeyId, u16, &[u8]) {
        (
            self.get_message().key,
            self.signed.get_revision(),
            self.signed.get_bytes(),
        )
    }

    fn get_successor_index(&self) -> Option<(MessageId, MessageId)> {
        let message = self.get_message();
        Some((message.body.get_superseded_order()?, message.id))
    }

    fn get_answer_index(&self) -> Option<(MessageId, UnitId, MessageId)> {
        let message = self.get_message();
        Some((message.body.get_target()?, message.key.unit, message.id))
    }
}

impl MessageStore {
    /// Returns whether the message is new and now held. Of a retired or marked key only an admissible one
    /// is taken, and of any key no more than its rate allows.
    /// `sender` is the neighbour that has signed the frame, if any.
    pub fn merge_message(
        &mut self,
        context: MessageContext,
        sender: Option<UnitId>,
        signed: SignedMessage,
    ) -> bool {
        // An earlier boot has sent it as a record, so the sets would differ without it.
        self.release_receipt(signed.get_message().id);
        let entry = create_entry(context, signed, Origin::Mesh);
        self.refresh_competitors(context, &entry);
        if !entry.is_admissible() {
            return false;
        }
        let charges = self.list_charges(context, &entry.signed);
        let get_quota = |(key, class): Account| context.get_quota(key, class).to_receiver_quota();
        let is_admitted = self.is_free_emergency(entry.get_message())
            || (charges.iter()).all(|&charge @ (account, _)| {
                (self.rate_limiter).admit_message(context.now, sender, charge, get_quota(account))
            });
        let is_inserted = is_admitted && self.insert_entry(context, entry);
        for (account, _) in charges.into_iter().filter(|_| is_inserted) {
            (self.rate_limiter).charge_message(context.now, account, get_quota(account));
        }
        is_inserted
    }

    /// As `merge_message` without its refusals and at no rate, for what this node has signed or had taken before.
    pub fn add_message(
        &mut self,
        context: MessageContext,
        signed: SignedMessage,
        origin: Origin,
    ) -> bool {
        let mut entry = create_entry(context, signed, origin);
        self.refresh_competitors(context, &entry);
        entry.is_withheld = origin == Origin::Own
            && !self.revoked_units.contains(&entry.get_message().key.unit)
            && self.count_missing_receipts(&entry.get_message().body) > MAX_RECEIPT_RECORD_COUNT;
        self.insert_entry(context, entry)
    }

    /// As `add_message`, for one from the node's file.
    pub fn load_message(&mut self, context: MessageContext, signed: SignedMessage, origin: Origin) {
        self.keep_void_zone(create_entry(context, signed.clone(), origin));
        self.add_message(context, signed, origin);
    }

    /// Applies changes of trust, and drops what has expired.
    pub fn refresh_messages(&mut self, context: MessageContext) {
        self.rate_limiter.remove_refilled(context.now);
        self.refresh_revoked_units(context);
        let (mut outdated_ids, mut expired_ids) = (Vec::new(), Vec::new());
        for (id, entry) in &self.entries {
            if context.has_changed_trust(entry) || is_lapsed(context, entry) {
                outdated_ids.push(*id);
            }
            if context.is_expired(entry.get_message())
                || entry.is_expired
                || context.find_expired_target(entry).is_some()
            {
                expired_ids.push(*id);
            }
        }
        for id in expired_ids {
            self.expire_entry(context, id);
        }
        let mut unexpired = self.hidden.take_unexpired(context, self.is_time_doubted);
        unexpired.sort_by_key(Entry::get_class);
        for entry in unexpired {
            self.add_message(context, entry.signed, entry.origin);
        }
        for id in outdated_ids {
            self.refresh_entry(context, id);
        }
        let expired =
            (self.void_zones).extract_if(.., |_, zone| context.is_expired(zone.get_message()));
        (self.changes).extend(expired.map(|(id, _)| MessageChange::Removed(id)));
    }

    pub fn take_changes(&mut self) -> Vec<MessageChange> {
        std::mem::take(&mut self.changes)
    }

    pub(super) fn take_displaced_ids(&mut self) -> Vec<MessageId> {
        std::mem::take(&mut self.displaced_ids)
    }

    /// Returns the encodings that nodes reconcile.
    pub fn iter_shared(&self) -> impl Iterator<Item = &Arc<[u8]>> {
        let shared = self.entries.values().filter(|entry| entry.is_shared);
        shared.map(|entry| entry.signed.get_bytes())
    }

    /// Returns the order of `issuer` whose id starts with `prefix`.
    pub fn find_order(&self, issuer: UnitId, prefix: OrderPrefix) -> Option<MessageId> {
        let [first, last] = [MessageId::MIN, MessageId::MAX].map(|mut id| {
            id.0[..prefix.len()].copy_from_slice(&prefix);
            id
        });
        let mut ids = self.entries.range(first..=last).map(|(id, _)| *id);
        ids.find(|id| self.get_issuer(*id) == Some(issuer))
    }

    /// Shares the message with `id` if it is a withheld receipt.
    pub(super) fn release_receipt(&mut self, id: MessageId) {
        if let Some(entry) = self.entries.get_mut(&id).filter(|entry| entry.is_withheld) {
            entry.is_withheld = false;
            self.update_sharing(id);
        }
    }

    pub(super) fn get_entry(&self, id: MessageId) -> Option<&Entry> {
        self.entries.get(&id).filter(|entry| !entry.is_tombstone)
    }

    pub(super) fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values().filter(|entry| !entry.is_tombstone)
    }

    /// Includes those that are not shown.
    pub(super) fn iter_stored_entries(&self) -> impl Iterator<Item = &Entry> {
        (self.entries.values().chain(self.void_zones.values())).chain(self.hidden.iter_entries())
    }

    /// Returns the messages of `key` in a `class` without subjects, oldest first.
    pub(super) fn iter_group(
        &self,
        key: KeyId,
        class: Class,
    ) -> impl DoubleEndedIterator<Item = &Entry> {
        let ranks = self.groups.get(&(class, None, key)).into_iter().flatten();
        ranks.map(|(_, _, id)| &self.entries[id])
    }

    pub(super) fn iter_emergencies(&self, key: KeyId) -> impl DoubleEndedIterator<Item = &Message> {
        (self.iter_group(key, Class::Emergency)).map(Entry::get_message)
    }

    /// Returns an order under a trusted key that supersedes `order`.
    pub(super) fn find_successor(&self, order: MessageId) -> Option<MessageId> {
        let pairs = (self.successors).range((order, MessageId::MIN)..=(order, MessageId::MAX));
        (pairs.map(|(_, id)| *id)).find(|id| self.get_entry(*id).is_some_and(Entry::is_trusted))
    }

    /// Returns the lowest serial that beats each competitor of `body`: any key's for a subject, and else those of `key`.
    pub(super) fn find_next_serial(&self, key: KeyId, body: &MessageBody) -> u64 {
        let (class, subject) = (Class::from_body(body), get_subject(body));
        let [first, last] = match subject {
            Some(_) => [0, u16::MAX].map(|bound| KeyId {
                unit: UnitId(bound),
                epoch: bound,
            }),
            None => [key; 2],
        };
        // Zones rank by their expiry.
        let rank_count = if body.get_zone().is_some() {
            usize::MAX
        } else {
            1
        };
        (self
            .groups
            .range((class, subject, first)..=(class, subject, last)))
        .flat_map(|(_, ranks)| ranks.iter().rev().take(rank_count))
        .map(|(_, _, id)| self.entries[id].get_message().serial.saturating_add(1))
        .max()
        .unwrap_or(0)
    }

    /// Returns the cancellations, supersessions, receipts and tallies of `target`: those of `unit`, or else all.
    pub(super) fn iter_answers(
        &self,
        target: MessageId,
        unit: Option<UnitId>,
    ) -> impl Iterator<Item = &Entry> {
        let first = (target, unit.unwrap_or(UnitId(0)), MessageId::MIN);
        let last = (target, unit.unwrap_or(UnitId(u16::MAX)), MessageId::MAX);
        (self.answers.range(first..=last)).map(|(_, _, id)| &self.entries[id])
    }

    /// Returns the messages, held or of `batch`, for which the quotas have no room beside `batch`.
    pub(super) fn list_displaced<'a>(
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
                    let surplus_count = (ranks.len() + messages.len())
                        .saturating_sub(context.get_quota(key, class).held_count);
                    let oldest = ranks.iter().take(surplus_count);
                    messages.extend(oldest.map(|(_, _, id)| self.entries[id].get_message()));
                    messages.sort_by_key(|message| get_rank(message));
                    messages.into_iter().take(surplus_count)
                }),
        )
    }

    pub(super) fn get_cancellation(&self, target: MessageId) -> Option<&Entry> {
        (self.iter_answers(target, None)).find(|entry| entry.signed.get_attachment().is_some())
    }

    /// Returns how far `unit` has answered `target`, by its own receipt or by the issuer's tally.
    pub(super) fn find_receipt_state(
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

    /// Returns whether the quota of its key is full of newer messages. Those that other nodes do not take
    /// never count against one that they do, or the sets would differ for good.
    pub(super) fn is_outranked(&self, context: MessageContext, signed: &SignedMessage) -> bool {
        let group @ (class, _, key) = get_group(signed.get_message());
        let held_count = context.get_quota(key, class).held_count;
        let Some(ranks) = (self.groups.get(&group)).filter(|ranks| ranks.len() >= held_count)
        else {
            return false;
        };
        let is_shared = get_scope(signed, context.directory.get_known_trust(key)) == Scope::Shared;
        let rank = get_rank(signed.get_message());
        let newer = &ranks[ranks.partition_point(|held| *held <= rank)..];
        let counts = |(_, _, id): &&Rank| !is_shared || self.entries[id].is_admissible();
        newer.len() >= held_count && newer.iter().filter(counts).count() >= held_count
    }

    /// Returns the unit whose tallies count for `order`.
    pub(super) fn get_issuer(&self, order: MessageId) -> Option<UnitId> {
        let entry = (self.get_entry(order)).filter(|entry| entry.get_class() == Class::Order)?;
        Some(entry.get_message().key.unit)
    }

    /// Returns how many addressees have not answered as far as `receipt`, or 0 if it is no receipt of an order.
    fn count_missing_receipts(&self, receipt: &MessageBody) -> usize {
        if let MessageBody::Receipt { message: id, state } = *receipt
            && let Some(order) = self.get_entry(id)
            && let MessageBody::Order { addressees, .. } = &order.get_message().body
        {
            let is_missing = |unit: &UnitId| self.find_receipt_state(id, *unit) < Some(state);
            return addressees.iter().filter(is_missing).count();
        }
        0
    }

    /// Returns the rates that `signed` uses, each with the serial that it has there.
    ///
    /// A message that fills a free position costs nothing, because that can happen only once. Nor does a
    /// stronger cancellation, which can happen once for each key change.
    pub(super) fn list_charges(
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

    fn is_free_emergency(&self, message: &Message) -> bool {
        matches!(message.body, MessageBody::Emergency { .. })
            && (self.iter_emergencies(message.key))
                .filter(|held| self.get_cancellation(held.id).is_none())
                .count()
                < FREE_EMERGENCY_COUNT
    }

    /// Returns whether `entry` is a receipt or a tally whose target is not held, or not its signer's to answer.
    fn lacks_target(&self, entry: &Entry) -> bool {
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

    /// Returns the held order that `body` supersedes. It would be in force again if `body` expired first.
    fn find_ended_order(&self, body: &MessageBody) -> Option<&Entry> {
        let id = match *body {
            MessageBody::Supersession { order, .. } => order,
            _ => body.get_superseded_order()?,
        };
        (self.get_entry(id)).filter(|entry| entry.get_class() == Class::Order)
    }

    fn expire_entry(&mut self, context: MessageContext, id: MessageId) {
        let Some(entry) = self.entries.get(&id) else {
            return;
        };
        let message = entry.get_message();
        let is_expired =
            context.is_expired(message) || entry.is_tombstone && context.time_ms.is_none();
        let has_ended = is_expired && self.find_ended_order(&message.body).is_none();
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
            let (is_expired, is_shared) = (true, false);
            self.insert_entry(
                context,
                Entry {
                    is_expired,
                    is_shared,
                    ..entry.clone()
                },
            );
        }
        if self.is_time_doubted {
            self.hidden.add_group(context.now, entries);
        }
    }

    fn refresh_revoked_units(&mut self, context: MessageContext) {
        let revoked_epochs = context.directory.get_revoked_epochs();
        if revoked_epochs.len() != self.revoked_units.len() {
            self.revoked_units = revoked_epochs.keys().copied().collect();
        }
    }

    /// An answer under a key that has retired since the last refresh would cover its own repeat.
    fn refresh_competitors(&mut self, context: MessageContext, entry: &Entry) {
        self.refresh_revoked_units(context);
        let outdated =
            (self.iter_competitors(entry)).filter(|held| context.has_changed_trust(held));
        for id in BTreeSet::from_iter(outdated.map(|held| held.get_message().id)) {
            self.refresh_entry(context, id);
        }
    }

    fn refresh_entry(&mut self, context: MessageContext, id: MessageId) {
        let Some(entry) = self.entries.get_mut(&id) else {
            return;
        };
        let trust = context.directory.get_known_trust(entry.get_message().key);
        if std::mem::replace(&mut entry.trust, trust) != trust {
            entry.trust_since = context.now;
        }
        if entry.is_void() || is_lapsed(context, entry) {
            let entry = entry.clone();
            self.remove_entry(id);
            self.keep_void_zone(entry);
        } else {
            let group = entry.get_group();
            self.publish_entry(id);
            if let Some(displaced_id) = self.find_displaced(context, group) {
                self.remove_entry(displaced_id);
            }
        }
    }

    /// Returns the message for which the quota of `group` has no room.
    fn find_displaced(&self, context: MessageContext, group: Group) -> Option<MessageId> {
        let held_count = context.get_quota(group.2, group.0).held_count;
        let surplus = self.groups.get(&group)?.iter().rev().skip(held_count);
        (surplus.map(|(_, _, id)| *id))
            .find(|id| self.is_outranked(context, &self.entries[id].signed))
    }

    /// Ignores any other entry.
    fn keep_void_zone(&mut self, entry: Entry) {
        let message = entry.get_message();
        if entry.is_void() && message.body.get_zone().is_some() {
            self.changes.push(MessageChange::Voided(message.clone()));
            self.void_zones.insert(message.id, entry);
        }
    }

    fn insert_entry(&mut self, context: MessageContext, mut entry: Entry) -> bool {
        entry.is_tombstone =
            entry.is_expired && self.find_ended_order(&entry.get_message().body).is_none();
        let (group, id) = (entry.get_group(), entry.get_message().id);
        let is_superseded =
            (self.entries.get(&id)).is_some_and(|held| held.get_version() >= entry.get_version());
        if is_superseded
            || self.is_outranked(context, &entry.signed)
            || entry.is_void()
            || self.lacks_target(&entry)
            || entry.is_tombstone && !context.needs_tombstone(&entry)
            || context.find_expired_target(&entry).is_some()
            || self
                .iter_competitors(&entry)
                .any(|held| self.covers(held, &entry))
        {
            return false;
        }
        if let Some(target) = entry.signed.get_attachment() {
            self.add_message(context, target.clone(), Origin::Mesh);
            if !self.entries.contains_key(&target.get_message().id) {
                return false;
            }
        }
        if entry.is_tombstone {
            self.remove_entry(id);
        }
        self.take_entry(id);
        // A successor key has signed it again.
        self.void_zones.remove(&id);
        self.answers.extend(entry.get_answer_index());
        self.successors.extend(entry.get_successor_index());
        let ranks = (self.groups.entry(group)).or_insert_with(|| Vec::with_capacity(1));
        ranks.insert(
            ranks.partition_point(|held| *held < entry.get_rank()),
            entry.get_rank(),
        );
        self.entries.insert(id, entry);
        self.publish_entry(id);
        let displaced_ids = self.find_displaced(context, group);
        (self.displaced_ids)
            .extend(displaced_ids.filter(|id| self.entries[id].origin == Origin::Own));
        for id in self.list_covered(id).into_iter().chain(displaced_ids) {
            self.remove_entry(id);
        }
        true
    }

    /// Returns the held answers that may cover `entry`.
    fn iter_competitors(&self, entry: &Entry) -> impl Iterator<Item = &Entry> {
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
    fn list_covered(&self, id: MessageId) -> Vec<MessageId> {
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
    fn covers(&self, held: &Entry, other: &Entry) -> bool {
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

    fn publish_entry(&mut self, id: MessageId) {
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
    /// only beside another message is shared only while that one is, or the sets would differ for good.
    fn update_sharing(&mut self, id: MessageId) {
        let Some(entry) = self.entries.get(&id) else {
            return;
        };
        let body = &entry.get_message().body;
        let is_carried = (self.iter_answers(id, None))
            .any(|entry| entry.get_class() == Class::Cancellation && entry.is_admissible());
        let prerequisite = match entry.get_class() {
            Class::Receipt(_) | Class::Tally => {
                body.get_target().and_then(|id| self.entries.get(&id))
            }
            _ => self.find_ended_order(body).filter(|_| entry.is_expired),
        };
        let is_shared = !is_carried
            && !entry.is_withheld
            && entry.is_admissible()
            && prerequisite.is_none_or(|other| {
                other.is_admissible() && (other.is_shared || !other.is_expired)
            });
        if is_shared != entry.is_shared {
            self.changes.push(match is_shared {
                true => MessageChange::Shared(self.build_record(entry), entry.origin),
                false => MessageChange::Unshared(entry.signed.get_bytes().clone()),
            });
            (self.entries.entry(id)).and_modify(|entry| entry.is_shared = is_shared);
        }
    }

    fn build_record(&self, entry: &Entry) -> HeldRecord {
        let Message { body, time_ms, .. } = entry.get_message();
        let target =
            (body.get_target().and_then(|id| self.entries.get(&id))).map(Entry::get_message);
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

    /// Returns it, and then the answers that it takes with it. Its key's newer messages or its expiry
    /// keep it from coming back without them.
    fn remove_entry(&mut self, id: MessageId) -> Vec<Entry> {
        let answers =
            (self.iter_answers(id, None)).filter(|answer| answer.get_class().is_bound_to_target());
        let ids = Vec::from_iter(
            [id].into_iter()
                .chain(answers.map(|answer| answer.get_message().id)),
        );
        Vec::from_iter(ids.into_iter().filter_map(|id| {
            let entry = self.take_entry(id)?;
            if !entry.get_message().body.is_transient() && !entry.is_tombstone {
                self.changes.push(MessageChange::Removed(id));
            }
            Some(entry)
        }))
    }

    fn take_entry(&mut self, id: MessageId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        let ranks = self.groups.get_mut(&entry.get_group())?;
        ranks.remove(ranks.binary_search(&entry.get_rank()).ok()?);
        if ranks.is_empty() {
            self.groups.remove(&entry.get_group());
        }
        if let Some(index) = entry.get_answer_index() {
            self.answers.remove(&index);
        }
        if let Some(index) = entry.get_successor_index() {
            self.successors.remove(&index);
        }
        if entry.is_shared {
            let bytes = entry.signed.get_bytes().clone();
            self.changes.push(MessageChange::Unshared(bytes));
        }
        Some(entry)
    }
}

fn get_group(Message { key, body, .. }: &Message) -> Group {
    (Class::from_body(body), get_subject(body), *key)
}

fn get_subject(body: &MessageBody) -> Option<Subject> {
    match *body {
        MessageBody::Tally { order, .. } => Some(Subject::Order(order)),
        _ => body.get_subject().map(Subject::Unit),
    }
}

/// A zone ranks by its expiry. So one that was displaced with its cancellation has expired before
/// those that keep it out, and cannot return.
fn get_rank(message: &Message) -> Rank {
    let expiry_ms = (message.body.get_zone()).map(|zone| zone.expiry_ms.max(0) as u64);
    (
        expiry_ms.unwrap_or(message.serial),
        message.time_ms,
        message.id,
    )
}

fn create_entry(context: MessageContext, signed: SignedMessage, origin: Origin) -> Entry {
    let key = signed.get_message().key;
    Entry {
        trust: context.directory.get_known_trust(key),
        has_command_role: context.has_command_role(key),
        is_expired: context.is_expired(signed.get_message()),
        signed,
        origin,
        trust_since: context.now,
        is_withheld: false,
        is_shared: false,
        is_tombstone: false,
    }
}
