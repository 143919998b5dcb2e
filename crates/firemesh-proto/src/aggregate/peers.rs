//! The relays that this node hears, and which of them it avoids.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

use super::context::{Context, ms};
use super::intake::Supply;
use super::peer::Peer;
use super::wire::announce::{Announce, RelayState};

const MAX_PEER_COUNT: usize = 64;
const PEER_TIMEOUT: Duration = ms(2500);
/// A relay sends ten frames or more in this time. It is measured on the activity clock.
const SILENCE_LIMIT: Duration = ms(300);
/// The same on the real clock, above the longest jamming burst that leaves a link intact.
const BLACKOUT_LIMIT: Duration = ms(650);
/// The most that one gap between frames adds to the activity clock.
const MAX_ACTIVITY_STEP: Duration = ms(60);
const CONGESTION_ALLOWANCE: Duration = ms(400);
/// A longer gap between any frames is a pause or a long jamming burst.
const BLACKOUT_SPAN: Duration = ms(550);
/// A node that is catching up cannot tell what a relay has sent.
const AUDIT_START: Duration = ms(3000);
const MIN_BUSY_SYMBOL_SHARE: f64 = 0.35;
const BUSY_SPAN: Duration = ms(450);
const MIN_SHUN_DURATION: Duration = ms(4000);
const MAX_SHUN_DURATION: Duration = ms(60_000);

#[derive(Default)]
pub struct Peers {
    pub heard: BTreeMap<UnitId, Peer>,
    /// The roster bounds both maps. A shunned relay is not followed; an ignored one is not read.
    shuns: BTreeMap<UnitId, Shun>,
    ignored_until: BTreeMap<UnitId, Monotonic>,
    /// Runs only while frames arrive, so that a jamming burst does not look like a dead relay.
    activity: Duration,
    active_at: Monotonic,
    is_congested: bool,
}

#[derive(Clone, Copy, Default)]
struct Shun {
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
        if now - self.active_at > BLACKOUT_SPAN {
            self.restart_audits(now);
        }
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
        now: Monotonic,
        supply: Supply,
        members: &[(UnitId, u8)],
        has_resolved: bool,
    ) {
        if let Some(peer) = self.heard.get_mut(&supply.relay) {
            peer.audit.note_supply(now, members, supply.hop_count);
            peer.supplied_at = if has_resolved { now } else { peer.supplied_at };
        }
    }

    /// Compares the relay's new digest with what it has sent.
    pub fn audit(&mut self, context: &Context, unit: UnitId) {
        let (now, is_congested) = (context.time.now, self.is_congested);
        let is_busy = self.heard.get(&unit).is_some_and(|peer| self.is_busy(peer));
        let Some(peer) = self.heard.get_mut(&unit) else {
            return;
        };
        if is_congested
            || !context.may_forward
            || context.get_listening_time() < AUDIT_START + 2 * context.schedule.start_extension
        {
            peer.audit.restart(now);
        } else if peer.pull.is_refusing(now) && !is_busy {
            self.shun_for_withholding(now, unit, "pull");
        } else {
            peer.audit
                .note_claims(context, &peer.announce, &peer.state, is_busy);
        }
    }

    fn shun_for_withholding(&mut self, now: Monotonic, unit: UnitId, evidence: &str) {
        if !self.is_shunned(now, unit) {
            tracing::debug!(evidence, %unit, "relay withholds updates");
        }
        self.shun(now, unit, true);
    }

    /// Starts every audit over, because this node has not been listening.
    fn restart_audits(&mut self, now: Monotonic) {
        self.heard
            .values_mut()
            .for_each(|peer| peer.audit.restart(now));
    }

    /// Returns whether the relay is new.
    pub fn add_announce(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        announce: Announce,
        state: RelayState,
    ) -> bool {
        let is_new = self
            .heard
            .get(&unit)
            .is_none_or(|peer| peer.state.session != state.session);
        let has_room = self.heard.len() < MAX_PEER_COUNT;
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
        if is_new {
            self.note_idle(unit);
        }
        is_new
    }

    /// Forgets silent relays and judges congestion anew.
    pub fn refresh(&mut self, now: Monotonic) {
        // A dead relay is not idle either, but it is not heard.
        let is_busy = |peer: &&Peer| {
            self.is_busy(peer)
                && (peer.state.is_congested
                    || peer.state.is_answering
                    || peer.heard_at_activity > peer.idle_at_activity + BUSY_SPAN / 2)
                && now - peer.heard_at < BLACKOUT_LIMIT
        };
        self.is_congested =
            self.heard.values().filter(is_busy).count() * 2 >= self.heard.len().max(3);
        let withholding: Vec<_> = self
            .heard
            .iter_mut()
            .filter_map(|(unit, peer)| {
                let is_stalled = peer.is_stalled();
                peer.audit.take_verdict(now, is_stalled).then_some(*unit)
            })
            .collect();
        for unit in withholding {
            if !self.is_congested {
                self.shun_for_withholding(now, unit, "digest");
            }
        }
        self.heard
            .retain(|_, peer| now - peer.heard_at < PEER_TIMEOUT + get_queueing_allowance(peer));
    }

    pub fn is_audible(&self, now: Monotonic, peer: &Peer) -> bool {
        let allowance = get_queueing_allowance(peer).max(if self.is_congested {
            CONGESTION_ALLOWANCE
        } else {
            Duration::ZERO
        });
        self.activity - peer.heard_at_activity < SILENCE_LIMIT + allowance
            && now - peer.heard_at < BLACKOUT_LIMIT + allowance
    }

    /// Returns the relays that are audible and not shunned.
    pub fn iter_working(&self, now: Monotonic) -> impl Iterator<Item = (UnitId, &Peer)> {
        let peers = self.heard.iter().map(|(unit, peer)| (*unit, peer));
        peers.filter(move |(unit, peer)| {
            self.is_audible(now, peer) && !self.is_shunned(now, *unit) && !peer.is_unreadable(now)
        })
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
            && (peer.state.is_congested
                || peer.state.is_answering
                || self.activity - peer.idle_at_activity > BUSY_SPAN)
    }

    /// Returns whether most relays in range are busy, and two at least, since one alone may lie.
    /// Delay then proves nothing against any of them, and every reaction to it would add load.
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    pub fn note_idle(&mut self, unit: UnitId) {
        if let Some(peer) = self.heard.get_mut(&unit) {
            peer.idle_at_activity = self.activity;
        }
    }

    pub fn pardon(&mut self, now: Monotonic, unit: UnitId) {
        if let Some(shun) = self.shuns.get_mut(&unit).filter(|shun| !shun.is_firm) {
            shun.until = shun.until.min(now);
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

    pub fn get_mean_loss(&self) -> Option<f64> {
        let losses = self.heard.values().map(|peer| peer.loss);
        (!self.heard.is_empty()).then(|| losses.sum::<f64>() / self.heard.len() as f64)
    }

    /// The first shun is short, because a busy honest relay can earn one. Each repeat is longer.
    pub fn shun(&mut self, now: Monotonic, unit: UnitId, is_firm: bool) {
        let shun = self.shuns.entry(unit).or_default();
        if now >= shun.until {
            let is_repeat = now - shun.until < MAX_SHUN_DURATION;
            shun.duration = if is_repeat {
                (shun.duration * 4).clamp(MIN_SHUN_DURATION, MAX_SHUN_DURATION)
            } else {
                MIN_SHUN_DURATION
            };
        }
        (shun.until, shun.is_firm) = (
            now + shun.duration.max(if is_firm {
                MAX_SHUN_DURATION / 2
            } else {
                Duration::ZERO
            }),
            is_firm,
        );
    }

    /// An empty stream counts only until its next symbol, because unsigned frames prove nothing.
    pub fn is_shunned(&self, now: Monotonic, unit: UnitId) -> bool {
        self.shuns.get(&unit).is_some_and(|shun| now < shun.until)
            || self
                .heard
                .get(&unit)
                .is_some_and(|peer| peer.audit.is_stream_empty())
    }

    pub fn is_ignored(&self, now: Monotonic, unit: UnitId) -> bool {
        self.ignored_until
            .get(&unit)
            .is_some_and(|until| now < *until)
    }

    /// Reacts to invalid data in a relay's name. Only signed frames put the blame on the relay.
    pub fn report_corruption(&mut self, now: Monotonic, unit: UnitId, was_signed: bool) {
        tracing::debug!(%unit, was_signed, "corrupt stream");
        if was_signed {
            self.heard.remove(&unit);
            self.ignored_until.insert(unit, now + MAX_SHUN_DURATION);
        } else if let Some(peer) = self
            .heard
            .get_mut(&unit)
            .filter(|peer| !(peer.is_signing(now) && peer.is_accountable(now)))
        {
            peer.note_forgery(now);
            peer.reset_stream();
        }
    }
}

/// Extends timeouts for a relay whose frames wait long for airtime.
pub fn get_queueing_allowance(peer: &Peer) -> Duration {
    ms(((peer.frame_interval_ms * 12.0) as u64).min(3000)).saturating_sub(SILENCE_LIMIT)
}
