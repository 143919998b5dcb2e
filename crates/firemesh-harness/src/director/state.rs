//! The director's state. The other modules of `director` hold its methods.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use firemesh_channel::{Channel, Collisions, ReceiveQueue};
use firemesh_check::record::TruthEvent;
use firemesh_types::{FrameType, GnssEpoch, MessageId, UnitId, UnixMs, UpdateHash};
use rand_chacha::ChaCha8Rng;

use super::datagrams::DatagramNetwork;
use super::{Command, FrameBatch};
use crate::fleet::Fleet;
use crate::motion::Track;
use crate::rogue::Label;
use crate::scenario::{DiskMode, Scenario};

pub struct Director {
    pub(super) scenario: Scenario,
    pub(super) fleet: Fleet,
    pub(super) channel: Channel<Payload>,
    pub(super) receive_queue: ReceiveQueue<Reception>,
    pub(super) datagrams: DatagramNetwork,
    pub(super) airtime: AirtimeLedger,
    /// The nodes, then the thieves, then the nodes' second radios.
    pub(super) radios: Vec<RadioState>,
    pub(super) tracks: Vec<Track>,
    pub(super) rogues: BTreeMap<usize, RogueState>,
    pub(super) partitions: BTreeMap<usize, Partition>,
    /// Steps of one instant run in the order in which they were scheduled.
    pub(super) script: BTreeMap<Duration, Vec<Step>>,
    pub(super) gnss_rng: ChaCha8Rng,
    pub(super) start_unix_ms: UnixMs,
    pub(super) now: Duration,
    pub(super) commands: Vec<Command>,
    pub(super) truth: Vec<(Duration, TruthEvent)>,
}

#[derive(Clone)]
pub(super) struct RadioState {
    pub group_index: usize,
    pub process: ProcessState,
    /// When the process last started or resumed.
    pub running_since: Duration,
    pub outage: Option<Outage>,
    pub boot_count: u32,
    pub wall_clock_offset_ms: i64,
    /// The number of `gnss_loss` events in force.
    pub gnss_loss_count: u32,
    /// The number of `deafen` events in force.
    pub deafen_count: u32,
    /// The number of `backhaul_outage` events in force.
    pub backhaul_outage_count: u32,
    /// The time from a GNSS epoch until the node gets it. `None` without a position source.
    pub source_delay: Option<Duration>,
    pub is_revoked: bool,
    /// It was chosen as the honest node that takes a revocation, so it must never turn rogue.
    pub has_taken_revocation: bool,
    /// Set on a thief's radio once it has stolen a key.
    pub victim: Option<usize>,
    /// Set on a node that has one.
    pub second_radio: Option<usize>,
    /// Set on a second radio, which has no process of its own.
    pub host: Option<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProcessState {
    NotStarted,
    Running,
    Paused,
    Killed,
}

pub(super) enum Step {
    GnssEpoch,
    /// Hands over the epoch of a late source.
    DeliverEpoch {
        radio: usize,
        epoch: GnssEpoch,
    },
    /// Records airtime, and sends each rogue its `Situation`.
    Routine,
    StartNode(usize),
    AcknowledgeOrder {
        node: usize,
        boot_count: u32,
        order: MessageId,
    },
    StartRogues(usize),
    EndRogues(usize),
    SnapshotDisks(usize),
    StartEvent(usize),
    EndEvent {
        event_index: usize,
        nodes: Vec<usize>,
    },
}

pub(super) struct Payload {
    pub bytes: Vec<u8>,
    pub frame_type: FrameType,
    pub queued_time: Duration,
    /// `Some` marks the frame as misbehaviour, and lists the conflicting updates in it.
    pub labels: Option<Vec<Label>>,
}

/// Frames between the air and their receivers' nodes.
#[derive(Clone)]
pub(super) struct Reception {
    pub transmitter: usize,
    pub frames: FrameBatch,
    pub dwell_index: Option<u64>,
    /// As in [`Payload`].
    pub labels: Option<Arc<[Label]>>,
}

#[derive(Default)]
pub(super) struct AirtimeLedger {
    /// The end, transmitter and airtime of each frame within `air::BUSIEST_WINDOW`.
    pub recent: VecDeque<(Duration, usize, Duration)>,
    pub unrecorded: BTreeMap<FrameType, Usage>,
    /// The radios that have relayed since the last `record_relay_count`.
    pub relaying_radios: BTreeSet<usize>,
}

#[derive(Default)]
pub(super) struct Usage {
    pub frame_count: u64,
    pub bit_count: u64,
    pub airtime: Duration,
    pub collisions: Option<Collisions>,
}

pub(super) struct Partition {
    /// The side of each radio.
    pub sides: Vec<usize>,
    pub end: Duration,
}

/// What is left to do when the outage ends. Meanwhile, events do not select the node.
#[derive(Clone, Copy, Default)]
pub(super) struct Outage {
    pub pending_start: Option<DiskMode>,
    pub is_resume_pending: bool,
}

pub(super) struct RogueState {
    /// The index of its `[[rogue]]` entry.
    pub entry_index: usize,
    pub phase: Phase,
    pub unrecorded_frame_count: u64,
    pub unrecorded_byte_count: u64,
    pub has_reached_honest_node: bool,
    /// Up to two of the conflicting updates that honest nodes received.
    pub delivered_updates: BTreeSet<UpdateHash>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Phase {
    Waiting,
    Active,
    Ended,
}

pub(super) fn to_unit(radio: usize) -> UnitId {
    UnitId(radio as u16)
}
