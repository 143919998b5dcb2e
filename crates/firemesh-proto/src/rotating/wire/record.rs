//! A frame with one record that the authority has signed, for a node that can use no other frame.

use firemesh_types::UnitId;

use super::{FrameKind, Header, compute_mac};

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
