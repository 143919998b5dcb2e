//! Every unit's certified keys, and what is known against them.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_log::{Certificate, Proof};
use firemesh_types::{KeyId, Trust, UnitId};

#[derive(Default)]
pub struct Directory {
    units: Vec<UnitKeys>,
    proofs: BTreeMap<KeyId, Proof>,
}

#[derive(Clone, Default)]
struct UnitKeys {
    /// By increasing epoch. Replaced keys stay, because aggregates that include them must verify.
    certificates: Vec<Arc<Certificate>>,
    revoked_epoch: Option<u16>,
    /// The epoch of the newest certificate, unless it is revoked.
    current_epoch: Option<u16>,
}

impl Directory {
    /// One more than the highest known unit index.
    pub fn get_unit_count(&self) -> usize {
        self.units.len()
    }

    pub fn get_certificate(&self, key: KeyId) -> Option<&Arc<Certificate>> {
        self.units
            .get(key.unit.to_index())?
            .certificates
            .iter()
            .rfind(|certificate| certificate.key == key)
    }

    /// Returns the unit's newest certificate, unless it is revoked.
    pub fn get_current(&self, unit: UnitId) -> Option<&Arc<Certificate>> {
        let keys = self.units.get(unit.to_index())?;
        keys.current_epoch.and(keys.certificates.last())
    }

    pub fn is_current(&self, key: KeyId) -> bool {
        self.units
            .get(key.unit.to_index())
            .is_some_and(|keys| keys.current_epoch == Some(key.epoch))
    }

    pub fn iter_current(&self) -> impl Iterator<Item = UnitId> {
        (0..)
            .map(UnitId)
            .zip(&self.units)
            .filter(|(_, keys)| keys.current_epoch.is_some())
            .map(|(unit, _)| unit)
    }

    pub fn get_proof(&self, key: KeyId) -> Option<&Proof> {
        self.proofs.get(&key)
    }

    pub fn get_trust(&self, key: KeyId) -> Trust {
        if self
            .units
            .get(key.unit.to_index())
            .is_some_and(|keys| keys.revoked_epoch >= Some(key.epoch))
        {
            Trust::Revoked
        } else if self.proofs.contains_key(&key) {
            Trust::Untrusted
        } else {
            Trust::Trusted
        }
    }

    /// Returns whether the certificate is new and is now the unit's newest.
    pub(super) fn add_certificate(&mut self, certificate: Arc<Certificate>) -> bool {
        let key = certificate.key;
        self.update_keys(key.unit, |keys| {
            let Err(index) = keys
                .certificates
                .binary_search_by_key(&key, |held| held.key)
            else {
                return false;
            };
            keys.certificates.insert(index, certificate);
            index + 1 == keys.certificates.len()
        })
    }

    pub(super) fn revoke(&mut self, key: KeyId) {
        self.update_keys(key.unit, |keys| {
            keys.revoked_epoch = keys.revoked_epoch.max(Some(key.epoch))
        });
    }

    pub(super) fn add_proof(&mut self, proof: Proof) {
        self.proofs.entry(proof.key()).or_insert(proof);
    }

    fn update_keys<T>(&mut self, unit: UnitId, update: impl FnOnce(&mut UnitKeys) -> T) -> T {
        if self.units.len() <= unit.to_index() {
            self.units.resize(unit.to_index() + 1, UnitKeys::default());
        }
        let keys = &mut self.units[unit.to_index()];
        let result = update(keys);
        let newest_epoch = keys
            .certificates
            .last()
            .map(|certificate| certificate.key.epoch);
        keys.current_epoch = newest_epoch.filter(|_| newest_epoch > keys.revoked_epoch);
        result
    }
}
