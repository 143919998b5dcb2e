//! Which units a topology connects, and through which.

use std::cell::OnceCell;

use fixedbitset::FixedBitSet;

use super::Topology;

/// The links of a topology, each unit's computed once.
pub struct Graph<'a> {
    topology: &'a Topology,
    neighbours: Vec<OnceCell<FixedBitSet>>,
}

impl<'a> Graph<'a> {
    pub fn new(topology: &'a Topology) -> Self {
        Self {
            topology,
            neighbours: vec![OnceCell::new(); topology.known.len()],
        }
    }

    /// Returns the units linked to `unit`, itself included once its range is known.
    pub fn get_neighbours(&self, unit: usize) -> &FixedBitSet {
        self.neighbours[unit].get_or_init(|| self.topology.find_neighbours(unit))
    }

    /// Links two units, whatever their range and the reports.
    pub fn add_link(&mut self, [first, second]: [usize; 2]) {
        for (unit, other) in [(first, second), (second, first)] {
            let mut neighbours = self.get_neighbours(unit).clone();
            neighbours.insert(other);
            self.neighbours[unit] = OnceCell::from(neighbours);
        }
    }

    /// Adds and returns the links by which a forwarder set joins the candidates outside the main part.
    pub fn add_bridges(&mut self) -> Vec<[usize; 2]> {
        let candidates = &self.topology.candidates;
        let add_bridge = || {
            let mut unreached = candidates.clone();
            unreached.difference_with(&self.find_main_part(candidates));
            let link = self.topology.find_bridge(&unreached)?;
            self.add_link(link);
            Some(link)
        };
        std::iter::from_fn(add_bridge).collect()
    }

    pub fn collect_units(&self, units: impl IntoIterator<Item = usize>) -> FixedBitSet {
        let mut set = FixedBitSet::with_capacity(self.neighbours.len());
        set.extend(units);
        set
    }

    /// Returns the neighbours of any of `units`.
    pub fn find_covered(&self, units: &FixedBitSet) -> FixedBitSet {
        let mut covered = self.collect_units([]);
        (units.ones()).for_each(|unit| covered.union_with(self.get_neighbours(unit)));
        covered
    }

    /// Returns those of `units` at each hop count from `source`, over links among them.
    pub fn list_layers(&self, source: usize, units: &FixedBitSet) -> Vec<FixedBitSet> {
        let mut unvisited = units.clone();
        let layers = std::iter::successors(Some(self.collect_units([source])), |layer| {
            unvisited.difference_with(layer);
            Some(&self.find_covered(layer) & &unvisited).filter(|next| !next.is_clear())
        });
        layers.collect()
    }

    /// Returns those of `units` that `source` reaches over links among them.
    pub fn find_component(&self, source: usize, units: &FixedBitSet) -> FixedBitSet {
        let layers = self.list_layers(source, units);
        self.collect_units(layers.iter().flat_map(FixedBitSet::ones))
    }

    /// Returns the most hops between two of `units` that are connected.
    pub fn compute_diameter(&self, units: &FixedBitSet) -> usize {
        let count_hops = |unit| self.list_layers(unit, units).len() - 1;
        units.ones().map(count_hops).max().unwrap_or(0)
    }

    /// Returns the largest set of units that one component of `forwarders` reaches.
    pub fn find_main_part(&self, forwarders: &FixedBitSet) -> FixedBitSet {
        let (mut unvisited, mut main_part) = (forwarders.clone(), self.collect_units([]));
        while let Some(unit) = unvisited.minimum() {
            let component = self.find_component(unit, &unvisited);
            unvisited.difference_with(&component);
            let part = &self.find_covered(&component) | &component;
            if part.count_ones(..) > main_part.count_ones(..) {
                main_part = part;
            }
        }
        main_part
    }

    /// Returns each candidate of the main part whose loss cuts off other units of it, with those units.
    pub fn list_cut_vertices(&self) -> Vec<(usize, FixedBitSet)> {
        let main_part = self.find_main_part(&self.topology.candidates);
        let forwarders = &main_part & &self.topology.candidates;
        let find_cut = |unit| {
            let (mut others, mut cut) = (forwarders.clone(), main_part.clone());
            others.remove(unit);
            cut.remove(unit);
            cut.difference_with(&self.find_main_part(&others));
            (!cut.is_clear()).then_some((unit, cut))
        };
        let inner_units = self.list_inner_units(&forwarders);
        inner_units.into_iter().filter_map(find_cut).collect()
    }

    /// Returns the inner vertices of a spanning tree, which include every cut vertex.
    fn list_inner_units(&self, forwarders: &FixedBitSet) -> Vec<usize> {
        let layers =
            (forwarders.minimum()).map_or(Vec::new(), |root| self.list_layers(root, forwarders));
        let mut reached = self.collect_units([]);
        let has_child = |unit: &usize| {
            let has_child = !self.get_neighbours(*unit).is_subset(&reached);
            reached.union_with(self.get_neighbours(*unit));
            has_child
        };
        (layers.iter().flat_map(FixedBitSet::ones).filter(has_child)).collect()
    }
}

#[cfg(test)]
impl Graph<'_> {
    pub fn count_cached_sets(&self) -> usize {
        self.neighbours.iter().filter_map(OnceCell::get).count()
    }
}
