//! Selects a few of the nodes that have the same reason to send an unauthenticated frame.
//!
//! Junk can give every node that reason, and then about one in each neighbourhood sends. A node that
//! overhears no other one is selected after a few attempts, however many neighbours it has.

use std::collections::BTreeMap;

use firemesh_dissemination::context::Context;
use firemesh_types::UnitId;
use rand::Rng;

use crate::parameters::*;

pub struct Suppression {
    /// Each 1 doubles the probability.
    attempt: u32,
    raised_ms: Ms,
    /// The recent senders. They stand in for the neighbours while the node has no picture.
    senders: BTreeMap<UnitId, Ms>,
}

impl Default for Suppression {
    fn default() -> Self {
        Self {
            attempt: 0,
            raised_ms: NEVER,
            senders: BTreeMap::new(),
        }
    }
}

impl Suppression {
    /// Takes another node's frame that serves the same purpose.
    pub fn observe_sender(&mut self, now_ms: Ms, unit: UnitId) {
        (self.attempt, self.raised_ms) = (0, now_ms);
        if self.senders.len() < MAX_SUPPRESSION_SENDER_COUNT {
            self.senders.insert(unit, now_ms);
        }
    }

    pub fn draw_selection(&mut self, context: &mut Context) -> bool {
        let (now_ms, elapsed_ms) = (context.now_ms, context.now_ms - self.raised_ms);
        if elapsed_ms > CONTENTION_TIMEOUT_MS {
            (self.attempt, self.raised_ms) = (0, now_ms);
        } else if elapsed_ms >= SUPPRESSION_INTERVAL_MS {
            self.attempt = u16::BITS.min(self.attempt + SUPPRESSION_STEP);
            self.raised_ms = now_ms;
        }
        (self.senders).retain(|_, heard_ms| now_ms - *heard_ms < SUPPRESSION_MEMORY_MS);
        let node_count = context.planner.neighbour_count.max(self.senders.len() + 1);
        context.rng.random_range(0..node_count) < 1 << self.attempt
    }
}
