//! What the API and TAK input share when they mark a zone.

use firemesh_types::{MessageBody, MessageId, MessageRefusal, UnixMs, Zone};

use crate::clock::read_monotonic_clock;
use crate::handle::NodeHandle;

/// Neither the wall clock nor a disputed time counts, because a wrong one would make other nodes drop the zone.
pub(crate) fn read_signing_time_ms(node: &NodeHandle) -> Result<UnixMs, MessageRefusal> {
    node.read_state(|state| match state.status.has_peer_time_conflict {
        true => Err(MessageRefusal::DisputedTime),
        false => (state.get_gnss_time_ms(read_monotonic_clock())).ok_or(MessageRefusal::NoTime),
    })
}

/// Returns the unit's own zones that `is_selected`, each with whether it is in effect.
pub(crate) fn list_own_zones(
    node: &NodeHandle,
    is_selected: impl Fn(&Zone) -> bool,
) -> Vec<(MessageId, Zone, bool)> {
    let (own_unit, board) = node.read_state(|state| (state.own_unit, state.messages.clone()));
    let zones = (board.iter_zones())
        .filter(|(shown, zone)| shown.message.key.unit == own_unit && is_selected(zone));
    Vec::from_iter(zones.map(|(shown, zone)| {
        let id = shown.message.id;
        (id, zone.clone(), board.get_cancellation(id).is_none())
    }))
}

/// Ignores the expiry.
pub(crate) fn is_same_zone(first: &Zone, second: &Zone) -> bool {
    (first.kind, &first.name, &first.shape) == (second.kind, &second.name, &second.shape)
}

pub(crate) fn make_withdrawal(zone: MessageId) -> MessageBody {
    MessageBody::Cancellation {
        target: zone,
        on_behalf_of: None,
    }
}
