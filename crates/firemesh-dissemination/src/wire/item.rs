//! The unit of dissemination. An item fits one frame, and is named by a hash of its bytes.

use firemesh_link::frame::SIGNATURE_BYTES;
use firemesh_log::{Certificate, Identity};
use firemesh_replica::item::{BUNDLE, ItemId};
use firemesh_sync::records::compute_record_id;
pub use firemesh_sync::{Fragment, encode_fragments};
use firemesh_types::{Slot, UnitId};

/// What a notice adds to its content.
pub const NOTICE_OVERHEAD_BYTES: usize = 11 + SIGNATURE_BYTES;

const RECORD: u8 = 1;
const PROOF: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item<'a> {
    /// The result of [`firemesh_log::encode_bundle`].
    Bundle(&'a [u8]),
    Fragment(Fragment<'a>),
    Notice(Notice<'a>),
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::FromRepr)]
#[repr(u8)]
pub enum NoticeKind {
    /// Short hashes of runs.
    Fingerprints = 3,
    /// An encoded bundle that may conflict with another.
    Evidence,
    /// An inventory of slots in which the author lacked units that have now returned.
    GapInventory,
    /// Fingerprints that are not urgent. They are spaced apart, so that neither kind delays the other.
    BackgroundFingerprints,
    /// What the author holds in a range of slots.
    Inventory,
    /// The uptime in milliseconds of an author whose receiver has never given it the time.
    NoTime,
    /// Evidence that another node has published already, but perhaps only to this one.
    BackgroundEvidence,
}

/// The lowest bit is set for a notice, so that a listener knows the kind before it asks.
pub fn compute_item_id(bytes: &[u8]) -> ItemId {
    let is_notice = bytes.first().is_some_and(|kind| *kind > PROOF);
    (compute_record_id(bytes) >> ItemId::BITS) as ItemId & !1 | ItemId::from(is_notice)
}

pub fn is_notice_id(id: ItemId) -> bool {
    id & 1 == 1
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
            RECORD | PROOF => Fragment::decode(bytes).map(Self::Fragment),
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
