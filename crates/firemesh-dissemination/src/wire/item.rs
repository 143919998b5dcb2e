//! The unit of dissemination. An item fits one frame, and is named by a hash of its bytes.

use firemesh_link::frame::{SIGNATURE_BYTES, compute_mac};
use firemesh_log::bits::{BitReader, BitWriter};
use firemesh_log::{Certificate, Identity};
use firemesh_replica::item::{BUNDLE, ItemId};
use firemesh_sync::records::compute_record_id;
use firemesh_types::{KeyId, Slot, UnitId, UpdateHash};

/// What a notice adds to its content.
pub const NOTICE_OVERHEAD_BYTES: usize = 11 + SIGNATURE_BYTES;
const FRAGMENT_OVERHEAD_BYTES: usize = 7;
const FINGERPRINT_BITS: u32 = 12;

const RECORD: u8 = 1;
const PROOF: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item<'a> {
    /// The result of [`firemesh_log::encode_bundle`].
    Bundle(&'a [u8]),
    Fragment(Fragment<'a>),
    Notice(Notice<'a>),
}

/// A part of an encoded record or proof, or of a silent head that exceeds a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment<'a> {
    pub is_proof: bool,
    /// Of the whole.
    pub checksum: u32,
    pub index: u8,
    pub count: u8,
    pub data: &'a [u8],
}

/// A step in the search for forks, which its author signs so that it can be rate-limited.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Notice<'a> {
    pub author: UnitId,
    pub slot: Slot,
    pub kind: NoticeKind,
    pub content: &'a [u8],
    message: &'a [u8],
    signature: &'a [u8; SIGNATURE_BYTES],
}

/// What a notice's content is. The value is the item's first byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum NoticeKind {
    /// [`Tips`].
    Tips = 3,
    /// An encoded bundle that contradicts a tip.
    Evidence,
    /// [`super::coverage::Coverage`].
    Coverage,
    /// The same, but not urgent. It is spaced apart, so that neither kind delays the other.
    BackgroundCoverage,
    /// [`super::inventory::Inventory`].
    Inventory,
    /// The uptime in milliseconds of an author whose receiver has never given it the time.
    NoTime,
}

/// Fingerprints of the last updates of some runs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tips {
    /// Chosen after the updates were signed, so that no signer can aim at a collision.
    pub salt: u32,
    /// In increasing order of units.
    pub tips: Vec<(KeyId, Slot, u16)>,
}

/// The lowest bit is set for a notice, so that a listener knows the kind before it asks.
pub fn compute_item_id(bytes: &[u8]) -> ItemId {
    let is_notice = bytes.first().is_some_and(|kind| *kind > PROOF);
    (compute_record_id(bytes) >> ItemId::BITS) as ItemId & !1 | ItemId::from(is_notice)
}

pub fn is_notice_id(id: ItemId) -> bool {
    id & 1 == 1
}

/// Returns the items that carry `bytes`, each of at most `max_length` bytes.
pub fn encode_fragments(is_proof: bool, bytes: &[u8], max_length: usize) -> Vec<Vec<u8>> {
    let count = bytes
        .len()
        .div_ceil(max_length - FRAGMENT_OVERHEAD_BYTES)
        .max(1);
    let (kind, checksum) = (
        [RECORD, PROOF][usize::from(is_proof)],
        compute_item_id(bytes),
    );
    (bytes.chunks(bytes.len().div_ceil(count).max(1)).enumerate())
        .map(|(index, data)| {
            [
                &[kind, index as u8, count as u8][..],
                &checksum.to_be_bytes(),
                data,
            ]
            .concat()
        })
        .collect()
}

pub fn encode_notice(identity: &Identity, slot: Slot, kind: NoticeKind, content: &[u8]) -> Vec<u8> {
    let mut bytes = vec![kind as u8];
    bytes.extend(identity.certificate.key.unit.0.to_be_bytes());
    bytes.extend(slot.to_be_bytes());
    bytes.extend(content);
    // No frame starts with such a byte, so the signature fits no frame.
    bytes.extend(identity.sign_frame(&bytes));
    bytes
}

impl<'a> Item<'a> {
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&kind, body) = bytes.split_first()?;
        match kind {
            BUNDLE => Some(Self::Bundle(body)),
            RECORD | PROOF => {
                let (&[index, count], body) = body.split_first_chunk()?;
                let (checksum, data) = body.split_first_chunk()?;
                (index < count).then_some(Self::Fragment(Fragment {
                    is_proof: kind == PROOF,
                    checksum: u32::from_be_bytes(*checksum),
                    index,
                    count,
                    data,
                }))
            }
            _ => {
                let (message, signature) = bytes.split_last_chunk()?;
                let (author, body) = message.get(1..)?.split_first_chunk()?;
                let (slot, content) = body.split_first_chunk()?;
                Some(Self::Notice(Notice {
                    author: UnitId(u16::from_be_bytes(*author)),
                    slot: Slot::from_be_bytes(*slot),
                    kind: NoticeKind::from_repr(kind)?,
                    content,
                    message,
                    signature,
                }))
            }
        }
    }
}

impl Notice<'_> {
    pub fn is_signed_by(&self, certificate: &Certificate) -> bool {
        certificate.verify_frame(self.message, self.signature)
    }
}

impl Tips {
    pub const MEAN_TIP_BYTES: usize = 2;

    /// `hash_suffixes` is from [`firemesh_log::Run::combine_hash_suffixes`].
    pub fn compute_fingerprint(salt: u32, hash: &UpdateHash, hash_suffixes: u128) -> u16 {
        let [high, low, ..] = compute_mac(hash, salt.into(), &hash_suffixes.to_le_bytes());
        u16::from_be_bytes([high, low]) >> (u16::BITS - FINGERPRINT_BITS)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut writer = BitWriter::default();
        writer.write_bits(u32::BITS, self.salt.into());
        writer.write_unsigned(3, self.tips.len() as u64);
        let (mut previous_unit, mut previous_slot) = (0, 0);
        for &(key, slot, fingerprint) in &self.tips {
            writer.write_unsigned(1, (key.unit.0 - previous_unit).into());
            writer.write_unsigned(0, key.epoch.into());
            writer.write_signed(0, slot as i64 - previous_slot);
            writer.write_bits(FINGERPRINT_BITS, fingerprint.into());
            (previous_unit, previous_slot) = (key.unit.0, slot as i64);
        }
        writer.finish()
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let mut reader = BitReader::new(bytes);
        let salt = reader.read_bits(u32::BITS)? as u32;
        let (count, mut unit, mut slot) = (reader.read_unsigned(3)?, 0u16, 0 as Slot);
        let read_tip = |_| {
            unit = unit.checked_add(reader.read_unsigned(1)?.try_into().ok()?)?;
            let epoch = reader.read_unsigned(0)?.try_into().ok()?;
            slot = slot.checked_add_signed(reader.read_signed(0)?)?;
            let fingerprint = reader.read_bits(FINGERPRINT_BITS)? as u16;
            Some((
                KeyId {
                    unit: UnitId(unit),
                    epoch,
                },
                slot,
                fingerprint,
            ))
        };
        let tips = (0..count).map(read_tip).collect::<Option<_>>()?;
        Some(Self { salt, tips })
    }
}
