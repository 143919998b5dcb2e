//! Finds out from neighbours' digests that the primary relay withholds this node's updates.

use std::time::Duration;

use firemesh_types::UnitId;

use super::Origin;
use crate::aggregate::context::{Context, ms};
use crate::aggregate::peer::Peer;
use crate::aggregate::peers::Peers;
use crate::aggregate::wire::announce::Announce;

/// How long another relay must keep reporting this unit as overdue before its own relay is blamed.
const CENSORSHIP_DELAY: Duration = ms(200);
const WITNESS_MEMORY: Duration = ms(1500);

impl Origin {
    /// A censor can show its victim a bundle that it hides from all others, so another relay's
    /// digest outranks a confirmation.
    pub fn check_digest(&mut self, context: &mut Context, peers: &mut Peers, relay: UnitId) {
        if self.primary != Some(relay) {
            self.backup.check_digest(context, peers, relay);
        }
        let now = context.time.now;
        let Some((primary, peer)) = self.primary.zip(peers.heard.get(&relay)) else {
            return;
        };
        let is_punctual = self.is_punctual(context);
        // A relay that lacks the primary too is cut off from it, and gets a gateway instead.
        let is_credible = relay != primary
            && peer.announce.digest.live.contains(primary.to_index())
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

    /// The same for the digest of a non-relay, which may be all that is left where every relay censors.
    /// One alone may lie.
    pub fn check_follower_digest(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        sender: UnitId,
        announce: &Announce,
    ) {
        let (now, live) = (context.time.now, &announce.digest.live);
        let Some(primary) = self
            .primary
            .filter(|primary| live.contains(primary.to_index()))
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
