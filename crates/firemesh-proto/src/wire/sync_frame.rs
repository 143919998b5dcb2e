//! A frame with one message of reconciliation, and a credential.

use firemesh_link::frame::{FrameKind, Header, compute_mac};
use firemesh_sync::SyncMessage;
use firemesh_types::{UnitId, UnixMs};

/// `credential` is a request's tag, or what earns a record a signature check during a flood: a work
/// stamp or a tag. Otherwise it is zero.
pub fn encode_sync_frame(sender: UnitId, message: &SyncMessage, credential: u32) -> Vec<u8> {
    let kind = FrameKind::Sync;
    let header = Header { kind, sender }.encode();
    [&header[..], &message.encode(), &credential.to_be_bytes()].concat()
}

/// `body` follows the header. Returns the message and the credential.
pub fn decode_sync_body(body: &[u8]) -> Option<(SyncMessage<'_>, u32)> {
    let (message, credential) = body.split_last_chunk()?;
    Some((
        SyncMessage::decode(message)?,
        u32::from_be_bytes(*credential),
    ))
}

/// Returns whether `frame` is of a kind that only a holder of the hop key in use has a reason to send.
pub fn requires_hop_key(frame: &[u8]) -> bool {
    Header::decode(frame)
        .is_some_and(|(header, _)| !matches!(header.kind, FrameKind::Sync | FrameKind::KeyRequest))
}

/// `key` is the sender's pairwise key for the holder, and `time_ms` the full value of the request's time.
pub fn compute_request_tag(key: &[u8; 16], time_ms: UnixMs, request: &SyncMessage) -> u32 {
    compute_tag(key, time_ms as u64, &request.encode())
}

/// `key` is the sender's pairwise key for the receiver, and `record_id` that of the assembled bytes.
pub fn compute_record_tag(key: &[u8; 16], record_id: u64) -> u32 {
    compute_tag(key, record_id, &[])
}

fn compute_tag(key: &[u8; 16], context: u64, message: &[u8]) -> u32 {
    let message = [&[(FrameKind::Sync as u8) << 5], message].concat();
    let [a, b, c, d, ..] = compute_mac(key, context, &message);
    u32::from_be_bytes([a, b, c, d])
}
