//! Detects that no forwarder serves a short-range node.
//!
//! Such a node cannot list the units that it does not hear: that takes their runs and their
//! positions. So its link report lists those that it hears, and the forwarder set must use one of them.

use firemesh_log::MAX_UNHEARD_COUNT;
use firemesh_types::UnitId;

use crate::define_context;
use crate::parameters::*;
use crate::state::peers::Peer;
use crate::tasks::link_reporter::SUFFICIENT_DRONE_COUNT;

define_context! {
    read: [Link, Load, Peers, Replica],
    write: [],
}

/// Longer than a start, a heal or the replacement of a forwarder takes.
const TIMEOUT_MS: Ms = STARTUP_MS;
/// Under thinning, an ordinary link report needs this long to count three runs of each neighbour.
const HOLD_MS: Ms = 60_000;

#[derive(Default)]
pub(crate) struct CoverageMonitor {
    uncovered_since_ms: Option<Ms>,
    /// When the timeout was last exceeded. `None` while the link report is an ordinary one.
    timed_out_ms: Option<Ms>,
}

impl CoverageMonitor {
    pub(crate) fn is_timed_out(&self, now_ms: Ms) -> bool {
        (self.uncovered_since_ms).is_some_and(|since_ms| now_ms - since_ms >= TIMEOUT_MS)
    }

    /// Call it once in each round with the overheard units. Returns those that the link report lists
    /// as heard, or `None` for an ordinary report.
    pub(crate) fn select_heard_units(
        &mut self,
        context: &Context,
        mut overheard: Vec<UnitId>,
    ) -> Option<Vec<UnitId>> {
        let now_ms = context.now_ms;
        self.uncovered_since_ms =
            is_uncovered(context, &overheard).then(|| self.uncovered_since_ms.unwrap_or(now_ms));
        if self.is_timed_out(now_ms) {
            self.timed_out_ms = Some(now_ms);
        }
        let is_long_range = |unit: UnitId| context.replica.directory.is_long_range(unit);
        // For a node with few links the inverted list is short and exact, so it stays.
        let has_many_links = overheard.len() >= MAX_UNHEARD_COUNT
            || overheard
                .iter()
                .filter(|unit| is_long_range(**unit))
                .count()
                >= SUFFICIENT_DRONE_COUNT;
        (self.timed_out_ms).take_if(|time_ms| has_many_links && now_ms - *time_ms >= HOLD_MS);
        if self.timed_out_ms.is_none() || overheard.is_empty() || context.timing.is_sparse {
            return None;
        }
        // Anyone can send a frame in any name, and that must displace no authenticated peer.
        overheard.sort_by_key(|unit| (context.peers.get(*unit).is_none(), !is_long_range(*unit)));
        overheard.truncate(MAX_UNHEARD_COUNT - 1);
        Some(overheard)
    }
}

/// Returns whether the node hears no long-range forwarder, and no bundle brings the runs of half of `overheard`.
fn is_uncovered(context: &Context, overheard: &[UnitId]) -> bool {
    let (round, replica) = (context.get_round(), &context.replica);
    let is_long_range_forwarder = |peer: &Peer| {
        replica.directory.is_long_range(peer.unit)
            && (peer.claims_duty(round) || peer.claims_duty(round.saturating_sub(1)))
    };
    let cutoff = context.timing.get_silence_cutoff(context.time.slot);
    // The overheard run of a near unit becomes its head too, but only once it is no longer live.
    let is_undelivered = |unit: &&UnitId| {
        replica.ledger.get_head(**unit).is_none_or(|head| {
            head.received_slot < cutoff && context.get_slot_age_ms(head.slot) >= LIVE_MS
        })
    };
    // A sparse neighbour computes no forwarder set, and reads no link report.
    let has_sparse_peer = || {
        let proposals = context.peers.list_signing_intervals(context.now_ms);
        context.load.iter_sparse_strides(&proposals).count() > 0
    };
    !(overheard.is_empty()
        || context.is_drone()
        || context.timing.is_sparse
        || context.link.radio.is_flooded(context.now_ms)
        || context.peers.iter().any(is_long_range_forwarder)
        || has_sparse_peer())
        && 2 * overheard.iter().filter(is_undelivered).count() >= overheard.len()
}
