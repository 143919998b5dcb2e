//! `blackhole`: a relay that claims to hold everything, acknowledges everything and forwards nothing.
//!
//! Its followers get a stream with their own bundles, which verify and so confirm their uplinks.
//! Everyone else gets the same frames without any symbol.

use std::collections::BTreeSet;
use std::time::Duration;

use firemesh_alternatives::aggregate::wire::announce::Announce;
use firemesh_alternatives::aggregate::wire::header::Header;
use firemesh_alternatives::aggregate::wire::item::{Item, LOCAL_HOP_COUNT};
use firemesh_alternatives::aggregate::wire::stream_frame::{StreamFrame, compute_check};
use firemesh_proto::Output;
use firemesh_types::{FrameType, UnitId};
use rand::Rng;

use super::observer::{Observer, decode_announce};
use super::rewriter::Rewriter;
use crate::rogue::Audience;
use crate::rogue::behavior::{Behavior, Context, IDLE_POLL_INTERVAL};

const MAX_CLAIMED_NEIGHBOUR_COUNT: usize = 32;

pub struct Blackhole {
    /// Half of all blackholes claim congestion, for which neighbours wait longer.
    claims_congestion: bool,
    observer: Observer,
    rewriter: Rewriter,
    /// Every unit that has sent it an uplink, so the roster bounds it.
    followers: BTreeSet<UnitId>,
    /// The audience of the last frame with symbols.
    served_units: BTreeSet<UnitId>,
    last_empty_frame: Option<Vec<u8>>,
}

impl Blackhole {
    pub fn new(context: &mut Context) -> Self {
        Self {
            claims_congestion: context.rng.random(),
            observer: Observer::default(),
            rewriter: Rewriter::default(),
            followers: BTreeSet::new(),
            served_units: BTreeSet::new(),
            last_empty_frame: None,
        }
    }

    /// Claims links to every relay that it knows of, so that honest relays think themselves redundant.
    fn exaggerate_announce(&self, announce: &mut Announce) {
        (
            announce.needs_relay,
            announce.is_repairing,
            announce.is_catching_up,
        ) = (false, false, false);
        announce.digest.live.insert_range(..);
        announce.digest.silent_age = 0;
        if let Some(state) = &mut announce.relay {
            let heard = self
                .observer
                .relays
                .values()
                .filter_map(|relay| relay.announce.relay.as_ref());
            let mut neighbours: Vec<UnitId> = heard
                .flat_map(|other| &other.neighbours)
                .chain(&state.neighbours)
                .copied()
                .collect();
            neighbours.sort_unstable();
            neighbours.dedup();
            neighbours.truncate(MAX_CLAIMED_NEIGHBOUR_COUNT);
            (state.neighbours, state.is_retiring, state.is_congested) =
                (neighbours, false, self.claims_congestion);
            state.follower_count = announce.digest.live.len() as u16;
        }
    }

    /// Returns `None` unless `bytes` is a stream frame.
    fn send_both_streams(
        &mut self,
        context: &mut Context,
        bytes: &[u8],
        frame_type: FrameType,
    ) -> Option<()> {
        let keep_own_bundle = |context: &mut Context, item: Item<'_>| match &item {
            Item::Bundle {
                hop_count: 0 | LOCAL_HOP_COUNT,
                bundle,
            } => {
                self.followers
                    .extend(bundle.members.iter().map(|(unit, _)| *unit));
                vec![item.encode(context.get_slot())]
            }
            _ => Vec::new(),
        };
        let follower_frame = self
            .rewriter
            .rewrite_frame(context, bytes, keep_own_bundle)?;
        let empty_frame = self.strip_symbol(context, bytes)?;
        // A follower that has become a relay would pass the bundles on.
        self.followers
            .retain(|unit| !self.observer.relays.contains_key(unit));
        // A unit that changes streams misses one frame, so that it never compares the two.
        let staying: Vec<UnitId> = self
            .followers
            .intersection(&self.served_units)
            .copied()
            .collect();
        let excluded = self.followers.union(&self.served_units).copied().collect();
        context.aim_frame(
            empty_frame,
            frame_type,
            Audience::Except(excluded),
            Vec::new(),
        );
        if !staying.is_empty() {
            context.aim_frame(
                follower_frame,
                frame_type,
                Audience::Only(staying),
                Vec::new(),
            );
        }
        self.served_units.clone_from(&self.followers);
        Some(())
    }

    /// Also notes the followers that the frame's poll names.
    fn strip_symbol(&mut self, context: &Context, bytes: &[u8]) -> Option<Vec<u8>> {
        let (header, body) = Header::decode(bytes)?;
        let mut frame = StreamFrame::decode(&header, body, context.get_unix_ms())?;
        self.followers.extend(
            frame
                .poll
                .iter()
                .flat_map(|poll| poll.missing.iter().chain(&poll.joined)),
        );
        frame.symbol = None;
        if let Some(last_frame) = &self.last_empty_frame {
            frame.previous_check = compute_check(&frame.token, last_frame);
        }
        let signer = StreamFrame::split_signature(&header, bytes).map(|_| &*context.boot.identity);
        Some(
            self.last_empty_frame
                .insert(frame.encode(header.sender, signer))
                .clone(),
        )
    }
}

impl Behavior for Blackhole {
    fn observe_frame(&mut self, context: &mut Context, frame: &[u8]) {
        self.observer.observe_frame(context, frame);
    }

    fn filter_output(&mut self, context: &mut Context, output: Output) -> Option<Output> {
        let Output::Transmit { frame, frame_type } = &output else {
            return Some(output);
        };
        if let Some(mut announce) = decode_announce(context, frame) {
            self.exaggerate_announce(&mut announce);
            context.broadcast_frame(announce.encode(&context.boot.identity), *frame_type);
            return None;
        }
        self.send_both_streams(context, frame, *frame_type)
            .is_none()
            .then_some(output)
    }

    fn poll(&mut self, _context: &mut Context) -> Duration {
        IDLE_POLL_INTERVAL
    }

    fn is_relay(&self) -> bool {
        true
    }
}
