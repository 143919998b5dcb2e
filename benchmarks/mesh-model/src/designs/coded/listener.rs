//! Stores bundles, and requests missing symbols.

use super::*;

impl Coded {
    /// Verifies and shows a bundle, and stores it without a share.
    pub(super) fn store_bundle(&mut self, context: &mut Context<Message>, item: Item) {
        let bundle = item.bundle.clone();
        let state = self.slots.entry(bundle.slot).or_default();
        if state.contains(bundle.id) {
            return;
        }
        if state
            .missing
            .extract_if(.., |missing| missing.id == bundle.id)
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
        state.stored.push(Stored {
            item,
            received_ms: self.reception_ms,
            pending_count: 0,
            due_ms: 0,
            share: 0,
            repeat_count: 0,
            loss_count: 0,
            is_forwarded: false,
            is_escalated: false,
            is_deferred: false,
            handover: None,
            tagged_ms: None,
        });
        if self.config.unit as i64 == *TRACE_UNIT {
            trace!(
                self,
                context, bundle.slot, "accept {:04x}", bundle.id as u16
            );
        }
    }

    /// Requests the deficit of each bundle that has been incomplete for `WAIT_MS`, without a fragment for `IDLE_MS`.
    pub(super) fn send_request(&mut self, context: &mut Context<Message>) {
        let now_ms = context.now_ms;
        if self.reception_ms < self.request_due_ms || now_ms < self.start_ms + 3000 {
            return;
        }
        let retry_ms = if self.config.is_ip_radio {
            *RETRY_MS
        } else {
            *HOP_RETRY_MS
        };
        self.request_due_ms = self.reception_ms + retry_ms;
        // A node that hears no forwarder sends an empty request, and its target then sends digests.
        if now_ms >= self.heard_ms + *BLACKOUT_MS
            && context.rng.i64(0..100) < *WAKE_PERCENT
            && let Some(target) = self.choose_target(context)
            && self.take_request_token(now_ms, *REQUEST_BURST / 3)
        {
            return Self::transmit_request(context, target, Vec::new(), Subscription::default());
        }
        let wait_ms = if self.get_fading_loss() > 0.15 {
            if self.config.is_ip_radio {
                *FADING_WAIT_MS
            } else {
                *HOP_FADING_WAIT_MS
            }
        } else {
            *WAIT_MS
        };
        let mut deficits = Vec::new();
        for (&slot, state) in self
            .slots
            .iter()
            .filter(|entry| entry.0 * SLOT_MS > now_ms - *LIFETIME_MS)
        {
            let is_overdue = |missing: &&Missing| {
                self.reception_ms
                    >= (missing.first_ms + wait_ms).max(missing.progress_ms + *IDLE_MS)
            };
            deficits.extend(
                state
                    .missing
                    .iter()
                    .filter(is_overdue)
                    .map(|missing| Deficit {
                        slot,
                        id: missing.id,
                        symbol_count: SYMBOL_COUNT - missing.symbol_count,
                    }),
            );
        }
        if deficits.is_empty() {
            self.request_step = 0;
            return;
        }
        let probability = f64::from(1u32 << self.request_step.min(10))
            * (1.0 / *REQUEST_DIVISOR as f64 + self.get_fading_loss() / 2.0);
        self.request_step += 1;
        let is_sender = deficits
            .iter()
            .any(|deficit| self.get_planned_share(deficit.slot) > 0);
        if !is_sender
            && (context.rng.f64() >= probability
                || !self.take_request_token(now_ms, *REQUEST_BURST))
        {
            return;
        }
        let Some(target) = self.choose_target(context) else {
            return;
        };
        self.request_due_ms += retry_ms;
        deficits.truncate(40);
        count_event(
            deficits[0].slot,
            if is_sender {
                "sender_requests"
            } else {
                "requests"
            },
            1,
        );
        trace!(
            self,
            context,
            deficits[0].slot,
            "request to {target} {:04x?}",
            deficits
                .iter()
                .map(|deficit| (deficit.id as u16, deficit.symbol_count))
                .collect::<Vec<_>>()
        );
        Self::transmit_request(context, target, deficits, Subscription::default());
    }

    /// Marks each sender of a slot that has sent no fragment within `FAILURE_MS` of that slot's first fragment.
    pub(super) fn mark_failed_senders(&mut self) {
        let timeout_ms = (*FAILURE_MS as f64 * (1.0 + 2.0 * self.get_fading_loss())) as i64;
        let is_complete = |state: &SlotState| {
            state
                .first_ms
                .is_some_and(|first_ms| self.reception_ms >= first_ms + timeout_ms)
        };
        let Some((slot, state)) = self.slots.iter().rev().find(|entry| is_complete(entry.1)) else {
            return;
        };
        let Some(plan) = self.plans.get(&(slot / *ROUND_SLOTS)) else {
            return;
        };
        for &(sender, _) in plan.shares.iter().filter(|share| {
            self.fragment_ms[share.0] < state.first_ms.unwrap() && self.overheard_ms[share.0] >= 0
        }) {
            self.failed_senders.insert(sender);
        }
    }

    /// The symbols of each bundle of `slot` that this node expects from the plan and from announced subscriptions.
    pub(super) fn estimate_supply(&self, context: &Context<Message>, slot: Slot) -> Option<usize> {
        let (plan, position) = (
            self.plans.get(&(slot / *ROUND_SLOTS))?,
            context.get_position(self.config.unit)?,
        );
        let threshold = 2 + (self.get_fading_loss() * 15.0) as u32;
        let is_in_range = |other: [f64; 2]| {
            (other[0] - position[0]).hypot(other[1] - position[1]) < f64::from(RANGES_M[1])
        };
        let is_available = |sender: Unit| {
            self.overheard_ms[sender] >= 0
                && self.unheard_counts[sender] < threshold
                && !self.failed_senders.contains(sender)
                && context.get_position(sender).is_some_and(is_in_range)
        };
        let planned: usize = plan
            .shares
            .iter()
            .filter(|share| is_available(share.0))
            .map(|share| share.1)
            .sum();
        Some(
            planned
                + self
                    .peers
                    .iter()
                    .filter(|entry| !self.failed_senders.contains(*entry.0))
                    .map(|entry| entry.1.subscription.get_share(slot))
                    .sum::<usize>(),
        )
    }

    /// A crew whose expected supply is below `SYMBOL_COUNT` subscribes to the difference.
    pub(super) fn send_subscription(&mut self, context: &mut Context<Message>) {
        if self.reception_ms < self.subscription_due_ms
            || *SUBSCRIPTION_SLOTS == 0
            || self.config.drones.contains(self.config.unit)
            || self.is_crew_plan
        {
            return;
        }
        self.subscription_due_ms = self.reception_ms + *RETRY_MS;
        self.mark_failed_senders();
        let supply = (self.slot..=self.slot + *SUBSCRIPTION_LEAD_SLOTS)
            .filter_map(|slot| self.estimate_supply(context, slot))
            .min();
        let Some(supply) = supply.filter(|&supply| supply < SYMBOL_COUNT) else {
            self.subscription_step = 0;
            return;
        };
        let probability =
            1.5_f64.powi(self.subscription_step.min(20) as i32) / *REQUEST_DIVISOR as f64;
        self.subscription_step += 1;
        if context.rng.f64() >= probability
            || !self.take_request_token(context.now_ms, *REQUEST_BURST / 2)
        {
            return;
        }
        let Some(target) = self.choose_target(context) else {
            return;
        };
        self.subscription_due_ms += 2 * *RETRY_MS;
        let last_slot = self.slot + *SUBSCRIPTION_SLOTS;
        let announced_count = self.peers.get(&target).map_or(0, |peer| {
            peer.subscription
                .get_share(self.slot + *SUBSCRIPTION_LEAD_SLOTS)
        });
        count_event(self.slot, "subscriptions", 1);
        Self::transmit_request(
            context,
            target,
            Vec::new(),
            Subscription {
                symbol_count: SYMBOL_COUNT - supply + announced_count,
                last_slot,
            },
        );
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

    /// Chooses by rendezvous hash, so that neighbours agree. Recent senders come first, then any overheard drone.
    pub(super) fn choose_target(&self, context: &Context<Message>) -> Option<Unit> {
        let now_ms = context.now_ms;
        let candidates = (0..self.config.unit_count).filter(|&unit| {
            self.overheard_ms[unit] > now_ms - 2500
                && (self.config.drones.contains(unit) || self.peers.contains_key(&unit))
        });
        let plan = self.plans.get(&(self.slot / *ROUND_SLOTS));
        let is_active = |unit: Unit| {
            self.fragment_ms[unit] > self.reception_ms - 600
                && (self.request_step > 0
                    || plan.is_none_or(|plan| plan.get_share(unit) < SYMBOL_COUNT))
        };
        candidates.min_by_key(|&unit| {
            (
                self.failed_senders.contains(unit),
                !self.config.drones.contains(unit),
                !is_active(unit) && self.request_step < 8,
                hash_pair(now_ms as u64 / 250, unit as u64),
            )
        })
    }

    pub(super) fn transmit_request(
        context: &mut Context<Message>,
        target: Unit,
        deficits: Vec<Deficit>,
        subscription: Subscription,
    ) {
        context.transmit(
            14 + 3 * deficits.len(),
            Message::Request {
                target,
                deficits,
                subscription,
            },
            Vec::new(),
        );
    }

    /// Requests every live bundle, and a whole subscription, from a random peer.
    pub(super) fn send_leech_request(&mut self, context: &mut Context<Message>) {
        let Some(target) = context
            .rng
            .choice(self.peers.keys().copied().collect::<Vec<_>>())
        else {
            return;
        };
        let deficits = self.slots.iter().flat_map(|(&slot, state)| {
            state.stored.iter().take(10).map(move |stored| Deficit {
                slot,
                id: stored.item.bundle.id,
                symbol_count: SYMBOL_COUNT,
            })
        });
        Self::transmit_request(
            context,
            target,
            deficits.collect(),
            Subscription {
                symbol_count: SYMBOL_COUNT,
                last_slot: self.slot + *SUBSCRIPTION_SLOTS,
            },
        );
    }
}
