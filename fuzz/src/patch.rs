//! Small edits of valid bytes, which get further into a parser than bytes made from nothing.

use arbitrary::Arbitrary;

#[derive(Arbitrary, Debug)]
pub struct Patch {
    offset: u16,
    removed_length: u8,
    inserted: Vec<u8>,
}

pub fn apply_patches(bytes: &[u8], patches: &[Patch]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for patch in patches {
        let start = usize::from(patch.offset) % (bytes.len() + 1);
        let end = bytes.len().min(start + usize::from(patch.removed_length));
        bytes.splice(start..end, patch.inserted.iter().copied());
    }
    bytes
}

/// Returns the element that a fuzzed `index` selects, counted from the end.
pub fn select_element<T>(elements: &[T], index: u8) -> Option<&T> {
    let distance = usize::from(index).checked_rem(elements.len())?;
    elements.iter().nth_back(distance)
}
