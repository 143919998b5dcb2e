//! Cadence, tick, rounds and proposals.

use super::*;

impl Scheduled {
    /// The least interval between two broadcasts of one node.
    pub(super) fn get_tick_ms(&self) -> i64 {
        (self.plan_size * self.get_airtime_ms(110) * 100.0 / *FRAME_SHARE_PERCENT as f64)
            .max(*MIN_TICK_MS as f64) as i64
    }

    /// The time over which the first attempts of one slot are spread.
    pub(super) fn get_window_ms(&self) -> i64 {
        let spread_percent = if self.config.is_ip_radio || self.signing_cadence > 2 {
            *SPREAD_PERCENT
        } else {
            *HOP_SPREAD_PERCENT
        };
        (self.config.unit_count as f64 / self.signing_cadence.min(4) as f64
            * self.get_airtime_ms(70)) as i64
            * spread_percent
            / 100
    }

    pub(super) fn predict_uplink_percent(&self, cadence: i64) -> f64 {
        self.config.unit_count as f64 * self.get_airtime_ms(66 + cadence as usize) * 1.75 * 100.0
            / (cadence * SLOT_MS) as f64
    }

    pub(super) fn compute_cadence(&self) -> i64 {
        if *CADENCE > 0 {
            return *CADENCE;
        }
        if self.is_crew_plan {
            return 4;
        }
        let predict_percent = |cadence: i64| {
            let send_count =
                1.75 * (1.0 + self.get_fading_loss() * *FADING_COST_PERCENT as f64 / 100.0);
            let data_length = self.config.unit_count as f64
                * (6.0 + 1.25 * cadence as f64)
                * (1.0 + self.plan_size / 40.0)
                * self.plan_size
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
            self.is_crew_plan =
                plan.members.intersection(&self.config.drones).len() * 2 < plan.members.len();
            // Crews without drones may know only part of the chain, so the roster bounds the plan's size from below.
            if self.is_crew_plan {
                self.plan_size = self.plan_size.max(self.config.unit_count as f64 / 12.0);
            }
            self.standby_duties
                .retain(|duty| (duty.0 + 1) * *ROUND_SLOTS > slot - 4);
            let is_own = |standby: &&Standby| {
                standby.units.contains(unit) && self.unheard_counts[standby.member] < 2
            };
            self.standby_duties.extend(
                plan.standbys
                    .iter()
                    .filter(is_own)
                    .map(|standby| (round, standby.clone(), false)),
            );
            count_event(
                round * *ROUND_SLOTS,
                "standbys",
                usize::from(
                    plan.standbys
                        .iter()
                        .any(|standby| standby.level == 0 && standby.units.contains(unit)),
                ),
            );
            plan.members.contains(unit)
        } else {
            let rank =
                hash_pair(round as u64 / 2, unit as u64) % self.config.drones.len().max(1) as u64;
            is_drone
                && (rank as i64) < *FALLBACK_COUNT
                && self.planned_peer_heard_ms < self.start_ms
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
        self.peers.retain(|_, peer| peer.heard_ms > now_ms - 2000);
        if now_ms < self.start_ms + 2 * SLOT_MS && self.own.is_none() && self.duty_rounds.is_empty()
        {
            self.start_round(now_ms, (slot + 1) / *ROUND_SLOTS);
        }
        if (slot + 2) % *ROUND_SLOTS == 0 {
            self.start_round(now_ms, (slot + 2) / *ROUND_SLOTS);
        }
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
            signed_repair_ms: self.repair_ms,
            attempt_repair_ms: 0,
            tagged_repair_ms: 0,
            collector_repair_ms: 0,
            is_acknowledged: false,
            is_clear: false,
        });
    }
}
