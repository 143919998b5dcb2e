//! Lets a drone replace many congested crew relays.
//!
//! Without drones, about a hundred crews relay and fill the channel. Nobody is cut off, so nobody
//! calls when drones return, and the congestion would last.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId, UnitKind};

use super::context::{Context, ms};
use super::peer::Peer;
use super::peers::Peers;
use super::survey::Survey;

/// Time for the crew relays to hear the drone, hand over their followers and retire.
pub const TAKEOVER_HOLD: Duration = ms(8000);
const CHECK_INTERVAL: Duration = ms(400);
/// One relay more must make several others redundant.
const MIN_REPLACED_COUNT: usize = 3;
/// With this many crew relays to replace, about one drone in range volunteers at each check.
const FULL_REPLACED_COUNT: f64 = 6.0;

#[derive(Default)]
pub struct Takeover {
    next_check_at: Monotonic,
}

impl Takeover {
    /// Returns whether this node, which is not a relay, should become one.
    pub fn should_volunteer(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        survey: &Survey,
    ) -> bool {
        let now = context.time.now;
        if context.replica.identity.certificate.kind != UnitKind::Drone
            || context.is_reelecting()
            || now < self.next_check_at
        {
            return false;
        }
        self.next_check_at = context.draw_time(CHECK_INTERVAL);
        let is_drone = |unit: &UnitId| {
            (context.replica.directory.get_current(*unit))
                .is_some_and(|certificate| certificate.kind == UnitKind::Drone)
        };
        let replaced_count: usize = (peers.heard.iter())
            .filter(|(unit, peer)| !is_drone(unit) && !peer.state.neighbours.iter().any(is_drone))
            .map(|(_, peer)| {
                // Under overload, no call gets a gateway for such a relay.
                let lacking_count = survey.fresh.difference_count(&peer.announce.digest.live);
                if peers.is_overloaded()
                    && !context.is_grounded
                    && lacking_count * 2 > survey.live.len()
                {
                    MIN_REPLACED_COUNT
                } else {
                    peer.state.is_congested.into()
                }
            })
            .sum();
        replaced_count >= MIN_REPLACED_COUNT
            && context.draw_contention(
                0,
                (replaced_count as f64 / FULL_REPLACED_COUNT).min(1.5),
                1 + survey.drone_neighbour_count,
            )
    }
}

/// Returns whether this relay is one of so many crews that it should stop at once for a drone in
/// range. Whoever is left without a relay calls, on a channel that is then free.
pub fn yields_to_drone(context: &Context, peers: &Peers) -> bool {
    let now = context.time.now;
    let is_new_drone = |(unit, peer): (UnitId, &Peer)| {
        context.is_drone(unit)
            && peer.state.sponsor.is_none()
            && now - peer.first_heard_at < TAKEOVER_HOLD
    };
    !context.is_drone(context.get_own_unit())
        && peers.is_overloaded()
        && peers.iter_usable(now).any(is_new_drone)
}
