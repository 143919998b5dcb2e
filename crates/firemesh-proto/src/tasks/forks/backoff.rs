//! Delays a notice that many nodes could publish, so that all of them keep to one share of the channel.
//!
//! Time is divided into steps, in which a notice can cross the mesh. Each belongs to one forwarder.
//! If none has published after two steps, the number of other nodes that do doubles with each step.

use firemesh_dissemination::forwarder_set::compute_rendezvous_hash;
use firemesh_types::Slot;
use rand::Rng;

use super::Context;
use crate::parameters::*;

/// The part of its step in which a forwarder publishes. It is longer than the interval between polls.
const TURN_MS: Ms = 50;
const FORWARDER_STEP_COUNT: f64 = 2.0;
/// Allows for listeners, and for units that the node has missed.
const NODES_PER_UNIT: usize = 4;
const MAX_URGENT_PAUSE_MS: Ms = 2000;
/// Other nodes' notices can keep a node waiting for this long, or for one interval for each unit.
const MAX_WAIT_MS: Ms = 30_000;
/// Nodes that began to wait together then publish within about this many polls.
const OVERDUE_POLL_COUNT: u32 = 400;

pub struct Backoff {
    /// When the node publishes without a forwarder's turn.
    due_ms: Option<Ms>,
    quiet_until_ms: Ms,
    /// The interval that the last notice has caused.
    interval_ms: Ms,
    /// Since when the node has waited. `None` while it has nothing to publish.
    waiting_since_ms: Option<Ms>,
}

impl Default for Backoff {
    fn default() -> Self {
        Self {
            due_ms: None,
            quiet_until_ms: NEVER,
            interval_ms: 0,
            waiting_since_ms: None,
        }
    }
}

impl Backoff {
    /// Returns true once for each delay that ends while the node has something to publish about `slot`.
    pub fn is_over(&mut self, context: &mut Context, slot: Option<Slot>, step_ms: Ms) -> bool {
        let Some(slot) = slot else {
            (self.due_ms, self.waiting_since_ms) = (None, None);
            return false;
        };
        let (now_ms, unit_count) = (context.now_ms, context.load.get_unit_count());
        let due_ms = *self.due_ms.get_or_insert_with(|| {
            // Only the nodes that were with this one in the slot hold what it holds.
            let side_count = context.replica.history.coverage.count_held_units(slot);
            let node_count = unit_count.min(NODES_PER_UNIT * side_count.max(1));
            let step_count = context.rng.random_range(1.0..=node_count as f64).log2();
            self.quiet_until_ms.max(now_ms)
                + (step_ms as f64 * (FORWARDER_STEP_COUNT + step_count)) as Ms
        });
        // Notices that liars aim at this node cannot take its equal part of the share.
        let max_wait_ms = (self.interval_ms * unit_count as Ms).max(MAX_WAIT_MS);
        let is_overdue = now_ms - *self.waiting_since_ms.get_or_insert(now_ms) >= max_wait_ms;
        let is_over = now_ms >= due_ms
            || now_ms >= self.quiet_until_ms && is_own_step(context, step_ms)
            || is_overdue && context.rng.random_ratio(1, OVERDUE_POLL_COUNT);
        if is_over {
            (self.due_ms, self.waiting_since_ms) = (None, None);
        }
        is_over
    }

    /// Takes a notice that uses the share for `interval_ms`. An urgent one need not wait for the
    /// last, and liars' notices delay it only briefly.
    pub fn count_notice(&mut self, now_ms: Ms, interval_ms: Ms, is_urgent: bool) {
        let (credit_ms, max_pause_ms) = match is_urgent {
            true => (interval_ms, MAX_URGENT_PAUSE_MS),
            false => (0, MAX_WAIT_MS),
        };
        let pause_ms = (self.quiet_until_ms - now_ms).max(-credit_ms) + interval_ms;
        self.quiet_until_ms = now_ms + pause_ms.clamp(TURN_MS, max_pause_ms.max(2 * interval_ms));
        (self.interval_ms, self.due_ms) = (interval_ms, None);
    }
}

fn is_own_step(context: &Context, step_ms: Ms) -> bool {
    let time_ms = context.time.unix_ms;
    time_ms % step_ms < TURN_MS && is_chosen_forwarder(context, (time_ms / step_ms) as u64)
}

/// Returns true at one forwarder of the current round for each `turn`.
pub fn is_chosen_forwarder(context: &Context, turn: u64) -> bool {
    let forwarders = context.selector.iter_forwarders(context.get_round());
    forwarders.min_by_key(|unit| compute_rendezvous_hash(turn, unit.to_index()))
        == Some(context.get_own_unit())
}
