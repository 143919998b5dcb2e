//! Takes silent heads that were signed under a time that was ahead.
//!
//! Such a head has its signed slot less its shift, in the ledger and in the picture. So it is
//! reconciled like any other, keeps its true age, and replaces no update of the corrected time.

use std::sync::Arc;

use firemesh_log::{Bundle, Run, VerifiedBundle};
use firemesh_types::{Slot, UnitId};

use super::shifted_bundle::split_bundle_item;
use crate::rotating::context::{Context, Received};
use crate::rotating::state::ledger::{Head, HeadItem};
use crate::rotating::tasks::fork_search::compare_with_history;

pub fn has_newer_shifted_run(context: &Context, bundle: &Bundle, shift: Slot) -> bool {
    (bundle.runs().iter()).any(|run| is_newer_head(context, run, shift))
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
    let mut head_unit = None;
    for run in bundle.runs() {
        if is_newer_head(context, run, shift) {
            context.ledger.set_head(Head {
                key: run.certificate.key,
                slot: bundle.slot() - shift,
                run_length: run.updates.len() as u8,
                hash: *run.head().hash(),
                item: head_item.clone(),
            });
            (context.replica).restore_shifted_run(
                run,
                shift,
                item.sender.is_none(),
                &mut context.outputs,
            );
            head_unit = Some(run.certificate.key.unit);
        }
    }
    head_unit
}

/// A shift is only a neighbour's claim, so it never affects a unit that is live or a run that the
/// node holds without one.
fn is_newer_head(context: &Context, run: &Run, shift: Slot) -> bool {
    let (key, directory) = (run.certificate.key, &context.replica.directory);
    let slots = context.ledger.get_head_slot(key.unit, directory) + 1
        ..context.timing.get_silence_cutoff(context.time.slot);
    directory.is_current(key) && slots.contains(&run.head().slot().saturating_sub(shift))
}
