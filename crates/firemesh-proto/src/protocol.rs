//! The interface between a protocol and its driver: the daemon or the simulator.

use std::sync::Arc;
use std::time::Duration;

use firemesh_log::{
    Identity, LinkReport, Record, RecordSnapshot, Roster, Scheme, Verdict, VerifyJob,
};
use firemesh_types::{
    BackhaulEvent, BackhaulRequest, ConnectionId, DeviceHealth, FeedEvent, FrameType, GnssEpoch,
    GnssFix, HopKey, KeyId, LinkId, LinkModel, MessageBody, MessageId, MessageRefusal, Monotonic,
    ProtocolStatus, RadioProfile, UnixMs,
};

pub use firemesh_replica::{StateFile, StoredState};

/// A start emits outputs for every unit at once. A list of outputs then shrinks to this.
pub const MAX_IDLE_OUTPUT_CAPACITY: usize = 512;

/// A node without I/O. The driver hands over every input that is ready, then calls `poll` once.
pub trait Protocol: Send {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>);

    /// Does the work that is due, and returns when to poll again if no input arrives earlier.
    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic;

    /// Returns for how long after the last poll the driver need not wake for frames, provided that
    /// none of the node's own is queued. It must hand over the waiting frames before it polls again.
    fn get_receive_delay(&self) -> Duration {
        Duration::ZERO
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus;

    /// Returns the portable proof against `key`, if this node holds one.
    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>>;

    /// Returns the authority's records that this node holds. A stub holds none.
    fn export_records(&self) -> RecordSnapshot {
        RecordSnapshot::default()
    }

    /// Returns what the node has learned of the radio's links. A stub knows nothing.
    fn export_link_model(&self) -> Option<LinkModel> {
        None
    }

    /// Makes the node a relay until calls stop, whatever the election says. For test harnesses.
    fn hold_relay_role(&mut self) {}

    /// Makes the node report `link_report` instead of what it measures. For test harnesses.
    fn override_link_report(&mut self, _link_report: Option<LinkReport>) {}

    /// Returns the format of the protocol's frames, which selects the rogues that imitate it.
    fn get_wire_format(&self) -> WireFormat {
        WireFormat::Other
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WireFormat {
    Rotating,
    Aggregate(Scheme),
    SignedHeads,
    /// Only the rogues that need not read frames apply.
    Other,
}

/// Everything that a node knows when it starts.
#[derive(Clone)]
pub struct Boot {
    pub identity: Arc<Identity>,
    pub roster: Arc<Roster>,
    /// Of [`LinkId::PRIMARY`]. `DualRadioNode` adds the other link.
    pub radio: RadioProfile,
    /// False for radios that flood frames by themselves, where relaying would multiply traffic.
    /// The node may still sum the signatures that it collects at first hand.
    pub may_relay: bool,
    /// Must be secret and fresh for each boot.
    pub seed: [u8; 32],
    pub now: Monotonic,
    /// The wall clock at `now`. It never selects a slot to sign and never lowers an age.
    pub wall_clock_ms: UnixMs,
    pub stored: StoredState,
}

#[derive(Debug)]
pub enum Input<'a> {
    Frame(LinkId, &'a [u8]),
    /// The following `Frame` inputs have waited this long for the processor, beyond the receive delay.
    /// That wait says nothing of the channel.
    ReceiveLag(LinkId, Duration),
    /// The radio has dropped frames that none of its hop keys decrypts.
    UndecryptableFrames(LinkId),
    /// This many more of the node's own frames have left the radio's queue, sent or refused.
    FramesSent(LinkId, usize),
    /// The dwell index in which the following `Frame` and `FramesSent` inputs started on air. Only
    /// a hopping radio reports it, on each change. Reports of adjacent dwells can be out of order.
    Dwell(LinkId, u64),
    Gnss {
        epoch: GnssEpoch,
        /// The time since the driver read the epoch from the receiver.
        queue_delay: Duration,
    },
    /// The node has a receiver, so that a lack of `Gnss` inputs is a fault.
    PositionSourceStarted {
        /// The longest time from an epoch to its arrival. `None` allows for a slow serial line.
        max_delay: Option<Duration>,
    },
    /// Before the first poll: the key has signed, and `StoredState::counter` lacks those slots.
    CounterLost,
    /// A repeater's configured position, before the first poll. A receiver then gives only the time.
    FixedPosition(GnssFix),
    /// The host's clocks, before the first poll and then every few seconds. Without it, the node
    /// cannot compare its time with that of its last boot.
    HostClock {
        /// Equal for two processes only if they have the same monotonic clock.
        monotonic_id: [u8; 16],
        wall_clock_ms: UnixMs,
    },
    /// The device's state, every few seconds. Without it the node signs no health report.
    Health(DeviceHealth),
    /// The answer to each [`Output::Store`], in order per file.
    Stored {
        file: StateFile,
        is_durable: bool,
    },
    /// The answer to [`Output::Load`]. A missing or unreadable file is empty.
    Loaded {
        file: StateFile,
        bytes: &'a [u8],
    },
    /// The answer to [`Output::Verify`], with one verdict for each bundle of the job.
    Verified {
        job_id: u64,
        verdicts: Vec<Verdict>,
    },
    /// An encoded [`firemesh_log::Record`] that an operator hands to this node to spread. The
    /// next poll stores [`StateFile::Records`], which the driver awaits before it confirms.
    Record(&'a [u8]),
    /// As `Record`, for one that the driver has verified under this incident's authority.
    VerifiedRecord(&'a Record),
    /// What the node's user wants signed and spread: all or none. [`Output::MessageReply`] follows at
    /// once. The next poll stores [`StateFile::Messages`], which the driver awaits before it confirms.
    Messages(&'a [MessageBody]),
    /// The unit's new keys after a rotation. The driver has already saved them.
    Identity(Arc<Identity>),
    /// The node has a backhaul. It precedes the first poll.
    BackhaulStarted {
        has_radio: bool,
    },
    Backhaul(ConnectionId, BackhaulEvent),
    /// A stand-in message for the harness's wrapper. It never reaches a protocol.
    Harness(&'a [u8]),
}

#[derive(Debug)]
pub enum Output {
    Transmit {
        link: LinkId,
        frame: Vec<u8>,
        frame_type: FrameType,
    },
    LoadHopKey(LinkId, HopKey),
    /// As `LoadHopKey`, for the key that revoked units hold too. It must not protect positions. A radio
    /// that receives on several keys at once sends every `FrameType::Record` under it from then on.
    LoadFallbackHopKey(LinkId, HopKey),
    /// The next key loads with their times, for a radio that can change keys by its own clock. It
    /// replaces the previous schedule. Each load is still output when it is due.
    ScheduleHopKeys(LinkId, Vec<(Monotonic, HopKey)>),
    /// Replaces the file atomically and durably.
    Store {
        file: StateFile,
        bytes: Vec<u8>,
    },
    /// Appends to the file without waiting for the disk. A crash may lose or tear the tail.
    Append {
        file: StateFile,
        bytes: Vec<u8>,
    },
    Load(StateFile),
    Remove(StateFile),
    /// Asks for [`VerifyJob::run`] off the protocol's thread. Other nodes wait on an urgent job.
    Verify {
        job_id: u64,
        job: VerifyJob,
        is_urgent: bool,
    },
    Feed(FeedEvent),
    /// The answer to [`Input::Messages`], with one id for each body.
    MessageReply(Result<Vec<MessageId>, MessageRefusal>),
    Backhaul(ConnectionId, BackhaulRequest),
    /// The connection's peer has proved that it holds the key.
    BackhaulPeer(ConnectionId, KeyId),
    /// What such a peer has sent for the driver's exchange of stored history.
    HistoryFrame(ConnectionId, Vec<u8>),
    /// A stand-in message from the harness's wrapper. No protocol emits it.
    Harness(Vec<u8>),
}
