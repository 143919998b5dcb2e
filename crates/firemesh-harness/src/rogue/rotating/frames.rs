//! Reads frames without checking a tag, a token or a signature.

use firemesh_dissemination::wire::broadcast::{Broadcast, ReceiverTags};
use firemesh_dissemination::wire::item::Item;
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_link::frame::{FrameKind, Header, SIGNATURE_BYTES, Stamp};
use firemesh_log::{Bundle, decode_bundle, decode_bundle_header, encode_bundle};
use firemesh_proto::Output;
use firemesh_replica::item::encode_bundle_item;
use firemesh_types::{KeyId, Slot, UnitId};

use super::transmitter::EVERY_DUTY;
use crate::rogue::behavior::Context;

/// Returns the frame that `output` transmits.
pub fn get_frame(output: &Output) -> Option<&[u8]> {
    match output {
        Output::Transmit { frame, .. } => Some(frame),
        _ => None,
    }
}

pub fn decode_broadcast<'a>(
    context: &Context,
    frame: &'a [u8],
) -> Option<(Broadcast<'a>, ReceiverTags<'a>)> {
    let (stamp, body) = Stamp::decode(strip_header(frame, FrameKind::Broadcast)?)?;
    if let Some(mut broadcast) =
        Broadcast::decode_unsigned(stamp, body, context.get_unix_ms(), context.get_slot())
    {
        broadcast.duty_mask = EVERY_DUTY;
        return Some((broadcast, ReceiverTags::decode(&ReceiverTags::EMPTY)?.0));
    }
    let (tags, body) = ReceiverTags::decode(body)?;
    let (body, _) = body.split_last_chunk::<SIGNATURE_BYTES>()?;
    Some((Broadcast::decode(stamp, body, context.get_slot())?, tags))
}

pub fn decode_uplink(context: &Context, frame: &[u8]) -> Option<Bundle> {
    strip_header(frame, FrameKind::Uplink)?;
    let certificate = context.find_certificate(Header::decode(frame)?.0.sender)?;
    Uplink::decode(frame, context.get_slot())?.read_bundle(certificate.clone())
}

pub fn decode_item(context: &Context, item: &[u8]) -> Option<Bundle> {
    let Item::Bundle(bytes) = Item::decode(item)? else {
        return None;
    };
    let resolve = |key: KeyId| {
        context
            .find_certificate(key.unit)
            .filter(|found| found.key == key)
            .cloned()
    };
    decode_bundle(bytes, resolve).ok()
}

/// Returns the slot and the members of an item that is a bundle.
pub fn peek_item(item: &[u8]) -> Option<(Slot, Vec<KeyId>)> {
    let Item::Bundle(bytes) = Item::decode(item)? else {
        return None;
    };
    decode_bundle_header(bytes).map(|header| (header.slot, header.keys))
}

pub fn encode_item(bundle: &Bundle) -> Vec<u8> {
    encode_bundle_item(&encode_bundle(bundle))
}

pub fn replace_sender(frame: &[u8], sender: UnitId) -> Option<Vec<u8>> {
    let (header, body) = Header::decode(frame)?;
    Some([&Header { sender, ..header }.encode(), body].concat())
}

fn strip_header(frame: &[u8], kind: FrameKind) -> Option<&[u8]> {
    let (header, body) = Header::decode(frame)?;
    (header.kind == kind).then_some(body)
}
