//! Accepts bundles, decodes parity and requests what is missing.

use super::*;

impl Scheduled {
    pub(super) fn accept_bundle(&mut self, context: &mut Context<Message>, item: Item) {
        let bundle = item.bundle.clone();
        let is_forwarder = self.is_member(bundle.slot) || bundle.creator == self.config.unit;
        let state = self.slots.entry(bundle.slot).or_default();
        if state.contains(bundle.id) {
            return;
        }
        if state
            .missing
            .extract_if(.., |missing| missing.0 == bundle.id)
            .count()
            > 0
        {
            self.request_step = self.request_step.min(1);
        }
        let advanced: Vec<Unit> = bundle
            .members
            .iter()
            .filter(|&unit| self.heads[unit] < bundle.slot)
            .collect();
        if !advanced.is_empty() {
            context.show_bundle(&bundle);
        }
        for &unit in &advanced {
            self.heads[unit] = bundle.slot;
            self.unheard_counts[unit] += 1;
            let report = match item
                .attachments
                .iter()
                .find(|entry| entry.0 == unit)
                .map(|entry| &entry.1)
            {
                Some(Attachment::Links(report)) => Some(report.clone()),
                Some(Attachment::Proposal(proposal)) => {
                    let best = self
                        .proposals
                        .entry(proposal.round)
                        .or_insert_with(|| proposal.clone());
                    if proposal.rank < best.rank {
                        *best = proposal.clone();
                    }
                    None
                }
                None => None,
            };
            self.recent_fixes.push((
                unit,
                bundle.slot,
                context
                    .get_position(unit)
                    .unwrap()
                    .map(|metres| metres as f32),
                report,
            ));
        }
        // A bundle that advances no head is kept only as side information for parity.
        let received_ms = if advanced.is_empty() {
            i64::MAX
        } else {
            self.repair_ms
        };
        state.stored.push(Stored {
            item,
            state: if is_forwarder && !advanced.is_empty() {
                SendState::Queued
            } else {
                SendState::Held
            },
            received_ms,
            send_count: 0,
            senders: Vec::new(),
            is_replacement: false,
        });
        if self.config.unit as i64 == *TRACE_UNIT {
            trace!(
                self,
                context, bundle.slot, "accept {:04x}", bundle.id as u16
            );
        }
    }

    pub(super) fn decode_parity(&mut self, context: &mut Context<Message>, slot: Slot) {
        while let Some(window) = self.slots.get(&slot).and_then(|state| {
            state
                .equations
                .iter()
                .find_map(|equation| state.solve_equations(equation.0).1)
        }) {
            window
                .iter()
                .for_each(|item| self.accept_bundle(context, item.clone()));
        }
        if let Some(state) = self.slots.get_mut(&slot) {
            let mut equations = std::mem::take(&mut state.equations);
            equations.retain(|equation| {
                equation
                    .1
                    .window
                    .iter()
                    .any(|item| !state.contains(item.bundle.id))
            });
            state.equations = equations;
        }
    }

    pub(super) fn send_request(&mut self, context: &mut Context<Message>) {
        let (now_ms, tick_ms) = (context.now_ms, self.get_tick_ms());
        if self.repair_ms < self.request_due_ms || now_ms < self.start_ms + 3000 {
            return;
        }
        self.request_due_ms = self.repair_ms + tick_ms;
        // Each missing bundle has one preferred holder. It is requested once that holder has finished sending it.
        let mut choices = Vec::new();
        for (&slot, state) in self
            .slots
            .iter()
            .filter(|entry| entry.0 * SLOT_MS > now_ms - *LIFETIME_MS)
        {
            for &(id, listed_ms) in &state.missing {
                if !self.is_member(slot) && self.repair_ms < listed_ms + *LISTENER_DELAY_MS {
                    continue;
                }
                let is_overdue = self.repair_ms >= listed_ms + WAIT_MS.max(8 * tick_ms);
                let offers = self
                    .peers
                    .iter()
                    .filter(|entry| entry.1.repair_ms > self.repair_ms - PEER_TIMEOUT_MS)
                    .filter_map(|(&unit, peer)| {
                        let entry = peer.digest.iter().find(|entry| entry.id == id)?;
                        let is_member = peer.duty_rounds.contains(&(slot / *ROUND_SLOTS));
                        Some((
                            peer.unanswered_count / 2,
                            is_overdue && !entry.is_settled,
                            !is_member,
                            !self.config.drones.contains(unit),
                            hash_pair(slot as u64, unit as u64),
                            unit,
                            entry.is_settled,
                        ))
                    });
                if let Some(offer) = offers.min()
                    && (offer.6 || is_overdue)
                {
                    choices.push((slot, offer.5, id));
                }
            }
        }
        // A node that hears no forwarder sends an empty request, and its target then sends digests.
        if now_ms >= self.heard_ms + *BLACKOUT_MS
            && context.rng.i64(0..100) < *WAKE_PERCENT
            && let Some(target) = self.choose_drone(now_ms, Unit::MAX)
            && self.take_request_token(now_ms, *REQUEST_BURST / 3)
        {
            return Self::transmit_request(context, target, Vec::new());
        }
        let Some(&(first_slot, target, _)) = choices.first() else {
            self.request_step = 0;
            return;
        };
        let probability = f64::from(1u32 << self.request_step.min(10))
            * (1.0 / *REQUEST_DIVISOR as f64 + self.get_fading_loss() / 2.0);
        self.request_step += 1;
        let is_member = choices.iter().any(|choice| self.is_member(choice.0));
        if !is_member
            && (context.rng.f64() >= probability
                || !self.take_request_token(now_ms, *REQUEST_BURST))
        {
            return;
        }
        (self.request_due_ms, self.request_step) =
            (self.request_due_ms + tick_ms, self.request_step.min(2));
        let mut slots: Vec<SlotRequest> = Vec::new();
        for &(slot, _, id) in choices.iter().filter(|choice| choice.1 == target).take(40) {
            if slots.last().is_none_or(|last| last.slot != slot) {
                slots.push(SlotRequest {
                    slot,
                    ids: Vec::new(),
                    held_symbol_count: self.slots[&slot].solve_equations(target).0,
                });
            }
            slots.last_mut().unwrap().ids.push(id);
        }
        for request in &mut slots {
            // Parity of `target` spans all of its bundles of the slot, so all that this node lacks are named.
            let state = &self.slots[&request.slot];
            request.ids = self.peers[&target]
                .digest
                .iter()
                .filter(|entry| entry.slot == request.slot && !state.contains(entry.id))
                .map(|entry| entry.id)
                .collect();
        }
        trace!(
            self,
            context,
            first_slot,
            "request to {target} {:04x?}",
            slots[0].ids.iter().map(|&id| id as u16).collect::<Vec<_>>()
        );
        let peer = self.peers.get_mut(&target).unwrap();
        peer.unanswered_count += 1;
        let mut target = target;
        if peer.unanswered_count > *UNANSWERED_LIMIT {
            // Drones hear nearly every bundle, so one that has sent no digest probably holds it too.
            target = self.choose_drone(now_ms, target).unwrap_or(target);
            slots
                .iter_mut()
                .for_each(|request| request.held_symbol_count = 0);
        }
        Self::transmit_request(context, target, slots);
    }

    /// All nodes' token buckets together refill at `REQUEST_PERCENT` of the channel.
    pub(super) fn take_request_token(&mut self, now_ms: i64, burst_count: i64) -> bool {
        let interval_ms = (self.config.unit_count as f64 * self.get_airtime_ms(20) * 100.0) as i64
            / *REQUEST_PERCENT;
        let has_token = self.request_full_ms <= now_ms + interval_ms * (burst_count - 1);
        if has_token {
            self.request_full_ms = self.request_full_ms.max(now_ms) + interval_ms;
        }
        has_token
    }

    /// An overheard drone other than `excluded`, by rendezvous hash, so that neighbours choose the same one.
    pub(super) fn choose_drone(&self, now_ms: i64, excluded: Unit) -> Option<Unit> {
        let is_neighbor =
            |&drone: &Unit| drone != excluded && self.overheard_ms[drone] > now_ms - 2500;
        self.config
            .drones
            .iter()
            .filter(is_neighbor)
            .min_by_key(|&drone| hash_pair(now_ms as u64 / 250, drone as u64))
    }

    pub(super) fn transmit_request(
        context: &mut Context<Message>,
        target: Unit,
        slots: Vec<SlotRequest>,
    ) {
        let length = 12
            + slots
                .iter()
                .map(|request| 2 + 2 * request.ids.len())
                .sum::<usize>();
        context.transmit(length, Message::Request { target, slots }, Vec::new());
    }

    /// Requests every live bundle from a random peer, and claims to hold no parity.
    pub(super) fn send_leech_request(&mut self, context: &mut Context<Message>) {
        let Some(target) = context
            .rng
            .choice(self.peers.keys().copied().collect::<Vec<_>>())
        else {
            return;
        };
        let list_ids = |state: &SlotState| {
            state
                .stored
                .iter()
                .map(|stored| stored.item.bundle.id)
                .take(10)
                .collect()
        };
        Self::transmit_request(
            context,
            target,
            self.slots
                .iter()
                .map(|(&slot, state)| SlotRequest {
                    slot,
                    ids: list_ids(state),
                    held_symbol_count: 0,
                })
                .collect(),
        );
    }

    pub(super) fn handle_broadcast(
        &mut self,
        context: &mut Context<Message>,
        frame: &Frame<Message>,
        broadcast: &Broadcast,
    ) {
        let (now_ms, sender) = (context.now_ms, frame.sender);
        self.heard_ms = now_ms;
        let queueing_ms = self.get_queueing_ms(now_ms, broadcast);
        if *MIN_TRANSIT_PERCENT > 0 {
            let queue_ms = self.transit.observe_frame(now_ms, queueing_ms);
            self.worst_queueing = (now_ms, queue_ms * *MIN_TRANSIT_PERCENT / 100);
        } else if queueing_ms >= self.worst_queueing.1
            || now_ms >= self.worst_queueing.0 + *LATE_HOLD_MS
        {
            self.worst_queueing = (now_ms, queueing_ms);
        }
        if self.config.drones.contains(sender) {
            self.drone_broadcast_ms = now_ms;
            // A plan of crews ends when a drone starts to forward.
            if self.is_crew_plan
                && !self.config.drones.contains(self.config.unit)
                && !broadcast.duty_rounds.is_empty()
            {
                self.duty_rounds.clear();
            }
        }
        if broadcast.has_plan && self.config.drones.contains(sender) {
            self.planned_peer_heard_ms = now_ms;
            // Crews that hear drones compute no plan.
            if !self.config.drones.contains(self.config.unit) || !self.has_plan(now_ms) {
                self.plan_size = broadcast.plan_size;
            }
        }
        if !self.in_flight.is_empty() {
            self.check_receipts(now_ms, frame, broadcast);
        }
        for &(unit, sequence) in broadcast.receipts.iter().rev() {
            let Some(peer) = self.peers.get_mut(&unit).filter(|peer| {
                sequence > peer.sampled_sequence && peer.repair_ms > self.repair_ms - 500
            }) else {
                continue;
            };
            let is_received = peer.sequence >= sequence
                && peer.received_mask >> (peer.sequence - sequence).min(63) & 1 == 1;
            peer.sampled_sequence = sequence;
            self.fading_counts = (
                self.fading_counts.0 * 0.995 + f64::from(!is_received),
                self.fading_counts.1 * 0.995 + 1.0,
            );
        }
        let is_copy = self.peers.get(&sender).is_some_and(|peer| {
            (0..8).contains(&(peer.sequence as i64 - broadcast.sequence as i64))
                && peer.received_mask >> (peer.sequence - broadcast.sequence) & 1 == 1
        });
        if is_copy {
            return;
        }
        let peer = self.peers.entry(sender).or_insert_with(|| Peer {
            sampled_sequence: broadcast.sequence,
            ..Peer::default()
        });
        if (1..8).contains(&(peer.sequence as i64 - broadcast.sequence as i64)) {
            peer.received_mask |= 1 << (peer.sequence - broadcast.sequence);
        } else {
            (peer.received_mask, peer.sequence) = (
                peer.received_mask << broadcast.sequence.wrapping_sub(peer.sequence).min(63) | 1,
                broadcast.sequence,
            );
        }
        (peer.heard_ms, peer.repair_ms, peer.cadence) = (now_ms, self.repair_ms, broadcast.cadence);
        peer.duty_rounds.clone_from(&broadcast.duty_rounds);
        if let Some(digest) = &broadcast.digest {
            peer.digest = digest.clone();
        }
        if !frame.bundles.is_empty() {
            peer.unanswered_count = 0;
            self.receipts.retain(|receipt| receipt.0 > now_ms - 1000);
            self.receipts.push((now_ms, sender, broadcast.sequence));
        }
        // A censor replaces `frame.bundles`, so the bundles are taken from there.
        for (bundle, item) in frame.bundles.iter().zip(&broadcast.items) {
            self.accept_bundle(
                context,
                Item {
                    bundle: bundle.clone(),
                    ..item.clone()
                },
            );
            let stored = self
                .slots
                .get_mut(&bundle.slot)
                .unwrap()
                .stored
                .iter_mut()
                .find(|stored| stored.item.bundle.id == bundle.id)
                .unwrap();
            stored.senders.push(sender);
            let is_replaced = |duty: &(i64, Standby, bool)| {
                duty.0 == bundle.slot / *ROUND_SLOTS && duty.1.member == sender
            };
            let is_covered = |duty: &(i64, Standby, bool)| {
                duty.0 != bundle.slot / *ROUND_SLOTS || stored.senders.contains(&duty.1.member)
            };
            if stored.is_replacement
                && self.standby_duties.iter().any(is_replaced)
                && self.standby_duties.iter().all(is_covered)
            {
                stored.state = SendState::Confirmed;
            }
            self.standby_duties
                .iter_mut()
                .filter(|duty| duty.1.member == sender)
                .for_each(|duty| duty.2 = false);
            self.decode_parity(context, bundle.slot);
        }
        if let Some(parity) = &broadcast.parity
            && frame.bundles[broadcast.items.len()].id == parity.window[0].bundle.id
        {
            self.slots
                .entry(parity.slot)
                .or_default()
                .equations
                .push((sender, parity.clone()));
            self.decode_parity(context, parity.slot);
        }
        for entries in broadcast
            .digest
            .iter()
            .flat_map(|digest| digest.chunk_by(|left, right| left.slot == right.slot))
        {
            // A bundle that is first listed too late for its deadline is not requested.
            let age_limit_ms = *FIRST_LISTING_MS
                + (4 - self.signing_cadence).abs() * SLOT_MS
                + (self.get_fading_loss() * 1500.0) as i64;
            if entries[0].slot * SLOT_MS < (self.start_ms + 2000).max(now_ms - age_limit_ms) {
                continue;
            }
            let state = self.slots.entry(entries[0].slot).or_default();
            for entry in entries {
                if !state.contains(entry.id)
                    && state.missing.iter().all(|missing| missing.0 != entry.id)
                {
                    state.missing.push((entry.id, self.repair_ms));
                }
            }
        }
        self.check_poll(context, sender, broadcast);
    }
}
