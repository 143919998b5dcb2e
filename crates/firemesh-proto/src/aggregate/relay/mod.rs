//! The relay role: collects followers' uplinks, streams bundles, and answers pulls.

mod answers;
mod collector;
mod forwarding;
mod transmitter;

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_log::VerifiedBundle;
use firemesh_types::{Monotonic, UnitId, UnixMs};

use self::answers::Answers;
pub use self::collector::Collector;
use self::forwarding::Forwarding;
use self::transmitter::Transmitter;
use super::context::{Context, ms};
use super::peers::Peers;
use super::schedule::DESIGN_LOSS;
use super::stream::fragments::{Fragmenter, Lane};
use super::wire::announce::RelayState;
use super::wire::item::Item;
use super::wire::pull::Pull;
use crate::common::budget::Budget;
use crate::common::drops::DropReason;
use crate::common::records::HeldRecord;

const SIGNING_DURATION: Duration = ms(60_000);
/// A relay stops counting against its sponsor after it has been independent of it for this long.
const SPONSOR_DURATION: Duration = ms(30_000);
const MAX_NEIGHBOUR_COUNT: usize = 32;

pub struct Relay {
    pub collector: Collector,
    forwarding: Forwarding,
    answers: Answers,
    fragmenter: Fragmenter,
    transmitter: Transmitter,
    /// Only authenticated units get an entry, so the roster bounds it.
    requesters: BTreeMap<UnitId, Requester>,
    sponsor: Option<(UnitId, Monotonic)>,
    dependent_heard_at: Option<Monotonic>,
    retiring_since: Option<Monotonic>,
    has_state_changed: bool,
}

/// What one unit may still ask for.
struct Requester {
    last_pull_ms: UnixMs,
    answer_bytes: Budget,
    repair_symbols: Budget,
}

impl Relay {
    pub fn new(context: &mut Context, sponsor: Option<UnitId>) -> Self {
        Self {
            collector: Collector::default(),
            forwarding: Forwarding::new(context),
            answers: Answers::new(context),
            fragmenter: Fragmenter::default(),
            transmitter: Transmitter::new(context),
            requesters: BTreeMap::new(),
            sponsor: sponsor.map(|unit| (unit, context.time.now)),
            dependent_heard_at: None,
            retiring_since: None,
            has_state_changed: true,
        }
    }

    pub fn count_followers(&self) -> usize {
        self.collector.count_followers()
    }

    pub fn is_congested(&self) -> bool {
        self.forwarding.is_congested()
    }

    pub fn has_dependents(&self, context: &Context) -> bool {
        self.dependent_heard_at
            .is_some_and(|at| context.time.now - at < context.schedule.period + ms(1500))
    }

    pub fn note_dependent(&mut self, now: Monotonic, unit: UnitId) {
        self.dependent_heard_at = Some(now);
        self.sponsor = self
            .sponsor
            .map(|(sponsor, since)| (sponsor, if sponsor == unit { now } else { since }));
        self.set_retiring(now, false);
    }

    pub fn get_retiring_since(&self) -> Option<Monotonic> {
        self.retiring_since
    }

    pub fn set_retiring(&mut self, now: Monotonic, is_retiring: bool) {
        if self.retiring_since.is_some() != is_retiring {
            (self.retiring_since, self.has_state_changed) = (is_retiring.then_some(now), true);
        }
    }

    /// Returns whether neighbours should hear an announce at once.
    pub fn take_state_change(&mut self) -> bool {
        std::mem::take(&mut self.has_state_changed) | self.transmitter.take_chain_change()
    }

    pub fn make_state(&mut self, context: &mut Context, peers: &Peers) -> RelayState {
        let now = context.time.now;
        let (token_index, token) = self.transmitter.take_token(context);
        self.sponsor
            .take_if(|(_, since)| now - *since > SPONSOR_DURATION);
        RelayState {
            token_index,
            token,
            session: self.transmitter.get_session(),
            cadence: context.schedule.cadence,
            follower_count: self.count_followers() as u16,
            is_retiring: self.retiring_since.is_some(),
            is_congested: self.is_congested(),
            sponsor: self.sponsor.map(|(unit, _)| unit),
            neighbours: peers
                .iter_usable(now)
                .map(|(unit, _)| unit)
                .take(MAX_NEIGHBOUR_COUNT)
                .collect(),
        }
    }

    pub fn forward_bundle(&mut self, context: &Context, bundle: VerifiedBundle, hop_count: u8) {
        self.forwarding.push_bundle(context, bundle, hop_count);
    }

    pub fn forward_record(&mut self, record: &HeldRecord) {
        self.answers.push_record(record);
    }

    pub fn send_bulk_item(&mut self, context: &Context, item: &Item) {
        self.fragmenter
            .push_item(Lane::Bulk, item.encode(context.time.slot));
    }

    /// Takes a pull whose tag is valid.
    pub fn handle_pull(
        &mut self,
        context: &Context,
        sender: UnitId,
        pull: &Pull,
    ) -> Result<(), DropReason> {
        let now = context.time.now;
        let unit_count = context.replica.directory.get_unit_count() as f64;
        let requester = self.requesters.entry(sender).or_insert_with(|| Requester {
            last_pull_ms: 0,
            // Enough to catch up twice after a restart, then a trickle.
            answer_bytes: Budget::new(400.0 + unit_count, 30_000.0 + 70.0 * unit_count),
            repair_symbols: Budget::new(15.0, 40.0),
        });
        if pull.time_ms <= requester.last_pull_ms && requester.last_pull_ms - pull.time_ms < 10_000
        {
            return Err(DropReason::Duplicate);
        }
        requester.last_pull_ms = pull.time_ms;
        if let Some(nack) = pull
            .nack
            .filter(|_| requester.repair_symbols.has_balance(now))
        {
            requester
                .repair_symbols
                .charge(self.transmitter.handle_nack(nack));
        }
        if requester.answer_bytes.has_balance(now) {
            requester
                .answer_bytes
                .charge(self.answers.add_requests(context, pull) as f64);
        }
        if pull.requests_signatures {
            self.transmitter.sign_until(now + SIGNING_DURATION);
        }
        if pull.is_dependent {
            self.note_dependent(now, sender);
        }
        Ok(())
    }

    pub fn poll(&mut self, context: &mut Context, peers: &Peers) {
        if let Some(queue_delay) = self.transmitter.take_queue_delay(context) {
            self.forwarding.note_queue_delay(context, queue_delay);
        }
        if self.transmitter.is_ready(context) {
            self.answers.fill_lanes(context, &mut self.fragmenter);
            self.forwarding.fill_lane(context, &mut self.fragmenter);
            let poll = self.collector.make_poll(context);
            // A new relay's first frames wait for its announce, without which nobody reads them.
            if !self.has_state_changed {
                self.transmitter.send_frame(
                    context,
                    &mut self.fragmenter,
                    poll,
                    peers.get_mean_loss().unwrap_or(DESIGN_LOSS),
                );
            }
        }
    }
}
