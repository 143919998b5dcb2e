//! The messages of reconciliation. None needs a roster, a hop key or a time in common to be decoded.

use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_types::{KeyId, UnitId};

use crate::{Collection, Fragment, Listing, PartialRecord, Summary};

pub const MAX_UNKNOWN_KEY_COUNT: usize = 4;
/// The first byte. Those of a fragment are 1 and 2.
const STATUS: u8 = 3;
const REQUEST: u8 = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SyncMessage<'a> {
    Status(Status),
    Request(Request),
    /// One result of [`crate::encode_fragments`].
    Fragment(&'a [u8]),
}

/// What a node sends in place of a digest, if it and its neighbours may be unable to read each other.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// Only a later epoch is of use to the sender.
    pub hop_key_epoch: u32,
    /// Of the sender's own key. A receiver that knows that key to be retired sends the record.
    pub key_epoch: u16,
    /// Each of these units sends its certificate, if that has at least this key epoch.
    pub unknown_keys: Vec<KeyId>,
    /// With it, the sender answers direct requests.
    pub summary: Option<Summary>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub holder: UnitId,
    /// The low bits of the sender's time in milliseconds, which its tag covers. `None` for a direct
    /// request, which follows a status, has no tag, and is answered in frames of this kind.
    pub time: Option<u16>,
    /// The newest of which the sender holds every chunk.
    pub hop_key_epoch: u32,
    pub collection: Collection,
    pub listing: Listing,
    pub partial_record: Option<PartialRecord>,
}

impl<'a> SyncMessage<'a> {
    pub fn encode(&self) -> Vec<u8> {
        let mut writer = BitWriter::default();
        match self {
            Self::Fragment(bytes) => return bytes.to_vec(),
            Self::Status(status) => {
                writer.write_bytes(&[STATUS]);
                writer.write_unsigned(0, status.hop_key_epoch.into());
                writer.write_unsigned(0, status.key_epoch.wrapping_add(1).into());
                writer.write_unsigned(0, status.unknown_keys.len() as u64);
                for key in &status.unknown_keys {
                    writer.write_bits(u16::BITS, key.unit.0.into());
                    writer.write_unsigned(0, key.epoch.into());
                }
                writer.write_optional(status.summary.as_ref(), |writer, summary| {
                    summary.write(writer)
                });
            }
            Self::Request(request) => {
                writer.write_bytes(&[REQUEST]);
                writer.write_bits(u16::BITS, request.holder.0.into());
                writer.write_optional(request.time, |writer, time| {
                    writer.write_bits(u16::BITS, time.into())
                });
                writer.write_unsigned(0, request.hop_key_epoch.into());
                writer.write_bits(3, request.collection as u64);
                request.listing.write(&mut writer);
                writer.write_optional(request.partial_record.as_ref(), |writer, partial| {
                    writer.write_bits(u32::BITS, partial.checksum.into());
                    writer.write_bits(u8::BITS, partial.held_flags.len() as u64);
                    (partial.held_flags.iter()).for_each(|flag| writer.write_flag(*flag));
                });
            }
        }
        writer.finish()
    }

    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&kind, body) = bytes.split_first()?;
        let reader = &mut BitReader::new(body);
        let read_u16 = |reader: &mut BitReader| Some(reader.read_bits(u16::BITS)? as u16);
        let read_epoch = |reader: &mut BitReader| u16::try_from(reader.read_unsigned(0)?).ok();
        Some(match kind {
            STATUS => Self::Status(Status {
                hop_key_epoch: reader.read_unsigned(0)?.try_into().ok()?,
                key_epoch: read_epoch(reader)?.wrapping_sub(1),
                unknown_keys: (0..reader
                    .read_unsigned(0)
                    .filter(|count| *count <= MAX_UNKNOWN_KEY_COUNT as u64)?)
                    .map(|_| {
                        Some(KeyId {
                            unit: UnitId(read_u16(reader)?),
                            epoch: read_epoch(reader)?,
                        })
                    })
                    .collect::<Option<_>>()?,
                summary: reader.read_optional(Summary::read)?,
            }),
            REQUEST => Self::Request(Request {
                holder: UnitId(read_u16(reader)?),
                time: reader.read_optional(read_u16)?,
                hop_key_epoch: reader.read_unsigned(0)?.try_into().ok()?,
                collection: *Collection::ALL.get(reader.read_bits(3)? as usize)?,
                listing: Listing::read(reader)?,
                partial_record: reader.read_optional(|reader| {
                    Some(PartialRecord {
                        checksum: reader.read_bits(u32::BITS)? as u32,
                        held_flags: (0..reader.read_bits(u8::BITS)?)
                            .map(|_| reader.read_flag())
                            .collect::<Option<_>>()?,
                    })
                })?,
            }),
            _ => Fragment::decode(bytes).map(|_| Self::Fragment(bytes))?,
        })
    }
}
