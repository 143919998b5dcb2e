//! Compares what a relay claims to hold with what it has sent.
//!
//! A relay that lists a unit as live has received its update within a period, and so must have
//! forwarded it. Every listener can check that alone, whatever story the relay tells the others.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};
use fixedbitset::FixedBitSet;

use super::context::{Context, ms};
use super::survey::get_unit_period;

/// A relay's slack for late arrivals, and the time for its stream.
const SLACK: Duration = ms(620);
const BUSY_SLACK: Duration = ms(700);

pub struct SupplyAudit {
    /// Indexed by unit.
    supplied_at: Vec<Monotonic>,
    started_at: Monotonic,
}

impl SupplyAudit {
    pub fn new(now: Monotonic) -> Self {
        Self {
            supplied_at: Vec::new(),
            started_at: now,
        }
    }

    /// Forgives everything so far, because this node may have missed it.
    pub fn restart(&mut self, now: Monotonic) {
        self.started_at = now;
    }

    pub fn note_supply(&mut self, now: Monotonic, units: &[UnitId]) {
        for unit in units {
            if self.supplied_at.len() <= unit.to_index() {
                self.supplied_at
                    .resize(unit.to_index() + 1, Monotonic::default());
            }
            self.supplied_at[unit.to_index()] = now;
        }
    }

    /// Returns whether the relay withholds more of `claimed` than a lost straggler explains.
    pub fn is_withholding(&self, context: &Context, claimed: &FixedBitSet, is_busy: bool) -> bool {
        let slack = SLACK + if is_busy { BUSY_SLACK } else { Duration::ZERO };
        let is_withheld = |index: &usize| {
            let waited = context.time.now
                - self
                    .supplied_at
                    .get(*index)
                    .map_or(self.started_at, |at| self.started_at.max(*at));
            waited > slack && waited - slack > get_unit_period(context, UnitId(*index as u16))
        };
        claimed.ones().filter(is_withheld).count() > 2 + claimed.count_ones(..) / 8
    }
}
