//! Asks the neighbours for their time when only that tells a majority from a replay, and answers them.

use firemesh_clock::{DISSENT_LIFETIME, LiveTimes, TimeSource};
use firemesh_dissemination::context::Context;
use firemesh_link::budget::Budget;
use firemesh_link::drops::DropReason;
use firemesh_link::radio::Ticket;
use firemesh_types::{FrameType, Ms, NEVER, UnitId};
use rand::Rng;

use crate::composition::{apply_live_majority, may_use_early_hop_key};
use crate::parameters::FRAME_AGE_MS;
use crate::wire::key_request::KeyRequest;
use crate::wire::time_challenge::{TimeAnswer, TimeChallenge};

/// The interval between challenges doubles from the first of these to the second.
const MIN_INTERVAL_MS: Ms = 300;
const MAX_INTERVAL_MS: Ms = 16_000;
/// Its limit while the node depends on the answers.
const RENEWAL_INTERVAL_MS: Ms = 3000;
/// The first answers need not be those of the majority.
const COLLECTION_MS: Ms = 200;
/// Nothing authenticates a challenge, so this is the most that forged ones cause.
const ANSWER_RATE_HZ: f64 = 1.0;
const ANSWER_BURST_COUNT: f64 = 8.0;

pub struct TimeChallenger {
    live_times: LiveTimes,
    /// The last challenge, and when it was sent.
    challenge: Option<TimeChallenge>,
    sent_ms: Ms,
    interval_ms: Ms,
    /// When to count the answers that have arrived since the last count.
    count_due_ms: Option<Ms>,
    /// When a key request last named an earlier hop key than the one in use.
    earlier_key_ms: Ms,
    /// The node's time less its monotonic time, at the last poll.
    offset_ms: Ms,
    answer_budget: Budget,
}

impl Default for TimeChallenger {
    fn default() -> Self {
        Self {
            live_times: LiveTimes::default(),
            challenge: None,
            sent_ms: NEVER,
            interval_ms: 0,
            count_due_ms: None,
            earlier_key_ms: NEVER,
            offset_ms: 0,
            answer_budget: Budget::new(ANSWER_RATE_HZ, ANSWER_BURST_COUNT),
        }
    }
}

impl TimeChallenger {
    pub fn observe_key_request(&mut self, context: &Context, request: &KeyRequest) {
        if request.hop_key_epoch < context.link.hop_schedule.get_epoch() {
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
        if let Some(challenge) = TimeChallenge::decode(body) {
            return self.answer_challenge(context, sender, challenge);
        }
        let answer = TimeAnswer::decode(body).ok_or(DropReason::Malformed)?;
        if answer.requester != context.get_own_unit() || !context.is_credible(sender) {
            return Err(DropReason::NotAddressed);
        }
        let challenge = (self.challenge)
            .filter(|_| context.now_ms - self.sent_ms <= FRAME_AGE_MS)
            .ok_or(DropReason::Stale)?;
        (context.get_receive_key(sender))
            .filter(|key| answer.encode(sender, key, challenge).ends_with(body))
            .ok_or(DropReason::Stale)?;
        let (now, epoch) = (context.time.now, answer.hop_key_epoch);
        let round_trip_ms = context.now_ms - self.sent_ms;
        (self.live_times).add_answer(now, sender, answer.time_ms, round_trip_ms, epoch);
        (self.count_due_ms).get_or_insert(context.now_ms + COLLECTION_MS);
        Ok(())
    }

    /// It can change the time of a node without GNSS time, so call it after the other tasks.
    pub fn poll(&mut self, context: &mut Context) {
        let (now, now_ms) = (context.time.now, context.now_ms);
        let offset_ms = context.time.unix_ms - now_ms;
        if std::mem::replace(&mut self.offset_ms, offset_ms).abs_diff(offset_ms)
            > FRAME_AGE_MS as u64
        {
            self.interval_ms = 0;
            // The neighbours' receivers may have stepped too.
            if context.replica.clock.has_gnss_time() {
                self.live_times = LiveTimes::default();
            }
        }
        if let Some(due_ms) = self.count_due_ms
            && context.is_due(due_ms)
        {
            self.count_due_ms = None;
            apply_live_majority(context, self.live_times.find_majority(now));
        }
        let replica = &context.replica;
        // Only the fallback window reaches the users of another key on a hopping radio.
        let is_key_doubted = now_ms - self.earlier_key_ms < DISSENT_LIFETIME.as_millis() as Ms
            && context.link.hop_schedule.is_in_fallback_window()
            && may_use_early_hop_key(context);
        let is_renewal = replica.clock.depends_on_live_majority(now);
        if !(is_key_doubted || is_renewal || replica.clock.has_time_dissent(now)) {
            return;
        }
        if now_ms - self.sent_ms > 2 * MAX_INTERVAL_MS {
            self.interval_ms = 0;
        } else if is_renewal {
            self.interval_ms = self.interval_ms.min(RENEWAL_INTERVAL_MS);
        }
        if context.is_due(self.sent_ms + self.interval_ms) {
            let nonce = context.rng.random();
            let frame =
                (self.challenge.insert(TimeChallenge { nonce })).encode(context.get_own_unit());
            self.sent_ms = now_ms;
            self.interval_ms = (2 * self.interval_ms).clamp(MIN_INTERVAL_MS, MAX_INTERVAL_MS);
            context.is_due(now_ms + self.interval_ms);
            // Frames with an earlier time make the radio's queue look full.
            context.transmit_at_once(frame, FrameType::Record, Ticket::None);
        }
    }

    fn answer_challenge(
        &mut self,
        context: &mut Context,
        requester: UnitId,
        challenge: TimeChallenge,
    ) -> Result<(), DropReason> {
        let now = context.time.now;
        if !context.is_credible(requester)
            || context.replica.clock.get_advertised_time_source(now) != TimeSource::Gnss
        {
            return Err(DropReason::NotAddressed);
        }
        if !self.answer_budget.try_spend(now, 1.0) {
            return Err(DropReason::OverBudget);
        }
        let key = (context.get_send_key(requester)).ok_or(DropReason::NotAddressed)?;
        let answer = TimeAnswer {
            requester,
            time_ms: context.time.unix_ms,
            hop_key_epoch: context.link.hop_schedule.get_epoch(),
        };
        let frame = answer.encode(context.get_own_unit(), &key, challenge);
        context.transmit(frame, FrameType::Record, Ticket::None);
        Ok(())
    }
}
