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
/// Precedes a bundle that is older than its slot says. No slot number is encoded so.
const AGE_OFFSET_MARKER: [u8; 7] = [255; 7];
/// They follow the offset, and are ignored.
const RESERVED_BYTES: [u8; 8] = [0; 8];

/// What an item says about its bundle. No signature covers it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Wrapper {
    /// The bundle is older than its slot by this.
    pub offset_slot_count: Slot,
    /// The bundle is passed on as a report under a retired key.
    pub is_report: bool,
}

impl Wrapper {
    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    pub fn encode_item(self, encoded_bundle: &[u8]) -> Vec<u8> {
        let mut item = vec![BUNDLE];
        if self.offset_slot_count > 0 {
            item.extend(AGE_OFFSET_MARKER);
            item.extend(self.offset_slot_count.to_be_bytes());
            item.extend(RESERVED_BYTES);
        }
        if self.is_report {
            item.extend(REPORT_MARKER);
        }
        item.extend(encoded_bundle);
        item
    }
}

/// Returns the wrapper of any bundle item, and its encoded bundle.
pub fn split_bundle_item(item: &[u8]) -> (Wrapper, &[u8]) {
    let split_offset = || {
        let (count, rest) = item[1..]
            .strip_prefix(&AGE_OFFSET_MARKER)?
            .split_first_chunk()?;
        Some((
            Slot::from_be_bytes(*count),
            rest.get(RESERVED_BYTES.len()..)?,
        ))
    };
    let (offset_slot_count, rest) =
        (split_offset().filter(|(slot_count, _)| *slot_count > 0)).unwrap_or((0, &item[1..]));
    let report = rest.strip_prefix(&REPORT_MARKER);
    let wrapper = Wrapper {
        offset_slot_count,
        is_report: report.is_some(),
    };
    (wrapper, report.unwrap_or(rest))
}
