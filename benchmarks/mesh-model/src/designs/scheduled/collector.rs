//! Collects uplinks into bundles, as a collector or as a backup.

use super::*;

impl Scheduled {
    pub(super) fn collect_uplink(
        &mut self,
        now_ms: i64,
        bundle: &Rc<Bundle>,
        fix_count: i64,
        attachment: &Option<Attachment>,
        tag_index: usize,
    ) {
        let tick_ms = self.get_tick_ms();
        let collect_ms = self.get_window_ms()
            + if self.config.is_ip_radio {
                *COLLECT_TICKS * tick_ms + self.transit.get_round_trip_ms() / 2
            } else {
                *HOP_COLLECT_MS
            };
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
                + self.transit.get_round_trip_ms()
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
            due_ms: if is_primary { now_ms } else { self.repair_ms } + wait_ms,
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
                    self.repair_ms >= uplink.due_ms + backup_delay_ms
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
                        || (has_backups && self.repair_ms + 100 >= uplink.due_ms))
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
            self.accept_bundle(context, item);
        }
    }
}
