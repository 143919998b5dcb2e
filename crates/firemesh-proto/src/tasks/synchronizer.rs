//! Compares neighbours' digests with what the node holds. It asks for the records and silent heads
//! that it lacks, and volunteers a digest of its own when a neighbour lacks something.

mod conflict_search;

use std::cmp::Ordering;
use std::collections::BTreeMap;

use firemesh_dissemination::rounds::RoundTiming;
use firemesh_types::{Slot, UnitId};
use rand::Rng;

use self::conflict_search::ConflictSearch;
use firemesh_dissemination::context::Context;
use firemesh_dissemination::tasks::puller::send_request;
use firemesh_dissemination::tasks::surveyor::Surveyor;
use firemesh_dissemination::wire::broadcast::{Digest, MAX_DIGEST_ITEM_COUNT};
use firemesh_dissemination::wire::request::{RecordFilter, Request, count_head_bytes};
use firemesh_link::budget::Budget;

use crate::parameters::*;
use crate::tasks::records::{offer_records_in_frames, push_record};

/// An attempt that makes every node act.
const CERTAIN_ATTEMPT: u32 = 16;
/// The attempt with which a node volunteers digests at the start of each long slot.
const LONG_SLOT_ATTEMPT: u32 = 3;
const RECORD_FRAME_RATE_HZ: f64 = 5.0;
/// After this long without an equal digest, an operator's records go in frames of their own too.
const MAX_OWN_RECORD_WAIT_MS: Ms = 3000;
/// More ranges of missing certificates than one answer can fill.
const MAX_CERTIFICATE_RANGE_COUNT: usize = 64;

/// A node that has a position is in its own picture by this uptime.
const UNLOCATED_MS: Ms = 4000;

pub struct Synchronizer {
    /// How each recent sender's last digest compared, and when it came.
    comparisons: BTreeMap<UnitId, (Comparison, Ms)>,
    request: Contention,
    proof_push: Contention,
    pub conflict_search: ConflictSearch,
    /// For the records that a node sends once its own key is retired or marked.
    record_frame_budget: Budget,
    unshared_count: usize,
    /// For a neighbour that lacks a record or a silent head, and for one that lacks live items.
    record_volunteer: Contention,
    live_volunteer: Contention,
    /// When a record or a silent head was last new.
    progress_ms: Ms,
    /// For how long they have kept coming, up to a round. A pause as long does not end the run.
    progress_run_ms: Ms,
    /// The unanswered requests of the holder that was asked last.
    last_unanswered_count: u8,
    /// Set while the node may be the only one that holds a record.
    holds_own_record: bool,
    /// When a digest last had the same records as this node.
    agreement_ms: Ms,
    /// True if the last digest showed that the node lacks a few new keys, for which bundles wait.
    lacks_few_keys: bool,
    /// Where the next request's silent heads start, if not all of them fit.
    next_head_unit: UnitId,
}

/// A digest can be ahead in records and behind in heads, or the reverse.
#[derive(Clone, Copy)]
struct Comparison {
    is_ahead: bool,
    is_behind: bool,
}

/// Of the many nodes that see one difference, few act at first, and more in each interval in which
/// nothing happens.
struct Contention {
    attempt: u32,
    /// What an interval adds to `attempt`. Each 1 doubles the number of nodes that act.
    step: u32,
    last_ms: Ms,
    budget: Budget,
}

impl Contention {
    fn new(step: u32) -> Self {
        Self {
            attempt: 0,
            step,
            last_ms: NEVER,
            budget: Budget::default(),
        }
    }

    fn is_won(&mut self, context: &mut Context, min_attempt: u32) -> bool {
        let elapsed_ms = context.now_ms - self.last_ms;
        if elapsed_ms < SYNC_INTERVAL_MS {
            return false;
        }
        self.attempt = if elapsed_ms > CONTENTION_TIMEOUT_MS {
            0
        } else {
            (self.attempt + self.step * (elapsed_ms / SYNC_INTERVAL_MS).min(2) as u32)
                .min(CERTAIN_ATTEMPT)
        };
        self.last_ms = context.now_ms;
        context.draw_contention(self.attempt.max(min_attempt))
    }

    fn volunteer(&mut self, context: &mut Context) {
        if !context.is_advertising()
            && context.load.congestion < MAX_VOLUNTEER_CONGESTION
            && self.is_won(context, 0)
            && context.try_spend_share(
                &mut self.budget,
                VOLUNTEER_SHARE,
                VOLUNTEER_SHARE.frame_bytes,
            )
        {
            context.advertise_for(VOLUNTEER_MS);
        }
    }
}

impl Default for Synchronizer {
    fn default() -> Self {
        Self {
            comparisons: BTreeMap::new(),
            request: Contention::new(2),
            proof_push: Contention::new(3),
            conflict_search: ConflictSearch::default(),
            record_frame_budget: Budget::new(RECORD_FRAME_RATE_HZ, RECORD_FRAME_RATE_HZ),
            unshared_count: 0,
            record_volunteer: Contention::new(1),
            live_volunteer: Contention::new(1),
            progress_ms: NEVER,
            progress_run_ms: 0,
            last_unanswered_count: 0,
            holds_own_record: false,
            agreement_ms: NEVER,
            lacks_few_keys: false,
            next_head_unit: UnitId(0),
        }
    }
}

impl Synchronizer {
    /// Takes note of a record that an operator has handed to this node.
    pub fn note_own_record(&mut self) {
        self.holds_own_record = true;
    }

    /// Takes a neighbour's request for records, whose answer serves this node too.
    /// Nothing authenticates it, so it counts only for a while.
    pub fn observe_request(&mut self, now_ms: Ms) {
        if now_ms - self.agreement_ms < MAX_SYNC_DEFERRAL_MS {
            self.request.attempt = self.request.attempt.min(1);
        }
    }

    /// Takes a new, verified record or silent head from `sender`.
    pub fn observe_progress(&mut self, context: &mut Context, sender: UnitId) {
        let gap_ms = context.now_ms - self.progress_ms;
        self.progress_run_ms = match gap_ms < ROUND_MS {
            true => ROUND_MS.min(self.progress_run_ms + gap_ms),
            false => 0,
        };
        (self.request.attempt, self.progress_ms) = (0, context.now_ms);
        if let Some(peer) = context.peers.get_mut(sender) {
            peer.unanswered_sync_count = 0;
        }
    }

    /// `slot` is the digest's. Returns how its silent heads compare with this node's.
    pub fn observe_digest(
        &mut self,
        context: &mut Context,
        sender: UnitId,
        slot: Slot,
        digest: &Digest,
    ) -> Ordering {
        (context.replica).observe_neighbour_epoch(digest.records.hop_key_epoch);
        (context.replica.spread.announced_perimeter)
            .observe_version(context.time.now, digest.records.perimeter_version);
        let (now_ms, cutoff) = (context.now_ms, context.timing.get_silence_cutoff(slot));
        let (head_count, silent_lag) = context.replica.summarize_heads(cutoff);
        let ordering = match digest.head_count.cmp(&head_count) {
            // Under congestion a sender can lack some units for long, and have newer heads of others.
            Ordering::Less
                if digest.silent_lag < silent_lag && context.load.get_peak_congestion() > 1.0 =>
            {
                Ordering::Greater
            }
            ordering => ordering.then(silent_lag.cmp(&digest.silent_lag)),
        };
        if ordering.is_gt() {
            context.convergence.observe_sender_ahead(now_ms, sender);
        }
        let records = context.replica.records.get_digest();
        // Under congestion, late units look silent.
        let max_congestion = match context.is_member() {
            true => MAX_MEMBER_HEAD_CONGESTION,
            false => MAX_HEAD_CONGESTION,
        };
        let is_settled = !context.convergence.is_active(now_ms)
            && (context.load.congestion < max_congestion
                || ordering.is_ne() && is_channel_idle(context));
        let urgent_counts = std::iter::zip(
            digest.urgent_counts,
            context.replica.records.get_urgent_counts(),
        );
        let lacks_urgent = urgent_counts.clone().any(|(other, own)| other > own);
        let has_urgent = urgent_counts.clone().any(|(other, own)| other < own);
        self.lacks_few_keys = (1..=FEW_KEY_COUNT).contains(
            &digest.urgent_counts[1].saturating_sub(context.replica.records.get_urgent_counts()[1]),
        ) && context.peers.get(sender).is_some_and(|peer| {
            peer.unknown_key
                .is_some_and(|key| context.replica.directory.get_certificate(key).is_none())
        });
        // Only a member has the airtime for many records, or for any on a full channel.
        let is_standby = context.planner.is_planned(sender, context.get_round())
            && !context.planner.is_member(sender, context.get_round());
        let is_many = digest.records.count > records.count + MIN_BACKLOG_COUNT as u32;
        let lacks_records = lacks_urgent || digest.records.is_ahead_of(&records);
        let is_slow_holder = lacks_records && is_standby && (is_many || context.is_congested());
        let lacks_heads = ordering.is_gt() && is_settled;
        let comparison = Comparison {
            is_ahead: lacks_records || lacks_heads,
            is_behind: has_urgent
                || records.is_ahead_of(&digest.records)
                || ordering.is_lt() && is_settled && digest.records == records,
        };
        self.comparisons.insert(sender, (comparison, now_ms));
        if records == digest.records {
            (self.holds_own_record, self.agreement_ms) = (false, now_ms);
            context.replica.spread.unshared_proof_ids.clear();
            context.replica.spread.submitted_ids.clear();
            (self.conflict_search).observe_checksum(
                context,
                sender,
                slot,
                digest.certificate_checksum,
            );
        }
        // What has just arrived is likely to be followed by more, and is on its way to the sender.
        let is_idle = now_ms - self.progress_ms >= SYNC_INTERVAL_MS;
        let perimeter_ordering = (digest.records.perimeter_version).cmp(&records.perimeter_version);
        let is_due = match lacks_urgent || lacks_heads || perimeter_ordering.is_gt() {
            true => is_idle || now_ms - self.request.last_ms >= MAX_SYNC_INTERVAL_MS,
            false => is_idle && now_ms - self.progress_ms >= self.progress_run_ms,
        };
        if comparison.is_ahead
            && is_due
            && !is_slow_holder
            && !context.peers.is_liar(sender)
            && (context.is_member()
                || self.get_fraction(context, |other| other.is_ahead) >= COMMON_DIFFERENCE_FRACTION)
        {
            self.request_difference(
                context,
                sender,
                lacks_records.then_some(lacks_urgent),
                lacks_heads.then_some(cutoff),
            );
        }
        self.push_unshared_proofs(context);
        // A node whose key was retired while it was away sees only that its records are not taken.
        let directory = &context.replica.directory;
        if !directory.is_current(context.replica.get_own_key())
            || directory.get_trusted_kind(context.get_own_unit()).is_none()
            || self.holds_own_record && now_ms - self.agreement_ms > MAX_OWN_RECORD_WAIT_MS
        {
            offer_records_in_frames(context, digest, &mut self.record_frame_budget);
        }
        if comparison.is_behind && (is_idle || self.holds_own_record || perimeter_ordering.is_lt())
        {
            self.offer_difference(context);
        }
        if !context.planner.is_planned(sender, context.get_round()) {
            // Another volunteer is at work.
            self.live_volunteer.attempt = 0;
        }
        if lacks_live_item(context, digest) {
            self.live_volunteer.volunteer(context);
        }
        ordering
    }

    pub fn offer_live_items(&mut self, context: &mut Context) {
        self.live_volunteer.volunteer(context);
    }

    /// A neighbour that is overheard and not in the picture has no path to this node's part of the mesh.
    pub fn look_for_unconnected(&mut self, context: &mut Context, surveyor: &Surveyor) {
        // The plan is then several slots old, and a gap in it must be found within this slot.
        if context.timing.has_long_slots()
            && !context.is_congested()
            && context.draw_contention(LONG_SLOT_ATTEMPT)
        {
            context.advertise_for(LIVE_MS);
        }
        let (directory, oldest_slot) = (
            &context.replica.directory,
            context
                .time
                .slot
                .saturating_sub(context.timing.count_slots(LIVE_MS)),
        );
        let is_unconnected = |unit: UnitId| {
            context.now_ms - surveyor.get_overheard_ms(unit) < context.timing.slot_ms
                && context.replica.ledger.get_head_slot(unit, directory) < oldest_slot
        };
        // The digest of a node that hears no member shows its neighbours what it lacks.
        let is_uncovered =
            (UNCOVERED_MS..LIVE_MS).contains(&(context.now_ms - context.peers.heard_ms));
        if !is_uncovered && !directory.iter_current().any(is_unconnected) {
            return;
        }
        // A node without a position has no neighbours in the picture, and is none to others. Its
        // digests make it known as a collector, and theirs give it the time.
        if context.planner.neighbour_count > 0
            || context.get_uptime_ms() >= UNLOCATED_MS && {
                let overheard_count = surveyor.list_overheard(context).len();
                overheard_count > 0 && context.rng.random_range(0..overheard_count) == 0
            }
        {
            self.live_volunteer.volunteer(context);
        }
    }

    /// Returns the share of the recent senders that differ in that way.
    fn get_fraction(
        &mut self,
        context: &Context,
        is_different: impl Fn(&Comparison) -> bool,
    ) -> f64 {
        (self.comparisons).retain(|_, (_, heard_ms)| context.now_ms - *heard_ms < ROUND_MS);
        let voters = context.select_voters(&self.comparisons);
        voters.clone().filter(|other| is_different(other)).count() as f64
            / voters.count().max(1) as f64
    }

    /// A proof that no neighbour has sent may exist nowhere else, so it is pushed until one does.
    fn push_unshared_proofs(&mut self, context: &mut Context) {
        let ids = context.replica.spread.unshared_proof_ids.iter();
        let proofs = (ids.filter_map(|id| context.replica.records.get(*id)))
            .filter(|proof| proof.bytes.len() <= MAX_PUSHED_PROOF_BYTES);
        let proofs = Vec::from_iter(proofs.cloned());
        // The members push theirs first.
        if std::mem::replace(&mut self.unshared_count, proofs.len()) < proofs.len() {
            (self.proof_push.attempt, self.proof_push.last_ms) = (0, context.now_ms);
        }
        if !proofs.is_empty() && self.proof_push.is_won(context, 0) {
            for proof in &proofs {
                push_record(context, proof);
            }
        }
    }

    /// A node with which no sender agrees may be the only holder. It needs no budget while it
    /// hears no other volunteer.
    fn offer_difference(&mut self, context: &mut Context) {
        let fraction = self.get_fraction(context, |other| other.is_behind);
        let min_attempt = if self.holds_own_record {
            CERTAIN_ATTEMPT
        } else {
            1
        };
        let is_volunteer = |unit: &UnitId| !context.planner.is_planned(*unit, context.get_round());
        let is_alone = fraction == 1.0 && !self.comparisons.keys().any(is_volunteer);
        if !is_alone && !self.holds_own_record {
            if fraction >= COMMON_DIFFERENCE_FRACTION {
                self.record_volunteer.volunteer(context);
            }
        } else if !context.is_advertising() && self.record_volunteer.is_won(context, min_attempt) {
            context.advertise_for(VOLUNTEER_MS);
        }
    }

    /// `is_urgent` is `Some` if the request is for records.
    fn request_difference(
        &mut self,
        context: &mut Context,
        holder: UnitId,
        is_urgent: Option<bool>,
        cutoff: Option<Slot>,
    ) {
        let (lacks_records, lacks_urgent) = (is_urgent.is_some(), is_urgent == Some(true));
        let peer = context.peers.get(holder);
        let unanswered_count = peer.map_or(u8::MAX, |peer| peer.unanswered_sync_count);
        if unanswered_count >= MAX_UNANSWERED_SYNC_COUNT {
            return;
        }
        // A request that a liar is unlikely to answer delays no other.
        if unanswered_count + 1 < self.last_unanswered_count {
            self.request.last_ms = self.request.last_ms.min(context.now_ms - SYNC_INTERVAL_MS);
        }
        // No holder can check the tag of a unit whose certificate it lacks.
        let is_unknown = context.replica.is_own_certificate_new()
            && context
                .replica
                .ledger
                .get_head(context.get_own_unit())
                .is_none()
            && context.get_uptime_ms() < MAX_CATCH_UP_MS;
        let heard_member_count = (self.comparisons.iter())
            .filter(|(unit, (_, heard_ms))| {
                context.now_ms - heard_ms < ROUND_MS
                    && context.planner.is_member(**unit, context.get_round())
            })
            .count();
        // Others wait for the members, and the more so the less room the channel has.
        let (min_attempt, skip_probability) = match context.is_member() {
            // One answer serves all members that hear it, and they push it on.
            true => (
                CERTAIN_ATTEMPT,
                1.0 - (SYNC_REQUESTER_COUNT / (1 + heard_member_count) as f64).min(1.0),
            ),
            false if lacks_urgent && self.lacks_few_keys => (FEW_KEYS_ATTEMPT, 0.0),
            false if lacks_urgent => (2, 0.0),
            false if is_channel_idle(context) => (1, 0.0),
            false => (1, MAX_SYNC_SKIP_PROBABILITY * context.load.get_pressure()),
        };
        if is_unknown
            || !self.request.is_won(context, min_attempt)
            || context.rng.random_bool(skip_probability)
        {
            return;
        }
        self.last_unanswered_count = unanswered_count;
        // However many certificates the node holds, they take no room from the other records.
        let others =
            (context.replica.records.iter()).filter(|record| record.enrolled_unit.is_none());
        let ids = Vec::from_iter(others.map(|record| record.id));
        let max_head_bytes = context.load.get_max_payload() / (1 + usize::from(lacks_records));
        let (heads, next_head_unit) = cutoff.map_or((Vec::new(), self.next_head_unit), |cutoff| {
            select_heads(
                list_silent_heads(context, cutoff),
                self.next_head_unit,
                max_head_bytes,
            )
        });
        let request = Request {
            records: lacks_records.then(|| RecordFilter::new(&ids, context.rng.random())),
            hop_key_epoch: context.replica.records.get_digest().hop_key_epoch,
            heads,
            certificate_bounds: match lacks_records {
                true => list_certificate_bounds(context, holder),
                false => Vec::new(),
            },
            ..Request::default()
        };
        // Contention keeps long requests few, and a node that alone is behind must afford several.
        let length = (SYNC_SHARE.frame_bytes / 3
            + request.heads.len()
            + request.certificate_bounds.len()
            + usize::from(lacks_records) * ids.len())
        .min(SYNC_SHARE.frame_bytes);
        let share = match lacks_urgent || context.is_congested() && is_channel_idle(context) {
            true => URGENT_SYNC_SHARE,
            false => SYNC_SHARE,
        };
        if context.try_spend_share(&mut self.request.budget, share, length) {
            if let Some(peer) = context.peers.get_mut(holder) {
                peer.unanswered_sync_count += 1;
            }
            self.next_head_unit = next_head_unit;
            tracing::debug!(%holder, lacks_records, head_count = request.heads.len(), "difference requested");
            send_request(context, holder, request);
        }
    }
}

/// Returns whether the predicted load is low, and the live units are not known to be late. What
/// counts as congestion is then the latency of the radio or of the host.
pub fn is_channel_idle(context: &Context) -> bool {
    context.load.idle_share > 0.0
        && (context.now_ms - context.joined_ms < JOIN_MS || context.is_picture_fresh())
}

fn lacks_live_item(context: &Context, digest: &Digest) -> bool {
    let grace_ms = ITEM_GRACE_MS + 3 * context.peers.delay_ms;
    let is_settled = |received_ms: Ms, expiry_ms: Ms| {
        (received_ms + grace_ms..expiry_ms - ITEM_GRACE_MS).contains(&context.now_ms)
    };
    // A digest with an item that this node lacks may have superseded the others.
    digest.items.len() < MAX_DIGEST_ITEM_COUNT
        && digest.items.iter().all(|(id, _)| {
            context
                .store
                .get(*id)
                .is_some_and(|item| item.live.is_some())
        })
        && (context.store.iter_live()).any(|(item, live)| {
            !live.units.is_empty()
                && is_settled(item.received_ms, live.expiry_ms)
                && digest.items.iter().all(|(id, _)| *id != item.id)
        })
}

/// Returns the ranges of missing certificates that fit a request. They start at one for which a
/// bundle of `holder` waits, or else at random if some do not fit.
fn list_certificate_bounds(context: &mut Context, holder: UnitId) -> Vec<UnitId> {
    let directory = &context.replica.directory;
    let awaited_key = (context.peers.get_mut(holder))
        .and_then(|peer| peer.unknown_key.take_if(|key| key.epoch == 0))
        .filter(|key| directory.get_certificate(*key).is_none());
    let first_unit = awaited_key.map_or(UnitId(0), |key| key.unit);
    let mut bounds = context.replica.records.list_unknown_bounds(first_unit);
    let max_count = 2 * MAX_CERTIFICATE_RANGE_COUNT;
    if awaited_key.is_none() && bounds.len() > max_count {
        let range_index = (context.rng).random_range(0..bounds.len().div_ceil(2));
        bounds.drain(..2 * range_index);
    }
    bounds.truncate(max_count);
    bounds
}

/// Includes the units without a head, at slot 0, also if they are revoked.
fn list_silent_heads(context: &Context, cutoff: Slot) -> Vec<(UnitId, Slot)> {
    let directory = &context.replica.directory;
    let units = (0..directory.get_unit_count() as u16).map(UnitId);
    let heads = units.map(|unit| (unit, context.replica.get_requested_slot(unit, cutoff)));
    let is_requested = |&(unit, slot): &(UnitId, Slot)| match directory.has_current(unit) {
        true => slot < cutoff,
        false => {
            let head = context.replica.ledger.get_latest_head(unit);
            head.is_none_or(|head| head.slot < cutoff)
                && !directory.get_certificates(unit).is_empty()
        }
    };
    heads.filter(is_requested).collect()
}

/// Returns the `heads` that fit `max_bytes`, cyclically from `first_unit`, and the first unit that
/// is left out. A unit without a head takes about two bits.
fn select_heads(
    mut heads: Vec<(UnitId, Slot)>,
    first_unit: UnitId,
    max_bytes: usize,
) -> (Vec<(UnitId, Slot)>, UnitId) {
    let first_index = heads.partition_point(|(unit, _)| *unit < first_unit);
    heads.rotate_left(first_index);
    let mut head_count = heads.len();
    loop {
        let mut listed = heads[..head_count].to_vec();
        listed.sort_unstable();
        let byte_count = count_head_bytes(&listed);
        if byte_count <= max_bytes {
            let next_unit = heads.get(head_count).map_or(first_unit, |(unit, _)| *unit);
            return (listed, next_unit);
        }
        head_count = head_count * max_bytes / byte_count;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use firemesh_dissemination::testing::{SLOT, create_context};

    use super::*;

    const MAX_BYTES: usize = 1100;

    #[test]
    fn a_missing_head_counts_under_congestion_only_on_an_idle_channel() {
        let is_sender_ahead = |idle_share| {
            let (mut context, identities) = create_context(SLOT - 1);
            // A latency that is not recognized reads as this much congestion.
            (context.load.congestion, context.load.idle_share) = (30.0, idle_share);
            let digest = Digest {
                records: context.replica.records.get_digest(),
                head_count: identities.len() as u16 + 1,
                ..Digest::default()
            };
            let mut synchronizer = Synchronizer::default();
            synchronizer.observe_digest(&mut context, UnitId(1), SLOT, &digest);
            synchronizer.comparisons[&UnitId(1)].0.is_ahead
        };
        assert_eq!([0.0, 0.4].map(is_sender_ahead), [false, true]);
    }

    #[test]
    fn one_request_names_a_roster_of_units_that_were_never_heard() {
        let mut heads = Vec::from_iter((0..2000).map(|index| (UnitId(index), 0)));
        heads[0].1 = 3_600_000_000;
        assert_eq!(select_heads(heads.clone(), UnitId(700), MAX_BYTES).0, heads);
    }

    #[test]
    fn consecutive_requests_name_every_silent_head() {
        let get_slot = |index: u16| 3_600_000_000 + Slot::from(index) * 7919 % 20_000;
        let heads = Vec::from_iter((0..600).map(|index| (UnitId(index), get_slot(index))));
        let (mut named, mut first_unit) = (BTreeSet::new(), UnitId(450));
        for _ in 0..3 {
            let (selected, next_unit) = select_heads(heads.clone(), first_unit, MAX_BYTES);
            assert!(selected.is_sorted() && selected.len() < heads.len());
            assert!(count_head_bytes(&selected) <= MAX_BYTES);
            named.extend(selected);
            first_unit = next_unit;
        }
        assert_eq!(Vec::from_iter(named), heads);
    }
}
