//! The size of the mesh in the terms that a planner uses: relays and hops.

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
    let adjacency: Vec<Vec<u64>> = (node_indexes.par_iter())
        .map(|&first| {
            let to_word = |chunk: &[usize]| {
                let bits = chunk.iter().rev().map(|&second| links.is_up(first, second));
                bits.fold(0, |word, is_up| word << 1 | u64::from(is_up))
            };
            node_indexes.chunks(64).map(to_word).collect()
        })
        .collect();
    (0..adjacency.len())
        .into_par_iter()
        .map(|source| compute_eccentricity(&adjacency, source))
        .max()
}

/// A breadth-first search that returns the distance to the farthest reachable node.
fn compute_eccentricity(adjacency: &[Vec<u64>], source: usize) -> usize {
    let mut reached = vec![0; adjacency[source].len()];
    let mut unvisited: Vec<_> = (0..adjacency.len())
        .filter(|&index| index != source)
        .collect();
    let (mut frontier, mut hop_count) = (vec![source], 0);
    loop {
        for index in frontier {
            (reached.iter_mut().zip(&adjacency[index])).for_each(|(word, other)| *word |= other);
        }
        let is_reached = |index: &mut usize| reached[*index / 64] >> (*index % 64) & 1 == 1;
        frontier = unvisited.extract_if(.., is_reached).collect();
        if frontier.is_empty() {
            return hop_count;
        }
        hop_count += 1;
    }
}
