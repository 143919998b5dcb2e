//! A seeded model of 14 days of messages on two radio nets and a hub, with the real quotas and rates.
//!
//! Users send bursts of requests while nodes restart on intact, old and empty disks and lose their links.
//! After each step no confirmed message in force is lost, and nothing has reverted. Soon after the
//! last fault all boards are equal, and complete.
//!
//! `FIREMESH_MODEL_SEEDS=100..1100` selects other seeds, and `FIREMESH_MODEL_KEY_CHANGES=1` adds rotations.

mod backhaul;
mod board;
mod oracle;
mod requests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;

use firemesh_log::Record;
use firemesh_proto::{Input, StateFile};
use firemesh_types::{MessageBody, MessageRefusal, UnitId, UnitKind, UnixMs};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::backhaul::Backhaul;
use self::board::Board;
use self::oracle::{Oracle, check_receipts};
use self::requests::RequestKind;
use crate::mesh::Mesh;
use crate::radio::RadioKind;

const DAY_MS: UnixMs = 24 * 3_600_000;
const DAY_COUNT: UnixMs = 14;
const COMMAND_COUNT: usize = 2;
const NODE_COUNT: usize = 6;
/// The units without a node never answer, so that receipts of an order to all travel in runs.
const UNIT_COUNT: usize = 16;
const HUB_INDEX: usize = 5;
const GATEWAY_INDEXES: [usize; 2] = [0, 3];
/// The radio net of each node. The hub has none.
const PARTITIONS: [u8; NODE_COUNT] = [0, 1, 0, 1, 1, 2];
const STEP_COUNT: usize = 100;
/// The node confirms a request only once the file is stored.
const STORE_TIMEOUT_MS: UnixMs = 50;
const CONVERGENCE_TIMEOUT_S: u64 = 120;

struct Model {
    mesh: Mesh,
    backhaul: Backhaul,
    boards: Vec<Board>,
    oracle: Oracle,
    rng: ChaCha8Rng,
    is_isolated: [bool; NODE_COUNT],
    /// An earlier `StateFile::Messages` of each node.
    old_files: BTreeMap<usize, Vec<u8>>,
    has_key_changes: bool,
}

impl Model {
    fn start(seed: u64, has_key_changes: bool) -> Self {
        let mut mesh = Mesh::create_empty(RadioKind::Udp, seed as u8);
        mesh.enroll_kinds(&[UnitKind::Crew; UNIT_COUNT], COMMAND_COUNT);
        mesh.nodes.truncate(NODE_COUNT);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        mesh.frame_loss = rng.random_range(0.0..0.4);
        let mut model = Self {
            mesh,
            backhaul: Backhaul::default(),
            boards: Vec::from_iter((0..NODE_COUNT).map(|_| Board::default())),
            oracle: Oracle::default(),
            rng,
            is_isolated: [false; NODE_COUNT],
            old_files: BTreeMap::new(),
            has_key_changes,
        };
        model.restart_nodes(0..NODE_COUNT, 0);
        model
    }

    fn run_random_step(&mut self) {
        let index = self.rng.random_range(0..NODE_COUNT);
        match self.rng.random_range(0..100) {
            0..60 => {
                self.send_burst(index);
                self.run_for_ms(STORE_TIMEOUT_MS);
            }
            60..70 => self.is_isolated[index] = true,
            70..78 => self.is_isolated = [false; NODE_COUNT],
            78..86 => self.restart_nodes(index..index + 1, 0),
            86..91 => {
                let file = self.mesh.nodes[index].files.get(&StateFile::Messages);
                self.old_files
                    .extend(file.map(|file| (index, file.clone())));
            }
            91..96 => {
                let file = self.old_files.remove(&index).unwrap_or_default();
                self.mesh.nodes[index]
                    .files
                    .insert(StateFile::Messages, file);
                self.oracle.observe_disk_loss(index);
                self.restart_nodes(index..index + 1, 0);
            }
            96..98 if self.has_key_changes => self.rotate_key(index),
            _ => self.run_for_ms(8000),
        }
        let duration_ms = *[5, 100, 1000, 3000].choose(&mut self.rng).unwrap();
        self.run_for_ms(duration_ms);
        self.oracle
            .check_boards(&self.boards, self.mesh.get_unix_ms(), false)
            .unwrap();
    }

    /// Most bursts are short, and some pass every quota but that of orders.
    fn send_burst(&mut self, index: usize) {
        let kind = RequestKind::draw(&mut self.rng, index);
        let max_count = *[1, 3, 10, 40, 120].choose(&mut self.rng).unwrap();
        for _ in 0..self.rng.random_range(1..=max_count) {
            let now_ms = self.mesh.get_unix_ms();
            let Some(body) = kind.draw_body(&mut self.rng, &self.boards[index], index, now_ms)
            else {
                return;
            };
            self.oracle.observe_endings(&self.boards[index]);
            let reply = self.mesh.send_message(index, body.clone());
            self.run_for_ms(5);
            match (reply, &body) {
                (Ok(id), _) => {
                    (self.oracle).add_confirmed(&self.boards[index], index, id, &body, now_ms)
                }
                (Err(MessageRefusal::RetiredKey | MessageRefusal::UnknownMessage(_)), _)
                    if self.has_key_changes =>
                {
                    return;
                }
                (Err(MessageRefusal::TooFrequent { .. }), MessageBody::Cancellation { .. }) => {
                    return;
                }
                (
                    Err(refusal),
                    MessageBody::Emergency { .. }
                    | MessageBody::Cancellation { .. }
                    | MessageBody::Receipt { .. },
                ) => panic!("node {index} refuses {body:?}: {refusal}"),
                (Err(_), _) => return,
            }
        }
    }

    fn restart_nodes(&mut self, indexes: Range<usize>, downtime_ms: UnixMs) {
        for index in indexes.clone() {
            self.backhaul.disconnect_node(&mut self.mesh, index);
            self.mesh.kill_node(index);
        }
        self.mesh.skip_time(downtime_ms);
        for index in indexes {
            self.mesh.start_node(index);
            self.boards[index] = Board::default();
            if index == HUB_INDEX || GATEWAY_INDEXES.contains(&index) {
                let (now, has_radio) = (self.mesh.get_now(), index != HUB_INDEX);
                self.mesh.nodes[index].handle_input(now, Input::BackhaulStarted { has_radio });
            }
        }
        self.run_for_ms(5);
        self.oracle.remove_destroyed(&self.boards);
    }

    fn rotate_key(&mut self, index: usize) {
        let seed = self.mesh.make_seed();
        let identity = (self.mesh.authority.rotate(UnitId(index as u16), 0, &seed)).unwrap();
        let record = Record::Certificate(identity.certificate.clone());
        self.mesh.submit_records(HUB_INDEX, &[record]);
        self.mesh.reload_identity(index, identity);
    }

    fn run_for_ms(&mut self, duration_ms: UnixMs) {
        let end_ms = self.mesh.get_unix_ms() + duration_ms;
        while self.mesh.get_unix_ms() < end_ms {
            self.apply_isolation();
            self.mesh.run_step();
            self.backhaul.run_step(&mut self.mesh, &mut self.rng);
            for (index, board) in self.boards.iter_mut().enumerate() {
                let node = &mut self.mesh.nodes[index];
                node.files.remove(&StateFile::MessageLog);
                node.publish_feed();
                if let Some((id, fact)) = board.apply_events(std::mem::take(&mut node.feed)) {
                    panic!(
                        "node {index} has reverted {fact:?} of {:?}",
                        board.messages[&id]
                    );
                }
            }
        }
    }

    fn apply_isolation(&mut self) {
        for (index, is_isolated) in self.is_isolated.into_iter().enumerate() {
            self.mesh.nodes[index].partition = match is_isolated {
                true => (NODE_COUNT + index) as u8,
                false => PARTITIONS[index],
            };
        }
        for index in GATEWAY_INDEXES {
            match self.is_isolated[index] || self.is_isolated[HUB_INDEX] {
                true => self.backhaul.disconnect_node(&mut self.mesh, index),
                false => (self.backhaul).connect_nodes(&mut self.mesh, [index, HUB_INDEX]),
            }
        }
    }

    /// Ends all faults, and returns the seconds until `check_convergence` holds.
    fn wait_for_convergence(&mut self) -> u64 {
        self.is_isolated = [false; NODE_COUNT];
        for elapsed_s in 1.. {
            self.run_for_ms(1000);
            match self.check_convergence() {
                Ok(()) => return elapsed_s,
                Err(error) => assert!(
                    elapsed_s < CONVERGENCE_TIMEOUT_S,
                    "after {elapsed_s} s: {error}"
                ),
            }
        }
        unreachable!()
    }

    fn check_convergence(&mut self) -> Result<(), String> {
        let expected = self.boards[0].list_all_facts();
        for (index, board) in self.boards.iter().enumerate() {
            if let Some((id, fact)) = board
                .list_all_facts()
                .symmetric_difference(&expected)
                .next()
            {
                let messages = [board, &self.boards[0]].map(|board| board.messages.get(id));
                return Err(format!(
                    "nodes {index} and 0 differ in {fact:?} of {messages:?}"
                ));
            }
            if self.mesh.get_status(index).has_missing_messages {
                let mut messages = self.boards.iter().flat_map(|other| other.messages.values());
                let unequal = messages.find(|held| {
                    (self.boards.iter()).any(|other| other.messages.get(&held.id) != Some(held))
                });
                let holders = unequal.map(|held| {
                    Vec::from_iter(
                        self.boards
                            .iter()
                            .map(|other| other.messages.get(&held.id).map(|copy| copy.time_ms)),
                    )
                });
                return Err(format!(
                    "node {index} gives no all-clear; {unequal:?} is held as {holders:?}"
                ));
            }
        }
        check_receipts(&self.boards[0])?;
        (self.oracle).check_boards(&self.boards, self.mesh.get_unix_ms(), true)
    }
}

/// Returns the longest time to converge, in seconds.
fn run_seed(seed: u64, has_key_changes: bool) -> u64 {
    let mut model = Model::start(seed, has_key_changes);
    let end_ms = model.mesh.get_unix_ms() + DAY_COUNT * DAY_MS;
    let mut max_convergence_s = 0;
    for step_index in 1..=STEP_COUNT {
        model.run_random_step();
        if step_index % 50 == 0 {
            max_convergence_s = max_convergence_s.max(model.wait_for_convergence());
        }
        // The days pass in the first half, and the second is one busy day.
        if step_index < STEP_COUNT / 2 && step_index % 7 == 0 {
            let remaining_ms = end_ms - model.mesh.get_unix_ms();
            let downtime_ms = match step_index + 7 < STEP_COUNT / 2 {
                true => *[DAY_MS / 3, DAY_MS / 2, 2 * DAY_MS]
                    .choose(&mut model.rng)
                    .unwrap(),
                false => remaining_ms,
            };
            model.restart_nodes(0..NODE_COUNT, downtime_ms);
        }
    }
    max_convergence_s
}

#[test]
fn no_confirmed_message_is_lost_and_nothing_ended_returns() {
    let seeds = std::env::var("FIREMESH_MODEL_SEEDS").map_or(0..16, |text| {
        let (start, end) = text
            .split_once("..")
            .expect("FIREMESH_MODEL_SEEDS is START..END");
        start.parse().unwrap()..end.parse().unwrap()
    });
    let has_key_changes = std::env::var_os("FIREMESH_MODEL_KEY_CHANGES").is_some();
    let (seeds, failed_seeds) = (Mutex::new(seeds), Mutex::new(Vec::new()));
    let run_seeds = || {
        let take_seed = || seeds.lock().unwrap().next();
        while let Some(seed) = take_seed() {
            let thread = std::thread::Builder::new().name(format!("seed {seed}"));
            match thread
                .spawn(move || run_seed(seed, has_key_changes))
                .unwrap()
                .join()
            {
                Ok(convergence_s) => println!("seed {seed} converges in {convergence_s} s"),
                Err(_) => failed_seeds.lock().unwrap().push(seed),
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            scope.spawn(run_seeds);
        }
    });
    assert_eq!(*failed_seeds.lock().unwrap(), [0; 0], "these seeds fail");
}
