//! How long received frames may wait in the radio, so that they share a wake-up.
//!
//! A wake-up with cold caches costs more than the frames that it handles. A follower must react
//! promptly only from the start of its turn until its relay has carried its update.

use std::time::Duration;

use super::context::ms;
use super::node::AggregateNode;

/// Small against the batch delay, which a received bundle waits for anyway.
const BATCH_DELAY_DIVISOR: u32 = 5;
/// A longer gap between frames would slow the activity clock.
const MAX_RECEIVE_DELAY: Duration = ms(40);
/// 400 frames at 20,000 a second. More could overflow the receive buffer.
const MAX_FLOODED_RECEIVE_DELAY: Duration = ms(20);

impl AggregateNode {
    pub(super) fn compute_receive_delay(&self) -> Duration {
        let (context, time) = (&self.context, self.context.time);
        let primary = (self.origin.get_primary()).and_then(|unit| self.peers.heard.get(&unit));
        let Some(primary) = primary.filter(|_| self.relay.is_none()) else {
            return Duration::ZERO;
        };
        // Near drones also sign between turns, and get each other's updates in the same bundle.
        let due_slot = match self.survey.near_drones.is_empty() {
            true => primary.state.turn.get_due_slot(time.slot),
            false => time.slot,
        };
        // Without GNSS, arrival times set the clock.
        if primary.coverage.get_supplied_slot(context.get_own_unit()) < due_slot
            || !context.replica.has_gnss_time()
            || context.is_grounded
        {
            return Duration::ZERO;
        }
        // The radio's socket may also carry the next slot's GNSS epoch.
        let slot_ms = i64::from(context.replica.get_incident().slot_ms);
        let max_delay = match self.survey.is_flooded {
            true => MAX_FLOODED_RECEIVE_DELAY,
            false => MAX_RECEIVE_DELAY,
        };
        (context.schedule.batch_delay / BATCH_DELAY_DIVISOR)
            .min(max_delay)
            .min(ms((slot_ms - time.slot_elapsed_ms).max(0) as u64))
    }
}
