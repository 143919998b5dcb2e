//! The parameters that every unit of one incident shares.

use ed25519_dalek::SigningKey;
use firemesh_types::{Slot, UnixMs};
use serde::{Deserialize, Serialize};

use crate::format::{Domain, serialize, truncate_hash};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "IncidentData", try_from = "IncidentData")]
pub struct Incident {
    /// A hash of the other fields, so whatever names the incident also fixes its slot length.
    pub id: [u8; 16],
    pub slot_ms: u32,
    pub authority_public_key: [u8; 32],
}

impl Incident {
    /// # Panics
    /// If `slot_ms` is zero.
    pub fn new(authority_public_key: [u8; 32], slot_ms: u32) -> Self {
        assert!(slot_ms > 0, "slot_ms must be positive");
        let mut hasher = blake3::Hasher::new_derive_key("firemesh v1 incident id");
        hasher.update(&authority_public_key);
        hasher.update(&slot_ms.to_le_bytes());
        Self {
            id: truncate_hash(hasher.finalize()),
            slot_ms,
            authority_public_key,
        }
    }

    /// Times before 1970 map to slot 0.
    pub fn to_slot(&self, time_ms: UnixMs) -> Slot {
        firemesh_types::to_slot(time_ms, self.slot_ms)
    }

    pub fn to_start_ms(&self, slot: Slot) -> UnixMs {
        firemesh_types::to_start_ms(slot, self.slot_ms)
    }
}

/// A value with the authority's signature, which may not have been checked yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Signed<Body> {
    pub body: Body,
    #[serde(with = "serde_bytes")]
    pub signature: [u8; 64],
}

impl<Body: Serialize> Signed<Body> {
    pub fn sign(domain: Domain, body: Body, key: &SigningKey, incident: &Incident) -> Self {
        let signature = domain.sign(key, &incident.id, &serialize(&body));
        Self { body, signature }
    }

    pub fn is_authentic(&self, domain: Domain, incident: &Incident) -> bool {
        domain.verify_strict(
            &incident.authority_public_key,
            &incident.id,
            &serialize(&self.body),
            &self.signature,
        )
    }
}

#[derive(Serialize, Deserialize)]
struct IncidentData {
    authority_public_key: [u8; 32],
    slot_ms: u32,
}

impl From<Incident> for IncidentData {
    fn from(incident: Incident) -> Self {
        Self {
            authority_public_key: incident.authority_public_key,
            slot_ms: incident.slot_ms,
        }
    }
}

impl TryFrom<IncidentData> for Incident {
    type Error = &'static str;

    fn try_from(data: IncidentData) -> Result<Self, Self::Error> {
        match data.slot_ms {
            0 => Err("slot_ms is zero"),
            slot_ms => Ok(Self::new(data.authority_public_key, slot_ms)),
        }
    }
}
