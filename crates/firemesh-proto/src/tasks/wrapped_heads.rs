//! Heads that travel in a wrapper: with an age offset, if they were signed under a time that was
//! ahead, or as reports under a retired key.
//!
//! The offset only makes a head older. Each is reconciled like any other, and signed data orders it.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_dissemination::context::Received;
use firemesh_dissemination::define_context;
use firemesh_dissemination::view::parts::{Outputs, Replica};
use firemesh_dissemination::view::{Reads, View, Writes};
use firemesh_dissemination::wire::item::compute_item_id;
use firemesh_log::{Bundle, Run, VerifiedBundle};
use firemesh_replica::item::{Wrapper, split_bundle_item};
use firemesh_replica::ledger::{Head, HeadItem};
use firemesh_types::{KeyId, Slot, UnitId};

use crate::tasks::catch_up::CatchUp;
use crate::tasks::forks::compare_with_history;

define_context! {
    read: [],
    write: [Outputs, Random, Replica],
}

/// Returns whether `bundle` has a run that `accept_wrapped_bundle` would hold.
pub fn is_useful_wrapped_bundle(
    context: &View<impl Reads<Replica>>,
    wrapper: Wrapper,
    bundle: &Bundle,
) -> bool {
    bundle.runs().iter().any(|run| {
        !wrapper.is_report && is_useful_offset_run(context, run, wrapper.offset_slot_count)
            || is_useful_report(context, run, wrapper.offset_slot_count)
    })
}

/// Returns one of the units whose head or report the bundle now is.
pub fn accept_wrapped_bundle(
    context: &mut Context,
    catch_up: &mut CatchUp,
    bundle: &VerifiedBundle,
    item: &Received,
) -> Option<UnitId> {
    let (wrapper, encoded) = split_bundle_item(&item.bytes);
    let head_unit = match wrapper.is_report {
        true => None,
        false => accept_offset_bundle(context, catch_up, bundle, item),
    };
    head_unit.or(add_reports(
        context,
        bundle,
        wrapper.offset_slot_count,
        encoded,
    ))
}

/// Returns whether `run`, whose age offset is `slot_count`, would become its unit's report.
pub fn is_useful_report(context: &View<impl Reads<Replica>>, run: &Run, slot_count: Slot) -> bool {
    context.replica.is_later_report(run, slot_count)
        && run.head().slot().saturating_sub(slot_count) <= context.time.slot + 1
}

/// Holds the runs under retired keys that are later than their units' heads. Returns one of those units.
pub fn add_reports(
    context: &mut View<impl Writes<Outputs> + Writes<Replica>>,
    bundle: &VerifiedBundle,
    offset_slot_count: Slot,
    encoded: &[u8],
) -> Option<UnitId> {
    let wrapper = Wrapper {
        offset_slot_count,
        is_report: true,
    };
    let (mut item, mut report_unit) = (None, None);
    for run in bundle.runs() {
        if is_useful_report(context, run, offset_slot_count) {
            let item =
                item.get_or_insert_with(|| wrap_bundle(wrapper, encoded, bundle.runs().len()));
            (context.replica).add_report(run, item.clone(), &mut context.outputs);
            report_unit = Some(run.certificate.key.unit);
        }
    }
    report_unit
}

/// Returns whether `run` is newer than its unit's head, or is that head with a lower offset.
fn is_useful_offset_run(context: &View<impl Reads<Replica>>, run: &Run, slot_count: Slot) -> bool {
    let (replica, slot) = (
        &context.replica,
        run.head().slot().saturating_sub(slot_count),
    );
    let head = replica.ledger.get_head(run.certificate.key.unit);
    (1..=context.get_max_peer_slot()).contains(&slot)
        && match replica.compare_with_head(context.time, run, false) {
            Ordering::Less => false,
            Ordering::Equal => head.is_some_and(|head| head.slot < slot),
            Ordering::Greater => {
                head.is_none() || replica.may_replace_head(run.certificate.key, run.head())
            }
        }
}

/// Shows the new heads flagged. Returns one of the units whose head the bundle now is.
fn accept_offset_bundle(
    context: &mut Context,
    catch_up: &mut CatchUp,
    bundle: &VerifiedBundle,
    item: &Received,
) -> Option<UnitId> {
    let (wrapper, encoded) = split_bundle_item(&item.bytes);
    let slot_count = wrapper.offset_slot_count;
    compare_with_history(context, bundle, encoded);
    let head_item = Arc::new(HeadItem {
        id: item.id,
        member_count: bundle.runs().len(),
        bytes: item.bytes.clone(),
    });
    let mut head_unit = None;
    for (run_index, run) in bundle.runs().iter().enumerate() {
        if is_useful_offset_run(context, run, slot_count) {
            replace_head(context, Head::new(run, head_item.clone()));
            let (replica, outputs) = (&mut context.replica, &mut context.outputs);
            if item.sender.is_some() {
                replica.report_age_offset(run, slot_count, outputs);
            }
            replica.supersede_entry(context.time, run, false);
            replica.restore_offset_run(run, outputs);
            head_unit = Some(run.certificate.key.unit);
            // A slot that has not come gets no sequence number, or the unit's next ones would have none.
            match bundle.slot() <= context.time.slot {
                true => catch_up.observe_head(context, bundle, run_index),
                false => catch_up.remove_held_back(run.certificate.key.unit),
            }
        }
    }
    head_unit
}

/// Call it after a jump of the time, before any head is passed on.
pub fn update_head_offsets(context: &mut View<impl Writes<Outputs> + Writes<Replica>>) {
    let mut items = BTreeMap::new();
    // A head drops a report that is not later, so the reports go first.
    for mut head in Vec::from_iter(context.replica.ledger.iter_reports_and_heads().cloned()) {
        let slot_count = (context.replica).count_offset_slots(head.key.unit, head.signed_slot);
        let (mut wrapper, encoded) = split_bundle_item(&head.item.bytes);
        wrapper.offset_slot_count = slot_count;
        let item = (items.entry((head.item.id, slot_count)))
            .or_insert_with(|| wrap_bundle(wrapper, encoded, head.item.member_count));
        if !wrapper.is_report {
            (head.slot, head.item) = (head.signed_slot.saturating_sub(slot_count), item.clone());
            context.replica.ledger.set_head(head);
        } else {
            hold_report(context, head.key, item.clone());
        }
    }
}

/// Makes `head` its unit's. If it has no position, a head under an earlier key stays as the report.
pub fn replace_head(context: &mut View<impl Writes<Outputs> + Writes<Replica>>, head: Head) {
    let (ledger, directory) = (&context.replica.ledger, &context.replica.directory);
    if head.may_follow_last_position(directory)
        && let Some(latest) = ledger.get_latest_head(head.key.unit)
        && let (mut wrapper, encoded) = split_bundle_item(&latest.item.bytes)
        && latest.key.epoch < head.key.epoch
        && !std::mem::replace(&mut wrapper.is_report, true)
    {
        let (key, item) = (
            latest.key,
            wrap_bundle(wrapper, encoded, latest.item.member_count),
        );
        hold_report(context, key, item);
    }
    context.replica.ledger.set_head(head);
}

/// `item` has a verified run of `key`.
fn hold_report(
    context: &mut View<impl Writes<Outputs> + Writes<Replica>>,
    key: KeyId,
    item: Arc<HeadItem>,
) {
    if let Ok(bundle) = context.decode_bundle(split_bundle_item(&item.bytes).1)
        && let Some(run) = bundle.find_run(key)
    {
        (context.replica).add_report(run, item, &mut context.outputs);
    }
}

fn wrap_bundle(wrapper: Wrapper, encoded: &[u8], member_count: usize) -> Arc<HeadItem> {
    let bytes = wrapper.encode_item(encoded);
    Arc::new(HeadItem {
        id: compute_item_id(&bytes),
        member_count,
        bytes: bytes.into(),
    })
}

#[cfg(test)]
mod tests;
