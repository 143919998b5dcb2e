//! While forwarder sets disagree there are more forwarders than needed, and they fill the channel. A forwarder
//! then drops a queued bundle that others have already sent to all of its listeners.
//!
//! A rogue can aim its copy at the forwarder alone. The listeners then pull the bundle, as behind a censor.

use firemesh_replica::item::ItemId;

use crate::define_context;
use crate::tasks::local_scope::limit_scope;

define_context! {
    read: [Activity, Link, Peers, RepairClock, Replica, Selector],
    write: [Outbox, Store],
}

/// Call it when a copy of the item has arrived.
pub fn prune_item(context: &mut Context, id: ItemId) {
    limit_scope(&mut context.narrow(), id);
    if context.timing.is_sparse
        || context.repair_clock.get_rate() >= 1.0
        || !context.outbox.is_queued(id)
    {
        return;
    }
    let (topology, round) = (&context.selector.topology, context.get_round());
    let mut listeners = topology.find_neighbours(context.get_own_unit().to_index());
    let Some(item) = context.store.get(id).filter(|_| !listeners.is_clear()) else {
        return;
    };
    // A long-range unit hears many forwarders, so it needs this one only as a link between them.
    listeners.difference_with(&topology.drones);
    let forwarders = context.peers.iter().filter(|peer| peer.claims_duty(round));
    listeners.extend(forwarders.map(|peer| peer.unit.to_index()));
    listeners.remove(context.get_own_unit().to_index());
    for (sender, _) in item
        .copies
        .iter()
        .filter(|(sender, _)| !context.is_distrusted(*sender))
    {
        listeners.difference_with(&topology.find_neighbours(sender.to_index()));
    }
    if listeners.is_clear() {
        context.outbox.cancel_push(id);
    }
}

#[cfg(test)]
mod tests {
    use crate::view::NodeState;

    use firemesh_types::UnitId;

    use super::*;
    use crate::state::outbox::{GenerationId, Outgoing};
    use crate::testing::{ITEM_ID, SLOT, create_context};
    use crate::wire::broadcast::Broadcast;

    /// Returns a congested forwarder with a queued item. Its neighbours are 1 and 2 in the east, and 3 and 4 in the west.
    fn create_forwarder() -> NodeState {
        let (mut context, _) = create_context(SLOT);
        let topology = &mut context.selector.topology;
        topology.ranges_m = [1000.0; 3];
        for east in [0.0, 600.0, 900.0, -600.0, -900.0] {
            topology.add_unit([east, 0.0], false, true);
        }
        context.repair_clock.set_queue_delay(context.now_ms, 20, 10);
        let bytes = [0; 100].into();
        context.store.insert(context.now_ms, ITEM_ID, &bytes);
        context.outbox.push_item(Outgoing {
            id: ITEM_ID,
            bytes,
            generation: GenerationId {
                slot: SLOT,
                is_live: true,
            },
            rank: 1,
            expiry_ms: context.now_ms + 1000,
            sends: Default::default(),
        });
        context
    }

    /// Returns whether the item is dropped after a copy from each of `senders`.
    fn receive_copies(context: &mut NodeState, senders: &[u16]) -> bool {
        for sender in senders {
            context
                .store
                .count_copy(context.now_ms, ITEM_ID, UnitId(*sender));
            prune_item(&mut context.narrow(), ITEM_ID);
        }
        !context.outbox.is_queued(ITEM_ID)
    }

    #[test]
    fn an_item_is_dropped_once_copies_have_covered_every_listener() {
        let mut context = create_forwarder();
        assert!(!receive_copies(&mut context, &[1, 2]));
        assert!(receive_copies(&mut context, &[3]));
    }

    #[test]
    fn no_item_is_dropped_on_an_uncongested_channel_or_without_an_own_position() {
        let mut context = create_forwarder();
        context.repair_clock.set_queue_delay(context.now_ms, 0, 10);
        assert!(!receive_copies(&mut context, &[1, 3]));
        let mut context = create_forwarder();
        context.selector.topology.known.remove(0);
        assert!(!receive_copies(&mut context, &[1, 3]));
    }

    #[test]
    fn a_copy_from_a_distrusted_sender_covers_no_listener() {
        let mut context = create_forwarder();
        context.blame_sender(UnitId(3));
        assert!(!receive_copies(&mut context, &[1, 3]));
    }

    #[test]
    fn a_drone_counts_as_a_listener_only_if_it_claims_duty() {
        for claims_duty in [false, true] {
            let mut context = create_forwarder();
            context.selector.topology.drones.insert_range(3..5);
            let broadcast = Broadcast {
                duty_mask: u8::from(claims_duty) << 1,
                ..Broadcast::default()
            };
            let (now_ms, round) = (context.now_ms, context.get_round());
            context
                .peers
                .observe_broadcast(now_ms, UnitId(3), 0, &broadcast, round);
            assert_eq!(receive_copies(&mut context, &[1]), !claims_duty);
        }
    }
}
