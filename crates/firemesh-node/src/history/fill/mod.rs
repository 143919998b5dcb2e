//! Fills the gaps of the history from the backhaul's peers, which pass on only heads after an outage.
//!
//! It writes only to the archive, so nothing of it reaches the picture.

mod filler;
mod index;
mod pipe;
mod store;
mod wire;

use firemesh_types::UnixMs;
use serde::{Deserialize, Serialize};

pub use self::filler::{Filler, NodeView};
pub(crate) use self::pipe::{MAX_FRAME_BYTES, MAX_WINDOW};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FillStatus {
    /// There is a peer, and none has listed anything that the node has yet to compare or fetch, or is itself filling.
    pub is_complete: bool,
    /// Each is ten seconds of history.
    pub pending_window_count: u64,
    /// The archive has had no room for what is older, so that is not filled.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retained_from_ms: Option<UnixMs>,
    /// The stored ones, since the start.
    pub bundle_count: u64,
    pub message_count: u64,
    /// Refused bundles and messages, and the requests that a peer has failed to answer.
    pub invalid_count: u64,
}
