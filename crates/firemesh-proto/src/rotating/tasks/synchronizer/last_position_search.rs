//! Asks for later heads under the keys that were retired while this node was away. Digests cannot
//! show those, because honest nodes stop a key at different slots and would never agree.

use firemesh_types::{KeyId, Slot, UnitId};

use super::select_heads;
use crate::common::budget::Budget;
use crate::rotating::context::Context;
use crate::rotating::parameters::*;
use crate::rotating::tasks::puller::send_request;
use crate::rotating::wire::request::{Request, count_head_bytes};

const MAX_BACKOFF_MS: Ms = 500;

#[derive(Default)]
pub struct LastPositionSearch {
    /// `None` until the next backoff is drawn.
    due_ms: Option<Ms>,
    budget: Budget,
    /// Where the next request starts, if not all heads fit.
    next_unit: UnitId,
}

impl LastPositionSearch {
    /// Takes the `heads` of a request to a holder that this node hears. If that names all of its
    /// own, the answer serves it too.
    pub fn observe_request(&mut self, context: &Context, heads: &[(UnitId, Slot)]) {
        let is_named = |head: &(UnitId, Slot)| heads.binary_search(head).is_ok();
        if self.due_ms.is_some() && !heads.is_empty() && list_heads(context).iter().all(is_named) {
            self.due_ms = None;
        }
    }

    /// Call it for a digest of `holder`. A holder without a later head does not answer, so the
    /// requests do not count against it.
    pub fn request_heads(&mut self, context: &mut Context, holder: UnitId) {
        if self.due_ms > Some(context.now_ms) {
            return;
        }
        let (heads, is_due) = (list_heads(context), self.due_ms.take().is_some());
        if heads.is_empty() {
            return;
        }
        let backoff_ms = context.draw_backoff_ms(MAX_BACKOFF_MS);
        self.due_ms = Some(context.now_ms + SYNC_INTERVAL_MS + backoff_ms);
        let (heads, next_unit) =
            select_heads(heads, self.next_unit, context.load.get_max_payload());
        let length = SYNC_SHARE.frame_bytes / 3 + count_head_bytes(&heads);
        if is_due && context.try_spend_share(&mut self.budget, SYNC_SHARE, length) {
            self.next_unit = next_unit;
            let request = Request {
                heads,
                ..Request::default()
            };
            send_request(context, holder, request);
        }
    }
}

/// By increasing unit. A unit without a head is requested like any silent one.
fn list_heads(context: &Context) -> Vec<(UnitId, Slot)> {
    let replica = &context.replica;
    let find_head = |key: KeyId| {
        let head = context.ledger.get_head(key.unit)?;
        (head.key == key && replica.get_last_position_limit(context.time, key) > Some(head.slot))
            .then_some((key.unit, head.slot))
    };
    let keys = replica.last_position_windows.iter_keys();
    keys.filter_map(find_head).collect()
}
