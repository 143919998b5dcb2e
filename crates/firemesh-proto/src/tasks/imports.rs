//! How every node treats the units of other nets, whose runs a gateway puts on the radio.
//!
//! They share no channel with the node, so they count neither as load nor as late. If they are too many
//! for `IMPORT_SHARE`, gateways skip runs, and their heads are silent only after a longer time.

use firemesh_dissemination::define_context;
use firemesh_dissemination::state::load::{IMPORT_SHARE, estimate_forwarder_set_size};
use firemesh_dissemination::view::parts::Replica;
use firemesh_dissemination::view::{Reads, View};
use firemesh_log::Bundle;
use firemesh_types::Slot;

use crate::parameters::*;

define_context! {
    read: [],
    write: [Load, Replica],
}

/// Bounds how long a node waits for the last run of a silent unit, if it has missed the gateway's push.
const MAX_IMPORT_DELAY_S: f64 = 10.0;
/// For this long the signing interval leaves room for a unit that has stopped arriving, as in an outage
/// of the backhaul.
const RESERVATION_MS: Ms = 120_000;
/// Forwarders send by expiry, so this puts imports behind the net's own bundles, and leaves time for repairs.
const EXTRA_LIFETIME_MS: Ms = 1400;

/// Call it once in each round. Returns the number of enrolled units on the node's own net.
pub fn update_import_load(context: &mut Context) -> usize {
    let (replica, load) = (&mut context.replica, &mut context.load);
    let directory = &mut replica.directory;
    let imported = (directory.iter_current()).filter(|unit| directory.is_imported(*unit));
    let imported_count = imported.count();
    let local_count = directory.iter_current().count() - imported_count;
    // All nodes of a net must agree on the delay, so it follows the roster and no measurement.
    let cycle_s = load.get_import_cost_s(imported_count, estimate_forwarder_set_size(local_count))
        / IMPORT_SHARE;
    let delay_s = match cycle_s < 1.0 {
        true => 0.0,
        false => cycle_s.ceil().min(MAX_IMPORT_DELAY_S),
    };
    directory.import_delay_slot_count = context.timing.count_slots(1000 * delay_s as Ms);
    let oldest_slot =
        (context.time.slot).saturating_sub(context.timing.count_slots(RESERVATION_MS));
    load.imported_unit_count = (replica.ledger.iter_heads())
        .filter(|head| directory.is_imported(head.key.unit) && head.slot >= oldest_slot)
        .count();
    local_count
}

pub fn is_imported_bundle(context: &View<impl Reads<Replica>>, bundle: &Bundle) -> bool {
    (bundle.runs().iter()).all(|run| {
        context
            .replica
            .directory
            .is_imported(run.certificate.key.unit)
    })
}

/// Returns the age up to which an imported bundle is forwarded. An older one is reconciled.
pub fn get_import_lifetime_ms(context: &View<impl Reads<Replica>>) -> Ms {
    SILENCE_MS + context.replica.directory.import_delay_slot_count as Ms * context.timing.slot_ms
}

/// Returns the slot whose forwarders forward an imported bundle of `slot`, and its expiry.
pub fn schedule_import(context: &View<impl Reads<Replica>>, slot: Slot) -> (Slot, Ms) {
    match LIVE_MS - context.get_slot_age_ms(slot) {
        remaining_ms @ 1.. => (slot, context.now_ms + remaining_ms + EXTRA_LIFETIME_MS),
        // The forwarder set of its own slot is gone.
        _ => (context.time.slot, context.now_ms + LIVE_MS),
    }
}
