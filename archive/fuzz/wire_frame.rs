//! The frame and item parsers of `aggregate`, without the admission that precedes them in a node.
#![no_main]

use firemesh_alternatives::aggregate::wire::announce::{Announce, Envelope};
use firemesh_alternatives::aggregate::wire::direct::Direct;
use firemesh_alternatives::aggregate::wire::header::{FrameKind, Header};
use firemesh_alternatives::aggregate::wire::item::Item;
use firemesh_alternatives::aggregate::wire::key_request::KeyRequest;
use firemesh_alternatives::aggregate::wire::pull::Pull;
use firemesh_alternatives::aggregate::wire::stream_frame::StreamFrame;
use firemesh_alternatives::aggregate::wire::uplink::Uplink;
use firemesh_fuzz::fleet::{FIRST_SLOT, FLEET, START_MS};
use firemesh_log::Scheme;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for scheme in [Scheme::Aggregate, Scheme::HalfAggregate] {
        Item::decode(bytes, FIRST_SLOT, scheme);
        parse_frame(bytes, scheme);
    }
});

fn parse_frame(frame: &[u8], scheme: Scheme) -> Option<()> {
    let (header, body) = Header::decode(frame)?;
    let certificate = &FLEET.honest[0].certificate;
    match header.kind {
        FrameKind::Uplink => {
            let uplink = Uplink::decode(&header, body, FIRST_SLOT, scheme)?;
            uplink.run.resolve(uplink.slot, certificate, None)?;
        }
        FrameKind::Direct => {
            let direct = Direct::decode(&header, body, FIRST_SLOT, scheme)?;
            if let Direct::Update { slot, run, .. } = direct {
                run.resolve(slot, certificate, None)?;
            }
        }
        FrameKind::Stream => _ = StreamFrame::decode(&header, body, START_MS)?,
        FrameKind::Announce => {
            Announce::decode(&header, &Envelope::decode(&header, frame, START_MS)?)?;
        }
        FrameKind::Pull => _ = Pull::decode(&header, body, START_MS)?,
        FrameKind::KeyRequest => _ = KeyRequest::decode(body)?,
        // `log_formats` covers records.
        FrameKind::Record => {}
    }
    Some(())
}
