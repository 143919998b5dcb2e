//! Keeps the delayed picture from which every node computes the same plans, and those plans.

use std::collections::VecDeque;

use firemesh_log::{Run, Survey};
use firemesh_replica::directory::Directory;
use firemesh_replica::timing::Timing;
use firemesh_types::{
    COORDINATE_STEPS_PER_DEGREE, EARTH_RADIUS_M, Slot, UnitId, UnitKind, find_percentile,
};
use fixedbitset::FixedBitSet;

use crate::parameters::*;
use crate::plan::Topology;
use crate::rounds::RoundTiming;

/// The next round's plan, and three earlier ones.
const PLAN_COUNT: usize = 4;
const MIN_RANGE_M: f32 = 50.0;
const RANGE_STEP: f32 = 1.04;
/// A small plan uses its longest links, and units move after the snapshot.
const RANGE_MARGIN: f32 = 0.99;

/// Rounds down, so that a reported range is never too long.
pub fn encode_range(range_m: f32) -> u8 {
    (RANGE_MARGIN * range_m / MIN_RANGE_M)
        .log(RANGE_STEP)
        .clamp(1.0, 255.0) as u8
}

pub struct Planner {
    timing: Timing,
    own_unit: UnitId,
    is_channel_slow: bool,
    sites: Vec<Site>,
    /// The runs that are too new for the snapshot.
    recent: Vec<(UnitId, Site)>,
    pub topology: Topology,
    /// The ranges, where the node has the surveys of most units. Otherwise 0.
    pub surveyed_codes: [u8; 3],
    /// The same of the neighbours, which stand in until then.
    pub peer_codes: [Option<u8>; 3],
    /// Each round with its members, oldest first.
    plans: VecDeque<(u64, FixedBitSet)>,
    /// The units that should hear this node. Zero if it does not know.
    pub neighbour_count: usize,
    /// The share of the candidates that are west of this node.
    east_quantile: Option<f64>,
    /// The first and the last slot of a period in which the candidates stay as they were.
    disturbance: Option<[Slot; 2]>,
    /// Until then the node acts as a member of every round, whatever the plan says.
    pub forced_round: u64,
    /// The same, on spare airtime. It ends as soon as frames wait for the air.
    pub spare_round: u64,
    /// True while the node is new, in a mesh that had no drones with surveyed ranges when it joined.
    pub is_measuring: bool,
    /// The last round with a member that this node distrusts.
    pub replaced_round: u64,
}

#[derive(Clone, Default)]
struct Site {
    slot: Slot,
    /// Longitude and latitude.
    position: Option<[i32; 2]>,
    survey: Option<Survey>,
}

impl Planner {
    pub fn new(timing: Timing, own_unit: UnitId, is_channel_slow: bool) -> Self {
        Self {
            is_channel_slow,
            timing,
            own_unit,
            sites: Vec::new(),
            recent: Vec::new(),
            topology: Topology::default(),
            surveyed_codes: [0; 3],
            peer_codes: [None; 3],
            plans: VecDeque::new(),
            neighbour_count: 0,
            east_quantile: None,
            disturbance: None,
            forced_round: 0,
            spare_round: 0,
            is_measuring: true,
            replaced_round: 0,
        }
    }

    /// Takes a verified run that is its unit's newest.
    pub fn observe_run(&mut self, run: &Run) {
        let head = run.head().update();
        let site = Site {
            slot: head.slot,
            position: head.report.fix.map(|fix| [fix.longitude, fix.latitude]),
            survey: (run.preamble.as_ref()).and_then(|preamble| preamble.survey.clone()),
        };
        self.recent.push((run.certificate.key.unit, site));
    }

    pub fn is_member(&self, unit: UnitId, round: u64) -> bool {
        let mut plans = self.plans.iter();
        plans.any(|(other, plan)| *other == round && plan.contains(unit.to_index()))
            || unit == self.own_unit && round <= self.forced_round.max(self.spare_round)
    }

    pub fn iter_members(&self, round: u64) -> impl Iterator<Item = UnitId> {
        let plans = self.plans.iter().filter(move |(other, _)| *other == round);
        plans
            .flat_map(|(_, plan)| plan.ones())
            .map(|index| UnitId(index as u16))
    }

    /// Returns whether `unit` is a member of `round` or of an adjacent one.
    pub fn is_planned(&self, unit: UnitId, round: u64) -> bool {
        let mut plans = self.plans.iter();
        plans.any(|(other, plan)| other.abs_diff(round) <= 1 && plan.contains(unit.to_index()))
            || unit == self.own_unit
                && round <= self.forced_round.max(self.spare_round).saturating_add(1)
    }

    /// Returns whether the plans of `slot` use a recent position of `unit`.
    pub fn is_fresh(&self, unit: UnitId, slot: Slot) -> bool {
        let max_age = self
            .timing
            .count_slots(SNAPSHOT_LAG_MS + 2 * MAX_SIGNATURE_INTERVAL_MS);
        self.sites
            .get(unit.to_index())
            .is_some_and(|site| site.slot + max_age >= slot)
    }

    /// Returns whether this node pushes the bundles of `slot`.
    pub fn is_on_duty(&self, slot: Slot) -> bool {
        self.is_member(self.own_unit, self.timing.to_round(slot))
    }

    pub fn get_distance_m(&self, first: UnitId, second: UnitId) -> Option<f32> {
        self.topology
            .get_distance_m(first.to_index(), second.to_index())
    }

    /// Returns the mean size of the last plans, or 0 while there are none.
    pub fn get_plan_size(&self) -> f64 {
        let sizes = self.plans.iter().map(|(_, plan)| plan.count_ones(..));
        let sizes = Vec::from_iter(
            sizes
                .filter(|size| *size > 0)
                .rev()
                .take(CLASS_COUNT as usize),
        );
        sizes.iter().sum::<usize>() as f64 / sizes.len().max(1) as f64
    }

    /// Returns in which slots, modulo `cadence`, this node signs. The phase follows the east
    /// coordinate's rank, so that neighbours sign together and the slots are equally full.
    pub fn get_phase(&self, cadence: u64) -> u64 {
        let own_index = self.own_unit.to_index() as u64;
        self.east_quantile.map_or(own_index % cadence, |quantile| {
            (quantile * cadence as f64) as u64
        })
    }

    /// Sets this node's membership in this round and the next, where its picture is too incomplete for a plan.
    pub fn set_own_membership(&mut self, is_member: impl Fn(u64) -> bool) {
        for (round, plan) in self.plans.iter_mut().rev().take(2) {
            plan.grow(self.own_unit.to_index() + 1);
            plan.set(self.own_unit.to_index(), is_member(*round));
        }
    }

    /// Adds to the plan of `round` what its members and the `claimants` lack without the `absent` units.
    pub fn replace_members(
        &mut self,
        round: u64,
        absent: &[UnitId],
        claimants: impl Iterator<Item = UnitId>,
    ) {
        let mut topology = self.topology.clone();
        let mut members = FixedBitSet::with_capacity(topology.known.len());
        members.extend(
            self.iter_members(round)
                .chain(claimants)
                .map(UnitId::to_index),
        );
        for unit in absent {
            topology.candidates.remove(unit.to_index());
        }
        members.intersect_with(&topology.candidates);
        let completed = topology.complete_plan(round, &members);
        for (_, plan) in self.plans.iter_mut().filter(|(other, _)| *other == round) {
            plan.union_with(&completed);
        }
    }

    /// Forgets what was accepted under a time that was ahead.
    pub fn remove_sites_after(&mut self, slot: Slot) {
        self.recent.retain(|(_, site)| site.slot <= slot);
        self.sites
            .iter_mut()
            .filter(|site| site.slot > slot)
            .for_each(|site| *site = Site::default());
    }

    /// Computes the next round's plan, once in each round. Returns whether it did.
    /// While `is_disturbed`, a missing run says little about its unit.
    pub fn advance(
        &mut self,
        slot: Slot,
        directory: &Directory,
        own_range_codes: [u8; 2],
        is_disturbed: bool,
    ) -> bool {
        if is_disturbed {
            let start_slot = self
                .disturbance
                .filter(|[_, end_slot]| slot <= *end_slot)
                .map_or(slot, |[start_slot, _]| start_slot);
            self.disturbance = Some([
                start_slot,
                slot + self.timing.count_slots(DISTURBANCE_HOLD_MS),
            ]);
        }
        self.disturbance.take_if(|[_, end_slot]| slot > *end_slot);
        let round = self.timing.to_round(slot);
        if self
            .plans
            .back()
            .is_some_and(|(last, _)| *last == round + 1)
        {
            return false;
        }
        let first_slot = self.timing.to_first_slot(round);
        self.update_sites(
            first_slot.saturating_sub(self.timing.count_slots(SNAPSHOT_LAG_MS)),
            directory,
        );
        self.update_topology(first_slot, directory, own_range_codes);
        self.plans.retain(|(other, _)| {
            (round.saturating_sub(PLAN_COUNT as u64 - 2)..=round).contains(other)
        });
        // After a start or a pause, there is no plan for this round yet.
        if self
            .plans
            .back()
            .is_none_or(|(last, plan)| *last != round || plan.is_clear())
        {
            self.plans.retain(|(other, _)| *other != round);
            self.plans
                .push_back((round, self.topology.compute_plan(round)));
        }
        self.plans
            .push_back((round + 1, self.topology.compute_plan(round + 1)));
        self.neighbour_count = (self.topology.find_neighbours(self.own_unit.to_index()))
            .intersection_count(&self.topology.candidates);
        // Silent units count, so that neither a partition nor its end changes the phases.
        let (
            Topology {
                positions, known, ..
            },
            own_index,
        ) = (&self.topology, self.own_unit.to_index());
        let own_position = self.sites.get(own_index).and_then(|site| site.position);
        self.east_quantile = own_position.map(|_| {
            let to_west =
                (known.ones()).filter(|unit| positions[*unit][0] < positions[own_index][0]);
            to_west.count() as f64 / (known.count_ones(..) + 1) as f64
        });
        true
    }

    fn update_sites(&mut self, last_slot: Slot, directory: &Directory) {
        self.sites
            .resize(directory.get_unit_count(), Site::default());
        // Crews would otherwise forward in place of a drone that has already returned.
        let stale_slot = last_slot.saturating_sub(self.timing.count_slots(CANDIDATE_AGE_MS));
        let is_due = |(unit, site): &mut (UnitId, Site)| {
            site.slot <= last_slot
                || self.is_channel_slow
                    && self.sites[unit.to_index()].slot < stale_slot
                    && directory.get_trusted_kind(*unit) == Some(UnitKind::Drone)
        };
        for (unit, new) in Vec::from_iter(self.recent.extract_if(.., is_due)) {
            let site = &mut self.sites[unit.to_index()];
            *site = Site {
                slot: new.slot,
                position: new.position.or(site.position),
                survey: new.survey.or(site.survey.take()),
            };
        }
    }

    fn update_topology(&mut self, slot: Slot, directory: &Directory, own_range_codes: [u8; 2]) {
        let unit_count = self.sites.len();
        let mut known = FixedBitSet::with_capacity(unit_count);
        let mut drones = known.clone();
        let oldest_slot = slot.saturating_sub(self.timing.count_slots(COVERAGE_RETENTION_MS));
        for (index, site) in self.sites.iter().enumerate() {
            let kind = directory.get_trusted_kind(UnitId(index as u16));
            known.set(
                index,
                kind.is_some() && site.position.is_some() && site.slot >= oldest_slot,
            );
            drones.set(index, kind == Some(UnitKind::Drone));
        }
        let mut candidates = FixedBitSet::with_capacity(unit_count);
        let frozen_slot = self.disturbance.map_or(Slot::MAX, |[start_slot, _]| {
            (start_slot.saturating_sub(
                self.timing
                    .count_slots(SNAPSHOT_LAG_MS + CANDIDATE_AGE_MS + ROUND_MS),
            ))
            .max(slot.saturating_sub(self.timing.count_slots(MAX_DISTURBANCE_MS)))
        });
        let min_slot = self.find_min_candidate_slot(&known).min(frozen_slot);
        candidates.extend(
            known
                .ones()
                .filter(|unit| self.sites[*unit].slot >= min_slot),
        );
        let mut blocked = vec![Vec::new(); unit_count];
        let mut range_codes: [Vec<u8>; 3] = Default::default();
        for unit in known.ones() {
            let Some(survey) = &self.sites[unit].survey else {
                continue;
            };
            for other in survey
                .unheard
                .iter()
                .filter(|other| other.to_index() < unit_count)
            {
                blocked[unit].push(*other);
                blocked[other.to_index()].push(UnitId(unit as u16));
            }
            // A drone knows its range to crews from unsigned frames alone, so the crews' reports count.
            let is_drone = drones.contains(unit);
            for (kind, code) in survey
                .range_codes
                .into_iter()
                .enumerate()
                .skip(usize::from(is_drone))
            {
                range_codes[kind + usize::from(is_drone)].extend((code > 0).then_some(code));
            }
        }
        // Until the first report of a kind of link, the node's own measurement stands in.
        let own_kind = usize::from(drones.contains(self.own_unit.to_index()));
        for (codes, code) in range_codes[own_kind..].iter_mut().zip(own_range_codes) {
            codes.extend((codes.is_empty() && code > 0).then_some(code));
        }
        // Without a report, a link with one more drone is taken to be as long.
        let mut range_m = 0f32;
        let surveyed_count = known
            .ones()
            .filter(|unit| self.sites[*unit].survey.is_some())
            .count();
        let is_surveyed = 4 * surveyed_count >= 3 * known.count_ones(..);
        let own_codes = range_codes.map(|codes| find_percentile(codes, RANGE_PERCENTILE));
        self.surveyed_codes = own_codes.map(|code| code.filter(|_| is_surveyed).unwrap_or(0));
        // The crews' reports of new drones take seconds, and a plan with too short a range has too many members.
        let is_new_drone = own_kind == 1 && self.is_measuring;
        let ranges_m = [0, 1, 2].map(|kind| {
            let code = self.peer_codes[kind]
                .filter(|_| !is_surveyed)
                .or(own_codes[kind]);
            let measured_code = (is_new_drone && kind > 0)
                .then(|| {
                    own_range_codes[kind - 1]
                        .saturating_sub(1)
                        .max(self.peer_codes[kind].unwrap_or(0))
                })
                .filter(|measured_code| Some(*measured_code) > code.max(Some(0)));
            self.surveyed_codes[kind] = measured_code.unwrap_or(self.surveyed_codes[kind]);
            let code = measured_code.or(code);
            range_m = code.map_or(range_m, |code| {
                MIN_RANGE_M * RANGE_STEP.powi(i32::from(code))
            });
            range_m
        });
        self.topology = Topology {
            positions: self.project_positions(&known),
            known,
            candidates,
            drones,
            ranges_m,
            blocked,
        };
        self.topology.remove_unheard_drones();
    }

    /// Liveness is relative to the picture, so that an outage does not change the candidates.
    fn find_min_candidate_slot(&self, known: &FixedBitSet) -> Slot {
        let others = known
            .ones()
            .filter(|unit| *unit != self.own_unit.to_index());
        let slots = Vec::from_iter(others.map(|unit| self.sites[unit].slot));
        let newest_slot = slots.iter().copied().max().unwrap_or(0);
        (find_percentile(slots, 90).unwrap_or(0))
            .max(newest_slot.saturating_sub(self.timing.count_slots(OUTAGE_TOLERANCE_MS)))
            .saturating_sub(self.timing.count_slots(CANDIDATE_AGE_MS))
    }

    /// Projects onto the plane at the median position, which no minority can move far.
    fn project_positions(&self, known: &FixedBitSet) -> Vec<[f32; 2]> {
        const CENTRE_STEPS: i32 = 10_000;
        let centre = [0, 1].map(|axis| {
            let values = known
                .ones()
                .filter_map(|unit| Some(self.sites[unit].position?[axis]));
            find_percentile(values.collect(), 50).unwrap_or(0) / CENTRE_STEPS * CENTRE_STEPS
        });
        let full_turn = 360 * COORDINATE_STEPS_PER_DEGREE as i32;
        let step_m = (1.0 / COORDINATE_STEPS_PER_DEGREE).to_radians() * EARTH_RADIUS_M;
        let east_step_m = step_m
            * (f64::from(centre[1]) / COORDINATE_STEPS_PER_DEGREE)
                .to_radians()
                .cos();
        let project = |[longitude, latitude]: [i32; 2]| {
            let east =
                (longitude - centre[0] + full_turn / 2).rem_euclid(full_turn) - full_turn / 2;
            [
                f64::from(east) * east_step_m,
                f64::from(latitude - centre[1]) * step_m,
            ]
            .map(|metres| metres as f32)
        };
        (self
            .sites
            .iter()
            .map(|site| site.position.map_or([0.0; 2], project)))
        .collect()
    }
}
