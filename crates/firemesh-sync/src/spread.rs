//! What a node knows of its neighbours' progress with the records that it holds.

use std::collections::BTreeSet;

use crate::announced_perimeter::AnnouncedPerimeter;
use crate::records::HeldRecord;
use crate::retirement_gate::RetirementGate;

#[derive(Default)]
pub struct RecordSpread {
    /// Records and proofs that were added since the protocol last took them, to spread.
    pub new_records: Vec<HeldRecord>,
    /// The record ids of the proofs that this node has made, and that no neighbour has sent since.
    pub unshared_proof_ids: BTreeSet<u64>,
    /// The records that an operator has submitted since a neighbour last had the same set.
    pub submitted_ids: BTreeSet<u64>,
    /// How often the node has offered its records without a digest, since the last submission.
    pub blind_offer_count: u32,
    /// How many records of a large submission it has offered in turn since then.
    pub bulk_offer_count: usize,
    pub retirement_gate: RetirementGate,
    pub announced_perimeter: AnnouncedPerimeter,
}

impl RecordSpread {
    pub fn add_submission(&mut self, id: u64) {
        self.submitted_ids.insert(id);
        (self.blind_offer_count, self.bulk_offer_count) = (0, 0);
    }
}
