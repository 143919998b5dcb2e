//! Keeps the delayed picture from which every node computes the same forwarder sets, and those sets.

use std::collections::VecDeque;

use firemesh_log::{LinkReport, Run};
use firemesh_replica::directory::Directory;
use firemesh_replica::timing::Timing;
use firemesh_types::{
    COORDINATE_STEPS_PER_DEGREE, EARTH_RADIUS_M, Slot, UnitId, UnitKind, VELOCITY_STEPS_PER_MPS,
    find_percentile, prefetch,
};
use fixedbitset::FixedBitSet;

use crate::forwarder_set::{ForwarderSet, Topology};
use crate::parameters::*;
use crate::rounds::RoundTiming;
use crate::wire::proposal::Proposal;

/// The next round's forwarder set, and three earlier ones.
const SET_COUNT: usize = 4;
const MIN_RANGE_M: f32 = 50.0;
const RANGE_STEP: f32 = 1.04;
/// A small forwarder set uses its longest links, and units move after the snapshot.
const RANGE_MARGIN: f32 = 0.99;
/// It spans the snapshot's lag, a signing interval and one missed run.
const MAX_EXTRAPOLATION_MS: u64 = 7000;
/// A proposed forwarder covers no unit if its last run is older, unless it is a candidate.
const MAX_PROPOSED_AGE_MS: Ms = 10_000;
/// A receiver at rest reports less than this.
const MAX_STATIONARY_MPS: f64 = 1.0;
/// If fewer of the units are late, the cause is theirs and not the channel's.
const MIN_DISTURBED_FRACTION: f64 = 0.05;

/// Rounds down, so that a reported range is never too long.
pub fn encode_range(range_m: f32) -> u8 {
    (RANGE_MARGIN * range_m / MIN_RANGE_M)
        .log(RANGE_STEP)
        .clamp(1.0, 255.0) as u8
}

pub fn decode_range(code: u8) -> f32 {
    MIN_RANGE_M * RANGE_STEP.powi(i32::from(code))
}

/// Returns about the longest range that has `code`.
pub fn decode_max_range(code: u8) -> f32 {
    (decode_range(code) * RANGE_STEP / RANGE_MARGIN * 0.999).floor()
}

/// Returns each range of a unit's link report that counts, after the number of drones on such a link.
///
/// A drone knows its range to crews from unsigned frames alone, so the crews' reports count.
pub fn iter_link_codes(range_codes: [u8; 2], is_drone: bool) -> impl Iterator<Item = (usize, u8)> {
    let codes = (usize::from(is_drone)..).zip(range_codes);
    (codes.skip(usize::from(is_drone))).filter(|(_, code)| *code > 0)
}

pub struct ForwarderSelector {
    pub(crate) timing: Timing,
    own_unit: UnitId,
    is_channel_slow: bool,
    sites: Vec<UnitSnapshot>,
    /// True if the forwarder sets lack a drone that has returned since.
    is_outdated: bool,
    /// The runs that are too new for the snapshot.
    recent: Vec<(UnitId, UnitSnapshot)>,
    pub topology: Topology,
    /// The ranges, where the node has the link reports of most units. Otherwise 0.
    pub reported_codes: [u8; 3],
    /// The same of the neighbours, which stand in until then.
    pub peer_codes: [Option<u8>; 3],
    /// Each round with its forwarder set, oldest first. The node adds to those what it observes.
    sets: VecDeque<(u64, ForwarderSet)>,
    /// The newest forwarder set without those additions, which other nodes do not share.
    computed_forwarders: FixedBitSet,
    /// The last round whose set is another node's.
    adopted_round: u64,
    /// What the node's digests carry, with the round that it is for.
    proposal: Option<(u64, Proposal)>,
    /// The units that should hear this node. Zero if it does not know.
    pub neighbour_count: usize,
    /// The first and the last slot of a period in which the candidates stay as they were.
    disturbance: Option<[Slot; 2]>,
    /// Until then the node acts as a forwarder of every round, whatever the forwarder set says.
    pub forced_round: u64,
    /// True while an inverted link report lists this node, so that no drone may be able to replace it.
    pub has_dependent_unit: bool,
    /// The same, on spare airtime. It ends as soon as frames wait for the air.
    pub spare_round: u64,
    /// True while the node is new, in a mesh that had no drones with reported ranges when it joined.
    pub is_measuring: bool,
    /// True while the node collects for its neighbours in a sparse mesh.
    pub is_collector: bool,
}

#[derive(Clone, Default)]
struct UnitSnapshot {
    slot: Slot,
    /// Longitude and latitude.
    position: Option<[i32; 2]>,
    /// North and east, in the fix's steps. Zero without a current fix.
    velocity: [i16; 2],
    /// True for a repeater, and for any unit whose current fix is at rest.
    is_stationary: bool,
    link_report: Option<LinkReport>,
}

impl ForwarderSelector {
    pub fn new(timing: Timing, own_unit: UnitId, is_channel_slow: bool) -> Self {
        Self {
            is_channel_slow,
            timing,
            own_unit,
            sites: Vec::new(),
            is_outdated: false,
            recent: Vec::new(),
            topology: Topology::default(),
            reported_codes: [0; 3],
            peer_codes: [None; 3],
            sets: VecDeque::new(),
            computed_forwarders: FixedBitSet::new(),
            neighbour_count: 0,
            disturbance: None,
            forced_round: 0,
            has_dependent_unit: false,
            spare_round: 0,
            is_measuring: true,
            adopted_round: 0,
            proposal: None,
            is_collector: false,
        }
    }

    /// Takes a verified run that is its unit's newest.
    pub fn observe_run(&mut self, run: &Run) {
        let head = run.head().update();
        // Far nodes lack a local run, and would compute another forwarder set.
        if !self.timing.is_global_slot(head.slot) {
            return;
        }
        let velocity =
            (head.report.fix.filter(|_| head.report.has_fix)).and_then(|fix| fix.ground_velocity);
        let is_at_rest = |[north, east]: [i16; 2]| {
            f64::from(north).hypot(east.into()) <= MAX_STATIONARY_MPS * VELOCITY_STEPS_PER_MPS
        };
        let site = UnitSnapshot {
            is_stationary: run.certificate.kind == UnitKind::Repeater
                || velocity.is_some_and(is_at_rest),
            slot: head.slot,
            position: head.report.fix.map(|fix| [fix.longitude, fix.latitude]),
            velocity: velocity.unwrap_or_default(),
            link_report: (run.preamble.as_ref()).and_then(|preamble| preamble.link_report.clone()),
        };
        let unit = run.certificate.key.unit;
        self.is_outdated |=
            run.certificate.kind.is_long_range() && self.is_awaited(unit, head.slot);
        self.recent.push((unit, site));
    }

    /// Returns whether a drone's run of `slot` enters the forwarder sets at once, because crews fill a
    /// slow channel in its absence.
    fn is_awaited(&self, drone: UnitId, slot: Slot) -> bool {
        let stale_count = (self.timing).count_slots(SNAPSHOT_LAG_MS + CANDIDATE_AGE_MS + ROUND_MS);
        self.is_channel_slow
            && (self.sites.get(drone.to_index())).is_some_and(|site| site.slot + stale_count < slot)
    }

    pub fn prefetch_sets(&self) {
        for (_, set) in &self.sets {
            prefetch(set.forwarders.as_slice());
            prefetch(set.standbys.as_slice());
        }
    }

    pub fn is_forwarder(&self, unit: UnitId, round: u64) -> bool {
        let mut sets = self.sets.iter();
        sets.any(|(other, forwarder_set)| {
            *other == round && forwarder_set.forwarders.contains(unit.to_index())
        }) || unit == self.own_unit && round <= self.forced_round.max(self.spare_round)
    }

    pub fn iter_forwarders(&self, round: u64) -> impl Iterator<Item = UnitId> {
        iter_units(
            self.get_set(round)
                .map(|forwarder_set| &forwarder_set.forwarders),
        )
    }

    /// Returns the drones that stand in for forwarders which the adjacent rounds do not replace.
    pub fn iter_standbys(&self, round: u64) -> impl Iterator<Item = UnitId> {
        iter_units(
            self.get_set(round)
                .map(|forwarder_set| &forwarder_set.standbys),
        )
    }

    fn get_set(&self, round: u64) -> Option<&ForwarderSet> {
        (self.sets.iter())
            .find_map(|(other, forwarder_set)| (*other == round).then_some(forwarder_set))
    }

    /// Returns whether `unit` is a forwarder or a standby of `round` or of an adjacent one.
    pub fn is_selected(&self, unit: UnitId, round: u64) -> bool {
        let mut sets = self.sets.iter();
        let has_unit = |forwarder_set: &ForwarderSet| {
            forwarder_set.forwarders[unit.to_index()] || forwarder_set.standbys[unit.to_index()]
        };
        sets.any(|(other, forwarder_set)| other.abs_diff(round) <= 1 && has_unit(forwarder_set))
            || unit == self.own_unit
                && round <= self.forced_round.max(self.spare_round).saturating_add(1)
    }

    /// Returns whether the forwarder sets of `slot` use a recent position of `unit`.
    pub fn is_fresh(&self, unit: UnitId, slot: Slot) -> bool {
        let max_age = self.timing.count_slots(
            SNAPSHOT_LAG_MS + 2 * MAX_SIGNATURE_INTERVAL_MS + self.timing.get_far_delay_ms(),
        );
        self.sites
            .get(unit.to_index())
            .is_some_and(|site| site.slot + max_age >= slot)
    }

    /// Returns whether this node pushes the bundles of `slot`.
    pub fn is_on_duty(&self, slot: Slot) -> bool {
        self.is_forwarder(self.own_unit, self.timing.to_round(slot))
    }

    pub fn get_distance_m(&self, first: UnitId, second: UnitId) -> Option<f32> {
        self.topology
            .get_distance_m(first.to_index(), second.to_index())
    }

    /// Returns the mean size of the last forwarder sets, or 0 while there are none.
    pub fn get_mean_set_size(&self) -> f64 {
        let sizes = self
            .sets
            .iter()
            .map(|(_, forwarder_set)| forwarder_set.forwarders.count_ones(..));
        let sizes = Vec::from_iter(
            sizes
                .filter(|size| *size > 0)
                .rev()
                .take(CLASS_COUNT as usize),
        );
        sizes.iter().sum::<usize>() as f64 / sizes.len().max(1) as f64
    }

    /// Sets this node's role in this round and the next, where its picture is too incomplete for a forwarder set.
    pub fn set_own_role(&mut self, is_forwarder: impl Fn(u64) -> bool) {
        let sets = self.sets.iter_mut().rev().take(2);
        for (round, forwarder_set) in sets.filter(|(round, _)| *round != self.adopted_round) {
            forwarder_set.forwarders.grow(self.own_unit.to_index() + 1);
            forwarder_set
                .forwarders
                .set(self.own_unit.to_index(), is_forwarder(*round));
        }
    }

    /// Adds to the forwarder set of `round` what its own and the `announced` forwarders lack without the
    /// `absent` units.
    pub fn replace_forwarders(
        &mut self,
        round: u64,
        absent: &[UnitId],
        announced: impl Iterator<Item = UnitId>,
    ) {
        let mut topology = self.topology.clone();
        let mut forwarders = FixedBitSet::with_capacity(topology.known.len());
        forwarders.extend(
            self.iter_forwarders(round)
                .chain(announced)
                .map(UnitId::to_index),
        );
        for unit in absent {
            topology.candidates.remove(unit.to_index());
        }
        forwarders.intersect_with(&topology.candidates);
        let completed = topology.complete_set(round, &forwarders);
        for (_, forwarder_set) in self.sets.iter_mut().filter(|(other, _)| *other == round) {
            forwarder_set.forwarders.union_with(&completed);
        }
    }

    pub fn get_proposal(&self, round: u64) -> Option<&Proposal> {
        let (other, proposal) = self.proposal.as_ref()?;
        (*other == round).then_some(proposal)
    }

    pub fn set_proposal(&mut self, round: u64, proposal: Option<Proposal>) {
        self.proposal = proposal.map(|proposal| (round, proposal));
    }

    /// Returns the units that another node's `forwarders` of `round` lack in this node's picture.
    pub fn find_additions(
        &self,
        round: u64,
        forwarders: impl Iterator<Item = UnitId>,
    ) -> Vec<UnitId> {
        let mut topology = self.topology.clone();
        let forwarders =
            &FixedBitSet::from_iter(forwarders.map(UnitId::to_index)) & &topology.known;
        // A unit may be live although this node has missed a few of its runs.
        let min_slot = (self.timing.to_first_slot(round))
            .saturating_sub(self.timing.count_slots(MAX_PROPOSED_AGE_MS));
        let forwarders = FixedBitSet::from_iter(forwarders.ones().filter(|unit| {
            self.sites
                .get(*unit)
                .is_none_or(|site| site.slot >= min_slot)
                || topology.candidates[*unit]
        }));
        topology.candidates.union_with(&forwarders);
        // A range is rounded down, and the other node's may be the next step.
        topology.ranges_m = topology.ranges_m.map(|range_m| range_m * RANGE_STEP);
        let mut additions = topology.complete_set(round, &forwarders);
        additions.difference_with(&forwarders);
        iter_units(Some(&additions)).collect()
    }

    /// Replaces the next round's set by `completed`, of which other nodes share `agreed`.
    pub fn adopt_set(&mut self, agreed: &[UnitId], completed: &[UnitId]) {
        let [agreed, forwarders] = [agreed, completed].map(|units| {
            let mut set = FixedBitSet::with_capacity(self.topology.known.len());
            set.extend(units.iter().map(|unit| unit.to_index()));
            set
        });
        let Some((round, _)) = self.sets.pop_back() else {
            return;
        };
        let previous = self.sets.back().map(|(_, set)| set.forwarders.clone());
        let standbys = (self.topology).find_standbys(round, &agreed, &previous.unwrap_or_default());
        self.sets.push_back((
            round,
            ForwarderSet {
                forwarders,
                standbys,
            },
        ));
        (self.computed_forwarders, self.adopted_round) = (agreed, round);
    }

    /// Forgets what was accepted under a time that was ahead.
    pub fn remove_sites_after(&mut self, slot: Slot) {
        self.recent.retain(|(_, site)| site.slot <= slot);
        self.sites
            .iter_mut()
            .filter(|site| site.slot > slot)
            .for_each(|site| *site = UnitSnapshot::default());
    }

    /// Computes the next round's forwarder set, once in each round. Returns whether it did.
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
        if std::mem::take(&mut self.is_outdated) {
            self.sets.retain(|(other, _)| *other < round);
        }
        if self.sets.back().is_some_and(|(last, _)| *last == round + 1) {
            return false;
        }
        let first_slot = self.timing.to_first_slot(round);
        self.update_sites(
            first_slot.saturating_sub(self.timing.count_slots(SNAPSHOT_LAG_MS)),
            directory,
        );
        self.update_topology(first_slot, directory, own_range_codes);
        self.sets.retain(|(other, _)| {
            (round.saturating_sub(SET_COUNT as u64 - 2)..=round).contains(other)
        });
        // After a start or a pause, there is no forwarder set for this round yet.
        if self.sets.back().is_none_or(|(last, forwarder_set)| {
            *last != round || forwarder_set.forwarders.is_clear() && !self.timing.is_sparse
        }) {
            self.sets.retain(|(other, _)| *other != round);
            self.computed_forwarders = self.topology.compute_forwarders(round.saturating_sub(1));
            self.add_set(round);
        }
        self.add_set(round + 1);
        self.neighbour_count = (self.topology.find_neighbours(self.own_unit.to_index()))
            .intersection_count(&self.topology.candidates);
        true
    }

    /// Replaces the sets of this round and the next.
    pub fn set_forwarders(&mut self, units: &[UnitId]) {
        for (_, set) in self.sets.iter_mut().rev().take(2) {
            set.forwarders.clear();
            set.forwarders
                .extend(units.iter().map(|unit| unit.to_index()));
            set.standbys.clear();
        }
    }

    fn add_set(&mut self, round: u64) {
        // `set_forwarders` fills it.
        if self.timing.is_sparse {
            return self.sets.push_back((round, ForwarderSet::default()));
        }
        let forwarder_set = (self.topology).compute_next_set(round, &self.computed_forwarders);
        self.computed_forwarders
            .clone_from(&forwarder_set.forwarders);
        self.sets.push_back((round, forwarder_set));
    }

    fn update_sites(&mut self, last_slot: Slot, directory: &Directory) {
        self.sites
            .resize(directory.get_unit_count(), UnitSnapshot::default());
        // Crews would otherwise forward in place of a drone that has already returned.
        let stale_slot = last_slot.saturating_sub(self.timing.count_slots(CANDIDATE_AGE_MS));
        let is_due = |(unit, site): &mut (UnitId, UnitSnapshot)| {
            site.slot <= last_slot
                || self.is_channel_slow
                    && self.sites[unit.to_index()].slot < stale_slot
                    && directory.is_long_range(*unit)
        };
        for (unit, new) in Vec::from_iter(self.recent.extract_if(.., is_due)) {
            let site = &mut self.sites[unit.to_index()];
            *site = UnitSnapshot {
                slot: new.slot,
                position: new.position.or(site.position),
                velocity: new.velocity,
                is_stationary: new.is_stationary,
                link_report: new.link_report.or(site.link_report.take()),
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
            drones.set(index, kind.is_some_and(UnitKind::is_long_range));
        }
        let candidates = self.select_candidates(&known, slot);
        let mut blocked = vec![Vec::new(); unit_count];
        let mut inverted_reports = Vec::new();
        let mut range_codes: [Vec<u8>; 3] = Default::default();
        for unit in known.ones() {
            let Some(link_report) = &self.sites[unit].link_report else {
                continue;
            };
            let signer = UnitId(unit as u16);
            if link_report.is_inverted(signer) {
                inverted_reports.push((signer, &link_report.unheard));
            } else {
                for other in
                    (link_report.unheard.iter()).filter(|other| other.to_index() < unit_count)
                {
                    blocked[unit].push(*other);
                    blocked[other.to_index()].push(signer);
                }
            }
            for (kind, code) in iter_link_codes(link_report.range_codes, drones.contains(unit)) {
                range_codes[kind].push(code);
            }
        }
        // Until the first report of a kind of link, the node's own measurement stands in.
        let own_kind = usize::from(drones.contains(self.own_unit.to_index()));
        for (codes, code) in range_codes[own_kind..].iter_mut().zip(own_range_codes) {
            codes.extend((codes.is_empty() && code > 0).then_some(code));
        }
        // Without a report, a link with one more drone is taken to be as long.
        let mut range_m = 0f32;
        let reported_count = known
            .ones()
            .filter(|unit| self.sites[*unit].link_report.is_some())
            .count();
        let has_link_reports = 4 * reported_count >= 3 * known.count_ones(..);
        let own_codes = range_codes.map(|codes| {
            let long_code = (self.timing.is_sparse)
                .then(|| find_percentile(codes.clone(), SPARSE_RANGE_PERCENTILE));
            let code = find_percentile(codes, RANGE_PERCENTILE)?;
            Some(
                (long_code.flatten().unwrap_or(code))
                    .min(code.saturating_add(SPARSE_RANGE_STEP_COUNT)),
            )
        });
        self.reported_codes = own_codes.map(|code| code.filter(|_| has_link_reports).unwrap_or(0));
        // The crews' reports of new drones take seconds, and a forwarder set with too short a range has
        // too many forwarders.
        let is_new_drone = own_kind == 1 && self.is_measuring;
        let ranges_m = [0, 1, 2].map(|kind| {
            let code = self.peer_codes[kind]
                .filter(|_| !has_link_reports)
                .or(own_codes[kind]);
            let measured_code = (is_new_drone && kind > 0)
                .then(|| {
                    own_range_codes[kind - 1]
                        .saturating_sub(1)
                        .max(self.peer_codes[kind].unwrap_or(0))
                })
                .filter(|measured_code| Some(*measured_code) > code.max(Some(0)));
            self.reported_codes[kind] = measured_code.unwrap_or(self.reported_codes[kind]);
            let code = measured_code.or(code);
            range_m = code.map_or(range_m, decode_range);
            range_m
        });
        self.topology = Topology {
            positions: self.project_positions(&known, slot + self.timing.count_slots(ROUND_MS)),
            known,
            candidates,
            aircraft: (drones.ones())
                .filter(|unit| !self.sites[*unit].is_stationary)
                .collect(),
            drones,
            ranges_m,
            blocked,
        };
        self.has_dependent_unit = (inverted_reports.iter())
            .any(|(signer, heard)| *signer != self.own_unit && heard.contains(&self.own_unit));
        for (signer, heard) in inverted_reports {
            self.topology.block_links_except(signer, heard);
        }
        self.topology.remove_unheard_drones();
    }

    /// Returns the units that are live. During a disturbance that makes many of them late, those that were.
    ///
    /// A dead forwarder causes requests, and so a disturbance, which must not keep it a candidate.
    fn select_candidates(&self, known: &FixedBitSet, slot: Slot) -> FixedBitSet {
        let select_units = |min_slot| {
            let mut units = FixedBitSet::with_capacity(known.len());
            units.extend((known.ones()).filter(|unit| self.sites[*unit].slot >= min_slot));
            units
        };
        let min_slot = self.find_min_candidate_slot(known);
        let live = select_units(min_slot);
        let Some([start_slot, _]) = self.disturbance else {
            return live;
        };
        let lag_count = (self.timing).count_slots(
            SNAPSHOT_LAG_MS + CANDIDATE_AGE_MS + ROUND_MS + self.timing.get_far_delay_ms(),
        );
        let frozen_slot = (start_slot.saturating_sub(lag_count))
            .max(slot.saturating_sub(self.timing.count_slots(MAX_DISTURBANCE_MS)));
        let frozen = select_units(min_slot.min(frozen_slot));
        let late_fraction = frozen.difference_count(&live) as f64 / frozen.count_ones(..) as f64;
        if late_fraction < MIN_DISTURBED_FRACTION {
            live
        } else {
            frozen
        }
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
            .saturating_sub(
                self.timing
                    .count_slots(CANDIDATE_AGE_MS + self.timing.get_far_delay_ms()),
            )
    }

    /// Projects onto the plane at the median position, which no minority can move far.
    ///
    /// Each unit is moved along its velocity to `slot`. A node that has missed a run then has nearly
    /// the same position as the others, and so the same links and the same forwarder set.
    fn project_positions(&self, known: &FixedBitSet, slot: Slot) -> Vec<[f32; 2]> {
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
        let project = |site: &UnitSnapshot| {
            let [longitude, latitude] = site.position?;
            let age_ms = slot
                .saturating_sub(site.slot)
                .saturating_mul(self.timing.slot_ms as u64);
            let duration_s = age_ms.min(MAX_EXTRAPOLATION_MS) as f64 / 1000.0;
            let [north_m, east_m] = site
                .velocity
                .map(|steps| f64::from(steps) / VELOCITY_STEPS_PER_MPS * duration_s);
            let east =
                (longitude - centre[0] + full_turn / 2).rem_euclid(full_turn) - full_turn / 2;
            Some([
                (f64::from(east) * east_step_m + east_m) as f32,
                (f64::from(latitude - centre[1]) * step_m + north_m) as f32,
            ])
        };
        (self
            .sites
            .iter()
            .map(|site| project(site).unwrap_or_default()))
        .collect()
    }
}

fn iter_units(units: Option<&FixedBitSet>) -> impl Iterator<Item = UnitId> {
    (units.into_iter().flat_map(FixedBitSet::ones)).map(|index| UnitId(index as u16))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the candidates among 100 units, 10 s into a disturbance in which some have been silent.
    fn count_candidates(silent_count: usize) -> usize {
        let mut selector = ForwarderSelector::new(Timing::from_slot_ms(500), UnitId(99), false);
        let create_snapshot = |unit| UnitSnapshot {
            slot: if unit < silent_count { 1000 } else { 1017 },
            ..UnitSnapshot::default()
        };
        selector.sites = (0..100).map(create_snapshot).collect();
        selector.disturbance = Some([1001, 1030]);
        (selector.select_candidates(&(0..100).collect(), 1020)).count_ones(..)
    }

    #[test]
    fn a_disturbance_keeps_silent_candidates_only_if_they_are_many() {
        assert_eq!([1, 30].map(count_candidates), [99, 100]);
    }
}
