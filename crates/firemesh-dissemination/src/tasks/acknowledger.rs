//! Acknowledges the data frames that name this node, on channels where a frame fills its dwell.
//!
//! The dwell sensor then misses most clear frames. A jammer takes an acknowledgement at every
//! listener too, so the named nodes take turns until one is heard.

use firemesh_link::acknowledgement::{Code, encode_acknowledgement};
use firemesh_link::radio::Ticket;
use firemesh_types::{FrameType, UnitId};

use crate::define_context;
use crate::parameters::*;
use crate::tasks::link_reporter::LinkReporter;
use crate::wire::broadcast::MAX_ACKNOWLEDGER_COUNT;

define_context! {
    read: [Load, Peers, Replica, Selector],
    write: [Link, Timer],
}

const MAX_PENDING_COUNT: usize = 16;

#[derive(Default)]
pub struct Acknowledger {
    pending: Vec<(Code, Ms)>,
}

impl Acknowledger {
    /// Takes the code and the named acknowledgers of an authentic data frame.
    pub fn observe_data(&mut self, context: &Context, code: Code, acknowledgers: &[u8]) {
        let Some(interval_ms) = context.load.get_acknowledgement_interval_ms() else {
            return;
        };
        let own_byte = context.get_own_unit().0 as u8;
        for (rank, _) in (0..)
            .zip(acknowledgers)
            .filter(|(_, byte)| **byte == own_byte)
        {
            if self.pending.len() < MAX_PENDING_COUNT {
                self.pending
                    .push((code, context.now_ms + rank * interval_ms));
            }
        }
    }

    pub fn observe_acknowledgement(&mut self, code: Code) {
        self.pending.retain(|(other, _)| *other != code);
    }

    pub fn poll(&mut self, context: &mut Context) {
        self.pending.retain(|&(code, due_ms)| {
            let is_due = context.is_due(due_ms);
            if is_due && context.link.radio.get_queue_length() < 2 {
                let frame = encode_acknowledgement(context.get_own_unit(), code);
                context.transmit(frame, FrameType::Poll, Ticket::None);
            }
            !is_due
        });
    }
}

/// Returns the low bytes of the units that should acknowledge the node's next data frame. Forwarders
/// come after other senders, because their radios are busy.
pub fn choose_acknowledgers(
    context: &Context,
    link_reporter: &LinkReporter,
) -> Option<[u8; MAX_ACKNOWLEDGER_COUNT]> {
    context.load.get_acknowledgement_interval_ms()?;
    let (own_unit, round) = (context.get_own_unit(), context.get_round());
    let get_order = |unit: &UnitId| {
        let peer = context.peers.get(*unit);
        let peer = peer.filter(|peer| context.now_ms - peer.heard_ms < ROUND_MS);
        let distance_m = context.selector.get_distance_m(own_unit, *unit);
        (
            peer.map_or(1, |peer| 2 * u8::from(peer.claims_duty(round))),
            distance_m.map_or(u32::MAX, |metres| metres as u32),
        )
    };
    let mut units = link_reporter.list_overheard(context);
    units.sort_by_cached_key(get_order);
    (!units.is_empty()).then(|| std::array::from_fn(|rank| units[rank % units.len()].0 as u8))
}
