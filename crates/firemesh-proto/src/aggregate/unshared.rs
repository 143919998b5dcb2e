//! Publishes what only one relay has shown this node, so that a fork cannot hide among non-relays.
//!
//! An update that a later one links to travels on inside that one's chain. Only the end of a
//! segment can be lost from view, so only those are published.

use std::time::Duration;

use firemesh_log::VerifiedBundle;
use firemesh_types::{Monotonic, UnitId};

use super::context::{Context, ms};
use super::election::compute_volunteer_count;
use super::intake::Supply;
use super::peer::Peer;
use super::peers::Peers;
use super::survey::{Survey, get_silence_cutoff};
use super::wire::item::LOCAL_HOP_COUNT;
use crate::common::records::{HeldRecord, RecordKind};

/// Time for the bundle to come from another relay.
const GRACE: Duration = ms(900);
/// A relay that has a record reports it within this time of a non-relay's getting it.
const RECORD_GRACE: Duration = ms(200);
/// After this long a unit that has not resumed is silent, and its head spreads as such.
const LIFETIME: Duration = ms(7000);
const ROUND_INTERVAL: Duration = ms(80);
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
            let (relay, age) = (candidate.supply.relay, now - candidate.received_at);
            let mut heads = candidate
                .bundle
                .iter()
                .flat_map(|bundle| bundle.runs())
                .map(|run| run.head());
            heads.any(|head| {
                let (key, is_own_supply) = (head.key(), head.key().unit == relay);
                if !is_own_supply
                    || !replica.directory.is_current(key)
                    || replica.directory.get_proof(key).is_some()
                {
                    return false;
                }

                // A gap of this node's own making ends a segment too, but the next update has a link.
                let next = || {
                    replica
                        .chains
                        .iter_recent(key.unit)
                        .find(|held| held.slot > head.slot())
                };
                // After a longer silence the update has spread as the head of a silent unit.
                age > GRACE
                    && next()
                        .is_some_and(|held| head.slot() >= get_silence_cutoff(context, held.slot))
                    && replica.chains.get_tip(key.unit, head.slot()).is_some()
                    && (is_own_supply
                        || next().is_some_and(|held| held.get_update().update().previous.is_none()))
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
            || !is_relay
                && !context.win_contention(
                    0,
                    compute_volunteer_count(self.round_index),
                    neighbour_count,
                )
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

/// The same for a proof that this node has made, or a certificate that only it has heard.
#[derive(Default)]
pub struct UnsharedRecords {
    records: Vec<HeldRecord>,
    added_at: Monotonic,
    round_index: u32,
    next_round_at: Monotonic,
}

impl UnsharedRecords {
    pub fn add_records(&mut self, now: Monotonic, records: &[HeldRecord]) {
        for record in records
            .iter()
            .filter(|record| record.kind < RecordKind::HopKey)
        {
            self.records.truncate(MAX_CANDIDATE_COUNT);
            self.records.push(record.clone());
            (self.added_at, self.round_index) = (now, 0);
        }
    }

    /// Returns the records to publish, when no relay in range reports them and it is this node's turn.
    pub fn take_due(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        survey: &Survey,
    ) -> Vec<HeldRecord> {
        let now = context.time.now;
        if self.records.is_empty() || now < self.next_round_at {
            return Vec::new();
        }
        self.next_round_at = now + ROUND_INTERVAL * 3 / 2;
        let digest = context.replica.records.get_digest();
        let is_behind = |peer: &Peer| digest.is_ahead_of(&peer.announce.digest.records);
        let is_informed = |peer: &Peer| peer.announced_at > self.added_at + RECORD_GRACE;
        if now - self.added_at > LIFETIME
            || peers.iter_working(now).next().is_none()
            || !peers.iter_working(now).all(|(_, peer)| is_behind(peer))
        {
            self.records.clear();
        } else if peers.iter_working(now).all(|(_, peer)| is_informed(peer)) {
            self.round_index += 1;
            if context.win_contention(
                0,
                compute_volunteer_count(self.round_index),
                survey.crew_neighbour_count + survey.drone_neighbour_count,
            ) {
                return std::mem::take(&mut self.records);
            }
        }
        Vec::new()
    }
}
