//! The reliable broadcast of items that are not live: records, proofs and silent heads.

use std::sync::Arc;

use crate::parameters::*;
use crate::state::outbox::{GenerationId, Outgoing};
use crate::view::parts::{Load, Outbox};
use crate::view::{Access, Reads, View, Writes};
use crate::wire::broadcast::OVERHEAD_BYTES;
use crate::wire::item::{Item, compute_item_id};

/// The rank of records that wait for no bundle: an emergency, and a rotated key's certificate, on which bundles depend.
pub const PREEMPTIVE_RANK: u32 = 99;
/// Records of this rank or a lower one have a deadline.
pub const URGENT_RANK: u32 = PREEMPTIVE_RANK + 1;
/// A queued item is dropped after this long, and this much more for each further fragment of its record.
const RECORD_EXPIRY_MS: Ms = 1500;
const FRAGMENT_EXPIRY_MS: Ms = 250;
/// Items go before bundles up to this many bytes at once.
const PUSH_CREDIT_BYTES: f64 = 12_000.0;
/// The airtime of a pushed byte, with repeats and frame overhead.
const PUSH_CREDIT_FACTOR: f64 = 2.2;

impl<A: Access> View<A> {
    /// Queues an item that is not live. The lowest `rank` is sent first, and notices have those below `PREEMPTIVE_RANK`.
    /// Returns its length, or 0 if it is queued or was just sent.
    pub fn queue_record_item(
        &mut self,
        bytes: Arc<[u8]>,
        rank: u32,
        is_before_bundles: bool,
    ) -> usize
    where
        A: Reads<Load> + Writes<Outbox>,
    {
        let (id, length, outbox) = (compute_item_id(&bytes), bytes.len(), &mut self.outbox);
        if outbox.is_queued(id) || outbox.was_sent_since(id, self.now_ms - RESEND_GUARD_MS) {
            return 0;
        }
        let (sibling_count, is_message) = match Item::decode(&bytes) {
            // The fragments of one record are useless apart.
            Some(Item::Fragment(fragment)) => {
                (fragment.count - 1, firemesh_log::is_message(fragment.data))
            }
            _ => (0, false),
        };
        let item = Outgoing {
            id,
            bytes,
            generation: GenerationId {
                slot: self.time.slot,
                is_live: false,
            },
            rank,
            expiry_ms: self.now_ms + RECORD_EXPIRY_MS + FRAGMENT_EXPIRY_MS * sibling_count as Ms,
            sends: Default::default(),
        };
        outbox.has_preemptive_item |= item.is_preemptive();
        outbox.push_item(item);
        // A message is short and often alone in its frame, whose overhead would leave no credit for a repeat.
        let cost = PUSH_CREDIT_FACTOR
            * match is_message {
                true => self.load.get_cost(OVERHEAD_BYTES + length),
                false => length as f64,
            };
        (outbox.credit_budget).set_rate(
            self.load.get_forwarder_rate(RECORD_SHARE),
            PUSH_CREDIT_BYTES,
        );
        if is_before_bundles && outbox.credit_budget.try_spend(self.time.now, cost) {
            outbox.push_credit += cost;
        }
        length
    }

    /// As `queue_record_item`, for a caller with a budget of its own. The item waits only for urgent bundles.
    pub fn queue_paced_record_item(&mut self, bytes: Arc<[u8]>, rank: u32) -> usize
    where
        A: Reads<Load> + Writes<Outbox>,
    {
        let length = self.queue_record_item(bytes, rank, false);
        self.outbox.push_credit += PUSH_CREDIT_FACTOR * length as f64;
        length
    }

    /// Returns the bytes that are queued and not live, up to `max_rank`.
    pub fn count_queued_record_bytes(&self, max_rank: u32) -> usize
    where
        A: Reads<Outbox>,
    {
        let queued = self.outbox.queue.iter();
        let ahead = queued.filter(|item| !item.generation.is_live && item.rank <= max_rank);
        ahead.map(|item| item.bytes.len()).sum()
    }
}
