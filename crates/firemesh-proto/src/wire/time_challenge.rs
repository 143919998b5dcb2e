//! A request for the neighbours' time, and its answer, which no replay can give. Both have the kind of
//! a key request, so that they need no hop key in common, and a length that no key request has.

use firemesh_link::frame::{FrameKind, Header, compute_mac};
use firemesh_types::{UnitId, UnixMs};

const TAG_BYTES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeChallenge {
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeAnswer {
    pub requester: UnitId,
    /// The sender's GNSS time, and the epoch of the hop key that it uses.
    pub time_ms: UnixMs,
    pub hop_key_epoch: u32,
}

impl TimeChallenge {
    pub fn encode(&self, sender: UnitId) -> Vec<u8> {
        let kind = FrameKind::KeyRequest;
        let mut frame = Header { kind, sender }.encode().to_vec();
        frame.extend(self.nonce.to_be_bytes());
        frame
    }

    /// `body` follows the header.
    pub fn decode(body: &[u8]) -> Option<Self> {
        let nonce = u64::from_be_bytes(body.try_into().ok()?);
        Some(Self { nonce })
    }
}

impl TimeAnswer {
    /// `key` is the pairwise key from `sender` to the requester.
    pub fn encode(&self, sender: UnitId, key: &[u8; 16], challenge: TimeChallenge) -> Vec<u8> {
        let kind = FrameKind::KeyRequest;
        let mut frame = Header { kind, sender }.encode().to_vec();
        frame.extend(self.requester.0.to_be_bytes());
        frame.extend(self.time_ms.to_be_bytes());
        frame.extend(self.hop_key_epoch.to_be_bytes());
        frame.extend(&compute_mac(key, challenge.nonce, &frame)[..TAG_BYTES]);
        frame
    }

    /// `body` follows the header. The answer is authentic if `encode` returns its frame.
    pub fn decode(body: &[u8]) -> Option<Self> {
        let (requester, body) = body.split_first_chunk()?;
        let (time, body) = body.split_first_chunk()?;
        let (epoch, tag) = body.split_first_chunk()?;
        let time_ms = UnixMs::from_be_bytes(*time);
        // The range of a broadcast's time.
        (tag.len() == TAG_BYTES && (0..1 << 43).contains(&time_ms)).then(|| Self {
            requester: UnitId(u16::from_be_bytes(*requester)),
            time_ms,
            hop_key_epoch: u32::from_be_bytes(*epoch),
        })
    }
}
