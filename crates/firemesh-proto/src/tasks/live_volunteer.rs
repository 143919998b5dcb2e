//! Volunteers digests when a neighbour lacks live items, or has no path to this node's part of the mesh.

use firemesh_dissemination::define_context;
use firemesh_dissemination::rounds::RoundTiming;
use firemesh_dissemination::tasks::link_reporter::LinkReporter;
use firemesh_dissemination::view::parts::{Load, Replica};
use firemesh_dissemination::view::{Reads, View};
use firemesh_dissemination::wire::broadcast::{Digest, MAX_DIGEST_ITEM_COUNT};
use firemesh_link::budget::Budget;
use firemesh_types::UnitId;
use rand::Rng;

use crate::parameters::*;

define_context! {
    read: [Link, Load, Peers, Replica, Selector, Store],
    write: [Activity, Random],
}

/// An attempt that makes every node act.
pub const CERTAIN_ATTEMPT: u32 = 16;
/// The attempt with which a node volunteers digests at the start of each long slot.
const LONG_SLOT_ATTEMPT: u32 = 3;
/// A node that has a position is in its own picture by this uptime.
const UNLOCATED_MS: Ms = 4000;

pub struct LiveVolunteer(Contention);

/// Of the many nodes that see one difference, few act at first, and more in each interval in which
/// nothing happens.
pub struct Contention {
    pub attempt: u32,
    /// What an interval adds to `attempt`. Each 1 doubles the number of nodes that act.
    step: u32,
    pub last_ms: Ms,
    pub budget: Budget,
}

impl Contention {
    pub fn new(step: u32) -> Self {
        Self {
            attempt: 0,
            step,
            last_ms: NEVER,
            budget: Budget::default(),
        }
    }

    pub fn is_won(&mut self, context: &mut Context, min_attempt: u32) -> bool {
        let elapsed_ms = context.now_ms - self.last_ms;
        if elapsed_ms < SYNC_INTERVAL_MS {
            return false;
        }
        self.attempt = if elapsed_ms > CONTENTION_TIMEOUT_MS {
            0
        } else {
            (self.attempt + self.step * (elapsed_ms / SYNC_INTERVAL_MS).min(2) as u32)
                .min(CERTAIN_ATTEMPT)
        };
        self.last_ms = context.now_ms;
        context.draw_contention(self.attempt.max(min_attempt))
    }

    pub fn volunteer(&mut self, context: &mut Context) {
        // A new node has no earlier delays to compare, so a standing queue reads as none.
        let is_congestion_unknown =
            context.load.is_fleet_large() && context.now_ms - context.joined_ms < JOIN_MS;
        if !context.is_advertising()
            && !is_congestion_unknown
            && context.load.congestion < MAX_VOLUNTEER_CONGESTION
            && self.is_won(context, 0)
            && context.try_spend_share(
                &mut self.budget,
                VOLUNTEER_SHARE,
                VOLUNTEER_SHARE.frame_bytes,
            )
        {
            context.advertise_for(VOLUNTEER_MS);
        }
    }
}

impl Default for LiveVolunteer {
    fn default() -> Self {
        Self(Contention::new(1))
    }
}

impl LiveVolunteer {
    pub fn observe_digest(&mut self, context: &mut Context, sender: UnitId, digest: &Digest) {
        if !context.selector.is_selected(sender, context.get_round()) {
            // Another volunteer is at work.
            self.0.attempt = 0;
        }
        if !context.timing.is_sparse && lacks_live_item(context, digest) {
            self.0.volunteer(context);
        }
    }

    pub fn offer_items(&mut self, context: &mut Context) {
        self.0.volunteer(context);
    }

    /// A neighbour that is overheard and not in the picture has no path to this node's part of the mesh.
    pub fn look_for_unconnected(&mut self, context: &mut Context, link_reporter: &LinkReporter) {
        // The forwarder set is then several slots old, and a gap in it must be found within this slot.
        if context.timing.has_long_slots()
            && !context.is_congested()
            && context.draw_contention(LONG_SLOT_ATTEMPT)
        {
            context.advertise_for(LIVE_MS);
        }
        let (directory, oldest_slot) = (
            &context.replica.directory,
            context
                .time
                .slot
                .saturating_sub(context.timing.count_slots(LIVE_MS)),
        );
        let is_unconnected = |unit: UnitId| {
            context.now_ms - link_reporter.get_overheard_ms(unit) < context.timing.slot_ms
                && context.replica.ledger.get_head_slot(unit, directory) < oldest_slot
        };
        // The digest of a node that hears no forwarder shows its neighbours what it lacks.
        let is_uncovered =
            (UNCOVERED_MS..LIVE_MS).contains(&(context.now_ms - context.peers.heard_ms));
        if context.timing.is_sparse
            || !is_uncovered && !directory.iter_current().any(is_unconnected)
        {
            return;
        }
        // A node without a position has no neighbours in the picture, and is none to others. Its
        // digests make it known as a collector, and theirs give it the time.
        if context.selector.neighbour_count > 0
            || context.get_uptime_ms() >= UNLOCATED_MS && {
                let overheard_count = link_reporter.list_overheard(context).len();
                overheard_count > 0 && context.rng.random_range(0..overheard_count) == 0
            }
        {
            self.0.volunteer(context);
        }
    }
}

/// Returns whether the predicted load is low, and the live units are not known to be late. What
/// counts as congestion is then the latency of the radio or of the host.
pub fn is_channel_idle(context: &View<impl Reads<Load> + Reads<Replica>>) -> bool {
    context.load.idle_share > 0.0
        && (context.now_ms - context.joined_ms < JOIN_MS || context.is_picture_fresh())
}

fn lacks_live_item(context: &Context, digest: &Digest) -> bool {
    let grace_ms = ITEM_GRACE_MS + 3 * context.peers.delay_ms;
    let is_settled = |received_ms: Ms, expiry_ms: Ms| {
        (received_ms + grace_ms..expiry_ms - ITEM_GRACE_MS).contains(&context.now_ms)
    };
    // A digest with an item that this node lacks may have superseded the others.
    digest.items.len() < MAX_DIGEST_ITEM_COUNT
        && digest.items.iter().all(|(id, _)| {
            context
                .store
                .get(*id)
                .is_some_and(|item| item.live.is_some())
        })
        && (context.store.iter_live()).any(|(item, live)| {
            !live.units.is_empty()
                && context.timing.is_global_slot(live.slot)
                && is_settled(item.received_ms, live.expiry_ms)
                && digest.items.iter().all(|(id, _)| *id != item.id)
        })
}
