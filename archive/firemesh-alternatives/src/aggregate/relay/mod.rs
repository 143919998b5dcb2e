//! The relay role: collects followers' uplinks, streams bundles, and answers pulls.

mod answers;
mod collector;
mod dwell_phase;
mod forwarding;
mod jam_sensor;
mod repair;
mod requests;
mod transmitter;

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_log::VerifiedBundle;
use firemesh_types::{Monotonic, UnitId};
use rand::Rng;

use self::answers::Answers;
pub use self::collector::Collector;
use self::forwarding::Forwarding;
use self::requests::Requester;
use self::transmitter::Transmitter;
use super::context::{COLD_START_SPAN, Context, ms};

use super::peers::Peers;
use super::schedule::Turn;
use super::stream::fragments::{Fragmenter, Lane};
use super::survey::Survey;
use super::wire::announce::RelayState;
use super::wire::item::Item;
use super::wire::stream_frame::StreamFrame;
use firemesh_proto::common::budget::Budget;
use firemesh_proto::common::records::HeldRecord;

/// A relay stops counting against its sponsor after it has been independent of it for this long.
const SPONSOR_DURATION: Duration = ms(30_000);
const CADENCE_RISE_INTERVAL: Duration = ms(2500);
const CADENCE_HOLD: Duration = ms(1500);
/// The cadence rises while signatures take more of the channel than the first, and falls if they would then take less than the second.
const HIGH_SIGNATURE_SHARE: f64 = 0.36;
const LOW_SIGNATURE_SHARE: f64 = 0.26;
const OFFER_DURATION: Duration = ms(1000);
const MAX_OFFER_COUNT: usize = 24;

const MAX_BULK_BACKLOG_BYTES: usize = 4000;
const BALANCE_INTERVAL: Duration = ms(4000);
const ELECTION_BALANCE_INTERVAL: Duration = ms(300);
/// A relay moves to a phase with this many fewer signers. Each move costs one extra uplink per follower.
const MIN_IMBALANCE: u32 = 100;
const MAX_CADENCE_HOLD: Duration = ms(20_000);
const RELAPSE_SPAN: Duration = ms(3000);
/// A node that has just lost its relay holds every update that is this old.
const MISSED_SPAN_MS: u64 = 3000;
/// A second successor stops without notice while few followers would have to move again.
const DUPLICATE_SPAN: Duration = ms(500);
const MAX_DUPLICATE_FOLLOWER_COUNT: usize = 12;
/// A new relay repeats its announce for up to this long. A listener that joins later has many symbols to catch up.
const INTRODUCTION_SPAN: Duration = ms(600);
const MAX_NEIGHBOUR_COUNT: usize = 32;

pub struct Relay {
    pub collector: Collector,
    forwarding: Forwarding,
    answers: Answers,
    fragmenter: Fragmenter,
    transmitter: Transmitter,
    /// Only authenticated units get an entry, so the roster bounds it.
    requesters: BTreeMap<UnitId, Requester>,
    /// The repair symbols that all frequent requesters together may cause while airtime is scarce.
    shared_repair: Budget,
    /// When each neighbour last announced a need that this relay can meet.
    offers: BTreeMap<UnitId, Monotonic>,
    sponsor: Option<(UnitId, Monotonic)>,
    /// This relay replaces its sponsor, which has not worked since.
    pub is_successor: bool,
    /// It has started only to publish something, and nobody has asked it to stay.
    is_publisher: bool,
    started_at: Monotonic,

    dependent_heard_at: Option<Monotonic>,
    retiring_since: Option<Monotonic>,
    cadence_changed_at: Monotonic,
    next_balance_at: Monotonic,
    cadence_held_until: Monotonic,
    cadence_hold: Duration,
    has_lowered_cadence: bool,
    has_state_changed: bool,
}

impl Relay {
    pub fn new(context: &mut Context, peers: &Peers, sponsor: Option<UnitId>) -> Self {
        let schedule = context.schedule;
        let cadence = schedule
            .max_cadence
            .min(schedule.cadence + u8::from(context.is_electing()));
        Self {
            collector: Collector::new(choose_turn(context, peers, cadence)),
            forwarding: Forwarding::new(context),
            answers: Answers::new(context),
            fragmenter: Fragmenter::default(),
            transmitter: Transmitter::new(context),
            requesters: BTreeMap::new(),
            shared_repair: requests::create_shared_repair_budget(),
            offers: sponsor
                .map(|unit| (unit, context.time.now))
                .into_iter()
                .collect(),
            sponsor: sponsor.map(|unit| (unit, context.time.now)),
            is_successor: false,
            is_publisher: false,
            started_at: context.time.now,

            dependent_heard_at: None,
            retiring_since: None,
            cadence_changed_at: context.time.now,
            next_balance_at: context.time.now,
            cadence_held_until: context.time.now,
            cadence_hold: CADENCE_HOLD,
            has_lowered_cadence: false,
            has_state_changed: true,
        }
    }

    pub fn count_followers(&self) -> usize {
        self.collector.count_followers()
    }

    pub fn is_congested(&self) -> bool {
        self.forwarding.is_congested()
    }

    /// Returns whether the relay is sending explicit heads in bulk, on request or after a cold start.
    fn is_answering(&self, context: &Context) -> bool {
        self.answers.is_busy(context.time.now) || context.is_starting()
    }

    pub fn has_dependents(&self, context: &Context) -> bool {
        self.dependent_heard_at
            .is_some_and(|at| context.time.now - at < context.period + ms(1500))
    }

    pub fn note_dependent(&mut self, now: Monotonic, unit: UnitId) {
        self.dependent_heard_at = Some(now);
        self.sponsor = self
            .sponsor
            .map(|(sponsor, since)| (sponsor, if sponsor == unit { now } else { since }));
        if self.retiring_since.is_some() {
            tracing::debug!(%unit, "veto");
        }
        self.set_retiring(now, false);
    }

    /// Returns whether the offer is new.
    pub fn offer(&mut self, now: Monotonic, unit: UnitId) -> bool {
        let has_room = self.offers.len() < MAX_OFFER_COUNT || self.offers.contains_key(&unit);
        has_room && self.retiring_since.is_none() && self.offers.insert(unit, now).is_none()
    }

    /// Gives notice of retirement for a successor. Whoever does not hear that one objects.
    pub fn retire_for_successor(&mut self, now: Monotonic) {
        self.dependent_heard_at = None;
        self.set_retiring(now, true);
    }

    /// Returns whether `unit` has just replaced the same relay as this one, and should be the one to stay.
    pub fn is_duplicate_of(&self, context: &Context, unit: UnitId, state: &RelayState) -> bool {
        self.is_successor
            && state.is_successor
            && state.sponsor == self.sponsor.map(|(sponsor, _)| sponsor)
            && context.time.now - self.started_at < DUPLICATE_SPAN
            && self.count_followers() <= MAX_DUPLICATE_FOLLOWER_COUNT
            && (self.count_followers(), unit)
                < (state.follower_count.into(), context.get_own_unit())
    }

    /// Every relay repeats the signature of each bundle, so in a large fleet one without followers
    /// sends its own updates to another.
    pub fn carries_own_updates(&self, context: &Context, peers: &Peers) -> bool {
        let now = context.time.now;
        let has_carrier = context.schedule.cadence > 1
            && !context.is_starting()
            && !context.is_grounded
            && self.count_followers() == 0
            && peers.iter_usable(now).any(|(unit, peer)| {
                peer.state.follower_count > 0 && !peers.is_distrusted(now, unit)
            });
        self.retiring_since.is_none() && !has_carrier
    }

    pub fn get_retiring_since(&self) -> Option<Monotonic> {
        self.retiring_since
    }

    /// Makes a new relay take no followers and forward nothing.
    pub fn restrict_to_publishing(&mut self, now: Monotonic) {
        self.set_retiring(now, true);
        self.is_publisher = true;
    }

    pub fn set_retiring(&mut self, now: Monotonic, is_retiring: bool) {
        self.is_publisher &= is_retiring;
        if self.retiring_since.is_some() != is_retiring {
            (self.retiring_since, self.has_state_changed) = (is_retiring.then_some(now), true);
        }
    }

    /// Returns whether the relay is new, and nobody has shown that they read its stream.
    pub fn is_unheard(&self, context: &Context, peers: &Peers) -> bool {
        context.time.now - self.started_at < INTRODUCTION_SPAN
            && self.count_followers() == 0
            && self.requesters.is_empty()
            && !(peers.heard.values())
                .any(|peer| peer.state.neighbours.contains(&context.get_own_unit()))
    }

    /// Returns whether neighbours should hear an announce at once.
    pub fn take_state_change(&mut self) -> bool {
        std::mem::take(&mut self.has_state_changed) | self.transmitter.take_chain_change()
    }

    pub fn make_state(&mut self, context: &mut Context, peers: &Peers) -> RelayState {
        let now = context.time.now;
        self.offers
            .retain(|_, heard_at| now - *heard_at < OFFER_DURATION);
        let (token_index, token) = self.transmitter.take_token(context);
        self.is_successor &= self
            .sponsor
            .is_some_and(|(unit, _)| !peers.is_working(now, unit));
        // A rogue relay keeps its successor for as long as it is heard.
        self.sponsor.take_if(|(unit, since)| {
            now - *since > SPONSOR_DURATION
                && !(self.is_successor && peers.heard.contains_key(unit))
        });
        RelayState {
            token_index,
            token,
            session: self.transmitter.get_session(),
            turn: self.collector.get_turn(),
            follower_count: self.count_followers() as u16,
            is_retiring: self.retiring_since.is_some(),
            is_congested: self.is_congested(),
            is_answering: self.is_answering(context),
            is_established: context.get_listening_time() > COLD_START_SPAN,
            sponsor: self.sponsor.map(|(unit, _)| unit),
            is_successor: self.is_successor,
            offers: self.offers.keys().copied().collect(),
            neighbours: peers
                .iter_usable(now)
                .map(|(unit, _)| unit)
                .take(MAX_NEIGHBOUR_COUNT)
                .collect(),
        }
    }

    pub fn forward_bundle(&mut self, context: &Context, bundle: VerifiedBundle, hop_count: u8) {
        if !self.is_publisher || hop_count == 0 {
            self.forwarding.push_bundle(context, bundle, hop_count);
        }
    }

    /// Sends a bundle in its self-contained form.
    pub fn publish_bundle(&mut self, bundle: VerifiedBundle) {
        self.answers.push_bundle(&bundle, None, 0, None);
    }

    /// Sends what the listeners of the relay `failed` have missed, without waiting for their pulls.
    pub fn send_missed_heads(
        &mut self,
        context: &Context,
        peers: &Peers,
        survey: &Survey,
        failed: Option<UnitId>,
    ) {
        let now = context.time.now;
        let others: Vec<_> = (peers.iter_working(now))
            .filter(|(unit, _)| failed != Some(*unit))
            .collect();
        let failed = failed.and_then(|unit| peers.heard.get(&unit));
        let get_held_slot = |unit| {
            let peer = failed?;
            let slot = peer.coverage.get_supplied_slot(unit);
            // Its last bundles may have been lost or corrupt, or shown to some listeners only.
            let is_confirmed = peers.is_audible(now, peer)
                && !peer.has_seen_forgery(now)
                && others
                    .iter()
                    .any(|(_, other)| other.coverage.get_supplied_slot(unit) >= slot);
            Some(slot.saturating_sub(if is_confirmed {
                0
            } else {
                context.schedule.cadence.into()
            }))
        };
        let slot_count = MISSED_SPAN_MS.div_ceil(context.replica.get_incident().slot_ms.into());
        let oldest_slot = context.time.slot.saturating_sub(slot_count);
        let heads = (survey.live.ones().map(|index| UnitId(index as u16)))
            .map(|unit| (unit, get_held_slot(unit).unwrap_or(0).max(oldest_slot)));
        self.forwarding.replay_heads(context, heads);
    }

    pub fn note_frame_heard(&mut self, now: Monotonic, is_flooded: bool) {
        self.transmitter.repair.sensor.note_heard(now, is_flooded);
    }

    pub fn note_frames_sent(&mut self, context: &Context) {
        self.transmitter.note_frames_sent(context);
    }

    pub fn check_echo(&mut self, now: Monotonic, frame: &[u8], body: &[u8]) {
        if let Some((index, token)) = StreamFrame::peek_token(body) {
            self.transmitter.check_echo(now, frame, index, token);
        }
    }

    pub fn forward_record(&mut self, record: &HeldRecord) {
        self.answers.push_new_record(record);
    }

    pub fn has_bulk_room(&self) -> bool {
        self.fragmenter.count_bytes(Lane::Bulk) < MAX_BULK_BACKLOG_BYTES
    }

    pub fn send_bulk_item(&mut self, context: &Context, item: &Item) {
        let bytes = item.encode(context.time.slot);
        tracing::trace!(kind = "Tips", length = bytes.len(), "item");
        self.fragmenter.push_item(Lane::Bulk, bytes);
    }

    /// Fewer signatures relieve both the uplinks and every relay's stream. The signal is this relay's
    /// own backlog, to which a flooder adds only one radio's share.
    fn adjust_cadence(&mut self, context: &mut Context, peers: &Peers) {
        let (now, schedule, cadence) = (
            context.time.now,
            context.schedule,
            self.collector.get_turn().cadence,
        );
        let is_backlogged = self.forwarding.is_backlogged();
        // The explicit forms of a cold start need their airtime before any backlog shows it.
        let needs_airtime = is_backlogged
            || context.is_mesh_new
                && self.is_answering(context)
                && context.get_listening_time() < ms(3500);
        // Every relay repeats every signature, so their cost grows with the square of the relay count.
        let signature_share = self.forwarding.estimate_signature_share(context, cadence);
        let needs_airtime = needs_airtime
            || cadence > schedule.cadence
                && signature_share * f64::from(cadence) / f64::from(cadence - 1)
                    > LOW_SIGNATURE_SHARE;
        let is_backlogged = is_backlogged || signature_share > HIGH_SIGNATURE_SHARE;
        let needs_airtime = needs_airtime || peers.is_overloaded();
        if needs_airtime || is_backlogged {
            self.cadence_held_until = now + self.cadence_hold;
        }
        let step = match cadence - schedule.cadence.min(cadence) {
            0 if needs_airtime && now - self.cadence_changed_at > ms(300) => 1,
            _ if is_backlogged && now - self.cadence_changed_at > CADENCE_RISE_INTERVAL => 1,
            _ if now > self.cadence_held_until && now - self.cadence_changed_at > CADENCE_HOLD => {
                -1
            }
            _ => 0,
        };
        // A longer period uses up the deadline, so a passing backlog is not worth one.
        let max_cadence = if signature_share >= LOW_SIGNATURE_SHARE
            || context.send_queue.is_yielding && peers.is_overloaded()
        {
            schedule.max_cadence
        } else {
            schedule
                .max_cadence
                .min(schedule.cadence + u8::from(context.is_starting()))
        };
        let new_cadence = cadence
            .saturating_add_signed(step)
            .clamp(schedule.cadence, max_cadence);
        if new_cadence != cadence {
            tracing::debug!(new_cadence, "cadence");
            if new_cadence > cadence {
                // Each change disturbs the followers, so a load that does not fit is tried less often.
                let has_relapsed =
                    self.has_lowered_cadence && now - self.cadence_changed_at < RELAPSE_SPAN;
                self.cadence_hold = if has_relapsed {
                    (self.cadence_hold * 3).min(MAX_CADENCE_HOLD)
                } else {
                    CADENCE_HOLD
                };
            }
            self.has_lowered_cadence = new_cadence < cadence;
            self.collector
                .set_turn(choose_turn(context, peers, new_cadence));
            (self.cadence_changed_at, self.has_state_changed) = (now, true);
        }
    }

    /// Relays that start together choose their phases before they know each other's followers.
    fn balance_phase(&mut self, context: &mut Context, peers: &Peers) {
        let (now, turn) = (context.time.now, self.collector.get_turn());
        if context.schedule.cadence == 1 || now < self.next_balance_at {
            return;
        }
        self.next_balance_at = context.draw_time(if context.is_electing() {
            ELECTION_BALANCE_INTERVAL
        } else {
            BALANCE_INTERVAL
        });
        // Heads also show the relays out of range, and announces show a move sooner.
        let chains = &context.replica.chains;
        let estimate_signers = |other: Turn| {
            let head_count = (context.replica.directory.iter_current())
                .filter_map(|unit| chains.get_head(unit))
                .filter(|head| {
                    head.slot + 2 * u64::from(turn.cadence) > context.time.slot
                        && other.get_due_slot(head.slot) == head.slot
                })
                .count();
            let own_count = if other == turn {
                self.count_followers()
            } else {
                0
            };
            count_signers(now, peers, other).max(head_count.saturating_sub(own_count) as u32)
        };
        let best_turn = (1..=turn.cadence)
            .map(|offset| Turn {
                phase: (turn.phase + offset) % turn.cadence,
                ..turn
            })
            .min_by_key(|other| estimate_signers(*other))
            .unwrap_or(turn);
        if estimate_signers(turn) > estimate_signers(best_turn) + MIN_IMBALANCE
            && !peers.is_congested()
        {
            tracing::debug!(best_turn.phase, "rebalance");
            self.collector.set_turn(best_turn);
            self.has_state_changed = true;
        }
    }

    pub fn poll(&mut self, context: &mut Context, peers: &Peers) {
        self.adjust_cadence(context, peers);
        self.balance_phase(context, peers);
        self.transmitter.note_frames_sent(context);
        if let Some(queue_delay) = self.transmitter.take_queue_delay() {
            self.forwarding.note_queue_delay(context, queue_delay);
            self.collector.note_queue_delay(context, queue_delay);
        }
        if self.transmitter.is_ready(context, &self.fragmenter) {
            self.answers.send_new_records(context, &mut self.fragmenter);
            let explicit_heads = self.forwarding.fill_lane(context, &mut self.fragmenter);
            self.answers
                .note_explicit_heads(context.time.now, &explicit_heads);
            self.answers
                .send_certificates(context, &mut self.fragmenter, &explicit_heads);
            self.answers.fill_lanes(context, &mut self.fragmenter);

            let poll = self.collector.make_poll(context);
            // A new relay's first frames wait for its announce, without which nobody reads them.
            if !self.has_state_changed {
                self.transmitter
                    .send_frame(context, &mut self.fragmenter, poll, peers);
            }
        }
    }
}

/// Takes the phase in which the relays in range have the fewest followers.
fn choose_turn(context: &mut Context, peers: &Peers, cadence: u8) -> Turn {
    let first_phase = context.replica.rng.random_range(0..cadence);
    (0..cadence)
        .map(|offset| Turn {
            cadence,
            phase: (first_phase + offset) % cadence,
        })
        .min_by_key(|turn| count_signers(context.time.now, peers, *turn))
        .unwrap_or_default()
}

/// Counts the followers of the relays in range that use `turn`.
fn count_signers(now: Monotonic, peers: &Peers, turn: Turn) -> u32 {
    /// A relay that has just started will have about this many.
    const MIN_FOLLOWER_COUNT: u32 = 20;
    peers
        .iter_usable(now)
        .filter(|(_, peer)| peer.state.turn == turn)
        .map(|(_, peer)| u32::from(peer.state.follower_count).max(MIN_FOLLOWER_COUNT))
        .sum()
}
