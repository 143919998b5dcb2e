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
use firemesh_types::{Slot, UnitId, UnixMs, mix_pair};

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
    /// Asks for the records that are not in this set, other than first certificates.
    pub records: Option<RecordFilter>,
    /// With `records`: the newest hop key of which the sender holds every chunk.
    pub hop_key_epoch: u32,
    /// Asks for a first certificate whose fingerprint is not in this set.
    pub certificates: Option<RecordFilter>,
    /// Asks for newer heads of these silent units, by increasing unit. Slot 0 stands for no head.
    pub heads: Vec<(UnitId, Slot)>,
    /// Asks for the first certificates of ranges of units: a start, an exclusive end, and so on, by
    /// increasing unit. The last range may have no end.
    pub certificate_bounds: Vec<UnitId>,
}

/// A salted Golomb-coded set. It contains one in 128 of the ids that were not put in.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordFilter {
    salt: u8,
    /// The filter says nothing of ids that are not congruent to `salt` modulo this.
    part_count: u8,
    /// In increasing order.
    values: Vec<u64>,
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

impl RecordFilter {
    const ORDER: u32 = 7;
    const MAX_VALUE_COUNT: usize = 300;

    pub fn new(ids: &[u64], salt: u8) -> Self {
        let mut filter = Self {
            salt,
            part_count: ids.len().div_ceil(Self::MAX_VALUE_COUNT).clamp(1, 255) as u8,
            values: Vec::new(),
        };
        let ids = Vec::from_iter(ids.iter().filter(|id| filter.is_in_part(**id)));
        filter.values = (ids.iter().map(|id| filter.hash_id(**id, ids.len()))).collect();
        filter.values.sort_unstable();
        filter
    }

    /// True only for an id that was not put in.
    pub fn is_missing(&self, id: u64) -> bool {
        let value = self.hash_id(id, self.values.len());
        self.is_in_part(id) && self.values.binary_search(&value).is_err()
    }

    fn is_in_part(&self, id: u64) -> bool {
        id % u64::from(self.part_count) == u64::from(self.salt % self.part_count)
    }

    fn hash_id(&self, id: u64, count: usize) -> u64 {
        mix_pair(id, self.salt.into()) % ((count.max(1) as u64) << Self::ORDER)
    }

    fn write(&self, writer: &mut BitWriter) {
        writer.write_bytes(&[self.salt, self.part_count]);
        writer.write_unsigned(2, self.values.len() as u64);
        let mut previous = 0;
        for &value in &self.values {
            writer.write_unsigned(Self::ORDER, value - std::mem::replace(&mut previous, value));
        }
    }

    fn read(reader: &mut BitReader) -> Option<Self> {
        let [salt, part_count] = reader.read_array().filter(|bytes| bytes[1] > 0)?;
        let (count, mut value) = (reader.read_unsigned(2)?, 0u64);
        let read_value = |_| {
            value = value.checked_add(reader.read_unsigned(Self::ORDER)?)?;
            Some(value)
        };
        Some(Self {
            salt,
            part_count,
            values: (0..count).map(read_value).collect::<Option<_>>()?,
        })
    }
}

impl Request {
    pub fn lacks_certificate(&self, unit: UnitId) -> bool {
        (self.certificate_bounds).partition_point(|bound| *bound <= unit) % 2 == 1
    }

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
        writer.write_optional(self.records.as_ref(), |writer, filter| {
            filter.write(writer);
            writer.write_unsigned(0, self.hop_key_epoch.into());
        });
        writer.write_optional(self.certificates.as_ref(), |writer, filter| {
            filter.write(writer)
        });
        write_heads(&mut writer, &self.heads);
        writer.write_units(&self.certificate_bounds);
        let mut frame = writer.finish();
        frame.extend(&compute_mac(key, time_ms as u64, &frame)[..TAG_BYTES]);
        frame
    }
}

/// Returns the encoded length of `Request::heads`.
pub fn count_head_bytes(heads: &[(UnitId, Slot)]) -> usize {
    let mut writer = BitWriter::default();
    write_heads(&mut writer, heads);
    writer.finish().len()
}

fn write_heads(writer: &mut BitWriter, heads: &[(UnitId, Slot)]) {
    writer.write_units(&Vec::from_iter(heads.iter().map(|(unit, _)| *unit)));
    // Units fall silent together, so each slot is coded against the one before.
    let mut previous = 0;
    for &(_, slot) in heads {
        writer.write_optional((slot > 0).then_some(slot as i64), |writer, slot| {
            writer.write_signed(1, slot - std::mem::replace(&mut previous, slot));
        });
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
        let records = reader.read_optional(RecordFilter::read)?;
        let hop_key_epoch = match records {
            Some(_) => reader.read_unsigned(0)?.try_into().ok()?,
            None => 0,
        };
        let certificates = reader.read_optional(RecordFilter::read)?;
        let mut previous = 0i64;
        let heads = (reader.read_units()?.into_iter())
            .map(|unit| {
                let slot = reader.read_optional(|reader| {
                    previous = previous.checked_add(reader.read_signed(1)?)?;
                    Slot::try_from(previous).ok()
                })?;
                Some((unit, slot.unwrap_or(0)))
            })
            .collect::<Option<_>>()?;
        let certificate_bounds = reader.read_units()?;
        Some(Request {
            is_signed: self.signed.is_some(),
            is_flooded,
            is_repeated,
            delivery_eighths,
            items,
            symbol_counts,
            records,
            hop_key_epoch,
            certificates,
            heads,
            certificate_bounds,
        })
    }
}
