//! The form in which the replica holds a bundle, so that it shares the bytes that go on air.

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
