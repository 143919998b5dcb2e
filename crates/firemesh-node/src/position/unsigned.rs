//! The receiver's newest fix, while the own unit's signed entry does not show it.

use firemesh_alerts::{AgedFix, UnsignedFix, compute_fix_age_ms};
use firemesh_types::{Monotonic, SigningState, Trust};

use crate::shared::NodeState;

/// A fix is signed within this time and two slots.
const MAX_SIGNING_DELAY_MS: u64 = 2000;
/// From a fix's time until it is read, at most.
const MAX_SOURCE_DELAY_MS: u64 = 3000;
/// Two fixes this close, beyond the way travelled between them, are one device's.
const SAME_POSITION_RADIUS_M: f64 = 10.0;

/// Returns whether the newest fix's time contradicts the node's, as a faulty or spoofed receiver's
/// does. Such a fix may raise an alert, but neither clears one nor moves the unit on the map.
pub(crate) fn is_newest_fix_misdated(state: &NodeState, now: Monotonic) -> bool {
    let newest_fix = state
        .position_source
        .as_ref()
        .and_then(|health| health.newest_fix);
    (newest_fix.zip(state.get_gnss_time_ms(now))).is_some_and(|((read_at, fix), now_ms)| {
        let read_time_ms = now_ms - (now - read_at).as_millis() as i64;
        read_time_ms.abs_diff(fix.time_ms) > MAX_SOURCE_DELAY_MS
    })
}

pub(crate) fn find_unsigned_fix(state: &NodeState, now: Monotonic) -> Option<UnsignedFix> {
    let (read_at, fix) = state.position_source.as_ref()?.newest_fix?;
    let now_ms = state.get_gnss_time_ms(now);
    // A source that delivers old epochs must not pass for current.
    let dated_age_ms = now_ms.map_or(0, |now_ms| (now_ms - fix.time_ms).max(0) as u64);
    let age_ms = dated_age_ms.max((now - read_at).as_millis() as u64);

    let entry = state.units.get(state.own_unit.to_index())?.as_ref()?.entry;
    // Otherwise the entry may be that of a clone or of the replacement device.
    let is_own_entry = state.status.signing != SigningState::KeyRetired
        && entry.is_none_or(|entry| entry.trust == Trust::Trusted);
    let signed = entry.and_then(|entry| {
        let age_ms = compute_fix_age_ms(&entry, state.slot_ms, now_ms?)?;
        (entry.report.fix).map(|fix| AgedFix { fix, age_ms })
    });
    let max_delay_ms = MAX_SIGNING_DELAY_MS + 2 * u64::from(state.slot_ms);
    let velocity_mps = fix.to_gnss_fix().ground_velocity_mps;
    let speed_mps = velocity_mps.map_or(0.0, |[north, east]| north.hypot(east));
    let radius_m = SAME_POSITION_RADIUS_M + speed_mps * max_delay_ms as f64 / 1000.0;
    let is_shown = signed.is_some_and(|signed| {
        signed.age_ms.abs_diff(age_ms) <= max_delay_ms
            && (is_own_entry || signed.fix.compute_distance_m(&fix) <= radius_m)
    });
    (!is_shown).then(|| UnsignedFix {
        aged_fix: AgedFix { fix, age_ms },
        supersedes_entry: is_own_entry
            && !is_newest_fix_misdated(state, now)
            && signed.is_none_or(|signed| age_ms < signed.age_ms),
    })
}
