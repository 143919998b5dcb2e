//! Decides when a forwarder of the next round announces that round's set.
//!
//! Origins choose, and listeners wait for, only a forwarder whose signed claim they have heard. A jammer takes
//! a digest at all of them, so the first one after each change is repeated until a receipt arrives.

use firemesh_types::UnitId;
use rand::Rng;

use crate::define_context;
use crate::parameters::*;

define_context! {
    read: [Link, Peers, Replica, Selector],
    write: [Random],
}

/// The forwarders announce within this time, so that one jammed dwell does not take all.
const SPREAD_MS: Ms = 40;
/// A receipt arrives within this time and this many delays.
const TIMEOUT_MS: Ms = 120;
const TIMEOUT_DELAY_COUNT: Ms = 3;
const MAX_COPY_COUNT: u8 = 4;

#[derive(Default)]
pub struct Announcer {
    /// The round and the forwarders of the last announcement.
    announced: (u64, Vec<UnitId>),
    remaining_count: u8,
    due_ms: Ms,
    sent_ms: Option<Ms>,
}

impl Announcer {
    /// Returns when the next announcement is due, if one remains.
    pub fn find_due_ms(&mut self, context: &mut Context) -> Option<Ms> {
        let (round, own_unit) = (context.get_round() + 1, context.get_own_unit());
        let proposal = context.selector.get_proposal(round);
        let Some(proposal) = proposal.filter(|proposal| proposal.forwarders.contains(&own_unit))
        else {
            self.remaining_count = 0;
            return None;
        };
        if self.announced.0 != round || self.announced.1 != proposal.forwarders {
            *self = Self {
                announced: (round, proposal.forwarders.clone()),
                remaining_count: MAX_COPY_COUNT,
                due_ms: context.now_ms + context.rng.random_range(0..SPREAD_MS),
                sent_ms: None,
            };
        }
        if (self.sent_ms).is_some_and(|sent_ms| context.link.radio.receipt_ms > sent_ms) {
            self.remaining_count = 0;
        }
        (self.remaining_count > 0).then_some(self.due_ms)
    }

    /// Call it for each frame with a proposal. Returns whether that asks for a receipt.
    pub fn count_frame(&mut self, context: &Context) -> bool {
        let is_announcement = self.remaining_count > 0;
        self.remaining_count = self.remaining_count.saturating_sub(1);
        self.sent_ms = Some(context.now_ms);
        self.due_ms = context.now_ms + TIMEOUT_MS + TIMEOUT_DELAY_COUNT * context.peers.delay_ms;
        is_announcement
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{SLOT, create_context, set_slot_age};
    use crate::wire::proposal::Proposal;

    /// Returns how often unit 0 announces `forwarders` in a round, if a receipt arrives at `receipt_age_ms`.
    fn count_announcements(forwarders: &[u16], receipt_age_ms: Ms) -> usize {
        let (mut context, mut announcer) = (create_context(SLOT).0, Announcer::default());
        let proposal = Proposal {
            forwarders: forwarders.iter().copied().map(UnitId).collect(),
            ..Proposal::default()
        };
        let round = context.get_round() + 1;
        context.selector.set_proposal(round, Some(proposal));
        let try_announce = |age_ms: &Ms| {
            set_slot_age(&mut context, *age_ms);
            if *age_ms == receipt_age_ms {
                context.link.radio.receipt_ms = context.now_ms;
            }
            let due_ms = announcer.find_due_ms(&mut context.narrow());
            due_ms.is_some_and(|due_ms| due_ms <= context.now_ms)
                && announcer.count_frame(&context.narrow())
        };
        (0..ROUND_MS).filter(try_announce).count()
    }

    #[test]
    fn a_forwarder_announces_its_set_until_a_receipt_arrives() {
        assert_eq!(count_announcements(&[0, 1], 100), 1);
        assert_eq!(count_announcements(&[0, 1], 200), 2);
        assert_eq!(
            count_announcements(&[0, 1], NEVER),
            usize::from(MAX_COPY_COUNT)
        );
        assert_eq!(count_announcements(&[1, 2], NEVER), 0);
    }
}
