//! Takes a verified bundle: shows it, tests it against what the node holds, and makes it live.

use std::cmp::Ordering;
use std::sync::Arc;

use firemesh_dissemination::context::Received;
use firemesh_dissemination::define_context;
use firemesh_dissemination::state::store::LiveItem;
use firemesh_dissemination::tasks::contention::set_bundle_scope;
use firemesh_dissemination::tasks::local_scope::limit_scope;
use firemesh_dissemination::tasks::pruner::prune_item;
use firemesh_dissemination::view::parts::Replica;
use firemesh_dissemination::view::{Reads, View};
use firemesh_log::{Bundle, Run, VerifiedBundle};
use firemesh_replica::ledger::{Comparison, Head, HeadItem};
use firemesh_types::{KeyId, Slot, UnitId, UpdateHash};

use crate::composition::try_prove;
use crate::parameters::*;
use crate::tasks::catch_up::CatchUp;
use crate::tasks::forks::compare_with_history;
use crate::tasks::imports::{get_import_lifetime_ms, is_imported_bundle, schedule_import};
use crate::tasks::stored_spans::StoredSpans;
use crate::tasks::wrapped_heads::{add_reports, replace_head};

define_context! {
    read: [Activity, Link, Peers, RepairClock],
    write: [Convergence, Load, Outbox, Outputs, Random, Replica, Selector, Store],
}

/// How a verified bundle came to this node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    Neighbour,
    Collector,
    Disk,
    /// The gateway decides whether it goes on the radio.
    Backhaul,
}

#[derive(Default)]
pub struct Acceptance {
    pub catch_up: CatchUp,
    /// For each bundle that has brought silent heads: its sender, and one of their units.
    pub new_silent_heads: Vec<(UnitId, UnitId)>,
    /// The bundles that have brought a run, until the gateway takes them. `None` without one.
    pub new_bundles: Option<Vec<(VerifiedBundle, Received, Source)>>,
    /// Such a node selects no forwarders.
    pub has_no_radio: bool,
    stored_spans: StoredSpans,
}

impl Acceptance {
    pub fn accept_bundle(
        &mut self,
        context: &mut Context,
        bundle: &VerifiedBundle,
        item: &Received,
        source: Source,
    ) {
        let slot = bundle.slot();
        // Time has stepped back during the verification.
        if slot > context.get_max_peer_slot() {
            return;
        }
        context.replica.prefetch_members(bundle);
        let head_item = Arc::new(HeadItem {
            id: item.id,
            member_count: bundle.runs().len(),
            bytes: item.bytes.clone(),
        });
        let age_ms = context.get_slot_age_ms(slot);
        tracing::trace!(item.id, age_ms, sender = ?item.sender.map(|unit| unit.0), "bundle accepted");
        let is_live =
            slot >= context.timing.get_silence_cutoff(context.time.slot) && source != Source::Disk;
        let is_import = is_imported_bundle(context, bundle);
        let lifetime_ms = if is_import {
            get_import_lifetime_ms(context)
        } else {
            context.get_live_ms(slot)
        };
        let mut needs_history = is_beyond_ledger(context, bundle);
        let is_outdated =
            source != Source::Collector && !is_import && is_from_before_heal(context, bundle);
        let (mut head_units, mut forks, mut has_new_run) = (Vec::new(), Vec::new(), false);
        for (run_index, run) in bundle.runs().iter().enumerate() {
            let key = run.certificate.key;
            let comparison = context.replica.ledger.compare_run(run);
            let is_marked = comparison == Comparison::Conflicting
                && context.replica.directory.get_proof(key).is_some();
            let order = (context.replica).compare_with_head(context.time, run, is_live);
            if order.is_gt() {
                context.replica.supersede_entry(context.time, run, is_live);
            }
            if comparison != Comparison::Known && !is_marked {
                has_new_run = true;
                needs_history |= comparison == Comparison::Conflicting;
                forks.extend(
                    context
                        .replica
                        .ledger
                        .insert_run(run)
                        .map(|runs| (key, runs)),
                );
                let (replica, outputs) = (&mut context.replica, &mut context.outputs);
                replica.show_run(context.time, bundle, run_index, order.is_lt(), outputs);
                if is_live && order.is_ge() {
                    replica.observe_live_run(context.time.now, run, outputs);
                } else if matches!(source, Source::Neighbour | Source::Backhaul) && order.is_ge() {
                    replica.report_age_offset(run, 0, outputs);
                }
            }
            if age_ms < lifetime_ms {
                context.observe_live_unit(key.unit);
            }
            if update_head(context, run, order, &head_item, source) {
                // Another net's unit can be near, and is neither heard nor in need of a forwarder.
                if order.is_gt()
                    && !self.has_no_radio
                    && !context.replica.directory.is_imported(key.unit)
                {
                    context.selector.observe_run(run);
                }
                head_units.push(key.unit);
                self.catch_up.observe_head(context, bundle, run_index);
            }
        }
        let report_unit = add_reports(context, bundle, 0, &item.bytes[1..]);
        if needs_history {
            compare_with_history(context, bundle, &item.bytes[1..]);
        }
        if has_new_run && source != Source::Disk {
            (context.replica.history).add_coverage(
                bundle,
                context.load.signing_interval,
                is_live,
                &context.replica.directory,
            );
            (context.replica.history).append_item(
                context.time.slot,
                slot,
                &item.bytes,
                context.outputs,
            );
        }
        forks.extend(self.stored_spans.find_forks(&context.narrow(), bundle));
        for (key, runs) in forks {
            prove_fork(context, key, &runs);
        }
        if age_ms >= SILENCE_MS.max(lifetime_ms) {
            (self.new_silent_heads)
                .extend(item.sender.zip(head_units.first().copied().or(report_unit)));
        }
        if let Some(new_bundles) = self.new_bundles.as_mut().filter(|_| has_new_run) {
            new_bundles.push((bundle.clone(), item.clone(), source));
        }
        if !head_units.is_empty() && age_ms < lifetime_ms && source != Source::Backhaul {
            if !is_import {
                context.load.count_arrivals(age_ms, head_units.len());
            }
            if !is_outdated {
                publish_bundle(context, item, slot, head_units, source == Source::Collector);
                if context.timing.is_sparse {
                    set_bundle_scope(context, item.id, bundle);
                }
            }
        }
    }
}

/// Returns whether the bundle is now the unit's head. `order` compares the run with that. Of two with
/// the same run the one without an age offset is, or else the larger, so that nobody forwards both.
fn update_head(
    context: &mut Context,
    run: &Run,
    order: Ordering,
    item: &Arc<HeadItem>,
    source: Source,
) -> bool {
    let (key, update) = (run.certificate.key, run.head());
    let previous = context.replica.ledger.get_head(key.unit);
    if previous.is_some_and(|head| {
        let copy_order =
            (update.slot(), item.member_count).cmp(&(head.slot, head.item.member_count));
        order.then(copy_order).is_le() || !(context.replica).may_replace_head(key, update)
    }) {
        return false;
    }
    let head = Head {
        received_slot: match source {
            Source::Neighbour | Source::Backhaul => context.time.slot,
            Source::Collector | Source::Disk => 0,
        },
        ..Head::new(run, item.clone())
    };
    replace_head(context, head);
    true
}

/// The ledger reaches back neither far nor past the boot. The history does, but a search of it decodes
/// dozens of bundles, which would keep a node late whose processor has made it late.
pub fn is_beyond_ledger(context: &View<impl Reads<Replica>>, bundle: &Bundle) -> bool {
    let age_ms = context.get_slot_age_ms(bundle.slot());
    age_ms > 2 * SILENCE_MS
        || context.get_uptime_ms() < age_ms + LIVE_MS
        || age_ms > LIVE_MS
            && !(bundle.runs().iter()).all(|run| context.replica.ledger.covers_run(run))
}

/// Such a bundle has no deadline here, and would take the airtime from those that have one.
fn is_from_before_heal(context: &Context, bundle: &VerifiedBundle) -> bool {
    let cutoff = context.timing.get_silence_cutoff(context.time.slot);
    let was_silent = |run: &Run| {
        (context.replica.ledger).get_head_slot(run.certificate.key.unit, &context.replica.directory)
            < cutoff
    };
    context.get_heal_age_ms().is_some_and(|heal_age_ms| {
        context.get_slot_age_ms(bundle.slot()) > heal_age_ms.max(MIN_OUTDATED_AGE_MS)
            && bundle.runs().iter().all(was_silent)
    })
}

pub fn publish_bundle(
    context: &mut Context,
    item: &Received,
    slot: Slot,
    units: Vec<UnitId>,
    is_own: bool,
) {
    let own_unit = context.get_own_unit();
    let distances = units
        .iter()
        .filter_map(|unit| context.selector.get_distance_m(own_unit, *unit));
    let (slot, expiry_ms) = match units
        .iter()
        .all(|unit| context.replica.directory.is_imported(*unit))
    {
        true => schedule_import(context, slot),
        false => (
            slot,
            context.now_ms + context.get_live_ms(slot) - context.get_slot_age_ms(slot),
        ),
    };
    let live = LiveItem {
        slot,
        expiry_ms,
        distance_m: distances.reduce(f32::min).unwrap_or(0.0),
        units,
        is_pushed: false,
    };
    context.store.insert(context.now_ms, item.id, &item.bytes);
    if let Some(stored) = context.store.get_mut(item.id) {
        stored.live = Some(live);
    }
    // A global bundle can outlive the forwarder set of its round.
    let duty_slot = if context.get_slot_age_ms(slot) < LIVE_MS {
        slot
    } else {
        context.time.slot
    };
    if is_own
        || !context.timing.is_sparse
            && limit_scope(&mut context.narrow(), item.id)
            && context.selector.is_on_duty(duty_slot)
    {
        context.push_item(item.id, is_own);
        prune_item(&mut context.narrow(), item.id);
    }
}

/// `runs` are the slots and hashes of the runs that a checkpoint covers, and of its own.
fn prove_fork(context: &mut Context, key: KeyId, runs: &[(Slot, UpdateHash)]) {
    let find_bundle = |&(slot, hash): &(Slot, UpdateHash)| {
        let has_run = |bytes: &&[u8]| {
            let bundle = context.decode_bundle(bytes);
            bundle.is_ok_and(|bundle| {
                bundle
                    .find_run(key)
                    .is_some_and(|run| *run.head().hash() == hash)
            })
        };
        context
            .replica
            .history
            .iter_bundles_of(key, slot..=slot)
            .find(has_run)
            .map(<[u8]>::to_vec)
    };
    if context.replica.directory.get_proof(key).is_none()
        && let Some(bundles) = runs.iter().map(find_bundle).collect::<Option<Vec<_>>>()
    {
        try_prove(
            context,
            key,
            &Vec::from_iter(bundles.iter().map(Vec::as_slice)),
        );
    }
}

#[cfg(test)]
mod tests {
    use firemesh_dissemination::testing::{SLOT, set_slot_age};
    use firemesh_dissemination::view::NodeState;
    use firemesh_dissemination::wire::item::compute_item_id;
    use firemesh_log::{
        Authority, Bundle, HashedUpdate, Identity, Scheme, VerifyJob, encode_bundle,
    };
    use firemesh_replica::Output;
    use firemesh_replica::item::encode_bundle_item;
    use firemesh_types::{FeedEvent, Report, UnitKind};

    use super::*;
    use crate::Boot;
    use crate::composition::{add_record, start_context};

    /// A node, and a unit whose key is revoked after its last update.
    struct Observer {
        authority: Authority,
        context: NodeState,
        acceptance: Acceptance,
        lost_identity: Identity,
    }

    const LAST_SLOT: Slot = SLOT - 50;

    impl Observer {
        fn new() -> Self {
            let mut authority = Authority::new(&[1; 32], 500);
            let [own, lost_identity, ..] = [2, 3, 4, 5, 6].map(|seed| {
                (authority.enroll(&format!("Crew {seed}"), UnitKind::Crew, &[seed; 32])).unwrap()
            });
            let mut context = start_context(&Boot {
                identity: Arc::new(own),
                roster: Arc::new(authority.build_roster()),
                radio: Default::default(),
                may_relay: true,
                seed: [7; 32],
                now: Default::default(),
                wall_clock_ms: 0,
                stored: Default::default(),
            });
            set_slot_age(&mut context, 0);
            Self {
                authority,
                context,
                acceptance: Acceptance::default(),
                lost_identity,
            }
        }

        fn revoke_key(&mut self) {
            for record in self.authority.revoke(&[UnitId(1)], 0, &[8; 32]).unwrap() {
                add_record(&mut self.context, false, &record.encode()).unwrap();
            }
        }

        /// Takes a run of `slot` from `sender` or the disk, and releases it as the catch-up does.
        fn receive_run(&mut self, slot: Slot, sender: Option<u16>) {
            let certificate = self.lost_identity.certificate.clone();
            let update = HashedUpdate::open_run(&certificate, slot, Report::default(), None);
            let seal = self.lost_identity.sign_update(Scheme::Aggregate, &update);
            let run = Run {
                certificate,
                updates: [update].into_iter().collect(),
                preamble: None,
            };
            let job = VerifyJob {
                bundles: vec![Bundle::new(slot, vec![run], seal).unwrap()],
                weight_seed: [9; 32],
            };
            let bundle = job.run().remove(0).unwrap();
            let bytes = encode_bundle_item(&encode_bundle(&bundle));
            let item = Received {
                id: compute_item_id(&bytes),
                bytes: bytes.into(),
                sender: sender.map(UnitId),
                is_signed: true,
            };
            let source = sender.map_or(Source::Disk, |_| Source::Neighbour);
            let context = &mut self.context;
            (self.acceptance).accept_bundle(&mut context.narrow(), &bundle, &item, source);
            if context.replica.ledger.get_head(UnitId(1)).unwrap().slot == slot {
                (context.replica).release_run(context.time, &bundle, 0, &mut context.outputs);
            }
        }

        /// Returns the slot of the head that the node serves to others, and of the entry that it shows.
        fn get_slots(&self) -> [Slot; 2] {
            let entry = (self.context.outputs.iter().rev()).find_map(|output| match output {
                Output::Feed(FeedEvent::Shown(entry) | FeedEvent::Restored(entry)) => Some(entry),
                _ => None,
            });
            let head = self.context.replica.ledger.get_head(UnitId(1));
            [head.unwrap().slot, entry.unwrap().sequence]
        }
    }

    #[test]
    fn retired_key_does_not_replace_the_last_position_that_a_node_passes_on() {
        // A bundle in the history comes from the disk after a restart.
        for (slot, sender) in [(SLOT, Some(2)), (SLOT - 20, Some(2)), (SLOT - 20, None)] {
            let mut observer = Observer::new();
            observer.receive_run(LAST_SLOT, Some(3));
            observer.revoke_key();
            observer.receive_run(slot, sender);
            assert_eq!(observer.get_slots(), [LAST_SLOT; 2], "{slot}, {sender:?}");
            assert_eq!(observer.context.store.iter_live().count(), 0);
        }
    }

    #[test]
    fn no_age_offset_makes_an_earlier_run_the_later_report() {
        let mut observer = Observer::new();
        observer.receive_run(LAST_SLOT, Some(3));
        observer.revoke_key();
        let replica = &mut observer.context.replica;
        let mut head = replica.ledger.get_head(UnitId(1)).unwrap().clone();
        let certificate = replica.directory.get_certificate(head.key).unwrap().clone();
        head.slot -= 20;
        replica.ledger.set_head(head);
        let is_later = [LAST_SLOT - 1, LAST_SLOT, LAST_SLOT + 1].map(|slot| {
            let update = HashedUpdate::open_run(&certificate, slot, Report::default(), None);
            let run = Run {
                certificate: certificate.clone(),
                updates: [update].into_iter().collect(),
                preamble: None,
            };
            replica.is_later_report(&run, 1)
        });
        assert_eq!(is_later, [false, true, true]);
    }

    /// The limit "First answer under a retired key". Neighbours have learned of the revocation at different slots.
    #[test]
    #[should_panic(expected = "the first answer is kept")]
    fn node_with_an_empty_disk_takes_the_latest_answer_for_a_revoked_unit() {
        let mut observer = Observer::new();
        observer.revoke_key();
        observer.receive_run(LAST_SLOT - 2, Some(2));
        observer.receive_run(LAST_SLOT, Some(3));
        assert_eq!(
            observer.get_slots(),
            [LAST_SLOT; 2],
            "the first answer is kept"
        );
    }

    /// The limit "First answer under a retired key".
    #[test]
    #[should_panic(expected = "the insider's position is shown")]
    fn insider_cannot_choose_the_first_position_under_a_retired_key() {
        let mut observer = Observer::new();
        observer.revoke_key();
        observer.receive_run(LAST_SLOT + 1, Some(2));
        for sender in [3, 4] {
            observer.receive_run(LAST_SLOT, Some(sender));
        }
        let [_, shown_slot] = observer.get_slots();
        assert_eq!(shown_slot, LAST_SLOT, "the insider's position is shown");
    }
}
