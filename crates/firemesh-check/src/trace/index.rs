//! The frames that concern each run.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use firemesh_types::{Slot, UnitId};

use crate::record::{AirFrame, BundleId, Content, HarnessMicros, Node};
use crate::world::World;

/// A frame and the time at which its airtime ended.
#[derive(Clone, Copy)]
pub struct Transmission<'a> {
    pub end: HarnessMicros,
    pub frame: &'a AirFrame,
}

/// An uplink or a bundle. Each list is in order of time.
#[derive(Default)]
pub struct Item<'a> {
    /// `None` for an uplink.
    pub bundle: Option<(BundleId, &'a [UnitId])>,
    pub slot: Slot,
    pub copies: Vec<Transmission<'a>>,
    pub parity: Vec<Transmission<'a>>,
    /// Each with its target.
    pub requests: Vec<(Transmission<'a>, usize)>,
}

/// The indexes of the items that carry one run.
#[derive(Default)]
pub struct Run {
    pub uplink: Option<usize>,
    pub bundles: Vec<usize>,
}

pub struct FrameIndex<'a> {
    pub items: Vec<Item<'a>>,
    pub nodes: &'a [Node],
    /// The nodes that have a backhaul.
    pub gateways: Vec<usize>,
    /// Indexed by origin.
    runs: Vec<BTreeMap<Slot, Run>>,
}

impl Transmission<'_> {
    pub fn get_queued_time(&self) -> HarnessMicros {
        self.end - i64::from(self.frame.queued_micros)
    }

    pub fn get_start_time(&self) -> HarnessMicros {
        self.end - (self.frame.airtime_nanos / 1000) as i64
    }

    pub fn has_reached(&self, node: usize, deadline: HarnessMicros) -> bool {
        self.end <= deadline && self.frame.receivers.contains(node)
    }
}

impl<'a> FrameIndex<'a> {
    pub fn build(world: &'a World) -> Self {
        let nodes = &world.header.nodes;
        let mut index = Self {
            nodes,
            gateways: (0..nodes.len())
                .filter(|&node| nodes[node].backhaul.is_some())
                .collect(),
            items: Vec::new(),
            runs: world.nodes.iter().map(|_| BTreeMap::new()).collect(),
        };
        let mut bundle_indexes = HashMap::<BundleId, usize>::new();
        for &(end, ref frame) in &world.frames {
            let transmission = Transmission { end, frame };
            for part in &frame.parts {
                match &part.content {
                    &Content::Uplink { unit, slot } => index.add_uplink(unit, slot, transmission),
                    &Content::Bundle {
                        id,
                        slot,
                        ref units,
                    } => {
                        let known_index = (bundle_indexes.get(&id).copied())
                            .filter(|&item_index| index.items[item_index].slot == slot);
                        let item_index =
                            known_index.unwrap_or_else(|| index.add_bundle(id, slot, units));
                        bundle_indexes.insert(id, item_index);
                        index.items[item_index].copies.push(transmission);
                    }
                    Content::Parity { ids } => {
                        for &item_index in ids.iter().filter_map(|id| bundle_indexes.get(id)) {
                            index.items[item_index].parity.push(transmission);
                        }
                    }
                    Content::Request { target, ids } => {
                        for &item_index in ids.iter().filter_map(|id| bundle_indexes.get(id)) {
                            let request = (transmission, target.to_index());
                            index.items[item_index].requests.push(request);
                        }
                    }
                    _ => {}
                }
            }
        }
        index
    }

    /// Lists the runs of `origin` that went on air.
    pub fn list_runs(
        &self,
        origin: usize,
        slots: RangeInclusive<Slot>,
    ) -> impl Iterator<Item = (Slot, &Run)> {
        (self.runs[origin].range(slots.start()..))
            .map(|(&slot, run)| (slot, run))
            .take_while(move |(slot, _)| slot <= slots.end())
    }

    fn add_uplink(&mut self, unit: UnitId, slot: Slot, transmission: Transmission<'a>) {
        if let Some(runs) = self.runs.get_mut(unit.to_index()) {
            let item_index = *runs.entry(slot).or_default().uplink.get_or_insert_with(|| {
                self.items.push(Item {
                    slot,
                    ..Item::default()
                });
                self.items.len() - 1
            });
            self.items[item_index].copies.push(transmission);
        }
    }

    fn add_bundle(&mut self, id: BundleId, slot: Slot, units: &'a [UnitId]) -> usize {
        let item_index = self.items.len();
        self.items.push(Item {
            bundle: Some((id, units)),
            slot,
            ..Item::default()
        });
        for unit in units {
            if let Some(runs) = self.runs.get_mut(unit.to_index()) {
                runs.entry(slot).or_default().bundles.push(item_index);
            }
        }
        item_index
    }
}
