//! The stored form of verified bundles: version 2 of the history segments and of the silent heads.
//!
//! A file is [`FILE_HEADER`] and any number of entries. An entry is a 16-bit length and the result of
//! [`crate::encode_bundle`]. Files are appended to, so the last entry may be torn. A reader verifies
//! each bundle again before it relies on it.
//!
//! A history segment may end with time marks. They are read from the end, so a torn entry hides none.

pub mod version_1;

use firemesh_types::Slot;

pub const FILE_HEADER: [u8; 1] = [2];
/// The length of a time mark's entry.
pub const TIME_MARK_BYTES: usize = 18;
/// The entry's length, and bytes that begin no bundle.
const TIME_MARK_PREFIX: [u8; 9] = [16, 0, 255, 255, 255, 255, 255, 255, 254];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeMark {
    /// The segment is of a time that was ahead, until a jump back to this slot. If the mark is alone in
    /// its segment, so are those that were archived before it.
    Abandoned(Slot),
    /// The jump back to this slot was the error. The mark is alone in its segment.
    Undone(Slot),
}

impl TimeMark {
    /// Returns the entry to append to a segment.
    pub fn encode(self) -> Vec<u8> {
        let (kind, slot) = match self {
            Self::Abandoned(slot) => (0, slot),
            Self::Undone(slot) => (1, slot),
        };
        [&TIME_MARK_PREFIX[..], &[kind], &slot.to_le_bytes()].concat()
    }

    fn decode(entry: &[u8]) -> Option<Self> {
        let (kind, slot) = entry.strip_prefix(&TIME_MARK_PREFIX)?.split_first()?;
        let slot = Slot::from_le_bytes(slot.try_into().ok()?);
        [Self::Abandoned(slot), Self::Undone(slot)]
            .get(usize::from(*kind))
            .copied()
    }
}

/// Returns a segment without its time marks, and those.
pub fn split_time_marks(file: &[u8]) -> (&[u8], Vec<TimeMark>) {
    let marks = Vec::from_iter(file.rchunks(TIME_MARK_BYTES).map_while(TimeMark::decode));
    (&file[..file.len() - marks.len() * TIME_MARK_BYTES], marks)
}

pub fn append_entry(file: &mut Vec<u8>, encoded_bundle: &[u8]) {
    file.extend((encoded_bundle.len() as u16).to_le_bytes());
    file.extend(encoded_bundle);
}

/// Returns the encoded bundles of `file`, or `None` if it has another version.
pub fn read_entries(file: &[u8]) -> Option<impl Iterator<Item = &[u8]>> {
    let mut remainder = split_time_marks(file).0.strip_prefix(&FILE_HEADER)?;
    Some(std::iter::from_fn(move || {
        let (length, body) = remainder.split_first_chunk()?;
        let entry;
        (entry, remainder) = body.split_at_checked(u16::from_le_bytes(*length).into())?;
        Some(entry)
    }))
}
