//! What passes between the arbiter and a machine's hub. None of it names a path or a program.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use firemesh_channel::RadioSet;
use firemesh_check::record::HarnessMicros;
use firemesh_types::{HopKey, Monotonic, RadioProfile};
use serde::{Deserialize, Serialize};

use crate::director::{Datagram, NodeCommand, NodeOutput};

/// What a hub needs before its first batch.
#[derive(Clone, Serialize, Deserialize)]
pub struct HubSetup {
    /// Tells the node directories of this run from those of an earlier one.
    pub run_id: u64,
    pub protocol_name: String,
    pub profile: RadioProfile,
    pub slot_ms: u32,
    #[serde(with = "serde_bytes")]
    pub roster: Vec<u8>,
    pub tracks_synced_writes: bool,
}

/// Everything that one tick of the arbiter produced for one machine.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    pub tick: Tick,
    pub commands: Vec<(usize, NodeCommand)>,
    pub transmissions: Arc<Vec<Transmission>>,
}

/// When a tick was due, on both clocks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Tick {
    pub harness_time: HarnessMicros,
    pub machine_time: Monotonic,
}

/// Frames that are encoded once for all their receivers.
#[derive(Serialize, Deserialize)]
pub struct Transmission {
    pub receivers: RadioSet,
    pub frame_count: u64,
    /// `ToNode::Frame` messages.
    #[serde(with = "serde_bytes")]
    pub messages: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ProcessId {
    pub radio: usize,
    pub boot_index: u32,
}

/// Each `Monotonic` is on the clock of the hub's machine.
#[derive(Debug, Serialize, Deserialize)]
pub enum Report {
    Ready {
        process: ProcessId,
        pid: u32,
        api_address: SocketAddr,
    },
    Output {
        process: ProcessId,
        time: Monotonic,
        output: NodeOutput,
    },
    Datagram {
        time: Monotonic,
        datagram: Datagram,
    },
    /// Replaces the keys that the radio loads by itself.
    HopKeySchedule {
        process: ProcessId,
        loads: Vec<(Monotonic, HopKey)>,
    },
    /// `events` is a postcard sequence of `FeedEvent`.
    Feed {
        process: ProcessId,
        time: Monotonic,
        #[serde(with = "serde_bytes")]
        events: Vec<u8>,
    },
    /// The process ended without a command. `failure` is `None` if SIGKILL or SIGTERM ended it.
    Exited {
        process: ProcessId,
        failure: Option<String>,
    },
    Resources {
        process: ProcessId,
        cpu_time: Duration,
        peak_rss_bytes: u64,
    },
    /// The time from `tick` until its frames were in the nodes' sockets.
    Lag {
        tick: Tick,
        lag: Duration,
        dropped_frame_count: u64,
    },
    SpotCheck {
        process: ProcessId,
        entry_count: u32,
        mismatches: Vec<String>,
    },
    Failure(String),
}
