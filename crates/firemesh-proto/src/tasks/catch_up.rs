//! Keeps silent units' heads across a restart, and holds back heads from before the boot until no
//! neighbour has newer ones. A node without a neighbour shows them flagged as from before the restart.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use firemesh_dissemination::define_context;
use firemesh_dissemination::tasks::link_reporter::LinkReporter;
use firemesh_dissemination::view::parts::Replica;
use firemesh_dissemination::view::{Reads, View};
use firemesh_log::VerifiedBundle;
use firemesh_types::{Slot, UnitId};

use crate::parameters::*;

define_context! {
    read: [Link, Load, Selector],
    write: [Outputs, Replica],
}

/// Fewer silent units than this have more likely been switched off.
const MIN_CUT_OFF_COUNT: usize = 5;
/// Over more hops, a newer head can take longer than `MAX_CATCH_UP_MS` to arrive.
const MAX_PROMPT_HOP_COUNT: Ms = MAX_CATCH_UP_MS / HEAD_CLAIM_MS;
/// The same on a slow channel, where one hop can stall for seconds.
const MAX_SLOW_PROMPT_HOP_COUNT: Ms = 2;

pub struct CatchUp {
    /// Each unit's bundle, the index of its run, and when it arrived.
    held_back: BTreeMap<UnitId, (VerifiedBundle, usize, Ms)>,
    /// For each sender: how the silent heads of its last digest compared, and when that came.
    comparisons: BTreeMap<UnitId, (Ordering, Ms)>,
    /// When a digest last had a newer silent head.
    head_claim_ms: Ms,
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
    stored_ms: Ms,
}

impl Default for CatchUp {
    fn default() -> Self {
        Self {
            held_back: BTreeMap::new(),
            head_claim_ms: NEVER,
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
            stored_ms: NEVER,
        }
    }
}

impl CatchUp {
    pub fn remove_held_back(&mut self, unit: UnitId) {
        self.held_back.remove(&unit);
    }

    pub fn observe_head(
        &mut self,
        context: &View<impl Reads<Replica>>,
        bundle: &VerifiedBundle,
        run_index: usize,
    ) {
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
            self.head_claim_ms = now_ms;
        }
    }

    /// Call it once in each slot.
    pub fn poll(&mut self, context: &mut Context, link_reporter: &LinkReporter) {
        let (now_ms, uptime_ms) = (context.now_ms, context.get_uptime_ms());
        (self.comparisons).retain(|_, (_, heard_ms)| now_ms - *heard_ms < MAX_HEAD_CLAIM_MS);
        // A large fleet with repeaters is always predicted to be past capacity, and delivers all the same.
        let is_delivering =
            context.is_saturated() && !context.timing.is_sparse && context.is_picture_fresh();
        if context.load.is_past_capacity && !is_delivering && self.has_contact(now_ms) {
            self.past_capacity_ms = now_ms;
        }
        if context.replica.picture.is_holding_back() || !self.held_back.is_empty() {
            self.release_heads(context, link_reporter);
        } else {
            (self.unstable_ms, self.disagreement_ms) = (now_ms, None);
            (self.changed_ms, self.transit_ms) = (now_ms, 0);
        }
        let is_periodic =
            uptime_ms >= CATCH_UP_MS && now_ms - self.stored_ms >= HEADS_STORE_INTERVAL_MS;
        if is_periodic {
            self.stored_ms = now_ms;
        }
        (context.replica).store_heads(context.time, is_periodic, context.outputs);
    }

    /// Returns whether a head from before the boot is shown neither confirmed nor flagged.
    pub fn has_withheld_head(&self, context: &View<impl Reads<Replica>>) -> bool {
        self.held_back.values().any(|(bundle, _, arrival_ms)| {
            *arrival_ms > self.flagged_ms
                && context.get_slot_age_ms(bundle.slot()) + FRAME_AGE_MS >= context.get_uptime_ms()
        })
    }

    fn has_contact(&self, now_ms: Ms) -> bool {
        now_ms - self.contact_ms < MAX_HEAD_CLAIM_MS
    }

    fn renew_contact(&mut self, now_ms: Ms) {
        if !self.has_contact(now_ms) {
            self.contact_start_ms = now_ms;
        }
        self.contact_ms = now_ms;
    }

    fn release_heads(&mut self, context: &mut Context, link_reporter: &LinkReporter) {
        let (now_ms, uptime_ms) = (context.now_ms, context.get_uptime_ms());
        if self.is_informed(context, link_reporter) && uptime_ms >= CATCH_UP_MS {
            self.informed_ms = now_ms;
        }
        // Past capacity an honest holder of a newer head delivers nothing either, and most neighbours may lack its
        // head. A digest holds a sum, so one that is behind can be ahead in some units.
        let is_disputed = now_ms - self.past_capacity_ms < MAX_HEAD_CLAIM_MS
            && self.count_senders(Ordering::Equal) < self.comparisons.len();
        // If most senders object, the likelier cause is that this node's requests do not reach them.
        let is_unresolved = self.count_senders(Ordering::Equal) == 0
            && now_ms - self.head_claim_ms < MAX_HEAD_CLAIM_MS;
        if is_disputed
            || is_unresolved
            || 2 * self.count_senders(Ordering::Greater) > self.comparisons.len()
        {
            self.informed_ms = NEVER;
        }
        // A liar objects for good and delivers nothing.
        let has_head_claim = now_ms - self.head_claim_ms < HEAD_CLAIM_MS
            || self.count_senders(Ordering::Greater) > 0;
        let is_deferred =
            uptime_ms < MAX_CATCH_UP_MS && may_be_reconnecting(context, link_reporter);
        let is_confirmed = |arrival_ms: Ms| {
            self.informed_ms - arrival_ms >= HEAD_CLAIM_MS
                && !is_deferred
                && (!has_head_claim
                    || uptime_ms >= MAX_CATCH_UP_MS && now_ms - arrival_ms >= MAX_HEAD_CLAIM_MS)
        };
        if is_confirmed(now_ms - uptime_ms) {
            context.replica.picture.finish_catching_up();
        }
        // A head is shown flagged if nobody could have claimed a newer one, or if the claims do not end.
        let has_contact = self.has_contact(now_ms);
        for (bundle, run_index, arrival_ms) in self.held_back.values() {
            let is_overdue =
                uptime_ms >= MAX_CATCH_UP_MS && now_ms - arrival_ms >= MAX_HEAD_CLAIM_MS;
            if is_overdue || !has_contact && is_confirmed(*arrival_ms) {
                self.flagged_ms = self.flagged_ms.max(*arrival_ms);
                (context.replica).restore_run(context.time, bundle, *run_index, context.outputs);
            }
        }
        let quiet_ms =
            now_ms - (self.changed_ms.max(self.head_claim_ms)).max(self.contact_start_ms);
        if uptime_ms >= CATCH_UP_MS {
            self.transit_ms = self.transit_ms.max(compute_transit_ms(context));
        }
        if !has_contact || quiet_ms < self.transit_ms {
            return;
        }
        let confirmed = self.held_back.extract_if(.., |_, (.., arrival_ms)| {
            let start_ms = self.contact_start_ms.max(*arrival_ms);
            self.contact_ms - self.contact_start_ms >= HEAD_CLAIM_MS && is_confirmed(start_ms)
        });
        for (_, (bundle, run_index, _)) in confirmed {
            (context.replica).release_run(context.time, &bundle, run_index, context.outputs);
        }
    }

    /// Under overload a neighbour that claims a newer head may get no airtime, and late units look
    /// silent. So its silence or its failure to deliver counts only if most neighbours agree, or if the
    /// channel is not congested and no silent head is changing.
    fn is_informed(&mut self, context: &Context, link_reporter: &LinkReporter) -> bool {
        let (now_ms, cutoff) = (
            context.now_ms,
            context.timing.get_silence_cutoff(context.time.slot),
        );
        let agreeing_count = self.count_senders(Ordering::Equal);
        let directory = &context.replica.directory;
        let heads = context.replica.ledger.iter_heads();
        let silent =
            heads.filter(|head| head.slot < directory.to_unit_cutoff(head.key.unit, cutoff));
        let sum = silent.map(|head| head.slot).sum();
        let is_late_neighbour = |unit| {
            now_ms - link_reporter.get_overheard_ms(unit) < HEAD_CLAIM_MS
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
        self.has_lasting_agreement(now_ms) || now_ms - self.unstable_ms >= MAX_HEAD_CLAIM_MS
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
            now_ms - *end_ms > (duration_ms - MAX_HEAD_CLAIM_MS).clamp(0, MAX_HEAD_CLAIM_MS)
        });
        self.disagreement_ms.is_none()
    }

    fn count_senders(&self, ordering: Ordering) -> usize {
        let comparisons = self.comparisons.values();
        comparisons.filter(|(other, _)| *other == ordering).count()
    }
}

/// Neighbours that are cut off together agree on old heads, so their agreement says little while a
/// silent unit is overheard, or a large part of the fleet is silent.
fn may_be_reconnecting(context: &Context, link_reporter: &LinkReporter) -> bool {
    let cutoff = context.timing.get_silence_cutoff(context.time.slot);
    let silent = || (context.replica.ledger.iter_heads()).filter(|head| head.slot < cutoff);
    let is_overheard =
        |unit| context.now_ms - link_reporter.get_overheard_ms(unit) < MAX_HEAD_CLAIM_MS;
    let silent_count = silent().count();
    !context.link.radio.is_overrun(context.now_ms)
        && silent().any(|head| is_overheard(head.key.unit))
        || silent_count >= MIN_CUT_OFF_COUNT
            && 3 * silent_count > context.replica.ledger.iter_heads().count()
}

/// Returns how long a newer head may need to come from the farthest unit, at `HEAD_CLAIM_MS` for each hop.
/// Until then the neighbours' agreement says nothing of what that unit holds. Returns 0 if the fixed
/// timeouts cover that: few hops, or live runs of nearly all units.
fn compute_transit_ms(context: &Context) -> Ms {
    let (topology, directory) = (&context.selector.topology, &context.replica.directory);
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
        true => MAX_CATCH_UP_MS.max(hop_count * HEAD_CLAIM_MS),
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
