//! One forwarder's erasure-coded stream. Each slot starts a generation, which is forgotten a second later.

use crate::node::{Bundle, Slot};
use crate::units::Unit;
use std::rc::Rc;

pub const GENERATION_COUNT: i64 = 2;

#[derive(Clone)]
pub struct Item {
    /// The source symbols that hold the bundle.
    pub symbols: u128,
    /// The updates that members in the delta form refer to.
    pub references: Rc<Vec<(Unit, Slot)>>,
}

#[derive(Clone)]
pub struct Symbol {
    pub generation: Slot,
    pub source_count: u32,
    pub is_repair: bool,
    /// Parallel to the frame's bundles.
    pub items: Vec<Item>,
}

#[derive(Default)]
pub struct Encoder {
    pub items: Vec<(Item, Rc<Bundle>)>,
    /// Lengths of the source symbols, sent or not.
    pub lengths: Vec<usize>,
    pub source_count: u32,
    pub repair_count: u32,
    pub sensed_repair: f64,
    pub requested_repair: f64,
}

impl Encoder {
    pub fn get_unsent_length(&self) -> usize {
        self.lengths[self.source_count as usize..].iter().sum()
    }

    pub fn push_bundle(
        &mut self,
        bundle: Rc<Bundle>,
        references: Vec<(Unit, Slot)>,
        mut length: usize,
        symbol_length: usize,
    ) {
        let mut symbols = 0;
        while length > 0 {
            if self.lengths.len() == self.source_count as usize
                || self.lengths.last() == Some(&symbol_length)
            {
                self.lengths.push(0);
            }
            let index = self.lengths.len() - 1;
            let part = length.min(symbol_length - self.lengths[index]);
            self.lengths[index] += part;
            length -= part;
            symbols |= 1 << index;
        }
        self.items.push((
            Item {
                symbols,
                references: references.into(),
            },
            bundle,
        ));
    }

    pub fn pop_symbol(
        &mut self,
        generation: Slot,
        is_repair: bool,
    ) -> (usize, Symbol, Vec<Rc<Bundle>>) {
        let (mask, length): (u128, _) = if is_repair {
            self.repair_count += 1;
            self.sensed_repair = (self.sensed_repair - 1.0).max(-0.5);
            self.requested_repair -= 1.0;
            (
                (1 << self.source_count) - 1,
                self.lengths[..self.source_count as usize]
                    .iter()
                    .copied()
                    .max()
                    .unwrap_or(0),
            )
        } else {
            self.source_count += 1;
            (
                1 << (self.source_count - 1),
                self.lengths[self.source_count as usize - 1],
            )
        };
        let (items, bundles) = self
            .items
            .iter()
            .filter(|(item, _)| item.symbols & mask != 0)
            .cloned()
            .unzip();
        (
            length,
            Symbol {
                generation,
                source_count: self.source_count,
                is_repair,
                items,
            },
            bundles,
        )
    }
}

#[derive(Default)]
pub struct Decoder {
    pub source_count: u32,
    known: u128,
    equation_count: u32,
    seen: Vec<(u64, u128)>,
    pub waiting: Vec<(Item, Rc<Bundle>)>,
}

impl Decoder {
    pub fn get_deficit(&self) -> u32 {
        self.source_count - self.known.count_ones() - self.equation_count
    }
    pub fn get_known_symbols(&self) -> u128 {
        self.known
    }

    pub fn push_symbol(&mut self, symbol: &Symbol, bundles: &[Rc<Bundle>]) {
        self.source_count = self.source_count.max(symbol.source_count);
        if !symbol.is_repair {
            self.known |= 1 << (symbol.source_count - 1);
        } else if self.get_deficit() > 0 {
            self.equation_count += 1;
        }
        if self.get_deficit() == 0 {
            (self.known, self.equation_count) = ((1 << self.source_count) - 1, 0);
        }
        for (item, bundle) in symbol.items.iter().zip(bundles) {
            if !self.seen.contains(&(bundle.id, item.symbols)) {
                self.seen.push((bundle.id, item.symbols));
                self.waiting.push((item.clone(), bundle.clone()));
            }
        }
    }
}
