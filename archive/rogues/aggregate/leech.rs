//! `leech`: sends false digests and requests, so that honest nodes spend airtime on it.
//!
//! Its own frames are short and few. Each asks for the largest answer that the protocol has.

use std::time::Duration;

use firemesh_alternatives::aggregate::wire::announce::{Announce, Digest};
use firemesh_alternatives::aggregate::wire::header::{FrameKind, Header};
use firemesh_alternatives::aggregate::wire::pull::{MAX_HEAD_COUNT, MAX_LIST_LENGTH, Nack, Pull};
use firemesh_alternatives::aggregate::wire::stream_frame::StreamFrame;
use firemesh_proto::Output;
use firemesh_types::{FrameType, KeyId, Slot, UnitId};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::observer::{Observer, get_frame_kind};
use crate::rogue::behavior::{Behavior, Context, Pacer};

const PULL_RATE_HZ: f64 = 50.0;
/// One announce for each round of the election.
const ANNOUNCE_RATE_HZ: f64 = 20.0;
/// It alternates between lacking a relay and lacking every unit.
const LIE_DURATION_MS: i64 = 5000;
const MAX_DEFICIT: u8 = 31;

pub struct Leech {
    observer: Observer,
    pull_pacer: Pacer,
    announce_pacer: Pacer,
}

impl Leech {
    pub fn new(context: &Context) -> Self {
        Self {
            observer: Observer::default(),
            pull_pacer: Pacer::new(PULL_RATE_HZ, context.now),
            announce_pacer: Pacer::new(ANNOUNCE_RATE_HZ, context.now),
        }
    }
}

impl Behavior for Leech {
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        self.observer.observe_frame(context, frame);
    }

    /// An honest digest would cancel the claimed need.
    fn filter_output(&mut self, _context: &mut Context, output: Output) -> Option<Output> {
        (get_frame_kind(&output) != Some(FrameKind::Announce)).then_some(output)
    }

    fn poll(&mut self, context: &mut Context) -> Duration {
        if self.pull_pacer.take_due_count(context.now) > 0
            && context.can_transmit()
            && let Some(pull) = encode_greedy_pull(context, &mut self.observer, MAX_HEAD_COUNT)
        {
            context.broadcast_frame(pull, FrameType::Junk);
        }
        if self.announce_pacer.take_due_count(context.now) > 0 && context.can_transmit() {
            let announce = build_lagging_announce(context).encode(&context.boot.identity);
            context.broadcast_frame(announce, FrameType::Junk);
        }
        Duration::from_secs_f64(1.0 / PULL_RATE_HZ)
    }
}

pub fn build_lagging_announce(context: &Context) -> Announce {
    let time_ms = context.get_unix_ms();
    Announce {
        time_ms,
        needs_relay: time_ms / LIE_DURATION_MS % 2 == 0,
        digest: Digest {
            silent_age: u32::MAX.into(),
            ..Digest::default()
        },
        ..Announce::default()
    }
}

/// Returns a validly tagged pull that asks a random relay for every kind of answer.
pub fn encode_greedy_pull(
    context: &mut Context,
    observer: &mut Observer,
    max_head_count: usize,
) -> Option<Vec<u8>> {
    let (relay, send_key) = observer.draw_relay(context)?;
    let (time_ms, slot) = (context.get_unix_ms(), context.get_slot());
    let mut units = relay
        .announce
        .digest
        .live
        .ones()
        .map(|index| UnitId(index as u16))
        .choose_multiple(&mut context.rng, MAX_LIST_LENGTH);
    units.sort_unstable();
    // Slot 0 asks for explicit heads, and a recent one for every update since.
    let held_slot: Slot = if context.rng.random() {
        0
    } else {
        slot.saturating_sub(8)
    };
    let fitting_count = usize::from(context.boot.radio.max_frame_bytes).min(max_head_count);
    let nack = Header::decode(&relay.stream_frame)
        .and_then(|(header, body)| StreamFrame::decode(&header, body, time_ms))
        .map(|frame| Nack {
            frame_index: frame.index,
            first_missing: frame.symbol_count.wrapping_sub(40),
            deficit: MAX_DEFICIT,
        });
    let pull = Pull {
        time_ms,
        requests_signatures: true,
        is_dependent: true,
        nack,
        heads: (0..relay.announce.digest.live.len().min(fitting_count))
            .map(|index| (UnitId(index as u16), held_slot))
            .collect(),
        bundles: units
            .iter()
            .map(|&unit| (unit, slot.saturating_sub(6)))
            .collect(),
        certificates: units.iter().map(|&unit| KeyId { unit, epoch: 0 }).collect(),
        members: units
            .iter()
            .map(|&unit| (unit, slot.saturating_sub(4)))
            .collect(),
        record_checksums: Some(context.rng.random()),
    };
    Some(pull.encode(context.get_unit(), &send_key))
}
