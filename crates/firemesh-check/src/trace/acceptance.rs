//! When the forwarders on some paths verified the runs that they passed on.

use std::collections::BTreeMap;

use firemesh_types::Slot;
use rayon::prelude::*;

use super::path::Path;
use crate::record::{Change, HarnessMicros};
use crate::world::World;

/// For each origin and slot. `None` if the node's feed lacks the update.
type NodeTimes = Vec<BTreeMap<Slot, Option<HarnessMicros>>>;

pub struct AcceptanceTimes(BTreeMap<usize, NodeTimes>);

impl AcceptanceTimes {
    pub fn read<'a>(
        world: &World,
        paths: impl IntoIterator<Item = &'a Path<'a>>,
    ) -> anyhow::Result<Self> {
        let mut times = BTreeMap::<usize, NodeTimes>::new();
        for path in paths {
            for [previous, hop] in path.hops.array_windows() {
                if previous.item.bundle.is_some() && hop.get_sender() < world.nodes.len() {
                    let create_times = || vec![BTreeMap::new(); world.nodes.len()];
                    let node_times = times.entry(hop.get_sender()).or_insert_with(create_times);
                    node_times[path.pair.origin].insert(hop.item.slot, None);
                }
            }
        }
        (times.par_iter_mut()).try_for_each(|(&node, times)| read_feeds(world, node, times))?;
        Ok(Self(times))
    }

    pub fn get_time(&self, node: usize, origin: usize, slot: Slot) -> Option<HarnessMicros> {
        *self.0.get(&node)?[origin].get(&slot)?
    }
}

fn read_feeds(world: &World, node: usize, times: &mut NodeTimes) -> anyhow::Result<()> {
    for boot in &world.nodes[node].boots {
        world.open_feed(node, boot).read_changes(|time, change| {
            let (key, sequence) = match change {
                Change::Shown(entry) => (entry.key, entry.sequence),
                Change::Received { key, sequence, .. } => (key, sequence),
                _ => return,
            };
            let origin_times = times.get_mut(key.unit.to_index());
            if let Some(first_time) = origin_times.and_then(|times| times.get_mut(&sequence)) {
                first_time.get_or_insert(time);
            }
        })?;
    }
    Ok(())
}
