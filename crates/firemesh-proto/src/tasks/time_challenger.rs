//! Asks the neighbours for their time, and answers them. A node asks if it has no working receiver, or if
//! only an answer tells a majority from a replay. Nodes whose receivers agree never ask.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_clock::{TimeAnswer, TimeSource};
use firemesh_dissemination::define_context;
use firemesh_link::budget::Budget;
use firemesh_link::drops::DropReason;
use firemesh_link::radio::Ticket;
use firemesh_types::{FrameType, Monotonic, Ms, NEVER, UnitId, UnitKind};
use rand::Rng;

use crate::composition::update_time;
use crate::parameters::{FRAME_AGE_MS, ROUND_MS};
use crate::wire::time_challenge::{AnswerFrame, TimeChallenge};

define_context! {
    read: [Load, Selector],
    write: [Activity, Link, Outputs, Random, Replica, Timer],
}

/// The interval between challenges doubles from the first of these to the second.
const MIN_INTERVAL_MS: Ms = 300;
const MAX_INTERVAL_MS: Ms = 16_000;
/// Its limit while answers keep the node from signing.
const OUTVOTED_INTERVAL_MS: Ms = 3000;
/// A node without GNSS time renews its bounds at this interval, in which they drift by 6 ms.
const RENEWAL_INTERVAL_MS: Ms = 60_000;
/// A receiver that works has given the time by then.
const GNSS_TIME_DELAY_MS: Ms = 3000;
/// The first answers need not be those of the majority.
const COLLECTION_MS: Ms = 200;
const TARGET_ANSWER_COUNT: usize = 8;
/// A key request with an earlier hop key is a reason to ask for this long.
const KEY_DOUBT_MS: Ms = 4000;
/// Nothing authenticates a challenge, so this is the most that forged ones cause.
const ANSWER_RATE_HZ: f64 = 1.0;
const ANSWER_BURST_COUNT: f64 = 8.0;
/// While more challenges and answers are heard, one that stops no signer waits. A node hears only a
/// part of a large mesh, so each frame costs the number of enrolled units.
const SHARED_COST_RATE_HZ: f64 = 240.0;
const SHARED_BURST_COST: f64 = 4000.0;
/// For each enrolled unit: the longest backoff, and the longest wait that forged frames can cause.
const BACKOFF_PER_UNIT_MS: Ms = 200;
const MAX_WAIT_PER_UNIT_MS: Ms = 2000;
/// Viewers and repeaters are few, and may never have a receiver, so they wait this much less. So does
/// a node that hears two times, and may have the wrong one.
const PRIORITY_DIVISOR: Ms = 100;

pub struct TimeChallenger {
    /// The last challenges with their times, newest first.
    challenges: VecDeque<(TimeChallenge, Monotonic)>,
    sent_ms: Ms,
    interval_ms: Ms,
    /// The end of the backoff, and the time at which the node asks whatever it hears.
    backoff_ms: Option<[Ms; 2]>,
    /// The answers that the clock has not taken, each with its arrival and its round trip.
    answers: Vec<(Monotonic, UnitId, TimeAnswer, Duration)>,
    /// Since the last challenge.
    answer_count: usize,
    /// When a key request last named an earlier hop key than the one in use.
    earlier_key_ms: Ms,
    /// The node's time less its monotonic time, at the last poll.
    offset_ms: Ms,
    answer_budget: Budget,
    shared_budget: Budget,
}

impl Default for TimeChallenger {
    fn default() -> Self {
        Self {
            challenges: VecDeque::new(),
            sent_ms: NEVER,
            interval_ms: 0,
            backoff_ms: None,
            answers: Vec::new(),
            answer_count: 0,
            earlier_key_ms: NEVER,
            offset_ms: 0,
            answer_budget: Budget::new(ANSWER_RATE_HZ, ANSWER_BURST_COUNT),
            shared_budget: Budget::new(SHARED_COST_RATE_HZ, SHARED_BURST_COST),
        }
    }
}

impl TimeChallenger {
    pub fn observe_hop_key_epoch(&mut self, context: &Context, epoch: u32) {
        if epoch < context.link.hop_schedule.get_epoch() {
            self.earlier_key_ms = context.now_ms;
        }
    }

    /// Takes a challenge or an answer. `body` follows the header.
    pub fn handle_frame(
        &mut self,
        context: &mut Context,
        sender: UnitId,
        body: &[u8],
    ) -> Result<(), DropReason> {
        let (now, challenge) = (context.time.now, TimeChallenge::decode(body));
        let frame = AnswerFrame::decode(body);
        if challenge.is_none() && frame.is_none() {
            return Err(DropReason::Malformed);
        }
        if !context.is_credible(sender) {
            return Err(DropReason::NotAddressed);
        }
        self.shared_budget.has_balance(now);
        if self.shared_budget.get_balance() > -SHARED_BURST_COST {
            (self.shared_budget).charge(context.replica.directory.get_unit_count() as f64);
        }
        if let Some(challenge) = challenge {
            return self.answer_challenge(context, sender, challenge);
        }
        let frame = (frame.filter(|frame| frame.requester == context.get_own_unit()))
            .ok_or(DropReason::NotAddressed)?;
        let key = (context.get_receive_key(sender)).ok_or(DropReason::UnknownSender)?;
        let is_answered = |(challenge, sent_at): &&(TimeChallenge, Monotonic)| {
            (now - *sent_at).as_millis() as Ms <= FRAME_AGE_MS
                && challenge.selects_unit(sender)
                && frame.encode(sender, &key, *challenge).ends_with(body)
        };
        let (_, sent_at) = self
            .challenges
            .iter()
            .find(is_answered)
            .ok_or(DropReason::Stale)?;
        if self.answers.iter().any(|(_, unit, ..)| *unit == sender) {
            return Err(DropReason::Duplicate);
        }
        (self.answers).push((now, sender, frame.answer, now - *sent_at));
        self.answer_count += 1;
        Ok(())
    }

    /// It can change the time of a node without GNSS time, so call it after the other tasks.
    pub fn poll(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        let offset_ms = context.time.unix_ms - now_ms;
        if std::mem::replace(&mut self.offset_ms, offset_ms).abs_diff(offset_ms)
            > FRAME_AGE_MS as u64
        {
            self.interval_ms = 0;
        }
        if (self.answers.first())
            .is_some_and(|(at, ..)| context.is_due((at.micros / 1000) as Ms + COLLECTION_MS))
        {
            return self.apply_answers(context);
        }
        let (clock, schedule) = (&context.replica.clock, &context.link.hop_schedule);
        // Only the fallback window reaches the users of another key on a hopping radio.
        let is_key_doubted = now_ms - self.earlier_key_ms < KEY_DOUBT_MS
            && schedule.is_in_fallback_window()
            && schedule.is_key_early(clock.get_wall_clock_ms(context.time.now));
        let is_urgent = is_key_doubted || clock.has_working_receiver() && clock.has_dissent();
        let needs_answer = match clock.get_time_source() {
            TimeSource::Gnss => !clock.is_time_confirmed(),
            TimeSource::Neighbours => {
                context.get_uptime_ms() >= GNSS_TIME_DELAY_MS
                    && (clock.has_dissent()
                        || clock.get_interval(context.time.now).is_none()
                        || now_ms - self.sent_ms >= RENEWAL_INTERVAL_MS)
            }
            _ => false,
        };
        if clock.is_outvoted() {
            self.interval_ms = self.interval_ms.min(OUTVOTED_INTERVAL_MS);
            // Neighbours with the same time would otherwise never learn of each other.
            if now_ms - context.activity.advertised_ms >= 2 * ROUND_MS {
                context.advertise_for(ROUND_MS / 4);
            }
        }
        if !is_urgent && !needs_answer {
            self.backoff_ms = None;
        } else if context.is_due(self.sent_ms + self.interval_ms)
            && (is_urgent || self.is_retry(context) || self.is_backoff_over(context))
        {
            self.send_challenge(context);
        }
    }

    /// Returns whether the last challenge has selected too few units to draw an answer.
    fn is_retry(&self, context: &Context) -> bool {
        self.answer_count == 0
            && context.now_ms - self.sent_ms <= MAX_INTERVAL_MS
            && (self.challenges.front()).is_some_and(|(last, _)| last.max_draw < u8::MAX)
    }

    fn is_backoff_over(&mut self, context: &mut Context) -> bool {
        let (now_ms, unit_count) = (
            context.now_ms,
            context.replica.directory.get_unit_count() as Ms,
        );
        let divisor = match context.replica.identity.certificate.kind {
            UnitKind::Viewer | UnitKind::Repeater => PRIORITY_DIVISOR,
            _ if context.replica.clock.has_dissent() => PRIORITY_DIVISOR,
            _ => 1,
        };
        let mut draw_end_ms = |per_unit_ms| {
            now_ms
                + context
                    .rng
                    .random_range(0..=unit_count * per_unit_ms / divisor)
        };
        let [end_ms, max_end_ms] = (self.backoff_ms).get_or_insert_with(|| {
            [BACKOFF_PER_UNIT_MS, MAX_WAIT_PER_UNIT_MS].map(&mut draw_end_ms)
        });
        if now_ms >= *end_ms && !self.shared_budget.has_balance(context.time.now) {
            *end_ms = draw_end_ms(BACKOFF_PER_UNIT_MS) + 1;
        }
        context.is_due(*end_ms.min(max_end_ms))
    }

    fn send_challenge(&mut self, context: &mut Context) {
        let draw_count = match self.challenges.front() {
            Some((last, _)) => {
                (usize::from(last.max_draw) + 1) * TARGET_ANSWER_COUNT / self.answer_count.max(2)
            }
            None => 256 * TARGET_ANSWER_COUNT / context.replica.directory.get_unit_count(),
        };
        let challenge = TimeChallenge {
            nonce: context.rng.random(),
            max_draw: (draw_count.clamp(1, 256) - 1) as u8,
        };
        self.challenges.truncate(2);
        self.challenges.push_front((challenge, context.time.now));
        if context.now_ms - self.sent_ms > 2 * MAX_INTERVAL_MS {
            self.interval_ms = 0;
        }
        self.interval_ms = (2 * self.interval_ms).clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS);
        (self.sent_ms, self.answer_count, self.backoff_ms) = (context.now_ms, 0, None);
        context.is_due(context.now_ms + self.interval_ms);
        tracing::debug!(challenge.max_draw, "time challenge sent");
        // Frames with an earlier time make the radio's queue look full.
        let frame = challenge.encode(context.get_own_unit());
        context.transmit_at_once(frame, FrameType::Record, Ticket::None);
    }

    fn apply_answers(&mut self, context: &mut Context) {
        let now = context.time.now;
        for (at, unit, answer, round_trip) in self.answers.drain(..) {
            (context.replica.clock).observe_answer(at, unit, answer, round_trip);
        }
        update_time(context, now);
        // A revoked device may hold the earlier key, so the node's time, its wall clock and the
        // neighbours must all show that the change was early. A spoofer alone cannot cause that.
        let (clock, schedule) = (&context.replica.clock, &mut context.link.hop_schedule);
        if (clock.find_agreed_hop_key_epoch()).is_some_and(|epoch| epoch < schedule.get_epoch())
            && let Some(time) = clock.get_time(now)
        {
            schedule.undo_confirmed_changes(time.unix_ms.max(clock.get_wall_clock_ms(now)));
        }
    }

    fn answer_challenge(
        &mut self,
        context: &mut Context,
        requester: UnitId,
        challenge: TimeChallenge,
    ) -> Result<(), DropReason> {
        let (now, epoch) = (context.time.now, context.link.hop_schedule.get_epoch());
        let answer = (context.replica.clock.build_answer(now, epoch))
            .filter(|_| challenge.selects_unit(context.get_own_unit()))
            .ok_or(DropReason::NotAddressed)?;
        if !self.answer_budget.try_spend(now, 1.0) {
            return Err(DropReason::OverBudget);
        }
        let key = (context.get_send_key(requester)).ok_or(DropReason::NotAddressed)?;
        let frame =
            AnswerFrame { requester, answer }.encode(context.get_own_unit(), &key, challenge);
        tracing::debug!(%requester, "time answer sent");
        // The frames of a requester that is behind stay stale until it has this answer.
        match (context.link.radio.backlog).has_only_stale_frames(context.now_ms) {
            true => context.transmit_at_once(frame, FrameType::Record, Ticket::None),
            false => context.transmit(frame, FrameType::Record, Ticket::None),
        }
        Ok(())
    }
}
