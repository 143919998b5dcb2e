//! The search for one connected dominating set: cover with drones, connect, extend with crews,
//! shrink, and add shortcuts.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use fixedbitset::FixedBitSet;

use super::{Graph, Topology, compute_rendezvous_hash};
use crate::parameters::*;
use crate::set_cover;

/// A forwarder is added for a shortcut if it saves more than this many hops between the farthest two.
const SHORTCUT_HOP_COUNT: u32 = 5;

pub(super) struct Search<'a> {
    topology: &'a Topology,
    round: u64,
    /// The candidates whose turn it is in this round.
    class: FixedBitSet,
    /// The units that need a forwarder in range.
    served: FixedBitSet,
    graph: Graph<'a>,
}

impl<'a> Search<'a> {
    pub fn new(topology: &'a Topology, round: u64) -> Self {
        let mut search = Self {
            topology,
            round,
            class: topology.select_class(round),
            served: topology.known.clone(),
            graph: Graph::new(topology),
        };
        // A silent unit among mostly silent drones is in another part of the mesh, whose own
        // forwarders serve it when it returns.
        let live_drones = &topology.candidates & &topology.drones;
        for unit in topology.known.difference(&topology.candidates) {
            // The graph would keep each set, which is quadratic in the number of silent units.
            let neighbours = topology.find_neighbours(unit);
            let is_served = 2 * neighbours.intersection_count(&live_drones)
                >= neighbours.intersection_count(&topology.drones);
            search.served.set(unit, is_served);
        }
        search
    }

    /// Returns `fixed` with the forwarders that cover and connect the rest. It takes drones before
    /// crews, and of each those in `preferred` first.
    pub fn find_forwarders(&self, preferred: &FixedBitSet, fixed: &FixedBitSet) -> FixedBitSet {
        let mut forwarders = fixed.clone();
        forwarders.grow(self.served.len());
        let mut cover = Cover {
            uncovered: self.find_uncovered(&forwarders),
            forwarders,
            sole_count: 0,
        };
        let drones = &self.topology.candidates & &self.topology.drones;
        let preferred_drones = preferred & &drones;
        let searched = self.find_drone_cover(&cover.uncovered, &preferred_drones);
        for tier in [&searched, &preferred_drones, &drones] {
            while self.add_best_forwarder(&mut cover, &[tier]) {}
        }
        self.remove_redundant(&mut cover.forwarders, fixed);
        self.connect_forwarders(&mut cover.forwarders, preferred, false);
        cover.uncovered = self.find_uncovered(&cover.forwarders);
        // A crew reaches no further than it covers, so crews are added to the connected set.
        while !cover.uncovered.is_clear() {
            let adjacent = &self.graph.find_covered(&cover.forwarders) & &self.topology.candidates;
            let tiers = [
                &(&adjacent & preferred),
                &adjacent,
                preferred,
                &self.topology.candidates,
            ];
            if !self.add_best_forwarder(&mut cover, &tiers) {
                break;
            }
        }
        let mut forwarders = cover.forwarders;
        self.connect_forwarders(&mut forwarders, preferred, false);
        self.shrink_forwarders(&mut forwarders, preferred, fixed);
        self.normalize_drones(&mut forwarders, preferred, fixed);
        // Bridges come last, because the steps before know only nominal links.
        self.connect_forwarders(&mut forwarders, preferred, true);
        while self.add_shortcut(&mut forwarders) {}
        forwarders
    }

    /// Returns the drones that give a second forwarder to the crews which have only one, and the same,
    /// in `forwarders` and in `previous`.
    pub fn find_standbys(&self, forwarders: &FixedBitSet, previous: &FixedBitSet) -> FixedBitSet {
        let mut selected = &(forwarders | previous) & &self.topology.candidates;
        let mut drones = &self.topology.candidates & &self.topology.drones;
        drones.difference_with(&selected);
        let mut dependents = self.graph.collect_units([]);
        for unit in forwarders.intersection(previous) {
            selected.remove(unit);
            dependents.union_with(&self.find_dependents(&[unit], &selected));
            selected.insert(unit);
        }
        self.find_drone_cover(&dependents, &drones)
    }

    /// Returns few of `drones` that cover the crews of `units` which any of them covers.
    fn find_drone_cover(&self, units: &FixedBitSet, drones: &FixedBitSet) -> FixedBitSet {
        let mut crews = units.clone();
        crews.difference_with(&self.topology.drones);
        if crews.is_clear() {
            return crews;
        }
        let mut drones = Vec::from_iter(drones.ones());
        drones.sort_by_cached_key(|unit| Reverse(self.rank_unit(*unit)));
        let sets = Vec::from_iter(drones.iter().map(|unit| self.graph.get_neighbours(*unit)));
        let indexes = set_cover::find_cover(&crews, &sets);
        self.graph
            .collect_units(indexes.into_iter().map(|index| drones[index]))
    }

    /// Of two equal choices, the one with the greater rank is taken.
    fn rank_unit(&self, unit: usize) -> (bool, u64) {
        let hash = compute_rendezvous_hash(self.round, unit);
        (self.class.contains(unit), hash)
    }

    fn find_uncovered(&self, forwarders: &FixedBitSet) -> FixedBitSet {
        let mut uncovered = self.served.clone();
        (forwarders.ones())
            .for_each(|unit| uncovered.difference_with(self.graph.get_neighbours(unit)));
        uncovered
    }

    /// Adds the unit that covers the most, from the first of `tiers` that has a useful one.
    /// Returns whether there was one.
    fn add_best_forwarder(&self, cover: &mut Cover, tiers: &[&FixedBitSet]) -> bool {
        // Drones have the longer range and are covered along the way, so crews count first.
        let mut uncovered_crews = cover.uncovered.clone();
        uncovered_crews.difference_with(&self.topology.drones);
        let uncovered_count = cover.uncovered.count_ones(..);
        // One false position or link report asks for one forwarder, so this caps what liars add.
        // A forwarder that was added for one unit may since have been removed as redundant.
        let other_count = (cover.forwarders.count_ones(..)).saturating_sub(cover.sole_count);
        let min_gain =
            1 + usize::from(cover.sole_count >= MIN_SOLE_FORWARDER_LIMIT.max(other_count));
        let score_unit = |unit| {
            let neighbours = self.graph.get_neighbours(unit);
            let count_gain = |units| neighbours.intersection_count(units);
            (!neighbours.is_disjoint(&cover.uncovered))
                .then(|| (count_gain(&uncovered_crews), count_gain(&cover.uncovered)))
                .filter(|(_, gain)| *gain >= min_gain)
                .map(|gains| (gains, self.rank_unit(unit), unit))
        };
        let best = tiers.iter().find_map(|tier| {
            // Links are symmetric, so the smaller side's neighbours are the ones to compute.
            let useful = match uncovered_count < tier.count_ones(..) {
                true => &(&self.graph.find_covered(&cover.uncovered) & tier),
                false => *tier,
            };
            useful.ones().filter_map(score_unit).max()
        });
        let Some(((_, gain), _, unit)) = best else {
            return false;
        };
        cover.sole_count += usize::from(gain == 1);
        cover
            .uncovered
            .difference_with(self.graph.get_neighbours(unit));
        cover.forwarders.insert(unit);
        true
    }

    /// Returns the served units that `removed` cover and `others` do not.
    fn find_dependents(&self, removed: &[usize], others: &FixedBitSet) -> FixedBitSet {
        let mut dependents = self.find_uncovered(others);
        dependents.intersect_with(
            &self
                .graph
                .find_covered(&self.graph.collect_units(removed.to_vec())),
        );
        dependents
    }

    fn remove_redundant(&self, forwarders: &mut FixedBitSet, fixed: &FixedBitSet) {
        for unit in Vec::from_iter(forwarders.difference(fixed)) {
            forwarders.remove(unit);
            forwarders.set(unit, !self.find_dependents(&[unit], forwarders).is_clear());
        }
    }

    /// Replaces two linked forwarders by one, wherever the set stays a connected cover.
    fn shrink_forwarders(
        &self,
        forwarders: &mut FixedBitSet,
        preferred: &FixedBitSet,
        fixed: &FixedBitSet,
    ) {
        let removable = Vec::from_iter(forwarders.difference(fixed));
        for (index, &first) in removable.iter().enumerate() {
            for &second in &removable[index + 1..] {
                let pair = [first, second];
                if !self.graph.get_neighbours(first).contains(second)
                    || pair.iter().any(|unit| !forwarders.contains(*unit))
                {
                    continue;
                }
                let (mut others, mut substitutes) = (forwarders.clone(), preferred.clone());
                pair.iter().for_each(|unit| others.remove(*unit));
                // One of the pair is the substitute if the other is redundant.
                substitutes.extend(pair);
                if let Some(unit) = self.find_substitute(&pair, &others, substitutes) {
                    others.insert(unit);
                    *forwarders = others;
                }
            }
        }
    }

    /// Replaces each drone by the highest-ranked one that does its work. That rotates what can rotate, and
    /// brings the results of nodes with slightly different pictures together.
    fn normalize_drones(
        &self,
        forwarders: &mut FixedBitSet,
        preferred: &FixedBitSet,
        fixed: &FixedBitSet,
    ) {
        let mut drones = Vec::from_iter(
            forwarders
                .difference(fixed)
                .filter(|unit| self.topology.drones.contains(*unit)),
        );
        drones.sort_by_key(|unit| self.rank_unit(*unit));
        for unit in drones {
            forwarders.remove(unit);
            let substitute = self.find_substitute(&[unit], forwarders, preferred.clone());
            forwarders.insert(substitute.unwrap_or(unit));
        }
    }

    /// Returns one of `substitutes` that covers the units and joins the parts of `others` that `removed` did.
    fn find_substitute(
        &self,
        removed: &[usize],
        others: &FixedBitSet,
        mut substitutes: FixedBitSet,
    ) -> Option<usize> {
        let (drones, dependents) = (&self.topology.drones, self.find_dependents(removed, others));
        if removed.iter().all(|unit| drones.contains(*unit)) {
            substitutes.intersect_with(drones);
        }
        match dependents.minimum() {
            Some(unit) => substitutes.intersect_with(self.graph.get_neighbours(unit)),
            None => substitutes.intersect_with(
                &self
                    .graph
                    .find_covered(&self.graph.collect_units(removed.to_vec())),
            ),
        }
        let is_covering = |unit: &usize| dependents.is_subset(self.graph.get_neighbours(*unit));
        let mut substitutes = self
            .graph
            .collect_units(substitutes.ones().filter(is_covering));
        let mut linked = &self
            .graph
            .find_covered(&self.graph.collect_units(removed.to_vec()))
            & others;
        while let Some(unit) = linked.minimum().filter(|_| !substitutes.is_clear()) {
            let part = self.graph.find_component(unit, others);
            substitutes.intersect_with(&self.graph.find_covered(&part));
            linked.difference_with(&part);
        }
        (substitutes.ones()).max_by_key(|unit| (drones.contains(*unit), self.rank_unit(*unit)))
    }

    /// A smallest set breaks a ring of crews at one point, which doubles its diameter. This adds the
    /// cheapest path between the two farthest forwarders, and returns whether that had a new one.
    fn add_shortcut(&self, forwarders: &mut FixedBitSet) -> bool {
        let drones = &self.topology.drones;
        let is_mostly_drones =
            2 * forwarders.intersection_count(drones) > forwarders.count_ones(..);
        let find_farthest = |source| {
            let layers = self.graph.list_layers(source, forwarders);
            Some((layers.last()?.minimum()?, layers.len() as u32 - 1))
        };
        let find_shortcut = || {
            let (first, _) = find_farthest(forwarders.minimum()?)?;
            let (second, hop_count) = find_farthest(first)?;
            let get_cost = |unit| match forwarders.contains(unit) {
                true => 1,
                // Crews cannot bridge the distances between drones, and are many to search.
                false if is_mostly_drones && !drones.contains(unit) => hop_count,
                false => 1 + SHORTCUT_HOP_COUNT,
            };
            let [sources, targets] = [first, second].map(|unit| self.graph.collect_units([unit]));
            let paths = (hop_count > SHORTCUT_HOP_COUNT + 2)
                .then(|| self.search_paths(&sources, &targets, get_cost, hop_count - 2))?;
            Some(paths.trace_path(paths.last_link?))
        };
        let (count, path) = (forwarders.count_ones(..), find_shortcut());
        forwarders.extend(path.into_iter().flatten());
        forwarders.count_ones(..) > count
    }

    /// Grows a connected part by the cheapest path to another forwarder, until it has them all.
    fn connect_forwarders(
        &self,
        forwarders: &mut FixedBitSet,
        preferred: &FixedBitSet,
        may_bridge: bool,
    ) {
        let get_cost = |unit| {
            4 + u32::from(!preferred.contains(unit))
                + 4 * u32::from(!self.topology.drones.contains(unit))
        };
        let mut connected = self.graph.collect_units([]);
        let mut start = forwarders.minimum();
        while let Some(unit) = start {
            connected.union_with(&self.graph.find_component(unit, forwarders));
            let targets = self.graph.collect_units(forwarders.difference(&connected));
            let Some(first_target) = targets.minimum() else {
                return;
            };
            let paths = self.search_paths(&connected, &targets, get_cost, u32::MAX);
            let find_bridge = || may_bridge.then(|| self.topology.find_bridge(&paths.unreached))?;
            let last_link = paths.last_link.or_else(find_bridge);
            let path = last_link.map_or(vec![first_target], |link| paths.trace_path(link));
            forwarders.extend(path.iter().copied());
            connected.extend(path.iter().copied());
            start = path.first().copied();
        }
    }

    /// Runs Dijkstra's algorithm over the candidates, from `sources` until it reaches one of `targets`.
    /// A path's inner units cost at most `max_cost`.
    fn search_paths(
        &self,
        sources: &FixedBitSet,
        targets: &FixedBitSet,
        get_cost: impl Fn(usize) -> u32,
        max_cost: u32,
    ) -> Paths {
        let mut last_link = None;
        let mut parents = vec![None; self.served.len()];
        let mut unvisited = self.topology.candidates.clone();
        unvisited.difference_with(sources);
        let mut heap =
            BinaryHeap::from_iter(sources.ones().map(|unit| (Reverse(0), (true, 0), unit)));
        while let Some((Reverse(cost), _, unit)) = heap.pop() {
            let reached = self.graph.get_neighbours(unit) & &unvisited;
            if let Some(target) = reached.intersection(targets).next() {
                last_link = Some([unit, target]);
                break;
            }
            unvisited.difference_with(&reached);
            for other in reached.ones() {
                parents[other] = Some(unit);
                let cost = cost + get_cost(other);
                if cost <= max_cost {
                    heap.push((Reverse(cost), self.rank_unit(other), other));
                }
            }
        }
        Paths {
            parents,
            unreached: unvisited,
            last_link,
        }
    }
}

/// A greedy cover in progress.
struct Cover {
    forwarders: FixedBitSet,
    uncovered: FixedBitSet,
    /// The forwarders that were added for one unit.
    sole_count: usize,
}

/// The tree of a search for cheapest paths.
struct Paths {
    parents: Vec<Option<usize>>,
    unreached: FixedBitSet,
    /// The link to the target that was reached.
    last_link: Option<[usize; 2]>,
}

impl Paths {
    /// Returns the path that ends with the link, from `to` back to its source.
    fn trace_path(&self, [from, to]: [usize; 2]) -> Vec<usize> {
        let inner = std::iter::successors(Some(from), |unit| self.parents[*unit]);
        [to].into_iter().chain(inner).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn search_caches_no_neighbour_set_for_each_silent_unit() {
        let mut topology = Topology {
            ranges_m: [1500.0, 6000.0, 15_000.0],
            ..Topology::default()
        };
        for index in 0..1000 {
            let is_live = index < 10;
            topology.add_unit([index as f32, 0.0], is_live, is_live);
        }
        let search = Search::new(&topology, 0);
        let forwarders = search.find_forwarders(&topology.candidates, &FixedBitSet::new());
        assert!(!forwarders.is_clear());
        let set_count = search.graph.count_cached_sets();
        assert!(set_count < 20, "{set_count} sets are cached");
    }
}
