//! Connects the crew relays of a grounded fleet to each other.
//!
//! Digests cannot show such a gap, because every relay lacks most units.

use std::time::Duration;

use firemesh_types::{Monotonic, Slot, UnitId};

use super::context::{Context, ms};
use super::election::is_connected_without;
use super::peers::Peers;
use super::survey::Survey;

/// Time for the next relay of a gap that needs two.
pub const BACKBONE_HOLD: Duration = ms(12_000);
const CHECK_INTERVAL: Duration = ms(500);
/// Lists of neighbouring relays are incomplete for a moment after each change.
const GAP_DELAY: Duration = ms(1500);
/// A neighbour's updates come through a relay at least this often.
const MAX_SUPPLY_INTERVAL_SLOTS: Slot = 20;
/// Time for a new relay to carry what its neighbours send.
const SETTLING_SPAN: Duration = ms(6000);
/// Often one node alone can close a gap, so the odds rise in each round.
const ROUND_INTERVAL: Duration = ms(1000);
const VOLUNTEER_COUNT: f64 = 1.0;
/// A neighbour that sends no uplinks must not keep causing relays.
const MIN_VOLUNTEER_INTERVAL: Duration = ms(30_000);

#[derive(Default)]
pub struct Backbone {
    next_check_at: Monotonic,
    gap_since: Option<Monotonic>,
}

impl Backbone {
    /// Returns whether this node, which is not a relay, should become one.
    pub fn should_volunteer(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        survey: &Survey,
    ) -> bool {
        let now = context.time.now;
        if now < self.next_check_at || !context.send_queue.is_yielding {
            return false;
        }
        self.next_check_at = context.draw_time(CHECK_INTERVAL);
        let has_gap = context.is_overloaded
            && !peers.hears_new_relay(now)
            && peers.iter_usable(now).next().is_some()
            && (!is_connected_without(now, peers, context.get_own_unit())
                || (survey.iter_neighbours(context))
                    .any(|unit| is_unsupplied(context, peers, unit)));
        self.gap_since = has_gap.then(|| self.gap_since.unwrap_or(now));
        let volunteers = (self.gap_since)
            .and_then(|since| (now - since).checked_sub(GAP_DELAY))
            .is_some_and(|age| {
                let round_index = age.div_duration_f64(ROUND_INTERVAL) as u32;
                context.draw_contention(
                    round_index,
                    VOLUNTEER_COUNT,
                    1 + survey.crew_neighbour_count,
                )
            });
        if volunteers {
            (self.next_check_at, self.gap_since) = (now + MIN_VOLUNTEER_INTERVAL, None);
        }
        volunteers
    }
}

/// Returns whether the unit's relay seems to have no path to those in range.
fn is_unsupplied(context: &Context, peers: &Peers, unit: UnitId) -> bool {
    let time = context.time;
    context.get_unmarked(unit).is_some()
        && peers.heard.values().all(|peer| {
            time.now - peer.first_heard_at > SETTLING_SPAN
                && peer.coverage.get_supplied_slot(unit) + MAX_SUPPLY_INTERVAL_SLOTS < time.slot
        })
}
