//! Makes nodes with different pictures use one forwarder set.
//!
//! Two sets at once double the pushes and the collectors, and leave gaps where they meet. That makes more
//! pictures differ. So each digest has its sender's set for the next round. See `journal/set-agreement.md`.

use std::collections::BTreeMap;

use firemesh_types::{UnitId, mix_pair};

use crate::define_context;
use crate::state::load::estimate_forwarder_set_size;
use crate::wire::proposal::{MAJORITY_RANK, MAX_FORWARDER_COUNT, Proposal};

define_context! {
    read: [Link, Load, Peers, Replica],
    write: [Selector],
}

/// In a set's rank, one forwarder less is worth this many candidates more.
const FORWARDER_WEIGHT: usize = 10;
/// A majority has three quarters of the votes, so that two regions rarely have one each, and at least this many.
const MIN_MAJORITY_COUNT: usize = 3;
/// A node that was in the majority considers other sets after this many votes for them.
const MIN_DISSENT_COUNT: usize = 2;
/// With what it lacks in the node's own picture, a set may exceed the node's own by this many forwarders.
const MAX_SURPLUS_COUNT: usize = 2;
/// Each refusal has cost a search.
const MAX_PROPOSAL_COUNT: usize = 24;

#[derive(Default)]
pub struct SetAgreement {
    /// The round that the proposals are for.
    round: u64,
    /// What this node has computed, if its picture is complete.
    own: Option<Proposal>,
    /// The distinct sets that were heard, each with whether the node has refused it.
    heard: Vec<(Proposal, bool)>,
    /// Of the selected senders.
    votes: BTreeMap<UnitId, u8>,
    /// True if a majority had computed the node's own set for the previous round.
    was_in_majority: bool,
}

impl SetAgreement {
    /// Call it with each new forwarder set.
    pub fn start_round(&mut self, context: &mut Context, is_picture_complete: bool) {
        let (round, topology) = (context.get_round() + 1, &context.selector.topology);
        let forwarders = Vec::from_iter(context.selector.iter_forwarders(round));
        let rank = topology.candidates.count_ones(..)
            + FORWARDER_WEIGHT * MAX_FORWARDER_COUNT.saturating_sub(forwarders.len());
        let own = (is_picture_complete && is_eligible(context, &forwarders)).then(|| Proposal {
            rank: rank.min(usize::from(MAJORITY_RANK) - 1) as u16,
            vote: Some(hash_set(round, &forwarders) as u8),
            forwarders,
        });
        context.selector.set_proposal(round, own.clone());
        *self = Self {
            round,
            was_in_majority: self.get_own_vote().is_some()
                && self.find_majority() == self.get_own_vote(),
            own,
            ..Self::default()
        };
    }

    /// Takes the proposal of a signed frame of `round`.
    pub fn handle_proposal(
        &mut self,
        context: &mut Context,
        sender: UnitId,
        round: u64,
        proposal: Proposal,
    ) {
        if round + 1 != self.round
            || round != context.get_round()
            || context.is_distrusted(sender)
            || !is_eligible(context, &proposal.forwarders)
        {
            return;
        }
        if let Some(vote) = proposal.vote
            && context.selector.is_selected(sender, round)
        {
            self.votes.insert(sender, vote);
        }
        let is_full = self.heard.len() == MAX_PROPOSAL_COUNT;
        match (self.heard.iter_mut()).find(|(other, _)| other.forwarders == proposal.forwarders) {
            Some((other, _)) => other.rank = other.rank.max(proposal.rank),
            None if !is_full => self.heard.push((proposal, false)),
            None => {}
        }
        while let Some(best) = self.find_best() {
            let is_chosen = |chosen: &Proposal| chosen.forwarders == best.forwarders;
            if (context.selector.get_proposal(self.round)).is_some_and(is_chosen)
                || self.try_adopt(context, &best)
            {
                context.selector.set_proposal(self.round, Some(best));
                return;
            }
            for (other, is_refused) in &mut self.heard {
                *is_refused |= other.forwarders == best.forwarders;
            }
        }
    }

    fn get_own_vote(&self) -> Option<u8> {
        self.own.as_ref()?.vote
    }

    fn iter_votes(&self) -> impl Iterator<Item = u8> + Clone {
        self.votes.values().copied().chain(self.get_own_vote())
    }

    fn find_majority(&self) -> Option<u8> {
        let votes = self.iter_votes();
        let min_count = (votes.clone().count() * 3)
            .div_ceil(4)
            .max(MIN_MAJORITY_COUNT);
        (votes.clone())
            .find(|vote| votes.clone().filter(|other| other == vote).count() >= min_count)
    }

    fn find_best(&self) -> Option<Proposal> {
        let (majority, own_vote) = (self.find_majority(), self.get_own_vote());
        let dissent_count = self
            .iter_votes()
            .filter(|vote| Some(*vote) != own_vote)
            .count();
        // A liar could otherwise displace the set in each round, until the first votes arrive.
        let is_settled = self.was_in_majority && dissent_count < MIN_DISSENT_COUNT
            || majority.is_some() && majority == own_vote;
        let heard = (self.heard.iter()).filter(|(_, is_refused)| !is_refused && !is_settled);
        let get_order = |proposal: &&Proposal| {
            let hash = hash_set(self.round, &proposal.forwarders);
            (Some(hash as u8) == majority, proposal.rank, hash)
        };
        let best = (heard.map(|(proposal, _)| proposal).chain(&self.own)).max_by_key(get_order)?;
        Some(Proposal {
            forwarders: best.forwarders.clone(),
            rank: if get_order(&best).0 {
                MAJORITY_RANK
            } else {
                best.rank
            },
            vote: own_vote,
        })
    }

    /// A node with a picture adds what the set lacks in that, so that no proposal leaves a unit without a live forwarder.
    fn try_adopt(&self, context: &mut Context, proposal: &Proposal) -> bool {
        let mut forwarders = proposal.forwarders.clone();
        if let Some(own) = self.own.as_ref().filter(|own| own.forwarders != forwarders) {
            let trusted = forwarders
                .iter()
                .copied()
                .filter(|unit| !context.is_distrusted(*unit));
            forwarders.extend(context.selector.find_additions(self.round, trusted));
            let usual_count = estimate_forwarder_set_size(context.load.get_unit_count()) as usize;
            if forwarders.len() > own.forwarders.len().max(usual_count) + MAX_SURPLUS_COUNT {
                return false;
            }
        }
        tracing::debug!(
            rank = proposal.rank,
            size = proposal.forwarders.len(),
            added = forwarders.len() - proposal.forwarders.len(),
            "set adopted"
        );
        (context.selector).adopt_set(&proposal.forwarders, &forwarders);
        true
    }
}

/// Sets of mostly short-range units span more hops than a proposal crosses in one round.
fn is_eligible(context: &Context, forwarders: &[UnitId]) -> bool {
    let directory = &context.replica.directory;
    let long_range = forwarders
        .iter()
        .filter(|unit| directory.is_long_range(**unit));
    context.load.is_fleet_large()
        && forwarders.len() <= MAX_FORWARDER_COUNT
        && forwarders
            .iter()
            .all(|unit| unit.to_index() < context.selector.topology.known.len())
        && 2 * long_range.count() > forwarders.len()
}

fn hash_set(round: u64, forwarders: &[UnitId]) -> u64 {
    (forwarders.iter()).fold(round, |hash, unit| mix_pair(hash, unit.0.into()))
}

#[cfg(test)]
mod tests {
    use firemesh_types::UnitKind;

    use super::*;
    use crate::testing::{SLOT, create_context_of_kind, set_slot_age};
    use crate::view::NodeState;

    /// Units 0 to 9 are in the west, with 20 crews. Units 10 to 19 are in the east, with 20 others.
    struct Node {
        context: NodeState,
        agreement: SetAgreement,
    }

    impl Node {
        fn new(is_picture_complete: bool) -> Self {
            let mut node = Self {
                context: create_context_of_kind(SLOT, UnitKind::Drone).0,
                agreement: SetAgreement::default(),
            };
            node.start_round(0, is_picture_complete);
            node
        }

        /// The node's own set has units 1 to 3 and 11.
        fn start_round(&mut self, age_ms: i64, is_picture_complete: bool) {
            let context = &mut self.context;
            set_slot_age(context, age_ms);
            (context.selector).advance(
                context.time.slot,
                &context.replica.directory,
                [0; 2],
                false,
            );
            let topology = &mut context.selector.topology;
            *topology = Default::default();
            topology.ranges_m = [1500.0, 6000.0, 15_000.0];
            for (count, is_drone) in [(10, true), (20, false)] {
                for east_m in [0.0, 14_000.0] {
                    (0..count).for_each(|_| topology.add_unit([east_m, 0.0], is_drone, true));
                }
            }
            let own = [1, 2, 3, 11].map(UnitId);
            context.selector.adopt_set(&own, &own);
            (self.agreement).start_round(&mut context.narrow(), is_picture_complete);
        }

        /// The sender has computed `forwarders` itself.
        fn handle_proposal(&mut self, sender: u16, forwarders: &[u16], rank: u16) {
            let round = self.context.get_round();
            let forwarders = Vec::from_iter(forwarders.iter().copied().map(UnitId));
            let proposal = Proposal {
                vote: Some(hash_set(round + 1, &forwarders) as u8),
                forwarders,
                rank,
            };
            let context = &mut self.context.narrow();
            (self.agreement).handle_proposal(context, UnitId(sender), round, proposal);
        }

        fn list_forwarders(&self) -> Vec<u16> {
            let units = (self.context.selector).iter_forwarders(self.context.get_round() + 1);
            units.map(|unit| unit.0).collect()
        }
    }

    #[test]
    fn the_set_with_the_greatest_rank_is_used_in_any_order_of_arrival() {
        let proposals = [(5, [5, 15], 700), (6, [6, 16], 900), (7, [7, 17], 800)];
        for is_picture_complete in [false, true] {
            for first_index in 0..proposals.len() {
                let mut node = Node::new(is_picture_complete);
                for (sender, forwarders, rank) in proposals.iter().cycle().skip(first_index).take(3)
                {
                    node.handle_proposal(*sender, forwarders, *rank);
                }
                assert_eq!(node.list_forwarders(), [6, 16]);
            }
        }
    }

    #[test]
    fn a_set_with_a_lower_rank_than_the_own_is_not_used() {
        let mut node = Node::new(true);
        node.handle_proposal(5, &[5, 15], 1);
        assert_eq!(node.list_forwarders(), [1, 2, 3, 11]);
    }

    #[test]
    fn a_proposal_leaves_no_known_unit_without_a_forwarder() {
        let mut node = Node::new(true);
        node.handle_proposal(5, &[5], MAJORITY_RANK);
        assert!(matches!(node.list_forwarders()[..], [5, 10..20]));
    }

    #[test]
    fn a_proposed_unit_that_is_silent_covers_no_unit() {
        let mut node = Node::new(true);
        node.context.selector.topology.candidates.remove(15);
        node.handle_proposal(5, &[5, 15], MAJORITY_RANK);
        let forwarders = node.list_forwarders();
        assert!(forwarders.iter().any(|unit| *unit >= 10 && *unit != 15));
    }

    #[test]
    fn an_inflated_set_is_refused_for_the_next_best() {
        let mut node = Node::new(true);
        node.handle_proposal(6, &[6, 16], 900);
        node.handle_proposal(5, &Vec::from_iter(1..20), MAJORITY_RANK);
        assert_eq!(node.list_forwarders(), [6, 16]);
    }

    #[test]
    fn a_liar_displaces_no_set_of_a_majority_even_before_the_next_votes() {
        let mut node = Node::new(true);
        for sender in [2, 3] {
            node.handle_proposal(sender, &[1, 2, 3, 11], 1);
        }
        node.handle_proposal(1, &[1, 15], MAJORITY_RANK);
        assert_eq!(node.list_forwarders(), [1, 2, 3, 11]);

        node.start_round(1000, true);
        node.handle_proposal(1, &[1, 15], MAJORITY_RANK);
        assert_eq!(node.list_forwarders(), [1, 2, 3, 11]);
    }

    #[test]
    fn a_node_follows_a_majority_whatever_the_rank_of_its_own_set() {
        let mut node = Node::new(true);
        for sender in [1, 2, 3] {
            node.handle_proposal(sender, &[5, 15], 1);
        }
        assert_eq!(node.list_forwarders(), [5, 15]);
    }
}
