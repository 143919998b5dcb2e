//! Publishes what only one relay has shown this node, so that a fork cannot hide among non-relays.
//!
//! An update that a later one links to travels on inside that one's chain. Only the end of a
//! segment can be lost from view, so only those are published.

use std::time::Duration;

use firemesh_log::VerifiedBundle;
use firemesh_types::{Monotonic, Slot, UnitId};

use super::context::{Context, ms};
use super::election::is_crowded;
use super::intake::Supply;
use super::peers::Peers;
use super::survey::{Survey, get_silence_cutoff};
use super::wire::item::{LOCAL_HOP_COUNT, Tip};
use crate::chains::Held;
use firemesh_proto::common::records::{HeldRecord, RecordKind};

/// Time for the bundle to come from another relay.
const GRACE: Duration = ms(900);
/// A relay that has a record reports it within this time of a non-relay's getting it.
const RECORD_GRACE: Duration = ms(200);
/// After this long a unit that has not resumed is silent, and its head spreads as such.
const LIFETIME: Duration = ms(8000);
/// Long enough to hear the announce of a node that won the last round.
const ROUND_INTERVAL: Duration = ms(120);
/// Time for a new relay to publish what it holds.
const PUBLICATION_SPAN: Duration = ms(600);
/// After this many slots without an update, the unit may have rebooted. Other relays then send its
/// tip, which is awaited.
const REBOOT_SLOT_COUNT: Slot = 3;
const TIP_DELAY_MS: i64 = 2500;
const FIRST_ROUND_PUBLISHER_COUNT: f64 = 0.4;
const MAX_CANDIDATE_COUNT: usize = 256;

#[derive(Default)]
pub struct Unshared {
    candidates: Vec<Candidate>,
    rounds: Rounds,
}

/// Picks about one of the neighbours that hold the same thing, because each becomes a relay.
#[derive(Default)]
struct Rounds {
    index: u32,
    next_at: Monotonic,
    paused_until: Monotonic,
}

impl Rounds {
    fn begin(&mut self, now: Monotonic) -> bool {
        let is_due = now >= self.next_at;
        if is_due {
            self.next_at = now + ROUND_INTERVAL;
        }
        is_due
    }

    /// The new relay may be the winner. Only one in each span counts, so that a rogue cannot
    /// pause the rounds for good.
    fn note_new_relay(&mut self, now: Monotonic) {
        if self.index > 0 && now > self.paused_until + PUBLICATION_SPAN {
            (self.index, self.paused_until) = (0, now + PUBLICATION_SPAN);
        }
    }

    fn draw_turn(&mut self, context: &mut Context, survey: &Survey) -> bool {
        if context.time.now < self.paused_until {
            return false;
        }
        self.index += 1;
        let neighbour_count = survey.crew_neighbour_count + survey.drone_neighbour_count;
        context.draw_contention(self.index - 1, FIRST_ROUND_PUBLISHER_COUNT, neighbour_count)
    }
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

    /// A relay that sends the tip of another relay's segment holds that update, or a rival of it.
    pub fn note_tips(&mut self, relay: UnitId, tips: &[Tip]) {
        self.candidates.retain(|candidate| {
            let slot = candidate.bundle.as_ref().map(|bundle| bundle.slot());
            let supplier = candidate.supply.relay;
            supplier == relay
                || !tips
                    .iter()
                    .any(|tip| tip.unit == supplier && Some(tip.slot) == slot)
        });
    }

    pub fn note_new_relay(&mut self, now: Monotonic) {
        self.rounds.note_new_relay(now);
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
        if !self.rounds.begin(now) {
            return Vec::new();
        }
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
        let (chains, directory) = (&context.replica.chains, &context.replica.directory);
        let is_due = |candidate: &Candidate| {
            let unit = candidate.supply.relay;
            let Some(tip) = (candidate.bundle.as_ref())
                .and_then(|bundle| Held::find(bundle, unit, bundle.slot()))
                .filter(|held| chains.get_tip(unit, held.slot).is_some())
            else {
                return false;
            };
            let Some(next) = chains.iter_recent(unit).find(|held| held.slot > tip.slot) else {
                return false;
            };
            let incident = context.replica.get_incident();
            let awaits_tip = next.slot > tip.slot + REBOOT_SLOT_COUNT
                && context.time.unix_ms < incident.to_start_ms(next.slot) + TIP_DELAY_MS;
            // After a longer silence the update has spread as the head of a silent unit.
            now - candidate.received_at > GRACE
                && !awaits_tip
                && tip.slot >= get_silence_cutoff(context, next.slot)
                && directory.is_current(tip.get_key())
                && directory.get_proof(tip.get_key()).is_none()
        };
        let due_ids: Vec<_> = self
            .candidates
            .iter()
            .filter(|candidate| is_due(candidate))
            .map(|candidate| candidate.id)
            .collect();
        if due_ids.is_empty() {
            self.rounds.index = 0;
        }
        if due_ids.is_empty() || !is_relay && !self.rounds.draw_turn(context, survey) {
            return Vec::new();
        }
        self.candidates
            .extract_if(.., |candidate| due_ids.contains(&candidate.id))
            .filter_map(|candidate| candidate.bundle)
            .collect()
    }
}

/// The same for a proof that this node has made, or a record that only it has heard.
#[derive(Default)]
pub struct UnsharedRecords {
    records: Vec<HeldRecord>,
    added_at: Monotonic,
    rounds: Rounds,
}

impl UnsharedRecords {
    pub fn add_records(&mut self, now: Monotonic, records: &[HeldRecord]) {
        for record in records
            .iter()
            .filter(|record| record.kind < RecordKind::HopKey)
        {
            // A proof usually comes from a relay, and must not set back the rounds for another.
            if self.records.is_empty() || record.kind != RecordKind::Proof {
                (self.added_at, self.rounds.index) = (now, 0);
            }
            self.records.truncate(MAX_CANDIDATE_COUNT);
            self.records.push(record.clone());
        }
    }

    pub fn note_new_relay(&mut self, now: Monotonic) {
        self.rounds.note_new_relay(now);
    }

    /// Returns the records to publish, when no relay in range reports them and it is this node's turn.
    pub fn take_due(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        survey: &Survey,
    ) -> Vec<HeldRecord> {
        let (now, replica) = (context.time.now, &context.replica);
        self.records.retain(|record| {
            record.kind != RecordKind::Proof || replica.unshared_proof_ids.contains(&record.id)
        });
        if self.records.is_empty() || !self.rounds.begin(now) {
            return Vec::new();
        }
        let digest = replica.records.get_digest();
        let iter_relays = || peers.iter_working(now).map(|(_, peer)| peer);
        if now - self.added_at > LIFETIME
            || iter_relays().any(|peer| peer.announce.digest.records == digest)
        {
            self.records.clear();
            return Vec::new();
        }
        // The first rounds have low odds, so they need not wait for every digest unless those are slow.
        let informed_count = iter_relays()
            .filter(|peer| peer.announced_at > self.added_at + RECORD_GRACE)
            .count();
        let is_informed =
            informed_count > 0 && (informed_count == iter_relays().count() || !is_crowded(peers));
        // A relay that is ahead may still lack these, which shows once this node has its records.
        let are_all_behind =
            iter_relays().all(|peer| digest.is_ahead_of(&peer.announce.digest.records));
        if is_informed && are_all_behind && self.rounds.draw_turn(context, survey) {
            return std::mem::take(&mut self.records);
        }
        Vec::new()
    }
}
