//! A collector's list of the origins whose runs of one slot it holds. It needs no signature, because
//! a false one costs at most a repeat, or the time until a backup bundles the run.

use firemesh_link::frame::{SLOT_BITS, expand_slot};
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_types::{Ms, Slot, UnitId};

const ROUND_TRIP_BITS: u32 = 10;
const ROUND_TRIP_STEP_MS: Ms = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Poll {
    pub slot: Slot,
    /// An uplink that was sent this long before the poll's time, and is not in `received`, is lost.
    /// `None` if the collector has measured no uplink.
    pub round_trip_ms: Option<Ms>,
    /// In increasing order.
    pub received: Vec<UnitId>,
}

impl Poll {
    pub fn measure_length(&self) -> usize {
        let mut writer = BitWriter::default();
        self.write(&mut writer);
        writer.finish().len()
    }

    /// It rounds `round_trip_ms` up to a step.
    pub fn write(&self, writer: &mut BitWriter) {
        writer.write_bits(SLOT_BITS, self.slot);
        writer.write_optional(self.round_trip_ms, |writer, round_trip_ms| {
            let step_count = (round_trip_ms as u64).div_ceil(ROUND_TRIP_STEP_MS as u64);
            writer.write_bits(ROUND_TRIP_BITS, step_count.min((1 << ROUND_TRIP_BITS) - 1));
        });
        writer.write_units(&self.received);
    }

    pub fn read(reader: &mut BitReader, current_slot: Slot) -> Option<Self> {
        Some(Self {
            slot: expand_slot(reader.read_bits(SLOT_BITS)?, current_slot),
            round_trip_ms: reader.read_optional(|reader| {
                Some(reader.read_bits(ROUND_TRIP_BITS)? as Ms * ROUND_TRIP_STEP_MS)
            })?,
            received: reader.read_units()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trip_ms_is_rounded_up_and_saturates() {
        for (round_trip_ms, expected_ms) in [(0, 0), (1, 4), (4, 4), (4093, 4092), (Ms::MAX, 4092)]
        {
            let poll = Poll {
                round_trip_ms: Some(round_trip_ms),
                ..Poll::default()
            };
            let mut writer = BitWriter::default();
            poll.write(&mut writer);
            let decoded = Poll::read(&mut BitReader::new(&writer.finish()), 0).unwrap();
            assert_eq!(decoded.round_trip_ms, Some(expected_ms));
        }
    }
}
