//! Sends what a request's listing lacks, and the keys that a status shows to be outdated.

use std::collections::BTreeMap;

use firemesh_link::budget::Budget;
use firemesh_link::drops::DropReason;
use firemesh_link::frame::expand_time;
use firemesh_sync::records::{HeldRecord, compute_record_id};
use firemesh_sync::{Collection, Contention, Listing, Request, Status, SyncMessage};
use firemesh_types::{FrameType, KeyId, UnitId, UnixMs};
use rand::seq::SliceRandom;

use super::Context;
use super::sender::{Credential, Sender, compute_wire_id};
use crate::parameters::*;
use crate::tasks::admission::check_time;
use crate::wire::sync_frame::compute_request_tag;

/// One answer ends with the record that passes this, or twice as much during a mass enrolment.
const MAX_ANSWER_BYTES: usize = 12_000;
/// Of an answer that cannot have every missing message, this much goes by priority and the rest at
/// random, so that messages which the requester refuses starve no others.
const PRIORITIZED_BYTES: usize = 9000;
/// A requester's allowance at one holder, in copies of one collection: the rate, the burst, and the
/// least size of a copy.
const COPY_RATE_HZ: f64 = 0.1;
const COPY_BURST_COUNT: f64 = 4.0;
const MIN_COPY_BYTES: usize = 3000;
/// A unit that asks all holders together more often than this rate and burst gets one record from a
/// forwarder, at the last rate.
const OCCASIONAL_RATE_HZ: f64 = 2.0;
const OCCASIONAL_BURST_COUNT: f64 = 12.0;
const RATIONED_RATE_HZ: f64 = 1.0;
/// An answer of at most this many certificates is urgent.
const MAX_AWAITED_COUNT: usize = 16;
/// Of one unit's statuses under a retired key, this rate and burst are answered, this far apart on an
/// uncongested channel.
const RETIREMENT_RATE_HZ: f64 = 0.1;
const RETIREMENT_BURST_COUNT: f64 = 10.0;
const RETIREMENT_INTERVAL_MS: f64 = 500.0;
/// A node that is selected answers the repeats of one fallback window too.
const SELECTION_MS: Ms = 150;

#[derive(Default)]
pub struct Answers {
    /// The time of the last request, and the allowance. Only authenticated units get an entry.
    requesters: BTreeMap<(UnitId, Collection), (UnixMs, Budget)>,
    /// By claimed sender: its requests to all holders, and its rationed answers here.
    request_budgets: BTreeMap<UnitId, [Budget; 2]>,
    retired_units: BTreeMap<UnitId, RetiredUnit>,
    key_contention: Contention,
    selected_until_ms: Ms,
    key_answer_count: usize,
    last_key_answer: Option<(UnitId, Ms)>,
}

struct RetiredUnit {
    answered_ms: Ms,
    allowance: Budget,
    /// Its own, so that the answers to one lost device delay none to another.
    contention: Contention,
    /// Of the records that answer it.
    wire_ids: Vec<u64>,
}

impl Answers {
    /// Takes the data of a neighbour's direct fragment, after which fewer nodes send the same answer.
    pub fn observe_answer(&mut self, data: &[u8]) {
        self.key_contention.reset();
        let id = compute_record_id(data);
        (self.retired_units.values_mut())
            .filter(|retired| retired.wire_ids.contains(&id))
            .for_each(|retired| retired.contention.reset());
    }

    /// Counts a request to any holder, because each has an allowance of its own and a rogue can ask a hundred.
    /// Nothing authenticates an overheard one, so it never stops a unit's answers.
    pub fn count_request(&mut self, context: &Context, unit: UnitId) {
        if unit.to_index() < context.replica.directory.get_unit_count() {
            let [request_budget, _] = self.request_budgets.entry(unit).or_insert([
                Budget::new(OCCASIONAL_RATE_HZ, 2.0 * OCCASIONAL_BURST_COUNT),
                Budget::new(RATIONED_RATE_HZ, f64::EPSILON),
            ]);
            request_budget.try_spend(context.time.now, 1.0);
        }
    }

    /// Returns how many records the answer to `unit` may have.
    pub fn ration_answer(&mut self, context: &Context, unit: UnitId) -> usize {
        self.count_request(context, unit);
        if !self.is_frequent(unit) || context.load.get_answer_rate() >= 1.0 {
            return usize::MAX;
        }
        let is_answered = context.is_forwarder()
            && (self.request_budgets.get_mut(&unit))
                .is_some_and(|[_, ration_budget]| ration_budget.try_spend(context.time.now, 1.0));
        is_answered.into()
    }

    /// A unit that never stops asking stays in the lower half of its budget.
    fn is_frequent(&self, unit: UnitId) -> bool {
        (self.request_budgets.get(&unit))
            .is_none_or(|[budget, _]| budget.get_fill_fraction() <= 0.5)
    }

    /// Answers through the outbox, so that one answer serves all listeners. A marked or blamed unit is
    /// answered too, since it needs the proof or the certificate that explains that.
    pub fn answer_request(
        &mut self,
        context: &mut Context,
        sender: &mut Sender,
        unit: UnitId,
        request: &Request,
        tag: u32,
    ) -> Result<(), DropReason> {
        let (collection, now) = (request.collection, context.time.now);
        let time_ms = expand_time(request.time.unwrap_or(0), context.time.unix_ms);
        let key = context
            .get_receive_key(unit)
            .ok_or(DropReason::UnknownSender)?;
        check_time(context, unit, time_ms)?;
        if compute_request_tag(&key, time_ms, &SyncMessage::Request(request.clone())) != tag {
            return Err(DropReason::NotAddressed);
        }
        let max_count = self.ration_answer(context, unit);
        let may_be_urgent =
            !self.is_frequent(unit) && !context.link.radio.is_overrun(context.now_ms);
        let (last_ms, allowance) = (self.requesters.entry((unit, collection)))
            .or_insert((0, Budget::new(COPY_RATE_HZ, COPY_BURST_COUNT)));
        if (time_ms..=context.time.unix_ms + FRAME_AGE_MS).contains(last_ms) {
            return Err(DropReason::Duplicate);
        }
        *last_ms = time_ms;
        if context.is_credible(unit) {
            (context.replica).observe_neighbour_epoch(request.hop_key_epoch);
        }
        // A node that has sent no digest lately was asked by a rogue.
        if context.now_ms - context.activity.advertised_ms > LIVE_MS / 2
            || !allowance.has_balance(now)
        {
            return Err(DropReason::OverBudget);
        }
        let mut byte_count = 0;
        if let (Collection::Heads, Listing::Heads(heads)) = (collection, &request.listing) {
            if !(context.convergence).has_outdated_heads(context.now_ms, unit) {
                let cutoff = context.timing.get_silence_cutoff(context.time.slot);
                let later = (heads.iter()).filter_map(|&(unit, slot)| {
                    context.replica.find_later_head(unit, slot, cutoff)
                });
                for item in Vec::from_iter(later.take(max_count).map(|head| head.item.clone())) {
                    if byte_count < MAX_ANSWER_BYTES {
                        byte_count += sender.queue_head_answer(context, &item.bytes);
                    }
                }
            }
        } else {
            let mut records = list_missing_records(context, unit, request);
            let is_enrolling = collection == Collection::Certificates
                && sender.enrolment.is_active(context.now_ms)
                && (context.selector).is_selected(context.get_own_unit(), context.get_round());
            if is_enrolling && context.selector.is_on_duty(context.time.slot) {
                records.retain(|record| !sender.enrolment.is_pending(record.id));
            }
            // Bundles wait for these, and a few fit beside them.
            let is_awaited = collection == Collection::Certificates
                && (records.len() <= MAX_AWAITED_COUNT || is_enrolling)
                && may_be_urgent;
            for mut record in records.into_iter().take(max_count) {
                record.is_urgent |= is_awaited;
                byte_count +=
                    sender.queue_answer(context, &record, request.partial_record.as_ref());
            }
        }
        if byte_count > 0 {
            let copy_bytes = context
                .replica
                .count_collection_bytes(collection, context.time.slot);
            allowance.charge(byte_count as f64 / copy_bytes.max(MIN_COPY_BYTES) as f64);
        }
        Ok(())
    }

    /// Answers at once, because the status has arrived on a key that both radios have loaded.
    pub fn answer_status(
        &mut self,
        context: &mut Context,
        sender: &mut Sender,
        unit: UnitId,
        status: &Status,
    ) {
        let (replica, now_ms, epoch) = (&context.replica, context.now_ms, status.key_epoch);
        let lacks_hop_key = status.hop_key_epoch < replica.records.get_active_hop_epoch();
        // A retired key can pull nothing, so its node would go on confirming submissions.
        let mut records = replica.list_retiring_records(KeyId { unit, epoch });
        if !lacks_hop_key && records.is_empty() {
            return;
        }
        let mut contention = &mut self.key_contention;
        // A lost device asks for good, and can unwrap no chunk. An honest node asks until one answer arrives.
        if (!records.is_empty() || epoch == u16::MAX)
            && unit.to_index() < replica.directory.get_unit_count()
        {
            let retired = self.retired_units.entry(unit).or_insert(RetiredUnit {
                answered_ms: NEVER,
                allowance: Budget::new(RETIREMENT_RATE_HZ, RETIREMENT_BURST_COUNT),
                contention: Contention::default(),
                wire_ids: Vec::new(),
            });
            let interval_ms = RETIREMENT_INTERVAL_MS * (1.0 + context.load.congestion.powi(2));
            if now_ms - retired.answered_ms < interval_ms as Ms
                || !retired.allowance.try_spend(context.time.now, 1.0)
            {
                return;
            }
            retired.answered_ms = now_ms;
            if !records.is_empty() {
                retired.wire_ids = records.iter().map(compute_wire_id).collect();
                contention = &mut retired.contention;
            }
        }
        // Nodes that restart together have no picture to count each other in.
        let node_count =
            (context.selector.neighbour_count).max(context.peers.count_heard(now_ms, ROUND_MS));
        let is_selected = contention.draw(now_ms, 2, node_count, &mut context.rng);
        // An answer about a retirement has no deadline.
        let is_urgent = records.is_empty() && epoch < u16::MAX;
        // A status is cheap to forge, so one name must not drain the reserve before others ask.
        let is_repeat = (self.last_key_answer)
            .is_some_and(|(other, answered_ms)| other == unit && now_ms - answered_ms < ROUND_MS);
        if is_selected && records.is_empty() {
            self.selected_until_ms = now_ms + SELECTION_MS;
        }
        if (is_selected
            || is_urgent && context.is_forwarder()
            || records.is_empty() && now_ms < self.selected_until_ms)
            && sender.has_airtime(context, is_urgent && !is_repeat)
        {
            self.last_key_answer = Some((unit, now_ms));
            if lacks_hop_key {
                self.key_answer_count += 1;
                records.extend(
                    (context.replica.records).list_active_hop_records(unit, self.key_answer_count),
                );
            }
            for record in records {
                sender.send_directly(
                    context,
                    &record,
                    Credential::TagFor(unit),
                    FrameType::Record,
                    None,
                );
            }
        }
    }
}

/// Nothing authenticates `request`, so the key of the answer decides who reads it. Returns false if
/// the answer must wait for the hop key.
pub fn answer_directly(
    context: &mut Context,
    sender: &mut Sender,
    unit: UnitId,
    request: &Request,
) -> bool {
    let (replica, collection) = (&mut context.replica, request.collection);
    replica.observe_neighbour_epoch(request.hop_key_epoch);
    let is_excluded = !replica.directory.is_current(replica.get_own_key())
        || context.link.has_missed_hop_key(replica);
    if is_excluded && collection.is_message() {
        send_own_alarms(context, sender, unit, request);
    }
    // Revoked devices read the fallback key, so only a node without the hop key sends its perimeter under it.
    let frame_type = if collection.is_public() || is_excluded && collection == Collection::Perimeter
    {
        FrameType::Record
    } else if collection != Collection::Proofs && !context.link.hop_schedule.is_on_fallback_key() {
        FrameType::Relay
    } else {
        return collection == Collection::Proofs;
    };
    let may_use_reserve = is_excluded
        || (context.replica.spread.unconfirmed_ids.values()).any(|own| *own == collection);
    if !sender.has_airtime(context, may_use_reserve) {
        return true;
    }
    for record in list_missing_records(context, unit, request) {
        if sender.has_airtime(context, may_use_reserve) {
            let partial = request.partial_record.as_ref();
            sender.send_directly(
                context,
                &record,
                Credential::TagFor(unit),
                frame_type,
                partial,
            );
        }
    }
    true
}

/// A device with a retired key never gets the hop key, and its unit may be in danger.
fn send_own_alarms(context: &mut Context, sender: &mut Sender, unit: UnitId, request: &Request) {
    let replica = &context.replica;
    let ids = replica.list_missing_ids(request.collection, &request.listing);
    let records = ids.iter().filter_map(|id| replica.records.get(*id));
    let mut alarms = Vec::from_iter(
        records
            .filter(|record| replica.is_own_alarm(record))
            .cloned(),
    );
    // The airtime may not suffice for all, and a neighbour may refuse an old one.
    alarms.sort_by_key(|record| std::cmp::Reverse(record.time_ms));
    for record in alarms {
        if sender.has_airtime(context, true) {
            let credential = Credential::TagFor(unit);
            sender.send_directly(context, &record, credential, FrameType::Record, None);
        }
    }
}

fn list_missing_records(
    context: &mut Context,
    requester: UnitId,
    request: &Request,
) -> Vec<HeldRecord> {
    let replica = &context.replica;
    let mut ids = replica.list_missing_ids(request.collection, &request.listing);
    if request.collection != Collection::Certificates {
        // Holders that are asked at once start with different records. A revocation precedes many rotations.
        ids.shuffle(&mut context.rng);
        let shuffled_ids = request.collection.is_message().then(|| ids.clone());
        ids.sort_by_cached_key(|id| {
            replica.records.get(*id).map(|record| {
                (
                    !record.is_urgent,
                    record.get_priority(requester),
                    record.bytes.len(),
                )
            })
        });
        let get_length =
            |id: &u64| (replica.records.get(*id)).map_or(0, |record| record.bytes.len());
        if let Some(mut rest) =
            shuffled_ids.filter(|_| ids.iter().map(get_length).sum::<usize>() > MAX_ANSWER_BYTES)
        {
            let mut byte_count = 0;
            ids.retain(|id| {
                byte_count += get_length(id);
                byte_count <= PRIORITIZED_BYTES
            });
            rest.retain(|id| !ids.contains(id));
            ids.append(&mut rest);
        }
    }
    let max_byte_count = MAX_ANSWER_BYTES << u8::from(context.load.is_enrolling);
    let mut byte_count = 0;
    (ids.into_iter()
        .filter(|id| !replica.is_record_withheld(*id)))
    .filter_map(|id| replica.find_record(request.collection, id))
    .take_while(|record| {
        let total_count = byte_count + record.bytes.len();
        std::mem::replace(&mut byte_count, total_count) < max_byte_count
    })
    .collect()
}
