//! Forwards the items of a sparse mesh without a forwarder set.
//!
//! A node sends an item while a neighbour has had no copy. The holders take turns, and each drops the
//! item once later copies have covered its neighbours. So a dead or malicious node costs one turn.
//! Recent senders go first, so that all items take the same nodes and share their frames.

use firemesh_log::VerifiedBundle;
use firemesh_replica::item::ItemId;
use firemesh_types::UnitId;
use fixedbitset::FixedBitSet;

use crate::define_context;
use crate::forwarder_set::{Topology, compute_rendezvous_hash};
use crate::parameters::*;
use crate::records::URGENT_RANK;
use crate::state::sparse::is_global_run;
use crate::state::store::{LiveItem, Relay, list_units};
use crate::tasks::link_reporter::LinkReporter;
use crate::tasks::merger::merge_bundles;
use crate::view::parts::{Replica, Selector, Store};
use crate::view::{Reads, View, Writes};

define_context! {
    read: [Link, Load, Peers, Replica, Selector],
    write: [Outbox, Store, Timer],
}

/// A global bundle leaves its region when its slot has this age.
const MERGE_AGE_MS: Ms = 2400;
/// No local bundle is heard this many ranges from its origins.
const FAR_RANGE_FACTOR: f64 = 2.2;
/// A listener has been overheard this recently, and is within the first part of the range, or at most the second.
const LISTENER_TIMEOUT_MS: Ms = 2700;
const LISTENER_RANGE_FACTOR: f32 = 0.96;
const EDGE_RANGE_FACTOR: f32 = 1.1;
/// A unit that has sent a global bundle this recently is an incumbent. The units that it would reach count this many times.
const INCUMBENT_MS: Ms = 4000;
const INCUMBENT_WEIGHT: usize = 20;
/// A turn lasts this long and this many delays. The first is this many times as long, for its repeats.
const TURN_MS: Ms = 50;
const TURN_DELAY_COUNT: Ms = 2;
const FIRST_TURN_FACTOR: Ms = 6;
const MAX_TURN: usize = 40;
/// An empty frame waits this long for more bundles, or half as long in their region, and one of this length not at all.
const FILL_WAIT_MS: f64 = 300.0;
const FULL_FRAME_BYTES: f64 = 700.0;
/// An item that has had no copy for this long joins any frame, whatever the node's turn.
const STALL_MS: Ms = 300;
/// A digest lists a global bundle in this time after the node could first forward it.
const REPAIR_DELAYS_MS: std::ops::Range<Ms> = 1500..4000;

/// Call it after `bundle` has become live as the item `id`. Only its collector sends a local bundle.
pub fn set_bundle_scope(
    context: &mut View<impl Reads<Replica> + Reads<Selector> + Writes<Store>>,
    id: ItemId,
    bundle: &VerifiedBundle,
) {
    let (timing, slot) = (context.timing, bundle.slot());
    let fixes = || (bundle.runs().iter()).filter_map(|run| run.head().update().report.fix);
    let own_fix = context.replica.own_log.get_fix();
    let far_m = FAR_RANGE_FACTOR * f64::from(context.selector.topology.ranges_m[0]);
    // Nodes with another stride have then taken it as global.
    let is_far = own_fix.is_some_and(|own| fixes().all(|fix| own.compute_distance_m(&fix) > far_m));
    let is_global = is_far || fixes().any(|fix| is_global_run(timing, slot, &fix));
    let is_in_region = own_fix.is_some_and(|own| is_global_run(timing, slot, own));
    let start_ms = context.now_ms - context.get_slot_age_ms(slot);
    if is_global {
        let part_ids = context.store.list_parts(slot, &list_units(bundle));
        (part_ids.into_iter().filter(|other| *other != id))
            .for_each(|other| context.store.end_life(other));
    }
    let Some(item) = context.store.get_mut(id) else {
        return;
    };
    if let Some(live) = item.live.as_mut().filter(|_| !is_global) {
        live.expiry_ms = start_ms + LIVE_MS;
    }
    item.bundle = is_global.then(|| bundle.clone());
    item.relay = is_global.then(|| Relay {
        is_in_region,
        hold_ms: if is_in_region {
            NEVER
        } else {
            start_ms + MERGE_AGE_MS
        },
        ..Relay::default()
    });
}

/// Returns whether a digest lists a global bundle that arrived at `received_ms`. Its forwarding nearby should have ended.
pub fn is_repairable(
    context: &View<impl Reads<Replica>>,
    received_ms: Ms,
    live: &LiveItem,
) -> bool {
    let merge_ms = context.now_ms - context.get_slot_age_ms(live.slot) + MERGE_AGE_MS;
    REPAIR_DELAYS_MS.contains(&(context.now_ms - received_ms.max(merge_ms)))
}

pub fn forward_items(context: &mut Context, link_reporter: &LinkReporter) {
    let waiting = update_turns(context, link_reporter);
    let ready = Vec::from_iter((waiting.iter()).filter(|(_, relay)| context.is_due(relay.due_ms)));
    let lengths = (ready.iter()).filter_map(|(id, _)| Some(context.store.get(*id)?.bytes.len()));
    let wait_ms =
        (FILL_WAIT_MS * (1.0 - lengths.sum::<usize>() as f64 / FULL_FRAME_BYTES)).max(0.0) as Ms;
    let get_send_ms = |(_, relay): &&(ItemId, Relay)| match relay.record_rank {
        Some(_) => relay.due_ms,
        None => relay.due_ms + (wait_ms >> u8::from(relay.is_in_region)),
    };
    if !(ready.iter().map(get_send_ms).min()).is_some_and(|send_ms| context.is_due(send_ms)) {
        return;
    }
    let now_ms = context.now_ms;
    let taken = (waiting.iter())
        .filter(|(_, relay)| now_ms >= relay.due_ms.min(relay.copied_ms + STALL_MS));
    for id in merge_bundles(&mut context.narrow(), taken.map(|(id, _)| *id).collect()) {
        let Some(item) = context.store.get_mut(id) else {
            continue;
        };
        let (bytes, is_pushed) = (
            item.bytes.clone(),
            item.live.as_ref().is_some_and(|live| live.is_pushed),
        );
        let Some(relay) = &mut item.relay else {
            continue;
        };
        relay.is_queued = true;
        if let Some(rank) = relay.record_rank {
            context.queue_record_item(bytes, rank, rank <= URGENT_RANK);
        } else if !is_pushed {
            context.push_item(id, false);
        }
    }
}

/// Takes the copies that have arrived. Returns the items that a neighbour still lacks, and that are not queued.
fn update_turns(context: &mut Context, link_reporter: &LinkReporter) -> Vec<(ItemId, Relay)> {
    let mut waiting = Vec::new();
    for (id, mut relay) in context.store.list_relays() {
        let Some(item) = context.store.get(id) else {
            continue;
        };
        if relay.copy_count != Some(item.copies.len()) {
            relay.copy_count = Some(item.copies.len());
            let senders = (item.copies.iter()).map(|(sender, _)| *sender);
            let trusted = senders.filter(|sender| !context.is_distrusted(*sender));
            let Some(turn) = find_turn(context, link_reporter, trusted) else {
                context.outbox.cancel_push(id);
                context.store.set_relay(id, None);
                continue;
            };
            let delay_ms = (context.peers.delay_ms).max(context.load.sparse.data_delay_ms);
            let turn_count =
                turn.min(MAX_TURN) as Ms + Ms::from(turn > 0) * (FIRST_TURN_FACTOR - 1);
            relay.copied_ms = context.now_ms.max(relay.hold_ms);
            relay.due_ms = relay.copied_ms + turn_count * (TURN_MS + TURN_DELAY_COUNT * delay_ms);
            context.store.set_relay(id, Some(relay));
        }
        waiting.extend((!relay.is_queued).then_some((id, relay)));
    }
    waiting
}

/// Returns `None` if `senders` have reached all of the node's listeners.
fn find_turn(
    context: &Context,
    link_reporter: &LinkReporter,
    senders: impl Iterator<Item = UnitId>,
) -> Option<usize> {
    let (topology, own_index) = (
        &context.selector.topology,
        context.get_own_unit().to_index(),
    );
    let mut covered = FixedBitSet::with_capacity(topology.known.len());
    senders.for_each(|sender| covered.union_with(&topology.find_neighbours(sender.to_index())));
    let is_overheard = |unit: &usize| {
        context.now_ms - link_reporter.get_current_frame_ms(UnitId(*unit as u16))
            < LISTENER_TIMEOUT_MS
    };
    let is_near = |first, second| topology.is_in_range(first, second, LISTENER_RANGE_FACTOR);
    // A link at the edge of the range counts only if no holder has a better one.
    let is_listener = |unit: &usize| {
        is_near(own_index, *unit)
            || topology.is_in_range(own_index, *unit, EDGE_RANGE_FACTOR)
                && !covered.ones().any(|holder| is_near(holder, *unit))
    };
    let uncovered = (topology.known.difference(&covered)).filter(is_overheard);
    let uncovered = FixedBitSet::from_iter(uncovered.filter(is_listener));
    (!uncovered.is_clear()).then(|| {
        count_earlier_turns(
            topology,
            own_index,
            &covered,
            &uncovered,
            &find_incumbents(context),
        )
    })
}

fn find_incumbents(context: &Context) -> FixedBitSet {
    let (since_ms, own_index) = (
        context.now_ms - INCUMBENT_MS,
        context.get_own_unit().to_index(),
    );
    let mut incumbents = FixedBitSet::new();
    for (item, live) in (context.store.iter_live()).filter(|(item, _)| item.bundle.is_some()) {
        let copies = (item.copies.iter()).filter(|(_, heard_ms)| *heard_ms > since_ms);
        incumbents.extend(copies.map(|(sender, _)| sender.to_index()));
        incumbents.extend(
            (live.is_pushed && item.received_ms > since_ms - STALL_MS).then_some(own_index),
        );
    }
    incumbents
}

/// Counts the holders in range that reach one of `uncovered`, and more further units than this node.
/// The first turn is the incumbents' alone.
fn count_earlier_turns(
    topology: &Topology,
    own_index: usize,
    covered: &FixedBitSet,
    uncovered: &FixedBitSet,
    incumbents: &FixedBitSet,
) -> usize {
    let score_unit = |unit: usize, reached: &FixedBitSet| {
        let weight = if incumbents.contains(unit) {
            INCUMBENT_WEIGHT
        } else {
            1
        };
        (
            weight * reached.difference_count(covered),
            compute_rendezvous_hash(0, unit),
        )
    };
    let neighbours = topology.find_neighbours(own_index);
    let own_score = score_unit(own_index, &neighbours);
    let is_earlier = |unit: &usize| {
        let reached = topology.find_neighbours(*unit);
        topology.candidates.contains(*unit)
            && !reached.is_disjoint(uncovered)
            && score_unit(*unit, &reached) > own_score
    };
    let earlier_count = neighbours.intersection(covered).filter(is_earlier).count();
    earlier_count.max(usize::from(!incumbents.contains(own_index)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{ITEM_ID, SLOT, create_context, set_slot_age};

    /// The units of a line with a range of 1,000 m. Unit 0 and the units 2 and 3 hear unit 1, and only unit 2 reaches unit 5.
    const EAST_M: [f32; 6] = [700.0, 0.0, 900.0, 500.0, 1400.0, 1850.0];

    fn create_line() -> Topology {
        let mut topology = Topology {
            ranges_m: [1000.0; 3],
            ..Topology::default()
        };
        for east in EAST_M {
            topology.add_unit([east, 0.0], false, true);
        }
        topology
    }

    #[test]
    fn incumbents_go_first_and_then_the_holders_that_reach_the_most() {
        let topology = create_line();
        let (covered, uncovered) = (topology.find_neighbours(1), FixedBitSet::from_iter([4]));
        let count_turns = |unit, incumbents: &[usize]| {
            let incumbents = incumbents.iter().copied().collect();
            count_earlier_turns(&topology, unit, &covered, &uncovered, &incumbents)
        };
        assert_eq!([2, 3].map(|unit| count_turns(unit, &[2, 3])), [0, 1]);
        assert_eq!([2, 3].map(|unit| count_turns(unit, &[3])), [1, 0]);
        assert_eq!(count_turns(2, &[]), 1);
    }

    /// Returns the age of the slot at which unit 0 queues a bundle that `senders` have sent at its start.
    fn find_send_age_ms(senders: &[u16], hold_age_ms: Ms) -> Option<Ms> {
        let ((mut context, _), mut link_reporter) = (create_context(SLOT), LinkReporter::default());
        context.selector.topology = create_line();
        link_reporter.observe_sender(&mut context.narrow(), UnitId(4), true);
        let now_ms = context.now_ms;
        context.store.insert(now_ms, ITEM_ID, &[0; 700].into());
        let item = context.store.get_mut(ITEM_ID).unwrap();
        item.live = Some(LiveItem::default());
        item.relay = Some(Relay {
            hold_ms: now_ms + hold_age_ms,
            ..Relay::default()
        });
        item.copies = Vec::from_iter(senders.iter().map(|unit| (UnitId(*unit), now_ms)));
        (0..3000).step_by(50).find(|age_ms| {
            set_slot_age(&mut context, *age_ms);
            forward_items(&mut context.narrow(), &link_reporter);
            context.outbox.is_queued(ITEM_ID)
        })
    }

    #[test]
    fn a_holder_sends_in_its_turn_unless_a_copy_has_covered_its_listeners() {
        let age_ms = find_send_age_ms(&[1], 0).unwrap();
        assert!(age_ms >= FIRST_TURN_FACTOR * TURN_MS, "age_ms = {age_ms}");
        assert_eq!(find_send_age_ms(&[1], 1000), Some(age_ms + 1000));
        assert_eq!(find_send_age_ms(&[1, 2], 0), None);
    }
}
