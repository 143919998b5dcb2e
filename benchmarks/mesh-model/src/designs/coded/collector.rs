//! Collects uplinks into bundles, and hands them to mergers.

use super::*;

impl Coded {
    pub(super) fn collect_uplink(
        &mut self,
        now_ms: i64,
        bundle: &Rc<Bundle>,
        fix_count: i64,
        attachment: &Option<Attachment>,
        tag_index: usize,
    ) {
        let tick_ms = self.get_tick_ms();
        let collect_ms = self.get_collect_ms();
        let state = self.slots.entry(bundle.slot).or_default();
        let is_primary = tag_index == 0;
        if is_primary {
            state.poll_until_ms = now_ms + *POLL_TICKS * tick_ms;
            if !self.duty_rounds.contains(&(bundle.slot / *ROUND_SLOTS)) {
                self.beacon_until_ms = self.beacon_until_ms.max(now_ms + 1500);
            }
        }
        if state.received.contains(bundle.creator) {
            return;
        }
        if let Some(index) = state
            .uplinks
            .iter()
            .position(|uplink| uplink.bundle.creator == bundle.creator)
        {
            if !is_primary {
                return;
            }
            state.uplinks.remove(index);
        }
        let first_due_ms = (bundle.slot * SLOT_MS + collect_ms - now_ms).min(*BUNDLE_MS);
        let wait_ms = if is_primary {
            first_due_ms.max(*STRAGGLER_TICKS * tick_ms)
        } else {
            first_due_ms.max(*STRAGGLER_TICKS * tick_ms)
                + (*BACKUP_MS - 250).max(6 * tick_ms)
                + 150 * (tag_index as i64 - 1)
        };
        if is_primary {
            state.received.insert(bundle.creator);
        }
        state.uplinks.push(Collected {
            bundle: bundle.clone(),
            fix_count,
            attachment: attachment.clone(),
            is_primary,
            due_ms: if is_primary {
                now_ms
            } else {
                self.reception_ms
            } + wait_ms,
        });
    }

    pub(super) fn bundle_uplinks(&mut self, context: &mut Context<Message>) {
        let mut items = Vec::new();
        for (&slot, state) in self
            .slots
            .iter_mut()
            .filter(|entry| !entry.1.uplinks.is_empty())
        {
            state
                .uplinks
                .retain(|uplink| self.heads[uplink.bundle.creator] < slot);
            let backup_delay_ms = if state.missing.is_empty() {
                0
            } else {
                *BACKUP_WAIT_MS
            };
            let is_due = |uplink: &Collected| {
                if uplink.is_primary {
                    context.now_ms >= uplink.due_ms
                } else {
                    self.reception_ms >= uplink.due_ms + backup_delay_ms
                }
            };
            if !state.uplinks.iter().any(is_due) {
                continue;
            }
            let has_backups = state
                .uplinks
                .iter()
                .any(|uplink| !uplink.is_primary && is_due(uplink));
            // The formula of `Bundle::get_length` in quarter bytes, with each member's own number of fixes.
            let mut quarter_length = 4 * (SIGNATURE_LENGTH + 10);
            let uplinks: Vec<_> = state
                .uplinks
                .extract_if(.., |uplink| {
                    let member_length = 24
                        + 5 * uplink.fix_count as usize
                        + 4 * get_attachment_length(&uplink.attachment);
                    let is_included = (uplink.is_primary
                        || (has_backups && self.reception_ms + 100 >= uplink.due_ms))
                        && quarter_length + member_length <= 4 * *MAX_BUNDLE_LENGTH as usize;
                    if is_included {
                        quarter_length += member_length;
                    }
                    is_included
                })
                .collect();
            let parts: Vec<_> = uplinks.iter().map(|uplink| uplink.bundle.clone()).collect();
            let attachments = Rc::new(
                uplinks
                    .iter()
                    .filter_map(|uplink| Some((uplink.bundle.creator, uplink.attachment.clone()?)))
                    .collect(),
            );
            items.push((
                Item {
                    bundle: context.sum_bundles(&parts),
                    length: quarter_length.div_ceil(4),
                    attachments,
                },
                has_backups,
            ));
        }
        for (item, has_backups) in items {
            trace!(
                self,
                context,
                item.bundle.slot,
                "bundle {:04x} backup {has_backups} of {} {:?}",
                item.bundle.id as u16,
                item.bundle.members.len(),
                item.bundle.members.iter().collect::<Vec<_>>()
            );
            count_event(
                item.bundle.slot,
                if has_backups {
                    "backup_bundles"
                } else if self.is_member(item.bundle.slot) {
                    "member_bundles"
                } else {
                    "other_bundles"
                },
                1,
            );
            count_event(item.bundle.slot, "bytes", item.length);
            self.beacon_until_ms = self.beacon_until_ms.max(context.now_ms + 400);
            let (slot, id) = (item.bundle.slot, item.bundle.id);
            self.store_bundle(context, item);
            if has_backups {
                self.forward_bundle(context, slot, id, true);
            } else {
                self.route_bundle(context, slot, id);
            }
        }
    }

    /// Whether this drone has never overheard a fifth of the drones in nominal range. A first plan has no link reports.
    pub(super) fn has_blocked_links(&self, context: &Context<Message>) -> bool {
        let position = context.get_position(self.config.unit).unwrap();
        let is_in_range = |other: [f64; 2]| {
            (other[0] - position[0]).hypot(other[1] - position[1]) < f64::from(RANGES_M[2]) * 0.95
        };
        let neighbors: Vec<_> = self
            .config
            .drones
            .iter()
            .filter(|&drone| context.get_position(drone).is_some_and(is_in_range))
            .collect();
        5 * neighbors
            .iter()
            .filter(|&&drone| self.overheard_ms[drone] < 0)
            .count()
            > neighbors.len()
    }

    /// Hands a stored bundle to the first usable merger of the plan, or else starts to forward it.
    pub(super) fn route_bundle(&mut self, context: &mut Context<Message>, slot: Slot, id: u64) {
        let (now_ms, unit) = (context.now_ms, self.config.unit);
        let threshold = 2 + (self.get_fading_loss() * 15.0) as u32;
        let is_usable = |&merger: &Unit| {
            merger == unit
                || (self.overheard_ms[merger] >= 0
                    && self.unheard_counts[merger] < threshold
                    && !self.failed_mergers.contains(merger))
        };
        // A merger is a single point of failure, so it is used only where each further bundle is expensive.
        let is_merge_needed = |plan: &&Rc<Plan>| {
            plan.members.len() >= *MERGE_MEMBER_COUNT as usize
                || self.get_fading_loss() > 0.15
                || (now_ms < self.start_ms + *MERGE_UPTIME_MS && self.has_blocked_links(context))
        };
        let plan = self
            .plans
            .get(&(slot / *ROUND_SLOTS))
            .filter(is_merge_needed)
            .filter(|_| now_ms < slot * SLOT_MS + *DIRECT_MS);
        let Some(merger) = plan.and_then(|plan| plan.mergers.iter().copied().find(is_usable))
        else {
            return self.forward_bundle(context, slot, id, true);
        };
        let first_ms = slot * SLOT_MS
            + self.get_collect_ms()
            + if self.config.is_ip_radio {
                *MERGE_DELAY_MS
            } else {
                *HOP_MERGE_DELAY_MS
            };
        self.merging_until_ms = now_ms + *LIFETIME_MS;
        let state = self.slots.get_mut(&slot).unwrap();
        let stored = state.find_stored(id).unwrap();
        if merger == unit {
            let item = stored.item.clone();
            if state.unmerged.is_empty() {
                state.merge_due_ms = (first_ms
                    + ((now_ms - first_ms).max(0) + *MERGE_PERIOD_MS - 1) / *MERGE_PERIOD_MS
                        * *MERGE_PERIOD_MS)
                    .min(slot * SLOT_MS + *DIRECT_MS);
            }
            state.unmerged.push(item);
        } else {
            stored.handover = Some(Handover {
                merger,
                start_ms: self.reception_ms,
                retry_ms: i64::MAX,
                is_acknowledged: false,
            });
            (
                stored.pending_count,
                stored.share,
                stored.due_ms,
                self.has_pending_symbols,
            ) = (SYMBOL_COUNT, SYMBOL_COUNT, now_ms, true);
        }
    }

    /// Repeats, ends or reroutes each handover.
    pub(super) fn check_handovers(&mut self, context: &mut Context<Message>) {
        let mut expired = Vec::new();
        for (&slot, state) in &mut self.slots {
            let hold_ms = *MERGE_HOLD_MS
                + if state.missing.is_empty() {
                    0
                } else {
                    *BACKUP_WAIT_MS
                };
            for stored in &mut state.stored {
                let Some(handover) = &mut stored.handover else {
                    continue;
                };
                if stored
                    .item
                    .bundle
                    .members
                    .difference(&state.forwarded)
                    .is_empty()
                {
                    (stored.handover, stored.pending_count, stored.share) = (None, 0, 0);
                } else if self.reception_ms
                    >= handover.start_ms
                        + if handover.is_acknowledged {
                            hold_ms
                        } else {
                            *MERGE_TIMEOUT_MS
                        }
                {
                    self.failed_mergers.insert(handover.merger);
                    (stored.handover, stored.pending_count, stored.share) = (None, 0, 0);
                    expired.push((slot, stored.item.bundle.id));
                } else if !handover.is_acknowledged && self.reception_ms >= handover.retry_ms {
                    (
                        handover.retry_ms,
                        stored.pending_count,
                        self.has_pending_symbols,
                    ) = (i64::MAX, SYMBOL_COUNT, true);
                }
            }
        }
        for (slot, id) in expired {
            count_event(slot, "handover_timeouts", 1);
            self.route_bundle(context, slot, id);
        }
    }

    /// Sums the due bundles of each slot into as few bundles as their common members allow.
    pub(super) fn merge_bundles(&mut self, context: &mut Context<Message>) {
        let mut groups: Vec<Vec<Item>> = Vec::new();
        for state in self
            .slots
            .values_mut()
            .filter(|state| context.now_ms >= state.merge_due_ms)
        {
            let mut covered = state.forwarded;
            for item in state.unmerged.drain(..) {
                let bundle = item.bundle.clone();
                if bundle.members.difference(&covered).is_empty() {
                    continue;
                }
                covered = covered.union(&bundle.members);
                let is_compatible = |other: &Item| {
                    other.bundle.slot == bundle.slot
                        && other
                            .bundle
                            .members
                            .intersection(&bundle.members)
                            .is_empty()
                };
                let has_space = |group: &[Item]| {
                    group.iter().map(|other| other.length).sum::<usize>() + item.length
                        <= MAX_MERGED_LENGTH
                };
                match groups
                    .iter_mut()
                    .find(|group| group.iter().all(is_compatible) && has_space(group))
                {
                    Some(group) => group.push(item),
                    None => groups.push(vec![item]),
                }
            }
        }
        for group in groups {
            let bundle = context.sum_bundles(
                &group
                    .iter()
                    .map(|item| item.bundle.clone())
                    .collect::<Vec<_>>(),
            );
            let length = group.iter().map(|item| item.length).sum::<usize>()
                - (group.len() - 1) * (SIGNATURE_LENGTH + 10);
            let attachments = Rc::new(
                group
                    .iter()
                    .flat_map(|item| item.attachments.iter().cloned())
                    .collect(),
            );
            let (slot, id) = (bundle.slot, bundle.id);
            trace!(
                self,
                context,
                slot,
                "merges {} into {:04x} length {length}",
                group.len(),
                id as u16
            );
            self.store_bundle(
                context,
                Item {
                    bundle,
                    length,
                    attachments,
                },
            );
            self.forward_bundle(context, slot, id, true);
        }
    }

    /// Queues this node's share of a stored bundle, or all of it if `is_source`, unless other bundles carry its members.
    pub(super) fn forward_bundle(
        &mut self,
        context: &mut Context<Message>,
        slot: Slot,
        id: u64,
        is_source: bool,
    ) {
        let share = if is_source {
            SYMBOL_COUNT
        } else {
            (self.get_planned_share(slot) + self.subscription.get_share(slot)).min(SYMBOL_COUNT)
        };
        let (repeat_factor, is_member) = (self.get_repeat_factor(), self.is_member(slot));
        let has_spare = self
            .plans
            .get(&(slot / *ROUND_SLOTS))
            .is_some_and(|plan| plan.has_spare)
            && self.get_fading_loss() < 0.15;
        let is_subscribed = self.subscription.get_share(slot) > 0;
        let state = self.slots.get_mut(&slot).unwrap();
        let members = state.find_stored(id).unwrap().item.bundle.members;
        if members.difference(&state.forwarded).is_empty() {
            return;
        }
        state.forwarded = state.forwarded.union(&members);
        let stored = state.find_stored(id).unwrap();
        if is_source {
            count_event(slot, "sources", 1);
            count_event(slot, "source_bytes", stored.item.length);
        }
        // Members send a small bundle whole, in place of a beacon. Without a spare, other senders defer their share.
        let is_small = stored.item.length <= *SMALL_BUNDLE_LENGTH as usize;
        let is_whole = is_small && (is_member || is_source || is_subscribed);
        let share = if is_whole { SYMBOL_COUNT } else { share };
        (
            stored.is_forwarded,
            stored.received_ms,
            stored.handover,
            stored.share,
            stored.pending_count,
        ) = (true, self.reception_ms, None, share, share);
        if share == 0 {
            return;
        }
        stored.is_deferred = is_small && !is_whole && !has_spare;
        stored.repeat_count = (repeat_factor.powf(if is_whole {
            *SMALL_REPEAT_PERCENT as f64 / 100.0
        } else {
            1.0
        }) + context.rng.f64()) as usize
            - 1;
        stored.due_ms = context.now_ms + if is_source { 0 } else { *BATCH_MS };
        self.has_pending_symbols = true;
    }
}
