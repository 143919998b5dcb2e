//! Takes silent heads that were signed under a time that was ahead.
//!
//! Such a head has its signed slot less its shift, in the ledger and in the picture. So it is
//! reconciled like any other, keeps its true age, and replaces no update of the corrected time.

use std::ops::Range;
use std::sync::Arc;

use firemesh_dissemination::context::{Context, Received};
use firemesh_log::{Bundle, Run, VerifiedBundle};
use firemesh_replica::ledger::{Head, HeadItem};
use firemesh_types::{Slot, UnitId};

use crate::parameters::LIVE_MS;
use crate::tasks::catch_up::shifted_bundle::{decode_abandoned_slots, split_bundle_item};
use crate::tasks::fork_search::compare_with_history;

pub fn has_newer_shifted_run(context: &Context, bundle: &Bundle, item: &Received) -> bool {
    (bundle.runs().iter()).any(|run| is_newer_head(context, run, item))
}

/// Returns one of the units whose head the bundle now is.
pub fn accept_shifted_bundle(
    context: &mut Context,
    bundle: &VerifiedBundle,
    item: &Received,
) -> Option<UnitId> {
    let (shift, encoded) = split_bundle_item(&item.bytes);
    compare_with_history(context, bundle, encoded);
    let head_item = Arc::new(HeadItem {
        id: item.id,
        member_count: bundle.runs().len(),
        bytes: item.bytes.clone(),
    });
    let replaced_slots = get_replaced_slots(context, item);
    let mut head_unit = None;
    for run in bundle.runs() {
        if is_newer_head(context, run, item) {
            context.replica.ledger.set_head(Head {
                key: run.certificate.key,
                slot: bundle.slot() - shift,
                first_slot: bundle.slot(),
                received_slot: 0,
                run_length: run.updates.len() as u8,
                hash: *run.head().hash(),
                item: head_item.clone(),
            });
            (context.replica).restore_shifted_run(
                run,
                (shift, &replaced_slots),
                item.sender.is_none(),
                &mut context.outputs,
            );
            head_unit = Some(run.certificate.key.unit);
        }
    }
    head_unit
}

/// Returns whether `run` has no shift, but precedes the unit's shifted head under the same time,
/// or its head of a time that was behind.
/// The abandoned slots are only a neighbour's claim, so they never refuse a live run.
pub fn is_before_shifted_head(context: &Context, run: &Run) -> bool {
    let (key, slot) = (run.certificate.key, run.head().slot());
    context.get_slot_age_ms(slot) >= LIVE_MS
        && (context.replica.ledger.is_superseded(key, slot)
            || context
                .replica
                .ledger
                .get_head(key.unit)
                .is_some_and(|head| {
                    head.key == key && decode_abandoned_slots(&head.item.bytes).contains(&slot)
                }))
}

/// Returns the slots of the runs without a shift that `item` replaces. A neighbour's item replaces
/// them only once its signed slot is silent, when it would do so without its shift too.
fn get_replaced_slots(context: &Context, item: &Received) -> Range<Slot> {
    let slots = decode_abandoned_slots(&item.bytes);
    let is_silent = slots.end < context.timing.get_silence_cutoff(context.time.slot);
    if is_silent || item.sender.is_none() {
        slots
    } else {
        0..0
    }
}

/// A shift is only a neighbour's claim, so it never affects a unit that is live or a run that the
/// node holds without one.
fn is_newer_head(context: &Context, run: &Run, item: &Received) -> bool {
    let (key, shift) = (run.certificate.key, split_bundle_item(&item.bytes).0);
    let slot = run.head().slot().saturating_sub(shift);
    let is_newer = |head: &Head| match head.key == key {
        true => {
            head.slot < slot
                || split_bundle_item(&head.item.bytes).0 == 0
                    && get_replaced_slots(context, item).contains(&head.slot)
        }
        false => context.replica.directory.is_current(key),
    };
    (1..context.timing.get_silence_cutoff(context.time.slot)).contains(&slot)
        && context
            .replica
            .ledger
            .get_head(key.unit)
            .is_none_or(is_newer)
}
