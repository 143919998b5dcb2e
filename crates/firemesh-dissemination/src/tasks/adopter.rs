//! Bundles the overheard runs that no collector takes, as those of a unit that cannot receive.
//!
//! No tag confirms such an uplink for this node, so failed checks have a budget, and a flood suspends it.

use std::collections::BTreeMap;

use firemesh_link::budget::Budget;
use firemesh_log::Bundle;
use firemesh_types::{Slot, UnitId};

use crate::define_context;
use crate::parameters::*;
use crate::wire::uplink::Uplink;

define_context! {
    read: [Convergence, Link, Load, Peers, RepairClock, Replica, Selector],
    write: [Random, Timer],
}

const MAX_OVERHEARD_COUNT: usize = 1024;
/// An origin that is heard this often in one slot gets no answer from its collector.
const UNANSWERED_UPLINK_COUNT: u8 = 2;
const FAILURE_RATE_HZ: f64 = 2.0;
const FAILURE_BURST_COUNT: f64 = 8.0;
/// Of the forwarders that overhear a run, the nearest is first.
const METRES_PER_MS: f32 = 50.0;
const MAX_DISTANCE_DELAY_MS: Ms = 120;
/// The longest backoff of a node that is no forwarder. It follows the forwarders' turn.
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
        let is_forwarder = context.selector.is_on_duty(uplink.slot)
            && (!context.timing.is_sparse || !uplink.has_tags());
        if !is_forwarder && uplink.has_tags() || context.link.radio.is_overrun(context.now_ms) {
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
            .selector
            .get_distance_m(context.get_own_unit(), origin);
        let turn_ms = match distance_m {
            Some(distance_m) => ((distance_m / METRES_PER_MS) as Ms).min(MAX_DISTANCE_DELAY_MS),
            None => context.draw_backoff_ms(MAX_DISTANCE_DELAY_MS),
        };
        let due_ms = match (is_forwarder, is_orphan) {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SLOT, create_context, set_slot_age, sign_run};
    use crate::view::NodeState;

    const BACKUP_AGE_MS: Ms = 300;
    /// The turn of a forwarder that is 1000 m from the origin.
    const TURN_MS: Ms = 20;

    /// A node with a fresh picture that overhears unit 1.
    struct Listener {
        context: NodeState,
        adopter: Adopter,
        bundle: Bundle,
    }

    impl Listener {
        fn new(is_forwarder: bool) -> Self {
            let (mut context, identities) = create_context(SLOT);
            context.selector.forced_round = if is_forwarder { u64::MAX } else { 0 };
            for east in [0.0, 1000.0] {
                context.selector.topology.add_unit([east, 0.0], false, true);
            }
            Self {
                context,
                adopter: Adopter::default(),
                bundle: sign_run(&identities[1]),
            }
        }

        /// Returns whether the run is queued for adoption.
        fn overhear_uplink(&mut self, tag_count: usize) -> bool {
            let frame = Uplink::encode(&self.bundle, false, None, &vec![[0; 16]; tag_count]);
            let uplink = Uplink::decode(&frame, SLOT).unwrap();
            let backup_ms = self.context.get_repair_ms() + BACKUP_AGE_MS;
            (self.adopter)
                .observe_uplink(&mut self.context.narrow(), UnitId(1), &uplink, backup_ms)
                .is_some()
        }

        /// Returns the slot's age when the run is adopted.
        fn wait_for_adoption(&mut self, is_needed: bool) -> Option<Ms> {
            (0..1000).find(|age_ms| {
                set_slot_age(&mut self.context, *age_ms);
                !self
                    .adopter
                    .take_due_runs(&mut self.context.narrow(), |_, _| is_needed)
                    .is_empty()
            })
        }
    }

    #[test]
    fn a_forwarder_adopts_an_untagged_run_once_and_in_its_turn() {
        let mut forwarder = Listener::new(true);
        assert_eq!(
            [0, 0, 1].map(|tag_count| forwarder.overhear_uplink(tag_count)),
            [true, false, false]
        );
        assert_eq!(forwarder.wait_for_adoption(true), Some(TURN_MS));
    }

    #[test]
    fn a_repeated_tagged_run_is_adopted_after_the_backup_even_if_a_copy_has_no_tags() {
        for tag_counts in [[1, 1, 1], [1, 0, 0]] {
            let mut forwarder = Listener::new(true);
            assert_eq!(
                tag_counts.map(|tag_count| forwarder.overhear_uplink(tag_count)),
                [false, true, false]
            );
            let expected_ms = BACKUP_AGE_MS + MAX_DISTANCE_DELAY_MS + TURN_MS;
            assert_eq!(forwarder.wait_for_adoption(true), Some(expected_ms));
        }
    }

    #[test]
    fn a_node_that_is_no_forwarder_adopts_only_untagged_runs_and_after_the_backup() {
        let mut listener = Listener::new(false);
        assert_eq!(
            [1, 1, 0].map(|tag_count| listener.overhear_uplink(tag_count)),
            [false, false, true]
        );
        let age_ms = listener.wait_for_adoption(true).unwrap();
        assert!((BACKUP_AGE_MS..=BACKUP_AGE_MS + BACKOFF_MS).contains(&age_ms));
    }

    #[test]
    fn a_flood_suspends_adoption() {
        let mut forwarder = Listener::new(true);
        let now_ms = forwarder.context.now_ms;
        forwarder
            .context
            .link
            .radio
            .count_arrival(now_ms, 10_000_000, false);
        assert!(!forwarder.overhear_uplink(0));
    }

    #[test]
    fn a_run_is_adopted_only_if_it_is_needed_and_the_failure_budget_has_a_balance() {
        for (is_needed, failure_count, expected) in
            [(true, 1, true), (false, 0, false), (true, 100, false)]
        {
            let mut forwarder = Listener::new(true);
            forwarder
                .adopter
                .failure_budget
                .has_balance(forwarder.context.time.now);
            forwarder.adopter.count_failures(failure_count);
            assert!(forwarder.overhear_uplink(0));
            assert_eq!(
                forwarder.wait_for_adoption(is_needed).is_some(),
                expected,
                "failure_count = {failure_count}"
            );
        }
    }
}
