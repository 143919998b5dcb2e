//! A unit's signed messages. They use its Ed25519 key, so no number of them can harm its log.
//!
//! The encoding is a prefix byte, the key's epoch, the content, for a cancellation its whole
//! emergency or zone, for a supersession its whole successor, and a signature of all of those.

use std::sync::Arc;

use firemesh_types::{KeyId, Message, MessageBody, MessageId, MessageRefusal, UnitId, UnixMs};
use serde::{Deserialize, Serialize};

use crate::format::{Domain, serialize, truncate_hash};
use crate::{Certificate, Identity};

/// Upper bound of an encoding's length, which a tally of the largest roster approaches.
pub const MAX_MESSAGE_BYTES: usize = 2200;
/// No record, proof or bundle item starts with this byte.
const PREFIX: u8 = 0x82;

/// Only signing and verification construct one, so its key is entitled to say it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedMessage {
    message: Message,
    nonce: u64,
    bytes: Arc<[u8]>,
    target: Option<Box<SignedMessage>>,
}

/// What a key signs beside the body.
#[derive(Clone, Copy, Debug, Default)]
pub struct MessageStamp {
    pub time_ms: Option<UnixMs>,
    pub serial: u64,
    /// Makes a message new even if a node without its disk or a time repeats all else.
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MessageError {
    /// No honest node sends these bytes.
    Invalid,
    /// The certificate of a signing key has not arrived yet.
    UnknownKey(KeyId),
}

#[derive(Serialize, Deserialize)]
struct Content {
    unit: UnitId,
    time_ms: Option<UnixMs>,
    /// The serial minus the time, wrapping. It is usually 0, which takes one byte.
    serial_offset: u64,
    nonce: u64,
    body: MessageBody,
}

/// Returns whether `bytes` can only be a message, and not a record or a proof.
pub fn is_message(bytes: &[u8]) -> bool {
    bytes.first() == Some(&PREFIX)
}

impl SignedMessage {
    /// A cancellation needs its `target`, and carries it, so that no node learns of an emergency or
    /// zone without its cancellation, and no canceller can invent one. A supersession carries its successor as evidence.
    pub fn sign(
        identity: &Identity,
        stamp: MessageStamp,
        body: MessageBody,
        target: Option<&Self>,
    ) -> Result<Self, MessageRefusal> {
        let certificate = &identity.certificate;
        check_body(certificate, &body, target)?;
        let content = Content {
            unit: certificate.key.unit,
            time_ms: stamp.time_ms,
            serial_offset: stamp.serial.wrapping_sub(stamp.time_ms.unwrap_or(0) as u64),
            nonce: stamp.nonce,
            body,
        };
        let mut bytes = serialize(&(PREFIX, certificate.key.epoch, &content));
        bytes.extend_from_slice(target.map_or(&[], |target| &target.bytes));
        bytes.extend(Domain::Message.sign(&identity.secrets.ed25519, &certificate.digest, &bytes));
        Ok(Self::new(certificate, content, &bytes, target.cloned()))
    }

    /// Checks the signatures, the limits and the certified role, but not the trust in the key.
    pub fn verify<'a>(
        bytes: &[u8],
        resolve: &impl Fn(KeyId) -> Option<&'a Arc<Certificate>>,
    ) -> Result<Self, MessageError> {
        let (payload, signature) = (bytes.split_last_chunk())
            .filter(|_| bytes.len() <= MAX_MESSAGE_BYTES)
            .ok_or(MessageError::Invalid)?;
        let Ok(((PREFIX, epoch, content), attachment)) =
            postcard::take_from_bytes::<(u8, u16, Content)>(payload)
        else {
            return Err(MessageError::Invalid);
        };
        let key = KeyId {
            unit: content.unit,
            epoch,
        };
        let certificate = resolve(key).ok_or(MessageError::UnknownKey(key))?;
        let (public_key, context) = (&certificate.ed25519_key, &certificate.digest);
        if !Domain::Message.verify_strict(public_key, context, payload, signature) {
            return Err(MessageError::Invalid);
        }
        let target = match attachment {
            [] => None,
            _ => Some(Self::verify(attachment, resolve)?),
        };
        check_body(certificate, &content.body, target.as_ref())
            .map_err(|_| MessageError::Invalid)?;
        Ok(Self::new(certificate, content, bytes, target))
    }

    pub fn get_message(&self) -> &Message {
        &self.message
    }

    pub fn get_stamp(&self) -> MessageStamp {
        MessageStamp {
            time_ms: self.message.time_ms,
            serial: self.message.serial,
            nonce: self.nonce,
        }
    }

    pub fn get_bytes(&self) -> &Arc<[u8]> {
        &self.bytes
    }

    /// Returns the emergency or zone that a cancellation carries.
    pub fn get_attachment(&self) -> Option<&Self> {
        self.target.as_deref()
    }

    fn new(
        certificate: &Certificate,
        content: Content,
        bytes: &[u8],
        target: Option<Self>,
    ) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("firemesh v1 message id");
        hasher.update(&certificate.incident_id);
        hasher.update(&serialize(&content));
        // A supersession's successor is only evidence, which no node shows.
        let target = target.filter(|_| matches!(content.body, MessageBody::Cancellation { .. }));
        Self {
            message: Message {
                id: MessageId(truncate_hash(hasher.finalize())),
                key: certificate.key,
                time_ms: content.time_ms,
                serial: (content.serial_offset).wrapping_add(content.time_ms.unwrap_or(0) as u64),
                body: content.body,
            },
            nonce: content.nonce,
            bytes: bytes.into(),
            target: target.map(Box::new),
        }
    }
}

fn check_body(
    certificate: &Certificate,
    body: &MessageBody,
    target: Option<&SignedMessage>,
) -> Result<(), MessageRefusal> {
    body.validate()?;
    let own_unit = certificate.key.unit;
    let restricted_action = match (body, target.map(SignedMessage::get_message)) {
        (MessageBody::Cancellation { target: id, .. }, Some(target))
            if target.id == *id && matches!(target.body, MessageBody::Emergency { .. }) =>
        {
            (target.key.unit != own_unit).then_some("cancel another unit's emergency")
        }
        (MessageBody::Cancellation { target: id, .. }, Some(zone))
            if zone.id == *id && zone.body.get_zone().is_some() =>
        {
            (zone.key.unit != own_unit).then_some("withdraw another unit's zone")
        }
        (MessageBody::Supersession { order, successor }, Some(evidence))
            if evidence.id == *successor
                && evidence.body.get_superseded_order() == Some(*order) =>
        {
            None
        }
        (
            MessageBody::Cancellation { target: id, .. }
            | MessageBody::Supersession { successor: id, .. },
            _,
        )
        | (_, Some(Message { id, .. })) => {
            return Err(MessageRefusal::UnknownMessage(*id));
        }
        (MessageBody::Duty { unit, .. }, _) => {
            (*unit != own_unit).then_some("set another unit's duty state")
        }
        (MessageBody::Zone(zone), _) => {
            (zone.kind.needs_command_role()).then_some("mark a zone other than a spot fire")
        }
        (MessageBody::Order { .. } | MessageBody::Tally { .. }, _) => Some("send an order"),
        (MessageBody::Division { .. } | MessageBody::Name { .. }, _) => {
            Some("reassign or rename a unit")
        }
        (
            MessageBody::Emergency { .. }
            | MessageBody::Receipt { .. }
            | MessageBody::Text { .. }
            | MessageBody::Traffic(_),
            _,
        ) => None,
    };
    match restricted_action {
        Some(action) if !certificate.has_command_role() => {
            Err(MessageRefusal::NoCommandRole(action))
        }
        _ => Ok(()),
    }
}
