//! A request to one relay for what the sender lacks.

use firemesh_types::{KeyId, Slot, UnitId, UnixMs};

use super::header::{FrameKind, Header, append_tag};
use super::item::{read_unit_slots, write_unit_slots};
use firemesh_log::bits::{BitReader, BitWriter, expand_truncated};
use firemesh_proto::common::records::BUCKET_COUNT;

pub const MAX_HEAD_COUNT: usize = 1024;
pub const MAX_MEMBER_COUNT: usize = 48;
pub const MAX_LIST_LENGTH: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Pull {
    /// Must grow from one pull to the next, which defeats replays.
    pub time_ms: UnixMs,
    /// The sender has seen forgeries in the relay's name.
    pub requests_signatures: bool,
    /// The sender has no substitute for this relay, which must not retire.
    pub is_dependent: bool,
    pub nack: Option<Nack>,
    /// Asks for each unit's updates after this slot. Slot 0 means that the sender holds none.
    pub heads: Vec<(UnitId, Slot)>,
    /// Asks for the self-contained form of the bundle that holds this update.
    pub bundles: Vec<(UnitId, Slot)>,
    /// Asks for that bundle with only this member in its explicit form.
    pub members: Vec<(UnitId, Slot)>,
    pub certificates: Vec<KeyId>,
    /// Asks for the records in each bucket whose checksum differs. The salt is the low byte of `time_ms`.
    pub record_checksums: Option<[u8; BUCKET_COUNT]>,
}

/// Asks for repair symbols.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Nack {
    /// The low byte of the index of the last frame that the sender heard.
    pub frame_index: u8,
    /// The low 16 bits of the number of the first symbol that the sender lacks.
    pub first_missing: u16,
    pub deficit: u8,
}

impl Pull {
    pub fn encode(&self, sender: UnitId, send_key: &[u8; 16]) -> Vec<u8> {
        let mut writer = BitWriter::default();
        writer.write_bits(16, self.time_ms as u64);
        if let Some(nack) = &self.nack {
            writer.write_bits(8, nack.frame_index.into());
            writer.write_bits(16, nack.first_missing.into());
            writer.write_bits(5, nack.deficit.min(31).into());
        }
        write_unit_slots(&mut writer, &self.heads);
        write_unit_slots(&mut writer, &self.bundles);
        write_unit_slots(&mut writer, &self.members);
        write_unit_slots(
            &mut writer,
            &self
                .certificates
                .iter()
                .map(|key| (key.unit, key.epoch.into()))
                .collect::<Vec<_>>(),
        );
        self.record_checksums
            .iter()
            .for_each(|checksums| writer.write_bytes(checksums));
        let flags = [
            self.requests_signatures,
            self.is_dependent,
            self.nack.is_some(),
            self.record_checksums.is_some(),
            false,
        ];
        append_tag(
            Header {
                kind: FrameKind::Pull,
                flags,
                sender,
            }
            .encode(&writer.finish()),
            send_key,
            self.time_ms as u64,
        )
    }

    pub fn peek_time_ms(body: &[u8], now_ms: UnixMs) -> Option<UnixMs> {
        Some(expand_truncated(
            u16::from_be_bytes(*body.first_chunk()?).into(),
            16,
            now_ms as u64,
        ) as UnixMs)
    }

    pub fn decode(header: &Header, body: &[u8], now_ms: UnixMs) -> Option<Self> {
        let [
            requests_signatures,
            is_dependent,
            has_nack,
            has_checksums,
            _,
        ] = header.flags;
        let time_ms = Self::peek_time_ms(body, now_ms)?;
        let mut reader = BitReader::new(&body[2..]);
        let mut nack = None;
        if has_nack {
            nack = Some(Nack {
                frame_index: reader.read_bits(8)? as u8,
                first_missing: reader.read_bits(16)? as u16,
                deficit: reader.read_bits(5)? as u8,
            });
        }
        let heads = read_unit_slots(&mut reader, MAX_HEAD_COUNT)?;
        let bundles = read_unit_slots(&mut reader, MAX_LIST_LENGTH)?;
        let members = read_unit_slots(&mut reader, MAX_MEMBER_COUNT)?;
        let certificates = read_unit_slots(&mut reader, MAX_LIST_LENGTH)?
            .into_iter()
            .map(|(unit, epoch)| {
                Some(KeyId {
                    unit,
                    epoch: epoch.try_into().ok()?,
                })
            })
            .collect::<Option<_>>()?;
        let record_checksums = if has_checksums {
            Some(reader.read_array()?)
        } else {
            None
        };
        Some(Self {
            time_ms,
            requests_signatures,
            is_dependent,
            nack,
            heads,
            bundles,
            members,
            certificates,
            record_checksums,
        })
    }
}
