//! Chains the node's own self-contained runs by checkpoints, and adds its link report and extension to them.

use firemesh_log::{Checkpoint, Extension, LinkReport, MAX_SPAN_RUN_COUNT, Preamble, RunReceipt};
use firemesh_types::{Slot, UnitHealth, UnitId, UpdateHash};

/// A span ends at the first run after this many slots, however few runs it has.
const SPAN_SLOT_COUNT: Slot = 61;

#[derive(Default)]
pub struct CheckpointChain {
    /// Of the newest run.
    preamble: Option<Box<Preamble>>,
    span_first_slot: Slot,
    span_hashes: Vec<UpdateHash>,
    span_run_count: usize,
    link_report: LinkReport,
    is_link_report_due: bool,
    /// The newest report that no run has carried, and the least number of slots between two.
    health: Option<(UnitHealth, u64)>,
    health_slot: Slot,
}

impl CheckpointChain {
    /// Every checkpoint carries the link report. With `is_urgent`, so does the next run.
    pub fn set_link_report(&mut self, link_report: LinkReport, is_urgent: bool) {
        self.link_report = link_report;
        self.is_link_report_due |= is_urgent;
    }

    /// A checkpoint carries `health` once, if `interval_slot_count` slots have passed since the last report.
    pub fn set_health(&mut self, health: UnitHealth, interval_slot_count: u64) {
        self.health = Some((health, interval_slot_count));
    }

    pub(super) fn get_preamble(&self) -> Option<&Preamble> {
        self.preamble.as_deref()
    }

    pub fn clone_preamble(&self) -> Option<Box<Preamble>> {
        self.preamble.clone()
    }

    /// `previous_hash` is what the run that ends just before `slot` has signed. `None` starts a segment.
    pub fn open_run(
        &mut self,
        unit: UnitId,
        slot: Slot,
        previous_hash: Option<UpdateHash>,
        max_used_slot: Option<Slot>,
        receipts: Vec<RunReceipt>,
    ) {
        self.span_hashes.extend(previous_hash);
        let checkpoint = if previous_hash.is_none() {
            // Units that start together must not all send their checkpoints together.
            self.span_run_count = 1 + unit.to_index() % MAX_SPAN_RUN_COUNT;
            Some(Checkpoint::SEGMENT_START)
        } else if self.span_hashes.len() >= self.span_run_count
            || slot - self.span_first_slot >= SPAN_SLOT_COUNT
        {
            self.span_run_count = MAX_SPAN_RUN_COUNT;
            Some(Checkpoint {
                slot_count: (slot - self.span_first_slot) as u8,
                digest: Checkpoint::compute_digest(&self.span_hashes),
            })
        } else {
            None
        };
        if checkpoint.is_some() {
            self.span_first_slot = slot;
            self.span_hashes.clear();
        }
        let is_link_report_due =
            std::mem::take(&mut self.is_link_report_due) || checkpoint.is_some();
        let link_report = is_link_report_due.then(|| self.link_report.clone());
        let health = self.health.take_if(|(_, interval_slot_count)| {
            checkpoint.is_some() && slot.abs_diff(self.health_slot) >= *interval_slot_count
        });
        if health.is_some() {
            self.health_slot = slot;
        }
        self.preamble = Preamble {
            extension: Extension {
                receipts,
                health: health.map(|(health, _)| health),
            },
            max_used_slot,
            checkpoint,
            link_report,
        }
        .into_boxed();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the slots of the runs with a report, among runs of one slot each.
    fn list_report_slots(interval_slot_count: u64, last_offer_slot: Slot) -> Vec<Slot> {
        let mut chain = CheckpointChain::default();
        Vec::from_iter((1000..1100).filter(|slot| {
            if *slot <= last_offer_slot {
                chain.set_health(UnitHealth::default(), interval_slot_count);
            }
            let previous_hash = (*slot > 1000).then_some([0; 16]);
            chain.open_run(UnitId(15), *slot, previous_hash, None, Vec::new());
            (chain.get_preamble()).is_some_and(|preamble| preamble.extension.health.is_some())
        }))
    }

    #[test]
    fn health_goes_with_checkpoints_within_its_interval_and_is_never_repeated() {
        assert_eq!(list_report_slots(0, 1040), [1000, 1016, 1032, 1048]);
        assert_eq!(list_report_slots(40, Slot::MAX), [1000, 1048, 1096]);
    }
}
