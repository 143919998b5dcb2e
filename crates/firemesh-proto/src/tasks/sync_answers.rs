//! Answers requests for records and silent heads. One broadcast answer serves all listeners.

use std::collections::BTreeMap;

use firemesh_dissemination::context::Context;
use firemesh_link::budget::Budget;
use firemesh_link::drops::DropReason;
use firemesh_log::Record;
use firemesh_replica::item::ItemId;
use firemesh_sync::records::{HeldRecord, RecordKind};
use firemesh_types::{KeyId, UnitId, UnixMs};
use rand::seq::SliceRandom;

use crate::parameters::*;
use crate::tasks::admission::check_time;
use crate::tasks::record_push::RecordPush;
use crate::tasks::records::{
    URGENT_RANK, compute_last_item_id, count_sync_bytes, get_rank, push_record, queue_head_item,
    queue_perimeter, queue_record,
};
use crate::tasks::synchronizer::Synchronizer;
use crate::wire::sync_request::SyncRequest;

/// The roster's certificates that a holder may send at once, in seconds of its rate. A rogue draws
/// the bursts of all holders together.
const CERTIFICATE_BURST_S: f64 = 2.0;
/// What full pressure adds to the cost of such a certificate.
const PRESSURE_CERTIFICATE_COST: f64 = 15.0;
/// An item that this many of the requester's neighbours have just sent is not sent again.
const MAX_COPY_COUNT: usize = 3;

#[derive(Default)]
pub struct SyncAnswers {
    /// The time of each unit's last request, and its budget in copies of all records and silent heads.
    requesters: BTreeMap<UnitId, (UnixMs, Budget)>,
    certificate_budget: Budget,
}

impl SyncAnswers {
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        synchronizer: &mut Synchronizer,
        record_push: &RecordPush,
        unit: UnitId,
        frame: &[u8],
    ) -> Result<(), DropReason> {
        let request =
            SyncRequest::decode(frame, context.time.unix_ms).ok_or(DropReason::Malformed)?;
        if request.target != context.get_own_unit() {
            if request.records.is_some() {
                synchronizer.observe_request(context.now_ms);
            }
            return Err(DropReason::NotAddressed);
        }
        check_time(context, unit, request.time_ms)?;
        if !(context.get_receive_key(unit)).is_some_and(|key| request.is_authentic(frame, &key)) {
            return Err(DropReason::NotAddressed);
        }
        let (time_ms, budget) = (self.requesters.entry(unit))
            .or_insert((0, Budget::new(SYNC_ANSWER_RATE_HZ, SYNC_ANSWER_BURST_COUNT)));
        if (request.time_ms..=context.time.unix_ms + FRAME_AGE_MS).contains(time_ms) {
            return Err(DropReason::Duplicate);
        }
        *time_ms = request.time_ms;
        if let Some(filter) = &request.certificates {
            (synchronizer.conflict_search).answer_request(context, unit, filter);
        }
        // A marked unit that missed its proof must pull it, or it keeps collecting its own runs.
        let is_marked = context.replica.directory.get_trusted_kind(unit).is_none();
        if request.records.is_some() && context.is_credible(unit) {
            (context.replica).observe_neighbour_epoch(request.hop_key_epoch);
        }
        if !context.is_credible(unit) && !is_marked
            || context.now_ms - context.advertised_ms > LIVE_MS / 2
            || !budget.has_balance(context.time.now)
        {
            return Err(DropReason::OverBudget);
        }
        let byte_count = answer_records(context, record_push, &request, unit)
            + answer_heads(context, &request, unit);
        budget.charge(byte_count as f64 / count_sync_bytes(context) as f64);
        answer_roster_certificates(context, &mut self.certificate_budget, &request);
        Ok(())
    }
}

fn is_redundant(context: &Context, id: ItemId, requester: UnitId) -> bool {
    let copies = context
        .store
        .get(id)
        .into_iter()
        .flat_map(|item| &item.copies);
    let is_recent = |(sender, heard_ms): &&(UnitId, Ms)| {
        context.now_ms - heard_ms < ROUND_MS
            && *sender != requester
            && (context.planner.topology).is_linked(requester.to_index(), sender.to_index())
    };
    copies.filter(is_recent).count() >= MAX_COPY_COUNT
}

/// Returns the bytes that it adds. Anyone can ask for the whole roster, so all holders together
/// stay within a share of the channel.
fn answer_roster_certificates(
    context: &mut Context,
    budget: &mut Budget,
    request: &SyncRequest,
) -> usize {
    let rate = context.load.get_member_rate(CERTIFICATE_ANSWER_SHARE) / CLASS_COUNT as f64;
    budget.set_rate(rate, rate * CERTIFICATE_BURST_S);
    let cost_factor = 1.0 + PRESSURE_CERTIFICATE_COST * context.load.get_pressure();
    let units = (0..context.replica.directory.get_unit_count() as u16).map(UnitId);
    let mut units = Vec::from_iter(units.filter(|unit| request.lacks_certificate(*unit)));
    // The requester can show a unit only with its certificate, and a silent one cannot introduce itself.
    units.sort_by_key(|unit| {
        (context.replica.ledger.get_head(*unit)).map_or(u64::MAX, |head| head.slot)
    });
    let mut byte_count = 0;
    for unit in units {
        if !budget.has_balance(context.time.now) {
            break;
        }
        let key = KeyId { unit, epoch: 0 };
        let Some(certificate) = context.replica.directory.get_certificate(key) else {
            continue;
        };
        let bytes = Record::Certificate(certificate.clone()).encode();
        let record = HeldRecord::new(RecordKind::Certificate, &bytes);
        if context.replica.records.get(record.id).is_none() {
            let length = queue_record(context, &record);
            if length == 0 {
                break;
            }
            budget.charge(cost_factor * context.load.get_cost(length));
            byte_count += length;
        }
    }
    byte_count
}

fn answer_records(
    context: &mut Context,
    record_push: &RecordPush,
    request: &SyncRequest,
    requester: UnitId,
) -> usize {
    let Some(filter) = &request.records else {
        return 0;
    };
    let mut missing = Vec::from_iter(
        context
            .replica
            .records
            .iter()
            .filter(|record| {
                (record.enrolled_unit).map_or_else(
                    || filter.is_missing(record.id),
                    |unit| request.lacks_certificate(unit),
                ) && !record_push.is_backlogged(context.now_ms, record.id)
                    && !context.replica.is_record_withheld(record.id)
            })
            .filter(|record| {
                !is_redundant(context, compute_last_item_id(context, record), requester)
            })
            .map(|record| context.replica.to_outgoing_record(record)),
    );
    // Holders that are asked at once start with different records. A proof needs its members' certificates.
    missing.shuffle(&mut context.rng);
    missing.sort_by_key(|record| (get_rank(record), record.kind));
    // A member, or a node across a gap that has just closed, asks for all that are behind it.
    let planner = &context.planner;
    let is_forwarder = planner.is_member(requester, context.get_round())
        || !planner.topology.candidates.contains(requester.to_index());
    let is_small = context.is_member() && missing.len() <= MIN_BACKLOG_COUNT;
    let send_record = |record: &HeldRecord| match get_rank(record) == URGENT_RANK
        && (is_forwarder
            || is_small
            || record.replaces_key
            || record.kind == RecordKind::Proof && !context.is_drone())
    {
        true => push_record(context, record),
        false if record.kind == RecordKind::Perimeter => {
            queue_perimeter(context, record, &request.fragment_ids)
        }
        false => queue_record(context, record),
    };
    missing.iter().map(send_record).sum()
}

fn answer_heads(context: &mut Context, request: &SyncRequest, requester: UnitId) -> usize {
    if (context.convergence).has_outdated_heads(context.now_ms, requester) {
        return 0;
    }
    let cutoff = context.timing.get_silence_cutoff(context.time.slot);
    let queue_newer = |&(unit, slot): &(UnitId, u64)| {
        let head = (context.replica.find_later_head(unit, slot, cutoff))
            .filter(|head| !is_redundant(context, head.item.id, requester));
        (head.map(|head| head.item.clone())).map_or(0, |item| queue_head_item(context, &item))
    };
    request.heads.iter().map(queue_newer).sum()
}
