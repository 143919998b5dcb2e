//! Compares what a relay claims to hold with what it has sent.
//!
//! A relay that lists a unit as live has received its update within a period, and so must have
//! forwarded it. Every listener can check that alone, whatever story the relay tells the others.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};
use fixedbitset::FixedBitSet;

use super::context::{Context, ms};
use super::wire::item::MAX_HOP_COUNT;

/// A relay's slack for late arrivals.
const SLACK: Duration = ms(420);
const STREAM_DELAY: Duration = ms(330);
/// For a busy relay that still forwards something.
const BUSY_SLACK: Duration = ms(2000);
const FORWARDING_SPAN: Duration = ms(900);

pub struct SupplyAudit {
    /// When each unit was last supplied, and with how many updates.
    supplied_at: Vec<(Monotonic, u8)>,
    started_at: Monotonic,
    /// When it last supplied another relay's bundle.
    forwarded_at: Monotonic,
    suspicion: Option<Suspicion>,
}

impl SupplyAudit {
    pub fn new(now: Monotonic) -> Self {
        Self {
            supplied_at: Vec::new(),
            started_at: now,
            forwarded_at: now,
            suspicion: None,
        }
    }

    /// Forgives everything so far, because this node may have missed it.
    pub fn restart(&mut self, now: Monotonic) {
        (self.started_at, self.suspicion) = (now, None);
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

    /// Notes which of the units that a new digest claims are overdue from this relay.
    pub fn note_claims(&mut self, context: &Context, claimed: &FixedBitSet, is_busy: bool) {
        let now = context.time.now;
        if self.suspicion.is_some() {
            return;
        }
        let slack = SLACK
            + 2 * context.schedule.jitter_allowance
            + if is_busy && now - self.forwarded_at < FORWARDING_SPAN {
                BUSY_SLACK
            } else {
                Duration::ZERO
            };
        let is_overdue = |index: &usize| {
            let supply = self
                .supplied_at
                .get(*index)
                .copied()
                .filter(|(at, _)| *at > self.started_at);
            let (supplied_at, run_length) = supply.unwrap_or((self.started_at, u8::MAX));
            now - supplied_at > slack + context.to_period(run_length)
        };
        // A few may be stragglers that this node has lost.
        let tolerance = 2 + claimed.count_ones(..) / 8;
        let indexes: Vec<_> = claimed.ones().filter(is_overdue).collect();
        self.suspicion = (indexes.len() > tolerance).then_some(Suspicion {
            since: now,
            indexes,
            tolerance,
        });
    }

    /// Returns whether the relay has failed to send what it claimed, once. The claim may be for an
    /// update that it had only just received, so it gets time to stream that.
    pub fn take_verdict(&mut self, now: Monotonic) -> bool {
        self.suspicion
            .take_if(|suspicion| now - suspicion.since > STREAM_DELAY)
            .is_some_and(
                |Suspicion {
                     since,
                     indexes,
                     tolerance,
                 }| {
                    let is_withheld = |index: &&usize| {
                        self.supplied_at
                            .get(**index)
                            .is_none_or(|(at, _)| *at < since)
                    };
                    indexes.iter().filter(is_withheld).count() > tolerance
                },
            )
    }
}

struct Suspicion {
    since: Monotonic,
    indexes: Vec<usize>,
    tolerance: usize,
}
