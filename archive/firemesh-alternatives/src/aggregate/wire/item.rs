//! What a relay's stream carries.

use firemesh_log::{HashedUpdate, Link, Scheme};
use firemesh_types::{Slot, UnitId};

use super::bundle::WireBundle;
use super::header::compute_mac;
use firemesh_log::bits::{BitReader, BitWriter};

pub const MAX_TIP_COUNT: usize = 256;
/// Marks a bundle that is not forwarded: the extra signatures of drones that fly near others.
pub const LOCAL_HOP_COUNT: u8 = 63;
pub const MAX_HOP_COUNT: u8 = LOCAL_HOP_COUNT - 1;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item<'a> {
    /// `hop_count` is 0 at the relay that made the bundle. It is a hint, for priority only.
    Bundle {
        hop_count: u8,
        bundle: WireBundle,
    },
    /// A member of the relay's record set.
    Record(&'a [u8]),
    /// A certificate from the relay's roster, which a neighbour has asked for.
    Certificate(&'a [u8]),
    Proof(&'a [u8]),
    Tips {
        salt: u32,
        tips: Vec<Tip>,
    },
}

/// An unverified claim that a segment of a unit's chain ends in this update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    pub unit: UnitId,
    pub slot: Slot,
    pub checksum: u32,
}

/// The salt is drawn after the updates were signed, so their origin cannot make two collide.
pub fn compute_tip_checksum(link: &Link, salt: u32) -> u32 {
    compute_mac(&link.hash, salt.into(), &[]) as u32
}

impl Tip {
    /// Returns whether `update` confirms or denies the tip, by itself or by its link, or `None` if
    /// it does neither.
    pub fn agrees_with(&self, update: &HashedUpdate, salt: u32) -> Option<bool> {
        let link = match update.update().previous {
            _ if update.slot() == self.slot => update.to_link(),
            Some(link) if (link.slot..update.slot()).contains(&self.slot) => link,
            _ => return None,
        };
        Some(link.slot == self.slot && compute_tip_checksum(&link, salt) == self.checksum)
    }
}

impl<'a> Item<'a> {
    /// The first byte holds the kind and the hop count, so that the rest of a bundle's encoding is
    /// usually the same from every relay.
    pub fn encode(&self, current_slot: Slot) -> Vec<u8> {
        let mut writer = BitWriter::default();
        match self {
            Self::Bundle { hop_count, bundle } => {
                writer.write_bits(8, (*hop_count).min(LOCAL_HOP_COUNT).into());
                bundle.write(&mut writer, current_slot);
            }
            Self::Record(bytes) => return [&[1 << 6], *bytes].concat(),
            Self::Certificate(bytes) => return [&[1 << 6 | 1], *bytes].concat(),
            Self::Proof(bytes) => return [&[2 << 6], *bytes].concat(),
            Self::Tips { salt, tips } => {
                writer.write_bits(8, 3 << 6);
                writer.write_bits(32, (*salt).into());
                let slots: Vec<_> = tips.iter().map(|tip| (tip.unit, tip.slot)).collect();
                write_unit_slots(&mut writer, &slots);
                tips.iter()
                    .for_each(|tip| writer.write_bits(32, tip.checksum.into()));
            }
        }
        writer.finish()
    }

    /// Returns a bundle item's hop count and the bytes after it, without parsing them.
    pub fn peek_bundle(bytes: &[u8]) -> Option<(u8, &[u8])> {
        bytes
            .split_first()
            .filter(|(first, _)| **first <= LOCAL_HOP_COUNT)
            .map(|(first, rest)| (*first, rest))
    }

    pub fn decode(bytes: &'a [u8], current_slot: Slot, scheme: Scheme) -> Option<Self> {
        let (first, rest) = bytes.split_first()?;
        let mut reader = BitReader::new(rest);
        Some(match first >> 6 {
            0 => Self::Bundle {
                hop_count: *first,
                bundle: WireBundle::read(&mut reader, current_slot, scheme)?,
            },
            1 if first & 1 == 1 => Self::Certificate(rest),
            1 => Self::Record(rest),
            2 => Self::Proof(rest),
            _ => {
                let salt = reader.read_bits(32)? as u32;
                let slots = read_unit_slots(&mut reader, MAX_TIP_COUNT)?;
                let tips = slots.into_iter().map(|(unit, slot)| {
                    Some(Tip {
                        unit,
                        slot,
                        checksum: reader.read_bits(32)? as u32,
                    })
                });
                Self::Tips {
                    salt,
                    tips: tips.collect::<Option<_>>()?,
                }
            }
        })
    }
}

/// Writes differences between neighbours, which are small when the list is sorted by slot, then unit.
pub(super) fn write_unit_slots(writer: &mut BitWriter, entries: &[(UnitId, Slot)]) {
    writer.write_unsigned(0, entries.len() as u64);
    let (mut next_index, mut previous_slot) = (0, 0);
    for (unit, slot) in entries {
        writer.write_signed(0, i64::from(unit.0) - next_index);
        writer.write_signed(0, *slot as i64 - previous_slot);
        (next_index, previous_slot) = (i64::from(unit.0) + 1, *slot as i64);
    }
}

pub(super) fn read_unit_slots(
    reader: &mut BitReader,
    max_count: usize,
) -> Option<Vec<(UnitId, Slot)>> {
    let count = reader
        .read_unsigned(0)
        .filter(|count| *count <= max_count as u64)?;
    let (mut next_index, mut slot) = (0, 0u64);
    let mut entries = Vec::with_capacity(count as usize);
    for _ in 0..count {
        let unit = UnitId(u16::try_from(next_index + reader.read_signed(0)?).ok()?);
        next_index = i64::from(unit.0) + 1;
        slot = slot
            .checked_add_signed(reader.read_signed(0)?)
            .filter(|slot| *slot < 1 << 48)?;
        entries.push((unit, slot));
    }
    Some(entries)
}
