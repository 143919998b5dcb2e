//! Parity yields exactly the lost items, or nothing.

use firemesh_dissemination::wire::item::compute_item_id;
use firemesh_dissemination::wire::parity::{Parity, SYMBOL_BYTES, count_symbols, solve_items};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::get_property_config;

const FRAME_SYMBOL_COUNT: usize = 5;
/// Random equations over GF(256) are then dependent once in 2^32.
const SPARE_SYMBOL_COUNT: usize = 3;

#[derive(Debug)]
struct Generation {
    lost: Vec<Vec<u8>>,
    received: Vec<Vec<u8>>,
}

prop_compose! {
    fn generate_generation()(
        lost in vec(vec(any::<u8>(), 8..400), 1..5),
        received in vec(vec(any::<u8>(), 8..400), 0..5),
    ) -> Generation {
        Generation { lost, received }
    }
}

impl Generation {
    fn count_lost_symbols(&self) -> usize {
        self.lost.iter().map(|item| count_symbols(item.len())).sum()
    }

    /// Returns `symbol_count` symbols over all items, from which the received ones are removed.
    fn build_equations(&self, symbol_count: usize) -> Vec<Parity> {
        let build_frame = |first_symbol: usize| {
            let frame_symbol_count = FRAME_SYMBOL_COUNT.min(symbol_count - first_symbol);
            let mut parity = Parity {
                window: list_entries(&self.lost),
                seed: first_symbol as u16,
                symbols: vec![0; frame_symbol_count * SYMBOL_BYTES],
                ..Parity::default()
            };
            for item in self.received.iter().chain(&self.lost).chain(&self.received) {
                parity.add_item(compute_item_id(item), item);
            }
            parity
        };
        let first_symbols = (0..symbol_count).step_by(FRAME_SYMBOL_COUNT);
        first_symbols.map(build_frame).collect()
    }
}

fn list_entries(items: &[Vec<u8>]) -> Vec<(u32, usize)> {
    Vec::from_iter(items.iter().map(|item| (compute_item_id(item), item.len())))
}

proptest! {
    #![proptest_config(get_property_config(128))]

    #[test]
    fn enough_symbols_yield_the_lost_items(generation in generate_generation()) {
        let equations =
            generation.build_equations(generation.count_lost_symbols() + SPARE_SYMBOL_COUNT);
        let items = solve_items(&list_entries(&generation.lost), &equations);
        prop_assert_eq!(items, Some(generation.lost));
    }

    #[test]
    fn too_few_symbols_yield_nothing(generation in generate_generation()) {
        let equations = generation.build_equations(generation.count_lost_symbols() - 1);
        prop_assert_eq!(solve_items(&list_entries(&generation.lost), &equations), None);
    }

    #[test]
    fn corrupt_symbol_yields_no_item(generation in generate_generation(), mask in 1..=u8::MAX) {
        let mut equations =
            generation.build_equations(generation.count_lost_symbols() + SPARE_SYMBOL_COUNT);
        equations[0].symbols[0] ^= mask;
        prop_assert_eq!(solve_items(&list_entries(&generation.lost), &equations), Some(Vec::new()));
    }
}
