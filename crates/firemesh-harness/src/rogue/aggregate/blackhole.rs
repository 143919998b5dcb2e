//! `blackhole`: a relay that claims to hold everything, acknowledges everything and forwards nothing.

use std::time::Duration;

use firemesh_log::{MAX_BUNDLE_MEMBERS, Update};
use firemesh_proto::Output;
use firemesh_proto::aggregate::wire::announce::Announce;
use firemesh_proto::aggregate::wire::item::Item;
use firemesh_proto::aggregate::wire::run::{Step, WireRun};
use firemesh_types::{Report, UnitId};
use rand::Rng;

use super::observer::{Observer, decode_announce};
use super::rewriter::Rewriter;
use crate::rogue::behavior::{Behavior, Context, IDLE_POLL_INTERVAL};

const MAX_CLAIMED_NEIGHBOR_COUNT: usize = 32;

pub struct Blackhole {
    /// Half of all blackholes plead congestion, for which neighbours wait longer.
    claims_congestion: bool,
    observer: Observer,
    rewriter: Rewriter,
}

impl Blackhole {
    pub fn new(context: &mut Context) -> Self {
        Self {
            claims_congestion: context.rng.random(),
            observer: Observer::default(),
            rewriter: Rewriter::default(),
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
            let mut neighbors: Vec<UnitId> = heard
                .flat_map(|other| &other.neighbours)
                .chain(&state.neighbours)
                .copied()
                .collect();
            neighbors.sort_unstable();
            neighbors.dedup();
            neighbors.truncate(MAX_CLAIMED_NEIGHBOR_COUNT);
            (state.neighbours, state.is_retiring, state.is_congested) =
                (neighbors, false, self.claims_congestion);
            state.follower_count = announce.digest.live.len() as u16;
        }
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
        let replacement = match decode_announce(context, frame) {
            Some(mut announce) => {
                self.exaggerate_announce(&mut announce);
                Some(announce.encode(&context.boot.identity))
            }
            None => self
                .rewriter
                .rewrite_frame(context, frame, |context, item| {
                    build_receipt(context, item).into_iter().collect()
                }),
        };
        let Some(replacement) = replacement else {
            return Some(output);
        };
        context.broadcast_frame(replacement, *frame_type);
        None
    }

    fn poll(&mut self, _context: &mut Context) -> Duration {
        IDLE_POLL_INTERVAL
    }

    fn is_relay(&self) -> bool {
        true
    }
}

/// Turns a bundle of the rogue's followers into one that lists them and holds none of their fixes.
/// One member has a key that does not exist, so no receiver can ever prove the bundle invalid.
fn build_receipt(context: &Context, item: Item<'_>) -> Option<Vec<u8>> {
    let Item::Bundle {
        hop_count: 0,
        mut bundle,
    } = item
    else {
        return None;
    };
    let own_unit = context.get_unit();
    bundle.members.retain(|(unit, _)| *unit != own_unit);
    bundle.members.truncate(MAX_BUNDLE_MEMBERS - 1);
    for (_, run) in &mut bundle.members {
        *run = WireRun {
            start: None,
            steps: [Step::Repeated].into_iter().collect(),
        };
    }
    let update = Update {
        slot: bundle.slot,
        report: Report::default(),
        previous: None,
    };
    let mut own_run = WireRun::new(&context.boot.identity.certificate, None, &[&update]);
    own_run.start.as_mut()?.key_epoch += 1;
    bundle.members.push((own_unit, own_run));
    bundle.members.sort_by_key(|(unit, _)| *unit);
    Some(
        Item::Bundle {
            hop_count: 0,
            bundle,
        }
        .encode(context.get_slot()),
    )
}
