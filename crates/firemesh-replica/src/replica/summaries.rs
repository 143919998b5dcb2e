//! The short summaries by which neighbours compare their heads and certificates.

use std::sync::Arc;

use firemesh_log::Certificate;
use firemesh_types::{Slot, UnitId, mix_pair};

use super::Replica;

/// Stands for a head under a retired key. It is later than none, and earlier than any under the current key.
const RETIRED_HEAD_SLOT: Slot = 1;
/// Above the lag of any head under a current key.
const RETIRED_HEAD_LAG: u64 = 1 << 30;

impl Replica {
    /// Returns the number of heads and the lag of the silent ones. Of a head under a retired key only the
    /// presence counts, because such a key moves no entry.
    pub fn summarize_heads(&self, cutoff: Slot) -> (u16, u64) {
        let directory = &self.directory;
        let summary = self.ledger.summarize_heads(cutoff, directory);
        (self.iter_units_with_retired_key())
            .filter(|unit| self.get_compared_slot(*unit) == RETIRED_HEAD_SLOT)
            .fold(summary, |(count, lag), unit| {
                (
                    count + 1,
                    lag + RETIRED_HEAD_LAG * u64::from(directory.has_current(unit)),
                )
            })
    }

    /// Returns the slot by which requests compare the unit's head, or 0 without one.
    pub fn get_compared_slot(&self, unit: UnitId) -> Slot {
        match self.ledger.get_head(unit) {
            Some(head) if self.directory.is_current(head.key) => head.slot,
            Some(_) => RETIRED_HEAD_SLOT,
            None => 0,
        }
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
