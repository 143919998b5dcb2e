//! An origin's uplink and its repeats.

use super::*;

impl Scheduled {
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

    /// The collector first, and then the backups.
    pub(super) fn choose_tags(&self, context: &Context<Message>, own: &OwnUpdate) -> Vec<Unit> {
        let (round, position) = (
            own.bundle.slot / *ROUND_SLOTS,
            self.sector_centroid
                .unwrap_or(context.get_position(self.config.unit).unwrap()),
        );
        let get_distance = |unit| {
            context.get_position(unit).map_or(i64::MAX, |other| {
                (other[0] - position[0]).hypot(other[1] - position[1]) as i64
            })
        };
        let absence_ms = 320 * self.get_tick_ms().max(40) / 40;
        let is_usable = |(unit, peer): &(&Unit, &Peer)| {
            peer.repair_ms > self.repair_ms - PEER_TIMEOUT_MS.max(2 * absence_ms)
                && !own.failed_collectors.contains(unit)
        };
        let candidates = self.peers.iter().filter(is_usable).map(|(&unit, peer)| {
            let is_absent = self.repair_ms > peer.repair_ms + absence_ms * 3 / 2;
            (
                is_absent,
                !self.config.drones.contains(unit),
                !peer.duty_rounds.contains(&round),
                get_distance(unit),
                unit,
            )
        });
        let own_candidate = self.is_member(own.bundle.slot).then(|| {
            (
                false,
                !self.config.drones.contains(self.config.unit),
                false,
                get_distance(self.config.unit),
                self.config.unit,
            )
        });
        let mut tags: Vec<_> = candidates
            .chain(own_candidate)
            .min()
            .map(|candidate| candidate.4)
            .into_iter()
            .collect();
        // A backup near the origin is in range of the collector, so it can overhear the bundle.
        let own_position = context.get_position(self.config.unit).unwrap();
        let is_far = |unit| {
            context.get_position(unit).is_some_and(|other| {
                (other[0] - own_position[0]).hypot(other[1] - own_position[1])
                    > f64::from(RANGES_M[1]) * 0.97
            })
        };
        while tags.len() < *TAG_COUNT as usize {
            let is_neighbor = |&unit: &Unit| {
                self.overheard_ms[unit] > context.now_ms - 5 * SLOT_MS.max(self.cadence * 125)
                    && !tags.contains(&unit)
                    && !own.failed_collectors.contains(&unit)
            };
            let rank_neighbor = |&unit: &Unit| {
                (
                    !self.config.drones.contains(unit),
                    is_far(unit),
                    hash_pair(own.bundle.slot as u64 / 4, unit as u64),
                )
            };
            let Some(neighbor) = (0..self.config.unit_count)
                .filter(is_neighbor)
                .min_by_key(rank_neighbor)
            else {
                break;
            };
            tags.push(neighbor);
        }
        tags
    }

    pub(super) fn schedule_repeat(own: &mut OwnUpdate, now_ms: i64, repair_ms: i64) {
        let step = own
            .attempt_count
            .max(((repair_ms - own.signed_repair_ms) / 130) as usize);
        (own.due_ms, own.copy_count) = (
            now_ms,
            (1 << step.saturating_sub(*COPY_SHIFT as usize).min(2)),
        );
    }

    pub(super) fn send_uplink(&mut self, context: &mut Context<Message>) {
        let (now_ms, repair_ms, unit) = (context.now_ms, self.repair_ms, self.config.unit);
        let silence_ms =
            *SILENCE_MS * self.get_tick_ms().max(40) / 40 + self.transit.get_round_trip_ms();
        let is_air_timely = now_ms < self.heard_ms + 200 && self.worst_queueing.1 <= *TIMELY_MS;
        let Some(own) = &mut self.own else { return };
        let slot = own.bundle.slot;
        if self.heads[unit] >= slot || now_ms > slot * SLOT_MS + *UPLINK_LIFETIME_MS {
            return;
        }
        if own.copy_count == 0 && !own.tags.is_empty() && context.queue_depth.unwrap_or(0) == 0 {
            let is_urgent = repair_ms >= own.signed_repair_ms + *URGENT_MS
                && self.config.is_ip_radio
                && now_ms < self.heard_ms + *BLACKOUT_MS;
            let is_silent = !own.is_acknowledged
                && repair_ms
                    >= if is_urgent {
                        own.attempt_repair_ms + *URGENT_SILENCE_MS
                    } else {
                        own.attempt_repair_ms.max(own.collector_repair_ms) + silence_ms
                    };
            let is_unbundled = repair_ms >= own.tagged_repair_ms + RESEND_MS.max(5 * silence_ms)
                && self
                    .slots
                    .get(&slot)
                    .is_none_or(|state| state.missing.is_empty());
            if is_unbundled
                || (is_silent
                    && repair_ms
                        >= own.collector_repair_ms + silence_ms * *ABSENCE_MS / *SILENCE_MS)
            {
                own.failed_collectors.push(own.tags[0]);
                own.tags.clear();
                own.is_acknowledged = false;
            }
            if (is_silent && !own.is_clear) || own.tags.is_empty() {
                (own.due_ms, own.copy_count) = (
                    now_ms + context.rng.i64(0..20),
                    if is_urgent { 2 } else { 1 },
                );
            }
        }
        if own.copy_count == 0
            || own.due_ms > now_ms
            || (self.uplink_tokens < 1.0 && !is_air_timely)
        {
            return;
        }
        self.uplink_tokens = (self.uplink_tokens - 1.0).max(0.0);
        count_event(slot, "uplinks", 1);
        let mut own = self.own.take().unwrap();
        if own.tags.is_empty() {
            own.tags = self.choose_tags(context, &own);
            (own.tagged_repair_ms, own.collector_repair_ms) = (repair_ms, repair_ms);
        }
        (
            own.copy_count,
            own.due_ms,
            own.sent_ms,
            own.attempt_repair_ms,
        ) = (own.copy_count - 1, now_ms + 15, now_ms, repair_ms);
        own.is_clear = false;
        own.attempt_count += usize::from(own.copy_count == 0);
        trace!(
            self,
            context, slot, "uplink to {:?} attempt {}", own.tags, own.attempt_count
        );
        if own.tags.first() == Some(&unit) {
            own.is_acknowledged = true;
            self.collect_uplink(now_ms, &own.bundle, own.fix_count, &own.attachment, 0);
        }
        let length = 62
            + own.fix_count as usize
            + 4 * own.tags.len().saturating_sub(1)
            + get_attachment_length(&own.attachment);
        context.transmit(
            length,
            Message::Uplink {
                tags: own.tags.clone(),
                fix_count: own.fix_count,
                attachment: own.attachment.clone(),
            },
            vec![own.bundle.clone()],
        );
        self.own = Some(own);
    }

    pub(super) fn check_poll(
        &mut self,
        context: &mut Context<Message>,
        sender: Unit,
        broadcast: &Broadcast,
    ) {
        let (now_ms, queueing_ms) = (
            context.now_ms,
            self.get_queueing_ms(context.now_ms, broadcast)
                .max(self.transit.get_round_trip_ms() / 2),
        );
        let Some(own) = self.own.as_mut().filter(|own| {
            own.tags
                .first()
                .is_none_or(|&collector| collector == sender)
                && !own.is_acknowledged
        }) else {
            return;
        };
        own.collector_repair_ms = self.repair_ms;
        if broadcast
            .polls
            .iter()
            .any(|poll| poll.0 == own.bundle.slot && poll.1.contains(self.config.unit))
        {
            (own.is_acknowledged, own.copy_count) = (true, 0);
        } else if !broadcast.is_poll_omitted
            && own.copy_count == 0
            && now_ms >= own.sent_ms + *GUARD_MS + 2 * queueing_ms
            && context.queue_depth.unwrap_or(0) == 0
        {
            Self::schedule_repeat(
                own,
                now_ms
                    + (*REPEAT_SPREAD_MS as f64 * (self.config.unit as f64 * 0.618_034).fract())
                        as i64,
                self.repair_ms,
            );
        }
    }
}
