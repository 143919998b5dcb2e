//! The three bytes that start every frame, and the pairwise tag that ends some.

use firemesh_types::UnitId;
use siphasher::sip::SipHasher24;
use std::hash::Hasher;
use strum::FromRepr;

pub const WIRE_VERSION: u8 = 1;
pub const HEADER_BYTES: usize = 3;
pub const TAG_BYTES: usize = 4;
pub const FRAME_SIGNATURE_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, FromRepr)]
#[repr(u8)]
pub enum FrameKind {
    Uplink,
    Stream,
    Announce,
    Pull,
    /// The rest of the frame is one record that the authority signed. The first flag appends a
    /// 4-byte work stamp, and the second a pairwise tag.
    Record,
    KeyRequest,
    Direct,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub kind: FrameKind,
    /// Each kind gives these its own meaning.
    pub flags: [bool; 5],
    /// A claim, until a tag, token or signature confirms it.
    pub sender: UnitId,
}

impl Header {
    pub fn encode(&self, body: &[u8]) -> Vec<u8> {
        let flags = self
            .flags
            .iter()
            .fold(0, |bits, flag| bits << 1 | u32::from(*flag));
        let word = u32::from(WIRE_VERSION) << 21
            | (self.kind as u32) << 18
            | flags << 13
            | u32::from(self.sender.0);
        [&word.to_be_bytes()[1..], body].concat()
    }

    /// Returns the header and the rest of the frame.
    pub fn decode(frame: &[u8]) -> Option<(Self, &[u8])> {
        let (&[first, second, third], body) = frame.split_first_chunk::<HEADER_BYTES>()?;
        let word = u32::from_be_bytes([0, first, second, third]);
        let header = Self {
            kind: FrameKind::from_repr(first >> 2 & 7).filter(|_| first >> 5 == WIRE_VERSION)?,
            flags: std::array::from_fn(|index| word >> (17 - index) & 1 == 1),
            sender: UnitId(word as u16 & 0x1fff),
        };
        Some((header, body))
    }
}

/// `context` is the full value of the frame's truncated slot or time, which defeats late replays.
pub fn compute_mac(key: &[u8; 16], context: u64, message: &[u8]) -> u64 {
    let mut hasher = SipHasher24::new_with_key(key);
    hasher.write(&context.to_le_bytes());
    hasher.write(message);
    hasher.finish()
}

pub fn append_tag(mut frame: Vec<u8>, key: &[u8; 16], context: u64) -> Vec<u8> {
    frame.extend((compute_mac(key, context, &frame) as u32).to_be_bytes());
    frame
}

pub fn has_valid_tag(frame: &[u8], key: &[u8; 16], context: u64) -> bool {
    frame
        .split_last_chunk::<TAG_BYTES>()
        .is_some_and(|(message, tag)| {
            u32::from_be_bytes(*tag) == compute_mac(key, context, message) as u32
        })
}
