//! Selects the collectors of a sparse mesh: a dominating set, which each node maintains from its
//! neighbours' claims. It changes only when a unit moves, fails or lies.

use firemesh_types::UnitId;

use crate::define_context;
use crate::forwarder_set::compute_rendezvous_hash;
use crate::parameters::*;
use crate::state::sectors::is_safely_linked;
use crate::view::parts::{Peers, Replica, Selector};
use crate::view::{Reads, View};

define_context! {
    read: [Link, Peers, Replica],
    write: [Random, Selector],
}

/// A collector's claim lasts this long after its last frame.
const CLAIM_TIMEOUT_MS: Ms = 3000;
/// Of two collectors within this part of the range, the later by rendezvous hash resigns.
const RESIGNATION_RANGE_FACTOR: f32 = 0.85;
/// About 2 to the power of this many neighbours without a collector become one in each slot.
const CLAIM_ATTEMPT: u32 = 2;

/// Call it once in each slot. The collectors take the forwarders' role in polls and digests.
pub fn update_collectors(context: &mut Context) {
    let (topology, own_unit) = (&context.selector.topology, context.get_own_unit());
    let claims = context.peers.iter().filter(|peer| {
        peer.was_on_duty()
            && context.now_ms - peer.heard_ms < CLAIM_TIMEOUT_MS
            && !context.is_distrusted(peer.unit)
    });
    let mut collectors = Vec::from_iter(claims.map(|peer| peer.unit));
    let is_preferred = |unit: &UnitId| {
        let [index, own_index] = [*unit, own_unit].map(UnitId::to_index);
        topology.is_in_range(own_index, index, RESIGNATION_RANGE_FACTOR)
            && compute_rendezvous_hash(0, index) < compute_rendezvous_hash(0, own_index)
    };
    let is_collector = if context.selector.is_collector {
        !collectors.iter().any(is_preferred)
    } else {
        topology.known.contains(own_unit.to_index())
            && !(collectors.iter()).any(|unit| is_safely_linked(topology, own_unit, *unit))
            && context.draw_contention(CLAIM_ATTEMPT)
    };
    context.selector.is_collector = is_collector && context.may_relay;
    collectors.extend(context.selector.is_collector.then_some(own_unit));
    context.selector.set_forwarders(&collectors);
}

/// Returns `previous` while it is in range, because it expects the run, or else the nearest collector.
pub fn choose_cluster_collector(
    context: &View<impl Reads<Peers> + Reads<Replica> + Reads<Selector>>,
    previous: Option<UnitId>,
    has_failed: impl Fn(UnitId) -> bool,
) -> Option<UnitId> {
    let (selector, own_unit) = (&context.selector, context.get_own_unit());
    let collectors = selector.iter_forwarders(context.get_round());
    collectors
        .filter(|unit| *unit != own_unit && !has_failed(*unit) && !context.is_out_of_reach(*unit))
        .min_by_key(|unit| {
            let is_kept =
                previous == Some(*unit) && is_safely_linked(&selector.topology, own_unit, *unit);
            let distance_m = selector.get_distance_m(own_unit, *unit);
            (
                !is_kept,
                distance_m.map_or(u32::MAX, |metres| metres as u32),
            )
        })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SLOT, UNIT_COUNT, create_context};
    use crate::wire::broadcast::Broadcast;

    /// Returns whether unit 0 collects, after a claim of an earlier unit at `distance_m` that is `age_ms` old.
    fn is_collector(was_collector: bool, distance_m: f32, age_ms: Ms) -> bool {
        let (mut context, _) = create_context(SLOT);
        let earliest = (1..UNIT_COUNT.into()).min_by_key(|unit| compute_rendezvous_hash(0, *unit));
        let topology = &mut context.selector.topology;
        topology.ranges_m = [1000.0; 3];
        for unit in 0..UNIT_COUNT {
            topology.add_unit([if unit == 0 { 0.0 } else { distance_m }, 0.0], false, true);
        }
        let broadcast = Broadcast {
            duty_mask: 0b11,
            ..Broadcast::default()
        };
        let (heard_ms, round) = (context.now_ms - age_ms, context.get_round());
        (context.peers).observe_broadcast(
            heard_ms,
            UnitId(earliest.unwrap() as u16),
            0,
            &broadcast,
            round,
        );
        context.selector.is_collector = was_collector;
        update_collectors(&mut context.narrow());
        context.selector.is_collector
    }

    #[test]
    fn a_node_collects_unless_a_live_collector_is_near() {
        assert!(is_collector(false, 980.0, 0));
        assert!(is_collector(false, 500.0, CLAIM_TIMEOUT_MS));
        assert!(!is_collector(false, 900.0, 0));
        assert!(is_collector(true, 900.0, 0));
    }
}
