//! The header and tags that all frames share, in version 2 of the wire format.
//! Every parser returns `None` for bytes that it does not accept.

use std::hash::Hasher;

use firemesh_types::{Slot, UnitId, UnixMs};
use siphasher::sip128::{Hasher128, SipHasher24};
use strum::FromRepr;

use crate::token_chain::Token;

pub const HEADER_BYTES: usize = 2;
pub const SIGNATURE_BYTES: usize = 64;
/// A frame names a slot by this many low bits.
pub const SLOT_BITS: u32 = 6;

/// The first three bits of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromRepr)]
#[repr(u8)]
pub enum FrameKind {
    Acknowledgement = 0,
    /// A message of reconciliation.
    Sync,
    Uplink,
    Broadcast = 4,
    Request,
    /// A time challenge, or its answer.
    KeyRequest = 7,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: FrameKind,
    /// A claim, until a tag or a signature confirms it.
    pub sender: UnitId,
}

/// What follows the header of a broadcast, at fixed offsets for cheap admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The low bits of the sender's time in milliseconds.
    pub time: u16,
    /// The token's index in its chain.
    pub sequence: u16,
    pub token: Token,
}

impl Header {
    pub fn encode(&self) -> [u8; HEADER_BYTES] {
        ((self.kind as u16) << 13 | self.sender.0).to_be_bytes()
    }

    /// Returns the header and the rest of the frame.
    pub fn decode(frame: &[u8]) -> Option<(Self, &[u8])> {
        let (bytes, body) = frame.split_first_chunk()?;
        let header = Self {
            kind: FrameKind::from_repr(bytes[0] >> 5)?,
            sender: UnitId(u16::from_be_bytes(*bytes) & 0x1fff),
        };
        Some((header, body))
    }
}

impl Stamp {
    pub const BYTES: usize = 10;

    pub fn write(&self, frame: &mut Vec<u8>) {
        frame.extend(self.time.to_be_bytes());
        frame.extend(self.sequence.to_be_bytes());
        frame.extend(self.token);
    }

    pub fn decode(body: &[u8]) -> Option<(Self, &[u8])> {
        let (time, body) = body.split_first_chunk()?;
        let (sequence, body) = body.split_first_chunk()?;
        let (token, body) = body.split_first_chunk()?;
        let stamp = Self {
            time: u16::from_be_bytes(*time),
            sequence: u16::from_be_bytes(*sequence),
            token: *token,
        };
        Some((stamp, body))
    }
}

/// Returns the time nearest to `now_ms` that has these low bits.
pub fn expand_time(low_bits: u16, now_ms: UnixMs) -> UnixMs {
    now_ms + i64::from(low_bits.wrapping_sub(now_ms as u16) as i16)
}

/// Returns the latest slot with these low bits that is at most one after `current_slot`.
pub fn expand_slot(low_bits: u64, current_slot: Slot) -> Slot {
    let distance = (current_slot + 1).wrapping_sub(low_bits) % (1 << SLOT_BITS);
    (current_slot + 1).saturating_sub(distance)
}

/// `context` is the full value of the frame's truncated slot or time, which defeats late replays.
/// Each kind of message starts with its header, so no tag fits two kinds.
pub fn compute_mac(key: &[u8; 16], context: u64, message: &[u8]) -> [u8; 16] {
    let mut hasher = SipHasher24::new_with_key(key);
    hasher.write(&context.to_le_bytes());
    hasher.write(message);
    hasher.finish128().as_bytes()
}
