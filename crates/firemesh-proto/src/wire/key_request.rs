//! A request for the hop key in use, and for certificates. It needs no key, roster or time in common
//! with its receivers, so nothing authenticates it.

use firemesh_link::frame::{FrameKind, Header};
use firemesh_types::{KeyId, UnitId};

pub const MAX_REQUESTED_KEY_COUNT: usize = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyRequest {
    /// Only a later epoch is of use to the sender.
    pub hop_key_epoch: u32,
    /// Of the sender's own key. A receiver that knows that key to be retired sends the record.
    pub key_epoch: u16,
    /// Each of these units sends its certificate, if that has at least this key epoch.
    pub keys: Vec<KeyId>,
    /// True if the sender has no reason to doubt its hop key, and only tells its epoch.
    pub is_announcement: bool,
}

impl KeyRequest {
    pub fn encode(&self, sender: UnitId) -> Vec<u8> {
        let kind = FrameKind::KeyRequest;
        let mut frame = Header { kind, sender }.encode().to_vec();
        frame.extend(self.hop_key_epoch.to_be_bytes());
        frame.extend(self.key_epoch.to_be_bytes());
        for key in &self.keys {
            frame.extend([key.unit.0, key.epoch].map(u16::to_be_bytes).as_flattened());
        }
        frame.extend(self.is_announcement.then_some(0));
        frame
    }

    /// `body` follows the header.
    pub fn decode(body: &[u8]) -> Option<Self> {
        let (epoch, body) = body.split_first_chunk()?;
        let (key_epoch, body) = body.split_first_chunk()?;
        let (keys, rest) = body.as_chunks();
        let decode_key = |&[a, b, c, d]: &[u8; 4]| KeyId {
            unit: UnitId(u16::from_be_bytes([a, b])),
            epoch: u16::from_be_bytes([c, d]),
        };
        (matches!(rest, [] | [0]) && keys.len() <= MAX_REQUESTED_KEY_COUNT).then(|| Self {
            hop_key_epoch: u32::from_be_bytes(*epoch),
            key_epoch: u16::from_be_bytes(*key_epoch),
            keys: keys.iter().map(decode_key).collect(),
            is_announcement: !rest.is_empty(),
        })
    }
}
