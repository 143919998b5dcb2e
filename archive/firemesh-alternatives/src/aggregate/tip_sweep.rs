//! Decides when a relay broadcasts which segment tips.
//!
//! A gap in any unit's chain may mean that the mesh was split. The tips that arose before the gap
//! were sent while it was whole, so only the later ones are sent now.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{Monotonic, Slot};
use rand::Rng;

use super::context::{Context, ms};
use super::survey::get_silence_cutoff;
use super::wire::item::{Item, MAX_TIP_COUNT, Tip, compute_tip_checksum};

/// Lets a late bundle close a gap.
const FIRST_DELAY: Duration = ms(400);
/// After a long gap, the heads of a large fleet need the airtime first.
const CATCH_UP_DELAY: Duration = ms(2500);
/// Tips are repeated for this long after a gap, for the neighbours that join meanwhile.
const SWEEP_SPAN: Duration = ms(6000);
const MIN_INTERVAL: Duration = ms(1200);
const INTERVAL_PER_TIP: Duration = ms(20);
const MAX_INTERVAL: Duration = ms(3000);
/// Tips from this many slots before a gap may not have been sent before it.
const MARGIN_SLOT_COUNT: Slot = 8;
const MAX_GAP_COUNT: usize = 128;

#[derive(Default)]
pub struct TipSweep {
    /// When each gap stops counting, by its first slot and whether it is long.
    gaps: BTreeMap<(Slot, bool), Monotonic>,
    next_sweep_at: Monotonic,
    is_congested: bool,
}

impl TipSweep {
    /// Congestion causes short gaps by itself, so those wait until it ends.
    pub fn poll(&mut self, context: &mut Context, is_congested: bool) {
        let now = context.time.now;
        self.is_congested = is_congested;
        if let Some(gap) = context.replica.chains.take_gap() {
            if self.gaps.is_empty() {
                self.next_sweep_at = self.next_sweep_at.max(now + FIRST_DELAY);
            }
            if gap.is_long
                && context.schedule.cadence > 1
                && self.gaps.keys().all(|(_, is_long)| !is_long)
            {
                self.next_sweep_at = now + CATCH_UP_DELAY;
            }
            self.gaps
                .insert((gap.first_slot, gap.is_long), now + SWEEP_SPAN);
            if self.gaps.len() > MAX_GAP_COUNT {
                self.gaps.pop_last();
            }
        }
        if context.is_grounded && (is_congested || context.is_starting()) {
            // Every far unit has gaps, and the tips of one relay would take minutes.
            self.next_sweep_at = now + CATCH_UP_DELAY;
        }
        self.gaps.retain(|(_, is_long), until| {
            if is_congested && (!is_long || context.is_grounded) {
                *until = now + SWEEP_SPAN / if context.is_grounded { 1 } else { 2 };
            }
            now < *until
        });
    }

    /// Returns the items to broadcast, when that is due.
    pub fn take_items(&mut self, context: &mut Context) -> Vec<Item<'static>> {
        let Some((gap_slot, _)) = (self.gaps.keys())
            .find(|(_, is_long)| *is_long || !self.is_congested)
            .filter(|_| context.time.now >= self.next_sweep_at)
        else {
            return Vec::new();
        };
        let first_slot = gap_slot.saturating_sub(MARGIN_SLOT_COUNT);
        let silent_slots = first_slot..get_silence_cutoff(context, context.time.slot);
        let salt = context.replica.rng.random();
        let (chains, directory) = (&context.replica.chains, &context.replica.directory);
        // Two silent heads in one slot look alike in a digest.
        let silent_heads = (directory.iter_current())
            .filter_map(|unit| chains.get_newest(unit))
            .filter(|held| silent_slots.contains(&held.slot));
        let mut tips: Vec<_> = (chains.iter_tips_since(first_slot))
            .chain(silent_heads)
            .filter(|held| {
                directory.is_current(held.get_key())
                    && directory.get_proof(held.get_key()).is_none()
            })
            .map(|held| Tip {
                unit: held.get_key().unit,
                slot: held.slot,
                checksum: compute_tip_checksum(&held.get_update().to_link(), salt),
            })
            .collect();
        self.next_sweep_at = context.time.now
            + MAX_INTERVAL.min(MIN_INTERVAL + INTERVAL_PER_TIP * tips.len() as u32);
        tips.sort_by_key(|tip| (std::cmp::Reverse(tip.slot), tip.unit));
        tips.chunks(MAX_TIP_COUNT)
            .map(|tips| Item::Tips {
                salt,
                tips: tips.to_vec(),
            })
            .collect()
    }
}
