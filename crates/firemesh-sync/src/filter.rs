//! The ids that a requester holds, in about a byte each.

use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_types::mix_pair;

/// A salted Golomb-coded set. It contains one in 128 of the ids that were not put in.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecordFilter {
    salt: u8,
    /// The filter says nothing of ids that are not congruent to `salt` modulo this.
    part_count: u8,
    /// In increasing order.
    values: Vec<u64>,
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

    pub fn write(&self, writer: &mut BitWriter) {
        writer.write_bytes(&[self.salt, self.part_count]);
        writer.write_unsigned(2, self.values.len() as u64);
        let mut previous = 0;
        for &value in &self.values {
            writer.write_unsigned(Self::ORDER, value - std::mem::replace(&mut previous, value));
        }
    }

    pub fn read(reader: &mut BitReader) -> Option<Self> {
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
