//! Signs the node's own runs, and sends each to one collector until that has it.
//!
//! A run that was lost is not sent in a later slot, where it would need a bundle of its own. The
//! origin signs a new one.

use firemesh_link::budget::Budget;
use firemesh_link::radio::Ticket;
use firemesh_log::{VerifiedBundle, encode_bundle};
use firemesh_replica::item::encode_bundle_item;
use firemesh_types::{FrameType, Slot, UnitId, UnitKind};
use rand::Rng;

use crate::context::{Context, Received, to_own_item};
use crate::parameters::*;
use crate::plan::compute_rendezvous_hash;
use crate::rounds::RoundTiming;
use crate::state::peers::Peer;
use crate::tasks::collector::Collector;
use crate::tasks::puller::Puller;
use crate::tasks::surveyor::Surveyor;
use crate::wire::poll::Poll;
use crate::wire::uplink::Uplink;

#[derive(Default)]
pub struct Origin {
    run: Option<OwnRun>,
    was_last_bundled: bool,
    /// The slot in which the node last decided whether to sign.
    decided_slot: Slot,
    blind_budget: Budget,
    /// The earlier runs that were in no bundle when the next was signed, with their collectors.
    unconfirmed: Vec<(Slot, UnitId)>,
    /// The collectors that lost a run, once for each, and until when that counts.
    failures: Vec<(UnitId, Ms)>,
}

struct OwnRun {
    bundle: VerifiedBundle,
    collector: Option<UnitId>,
    /// The collector that lost the previous run, or has not answered this one.
    failed_collector: Option<UnitId>,
    due_ms: Ms,
    sent_ms: Ms,
    sent_count: u8,
    timeout_count: u8,
    /// True if the run replaces a lost one, and so has little time left.
    is_retry: bool,
    /// True if the previous run was in no bundle when this one was signed.
    follows_loss: bool,
    was_polled: bool,
    /// True if the collector is a crew, on a radio that reports departures.
    is_sparse: bool,
    /// True if a poll, and not a timeout, has made the next uplink due.
    is_prompted: bool,
    /// True if the sensor found the last frame clear, on a channel where most such frames arrive.
    was_clear: bool,
    is_acknowledged: bool,
    /// True once `take_silent_run` has found that no run follows.
    is_silent: bool,
}

impl Origin {
    pub fn get_primary(&self) -> Option<UnitId> {
        self.run.as_ref()?.collector
    }

    /// Returns whether a collector has taken this run or the last under the current key, and so has its certificate.
    pub fn is_known(&self, context: &Context) -> bool {
        let Some(run) = &self.run else { return true };
        let own_key = context.replica.get_own_key();
        let was_bundled = context
            .replica
            .ledger
            .get_head(own_key.unit)
            .is_some_and(|head| head.key == own_key);
        run.bundle.runs()[0].certificate.key == own_key
            && (run.is_acknowledged
                || was_bundled && self.was_last_bundled
                || is_bundled(context, &run.bundle))
    }

    /// Returns the last run once, when the node has stopped signing and no bundle has brought it back.
    /// It must become a head, or the neighbours would keep an earlier position for good.
    pub fn take_silent_run(&mut self, context: &Context) -> Option<Received> {
        let cutoff = context.timing.get_silence_cutoff(context.time.slot);
        let run = (self.run.as_mut()).filter(|run| run.bundle.slot() < cutoff)?;
        if std::mem::replace(&mut run.is_silent, true) || is_bundled(context, &run.bundle) {
            return None;
        }
        let bytes = encode_bundle_item(&encode_bundle(&run.bundle));
        Some(to_own_item(bytes.into()))
    }

    /// Returns whether the node must read polls without delay.
    pub fn is_awaiting_poll(&self) -> bool {
        self.run
            .as_ref()
            .is_some_and(|run| run.sent_count > 0 && run.due_ms != Ms::MAX)
    }

    pub fn is_awaiting_crew(&self) -> bool {
        self.is_awaiting_poll() && self.run.as_ref().is_some_and(|run| run.is_sparse)
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        collector: &mut Collector,
        surveyor: &Surveyor,
        puller: &Puller,
    ) {
        self.sign_run(context, collector, puller);
        let Some(run) = &mut self.run else { return };
        if run.due_ms == Ms::MAX
            || !context.is_due(run.due_ms)
            || context.link.radio.is_queued(Ticket::Uplink)
        {
            return;
        }
        let slot = run.bundle.slot();
        // A crew collects for few origins, so it may not poll until this uplink arrives.
        let is_sparse = context.link.radio.profile.has_send_reports
            && run.collector.is_some_and(|unit| {
                context.replica.directory.get_trusted_kind(unit) == Some(UnitKind::Crew)
            });
        run.is_sparse = is_sparse;
        let extension_ms = match (is_sparse, run.was_polled) {
            (true, _) => CREW_UPLINK_EXTENSION_MS,
            (false, true) => MAX_UPLINK_EXTENSION_MS,
            (false, false) => 0,
        };
        if is_bundled(context, &run.bundle)
            || context.get_slot_age_ms(slot) >= context.timing.get_uplink_end_ms() + extension_ms
        {
            run.due_ms = Ms::MAX;
            return;
        }
        let wait_ms = TIMEOUT_DELAY_COUNT * context.get_queue_delay_ms();
        let timeout_ms = if run.is_retry {
            RETRY_TIMEOUT_MS + wait_ms / 2
        } else {
            UPLINK_TIMEOUT_MS + wait_ms
        } + (TIMEOUT_CONGESTION_MS * (context.load.congestion - 1.0).max(0.0))
            as Ms;
        let timeout_ms = timeout_ms.min(run.get_max_timeout_ms(context));
        if run.sent_count > 0
            && !std::mem::take(&mut run.is_prompted)
            && context.now_ms - run.sent_ms >= timeout_ms
        {
            if !try_pay_blind(context, &mut self.blind_budget) {
                run.due_ms = context.now_ms + UPLINK_TIMEOUT_MS;
                return;
            }
            run.timeout_count += 1;
            if run.was_clear && !run.was_polled && !context.is_congested()
                || run
                    .timeout_count
                    .is_multiple_of(COLLECTOR_ATTEMPT_COUNT << u8::from(is_sparse))
            {
                run.failed_collector = run.collector.take();
            }
        }
        run.collector = run.collector.or_else(|| {
            let count_failures = |unit| {
                self.failures
                    .iter()
                    .filter(|(other, _)| *other == unit)
                    .count()
            };
            // Whatever silenced one collector may have silenced others.
            let is_stale = |unit| {
                let timeout_ms = match context.peers.get(unit) {
                    Some(_) => STALE_PEER_MS,
                    None => context.load.cadence as Ms * context.timing.slot_ms,
                };
                run.failed_collector.is_some()
                    && !context.is_congested()
                    && context.now_ms - surveyor.get_current_frame_ms(unit) > timeout_ms
            };
            choose_collector(context, surveyor, slot, |unit| {
                run.failed_collector == Some(unit)
                    || is_stale(unit)
                    || count_failures(unit) >= MAX_FAILURE_COUNT
            })
        });
        let key = run.collector.and_then(|unit| context.get_send_key(unit));
        let backup = run
            .collector
            .and_then(|unit| choose_backup(context, slot, unit));
        let backup_key = key.and(backup).and_then(|unit| context.get_send_key(unit));
        let frame = Uplink::encode(
            &run.bundle,
            context.link.radio.is_flooded(context.now_ms)
                || context.now_ms - context.link.radio.polluted_ms < FLOOD_MEMORY_MS,
            &Vec::from_iter(key.into_iter().chain(backup_key)),
        );
        // Without a collector, the frame only tells the neighbours of this node. In a long slot
        // it is repeated, because one of them may be overheard in time.
        run.due_ms = match key.is_some() || context.timing.has_long_slots() {
            true => context.now_ms + context.rng.random_range(timeout_ms..timeout_ms * 3 / 2),
            false => Ms::MAX,
        };
        context.is_due(run.due_ms);
        tracing::debug!(collector = ?run.collector.map(|unit| unit.0), age_ms = context.get_slot_age_ms(slot), "uplink sent");
        (run.sent_ms, run.sent_count) = (context.now_ms, run.sent_count.saturating_add(1));
        context.transmit(frame, FrameType::Uplink, Ticket::Uplink);
    }

    /// Only a collector's own frame triggers a prompt repeat, so repeats cannot crowd it out.
    pub fn handle_poll(&mut self, context: &Context, sender: UnitId, poll: &Poll, delay_ms: Ms) {
        let is_polled =
            |run: &&mut OwnRun| run.bundle.slot() == poll.slot && run.collector == Some(sender);
        let Some(run) = self.run.as_mut().filter(is_polled) else {
            return;
        };
        let round_trip_ms = match context.link.radio.has_sensor() {
            // The poll must have been made after the uplink left.
            true => delay_ms + context.link.radio.departed_ms - run.sent_ms + 1,

            // A fair queue delays a short frame less than the broadcasts.
            false => (2 * context.peers.delay_ms).min(delay_ms * 5 / 2) + 6,
        };
        (run.timeout_count, run.was_polled) = (0, true);
        if poll.received.binary_search(&context.get_own_unit()).is_ok() {
            (run.is_acknowledged, run.due_ms) = (true, Ms::MAX);
        } else if context.now_ms - run.sent_ms >= round_trip_ms
            && !context.link.radio.is_queued(Ticket::Uplink)
            && run.sent_count < MAX_UPLINK_COUNT
        {
            run.is_prompted = true;
            run.was_clear = false;
            run.due_ms = context.now_ms;
        }
    }

    pub fn handle_outcome(&mut self, context: &mut Context, is_clear: bool) {
        if let Some(run) = &mut self.run
            && is_clear
            && context.peers.get_unsensed_loss() < 0.1
        {
            run.was_clear = true;
            run.due_ms = run
                .due_ms
                .max(context.now_ms + CLEAR_TIMEOUT_MS + 4 * context.peers.delay_ms);
        }
        // Acknowledgements make the ratio of data frames say nothing of the sensor.
        let is_sensor_reliable = context.peers.delivery_ratios[1] < REPEAT_THRESHOLD
            && context.load.get_acknowledgement_interval_ms().is_none()
            && !context.link.radio.is_overrun(context.now_ms);
        if let Some(run) = &mut self.run
            && !is_clear
            && run.due_ms != Ms::MAX
            && run.sent_count <= MAX_SENSED_REPEAT_COUNT
            && is_sensor_reliable
// Where most dwells are silent, the sensor errs or the loss is hopeless.
&& (context.link.radio.get_clear_fraction() >= MIN_CLEAR_FRACTION || context.draw_slack())
        {
            run.due_ms = context.now_ms;
        }
    }

    /// A liar acknowledges runs and drops them, and in a small mesh it can be in every plan.
    fn count_failures(&mut self, context: &Context) {
        self.failures
            .retain(|(_, expiry_ms)| context.now_ms < *expiry_ms);
        let own_key = context.replica.get_own_key();
        for (slot, unit) in self.unconfirmed.extract_if(.., |(slot, _)| {
            context.get_slot_age_ms(*slot) >= BUNDLE_TIMEOUT_MS
        }) {
            if !context.is_congested()
                && context.peers.frame_loss < Some(DISTURBED_LOSS)
                && context.peers.get(unit).is_some_and(Peer::has_working_link)
                && context
                    .replica
                    .history
                    .iter_bundles_of(own_key, slot..=slot)
                    .next()
                    .is_none()
            {
                self.failures
                    .push((unit, context.now_ms + FAILURE_MEMORY_MS));
            }
        }
    }

    fn sign_run(&mut self, context: &mut Context, collector: &mut Collector, puller: &Puller) {
        let segment = context.replica.own_log.get_segment();
        let (Some(head), cadence) = (segment.last(), context.load.cadence) else {
            return;
        };
        let slot = head.slot();
        if slot != context.time.slot || slot == self.decided_slot {
            return;
        }
        // A change of phase may lengthen a run only while that leaves time for a retry.
        let max_length = cadence.max(context.timing.get_max_cadence() - 1);
        let is_due = segment.len() as u64 >= max_length
            || slot % cadence == context.planner.get_phase(context.load.get_phase_count())
            // The first run of a segment does not wait, because the unit has been silent.
            || head.starts_segment() && context.peers.iter().next().is_some();
        // Under congestion a run is more likely late than lost, and many origins would retry at once.
        let is_retry = self.run.as_ref().is_some_and(|run| {
            run.is_lost(context, puller)
                && (run.is_loss_evident(context)
                    && !run.is_acknowledged
                    && !run.was_clear
                    && context.load.congestion < MAX_RETRY_CONGESTION
                    || context.is_picture_fresh()
                    || context.draw_slack())
        }) && !context.load.is_congestion_unknown(context.now_ms)
            && try_pay_blind(context, &mut self.blind_budget);
        if !is_due && !is_retry {
            self.decided_slot = slot;
            return;
        }
        let Some(bundle) = context.replica.own_log.sign_head().cloned() else {
            return;
        };
        self.decided_slot = slot;
        // Out of range, no bundle returns the run, and no other node records the unit's path.
        (context.replica.history).append_to_segment(
            slot,
            &encode_bundle(&bundle),
            &mut context.outputs,
        );
        let last = self.run.take();
        self.was_last_bundled = last
            .as_ref()
            .is_none_or(|run| is_bundled(context, &run.bundle));
        if let Some(run) = last
            .as_ref()
            .filter(|run| run.is_acknowledged && !self.was_last_bundled)
        {
            self.unconfirmed
                .extend(run.collector.map(|unit| (run.bundle.slot(), unit)));
        }
        self.count_failures(context);
        let mut window_ms = context.load.get_uplink_window_ms();
        if is_retry && context.is_picture_fresh() {
            window_ms = window_ms.min(RETRY_WINDOW_MS);
        }
        let offset_ms = context.rng.random_range(0..=window_ms);
        // A member collects its own run, unless nobody has taken its last bundle. Under overload
        // the bundles of a crew yield, so its neighbours need its uplink.
        let is_own_collector = context.planner.is_on_duty(slot)
            && (context.is_drone()
                || context.load.get_peak_congestion() <= 1.0 && context.is_picture_fresh())
            && context.now_ms - context.peers.heard_ms < COLLECTOR_TIMEOUT_MS;
        if is_own_collector {
            collector.add_own_run(context, &bundle);
        }
        self.run = Some(OwnRun {
            bundle,
            collector: None,
            // A collector that polled and lacked the run is not at fault, unless that was a retry too.
            failed_collector: last
                .filter(|run| match is_retry {
                    true => run.is_acknowledged || !run.was_polled || run.is_retry,
                    // An overheard unit may never collect, and a liar must not get two runs in a row.
                    false => {
                        !(self.was_last_bundled
                            || run.was_polled && context.load.congestion > DISTURBED_CONGESTION)
                    }
                })
                .and_then(|run| run.collector),
            was_polled: false,
            is_sparse: false,
            is_prompted: false,
            was_clear: false,
            due_ms: if is_own_collector {
                Ms::MAX
            } else {
                context.now_ms + offset_ms
            },
            sent_ms: NEVER,
            sent_count: 0,
            timeout_count: 0,
            is_retry,
            follows_loss: !self.was_last_bundled,
            is_acknowledged: is_own_collector,
            is_silent: false,
        });
    }
}

impl OwnRun {
    /// A collector polls only once it has a run of the slot. An origin without a sensor that hears no
    /// poll would otherwise fit one or two uplinks into the slot.
    fn get_max_timeout_ms(&self, context: &Context) -> Ms {
        match context.link.radio.profile.has_send_reports {
            true if self.is_sparse => CREW_UPLINK_TIMEOUT_MS,
            false if self.is_retry && context.load.congestion < MAX_RETRY_CONGESTION => {
                MAX_IP_RETRY_TIMEOUT_MS
            }
            false if !self.was_polled && context.is_picture_fresh() => UPLINK_TIMEOUT_MS,
            _ => Ms::MAX,
        }
    }

    /// Returns whether a missing acknowledgement means a loss. A retry is outside its neighbours' slot,
    /// so no poll shows its loss, and on an IP radio no sensor does.
    fn is_loss_evident(&self, context: &Context) -> bool {
        self.was_polled || self.is_retry && !context.link.radio.profile.has_send_reports
    }

    fn get_bundle_timeout_ms(&self, context: &Context) -> Ms {
        let expected_ms =
            context.load.get_uplink_window_ms() + context.load.get_collect_ms() + BUNDLE_MARGIN_MS;
        // While the next run is in time, a retry is not worth the risk that the bundle is only late.
        if context.load.cadence as Ms * context.timing.slot_ms <= ROUND_MS && !self.follows_loss {
            BUNDLE_TIMEOUT_MS
        } else {
            expected_ms.min(BUNDLE_TIMEOUT_MS)
        }
    }

    fn is_lost(&self, context: &Context, puller: &Puller) -> bool {
        let age_ms = context.get_slot_age_ms(self.bundle.slot());
        let is_overdue = match self.is_acknowledged || self.was_polled && self.was_clear {
            _ if self
                .collector
                .is_some_and(|unit| context.peers.is_suspect(unit)) =>
            {
                age_ms >= context.load.get_uplink_end_ms()
            }
            // The run may be in an item that this node has yet to receive.
            true => {
                age_ms >= self.get_bundle_timeout_ms(context) && !puller.is_expecting_items(context)
            }
            false => {
                age_ms >= context.load.get_uplink_end_ms()
                    || age_ms >= context.timing.get_uplink_end_ms()
                        && (self.is_loss_evident(context)
                            && context.load.congestion < MAX_RETRY_CONGESTION
                            || context.is_picture_fresh())
            }
        };
        self.collector.is_some()
            && is_overdue
            && (!self.is_sparse || self.due_ms == Ms::MAX)
            && !is_bundled(context, &self.bundle)
    }
}

/// An IP radio queues seconds of frames, so there the uplinks that no poll has asked for have a budget.
/// It does not apply while nearly all runs arrive, because few origins then send any.
fn try_pay_blind(context: &Context, budget: &mut Budget) -> bool {
    context.link.radio.profile.has_send_reports
        || context.try_spend_share(budget, BLIND_SHARE, BLIND_SHARE.frame_bytes)
        || context.is_picture_fresh()
}

fn is_bundled(context: &Context, bundle: &VerifiedBundle) -> bool {
    let run = &bundle.runs()[0];
    (context.replica.ledger.get_head(run.certificate.key.unit))
        .is_some_and(|head| head.hash == *run.head().hash())
}

/// Returns the nearest member of the next round, which bundles the run if `collector` does not.
fn choose_backup(context: &Context, slot: Slot, collector: UnitId) -> Option<UnitId> {
    let (round, own_unit) = (context.timing.to_round(slot) + 1, context.get_own_unit());
    let members = context.planner.iter_members(round);
    members
        .filter(|unit| ![collector, own_unit].contains(unit) && !context.is_distrusted(*unit))
        .min_by_key(|unit| {
            context
                .planner
                .get_distance_m(own_unit, *unit)
                .map(|metres| metres as u32)
        })
}

/// Returns the nearest member of the slot's round. Without one it returns a member of an adjacent
/// round, or else a neighbour by rendezvous hash.
fn choose_collector(
    context: &Context,
    surveyor: &Surveyor,
    slot: Slot,
    has_failed: impl Fn(UnitId) -> bool,
) -> Option<UnitId> {
    let (round, own_unit, planner) = (
        context.timing.to_round(slot),
        context.get_own_unit(),
        &context.planner,
    );
    let is_crew = |unit| context.replica.directory.get_trusted_kind(unit) != Some(UnitKind::Drone);
    let is_heard = |peer: &&Peer| context.now_ms - peer.heard_ms < COLLECTOR_TIMEOUT_MS;
    // A claim that the node's own plan does not share ranks below one that it does.
    let claimed = context.peers.iter().filter(is_heard).filter_map(|peer| {
        let is_planned = planner.is_planned(peer.unit, round);
        let is_standby =
            || peer.claims_duty(round + 1) || peer.claims_duty(round.saturating_sub(1));
        let evidence = match (peer.claims_duty(round), planner.is_member(peer.unit, round)) {
            _ if context.is_out_of_reach(peer.unit) => return None,
            _ if peer.is_suspect() => 7,
            // One drone replaces many crews, and a full channel cannot wait for the plan to say so.
            (true, _) if is_crew(peer.unit) => 4,
            (true, true) => 0,
            (true, false) if is_planned => 1,
            (true, false) => 3,
            _ if is_standby() => 4 + u8::from(!is_planned),
            _ => return None,
        };
        Some((evidence, peer.unit))
    });
    // A member's claim may have been lost, or shut out by a flood.
    let unheard = planner.iter_members(round).filter(|unit| {
        context.peers.get(*unit).filter(is_heard).is_none()
            && context.now_ms - surveyor.get_current_frame_ms(*unit) < LIVE_MS
            && planner
                .topology
                .is_linked(own_unit.to_index(), unit.to_index())
    });
    let candidates = claimed.chain(unheard.map(|unit| {
        (
            if context.link.radio.is_flooded(context.now_ms) {
                2
            } else {
                6
            },
            unit,
        )
    }));
    let best = candidates
        .filter(|(_, unit)| !has_failed(*unit) && context.is_credible(*unit))
        .min_by_key(|&(evidence, unit)| {
            let distance_m = planner
                .get_distance_m(own_unit, unit)
                .map_or(u32::MAX, |metres| metres as u32);
            (
                evidence,
                !planner
                    .topology
                    .is_in_range(own_unit.to_index(), unit.to_index(), 1.2),
                is_crew(unit),
                distance_m,
                unit,
            )
        });
    best.map(|(_, unit)| unit).or_else(|| {
        let recruits = surveyor.list_overheard(context).into_iter();
        recruits.min_by_key(|unit| {
            (
                has_failed(*unit),
                context.is_out_of_reach(*unit),
                is_crew(*unit),
                compute_rendezvous_hash(round, unit.to_index()),
            )
        })
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use firemesh_log::{Authority, Identity, VerifyJob};

    use super::*;
    use crate::testing::{SLOT, SLOT_MS, create_context, set_slot_age, sign_run};

    #[test]
    fn blind_uplinks_have_a_budget_only_while_the_picture_is_late() {
        let count_uplinks = |head_slot| {
            let ((context, _), mut budget) = (create_context(head_slot), Budget::default());
            let attempts = (0..20).map(|_| try_pay_blind(&context, &mut budget));
            attempts.filter(|is_allowed| *is_allowed).count()
        };
        assert_eq!(count_uplinks(SLOT - 1), 20);
        assert_eq!(count_uplinks(SLOT - 8), BLIND_SHARE.burst_count as usize);
    }

    /// Returns a run of `SLOT` that its collector has polled for and lacked.
    fn create_polled_run(identity: &Identity) -> OwnRun {
        let job = VerifyJob {
            bundles: vec![sign_run(identity)],
            weight_seed: Default::default(),
        };
        OwnRun {
            bundle: job.run().remove(0).unwrap(),
            collector: Some(UnitId(1)),
            failed_collector: None,
            due_ms: Ms::MAX,
            sent_ms: NEVER,
            sent_count: 2,
            timeout_count: 0,
            is_retry: false,
            follows_loss: false,
            was_polled: true,
            is_sparse: false,
            is_prompted: false,
            was_clear: false,
            is_acknowledged: false,
            is_silent: false,
        }
    }

    #[test]
    fn a_run_that_its_collector_lacked_is_replaced_in_the_next_slot() {
        let (mut context, identities) = create_context(SLOT - 8);
        set_slot_age(&mut context, SLOT_MS);
        let run = create_polled_run(&identities[0]);
        for (congestion, is_lost) in [(3.0, true), (MAX_RETRY_CONGESTION, false)] {
            context.load.congestion = congestion;
            assert_eq!(run.is_lost(&context, &Puller::default()), is_lost);
        }
    }

    #[test]
    fn a_lost_retry_is_replaced_without_a_poll_on_an_ip_radio() {
        let (mut context, identities) = create_context(SLOT - 8);
        set_slot_age(&mut context, SLOT_MS);
        context.load.congestion = 3.0;
        for is_retry in [false, true] {
            let run = OwnRun {
                was_polled: false,
                is_retry,
                ..create_polled_run(&identities[0])
            };
            assert_eq!(run.is_lost(&context, &Puller::default()), is_retry);
        }
    }

    #[test]
    fn an_uplink_that_draws_no_poll_is_repeated_within_its_slot_on_a_busy_ip_radio() {
        for (is_retry, min_count) in [(false, 2), (true, 4)] {
            let (mut context, identities) = create_context(SLOT - 1);
            (context.load.congestion, context.peers.delay_ms) = (3.0, 60);
            let run = OwnRun {
                was_polled: false,
                is_retry,
                sent_count: 0,
                due_ms: context.now_ms,
                ..create_polled_run(&identities[0])
            };
            let mut origin = Origin {
                run: Some(run),
                ..Origin::default()
            };
            let mut collector =
                Collector::new(Arc::new(Authority::new(&[1; 32], 500).build_roster()));
            for age_ms in 0..SLOT_MS {
                set_slot_age(&mut context, age_ms);
                context.peers.heard_ms = context.now_ms;
                context
                    .link
                    .radio
                    .count_departures(context.now_ms, 60, 0, 1);
                // No other collector is in range.
                origin.run.as_mut().unwrap().timeout_count = 0;
                origin.poll(
                    &mut context,
                    &mut collector,
                    &Surveyor::default(),
                    &Puller::default(),
                );
            }
            let sent_count = origin.run.unwrap().sent_count;
            assert!(
                sent_count >= min_count,
                "is_retry = {is_retry}: {sent_count} uplinks"
            );
        }
    }
}
