//! Decides when to ask the neighbours for their time, and applies the answer of their majority.

use std::time::Duration;

use firemesh_types::{Monotonic, TimeBase};

use super::{ChainStore, Replica};
use crate::common::live_times::{LiveMajority, is_same_time};
use crate::common::mesh_clock::TimeSource;

/// A receiver that works has given the time by then.
const GNSS_TIME_DELAY: Duration = Duration::from_secs(3);

impl<Chains: ChainStore> Replica<Chains> {
    /// Returns whether the node hears another time, which would prevail unless it is a replay.
    pub fn has_time_dissent(&self, now: Monotonic) -> bool {
        match self.has_gnss_time() {
            true => self.clock.has_dissent(now),
            false => self.get_uptime(now) >= GNSS_TIME_DELAY && self.mesh_clock.has_dissent(now),
        }
    }

    /// Returns whether answers keep the node from the time that it would use without them.
    pub fn depends_on_live_majority(&self, now: Monotonic) -> bool {
        match self.has_gnss_time() {
            true => self.clock.is_outvoted_by_answers(now),
            false => self.mesh_clock.has_later_dissent(now),
        }
    }

    /// Returns whether the hop key in use is not yet due according to the wall clock.
    pub fn may_use_early_hop_key(&self, now: Monotonic) -> bool {
        (self.hop_schedule).is_key_early(self.clock.get_wall_clock_ms(now))
    }

    pub fn apply_live_majority(&mut self, now: Monotonic, majority: Option<LiveMajority>) {
        self.clock.set_live_majority(majority);
        let is_followed = !self.has_gnss_time() && self.mesh_clock.set_live_majority(majority);
        let Some(majority) = majority else {
            return;
        };
        if is_followed {
            let offset_micros = majority.offset_micros;
            let time_ms = TimeBase { offset_micros }.to_unix_ms(now);
            self.observe_peer_time(now, majority.unit, time_ms, TimeSource::Gnss);
        }
        // A revoked device may hold the earlier key, so the node's time, its wall clock and the
        // neighbours must all show that the change was early. A spoofer alone cannot cause that.
        if let Some(base) = self.get_time_base(now)
            && is_same_time(base.offset_micros, majority.offset_micros)
            && majority.hop_key_epoch < self.hop_schedule.get_epoch()
        {
            let now_ms = (base.to_unix_ms(now)).max(self.clock.get_wall_clock_ms(now));
            self.hop_schedule.undo_confirmed_changes(now_ms);
        }
    }
}
