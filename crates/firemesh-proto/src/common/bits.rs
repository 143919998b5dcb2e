//! Variable-length bit codes. A reader returns `None` for input that is cut short or out of range.

use bitstream_io::{BigEndian, BitRead, BitWrite};
use firemesh_types::{MAX_UNIT_COUNT, UnitId};

/// Longest accepted Exp-Golomb prefix, which keeps sums of decoded values far from overflow.
const MAX_CODE_BITS: u32 = 56;
const INFALLIBLE: &str = "a write of a value that fits its width to a Vec cannot fail";

pub struct BitWriter(bitstream_io::BitWriter<Vec<u8>, BigEndian>);

impl Default for BitWriter {
    fn default() -> Self {
        Self(bitstream_io::BitWriter::new(Vec::with_capacity(256)))
    }
}

impl BitWriter {
    pub fn write_flag(&mut self, flag: bool) {
        self.0.write_bit(flag).expect(INFALLIBLE);
    }

    /// Writes the low `width` bits of `value`. `width` is below 64.
    pub fn write_bits(&mut self, width: u32, value: u64) {
        self.0
            .write_var(width, value & ((1 << width) - 1))
            .expect(INFALLIBLE);
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) {
        self.0.write_bytes(bytes).expect(INFALLIBLE);
    }

    /// Writes `value` one bits, then a zero bit unless `value` equals `limit`.
    pub fn write_unary(&mut self, value: u32, limit: u32) {
        self.write_bits(value, u64::MAX);
        if value < limit {
            self.write_flag(false);
        }
    }

    /// Writes an Exp-Golomb code of the given order.
    pub fn write_unsigned(&mut self, order: u32, value: u64) {
        let shifted = value + (1 << order);
        let width = shifted.ilog2();
        self.write_unary(width - order, u32::MAX);
        self.write_bits(width, shifted);
    }

    pub fn write_signed(&mut self, order: u32, value: i64) {
        self.write_unsigned(order, ((value << 1) ^ (value >> 63)) as u64);
    }

    /// Writes strictly increasing units as gaps, in the code order that is shortest for them.
    pub fn write_units(&mut self, units: &[UnitId]) {
        self.write_unsigned(1, units.len() as u64);
        let Some(last) = units.last() else { return };
        let mean_gap = (last.to_index() + 1 - units.len()) / units.len();
        let order = (mean_gap * 2 / 3).max(1).ilog2().min(7);
        self.write_bits(3, order.into());
        let mut next_index = 0;
        for unit in units {
            self.write_unsigned(order, (unit.to_index() - next_index) as u64);
            next_index = unit.to_index() + 1;
        }
    }

    /// Pads to a byte boundary with zero bits.
    pub fn finish(mut self) -> Vec<u8> {
        self.0.byte_align().expect(INFALLIBLE);
        self.0.into_writer()
    }
}

pub struct BitReader<'a>(bitstream_io::BitReader<&'a [u8], BigEndian>);

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bitstream_io::BitReader::new(bytes))
    }

    pub fn read_flag(&mut self) -> Option<bool> {
        self.0.read_bit().ok()
    }

    pub fn read_bits(&mut self, width: u32) -> Option<u64> {
        self.0.read_var(width).ok()
    }

    pub fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        let mut bytes = [0; LENGTH];
        self.0.read_bytes(&mut bytes).ok().map(|()| bytes)
    }

    pub fn read_bytes(&mut self, length: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; length];
        self.0.read_bytes(&mut bytes).ok().map(|()| bytes)
    }

    pub fn read_unary(&mut self, limit: u32) -> Option<u32> {
        let mut value = 0;
        while value < limit && self.read_flag()? {
            value += 1;
        }
        Some(value)
    }

    pub fn read_unsigned(&mut self, order: u32) -> Option<u64> {
        let width = order + self.read_unary(MAX_CODE_BITS)?;
        if width >= MAX_CODE_BITS {
            return None;
        }
        Some((1 << width | self.read_bits(width)?) - (1 << order))
    }

    pub fn read_signed(&mut self, order: u32) -> Option<i64> {
        let value = self.read_unsigned(order)? as i64;
        Some((value >> 1) ^ -(value & 1))
    }

    /// Reads a flag, then the value if the flag is set.
    pub fn read_optional<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Option<T>,
    ) -> Option<Option<T>> {
        if self.read_flag()? {
            read(self).map(Some)
        } else {
            Some(None)
        }
    }

    pub fn read_units(&mut self) -> Option<Vec<UnitId>> {
        let count = self.read_unsigned(1)?;
        if count == 0 {
            return Some(Vec::new());
        }
        let order = self.read_bits(3)? as u32;
        let mut next_index = 0;
        (0..count)
            .map(|_| {
                let index = next_index + self.read_unsigned(order)?;
                next_index = index + 1;
                (index < MAX_UNIT_COUNT as u64).then_some(UnitId(index as u16))
            })
            .collect()
    }

    /// Skips the padding up to a byte boundary and returns the remaining bytes.
    pub fn into_remainder(self) -> &'a [u8] {
        self.0.into_reader()
    }
}

/// Returns the value nearest to `reference` whose low `width` bits are `low_bits`.
pub fn expand_truncated(low_bits: u64, width: u32, reference: u64) -> u64 {
    let unused_bits = 64 - width;
    let distance = (low_bits.wrapping_sub(reference) << unused_bits) as i64 >> unused_bits;
    reference.checked_add_signed(distance).unwrap_or(low_bits)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(crate::testing::get_property_config())]

        #[test]
        fn codes_round_trip(
            order in 0u32..9,
            value in -(1i64 << 50)..1 << 50,
            indexes in prop::collection::btree_set(0u16..8192, 0..200),
        ) {
            let units: Vec<_> = indexes.into_iter().map(UnitId).collect();
            let mut writer = BitWriter::default();
            writer.write_signed(order, value);
            writer.write_units(&units);
            let bytes = [writer.finish(), vec![7]].concat();
            let mut reader = BitReader::new(&bytes);
            prop_assert_eq!(reader.read_signed(order), Some(value));
            prop_assert_eq!(reader.read_units(), Some(units));
            prop_assert_eq!(reader.into_remainder(), [7]);
        }

        #[test]
        fn truncated_values_expand(reference in 128u64..1 << 40, distance in -128i64..128) {
            let value = reference.wrapping_add_signed(distance);
            prop_assert_eq!(expand_truncated(value & 0xff, 8, reference), value);
        }
    }
}
