//! Feeds the clock, and applies its events to the picture and to the node's own log.

use firemesh_clock::{ClockEvent, LiveMajority, TimeChange, TimeRecord, TimeSource};
use firemesh_types::{FeedEvent, GnssEpoch, Monotonic, Slot, UnitId, UnixMs};

use super::Replica;
use crate::Output;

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
        let had_gnss_time = self.clock.has_gnss_time();
        let change = self.clock.observe_epoch(now, read_at, epoch.time_ms);
        self.apply_clock_events(outputs);
        // The signer still never reuses the slots that it has signed.
        if had_gnss_time && change.is_some_and(|change| change.has_stepped_back) {
            self.own_log.abandon_future();
        }
        if let Some(base) = self.clock.get_gnss_time_base() {
            self.own_log.observe_epoch(base, read_at, epoch);
        }
        change
    }

    pub fn set_host_clock(
        &mut self,
        now: Monotonic,
        monotonic_id: [u8; 16],
        wall_clock_ms: UnixMs,
    ) {
        self.own_log.set_monotonic_clock(monotonic_id, now);
        self.clock.set_host_clock(now, monotonic_id, wall_clock_ms);
    }

    /// Takes the time in a frame that `unit` has signed.
    pub fn observe_peer_time(
        &mut self,
        now: Monotonic,
        unit: UnitId,
        time_ms: UnixMs,
        source: TimeSource,
    ) -> Option<TimeChange> {
        let change = self.clock.observe_peer_time(now, unit, time_ms, source);
        self.defer_clock_events();
        change
    }

    pub fn apply_live_majority(
        &mut self,
        now: Monotonic,
        majority: Option<LiveMajority>,
    ) -> Option<TimeChange> {
        let change = self.clock.apply_live_majority(now, majority);
        self.defer_clock_events();
        change
    }

    /// Call it when a peer has answered a run that was signed after a jump back, which no replay can.
    pub fn confirm_step(&mut self) {
        self.clock.confirm_step();
        self.defer_clock_events();
    }

    /// Compares the node's time with the last boot's, until the result is final.
    pub fn resume_stored_time(
        &mut self,
        now: Monotonic,
        is_hop_key_unchecked: bool,
        outputs: &mut Vec<Output>,
    ) {
        self.clock.resume_stored_time(now, is_hop_key_unchecked);
        self.apply_clock_events(outputs);
    }

    /// As [`firemesh_clock::Clock::build_time_record`], with the picture's moved entries.
    pub fn build_time_record(
        &self,
        now: Monotonic,
        find_fetched_slot: impl FnOnce() -> Slot,
    ) -> Option<TimeRecord> {
        (self.clock).build_time_record(now, find_fetched_slot, || self.picture.list_moved_entries())
    }

    fn defer_clock_events(&mut self) {
        let mut outputs = std::mem::take(&mut self.deferred_outputs);
        self.apply_clock_events(&mut outputs);
        self.deferred_outputs = outputs;
    }

    pub(super) fn apply_clock_events(&mut self, outputs: &mut Vec<Output>) {
        let (picture, slot_ms) = (&mut self.picture, self.identity.incident.slot_ms);
        for event in self.clock.drain_events() {
            match event {
                ClockEvent::AgeBaseSet(base) => {
                    outputs.push(Output::Feed(FeedEvent::TimeSet(base)))
                }
                ClockEvent::BootSlotSet { slot, is_gnss_time } => {
                    picture.set_boot_slot(slot, is_gnss_time)
                }
                ClockEvent::ShiftedBack {
                    start_slot,
                    slot_count,
                } => picture.shift_back(start_slot, slot_count, slot_ms, outputs),
                ClockEvent::ShiftedForward { slot_count } => {
                    picture.shift_forward(slot_count, slot_ms, outputs)
                }
                ClockEvent::ShiftConfirmed => picture.confirm_shift(),
                ClockEvent::ConfirmedShiftUndone { slot_count } => {
                    picture.undo_confirmed_shift(slot_count, slot_ms, outputs)
                }
                ClockEvent::StoredEntriesShifted {
                    start_slot,
                    slot_count,
                } => picture.shift_stored_entries(start_slot, slot_count, slot_ms, outputs),
                ClockEvent::StoredEntriesSelected { slot_count } => {
                    picture.select_stored_entries(slot_count)
                }
            }
        }
    }
}
