//! Replaces a forwarder of a large fleet that has failed in its round.
//!
//! A forwarder sends several frames for each bundle, and a repeater in each slot. So its silence shows a failure long
//! before its runs are missed, and sooner than its listeners can pull.

use firemesh_types::UnitId;

use crate::define_context;
use crate::parameters::*;
use crate::rounds::RoundTiming;
use crate::state::peers::Peer;
use crate::view::parts::{Activity, Load, Peers, Selector};
use crate::view::{Reads, View};

define_context! {
    read: [Activity, Load, Peers, Replica],
    write: [Outbox, Selector, Store],
}

const CHECK_INTERVAL_MS: Ms = 40;
/// A forwarder sends about six copies and probes within this time and this many delays.
const RESPONSE_TIMEOUT_MS: Ms = 300;
const RESPONSE_DELAY_COUNT: Ms = 3;

#[derive(Default)]
pub struct Failover {
    /// The round, and the forwarders that its forwarder sets have been completed without.
    replaced: (u64, Vec<UnitId>),
    /// When the node next looks for unresponsive forwarders.
    check_ms: Ms,
}

impl Failover {
    pub fn poll(&mut self, context: &mut Context) {
        let failed = context
            .peers
            .iter()
            .filter(|peer| has_forwarder_failed(context, peer));
        let mut failed = Vec::from_iter(failed.map(|peer| (peer.unit, peer.heard_ms)));
        if failed.is_empty() && context.now_ms >= self.check_ms {
            self.check_ms = context.now_ms + CHECK_INTERVAL_MS;
            failed = list_unresponsive(context);
        }
        let Some(failure_ms) = failed.iter().map(|(_, heard_ms)| *heard_ms).min() else {
            return;
        };
        let round = context.get_round();
        let replaced = (
            round,
            Vec::from_iter(failed.into_iter().map(|(unit, _)| unit)),
        );
        if replaced == self.replaced {
            return;
        }
        tracing::debug!(units = ?replaced.1, silence_ms = context.now_ms - failure_ms, "forwarders failed");
        for round in round.saturating_sub(1)..=round + 1 {
            if (replaced.1.iter()).any(|unit| context.selector.is_forwarder(*unit, round)) {
                (context.selector).replace_forwarders(round, &replaced.1, std::iter::empty());
            }
        }
        self.replaced = replaced;
        // The replacements have had no time to answer the same bundles.
        self.check_ms = context.now_ms + get_response_timeout_ms(context);
        let missed = context.store.iter_live().filter(|(item, live)| {
            !live.is_pushed
                && !live.units.is_empty()
                && item.received_ms > failure_ms - UNSENT_BUNDLE_MS
                && context.selector.is_on_duty(live.slot)
        });
        for id in Vec::from_iter(missed.map(|(item, _)| item.id)) {
            context.push_item(id, false);
        }
    }
}

fn get_response_timeout_ms(context: &Context) -> Ms {
    RESPONSE_TIMEOUT_MS + RESPONSE_DELAY_COUNT * context.peers.delay_ms
}

/// Returns the forwarders in range that have sent no frame since a bundle of their round reached them,
/// each with the time at which this node got that. A jammer takes a frame at all listeners or at none.
fn list_unresponsive(context: &Context) -> Vec<(UnitId, Ms)> {
    if !context.is_drone() || !context.has_headroom() {
        return Vec::new();
    }
    let (selector, activity) = (&context.selector, &context.activity);
    let is_linked = |first: UnitId, second: UnitId| {
        first != second
            && selector
                .topology
                .is_linked(first.to_index(), second.to_index())
    };
    let last_ms = activity.overheard_ms - get_response_timeout_ms(context);
    let bundles = context.store.iter_live().filter(|(item, live)| {
        !live.units.is_empty()
            && context.timing.is_global_slot(live.slot)
            && item.received_ms.max(activity.silence_end_ms) <= last_ms
    });
    let mut units = Vec::new();
    for (item, live) in bundles {
        for unit in selector.iter_forwarders(context.timing.to_round(live.slot)) {
            let heard_ms = context.peers.get(unit).map_or(NEVER, |peer| peer.heard_ms);
            let is_unanswered = |&(sender, sent_ms): &(UnitId, Ms)| {
                heard_ms < sent_ms && sent_ms <= last_ms && is_linked(sender, unit)
            };
            if item.copies.iter().all(|(sender, _)| *sender != unit)
                && item.copies.iter().any(is_unanswered)
                && is_linked(context.get_own_unit(), unit)
            {
                units.push((unit, item.received_ms));
            }
        }
    }
    units.sort_unstable();
    units.dedup_by_key(|(unit, _)| *unit);
    units
}

/// Returns whether `peer` is a long-range forwarder of consecutive rounds, and silent while other units are heard.
pub fn has_forwarder_failed(
    context: &View<impl Reads<Activity> + Reads<Load> + Reads<Peers> + Reads<Selector>>,
    peer: &Peer,
) -> bool {
    // Every poll asks for every peer, and few pass this test.
    if !peer.was_on_duty() {
        return false;
    }
    let (selector, round) = (&context.selector, context.get_round());
    let silence_ms =
        context.activity.overheard_ms - peer.heard_ms.max(context.activity.silence_end_ms);
    let congested_ms = CONGESTED_SILENCE_MS * (context.load.get_peak_congestion() - 1.0);
    let timeout_ms = FORWARDER_SILENCE_MS
        + FORWARDER_SILENCE_DELAY_COUNT * context.get_queue_delay_ms()
        + congested_ms.clamp(0.0, MAX_CONGESTED_SILENCE_MS) as Ms;
    silence_ms > timeout_ms
        && peer.has_working_link()
        && selector.topology.drones.contains(peer.unit.to_index())
        && selector.is_forwarder(peer.unit, round)
        && context.peers.frame_loss <= Some(MAX_REPLACEMENT_LOSS)
        && selector.topology.prefers_repeaters()
}

#[cfg(test)]
mod tests {
    use firemesh_types::UnitKind;

    use super::*;
    use crate::state::store::LiveItem;
    use crate::testing::{ITEM_ID, SLOT, create_context_of_kind, set_slot_age};
    use crate::view::NodeState;
    use crate::wire::broadcast::Broadcast;

    const FORWARDER: UnitId = UnitId(1);

    /// Returns a repeater that alone can replace `FORWARDER`, which was last heard at the start of `SLOT`. It holds a bundle.
    fn create_standby() -> NodeState {
        let (mut context, _) = create_context_of_kind(SLOT, UnitKind::Repeater);
        let (now_ms, round) = (context.now_ms, context.get_round());
        (context.selector).advance(SLOT, &context.replica.directory, [0; 2], false);
        let topology = &mut context.selector.topology;
        *topology = Default::default();
        topology.ranges_m = [1500.0, 6000.0, 15_000.0];
        for east in [1000.0, 0.0, 9000.0, 10_000.0] {
            topology.add_unit([east, 0.0], true, true);
        }
        (0..500).for_each(|_| topology.add_unit([0.0, 100.0], false, true));
        context
            .selector
            .replace_forwarders(round, &[], [FORWARDER].into_iter());
        let broadcast = Broadcast {
            duty_mask: 0b11,
            ..Broadcast::default()
        };
        for sequence in 0..4 {
            (context.peers).observe_broadcast(now_ms, FORWARDER, sequence, &broadcast, round);
        }
        context.store.insert(now_ms, ITEM_ID, &[0; 100].into());
        context.store.get_mut(ITEM_ID).unwrap().live = Some(LiveItem {
            slot: SLOT,
            expiry_ms: Ms::MAX,
            units: vec![UnitId(5)],
            distance_m: 0.0,
            is_pushed: false,
        });
        context
    }

    #[test]
    fn a_standby_sends_the_missed_bundles_once_the_forwarder_alone_is_silent() {
        // The silence, and when a blackout within it ended.
        for (silence_ms, blackout_end_ms, expected) in
            [(500, 0, false), (700, 0, true), (700, 500, false)]
        {
            let mut context = create_standby();
            context.activity.silence_end_ms = context.now_ms + blackout_end_ms;
            set_slot_age(&mut context, silence_ms);
            context.activity.overheard_ms = context.now_ms;
            Failover::default().poll(&mut context.narrow());
            assert_eq!(
                context.outbox.is_queued(ITEM_ID),
                expected,
                "silence_ms = {silence_ms}"
            );
        }
    }

    #[test]
    fn a_replacement_has_a_timeout_of_its_own() {
        let (mut context, mut failover) = (create_standby(), Failover::default());
        let (now_ms, round) = (context.now_ms, context.get_round());
        context.store.count_copy(now_ms + 10, ITEM_ID, UnitId(2));
        context.selector.topology.candidates.remove(0);
        for _ in 0..2 {
            (context.selector.topology).add_unit([500.0, 0.0], true, true);
        }
        let mut count_forwarders = |age_ms| {
            set_slot_age(&mut context, age_ms);
            context.activity.overheard_ms = context.now_ms;
            failover.poll(&mut context.narrow());
            context.selector.iter_forwarders(round).count()
        };
        let [first_count, early_count] = [350, 450].map(&mut count_forwarders);
        assert_eq!(early_count, first_count);
    }

    #[test]
    fn a_forwarder_that_sends_no_frame_after_a_bundle_is_replaced_sooner() {
        // The silence, when a neighbour of the forwarder sent the bundle, and the wait for the air.
        for (silence_ms, sent_ms, delay_ms, expected) in [
            (350, 10, 0.0, true),
            (250, 10, 0.0, false),
            (350, -10, 0.0, false),
            (350, 10, 200.0, false),
        ] {
            let mut context = create_standby();
            let now_ms = context.now_ms;
            context
                .store
                .count_copy(now_ms + sent_ms, ITEM_ID, UnitId(2));
            for slot in SLOT - 4..SLOT {
                (context.load).update_signing_interval(slot, now_ms, delay_ms, Vec::new(), false);
            }
            set_slot_age(&mut context, silence_ms);
            context.activity.overheard_ms = context.now_ms;
            Failover::default().poll(&mut context.narrow());
            assert_eq!(
                context.outbox.is_queued(ITEM_ID),
                expected,
                "silence_ms = {silence_ms}, sent_ms = {sent_ms}, delay_ms = {delay_ms}"
            );
        }
    }
}
