//! A request to one holder for records and silent heads, under a pairwise tag.

use firemesh_link::frame::{FrameKind, HEADER_BYTES, Header, compute_mac, expand_time};
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_replica::item::ItemId;
use firemesh_sync::RecordFilter;
use firemesh_types::{Slot, UnitId, UnixMs};

const TAG_BYTES: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SyncRequest {
    pub target: UnitId,
    pub time_ms: UnixMs,
    /// With `records`: the fragments that the sender lacks of the perimeter.
    pub fragment_ids: Vec<ItemId>,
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

impl SyncRequest {
    pub fn lacks_certificate(&self, unit: UnitId) -> bool {
        (self.certificate_bounds).partition_point(|bound| *bound <= unit) % 2 == 1
    }

    pub fn encode(&self, sender: UnitId, key: &[u8; 16]) -> Vec<u8> {
        let kind = FrameKind::Sync;
        let mut writer = BitWriter::default();
        writer.write_bytes(&Header { kind, sender }.encode());
        writer.write_bits(16, self.target.0.into());
        writer.write_bits(16, self.time_ms as u64);
        writer.write_unsigned(0, self.fragment_ids.len() as u64);
        for id in &self.fragment_ids {
            writer.write_bits(ItemId::BITS, (*id).into());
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
        frame.extend(&compute_mac(key, self.time_ms as u64, &frame)[..TAG_BYTES]);
        frame
    }

    pub fn decode(frame: &[u8], now_ms: UnixMs) -> Option<Self> {
        let mut reader = BitReader::new(frame.get(HEADER_BYTES..)?);
        let target = UnitId(reader.read_bits(16)? as u16);
        let time_ms = expand_time(reader.read_bits(16)? as u16, now_ms);
        let fragment_ids = (0..reader.read_unsigned(0)?)
            .map(|_| Some(reader.read_bits(ItemId::BITS)? as ItemId))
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
        Some(Self {
            target,
            time_ms,
            fragment_ids,
            records,
            hop_key_epoch,
            certificates,
            heads,
            certificate_bounds,
        })
    }

    /// `frame` is the one that this request was decoded from.
    pub fn is_authentic(&self, frame: &[u8], key: &[u8; 16]) -> bool {
        (frame.split_last_chunk::<TAG_BYTES>()).is_some_and(|(message, tag)| {
            compute_mac(key, self.time_ms as u64, message)[..TAG_BYTES] == *tag
        })
    }
}

/// Returns the encoded length of `SyncRequest::heads`.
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
