//! The policy for messages under a retired or marked key: which spread, which end, and which a node repeats.

use std::time::Duration;

use firemesh_log::{MessageStamp, SignedMessage};
use firemesh_types::{MessageBody, MessageId, Trust, mix_pair};

use super::author::Signatory;
use super::quota::Class;
use super::store::{Entry, LIFETIME_MS, MessageContext, MessageStore, Origin};

/// The time that a trusted key has to repeat a cancellation by a retired command key.
const REPEAT_TIMEOUT: Duration = Duration::from_secs(30);
/// The certificate of a stolen device's replacement can arrive this long before the revocation.
const REVOCATION_DELAY: Duration = Duration::from_secs(5);
/// After a rotation, the unit's own node signs its orders again within this time.
const SUCCESSOR_DELAY: Duration = Duration::from_secs(3);
/// In each such interval, the expected count of witnesses whose backoff has ended grows by the factor e.
const BACKOFF_INTERVAL: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Scope {
    /// Nodes take it and pass it on.
    Shared,
    /// It stays at the nodes that took it under a trusted key. Others cannot tell it from a thief's.
    Local,
    /// Nodes drop it.
    Void,
}

/// `trust` is that in the key of `signed`. Under a retired key, what adds an alarm or an addressee spreads.
pub(super) fn get_scope(signed: &SignedMessage, trust: Trust) -> Scope {
    let message = signed.get_message();
    let withdraws_safety_zone = || {
        (signed.get_attachment())
            .and_then(|target| target.get_message().body.get_zone())
            .is_some_and(|zone| zone.is_withdrawable_by_retired_key(message.key))
    };
    match &message.body {
        body if trust == Trust::Trusted || body.is_alarming() => Scope::Shared,
        MessageBody::Zone(zone) if zone.kind.is_hazard() => Scope::Shared,
        MessageBody::Division { .. } => Scope::Shared,
        MessageBody::Cancellation { .. } if withdraws_safety_zone() => Scope::Shared,
        // It counts as `on_duty`, so that the stand-down before it does not return.
        MessageBody::Duty { .. } if trust.is_compromised() => Scope::Shared,
        MessageBody::Zone(_) | MessageBody::Name { .. } if trust.is_compromised() => Scope::Void,
        _ => Scope::Local,
    }
}

/// A thief may have cancelled another unit's emergency beside a node that did not know of the theft.
/// A withdrawn safety zone never returns.
pub(super) fn is_lapsed(context: MessageContext, entry: &Entry) -> bool {
    !entry.is_trusted()
        && context.now - entry.trust_since >= REPEAT_TIMEOUT
        && entry.get_silenced_alarm().is_some()
}

/// Returns `None` if `entry` needs nothing from this node now.
pub(super) fn sign_repeat(
    store: &MessageStore,
    signatory: Signatory,
    entry: &Entry,
) -> Option<SignedMessage> {
    let (message, stamp) = (entry.get_message(), entry.signed.get_stamp());
    let (identity, attachment) = (signatory.identity, entry.signed.get_attachment());
    match message.body {
        MessageBody::Emergency { .. } => None,
        // A thief may have used this device.
        _ if entry.origin == Origin::Own && entry.trust == Trust::Revoked => None,
        _ if entry.origin == Origin::Own => entry.signed.sign_again(identity, 0),
        MessageBody::Cancellation {
            target,
            on_behalf_of,
        } if is_cancellation_credible(signatory.context, entry) => {
            let body = MessageBody::Cancellation {
                target,
                on_behalf_of: on_behalf_of.or(Some(message.key.unit)),
            };
            // The canceller's own repeat has the lower serial, and so precedes this one.
            let serial = stamp.serial.saturating_add(1);
            SignedMessage::sign(identity, MessageStamp { serial, ..stamp }, body, attachment).ok()
        }
        MessageBody::Order {
            supersedes: Some(order),
            ..
        } if is_supersession_due(store, signatory, entry, order) => {
            let successor = message.id;
            let body = MessageBody::Supersession { order, successor };
            // With the successor's stamp it expires with that, and no repeat displaces another.
            SignedMessage::sign(identity, stamp, body, Some(&entry.signed)).ok()
        }
        _ => None,
    }
}

/// No node can tell a thief's cancellation from one that preceded the theft. So an alarm that a revoked
/// or marked key has ended for another unit returns, unless it is an emergency of an earlier day.
fn is_cancellation_credible(context: MessageContext, entry: &Entry) -> bool {
    let Some(alarm) = entry.get_silenced_alarm() else {
        return true;
    };
    let is_past_emergency = alarm.body.is_alarming()
        && (context.time_ms.zip(alarm.time_ms))
            .is_some_and(|(now_ms, time_ms)| now_ms.saturating_sub(time_ms) >= LIFETIME_MS);
    is_past_emergency
        || entry.trust == Trust::Replaced && context.now - entry.trust_since >= REVOCATION_DELAY
}

/// Command's supersession says more than another unit's, which only disputes an order under a trusted key.
fn is_supersession_due(
    store: &MessageStore,
    signatory: Signatory,
    successor: &Entry,
    order: MessageId,
) -> bool {
    let is_command = signatory.has_command_role();
    let is_attested = store.iter_answers(order, None).any(|answer| {
        answer.get_class() == Class::Supersession
            && answer.is_trusted()
            && (answer.has_command_role || !is_command)
    });
    let backoff = match is_command {
        true => Duration::ZERO,
        false => compute_backoff(signatory, order),
    };
    !is_attested
        && store.get_entry(order).is_some()
        && signatory.context.now - successor.trust_since >= SUCCESSOR_DELAY + backoff
}

/// Every node of the fleet may be a witness, and one suffices.
fn compute_backoff(signatory: Signatory, order: MessageId) -> Duration {
    let unit_count = signatory.context.directory.get_unit_count().max(1) as u64;
    let hash = (order.0.iter()).fold(signatory.get_key().unit.0.into(), |hash, byte| {
        mix_pair(hash, (*byte).into())
    });
    BACKOFF_INTERVAL.mul_f64(((hash % unit_count) as f64).ln_1p())
}
