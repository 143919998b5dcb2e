//! A random linear code over GF(256) across whole items.
//!
//! Parity names the items that it combines, so a listener subtracts those that it has from any
//! sender. It never mixes two senders' parity, so one cannot corrupt what another sends.

use firemesh_replica::item::ItemId;
use firemesh_types::{Slot, mix_pair};
use reed_solomon_erasure::galois_8::{div, mul_slice, mul_slice_xor};

use crate::wire::item::compute_item_id;

pub const SYMBOL_BYTES: usize = 32;
pub const MAX_WINDOW_ITEM_COUNT: usize = 24;
/// Bounds the cost of one elimination.
pub const MAX_UNKNOWN_SYMBOL_COUNT: usize = 192;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Parity {
    /// With `is_live`, names the generation: the items that the sender protects together.
    pub slot: Slot,
    pub is_live: bool,
    /// The id and the length of each combined item.
    pub window: Vec<(ItemId, usize)>,
    /// The frame's sequence number.
    pub seed: u16,
    pub symbols: Vec<u8>,
}

pub fn count_symbols(length: usize) -> usize {
    length.div_ceil(SYMBOL_BYTES)
}

impl Parity {
    /// The bytes that a window of `item_count` items takes in a frame, at most.
    pub fn estimate_window_length(item_count: usize) -> usize {
        2 + (item_count * 43).div_ceil(8)
    }

    pub fn count_symbols(&self) -> usize {
        self.symbols.len() / SYMBOL_BYTES
    }

    /// Adds an item of the window to every symbol. Adding it again removes it.
    pub fn add_item(&mut self, id: ItemId, bytes: &[u8]) {
        for (row, symbol) in self.symbols.chunks_mut(SYMBOL_BYTES).enumerate() {
            for (column, source) in bytes.chunks(SYMBOL_BYTES).enumerate() {
                let coefficient = compute_coefficient(self.seed, row, id, column);
                mul_slice_xor(coefficient, source, &mut symbol[..source.len()]);
            }
        }
    }
}

/// Returns the `unknowns` if `equations` determine them. Every other item must have been removed
/// from the equations. The result is empty if a sender's parity was corrupt.
pub fn solve_items(unknowns: &[(ItemId, usize)], equations: &[Parity]) -> Option<Vec<Vec<u8>>> {
    let columns: Vec<_> = (unknowns.iter())
        .flat_map(|&entry| (0..count_symbols(entry.1)).map(move |column| (entry, column)))
        .collect();
    let mut rows: Vec<Vec<u8>> = Vec::new();
    for parity in equations {
        for (row, symbol) in parity.symbols.chunks(SYMBOL_BYTES).enumerate() {
            let coefficients =
                columns
                    .iter()
                    .map(|&(entry, column)| match parity.window.contains(&entry) {
                        true => compute_coefficient(parity.seed, row, entry.0, column),
                        false => 0,
                    });
            rows.push(coefficients.chain(symbol.iter().copied()).collect());
        }
    }
    for column in 0..columns.len() {
        let index = (column..rows.len()).find(|index| rows[*index][column] != 0)?;
        rows.swap(column, index);
        let mut pivot = vec![0; rows[column].len() - column];
        mul_slice(
            div(1, rows[column][column]),
            &rows[column][column..],
            &mut pivot,
        );
        for row in rows.iter_mut().filter(|row| row[column] != 0) {
            mul_slice_xor(row[column], &pivot, &mut row[column..]);
        }
        rows[column][column..].copy_from_slice(&pivot);
    }
    let mut symbols = rows.iter().map(|row| &row[columns.len()..]);
    let read_item = |&(id, length): &(ItemId, usize)| {
        let mut bytes = Vec::from_iter(
            symbols
                .by_ref()
                .take(count_symbols(length))
                .flatten()
                .copied(),
        );
        bytes.truncate(length);
        (compute_item_id(&bytes) == id).then_some(bytes)
    };
    Some(
        unknowns
            .iter()
            .map(read_item)
            .collect::<Option<_>>()
            .unwrap_or_default(),
    )
}

fn compute_coefficient(seed: u16, row: usize, id: ItemId, column: usize) -> u8 {
    let hash = mix_pair(
        u64::from(seed) << 32 | u64::from(id),
        (row << 16 | column) as u64,
    );
    1 + (hash % 255) as u8
}
