//! What a node holds, in the few bytes that each of its digests carries.

use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_types::UnitId;

use crate::records::RecordDigest;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub records: RecordDigest,
    /// The units with a head. The higher of two is ahead in at least one unit.
    pub head_count: u16,
    /// A weighted sum of the silent heads' ages. At equal counts, the lower is ahead likewise.
    pub silent_lag: u64,
    /// The lowest unit of which the sender has no first certificate. `records.count` includes
    /// the units before it.
    pub first_unknown_unit: UnitId,
    /// How many of the records are proofs, and how many retire a key. Each has a deadline.
    pub urgent_counts: [u16; 2],
    /// Of the first certificates' public keys, which `records` does not cover. The slot salts it.
    pub certificate_checksum: u8,
}

impl Summary {
    /// An upper bound.
    pub fn estimate_length(&self) -> usize {
        32
    }

    pub fn write(&self, writer: &mut BitWriter) {
        // Both counts are usually equal to this one.
        let prefix_count = self.first_unknown_unit.0;
        writer.write_unsigned(10, prefix_count.into());
        writer.write_signed(0, i64::from(self.head_count) - i64::from(prefix_count));
        let records = self.records;
        let other_count = records.count.saturating_sub(prefix_count.into());
        for value in [
            records.hop_key_epoch,
            records.perimeter_version,
            other_count,
        ] {
            writer.write_unsigned(0, value.into());
        }
        if other_count > 0 {
            writer.write_bits(u32::BITS, records.checksum.into());
        }
        writer.write_unsigned(8, self.silent_lag);
        for count in self.urgent_counts {
            writer.write_unsigned(0, count.into());
        }
        writer.write_bits(u8::BITS, self.certificate_checksum.into());
    }

    pub fn read(reader: &mut BitReader) -> Option<Self> {
        let prefix_count = u16::try_from(reader.read_unsigned(10)?).ok()?;
        let head_count = reader.read_signed(0)?.checked_add(prefix_count.into())?;
        let mut read_value = || u32::try_from(reader.read_unsigned(0)?).ok();
        let (hop_key_epoch, perimeter_version, other_count) =
            (read_value()?, read_value()?, read_value()?);
        let checksum = if other_count > 0 {
            reader.read_bits(u32::BITS)? as u32
        } else {
            0
        };
        Some(Self {
            records: RecordDigest {
                hop_key_epoch,
                perimeter_version,
                count: other_count.checked_add(prefix_count.into())?,
                checksum,
            },
            head_count: head_count.try_into().ok()?,
            silent_lag: reader.read_unsigned(8)?,
            first_unknown_unit: UnitId(prefix_count),
            urgent_counts: [
                reader.read_unsigned(0)?.try_into().ok()?,
                reader.read_unsigned(0)?.try_into().ok()?,
            ],
            certificate_checksum: reader.read_bits(u8::BITS)? as u8,
        })
    }
}
