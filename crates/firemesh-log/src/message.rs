//! A unit's signed messages. They use its Ed25519 key, so no number of them can harm its log.
//!
//! The encoding is a prefix byte, the key's epoch, the content, for a cancellation its whole
//! emergency or zone, for a supersession its whole successor, for another message any correction
//! of its dates, and a signature of all of those.

use std::sync::Arc;

use firemesh_types::{KeyId, Message, MessageBody, MessageId, MessageRefusal, UnitId, UnixMs};
use serde::{Deserialize, Serialize};

use crate::format::{Domain, serialize, truncate_hash};
use crate::{Certificate, Identity};

/// Upper bound of an encoding's length, which a tally of the largest roster approaches.
pub const MAX_MESSAGE_BYTES: usize = 2200;
/// No record, proof or bundle item starts with this byte.
const PREFIX: u8 = 0x82;
/// Tells a correction from an attached message.
const CORRECTION_PREFIX: u8 = 1;
/// Starts a correction that has an `extension_ms`.
const RENEWAL_PREFIX: u8 = 2;

/// Only signing and verification construct one, so its key is entitled to say it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedMessage {
    message: Message,
    nonce: u64,
    correction: Correction,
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

/// The error of the signer's time, or a zone's renewal. It is outside the id, so that receipts and withdrawals still apply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Correction {
    revision: u32,
    /// Is added to the content's time, or to 0 if it has none, and to a zone's expiry.
    offset_ms: i64,
    /// Is added to a zone's expiry too. It follows the other fields after `RENEWAL_PREFIX`.
    #[serde(skip)]
    extension_ms: i64,
}

/// Returns whether `bytes` can only be a message, and not a record or a proof.
pub fn is_message(bytes: &[u8]) -> bool {
    bytes.first() == Some(&PREFIX)
}

/// Returns the key and the body that `bytes` claim, without checking a signature.
pub fn peek_message(bytes: &[u8]) -> Option<(KeyId, MessageBody)> {
    let bytes =
        Some(bytes).filter(|bytes| is_message(bytes) && bytes.len() <= MAX_MESSAGE_BYTES)?;
    let (_, epoch, Content { unit, body, .. }) =
        postcard::from_bytes::<(u8, u16, _)>(bytes).ok()?;
    Some((KeyId { unit, epoch }, body))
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
        let content = Content {
            unit: identity.certificate.key.unit,
            time_ms: stamp.time_ms,
            serial_offset: stamp.serial.wrapping_sub(stamp.time_ms.unwrap_or(0) as u64),
            nonce: stamp.nonce,
            body,
        };
        Self::sign_content(identity, content, Correction::default(), target)
    }

    /// Returns the message with the same id under a key of its unit, with its dates later by `shift_ms`.
    /// A message without a time gets `shift_ms` as its time.
    pub fn sign_again(&self, identity: &Identity, shift_ms: i64) -> Option<Self> {
        let (_, _, content) = postcard::from_bytes::<(u8, u16, Content)>(&self.bytes).ok()?;
        let correction = Correction {
            revision: (self.correction.revision).checked_add((shift_ms != 0).into())?,
            offset_ms: self.correction.offset_ms.checked_add(shift_ms)?,
            ..self.correction
        };
        if content.unit != identity.certificate.key.unit || shift_ms != 0 && self.target.is_some() {
            return None;
        }
        Self::sign_content(identity, content, correction, self.get_attachment()).ok()
    }

    /// Returns the zone with the same id under its own key, dated `time_ms` and ending at `expiry_ms`.
    pub fn sign_renewal(
        &self,
        identity: &Identity,
        time_ms: UnixMs,
        expiry_ms: UnixMs,
    ) -> Option<Self> {
        let (_, _, content) = postcard::from_bytes::<(u8, u16, Content)>(&self.bytes).ok()?;
        let offset_ms = time_ms.checked_sub(content.time_ms.unwrap_or(0))?;
        // A node on an old disk lacks its latest revisions, so the zone's age in seconds is the minimum.
        let age_s = (offset_ms / 1000).clamp(0, i32::MAX.into()) as u32;
        let correction = Correction {
            revision: self.correction.revision.checked_add(1)?.max(age_s),
            offset_ms,
            extension_ms: expiry_ms
                .checked_sub(content.body.get_zone()?.expiry_ms.checked_add(offset_ms)?)?,
        };
        (self.message.key == identity.certificate.key)
            .then(|| Self::sign_content(identity, content, correction, None).ok())?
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
        let (correction, target) = match attachment {
            [] => (Correction::default(), None),
            [CORRECTION_PREFIX, rest @ ..] => match postcard::take_from_bytes(rest) {
                Ok((correction, [])) => (correction, None),
                _ => return Err(MessageError::Invalid),
            },
            [RENEWAL_PREFIX, rest @ ..] => match postcard::take_from_bytes(rest) {
                Ok(((correction, extension_ms), [])) if content.body.get_zone().is_some() => (
                    Correction {
                        extension_ms,
                        ..correction
                    },
                    None,
                ),
                _ => return Err(MessageError::Invalid),
            },
            _ => (
                Correction::default(),
                Some(Self::verify(attachment, resolve)?),
            ),
        };
        check_body(certificate, &content.body, target.as_ref())
            .map_err(|_| MessageError::Invalid)?;
        Ok(Self::new(certificate, content, correction, bytes, target))
    }

    /// Rises with each correction of its dates and each renewal.
    pub fn get_revision(&self) -> u32 {
        self.correction.revision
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

    fn sign_content(
        identity: &Identity,
        content: Content,
        correction: Correction,
        target: Option<&Self>,
    ) -> Result<Self, MessageRefusal> {
        let certificate = &identity.certificate;
        check_body(certificate, &content.body, target)?;
        let mut bytes = serialize(&(PREFIX, certificate.key.epoch, &content));
        match target {
            Some(target) => bytes.extend_from_slice(&target.bytes),
            None if correction == Correction::default() => {}
            None if correction.extension_ms != 0 => bytes.extend(serialize(&(
                RENEWAL_PREFIX,
                correction,
                correction.extension_ms,
            ))),
            None => bytes.extend(serialize(&(CORRECTION_PREFIX, correction))),
        }
        bytes.extend(Domain::Message.sign(&identity.secrets.ed25519, &certificate.digest, &bytes));
        Ok(Self::new(
            certificate,
            content,
            correction,
            &bytes,
            target.cloned(),
        ))
    }

    fn new(
        certificate: &Certificate,
        mut content: Content,
        correction: Correction,
        bytes: &[u8],
        target: Option<Self>,
    ) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("firemesh v1 message id");
        hasher.update(&certificate.incident_id);
        hasher.update(&serialize(&content));
        // A supersession's successor is only evidence, which no node shows.
        let target = target.filter(|_| matches!(content.body, MessageBody::Cancellation { .. }));
        let time_ms = (content.time_ms.or((correction.revision > 0).then_some(0)))
            .map(|time_ms| time_ms.saturating_add(correction.offset_ms));
        let mut serial = (content.serial_offset).wrapping_add(content.time_ms.unwrap_or(0) as u64);
        if correction.offset_ms > 0 {
            serial = serial.max(time_ms.unwrap_or(0).max(0) as u64);
        }
        if let MessageBody::Zone(zone) = &mut content.body {
            zone.expiry_ms = (zone.expiry_ms.saturating_add(correction.offset_ms))
                .saturating_add(correction.extension_ms);
        }
        Self {
            message: Message {
                id: MessageId(truncate_hash(hasher.finalize())),
                key: certificate.key,
                time_ms,
                serial,
                body: content.body,
            },
            nonce: content.nonce,
            correction,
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
