//! Notices that a large fleet has lost its drones, and that they are back.
//!
//! Crews reach so little ground that about a hundred must relay, and each would repeat every update.
//! That is several times the channel. So while a node is *grounded*, near units exchange their
//! updates directly (`direct.rs`), and the relays get the airtime that is left (`send_queue.rs`).

use std::time::Duration;

use firemesh_types::{Monotonic, UnitId};

use super::context::{Context, ms};
use super::crowd::Crowd;
use super::peers::Peers;
use super::survey::Survey;

/// Longer than a jamming burst that leaves a link intact.
const DRONE_SILENCE: Duration = ms(600);
/// A crew that hears more than one unit in this many is in a fleet that few crew relays can cover.
const COMPACT_FLEET_DIVISOR: usize = 3;
/// A drone takes this many senders of direct frames within the span as a sign of grounded crews.
const MIN_DIRECT_SENDER_COUNT: usize = 4;
const DIRECT_SENDER_SPAN: Duration = ms(1000);
/// The state outlasts its last symptom by this long, because neighbours may still need answers.
const SYMPTOM_MEMORY: Duration = ms(8000);
const SHEDDING_MEMORY: Duration = ms(2500);
/// Until a crew has yielded for this long, the ordinary election is still under way.
const MIN_YIELDING_SPAN: Duration = ms(2000);
/// A drone that announces itself and never relays costs one election in this time.
const MIN_ELECTION_INTERVAL: Duration = ms(30_000);

#[derive(Default)]
pub struct Grounding {
    since: Option<Monotonic>,
    yielding_since: Option<Monotonic>,
    symptom_at: Monotonic,
    shedding_at: Monotonic,
    direct_senders: Crowd,
    drone_heard_at: Monotonic,
    crew_heard_at: Monotonic,
    /// A drone's signed announce has arrived since the last poll.
    has_drone_announced: bool,
    elected_at: Option<Monotonic>,
}

impl Grounding {
    pub fn get_start(&self) -> Option<Monotonic> {
        self.since
    }

    /// Takes the claimed sender of any frame. It is a hint: a flooder can fake it.
    pub fn note_frame(&mut self, context: &Context, sender: UnitId, is_direct: bool) {
        if is_direct {
            self.direct_senders.add_sender(context.time.now, sender);
        }
        if context.is_drone(sender) {
            self.drone_heard_at = context.time.now;
        } else {
            self.crew_heard_at = context.time.now;
        }
    }

    pub fn note_verified_announce(&mut self, context: &Context, sender: UnitId) {
        self.has_drone_announced |= context.is_drone(sender);
    }

    /// Returns whether drones are back, so that the node should elect its relay as after a cold
    /// start. Replacing crew relays one by one would repeat every explicit form for each new drone.
    pub fn poll(&mut self, context: &mut Context, peers: &Peers, survey: &Survey) -> bool {
        let now = context.time.now;
        let is_drone = context.is_drone(context.get_own_unit());
        let (live_count, unit_count) = (survey.live.count_ones(..), survey.live.len());
        let lacks_most = 3 * live_count < unit_count;
        let iter_drone_relays =
            || (peers.iter_working(now)).filter(|(unit, _)| context.is_drone(*unit));
        let has_drone_relay = iter_drone_relays().next().is_some();
        let is_shedding =
            (peers.heard.values()).any(|peer| peer.state.is_congested || peer.state.is_answering);
        let begins = context.schedule.cadence > 1
            && context.may_forward
            && if is_drone {
                lacks_most
                    && self.direct_senders.count_senders(now, DIRECT_SENDER_SPAN)
                        >= MIN_DIRECT_SENDER_COUNT
                    && iter_drone_relays().all(|(_, peer)| !peer.state.is_established)
            } else {
                (survey.is_starved || lacks_most)
                    && now - self.drone_heard_at > DRONE_SILENCE
// A crew that hears nothing at all is cut off itself.
&& self.crew_heard_at > self.drone_heard_at + DRONE_SILENCE / 2
                    && !context.is_starting()
                    && survey.crew_neighbour_count * COMPACT_FLEET_DIVISOR < unit_count
            };
        let continues = self.since.is_some()
            && (context.is_starting() || is_shedding && 3 * live_count < 2 * unit_count);
        if begins || continues {
            self.symptom_at = now;
            if self.since.is_none() {
                tracing::debug!("grounded");
                self.since = Some(now);
            }
            if is_shedding || survey.is_starved {
                self.shedding_at = now;
            }
        } else if now - self.symptom_at > SYMPTOM_MEMORY && self.since.take().is_some() {
            tracing::debug!("ungrounded");
        }
        context.is_grounded = self.since.is_some();

        let has_drone_announced = std::mem::take(&mut self.has_drone_announced);
        let has_drone_returned = has_drone_announced
            && lacks_most
            && (self.yielding_since).is_some_and(|since| now - since > MIN_YIELDING_SPAN);
        let needs_election = (has_drone_returned || is_drone && begins)
            && (self.elected_at).is_none_or(|at| now - at > MIN_ELECTION_INTERVAL);
        if needs_election {
            self.elected_at = Some(now);
        }
        let is_yielding = context.is_grounded
            && now - self.shedding_at < SHEDDING_MEMORY
            && !(is_drone || has_drone_relay || needs_election || context.is_starting());
        self.yielding_since = is_yielding.then(|| self.yielding_since.unwrap_or(now));
        context.send_queue.is_yielding = is_yielding;
        needs_election
    }
}
