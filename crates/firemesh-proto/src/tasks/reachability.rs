//! Whether other nodes hold this node's updates. It only observes, and changes nothing that is sent.
//!
//! An own run counts once it comes back in another node's bundle. A collector bundles its own runs,
//! so for those it takes a neighbour's copy or listing of that bundle, a receipt for its data, or an uplink for itself.

use std::collections::VecDeque;

use firemesh_dissemination::define_context;
use firemesh_dissemination::view::parts::{Peers, Replica};
use firemesh_dissemination::view::{Access, Reads, View};
use firemesh_dissemination::wire::uplink::Uplink;
use firemesh_replica::item::ItemId;
use firemesh_replica::ledger::Head;
use firemesh_types::{SigningState, Slot, UnitId};

use crate::parameters::Ms;

define_context! {
    read: [Replica],
    write: [Link],
}

/// Twice the deadline. The status, the alerts and the autopilot's text follow within 4 s more.
const TIMEOUT_MS: Ms = 6000;
const TIMEOUT_SLOT_COUNT: Ms = 3;
const MAX_OWN_ITEM_COUNT: usize = 8;
/// An origin may choose a collector that it last heard this long ago.
const COLLECTOR_CHOICE_MS: Ms = 3000;

#[derive(Default)]
pub struct Reachability {
    /// The time of the newest update that another node holds, or of the last moment at which none
    /// was expected to.
    confirmed_ms: Option<Ms>,
    /// When a neighbour last showed that it hears this radio.
    heard_ms: Option<Ms>,
    /// The bundles of the last own heads, oldest first. A round trip can outlast a head.
    own_items: VecDeque<(ItemId, Slot)>,
}

impl Reachability {
    /// `held_slot` is the node's newest that a peer on the backhaul holds. That does not excuse a radio
    /// which has neighbours.
    pub fn is_unheard(
        &self,
        context: &View<impl Reads<Peers> + Reads<Replica>>,
        held_slot: Slot,
    ) -> bool {
        let timeout_ms = get_timeout_ms(context);
        let is_held = context.get_slot_age_ms(held_slot) <= timeout_ms;
        self.lacks_confirmation(context.now_ms, context.peers.heard_ms, is_held, timeout_ms)
    }

    /// `frame_ms` is when a neighbour's last frame arrived. One that has left could confirm nothing since.
    fn lacks_confirmation(&self, now_ms: Ms, frame_ms: Ms, is_held: bool, timeout_ms: Ms) -> bool {
        self.confirmed_ms.is_some_and(|confirmed_ms| match is_held {
            true => now_ms - frame_ms <= timeout_ms && frame_ms - confirmed_ms > timeout_ms,
            false => now_ms - confirmed_ms > timeout_ms,
        })
    }

    /// Serves a second radio, whose node makes no updates.
    pub fn is_radio_heard(&self, context: &View<impl Access>) -> bool {
        (self.heard_ms).is_some_and(|time_ms| context.now_ms - time_ms <= get_timeout_ms(context))
    }

    pub fn poll(&mut self, context: &Context, has_backhaul: bool) {
        let Some(head) = get_own_head(context) else {
            return;
        };
        // A second hub can return the run that the node has sent alone.
        if head.received_slot != 0 && !(has_backhaul && head.item.member_count == 1) {
            self.confirm_slot(context, head.slot, 0);
        }
        if self.own_items.back() != Some(&(head.item.id, head.slot)) {
            if self.own_items.len() == MAX_OWN_ITEM_COUNT {
                self.own_items.pop_front();
            }
            self.own_items.push_back((head.item.id, head.slot));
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
        let find_slot = |id| Some(self.own_items.iter().find(|(own_id, _)| *own_id == id)?.1);
        if let Some(slot) = ids.into_iter().filter_map(find_slot).max() {
            self.heard_ms = Some(context.now_ms);
            self.confirm_slot(context, slot, 0);
        }
    }

    /// A neighbour has signed a receipt for a data frame of this node. One that may not relay lists
    /// no bundle but its own, so this is the only sign that it has the node's.
    pub fn observe_receipt(&mut self, context: &Context) {
        self.heard_ms = Some(context.now_ms);
        if let Some(head) = get_own_head(context).filter(|head| head.received_slot == 0) {
            self.confirm_slot(context, head.slot, 0);
        }
    }

    /// `frame` is a new uplink. Its backup's tag follows the forwarder set, and shows nothing of what `origin` hears.
    pub fn observe_uplink(&mut self, context: &mut Context, origin: UnitId, frame: &[u8]) {
        if let Some(uplink) = Uplink::decode(frame, context.time.slot)
            && (context.get_receive_key(origin)).is_some_and(|key| uplink.find_tag(&key) == Some(0))
            && let Some(head) = get_own_head(context)
        {
            self.heard_ms = Some(context.now_ms);
            self.confirm_slot(context, head.slot, COLLECTOR_CHOICE_MS);
        }
    }

    fn confirm_slot(&mut self, context: &Context, slot: Slot, min_age_ms: Ms) {
        let time_ms = context.now_ms - context.get_slot_age_ms(slot).max(min_age_ms);
        self.confirmed_ms = (self.confirmed_ms).map(|confirmed_ms| confirmed_ms.max(time_ms));
    }
}

fn get_own_head<'a>(context: &'a Context) -> Option<&'a Head> {
    context.replica.ledger.get_head(context.get_own_unit())
}

fn get_timeout_ms(context: &View<impl Access>) -> Ms {
    TIMEOUT_MS.max(TIMEOUT_SLOT_COUNT * context.timing.slot_ms)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateway_is_unheard_beside_a_neighbour_and_not_after_it_has_left() {
        let reachability = Reachability {
            confirmed_ms: Some(0),
            ..Default::default()
        };
        for now_ms in (1000..20_000).step_by(100) {
            let is_unheard = |frame_ms, is_held| {
                reachability.lacks_confirmation(now_ms, frame_ms, is_held, TIMEOUT_MS)
            };
            assert!(!is_unheard(1000, true), "now_ms = {now_ms}");
            assert_eq!(is_unheard(now_ms, true), now_ms > TIMEOUT_MS);
            assert_eq!(is_unheard(1000, false), now_ms > TIMEOUT_MS);
        }
    }
}
