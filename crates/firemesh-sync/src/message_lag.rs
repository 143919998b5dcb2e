//! Whether the neighbours' summaries show messages that a node lacks, and that can change its alerts.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

use crate::records::RecordSet;
use crate::{Collection, State, Summary};

/// They hold emergencies, zones and duty states.
const COLLECTIONS: [Collection; 2] = [Collection::UrgentMessages, Collection::Messages];
/// A summary is one neighbour's claim, so it counts only while it is repeated.
pub(crate) const CLAIM_TIMEOUT: Duration = Duration::from_secs(10);
/// A node that hears no summary for this long may have been away.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(5);
/// For this long after its first summary, a node may not have heard the neighbour that holds most.
const JOIN_DURATION: Duration = Duration::from_secs(10);
/// A summary can overtake a new message, which then has this long to arrive.
const DELIVERY_DEADLINE: Duration = Duration::from_secs(3);
/// A neighbour with fewer messages gains some within this time, unless it cannot receive. It then
/// cannot be asked either, and may hold one that the node lacks.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// It only observes, and changes nothing that the node sends.
#[derive(Default)]
pub struct MessageLag {
    /// The first and the latest summary since the last `CONTACT_TIMEOUT` without one.
    contact: Option<(Monotonic, Monotonic)>,
    difference: Option<Difference>,
    /// The neighbours whose last summary differed.
    stalls: BTreeMap<UnitId, Stall>,
}

/// The consecutive summaries of one neighbour that differ from the node's, and have the same counts.
struct Stall {
    states: [State; COLLECTIONS.len()],
    salt: u8,
    first_at: Monotonic,
    latest_at: Monotonic,
}

struct Difference {
    /// From when it is a lag.
    due: Monotonic,
    /// A node that has just joined can hold more messages than its neighbours, and still lack some.
    is_since_join: bool,
    /// The latest summary that differed, unless a later one has agreed.
    claim: Option<(Summary, Monotonic)>,
    /// By entry of `COLLECTIONS`, each with its sender. Two new nodes agree with each other, so that ends none of these.
    max_counts: [(u32, Monotonic, UnitId); COLLECTIONS.len()],
}

impl MessageLag {
    /// Takes the summary of a signed digest.
    pub fn observe_summary(
        &mut self,
        now: Monotonic,
        sender: UnitId,
        summary: &Summary,
        records: &RecordSet,
    ) {
        self.update_stalls(now, sender, summary, records);
        let contact = (self.contact).filter(|(_, latest)| now - *latest < CONTACT_TIMEOUT);
        let joined_at = contact.map_or(now, |(first, _)| first);
        self.contact = Some((joined_at, now));
        if let Some(difference) = &mut self.difference {
            difference.lower_max_counts(sender, summary);
        }
        (self.difference).take_if(|difference| !difference.is_open(now, records));
        let orderings = summary.compare(&records.summarize(summary.salt));
        let orderings = COLLECTIONS.map(|collection| orderings[collection as usize]);
        if orderings.iter().all(|ordering| ordering.is_eq()) {
            if let Some(difference) = &mut self.difference {
                difference.claim = None;
            }
            return;
        }
        let is_joining = now - joined_at < JOIN_DURATION;
        let is_since_join =
            (self.difference.as_ref()).map_or(is_joining, |open| open.is_since_join);
        if !is_since_join && orderings.iter().all(|ordering| ordering.is_le()) {
            return;
        }
        let difference = self.difference.get_or_insert(Difference {
            due: if is_joining {
                now
            } else {
                now + DELIVERY_DEADLINE
            },
            is_since_join,
            claim: None,
            max_counts: [(0, now, sender); _],
        });
        difference.claim = Some((summary.clone(), now));
        for (collection, max_count) in COLLECTIONS.into_iter().zip(&mut difference.max_counts) {
            let count = summary.get_state(collection).count;
            if count >= max_count.0 || now - max_count.1 >= CLAIM_TIMEOUT {
                *max_count = (count, now, sender);
            }
        }
    }

    pub fn is_lagging(&self, now: Monotonic, records: &RecordSet) -> bool {
        (self.difference.as_ref())
            .is_some_and(|difference| now >= difference.due && difference.is_open(now, records))
            || (self.stalls.values()).any(|stall| {
                stall.latest_at - stall.first_at >= STALL_TIMEOUT && stall.is_open(now, records)
            })
    }

    fn update_stalls(
        &mut self,
        now: Monotonic,
        sender: UnitId,
        summary: &Summary,
        records: &RecordSet,
    ) {
        let states = get_states(summary);
        let get_counts =
            |states: [State; _]| -> [u32; COLLECTIONS.len()] { states.map(|state| state.count) };
        let earlier = (self.stalls.remove(&sender)).filter(|stall| {
            get_counts(stall.states) == get_counts(states)
                && now - stall.latest_at < CONTACT_TIMEOUT
        });
        let stall = Stall {
            states,
            salt: summary.salt,
            first_at: earlier.map_or(now, |stall| stall.first_at),
            latest_at: now,
        };
        self.stalls.insert(sender, stall);
        self.stalls.retain(|_, stall| stall.is_open(now, records));
    }
}

impl Stall {
    fn is_open(&self, now: Monotonic, records: &RecordSet) -> bool {
        now - self.latest_at < CLAIM_TIMEOUT
            && get_states(&records.summarize(self.salt)) != self.states
    }
}

fn get_states(summary: &Summary) -> [State; COLLECTIONS.len()] {
    COLLECTIONS.map(|collection| summary.get_state(collection))
}

impl Difference {
    /// A sender's count falls when a message expires, which each node notices at another instant.
    fn lower_max_counts(&mut self, sender: UnitId, summary: &Summary) {
        for (state, (count, _, unit)) in get_states(summary).into_iter().zip(&mut self.max_counts) {
            if *unit == sender {
                *count = state.count.min(*count);
            }
        }
    }

    fn is_open(&self, now: Monotonic, records: &RecordSet) -> bool {
        let claim = (self.claim.as_ref()).filter(|(_, heard_at)| now - *heard_at < CLAIM_TIMEOUT);
        let own = records.summarize(claim.map_or(0, |(summary, _)| summary.salt));
        (COLLECTIONS.into_iter().zip(self.max_counts)).any(|(collection, (count, heard_at, _))| {
            let state = own.get_state(collection);
            state.count < count && now - heard_at < CLAIM_TIMEOUT
                || claim.is_some_and(|(summary, _)| summary.get_state(collection) != state)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::records::HeldRecord;

    fn create_records(ids: impl IntoIterator<Item = u8>) -> RecordSet {
        let mut records = RecordSet::default();
        for id in ids {
            records.insert(&HeldRecord::new(Collection::UrgentMessages, &[id]), None);
        }
        records
    }

    /// In each second, a node that holds the first set hears the others. Returns the seconds with a lag.
    fn list_lagging_seconds(get_sets: impl Fn(u8) -> Vec<RecordSet>) -> Vec<u8> {
        let mut lag = MessageLag::default();
        Vec::from_iter((0..40).filter(|&second| {
            let now = Monotonic::from_micros(u64::from(second) * 1_000_000);
            let sets = get_sets(second);
            for (unit, neighbour) in (0..).map(UnitId).zip(&sets[1..]) {
                lag.observe_summary(now, unit, &neighbour.summarize(second), &sets[0]);
            }
            lag.is_lagging(now, &sets[0])
        }))
    }

    #[test]
    fn two_new_nodes_that_agree_lag_until_they_hold_as_many_as_a_third() {
        let seconds = list_lagging_seconds(|second| {
            let held = 0..second.min(20);
            [held.clone(), 0..20, held].map(create_records).into()
        });
        assert_eq!(seconds, Vec::from_iter(0..20));
    }

    #[test]
    fn returning_node_lags_at_once_although_it_holds_more() {
        let seconds = list_lagging_seconds(|second| match second {
            ..12 | 30.. => [0..9, 0..9].map(create_records).into(),
            12..20 => vec![create_records(0..8)],
            20.. => [0..8, 8..9].map(create_records).into(),
        });
        assert_eq!(seconds, Vec::from_iter(20..30));
    }

    #[test]
    fn running_node_lags_only_after_the_deadline_and_never_behind_a_new_neighbour() {
        let seconds = list_lagging_seconds(|second| {
            let sets = match second {
                12..14 | 30..35 => [0..8, 0..9],
                16..28 => [0..9, 0..(second - 16) / 4],
                _ => [0..9, 0..9],
            };
            sets.map(create_records).into()
        });
        assert_eq!(seconds, [33, 34]);
    }

    #[test]
    fn running_node_lags_beside_a_neighbour_that_holds_fewer_and_gains_none() {
        let seconds = list_lagging_seconds(|second| match second {
            20..30 => [0..9, 9..10].map(create_records).into(),
            _ => [0..9, 0..9].map(create_records).into(),
        });
        assert_eq!(seconds, Vec::from_iter(25..30));
    }

    #[test]
    fn neighbours_that_expire_a_message_a_second_later_cause_no_lag() {
        let seconds = list_lagging_seconds(|second| {
            let sets = match second {
                ..20 => [0..9, 0..9, 0..9],
                20 => [1..9, 0..9, 0..9],
                _ => [1..9, 1..9, 1..9],
            };
            sets.map(create_records).into()
        });
        assert_eq!(seconds, []);
    }

    #[test]
    fn claim_of_a_neighbour_that_has_left_ends() {
        let seconds = list_lagging_seconds(|second| match second {
            0 => [0..0, 0..9].map(create_records).into(),
            _ => vec![create_records(0..0)],
        });
        assert_eq!(seconds, Vec::from_iter(0..10));
    }
}
