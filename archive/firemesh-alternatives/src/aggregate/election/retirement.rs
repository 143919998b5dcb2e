//! Decides when a relay retires.

use std::collections::BTreeSet;
use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};
use rand::Rng;

use super::Election;
use crate::aggregate::context::{Context, ms};
use crate::aggregate::peer::Peer;
use crate::aggregate::peers::Peers;
use crate::aggregate::relay::Relay;
use crate::aggregate::takeover::yields_to_drone;

const MIN_HOLD: Duration = ms(1500);
const MAX_HOLD: Duration = ms(120_000);
/// A node that is needed again this soon after it retired holds its role four times as long.
const RELAPSE_SPAN: Duration = ms(4000);
const RETIREMENT_CHECK_INTERVAL: Duration = ms(300);
/// Time for dependents to object.
const RETIREMENT_NOTICE: Duration = ms(900);

impl Election {
    pub fn hold_until(&mut self, until: Monotonic) {
        self.next_check_at = self.next_check_at.max(until);
    }

    pub fn note_activation(&mut self, now: Monotonic) {
        let has_relapsed = self.retired_at.is_some_and(|at| now - at < RELAPSE_SPAN);
        self.hold = if has_relapsed {
            (self.hold * 4).min(MAX_HOLD)
        } else {
            MIN_HOLD
        };
        self.next_check_at = now + self.hold;
        self.needs.clear();
    }

    /// Starts, cancels or completes a retirement. Returns whether the relay should stop now.
    pub fn should_retire(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        relay: &mut Relay,
    ) -> bool {
        let now = context.time.now;
        if now < self.next_check_at {
            return false;
        }
        self.next_check_at = context.draw_time(RETIREMENT_CHECK_INTERVAL);
        if yields_to_drone(context, peers) {
            self.retired_at = Some(now);
            return true;
        }
        let records = context.replica.records.get_digest();
        let has_all_records =
            |(_, peer): (_, &Peer)| !records.is_ahead_of(&peer.announce.digest.records);
        let follower_counts = || {
            peers
                .iter_usable(now)
                .map(|(_, peer)| usize::from(peer.state.follower_count))
        };
        let has_room_elsewhere = follower_counts().sum::<usize>() + relay.count_followers()
            <= follower_counts()
                .count()
                .saturating_mul(context.schedule.max_follower_count);
        let is_redundant = !relay.has_dependents(context) && has_room_elsewhere
            && is_connected_without(now, peers, context.get_own_unit())
            // A relay that yields is often unheard for a while, and may be this one's only link.
            && !(context.send_queue.is_yielding
                && peers.heard.keys().any(|unit| !peers.is_working(now, *unit)))
            && peers.iter_usable(now).any(has_all_records);
        match relay.get_retiring_since() {
            Some(_) if !is_redundant => relay.set_retiring(now, false),
            Some(since) if now - since > RETIREMENT_NOTICE && relay.count_followers() == 0 => {
                self.retired_at = Some(now);
                return true;
            }
            // Small relays go first, which leaves few and large ones.
            None if is_redundant
                && context
                    .replica
                    .rng
                    .random_bool(1.0 / (1.5 + relay.count_followers() as f64 / 8.0)) =>
            {
                tracing::trace!("notice of retirement");
                relay.set_retiring(now, true);
            }
            _ => {}
        }
        false
    }
}

/// Returns whether the relays in range, one at least, are connected by links that avoid `own_unit`.
/// The neighbour lists are self-reported. A false list opens a gap, and the gap makes a volunteer.
pub fn is_connected_without(now: Monotonic, peers: &Peers, own_unit: UnitId) -> bool {
    let mut unreached: Vec<_> = (peers.iter_usable(now))
        .filter(|(unit, _)| !peers.is_distrusted(now, *unit))
        .collect();
    let Some((first_unit, first_peer)) = unreached.pop() else {
        return false;
    };
    let is_retiring = |unit: &UnitId| {
        peers
            .heard
            .get(unit)
            .is_some_and(|peer| peer.state.is_retiring)
    };
    let is_link = |unit: &&UnitId| {
        **unit != own_unit && !is_retiring(unit) && !peers.is_suspended(now, **unit)
    };
    let mut reached: BTreeSet<UnitId> = first_peer
        .state
        .neighbours
        .iter()
        .filter(is_link)
        .copied()
        .chain([first_unit])
        .collect();
    while let Some(index) = unreached.iter().position(|(unit, peer)| {
        reached.contains(unit)
            || peer
                .state
                .neighbours
                .iter()
                .any(|other| reached.contains(other))
    }) {
        let (unit, peer) = unreached.swap_remove(index);
        reached.extend(peer.state.neighbours.iter().filter(is_link).chain([&unit]));
    }
    unreached.is_empty()
}
