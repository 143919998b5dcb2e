//! The 3 s deadline and the latency of every (update, observer) pair.

use firemesh_types::{Slot, UnitKind};
use rayon::prelude::*;

use super::Evidence;
use crate::findings::{Clause, Findings, Violation};
use crate::histogram::Histogram;
use crate::interval::{MILLISECOND, SECOND, Window};
use crate::link::{LinkRule, compute_squared_distance};
use crate::record::HarnessMicros;
use crate::report::INFINITE_MS;

pub const DEADLINE_MICROS: i64 = 3 * SECOND;
const DEADLINE_MS: u64 = (DEADLINE_MICROS / MILLISECOND) as u64;
const NEAR_DISTANCE_M: f32 = 1000.0;
/// The label of a node that has no path.
const ISOLATED: u16 = u16::MAX;

/// Exact up to 8 s.
pub type LatencyHistogram = Histogram<12>;

/// Who must show which update: one row for each slot whose deadline is checked.
pub struct Obligations {
    first_slot: Slot,
    rows: Vec<Row>,
    /// The pairs in which both nodes are honest and running, connected or not.
    pub running_pair_count: u64,
}

struct Row {
    time: HarnessMicros,
    second_index: usize,
    is_flooded: bool,
    /// The end of a partition, if this is the first slot after it.
    heal_time: Option<HarnessMicros>,
    cells: Vec<Cell>,
}

/// One node in one slot.
struct Cell {
    position: [f32; 2],
    label: u16,
    any_loss_label: u16,
    is_running: bool,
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
    /// Indexed by the second of the run in which the update was made.
    pub seconds: Vec<SecondLatencies>,
    pub late_counts_by_origin: Vec<u64>,
    pub late_counts_by_observer: Vec<u64>,
    /// The pairs of running nodes, connected or not, that met the deadline.
    pub on_time_count: u64,
    pub exact_count: u64,
    pub flooded_count: u64,
    pub convergence_ms_max: Option<u64>,
}

#[derive(Clone, Default)]
pub struct SecondLatencies {
    pub histogram: Histogram<5>,
    pub late_count: u64,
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
        let (rows, pair_counts): (_, Vec<u64>) = (first_slot..end_slot)
            .into_par_iter()
            .map(|slot| build_row(evidence, slot))
            .unzip();
        Self {
            first_slot,
            rows,
            running_pair_count: pair_counts.iter().sum(),
        }
    }
}

fn build_row(evidence: &Evidence, slot: Slot) -> (Row, u64) {
    let Evidence {
        world,
        network,
        logs,
        ..
    } = evidence;
    let time = world.get_slot_time(slot);
    let window = Window::new(time, DEADLINE_MICROS);
    let components = [LinkRule::Promised, LinkRule::AnyLoss]
        .map(|rule| network.compute_components(window, rule));
    let positions = world.get_positions(time);
    let cells: Vec<Cell> = (0..world.nodes.len())
        .map(|index| {
            let [label, any_loss_label] = components.each_ref().map(|components| {
                components
                    .get_label(index)
                    .map_or(ISOLATED, |label| label as u16)
            });
            Cell {
                position: positions[index],
                label,
                any_loss_label,
                is_running: network.is_running(index, window),
                is_enrolled_late: world.header.nodes[index].is_enrolled_late,
                is_drone: world.header.nodes[index].kind == UnitKind::Drone,
                is_made: logs[index].has_made(slot),
                has_fix: world.nodes[index].find_fix(time / MILLISECOND).is_some(),
            }
        })
        .collect();
    let running_cells = cells.iter().filter(|cell| cell.is_running);
    let running_count = running_cells.clone().count();
    let update_count = running_cells.filter(|cell| cell.is_due()).count();
    let row = Row {
        time,
        second_index: ((time - world.start) / SECOND) as usize,
        is_flooded: world.floods.overlaps(window),
        heal_time: world
            .partitions
            .iter()
            .map(|partition| partition.end)
            .filter(|&end| world.find_next_slot(end) == slot)
            .min(),
        cells,
    };
    (row, (update_count * running_count.saturating_sub(1)) as u64)
}

impl Cell {
    /// An update that a node with a fix did not make counts as made.
    fn is_due(&self) -> bool {
        self.is_made || self.has_fix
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
        for (second, other) in self.seconds.iter_mut().zip(&other.seconds) {
            second.histogram.merge(&other.histogram);
            second.late_count += other.late_count;
        }
        for index in 0..self.late_counts_by_origin.len() {
            self.late_counts_by_origin[index] += other.late_counts_by_origin[index];
            self.late_counts_by_observer[index] += other.late_counts_by_observer[index];
        }
        self.on_time_count += other.on_time_count;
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
        let label = row.cells[origin].label;
        let is_pair =
            label != ISOLATED && label == row.cells[self.observer].label && origin != self.observer;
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
            self.judge_pair(origin, row_index, shown_time, latencies, findings);
        }
        self.next_rows[origin] = self.next_rows[origin].max(end_row);
    }

    fn judge_pair(
        &self,
        origin: usize,
        row_index: usize,
        shown_time: Option<HarnessMicros>,
        latencies: &mut Latencies,
        findings: &mut Findings,
    ) {
        let row = &self.obligations.rows[row_index];
        let (source, target) = (&row.cells[origin], &row.cells[self.observer]);
        if !(source.is_due() && source.is_running && target.is_running) {
            return;
        }
        let measure_ms = |start: HarnessMicros| {
            shown_time.map(|time| ((time - start).max(0) as u64).div_ceil(MILLISECOND as u64))
        };
        let latency_ms = measure_ms(row.time).filter(|_| source.is_made);
        let is_on_time = latency_ms.is_some_and(|latency_ms| latency_ms <= DEADLINE_MS);
        latencies.on_time_count += u64::from(is_on_time);
        if source.any_loss_label == ISOLATED || source.any_loss_label != target.any_loss_label {
            return;
        }
        if source.label == ISOLATED || source.label != target.label {
            latencies.lossy.add(latency_ms);
            return;
        }
        latencies.connected.add(latency_ms);
        if !source.is_enrolled_late && !target.is_enrolled_late {
            latencies.rostered.add(latency_ms);
        }
        latencies.flooded_count += u64::from(row.is_flooded);
        let second = &mut latencies.seconds[row.second_index];
        second.histogram.add(latency_ms);
        let squared_distance = compute_squared_distance(source.position, target.position);
        if squared_distance <= NEAR_DISTANCE_M.powi(2) {
            latencies.near.add(latency_ms);
            if source.is_drone && target.is_drone {
                latencies.near_drones.add(latency_ms);
            }
        }
        if let Some(heal_time) = row.heal_time.filter(|_| source.has_fix) {
            latencies.convergence_ms_max = latencies
                .convergence_ms_max
                .max(measure_ms(heal_time).or(Some(INFINITE_MS)));
        }
        if is_on_time {
            return;
        }
        second.late_count += 1;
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
            sequence: Some(self.obligations.first_slot + row_index as u64),
            clause: if source.is_made {
                Clause::LateUpdate
            } else {
                Clause::MissingUpdate
            },
        };
        findings.add_violation(violation, describe);
        if row.is_flooded {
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
