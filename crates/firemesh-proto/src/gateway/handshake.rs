//! Authenticates the two ends of a connection with the incident's certificates.
//!
//! Each end signs the transport's binding and its own side, so a signature is of no use on another
//! connection or when it is reflected.

use std::sync::Arc;

use firemesh_log::{Certificate, Record};
use firemesh_types::{CloseReason, KeyId, Trust};

use super::Context;
use super::wire::BackhaulMessage;
use crate::composition::add_record;

pub struct Handshake {
    pub binding: [u8; 32],
    pub is_dialer: bool,
    /// True between the two radios of one node, which have the same key.
    pub is_internal: bool,
}

/// What the first message of an authentic peer says.
pub enum Greeting {
    Trusted(Arc<Certificate>),
    /// Of a peer whose key the node does not trust.
    Untrusted(KeyId),
    /// Of a trusted acceptor that does not trust the node's key.
    Refusal,
}

impl Handshake {
    pub fn encode_hello(&self, context: &Context, is_refusal: bool) -> Arc<[u8]> {
        let identity = &context.replica.identity;
        let certificate = &Record::Certificate(identity.certificate.clone()).encode();
        let signature = identity.sign_binding(&self.binding, self.is_dialer);
        match is_refusal {
            true => BackhaulMessage::Refusal {
                certificate,
                signature,
            },
            false => BackhaulMessage::Hello {
                certificate,
                signature,
            },
        }
        .encode()
    }

    /// The node then holds the peer's certificate, even if its roster lacks it.
    pub fn verify_hello(
        &self,
        context: &mut Context,
        bytes: &[u8],
    ) -> Result<Greeting, CloseReason> {
        let (encoded, signature, is_refusal) = match BackhaulMessage::decode(bytes) {
            Some(BackhaulMessage::Hello {
                certificate,
                signature,
            }) => (certificate, signature, false),
            Some(BackhaulMessage::Refusal {
                certificate,
                signature,
            }) if self.is_dialer => (certificate, signature, true),
            _ => return Err(CloseReason::InvalidMessage),
        };
        let certificate = match Record::decode(encoded, context.replica.get_incident()) {
            Ok(Record::Certificate(certificate))
                if certificate.verify_binding(&self.binding, !self.is_dialer, &signature) =>
            {
                certificate
            }
            _ => return Err(CloseReason::NotAuthentic),
        };
        if certificate.key == context.replica.get_own_key() && !self.is_internal {
            return Err(CloseReason::OwnKey);
        }
        add_record(context, false, encoded).map_err(|_| CloseReason::NotAuthentic)?;
        match is_trusted(context, &certificate) {
            true if is_refusal => Ok(Greeting::Refusal),
            true => Ok(Greeting::Trusted(certificate)),
            false if !self.is_internal => Ok(Greeting::Untrusted(certificate.key)),
            false => Err(CloseReason::KeyNotTrusted),
        }
    }
}

/// Returns whether a connection with `certificate` may stay open.
pub fn is_trusted(context: &Context, certificate: &Certificate) -> bool {
    let (directory, key) = (&context.replica.directory, certificate.key);
    (directory.get_link_certificate(key.unit)).is_some_and(|current| **current == *certificate)
        && !matches!(directory.get_trust(key), Trust::Revoked | Trust::Untrusted)
}
