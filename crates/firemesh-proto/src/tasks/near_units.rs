//! Verifies the overheard uplinks of near units, so that they stay on time without any forwarder.
//!
//! A check of one run costs as much as one of a whole bundle. So only drones, which can collide,
//! check each other's at once. Any other run waits for its bundle until its deadline is near.

use firemesh_dissemination::context::Received;
use firemesh_dissemination::define_context;
use firemesh_dissemination::state::verification_pacer::VerificationPacer;
use firemesh_dissemination::state::verifications::Verifier;
use firemesh_dissemination::wire::item::compute_item_id;
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_link::budget::Budget;
use firemesh_log::{Bundle, Verdict, VerifiedBundle, encode_bundle};
use firemesh_replica::item::encode_bundle_item;
use firemesh_replica::ledger::Comparison;
use firemesh_types::UnitId;

use crate::parameters::*;
use crate::tasks::acceptance::{Acceptance, Source};
use crate::tasks::forks::compare_with_history;

define_context! {
    read: [Activity, Link, Peers, RepairClock],
    write: [Convergence, Load, Outbox, Outputs, Random, Replica, Selector, Store, Timer, Verifications],
}

const MAX_WAITING_COUNT: usize = 512;
/// Forged uplinks in one name displace no other unit's.
const MAX_ORIGIN_COUNT: usize = 8;

#[derive(Default)]
pub struct NearUnits {
    /// The runs that are not verified, each with the time of its check. Earliest first.
    waiting: Vec<(Ms, UnitId, Bundle)>,
    is_verifying: bool,
    pacer: VerificationPacer,
    failure_budget: Budget,
    /// The runs that are shown. They stay out of the ledger while they are live, because a forwarder
    /// forwards no bundle of known runs.
    shown: Vec<(VerifiedBundle, Received)>,
}

impl NearUnits {
    /// Takes an uplink that is for another collector. Nothing authenticates it yet.
    pub fn observe_uplink(
        &mut self,
        context: &Context,
        origin: UnitId,
        frame: &[u8],
    ) -> Option<Ms> {
        let own_unit = context.get_own_unit();
        let is_overloaded = context.is_saturated();
        let (range_m, check_age_ms) = match is_overloaded {
            true => (LOCAL_RANGE_M, OVERLOADED_CHECK_AGE_MS),
            false => (DIRECT_RANGE_M, DIRECT_CHECK_AGE_MS),
        };
        // While the mesh is thinning, a new unit enters the forwarder sets' snapshot late.
        let distance_m = context.selector.get_distance_m(own_unit, origin);
        if distance_m.map_or(!context.timing.is_thinning(), |distance_m| {
            distance_m > range_m
        }) || context.link.radio.is_overrun(context.now_ms)
            || self.waiting.len() == MAX_WAITING_COUNT
        {
            return None;
        }
        let certificate = context.replica.directory.get_current(origin)?;
        let bundle = Uplink::decode(frame, context.get_max_peer_slot() - 1)?
            .read_bundle(certificate.clone())?;
        if context.get_slot_age_ms(bundle.slot()) >= LIVE_MS
            || distance_m.is_none() && measure_distance_m(context, &bundle)? > range_m
        {
            return None;
        }
        let earlier = self.waiting.iter().filter(|(_, unit, _)| *unit == origin);
        let held = (earlier.clone().map(|(.., other)| other))
            .chain(self.shown.iter().map(|(other, _)| &**other));
        if earlier.count() == MAX_ORIGIN_COUNT
            || held
                .into_iter()
                .any(|other| other.seal() == bundle.seal() && other.id() == bundle.id())
        {
            return None;
        }
        let drones = &context.selector.topology.drones;
        let delay_ms =
            match drones.contains(own_unit.to_index()) && drones.contains(origin.to_index()) {
                true => 0,
                false => {
                    let shown_slot = match context.replica.picture.get_entry(origin) {
                        Some(entry) => entry.sequence,
                        None if context.timing.is_thinning() => {
                            bundle.runs()[0].updates[0].slot().checked_sub(1)?
                        }
                        None => return None,
                    };
                    check_age_ms - context.get_slot_age_ms(shown_slot + 1)
                }
            };
        let due_ms = context.now_ms + delay_ms.max(0);
        let index = self
            .waiting
            .partition_point(|(other_ms, ..)| *other_ms <= due_ms);
        self.waiting.insert(index, (due_ms, origin, bundle));
        Some(due_ms)
    }

    /// Call it when time has stepped back.
    pub fn remove_runs(&mut self) {
        self.waiting.clear();
        self.shown.clear();
    }

    pub fn poll(&mut self, context: &mut Context, acceptance: &mut Acceptance) {
        let expired = (self.shown).extract_if(.., |(bundle, _)| {
            context.get_slot_age_ms(bundle.slot()) >= LIVE_MS
                || context.replica.ledger.compare_run(&bundle.runs()[0]) == Comparison::Conflicting
        });
        for (bundle, item) in Vec::from_iter(expired) {
            if !is_known(context, &bundle) {
                // The history has it already, like a bundle from disk.
                acceptance.accept_bundle(&mut context.narrow(), &bundle, &item, Source::Disk);
            }
        }
        let mut bundles = Vec::new();
        while let Some((due_ms, _, bundle)) = self
            .waiting
            .first()
            .filter(|_| !self.is_verifying && bundles.len() < MAX_ORIGIN_COUNT)
        {
            let is_needed = !is_known(context, bundle);
            if is_needed && !context.is_due((*due_ms).max(self.pacer.ready_ms)) {
                break;
            }
            let (.., bundle) = self.waiting.remove(0);
            bundles.extend((is_needed && !is_superseded(context, &bundle)).then_some(bundle));
        }
        (self.failure_budget).set_rate(DIRECT_FAILURE_RATE_HZ, MAX_ORIGIN_COUNT as f64);
        if !bundles.is_empty() && self.failure_budget.has_balance(context.time.now) {
            self.is_verifying = true;
            self.pacer.expected_end_ms = context.start_verification(Verifier::NearUnits, bundles);
        }
    }

    pub fn handle_verdicts(&mut self, context: &mut Context, verdicts: Vec<Verdict>) {
        self.is_verifying = false;
        self.pacer.finish_job(context.now_ms);
        for verdict in verdicts {
            let Ok(bundle) = verdict else {
                self.failure_budget.charge(1.0);
                continue;
            };
            if bundle.slot() > context.get_max_peer_slot()
                || (self.shown.iter()).any(|(other, _)| other.id() == bundle.id())
            {
                continue;
            }
            let encoded = encode_bundle(&bundle);
            compare_with_history(context, &bundle, &encoded);
            let bytes = encode_bundle_item(&encoded);
            let item = Received {
                id: compute_item_id(&bytes),
                bytes: bytes.into(),
                is_signed: true,
                sender: None,
            };
            // An overheard uplink says nothing of a path through the mesh.
            (context.replica.history).add_coverage(
                &bundle,
                context.load.signing_interval,
                false,
                &context.replica.directory,
            );
            (context.replica.history).append_item(
                context.time.slot,
                bundle.slot(),
                &item.bytes,
                context.outputs,
            );
            let (replica, run) = (&mut context.replica, &bundle.runs()[0]);
            let is_outdated = replica.compare_with_head(context.time, run, true).is_lt();
            replica.show_run(context.time, &bundle, 0, is_outdated, context.outputs);
            if !is_outdated {
                replica.observe_live_run(context.time.now, run, context.outputs);
            }
            tracing::trace!(origin = %bundle.runs()[0].certificate.key.unit, age_ms = context.get_slot_age_ms(bundle.slot()), "uplink shown");
            self.shown.push((bundle, item));
        }
    }
}

/// The position in `single` is not verified.
fn measure_distance_m(context: &Context, single: &Bundle) -> Option<f32> {
    let fix = single.runs()[0].head().update().report.fix?;
    Some(context.replica.own_log.get_fix()?.compute_distance_m(&fix) as f32)
}

fn is_known(context: &Context, single: &Bundle) -> bool {
    context.replica.ledger.compare_run(&single.runs()[0]) == Comparison::Known
}

/// Returns whether the run was lost, and its origin's next one has arrived.
fn is_superseded(context: &Context, single: &Bundle) -> bool {
    let run = &single.runs()[0];
    context.replica.ledger.compare_run(run) == Comparison::New
        && (context.replica.ledger.get_head(run.certificate.key.unit))
            .is_some_and(|head| head.slot > single.slot())
}
