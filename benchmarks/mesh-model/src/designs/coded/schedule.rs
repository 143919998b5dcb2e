//! Timing, cadence, rounds and slots.

use super::*;

impl Coded {
    pub(super) fn is_member(&self, slot: Slot) -> bool {
        self.duty_rounds.contains(&(slot / *ROUND_SLOTS))
    }
    pub(super) fn get_airtime_ms(&self, length: usize) -> f64 {
        (length + self.config.frame_overhead) as f64 * 1000.0 / self.config.bytes_per_second
    }

    /// The share of frames that this node misses although another node receives them.
    pub(super) fn get_fading_loss(&self) -> f64 {
        (self.fading_counts.0 / self.fading_counts.1 - 0.02).clamp(0.0, 0.45)
    }
    pub(super) fn get_repeat_factor(&self) -> f64 {
        (1.0 - self.get_fading_loss()).powf(-*REPEAT_EXPONENT_PERCENT as f64 / 100.0)
    }

    pub(super) fn get_planned_share(&self, slot: Slot) -> usize {
        let round = slot / *ROUND_SLOTS;
        if self.fallback_rounds.contains(&round) {
            SYMBOL_COUNT
        } else {
            self.plans
                .get(&round)
                .map_or(0, |plan| plan.get_share(self.config.unit))
        }
    }

    /// The least interval between two broadcasts of one node.
    pub(super) fn get_tick_ms(&self) -> i64 {
        (self.plan_size.min(*TICK_MEMBER_LIMIT as f64) * self.get_airtime_ms(110) * 100.0
            / *FRAME_SHARE_PERCENT as f64)
            .max(*MIN_TICK_MS as f64) as i64
    }

    /// The time over which the first attempts of one slot are spread.
    pub(super) fn get_window_ms(&self) -> i64 {
        let spread_percent = if self.config.is_ip_radio {
            *SPREAD_PERCENT
        } else {
            *HOP_SPREAD_PERCENT
        };
        (self.config.unit_count as f64 / self.signing_cadence.min(4) as f64
            * self.get_airtime_ms(70)) as i64
            * spread_percent
            / 100
    }

    /// The time from the start of a slot to its first bundles.
    pub(super) fn get_collect_ms(&self) -> i64 {
        self.get_window_ms()
            + if self.config.is_ip_radio {
                *COLLECT_TICKS * self.get_tick_ms()
            } else {
                *HOP_COLLECT_MS
            }
    }

    pub(super) fn predict_uplink_percent(&self, cadence: i64) -> f64 {
        self.config.unit_count as f64 * self.get_airtime_ms(66 + cadence as usize) * 1.75 * 100.0
            / (cadence * SLOT_MS) as f64
    }

    pub(super) fn compute_cadence(&self) -> i64 {
        if *CADENCE > 0 {
            return *CADENCE;
        }
        let predict_percent = |cadence: i64| {
            let send_count =
                1.75 * (1.0 + self.get_fading_loss() * *FADING_COST_PERCENT as f64 / 100.0);
            let data_length = self.config.unit_count as f64
                * (6.0 + 1.25 * cadence as f64)
                * 1.3
                * self.copy_count
                * send_count;
            self.predict_uplink_percent(cadence)
                + data_length * 1e5 / self.config.bytes_per_second / (cadence * SLOT_MS) as f64
                + *FRAME_SHARE_PERCENT as f64
        };
        let load_percent = if self.config.is_ip_radio {
            *LOAD_PERCENT
        } else {
            *HOP_LOAD_PERCENT
        };
        let get_limit = |cadence: i64| {
            (if cadence < 4 { load_percent } else { 115 }
                - if cadence < self.cadence { 4 } else { 0 }) as f64
        };
        (1..12)
            .find(|&cadence| predict_percent(cadence) <= get_limit(cadence))
            .unwrap_or(12)
    }

    /// The time from a frame's submission to its receipt, as far as it exceeds the clock error and the processing time.
    pub(super) fn get_queueing_ms(&self, now_ms: i64, broadcast: &Broadcast) -> i64 {
        (now_ms + self.clock_error_ms - broadcast.sent_ms - *SLACK_MS).max(0)
    }

    pub(super) fn create_link_report(
        &mut self,
        context: &mut Context<Message>,
    ) -> Option<LinkReport> {
        let (unit, drones) = (self.config.unit, &self.config.drones);
        if drones.contains(unit) || self.slot < self.report_slot {
            return None;
        }
        let position = context.get_position(unit)?;
        let is_in_range = |other: [f64; 2]| {
            (other[0] - position[0]).hypot(other[1] - position[1]) < f64::from(RANGES_M[1]) * 0.99
        };
        let threshold = 2 + (self.get_fading_loss() * 15.0) as u32;
        let is_blocked = |&drone: &Unit| {
            self.unheard_counts[drone] + u32::from(self.overheard_ms[drone] < 0) >= threshold
                && context.get_position(drone).is_some_and(is_in_range)
        };
        let report: LinkReport = Rc::new(drones.iter().filter(is_blocked).take(24).collect());
        let previous = &self.snapshot.entries[unit].report;
        if report.iter().all(|drone| previous.contains(drone))
            && (previous.is_empty() || self.slot < self.report_slot + 30)
        {
            return None;
        }
        self.report_slot = self.slot + context.rng.i64(2..6);
        Some(report)
    }

    pub(super) fn update_snapshot(&mut self, last_slot: Slot) {
        for (origin, fix_slot, position, report) in
            self.recent_fixes.extract_if(.., |fix| fix.1 <= last_slot)
        {
            let report = report.unwrap_or_else(|| self.snapshot.entries[origin].report.clone());
            self.snapshot.set_entry(
                origin,
                Entry {
                    slot: fix_slot,
                    position,
                    report,
                },
            );
        }
    }

    pub(super) fn get_own_plan(&self, now_ms: i64, round: i64) -> Rc<Plan> {
        let live_slot_count = if now_ms < self.start_ms + 2 * *PLAN_UPTIME_MS {
            2 * *START_CADENCE
        } else {
            LIVE_SLOTS.max(self.signing_cadence + 2)
        };
        get_plan(&self.snapshot, &self.config.drones, round, live_slot_count)
    }

    /// A few drones, chosen from the roster, attach the best proposal that they know, or else their own plan.
    pub(super) fn create_proposal(&mut self, now_ms: i64) -> Option<Rc<Proposal>> {
        let (unit, round) = (
            self.config.unit,
            (self.slot + *PROPOSAL_LEAD_SLOTS) / *ROUND_SLOTS,
        );
        let hash = hash_pair(!round as u64, unit as u64);
        let is_proposer = self.config.drones.contains(unit)
            && hash % (self.config.drones.len() as u64) < *PROPOSER_COUNT as u64;
        if !is_proposer || self.slot + 4 > round * *ROUND_SLOTS || !self.has_plan(now_ms) {
            return None;
        }
        if let Some(proposal) = self.proposals.get(&round) {
            return Some(proposal.clone());
        }
        self.update_snapshot(self.slot);
        Some(Rc::new(Proposal {
            round,
            rank: (self.slot, hash),
            plan: self.get_own_plan(now_ms, round),
        }))
        .filter(|proposal| proposal.plan.members.len() <= 40)
    }

    pub(super) fn start_round(&mut self, now_ms: i64, round: i64) {
        let (unit, slot) = (self.config.unit, self.slot);
        self.update_snapshot(slot - *SNAPSHOT_LAG_SLOTS);
        self.proposals.retain(|&other, _| other >= round);
        let is_drone = self.config.drones.contains(unit);
        let proposed = self
            .proposals
            .get(&round)
            .map(|proposal| proposal.plan.clone());
        // A crew that hears drones forwards only by a proposal, so an incomplete picture cannot add crews to the plan.
        let may_compute =
            self.has_plan(now_ms) && (is_drone || self.drone_broadcast_ms < now_ms - 2000);
        count_event(
            round * *ROUND_SLOTS,
            "own_plans",
            usize::from(proposed.is_none() && may_compute),
        );
        let plan = proposed.or_else(|| may_compute.then(|| self.get_own_plan(now_ms, round)));
        self.duty_rounds
            .retain(|&other| (other + 1) * *ROUND_SLOTS > slot - 6);
        let is_member = if let Some(plan) = plan {
            self.plan_size += (plan.members.len().max(6) as f64 - self.plan_size)
                * if plan.members.len().abs_diff(self.plan_size as usize) > 3 {
                    1.0
                } else {
                    0.3
                };
            self.is_crew_plan = plan.members.len() > 30;
            self.copy_count = plan.count_copies();
            self.plans.retain(|&other, _| other >= round - 2);
            self.plans.insert(round, plan.clone());
            plan.members.contains(unit)
        } else {
            let rank =
                hash_pair(round as u64 / 2, unit as u64) % self.config.drones.len().max(1) as u64;
            let is_member = is_drone
                && (rank as i64) < *FALLBACK_COUNT
                && self.planned_peer_heard_ms < self.start_ms;
            if is_member {
                self.fallback_rounds.push(round);
            }
            is_member
        };
        if is_member {
            self.duty_rounds.push(round);
        }
        if self.has_plan(now_ms) {
            self.cadence = self.compute_cadence();
        }
    }

    pub(super) fn has_plan(&self, now_ms: i64) -> bool {
        now_ms >= self.start_ms + *PLAN_UPTIME_MS
    }

    pub(super) fn start_slot(&mut self, context: &mut Context<Message>) {
        let (slot, now_ms, unit) = (self.slot, context.now_ms, self.config.unit);
        self.slots
            .retain(|&other, _| other * SLOT_MS > now_ms - *LIFETIME_MS - SLOT_MS);
        self.peers
            .retain(|&other, _| self.overheard_ms[other] > now_ms - 2000);
        self.failed_mergers = self
            .failed_mergers
            .iter()
            .filter(|merger| {
                self.plans
                    .range((slot - 2) / *ROUND_SLOTS..)
                    .any(|plan| plan.1.mergers.contains(merger))
            })
            .collect();
        // A mark lasts while the sender stays in the plan.
        self.failed_senders = self
            .failed_senders
            .iter()
            .filter(|&sender| {
                self.plans
                    .range((slot - 2) / *ROUND_SLOTS..)
                    .any(|plan| plan.1.get_share(sender) > 0)
            })
            .collect();
        if now_ms < self.start_ms + 2 * SLOT_MS && self.own.is_none() && self.duty_rounds.is_empty()
        {
            self.start_round(now_ms, (slot + 1) / *ROUND_SLOTS);
        }
        if (slot + 2) % *ROUND_SLOTS == 0 {
            self.start_round(now_ms, (slot + 2) / *ROUND_SLOTS);
        }
        count_event(
            slot,
            "senders",
            usize::from(self.get_planned_share(slot) > 0),
        );
        count_event(slot, "planned_symbols", self.get_planned_share(slot));
        count_event(
            slot,
            "subscribed_symbols",
            self.subscription.get_share(slot),
        );
        count_event(slot, "members", usize::from(self.is_member(slot)));
        if let Some(counts) =
            STATISTICS.with_borrow_mut(|statistics| statistics.remove(&(slot - 6)))
        {
            eprintln!(
                "slot {} {counts:?} fading {:.2} cadence {} plan {:.1}",
                slot - 6,
                self.get_fading_loss(),
                self.cadence,
                self.plan_size
            );
        }
        self.uplink_tokens = (self.uplink_tokens
            + *UPLINK_RATE_PERCENT as f64 / 100.0 / self.signing_cadence as f64)
            .min(*UPLINK_BURST as f64);
        let is_drone_heard = self.drone_broadcast_ms >= now_ms - 2000;
        let voters = self
            .peers
            .iter()
            .filter(|entry| !is_drone_heard || self.config.drones.contains(*entry.0));
        let own_vote =
            (!is_drone_heard || self.config.drones.contains(unit)).then_some(self.cadence);
        let mut cadences: Vec<_> = voters
            .map(|entry| entry.1.cadence)
            .chain(own_vote)
            .collect();
        if cadences.is_empty() {
            cadences.push(self.signing_cadence);
        }
        cadences.sort_unstable();
        let cadence = cadences[(cadences.len() - 1) / 2];
        if cadence != self.signing_cadence || (slot + 2) % *ROUND_SLOTS == 0 {
            let sector = self
                .snapshot
                .find_sector(unit, cadence)
                .filter(|_| *USE_SECTORS > 0 && self.has_plan(now_ms));
            self.phase = sector.map_or(unit as i64 % cadence, |sector| sector.0);
            self.sector_centroid = sector
                .filter(|_| *USE_CENTROID > 0)
                .map(|sector| sector.1.map(f64::from));
            self.signing_cadence = cadence;
        }
        let is_in_phase = slot % cadence == self.phase
            && self.own.is_some()
            && (self.has_plan(now_ms) || cadence < *START_CADENCE);
        if slot < self.signing_slot && !is_in_phase {
            return;
        }
        count_event(slot, "signed", 1);
        self.signing_slot = slot
            + if self.has_plan(now_ms) || cadence < *START_CADENCE {
                cadence
            } else {
                2 * cadence
            };
        let window_ms = self.get_window_ms() as f64;
        let offset_ms = (window_ms * (unit as f64 * 0.618_034).fract()) as i64;
        self.own = Some(OwnUpdate {
            bundle: context.sign_update(),
            fix_count: self
                .own
                .as_ref()
                .map_or(1, |own| (slot - own.bundle.slot).min(cadence.max(4))),
            attachment: self
                .create_link_report(context)
                .map(Attachment::Links)
                .or_else(|| self.create_proposal(now_ms).map(Attachment::Proposal)),
            tags: Vec::new(),
            failed_collectors: Vec::new(),
            due_ms: slot * SLOT_MS + offset_ms,
            copy_count: 1,
            attempt_count: 0,
            sent_ms: 0,
            signed_reception_ms: self.reception_ms,
            attempt_reception_ms: 0,
            tagged_reception_ms: 0,
            collector_reception_ms: 0,
            is_acknowledged: false,
        });
    }
}
