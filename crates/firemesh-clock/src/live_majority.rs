//! Decides when to ask the neighbours for their time, and applies the answer of their majority.

use std::time::Duration;

use firemesh_types::{Monotonic, TimeBase, UnixMs};

use crate::clock::Clock;
use crate::events::TimeChange;
use crate::live_times::{LiveMajority, is_same_time};
use crate::mesh_clock::TimeSource;

/// A receiver that works has given the time by then.
const GNSS_TIME_DELAY: Duration = Duration::from_secs(3);

impl Clock {
    /// Returns whether the node hears another time, which would prevail unless it is a replay.
    pub fn has_time_dissent(&self, now: Monotonic) -> bool {
        match self.has_gnss_time() {
            true => self.node_clock.has_dissent(now),
            false => self.get_uptime(now) >= GNSS_TIME_DELAY && self.mesh_clock.has_dissent(now),
        }
    }

    /// Returns whether answers keep the node from the time that it would use without them.
    pub fn depends_on_live_majority(&self, now: Monotonic) -> bool {
        match self.has_gnss_time() {
            true => self.node_clock.is_outvoted_by_answers(now),
            false => self.mesh_clock.has_later_dissent(now),
        }
    }

    pub fn apply_live_majority(
        &mut self,
        now: Monotonic,
        majority: Option<LiveMajority>,
    ) -> Option<TimeChange> {
        self.node_clock.set_live_majority(majority);
        let is_followed = !self.has_gnss_time() && self.mesh_clock.set_live_majority(majority);
        let LiveMajority {
            offset_micros,
            unit,
            ..
        } = majority.filter(|_| is_followed)?;
        let time_ms = TimeBase { offset_micros }.to_unix_ms(now);
        self.observe_peer_time(now, unit, time_ms, TimeSource::Gnss)
    }

    /// Returns the later of the node's time and its wall clock, if `majority` shares the former.
    pub fn find_agreed_bound_ms(&self, now: Monotonic, majority: LiveMajority) -> Option<UnixMs> {
        let base = self.get_time_base(now)?;
        is_same_time(base.offset_micros, majority.offset_micros)
            .then(|| base.to_unix_ms(now).max(self.get_wall_clock_ms(now)))
    }
}
