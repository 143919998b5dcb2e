//! The short summaries by which neighbours compare their heads and certificates.

use std::sync::Arc;

use firemesh_log::Certificate;
use firemesh_types::{KeyId, Slot, UnitId, mix_pair};

use super::Replica;
use crate::ledger::{Head, MAX_LAG};

/// Stands for a head under a retired key that is not yet silent. Only a later key's head answers it: after
/// a rotation the nodes stop a slot apart, and their reports would delay the new certificate.
const RECENT_RETIRED_SLOT: Slot = 1;
/// Above the lag of any head under a current key.
const RETIRED_HEAD_LAG: u64 = 1 << 30;

impl Replica {
    /// Returns the number of heads and the lag of the silent ones. A report counts in place of its unit's head.
    pub fn summarize_heads(&self, cutoff: Slot) -> (u16, u64) {
        let summary = self.ledger.summarize_heads(cutoff, &self.directory);
        (self.iter_units_with_retired_key())
            .filter_map(|unit| self.ledger.get_latest_head(unit))
            .filter(|head| !self.directory.is_current(head.key))
            .fold(summary, |(count, lag), head| {
                let key_lag = RETIRED_HEAD_LAG * self.count_later_keys(head.key);
                (count + 1, lag + key_lag + head.compute_lag(cutoff))
            })
    }

    /// Returns the slot with which a request names what the node holds of the unit, or 0 for nothing.
    pub fn get_requested_slot(&self, unit: UnitId, cutoff: Slot) -> Slot {
        match self.ledger.get_latest_head(unit) {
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
        let head = match requested_slot {
            // A requester without a head takes no report.
            0 => self.ledger.get_head(unit),
            RECENT_RETIRED_SLOT => {
                (self.ledger.get_head(unit)).filter(|head| self.directory.is_current(head.key))
            }
            _ => self.ledger.get_latest_head(unit),
        };
        head.filter(|head| {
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

    /// Returns a checksum of the first certificates for `slot`. It covers the refused certificates, so it is equal once both sides hold both.
    pub fn compute_certificate_checksum(&self, slot: Slot) -> u8 {
        let checksum = self.iter_refused_certificates().fold(
            self.directory.get_first_certificate_checksum(),
            |checksum, certificate| checksum ^ certificate.get_fingerprint(),
        );
        mix_pair(checksum, slot) as u8
    }

    pub fn iter_refused_certificates(&self) -> impl Iterator<Item = &Arc<Certificate>> {
        (self.refused_certificates.values()).filter(|certificate| certificate.key.epoch == 0)
    }
}
