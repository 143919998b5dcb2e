//! An origin's signed run, with a pairwise tag for each collector. The first tag is the primary's.

use std::sync::Arc;

use firemesh_link::frame::{FrameKind, HEADER_BYTES, Header, SLOT_BITS, compute_mac, expand_slot};
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_log::{Bundle, Certificate, read_body, write_body};
use firemesh_types::Slot;

const TAG_BYTES: usize = 3;

pub struct Uplink<'a> {
    pub slot: Slot,
    /// Asks the collector to tag its broadcasts.
    pub is_flooded: bool,
    /// The frame without its tags.
    message: &'a [u8],
    tags: &'a [u8],
}

impl<'a> Uplink<'a> {
    /// `bundle` has one member, and `keys` one to three elements.
    pub fn encode(bundle: &Bundle, is_flooded: bool, keys: &[[u8; 16]]) -> Vec<u8> {
        let header = Header {
            kind: FrameKind::Uplink,
            sender: bundle.runs()[0].certificate.key.unit,
        };
        let mut writer = BitWriter::default();
        writer.write_bytes(&header.encode());
        writer.write_bits(2, keys.len() as u64);
        writer.write_bits(SLOT_BITS, bundle.slot());
        writer.write_flag(is_flooded);
        let mut frame = write_body(writer, bundle);
        let message_length = frame.len();
        for (index, key) in keys.iter().enumerate() {
            let mac = compute_mac(key, bundle.slot(), &frame[..message_length]);
            frame.extend(&mac[index * TAG_BYTES..][..TAG_BYTES]);
        }
        frame
    }

    pub fn decode(frame: &'a [u8], current_slot: Slot) -> Option<Self> {
        let mut reader = BitReader::new(frame.get(HEADER_BYTES..)?);
        let tag_length = reader.read_bits(2)? as usize * TAG_BYTES;
        let (message, tags) = frame.split_at(frame.len().checked_sub(tag_length)?);
        Some(Self {
            slot: expand_slot(reader.read_bits(SLOT_BITS)?, current_slot),
            is_flooded: reader.read_flag()?,
            message,
            tags,
        })
    }

    /// Returns the index of the tag that was made with `key`.
    pub fn find_tag(&self, key: &[u8; 16]) -> Option<usize> {
        let mac = compute_mac(key, self.slot, self.message);
        std::iter::zip(self.tags.chunks(TAG_BYTES), mac.chunks(TAG_BYTES))
            .position(|(tag, expected)| tag == expected)
    }

    /// Returns `None` unless the run is self-contained: listeners blame the sender of any other.
    pub fn read_bundle(&self, certificate: Arc<Certificate>) -> Option<Bundle> {
        let mut reader = BitReader::new(self.message.get(HEADER_BYTES..)?);
        reader.read_bits(2 + SLOT_BITS + 1)?;
        read_body(reader, self.slot, vec![certificate])
            .filter(|bundle| bundle.runs()[0].updates[0].opens_run())
    }
}
