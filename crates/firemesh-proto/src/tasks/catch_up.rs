//! Keeps silent units' heads across a restart, and holds back heads from before the boot until no
//! neighbour has newer ones. A node without a neighbour shows them flagged as from before the restart.

pub mod shifted_bundle;
pub mod shifted_heads;
mod stored_heads;

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_clock::{StoredShift, TimeRecord};
use firemesh_dissemination::context::{Context, Received, to_own_item};
use firemesh_dissemination::tasks::surveyor::Surveyor;
use firemesh_dissemination::wire::item::compute_item_id;
use firemesh_log::{VerifiedBundle, archive, decode_bundle_slot};
use firemesh_replica::item::ItemId;
use firemesh_replica::ledger::Head;
use firemesh_replica::{Output, StateFile};
use firemesh_types::{Slot, TimeBase, UnitId};

use self::shifted_bundle::{shift_bundle_item, split_bundle_item};
use self::shifted_heads::is_before_shifted_head;
use crate::parameters::*;

/// Fewer silent units than this have more likely been switched off.
const MIN_CUT_OFF_COUNT: usize = 5;
/// Over more hops, a newer head can take longer than `MAX_CATCH_UP_MS` to arrive.
const MAX_PROMPT_HOP_COUNT: Ms = MAX_CATCH_UP_MS / OBJECTION_MS;
/// The same on a slow channel, where one hop can stall for seconds.
const MAX_SLOW_PROMPT_HOP_COUNT: Ms = 2;

pub struct CatchUp {
    /// The file of the last boot, until GNSS or a neighbour has given the time.
    heads_file: Vec<u8>,
    /// The two parts of the file, as last stored.
    time_record: Option<TimeRecord>,
    stored_heads: Vec<u8>,
    has_read_history: bool,
    has_marked_history: bool,
    /// The heads of the last confirmed step as they were before it, until it is undone.
    withheld_heads: BTreeSet<Arc<[u8]>>,
    /// The items of the heads that a jump back has removed, each with the time that it was held under
    /// and the latest `first_slot` of its heads. They stay on disk while the jump may be undone.
    suspended_heads: BTreeMap<ItemId, (Arc<[u8]>, TimeBase, Slot)>,
    /// Items with a shift, until their shifted slots are silent. Until then they would compete with live runs.
    shifted_heads: BTreeMap<ItemId, Arc<[u8]>>,
    /// For each unit with a shift in the file of the last boot: the slot in which it signed that run.
    shifted_slots: BTreeMap<UnitId, Slot>,
    /// Each unit's bundle, the index of its run, and when it arrived.
    held_back: BTreeMap<UnitId, (VerifiedBundle, usize, Ms)>,
    /// For each sender: how the silent heads of its last digest compared, and when that came.
    comparisons: BTreeMap<UnitId, (Ordering, Ms)>,
    /// When a digest last had a newer silent head.
    objection_ms: Ms,
    /// When the node last had contact on a channel past its capacity.
    past_capacity_ms: Ms,
    /// The sum of the silent heads' slots, and when it last changed or the channel was congested.
    silent_slot_sum: Slot,
    unstable_ms: Ms,
    /// When that sum last changed.
    changed_ms: Ms,
    /// The highest result of `compute_transit_ms` since heads have been held back. Units return before
    /// the heads that they hold have arrived.
    transit_ms: Ms,
    /// The first and the last time at which most senders did not agree, since they last did for long enough.
    disagreement_ms: Option<[Ms; 2]>,
    /// The held-back heads that arrived until then are shown flagged.
    flagged_ms: Ms,
    /// When `is_informed` was last true.
    informed_ms: Ms,
    /// When the current contact began, and when a digest or another unit's new head last renewed it.
    contact_start_ms: Ms,
    contact_ms: Ms,
    stored_ids: Vec<ItemId>,
    stored_ms: Ms,
}

impl CatchUp {
    pub fn new(heads_file: &[u8]) -> Self {
        let (time_record, heads_file) = TimeRecord::split_file(heads_file);
        Self {
            heads_file: heads_file.to_vec(),
            time_record,
            stored_heads: heads_file.to_vec(),
            has_read_history: false,
            has_marked_history: false,
            withheld_heads: BTreeSet::new(),
            suspended_heads: BTreeMap::new(),
            shifted_heads: BTreeMap::new(),
            shifted_slots: BTreeMap::new(),
            held_back: BTreeMap::new(),
            objection_ms: NEVER,
            past_capacity_ms: NEVER,
            comparisons: BTreeMap::new(),
            silent_slot_sum: 0,
            unstable_ms: NEVER,
            changed_ms: NEVER,
            transit_ms: 0,
            disagreement_ms: None,
            flagged_ms: NEVER,
            informed_ms: NEVER,
            contact_start_ms: NEVER,
            contact_ms: NEVER,
            stored_ids: Vec::new(),
            stored_ms: NEVER,
        }
    }

    /// Call it when time has stepped back, before the heads from `first_slot` on are removed.
    /// It removes the earlier heads that arrived since, and stored ones of an unknown time. They may be of the abandoned time too, and
    /// otherwise a neighbour sends them again without a shift.
    pub fn suspend_heads(
        &mut self,
        context: &mut Context,
        first_slot: Slot,
        time_start_slot: Slot,
        abandoned: TimeBase,
    ) {
        let unverified_slot = context.replica.clock.get_unverified_slot(context.time.now);
        (context.replica.history).suspend_segments(first_slot.min(unverified_slot));
        self.withheld_heads.clear();
        let heads = context.replica.ledger.iter_heads().filter(|head| {
            head.slot.max(head.received_slot) >= first_slot || head.slot >= unverified_slot
        });
        let earlier = heads.clone().filter(|head| head.slot < first_slot);
        let units = Vec::from_iter(earlier.map(|head| head.key.unit));
        let boot_ms = abandoned.to_unix_ms(context.time.now) - context.get_uptime_ms();
        let to_slot = |time_ms: Ms| context.replica.get_incident().to_slot(time_ms);
        let is_resumed = time_start_slot < to_slot(boot_ms - CATCH_UP_MS);
        let shift = context
            .replica
            .clock
            .compute_shift(context.time.now, abandoned);
        let margin = context.timing.count_slots(LIVE_MS);
        // No head of the true time arrives before its slot. A stored one arrived before the boot.
        let may_be_true = |head: &Head| {
            let arrival_slot = head.received_slot.max(to_slot(boot_ms));
            head.slot < first_slot && head.slot + shift <= arrival_slot + margin
        };
        // The shift of such a head must not let an older run replace it.
        let get_first_slot = |head: &Head| {
            if may_be_true(head) {
                0
            } else if is_resumed && head.first_slot < to_slot(boot_ms + CATCH_UP_MS) {
                // An earlier boot has received the unit's earlier runs.
                time_start_slot.min(head.first_slot)
            } else {
                head.first_slot
            }
        };
        let items = heads.map(|head| (head.item.id, head.item.bytes.clone(), get_first_slot(head)));
        let shifted = std::mem::take(&mut self.shifted_heads).into_iter();
        for (id, bytes, slot) in items.chain(shifted.map(|(id, bytes)| (id, bytes, 0))) {
            let other_slot = self.suspended_heads.get(&id).map_or(0, |(.., slot)| *slot);
            (self.suspended_heads).insert(id, (bytes, abandoned, slot.max(other_slot)));
        }
        (self.held_back).retain(|_, (bundle, ..)| bundle.slot() < first_slot);
        for unit in units {
            context.replica.ledger.remove_unit(unit);
            self.held_back.remove(&unit);
        }
    }

    /// Call it when the jump back is undone. Returns the heads as they were before it.
    pub fn take_suspended_heads(&mut self) -> impl Iterator<Item = Received> + use<> {
        let suspended = std::mem::take(&mut self.suspended_heads).into_values();
        let withheld = std::mem::take(&mut self.withheld_heads);
        (suspended.map(|(bytes, ..)| bytes).chain(withheld)).map(to_own_item)
    }

    /// Call it when the jump back is confirmed.
    pub fn shift_suspended_heads(&mut self, context: &mut Context) {
        for (bytes, abandoned, first_slot) in
            std::mem::take(&mut self.suspended_heads).into_values()
        {
            let shift = context
                .replica
                .clock
                .compute_shift(context.time.now, abandoned);
            let item = shift_bundle_item(&bytes, shift, first_slot);
            (self.shifted_heads).insert(compute_item_id(&item), item.into());
            self.withheld_heads.insert(bytes);
        }
        if self.may_store(context) {
            self.store_silent_heads(context);
        }
    }

    /// Returns the bundles with a shift that have become silent, to verify.
    pub fn take_shifted_heads(&mut self, context: &Context) -> Vec<Received> {
        let cutoff = context.timing.get_silence_cutoff(context.time.slot);
        let silent = self.shifted_heads.extract_if(.., |_, item| {
            let (shift, encoded) = split_bundle_item(item);
            decode_bundle_slot(encoded).is_none_or(|slot| slot.saturating_sub(shift) < cutoff)
        });
        let items = Vec::from_iter(silent.map(|(_, bytes)| to_own_item(bytes)));
        // The file keeps them until they are verified.
        if !items.is_empty() {
            self.stored_ms = context.now_ms;
        }
        items
    }

    pub fn observe_head(&mut self, context: &Context, bundle: &VerifiedBundle, run_index: usize) {
        let unit = bundle.runs()[run_index].certificate.key.unit;
        // One late head shows that others may follow.
        if context.get_slot_age_ms(bundle.slot()) > LIVE_MS {
            self.informed_ms = NEVER;
        }
        if context.replica.picture.get_entry(unit).is_none() {
            (self.held_back).insert(unit, (bundle.clone(), run_index, context.now_ms));
        } else {
            self.held_back.remove(&unit);
            if unit != context.get_own_unit() {
                self.renew_contact(context.now_ms);
            }
        }
    }

    /// `ordering` compares the silent heads of a digest with this node's. The greater is ahead.
    pub fn observe_digest(&mut self, now_ms: Ms, sender: UnitId, ordering: Ordering) {
        self.renew_contact(now_ms);
        self.comparisons.insert(sender, (ordering, now_ms));
        if ordering.is_gt() {
            self.objection_ms = now_ms;
        }
    }

    /// Call it once in each slot.
    pub fn poll(&mut self, context: &mut Context, surveyor: &Surveyor) {
        let (now_ms, uptime_ms) = (context.now_ms, context.get_uptime_ms());
        (self.comparisons).retain(|_, (_, heard_ms)| now_ms - *heard_ms < MAX_OBJECTION_MS);
        if context.load.is_past_capacity && self.has_contact(now_ms) {
            self.past_capacity_ms = now_ms;
        }
        if context.replica.picture.is_holding_back() || !self.held_back.is_empty() {
            self.release_heads(context, surveyor);
        } else {
            (self.unstable_ms, self.disagreement_ms) = (now_ms, None);
            (self.changed_ms, self.transit_ms) = (now_ms, 0);
        }
        // The file of the last boot stays until its heads are verified.
        if uptime_ms >= CATCH_UP_MS
            && self.may_store(context)
            && context.now_ms - self.stored_ms >= HEADS_STORE_INTERVAL_MS
        {
            self.stored_ms = context.now_ms;
            self.store_silent_heads(context);
        } else if self.has_later_time(context) && self.update_time_record(context) {
            self.store_file(context);
        }
    }

    /// Returns whether a head from before the boot is shown neither confirmed nor flagged.
    pub fn has_withheld_head(&self, context: &Context) -> bool {
        self.held_back.values().any(|(bundle, _, arrival_ms)| {
            *arrival_ms > self.flagged_ms
                && context.get_slot_age_ms(bundle.slot()) + FRAME_AGE_MS >= context.get_uptime_ms()
        })
    }

    fn has_contact(&self, now_ms: Ms) -> bool {
        now_ms - self.contact_ms < MAX_OBJECTION_MS
    }

    fn renew_contact(&mut self, now_ms: Ms) {
        if !self.has_contact(now_ms) {
            self.contact_start_ms = now_ms;
        }
        self.contact_ms = now_ms;
    }

    fn release_heads(&mut self, context: &mut Context, surveyor: &Surveyor) {
        let (now_ms, uptime_ms) = (context.now_ms, context.get_uptime_ms());
        if self.is_informed(context, surveyor) && uptime_ms >= CATCH_UP_MS {
            self.informed_ms = now_ms;
        }
        // Past capacity an honest objector delivers nothing either, and most neighbours may lack its
        // head. A digest holds a sum, so one that is behind can be ahead in some units.
        let is_disputed = now_ms - self.past_capacity_ms < MAX_OBJECTION_MS
            && self.count_senders(Ordering::Equal) < self.comparisons.len();
        // If most senders object, the likelier cause is that this node's requests do not reach them.
        if is_disputed || 2 * self.count_senders(Ordering::Greater) > self.comparisons.len() {
            self.informed_ms = NEVER;
        }
        // A liar objects for good and delivers nothing.
        let has_objection =
            now_ms - self.objection_ms < OBJECTION_MS || self.count_senders(Ordering::Greater) > 0;
        let is_deferred = uptime_ms < MAX_CATCH_UP_MS && may_be_reconnecting(context, surveyor);
        let is_confirmed = |arrival_ms: Ms| {
            self.informed_ms - arrival_ms >= OBJECTION_MS
                && !is_deferred
                && (!has_objection
                    || uptime_ms >= MAX_CATCH_UP_MS && now_ms - arrival_ms >= MAX_OBJECTION_MS)
        };
        if is_confirmed(now_ms - uptime_ms) {
            context.replica.picture.finish_catching_up();
        }
        self.held_back.retain(|unit, (bundle, run_index, _)| {
            let is_abandoned = is_before_shifted_head(context, &bundle.runs()[*run_index]);
            if is_abandoned {
                context.replica.picture.remove_held_back(*unit);
            }
            !is_abandoned
        });
        // A head is shown flagged if nobody could have objected, or if the objections do not end.
        let has_contact = self.has_contact(now_ms);
        for (bundle, run_index, arrival_ms) in self.held_back.values() {
            let is_overdue =
                uptime_ms >= MAX_CATCH_UP_MS && now_ms - arrival_ms >= MAX_OBJECTION_MS;
            if is_overdue || !has_contact && is_confirmed(*arrival_ms) {
                self.flagged_ms = self.flagged_ms.max(*arrival_ms);
                (context.replica).restore_run(
                    context.time,
                    bundle,
                    *run_index,
                    &mut context.outputs,
                );
            }
        }
        let quiet_ms = now_ms - (self.changed_ms.max(self.objection_ms)).max(self.contact_start_ms);
        if uptime_ms >= CATCH_UP_MS {
            self.transit_ms = self.transit_ms.max(compute_transit_ms(context));
        }
        if !has_contact || quiet_ms < self.transit_ms {
            return;
        }
        let confirmed = self.held_back.extract_if(.., |_, (.., arrival_ms)| {
            let start_ms = self.contact_start_ms.max(*arrival_ms);
            self.contact_ms - self.contact_start_ms >= OBJECTION_MS && is_confirmed(start_ms)
        });
        for (_, (bundle, run_index, _)) in confirmed {
            (context.replica).release_run(context.time, &bundle, run_index, &mut context.outputs);
        }
    }

    /// Under overload an objector may get no airtime, and late units look silent. So its silence or its
    /// failure to deliver counts only if most neighbours agree, or if the channel is not congested
    /// and no silent head is changing.
    fn is_informed(&mut self, context: &Context, surveyor: &Surveyor) -> bool {
        let (now_ms, cutoff) = (
            context.now_ms,
            context.timing.get_silence_cutoff(context.time.slot),
        );
        let agreeing_count = self.count_senders(Ordering::Equal);
        let slots = context.replica.ledger.iter_heads().map(|head| head.slot);
        let sum = slots.filter(|slot| *slot < cutoff).sum();
        let directory = &context.replica.directory;
        let is_late_neighbour = |unit| {
            now_ms - surveyor.get_overheard_ms(unit) < OBJECTION_MS
                && context.replica.ledger.get_head_slot(unit, directory) < cutoff
        };
        let is_overloaded = || {
            self.past_capacity_ms == now_ms
                || !context.link.radio.is_overrun(now_ms)
                    && directory.iter_current().any(is_late_neighbour)
        };
        let has_changed = std::mem::replace(&mut self.silent_slot_sum, sum) != sum;
        if has_changed || context.is_congested() || agreeing_count == 0 && is_overloaded() {
            self.unstable_ms = now_ms;
        }
        if has_changed {
            self.changed_ms = now_ms;
        }
        self.has_lasting_agreement(now_ms) || now_ms - self.unstable_ms >= MAX_OBJECTION_MS
    }

    /// After a long disagreement, newer heads may still be some hops away, so the agreement must last longer.
    fn has_lasting_agreement(&mut self, now_ms: Ms) -> bool {
        if 2 * self.count_senders(Ordering::Equal) <= self.comparisons.len() {
            let start_ms = self
                .disagreement_ms
                .map_or(now_ms, |[start_ms, _]| start_ms);
            self.disagreement_ms = Some([start_ms, now_ms]);
        }
        self.disagreement_ms.take_if(|[start_ms, end_ms]| {
            let duration_ms = *end_ms - self.contact_start_ms.max(*start_ms);
            now_ms - *end_ms > (duration_ms - MAX_OBJECTION_MS).clamp(0, MAX_OBJECTION_MS)
        });
        self.disagreement_ms.is_none()
    }

    fn count_senders(&self, ordering: Ordering) -> usize {
        let comparisons = self.comparisons.values();
        comparisons.filter(|(other, _)| *other == ordering).count()
    }

    /// The file of the last boot stays until all that needs its record has been read.
    fn may_store(&self, context: &Context) -> bool {
        self.heads_file.is_empty()
            && !context.replica.clock.is_stored_shift_pending()
            && (self.has_read_history || context.replica.clock.get_stored_shift().is_none())
    }

    /// Returns whether a time has begun that leaves the stored heads as they are. Its record cannot
    /// wait, because its updates reach the picture file at once.
    fn has_later_time(&self, context: &Context) -> bool {
        let replica = &context.replica;
        self.time_record.as_ref().is_none_or(|record| {
            !replica.clock.is_stored_shift_pending()
                && record.start_slot < replica.clock.get_time_start_slot()
                && record.last_step.is_none_or(|step| {
                    replica.clock.get_correction_slot() == Some(step.correction_slot)
                })
        })
    }

    fn store_file(&self, context: &mut Context) {
        let mut bytes = (self.time_record.as_ref()).map_or(Vec::new(), TimeRecord::encode);
        bytes.extend(&self.stored_heads);
        let file = StateFile::Heads;
        context.outputs.push(Output::Store { file, bytes });
    }

    /// Returns whether `time_record` has changed.
    fn update_time_record(&mut self, context: &mut Context) -> bool {
        let replica = &context.replica;
        if let Some(StoredShift::Add {
            unverified_slot, ..
        }) = replica.clock.get_stored_shift()
            && !std::mem::replace(&mut self.has_marked_history, true)
            && let Some(correction_slot) = replica.clock.get_correction_slot()
        {
            (context.replica.history).mark_stored_segments(
                unverified_slot,
                correction_slot,
                &mut context.outputs,
            );
            (context.replica.history).mark_archive(
                context.time.slot,
                correction_slot,
                &mut context.outputs,
            );
        }
        let fetched = (context.replica.ledger.iter_heads())
            .filter(|head| head.received_slot >= replica.clock.get_time_start_slot());
        let find_fetched_slot = || fetched.map(|head| head.slot).min().unwrap_or(Slot::MAX);
        let record =
            (replica.build_time_record(context.time.now, find_fetched_slot)).filter(|record| {
                (self.time_record.as_ref()).is_none_or(|stored| !stored.is_equivalent(record))
            });
        record
            .map(|record| self.time_record = Some(record))
            .is_some()
    }

    fn store_silent_heads(&mut self, context: &mut Context) {
        let has_new_record = self.update_time_record(context);
        let has_store_failed = context.replica.take_heads_store_failure();
        let cutoff = context.timing.get_silence_cutoff(context.time.slot);
        let silent = context.replica.ledger.iter_silent_heads(cutoff);
        let mut items = BTreeMap::from_iter(silent.map(|head| (head.item.id, &head.item.bytes)));
        items.extend((self.suspended_heads.iter()).map(|(id, (bytes, ..))| (*id, bytes)));
        items.extend(self.shifted_heads.iter().map(|(id, bytes)| (*id, bytes)));
        if has_store_failed || has_new_record || !items.keys().eq(&self.stored_ids) {
            let mut bytes = archive::FILE_HEADER.to_vec();
            items
                .values()
                .for_each(|item| archive::append_entry(&mut bytes, &item[1..]));
            self.stored_ids = items.into_keys().collect();
            self.stored_heads = bytes;
            self.store_file(context);
        }
    }
}

/// Neighbours that are cut off together agree on old heads, so their agreement says little while a
/// silent unit is overheard, or a large part of the fleet is silent.
fn may_be_reconnecting(context: &Context, surveyor: &Surveyor) -> bool {
    let cutoff = context.timing.get_silence_cutoff(context.time.slot);
    let silent = || (context.replica.ledger.iter_heads()).filter(|head| head.slot < cutoff);
    let is_overheard = |unit| context.now_ms - surveyor.get_overheard_ms(unit) < MAX_OBJECTION_MS;
    let silent_count = silent().count();
    !context.link.radio.is_overrun(context.now_ms)
        && silent().any(|head| is_overheard(head.key.unit))
        || silent_count >= MIN_CUT_OFF_COUNT
            && 3 * silent_count > context.replica.ledger.iter_heads().count()
}

/// Returns how long a newer head may need to come from the farthest unit, at `OBJECTION_MS` for each hop.
/// Until then the neighbours' agreement says nothing of what that unit holds. Returns 0 if the fixed
/// timeouts cover that: few hops, or live runs of nearly all units.
fn compute_transit_ms(context: &Context) -> Ms {
    let (topology, directory) = (&context.planner.topology, &context.replica.directory);
    let cutoff = context.timing.get_silence_cutoff(context.time.slot);
    let is_silent = |unit: &UnitId| context.replica.ledger.get_head_slot(*unit, directory) < cutoff;
    let range_m = match topology.drones.is_disjoint(&topology.known) {
        true => topology.ranges_m[0],
        false => topology.ranges_m.into_iter().fold(0.0, f32::max),
    };
    // A node without a position measures from a live unit.
    let own_index = Some(context.get_own_unit().to_index());
    let origin = (own_index.filter(|index| topology.known.contains(*index)))
        .or(topology.candidates.minimum());
    let distances_m = (topology.known.ones()).filter_map(|to| topology.get_distance_m(origin?, to));
    let hop_count =
        count_hops(distances_m.collect(), range_m).min(directory.iter_current().count() as Ms - 1);
    let is_deep = match context.load.is_slow() {
        true => hop_count > MAX_SLOW_PROMPT_HOP_COUNT,
        false => hop_count > MAX_PROMPT_HOP_COUNT,
    };
    let is_cut_off = || directory.iter_current().filter(is_silent).count() >= MIN_CUT_OFF_COUNT;
    match range_m > 0.0 && is_deep && is_cut_off() {
        true => MAX_CATCH_UP_MS.max(hop_count * OBJECTION_MS),
        false => 0,
    }
}

/// Returns the hops to the farthest unit. One that is far from all nearer ones has a wrong position, or no path.
fn count_hops(mut distances_m: Vec<f32>, range_m: f32) -> Ms {
    distances_m.sort_by(f32::total_cmp);
    let max_gap_m = MAX_PROMPT_HOP_COUNT as f32 * range_m;
    let extend_path = |end_m, next_m| {
        if next_m - end_m <= max_gap_m {
            next_m
        } else {
            end_m
        }
    };
    (distances_m.into_iter().fold(0.0, extend_path) / range_m).ceil() as Ms
}

#[cfg(test)]
mod tests {
    #[test]
    fn one_far_position_does_not_make_the_mesh_deep() {
        assert_eq!(super::count_hops(vec![40_000.0, 0.0, 1400.0], 1500.0), 1);
        assert_eq!(super::count_hops(vec![9000.0, 0.0, 18_000.0], 1500.0), 12);
    }
}
