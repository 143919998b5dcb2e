//! Notices that the mesh has collapsed, and names the time at which all its nodes elect anew.
//!
//! On a full channel, relays that lag must send explicit runs, and nodes that they fail call for more
//! relays. That state outlasts its cause, while a start from nothing takes 5 s. No message could
//! cross such a mesh, so the nodes that are sure start at a time that GNSS gives to all, and their
//! calls bring in the rest.

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

use super::context::{Context, ms};
use super::crowd::Crowd;
use super::peers::Peers;
use super::survey::Survey;

/// Elections start at multiples of this in Unix time. One must be over, with its symptoms, before the next.
const ELECTION_PERIOD_MS: i64 = 12_000;
/// Symptoms count once they have lasted this long, less half the time without them. A heal or a restart is shorter.
const MIN_SYMPTOM_TIME: Duration = ms(3000);
const MAX_SYMPTOM_TIME: Duration = ms(6000);
/// An overloaded node joins an election this young, if this many units call.
const JOINING_SPAN: Duration = ms(1200);
const MIN_CALLER_COUNT: usize = 6;
const CHECK_INTERVAL: Duration = ms(200);

#[derive(Default)]
pub struct Collapse {
    overloaded_time: Duration,
    collapsed_time: Duration,
    callers: Crowd,
    next_check_at: Monotonic,
}

impl Collapse {
    /// Takes a verified call from a unit that hears no relay.
    pub fn note_call(&mut self, now: Monotonic, sender: UnitId) {
        self.callers.add_sender(now, sender);
    }

    /// Returns the age of an election that the node should join now, as after a cold start.
    pub fn poll(&mut self, context: &Context, peers: &Peers, survey: &Survey) -> Option<Duration> {
        let now = context.time.now;
        if now >= self.next_check_at {
            self.next_check_at = now + CHECK_INTERVAL;
            let is_overloaded = is_overloaded(context, peers, survey);
            self.overloaded_time = count_time(self.overloaded_time, is_overloaded);
            self.collapsed_time = count_time(
                self.collapsed_time,
                is_overloaded && is_collapsed(context, peers, survey),
            );
        }
        let age = ms(context.time.unix_ms.rem_euclid(ELECTION_PERIOD_MS) as u64);
        let is_due = age < JOINING_SPAN
            && (self.collapsed_time >= MIN_SYMPTOM_TIME && age < CHECK_INTERVAL
                || self.overloaded_time >= MIN_SYMPTOM_TIME / 2
                    && self.callers.count_senders(now, age) >= MIN_CALLER_COUNT);
        is_due.then(|| {
            *self = Self::default();
            age
        })
    }
}

fn count_time(time: Duration, has_symptom: bool) -> Duration {
    if has_symptom {
        MAX_SYMPTOM_TIME.min(time + CHECK_INTERVAL)
    } else {
        time.saturating_sub(CHECK_INTERVAL / 2)
    }
}

fn is_overloaded(context: &Context, peers: &Peers, survey: &Survey) -> bool {
    let now = context.time.now;
    context.schedule.cadence > 1
        && 4 * survey.live.count_ones(..) < 3 * survey.live.len()
        && (peers.is_overloaded() || peers.hears_busy_relay(now) || context.send_queue.is_yielding || context.send_queue.is_channel_full())
        && lacks_neighbours(context, survey, 10) && !peers.is_jammed()
        // Without drones, an election would only bring the same crew relays back.
        && (survey.iter_overheard(now)).any(|unit| context.is_drone(unit))
}

fn is_collapsed(context: &Context, peers: &Peers, survey: &Survey) -> bool {
    let now = context.time.now;
    let is_most = |count: usize| 2 * count > survey.live.len();
    let is_served = is_most(survey.live.count_ones(..))
        || (peers.iter_working(now))
            .any(|(_, peer)| is_most(peer.announce.digest.live.count_ones(..)));
    !(is_served || context.is_starting() || survey.is_flooded)
        && lacks_neighbours(context, survey, 4)
}

/// Returns whether more than one overheard unit in `divisor` is overdue. A partition or a small
/// deployment lacks most of the roster too, but not the units in range.
fn lacks_neighbours(context: &Context, survey: &Survey, divisor: usize) -> bool {
    let iter_overheard = || survey.iter_overheard(context.time.now);
    let overdue = iter_overheard().filter(|unit| !survey.live.contains(unit.to_index()));
    divisor * overdue.count() > iter_overheard().count()
}
