//! A binary tree over the unit ids, in which the units below a node share a secret key.
//!
//! This is the complete subtree method of Naor, Naor and Lotspiech (2001): one entry for each
//! largest subtree without an excluded unit reaches all other units.

use std::ops::Range;

use firemesh_types::{MAX_UNIT_COUNT, UnitId};
use serde::{Deserialize, Serialize};

const LEAF_DEPTH: u32 = MAX_UNIT_COUNT.ilog2();

pub(crate) type SubtreeKey = [u8; 32];

/// The root is 1, and the children of `n` are `2n` and `2n + 1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Subtree(u16);

impl Subtree {
    pub fn from_unit(unit: UnitId) -> Self {
        Self(1 << LEAF_DEPTH | unit.0)
    }

    /// Returns the subtrees of more than one unit that contain `unit`, root first.
    pub fn iter_above(unit: UnitId) -> impl Iterator<Item = Self> {
        (0..LEAF_DEPTH).map(move |depth| Self(Self::from_unit(unit).0 >> (LEAF_DEPTH - depth)))
    }

    /// Returns the unit, if this is a leaf.
    pub fn to_unit(self) -> Option<UnitId> {
        self.0.checked_sub(1 << LEAF_DEPTH).map(UnitId)
    }

    pub fn contains(self, unit: UnitId) -> bool {
        self == Self::from_unit(unit) || Self::iter_above(unit).any(|above| above == self)
    }

    pub fn is_valid(self) -> bool {
        (1..2 << LEAF_DEPTH).contains(&self.0)
    }

    pub fn get_depth(self) -> usize {
        self.0.ilog2() as usize
    }

    pub fn derive_key(self, authority_seed: &[u8; 32]) -> SubtreeKey {
        let material = [&authority_seed[..], &self.0.to_be_bytes()].concat();
        blake3::derive_key("firemesh v2 subtree key", &material)
    }

    pub fn get_unit_indexes(self) -> Range<usize> {
        let height = LEAF_DEPTH - self.0.ilog2();
        let first_index = (usize::from(self.0) << height) - (1 << LEAF_DEPTH);
        first_index..first_index + (1 << height)
    }
}

/// Returns disjoint subtrees that contain each of the first `unit_count` units. A unit for which
/// `shares_keys` is false gets a leaf.
pub(crate) fn compute_cover(
    unit_count: usize,
    shares_keys: impl Fn(usize) -> bool,
) -> Vec<Subtree> {
    let (mut cover, mut stack) = (Vec::new(), vec![Subtree(1)]);
    while let Some(subtree) = stack.pop() {
        let Range { start, end } = subtree.get_unit_indexes();
        if start >= unit_count {
            continue;
        }
        if subtree.to_unit().is_some() || (start..end.min(unit_count)).all(&shares_keys) {
            cover.push(subtree);
        } else {
            stack.extend([Subtree(2 * subtree.0 + 1), Subtree(2 * subtree.0)]);
        }
    }
    cover
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { cases: 16, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn a_cover_has_each_unit_once_and_excluded_units_in_leaves(
            unit_count in 1..=MAX_UNIT_COUNT,
            excluded in prop::collection::vec(any::<prop::sample::Index>(), 0..6),
        ) {
            let excluded: Vec<_> = excluded.iter().map(|index| index.index(unit_count)).collect();
            let cover = compute_cover(unit_count, |index| !excluded.contains(&index));
            prop_assert!(cover.len() <= 1 + excluded.len() * LEAF_DEPTH as usize);
            for index in 0..unit_count {
                let unit = UnitId(index as u16);
                let subtrees: Vec<_> = cover.iter().filter(|subtree| subtree.contains(unit)).collect();
                prop_assert_eq!(subtrees.len(), 1);
                prop_assert!(!excluded.contains(&index) || subtrees[0].to_unit() == Some(unit));
            }
        }
    }
}
