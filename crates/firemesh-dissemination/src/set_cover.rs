//! A row-weighting local search for a small set cover. `journal/forwarder-search.md` compares it
//! with the optimum.

use std::cmp::Reverse;

use fixedbitset::FixedBitSet;

/// Every node searches in each round, so the steps are bounded.
const MIN_STEP_COUNT: usize = 60;
const STEPS_PER_ELEMENT: usize = 2;
/// With more undominated elements, as in rough terrain, any difference between two nodes' pictures
/// sends their searches to unrelated covers. The greedy cover is larger, but nodes agree on it.
const MAX_SEARCHED_ELEMENT_COUNT: usize = 256;

struct Search {
    /// For each element, the sets that contain it.
    rows: Vec<Vec<usize>>,
    /// For each set, its elements.
    columns: Vec<Vec<usize>>,
    chosen: Vec<usize>,
    uncovered: FixedBitSet,
    /// For each element: the number of chosen sets that contain it, and the XOR of their indexes.
    coverage: Vec<(u32, usize)>,
    /// An element's weight grows in each step that leaves it uncovered.
    weights: Vec<u32>,
    /// For each chosen set, the weight of the elements that only it covers.
    losses: Vec<u32>,
    /// For each set, the weight of its uncovered elements.
    gains: Vec<u32>,
    /// For each set, the step that last added or removed it.
    changed_steps: Vec<usize>,
    step: usize,
}

/// Returns the indexes of few `sets` that cover each of `elements` that any set contains. Of equal
/// choices, it takes the earlier set.
pub fn find_cover(elements: &FixedBitSet, sets: &[&FixedBitSet]) -> Vec<usize> {
    let mut search = Search::new(list_undominated_rows(elements, sets), sets.len());
    while !search.uncovered.is_clear() {
        let set = (0..sets.len()).min_by_key(|set| Reverse(search.gains[*set]));
        search.add_set(set.expect("no row is empty"));
    }
    let mut best = search.chosen.clone();
    let step_count = match search.rows.len() {
        count @ ..=MAX_SEARCHED_ELEMENT_COUNT => MIN_STEP_COUNT.max(STEPS_PER_ELEMENT * count),
        _ => 0,
    };
    let mut added = None;
    while search.step < step_count && best.len() > 1 {
        search.step += 1;
        let mut removed = None;
        // One set is added below, and the result must be smaller than the best.
        while search.chosen.len() + 1 >= best.len() {
            removed = search.remove_cheapest_set(added);
        }
        let elements = search.uncovered.ones();
        let heaviest = elements.min_by_key(|element| Reverse(search.weights[*element]));
        added = heaviest.map(|element| search.cover_element(element, removed));
        if search.uncovered.is_clear() {
            best = search.chosen.clone();
        }
        search.raise_weights();
    }
    best
}

/// Returns the sets of each element, from the element with the fewest on. It omits an element that
/// is covered whenever another is, which leaves about a tenth of the units in open terrain.
fn list_undominated_rows(elements: &FixedBitSet, sets: &[&FixedBitSet]) -> Vec<Vec<usize>> {
    // One matrix, because a bit set for each element would double the time.
    let word_count = sets.len() / 64 + 1;
    let mut matrix = vec![0u64; elements.len() * word_count];
    for (index, set) in sets.iter().enumerate() {
        for element in (*set & elements).ones() {
            matrix[element * word_count + index / 64] |= 1 << (index % 64);
        }
    }
    let rows = matrix.chunks(word_count);
    let mut rows = Vec::from_iter(rows.filter(|row| row.iter().any(|word| *word != 0)));
    rows.sort_by_cached_key(|row| row.iter().map(|word| word.count_ones()).sum::<u32>());
    let mut undominated: Vec<&[u64]> = Vec::new();
    for row in rows {
        let is_subset = |other: &&[u64]| other.iter().zip(row).all(|(a, b)| a & !b == 0);
        if !undominated.iter().any(is_subset) {
            undominated.push(row);
        }
    }
    let list_sets = |row: &[u64]| {
        Vec::from_iter((0..sets.len()).filter(|index| row[index / 64] >> (index % 64) & 1 == 1))
    };
    undominated.into_iter().map(list_sets).collect()
}

impl Search {
    fn new(rows: Vec<Vec<usize>>, set_count: usize) -> Self {
        let mut columns = vec![Vec::new(); set_count];
        for (element, row) in rows.iter().enumerate() {
            row.iter().for_each(|set| columns[*set].push(element));
        }
        Self {
            chosen: Vec::new(),
            uncovered: (0..rows.len()).collect(),
            coverage: vec![(0, 0); rows.len()],
            weights: vec![1; rows.len()],
            losses: vec![0; set_count],
            gains: columns.iter().map(|column| column.len() as u32).collect(),
            changed_steps: vec![0; set_count],
            step: 0,
            rows,
            columns,
        }
    }

    /// Adds and returns the set of `element` with the largest gain, and `tabu` only as its sole set.
    fn cover_element(&mut self, element: usize, tabu: Option<usize>) -> usize {
        let rank = |set: &&usize| {
            let gain = Reverse(self.gains[**set]);
            (Some(**set) == tabu, gain, self.changed_steps[**set])
        };
        let set = *(self.rows[element].iter().min_by_key(rank)).expect("no row is empty");
        self.add_set(set);
        set
    }

    fn add_set(&mut self, set: usize) {
        self.chosen.push(set);
        self.changed_steps[set] = self.step;
        for &element in &self.columns[set] {
            let ((count, owner), weight) = (self.coverage[element], self.weights[element]);
            self.coverage[element] = (count + 1, owner ^ set);
            if count == 0 {
                self.uncovered.remove(element);
                self.losses[set] += weight;
                (self.rows[element].iter()).for_each(|other| self.gains[*other] -= weight);
            } else if count == 1 {
                self.losses[owner] -= weight;
            }
        }
    }

    /// Removes and returns the chosen set with the least loss, and `tabu` only as the last.
    fn remove_cheapest_set(&mut self, tabu: Option<usize>) -> Option<usize> {
        let rank = |set: usize| (Some(set) == tabu, self.losses[set], self.changed_steps[set]);
        let index = (0..self.chosen.len()).min_by_key(|index| rank(self.chosen[*index]))?;
        let set = self.chosen.swap_remove(index);
        (self.losses[set], self.changed_steps[set]) = (0, self.step);
        for &element in &self.columns[set] {
            let ((count, owners), weight) = (self.coverage[element], self.weights[element]);
            self.coverage[element] = (count - 1, owners ^ set);
            if count == 1 {
                self.uncovered.insert(element);
                (self.rows[element].iter()).for_each(|other| self.gains[*other] += weight);
            } else if count == 2 {
                self.losses[owners ^ set] += weight;
            }
        }
        Some(set)
    }

    fn raise_weights(&mut self) {
        for element in self.uncovered.ones() {
            self.weights[element] += 1;
            (self.rows[element].iter()).for_each(|set| self.gains[*set] += 1);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    fn count_covered(sets: &[&FixedBitSet], indexes: impl Iterator<Item = usize>) -> usize {
        FixedBitSet::from_iter(indexes.flat_map(|index| sets[index].ones())).count_ones(..)
    }

    #[test]
    fn finds_two_sets_where_the_largest_first_needs_three() {
        let sets = [&[0, 1, 2][..], &[3, 4, 5], &[0, 1, 3, 4], &[2], &[5]]
            .map(|elements| FixedBitSet::from_iter(elements.iter().copied()));
        let mut cover = find_cover(&FixedBitSet::from_iter(0..6), &sets.each_ref());
        cover.sort_unstable();
        assert_eq!(cover, [0, 1]);
    }

    #[test]
    fn equals_an_exhaustive_search_on_small_instances() {
        for seed in 0..100 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let sets: [FixedBitSet; 10] =
                std::array::from_fn(|_| (0..20).filter(|_| rng.random_bool(0.3)).collect());
            let sets = sets.each_ref();
            let coverable_count = count_covered(&sets, 0..sets.len());
            let is_cover = |mask: &u32| {
                let indexes = (0..sets.len()).filter(|index| mask >> index & 1 == 1);
                count_covered(&sets, indexes) == coverable_count
            };
            let optimum = (0..1 << sets.len())
                .filter(is_cover)
                .map(u32::count_ones)
                .min();
            let cover = find_cover(&FixedBitSet::from_iter(0..20), &sets);
            assert_eq!(Some(cover.len() as u32), optimum, "seed {seed}");
            assert_eq!(count_covered(&sets, cover.into_iter()), coverable_count);
        }
    }
}
