//! The MAC keys that this node shares with each other unit, derived on first use.

use firemesh_log::PairKeys;
use firemesh_replica::Replica;
use firemesh_types::{KeyId, UnitId};

#[derive(Default)]
pub struct PairKeyCache {
    /// Indexed by unit. The ids are the own key and the peer's key that the pair derives from.
    entries: Vec<Option<([KeyId; 2], PairKeys)>>,
}

impl PairKeyCache {
    /// Returns `None` for a unit that is unknown or revoked.
    pub fn get(&mut self, replica: &Replica, unit: UnitId) -> Option<&PairKeys> {
        let certificate = replica.directory.get_link_certificate(unit)?;
        if self.entries.len() <= unit.to_index() {
            self.entries.resize_with(unit.to_index() + 1, || None);
        }
        let (entry, key_ids) = (
            &mut self.entries[unit.to_index()],
            [replica.get_own_key(), certificate.key],
        );
        entry.take_if(|(cached_ids, _)| *cached_ids != key_ids);
        Some(
            &entry
                .get_or_insert_with(|| (key_ids, replica.identity.derive_pair_keys(certificate)))
                .1,
        )
    }
}
