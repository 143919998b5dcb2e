//! Broadcasts, receipts, repairs and standbys.

use super::*;

impl Scheduled {
    pub(super) fn handle_request(
        &mut self,
        now_ms: i64,
        requester: Unit,
        target: Unit,
        requests: &[SlotRequest],
    ) {
        let (parity_factor, mut length) = (1.0 / (1.0 - self.get_fading_loss()), 0);
        let is_served =
            target == self.config.unit && self.budget_full_ms[requester] <= now_ms + 2000;
        if is_served {
            self.beacon_until_ms = self.beacon_until_ms.max(now_ms + 1000);
        }
        for request in requests {
            let Some(state) = self.slots.get_mut(&request.slot) else {
                continue;
            };
            let mut deficit = 0;
            for stored in state
                .stored
                .iter_mut()
                .filter(|stored| request.ids.contains(&stored.item.bundle.id))
            {
                length += stored.item.length;
                match stored.state {
                    SendState::Held if is_served => stored.state = SendState::Queued,
                    SendState::Confirmed => deficit += count_symbols(stored.item.length),
                    _ => {}
                }
            }
            length = length.saturating_sub(request.held_symbol_count * SYMBOL_LENGTH);
            if deficit == 0 || !is_served {
                continue;
            }
            let recent = self
                .in_flight
                .iter()
                .filter(|frame| !frame.is_lost)
                .filter_map(|frame| frame.broadcast.parity.as_ref())
                .filter(|parity| parity.slot == request.slot);
            let in_flight_count: usize = recent.map(|parity| parity.symbol_count).sum();
            let deficit = deficit.saturating_sub(request.held_symbol_count).max(1);
            state.parity_debt = state
                .parity_debt
                .max((deficit as f64 * parity_factor).round() - in_flight_count as f64);
        }
        // Overheard requests are charged too, so a requester has one budget among all holders in its range.
        self.budget_full_ms[requester] = (self.budget_full_ms[requester].max(now_ms)
            + length as i64 * 1000 / *REQUEST_BYTES_PER_S)
            .min(now_ms + 3000);
    }

    /// Queues each bundle that the member behind which this node stands has not been heard to send in time.
    pub(super) fn replace_members(&mut self, context: &mut Context<Message>) {
        let (hold_ms, is_fading) = (
            *STANDBY_MS * self.get_tick_ms().max(40) / 40 + self.transit.get_round_trip_ms(),
            self.get_fading_loss() > 0.05,
        );
        for (round, standby, is_replacing) in &mut self.standby_duties {
            let peer = self.peers.get(&standby.member);
            let is_absent = peer.is_none_or(|peer| self.repair_ms > peer.repair_ms + 2 * hold_ms);
            let hold_ms = if *is_replacing || is_absent {
                *STANDBY_MS / 5
            } else {
                hold_ms
            } + standby.level * *STANDBY_STEP_MS;
            for (&slot, state) in self
                .slots
                .range_mut(*round * *ROUND_SLOTS..(*round + 1) * *ROUND_SLOTS)
            {
                for stored in state.stored.iter_mut().filter(|stored| {
                    stored.state == SendState::Held
                        && self.repair_ms - hold_ms >= stored.received_ms
                }) {
                    let id = stored.item.bundle.id;
                    // Under fading a standby misses frames that others receive, so it relies on the sender's digest.
                    let has_sent = |unit: Unit| {
                        stored.senders.contains(&unit)
                            || (is_fading
                                && self.peers.get(&unit).is_some_and(|peer| {
                                    peer.digest.iter().any(|entry| entry.id == id)
                                }))
                    };
                    if has_sent(standby.member)
                        || (standby.level > 0 && standby.predecessors.iter().all(has_sent))
                    {
                        continue;
                    }
                    if is_fading
                        && !is_absent
                        && peer.is_some_and(|peer| self.repair_ms < peer.repair_ms + hold_ms)
                    {
                        continue;
                    }
                    (stored.state, stored.is_replacement, *is_replacing) =
                        (SendState::Queued, true, true);
                    self.beacon_until_ms = self.beacon_until_ms.max(context.now_ms + 300);
                    count_event(slot, "standby_bytes", stored.item.length);
                    trace!(
                        self,
                        context,
                        slot,
                        "replaces {} at level {} for {:04x}",
                        standby.member,
                        standby.level,
                        id as u16
                    );
                }
            }
        }
    }

    pub(super) fn get_beacon_end_ms(&self) -> i64 {
        self.duty_rounds
            .last()
            .map_or(0, |round| (round + 1) * *ROUND_SLOTS * SLOT_MS + *LINGER_MS)
            .max(self.beacon_until_ms)
    }

    /// The members' token buckets together refill at the share of the channel that uplinks leave.
    pub(super) fn charge_data_budget(&mut self, now_ms: i64, length: usize) {
        let share_percent =
            (*TOTAL_PERCENT as f64 - self.predict_uplink_percent(self.signing_cadence)).max(20.0);
        self.data_full_ms = self.data_full_ms.max(now_ms)
            + (self.get_airtime_ms(length) * self.plan_size * 100.0 / share_percent) as i64;
    }

    pub(super) fn send_copy(&mut self, context: &mut Context<Message>) {
        let now_ms = context.now_ms;
        let Some(frame) = self
            .in_flight
            .iter_mut()
            .find(|frame| frame.copy_count > 0 && !frame.is_lost && frame.copy_due_ms <= now_ms)
        else {
            return;
        };
        (frame.copy_count, frame.copy_due_ms, frame.repair_ms) =
            (frame.copy_count - 1, now_ms + 15, self.repair_ms);
        frame.broadcast = Rc::new(Broadcast {
            sent_ms: now_ms + self.clock_error_ms,
            ..(*frame.broadcast).clone()
        });
        let (broadcast, length) = (frame.broadcast.clone(), frame.length);
        self.charge_data_budget(now_ms, length);
        let bundles = broadcast
            .items
            .iter()
            .chain(
                broadcast
                    .parity
                    .iter()
                    .flat_map(|parity| parity.window.iter()),
            )
            .map(|item| item.bundle.clone())
            .collect();
        context.transmit(length, Message::Broadcast(broadcast), bundles);
    }

    pub(super) fn send_broadcast(&mut self, context: &mut Context<Message>) {
        let now_ms = context.now_ms;
        if now_ms >= self.get_beacon_end_ms() + 1500 {
            return;
        }
        let tick_ms = self.get_tick_ms();
        let data_tick_ms = if self.config.is_ip_radio {
            tick_ms * *DATA_TICK_PERCENT / 100
        } else {
            *HOP_DATA_TICK_MS
        };
        if now_ms < self.broadcast_ms + data_tick_ms
            || context.queue_depth.is_some_and(|depth| depth > 0)
        {
            return;
        }
        let repair_ms = self.repair_ms;
        for index in 0..self.in_flight.len() {
            let frame = &mut self.in_flight[index];
            if frame.is_lost
                || !self.config.is_ip_radio
                || repair_ms
                    < frame.repair_ms
                        + *RECEIPT_TIMEOUT_MS
                        + self.transit.get_round_trip_ms()
                        + (self.fading_counts.0 / self.fading_counts.1 * 300.0) as i64
            {
                continue;
            }
            frame.is_lost = true;
            let broadcast = frame.broadcast.clone();
            self.resolve_frame(&broadcast, false);
        }
        let expired: Vec<_> = self
            .in_flight
            .extract_if(.., |frame| {
                frame.broadcast.sent_ms + 15 * tick_ms.max(40) < now_ms
            })
            .collect();
        expired
            .iter()
            .filter(|frame| !frame.is_lost)
            .for_each(|frame| self.resolve_frame(&frame.broadcast, true));
        let is_live = |slot: Slot| slot * SLOT_MS > now_ms - *LIFETIME_MS;
        let is_on_duty = now_ms < self.beacon_until_ms
            || self.duty_rounds.iter().any(|round| {
                (round * *ROUND_SLOTS * SLOT_MS - *LEAD_MS
                    ..(round + 1) * *ROUND_SLOTS * SLOT_MS + *LINGER_MS)
                    .contains(&now_ms)
            });
        let polls: Vec<_> = self
            .slots
            .iter()
            .rev()
            .filter(|entry| now_ms < entry.1.poll_until_ms && now_ms >= self.poll_ms + tick_ms)
            .map(|(&slot, state)| (slot, state.received))
            .take(2)
            .collect();
        let has_data = self.data_full_ms < now_ms + *DATA_BURST_MS
            && self.in_flight.iter().filter(|frame| !frame.is_lost).count()
                < *WINDOW_FRAMES as usize
            && self.slots.iter().any(|(&slot, state)| {
                is_live(slot)
                    && (state.parity_debt >= 1.0
                        || state
                            .stored
                            .iter()
                            .any(|stored| stored.state == SendState::Queued))
            });
        let is_pressing = |(&slot, state): (&Slot, &SlotState)| {
            let queued = state
                .stored
                .iter()
                .filter(|stored| stored.state == SendState::Queued);
            is_live(slot)
                && (state.parity_debt >= 1.0
                    || queued
                        .clone()
                        .map(|stored| stored.item.length)
                        .sum::<usize>()
                        >= *SMALL_LENGTH as usize
                    || queued.clone().any(|stored| {
                        !self.config.is_ip_radio
                            || stored.send_count > 0
                            || repair_ms - *BATCH_MS >= stored.received_ms
                    }))
        };
        let is_data_due = has_data && self.slots.iter().any(is_pressing);
        let beacon_ticks =
            if self.is_member(self.slot) || self.is_member((now_ms + *LEAD_MS) / SLOT_MS) {
                *MEMBER_BEACON_TICKS
            } else {
                *BEACON_TICKS
            };
        let is_digest_due = now_ms >= self.digest_ms + beacon_ticks * tick_ms;
        if polls.is_empty() && !is_data_due && !(is_on_duty && is_digest_due) {
            return;
        }

        self.receipts
            .retain(|receipt| receipt.0 > now_ms - RECEIPT_MS.max(4 * tick_ms));
        let mut receipts: Vec<_> = self
            .receipts
            .iter()
            .rev()
            .take(24)
            .map(|receipt| (receipt.1, receipt.2))
            .collect();
        let poll_length: usize = polls
            .iter()
            .map(|poll| 1 + estimate_set_length(poll.1.len(), self.config.unit_count))
            .sum();
        let mut length =
            HEADER_LENGTH + *SIGNED_LENGTH as usize + poll_length + 1 + 2 * receipts.len();
        let (mut items, mut parity, mut copy_shift) = (Vec::new(), None, 0);
        {
            let live = self
                .slots
                .iter_mut()
                .filter(|entry| is_live(*entry.0))
                .flat_map(|entry| &mut entry.1.stored);
            let mut queued: Vec<_> = live
                .filter(|stored| has_data && stored.state == SendState::Queued)
                .collect();
            queued.sort_by_key(|stored| (stored.send_count.min(2), stored.item.bundle.slot));
            {
                for stored in queued {
                    if length + stored.item.length > MAX_FRAME_LENGTH && !items.is_empty() {
                        continue;
                    }
                    (stored.send_count, length) =
                        (stored.send_count + 1, length + stored.item.length);
                    stored.state = SendState::InFlight;
                    // The copies double from the ESCALATION_COUNT-th attempt, and in the last part of the transit time.
                    let age_ms = now_ms - stored.item.bundle.slot * SLOT_MS;
                    let is_urgent = (*DEADLINE_STEP_MS..1500).contains(&age_ms);
                    copy_shift = copy_shift.max(
                        (stored.send_count - *ESCALATION_COUNT + 1).max(0) + i64::from(is_urgent),
                    );
                    items.push(stored.item.clone());
                }
            }
            for (&slot, state) in self
                .slots
                .iter_mut()
                .filter(|entry| has_data && is_live(*entry.0))
            {
                let free_length = MAX_FRAME_LENGTH
                    .saturating_sub(length + 2 + 3 * state.stored.len() + 60)
                    .min(*PARITY_LENGTH as usize);
                let symbol_count = (state.parity_debt as usize).min(free_length / SYMBOL_LENGTH);
                let window: Vec<_> = state
                    .stored
                    .iter()
                    .filter(|stored| stored.state != SendState::Held)
                    .map(|stored| stored.item.clone())
                    .collect();
                if parity.is_none() && symbol_count > 0 && !window.is_empty() {
                    state.parity_debt -= symbol_count as f64;
                    length += 2 + 3 * window.len() + symbol_count * SYMBOL_LENGTH;
                    parity = Some(Parity {
                        slot,
                        window: Rc::new(window),
                        symbol_count,
                    });
                }
            }
        }
        while length > MAX_FRAME_LENGTH && receipts.pop().is_some() {
            length -= 2;
        }
        let mut polls = polls;
        while length > MAX_FRAME_LENGTH
            && let Some(poll) = polls.pop()
        {
            length -= 1 + estimate_set_length(poll.1.len(), self.config.unit_count);
        }
        let mut digest = Vec::new();
        for (&slot, state) in self.slots.iter().filter(|entry| is_live(*entry.0)) {
            digest.extend(
                state
                    .stored
                    .iter()
                    .filter(|stored| {
                        stored.received_ms != i64::MAX || stored.state != SendState::Held
                    })
                    .map(|stored| {
                        let is_settled = match stored.state {
                            SendState::Held => {
                                repair_ms >= stored.received_ms + HOLD_MS.max(6 * tick_ms)
                            }
                            SendState::Confirmed => state.parity_debt < 1.0,
                            _ => false,
                        };
                        DigestEntry {
                            id: stored.item.bundle.id,
                            slot,
                            is_settled,
                        }
                    }),
            );
        }
        let digest_length = 3 + (digest.len() * 17).div_ceil(8);
        let digest =
            (is_digest_due && length + digest_length <= MAX_FRAME_LENGTH).then(|| Rc::new(digest));
        if digest.is_some() {
            length += digest_length;
            self.digest_ms = now_ms + context.rng.i64(-tick_ms / 2..=tick_ms / 2);
        }
        if now_ms >= self.anchor_due_ms && length + ANCHOR_LENGTH <= MAX_FRAME_LENGTH {
            (length, self.anchor_due_ms) = (length + ANCHOR_LENGTH, now_ms + 1000);
        }
        // On a hopping radio, as in the product, a frame of bundles alone has a token and no signature.
        if !self.config.is_ip_radio && digest.is_none() && polls.is_empty() {
            length -= *SIGNED_LENGTH as usize;
        }
        if !polls.is_empty() {
            self.poll_ms = now_ms;
        }
        (self.sequence, self.broadcast_ms) = (self.sequence + 1, now_ms);
        let bundles: Vec<_> = items
            .iter()
            .chain(parity.iter().flat_map(|parity| parity.window.iter()))
            .map(|item| item.bundle.clone())
            .collect();
        if bundles.iter().any(|bundle| bundle.slot == *TRACE_SLOT)
            || polls.iter().any(|poll| poll.0 == *TRACE_SLOT)
        {
            trace!(
                self,
                context,
                *TRACE_SLOT,
                "broadcast {} member {} length {length} polls {:?} items {:04x?} parity {:?}",
                self.sequence,
                self.is_member(*TRACE_SLOT),
                polls.iter().map(|poll| poll.1.len()).collect::<Vec<_>>(),
                items
                    .iter()
                    .map(|item| item.bundle.id as u16)
                    .collect::<Vec<_>>(),
                parity.as_ref().map(|parity| parity.symbol_count)
            );
        }
        let broadcast = Rc::new(Broadcast {
            sent_ms: now_ms + self.clock_error_ms,
            sequence: self.sequence,
            cadence: self.cadence,
            duty_rounds: self.duty_rounds.clone(),
            has_plan: self.has_plan(now_ms),
            plan_size: self.plan_size.round(),
            is_poll_omitted: polls.is_empty()
                && self
                    .slots
                    .values()
                    .any(|state| now_ms < state.poll_until_ms),
            polls,
            receipts,
            digest,
            items,
            parity,
        });
        let is_air_timely = self.config.is_ip_radio && self.worst_queueing.1 < 3 * *TIMELY_MS;
        let copy_count = if is_air_timely {
            (1 << copy_shift.min(*MAX_COPY_SHIFT)) - 1
        } else {
            0
        };
        if !bundles.is_empty() {
            self.charge_data_budget(now_ms, length);
        }
        if !bundles.is_empty() {
            self.in_flight.push(SentFrame {
                broadcast: broadcast.clone(),
                length,
                repair_ms,
                miss_count: 0,
                is_lost: false,
                copy_count,
                copy_due_ms: now_ms + 15,
            });
        }
        for item in &broadcast.items {
            count_event(
                item.bundle.slot,
                if self.is_member(item.bundle.slot) {
                    "member_sent"
                } else {
                    "other_sent"
                },
                item.length,
            );
        }
        count_event(
            self.slot,
            if bundles.is_empty() {
                "control_frames"
            } else {
                "data_frames"
            },
            1,
        );
        context.transmit(length, Message::Broadcast(broadcast), bundles);
    }

    /// Ends the wait for a data frame's receipt. The content of a lost frame is queued again.
    pub(super) fn resolve_frame(&mut self, broadcast: &Broadcast, is_received: bool) {
        let parity_factor = self.get_parity_factor();
        for item in &broadcast.items {
            let is_member = self.is_member(item.bundle.slot);
            let Some(state) = self.slots.get_mut(&item.bundle.slot) else {
                continue;
            };
            let Some(stored) = state
                .stored
                .iter_mut()
                .find(|stored| stored.item.bundle.id == item.bundle.id)
            else {
                continue;
            };
            if stored.state == SendState::Confirmed {
                continue;
            }
            stored.state = if is_received {
                SendState::Confirmed
            } else {
                SendState::Queued
            };
            if is_received && is_member {
                state.parity_debt += count_symbols(item.length) as f64 * (parity_factor - 1.0);
            }
        }
        if let Some(parity) = &broadcast.parity
            && !is_received
            && let Some(state) = self.slots.get_mut(&parity.slot)
        {
            state.parity_debt += parity.symbol_count as f64;
        }
    }

    pub(super) fn check_receipts(
        &mut self,
        now_ms: i64,
        frame: &Frame<Message>,
        broadcast: &Broadcast,
    ) {
        let (queueing_ms, overhead) = (
            self.get_queueing_ms(now_ms, broadcast)
                .max(self.transit.get_round_trip_ms() / 2),
            self.config.frame_overhead,
        );
        let miss_limit = 1 + (self.get_fading_loss() * 6.0) as i64;
        for mut sent in std::mem::take(&mut self.in_flight) {
            let is_received = broadcast
                .receipts
                .contains(&(self.config.unit, sent.broadcast.sequence));
            // Under round robin by airtime, a frame's queueing time is proportional to its length.
            let round_trip_ms = queueing_ms
                + queueing_ms * (sent.length + overhead) as i64 / (frame.length + overhead) as i64;
            sent.miss_count += i64::from(
                self.config.is_ip_radio
                    && self.repair_ms >= sent.repair_ms + *RECEIPT_GUARD_MS
                    && now_ms + self.clock_error_ms
                        >= sent.broadcast.sent_ms + *RECEIPT_GUARD_MS + round_trip_ms,
            );
            // The radio's queue is first in, first out, so a receipt for a later frame proves the loss without any timing.
            sent.miss_count += i64::from(
                broadcast.receipts.iter().any(|receipt| {
                    receipt.0 == self.config.unit && receipt.1 > sent.broadcast.sequence
                }) && sent.copy_count == 0,
            );
            if is_received || (!sent.is_lost && sent.miss_count >= miss_limit) {
                if is_received && sent.is_lost {
                    count_event(self.slot, "false_loss", 1);
                }
                self.resolve_frame(&sent.broadcast, is_received);
                sent.is_lost = true;
            }
            if !is_received {
                self.in_flight.push(sent);
            }
        }
    }
}
