//! Which neighbours keep announcing records that never arrive, and so withhold the all-clear.
//!
//! A liar sends the same summaries as a holder that cannot hear this node. So a claim never stops
//! counting, and the operator is told whom to check or revoke.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

use crate::message_lag::CLAIM_TIMEOUT;
use crate::{Collection, State, Summary};

/// They hold what can change the alerts.
const COLLECTIONS: [Collection; 3] = [
    Collection::Perimeter,
    Collection::UrgentMessages,
    Collection::Messages,
];
/// Three times the deadline of a record at a node that joins.
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(30);

struct Claim {
    /// The version and count that fulfil it. `None` if only the checksum or a lower count differs.
    rank: Option<(u32, u32)>,
    first_at: Monotonic,
    latest_at: Monotonic,
}

#[derive(Default)]
pub struct OpenClaims {
    claims: BTreeMap<(UnitId, Collection), Claim>,
}

impl OpenClaims {
    /// Takes the summary of a signed digest, and the node's `own` with the same salt. While the
    /// node `is_lagging`, a lower count of messages is a claim too.
    pub fn observe_summary(
        &mut self,
        now: Monotonic,
        sender: UnitId,
        (summary, own): (&Summary, &Summary),
        is_lagging: bool,
    ) {
        let get_rank = |state: State| (state.version, state.count);
        self.claims.retain(|&(unit, collection), claim| {
            let own_state = own.get_state(collection);
            now - claim.latest_at < CLAIM_TIMEOUT
                && match claim.rank {
                    Some(rank) => get_rank(own_state) < rank,
                    None => unit != sender || summary.get_state(collection) != own_state,
                }
        });
        for collection in COLLECTIONS {
            let (state, own_state) = (summary.get_state(collection), own.get_state(collection));
            let rank = Some(get_rank(state)).filter(|rank| *rank > get_rank(own_state));
            if rank.is_some() || is_lagging && collection.is_message() && state != own_state {
                let claim = Claim {
                    rank,
                    first_at: now,
                    latest_at: now,
                };
                (self.claims.entry((sender, collection)).or_insert(claim)).latest_at = now;
            }
        }
    }

    pub fn list_overdue_units(&self, now: Monotonic) -> BTreeSet<UnitId> {
        let overdue = self.claims.iter().filter(|(_, claim)| {
            claim.latest_at - claim.first_at >= DELIVERY_TIMEOUT
                && now - claim.latest_at < CLAIM_TIMEOUT
        });
        overdue.map(|((unit, _), _)| *unit).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `get_states` returns the count and checksum of the neighbour's messages and of the node's, by second.
    fn list_overdue_seconds(get_states: impl Fn(u32) -> [(u32, u16); 2]) -> Vec<u32> {
        let mut claims = OpenClaims::default();
        Vec::from_iter((0..60).filter(|&second| {
            let now = Monotonic::from_micros(u64::from(second) * 1_000_000);
            let [summary, own] = get_states(second).map(|(count, checksum)| {
                let mut summary = Summary::default();
                summary.states[Collection::Messages as usize] = State {
                    version: 0,
                    count,
                    checksum,
                };
                summary
            });
            claims.observe_summary(now, UnitId(1), (&summary, &own), true);
            !claims.list_overdue_units(now).is_empty()
        }))
    }

    #[test]
    fn claim_is_overdue_until_its_records_arrive_although_its_sender_agrees_in_between() {
        let seconds = list_overdue_seconds(|second| match second {
            40.. => [(9, 0); 2],
            _ => [(if second % 5 == 0 { 9 } else { 1 }, 0), (1, 0)],
        });
        assert_eq!(seconds, Vec::from_iter(30..40));
    }

    #[test]
    fn false_checksum_is_overdue_until_its_sender_agrees() {
        let seconds = list_overdue_seconds(|second| [(1, (second < 40).into()), (1, 0)]);
        assert_eq!(seconds, Vec::from_iter(30..40));
    }

    #[test]
    fn neighbour_that_is_always_one_message_ahead_is_never_overdue() {
        assert_eq!(
            list_overdue_seconds(|second| [(second + 1, 0), (second, 0)]),
            []
        );
    }
}
