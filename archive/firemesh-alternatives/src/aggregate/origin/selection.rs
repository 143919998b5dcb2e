//! Chooses the primary relay, and leaves it when it fails or moves out of range.

use std::time::Duration;

use firemesh_types::UnitId;
use rand::Rng;

use super::{IMPLICIT_JOIN_COUNT, Origin};
use crate::aggregate::context::{Context, ms};
use crate::aggregate::peer::Peer;
use crate::aggregate::peers::{Peers, get_queueing_allowance};
use crate::aggregate::survey::{Survey, compute_distance_m};

/// Both are measured on the activity clock, from the close of the oldest slot that no bundle
/// has confirmed.
/// After the first, the origin joins its relay again. After the second, it leaves.
const REJOIN_DELAY: Duration = ms(370);
const CONFIRMATION_TIMEOUT: Duration = ms(650);
/// Time to fetch what a bundle waits for, and to verify it.
const RECEIPT_ALLOWANCE: Duration = ms(1500);
/// After a cold start, every relay is busy with every unit's explicit form.
const START_SPAN: Duration = ms(3800);
const BUSY_ALLOWANCE: Duration = ms(500);
const DELIVERY_SPAN: Duration = ms(900);
const REACH_CHECK_INTERVAL: Duration = ms(100);
/// For each check, while the primary has too many followers.
const MOVE_PROBABILITY: f64 = 0.02;
const FOLLOWERS_PER_CALLER: u16 = 100;
const MAX_JOIN_COUNT: u8 = 7;
/// A relay whose stream lacks this share of the recent updates may be about to count as failed.
const SUSPECT_LAG: f64 = 0.15;
/// A relay that is heard with more loss than this is out of range and replayed, or of little use.
const MAX_USEFUL_LOSS: f64 = 0.7;
/// An honest relay holds its role for longer than this.
const FLAPPING_SPAN: Duration = ms(1500);
/// An honest relay withdraws its notice of retirement on a dependent's next uplink.
const VETO_TIMEOUT: Duration = ms(600);

impl Origin {
    pub(super) fn select_primary(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        survey: &Survey,
        is_own_relay: bool,
    ) {
        let now = context.time.now;
        if is_own_relay {
            self.follow(context, None);
            self.needs_relay = false;
            return;
        }
        self.judge_primary(
            context,
            peers,
            survey.pending.contains(context.get_own_unit().to_index()),
        );
        if let Some(primary) = self
            .primary
            .filter(|_| self.unconfirmed.is_none() && self.is_follower)
        {
            // The relay was only slow, and there was no other to go to.
            peers.lift_suspension(now, primary);
        }
        self.check_reach(context, peers);
        if let Some((primary, relay)) = self.primary.zip(self.find_uninformed_relay(context, peers))
        {
            tracing::debug!(%primary, %relay, "own updates are not forwarded");
            self.follow(context, Some(relay));
            self.resend(context);
        }
        let is_retiring_unreplaced = |unit| {
            peers.is_working(now, unit)
                && (peers.iter_usable(now)).all(|(other, _)| !is_substitute(context, peers, other))
        };
        let is_better = |(unit, _): (UnitId, &Peer)| !is_last_resort(context, peers, unit);
        let is_outdone = self
            .primary
            .is_some_and(|unit| is_last_resort(context, peers, unit))
            && peers.iter_usable(now).any(is_better);
        if (is_outdone
            || !peers
                .iter_usable(now)
                .any(|(unit, _)| Some(unit) == self.primary))
            && !self.primary.is_some_and(is_retiring_unreplaced)
        {
            // The nearest relay stays in range longest. Its position is only a hint.
            let get_cost = |unit| {
                compute_distance_m(context, unit).map_or(u32::MAX, |distance_m| distance_m as u32)
            };
            let nearest = peers
                .iter_usable(now)
                .min_by_key(|(unit, peer)| {
                    // A node may have become a relay because its last relay censored it.
                    let was_left = self.primary.is_none() && self.last_relay == Some(*unit);
                    (
                        is_faint(peer),
                        peers.is_distrusted(now, *unit),
                        peer.left_out_since.is_some(),
                        peer.lag > SUSPECT_LAG,
                        was_left,
                        peers.reach.is_leaving(context, *unit),
                        get_cost(*unit),
                    )
                })
                .map(|(unit, _)| unit);
            let any_audible = || {
                peers
                    .heard
                    .iter()
                    .find(|(_, peer)| peers.is_audible(now, peer))
                    .map(|(unit, _)| *unit)
            };
            let is_primary_audible = self
                .primary
                .and_then(|unit| peers.heard.get(&unit))
                .is_some_and(|peer| peers.is_audible(now, peer));
            // A suspended relay is still better than none.
            if let Some(relay) = nearest.or_else(|| any_audible().filter(|_| !is_primary_audible)) {
                let has_failed = self.primary.is_some_and(|primary| {
                    !is_primary_audible
                        || peers.is_suspended(now, primary)
                        || peers.is_distrusted(now, primary)
                });
                self.follow(context, Some(relay));
                if has_failed {
                    self.resend(context);
                }
            }
        }
        if let Some(lost) = self.primary.take_if(|unit| !peers.heard.contains_key(unit))
            && (self.lost_relay.replace((lost, now)))
                .is_some_and(|(unit, at)| unit == lost && now - at < FLAPPING_SPAN)
        {
            // Each return would restart the timeouts, so the node would never call for another.
            peers.suspend(now, lost, true);
        }
        let is_vetoing = (self.primary.and_then(|unit| peers.heard.get(&unit)))
            .is_some_and(|peer| peer.state.is_retiring);
        self.vetoing_since = is_vetoing.then(|| self.vetoing_since.unwrap_or(now));
        let is_veto_ignored = context.schedule.cadence == 1
            && self
                .vetoing_since
                .is_some_and(|since| now - since > VETO_TIMEOUT);
        self.needs_relay = self.is_primary_leaving
            || is_veto_ignored
            || (peers.iter_working(now)).all(|(unit, peer)| {
                !context.is_overloaded
                    && (peers.is_distrusted(now, unit)
                        || is_faint(peer) && self.is_unconfirmed(context))
            })
            || self.is_overdue && peers.heard.len() <= 2;
    }

    /// Moves to another relay, or calls for one, while the link to the primary still works.
    fn check_reach(&mut self, context: &mut Context, peers: &Peers) {
        let now = context.time.now;
        if now < self.next_reach_check_at {
            return;
        }
        self.next_reach_check_at = now + REACH_CHECK_INTERVAL;
        self.is_primary_leaving = false;
        if context.is_overloaded {
            return;
        }
        if self
            .primary
            .is_none_or(|unit| !peers.reach.is_leaving(context, unit))
        {
            self.leave_crowded_primary(context, peers);
            return;
        }
        let staying = (peers.iter_working(now))
            .filter(|(unit, peer)| peer.lag <= SUSPECT_LAG && is_substitute(context, peers, *unit))
            .min_by_key(|(unit, peer)| {
                (
                    peer.state.is_retiring,
                    compute_distance_m(context, *unit).map(|distance_m| distance_m as u32),
                )
            });
        match staying {
            Some((_, peer)) if peer.state.is_retiring => self.is_primary_leaving = true,
            Some((unit, _)) if self.unconfirmed.is_none() => self.follow(context, Some(unit)),
            Some(_) => {}
            None => self.is_primary_leaving = true,
        }
    }

    /// A few followers at a time move on from a relay that has too many, or call for a second one.
    fn leave_crowded_primary(&mut self, context: &mut Context, peers: &Peers) {
        let (now, limit) = (context.time.now, context.schedule.max_follower_count);
        let count_followers = |peer: &Peer| usize::from(peer.state.follower_count);
        let primary = self.primary.and_then(|unit| peers.heard.get(&unit));
        if primary.is_none_or(|peer| count_followers(peer) <= limit) {
            return;
        }
        let other = (peers.iter_usable(now))
            .filter(|(unit, peer)| {
                count_followers(peer) < limit
                    && peer.lag <= SUSPECT_LAG
                    && is_substitute(context, peers, *unit)
            })
            .min_by_key(|(_, peer)| count_followers(peer));
        match other {
            Some((unit, _)) => {
                if self.unconfirmed.is_none() && context.replica.rng.random_bool(MOVE_PROBABILITY) {
                    self.follow(context, Some(unit));
                }
            }
            None => {
                self.is_primary_leaving = context
                    .get_own_unit()
                    .0
                    .is_multiple_of(FOLLOWERS_PER_CALLER)
            }
        }
    }

    /// Joins the primary relay again, and later suspends it, while it does not bundle this node's updates.
    fn judge_primary(
        &mut self,
        context: &Context,
        peers: &mut Peers,
        is_verifying: bool,
    ) -> Option<()> {
        self.is_overdue = false;
        // Relays bundle only some updates of a marked key.
        context.get_unmarked(context.get_own_unit())?;
        if context.is_electing() {
            self.unconfirmed.take_if(|_| self.is_follower);
        }
        let (now, primary, (slot, sent_at_activity)) =
            (context.time.now, self.primary?, self.unconfirmed?);
        let peer = peers.heard.get(&primary)?;

        let schedule_allowance =
            ms(context.schedule.close_ms as u64) + context.schedule.jitter_allowance;
        let waited = (peers.get_activity() - sent_at_activity)
            .saturating_sub(schedule_allowance + get_queueing_allowance(peer) * 2);
        // Anyone can list a unit, so a receipt counts only from a relay that also delivers.
        let has_receipt = self.receipt_slot >= slot;
        let is_delivering =
            now - peer.supplied_at < DELIVERY_SPAN || context.replica.picture.is_holding_back();
        let is_busy = peers.is_busy(peer);
        // The confirmation may wait for repair, and a relay at a raised cadence closes its slots later.
        let is_delayed = peer.is_stalled()
            || is_delivering && peer.state.turn.cadence > context.schedule.cadence;
        let start_extension = context.schedule.start_extension;
        let is_starting = context.get_listening_time() < START_SPAN + start_extension;
        let allowance = match (has_receipt && is_delivering, is_busy || is_delayed) {
            _ if is_starting => RECEIPT_ALLOWANCE * 2,
            (true, _) if context.replica.picture.is_holding_back() => RECEIPT_ALLOWANCE * 2,
            (true, _) => RECEIPT_ALLOWANCE,
            (false, true) => BUSY_ALLOWANCE,
            (false, false) => Duration::ZERO,
        };
        // On a congested channel the node only calls, and those who hear more relays decide.
        // A jammed relay is heard, but hears nothing.
        let is_unanswered = !self.is_follower
            && self.join_count > MAX_JOIN_COUNT
            && !is_busy
            && !is_starting
            && !has_receipt;
        self.is_overdue = is_unanswered
            || waited > CONFIRMATION_TIMEOUT + allowance && !(has_receipt && is_verifying);
        if self.is_overdue
            && !((is_busy || is_delivering) && peers.is_congested()
                || peers.is_overloaded() && !is_unanswered)
            && !peers.is_suspended(now, primary)
        {
            tracing::debug!(%primary, has_receipt, "relay does not bundle own updates");
            peers.suspend(now, primary, false);
        } else if waited
            > REJOIN_DELAY
                + if is_busy && is_starting {
                    BUSY_ALLOWANCE + start_extension / 4
                } else if is_busy {
                    BUSY_ALLOWANCE
                } else {
                    Duration::ZERO
                }
            && !has_receipt
            && context.time.unix_ms - self.sent_ms? > 300
        {
            (self.is_follower, self.join_count) = (false, IMPLICIT_JOIN_COUNT);
        }
        Some(())
    }
}

pub(super) fn is_substitute(context: &Context, peers: &Peers, unit: UnitId) -> bool {
    !peers.reach.is_leaving(context, unit)
        && !is_last_resort(context, peers, unit)
        && (peers.heard.get(&unit)).is_none_or(|peer| peer.left_out_since.is_none())
}

fn is_last_resort(context: &Context, peers: &Peers, unit: UnitId) -> bool {
    peers.is_distrusted(context.time.now, unit) || peers.heard.get(&unit).is_some_and(is_faint)
}

fn is_faint(peer: &Peer) -> bool {
    peer.loss > MAX_USEFUL_LOSS
}
