//! A bundle that was signed under a time that was ahead, with that error in slots: its shift.
//!
//! It takes the place of an encoded bundle, in an item and in the file of silent heads. No signature
//! covers the shift, which can only make the updates older.

use std::ops::Range;

use firemesh_log::decode_bundle_slot;
use firemesh_replica::item::{decode_report_item, encode_bundle_item};
use firemesh_types::Slot;

/// No slot number is encoded so.
const MARKER: [u8; 7] = [u8::MAX; 7];

/// Returns the shift, the first abandoned slot and the encoded bundle, or `None` for a plain item.
fn decode_shifted_item(item: &[u8]) -> Option<(Slot, Slot, &[u8])> {
    let (shift, rest) = item[1..].strip_prefix(&MARKER)?.split_first_chunk()?;
    let (first_slot, encoded) = rest.split_first_chunk()?;
    let (shift, first_slot) = (
        Slot::from_be_bytes(*shift),
        Slot::from_be_bytes(*first_slot),
    );
    (shift > 0).then_some((shift, first_slot, encoded))
}

/// Returns the shift of a bundle item, which is 0 for a plain one and a report, and its encoded bundle.
pub fn split_bundle_item(item: &[u8]) -> (Slot, &[u8]) {
    match decode_shifted_item(item) {
        Some((shift, _, encoded)) => (shift, encoded),
        None => (0, decode_report_item(item).unwrap_or(&item[1..])),
    }
}

/// Returns the slots before the bundle's that its units signed under the same time. A run in them is
/// older than the bundle, although it may lie above the shifted slot. Empty for a plain item.
pub fn decode_abandoned_slots(item: &[u8]) -> Range<Slot> {
    decode_shifted_item(item).map_or(0..0, |(_, first_slot, encoded)| {
        first_slot..decode_bundle_slot(encoded).unwrap_or(0)
    })
}

/// Returns the bundle item with `slot_count` added to its shift. `first_slot` starts the abandoned
/// slots of a plain item.
pub fn shift_bundle_item(item: &[u8], slot_count: Slot, first_slot: Slot) -> Vec<u8> {
    let (shift, first_slot, encoded) =
        decode_shifted_item(item).unwrap_or((0, first_slot, &item[1..]));
    encode_shifted_item(shift.saturating_add(slot_count), first_slot, encoded)
}

/// The inverse of `shift_bundle_item`. One remaining slot is the difference of two measurements of one jump.
pub fn reduce_bundle_shift(item: &[u8], slot_count: Slot) -> Vec<u8> {
    let (shift, first_slot, encoded) = decode_shifted_item(item).unwrap_or((0, 0, &item[1..]));
    let shift = shift.saturating_sub(slot_count);
    encode_shifted_item(if shift > 1 { shift } else { 0 }, first_slot, encoded)
}

fn encode_shifted_item(shift: Slot, first_slot: Slot, encoded: &[u8]) -> Vec<u8> {
    if shift == 0 {
        return encode_bundle_item(encoded);
    }
    let slots = [shift, first_slot].map(Slot::to_be_bytes);
    encode_bundle_item(&[&MARKER[..], slots.as_flattened(), encoded].concat())
}
