//! The age of an entry, computed so that it is never understated.

use firemesh_types::{PictureEntry, UnixMs};

/// Returns the age of the entry's position, or `None` without a position or with an unknown age.
///
/// A fix counts as no younger than the end of the slot that carries it.
pub fn compute_fix_age_ms(entry: &PictureEntry, slot_ms: u32, now_ms: UnixMs) -> Option<u64> {
    let slot_end_ms = compute_slot_start_ms(entry, slot_ms)?.checked_add(slot_ms.into())?;
    let time_ms = entry.report.fix?.time_ms.min(slot_end_ms);
    compute_elapsed_ms(entry, time_ms, slot_ms, now_ms)
}

/// Returns the time since the unit made the entry's update, or `None` if that is unknown.
pub fn compute_last_heard_ms(entry: &PictureEntry, slot_ms: u32, now_ms: UnixMs) -> Option<u64> {
    compute_elapsed_ms(
        entry,
        compute_slot_start_ms(entry, slot_ms)?,
        slot_ms,
        now_ms,
    )
}

fn compute_slot_start_ms(entry: &PictureEntry, slot_ms: u32) -> Option<UnixMs> {
    UnixMs::try_from(entry.sequence)
        .ok()?
        .checked_mul(slot_ms.into())
}

/// A time up to one slot ahead is clock error. Further ahead, one of the two clocks is wrong.
fn compute_elapsed_ms(
    entry: &PictureEntry,
    time_ms: UnixMs,
    slot_ms: u32,
    now_ms: UnixMs,
) -> Option<u64> {
    let elapsed_ms = (now_ms.checked_sub(time_ms)?).saturating_add_unsigned(entry.age_offset_ms);
    (elapsed_ms >= -i64::from(slot_ms)).then_some(elapsed_ms.max(0) as u64)
}
