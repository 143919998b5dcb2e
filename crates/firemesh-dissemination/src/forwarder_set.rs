//! The forwarder set of a round: a connected dominating set, as a pure function of the signed picture.

mod connectivity;
mod search;

use firemesh_log::SimulationCache;
use firemesh_types::{UnitId, mix_pair};
use fixedbitset::FixedBitSet;

pub use self::connectivity::Graph;
use self::search::Search;
use crate::parameters::*;

const BLOCK_BITS: usize = usize::BITS as usize;
/// Every forwarder sends every unit's runs. Above this product of units and forwarders, airtime is worth more
/// than rotation, so the smallest set forwards even if it has the same units in each round.
const MAX_ROTATING_COPY_COUNT: usize = 5400;

/// From this many units and repeaters on, a forwarder set of repeaters is used unless it is this many times as large.
const MIN_STATIONARY_UNIT_COUNT: usize = 500;
const MIN_REPEATER_COUNT: usize = 4;
const MAX_STATIONARY_RATIO: f32 = 2.0;

/// The forwarders of one round.
#[derive(Clone, Default)]
pub struct ForwarderSet {
    /// They send every bundle.
    pub forwarders: FixedBitSet,
    /// Drones that list and serve bundles where no other round has a second forwarder in range.
    pub standbys: FixedBitSet,
}

/// The units and the links that should work between them. Every set has one bit for each unit.
#[derive(Clone, Default)]
pub struct Topology {
    /// Metres east and north, for each unit of `known`.
    pub positions: Vec<[f32; 2]>,
    pub known: FixedBitSet,
    /// The units of `known` that may become forwarders.
    pub candidates: FixedBitSet,
    /// The units with a long range: drones, aircraft and repeaters. The others count as crews.
    pub drones: FixedBitSet,
    /// Those of `drones` that move. It may be shorter than the other sets.
    pub aircraft: FixedBitSet,
    /// By the number of drones on the link. Zero until a unit has reported one.
    pub ranges_m: [f32; 3],
    /// For each unit, those that it does not hear and those that do not hear it. One can be both.
    pub blocked: Vec<Vec<UnitId>>,
}

/// Orders the units anew in each round, alike at every node.
pub fn compute_rendezvous_hash(round: u64, unit: usize) -> u64 {
    mix_pair(round, unit as u64)
}

impl Topology {
    /// Adds a known unit with the next index.
    pub fn add_unit(&mut self, position: [f32; 2], is_drone: bool, is_candidate: bool) {
        let unit = self.positions.len();
        self.positions.push(position);
        self.blocked.push(Vec::new());
        for (set, has_unit) in [
            (&mut self.known, true),
            (&mut self.drones, is_drone),
            (&mut self.candidates, is_candidate),
        ] {
            set.grow(unit + 1);
            set.set(unit, has_unit);
        }
    }

    pub fn block_link(&mut self, first: UnitId, second: UnitId) {
        self.blocked[first.to_index()].push(second);
        self.blocked[second.to_index()].push(first);
    }

    /// Blocks each link of `unit` that a forwarder set could use, except those to `heard`.
    pub fn block_links_except(&mut self, unit: UnitId, heard: &[UnitId]) {
        let others = (self.known.ones())
            .filter(|other| self.is_in_range(unit.to_index(), *other, MAX_BRIDGE_RATIO))
            .map(|other| UnitId(other as u16))
            .filter(|other| *other != unit && !heard.contains(other));
        for other in Vec::from_iter(others) {
            self.block_link(unit, other);
        }
    }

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
        let chunks = self.positions.chunks(BLOCK_BITS);
        let blocks = chunks.zip(self.drones.as_slice()).map(|(chunk, drones)| {
            // This is most of a search's time. A loop that writes bytes is vectorized, unlike one that writes bits.
            let mut flags = [0u8; BLOCK_BITS];
            for (flag, other) in flags.iter_mut().zip(chunk) {
                let square = (other[0] - east).powi(2) + (other[1] - north).powi(2);
                *flag = u8::from(square < crew_limit) | u8::from(square < drone_limit) << 1;
            }
            pack_flags(&flags, 0) & !drones | pack_flags(&flags, 1) & drones
        });
        let mut neighbours = FixedBitSet::with_capacity_and_blocks(self.known.len(), blocks);
        neighbours.intersect_with(&self.known);
        for other in &self.blocked[unit] {
            neighbours.remove(other.to_index());
        }
        neighbours
    }

    /// Returns the smallest forwarder set that the search finds, whatever the round's pool.
    pub fn compute_smallest_set(&self, round: u64) -> FixedBitSet {
        Search::new(self, round).find_forwarders(&self.candidates, &FixedBitSet::new())
    }

    /// Returns the forwarders of `round`, if the previous round had this topology too.
    pub fn compute_forwarders(&self, round: u64) -> FixedBitSet {
        let previous = self.compute_next_set(round.saturating_sub(1), &FixedBitSet::new());
        self.compute_next_set(round, &previous.forwarders)
            .forwarders
    }

    /// Returns the forwarder set of `round`, given the forwarders that this function returned for the previous one.
    pub fn compute_next_set(&self, round: u64, previous: &FixedBitSet) -> ForwarderSet {
        static SETS: SimulationCache<blake3::Hash, ForwarderSet> = SimulationCache::new(1 << 12);
        SETS.get_or_compute(
            || self.hash_set_inputs(round, previous),
            || self.search_set(round, previous),
        )
    }

    /// Returns `forwarders` with those that cover and connect the rest.
    pub fn complete_set(&self, round: u64, forwarders: &FixedBitSet) -> FixedBitSet {
        static SETS: SimulationCache<blake3::Hash, FixedBitSet> = SimulationCache::new(1 << 12);
        SETS.get_or_compute(
            || self.hash_set_inputs(round, forwarders),
            || {
                let preferred = self
                    .select_stationary()
                    .unwrap_or_else(|| self.select_class(round));
                Search::new(self, round).find_forwarders(&preferred, forwarders)
            },
        )
    }

    /// Returns the standbys of `forwarders`, which follow `previous`.
    pub fn find_standbys(
        &self,
        round: u64,
        forwarders: &FixedBitSet,
        previous: &FixedBitSet,
    ) -> FixedBitSet {
        match forwarders.is_disjoint(previous) {
            true => FixedBitSet::new(),
            false => Search::new(self, round).find_standbys(forwarders, previous),
        }
    }

    fn hash_set_inputs(&self, round: u64, forwarders: &FixedBitSet) -> blake3::Hash {
        let Self {
            positions,
            known,
            candidates,
            drones,
            aircraft,
            ranges_m,
            blocked,
        } = self;
        let mut bytes = Vec::with_capacity(16 * positions.len());
        bytes.extend(round.to_le_bytes());
        for set in [known, candidates, drones, aircraft, forwarders] {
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

    fn search_set(&self, round: u64, previous: &FixedBitSet) -> ForwarderSet {
        let (search, no_units) = (Search::new(self, round), FixedBitSet::new());
        let mut forwarders = search.find_forwarders(&self.select_pool(round, previous), &no_units);
        if forwarders.count_ones(..) * self.known.count_ones(..) > MAX_ROTATING_COPY_COUNT {
            let smallest = search.find_forwarders(&self.candidates, &no_units);
            forwarders = std::cmp::min_by_key(forwarders, smallest, |set| set.count_ones(..));
        }
        if let Some(stationary) = self.select_stationary() {
            let stable = search.find_forwarders(&stationary, &no_units);
            if stable.count_ones(..) as f32
                <= MAX_STATIONARY_RATIO * forwarders.count_ones(..) as f32
            {
                forwarders = stable;
            }
        }
        ForwarderSet {
            standbys: search.find_standbys(&forwarders, previous),
            forwarders,
        }
    }

    /// Returns the candidates without the aircraft, if the fleet is large and has enough repeaters. Their links
    /// last, so that nodes with different pictures agree on the forwarder set, and wind does not ground them.
    fn select_stationary(&self) -> Option<FixedBitSet> {
        let mut stationary = self.candidates.clone();
        stationary.difference_with(&self.aircraft);
        (self.prefers_repeaters() && stationary != self.candidates).then_some(stationary)
    }

    /// Returns whether the forwarder sets prefer repeaters, and so hardly rotate.
    pub fn prefers_repeaters(&self) -> bool {
        self.known.count_ones(..) >= MIN_STATIONARY_UNIT_COUNT
            && (&self.drones & &self.candidates).difference_count(&self.aircraft)
                >= MIN_REPEATER_COUNT
    }

    /// Returns the candidates that `round` prefers, so that no unit is preferred in two consecutive
    /// rounds, or forwards twice in one cycle of three. The first round has its class. The other two
    /// share theirs, because a larger pool has a smaller cover. Only the third depends on `previous`,
    /// so nodes that disagree in one round agree again in the next cycle.
    fn select_pool(&self, round: u64, previous: &FixedBitSet) -> FixedBitSet {
        const { assert!(CLASS_COUNT == 3) };
        let first_class = self.select_class(round - round % CLASS_COUNT);
        let mut others = self.candidates.clone();
        others.difference_with(&first_class);
        match round % CLASS_COUNT {
            0 => return first_class,
            1 => {}
            _ => others.difference_with(previous),
        }
        others
    }

    /// Returns the candidates whose turn it is in `round`.
    fn select_class(&self, round: u64) -> FixedBitSet {
        let mut class = self.candidates.clone();
        for unit in self.candidates.ones() {
            class.set(unit, (unit as u64 + round).is_multiple_of(CLASS_COUNT));
        }
        class
    }

    /// Ends the candidacy of each drone that many crews in range have reported. A liar that deceives
    /// half of them would otherwise collect for the other half.
    pub fn remove_unheard_drones(&mut self) {
        for drone in Vec::from_iter(self.candidates.intersection(&self.drones)) {
            let reporters = self.blocked[drone].iter().map(|unit| unit.to_index());
            let report_count = reporters
                .filter(|unit| !self.drones.contains(*unit) && self.is_in_range(drone, *unit, 1.0))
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

    /// Candidates that no nominal link reaches are heard all the same, so a range is too low or a report
    /// is false. Returns the link to them that is most likely to work: by its reports, then by its length.
    fn find_bridge(&self, unreached: &FixedBitSet) -> Option<[usize; 2]> {
        let reached = Vec::from_iter(self.candidates.difference(unreached));
        let links = (unreached.ones()).flat_map(|to| reached.iter().map(move |from| [*from, to]));
        let rank_link = |[from, to]: [usize; 2]| {
            let square_ratio = self.compute_square_m(from, to) / self.get_range_m(from, to).powi(2);
            (square_ratio < MAX_BRIDGE_RATIO.powi(2)).then(|| {
                let reports = self.blocked[from]
                    .iter()
                    .filter(|unit| unit.to_index() == to);
                // Floats that are not negative have the order of their bits.
                (reports.count(), square_ratio.to_bits(), [from, to])
            })
        };
        links.filter_map(rank_link).min().map(|(_, _, link)| link)
    }
}

/// Returns bit `bit_index` of each of `flags`.
fn pack_flags(flags: &[u8; BLOCK_BITS], bit_index: u32) -> usize {
    flags.as_chunks().0.iter().rfold(0, |block, bytes| {
        let bits = u64::from_le_bytes(*bytes) >> bit_index & 0x0101_0101_0101_0101;
        // The product gathers the low bits of the eight bytes in its top byte.
        block << 8 | (bits.wrapping_mul(0x0102_0408_1020_4080) >> 56) as usize
    })
}
