//! The node's time: its receiver's, its neighbours' or its wall clock's, in that order.

use std::time::Duration;

use firemesh_types::{Monotonic, Slot, TimeBase, UnitId, UnixMs};

use crate::events::{ClockEvent, TimeCorrection};
use crate::gnss_clock::JUMP_LIMIT_MICROS;
use crate::mesh_clock::{MeshClock, TimeSource};
use crate::node_clock::NodeClock;
use crate::peer_time::PeerTimeCheck;
use crate::stored_time::StoredTime;
use crate::time_changes::AbandonedTime;
use crate::time_record::TimeRecord;

/// Without GNSS time for this long after boot, and with no neighbour's, the node uses its wall clock.
const WALL_CLOCK_DELAY: Duration = Duration::from_millis(2000);
/// How far the GNSS times of two boots may differ, through the delay of the position source and
/// the part of it that the earlier boot had corrected.
pub const BOOT_TIME_MARGIN: Duration = Duration::from_micros(400_000 + JUMP_LIMIT_MICROS as u64);
/// A peer's signed time, or the end of its update's slot, that is this close confirms the node's time.
pub const PEER_AGREEMENT_MS: u64 = 500;

/// One instant on all of a node's time scales.
#[derive(Clone, Copy, Debug, Default)]
pub struct Time {
    pub now: Monotonic,
    pub unix_ms: UnixMs,
    pub slot: Slot,
    /// Milliseconds since the start of `slot`.
    pub slot_elapsed_ms: i64,
}

impl Time {
    pub fn to_monotonic(&self, unix_ms: UnixMs) -> Monotonic {
        self.now + Duration::from_millis((unix_ms - self.unix_ms).max(0) as u64)
    }
}

/// What the node knows of the time when it starts.
pub struct ClockBoot {
    pub own_unit: UnitId,
    pub slot_ms: u32,
    pub now: Monotonic,
    pub wall_clock_ms: UnixMs,
    /// The time of the newest stored update. A wall clock that is behind it is certainly wrong.
    pub history_ms: UnixMs,
    pub time_record: Option<TimeRecord>,
}

pub struct Clock {
    pub(crate) own_unit: UnitId,
    pub(crate) slot_ms: u32,
    pub(crate) started_at: Monotonic,
    pub(crate) node_clock: NodeClock,
    pub(crate) mesh_clock: MeshClock,
    pub(crate) peer_time_check: PeerTimeCheck,
    pub(crate) stored_time: StoredTime,
    /// The time of the last `ClockEvent::AgeBaseSet`.
    pub(crate) age_base: Option<TimeBase>,
    /// The first slot of which an update may have been accepted since time last jumped.
    pub(crate) time_start_slot: Slot,
    pub(crate) abandoned_time: Option<AbandonedTime>,
    pub(crate) has_stepped_back: bool,
    pub(crate) corrections: Vec<TimeCorrection>,
    pub(crate) events: Vec<ClockEvent>,
}

impl Clock {
    pub fn new(boot: ClockBoot) -> Self {
        Self {
            own_unit: boot.own_unit,
            slot_ms: boot.slot_ms,
            started_at: boot.now,
            node_clock: NodeClock::new(boot.now, boot.wall_clock_ms),
            mesh_clock: MeshClock::new(boot.now, boot.wall_clock_ms.max(boot.history_ms)),
            peer_time_check: PeerTimeCheck::default(),
            stored_time: StoredTime::new(boot.time_record),
            age_base: None,
            time_start_slot: Slot::MAX,
            abandoned_time: None,
            has_stepped_back: false,
            corrections: Vec::new(),
            events: Vec::new(),
        }
    }

    /// Returns what the picture must apply, in order. Call it after each change of the clock.
    pub fn drain_events(&mut self) -> impl Iterator<Item = ClockEvent> {
        self.events.drain(..)
    }

    /// Returns what the holders of updates must apply, in order.
    pub fn take_corrections(&mut self) -> Vec<TimeCorrection> {
        std::mem::take(&mut self.corrections)
    }

    /// Returns whether time has stepped back since the last call, so that schedules must restart.
    pub fn take_step_back(&mut self) -> bool {
        std::mem::take(&mut self.has_stepped_back)
    }

    /// Returns when `get_time` has a result at the latest.
    pub fn get_fallback_instant(&self) -> Monotonic {
        self.started_at + WALL_CLOCK_DELAY
    }

    pub fn get_gnss_time_base(&self) -> Option<TimeBase> {
        self.node_clock.get_time_base()
    }

    pub fn get_wall_clock_ms(&self, now: Monotonic) -> UnixMs {
        self.node_clock.get_wall_clock_ms(now)
    }

    /// Returns whether the receiver or the peers contradict the node's time.
    pub fn has_conflict(&self, now: Monotonic) -> bool {
        self.node_clock.has_conflict(now) || self.has_peer_conflict(now)
    }

    pub fn has_peer_conflict(&self, now: Monotonic) -> bool {
        self.is_outvoted(now) || self.peer_time_check.has_conflict(now)
    }

    pub fn get_uptime(&self, now: Monotonic) -> Duration {
        now - self.started_at
    }

    pub fn has_gnss_time(&self) -> bool {
        self.node_clock.get_time_base().is_some()
    }

    pub fn get_time_source(&self) -> TimeSource {
        match self.mesh_clock.get_voted_time_base() {
            _ if self.has_gnss_time() => TimeSource::Gnss,
            Some(_) => TimeSource::Neighbours,
            None => TimeSource::WallClock,
        }
    }

    /// Returns `None` for a moment after boot. A node without GNSS time then falls back to its
    /// neighbours' time, which lets it receive, but neither sign nor state an age.
    pub fn get_time(&self, now: Monotonic) -> Option<Time> {
        let unix_ms = self.get_time_base(now)?.to_unix_ms(now).max(0);
        let slot = self.to_slot(unix_ms);
        Some(Time {
            now,
            unix_ms,
            slot,
            slot_elapsed_ms: unix_ms - self.to_start_ms(slot),
        })
    }

    pub fn get_time_base(&self, now: Monotonic) -> Option<TimeBase> {
        let mesh_base = (self.node_clock.get_time_base()).or(self.mesh_clock.get_voted_time_base());
        mesh_base.or_else(|| {
            (self.get_uptime(now) >= WALL_CLOCK_DELAY).then(|| self.mesh_clock.get_time_base())
        })
    }

    pub(crate) fn to_slot(&self, time_ms: UnixMs) -> Slot {
        firemesh_types::to_slot(time_ms, self.slot_ms)
    }

    pub(crate) fn to_start_ms(&self, slot: Slot) -> UnixMs {
        firemesh_types::to_start_ms(slot, self.slot_ms)
    }
}
