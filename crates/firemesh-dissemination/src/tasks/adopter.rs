//! Bundles the overheard runs that no collector takes, as those of a unit that cannot receive.
//!
//! No tag confirms such an uplink for this node, so failed checks have a budget, and a flood suspends it.

use std::collections::BTreeMap;

use firemesh_link::budget::Budget;
use firemesh_log::Bundle;
use firemesh_types::{Slot, UnitId};

use crate::context::Context;
use crate::parameters::*;
use crate::wire::uplink::Uplink;

const MAX_OVERHEARD_COUNT: usize = 1024;
/// An origin that is heard this often in one slot gets no answer from its collector.
const UNANSWERED_UPLINK_COUNT: u8 = 2;
const FAILURE_RATE_HZ: f64 = 2.0;
const FAILURE_BURST_COUNT: f64 = 8.0;
/// Of the members that overhear a run, the nearest is first.
const METRES_PER_MS: f32 = 50.0;
const MAX_DISTANCE_DELAY_MS: Ms = 120;
/// The longest backoff of a node that is no member. It follows the members' turn.
const BACKOFF_MS: Ms = 400;

pub struct Adopter {
    uplink_counts: BTreeMap<(Slot, UnitId), u8>,
    /// Each with the repair clock's time at which it is due.
    waiting: Vec<(Bundle, Ms)>,
    failure_budget: Budget,
}

impl Default for Adopter {
    fn default() -> Self {
        Self {
            uplink_counts: BTreeMap::new(),
            waiting: Vec::new(),
            failure_budget: Budget::new(FAILURE_RATE_HZ, FAILURE_BURST_COUNT),
        }
    }
}

impl Adopter {
    /// Takes an uplink without a tag for this node. `backup_ms` is when its backup would bundle it.
    pub fn observe_uplink(
        &mut self,
        context: &mut Context,
        origin: UnitId,
        uplink: &Uplink,
        backup_ms: Ms,
    ) -> Option<()> {
        let is_member = context.planner.is_on_duty(uplink.slot);
        if !is_member && uplink.has_tags() || context.link.radio.is_overrun(context.now_ms) {
            return None;
        }
        while (self.uplink_counts.first_key_value()).is_some_and(|((slot, _), _)| {
            context.get_slot_age_ms(*slot) > LIVE_MS
                || self.uplink_counts.len() >= MAX_OVERHEARD_COUNT
        }) {
            self.uplink_counts.pop_first();
        }
        let count = self.uplink_counts.entry((uplink.slot, origin)).or_default();
        let previous_count = std::mem::replace(count, count.saturating_add(1));
        // Anyone can remove the tags of a copy, so that counts only in the first.
        let is_orphan = previous_count == 0 && !uplink.has_tags();
        if is_orphan {
            *count = UNANSWERED_UPLINK_COUNT;
        } else if *count != UNANSWERED_UPLINK_COUNT {
            return None;
        }
        let distance_m = context
            .planner
            .get_distance_m(context.get_own_unit(), origin);
        let turn_ms = match distance_m {
            Some(distance_m) => ((distance_m / METRES_PER_MS) as Ms).min(MAX_DISTANCE_DELAY_MS),
            None => context.draw_backoff_ms(MAX_DISTANCE_DELAY_MS),
        };
        let due_ms = match (is_member, is_orphan) {
            (true, true) => context.get_repair_ms() + turn_ms,
            (true, false) => backup_ms + MAX_DISTANCE_DELAY_MS + turn_ms,
            (false, _) => backup_ms + context.draw_backoff_ms(BACKOFF_MS),
        };
        let bundle = uplink.read_bundle(context.replica.directory.get_current(origin)?.clone())?;
        (self.waiting.len() < MAX_OVERHEARD_COUNT).then(|| self.waiting.push((bundle, due_ms)))
    }

    /// Returns the runs whose turn has come, at most as many as may fail.
    pub fn take_due_runs(
        &mut self,
        context: &mut Context,
        is_needed: impl Fn(&Context, &Bundle) -> bool,
    ) -> Vec<Bundle> {
        let due = self
            .waiting
            .extract_if(.., |(_, due_ms)| context.is_repair_due(*due_ms));
        let mut bundles = Vec::from_iter(due.map(|(bundle, _)| bundle));
        bundles.retain(|bundle| is_needed(context, bundle));
        if bundles.is_empty()
            || !context.is_loss_likely()
            || !self.failure_budget.has_balance(context.time.now)
        {
            return Vec::new();
        }
        bundles.truncate(FAILURE_BURST_COUNT as usize);
        bundles
    }

    pub fn count_failures(&mut self, failure_count: usize) {
        self.failure_budget.charge(
            (failure_count as f64)
                .min(self.failure_budget.get_balance().max(0.0) + FAILURE_BURST_COUNT),
        );
    }
}
