//! The form in which the replica holds a bundle, so that it shares the bytes that go on air.

use firemesh_types::Slot;

pub type ItemId = u32;

/// The first byte of a bundle's item.
pub const BUNDLE: u8 = 0;

pub fn encode_bundle_item(encoded_bundle: &[u8]) -> Vec<u8> {
    [&[BUNDLE], encoded_bundle].concat()
}

/// Precedes a bundle that is passed on as a report under a retired key. No slot number is encoded so.
const REPORT_MARKER: [u8; 7] = [255, 255, 255, 255, 255, 255, 254];

pub fn encode_report_item(encoded_bundle: &[u8]) -> Vec<u8> {
    [&[BUNDLE][..], &REPORT_MARKER, encoded_bundle].concat()
}

/// Returns the encoded bundle, or `None` if `item` is no report.
pub fn decode_report_item(item: &[u8]) -> Option<&[u8]> {
    item.strip_prefix(&[BUNDLE])?.strip_prefix(&REPORT_MARKER)
}

/// Precedes a bundle that is older than its slot says. No slot number is encoded so.
const AGE_OFFSET_MARKER: [u8; 7] = [255; 7];
/// They follow the offset, and are ignored.
const RESERVED_BYTES: [u8; 8] = [0; 8];

/// Returns the item of a bundle that is `slot_count` older than its slot. No signature covers that.
pub fn encode_offset_item(encoded_bundle: &[u8], slot_count: Slot) -> Vec<u8> {
    let count_bytes = slot_count.to_be_bytes();
    match slot_count {
        0 => encode_bundle_item(encoded_bundle),
        _ => [
            &[BUNDLE][..],
            &AGE_OFFSET_MARKER,
            &count_bytes,
            &RESERVED_BYTES,
            encoded_bundle,
        ]
        .concat(),
    }
}

/// Returns the age offset of any bundle item in slots, and its encoded bundle.
pub fn split_bundle_item(item: &[u8]) -> (Slot, &[u8]) {
    let split_offset = || {
        let (count, rest) = item[1..]
            .strip_prefix(&AGE_OFFSET_MARKER)?
            .split_first_chunk()?;
        Some((
            Slot::from_be_bytes(*count),
            rest.get(RESERVED_BYTES.len()..)?,
        ))
    };
    (split_offset().filter(|(slot_count, _)| *slot_count > 0))
        .unwrap_or_else(|| (0, decode_report_item(item).unwrap_or(&item[1..])))
}
