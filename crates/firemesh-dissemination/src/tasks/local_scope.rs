//! Limits a bundle of a local slot to the units near its origins, while the mesh is thinning.

use firemesh_replica::item::ItemId;
use firemesh_types::UnitId;

use crate::define_context;
use crate::parameters::*;

define_context! {
    read: [Activity, Link, Peers, Replica, Selector],
    write: [Store],
}

/// Ends the life of a local bundle that no listener needs from this node. Returns whether the item is still live.
pub fn limit_scope(context: &mut Context, id: ItemId) -> bool {
    let Some(live) = context.store.get(id).and_then(|item| item.live.as_ref()) else {
        return false;
    };
    if live.units.is_empty()
        || context.timing.is_global_slot(live.slot)
        // A forwarder repairs what it has sent.
        || live.is_pushed
        || context.is_advertising() && has_near_listener(context, id, &live.units)
    {
        return true;
    }
    context.store.end_life(id);
    false
}

/// Returns whether a unit near one of `origins` has had no copy, and this node is on its path.
fn has_near_listener(context: &Context, id: ItemId, origins: &[UnitId]) -> bool {
    let (topology, own_unit) = (&context.selector.topology, context.get_own_unit());
    let mut uncovered = topology.known.clone();
    let copies = context
        .store
        .get(id)
        .into_iter()
        .flat_map(|item| &item.copies);
    for (sender, _) in copies.filter(|(sender, _)| !context.is_distrusted(*sender)) {
        uncovered.difference_with(&topology.find_neighbours(sender.to_index()));
    }
    let is_near = |unit: usize| {
        origins.iter().any(|origin| {
            (topology.get_distance_m(origin.to_index(), unit))
                .is_some_and(|metres| metres < LOCAL_RANGE_M)
        })
    };
    let mut listeners = topology.find_neighbours(own_unit.to_index());
    listeners.intersect_with(&uncovered);
    listeners
        .ones()
        .any(|listener| listener != own_unit.to_index() && is_near(listener))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::store::LiveItem;
    use crate::testing::{ITEM_ID, SLOT, create_context};

    /// Returns whether a forwarder at 0 m keeps a bundle of unit 2, which is at `origin_m`. Its only
    /// listener is unit 1 at 900 m, and unit 3 at 1,500 m reaches that too.
    fn is_kept(is_global: bool, origin_m: f32, copy_senders: &[u16]) -> bool {
        let (mut context, _) = create_context(SLOT);
        context.set_stride(2);
        context.selector.forced_round = u64::MAX;
        let topology = &mut context.selector.topology;
        topology.ranges_m = [1000.0; 3];
        for east in [0.0, 900.0, origin_m, 1500.0] {
            topology.add_unit([east, 0.0], false, true);
        }
        let slot = (SLOT..)
            .find(|slot| context.timing.is_global_slot(*slot) == is_global)
            .unwrap();
        context
            .store
            .insert(context.now_ms, ITEM_ID, &[0; 100].into());
        context.store.get_mut(ITEM_ID).unwrap().live = Some(LiveItem {
            slot,
            expiry_ms: Ms::MAX,
            units: vec![UnitId(2)],
            distance_m: origin_m,
            is_pushed: false,
        });
        for sender in copy_senders {
            context
                .store
                .count_copy(context.now_ms, ITEM_ID, UnitId(*sender));
        }
        let is_kept = limit_scope(&mut context.narrow(), ITEM_ID);
        assert_eq!(context.store.iter_live().count(), usize::from(is_kept));
        is_kept
    }

    #[test]
    fn a_local_bundle_is_kept_only_for_a_near_listener_without_a_copy() {
        assert!(is_kept(false, 2400.0, &[]));
        assert!(!is_kept(false, 2700.0, &[]));
        assert!(!is_kept(false, 2400.0, &[3]));
    }

    #[test]
    fn a_global_bundle_is_kept_at_any_distance() {
        assert!(is_kept(true, 20_000.0, &[3]));
    }
}
