//! Signs the node's own runs, and sends each to one collector until that has it.
//!
//! A repeat needs evidence of a loss: a poll or the sensor. Delay then slows the repeats instead of
//! adding any. Those after a timeout are so far apart that the whole fleet's fit the channel.

use firemesh_link::radio::Ticket;
use firemesh_log::{VerifiedBundle, encode_bundle};
use firemesh_replica::item::encode_bundle_item;
use firemesh_replica::report_health;
use firemesh_types::{FrameType, Slot, UnitId};
use rand::Rng;

use crate::context::{Received, to_own_item};
use crate::define_context;
use crate::forwarder_set::compute_rendezvous_hash;
use crate::parameters::*;
use crate::rounds::RoundTiming;
use crate::state::load::MIN_LARGE_UNIT_COUNT;
use crate::state::peers::Peer;
use crate::state::sectors::is_safely_linked;
use crate::state::sparse::find_signing_phase;
use crate::tasks::clusters::choose_cluster_collector;
use crate::tasks::collector::Collector;
use crate::tasks::failover::has_forwarder_failed;
use crate::tasks::link_reporter::LinkReporter;
use crate::tasks::uplink_fallback::{RunOutcome, UplinkFallback};
use crate::wire::broadcast::Broadcast;
use crate::wire::uplink::Uplink;

define_context! {
    read: [Activity, Convergence, Load, Peers, RepairClock, Sectors, Selector],
    write: [Link, Outputs, Random, Replica, Timer],
}

#[derive(Default)]
pub struct Origin {
    run: Option<OwnRun>,
    was_last_bundled: bool,
    last_collector: Option<UnitId>,
    /// The slot in which the node last decided whether to sign.
    decided_slot: Slot,
    /// The earlier runs that were in no bundle when the next was signed, with their collectors.
    unconfirmed: Vec<(Slot, UnitId)>,
    /// The collectors that lost a run, once for each, and until when that counts.
    failures: Vec<(UnitId, Ms)>,
    fallback: UplinkFallback,
}

struct OwnRun {
    bundle: VerifiedBundle,
    /// The age of its slot when it was signed.
    signed_age_ms: Ms,
    collector: Option<UnitId>,
    /// The collector that lost the previous run, or has not answered this one.
    failed_collector: Option<UnitId>,
    step: Step,
    /// When the step ends, unless a poll or the sensor ends it earlier.
    due_ms: Ms,
    /// A timeout also needs the repair clock to reach this.
    repair_due_ms: Ms,
    sent_ms: Ms,
    /// When the collector was chosen.
    chosen_ms: Ms,
    sent_count: u8,
    /// Since the collector was last heard.
    timeout_count: u8,
    /// True once `take_silent_run` has found that no run follows.
    is_silent: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Step {
    /// With the number of copies that remain.
    Send(u8),
    AwaitPoll,
    /// A collector has acknowledged the run.
    AwaitBundle,
    Done,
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
            && (run.step == Step::AwaitBundle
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
        (self.run.as_ref()).is_some_and(|run| {
            run.sent_count > 0 && matches!(run.step, Step::Send(_) | Step::AwaitPoll)
        })
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        collector: &mut Collector,
        link_reporter: &LinkReporter,
    ) {
        self.sign_run(context, collector);
        let Some(run) = self.run.as_mut().filter(|run| run.step != Step::Done) else {
            return;
        };
        if !context.is_due(run.due_ms) || context.link.radio.is_queued(Ticket::Uplink) {
            return;
        }
        if is_bundled(context, &run.bundle) || run.has_ended(context) {
            // An acknowledgement stays, as evidence for the next run's choice of a collector.
            if run.step != Step::AwaitBundle {
                run.step = Step::Done;
            }
            run.due_ms = Ms::MAX;
            return;
        }
        if let Some(due_ms) = run.find_later_timeout_ms(context) {
            run.due_ms = due_ms;
            context.is_due(due_ms);
            return;
        }
        let copy_count = match run.step {
            Step::Send(copy_count) => copy_count,
            Step::AwaitPoll => {
                run.timeout_count += 1;
                run.check_collector(context);
                if may_repeat_blindly(context, run.sent_ms) {
                    run.count_copies(context)
                } else {
                    1
                }
            }
            _ => {
                self.unconfirmed
                    .extend(run.collector.map(|unit| (run.bundle.slot(), unit)));
                run.failed_collector = run.collector.take();
                run.sent_count = run.sent_count.max(LATE_UPLINK_COUNT);
                run.count_copies(context)
            }
        };
        let slot = run.bundle.slot();
        run.collector = run.collector.or_else(|| {
            run.chosen_ms = context.now_ms;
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
                    None => context.load.signing_interval as Ms * context.timing.slot_ms,
                };
                run.failed_collector.is_some()
                    && !context.is_congested()
                    && context.now_ms - link_reporter.get_current_frame_ms(unit) > timeout_ms
            };
            if context.timing.is_sparse
                && let Some(unit) = choose_cluster_collector(context, self.last_collector, |unit| {
                    run.failed_collector == Some(unit) || count_failures(unit) >= MAX_FAILURE_COUNT
                })
            {
                return Some(unit);
            }
            choose_collector(context, link_reporter, slot, |unit| {
                run.failed_collector == Some(unit)
                    || is_stale(unit)
                    || count_failures(unit) >= MAX_FAILURE_COUNT
            })
        });
        run.send_uplink(context);
        if self.fallback.is_active() && run.sent_count > 1 && context.is_loss_likely() {
            run.send_untagged_copy(context);
        }
        (run.step, run.due_ms) = match copy_count {
            1 => (Step::AwaitPoll, run.start_timeout(context)),
            _ => (
                Step::Send(copy_count - 1),
                context.now_ms + INDEPENDENT_INTERVAL_MS,
            ),
        };
        context.is_due(run.due_ms);
    }

    /// A collector polls soon after an uplink arrives, so any later frame of it shows a loss too.
    pub fn handle_broadcast(
        &mut self,
        context: &mut Context,
        sender: UnitId,
        broadcast: &Broadcast,
    ) {
        let is_waiting = |run: &&mut OwnRun| {
            run.collector == Some(sender) && matches!(run.step, Step::Send(_) | Step::AwaitPoll)
        };
        let Some(run) = self.run.as_mut().filter(is_waiting) else {
            return;
        };
        let poll = (broadcast.polls.iter()).find(|poll| poll.slot == run.bundle.slot());
        if poll.is_some_and(|poll| poll.received.binary_search(&context.get_own_unit()).is_ok()) {
            run.await_bundle(context);
            return;
        }
        let radio = &context.link.radio;
        if run.step != Step::AwaitPoll || radio.is_queued(Ticket::Uplink) {
            return;
        }
        let round_trip_ms = poll.and_then(|poll| poll.round_trip_ms);
        let mut arrival_ms = match radio.profile.has_send_reports {
            true => radio.departed_ms + 2 * context.peers.get_latency_ms() + 1,
            false => run.sent_ms + round_trip_ms.unwrap_or(2 * context.peers.delay_ms + 6),
        };
        match poll {
            Some(_) => run.timeout_count = 0,
            None => {
                let start_ms = context.now_ms - context.get_slot_age_ms(run.bundle.slot());
                arrival_ms = arrival_ms.max(start_ms + context.load.get_uplink_window_ms())
                    + POLL_INTERVAL_MS;
            }
        }
        if context
            .peers
            .to_own_time_ms(sender, broadcast.uptime_ms, context.now_ms)
            >= arrival_ms
        {
            // A unit that is no collector for this origin never polls.
            run.timeout_count += u8::from(poll.is_none());
            run.check_collector(context);
            // On an IP radio the poll may still be queued.
            run.step = Step::Send(
                if poll.is_some() || context.link.radio.profile.has_send_reports {
                    run.count_copies(context)
                } else {
                    1
                },
            );
            // The first repeats are many, and would collide.
            let spread_ms = REPEAT_SPREAD_MS >> run.sent_count.saturating_sub(1).min(8);
            run.due_ms = context.now_ms + context.rng.random_range(0..=spread_ms);
        } else if poll.is_some() {
            run.due_ms = run.start_timeout(context);
        }
    }

    pub fn handle_outcome(&mut self, context: &mut Context, is_clear: bool) {
        let Some(run) = self.run.as_mut().filter(|run| run.step == Step::AwaitPoll) else {
            return;
        };
        // Acknowledgements make the ratio of data frames say nothing of the sensor.
        let is_sensor_reliable = context.peers.delivery_ratios[1] < REPEAT_THRESHOLD
            && context.load.get_acknowledgement_interval_ms().is_none()
            && !context.link.radio.is_overrun(context.now_ms);
        if is_clear && context.peers.get_unsensed_loss() < 0.1 {
            run.due_ms =
                (run.due_ms).max(context.now_ms + CLEAR_TIMEOUT_MS + 4 * context.peers.delay_ms);
        } else if !is_clear
            && run.sent_count <= MAX_SENSED_REPEAT_COUNT
            && is_sensor_reliable
            // Where most dwells are silent, the sensor errs or the loss is hopeless.
            && (context.link.radio.get_clear_fraction() >= MIN_CLEAR_FRACTION || context.draw_slack())
        {
            (run.step, run.due_ms) = (Step::Send(1), context.now_ms);
        }
    }

    /// A liar acknowledges runs and drops them, and in a small mesh it can be in every forwarder set.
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

    fn sign_run(&mut self, context: &mut Context, collector: &mut Collector) {
        let segment = context.replica.own_log.get_segment();
        let (Some(head), signing_interval) = (segment.last(), context.load.signing_interval) else {
            return;
        };
        let slot = head.slot();
        if slot != context.time.slot || slot == self.decided_slot {
            return;
        }
        // A change of sector may lengthen a run only while that leaves time for repeats.
        let max_length = signing_interval.max(context.timing.get_max_signing_interval() - 1);
        let phase = match head
            .update()
            .report
            .fix
            .filter(|_| context.timing.is_sparse)
        {
            Some(fix) => find_signing_phase(context.timing, &fix),
            None => (context.sectors)
                .find_sector(context.get_own_unit(), context.load.get_sector_count()),
        };
        let is_due = segment.len() as u64 >= max_length
            || slot % signing_interval == phase
            // The first run of a segment does not wait, because the unit has been silent.
            || head.starts_segment() && context.peers.iter().next().is_some();
        if !is_due {
            self.decided_slot = slot;
            return;
        }
        let Some(bundle) = context.replica.own_log.sign_head().cloned() else {
            return;
        };
        self.decided_slot = slot;
        // Out of range, no bundle returns the run, so the node takes its path and its health from here.
        (context.replica.history).append_to_segment(slot, &encode_bundle(&bundle), context.outputs);
        report_health(&bundle.runs()[0], context.outputs);
        let last = self.run.take();
        self.last_collector = last.as_ref().and_then(|run| run.collector);
        self.was_last_bundled = last
            .as_ref()
            .is_none_or(|run| is_bundled(context, &run.bundle));
        if let Some(outcome) = last.as_ref().and_then(|run| run.get_outcome(context)) {
            (self.fallback).count_run(outcome, signing_interval as Ms * context.timing.slot_ms);
        }
        let lost = last.filter(|_| !self.was_last_bundled);
        if let Some(run) = lost.as_ref().filter(|run| run.step == Step::AwaitBundle) {
            self.unconfirmed
                .extend(run.collector.map(|unit| (run.bundle.slot(), unit)));
        }
        self.count_failures(context);
        // A forwarder collects its own run, unless nobody has taken its last bundle. Under overload
        // the bundles of a crew yield, so its neighbours need its uplink.
        let is_own_collector = if context.timing.is_sparse {
            context.selector.is_collector
        } else {
            context.selector.is_on_duty(slot)
                && (context.is_drone()
                    || context.load.get_peak_congestion() <= 1.0 && context.is_picture_fresh())
                && context.now_ms - context.peers.heard_ms < COLLECTOR_TIMEOUT_MS
                && is_first_collector(context, slot)
        };
        if is_own_collector {
            collector.add_own_run(context, &bundle);
        }
        let signed_age_ms = context.get_slot_age_ms(slot);
        // The delays of late sources spread their uplinks too.
        let window_ms = (context.load.get_uplink_window_ms() - signed_age_ms / 2).max(0);
        self.run = Some(OwnRun {
            bundle,
            signed_age_ms,
            collector: None,
            // An overheard unit may never collect, and a liar must not get two runs in a row.
            failed_collector: (lost.filter(|_| context.load.congestion <= DISTURBED_CONGESTION))
                .and_then(|run| run.collector),
            step: if is_own_collector {
                Step::AwaitBundle
            } else {
                Step::Send(1)
            },
            due_ms: match is_own_collector {
                true => Ms::MAX,
                false => context.now_ms + context.rng.random_range(0..=window_ms),
            },
            repair_due_ms: NEVER,
            sent_ms: NEVER,
            chosen_ms: NEVER,
            sent_count: 0,
            timeout_count: 0,
            is_silent: false,
        });
    }
}

/// Returns whether the sector's origins choose no neighbour before this forwarder. Otherwise its run
/// would need a bundle of its own.
fn is_first_collector(context: &Context, slot: Slot) -> bool {
    let own_unit = context.get_own_unit();
    let is_neighbour = |unit: UnitId| {
        is_safely_linked(&context.selector.topology, own_unit, unit)
            && context.peers.get(unit).is_some()
    };
    let mut earlier = context
        .rank_collectors(slot)
        .into_iter()
        .take_while(|unit| *unit != own_unit);
    context.load.get_sector_count() == 1 || !earlier.any(is_neighbour)
}

impl OwnRun {
    fn send_uplink(&mut self, context: &mut Context) {
        let slot = self.bundle.slot();
        let key = self.collector.and_then(|unit| context.get_send_key(unit));
        let backup = (self.collector)
            .filter(|_| !context.timing.is_sparse)
            .and_then(|unit| choose_backup(context, slot, unit));
        let backup_key = key.and(backup).and_then(|unit| context.get_send_key(unit));
        // Without a collector, the frame is for any forwarder that overhears it.
        let frame = Uplink::encode(
            &self.bundle,
            needs_tagged_broadcasts(context),
            (self.collector).and_then(|unit| context.peers.to_peer_time_ms(unit, context.now_ms)),
            &Vec::from_iter(key.into_iter().chain(backup_key)),
        );
        tracing::debug!(collector = ?self.collector.map(|unit| unit.0), age_ms = context.get_slot_age_ms(slot), "uplink sent");
        (self.sent_ms, self.sent_count) = (context.now_ms, self.sent_count.saturating_add(1));
        context.transmit(frame, FrameType::Uplink, Ticket::Uplink);
    }

    /// Any node that overhears it may bundle it. Without a collector, the uplink itself has no tag.
    fn send_untagged_copy(&self, context: &mut Context) {
        if self.collector.is_some() {
            let frame = Uplink::encode(&self.bundle, needs_tagged_broadcasts(context), None, &[]);
            context.transmit(frame, FrameType::Uplink, Ticket::None);
        }
    }

    /// Returns `None` if a partition, jamming or a full channel may explain a loss.
    fn get_outcome(&self, context: &Context) -> Option<RunOutcome> {
        if self.step == Step::AwaitBundle {
            return Some(RunOutcome::Acknowledged);
        }
        if is_bundled(context, &self.bundle) {
            return Some(RunOutcome::Bundled);
        }
        let is_receiving = context.now_ms - context.peers.heard_ms < COLLECTOR_TIMEOUT_MS
            && context.peers.frame_loss < Some(DISTURBED_LOSS)
            && !context.timing.is_sparse;
        // In a large fleet a heal loses runs too, and the copies may prolong it.
        let is_fleet_small =
            (context.selector.topology.known.count_ones(..) as f64) < MIN_LARGE_UNIT_COUNT;
        (self.sent_count > 0 && is_receiving && is_fleet_small && context.is_loss_likely())
            .then_some(RunOutcome::Lost)
    }

    /// Returns how many copies to send without waiting for a poll. Few origins lose many frames in a
    /// row, so their copies cost little, unless the loss is far beyond the promise.
    fn count_copies(&self, context: &Context) -> u8 {
        match self.sent_count {
            _ if context.peers.frame_loss >= Some(DISTURBED_LOSS) => 1,
            // A second copy costs more than it saves while a further poll would be in time.
            _ if context.load.has_long_round_trip() => {
                let remaining_ms = context.load.get_deadline_age_ms()
                    - context.get_slot_age_ms(self.bundle.slot());
                let passed = COPY_REMAINING_MS
                    .iter()
                    .filter(|limit_ms| remaining_ms < **limit_ms);
                1 + passed.count() as u8
            }
            count => {
                // Copies replace the rounds of polls that a long latency leaves no time for.
                let extra_count = u8::from(context.get_scarce_latency_ms() >= LONG_LATENCY_MS);
                (count.saturating_sub(1).max(1) + extra_count).min(MAX_UPLINK_COPY_COUNT)
            }
        }
    }

    /// Returns when to look again, if a timeout has passed that does not yet justify a repeat.
    fn find_later_timeout_ms(&self, context: &Context) -> Option<Ms> {
        let due_ms = match self.step {
            Step::Send(_) | Step::Done => return None,
            _ if context.get_repair_ms() < self.repair_due_ms => {
                context.now_ms + (self.repair_due_ms - context.get_repair_ms()).max(10)
            }
            Step::AwaitPoll
                if self.is_sparse(context) || may_repeat_blindly(context, self.sent_ms) =>
            {
                return None;
            }
            Step::AwaitPoll => {
                // In a blackout the repeats have the channel to themselves, and a slow channel has few origins.
                let is_silent = context.link.radio.get_silence_ms(context.now_ms)
                    > UPLINK_TIMEOUT_MS + context.link.radio.batches.get_interval_ms()
                    || !context.link.radio.has_received() && context.get_uptime_ms() >= JOIN_MS;
                let factor =
                    if is_silent || context.load.is_slow() || context.load.has_long_round_trip() {
                        1
                    } else {
                        BUSY_BLIND_FACTOR
                    };
                self.sent_ms + context.load.get_blind_interval_ms() * factor
            }
            // While most runs are late, this one is more likely queued than lost.
            Step::AwaitBundle if context.is_loss_likely() && !context.timing.is_sparse => {
                return None;
            }
            Step::AwaitBundle => Ms::MAX,
        };
        (context.now_ms < due_ms).then(|| due_ms.min(context.now_ms + UPLINK_TIMEOUT_MS))
    }

    /// Gives up a collector that has had the time to poll, and has not.
    fn check_collector(&mut self, context: &Context) {
        let max_count = if self.is_sparse(context) {
            SPARSE_ATTEMPT_COUNT
        } else {
            COLLECTOR_ATTEMPT_COUNT
        };
        let peer = self.collector.and_then(|unit| context.peers.get(unit));
        if (self.timeout_count >= max_count
            || peer.is_some_and(|peer| has_forwarder_failed(context, peer)))
            && context.now_ms - self.chosen_ms
                > 3 * context.peers.get_latency_ms() + UPLINK_TIMEOUT_MS
        {
            (self.failed_collector, self.timeout_count) = (self.collector.take(), 0);
        }
    }

    /// A crew collects for few origins, so it polls only once this uplink has arrived, and near units
    /// need the uplink itself. Repeats build no queue in a radio that reports departures.
    fn is_sparse(&self, context: &Context) -> bool {
        context.timing.is_sparse
            || context.link.radio.profile.has_send_reports
                && (self.collector)
                    .is_some_and(|unit| !context.replica.directory.is_long_range(unit))
    }

    /// Old runs get airtime only while they are few. A late source and a slow radio take no attempts from a run.
    fn has_ended(&self, context: &Context) -> bool {
        let excess_ms =
            context.get_slot_age_ms(self.bundle.slot()) - context.timing.get_uplink_end_ms();
        let extension_ms = match self.is_sparse(context) {
            // Near units need every run that can still be on time.
            _ if context.timing.is_thinning() => {
                context.load.get_deadline_age_ms() - context.timing.get_uplink_end_ms()
            }
            true => SPARSE_EXTENSION_MS,
            // A late run delays one of its fixes, and a lost run all.
            false if context.load.has_long_round_trip() => LONG_EXTENSION_MS + self.signed_age_ms,
            false => self.signed_age_ms + 3 * context.peers.get_latency_ms(),
        };
        excess_ms >= MAX_UPLINK_EXTENSION_MS || excess_ms >= extension_ms && !may_retry(context)
    }

    /// Returns when it ends, at the earliest.
    fn start_timeout(&mut self, context: &mut Context) -> Ms {
        if context.timing.is_sparse {
            self.repair_due_ms = NEVER;
            let poll_ms = (context.load.get_uplink_window_ms()
                - context.get_slot_age_ms(self.bundle.slot()))
            .max(0);
            let timeout_ms = SPARSE_UPLINK_TIMEOUT_MS + 2 * context.peers.delay_ms;
            return context.now_ms
                + poll_ms
                + context.rng.random_range(timeout_ms..timeout_ms * 5 / 4);
        }
        if self.is_sparse(context) {
            self.repair_due_ms = NEVER;
            return context.now_ms
                + context
                    .rng
                    .random_range(UPLINK_TIMEOUT_MS..UPLINK_TIMEOUT_MS * 3 / 2);
        }
        let timeout_ms = draw_timeout_ms(context);
        self.repair_due_ms = context.get_repair_ms() + timeout_ms;
        context.now_ms + timeout_ms
    }

    /// The collector may die or lie, and its backup too.
    fn await_bundle(&mut self, context: &Context) {
        let age_ms = context.get_slot_age_ms(self.bundle.slot());
        let is_suspect = (self.collector).is_some_and(|unit| context.peers.is_suspect(unit));
        let wait_ms = match is_suspect {
            true => 0,
            false => {
                (context.load.scale_wait_ms(RESEND_AGE_MS) - age_ms)
                    .max(context.load.scale_wait_ms(BUNDLE_MARGIN_MS))
                    + 2 * context.peers.get_latency_ms()
                    + context.get_repair_margin_ms()
            }
        };
        self.repair_due_ms = context.get_repair_ms() + wait_ms;
        (self.step, self.due_ms) = (Step::AwaitBundle, context.now_ms + wait_ms);
    }
}

fn needs_tagged_broadcasts(context: &Context) -> bool {
    let radio = &context.link.radio;
    radio.is_flooded(context.now_ms) || context.now_ms - radio.polluted_ms < FLOOD_MEMORY_MS
}

/// Returns whether a repeat without evidence fits the channel, on which frames have arrived since `sent_ms`.
fn may_repeat_blindly(context: &Context, sent_ms: Ms) -> bool {
    context.load.get_blind_interval_ms()
        <= INDEPENDENT_INTERVAL_MS * Ms::from(MAX_UPLINK_COPY_COUNT)
        || context.peers.heard_ms > sent_ms
            && (context.link.radio.profile.has_send_reports
                || context.load.congestion < MAX_BLIND_CONGESTION)
            && may_retry(context)
}

/// Returns whether few other origins are retrying, or the channel has room for all that are.
fn may_retry(context: &Context) -> bool {
    context.has_headroom() || context.is_picture_fresh()
}

fn draw_timeout_ms(context: &mut Context) -> Ms {
    let timeout_ms = UPLINK_TIMEOUT_MS
        + 3 * context.peers.get_latency_ms()
        + (3.0 * context.repair_clock.get_rate()) as Ms * context.get_queue_delay_ms()
        + 2 * context.load.get_frame_ms();
    // Where all origins can afford it, a repeat does not wait for a long round trip.
    let timeout_ms = timeout_ms.min(
        UPLINK_TIMEOUT_MS.max(3 * context.load.get_blind_interval_ms())
            + 3 * context.get_queue_delay_ms(),
    );
    context.rng.random_range(timeout_ms..timeout_ms * 5 / 4)
}

fn is_bundled(context: &Context, bundle: &VerifiedBundle) -> bool {
    let run = &bundle.runs()[0];
    (context.replica.ledger.get_head(run.certificate.key.unit))
        .is_some_and(|head| head.hash == *run.head().hash())
}

/// Returns the nearest other forwarder in reach, which bundles the run if `collector` does not.
fn choose_backup(context: &Context, slot: Slot, collector: UnitId) -> Option<UnitId> {
    let (round, own_unit, selector) = (
        context.timing.to_round(slot),
        context.get_own_unit(),
        &context.selector,
    );
    (selector
        .iter_forwarders(round + 1)
        .chain(selector.iter_standbys(round))
        .chain(selector.iter_forwarders(round)))
    .filter(|unit| ![collector, own_unit].contains(unit) && !context.is_distrusted(*unit))
    .min_by_key(|unit| {
        (
            !selector
                .topology
                .is_linked(own_unit.to_index(), unit.to_index()),
            selector
                .get_distance_m(own_unit, *unit)
                .map(|metres| metres as u32),
        )
    })
}

/// Returns the forwarder of the slot's round that ranks first for the sector. Without one it returns a
/// forwarder of an adjacent round, or else a neighbour by rendezvous hash.
fn choose_collector(
    context: &Context,
    link_reporter: &LinkReporter,
    slot: Slot,
    has_failed: impl Fn(UnitId) -> bool,
) -> Option<UnitId> {
    let (round, own_unit, selector) = (
        context.timing.to_round(slot),
        context.get_own_unit(),
        &context.selector,
    );
    let is_crew = |unit| !context.replica.directory.is_long_range(unit);
    let is_heard = |peer: &&Peer| {
        context.now_ms - peer.heard_ms < COLLECTOR_TIMEOUT_MS
            && !has_forwarder_failed(context, peer)
    };
    // A claim that the node's own forwarder set does not share ranks below one that it does.
    let claimed = context.peers.iter().filter(is_heard).filter_map(|peer| {
        let is_selected = selector.is_selected(peer.unit, round);
        let is_standby =
            || peer.claims_duty(round + 1) || peer.claims_duty(round.saturating_sub(1));
        let evidence = match (
            peer.claims_duty(round),
            selector.is_forwarder(peer.unit, round),
        ) {
            _ if context.is_out_of_reach(peer.unit) => return None,
            _ if peer.is_suspect() => 7,
            // One drone replaces many crews, and a full channel cannot wait for the forwarder set to say so.
            (true, _) if is_crew(peer.unit) => 4,
            (true, true) => 0,
            (true, false) if is_selected => 1,
            (true, false) => 3,
            _ if is_standby() => 4 + u8::from(!is_selected),
            _ => return None,
        };
        Some((evidence, peer.unit))
    });
    // A forwarder's claim may have been lost, or shut out by a flood.
    let unheard = selector.iter_forwarders(round).filter(|unit| {
        context.peers.get(*unit).filter(is_heard).is_none()
            && context.now_ms - link_reporter.get_current_frame_ms(*unit) < LIVE_MS
            && selector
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
    let ranked = context.rank_collectors(slot);
    let best = candidates
        .filter(|(_, unit)| !has_failed(*unit) && context.is_credible(*unit))
        .min_by_key(|&(evidence, unit)| {
            let distance_m = selector
                .get_distance_m(own_unit, unit)
                .map_or(u32::MAX, |metres| metres as u32);
            (
                evidence,
                !selector
                    .topology
                    .is_in_range(own_unit.to_index(), unit.to_index(), 1.2),
                is_crew(unit),
                (ranked.iter().position(|other| *other == unit))
                    .filter(|_| is_safely_linked(&selector.topology, own_unit, unit))
                    .unwrap_or(usize::MAX),
                distance_m,
                unit,
            )
        });
    best.map(|(_, unit)| unit).or_else(|| {
        let recruits = link_reporter.list_overheard(context).into_iter();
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
