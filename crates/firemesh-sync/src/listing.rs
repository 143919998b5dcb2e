//! What a requester holds of one collection.

use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_types::{Slot, UnitId, mix_pair};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Listing {
    /// The ids of the held records.
    Filter(RecordFilter),
    /// The ranges of units without a first certificate: a start, an exclusive end, and so on, by
    /// increasing unit. The last range may have no end.
    MissingUnits(Vec<UnitId>),
    /// The slots of the silent heads, by increasing unit. Slot 0 stands for no head.
    Heads(Vec<(UnitId, Slot)>),
}

impl Listing {
    /// Returns how many such requests cover the collection.
    pub fn get_part_count(&self) -> u8 {
        match self {
            Self::Filter(filter) => filter.part_count,
            _ => 1,
        }
    }

    /// Lists the `heads` that fit `max_bytes`, cyclically from `first_unit`, which becomes the first
    /// unit that is left out. A unit without a head takes about two bits.
    pub fn from_heads(
        mut heads: Vec<(UnitId, Slot)>,
        first_unit: &mut UnitId,
        max_bytes: usize,
    ) -> Self {
        let first_index = heads.partition_point(|(unit, _)| unit < first_unit);
        heads.rotate_left(first_index);
        let mut head_count = heads.len();
        loop {
            let mut listed = heads[..head_count].to_vec();
            listed.sort_unstable();
            let (listing, mut writer) = (Self::Heads(listed), BitWriter::default());
            listing.write(&mut writer);
            let byte_count = writer.finish().len();
            if byte_count <= max_bytes {
                *first_unit = heads.get(head_count).map_or(*first_unit, |(unit, _)| *unit);
                return listing;
            }
            head_count = head_count * max_bytes / byte_count;
        }
    }

    pub(crate) fn write(&self, writer: &mut BitWriter) {
        match self {
            Self::Filter(filter) => {
                writer.write_bits(2, 0);
                filter.write(writer);
            }
            Self::MissingUnits(bounds) => {
                writer.write_bits(2, 1);
                writer.write_units(bounds);
            }
            Self::Heads(heads) => {
                writer.write_bits(2, 2);
                writer.write_units(&Vec::from_iter(heads.iter().map(|(unit, _)| *unit)));
                // Units fall silent together, so each slot is coded against the one before.
                let mut previous = 0;
                for &(_, slot) in heads {
                    writer.write_optional((slot > 0).then_some(slot as i64), |writer, slot| {
                        writer.write_signed(1, slot - std::mem::replace(&mut previous, slot));
                    });
                }
            }
        }
    }

    pub(crate) fn read(reader: &mut BitReader) -> Option<Self> {
        match reader.read_bits(2)? {
            0 => RecordFilter::read(reader).map(Self::Filter),
            1 => reader.read_units().map(Self::MissingUnits),
            2 => {
                let (units, mut previous) = (reader.read_units()?, 0i64);
                let read_head = |unit| {
                    let slot = reader.read_optional(|reader| {
                        previous = previous.checked_add(reader.read_signed(1)?)?;
                        Slot::try_from(previous).ok().filter(|slot| *slot > 0)
                    })?;
                    Some((unit, slot.unwrap_or(0)))
                };
                (units.into_iter().map(read_head).collect::<Option<_>>()).map(Self::Heads)
            }
            _ => None,
        }
    }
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

impl RecordFilter {
    const ORDER: u32 = 7;

    /// A larger set is split into parts of about `max_bytes`, of which `salt` selects one.
    pub fn new(ids: &[u64], salt: u8, max_bytes: usize) -> Self {
        let mut filter = Self {
            salt,
            part_count: ids.len().div_ceil(max_bytes * 3 / 4).clamp(1, 255) as u8,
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
