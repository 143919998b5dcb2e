//! A systematic sliding-window random linear code over GF(256).
//!
//! A repair symbol combines the newest source symbols, so one repair serves receivers with
//! different losses, and nobody waits for a block to fill. Short symbols count as zero-padded.

use std::collections::VecDeque;

use reed_solomon_erasure::galois_8::{div, mul_slice, mul_slice_xor};

/// The most source symbols that one repair symbol combines.
pub const MAX_SPAN: u64 = 48;
/// The symbols that a decoder keeps.
const WINDOW: u64 = 64;

/// The first symbol has this number, so that a window never reaches below zero.
pub const FIRST_SYMBOL_NUMBER: u64 = 1 << 16;

pub struct Encoder {
    symbols: VecDeque<Vec<u8>>,
    end: u64,
}

impl Default for Encoder {
    fn default() -> Self {
        Self {
            symbols: VecDeque::new(),
            end: FIRST_SYMBOL_NUMBER,
        }
    }
}

impl Encoder {
    /// One more than the number of the newest source symbol.
    pub fn get_end(&self) -> u64 {
        self.end
    }

    pub fn push_symbol(&mut self, symbol: Vec<u8>) {
        if self.symbols.len() as u64 == MAX_SPAN {
            self.symbols.pop_front();
        }
        self.symbols.push_back(symbol);
        self.end += 1;
    }

    /// Returns the length of a repair symbol from number `start`.
    pub fn get_repair_length(&self, start: u64) -> usize {
        let span = self.end.saturating_sub(start) as usize;
        let symbols = self.symbols.iter().rev().take(span);
        symbols.map(Vec::len).max().unwrap_or(0)
    }

    /// Combines the symbols from number `start`, as far as they are kept. Returns the span and the data.
    pub fn make_repair(&self, start: u64, seed: u8) -> (u8, Vec<u8>) {
        let span = self
            .end
            .saturating_sub(start)
            .max(1)
            .min(self.symbols.len() as u64);
        let mut data = Vec::new();
        for (number, symbol) in (self.end - span..self.end)
            .rev()
            .zip(self.symbols.iter().rev())
        {
            add_scaled(&mut data, get_coefficient(seed, number), symbol);
        }
        (span as u8, data)
    }
}

pub struct Decoder {
    /// The next symbol to deliver.
    next: u64,
    end: u64,
    /// Indexed by number modulo the window.
    known: Vec<Option<Vec<u8>>>,
    /// In reduced echelon form, over the symbols that are not known.
    equations: Vec<Equation>,
}

struct Equation {
    /// The oldest symbol with a nonzero coefficient, which is 1.
    pivot: u64,
    /// Indexed by number modulo the window.
    coefficients: [u8; WINDOW as usize],
    data: Vec<u8>,
}

impl Decoder {
    /// `start` is at least [`FIRST_SYMBOL_NUMBER`].
    pub fn new(start: u64) -> Self {
        Self {
            next: start,
            end: start,
            known: vec![None; WINDOW as usize],
            equations: Vec::new(),
        }
    }

    pub fn get_next(&self) -> u64 {
        self.next
    }

    pub fn get_end(&self) -> u64 {
        self.end
    }

    /// Returns the first symbol that the receiver needs, and how many more independent symbols complete
    /// the stream from it. A receiver that joined late must also solve for the earlier symbols
    /// that the repair combines.
    pub fn find_deficit(&self) -> (u64, usize) {
        let is_relevant = |equation: &&Equation| {
            (self.next..self.end).any(|number| equation.coefficients[to_index(number)] != 0)
        };
        let start = self
            .equations
            .iter()
            .filter(is_relevant)
            .map(|equation| equation.pivot)
            .fold(self.next, u64::min)
            .max(self.end - MAX_SPAN);
        let unknown_count = (start..self.end)
            .filter(|number| self.known[to_index(*number)].is_none())
            .count();
        (
            start,
            unknown_count.saturating_sub(
                self.equations
                    .iter()
                    .filter(|equation| equation.pivot >= start)
                    .count(),
            ),
        )
    }

    /// Notes that the sender has `end` source symbols. Returns whether undelivered ones were lost for good.
    pub fn extend_to(&mut self, end: u64) -> bool {
        if end <= self.end {
            return false;
        }
        for number in self.end.max(end - WINDOW)..end {
            self.known[to_index(number)] = None;
        }
        self.end = end;
        self.equations
            .retain(|equation| equation.pivot >= end - WINDOW);
        let has_lost_symbols = self.next < end - MAX_SPAN;
        self.next = self.next.max(end - MAX_SPAN);
        has_lost_symbols
    }

    /// Adds a symbol that the sender made when it had [`Self::get_end`] source symbols.
    pub fn add_symbol(&mut self, span: u8, seed: u8, data: &[u8]) {
        let numbers = self.end - u64::from(span).clamp(1, MAX_SPAN)..self.end;
        if numbers
            .clone()
            .all(|number| self.known[to_index(number)].is_some())
        {
            return;
        }
        let mut equation = Equation {
            pivot: 0,
            coefficients: [0; WINDOW as usize],
            data: data.to_vec(),
        };
        for number in numbers {
            let coefficient = if span == 0 {
                1
            } else {
                get_coefficient(seed, number)
            };
            match &self.known[to_index(number)] {
                Some(symbol) => add_scaled(&mut equation.data, coefficient, symbol),
                None => equation.coefficients[to_index(number)] = coefficient,
            }
        }
        self.insert_equation(equation);
    }

    /// Returns the next source symbol in order, with any padding that decoding added.
    pub fn pop_symbol(&mut self) -> Option<&[u8]> {
        let symbol = self.known[to_index(self.next)]
            .as_deref()
            .filter(|_| self.next < self.end)?;
        self.next += 1;
        Some(symbol)
    }

    /// Gives up on the symbols before the next known one.
    pub fn skip_gap(&mut self) {
        self.next = (self.next..self.end)
            .find(|number| self.known[to_index(*number)].is_some())
            .unwrap_or(self.end);
    }

    fn insert_equation(&mut self, mut equation: Equation) {
        self.equations
            .iter()
            .for_each(|other| equation.eliminate(other));
        let Some(pivot) = (self.end - WINDOW..self.end)
            .find(|number| equation.coefficients[to_index(*number)] != 0)
        else {
            return;
        };
        equation.normalize(pivot);
        self.equations
            .iter_mut()
            .for_each(|other| other.eliminate(&equation));
        self.equations.push(equation);
        let is_solved = |equation: &mut Equation| {
            equation
                .coefficients
                .iter()
                .filter(|value| **value != 0)
                .count()
                == 1
        };
        for solved in self.equations.extract_if(.., is_solved) {
            self.known[to_index(solved.pivot)] = Some(solved.data);
        }
    }
}

impl Equation {
    fn eliminate(&mut self, other: &Self) {
        let factor = self.coefficients[to_index(other.pivot)];
        if factor != 0 {
            mul_slice_xor(factor, &other.coefficients, &mut self.coefficients);
            add_scaled(&mut self.data, factor, &other.data);
        }
    }

    fn normalize(&mut self, pivot: u64) {
        self.pivot = pivot;
        let inverse = div(1, self.coefficients[to_index(pivot)]);
        if inverse != 1 {
            mul_slice(inverse, &self.coefficients.clone(), &mut self.coefficients);
            mul_slice(inverse, &self.data.clone(), &mut self.data);
        }
    }
}

fn to_index(number: u64) -> usize {
    (number % WINDOW) as usize
}

/// A nonzero coefficient from the seed and the low 16 bits of the symbol's number.
fn get_coefficient(seed: u8, number: u64) -> u8 {
    let mixed = ((number & 0xffff) << 8 | u64::from(seed)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (((mixed ^ mixed >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32) % 255) as u8 + 1
}

fn add_scaled(sum: &mut Vec<u8>, factor: u8, term: &[u8]) {
    if sum.len() < term.len() {
        sum.resize(term.len(), 0);
    }
    mul_slice_xor(factor, term, &mut sum[..term.len()]);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::testing::get_property_config())]

        #[test]
        fn lost_symbols_are_recovered_in_order_with_few_repairs(
            batches in prop::collection::vec(
                prop::collection::vec((prop::collection::vec(1u8.., 1..40), any::<bool>()), 1..20),
                1..12,
            ),
        ) {
            let (mut encoder, mut decoder) = (Encoder::default(), Decoder::new(FIRST_SYMBOL_NUMBER));
            for batch in batches {
                let start = encoder.get_end();
                for (symbol, is_lost) in &batch {
                    encoder.push_symbol(symbol.clone());
                    decoder.extend_to(encoder.get_end());
                    if !is_lost {
                        decoder.add_symbol(0, 0, symbol);
                    }
                }
                let lost_count = batch.iter().filter(|(_, is_lost)| *is_lost).count();
                prop_assert_eq!(decoder.find_deficit().1, lost_count);
                for seed in 0..lost_count as u8 + 2 {
                    let (span, data) = encoder.make_repair(start, seed);
                    decoder.add_symbol(span, seed, &data);
                }
                for (symbol, _) in &batch {
                    let (data, padding) = decoder.pop_symbol().unwrap().split_at(symbol.len());
                    prop_assert_eq!(data, symbol);
                    prop_assert!(padding.iter().all(|byte| *byte == 0));
                }
                prop_assert_eq!(decoder.pop_symbol(), None);
            }
        }
    }
}
