//! While plans disagree there are more forwarders than needed, and they fill the channel. A forwarder
//! then drops a queued bundle that others have already sent to all of its listeners.
//!
//! A rogue can aim its copy at the forwarder alone. The listeners then pull the bundle, as behind a censor.

use firemesh_replica::item::ItemId;

use crate::context::Context;

/// Call it when a copy of the item has arrived.
pub fn prune_item(context: &mut Context, id: ItemId) {
    if context.repair_clock.get_rate() >= 1.0 || !context.outbox.is_queued(id) {
        return;
    }
    let (topology, round) = (&context.planner.topology, context.get_round());
    let mut listeners = topology.find_neighbours(context.get_own_unit().to_index());
    let Some(item) = context.store.get(id).filter(|_| !listeners.is_clear()) else {
        return;
    };
    // A long-range unit hears many forwarders, so it needs this one only as a link between them.
    listeners.difference_with(&topology.drones);
    let members = context.peers.iter().filter(|peer| peer.claims_duty(round));
    listeners.extend(members.map(|peer| peer.unit.to_index()));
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
