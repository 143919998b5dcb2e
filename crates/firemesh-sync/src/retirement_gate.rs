//! Keeps a revocation or rotation at its first node until a neighbour has the hop key that goes with
//! it. If that node is then destroyed, no other shows a key as retired whose device keeps reading.

use std::collections::BTreeMap;

#[derive(Default)]
pub struct RetirementGate {
    /// The records that retire a key, and have come from an operator or a file. Each has the hop
    /// key epoch that was submitted after it, or else waits for the newest.
    record_ids: BTreeMap<u64, Option<u32>>,
    /// The newest hop key epoch that a neighbour has confirmed.
    confirmed_epoch: u32,
}

impl RetirementGate {
    pub fn add_record(&mut self, id: u64) {
        self.record_ids.insert(id, None);
    }

    /// Takes the newest epoch at the submission of a hop key, so that later ones delay no earlier record.
    pub fn bind_records(&mut self, epoch: u32) {
        for bound_epoch in self.record_ids.values_mut() {
            bound_epoch.get_or_insert(epoch);
        }
    }

    /// Call it for a record that a neighbour has sent, which has passed the gate of its first node.
    pub fn remove_record(&mut self, id: u64) {
        self.record_ids.remove(&id);
    }

    pub fn contains(&self, id: u64) -> bool {
        self.record_ids.contains_key(&id)
    }

    pub fn is_closed(&self, own_epoch: u32) -> bool {
        !self.record_ids.is_empty() && self.confirmed_epoch < own_epoch
    }

    /// A claim above `own_epoch` confirms no later submission.
    pub fn observe_epoch(&mut self, neighbour_epoch: u32, own_epoch: u32) {
        if neighbour_epoch >= own_epoch {
            self.confirmed_epoch = own_epoch;
            self.record_ids.clear();
        }
        (self.record_ids).retain(|_, epoch| epoch.is_none_or(|epoch| epoch > neighbour_epoch));
    }
}
