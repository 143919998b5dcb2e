//! A bounded search for a small set cover. Each member less saves about 4% of the channel.

use std::cmp::Reverse;

use fixedbitset::FixedBitSet;

/// The sets that are tried for one element.
const BRANCH_COUNT: usize = 3;
const MAX_DEVIATION_COUNT: usize = 3;
/// Every node searches once in each round.
const MAX_STEP_COUNT: usize = 300;

struct Search<'a> {
    sets: &'a [(usize, &'a FixedBitSet)],
    /// The elements, from the one in the fewest sets on.
    elements: Vec<usize>,
    chosen: Vec<usize>,
    best: Option<Vec<usize>>,
    step_count: usize,
}

/// Returns the labels of few `sets` that cover each of `elements` that is in two or more. The
/// others are left to the caller, which limits what a single element may add.
pub fn find_cover(elements: &FixedBitSet, sets: &[(usize, &FixedBitSet)]) -> Vec<usize> {
    let mut set_counts = vec![0u16; elements.len()];
    for element in sets.iter().flat_map(|(_, set)| set.intersection(elements)) {
        set_counts[element] += 1;
    }
    let mut uncovered = FixedBitSet::with_capacity(elements.len());
    uncovered.extend(elements.ones().filter(|element| set_counts[*element] > 1));
    let mut search = Search {
        sets,
        elements: uncovered.ones().collect(),
        chosen: Vec::new(),
        best: None,
        step_count: 0,
    };
    search.elements.sort_by_key(|element| set_counts[*element]);
    for deviation_count in 0..=MAX_DEVIATION_COUNT {
        search.extend_cover(&uncovered, 0, deviation_count);
    }
    search.best.unwrap_or_default()
}

impl Search<'_> {
    /// A limited discrepancy search: it passes over up to `deviation_count` better-looking sets.
    /// The elements before `first_index` are covered.
    fn extend_cover(
        &mut self,
        uncovered: &FixedBitSet,
        first_index: usize,
        deviation_count: usize,
    ) {
        let mut indexes = first_index..self.elements.len();
        let Some(index) = indexes.find(|index| uncovered.contains(self.elements[*index])) else {
            self.best = Some(self.chosen.clone());
            return;
        };
        self.step_count += 1;
        let mut choices = Vec::from_iter(
            self.sets
                .iter()
                .filter(|(_, set)| set.contains(self.elements[index])),
        );
        choices.sort_by_cached_key(|(_, set)| Reverse(set.intersection_count(uncovered)));
        for (rank, (label, set)) in choices
            .into_iter()
            .enumerate()
            .take(BRANCH_COUNT.min(deviation_count + 1))
        {
            if (self.best.as_ref()).is_some_and(|best| {
                self.chosen.len() + 1 >= best.len() || self.step_count > MAX_STEP_COUNT
            }) {
                return;
            }
            let mut remaining = uncovered.clone();
            remaining.difference_with(set);
            self.chosen.push(*label);
            self.extend_cover(&remaining, index, deviation_count - rank);
            self.chosen.pop();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_two_sets_where_the_largest_first_needs_three() {
        let [left, right, middle, ends] = [&[0, 1, 2][..], &[3, 4, 5], &[0, 1, 3, 4], &[2, 5]]
            .map(|elements| FixedBitSet::from_iter(elements.iter().copied()));
        let [two, five] = [&left, &right].map(|set| set & &ends);
        let sets = Vec::from_iter(
            [&left, &right, &middle, &two, &five]
                .into_iter()
                .enumerate(),
        );
        assert_eq!(find_cover(&FixedBitSet::from_iter(0..6), &sets), [0, 1]);
    }

    #[test]
    fn omits_an_element_that_only_one_set_covers() {
        let [both, first] = [0..2, 0..1].map(FixedBitSet::from_iter);
        let last = FixedBitSet::from_iter([2]);
        let sets = [(0, &both), (1, &first), (2, &last)];
        assert_eq!(find_cover(&FixedBitSet::from_iter(0..3), &sets), [0]);
    }
}
