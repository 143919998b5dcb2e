//! Chooses the relay from which a relay fetches another side of a healed partition.
//!
//! Every relay must send that side's explicit heads to its own followers, which fills the channel
//! for about a second. A second answer across the border costs as much as one more relay, so one
//! relay asks one bridge, and the rest of its side waits for the bundles that it forwards.

use std::cmp::Reverse;
use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};
use fixedbitset::FixedBitSet;

use super::context::{Context, ms};
use super::peer::Peer;
use super::peers::Peers;
use super::wire::pull::Pull;

/// After this time, a relay of another side is treated like any other.
const FOREIGN_SPAN: Duration = ms(2200);
/// Relays wait for different parts of this time, so that most overhear another's request first.
const CONTENTION_SPAN: Duration = ms(160);
/// The first request is repeated for this long, because nothing shows its loss sooner.
const OPENING_SPAN: Duration = ms(150);
/// Time for a bridge's next bundle to arrive. It doubles while the bridge's stream has a backlog.
const BRIDGE_TIMEOUT: Duration = ms(750);
/// Time for a neighbour's request to be answered, and for that neighbour to offer the result.
const DELEGATION_SPAN: Duration = ms(1000);
/// A pull for fewer heads is an ordinary repair.
const MIN_DELEGATED_COUNT: usize = 30;

/// One neighbouring relay's part in a merge.
#[derive(Default)]
pub struct BridgeState {
    /// When its digest first showed that it is from another side.
    foreign_since: Option<Monotonic>,
    /// When this node first asked it for that side.
    opened_at: Option<Monotonic>,
    /// The units that it was overheard to ask another relay for, and when.
    delegated: Option<(FixedBitSet, Monotonic)>,
}

impl BridgeState {
    pub fn note_foreign_digest(&mut self, now: Monotonic) {
        self.foreign_since.get_or_insert(now);
    }

    pub fn note_request(&mut self, now: Monotonic) {
        self.opened_at.get_or_insert(now);
    }

    /// Only its addressee can authenticate `pull`, so repeats do not extend the wait that it causes.
    pub fn note_overheard_pull(&mut self, now: Monotonic, pull: &Pull) {
        if pull.heads.len() >= MIN_DELEGATED_COUNT
            && (self.delegated.as_ref()).is_none_or(|(_, at)| now - *at > 2 * FOREIGN_SPAN)
        {
            let units = pull.heads.iter().map(|(unit, _)| unit.to_index());
            self.delegated = Some((units.collect(), now));
        }
    }

    /// Returns whether the relay's stream builds on updates that this side is only now fetching.
    pub fn is_foreign(&self, now: Monotonic) -> bool {
        (self.foreign_since).is_some_and(|since| now - since < FOREIGN_SPAN)
    }

    pub fn is_open(&self) -> bool {
        self.opened_at.is_some()
    }

    pub fn is_opening(&self, now: Monotonic) -> bool {
        self.opened_at.is_none_or(|at| now - at < OPENING_SPAN)
    }

    /// `progressed_at` is when some of the other side's units last arrived.
    fn get_delegated(&self, now: Monotonic, progressed_at: Monotonic) -> Option<&FixedBitSet> {
        let (units, at) = self.delegated.as_ref()?;
        (now - progressed_at.max(*at) < DELEGATION_SPAN && !self.is_foreign(now)).then_some(units)
    }
}

/// Returns one relay for each other side that no neighbour is fetching.
pub fn choose_bridges(context: &Context, peers: &Peers) -> Vec<UnitId> {
    let now = context.time.now;
    let mut candidates: Vec<_> = (peers.iter_working(now))
        .filter(|(_, peer)| peer.bridge.is_foreign(now))
        .collect();
    let merged_at = (candidates.iter())
        .filter_map(|(_, peer)| peer.bridge.foreign_since)
        .min();
    if merged_at.is_none_or(|at| now - at < compute_contention_delay(context.get_own_unit())) {
        return Vec::new();
    }
    let has_failed = |peer: &Peer| {
        let timeout = BRIDGE_TIMEOUT * (1 + u32::from(peers.is_busy(peer)));
        (peer.bridge.opened_at)
            .is_some_and(|at| now - at.max(peer.pull.get_progress_time()) > timeout)
    };
    // Relays that miss each other's requests still choose alike.
    candidates.sort_by_key(|(unit, peer)| {
        let preference = (peer.bridge.is_open(), peer.state.is_answering, *unit);
        (has_failed(peer), Reverse(preference))
    });
    let mut fetched = FixedBitSet::new();
    candidates.retain(|(_, peer)| {
        let mut delegated = FixedBitSet::new();
        (peers.iter_working(now))
            .filter_map(|(_, other)| {
                other
                    .bridge
                    .get_delegated(now, peer.pull.get_progress_time())
            })
            .for_each(|units| delegated.union_with(units));
        let lacking = peer.pull.get_lacking();
        let exceeds = |covered| lacking.difference_count(covered) * 2 > lacking.count_ones(..);
        let is_needed = exceeds(&fetched) && (peer.bridge.is_open() || exceeds(&delegated));
        if is_needed {
            fetched.union_with(lacking);
        }
        is_needed
    });
    candidates.into_iter().map(|(unit, _)| unit).collect()
}

/// Multiplicative hashing spreads consecutive units evenly over [`CONTENTION_SPAN`].
fn compute_contention_delay(unit: UnitId) -> Duration {
    const GOLDEN_RATIO_FRACTION: u16 = 0x9e37;
    CONTENTION_SPAN * unit.0.wrapping_mul(GOLDEN_RATIO_FRACTION).into() / (1 << u16::BITS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forged_pulls_postpone_a_request_for_one_delegation_span_in_a_merge() {
        let build_pull = |head_count: usize| Pull {
            heads: (0..head_count as u16)
                .map(|index| (UnitId(index), 0))
                .collect(),
            ..Pull::default()
        };
        let (mut state, start) = (BridgeState::default(), Monotonic::default());
        state.note_overheard_pull(start, &build_pull(MIN_DELEGATED_COUNT - 1));
        assert!(state.get_delegated(start, start).is_none());
        for elapsed in (0..=FOREIGN_SPAN.as_millis() as u64).step_by(100).map(ms) {
            state.note_overheard_pull(start + elapsed, &build_pull(300));
            let unit_count = state
                .get_delegated(start + elapsed, start)
                .map(|units| units.count_ones(..));
            assert_eq!(unit_count, (elapsed < DELEGATION_SPAN).then_some(300));
        }
    }
}
