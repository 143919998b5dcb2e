//! What a node knows of its neighbours' progress with the records that it holds.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::Monotonic;

use crate::records::HeldRecord;
use crate::{Collection, MessageLag, OpenClaims};

/// An announcement is unsigned, so it counts only while it is repeated.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct RecordSpread {
    /// The records that were added since the protocol last took them, to push.
    pub new_records: Vec<HeldRecord>,
    /// The ids of the records that this node has made or was handed, until a neighbour is known to hold them.
    pub unconfirmed_ids: BTreeMap<u64, Collection>,
    /// The revocations and rotations from an operator or a file, each with the hop key epoch that was
    /// submitted after it. `None` stands for the newest.
    withheld_ids: BTreeMap<u64, Option<u32>>,
    /// The newest hop key epoch that a neighbour has confirmed.
    confirmed_epoch: u32,
    announced_perimeter: Option<(u32, Monotonic)>,
    pub message_lag: MessageLag,
    pub open_claims: OpenClaims,
}

impl RecordSpread {
    /// Keeps a record that retires a key at this node until a neighbour has its hop key. If this node is
    /// then destroyed, no other shows a key as retired whose device keeps reading.
    pub fn withhold_record(&mut self, id: u64) {
        self.withheld_ids.insert(id, None);
    }

    /// Takes the newest epoch at the submission of a hop key, so that later ones delay no earlier record.
    pub fn bind_withheld_records(&mut self, epoch: u32) {
        for bound_epoch in self.withheld_ids.values_mut() {
            bound_epoch.get_or_insert(epoch);
        }
    }

    pub fn is_withheld(&self, id: u64, own_epoch: u32) -> bool {
        self.confirmed_epoch < own_epoch && self.withheld_ids.contains_key(&id)
    }

    /// Call it for a record that a neighbour has sent.
    pub fn confirm_record(&mut self, id: u64) {
        self.withheld_ids.remove(&id);
        self.unconfirmed_ids.remove(&id);
    }

    /// A claim above `own_epoch` confirms no later submission.
    pub fn observe_epoch(&mut self, neighbour_epoch: u32, own_epoch: u32) {
        if neighbour_epoch >= own_epoch {
            self.confirmed_epoch = own_epoch;
            self.withheld_ids.clear();
        }
        (self.withheld_ids).retain(|_, epoch| epoch.is_none_or(|epoch| epoch > neighbour_epoch));
    }

    pub fn observe_perimeter_version(&mut self, now: Monotonic, version: u32) {
        if self.get_announced_perimeter_version(now) <= Some(version) {
            self.announced_perimeter = Some((version, now));
        }
    }

    /// Returns the newest version that neighbours hold, which tells whether the node's own is superseded.
    pub fn get_announced_perimeter_version(&self, now: Monotonic) -> Option<u32> {
        let (version, heard_at) = self.announced_perimeter?;
        (now - heard_at < ANNOUNCEMENT_TIMEOUT).then_some(version)
    }
}
