//! Collects the uplinks that are tagged for this node, polls for the missing ones, and bundles them.
//!
//! The first bundle of a slot is early and has most runs, so that it has time for cheap repairs. The
//! later ones are small, so that they can afford copies.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use firemesh_link::budget::Budget;
use firemesh_link::drops::DropReason;
use firemesh_log::{Bundle, MAX_BUNDLE_MEMBERS, Roster, Verdict, VerifiedBundle, encode_bundle};
use firemesh_replica::item::encode_bundle_item;
use firemesh_replica::ledger::Comparison;
use firemesh_types::{KeyId, Slot, UnitId, find_percentile};

use crate::context::Received;
use crate::define_context;
use crate::forwarder_set::compute_rendezvous_hash;
use crate::parameters::*;
use crate::rounds::RoundTiming;
use crate::state::sectors::is_safely_linked;
use crate::state::verifications::Verifier;
use crate::tasks::adopter::Adopter;
use crate::view::parts::{Link, Load, Peers, Random, Replica, Selector, Timer};
use crate::view::{Reads, View, Writes};
use crate::wire::broadcast::MAX_POLL_COUNT;
use crate::wire::item::{NOTICE_OVERHEAD_BYTES, compute_item_id};
use crate::wire::poll::Poll;
use crate::wire::uplink::Uplink;

define_context! {
    read: [Convergence, Load, Peers, RepairClock, Sectors, Selector],
    write: [Activity, Link, Random, Replica, Timer, Verifications],
}

/// Two runs of one origin and slot are a proof, and more add nothing.
const MAX_VERSION_COUNT: usize = 2;
const ROUND_TRIP_SAMPLE_COUNT: usize = 16;
const ROUND_TRIP_PERCENTILE: usize = 85;

pub struct Collector {
    slots: BTreeMap<Slot, SlotState>,
    is_verifying: bool,
    poll_budget: Budget,
    adopter: Adopter,
    /// The last uplinks' round trips, newest first, each with the time of its arrival.
    round_trips_ms: VecDeque<(Ms, Ms)>,
    /// The last slot for which the expected origins are known.
    slot: Slot,
    roster: Arc<Roster>,
}

#[derive(Default)]
struct SlotState {
    /// Every uplink taken, by origin, with the id of its bundle.
    seen: Vec<(UnitId, [u8; 16])>,
    /// The origins that should choose this node, and have not been heard.
    expected: Vec<UnitId>,
    waiting: Vec<Bundle>,
    /// The uplinks for which this node is the backup, each with the repair clock's time at which it bundles it.
    backups: Vec<(Bundle, Ms)>,
    /// When `waiting` is bundled.
    due_ms: Option<Ms>,
    /// When the last bundle was made, by the monotonic clock and by the repair clock.
    bundled_ms: Option<[Ms; 2]>,
    poll_ms: Ms,
    /// Since the last uplink.
    quiet_poll_count: u8,
    remaining_poll_count: u8,
}

impl Collector {
    pub fn new(roster: Arc<Roster>) -> Self {
        Self {
            slots: BTreeMap::new(),
            is_verifying: false,
            poll_budget: Budget::default(),
            round_trips_ms: VecDeque::new(),
            slot: 0,
            adopter: Adopter::default(),
            roster,
        }
    }

    pub fn is_collecting(&self) -> bool {
        self.slots.values().any(|state| state.due_ms.is_some())
    }

    pub fn add_own_run(
        &mut self,
        context: &mut View<impl Reads<Load> + Reads<Peers> + Reads<Replica> + Writes<Random>>,
        bundle: &VerifiedBundle,
    ) {
        let state = self.slots.entry(bundle.slot()).or_default();
        state.add_uplink(context, Bundle::clone(bundle), 0);
    }

    /// Call it when time has stepped back.
    pub fn remove_runs(&mut self) {
        self.slots.clear();
        self.adopter = Adopter::default();
    }

    /// Returns whether the uplink is new.
    pub fn handle_uplink(
        &mut self,
        context: &mut Context,
        origin: UnitId,
        frame: &[u8],
    ) -> Result<bool, DropReason> {
        let uplink =
            Uplink::decode(frame, context.get_max_peer_slot() - 1).ok_or(DropReason::Malformed)?;
        if context.get_slot_age_ms(uplink.slot) > LIVE_MS {
            context.replica.clock.observe_stale_frame(context.time.now);
            return Err(DropReason::Stale);
        }
        if uplink.is_flooded {
            context
                .link
                .radio
                .flood_claims_ms
                .insert(origin, context.now_ms);
        }
        let key = context
            .get_receive_key(origin)
            .ok_or(DropReason::UnknownSender)?;
        let tag_index = uplink.find_tag(&key);
        // A forged uplink takes only the polls from its origin, which has its timeouts.
        if let Some(state) = self.slots.get_mut(&uplink.slot) {
            state.expected.retain(|unit| *unit != origin);
        }
        let Some(tag_index) = tag_index else {
            let backup_ms = get_backup_ms(context, uplink.slot);
            let adoption =
                (self.adopter).observe_uplink(&mut context.narrow(), origin, &uplink, backup_ms);
            return adoption.map(|()| false).ok_or(DropReason::NotAddressed);
        };
        let state = self.slots.entry(uplink.slot).or_default();
        let certificate = context
            .replica
            .directory
            .get_current(origin)
            .ok_or(DropReason::UnknownSender)?;
        // Without GNSS time the node would acknowledge a run that it does not pass on.
        if context
            .replica
            .directory
            .get_link_certificate(origin)
            .is_none_or(|link| link.key != certificate.key)
        {
            return Err(DropReason::NotAddressed);
        }
        let max_count = if context.replica.directory.get_trusted_kind(origin).is_some() {
            MAX_VERSION_COUNT
        } else {
            1
        };
        let versions = state.seen.iter().filter(|(unit, _)| *unit == origin);
        if versions.clone().count() >= max_count {
            return Err(DropReason::OverBudget);
        }
        let bundle = uplink
            .read_bundle(certificate.clone())
            .ok_or(DropReason::Malformed)?;
        let round = context.timing.to_round(uplink.slot);
        let is_selected = context.selector.is_selected(context.get_own_unit(), round);
        if tag_index > 0 {
            return is_selected
                .then(|| state.add_backup(context, bundle))
                .ok_or(DropReason::NotAddressed);
        }
        if versions.clone().any(|(_, id)| *id == bundle.id()) {
            // The origin has missed the acknowledgement.
            state.remaining_poll_count = state.remaining_poll_count.max(1);
            return Ok(false);
        }
        let max_backoff_ms = match is_selected {
            true => 0,
            false if is_plausible_recruit(context, origin, round) => RECRUIT_BACKOFF_MS,
            // A flooder tags every neighbour.
            false if context.link.radio.is_overrun(context.now_ms) => {
                return Err(DropReason::NotAddressed);
            }
            false => IMPLAUSIBLE_BACKOFF_MS,
        };
        state.add_uplink(context, bundle, max_backoff_ms);
        if let Some(round_trip_ms) = uplink.measure_round_trip_ms(context.now_ms) {
            self.round_trips_ms.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
            self.round_trips_ms
                .push_front((round_trip_ms, context.now_ms));
            (self.round_trips_ms).retain(|(_, arrived_ms)| context.now_ms - arrived_ms < ROUND_MS);
        }
        Ok(true)
    }

    pub fn poll(&mut self, context: &mut Context) {
        while (self.slots.first_key_value())
            .is_some_and(|(slot, _)| context.get_slot_age_ms(*slot) > 2 * LIVE_MS)
        {
            self.slots.pop_first();
        }
        if std::mem::replace(&mut self.slot, context.time.slot) != self.slot
            && context.selector.is_on_duty(self.slot)
        {
            if context.timing.is_sparse {
                self.expect_last_origins(context);
            } else {
                let state = self.slots.entry(self.slot).or_default();
                state.expect_origins(context);
            }
        }
        let mut due_bundles = Vec::new();
        for state in self.slots.values_mut() {
            if !self.is_verifying {
                due_bundles.extend(state.take_lost_backups(context));
            }
            if !self.is_verifying && state.is_bundle_due(context) {
                (state.due_ms, state.bundled_ms) =
                    (None, Some([context.now_ms, context.get_repair_ms()]));
                due_bundles.extend(
                    state
                        .waiting
                        .drain(..)
                        .filter(|bundle| is_needed(context, bundle)),
                );
            }
        }
        if !self.is_verifying {
            due_bundles.extend(
                self.adopter
                    .take_due_runs(&mut context.narrow(), |context, bundle| {
                        is_needed(context, bundle)
                    }),
            );
        }
        if !due_bundles.is_empty() {
            self.is_verifying = true;
            context.start_verification(Verifier::Collector, due_bundles);
        }
    }

    /// In a sparse mesh, an origin keeps its collector.
    fn expect_last_origins(&mut self, context: &Context) {
        let last = (self.slots).get(&self.slot.saturating_sub(context.load.signing_interval));
        let origins = last
            .iter()
            .flat_map(|state| &state.seen)
            .map(|(unit, _)| *unit);
        let expected = origins
            .filter(|unit| *unit != context.get_own_unit())
            .collect();
        let state = self.slots.entry(self.slot).or_default();
        state.expected = expected;
        state.poll_ms =
            context.now_ms + context.load.get_uplink_window_ms() + INDEPENDENT_INTERVAL_MS;
    }

    pub fn is_poll_due(
        &mut self,
        context: &mut View<impl Reads<Load> + Reads<Replica> + Writes<Timer>>,
    ) -> bool {
        let mut is_due = false;
        for (&slot, state) in &mut self.slots {
            is_due |= state.is_polling(context, slot) && context.is_due(state.poll_ms);
        }
        is_due
    }

    /// Returns the polls for a frame that is about to be sent, in up to `room` bytes. One that is not yet due joins it too.
    pub fn take_polls(
        &mut self,
        context: &mut View<
            impl Reads<Link>
            + Reads<Load>
            + Reads<Peers>
            + Reads<Replica>
            + Reads<Selector>
            + Writes<Timer>,
        >,
        mut room: usize,
    ) -> Vec<Poll> {
        let samples = Vec::from_iter(
            (self.round_trips_ms.iter())
                .filter(|(_, arrived_ms)| context.now_ms - arrived_ms < 2 * ROUND_MS)
                .map(|(ms, _)| *ms),
        );
        // The uplinks that still wait for the air have waited longer than those that have arrived.
        let round_trip_ms = find_percentile(samples, ROUND_TRIP_PERCENTILE).map(|ms| {
            // The slow samples have waited for most of a batch interval. The last batch has left no uplink behind.
            let batches = &context.link.radio.batches;
            let ms = (ms - batches.get_interval_ms() * 7 / 10).max(ms / 4);
            // An origin that waits for a later poll loses a whole round trip.
            let margin_ms = if context.load.has_long_round_trip() {
                0
            } else {
                ms / 4
            };
            ms + margin_ms + 2 + batches.get_hold_ms(context.now_ms)
        });
        let mut polls = Vec::new();
        for (&slot, state) in self.slots.iter_mut().rev() {
            // Among few origins, a poll saves less than it costs.
            let is_small = state.seen.len() + state.expected.len() < POPULAR_RECRUIT_COUNT;
            let base_ms = match context.timing.is_sparse {
                true => SPARSE_POLL_INTERVAL_MS,
                false => POLL_INTERVAL_MS << u8::from(is_small && context.load.is_scarce()),
            };
            let interval_ms = base_ms
                + (POLL_FRAME_COUNT * context.load.get_frame_ms() as f64) as Ms
                + context.get_scarce_latency_ms() / 3
                + (POLL_DELAY_FACTOR * context.get_queue_delay_ms() as f64) as Ms;
            if !state.is_polling(context, slot)
                || context.now_ms < state.poll_ms - interval_ms * 2 / 3
                || polls.len() == MAX_POLL_COUNT
            {
                continue;
            }
            let mut received = Vec::from_iter(state.seen.iter().map(|(unit, _)| *unit));
            received.sort_unstable();
            received.dedup();
            let poll = Poll {
                slot,
                round_trip_ms,
                received,
            };
            let Some(remaining) = room.checked_sub(poll.measure_length()) else {
                continue;
            };
            state.remaining_poll_count = state.remaining_poll_count.saturating_sub(1);
            state.poll_ms =
                context.now_ms + interval_ms + interval_ms * Ms::from(state.quiet_poll_count) / 4;
            state.quiet_poll_count = state.quiet_poll_count.saturating_add(1);
            context.is_due(state.poll_ms);
            // A recruit pays for its polls, unless several origins have chosen it.
            if (context.selector).is_selected(context.get_own_unit(), context.timing.to_round(slot))
                || !is_small
                || context.try_spend_share(
                    &mut self.poll_budget,
                    RECRUIT_POLL_SHARE,
                    RECRUIT_POLL_SHARE.frame_bytes,
                )
            {
                room = remaining;
                polls.push(poll);
            }
        }
        polls
    }

    /// Returns the bundles that the node has summed, for it to accept.
    pub fn handle_verdicts(
        &mut self,
        context: &mut Context,
        verdicts: Vec<Verdict>,
    ) -> Vec<(VerifiedBundle, Received)> {
        self.is_verifying = false;
        self.adopter
            .count_failures(verdicts.iter().filter(|verdict| verdict.is_err()).count());
        let mut groups: BTreeMap<_, Vec<VerifiedBundle>> = BTreeMap::new();
        let mut conflicting = Vec::new();
        for single in verdicts.into_iter().flatten() {
            let certificate = &single.runs()[0].certificate;
            // A key that some nodes may lack would keep them from verifying the others.
            let roster = &self.roster.certificates;
            let is_rostered = roster
                .binary_search_by_key(&certificate.key, |other| other.key)
                .is_ok();
            // So would one that the authority has certified twice.
            let is_conflicting =
                (context.replica.refused_certificates).contains_key(&certificate.key);
            let group = groups
                .entry((single.slot(), !is_rostered, is_conflicting))
                .or_default();
            let is_repeated = group
                .iter()
                .any(|other| other.runs()[0].certificate.key.unit == certificate.key.unit);
            if group.iter().any(|other| other.id() == single.id()) {
                continue;
            }
            match is_repeated
                || context.replica.ledger.compare_run(&single.runs()[0]) == Comparison::Conflicting
            {
                true => conflicting.push(single),
                false => group.push(single),
            }
        }
        let parts = groups
            .values()
            .map(Vec::as_slice)
            .chain(conflicting.chunks(1));
        let mut bundles = Vec::new();
        for singles in parts.filter(|singles| !singles.is_empty()) {
            sum_bundles(context, singles, &mut bundles);
        }
        bundles
    }
}

impl SlotState {
    /// Call it at the start of the slot. Without it, an origin whose every uplink is lost gets no poll.
    fn expect_origins(&mut self, context: &Context) {
        let (slot, own_unit) = (context.time.slot, context.get_own_unit());
        let (ranked, topology) = (context.rank_collectors(slot), &context.selector.topology);
        let is_expected = |unit: &UnitId| {
            let mut collectors = ranked.iter();
            *unit != own_unit
                && collectors.find(|other| is_safely_linked(topology, *unit, **other))
                    == Some(&own_unit)
                && self.seen.iter().all(|(other, _)| other != unit)
        };
        let heads = context.replica.ledger.iter_heads();
        let due = heads.filter(|head| head.slot + context.load.signing_interval == slot);
        self.expected = due.map(|head| head.key.unit).filter(is_expected).collect();
        self.poll_ms = context.now_ms + context.load.get_uplink_window_ms() / 2;
    }

    /// Congestion spaces the bundles after the first, unless the round trips leave no time for that.
    fn is_bundle_due(&self, context: &mut Context) -> bool {
        // No uplink arrives before the radio's next batch.
        let batches = &context.link.radio.batches;
        let lead_ms = batches.get_interval_ms() - batches.get_hold_ms(context.now_ms);
        self.due_ms
            .is_some_and(|due_ms| context.is_due(due_ms - lead_ms))
            && self.bundled_ms.is_none_or(|[bundled_ms, repair_ms]| {
                context.load.has_long_round_trip()
                    || context.is_due(bundled_ms + MAX_BUNDLE_INTERVAL_MS)
                    || context.is_repair_due(repair_ms + get_bundle_interval_ms(context) - lead_ms)
            })
    }

    fn is_polling(
        &mut self,
        context: &View<impl Reads<Load> + Reads<Replica>>,
        slot: Slot,
    ) -> bool {
        if context.now_ms >= self.poll_ms {
            let extension_ms = Ms::from(context.load.has_long_round_trip()) * LONG_EXTENSION_MS;
            let is_open = context.get_slot_age_ms(slot) < EXPECTATION_MS + extension_ms;
            let ledger = &context.replica.ledger;
            (self.expected).retain(|unit| {
                is_open && ledger.get_head(*unit).is_some_and(|head| head.slot < slot)
            });
        }
        self.remaining_poll_count > 0 || !self.expected.is_empty()
    }

    /// Returns whether the uplink is new.
    fn add_backup(&mut self, context: &Context, bundle: Bundle) -> bool {
        let mut versions =
            (self.backups.iter()).filter(|(other, _)| get_key(other) == get_key(&bundle));
        let is_new = versions.clone().count() < MAX_VERSION_COUNT
            && versions.all(|(other, _)| other.id() != bundle.id());
        let due_ms = get_backup_ms(context, bundle.slot());
        self.backups.extend(is_new.then_some((bundle, due_ms)));
        is_new
    }

    /// Returns the backups that no bundle has brought in time.
    fn take_lost_backups(&mut self, context: &mut Context) -> Vec<Bundle> {
        let first_ms = self.backups.iter().map(|(_, due_ms)| *due_ms).min();
        if !first_ms.is_some_and(|due_ms| context.is_repair_due(due_ms)) {
            return Vec::new();
        }
        // Otherwise a missing bundle is more likely queued than lost.
        let is_loss_likely = context.is_loss_likely();
        let keys = Vec::from_iter(self.backups.iter().map(|(bundle, _)| get_key(bundle)));
        let due = (self.backups).extract_if(.., |(_, due_ms)| {
            *due_ms < context.get_repair_ms() + BUNDLE_INTERVAL_MS / 2
        });
        let is_lost = |bundle: &Bundle| {
            let version_count = keys.iter().filter(|key| **key == get_key(bundle)).count();
            is_needed(context, bundle)
                && self.seen.iter().all(|(_, id)| *id != bundle.id())
                && (is_loss_likely
                    || version_count > 1
                    || context.replica.ledger.compare_run(&bundle.runs()[0])
                        == Comparison::Conflicting)
        };
        due.map(|(bundle, _)| bundle).filter(is_lost).collect()
    }

    /// A rogue can recruit many nodes for one run, so each waits a random time for another's bundle.
    fn add_uplink(
        &mut self,
        context: &mut View<impl Reads<Load> + Reads<Peers> + Reads<Replica> + Writes<Random>>,
        bundle: Bundle,
        max_backoff_ms: Ms,
    ) {
        let (now_ms, window_ms) = (context.now_ms, context.load.get_uplink_window_ms());
        let age_ms = context.get_slot_age_ms(bundle.slot());
        if self.seen.is_empty() && self.expected.is_empty() && !context.timing.is_sparse {
            self.poll_ms = now_ms + (window_ms - age_ms).clamp(0, window_ms) / 2;
        }
        let first_ms = now_ms + (get_first_bundle_age_ms(context) - age_ms);
        let due_ms = match self.bundled_ms {
            None => first_ms.max(now_ms + POLL_INTERVAL_MS),
            Some(_)
                if context.load.has_long_round_trip()
                    && context.load.get_deadline_age_ms() - age_ms < LONG_PATH_MS =>
            {
                now_ms
            }
            Some([bundled_ms, _]) => (bundled_ms + get_bundle_interval_ms(context)).max(now_ms),
        };
        if self.seen.len() == POPULAR_RECRUIT_COUNT {
            self.due_ms = self.due_ms.map(|backoff_end_ms| backoff_end_ms.min(due_ms));
        }
        self.due_ms
            .get_or_insert_with(|| due_ms + context.draw_backoff_ms(max_backoff_ms));
        if max_backoff_ms < IMPLAUSIBLE_BACKOFF_MS {
            let poll_count = match context.timing.is_sparse {
                true => SPARSE_QUIET_POLL_COUNT,
                false => QUIET_POLL_COUNT,
            };
            (self.remaining_poll_count, self.quiet_poll_count) = (poll_count, 0);
        }
        self.seen
            .push((bundle.runs()[0].certificate.key.unit, bundle.id()));
        self.waiting.push(bundle);
    }
}

fn get_collect_margin_ms(context: &View<impl Reads<Load> + Reads<Peers>>) -> Ms {
    (context.get_repair_margin_ms() / 2).min(MAX_COLLECT_MARGIN_MS)
}

fn get_bundle_interval_ms(context: &View<impl Reads<Load> + Reads<Peers>>) -> Ms {
    if context.timing.is_sparse {
        return 2 * SPARSE_COLLECT_MS;
    }
    let interval_ms =
        BUNDLE_INTERVAL_MS + get_collect_margin_ms(context) + context.load.get_fading_margin_ms();
    (context.load.scale_wait_ms(interval_ms)).min(MAX_BUNDLE_INTERVAL_MS)
}

fn get_first_bundle_age_ms(context: &View<impl Reads<Load> + Reads<Peers>>) -> Ms {
    context.load.get_uplink_window_ms()
        + context.load.get_collect_ms()
        + 2 * context.get_queue_delay_ms()
        + context.peers.get_latency_ms()
        + get_collect_margin_ms(context)
}

/// Returns the repair clock's time at which a backup bundles an uplink of `slot` that arrives now.
fn get_backup_ms(context: &Context, slot: Slot) -> Ms {
    let hold_ms = get_first_bundle_age_ms(context) - context.get_slot_age_ms(slot);
    context.get_repair_ms()
        + hold_ms.max(get_bundle_interval_ms(context))
        + context
            .load
            .scale_wait_ms(BACKUP_MARGIN_MS + context.load.get_fading_margin_ms())
        + BACKUP_DELAY_COUNT * context.peers.get_latency_ms()
        + context.get_repair_margin_ms()
}

fn get_key(single: &Bundle) -> KeyId {
    single.runs()[0].certificate.key
}

/// Returns whether an uplink is its origin's newest run, or contradicts one.
fn is_needed(context: &View<impl Reads<Replica>>, single: &Bundle) -> bool {
    let run = &single.runs()[0];
    let (key, directory) = (run.certificate.key, &context.replica.directory);
    match context.replica.ledger.compare_run(run) {
        Comparison::Known => false,
        Comparison::New => directory.is_current(key),
        Comparison::Conflicting => directory.get_proof(key).is_none(),
    }
}

/// An honest origin recruits the neighbours that are first by rendezvous hash. A rogue that tags
/// any others does not make them send digests.
fn is_plausible_recruit(context: &Context, origin: UnitId, round: u64) -> bool {
    let (topology, own_index) = (
        &context.selector.topology,
        context.get_own_unit().to_index(),
    );
    // An origin's false position must not make every node plausible.
    let centre = if topology.is_linked(origin.to_index(), own_index) {
        origin.to_index()
    } else {
        own_index
    };
    let own_hash = compute_rendezvous_hash(round, own_index);
    let is_before = |unit: &usize| {
        topology.drones.contains(*unit) == topology.drones.contains(own_index)
            && compute_rendezvous_hash(round, *unit) < own_hash
            && topology.is_linked(centre, *unit)
    };
    topology
        .candidates
        .ones()
        .filter(is_before)
        .nth(RECRUIT_RANK_LIMIT)
        .is_none()
}

/// Sums `singles` into as few bundles as fit a frame, with room to be sent as evidence.
fn sum_bundles(
    context: &mut Context,
    singles: &[VerifiedBundle],
    bundles: &mut Vec<(VerifiedBundle, Received)>,
) {
    let merged = (singles.len() <= MAX_BUNDLE_MEMBERS)
        .then(|| VerifiedBundle::merge(singles).ok())
        .flatten();
    let encoded = merged.map(|bundle| (encode_bundle_item(&encode_bundle(&bundle)), bundle));
    let max_length = context.load.get_max_payload() - NOTICE_OVERHEAD_BYTES;
    match encoded.filter(|(bytes, _)| bytes.len() <= max_length || singles.len() == 1) {
        Some((bytes, bundle)) => {
            let item = Received {
                id: compute_item_id(&bytes),
                bytes: bytes.into(),
                is_signed: true,
                sender: None,
            };
            tracing::debug!(
                item.id,
                member_count = singles.len(), units = ?Vec::from_iter(bundle.runs().iter().map(|run| run.certificate.key.unit.0)),
                length = item.bytes.len(),
                age_ms = context.get_slot_age_ms(bundle.slot()),
                is_on_duty = context.selector.is_on_duty(bundle.slot()),
                "bundle made"
            );
            // The origins may have no other source of bundles.
            context.advertise_for(ROUND_MS);
            bundles.push((bundle, item));
        }
        None if singles.len() > 1 => {
            let (first, second) = singles.split_at(singles.len() / 2);
            sum_bundles(context, first, bundles);
            sum_bundles(context, second, bundles);
        }
        None => {}
    }
}
