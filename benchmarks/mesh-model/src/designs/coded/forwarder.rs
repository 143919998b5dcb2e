//! Broadcasts, their receipts and the answers to requests.

use super::*;

impl Coded {
    pub(super) fn handle_request(
        &mut self,
        now_ms: i64,
        requester: Unit,
        target: Unit,
        deficits: &[Deficit],
        subscription: Subscription,
    ) {
        let is_served =
            target == self.config.unit && self.budget_full_ms[requester] <= now_ms + 2000;
        let repeat_count = if self.get_fading_loss() > 0.15 {
            *REPAIR_REPEAT_COUNT as usize
        } else {
            0
        };
        if is_served && deficits.is_empty() && subscription.symbol_count == 0 {
            self.beacon_until_ms = self.beacon_until_ms.max(now_ms + 1000);
        }
        // A subscription costs its share of 2,000 bytes for each slot.
        let mut length =
            subscription.symbol_count * 2000 * (subscription.last_slot - self.slot).max(0) as usize
                / SYMBOL_COUNT;
        if is_served && subscription.symbol_count > 0 && *SUBSCRIPTION_SLOTS > 0 {
            self.subscription = Subscription {
                symbol_count: subscription
                    .symbol_count
                    .max(self.subscription.get_share(self.slot + 2))
                    .min(SYMBOL_COUNT),
                ..subscription
            };
            self.is_announcement_due = true;
            let planned_share = self.get_planned_share(self.slot);
            for stored in self
                .slots
                .get_mut(&self.slot)
                .into_iter()
                .flat_map(|state| &mut state.stored)
                .filter(|stored| stored.is_forwarded)
            {
                let added_count = (planned_share + self.subscription.symbol_count)
                    .min(SYMBOL_COUNT)
                    .saturating_sub(stored.share);
                (stored.pending_count, stored.share, self.has_pending_symbols) = (
                    stored.pending_count + added_count,
                    stored.share + added_count,
                    true,
                );
            }
        }
        for deficit in deficits {
            let Some(stored) = self
                .slots
                .get_mut(&deficit.slot)
                .and_then(|state| state.find_stored(deficit.id))
            else {
                continue;
            };
            length += stored.item.length * deficit.symbol_count / SYMBOL_COUNT;
            if !is_served {
                continue;
            }
            let is_recent = |frame: &&SentFrame| !frame.is_lost;
            let fragments = self
                .in_flight
                .iter()
                .filter(is_recent)
                .flat_map(|frame| &frame.broadcast.fragments);
            let in_flight_count: usize = fragments
                .filter(|fragment| fragment.item.bundle.id == deficit.id)
                .map(|fragment| fragment.symbol_count)
                .sum();
            if deficit.symbol_count <= in_flight_count {
                continue;
            }
            (
                stored.pending_count,
                stored.due_ms,
                self.has_pending_symbols,
            ) = (
                stored
                    .pending_count
                    .max(deficit.symbol_count - in_flight_count),
                now_ms,
                true,
            );
            stored.is_deferred = false;
            (stored.share, stored.repeat_count) = (
                stored.share.max(stored.pending_count),
                stored.repeat_count.max(repeat_count),
            );
        }
        // Overheard requests are charged too, so a requester has one budget among all holders in its range.
        self.budget_full_ms[requester] = (self.budget_full_ms[requester].max(now_ms)
            + length as i64 * 1000 / *REQUEST_BYTES_PER_S)
            .min(now_ms + 3000);
    }

    pub(super) fn get_beacon_end_ms(&self) -> i64 {
        self.duty_rounds
            .last()
            .map_or(0, |round| (round + 1) * *ROUND_SLOTS * SLOT_MS + *LINGER_MS)
            .max(self.beacon_until_ms)
    }

    pub(super) fn send_broadcast(&mut self, context: &mut Context<Message>) {
        let now_ms = context.now_ms;
        if now_ms >= self.get_beacon_end_ms() + 1500
            && !self.has_pending_symbols
            && !self.is_announcement_due
            && self.in_flight.is_empty()
            && now_ms >= self.acknowledgement_until_ms
        {
            return;
        }
        let tick_ms = self.get_tick_ms();
        let data_tick_ms = if self.config.is_ip_radio {
            *DATA_TICK_MS
        } else {
            *HOP_DATA_TICK_MS
        };
        if now_ms < self.broadcast_ms + data_tick_ms
            || context.queue_depth.is_some_and(|depth| depth > 0)
        {
            return;
        }
        let reception_ms = self.reception_ms;
        for index in 0..self.in_flight.len() {
            let frame = &mut self.in_flight[index];
            if frame.is_lost
                || !(self.config.is_ip_radio || *HOP_RECEIPTS > 0)
                || reception_ms
                    < frame.reception_ms
                        + *RECEIPT_TIMEOUT_MS
                        + (self.fading_counts.0 / self.fading_counts.1 * 300.0) as i64
            {
                continue;
            }
            frame.is_lost = true;
            let broadcast = frame.broadcast.clone();
            self.handle_loss(now_ms, &broadcast);
        }
        self.in_flight
            .retain(|frame| frame.broadcast.sent_ms + 15 * tick_ms.max(40) >= now_ms);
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
        let (mut pending_length, mut is_data_due) = (0, false);
        for stored in self
            .slots
            .iter()
            .filter(|entry| is_live(*entry.0))
            .flat_map(|entry| &entry.1.stored)
            .filter(|stored| stored.pending_count > 0)
        {
            pending_length += stored.item.length;
            is_data_due |= (now_ms >= stored.due_ms && !stored.is_deferred)
                || (pending_length >= *SMALL_LENGTH as usize
                    && now_ms >= self.broadcast_ms + *REPEAT_MS);
        }
        self.has_pending_symbols = pending_length > 0;
        let has_window = self.data_full_ms < now_ms + *DATA_BURST_MS
            && self.in_flight.iter().filter(|frame| !frame.is_lost).count()
                < *WINDOW_FRAMES as usize;
        let beacon_ticks =
            if self.is_member(self.slot) || self.is_member((now_ms + *LEAD_MS) / SLOT_MS) {
                *MEMBER_BEACON_TICKS
            } else {
                *BEACON_TICKS
            };
        let is_beacon_due = is_on_duty && now_ms >= self.broadcast_ms + beacon_ticks * tick_ms;
        let is_acknowledgement_due =
            now_ms < self.acknowledgement_until_ms && now_ms >= self.broadcast_ms + tick_ms;
        let is_due = is_data_due && has_window
            || is_beacon_due
            || is_acknowledgement_due
            || self.is_announcement_due;
        if polls.is_empty() && !is_due {
            return;
        }
        self.is_announcement_due = false;

        self.receipts
            .retain(|receipt| receipt.0 > now_ms - RECEIPT_MS.max(4 * tick_ms));
        let receipt_limit = if self.config.is_ip_radio || *HOP_RECEIPTS > 0 {
            *RECEIPT_LIMIT
        } else {
            *RECEIPT_LIMIT / 4
        };
        let receipts: Vec<_> = self
            .receipts
            .iter()
            .rev()
            .take(receipt_limit as usize)
            .map(|receipt| (receipt.1, receipt.2))
            .collect();
        let poll_length: usize = polls
            .iter()
            .map(|poll| 1 + estimate_set_length(poll.1.len(), self.config.unit_count))
            .sum();
        let is_recent = |stored: &&Stored| {
            stored
                .tagged_ms
                .is_some_and(|tagged_ms| tagged_ms > now_ms - *MERGE_TIMEOUT_MS)
        };
        let acknowledged_ids: Vec<_> = self
            .slots
            .values()
            .flat_map(|state| &state.stored)
            .filter(is_recent)
            .map(|stored| stored.item.bundle.id)
            .collect();
        // One byte counts the receipts, one counts the acknowledgements, and one announces the subscription.
        let mut length = HEADER_LENGTH
            + *SIGNED_LENGTH as usize
            + poll_length
            + 3
            + 2 * (receipts.len() + acknowledged_ids.len());
        // Without fading, any node's receipt implies that the merger has the frame, so the timer is only a fallback.
        let retry_ms =
            reception_ms + *MERGE_RETRY_MS * if self.get_fading_loss() > 0.1 { 1 } else { 3 };
        let mut fragments = Vec::new();
        for stored in self
            .slots
            .iter_mut()
            .filter(|entry| has_window && is_live(*entry.0))
            .flat_map(|entry| &mut entry.1.stored)
            .filter(|stored| stored.pending_count > 0)
        {
            let merger = stored.handover.as_ref().map(|handover| handover.merger);
            let get_length = |symbol_count: usize| {
                get_fragment_length(stored.item.length, symbol_count)
                    + 2 * usize::from(merger.is_some())
            };
            let least_count = if merger.is_some() { SYMBOL_COUNT } else { 1 };
            let Some(symbol_count) = (least_count..=stored.pending_count.min(SYMBOL_COUNT))
                .rev()
                .find(|&count| length + get_length(count) <= MAX_FRAME_LENGTH)
            else {
                continue;
            };
            length += get_length(symbol_count);
            if let Some(handover) = &mut stored.handover {
                handover.retry_ms = retry_ms;
            }
            stored.pending_count -= symbol_count;
            stored.is_deferred &= now_ms < stored.item.bundle.slot * SLOT_MS + *DIRECT_MS;
            if stored.pending_count == 0 && stored.repeat_count > 0 {
                (stored.pending_count, stored.repeat_count, stored.due_ms) =
                    (stored.share, stored.repeat_count - 1, now_ms + *REPEAT_MS);
            }
            fragments.push(Fragment {
                item: stored.item.clone(),
                symbol_count,
                merger,
            });
        }
        let mut digest = Vec::new();
        for (&slot, state) in self
            .slots
            .iter()
            .filter(|entry| now_ms >= self.digest_ms && entry.0 * SLOT_MS > now_ms - 3 * SLOT_MS)
        {
            let is_listed = |stored: &&Stored| {
                stored.is_forwarded && reception_ms >= stored.received_ms + *DIGEST_AGE_MS
            };
            digest.extend(
                state
                    .stored
                    .iter()
                    .filter(is_listed)
                    .map(|stored| DigestEntry {
                        id: stored.item.bundle.id,
                        slot,
                    }),
            );
        }
        let digest_length = 3 + 2 * digest.len();
        let digest = (!digest.is_empty() && length + digest_length <= MAX_FRAME_LENGTH)
            .then(|| Rc::new(digest));
        if digest.is_some() {
            length += digest_length;
            self.digest_ms = now_ms + context.rng.i64(*DIGEST_MS / 2..=*DIGEST_MS * 3 / 2);
        }
        if now_ms >= self.anchor_due_ms && length + ANCHOR_LENGTH <= MAX_FRAME_LENGTH {
            (length, self.anchor_due_ms) = (length + ANCHOR_LENGTH, now_ms + 1000);
        }
        if !polls.is_empty() {
            self.poll_ms = now_ms;
        }
        (self.sequence, self.broadcast_ms) = (self.sequence + 1, now_ms);
        let bundles: Vec<_> = fragments
            .iter()
            .map(|fragment| fragment.item.bundle.clone())
            .collect();
        if bundles.iter().any(|bundle| bundle.slot == *TRACE_SLOT)
            || polls.iter().any(|poll| poll.0 == *TRACE_SLOT)
        {
            trace!(
                self,
                context,
                *TRACE_SLOT,
                "broadcast {} length {length} polls {:?} fragments {:04x?}",
                self.sequence,
                polls.iter().map(|poll| poll.1.len()).collect::<Vec<_>>(),
                fragments
                    .iter()
                    .map(|fragment| (fragment.item.bundle.id as u16, fragment.symbol_count))
                    .collect::<Vec<_>>()
            );
        }
        let broadcast = Rc::new(Broadcast {
            sent_ms: now_ms + self.clock_error_ms,
            sequence: self.sequence,
            cadence: self.cadence,
            duty_rounds: self.duty_rounds.clone(),
            has_plan: self.has_plan(now_ms),
            polls,
            receipts,
            digest,
            subscription: self.subscription,
            acknowledged_ids,
            fragments,
        });
        if !bundles.is_empty() {
            self.data_full_ms = self.data_full_ms.max(now_ms)
                + (self.get_airtime_ms(length)
                    * self.plan_size.min(*TICK_MEMBER_LIMIT as f64)
                    * 100.0
                    / (*TOTAL_PERCENT as f64 - self.predict_uplink_percent(self.signing_cadence))
                        .max(20.0)) as i64;
        }
        if !bundles.is_empty() {
            self.in_flight.push(SentFrame {
                broadcast: broadcast.clone(),
                length,
                reception_ms,
                miss_count: 0,
                is_lost: false,
                suspect_ms: None,
            });
        }
        for fragment in &broadcast.fragments {
            count_event(
                fragment.item.bundle.slot,
                "sent",
                get_fragment_length(fragment.item.length, fragment.symbol_count),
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

    /// Queues new symbols for those of a lost frame. Repeated losses and old bundles get a second frame without waiting.
    pub(super) fn handle_loss(&mut self, now_ms: i64, broadcast: &Broadcast) {
        for fragment in &broadcast.fragments {
            let bundle = &fragment.item.bundle;
            let Some(stored) = self
                .slots
                .get_mut(&bundle.slot)
                .and_then(|state| state.find_stored(bundle.id))
            else {
                continue;
            };
            if fragment.merger.is_some()
                && stored
                    .handover
                    .as_ref()
                    .is_none_or(|handover| handover.is_acknowledged)
            {
                continue;
            }
            let limit = stored.share.max(fragment.symbol_count);
            (stored.pending_count, stored.due_ms, stored.loss_count) = (
                (stored.pending_count + fragment.symbol_count).min(limit),
                now_ms,
                stored.loss_count + 1,
            );
            let is_urgent = (*URGENT_BUNDLE_MS..1500).contains(&(now_ms - bundle.slot * SLOT_MS))
                && self.worst_queueing.1 < 4 * *TIMELY_MS;
            if self.config.is_ip_radio
                && fragment.merger.is_none()
                && get_fragment_length(stored.item.length, stored.share)
                    <= *ESCALATION_LENGTH as usize
                && (is_urgent || stored.loss_count >= *ESCALATION_COUNT)
                && !stored.is_escalated
            {
                (stored.repeat_count, stored.is_escalated) = (stored.repeat_count.max(1), true);
            }
            self.has_pending_symbols = true;
        }
    }

    /// Cancels what `handle_loss` added, if a receipt shows that the frame arrived.
    pub(super) fn handle_late_receipt(&mut self, broadcast: &Broadcast) {
        for fragment in broadcast
            .fragments
            .iter()
            .filter(|fragment| fragment.merger.is_none())
        {
            let Some(stored) = self
                .slots
                .get_mut(&fragment.item.bundle.slot)
                .and_then(|state| state.find_stored(fragment.item.bundle.id))
            else {
                continue;
            };
            stored.pending_count = stored.pending_count.saturating_sub(fragment.symbol_count);
        }
    }

    pub(super) fn check_receipts(
        &mut self,
        now_ms: i64,
        frame: &Frame<Message>,
        broadcast: &Broadcast,
    ) {
        let (queueing_ms, overhead) = (
            self.get_queueing_ms(now_ms, broadcast),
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
            sent.miss_count += i64::from(if self.config.is_ip_radio {
                self.reception_ms >= sent.reception_ms + *RECEIPT_GUARD_MS
                    && now_ms + self.clock_error_ms
                        >= sent.broadcast.sent_ms + *RECEIPT_GUARD_MS + round_trip_ms
            } else {
                sent.suspect_ms.is_some_and(|suspect_ms| {
                    broadcast.sent_ms
                        >= suspect_ms + self.clock_error_ms + *HOP_RECEIPT_GUARD_MS - 15
                })
            });
            // The radio's queue is first in, first out, so a receipt for a later frame proves the loss without any timing.
            sent.miss_count += i64::from(broadcast.receipts.iter().any(|receipt| {
                receipt.0 == self.config.unit && receipt.1 > sent.broadcast.sequence
            }));
            if is_received && sent.is_lost {
                count_event(self.slot, "false_loss", 1);
                self.handle_late_receipt(&sent.broadcast);
            } else if !is_received && !sent.is_lost && sent.miss_count >= miss_limit {
                self.handle_loss(now_ms, &sent.broadcast);
                sent.is_lost = true;
            }
            if !is_received {
                self.in_flight.push(sent);
            }
        }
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
        if queueing_ms >= self.worst_queueing.1 || now_ms >= self.worst_queueing.0 + *LATE_HOLD_MS {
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
        }
        if !self.in_flight.is_empty() {
            self.check_receipts(now_ms, frame, broadcast);
        }
        for &(unit, sequence) in broadcast.receipts.iter().rev() {
            let Some(peer) = self.peers.get_mut(&unit).filter(|peer| {
                sequence > peer.sampled_sequence && peer.reception_ms > self.reception_ms - 500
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
        let peer = self.peers.entry(sender).or_insert_with(|| Peer {
            sampled_sequence: broadcast.sequence,
            ..Peer::default()
        });
        peer.received_mask =
            peer.received_mask << broadcast.sequence.wrapping_sub(peer.sequence).min(63) | 1;
        (peer.reception_ms, peer.cadence, peer.sequence) =
            (self.reception_ms, broadcast.cadence, broadcast.sequence);
        peer.duty_rounds.clone_from(&broadcast.duty_rounds);
        peer.subscription = broadcast.subscription;
        if !frame.bundles.is_empty() {
            if broadcast
                .fragments
                .iter()
                .any(|fragment| fragment.merger.is_none())
            {
                self.fragment_ms[sender] = self.reception_ms;
                self.failed_senders.remove(sender);
            }
            self.receipts.retain(|receipt| receipt.0 > now_ms - 1000);
            self.receipts.push((now_ms, sender, broadcast.sequence));
        }
        // A censor replaces `frame.bundles`, so the bundles are taken from there.
        for (bundle, fragment) in frame.bundles.iter().zip(&broadcast.fragments) {
            let state = self.slots.entry(bundle.slot).or_default();
            let (slot, id) = (bundle.slot, bundle.id);
            if fragment.merger.is_none() && fragment.item.length > 3 * *SMALL_BUNDLE_LENGTH as usize
            {
                state.first_ms.get_or_insert(self.reception_ms);
            }
            if let Some(missing) = state.find_missing(id, self.reception_ms) {
                (missing.symbol_count, missing.progress_ms) = (
                    missing.symbol_count + fragment.symbol_count,
                    self.reception_ms,
                );
                if missing.symbol_count < SYMBOL_COUNT {
                    continue;
                }
                self.store_bundle(
                    context,
                    Item {
                        bundle: bundle.clone(),
                        ..fragment.item.clone()
                    },
                );
            }
            if fragment.merger.is_none() {
                self.forward_bundle(context, slot, id, false);
            }
            if fragment.merger == Some(self.config.unit) {
                self.acknowledgement_until_ms = now_ms + *MERGE_ACK_TICKS * self.get_tick_ms();
                if self
                    .slots
                    .get_mut(&slot)
                    .unwrap()
                    .find_stored(id)
                    .unwrap()
                    .tagged_ms
                    .replace(now_ms)
                    .is_none()
                {
                    self.route_bundle(context, slot, id);
                }
            }
        }
        if now_ms < self.merging_until_ms && !broadcast.acknowledged_ids.is_empty() {
            self.failed_mergers.remove(sender);
            for stored in self
                .slots
                .values_mut()
                .flat_map(|state| &mut state.stored)
                .filter(|stored| broadcast.acknowledged_ids.contains(&stored.item.bundle.id))
            {
                let Some(handover) = stored
                    .handover
                    .as_mut()
                    .filter(|handover| handover.merger == sender)
                else {
                    continue;
                };
                (handover.is_acknowledged, stored.pending_count) = (true, 0);
            }
        }
        for entries in broadcast
            .digest
            .iter()
            .flat_map(|digest| digest.chunk_by(|left, right| left.slot == right.slot))
        {
            if entries[0].slot * SLOT_MS < self.start_ms + 2000 {
                continue;
            }
            let state = self.slots.entry(entries[0].slot).or_default();
            for entry in entries {
                state.find_missing(entry.id, self.reception_ms - *DIGEST_AGE_MS);
            }
        }
        self.check_poll(context, sender, broadcast);
    }
}
