//! The merge rule of messages.
//!
//! A key keeps its newest messages of each class, an answer lasts as long as its target, and a message
//! goes once another covers it. So arrival order and repeats do not matter, once refusals are retried.
//! The shared
//! messages, which nodes reconcile, are a function of those seen, the trust in their keys and the time.

mod answers;
mod expiry;
mod limits;
mod sharing;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_log::{OrderPrefix, SignedMessage};
use firemesh_sync::records::HeldRecord;
use firemesh_types::{
    KeyId, Message, MessageBody, MessageId, Monotonic, ShownMessage, Trust, UnitId, UnixMs,
};
use serde::{Deserialize, Serialize};

use super::hidden::HiddenMessages;
use super::quota::{Account, Class, Quota, RateLimiter};
use super::retired_keys::{Scope, get_scope, is_lapsed};
use crate::directory::Directory;

/// For orders and texts. One without a time lasts until its signer dates it.
pub(super) const LIFETIME_MS: UnixMs = 24 * 3_600_000;
/// While an order lacks at most this many receipts, they travel as records. Unlike a run, a record
/// reaches an issuer that returns after its unit has stopped.
const MAX_RECEIPT_RECORD_COUNT: usize = 8;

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

#[derive(Clone, Copy, PartialEq, Eq)]
enum Sharing {
    Unshared,
    /// The record is transient: it is pushed once, and no summary counts it.
    Pushed,
    Reconciled,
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
    sharing: Sharing,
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
    /// Boxed, since the nodes of a tree are about half empty.
    entries: BTreeMap<MessageId, Box<Entry>>,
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
    /// What a quota has displaced, until the author takes them.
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
    fn get_version(&self) -> (KeyId, u32, &[u8]) {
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
        let get_quota =
            |(key, class): Account| class.get_receiver_quota(context.has_command_role(key));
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
        let shared = (self.entries.values()).filter(|entry| entry.sharing == Sharing::Reconciled);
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

    pub(super) fn get_entry(&self, id: MessageId) -> Option<&Entry> {
        (self.entries.get(&id).map(Box::as_ref)).filter(|entry| !entry.is_tombstone)
    }

    pub(super) fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        (self.entries.values().map(Box::as_ref)).filter(|entry| !entry.is_tombstone)
    }

    /// Includes those that are not shown.
    pub(super) fn iter_stored_entries(&self) -> impl Iterator<Item = &Entry> {
        (self
            .entries
            .values()
            .map(Box::as_ref)
            .chain(self.void_zones.values()))
        .chain(self.hidden.iter_entries())
    }

    /// Returns the messages of `key` in a `class` without subjects, oldest first.
    pub(super) fn iter_group(
        &self,
        key: KeyId,
        class: Class,
    ) -> impl DoubleEndedIterator<Item = &Entry> {
        let ranks = self.groups.get(&(class, None, key)).into_iter().flatten();
        ranks.map(|(_, _, id)| &*self.entries[id])
    }

    pub(super) fn iter_emergencies(&self, key: KeyId) -> impl DoubleEndedIterator<Item = &Message> {
        (self.iter_group(key, Class::Emergency)).map(Entry::get_message)
    }

    pub(super) fn iter_open_emergencies(&self, key: KeyId) -> impl Iterator<Item = &Message> {
        (self.iter_emergencies(key)).filter(|held| self.get_cancellation(held.id).is_none())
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

    /// Returns the unit whose tallies count for `order`.
    pub(super) fn get_issuer(&self, order: MessageId) -> Option<UnitId> {
        let entry = (self.get_entry(order)).filter(|entry| entry.get_class() == Class::Order)?;
        Some(entry.get_message().key.unit)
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
            let entry = Entry::clone(entry);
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

    /// Ignores any other entry.
    fn keep_void_zone(&mut self, entry: Entry) {
        let message = entry.get_message();
        if entry.is_void() && message.body.get_zone().is_some() {
            self.changes.push(MessageChange::Voided(message.clone()));
            self.void_zones.insert(message.id, entry);
        }
    }

    fn insert_entry(&mut self, context: MessageContext, mut entry: Entry) -> bool {
        entry.is_tombstone = entry.is_expired && !self.ends_unexpired_order(context, &entry);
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
            self.expire_ended_orders(context, &entry);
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
        self.entries.insert(id, Box::new(entry));
        self.publish_entry(id);
        let displaced_ids = self.find_displaced(context, group);
        self.displaced_ids.extend(displaced_ids);
        for id in self.list_covered(id).into_iter().chain(displaced_ids) {
            self.remove_entry(id);
        }
        true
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
        let entry = *self.entries.remove(&id)?;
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
        if entry.sharing != Sharing::Unshared {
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
        sharing: Sharing::Unshared,
        is_tombstone: false,
    }
}
