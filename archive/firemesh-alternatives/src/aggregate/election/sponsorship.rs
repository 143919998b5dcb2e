//! Bounds the relays that one unit can cause.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

use super::{Election, Request};
use crate::aggregate::context::{Context, ms};
use crate::aggregate::peers::Peers;
use crate::aggregate::survey::{Survey, get_head_slot};
use firemesh_proto::common::budget::Budget;

/// The relays that one unit can keep working for it, and how often it can cause a new one.
const MAX_SPONSORED_COUNT: usize = 2;
const SPONSOR_RATE_HZ: f64 = 0.04;
const SPONSOR_BURST: f64 = 3.5;
/// How long one unit may keep announcing needs, at once and as a share of the time.
const MAX_NEEDY_S: f64 = 2.5;
const NEEDY_DUTY: f64 = 0.15;
/// Announces this close count as one need, and the first of them adds the step to that time.
const MAX_NEEDY_GAP: Duration = ms(700);
const FIRST_NEEDY_STEP: Duration = ms(100);

impl Election {
    /// Bounds the relays that one unit can cause, at once and over time.
    pub fn may_sponsor(
        &mut self,
        now: Monotonic,
        peers: &Peers,
        sender: UnitId,
        is_victim: bool,
    ) -> bool {
        let sponsored = peers
            .iter_working(now)
            .filter(|(_, peer)| peer.state.sponsor == Some(sender));
        sponsored.count() < MAX_SPONSORED_COUNT + usize::from(is_victim)
            && self.get_sponsor_budget(sender).has_balance(now)
    }

    /// Returns whether the sender's updates keep arriving, though it has claimed to hear no relay since before it signed them.
    pub(super) fn is_false_call(
        &mut self,
        context: &Context,
        survey: &Survey,
        request: Request,
    ) -> bool {
        let now = context.time.now;
        if request.is_from_relay || request.primary.is_some() {
            self.isolated_calls.remove(&request.sender);
            return false;
        }
        let (first_at, last_at) = (self.isolated_calls.entry(request.sender)).or_insert((now, now));
        if now - std::mem::replace(last_at, now) > MAX_NEEDY_GAP {
            *first_at = now;
        }
        let head_slot = get_head_slot(&context.replica.chains, request.sender);
        let age_ms = context.compute_age_ms(head_slot);
        // Without drones, updates also arrive directly.
        !context.is_grounded
            && survey.fresh.contains(request.sender.to_index())
            && age_ms < (now - *first_at).as_millis() as i64
    }

    pub(super) fn get_sponsor_budget(&mut self, sponsor: UnitId) -> &mut Budget {
        self.sponsor_budgets
            .entry(sponsor)
            .or_insert(Budget::new(SPONSOR_RATE_HZ, SPONSOR_BURST))
    }

    /// Sponsor budgets count only the relays in range, and a drone reaches dozens of neighbourhoods.
    /// Every listener can tell by itself that a unit has asked for too long, and leave it to its nominees.
    pub(super) fn has_spent_needy_time(
        &mut self,
        now: Monotonic,
        sender: UnitId,
        cost: f64,
    ) -> bool {
        let (budget, requested_at) = (self.needy_budgets.entry(sender))
            .or_insert((Budget::new(NEEDY_DUTY, MAX_NEEDY_S), now));
        let elapsed = now - std::mem::replace(requested_at, now);
        let elapsed = if elapsed < MAX_NEEDY_GAP {
            elapsed
        } else {
            FIRST_NEEDY_STEP
        };
        let is_spent = !budget.has_balance(now);
        if budget.get_spent() < 1.1 * MAX_NEEDY_S {
            budget.charge(elapsed.as_secs_f64() * cost);
        }
        is_spent
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::aggregate::election::Lack;
    use crate::aggregate::test_node::{TestNode, TestUnit};

    #[test]
    fn a_call_is_false_only_while_later_updates_of_its_sender_arrive() {
        let request = Request {
            sender: UnitId(1),
            lack: Lack::Relay,
            primary: None,
            supplier: None,
            is_nominated: true,
            is_from_relay: false,
            is_starved: true,
        };
        let mut node = TestNode::new(vec![TestUnit::new_crew(0.0), TestUnit::new_crew(100.0)]);
        node.run_for(ms(2600), |_| {});
        let (mut election, mut verdicts) = (Election::default(), Vec::new());
        node.run_for(ms(600), |node| {
            verdicts.push(election.is_false_call(&node.context, &node.survey, request))
        });
        verdicts.dedup();
        assert_eq!(verdicts, [false, true]);

        node.survey.fresh.clear();
        assert!(!election.is_false_call(&node.context, &node.survey, request));
    }
}
