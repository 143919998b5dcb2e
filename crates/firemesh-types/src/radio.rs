//! What passes between a protocol and its radio.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The index of one of a node's links.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u8);

impl LinkId {
    pub const PRIMARY: Self = Self(0);
    pub const SECONDARY: Self = Self(1);
}

/// Frames that a radio queues before it refuses more.
pub const RADIO_QUEUE_CAPACITY: usize = 32;

/// The secret that selects the hop sequence.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HopKey(pub [u8; 32]);

impl fmt::Debug for HopKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("HopKey(redacted)")
    }
}

/// The data-sheet values of a radio. They say nothing of ranges, loss or other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RadioProfile {
    pub bitrate_bps: u32,
    pub frame_overhead_bytes: u16,
    pub max_frame_bytes: u16,
    pub dwell_ms: u16,
    /// True for a hopping radio, which reports each frame when it has left the air. False for an
    /// IP radio: a report then says only that the frame was handed over, and `dwell_ms` means nothing.
    pub has_send_reports: bool,
}

impl RadioProfile {
    /// Returns the airtime of a frame of `length` bytes, overhead included.
    pub fn compute_airtime(&self, length: usize) -> Duration {
        let bit_count = (length as u64 + u64::from(self.frame_overhead_bytes)) * 8;
        Duration::from_nanos((bit_count * 1_000_000_000).div_ceil(self.bitrate_bps.into()))
    }
}

impl Default for RadioProfile {
    fn default() -> Self {
        Self {
            bitrate_bps: 2_500_000,
            frame_overhead_bytes: 16,
            max_frame_bytes: 1200,
            dwell_ms: 10,
            has_send_reports: true,
        }
    }
}

/// The purpose of a frame, for airtime accounting. It is not sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FrameType {
    /// An origin's own update.
    Uplink,
    /// Other origins' updates, and records that travel with them.
    Relay,
    Digest,
    Poll,
    Pull,
    Election,
    /// A certificate, revocation, hop key or proof in a frame of its own.
    Record,
    /// Anything that only a rogue sends.
    Junk,
}
