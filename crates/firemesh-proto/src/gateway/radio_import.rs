//! Puts imported bundles on the radio, within a share of its airtime.
//!
//! A bundle cannot be split. When not all fit, those go first that refresh the oldest units per byte.

use firemesh_dissemination::context::{Context, Received};
use firemesh_link::budget::Budget;
use firemesh_log::VerifiedBundle;
use firemesh_types::{Ms, Slot, UnitId};

use crate::parameters::LIVE_MS;
use crate::tasks::acceptance::publish_bundle;

/// Of the channel, with every forwarder's copies. Congestion reduces it to `MIN_IMPORT_SHARE`.
const IMPORT_SHARE: f64 = 0.15;
const MIN_IMPORT_SHARE: f64 = 0.03;
/// What a forwarder sends for each byte of a bundle, with parity and repairs at 40% loss.
const REDUNDANCY: f64 = 2.0;
/// The bundles of one slot arrive together.
const BURST_S: f64 = 1.0;
/// A bundle waits this long for the budget, and competes with those that arrive meanwhile.
const MAX_WAIT_MS: Ms = 400;
const RETRY_INTERVAL_MS: Ms = 50;
/// Bounds the weight of a unit that the radio has never carried.
const MAX_STALE_SLOT_COUNT: Slot = 1000;

#[derive(Default)]
pub struct RadioImport {
    candidates: Vec<(Received, VerifiedBundle, Ms)>,
    /// By unit: the newest slot that the radio has carried.
    carried_slots: Vec<Slot>,
    budget: Budget,
    pub sent_count: u64,
    pub skipped_count: u64,
}

impl RadioImport {
    pub fn add_candidate(&mut self, context: &Context, item: Received, bundle: VerifiedBundle) {
        if context.get_slot_age_ms(bundle.slot()) < LIVE_MS {
            self.candidates.push((item, bundle, context.now_ms));
        }
    }

    pub fn observe_carried(&mut self, bundle: &VerifiedBundle) {
        for run in bundle.runs() {
            let index = run.certificate.key.unit.to_index();
            if self.carried_slots.len() <= index {
                self.carried_slots.resize(index + 1, 0);
            }
            self.carried_slots[index] = self.carried_slots[index].max(bundle.slot());
        }
    }

    pub fn poll(&mut self, context: &mut Context) {
        if self.candidates.is_empty() {
            return;
        }
        let share = IMPORT_SHARE - (IMPORT_SHARE - MIN_IMPORT_SHARE) * context.load.get_pressure();
        let rate = context.load.get_member_rate(share) / REDUNDANCY;
        self.budget.set_rate(rate, rate * BURST_S);
        let mut candidates = std::mem::take(&mut self.candidates);
        candidates.sort_by_cached_key(|(item, bundle, _)| {
            std::cmp::Reverse(self.compute_value(item, bundle))
        });
        for (item, bundle, arrival_ms) in candidates {
            let units = list_head_units(context, &item, &bundle);
            // Another gateway or a collector has sent it. The node forwards it as any other.
            let is_on_radio = context.store.contains(item.id);
            if units.is_empty() || context.get_slot_age_ms(bundle.slot()) >= LIVE_MS {
                self.skipped_count += 1;
            } else if is_on_radio || self.budget.has_balance(context.time.now) {
                self.budget.charge(item.bytes.len() as f64);
                self.sent_count += u64::from(!is_on_radio);
                self.observe_carried(&bundle);
                if !is_on_radio
                    || (context.store.get(item.id))
                        .is_some_and(|held| held.bytes == item.bytes && held.live.is_none())
                {
                    publish_bundle(context, &item, bundle.slot(), units, !is_on_radio);
                }
            } else if context.now_ms - arrival_ms < MAX_WAIT_MS {
                context.is_due(context.now_ms + RETRY_INTERVAL_MS);
                self.candidates.push((item, bundle, arrival_ms));
            } else {
                self.skipped_count += 1;
            }
        }
    }

    /// The square prefers one long wait to several short ones.
    fn compute_value(&self, item: &Received, bundle: &VerifiedBundle) -> u64 {
        let weights = bundle.runs().iter().map(|run| {
            let carried_slot = self.carried_slots.get(run.certificate.key.unit.to_index());
            let slot_count = bundle.slot().saturating_sub(*carried_slot.unwrap_or(&0));
            slot_count.min(MAX_STALE_SLOT_COUNT).pow(2)
        });
        1024 * weights.sum::<u64>() / item.bytes.len() as u64
    }
}

fn list_head_units(context: &Context, item: &Received, bundle: &VerifiedBundle) -> Vec<UnitId> {
    let units = bundle.runs().iter().map(|run| run.certificate.key.unit);
    let is_head = |unit: &UnitId| {
        (context.replica.ledger.get_head(*unit)).is_some_and(|head| head.item.id == item.id)
    };
    units.filter(is_head).collect()
}
