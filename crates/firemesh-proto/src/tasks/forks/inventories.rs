//! Decides which slots this node publishes an inventory of, and compares other nodes' with its history.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use firemesh_dissemination::rounds::RoundTiming;
use firemesh_dissemination::wire::item::{Notice, NoticeKind};
use firemesh_log::decode_bundle_header;
use firemesh_replica::coverage::{Coverage, RangeCounter};
use firemesh_replica::reload_queue::ReloadReason;
use firemesh_types::{Slot, UnitId};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::Context;
use super::backoff::is_chosen_forwarder;
use super::fingerprints::Request;
use super::history_search::is_audited;
use super::notices::{
    Notices, get_max_content_length, is_airtime_idle, is_airtime_scarce, is_paused,
};
use super::request_log::RunId;
use crate::parameters::*;
use crate::wire::inventory::{BundleList, Inventory};

/// The rounds from one inventory of recent slots to the next. A slow channel has twice as many.
const INTERVAL_ROUND_COUNT: u64 = 2;
/// By this age a slot's bundles have reached the forwarders.
const MIN_AGE_MS: Ms = 2000;
/// While airtime is scarce, the forwarders publish one inventory in this many intervals.
const SCARCE_INTERVAL_COUNT: u64 = 8;
/// All nodes together publish one inventory of random slots in this many intervals, or in four
/// times as many while airtime is scarce.
const RANDOM_INTERVAL_COUNT: u64 = 8;
/// A gap inventory is published twice, this far apart, because a heal may lose one.
const GAP_REPEAT_MS: Ms = 1500;
/// After this time a gap is left to the forwarders' inventories.
const GAP_TIMEOUT_MS: Ms = SEARCH_TIMEOUT_MS;
/// An overlap is small if it has up to this many units, or one in this many.
const MAX_SMALL_OVERLAP: usize = 8;
const OVERLAP_RATIO: usize = 16;
/// The most runs that an inventory with a list makes urgent, unless airtime is scarce.
const MAX_URGENT_RUN_COUNT: usize = 256;
/// An inventory of evicted slots covers this time, whose bundles fill a list in a fleet that large.
const RELOADED_INVENTORY_MS: Ms = 10_000;
const MAX_RUN_SLOT_COUNT: Slot = firemesh_log::MAX_RUN_LENGTH as Slot;

#[derive(Default)]
pub struct InventorySchedule {
    /// The round of the last call of `start_slot`.
    round: u64,
    /// The first slot that has not been in `unaudited_slots` for its age.
    next_slot: Slot,
    /// The slots that no forwarder's inventory has covered since they ended, or their gap closed.
    unaudited_slots: BTreeSet<Slot>,
    /// The slots of long gaps that have just closed.
    gap_slots: BTreeMap<Slot, GapSlot>,
}

struct GapSlot {
    is_published: bool,
    /// Otherwise only a forwarder publishes the slot, once, for a returning unit whose contact was one-way.
    is_urgent: bool,
    active_ms: Range<Ms>,
}

impl InventorySchedule {
    pub fn start_slot(&mut self, context: &mut Context, notices: &mut Notices) {
        if !context.replica.history.is_loaded() {
            return;
        }
        self.open_gaps(context);
        let round = context.get_round();
        if std::mem::replace(&mut self.round, round) != round
            && let Some(slots) = self.choose_slots(context).filter(|_| !is_paused(context))
        {
            let history = &mut context.replica.history;
            let first_slot = history.get_first_resident_slot();
            if slots.end > first_slot {
                let slots = slots.start.max(first_slot)..slots.end;
                return self.publish_inventory(context, notices, slots);
            }
            let slot_count = context.timing.count_slots(RELOADED_INVENTORY_MS);
            let slots = slots.start.max(slots.end.saturating_sub(slot_count))..slots.end;
            history.request_reload([slots.clone()], None::<[UnitId; 0]>, || {
                ReloadReason::Inventory(slots)
            });
        }
    }

    /// Publishes as many of the last of `slots` as fit. Their bundles must be in memory.
    pub fn publish_inventory(
        &mut self,
        context: &mut Context,
        notices: &mut Notices,
        slots: Range<Slot>,
    ) {
        if let Some(inventory) = make_listed_inventory(context, slots) {
            let slots = &inventory.coverage.slots;
            self.unaudited_slots.retain(|slot| !slots.contains(slot));
            notices.publish(context, NoticeKind::Inventory, &inventory.encode());
        }
    }

    /// Returns the slots of which the node publishes the last in this round, if any.
    fn choose_slots(&mut self, context: &mut Context) -> Option<Range<Slot>> {
        let (round, history) = (self.round, &context.replica.history);
        let round_count = INTERVAL_ROUND_COUNT << u8::from(context.load.is_slow());
        let end = (context.time.slot + 1).checked_sub(context.timing.count_slots(MIN_AGE_MS))?;
        // Each slot is in two of these.
        let recent_start = end.saturating_sub(context.timing.to_first_slot(2 * round_count));
        let start = std::mem::replace(&mut self.next_slot, end).clamp(recent_start, end);
        self.unaudited_slots.extend(start..end);
        self.unaudited_slots.retain(|slot| history.has_slot(*slot));
        let is_author = is_chosen_forwarder(context, round);
        let is_scarce = is_airtime_scarce(context);
        if is_author && !is_scarce && round % round_count == 0 {
            return Some(recent_start..end);
        }
        let (period, unaudited_end) = match is_scarce {
            true => (SCARCE_INTERVAL_COUNT * round_count, end),
            false => (round_count, recent_start),
        };
        let is_second_turn = is_author && round % period == 1;
        let mut unaudited = self.unaudited_slots.range(..unaudited_end);
        if is_second_turn && let Some(last) = unaudited.next_back() {
            return Some(*unaudited.next().unwrap_or(last)..last + 1);
        }
        // Nothing that the node hears changes this chance.
        let turn_count = RANDOM_INTERVAL_COUNT
            * (round_count << (2 * u8::from(is_scarce)))
            * context.load.get_unit_count() as u64;
        let is_random_turn = context.rng.random_range(0..turn_count) == 0
            || is_second_turn && is_airtime_idle(context);
        if !is_random_turn {
            return None;
        }
        // The forwarders that audited the newest slots may have colluded.
        if context.rng.random() {
            return Some(0..end);
        }
        let last = history.iter_slots(0..end).choose(&mut context.rng)?;
        if last < history.get_first_resident_slot() {
            return Some(0..last + 1);
        }
        // A short history then fits as a whole.
        let max_bundle_count = get_max_list_length(context);
        let later = history.iter_slots(last..end).scan(0, |count, slot| {
            *count += history.iter_bundles(slot..=slot).count();
            (*count <= max_bundle_count / 2).then_some(slot)
        });
        Some(0..later.last().unwrap_or(last) + 1)
    }

    /// The units that return were with other nodes, which may hold other runs of those slots.
    fn open_gaps(&mut self, context: &mut Context) {
        let gaps = context.replica.history.coverage.take_gaps();
        let Some(start) = gaps.iter().map(|gap| gap.start).min() else {
            return;
        };
        let (history, min_length) = (
            &context.replica.history,
            context.timing.count_silence_slots(),
        );
        let margin = history.coverage.margin;
        // At the ends of the node's own outage it holds only some units too.
        let long_gaps = (gaps.iter().filter(|gap| gap.end - gap.start >= min_length))
            .map(|gap| gap.start + margin..gap.end.saturating_sub(margin));
        let (long_gaps, gaps) = (
            RangeCounter::new(long_gaps),
            RangeCounter::new(gaps.iter().cloned()),
        );
        let [held, known] = history.coverage.count_units();
        let is_partition = |slot| 4 * held.count(slot) <= 3 * known.count(slot);
        let slots = Vec::from_iter(history.iter_slots(start..context.time.slot));
        let is_unaudited = |slot: &&Slot| {
            long_gaps.count(**slot) > 0 || gaps.count(**slot) > 0 && is_partition(**slot)
        };
        self.unaudited_slots
            .extend(slots.iter().filter(is_unaudited));
        // On a busy channel only the smaller side of a partition publishes at once.
        let is_idle = is_airtime_idle(context);
        let is_lasting = |slot: Slot| {
            (0..=margin).all(|age| {
                held.count(slot.saturating_sub(age)) > 0
                    && held.count(slot + age) > 0
                    && is_partition(slot + age)
            })
        };
        for slot in slots {
            if long_gaps.count(slot) > 0 {
                let active_ms = context.now_ms..context.now_ms + GAP_TIMEOUT_MS;
                let gap_slot = self.gap_slots.entry(slot).or_insert(GapSlot {
                    is_published: false,
                    is_urgent: false,
                    active_ms: active_ms.clone(),
                });
                gap_slot.active_ms.end = active_ms.end;
                gap_slot.is_urgent |= is_idle || is_lasting(slot);
            }
        }
    }

    /// Returns whether work remains.
    pub fn poll(&mut self, context: &mut Context, notices: &mut Notices) -> bool {
        (self.gap_slots).retain(|_, gap_slot| context.now_ms < gap_slot.active_ms.end);
        let is_uncongested_forwarder = context.is_forwarder() && !context.is_congested();
        let mut ready = (self.gap_slots.iter()).filter(|(_, gap_slot)| {
            gap_slot.active_ms.start <= context.now_ms
                && (gap_slot.is_urgent || is_uncongested_forwarder)
        });
        let first = ready.next().map(|(slot, _)| *slot);
        let last = ready.next_back().map(|(slot, _)| *slot).or(first);
        if notices.is_turn(context, NoticeKind::GapInventory, first)
            && let Some((first, last)) = first.zip(last)
        {
            let inventory = make_gap_inventory(context, first, last);
            notices.publish(context, NoticeKind::GapInventory, &inventory.encode());
            let slots = self.gap_slots.range(inventory.coverage.slots);
            for slot in Vec::from_iter(slots.map(|(slot, _)| *slot)) {
                self.count_gap_publication(context.now_ms, slot);
            }
        }
        !self.gap_slots.is_empty()
    }

    fn count_gap_publication(&mut self, now_ms: Ms, slot: Slot) {
        match self.gap_slots.get_mut(&slot) {
            // Two nodes whose backoffs ended together count as one.
            Some(gap_slot) if now_ms + GAP_REPEAT_MS / 2 < gap_slot.active_ms.start => {}
            Some(gap_slot) if gap_slot.is_urgent && !gap_slot.is_published => {
                (gap_slot.is_published, gap_slot.active_ms.start) = (true, now_ms + GAP_REPEAT_MS);
            }
            _ => _ = self.gap_slots.remove(&slot),
        }
    }

    /// Returns the held runs of which the author of `inventory` may hold another version, or none, and
    /// the slots that may have such runs. `is_repeated` is true after their reload.
    pub fn compare(
        &mut self,
        context: &Context,
        notice: &Notice,
        inventory: &Inventory,
        is_repeated: bool,
    ) -> ([Request; 2], Vec<Slot>) {
        let (history, coverage) = (&context.replica.history, &inventory.coverage);
        let overlap = history.coverage.compare_coverage(coverage);
        let is_from_forwarder = (context.selector).is_selected(notice.author, context.get_round());
        let [mut urgent, mut background] = [Vec::new(), Vec::new()];
        let (mut equal_slots, mut compared_slots) = (BTreeSet::new(), Vec::new());
        // Each held bundle is hashed, so the list counts only if it covers few.
        let max_bundle_count = 2 * get_max_content_length(context);
        let bundles = history.iter_bundles(coverage.slots.start..=coverage.slots.end - 1);
        let list = (inventory.bundles.as_ref())
            .filter(|_| bundles.take(max_bundle_count).count() < max_bundle_count);
        for slot in history.iter_slots(coverage.slots.clone()) {
            let [own_count, other_count, shared_count] =
                overlap.each_ref().map(|units| units.count(slot));
            let unshared_count = own_count + other_count - 2 * shared_count;
            let is_same_side = 2 * shared_count >= own_count;
            if notice.kind == NoticeKind::GapInventory
                && !is_repeated
                && shared_count == own_count
                && unshared_count * OVERLAP_RATIO <= shared_count
            {
                // Connected nodes' gaps start and end a little apart.
                let margin = 2 * history.coverage.margin;
                equal_slots.extend(slot.saturating_sub(margin)..=slot + margin);
            }
            if list.is_some() && is_same_side && is_from_forwarder {
                self.unaudited_slots.remove(&slot);
            }
            let is_small = shared_count <= MAX_SMALL_OVERLAP.max(unshared_count / OVERLAP_RATIO);
            // Without a list, only a small overlap is worth its fingerprints. Later inventories have one.
            let is_apart = is_small
                && (unshared_count >= shared_count
                    || !history.coverage.has_unit(notice.author, slot) && unshared_count > 0);
            if list.is_some() || is_apart {
                let own_slots = slot.saturating_sub(history.coverage.margin)..slot + 1;
                let near_slots = slot.saturating_sub(MAX_RUN_SLOT_COUNT)..slot + MAX_RUN_SLOT_COUNT;
                if own_slots.clone().any(|slot| overlap[2].count(slot) > 0) {
                    compared_slots.push(slot);
                }
                for run in list_unlisted_runs(context, slot, list) {
                    let is_held = |slots| coverage.has_unit(run.1.unit, slots);
                    // The remaining runs of another side are left to that side's inventories.
                    if is_apart && is_held(&own_slots) {
                        urgent.push(run);
                    } else if list.is_some() && (is_same_side || is_held(&near_slots)) {
                        background.push(run);
                    }
                }
            }
        }
        (equal_slots.into_iter()).for_each(|slot| self.count_gap_publication(context.now_ms, slot));
        let is_few = background.len() <= MAX_URGENT_RUN_COUNT && !is_airtime_scarce(context);
        let requests = [(urgent, true), (background, is_few)];
        (
            requests.map(|(runs, is_urgent)| Request { runs, is_urgent }),
            compared_slots,
        )
    }
}

/// Returns the runs of audited keys in `slot` that are in no held bundle of `list`.
fn list_unlisted_runs(
    context: &Context,
    slot: Slot,
    list: Option<&BundleList>,
) -> impl Iterator<Item = RunId> {
    let (listed, unlisted): (Vec<_>, Vec<_>) = (context.replica.history.iter_bundles(slot..=slot))
        .partition(|bytes| list.is_some_and(|list| list.contains(bytes)));
    let read_keys = |bundles: Vec<&[u8]>| {
        let headers = bundles.into_iter().filter_map(decode_bundle_header);
        BTreeSet::from_iter(headers.flat_map(|header| header.keys))
    };
    let mut keys = read_keys(unlisted);
    if !keys.is_empty() {
        keys = &keys - &read_keys(listed);
    }
    (keys.into_iter())
        .filter(|key| is_audited(context, *key))
        .map(move |key| (slot, key))
}

/// On a busy channel a list takes half of a frame at most.
fn get_max_list_length(context: &Context) -> usize {
    get_max_content_length(context) / if is_airtime_idle(context) { 2 } else { 4 }
}

/// Returns an inventory with a list, of as many of the last held slots of `slots` as fit.
fn make_listed_inventory(context: &mut Context, slots: Range<Slot>) -> Option<Inventory> {
    let (salt, history) = (context.rng.random(), &context.replica.history);
    let (mut starts, mut bundle_count) = (Vec::new(), 0);
    for slot in history.iter_slots(slots.clone()).rev() {
        bundle_count += history.iter_bundles(slot..=slot).count();
        if bundle_count > get_max_list_length(context) && !starts.is_empty() {
            break;
        }
        starts.push(slot);
    }
    loop {
        // A run that overlaps the first one can end in an earlier slot.
        let first = *starts.last()?;
        let earliest = slots.start.max(first.saturating_sub(MAX_RUN_SLOT_COUNT));
        let start =
            (history.iter_slots(earliest..first).next_back()).map_or(earliest, |slot| slot + 1);
        let mut coverage = history.coverage.make_coverage(start..slots.end);
        coverage.round_outward(history.coverage.margin);
        let bundles = Some(BundleList::new(
            salt,
            history.iter_bundles(start..=slots.end - 1),
        ));
        let mut inventory = Inventory { coverage, bundles };
        if starts.len() == 1 && inventory.encode().len() > get_max_content_length(context) {
            // Claiming every unit only draws more fingerprints.
            inventory
                .coverage
                .intervals
                .fill(vec![inventory.coverage.slots.clone()]);
        }
        if inventory.encode().len() <= get_max_content_length(context) {
            return Some(inventory);
        }
        starts.truncate(starts.len() * 3 / 4);
    }
}

/// Returns an inventory of the slots from `first` to `last`, with a list if that fits and airtime is
/// idle. If the coverage does not fit either, it starts later.
fn make_gap_inventory(context: &mut Context, first: Slot, last: Slot) -> Inventory {
    let margin = context.replica.history.coverage.margin;
    let end = (last + 1 + margin).min(context.time.slot.max(last + 1));
    let slots = first.saturating_sub(margin)..end;
    if is_airtime_idle(context)
        && slots.start >= context.replica.history.get_first_resident_slot()
        && let Some(inventory) = make_listed_inventory(context, slots.clone())
        && inventory.coverage.slots.start <= first
    {
        return inventory;
    }
    let make_inventory = |coverage: Coverage| Inventory {
        coverage,
        bundles: None,
    };
    let index = &context.replica.history.coverage;
    let mut inventory = make_inventory(index.make_coverage(slots));
    while inventory.encode().len() > get_max_content_length(context) {
        let Coverage { slots, intervals } = &mut inventory.coverage;
        match slots.start {
            start if start < last => {
                inventory =
                    make_inventory(index.make_coverage(start + (last - start).div_ceil(4)..end));
            }
            _ => intervals.truncate(intervals.len() * 9 / 10),
        }
    }
    inventory
}
