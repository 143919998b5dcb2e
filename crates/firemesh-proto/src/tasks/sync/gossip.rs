//! The second path of emergencies and key changes, for a congested channel.
//!
//! There the forwarder sets disagree, and a repair needs a digest, a request and an answer that each wait
//! behind positions. So about two of the holders in each neighbourhood repeat a new record in direct frames,
//! at growing intervals. That needs no forwarder set, no outbox and no round trip.

use std::collections::VecDeque;
use std::sync::Arc;

use firemesh_link::radio::Ticket;
use firemesh_sync::records::HeldRecord;
use firemesh_sync::{Collection, Orderings, SyncMessage};
use firemesh_types::{FrameType, UnitId, mix_pair};

use super::Context;
use super::sender::list_fragments;
use crate::parameters::*;
use crate::wire::sync_frame::encode_sync_frame;

/// The deadline of a key change, which is the longer one.
const LIFETIME_MS: Ms = 10_000;
const MAX_FRAGMENT_COUNT: usize = 64;
/// The copies that a neighbourhood sends in one interval. A node that has heard as many copies, or
/// summaries that agree with its own, sends none.
const COPY_COUNT: usize = 2;
const MIN_INTERVAL_MS: Ms = 100;
/// One copy of all fragments of a collection takes at most this share of an interval.
const INTERVAL_SHARE: f64 = 0.1;
/// A short-range unit beside long-range ones sends this many times less often, since one of their copies replaces many.
const SHORT_RANGE_DIVISOR: usize = 4;

#[derive(Default)]
pub struct Gossip {
    /// Oldest first.
    fragments: VecDeque<GossipFragment>,
}

struct GossipFragment {
    record_id: u64,
    collection: Collection,
    item: Arc<[u8]>,
    added_ms: Ms,
    /// `None` until the node has first drawn whether to send it.
    due_ms: Option<Ms>,
    /// The copies that the node has heard since its last draw.
    heard_count: usize,
    /// The summaries since then that agree with this node's, or `None` after one that does not.
    agreeing_count: Option<usize>,
}

impl Gossip {
    /// Takes a new record of any kind.
    pub fn add_record(&mut self, context: &Context, record: &HeldRecord) {
        let has_deadline =
            record.is_preemptive || record.is_urgent && record.collection == Collection::Keys;
        let is_own = (context.replica.spread.unconfirmed_ids).contains_key(&record.id);
        // What a node that has just started receives is new to no other node.
        if !has_deadline || !(is_own || context.may_relay && context.get_uptime_ms() >= CATCH_UP_MS)
        {
            return;
        }
        for item in list_fragments(context, record) {
            if self.fragments.len() == MAX_FRAGMENT_COUNT {
                self.fragments.pop_front();
            }
            self.fragments.push_back(GossipFragment {
                record_id: record.id,
                collection: record.collection,
                item,
                added_ms: context.now_ms,
                due_ms: None,
                heard_count: 0,
                agreeing_count: Some(0),
            });
        }
    }

    /// Takes a neighbour's fragment. That of a short-range unit reaches few of a long-range unit's listeners.
    pub fn observe_fragment(&mut self, context: &Context, sender: UnitId, item: &[u8]) {
        if let Some(fragment) = (self.fragments.iter_mut()).find(|held| *held.item == *item)
            && (!context.is_drone() || context.replica.directory.is_long_range(sender))
        {
            fragment.heard_count += 1;
        }
    }

    /// Takes how a neighbour's signed summary compares with this node's.
    pub fn observe_summary(&mut self, orderings: Orderings) {
        for fragment in &mut self.fragments {
            fragment.agreeing_count = (fragment.agreeing_count)
                .filter(|_| orderings[fragment.collection as usize].is_eq())
                .map(|count| count + 1);
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        self.fragments.retain(|fragment| {
            now_ms - fragment.added_ms < LIFETIME_MS
                && context.replica.records.get(fragment.record_id).is_some()
        });
        if self.fragments.is_empty()
            || context.load.get_peak_congestion() <= 1.0
            || !context.link.may_send_positions(context.replica)
        {
            return;
        }
        for index in 0..self.fragments.len() {
            let fragment = &self.fragments[index];
            if context.replica.is_record_withheld(fragment.record_id)
                || !context.is_due(fragment.due_ms.unwrap_or(now_ms))
            {
                continue;
            }
            // The node's generator would change every later draw of the live path, even if nothing is sent.
            let random = mix_pair(
                u64::from_le_bytes(context.id_salt) ^ fragment.record_id,
                now_ms as u64,
            );
            let is_source =
                (context.replica.spread.unconfirmed_ids).contains_key(&fragment.record_id);
            let evidence_count = fragment.heard_count + fragment.agreeing_count.unwrap_or(0);
            if (fragment.due_ms.is_none() || evidence_count < COPY_COUNT)
                && (is_source || (random >> 32) as usize % count_competitors(context) < COPY_COUNT)
                // Forwarders that keep positions fresh also keep a key's longer deadline, and keys come many at once.
                && !(fragment.collection == Collection::Keys && context.is_picture_fresh())
            {
                send_fragment(context, fragment);
            }
            let interval_ms = self.compute_interval_ms(context, fragment);
            let due_ms = now_ms + interval_ms / 2 + Ms::from(random as u32) % interval_ms;
            context.is_due(due_ms);
            let fragment = &mut self.fragments[index];
            (fragment.due_ms, fragment.heard_count) = (Some(due_ms), 0);
            fragment.agreeing_count = Some(0);
        }
    }

    /// It grows with the fragment's age, so the number of copies is logarithmic in the lifetime.
    fn compute_interval_ms(&self, context: &Context, fragment: &GossipFragment) -> Ms {
        let airtime_ms: f64 = (self.fragments.iter())
            .filter(|other| other.collection == fragment.collection)
            .map(|other| context.load.get_airtime_ms(other.item.len()))
            .sum();
        MIN_INTERVAL_MS.max((airtime_ms / INTERVAL_SHARE) as Ms)
            + (context.now_ms - fragment.added_ms) / 2
    }
}

/// Returns among how many nodes this one shares a neighbourhood's copies.
fn count_competitors(context: &Context) -> usize {
    let topology = &context.selector.topology;
    let neighbours = topology.find_neighbours(context.get_own_unit().to_index());
    let long_range_count = neighbours.intersection_count(&topology.drones);
    let neighbour_count =
        (neighbours.count_ones(..)).max(context.peers.count_heard(context.now_ms, SILENCE_MS));
    match (context.is_drone(), long_range_count) {
        (true, _) => long_range_count,
        (false, 0) => neighbour_count,
        (false, _) => neighbour_count * SHORT_RANGE_DIVISOR,
    }
    .max(1)
}

/// No estimate of the radio's queue drops the frame, since positions have filled that queue.
fn send_fragment(context: &mut Context, fragment: &GossipFragment) {
    // Revoked devices read the fallback key.
    let frame_type = match fragment.collection.is_public() {
        true => FrameType::Record,
        false if context.link.hop_schedule.is_on_fallback_key() => return,
        false => FrameType::Relay,
    };
    let message = SyncMessage::Fragment(&fragment.item);
    let frame = encode_sync_frame(context.get_own_unit(), &message, 0);
    context.transmit_at_once(frame, frame_type, Ticket::None);
}
