//! Tells whether silent units are returning, as after a boot or a heal. Other heads that look
//! silent are then likely to be superseded in a moment, so none is requested or sent.

use firemesh_link::budget::Budget;
use firemesh_types::{Monotonic, UnitId};

use crate::parameters::*;

/// With more returns, the gateways are catching up on other nets.
const IMPORT_RETURN_RATE_HZ: f64 = 10.0;

pub struct Convergence {
    /// When the last convergence began.
    pub start_ms: Ms,
    end_ms: Ms,
    /// When a silent unit last returned, whatever the budget was.
    pub return_ms: Ms,
    /// The same, without the units that have only joined a complete picture.
    head_pause_end_ms: Ms,
    newcomer_ms: Ms,
    /// The last two senders whose digests had a newer silent head, each with the time. The latest is first.
    senders_ahead: [(UnitId, Ms); 2],
    /// In milliseconds, so that units that keep returning cannot hide a silent one.
    budget: Budget,
    /// Each return of a thinned unit takes one.
    import_budget: Budget,
}

impl Default for Convergence {
    fn default() -> Self {
        Self {
            end_ms: NEVER,
            return_ms: NEVER,
            head_pause_end_ms: NEVER,
            newcomer_ms: NEVER,
            start_ms: NEVER,
            senders_ahead: [(UnitId(0), NEVER); 2],
            budget: Budget::new(1000.0 * CONVERGENCE_SHARE, MAX_CONVERGENCE_MS as f64),
            import_budget: Budget::new(IMPORT_RETURN_RATE_HZ, 2.0 * IMPORT_RETURN_RATE_HZ),
        }
    }
}

impl Convergence {
    pub fn is_active(&self, now_ms: Ms) -> bool {
        now_ms < self.end_ms
    }

    pub fn are_heads_paused(&self, now_ms: Ms) -> bool {
        now_ms < self.head_pause_end_ms
    }

    /// Returns whether a neighbour with more heads may only have heard a newcomer first.
    pub fn are_units_joining(&self, now_ms: Ms) -> bool {
        now_ms - self.newcomer_ms < MAX_CONVERGENCE_MS
    }

    pub fn observe_sender_ahead(&mut self, now_ms: Ms, sender: UnitId) {
        if self.senders_ahead[0].0 != sender {
            self.senders_ahead.swap(0, 1);
        }
        self.senders_ahead[0] = (sender, now_ms);
    }

    /// Returns whether the node has yet to fetch the heads that the last convergence brought into reach.
    /// `requester` is left out, since two nodes that are each ahead in one unit would wait for each other.
    /// A liar is always ahead, so this ends `CONVERGENCE_MS` after the convergence.
    pub fn has_outdated_heads(&self, now_ms: Ms, requester: UnitId) -> bool {
        now_ms < self.head_pause_end_ms + CONVERGENCE_MS
            && (self.senders_ahead.iter())
                .any(|(sender, heard_ms)| *sender != requester && now_ms - heard_ms < ROUND_MS)
    }

    pub fn observe_import_return(&mut self, now: Monotonic) {
        self.import_budget.try_spend(now, 1.0);
    }

    /// Returns whether the thinned heads that look silent are about to be superseded.
    pub fn are_imports_returning(&mut self, now: Monotonic) -> bool {
        self.import_budget.has_balance(now);
        self.import_budget.get_fill_fraction() < 0.9
    }

    /// Returns whether this pauses the heads. `is_newcomer` is true for a unit that supersedes no silent
    /// head, and is no sign of others that will.
    pub fn observe_return(&mut self, now: Monotonic, now_ms: Ms, is_newcomer: bool) -> bool {
        self.return_ms = now_ms;
        let was_paused = self.are_heads_paused(now_ms);
        if !self.is_active(now_ms) {
            self.start_ms = now_ms;
        }
        let extension_ms = now_ms + CONVERGENCE_MS - self.end_ms.max(now_ms);
        if self.budget.try_spend(now, extension_ms as f64) {
            self.end_ms = now_ms + CONVERGENCE_MS;
        }
        match is_newcomer {
            true => self.newcomer_ms = now_ms,
            false => self.head_pause_end_ms = self.end_ms,
        }
        !was_paused && self.are_heads_paused(now_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_unit_that_was_silent_pauses_the_heads() {
        for is_newcomer in [false, true] {
            let mut convergence = Convergence::default();
            convergence.observe_return(Monotonic::default(), 0, is_newcomer);
            assert!(convergence.is_active(1));
            assert_eq!(convergence.are_heads_paused(1), !is_newcomer);
            assert_eq!(convergence.are_units_joining(1), is_newcomer);
        }
    }
}
