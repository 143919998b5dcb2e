//! Compares what a relay claims to hold with what it has sent.
//!
//! A relay that lists a unit as live has received its update within a period, and so must have
//! forwarded it. Every listener can check that alone, whatever story the relay tells the others.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};
use fixedbitset::FixedBitSet;

use super::context::{Context, ms};
use super::wire::item::MAX_HOP_COUNT;

/// A relay's slack for late arrivals, and the time for its stream.
const SLACK: Duration = ms(620);
/// For a busy relay that still forwards something.
const BUSY_SLACK: Duration = ms(2000);
const FORWARDING_SPAN: Duration = ms(1300);

pub struct SupplyAudit {
    /// When each unit was last supplied, and with how many updates.
    supplied_at: Vec<(Monotonic, u8)>,
    started_at: Monotonic,
    /// When it last supplied another relay's bundle.
    forwarded_at: Monotonic,
}

impl SupplyAudit {
    pub fn new(now: Monotonic) -> Self {
        Self {
            supplied_at: Vec::new(),
            started_at: now,
            forwarded_at: now,
        }
    }

    /// Forgives everything so far, because this node may have missed it.
    pub fn restart(&mut self, now: Monotonic) {
        self.started_at = now;
    }

    pub fn note_supply(&mut self, now: Monotonic, members: &[(UnitId, u8)], hop_count: u8) {
        if (1..=MAX_HOP_COUNT).contains(&hop_count) {
            self.forwarded_at = now;
        }
        for (unit, run_length) in members {
            if self.supplied_at.len() <= unit.to_index() {
                self.supplied_at
                    .resize(unit.to_index() + 1, (Monotonic::default(), 0));
            }
            self.supplied_at[unit.to_index()] = (now, *run_length);
        }
    }

    /// Returns whether the relay withholds more of `claimed` than a lost straggler explains.
    pub fn is_withholding(&self, context: &Context, claimed: &FixedBitSet, is_busy: bool) -> bool {
        let slack = SLACK
            + if is_busy && context.time.now - self.forwarded_at < FORWARDING_SPAN {
                BUSY_SLACK
            } else {
                Duration::ZERO
            };
        let is_withheld = |index: &usize| {
            let (supplied_at, run_length) = self
                .supplied_at
                .get(*index)
                .copied()
                .filter(|(at, _)| *at > self.started_at)
                .unwrap_or((self.started_at, u8::MAX));
            context.time.now - supplied_at > slack + context.to_period(run_length)
        };
        claimed.ones().filter(is_withheld).count() > 2 + claimed.count_ones(..) / 8
    }
}
