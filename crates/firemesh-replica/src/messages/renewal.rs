//! A renewed zone keeps its id. So no node is without it meanwhile, and a withdrawal of any of
//! its versions ends them all.

use std::collections::BTreeMap;

use firemesh_log::SignedMessage;
use firemesh_types::{MessageBody, Zone};

use super::author::{Signatory, exclude_retired_keys};
use super::store::{Entry, MessageStore};

/// Finds each zone of `bodies` that only renews one that `bodies` withdraws. Returns its next
/// version by the index of the new zone, and `None` by that of the withdrawal, which it makes needless.
///
/// A zone of another key, or one that must exclude a further key, cannot keep its id. Nor can one
/// with an earlier expiry: only a withdrawal lasts long enough to keep the longer version from returning.
pub(super) fn sign_renewals(
    store: &MessageStore,
    signatory: Signatory,
    bodies: &[MessageBody],
) -> BTreeMap<usize, Option<SignedMessage>> {
    let mut renewals = BTreeMap::new();
    for (withdrawal_index, withdrawal) in bodies.iter().enumerate() {
        let Some((entry, held)) = find_withdrawn_zone(store, withdrawal) else {
            continue;
        };
        let mut candidates =
            (bodies.iter().enumerate()).filter(|(index, _)| !renewals.contains_key(index));
        let renewal = candidates.find_map(|(index, body)| {
            let zone = (body.get_zone())
                .filter(|zone| zone.shape == held.shape && zone.expiry_ms >= held.expiry_ms)?;
            let unchanged = Zone {
                expiry_ms: held.expiry_ms,
                ..zone.clone()
            };
            let unchanged = exclude_retired_keys(signatory, MessageBody::Zone(unchanged.into()));
            let time_ms =
                (signatory.context.time_ms).filter(|_| unchanged.get_zone() == Some(held))?;
            Some((
                index,
                entry
                    .signed
                    .sign_renewal(signatory.identity, time_ms, zone.expiry_ms)?,
            ))
        });
        if let Some((index, signed)) = renewal {
            renewals.extend([(index, Some(signed)), (withdrawal_index, None)]);
        }
    }
    renewals
}

/// Returns the zone in effect that `body` withdraws.
fn find_withdrawn_zone<'a>(
    store: &'a MessageStore,
    body: &MessageBody,
) -> Option<(&'a Entry, &'a Zone)> {
    let id = body
        .get_target()
        .filter(|_| matches!(body, MessageBody::Cancellation { .. }))?;
    let entry = store
        .get_entry(id)
        .filter(|_| store.get_cancellation(id).is_none())?;
    Some((entry, entry.get_message().body.get_zone()?))
}

/// A withdrawal expires with the version that it carries. If `entry` is a later version of the
/// node's own safety zone or route, returns a withdrawal that lasts as long as that.
pub(super) fn extend_withdrawal(
    store: &MessageStore,
    signatory: Signatory,
    entry: &Entry,
) -> Option<SignedMessage> {
    let message = entry.get_message();
    let zone = (message.body.get_zone())
        .filter(|zone| !zone.kind.is_hazard() && message.key == signatory.get_key())?;
    let withdrawal = store.get_cancellation(message.id)?;
    let carried = withdrawal
        .signed
        .get_attachment()?
        .get_message()
        .body
        .get_zone()?;
    let (stamp, canceller) = (
        withdrawal.signed.get_stamp(),
        withdrawal.get_message().key.unit,
    );
    // The unit's own withdrawal precedes another's, so this is signed once.
    if carried.expiry_ms >= zone.expiry_ms || canceller == message.key.unit {
        return None;
    }
    let body = MessageBody::Cancellation {
        target: message.id,
        on_behalf_of: Some(canceller),
    };
    SignedMessage::sign(signatory.identity, stamp, body, Some(&entry.signed)).ok()
}
