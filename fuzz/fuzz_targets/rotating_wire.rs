//! The parsers of `rotating`, without the admission that precedes them in a node. What decodes
//! must survive a round trip.
#![no_main]

use firemesh_dissemination::wire::broadcast::{Broadcast, ReceiverTags, is_unsigned};
use firemesh_dissemination::wire::item::Item;
use firemesh_dissemination::wire::parity::{MAX_UNKNOWN_SYMBOL_COUNT, count_symbols, solve_items};
use firemesh_dissemination::wire::request::Envelope;
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_fuzz::fleet::{FIRST_SLOT, FLEET, START_MS};
use firemesh_link::frame::{FrameKind, HEADER_BYTES, Header, Stamp};
use firemesh_proto::wire::fingerprints::Fingerprints;
use firemesh_proto::wire::inventory::Inventory;

use firemesh_types::UnitId;

const KEY: [u8; 16] = [0; 16];

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Some(Item::Notice(notice)) = Item::decode(bytes) {
        if let Some(fingerprints) = Fingerprints::decode(notice.content) {
            assert_eq!(
                Fingerprints::decode(&fingerprints.encode()),
                Some(fingerprints)
            );
        }
        if let Some(inventory) = Inventory::decode(notice.content) {
            assert_eq!(Inventory::decode(&inventory.encode()), Some(inventory));
        }
    }
    check_frame(bytes);
});

fn check_frame(frame: &[u8]) -> Option<()> {
    let (Header { kind, sender }, body) = Header::decode(frame)?;
    match kind {
        FrameKind::Uplink => {
            let read_bundle = |frame| {
                let uplink = Uplink::decode(frame, FIRST_SLOT)?;
                uplink.find_tag(&KEY);
                uplink.read_bundle(FLEET.honest[0].certificate.clone())
            };
            let bundle = read_bundle(frame)?;
            let encoded = Uplink::encode(&bundle, false, None, &[KEY]);
            assert_eq!(read_bundle(&encoded), Some(bundle));
        }
        FrameKind::Broadcast if is_unsigned(frame) => {
            let (stamp, body) = Stamp::decode(body)?;
            let broadcast = Broadcast::decode_unsigned(stamp, body, START_MS, FIRST_SLOT)?;
            let body = &broadcast.encode_unsigned(sender, stamp)[HEADER_BYTES + Stamp::BYTES..];
            assert_eq!(
                Broadcast::decode_unsigned(stamp, body, START_MS, FIRST_SLOT),
                Some(broadcast)
            );
        }
        FrameKind::Broadcast => {
            let (stamp, broadcast) = decode_broadcast(frame)?;
            let encoded = broadcast.encode_message(sender, stamp, &ReceiverTags::EMPTY);
            assert_eq!(decode_broadcast(&encoded), Some((stamp, broadcast.clone())));
            let parity = broadcast.parity?;
            let lengths = parity.window.iter().map(|(_, length)| *length);
            if lengths.map(count_symbols).sum::<usize>() <= MAX_UNKNOWN_SYMBOL_COUNT {
                solve_items(&parity.window.clone(), &[parity]);
            }
        }
        FrameKind::Request => {
            let read_request = |frame| Envelope::decode(frame, START_MS)?.read_request(FIRST_SLOT);
            let request = read_request(frame)?;
            let mut encoded = request.encode(sender, sender, START_MS, &KEY);
            if request.is_signed {
                encoded.extend([0; 64]);
            }
            assert_eq!(read_request(&encoded), Some(request));
        }
        // `log_formats` covers records, and `rotating_node` the rest.
        _ => {}
    }
    Some(())
}

fn decode_broadcast(message: &[u8]) -> Option<(Stamp, Broadcast<'_>)> {
    let (stamp, body) = Stamp::decode(&message[HEADER_BYTES..])?;
    let (tags, body) = ReceiverTags::decode(body)?;
    tags.get_tag(UnitId(stamp.sequence));
    Some((stamp, Broadcast::decode(stamp, body, FIRST_SLOT)?))
}
