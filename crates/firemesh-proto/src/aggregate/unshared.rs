//! Publishes what only one relay has shown this node, so that a fork cannot hide among non-relays.
//!
//! An update that a later one links to travels on inside that one's chain. Only the end of a
//! segment can be lost from view, so only those are published.

use std::time::Duration;

use firemesh_log::VerifiedBundle;
use firemesh_types::{Monotonic, UnitId};

use super::context::{Context, ms};
use super::intake::Supply;
use super::survey::Survey;
use super::wire::item::LOCAL_HOP_COUNT;

/// Time for the bundle to come from another relay.
const GRACE: Duration = ms(1300);
/// After this long a unit that has not resumed is silent, and its head spreads as such.
const LIFETIME: Duration = ms(7000);
const ROUND_INTERVAL: Duration = ms(120);
const MAX_CANDIDATE_COUNT: usize = 256;

#[derive(Default)]
pub struct Unshared {
    candidates: Vec<Candidate>,
    round_index: u32,
    next_round_at: Monotonic,
}

struct Candidate {
    id: [u8; 16],
    supply: Supply,
    received_at: Monotonic,
    bundle: Option<VerifiedBundle>,
}

impl Unshared {
    pub fn add_candidate(&mut self, now: Monotonic, id: [u8; 16], supply: Supply) {
        if self.candidates.len() < MAX_CANDIDATE_COUNT {
            self.candidates.push(Candidate {
                id,
                supply,
                received_at: now,
                bundle: None,
            });
        }
    }

    pub fn note_verified(&mut self, bundle: &VerifiedBundle) {
        if let Some(candidate) = self
            .candidates
            .iter_mut()
            .rfind(|candidate| candidate.id == bundle.id())
        {
            candidate.bundle = Some(bundle.clone());
        }
    }

    pub fn note_copy(&mut self, id: &[u8; 16], relay: UnitId) {
        self.candidates
            .retain(|candidate| candidate.id != *id || candidate.supply.relay == relay);
    }

    /// Returns the bundles to publish, when it is this node's turn among those that hold them.
    pub fn take_due(
        &mut self,
        context: &mut Context,
        survey: &Survey,
        primary: Option<UnitId>,
        is_relay: bool,
    ) -> Vec<VerifiedBundle> {
        let now = context.time.now;
        if now < self.next_round_at {
            return Vec::new();
        }
        self.next_round_at = now + ROUND_INTERVAL;
        // A relay forwards what it accepts. What the primary supplies is in the common stream,
        // unless the primary vouches for itself.
        self.candidates.retain(
            |Candidate {
                 supply,
                 received_at,
                 ..
             }| {
                let is_forwarded = is_relay && supply.hop_count != LOCAL_HOP_COUNT;
                now - *received_at < LIFETIME
                    && !is_forwarded
                    && (Some(supply.relay) != primary || supply.hop_count == 0)
            },
        );
        let replica = &context.replica;
        let is_due = |candidate: &Candidate| {
            let relay = candidate.supply.relay;
            let mut heads = candidate
                .bundle
                .iter()
                .flat_map(|bundle| bundle.runs())
                .map(|run| run.head());
            now - candidate.received_at > GRACE
                && heads.any(|head| {
                    (Some(relay) != primary || head.key().unit == relay)
                        && replica
                            .chains
                            .get_tip(head.key().unit, head.slot())
                            .is_some()
                        && replica.directory.is_current(head.key())
                        && replica.directory.get_proof(head.key()).is_none()
                })
        };
        let due_ids: Vec<_> = self
            .candidates
            .iter()
            .filter(|candidate| is_due(candidate))
            .map(|candidate| candidate.id)
            .collect();
        let neighbour_count = survey.crew_neighbour_count + survey.drone_neighbour_count;
        if due_ids.is_empty()
            || !is_relay && !context.win_contention(self.round_index, 0.3, neighbour_count)
        {
            self.round_index = if due_ids.is_empty() {
                0
            } else {
                self.round_index + 1
            };
            return Vec::new();
        }
        self.candidates
            .extract_if(.., |candidate| due_ids.contains(&candidate.id))
            .filter_map(|candidate| candidate.bundle)
            .collect()
    }
}
