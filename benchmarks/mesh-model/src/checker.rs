//! The delivery promise, over pairs that stay connected for 3 s.

use crate::node::{Bundle, SLOT_MS, Slot};
use crate::units::{Unit, UnitSet};

const DEADLINE_MS: usize = 3000;
const DEADLINE_SLOTS: usize = 6;
const RING_LENGTH: usize = 8;
const VERIFY_MS: i64 = 10;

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
        if slot as i64 * SLOT_MS >= warmup_ms {
            for component in self.find_components(slot) {
                for observer in component.iter() {
                    for origin in component.iter().filter(|&origin| origin != observer) {
                        let latency_ms = self.latencies_ms[observer * self.unit_count + origin]
                            [slot % RING_LENGTH];
                        self.histogram[usize::from(latency_ms).min(DEADLINE_MS + 1)] += 1;
                    }
                }
            }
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
