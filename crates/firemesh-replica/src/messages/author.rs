//! Signs the node's messages: those that its user asks for, and the receipts, tallies and repeats
//! that need no person.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firemesh_log::{Identity, MessageStamp, RunReceipt, SignedMessage};
use firemesh_types::{
    KeyId, MAX_EXCLUDED_KEY_COUNT, Message, MessageBody, MessageId, MessageRefusal, Monotonic,
    ReceiptState, Trust, UnitId, UnixMs,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::in_force::{check_displacement, is_text_recipient, list_emergencies_to_repeat};
use super::quota::{Account, Class, RateLimiter};
use super::receipt_carrier::ReceiptCarrier;
use super::renewal::{extend_withdrawal, sign_renewals};
use super::retired_keys::sign_repeat;
use super::store::{Entry, MessageContext, MessageStore, Origin};

/// The issuer collects receipts for this long before it signs a tally.
const TALLY_DELAY: Duration = Duration::from_secs(2);
/// A displaced emergency waits for the rest of an answer, since its repeat must spare those too.
const REPEAT_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Signatory<'a> {
    pub context: MessageContext<'a>,
    pub identity: &'a Identity,
    /// Orders the messages of a node that has no other time.
    pub wall_clock_ms: UnixMs,
}

struct PendingTally {
    /// The tally that has waited longest goes first when the rate is short.
    scheduled_at: Monotonic,
    due: Monotonic,
    /// The receipts that have come in runs. If the node stops, their units repeat them.
    run_states: BTreeMap<UnitId, ReceiptState>,
}

pub struct MessageAuthor {
    rng: ChaCha8Rng,
    /// The first store of the file that holds each order or text, and its id.
    pending_receipts: BTreeSet<(u64, MessageId)>,
    pending_tallies: BTreeMap<MessageId, PendingTally>,
    carrier: ReceiptCarrier,
    /// Counts only what this boot has signed anew.
    rate_limiter: RateLimiter,
    /// What the user has said since the boot, and what no message from a lost disk may displace.
    fresh_messages: BTreeMap<MessageId, Message>,
    /// The bodies of the displaced ones, each with when to sign it again.
    displaced_emergencies: Vec<(Monotonic, MessageBody)>,
    /// True once the user has raised an emergency in this boot.
    has_raised_emergency: bool,
    signed_messages: Vec<Message>,
    /// True if another author signs under the same key.
    pub is_disabled: bool,
}

impl Signatory<'_> {
    pub(crate) fn get_key(&self) -> KeyId {
        self.identity.certificate.key
    }

    pub(crate) fn is_trusted(&self) -> bool {
        self.context.directory.get_known_trust(self.get_key()) == Trust::Trusted
    }

    pub(super) fn has_command_role(&self) -> bool {
        self.identity.certificate.has_command_role()
    }
}

impl MessageAuthor {
    /// `seed` must be fresh for each boot.
    pub fn new(seed: [u8; 32]) -> Self {
        Self {
            rng: ChaCha8Rng::from_seed(seed),
            pending_receipts: BTreeSet::new(),
            pending_tallies: BTreeMap::new(),
            carrier: ReceiptCarrier::default(),
            rate_limiter: RateLimiter::default(),
            fresh_messages: BTreeMap::new(),
            displaced_emergencies: Vec::new(),
            has_raised_emergency: false,
            signed_messages: Vec::new(),
            is_disabled: false,
        }
    }

    /// Returns the receipts for a run that the node begins now.
    pub fn take_run_receipts(&mut self, store: &MessageStore, now: Monotonic) -> Vec<RunReceipt> {
        self.carrier.take_receipts(store, now)
    }

    /// Takes a receipt of the node's own `order` from a run of `unit`, for the next tally.
    pub fn count_receipt(
        &mut self,
        store: &MessageStore,
        now: Monotonic,
        order: MessageId,
        unit: UnitId,
        state: ReceiptState,
    ) {
        let is_addressee = store.get_entry(order).is_some_and(|entry| {
            matches!(&entry.get_message().body,
                MessageBody::Order { addressees, .. } if addressees.contains(unit))
        });
        if is_addressee && store.find_receipt_state(order, unit) < Some(state) {
            let run_states = &mut self.schedule_tally(now, order).run_states;
            let highest = run_states.entry(unit).or_insert(state);
            *highest = state.max(*highest);
        }
    }

    /// Signs all of `bodies`, or none if it refuses one.
    pub fn sign_bodies(
        &mut self,
        store: &mut MessageStore,
        signatory: Signatory,
        bodies: &[MessageBody],
    ) -> Result<Vec<MessageId>, MessageRefusal> {
        let (context, key) = (signatory.context, signatory.get_key());
        let mut batch = Vec::new();
        if let [body @ MessageBody::Emergency { .. }] = bodies {
            // Past the rate, a press confirms the same emergency, unless a cancellation has followed that.
            let mut uncancelled = (store.iter_emergencies(key).rev())
                .take_while(|held| store.get_cancellation(held.id).is_none());
            if self.count_available(context, (key, Class::Emergency)) == 0
                && let Some(open) = uncancelled.find(|open| open.body == *body)
            {
                return Ok(vec![open.id]);
            }
            // The node may lack some that others hold, so that their quota is full before its own.
            let open = store.iter_open_emergencies(key);
            (self.fresh_messages).extend(open.map(|held| (held.id, held.clone())));
            self.has_raised_emergency = true;
            batch = list_emergencies_to_repeat(store, context, key, body);
        }
        let repeat_count = batch.len();
        batch.extend_from_slice(bodies);
        let mut ids = self.sign_and_add(store, signatory, &batch)?;
        let signed = ids
            .iter()
            .filter_map(|id| Some(store.get_entry(*id)?.get_message()));
        let fresh = signed.filter(|new| {
            matches!(new.body, MessageBody::Emergency { .. }) || new.body.get_subject().is_some()
        });
        (self.fresh_messages).extend(fresh.map(|new| (new.id, new.clone())));
        self.forget_displaced(store);
        Ok(ids.split_off(repeat_count))
    }

    /// Call it once the file is loaded. An open emergency that was confirmed must not be displaced either.
    pub fn resume_emergencies(&mut self, store: &MessageStore) {
        let own_messages = (store
            .iter_entries()
            .filter(|entry| entry.origin == Origin::Own))
        .map(Entry::get_message);
        let open = own_messages.filter(|message| {
            matches!(message.body, MessageBody::Emergency { .. })
                && store.get_cancellation(message.id).is_none()
        });
        (self.fresh_messages).extend(open.map(|message| (message.id, message.clone())));
    }

    /// Takes each message that the store has shown. `store_number` is that of the file's next store.
    pub fn observe_message(
        &mut self,
        store: &MessageStore,
        signatory: Signatory,
        message: &Message,
        store_number: u64,
    ) {
        let (own_unit, now) = (signatory.get_key().unit, signatory.context.now);
        let needs_receipt = match &message.body {
            MessageBody::Order { addressees, .. } => addressees.contains(own_unit),
            MessageBody::Text { .. } => {
                signatory.has_command_role()
                    && is_text_recipient(signatory.context, message, own_unit)
            }
            MessageBody::Cancellation { target, .. } => {
                self.fresh_messages.remove(target);
                false
            }
            _ => false,
        };
        if needs_receipt {
            self.pending_receipts.insert((store_number, message.id));
        }
        if let MessageBody::Receipt { state, .. } = message.body
            && (store.get_entry(message.id)).is_some_and(|entry| entry.is_withheld)
        {
            self.carrier.add_receipt(now, message.id, state);
        }
        let order_id = message.body.get_target().unwrap_or(message.id);
        if store.get_issuer(order_id) == Some(own_unit) {
            self.schedule_tally(now, order_id);
        }
    }

    /// Call it when the node's key has changed. The earlier one may have lacked the role or the trust for a
    /// receipt. Returns whether a receipt waits for a store.
    pub fn observe_held_messages(
        &mut self,
        store: &MessageStore,
        signatory: Signatory,
        store_number: u64,
    ) -> bool {
        for entry in store.iter_entries() {
            self.observe_message(store, signatory, entry.get_message(), store_number);
        }
        !self.pending_receipts.is_empty()
    }

    /// Signs again, once, what a message of the node's own key has displaced. That one is from a
    /// disk that was lost, and has the higher serial because a clock was wrong.
    pub fn repeat_displaced(&mut self, store: &mut MessageStore, signatory: Signatory) {
        for id in store.take_displaced_ids() {
            if let Some(message) = self.fresh_messages.remove(&id)
                && message.key == signatory.get_key()
                && (self.has_raised_emergency
                    || !precedes_held_emergencies(store, signatory.context, &message))
            {
                match message.body {
                    body @ MessageBody::Emergency { .. } => (self.displaced_emergencies)
                        .push((signatory.context.now + REPEAT_DELAY, body)),
                    body => _ = self.sign_and_add(store, signatory, &[body]),
                }
            }
        }
    }

    fn repeat_emergencies(&mut self, store: &mut MessageStore, signatory: Signatory) {
        let (context, key) = (signatory.context, signatory.get_key());
        let due = (self.displaced_emergencies).extract_if(.., |(due, _)| *due <= context.now);
        for (_, body) in Vec::from_iter(due) {
            if !store
                .iter_open_emergencies(key)
                .any(|open| open.body == body)
            {
                let mut batch = list_emergencies_to_repeat(store, context, key, &body);
                batch.push(body);
                let _ = self.sign_and_add(store, signatory, &batch);
                self.forget_displaced(store);
            }
        }
    }

    /// Call it after signing, which displaces only what has ended or is repeated.
    fn forget_displaced(&mut self, store: &mut MessageStore) {
        for id in store.take_displaced_ids() {
            self.fresh_messages.remove(&id);
        }
    }

    /// Signs the receipts and tallies that are due. Stores up to `durable_number` have succeeded.
    pub fn poll(&mut self, store: &mut MessageStore, signatory: Signatory, durable_number: u64) {
        let (own_unit, now) = (signatory.get_key().unit, signatory.context.now);
        self.repeat_emergencies(store, signatory);
        while let Some(&(store_number, message)) = self.pending_receipts.first()
            && store_number <= durable_number
        {
            self.pending_receipts.pop_first();
            if store.get_entry(message).is_some_and(Entry::is_trusted)
                && store.find_receipt_state(message, own_unit).is_none()
            {
                let state = ReceiptState::Received;
                let _ =
                    self.sign_and_add(store, signatory, &[MessageBody::Receipt { message, state }]);
            }
        }
        let account = (signatory.get_key(), Class::Tally);
        let mut tallies =
            Vec::from_iter((self.pending_tallies).extract_if(.., |_, tally| tally.due <= now));
        tallies.sort_by_key(|(_, tally)| tally.scheduled_at);
        for (order, tally) in tallies {
            if self.count_available(signatory.context, account) == 0 {
                let due = now + signatory.context.get_quota(account.0, account.1).interval;
                (self.pending_tallies).insert(order, PendingTally { due, ..tally });
            } else if let Some(body) = build_tally(store, order, &tally.run_states) {
                let _ = self.sign_and_add(store, signatory, &[body]);
            }
        }
        let is_origin = signatory.identity.certificate.kind.is_origin();
        self.carrier.poll(store, now, is_origin);
    }

    /// Returns when to call `poll`, unless a store is answered earlier.
    pub fn get_deadline(&self, durable_number: u64) -> Option<Monotonic> {
        let stored = (self.pending_receipts.first())
            .filter(|(store_number, _)| *store_number <= durable_number);
        (stored.map(|_| Monotonic::default()).into_iter())
            .chain(self.pending_tallies.values().map(|tally| tally.due))
            .chain(self.displaced_emergencies.first().map(|(due, _)| *due))
            .chain(self.carrier.get_deadline())
            .min()
    }

    /// Signs what keeps the effect of the messages that nodes no longer take from a retired key,
    /// and of a withdrawal that a renewal would outlast.
    pub fn repeat_retired(&mut self, store: &mut MessageStore, signatory: Signatory) {
        if !signatory.is_trusted() || self.is_disabled {
            return;
        }
        let repeats = store
            .iter_entries()
            .filter_map(|entry| match entry.is_trusted() {
                true => extend_withdrawal(store, signatory, entry),
                false => sign_repeat(store, signatory, entry),
            });
        for signed in Vec::from_iter(repeats) {
            self.add_signed(store, signatory, signed);
        }
    }

    /// Returns what the node has signed since the last call.
    pub fn take_signed_messages(&mut self) -> Vec<Message> {
        std::mem::take(&mut self.signed_messages)
    }

    fn schedule_tally(&mut self, now: Monotonic, order: MessageId) -> &mut PendingTally {
        (self.pending_tallies.entry(order)).or_insert(PendingTally {
            scheduled_at: now,
            due: now + TALLY_DELAY,
            run_states: BTreeMap::new(),
        })
    }

    fn count_available(&self, context: MessageContext, account @ (key, class): Account) -> u32 {
        (self.rate_limiter).count_available(context.now, account, context.get_quota(key, class))
    }

    /// The rate refuses no emergency, and no receipt, of which the store drops a repeat.
    fn check_rates(
        &self,
        store: &MessageStore,
        context: MessageContext,
        batch: &[SignedMessage],
    ) -> Result<(), MessageRefusal> {
        let mut counts = BTreeMap::<Account, u32>::new();
        for signed in batch {
            for (account @ (key, class), _) in store.list_charges(context, signed) {
                let count = counts.entry(account).or_default();
                *count += 1;
                if !matches!(class, Class::Emergency | Class::Receipt(_))
                    && *count > self.count_available(context, account)
                {
                    let interval_s = context.get_quota(key, class).interval.as_secs();
                    return Err(MessageRefusal::TooFrequent { interval_s });
                }
            }
        }
        Ok(())
    }

    fn sign_and_add(
        &mut self,
        store: &mut MessageStore,
        signatory: Signatory,
        bodies: &[MessageBody],
    ) -> Result<Vec<MessageId>, MessageRefusal> {
        if self.is_disabled {
            return Err(MessageRefusal::Unavailable);
        }
        let (context, key) = (signatory.context, signatory.get_key());
        let mut serials = BTreeMap::new();
        let mut signed_messages = Vec::new();
        let mut renewals = match signatory.is_trusted() {
            true => sign_renewals(store, signatory, bodies),
            false => BTreeMap::new(),
        };
        for (index, body) in bodies.iter().enumerate() {
            if let Some(renewal) = renewals.remove(&index) {
                signed_messages.extend(renewal);
                continue;
            }
            let class = Class::from_body(body);
            let next_serial = (serials.entry((class, body.get_subject())))
                .or_insert_with(|| store.find_next_serial(key, body));
            let time_ms = context.time_ms.unwrap_or(signatory.wall_clock_ms);
            let serial = (time_ms.max(0) as u64).max(*next_serial);
            *next_serial = serial.saturating_add(1);
            let stamp = MessageStamp {
                time_ms: context.time_ms,
                serial,
                nonce: body.get_text().map_or(0, |_| self.rng.random()),
            };
            let target = (body.get_target().and_then(|id| store.get_entry(id)))
                .filter(|_| class == Class::Cancellation)
                .map(|entry| &entry.signed);
            let signed_body = exclude_retired_keys(signatory, body.clone());
            let signed = SignedMessage::sign(signatory.identity, stamp, signed_body, target)?;
            check_references(store, signatory, body)?;
            if !signatory.is_trusted() && !body.is_alarming() {
                return Err(MessageRefusal::RetiredKey);
            }
            if body.get_zone().is_none() && store.is_outranked(context, &signed) {
                return Err(MessageRefusal::Outranked);
            }
            signed_messages.push(signed);
        }
        let batch = Vec::from_iter(signed_messages.iter().map(SignedMessage::get_message));
        check_displacement(store, context, &batch)?;
        self.check_rates(store, context, &signed_messages)?;
        let ids = Vec::from_iter(batch.iter().map(|message| message.id));
        // A new zone would otherwise displace the earlier version of a renewed one.
        signed_messages.sort_by_key(|signed| signed.get_revision() == 0);
        for signed in signed_messages {
            let charges = store.list_charges(context, &signed);
            if self.add_signed(store, signatory, signed) {
                for (account @ (key, class), _) in charges {
                    (self.rate_limiter).charge_message(
                        context.now,
                        account,
                        context.get_quota(key, class),
                    );
                }
            }
        }
        Ok(ids)
    }

    /// Returns false for an answer that another already covers, which the store drops.
    pub(super) fn add_signed(
        &mut self,
        store: &mut MessageStore,
        signatory: Signatory,
        signed: SignedMessage,
    ) -> bool {
        let message = signed.get_message().clone();
        let is_added = store.add_message(signatory.context, signed, Origin::Own);
        self.signed_messages.extend(is_added.then_some(message));
        is_added
    }
}

/// Such an emergency is from a restored copy of the disk. The boot that signed the later ones would
/// have repeated it, had it still been open.
fn precedes_held_emergencies(
    store: &MessageStore,
    context: MessageContext,
    message: &Message,
) -> bool {
    matches!(message.body, MessageBody::Emergency { .. })
        && message.time_ms.is_some()
        && (store.iter_emergencies(message.key).next()).is_some_and(|oldest| {
            message.time_ms < oldest.time_ms
                && context
                    .time_ms
                    .is_none_or(|now_ms| oldest.time_ms <= Some(now_ms))
        })
}

/// Lists in a safety zone or an escape route the keys that must be unable to withdraw it.
pub(super) fn exclude_retired_keys(signatory: Signatory, mut body: MessageBody) -> MessageBody {
    if let MessageBody::Zone(zone) = &mut body
        && !zone.kind.is_hazard()
    {
        let (context, own_unit) = (signatory.context, signatory.get_key().unit);
        // A unit withdraws its own zone under any of its keys.
        let keys = (context.directory.iter_certificates())
            .filter(|certificate| {
                certificate.has_command_role() || certificate.key.unit == own_unit
            })
            .map(|certificate| certificate.key)
            .filter(|key| context.directory.get_known_trust(*key) != Trust::Trusted);
        zone.excluded_keys = keys.take(MAX_EXCLUDED_KEY_COUNT).collect();
    }
    body
}

/// Refuses a body that names a unit or a message which the node does not know.
fn check_references(
    store: &MessageStore,
    signatory: Signatory,
    body: &MessageBody,
) -> Result<(), MessageRefusal> {
    let get_body = |id| match store.get_entry(id) {
        Some(entry) => Ok(&entry.get_message().body),
        None => Err(MessageRefusal::UnknownMessage(id)),
    };
    let units = match body {
        MessageBody::Order {
            addressees,
            supersedes,
            ..
        } => {
            if let Some(id) = *supersedes
                && !matches!(get_body(id)?, MessageBody::Order { .. })
            {
                return Err(MessageRefusal::UnknownMessage(id));
            }
            // Two orders would otherwise be in force in place of one.
            if let Some(successor) = supersedes.and_then(|id| store.find_successor(id)) {
                return Err(MessageRefusal::AlreadySuperseded(successor));
            }
            Vec::from_iter(addressees.iter())
        }
        MessageBody::Receipt { message: id, .. } => {
            return match get_body(*id)? {
                MessageBody::Order { addressees, .. }
                    if !addressees.contains(signatory.get_key().unit) =>
                {
                    Err(MessageRefusal::NotAddressed(*id))
                }
                MessageBody::Text { .. } if !signatory.has_command_role() => {
                    Err(MessageRefusal::NoCommandRole("acknowledge a text"))
                }
                target => (target.get_text().map(drop)).ok_or(MessageRefusal::UnknownMessage(*id)),
            };
        }
        _ => Vec::from_iter(body.get_subject()),
    };
    let directory = signatory.context.directory;
    let unknown_unit =
        (units.into_iter()).find(|unit| directory.get_certificates(*unit).is_empty());
    unknown_unit.map_or(Ok(()), |unit| Err(MessageRefusal::UnknownUnit(unit)))
}

/// Returns `None` while no addressee has answered.
fn build_tally(
    store: &MessageStore,
    order: MessageId,
    run_states: &BTreeMap<UnitId, ReceiptState>,
) -> Option<MessageBody> {
    let entry = store.get_entry(order).filter(|entry| entry.is_trusted())?;
    let MessageBody::Order { addressees, .. } = &entry.get_message().body else {
        return None;
    };
    let find_state =
        |unit| (store.find_receipt_state(order, unit)).max(run_states.get(&unit).copied());
    let states =
        Vec::from_iter((addressees.iter()).filter_map(|unit| Some((unit, find_state(unit)?))));
    let select_units = |selected: ReceiptState| {
        let matching = states.iter().filter(|(_, state)| *state == selected);
        matching.map(|(unit, _)| *unit).collect()
    };
    (!states.is_empty()).then(|| MessageBody::Tally {
        order,
        received: select_units(ReceiptState::Received),
        acknowledged: select_units(ReceiptState::Acknowledged),
    })
}
