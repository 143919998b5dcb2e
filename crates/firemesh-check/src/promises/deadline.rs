//! The deadline and the latency of every (update, observer) pair.

use firemesh_types::Slot;
use fixedbitset::FixedBitSet;
use rayon::prelude::*;

use super::Evidence;
use crate::findings::{Clause, Findings, Violation};
use crate::histogram::Histogram;
use crate::interval::{MILLISECOND, SECOND, Window};
use crate::link::{LinkRule, compute_squared_distance};
use crate::network::Components;
use crate::record::{HarnessMicros, NodeKind};
use crate::report::INFINITE_MS;
use crate::trace::{PairSample, ShownPair};

pub const DEADLINE_MICROS: i64 = 3 * SECOND;
const NEAR_DISTANCE_M: f32 = 1000.0;
/// The pairs that keep the deadline when the load exceeds the channel.
const LOCAL_DISTANCE_M: f32 = 1500.0;
const CLOSE_DISTANCE_M: f32 = 200.0;

/// Exact up to 8 s.
pub type LatencyHistogram = Histogram<12>;

/// Who must show which update: one row for each slot whose deadline is checked.
pub struct Obligations {
    first_slot: Slot,
    rows: Vec<Row>,
    /// Pairs that are farther apart have the far deadline. It is infinite without one.
    squared_near_distance: f32,
}

struct Row {
    time: HarnessMicros,
    second_index: usize,
    /// The end of a partition, if this is the first slot after it.
    heal_time: Option<HarnessMicros>,
    cells: Vec<Cell>,
    near: Deadline,
    /// `None` if the scenario has no far deadline, or if that falls after the end of the run.
    far: Option<Deadline>,
    /// The observers with a working backhaul, for which no unit is far.
    backhaul_nodes: FixedBitSet,
}

/// What holds throughout the time from one slot's fixes until their deadline.
struct Deadline {
    duration_ms: u64,
    is_flooded: bool,
    connected: Components,
    connected_at_any_loss: Components,
    /// The nodes that are honest and running.
    running: FixedBitSet,
    /// Those of them that are never deaf.
    observers: FixedBitSet,
}

/// One node in one slot.
struct Cell {
    position: [f32; 2],
    is_origin: bool,
    is_enrolled_late: bool,
    is_drone: bool,
    is_made: bool,
    has_fix: bool,
}

/// The latencies of the pairs that have been judged.
#[derive(Default)]
pub struct Latencies {
    pub connected: LatencyHistogram,
    /// The pairs that are connected only without the limit on loss.
    pub lossy: LatencyHistogram,
    /// The connected pairs without a unit that was enrolled late.
    pub rostered: LatencyHistogram,
    pub near: LatencyHistogram,
    pub near_drones: LatencyHistogram,
    pub close_drones: LatencyHistogram,
    pub sample: PairSample,
    /// Indexed by the second of the run in which the update was made.
    pub seconds: Vec<SecondLatencies>,
    pub late_counts_by_origin: Vec<u64>,
    pub late_counts_by_observer: Vec<u64>,
    /// The pairs in which both nodes are honest and running, connected or not.
    pub running_count: u64,
    /// Those of them that met their deadline.
    pub on_time_count: u64,
    /// The connected pairs within `LOCAL_DISTANCE_M`.
    pub local_count: u64,
    pub exact_count: u64,
    pub flooded_count: u64,
    pub convergence_ms_max: Option<u64>,
}

#[derive(Clone, Default)]
pub struct SecondLatencies {
    pub histogram: Histogram<5>,
    pub late_count: u64,
    pub local_late_count: u64,
}

/// One observer's progress through the obligations.
pub struct DeadlineTracker<'a> {
    obligations: &'a Obligations,
    observer: usize,
    /// For each origin, the first row that is not judged.
    next_rows: Vec<usize>,
    /// One bit for each row and origin: the observer had that very update.
    received_bits: Vec<u64>,
}

impl Obligations {
    pub fn build(evidence: &Evidence) -> Self {
        let world = evidence.world;
        let first_slot = world.find_next_slot(world.to_time(world.header.warmup_s));
        let end_slot = world.find_next_slot(world.end - DEADLINE_MICROS + 1);
        let near_m = (world.header.far_pairs).map_or(f64::INFINITY, |far| far.near_m);
        Self {
            first_slot,
            rows: (first_slot..end_slot)
                .into_par_iter()
                .map(|slot| build_row(evidence, slot))
                .collect(),
            squared_near_distance: (near_m * near_m) as f32,
        }
    }

    /// Returns `None` unless `origin` owes the row's update and both nodes run until the deadline.
    fn find_deadline<'a>(
        &self,
        row: &'a Row,
        origin: usize,
        observer: usize,
    ) -> Option<&'a Deadline> {
        let (source, target) = (&row.cells[origin], &row.cells[observer]);
        let is_far = compute_squared_distance(source.position, target.position)
            > self.squared_near_distance
            && !row.backhaul_nodes.contains(observer);
        let deadline = if is_far { row.far.as_ref()? } else { &row.near };
        (source.is_due()
            && deadline.running.contains(origin)
            && deadline.observers.contains(observer))
        .then_some(deadline)
    }
}

fn build_row(evidence: &Evidence, slot: Slot) -> Row {
    let Evidence { world, logs, .. } = evidence;
    let time = world.get_slot_time(slot);
    let positions = world.get_positions(time);
    let cells = (world.header.nodes.iter().enumerate()).map(|(index, node)| Cell {
        position: positions[index],
        is_origin: node.kind.has_position_source(),
        is_enrolled_late: node.is_enrolled_late,
        is_drone: node.kind == NodeKind::Drone,
        is_made: logs[index].has_made(slot),
        has_fix: world.nodes[index].find_fix(time / MILLISECOND).is_some(),
    });
    Row {
        time,
        second_index: ((time - world.start) / SECOND) as usize,
        heal_time: world
            .partitions
            .iter()
            .map(|partition| partition.end)
            .filter(|&end| world.find_next_slot(end) == slot)
            .min(),
        cells: cells.collect(),
        near: build_deadline(evidence, Window::new(time, DEADLINE_MICROS)),
        backhaul_nodes: (evidence.network).find_backhaul_nodes(Window::new(time, DEADLINE_MICROS)),
        far: (world.header.far_pairs)
            .map(|far| Window::new(time, (far.deadline_s * SECOND as f64).round() as i64))
            .filter(|window| window.end <= world.end)
            .map(|window| build_deadline(evidence, window)),
    }
}

fn build_deadline(evidence: &Evidence, window: Window) -> Deadline {
    let Evidence { world, network, .. } = evidence;
    let running: FixedBitSet = (0..world.nodes.len())
        .filter(|&index| network.is_running(index, window))
        .collect();
    Deadline {
        duration_ms: ((window.end - window.start) / MILLISECOND) as u64,
        is_flooded: world.floods.overlaps(window),
        connected: network.compute_components(window, LinkRule::Promised),
        connected_at_any_loss: network.compute_components(window, LinkRule::AnyLoss),
        observers: (running.ones())
            .filter(|&index| !world.nodes[index].deaf.overlaps(window))
            .collect(),
        running,
    }
}

impl Cell {
    /// An update that a node with a fix did not make counts as made.
    fn is_due(&self) -> bool {
        self.is_origin && (self.is_made || self.has_fix)
    }
}

impl Latencies {
    pub fn new(obligations: &Obligations, node_count: usize) -> Self {
        let second_count = obligations
            .rows
            .last()
            .map_or(0, |row| row.second_index + 1);
        Self {
            seconds: vec![SecondLatencies::default(); second_count],
            sample: PairSample::new(obligations.rows.len() as u64 * (node_count as u64).pow(2)),
            late_counts_by_origin: vec![0; node_count],
            late_counts_by_observer: vec![0; node_count],
            ..Self::default()
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.connected.merge(&other.connected);
        self.lossy.merge(&other.lossy);
        self.rostered.merge(&other.rostered);
        self.near.merge(&other.near);
        self.near_drones.merge(&other.near_drones);
        self.close_drones.merge(&other.close_drones);
        self.sample.merge(&other.sample);
        for (second, other) in self.seconds.iter_mut().zip(&other.seconds) {
            second.histogram.merge(&other.histogram);
            second.late_count += other.late_count;
            second.local_late_count += other.local_late_count;
        }
        for index in 0..self.late_counts_by_origin.len() {
            self.late_counts_by_origin[index] += other.late_counts_by_origin[index];
            self.late_counts_by_observer[index] += other.late_counts_by_observer[index];
        }
        self.running_count += other.running_count;
        self.on_time_count += other.on_time_count;
        self.local_count += other.local_count;
        self.exact_count += other.exact_count;
        self.flooded_count += other.flooded_count;
        self.convergence_ms_max = self.convergence_ms_max.max(other.convergence_ms_max);
    }
}

impl<'a> DeadlineTracker<'a> {
    pub fn new(obligations: &'a Obligations, observer: usize, node_count: usize) -> Self {
        let mut next_rows = vec![0; node_count];
        next_rows[observer] = obligations.rows.len();
        let received_bits = vec![0; (obligations.rows.len() * node_count).div_ceil(64)];
        Self {
            obligations,
            observer,
            next_rows,
            received_bits,
        }
    }

    /// Notes that the observer verified the update that `origin` made in slot `sequence`.
    pub fn note_received(&mut self, origin: usize, sequence: Slot, latencies: &mut Latencies) {
        let row_index = sequence.wrapping_sub(self.obligations.first_slot) as usize;
        let Some(row) = self.obligations.rows.get(row_index) else {
            return;
        };
        let bit_index = row_index * row.cells.len() + origin;
        let (word, mask) = (
            &mut self.received_bits[bit_index / 64],
            1 << (bit_index % 64),
        );
        let is_pair = origin != self.observer
            && (self.obligations.find_deadline(row, origin, self.observer))
                .is_some_and(|deadline| deadline.connected.has_path(origin, self.observer));
        latencies.exact_count += u64::from(is_pair && *word & mask == 0);
        *word |= mask;
    }

    /// Judges the pairs of `origin` up to `sequence`. A `shown_time` of `None` means never.
    pub fn judge_pairs(
        &mut self,
        origin: usize,
        sequence: Slot,
        shown_time: Option<HarnessMicros>,
        latencies: &mut Latencies,
        findings: &mut Findings,
    ) {
        let row_count = sequence
            .saturating_add(1)
            .saturating_sub(self.obligations.first_slot);
        let end_row = row_count.min(self.obligations.rows.len() as u64) as usize;
        for row_index in self.next_rows[origin]..end_row {
            self.judge_pair(origin, row_index, sequence, shown_time, latencies, findings);
        }
        self.next_rows[origin] = self.next_rows[origin].max(end_row);
    }

    fn judge_pair(
        &self,
        origin: usize,
        row_index: usize,
        shown_sequence: Slot,
        shown_time: Option<HarnessMicros>,
        latencies: &mut Latencies,
        findings: &mut Findings,
    ) {
        let row = &self.obligations.rows[row_index];
        let (source, target) = (&row.cells[origin], &row.cells[self.observer]);
        let Some(deadline) = self.obligations.find_deadline(row, origin, self.observer) else {
            return;
        };
        let measure_ms = |start: HarnessMicros| {
            shown_time.map(|time| ((time - start).max(0) as u64).div_ceil(MILLISECOND as u64))
        };
        let latency_ms = measure_ms(row.time).filter(|_| source.is_made);
        let is_on_time = latency_ms.is_some_and(|latency_ms| latency_ms <= deadline.duration_ms);
        latencies.running_count += 1;
        latencies.on_time_count += u64::from(is_on_time);
        if !deadline
            .connected_at_any_loss
            .has_path(origin, self.observer)
        {
            return;
        }
        if !deadline.connected.has_path(origin, self.observer) {
            latencies.lossy.add(latency_ms);
            return;
        }
        latencies.connected.add(latency_ms);
        if !source.is_enrolled_late && !target.is_enrolled_late {
            latencies.rostered.add(latency_ms);
        }
        latencies.flooded_count += u64::from(deadline.is_flooded);
        let second = &mut latencies.seconds[row.second_index];
        second.histogram.add(latency_ms);
        let squared_distance = compute_squared_distance(source.position, target.position);
        let is_local = squared_distance <= LOCAL_DISTANCE_M.powi(2);
        latencies.local_count += u64::from(is_local);
        if squared_distance <= NEAR_DISTANCE_M.powi(2) {
            latencies.near.add(latency_ms);
            if source.is_drone && target.is_drone {
                latencies.near_drones.add(latency_ms);
                if squared_distance <= CLOSE_DISTANCE_M.powi(2) {
                    latencies.close_drones.add(latency_ms);
                }
            }
        }
        if let Some(heal_time) = row.heal_time.filter(|_| source.has_fix) {
            latencies.convergence_ms_max = latencies
                .convergence_ms_max
                .max(measure_ms(heal_time).or(Some(INFINITE_MS)));
        }
        let sequence = self.obligations.first_slot + row_index as u64;
        if let Some(shown_time) = shown_time.filter(|_| source.is_made) {
            let pair = ShownPair {
                latency_micros: (shown_time - row.time).max(0),
                sequence,
                origin,
                observer: self.observer,
                shown_sequence,
                shown_time,
            };
            latencies.sample.offer_pair(pair, !is_on_time);
        }
        if is_on_time {
            return;
        }
        second.late_count += 1;
        second.local_late_count += u64::from(is_local);
        latencies.late_counts_by_origin[origin] += 1;
        latencies.late_counts_by_observer[self.observer] += 1;
        let describe = || {
            let distance_m = squared_distance.sqrt();
            match latency_ms {
                Some(latency_ms) => {
                    format!("shown {latency_ms} ms after its fix, {distance_m:.0} m away")
                }
                None if source.is_made => format!("never shown, {distance_m:.0} m away"),
                None => "the origin had a fix and made no update".to_owned(),
            }
        };
        let violation = Violation {
            time: row.time,
            origin: Some(origin),
            observer: self.observer,
            sequence: Some(sequence),
            clause: if source.is_made {
                Clause::LateUpdate
            } else {
                Clause::MissingUpdate
            },
        };
        findings.add_violation(violation, describe);
        if deadline.is_flooded {
            findings.add_violation(
                Violation {
                    clause: Clause::LateDuringFlood,
                    ..violation
                },
                describe,
            );
        }
    }
}
