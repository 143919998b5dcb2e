//! Keeps a revocation or rotation at its first node until a neighbour has the hop key that goes with
//! it. If that node is then destroyed, no other shows a key as retired whose device keeps reading.

use std::collections::BTreeSet;

#[derive(Default)]
pub struct RetirementGate {
    /// The records that retire a key, and have come from an operator or a file.
    record_ids: BTreeSet<u64>,
    /// The newest hop key epoch that a neighbour has confirmed.
    confirmed_epoch: u32,
}

impl RetirementGate {
    pub(super) fn add_record(&mut self, id: u64) {
        self.record_ids.insert(id);
    }

    /// Call it for a record that a neighbour has sent, which has passed the gate of its first node.
    pub fn remove_record(&mut self, id: u64) {
        self.record_ids.remove(&id);
    }

    pub fn contains(&self, id: u64) -> bool {
        self.record_ids.contains(&id)
    }

    pub(super) fn is_closed(&self, own_epoch: u32) -> bool {
        !self.record_ids.is_empty() && self.confirmed_epoch < own_epoch
    }

    /// A claim above `own_epoch` confirms no later submission.
    pub(super) fn observe_epoch(&mut self, neighbour_epoch: u32, own_epoch: u32) {
        if neighbour_epoch >= own_epoch {
            self.confirmed_epoch = own_epoch;
            self.record_ids.clear();
        }
    }
}
