//! Which nodes are connected over an interval.

use std::collections::BTreeSet;

use fixedbitset::FixedBitSet;
use rayon::prelude::*;

use crate::interval::{FOREVER, IntervalSet, Window};
use crate::jamming::Jamming;
use crate::link::{LinkRule, compute_squared_distance};
use crate::record::{BackhaulRole, HarnessMicros};
use crate::world::{STARTUP_MICROS, World};

pub struct Network<'a> {
    world: &'a World<'a>,
    /// Empty for a node that is not honest.
    running: Vec<IntervalSet>,
    jamming: Vec<Jamming>,
}

/// The connected components of the links that hold throughout a window.
#[derive(Clone)]
pub struct Components {
    labels: Vec<Option<u16>>,
    pub count: usize,
    /// Sorted. Each deaf node with the label of each component that has a member in its range.
    one_way_links: Vec<(u16, u16)>,
}

impl Components {
    /// Returns `None` for a node that is not honest, running and able to hear throughout.
    pub fn get_label(&self, node_index: usize) -> Option<usize> {
        self.labels[node_index].map(usize::from)
    }

    pub fn are_connected(&self, first_index: usize, second_index: usize) -> bool {
        self.labels[first_index].is_some() && self.labels[first_index] == self.labels[second_index]
    }

    /// Returns whether a path leads from `origin` to `observer`. Only its first node may be deaf.
    pub fn has_path(&self, origin: usize, observer: usize) -> bool {
        self.labels[observer].is_some_and(|label| match self.labels[origin] {
            Some(origin_label) => origin_label == label,
            None => (self.one_way_links.binary_search(&(origin as u16, label))).is_ok(),
        })
    }

    /// Returns, for each component, the first of `node_indexes` that is in it.
    pub fn find_members(&self, node_indexes: impl Iterator<Item = usize>) -> Vec<Option<usize>> {
        let mut members = vec![None; self.count];
        for node_index in node_indexes {
            if let Some(label) = self.get_label(node_index) {
                members[label].get_or_insert(node_index);
            }
        }
        members
    }
}

impl<'a> Network<'a> {
    pub fn new(world: &'a World<'a>) -> Self {
        let running = world.nodes.iter().map(|node| {
            let spans = node.active.iter().filter(|_| node.is_honest());
            spans
                .map(|(start, end)| (start + STARTUP_MICROS, end))
                .collect()
        });
        let jamming = (0..world.nodes.len())
            .into_par_iter()
            .map(|index| Jamming::compute(world, index));
        Self {
            world,
            running: running.collect(),
            jamming: jamming.collect(),
        }
    }

    /// Declares that the node is not running at these times.
    pub fn exclude(&mut self, node_index: usize, times: &IntervalSet) {
        self.running[node_index] = self.running[node_index].subtract(times);
    }

    /// Returns whether the node is honest, and running throughout `window`.
    pub fn is_running(&self, node_index: usize, window: Window) -> bool {
        self.running[node_index].covers(window)
    }

    /// Returns the nodes that have a backhaul link to an honest running node throughout `window`.
    pub fn find_backhaul_nodes(&self, window: Window) -> FixedBitSet {
        let links = Links::new(self.world, window);
        let members = Vec::from_iter((0..self.world.nodes.len()).filter(|&index| {
            links.backhaul_roles[index].is_some() && self.is_running(index, window)
        }));
        let has_link = |first: &usize| {
            (members.iter()).any(|second| first != second && links.is_backhaul_up(*first, *second))
        };
        members.iter().copied().filter(has_link).collect()
    }

    /// Returns the sorted times at which a path can come up, together with `extra_times`. The
    /// earliest window in which any two nodes are connected starts at one of them.
    pub fn list_window_starts(
        &self,
        extra_times: impl IntoIterator<Item = HarnessMicros>,
    ) -> Vec<HarnessMicros> {
        let mut times: Vec<_> = extra_times.into_iter().collect();
        times.extend(self.world.position_samples.iter().map(|&(time, _)| time));
        times.extend(self.world.partitions.iter().map(|partition| partition.end));
        for (running, jamming) in self.running.iter().zip(&self.jamming) {
            times.extend(running.iter().map(|(start, _)| start));
            times.extend(jamming.list_ends());
        }
        for node in &self.world.nodes {
            times.extend(node.deaf.iter().map(|(_, end)| end));
            times.extend(node.backhaul_outages.iter().map(|(_, end)| end));
        }
        times.retain(|&time| time < FOREVER);
        times.sort_unstable();
        times.dedup();
        times
    }

    pub fn compute_components(&self, window: Window, rule: LinkRule) -> Components {
        self.compute_components_with(window, rule, |_| false)
    }

    /// Also admits the honest nodes for which `is_admitted` holds from the moment they start.
    pub fn compute_components_with(
        &self,
        window: Window,
        rule: LinkRule,
        is_admitted: impl Fn(usize) -> bool,
    ) -> Components {
        let world = self.world;
        let (deaf_nodes, mut unvisited): (Vec<usize>, Vec<usize>) = (0..world.nodes.len())
            .filter(|&index| {
                let is_present = self.is_running(index, window)
                    || is_admitted(index) && world.nodes[index].active.covers(window);
                is_present && !self.jamming[index].breaks_links(window, rule)
            })
            .partition(|&index| world.nodes[index].deaf.overlaps(window));
        let links = Links::new(world, window);
        let mut components = Components {
            labels: vec![None; world.nodes.len()],
            count: 0,
            one_way_links: Vec::new(),
        };
        let mut frontier = Vec::new();
        while let Some(seed) = unvisited.pop() {
            frontier.push(seed);
            while let Some(node_index) = frontier.pop() {
                components.labels[node_index] = Some(components.count as u16);
                frontier
                    .extend(unvisited.extract_if(.., |&mut other| links.is_up(node_index, other)));
            }
            components.count += 1;
        }
        for deaf_node in deaf_nodes {
            let labels: BTreeSet<u16> = (components.labels.iter().enumerate())
                .filter_map(|(other, label)| label.filter(|_| links.is_up(deaf_node, other)))
                .collect();
            let pairs = labels.into_iter().map(|label| (deaf_node as u16, label));
            components.one_way_links.extend(pairs);
        }
        components
    }
}

/// The geometry and partitions of one window.
pub struct Links<'a> {
    world: &'a World<'a>,
    samples: &'a [(HarnessMicros, Vec<[f32; 2]>)],
    partition_sides: Vec<&'a [u8]>,
    /// Indexed by the number of nodes with air ranges at the link's ends.
    squared_ranges: [f32; 3],
    /// `None` for a node with an outage too.
    backhaul_roles: Vec<Option<BackhaulRole>>,
}

impl<'a> Links<'a> {
    pub fn new(world: &'a World<'a>, window: Window) -> Self {
        let header = &world.header;
        let partitions = world
            .partitions
            .iter()
            .filter(|partition| partition.start <= window.end && window.start < partition.end);
        Self {
            world,
            samples: &world.position_samples
                [world.find_sample_index(window.start)..=world.find_sample_index(window.end)],
            partition_sides: partitions.map(|partition| &partition.sides[..]).collect(),
            squared_ranges: [
                header.range_ground_ground_m,
                header.range_air_ground_m,
                header.range_air_air_m,
            ]
            .map(|range| (range * range) as f32),
            backhaul_roles: (header.nodes.iter().zip(&world.nodes))
                .map(|(node, truth)| {
                    node.backhaul
                        .filter(|_| !truth.backhaul_outages.overlaps(window))
                })
                .collect(),
        }
    }

    pub fn is_up(&self, first: usize, second: usize) -> bool {
        let nodes = &self.world.header.nodes;
        self.is_backhaul_up(first, second)
            || nodes[first].shares_net(&nodes[second]) && self.is_in_range(first, second)
    }

    fn is_backhaul_up(&self, first: usize, second: usize) -> bool {
        (self.backhaul_roles[first].zip(self.backhaul_roles[second]))
            .is_some_and(|roles| roles != (BackhaulRole::Client, BackhaulRole::Client))
    }

    fn is_in_range(&self, first: usize, second: usize) -> bool {
        let count_air_ends =
            |index: usize| usize::from(self.world.header.nodes[index].kind.has_air_ranges());
        let squared_range = self.squared_ranges[count_air_ends(first) + count_air_ends(second)];
        self.partition_sides
            .iter()
            .all(|sides| sides[first] == sides[second])
            && self.samples.iter().all(|(_, positions)| {
                compute_squared_distance(positions[first], positions[second]) <= squared_range
            })
            && !self.world.nodes[first].blocked.contains(second)
    }
}
