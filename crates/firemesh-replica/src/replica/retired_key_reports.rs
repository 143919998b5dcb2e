//! Updates under a retired key that are later than the unit's entry.
//!
//! A node that was away cannot tell a crew's true last position from a thief's. So such an update
//! never becomes the entry, nor the head that a node without one is given. It is held and reconciled
//! beside the head, in an item of its own, and published as a report, which can only add to the alerts.

use std::sync::Arc;

use firemesh_log::Run;
use firemesh_types::{FeedEvent, KeyId, Trust};

use super::Replica;
use crate::Output;
use crate::ledger::{Head, HeadItem};
use crate::picture::build_entry;

impl Replica {
    /// Returns whether `run` is under a retired key, and later than the unit's head and report.
    pub fn is_later_report(&self, run: &Run) -> bool {
        let key = run.certificate.key;
        self.is_retired(key)
            && (self.ledger.get_latest_head(key.unit))
                .is_some_and(|latest| latest.get_order() < (key.epoch, run.head().slot()))
    }

    /// Takes a verified `run` for which `is_later_report` holds. `item` is from `encode_report_item`.
    pub fn add_report(&mut self, run: &Run, item: Arc<HeadItem>, outputs: &mut Vec<Output>) {
        self.ledger.set_report(Head::new(run, item));
        self.publish_report(run, outputs);
    }

    pub(super) fn publish_report(&self, run: &Run, outputs: &mut Vec<Output>) {
        let key = run.certificate.key;
        let entry = build_entry(key, run.head(), self.get_shown_trust(key), None);
        outputs.push(Output::Feed(FeedEvent::RetiredKeyReport(entry)));
    }

    pub(super) fn is_retired(&self, key: KeyId) -> bool {
        !self.directory.is_current(key) && self.directory.get_known_trust(key) != Trust::Trusted
    }
}
