//! Chains the node's own self-contained runs by checkpoints, and adds its link survey to them.

use firemesh_log::{Checkpoint, MAX_SPAN_RUN_COUNT, Preamble, Survey};
use firemesh_types::{Slot, UnitId, UpdateHash};

/// A span ends at the first run after this many slots, however few runs it has.
const SPAN_SLOT_COUNT: Slot = 61;

#[derive(Default)]
pub struct CheckpointChain {
    /// Of the newest run.
    preamble: Option<Box<Preamble>>,
    span_first_slot: Slot,
    span_hashes: Vec<UpdateHash>,
    span_run_count: usize,
    survey: Survey,
    is_survey_due: bool,
}

impl CheckpointChain {
    /// Every checkpoint carries the survey. With `is_urgent`, so does the next run.
    pub fn set_survey(&mut self, survey: Survey, is_urgent: bool) {
        self.survey = survey;
        self.is_survey_due |= is_urgent;
    }

    pub(super) fn get_preamble(&self) -> Option<&Preamble> {
        self.preamble.as_deref()
    }

    pub fn clone_preamble(&self) -> Option<Box<Preamble>> {
        self.preamble.clone()
    }

    /// `previous_hash` is what the run that ends just before `slot` has signed. `None` starts a segment.
    pub fn open_run(&mut self, unit: UnitId, slot: Slot, previous_hash: Option<UpdateHash>) {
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
        let is_survey_due = std::mem::take(&mut self.is_survey_due) || checkpoint.is_some();
        let survey = is_survey_due.then(|| self.survey.clone());
        self.preamble = Preamble { checkpoint, survey }.into_boxed();
    }
}
