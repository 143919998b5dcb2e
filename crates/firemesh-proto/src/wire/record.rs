//! A frame with one record that the authority has signed, for a node that can use no other frame.

use firemesh_dissemination::wire::item::Item;
use firemesh_link::frame::{FrameKind, Header, compute_mac};
use firemesh_replica::item::ItemId;
use firemesh_types::{KeyId, UnitId};

/// These replace a record's first byte, which is its version.
const PERIMETER_OFFER: u8 = 0x82;
const PERIMETER_REQUEST: u8 = 0x83;
const PERIMETER_FRAGMENT: u8 = 0x84;
const MAX_MISSING_ID_BYTES: usize = 64;

/// A step in the transfer of a perimeter from a node whose broadcasts are dropped. Nothing authenticates it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PerimeterFrame<'a> {
    /// `key` is the sender's.
    Offer { key: KeyId, version: u32 },
    /// Without `missing_ids`, it is for all fragments.
    Request {
        holder: UnitId,
        missing_ids: Vec<ItemId>,
    },
    /// An encoded item.
    Fragment(&'a [u8]),
}

impl<'a> PerimeterFrame<'a> {
    pub fn encode(&self, sender: UnitId) -> Vec<u8> {
        let kind = FrameKind::Record;
        let mut frame = Header { kind, sender }.encode().to_vec();
        match self {
            Self::Offer { key, version } => {
                frame.push(PERIMETER_OFFER);
                frame.extend(key.epoch.to_be_bytes());
                frame.extend(version.to_be_bytes());
            }
            Self::Request {
                holder,
                missing_ids,
            } => {
                frame.push(PERIMETER_REQUEST);
                frame.extend(holder.0.to_be_bytes());
                frame.extend(missing_ids.iter().flat_map(|id| id.to_be_bytes()));
            }
            Self::Fragment(item) => {
                frame.push(PERIMETER_FRAGMENT);
                frame.extend(*item);
            }
        }
        frame
    }

    /// `body` follows the header. Returns `None` for any other record frame.
    pub fn decode(sender: UnitId, body: &'a [u8]) -> Option<Self> {
        match body {
            [PERIMETER_OFFER, high, low, version @ ..] => Some(Self::Offer {
                key: KeyId {
                    unit: sender,
                    epoch: u16::from_be_bytes([*high, *low]),
                },
                version: u32::from_be_bytes(version.try_into().ok()?),
            }),
            [PERIMETER_REQUEST, high, low, ids @ ..] if ids.len() <= MAX_MISSING_ID_BYTES => {
                let (ids, rest) = ids.as_chunks();
                rest.is_empty().then(|| Self::Request {
                    holder: UnitId(u16::from_be_bytes([*high, *low])),
                    missing_ids: ids.iter().copied().map(ItemId::from_be_bytes).collect(),
                })
            }
            [PERIMETER_FRAGMENT, item @ ..] => {
                matches!(Item::decode(item)?, Item::Fragment(_)).then_some(Self::Fragment(item))
            }
            _ => None,
        }
    }
}

/// `credential` earns the record a signature check during a flood. It is a work stamp, the result
/// of [`compute_record_tag`], or zero.
pub fn encode_record_frame(sender: UnitId, record: &[u8], credential: u32) -> Vec<u8> {
    let kind = FrameKind::Record;
    [
        &Header { kind, sender }.encode()[..],
        record,
        &credential.to_be_bytes(),
    ]
    .concat()
}

/// `body` follows the header. Returns the record and the credential.
pub fn decode_record_body(body: &[u8]) -> Option<(&[u8], u32)> {
    let (record, credential) = body.split_last_chunk()?;
    Some((record, u32::from_be_bytes(*credential)))
}

/// Returns whether `frame` is of a kind that only a holder of the hop key in use has a reason to send.
pub fn requires_hop_key(frame: &[u8]) -> bool {
    Header::decode(frame).is_some_and(|(header, _)| {
        !matches!(header.kind, FrameKind::Record | FrameKind::KeyRequest)
    })
}

/// `key` is the sender's pairwise key for the receiver.
pub fn compute_record_tag(key: &[u8; 16], record_id: u64) -> u32 {
    let [a, b, c, d, ..] = compute_mac(key, record_id, &[(FrameKind::Record as u8) << 5]);
    u32::from_be_bytes([a, b, c, d])
}
