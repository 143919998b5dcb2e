//! Every unit's certified keys, and what is known against them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use firemesh_log::{Certificate, Proof};
use firemesh_types::{KeyId, Slot, Trust, UnitId, UnitKind};
use smallvec::SmallVec;

#[derive(Default)]
pub struct Directory {
    /// By unit, then by increasing epoch. Replaced keys stay, because aggregates that include them
    /// must verify.
    certificates: Vec<SmallVec<[Arc<Certificate>; 1]>>,
    /// By unit: the epoch of the effective certificate, unless it is revoked. Every update reads
    /// it, so it is packed apart from the rest.
    current_epochs: Vec<Option<u16>>,
    /// By unit: its kind, if its current certificate is trusted. Every frame reads it.
    trusted_kinds: Vec<Option<UnitKind>>,
    revoked_epochs: BTreeMap<UnitId, u16>,
    proofs: BTreeMap<KeyId, Proof>,
    /// The units that have a certificate with a replacement slot.
    scheduled_units: BTreeSet<UnitId>,
    /// `None` without GNSS time or a neighbour's answer. Every certificate is then effective, so that replayed frames
    /// cannot bring a replaced key back.
    slot: Option<Slot>,
    /// From GNSS or the neighbours, and 0 before either. It decides only what is shown.
    estimated_slot: Slot,
    /// The number of first certificates, and the XOR of their fingerprints.
    first_certificate_summary: (u32, u64),
    /// The net of the node's radio.
    net: Option<String>,
    /// By unit: true if its effective certificate names another net.
    imported_flags: Vec<bool>,
    /// How much later than others the head of an imported unit is silent, because gateways skip runs.
    pub import_delay_slot_count: Slot,
}

impl Directory {
    /// `net` is that of the node's radio.
    pub fn new(net: Option<String>) -> Self {
        Self {
            net,
            ..Self::default()
        }
    }

    /// One more than the highest known unit index.
    pub fn get_unit_count(&self) -> usize {
        self.current_epochs.len()
    }

    pub fn get_certificate(&self, key: KeyId) -> Option<&Arc<Certificate>> {
        self.certificates
            .get(key.unit.to_index())?
            .iter()
            .rfind(|certificate| certificate.key == key)
    }

    pub fn iter_first_certificates(&self) -> impl Iterator<Item = &Arc<Certificate>> {
        (self.certificates.iter().flatten()).filter(|certificate| certificate.key.epoch == 0)
    }

    /// By increasing key.
    pub fn iter_certificates(&self) -> impl Iterator<Item = &Arc<Certificate>> {
        self.certificates.iter().flatten()
    }

    pub fn get_revoked_epochs(&self) -> &BTreeMap<UnitId, u16> {
        &self.revoked_epochs
    }

    pub fn get_first_certificate_summary(&self) -> (u32, u64) {
        self.first_certificate_summary
    }

    /// By increasing epoch.
    pub fn get_certificates(&self, unit: UnitId) -> &[Arc<Certificate>] {
        (self.certificates.get(unit.to_index())).map_or(&[], |certificates| certificates)
    }

    /// Returns the unit's newest certificate whose replacement slot has come, unless it is revoked.
    pub fn get_current(&self, unit: UnitId) -> Option<&Arc<Certificate>> {
        let epoch = self.get_current_epoch(unit)?;
        self.get_certificate(KeyId { unit, epoch })
    }

    pub fn has_current(&self, unit: UnitId) -> bool {
        self.get_current_epoch(unit).is_some()
    }

    /// Returns `None` unless the unit's current certificate is trusted.
    pub fn get_trusted_kind(&self, unit: UnitId) -> Option<UnitKind> {
        *self.trusted_kinds.get(unit.to_index())?
    }

    /// Returns false unless the unit's current certificate is trusted.
    pub fn is_long_range(&self, unit: UnitId) -> bool {
        (self.get_trusted_kind(unit)).is_some_and(UnitKind::is_long_range)
    }

    pub fn is_current(&self, key: KeyId) -> bool {
        self.get_current_epoch(key.unit) == Some(key.epoch)
    }

    pub fn iter_current(&self) -> impl Iterator<Item = UnitId> {
        (0..)
            .map(UnitId)
            .zip(&self.current_epochs)
            .filter_map(|(unit, epoch)| epoch.and(Some(unit)))
    }

    pub fn set_net(&mut self, net: &Option<String>) {
        if self.net != *net {
            self.net.clone_from(net);
            (0..self.get_unit_count())
                .for_each(|index| self.update_current_epoch(UnitId(index as u16)));
        }
    }

    /// Returns whether the unit is on another net, so that only a gateway brings its runs.
    pub fn is_imported(&self, unit: UnitId) -> bool {
        self.imported_flags.get(unit.to_index()) == Some(&true)
    }

    /// Returns whether a gap in the unit's runs is normal.
    pub fn is_thinned(&self, unit: UnitId) -> bool {
        self.import_delay_slot_count > 0 && self.is_imported(unit)
    }

    /// Returns the unit's silence cutoff, where `cutoff` is that of the node's own net.
    pub fn to_unit_cutoff(&self, unit: UnitId, cutoff: Slot) -> Slot {
        match self.is_thinned(unit) {
            true => cutoff.saturating_sub(self.import_delay_slot_count),
            false => cutoff,
        }
    }

    pub fn get_proof(&self, key: KeyId) -> Option<&Proof> {
        self.proofs.get(&key)
    }

    pub fn get_trust(&self, key: KeyId) -> Trust {
        if self.revoked_epochs.get(&key.unit) >= Some(&key.epoch) {
            Trust::Revoked
        } else if self.proofs.contains_key(&key) {
            Trust::Untrusted
        } else if !self.is_current(key) && self.find_effective_key(key.unit) > Some(key) {
            Trust::Replaced
        } else {
            Trust::Trusted
        }
    }

    /// As `get_trust`, but a scheduled key replaces `key` only once its first slot is known to have come.
    pub(super) fn get_known_trust(&self, key: KeyId) -> Trust {
        match self.get_trust(key) {
            Trust::Replaced if self.find_key_at(key.unit, self.estimated_slot) <= Some(key) => {
                Trust::Trusted
            }
            trust => trust,
        }
    }

    /// Returns the certificate that the unit used in `slot`, if a scheduled one has replaced it.
    pub fn find_earlier_certificate(&self, unit: UnitId, slot: Slot) -> Option<&Arc<Certificate>> {
        let key = self.find_key_at(unit, slot)?;
        (self.get_certificate(key)).filter(|_| self.get_trust(key) == Trust::Replaced)
    }

    /// Returns the certificate for the unit's frames and tags, which prove no position. Without GNSS
    /// time that is the one of the neighbours' time, so that units with a scheduled rotation can forward.
    pub fn get_link_certificate(&self, unit: UnitId) -> Option<&Arc<Certificate>> {
        let current = self.get_current(unit)?;
        let earlier = (self.slot.is_none() && self.estimated_slot > 0)
            .then(|| self.find_earlier_certificate(unit, self.estimated_slot));
        Some(earlier.flatten().unwrap_or(current))
    }

    /// Returns the units for whose keys `get_known_trust` may have changed.
    pub(super) fn set_estimated_slot(&mut self, slot: Slot) -> Vec<UnitId> {
        let previous_slot = std::mem::replace(&mut self.estimated_slot, slot);
        if previous_slot == slot {
            return Vec::new();
        }
        (self.scheduled_units.iter().copied())
            .filter(|unit| self.find_key_at(*unit, previous_slot) != self.find_key_at(*unit, slot))
            .collect()
    }

    /// Returns whether the certificate is new and is now the unit's effective one.
    pub(super) fn add_certificate(&mut self, certificate: Arc<Certificate>) -> bool {
        let (key, fingerprint) = (certificate.key, certificate.get_fingerprint());
        if certificate.replacement_slot > 0 {
            self.scheduled_units.insert(key.unit);
        }
        let certificates = self.get_certificates_mut(key.unit);
        let Err(index) = certificates.binary_search_by_key(&key, |held| held.key) else {
            return false;
        };
        certificates.insert(index, certificate);
        if key.epoch == 0 {
            self.first_certificate_summary.0 += 1;
            self.first_certificate_summary.1 ^= fingerprint;
        }
        self.update_current_epoch(key.unit);
        self.find_effective_key(key.unit) == Some(key)
    }

    /// Returns the keys that become effective. A corrected time can bring an earlier one back.
    pub(super) fn set_slot(&mut self, slot: Slot) -> Vec<KeyId> {
        if self.slot == Some(slot) {
            return Vec::new();
        }
        let mut keys: Vec<_> = (self.scheduled_units.iter())
            .filter_map(|unit| self.find_effective_key(*unit))
            .collect();
        self.slot = Some(slot);
        keys.retain_mut(|key| {
            let effective_key = self.find_effective_key(key.unit).unwrap_or(*key);
            std::mem::replace(key, effective_key) != effective_key
        });
        for key in &keys {
            self.update_current_epoch(key.unit);
        }
        keys
    }

    pub(super) fn revoke(&mut self, key: KeyId) {
        let epoch = self.revoked_epochs.entry(key.unit).or_default();
        *epoch = key.epoch.max(*epoch);
        self.update_current_epoch(key.unit);
    }

    pub(super) fn add_proof(&mut self, proof: Proof) {
        let key = proof.key();
        self.proofs.entry(key).or_insert(proof);
        self.update_current_epoch(key.unit);
    }

    fn find_effective_key(&self, unit: UnitId) -> Option<KeyId> {
        self.find_key_at(unit, self.slot.unwrap_or(Slot::MAX))
    }

    /// A key is effective one slot early, because a node accepts updates one slot ahead.
    fn find_key_at(&self, unit: UnitId, slot: Slot) -> Option<KeyId> {
        let certificates = self.certificates.get(unit.to_index())?;
        let last_slot = slot.saturating_add(1);
        let effective =
            (certificates.iter()).rfind(|certificate| certificate.replacement_slot <= last_slot);
        Some(effective.or(certificates.first())?.key)
    }

    fn get_current_epoch(&self, unit: UnitId) -> Option<u16> {
        *self.current_epochs.get(unit.to_index())?
    }

    fn get_certificates_mut(&mut self, unit: UnitId) -> &mut SmallVec<[Arc<Certificate>; 1]> {
        let unit_count = self.get_unit_count().max(unit.to_index() + 1);
        self.certificates.resize(unit_count, SmallVec::new());
        self.current_epochs.resize(unit_count, None);
        self.trusted_kinds.resize(unit_count, None);
        self.imported_flags.resize(unit_count, false);
        &mut self.certificates[unit.to_index()]
    }

    fn update_current_epoch(&mut self, unit: UnitId) {
        self.get_certificates_mut(unit);
        let key = self.find_effective_key(unit);
        self.imported_flags[unit.to_index()] = (key.and_then(|key| self.get_certificate(key)))
            .is_some_and(|certificate| certificate.net != self.net);
        let epoch = key.map(|key| key.epoch);
        let revoked_epoch = self.revoked_epochs.get(&unit).copied();
        self.current_epochs[unit.to_index()] = epoch.filter(|_| epoch > revoked_epoch);
        self.trusted_kinds[unit.to_index()] = (self.get_current(unit))
            .filter(|certificate| self.get_proof(certificate.key).is_none())
            .map(|certificate| certificate.kind);
    }
}
