//! The merge rule of messages.
//!
//! A key keeps its newest messages of each class, and a message goes once another covers it. Both
//! are orders on the messages themselves, so arrival order and repeats do not matter. The shared
//! messages, which nodes reconcile, are a function of those seen, the trust in their keys and the time.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use firemesh_log::{OrderPrefix, SignedMessage};
use firemesh_sync::Collection;
use firemesh_types::{
    KeyId, MAX_REPORT_LEAD_MS, Message, MessageBody, MessageId, Monotonic, ReceiptState,
    ShownMessage, Trust, UnitId, UnixMs,
};
use serde::{Deserialize, Serialize};

use super::quota::{Class, Quota, RateLimiter};
use super::retired_keys::{Scope, get_scope, is_lapsed};
use crate::directory::Directory;

/// For orders, texts and their receipts. One without a time lasts until its quota displaces it.
pub(super) const LIFETIME_MS: UnixMs = 24 * 3_600_000;
/// An older traffic report is neither taken nor passed on.
const TRAFFIC_LIFETIME_MS: UnixMs = 4000;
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
    Shared {
        bytes: Arc<[u8]>,
        origin: Origin,
        collection: Collection,
        is_transient: bool,
        is_emergency: bool,
        time_ms: Option<UnixMs>,
    },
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
}

/// The messages that share a quota: the key, the class and any subject.
type Group = (KeyId, Class, Option<UnitId>);
type Rank = (u64, Option<UnixMs>, MessageId);

#[derive(Default)]
pub struct MessageStore {
    entries: BTreeMap<MessageId, Entry>,
    groups: BTreeMap<Group, BTreeSet<Rank>>,
    /// The target, unit and id of each cancellation, supersession, receipt and tally.
    answers: BTreeSet<(MessageId, UnitId, MessageId)>,
    /// Neither shown nor shared. They stay until their expiry, because a TAK client may still show them.
    void_zones: BTreeMap<MessageId, Entry>,
    /// The units with a revoked key. A tally names no key, so only their own receipts count.
    revoked_units: BTreeSet<UnitId>,
    rate_limiter: RateLimiter,
    changes: Vec<MessageChange>,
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

    /// A withdrawn zone ends with the version that its cancellation carries, since other nodes hold no other.
    fn find_expired_target(&self, entry: &Entry) -> Option<MessageId> {
        let target = entry.signed.get_attachment()?.get_message();
        self.is_expired(target).then_some(target.id)
    }

    fn is_expired(&self, message: &Message) -> bool {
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
        self.get_group().1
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
        // A cancellation must not carry an emergency past the rate of its key.
        let new_target = (entry.signed.get_attachment())
            .filter(|target| !self.entries.contains_key(&target.get_message().id))
            .map(|target| create_entry(context, target.clone(), Origin::Mesh));
        entry.is_admissible()
            && (new_target.iter().chain([&entry])).all(|entry| {
                let quota = context.get_quota(entry.get_message().key, entry.get_class());
                !self.is_charged(entry)
                    || (self.rate_limiter).admit_message(
                        context.now,
                        sender,
                        entry.get_message(),
                        quota,
                    )
            })
            && self.insert_entry(context, entry)
    }

    /// As `merge_message` without its refusals, for what this node has signed or had taken before.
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
        let outdated = self.entries.iter().filter(|(_, entry)| {
            context.has_changed_trust(entry)
                || is_lapsed(context, entry)
                || context.is_expired(entry.get_message())
        });
        for id in Vec::from_iter(outdated.map(|(id, _)| *id)) {
            self.refresh_entry(context, id);
        }
        let targets =
            (self.entries.values()).filter_map(|entry| context.find_expired_target(entry));
        for id in Vec::from_iter(targets) {
            self.remove_entry(id);
        }
        let expired =
            (self.void_zones).extract_if(.., |_, zone| context.is_expired(zone.get_message()));
        (self.changes).extend(expired.map(|(id, _)| MessageChange::Removed(id)));
    }

    pub fn take_changes(&mut self) -> Vec<MessageChange> {
        std::mem::take(&mut self.changes)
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
        self.entries.get(&id)
    }

    pub(super) fn iter_entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.values()
    }

    pub(super) fn iter_void_zones(&self) -> impl Iterator<Item = &Entry> {
        self.void_zones.values()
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

    /// Returns the quota if a further text of `key` would displace one that no command role has received.
    pub(super) fn find_unreceived_text_count(
        &self,
        context: MessageContext,
        key: KeyId,
    ) -> Option<usize> {
        let held_count = context.get_quota(key, Class::Text).held_count;
        let ranks = (self.groups.get(&(key, Class::Text, None)))
            .filter(|ranks| ranks.len() >= held_count)?;
        let mut answers = self.iter_answers(ranks.first()?.2, None);
        (!answers.any(|answer| context.has_command_role(answer.get_message().key)))
            .then_some(held_count)
    }

    /// Returns the quota if the zones of `batch`, which one key has signed, would displace a zone
    /// that is in effect, or each other.
    pub(super) fn find_exceeded_zone_quota(
        &self,
        context: MessageContext,
        batch: &[&Message],
    ) -> Option<usize> {
        let is_withdrawn = |id| {
            self.get_cancellation(id).is_some()
                || (batch.iter()).any(|message| message.body.get_target() == Some(id))
        };
        let mut groups = BTreeMap::<Group, BTreeSet<Rank>>::new();
        for zone in batch.iter().filter(|new| new.body.get_zone().is_some()) {
            let ranks = (groups.entry(get_group(zone)))
                .or_insert_with_key(|group| self.groups.get(group).cloned().unwrap_or_default());
            ranks.insert(get_rank(zone));
        }
        groups.into_iter().find_map(|((key, class, _), ranks)| {
            let held_count = context.get_quota(key, class).held_count;
            let mut displaced = ranks.iter().rev().skip(held_count);
            (!displaced.all(|(_, _, id)| is_withdrawn(*id))).then_some(held_count)
        })
    }

    pub(super) fn find_newest_emergency(&self, key: KeyId) -> Option<MessageId> {
        let (_, _, id) = self.groups.get(&(key, Class::Emergency, None))?.last()?;
        Some(*id)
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
        let group @ (key, class, _) = get_group(signed.get_message());
        let held_count = context.get_quota(key, class).held_count;
        let Some(ranks) = (self.groups.get(&group)).filter(|ranks| ranks.len() >= held_count)
        else {
            return false;
        };
        let is_shared = get_scope(signed, context.directory.get_known_trust(key)) == Scope::Shared;
        let rank = Bound::Excluded(get_rank(signed.get_message()));
        let newer = (ranks.range((rank, Bound::Unbounded)))
            .filter(|(_, _, id)| !is_shared || self.entries[id].is_admissible());
        newer.count() >= held_count
    }

    /// Returns the unit whose tallies count for `order`.
    pub(super) fn get_issuer(&self, order: MessageId) -> Option<UnitId> {
        let entry = (self.entries.get(&order)).filter(|entry| entry.get_class() == Class::Order)?;
        Some(entry.get_message().key.unit)
    }

    pub(super) fn count_available(&self, context: MessageContext, key: KeyId, class: Class) -> u32 {
        let quota = context.get_quota(key, class);
        (self.rate_limiter).count_available(context.now, key, class, quota)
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

    /// A message that fills a free position for good costs nothing, because that can happen only once.
    /// Nor does a stronger cancellation, which can happen once for each key change.
    fn is_charged(&self, entry: &Entry) -> bool {
        let group @ (_, class, subject) = entry.get_group();
        match (entry.signed.get_attachment(), subject) {
            (Some(target), _) => (self.get_cancellation(target.get_message().id))
                .is_some_and(|held| held.get_strength() >= entry.get_strength()),
            (_, Some(_)) => self.groups.contains_key(&group),
            _ => class != Class::Cancellation,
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
        if context.is_expired(entry.get_message()) || entry.is_void() || is_lapsed(context, entry) {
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
        let held_count = context.get_quota(group.0, group.1).held_count;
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

    fn insert_entry(&mut self, context: MessageContext, entry: Entry) -> bool {
        let (group @ (key, class, _), id) = (entry.get_group(), entry.get_message().id);
        let quota = context.get_quota(key, class);
        let is_superseded =
            (self.entries.get(&id)).is_some_and(|held| held.get_version() >= entry.get_version());
        if is_superseded
            || self.is_outranked(context, &entry.signed)
            || entry.is_void()
            || context.is_expired(entry.get_message())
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
        if self.is_charged(&entry) {
            (self.rate_limiter).charge_message(context.now, key, class, quota);
        }
        self.take_entry(id);
        // A successor key has signed it again.
        self.void_zones.remove(&id);
        self.answers.extend(entry.get_answer_index());
        (self.groups.entry(group).or_default()).insert(entry.get_rank());
        self.entries.insert(id, entry);
        self.publish_entry(id);
        let displaced_ids = self.find_displaced(context, group);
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
        self.changes.push(MessageChange::Shown(
            ShownMessage {
                message: entry.get_message().clone(),
                trust: entry.trust,
            },
            entry.signed.get_bytes().clone(),
        ));
        for id in target_id.into_iter().chain([id]) {
            self.update_sharing(id);
        }
    }

    /// An emergency or zone travels inside its cancellation, while other nodes take that.
    fn update_sharing(&mut self, id: MessageId) {
        let is_carried = (self.iter_answers(id, None))
            .any(|entry| entry.get_class() == Class::Cancellation && entry.is_admissible());
        let Some(entry) = self.entries.get_mut(&id) else {
            return;
        };
        let is_shared = !is_carried && !entry.is_withheld && entry.is_admissible();
        let body = &entry.signed.get_message().body;
        let bytes = entry.signed.get_bytes().clone();
        match (
            std::mem::replace(&mut entry.is_shared, is_shared),
            is_shared,
        ) {
            (false, true) => self.changes.push(MessageChange::Shared {
                bytes,
                origin: entry.origin,
                collection: Class::from_body(body).get_collection(entry.has_command_role),
                is_transient: body.is_transient(),
                is_emergency: matches!(body, MessageBody::Emergency { .. }),
                time_ms: entry.signed.get_message().time_ms,
            }),
            (true, false) => self.changes.push(MessageChange::Unshared(bytes)),
            _ => {}
        }
    }

    /// An emergency takes its cancellation with it. Its key's newer ones keep it from coming back.
    fn remove_entry(&mut self, id: MessageId) {
        let cancellation_id = self
            .get_cancellation(id)
            .map(|entry| entry.get_message().id);
        for id in [id].into_iter().chain(cancellation_id) {
            if (self.take_entry(id)).is_some_and(|entry| !entry.get_message().body.is_transient()) {
                self.changes.push(MessageChange::Removed(id));
            }
        }
    }

    fn take_entry(&mut self, id: MessageId) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        let ranks = self.groups.get_mut(&entry.get_group())?;
        ranks.remove(&entry.get_rank());
        if ranks.is_empty() {
            self.groups.remove(&entry.get_group());
        }
        if let Some(index) = entry.get_answer_index() {
            self.answers.remove(&index);
        }
        if entry.is_shared {
            let bytes = entry.signed.get_bytes().clone();
            self.changes.push(MessageChange::Unshared(bytes));
        }
        Some(entry)
    }
}

fn get_group(Message { key, body, .. }: &Message) -> Group {
    (*key, Class::from_body(body), body.get_subject())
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
        signed,
        origin,
        trust_since: context.now,
        is_withheld: false,
        is_shared: false,
    }
}
