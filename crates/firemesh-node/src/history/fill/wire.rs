//! The requests and responses that fill gaps, in postcard. Responses come in the order of the requests.

use std::collections::BTreeMap;

use firemesh_log::BundleHeader;
use firemesh_types::{KeyId, Slot};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::storage::LogPosition;

/// The bundles of up to ten seconds, by its first slot.
pub type Window = Slot;
/// Of a window's [`Coverage`].
pub type Digest = [u8; 16];

#[derive(Debug, Serialize, Deserialize)]
pub enum FillMessage {
    Request(Request),
    Response(Response),
    /// The sender has a new peer, so the `is_filling` of its last listing no longer holds.
    Filling,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Changes { cursor: Cursor, first_slot: Slot },
    Bundles { window: Window, held: Coverage },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Response {
    Changes {
        cursor: Cursor,
        windows: Vec<(Window, Digest)>,
        /// Signed messages.
        messages: Vec<ByteBuf>,
        has_more: bool,
        /// The responder has yet to list, compare or fetch the history of another peer.
        is_filling: bool,
    },
    Bundles {
        bundles: Vec<ByteBuf>,
        has_more: bool,
    },
    /// The responder cannot read its disk.
    Failure,
}

/// How far a requester has read the responder's changes. One of another index counts as the start.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Cursor {
    pub index_id: u64,
    pub version: u64,
    pub log_position: LogPosition,
}

/// For each key, one bit for each slot of a window in which one of its runs ends.
///
/// Two nodes may hold one run in different bundles, so they compare this and not the bundles. It is
/// by key and not by unit, so that a stolen old key cannot stand in for its successor.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Coverage(BTreeMap<KeyId, u64>);

impl Coverage {
    /// `slot` is in `window`.
    pub fn has_run(&self, window: Window, key: KeyId, slot: Slot) -> bool {
        (self.0.get(&key)).is_some_and(|bits| bits >> (slot - window) & 1 == 1)
    }

    /// Returns whether the bundle, which is in `window`, has a new run.
    pub fn add_bundle(&mut self, window: Window, header: &BundleHeader) -> bool {
        let (bit, mut is_new) = (1 << (header.slot - window), false);
        for &key in &header.keys {
            let bits = self.0.entry(key).or_default();
            is_new |= *bits & bit == 0;
            *bits |= bit;
        }
        is_new
    }

    pub fn compute_digest(&self) -> Digest {
        let bytes = postcard::to_stdvec(self).expect("a map has a known length");
        let hash = blake3::hash(&bytes);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}

impl FillMessage {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("every sequence has a known length")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}
