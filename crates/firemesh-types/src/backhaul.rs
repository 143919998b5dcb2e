//! What passes between a protocol and the transport of its backhaul.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::UnitId;

/// The limit of a message with [`MessageLane::Ordered`].
pub const MAX_ORDERED_MESSAGE_BYTES: usize = 512 * 1024;
/// The limit of any other message, and of a connection's first.
pub const MAX_SHORT_MESSAGE_BYTES: usize = 4096;

/// A transport never uses one twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    /// The ids from here on connect the two radios of one node.
    pub const FIRST_INTERNAL: Self = Self(1 << 63);

    pub fn is_internal(self) -> bool {
        self >= Self::FIRST_INTERNAL
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BackhaulEvent {
    /// An encrypted connection to a peer that is not authenticated yet.
    Opened {
        /// Equal at both ends, and different for every other connection.
        binding: [u8; 32],
        is_dialer: bool,
    },
    Received(Arc<[u8]>),
    Closed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BackhaulRequest {
    /// The peer is authenticated. Until then the transport passes on only its first ordered message.
    Admit,
    Send(MessageLane, Arc<[u8]>),
    Close(CloseReason),
}

/// Every message arrives unless the connection closes. A lane precedes those below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageLane {
    /// In any order, so that a lost packet delays no other message.
    Urgent,
    Ordered,
    /// In any order.
    Bundle,
}

/// Both ends show the text to their operators.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display, strum::FromRepr,
)]
#[repr(u8)]
pub enum CloseReason {
    #[strum(to_string = "the certificate is not of this incident, or not for this connection")]
    NotAuthentic = 1,
    #[strum(to_string = "the key is revoked, replaced, marked or not valid yet")]
    KeyNotTrusted,
    #[strum(to_string = "both ends have the same key")]
    OwnKey,
    #[strum(to_string = "a message was malformed, had an invalid signature or exceeded a limit")]
    InvalidMessage,
    #[strum(to_string = "the key has too many connections")]
    TooManyConnections,
    #[strum(to_string = "no status arrived in time")]
    Timeout,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackhaulStatus {
    /// One for each authenticated connection, dialed or accepted.
    pub peers: Vec<BackhaulPeer>,
    /// The hubs that the node dials. The driver sets it.
    pub hubs: Vec<HubStatus>,
    /// The imported bundles that the radio has sent, and that its budget has left out.
    pub sent_import_count: u64,
    pub skipped_import_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BackhaulPeer {
    pub id: UnitId,
    pub callsign: String,
    pub round_trip_ms: Option<u64>,
    /// True while bundles wait for the link, so that the peer gets only each unit's newest.
    pub is_congested: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HubStatus {
    pub address: String,
    /// `None` while the connection is authenticated.
    pub problem: Option<String>,
}
