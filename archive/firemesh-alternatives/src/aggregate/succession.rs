//! Replaces a failed relay by the unit nearest to it, without a call.
//!
//! Every node holds the same positions, so all agree on a relay's successors, and one new relay
//! covers about the same area. Positions are only a hint: whoever is left out calls as usual.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{Monotonic, Slot, UnitId};

use super::context::{Context, ms};
use super::peers::Peers;
use super::survey::{get_fix, get_head_slot};

const SUCCESSOR_COUNT: u32 = 4;
/// Time for the previous successor to notice the failure, and for its announces to be heard.
const RANK_DELAY: Duration = ms(130);
/// A unit counts as a candidate for this long after its last update.
const CANDIDATE_SLOT_COUNT: Slot = 30;
/// With this many working relays in range, a failed one's followers probably have another.
const SPARE_RELAY_COUNT: usize = 2;
const RANKING_INTERVAL: Duration = ms(700);
/// A relay that failed this long ago has been replaced, or is not needed.
const WATCH_DURATION: Duration = ms(3000);

#[derive(Default)]
pub struct Succession {
    watches: BTreeMap<UnitId, Watch>,
    next_ranking_at: Monotonic,
}

struct Watch {
    /// How many successors come before this node.
    rank: u32,
    worked_at: Monotonic,
    /// When the relay or a successor of it last worked.
    served_at: Monotonic,
}

impl Succession {
    /// Returns the relay that this node, which is not one, should replace now.
    pub fn poll(&mut self, context: &mut Context, peers: &mut Peers) -> Option<UnitId> {
        let now = context.time.now;
        if now >= self.next_ranking_at {
            self.next_ranking_at = context.draw_time(RANKING_INTERVAL);
            self.update_ranks(context, peers);
        }
        // On a channel that stays full, working relays look failed, and each successor adds load.
        if peers.is_jammed() || peers.is_overloaded() {
            self.watches.clear();
        }
        self.watches.retain(|relay, watch| {
            let peer = peers.heard.get(relay);
            // Its followers do not wait for signatures either, and each would nominate another unit.
            let is_corrupt = peer.is_some_and(|peer| {
                peer.corrupt_since.is_some() && !peer.is_signing(now) && !peer.is_copied
            }) && context.schedule.cadence > 1;
            if peers.is_working(now, *relay) && !is_corrupt || peers.is_only_undecoded(now, *relay)
            {
                (watch.worked_at, watch.served_at) = (now, now);
            } else if (peers.iter_working(now)).any(|(_, peer)| peer.state.sponsor == Some(*relay))
            {
                watch.served_at = now;
            }
            now - watch.worked_at < WATCH_DURATION
                && peer.is_none_or(|peer| !peer.state.is_retiring)
        });
        // Whatever blocks the relay's reception may block its neighbours' too.
        let is_hearing = peers.is_hearing(now);
        // A relay that still forwards is often only late, and each successor makes the others later.
        let is_spared = |relay: &UnitId| {
            context.schedule.cadence == 1
                && peers.iter_usable(now).count() >= SPARE_RELAY_COUNT
                && (peers.heard.get(relay))
                    .is_some_and(|peer| peers.is_audible(now, peer) && peers.is_forwarding(peer))
        };
        let spared: Vec<_> = self.watches.keys().copied().filter(is_spared).collect();
        let (&relay, _) = self.watches.iter().find(|(relay, watch)| {
            is_hearing
                && !spared.contains(relay)
                && watch.served_at < now
                && context.is_due(watch.served_at + RANK_DELAY * watch.rank)
        })?;
        self.watches.clear();
        Some(relay)
    }

    fn update_ranks(&mut self, context: &Context, peers: &mut Peers) {
        let now = context.time.now;

        let relays: Vec<_> = peers
            .iter_usable(now)
            .filter(|(_, peer)| peer.is_worth_replacing(now))
            .map(|(unit, _)| unit)
            .collect();
        for relay in relays {
            let Some(rank) = compute_rank(context, peers, relay) else {
                self.watches.remove(&relay);
                continue;
            };
            let watch = Watch {
                rank,
                worked_at: now,
                served_at: now,
            };
            self.watches.insert(relay, watch);
            // Without repair, this node's own losses would look like the relay's failure.
            if let Some(peer) = peers.heard.get_mut(&relay) {
                peer.subscribe(now);
            }
        }
    }
}

/// Returns `None` unless this node is among the successors of `relay`.
fn compute_rank(context: &Context, peers: &Peers, relay: UnitId) -> Option<u32> {
    let (now, directory) = (context.time.now, &context.replica.directory);
    let get_kind = |unit| directory.get_trusted_kind(unit);
    let kind = directory.get_current(relay)?.kind;
    if get_kind(context.get_own_unit()) != Some(kind) {
        return None;
    }
    let relay_fix = get_fix(context, relay)?;
    let compute_distance_m = |unit| Some(relay_fix.compute_distance_m(&get_fix(context, unit)?));
    let own_distance_m = compute_distance_m(context.get_own_unit())?;
    let mut rank = 0;
    // The failure itself may have made half of the fleet overdue.
    let cutoff = context.time.slot.saturating_sub(CANDIDATE_SLOT_COUNT);
    for unit in directory.iter_current() {
        if unit == relay
            || get_head_slot(&context.replica.chains, unit) < cutoff
            || get_kind(unit) != Some(kind)
            || compute_distance_m(unit).is_none_or(|distance_m| distance_m >= own_distance_m)
        {
            continue;
        }
        rank += match peers.heard.get(&unit) {
            None => 1,
            // A relay that is nearer already covers that area.
            Some(peer)
                if peers.is_working(now, unit)
                    && !peer.state.is_retiring
                    && !peers.is_distrusted(now, unit) =>
            {
                return None;
            }
            Some(_) => 0,
        };
        if rank >= SUCCESSOR_COUNT {
            return None;
        }
    }
    Some(rank)
}

#[cfg(test)]
mod tests {
    use firemesh_types::UnitKind;

    use super::*;
    use crate::aggregate::test_node::{STEP, TestNode, TestUnit};
    use crate::aggregate::wire::announce::RelayState;

    const RELAY: UnitId = UnitId(1);
    const RELAY_EAST_M: f64 = 500.0;

    /// Silences the relay, applies `change`, and returns how soon this node replaces the relay.
    fn measure_delay(others: &[TestUnit], change: impl Fn(&mut [TestUnit])) -> Option<Duration> {
        let relay = TestUnit {
            relay: Some(|| RelayState {
                follower_count: 2,
                ..RelayState::default()
            }),
            ..TestUnit::new_crew(RELAY_EAST_M)
        };
        let units = [TestUnit::new_crew(0.0), relay, TestUnit::new_crew(-900.0)];
        let mut node = TestNode::new([&units, others].concat());
        let mut succession = Succession::default();
        node.run_for(ms(2500), |node| {
            assert_eq!(succession.poll(&mut node.context, &mut node.peers), None)
        });
        node.units[RELAY.to_index()].is_in_range = false;
        change(&mut node.units);
        let (failed_at, mut delay) = (node.context.time.now, None);
        node.run_for(ms(1500), |node| {
            if succession.poll(&mut node.context, &mut node.peers) == Some(RELAY) {
                delay.get_or_insert(node.context.time.now - failed_at);
            }
        });
        delay
    }

    fn make_nearer_crew() -> TestUnit {
        TestUnit::new_crew(RELAY_EAST_M + 100.0)
    }

    #[test]
    fn each_nearer_crew_delays_the_succession_by_one_rank() {
        let first_delay = measure_delay(&[], |_| {}).unwrap();
        assert!(first_delay < ms(400), "{first_delay:?}");
        let third_delay = measure_delay(&[make_nearer_crew(); 2], |_| {}).unwrap();
        assert!(
            third_delay.abs_diff(first_delay + 2 * RANK_DELAY) <= STEP,
            "{third_delay:?}"
        );
        assert_eq!(
            measure_delay(&[make_nearer_crew(); SUCCESSOR_COUNT as usize], |_| {}),
            None
        );
    }

    #[test]
    fn a_unit_of_another_kind_has_no_rank() {
        let drone = TestUnit {
            kind: UnitKind::Drone,
            ..make_nearer_crew()
        };
        assert_eq!(
            measure_delay(&[drone], |_| {}).unwrap(),
            measure_delay(&[], |_| {}).unwrap()
        );
    }

    #[test]
    fn a_nearer_relay_needs_no_successor_beside_it() {
        let relay = TestUnit {
            relay: Some(RelayState::default),
            ..make_nearer_crew()
        };
        assert_eq!(measure_delay(&[relay], |_| {}), None);
    }

    #[test]
    fn a_working_successor_keeps_the_next_one_waiting() {
        let start_successor = |units: &mut [TestUnit]| {
            units[2].relay = Some(|| RelayState {
                sponsor: Some(RELAY),
                ..RelayState::default()
            });
        };
        assert_eq!(measure_delay(&[], start_successor), None);
    }

    #[test]
    fn a_node_that_hears_nothing_replaces_no_relay() {
        assert_eq!(
            measure_delay(&[], |units| units[2].is_in_range = false),
            None
        );
    }
}
