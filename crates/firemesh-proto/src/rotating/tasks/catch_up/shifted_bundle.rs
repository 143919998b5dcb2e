//! A bundle that was signed under a time that was ahead, with that error in slots: its shift.
//!
//! It takes the place of an encoded bundle, in an item and in the file of silent heads. No signature
//! covers the shift, which can only make the updates older.

use firemesh_types::Slot;

use crate::rotating::wire::item::encode_bundle_item;

/// No slot number is encoded so.
const MARKER: [u8; 7] = [u8::MAX; 7];

/// Returns the shift of a bundle item, which is 0 for a plain one, and its encoded bundle.
pub fn split_bundle_item(item: &[u8]) -> (Slot, &[u8]) {
    let body = &item[1..];
    let parts = (body.strip_prefix(&MARKER)).and_then(<[u8]>::split_first_chunk);
    (parts.map(|(shift, encoded)| (Slot::from_be_bytes(*shift), encoded)))
        .filter(|(shift, _)| *shift > 0)
        .unwrap_or((0, body))
}

/// Returns the bundle item with `slot_count` added to its shift.
pub fn shift_bundle_item(item: &[u8], slot_count: Slot) -> Vec<u8> {
    let (shift, encoded) = split_bundle_item(item);
    match shift.saturating_add(slot_count) {
        0 => item.to_vec(),
        shift => encode_bundle_item(&[&MARKER[..], &shift.to_be_bytes(), encoded].concat()),
    }
}
