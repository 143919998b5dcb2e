//! The plan that follows from a snapshot of the picture.

use super::{
    BACKBONE_SPARE_COUNT, CLASS_COUNT, COVER_STEP_COUNT, GEOMETRY_SPARE_COUNT, HOP_COST_PERCENT,
    MERGER_COUNT, RANGE_PERCENT, ROTATE_SENDERS, SEARCH_COUNT, SHARE_COUNT, SHARE_LIMIT,
    SPARE_COPY_LIMIT, SPARE_COUNT, SYMBOL_COUNT,
};
use crate::designs::topology::{Entry, Graph, RANGES_M, Snapshot};
use crate::node::hash_pair;
use crate::units::{Unit, UnitSet};
use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;

/// `members` collect uplinks. `shares` lists each sender with its number of symbols for each bundle.
/// `mergers` sum the members' bundles, and are in order of preference.
#[derive(Default)]
pub struct Plan {
    pub members: UnitSet,
    pub shares: Vec<(Unit, usize)>,
    pub mergers: Vec<Unit>,
    pub has_spare: bool,
}

impl Plan {
    pub fn get_share(&self, unit: Unit) -> usize {
        self.shares
            .iter()
            .find(|share| share.0 == unit)
            .map_or(0, |share| share.1)
    }
    fn set_share(&mut self, unit: Unit, symbol_count: usize) {
        self.shares.retain(|share| share.0 != unit);
        self.shares.push((unit, symbol_count));
    }
    pub fn count_copies(&self) -> f64 {
        self.shares.iter().map(|share| share.1).sum::<usize>() as f64 / SYMBOL_COUNT as f64
    }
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

/// Returns a share count for each element of `coverage`, such that each listener gets its entry of `demands`.
/// This is a local search that raises the weight of each listener for as long as it has a deficit.
fn solve_multicover(
    coverage: &[Vec<usize>],
    demands: &[usize],
    share_limit: usize,
    salt: u64,
) -> Vec<usize> {
    let mut rng = fastrand::Rng::with_seed(salt);
    let mut candidates_by_listener = vec![Vec::new(); demands.len()];
    for (candidate, listeners) in coverage.iter().enumerate() {
        listeners
            .iter()
            .for_each(|&listener| candidates_by_listener[listener].push(candidate));
    }
    let (mut shares, mut weights) = (vec![0; coverage.len()], vec![1u64; demands.len()]);
    let mut deficits: Vec<i64> = demands.iter().map(|&demand| demand as i64).collect();
    let (mut best, mut last_added, mut last_removed): (Option<Vec<usize>>, _, _) =
        (None, usize::MAX, usize::MAX);
    let sum_weights =
        |candidate: usize, deficits: &[i64], weights: &[u64], threshold: i64| -> u64 {
            coverage[candidate]
                .iter()
                .filter(|&&listener| deficits[listener] >= threshold)
                .map(|&listener| weights[listener])
                .sum()
        };
    for step in 0.. {
        let deficient: Vec<_> = (0..demands.len())
            .filter(|&listener| deficits[listener] > 0)
            .collect();
        if deficient.is_empty() {
            best = Some(shares.clone());
        }
        if best.is_some() {
            let removable = (0..coverage.len())
                .filter(|&candidate| shares[candidate] > 0 && candidate != last_added);
            let removed = removable.min_by_key(|&candidate| {
                (
                    sum_weights(candidate, &deficits, &weights, 0),
                    shares[candidate],
                    rng.u32(..),
                )
            });
            let Some(removed) = removed.filter(|_| step < *COVER_STEP_COUNT) else {
                break;
            };
            (shares[removed], last_removed) = (shares[removed] - 1, removed);
            coverage[removed]
                .iter()
                .for_each(|&listener| deficits[listener] += 1);
        }
        let Some(&listener) = rng.choice(&deficient) else {
            continue;
        };
        // A candidate may exceed `share_limit` only for a listener that has no other candidate.
        let rank_candidate = |&candidate: &usize| {
            (
                shares[candidate] < share_limit,
                candidate != last_removed,
                sum_weights(candidate, &deficits, &weights, 1),
                shares[candidate],
                rng.u32(..),
            )
        };
        last_added = candidates_by_listener[listener]
            .iter()
            .copied()
            .max_by_key(rank_candidate)
            .unwrap();
        shares[last_added] += 1;
        coverage[last_added]
            .iter()
            .for_each(|&listener| deficits[listener] -= 1);
        if best.is_some() {
            (0..demands.len())
                .filter(|&listener| deficits[listener] > 0)
                .for_each(|listener| weights[listener] += 1);
        }
    }
    best.unwrap()
}

impl Graph<'_> {
    /// Gives each known unit `SHARE_COUNT + spare_count` shares from drones of `candidates`.
    fn compute_shares(
        &self,
        candidates: &UnitSet,
        spare_count: usize,
        salt: u64,
    ) -> Vec<(Unit, usize)> {
        let share_count = *SHARE_COUNT as usize;
        let coverage: Vec<Vec<_>> = candidates
            .iter()
            .map(|unit| {
                self.get_neighbors(unit)
                    .difference(self.drones)
                    .iter()
                    .collect()
            })
            .collect();
        let mut degrees = vec![0; self.entries.len()];
        coverage
            .iter()
            .flatten()
            .for_each(|&listener| degrees[listener] += 1);
        let demands: Vec<_> = degrees
            .iter()
            .map(|&degree| {
                if degree == 0 {
                    0
                } else {
                    share_count
                        + if degree >= share_count + spare_count {
                            spare_count
                        } else {
                            0
                        }
                }
            })
            .collect();
        let shares = solve_multicover(
            &coverage,
            &demands,
            if spare_count > 0 {
                1
            } else {
                *SHARE_LIMIT as usize
            },
            salt,
        );
        candidates
            .iter()
            .zip(shares)
            .filter(|share| share.1 > 0)
            .map(|(unit, count)| (unit, count.min(share_count) * SYMBOL_COUNT / share_count))
            .collect()
    }

    /// Adds shares until every drone can decode a bundle of every member, starting from the member's whole copy.
    fn connect_shares(&self, plan: &mut Plan, live: &UnitSet, spare_count: usize) {
        let drones = live.intersection(self.drones);
        for source in plan
            .members
            .union(&plan.mergers.iter().copied().collect())
            .intersection(&drones)
            .iter()
        {
            let mut decoded = self.get_neighbors(source).intersection(&drones);
            while decoded != drones {
                let count_symbols = |unit: Unit| {
                    plan.shares
                        .iter()
                        .filter(|share| {
                            decoded.contains(share.0) && self.get_neighbors(share.0).contains(unit)
                        })
                        .map(|share| share.1)
                        .sum::<usize>()
                };
                let undecoded = drones.difference(&decoded);
                let next: UnitSet = undecoded
                    .iter()
                    .filter(|&unit| {
                        count_symbols(unit)
                            >= SYMBOL_COUNT + spare_count * SYMBOL_COUNT / *SHARE_COUNT as usize
                    })
                    .collect();
                decoded = decoded.union(&next);
                if !next.is_empty() {
                    continue;
                }
                let bridges = decoded
                    .iter()
                    .filter(|&unit| plan.get_share(unit) < SYMBOL_COUNT);
                let Some((1.., _, bridge)) = bridges
                    .map(|unit| {
                        (
                            self.get_neighbors(unit).intersection(&undecoded).len(),
                            plan.get_share(unit),
                            unit,
                        )
                    })
                    .max()
                else {
                    break;
                };
                plan.set_share(
                    bridge,
                    plan.get_share(bridge) + SYMBOL_COUNT / *SHARE_COUNT as usize,
                );
            }
        }
    }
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
    let is_rotating = *ROTATE_SENDERS > 0 && live.intersection(drones).len() >= 100;
    let candidates = if is_rotating { preferred } else { live }.intersection(drones);
    // Spare shares and rotation are both dropped if together they need more than `SPARE_COPY_LIMIT` copies.
    let mut plan = Plan {
        shares: graph.compute_shares(&candidates, *SPARE_COUNT as usize, round as u64),
        ..Plan::default()
    };
    plan.has_spare = *SPARE_COUNT > 0 && plan.count_copies() <= *SPARE_COPY_LIMIT as f64;
    if plan.count_copies() > *SPARE_COPY_LIMIT as f64 {
        plan.shares = graph.compute_shares(&live.intersection(drones), 0, round as u64);
    }
    if *GEOMETRY_SPARE_COUNT >= 0 {
        let unreported: Vec<_> = entries
            .iter()
            .map(|entry| Entry {
                report: Rc::default(),
                ..entry.clone()
            })
            .collect();
        let graph = Graph::new(&unreported, drones, *RANGE_PERCENT);
        plan.shares = graph.compute_shares(
            &live.intersection(drones),
            *GEOMETRY_SPARE_COUNT as usize,
            round as u64,
        );
    }
    // Collectors are senders where possible, so that their data frames serve as beacons.
    let preferred: UnitSet = plan.shares.iter().map(|share| share.0).collect();
    let mut members = graph.complete_plan(&UnitSet::default(), &live, &preferred, round as u64);
    let search_count = if members.intersection(drones).len() * 2 < members.len() {
        0
    } else {
        *SEARCH_COUNT as u64
    };
    // Local search: removes a member and its two nearest members, completes the plan, and keeps it unless its cost grew.
    for step in 0..search_count {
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
    plan.members = members;
    // A member that is a crew, or that covers a unit which no sender covers, sends whole copies.
    let uncovered = preferred
        .iter()
        .fold(graph.known.difference(drones), |rest, unit| {
            rest.difference(graph.get_neighbors(unit))
        });
    for member in members.iter().filter(|&unit| {
        !drones.contains(unit)
            || (*GEOMETRY_SPARE_COUNT < 0
                && !graph
                    .get_neighbors(unit)
                    .intersection(&uncovered)
                    .is_empty())
    }) {
        plan.set_share(member, SYMBOL_COUNT);
    }
    let forwarders = members.union(&preferred);
    plan.mergers = live.intersection(drones).iter().collect();
    plan.mergers.sort_by_cached_key(|&unit| {
        (
            Reverse(graph.get_neighbors(unit).intersection(&forwarders).len()),
            hash_pair(round as u64, unit as u64),
        )
    });
    plan.mergers.truncate(*MERGER_COUNT as usize);
    let spare_count = usize::from(plan.has_spare) * *BACKBONE_SPARE_COUNT as usize;
    graph.connect_shares(&mut plan, &live, spare_count);
    plan
}
