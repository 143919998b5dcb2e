//! Measures how much of what this node has received a relay's stream has carried too.
//!
//! Every relay forwards every bundle, so a stream that lacks what others carried has failed,
//! whatever its relay claims. A node that hears no other stream compares it with those claims.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_log::VerifiedBundle;
use firemesh_types::{Slot, UnitId};
use fixedbitset::FixedBitSet;

use super::context::{Context, ms};
use super::wire::stream_frame::StreamFrame;

/// Time for a relay to receive and verify a bundle that this node has received.
const RECEPTION_DELAY: Duration = ms(280);
/// A new relay claims what it received before it began to forward.
const START_DELAY: Duration = ms(500);
/// Older arrivals say nothing about a stream's present state.
const SAMPLE_SPAN: Duration = ms(1300);
const ARRIVAL_LIFETIME: Duration = ms(3000);
const MAX_ARRIVAL_COUNT: usize = 256;
/// After a gap of this many slots, relays get as many slots to fetch the unit's explicit form.
const CATCH_UP_SLOT_COUNT: Slot = 8;
/// An honest relay sends no such frame, but one may be forged with an overheard token.
const MIN_EMPTY_ADVANCE_COUNT: u8 = 2;

/// The bundles that this node has recently accepted. Times are on the activity clock.
#[derive(Default)]
pub struct Arrivals {
    bundles: VecDeque<Arrival>,
    /// By unit: its newest slot, and the first that relays must carry.
    slots: Vec<(Slot, Slot)>,
}

pub struct Arrival {
    /// The relay that carried it first, and whether that relay made it.
    pub supplier: UnitId,
    pub is_first_hand: bool,
    pub activity: Duration,
    slot: Slot,
    units: Vec<UnitId>,
}

/// What one relay's stream has carried.
#[derive(Default)]
pub struct Coverage {
    /// By unit.
    supplies: Vec<UnitSupply>,
    /// Earlier slots may have passed before this node listened.
    first_slot: Slot,
    /// When every live unit should have been carried once since then.
    first_due_activity: Duration,
    /// When the relay last had nothing queued, and this node had decoded all of its stream.
    drained_at_activity: Duration,
    /// Frames since the last symbol that counted a source symbol which was never sent.
    empty_advance_count: u8,
}

#[derive(Clone, Copy, Default)]
struct UnitSupply {
    slot: Slot,
    /// When the unit's next update should follow.
    due_activity: Duration,
}

impl Arrival {
    pub fn get_first_unit(&self) -> Option<UnitId> {
        self.units.first().copied()
    }
}

impl Arrivals {
    /// Returns how many of the members resume after a long gap.
    pub fn add_bundle(
        &mut self,
        activity: Duration,
        bundle: &VerifiedBundle,
        supplier: UnitId,
        is_first_hand: bool,
    ) -> usize {
        let mut resumed_count = 0;
        let (slot, mut units) = (bundle.slot(), Vec::with_capacity(bundle.runs().len()));
        for unit in bundle.runs().iter().map(|run| run.certificate.key.unit) {
            if self.slots.len() <= unit.to_index() {
                self.slots.resize(unit.to_index() + 1, (0, 0));
            }
            let (newest_slot, first_due_slot) = &mut self.slots[unit.to_index()];
            if slot > *newest_slot + CATCH_UP_SLOT_COUNT {
                *first_due_slot = slot + CATCH_UP_SLOT_COUNT;
                resumed_count += 1;
            }
            if slot > *newest_slot && slot >= *first_due_slot {
                units.push(unit);
            }
            *newest_slot = slot.max(*newest_slot);
        }
        while self.bundles.len() >= MAX_ARRIVAL_COUNT
            || (self.bundles.front())
                .is_some_and(|oldest| oldest.activity + ARRIVAL_LIFETIME < activity)
        {
            self.bundles.pop_front();
        }
        self.bundles.push_back(Arrival {
            supplier,
            is_first_hand,
            activity,
            slot,
            units,
        });
        resumed_count
    }
}

impl Coverage {
    /// Leaves out what this node may have missed of the stream so far.
    pub fn restart(&mut self, context: &Context, activity: Duration) {
        self.first_slot = context.time.slot + 1;
        self.first_due_activity = activity + context.to_period(0) + START_DELAY;
    }

    /// Takes a stream frame. `has_advanced` is true if it raises the source symbol count by more
    /// than the number of frames that were missed.
    pub fn note_frame(&mut self, frame: &StreamFrame, has_advanced: bool) {
        self.empty_advance_count = match frame.symbol {
            Some(_) => 0,
            None => self.empty_advance_count.saturating_add(has_advanced.into()),
        };
    }

    pub fn has_drained_since(&self, activity: Duration) -> bool {
        self.drained_at_activity > activity
    }

    pub fn note_drained(&mut self, activity: Duration) {
        self.drained_at_activity = activity;
    }

    /// Takes each member of a bundle with the number of its updates.
    pub fn note_supply(
        &mut self,
        context: &Context,
        activity: Duration,
        slot: Slot,
        members: &[(UnitId, u8)],
    ) {
        for (unit, run_length) in members {
            if self.supplies.len() <= unit.to_index() {
                self.supplies
                    .resize(unit.to_index() + 1, UnitSupply::default());
            }
            let supply = &mut self.supplies[unit.to_index()];
            if slot > supply.slot {
                *supply = UnitSupply {
                    slot,
                    due_activity: activity + context.to_period(*run_length),
                };
            }
        }
    }

    /// Returns 0 if the stream has carried no update of `unit`.
    pub fn get_supplied_slot(&self, unit: UnitId) -> Slot {
        (self.supplies.get(unit.to_index())).map_or(0, |supply| supply.slot)
    }

    /// Returns the share of the `claimed` units whose next update was due before `activity`.
    pub fn compute_withheld_share(&self, claimed: &FixedBitSet, activity: Duration) -> f64 {
        if activity < self.first_due_activity {
            return 0.0;
        }
        let is_withheld = |index: &usize| {
            self.supplies
                .get(*index)
                .is_none_or(|supply| supply.due_activity < activity)
        };
        // A few may be late updates that this node has lost.
        claimed.ones().filter(is_withheld).count().saturating_sub(2) as f64
            / claimed.count_ones(..).max(1) as f64
    }

    pub fn has_carried(&self, arrival: &Arrival) -> bool {
        (arrival.get_first_unit()).is_some_and(|unit| self.get_supplied_slot(unit) >= arrival.slot)
    }

    /// Returns whether the relay keeps counting source symbols that it does not send.
    pub fn is_stream_empty(&self) -> bool {
        self.empty_advance_count >= MIN_EMPTY_ADVANCE_COUNT
    }

    /// Returns the share that the stream lacks of the updates that are due in it. An update is due once the stream
    /// has drained after it, or if it arrived by `due_activity`. Fewer than half of
    /// `sample_size` updates count as that many.
    pub fn compute_lag(
        &self,
        arrivals: &Arrivals,
        due_activity: Duration,
        sample_size: usize,
        is_excused: impl Fn(&Arrival) -> bool,
    ) -> f64 {
        let due_activity =
            due_activity.max(self.drained_at_activity.saturating_sub(RECEPTION_DELAY));
        let (mut due_count, mut missing_count) = (0, 0);
        for arrival in arrivals.bundles.iter().rev() {
            if due_count >= sample_size || arrival.activity + SAMPLE_SPAN < due_activity {
                break;
            }
            if arrival.activity > due_activity
                || arrival.slot < self.first_slot
                || is_excused(arrival)
            {
                continue;
            }
            due_count += arrival.units.len();
            missing_count += (arrival.units.iter())
                .filter(|unit| self.get_supplied_slot(**unit) < arrival.slot)
                .count();
        }
        missing_count as f64 / due_count.max(sample_size / 2).max(4) as f64
    }
}
