//! The rate at which the addressees of an order may send their receipts.

use std::time::Duration;

use firemesh_dissemination::state::load::Load;

/// The share of the channel, beside what is idle. journal/messages.md has the effect of others.
const RECEIPT_SHARE: f64 = 0.1;
/// A receipt as an item, and the signed broadcast that carries it alone from its unit.
const ITEM_BYTES: f64 = 110.0;
const FRAME_BYTES: usize = 200;
/// At the design loss of 40%.
const COPY_COUNT: f64 = 1.0 / 0.6;

pub fn compute_receipt_spacing(load: &Load) -> Duration {
    let cost_bytes = COPY_COUNT * (load.get_cost(FRAME_BYTES) + ITEM_BYTES * load.plan_size);
    let share = RECEIPT_SHARE + load.idle_share;
    Duration::from_secs_f64(cost_bytes / (load.get_bytes_per_s() * share))
}
