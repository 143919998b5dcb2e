//! Why received frames were dropped.

use std::collections::BTreeMap;

use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};

/// In the order in which admission checks them, which is the order of cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, EnumIter, IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum DropReason {
    Malformed,
    UnknownSender,
    Stale,
    Duplicate,
    /// The pairwise tag is not for this node. That is normal: a radio overhears its neighbours.
    NotAddressed,
    BadToken,
    OverBudget,
    BadSignature,
}

#[derive(Default)]
pub struct DropCounters([u64; DropReason::COUNT]);

impl DropCounters {
    pub fn count(&mut self, reason: DropReason) {
        self.0[reason as usize] += 1;
    }

    pub fn to_map(&self) -> BTreeMap<String, u64> {
        DropReason::iter()
            .map(|reason| (<&str>::from(reason).to_owned(), self.0[reason as usize]))
            .collect()
    }
}
