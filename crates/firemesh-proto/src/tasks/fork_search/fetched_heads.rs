//! Finds the runs that the node got as silent heads or overheard uplinks, which no coverage names.
//!
//! A newer head shows that the node has met holders of other runs of that unit, and ends the
//! reconciliation of the old one. So the old one then gets tips.

use std::collections::{BTreeMap, BTreeSet};

use firemesh_dissemination::context::Context;
use firemesh_replica::ledger::Head;
use firemesh_types::{KeyId, Slot, UnitId};

use crate::parameters::MAX_TIP_COUNT;

#[derive(Default)]
pub struct FetchedHeads {
    /// The round of the last call of `observe_heads`.
    round: u64,
    /// The key, last slot and length of each such head whose preceding run the node lacks.
    heads: BTreeMap<UnitId, (KeyId, Slot, Slot)>,
    /// The updates of those that have been superseded, until they get a tip.
    pub superseded: BTreeSet<(KeyId, Slot)>,
}

impl FetchedHeads {
    /// Reads the ledger once in each round.
    pub fn observe_heads(&mut self, context: &Context) {
        let round = context.get_round();
        if std::mem::replace(&mut self.round, round) == round {
            return;
        }
        let cutoff = context.timing.get_silence_cutoff(context.time.slot);
        let is_in_gap = |unit, slot| context.replica.history.coverage.is_in_gap(unit, slot);
        let is_overheard = |head: &Head| head.slot >= cutoff && is_in_gap(head.key.unit, head.slot);
        for (unit, (key, slot, length)) in std::mem::take(&mut self.heads) {
            // The next overheard run is of the same source.
            let head = context
                .replica
                .ledger
                .get_head(unit)
                .filter(|head| !is_overheard(head));
            if head.is_some_and(|head| head.slot > slot) && self.superseded.len() < MAX_TIP_COUNT {
                let slots = (slot + 1).saturating_sub(length)..=slot;
                self.superseded.extend(slots.map(|slot| (key, slot)));
            }
        }
        for head in context.replica.ledger.iter_heads() {
            let (unit, length) = (head.key.unit, Slot::from(head.run_length));
            if ((context.replica.history.oldest_slot..cutoff).contains(&head.slot)
                || is_overheard(head))
                && is_in_gap(unit, head.slot.saturating_sub(length))
            {
                self.heads.insert(unit, (head.key, head.slot, length));
            }
        }
    }
}
