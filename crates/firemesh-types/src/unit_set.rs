//! A set of units that is short on air.

use serde::{Deserialize, Serialize};

use crate::{MAX_UNIT_COUNT, UnitId};

/// A bitmap without its leading and trailing zero bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(usize, Vec<u8>)")]
pub struct UnitSet {
    first_byte_index: usize,
    bytes: Vec<u8>,
}

impl UnitSet {
    pub fn contains(&self, unit: UnitId) -> bool {
        ((unit.to_index() / 8).checked_sub(self.first_byte_index))
            .and_then(|index| self.bytes.get(index))
            .is_some_and(|byte| byte >> (unit.0 % 8) & 1 == 1)
    }

    /// By increasing id.
    pub fn iter(&self) -> impl Iterator<Item = UnitId> {
        let indexes = 8 * self.first_byte_index..8 * (self.first_byte_index + self.bytes.len());
        (indexes.map(|index| UnitId(index as u16))).filter(|unit| self.contains(*unit))
    }

    pub fn len(&self) -> usize {
        (self.bytes.iter().map(|byte| byte.count_ones() as usize)).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }
}

impl FromIterator<UnitId> for UnitSet {
    /// # Panics
    /// If a unit is not below [`MAX_UNIT_COUNT`].
    fn from_iter<Units: IntoIterator<Item = UnitId>>(units: Units) -> Self {
        let mut bytes = [0; MAX_UNIT_COUNT / 8];
        for unit in units {
            bytes[unit.to_index() / 8] |= 1 << (unit.0 % 8);
        }
        let start = bytes.iter().position(|byte| *byte != 0).unwrap_or(0);
        let end = (bytes.iter().rposition(|byte| *byte != 0)).map_or(0, |index| index + 1);
        Self {
            first_byte_index: start,
            bytes: bytes[start..end].to_vec(),
        }
    }
}

impl TryFrom<(usize, Vec<u8>)> for UnitSet {
    type Error = &'static str;

    fn try_from((first_byte_index, bytes): (usize, Vec<u8>)) -> Result<Self, Self::Error> {
        match first_byte_index.saturating_add(bytes.len()) <= MAX_UNIT_COUNT / 8 {
            true => Ok(Self {
                first_byte_index,
                bytes,
            }),
            false => Err("a unit id is out of range"),
        }
    }
}
