//! `pollute`: corrupts coded and aggregated data, in its own name and in honest relays' names.

use std::time::Duration;

use firemesh_alternatives::aggregate::wire::header::{FrameKind, Header};
use firemesh_alternatives::aggregate::wire::item::Item;
use firemesh_alternatives::aggregate::wire::run::WireRun;
use firemesh_alternatives::aggregate::wire::stream_frame::{StreamFrame, Symbol};
use firemesh_alternatives::aggregate::wire::uplink::Uplink;
use firemesh_log::Seal;
use firemesh_proto::Output;
use firemesh_types::{FrameType, Monotonic, UnitId};
use rand::Rng;

use super::observer::Observer;
use super::rewriter::Rewriter;
use crate::rogue::behavior::{Behavior, Context, IDLE_POLL_INTERVAL};
use crate::rogue::flood::corrupt_tail;

const CORRUPT_REPAIR_SHARE: f64 = 0.5;
const CORRUPT_BUNDLE_SHARE: f64 = 0.1;
/// How long it impersonates one relay. One at a time keeps it from being a mere flooder.
const IMPERSONATION_DURATION: Duration = Duration::from_secs(4);
const POISONED_UPLINK_COUNT: usize = 3;

pub struct Pollute {
    observer: Observer,
    rewriter: Rewriter,
    /// A valid point that is the signature of something else.
    stale_signature: Option<Seal>,
    impersonated: Option<UnitId>,
    impersonated_until: Monotonic,
}

impl Pollute {
    pub fn new(context: &Context) -> Self {
        let mut rewriter = Rewriter::default();
        rewriter.corrupt_repair_share = CORRUPT_REPAIR_SHARE;
        Self {
            observer: Observer::default(),
            rewriter,
            stale_signature: None,
            impersonated: None,
            impersonated_until: context.now,
        }
    }

    /// Sends relays an invalid signature under a valid tag, which invalidates any sum that includes it.
    fn poison_aggregates(&mut self, context: &mut Context, output: &Output) -> Option<()> {
        let update = context.read_made_update(output)?;
        let uplink = Uplink {
            slot: update.slot(),
            signature: self.stale_signature.clone()?,
            run: WireRun::new(&context.boot.identity.certificate, None, &[update.update()]),
            is_joining: true,
            is_dependent: false,
            signs_every_slot: true,
        };
        for _ in 0..POISONED_UPLINK_COUNT {
            let (_, send_key) = self
                .observer
                .draw_relay(context)
                .filter(|_| context.can_transmit())?;
            context.broadcast_frame(
                uplink.encode(context.get_unit(), &send_key),
                FrameType::Junk,
            );
        }
        Some(())
    }
}

impl Behavior for Pollute {
    /// Repeats an honest relay's announces as they are, and its frames with a fresh token and a
    /// corrupt symbol. Nodes that lost the original, or are out of its range, accept the token.
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        let Some(header) = self.observer.observe_frame(context, frame) else {
            return;
        };
        if context.now >= self.impersonated_until {
            (self.impersonated, self.impersonated_until) =
                (Some(header.sender), context.now + IMPERSONATION_DURATION);
        }
        if self.impersonated == Some(header.sender) && context.can_transmit() {
            let copy = match header.kind {
                FrameKind::Stream => corrupt_frame(context, frame),
                _ => Some(frame.to_vec()),
            };
            copy.into_iter()
                .for_each(|copy| context.broadcast_frame(copy, FrameType::Junk));
        }
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        self.poison_aggregates(context, &output);
        let Output::Transmit { frame, frame_type } = &output else {
            return Some(output);
        };
        let corrupt_item = |context: &mut Context, mut item: Item<'_>| {
            if let Item::Bundle { bundle, .. } = &mut item
                && let Some(stale_signature) =
                    self.stale_signature.replace(bundle.signature.clone())
                && context.rng.random_bool(CORRUPT_BUNDLE_SHARE)
            {
                bundle.signature = stale_signature;
            }
            vec![item.encode(context.get_slot())]
        };
        let Some(polluted) = self.rewriter.rewrite_frame(context, frame, corrupt_item) else {
            return Some(output);
        };
        context.broadcast_frame(polluted, *frame_type);
        None
    }

    fn poll(&mut self, _context: &mut Context) -> Duration {
        IDLE_POLL_INTERVAL
    }

    fn is_relay(&self) -> bool {
        true
    }
}

/// Strips any signature, which would expose the change.
fn corrupt_frame(context: &mut Context, bytes: &[u8]) -> Option<Vec<u8>> {
    let (header, body) = Header::decode(bytes)?;
    let frame = StreamFrame::decode(&header, body, context.get_unix_ms())?;
    let mut data = frame
        .symbol
        .map(|symbol| symbol.data.to_vec())
        .unwrap_or_default();
    corrupt_tail(context, &mut data);
    let symbol = frame.symbol.map(|symbol| Symbol {
        span: symbol.span,
        data: &data,
    });
    Some(StreamFrame { symbol, ..frame }.encode(header.sender, None))
}
