//! Carries the node's time across a restart, so that stored updates move with a jump like held ones.

use std::time::Duration;

use firemesh_types::{Monotonic, Slot, TimeBase, UnitId, UnixMs, UpdateHash};

use crate::clock::{BOOT_TIME_MARGIN, Clock};
use crate::events::{ClockEvent, TimeCorrection};
use crate::mesh_clock::{TimeSource, compute_offset_micros};
use crate::node_clock::WALL_CLOCK_RATIO;
use crate::time_changes::AbandonedTime;
use crate::time_record::{HostClock, TimeRecord, TimeStep};

/// The host's clocks drift by at most the elapsed time divided by this, which is 100 ppm.
const DRIFT_DIVISOR: u32 = 10_000;

#[derive(Default)]
pub(crate) struct StoredTime {
    host_clock: Option<HostClock>,
    /// The last boot's record, until this boot's time is beyond doubt.
    pending_record: Option<TimeRecord>,
    shift: Option<StoredShift>,
    /// The first slot of the stored heads that may be of the present time, and another time that
    /// would show that they are not.
    unverified: Option<(Slot, Option<TimeBase>)>,
}

/// What the difference between two boots' times means for the stored updates.
#[derive(Clone, Copy, Debug)]
pub enum StoredShift {
    /// This boot's time is behind, which moves the heads from `unverified_slot` on. `start_slot` begins their abandoned slots.
    Add {
        slot_count: Slot,
        start_slot: Slot,
        unverified_slot: Slot,
    },
    /// The last boot has added `slot_count` from `start_slot` on. If `is_undone`, the time from before that is back.
    Existing {
        slot_count: Slot,
        start_slot: Slot,
        is_undone: bool,
    },
    /// As `Existing`, but only the wall clock shows that the earlier time is back. The heads keep
    /// their shift, and supersede all earlier slots as they would without it.
    Returned { slot_count: Slot, start_slot: Slot },
}

impl StoredTime {
    pub(crate) fn new(pending_record: Option<TimeRecord>) -> Self {
        Self {
            pending_record,
            ..Self::default()
        }
    }

    /// Call it when time jumps ahead, since no stored head is of the new time.
    pub(crate) fn clear_unverified_slot(&mut self) {
        self.unverified = None;
    }
}

impl Clock {
    /// `monotonic_id` is equal for two processes only if they have the same monotonic clock.
    pub fn set_host_clock(
        &mut self,
        now: Monotonic,
        monotonic_id: [u8; 16],
        wall_clock_ms: UnixMs,
    ) {
        let offset_micros = compute_offset_micros(now, wall_clock_ms);
        self.stored_time.host_clock = Some(HostClock {
            monotonic_id,
            wall_base: TimeBase { offset_micros },
        });
    }

    /// Returns whether `get_stored_shift` may still change.
    pub fn is_stored_shift_pending(&self) -> bool {
        self.stored_time.pending_record.is_some() && self.stored_time.host_clock.is_some()
    }

    pub fn get_stored_shift(&self) -> Option<StoredShift> {
        self.stored_time.shift
    }

    /// Returns the first slot of the stored heads that a jump back to the present time must move,
    /// although they precede `get_time_start_slot`.
    pub fn get_unverified_slot(&self, now: Monotonic) -> Slot {
        let is_present = |other: TimeBase| {
            (self.get_time_base(now)).is_some_and(|base| {
                base.offset_micros.abs_diff(other.offset_micros) <= to_micros(BOOT_TIME_MARGIN)
            })
        };
        (self.stored_time.unverified)
            .filter(|(_, base)| !base.is_some_and(is_present))
            .map_or(Slot::MAX, |(slot, _)| slot)
    }

    /// `find_fetched_slot` returns the first of the heads that neighbours have sent under the present
    /// time. Returns `None` while the previous record must stay.
    pub fn build_time_record(
        &self,
        now: Monotonic,
        find_fetched_slot: impl FnOnce() -> Slot,
        list_moved_entries: impl FnOnce() -> Vec<(UnitId, UpdateHash, Slot)>,
    ) -> Option<TimeRecord> {
        let host_clock = self.stored_time.host_clock?;
        let base = (self.node_clock.get_time_base())
            .filter(|_| !self.has_unconfirmed_step() && !self.is_stored_shift_pending())?;
        let fetched_slot = find_fetched_slot();
        let unverified_slot = self.get_unverified_slot(now).min(fetched_slot);
        // No earlier time accounts for a head that was fetched under this one.
        let earlier_base = (self.stored_time.unverified.and_then(|(_, base)| base))
            .filter(|_| fetched_slot >= self.time_start_slot);
        Some(TimeRecord {
            host_clock,
            base,
            time_ms: base.to_unix_ms(now),
            start_slot: self.time_start_slot,
            unverified_slot: unverified_slot.min(self.time_start_slot),
            unverified_lead_micros: earlier_base
                .map(|earlier| base.offset_micros.saturating_sub(earlier.offset_micros)),
            last_step: self.abandoned_time.map(|time| time.to_step(base)),
            moved_entries: list_moved_entries(),
        })
    }

    /// Compares the node's time with the last boot's, until the result is final.
    pub fn resume_stored_time(&mut self, now: Monotonic, is_hop_key_unchecked: bool) {
        let (Some(record), Some(host_clock), Some(base)) = (
            &self.stored_time.pending_record,
            self.stored_time.host_clock,
            self.get_time_base(now),
        ) else {
            return;
        };
        let start_slot = record.start_slot;
        let is_same_clock = record.host_clock.monotonic_id == host_clock.monotonic_id;
        let previous = record.translate_base(host_clock);
        let elapsed = Duration::from_millis(previous.to_unix_ms(now).abs_diff(record.time_ms));
        let margin_micros = to_micros(BOOT_TIME_MARGIN + elapsed / DRIFT_DIVISOR);
        let is_near =
            |other: TimeBase| base.offset_micros.abs_diff(other.offset_micros) <= margin_micros;
        let is_behind = !is_near(previous) && base.offset_micros < previous.offset_micros;
        let earlier_base = record.unverified_lead_micros.map(|lead_micros| TimeBase {
            offset_micros: previous.offset_micros.saturating_sub(lead_micros),
        });
        let unverified_slot = match earlier_base.is_some_and(is_near) {
            true => start_slot,
            false => record.unverified_slot,
        };
        let compute_wall_error =
            |other: TimeBase| (other.offset_micros).abs_diff(host_clock.wall_base.offset_micros);
        let is_contradicted =
            is_behind && compute_wall_error(previous) < compute_wall_error(base) / WALL_CLOCK_RATIO;
        let last_step = (record.last_step).map(|step| AbandonedTime::from_step(previous, step));
        let returned_time = last_step.filter(|time| !is_near(previous) && is_near(time.base));
        // A wall clock must not lower an age.
        let is_undone = is_same_clock && returned_time.is_some();
        let last_step = last_step.filter(|_| is_undone || is_near(previous));
        let slot_count = match last_step {
            Some(time) => self.count_step_slots(time.base, previous),
            None if is_behind => self.count_step_slots(previous, base),
            None => 0,
        };
        self.stored_time.shift = match last_step {
            Some(time) => Some(StoredShift::Existing {
                slot_count,
                start_slot: time.start_slot,
                is_undone,
            }),
            // The slots before `start_slot` may hold newer updates, of the corrected time.
            None if is_behind => Some(StoredShift::Add {
                slot_count,
                start_slot,
                unverified_slot,
            }),
            None => returned_time.map(|time| StoredShift::Returned {
                slot_count: self.count_step_slots(time.base, previous),
                start_slot: time.start_slot,
            }),
        };
        let added_count = if is_behind { slot_count } else { 0 };
        if self.has_gnss_time() {
            self.events.push(ClockEvent::StoredEntriesShifted {
                start_slot: unverified_slot,
                slot_count: added_count,
            });
        }
        // The neighbours' time lags by their frames' wait for the air, so it measures no jump.
        let is_final = match self.get_time_source() {
            TimeSource::Gnss => {
                !self.is_time_doubted(now, is_hop_key_unchecked)
                    && !self.has_unconfirmed_step()
                    && (!is_contradicted || self.node_clock.has_agreement())
            }
            TimeSource::Neighbours => !is_behind && !is_undone,
            _ => false,
        };
        if !is_final {
            return;
        }
        self.stored_time.pending_record = None;
        if let Some(time) = last_step {
            self.events
                .push(ClockEvent::StoredEntriesSelected { slot_count });
            if is_undone {
                self.events
                    .push(ClockEvent::ConfirmedShiftUndone { slot_count });
                self.corrections.push(TimeCorrection::Undone {
                    correction_slot: time.correction_slot,
                    step_slots: 0,
                });
                self.time_start_slot = self.time_start_slot.min(time.start_slot);
                self.stored_time.unverified = Some((0, None));
                return;
            }
            self.abandoned_time.get_or_insert(time);
        } else if is_behind {
            let step = TimeStep {
                step_micros: previous.offset_micros.saturating_sub(base.offset_micros),
                start_slot,
                correction_slot: self.to_slot(base.to_unix_ms(self.started_at)),
            };
            self.abandoned_time = Some(AbandonedTime::from_step(base, step));
        }
        if is_behind || is_near(previous) {
            self.time_start_slot =
                (self.time_start_slot).min(start_slot.saturating_sub(added_count));
            let earlier_base = earlier_base.filter(|_| !is_behind);
            self.stored_time.unverified =
                Some((unverified_slot.saturating_sub(added_count), earlier_base));
        } else if !is_same_clock {
            // Either the receiver has jumped ahead, or the wall clock has stopped during the outage.
            self.stored_time.unverified = Some((unverified_slot, Some(previous)));
        }
    }
}

fn to_micros(duration: Duration) -> u64 {
    duration.as_micros() as u64
}
