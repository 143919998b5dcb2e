//! The signature of a bundle under each scheme.

use firemesh_types::{Slot, UpdateHash};

use crate::aggsig::half_aggregate::{self, VerifyingKey};
use crate::format::Domain;
use crate::{Certificate, aggsig};

/// An aggregate cannot be split, so this also bounds the size of a proof.
pub const MAX_BUNDLE_MEMBERS: usize = 128;
/// Keeps a proof from two half-aggregates within [`crate::MAX_PROOF_BYTES`].
pub const MAX_HALF_AGGREGATE_MEMBERS: usize = 60;

/// The signature scheme of a log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scheme {
    Aggregate,
    Ed25519,
    /// Origins sign as under `Ed25519`, and relays half-aggregate their signatures.
    HalfAggregate,
}

impl Scheme {
    pub const ALL: [Self; 3] = [Self::Aggregate, Self::Ed25519, Self::HalfAggregate];

    /// Returns whether a log of this scheme can contain `seal`.
    pub fn allows_seal(self, seal: &Seal) -> bool {
        match seal {
            Seal::Aggregate(_) => self == Self::Aggregate,
            Seal::Ed25519(_) => self != Self::Aggregate,
            Seal::HalfAggregate(_) => self == Self::HalfAggregate,
        }
    }

    /// Returns the length in bytes of a seal over `member_count` members.
    pub fn get_seal_length(self, member_count: usize) -> usize {
        match self {
            Self::Aggregate => size_of::<aggsig::Signature>(),
            Self::Ed25519 | Self::HalfAggregate => half_aggregate::get_length(member_count),
        }
    }
}

/// The signature over the heads of a bundle's runs.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Seal {
    Aggregate(aggsig::Signature),
    /// For exactly one member.
    Ed25519([u8; 64]),
    /// For two or more members: 32 bytes for each, and 32 more.
    HalfAggregate(Box<[u8]>),
}

impl Seal {
    pub fn as_bytes(&self) -> &[u8] {
        match self {
            Self::Aggregate(signature) => &signature.0,
            Self::Ed25519(signature) => signature,
            Self::HalfAggregate(bytes) => bytes,
        }
    }

    /// Tells the scheme from the length.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        if let Ok(signature) = bytes.try_into() {
            Some(Self::Aggregate(aggsig::Signature(signature)))
        } else if let Ok(signature) = bytes.try_into() {
            Some(Self::Ed25519(signature))
        } else {
            (2..=MAX_HALF_AGGREGATE_MEMBERS)
                .any(|member_count| half_aggregate::get_length(member_count) == bytes.len())
                .then(|| Self::HalfAggregate(bytes.into()))
        }
    }

    /// Returns the most members that [`crate::VerifiedBundle::merge`] combines under seals like this one.
    pub fn get_merge_limit(&self) -> usize {
        match self {
            Self::Aggregate(_) => MAX_BUNDLE_MEMBERS,
            Self::Ed25519(_) | Self::HalfAggregate(_) => MAX_HALF_AGGREGATE_MEMBERS,
        }
    }

    pub(crate) fn can_cover(&self, member_count: usize) -> bool {
        match self {
            Self::Aggregate(_) => (1..=MAX_BUNDLE_MEMBERS).contains(&member_count),
            Self::Ed25519(_) => member_count == 1,
            Self::HalfAggregate(bytes) => {
                (2..=MAX_HALF_AGGREGATE_MEMBERS).contains(&member_count)
                    && bytes.len() == half_aggregate::get_length(member_count)
            }
        }
    }
}

/// Returns what an Ed25519 seal signs.
pub(crate) fn build_update_message(slot: Slot, hash: &UpdateHash) -> [u8; 33] {
    Domain::Update.build_message(&slot.to_le_bytes(), hash)
}

pub(crate) fn verify_half_aggregate(
    slot: Slot,
    members: &[(&Certificate, &UpdateHash)],
    bytes: &[u8],
) -> bool {
    let entries = members.iter().map(|(certificate, hash)| {
        let key = VerifyingKey::from_bytes(&certificate.ed25519_key).ok()?;
        Some((key, build_update_message(slot, hash)))
    });
    (entries.collect::<Option<Vec<_>>>())
        .is_some_and(|entries| half_aggregate::verify(&entries, bytes))
}
