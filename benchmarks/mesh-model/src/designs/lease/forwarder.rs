//! Streams what followers have subscribed to, within an equal share of the forwarders' airtime.

use super::stream::{Encoder, GENERATION_COUNT};
use super::{Context, Message, NEVER, Node, StreamHeader, TokenBucket, parameter};
use crate::node::{Bundle, NodeConfig, Slot, TICK_MS};
use crate::units::{Unit, UnitSet};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

const HEADER_LENGTH: usize = 15;
const ANNOUNCE_LENGTH: usize = 90;

pub struct Forwarder {
    /// Bundles to send, each with whether it must be self-contained.
    queue: VecDeque<(Rc<Bundle>, bool)>,
    encoders: BTreeMap<Slot, Encoder>,
    sent_slots: Vec<Slot>,
    /// Recent bundles, with the generation that last held each self-contained.
    store: Vec<(Rc<Bundle>, Slot)>,
    /// The units that each requester has pulled, and when.
    subscriptions: BTreeMap<Unit, (UnitSet, i64)>,
    /// An own bundle that no other stream has carried yet.
    pub unechoed_id: Option<u64>,
    budget: TokenBucket,
    sent_ms: i64,
    symbol_ms: i64,
    polled_ms: i64,
    announced_ms: i64,
    sequence: i64,
    pub suspect_fraction: f64,
}

impl Forwarder {
    pub fn new(config: &NodeConfig) -> Self {
        Self {
            queue: VecDeque::new(),
            encoders: BTreeMap::new(),
            sent_slots: vec![NEVER; config.unit_count],
            store: Vec::new(),
            subscriptions: BTreeMap::new(),
            unechoed_id: None,
            budget: TokenBucket::new(config.bytes_per_second * parameter!("BURST_S", 0.04)),
            sent_ms: NEVER,
            symbol_ms: NEVER,
            polled_ms: NEVER,
            announced_ms: NEVER,
            sequence: 0,
            suspect_fraction: if config.is_ip_radio { 0.0 } else { 0.4 },
        }
    }

    pub fn request_repair(&mut self, generation: Slot, deficit: u32, repair_count: u32) {
        let Some(encoder) = self.encoders.get_mut(&generation) else {
            return;
        };
        let needed = f64::from(deficit) * parameter!("NACK_GAIN", 1.6)
            - f64::from(encoder.repair_count - repair_count);
        encoder.requested_repair = encoder.requested_repair.max(needed);
    }

    pub fn handle_suspect_frame(&mut self, header: &StreamHeader) {
        if let Some(encoder) = header
            .symbol
            .as_ref()
            .and_then(|symbol| self.encoders.get_mut(&symbol.generation))
        {
            encoder.sensed_repair = encoder.sensed_repair.max(0.0) + 1.0;
        }
        if header.poll.is_some() {
            self.polled_ms = NEVER;
        }
    }
}

impl Node {
    pub fn forward_bundle(&mut self, bundle: &Rc<Bundle>, new_members: &UnitSet) {
        let forwarder = &mut self.forwarder;
        forwarder.store.push((bundle.clone(), NEVER));
        let is_own = bundle.creator == self.config.unit;
        if is_own {
            forwarder.unechoed_id = Some(bundle.id);
        }
        let is_subscribed = forwarder
            .subscriptions
            .values()
            .any(|(units, _)| !units.intersection(new_members).is_empty());
        if is_own || is_subscribed || self.collector.get_primary_count() > 0 {
            forwarder
                .queue
                .push_back((bundle.clone(), parameter!("SELF_CONTAINED", 0) > 0.0));
        }
    }

    pub fn answer_pull(
        &mut self,
        context: &mut Context,
        requester: Unit,
        slot: Slot,
        due: &UnitSet,
        overdue: &UnitSet,
    ) {
        let forwarder = &mut self.forwarder;
        let subscription = forwarder.subscriptions.entry(requester).or_default();
        *subscription = (subscription.0.union(due), context.now_ms);
        for (bundle, generation) in &forwarder.store {
            let lacking = if bundle.slot > slot - self.cadence {
                due
            } else if bundle.slot > slot - 2 * self.cadence {
                overdue
            } else {
                continue;
            };
            // A bundle in a live generation is repaired, and not sent again.
            if *generation <= self.slot - GENERATION_COUNT
                && bundle
                    .members
                    .intersection(lacking)
                    .iter()
                    .any(|unit| self.peers[unit].head == bundle.slot)
            {
                match forwarder
                    .queue
                    .iter_mut()
                    .find(|entry| entry.0.id == bundle.id)
                {
                    Some(entry) => entry.1 = true,
                    None => forwarder.queue.push_back((bundle.clone(), true)),
                }
            }
        }
    }

    pub fn expire_forwarding(&mut self) {
        let (forwarder, slot) = (&mut self.forwarder, self.slot);
        forwarder
            .encoders
            .retain(|&generation, _| generation > slot - GENERATION_COUNT);
        forwarder.store.retain(|(bundle, _)| bundle.slot > slot - 6);
        let followers = &self.collector.followers;
        forwarder.subscriptions.retain(|requester, (_, time_ms)| {
            slot * 500 - *time_ms
                < if followers.contains_key(requester) {
                    parameter!("SUBSCRIPTION_MS", 1500) as i64
                } else {
                    500
                }
        });
    }

    fn fill_encoder(&mut self) {
        let forwarder = &mut self.forwarder;
        let symbol_length =
            parameter!("SYMBOL_LENGTH", 200) as usize + 3 * self.config.frame_overhead;
        if parameter!("NEWEST_FIRST", 1) > 0.0 {
            forwarder
                .queue
                .make_contiguous()
                .sort_by_key(|entry| -entry.0.slot);
        }
        while forwarder
            .encoders
            .values()
            .map(Encoder::get_unsent_length)
            .sum::<usize>()
            < symbol_length
            && let Some((bundle, is_self_contained)) = forwarder.queue.pop_front()
        {
            if bundle.slot <= self.slot - 6
                || bundle
                    .members
                    .iter()
                    .all(|unit| self.peers[unit].head > bundle.slot)
            {
                continue;
            }
            let (mut length, mut references) = (
                bundle.get_length(self.cadence) as f64 + 0.5 * bundle.members.len() as f64,
                Vec::new(),
            );
            for unit in bundle.members.iter() {
                let previous = forwarder.sent_slots[unit];
                if !is_self_contained
                    && parameter!("WINDOW", 0) > 0.0
                    && bundle.slot - previous <= 8
                {
                    references.push((unit, bundle.slot - 16));
                    length -= 3.9;
                } else if !is_self_contained
                    && (bundle.slot - previous).abs()
                        <= (parameter!("DELTA_SLOTS", 10) as i64).max(self.cadence)
                {
                    references.push((unit, previous));
                    length -= 5.8 + 0.35 * self.cadence as f64
                        - 0.5
                            * ((bundle.slot - previous).abs() as f64 / self.cadence as f64)
                                .max(1.0)
                                .log2();
                }
                forwarder.sent_slots[unit] = previous.max(bundle.slot);
            }
            if references.is_empty()
                && let Some(entry) = forwarder
                    .store
                    .iter_mut()
                    .find(|entry| entry.0.id == bundle.id)
            {
                entry.1 = self.slot;
            }
            forwarder
                .encoders
                .entry(self.slot)
                .or_default()
                .push_bundle(bundle, references, length as usize, symbol_length);
        }
    }

    pub fn send_stream(&mut self, context: &mut Context) {
        let now_ms = context.now_ms;
        let class = usize::from(self.collector.get_primary_count() > 0);
        let share = [
            parameter!("STANDBY_SHARE", 0.1),
            parameter!("PRIMARY_SHARE", 0.55),
        ][class]
            / (self.listener.forwarder_counts[class] as f64).max(3.0);
        self.forwarder
            .budget
            .add_tokens(share * self.config.bytes_per_second * TICK_MS as f64 / 1000.0);
        let spacing_ms = if self.config.is_ip_radio {
            (self.listener.frame_delay_ms * parameter!("SPACING", 0.5)).clamp(10.0, 200.0) as i64
        } else {
            10
        };
        let is_unused = self.collector.followers.is_empty()
            && self.forwarder.queue.is_empty()
            && self.forwarder.encoders.is_empty();
        if is_unused
            || context.queue_depth > Some(1)
            || now_ms < self.forwarder.sent_ms + spacing_ms
            || self.forwarder.budget.level < 0.0
        {
            return;
        }
        self.fill_encoder();
        let poll = (now_ms
            >= self.forwarder.polled_ms
                + (parameter!("POLL_MS", 40) + self.listener.frame_delay_ms) as i64)
            .then(|| self.create_poll(now_ms))
            .flatten();
        let is_blacked_out = self.peers.iter().all(|peer| now_ms - peer.heard_ms > 60)
            && self.peers.iter().any(|peer| now_ms - peer.heard_ms < 500)
            && self.cadence > 1;
        let follower_count = self.collector.get_primary_count();
        let forwarder = &mut self.forwarder;
        let has_reserve = forwarder.budget.level > forwarder.budget.capacity * 0.1;
        let is_heartbeat_due = now_ms
            >= forwarder.sent_ms
                + parameter!("HEARTBEAT_MS", 40) as i64
                + (now_ms - forwarder.symbol_ms) / 4
            && !forwarder.encoders.is_empty()
            && context.queue_depth != Some(1);
        let is_repeat_due =
            is_heartbeat_due && forwarder.unechoed_id.is_some() && follower_count == 0;
        let select = |encoders: &BTreeMap<Slot, Encoder>, is_repeat_due: bool| {
            let find = |is_repair: bool, is_due: &dyn Fn(&Encoder) -> bool| {
                let is_allowed = |encoder: &Encoder| {
                    !is_repair || encoder.repair_count < 3 * encoder.source_count + 8
                };
                encoders
                    .iter()
                    .find(|(_, encoder)| is_allowed(encoder) && is_due(encoder))
                    .map(|(&generation, _)| (generation, is_repair))
            };
            find(true, &|encoder| {
                encoder.sensed_repair > 0.0
                    || encoder.requested_repair > 0.0
                        && f64::from(encoder.repair_count)
                            < 1.6 * f64::from(encoder.source_count) + 3.0
            })
            .or_else(|| find(false, &|encoder| encoder.get_unsent_length() > 0))
            .or_else(|| {
                find(true, &|encoder| {
                    has_reserve && (encoder.requested_repair > 0.0 || is_repeat_due)
                })
            })
        };
        let selected = select(&forwarder.encoders, is_repeat_due).filter(|_| !is_blacked_out);
        if selected.is_none() && poll.is_none() && !is_heartbeat_due {
            return;
        }
        let (mut length, mut symbol, mut bundles) = (HEADER_LENGTH, None, Vec::new());
        if let Some((generation, is_repair)) = selected
            && let Some(encoder) = forwarder.encoders.get_mut(&generation)
        {
            let popped = encoder.pop_symbol(generation, is_repair);
            let unsensed_loss =
                self.listener.frames_per_reception * (1.0 - forwarder.suspect_fraction) - 1.0;
            if !is_repair && unsensed_loss > 0.15 {
                encoder.sensed_repair += parameter!("BLIND_REPAIR", 1.1) * unsensed_loss.min(1.5);
            }
            (length, symbol, bundles, forwarder.symbol_ms) =
                (length + popped.0, Some(popped.1), popped.2, now_ms);
        }
        if let Some(poll) = &poll {
            (length, forwarder.polled_ms) =
                (length + poll.get_length(self.config.unit_count), now_ms);
        }
        if now_ms >= forwarder.announced_ms + 1000 {
            (length, forwarder.announced_ms) = (length + ANNOUNCE_LENGTH, now_ms);
        }
        forwarder.budget.level -= (length + self.config.frame_overhead) as f64;
        forwarder.sent_ms = now_ms;
        forwarder.sequence += 1;
        let counts = forwarder
            .encoders
            .iter()
            .map(|(&generation, encoder)| (generation, encoder.source_count, encoder.repair_count))
            .collect();
        let is_idle = select(&forwarder.encoders, false).is_none() && forwarder.queue.is_empty();
        context.transmit(
            length,
            Message::Stream(Box::new(StreamHeader {
                symbol,
                counts,
                is_idle,
                follower_count,
                poll,
                sequence: forwarder.sequence,
                time_ms: now_ms,
            })),
            bundles,
        );
    }
}
