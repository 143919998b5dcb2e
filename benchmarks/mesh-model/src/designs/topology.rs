//! The snapshot of the picture and its graph, from which `scheduled` and `coded` compute plans.

use crate::node::{Slot, hash_pair};
use crate::units::{Unit, UnitSet};
use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::rc::Rc;

/// Nominal ranges by the number of drones on the link.
pub const RANGES_M: [f32; 3] = [1500.0, 6000.0, 15000.0];

/// Part of a signed update: the drones in nominal range that its origin does not overhear.
pub type LinkReport = Rc<Vec<Unit>>;

#[derive(Clone)]
pub struct Entry {
    pub slot: Slot,
    pub position: [f32; 2],
    pub report: LinkReport,
}

pub struct Snapshot {
    pub entries: Vec<Entry>,
    pub checksum: u64,
}

impl Snapshot {
    pub fn new(unit_count: usize) -> Self {
        Self {
            entries: vec![
                Entry {
                    slot: -1,
                    position: [0.0; 2],
                    report: Rc::default()
                };
                unit_count
            ],
            checksum: 0,
        }
    }

    pub fn set_entry(&mut self, unit: Unit, entry: Entry) {
        let hash_entry = |entry: &Entry| {
            if entry.slot < 0 {
                0
            } else {
                entry
                    .report
                    .iter()
                    .fold(hash_pair(unit as u64, entry.slot as u64), |key, &drone| {
                        hash_pair(key, drone as u64)
                    })
            }
        };
        self.checksum ^= hash_entry(&self.entries[unit]) ^ hash_entry(&entry);
        self.entries[unit] = entry;
    }

    /// Splits the known units by bearing from their centroid into `sector_count` sectors of equal size.
    /// Returns the index and the centroid of the sector of `unit`.
    pub fn find_sector(&self, unit: Unit, sector_count: i64) -> Option<(i64, [f32; 2])> {
        if self.entries[unit].slot < 0 {
            return None;
        }
        let get_centroid = |positions: &[[f32; 2]]| {
            [0, 1].map(|axis| {
                positions.iter().map(|position| position[axis]).sum::<f32>()
                    / positions.len() as f32
            })
        };
        let mut positions: Vec<_> = self
            .entries
            .iter()
            .filter(|entry| entry.slot >= 0)
            .map(|entry| entry.position)
            .collect();
        let centroid = get_centroid(&positions);
        // A monotonic function of the bearing.
        let get_bearing_key = |position: &[f32; 2]| {
            let (east, north) = (position[0] - centroid[0], position[1] - centroid[1]);
            ((1.0 - east / (east.abs() + north.abs() + 1e-3)).copysign(north) * 1e8) as i32
        };
        let own_key = get_bearing_key(&self.entries[unit].position);
        let sector_length = positions.len().div_ceil(sector_count as usize);
        let index = positions
            .iter()
            .filter(|position| get_bearing_key(position) < own_key)
            .count()
            / sector_length;
        positions.select_nth_unstable_by_key(index * sector_length, get_bearing_key);
        let rest = &mut positions[index * sector_length..];
        let length = sector_length.min(rest.len());
        rest.select_nth_unstable_by_key(length - 1, get_bearing_key);
        Some((index as i64, get_centroid(&rest[..length])))
    }
}

pub struct Graph<'a> {
    pub entries: &'a [Entry],
    pub drones: &'a UnitSet,
    pub known: UnitSet,
    range_percent: i64,
    neighbors: Vec<OnceCell<UnitSet>>,
}

impl<'a> Graph<'a> {
    pub fn new(entries: &'a [Entry], drones: &'a UnitSet, range_percent: i64) -> Self {
        Self {
            entries,
            drones,
            range_percent,
            known: (0..entries.len())
                .filter(|&unit| entries[unit].slot >= 0)
                .collect(),
            neighbors: vec![OnceCell::new(); entries.len()],
        }
    }

    /// Liveness is relative to the picture, so a total outage leaves the candidates unchanged.
    pub fn find_live_units(&self, live_slot_count: i64) -> Option<UnitSet> {
        let mut slots: Vec<Slot> = self
            .known
            .iter()
            .map(|unit| self.entries[unit].slot)
            .collect();
        slots.sort_unstable();
        let min_slot = slots.get(slots.len() * 9 / 10)? - live_slot_count;
        Some(
            self.known
                .iter()
                .filter(|&unit| self.entries[unit].slot >= min_slot)
                .collect(),
        )
    }

    pub fn get_neighbors(&self, unit: Unit) -> &UnitSet {
        let is_in_range = |&other: &Unit| {
            let range_m = RANGES_M[usize::from(self.drones.contains(unit))
                + usize::from(self.drones.contains(other))]
                * self.range_percent as f32
                / 100.0;
            let (from, to) = (&self.entries[unit], &self.entries[other]);
            (from.position[0] - to.position[0]).powi(2)
                + (from.position[1] - to.position[1]).powi(2)
                <= range_m * range_m
                && !to.report.contains(&unit)
                && !from.report.contains(&other)
        };
        self.neighbors[unit].get_or_init(|| self.known.iter().filter(is_in_range).collect())
    }

    /// The number of members, plus `hop_cost_percent` of the greatest hop count between two members, plus half of the mean.
    pub fn compute_cost(&self, members: &UnitSet, hop_cost_percent: i64) -> i64 {
        let (mut diameter, mut hop_sum) = (0, 0);
        for unit in members.iter() {
            let mut reached: UnitSet = [unit].into_iter().collect();
            for hop_count in 1.. {
                let next = reached.iter().fold(reached, |set, other| {
                    set.union(&self.get_neighbors(other).intersection(members))
                });
                if next == reached {
                    break;
                }
                (diameter, hop_sum, reached) = (
                    diameter.max(hop_count),
                    hop_sum + hop_count * (next.len() - reached.len()) as i64,
                    next,
                );
            }
        }
        100 * members.len() as i64
            + hop_cost_percent * diameter
            + 50 * hop_sum / (members.len() * members.len()) as i64
    }

    /// Extends `fixed` with units of `live` to a connected dominating set, greedily, as `rotating` does.
    pub fn complete_plan(
        &self,
        fixed: &UnitSet,
        live: &UnitSet,
        preferred: &UnitSet,
        salt: u64,
    ) -> UnitSet {
        let (drones, preferred) = (self.drones, preferred.intersection(live));
        let mut uncovered = fixed.iter().fold(self.known, |rest, unit| {
            rest.difference(self.get_neighbors(unit))
        });
        let mut cover = Vec::new();
        for candidates in [
            preferred.intersection(drones),
            live.intersection(drones),
            preferred,
            *live,
        ] {
            while !uncovered.is_empty() {
                let score_candidate = |unit| {
                    let covered = self.get_neighbors(unit).intersection(&uncovered);
                    (
                        covered.difference(drones).len(),
                        covered.len(),
                        hash_pair(salt, unit as u64),
                        unit,
                    )
                };
                let Some((_, 1.., _, unit)) = candidates.iter().map(score_candidate).max() else {
                    break;
                };
                uncovered = uncovered.difference(self.get_neighbors(unit));
                cover.push(unit);
            }
        }
        let mut plan = fixed.union(&cover.iter().copied().collect());
        for &unit in &cover {
            let others = plan.iter().filter(|&other| other != unit);
            if others
                .fold(*self.get_neighbors(unit), |rest, other| {
                    rest.difference(self.get_neighbors(other))
                })
                .is_empty()
            {
                plan.remove(unit);
            }
        }
        // Connects the cover by repeated shortest paths from the connected part to the nearest other member.
        let mut connected = UnitSet::default();
        while let Some(first) = { plan.difference(&connected) }.iter().next() {
            let mut parents = BTreeMap::new();
            let mut unvisited = live.union(&plan).difference(&connected);
            let mut heap: BinaryHeap<_> =
                connected.iter().map(|unit| Reverse((0, 0, unit))).collect();
            let mut next = Some(first);
            while let Some(Reverse((cost, _, unit))) = heap.pop() {
                let reached = self.get_neighbors(unit).intersection(&unvisited);
                if let Some(member) = reached.intersection(&plan).iter().next() {
                    parents.insert(member, unit);
                    next = Some(member);
                    break;
                }
                let reached = if drones.contains(unit) && !reached.intersection(drones).is_empty() {
                    reached.intersection(drones)
                } else {
                    reached
                };
                parents.extend(reached.iter().map(|other| (other, unit)));
                unvisited = unvisited.difference(&reached);
                let get_cost = |other| {
                    cost + 4
                        + u32::from(!preferred.contains(other))
                        + 4 * u32::from(!drones.contains(other))
                };
                heap.extend(
                    reached.iter().map(|other| {
                        Reverse((get_cost(other), hash_pair(salt, other as u64), other))
                    }),
                );
            }
            for unit in std::iter::successors(next, |unit| parents.get(unit).copied()) {
                plan.insert(unit);
                connected.insert(unit);
            }
        }
        plan
    }
}
