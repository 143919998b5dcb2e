//! Reads every stream in range, asks for repair symbols, and pulls what is still missing.

use super::stream::{Decoder, GENERATION_COUNT};
use super::{Context, Message, Node, StreamHeader, TokenBucket, parameter};
use crate::node::{Bundle, Frame, SLOT_MS, Slot};
use crate::units::{Unit, UnitSet, estimate_set_length};
use std::{collections::BTreeMap, rc::Rc};

pub struct Listener {
    /// By forwarder and generation, with the number of chances to ask that have passed.
    decoders: BTreeMap<(Unit, Slot), (Decoder, i32)>,
    /// Estimates for the mesh, of forwarders without and with primary followers.
    pub forwarder_counts: [usize; 2],
    pub neighbor_count: usize,
    due: UnitSet,
    /// The mean age at which updates arrive.
    pub arrival_age_ms: f64,
    pub frames_per_reception: f64,
    pub frame_delay_ms: f64,
    pull_levels: [i32; 2],
    budget: TokenBucket,
}

impl Listener {
    pub fn new() -> Self {
        Self {
            decoders: BTreeMap::new(),
            forwarder_counts: [0; 2],
            neighbor_count: 0,
            due: UnitSet::default(),
            arrival_age_ms: 700.0,
            frames_per_reception: 1.67,
            frame_delay_ms: 50.0,
            pull_levels: [0; 2],
            budget: TokenBucket::new(12.0),
        }
    }
}

impl Node {
    pub fn expire_streams(&mut self) {
        let slot = self.slot;
        self.listener
            .decoders
            .retain(|&(_, generation), _| generation >= slot - GENERATION_COUNT);
        self.listener.budget.add_tokens(
            parameter!("REQUEST_SHARE", 0.1) * self.config.bytes_per_second
                / 2.0
                / (self.config.unit_count * (30 + self.config.frame_overhead)) as f64,
        );
        self.expire_forwarding();
    }

    pub fn accept_bundle(&mut self, context: &mut Context, sender: Unit, bundle: &Rc<Bundle>) {
        let new_members: UnitSet = bundle
            .members
            .iter()
            .filter(|&unit| self.peers[unit].head < bundle.slot)
            .collect();
        self.peers[sender].score += bundle
            .members
            .iter()
            .filter(|&unit| self.peers[unit].head <= bundle.slot)
            .count() as f64;
        self.peers[sender].first_score += new_members.len() as f64;
        self.forwarder.unechoed_id.take_if(|id| *id == bundle.id);
        // The standby had to publish this node's update, so the primary did not.
        if bundle.members.contains(self.config.unit)
            && self.origin.leases[1] == Some(bundle.creator)
            && self.origin.joined == self.origin.leases[0]
            && let Some(primary) = self.origin.leases[0]
        {
            self.peers[primary].excluded_until_ms =
                context.now_ms + parameter!("EXCLUSION_MS", 0) as i64;
        }
        if bundle.members.contains(self.config.unit)
            && self.origin.leases[0] == Some(bundle.creator)
        {
            self.origin.joined = Some(bundle.creator);
        }
        for unit in bundle.members.iter() {
            let peer = &mut self.peers[unit];
            let head = peer.head.max(bundle.slot);
            peer.held_slots = peer.held_slots.unbounded_shl((head - peer.head) as u32)
                | ((1_u64 << self.cadence) - 1).unbounded_shl((head - bundle.slot) as u32);
            peer.head = head;
        }
        if !new_members.is_empty() {
            let weight = new_members.len() as f64 / self.peers.len() as f64;
            self.listener.arrival_age_ms += weight
                * ((context.now_ms - bundle.slot * SLOT_MS) as f64 - self.listener.arrival_age_ms);
            context.show_bundle(bundle);
            self.forward_bundle(bundle, &new_members);
        }
    }

    pub fn read_stream(
        &mut self,
        context: &mut Context,
        frame: &Frame<Message>,
        header: &StreamHeader,
    ) {
        let sender = frame.sender;
        (
            self.peers[sender].stream_heard_ms,
            self.peers[sender].follower_count,
        ) = (context.now_ms, header.follower_count);
        let gap =
            header.sequence - std::mem::replace(&mut self.peers[sender].sequence, header.sequence);
        if (1..12).contains(&gap) {
            self.listener.frames_per_reception +=
                0.01 * (gap as f64 - self.listener.frames_per_reception);
        }
        self.listener.frame_delay_ms +=
            0.1 * ((context.now_ms - header.time_ms) as f64 - self.listener.frame_delay_ms);
        if header.is_idle {
            self.peers[sender].idle_ms = context.now_ms;
        }
        if let Some(symbol) = &header.symbol {
            let key = (sender, symbol.generation);
            self.listener
                .decoders
                .entry(key)
                .or_default()
                .0
                .push_symbol(symbol, &frame.bundles);
            for generation in symbol.generation..=self.slot {
                while let Some(bundle) = self.pop_resolved_bundle((sender, generation)) {
                    self.accept_bundle(context, sender, &bundle);
                }
            }
        }
        let is_primary = self.origin.leases[0] == Some(sender);
        let is_forwarder =
            !self.collector.followers.is_empty() && self.collector.get_primary_count() > 0;
        if !(is_primary
            || is_forwarder
            || self.origin.leases[1] == Some(sender)
            || context.is_leech)
        {
            return;
        }
        for &(generation, source_count, repair_count) in &header.counts {
            let (decoder, level) = self
                .listener
                .decoders
                .entry((sender, generation))
                .or_default();
            decoder.source_count = decoder.source_count.max(source_count);
            let deficit = if context.is_leech {
                source_count
            } else {
                decoder.get_deficit()
            };
            if deficit == 0 {
                *level = 0;
            }
            if deficit == 0
                || !(header.is_idle || generation < self.slot && header.sequence % 3 == 0)
            {
                continue;
            }
            let due_slot =
                (context.now_ms - parameter!("NACK_AGE_MS", 450) as i64) / SLOT_MS - self.cadence;
            if !is_primary
                && !context.is_leech
                && !self
                    .peers
                    .iter()
                    .any(|peer| (due_slot - 6..=due_slot).contains(&peer.head) || peer.surplus > 0)
            {
                continue;
            }
            let crowd = if is_forwarder {
                4
            } else if is_primary {
                header.follower_count
            } else {
                self.listener.neighbor_count
            };
            *level += 1;
            if context.is_leech
                || context.rng.f64() < 2.0_f64.powi(*level) / crowd as f64
                    && self.listener.budget.take_token(0.0)
            {
                if is_forwarder {
                    self.listener.budget.level += 0.8;
                }
                context.transmit(
                    13,
                    Message::Nack {
                        target: sender,
                        generation,
                        deficit,
                        repair_count,
                    },
                    Vec::new(),
                );
            }
        }
    }

    fn pop_resolved_bundle(&mut self, key: (Unit, Slot)) -> Option<Rc<Bundle>> {
        let (decoder, _) = self.listener.decoders.get_mut(&key)?;
        let is_held = |&(unit, slot): &(Unit, Slot)| {
            slot <= self.peers[unit].head
                && (parameter!("WINDOW", 0) > 0.0
                    || self.peers[unit]
                        .held_slots
                        .unbounded_shr((self.peers[unit].head - slot) as u32)
                        & 1
                        == 1)
        };
        let known = decoder.get_known_symbols();
        let index = decoder.waiting.iter().position(|(item, _)| {
            item.symbols & !known == 0 && item.references.iter().all(is_held)
        })?;
        Some(decoder.waiting.remove(index).1)
    }

    /// Most streams in range have had no idle moment, so what is missing may be in their queues.
    pub fn is_primary_backlogged(&self, now_ms: i64) -> bool {
        let streams = self
            .peers
            .iter()
            .filter(|peer| now_ms - peer.stream_heard_ms < 400 && peer.follower_count > 0);
        streams
            .map(|peer| {
                if now_ms - peer.idle_ms > parameter!("BACKLOG_MS", 300) as i64 {
                    1
                } else {
                    -1
                }
            })
            .sum::<i32>()
            > 0
    }

    pub fn overhear_pull(&mut self, target: Unit, due: &UnitSet) {
        if let Some(rank) = self
            .origin
            .leases
            .iter()
            .position(|&lease| lease == Some(target))
            && self.listener.due.difference(due).is_empty()
        {
            self.listener.pull_levels[rank] = -1;
        }
    }

    pub fn send_pull(&mut self, context: &mut Context) {
        let interval_ms = if context.is_leech {
            40
        } else {
            parameter!("PULL_INTERVAL_MS", 80) as i64
        };
        if (context.now_ms + 5 * self.config.unit as i64) % interval_ms != 0 {
            return;
        }
        let slot =
            (context.now_ms - self.get_standby_delay_ms() - parameter!("PULL_AGE_MS", 100) as i64)
                / SLOT_MS;
        let is_leech = context.is_leech;
        let list_lacking = |limit: Slot| -> UnitSet {
            (0..self.peers.len())
                .filter(|&unit| self.peers[unit].head <= limit || is_leech)
                .collect()
        };
        let due = list_lacking(slot - self.cadence);
        self.listener.due = due;
        for rank in 0..2 {
            let Some(target) = self.origin.leases[rank] else {
                continue;
            };
            let is_promising = due.iter().any(|unit| self.peers[unit].head > slot - 8)
                || self.peers[target].surplus > 0
                || due.contains(target);
            let is_promising = is_promising && !self.is_primary_backlogged(context.now_ms);
            let level = &mut self.listener.pull_levels[rank];
            *level = if is_promising && !due.is_empty() {
                *level + 1
            } else {
                -1
            };
            let probability = parameter!("PULL_GROWTH", 2).powi(*level)
                / (self.listener.neighbor_count + 1) as f64;
            if context.is_leech
                || *level >= 0
                    && context.rng.f64() < probability
                    && self.listener.budget.take_token(3.0)
            {
                *level -= 2;
                let overdue = list_lacking(slot - 2 * self.cadence);
                let length = 9
                    + estimate_set_length(due.len(), self.peers.len())
                    + estimate_set_length(overdue.len(), due.len());
                self.listener.budget.level -=
                    (length as f64 - 30.0) / (30 + self.config.frame_overhead) as f64;
                context.transmit(
                    length,
                    Message::Pull {
                        target,
                        slot,
                        due: due.into(),
                        overdue: overdue.into(),
                    },
                    Vec::new(),
                );
            }
        }
    }
}
