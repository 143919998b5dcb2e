//! Decides when a non-relay announces that it is missing units.
//!
//! Usually hundreds of nodes miss the same ones, and one announce in each neighbourhood tells as
//! much as all. So the odds start low, rise in every round, and fall with each such announce heard.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

use super::context::{Context, ms};
use super::nomination::iter_border_nominees;
use super::survey::Survey;
use super::wire::announce::Announce;

const ROUND_INTERVAL: Duration = ms(45);
/// The same where a working relay misses the units too, and so searches by itself.
const REPRESENTED_ROUND_INTERVAL: Duration = ms(130);
/// Tags make an announce several times as long.
const TAGGED_INTERVAL_FACTOR: u32 = 3;
const EAGER_SPAN: Duration = ms(2000);
const STALE_ROUND_INTERVAL: Duration = ms(300);
const INITIAL_SENDER_COUNT: f64 = 0.3;
/// Rounds beyond this would not raise the odds, and would delay their fall.
const MAX_ROUND_INDEX: u32 = 8;

#[derive(Default)]
pub struct Search {
    round_index: u32,
    since: Option<Monotonic>,
    was_starved: bool,
    /// The node nominates an unheard neighbour.
    is_at_border: bool,
    /// `None` while the node misses nothing.
    next_round_at: Option<Monotonic>,
    /// Each lowers the odds only once in a while, so that a few rogues cannot silence the search.
    recent_senders: [Option<UnitId>; 4],
}

impl Search {
    /// Takes an announce that need not be verified.
    pub fn note_announce(&mut self, survey: &Survey, sender: UnitId, announce: &Announce) {
        let own_count = survey.live.count_ones(..);
        // While units come and go, no two digests are equal.
        let is_alike = announce.digest.live.difference_count(&survey.live) == 0
            || survey.is_starved
                && announce.digest.live.count_ones(..) < own_count + survey.live.len() / 4;
        // Only a node that overhears the missing part of the mesh can reach it.
        let is_at_border =
            (announce.nominees.iter()).any(|unit| !announce.digest.live.contains(unit.to_index()));
        let is_same_search = self.next_round_at.is_some()
            && announce.relay.is_none()
            && is_alike
            && (is_at_border || !self.is_at_border);
        if is_same_search && !self.recent_senders.contains(&Some(sender)) {
            self.recent_senders.rotate_right(1);
            self.recent_senders[0] = Some(sender);
            self.round_index = self.round_index.saturating_sub(2);
        }
    }

    pub fn stop(&mut self) {
        *self = Self::default();
    }

    /// Returns whether to announce now.
    pub fn draw_turn(
        &mut self,
        context: &mut Context,
        survey: &Survey,
        is_represented: bool,
    ) -> bool {
        if survey.is_starved && !std::mem::replace(&mut self.was_starved, true) {
            (self.since, self.next_round_at) = (None, None);
        }
        self.is_at_border = iter_border_nominees(context, survey).next().is_some();
        let since = *self.since.get_or_insert(context.time.now);
        // What many announces have not brought is probably gone.
        let is_stale = context.time.now - since > EAGER_SPAN && context.schedule.cadence > 1;
        let interval = if is_stale {
            STALE_ROUND_INTERVAL
        } else if is_represented {
            REPRESENTED_ROUND_INTERVAL
        } else {
            ROUND_INTERVAL
        } * if survey.is_flooded {
            TAGGED_INTERVAL_FACTOR
        } else {
            1
        };
        let due = *(self.next_round_at).get_or_insert_with(|| context.draw_time(interval));
        if !context.is_due(due) {
            return false;
        }
        self.next_round_at = Some(context.draw_time(interval));
        // Nodes out of range search too, and take the same airtime.
        let neighbour_count =
            (survey.crew_neighbour_count + survey.drone_neighbour_count).max(survey.live.len() / 4);
        let is_turn =
            context.draw_contention(self.round_index, INITIAL_SENDER_COUNT, neighbour_count);
        self.round_index = if is_turn {
            self.round_index.saturating_sub(1)
        } else {
            MAX_ROUND_INDEX.min(self.round_index + 1)
        };
        is_turn
    }
}
