//! Notices an external radio that repeats broadcasts and passes every copy on.

use super::envelope::Tag;

const WINDOW_LENGTH: usize = u128::BITS as usize;
/// A repeater doubles most datagrams. A few copies may be a link-layer retry.
const MIN_DUPLICATE_COUNT: u32 = u128::BITS / 8;

pub(super) struct DuplicateDetector {
    /// Half of each recent datagram's tag, in a ring. A flood searches it 20,000 times a second.
    tags: [u32; WINDOW_LENGTH],
    next_index: usize,
    /// For each recent datagram, whether an earlier one had the same tag.
    duplicate_mask: u128,
}

impl Default for DuplicateDetector {
    fn default() -> Self {
        Self {
            tags: [0; WINDOW_LENGTH],
            next_index: 0,
            duplicate_mask: 0,
        }
    }
}

impl DuplicateDetector {
    /// `tag` is that of an authentic datagram.
    pub fn add_tag(&mut self, tag: Tag) {
        let tag = tag as u32;
        self.duplicate_mask = self.duplicate_mask << 1 | u128::from(self.tags.contains(&tag));
        self.tags[self.next_index] = tag;
        self.next_index = (self.next_index + 1) % WINDOW_LENGTH;
    }

    pub fn has_many_duplicates(&self) -> bool {
        self.duplicate_mask.count_ones() >= MIN_DUPLICATE_COUNT
    }
}
