//! What a rogue learns by listening: which relays are in range, and their newest frames.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_alternatives::aggregate::wire::announce::{Announce, Envelope};
use firemesh_alternatives::aggregate::wire::header::{FrameKind, Header};
use firemesh_proto::Output;
use firemesh_types::{Monotonic, UnitId};
use rand::seq::IteratorRandom;

use crate::rogue::behavior::Context;

const RELAY_TIMEOUT: Duration = Duration::from_millis(1500);
/// Random junk almost never has a time this close to the present.
const MAX_ANNOUNCE_AGE_MS: u64 = 2000;

#[derive(Default)]
pub struct Observer {
    /// Honest relays only, so the roster bounds both maps.
    pub relays: BTreeMap<UnitId, HeardRelay>,
    send_keys: BTreeMap<UnitId, [u8; 16]>,
}

pub struct HeardRelay {
    pub announce: Announce,
    pub announce_frame: Vec<u8>,
    /// Empty until one is heard.
    pub stream_frame: Vec<u8>,
    announced_at: Monotonic,
}

impl Observer {
    /// Returns the header of a frame that an honest relay sent as a relay.
    pub fn observe_frame(&mut self, context: &Context, frame: &[u8]) -> Option<Header> {
        self.relays
            .retain(|_, relay| context.now - relay.announced_at < RELAY_TIMEOUT);
        let (header, _) = Header::decode(frame)?;
        if header.kind == FrameKind::Stream {
            frame.clone_into(&mut self.relays.get_mut(&header.sender)?.stream_frame);
            return Some(header);
        }
        let announce =
            decode_announce(context, frame).filter(|announce| announce.relay.is_some())?;
        if !context.situation.honest_neighbours.contains(&header.sender) {
            return None;
        }
        let stream_frame = self
            .relays
            .remove(&header.sender)
            .map(|relay| relay.stream_frame)
            .unwrap_or_default();
        let relay = HeardRelay {
            announce,
            announce_frame: frame.to_vec(),
            stream_frame,
            announced_at: context.now,
        };
        self.relays.insert(header.sender, relay);
        Some(header)
    }

    /// Returns a random relay in range, and the key of this node's tags for it.
    pub fn draw_relay(&mut self, context: &mut Context) -> Option<(&HeardRelay, [u8; 16])> {
        let (&unit, relay) = self.relays.iter().choose(&mut context.rng)?;
        let certificate = context.find_certificate(unit)?;
        let key = (self.send_keys.entry(unit))
            .or_insert_with(|| context.boot.identity.derive_pair_keys(certificate).send);
        Some((relay, *key))
    }
}

/// Decodes a fresh announce, without checking its signature.
pub fn decode_announce(context: &Context, frame: &[u8]) -> Option<Announce> {
    let (header, _) =
        Header::decode(frame).filter(|(header, _)| header.kind == FrameKind::Announce)?;
    let now_ms = context.get_unix_ms();
    let envelope = Envelope::decode(&header, frame, now_ms)
        .filter(|envelope| envelope.time_ms.abs_diff(now_ms) < MAX_ANNOUNCE_AGE_MS)?;
    Announce::decode(&header, &envelope)
}

/// Returns the kind of the frame that `output` transmits.
pub fn get_frame_kind(output: &Output) -> Option<FrameKind> {
    match output {
        Output::Transmit { frame, .. } => Some(Header::decode(frame)?.0.kind),
        _ => None,
    }
}
