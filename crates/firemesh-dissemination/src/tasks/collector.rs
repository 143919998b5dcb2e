//! Collects the uplinks that are tagged for this node, polls for the missing ones, and bundles them.
//!
//! It bundles on a clock, so that neither loss nor delay multiplies the bundles.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_link::budget::Budget;
use firemesh_link::drops::DropReason;
use firemesh_log::{Bundle, MAX_BUNDLE_MEMBERS, Roster, Verdict, VerifiedBundle, encode_bundle};
use firemesh_replica::item::encode_bundle_item;
use firemesh_replica::ledger::Comparison;
use firemesh_types::{KeyId, Slot, UnitId};

use crate::context::{Context, Received, Verifier};
use crate::parameters::*;
use crate::plan::compute_rendezvous_hash;
use crate::rounds::RoundTiming;
use crate::tasks::transmitter::Transmitter;
use crate::wire::item::{NOTICE_OVERHEAD_BYTES, compute_item_id};
use crate::wire::poll::Poll;
use crate::wire::uplink::Uplink;

/// Hands a bundle that this node has summed to its replica.
pub type AcceptBundle<'a> = dyn FnMut(&mut Context, &VerifiedBundle, &Received) + 'a;

/// Two runs of one origin and slot are a proof, and more add nothing.
const MAX_VERSION_COUNT: usize = 2;
const MAX_EARLY_FRAME_COUNT: usize = 1024;

pub struct Collector {
    slots: BTreeMap<Slot, SlotState>,
    /// The uplinks that are ahead of a late source, by slot and origin, until their slots are next.
    early_frames: BTreeMap<(Slot, UnitId), Vec<u8>>,
    is_verifying: bool,
    poll_budget: Budget,
    roster: Arc<Roster>,
}

#[derive(Default)]
struct SlotState {
    /// Every uplink taken, by origin, with the id of its bundle.
    seen: Vec<(UnitId, [u8; 16])>,
    waiting: Vec<Bundle>,
    /// The uplinks for which this node is the backup.
    backups: Vec<Bundle>,
    /// When the runs of `waiting` that replace lost ones are bundled, ahead of the others.
    /// `Ms::MAX` once they have been.
    retry_due_ms: Option<Ms>,
    /// When `waiting` is bundled.
    due_ms: Option<Ms>,
    bundled_ms: Option<Ms>,
    poll_ms: Ms,
    remaining_poll_count: u8,
}

impl Collector {
    pub fn new(roster: Arc<Roster>) -> Self {
        Self {
            slots: BTreeMap::new(),
            early_frames: BTreeMap::new(),
            is_verifying: false,
            poll_budget: Budget::default(),
            roster,
        }
    }

    pub fn is_collecting(&self) -> bool {
        self.slots.values().any(|state| state.due_ms.is_some())
    }

    pub fn add_own_run(&mut self, context: &mut Context, bundle: &VerifiedBundle) {
        let state = self.slots.entry(bundle.slot()).or_default();
        state.add_uplink(context, Bundle::clone(bundle), 0);
    }

    /// Call it when time has stepped back.
    pub fn remove_runs(&mut self) {
        self.slots.clear();
        self.early_frames.clear();
    }

    /// Returns whether the uplink is new.
    pub fn handle_uplink(
        &mut self,
        context: &mut Context,
        origin: UnitId,
        frame: &[u8],
    ) -> Result<bool, DropReason> {
        if let Some(Uplink { slot, .. }) = Uplink::decode(frame, context.get_max_peer_slot() - 1)
            .filter(|uplink| uplink.slot > context.time.slot + 1)
            .filter(|uplink| {
                (context.get_receive_key(origin)).is_some_and(|key| uplink.find_tag(&key).is_some())
            })
        {
            return Ok(self.early_frames.len() < MAX_EARLY_FRAME_COUNT
                && self
                    .early_frames
                    .insert((slot, origin), frame.to_vec())
                    .is_none());
        }
        let uplink = Uplink::decode(frame, context.time.slot).ok_or(DropReason::Malformed)?;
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
        let tag_index = uplink.find_tag(&key).ok_or(DropReason::NotAddressed)?;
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
        let is_planned = context.planner.is_planned(context.get_own_unit(), round);
        if tag_index > 0 {
            return is_planned
                .then(|| state.add_backup(bundle))
                .ok_or(DropReason::NotAddressed);
        }
        if versions.clone().any(|(_, id)| *id == bundle.id()) {
            // The origin has missed the acknowledgement.
            let is_current =
                context.get_slot_age_ms(uplink.slot) < context.load.get_uplink_end_ms();
            state.remaining_poll_count = state.remaining_poll_count.max(is_current.into());
            return Ok(false);
        }
        let max_backoff_ms = match is_planned {
            true => 0,
            false if is_plausible_recruit(context, origin, round) => RECRUIT_BACKOFF_MS,
            // A flooder tags every neighbour.
            false if context.link.radio.is_overrun(context.now_ms) => {
                return Err(DropReason::NotAddressed);
            }
            false => IMPLAUSIBLE_BACKOFF_MS,
        };
        state.add_uplink(context, bundle, max_backoff_ms);
        Ok(true)
    }

    pub fn poll(&mut self, context: &mut Context, transmitter: &mut Transmitter) {
        let next_slot = context.time.slot + 1;
        let due = (self.early_frames).extract_if(..(next_slot + 1, UnitId(0)), |_, _| true);
        for ((_, origin), frame) in Vec::from_iter(due) {
            // The frame has been counted.
            let _ = self.handle_uplink(context, origin, &frame);
        }
        while (self.slots.first_key_value())
            .is_some_and(|(slot, _)| context.get_slot_age_ms(*slot) > 2 * LIVE_MS)
        {
            self.slots.pop_first();
        }
        let mut due_bundles = Vec::new();
        for (&slot, state) in &mut self.slots {
            // Until the first bundle, an origin that started late may still be missing.
            let is_open = state.bundled_ms.is_none()
                && state.seen.len() >= POPULAR_RECRUIT_COUNT
                && context.load.is_scarce();
            if (state.remaining_poll_count > 0 || is_open)
                && context.is_due(state.poll_ms)
                && context.link.radio.get_queue_length() < 2
            {
                state.remaining_poll_count = state.remaining_poll_count.saturating_sub(1);
                state.poll_ms = context.now_ms
                    + POLL_INTERVAL_MS
                    + (POLL_FRAME_COUNT * context.load.get_frame_ms() as f64) as Ms
                    + (POLL_DELAY_FACTOR * context.peers.delay_ms as f64) as Ms;
                context.is_due(state.poll_ms);
                let poll = state.make_poll(slot);
                let round = context.timing.to_round(slot);
                // A recruit pays for its polls, unless several origins have chosen it.
                if context.planner.is_planned(context.get_own_unit(), round)
                    || poll.received.len() >= POPULAR_RECRUIT_COUNT
                    || context.try_spend_share(
                        &mut self.poll_budget,
                        RECRUIT_POLL_SHARE,
                        RECRUIT_POLL_SHARE.frame_bytes,
                    )
                {
                    transmitter.send_poll(context, &poll);
                }
            }
            if !self.is_verifying && !state.backups.is_empty() {
                due_bundles.extend(state.take_lost_backups(context, slot));
            }
            if !self.is_verifying {
                due_bundles.extend(state.take_retries(context));
            }
            if !self.is_verifying && state.due_ms.is_some_and(|due_ms| context.is_due(due_ms)) {
                (state.due_ms, state.bundled_ms) = (None, Some(context.now_ms));
                due_bundles.extend(
                    state
                        .waiting
                        .drain(..)
                        .filter(|bundle| is_needed(context, bundle)),
                );
            }
        }
        if !due_bundles.is_empty() {
            self.is_verifying = true;
            context.start_verification(Verifier::Collector, due_bundles);
        }
    }

    pub fn handle_verdicts(
        &mut self,
        context: &mut Context,
        verdicts: Vec<Verdict>,
        accept_bundle: &mut AcceptBundle,
    ) {
        self.is_verifying = false;
        let mut groups: BTreeMap<_, Vec<VerifiedBundle>> = BTreeMap::new();
        let mut rivals = Vec::new();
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
            match is_repeated
                || context.replica.ledger.compare_run(&single.runs()[0]) == Comparison::Rival
            {
                true => rivals.push(single),
                false => group.push(single),
            }
        }
        let parts = groups.values().map(Vec::as_slice).chain(rivals.chunks(1));
        for singles in parts.filter(|singles| !singles.is_empty()) {
            publish_bundles(context, accept_bundle, singles);
        }
    }
}

impl SlotState {
    /// Returns whether the uplink is new.
    fn add_backup(&mut self, bundle: Bundle) -> bool {
        let mut versions = self
            .backups
            .iter()
            .filter(|other| get_key(other) == get_key(&bundle));
        let is_new = versions.clone().count() < MAX_VERSION_COUNT
            && versions.all(|other| other.id() != bundle.id());
        self.backups.extend(is_new.then_some(bundle));
        is_new
    }

    /// Returns the backups that no bundle has brought, once the collectors' bundles are due.
    fn take_lost_backups(&mut self, context: &mut Context, slot: Slot) -> Vec<Bundle> {
        let due_age_ms = context.load.get_uplink_end_ms()
            + BACKUP_MARGIN_MS
            + BACKUP_DELAY_COUNT * (context.peers.delay_ms + context.load.get_frame_ms());
        if !context.is_due(context.now_ms + due_age_ms - context.get_slot_age_ms(slot)) {
            return Vec::new();
        }
        // Otherwise a missing bundle is more likely queued than lost.
        let is_push_prompt = !context.convergence.is_active(context.now_ms)
            && (!context.is_congested()
                || context.link.radio.has_sensor()
                    && !context.load.is_slow()
                    && context.peers.get_unsensed_loss() < INDEPENDENT_LOSS);
        let is_loss_likely = (is_push_prompt
            || context.planner.replaced_round >= context.timing.to_round(slot))
            && context.is_picture_fresh();
        let mut backups = std::mem::take(&mut self.backups);
        let keys = Vec::from_iter(backups.iter().map(get_key));
        backups.retain(|bundle| {
            let version_count = keys.iter().filter(|key| **key == get_key(bundle)).count();
            is_needed(context, bundle)
                && self.seen.iter().all(|(_, id)| *id != bundle.id())
                && (is_loss_likely
                    || version_count > 1
                    || context.replica.ledger.compare_run(&bundle.runs()[0]) == Comparison::Rival)
        });
        backups
    }

    /// Returns the runs that have no time to wait for the other origins' repeats.
    fn take_retries(&mut self, context: &mut Context) -> Vec<Bundle> {
        if !(self.retry_due_ms).is_some_and(|due_ms| due_ms != Ms::MAX && context.is_due(due_ms)) {
            return Vec::new();
        }
        self.retry_due_ms = Some(Ms::MAX);
        // Otherwise the earlier runs are more likely queued than lost.
        if !context.is_picture_fresh() {
            return Vec::new();
        }
        let is_retry = |bundle: &mut Bundle| follows_lost_run(context, bundle);
        let retries = self.waiting.extract_if(.., is_retry);
        Vec::from_iter(retries.filter(|bundle| is_needed(context, bundle)))
    }

    /// A rogue can recruit many nodes for one run, so each waits a random time for another's bundle.
    fn add_uplink(&mut self, context: &mut Context, bundle: Bundle, max_backoff_ms: Ms) {
        let (now_ms, window_ms) = (context.now_ms, context.load.get_uplink_window_ms());
        let age_ms = context.get_slot_age_ms(bundle.slot());
        // The first uplinks are spread over the window, so a later one has less of it ahead.
        let remaining_ms = (window_ms - age_ms).clamp(0, window_ms);
        if self.seen.is_empty() {
            self.poll_ms = now_ms + remaining_ms / 2;
        }
        // No repeat comes after the end of the uplinks.
        let end_ms = now_ms + context.load.get_uplink_end_ms() - age_ms;
        let due_ms = match self.bundled_ms {
            None => (now_ms + remaining_ms + context.load.get_collect_ms()).min(end_ms),
            Some(bundled_ms) => (bundled_ms + BUNDLE_INTERVAL_MS).max(now_ms + POLL_INTERVAL_MS),
        };
        if self.seen.len() == POPULAR_RECRUIT_COUNT {
            self.due_ms = self.due_ms.map(|backoff_end_ms| backoff_end_ms.min(due_ms));
        }
        self.due_ms
            .get_or_insert_with(|| due_ms + context.draw_backoff_ms(max_backoff_ms));
        let end_ms = if max_backoff_ms == IMPLAUSIBLE_BACKOFF_MS {
            NEVER
        } else {
            end_ms
        };
        self.remaining_poll_count = if now_ms < end_ms {
            QUIET_POLL_COUNT
        } else {
            u8::from(end_ms != NEVER)
        };
        if max_backoff_ms == 0 && follows_lost_run(context, &bundle) {
            self.retry_due_ms.get_or_insert(now_ms + RETRY_WINDOW_MS);
        }
        self.seen
            .push((bundle.runs()[0].certificate.key.unit, bundle.id()));
        self.waiting.push(bundle);
    }

    fn make_poll(&self, slot: Slot) -> Poll {
        let mut received = Vec::from_iter(self.seen.iter().map(|(unit, _)| *unit));
        received.sort_unstable();
        received.dedup();
        Poll { slot, received }
    }
}

fn get_key(single: &Bundle) -> KeyId {
    single.runs()[0].certificate.key
}

/// Returns whether the origin's previous run is missing, and its first fix is near its deadline.
fn follows_lost_run(context: &Context, single: &Bundle) -> bool {
    let run = &single.runs()[0];
    let head = context.replica.ledger.get_head(run.certificate.key.unit);
    head.is_some_and(|head| {
        head.slot + (run.updates.len() as Slot) < single.slot()
            && RETRY_AGE_MS.contains(&context.get_slot_age_ms(head.slot + 1))
    })
}

/// Returns whether an uplink is its origin's newest run, or contradicts one.
fn is_needed(context: &Context, single: &Bundle) -> bool {
    let run = &single.runs()[0];
    let (key, directory) = (run.certificate.key, &context.replica.directory);
    match context.replica.ledger.compare_run(run) {
        Comparison::Known => false,
        Comparison::New => directory.is_current(key),
        Comparison::Rival => directory.get_proof(key).is_none(),
    }
}

/// An honest origin recruits the neighbours that are first by rendezvous hash. A rogue that tags
/// any others does not make them send digests.
fn is_plausible_recruit(context: &Context, origin: UnitId, round: u64) -> bool {
    let (topology, own_index) = (&context.planner.topology, context.get_own_unit().to_index());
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
fn publish_bundles(
    context: &mut Context,
    accept_bundle: &mut AcceptBundle,
    singles: &[VerifiedBundle],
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
                is_on_duty = context.planner.is_on_duty(bundle.slot()),
                "bundle made"
            );
            // The origins may have no other source of bundles.
            context.advertise_for(ROUND_MS);
            accept_bundle(context, &bundle, &item);
        }
        None if singles.len() > 1 => {
            let (first, second) = singles.split_at(singles.len() / 2);
            publish_bundles(context, accept_bundle, first);
            publish_bundles(context, accept_bundle, second);
        }
        None => {}
    }
}
