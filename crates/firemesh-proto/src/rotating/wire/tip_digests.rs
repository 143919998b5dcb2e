//! The content of a notice of tips: the tips, then a digest of each key's updates.
//!
//! The author chooses the salt, so it can give two updates one fingerprint. Only a digest shows that
//! the author has published what the listener holds.

use std::collections::BTreeMap;

use firemesh_types::{KeyId, Slot, UpdateHash};

use super::item::Tips;

pub type TipDigest = [u8; 8];
/// Each update's hash and [`firemesh_log::Run::combine_hash_suffixes`].
pub type UpdateHashes = BTreeMap<(KeyId, Slot), (UpdateHash, u128)>;

/// Returns the content of a notice of `notice_slot`.
pub fn encode_tips(notice_slot: Slot, salt: u32, updates: &UpdateHashes) -> Vec<u8> {
    let tips = Vec::from_iter(updates.iter().map(|(&(key, slot), (hash, suffixes))| {
        (key, slot, Tips::compute_fingerprint(salt, hash, *suffixes))
    }));
    let digests = Vec::from_iter(
        (tips.chunk_by(|first, second| first.0 == second.0))
            .flat_map(|of_key| compute_digest(notice_slot, salt, of_key[0].0, updates)),
    );
    [Tips { salt, tips }.encode(), digests].concat()
}

/// `tips` is decoded from `content`. A key whose digest is missing is left out.
pub fn read_digests(tips: &Tips, content: &[u8]) -> BTreeMap<KeyId, TipDigest> {
    let (digests, _) = (content.get(tips.encode().len()..).unwrap_or_default()).as_chunks();
    let by_key = tips.tips.chunk_by(|first, second| first.0 == second.0);
    (by_key
        .map(|of_key| of_key[0].0)
        .zip(digests.iter().copied()))
    .collect()
}

/// It covers `notice_slot`, so that a collision which a signer has prepared serves in one slot only.
pub fn compute_digest(
    notice_slot: Slot,
    salt: u32,
    key: KeyId,
    updates: &UpdateHashes,
) -> TipDigest {
    let mut hasher = blake3::Hasher::new_keyed(b"firemesh v2 digest of some tips ");
    hasher.update(&notice_slot.to_le_bytes());
    hasher.update(&salt.to_le_bytes());
    for (_, (hash, suffixes)) in updates.range((key, 0)..=(key, Slot::MAX)) {
        hasher.update(hash).update(&suffixes.to_le_bytes());
    }
    let mut digest = TipDigest::default();
    hasher.finalize_xof().fill(&mut digest);
    digest
}
