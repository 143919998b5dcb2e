//! What a node holds, in the few bytes that each of its digests carries.

use std::cmp::Ordering;

use firemesh_log::bits::{BitReader, BitWriter};

use crate::Collection;

/// By collection. `Greater` means that the neighbour holds something that this node lacks.
pub type Orderings = [Ordering; Collection::COUNT];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct State {
    /// The newest hop key epoch of which every chunk is held, or the perimeter's version.
    pub version: u32,
    pub count: u32,
    /// Of the records' ids under `Summary::salt`. It is 0 if `count` is.
    pub checksum: u16,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// It changes with each slot, so that a collision hides a difference only once.
    pub salt: u8,
    /// By collection, without `Heads`.
    pub states: [State; Collection::COUNT - 1],
    /// The units with a head. The higher of two is ahead in at least one unit.
    pub head_count: u16,
    /// A weighted sum of the silent heads' ages. At equal counts, the lower is ahead likewise.
    pub silent_lag: u64,
}

impl Summary {
    pub fn get_state(&self, collection: Collection) -> State {
        self.states[collection as usize]
    }

    /// Of two different sets at least one is `Greater` than the other, so repeated requests converge.
    /// `own` has the same salt.
    pub fn compare(&self, own: &Self) -> Orderings {
        Collection::ALL.map(|collection| {
            if collection == Collection::Heads {
                return (self.head_count, own.silent_lag).cmp(&(own.head_count, self.silent_lag));
            }
            let (state, own) = (self.get_state(collection), own.get_state(collection));
            let ordering = (state.version, state.count).cmp(&(own.version, own.count));
            ordering.then((state.checksum != own.checksum).cmp(&false))
        })
    }

    pub fn estimate_length(&self) -> usize {
        let mut writer = BitWriter::default();
        self.write(&mut writer);
        writer.finish().len()
    }

    pub fn write(&self, writer: &mut BitWriter) {
        writer.write_bits(u8::BITS, self.salt.into());
        for state in self.states {
            writer.write_optional(
                Some(state).filter(|state| state.count > 0),
                |writer, state| {
                    writer.write_unsigned(0, state.version.into());
                    writer.write_unsigned(4, (state.count - 1).into());
                    writer.write_bits(u16::BITS, state.checksum.into());
                },
            );
        }
        // Usually every unit has a head.
        let unit_count = self.get_state(Collection::Certificates).count;
        writer.write_signed(0, i64::from(self.head_count) - i64::from(unit_count));
        writer.write_unsigned(8, self.silent_lag);
    }

    pub fn read(reader: &mut BitReader) -> Option<Self> {
        let mut summary = Self {
            salt: reader.read_bits(u8::BITS)? as u8,
            ..Self::default()
        };
        for state in &mut summary.states {
            if reader.read_flag()? {
                *state = State {
                    version: reader.read_unsigned(0)?.try_into().ok()?,
                    count: reader.read_unsigned(4)?.checked_add(1)?.try_into().ok()?,
                    checksum: reader.read_bits(u16::BITS)? as u16,
                };
            }
        }
        let unit_count = summary.get_state(Collection::Certificates).count;
        let head_count = reader.read_signed(0)?.checked_add(unit_count.into())?;
        summary.head_count = head_count.try_into().ok()?;
        summary.silent_lag = reader.read_unsigned(8)?;
        Some(summary)
    }
}
