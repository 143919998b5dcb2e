//! One frame on air, described in terms that fit any protocol that forwards signed runs.

use firemesh_types::{FrameType, Slot, UnitId};
use fixedbitset::FixedBitSet;
use serde::{Deserialize, Serialize};

/// Names a bundle's bytes among the bundles of the last minutes.
pub type BundleId = u32;

/// A frame whose airtime ended at the time of its event. No promise depends on it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AirFrame {
    /// The radios after the last node are thieves'.
    pub transmitter: u16,
    pub frame_type: FrameType,
    /// The time from when the radio took the frame until its airtime ended.
    pub queued_micros: u32,
    pub airtime_nanos: u64,
    /// The frame's length plus the channel's overhead.
    pub byte_count: u32,
    #[serde(with = "bitmap")]
    pub receivers: FixedBitSet,
    /// The bytes outside every part are overhead. Misbehaviour has the one part [`Content::Rogue`].
    pub parts: Vec<FramePart>,
}

impl AirFrame {
    pub fn get_sender(&self) -> usize {
        self.transmitter.into()
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FramePart {
    pub byte_count: u32,
    pub content: Content,
}

/// A run is the updates of one unit under one signature, and `slot` is that of the last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Content {
    /// A run on its way from its origin to a collector.
    Uplink {
        unit: UnitId,
        slot: Slot,
    },
    /// One run of each of `units`.
    Bundle {
        id: BundleId,
        slot: Slot,
        units: Vec<UnitId>,
    },
    /// Coded data from which a receiver may recover these bundles.
    Parity {
        ids: Vec<BundleId>,
    },
    /// Asks `target` to send these bundles.
    Request {
        target: UnitId,
        ids: Vec<BundleId>,
    },
    /// Confirms the uplinks of `units`, so that other origins repeat theirs.
    Poll {
        slot: Slot,
        units: Vec<UnitId>,
    },
    Digest,
    /// The transmitter's signature of the frame.
    Signature,
    /// A step in the search for forks.
    Notice,
    /// A part of an authority's record or of a proof.
    Record,
    Rogue,
    /// A request for a hop key or a certificate, or a time challenge.
    KeyRequest,
}

/// `FixedBitSet`'s own encoding states a length, which a damaged record could make huge.
mod bitmap {
    use super::*;

    pub fn serialize<S: serde::Serializer>(
        set: &FixedBitSet,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        let bytes = set.as_slice().iter().flat_map(|block| block.to_le_bytes());
        let length = set.maximum().map_or(0, |maximum| maximum / 8 + 1);
        output.serialize_bytes(&Vec::from_iter(bytes.take(length)))
    }

    pub fn deserialize<'a, D: serde::Deserializer<'a>>(input: D) -> Result<FixedBitSet, D::Error> {
        let bytes = <&[u8]>::deserialize(input)?;
        let blocks = bytes.chunks(size_of::<usize>()).map(|chunk| {
            (chunk.iter().rev()).fold(0, |block: usize, &byte| block << 8 | usize::from(byte))
        });
        Ok(FixedBitSet::with_capacity_and_blocks(
            8 * bytes.len(),
            blocks,
        ))
    }
}
