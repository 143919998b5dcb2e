//! Finds out from digests that the primary relay withholds updates.

use std::time::Duration;

use firemesh_types::UnitId;
use fixedbitset::FixedBitSet;

use super::Origin;
use crate::aggregate::bundle_encoder::MAX_BASE_DISTANCE;
use crate::aggregate::context::{Context, ms};
use crate::aggregate::peer::Peer;
use crate::aggregate::peers::Peers;
use crate::aggregate::survey::{Survey, get_head_slot};
use crate::aggregate::wire::announce::Announce;

/// How long another relay must keep reporting this unit as overdue before its own relay is blamed.
const CENSORSHIP_DELAY: Duration = ms(200);
/// Time for a bundle to pass through two relays.
const FORWARDING_DELAY: Duration = ms(600);
const MAX_LACK_DIVISOR: usize = 25;
const WITNESS_MEMORY: Duration = ms(1500);
/// Time for a grace period, several pulls and their answers.
const SUPPLY_TIMEOUT: Duration = ms(500);
/// A stream that lacks more than one unit in this many fails the audit of its claims instead.
const FEW_UNITS_DIVISOR: usize = 3;

impl Origin {
    /// A censor can show its victim a bundle that it hides from all others, so another relay's
    /// digest outranks a confirmation.
    pub fn check_digest(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        survey: &Survey,
        relay: UnitId,
    ) {
        if self.primary != Some(relay) {
            self.backup.check_digest(context, peers, relay);
        } else if is_withholding_few(context, peers, relay) {
            tracing::debug!(%relay, "primary does not supply what it claims");
            peers.suspend(context.time.now, relay, true);
        }
        let now = context.time.now;
        let Some((primary, peer)) = self.primary.zip(peers.heard.get(&relay)) else {
            return;
        };
        let is_punctual = self.is_punctual(context);

        let is_credible = relay != primary
            && is_connected(survey, &peer.announce.digest.live, primary)
            && !peers.is_suspended(now, relay)
            && is_settled(peer);
        if !is_punctual
            || !is_credible
            || peers.is_congested()
            || peers.is_merging(now)
            || peer
                .announce
                .digest
                .live
                .contains(context.get_own_unit().to_index())
        {
            self.censored_since
                .take_if(|(witness, _)| *witness == relay || !is_punctual);
            return;
        }
        self.censored_since
            .take_if(|(witness, _)| !peers.heard.contains_key(witness));
        let (witness, since) = *self.censored_since.get_or_insert((relay, now));
        if witness == relay && now - since >= CENSORSHIP_DELAY {
            tracing::debug!(%primary, %relay, "own updates do not reach another relay");
            peers.suspend(now, primary, true);
            self.follow(context, Some(relay));
            self.resend(context);
        }
    }

    /// Returns a relay that has left out the primary, and whose stream lacks what the primary has
    /// confirmed. Congestion does not explain both, so this test holds on a full channel too.
    pub(super) fn find_uninformed_relay(&self, context: &Context, peers: &Peers) -> Option<UnitId> {
        let (now, primary) = (context.time.now, self.primary?);
        let left_out_since = peers.heard.get(&primary)?.left_out_since?;
        if self.confirmed_at < self.followed_at
            || now - self.confirmed_at < FORWARDING_DELAY
            || peers.is_merging(now)
        {
            return None;
        }
        peers
            .iter_usable(now)
            .find(|(unit, peer)| {
                // A censor may leave out the honest relays too, once they have left it out.
                !peer.state.neighbours.contains(&primary)
                    && *unit != primary
                    && peer
                        .left_out_since
                        .is_none_or(|since| since > left_out_since)
                    && peer.coverage.get_supplied_slot(context.get_own_unit()) < self.confirmed_slot
                    && now - peer.first_heard_at > FORWARDING_DELAY / 2
                    && peers.is_forwarding(peer)
                    && !peer.is_stalled()
                    && !peers.is_distrusted(now, *unit)
            })
            .map(|(unit, _)| unit)
    }

    /// The same for the digest of a non-relay, which may be all that is left where every relay censors.
    /// One alone may be a rogue.
    pub fn check_follower_digest(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        survey: &Survey,
        sender: UnitId,
        announce: &Announce,
    ) {
        let (now, live) = (context.time.now, &announce.digest.live);
        let Some(primary) = self
            .primary
            .filter(|primary| is_connected(survey, live, *primary))
        else {
            return;
        };
        if live.contains(context.get_own_unit().to_index())
            || announce.is_catching_up
            || announce.primary != Some(primary) && announce.is_repairing
            || !self.is_punctual(context)
            || peers.is_congested()
            || peers.is_merging(now)
            || now - self.followed_at < 2 * context.period + CENSORSHIP_DELAY
        {
            return;
        }
        match self
            .follower_witness
            .filter(|(_, since)| now - *since < WITNESS_MEMORY)
        {
            Some((witness, since)) if witness != sender && now - since >= CENSORSHIP_DELAY => {
                tracing::debug!(%primary, %sender, "own updates do not reach a neighbour");
                peers.suspend(now, primary, true);
                self.follower_witness = None;
            }
            Some(_) => {}
            None => self.follower_witness = Some((sender, now)),
        }
    }

    fn is_punctual(&self, context: &Context) -> bool {
        context.time.now - self.delayed_at > context.period + ms(500)
            && !self.is_unconfirmed(context)
    }
}

/// A relay that is catching up or shedding load lacks units for reasons of its own.
fn is_settled(peer: &Peer) -> bool {
    !(peer.announce.is_catching_up || peer.state.is_congested || peer.state.is_retiring)
}

/// Returns whether the relay keeps claiming a few units that its pulls do not bring, without an excuse.
/// Only a fleet that signs in every slot can afford the new relay that a wrong verdict causes.
fn is_withholding_few(context: &Context, peers: &Peers, relay: UnitId) -> bool {
    let now = context.time.now;
    let is_expected = |unit: UnitId| {
        get_head_slot(&context.replica.chains, unit) + MAX_BASE_DISTANCE > context.time.slot
            && context.get_unmarked(unit).is_some()
            && !peers.is_suspended(now, unit)
            && !peers.is_ignored(now, unit)
    };
    peers.heard.get(&relay).is_some_and(|peer| {
        let lacking = peer.pull.get_lacking();
        context.schedule.cadence == 1
            && now - peer.pull.get_progress_time() > SUPPLY_TIMEOUT
            && lacking.count_ones(..) * FEW_UNITS_DIVISOR < peer.announce.digest.live.count_ones(..)
            && (lacking.ones()).any(|index| is_expected(UnitId(index as u16)))
            && is_settled(peer)
            && !(peer.is_stalled()
                || peers.is_busy(peer)
                || peers.is_congested()
                || peers.is_jammed())
    })
}

/// Returns whether a node with these `live` units is not just cut off from `primary`, for which it would get a gateway.
/// A censor's own updates stop spreading once it is found out.
fn is_connected(survey: &Survey, live: &FixedBitSet, primary: UnitId) -> bool {
    live.contains(primary.to_index())
        || survey.live.difference_count(live) <= survey.live.count_ones(..) / MAX_LACK_DIVISOR
}
