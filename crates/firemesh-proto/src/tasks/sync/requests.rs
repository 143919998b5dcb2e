//! Asks a neighbour for what its summary shows, and volunteers digests for one that is behind.

use std::cmp::Ordering;

use firemesh_link::budget::Budget;
use firemesh_link::radio::Ticket;
use firemesh_sync::{
    Assembler, Collection, Contention, Exchange, Listing, Orderings, RecordFilter, Request,
    SyncMessage,
};
use firemesh_types::{FrameType, Slot, UnitId};
use rand::Rng;

use super::Context;
use crate::parameters::*;
use crate::tasks::live_volunteer::is_channel_idle;
use crate::wire::sync_frame::{compute_request_tag, encode_sync_frame};

/// The same budget at a higher rate, while a holder of urgent records has not failed this often.
const URGENT_SHARE: Share = define_share(0.05, 10.0, 60, 30.0);
const URGENT_FAILURE_COUNT: f32 = 5.0;
/// For direct requests, which a forged status in any name can cause.
const DIRECT_SHARE: Share = define_share(0.01, 5.0, 60, 1.0);
/// After this many unanswered requests the holder may be unable to verify this node.
const STALL_FAILURE_COUNT: f32 = 4.0;
/// More ranges of missing certificates than one answer can fill.
const MAX_RANGE_COUNT: usize = 64;
/// After a mass enrolment few nodes lack the same certificates, so this many times as many ask at first.
const ENROLMENT_CONTENTION_DIVISOR: usize = 8;
const MAX_FILTERED_UNIT_COUNT: usize = 48;
/// After this many unanswered requests for heads, the next lists the thinned units too.
const THINNED_FAILURE_COUNT: f32 = 2.0;
/// The time in which gateways bring a run of every live unit.
const NEWCOMER_MS: Ms = 15_000;
/// Late units look silent, so heads are reconciled only below this congestion: by any node, and by a forwarder.
const MAX_HEAD_CONGESTION: [f64; 2] = [1.2, 2.5];

#[derive(Default)]
pub struct Requests {
    pub exchange: Exchange,
    budget: Budget,
    /// Where the next request's silent heads start, if not all of them fit.
    next_head_unit: UnitId,
    volunteer_contention: Contention,
    volunteer_budget: Budget,
}

/// While silent units return, other heads that look silent are about to be superseded.
pub fn may_reconcile_heads(context: &Context) -> bool {
    !context.convergence.are_heads_paused(context.now_ms)
        && (context.load.congestion < MAX_HEAD_CONGESTION[usize::from(context.is_forwarder())]
            || is_channel_idle(context)
            // A large fleet is always that congested, and its fresh picture shows that no unit is late.
|| context.is_saturated()
                && context.now_ms - context.joined_ms < NEWCOMER_MS
                && context.is_picture_fresh())
}

impl Requests {
    /// `slot` is a digest's, and `None` for a status. Returns whether the holder leaves requests unanswered.
    pub fn observe_summary(
        &mut self,
        context: &mut Context,
        assembler: &Assembler,
        holder: UnitId,
        orderings: Orderings,
        slot: Option<Slot>,
    ) -> bool {
        let (now_ms, mut is_stalled) = (context.now_ms, false);
        let role = (context.is_forwarder(), context.selector.neighbour_count);
        self.exchange.observe_summary(now_ms, holder, orderings);
        for collection in Collection::ALL {
            let role = match collection == Collection::Certificates && context.load.is_enrolling {
                true => (role.0, role.1 / ENROLMENT_CONTENTION_DIVISOR),
                false => role,
            };
            if orderings[collection as usize].is_eq()
                || slot.is_none()
                    && !collection.is_urgent()
                    && context.is_congested()
                    && !is_channel_idle(context)
                || !(self.exchange).select_request(
                    now_ms,
                    holder,
                    collection,
                    role,
                    &mut context.rng,
                )
            {
                continue;
            }
            let failure_count = self.exchange.get_failure_count(holder, collection);
            is_stalled |= failure_count >= STALL_FAILURE_COUNT && collection != Collection::Heads;
            let listing = self.list_held(context, holder, collection, slot);
            let part_count = listing.get_part_count();
            let message = SyncMessage::Request(Request {
                holder,
                time: slot.map(|_| context.time.unix_ms as u16),
                hop_key_epoch: context.replica.records.get_hop_key_epoch(),
                collection,
                listing,
                partial_record: assembler.find_partial_record(now_ms, holder),
            });
            let (tag, frame_type) = match slot.and_then(|_| context.get_send_key(holder)) {
                Some(key) => (
                    compute_request_tag(&key, context.time.unix_ms, &message),
                    FrameType::Pull,
                ),
                None => (0, FrameType::Record),
            };
            let frame = encode_sync_frame(context.get_own_unit(), &message, tag);
            let is_urgent = collection.is_urgent() && failure_count < URGENT_FAILURE_COUNT;
            let share = match slot {
                None => DIRECT_SHARE,
                _ if is_urgent
                    || collection == Collection::Certificates && context.load.is_enrolling
                    || context.is_congested() && is_channel_idle(context) =>
                {
                    URGENT_SHARE
                }
                _ => SYNC_SHARE,
            };
            // Contention keeps long requests few, and a node that alone is behind must afford several.
            if context.try_spend_share(&mut self.budget, share, frame.len().min(share.frame_bytes))
            {
                tracing::debug!(%holder, ?collection, length = frame.len(), "difference requested");
                (self.exchange).count_request(now_ms, holder, collection, part_count);
                if let Some(peer) =
                    (context.peers.get_mut(holder)).filter(|_| collection == Collection::Heads)
                {
                    peer.unanswered_sync_count = peer.unanswered_sync_count.max(2);
                }
                context.transmit(frame, frame_type, Ticket::None);
            }
        }
        is_stalled
    }

    /// Only a node that sends digests can be asked. No agreement with a third node prevents that.
    pub fn volunteer_digests(&mut self, context: &mut Context, orderings: Orderings) {
        let (now_ms, exchange) = (context.now_ms, &self.exchange);
        let is_behind = |collection: &Collection| {
            orderings[*collection as usize].is_lt() && !exchange.is_progressing(now_ms, *collection)
        };
        let mut behind = Collection::ALL.into_iter().filter(is_behind);
        if context.is_advertising() || behind.clone().next().is_none() {
            return;
        }
        // Most nodes that are near make the same proof.
        let is_only_holder = (context.replica.spread.unconfirmed_ids.values())
            .any(|own| *own != Collection::Proofs && is_behind(own));
        // A few liars that claim to be behind then cost little.
        if !behind.any(|collection| exchange.is_common(now_ms, collection, Ordering::Less)) {
            self.volunteer_contention.reset();
        }
        let node_count = context.selector.neighbour_count;
        if is_only_holder
            || (self.volunteer_contention).draw(now_ms, 1, node_count, &mut context.rng)
                && context.try_spend_share(
                    &mut self.volunteer_budget,
                    VOLUNTEER_SHARE,
                    VOLUNTEER_SHARE.frame_bytes,
                )
        {
            context.advertise_for(VOLUNTEER_MS);
        }
    }

    fn list_held(
        &mut self,
        context: &mut Context,
        holder: UnitId,
        collection: Collection,
        slot: Option<Slot>,
    ) -> Listing {
        let max_bytes = context.load.get_max_payload();
        // If the holder has no further unit, it has another certificate for one. A small filter finds both,
        // and few nodes send a large one.
        let is_awaited = (context.peers.get(holder)).is_some_and(|peer| peer.unknown_key.is_some());
        let seeks_conflict = self.exchange.get_failure_count(holder, collection) % 2.0 >= 1.0
            && (context.is_forwarder() || context.draw_contention(3))
            || context.replica.directory.get_unit_count() <= MAX_FILTERED_UNIT_COUNT && !is_awaited;
        match collection {
            Collection::Heads => {
                let cutoff = context.timing.get_silence_cutoff(slot.unwrap_or(0));
                let mut heads = context.replica.list_silent_heads(cutoff);
                // They would fill the frame, and the holder has only live heads of them, which no answer brings.
                // But to a node that has just joined all units return, also if some have long been silent.
                let is_newcomer = context.now_ms - context.joined_ms < NEWCOMER_MS
                    && (self.exchange).is_common(context.now_ms, collection, Ordering::Greater);
                // After an outage a gateway's digest precedes its first import.
                let is_new_difference = self.exchange.get_failure_count(holder, collection)
                    < THINNED_FAILURE_COUNT
                    && !self.exchange.is_progressing(context.now_ms, collection);
                if (context.convergence.are_imports_returning(context.time.now)
                    || is_new_difference)
                    && !is_newcomer
                {
                    heads.retain(|(unit, _)| !context.replica.directory.is_thinned(*unit));
                }
                Listing::from_heads(heads, &mut self.next_head_unit, max_bytes)
            }
            Collection::Certificates if !seeks_conflict => {
                Listing::MissingUnits(list_missing_units(context, holder))
            }
            _ => {
                let ids = context.replica.list_record_ids(collection);
                Listing::Filter(RecordFilter::new(&ids, context.rng.random(), max_bytes))
            }
        }
    }
}

/// The ranges start at a unit for which an item of `holder` waits, or else at random if some do not fit.
fn list_missing_units(context: &mut Context, holder: UnitId) -> Vec<UnitId> {
    let directory = &context.replica.directory;
    let awaited_key = (context.peers.get_mut(holder))
        .and_then(|peer| peer.unknown_key.take_if(|key| key.epoch == 0))
        .filter(|key| directory.get_certificate(*key).is_none());
    let mut bounds =
        (context.replica).list_missing_units(awaited_key.map_or(UnitId(0), |key| key.unit));
    if awaited_key.is_none() && bounds.len() > 2 * MAX_RANGE_COUNT {
        let range_index = context.rng.random_range(0..bounds.len().div_ceil(2));
        bounds.drain(..2 * range_index);
    }
    bounds.truncate(2 * MAX_RANGE_COUNT);
    bounds
}
