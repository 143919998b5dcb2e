//! The delivery promise, over pairs that stay connected for 3 s.

use crate::node::{Bundle, SLOT_MS, Slot};
use crate::units::{Unit, UnitSet};

const DEADLINE_MS: usize = 3000;
const DEADLINE_SLOTS: usize = 6;
const RING_LENGTH: usize = 8;
const VERIFY_MS: i64 = 10;
const NEAR_M: f64 = 1000.0;

pub struct Checker {
    unit_count: usize,
    /// Indexed by observer and origin.
    heads: Vec<Slot>,
    latencies_ms: Vec<[u16; RING_LENGTH]>,
    positions: Vec<Vec<[f64; 2]>>,
    links: Vec<Vec<UnitSet>>,
    /// The last bucket counts late pairs.
    histogram: Vec<u64>,
    pub late_seconds: Vec<usize>,
    pub verified_member_count: u64,
    pub verified_bundle_count: u64,
    /// Pairs within `NEAR_M` of each other: all, and the late ones.
    pub near_counts: (u64, u64),
    /// The greatest age of an entry whose pair has been connected for at least that long.
    pub max_age_ms: i64,
    /// For each observer and origin, the last judged slot in which they were not connected.
    disconnected_slots: Vec<i32>,
    /// The number of late pairs that remain to be printed for each slot.
    trace_count: usize,
}

impl Checker {
    pub fn new(unit_count: usize) -> Self {
        Self {
            unit_count,
            heads: vec![-1; unit_count * unit_count],
            latencies_ms: vec![[u16::MAX; RING_LENGTH]; unit_count * unit_count],
            positions: Vec::new(),
            links: Vec::new(),
            histogram: vec![0; DEADLINE_MS + 2],
            late_seconds: Vec::new(),
            verified_member_count: 0,
            verified_bundle_count: 0,
            near_counts: (0, 0),
            max_age_ms: 0,
            disconnected_slots: vec![0; unit_count * unit_count],
            trace_count: crate::node::get_parameter("TRACE_LATE", 0.0) as usize,
        }
    }

    pub fn show_bundle(&mut self, observer: Unit, bundle: &Bundle, now_ms: i64) {
        self.verified_bundle_count += 1;
        for origin in bundle.members.iter() {
            self.verified_member_count += 1;
            let index = observer * self.unit_count + origin;
            for slot in (self.heads[index] + 1).max(now_ms / SLOT_MS - DEADLINE_SLOTS as i64 + 1)
                ..=bundle.slot
            {
                self.latencies_ms[index][slot as usize % RING_LENGTH] =
                    (now_ms + VERIFY_MS - slot * SLOT_MS) as u16;
            }
            self.heads[index] = self.heads[index].max(bundle.slot);
        }
    }

    pub fn get_shown_position(&self, observer: Unit, origin: Unit) -> Option<[f64; 2]> {
        let slot = if observer == origin {
            self.positions.len() as Slot - 1
        } else {
            self.heads[observer * self.unit_count + origin]
        };
        Some(self.positions[usize::try_from(slot).ok()?][origin])
    }

    /// Starts a slot, with the usable links between running honest nodes, and judges the slot of 3 s ago.
    pub fn start_slot(&mut self, positions: Vec<[f64; 2]>, links: Vec<UnitSet>, warmup_ms: i64) {
        self.positions.push(positions);
        self.links.push(links);
        let Some(slot) = self.links.len().checked_sub(DEADLINE_SLOTS + 1) else {
            return;
        };
        let late_count = self.get_late_count();
        let is_judged = slot as i64 * SLOT_MS >= warmup_ms;
        let (mut late_by_origin, mut late_by_observer) =
            (vec![0; self.unit_count], vec![0; self.unit_count]);
        for component in self.find_components(slot) {
            for observer in component.iter() {
                for origin in (0..self.unit_count).filter(|&origin| origin != observer) {
                    let index = observer * self.unit_count + origin;
                    if !is_judged || !component.contains(origin) {
                        self.disconnected_slots[index] = slot as i32 + 1;
                        continue;
                    }
                    let latency_ms = usize::from(self.latencies_ms[index][slot % RING_LENGTH])
                        .min(DEADLINE_MS + 1);
                    let is_late = latency_ms > DEADLINE_MS;
                    self.histogram[latency_ms] += 1;
                    let (from, to) = (self.positions[slot][observer], self.positions[slot][origin]);
                    if (from[0] - to[0]).powi(2) + (from[1] - to[1]).powi(2) <= NEAR_M * NEAR_M {
                        self.near_counts = (
                            self.near_counts.0 + 1,
                            self.near_counts.1 + u64::from(is_late),
                        );
                    }
                    let oldest_slot =
                        self.heads[index].max(Slot::from(self.disconnected_slots[index]));
                    self.max_age_ms = self
                        .max_age_ms
                        .max(((slot + DEADLINE_SLOTS) as Slot - oldest_slot) * SLOT_MS);
                    late_by_origin[origin] += usize::from(is_late);
                    late_by_observer[observer] += usize::from(is_late);
                }
            }
        }
        if self.trace_count > 0 && self.get_late_count() > late_count {
            let list_worst = |counts: &[usize]| {
                let mut entries: Vec<_> = counts
                    .iter()
                    .copied()
                    .enumerate()
                    .filter(|entry| entry.1 > 0)
                    .collect();
                entries.sort_by_key(|entry| std::cmp::Reverse(entry.1));
                format!(
                    "{} {:?}",
                    entries.len(),
                    &entries[..entries.len().min(self.trace_count)]
                )
            };
            eprintln!(
                "LATE slot {slot}: origins {} observers {}",
                list_worst(&late_by_origin),
                list_worst(&late_by_observer)
            );
        }
        self.latencies_ms
            .iter_mut()
            .for_each(|ring| ring[slot % RING_LENGTH] = u16::MAX);
        if self.get_late_count() > late_count && self.late_seconds.last() != Some(&(slot / 2)) {
            self.late_seconds.push(slot / 2);
        }
    }

    fn find_components(&self, first_slot: usize) -> Vec<UnitSet> {
        let mut unvisited: UnitSet = (0..self.unit_count).collect();
        let mut components = Vec::new();
        while let Some(start) = { unvisited }.iter().next() {
            let (mut component, mut stack) = (UnitSet::default(), vec![start]);
            unvisited.remove(start);
            while let Some(unit) = stack.pop() {
                component.insert(unit);
                let reached = self.links[first_slot..]
                    .iter()
                    .fold(unvisited, |set, links| set.intersection(&links[unit]));
                unvisited = unvisited.difference(&reached);
                stack.extend(reached.iter());
            }
            components.push(component);
        }
        components
    }

    pub fn get_late_count(&self) -> u64 {
        self.histogram[DEADLINE_MS + 1]
    }
    pub fn count_pairs_above(&self, latency_ms: usize) -> u64 {
        self.histogram[latency_ms + 1..].iter().sum()
    }
    pub fn get_pair_count(&self) -> u64 {
        self.histogram.iter().sum()
    }

    /// 3001 stands for late.
    pub fn get_percentile_ms(&self, fraction: f64) -> usize {
        let rank = (self.get_pair_count() as f64 * fraction).ceil() as u64;
        let mut sum = 0;
        self.histogram
            .iter()
            .position(|count| {
                sum += count;
                sum >= rank
            })
            .unwrap_or(0)
    }
}
