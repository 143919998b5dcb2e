//! Finds the held runs that share slots with other runs.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use firemesh_dissemination::view::parts::{Outputs, Random, Replica};
use firemesh_dissemination::view::{Reads, View, Writes};
use firemesh_log::{Bundle, MAX_RUN_LENGTH, Run, decode_bundle_header, is_conflict};
use firemesh_replica::reload_queue::ReloadReason;
use firemesh_types::{KeyId, Slot};

use super::Context;
use crate::composition::try_prove;
use crate::wire::fingerprints::RunSpan;

/// How much of a link is searched for conflicts, so that no bundle makes the node decode its history.
const MAX_LINK_SLOT_COUNT: Slot = 32;

/// Returns whether the audit still concerns `key`. A node never testifies against its own: after a
/// lost disk and a wrong time it may hold slots that it has signed twice, which no other node has seen.
/// The gateways compare a thinned import's runs, most of which no other node gets.
pub fn is_audited(context: &Context, key: KeyId) -> bool {
    let directory = &context.replica.directory;
    key.unit != context.get_own_unit()
        && directory.get_proof(key).is_none()
        && !directory.is_thinned(key.unit)
}

/// Returns the slots in which a run that overlaps `span` can end.
pub fn get_overlap_slots(span: &RunSpan) -> Range<Slot> {
    span.first_slot..span.last_slot.saturating_add(MAX_RUN_LENGTH as Slot)
}

/// Calls `visit` with each span, the held runs that overlap it up to the first that reaches its last
/// slot, and their encoded bundles. It decodes a bundle once at most.
pub fn visit_overlapping_runs<'a>(
    context: &'a Context,
    spans: impl Iterator<Item = RunSpan>,
    mut visit: impl FnMut(RunSpan, &Run, &'a [u8]),
) {
    let mut pending = BTreeMap::<KeyId, Vec<RunSpan>>::new();
    let mut slots = BTreeSet::new();
    for span in spans {
        pending.entry(span.key).or_default().push(span);
        slots.extend(get_overlap_slots(&span));
    }
    for slot in slots {
        let is_near = |span: &RunSpan| get_overlap_slots(span).contains(&slot);
        let is_pending = |key| (pending.get(&key)).is_some_and(|spans| spans.iter().any(is_near));
        let mut found_keys = Vec::new();
        for (bytes, bundle) in find_bundles(context, slot..=slot, is_pending) {
            for run in bundle
                .runs()
                .iter()
                .filter(|run| is_pending(run.certificate.key))
            {
                let held = RunSpan::new(run);
                (pending[&held.key].iter())
                    .filter(|span| span.first_slot <= slot && held.first_slot <= span.last_slot)
                    .for_each(|span| visit(*span, run, bytes));
                found_keys.push(held.key);
            }
        }
        for key in found_keys {
            (pending.entry(key).or_default()).retain(|span| span.last_slot > slot);
        }
        pending.retain(|_, spans| !spans.is_empty());
        if pending.is_empty() {
            break;
        }
    }
}

/// Proves each conflict between `bundle`, which need not be verified, and the history. With evicted
/// bundles, that happens once they are reloaded.
pub fn compare_with_history(
    context: &mut View<impl Writes<Outputs> + Writes<Random> + Writes<Replica>>,
    bundle: &Bundle,
    encoded: &[u8],
) {
    compare_with_memory(context, bundle, encoded);
    let slots = get_conflict_slots(bundle);
    context.replica.history.request_reload(
        std::iter::once(*slots.start()..slots.end().saturating_add(1)),
        Some(bundle.runs().iter().map(|run| run.certificate.key.unit)),
        || ReloadReason::Bundle(encoded.into()),
    );
}

/// As `compare_with_history`, for the bundles that are in memory.
pub fn compare_with_memory(
    context: &mut View<impl Writes<Outputs> + Writes<Random> + Writes<Replica>>,
    bundle: &Bundle,
    encoded: &[u8],
) {
    let slots = get_conflict_slots(bundle);
    let mut conflicts = Vec::new();
    for (bytes, held) in find_bundles(context, slots, |key| bundle.find_run(key).is_some()) {
        for run in bundle.runs() {
            let mut held_updates = held
                .find_run(run.certificate.key)
                .into_iter()
                .flat_map(|held| &held.updates);
            if held_updates.any(|held| run.updates.iter().any(|update| is_conflict(held, update))) {
                conflicts.push((run.certificate.key, bytes.to_vec()));
            }
        }
    }
    for (key, held) in conflicts {
        // If one proof fails, `bundle` is forged and so are the others.
        if !try_prove(context, key, &[&held, encoded]) {
            break;
        }
    }
}

/// Returns the slots in which a run that conflicts with one of `bundle` can end.
fn get_conflict_slots(bundle: &Bundle) -> RangeInclusive<Slot> {
    let first_updates = bundle.runs().iter().map(|run| run.updates[0].update());
    let first_slot = first_updates
        .map(|update| {
            let link_slot = update.previous.map_or(update.slot, |link| link.slot);
            link_slot.max(update.slot.saturating_sub(MAX_LINK_SLOT_COUNT))
        })
        .min();
    first_slot.unwrap_or(0)..=bundle.slot().saturating_add(MAX_RUN_LENGTH as Slot - 1)
}

/// Returns the held bundles of `slots` that have an expected key.
pub fn find_bundles(
    context: &View<impl Reads<Replica>>,
    slots: RangeInclusive<Slot>,
    is_expected: impl Fn(KeyId) -> bool,
) -> Vec<(&[u8], Bundle)> {
    let has_key = |bytes: &&[u8]| {
        decode_bundle_header(bytes).is_some_and(|header| header.keys.into_iter().any(&is_expected))
    };
    let bundles = context.replica.history.iter_bundles(slots).filter(has_key);
    bundles
        .filter_map(|bytes| Some((bytes, context.decode_bundle(bytes).ok()?)))
        .collect()
}
