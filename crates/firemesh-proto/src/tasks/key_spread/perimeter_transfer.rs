//! Takes a newer perimeter from a node whose broadcasts are dropped, because its key is retired or
//! marked, or it cannot unwrap the hop key.
//!
//! That node offers its version for as long as it runs, a neighbour with an older one requests
//! fragments, and the authority's signature is checked on the whole record.

use firemesh_dissemination::context::Context;
use firemesh_dissemination::state::store::assemblies::Assemblies;
use firemesh_dissemination::wire::item::Item;
use firemesh_link::budget::Budget;
use firemesh_link::drops::DropReason;
use firemesh_link::radio::Ticket;
use firemesh_replica::item::ItemId;
use firemesh_types::{FrameType, UnitId};

use crate::parameters::*;
use crate::tasks::records::{get_perimeter, select_perimeter_fragments};
use crate::tasks::suppression::Suppression;
use crate::wire::record::PerimeterFrame;

/// Anyone can send these frames, so each kind has a limit.
const REQUEST_RATE_HZ: f64 = 2.0;
const RECEIVED_FRAGMENT_RATE_HZ: f64 = 100.0;
/// The share of the channel for the fragments that one node sends.
const FRAGMENT_SHARE: f64 = 0.03;

pub struct PerimeterTransfer {
    /// Apart from those of signed broadcasts, so that a forged fragment brings blame on nobody.
    assemblies: Assemblies,
    /// When a newer perimeter was last offered.
    offer_ms: Ms,
    request_suppression: Suppression,
    request_budget: Budget,
    receive_budget: Budget,
    send_budget: Budget,
}

impl Default for PerimeterTransfer {
    fn default() -> Self {
        Self {
            assemblies: Assemblies::default(),
            offer_ms: NEVER,
            request_suppression: Suppression::default(),
            request_budget: Budget::new(REQUEST_RATE_HZ, REQUEST_RATE_HZ),
            receive_budget: Budget::new(RECEIVED_FRAGMENT_RATE_HZ, RECEIVED_FRAGMENT_RATE_HZ),
            send_budget: Budget::default(),
        }
    }
}

impl PerimeterTransfer {
    /// Returns the unverified record that `frame` completes.
    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        sender: UnitId,
        frame: PerimeterFrame,
    ) -> Result<Option<Vec<u8>>, DropReason> {
        let (now, now_ms) = (context.time.now, context.now_ms);
        match frame {
            PerimeterFrame::Offer { key, version } => {
                let directory = &context.replica.directory;
                if version <= context.replica.records.get_digest().perimeter_version
                    || directory.is_current(key) && directory.get_proof(key).is_none()
                    || !directory.is_current(context.replica.get_own_key())
                {
                    return Err(DropReason::NotAddressed);
                }
                self.offer_ms = now_ms;
                if !self.request_budget.try_spend(now, 1.0) {
                    return Err(DropReason::OverBudget);
                }
                if self.request_suppression.draw_selection(context) {
                    let missing_ids = self.assemblies.list_missing_ids(now_ms, key.unit);
                    let request = PerimeterFrame::Request {
                        holder: key.unit,
                        missing_ids,
                    };
                    send_frame(context, &request, FrameType::Record);
                }
                Ok(None)
            }
            PerimeterFrame::Request {
                holder,
                missing_ids,
            } => {
                self.request_suppression.observe_sender(now_ms, sender);
                if holder != context.get_own_unit() {
                    return Err(DropReason::NotAddressed);
                }
                self.send_fragments(context, &missing_ids).map(|()| None)
            }
            PerimeterFrame::Fragment(item) => {
                let Some(Item::Fragment(fragment)) = Item::decode(item) else {
                    return Err(DropReason::Malformed);
                };
                if now_ms - self.offer_ms > ASSEMBLY_TIMEOUT_MS {
                    return Err(DropReason::NotAddressed);
                }
                if !self.receive_budget.try_spend(now, 1.0) {
                    return Err(DropReason::OverBudget);
                }
                let assembled = (self.assemblies).add_fragment(now_ms, sender, fragment, false);
                if assembled.is_some() {
                    self.assemblies.remove_record(fragment.checksum);
                }
                Ok(assembled.map(|assembled| assembled.bytes))
            }
        }
    }

    fn send_fragments(&mut self, context: &mut Context, ids: &[ItemId]) -> Result<(), DropReason> {
        let (replica, key) = (&context.replica, context.replica.get_own_key());
        let record = get_perimeter(context).ok_or(DropReason::NotAddressed)?;
        // A node with an unconfirmed submission may be retired without knowing it.
        let frame_type = if may_use_fallback_key(context) {
            FrameType::Record
        } else if !context.link.hop_schedule.is_on_fallback_key()
            && (replica.directory.get_proof(key).is_some()
                || replica.spread.submitted_ids.contains(&record.id))
        {
            FrameType::Relay
        } else {
            return Err(DropReason::NotAddressed);
        };
        let rate = FRAGMENT_SHARE * context.load.get_bytes_per_s();
        self.send_budget.set_rate(rate, rate);
        if !self.send_budget.has_balance(context.time.now) {
            return Err(DropReason::OverBudget);
        }
        for item in select_perimeter_fragments(context, &record, ids) {
            if (self.send_budget).try_spend(context.time.now, item.len() as f64) {
                send_frame(context, &PerimeterFrame::Fragment(&item), frame_type);
            }
        }
        Ok(())
    }
}

/// Revoked devices can read that key, so only a node that the authority has excluded from the hop key uses it.
pub fn may_use_fallback_key(context: &Context) -> bool {
    let replica = &context.replica;
    replica.records.get_digest().perimeter_version > 0
        && (!replica.directory.is_current(replica.get_own_key())
            || context.link.has_missed_hop_key(replica))
}

pub fn offer_perimeter(context: &mut Context) {
    let mut key = context.replica.get_own_key();
    // Neighbours ignore the offer of a current key, whose broadcasts they expect to read.
    if may_use_fallback_key(context) {
        key.epoch = u16::MAX;
    }
    let offer = PerimeterFrame::Offer {
        key,
        version: context.replica.records.get_digest().perimeter_version,
    };
    send_frame(context, &offer, FrameType::Record);
}

fn send_frame(context: &mut Context, frame: &PerimeterFrame, frame_type: FrameType) {
    let bytes = frame.encode(context.get_own_unit());
    context.transmit(bytes, frame_type, Ticket::None);
}
