//! A request for the neighbours' time, and its answer, which no replay can give. Both have the kind of
//! a key request, so that they need no hop key in common, and a length that no key request has.

use firemesh_clock::TimeAnswer;
use firemesh_link::frame::{FrameKind, Header, compute_mac};
use firemesh_types::{UnitId, UnixMs, mix_pair};

const TAG_BYTES: usize = 6;
const TIME_BYTES: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeChallenge {
    pub nonce: u64,
    /// One less than the number of units in 256 that are to answer.
    pub max_draw: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnswerFrame {
    pub requester: UnitId,
    pub answer: TimeAnswer,
}

impl TimeChallenge {
    /// The nonce selects the units, so liars are no larger a part of the answers than of the neighbours.
    pub fn selects_unit(&self, unit: UnitId) -> bool {
        mix_pair(self.nonce, unit.0.into()) as u8 <= self.max_draw
    }

    pub fn encode(&self, sender: UnitId) -> Vec<u8> {
        let kind = FrameKind::KeyRequest;
        let mut frame = Header { kind, sender }.encode().to_vec();
        frame.extend(self.nonce.to_be_bytes());
        frame.push(self.max_draw);
        frame
    }

    /// `body` follows the header.
    pub fn decode(body: &[u8]) -> Option<Self> {
        let (&max_draw, nonce) = body.split_last()?;
        let nonce = u64::from_be_bytes(nonce.try_into().ok()?);
        Some(Self { nonce, max_draw })
    }
}

impl AnswerFrame {
    /// `key` is the pairwise key from `sender` to the requester.
    pub fn encode(&self, sender: UnitId, key: &[u8; 16], challenge: TimeChallenge) -> Vec<u8> {
        let (kind, answer) = (FrameKind::KeyRequest, self.answer);
        let mut frame = Header { kind, sender }.encode().to_vec();
        frame.extend(self.requester.0.to_be_bytes());
        frame.extend(&answer.time_ms.to_le_bytes()[..TIME_BYTES]);
        frame.extend(answer.uncertainty_ms.to_be_bytes());
        frame.push(answer.hop_count);
        frame.extend(answer.hop_key_epoch.to_be_bytes());
        frame.extend(&compute_mac(key, challenge.nonce, &frame)[..TAG_BYTES]);
        frame
    }

    /// `body` follows the header. The answer is authentic if `encode` returns its frame.
    pub fn decode(body: &[u8]) -> Option<Self> {
        let (requester, body) = body.split_first_chunk()?;
        let (time, body) = body.split_at_checked(TIME_BYTES)?;
        let (uncertainty, body) = body.split_first_chunk()?;
        let (&hop_count, body) = body.split_first()?;
        let (epoch, tag) = body.split_first_chunk()?;
        let mut time_bytes = [0; 8];
        time_bytes[..TIME_BYTES].copy_from_slice(time);
        let answer = TimeAnswer {
            time_ms: UnixMs::from_le_bytes(time_bytes),
            uncertainty_ms: u16::from_be_bytes(*uncertainty),
            hop_count,
            hop_key_epoch: u32::from_be_bytes(*epoch),
        };
        let requester = UnitId(u16::from_be_bytes(*requester));
        // The range of a broadcast's time.
        (tag.len() == TAG_BYTES && answer.time_ms < 1 << 43).then_some(Self { requester, answer })
    }
}
