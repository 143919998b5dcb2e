//! The stored form of verified bundles: version 2 of the history segments and of the silent heads.
//!
//! A file is [`FILE_HEADER`] and any number of entries. An entry is a 16-bit length and the result of
//! [`crate::encode_bundle`]. Files are appended to, so the last entry may be torn. A reader verifies
//! each bundle again before it relies on it.

pub const FILE_HEADER: [u8; 1] = [2];

pub fn append_entry(file: &mut Vec<u8>, encoded_bundle: &[u8]) {
    file.extend((encoded_bundle.len() as u16).to_le_bytes());
    file.extend(encoded_bundle);
}

/// Returns the encoded bundles of `file`, or `None` if it has another version.
pub fn read_entries(file: &[u8]) -> Option<impl Iterator<Item = &[u8]>> {
    let mut remainder = file.strip_prefix(&FILE_HEADER)?;
    Some(std::iter::from_fn(move || {
        let (length, body) = remainder.split_first_chunk()?;
        let entry;
        (entry, remainder) = body.split_at_checked(u16::from_le_bytes(*length).into())?;
        Some(entry)
    }))
}
