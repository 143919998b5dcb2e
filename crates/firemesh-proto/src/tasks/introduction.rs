//! Sends the node's own certificate to neighbours that may lack it, and so drop all of its frames.

use std::sync::Arc;

use firemesh_dissemination::context::Context;
use firemesh_dissemination::tasks::surveyor::Surveyor;
use firemesh_dissemination::wire::broadcast::Digest;
use firemesh_link::budget::Budget;
use firemesh_link::radio::Ticket;
use firemesh_link::work_stamp::StampSearch;
use firemesh_log::{Record, Roster};
use firemesh_sync::records::compute_record_id;
use firemesh_types::{FrameType, KeyId, UnitId};
use rand::Rng;

use crate::parameters::*;
use crate::wire::record::encode_record_frame;

pub struct Introduction {
    roster: Arc<Roster>,
    /// The key epoch that has been sent at least once.
    sent_epoch: Option<u16>,
    /// When the certificate is sent next, and the attempts so far. `None` while none is needed.
    backoff: Option<(Ms, u32)>,
    /// When a digest last showed that its sender may lack this node's certificate.
    doubt_ms: Ms,
    /// When the node made its first update.
    signing_start_ms: Option<Ms>,
    /// The recent new records, decaying, as of that time. Many mean that many units are introducing themselves.
    record_load: (f64, Ms),
    /// For introductions that rest on a doubt, which a liar can cause.
    budget: Budget,
    stamp_search: StampSearch,
    is_searching: bool,
    /// True once the certificate has been in the members' pushes, or a backlog has ended without it.
    was_pushed: bool,
    /// True if a neighbour has asked for the certificate, and has not been answered.
    is_requested: bool,
    /// Anyone can ask. The first counts the requests to all units, and the second the own answers.
    request_budgets: [Budget; 2],
}

impl Introduction {
    pub fn new(roster: Arc<Roster>) -> Self {
        Self {
            roster,
            sent_epoch: None,
            backoff: None,
            doubt_ms: NEVER,
            signing_start_ms: None,
            record_load: (0.0, 0),
            budget: Budget::new(DOUBT_RATE_HZ, DOUBT_BURST_COUNT),
            stamp_search: StampSearch::default(),
            is_searching: false,
            was_pushed: false,
            is_requested: false,
            request_budgets: [
                Budget::new(
                    REQUESTED_INTRODUCTION_RATE_HZ,
                    REQUESTED_INTRODUCTION_RATE_HZ,
                ),
                Budget::default(),
            ],
        }
    }

    /// Returns whether few nodes could verify an uplink: the certificate has not been sent, or a
    /// collector has it and it waits in the members' backlog.
    pub fn is_pending(&self, context: &Context, is_known: bool) -> bool {
        let is_unsent = self.sent_epoch.is_none()
            && context
                .replica
                .ledger
                .get_head(context.get_own_unit())
                .is_none();
        let is_backlogged = self.sent_epoch.is_some()
            && is_known
            && !self.was_pushed
            && self.get_record_load(context.now_ms) > MIN_BACKLOG_LOAD;
        context.replica.is_own_certificate_new()
            && context.replica.get_own_key().epoch == 0
            && (is_unsent || is_backlogged)
    }

    /// Takes the records that broadcasts have carried.
    pub fn observe_records(&mut self, context: &Context, ids: &[u64]) {
        if !self.was_pushed && !ids.is_empty() {
            let record = Record::Certificate(context.replica.identity.certificate.clone()).encode();
            self.was_pushed = ids.contains(&compute_record_id(&record));
        }
    }

    pub fn count_record(&mut self, now_ms: Ms) {
        self.record_load = (self.get_record_load(now_ms) + 1.0, now_ms);
    }

    pub fn observe_digest(&mut self, context: &Context, digest: &Digest) {
        let (own_unit, own_records) =
            (context.get_own_unit(), context.replica.records.get_digest());
        // Units are enrolled in order, so an older roster lacks all from its first unknown one on.
        let is_older_roster = (UnitId(1)..=own_unit).contains(&digest.first_unknown_unit)
            && (self.roster.certificates)
                .binary_search_by_key(&digest.first_unknown_unit, |held| held.key.unit)
                .is_ok();
        let lacks_records =
            context.replica.is_own_certificate_new() && own_records.is_ahead_of(&digest.records);
        // A member collects its own runs, so their outcome does not tell whether others know its key.
        let is_unconfirmed =
            context.is_member() || context.replica.ledger.get_head(own_unit).is_none();
        if is_unconfirmed && (is_older_roster || lacks_records) {
            self.doubt_ms = context.now_ms;
        }
    }

    /// Takes the keys of a request. Returns whether this node will answer it.
    pub fn observe_request(&mut self, context: &Context, keys: &[KeyId]) -> bool {
        let [shared_budget, own_budget] = &mut self.request_budgets;
        let share = REQUESTED_INTRODUCTION_SHARE;
        for key in keys {
            let certificate = context.replica.directory.get_current(key.unit);
            if certificate.is_some_and(|certificate| certificate.key >= *key)
                && shared_budget.try_spend(context.time.now, 1.0)
                && key.unit == context.get_own_unit()
                && !self.is_requested
            {
                self.is_requested = context.try_spend_share(own_budget, share, share.frame_bytes);
            }
        }
        self.is_requested
    }

    /// `is_known` is true while collectors acknowledge or bundle this node's runs. `stamp_level` is
    /// what a work stamp needs.
    pub fn poll(
        &mut self,
        context: &mut Context,
        surveyor: &Surveyor,
        is_known: bool,
        stamp_level: usize,
    ) {
        let (key, now_ms) = (context.replica.get_own_key(), context.now_ms);
        self.was_pushed |=
            context.get_uptime_ms() >= CATCH_UP_MS && self.get_record_load(now_ms) < 0.1;
        let is_new = context.replica.is_own_certificate_new()
            && (!is_known || self.sent_epoch != Some(key.epoch));
        // A new certificate is repeated anyway, in turns with those of other units.
        self.is_requested &= !is_new;
        if self.is_requested
            && let Some(frame) = self.encode_frame(context, false, stamp_level)
        {
            self.is_requested = false;
            context.transmit(frame, FrameType::Record, Ticket::None);
        }
        if !context.replica.own_log.get_segment().is_empty() {
            self.signing_start_ms.get_or_insert(now_ms);
        }
        // A neighbour that knows none of the units around it sends no digest. A node that waits for
        // its first fix has no head either, and a whole fleet can wait together.
        let is_ignored = || {
            context.replica.ledger.get_head(key.unit).is_none()
                && (self.signing_start_ms).is_some_and(|start_ms| now_ms - start_ms >= SILENCE_MS)
                && !context.is_congested()
                && (context.replica.directory.iter_current())
                    .any(|unit| now_ms - surveyor.get_overheard_ms(unit) < LIVE_MS)
        };
        let is_needed = is_new
            || self.budget.has_balance(context.time.now)
                && (now_ms - self.doubt_ms < ROUND_MS || is_ignored());
        if !is_needed || !context.replica.directory.is_current(key) {
            self.backoff.take_if(|(due_ms, _)| now_ms >= *due_ms);
            return;
        }
        let (due_ms, attempt_count) = *self.backoff.get_or_insert_with(|| {
            let delay_ms = match self.sent_epoch {
                None if key.epoch == 0 => context.rng.random_range(0..ENROLMENT_SPREAD_MS),
                sent_epoch if sent_epoch == Some(key.epoch) => INTRODUCTION_MS,
                _ => 0,
            };
            (now_ms + delay_ms, 0)
        });
        if !context.is_due(due_ms) {
            return;
        }
        // Units that start together take turns. A key change has a deadline, and waits less.
        let (load, pressure_factor) = (
            self.get_record_load(now_ms),
            1.0 + 3.0 * context.load.get_pressure(),
        );
        let attempts = f64::from(attempt_count + 1);
        let (backoff_count, crowding) = match key.epoch {
            0 => (
                attempt_count,
                (1.0 + (load - ENROLMENT_RIVAL_COUNT).max(0.0) * attempts) * pressure_factor,
            ),
            _ => (
                attempt_count / KEY_CHANGE_ATTEMPT_COUNT,
                1.0 + (load / KEY_CHANGE_RIVAL_COUNT - 1.0).max(0.0) * attempts * pressure_factor,
            ),
        };
        if !self.is_searching && !context.rng.random_bool(1.0 / crowding.min(MAX_CROWDING)) {
            self.backoff = Some((now_ms + INTRODUCTION_MS, attempt_count));
            context.is_due(now_ms + INTRODUCTION_MS);
            return;
        }
        // The neighbours of a node that gets no answer may be flooded although it is not.
        let frame = self.encode_frame(context, backoff_count >= 2, stamp_level);
        self.is_searching = frame.is_none();
        let Some(frame) = frame else {
            return;
        };
        let wait_ms = match key.epoch > 0 && attempt_count < PROMPT_ATTEMPT_COUNT {
            true => INTRODUCTION_MS,
            false => MAX_INTRODUCTION_MS.min(INTRODUCTION_MS << backoff_count.min(8)),
        };
        let due_ms = now_ms + context.rng.random_range(wait_ms / 2..wait_ms * 3 / 2);
        self.backoff = Some((due_ms, attempt_count + 1));
        context.is_due(due_ms);
        if is_new || self.budget.try_spend(context.time.now, 1.0) {
            self.sent_epoch = Some(key.epoch);
            context.transmit(frame, FrameType::Record, Ticket::None);
        }
    }

    /// Returns `None` while the search for a work stamp goes on.
    fn encode_frame(
        &mut self,
        context: &mut Context,
        needs_stamp: bool,
        stamp_level: usize,
    ) -> Option<Vec<u8>> {
        let record = Record::Certificate(context.replica.identity.certificate.clone()).encode();
        let (id, time_ms) = (compute_record_id(&record), context.time.unix_ms);
        let credential =
            match needs_stamp || stamp_level > 0 || context.link.radio.is_flooded(context.now_ms) {
                true => self.stamp_search.advance(id, time_ms, stamp_level),
                false => Some(0),
            };
        if credential.is_none() {
            context.is_due(context.now_ms + STAMP_STEP_INTERVAL_MS);
        }
        Some(encode_record_frame(
            context.get_own_unit(),
            &record,
            credential?,
        ))
    }

    fn get_record_load(&self, now_ms: Ms) -> f64 {
        let (count, counted_ms) = self.record_load;
        count * ((counted_ms - now_ms) as f64 / RECORD_LOAD_DECAY_MS).exp()
    }
}
