//! Decides when a node becomes a relay, and when a relay retires.
//!
//! A node volunteers when a neighbour's signed announces keep showing a need that it can meet:
//! no relay in range, or a lack of something that this node holds. The second rule is what
//! connects the relays, and what routes around a censor.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use firemesh_types::{Monotonic, UnitId, UnitKind};
use rand::Rng;

use super::context::{Context, ms};
use super::peers::Peers;
use super::relay::Relay;
use super::survey::{Survey, compute_silent_age};
use super::wire::announce::Announce;
use crate::common::budget::Budget;
use crate::common::records::RecordDigest;

/// Rounds are counted in announces, at least this far apart, so that a volunteer's effect is heard
/// before the next round and no sender can skip ahead.
const ROUND_INTERVAL: Duration = ms(45);
const NEED_TIMEOUT: Duration = ms(1200);
/// How long each kind of lack must last before the rounds begin.
const LIVE_LACK_DELAY: Duration = ms(100);
const RECORD_LACK_DELAY: Duration = ms(500);
const SILENT_LACK_DELAY: Duration = ms(1800);
/// Crews wait this many rounds for a drone, which reaches further.
const CREW_DELAY_ROUND_COUNT: u32 = 4;
/// One unit can keep this many relays working for it, and one more after a long need.
const MAX_SPONSORED_COUNT: usize = 2;
const LONG_NEED: Duration = ms(1000);
const USUAL_PEER_COUNT: usize = 12;
const MAX_ROUND_INDEX: u32 = 8;
const COLD_START: Duration = ms(3000);
const COLD_START_ROUND: Duration = ms(100);
const MAX_ROUND_COUNT: f64 = 60.0;
const CHRONIC_ROUND_RATE_HZ: f64 = 1.5;
const MAX_NEED_COUNT: usize = 64;
const MIN_HOLD: Duration = ms(1500);
const MAX_HOLD: Duration = ms(120_000);
/// A node that is needed again this soon after it retired holds its role four times as long.
const RELAPSE_SPAN: Duration = ms(4000);
const RETIREMENT_CHECK_INTERVAL: Duration = ms(300);
/// Time for dependents to object.
const RETIREMENT_NOTICE: Duration = ms(900);

#[derive(Default)]
pub struct Election {
    /// All nodes without a relay share one need, because one volunteer may serve them all.
    coverage: Option<Need>,
    lacks: BTreeMap<UnitId, Need>,
    /// A unit that is always in need gets few rounds. The roster bounds the map.
    round_budgets: BTreeMap<UnitId, Budget>,
    hold: Duration,
    retired_at: Option<Monotonic>,
    next_check_at: Monotonic,
}

#[derive(Clone, Copy)]
struct Need {
    lack: Lack,
    since: Monotonic,
    seen_at: Monotonic,
    round_at: Monotonic,
    round_index: u32,
}

/// What a neighbour lacks. Rounds advance only while it stays the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    Relay,
    Unit(UnitId),
    Records(RecordDigest),
    SilentHead,
}

impl Election {
    /// Returns what this node could supply to the sender of `announce`.
    pub fn find_lack(
        &self,
        context: &Context,
        survey: &Survey,
        sender: UnitId,
        announce: &Announce,
    ) -> Option<Lack> {
        let digest = &announce.digest;
        if announce.needs_relay {
            return Some(Lack::Relay);
        }
        if announce.is_repairing
            || announce
                .relay
                .as_ref()
                .is_some_and(|relay| relay.is_congested || relay.is_retiring)
        {
            return None;
        }
        let is_lacking = |unit: UnitId| {
            survey.fresh.contains(unit.to_index()) && !digest.live.contains(unit.to_index())
        };
        if let Some(Lack::Unit(unit)) = self.lacks.get(&sender).map(|need| need.lack)
            && is_lacking(unit)
        {
            return Some(Lack::Unit(unit));
        }
        // The unit that arrived last stays fresh longest.
        let lacking = survey
            .fresh
            .difference(&digest.live)
            .map(|index| UnitId(index as u16));
        if let Some(unit) = lacking.max_by_key(|unit| {
            context
                .replica
                .chains
                .get_head(*unit)
                .map(|head| head.received_at)
        }) {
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
        (digest.silent_age > 0 && compute_silent_age(context, slot) < digest.silent_age)
            .then_some(Lack::SilentHead)
    }

    /// Takes a verified announce. Returns whether this node should become a relay for its sender.
    pub fn should_volunteer(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        survey: &Survey,
        sender: UnitId,
        lack: Option<Lack>,
    ) -> bool {
        let now = context.time.now;
        self.coverage
            .take_if(|need| now - need.seen_at > NEED_TIMEOUT);
        self.lacks.retain(|unit, need| {
            now - need.seen_at <= 3 * NEED_TIMEOUT && (*unit != sender || Some(need.lack) == lack)
        });
        // On a full channel, only a node that is cut off is worth the airtime of another relay.
        let is_congested = peers.is_congested();
        let is_heard = context
            .replica
            .chains
            .get_head(sender)
            .is_some_and(|head| now - head.received_at < 3 * context.period + ms(1000));
        let Some(lack) = lack.filter(|lack| !is_congested || *lack == Lack::Relay && !is_heard)
        else {
            return false;
        };
        let new_need = Need {
            lack,
            since: now,
            seen_at: now,
            round_at: Monotonic::default(),
            round_index: 0,
        };
        let (need, delay) = match lack {
            Lack::Relay => (self.coverage.get_or_insert(new_need), Duration::ZERO),
            _ if self.lacks.len() >= MAX_NEED_COUNT && !self.lacks.contains_key(&sender) => {
                return false;
            }
            Lack::Unit(_) => (
                self.lacks.entry(sender).or_insert(new_need),
                LIVE_LACK_DELAY,
            ),
            Lack::Records(_) => (
                self.lacks.entry(sender).or_insert(new_need),
                RECORD_LACK_DELAY,
            ),
            Lack::SilentHead => (
                self.lacks.entry(sender).or_insert(new_need),
                SILENT_LACK_DELAY,
            ),
        };
        let sponsored_count = peers
            .iter_working(now)
            .filter(|(_, peer)| peer.state.sponsor == Some(sender))
            .count();
        let round_budget = self
            .round_budgets
            .entry(sender)
            .or_insert(Budget::new(CHRONIC_ROUND_RATE_HZ, MAX_ROUND_COUNT));
        let is_chronic =
            !round_budget.has_balance(now) || round_budget.get_spent() > MAX_ROUND_COUNT * 0.75;
        let max_sponsored_count = if is_chronic {
            1
        } else {
            MAX_SPONSORED_COUNT + usize::from(now - need.since > delay + LONG_NEED)
        };
        let has_enough = sponsored_count >= max_sponsored_count || !round_budget.is_positive();
        if has_enough && lack != Lack::Relay {
            need.round_index = 0;
        }
        need.seen_at = if has_enough && lack == Lack::Relay {
            need.seen_at
        } else {
            now
        };
        if now - need.since < delay || now - need.round_at < ROUND_INTERVAL || has_enough {
            return false;
        }
        round_budget.charge(1.0);
        let mut round_index = need.round_index;
        (need.round_at, need.round_index) = (now, round_index + 1);
        // Nobody else can hold this node's own update if its relay hides it.
        if lack == Lack::Unit(context.get_own_unit()) && peers.iter_working(now).count() <= 1 {
            round_index += CREW_DELAY_ROUND_COUNT;
        }
        // At a cold start there is time to prefer the nodes that hear the most callers.
        let is_cold_start = lack == Lack::Relay && context.replica.get_uptime(now) < COLD_START;
        let initial_count = if is_cold_start {
            let caller_share =
                (survey.count_callers(now) as f64 / survey.live.len() as f64 * 3.0).min(1.0);
            (need.round_index, round_index) = (
                0,
                ((now - need.since).as_millis() / COLD_START_ROUND.as_millis()) as u32,
            );
            0.05 * caller_share.powi(3)
        } else {
            round_index = round_index.min(MAX_ROUND_INDEX);
            0.7
        };
        let contender_count = match context.replica.identity.certificate.kind {
            UnitKind::Drone => survey.drone_neighbour_count,
            UnitKind::Crew if survey.drone_neighbour_count == 0 => survey.crew_neighbour_count,
            UnitKind::Crew => match round_index.checked_sub(CREW_DELAY_ROUND_COUNT) {
                Some(crew_round_index) => {
                    round_index = crew_round_index;
                    survey.crew_neighbour_count
                }
                None => return false,
            },
        };
        // Where relays are already many, more of them only take airtime from each other.
        let crowding = peers.heard.len().saturating_sub(USUAL_PEER_COUNT).min(30) as u32;
        context.win_contention(
            round_index,
            initial_count,
            (contender_count + 1) << (crowding / 2),
        )
    }

    /// A new relay may meet the needs, so the rounds start over.
    pub fn note_new_relay(&mut self) {
        for need in self.coverage.iter_mut().chain(self.lacks.values_mut()) {
            need.round_index = need.round_index.saturating_sub(3);
        }
    }

    pub fn note_activation(&mut self, now: Monotonic) {
        let has_relapsed = self.retired_at.is_some_and(|at| now - at < RELAPSE_SPAN);
        self.hold = if has_relapsed {
            (self.hold * 4).min(MAX_HOLD)
        } else {
            MIN_HOLD
        };
        self.next_check_at = now + self.hold;
        self.coverage = None;
        self.lacks.clear();
    }

    /// Starts, cancels or completes a retirement. Returns whether the relay should stop now.
    pub fn should_retire(
        &mut self,
        context: &mut Context,
        peers: &Peers,
        relay: &mut Relay,
    ) -> bool {
        let now = context.time.now;
        if now < self.next_check_at {
            return false;
        }
        self.next_check_at = context.draw_time(RETIREMENT_CHECK_INTERVAL);
        let is_redundant = !relay.has_dependents(context)
            && is_connected_without(now, peers, context.get_own_unit());
        match relay.get_retiring_since() {
            Some(_) if !is_redundant => relay.set_retiring(now, false),
            Some(since) if now - since > RETIREMENT_NOTICE && relay.count_followers() == 0 => {
                self.retired_at = Some(now);
                return true;
            }
            // Small relays go first, which leaves few and large ones.
            None if is_redundant
                && context
                    .replica
                    .rng
                    .random_bool(1.0 / (1.5 + relay.count_followers() as f64 / 8.0)) =>
            {
                relay.set_retiring(now, true);
            }
            _ => {}
        }
        false
    }
}

/// Returns whether the relays in range, one at least, are connected by links that avoid `own_unit`.
/// The neighbour lists are self-reported. A lie opens a gap, and the gap makes a volunteer.
fn is_connected_without(now: Monotonic, peers: &Peers, own_unit: UnitId) -> bool {
    let mut unreached: Vec<_> = peers.iter_usable(now).collect();
    let Some((first_unit, first_peer)) = unreached.pop() else {
        return false;
    };
    let is_retiring = |unit: &UnitId| {
        peers
            .heard
            .get(unit)
            .is_some_and(|peer| peer.state.is_retiring)
    };
    let is_link =
        |unit: &&UnitId| **unit != own_unit && !is_retiring(unit) && !peers.is_shunned(now, **unit);
    let mut reached: BTreeSet<UnitId> = first_peer
        .state
        .neighbours
        .iter()
        .filter(is_link)
        .copied()
        .chain([first_unit])
        .collect();
    while let Some(index) = unreached.iter().position(|(unit, peer)| {
        reached.contains(unit)
            || peer
                .state
                .neighbours
                .iter()
                .any(|other| reached.contains(other))
    }) {
        let (unit, peer) = unreached.swap_remove(index);
        reached.extend(peer.state.neighbours.iter().filter(is_link).chain([&unit]));
    }
    unreached.is_empty()
}
