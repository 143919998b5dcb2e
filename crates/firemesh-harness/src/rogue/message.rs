//! The messages between the director and the wrapper around a node's protocol.

use std::sync::Arc;
use std::time::Duration;

use firemesh_check::record::SignedUpdate;
use firemesh_log::Identity;
use firemesh_types::{FrameType, KeyId, MessageId, Slot, UnitId, UpdateHash};
use serde::{Deserialize, Serialize};

use crate::scenario::Rogue;

#[derive(Debug, Serialize, Deserialize)]
pub enum ToRogue {
    Start(Box<Role>),
    /// The node's identity is a replaced one, which it is to go on using.
    StartThief,
    Stop,
    Situation(Situation),
    /// A frame that another rogue heard, or one from beyond a partition.
    Overheard(Vec<u8>),
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Role {
    pub entry: Rogue,
    pub seed: [u8; 32],
    /// The same for all rogues, so that they can agree on victims.
    pub shared_seed: [u8; 32],
    /// The encoded identities of some other rogues of the entry.
    pub accomplices: Vec<Vec<u8>>,
}

/// The ground truth that a rogue needs to aim its frames. It is renewed every second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Situation {
    /// In increasing order.
    pub honest_neighbours: Vec<UnitId>,
    /// Empty unless the rogue is heard on both sides of a partition.
    pub honest_neighbours_across_partition: Vec<UnitId>,
    /// `None` while there is no partition.
    pub time_to_heal: Option<Duration>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FromRogue {
    /// A misbehaving frame that queues like any other, and is answered by `FramesSent`.
    Transmit {
        frame: Vec<u8>,
        frame_type: FrameType,
        audience: Audience,
        labels: Vec<Label>,
    },
    /// Frames that reach every radio in range without loss or airtime.
    Inject(Vec<Vec<u8>>),
    /// An update that the node signed outside its feed.
    Signed(SignedUpdate),
    /// The node shows an order that is addressed to it. An honest node reports this too.
    OrderShown {
        order: MessageId,
        issuer: UnitId,
    },
    Failure(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Audience {
    Only(Vec<UnitId>),
    /// Every radio on the rogue's side of any partition but these.
    Except(Vec<UnitId>),
}

/// One of a conflicting pair of updates, in a frame.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Label {
    pub key: KeyId,
    pub sequence: Slot,
    pub hash: UpdateHash,
    /// The receivers that would act on the frame if they held no conflicting update.
    pub actors: Audience,
}

impl Role {
    /// Returns `own` and the accomplices' identities.
    pub(super) fn decode_identities(&self, own: &Arc<Identity>) -> Vec<Arc<Identity>> {
        let accomplices = self
            .accomplices
            .iter()
            .filter_map(|bytes| Identity::decode(bytes).ok());
        accomplices.map(Arc::new).chain([own.clone()]).collect()
    }
}

impl Audience {
    pub const ALL: Self = Self::Except(Vec::new());

    pub fn contains(&self, unit: UnitId) -> bool {
        match self {
            Self::Only(units) => units.contains(&unit),
            Self::Except(units) => !units.contains(&unit),
        }
    }
}

impl ToRogue {
    pub fn encode(&self) -> Vec<u8> {
        encode_message(self)
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes)
    }
}

impl FromRogue {
    pub fn encode(&self) -> Vec<u8> {
        encode_message(self)
    }

    pub fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        postcard::from_bytes(bytes)
    }
}

fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("every message has a known length")
}
