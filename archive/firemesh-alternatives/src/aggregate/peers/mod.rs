//! The relays that this node hears, and how busy the channel is.

mod audit;
mod distance;
mod suspension;

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_log::VerifiedBundle;
use firemesh_types::{Monotonic, Slot, UnitId};

use crate::aggregate::context::{Context, ms};
use crate::aggregate::coverage::Arrivals;
use crate::aggregate::intake::Supply;
use crate::aggregate::peer::Peer;
use crate::aggregate::reach::Reach;
use crate::aggregate::schedule::DESIGN_LOSS;
use crate::aggregate::survey::{Survey, get_head_slot, get_silence_cutoff};
use crate::aggregate::wire::announce::{Announce, RelayState};
use crate::aggregate::wire::item::MAX_HOP_COUNT;

const MAX_PEER_COUNT: usize = 64;
const PEER_TIMEOUT: Duration = ms(2500);
/// A relay sends ten frames or more in this time. It is measured on the activity clock.
const SILENCE_LIMIT: Duration = ms(300);
/// The same on the real clock, above the longest jamming burst that leaves a link intact.
const BLACKOUT_LIMIT: Duration = ms(650);
/// The most that one gap between frames adds to the activity clock.
const MAX_ACTIVITY_STEP: Duration = ms(60);
/// This many slow frames in a row extend the silence limit, by at most as much again.
const PEAK_FRAME_COUNT: f64 = 4.0;
const CONGESTION_ALLOWANCE: Duration = ms(400);
/// A longer gap between any frames is a pause or a long jamming burst.
const BLACKOUT_SPAN: Duration = ms(550);
const LAG_CHECK_INTERVAL: Duration = ms(50);
const SETTLING_SPAN: Duration = ms(2000);
/// A relay announces ten times in this span.
const ANNOUNCE_TIMEOUT: Duration = ms(2500);
const FORWARDING_SPAN: Duration = ms(600);
/// A failover or a restart congests the channel for less than this.
const OVERLOAD_DELAY: Duration = ms(2000);
const MERGE_UNIT_COUNT: usize = 30;
const MERGE_SPAN: Duration = ms(2000);
const MIN_BUSY_SYMBOL_SHARE: f64 = 0.35;
const MIN_BUSY_SYMBOL_FILL: f64 = 0.55;
const BUSY_SPAN: Duration = ms(450);

#[derive(Default)]
pub struct Peers {
    pub heard: BTreeMap<UnitId, Peer>,
    pub reach: Reach,
    /// The roster bounds both maps. A suspended relay is not followed; an ignored one is not read.
    suspensions: BTreeMap<UnitId, Suspension>,
    ignored_until: BTreeMap<UnitId, Monotonic>,
    /// Runs only while frames arrive, so that a jamming burst does not look like a dead relay.
    activity: Duration,
    active_at: Monotonic,
    is_congested: bool,
    /// Rises with time while the channel is congested, and falls otherwise.
    congested_time: Duration,
    refreshed_at: Monotonic,
    arrivals: Arrivals,
    merging_until: Monotonic,
    /// When any stream was last corrupt.
    forged_at: Option<Monotonic>,
    next_lag_check_at: Monotonic,
    /// The node has not listened for a while, and must not judge streams by what it has missed.
    has_missed_frames: bool,
}

#[derive(Clone, Copy, Default)]
struct Suspension {
    until: Monotonic,
    duration: Duration,
    /// Confirmations do not lift it, because the relay withholds from others.
    is_firm: bool,
}

impl Peers {
    pub fn get_activity(&self) -> Duration {
        self.activity
    }

    pub fn note_activity(&mut self, now: Monotonic) {
        self.has_missed_frames |= now - self.active_at > BLACKOUT_SPAN;
        self.activity += (now - self.active_at).min(MAX_ACTIVITY_STEP);
        self.active_at = now;
    }

    pub fn note_heard(&mut self, now: Monotonic, unit: UnitId) {
        self.note_activity(now);
        if let Some(peer) = self.heard.get_mut(&unit) {
            (peer.heard_at, peer.heard_at_activity) = (now, self.activity);
        }
    }

    /// Takes the members of a bundle from the relay, and whether it resolved.
    pub fn note_supply(
        &mut self,
        context: &Context,
        supply: Supply,
        slot: Slot,
        members: &[(UnitId, u8)],
        has_resolved: bool,
    ) {
        if let Some(peer) = self.heard.get_mut(&supply.relay) {
            peer.coverage
                .note_supply(context, self.activity, slot, members);
            if (1..=MAX_HOP_COUNT).contains(&supply.hop_count) {
                peer.note_forwarding(self.activity);
            }
            // Signed frames make the relay answerable for whatever else is wrong.
            if supply.was_signed {
                peer.corrupt_since = None;
            }
            if has_resolved {
                (peer.supplied_at, peer.corrupt_since) = (supply.received_at, None);
            }
        }
    }

    /// Takes a new bundle that arrived `age` ago, and that every relay should forward.
    pub fn note_arrival(
        &mut self,
        bundle: &VerifiedBundle,
        age: Duration,
        supplier: UnitId,
        hop_count: u8,
    ) {
        let activity = self.activity.saturating_sub(age);
        if self
            .arrivals
            .add_bundle(activity, bundle, supplier, hop_count == 0)
            >= MERGE_UNIT_COUNT
        {
            self.merging_until = self.active_at + MERGE_SPAN;
        }
    }

    /// Takes the relay's new digest, which shows a heal before any update does.
    pub fn note_digest(&mut self, context: &Context, unit: UnitId, survey: &Survey) {
        let now = context.time.now;
        // In a failover, each relay lacks different units for a moment.
        let is_gone = |index: &usize| {
            let head_slot = get_head_slot(&context.replica.chains, UnitId(*index as u16));
            head_slot < get_silence_cutoff(context, context.time.slot)
        };
        let is_foreign = |peer: &Peer| {
            now - peer.first_heard_at < SETTLING_SPAN
                && !survey.is_starved
                && peer
                    .announce
                    .digest
                    .live
                    .difference(&survey.live)
                    .filter(is_gone)
                    .count()
                    >= MERGE_UNIT_COUNT
                && survey.live.difference_count(&peer.announce.digest.live) >= MERGE_UNIT_COUNT
        };
        if let Some(peer) = self.heard.get_mut(&unit).filter(|peer| is_foreign(peer)) {
            peer.bridge.note_foreign_digest(now);
            self.merging_until = now + MERGE_SPAN;
        }
    }

    /// Returns whether many units have just come back, so that every relay lacks some and is slow.
    pub fn is_merging(&self, now: Monotonic) -> bool {
        now < self.merging_until
    }

    /// Returns whether the relay is new.
    pub fn add_announce(
        &mut self,
        context: &Context,
        unit: UnitId,
        announce: Announce,
        state: RelayState,
    ) -> bool {
        let now = context.time.now;
        let is_new = self
            .heard
            .get(&unit)
            .is_none_or(|peer| peer.state.session != state.session);
        let has_room = self.heard.len() < MAX_PEER_COUNT;
        self.note_dropped_neighbours(now, unit, &state.neighbours);
        match self.heard.get_mut(&unit) {
            Some(peer) if is_new => peer.restart(now, announce, state),
            Some(peer) => peer.update_announce(now, announce, state),
            None if has_room => drop(
                self.heard
                    .insert(unit, Peer::new(unit, now, announce, state)),
            ),
            None => return false,
        }
        self.note_heard(now, unit);
        if let Some(peer) = self.heard.get_mut(&unit) {
            peer.announced_at_activity = self.activity;

            if is_new {
                peer.idle_at_activity = self.activity;
                peer.coverage.restart(context, self.activity);
            }
        }
        is_new
    }

    /// Forgets silent relays and judges congestion anew.
    pub fn refresh(&mut self, context: &Context, survey: &Survey, primary: Option<UnitId>) {
        let now = context.time.now;
        // A dead relay is not idle either, but it is not heard.
        let is_busy = |peer: &&Peer| {
            self.is_busy(peer)
                && (peer.state.is_congested
                    || peer.state.is_answering
                    || peer.heard_at_activity > peer.idle_at_activity + BUSY_SPAN / 2)
                && now - peer.heard_at < BLACKOUT_LIMIT
        };
        // Relays that have failed would dilute the majority.
        let is_counted = |peer: &&Peer| {
            !peer.is_replaced
                && !peer.is_copied
                && !peer.coverage.is_stream_empty()
                && now - peer.heard_at < BLACKOUT_LIMIT + get_queueing_allowance(peer)
        };
        let counted = || self.heard.values().filter(is_counted);
        self.is_congested = counted().filter(is_busy).count() * 2 >= counted().count().max(3)
            || context.send_queue.is_yielding
                && self.heard.values().any(|peer| peer.state.is_congested)
            || context.is_grounded && context.is_starting() && !context.is_electing();
        let elapsed = (now - std::mem::replace(&mut self.refreshed_at, now)).min(MAX_ACTIVITY_STEP);
        self.congested_time = if self.is_congested {
            (self.congested_time + elapsed).min(OVERLOAD_DELAY * 2)
        } else {
            self.congested_time.saturating_sub(elapsed)
        };
        if now >= self.next_lag_check_at && context.may_forward {
            self.next_lag_check_at = now + LAG_CHECK_INTERVAL;
            // Each grounded relay carries a different part of the updates.
            if !(context.is_grounded && self.is_congested) {
                self.check_lags(context, survey, primary);
            }
            self.mark_copied(context);
            self.mark_replaced(now);
            if context.schedule.cadence > 1 {
                self.mark_left_out(context);
            }
        }
        self.heard
            .retain(|_, peer| now - peer.heard_at < PEER_TIMEOUT + get_queueing_allowance(peer));
    }

    pub fn forget_relays(&mut self) {
        self.heard.clear();
        (self.is_congested, self.congested_time) = (false, Duration::ZERO);
    }

    pub fn is_audible(&self, now: Monotonic, peer: &Peer) -> bool {
        let allowance = get_queueing_allowance(peer).max(if self.is_congested {
            CONGESTION_ALLOWANCE
        } else {
            Duration::ZERO
        });
        let burst_allowance = ms((peer.peak_interval_ms * PEAK_FRAME_COUNT) as u64)
            .saturating_sub(SILENCE_LIMIT / 2)
            .min(SILENCE_LIMIT);
        // Beyond the design loss, as many frames in a row are lost much more often.
        let limit = SILENCE_LIMIT.mul_f64((1.0 + 4.0 * (peer.loss - DESIGN_LOSS)).clamp(1.0, 1.6));
        self.activity - peer.heard_at_activity < limit + allowance.max(burst_allowance)
            && now - peer.heard_at < BLACKOUT_LIMIT + allowance
    }

    /// Returns the relays that are audible and not suspended.
    pub fn iter_working(&self, now: Monotonic) -> impl Iterator<Item = (UnitId, &Peer)> {
        let peers = self.heard.iter().map(|(unit, peer)| (*unit, peer));
        peers.filter(move |(unit, _)| self.is_working(now, *unit))
    }

    pub fn is_working(&self, now: Monotonic, unit: UnitId) -> bool {
        self.heard.get(&unit).is_some_and(|peer| {
            self.is_audible(now, peer)
                && !peer.is_unreadable(now)
                && now - peer.announced_at < ANNOUNCE_TIMEOUT + 4 * get_queueing_allowance(peer)
        }) && !self.is_suspended(now, unit)
    }

    /// Returns the working relays that are not about to retire.
    pub fn iter_usable(&self, now: Monotonic) -> impl Iterator<Item = (UnitId, &Peer)> {
        self.iter_working(now)
            .filter(|(_, peer)| !peer.state.is_retiring)
    }

    /// Returns whether the relay has had more to send than airtime for a while.
    pub fn is_busy(&self, peer: &Peer) -> bool {
        // A relay that only says so, and sends little, is not.
        peer.symbol_share > MIN_BUSY_SYMBOL_SHARE
            && peer.symbol_fill > MIN_BUSY_SYMBOL_FILL
            && (peer.state.is_congested
                || peer.state.is_answering
                || self.activity - peer.idle_at_activity > BUSY_SPAN)
    }

    /// Returns a relay that has recently stopped working, and that nobody has replaced.
    pub fn find_failed(&self, now: Monotonic) -> Option<UnitId> {
        (self.heard.iter())
            .filter(|(_, peer)| {
                !peer.is_replaced
                    && !peer.is_copied
                    && !peer.state.is_retiring
                    && (PEER_TIMEOUT / 10..PEER_TIMEOUT).contains(&(now - peer.worked_at))
            })
            .max_by_key(|(_, peer)| peer.state.follower_count)
            .map(|(unit, _)| *unit)
    }

    /// A full channel slows a stream, but does not stop it.
    pub fn is_forwarding(&self, peer: &Peer) -> bool {
        self.activity
            < peer.forwarded_at_activity
                + FORWARDING_SPAN
                    * (1 + u32::from(self.is_congested || self.is_merging(self.active_at)))
    }

    /// Returns whether this node loses so many frames that it can judge no relay, and be none.
    pub fn is_jammed(&self) -> bool {
        const MAX_LOSS: f64 = 0.7;
        let latest = self.heard.values().max_by_key(|peer| peer.heard_at);
        latest.is_some_and(|peer| peer.recent_loss > MAX_LOSS)
            && self
                .heard
                .values()
                .filter(|peer| peer.recent_loss > MAX_LOSS - 0.15)
                .count()
                * 2
                >= self.heard.len()
    }

    pub fn is_hearing(&self, now: Monotonic) -> bool {
        now - self.active_at < SILENCE_LIMIT * 2 / 3
    }

    pub fn hears_new_relay(&self, now: Monotonic) -> bool {
        (self.iter_working(now)).any(|(_, peer)| now - peer.first_heard_at < SETTLING_SPAN / 2)
    }

    pub fn hears_busy_relay(&self, now: Monotonic) -> bool {
        (self.heard.values()).any(|peer| self.is_audible(now, peer) && self.is_busy(peer))
    }

    /// Returns whether most relays in range are busy, and two at least, since one may be a rogue.
    /// Delay then proves nothing against any of them, and every reaction to it would add load.
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    /// Returns whether congestion has lasted too long to pass by itself.
    pub fn is_overloaded(&self) -> bool {
        self.congested_time > OVERLOAD_DELAY
    }

    pub fn note_idle(&mut self, unit: UnitId) {
        if let Some(peer) = self.heard.get_mut(&unit) {
            peer.idle_at_activity = self.activity;
            if !peer.is_stalled() {
                peer.coverage.note_drained(self.activity);
            }
        }
    }

    pub fn note_drained(&mut self, unit: UnitId) {
        if let Some(peer) = self.heard.get_mut(&unit)
            && std::mem::take(&mut peer.has_drained)
        {
            peer.coverage.note_drained(self.activity);
        }
    }

    /// Returns whether no frame has arrived for longer than the relays in range explain.
    pub fn is_blacked_out(&self, now: Monotonic) -> bool {
        const SIX_HEARTBEATS: Duration = ms(150);
        const TWO_DWELLS: Duration = ms(20);
        let span = SIX_HEARTBEATS.checked_div(self.heard.len() as u32);
        span.is_some_and(|span| {
            (span + TWO_DWELLS..BLACKOUT_LIMIT).contains(&(now - self.active_at))
        })
    }

    /// Takes the lower median, because a relay that is only replayed here has more loss than any link.
    pub fn get_usual_loss(&self) -> Option<f64> {
        let mut losses: Vec<_> = self.heard.values().map(|peer| peer.loss).collect();
        losses.sort_unstable_by(f64::total_cmp);
        losses.get(losses.len().saturating_sub(1) / 2).copied()
    }
}

/// Extends timeouts for a relay whose frames wait long for airtime.
pub fn get_queueing_allowance(peer: &Peer) -> Duration {
    ms(((peer.frame_interval_ms * 12.0) as u64).min(3000)).saturating_sub(SILENCE_LIMIT)
}
