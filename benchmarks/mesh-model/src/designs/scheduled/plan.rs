//! The plan that follows from a snapshot of the picture.

use super::parameters::{
    CLASS_COUNT, HOP_COST_PERCENT, RANGE_PERCENT, SEARCH_COUNT, STANDBY_LEVELS,
};
use crate::designs::topology::{Entry, Graph, RANGES_M, Snapshot};
use crate::node::hash_pair;
use crate::units::{Unit, UnitSet};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

/// `units` together replace `member`. `predecessors` are its standbys of the lower levels.
#[derive(Clone)]
pub struct Standby {
    pub member: Unit,
    pub level: i64,
    pub units: UnitSet,
    pub predecessors: UnitSet,
}

#[derive(Default)]
pub struct Plan {
    pub members: UnitSet,
    pub standbys: Vec<Standby>,
}

/// Memoizes the pure function `compute_plan` by a hash of its arguments. This only shortens the simulation.
pub fn get_plan(
    snapshot: &Snapshot,
    drones: &UnitSet,
    round: i64,
    live_slot_count: i64,
) -> Rc<Plan> {
    thread_local!(static CACHE: RefCell<BTreeMap<(i64, u64, i64), Rc<Plan>>> = const { RefCell::new(BTreeMap::new()) });
    CACHE.with_borrow_mut(|cache| {
        cache.retain(|key, _| key.0 >= round - 1);
        cache
            .entry((round, snapshot.checksum, live_slot_count))
            .or_insert_with(|| {
                Rc::new(compute_plan(
                    &snapshot.entries,
                    drones,
                    round,
                    live_slot_count,
                ))
            })
            .clone()
    })
}

/// Each unit is preferred in one round out of `CLASS_COUNT`.
fn compute_plan(entries: &[Entry], drones: &UnitSet, round: i64, live_slot_count: i64) -> Plan {
    let graph = Graph::new(entries, drones, *RANGE_PERCENT);
    let Some(live) = graph.find_live_units(live_slot_count) else {
        return Plan::default();
    };
    let is_preferred = |&unit: &Unit| {
        (hash_pair((round / *CLASS_COUNT) as u64, unit as u64) >> 8) as i64 % *CLASS_COUNT
            == round % *CLASS_COUNT
    };
    let preferred: UnitSet = live.iter().filter(is_preferred).collect();
    let mut members = graph.complete_plan(&UnitSet::default(), &live, &preferred, round as u64);
    if members.intersection(drones).len() * 2 < members.len() {
        return Plan {
            members,
            standbys: Vec::new(),
        };
    }
    // Local search: removes a member and its two nearest members, completes the plan, and keeps it unless its cost grew.
    for step in 0..*SEARCH_COUNT as u64 {
        let salt = hash_pair(round as u64, step);
        let center = entries[members
            .iter()
            .min_by_key(|&unit| hash_pair(salt, unit as u64))
            .unwrap()]
        .position;
        let mut ordered: Vec<_> = members.iter().collect();
        ordered.sort_by_key(|&unit| {
            (entries[unit].position[0] - center[0]).hypot(entries[unit].position[1] - center[1])
                as i64
        });
        let seed = preferred
            .intersection(drones)
            .iter()
            .filter(|&unit| {
                (entries[unit].position[0] - center[0]).hypot(entries[unit].position[1] - center[1])
                    < RANGES_M[1]
            })
            .min_by_key(|&unit| hash_pair(salt, unit as u64));
        let candidate = graph.complete_plan(
            &ordered.into_iter().skip(3).chain(seed).collect(),
            &live,
            &preferred,
            salt,
        );
        if graph.compute_cost(&candidate, *HOP_COST_PERCENT)
            <= graph.compute_cost(&members, *HOP_COST_PERCENT)
        {
            members = candidate;
        }
    }
    let mut standbys = Vec::new();
    for member in members.iter() {
        let (mut others, mut predecessors) = (members, UnitSet::default());
        others.remove(member);
        for level in 0..*STANDBY_LEVELS {
            let candidates = live
                .intersection(drones)
                .intersection(graph.get_neighbors(member))
                .difference(&members)
                .difference(&predecessors);
            let units = graph
                .complete_plan(&others, &candidates, &candidates, round as u64)
                .difference(&others);
            standbys.push(Standby {
                member,
                level,
                units,
                predecessors,
            });
            predecessors = predecessors.union(&units);
        }
    }
    Plan { members, standbys }
}
