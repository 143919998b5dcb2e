//! Variable-length bit codes. A reader returns `None` for input that is cut short or out of range.

use firemesh_types::{MAX_UNIT_COUNT, UnitId};

/// Longest accepted Exp-Golomb prefix, which keeps sums of decoded values far from overflow.
const MAX_CODE_BITS: u32 = 56;
/// The bits that a 64-bit load yields at any bit offset, rounded down to whole bytes.
const WINDOW_BITS: u32 = 56;

/// Writes the most significant bit first.
pub struct BitWriter {
    bytes: Vec<u8>,
    /// Its low `pending_width` bits follow `bytes`.
    pending: u128,
    /// Below 64.
    pending_width: u32,
}

impl Default for BitWriter {
    fn default() -> Self {
        Self {
            bytes: Vec::with_capacity(256),
            pending: 0,
            pending_width: 0,
        }
    }
}

impl BitWriter {
    #[inline]
    pub fn write_flag(&mut self, flag: bool) {
        self.write_bits(1, flag.into());
    }

    /// Writes the low `width` bits of `value`. `width` is below 64.
    #[inline]
    pub fn write_bits(&mut self, width: u32, value: u64) {
        self.pending = self.pending << (width % 64) | u128::from(value & ((1 << width) - 1));
        self.pending_width += width;
        if self.pending_width >= u64::BITS {
            self.pending_width -= u64::BITS;
            let word = (self.pending >> self.pending_width) as u64;
            self.bytes.extend_from_slice(&word.to_be_bytes());
        }
    }

    /// Writes a flag, then the value if there is one.
    pub fn write_optional<T>(&mut self, value: Option<T>, write: impl FnOnce(&mut Self, T)) {
        self.write_flag(value.is_some());
        if let Some(value) = value {
            write(self, value);
        }
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) {
        for chunk in bytes.chunks(WINDOW_BITS as usize / 8) {
            let word = (chunk.iter()).fold(0, |word, byte| word << 8 | u64::from(*byte));
            self.write_bits(8 * chunk.len() as u32, word);
        }
    }

    /// Writes `value` one bits, then a zero bit unless `value` equals `limit`.
    #[inline]
    pub fn write_unary(&mut self, value: u32, limit: u32) {
        let terminator_width = u32::from(value < limit);
        self.write_bits(value + terminator_width, u64::MAX << terminator_width);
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
        let word = (self.pending << (u64::BITS - self.pending_width)) as u64;
        let byte_count = self.pending_width.div_ceil(8) as usize;
        self.bytes.extend(&word.to_be_bytes()[..byte_count]);
        self.bytes
    }
}

#[derive(Clone)]
pub struct BitReader<'a> {
    bytes: &'a [u8],
    /// The bits consumed. It never exceeds the bits of `bytes`.
    position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, position: 0 }
    }

    #[inline]
    pub fn read_flag(&mut self) -> Option<bool> {
        Some(self.read_bits(1)? == 1)
    }

    /// `width` is at most 64.
    #[inline]
    pub fn read_bits(&mut self, width: u32) -> Option<u64> {
        let high_width = width.saturating_sub(WINDOW_BITS);
        let high_bits = match high_width {
            0 => 0,
            _ => self.read_window(high_width)?,
        };
        Some(high_bits << WINDOW_BITS | self.read_window(width - high_width)?)
    }

    pub fn read_array<const LENGTH: usize>(&mut self) -> Option<[u8; LENGTH]> {
        let mut bytes = [0; LENGTH];
        self.fill_bytes(&mut bytes).map(|()| bytes)
    }

    pub fn read_bytes(&mut self, byte_count: usize) -> Option<Vec<u8>> {
        let mut bytes = vec![0; byte_count];
        self.fill_bytes(&mut bytes).map(|()| bytes)
    }

    /// `limit` is at most 56.
    #[inline]
    pub fn read_unary(&mut self, limit: u32) -> Option<u32> {
        debug_assert!(limit <= WINDOW_BITS);
        let value = self.peek_window().leading_ones().min(limit);
        self.skip_bits(value + u32::from(value < limit))?;
        Some(value)
    }

    #[inline]
    pub fn read_unsigned(&mut self, order: u32) -> Option<u64> {
        let width = order + self.read_unary(MAX_CODE_BITS)?;
        if width >= MAX_CODE_BITS {
            return None;
        }
        Some((1 << width | self.read_window(width)?) - (1 << order))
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
        // Each unit takes at least one bit, which bounds the allocation by the input's length.
        let mut units = Vec::with_capacity(count.min(8 * self.bytes.len() as u64) as usize);
        for _ in 0..count {
            let index = next_index + self.read_unsigned(order)?;
            next_index = index + 1;
            units.push((index < MAX_UNIT_COUNT as u64).then_some(UnitId(index as u16))?);
        }
        Some(units)
    }

    /// Skips the padding up to a byte boundary and returns the remaining bytes.
    pub fn into_remainder(self) -> &'a [u8] {
        &self.bytes[self.position.div_ceil(8)..]
    }

    fn fill_bytes(&mut self, bytes: &mut [u8]) -> Option<()> {
        for chunk in bytes.chunks_mut(WINDOW_BITS as usize / 8) {
            chunk.copy_from_slice(&self.peek_window().to_be_bytes()[..chunk.len()]);
            self.skip_bits(8 * chunk.len() as u32)?;
        }
        Some(())
    }

    #[inline]
    fn read_window(&mut self, width: u32) -> Option<u64> {
        let value = self.peek_window().unbounded_shr(u64::BITS - width);
        self.skip_bits(width).map(|()| value)
    }

    /// Returns at least [`WINDOW_BITS`] next bits, left-aligned, with zeros past the end.
    #[inline]
    fn peek_window(&self) -> u64 {
        let rest = &self.bytes[self.position / 8..];
        let window = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 8];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        u64::from_be_bytes(window) << (self.position % 8)
    }

    #[inline]
    fn skip_bits(&mut self, width: u32) -> Option<()> {
        let position = self.position + width as usize;
        (position <= 8 * self.bytes.len()).then(|| self.position = position)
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
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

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
        fn fields_match_a_reference_writer_and_a_truncated_one_is_refused(
            fields in prop::collection::vec((0u32..64, any::<u64>()), 0..40),
        ) {
            use bitstream_io::{BigEndian, BitWrite};
            let mut writer = BitWriter::default();
            let mut reference = bitstream_io::BitWriter::<_, BigEndian>::new(Vec::new());
            for &(width, value) in &fields {
                writer.write_bits(width, value);
                reference.write_var(width, value % (1 << width)).unwrap();
            }
            reference.byte_align().unwrap();
            let bytes = writer.finish();
            prop_assert_eq!(&bytes, &reference.into_writer());
            let mut reader = BitReader::new(&bytes);
            for (width, value) in fields {
                prop_assert_eq!(reader.read_bits(width), Some(value % (1 << width)));
            }
            prop_assert_eq!(reader.read_bits(8), None);
        }

        #[test]
        fn truncated_values_expand(reference in 128u64..1 << 40, distance in -128i64..128) {
            let value = reference.wrapping_add_signed(distance);
            prop_assert_eq!(expand_truncated(value & 0xff, 8, reference), value);
        }
    }
}
