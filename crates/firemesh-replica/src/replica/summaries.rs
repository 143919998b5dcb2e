//! The collections as reconciliation sees them: their summaries, and what a neighbour's listing lacks.

use std::collections::BTreeMap;
use std::sync::Arc;

use firemesh_log::{Certificate, Record};
use firemesh_sync::records::HeldRecord;
use firemesh_sync::{Collection, Listing, State, Summary};
use firemesh_types::{KeyId, MAX_UNIT_COUNT, Slot, UnitId, mix_pair};

use super::Replica;
use crate::ledger::{Head, MAX_LAG};

/// Stands for a head under a retired key that is not yet silent. Only a later key's head answers it: after
/// a rotation the nodes stop a slot apart, and their reports would delay the new certificate.
const RECENT_RETIRED_SLOT: Slot = 1;
/// Above the lag of any head under a current key.
const RETIRED_HEAD_LAG: u64 = 1 << 30;

/// Stands for a head under the current key that has no position, and no report beside it.
const NO_REPORT_SLOT: Slot = RECENT_RETIRED_SLOT + 1;
/// Of a first certificate on air.
const CERTIFICATE_BYTES: usize = 370;

impl Replica {
    pub fn summarize_collections(&self, slot: Slot) -> Summary {
        let (head_count, silent_lag) = self.summarize_heads(self.get_silence_cutoff(slot));
        Summary {
            head_count,
            silent_lag,
            ..self.summarize_records(slot as u8)
        }
    }

    /// Nodes with the same certificates have the same summary, whichever roster each started with. It
    /// covers the refused ones, so it is equal once both sides of a conflict hold both.
    pub fn summarize_records(&self, salt: u8) -> Summary {
        let (count, checksum) = self.iter_refused_certificates().fold(
            self.directory.get_first_certificate_summary(),
            |(count, checksum), certificate| (count + 1, checksum ^ certificate.get_fingerprint()),
        );
        let mut summary = self.records.summarize(salt);
        summary.states[Collection::Certificates as usize] = State {
            version: 0,
            count,
            checksum: if count > 0 {
                mix_pair(checksum, salt.into()) as u16
            } else {
                0
            },
        };
        summary
    }

    /// The id of a first certificate is its fingerprint.
    pub fn list_record_ids(&self, collection: Collection) -> Vec<u64> {
        match collection {
            Collection::Certificates => (self.iter_first_certificates())
                .map(|certificate| certificate.get_fingerprint())
                .collect(),
            _ => (self.records.iter_collection(collection))
                .map(|record| record.id)
                .collect(),
        }
    }

    pub fn find_record(&self, collection: Collection, id: u64) -> Option<HeldRecord> {
        match collection {
            Collection::Certificates => (self.iter_first_certificates())
                .find(|certificate| certificate.get_fingerprint() == id)
                .map(|certificate| {
                    HeldRecord::from_record(&Record::Certificate(certificate.clone()))
                }),
            _ => self.records.get(id).cloned(),
        }
    }

    /// Of first certificates, that of the first listed unit comes first, since an item may wait for it.
    /// Those of silent units follow, which cannot introduce themselves.
    pub fn list_missing_ids(&self, collection: Collection, listing: &Listing) -> Vec<u64> {
        if collection != Collection::Certificates {
            let mut ids = self.list_record_ids(collection);
            ids.retain(|id| matches!(listing, Listing::Filter(filter) if filter.is_missing(*id)));
            return ids;
        }
        let (is_missing, first_unit): (&dyn Fn(&Certificate) -> bool, _) = match listing {
            Listing::Filter(filter) => (
                &|certificate| filter.is_missing(certificate.get_fingerprint()),
                None,
            ),
            Listing::MissingUnits(bounds) => (
                &|certificate| {
                    bounds.partition_point(|bound| *bound <= certificate.key.unit) % 2 == 1
                },
                bounds.first().copied(),
            ),
            Listing::Heads(_) => return Vec::new(),
        };
        let mut missing = Vec::from_iter(
            self.iter_first_certificates()
                .filter(|certificate| is_missing(certificate)),
        );
        missing.sort_by_cached_key(|certificate| {
            let unit = certificate.key.unit;
            (
                Some(unit) != first_unit,
                self.ledger
                    .get_head(unit)
                    .map_or(Slot::MAX, |head| head.slot),
            )
        });
        missing
            .iter()
            .map(|certificate| certificate.get_fingerprint())
            .collect()
    }

    /// Returns the content of a [`Listing::MissingUnits`] from `first_unit` on.
    pub fn list_missing_units(&self, first_unit: UnitId) -> Vec<UnitId> {
        let last_index =
            (self.directory.get_unit_count().max(first_unit.to_index())).min(MAX_UNIT_COUNT - 1);
        let mut was_held = true;
        ((first_unit.0..=last_index as u16).map(UnitId))
            .filter(|&unit| {
                let is_held = self
                    .directory
                    .get_certificate(KeyId { unit, epoch: 0 })
                    .is_some();
                std::mem::replace(&mut was_held, is_held) != is_held
            })
            .collect()
    }

    /// Returns the content of a [`Listing::Heads`]. It includes the units without a head, also if they are revoked.
    pub fn list_silent_heads(&self, cutoff: Slot) -> Vec<(UnitId, Slot)> {
        let units = (0..self.directory.get_unit_count() as u16).map(UnitId);
        let is_requested = |&(unit, slot): &(UnitId, Slot)| match self.directory.has_current(unit) {
            true => slot < self.directory.to_unit_cutoff(unit, cutoff),
            false => {
                (self.ledger.get_last_position(unit, &self.directory))
                    .is_none_or(|head| head.slot < cutoff)
                    && !self.directory.get_certificates(unit).is_empty()
            }
        };
        (units.map(|unit| (unit, self.get_requested_slot(unit, cutoff))))
            .filter(is_requested)
            .collect()
    }

    /// Returns the size of one copy of `collection` in `slot`.
    pub fn count_collection_bytes(&self, collection: Collection, slot: Slot) -> usize {
        match collection {
            Collection::Certificates => CERTIFICATE_BYTES * self.directory.get_unit_count(),
            Collection::Heads => {
                let silent = self
                    .ledger
                    .iter_silent_heads(self.get_silence_cutoff(slot), &self.directory);
                BTreeMap::from_iter(silent.map(|head| (head.item.id, head.item.bytes.len())))
                    .into_values()
                    .sum()
            }
            _ => (self.records.iter_collection(collection))
                .map(|record| record.bytes.len())
                .sum(),
        }
    }

    pub(super) fn get_silence_cutoff(&self, slot: Slot) -> Slot {
        self.history.timing.get_silence_cutoff(slot)
    }

    /// Returns the number of heads and the lag of the silent ones. A report counts in place of its unit's head.
    fn summarize_heads(&self, cutoff: Slot) -> (u16, u64) {
        let summary = self.ledger.summarize_heads(cutoff, &self.directory);
        (self.iter_units_with_retired_key())
            .filter_map(|unit| self.ledger.get_last_position(unit, &self.directory))
            .filter(|head| !self.directory.is_current(head.key))
            .fold(summary, |(count, lag), head| {
                let key_lag = RETIRED_HEAD_LAG * self.count_later_keys(head.key);
                (count + 1, lag + key_lag + head.compute_lag(cutoff))
            })
    }

    /// Returns the slot with which a request names what the node holds of the unit, or 0 for nothing.
    fn get_requested_slot(&self, unit: UnitId, cutoff: Slot) -> Slot {
        let (head, latest) = (
            self.ledger.get_head(unit),
            self.ledger.get_last_position(unit, &self.directory),
        );
        let is_current = |head: &Head| self.directory.is_current(head.key);
        match head.filter(|head| head.may_follow_last_position(&self.directory)) {
            // A request has one slot for a unit, so it names the head or the report at random.
            Some(head) if mix_pair(cutoff, 0).is_multiple_of(2) => return head.slot,
            Some(_) if latest.is_some_and(is_current) => return NO_REPORT_SLOT,
            _ => {}
        }
        match latest {
            Some(head) if self.directory.is_current(head.key) || head.slot < cutoff => {
                self.to_compared_slot(head)
            }
            Some(_) => RECENT_RETIRED_SLOT,
            None => 0,
        }
    }

    /// Returns the head or report that answers the result of `get_requested_slot`. Live units need no
    /// answer, because their next run is on its way.
    pub fn find_later_head(
        &self,
        unit: UnitId,
        requested_slot: Slot,
        cutoff: Slot,
    ) -> Option<&Head> {
        let head = self.ledger.get_head(unit);
        let candidates = match requested_slot {
            // A requester without a head takes no report.
            0 => [head, None],
            RECENT_RETIRED_SLOT => [
                head.filter(|head| self.directory.is_current(head.key)),
                None,
            ],
            _ => [self.ledger.get_last_position(unit, &self.directory), head],
        };
        candidates.into_iter().flatten().find(|head| {
            let cutoff = match self.directory.is_current(head.key) {
                true => self.directory.to_unit_cutoff(unit, cutoff),
                false => cutoff,
            };
            (requested_slot.saturating_add(1)..cutoff).contains(&self.to_compared_slot(head))
        })
    }

    /// The slot of a retired key is moved back, so that it precedes every slot of a later key.
    fn to_compared_slot(&self, head: &Head) -> Slot {
        if self.directory.is_current(head.key) {
            return head.slot;
        }
        let offset = MAX_LAG * (1 + self.count_later_keys(head.key));
        head.slot.saturating_sub(offset).max(RECENT_RETIRED_SLOT)
    }

    fn count_later_keys(&self, key: KeyId) -> u64 {
        let newest = self.directory.get_certificates(key.unit).last();
        newest.map_or(0, |newest| {
            newest.key.epoch.saturating_sub(key.epoch).into()
        })
    }

    fn iter_first_certificates(&self) -> impl Iterator<Item = &Arc<Certificate>> {
        (self.directory.iter_first_certificates()).chain(self.iter_refused_certificates())
    }

    fn iter_refused_certificates(&self) -> impl Iterator<Item = &Arc<Certificate>> {
        (self.refused_certificates.values()).filter(|certificate| certificate.key.epoch == 0)
    }
}
