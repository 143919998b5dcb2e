//! Feeds the clocks, and turns their jumps into events.

use firemesh_types::{Monotonic, Slot, TimeBase, UnitId, UnixMs};

use crate::clock::{Clock, PEER_AGREEMENT_MS, Time};
use crate::events::{ClockEvent, TimeChange, TimeCorrection};
use crate::gnss_clock::{JUMP_LIMIT_MICROS, PRECISION_MICROS};
use crate::mesh_clock::TimeSource;
use crate::time_record::TimeStep;
use crate::time_votes::{MAX_DELAY_MICROS, MAX_QUEUE_DELAY_MICROS};

/// The time before the last jump back, until that is undone.
#[derive(Clone, Copy)]
pub(crate) struct AbandonedTime {
    pub base: TimeBase,
    pub start_slot: Slot,
    /// The slot of the jump, under the corrected time.
    pub correction_slot: Slot,
    is_confirmed: bool,
}

impl AbandonedTime {
    /// `base` is the time that `step` has led to.
    pub fn from_step(base: TimeBase, step: TimeStep) -> Self {
        Self {
            base: TimeBase {
                offset_micros: base.offset_micros.saturating_add(step.step_micros),
            },
            start_slot: step.start_slot,
            correction_slot: step.correction_slot,
            is_confirmed: true,
        }
    }

    /// The inverse of `from_step`.
    pub fn to_step(self, base: TimeBase) -> TimeStep {
        TimeStep {
            step_micros: self.base.offset_micros.saturating_sub(base.offset_micros),
            start_slot: self.start_slot,
            correction_slot: self.correction_slot,
        }
    }
}

impl Clock {
    /// Returns the source that the node's frames name.
    pub fn get_advertised_time_source(&self, now: Monotonic) -> TimeSource {
        match self.has_gnss_time() {
            true => self.node_clock.get_source(now),
            false => self.get_time_source(),
        }
    }

    /// Returns whether the peers that are heard have another time. The node then signs nothing, since
    /// nobody would accept it, and the slots would be lost or may have been signed before.
    pub fn is_outvoted(&self, now: Monotonic) -> bool {
        self.node_clock.is_outvoted(now)
    }

    /// Returns whether the time is outvoted, or may be by the end of the hop key check. Nothing that
    /// outlasts a restart may then depend on it.
    pub fn is_time_doubted(&self, now: Monotonic, is_hop_key_unchecked: bool) -> bool {
        self.is_outvoted(now)
            || self.has_gnss_time() && is_hop_key_unchecked && !self.node_clock.matches_wall_clock()
    }

    /// Returns false if the stale frames of `unit` come from its clock, and not from a full channel.
    pub fn may_share_time(&self, now: Monotonic, unit: UnitId) -> bool {
        self.node_clock.may_share_time(now, unit)
    }

    /// Returns whether a run that arrives before its slot may be on time, and this node's source late.
    pub fn may_be_late(&self) -> bool {
        self.has_gnss_time() && self.node_clock.may_be_late()
    }

    /// Returns whether the node has GNSS time that a peer shares, and no jump back is in doubt.
    pub fn is_time_confirmed(&self) -> bool {
        self.node_clock.is_confirmed() && !self.has_unconfirmed_step()
    }

    /// Returns the first slot that the node may have received under its present time.
    pub fn get_time_start_slot(&self) -> Slot {
        self.time_start_slot
    }

    /// Returns the slot of the last jump back, unless that is undone.
    pub fn get_correction_slot(&self) -> Option<Slot> {
        self.abandoned_time.map(|time| time.correction_slot)
    }

    pub fn has_unconfirmed_step(&self) -> bool {
        self.abandoned_time.is_some_and(|time| !time.is_confirmed)
    }

    /// Call it when a peer has answered a run that was signed after the jump, which no replay can.
    pub fn confirm_step(&mut self) {
        if let Some(abandoned) = (self.abandoned_time.as_mut()).filter(|time| !time.is_confirmed) {
            abandoned.is_confirmed = true;
            self.events.push(ClockEvent::ShiftConfirmed);
            self.corrections.push(TimeCorrection::Confirmed {
                correction_slot: abandoned.correction_slot,
            });
        }
    }

    /// Takes the time in a frame that `unit` has signed, which a node without GNSS time follows.
    pub fn observe_peer_time(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        time_ms: UnixMs,
        source: TimeSource,
    ) -> Option<TimeChange> {
        let is_vote =
            unit != self.own_unit && self.node_clock.observe_frame(now, unit, time_ms, source);
        if let Some(time_base) = self.node_clock.get_time_base() {
            match time_ms.saturating_sub(time_base.to_unix_ms(now)) {
                _ if !is_vote || source != TimeSource::Gnss => {}
                lead_ms if lead_ms.unsigned_abs() <= PEER_AGREEMENT_MS => {
                    self.peer_time_check.note_agreement()
                }
                lead_ms if (-MAX_QUEUE_DELAY_MICROS / 1000..0).contains(&lead_ms) => {
                    self.peer_time_check.note_stale_frame(now)
                }
                _ => self.peer_time_check.note_other_time(now),
            }
            let lead_ms =
                time_ms.saturating_sub(self.age_base.unwrap_or(time_base).to_unix_ms(now));
            if self.node_clock.is_vote_open()
                && (PRECISION_MICROS / 1000..=JUMP_LIMIT_MICROS / 1000).contains(&lead_ms)
            {
                self.update_age_base(now);
            }
            None
        } else {
            let had_mesh_time = self.get_time_source() != TimeSource::WallClock;
            let previous_base = self.get_time_base(now);
            self.mesh_clock.add_vote(now, unit, time_ms, source);
            if self.get_time_source() != TimeSource::Neighbours {
                return None;
            }
            self.apply_time_change(now, previous_base, had_mesh_time)
        }
    }

    /// Takes a time that `unit` has signed, by which a node without GNSS time recognizes replays.
    pub fn observe_time_witness(&mut self, now: Monotonic, unit: UnitId, time_ms: UnixMs) {
        self.mesh_clock.add_witness(now, unit, time_ms);
    }

    /// Takes a frame that is too old to use.
    pub fn observe_stale_frame(&mut self, now: Monotonic) {
        self.peer_time_check.note_stale_frame(now);
    }

    /// Takes the last slot of another unit's verified run, and the time of its current fix.
    pub fn observe_run(&mut self, time: Time, unit: UnitId, slot: Slot, fix_ms: Option<UnixMs>) {
        // A node that is its mesh's only forwarder hears no signed time, only updates.
        if time.unix_ms - self.to_start_ms(slot + 1) <= PEER_AGREEMENT_MS as i64 {
            self.peer_time_check.note_agreement();
        }
        if !self.has_gnss_time() {
            self.observe_time_witness(time.now, unit, self.to_start_ms(slot));
        } else if let Some(fix_ms) = fix_ms {
            self.node_clock.observe_fix(time.now, unit, fix_ms);
        }
    }

    pub fn prefetch_unit(&self, unit: UnitId) {
        self.node_clock.prefetch_unit(unit);
    }

    /// Takes the receiver's epoch of `epoch_ms`, which the driver read at `read_at`.
    pub fn observe_epoch(
        &mut self,
        now: Monotonic,
        read_at: Monotonic,
        epoch_ms: UnixMs,
    ) -> Option<TimeChange> {
        let (gnss_base, previous_base) = (self.get_gnss_time_base(), self.get_time_base(now));
        let had_mesh_time = self.get_time_source() != TimeSource::WallClock;
        (self.node_clock).observe_epoch(read_at, epoch_ms, self.mesh_clock.get_live_time_base());
        let new_base = self.get_gnss_time_base()?;
        self.update_age_base(now);
        if Some(new_base) == gnss_base {
            return None;
        }
        self.apply_time_change(now, previous_base, had_mesh_time)
    }

    /// Without epochs, nothing else ends the lead of a neighbour that has been outvoted.
    pub fn refresh_age_base(&mut self, now: Monotonic) {
        if self.age_base != self.get_gnss_time_base() {
            self.update_age_base(now);
        }
    }

    fn update_age_base(&mut self, now: Monotonic) {
        if let Some(base) = self.node_clock.compute_age_base(now)
            && self.age_base.replace(base) != Some(base)
        {
            self.events.push(ClockEvent::AgeBaseSet(base));
        }
    }

    /// Call it after GNSS or a neighbour has given the time.
    fn apply_time_change(
        &mut self,
        now: Monotonic,
        previous_base: Option<TimeBase>,
        had_mesh_time: bool,
    ) -> Option<TimeChange> {
        let base = self.get_time_base(now)?;
        let boot_ms = base.to_unix_ms(self.started_at).max(0);
        self.events.push(ClockEvent::BootSlotSet {
            slot: self.to_slot(boot_ms),
            is_gnss_time: self.has_gnss_time(),
        });
        let step_micros = previous_base.map_or(0, |previous| {
            base.offset_micros.saturating_sub(previous.offset_micros)
        });
        let has_jumped = step_micros.unsigned_abs() > JUMP_LIMIT_MICROS as u64;
        let now_ms = base.to_unix_ms(now).max(0);
        let abandoned_time = self.abandoned_time;
        if let Some(previous) = previous_base.filter(|_| has_jumped) {
            self.peer_time_check.note_jump();
            if had_mesh_time {
                self.move_entries(now_ms, previous, base);
            }
        }
        if self
            .abandoned_time
            .is_some_and(|time| match self.has_gnss_time() {
                true => self.node_clock.is_corroborated(time.base),
                false => self.mesh_clock.is_corroborated(time.base),
            })
        {
            self.confirm_step();
        }
        if has_jumped || !had_mesh_time {
            let start_ms = (now_ms - MAX_DELAY_MICROS / 1000).max(0);
            // What this step has moved back must move with the next one too.
            let moved_slot = (previous_base.filter(|_| had_mesh_time && step_micros < 0)).map_or(
                Slot::MAX,
                |previous| {
                    (self.time_start_slot).saturating_sub(self.count_step_slots(previous, base))
                },
            );
            // So must what a return to the abandoned time has restored.
            let restored_slot = (abandoned_time.filter(|_| self.abandoned_time.is_none()))
                .map(|time| time.start_slot);
            if restored_slot.is_none() && step_micros > 0 {
                self.stored_time.clear_unverified_slot();
            }
            let start_slot = self.to_slot(start_ms).min(moved_slot);
            self.time_start_slot = start_slot.min(restored_slot.unwrap_or(Slot::MAX));
        }
        let has_stepped_back = has_jumped && step_micros < 0;
        self.has_stepped_back |= has_stepped_back;
        Some(TimeChange {
            now_ms,
            step_ms: (has_jumped && had_mesh_time).then_some(step_micros / 1000),
            is_new_time: has_jumped || !had_mesh_time,
            has_stepped_back,
        })
    }

    /// Returns by how many slots an update of the time `abandoned` lies ahead of the node's time.
    pub fn compute_shift(&self, now: Monotonic, abandoned: TimeBase) -> Slot {
        (self.get_time_base(now))
            .filter(|base| base.offset_micros < abandoned.offset_micros)
            .map_or(0, |base| self.count_step_slots(abandoned, base))
    }

    /// Rounds up, so that a shift never understates an age.
    pub(crate) fn count_step_slots(&self, previous: TimeBase, base: TimeBase) -> Slot {
        let step_ms = base.offset_micros.abs_diff(previous.offset_micros) / 1000;
        step_ms.div_ceil(self.slot_ms.into())
    }

    /// Keeps the ages of the entries true across a jump from `previous` to `base`.
    fn move_entries(&mut self, now_ms: UnixMs, previous: TimeBase, base: TimeBase) {
        let (slot_ms, slot) = (self.slot_ms, self.to_slot(now_ms));
        let step_ms = base.offset_micros.abs_diff(previous.offset_micros) / 1000;
        let step_slots = self.count_step_slots(previous, base);
        if base.offset_micros < previous.offset_micros {
            let start_slot = self.time_start_slot.min(slot + 2);
            self.events.push(ClockEvent::ShiftedBack {
                start_slot,
                slot_count: step_slots,
            });
            self.abandoned_time.take_if(|time| time.is_confirmed);
            self.abandoned_time.get_or_insert(AbandonedTime {
                base: previous,
                start_slot: self.time_start_slot,
                correction_slot: slot,
                is_confirmed: false,
            });
            self.corrections.push(TimeCorrection::SteppedBack {
                start_slot,
                time_start_slot: self.time_start_slot,
                abandoned: previous,
            });
        } else if let Some(abandoned) = self.abandoned_time.filter(|time| time.is_confirmed) {
            if base.offset_micros.abs_diff(abandoned.base.offset_micros) <= JUMP_LIMIT_MICROS as u64
            {
                self.abandoned_time = None;
                let correction_slot = abandoned.correction_slot;
                self.corrections.push(TimeCorrection::Undone {
                    correction_slot,
                    step_slots,
                });
                self.events.push(ClockEvent::ConfirmedShiftUndone {
                    slot_count: step_slots,
                });
            }
        } else if let Some(abandoned) = self.abandoned_time {
            let mut slot_count = step_ms / u64::from(slot_ms);
            if base.offset_micros >= abandoned.base.offset_micros - JUMP_LIMIT_MICROS {
                (self.abandoned_time, slot_count) = (None, Slot::MAX);
                let correction_slot = abandoned.correction_slot;
                self.corrections.push(TimeCorrection::Undone {
                    correction_slot,
                    step_slots: 0,
                });
            }
            self.events.push(ClockEvent::ShiftedForward { slot_count });
        }
    }
}
