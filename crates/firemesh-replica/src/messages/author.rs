//! Signs the node's messages: those that its user asks for, and the receipts, tallies and repeats
//! that need no person.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_log::{Identity, MessageStamp, RunReceipt, SignedMessage};
use firemesh_types::{
    KeyId, MAX_EXCLUDED_KEY_COUNT, Message, MessageBody, MessageId, MessageRefusal, Monotonic,
    ReceiptState, Trust, UnitId, UnixMs,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::quota::Class;
use super::receipt_carrier::ReceiptCarrier;
use super::retired_keys::sign_repeat;
use super::store::{Entry, MessageContext, MessageStore, Origin};

/// The issuer collects receipts for this long before it signs a tally.
const TALLY_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub struct Signatory<'a> {
    pub context: MessageContext<'a>,
    pub identity: &'a Identity,
    /// Orders the messages of a node that has no other time.
    pub wall_clock_ms: UnixMs,
}

struct PendingReceipt {
    /// The first store of the file that holds the message.
    store_number: u64,
    due: Monotonic,
}

struct PendingTally {
    due: Monotonic,
    /// The receipts that have come in runs. If the node stops, their units repeat them.
    run_states: BTreeMap<UnitId, ReceiptState>,
}

pub struct MessageAuthor {
    rng: ChaCha8Rng,
    /// By the id of the order or text.
    pending_receipts: BTreeMap<MessageId, PendingReceipt>,
    pending_tallies: BTreeMap<MessageId, PendingTally>,
    carrier: ReceiptCarrier,
    /// What the user has said since the boot, and what no message from a lost disk may displace.
    fresh_bodies: BTreeMap<MessageId, MessageBody>,
    signed_messages: Vec<Message>,
    /// True if another author signs under the same key.
    pub is_disabled: bool,
}

impl Signatory<'_> {
    pub(super) fn get_key(&self) -> KeyId {
        self.identity.certificate.key
    }

    fn is_trusted(&self) -> bool {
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
            pending_receipts: BTreeMap::new(),
            pending_tallies: BTreeMap::new(),
            carrier: ReceiptCarrier::default(),
            fresh_bodies: BTreeMap::new(),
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
        // Other nodes would refuse a further one, and then show it long after the cancellation of the rest.
        if let [MessageBody::Emergency { .. }] = bodies
            && store.count_available(signatory.context, signatory.get_key(), Class::Emergency) == 0
            && let Some(id) = store.find_newest_emergency(signatory.get_key())
            && store.get_cancellation(id).is_none()
        {
            return Ok(vec![id]);
        }
        if (bodies.iter()).any(|body| matches!(body, MessageBody::Text { .. }))
            && let Some(count) =
                store.find_unreceived_text_count(signatory.context, signatory.get_key())
        {
            return Err(MessageRefusal::UnreceivedTexts(count));
        }
        let ids = self.sign_and_add(store, signatory, bodies)?;
        for (id, body) in ids.iter().zip(bodies) {
            if matches!(body, MessageBody::Emergency { .. }) || body.get_subject().is_some() {
                self.fresh_bodies.insert(*id, body.clone());
            }
        }
        (self.fresh_bodies).retain(|id, _| store.get_entry(*id).is_some());
        Ok(ids)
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
        (self.fresh_bodies).extend(open.map(|message| (message.id, message.body.clone())));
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
            MessageBody::Text { .. } => signatory.has_command_role(),
            MessageBody::Cancellation { target, .. } => {
                self.fresh_bodies.remove(target);
                false
            }
            _ => false,
        };
        if needs_receipt {
            (self.pending_receipts).insert(
                message.id,
                PendingReceipt {
                    store_number,
                    due: now,
                },
            );
        }
        if (store.get_entry(message.id)).is_some_and(|entry| entry.is_withheld) {
            self.carrier.add_receipt(now, message.id);
        }
        // Receipts can arrive before their order, at an issuer that has lost its disk.
        let order_id = message.body.get_target().unwrap_or(message.id);
        if store.get_issuer(order_id) == Some(own_unit) {
            self.schedule_tally(now, order_id);
        }
    }

    /// Signs again, once, what a message of the node's own key has displaced. That one is from a
    /// disk that was lost, and has the higher serial because a clock was wrong.
    pub fn repeat_displaced(&mut self, store: &mut MessageStore, signatory: Signatory) {
        let displaced = (self.fresh_bodies).extract_if(.., |id, _| store.get_entry(*id).is_none());
        for (_, body) in Vec::from_iter(displaced) {
            let _ = self.sign_and_add(store, signatory, &[body]);
        }
    }

    /// Signs the receipts and tallies that are due. Stores up to `durable_number` have succeeded.
    pub fn poll(&mut self, store: &mut MessageStore, signatory: Signatory, durable_number: u64) {
        let (own_unit, now) = (signatory.get_key().unit, signatory.context.now);
        let receipts = (self.pending_receipts).extract_if(.., |id, receipt| {
            receipt.due <= now && receipt.store_number <= durable_number
                || store.get_entry(*id).is_none()
        });
        let receipts = receipts.filter(|(message, _)| {
            store.get_entry(*message).is_some_and(Entry::is_trusted)
                && store.find_receipt_state(*message, own_unit).is_none()
        });
        for (message, receipt) in Vec::from_iter(receipts) {
            let state = ReceiptState::Received;
            let body = MessageBody::Receipt { message, state };
            if let Some(due) = self.sign_or_defer(store, signatory, body) {
                (self.pending_receipts).insert(message, PendingReceipt { due, ..receipt });
            }
        }
        let tallies = (self.pending_tallies).extract_if(.., |_, tally| tally.due <= now);
        for (order, tally) in Vec::from_iter(tallies) {
            if let Some(body) = build_tally(store, order, &tally.run_states)
                && let Some(due) = self.sign_or_defer(store, signatory, body)
            {
                (self.pending_tallies).insert(order, PendingTally { due, ..tally });
            }
        }
        let is_origin = signatory.identity.certificate.kind.is_origin();
        self.carrier.poll(store, now, is_origin);
    }

    /// Returns when to call `poll`, unless a store is answered earlier.
    pub fn get_deadline(&self, durable_number: u64) -> Option<Monotonic> {
        let receipts = self.pending_receipts.values();
        let stored = receipts.filter(|receipt| receipt.store_number <= durable_number);
        (stored.map(|receipt| receipt.due))
            .chain(self.pending_tallies.values().map(|tally| tally.due))
            .chain(self.carrier.get_deadline())
            .min()
    }

    /// Signs what keeps the effect of the messages that nodes no longer take from a retired key.
    pub fn repeat_retired(&mut self, store: &mut MessageStore, signatory: Signatory) {
        if !signatory.is_trusted() || self.is_disabled {
            return;
        }
        let retired = store.iter_entries().filter(|entry| !entry.is_trusted());
        let repeats = retired.filter_map(|entry| sign_repeat(store, signatory, entry));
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
            due: now + TALLY_DELAY,
            run_states: BTreeMap::new(),
        })
    }

    /// Returns when to try again, if the rate of the key refuses `body`.
    fn sign_or_defer(
        &mut self,
        store: &mut MessageStore,
        signatory: Signatory,
        body: MessageBody,
    ) -> Option<Monotonic> {
        match self.sign_and_add(store, signatory, &[body]) {
            Err(MessageRefusal::TooFrequent { interval_s }) => {
                Some(signatory.context.now + Duration::from_secs(interval_s))
            }
            _ => None,
        }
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
        let mut serials = list_next_serials(store, key);
        let mut class_counts = BTreeMap::<Class, u32>::new();
        let mut signed_messages = Vec::new();
        for body in bodies {
            let class = Class::from_body(body);
            let next_serial = serials.entry((class, body.get_subject())).or_default();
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
            let count = class_counts.entry(class).or_default();
            *count += 1;
            match class {
                Class::Emergency => {}
                _ if !signatory.is_trusted() && !body.is_alarming() => {
                    return Err(MessageRefusal::RetiredKey);
                }
                Class::Cancellation => {}
                Class::Zone(_) if *count as usize > context.get_quota(key, class).held_count => {
                    return Err(MessageRefusal::TooManyZones(*count as usize - 1));
                }
                _ if *count > store.count_available(context, key, class) => {
                    let interval_s = context.get_quota(key, class).interval.as_secs();
                    return Err(MessageRefusal::TooFrequent { interval_s });
                }
                _ => {}
            }
            if body.get_zone().is_none() && store.is_outranked(context, &signed) {
                return Err(MessageRefusal::Outranked);
            }
            signed_messages.push(signed);
        }
        let batch = Vec::from_iter(signed_messages.iter().map(SignedMessage::get_message));
        if let Some(held_count) = store.find_exceeded_zone_quota(context, &batch) {
            return Err(MessageRefusal::TooManyZones(held_count));
        }
        let ids = Vec::from_iter(batch.iter().map(|message| message.id));
        for signed in signed_messages {
            self.add_signed(store, signatory, signed);
        }
        Ok(ids)
    }

    /// The store drops an answer that another already covers.
    pub(super) fn add_signed(
        &mut self,
        store: &mut MessageStore,
        signatory: Signatory,
        signed: SignedMessage,
    ) {
        let message = signed.get_message().clone();
        if store.add_message(signatory.context, signed, Origin::Own) {
            self.signed_messages.push(message);
        }
    }
}

/// Returns the lowest serial that beats each competitor: any key's for a subject, and else those of `key`.
fn list_next_serials(store: &MessageStore, key: KeyId) -> BTreeMap<(Class, Option<UnitId>), u64> {
    let mut serials = BTreeMap::new();
    for message in store.iter_entries().map(Entry::get_message) {
        let subject = message.body.get_subject();
        if message.key == key || subject.is_some() {
            let serial = (serials.entry((Class::from_body(&message.body), subject))).or_default();
            *serial = message.serial.saturating_add(1).max(*serial);
        }
    }
    serials
}

/// Lists in a safety zone or an escape route the keys that must be unable to withdraw it.
fn exclude_retired_keys(signatory: Signatory, mut body: MessageBody) -> MessageBody {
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
