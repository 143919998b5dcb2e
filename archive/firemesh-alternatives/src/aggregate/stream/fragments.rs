//! Cuts items into symbols and joins them again.
//!
//! A symbol is a sequence of fragments. Each belongs to a lane, so that a large item never delays
//! a position. A zero header ends the symbol, which makes the erasure code's padding harmless.

use std::collections::VecDeque;

/// Larger than any perimeter, proof or self-contained bundle.
pub const MAX_ITEM_BYTES: usize = 64 * 1024;
const HEADER_BYTES: usize = 2;
const MAX_FRAGMENT_BYTES: usize = 0xfff;
const FIRST_FLAG: u16 = 1 << 13;
const LAST_FLAG: u16 = 1 << 12;

/// By falling priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    /// New bundles, and the certificates and revocations that they depend on.
    Live,
    /// Proofs, and answers to pulls.
    Answer,
    /// Hop keys, perimeters and segment tips.
    Bulk,
}

#[derive(Default)]
pub struct Fragmenter {
    lanes: [LaneQueue; 3],
}

#[derive(Default)]
struct LaneQueue {
    items: VecDeque<Vec<u8>>,
    /// How much of the first item is sent.
    offset: usize,
    byte_count: usize,
}

impl Fragmenter {
    pub fn push_item(&mut self, lane: Lane, item: Vec<u8>) {
        let queue = &mut self.lanes[lane as usize];
        queue.byte_count += item.len();
        queue.items.push_back(item);
    }

    pub fn count_bytes(&self, lane: Lane) -> usize {
        self.lanes[lane as usize].byte_count
    }

    /// Appends fragments of `lane` until `symbol` has `max_length` bytes. Returns the bytes added.
    pub fn fill_symbol(&mut self, lane: Lane, symbol: &mut Vec<u8>, max_length: usize) -> usize {
        let (queue, initial_length) = (&mut self.lanes[lane as usize], symbol.len());
        while let Some(item) = queue.items.front()
            && symbol.len() + HEADER_BYTES < max_length
        {
            let rest = &item[queue.offset..];
            let length = rest
                .len()
                .min(max_length - symbol.len() - HEADER_BYTES)
                .min(MAX_FRAGMENT_BYTES);
            let (is_first, is_last) = (queue.offset == 0, length == rest.len());
            let flags = if is_first { FIRST_FLAG } else { 0 } | if is_last { LAST_FLAG } else { 0 };
            symbol.extend(((lane as u16) << 14 | flags | length as u16).to_be_bytes());
            symbol.extend(&rest[..length]);
            queue.byte_count -= length;
            queue.offset += length;
            if is_last {
                queue.items.pop_front();
                queue.offset = 0;
            }
        }
        symbol.len() - initial_length
    }
}

#[derive(Default)]
pub struct Reassembler {
    /// `None` until a first fragment arrives, so that a receiver can join at any symbol.
    partial_items: [Option<Vec<u8>>; 3],
}

impl Reassembler {
    /// Appends each item that `symbol` completes. Returns `None` if the symbol is malformed.
    pub fn add_symbol(&mut self, mut symbol: &[u8], items: &mut Vec<Vec<u8>>) -> Option<()> {
        while let Some((header, rest)) = symbol
            .split_first_chunk()
            .filter(|(header, _)| **header != [0; HEADER_BYTES])
        {
            let header = u16::from_be_bytes(*header);
            let fragment;
            (fragment, symbol) = rest.split_at_checked(usize::from(header) & MAX_FRAGMENT_BYTES)?;
            let partial_item = self.partial_items.get_mut(usize::from(header >> 14))?;
            if header & FIRST_FLAG != 0 {
                *partial_item = Some(Vec::new());
            }
            let Some(item) = partial_item else { continue };
            if item.len() + fragment.len() > MAX_ITEM_BYTES {
                return None;
            }
            item.extend(fragment);
            items.extend(partial_item.take_if(|_| header & LAST_FLAG != 0));
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::testing::get_property_config())]

        #[test]
        fn interleaved_lanes_reassemble(
            live in prop::collection::vec(prop::collection::vec(0u8..100, 1..300), 0..8),
            bulk in prop::collection::vec(prop::collection::vec(100u8.., 1..3000), 0..3),
            symbol_length in 20usize..400,
        ) {
            let (mut fragmenter, mut reassembler, mut items) = (Fragmenter::default(), Reassembler::default(), Vec::new());
            live.iter().for_each(|item| fragmenter.push_item(Lane::Live, item.clone()));
            bulk.iter().for_each(|item| fragmenter.push_item(Lane::Bulk, item.clone()));
            while fragmenter.count_bytes(Lane::Live) + fragmenter.count_bytes(Lane::Bulk) > 0 {
                let mut symbol = Vec::new();
                fragmenter.fill_symbol(Lane::Live, &mut symbol, symbol_length / 2);
                fragmenter.fill_symbol(Lane::Bulk, &mut symbol, symbol_length);
                prop_assert!(symbol.len() <= symbol_length);
                symbol.resize(symbol_length + 3, 0);
                prop_assert!(reassembler.add_symbol(&symbol, &mut items).is_some());
            }
            let received: (Vec<_>, Vec<_>) = items.into_iter().partition(|item| item[0] < 100);
            prop_assert_eq!(received, (live, bulk));
        }
    }
}
