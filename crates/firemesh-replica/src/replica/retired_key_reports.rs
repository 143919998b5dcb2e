//! Updates under a retired key that are later than the unit's entry, or than its last position.
//!
//! A node that was away cannot tell a crew's true last position from a thief's. So such an update
//! never becomes the entry, nor the head that a node without one is given. It is held and reconciled
//! beside the head, in an item of its own, and published as a report, which can only add to the alerts.

use std::sync::Arc;

use firemesh_log::Run;
use firemesh_types::{FeedEvent, KeyId, Slot, Trust};

use super::Replica;
use crate::Output;
use crate::ledger::{Head, HeadItem};
use crate::picture::build_entry;

impl Replica {
    /// Returns whether `run` is under a retired key, and may be the unit's last position. It has an
    /// age offset of `slot_count`, which no signature covers, and so cannot make an earlier run the later.
    pub fn is_later_report(&self, run: &Run, slot_count: Slot) -> bool {
        let (key, slot) = (run.certificate.key, run.head().slot());
        let order = (key.epoch, slot.saturating_sub(slot_count));
        let is_earlier = |held: &Head| {
            let max_signed_slot = held.signed_slot.max(held.max_used_slot.saturating_add(1));
            (held.get_order() < order || held.may_follow_last_position(&self.directory))
                && (slot_count == 0 || held.key != key || max_signed_slot <= slot)
        };
        self.is_retired(key)
            && self
                .ledger
                .get_last_position(key.unit, &self.directory)
                .is_some_and(is_earlier)
    }

    /// Takes a verified `run` for which `is_later_report` holds, or the held one with a new age offset.
    /// `item` is wrapped as a report.
    pub fn add_report(&mut self, run: &Run, item: Arc<HeadItem>, outputs: &mut Vec<Output>) {
        let report = Head::new(run, item);
        let offset_ms = self
            .get_incident()
            .to_start_ms(report.signed_slot - report.slot);
        (self.picture.age_offsets).add_report((report.key.unit, report.signed_slot), offset_ms);
        self.ledger.set_report(report);
        self.publish_report(run, outputs);
    }

    pub(super) fn publish_report(&self, run: &Run, outputs: &mut Vec<Output>) {
        let key = run.certificate.key;
        let mut entry = build_entry(key, run.head(), self.get_shown_trust(key), None);
        entry.age_offset_ms =
            (self.picture.age_offsets).get_offset_ms((key.unit, entry.sequence)) as u64;
        outputs.push(Output::Feed(FeedEvent::RetiredKeyReport(entry)));
    }

    pub(super) fn is_retired(&self, key: KeyId) -> bool {
        !self.directory.is_current(key) && self.directory.get_known_trust(key) != Trust::Trusted
    }
}
