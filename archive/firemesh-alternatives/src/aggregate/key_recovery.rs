//! Brings the hop key to a node that missed its change, within the fallback windows.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{FrameType, Monotonic, UnitId};
use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::context::{Context, Pacer, ms};
use super::survey::{Survey, compute_distance_m};
use super::wire::announce::Digest;
use super::wire::header::{FrameKind, Header, append_tag};
use super::wire::key_request::{KeyRequest, MAX_RESPONDER_COUNT, compute_tag};
use firemesh_proto::common::budget::Budget;
use firemesh_proto::common::drops::DropReason;

const REQUEST_INTERVAL: Duration = ms(35);
/// About this many requests and their answers fill a window.
const WINDOW_REQUEST_COUNT: f64 = 16.0;
/// Anyone can send requests, so they lower the odds of this node's own only so far.
const MIN_REQUEST_PROBABILITY: f64 = 0.03;
const MIN_FLOODED_REQUEST_PROBABILITY: f64 = 0.5;
const OVERHEARD_RESPONDER_COUNT: usize = 3;
/// How many nodes of a neighbourhood probe in each window while much of the fleet is missing.
const PROBER_COUNT: f64 = 4.0;
/// One answer serves every unit of its chunks that hears it.
const REPEAT_GUARD: Duration = ms(30);
const RELAY_HEAD_START: Duration = ms(2500);
/// How long a neighbour counts as holding a newer key, or as asked for it.
const NEIGHBOUR_MEMORY: Duration = ms(4000);

/// Only authenticated and chosen units get an entry, so the roster bounds every map.
#[derive(Default)]
pub struct KeyRecovery {
    /// The neighbours that use a newer hop key, or have announced all chunks of one that this node has not.
    holders: BTreeMap<UnitId, Monotonic>,
    /// The epoch in the last such announce.
    claimed_epoch: u32,
    asked_at: BTreeMap<UnitId, Monotonic>,
    claimed_since: Option<Monotonic>,
    next_request_at: Monotonic,
    /// `None` outside a recovery.
    request_probability: Option<f64>,
    heard_request_count: u32,
    was_in_window: bool,
    /// Whether this window has had its chance of a probe.
    has_probed: bool,
    answer_budgets: BTreeMap<UnitId, Budget>,
    /// When each chunk was last sent or overheard, by its record id.
    answered_at: BTreeMap<u64, Monotonic>,
    pacer: Pacer,
}

/// The parts of the node that a request depends on.
pub struct RecoveryInputs<'a> {
    pub survey: &'a Survey,
    pub is_unconfirmed: bool,
    pub is_unanswered: bool,
    pub is_relay: bool,
    pub is_flooded: bool,
}

impl KeyRecovery {
    /// Takes the digest of a verified announce.
    pub fn check_digest(&mut self, context: &Context, sender: UnitId, digest: &Digest) {
        let replica = &context.replica;
        let own_epoch =
            (replica.hop_schedule.get_epoch()).max(replica.records.get_digest().hop_key_epoch);
        if digest.records.hop_key_epoch > own_epoch {
            self.holders.insert(sender, context.time.now);
            self.claimed_epoch = digest.records.hop_key_epoch;
        }
    }

    /// Takes a frame with a record that this node holds.
    pub fn note_answer(&mut self, now: Monotonic, record_id: u64) {
        self.answered_at.insert(record_id, now);
    }

    pub fn has_asked(&self, unit: UnitId) -> bool {
        self.asked_at.contains_key(&unit)
    }

    pub fn poll(&mut self, context: &mut Context, inputs: &RecoveryInputs) {
        self.take_claimed_key(context);
        let (now, replica) = (context.time.now, &context.replica);
        let is_in_window = replica.hop_schedule.is_in_fallback_window();
        if std::mem::replace(&mut self.was_in_window, is_in_window) && !is_in_window {
            self.finish_window(now, inputs.is_flooded);
        }
        if !is_in_window {
            return;
        }
        let schedule = &replica.hop_schedule;
        let is_cut_off = inputs.is_unanswered || schedule.is_on_wrong_key();
        // A neighbour's claim moves relays first, so that a rogue cannot make a crowd ask.
        let claimed_since = (!self.holders.is_empty()).then(|| self.claimed_since.unwrap_or(now));
        self.claimed_since = claimed_since;
        let may_have_missed_key = !replica.may_send_positions()
            || inputs.is_unanswered
            || schedule.is_on_wrong_key() && inputs.is_unconfirmed
            || claimed_since.is_some_and(|since| {
                inputs.is_relay || is_cut_off || now - since > RELAY_HEAD_START
            });
        if !may_have_missed_key || !replica.directory.is_current(replica.get_own_key()) {
            self.request_probability = None;
            self.probe_missing_units(context, inputs.survey);
            return;
        }
        // A node whose own side of a partition still works is one of many.
        let initial_probability = if is_cut_off || inputs.is_relay {
            1.0
        } else {
            (WINDOW_REQUEST_COUNT / 4.0 / replica.directory.get_unit_count() as f64)
                .clamp(0.15, 1.0)
        };
        let probability = *self.request_probability.get_or_insert(initial_probability);
        if self.pacer.is_ready(context) && context.is_due(self.next_request_at) {
            self.next_request_at = context.draw_time(REQUEST_INTERVAL);
            if context.replica.rng.random_bool(probability) {
                let responders = self.choose_responders(context, inputs);
                self.send_request(context, responders);
            }
        }
    }

    pub fn handle_request(
        &mut self,
        context: &mut Context,
        requester: UnitId,
        body: &[u8],
    ) -> Result<(), DropReason> {
        let time = context.time;
        let request = KeyRequest::decode(body).ok_or(DropReason::Malformed)?;
        self.heard_request_count = self.heard_request_count.saturating_add(1);
        let tag = (request.get_tag(context.get_own_unit())).ok_or(DropReason::NotAddressed)?;
        context
            .get_receive_key(requester)
            .filter(|key| compute_tag(key, request.epoch, time.unix_ms) == tag)
            .ok_or(DropReason::NotAddressed)?;
        if request.epoch > context.replica.hop_schedule.get_epoch() {
            self.holders.insert(requester, time.now);
        }
        let records = &context.replica.records;
        if request.epoch >= records.get_active_hop_epoch() {
            return Ok(());
        }
        let mut answers = records.list_active_hop_records(requester);
        answers.retain(|record| {
            (self.answered_at.get(&record.id)).is_none_or(|at| time.now - *at > REPEAT_GUARD)
        });
        if answers.is_empty() {
            return Ok(());
        }
        let budget = (self.answer_budgets.entry(requester)).or_insert(Budget::new(0.2, 8.0));
        if !context.replica.hop_schedule.is_in_fallback_window() || !budget.try_spend(time.now, 1.0)
        {
            return Err(DropReason::OverBudget);
        }
        let send_key = context
            .get_send_key(requester)
            .ok_or(DropReason::UnknownSender)?;
        let header = Header {
            kind: FrameKind::Record,
            flags: [false, true, false, false, false],
            sender: context.get_own_unit(),
        };
        for record in answers {
            self.note_answer(time.now, record.id);
            context.transmit(
                append_tag(header.encode(&record.bytes), &send_key, 0),
                FrameType::Record,
            );
        }
        Ok(())
    }

    /// Once a neighbour has changed to a key, the node's own chunk suffices: the windows are too
    /// short for all chunks of a large one, and that neighbour can supply the rest afterwards.
    fn take_claimed_key(&self, context: &mut Context) {
        let (now_ms, replica) = (context.time.unix_ms, &mut context.replica);
        let chunks = (replica.records.iter_hop_chunks())
            .filter(|chunk| chunk.epoch == self.claimed_epoch && chunk.activation_ms <= now_ms);
        if !self.holders.is_empty() {
            replica.hop_schedule.add_chunks(&replica.identity, chunks);
        }
    }

    /// Two parts of the mesh on different keys may have no relay in range of each other, and
    /// followers seldom send within a window. A request tells either part that it is behind.
    fn probe_missing_units(&mut self, context: &mut Context, survey: &Survey) {
        let neighbour_count = survey.crew_neighbour_count + survey.drone_neighbour_count;
        if std::mem::replace(&mut self.has_probed, true)
            || survey.live.count_ones(..) * 4 >= survey.live.len() * 3
            || context.is_overloaded
            || !self.pacer.is_ready(context)
            || !context.draw_contention(0, PROBER_COUNT, neighbour_count)
        {
            return;
        }
        let mut missing: Vec<_> = (context.replica.directory.iter_current())
            .filter(|unit| !survey.live.contains(unit.to_index()))
            .collect();
        missing.shuffle(&mut context.replica.rng);
        // Units move, so half of the choice ignores their last positions.
        let random_count = missing.len().min(MAX_RESPONDER_COUNT / 2);
        missing[random_count..].sort_by_cached_key(|unit| {
            compute_distance_m(context, *unit).map_or(u32::MAX, |distance_m| distance_m as u32)
        });
        missing.truncate(MAX_RESPONDER_COUNT);
        self.send_request(context, missing);
    }

    fn finish_window(&mut self, now: Monotonic, is_flooded: bool) {
        for times in [&mut self.holders, &mut self.asked_at] {
            times.retain(|_, at| now - *at < NEIGHBOUR_MEMORY);
        }
        self.answered_at.clear();
        self.has_probed = false;
        let heard_count = f64::from(std::mem::take(&mut self.heard_request_count));
        let factor = (WINDOW_REQUEST_COUNT / (heard_count + 1.0)).min(2.5);
        let floor = if is_flooded {
            MIN_FLOODED_REQUEST_PROBABILITY
        } else {
            MIN_REQUEST_PROBABILITY
        };
        if let Some(probability) = &mut self.request_probability {
            *probability = (*probability * factor).clamp(floor, 1.0);
        }
    }

    /// Asks a known holder, or else a few overheard neighbours, or else many units at random.
    /// A holder may be a rogue or lack the chunk, so it gets only two requests in three.
    fn choose_responders(&self, context: &mut Context, inputs: &RecoveryInputs) -> Vec<UnitId> {
        let (time, own_unit) = (context.time, context.get_own_unit());
        let (rng, directory) = (&mut context.replica.rng, &context.replica.directory);
        let mut responders = Vec::new();
        if rng.random_ratio(2, 3) {
            responders.extend(self.holders.keys().choose(rng));
        }
        if responders.is_empty() && !inputs.is_flooded {
            responders = (inputs.survey.iter_overheard(time.now))
                .choose_multiple(rng, OVERHEARD_RESPONDER_COUNT);
        }
        if responders.is_empty() {
            responders = (directory.iter_current().filter(|unit| *unit != own_unit))
                .choose_multiple(rng, MAX_RESPONDER_COUNT);
        }
        responders
    }

    fn send_request(&mut self, context: &mut Context, responders: Vec<UnitId>) {
        let (time, own_unit) = (context.time, context.get_own_unit());
        self.asked_at
            .extend(responders.iter().map(|unit| (*unit, time.now)));
        let keys: Vec<_> = (responders.into_iter())
            .filter_map(|unit| Some((unit, context.get_send_key(unit)?)))
            .collect();
        let epoch = context.replica.hop_schedule.get_epoch();
        let frame = KeyRequest::encode(own_unit, epoch, time.unix_ms, &keys);
        self.pacer.transmit(context, frame, FrameType::Record);
    }
}
