//! Compares what one peer claims to have pushed with what it is heard to send.
//!
//! Every listener can do that, so a blackhole is known before most origins have lost a run to it.

use std::collections::VecDeque;

use firemesh_replica::item::ItemId;

use crate::parameters::*;
use crate::wire::broadcast::MAX_DIGEST_ITEM_COUNT;

const MAX_SETTLED_COUNT: usize = 2 * MAX_DIGEST_ITEM_COUNT;

#[derive(Default)]
pub struct PushAudit {
    /// The claims that no frame has confirmed yet, each with its time.
    open: Vec<(ItemId, Ms)>,
    /// The ids that count no more, newest first.
    settled: VecDeque<ItemId>,
    digest_ms: Option<Ms>,
    /// Rises with each claim that times out, and falls with each item that is heard.
    score: i8,
}

impl PushAudit {
    pub fn is_withholding(&self) -> bool {
        self.score >= WITHHOLDING_SCORE
    }

    pub fn has_pushed(&self) -> bool {
        self.score < 0
    }

    /// Call it once in each round, so that a peer that no forwarder set uses can recover.
    pub fn decay_score(&mut self) {
        self.score -= i8::from(self.score > 0);
    }

    /// Takes the items that a digest lists as pushed.
    pub fn observe_claims(&mut self, now_ms: Ms, ids: impl Iterator<Item = ItemId>) {
        // The node may have been out of reach when earlier items were sent.
        let is_in_contact =
            (self.digest_ms.replace(now_ms)).is_some_and(|ms| now_ms - ms < ROUND_MS);
        for id in ids {
            if !is_in_contact {
                self.settle_item(id);
            } else if !self.settled.contains(&id)
                && self.open.len() < MAX_DIGEST_ITEM_COUNT
                && self.open.iter().all(|(other, _)| *other != id)
            {
                self.open.push((id, now_ms));
            }
        }
    }

    /// Takes an item that the peer has sent, or that its parity covers. Small ones earn nothing,
    /// because a censor forwards those that have none of its victims.
    pub fn observe_item(&mut self, id: ItemId, is_large: bool) {
        if self.settle_item(id) && is_large {
            self.score = (self.score - 1).max(-WITHHOLDING_SCORE / 2);
        }
    }

    /// Settles the claims from before `cutoff_ms`. They count against the peer unless `is_excused`.
    pub fn expire_claims(&mut self, cutoff_ms: Ms, is_excused: bool) {
        while let Some(&(id, _)) = self.open.first().filter(|(_, ms)| *ms < cutoff_ms) {
            self.settle_item(id);
            self.score = (self.score + 2 * i8::from(!is_excused)).min(MAX_WITHHOLDING_SCORE);
        }
    }

    /// Returns false if the item was settled before.
    fn settle_item(&mut self, id: ItemId) -> bool {
        self.open.retain(|(other, _)| *other != id);
        let is_new = !self.settled.contains(&id);
        if is_new {
            self.settled.truncate(MAX_SETTLED_COUNT - 1);
            self.settled.push_front(id);
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the audit of a peer in contact that has claimed the items 0 to 7 at 100 ms.
    fn create_audit() -> PushAudit {
        let mut audit = PushAudit::default();
        audit.observe_claims(0, 0..0);
        audit.observe_claims(100, 0..8);
        audit
    }

    #[test]
    fn unconfirmed_claims_count_after_the_timeout_and_decay() {
        let mut audit = create_audit();
        audit.expire_claims(100, false);
        assert!(!audit.is_withholding());
        audit.expire_claims(101, false);
        assert!(audit.is_withholding());
        (0..MAX_WITHHOLDING_SCORE).for_each(|_| audit.decay_score());
        assert!(!audit.is_withholding());
    }

    #[test]
    fn confirmed_and_excused_claims_do_not_count() {
        let mut confirmed = create_audit();
        (0..8).for_each(|id| confirmed.observe_item(id, false));
        confirmed.expire_claims(101, false);
        assert!(!confirmed.is_withholding());
        let mut excused = create_audit();
        excused.expire_claims(101, true);
        assert!(!excused.is_withholding());
    }

    #[test]
    fn claims_of_a_first_digest_do_not_count() {
        let mut audit = PushAudit::default();
        audit.observe_claims(0, 0..8);
        audit.observe_claims(100, 0..8);
        audit.expire_claims(101, false);
        assert!(!audit.is_withholding());
    }

    #[test]
    fn small_and_repeated_items_earn_no_credit() {
        let mut audit = create_audit();
        audit.expire_claims(101, false);
        for id in 100..150 {
            audit.observe_item(id, false);
            audit.observe_item(99, true);
        }
        assert!(audit.is_withholding());
    }
}
