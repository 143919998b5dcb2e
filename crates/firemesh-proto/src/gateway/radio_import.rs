//! Puts imported bundles on the radio, within a share of its airtime.
//!
//! A bundle cannot be split, and its members change with each signature. When not all fit, those go that
//! refresh the stalest units per byte. journal/imports.md compares the rules.

use std::collections::BTreeMap;

use firemesh_dissemination::context::Received;
use firemesh_dissemination::state::load::{IMPORT_REDUNDANCY, IMPORT_SHARE, IMPORTED_RUN_BYTES};
use firemesh_log::VerifiedBundle;
use firemesh_types::{Ms, NEVER, Slot, UnitId};

use super::Context;
use super::import_budget::ImportBudget;
use crate::parameters::{LIVE_MS, SILENCE_MS};
use crate::tasks::acceptance::publish_bundle;
use crate::tasks::imports::{get_import_lifetime_ms, is_imported_bundle};

/// What congestion leaves of `IMPORT_SHARE`.
const MIN_IMPORT_SHARE: f64 = 0.03;
/// Over this range the share falls. Below it the net's own bundles are on time, since they go first.
const CONGESTION_RANGE: [f64; 2] = [1.5, 3.0];
/// An older bundle would lose the forwarders of its slot on the way, and its units' next runs are near.
const MAX_FRESH_AGE_MS: Ms = 1600;
/// If a unit's runs keep arriving late, the next is no fresher. Each then counts as fresh for this long.
const MIN_FRESH_DURATION_MS: Ms = 400;
/// From this age on, a unit's head may be its last.
const MIN_FINAL_AGE_MS: Ms = LIVE_MS.midpoint(SILENCE_MS);
const SELECTION_INTERVAL_MS: Ms = 50;
/// So high that one unit which has missed its turn outweighs a bundle of units that are nearly due.
const STALENESS_EXPONENT: i32 = 20;
/// Bounds the weight of a unit that the radio has never carried.
const MAX_STALENESS_S: f64 = 60.0;
/// How much longer than a cycle without waste a unit waits while the budget is empty.
const CYCLE_MARGIN: f64 = 1.3;

pub struct RadioImport {
    candidates: Vec<Candidate>,
    /// By unit: the newest slot that the radio has carried.
    carried_slots: Vec<Slot>,
    /// By unit: how old its last run was when it arrived.
    arrival_ages_ms: BTreeMap<UnitId, Ms>,
    /// The slot of the first import. Another gateway may have sent any run before it.
    first_slot: Slot,
    budget: ImportBudget,
    selected_ms: Ms,
    pub sent_count: u64,
    pub skipped_count: u64,
}

struct Candidate {
    item: Received,
    slot: Slot,
    /// `NEVER` until its first selection.
    max_fresh_age_ms: Ms,
    /// The members whose head it is, and of which the radio has carried only older runs.
    units: Vec<UnitId>,
}

impl Default for RadioImport {
    fn default() -> Self {
        Self {
            candidates: Vec::new(),
            carried_slots: Vec::new(),
            arrival_ages_ms: BTreeMap::new(),
            first_slot: Slot::MAX,
            budget: ImportBudget::default(),
            selected_ms: NEVER,
            sent_count: 0,
            skipped_count: 0,
        }
    }
}

impl RadioImport {
    pub fn add_candidate(&mut self, item: Received, bundle: &VerifiedBundle) {
        self.selected_ms = NEVER;
        self.candidates.push(Candidate {
            item,
            slot: bundle.slot(),
            max_fresh_age_ms: NEVER,
            units: list_units(bundle),
        });
    }

    /// Takes a bundle that the radio has brought. If another gateway has sent it, it uses the same budget.
    pub fn observe_carried(&mut self, context: &Context, item: &Received, bundle: &VerifiedBundle) {
        if is_imported_bundle(context, bundle) && context.get_slot_age_ms(bundle.slot()) < LIVE_MS {
            self.budget.charge_heard(context.time.now, item.bytes.len());
        }
        self.set_carried_slot(&list_units(bundle), bundle.slot());
    }

    pub fn poll(&mut self, context: &mut Context) {
        if self.candidates.is_empty() || !context.is_due(self.selected_ms + SELECTION_INTERVAL_MS) {
            return;
        }
        self.selected_ms = context.now_ms;
        context.is_due(self.selected_ms + SELECTION_INTERVAL_MS);
        let [uncongested, full] = CONGESTION_RANGE;
        let pressure =
            ((context.load.congestion - uncongested) / (full - uncongested)).clamp(0.0, 1.0);
        let share = IMPORT_SHARE - (IMPORT_SHARE - MIN_IMPORT_SHARE) * pressure;
        let rate = context.load.get_forwarder_rate(share) / IMPORT_REDUNDANCY;
        self.budget.set_rate(context.time.now, rate);
        self.first_slot = self.first_slot.min(context.time.slot);
        // Such a slot is from a time that was ahead.
        let max_slot = context.get_max_peer_slot();
        (self
            .carried_slots
            .iter_mut()
            .filter(|slot| **slot > max_slot))
        .for_each(|slot| *slot = 0);
        let cycle_s = context.load.imported_unit_count as f64 * IMPORTED_RUN_BYTES / rate;
        let mut ranked = Vec::new();
        for mut candidate in std::mem::take(&mut self.candidates) {
            if candidate.max_fresh_age_ms == NEVER {
                candidate.max_fresh_age_ms = self.observe_arrival(context, &candidate);
            }
            let (item, ledger) = (&candidate.item, &context.replica.ledger);
            candidate.units.retain(|unit| {
                (ledger.get_head(*unit)).is_some_and(|head| head.item.id == item.id)
                    && self.get_carried_slot(*unit) < candidate.slot
            });
            if candidate.units.is_empty()
                || context.get_slot_age_ms(candidate.slot) >= get_import_lifetime_ms(context)
            {
                self.skipped_count += 1;
            } else if context.store.contains(item.id) {
                // Another gateway or a collector has sent it. The node forwards it as any other.
                (self.budget).charge_heard(context.time.now, candidate.item.bytes.len());
                self.carry_bundle(context, candidate, false);
            } else {
                ranked.push((self.compute_staleness_s(context, &candidate), candidate));
            }
        }
        ranked.sort_by(|(first, _), (second, _)| second.total_cmp(first));
        for (staleness_s, candidate) in ranked {
            // What is not spent on fresh units is there for the stale ones, whose bundles come in other slots.
            if self.budget.has_balance(context.time.now)
                && staleness_s
                    > CYCLE_MARGIN * cycle_s * (1.0 - self.budget.get_fill_fraction()).powf(0.25)
            {
                self.sent_count += 1;
                self.budget.charge_own(candidate.item.bytes.len());
                self.carry_bundle(context, candidate, true);
            } else {
                self.candidates.push(candidate);
            }
        }
    }

    /// Returns the age up to which a new candidate counts as fresh.
    fn observe_arrival(&mut self, context: &Context, candidate: &Candidate) -> Ms {
        let age_ms = context.get_slot_age_ms(candidate.slot);
        let usual_ages_ms = (candidate.units.iter())
            .map(|unit| age_ms.min(self.arrival_ages_ms.insert(*unit, age_ms).unwrap_or(0)));
        MAX_FRESH_AGE_MS.max(usual_ages_ms.max().unwrap_or(0) + MIN_FRESH_DURATION_MS)
    }

    fn carry_bundle(&mut self, context: &mut Context, candidate: Candidate, is_own: bool) {
        let Candidate {
            item, slot, units, ..
        } = candidate;
        self.set_carried_slot(&units, slot);
        if (context.store.get(item.id))
            .is_none_or(|held| held.bytes == item.bytes && held.live.is_none())
        {
            publish_bundle(&mut context.narrow(), &item, slot, units, is_own);
        }
    }

    /// Returns the staleness at which a bundle of this length that is full of such units is worth as much.
    fn compute_staleness_s(&self, context: &Context, candidate: &Candidate) -> f64 {
        let age_ms = context.get_slot_age_ms(candidate.slot);
        if (candidate.max_fresh_age_ms..MIN_FINAL_AGE_MS).contains(&age_ms) {
            return 0.0;
        }
        // A gateway that has restarted would otherwise take every unit for overdue, and send in no useful order.
        let assumed_slot = (self.first_slot.min(candidate.slot))
            .saturating_sub(context.timing.get_max_signing_interval());
        let weights = candidate.units.iter().map(|unit| {
            let slot_count = candidate.slot - self.get_carried_slot(*unit).max(assumed_slot);
            // A last run has a deadline of its own, however recent the one before it is.
            let final_ms = if age_ms < MIN_FINAL_AGE_MS {
                0
            } else {
                2 * age_ms
            };
            let gap_ms = (slot_count as f64 * context.timing.slot_ms as f64).max(final_ms as f64);
            (gap_ms / 1000.0)
                .min(MAX_STALENESS_S)
                .powi(STALENESS_EXPONENT)
        });
        let run_count = candidate.item.bytes.len() as f64 / IMPORTED_RUN_BYTES;
        (weights.sum::<f64>() / run_count).powf(1.0 / f64::from(STALENESS_EXPONENT))
    }

    fn get_carried_slot(&self, unit: UnitId) -> Slot {
        *self.carried_slots.get(unit.to_index()).unwrap_or(&0)
    }

    fn set_carried_slot(&mut self, units: &[UnitId], slot: Slot) {
        for index in units.iter().map(|unit| unit.to_index()) {
            if self.carried_slots.len() <= index {
                self.carried_slots.resize(index + 1, 0);
            }
            self.carried_slots[index] = self.carried_slots[index].max(slot);
        }
    }
}

fn list_units(bundle: &VerifiedBundle) -> Vec<UnitId> {
    Vec::from_iter(bundle.runs().iter().map(|run| run.certificate.key.unit))
}
