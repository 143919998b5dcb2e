//! A new hop key, wrapped for the units that may learn it.

mod key_tree;
mod version_1;

use firemesh_types::{HopKey, MAX_UNIT_COUNT, UnitId, UnixMs};
use serde::{Deserialize, Serialize};
use x25519_dalek::{PublicKey, StaticSecret};

pub(crate) use self::key_tree::{Subtree, SubtreeKey, compute_cover};
pub(crate) use self::version_1::UnitChunkData;
use crate::Certificate;
use crate::format::truncate_hash;
use crate::incident::Signed;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduledHopKey {
    pub epoch: u32,
    pub key: HopKey,
    /// When radios change to this key.
    pub activation_ms: UnixMs,
}

/// One hop key for some units, usually all of them. It fits in one frame.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HopKeyChunk {
    pub epoch: u32,
    pub chunk_index: u16,
    /// The number of chunks of this epoch. The first format does not state it.
    pub chunk_count: Option<u16>,
    /// When radios change to this key.
    pub activation_ms: UnixMs,
    pub(crate) signed: SignedChunk,
}

impl HopKeyChunk {
    /// Returns whether the chunk has an entry for `unit`, under its keys at the time of wrapping.
    pub fn has_entry(&self, unit: UnitId) -> bool {
        match &self.signed {
            SignedChunk::Units(signed) => signed.body.find_entry(unit).is_some(),
            SignedChunk::Subtrees(signed) => signed.body.find_entry(unit).is_some(),
        }
    }

    /// Returns whether the chunk has an entry that every identity of `unit` can unwrap.
    pub fn has_shared_entry(&self, unit: UnitId) -> bool {
        matches!(&self.signed, SignedChunk::Subtrees(signed)
            if signed.body.find_entry(unit).is_some_and(|(subtree, _)| subtree.to_unit().is_none()))
    }

    pub(crate) fn has_key(&self, hop_key: &HopKey) -> bool {
        let header = match &self.signed {
            SignedChunk::Units(signed) => &signed.body.header,
            SignedChunk::Subtrees(signed) => &signed.body.header,
        };
        compute_commitment(hop_key) == header.commitment
    }

    /// Needs an entry for a subtree, because the authority keeps no unit's secret key.
    pub(crate) fn unwrap_as_authority(&self, authority_seed: &[u8; 32]) -> Option<ScheduledHopKey> {
        let SignedChunk::Subtrees(signed) = &self.signed else {
            return None;
        };
        let mut entries = signed.body.entries.iter();
        let (subtree, wrapped_seed) = entries.find(|(subtree, _)| subtree.to_unit().is_none())?;
        let pad = (signed.body.header).derive_subtree_pad(&subtree.derive_key(authority_seed));
        let key = HopKeySeed(apply_pad(*wrapped_seed, pad)).derive_hop_key();
        self.has_key(&key).then_some(ScheduledHopKey {
            epoch: self.epoch,
            key,
            activation_ms: self.activation_ms,
        })
    }

    pub(crate) fn from_authentic(signed: SignedChunk) -> Self {
        let ((epoch, chunk_index, activation_ms), chunk_count) = match &signed {
            SignedChunk::Units(signed) => (signed.body.header.to_tuple(), None),
            SignedChunk::Subtrees(signed) => {
                (signed.body.header.to_tuple(), Some(signed.body.chunk_count))
            }
        };
        Self {
            epoch,
            chunk_index,
            chunk_count,
            activation_ms,
            signed,
        }
    }

    /// `subtree_keys` are those of the subtrees above the recipient, root first.
    pub(crate) fn unwrap_key(
        &self,
        recipient: &Certificate,
        secret: &StaticSecret,
        subtree_keys: &[SubtreeKey],
    ) -> Option<HopKey> {
        let hop_key = match &self.signed {
            SignedChunk::Units(signed) => signed.body.unwrap_key(recipient, secret),
            SignedChunk::Subtrees(signed) => {
                signed.body.unwrap_key(recipient, secret, subtree_keys)
            }
        };
        hop_key.filter(|hop_key| self.has_key(hop_key))
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum EntryKind {
    /// For one identity of the unit.
    Own,
    /// For every identity of the unit.
    Shared,
}

/// Returns each unit's entry in `chunks`, by unit index.
pub(crate) fn list_entry_kinds<'a>(
    chunks: impl Iterator<Item = &'a HopKeyChunk>,
) -> Vec<Option<EntryKind>> {
    let mut kinds = vec![None; MAX_UNIT_COUNT];
    for chunk in chunks {
        match &chunk.signed {
            SignedChunk::Units(_) => {
                let indexes =
                    (0..MAX_UNIT_COUNT).filter(|index| chunk.has_entry(UnitId(*index as u16)));
                indexes.for_each(|index| kinds[index] = Some(EntryKind::Own));
            }
            SignedChunk::Subtrees(signed) => {
                let subtrees = signed.body.entries.iter().map(|(subtree, _)| subtree);
                for subtree in subtrees.filter(|subtree| subtree.is_valid()) {
                    let kind = subtree
                        .to_unit()
                        .map_or(EntryKind::Shared, |_| EntryKind::Own);
                    kinds[subtree.get_unit_indexes()].fill(Some(kind));
                }
            }
        }
    }
    kinds
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum SignedChunk {
    Units(Box<Signed<UnitChunkData>>),
    Subtrees(Box<Signed<SubtreeChunkData>>),
}

/// What a hop key is derived from. It is half as long, which doubles the entries in a frame.
#[derive(Clone, Copy)]
pub(crate) struct HopKeySeed(pub [u8; 16]);

impl HopKeySeed {
    pub fn derive_hop_key(&self) -> HopKey {
        HopKey(blake3::derive_key("firemesh v2 hop key", &self.0))
    }
}

/// Who can unwrap one entry.
pub(crate) enum Recipient<'a> {
    Unit(&'a Certificate),
    Subtree(Subtree, SubtreeKey),
}

/// The chunk's signature authenticates the entries, so they need no tags of their own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SubtreeChunkData {
    header: ChunkHeader,
    chunk_count: u16,
    entries: Vec<(Subtree, [u8; 16])>,
}

impl SubtreeChunkData {
    pub fn wrap_seed(
        seed: HopKeySeed,
        epoch: u32,
        activation_ms: UnixMs,
        ephemeral_secret: &StaticSecret,
        recipients: &[Recipient],
    ) -> Vec<Self> {
        let groups = recipients.chunks(MAX_ENTRY_COUNT);
        let chunk_count = groups.len() as u16;
        let wrap_group = |(chunk_index, group): (u16, &[Recipient])| {
            let header = ChunkHeader {
                epoch,
                chunk_index,
                activation_ms,
                ephemeral_key: PublicKey::from(ephemeral_secret).to_bytes(),
                commitment: compute_commitment(&seed.derive_hop_key()),
            };
            let wrap_entry = |recipient: &Recipient| match recipient {
                Recipient::Unit(certificate) => {
                    let pad = header.derive_unit_pad(
                        ephemeral_secret,
                        certificate.x25519_key,
                        certificate,
                    );
                    (
                        Subtree::from_unit(certificate.key.unit),
                        apply_pad(seed.0, pad),
                    )
                }
                Recipient::Subtree(subtree, key) => {
                    (*subtree, apply_pad(seed.0, header.derive_subtree_pad(key)))
                }
            };
            Self {
                entries: group.iter().map(wrap_entry).collect(),
                header,
                chunk_count,
            }
        };
        (0..).zip(groups).map(wrap_group).collect()
    }

    fn find_entry(&self, unit: UnitId) -> Option<&(Subtree, [u8; 16])> {
        (self.entries.iter()).find(|(subtree, _)| subtree.contains(unit))
    }

    fn unwrap_key(
        &self,
        recipient: &Certificate,
        secret: &StaticSecret,
        subtree_keys: &[SubtreeKey],
    ) -> Option<HopKey> {
        let (header, unit) = (&self.header, recipient.key.unit);
        let (subtree, wrapped_seed) = self.find_entry(unit)?;
        let pad = if *subtree == Subtree::from_unit(unit) {
            header.derive_unit_pad(secret, header.ephemeral_key, recipient)
        } else {
            header.derive_subtree_pad(subtree_keys.get(subtree.get_depth())?)
        };
        Some(HopKeySeed(apply_pad(*wrapped_seed, pad)).derive_hop_key())
    }
}

/// Keeps a chunk under 700 bytes.
const MAX_ENTRY_COUNT: usize = 30;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ChunkHeader {
    epoch: u32,
    chunk_index: u16,
    activation_ms: UnixMs,
    ephemeral_key: [u8; 32],
    /// Tells a unit whose keys have changed that its entry was not wrapped for it.
    commitment: [u8; 16],
}

impl ChunkHeader {
    fn to_tuple(&self) -> (u32, u16, UnixMs) {
        (self.epoch, self.chunk_index, self.activation_ms)
    }

    /// `secret` and `public_key` are the ephemeral key and the recipient's, in either order.
    fn derive_unit_pad(
        &self,
        secret: &StaticSecret,
        public_key: [u8; 32],
        recipient: &Certificate,
    ) -> blake3::Hash {
        let shared_secret = secret.diffie_hellman(&public_key.into());
        let material = [&shared_secret.as_bytes()[..], &recipient.digest].concat();
        self.derive_pad("firemesh v1 hop key pad", &material)
    }

    fn derive_subtree_pad(&self, key: &SubtreeKey) -> blake3::Hash {
        self.derive_pad("firemesh v2 hop key subtree pad", key)
    }

    /// The pad is unique to `material` and the hop key.
    fn derive_pad(&self, context: &str, material: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_derive_key(context);
        hasher.update(material);
        hasher.update(&self.ephemeral_key).update(&self.commitment);
        hasher.finalize()
    }
}

/// Wraps or unwraps `secret`.
fn apply_pad<const LENGTH: usize>(secret: [u8; LENGTH], pad: blake3::Hash) -> [u8; LENGTH] {
    std::array::from_fn(|index| secret[index] ^ pad.as_bytes()[index])
}

fn compute_commitment(hop_key: &HopKey) -> [u8; 16] {
    truncate_hash(blake3::derive_key("firemesh v1 hop key commitment", &hop_key.0).into())
}

#[cfg(test)]
mod tests;
