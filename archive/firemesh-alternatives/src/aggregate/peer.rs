//! One relay that this node hears: what it last announced, and the decoding of its stream.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

use super::bridge::BridgeState;
use super::context::ms;
use super::coverage::Coverage;
use super::puller::PullState;
use super::stream::erasure::{Decoder, FIRST_SYMBOL_NUMBER};
use super::stream::fragments::Reassembler;
use super::wire::announce::{Announce, RelayState};
use super::wire::pull::Nack;
use super::wire::stream_frame::{StreamFrame, compute_check};
use firemesh_log::bits::expand_truncated;
use firemesh_proto::common::budget::Budget;
use firemesh_proto::common::drops::DropReason;
use firemesh_proto::common::token_chain::{Token, TokenAnchor};

/// How far back a new listener starts, which is about half a second of data.
const JOIN_SYMBOL_COUNT: u64 = 4;
/// A stream that is no longer than this is read from its start, which holds what its sponsor lacks.
const NEW_STREAM_SYMBOL_COUNT: u64 = 24;
/// How long a gap may hold up a stream, with and without the right to ask for repair.
const SUBSCRIBED_STALL_LIMIT: Duration = ms(1200);
const OVERHEARD_STALL_LIMIT: Duration = ms(600);
/// A relay that sends this many frames without repair for a gap, for this long, will not repair it.
const REFUSALS: [(u32, Duration); 2] = [(20, ms(400)), (8, ms(600))];
/// A congested relay whose frames are further apart than this gets a multiple of those limits.
const SLOW_FRAME_INTERVAL_MS: f64 = 70.0;
const SLOW_STALL_FACTOR: u32 = 4;
/// A receiver asks for repair during a burst too, once it has waited this long.
const NACK_STALL: Duration = ms(80);
/// A relay that signed its frames this recently is still signing.
const SIGNING_TIMEOUT: Duration = ms(2000);
const SUBSCRIPTION_DURATION: Duration = ms(3000);
const SIGNATURE_DEADLINE: Duration = ms(600);
/// Signatures take a third of a relay's airtime. They are required for longer after each relapse.
const MAX_FORGERY_MEMORY: Duration = ms(20_000);
const MIN_FORGERY_MEMORY: Duration = ms(2500);
const FULL_SYMBOL_BYTES: f64 = 200.0;
const SHORT_SYMBOL_BYTES: usize = 150;
const PROBATION_SPAN: Duration = ms(4000);
/// Other nodes' verdicts count for this long, and each shortens the pause in forwarding that this node accepts.
pub const DESERTION_SPAN: Duration = ms(800);
const PAUSE_LIMITS: [Duration; 3] = [ms(700), ms(500), ms(300)];
/// A mesh of few relays has longer pauses than this, and there they mean nothing.
const MAX_USUAL_PAUSE: Duration = ms(500);
const MIN_JOINER_COUNT: usize = 3;
/// For each frame heard, so that a peak outlasts a slot.
const PEAK_DECAY: f64 = 0.985;
const MAX_TOKEN_STEP_COUNT: u64 = 100;
const MAX_BUFFERED_STEP_COUNT: u8 = 32;

/// The stream's frames contradict each other, so one of them is forged or the relay is a rogue.
pub struct Corruption;

pub struct Peer {
    pub announce: Announce,
    pub state: RelayState,
    pub first_heard_at: Monotonic,
    pub announced_at: Monotonic,
    pub heard_at: Monotonic,
    /// When it last sent a bundle that this node could resolve.
    pub supplied_at: Monotonic,
    /// The reading of [`super::peers::Peers`]'s activity clock at `heard_at`.
    pub heard_at_activity: Duration,
    /// The same for its last frame with nothing queued behind it.
    pub idle_at_activity: Duration,
    /// Moving averages over the relay's frames, heard or not.
    pub frame_interval_ms: f64,
    pub loss: f64,
    /// The same over its last 20 frames or so.
    pub recent_loss: f64,
    /// The longest recent time between two of its frames, as in a burst of uplinks on a full channel.
    pub peak_interval_ms: f64,
    /// The share of its recent frames that carried a symbol.
    pub symbol_share: f64,
    /// How full its recent source symbols were, from 0 to 1.
    pub symbol_fill: f64,
    /// The last frame completed the stream with a short symbol, so the relay had no more to send.
    pub has_drained: bool,
    /// The node asks this relay for repair until then, even if it does not follow it.
    pub subscribed_until: Monotonic,
    /// When this relay last supplied bundles that no other did, newest last.
    pub exclusive_at: [Option<Monotonic>; 2],
    pub pull: PullState,
    pub bridge: BridgeState,
    pub coverage: Coverage,
    /// The share of recent updates that its stream lacks.
    pub lag: f64,
    /// Its stream has recently lacked much more than another relay's.
    pub lagging_until: Monotonic,
    /// Since when it has claimed many units that it does not send.
    pub withholding_since: Option<Duration>,
    pub announced_at_activity: Duration,

    /// Since when its stream has been corrupt, without a bundle that resolved.
    pub corrupt_since: Option<Duration>,
    /// A working relay says that it has replaced this one.
    pub is_replaced: bool,
    /// Since when more relays have left it out of their neighbours than have listed it.
    pub left_out_since: Option<Monotonic>,
    /// It is out of range, and what arrives in its name is probably a forger's copies.
    pub is_copied: bool,
    pub replaced_at: Option<Monotonic>,
    /// The last two relays that have stopped listing it as a neighbour, newest first.
    pub dropped_by: Vec<(UnitId, Monotonic)>,
    /// Its stream had been running for a while when this node first heard it.
    pub was_joined_late: bool,
    /// Its lag may be due to this node's own losses.
    pub is_lag_own: bool,
    pub worked_at: Monotonic,
    /// When it last sent another relay's bundle.
    pub forwarded_at_activity: Duration,
    /// The longest recent time between such bundles.
    longest_pause: Duration,
    /// When this node last gave up on a part of the stream.
    pub skipped_at: Option<Monotonic>,
    /// That was because the relay went on without repairing it.
    pub was_repair_refused: bool,
    /// The last frame gave this node reason to ask for repair.
    is_nack_due: bool,
    /// Frames since the relay last sent repair, while the stream is stalled.
    unrepaired_frame_count: u32,
    anchor: TokenAnchor,
    /// For tokens that are further ahead than the time since `heard_at` explains.
    long_steps: Budget,
    /// The last stream frame and its token index.
    last_frame: (u16, Vec<u8>),
    signed_at: Option<Monotonic>,
    pub is_signing_ending: bool,
    /// When the decoder last took a frame without a signature.
    unsigned_at: Option<Monotonic>,
    forged_at: Option<Monotonic>,
    forgery_memory: Duration,
    signatures_due_at: Monotonic,
    decoder: Option<Decoder>,
    reassembler: Reassembler,
    stalled_since: Option<Monotonic>,
}

impl Peer {
    pub fn new(unit: UnitId, now: Monotonic, announce: Announce, state: RelayState) -> Self {
        Self {
            anchor: TokenAnchor {
                relay: unit,
                session: state.session,
                index: state.token_index,
                token: state.token,
            },
            long_steps: Budget::new(10.0, 10.0),
            announce,
            state,
            first_heard_at: now,
            announced_at: now,
            heard_at: now,
            supplied_at: now,
            heard_at_activity: Duration::ZERO,
            idle_at_activity: Duration::ZERO,
            frame_interval_ms: 0.0,
            loss: super::schedule::DESIGN_LOSS,
            recent_loss: 0.0,
            peak_interval_ms: 0.0,
            symbol_share: 1.0,
            symbol_fill: 1.0,
            has_drained: false,
            subscribed_until: now,
            exclusive_at: [None; 2],
            pull: PullState::default(),
            bridge: BridgeState::default(),
            coverage: Coverage::default(),
            lag: 0.0,
            lagging_until: now,
            withholding_since: None,
            announced_at_activity: Duration::ZERO,

            corrupt_since: None,
            is_replaced: false,
            left_out_since: None,
            is_copied: false,
            replaced_at: None,
            dropped_by: Vec::new(),
            was_joined_late: false,
            is_lag_own: false,
            worked_at: now,
            forwarded_at_activity: Duration::ZERO,
            longest_pause: Duration::ZERO,
            skipped_at: None,
            was_repair_refused: false,
            is_nack_due: false,
            unrepaired_frame_count: 0,
            last_frame: (0, Vec::new()),
            signed_at: None,
            is_signing_ending: false,
            unsigned_at: None,
            forged_at: None,
            forgery_memory: MIN_FORGERY_MEMORY,
            signatures_due_at: now,
            decoder: None,
            reassembler: Reassembler::default(),
            stalled_since: None,
        }
    }

    /// Starts over for a new session of the same relay, and remembers forgeries in its name.
    pub fn restart(&mut self, now: Monotonic, announce: Announce, state: RelayState) {
        *self = Self {
            forged_at: self.forged_at,
            forgery_memory: self.forgery_memory,
            ..Self::new(self.anchor.relay, now, announce, state)
        };
    }

    pub fn update_announce(&mut self, now: Monotonic, announce: Announce, state: RelayState) {
        (self.anchor.index, self.anchor.token) = (state.token_index, state.token);
        (self.announce, self.state, self.announced_at) = (announce, state, now);
    }

    /// Consumes a token. A relay sends about one frame a dwell, which bounds the hashes per frame.
    pub fn admit_token(
        &mut self,
        now: Monotonic,
        dwell_ms: u16,
        index: u8,
        token: &Token,
    ) -> Result<(), DropReason> {
        let step_count = index.wrapping_sub(self.anchor.index as u8);
        let elapsed = now - self.heard_at;
        let max_step_count = (8 + 2 * elapsed.as_millis() as u64 / u64::from(dwell_ms.max(1)))
            .min(MAX_TOKEN_STEP_COUNT);
        if step_count == 0 {
            return Err(DropReason::Duplicate);
        }
        // Frames that have waited in the receive buffer are further apart than `elapsed` shows.
        let is_in_reach = u64::from(step_count) <= max_step_count
            || step_count <= MAX_BUFFERED_STEP_COUNT && self.long_steps.try_spend(now, 1.0);
        if !is_in_reach || !self.anchor.advance(step_count.into(), token) {
            return Err(DropReason::BadToken);
        }
        for (loss, decay) in [(&mut self.loss, 0.99f64), (&mut self.recent_loss, 0.95)] {
            let kept = decay.powi(step_count.into());
            *loss = *loss * kept + (1.0 - kept) * (1.0 - 1.0 / f64::from(step_count));
        }
        let interval_ms = elapsed.as_secs_f64() * 1000.0 / f64::from(step_count);
        self.frame_interval_ms += (interval_ms - self.frame_interval_ms) * 0.1;
        self.peak_interval_ms = interval_ms.max(self.peak_interval_ms * PEAK_DECAY);
        Ok(())
    }

    pub fn subscribe(&mut self, now: Monotonic) {
        self.subscribed_until = now + SUBSCRIPTION_DURATION;
    }

    pub fn is_signing(&self, now: Monotonic) -> bool {
        self.signed_at.is_some_and(|at| now - at < SIGNING_TIMEOUT)
    }

    pub fn has_seen_forgery(&self, now: Monotonic) -> bool {
        self.forged_at
            .is_some_and(|at| now - at < self.forgery_memory)
    }

    /// Returns whether the relay has had time to start signing, and has not.
    pub fn is_unreadable(&self, now: Monotonic) -> bool {
        self.has_seen_forgery(now) && !self.is_signing(now) && now > self.signatures_due_at
    }

    pub fn note_signed_frame(&mut self, now: Monotonic, is_ending: bool) {
        self.is_signing_ending = is_ending;
        self.signed_at = Some(now);
    }

    /// Returns whether the relay has signed for so long that nothing unsigned is left in the decoder.
    pub fn is_accountable(&self, now: Monotonic) -> bool {
        self.unsigned_at.is_none_or(|at| now - at > SIGNING_TIMEOUT)
    }

    /// From now on only signed frames count, and the node asks the relay to sign.
    pub fn note_forgery(&mut self, now: Monotonic) {
        if !self.has_seen_forgery(now) {
            self.signatures_due_at = now + SIGNATURE_DEADLINE;
            let has_relapsed = self
                .forged_at
                .is_some_and(|at| now - at < self.forgery_memory + MIN_FORGERY_MEMORY);
            self.forgery_memory = if has_relapsed {
                (self.forgery_memory * 3).min(MAX_FORGERY_MEMORY)
            } else {
                MIN_FORGERY_MEMORY
            };
        }
        self.forged_at = Some(now);
    }

    pub fn reset_stream(&mut self) {
        self.unsigned_at = None;
        (self.decoder, self.reassembler, self.stalled_since) = (None, Reassembler::default(), None);
        self.last_frame.1.clear();
    }

    /// Decodes a frame whose token was just admitted, and returns the items that it completes.
    pub fn add_frame(
        &mut self,
        now: Monotonic,
        frame: &StreamFrame,
        bytes: &[u8],
        is_subscribed: bool,
    ) -> Result<Vec<Vec<u8>>, Corruption> {
        let (last_index, last_bytes) = &mut self.last_frame;
        let follows_last =
            !last_bytes.is_empty() && last_index.wrapping_add(1) == self.anchor.index;
        if follows_last && compute_check(&frame.token, last_bytes) != frame.previous_check {
            return Err(Corruption);
        }
        if self.signed_at != Some(now) {
            self.unsigned_at = Some(now);
        }
        self.symbol_share +=
            (f64::from(u8::from(frame.symbol.is_some())) - self.symbol_share) * 0.08;
        let missed_count = self.anchor.index.wrapping_sub(*last_index).wrapping_sub(1);
        *last_index = self.anchor.index;
        bytes.clone_into(last_bytes);
        let decoder = self.decoder.get_or_insert_with(|| {
            let end = FIRST_SYMBOL_NUMBER + u64::from(frame.symbol_count);
            let is_new = u64::from(frame.symbol_count) <= NEW_STREAM_SYMBOL_COUNT;
            self.was_joined_late = !is_new;
            Decoder::new(if is_new {
                FIRST_SYMBOL_NUMBER
            } else if self.bridge.is_foreign(now)
                && !self.bridge.is_open()
                && !self.state.is_answering
            {
                // Its earlier bundles build on updates that this node lacks.
                end - u64::from(frame.symbol.is_some_and(|symbol| symbol.span == 0))
            } else if self.forged_at.is_some() {
                end - 2 * JOIN_SYMBOL_COUNT
            } else {
                end - JOIN_SYMBOL_COUNT
            })
        });
        let end = expand_truncated(frame.symbol_count.into(), 16, decoder.get_end());
        if end < decoder.get_end() {
            return Err(Corruption);
        }
        self.coverage
            .note_frame(frame, end - decoder.get_end() > missed_count.into());
        let mut has_gap = decoder.extend_to(end);
        if has_gap {
            (self.skipped_at, self.was_repair_refused) = (Some(now), false);
        }
        if let Some(symbol) = frame.symbol {
            decoder.add_symbol(symbol.span, frame.index, symbol.data);
        }
        let stall_limit = if is_subscribed {
            SUBSCRIBED_STALL_LIMIT
        } else {
            OVERHEARD_STALL_LIMIT
        };
        // A relay that yields takes seconds for the repair of one span.
        let is_slow = self.state.is_congested && self.frame_interval_ms > SLOW_FRAME_INTERVAL_MS;
        let stall_limit = stall_limit * if is_slow { SLOW_STALL_FACTOR } else { 1 };
        let mut items = Vec::new();
        loop {
            if std::mem::take(&mut has_gap) {
                self.reassembler = Reassembler::default();
            }
            while let Some(symbol) = decoder.pop_symbol() {
                self.symbol_fill +=
                    ((symbol.len() as f64 / FULL_SYMBOL_BYTES).min(1.0) - self.symbol_fill) * 0.2;
                self.has_drained = symbol.len() < SHORT_SYMBOL_BYTES;
                self.stalled_since = None;
                self.reassembler
                    .add_symbol(symbol, &mut items)
                    .ok_or(Corruption)?;
            }
            if decoder.get_next() == end {
                break;
            }
            let stall = now - *self.stalled_since.get_or_insert(now);
            let is_refused = is_subscribed
                && !is_slow
                && (REFUSALS.iter())
                    .any(|(count, span)| self.unrepaired_frame_count >= *count && stall >= *span);
            if stall < stall_limit && !is_refused {
                break;
            }
            decoder.skip_gap();
            (has_gap, self.stalled_since) = (true, None);
            (self.skipped_at, self.was_repair_refused) = (Some(now), is_refused);
        }
        self.has_drained &= self.stalled_since.is_none();
        self.is_nack_due = self
            .stalled_since
            .is_some_and(|since| frame.is_idle || now - since > NACK_STALL);
        self.unrepaired_frame_count = match frame.symbol {
            _ if !self.is_nack_due => 0,
            Some(symbol)
                if end - u64::from(symbol.span) <= decoder.get_next() && symbol.span > 0 =>
            {
                0
            }
            // Repair has moved on, so the other listeners are not asking for this gap.
            Some(symbol) if symbol.span > 0 => self.unrepaired_frame_count + 1,
            // A busy relay gets few requests, because they would take its airtime.
            Some(_) if !frame.is_idle => {
                (self.unrepaired_frame_count + 1).min(self.unrepaired_frame_count.max(2))
            }
            _ => self.unrepaired_frame_count + 1,
        };
        if frame.is_idle {
            self.pull.note_idle_relay(now);
        }
        Ok(items)
    }

    /// Returns the contention round if the last frame gave reason to ask for repair, once.
    pub fn take_nack_round(&mut self) -> Option<u32> {
        std::mem::take(&mut self.is_nack_due).then(|| self.unrepaired_frame_count.saturating_sub(1))
    }

    /// A new relay that nobody follows may have been needless, and on a full channel so is each successor.
    pub fn is_worth_replacing(&self, now: Monotonic) -> bool {
        self.state.follower_count > 1 || now - self.first_heard_at > PROBATION_SPAN
    }

    pub fn note_forwarding(&mut self, activity: Duration) {
        let interval = activity - std::mem::replace(&mut self.forwarded_at_activity, activity);
        self.longest_pause = (self.longest_pause * 19 / 20).max(interval.min(2 * DESERTION_SPAN));
    }

    /// Returns whether the relay has stopped forwarding, and others have left it. Neither is enough alone.
    pub fn is_deserted(&self, now: Monotonic, activity: Duration, joiner_count: usize) -> bool {
        let witness_count = (self.dropped_by.iter())
            .filter(|(_, at)| now - *at < DESERTION_SPAN)
            .count();
        let pause = activity - self.forwarded_at_activity;
        (witness_count > 0 || joiner_count >= MIN_JOINER_COUNT)
            && (PAUSE_LIMITS[witness_count]..2 * DESERTION_SPAN).contains(&pause)
            && self.longest_pause < MAX_USUAL_PAUSE
            && self
                .coverage
                .has_drained_since(self.forwarded_at_activity + PAUSE_LIMITS[witness_count])
            && self
                .skipped_at
                .is_none_or(|at| now - at > 2 * DESERTION_SPAN)
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled_since.is_some()
    }

    /// Returns `None` while the stream is complete.
    pub fn make_nack(&self) -> Option<Nack> {
        let decoder = self
            .decoder
            .as_ref()
            .filter(|_| self.stalled_since.is_some())?;
        let (first_missing, deficit) = decoder.find_deficit();
        Some(Nack {
            frame_index: self.anchor.index as u8,
            first_missing: first_missing as u16,
            deficit: deficit.max(1) as u8,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use firemesh_proto::common::token_chain::TokenChain;

    #[test]
    fn buffered_frames_may_skip_tokens_within_a_budget() {
        let (unit, now) = (UnitId(7), Monotonic::default());
        let mut chain = TokenChain::new(unit, 0, [1; 6]);
        let (token_index, token) = chain.take_token().unwrap();
        let state = RelayState {
            token_index,
            token,
            ..RelayState::default()
        };
        let mut peer = Peer::new(unit, now, Announce::default(), state);
        let accepted_count = std::iter::from_fn(|| chain.take_token())
            .skip(19)
            .step_by(20)
            .take_while(|(index, token)| peer.admit_token(now, 10, *index as u8, token).is_ok())
            .count();
        assert_eq!(accepted_count, 10);
    }
}
