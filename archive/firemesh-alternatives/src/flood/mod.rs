//! A comparison protocol: a signed flood with duplicate and overhearing suppression.
//!
//! A node that verifies a new head waits for a random time, drones less than crews, and then
//! repeats it unless it has overheard enough copies. Nothing is acknowledged, so it waits and
//! repeats a few times. journal/baseline.md has its tuning and its limits.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{KeyId, Monotonic, ProtocolStatus, UnitId};
use rand::seq::IteratorRandom;

use crate::signed_heads::{HeadEvent, HeadStore, count_units};
use firemesh_proto::common::drops::DropReason;
use firemesh_proto::common::records::HeldRecord;
use firemesh_proto::{Boot, Input, Output, Protocol, WireFormat};

const NEW_RECORD_COPIES: u8 = 8;
const NEW_RECORD_INTERVAL: Duration = Duration::from_millis(400);
const OLD_RECORD_INTERVAL: Duration = Duration::from_secs(3);

pub struct Flood {
    store: HeadStore,
    tuning: Tuning,
    /// A newer head replaces its unit's entry.
    rebroadcasts: BTreeMap<UnitId, Rebroadcast>,
    /// Each with the number of copies left to send.
    new_records: Vec<(HeldRecord, u8)>,
    next_record_repeat: Monotonic,
}

struct Rebroadcast {
    due: Monotonic,
    /// Each copy that the node overhears or sends counts against this.
    remaining_copies: u64,
}

struct Tuning {
    slots_per_signature: u64,
    /// A drone waits for up to one window, and a crew for one to two.
    window: Duration,
    queue_delay_factor: u32,
    /// The first value of `remaining_copies` at the origin, at a drone and at a crew.
    origin_copies: u64,
    drone_copies: u64,
    crew_copies: u64,
}

impl Tuning {
    /// Spends about all of the channel on redundancy, whatever the fleet's size.
    fn new(unit_count: u32) -> Self {
        let (
            slots_per_signature,
            window_ms,
            queue_delay_factor,
            [origin_copies, drone_copies, crew_copies],
        ) = match unit_count {
            ..=30 => (1, 80, 7, [8, 8, 8]),
            31..=50 => (1, 120, 7, [8, 8, 2]),
            51..=120 => (2, 200, 35, [6, 7, 1]),
            _ => (3, 350, 100, [4, 5, 1]),
        };
        Self {
            slots_per_signature,
            window: Duration::from_millis(window_ms),
            queue_delay_factor,
            origin_copies,
            drone_copies,
            crew_copies,
        }
    }
}

impl Flood {
    pub fn new(boot: &Boot) -> Self {
        let tuning = Tuning::new(count_units(boot));
        Self {
            store: HeadStore::new(boot, tuning.slots_per_signature),
            tuning,
            rebroadcasts: BTreeMap::new(),
            new_records: Vec::new(),
            next_record_repeat: boot.now,
        }
    }

    fn draw_due_time(&mut self, now: Monotonic) -> Monotonic {
        let window = self
            .store
            .add_queue_delay(self.tuning.window, self.tuning.queue_delay_factor);
        let start = if self.store.is_drone() {
            Duration::ZERO
        } else {
            window
        };
        now + self.store.draw_delay(start, start + window)
    }

    fn count_copy(&mut self, unit: UnitId) {
        if let Some(rebroadcast) = self.rebroadcasts.get_mut(&unit) {
            rebroadcast.remaining_copies -= 1;
            if rebroadcast.remaining_copies == 0 {
                self.rebroadcasts.remove(&unit);
            }
        }
    }

    /// Repeats each new record a few times, and otherwise one old record for nodes that missed it.
    fn spread_records(&mut self, now: Monotonic) {
        let replica = &mut self.store.replica;
        for record in replica.new_records.drain(..) {
            self.new_records.push((record, NEW_RECORD_COPIES));
            self.next_record_repeat = now;
        }
        if now < self.next_record_repeat {
            return;
        }
        let mut interval = NEW_RECORD_INTERVAL;
        if self.new_records.is_empty() {
            interval = OLD_RECORD_INTERVAL;
            let record = replica.records.iter().choose(&mut replica.rng);
            self.new_records
                .extend(record.map(|record| (record.clone(), 1)));
        }
        self.new_records.retain_mut(|(record, remaining_copies)| {
            self.store.queue_record(record.clone());
            *remaining_copies -= 1;
            *remaining_copies > 0
        });
        self.next_record_repeat = now + self.store.draw_delay(interval / 2, interval);
    }
}

impl Protocol for Flood {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        if self.store.handle_input(now, input, outputs).is_some() {
            self.store.replica.drops.count(DropReason::Malformed);
        }
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        self.spread_records(now);
        let deadline = self.store.poll(now, outputs);
        let remaining_copies = if self.store.is_drone() {
            self.tuning.drone_copies
        } else {
            self.tuning.crew_copies
        };
        for event in std::mem::take(&mut self.store.events) {
            match event {
                HeadEvent::Signed => {
                    self.rebroadcasts.insert(
                        self.store.get_own_unit(),
                        Rebroadcast {
                            due: now,
                            remaining_copies: self.tuning.origin_copies,
                        },
                    );
                }
                HeadEvent::Advanced(unit) if self.store.may_relay => {
                    let due = self.draw_due_time(now);
                    let due = self
                        .rebroadcasts
                        .get(&unit)
                        .map_or(due, |older| older.due.min(due));
                    self.rebroadcasts.insert(
                        unit,
                        Rebroadcast {
                            due,
                            remaining_copies,
                        },
                    );
                }
                HeadEvent::Advanced(_) => {}
                HeadEvent::Overheard(unit) => self.count_copy(unit),
            }
        }
        while self.store.can_transmit() {
            let mut due_units: Vec<_> = self
                .rebroadcasts
                .iter()
                .filter(|(_, entry)| entry.due <= now)
                .map(|(unit, _)| *unit)
                .collect();
            if due_units.is_empty() {
                return self
                    .rebroadcasts
                    .values()
                    .map(|entry| entry.due)
                    .fold(deadline, Monotonic::min);
            }
            due_units.sort_by_key(|unit| self.rebroadcasts[unit].due);
            let sent_count = self.store.transmit_heads(now, &due_units, outputs);
            for &unit in &due_units[..sent_count] {
                let due = self
                    .draw_due_time(now + self.store.add_queue_delay(Duration::from_millis(1), 1));
                self.rebroadcasts
                    .entry(unit)
                    .and_modify(|entry| entry.due = due);
                self.count_copy(unit);
            }
        }
        deadline
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        self.store.get_status(now)
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.store.replica.export_proof(key)
    }

    fn get_wire_format(&self) -> WireFormat {
        WireFormat::SignedHeads
    }
}
