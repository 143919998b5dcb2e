//! Puts records on air: each new one once through the forwarders, and answers within one budget.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_dissemination::records::{PREEMPTIVE_RANK, URGENT_RANK};
use firemesh_dissemination::state::store::Relay;
use firemesh_dissemination::view::parts::{Convergence, Load, Outbox, Replica};
use firemesh_dissemination::view::{Reads, View, Writes};
use firemesh_dissemination::wire::item::compute_item_id;
use firemesh_link::budget::Budget;
use firemesh_link::radio::Ticket;
use firemesh_log::compress_record;
use firemesh_sync::records::{HeldRecord, compute_record_id};
use firemesh_sync::{
    Collection, Contention, Fragment, PartialRecord, SyncMessage, encode_fragments,
};
use firemesh_types::{FrameType, UnitId, UnixMs};
use rand::Rng;

use super::Context;
use super::enrolment::Enrolment;
use crate::parameters::*;
use crate::wire::sync_frame::{compute_record_tag, encode_sync_frame};

/// The share of the channel for answers without a deadline. Every fragment that the node hears counts,
/// so it bounds a neighbourhood and not each holder. A direct frame costs more, since anyone can cause it.
const ANSWER_SHARE: f64 = 0.07;
const CONGESTED_ANSWER_SHARE: f64 = 0.02;
const ANSWER_BURST_S: f64 = 0.6;
const DIRECT_COST_FACTOR: f64 = 2.5;
/// What all units divide equally besides, so that replayed fragments silence no holder.
const RESERVE_SHARE: f64 = 0.01;
const RESERVE_BURST_BYTES: f64 = 16_000.0;
/// Answers through the outbox leave this much of it to keys, and to the node's own certificate.
const KEY_RESERVE_FRACTION: f64 = 0.9;
/// The share at which all forwarders push records without a deadline, before repeats. The certificates
/// of an operator's file cost more, because none of their units may be running.
const PUSH_SHARE: f64 = 0.35;
const PUSH_BURST_S: f64 = 0.2;
const SUBMISSION_COST_FACTOR: f64 = 3.0;
/// The same for a mass enrolment, whose certificates go a frame at a time, once the last frame has left the outbox.
const ENROLMENT_SHARE: f64 = 0.45;
const ENROLMENT_BURST_S: f64 = 0.05;
const ENROLMENT_BATCH_COUNT: usize = 3;
const ENROLMENT_OUTBOX_BYTES: usize = 400;
/// The outbox holds this much of a rank at most, so that a later, more urgent record overtakes the rest.
const MAX_OUTBOX_BYTES: usize = 2400;
const MAX_QUEUE_LENGTH: usize = 256;
const QUEUE_TIMEOUT_MS: Ms = 3000;
const BACKLOG_TIMEOUT_MS: Ms = 10_000;
const RETRY_MS: Ms = 20;
/// A node repeats its own urgent records at this interval, this often, until a neighbour has them. If it
/// hears no digest, it goes on at the slow interval, since it may be heard all the same.
const SLOW_REPEAT_INTERVAL_MS: Ms = 3000;
const REPEAT_INTERVAL_MS: Ms = 500;
const MAX_REPEAT_COUNT: u32 = 16;
/// From this repeat on, a node that hears no digest sends withheld records too.
const FIRST_RELEASE_INDEX: u32 = 5;
/// Most nodes that are near make the same proof, so a larger one is sent only on request.
const MAX_PUSHED_PROOF_BYTES: usize = 3000;

pub enum Credential {
    Stamp(u32),
    TagFor(UnitId),
}

#[derive(Default)]
pub struct Sender {
    /// By rank.
    queue: Vec<Queued>,
    /// The records that no broadcast has carried past this node, by `get_order`, each with its expiry.
    /// Whichever node is a forwarder starts their pushes, and their source those that never expire.
    backlog: BTreeMap<Order, Ms>,
    answer_budget: Budget,
    reserve_budget: Budget,
    push_budget: Budget,
    repeat_ms: Ms,
    repeat_count: u32,
    proof_contention: Contention,
    pub enrolment: Enrolment,
    /// When a digest last came.
    pub digest_ms: Ms,
}

/// The rank, the version and the id. A hop key is of use only whole, so its chunks stay together.
type Order = (u32, Option<u32>, u64);

struct Queued {
    item: Arc<[u8]>,
    rank: u32,
    is_answer: bool,
    expiry_ms: Ms,
}

pub fn is_forwarder(context: &Context) -> bool {
    context.is_forwarder() && may_forward(context)
}

/// What a node that has just started receives is new to no other node.
fn may_forward(context: &Context) -> bool {
    context.may_relay && context.get_uptime_ms() >= CATCH_UP_MS
}

/// A new message has the forwarders of the slot in which it was signed, as a bundle has. A node cannot tell
/// which set has begun to push any other record, so for a slot after each round's start two sets do.
fn is_forwarder_of(context: &Context, record: &HeldRecord) -> bool {
    let is_new = |time_ms: &UnixMs| context.time.unix_ms.abs_diff(*time_ms) < ROUND_MS as u64;
    match record.time_ms.filter(is_new) {
        Some(time_ms) => {
            let slot = context.replica.get_incident().to_slot(time_ms);
            context.selector.is_on_duty(slot) && may_forward(context)
        }
        None => is_forwarder(context),
    }
}

/// Queues the unit's report under a retired key, or else its head.
pub fn queue_head(
    context: &mut View<impl Reads<Convergence> + Reads<Load> + Reads<Replica> + Writes<Outbox>>,
    unit: UnitId,
) {
    if let Some(head) = context.replica.ledger.get_latest_head(unit)
        && !context.convergence.are_heads_paused(context.now_ms)
        && context.count_queued_record_bytes(HEAD_RANK) < 4 * MAX_OUTBOX_BYTES
    {
        for item in split_head(context, &head.item.bytes) {
            context.queue_record_item(item, HEAD_RANK, false);
        }
    }
}

/// After a large hop key, and before the other records without a deadline.
const HEAD_RANK: u32 = URGENT_RANK + 2;
const CERTIFICATE_RANK: u32 = URGENT_RANK + 1 + Collection::Certificates as u32;

fn get_rank(record: &HeldRecord) -> u32 {
    match record.is_urgent {
        true if record.is_preemptive => PREEMPTIVE_RANK,
        true => URGENT_RANK,
        false => URGENT_RANK + 1 + record.collection as u32,
    }
}

fn get_answer_burst(context: &Context) -> f64 {
    ANSWER_SHARE * context.load.get_bytes_per_s() * ANSWER_BURST_S
}

fn compute_cost(length: usize, is_direct: bool) -> f64 {
    length as f64 * if is_direct { DIRECT_COST_FACTOR } else { 1.0 }
}

fn get_order(record: &HeldRecord) -> Order {
    (get_rank(record), record.version, record.id)
}

/// A head from a file of version 1 can exceed a frame.
fn split_head(
    context: &View<impl Reads<Load> + Reads<Replica>>,
    item: &Arc<[u8]>,
) -> Vec<Arc<[u8]>> {
    match item.len() <= context.load.get_max_payload() {
        true => vec![item.clone()],
        false => split_bytes(context, false, item),
    }
}

fn split_bytes(context: &View<impl Reads<Load>>, is_proof: bool, bytes: &[u8]) -> Vec<Arc<[u8]>> {
    let fragments = encode_fragments(
        is_proof,
        bytes,
        FRAGMENT_BYTES.min(context.load.get_max_payload()),
    );
    fragments.into_iter().map(Arc::from).collect()
}

/// Returns the id that a credential covers.
pub fn compute_wire_id(record: &HeldRecord) -> u64 {
    compute_record_id(&compress_record(&record.bytes))
}

pub fn list_fragments(context: &Context, record: &HeldRecord) -> Vec<Arc<[u8]>> {
    match record.collection {
        Collection::Proofs => split_bytes(context, true, &record.bytes),
        _ => split_bytes(context, false, &compress_record(&record.bytes)),
    }
}

/// Leaves out the fragments of `partial`.
fn split_record(
    context: &mut Context,
    record: &HeldRecord,
    partial: Option<&PartialRecord>,
) -> Vec<Arc<[u8]>> {
    let mut items = list_fragments(context, record);
    if items.len() > 1 {
        // An interrupted transfer would otherwise repeat the same fragments.
        let start = context.rng.random_range(0..items.len());
        items.rotate_left(start);
    }
    items.retain(|item| {
        !(partial.zip(Fragment::decode(item)))
            .is_some_and(|(partial, fragment)| partial.contains(fragment))
    });
    items
}

impl Sender {
    /// Takes a new record. `is_broadcast` is true if a neighbour's push or answer has brought it.
    pub fn push_record(&mut self, context: &mut Context, record: &HeldRecord, is_broadcast: bool) {
        let (key, now_ms) = (get_order(record), context.now_ms);
        let is_own = (context.replica.spread.unconfirmed_ids).contains_key(&record.id);
        if record.is_transient {
            // No summary will confirm it.
            context.replica.spread.unconfirmed_ids.remove(&record.id);
        } else if is_own {
            (self.repeat_ms, self.repeat_count) = (now_ms + REPEAT_INTERVAL_MS, 0);
        }
        if record.collection == Collection::Certificates
            && !is_own
            && self.enrolment.add_certificate(context, record.id)
        {
            return;
        }
        if is_own && record.collection != Collection::Proofs {
            self.backlog.insert(key, Ms::MAX);
        } else if !is_broadcast
            && (!record.is_urgent || context.replica.is_record_withheld(record.id))
        {
            self.backlog.insert(key, now_ms + BACKLOG_TIMEOUT_MS);
        } else if context.timing.is_sparse && !is_own && context.get_uptime_ms() >= CATCH_UP_MS {
            for item in split_record(context, record, None) {
                let (id, record_rank) = (compute_item_id(&item), Some(get_rank(record)));
                context.store.insert(now_ms, id, &item);
                context.store.set_relay(
                    id,
                    Some(Relay {
                        record_rank,
                        ..Relay::default()
                    }),
                );
            }
        } else if is_forwarder_of(context, record)
            && !(is_own && record.bytes.len() > MAX_PUSHED_PROOF_BYTES)
        {
            self.queue_push(context, record);
        }
    }

    /// Takes the id of a record that a broadcast has carried, new or not.
    pub fn observe_record(&mut self, context: &mut Context, id: u64) {
        if let Some(record) = context.replica.records.get(id).cloned()
            && self.backlog.remove(&get_order(&record)).is_some()
            && is_forwarder_of(context, &record)
        {
            self.queue_push(context, &record);
        }
    }

    /// Takes a neighbour's fragment, which has probably answered this node's requester too.
    pub fn observe_fragment(&mut self, context: &Context, item: &[u8], is_direct: bool) {
        (self.queue).retain(|queued| {
            !(queued.is_answer && queued.rank > URGENT_RANK && *queued.item == *item)
        });
        // Holders that find the budget positive together overdraw it, and that debt must count.
        self.has_airtime(context, false);
        if self.answer_budget.get_spent() < 2.0 * get_answer_burst(context) {
            self.answer_budget
                .charge(compute_cost(item.len(), is_direct));
        }
    }

    /// Returns the bytes that it queued.
    pub fn queue_answer(
        &mut self,
        context: &mut Context,
        record: &HeldRecord,
        partial: Option<&PartialRecord>,
    ) -> usize {
        let items = split_record(context, record, partial);
        self.queue_items(context.now_ms, items, get_rank(record), true)
    }

    /// Returns the bytes that it queued.
    pub fn queue_head_answer(&mut self, context: &Context, item: &Arc<[u8]>) -> usize {
        self.queue_items(context.now_ms, split_head(context, item), HEAD_RANK, true)
    }

    pub fn has_airtime(&mut self, context: &Context, may_use_reserve: bool) -> bool {
        let share = if context.is_congested() {
            CONGESTED_ANSWER_SHARE
        } else {
            ANSWER_SHARE
        };
        let rate = share * context.load.get_bytes_per_s();
        (self.answer_budget).set_rate(rate, get_answer_burst(context));
        (self.reserve_budget).set_rate(
            context.load.get_unit_rate(RESERVE_SHARE),
            RESERVE_BURST_BYTES,
        );
        self.answer_budget.has_balance(context.time.now)
            || may_use_reserve && self.reserve_budget.has_balance(context.time.now)
    }

    /// Sends `record` in frames of its own. Call `has_airtime` first. The rest of a long record waits for the next request.
    pub fn send_directly(
        &mut self,
        context: &mut Context,
        record: &HeldRecord,
        credential: Credential,
        frame_type: FrameType,
        partial: Option<&PartialRecord>,
    ) {
        let credential = match credential {
            Credential::Stamp(stamp) => stamp,
            Credential::TagFor(unit) => (context.get_send_key(unit))
                .map_or(0, |key| compute_record_tag(&key, compute_wire_id(record))),
        };
        for item in split_record(context, record, partial) {
            let frame = encode_sync_frame(
                context.get_own_unit(),
                &SyncMessage::Fragment(&item),
                credential,
            );
            self.charge_answer(frame.len(), true);
            context.transmit(frame, frame_type, Ticket::None);
            if record.collection == Collection::Perimeter && !self.answer_budget.is_positive() {
                break;
            }
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        if !context.replica.spread.unconfirmed_ids.is_empty() && context.is_due(self.repeat_ms) {
            self.repeat_unconfirmed(context);
        }
        self.push_enrolment(context);
        if self.queue.is_empty() && self.backlog.is_empty() {
            return;
        }
        let (now_ms, now) = (context.now_ms, context.time.now);
        let is_paused = context.convergence.are_heads_paused(now_ms);
        (self.queue)
            .retain(|queued| now_ms < queued.expiry_ms && !(is_paused && queued.rank == HEAD_RANK));
        let rate = context.load.get_forwarder_rate(PUSH_SHARE);
        self.push_budget.set_rate(rate, rate * PUSH_BURST_S);
        loop {
            let has_answer_airtime = self.has_airtime(context, true)
                && (self.answer_budget.is_positive()
                    || self.reserve_budget.get_fill_fraction() > KEY_RESERVE_FRACTION);
            let has_push_airtime = self.push_budget.has_balance(now);
            let is_allowed = |queued: &Queued| match queued.is_answer {
                true => {
                    has_answer_airtime || queued.rank <= URGENT_RANK || queued.rank == HEAD_RANK
                }
                false => has_push_airtime || queued.rank <= URGENT_RANK,
            };
            let index = self.queue.iter().position(is_allowed);
            let max_rank = index.map_or(u32::MAX, |index| self.queue[index].rank);
            if self.start_push(context, max_rank) {
                continue;
            }
            let Some(index) =
                index.filter(|_| context.count_queued_record_bytes(max_rank) < MAX_OUTBOX_BYTES)
            else {
                break;
            };
            let Queued {
                item,
                rank,
                is_answer,
                ..
            } = self.queue.remove(index);
            // Bundles wait for a live unit's certificate, and a push that is sent late only repeats the next round's.
            // A large fleet's forwarder always has a bundle, behind which heads would expire.
            let is_before_bundles = rank <= URGENT_RANK
                || rank == CERTIFICATE_RANK && !is_answer
                || rank == HEAD_RANK && is_answer && context.is_saturated();
            let length = match is_before_bundles && self.enrolment.is_active(now_ms) {
                true => context.queue_paced_record_item(item, rank),
                false => context.queue_record_item(item, rank, is_before_bundles),
            };
            match is_answer {
                true if rank > URGENT_RANK && rank != HEAD_RANK => {
                    self.charge_answer(length, false)
                }
                false if rank > URGENT_RANK => self.push_budget.charge(length as f64),
                _ => {}
            }
        }
        if !self.queue.is_empty() || !self.backlog.is_empty() && is_forwarder(context) {
            context.is_due(now_ms + RETRY_MS);
        }
    }

    /// The outbox stays short, so that what other forwarders send meanwhile is not repeated.
    fn push_enrolment(&mut self, context: &mut Context) {
        if !self.enrolment.remove_expired(context.now_ms) {
            return;
        }
        let rate = context.load.get_forwarder_rate(ENROLMENT_SHARE);
        self.push_budget.set_rate(rate, rate * ENROLMENT_BURST_S);
        let has_room = self.push_budget.has_balance(context.time.now)
            && context.count_queued_record_bytes(CERTIFICATE_RANK) < ENROLMENT_OUTBOX_BYTES;
        for _ in 0..usize::from(has_room) * ENROLMENT_BATCH_COUNT {
            let Some(id) = self.enrolment.take_next_id(context) else {
                break;
            };
            let record = context.replica.records.get(id).cloned();
            for item in record.map_or(Vec::new(), |record| split_record(context, &record, None)) {
                let length = context.queue_paced_record_item(item, CERTIFICATE_RANK);
                self.push_budget.charge(length as f64);
            }
        }
        if context.is_advertising() || !context.outbox.queue.is_empty() {
            context.is_due(context.now_ms + RETRY_MS);
        }
    }

    /// Queues a record of the backlog below `max_rank`, unless a push of its rank waits. Returns whether it took one.
    fn start_push(&mut self, context: &mut Context, max_rank: u32) -> bool {
        let (replica, now_ms) = (&context.replica, context.now_ms);
        let pushed_rank = (self.queue.iter().find(|queued| !queued.is_answer))
            .map_or(u32::MAX, |queued| queued.rank);
        let is_on_duty = is_forwarder(context) && context.selector.is_on_duty(context.time.slot);
        self.backlog.retain(|_, expiry_ms| now_ms < *expiry_ms);
        let is_ready = |&(&(rank, _, id), &expiry_ms): &(&Order, &Ms)| {
            (is_on_duty || expiry_ms == Ms::MAX)
                && (rank <= URGENT_RANK || self.push_budget.is_positive())
                && !replica.is_record_withheld(id)
        };
        let candidates = self
            .backlog
            .iter()
            .take_while(|((rank, ..), _)| *rank <= max_rank && *rank < pushed_rank);
        let Some((&order, &expiry_ms)) = candidates.into_iter().find(is_ready) else {
            return false;
        };
        self.backlog.remove(&order);
        // Neighbours drop the broadcasts of a retired or marked key.
        if let Some(record) = replica.records.get(order.2).cloned()
            && replica
                .directory
                .get_trusted_kind(context.get_own_unit())
                .is_some()
        {
            let length = self.queue_push(context, &record);
            if record.collection == Collection::Certificates && expiry_ms == Ms::MAX {
                (self.push_budget).charge((SUBMISSION_COST_FACTOR - 1.0) * length as f64);
            }
        }
        true
    }

    /// A node that is heard and hears nothing gets no confirmation, and may as well be alone.
    fn repeat_unconfirmed(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        let is_slow = self.repeat_count >= MAX_REPEAT_COUNT;
        self.repeat_ms = now_ms
            + if is_slow {
                SLOW_REPEAT_INTERVAL_MS
            } else {
                REPEAT_INTERVAL_MS
            };
        self.repeat_count += u32::from(!is_slow);
        let (is_deaf, node_count) = (
            now_ms - self.digest_ms > ROUND_MS,
            context.selector.neighbour_count,
        );
        if is_slow && !is_deaf {
            return;
        }
        let has_proof_turn = (self.proof_contention).draw(now_ms, 4, node_count, &mut context.rng);
        let replica = &context.replica;
        let is_repeated = |record: &&HeldRecord| match record.collection {
            Collection::Proofs => has_proof_turn && record.bytes.len() <= MAX_PUSHED_PROOF_BYTES,
            _ if replica.is_record_withheld(record.id) => {
                is_deaf && self.repeat_count >= FIRST_RELEASE_INDEX
            }
            collection => {
                (record.is_urgent || is_deaf && collection.is_urgent())
                    && !self.backlog.contains_key(&get_order(record))
            }
        };
        let records =
            (replica.spread.unconfirmed_ids.keys()).filter_map(|id| replica.records.get(*id));
        let mut records = Vec::from_iter(records.filter(is_repeated));
        // A day's unconfirmed orders must not keep an emergency back.
        records.sort_by_key(|record| !record.is_preemptive);
        for record in Vec::from_iter(records.into_iter().take(32).cloned()) {
            self.queue_push(context, &record);
        }
    }

    fn queue_push(&mut self, context: &mut Context, record: &HeldRecord) -> usize {
        let items = split_record(context, record, None);
        // At its source, a hop key of any size has the rank of the revocations that wait for it.
        let is_awaited = record.collection == Collection::Keys
            && (context.replica.spread.unconfirmed_ids).contains_key(&record.id);
        let rank = if is_awaited {
            URGENT_RANK
        } else {
            get_rank(record)
        };
        self.queue_items(context.now_ms, items, rank, false)
    }

    fn queue_items(
        &mut self,
        now_ms: Ms,
        mut items: Vec<Arc<[u8]>>,
        rank: u32,
        is_answer: bool,
    ) -> usize {
        items.retain(|item| self.queue.iter().all(|queued| queued.item != *item));
        let byte_count = items.iter().map(|item| item.len()).sum();
        let index = self
            .queue
            .partition_point(|queued| (queued.rank, queued.is_answer) <= (rank, is_answer));
        let expiry_ms = now_ms + QUEUE_TIMEOUT_MS;
        (self.queue).splice(
            index..index,
            items.into_iter().map(|item| Queued {
                item,
                rank,
                is_answer,
                expiry_ms,
            }),
        );
        self.queue.truncate(MAX_QUEUE_LENGTH);
        byte_count
    }

    fn charge_answer(&mut self, length: usize, is_direct: bool) {
        let cost = compute_cost(length, is_direct);
        match self.answer_budget.is_positive() || !self.reserve_budget.is_positive() {
            true => self.answer_budget.charge(cost),
            false => self.reserve_budget.charge(cost),
        }
    }
}
