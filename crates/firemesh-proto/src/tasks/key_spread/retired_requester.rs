//! Limits the answers to one unit that asks under a retired key. They have no deadline, and come when
//! the channel also carries the new certificates.

use firemesh_dissemination::context::Context;
use firemesh_link::budget::Budget;
use rand::Rng;

use crate::parameters::*;

/// It is longer than a fallback window, in which a node asks several times.
const MIN_ANSWER_INTERVAL_MS: Ms = ROUND_MS / 2;

pub struct RetiredRequester {
    budget: Budget,
    /// When the node last drew whether to answer.
    drawn_ms: Ms,
    /// Each 1 doubles the probability of an answer.
    attempt: u32,
}

impl Default for RetiredRequester {
    fn default() -> Self {
        Self {
            budget: Budget::new(RETIREMENT_RATE_HZ, RETIREMENT_BURST_COUNT),
            drawn_ms: NEVER,
            attempt: 0,
        }
    }
}

impl RetiredRequester {
    /// Returns whether a request may get an answer now. Congestion slows the burst to the budget's rate.
    pub fn try_admit(&mut self, context: &Context) -> bool {
        let interval_ms = MIN_ANSWER_INTERVAL_MS as f64 * (1.0 + context.load.congestion.powi(2));
        (context.now_ms - self.drawn_ms) as f64 >= interval_ms.min(1000.0 / RETIREMENT_RATE_HZ)
            && self.budget.try_spend(context.time.now, 1.0)
    }

    /// Returns whether this node sends the answer, which it last overheard at `overheard_ms`.
    /// Only this unit's answers count, because several units are often retired together.
    pub fn draw_selection(&mut self, context: &mut Context, overheard_ms: Ms) -> bool {
        self.attempt = match overheard_ms >= self.drawn_ms {
            true => 0,
            false => u16::BITS.min(self.attempt + SUPPRESSION_STEP),
        };
        self.drawn_ms = context.now_ms;
        // Nodes that restart together have no picture to count each other in.
        let node_count = (context.planner.neighbour_count)
            .max(1 + context.peers.count_heard(context.now_ms, ROUND_MS));
        context.is_member() || context.rng.random_range(0..node_count) < 1 << self.attempt
    }
}
