//! The messages of the backhaul, in postcard.

use std::sync::Arc;

use firemesh_types::{Ms, Slot, UnixMs};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BackhaulMessage<'a> {
    /// The first message of each end. The acceptor sends its own only to an authenticated dialer.
    Hello {
        /// An encoded `Record`.
        #[serde(with = "serde_bytes")]
        certificate: &'a [u8],
        /// Over the connection's binding.
        #[serde(with = "serde_bytes")]
        signature: [u8; 64],
    },
    /// Asks for the records that it does not list, and for every unit's head.
    Inventory {
        record_ids: Vec<u64>,
        /// One bit for each unit whose first certificate the sender holds, lowest bit first.
        #[serde(with = "serde_bytes")]
        enrolled_units: &'a [u8],
    },
    Record {
        is_proof: bool,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// A bundle's item, as on the radio.
    Bundle(#[serde(with = "serde_bytes")] &'a [u8]),
    Status(PeerStatus),
    /// A frame of the exchange that fills gaps in the stored history, which the driver runs.
    History(#[serde(with = "serde_bytes")] &'a [u8]),
    /// Follows the records that the sender has sent before it.
    Summary {
        /// The inventories of this connection that the sender has answered.
        inventory_count: u64,
        /// As in a digest.
        #[serde(with = "serde_bytes")]
        summary: &'a [u8],
    },
    /// The acceptor's hello to a dialer whose key it does not trust. It asks for `Alarms`.
    Refusal {
        #[serde(with = "serde_bytes")]
        certificate: &'a [u8],
        #[serde(with = "serde_bytes")]
        signature: [u8; 64],
    },
    /// The emergencies and the `on_duty` of the dialer's key. The acceptor then closes the connection.
    Alarms(#[serde(borrow)] Vec<&'a [u8]>),
    /// The item of a `NoTime` notice, as on the radio.
    Notice(#[serde(with = "serde_bytes")] &'a [u8]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    /// The sender's time since the connection opened.
    pub sent_ms: Ms,
    /// The `sent_ms` of the newest status that the sender has received, plus the time since then.
    pub echo_ms: Option<Ms>,
    /// The bundles of this connection that the sender has verified or dropped.
    pub processed_count: u64,
    /// True once the receiver has processed every head that its last inventory asked for.
    pub has_sent_heads: bool,
    /// The sender's time, its uncertainty in milliseconds, and its hops from a receiver.
    pub time: Option<(UnixMs, u16, u8)>,
    /// The slot of the newest run that the sender holds under the receiver's key, or 0.
    pub held_slot: Slot,
}

impl<'a> BackhaulMessage<'a> {
    pub fn encode(&self) -> Arc<[u8]> {
        let bytes = postcard::to_stdvec(self).expect("every sequence has a known length");
        bytes.into()
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        match postcard::take_from_bytes(bytes) {
            Ok((message, [])) => Some(message),
            _ => None,
        }
    }
}
