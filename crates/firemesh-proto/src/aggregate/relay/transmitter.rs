//! Paces a relay's frames and chooses between new symbols and repair.
//!
//! Frames in one dwell share its jamming, so the relay sends one frame a dwell at most.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use firemesh_log::Scheme;
use firemesh_types::{FrameType, Monotonic};
use rand::Rng;

use super::forwarding::get_byte_rate;
use crate::aggregate::context::{Context, Ticket, ms};
use crate::aggregate::peers::Peers;
use crate::aggregate::schedule::DESIGN_LOSS;
use crate::aggregate::stream::erasure::{Encoder, MAX_SPAN};
use crate::aggregate::stream::fragments::{Fragmenter, Lane};
use crate::aggregate::token_chain::{Token, TokenChain};
use crate::aggregate::wire::header::{FRAME_SIGNATURE_BYTES, HEADER_BYTES};
use crate::aggregate::wire::pull::Nack;
use crate::aggregate::wire::stream_frame::{FIXED_BYTES, Poll, StreamFrame, Symbol, compute_check};
use crate::common::bits::expand_truncated;
use crate::common::budget::Budget;

/// A follower must miss 12 frames in a row before it calls for another relay.
const HEARTBEAT_INTERVAL: Duration = ms(25);
/// For this long after a symbol, idle frames follow in every dwell, to prompt those who lack it.
const PROMPT_SPAN: Duration = ms(35);
/// This many frames without a symbol end a burst.
const PAUSE_FRAME_COUNT: u32 = 4;
/// Unrequested repair covers the burst so far, up to this many symbols.
const MAX_UNREQUESTED_SPAN: u64 = 20;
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
const BUSY_REPAIR_SHARE: f64 = 0.9;
/// A repair serves the requests that start up to this many symbols after its own start.
const SHARED_REPAIR_DISTANCE: u64 = MAX_UNREQUESTED_SPAN;
const MAX_NACK_DEFICIT: u64 = 8;
const MAX_REPAIR_STREAK: u32 = 3;
/// This many signed frames say that signing ends, so that every listener hears one.
const FINAL_SIGNATURE_COUNT: u8 = 14;
const FORGERY_SIGNING_DURATION: Duration = ms(3000);
const RECENT_FRAME_COUNT: usize = 6;
const MIN_BULK_BYTES: usize = 120;
/// Room for a poll beside the largest symbol.
const POLL_BYTES: usize = 64;

pub struct Transmitter {
    session: u16,
    tokens: TokenChain,
    has_chain_changed: bool,
    encoder: Encoder,
    /// The first symbol since the last pause. Receivers have had time to ask for earlier ones.
    burst_start: u64,
    /// Repair symbols to send unasked.
    repair_credit: f64,
    /// How many repair symbols are requested from each symbol number on. Requests stay apart,
    /// because a repair that reaches back further is useless to a receiver that joined later.
    requests: BTreeMap<u64, u32>,
    /// Token index and first symbol of the newest repair frames, which a request may not have seen yet.
    recent_repairs: VecDeque<(u8, u64)>,
    /// Repair symbols since the last source symbol.
    repair_streak: u32,
    idle_frame_count: u32,
    loss: f64,
    bulk_budget: Budget,
    signing_until: Monotonic,
    final_signature_count: u8,
    /// Newest first.
    recent_frames: VecDeque<Vec<u8>>,
    forged_until: Monotonic,
    sent_at: Monotonic,
    symbol_sent_at: Monotonic,
    ticket: Ticket,
    is_delay_pending: bool,
    mean_queue_delay: Duration,
    bulk_sent_at: Monotonic,
}

impl Transmitter {
    pub fn new(context: &mut Context) -> Self {
        let session = context.replica.rng.random();
        let bulk_rate = get_byte_rate(context, BULK_SHARE);
        Self {
            session,
            tokens: TokenChain::new(
                context.get_own_unit(),
                session,
                context.replica.rng.random(),
            ),
            has_chain_changed: false,
            encoder: Encoder::default(),
            burst_start: 0,
            repair_credit: 0.0,
            requests: BTreeMap::new(),
            recent_repairs: VecDeque::new(),
            repair_streak: 0,
            idle_frame_count: 0,
            loss: 0.0,
            bulk_budget: Budget::new(bulk_rate, bulk_rate / 4.0),
            signing_until: Monotonic::default(),
            final_signature_count: 0,
            recent_frames: VecDeque::new(),
            forged_until: Monotonic::default(),
            sent_at: context.time.now,
            symbol_sent_at: Monotonic::default(),
            ticket: Ticket::default(),
            is_delay_pending: false,
            mean_queue_delay: Duration::ZERO,
            bulk_sent_at: context.time.now,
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
        if self.recent_frames.iter().any(is_forged) {
            self.forged_until = now + FORGERY_SIGNING_DURATION;
        }
    }

    /// Returns how many repair symbols the request adds.
    pub fn handle_nack(&mut self, nack: Nack) -> f64 {
        let end = self.encoder.get_end();
        let start = expand_truncated(nack.first_missing.into(), 16, end);
        if !(end - MAX_SPAN..end).contains(&start) {
            return 0.0;
        }
        let serves = |repair_start: u64| serves_request(repair_start, start);
        let is_unseen = |index: u8| (1..32).contains(&index.wrapping_sub(nack.frame_index));
        let unseen_count = self
            .recent_repairs
            .iter()
            .filter(|(index, start)| is_unseen(*index) && serves(*start))
            .count();
        let pending_count: u32 = self
            .requests
            .iter()
            .filter(|(start, _)| serves(**start))
            .map(|(_, count)| count)
            .sum();
        let deficit = u64::from(nack.deficit)
            .min(end - start)
            .min(MAX_NACK_DEFICIT) as f64;
        let added_count = ((deficit / (1.0 - self.loss)).round() as u32)
            .saturating_sub(unseen_count as u32 + pending_count);
        if added_count > 0 {
            *self.requests.entry(start).or_default() += added_count;
        }
        added_count.into()
    }

    /// Returns how long the last frame waited for airtime, once.
    pub fn take_queue_delay(&mut self, context: &Context) -> Option<Duration> {
        let delay = (context.is_sent(self.ticket) && std::mem::take(&mut self.is_delay_pending))
            .then(|| context.time.now - self.sent_at)?;
        self.mean_queue_delay = (self.mean_queue_delay * 3 + delay) / 4;
        Some(delay)
    }

    pub fn is_ready(&self, context: &mut Context) -> bool {
        context.is_sent(self.ticket)
            && context.is_due(self.sent_at + ms(context.radio.dwell_ms.min(10).into()))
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
        self.loss = peers
            .get_mean_loss()
            .unwrap_or(DESIGN_LOSS)
            .clamp(0.1, 0.55);
        // Symbols sent into a long jamming burst are lost beyond the reach of unrequested repair.
        let is_blacked_out = peers.is_blacked_out(now);
        // Receivers deliver in order, so repair must not fall far behind. Nor may it shut out new data.
        let is_repair_first = (!self.requests.is_empty() || self.repair_credit >= 2.0)
            && self.repair_streak < MAX_REPAIR_STREAK;
        let source = if is_repair_first || is_blacked_out {
            None
        } else {
            self.take_source(context, fragmenter)
        };
        let has_symbol = source.is_some() || self.has_repair() && !is_blacked_out;
        let is_prompting = now - self.symbol_sent_at < PROMPT_SPAN;
        if !has_symbol
            && (is_blacked_out || poll.is_none() && !is_prompting)
            && !context.is_due(self.sent_at + HEARTBEAT_INTERVAL)
        {
            return;
        }
        let (index, token) = self.take_token(context);
        let symbol = source
            .map(|data| (0, data))
            .or_else(|| has_symbol.then(|| self.take_repair(index as u8)));
        let has_backlog =
            fragmenter.count_bytes(Lane::Live) + fragmenter.count_bytes(Lane::Answer) > 0;
        let frame_type = if has_symbol {
            FrameType::Relay
        } else {
            FrameType::Poll
        };
        let is_signing = now < self.signing_until.max(self.forged_until);
        let ends_signing = !is_signing && self.final_signature_count > 0;
        self.final_signature_count = if is_signing {
            FINAL_SIGNATURE_COUNT
        } else {
            self.final_signature_count.saturating_sub(1)
        };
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
                is_idle: !self.has_repair() && !has_backlog,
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
            span = symbol.map(|(span, _)| span),
            "frame"
        );
        self.recent_frames.truncate(RECENT_FRAME_COUNT - 1);
        self.recent_frames.push_front(frame.clone());
        self.ticket = context.transmit(frame, frame_type);
        (self.sent_at, self.is_delay_pending) = (now, true);
        self.idle_frame_count = if has_symbol {
            0
        } else {
            self.idle_frame_count.saturating_add(1)
        };
        if has_symbol {
            self.symbol_sent_at = now;
        }
    }

    fn has_repair(&self) -> bool {
        !self.requests.is_empty() || self.repair_credit >= 0.5
    }

    fn take_source(&mut self, context: &Context, fragmenter: &mut Fragmenter) -> Option<Vec<u8>> {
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
        let usual_length =
            symbol_bytes + 4 * usize::from(context.radio.frame_overhead_bytes.saturating_sub(16));
        // Repair is padded to the longest symbol in its span, so only a long backlog is worth long ones.
        let factor = if backlog > BULK_BACKLOG_BYTES && !context.is_overloaded {
            BULK_SYMBOL_FACTOR
        } else {
            1
        };
        let length = (factor * usual_length)
            .max((get_byte_rate(context, 1.0) * SYMBOL_AIRTIME_S) as usize)
            .min(max_length);
        let mut symbol = Vec::new();
        fragmenter.fill_symbol(Lane::Live, &mut symbol, length);
        fragmenter.fill_symbol(Lane::Answer, &mut symbol, length);
        let now = context.time.now;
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
        if self.idle_frame_count >= PAUSE_FRAME_COUNT {
            self.burst_start = self.encoder.get_end();
        }
        self.repair_streak = 0;
        self.encoder.push_symbol(symbol.clone());

        // With more to send, repair that turns out to be needless would only delay it.
        let eagerness = if backlog > 2 * length {
            BUSY_REPAIR_SHARE
        } else {
            1.0
        };
        self.repair_credit += eagerness * self.loss / (1.0 - self.loss);
        Some(symbol)
    }

    /// Serves the newest and the oldest request in turn.
    fn take_repair(&mut self, index: u8) -> (u8, Vec<u8>) {
        let usual_start = self
            .burst_start
            .max(self.encoder.get_end() - MAX_UNREQUESTED_SPAN);
        let mut starts = self.requests.keys().copied();
        let requested_start = if self.repair_streak.is_multiple_of(2) {
            starts.next_back()
        } else {
            starts.next()
        };
        let start = requested_start
            .filter(|_| self.repair_credit < 2.0)
            .unwrap_or(usual_start);
        self.requests.retain(|other_start, count| {
            *count -= u32::from(serves_request(start, *other_start));
            *count > 0
        });
        if start + SHARED_REPAIR_DISTANCE >= usual_start {
            self.repair_credit = (self.repair_credit - 1.0).max(0.0);
        }
        self.recent_repairs
            .retain(|(earlier, _)| index.wrapping_sub(*earlier) < 32);
        self.recent_repairs.push_back((index, start));
        self.repair_streak += 1;
        self.encoder.make_repair(start, index)
    }
}

fn serves_request(repair_start: u64, requested_start: u64) -> bool {
    (repair_start..=repair_start + SHARED_REPAIR_DISTANCE).contains(&requested_start)
}
