//! Asks chosen neighbours for the hop key in use.

use firemesh_types::{UnitId, UnixMs};

use super::header::{FrameKind, Header, compute_mac};

pub const MAX_RESPONDER_COUNT: usize = 12;

/// The body is the epoch in 4 bytes, and then a unit and a pairwise tag for each responder.
pub struct KeyRequest<'a> {
    /// The epoch of the sender's hop key.
    pub epoch: u32,
    entries: &'a [[u8; 6]],
}

impl<'a> KeyRequest<'a> {
    pub fn encode(
        sender: UnitId,
        epoch: u32,
        time_ms: UnixMs,
        responders: &[(UnitId, [u8; 16])],
    ) -> Vec<u8> {
        let mut body = epoch.to_be_bytes().to_vec();
        for (unit, send_key) in responders {
            body.extend(unit.0.to_be_bytes());
            body.extend(compute_tag(send_key, epoch, time_ms));
        }
        Header {
            kind: FrameKind::KeyRequest,
            flags: [false; 5],
            sender,
        }
        .encode(&body)
    }

    pub fn decode(body: &'a [u8]) -> Option<Self> {
        let (epoch, rest) = body.split_first_chunk()?;
        let (entries, remainder) = rest.as_chunks();
        (remainder.is_empty() && entries.len() <= MAX_RESPONDER_COUNT).then(|| Self {
            epoch: u32::from_be_bytes(*epoch),
            entries,
        })
    }

    pub fn get_tag(&self, responder: UnitId) -> Option<&'a [u8]> {
        let unit_bytes = responder.0.to_be_bytes();
        (self.entries.iter()).find_map(|entry| entry.strip_prefix(&unit_bytes))
    }
}

/// A tag is valid within one second, which holds one fallback window.
pub fn compute_tag(key: &[u8; 16], epoch: u32, time_ms: UnixMs) -> [u8; 4] {
    let message = [b"hop key request".as_slice(), &epoch.to_be_bytes()].concat();
    (compute_mac(key, time_ms as u64 / 1000, &message) as u32).to_be_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tag_fits_one_responder_key_epoch_and_second() {
        let responders = [(UnitId(3), [3; 16]), (UnitId(700), [7; 16])];
        let frame = KeyRequest::encode(UnitId(1), 2, 5100, &responders);
        let (_, body) = Header::decode(&frame).unwrap();
        let request = KeyRequest::decode(body).unwrap();
        assert_eq!((request.epoch, request.get_tag(UnitId(4))), (2, None));
        let tag = request.get_tag(UnitId(700)).unwrap();
        assert_eq!(tag, compute_tag(&[7; 16], 2, 5900));
        for (key, epoch, time_ms) in [(3, 2, 5100), (7, 1, 5100), (7, 2, 6100)] {
            assert_ne!(tag, compute_tag(&[key; 16], epoch, time_ms));
        }
        assert!(KeyRequest::decode(&body[1..]).is_none());
    }
}
