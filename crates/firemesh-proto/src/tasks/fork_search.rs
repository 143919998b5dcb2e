//! Finds forks that a gap hides, as when each side of a partition got its own runs.
//!
//! Runs are self-contained, so equal heads prove nothing of the runs before them. But a unit that
//! deceives two parts of the mesh must be heard in both while they are apart, which few honest
//! units are. The search takes three notices, each published by the first node whose backoff ends:
//!
//! 1. When a gap closes: the coverage, or which units the node holds in its slots.
//! 2. From a node that held other units then: tips, or fingerprints of the units that both hold.
//! 3. From a node that holds another update than a tip: that bundle, which completes a proof.
//!
//! When two nodes become connected in both directions, a gap closes at one of them at least, and
//! reopens the earlier ones. So every node publishes its long gaps: urgently if it was in the
//! minority, and otherwise, or after `SEARCH_TIMEOUT_MS`, within a smaller share of the channel.
//!
//! A rogue can also hand each run to nodes that forward nothing. So a small bundle that no other
//! sender lists is published as in step 3, and if airtime is idle any from outside the plan.
//! Whatever that misses, or a gap of one run hides, gets tips from the [`InventoryCheck`].
//! A run that came as a silent head is in no coverage, and gets tips from [`FetchedHeads`].

mod fetched_heads;
mod unconfirmed_evidence;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use firemesh_dissemination::context::{Context, Received};
use firemesh_dissemination::rounds::RoundTiming;
use firemesh_dissemination::state::store::LiveItem;
use firemesh_dissemination::wire::broadcast::OVERHEAD_BYTES;
use firemesh_dissemination::wire::item::{
    NOTICE_OVERHEAD_BYTES, Notice, NoticeKind, Tips, compute_item_id, encode_notice,
};
use firemesh_link::budget::Budget;
use firemesh_log::{Bundle, decode_bundle_header, is_conflict};
use firemesh_replica::coverage::Coverage;
use firemesh_replica::item::ItemId;
use firemesh_types::{KeyId, Slot, UnitId, UpdateHash};
use rand::Rng;

use self::fetched_heads::FetchedHeads;
use self::unconfirmed_evidence::UnconfirmedEvidence;
use crate::composition::try_prove;
use crate::parameters::*;
use crate::tasks::inventory::{InventoryCheck, get_slot_count, is_recent_slot};
use crate::tasks::no_time_notices::NoTimeNotices;
use crate::tasks::synchronizer::is_channel_idle;
use crate::wire::inventory::Inventory;
use crate::wire::tip_digests::{
    SHORT_DIGEST_BYTES, TipDigest, UpdateHashes, compute_digest, encode_tips, read_digests,
};

/// The share of the channel that all authors together may take beyond their own budgets.
const RESERVE_SHARE: f64 = NOTICE_KIND_SHARE / 2.0;
/// At the price of other notices, a flood on a slow channel would make evidence unaffordable for good.
const EVIDENCE_DOUBLE_COST_CONGESTION: f64 = 3.0;

#[derive(Default)]
pub struct ForkSearch {
    /// They travel as the notices of the search do, within the same budgets.
    pub no_time_notices: NoTimeNotices,
    /// The slots of closed gaps, and those of recent notices.
    gap_slots: BTreeMap<Slot, GapSlot>,
    /// The runs to publish as tips, each with its expiry.
    tips: BTreeMap<(KeyId, Slot), Ms>,
    /// The bundles to publish, each by the update that it is for, and with its expiry.
    evidence: BTreeMap<(KeyId, Slot), (Vec<u8>, Ms)>,
    unconfirmed_evidence: UnconfirmedEvidence,
    /// The bundles that only their sender has listed, each with its timeout. Oldest first.
    unwitnessed: Vec<(Received, Ms)>,
    /// The ids and senders of those that have become evidence which is kept, by their key in `evidence`.
    overdue_witnesses: BTreeMap<(KeyId, Slot), (ItemId, Option<UnitId>)>,
    /// What the notices that the node has just made live are about, each with its expiry.
    forwarded: BTreeMap<Subject, Ms>,
    inventory_check: InventoryCheck,
    fetched_heads: FetchedHeads,
    coverage_backoff: Backoff,
    background_backoff: Backoff,
    tips_backoff: Backoff,
    evidence_backoff: Backoff,
    own_budget: Budget,
    author_budgets: BTreeMap<(UnitId, Account), Budget>,
    reserve_budget: Budget,
    kind_budgets: BTreeMap<u8, Budget>,
    /// When the gaps are taken however heavy the loss is.
    gap_check_ms: Ms,
    /// When the node last had heard no neighbour for a round.
    blackout_ms: Option<Ms>,
    /// When the backoffs were last checked.
    polled_ms: Ms,
    /// The earliest time at which a poll has anything to do, unless a gap closes.
    due_ms: Ms,
}

/// An author has a budget for each, so that no step of the search uses up the next one's.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    Inventory,
    Search,
    Evidence,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    /// A slot of a coverage that stands for this node's own.
    OwnSide(Slot),
    Tip(KeyId, Slot),
    Evidence(Vec<u8>),
}

struct GapSlot {
    remaining_count: u8,
    ready_ms: Ms,
    interval_ms: Ms,
    expiry_ms: Ms,
    urgent_until_ms: Ms,
    /// True if it is kept past `expiry_ms` until it is published.
    is_in_long_gap: bool,
}

/// Delays a notice that many nodes could publish, so that the first silences the others.
#[derive(Default)]
struct Backoff {
    /// When the node publishes if it is a member then, and in any case.
    due_ms: Option<[Ms; 2]>,
    /// No backoff starts before this. `None` until the first notice of this kind.
    quiet_until_ms: Option<Ms>,
}

impl ForkSearch {
    pub fn poll(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        while let Some(&(_, due_ms)) = self.unwitnessed.first()
            && context.is_due(due_ms)
        {
            let (item, _) = self.unwitnessed.remove(0);
            self.add_unwitnessed_evidence(context, &item);
        }
        for (update, bytes) in self.unconfirmed_evidence.take_lost(context) {
            self.evidence
                .insert(update, (bytes, now_ms + SEARCH_TIMEOUT_MS));
            self.due_ms = now_ms;
        }
        // Under heavy loss gaps keep closing, and one notice afterwards covers them all.
        if context.replica.history.is_loaded()
            && (!is_lossy(context) || now_ms >= self.gap_check_ms)
        {
            self.gap_check_ms = now_ms + MAX_GAP_DELAY_MS;
            self.open_gaps(context);
        }
        let max_length = get_max_content_length(context);
        let is_steady = is_steady(context);
        if let Some(inventory) =
            (self.inventory_check).take_inventory(context, max_length, is_steady)
            && self
                .publish_notice(context, NoticeKind::Inventory, &inventory.encode())
                .is_some()
        {
            self.inventory_check.remove_skipped(&inventory.slots);
        }
        self.fetched_heads.observe_heads(context);
        while is_steady
            && self.tips.len() < MAX_TIP_COUNT
            && let Some(update) = self.fetched_heads.superseded.pop_first()
        {
            self.tips.insert(update, now_ms + SEARCH_TIMEOUT_MS);
            self.due_ms = now_ms;
        }
        let is_blackout = now_ms - context.peers.heard_ms >= ROUND_MS;
        if is_blackout {
            self.blackout_ms = Some(now_ms);
        }
        if !context.is_due(self.due_ms) {
            return;
        }
        let is_open = |key, expiry_ms| {
            now_ms < expiry_ms && context.replica.directory.get_proof(key).is_none()
        };
        let held_slots = context.replica.history.oldest_slot
            ..context.time.slot + context.timing.count_slots(HISTORY_MS);
        (self.gap_slots).retain(|slot, gap_slot| {
            now_ms < gap_slot.expiry_ms
                || gap_slot.is_in_long_gap
                    && gap_slot.remaining_count > 0
                    && held_slots.contains(slot)
        });
        (self.tips).retain(|(key, _), expiry_ms| is_open(*key, *expiry_ms));
        (self.evidence).retain(|(key, _), (_, expiry_ms)| is_open(*key, *expiry_ms));
        (self.overdue_witnesses).retain(|update, _| self.evidence.contains_key(update));
        // In a blackout no notice silences the others, so every node would publish one in vain.
        let elapsed_ms = now_ms - std::mem::replace(&mut self.polled_ms, now_ms);
        if is_blackout {
            self.tips_backoff.postpone_by(elapsed_ms);
            self.coverage_backoff.postpone_by(elapsed_ms);
            self.background_backoff.postpone_by(elapsed_ms);
        }
        if (self.evidence_backoff).is_over(context, !self.evidence.is_empty(), false) {
            self.publish_evidence(context);
        }
        // In a heal, updates need the channel first.
        let may_search = !is_blackout
            && (!context.convergence.is_active(now_ms)
                || !context.load.is_scarce() && !context.is_congested()
                || context.load.idle_share > 0.0);
        if may_search
            && self
                .tips_backoff
                .is_over(context, !self.tips.is_empty(), has_many_gaps(context))
        {
            self.publish_tips(context);
        }
        let ready_slots = self.find_ready_slots(now_ms, |slot| now_ms < slot.urgent_until_ms);
        if may_search
            && self
                .coverage_backoff
                .is_over(context, ready_slots.is_some(), has_many_gaps(context))
        {
            self.publish_coverage(
                context,
                NoticeKind::Coverage,
                ready_slots.unwrap_or_default(),
            );
        }
        let ready_slots = (self.find_ready_slots(now_ms, |slot| {
            slot.is_in_long_gap && now_ms >= slot.urgent_until_ms
        }))
        .filter(|_| may_search && !context.is_congested());
        if (self.background_backoff).is_over(context, ready_slots.is_some(), true) {
            let slots = ready_slots.unwrap_or_default();
            self.publish_coverage(context, NoticeKind::BackgroundCoverage, slots);
        }
        let is_idle = self.gap_slots.is_empty() && self.tips.is_empty() && self.evidence.is_empty();
        self.due_ms = if is_idle {
            Ms::MAX
        } else {
            now_ms + SEARCH_POLL_MS
        };
        context.is_due(self.due_ms);
    }

    pub fn publish_no_time_notice(&mut self, context: &mut Context) {
        if let Some(content) = self.no_time_notices.take_due_content(context) {
            self.publish_notice(context, NoticeKind::NoTime, &content);
        }
    }

    /// Acts on a notice and makes it live, if it is authentic and within its author's budget.
    pub fn handle_notice(&mut self, context: &mut Context, notice: &Notice, item: &Received) {
        let age_ms = context.get_slot_age_ms(notice.slot);
        let is_valid = (-context.timing.slot_ms..LIVE_MS).contains(&age_ms)
            && context.is_credible(notice.author)
            && (context.replica.directory.get_current(notice.author))
                .is_some_and(|certificate| notice.is_signed_by(certificate));
        // A short notice takes a frame of its own at each member, and parity.
        let length = item.bytes.len().max(context.load.get_coded_payload());
        let account = match notice.kind {
            NoticeKind::Inventory => Account::Inventory,
            NoticeKind::Evidence => Account::Evidence,
            _ => Account::Search,
        };
        let payer = (notice.author, account);
        if !is_valid || !self.charge_author(context, payer, length) {
            return;
        }
        let (mut subjects, tip_count) = (Vec::new(), self.tips.len());
        match notice.kind {
            NoticeKind::Coverage | NoticeKind::BackgroundCoverage => {
                if let Some(coverage) = Coverage::decode(notice.content)
                    && self.compare_coverage(context, notice.author, &coverage)
                {
                    subjects.extend(coverage.slots.map(Subject::OwnSide));
                }
            }
            NoticeKind::Tips => {
                if let Some(tips) = Tips::decode(notice.content)
                    && self.compare_tips(context, notice, &tips)
                {
                    subjects.extend(
                        tips.tips
                            .iter()
                            .map(|&(key, slot, _)| Subject::Tip(key, slot)),
                    );
                }
            }
            NoticeKind::Inventory => {
                // Its author is steady and lacks few runs, so the answer is short on any channel.
                if let Some(inventory) = Inventory::decode(notice.content) {
                    if (context.planner).is_planned(notice.author, context.get_round()) {
                        self.inventory_check.remove_skipped(&inventory.slots);
                    }
                    let updates = (self.inventory_check).find_unlisted_updates(
                        context,
                        notice.author,
                        &inventory,
                    );
                    self.add_tips(context, payer, updates, 0);
                }
            }
            NoticeKind::NoTime => self.no_time_notices.observe_notice(context.now_ms, notice),
            NoticeKind::Evidence => {
                if let Ok(bundle) = context.decode_bundle(notice.content) {
                    compare_with_history(context, &bundle, notice.content);
                }
                self.remove_evidence(notice.content);
                self.unconfirmed_evidence.remove_bundle(notice.content);
                subjects.push(Subject::Evidence(notice.content.to_vec()));
            }
        }
        self.due_ms = context.now_ms;
        // Backoffs that end together give several notices of one content.
        self.forwarded
            .retain(|_, expiry_ms| context.now_ms < *expiry_ms);
        let is_repeated = !subjects.is_empty()
            && subjects
                .iter()
                .all(|subject| self.forwarded.contains_key(subject));
        if is_repeated
            || !matches!(notice.kind, NoticeKind::Evidence) && context.peers.is_liar(notice.author)
        {
            return;
        }
        // Rogues add up their budgets, so beyond its first notices an author shares one with all.
        let is_among_first = self.author_budgets[&payer].get_spent()
            <= FIRST_NOTICE_COUNT * compute_spread_s(context, length);
        let kind_budget = self.kind_budgets.entry(notice.kind as u8).or_default();
        let idle_share = IDLE_ANSWER_FRACTION * context.load.idle_share;
        kind_budget.set_rate(get_kind_share(context) / 2.0 + idle_share, KIND_BURST_S);
        if is_among_first
            || kind_budget.try_spend(
                context.time.now,
                compute_spread_s(context, length)
                    * (1.0 + PRESSURE_NOTICE_COST * context.load.get_pressure()),
            )
        {
            // A series of useless tips would postpone the node's own until they expire.
            if is_among_first || notice.kind != NoticeKind::Tips || self.tips.len() < tip_count {
                self.restart_backoff(context, notice.kind, item.bytes.len());
            }
            make_live(context, item, notice.slot, false);
            let expiry_ms = context.now_ms + REPUBLICATION_MS / 2;
            self.forwarded
                .extend(subjects.into_iter().map(|subject| (subject, expiry_ms)));
        }
    }

    /// Takes a bundle that is new to the store, and not yet verified.
    pub fn observe_bundle(&mut self, context: &Context, item: Received) {
        let needs_witness = decode_bundle_header(&item.bytes[1..]).is_some_and(|header| {
            // Under heavy loss a member has few runs besides its own, and listings are lost too.
            let round = context.timing.to_round(header.slot);
            let is_collected = item
                .sender
                .is_some_and(|unit| context.planner.is_member(unit, round))
                && (header.keys.len() > 1 || is_lossy(context));
            let is_small = header.keys.len() <= MAX_UNWITNESSED_MEMBER_COUNT
                // A lost run looks alike, and a large fleet loses a few each second.
                && (header.keys.iter().any(|key| Some(key.unit) == item.sender) && !is_collected
                    || !context.is_congested() && !is_lossy(context)
                        && compute_spread_s(context, item.bytes.len()) <= MAX_UNWITNESSED_SPREAD_S);
            // A rogue can add overheard runs to its own, or leave the sending to a colluder.
            let is_affordable = context.load.idle_share > 0.0
                && !has_many_gaps(context)
                // Until then the nodes' plans differ.
                && context.now_ms - context.joined_ms >= STARTUP_MS
                && (item.sender).is_some_and(|unit| !context.planner.is_planned(unit, round));
            (is_small || is_affordable)
                && context.get_slot_age_ms(header.slot) < LIVE_MS
                && !context.planner.is_on_duty(header.slot)
        });
        if needs_witness && self.unwitnessed.len() < MAX_UNWITNESSED_COUNT {
            (self.unwitnessed).push((item, context.now_ms + WITNESS_TIMEOUT_MS));
        }
    }

    /// Takes the items that `sender` has listed or sent.
    pub fn observe_listing(
        &mut self,
        sender: UnitId,
        ids: impl IntoIterator<Item = ItemId> + Clone,
    ) {
        self.unconfirmed_evidence.observe_listing(ids.clone());
        // Congestion delays listings, and the evidence of honest bundles would add to it.
        let witnessed = self
            .overdue_witnesses
            .extract_if(.., |_, (item_id, item_sender)| {
                *item_sender != Some(sender) && ids.clone().into_iter().any(|id| id == *item_id)
            });
        witnessed.for_each(|(update, _)| _ = self.evidence.remove(&update));
        self.unwitnessed.retain(|(item, _)| {
            item.sender == Some(sender) || ids.clone().into_iter().all(|id| id != item.id)
        });
    }

    pub fn add_unwitnessed_evidence(&mut self, context: &Context, item: &Received) {
        let encoded = &item.bytes[1..];
        let could_be_listed = !is_lossy(context)
            && context.peers.iter().any(|peer| {
                Some(peer.unit) != item.sender
                    && context.now_ms - peer.heard_ms < WITNESS_TIMEOUT_MS
            });
        let Some(header) = decode_bundle_header(encoded).filter(|_| could_be_listed) else {
            return;
        };
        // The history has only verified bundles, and a run that came in a second one is witnessed.
        let is_hidden = |key: &KeyId| {
            (context
                .replica
                .history
                .iter_bundles_of(*key, header.slot..=header.slot))
            .eq([encoded])
        };
        // Overheard uplinks leave room for the other evidence.
        let max_count = MAX_EVIDENCE_COUNT / if item.sender.is_some() { 1 } else { 4 };
        if let Some(key) = header.keys.iter().copied().find(is_hidden)
            && self.evidence.len() < max_count
        {
            let expiry_ms = context.now_ms + SEARCH_TIMEOUT_MS;
            if let Entry::Vacant(entry) = self.evidence.entry((key, header.slot)) {
                entry.insert((encoded.to_vec(), expiry_ms));
                if is_evidence_kept(context) {
                    (self.overdue_witnesses).insert((key, header.slot), (item.id, item.sender));
                }
            }
            self.due_ms = context.now_ms;
        }
    }

    fn open_gaps(&mut self, context: &mut Context) {
        // Congestion and loss make short gaps by themselves.
        let is_calm = !has_many_gaps(context) && !is_lossy(context);
        let min_long_length = match is_calm && context.load.idle_share > 0.0 {
            true => 1,
            false => context.timing.count_silence_slots(),
        };
        let expiry_ms = context.now_ms + SEARCH_TIMEOUT_MS;
        for taken in context.replica.history.coverage.take_gaps(min_long_length) {
            if taken.is_in_long_gap || taken.is_urgent && is_calm {
                let gap_slot = self.gap_slots.entry(taken.slot).or_insert(GapSlot::NEW);
                gap_slot.remaining_count = gap_slot.remaining_count.max(1);
                gap_slot.is_in_long_gap |= taken.is_in_long_gap;
                if taken.is_urgent {
                    gap_slot.urgent_until_ms = expiry_ms;
                }
                (gap_slot.expiry_ms, self.due_ms) = (expiry_ms, context.now_ms);
            }
        }
    }

    /// Returns the hull of the selected slots that are ready to be published.
    fn find_ready_slots(
        &self,
        now_ms: Ms,
        is_selected: impl Fn(&GapSlot) -> bool,
    ) -> Option<Range<Slot>> {
        let mut ready = (self.gap_slots.iter())
            .filter(|(_, gap_slot)| gap_slot.remaining_count > 0 && now_ms >= gap_slot.ready_ms)
            .filter(|(_, gap_slot)| is_selected(gap_slot))
            .map(|(slot, _)| *slot);
        let first = ready.next()?;
        Some(first..ready.next_back().unwrap_or(first) + 1)
    }

    fn publish_coverage(
        &mut self,
        context: &mut Context,
        kind: NoticeKind,
        mut slots: Range<Slot>,
    ) {
        let (index, max_length) = (
            &context.replica.history.coverage,
            get_max_content_length(context),
        );
        let last_slot = slots.end - 1;
        // Gaps from before a long outage of the node get a notice of their own.
        let max_slot_count = context.timing.count_slots(HISTORY_MS);
        slots.start = slots.start.max(slots.end.saturating_sub(max_slot_count));
        // The other nodes' gaps start and end a little earlier or later.
        slots.start = slots.start.saturating_sub(index.margin);
        slots.end = (slots.end + index.margin).min(context.time.slot.max(slots.end));
        let mut coverage = index.make_coverage(slots);
        while coverage.encode().len() > max_length {
            let Range { start, end } = coverage.slots;
            match end - start {
                1 => coverage
                    .intervals
                    .truncate(coverage.intervals.len() * 9 / 10),
                // Every notice has `last_slot`, so that the pending slots become fewer.
                _ if start == last_slot => coverage = index.make_coverage(start..end - 1),
                length => {
                    coverage = index.make_coverage(last_slot.min(start + length.div_ceil(4))..end)
                }
            }
        }
        if self
            .publish_notice(context, kind, &coverage.encode())
            .is_some()
        {
            self.count_coverage(context.now_ms, coverage.slots);
        }
    }

    fn count_coverage(&mut self, now_ms: Ms, slots: impl IntoIterator<Item = Slot>) {
        for slot in slots {
            let gap_slot = self.gap_slots.entry(slot).or_insert(GapSlot {
                remaining_count: 0,
                ..GapSlot::NEW
            });
            // Tips are compared only in these slots.
            gap_slot.expiry_ms = now_ms + SEARCH_TIMEOUT_MS;
            // Two nodes whose backoffs ended together count as one.
            if gap_slot.ready_ms <= now_ms + REPUBLICATION_MS / 2 {
                gap_slot.remaining_count = gap_slot.remaining_count.saturating_sub(1);
                // Units that return one after another keep opening the same slots.
                gap_slot.ready_ms = now_ms + gap_slot.interval_ms;
                gap_slot.interval_ms = MAX_REPUBLICATION_MS.min(2 * gap_slot.interval_ms);
            }
        }
    }

    /// Returns whether the coverage stands for this node's own in every slot.
    fn compare_coverage(
        &mut self,
        context: &mut Context,
        author: UnitId,
        coverage: &Coverage,
    ) -> bool {
        let Range { start, end } = coverage.slots;
        let margin = context.replica.history.coverage.margin;
        let max_length = context.timing.count_slots(HISTORY_MS + SEARCH_TIMEOUT_MS) + 2 * margin;
        if end > context.time.slot + 2 || end - start > max_length {
            return false;
        }
        let (pair, is_idle) = (
            [context.get_own_unit(), author],
            context.load.idle_share > 0.0,
        );
        let comparison =
            (context.replica.history.coverage).compare_coverage(coverage, pair, is_idle);
        (context.replica.history.coverage).observe_coverage(coverage, context.time.slot);
        let is_equivalent = comparison.equal_slots.iter().copied().eq(start..end);
        // Only the held bundles bound the number of slots from before a long outage.
        let is_tracked = |slot: &Slot| {
            slot + max_length >= context.time.slot
                || (context
                    .replica
                    .history
                    .iter_bundles(*slot..=slot + margin)
                    .next())
                .is_some()
        };
        let equal_slots = comparison.equal_slots.into_iter().filter(is_tracked);
        self.count_coverage(context.now_ms, equal_slots);
        if has_many_gaps(context) {
            // Every node has other gaps, so that none would be equal.
            for (_, gap_slot) in self.gap_slots.range_mut(start..end) {
                gap_slot.ready_ms = gap_slot.ready_ms.max(context.now_ms + gap_slot.interval_ms);
            }
        }
        let widen = |slots: &Range<Slot>| slots.start.saturating_sub(margin)..=slots.end + margin;
        let mut runs = Vec::new();
        if !comparison.shared_units.is_empty() {
            let bundles = context.replica.history.iter_bundles(widen(&coverage.slots));
            let is_disjoint = |slot: Slot| {
                let slots = slot.saturating_sub(margin + 1)..=slot + margin;
                comparison.disjoint_slots.range(slots).next().is_some()
            };
            let headers = bundles.filter_map(decode_bundle_header);
            for header in headers.filter(|header| is_disjoint(header.slot)) {
                let is_shared = |key: &KeyId| {
                    (comparison.shared_units.get(&key.unit))
                        .is_some_and(|slots| widen(slots).contains(&header.slot))
                        && context.replica.directory.get_proof(*key).is_none()
                };
                runs.extend(
                    header
                        .keys
                        .into_iter()
                        .filter(is_shared)
                        .map(|key| (key, header.slot)),
                );
            }
        }
        let min_length = context.load.get_max_payload();
        self.add_tips(context, (author, Account::Search), runs, min_length);
        is_equivalent
    }

    /// Charges `payer` for the tips, and for at least `min_length` bytes.
    fn add_tips(
        &mut self,
        context: &Context,
        payer: (UnitId, Account),
        mut runs: Vec<(KeyId, Slot)>,
        min_length: usize,
    ) {
        runs.truncate(MAX_TIP_COUNT - self.tips.len());
        let length = (Tips::MEAN_TIP_BYTES * runs.len()).max(min_length);
        if !runs.is_empty() && self.charge_author(context, payer, length) {
            let expiry_ms = context.now_ms + SEARCH_TIMEOUT_MS;
            self.tips
                .extend(runs.into_iter().map(|run| (run, expiry_ms)));
        }
    }

    fn publish_tips(&mut self, context: &mut Context) {
        let max_length = get_max_content_length(context);
        let is_first = (self.tips_backoff.quiet_until_ms)
            .is_none_or(|until_ms| context.now_ms - until_ms > SEARCH_TIMEOUT_MS);
        // The runs of the units with the most come first, each unit's evenly spaced.
        let pending = Vec::from_iter(self.tips.keys().copied());
        let mut by_key = Vec::from_iter(pending.chunk_by(|first, second| first.0 == second.0));
        by_key.sort_by_key(|runs| std::cmp::Reverse(runs.len()));
        let max_count = if is_first {
            FIRST_TIP_COUNT
        } else {
            usize::MAX
        };
        let chosen = (by_key.into_iter())
            .flat_map(|runs| runs.iter().step_by(runs.len().div_ceil(max_count)))
            .take(max_length / Tips::MEAN_TIP_BYTES);
        let (salt, mut chosen) = (context.rng.random(), Vec::from_iter(chosen.copied()));
        chosen.sort_unstable();
        let mut updates = UpdateHashes::new();
        visit_updates(context, &chosen, |key, slot, (hash, suffixes), _| {
            updates.insert((key, slot), (*hash, suffixes));
        });
        let digest_length = self.get_digest_length(context);
        let mut content = encode_tips(context.time.slot, salt, &updates, digest_length);
        while content.len() > max_length {
            updates = updates
                .clone()
                .into_iter()
                .take(updates.len() * 9 / 10)
                .collect();
            chosen.retain(|run| Some(run) <= updates.keys().next_back());
            content = encode_tips(context.time.slot, salt, &updates, digest_length);
        }
        if self
            .publish_notice(context, NoticeKind::Tips, &content)
            .is_some()
        {
            self.remove_tips(context, &chosen);
        }
    }

    /// Returns the bytes of a tip's digest that the node sends, and needs to drop a tip of its own.
    /// A blackout leaves as many gaps as congestion, and no measurement shows it.
    fn get_digest_length(&self, context: &Context) -> usize {
        let had_blackout =
            (self.blackout_ms).is_some_and(|end_ms| context.now_ms - end_ms <= SEARCH_TIMEOUT_MS);
        match is_steady(context) && !had_blackout {
            true => size_of::<TipDigest>(),
            false => SHORT_DIGEST_BYTES,
        }
    }

    fn remove_tips(&mut self, context: &Context, runs: &[(KeyId, Slot)]) {
        self.inventory_check.observe_tips(context, runs);
        for run in runs {
            self.tips.remove(run);
            self.fetched_heads.superseded.remove(run);
        }
    }

    /// Drops the pending tips that `notice` makes needless. Returns whether it may stand for others
    /// of the same updates, which it does not if this node holds other ones.
    fn compare_tips(&mut self, context: &mut Context, notice: &Notice, tips: &Tips) -> bool {
        let fingerprints: BTreeMap<_, _> = (tips.tips.iter())
            .filter(|(key, ..)| context.replica.directory.get_proof(*key).is_none())
            .map(|&(key, slot, fingerprint)| ((key, slot), fingerprint))
            .collect();
        let listed = Vec::from_iter(fingerprints.keys().copied());
        // An honest tip answers an inventory, or a coverage like this node's or one that it has heard.
        let is_expected = |run: &(KeyId, Slot)| {
            self.gap_slots.contains_key(&run.1)
                || is_recent_slot(context, run.1)
                || self.tips.contains_key(run)
        };
        // The tips of a fetched head or a late inventory can name any slot, but only a few in a row.
        let is_brief = |runs: &[(KeyId, Slot)]| {
            runs[runs.len() - 1].1 - runs[0].1 < get_slot_count(context)
                && (runs.iter()).any(|(key, slot)| {
                    !context.replica.history.coverage.is_in_gap(key.unit, *slot)
                        || self.fetched_heads.superseded.contains(&(*key, *slot))
                })
        };
        let by_key = Vec::from_iter(
            (listed.chunk_by(|first, second| first.0 == second.0))
                .filter(|runs| runs.iter().any(is_expected) || is_brief(runs)),
        );
        let (mut held, mut rivals) = (UpdateHashes::new(), BTreeMap::new());
        visit_updates(
            context,
            &by_key.concat(),
            |key, slot, (hash, suffixes), bytes| {
                held.insert((key, slot), (*hash, suffixes));
                if Tips::compute_fingerprint(tips.salt, hash, suffixes)
                    != fingerprints[&(key, slot)]
                {
                    rivals.entry(key).or_insert_with(|| (slot, bytes.to_vec()));
                }
            },
        );
        let (digests, mut is_consistent) = (read_digests(tips, notice.content), true);
        for runs in by_key {
            let key = runs[0].0;
            let own_digest = compute_digest(notice.slot, tips.salt, key, &held);
            let digest = (digests.get(&key)).filter(|digest| own_digest.starts_with(digest));
            let is_equal = digest.is_some();
            is_consistent &= is_equal || !runs.iter().all(|run| held.contains_key(run));
            // An equivocator could hand each side the tip that it expects.
            let mut is_needless = key.unit != notice.author
                && digest.is_some_and(|digest| digest.len() >= self.get_digest_length(context));
            if let Some((slot, bytes)) = rivals.remove(&key)
                && self.evidence.len() < MAX_EVIDENCE_COUNT
                && self.charge_author(context, (notice.author, Account::Search), bytes.len())
            {
                (self.evidence).insert((key, slot), (bytes, context.now_ms + SEARCH_TIMEOUT_MS));
                // No witness makes a known conflict needless.
                self.overdue_witnesses.remove(&(key, slot));
                is_needless = true;
            }
            if is_needless {
                self.remove_tips(context, runs);
            }
        }
        is_consistent
    }

    fn publish_evidence(&mut self, context: &mut Context) {
        if let Some((&update, (bytes, _))) = self.evidence.first_key_value()
            && let bytes = bytes.clone()
            && let Some(id) = self.publish_notice(context, NoticeKind::Evidence, &bytes)
        {
            self.remove_evidence(&bytes);
            if is_evidence_kept(context) {
                (self.unconfirmed_evidence).add_notice(context.now_ms, id, update, bytes);
            }
        } else if is_evidence_kept(context) && self.evidence.len() <= MAX_EVIDENCE_COUNT / 2 {
            // Congestion can outlast the search. Half of the room stays for newer evidence.
            for (_, expiry_ms) in self.evidence.values_mut() {
                *expiry_ms = context.now_ms + SEARCH_TIMEOUT_MS;
            }
        }
    }

    fn remove_evidence(&mut self, encoded_bundle: &[u8]) {
        self.evidence
            .retain(|_, (bytes, _)| bytes != encoded_bundle);
    }

    /// Returns the notice's id, if the budget allowed it.
    fn publish_notice(
        &mut self,
        context: &mut Context,
        kind: NoticeKind,
        content: &[u8],
    ) -> Option<ItemId> {
        let length = content.len() + NOTICE_OVERHEAD_BYTES;
        let mut share = NOTICE_SHARE;
        if kind == NoticeKind::Evidence && is_evidence_kept(context) {
            share.double_cost_congestion = EVIDENCE_DOUBLE_COST_CONGESTION;
        }
        // A small fleet could otherwise afford no notice for as long as its radio has jitter.
        if !context.link.radio.profile.has_send_reports && is_channel_idle(context) {
            share.double_cost_congestion = f64::INFINITY;
        }
        if !context.try_spend_share(&mut self.own_budget, share, length) {
            return None;
        }
        tracing::debug!(?kind, length, "notice published");
        let bytes = encode_notice(&context.replica.identity, context.time.slot, kind, content);
        let item = Received {
            id: compute_item_id(&bytes),
            bytes: bytes.into(),
            is_signed: true,
            sender: None,
        };
        // The author of an inventory is a member, and sends digests anyway.
        if kind != NoticeKind::Inventory {
            context.advertise_for(VOLUNTEER_MS);
        }
        context.published_ms = context.now_ms;
        self.restart_backoff(context, kind, length);
        make_live(context, &item, context.time.slot, true);
        Some(item.id)
    }

    /// Takes a notice of `length` bytes, and spaces the next of its kind by the airtime of that.
    fn restart_backoff(&mut self, context: &Context, kind: NoticeKind, length: usize) {
        let backoff = match kind {
            NoticeKind::Coverage => &mut self.coverage_backoff,
            NoticeKind::BackgroundCoverage => &mut self.background_backoff,
            NoticeKind::Tips => &mut self.tips_backoff,
            NoticeKind::Evidence => &mut self.evidence_backoff,
            NoticeKind::Inventory | NoticeKind::NoTime => return,
        };
        let (length, share, max_interval_ms) = match kind {
            NoticeKind::BackgroundCoverage => (
                length.max(context.load.get_coded_payload()),
                BACKGROUND_NOTICE_SHARE,
                MAX_BACKGROUND_INTERVAL_MS,
            ),
            _ => (length, get_kind_share(context), MAX_NOTICE_INTERVAL_MS),
        };
        let interval_ms = 1000.0 * compute_spread_s(context, length) / share;
        let start_ms = (backoff.quiet_until_ms.unwrap_or(NEVER)).max(context.now_ms);
        backoff.due_ms = None;
        backoff.quiet_until_ms =
            Some((start_ms + interval_ms as Ms).min(context.now_ms + max_interval_ms));
    }

    /// Charges `payer` for `length` bytes of notices. Returns whether its budget allowed it.
    fn charge_author(
        &mut self,
        context: &Context,
        payer: (UnitId, Account),
        length: usize,
    ) -> bool {
        let frame_s = compute_spread_s(context, context.load.get_max_payload());
        let budget = self.author_budgets.entry(payer).or_default();
        // A node that was cut off alone is the only author of its side.
        let idle_rate = context.load.get_unit_rate(context.load.idle_share);
        budget.set_rate(
            AUTHOR_SHARE + idle_rate / context.load.get_bytes_per_s(),
            AUTHOR_BURST_S.max(AUTHOR_BURST_FRAME_COUNT * frame_s),
        );
        let (now, cost) = (context.time.now, compute_spread_s(context, length));
        // On a busy channel that part is 0, so such an author draws on a reserve that all share.
        self.reserve_budget.set_rate(RESERVE_SHARE, frame_s);
        budget.try_spend(now, cost)
            || payer.1 != Account::Inventory && self.reserve_budget.try_spend(now, cost)
    }
}

impl GapSlot {
    const NEW: Self = Self {
        remaining_count: 2,
        ready_ms: NEVER,
        interval_ms: REPUBLICATION_MS,
        expiry_ms: NEVER,
        urgent_until_ms: NEVER,
        is_in_long_gap: false,
    };
}

impl Backoff {
    fn postpone_by(&mut self, duration_ms: Ms) {
        self.due_ms = (self.due_ms).map(|times_ms| times_ms.map(|due_ms| due_ms + duration_ms));
    }

    /// Returns true once for each backoff that ends while the node has something to publish.
    fn is_over(&mut self, context: &mut Context, is_pending: bool, is_crowded: bool) -> bool {
        // Nodes that start together would all publish before they hear each other.
        if !is_pending || context.now_ms - context.joined_ms < JOIN_MS {
            self.due_ms = None;
            return false;
        }
        let [member_ms, listener_ms] = *self.due_ms.get_or_insert_with(|| {
            let start_ms = self.quiet_until_ms.unwrap_or(NEVER).max(context.now_ms);
            // A notice that waits for the air silences the others later.
            let member_ms = (MEMBER_NOTICE_BACKOFF_MS * (2.0 + context.load.plan_size)) as Ms
                + NOTICE_DELAY_COUNT * context.peers.delay_ms;
            let (member_ms, backoff_ms, rival_count) = match is_crowded {
                true => (
                    member_ms
                        + MAX_CROWDED_MEMBER_BACKOFF_MS
                            .min(CROWDED_NOTICE_FRAME_COUNT * context.load.get_frame_ms()),
                    CROWDED_NOTICE_BACKOFF_MS,
                    MAX_RIVAL_COUNT,
                ),
                false => (
                    member_ms,
                    LISTENER_NOTICE_BACKOFF_MS,
                    (context.planner.neighbour_count as Ms)
                        .clamp(MAX_RIVAL_COUNT / 4, MAX_RIVAL_COUNT),
                ),
            };
            let listener_ms = MIN_LISTENER_NOTICE_BACKOFF_MS + context.draw_backoff_ms(backoff_ms);
            [
                start_ms + context.rng.random_range(0..member_ms),
                start_ms + member_ms + listener_ms * rival_count / MAX_RIVAL_COUNT,
            ]
        });
        let due_ms = if context.is_member() {
            member_ms
        } else {
            listener_ms
        };
        self.due_ms.take_if(|_| context.now_ms >= due_ms).is_some()
    }
}

fn get_kind_share(context: &Context) -> f64 {
    NOTICE_KIND_SHARE / if has_many_gaps(context) { 3.0 } else { 1.0 }
}

/// Returns whether congestion has left most nodes with gaps, which they would publish together.
fn has_many_gaps(context: &Context) -> bool {
    context.is_congested() || context.now_ms - context.load.disturbed_ms <= SEARCH_TIMEOUT_MS
}

/// Returns whether the nodes should hold the same recent runs, apart from a few.
fn is_steady(context: &Context) -> bool {
    !has_many_gaps(context) && !is_lossy(context) && !context.load.is_past_capacity
}

/// Returns whether evidence outlasts a lost or refused notice. On a steady channel an inventory finds
/// the fork. At a start or under overload it is mostly honest bundles, which would delay the recovery.
fn is_evidence_kept(context: &Context) -> bool {
    !is_steady(context)
        && !context.load.is_past_capacity
        && context.is_picture_fresh()
        && context.now_ms - context.joined_ms >= STARTUP_MS + SEARCH_TIMEOUT_MS
}

fn is_lossy(context: &Context) -> bool {
    context.peers.frame_loss > Some(DISTURBED_LOSS)
}

/// Returns the airtime in which every member sends `length` bytes once.
fn compute_spread_s(context: &Context, length: usize) -> f64 {
    context.load.get_cost(length + OVERHEAD_BYTES) * context.load.plan_size
        / context.load.get_bytes_per_s()
}

fn get_max_content_length(context: &Context) -> usize {
    context.load.get_max_payload() - NOTICE_OVERHEAD_BYTES
}

/// Calls `visit` with each held update that `updates` names, and with its encoded bundle. It decodes a
/// bundle once at most, so that the longer notices of a late mesh cost no more than their bundles.
fn visit_updates(
    context: &Context,
    updates: &[(KeyId, Slot)],
    mut visit: impl FnMut(KeyId, Slot, (&UpdateHash, u128), &[u8]),
) {
    let max_lag = firemesh_log::MAX_RUN_LENGTH as Slot - 1;
    let slots = BTreeSet::from_iter(updates.iter().map(|(_, slot)| *slot));
    let bundle_slots = BTreeSet::from_iter(
        (slots.into_iter()).flat_map(|slot| slot..=slot.saturating_add(max_lag)),
    );
    let mut pending = BTreeSet::from_iter(updates.iter().copied());
    for slot in bundle_slots {
        let to_range = |key| (key, slot.saturating_sub(max_lag))..=(key, slot);
        let mut visited = Vec::new();
        for bytes in context.replica.history.iter_bundles(slot..=slot) {
            let is_pending = |key: &KeyId| pending.range(to_range(*key)).next().is_some();
            if decode_bundle_header(bytes).is_some_and(|header| header.keys.iter().any(is_pending))
                && let Ok(bundle) = context.decode_bundle(bytes)
            {
                for run in bundle.runs() {
                    let key = run.certificate.key;
                    for update in &run.updates {
                        if pending.contains(&(key, update.slot())) {
                            let hashes = (update.hash(), run.combine_hash_suffixes(update.slot()));
                            visit(key, update.slot(), hashes, bytes);
                            visited.push((key, update.slot()));
                        }
                    }
                }
            }
        }
        visited.iter().for_each(|update| _ = pending.remove(update));
        if pending.is_empty() {
            break;
        }
    }
}

/// Proves each conflict between `bundle`, which need not be verified, and the history.
pub fn compare_with_history(context: &mut Context, bundle: &Bundle, encoded: &[u8]) {
    let first_updates = bundle.runs().iter().map(|run| run.updates[0].update());
    let first_slot = first_updates
        .map(|update| {
            let link_slot = update.previous.map_or(update.slot, |link| link.slot);
            link_slot.max(update.slot.saturating_sub(MAX_LINK_SLOT_COUNT))
        })
        .min();
    let mut rivals = Vec::new();
    for (bytes, held) in find_bundles(context, first_slot.unwrap_or(0), bundle.slot(), |key| {
        bundle.find_run(key).is_some()
    }) {
        for run in bundle.runs() {
            let mut held_updates = held
                .find_run(run.certificate.key)
                .into_iter()
                .flat_map(|held| &held.updates);
            if held_updates.any(|held| run.updates.iter().any(|update| is_conflict(held, update))) {
                rivals.push((run.certificate.key, bytes.to_vec()));
            }
        }
    }
    for (key, rival) in rivals {
        // If one proof fails, `bundle` is forged and so are the others.
        if !try_prove(context, key, &[&rival, encoded]) {
            break;
        }
    }
}

/// Returns the held bundles with an expected key that can have an update in the given slots.
fn find_bundles(
    context: &Context,
    first_slot: Slot,
    last_slot: Slot,
    is_expected: impl Fn(KeyId) -> bool,
) -> Vec<(&[u8], Bundle)> {
    let slots = first_slot..=last_slot.saturating_add(firemesh_log::MAX_RUN_LENGTH as Slot - 1);
    let has_key = |bytes: &&[u8]| {
        decode_bundle_header(bytes).is_some_and(|header| header.keys.into_iter().any(&is_expected))
    };
    let bundles = context.replica.history.iter_bundles(slots).filter(has_key);
    bundles
        .filter_map(|bytes| Some((bytes, context.decode_bundle(bytes).ok()?)))
        .collect()
}

fn make_live(context: &mut Context, item: &Received, slot: Slot, is_own: bool) {
    let expiry_ms = context.now_ms + LIVE_MS - context.get_slot_age_ms(slot);
    context.store.insert(context.now_ms, item.id, &item.bytes);
    if let Some(stored) = context.store.get_mut(item.id) {
        stored.live = Some(LiveItem {
            slot,
            expiry_ms,
            units: Vec::new(),
            distance_m: 0.0,
            is_pushed: false,
        });
    }
    if is_own || context.planner.is_on_duty(slot) {
        context.push_item(item.id, is_own);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use firemesh_dissemination::testing::set_head;
    use firemesh_dissemination::wire::item::Item;
    use firemesh_dissemination::wire::uplink::Uplink;
    use firemesh_log::{
        Authority, Checkpoint, HashedUpdate, Identity, Link, Preamble, Run, Scheme, Update,
        encode_bundle,
    };
    use firemesh_replica::item::encode_bundle_item;
    use firemesh_types::{RadioProfile, Report, UnitKind};

    use super::*;
    use crate::Boot;
    use crate::composition::start_context;
    use crate::tasks::intake::Intake;

    const SENDER: UnitId = UnitId(1);

    /// Returns the keys that `create_listener` enrols for `SENDER`.
    fn create_sender() -> Identity {
        let mut authority = Authority::new(&[1; 32], 500);
        let [_, sender] = [2, 3].map(|index| {
            (authority.enroll(&format!("unit-{index}"), UnitKind::Crew, &[index; 32])).unwrap()
        });
        sender
    }

    /// Returns the context of unit 0, and a bundle of units 1 to 4 from `SENDER`.
    fn create_listener(radio: RadioProfile) -> (Context, Received) {
        let mut authority = Authority::new(&[1; 32], 500);
        let [listener, signers @ ..] = [2, 3, 4, 5, 6].map(|index| {
            (authority.enroll(&format!("unit-{index}"), UnitKind::Crew, &[index; 32])).unwrap()
        });
        let context = start_context(&Boot {
            identity: Arc::new(listener),
            roster: Arc::new(authority.build_roster()),
            radio,
            may_relay: true,
            seed: [7; 32],
            now: Default::default(),
            wall_clock_ms: 0,
            stored: Default::default(),
        });
        let runs = signers.each_ref().map(|signer| {
            let update = HashedUpdate::open_run(&signer.certificate, 100, Report::default(), None);
            Run {
                certificate: signer.certificate.clone(),
                updates: [update].into_iter().collect(),
                preamble: None,
            }
        });
        // These tests end before the verification.
        let seal = signers[0].sign_update(Scheme::Aggregate, runs[0].head());
        let bytes = encode_bundle_item(&encode_bundle(
            &Bundle::new(100, runs.into(), seal).unwrap(),
        ));
        let item = Received {
            id: compute_item_id(&bytes),
            bytes: bytes.into(),
            is_signed: true,
            sender: Some(SENDER),
        };
        (context, item)
    }

    #[test]
    fn a_large_bundle_from_outside_the_plan_awaits_a_witness_on_an_idle_channel() {
        let (mut context, item) = create_listener(RadioProfile::default());
        (context.load.idle_share, context.now_ms) = (0.1, STARTUP_MS);
        let mut search = ForkSearch::default();
        search.observe_bundle(&context, item);
        assert_eq!(search.unwitnessed.len(), 1);
    }

    /// `SENDER` publishes a tip whose fingerprint is that of the held update, which has no fix.
    fn is_tip_cancelled(has_fix: bool, digest_length: usize, congestion: f64) -> bool {
        let (mut context, item) = create_listener(RadioProfile::default());
        context.load.congestion = congestion;
        (context.replica.history).append_item(100, 100, &item.bytes, &mut Vec::new());
        (context.time.slot, context.time.unix_ms) = (200, 200 * 500);
        let certificate = context.replica.directory.get_current(UnitId(2)).unwrap();
        let run = (certificate.key, 100);
        let [held, listed] = [false, has_fix].map(|has_fix| {
            let update =
                HashedUpdate::open_run(certificate, 100, Report { fix: None, has_fix }, None);
            let run = Run {
                certificate: certificate.clone(),
                updates: [update].into_iter().collect(),
                preamble: None,
            };
            (*update.hash(), run.combine_hash_suffixes(100))
        });
        let salt = (0..).find(|salt| {
            Tips::compute_fingerprint(*salt, &held.0, held.1)
                == Tips::compute_fingerprint(*salt, &listed.0, listed.1)
        });
        let content = encode_tips(200, salt.unwrap(), &[(run, listed)].into(), digest_length);
        let bytes = encode_notice(&create_sender(), 200, NoticeKind::Tips, &content);
        let Some(Item::Notice(notice)) = Item::decode(&bytes) else {
            panic!("the notice does not decode");
        };
        let mut search = ForkSearch::default();
        search.tips.insert(run, Ms::MAX);
        search.handle_notice(&mut context, &notice, &item);
        search.tips.is_empty()
    }

    #[test]
    fn a_colluders_tip_with_a_colliding_fingerprint_cancels_no_pending_tip() {
        for (digest_length, congestion) in
            [(size_of::<TipDigest>(), 0.0), (SHORT_DIGEST_BYTES, 2.0)]
        {
            assert!(is_tip_cancelled(false, digest_length, congestion));
            assert!(!is_tip_cancelled(true, digest_length, congestion));
        }
    }

    /// An equal short digest is what a signer's prepared collision yields.
    #[test]
    fn a_short_digest_cancels_no_pending_tip_on_a_steady_channel() {
        assert!(!is_tip_cancelled(false, SHORT_DIGEST_BYTES, 0.0));
    }

    /// Known issue "Forks under congestion".
    #[test]
    #[should_panic(expected = "a short digest cancels a tip")]
    fn a_short_digest_cancels_no_pending_tip_under_congestion() {
        assert!(
            !is_tip_cancelled(false, SHORT_DIGEST_BYTES, 2.0),
            "a short digest cancels a tip"
        );
    }

    /// `SENDER` publishes a burst of coverages, and after `delay_ms` one notice of `kind`.
    fn is_forwarded_after_burst(idle_share: f64, delay_ms: Ms, kind: NoticeKind) -> bool {
        let (mut context, _) = create_listener(RadioProfile::default());
        (context.load.idle_share, context.load.plan_size) = (idle_share, 4.0);
        context.time.slot = 100;
        context.time.unix_ms = 100 * 500;
        let (mut search, sender) = (ForkSearch::default(), create_sender());
        let mut send_notice = |context: &mut Context, kind, index: u8| {
            let bytes = encode_notice(&sender, 100, kind, &[index]);
            let Some(Item::Notice(notice)) = Item::decode(&bytes) else {
                panic!("the notice does not decode");
            };
            let item = Received {
                id: compute_item_id(&bytes),
                bytes: bytes.as_slice().into(),
                is_signed: true,
                sender: Some(SENDER),
            };
            search.handle_notice(context, &notice, &item);
            context.store.contains(item.id)
        };
        let results = Vec::from_iter(
            (0..20).map(|index| send_notice(&mut context, NoticeKind::Coverage, index)),
        );
        assert!(results[0] && !results[19]);
        context.now_ms = delay_ms;
        context.time.now = firemesh_types::Monotonic::from_micros(1000 * delay_ms as u64);
        send_notice(&mut context, kind, 20)
    }

    #[test]
    fn evidence_is_forwarded_although_its_author_has_spent_its_budget_on_coverages() {
        assert!(is_forwarded_after_burst(0.0, 0, NoticeKind::Evidence));
    }

    #[test]
    fn an_authors_budget_refills_within_a_second_on_an_idle_channel() {
        assert!(is_forwarded_after_burst(0.45, 1000, NoticeKind::Coverage));
        assert!(!is_forwarded_after_burst(0.0, 0, NoticeKind::Coverage));
    }

    #[test]
    fn an_authors_budget_refills_within_a_second_on_a_busy_channel() {
        assert!(
            is_forwarded_after_burst(0.0, 1000, NoticeKind::Coverage),
            "a witness's notice is dropped on a busy channel"
        );
    }

    #[test]
    fn an_inventory_is_answered_under_congestion() {
        let count_tips = |congestion| {
            let (mut context, item) = create_listener(RadioProfile::default());
            let bundle = context.decode_bundle(&item.bytes[1..]).unwrap();
            (context.replica.history).add_coverage(100, 1, &bundle);
            (context.replica.history).append_item(100, 100, &item.bytes, &mut Vec::new());
            (context.time.slot, context.time.unix_ms) = (105, 105 * 500);
            context.load.congestion = congestion;
            let content = Inventory::new(100..101, 0, std::iter::empty()).encode();
            let bytes = encode_notice(&create_sender(), 105, NoticeKind::Inventory, &content);
            let Some(Item::Notice(notice)) = Item::decode(&bytes) else {
                panic!("the notice does not decode");
            };
            let mut search = ForkSearch::default();
            search.handle_notice(&mut context, &notice, &item);
            search.tips.len()
        };
        assert_eq!(count_tips(0.0), 4);
        assert_eq!(
            count_tips(2.0),
            4,
            "an unlisted run gets no tip under congestion"
        );
    }

    /// Known issue "Colluding authors of inventories". Each holder takes its branch for the common one.
    #[test]
    #[should_panic(expected = "an inventory of both branches hides the fork")]
    fn an_inventory_that_lists_both_branches_draws_a_tip() {
        let count_tips = |lists_both| {
            let (mut context, item) = create_listener(RadioProfile::default());
            let bundle = context.decode_bundle(&item.bytes[1..]).unwrap();
            (context.replica.history).add_coverage(100, 1, &bundle);
            (context.replica.history).append_item(100, 100, &item.bytes, &mut Vec::new());
            (context.time.slot, context.time.unix_ms) = (105, 105 * 500);
            let rival = encode_bundle(&create_linked_bundle(&context, &item, 99));
            let listed = [&rival[..], &item.bytes[1..]].into_iter();
            let content = Inventory::new(100..101, 0, listed.take(1 + usize::from(lists_both)));
            let bytes = encode_notice(
                &create_sender(),
                105,
                NoticeKind::Inventory,
                &content.encode(),
            );
            let Some(Item::Notice(notice)) = Item::decode(&bytes) else {
                panic!("the notice does not decode");
            };
            let mut search = ForkSearch::default();
            search.handle_notice(&mut context, &notice, &item);
            search.tips.len()
        };
        assert_eq!(count_tips(false), 4);
        assert!(
            count_tips(true) > 0,
            "an inventory of both branches hides the fork"
        );
    }

    /// Known issue "Lies without a proof". Neither node can tell the checkpoint from a true one.
    #[test]
    #[should_panic(expected = "a false checkpoint is not found without its whole span")]
    fn a_false_checkpoint_is_found_by_one_of_two_nodes_that_each_lack_a_run() {
        let is_found = |slots: &[Slot]| {
            let (mut context, _) = create_listener(RadioProfile::default());
            let certificate = context.replica.directory.get_current(SENDER).unwrap();
            slots.iter().any(|&slot| {
                let preamble = (slot == 102).then(|| Preamble {
                    checkpoint: Some(Checkpoint {
                        slot_count: 2,
                        digest: [0; 16],
                    }),
                    ..Preamble::default()
                });
                let update =
                    HashedUpdate::open_run(certificate, slot, Report::default(), preamble.as_ref());
                let run = Run {
                    certificate: certificate.clone(),
                    updates: [update].into_iter().collect(),
                    preamble: preamble.map(Into::into),
                };
                context.replica.ledger.insert_run(&run).is_some()
            })
        };
        assert!(is_found(&[100, 101, 102]));
        assert!(
            is_found(&[100, 102]) || is_found(&[101, 102]),
            "a false checkpoint is not found without its whole span"
        );
    }

    /// Returns a bundle of `SENDER` whose update in slot 100 links to `link_slot`.
    fn create_linked_bundle(context: &Context, item: &Received, link_slot: Slot) -> Bundle {
        let certificate = context.replica.directory.get_current(SENDER).unwrap();
        let update = Update {
            slot: 100,
            report: Report::default(),
            previous: Some(Link {
                slot: link_slot,
                hash: [0; 16],
            }),
        };
        let run = Run {
            certificate: certificate.clone(),
            updates: [HashedUpdate::new(certificate, update)]
                .into_iter()
                .collect(),
            preamble: None,
        };
        let other = context.decode_bundle(&item.bytes[1..]).unwrap();
        Bundle::new(100, vec![run], other.seal().clone()).unwrap()
    }

    #[test]
    fn an_old_bundle_is_refused_if_a_link_skips_a_slot() {
        for (link_slot, is_accepted) in [(99, true), (98, false)] {
            let (mut context, mut item) = create_listener(RadioProfile::default());
            (context.time.slot, context.time.unix_ms) = (110, 110 * 500);
            let bundle = create_linked_bundle(&context, &item, link_slot);
            item.bytes = encode_bundle_item(&encode_bundle(&bundle)).into();
            let id = item.id;
            Intake::default().add_bundle(&mut context, item, true);
            assert_eq!(context.store.contains(id), is_accepted);
        }
    }

    #[test]
    fn an_update_inside_a_long_link_is_proved() {
        let (mut context, mut item) = create_listener(RadioProfile::default());
        (context.time.slot, context.time.unix_ms) = (110, 110 * 500);
        let signer = create_sender();
        let mut runs = create_linked_bundle(&context, &item, 90).runs().to_vec();
        runs.push(runs[0].clone());
        runs[1].updates[0] =
            HashedUpdate::open_run(&signer.certificate, 95, Report::default(), None);
        let mut items = runs.into_iter().map(|run| {
            let seal = signer.sign_update(Scheme::Aggregate, run.head());
            let bundle = Bundle::new(run.head().slot(), vec![run], seal).unwrap();
            Arc::from(encode_bundle_item(&encode_bundle(&bundle)))
        });
        item.bytes = items.next().unwrap();
        (context.replica.history).append_item(110, 95, &items.next().unwrap(), &mut Vec::new());
        Intake::default().add_bundle(&mut context, item, true);
        assert!(
            context
                .replica
                .directory
                .get_proof(signer.certificate.key)
                .is_some()
        );
    }

    #[test]
    fn an_uplink_is_refused_unless_its_run_is_self_contained() {
        let (context, item) = create_listener(RadioProfile::default());
        let linked = create_linked_bundle(&context, &item, 99);
        let run = context.decode_bundle(&item.bytes[1..]).unwrap().runs()[0].clone();
        let self_contained = Bundle::new(100, vec![run], linked.seal().clone()).unwrap();
        for (bundle, is_accepted) in [(self_contained, true), (linked, false)] {
            let frame = Uplink::encode(&bundle, false, &[[0; 16]]);
            let certificate = bundle.runs()[0].certificate.clone();
            let result = Uplink::decode(&frame, 100)
                .unwrap()
                .read_bundle(certificate);
            assert_eq!(result.is_some(), is_accepted);
        }
    }

    #[test]
    fn a_bundle_that_fits_no_notice_of_evidence_is_refused() {
        let item_length = create_listener(RadioProfile::default()).1.bytes.len();
        for (spare_length, is_accepted) in [(NOTICE_OVERHEAD_BYTES, true), (0, false)] {
            let (mut context, item) = create_listener(RadioProfile {
                max_frame_bytes: (OVERHEAD_BYTES + item_length + spare_length) as u16,
                ..RadioProfile::default()
            });
            (context.time.slot, context.time.unix_ms) = (100, 50_000);
            let id = item.id;
            Intake::default().add_bundle(&mut context, item, false);
            assert_eq!(context.store.contains(id), is_accepted);
        }
    }

    /// Returns the seconds in which a node publishes the only copy of a bundle, during 40 s.
    fn list_evidence_seconds(congested_until_ms: Ms, congestion: f64, is_listed: bool) -> Vec<Ms> {
        let (mut context, item) = create_listener(RadioProfile::default());
        context.load.update(60, 60, 3.0, [1.0, 0.1], 0.4, false);
        context.joined_ms = -60_000;
        let mut search = ForkSearch::default();
        let key = create_sender().certificate.key;
        (search.evidence).insert((key, 100), (item.bytes[1..].to_vec(), SEARCH_TIMEOUT_MS));
        let mut seconds = Vec::new();
        for now_ms in (0..40_000).step_by(25) {
            (context.now_ms, context.time.unix_ms) = (now_ms, 100 * 500 + now_ms);
            context.time.now = firemesh_types::Monotonic::from_micros(1000 * now_ms as u64);
            context.time.slot = 100 + now_ms as Slot / 500;
            let own_identity = context.replica.identity.clone();
            let slot = context.time.slot;
            set_head(&mut context, &own_identity, slot);
            context.load.congestion = if now_ms < congested_until_ms {
                congestion
            } else {
                0.0
            };
            search.poll(&mut context);
            let ids = Vec::from_iter(context.outbox.queue.drain(..).map(|item| item.id));
            seconds.extend(ids.iter().map(|_| now_ms / 1000));
            if is_listed {
                search.observe_listing(SENDER, ids);
            }
        }
        seconds
    }

    #[test]
    fn evidence_is_published_again_until_a_neighbour_lists_it() {
        assert_eq!(list_evidence_seconds(Ms::MAX, 1.2, true).len(), 1);
        let seconds = list_evidence_seconds(Ms::MAX, 1.2, false);
        assert_eq!(seconds.len(), 4, "{seconds:?}");
    }

    #[test]
    fn evidence_is_affordable_under_lasting_congestion() {
        let seconds = list_evidence_seconds(Ms::MAX, 4.0, true);
        assert!(matches!(seconds[..], [0..=7]), "{seconds:?}");
    }

    #[test]
    fn evidence_outlasts_congestion_that_prevents_its_notice() {
        let seconds = list_evidence_seconds(25_000, 20.0, true);
        assert!(matches!(seconds[..], [25..=31]), "{seconds:?}");
    }

    #[test]
    fn a_late_witness_ends_the_evidence_of_a_bundle_under_congestion() {
        for (lister, expected_count) in [(SENDER, 1), (UnitId(2), 0)] {
            let (mut context, item) = create_listener(RadioProfile::default());
            (context.now_ms, context.load.congestion) = (60_000, 2.0);
            (context.time.slot, context.time.unix_ms) = (102, 102 * 500);
            set_head(&mut context, &create_sender(), 102);
            (context.peers).observe_broadcast(60_000, UnitId(2), 0, &Default::default(), 0, 51);
            (context.replica.history).append_item(100, 100, &item.bytes, &mut Vec::new());
            let mut search = ForkSearch::default();
            search.add_unwitnessed_evidence(&context, &item);
            search.observe_listing(lister, [item.id]);
            assert_eq!(search.evidence.len(), expected_count);
        }
    }
}
