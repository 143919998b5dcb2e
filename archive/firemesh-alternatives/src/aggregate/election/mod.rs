//! Decides when a node becomes a relay.
//!
//! A node volunteers when a neighbour's signed announces keep showing a need that it can meet:
//! no relay in range, or a lack of something that this node holds. The second rule is what
//! connects the relays, and what routes around a censor.

mod retirement;
mod sponsorship;

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{Monotonic, Slot, UnitId, UnitKind};
use rand::Rng;

pub use self::retirement::is_connected_without;
use crate::aggregate::context::{Context, ms};
use crate::aggregate::peers::Peers;
use crate::aggregate::survey::{
    Survey, compute_distance_m, compute_silent_age, get_fix, get_head_slot, weigh_silent_age,
};
use crate::aggregate::wire::announce::Announce;
use firemesh_proto::common::budget::Budget;
use firemesh_proto::common::records::RecordDigest;

/// Rounds are counted in announces, at least this far apart, so that a volunteer's effect is heard
/// before the next round and no sender can skip ahead.
const ROUND_INTERVAL: Duration = ms(50);
/// Crews wait this many rounds for a drone, which reaches further.
const CREW_DELAY_ROUND_COUNT: u32 = 4;
const DOUBTFUL_NEED_COST: f64 = 5.0;
/// A nominee waits this long for anything but a call for a relay, in case it is on its way.
const NOMINATION_DELAY: Duration = ms(40);
/// Followers name many different nominees for one unit, so those of relays come first.
const FOLLOWER_NOMINATION_DELAY: Duration = ms(200);
/// Time for a working relay to supply its follower, or to ask for a gateway itself.
const REPRESENTATION_DELAY: Duration = ms(450);
/// Time for a caller to hear a new relay in its range.
const DISCOVERY_SPAN: Duration = ms(550);
const ACTIVATION_SPAN: Duration = ms(130);
const LAST_RESORT_DELAY: Duration = ms(1200);
/// A unit without a sponsor budget gets a relay this often, while it is cut off and airtime is plentiful.
const STRANDED_RELAY_INTERVAL: Duration = ms(4000);
/// Time for a new relay to supply what its neighbours lack.
const NEW_RELAY_PAUSE: Duration = ms(450);
/// Beyond this many relays in range, each two more halve the odds of volunteering.
const USUAL_PEER_COUNT: usize = 12;
const HOLDER_DOUBLING_TIME: Duration = ms(160);
const MIN_HOLDER_PROBABILITY: f64 = 0.002;
const MAX_HOLDER_PROBABILITY: f64 = 0.4;
const FEW_PEERS_COUNT: usize = 7;
const COLD_START: Duration = ms(1900);
const COLD_START_ROUND: Duration = ms(80);
const COLD_START_CALLER_COUNT: usize = 8;
const COLD_START_MAX_COUNT: f64 = 2.0;
/// A drone is heard by about this many times as many crews as a crew is.
const DRONE_AUDIENCE_FACTOR: usize = 8;
const VICTIM_CONTENDER_COUNT: usize = 8;
const MANY_DRONES_COUNT: usize = 4;
const MAX_NEED_COUNT: usize = 64;

#[derive(Default)]
pub struct Election {
    /// All neighbours with one lack share a need, because one volunteer may serve them all.
    needs: Vec<Need>,
    /// The roster bounds the map.
    sponsor_budgets: BTreeMap<UnitId, Budget>,
    /// Each unit's budget of needy time, and its last request. The roster bounds the map.
    needy_budgets: BTreeMap<UnitId, (Budget, Monotonic)>,
    /// The first and the last of each unit's current calls in which it hears no relay. The roster bounds the map.
    isolated_calls: BTreeMap<UnitId, (Monotonic, Monotonic)>,
    round_at: Monotonic,
    new_relay_at: Monotonic,
    newest_relay: Option<UnitId>,
    planned: Option<(Monotonic, Request)>,
    hold: Duration,
    retired_at: Option<Monotonic>,
    next_check_at: Monotonic,
}

#[derive(Clone, Copy)]
struct Need {
    lack: Lack,
    since: Monotonic,
    seen_at: Monotonic,
    round_index: u32,
    /// When its rounds began, or began again after a new relay.
    rounds_began_at: Option<Monotonic>,
}

/// What a verified announce asks of this node.
#[derive(Clone, Copy)]
pub struct Request {
    pub sender: UnitId,
    pub lack: Lack,
    /// The relay that the sender hears and follows, or has given up on.
    pub primary: Option<UnitId>,
    /// A working relay that the sender hears, and that should meet the need.
    pub supplier: Option<UnitId>,
    pub is_nominated: bool,
    pub is_from_relay: bool,
    /// The sender lacks a large part of the fleet.
    pub is_starved: bool,
}

/// What a neighbour lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    Relay,
    Unit(UnitId),
    /// The neighbour's digest, which changes while records are still arriving.
    Records(RecordDigest),
    SilentHead(UnitId),
}

impl Lack {
    /// How long the lack must last before the rounds begin, and how long it is remembered.
    fn get_timing(self) -> (Duration, Duration) {
        match self {
            // Nominees come first.
            Self::Relay => (ms(200), ms(1500)),
            Self::Unit(_) => (ms(150), ms(1000)),
            Self::Records(_) => (ms(600), ms(3500)),
            Self::SilentHead(_) => (ms(1800), ms(3500)),
        }
    }
}

impl Election {
    /// Returns what this node could supply to the sender of `announce`.
    pub fn find_lack(
        &self,
        context: &Context,
        peers: &Peers,
        survey: &Survey,
        sender: UnitId,
        announce: &Announce,
    ) -> Option<Lack> {
        let digest = &announce.digest;
        if announce.needs_relay {
            return Some(Lack::Relay);
        }
        if announce.is_repairing
            || announce.is_catching_up
                && announce.relay.is_none()
                && digest.live.intersection_count(&survey.live) * 2 > survey.live.count_ones(..)
            || announce
                .relay
                .as_ref()
                .is_some_and(|relay| relay.is_congested || relay.is_retiring)
        {
            return None;
        }
        let is_lacking = |unit: &UnitId| {
            survey.fresh.contains(unit.to_index()) && !digest.live.contains(unit.to_index())
// A relay that lacks a gateway asks for one itself. A rogue one's updates reach only its listeners.
&& !peers.is_suspended(context.time.now, *unit) && context.get_unmarked(*unit).is_some()
&& !peers.heard.contains_key(unit) && !peers.is_ignored(context.time.now, *unit)
        };
        let mut known_units = self.needs.iter().filter_map(|need| {
            if let Lack::Unit(unit) = need.lack {
                Some(unit)
            } else {
                None
            }
        });
        // The unit that arrived last stays fresh longest.
        let find_newest = || {
            let lacking = survey
                .fresh
                .difference(&digest.live)
                .map(|index| UnitId(index as u16))
                .filter(is_lacking);
            lacking.max_by_key(|unit| {
                context
                    .replica
                    .chains
                    .get_head(*unit)
                    .map(|head| head.received_at)
            })
        };
        if let Some(unit) = known_units.find(is_lacking).or_else(find_newest) {
            return Some(Lack::Unit(unit));
        }
        if context
            .replica
            .records
            .get_digest()
            .is_ahead_of(&digest.records)
        {
            return Some(Lack::Records(digest.records));
        }
        let slot = context.replica.get_incident().to_slot(announce.time_ms);
        (digest.silent_age > 0
            && !context.is_restarting()
            && compute_silent_age(context, slot) + compute_private_age(context, peers, slot)
                < digest.silent_age)
            .then_some(Lack::SilentHead(sender))
    }

    /// Takes a verified announce, and may decide to become a relay for its sender. It waits a moment
    /// first, so that of several neighbours that decide so at once, only the first does.
    pub fn consider_request(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        survey: &Survey,
        request: Request,
    ) {
        let is_false_call = self.is_false_call(context, survey, request);
        // Whoever carries the sender's updates should supply it too, or it nominates another relay.
        let is_doubtful = request.is_starved
            && !request.is_from_relay
            && context.schedule.is_channel_narrow
            && !context.is_grounded
            && survey.live.contains(request.sender.to_index());
        let cost = if is_false_call || is_doubtful && request.lack != Lack::Relay {
            DOUBTFUL_NEED_COST
        } else {
            1.0
        };
        let has_spent_time = self.has_spent_needy_time(context.time.now, request.sender, cost);
        if is_false_call || (has_spent_time || is_doubtful) && !request.is_nominated {
            return;
        }
        if self.planned.is_none() && self.should_volunteer(context, peers, survey, request) {
            // During a flood, callers distrust overheard names and so disagree on the nominee.
            let is_successor =
                request.is_nominated && request.lack == Lack::Relay && !survey.is_flooded;
            let span = if is_successor || context.is_electing() {
                ACTIVATION_SPAN / 4
            } else if request.is_nominated && !request.is_from_relay {
                ACTIVATION_SPAN * 2
            } else {
                ACTIVATION_SPAN
            };
            self.planned = Some((
                context.time.now + span.mul_f64(context.replica.rng.random()),
                request,
            ));
        }
    }

    /// Returns the request for which the node should become a relay now.
    pub fn take_due_request(&mut self, context: &mut Context) -> Option<Request> {
        self.planned
            .take_if(|(due, _)| context.is_due(*due))
            .map(|(_, request)| request)
    }

    fn should_volunteer(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        survey: &Survey,
        request: Request,
    ) -> bool {
        let (now, Request { sender, lack, .. }) = (context.time.now, request);
        // On a full channel, only a node that is cut off is worth the airtime of another relay.
        let is_cut_off = lack == Lack::Relay
            && request.primary.is_none_or(|unit| {
                context.is_overloaded && peers.has_stopped_forwarding(now, unit)
            });
        let is_victim = lack == Lack::Unit(context.get_own_unit()) && !request.is_starved;
        let supplier =
            (request.supplier.filter(|_| !is_victim)).and_then(|unit| peers.heard.get(&unit));
        let is_represented = supplier.is_some();
        let is_urgent =
            !context.is_overloaded && !is_represented && (request.is_starved || is_victim);
        // A unit that keeps moving out of range spends its budget, and must not stay cut off for that.
        let is_stranded = is_cut_off
            && request.is_nominated
            && has_plentiful_airtime(context, peers)
            && !survey.live.contains(sender.to_index())
            && peers.heard.values().all(|peer| {
                peer.state.sponsor != Some(sender)
                    || peer.state.is_retiring
                    || now - peer.first_heard_at > STRANDED_RELAY_INTERVAL
            });
        if lack == Lack::Relay && has_nearer_new_relay(context, peers, sender)
            || (peers.is_congested() || peers.is_overloaded()) && !is_cut_off && !is_urgent
            || peers.is_jammed() && !is_cut_off
            || supplier.is_some_and(|peer| peers.is_busy(peer) && peers.is_forwarding(peer))
            || !self.may_sponsor(now, peers, sender, is_victim) && !is_stranded
        {
            return false;
        }
        let Some(need) = self.note_need(now, lack) else {
            return false;
        };
        let delay = match (is_represented, request.is_starved) {
            (true, true) => REPRESENTATION_DELAY / 2,
            (true, false) => REPRESENTATION_DELAY,
            (false, _) => Duration::ZERO,
        };
        // Where airtime is plentiful, a needless relay costs less than a wait.
        let speed = if has_plentiful_airtime(context, peers) {
            2
        } else {
            1
        };
        let Some(age) = ((now - need.since) * speed).checked_sub(delay) else {
            return false;
        };
        let has_offer = peers.iter_working(now).any(|(unit, peer)| {
            Some(unit) != request.primary
                && !peers.is_distrusted(now, unit)
                && peer.state.offers.contains(&sender)
        });
        // The offers may all be false, so a unit that has not caused a relay lately gets one in the end.
        // One that claims to hear no relay while its updates arrive contradicts itself.
        let is_inconsistent = request.primary.is_none()
            && !request.is_from_relay
            && survey.fresh.contains(sender.to_index());
        let is_last_resort = !is_inconsistent
            && age > LAST_RESORT_DELAY
            && self.get_sponsor_budget(sender).get_spent() < 0.5;
        let pause = match lack {
            // Many callers that hear no offer are jammed, and no relay helps them.
            _ if has_offer && lack == Lack::Relay => 2 * NEW_RELAY_PAUSE,
            _ if is_cut_off && peers.is_overloaded() => NEW_RELAY_PAUSE,
            _ if is_cut_off => Duration::ZERO,
            _ if peers.is_congested() => 2 * NEW_RELAY_PAUSE,
            Lack::Relay => NEW_RELAY_PAUSE / 3,
            // The second half of a gateway need not wait for the first.
            _ if request.is_nominated && speed > 1 && self.newest_relay == Some(sender) => {
                Duration::ZERO
            }
            _ => NEW_RELAY_PAUSE / speed,
        };
        if has_offer && !is_last_resort && !is_victim || now - self.new_relay_at < pause {
            return false;
        }
        // Nominees are named for a lost relay or a missing unit, not for any other lack.
        let nomination_delay = match lack {
            Lack::Relay => Duration::ZERO,
            Lack::Unit(_) if request.is_from_relay || is_victim => NOMINATION_DELAY,
            Lack::Unit(_) => FOLLOWER_NOMINATION_DELAY,
            Lack::Records(_) | Lack::SilentHead(_) => lack.get_timing().0,
        };
        if request.is_nominated && age >= nomination_delay {
            return true;
        }
        if age < lack.get_timing().0 || now - self.round_at < ROUND_INTERVAL {
            return false;
        }
        let Some(need) = self.needs.iter_mut().find(|need| need.lack == lack) else {
            return false;
        };
        let (round_index, began_at) = (need.round_index, *need.rounds_began_at.get_or_insert(now));
        need.round_index += if !matches!(lack, Lack::Unit(_)) || round_index < 2 {
            1
        } else {
            speed
        };
        // Only a few neighbours may hold the unit, so each one's odds also grow with time alone.
        let doubling_count = ((now - began_at) * speed).div_duration_f64(HOLDER_DOUBLING_TIME);
        let holder_probability =
            (MIN_HOLDER_PROBABILITY * doubling_count.exp2()).min(MAX_HOLDER_PROBABILITY);
        if matches!(lack, Lack::Unit(_))
            && !context.is_overloaded
            && !peers.is_congested()
            && context.replica.rng.random_bool(holder_probability)
        {
            return true;
        }
        self.round_at = now;
        let (expected_count, contender_count) =
            self.compute_odds(context, survey, lack, round_index, age);
        let get_kind = |unit| context.replica.directory.get_trusted_kind(unit);
        let contender_count = match [sender, context.get_own_unit()].map(get_kind) {
            [Some(UnitKind::Drone), Some(UnitKind::Crew)] if !is_victim => {
                (contender_count * DRONE_AUDIENCE_FACTOR).min(survey.live.len())
            }
            _ => contender_count,
        };
        let crowding = peers.heard.len().saturating_sub(USUAL_PEER_COUNT).min(30) / 2;
        context.draw_contention(0, expected_count, contender_count << crowding)
    }

    /// Returns how many neighbours should volunteer in this round, and among how many.
    fn compute_odds(
        &mut self,
        context: &Context,
        survey: &Survey,
        lack: Lack,
        round_index: u32,
        age: Duration,
    ) -> (f64, usize) {
        let now = context.time.now;
        let is_drone = context.replica.identity.certificate.kind == UnitKind::Drone;
        let contender_count = 1 + if is_drone {
            survey.drone_neighbour_count
        } else {
            survey.crew_neighbour_count
        };
        let yields_to_drones = !is_drone && survey.drone_neighbour_count > 0;
        if context.is_mesh_new && context.get_listening_time() < COLD_START {
            let caller_count = survey.count_callers(now);
            if yields_to_drones || lack == Lack::Relay && caller_count > COLD_START_CALLER_COUNT {
                // There is time to prefer the drones that hear the most callers.
                self.needs.iter_mut().for_each(|need| need.round_index = 0);
                let caller_share = (caller_count as f64 / survey.live.len() as f64 * 3.0).min(1.0);
                let expected_count = 0.05
                    * caller_share.powi(3)
                    * 2.5f64.powf(age.div_duration_f64(COLD_START_ROUND));
                return (
                    if yields_to_drones {
                        0.0
                    } else {
                        expected_count.min(COLD_START_MAX_COUNT)
                    },
                    contender_count,
                );
            }
        }
        let round_index = match lack {
            // A censor shows its victim's updates to the victim alone.
            Lack::Unit(unit) if unit == context.get_own_unit() => {
                return (
                    compute_volunteer_count(round_index),
                    contender_count.min(VICTIM_CONTENDER_COUNT),
                );
            }
            // Relays announce these seldom, so each announce counts twice.
            Lack::Records(_) | Lack::SilentHead(_) => 2 * round_index,
            _ => round_index,
        };
        let expected_count = match round_index.checked_sub(if yields_to_drones {
            CREW_DELAY_ROUND_COUNT
        } else {
            0
        }) {
            None => 0.0,
            // The neighbour is then likely to hear a drone too, and nominates a crew if not.
            Some(round_index)
                if yields_to_drones && survey.drone_neighbour_count >= MANY_DRONES_COUNT =>
            {
                if age < LAST_RESORT_DELAY {
                    0.0
                } else {
                    compute_volunteer_count(round_index / 2) / 5.0
                }
            }
            Some(round_index) => compute_volunteer_count(round_index),
        };
        (expected_count, contender_count)
    }

    /// A new relay may meet the needs, so the rounds fall back. It counts against its sponsor.
    pub fn note_new_relay(&mut self, now: Monotonic, relay: UnitId, sponsor: Option<UnitId>) {
        (self.new_relay_at, self.newest_relay) = (now, Some(relay));
        // A caller that still hears no relay calls again.
        self.planned = None;
        self.needs.iter_mut().for_each(|need| {
            need.round_index = need.round_index.min(CREW_DELAY_ROUND_COUNT + 2) / 2;
            need.rounds_began_at = None;
        });
        if let Some(sponsor) = sponsor {
            self.get_sponsor_budget(sponsor).try_spend(now, 1.0);
        }
    }

    fn note_need(&mut self, now: Monotonic, lack: Lack) -> Option<Need> {
        self.needs
            .retain(|need| now - need.seen_at <= need.lack.get_timing().1);
        if self.needs.len() < MAX_NEED_COUNT && self.needs.iter().all(|need| need.lack != lack) {
            self.needs.push(Need {
                lack,
                since: now,
                seen_at: now,
                round_index: 0,
                rounds_began_at: None,
            });
        }
        let need = self.needs.iter_mut().find(|need| need.lack == lack)?;
        need.seen_at = now;
        Some(*need)
    }
}

/// Returns what this node's silent age would gain without the updates that only failed relays have
/// shown it of themselves. Such a relay is not silent, and could keep one node after another ahead.
fn compute_private_age(context: &Context, peers: &Peers, slot: Slot) -> u64 {
    let now = context.time.now;
    peers
        .iter_failed(now)
        .map(|unit| {
            let shared_slot = (peers.iter_working(now))
                .map(|(_, peer)| peer.coverage.get_supplied_slot(unit))
                .max()
                .unwrap_or(0);
            let get_age = |head_slot| weigh_silent_age(context, slot, unit, head_slot);
            get_age(shared_slot)
                .saturating_sub(get_age(get_head_slot(&context.replica.chains, unit)))
        })
        .sum()
}

fn has_plentiful_airtime(context: &Context, peers: &Peers) -> bool {
    context.schedule.cadence == 1 && peers.heard.len() <= FEW_PEERS_COUNT && !peers.is_congested()
}

/// See [`Request::supplier`]. A follower's relay asks for what it lacks by itself, and sooner.
pub fn find_supplier(
    context: &Context,
    peers: &Peers,
    announce: &Announce,
    lack: Lack,
) -> Option<UnitId> {
    let is_working = |unit: &UnitId| peers.is_working(context.time.now, *unit);
    match (lack, &announce.relay) {
        (Lack::Relay, _) => None,
        (Lack::Unit(lacking), Some(state)) => (state.neighbours.iter().copied().filter(is_working))
            .find(|unit| {
                peers.heard[unit]
                    .announce
                    .digest
                    .live
                    .contains(lacking.to_index())
            }),
        _ => announce.primary.filter(is_working),
    }
}

/// Returns whether a relay has just started that should reach `caller` if this node does.
fn has_nearer_new_relay(context: &Context, peers: &Peers, caller: UnitId) -> bool {
    let (now, own_kind) = (context.time.now, context.replica.identity.certificate.kind);
    let Some((caller_fix, own_distance_m)) =
        get_fix(context, caller).zip(compute_distance_m(context, caller))
    else {
        return false;
    };
    peers.iter_usable(now).any(|(unit, peer)| {
        now - peer.first_heard_at < DISCOVERY_SPAN
            && (context.get_unmarked(unit))
                .is_some_and(|certificate| [own_kind, UnitKind::Drone].contains(&certificate.kind))
            && get_fix(context, unit)
                .is_some_and(|fix| fix.compute_distance_m(&caller_fix) < own_distance_m)
    })
}

/// Returns whether one more relay would cost more airtime than publishing a bundle or record justifies.
pub fn is_crowded(peers: &Peers) -> bool {
    peers.is_congested() || peers.is_overloaded() || peers.heard.len() > USUAL_PEER_COUNT + 4
}

/// How many nodes would volunteer in a round if every neighbour could meet the need. It rises fast
/// at first and then slowly, because each needless relay costs about 2% of the channel.
pub fn compute_volunteer_count(round_index: u32) -> f64 {
    let fast_round_count = round_index.min(2);
    0.8 * 2.2f64.powi(fast_round_count as i32)
        * 1.35f64.powi((round_index - fast_round_count) as i32)
}
