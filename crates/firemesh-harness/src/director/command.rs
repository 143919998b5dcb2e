//! What passes between the director and a driver. All of it is serializable, to cross machines.

use std::sync::Arc;

use firemesh_channel::RadioSet;
use firemesh_check::record::BackhaulRole;
use firemesh_types::{FrameType, GnssEpoch, HopKey, MessageBody};
use serde::{Deserialize, Serialize};

use crate::scenario::DiskMode;

/// Frames that all their receivers share.
pub type FrameBatch = Arc<[Vec<u8>]>;

/// A driver carries commands out in order.
///
/// A radio's index is its node's `UnitId`. The indexes after the last node belong to thieves. A
/// thief is started like a node, but its feed is not recorded. Second radios come last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// One frame from the air, or a batch of junk that uses no airtime.
    Deliver {
        receivers: RadioSet,
        frames: FrameBatch,
        /// The dwell in which the frames started. An IP radio does not report it.
        dwell_index: Option<u64>,
    },
    Node {
        radio: usize,
        command: NodeCommand,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeCommand {
    /// Starts a process on the disk as the last `Kill` left it, or on an empty one.
    Start(StartCommand),
    /// Copies the state files, because event `event_index` may kill the node in 20 s.
    SnapshotDisk {
        event_index: usize,
    },
    /// [`DiskMode::Old`] restores the snapshot of `event_index`, or an empty disk without one.
    Kill {
        disk: DiskMode,
        event_index: usize,
    },
    Pause,
    Resume,
    /// The wall clock's error from now on. It replaces the previous value.
    SetWallClockOffset {
        offset_ms: i64,
    },
    FramesSent(usize),
    /// The dwell in which the frames of the next `FramesSent` started.
    Dwell(u64),
    Gnss(GnssEpoch),
    /// An encoded `Record`.
    Record(Vec<u8>),
    /// What the node's user asks it to sign.
    SendMessage(MessageBody),
    /// An encoded `Identity`.
    Identity(Vec<u8>),
    Datagram(Datagram),
    /// A message for the rogue wrapper.
    Harness(Vec<u8>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StartCommand {
    /// 0 for the node's first process.
    pub boot_index: u32,
    /// The encoded `Identity`. It is provisioning, so it survives every disk mode.
    pub identity: Vec<u8>,
    pub wall_clock_offset_ms: i64,
    pub has_radio: bool,
    pub second_radio: Option<SecondRadioSetup>,
    pub backhaul: Option<BackhaulSetup>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SecondRadioSetup {
    /// The index under which it sends and receives.
    pub radio: usize,
    /// As in the certificates.
    pub net: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackhaulSetup {
    pub role: BackhaulRole,
    /// The nodes that it dials.
    pub hubs: Vec<usize>,
}

/// The payload of a UDP datagram on the backhaul.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Datagram {
    /// The dialer and the hub.
    pub route: [usize; 2],
    pub dialer_port: u16,
    /// True if the hub has sent it.
    pub is_reply: bool,
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

impl Datagram {
    /// Returns the sender and the receiver.
    pub fn get_ends(&self) -> [usize; 2] {
        let [dialer, hub] = self.route;
        if self.is_reply {
            [hub, dialer]
        } else {
            [dialer, hub]
        }
    }
}

/// The outputs of a protocol that concern the director.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NodeOutput {
    Transmit {
        frame: Vec<u8>,
        frame_type: FrameType,
    },
    LoadHopKey(HopKey),
    Harness(Vec<u8>),
}
