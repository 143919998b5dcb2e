//! Judges each relay's stream against the other streams and against its own claims.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

use super::{FORWARDING_SPAN, Peers, SETTLING_SPAN, SILENCE_LIMIT};
use crate::aggregate::context::{Context, ms};
use crate::aggregate::coverage::Arrival;
use crate::aggregate::peer::{DESERTION_SPAN, Peer};
use crate::aggregate::survey::Survey;

/// How long after its arrival an update is due in a stream that has not drained since.
const STREAM_DELAY: Duration = ms(700);
const CONGESTED_STREAM_DELAY: Duration = ms(1500);
/// How much more of the recent updates than the best stream another may lack. The second is for a
/// stream that is busy or that this node has not decoded whole.
const LAG_TOLERANCE: f64 = 0.3;
const WIDE_LAG_TOLERANCE: f64 = 0.65;
const SKIP_MEMORY: Duration = ms(1500);
/// Time for a relay to get a gateway to the relays that it does not hear.
const GATEWAY_DELAY: Duration = ms(1400);
/// A relay's slack for late arrivals, and the age of its survey.
const CLAIM_SLACK: Duration = ms(480);
/// A deserted relay's stream lacks this share of the units, each for this long.
const MIN_DESERTED_SHARE: f64 = 0.1;
const DESERTION_SLACK: Duration = ms(200);
const RETRACTION_DELAY: Duration = ms(250);
/// A node that is catching up cannot tell what a relay has sent.
const AUDIT_START: Duration = ms(3500);
/// Time for a relay in whose name frames were forged to sign its own, and to send a bundle.
const RECOVERY_DELAY: Duration = ms(500);
const CATCH_UP_SPAN: Duration = ms(4500);
const LAG_MEMORY: Duration = ms(2000);

impl Peers {
    /// Notes each relay whose stream lacks much more than the best of the others.
    pub(super) fn check_lags(
        &mut self,
        context: &Context,
        survey: &Survey,
        primary: Option<UnitId>,
    ) {
        let (now, live_count) = (context.time.now, survey.live.count_ones(..));
        let delay = if self.is_congested {
            CONGESTED_STREAM_DELAY
        } else {
            STREAM_DELAY
        };
        let due_activity = self
            .activity
            .saturating_sub(delay + context.schedule.jitter_allowance);
        if std::mem::take(&mut self.has_missed_frames) || self.is_jammed() {
            (self.heard.values_mut())
                .for_each(|peer| peer.coverage.restart(context, self.activity));
        }
        // New relays catch up, which delays every stream for a moment.
        let new_count = (self.heard.values())
            .filter(|peer| now - peer.first_heard_at < SETTLING_SPAN)
            .count();
        let is_starting =
            context.get_listening_time() < AUDIT_START + 2 * context.schedule.start_extension;
        // Under fading, one of a hundred followers can go without repair by chance.
        let has_own_gap = |unit: UnitId, peer: &Peer| {
            peer.is_stalled()
                || peer.skipped_at.is_some_and(|at| now - at < SKIP_MEMORY)
                    && (!peer.was_repair_refused || primary == Some(unit))
        };
        let measure = |(unit, peer): (&UnitId, &Peer)| {
            let is_forwarding = self.is_forwarding(peer);
            let is_unclear = is_forwarding
                && (self.is_congested || new_count >= 2 || self.is_busy(peer))
                || has_own_gap(*unit, peer);
            let is_excused = |arrival: &Arrival| {
                arrival.supplier == *unit || self.is_excused(peer, arrival, primary)
            };
            let lag = (peer.coverage).compute_lag(
                &self.arrivals,
                due_activity,
                live_count / 2,
                is_excused,
            );
            // A relay that lacks units says so at once, so an older digest stands after a while.
            let claimed_at = peer
                .announced_at_activity
                .max(self.activity.saturating_sub(RETRACTION_DELAY));
            let withheld_share = peer.coverage.compute_withheld_share(
                &peer.announce.digest.live,
                claimed_at.saturating_sub(CLAIM_SLACK + 2 * context.schedule.jitter_allowance),
            );
            let tolerance = if self.is_merging(now) && is_forwarding {
                1.0
            } else if is_unclear {
                WIDE_LAG_TOLERANCE
            } else {
                LAG_TOLERANCE
            };
            (
                lag,
                tolerance,
                withheld_share > tolerance
                    && !(self.is_congested && is_forwarding || self.is_overloaded() || is_starting),
            )
        };
        let is_overloaded = self.is_overloaded();
        let measures: Vec<_> = self.heard.iter().map(measure).collect();
        // Where every stream lags, the channel is full. One stream alone has only its claims to meet.
        let best_lag = (measures.iter()).map(|(lag, ..)| *lag).fold(1.0, f64::min);
        for ((unit, peer), (lag, tolerance, is_withholding)) in self.heard.iter_mut().zip(measures)
        {
            peer.lag = lag;
            peer.withholding_since =
                is_withholding.then(|| peer.withholding_since.unwrap_or(self.activity));
            // The claim may be for updates that the relay has only just received.
            let has_withheld = peer.withholding_since.is_some_and(|since| {
                peer.coverage.has_drained_since(since + ms(60))
                    || self.activity > since + STREAM_DELAY / 2
            });
            let is_corrupt = peer
                .corrupt_since
                .is_some_and(|since| self.activity > since + RECOVERY_DELAY);
            // Where one relay collects nearly every unit, it has nothing to forward for a whole period.
            let is_deserted = context.schedule.cadence > 1
                && !is_starting
                && peer.is_deserted(
                    now,
                    self.activity,
                    survey.count_joiners(now, DESERTION_SPAN),
                )
                && peer.coverage.compute_withheld_share(
                    &peer.announce.digest.live,
                    self.activity.saturating_sub(DESERTION_SLACK),
                ) > MIN_DESERTED_SHARE;
            if lag - best_lag > tolerance && !is_overloaded
                || has_withheld
                || is_corrupt
                || is_deserted
            {
                if now >= peer.lagging_until && now - peer.heard_at < SILENCE_LIMIT {
                    tracing::debug!(%unit, has_withheld, is_corrupt, is_deserted, "lagging relay");
                }
                peer.is_lag_own = has_own_gap(*unit, peer)
                    || peer.is_lag_own
                        && now < peer.lagging_until
                        && peer.forwarded_at_activity + FORWARDING_SPAN > self.activity;
                peer.lagging_until = now + LAG_MEMORY;
            }
        }
    }

    /// Returns whether `peer` may have had no way to receive the bundle yet.
    fn is_excused(&self, peer: &Peer, arrival: &Arrival, primary: Option<UnitId>) -> bool {
        // A relay can show its own bundles to its followers alone.
        let may_be_private = || {
            arrival.is_first_hand
                && primary == Some(arrival.supplier)
                && !(self.heard.iter()).any(|(unit, other)| {
                    *unit != arrival.supplier && other.coverage.has_carried(arrival)
                })
        };
        // After a heal, the relays of the other side first have to fetch this side's units.
        let is_catching_up = self.active_at - peer.first_heard_at < CATCH_UP_SPAN
            && arrival
                .get_first_unit()
                .is_some_and(|unit| peer.coverage.get_supplied_slot(unit) == 0);
        is_catching_up
            || self.activity < arrival.activity + GATEWAY_DELAY
                && (!peer.state.neighbours.contains(&arrival.supplier) || may_be_private())
    }

    /// Relays hear each other's streams as non-followers do, and so notice first when one is empty.
    pub(super) fn note_dropped_neighbours(
        &mut self,
        now: Monotonic,
        witness: UnitId,
        neighbours: &[UnitId],
    ) {
        let previous = (self.heard.get(&witness))
            .filter(|_| self.is_working(now, witness))
            .map(|peer| peer.state.neighbours.clone())
            .unwrap_or_default();
        for (unit, peer) in &mut self.heard {
            if neighbours.contains(unit) {
                peer.dropped_by.retain(|(other, _)| *other != witness);
            } else if previous.contains(unit) && !peer.state.is_retiring {
                peer.dropped_by.truncate(1);
                peer.dropped_by.insert(0, (witness, now));
            }
        }
    }

    /// Returns whether the relay may seem to lag only because this node has lost part of its stream.
    pub fn is_only_undecoded(&self, now: Monotonic, unit: UnitId) -> bool {
        self.heard.get(&unit).is_some_and(|peer| {
            self.is_audible(now, peer)
                && peer.corrupt_since.is_none()
                && !peer.coverage.is_stream_empty()
                && !peer.is_replaced
                && now < peer.lagging_until
                && peer.is_lag_own
        })
    }
}
