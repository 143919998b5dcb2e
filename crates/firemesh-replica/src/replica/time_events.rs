//! Feeds the clock, publishes its interval, and keeps the held updates' ages true when it jumps.

use firemesh_clock::{AgeOffset, OffsetSource, Time, TimeChange};
use firemesh_log::Run;
use firemesh_types::{FeedEvent, GnssEpoch, Monotonic, Slot, UnitId, UnitKind, UnixMs};

use super::Replica;
use crate::Output;
use crate::parameters::LIVE_MS;
use crate::timing::Timing;

/// Older jumps back can no longer be undone in the history.
const MAX_STEP_COUNT: usize = 16;

impl Replica {
    /// `read_at` is when the driver read the epoch from the receiver.
    pub fn observe_epoch(
        &mut self,
        now: Monotonic,
        read_at: Monotonic,
        epoch: &GnssEpoch,
        outputs: &mut Vec<Output>,
    ) -> Option<TimeChange> {
        self.own_log.store_fix(read_at, epoch);
        match epoch.fix {
            Some(_) => self.clock.observe_epoch(read_at, epoch.time_ms),
            None => (self.clock).observe_epoch_without_fix(read_at, epoch.time_ms),
        }
        let change = self.update_time(now, outputs);
        if let Some(base) = self.clock.get_gnss_time_base() {
            self.own_log.observe_epoch(base, read_at, epoch);
        }
        change
    }

    pub fn set_host_clock(&mut self, now: Monotonic, monotonic_id: [u8; 16], wall_ms: UnixMs) {
        self.own_log.set_monotonic_clock(monotonic_id, now);
        self.clock.set_host_clock(now, monotonic_id, wall_ms);
    }

    /// Call it after showing a live run that has come over the air.
    pub fn observe_live_run(&mut self, now: Monotonic, run: &Run, outputs: &mut Vec<Output>) {
        let (unit, update) = (run.certificate.key.unit, run.head().update());
        if let Some(fix) = update.report.fix.filter(|_| update.report.has_fix) {
            let is_measured = run.certificate.kind != UnitKind::Repeater;
            self.clock.observe_fix(now, unit, fix.time_ms, is_measured);
        }
        let lead_ms = self.clock.get_lead_ms(now, unit);
        self.picture.set_lead(unit, update.slot, lead_ms, outputs);
    }

    /// Takes the age offset, in slots, with which a neighbour has sent a silent run.
    pub fn report_age_offset(&mut self, run: &Run, slot_count: Slot, outputs: &mut Vec<Output>) {
        let (unit, offset_ms) = (
            run.certificate.key.unit,
            self.get_incident().to_start_ms(slot_count),
        );
        (self.picture.age_offsets).add_report((unit, run.head().slot()), offset_ms);
        self.picture.publish_age_offset(unit, outputs);
    }

    /// Returns the age offset of the unit's update in `slot`. It rounds up, so it lowers no age.
    pub fn count_offset_slots(&self, unit: UnitId, slot: Slot) -> Slot {
        let offset_ms = self.picture.age_offsets.get_offset_ms((unit, slot));
        Timing::new(self.get_incident()).count_slots(offset_ms)
    }

    /// Applies what the clock has observed. The caller passes the change on to the heads and the links.
    pub fn update_time(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Option<TimeChange> {
        let change = self.clock.update(now);
        if let Some((base, bound)) = self.clock.get_interval(now) {
            let previous = self.published_interval.replace((base, bound));
            if previous.is_none_or(|(_, previous)| previous != bound) {
                outputs.push(Output::Feed(FeedEvent::TimeBoundSet(bound)));
            }
            if previous.is_none_or(|(previous, _)| previous != base) {
                outputs.push(Output::Feed(FeedEvent::TimeSet(base)));
            }
        }
        self.picture
            .set_first_safe_slot(self.clock.get_first_new_slot()?);
        self.apply_jump(now, change?, outputs);
        change
    }

    /// Removes the history whose slots have not come, once neighbours confirm the time.
    pub fn remove_future_history(&mut self, time: Time, outputs: &mut Vec<Output>) {
        if self.clock.is_time_confirmed() && self.clock.has_agreement() && !self.clock.has_dissent()
        {
            let future_slot = time.slot + 2 + Timing::new(self.get_incident()).count_slots(LIVE_MS);
            let correction_slot = self.steps_back.last().map_or(time.slot, |(slot, _)| *slot);
            (self.history).remove_from(future_slot, correction_slot, outputs);
        }
    }

    /// Closes the open range of `passed_slots` at a jump, also at one between two boots, and opens the next.
    fn record_passed_slots(&mut self, change: TimeChange) {
        let incident = &self.identity.incident;
        let abandoned_ms = match (change.step_ms, change.age_step) {
            (Some(step_ms), _) => Some(change.now_ms - step_ms),
            (None, step) => (step.zip(self.stored_heads.record.as_ref())).map(|(step, record)| {
                (change.now_ms.saturating_add(step.back_ms)).min(record.get_max_time_ms())
            }),
        };
        if let Some(range) = self.passed_slots.last_mut() {
            let Some(abandoned_ms) = abandoned_ms else {
                return;
            };
            // A neighbour's time may have been ahead of the node's.
            range.end = incident.to_slot(abandoned_ms.saturating_add(LIVE_MS));
        }
        (self.passed_slots).drain(..self.passed_slots.len().saturating_sub(MAX_STEP_COUNT));
        let first_slot = incident.to_slot(change.now_ms - LIVE_MS);
        self.passed_slots.push(first_slot..first_slot);
    }

    fn apply_jump(&mut self, now: Monotonic, change: TimeChange, outputs: &mut Vec<Output>) {
        let slot = self.get_incident().to_slot(change.now_ms);
        self.record_passed_slots(change);
        // The signer still never reuses the slots that it has signed.
        if change.has_stepped_back && change.step_ms.is_some() {
            self.own_log.abandon_future();
        }
        let Some(step) = change.age_step else {
            return;
        };
        let heads =
            (self.ledger.iter_reports_and_heads()).map(|head| (head.key.unit, head.signed_slot));
        self.picture.apply_step(step, heads, outputs);
        self.stored_heads.handle_jump();
        let times_ms = [change.now_ms, self.clock.get_wall_clock_ms(now)];
        self.messages.apply_step(now, step, times_ms);
        self.jump_count += 1;
        if step.back_ms > 0 {
            self.ledger.remove_runs();
            self.history.suspend_segments();
            // A jump between two boots precedes this one.
            let elapsed_ms = change
                .step_ms
                .map_or(self.clock.get_uptime(now).as_millis() as i64, |_| 0);
            let correction_slot = self.get_incident().to_slot(change.now_ms - elapsed_ms);
            let source = OffsetSource::Measured;
            (self.steps_back).drain(..self.steps_back.len().saturating_sub(MAX_STEP_COUNT));
            (self.steps_back).push((correction_slot, AgeOffset { ms: 0, source }));
        }
        self.steps_back.retain_mut(|(correction_slot, lead)| {
            lead.apply_step(step);
            if lead.ms <= 0 && step.back_ms < 0 {
                self.history.undo_marks(slot, *correction_slot, outputs);
            }
            lead.ms > 0 || step.back_ms > 0
        });
    }
}
