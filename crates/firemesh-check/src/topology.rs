//! The size of the mesh in the terms that a planner uses: relays and hops.

use fixedbitset::FixedBitSet;
use rayon::prelude::*;

use crate::interval::Window;
use crate::network::{Links, Network};
use crate::record::TruthEvent;
use crate::report::Topology;
use crate::world::World;

pub fn measure_topology(world: &World, network: &Network) -> Topology {
    let warmup_end = world.to_time(world.header.warmup_s);
    let relay_counts: Vec<f64> = (world.events.iter())
        .filter_map(|(time, event)| match event {
            TruthEvent::Relaying { radio_count } if *time > warmup_end => {
                Some(f64::from(*radio_count))
            }
            _ => None,
        })
        .collect();
    Topology {
        relay_count: (!relay_counts.is_empty())
            .then(|| relay_counts.iter().sum::<f64>() / relay_counts.len() as f64),
        hop_count: compute_diameter(world, network, Window::new(warmup_end, 0)),
    }
}

/// Returns the longest shortest path between honest running nodes, whatever the jamming.
fn compute_diameter(world: &World, network: &Network, window: Window) -> Option<usize> {
    let links = Links::new(world, window);
    let node_indexes: Vec<_> = (0..world.nodes.len())
        .filter(|&index| network.is_running(index, window))
        .collect();
    // One bit set for each node, which includes the node itself.
    let adjacency: Vec<FixedBitSet> = (node_indexes.par_iter())
        .map(|&first| {
            (0..node_indexes.len())
                .filter(|&index| links.is_up(first, node_indexes[index]))
                .collect()
        })
        .collect();
    (0..adjacency.len())
        .into_par_iter()
        .map(|source| compute_eccentricity(&adjacency, source))
        .max()
}

/// A breadth-first search that returns the distance to the farthest reachable node.
fn compute_eccentricity(adjacency: &[FixedBitSet], source: usize) -> usize {
    let mut visited = FixedBitSet::from_iter([source]);
    let (mut frontier, mut hop_count) = (visited.clone(), 0);
    loop {
        let mut reached = FixedBitSet::new();
        for index in frontier.ones() {
            reached.union_with(&adjacency[index]);
        }
        reached.difference_with(&visited);
        if reached.is_clear() {
            return hop_count;
        }
        visited.union_with(&reached);
        (frontier, hop_count) = (reached, hop_count + 1);
    }
}
