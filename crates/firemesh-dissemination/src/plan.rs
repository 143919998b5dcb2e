//! The plan of a round: a connected dominating set, as a pure function of the signed picture.

use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

use firemesh_log::SimulationCache;
use firemesh_types::{UnitId, mix_pair};
use fixedbitset::FixedBitSet;

use crate::parameters::*;

/// The units and the links that should work between them. Every set has one bit for each unit.
#[derive(Clone, Default)]
pub struct Topology {
    /// Metres east and north, for each unit of `known`.
    pub positions: Vec<[f32; 2]>,
    pub known: FixedBitSet,
    /// The units of `known` that may become members.
    pub candidates: FixedBitSet,
    pub drones: FixedBitSet,
    /// By the number of drones on the link. Zero until a unit has reported one.
    pub ranges_m: [f32; 3],
    /// For each unit, those that it does not hear or that do not hear it.
    pub blocked: Vec<Vec<UnitId>>,
}

/// Orders the units anew in each round, alike at every node.
pub fn compute_rendezvous_hash(round: u64, unit: usize) -> u64 {
    mix_pair(round, unit as u64)
}

impl Topology {
    pub fn get_distance_m(&self, first: usize, second: usize) -> Option<f32> {
        (self.known.contains(first) && self.known.contains(second))
            .then(|| self.compute_square_m(first, second).sqrt())
    }

    pub fn get_range_m(&self, first: usize, second: usize) -> f32 {
        self.ranges_m
            [usize::from(self.drones.contains(first)) + usize::from(self.drones.contains(second))]
    }

    /// Returns whether the units are at most `factor` nominal ranges apart.
    pub fn is_in_range(&self, first: usize, second: usize, factor: f32) -> bool {
        (self.get_distance_m(first, second))
            .is_some_and(|distance_m| distance_m < factor * self.get_range_m(first, second))
    }

    pub fn is_linked(&self, first: usize, second: usize) -> bool {
        self.is_in_range(first, second, 1.0) && !self.is_blocked(first, second)
    }

    /// Returns the units linked to `unit`, itself included once its range is known.
    pub fn find_neighbours(&self, unit: usize) -> FixedBitSet {
        if !self.known.contains(unit) {
            return FixedBitSet::with_capacity(self.known.len());
        }
        let [east, north] = self.positions[unit];
        let kind = usize::from(self.drones.contains(unit));
        let [crew_limit, drone_limit] = [kind, kind + 1].map(|index| self.ranges_m[index].powi(2));
        let chunks = self.positions.chunks(usize::BITS as usize);
        let blocks = chunks.zip(self.drones.as_slice()).map(|(chunk, drones)| {
            let (mut in_crew_range, mut in_drone_range) = (0, 0);
            for (bit, other) in chunk.iter().enumerate() {
                let square = (other[0] - east).powi(2) + (other[1] - north).powi(2);
                in_crew_range |= usize::from(square < crew_limit) << bit;
                in_drone_range |= usize::from(square < drone_limit) << bit;
            }
            in_crew_range & !drones | in_drone_range & drones
        });
        let mut neighbours = FixedBitSet::with_capacity_and_blocks(self.known.len(), blocks);
        neighbours.intersect_with(&self.known);
        for other in &self.blocked[unit] {
            neighbours.remove(other.to_index());
        }
        neighbours
    }

    /// Returns the members of `round`. Drones come first, and among them the round's class, so
    /// that three consecutive rounds have different members wherever there is a choice.
    pub fn compute_plan(&self, round: u64) -> FixedBitSet {
        self.complete_plan(round, &FixedBitSet::new())
    }

    /// Returns `members` with those that cover and connect the rest.
    pub fn complete_plan(&self, round: u64, members: &FixedBitSet) -> FixedBitSet {
        static PLANS: SimulationCache<blake3::Hash, FixedBitSet> = SimulationCache::new(1 << 12);
        PLANS.get_or_compute(
            || self.hash_plan_inputs(round, members),
            || self.search_plan(round, members),
        )
    }

    fn hash_plan_inputs(&self, round: u64, members: &FixedBitSet) -> blake3::Hash {
        let Self {
            positions,
            known,
            candidates,
            drones,
            ranges_m,
            blocked,
        } = self;
        let mut bytes = Vec::with_capacity(16 * positions.len());
        bytes.extend(round.to_le_bytes());
        for set in [known, candidates, drones, members] {
            bytes.extend(set.len().to_le_bytes());
            bytes.extend(set.as_slice().iter().flat_map(|block| block.to_le_bytes()));
        }
        for metres in [ranges_m, positions.as_flattened()] {
            bytes.extend(metres.len().to_le_bytes());
            bytes.extend(metres.iter().flat_map(|value| value.to_le_bytes()));
        }
        for units in blocked {
            bytes.extend((units.len() as u32).to_le_bytes());
            bytes.extend(units.iter().flat_map(|unit| unit.0.to_le_bytes()));
        }
        blake3::hash(&bytes)
    }

    fn search_plan(&self, round: u64, members: &FixedBitSet) -> FixedBitSet {
        let mut preferred = self.candidates.clone();
        for unit in self.candidates.ones() {
            preferred.set(unit, (unit as u64 + round).is_multiple_of(CLASS_COUNT));
        }
        let search = Search {
            topology: self,
            round,
            preferred,
            neighbours: vec![OnceCell::new(); self.known.len()],
        };
        let mut served = search.find_served();
        for member in members.ones() {
            served.difference_with(search.get_neighbours(member));
        }
        let mut plan = search.find_cover(&served);
        search.merge_members(&mut plan, &served);
        plan.union_with(members);
        search.connect_members(&mut plan);
        plan
    }

    /// Ends the candidacy of each drone that many crews in range have reported. A liar that deceives
    /// half of them would otherwise collect for the other half.
    pub fn remove_unheard_drones(&mut self) {
        for drone in Vec::from_iter(self.candidates.intersection(&self.drones)) {
            let reporters = self.blocked[drone].iter().map(|unit| unit.to_index());
            let report_count = reporters
                .filter(|unit| !self.drones.contains(*unit))
                .count();
            if report_count >= MIN_EXCLUSION_REPORT_COUNT {
                let linked_count = self.find_neighbours(drone).difference_count(&self.drones);
                let fraction = report_count as f64 / (report_count + linked_count) as f64;
                self.candidates.set(drone, fraction < EXCLUSION_FRACTION);
            }
        }
    }

    pub fn is_blocked(&self, first: usize, second: usize) -> bool {
        self.blocked[first].contains(&UnitId(second as u16))
    }

    fn compute_square_m(&self, first: usize, second: usize) -> f32 {
        let (from, to) = (self.positions[first], self.positions[second]);
        (from[0] - to[0]).powi(2) + (from[1] - to[1]).powi(2)
    }
}

struct Search<'a> {
    topology: &'a Topology,
    round: u64,
    preferred: FixedBitSet,
    neighbours: Vec<OnceCell<FixedBitSet>>,
}

impl Search<'_> {
    fn get_neighbours(&self, unit: usize) -> &FixedBitSet {
        self.neighbours[unit].get_or_init(|| self.topology.find_neighbours(unit))
    }

    /// Returns the units that the plan covers. A silent unit among mostly silent drones is in another
    /// part of the mesh, whose own members serve it when it returns.
    fn find_served(&self) -> FixedBitSet {
        let Topology {
            known,
            candidates,
            drones,
            ..
        } = self.topology;
        let (mut served, live_drones) = (known.clone(), candidates & drones);
        for unit in known.difference(candidates) {
            let neighbours = self.get_neighbours(unit);
            served.set(
                unit,
                2 * neighbours.intersection_count(&live_drones)
                    >= neighbours.intersection_count(drones),
            );
        }
        served
    }

    fn find_cover(&self, served: &FixedBitSet) -> FixedBitSet {
        let Topology {
            known,
            candidates,
            drones,
            ..
        } = self.topology;
        let tiers = [
            &self.preferred & drones,
            candidates & drones,
            self.preferred.clone(),
            candidates.clone(),
        ];
        let mut cover = self.find_small_cover(served, &tiers[0]);
        let (mut uncovered, mut sole_count) = (served.clone(), 0);
        for unit in &cover {
            uncovered.difference_with(self.get_neighbours(*unit));
        }
        for mut tier in tiers {
            if uncovered.count_ones(..) < tier.count_ones(..) {
                let mut useful = FixedBitSet::with_capacity(known.len());
                uncovered
                    .ones()
                    .for_each(|unit| useful.union_with(self.get_neighbours(unit)));
                tier.intersect_with(&useful);
            }
            loop {
                // Drones have the longer range and are covered along the way, so crews count first.
                let mut uncovered_crews = uncovered.clone();
                uncovered_crews.difference_with(drones);
                let score_unit = |unit| {
                    let count_gain = |units| self.get_neighbours(unit).intersection_count(units);
                    let tie_breaker = compute_rendezvous_hash(self.round, unit);
                    (
                        count_gain(&uncovered_crews),
                        count_gain(&uncovered),
                        tie_breaker,
                        unit,
                    )
                };
                let Some((_, gain @ 1.., _, unit)) = tier.ones().map(score_unit).max() else {
                    break;
                };
                // One false position or survey asks for one member, so this caps what liars add.
                if gain == 1 && sole_count >= MIN_SOLE_MEMBER_LIMIT.max(cover.len() - sole_count) {
                    break;
                }
                sole_count += usize::from(gain == 1);
                uncovered.difference_with(self.get_neighbours(unit));
                cover.push(unit);
            }
        }
        let mut plan = FixedBitSet::with_capacity(known.len());
        plan.extend(cover.iter().copied());
        for unit in cover {
            let mut exclusive = self.get_neighbours(unit) & served;
            for other in plan.ones().filter(|other| *other != unit) {
                exclusive.difference_with(self.get_neighbours(other));
            }
            plan.set(unit, !exclusive.is_clear());
        }
        plan
    }

    /// Returns few of `drones` that cover every unit of `served` for which there is a choice of them.
    fn find_small_cover(&self, served: &FixedBitSet, drones: &FixedBitSet) -> Vec<usize> {
        let mut sets = Vec::from_iter(drones.ones().map(|unit| (unit, self.get_neighbours(unit))));
        sets.sort_by_key(|(unit, _)| compute_rendezvous_hash(self.round, *unit));
        super::set_cover::find_cover(served, &sets)
    }

    /// Replaces two members by one preferred drone wherever that covers as much, which a greedy choice misses.
    fn merge_members(&self, plan: &mut FixedBitSet, served: &FixedBitSet) {
        let members = Vec::from_iter(plan.intersection(&self.topology.drones));
        let pairs =
            (0..members.len()).flat_map(|index| (0..index).map(move |other| [index, other]));
        for [first, second] in pairs.map(|pair| pair.map(|index| members[index])) {
            if !plan.contains(first)
                || !plan.contains(second)
                || !self.topology.is_in_range(first, second, 1.0)
            {
                continue;
            }
            let mut exclusive =
                &(self.get_neighbours(first) | self.get_neighbours(second)) & served;
            for other in plan.ones().filter(|other| ![first, second].contains(other)) {
                exclusive.difference_with(self.get_neighbours(other));
            }
            let mut drones = self.preferred.intersection(&self.topology.drones);
            if let Some(unit) = drones.find(|unit| exclusive.is_subset(self.get_neighbours(*unit)))
            {
                plan.remove(first);
                plan.remove(second);
                plan.insert(unit);
            }
        }
    }

    /// Grows a connected part by the cheapest path to another member, until it has them all.
    fn connect_members(&self, plan: &mut FixedBitSet) {
        let mut connected = FixedBitSet::with_capacity(plan.len());
        while let Some(first) = plan.difference(&connected).next() {
            for unit in self.find_path(plan, &connected).unwrap_or(vec![first]) {
                plan.insert(unit);
                connected.insert(unit);
            }
        }
    }

    fn find_path(&self, plan: &FixedBitSet, connected: &FixedBitSet) -> Option<Vec<usize>> {
        let mut parents = vec![None; plan.len()];
        let mut unvisited = self.topology.candidates.clone();
        unvisited.difference_with(connected);
        let mut heap = BinaryHeap::from_iter(connected.ones().map(|unit| Reverse((0, 0, unit))));
        let last_link = 'search: {
            while let Some(Reverse((cost, _, unit))) = heap.pop() {
                let reached = self.get_neighbours(unit) & &unvisited;
                if let Some(member) = reached.intersection(plan).next() {
                    break 'search [unit, member];
                }
                unvisited.difference_with(&reached);
                for other in reached.ones() {
                    parents[other] = Some(unit);
                    let tie_breaker = compute_rendezvous_hash(self.round, other);
                    heap.push(Reverse((cost + self.get_cost(other), tie_breaker, other)));
                }
            }
            self.find_bridge(&unvisited)?
        };
        let path = std::iter::successors(Some(last_link[0]), |unit| parents[*unit]);
        Some(path.chain([last_link[1]]).collect())
    }

    fn get_cost(&self, unit: usize) -> u32 {
        4 + u32::from(!self.preferred.contains(unit))
            + 4 * u32::from(!self.topology.drones.contains(unit))
    }

    /// Candidates that no nominal link reaches are heard all the same, so the ranges are too low.
    /// Returns the link to them that is most likely to work.
    fn find_bridge(&self, unreached: &FixedBitSet) -> Option<[usize; 2]> {
        let topology = self.topology;
        let reached = Vec::from_iter(topology.candidates.difference(unreached));
        let links = (unreached.ones()).flat_map(|to| reached.iter().map(move |from| [*from, to]));
        let get_square_ratio = |[from, to]: [usize; 2]| {
            topology.compute_square_m(from, to) / topology.get_range_m(from, to).powi(2)
        };
        links
            .map(|link| (get_square_ratio(link), link))
            .filter(|(ratio, [from, to])| {
                *ratio < MAX_BRIDGE_RATIO.powi(2) && !topology.is_blocked(*from, *to)
            })
            .min_by(|first, second| first.0.total_cmp(&second.0))
            .map(|(_, link)| link)
    }
}
