//! Pushes each new record and silent head through the plan once. Reconciliation repairs the rest.
//!
//! Many certificates can arrive at once, each near its own unit. The members start their pushes
//! at a rate that every member can forward, so that none is dropped and pulled from many holders.

use std::collections::BTreeSet;

use firemesh_dissemination::context::Context;
use firemesh_log::Record;
use firemesh_sync::records::{RecordKind, compute_record_id};
use firemesh_types::UnitId;

use crate::parameters::*;
use crate::tasks::records::{
    URGENT_RANK, advance_perimeter, get_rank, push_record, queue_head, queue_perimeter,
};

/// The rounds in which a node that hears no neighbour repeats a hop key, and the first of them that
/// also has the withheld records.
const UNCONFIRMED_PUSH_COUNT: u32 = 8;
const FIRST_RELEASE_INDEX: u32 = 2;

#[derive(Default)]
pub struct RecordPush {
    /// The records that are not urgent, and that no broadcast has carried past this node yet.
    waiting_ids: BTreeSet<u64>,
    /// The new records that wait until a neighbour has their hop key.
    withheld_ids: BTreeSet<u64>,
    /// The pushes without a confirmation since a record was last withheld, and when the next is due.
    unconfirmed_push_count: u32,
    unconfirmed_push_ms: Ms,
    /// When a record was last new.
    record_ms: Ms,
    next_start_ms: Ms,
    /// True if an operator has handed this node a record since the last poll.
    pub has_own_record: bool,
    /// True until an operator's records have all been pushed. No member has them before.
    has_own_backlog: bool,
}

impl RecordPush {
    /// Returns whether the record waits in a backlog that is moving, so that an answer would only
    /// jump the queue.
    pub fn is_backlogged(&self, now_ms: Ms, id: u64) -> bool {
        self.waiting_ids.len() > MIN_BACKLOG_COUNT
            && now_ms - self.record_ms < ROUND_MS
            && self.waiting_ids.contains(&id)
    }

    pub fn push_head(context: &mut Context, unit: UnitId) {
        if is_pushing(context) {
            queue_head(context, unit);
        }
    }

    /// `heard_ids` are the records that broadcasts have carried. Returns whether any record was new.
    pub fn poll(&mut self, context: &mut Context, heard_ids: Vec<u64>) -> bool {
        let records = std::mem::take(&mut context.replica.spread.new_records);
        let is_source = std::mem::take(&mut self.has_own_record);
        for record in &records {
            let record = &context.replica.to_outgoing_record(record);
            self.record_ms = context.now_ms;
            // Most nodes that are near make the same proof, so a large one is sent on request.
            let is_redundant = record.bytes.len() > MAX_PUSHED_PROOF_BYTES
                && context
                    .replica
                    .spread
                    .unshared_proof_ids
                    .contains(&record.id);
            if context.replica.is_record_withheld(record.id) {
                self.withheld_ids.insert(record.id);
                (self.unconfirmed_push_count, self.unconfirmed_push_ms) =
                    (0, context.now_ms + ROUND_MS);
            } else if record.kind == RecordKind::Perimeter {
                if is_source || is_pushing(context) {
                    // It is too long to go before bundles.
                    queue_perimeter(context, record, &[]);
                }
            } else if get_rank(record) > URGENT_RANK {
                self.waiting_ids.insert(record.id);
            } else if (is_source || is_pushing(context)) && !is_redundant {
                push_record(context, record);
            }
        }
        let released =
            (self.withheld_ids).extract_if(.., |id| !context.replica.is_record_withheld(*id));
        for id in Vec::from_iter(released) {
            push_waiting(context, id);
        }
        self.push_unconfirmed(context);
        for id in heard_ids {
            if self.waiting_ids.remove(&id) && is_pushing(context) {
                push_waiting(context, id);
            }
        }
        self.has_own_backlog = (self.has_own_backlog || is_source) && !self.waiting_ids.is_empty();
        if context.now_ms - self.record_ms > RECORD_BACKLOG_TIMEOUT_MS && !self.has_own_backlog {
            self.waiting_ids.clear();
        }
        if !self.waiting_ids.is_empty()
            && (self.has_own_backlog
                || context.planner.is_on_duty(context.time.slot) && is_pushing(context))
            && context.is_due(self.next_start_ms)
            && let Some(id) = self.waiting_ids.pop_first()
        {
            // Every member starts pushes, and every member forwards each.
            let rate = context.load.get_member_rate(BACKLOG_SHARE)
                / context.load.plan_size
                / (1.0 + context.load.get_pressure());
            self.next_start_ms =
                context.now_ms + (1000.0 * push_waiting(context, id) as f64 / rate) as Ms;
            context.is_due(self.next_start_ms);
        }
        advance_perimeter(context);
        !records.is_empty()
    }

    /// A node that is heard and hears nothing gets no confirmation. The gate stays closed, because
    /// the node may as well be alone.
    fn push_unconfirmed(&mut self, context: &mut Context) {
        if self.withheld_ids.is_empty()
            || self.unconfirmed_push_count >= UNCONFIRMED_PUSH_COUNT
            || context.now_ms - context.peers.heard_ms < ROUND_MS
            || !context.is_due(self.unconfirmed_push_ms)
        {
            return;
        }
        let replica = &context.replica;
        let newest_epoch = replica.records.get_digest().hop_key_epoch;
        let chunks =
            (replica.records.iter_hop_chunks()).filter(|chunk| chunk.epoch == newest_epoch);
        let mut ids = Vec::from_iter(
            chunks.map(|chunk| compute_record_id(&Record::HopKey(chunk.clone()).encode())),
        );
        if self.unconfirmed_push_count >= FIRST_RELEASE_INDEX {
            ids.extend(&self.withheld_ids);
        }
        let records = ids.iter().filter_map(|id| replica.records.get(*id));
        for record in Vec::from_iter(records.map(|record| replica.to_outgoing_record(record))) {
            push_record(context, &record);
        }
        self.unconfirmed_push_count += 1;
        self.unconfirmed_push_ms = context.now_ms + ROUND_MS;
    }
}

/// Returns the bytes that it queued.
fn push_waiting(context: &mut Context, id: u64) -> usize {
    let record = context.replica.records.get(id).cloned();
    record.map_or(0, |record| push_record(context, &record))
}

/// What a node that has just started receives is new to no other node.
fn is_pushing(context: &Context) -> bool {
    context.is_member() && context.may_relay && context.get_uptime_ms() >= CATCH_UP_MS
}
