//! The form in which the replica holds a bundle, so that it shares the bytes that go on air.

pub type ItemId = u32;

/// The first byte of a bundle's item.
pub const BUNDLE: u8 = 0;

pub fn encode_bundle_item(encoded_bundle: &[u8]) -> Vec<u8> {
    [&[BUNDLE], encoded_bundle].concat()
}
