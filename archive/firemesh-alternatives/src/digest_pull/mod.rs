//! The baseline: Ed25519 signatures, digests, and pulls of the newest heads that a node lacks.
//!
//! An origin broadcasts its head, and repeats it until a neighbour's digest shows it. A node pulls
//! from a neighbour whose digest is ahead. Answers are broadcast, and an overheard pull or answer
//! suppresses the same pull. A node that is pulled from sends digests more often, which draws the
//! next pulls to it, so that few nodes repeat each head. It has no defence against floods or false
//! digests. journal/baseline.md has its tuning and its limits.

mod tuning;
mod wire;

use std::time::Duration;

use firemesh_types::{FrameType, KeyId, Monotonic, ProtocolStatus, Slot, UnitId, UnitKind};
use rand::Rng;

use crate::signed_heads::{HeadEvent, HeadStore, count_units};
use firemesh_proto::common::drops::DropReason;
use firemesh_proto::common::replica::Time;
use firemesh_proto::{Boot, Input, Output, Protocol, WireFormat};
use tuning::*;
use wire::{ControlFrame, Digest, compute_unit_limit};

pub struct DigestPull {
    store: HeadStore,
    tuning: Tuning,
    /// Indexed by unit.
    units: Vec<UnitState>,
    /// Heads to send, oldest request first.
    requested_units: Vec<UnitId>,
    is_own_head_acknowledged: bool,
    /// Heads sent in answer to pulls. It decays with a time constant of 1 s.
    answer_load: f64,
    digest_sent_at: Monotonic,
    digest_jitter: f64,
    next_digest_unit: usize,
    early_digest: Option<EarlyDigest>,
    pull_due: Option<Monotonic>,
    record_pull_peer: Option<UnitId>,
    next_record_pull: Monotonic,
}

/// A digest sent ahead of time, because a neighbour has lacked the head of `unit` for too long.
/// Another node's digest with that head cancels it.
#[derive(Clone, Copy)]
struct EarlyDigest {
    due: Monotonic,
    unit: UnitId,
}

#[derive(Clone, Copy, Default)]
struct UnitState {
    /// The newest slot that a digest has offered, by whom, and until when it may be pulled.
    offered_slot: Slot,
    offering_peer: UnitId,
    offer_expiry: Monotonic,
    peer_load: u8,
    /// An answer to a pull, this node's or another's, is expected before this time.
    next_pull: Monotonic,
    /// The head was sent so recently that a pull before this time crossed it.
    next_answer: Monotonic,
}

impl DigestPull {
    pub fn new(boot: &Boot) -> Self {
        let tuning = Tuning::new(
            count_units(boot),
            boot.identity.certificate.kind == UnitKind::Drone,
        );
        Self {
            store: HeadStore::new(boot, tuning.slots_per_signature),
            tuning,
            units: Vec::new(),
            requested_units: Vec::new(),
            is_own_head_acknowledged: true,
            answer_load: 0.0,
            digest_sent_at: boot.now,
            digest_jitter: f64::from(boot.seed[0]) / 255.0,
            next_digest_unit: 0,
            early_digest: None,
            pull_due: None,
            record_pull_peer: None,
            next_record_pull: boot.now,
        }
    }

    fn receive_digest(&mut self, time: Time, digest: &Digest) {
        let (now, own_unit) = (time.now, self.store.get_own_unit());
        if digest
            .records
            .is_ahead_of(&self.store.replica.records.get_digest())
            && now >= self.next_record_pull
        {
            self.record_pull_peer = Some(digest.sender);
            self.schedule_pull(now);
        }
        for (index, &slot) in
            (digest.first_unit.to_index()..self.units.len()).zip(&digest.head_slots)
        {
            let unit = UnitId(index as u16);
            let head = self.store.replica.chains.get_head(unit);
            let held_slot = head.map_or(0, |head| head.slot);
            if slot >= held_slot {
                self.is_own_head_acknowledged |= unit == own_unit;
                self.early_digest.take_if(|early| early.unit == unit);
                if unit != own_unit && (held_slot + 1..=time.slot + 1).contains(&slot) {
                    self.receive_offer(now, unit, slot, digest);
                }
            } else if unit == own_unit && !self.is_own_head_acknowledged {
                self.request_head(now, unit);
            } else if self.early_digest.is_none()
                && self.store.may_relay
                && head.is_some_and(|head| {
                    now - head.received_at > self.get_duration(self.tuning.lag_limit)
                })
            {
                let due = now
                    + self.store.draw_delay(
                        Duration::ZERO,
                        self.get_duration(self.tuning.max_early_digest_delay),
                    );
                self.early_digest = Some(EarlyDigest { due, unit });
            }
        }
    }

    /// Prefers the newest slot, then the busiest neighbour, whose answers serve the most nodes.
    /// A pull from an idle neighbour waits, so that a busy one can answer first.
    fn receive_offer(&mut self, now: Monotonic, unit: UnitId, slot: Slot, digest: &Digest) {
        let wait = self
            .get_duration(self.tuning.offer_wait)
            .div_f64(1.0 + f64::from(digest.load) / OFFER_HALVING_LOAD);
        let state = &mut self.units[unit.to_index()];
        let is_first =
            state.offered_slot <= self.store.get_head_slot(unit) || now >= state.offer_expiry;
        let is_better = (slot, digest.load) > (state.offered_slot, state.peer_load);
        if is_first {
            state.next_pull = now + wait;
        } else if is_better {
            state.next_pull = state.next_pull.min(now + wait);
        } else if digest.sender != state.offering_peer {
            return;
        }
        (state.offered_slot, state.offering_peer, state.peer_load) =
            (slot, digest.sender, digest.load);
        state.offer_expiry = now + wait + OFFER_LIFETIME;
        self.schedule_pull(now);
    }

    fn receive_pull(&mut self, now: Monotonic, peer: UnitId, units: Vec<UnitId>) {
        let retry_time = now + self.get_duration(PULL_TIMEOUT);
        for unit in units {
            let Some(state) = self.units.get_mut(unit.to_index()) else {
                break;
            };
            if peer == self.store.get_own_unit() {
                self.answer_load += f64::from(self.request_head(now, unit));
            } else if peer == state.offering_peer {
                state.next_pull = retry_time;
            }
        }
    }

    /// Returns whether the head was added to the next answer.
    fn request_head(&mut self, now: Monotonic, unit: UnitId) -> bool {
        let is_added = (self.store.may_relay || unit == self.store.get_own_unit())
            && now >= self.units[unit.to_index()].next_answer
            && !self.requested_units.contains(&unit);
        if is_added {
            self.requested_units.push(unit);
        }
        is_added
    }

    fn get_duration(&self, timer: Timer) -> Duration {
        self.store
            .add_queue_delay(timer.base, timer.queue_delay_factor)
    }

    /// The random delay lets one node's pull suppress its neighbours'.
    fn schedule_pull(&mut self, now: Monotonic) {
        if self.pull_due.is_none() {
            let max_delay = self.get_duration(self.tuning.max_pull_delay);
            self.pull_due = Some(now + self.store.draw_delay(Duration::ZERO, max_delay));
        }
    }

    /// Pulls from the neighbour that offers the most.
    fn send_pull(&mut self, time: Time, outputs: &mut Vec<Output>) {
        let now = time.now;
        if let Some(peer) = self.record_pull_peer.take() {
            let salt = self.store.replica.rng.random();
            let checksums = self.store.replica.records.compute_bucket_checksums(salt);
            self.next_record_pull = now + RECORD_PULL_INTERVAL;
            self.transmit_control(
                time,
                ControlFrame::RecordPull {
                    peer,
                    salt,
                    checksums,
                },
                outputs,
            );
            return self.schedule_pull(now);
        }
        let lacking = (0..).map(UnitId).zip(&self.units).filter(|(unit, state)| {
            now < state.offer_expiry && state.offered_slot > self.store.get_head_slot(*unit)
        });
        let Some(earliest_pull) = lacking.clone().map(|(_, state)| state.next_pull).min() else {
            return;
        };
        let mut offers: Vec<_> = lacking
            .filter(|(_, state)| now >= state.next_pull)
            .map(|(unit, state)| (state.offering_peer, unit))
            .collect();
        offers.sort_unstable();
        if let Some(best) = offers
            .chunk_by(|left, right| left.0 == right.0)
            .max_by_key(|group| group.len())
        {
            let unit_limit = compute_unit_limit(self.store.max_frame_bytes);
            let units: Vec<_> = best.iter().map(|offer| offer.1).take(unit_limit).collect();
            for unit in &units {
                self.units[unit.to_index()].next_pull = now + self.get_duration(PULL_TIMEOUT);
            }
            self.transmit_control(
                time,
                ControlFrame::Pull {
                    peer: best[0].0,
                    units,
                },
                outputs,
            );
        }
        self.schedule_pull(earliest_pull.max(now + self.store.add_queue_delay(Duration::ZERO, 1)));
    }

    fn get_digest_due_time(&self) -> Monotonic {
        let mut timer = self.tuning.digest_interval;
        timer.base = timer
            .base
            .div_f64(1.0 + self.answer_load / DIGEST_HALVING_LOAD)
            .max(MIN_DIGEST_INTERVAL);
        let due = self.digest_sent_at + self.get_duration(timer).mul_f64(0.5 + self.digest_jitter);
        self.early_digest.map_or(due, |early| early.due.min(due))
    }

    /// A fleet that does not fit in one frame is covered in turns.
    fn send_digest(&mut self, time: Time, outputs: &mut Vec<Output>) {
        let start = self.next_digest_unit;
        self.answer_load *= (-(time.now - self.digest_sent_at).as_secs_f64()).exp();
        self.digest_sent_at = time.now;
        self.early_digest = None;
        self.digest_jitter = self.store.replica.rng.random();
        let mut digest = Digest {
            sender: self.store.get_own_unit(),
            records: self.store.replica.records.get_digest(),
            load: self.answer_load as u8,
            first_unit: UnitId(start as u16),
            head_slots: (start..self.units.len())
                .map(|index| self.store.get_head_slot(UnitId(index as u16)))
                .collect(),
        };
        digest.truncate_to_fit(time.slot, self.store.max_frame_bytes);
        self.next_digest_unit = (start + digest.head_slots.len()) % self.units.len();
        self.transmit_control(time, ControlFrame::Digest(digest), outputs);
    }

    fn transmit_control(&mut self, time: Time, frame: ControlFrame, outputs: &mut Vec<Output>) {
        let frame_type = if matches!(frame, ControlFrame::Digest(_)) {
            FrameType::Digest
        } else {
            FrameType::Pull
        };
        self.store
            .transmit(time.now, frame.encode(time.slot), frame_type, outputs);
    }
}

impl Protocol for DigestPull {
    fn handle_input(&mut self, now: Monotonic, input: Input<'_>, outputs: &mut Vec<Output>) {
        let Some((time, frame)) = self.store.handle_input(now, input, outputs) else {
            return;
        };
        match ControlFrame::decode(frame, time.slot) {
            Some(ControlFrame::Digest(digest)) => self.receive_digest(time, &digest),
            Some(ControlFrame::Pull { peer, units }) => self.receive_pull(now, peer, units),
            Some(ControlFrame::RecordPull {
                peer,
                salt,
                checksums,
            }) if peer == self.store.get_own_unit() => {
                let records: Vec<_> = self
                    .store
                    .replica
                    .records
                    .iter_differing(salt, &checksums)
                    .cloned()
                    .collect();
                records
                    .into_iter()
                    .for_each(|record| self.store.queue_record(record));
            }
            Some(ControlFrame::RecordPull { .. }) => {}
            None => self.store.replica.drops.count(DropReason::Malformed),
        }
    }

    fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Monotonic {
        let deadline = self.store.poll(now, outputs);
        // Digests announce new records.
        self.store.replica.new_records.clear();
        self.units.resize(
            self.store.replica.directory.get_unit_count(),
            UnitState::default(),
        );
        let own_unit = self.store.get_own_unit();
        if self
            .store
            .events
            .drain(..)
            .any(|event| matches!(event, HeadEvent::Signed))
        {
            self.is_own_head_acknowledged = false;
            self.requested_units.retain(|unit| *unit != own_unit);
            self.requested_units.insert(0, own_unit);
        }
        let Some(time) = self.store.replica.get_time(now) else {
            return deadline;
        };
        while self.store.can_transmit() {
            if !self.requested_units.is_empty() {
                let sent_count = self
                    .store
                    .transmit_heads(now, &self.requested_units, outputs);
                for unit in self.requested_units.drain(..sent_count) {
                    let holdoff = if unit == own_unit {
                        OWN_HEAD_HOLDOFF
                    } else {
                        ANSWER_HOLDOFF
                    };
                    self.units[unit.to_index()].next_answer = now
                        + self
                            .store
                            .add_queue_delay(holdoff.base, holdoff.queue_delay_factor);
                }
            } else if self.pull_due.take_if(|due| *due <= now).is_some() {
                self.send_pull(time, outputs);
            } else if self.get_digest_due_time() <= now {
                self.send_digest(time, outputs);
            } else {
                return deadline
                    .min(self.get_digest_due_time())
                    .min(self.pull_due.unwrap_or(deadline));
            }
        }
        deadline
    }

    fn get_status(&self, now: Monotonic) -> ProtocolStatus {
        self.store.get_status(now)
    }

    fn export_proof(&self, key: KeyId) -> Option<Vec<u8>> {
        self.store.replica.export_proof(key)
    }

    fn get_wire_format(&self) -> WireFormat {
        WireFormat::SignedHeads
    }
}
