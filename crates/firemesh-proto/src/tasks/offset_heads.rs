//! Heads that were signed under a time that was ahead, and so travel with an age offset.
//!
//! The offset only makes a head older. It is reconciled like any other, and signed data orders it.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_dissemination::context::Received;
use firemesh_dissemination::define_context;
use firemesh_dissemination::view::parts::Replica;
use firemesh_dissemination::view::{Reads, View, Writes};
use firemesh_dissemination::wire::item::compute_item_id;
use firemesh_log::{Run, VerifiedBundle};
use firemesh_replica::item::{encode_offset_item, split_bundle_item};
use firemesh_replica::ledger::{Head, HeadItem};
use firemesh_types::{Slot, UnitId};

use crate::tasks::catch_up::CatchUp;
use crate::tasks::forks::compare_with_history;

define_context! {
    read: [],
    write: [Outputs, Random, Replica],
}

/// Returns whether `run` is newer than its unit's head, or is that head with a lower offset.
pub fn is_useful_offset_run(
    context: &View<impl Reads<Replica>>,
    run: &Run,
    slot_count: Slot,
) -> bool {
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
pub fn accept_offset_bundle(
    context: &mut Context,
    catch_up: &mut CatchUp,
    bundle: &VerifiedBundle,
    item: &Received,
) -> Option<UnitId> {
    let (slot_count, encoded) = split_bundle_item(&item.bytes);
    compare_with_history(context, bundle, encoded);
    let head_item = Arc::new(HeadItem {
        id: item.id,
        member_count: bundle.runs().len(),
        bytes: item.bytes.clone(),
    });
    let mut head_unit = None;
    for (run_index, run) in bundle.runs().iter().enumerate() {
        if is_useful_offset_run(context, run, slot_count) {
            let (replica, outputs) = (&mut context.replica, &mut context.outputs);
            replica.ledger.set_head(Head::new(run, head_item.clone()));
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
pub fn update_head_offsets(context: &mut View<impl Writes<Replica>>) {
    let (replica, mut items) = (&mut context.replica, BTreeMap::new());
    for mut head in Vec::from_iter(replica.ledger.iter_heads().cloned()) {
        let slot_count = replica.count_offset_slots(head.key.unit, head.signed_slot);
        let item = items.entry((head.item.id, slot_count)).or_insert_with(|| {
            let bytes = encode_offset_item(split_bundle_item(&head.item.bytes).1, slot_count);
            Arc::new(HeadItem {
                id: compute_item_id(&bytes),
                member_count: head.item.member_count,
                bytes: bytes.into(),
            })
        });
        (head.slot, head.item) = (head.signed_slot.saturating_sub(slot_count), item.clone());
        replica.ledger.set_head(head);
    }
}
