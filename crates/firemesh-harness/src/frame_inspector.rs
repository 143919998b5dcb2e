//! Tells the record what a frame carries. It is the only part of the tracer that knows the protocol.

use firemesh_check::record::{Content, FramePart};
use firemesh_dissemination::wire::broadcast::{Broadcast, ReceiverTags, is_unsigned};
use firemesh_dissemination::wire::item::{Item, compute_item_id};
use firemesh_dissemination::wire::parity::Parity;
use firemesh_dissemination::wire::request::Envelope;
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_link::frame::{FrameKind, Header, SIGNATURE_BYTES, Stamp};
use firemesh_log::decode_bundle_header;
use firemesh_proto::wire::sync_frame::decode_sync_body;
use firemesh_replica::item::split_bundle_item;
use firemesh_sync::SyncMessage;
use firemesh_types::{Slot, UnixMs};

/// Returns the parts of `frame`, which is on air at `now_ms`, in `current_slot`. A frame that has
/// none, or that does not decode, is accounted by its `FrameType`.
pub fn list_frame_parts(frame: &[u8], now_ms: UnixMs, current_slot: Slot) -> Vec<FramePart> {
    decode_parts(frame, now_ms, current_slot).unwrap_or_default()
}

fn decode_parts(frame: &[u8], now_ms: UnixMs, current_slot: Slot) -> Option<Vec<FramePart>> {
    let (header, body) = Header::decode(frame)?;
    let content = match header.kind {
        FrameKind::Uplink => Content::Uplink {
            unit: header.sender,
            slot: Uplink::decode(frame, current_slot)?.slot,
        },
        FrameKind::Request => {
            let envelope = Envelope::decode(frame, now_ms)?;
            Content::Request {
                target: envelope.target,
                ids: envelope.read_request(current_slot)?.items,
            }
        }
        FrameKind::Broadcast => return decode_broadcast(frame, body, now_ms, current_slot),
        FrameKind::KeyRequest => Content::KeyRequest,
        FrameKind::Sync if matches!(decode_sync_body(body)?.0, SyncMessage::Status(_)) => {
            Content::KeyRequest
        }
        _ => return None,
    };
    Some(vec![create_part(frame.len(), content)])
}

fn decode_broadcast(
    frame: &[u8],
    body: &[u8],
    now_ms: UnixMs,
    current_slot: Slot,
) -> Option<Vec<FramePart>> {
    let (stamp, body) = Stamp::decode(body)?;
    let mut parts = Vec::new();
    let broadcast = if is_unsigned(frame) {
        Broadcast::decode_unsigned(stamp, body, now_ms, current_slot)?
    } else {
        parts.push(create_part(SIGNATURE_BYTES, Content::Signature));
        let (message, _) = (ReceiverTags::decode(body)?.1).split_last_chunk::<SIGNATURE_BYTES>()?;
        Broadcast::decode(stamp, message, current_slot)?
    };
    for poll in &broadcast.polls {
        let content = Content::Poll {
            slot: poll.slot,
            units: poll.received.clone(),
        };
        parts.push(create_part(poll.measure_length(), content));
    }
    for bytes in &broadcast.items {
        parts.push(create_part(bytes.len(), describe_item(bytes)?));
    }
    if let Some(parity) = &broadcast.parity {
        let ids = parity.window.iter().map(|&(id, _)| id).collect();
        let content = match parity.is_live {
            true => Content::Parity { ids },
            false => Content::Record,
        };
        let length = parity.symbols.len() + Parity::estimate_window_length(parity.window.len());
        parts.push(create_part(length, content));
    }
    if let Some(digest) = broadcast.digest.clone() {
        // A digest is not aligned to bytes, so its length is what it adds to a frame.
        let sender = Header::decode(frame)?.0.sender;
        let [without, with] = [None, Some(digest)].map(|digest| {
            let broadcast = Broadcast {
                digest,
                ..Broadcast::default()
            };
            broadcast.encode_message(sender, stamp, &[]).len()
        });
        parts.push(create_part(with - without, Content::Digest));
    }
    Some(parts)
}

fn describe_item(bytes: &[u8]) -> Option<Content> {
    Some(match Item::decode(bytes)? {
        Item::Bundle(_) => {
            let header = decode_bundle_header(split_bundle_item(bytes).1)?;
            Content::Bundle {
                id: compute_item_id(bytes),
                slot: header.slot,
                units: header.keys.iter().map(|key| key.unit).collect(),
            }
        }
        Item::Fragment(_) => Content::Record,
        Item::Notice(_) => Content::Notice,
    })
}

fn create_part(length: usize, content: Content) -> FramePart {
    FramePart {
        byte_count: length as u32,
        content,
    }
}
