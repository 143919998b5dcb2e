//! A listener's request to one holder, under a pairwise tag.
//!
//! Every neighbour counts a unit's requests, and anyone can forge those. So a request can also have
//! a signature, and signed ones are counted apart.

use firemesh_link::frame::{
    FrameKind, HEADER_BYTES, Header, SIGNATURE_BYTES, SLOT_BITS, compute_mac, expand_slot,
    expand_time,
};
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_replica::item::ItemId;
use firemesh_types::{Slot, UnitId, UnixMs};

use crate::wire::broadcast::MAX_DIGEST_ITEM_COUNT;

const TAG_BYTES: usize = 4;
/// In the target's field.
const SIGNED_BIT: u16 = 1 << 15;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Request {
    /// The sender appends its signature of the encoded request.
    pub is_signed: bool,
    pub is_flooded: bool,
    /// True if earlier requests have not brought an item, so that other neighbours may offer it.
    pub is_repeated: bool,
    /// The share of the holder's frames that the requester expects to receive, in eighths.
    pub delivery_eighths: u8,
    pub items: Vec<ItemId>,
    /// For a slot, the holder's parity symbols that the requester has and cannot solve yet.
    pub symbol_counts: Vec<(Slot, usize)>,
}

/// The fields of a request that are read before its tag is checked.
pub struct Envelope<'a> {
    pub target: UnitId,
    pub time_ms: UnixMs,
    message: &'a [u8],
    tag: &'a [u8; TAG_BYTES],
    /// The signed bytes and their signature.
    pub signed: Option<(&'a [u8], &'a [u8; SIGNATURE_BYTES])>,
}

impl Request {
    pub fn encode(
        &self,
        sender: UnitId,
        target: UnitId,
        time_ms: UnixMs,
        key: &[u8; 16],
    ) -> Vec<u8> {
        let kind = FrameKind::Request;
        let mut writer = BitWriter::default();
        writer.write_bytes(&Header { kind, sender }.encode());
        writer.write_bits(
            16,
            (target.0 | if self.is_signed { SIGNED_BIT } else { 0 }).into(),
        );
        writer.write_bits(16, time_ms as u64);
        writer.write_flag(self.is_flooded);
        writer.write_flag(self.is_repeated);
        writer.write_bits(4, self.delivery_eighths.into());
        writer.write_unsigned(1, self.items.len() as u64);
        for id in &self.items {
            writer.write_bits(ItemId::BITS, (*id).into());
        }
        writer.write_unsigned(0, self.symbol_counts.len() as u64);
        for &(slot, count) in &self.symbol_counts {
            writer.write_bits(SLOT_BITS, slot);
            writer.write_unsigned(4, count as u64);
        }
        let mut frame = writer.finish();
        frame.extend(&compute_mac(key, time_ms as u64, &frame)[..TAG_BYTES]);
        frame
    }
}

impl<'a> Envelope<'a> {
    pub fn decode(frame: &'a [u8], now_ms: UnixMs) -> Option<Self> {
        let target = u16::from_be_bytes(*frame.get(HEADER_BYTES..)?.first_chunk()?);
        let signed = match target & SIGNED_BIT {
            0 => None,
            _ => Some(frame.split_last_chunk()?),
        };
        let (message, tag) = signed
            .map_or(frame, |(bytes, _)| bytes)
            .split_last_chunk()?;
        let mut reader = BitReader::new(message.get(HEADER_BYTES..)?);
        Some(Self {
            signed,
            target: UnitId(reader.read_bits(16)? as u16 & !SIGNED_BIT),
            time_ms: expand_time(reader.read_bits(16)? as u16, now_ms),
            message,
            tag,
        })
    }

    pub fn is_authentic(&self, key: &[u8; 16]) -> bool {
        compute_mac(key, self.time_ms as u64, self.message)[..TAG_BYTES] == *self.tag
    }

    pub fn read_request(&self, current_slot: Slot) -> Option<Request> {
        let mut reader = BitReader::new(&self.message[HEADER_BYTES + 4..]);
        let (is_flooded, is_repeated) = (reader.read_flag()?, reader.read_flag()?);
        let delivery_eighths = reader.read_bits(4)? as u8;
        let count =
            (reader.read_unsigned(1)).filter(|count| *count <= MAX_DIGEST_ITEM_COUNT as u64)?;
        let items = (0..count)
            .map(|_| Some(reader.read_bits(ItemId::BITS)? as ItemId))
            .collect::<Option<_>>()?;
        let symbol_counts = (0..reader.read_unsigned(0)?)
            .map(|_| {
                let slot = expand_slot(reader.read_bits(SLOT_BITS)?, current_slot);
                Some((slot, reader.read_unsigned(4)? as usize))
            })
            .collect::<Option<_>>()?;
        Some(Request {
            is_signed: self.signed.is_some(),
            is_flooded,
            is_repeated,
            delivery_eighths,
            items,
            symbol_counts,
        })
    }
}
