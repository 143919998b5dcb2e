//! Nodes with the rosters that the authority issues, on a channel in virtual time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use firemesh_log::{
    Authority, Identity, Record, Roster, UnitDescription, VerdictCache, enable_simulation_cache,
};
use firemesh_proto::{Boot, Input, Output, Protocol, RotatingNode, StateFile, StoredState};
use firemesh_types::{
    BackhaulRequest, ConnectionId, FeedEvent, FrameType, GnssEpoch, GnssFix, HopKey, LinkId,
    MessageBody, MessageId, MessageRefusal, Monotonic, PictureEntry, ProtocolStatus, RadioProfile,
    UnitId, UnitKind, UnitRole, UnixMs,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use crate::radio::{Radio, RadioKind};

/// The unit that is certified with the command role.
pub const COMMAND_INDEX: usize = 0;
const START_MS: UnixMs = 1_800_000_000_000;
const STEP_MS: u64 = 5;

thread_local! {
    /// The nodes of one test check each signature once.
    static VERDICTS: VerdictCache = VerdictCache::new();
}

pub struct Mesh {
    pub authority: Authority,
    pub nodes: Vec<Node>,
    pub radio_kind: RadioKind,
    pub frame_loss: f64,
    /// The bit rate that a node is told at its start. The channel itself has no limit.
    pub bitrate_bps: u32,
    /// Each frame arrives after a random delay of up to this, and again this much later.
    pub max_delay_ms: u64,
    /// Is added to that delay.
    pub latency_ms: u64,
    pub copy_delay_ms: Option<u64>,
    pub is_fallback_key_jammed: bool,
    /// Whether a node that starts reads its stored history.
    pub is_history_restored: bool,
    /// By arrival time: the receiver, the hop key and the frame.
    arrivals: BTreeMap<u64, Vec<(usize, HopKey, Vec<u8>)>>,
    /// The pairs of nodes that hear each other although their partitions differ.
    pub links: Vec<[usize; 2]>,
    /// The nodes of the second partition also hear those of the first.
    pub one_way_partitions: Option<[u8; 2]>,
    rng: ChaCha12Rng,
    elapsed_ms: u64,
    seed_count: u32,
}

pub struct Node {
    pub identity: Arc<Identity>,
    pub roster: Arc<Roster>,
    /// Only the nodes of one partition hear each other.
    pub partition: u8,
    /// While true, the node receives no frame, and still sends.
    pub is_jammed: bool,
    pub wall_clock_error_ms: i64,
    pub has_gnss: bool,
    /// Without it, the receiver reports only the time.
    pub has_fix: bool,
    /// Latitude and longitude. They do not decide which nodes hear each other.
    pub position_deg: [f64; 2],
    pub gnss_error_ms: i64,
    /// The bytes of all frames of `FrameType::Record` that the node has sent.
    pub record_byte_count: usize,
    radio: Radio,
    /// For the stores of every file but the counter.
    pub store_delay_ms: u64,
    pub is_disk_full: bool,
    pub files: BTreeMap<StateFile, Vec<u8>>,
    pub stored_picture: Vec<PictureEntry>,
    /// The events of the current boot.
    pub feed: Vec<FeedEvent>,
    /// What the node has asked of its backhaul, until a test takes it.
    pub backhaul_requests: Vec<(ConnectionId, BackhaulRequest)>,
    protocol: Option<RotatingNode>,
    stores: VecDeque<(u64, StateFile, Vec<u8>)>,
    outputs: Vec<Output>,
}

impl Mesh {
    /// Enrols and starts `unit_count` units, and runs until all show each other.
    pub fn start(unit_count: usize) -> Self {
        Self::start_on_radio(unit_count, RadioKind::Udp)
    }

    pub fn start_on_radio(unit_count: usize, radio_kind: RadioKind) -> Self {
        Self::start_units(&vec![UnitKind::Crew; unit_count], radio_kind, 0)
    }

    /// `seed` selects the frames that are lost.
    pub fn start_units(kinds: &[UnitKind], radio_kind: RadioKind, seed: u8) -> Self {
        let (mut mesh, unit_count) = (Self::create_empty(radio_kind, seed), kinds.len());
        mesh.enroll_kinds(kinds, COMMAND_INDEX + 1);
        (0..unit_count).for_each(|index| mesh.start_node(index));
        mesh.run_for(8);
        let is_complete =
            |node: &Node| (0..unit_count).all(|index| node.get_entry(index).is_some());
        assert!(mesh.nodes.iter().all(is_complete));
        mesh
    }

    pub fn create_empty(radio_kind: RadioKind, seed: u8) -> Self {
        enable_simulation_cache();
        Self {
            authority: Authority::new(&[1; 32], 500),
            nodes: Vec::new(),
            radio_kind,
            frame_loss: 0.0,
            bitrate_bps: RadioProfile::default().bitrate_bps,
            max_delay_ms: 0,
            latency_ms: 0,
            copy_delay_ms: None,
            is_fallback_key_jammed: false,
            is_history_restored: false,
            arrivals: BTreeMap::new(),
            links: Vec::new(),
            one_way_partitions: None,
            rng: ChaCha12Rng::from_seed([seed; 32]),
            elapsed_ms: 0,
            seed_count: 0,
        }
    }

    /// Adds a stopped node for each new unit, and returns their certificates.
    pub fn enroll_units(&mut self, unit_count: usize) -> Vec<Record> {
        self.enroll_kinds(&vec![UnitKind::Crew; unit_count], 0)
    }

    /// The units with an index below `command_count` get the command role.
    pub fn enroll_kinds(&mut self, kinds: &[UnitKind], command_count: usize) -> Vec<Record> {
        let units = ((self.nodes.len()..).zip(kinds)).map(|(index, kind)| {
            let description = UnitDescription {
                role: (index < command_count).then_some(UnitRole::Command),
                ..UnitDescription::new(&format!("Crew {index}"), *kind)
            };
            (description, self.make_seed())
        });
        let units = Vec::from_iter(units);
        let identities = self.authority.enroll_units(units).unwrap();
        let roster = Arc::new(self.authority.build_roster());
        let records = (identities.iter())
            .map(|identity| Record::Certificate(identity.certificate.clone()))
            .collect();
        self.nodes
            .extend(identities.into_iter().map(|identity| Node {
                position_deg: [
                    40.0 + 1e-5 * f64::from(identity.certificate.key.unit.0),
                    -120.0,
                ],
                identity: Arc::new(identity),
                roster: roster.clone(),
                partition: 0,
                is_jammed: false,
                wall_clock_error_ms: 0,
                has_gnss: true,
                has_fix: true,
                gnss_error_ms: 0,
                record_byte_count: 0,
                radio: Radio::new(self.radio_kind),
                store_delay_ms: 0,
                is_disk_full: false,
                files: BTreeMap::new(),
                stored_picture: Vec::new(),
                feed: Vec::new(),
                backhaul_requests: Vec::new(),
                protocol: None,
                stores: VecDeque::new(),
                outputs: Vec::new(),
            }));
        records
    }

    /// Returns the new certificate. The unit's node keeps its old keys.
    pub fn rotate_key(&mut self, index: usize) -> Record {
        let seed = self.make_seed();
        let identity = self.authority.rotate(UnitId(index as u16), 0, &seed);
        Record::Certificate(identity.unwrap().certificate)
    }

    /// Returns the revocation, and a hop key for 15 s later.
    pub fn revoke_unit(&mut self, index: usize) -> Vec<Record> {
        let (activation_ms, seed) = (self.get_unix_ms() + 15_000, self.make_seed());
        (self
            .authority
            .revoke(&[UnitId(index as u16)], activation_ms, &seed))
        .unwrap()
    }

    pub fn start_node(&mut self, index: usize) {
        let (now, unix_ms, seed) = (self.get_now(), self.get_unix_ms(), self.make_seed());
        let node = &mut self.nodes[index];
        let read_file = |file| node.files.get(&file).cloned().unwrap_or_default();
        let boot = Boot {
            identity: node.identity.clone(),
            roster: node.roster.clone(),
            radio: RadioProfile {
                has_send_reports: false,
                bitrate_bps: self.bitrate_bps,
                ..RadioProfile::default()
            },
            may_relay: true,
            seed,
            now,
            wall_clock_ms: unix_ms + node.wall_clock_error_ms,
            stored: StoredState {
                counter: read_file(StateFile::Counter),
                records: read_file(StateFile::Records),
                heads: read_file(StateFile::Heads),
                messages: read_file(StateFile::Messages),
                picture: node.stored_picture.clone(),
                history_segments: Vec::from_iter(node.files.keys().filter_map(|file| match file {
                    StateFile::History(segment) if self.is_history_restored => Some(*segment),
                    _ => None,
                })),
            },
        };
        node.protocol = Some(RotatingNode::new(&boot));
        node.feed.clear();
    }

    /// Restarts the node with a monotonic clock that no earlier boot has had.
    pub fn cycle_power(&mut self, index: usize) {
        self.start_node(index);
        let (now, unix_ms, seed) = (self.get_now(), self.get_unix_ms(), self.make_seed());
        let node = &mut self.nodes[index];
        let input = Input::HostClock {
            monotonic_id: *seed.first_chunk().unwrap(),
            wall_clock_ms: unix_ms + node.wall_clock_error_ms,
        };
        node.handle_input(now, input);
    }

    /// Restarts the nodes on a radio that delays each frame by `latency_ms` and up to `jitter_ms` more.
    pub fn restart_with_latency(&mut self, latency_ms: u64, jitter_ms: u64) {
        (self.latency_ms, self.max_delay_ms) = (latency_ms, jitter_ms);
        (0..self.nodes.len()).for_each(|index| self.start_node(index));
        self.run_for(12);
    }

    pub fn kill_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.protocol = None;
        node.stores.clear();
        node.outputs.clear();
    }

    pub fn submit_records(&mut self, index: usize, records: &[Record]) {
        let now = self.get_now();
        for record in records {
            self.nodes[index].handle_input(now, Input::Record(&record.encode()));
        }
    }

    pub fn send_message(
        &mut self,
        index: usize,
        body: MessageBody,
    ) -> Result<MessageId, MessageRefusal> {
        let (now, node) = (self.get_now(), &mut self.nodes[index]);
        node.handle_input(now, Input::Messages(&[body]));
        let reply = node.outputs.iter().rev().find_map(|output| match output {
            Output::MessageReply(reply) => Some(reply.clone()),
            _ => None,
        });
        reply.unwrap().map(|ids| ids[0])
    }

    /// Hands a running node its new keys.
    pub fn reload_identity(&mut self, index: usize, identity: Identity) {
        let (now, node) = (self.get_now(), &mut self.nodes[index]);
        node.identity = Arc::new(identity);
        node.handle_input(now, Input::Identity(node.identity.clone()));
    }

    /// Makes a running node hold an encoded bundle, which it neither shows nor forwards.
    pub fn add_to_history(&mut self, index: usize, encoded_bundle: &[u8]) {
        let (now, file) = (self.get_now(), StateFile::History(0));
        let mut bytes = firemesh_log::archive::FILE_HEADER.to_vec();
        firemesh_log::archive::append_entry(&mut bytes, encoded_bundle);
        self.nodes[index].handle_input(
            now,
            Input::Loaded {
                file,
                bytes: &bytes,
            },
        );
    }

    /// Sends `frame` to every node as a holder of the fallback key can.
    pub fn inject_frame(&mut self, frame: &[u8]) {
        let now = self.get_now();
        for node in &mut self.nodes {
            node.receive_frame(now, node.identity.fallback_hop_key, frame);
        }
    }

    pub fn get_status(&self, index: usize) -> ProtocolStatus {
        let protocol = self.nodes[index].protocol.as_ref();
        protocol.unwrap().get_status(self.get_now())
    }

    /// Call it while no node runs.
    pub fn skip_time(&mut self, duration_ms: UnixMs) {
        self.elapsed_ms += duration_ms as u64;
    }

    pub fn run_for(&mut self, duration_s: u64) {
        self.run_until(duration_s, |_| false);
    }

    /// Returns whether `is_done` became true in time.
    pub fn run_until(&mut self, timeout_s: u64, is_done: impl Fn(&[Node]) -> bool) -> bool {
        (0..timeout_s * 1000 / STEP_MS).any(|step_index| {
            self.run_step();
            step_index % 10 == 0 && is_done(&self.nodes)
        })
    }

    pub fn run_step(&mut self) {
        self.elapsed_ms += STEP_MS;
        let (now, unix_ms) = (self.get_now(), self.get_unix_ms());
        for index in 0..self.nodes.len() {
            let node = &mut self.nodes[index];
            if node.has_gnss && self.elapsed_ms.is_multiple_of(100) {
                node.feed_position(now, unix_ms + node.gnss_error_ms);
            }
            for (key, frame) in node.run_step(now, self.elapsed_ms) {
                self.broadcast_frame(index, key, &frame);
            }
            while let Some(entry) = self.arrivals.first_entry()
                && *entry.key() <= self.elapsed_ms
            {
                for (index, key, frame) in entry.remove() {
                    self.nodes[index].receive_frame(now, key, &frame);
                }
            }
        }
    }

    fn broadcast_frame(&mut self, sender_index: usize, key: HopKey, frame: &[u8]) {
        let sender = &self.nodes[sender_index];
        if self.is_fallback_key_jammed && key == sender.identity.fallback_hop_key {
            return;
        }
        for (index, node) in self.nodes.iter().enumerate() {
            let pair = [index.min(sender_index), index.max(sender_index)];
            let is_in_range = node.partition == sender.partition
                || self.links.contains(&pair)
                || self.one_way_partitions == Some([sender.partition, node.partition]);
            if index == sender_index || !is_in_range || node.is_jammed || node.protocol.is_none() {
                continue;
            }
            for copy_delay_ms in std::iter::once(0).chain(self.copy_delay_ms) {
                let delay_ms =
                    self.latency_ms + copy_delay_ms + self.rng.random_range(0..=self.max_delay_ms);
                if !self.rng.random_bool(self.frame_loss) {
                    let arrivals = self.arrivals.entry(self.elapsed_ms + delay_ms).or_default();
                    arrivals.push((index, key, frame.to_vec()));
                }
            }
        }
    }

    pub fn get_now(&self) -> Monotonic {
        Monotonic::from_micros(self.elapsed_ms * 1000)
    }

    pub fn get_unix_ms(&self) -> UnixMs {
        START_MS + self.elapsed_ms as UnixMs
    }

    pub fn make_seed(&mut self) -> [u8; 32] {
        self.seed_count += 1;
        blake3::hash(&self.seed_count.to_be_bytes()).into()
    }
}

impl Node {
    /// Returns what the API would serve for the unit.
    pub fn get_entry(&self, index: usize) -> Option<PictureEntry> {
        self.feed.iter().rev().find_map(|event| match event {
            FeedEvent::Shown(entry) | FeedEvent::Restored(entry) => {
                (entry.key.unit.to_index() == index).then_some(*entry)
            }
            _ => None,
        })
    }

    pub fn has_event(&self, is_expected: impl Fn(&FeedEvent) -> bool) -> bool {
        self.feed.iter().any(is_expected)
    }

    pub fn count_units(&self) -> usize {
        let units = self.feed.iter().filter_map(|event| match event {
            FeedEvent::Enrolled(profile) => Some(profile.unit),
            _ => None,
        });
        BTreeSet::from_iter(units).len()
    }

    pub fn get_perimeter_version(&self) -> Option<u32> {
        self.feed.iter().rev().find_map(|event| match event {
            FeedEvent::PerimeterSet { version, .. } => Some(*version),
            _ => None,
        })
    }

    pub fn handle_input(&mut self, now: Monotonic, input: Input<'_>) {
        if let Some(protocol) = &mut self.protocol {
            protocol.handle_input(now, input, &mut self.outputs);
        }
    }

    fn receive_frame(&mut self, now: Monotonic, key: HopKey, frame: &[u8]) {
        if let Some(input) = self.radio.receive_frame(key, frame) {
            self.handle_input(now, input);
        }
    }

    fn feed_position(&mut self, now: Monotonic, time_ms: UnixMs) {
        let fix = self.has_fix.then_some(GnssFix {
            latitude_deg: self.position_deg[0],
            longitude_deg: self.position_deg[1],
            altitude_hae_m: None,
            ground_velocity_mps: None,
            climb_mps: None,
        });
        let (epoch, queue_delay) = (GnssEpoch { time_ms, fix }, Duration::ZERO);
        self.handle_input(now, Input::Gnss { epoch, queue_delay });
    }

    /// Adds the events since the node's last step to its feed, as the daemon does before it publishes a status.
    pub fn publish_feed(&mut self) {
        let outputs = (self.outputs).extract_if(.., |output| matches!(output, Output::Feed(_)));
        for output in outputs {
            if let Output::Feed(event) = output {
                self.feed.push(event);
            }
        }
    }

    /// Returns the frames that the node sends, each with its hop key.
    fn run_step(&mut self, now: Monotonic, elapsed_ms: u64) -> Vec<(HopKey, Vec<u8>)> {
        let Some(protocol) = &mut self.protocol else {
            return Vec::new();
        };
        protocol.poll(now, &mut self.outputs);
        let mut frames = Vec::new();
        for output in std::mem::take(&mut self.outputs) {
            match output {
                Output::LoadHopKey(_, key) => self.radio.load_key(key, false),
                Output::LoadFallbackHopKey(_, key) => self.radio.load_key(key, true),
                Output::Transmit {
                    frame, frame_type, ..
                } => {
                    if frame_type == FrameType::Record {
                        self.record_byte_count += frame.len();
                    }
                    frames.push((self.radio.select_key(frame_type), frame));
                    self.handle_input(now, Input::FramesSent(LinkId::PRIMARY, 1));
                }
                Output::Store {
                    file: file @ StateFile::Counter,
                    bytes,
                } => self.finish_store(now, file, Some(bytes)),
                Output::Store { file, bytes } => {
                    (self.stores).push_back((elapsed_ms + self.store_delay_ms, file, bytes))
                }
                Output::Append { file, bytes } if !self.is_disk_full => {
                    self.files.entry(file).or_default().extend(bytes);
                }
                Output::Load(file) => {
                    let bytes = &self.files.get(&file).cloned().unwrap_or_default();
                    self.handle_input(now, Input::Loaded { file, bytes });
                }
                Output::Verify { job_id, job, .. } => {
                    let verdicts = VERDICTS.with(|cache| job.run_cached(cache));
                    self.handle_input(now, Input::Verified { job_id, verdicts });
                }
                Output::Feed(event) => self.feed.push(event),
                Output::Backhaul(id, request) => self.backhaul_requests.push((id, request)),
                _ => {}
            }
        }
        while let Some((_, file, bytes)) = self.stores.pop_front_if(|store| store.0 <= elapsed_ms) {
            self.finish_store(now, file, (!self.is_disk_full).then_some(bytes));
        }
        frames
    }

    /// `bytes` is `None` for a store that fails.
    fn finish_store(&mut self, now: Monotonic, file: StateFile, bytes: Option<Vec<u8>>) {
        let is_durable = bytes.is_some();
        self.files.extend(bytes.map(|bytes| (file, bytes)));
        self.handle_input(now, Input::Stored { file, is_durable });
    }
}
