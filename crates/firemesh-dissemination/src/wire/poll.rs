//! A collector's list of the origins whose runs of one slot it holds. It has a token and no
//! signature, because a false one costs at most a repeat.

use firemesh_link::frame::{FrameKind, Header, SLOT_BITS, Stamp, expand_slot};
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_types::{Slot, UnitId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Poll {
    pub slot: Slot,
    /// In increasing order.
    pub received: Vec<UnitId>,
}

impl Poll {
    pub fn encode(&self, sender: UnitId, stamp: Stamp) -> Vec<u8> {
        let kind = FrameKind::Poll;
        let mut frame = Header { kind, sender }.encode().to_vec();
        stamp.write(&mut frame);
        let mut writer = BitWriter::default();
        writer.write_bits(SLOT_BITS, self.slot);
        writer.write_flag(false); // Reserved.
        writer.write_units(&self.received);
        frame.extend(writer.finish());
        frame
    }

    /// `body` follows the stamp.
    pub fn decode(body: &[u8], current_slot: Slot) -> Option<Self> {
        let mut reader = BitReader::new(body);
        let slot = expand_slot(reader.read_bits(SLOT_BITS)?, current_slot);
        reader.read_flag()?; // Reserved.
        Some(Self {
            slot,
            received: reader.read_units()?,
        })
    }
}
