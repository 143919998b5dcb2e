//! The content of a notice of tips: the tips, then a digest of each key's updates.
//!
//! The author chooses the salt, so it can give two updates one fingerprint. Only a digest shows that
//! the author has published what the listener holds.

use std::collections::BTreeMap;

use firemesh_dissemination::wire::item::Tips;
use firemesh_types::{KeyId, Slot, UpdateHash};

/// As long as an update's hash, so that a signer finds a collision no sooner here.
pub type TipDigest = [u8; 16];
/// The prefix of a digest that a disturbed channel has room for.
pub const SHORT_DIGEST_BYTES: usize = 8;
/// Each update's hash and [`firemesh_log::Run::combine_hash_suffixes`].
pub type UpdateHashes = BTreeMap<(KeyId, Slot), (UpdateHash, u128)>;

/// Returns the content of a notice of `notice_slot`, with `digest_length` bytes of each digest.
pub fn encode_tips(
    notice_slot: Slot,
    salt: u32,
    updates: &UpdateHashes,
    digest_length: usize,
) -> Vec<u8> {
    let tips = Vec::from_iter(updates.iter().map(|(&(key, slot), (hash, suffixes))| {
        (key, slot, Tips::compute_fingerprint(salt, hash, *suffixes))
    }));
    let digests = Vec::from_iter(
        (tips.chunk_by(|first, second| first.0 == second.0))
            .map(|of_key| compute_digest(notice_slot, salt, of_key[0].0, updates))
            .flat_map(|digest| digest.into_iter().take(digest_length)),
    );
    [Tips { salt, tips }.encode(), digests].concat()
}

/// `tips` is decoded from `content`. The keys divide the remaining bytes equally.
pub fn read_digests<'a>(tips: &Tips, content: &'a [u8]) -> BTreeMap<KeyId, &'a [u8]> {
    let digests = content.get(tips.encode().len()..).unwrap_or_default();
    let by_key = tips.tips.chunk_by(|first, second| first.0 == second.0);
    let length = (digests.len() / by_key.clone().count().max(1)).max(SHORT_DIGEST_BYTES);
    (by_key
        .map(|of_key| of_key[0].0)
        .zip(digests.chunks_exact(length)))
    .collect()
}

/// It covers `notice_slot`, so that a collision of short digests serves in one slot only.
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
