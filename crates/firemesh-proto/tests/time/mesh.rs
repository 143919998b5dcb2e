//! Nodes with 1 Hz receivers on a lossless channel. A fix's latitude encodes its true time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use firemesh_link::frame::{FrameKind, Header};
use firemesh_log::{Authority, Identity, Roster, enable_simulation_cache};
use firemesh_proto::{Boot, Input, Output, Protocol, RotatingNode, StateFile, StoredState};
use firemesh_types::{
    FeedEvent, GnssEpoch, GnssFix, LinkId, Monotonic, PictureEntry, ProtocolStatus, RadioProfile,
    Slot, TimeBase, TimeBound, UnitId, UnitKind, UnixMs,
};

pub const HOUR_MS: i64 = 3_600_000;
const START_MS: UnixMs = 1_800_000_000_000;
const STEP_MS: i64 = 10;
const START_LATITUDE: i32 = 4_000_000;

pub struct Mesh {
    pub nodes: Vec<Node>,
    /// Every frame that was sent, with its time and its sender.
    pub recording: Vec<(i64, usize, Vec<u8>)>,
    /// The true time since `START_MS`, which is also every node's monotonic time.
    pub now_ms: i64,
    /// If true, only nodes with adjacent indexes hear each other.
    pub is_chain: bool,
    roster: Arc<Roster>,
    authority: Authority,
}

pub struct Node {
    pub has_gnss: bool,
    /// While false, epochs have a time and no position.
    pub has_fix: bool,
    pub may_relay: bool,
    pub receiver_error_ms: i64,
    pub receiver_delay_ms: i64,
    pub wall_clock_error_ms: i64,
    /// Each power cycle gives the node another monotonic clock.
    pub power_cycle_count: u8,
    /// While true, a store of the counter does not end.
    pub is_counter_stalled: bool,
    /// Only the nodes of one partition hear each other.
    pub partition: u8,
    pub files: BTreeMap<StateFile, Vec<u8>>,
    /// By unit, as the API would serve them.
    pub entries: BTreeMap<usize, PictureEntry>,
    /// `Some` if the node stores each unit's last shown entry, as the daemon does.
    pub picture_file: Option<BTreeMap<usize, PictureEntry>>,
    pub time_base: Option<TimeBase>,
    pub time_bound: Option<TimeBound>,
    pub marked_units: BTreeSet<usize>,
    /// The unit whose key has two devices.
    forked_unit: Option<usize>,
    /// Of all boots.
    made_slots: BTreeSet<Slot>,
    pub repeated_slot_count: usize,
    longitude_deg: f64,
    identity: Arc<Identity>,
    protocol: Option<RotatingNode>,
    outputs: Vec<Output>,
}

impl Mesh {
    /// Returns stopped nodes.
    pub fn new(kinds: &[UnitKind], slot_ms: u32) -> Self {
        enable_simulation_cache();
        let mut authority = Authority::new(&[1; 32], slot_ms);
        let nodes = kinds.iter().zip(0..).map(|(&kind, index)| Node {
            has_gnss: true,
            has_fix: true,
            may_relay: true,
            receiver_error_ms: 0,
            receiver_delay_ms: 0,
            wall_clock_error_ms: 0,
            power_cycle_count: 0,
            is_counter_stalled: false,
            partition: 0,
            files: BTreeMap::new(),
            entries: BTreeMap::new(),
            picture_file: None,
            time_base: None,
            time_bound: None,
            marked_units: BTreeSet::new(),
            forked_unit: None,
            made_slots: BTreeSet::new(),
            repeated_slot_count: 0,
            longitude_deg: -120.0,
            identity: Arc::new(
                (authority.enroll(&format!("Unit {index}"), kind, &[index + 2; 32])).unwrap(),
            ),
            protocol: None,
            outputs: Vec::new(),
        });
        Self {
            nodes: nodes.collect(),
            recording: Vec::new(),
            now_ms: 0,
            is_chain: false,
            roster: Arc::new(authority.build_roster()),
            authority,
        }
    }

    /// Returns crews that have run for 10 s after `configure`.
    pub fn start(unit_count: usize, configure: impl FnOnce(&mut [Node])) -> Self {
        let mut mesh = Self::new(&vec![UnitKind::Crew; unit_count], 500);
        configure(&mut mesh.nodes);
        mesh.start_nodes();
        mesh
    }

    /// Gives the node `clone` the keys of `original`, whose mark then fails no test.
    pub fn clone_identity(&mut self, original: usize, clone: usize) {
        self.nodes[clone].identity = self.nodes[original].identity.clone();
        self.nodes[clone].longitude_deg += 0.001;
        (self.nodes.iter_mut()).for_each(|node| node.forked_unit = Some(original));
    }

    /// Revokes the unit at each node's next start. The new hop key stays pending.
    pub fn revoke_in_roster(&mut self, unit: u16) {
        (self
            .authority
            .revoke(&[UnitId(unit)], START_MS + HOUR_MS, &[9; 32]))
        .unwrap();
        self.roster = Arc::new(self.authority.build_roster());
    }

    pub fn start_nodes(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.start_node(index));
        self.run_for(10);
    }

    pub fn start_node(&mut self, index: usize) {
        let (now, node) = (self.get_now(), &mut self.nodes[index]);
        let read_file = |file| node.files.get(&file).cloned().unwrap_or_default();
        let history_segments = node.files.keys().filter_map(|file| match file {
            StateFile::History(slot) => Some(*slot),
            _ => None,
        });
        let boot = Boot {
            identity: node.identity.clone(),
            roster: self.roster.clone(),
            radio: RadioProfile {
                has_send_reports: false,
                ..RadioProfile::default()
            },
            may_relay: node.may_relay,
            seed: blake3::hash(&(self.now_ms + index as i64).to_be_bytes()).into(),
            now,
            wall_clock_ms: START_MS + self.now_ms + node.wall_clock_error_ms,
            stored: StoredState {
                counter: read_file(StateFile::Counter),
                heads: read_file(StateFile::Heads),
                messages: read_file(StateFile::Messages),
                history_segments: history_segments.collect(),
                picture: (node.picture_file.iter().flatten())
                    .map(|(_, entry)| *entry)
                    .collect(),
                ..StoredState::default()
            },
        };
        node.protocol = Some(RotatingNode::new(&boot));
        node.feed_host_clock(now);
        (node.entries, node.time_base, node.time_bound) = Default::default();
    }

    pub fn start_position_source(&mut self, index: usize) {
        let now = self.get_now();
        self.nodes[index].handle_input(now, Input::PositionSourceStarted { max_delay: None });
    }

    pub fn set_fixed_position(&mut self, index: usize) {
        let position = GnssFix {
            latitude_deg: 40.0,
            longitude_deg: -120.0,
            altitude_hae_m: None,
            ground_velocity_mps: None,
            climb_mps: None,
        };
        let now = self.get_now();
        self.nodes[index].handle_input(now, Input::FixedPosition(position));
    }

    /// Call it after `start_node`, as the daemon does if it finds that the key has signed before.
    pub fn report_lost_counter(&mut self, index: usize) {
        let now = self.get_now();
        self.nodes[index].handle_input(now, Input::CounterLost);
    }

    pub fn kill_node(&mut self, index: usize) {
        self.nodes[index].protocol = None;
        self.nodes[index].outputs.clear();
    }

    pub fn run_for(&mut self, duration_s: i64) {
        self.check_for(duration_s, |_| {});
    }

    /// Calls `check` after each step. A mark fails every test.
    pub fn check_for(&mut self, duration_s: i64, mut check: impl FnMut(&mut Self)) {
        for _ in 0..duration_s * 1000 / STEP_MS {
            self.run_step();
            check(self);
        }
    }

    /// Sends `receiver` the frames of `senders` from exactly `delay_ms` ago.
    pub fn replay_frames(&mut self, receiver: usize, senders: &[usize], delay_ms: i64) {
        let now = self.get_now();
        for (time_ms, sender, frame) in &self.recording {
            if time_ms + delay_ms == self.now_ms && senders.contains(sender) {
                self.nodes[receiver].handle_input(now, Input::Frame(LinkId::PRIMARY, frame));
            }
        }
    }

    pub fn get_status(&self, index: usize) -> ProtocolStatus {
        (self.nodes[index].protocol.as_ref().unwrap()).get_status(self.get_now())
    }

    pub fn get_clock_error_ms(&self, index: usize) -> i64 {
        self.nodes[index].time_base.unwrap().offset_micros / 1000 - START_MS
    }

    /// Returns the true age of the position that `observer` shows for `origin`.
    pub fn get_true_age_ms(&self, observer: usize, origin: usize) -> Option<i64> {
        let fix = self.nodes[observer].entries.get(&origin)?.report.fix?;
        Some(self.now_ms - i64::from(fix.latitude - START_LATITUDE) * 1000)
    }

    /// Returns the `age_ms` that the API would serve.
    pub fn get_stated_age_ms(&self, observer: usize, origin: usize) -> Option<i64> {
        let node = &self.nodes[observer];
        let entry = node.entries.get(&origin)?;
        let now_ms = node.time_base?.to_unix_ms(self.get_now());
        Some(now_ms - entry.report.fix?.time_ms + entry.age_offset_ms as i64)
    }

    /// Returns the `age_max_ms` that the API would serve.
    pub fn get_max_age_ms(&self, observer: usize, origin: usize) -> Option<i64> {
        let node = &self.nodes[observer];
        let uncertainty_ms = node.time_bound?.compute_uncertainty_ms(node.time_base?);
        Some(self.get_stated_age_ms(observer, origin)? + uncertainty_ms as i64)
    }

    /// Asserts that `observer` states the age of its entry for `origin` within `tolerance_ms`.
    #[track_caller]
    pub fn assert_age_is_true(&self, observer: usize, origin: usize, tolerance_ms: i64) {
        let Some(true_age_ms) = self.get_true_age_ms(observer, origin) else {
            return;
        };
        let age_ms = self.get_stated_age_ms(observer, origin).unwrap();
        assert!(
            (age_ms - true_age_ms).abs() <= tolerance_ms,
            "at {} ms, {observer} states {age_ms} ms for {origin}, and not {true_age_ms}",
            self.now_ms
        );
    }

    /// Asserts that each of `units` shows a current fix of each, from the last `max_age_ms`.
    #[track_caller]
    pub fn assert_live(&self, units: &[usize], max_age_ms: i64) {
        for (&observer, &origin) in units
            .iter()
            .flat_map(|first| std::iter::repeat(first).zip(units))
        {
            let entry = self.nodes[observer].entries.get(&origin);
            let age_ms = self.get_true_age_ms(observer, origin);
            assert!(
                entry.is_some_and(|entry| entry.report.has_fix && !entry.is_from_before_restart)
                    && age_ms <= Some(max_age_ms),
                "at {} ms, {observer} shows {origin} {age_ms:?} ms old: {entry:?}",
                self.now_ms
            );
        }
    }

    /// Returns the units that have sent an uplink, which has a signed run, since `start_ms`.
    pub fn list_signers(&self, start_ms: i64) -> BTreeSet<usize> {
        let uplinks = self.recording.iter().filter(|(time_ms, _, frame)| {
            *time_ms >= start_ms && Header::decode(frame).unwrap().0.kind == FrameKind::Uplink
        });
        uplinks.map(|(_, sender, _)| *sender).collect()
    }

    fn get_now(&self) -> Monotonic {
        Monotonic::from_micros(self.now_ms as u64 * 1000)
    }

    fn run_step(&mut self) {
        self.now_ms += STEP_MS;
        let now = self.get_now();
        for index in 0..self.nodes.len() {
            let node = &mut self.nodes[index];
            let fix_ms = self.now_ms - node.receiver_delay_ms;
            if node.has_gnss && fix_ms % 1000 == 0 {
                node.feed_position(now, fix_ms);
            }
            if self.now_ms % 4000 == 0 {
                node.feed_host_clock(now);
            }
            let partition = node.partition;
            for frame in node.run_step(now) {
                for (other_index, other) in self.nodes.iter_mut().enumerate() {
                    let is_in_range = !self.is_chain || other_index.abs_diff(index) == 1;
                    if other_index != index && other.partition == partition && is_in_range {
                        other.handle_input(now, Input::Frame(LinkId::PRIMARY, &frame));
                    }
                }
                self.recording.push((self.now_ms, index, frame));
            }
        }
    }
}

impl Node {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>) {
        if let Some(protocol) = &mut self.protocol {
            protocol.handle_input(now, input, &mut self.outputs);
        }
    }

    fn feed_host_clock(&mut self, now: Monotonic) {
        let input = Input::HostClock {
            monotonic_id: [self.power_cycle_count; 16],
            wall_clock_ms: START_MS + now.micros as i64 / 1000 + self.wall_clock_error_ms,
        };
        self.handle_input(now, input);
    }

    fn feed_position(&mut self, now: Monotonic, fix_ms: i64) {
        let epoch = GnssEpoch {
            time_ms: START_MS + fix_ms + self.receiver_error_ms,
            fix: self.has_fix.then_some(GnssFix {
                latitude_deg: (i64::from(START_LATITUDE) + fix_ms / 1000) as f64 * 1e-5,
                longitude_deg: self.longitude_deg,
                altitude_hae_m: None,
                ground_velocity_mps: None,
                climb_mps: None,
            }),
        };
        let queue_delay = Duration::ZERO;
        self.handle_input(now, Input::Gnss { epoch, queue_delay });
    }

    /// Returns the frames that the node sends.
    fn run_step(&mut self, now: Monotonic) -> Vec<Vec<u8>> {
        let Some(protocol) = &mut self.protocol else {
            return Vec::new();
        };
        protocol.poll(now, &mut self.outputs);
        let mut frames = Vec::new();
        for output in std::mem::take(&mut self.outputs) {
            match output {
                Output::Transmit { frame, .. } => {
                    frames.push(frame);
                    self.handle_input(now, Input::FramesSent(LinkId::PRIMARY, 1));
                }
                Output::Store {
                    file: StateFile::Counter,
                    ..
                } if self.is_counter_stalled => self.outputs.push(output),
                Output::Store { file, bytes } => {
                    self.files.insert(file, bytes);
                    let is_durable = true;
                    self.handle_input(now, Input::Stored { file, is_durable });
                }
                Output::Append { file, bytes } => self.files.entry(file).or_default().extend(bytes),
                Output::Remove(file) => drop(self.files.remove(&file)),
                Output::Load(file) => {
                    let bytes = &self.files.get(&file).cloned().unwrap_or_default();
                    self.handle_input(now, Input::Loaded { file, bytes });
                }
                Output::Verify { job_id, job, .. } => {
                    let verdicts = job.run();
                    self.handle_input(now, Input::Verified { job_id, verdicts });
                }
                Output::Feed(FeedEvent::Shown(entry) | FeedEvent::Restored(entry)) => {
                    let age_offset_ms = (self.entries.get(&entry.key.unit.to_index()))
                        .map_or(0, |before| before.age_offset_ms);
                    let entry = PictureEntry {
                        age_offset_ms: 0,
                        ..entry
                    };
                    (self.entries).insert(
                        entry.key.unit.to_index(),
                        PictureEntry {
                            age_offset_ms,
                            ..entry
                        },
                    );
                    if let Some(file) = &mut self.picture_file
                        && (!entry.is_from_before_restart
                            || (file.get(&entry.key.unit.to_index()))
                                .is_none_or(|stored| stored.hash != entry.hash))
                    {
                        file.insert(entry.key.unit.to_index(), entry);
                    }
                }
                Output::Feed(FeedEvent::AgeOffsetSet { unit, offset_ms }) => {
                    self.entries
                        .get_mut(&unit.to_index())
                        .unwrap()
                        .age_offset_ms = offset_ms;
                }
                Output::Feed(FeedEvent::Made { sequence, .. }) => {
                    self.repeated_slot_count += usize::from(!self.made_slots.insert(sequence));
                }
                Output::Feed(FeedEvent::TimeBoundSet(bound)) => self.time_bound = Some(bound),
                Output::Feed(FeedEvent::TimeSet(time_base)) => self.time_base = Some(time_base),
                Output::Feed(FeedEvent::KeyMarked(key)) => {
                    let unit = key.unit.to_index();
                    assert!(
                        self.forked_unit == Some(unit),
                        "the honest key {key:?} is marked"
                    );
                    self.marked_units.insert(unit);
                }
                _ => {}
            }
        }
        frames
    }
}
