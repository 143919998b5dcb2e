//! Whether other nodes hold this node's updates. It only observes, and changes nothing that is sent.
//!
//! An own run counts once it comes back in another node's bundle. A collector bundles its own runs,
//! so for those it takes a neighbour's copy or listing of that bundle, or an uplink for itself.

use firemesh_dissemination::context::Context;
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_replica::item::ItemId;
use firemesh_replica::ledger::Head;
use firemesh_types::{SigningState, UnitId};

use crate::parameters::Ms;

/// Twice the deadline. The status, the alerts and the autopilot's text follow within 4 s more.
const TIMEOUT_MS: Ms = 6000;
const TIMEOUT_SLOT_COUNT: Ms = 3;
/// An origin may choose a collector that it last heard this long ago.
const COLLECTOR_CHOICE_MS: Ms = 3000;

#[derive(Default)]
pub struct Reachability {
    /// The time of the newest update that another node holds, or of the last moment at which none
    /// was expected to.
    confirmed_ms: Option<Ms>,
}

impl Reachability {
    pub fn is_unheard(&self, context: &Context) -> bool {
        (self.confirmed_ms)
            .is_some_and(|time_ms| context.now_ms - time_ms > get_timeout_ms(context))
    }

    pub fn poll(&mut self, context: &Context) {
        if let Some(head) = get_own_head(context).filter(|head| head.received_slot != 0) {
            self.confirm_head(context, head, 0);
        }
    }

    /// Call it in each slot. A node that makes no updates, or has no peer in its roster, expects no confirmation.
    pub fn start_slot(&mut self, context: &Context) {
        let (own_log, own_unit) = (&context.replica.own_log, context.get_own_unit());
        let is_reporting = context.replica.get_signing_state(context.time.now, false)
            != SigningState::WaitingForHopKey
            && (own_log.get_segment().last())
                .is_some_and(|last| context.get_slot_age_ms(last.slot()) < get_timeout_ms(context));
        let has_peer = (context.replica.directory.iter_current()).any(|unit| unit != own_unit);
        self.confirmed_ms =
            (is_reporting && has_peer).then(|| self.confirmed_ms.unwrap_or(context.now_ms));
    }

    /// A neighbour has sent or listed `ids`.
    pub fn observe_listing(&mut self, context: &Context, ids: impl IntoIterator<Item = ItemId>) {
        if let Some(head) = get_own_head(context)
            && ids.into_iter().any(|id| id == head.item.id)
        {
            self.confirm_head(context, head, 0);
        }
    }

    /// `frame` is a new uplink. Its backup's tag follows the plan, and shows nothing of what `origin` hears.
    pub fn observe_uplink(&mut self, context: &mut Context, origin: UnitId, frame: &[u8]) {
        if let Some(uplink) = Uplink::decode(frame, context.time.slot)
            && (context.get_receive_key(origin)).is_some_and(|key| uplink.find_tag(&key) == Some(0))
            && let Some(head) = get_own_head(context)
        {
            self.confirm_head(context, head, COLLECTOR_CHOICE_MS);
        }
    }

    fn confirm_head(&mut self, context: &Context, head: &Head, min_age_ms: Ms) {
        let time_ms = context.now_ms - context.get_slot_age_ms(head.slot).max(min_age_ms);
        self.confirmed_ms = (self.confirmed_ms).map(|confirmed_ms| confirmed_ms.max(time_ms));
    }
}

fn get_own_head(context: &Context) -> Option<&Head> {
    context.replica.ledger.get_head(context.get_own_unit())
}

fn get_timeout_ms(context: &Context) -> Ms {
    TIMEOUT_MS.max(TIMEOUT_SLOT_COUNT * context.timing.slot_ms)
}
