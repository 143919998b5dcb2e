//! Which radios can hear each other: ranges, terrain and partitions, cached as bit sets.

use std::collections::BTreeMap;

use crate::config::is_within;
use crate::{ChannelConfig, Elevation, Position, RadioSet};

pub(crate) struct Topology {
    elevations: Vec<Elevation>,
    /// For each radio, the radios in its range, itself included.
    coverage: Vec<RadioSet>,
    /// For each radio, the radios that terrain hides from it.
    blocked: Vec<RadioSet>,
    /// The sides of each partition in force.
    partitions: BTreeMap<usize, Vec<RadioSet>>,
    /// The radios that no partition affects.
    bridges: RadioSet,
    /// For each radio, the index of its net. `None` hears nothing and is never heard.
    pub net_indexes: Vec<Option<usize>>,
}

impl Topology {
    pub fn new(elevations: Vec<Elevation>) -> Self {
        let empty = RadioSet::with_capacity(elevations.len());
        Self {
            coverage: vec![empty.clone(); elevations.len()],
            blocked: vec![empty.clone(); elevations.len()],
            partitions: BTreeMap::new(),
            bridges: empty,
            net_indexes: vec![Some(0); elevations.len()],
            elevations,
        }
    }

    pub fn set_positions(&mut self, config: &ChannelConfig, positions: &[Position]) {
        self.coverage.iter_mut().for_each(RadioSet::clear);
        for (first, &position) in positions.iter().enumerate() {
            for (second, &other_position) in positions[..=first].iter().enumerate() {
                let range_m = config.get_range_m(self.elevations[first], self.elevations[second]);
                let net_index = self.net_indexes[first];
                if net_index.is_some()
                    && net_index == self.net_indexes[second]
                    && is_within(position, other_position, range_m)
                {
                    self.coverage[first].insert(second);
                    self.coverage[second].insert(first);
                }
            }
        }
        for (coverage, blocked) in self.coverage.iter_mut().zip(&self.blocked) {
            coverage.difference_with(blocked);
        }
    }

    pub fn block_link(&mut self, first: usize, second: usize) {
        self.blocked[first].insert(second);
        self.blocked[second].insert(first);
    }

    pub fn list_blocked_links(&self) -> impl Iterator<Item = (usize, usize)> {
        (self.blocked.iter().enumerate())
            .flat_map(|(first, others)| others.ones().map(move |second| (first, second)))
            .filter(|(first, second)| first < second)
    }

    pub fn get_elevations(&self) -> &[Elevation] {
        &self.elevations
    }

    pub fn add_partition(&mut self, partition_id: usize, sides: Vec<RadioSet>) {
        self.partitions.insert(partition_id, sides);
    }

    pub fn remove_partition(&mut self, partition_id: usize) {
        self.partitions.remove(&partition_id);
    }

    pub fn set_bridge(&mut self, radio: usize, is_bridge: bool) {
        self.bridges.set(radio, is_bridge);
    }

    pub fn get_coverage(&self, radio: usize) -> &RadioSet {
        &self.coverage[radio]
    }

    /// Returns the other radios in range that no partition separates from `radio`.
    pub fn find_neighbours(&self, radio: usize) -> RadioSet {
        let mut neighbours = self.coverage[radio].clone();
        neighbours.remove(radio);
        if !self.bridges.contains(radio) {
            let sides = self.partitions.values().flatten();
            for side in sides.filter(|side| side.contains(radio)) {
                neighbours.intersect_with(&(side | &self.bridges));
            }
        }
        neighbours
    }
}
