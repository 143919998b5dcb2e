//! Completes the driver's health report with the radio's state, and limits its airtime.

use firemesh_dissemination::define_context;
use firemesh_types::{Ms, UnitHealth};

define_context! {
    read: [Load],
    write: [Replica],
}

/// The most that the whole fleet's reports take of the channel.
const HEALTH_SHARE: f64 = 0.007;
const REPORT_BYTES: f64 = 6.0;
/// At the design loss of 40%.
const COPY_COUNT: f64 = 1.0 / 0.6;
/// Until then the node has not heard all of its neighbours.
const LISTEN_MS: Ms = 4000;

/// Hands `health` to the node's log, which signs it with a checkpoint.
pub fn offer_health(context: &mut Context, health: UnitHealth) {
    if context.get_uptime_ms() < LISTEN_MS {
        return;
    }
    let (load, unit_count) = (
        &context.load,
        context.replica.directory.iter_current().count(),
    );
    // One uplink, and a push by each forwarder.
    let fleet_bytes =
        unit_count as f64 * REPORT_BYTES * COPY_COUNT * (1.0 + load.forwarder_set_size);
    let interval_ms = 1000.0 * fleet_bytes / (HEALTH_SHARE * load.get_bytes_per_s());
    let slot_count = context.timing.count_slots(interval_ms as Ms);
    context.replica.own_log.set_health(health, slot_count);
}
