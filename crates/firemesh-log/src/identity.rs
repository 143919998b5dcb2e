//! A unit's secrets, and everything that it does with them.

use std::fmt;
use std::sync::Arc;

use ed25519_dalek::SigningKey;
use firemesh_types::{HopKey, UnixMs};
use serde::{Deserialize, Serialize};
use x25519_dalek::{SharedSecret, StaticSecret};

use crate::certificate::{CertificateData, PublicKeys};
use crate::format::{Domain, FileFormat, truncate_hash};
use crate::hop_key::SubtreeKey;
use crate::incident::Signed;
use crate::record::RecordData;
use crate::simulation_cache::{SimulationCache, get_shared_period};
use crate::{
    Certificate, DecodeError, HashedUpdate, HopKeyChunk, Incident, Record, ScheduledHopKey, Scheme,
    Seal, aggsig,
};

pub struct Identity {
    pub incident: Incident,
    pub certificate: Arc<Certificate>,
    /// The newest hop key when this identity was issued.
    pub hop_key: HopKey,
    pub hop_key_epoch: u32,
    pub hop_key_activation_ms: UnixMs,
    /// Oldest first. One of them is in use until `hop_key_activation_ms`.
    pub previous_hop_keys: Vec<ScheduledHopKey>,
    /// The chunks of the hop keys that may still be used. With them the unit can pass a key on to
    /// a part of the mesh that has missed it, and does not change to it alone. Also every revocation, so that no
    /// hop key spreads without them, and a readmitted device repeats nothing that a thief has signed on it.
    pub hop_key_records: Vec<Record>,
    /// Never changes, so a unit that missed a new hop key can still ask for it.
    pub fallback_hop_key: HopKey,
    /// Of the subtrees above this unit, root first. Empty in files before version 3.
    pub(crate) subtree_keys: Vec<SubtreeKey>,
    pub(crate) secrets: Secrets,
}

/// MAC keys shared with one peer. One side's `send` is the other's `receive`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PairKeys {
    pub send: [u8; 16],
    pub receive: [u8; 16],
}

impl Identity {
    /// The result is secret.
    pub fn encode(&self) -> Vec<u8> {
        let data = IdentityData {
            incident: self.incident.clone(),
            certificate: self.certificate.to_signed(),
            hop_key: self.hop_key,
            hop_key_epoch: self.hop_key_epoch,
            fallback_hop_key: self.fallback_hop_key,
            seed: self.secrets.seed,
        };
        let schedule = (self.hop_key_activation_ms, &self.previous_hop_keys);
        let records: Vec<_> = self.hop_key_records.iter().map(Record::to_data).collect();
        FORMAT.encode(&(data, schedule, (&self.subtree_keys, records)))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (data, schedule, tree): (IdentityData, _, _) = FORMAT.decode_extended(bytes)?;
        let (hop_key_activation_ms, previous_hop_keys) = schedule.unwrap_or_default();
        let (subtree_keys, records): (_, Vec<RecordData>) = tree.unwrap_or_default();
        let secrets = Secrets::from_seed(&data.seed);
        if secrets.derive_public_keys() != data.certificate.body.public_keys {
            return Err(DecodeError::Corrupt(FORMAT.name));
        }
        Ok(Self {
            certificate: Certificate::verify(data.certificate, &data.incident)?,
            hop_key_records: (records.into_iter())
                .map(|record| Record::verify(record, &data.incident))
                .collect::<Result<_, _>>()?,
            incident: data.incident,
            hop_key: data.hop_key,
            hop_key_epoch: data.hop_key_epoch,
            hop_key_activation_ms,
            previous_hop_keys,
            fallback_hop_key: data.fallback_hop_key,
            subtree_keys,
            secrets,
        })
    }

    /// Returns the hop keys by increasing epoch. There is one at least.
    pub fn iter_hop_keys(&self) -> impl Iterator<Item = ScheduledHopKey> {
        self.previous_hop_keys
            .iter()
            .copied()
            .chain([ScheduledHopKey {
                epoch: self.hop_key_epoch,
                key: self.hop_key,
                activation_ms: self.hop_key_activation_ms,
            }])
    }

    pub fn sign_frame(&self, message: &[u8]) -> [u8; 64] {
        Domain::Frame.sign(&self.secrets.ed25519, &self.certificate.digest, message)
    }

    /// Proves to the other end of a backhaul connection that this end holds the key.
    pub fn sign_binding(&self, binding: &[u8; 32], is_dialer: bool) -> [u8; 64] {
        let payload = [&binding[..], &[is_dialer.into()]].concat();
        Domain::Backhaul.sign(&self.secrets.ed25519, &self.certificate.digest, &payload)
    }

    /// Vouches that an export of the history with this hash is complete as it left the node.
    pub fn sign_export(&self, hash: &[u8; 32]) -> [u8; 64] {
        Domain::Export.sign(&self.secrets.ed25519, &self.certificate.digest, hash)
    }

    /// Costs one X25519 multiplication, so callers cache the result.
    pub fn derive_pair_keys(&self, peer: &Certificate) -> PairKeys {
        let shared_secret = self.secrets.compute_shared_secret(peer.x25519_key);
        let derive_key = |sender: &Certificate, receiver: &Certificate| {
            let mut hasher = blake3::Hasher::new_derive_key("firemesh v1 pair key");
            hasher.update(shared_secret.as_bytes());
            hasher.update(&sender.digest).update(&receiver.digest);
            truncate_hash(hasher.finalize())
        };
        PairKeys {
            send: derive_key(&self.certificate, peer),
            receive: derive_key(peer, &self.certificate),
        }
    }

    /// Returns `None` unless `chunk` wraps the hop key for this very key set.
    pub fn unwrap_hop_key(&self, chunk: &HopKeyChunk) -> Option<HopKey> {
        chunk.unwrap_key(&self.certificate, &self.secrets.x25519, &self.subtree_keys)
    }

    /// Signs without any guard. Two aggregate signatures in one slot let anyone forge that slot,
    /// so honest nodes sign only through [`crate::Signer`].
    pub fn sign_update(&self, scheme: Scheme, update: &HashedUpdate) -> Seal {
        let (slot, hash) = (update.slot(), update.hash());
        match scheme {
            Scheme::Aggregate => {
                let (incident_id, key) = (&self.incident.id, &self.secrets.aggregate);
                Seal::Aggregate(match get_shared_period(incident_id, slot) {
                    Some(period) => period.sign(key, hash),
                    None => key.sign(&aggsig::Period::new(incident_id, slot), hash),
                })
            }
            Scheme::Ed25519 | Scheme::HalfAggregate => {
                Seal::Ed25519(Domain::Update.sign(&self.secrets.ed25519, &slot.to_le_bytes(), hash))
            }
        }
    }
}

impl Clone for Identity {
    fn clone(&self) -> Self {
        Self {
            incident: self.incident.clone(),
            certificate: self.certificate.clone(),
            secrets: Secrets::from_seed(&self.secrets.seed),
            previous_hop_keys: self.previous_hop_keys.clone(),
            subtree_keys: self.subtree_keys.clone(),
            hop_key_records: self.hop_key_records.clone(),
            ..*self
        }
    }
}

impl fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Identity")
            .field("certificate", &self.certificate)
            .finish_non_exhaustive()
    }
}

impl fmt::Debug for PairKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PairKeys(redacted)")
    }
}

/// Three independent secret keys, derived from one stored seed.
pub(crate) struct Secrets {
    seed: [u8; 32],
    pub ed25519: SigningKey,
    pub x25519: StaticSecret,
    x25519_public_key: [u8; 32],
    pub aggregate: aggsig::SecretKey,
}

impl Secrets {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let x25519: StaticSecret = blake3::derive_key("firemesh v1 unit x25519 key", seed).into();
        Self {
            seed: *seed,
            ed25519: blake3::derive_key("firemesh v1 unit ed25519 key", seed).into(),
            x25519_public_key: x25519_dalek::PublicKey::from(&x25519).to_bytes(),
            x25519,
            aggregate: aggsig::SecretKey::from_seed(&blake3::derive_key(
                "firemesh v1 unit aggregate key",
                seed,
            )),
        }
    }

    /// In a simulation, the two sides of a pair share one multiplication.
    fn compute_shared_secret(&self, peer_key: [u8; 32]) -> Arc<SharedSecret> {
        static SECRETS: SimulationCache<[[u8; 32]; 2], Arc<SharedSecret>> =
            SimulationCache::new(1 << 17);
        let own_key = self.x25519_public_key;
        SECRETS.get_or_compute(
            || [own_key.min(peer_key), own_key.max(peer_key)],
            || Arc::new(self.x25519.diffie_hellman(&peer_key.into())),
        )
    }

    pub fn derive_public_keys(&self) -> PublicKeys {
        PublicKeys {
            ed25519: self.ed25519.verifying_key().to_bytes(),
            x25519: self.x25519_public_key,
            aggregate: self.aggregate.derive_public_key().to_bytes(),
        }
    }
}

const FORMAT: FileFormat = FileFormat {
    name: "identity file",
    magic: *b"FMID",
    version: 3,
};

#[derive(Serialize, Deserialize)]
struct IdentityData {
    incident: Incident,
    certificate: Signed<CertificateData>,
    hop_key: HopKey,
    hop_key_epoch: u32,
    fallback_hop_key: HopKey,
    seed: [u8; 32],
}
