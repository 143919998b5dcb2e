//! The authority's statement that a set of public keys belongs to a unit.

use std::fmt;
use std::sync::{Arc, OnceLock};

use ed25519_dalek::VerifyingKey;
use firemesh_types::{KeyId, MAX_UNIT_COUNT, Slot, UnitKind, UnitProfile, UnitRole};
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::format::{Domain, serialize};
use crate::incident::Signed;
use crate::{DecodeError, Incident, UnitDescription, aggsig};

/// Also the limit of a division. It keeps an encoded certificate under 700 bytes.
pub const MAX_CALLSIGN_BYTES: usize = 64;
pub const MAX_NET_NAME_BYTES: usize = 16;
/// In the signed `first_slot`: the unit's earlier keys are valid until then. Without it, as in every
/// certificate of the first release, they are replaced at once.
const SCHEDULED_BIT: Slot = 1 << 62;
/// The bits of the signed `first_slot` from here to `SCHEDULED_BIT` hold the `hop_key_epoch`. The
/// slots before the year 10000 fit below.
const HOP_KEY_EPOCH_SHIFT: u32 = 44;
const MAX_HOP_KEY_EPOCH: Slot = (SCHEDULED_BIT >> HOP_KEY_EPOCH_SHIFT) - 1;
const SLOT_MASK: Slot = (1 << HOP_KEY_EPOCH_SHIFT) - 1;

/// Only the authority and verification construct one.
pub struct Certificate {
    pub incident_id: [u8; 16],
    pub slot_ms: u32,
    pub key: KeyId,
    /// The key signs no earlier slot.
    pub first_slot: Slot,
    /// When it replaces the unit's earlier keys: `first_slot`, or 0 for at once.
    pub replacement_slot: Slot,
    /// The identity was issued with the hop keys up to this epoch, so they need no entry for it.
    /// It is 0 in the certificates of 0.3.0 and before.
    pub hop_key_epoch: u32,
    pub kind: UnitKind,
    pub callsign: String,
    pub role: Option<UnitRole>,
    /// The division at the time of issue.
    pub division: Option<String>,
    /// Forwarders are planned among the units of one net.
    pub net: Option<String>,
    pub(crate) ed25519_key: [u8; 32],
    /// `ed25519_key` as a point, or `None` if it is invalid or weak. Few keys sign frames, hence the box.
    frame_key: OnceLock<Option<Box<VerifyingKey>>>,
    pub(crate) x25519_key: [u8; 32],
    pub(crate) aggregate_key: aggsig::PublicKey,
    /// A hash of the incident, `key` and the public keys. It keys the hash of every update.
    pub(crate) digest: [u8; 32],
    signature: [u8; 64],
}

impl Certificate {
    /// Checks a signature made by [`crate::Identity::sign_frame`].
    pub fn verify_frame(&self, message: &[u8], signature: &[u8; 64]) -> bool {
        let decompress_key = || {
            VerifyingKey::from_bytes(&self.ed25519_key)
                .ok()
                .filter(|key| !key.is_weak())
                .map(Box::new)
        };
        (self.frame_key.get_or_init(decompress_key).as_ref()).is_some_and(|key| {
            Domain::Frame.verify_decompressed(key, &self.digest, message, signature)
        })
    }

    /// Checks a signature made by [`crate::Identity::sign_binding`].
    pub fn verify_binding(
        &self,
        binding: &[u8; 32],
        is_dialer: bool,
        signature: &[u8; 64],
    ) -> bool {
        let payload = [&binding[..], &[is_dialer.into()]].concat();
        Domain::Backhaul.verify_strict(&self.ed25519_key, &self.digest, &payload, signature)
    }

    /// Checks the result of [`crate::Identity::sign_export`].
    pub fn verify_export(&self, hash: &[u8; 32], signature: &[u8; 64]) -> bool {
        Domain::Export.verify_strict(&self.ed25519_key, &self.digest, hash, signature)
    }

    /// Differs between certificates of different public keys.
    pub fn get_fingerprint(&self) -> u64 {
        u64::from_be_bytes(std::array::from_fn(|index| self.digest[index]))
    }

    pub fn get_profile(&self) -> UnitProfile {
        UnitProfile {
            unit: self.key.unit,
            callsign: self.callsign.clone(),
            kind: self.kind,
        }
    }

    /// Returns whether no one authority has issued both this and `other`, which is of the same id.
    /// A rotation keeps the callsign.
    pub fn contradicts(&self, other: &Self) -> bool {
        self.callsign != other.callsign || self.key == other.key && self != other
    }

    pub fn has_command_role(&self) -> bool {
        self.role == Some(UnitRole::Command)
    }

    pub fn get_description(&self) -> UnitDescription {
        UnitDescription {
            callsign: self.callsign.clone(),
            kind: self.kind,
            role: self.role,
            division: self.division.clone(),
            net: self.net.clone(),
        }
    }

    pub(crate) fn verify(
        signed: Signed<CertificateData>,
        incident: &Incident,
    ) -> Result<Arc<Self>, DecodeError> {
        if !signed.is_authentic(Domain::Certificate, incident) {
            return Err(DecodeError::InvalidSignature(FORMAT_NAME));
        }
        Self::from_authentic(signed, incident)
    }

    /// The caller has authenticated `signed`, or the file that contains it.
    pub(crate) fn from_authentic(
        signed: Signed<CertificateData>,
        incident: &Incident,
    ) -> Result<Arc<Self>, DecodeError> {
        let data = signed.body;
        if data.key.unit.to_index() >= MAX_UNIT_COUNT {
            return Err(DecodeError::Corrupt(FORMAT_NAME));
        }
        let aggregate_key = aggsig::PublicKey::from_certified_bytes(&data.public_keys.aggregate)
            .map_err(|_| DecodeError::Corrupt(FORMAT_NAME))?;
        let first_slot = data.first_slot & SLOT_MASK;
        let is_scheduled = data.first_slot & SCHEDULED_BIT != 0;
        Ok(Arc::new(Self {
            incident_id: incident.id,
            slot_ms: incident.slot_ms,
            key: data.key,
            first_slot,
            replacement_slot: if is_scheduled { first_slot } else { 0 },
            hop_key_epoch: (data.first_slot >> HOP_KEY_EPOCH_SHIFT & MAX_HOP_KEY_EPOCH) as u32,
            kind: data.description.kind,
            callsign: data.description.callsign,
            role: data.description.role,
            division: data.description.division,
            net: data.description.net,
            ed25519_key: data.public_keys.ed25519,
            frame_key: OnceLock::new(),
            x25519_key: data.public_keys.x25519,
            aggregate_key,
            digest: data.public_keys.compute_digest(incident, data.key),
            signature: signed.signature,
        }))
    }

    pub(crate) fn to_signed(&self) -> Signed<CertificateData> {
        Signed {
            body: CertificateData {
                key: self.key,
                first_slot: self.first_slot
                    | encode_validity(self.replacement_slot, self.hop_key_epoch),
                description: self.get_description(),
                public_keys: PublicKeys {
                    ed25519: self.ed25519_key,
                    x25519: self.x25519_key,
                    aggregate: self.aggregate_key.to_bytes(),
                },
            },
            signature: self.signature,
        }
    }
}

impl PartialEq for Certificate {
    fn eq(&self, other: &Self) -> bool {
        self.digest == other.digest && self.signature == other.signature
    }
}

impl Eq for Certificate {}

impl fmt::Debug for Certificate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Certificate")
            .field("key", &self.key)
            .field("callsign", &self.callsign)
            .finish_non_exhaustive()
    }
}

const FORMAT_NAME: &str = "certificate";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CertificateData {
    pub key: KeyId,
    pub first_slot: Slot,
    pub description: UnitDescription,
    pub public_keys: PublicKeys,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PublicKeys {
    #[serde(with = "serde_bytes")]
    pub ed25519: [u8; 32],
    #[serde(with = "serde_bytes")]
    pub x25519: [u8; 32],
    #[serde(with = "serde_bytes")]
    pub aggregate: [u8; 384],
}

impl PublicKeys {
    pub fn compute_digest(&self, incident: &Incident, key: KeyId) -> [u8; 32] {
        let material = serialize(&(incident.id, key, self));
        blake3::derive_key("firemesh v1 key digest", &material)
    }
}

/// Returns the signed `first_slot` of a key that replaces the earlier ones in `slot`.
pub(crate) fn encode_validity(slot: Slot, hop_key_epoch: u32) -> Slot {
    let scheduled_bit = if slot > 0 { SCHEDULED_BIT } else { 0 };
    let epoch_bits = Slot::from(hop_key_epoch).min(MAX_HOP_KEY_EPOCH) << HOP_KEY_EPOCH_SHIFT;
    slot.min(SLOT_MASK) | epoch_bits | scheduled_bit
}

/// Returns the form in which callsigns are compared: without letter case, and with accents composed.
pub fn fold_callsign(callsign: &str) -> String {
    callsign.to_lowercase().nfc().collect()
}
