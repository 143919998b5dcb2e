//! Which relays this node avoids or ignores, and for how long. Only a proof makes a key untrusted.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

use super::{BLACKOUT_LIMIT, Peers, SETTLING_SPAN, SILENCE_LIMIT};
use crate::aggregate::context::ms;
use crate::aggregate::peer::Peer;
use crate::aggregate::survey::Survey;

const FORGERY_SPAN: Duration = ms(10_000);
/// A successor may stop at once for another that this node does not hear.
const REPLACEMENT_MEMORY: Duration = ms(2000);
const PRETENCE_SPAN: Duration = ms(1500);
const MIN_SUSPENSION_DURATION: Duration = ms(4000);
const MAX_SUSPENSION_DURATION: Duration = ms(60_000);
/// For a relay that has signed corrupt data. Each new reading of its stream disturbs every listener.
const IGNORE_DURATION: Duration = ms(600_000);

impl Peers {
    /// The first suspension is short, because a busy honest relay can earn one. Each repeat is longer.
    pub fn suspend(&mut self, now: Monotonic, unit: UnitId, is_firm: bool) {
        let suspension = self.suspensions.entry(unit).or_default();
        if now >= suspension.until {
            let is_repeat = now - suspension.until < MAX_SUSPENSION_DURATION;
            suspension.duration = if is_repeat {
                (suspension.duration * 4).clamp(MIN_SUSPENSION_DURATION, MAX_SUSPENSION_DURATION)
            } else {
                MIN_SUSPENSION_DURATION
            };
        }
        (suspension.until, suspension.is_firm) = (now + suspension.duration, is_firm);
    }

    pub fn lift_suspension(&mut self, now: Monotonic, unit: UnitId) {
        if let Some(suspension) = self
            .suspensions
            .get_mut(&unit)
            .filter(|suspension| !suspension.is_firm)
        {
            suspension.until = suspension.until.min(now);
        }
    }

    /// An empty stream counts only until its next symbol, because unsigned frames prove nothing.
    pub fn is_suspended(&self, now: Monotonic, unit: UnitId) -> bool {
        self.suspensions
            .get(&unit)
            .is_some_and(|suspension| now < suspension.until)
            || self.heard.get(&unit).is_some_and(|peer| {
                now < peer.lagging_until
                    || peer.is_replaced
                    || peer.is_copied
                    || peer.coverage.is_stream_empty()
            })
    }

    pub fn is_ignored(&self, now: Monotonic, unit: UnitId) -> bool {
        self.ignored_until
            .get(&unit)
            .is_some_and(|until| now < *until)
    }

    /// Reacts to invalid data in a relay's name. Only signed frames put the blame on the relay.
    pub fn report_corruption(&mut self, now: Monotonic, unit: UnitId, was_signed: bool) {
        tracing::debug!(%unit, was_signed, "corrupt stream");
        self.forged_at = Some(now);
        if was_signed {
            self.heard.remove(&unit);
            self.ignored_until.insert(unit, now + IGNORE_DURATION);
        } else if let Some(peer) = self
            .heard
            .get_mut(&unit)
            .filter(|peer| !(peer.is_signing(now) && peer.is_accountable(now)))
        {
            peer.note_forgery(now);
            peer.corrupt_since.get_or_insert(self.activity);
            peer.reset_stream();
        }
    }

    /// Returns whether the relay has recently been caught withholding, however well it seems to work now.
    pub fn is_distrusted(&self, now: Monotonic, unit: UnitId) -> bool {
        (self.suspensions.get(&unit)).is_some_and(|suspension| {
            suspension.is_firm && now - suspension.until < MAX_SUSPENSION_DURATION
        }) || self.heard.get(&unit).is_some_and(|peer| {
            self.may_be_impersonated(now, peer)
                || peer
                    .replaced_at
                    .is_some_and(|at| now - at < REPLACEMENT_MEMORY)
        })
    }

    /// Copies of a relay's frames make it heard far beyond its range. One that is in range signs on request.
    fn may_be_impersonated(&self, now: Monotonic, peer: &Peer) -> bool {
        let has_appeared = peer.was_joined_late
            && now - peer.first_heard_at < SETTLING_SPAN
            && self.is_forger_near(now);
        peer.corrupt_since.is_some()
            || (has_appeared || peer.has_seen_forgery(now)) && !peer.is_signing(now)
    }

    pub(super) fn is_forger_near(&self, now: Monotonic) -> bool {
        self.forged_at.is_some_and(|at| now - at < FORGERY_SPAN)
    }

    /// Returns whether the relay has long claimed most of the fleet without working.
    pub fn is_pretending(&self, now: Monotonic, unit: UnitId, survey: &Survey) -> bool {
        self.heard.get(&unit).is_some_and(|peer| {
            now - peer.worked_at > PRETENCE_SPAN
                && (peer.is_replaced || now < peer.lagging_until || peer.coverage.is_stream_empty())
                && peer.announce.digest.live.count_ones(..) * 2 > survey.live.count_ones(..)
        })
    }

    /// Returns whether the relay has failed in a way that a full channel does not explain.
    pub fn has_stopped_forwarding(&self, now: Monotonic, unit: UnitId) -> bool {
        self.is_ignored(now, unit)
            || self.heard.get(&unit).is_some_and(|peer| {
                peer.coverage.is_stream_empty()
                    || self.is_suspended(now, unit)
                        && !self.is_forwarding(peer)
                        && !peer.is_stalled()
            })
    }

    /// Returns whether a relay in range is known to take airtime and do no work.
    pub fn hears_rogue_relay(&self, now: Monotonic) -> bool {
        self.heard.keys().any(|unit| self.is_distrusted(now, *unit))
            || self.iter_ignored(now).next().is_some()
    }

    /// Returns the relays that are heard or ignored.
    pub fn iter_known(&self, now: Monotonic) -> impl Iterator<Item = UnitId> {
        self.heard.keys().copied().chain(self.iter_ignored(now))
    }

    fn iter_ignored(&self, now: Monotonic) -> impl Iterator<Item = UnitId> {
        (self.ignored_until.iter())
            .filter(move |(_, until)| now < **until)
            .map(|(unit, _)| *unit)
    }

    /// Returns the relays that are heard and suspended, and those that are ignored.
    pub fn iter_failed(&self, now: Monotonic) -> impl Iterator<Item = UnitId> {
        let suspended = (self.heard.iter()).filter(move |(unit, peer)| {
            self.is_suspended(now, **unit)
                && !peer.is_copied
                && now - peer.heard_at < BLACKOUT_LIMIT
        });

        suspended
            .map(|(unit, _)| *unit)
            .chain(self.iter_ignored(now))
    }

    /// A censor's victims see a complete stream, so they accept the claim of a successor that works.
    pub(super) fn mark_replaced(&mut self, now: Monotonic) {
        self.heard
            .values_mut()
            .for_each(|peer| peer.is_replaced = false);
        let working: Vec<_> = self.iter_working(now).map(|(unit, _)| unit).collect();
        let replaced: Vec<_> = (self.iter_working(now))
            .filter_map(|(_, peer)| peer.state.sponsor.filter(|_| peer.state.is_successor))
            .collect();
        for (unit, peer) in &mut self.heard {
            peer.is_replaced = replaced.contains(unit);
            if peer.is_replaced {
                peer.replaced_at = Some(now);
            }
            if working.contains(unit) {
                peer.worked_at = now;
            } else if peer.is_replaced
                && now - peer.worked_at > PRETENCE_SPAN
                && now - peer.heard_at < SILENCE_LIMIT
            {
                // Its victims must not return to it when the successor is gone.
                let suspension = self.suspensions.entry(*unit).or_default();
                (suspension.until, suspension.is_firm) = (suspension.until.max(now), true);
            }
        }
    }
}
