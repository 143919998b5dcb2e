//! Random operator commands, restarts and wipes on a line of nodes, each of which hears two others.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_log::{Identity, Record};
use firemesh_types::{FeedEvent, Trust, UnitId, UnixMs};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use crate::mesh::Mesh;
use crate::radio::RadioKind;

const LINE_LENGTH: usize = 5;
/// These units never run. Their nodes play the lost devices.
const SPARE_COUNT: usize = 3;
const OPERATION_COUNT: usize = 12;
const HOP_KEY_DELAY_MS: UnixMs = 15_000;
/// A wipe can destroy the only copy of a record, unless the line has been whole for this long.
const SPREAD_MS: UnixMs = 15_000;

struct Incident {
    mesh: Mesh,
    rng: ChaCha12Rng,
    line: Vec<usize>,
    stopped: BTreeSet<usize>,
    /// The units that have left the line for good, and whether their keys are retired.
    silent: BTreeMap<usize, bool>,
    lost_devices: Vec<usize>,
    perimeter_version: Option<u32>,
    hop_key_epoch: u32,
    last_change_ms: UnixMs,
    log: Vec<String>,
}

impl Incident {
    fn start(seed: u64) -> Self {
        let kind = [RadioKind::Udp, RadioKind::Hopping][seed as usize % 2];
        let mut mesh = Mesh::start_on_radio(LINE_LENGTH, kind);
        mesh.enroll_units(SPARE_COUNT);
        (mesh.frame_loss, mesh.is_history_restored) = (0.1, true);
        let mut incident = Self {
            last_change_ms: mesh.get_unix_ms(),
            mesh,
            rng: ChaCha12Rng::seed_from_u64(seed),
            line: Vec::from_iter(0..LINE_LENGTH),
            stopped: BTreeSet::new(),
            silent: BTreeMap::new(),
            lost_devices: Vec::new(),
            perimeter_version: None,
            hop_key_epoch: 0,
            log: Vec::new(),
        };
        incident.update_links();
        incident
    }

    fn update_links(&mut self) {
        for (index, node) in self.mesh.nodes.iter_mut().enumerate() {
            node.partition = index as u8;
        }
        let neighbours = self.line.windows(2).map(|pair| [pair[0], pair[1]]);
        let listeners = (self.lost_devices.iter())
            .flat_map(|device| self.line.iter().map(|index| [*index, *device]));
        self.mesh.links = Vec::from_iter(
            (neighbours.chain(listeners))
                .map(|[first, second]| [first.min(second), first.max(second)]),
        );
    }

    fn choose_running_node(&mut self) -> usize {
        let running = (self.line.iter()).filter(|index| !self.stopped.contains(index));
        **Vec::from_iter(running).choose(&mut self.rng).unwrap()
    }

    fn submit_records(&mut self, records: &[Record]) {
        let index = self.choose_running_node();
        self.log.push(format!("submit at {index}"));
        self.mesh.submit_records(index, records);
        // `submit` returns once the records are stored.
        (0..2).for_each(|_| self.mesh.run_step());
        self.last_change_ms = self.mesh.get_unix_ms();
        for record in records {
            match record {
                Record::HopKey(chunk) => self.hop_key_epoch = chunk.epoch,
                Record::Perimeter(perimeter) => self.perimeter_version = Some(perimeter.version),
                _ => {}
            }
        }
    }

    /// As `firemesh authority rotate`, with the `--at` of 0.3.0 if `delay_ms` is `Some`.
    fn rotate_unit(&mut self, index: usize, delay_ms: Option<UnixMs>) -> (Identity, Vec<Record>) {
        let time_ms = self.mesh.get_unix_ms() + delay_ms.unwrap_or(HOP_KEY_DELAY_MS);
        let first_slot = delay_ms.map_or(0, |_| self.mesh.authority.incident().to_slot(time_ms));
        let (units, seed) = (
            [(UnitId(index as u16), self.mesh.make_seed())],
            self.mesh.make_seed(),
        );
        let result = (self.mesh.authority).rotate_with_hop_key(&units, first_slot, time_ms, &seed);
        let (mut identities, mut records) = result.unwrap();
        records.insert(0, Record::Certificate(identities[0].certificate.clone()));
        (identities.remove(0), records)
    }

    fn stop_node(&mut self, index: usize) {
        self.mesh.kill_node(index);
        let entries =
            (0..self.mesh.nodes.len()).filter_map(|unit| self.mesh.nodes[index].get_entry(unit));
        self.mesh.nodes[index].stored_picture = Vec::from_iter(entries);
    }

    fn wipe_node(&mut self, index: usize) {
        while let Some(stopped_index) = self.stopped.pop_first() {
            self.start_node(stopped_index);
        }
        while self.mesh.get_unix_ms() < self.last_change_ms + SPREAD_MS {
            self.mesh.run_step();
        }
        self.mesh.kill_node(index);
        self.mesh.nodes[index].files.clear();
        self.mesh.nodes[index].stored_picture.clear();
    }

    fn start_node(&mut self, index: usize) {
        self.mesh.start_node(index);
        self.last_change_ms = self.mesh.get_unix_ms();
    }

    fn replace_device(&mut self, index: usize) {
        let device = LINE_LENGTH + self.lost_devices.len();
        self.wipe_node(index);
        self.mesh.nodes[device].identity = self.mesh.nodes[index].identity.clone();
        self.mesh.nodes[device].roster = self.mesh.nodes[index].roster.clone();
        self.mesh.start_node(device);
        self.lost_devices.push(device);
        self.stopped.insert(index);
        if self.rng.random() {
            let records = self.mesh.revoke_unit(index);
            self.submit_records(&records);
        }
        let (identity, records) = self.rotate_unit(index, None);
        self.submit_records(&records);
        self.mesh.nodes[index].identity = Arc::new(identity);
        self.mesh.nodes[index].roster = Arc::new(self.mesh.authority.build_roster());
    }

    fn run_operation(&mut self) {
        let (index, choice) = (self.choose_running_node(), self.rng.random_range(0..10));
        self.log.push(format!(
            "{}: operation {choice} at {index}",
            self.mesh.get_unix_ms() % 1_000_000
        ));
        let now_ms = self.mesh.get_unix_ms();
        self.mesh.authority.remove_expired_hop_keys(now_ms);
        match choice {
            0 if self.stopped.len() < 2 => {
                self.stop_node(index);
                self.stopped.insert(index);
            }
            1 => {
                self.wipe_node(index);
                self.start_node(index);
            }
            2 => {
                let records = self.mesh.enroll_units(1);
                if self.rng.random() {
                    self.submit_records(&records);
                }
                let new_index = self.mesh.nodes.len() - 1;
                self.line
                    .insert(self.rng.random_range(0..=self.line.len()), new_index);
                self.start_node(new_index);
            }
            3 if self.lost_devices.len() < SPARE_COUNT => self.replace_device(index),
            4 => {
                let delay_ms = self.rng.random::<bool>().then_some(10_000);
                let (identity, records) = self.rotate_unit(index, delay_ms);
                self.mesh.reload_identity(index, identity);
                self.submit_records(&records);
                // The daemon, and not the protocol, keeps the old keys across a restart.
                self.mesh.run_for(delay_ms.unwrap_or(0) as u64 / 1000);
            }
            5 => {
                let payload = vec![self.rng.random(); self.rng.random_range(100..3000)];
                let perimeter = self.mesh.authority.sign_perimeter(payload).unwrap();
                if self.rng.random_bool(0.7) {
                    self.submit_records(&[perimeter]);
                }
            }
            6 if self.line.len() > 4 => {
                self.wipe_node(index);
                self.line.retain(|other| *other != index);
                self.silent.insert(index, false);
                self.last_change_ms = self.mesh.get_unix_ms();
            }
            7 if !self.silent.is_empty() => {
                let unit = **Vec::from_iter(self.silent.keys())
                    .choose(&mut self.rng)
                    .unwrap();
                let records = match self.rng.random() {
                    true => self.mesh.revoke_unit(unit),
                    false => self.rotate_unit(unit, None).1,
                };
                self.submit_records(&records);
                self.silent.insert(unit, true);
            }
            8 if !self.stopped.is_empty() => {
                let stopped_index = self.stopped.pop_first().unwrap();
                self.start_node(stopped_index);
            }
            _ => {
                self.stop_node(index);
                self.start_node(index);
            }
        }
        self.update_links();
        self.mesh.run_for(self.rng.random_range(1..10));
    }

    /// Returns the first way in which a node differs from what the operator has done.
    fn find_difference(&self, since_slot: u64) -> Option<String> {
        let mesh = &self.mesh;
        let certificates = Vec::from_iter(mesh.authority.iter_certificates());
        for &index in &self.line {
            let (node, epoch) = (&mesh.nodes[index], mesh.get_status(index).hop_key_epoch);
            let state = (epoch, node.get_perimeter_version());
            if state != (self.hop_key_epoch, self.perimeter_version) {
                return Some(format!("node {index} has hop key and perimeter {state:?}"));
            }
            if node.has_event(|event| matches!(event, FeedEvent::RecordRefused(_))) {
                return Some(format!("node {index} reports a conflict"));
            }
            for &unit in self.line.iter().chain(self.silent.keys()) {
                let entry = node.get_entry(unit);
                let is_expected = entry.is_some_and(|entry| match self.silent.get(&unit) {
                    None => {
                        (entry.key, entry.trust) == (certificates[unit].key, Trust::Trusted)
                            && entry.sequence > since_slot
                    }
                    Some(true) => entry.trust != Trust::Trusted && entry.report.fix.is_some(),
                    Some(false) => {
                        entry.trust == Trust::Trusted
                            && mesh.nodes[self.line[0]]
                                .get_entry(unit)
                                .is_some_and(|first| first.hash == entry.hash)
                    }
                });
                if !is_expected {
                    return Some(format!("node {index} has {entry:?} for unit {unit}"));
                }
            }
        }
        // A hopping radio encrypts nothing, and carries positions in the fallback window too.
        let mut devices = (self.lost_devices.iter()).filter(|_| mesh.radio_kind == RadioKind::Udp);
        devices.find_map(|&device| {
            let is_read = |unit: &&usize| {
                **unit != mesh.nodes[device].identity.certificate.key.unit.to_index()
                    && (mesh.nodes[device].get_entry(**unit))
                        .is_some_and(|entry| entry.sequence > since_slot)
            };
            (self.line.iter().find(is_read))
                .map(|unit| format!("lost device {device} reads unit {unit}"))
        })
    }
}

fn run_incident(seed: u64) -> Option<String> {
    let mut incident = Incident::start(seed);
    (0..OPERATION_COUNT).for_each(|_| incident.run_operation());
    while let Some(index) = incident.stopped.pop_first() {
        incident.start_node(index);
    }
    // The last hop key's delay, and its 20 s.
    incident.mesh.run_for(35);
    let slot = (incident.mesh.authority.incident()).to_slot(incident.mesh.get_unix_ms());
    incident.mesh.run_for(10);
    let difference = incident.find_difference(slot)?;
    Some(format!(
        "seed {seed}: {difference}, on line {:?}, after {:?}",
        incident.line, incident.log
    ))
}

#[test]
fn nodes_agree_and_lost_devices_read_nothing_after_random_operations() {
    let failures = Vec::from_iter((2..4).filter_map(run_incident));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
