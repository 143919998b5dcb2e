//! Paces a relay's frames, and fills and signs them.
//!
//! Frames in one dwell share its jamming, so the relay sends one frame a dwell at most.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_log::Scheme;
use firemesh_types::{FrameType, Monotonic};
use rand::Rng;

use super::forwarding::get_byte_rate;
use super::jam_sensor::Sending;
use super::repair::Repair;
use crate::aggregate::context::{Context, Ticket, ms};
use crate::aggregate::peers::Peers;
use crate::aggregate::schedule::DESIGN_LOSS;
use crate::aggregate::stream::erasure::Encoder;
use crate::aggregate::stream::fragments::{Fragmenter, Lane};
use crate::aggregate::wire::header::{FRAME_SIGNATURE_BYTES, HEADER_BYTES};
use crate::aggregate::wire::pull::Nack;
use crate::aggregate::wire::stream_frame::{FIXED_BYTES, Poll, StreamFrame, Symbol, compute_check};
use firemesh_proto::common::token_chain::{Token, TokenChain};

use firemesh_proto::common::budget::Budget;

/// A follower must miss 12 frames in a row before it calls for another relay.
const HEARTBEAT_INTERVAL: Duration = ms(25);
/// For this long after a symbol, idle frames follow in every dwell, to prompt those who lack it.
const PROMPT_SPAN: Duration = ms(35);
/// This many frames without a symbol end a burst.
const PAUSE_FRAME_COUNT: u32 = 4;
/// Smaller symbols waste airtime on headers, and larger ones on the repair of short symbols.
const USUAL_SYMBOL_BYTES: usize = 240;
/// At one frame a dwell, the usual size cannot carry 32 bytes for each signer.
const HALF_AGGREGATE_SYMBOL_BYTES: usize = 600;
/// One usual symbol a dwell would take seconds for the explicit forms of a heal.
const BULK_BACKLOG_BYTES: usize = 1100;
const BULK_SYMBOL_FACTOR: usize = 2;
/// On a faster radio, a symbol takes this long instead.
const SYMBOL_AIRTIME_S: f64 = 0.00075;
/// The share of the channel for one relay's bulk lane, before coding.
const BULK_SHARE: f64 = 0.011;
/// While frames wait longer than this for airtime, the bulk lane gets one symbol per interval.
const MAX_BULK_QUEUE_DELAY: Duration = ms(25);
/// While they wait less than this, it gets three times its share.
const IDLE_QUEUE_DELAY: Duration = ms(3);
const IDLE_BULK_COST: f64 = 1.0 / 3.0;
const MAX_BULK_INTERVAL: Duration = ms(4000);
/// Above these waits for airtime, a short symbol waits for more data, and repair is rationed.
const FILL_QUEUE_DELAY: Duration = ms(4);
const SCARCE_QUEUE_DELAY: Duration = ms(12);
/// While airtime is scarce, at most this many requested repair symbols wait, so that new bundles do not.
const MAX_SCARCE_REQUEST_COUNT: u32 = 4;
const MIN_FILL_DELAY: Duration = ms(35);
const MAX_FILL_DELAY: Duration = ms(90);
/// Signed frames say for this long that signing ends, so that every listener hears one even
/// if a jamming burst takes 500 ms of it. One that does not rejects the stream for seconds.
const SIGNING_END_SPAN: Duration = ms(900);
const FORGERY_SIGNING_DURATION: Duration = ms(1200);
/// Listeners skip a gap before it is this old.
const REPAIR_SPAN: Duration = ms(1500);
const YIELDING_REPAIR_SPAN: Duration = ms(10_000);
const RECENT_FRAME_COUNT: usize = 6;
const MIN_BULK_BYTES: usize = 120;
/// Room for a poll beside the largest symbol.
const POLL_BYTES: usize = 64;

pub struct Transmitter {
    pub repair: Repair,
    session: u16,
    tokens: TokenChain,
    has_chain_changed: bool,
    encoder: Encoder,
    idle_frame_count: u32,

    bulk_budget: Budget,
    signing_until: Monotonic,
    signed_at: Option<Monotonic>,
    /// Newest first.
    recent_frames: VecDeque<Vec<u8>>,
    forged_until: Monotonic,
    sent_at: Monotonic,
    symbol_sent_at: Monotonic,
    /// The frames in the radio's queue, oldest first.
    queued: VecDeque<(Ticket, Option<Sending>)>,
    /// Since when the oldest of them has been first in the queue.
    waiting_since: Monotonic,
    queue_delay: Option<Duration>,
    mean_queue_delay: Duration,
    bulk_sent_at: Monotonic,
    /// Since when less than a symbol has been waiting.
    partial_since: Option<Monotonic>,
}

impl Transmitter {
    pub fn new(context: &mut Context) -> Self {
        let session = context.replica.rng.random();
        let bulk_rate = get_byte_rate(context, BULK_SHARE);
        Self {
            repair: Repair::new(&context.radio, context.schedule.cadence),
            session,
            tokens: TokenChain::new(
                context.get_own_unit(),
                session,
                context.replica.rng.random(),
            ),
            has_chain_changed: false,
            encoder: Encoder::default(),
            idle_frame_count: 0,

            bulk_budget: Budget::new(bulk_rate, bulk_rate / 4.0),
            signing_until: Monotonic::default(),
            signed_at: None,
            recent_frames: VecDeque::new(),
            forged_until: Monotonic::default(),
            sent_at: context.time.now,
            symbol_sent_at: Monotonic::default(),
            queued: VecDeque::new(),
            waiting_since: context.time.now,
            queue_delay: None,
            mean_queue_delay: Duration::ZERO,
            bulk_sent_at: context.time.now,

            partial_since: None,
        }
    }

    pub fn get_session(&self) -> u16 {
        self.session
    }

    pub fn take_token(&mut self, context: &mut Context) -> (u16, Token) {
        loop {
            if let Some(token) = self.tokens.take_token() {
                return token;
            }
            self.tokens = TokenChain::new(
                context.get_own_unit(),
                self.session,
                context.replica.rng.random(),
            );
            self.has_chain_changed = true;
        }
    }

    /// Returns whether listeners need an announce to find the new token chain.
    pub fn take_chain_change(&mut self) -> bool {
        std::mem::take(&mut self.has_chain_changed)
    }

    pub fn count_source_symbols(&self) -> u64 {
        self.encoder.get_end()
    }

    pub fn sign_until(&mut self, until: Monotonic) {
        self.signing_until = until;
    }

    /// Takes a stream frame in this relay's name. One with a fresh token and other bytes is a forgery
    /// that listeners would accept, so signing starts before any of them has to ask.
    pub fn check_echo(&mut self, now: Monotonic, frame: &[u8], index: u8, token: &Token) {
        let is_forged = |sent: &Vec<u8>| {
            sent != frame
                && sent.get(HEADER_BYTES..).and_then(StreamFrame::peek_token)
                    == Some((index, token))
        };
        // Where all lose the same frames, a listener in range has the original of each copy.
        if !self.repair.is_sensing() && self.recent_frames.iter().any(is_forged) {
            self.forged_until = now + FORGERY_SIGNING_DURATION;
        }
    }

    pub fn has_spare_airtime(&self) -> bool {
        self.mean_queue_delay < FILL_QUEUE_DELAY
    }

    pub fn is_airtime_scarce(&self) -> bool {
        self.mean_queue_delay > SCARCE_QUEUE_DELAY
    }

    /// Returns how many repair symbols the request adds, up to `max_count`.
    pub fn handle_nack(&mut self, context: &Context, nack: Nack, max_count: u32) -> f64 {
        let span = if context.send_queue.is_yielding {
            YIELDING_REPAIR_SPAN
        } else {
            REPAIR_SPAN
        };
        let since = context.time.now.saturating_sub(span);
        self.repair
            .handle_nack(since, nack, self.encoder.get_end(), max_count)
    }

    /// Returns how long the last frame waited for airtime, once.
    pub fn take_queue_delay(&mut self) -> Option<Duration> {
        self.queue_delay.take()
    }

    pub fn note_frames_sent(&mut self, context: &Context) {
        let now = context.time.now;
        while let Some((_, sending)) = self
            .queued
            .pop_front_if(|(ticket, _)| context.is_sent(*ticket))
        {
            self.repair.sensor.note_sent(now, sending);
            let delay = now - std::mem::replace(&mut self.waiting_since, now);
            self.mean_queue_delay = (self.mean_queue_delay * 3 + delay) / 4;
            self.queue_delay = Some(delay);
        }
    }

    /// A radio whose queue runs empty loses its turn, so on a full channel a second frame waits too.
    pub fn is_ready(&self, context: &mut Context, fragmenter: &Fragmenter) -> bool {
        let has_room = match self.queued.len() {
            0 => true,
            1 => {
                self.is_airtime_scarce()
                    && (self.repair.is_due()
                        || fragmenter.count_bytes(Lane::Live) >= USUAL_SYMBOL_BYTES)
            }
            _ => false,
        };
        has_room && context.is_due(self.sent_at + ms(context.radio.dwell_ms.min(10).into()))
    }

    /// Sends the next frame, if there is a reason for one.
    pub fn send_frame(
        &mut self,
        context: &mut Context,
        fragmenter: &mut Fragmenter,
        mut poll: Option<Poll>,
        peers: &Peers,
    ) {
        let now = context.time.now;
        let loss = peers
            .get_usual_loss()
            .unwrap_or(DESIGN_LOSS)
            .clamp(0.1, 0.55);
        let is_yielding = context.send_queue.is_yielding;
        self.repair.update(now, loss, is_yielding);
        if self.is_airtime_scarce() && !is_yielding {
            self.repair.limit_requests(MAX_SCARCE_REQUEST_COUNT);
        }
        // Symbols sent into a long jamming burst are lost beyond the reach of unrequested repair.
        let is_blacked_out = peers.is_blacked_out(now) && !is_yielding;
        let source = if self.repair.precedes_source() || is_blacked_out {
            None
        } else {
            self.take_source(context, fragmenter, peers)
        };
        let has_symbol = source.is_some() || self.repair.is_due() && !is_blacked_out;
        let is_prompting = now - self.symbol_sent_at < PROMPT_SPAN;
        if !has_symbol
            && (is_blacked_out || poll.is_none() && !is_prompting)
            && !context.is_due(self.sent_at + HEARTBEAT_INTERVAL)
        {
            return;
        }
        let (index, token) = self.take_token(context);
        let end = self.encoder.get_end();
        if source.is_some() {
            let begins_burst = self.idle_frame_count >= PAUSE_FRAME_COUNT;
            let is_busy = fragmenter.count_bytes(Lane::Live) + fragmenter.count_bytes(Lane::Answer)
                > USUAL_SYMBOL_BYTES;
            self.repair
                .note_source(now, index as u8, end - 1, begins_burst, is_busy);
        }
        let sending = has_symbol.then(|| Sending {
            index: index as u8,
            first_number: match source {
                Some(_) => end - 1,
                None => self.repair.take_start(index as u8, end),
            },
            is_source: source.is_some(),
        });
        let symbol = source.map(|data| (0, data)).or_else(|| {
            sending.map(|repair| self.encoder.make_repair(repair.first_number, index as u8))
        });
        let has_backlog =
            fragmenter.count_bytes(Lane::Live) + fragmenter.count_bytes(Lane::Answer) > 0;
        let frame_type = if has_symbol {
            FrameType::Relay
        } else {
            FrameType::Poll
        };
        let is_signing = now < self.signing_until.max(self.forged_until);
        if is_signing {
            self.signed_at = Some(now);
        }
        let ends_signing =
            !is_signing && self.signed_at.is_some_and(|at| now - at < SIGNING_END_SPAN);
        let signer = (is_signing || ends_signing).then_some(&*context.replica.identity);
        let mut encode = || {
            let frame = StreamFrame {
                index: index as u8,
                token,
                previous_check: compute_check(
                    &token,
                    self.recent_frames.front().map_or(&[], |frame| frame),
                ),
                symbol_count: self.encoder.get_end() as u16,
                is_idle: !self.repair.is_pending() && !has_backlog,
                ends_signing,
                poll: poll.take(),
                symbol: symbol
                    .as_ref()
                    .map(|(span, data)| Symbol { span: *span, data }),
            };
            frame.encode(context.get_own_unit(), signer)
        };
        // A long poll that does not fit beside the symbol waits for the next frame.
        let frame = Some(encode())
            .filter(|frame| frame.len() <= context.radio.max_frame_bytes.into())
            .unwrap_or_else(encode);

        tracing::trace!(
            length = frame.len(),
            is_signing,
            span = symbol.map(|(span, _)| span),
            "frame"
        );
        self.recent_frames.truncate(RECENT_FRAME_COUNT - 1);
        self.recent_frames.push_front(frame.clone());
        if self.queued.is_empty() {
            self.waiting_since = now;
        }
        self.queued
            .push_back((context.transmit(frame, frame_type), sending));
        self.sent_at = now;
        self.idle_frame_count = if has_symbol {
            0
        } else {
            self.idle_frame_count.saturating_add(1)
        };
        if has_symbol {
            self.symbol_sent_at = now;
        }
    }

    fn take_source(
        &mut self,
        context: &Context,
        fragmenter: &mut Fragmenter,
        peers: &Peers,
    ) -> Option<Vec<u8>> {
        let now = context.time.now;
        let overhead = HEADER_BYTES + FIXED_BYTES + 1 + FRAME_SIGNATURE_BYTES;
        let frame_bytes = usize::from(context.radio.max_frame_bytes);
        let max_length = frame_bytes
            .saturating_sub(overhead + POLL_BYTES.min(frame_bytes / 8))
            .max(16);
        let backlog = fragmenter.count_bytes(Lane::Live) + fragmenter.count_bytes(Lane::Answer);
        let symbol_bytes = match context.replica.own_log.get_scheme() {
            Scheme::Aggregate => USUAL_SYMBOL_BYTES,
            Scheme::Ed25519 | Scheme::HalfAggregate => HALF_AGGREGATE_SYMBOL_BYTES,
        };
        // A relay that yields sends few frames, and twice as many repair a loss twice as soon.
        let divisor = if context.send_queue.is_yielding { 2 } else { 1 };
        let usual_length = symbol_bytes / divisor
            + 4 * usize::from(context.radio.frame_overhead_bytes.saturating_sub(16));
        // Repair is padded to the longest symbol in its span, so only a long backlog is worth long ones.
        // They help where the dwell is the limit, but slow every hop where the share of airtime is.
        // After a long one, short ones would only need more of that repair.
        let is_repair_long = self.idle_frame_count < PAUSE_FRAME_COUNT
            && self
                .encoder
                .get_repair_length(self.repair.get_usual_start(self.encoder.get_end()))
                > usual_length;
        let is_bulk = (backlog > BULK_BACKLOG_BYTES || is_repair_long)
            && !context.is_overloaded
            && (context.schedule.cadence == 1 || peers.is_merging(now));
        let factor = if is_bulk { BULK_SYMBOL_FACTOR } else { 1 };
        let length = (factor * usual_length)
            .max((get_byte_rate(context, 1.0) * SYMBOL_AIRTIME_S) as usize / divisor)
            .min(max_length);
        if (1..usual_length * 7 / 8).contains(&backlog)
            && self.mean_queue_delay > FILL_QUEUE_DELAY
            && now - *self.partial_since.get_or_insert(now)
                < (self.mean_queue_delay * 3).clamp(MIN_FILL_DELAY, MAX_FILL_DELAY)
        {
            return None;
        }
        self.partial_since = None;
        let mut symbol = Vec::new();
        if peers.is_merging(now) {
            // Every relay of the other side waits for the answer, and only this one's followers for the rest.
            fragmenter.fill_symbol(Lane::Answer, &mut symbol, length);
        }
        fragmenter.fill_symbol(Lane::Live, &mut symbol, length);
        fragmenter.fill_symbol(Lane::Answer, &mut symbol, length);
        if self.bulk_budget.has_balance(now)
            && (self.mean_queue_delay < MAX_BULK_QUEUE_DELAY
                || now - self.bulk_sent_at > MAX_BULK_INTERVAL)
            && symbol.len() + MIN_BULK_BYTES.min(length) <= length
        {
            self.bulk_sent_at = now;
            let cost_factor = if self.mean_queue_delay < IDLE_QUEUE_DELAY {
                IDLE_BULK_COST
            } else {
                1.0
            };
            self.bulk_budget.charge(
                cost_factor * fragmenter.fill_symbol(Lane::Bulk, &mut symbol, length) as f64,
            );
        }
        if symbol.is_empty() {
            return None;
        }
        self.encoder.push_symbol(symbol.clone());
        Some(symbol)
    }
}
