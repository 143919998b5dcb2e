//! Digests and pulls. They are not authenticated: a false one wastes airtime and shows nothing.

use firemesh_types::{Slot, UnitId};

use crate::signed_heads::wire::{SLOT_BITS, UNIT_BITS, kind, read_slot, read_unit};
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_proto::common::records::{BUCKET_COUNT, RecordDigest};

/// Upper bounds of the encoding of one unit in a pull, and of all other fields.
const MAX_UNIT_BYTES: usize = 4;
const MAX_FIXED_BYTES: usize = 8;

#[derive(Debug, PartialEq, Eq)]
pub enum ControlFrame {
    Digest(Digest),
    Pull {
        peer: UnitId,
        units: Vec<UnitId>,
    },
    RecordPull {
        peer: UnitId,
        salt: u8,
        checksums: [u8; BUCKET_COUNT],
    },
}

/// The newest slot that `sender` holds for each of some consecutive units, in 3 to 5 bits if fresh.
#[derive(Debug, PartialEq, Eq)]
pub struct Digest {
    pub sender: UnitId,
    pub records: RecordDigest,
    /// About how many heads a second `sender` has sent in answer to pulls.
    pub load: u8,
    pub first_unit: UnitId,
    /// 0 stands for no head.
    pub head_slots: Vec<Slot>,
}

/// Returns how many units one pull may name.
pub fn compute_unit_limit(max_frame_bytes: usize) -> usize {
    (max_frame_bytes.saturating_sub(MAX_FIXED_BYTES) / MAX_UNIT_BYTES).max(1)
}

impl ControlFrame {
    pub fn encode(&self, current_slot: Slot) -> Vec<u8> {
        let (frame_kind, unit) = match self {
            Self::Digest(digest) => (kind::DIGEST, digest.sender),
            Self::Pull { peer, .. } => (kind::PULL, *peer),
            Self::RecordPull { peer, .. } => (kind::RECORD_PULL, *peer),
        };
        let mut writer = BitWriter::default();
        writer.write_bits(8, frame_kind.into());
        writer.write_bits(UNIT_BITS, unit.0.into());
        match self {
            Self::Digest(digest) => digest.write(&mut writer, current_slot),
            Self::Pull { units, .. } => writer.write_units(units),
            Self::RecordPull {
                salt, checksums, ..
            } => {
                writer.write_bytes(&[*salt]);
                writer.write_bytes(checksums);
            }
        }
        writer.finish()
    }

    pub fn decode(frame: &[u8], current_slot: Slot) -> Option<Self> {
        let (&frame_kind, body) = frame.split_first()?;
        let reader = &mut BitReader::new(body);
        let peer = read_unit(reader)?;
        match frame_kind {
            kind::DIGEST => Digest::read(reader, peer, current_slot).map(Self::Digest),
            kind::PULL => Some(Self::Pull {
                peer,
                units: reader.read_units()?,
            }),
            kind::RECORD_PULL => {
                let [salt] = reader.read_array()?;
                Some(Self::RecordPull {
                    peer,
                    salt,
                    checksums: reader.read_array()?,
                })
            }
            _ => None,
        }
    }
}

impl Digest {
    /// Drops the last units until the frame has at most `max_frame_bytes`, or only one is left.
    pub fn truncate_to_fit(&mut self, current_slot: Slot, max_frame_bytes: usize) {
        loop {
            let mut writer = BitWriter::default();
            self.write(&mut writer, current_slot);
            if writer.finish().len() + MAX_FIXED_BYTES <= max_frame_bytes
                || self.head_slots.len() <= 1
            {
                return;
            }
            self.head_slots.truncate(self.head_slots.len() * 3 / 4);
        }
    }

    fn write(&self, writer: &mut BitWriter, current_slot: Slot) {
        let RecordDigest {
            hop_key_epoch,
            perimeter_version,
            count,
            checksum,
        } = self.records;
        writer.write_bits(SLOT_BITS, current_slot);
        writer.write_bits(8, self.load.into());
        for value in [
            hop_key_epoch,
            perimeter_version,
            count,
            self.first_unit.0.into(),
            self.head_slots.len() as u32,
        ] {
            writer.write_unsigned(0, value.into());
        }
        if count > 0 {
            writer.write_bits(32, checksum.into());
        }
        for &slot in &self.head_slots {
            let age = current_slot.saturating_sub(slot);
            writer.write_unsigned(2, if slot == 0 { 0 } else { age + 1 });
        }
    }

    fn read(reader: &mut BitReader, sender: UnitId, current_slot: Slot) -> Option<Self> {
        let sender_slot = read_slot(reader, current_slot)?;
        let load = reader.read_bits(8)? as u8;
        let mut read_value = || u32::try_from(reader.read_unsigned(0)?).ok();
        let (hop_key_epoch, perimeter_version, count) =
            (read_value()?, read_value()?, read_value()?);
        let (first_unit, unit_count) = (UnitId(read_value()?.try_into().ok()?), read_value()?);
        let checksum = if count > 0 {
            reader.read_bits(32)? as u32
        } else {
            0
        };
        let read_head_slot = |_| match reader.read_unsigned(2)? {
            0 => Some(0),
            code => sender_slot.checked_sub(code - 1),
        };
        Some(Self {
            sender,
            load,
            records: RecordDigest {
                hop_key_epoch,
                perimeter_version,
                count,
                checksum,
            },
            first_unit,
            head_slots: (0..unit_count).map(read_head_slot).collect::<Option<_>>()?,
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_set, vec};
    use proptest::prelude::*;

    use super::*;
    use crate::signed_heads::wire::decode_head;
    use crate::testing::get_property_config;

    const SLOT: Slot = 3_600_000_000;

    proptest! {
        #![proptest_config(get_property_config())]

        #[test]
        fn digest_round_trips_and_fits(ages in vec(prop::option::of(0..1_u64 << 24), 1..900), count in 0..3_u32) {
            let mut digest = Digest {
                sender: UnitId(8191),
                records: RecordDigest { hop_key_epoch: 2, perimeter_version: 1, count, checksum: count * 77 },
                load: 200,
                first_unit: UnitId(300),
                head_slots: ages.iter().map(|age| age.map_or(0, |age| SLOT - age)).collect(),
            };
            digest.truncate_to_fit(SLOT, 300);
            let frame = ControlFrame::Digest(digest);
            let bytes = frame.encode(SLOT);
            prop_assert!(bytes.len() <= 300);
            prop_assert_eq!(ControlFrame::decode(&bytes, SLOT + 1), Some(frame));
        }

        #[test]
        fn pull_round_trips_and_fits(units in btree_set(0..8192_u16, 1..=compute_unit_limit(200))) {
            let frame = ControlFrame::Pull { peer: UnitId(5), units: units.into_iter().map(UnitId).collect() };
            let bytes = frame.encode(SLOT);
            prop_assert!(bytes.len() <= 200);
            prop_assert_eq!(ControlFrame::decode(&bytes, SLOT), Some(frame));
        }

        #[test]
        fn random_bytes_decode_to_a_bounded_frame_or_none(frame_kind in kind::HEADS..=kind::RECORD_PULL, body in vec(any::<u8>(), 0..200)) {
            let frame = [&[frame_kind], &body[..]].concat();
            if let Some(ControlFrame::Digest(digest)) = ControlFrame::decode(&frame, SLOT) {
                prop_assert!(digest.head_slots.len() <= 8 * body.len());
            }
            let mut remainder = &body[..];
            if decode_head(&mut remainder, SLOT).is_some() {
                prop_assert!(remainder.len() + 64 < body.len());
            }
        }
    }
}
