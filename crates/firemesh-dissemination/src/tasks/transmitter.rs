//! The one scheduler of the node's broadcasts: items, parity and digests, each within its budget.

use firemesh_link::acknowledgement::get_code;
use firemesh_link::budget::Budget;
use firemesh_link::frame::Stamp;
use firemesh_link::precedence::Precedence;
use firemesh_link::radio::Ticket;
use firemesh_link::receipts::RECEIPT_BYTES;
use firemesh_link::token_chain::TokenChain;
use firemesh_log::decode_bundle_header;
use firemesh_replica::Output;
use firemesh_replica::item::split_bundle_item;
use firemesh_types::{FeedEvent, FrameType};
use rand::Rng;

use crate::define_context;
use crate::parameters::*;
use crate::state::outbox::Outgoing;
use crate::tasks::acknowledger::choose_acknowledgers;
use crate::tasks::announcer::Announcer;
use crate::tasks::collector::Collector;
use crate::tasks::contention::is_repairable;
use crate::tasks::early_copies::EarlyCopies;
use crate::tasks::feedback::{Feedback, needs_probes, take_receipts};
use crate::tasks::link_reporter::LinkReporter;
use crate::tasks::tagger::Tagger;
use crate::wire::broadcast::{
    BEHIND_MARKER_BYTES, Broadcast, Digest, MAX_DIGEST_ITEM_COUNT, REPORT_COUNT, ReceiverTags,
};
use crate::wire::item::Item;
use crate::wire::parity::{Parity, SYMBOL_BYTES};
use crate::wire::poll::Poll;

define_context! {
    read: [Convergence, Load, Peers, RepairClock, Replica, Selector, Store],
    write: [Activity, Link, Outbox, Outputs, Random, Timer],
}

/// The budgets hold this long at their rates.
const PUSH_BURST_S: f64 = 0.6;
const RECORD_BURST_S: f64 = 1.0;
const BUDGET_RETRY_MS: Ms = 20;
/// The feed reports a bundle that is sent at this age.
const OLD_BUNDLE_MS: Ms = 5000;
/// Below this unsensed loss, frames are as long as they can be and need no spacing.
const CODED_LOSS: f64 = 0.15;

pub struct Transmitter {
    tokens: Option<TokenChain>,
    sequence: u16,
    /// As in a broadcast, with the last frame sent in the lowest bits.
    sensor_reports: u32,
    push_budget: Budget,
    record_budget: Budget,
    next_frame_ms: Ms,
    precedence: Precedence,
    /// From then on, a record goes before bundles.
    reserved_record_ms: Ms,
    /// When a record was last sent, or none waited.
    record_wait_start_ms: Ms,
    digest_due_ms: Ms,
    announcer: Announcer,
    feedback: Feedback,
    early_copies: EarlyCopies,
    /// When the last signed broadcast was sent.
    signed_ms: Ms,
    tagger: Tagger,
    /// When the first broadcast after a pause was sent.
    resumed_ms: Ms,
}

/// What a data frame carries.
enum Payload {
    Items(Vec<Outgoing>),
    /// The index of the generation, and the number of symbols.
    Parity(usize, usize),
}

/// What is due for the next frame.
struct Frame {
    payload: Option<Payload>,
    polls: Vec<Poll>,
    /// The bytes that the polls leave.
    room: usize,
    is_digest_due: bool,
}

/// Selects the queued items that a data frame may carry.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Class {
    Bundles,
    /// Every other item, with proofs and notices.
    Records,
    /// Proofs, emergencies, and rotated keys' certificates.
    Preemptive,
}

impl Default for Transmitter {
    fn default() -> Self {
        Self {
            tokens: None,
            sequence: 0,
            sensor_reports: 0,
            push_budget: Budget::default(),
            record_budget: Budget::default(),
            next_frame_ms: NEVER,
            precedence: Precedence::default(),
            reserved_record_ms: NEVER,
            record_wait_start_ms: NEVER,
            digest_due_ms: NEVER,
            announcer: Announcer::default(),
            feedback: Feedback::default(),
            early_copies: EarlyCopies::default(),
            signed_ms: NEVER,
            tagger: Tagger::default(),
            resumed_ms: NEVER,
        }
    }
}

impl Transmitter {
    pub fn handle_outcome(&mut self, context: &mut Context, sequence: u16, is_clear: bool) {
        let age = u32::from(self.sequence.wrapping_sub(sequence));
        if age < REPORT_COUNT {
            self.sensor_reports |= (if is_clear { 1 } else { 2 }) << (2 * age);
        }
        let ratios = context.peers.delivery_ratios;
        // A missing receipt is better evidence than a silent dwell.
        let pressure = context.load.get_pressure() * f64::from(context.link.radio.has_sensor());
        let residual_loss = RESIDUAL_LOSS + PRESSURE_RESIDUAL_LOSS * pressure * ratios[1];
        (context.outbox).set_outcome(sequence, is_clear, ratios, residual_loss);
    }

    /// The forwarders change each round, so the burst of the records' budget is shared with those heard.
    pub fn count_heard_records(&mut self, context: &Context, byte_count: usize) {
        self.set_rates(context);
        if self.record_budget.has_balance(context.time.now)
            && self.record_budget.get_fill_fraction() > 0.2
        {
            self.record_budget.charge(byte_count as f64 / 2.0);
        }
    }

    /// Sends at most one frame, with all that is due. The next waits until the radio has sent it, so
    /// the frames of a full channel are few and long.
    pub fn poll(
        &mut self,
        context: &mut Context,
        link_reporter: &LinkReporter,
        collector: &mut Collector,
    ) {
        if context.link.radio.get_queue_length() == 0 {
            self.precedence.observe_departure(
                context.link.radio.departed_ms,
                !context.is_drone() && context.has_drones && !context.timing.is_sparse,
                context.load.get_peak_congestion() > 1.0,
            );
        }
        // The radio's report of a departure wakes the node.
        if !context.link.may_send_positions(context.replica)
            || context.link.radio.get_queue_length() > 0
        {
            return;
        }
        let (is_poll_due, is_advertising) =
            (collector.is_poll_due(context), context.is_advertising());
        if !is_poll_due
            && !is_advertising
            && context.outbox.queue.is_empty()
            && context.outbox.generations.is_empty()
        {
            return;
        }
        if let Some(due_ms) = self.announcer.find_due_ms(&mut context.narrow()) {
            self.digest_due_ms = self.digest_due_ms.min(due_ms);
        }
        let is_radio_free = context.is_due(context.link.radio.backlog.get_empty_ms());
        // A poll that waited for the data before it would delay the repeats of many origins.
        let is_poll_urgent = context.is_saturated()
            || context.is_drone() && context.load.get_queue_persistence() < 1.0;
        if !(is_radio_free || is_poll_due && is_poll_urgent) {
            return;
        }
        self.early_copies.queue_copies(&mut context.narrow());
        let max_symbol_count = context.load.get_coded_payload() / SYMBOL_BYTES;
        context
            .outbox
            .close_batches(context.peers.delivery_ratios, max_symbol_count);
        let yield_ms = if context.outbox.has_preemptive_item || context.outbox.push_credit > 0.0 {
            NEVER
        } else {
            self.precedence.frame_ms
        };
        // A sparse mesh has so many senders that each may have only one frame on its way.
        let awaits_outcome = self.precedence.is_contended
            && context.link.radio.has_sensor()
            && context.get_receipt_wait_ms() == 0
            && context.link.radio.has_pending_frames()
            || context.timing.is_sparse && context.link.radio.is_awaiting_receipt();
        let may_send_data =
            is_radio_free && !awaits_outcome && context.is_due(self.next_frame_ms.max(yield_ms));
        self.set_rates(context);
        let polls = match is_poll_due {
            true => collector.take_polls(context, context.load.get_max_payload()),
            false => Vec::new(),
        };
        let room =
            context.load.get_max_payload() - polls.iter().map(Poll::measure_length).sum::<usize>();
        let payload = may_send_data
            .then(|| self.choose_payload(context, room))
            .flatten();
        let is_frame_due =
            payload.is_some() || !polls.is_empty() || self.feedback.is_due(&mut context.narrow());
        // A digest that is nearly due saves a frame by joining another.
        let early_ms = if is_frame_due {
            get_digest_interval_ms(context) / 3
        } else {
            0
        };
        let is_digest_due =
            is_advertising && may_send_data && context.is_due(self.digest_due_ms - early_ms);
        if is_frame_due || is_digest_due {
            self.send_broadcast(
                context,
                link_reporter,
                collector,
                Frame {
                    payload,
                    polls,
                    room,
                    is_digest_due,
                },
            );
            context.is_due(self.next_frame_ms.max(context.now_ms + 1));
        }
    }

    fn set_rates(&mut self, context: &Context) {
        // Records are the forwarders' job, and give way to bundles.
        let record_share = RECORD_SHARE
            / (1.0 + context.load.congestion.powi(2))
            / if context.is_forwarder() {
                1.0
            } else {
                CLASS_COUNT as f64
            };
        let budgets = [
            (&mut self.push_budget, PUSH_SHARE, PUSH_BURST_S),
            (
                &mut self.record_budget,
                record_share.max(RESERVED_RECORD_SHARE / 2.0),
                RECORD_BURST_S,
            ),
        ];
        for (budget, share, burst_s) in budgets {
            let sender_count = if context.is_forwarder() {
                0
            } else {
                context.peers.count_heard(context.now_ms, ROUND_MS)
            };
            // The more nodes send outside the forwarder set, the less each may.
            let rate = context.load.get_forwarder_rate(share)
                / (sender_count as f64 / (CLASS_COUNT as f64 * context.load.forwarder_set_size))
                    .max(1.0);
            budget.set_rate(rate, rate * burst_s);
        }
    }

    fn choose_payload(&mut self, context: &mut Context, room: usize) -> Option<Payload> {
        let has_push_balance = self.push_budget.has_balance(context.time.now);
        context.activity.push_fill_fraction = self.push_budget.get_fill_fraction();
        // No other node can send this node's own bundles.
        let has_own_item = context.outbox.queue.first().is_some_and(|item| {
            item.rank == 0 && item.generation.is_live && item.sends.repeat_count < 3
        });
        let is_yielding = context.now_ms < self.precedence.record_ms
            || context.convergence.is_active(context.now_ms) && context.is_congested();
        let has_record_balance = self.record_budget.has_balance(context.time.now)
            && (!is_yielding || context.outbox.has_preemptive_item);
        let generations = context
            .outbox
            .generations
            .iter()
            .map(|generation| generation.id);
        if generations
            .chain(context.outbox.queue.iter().map(|item| item.generation))
            .all(|id| id.is_live)
        {
            (
                context.outbox.push_credit,
                context.outbox.has_preemptive_item,
            ) = (0.0, false);
            self.record_wait_start_ms = context.now_ms;
        }
        context.outbox.has_preemptive_item =
            context.outbox.has_preemptive_item && context.outbox.is_preemptive_item_pending();
        // Records have more time than a bundle that has waited already.
        let has_urgent_bundle = context.outbox.has_work_before(
            context.now_ms + LIVE_MS - URGENT_BUNDLE_AGE_MS,
            context.peers.delivery_ratios,
            context.load.get_coded_payload() / SYMBOL_BYTES,
        );
        let has_record_turn = context.outbox.push_credit > 0.0
            || has_record_balance && context.now_ms >= self.reserved_record_ms;
        let is_record_first = match has_urgent_bundle {
            true => context.now_ms - self.record_wait_start_ms >= MAX_RECORD_WAIT_MS,
            false => has_record_turn,
        };
        let order = [
            (Class::Bundles, has_own_item),
            // Notices are ahead of a preemptive item in the queue, and must not take its turn.
            (
                Class::Preemptive,
                has_urgent_bundle && context.outbox.has_preemptive_item && has_record_turn,
            ),
            (Class::Records, is_record_first),
            (Class::Bundles, has_push_balance),
            (
                Class::Records,
                has_push_balance && has_record_balance || context.outbox.push_credit > 0.0,
            ),
        ];
        let payload = order.into_iter().find_map(|(class, is_allowed)| {
            is_allowed.then(|| self.take_payload(context, class, room))?
        });
        if payload.is_none()
            && (!context.outbox.queue.is_empty() || !has_push_balance || !has_record_balance)
        {
            context.is_due(context.now_ms + BUDGET_RETRY_MS);
        }
        payload
    }

    fn take_payload(&self, context: &mut Context, class: Class, room: usize) -> Option<Payload> {
        let is_live = class == Class::Bundles;
        let (ratios, max_count) = (
            context.peers.delivery_ratios,
            context.load.get_coded_payload() / SYMBOL_BYTES,
        );
        let generations = context.outbox.generations.iter().enumerate();
        let parity = (generations.filter(|(_, generation)| generation.id.is_live == is_live))
            .filter(|(_, generation)| {
                class != Class::Preemptive || generation.has_preemptive_item_in_batch()
            })
            .filter_map(|(index, generation)| {
                let (due_ms, count) = generation.get_due_parity(ratios, max_count)?;
                Some((due_ms, generation.get_deadline_ms(), index, count))
            })
            .min();
        // Where each frame waits for the air, a batch would end after one or two, and parity for so
        // few frames is as long as they are.
        let extension_ms = PARITY_DELAY_COUNT * context.get_queue_delay_ms();
        let is_parity_first = parity
            .is_some_and(|(_, deadline_ms, ..)| context.now_ms >= deadline_ms + extension_ms)
            && context
                .outbox
                .queue
                .first()
                .is_none_or(|item| item.rank > 0);
        // Past capacity, far bundles leave half of the budget to near ones.
        let max_rank = if is_live && context.now_ms < self.precedence.forward_ms {
            0
        } else if !is_live || self.push_budget.get_fill_fraction() > FAR_RESERVE {
            u32::MAX
        } else {
            1
        };

        let is_selected = |item: &Outgoing| {
            item.rank <= max_rank && (class != Class::Preemptive || item.is_preemptive())
        };
        if !is_parity_first {
            let limit = match context.peers.get_unsensed_loss() < CODED_LOSS {
                true => room,
                false => room.min(context.load.get_coded_payload() * 3 / 2),
            };
            let overdue_expiry_ms = context.now_ms + LIVE_MS - context.load.get_deadline_age_ms();
            let (mut length, mut items) = (0, Vec::new());
            // A bundle that is late anyway must not make another late.
            for is_overdue in [false, true] {
                let is_taken = |item: &mut Outgoing| {
                    let is_taken = item.generation.is_live == is_live
                        && (is_live && item.expiry_ms < overdue_expiry_ms) == is_overdue
                        && (length + item.bytes.len() + 2 <= limit
                            || length == 0
                                && (item.bytes.len() < room
                                    || room == context.load.get_max_payload()))
                        && is_selected(item);
                    length += if is_taken { item.bytes.len() + 2 } else { 0 };
                    is_taken
                };
                items.extend(context.outbox.queue.extract_if(.., is_taken));
            }
            if !items.is_empty() {
                return Some(Payload::Items(items));
            }
        }
        let (_, _, index, count) = parity.filter(|(due_ms, ..)| context.is_due(*due_ms))?;
        Some(Payload::Parity(index, count))
    }

    fn send_broadcast(
        &mut self,
        context: &mut Context,
        link_reporter: &LinkReporter,
        collector: &mut Collector,
        Frame {
            payload,
            mut polls,
            mut room,
            is_digest_due,
        }: Frame,
    ) {
        let sensor_reports = self.sensor_reports;
        let (stamp, now_ms) = (self.take_stamp(context), context.now_ms);
        let (mut items, mut parity) = (Vec::new(), None);
        // A listener that forged frames have misled asks for a repair, which it must be able to verify.
        let is_first_push = match &payload {
            Some(Payload::Items(outgoing)) => outgoing.iter().all(|item| !item.sends.is_requested),
            Some(Payload::Parity(index, _)) => !context.outbox.generations[*index].has_repair(),
            None => true,
        };
        let is_live = match payload {
            Some(Payload::Items(mut outgoing)) => {
                items.extend(outgoing.iter().map(|item| item.bytes.clone()));
                room = room.saturating_sub(items.iter().map(|item| item.len() + 2).sum());
                items
                    .iter()
                    .for_each(|item| report_old_bundle(context, item));
                let is_live = outgoing[0].generation.is_live;
                for item in &outgoing {
                    tracing::debug!(
                        item.id,
                        kind = item.bytes[0],
                        length = item.bytes.len(),
                        item.rank,
                        is_local = context.list_local_ids().contains(&item.id),
                        item.sends.is_requested,
                        is_live,
                        item.sends.repeat_count,
                        is_on_duty = context.selector.is_on_duty(item.generation.slot),
                        age_ms = LIVE_MS - item.expiry_ms + now_ms,
                        "item sent"
                    );
                }
                outgoing.sort_by_key(|item| item.generation);
                for items in
                    outgoing.chunk_by(|first, second| first.generation == second.generation)
                {
                    (context.outbox).count_plain(now_ms, stamp.sequence, items.to_vec());
                }
                Some(is_live)
            }
            Some(Payload::Parity(index, count)) => {
                let made = parity.insert(make_parity(context, index, count, stamp.sequence, room));
                room = room.saturating_sub(
                    made.symbols.len() + Parity::estimate_window_length(made.window.len()),
                );
                tracing::debug!(
                    length = made.symbols.len(),
                    window = made.window.len(),
                    is_first_push,
                    "parity sent"
                );
                Some(made.is_live)
            }
            None => None,
        };
        if polls.is_empty() {
            polls = collector.take_polls(context, room);
            room -= polls.iter().map(Poll::measure_length).sum::<usize>();
        }
        let receipts = take_receipts(&mut context.narrow(), room / RECEIPT_BYTES);
        room -= receipts.len() * RECEIPT_BYTES;
        let digest = is_digest_due
            .then(|| make_digest(context, room))
            .filter(|digest| digest.estimate_length() <= room);
        let (mut proposal, mut is_announcement) = (None, false);
        if let Some(digest) = &digest {
            room -= digest.estimate_length();
            if let Some(next) = context.selector.get_proposal(context.get_round() + 1)
                && let Some(remaining) = room.checked_sub(next.encode().len())
                && parity.is_none()
            {
                (proposal, room) = (Some(next.clone()), remaining);
                is_announcement = self.announcer.count_frame(&context.narrow());
            }
            let interval_ms = get_digest_interval_ms(context);
            self.digest_due_ms = now_ms
                + context
                    .rng
                    .random_range(interval_ms * 3 / 4..interval_ms * 5 / 4);
        }
        if now_ms - self.signed_ms > ROUND_MS {
            self.resumed_ms = now_ms;
        }
        let is_behind = context.link.window_lead.is_behind() && room >= BEHIND_MARKER_BYTES;
        room -= usize::from(is_behind) * BEHIND_MARKER_BYTES;
        // Polls and receipts are frequent and short, and a token admits them.
        let is_feedback_only = is_live.is_none() && digest.is_none();
        let tags = match is_feedback_only && now_ms - self.resumed_ms >= ANCHOR_MS {
            true => ReceiverTags::EMPTY.to_vec(),
            false => self
                .tagger
                .make_tags(&mut context.narrow(), stamp, room, self.resumed_ms),
        };
        let next_round = context.get_round() + 1;
        let is_forwarder = |age: &u8| {
            context.selector.is_forwarder(
                context.get_own_unit(),
                next_round.saturating_sub((*age).into()),
            )
        };
        let broadcast = Broadcast {
            time_ms: context.time.unix_ms,
            is_behind,
            uptime_ms: now_ms as u16,
            time_source: context
                .replica
                .clock
                .get_advertised_time_source(context.time.now),
            duty_mask: (0..4).filter(is_forwarder).map(|age| 1 << age).sum(),
            signing_interval: context.load.encode_proposal(),
            is_busy: context.outbox.has_work_before(
                Ms::MAX,
                context.peers.delivery_ratios,
                context.load.get_coded_payload() / SYMBOL_BYTES,
            ),
            receipts,
            is_probe: is_announcement || needs_probes(&context.narrow()),
            proposal,
            polls,
            acknowledgers: is_live
                .and_then(|_| choose_acknowledgers(&context.narrow(), link_reporter)),
            is_flooded: context.link.radio.is_flooded(now_ms),
            sensor_reports,
            digest,
            items: items.iter().map(|item| &**item).collect(),
            parity,
        };
        // The window of the last parity tells the listeners what they lack.
        let needs_signature = !is_first_push
            // A receipt shows that the listeners have a token.
            || !context.link.radio.has_sensor() && context.link.radio.receipt_ms <= self.resumed_ms
            || is_live == Some(false)
            || broadcast.digest.is_some()
            || broadcast.parity.is_some() && !broadcast.is_busy
            || tags != ReceiverTags::EMPTY
            || now_ms - self.resumed_ms < ANCHOR_MS
            || !is_feedback_only
                && (context.link.radio.is_overrun(now_ms)
                    || context.link.radio.flood_claims_ms.len() >= MIN_FLOOD_CLAIM_COUNT);
        let frame = match needs_signature {
            true => broadcast.encode(&context.replica.identity, stamp, &tags),
            false => broadcast.encode_unsigned(context.get_own_unit(), stamp),
        };
        self.charge_frame(context, frame.len(), is_live);
        (context.link.radio).add_sent_frame(
            now_ms,
            stamp.sequence,
            context.load.get_airtime_ms(frame.len()),
        );
        if needs_signature {
            self.signed_ms = now_ms;
        }
        if is_live.is_some() || broadcast.digest.is_some() {
            context.activity.advertised_ms = now_ms;
        }
        self.feedback.count_frame(is_live.is_some());
        if broadcast.acknowledgers.is_some() {
            context
                .link
                .radio
                .expect_acknowledgement(get_code(stamp), stamp.sequence);
        }
        let (frame_type, ticket) = match is_live {
            Some(_) => (FrameType::Relay, Ticket::Data(stamp.sequence)),
            None if broadcast.digest.is_none() => (FrameType::Poll, Ticket::None),
            None => (FrameType::Digest, Ticket::None),
        };
        context.transmit(frame, frame_type, ticket);
    }

    fn charge_frame(&mut self, context: &mut Context, length: usize, is_live: Option<bool>) {
        let (cost, load) = (context.load.get_cost(length), &context.load);
        let has_credit = is_live == Some(false) && context.outbox.push_credit > 0.0;
        let airtime_ms = (1000.0 * cost / load.get_bytes_per_s()) as Ms;
        self.precedence
            .add_frame(context.now_ms, airtime_ms, is_live == Some(false));
        if is_live == Some(false) {
            self.record_wait_start_ms = context.now_ms;
        }
        if has_credit {
            context.outbox.push_credit -= cost;
        } else if is_live.is_some() {
            self.push_budget.charge(cost);
        }
        if is_live == Some(false) && !has_credit {
            self.record_budget.charge(cost);
            self.reserved_record_ms = context.now_ms
                + (1000.0 * cost / load.get_forwarder_rate(RESERVED_RECORD_SHARE)) as Ms;
        }
        if is_live.is_none() {
            return;
        }
        let interval_ms = if !context.link.radio.profile.has_send_reports {
            // Nothing tells when the frame leaves, so the node waits for its turn among the forwarders.
            let turn_ms = (1000.0 * cost / load.get_forwarder_rate(PACING_SHARE)) as Ms;
            turn_ms.max(INDEPENDENT_INTERVAL_MS)
        } else if context.peers.get_unsensed_loss() < CODED_LOSS {
            MIN_FRAME_INTERVAL_MS
        } else {
            Ms::from(context.link.radio.profile.dwell_ms)
                .clamp(MIN_FRAME_INTERVAL_MS, 2 * INDEPENDENT_INTERVAL_MS)
        };
        self.next_frame_ms = context.now_ms + interval_ms;
    }

    fn take_stamp(&mut self, context: &mut Context) -> Stamp {
        let (sequence, token) = loop {
            match self.tokens.as_mut().and_then(TokenChain::take_token) {
                Some(next) => break next,
                None => {
                    self.tokens = Some(TokenChain::new(
                        context.get_own_unit(),
                        0,
                        context.rng.random(),
                    ))
                }
            }
        };
        self.sequence = sequence;
        self.sensor_reports = self.sensor_reports << 2 & ((1 << (2 * REPORT_COUNT)) - 1);
        Stamp {
            time: context.time.unix_ms as u16,
            sequence,
            token,
        }
    }
}

fn get_digest_interval_ms(context: &Context) -> Ms {
    let interval_ms =
        (context.load).get_digest_interval_ms(context.peers.count_heard(context.now_ms, ROUND_MS));
    let stretch = match context.has_independent_loss() && !context.load.is_slow() {
        true => CODED_DIGEST_STRETCH * context.load.get_pressure(),
        false => 0.0,
    };
    (interval_ms as f64 * (1.0 + stretch)) as Ms
        + DIGEST_DELAY_COUNT * context.get_queue_delay_ms()
        + DIGEST_LATENCY_COUNT * context.get_scarce_latency_ms()
        + (if context.is_drone() {
            0.0
        } else {
            CREW_DIGEST_STRETCH_MS
        } * (1.0 / context.repair_clock.get_rate() - 1.0)) as Ms
}

fn make_parity(
    context: &mut Context,
    generation_index: usize,
    symbol_count: usize,
    seed: u16,
    room: usize,
) -> Parity {
    let generation = &mut context.outbox.generations[generation_index];
    let window = generation.list_window();
    let room = room.saturating_sub(Parity::estimate_window_length(window.len()));
    let symbol_count = symbol_count.min(room / SYMBOL_BYTES).max(1);
    let mut parity = Parity {
        slot: generation.id.slot,
        is_live: generation.id.is_live,
        window: window
            .iter()
            .map(|item| (item.id, item.bytes.len()))
            .collect(),
        seed,
        symbols: vec![0; symbol_count * SYMBOL_BYTES],
    };
    window
        .iter()
        .for_each(|item| parity.add_item(item.id, &item.bytes));
    generation.count_parity(context.now_ms, seed, symbol_count);
    parity
}

fn make_digest(context: &Context, room: usize) -> Digest {
    let live = context
        .store
        .iter_live()
        .rev()
        .filter(|(_, live)| context.may_relay || live.is_pushed)
        .filter(|(item, live)| {
            !context.timing.is_sparse || is_repairable(context, item.received_ms, live)
        });
    let max_count = MAX_DIGEST_ITEM_COUNT.min(room.max(context.load.get_max_payload()) / 8);
    let listed = live
        .map(|(item, live)| (item.id, live.is_pushed))
        .take(max_count);
    let (queued, others): (Vec<_>, Vec<_>) =
        listed.partition(|(id, is_pushed)| *is_pushed && context.outbox.is_pending(*id));
    Digest {
        queued_count: queued.len() as u8,
        items: [queued, others].concat(),
        sync: context.replica.summarize_collections(context.time.slot),
        range_codes: context.selector.reported_codes,
    }
}

fn report_old_bundle(context: &mut Context, item: &[u8]) {
    if let Some(Item::Bundle(_)) = Item::decode(item)
        && let (_, bytes) = split_bundle_item(item)
        && firemesh_log::decode_bundle_slot(bytes)
            .is_some_and(|slot| context.get_slot_age_ms(slot) > OLD_BUNDLE_MS)
        && let Some(header) = decode_bundle_header(bytes)
    {
        let updates = header.keys.iter().map(|key| (key.unit, header.slot));
        context
            .outputs
            .push(Output::Feed(FeedEvent::RelayedOld(updates.collect())));
    }
}

#[cfg(test)]
mod tests {
    use crate::view::NodeState;

    use std::sync::Arc;

    use firemesh_log::Authority;
    use firemesh_replica::item::ItemId;

    use super::*;
    use crate::records::PREEMPTIVE_RANK;
    use crate::state::outbox::GenerationId;
    use crate::testing::{ITEM_ID, SLOT, SLOT_MS, create_context, set_slot_age};
    use crate::wire::item::encode_fragments;

    /// A forwarder that has sent one bundle at the start of `SLOT`, and has queued another 300 ms later.
    struct Member {
        context: NodeState,
        transmitter: Transmitter,
    }

    impl Member {
        fn new(delivery_ratios: [f64; 2], delay_ms: Ms) -> Self {
            let (mut context, _) = create_context(SLOT - 1);
            (context.peers.delivery_ratios, context.peers.queue_delay_ms) =
                (delivery_ratios, delay_ms);
            context.selector.forced_round = u64::MAX;
            let mut forwarder = Self {
                context,
                transmitter: Transmitter::default(),
            };
            forwarder.queue_item(ITEM_ID + 1, vec![0; 400], true);
            forwarder.send_frame();
            assert!(forwarder.context.outbox.queue.is_empty());
            set_slot_age(&mut forwarder.context, 300);
            forwarder.queue_item(ITEM_ID, vec![0; 400], true);
            forwarder
        }

        fn queue_item(&mut self, id: ItemId, bytes: Vec<u8>, is_live: bool) {
            self.context.outbox.push_item(Outgoing {
                id,
                bytes: bytes.into(),
                generation: GenerationId {
                    slot: SLOT,
                    is_live,
                },
                rank: 1,
                expiry_ms: SLOT as Ms * SLOT_MS + LIVE_MS,
                sends: Default::default(),
            });
        }

        /// Returns whether the second bundle has been sent.
        fn send_frame(&mut self) -> bool {
            let context = &mut self.context;
            let room = context.load.get_max_payload();
            self.transmitter.set_rates(&context.narrow());
            let payload = self.transmitter.choose_payload(&mut context.narrow(), room);
            assert!(payload.is_some());
            (self.transmitter).send_broadcast(
                &mut context.narrow(),
                &LinkReporter::default(),
                &mut Collector::new(Arc::new(Authority::new(&[1; 32], 500).build_roster())),
                Frame {
                    payload,
                    polls: Vec::new(),
                    room,
                    is_digest_due: false,
                },
            );
            !context.outbox.is_queued(ITEM_ID)
        }
    }

    #[test]
    fn parity_waits_for_new_bundles_while_frames_wait_for_the_air() {
        assert!(!Member::new([0.7; 2], 0).send_frame());
        assert!(Member::new([0.7; 2], 40).send_frame());
    }

    #[test]
    fn only_a_pending_proof_goes_before_a_bundle_that_has_waited() {
        for (is_proof, had_proof) in [(false, false), (false, true), (true, true)] {
            let mut forwarder = Member::new([1.0, 0.1], 40);
            let fragment = encode_fragments(is_proof, &[1; 300], FRAGMENT_BYTES).remove(0);
            forwarder.queue_item(ITEM_ID + 2, fragment, false);
            let outbox = &mut forwarder.context.outbox;
            (outbox.has_preemptive_item, outbox.push_credit) = (had_proof, 1000.0);
            assert_eq!(forwarder.send_frame(), !is_proof, "had_proof = {had_proof}");
        }
    }

    #[test]
    fn a_rotated_certificate_goes_before_a_bundle_that_has_waited() {
        for (rank, is_bundle_first) in [(PREEMPTIVE_RANK, false), (PREEMPTIVE_RANK + 1, true)] {
            let mut forwarder = Member::new([1.0, 0.1], 40);
            let fragment = encode_fragments(false, &[1; 300], FRAGMENT_BYTES).remove(0);
            (forwarder.context).queue_record_item(fragment.into(), rank, true);
            assert_eq!(forwarder.send_frame(), is_bundle_first, "rank = {rank}");
        }
    }

    #[test]
    fn a_notice_does_not_go_before_a_bundle_in_the_turn_of_a_proof() {
        let mut forwarder = Member::new([1.0, 0.1], 40);
        let [notice_id, proof_id] = [ITEM_ID + 2, ITEM_ID + 3];
        forwarder.queue_item(notice_id, vec![0; 900], false);
        let fragment = encode_fragments(true, &[1; 600], FRAGMENT_BYTES).remove(0);
        forwarder.queue_item(proof_id, fragment, false);
        let outbox = &mut forwarder.context.outbox;
        (outbox.has_preemptive_item, outbox.push_credit) = (true, 5000.0);
        assert!(!forwarder.send_frame());
        assert!(
            !forwarder.context.outbox.is_queued(proof_id),
            "the proof waits"
        );
        assert!(forwarder.send_frame());
        assert!(forwarder.context.outbox.is_queued(notice_id));
    }
}
