//! Decides when to announce, and sends the frame.

use std::time::Duration;

use firemesh_types::{FrameType, Monotonic, UnitId};

use super::context::{Context, Pacer, ms};
use super::nomination::choose_nominees;
use super::peer::Peer;
use super::peers::Peers;
use super::puller::is_repairing;
use super::relay::Relay;
use super::search::Search;
use super::survey::Survey;
use super::wire::announce::{Announce, append_tags};
use firemesh_proto::common::budget::Budget;
use rand::seq::IndexedRandom;

const RELAY_INTERVAL: Duration = ms(230);
const YIELDING_RELAY_INTERVAL: Duration = ms(700);
/// For a relay that lacks something, and for a node without a relay.
const NEEDY_INTERVAL: Duration = ms(50);
/// A change of role is announced this many times, in different dwells.
const BURST_COUNT: u8 = 4;
/// For a node that has needed a relay for so long that none is likely in range.
const ISOLATED_INTERVAL: Duration = ms(700);
const UNANSWERED_DELAY: Duration = ms(500);
const FIRST_NOMINATION_DELAY: Duration = ms(1500);
/// Calls are sparse at a cold start, when time alone would make every node send tags.
const MIN_UNANSWERED_CALL_COUNT: u8 = 4;
const ISOLATION_DELAY: Duration = ms(2500);
/// Time for the successor of a lost relay to be heard.
const SUCCESSION_DELAY: Duration = ms(130);
/// After a silence this long, a node of a large fleet listens for the second span before it calls.
/// Many nodes may return together, each with its own nominee, while the old relays still work.
const LONG_SILENCE: Duration = ms(2500);
const RETURN_SPAN: Duration = ms(600);
/// The airtime that all non-relays together spend on announces while they lack nothing.
const BACKGROUND_SHARE: f64 = 0.004;
const ANNOUNCE_BYTES: f64 = 100.0;
/// Calls slow down in a fleet that takes longer than this to send one announce each.
const USUAL_FLEET_AIRTIME_S: f64 = 0.23;
const TAG_INTERVAL: Duration = ms(2000);
/// This many tags cost too little to need a budget.
const MAX_DIRECTED_TAG_COUNT: u16 = 32;

pub struct Announcer {
    pub search: Search,
    last_sent_at: Monotonic,
    /// Scales each interval, and is drawn anew after each announce.
    jitter: f64,
    burst_count: u8,
    /// The burst announces a change of state, and is no reply.
    is_introducing: bool,
    needy_since: Option<Monotonic>,
    /// Calls since `needy_since`.
    call_count: u8,
    /// How many other nodes' calls for a relay were heard recently, decaying.
    rival_count: f64,
    rival_counted_at: Monotonic,
    reply_budget: Budget,
    /// For a relay's announces beyond the usual rate.
    needy_budget: Budget,
    tag_budget: Budget,
    /// The first and the last unit that may be flooded and await a reply.
    tag_requesters: Option<(UnitId, UnitId)>,
    tagged_at: Monotonic,
    /// When another relay's announce last had tags.
    relay_tags_heard_at: Option<Monotonic>,
    first_tagged_index: usize,
    was_in_fallback_window: bool,
    frame_heard_at: Option<Monotonic>,
    listening_until: Monotonic,
    pacer: Pacer,
}

/// The parts of the node that an announce depends on.
pub struct AnnounceInputs<'a> {
    pub peers: &'a Peers,
    pub survey: &'a Survey,
    pub needs_relay: bool,
    /// The relay that the node last followed.
    pub lost_relay: Option<UnitId>,
}

impl Default for Announcer {
    fn default() -> Self {
        Self {
            search: Search::default(),
            last_sent_at: Monotonic::default(),
            jitter: 0.0,
            burst_count: 0,
            is_introducing: false,
            needy_since: None,
            call_count: 0,
            rival_count: 0.0,
            rival_counted_at: Monotonic::default(),
            reply_budget: Budget::new(3.0, 5.0),
            needy_budget: Budget::new(5.0, 14.0),
            tag_budget: Budget::new(2.5, 4.0),
            tag_requesters: None,
            tagged_at: Monotonic::default(),
            relay_tags_heard_at: None,
            first_tagged_index: 0,
            was_in_fallback_window: false,
            frame_heard_at: None,
            listening_until: Monotonic::default(),
            pacer: Pacer::default(),
        }
    }
}

impl Announcer {
    /// Makes a relay answer a neighbour that needs it.
    pub fn request_reply(&mut self, now: Monotonic, tag_requester: Option<UnitId>) {
        if let Some(unit) = tag_requester {
            let (first, last) = self.tag_requesters.unwrap_or((unit, unit));
            self.tag_requesters = Some((first.min(unit), last.max(unit)));
        }
        if self.burst_count == 0 && self.reply_budget.try_spend(now, 1.0) {
            self.burst_count = 1;
        }
    }

    /// Tells those who follow this node that it has stopped relaying without notice.
    pub fn announce_retirement(&mut self) {
        self.burst_count = BURST_COUNT - 1;
    }

    /// Returns whether this node has long called for a relay, and hears few others call.
    pub fn is_unanswered(&self, now: Monotonic) -> bool {
        self.needy_since
            .is_some_and(|since| now - since > UNANSWERED_DELAY)
            && self.call_count >= MIN_UNANSWERED_CALL_COUNT
            && self.count_rivals(now) < 3.0
    }

    pub fn note_frame(&mut self, context: &Context) {
        let now = context.time.now;
        let has_returned =
            (self.frame_heard_at.replace(now)).is_some_and(|at| now - at > LONG_SILENCE);
        if has_returned && context.schedule.cadence > 1 {
            self.listening_until = now + RETURN_SPAN;
        }
    }

    pub fn note_relay_tags(&mut self, now: Monotonic) {
        self.relay_tags_heard_at = Some(now);
    }

    pub fn note_rival(&mut self, now: Monotonic) {
        self.rival_count = self.count_rivals(now) + 1.0;
        self.rival_counted_at = now;
    }

    pub fn poll(
        &mut self,
        context: &mut Context,
        inputs: &AnnounceInputs,
        mut relay: Option<&mut Relay>,
    ) {
        let now = context.time.now;
        if self.jitter == 0.0 || inputs.needs_relay && self.needy_since.is_none() {
            // Neighbours tend to start or lose their relay at the same moment.
            let delay = inputs
                .lost_relay
                .map_or(Duration::ZERO, |_| SUCCESSION_DELAY);
            (self.last_sent_at, self.jitter) = (now + delay, draw_jitter(context) - 0.49);
            self.call_count = 0;
        }
        self.needy_since = inputs.needs_relay.then(|| self.needy_since.unwrap_or(now));
        let is_in_window = context.replica.hop_schedule.is_in_fallback_window();
        if !std::mem::replace(&mut self.was_in_fallback_window, is_in_window)
            && is_in_window
            && relay.is_some()
        {
            // Tells nodes on an older hop key that there is a newer one.
            self.burst_count = self
                .burst_count
                .max(u8::from(context.replica.hop_schedule.get_epoch() > 0));
        }
        if relay
            .as_mut()
            .is_some_and(|relay| relay.take_state_change())
        {
            self.is_introducing = true;
            self.burst_count = if relay.as_ref().is_some_and(|relay| relay.is_successor) {
                BURST_COUNT + 1
            } else if inputs.peers.is_congested() {
                BURST_COUNT / 2
            } else {
                BURST_COUNT
            };
        }
        let is_repairing = is_repairing(now, inputs.peers, inputs.survey);
        self.needy_budget.has_balance(now);
        let interval = self.get_interval(context, inputs, relay.as_deref(), is_repairing);
        let is_ready = self.pacer.is_ready(context) || relay.is_some() && self.pacer.is_idle();
        let is_due = self.is_search_due(context, inputs, relay.is_some() || is_repairing)
            || context.is_due(self.last_sent_at + interval);
        if !is_ready || !is_due || relay.is_none() && now < self.listening_until {
            return;
        }
        // A node that has never had a relay leaves the first choice to the volunteers.
        let target = match self.needy_since {
            Some(since) => (inputs.lost_relay.is_some()
                || self.is_unanswered(now)
                    && context.get_listening_time() > FIRST_NOMINATION_DELAY)
                .then_some((inputs.lost_relay, since)),
            None if is_repairing => None,
            None => (inputs.survey.missing)
                .map(|(unit, since)| (inputs.peers.find_failed(now).or(Some(unit)), since))
                .or(inputs
                    .survey
                    .has_unheard_neighbour()
                    .then_some((None, Monotonic::default()))),
        };
        if inputs.needs_relay {
            tracing::trace!(lost = ?inputs.lost_relay, heard_count = inputs.peers.heard.len(), "call");
        }
        let announce = Announce {
            time_ms: context.time.unix_ms,
            time_source: context.replica.get_time_source(),
            primary: inputs.lost_relay.filter(|unit| {
                relay.is_none()
                    && inputs
                        .peers
                        .heard
                        .get(unit)
                        .is_some_and(|peer| inputs.peers.is_audible(now, peer))
            }),
            nominees: target
                .map(|(unit, since)| {
                    choose_nominees(
                        context,
                        inputs.peers,
                        inputs.survey,
                        unit,
                        since,
                        inputs.needs_relay,
                    )
                })
                .unwrap_or_default(),
            needs_relay: inputs.needs_relay,
            is_repairing,
            is_catching_up: context.replica.picture.is_holding_back(),
            digest: inputs.survey.make_digest(context),
            relay: relay.map(|relay| relay.make_state(context, inputs.peers)),
        };
        let mut frame = announce.encode(&context.replica.identity);
        self.add_tags(context, inputs, &announce, &mut frame);
        self.needy_budget.charge(
            if announce.relay.is_some() && self.needy_budget.is_positive() {
                1.0
            } else {
                0.0
            },
        );
        let is_election = inputs.needs_relay || self.burst_count > 0;
        self.pacer.transmit(
            context,
            frame,
            if is_election {
                FrameType::Election
            } else {
                FrameType::Digest
            },
        );
        (self.last_sent_at, self.jitter) = (now, draw_jitter(context));
        self.burst_count = self.burst_count.saturating_sub(1);
        self.is_introducing &= self.burst_count > 0;
        self.call_count = self.call_count.saturating_add(1);
    }

    /// `is_served` is true if the node needs no search to get what it lacks.
    fn is_search_due(
        &mut self,
        context: &mut Context,
        inputs: &AnnounceInputs,
        is_served: bool,
    ) -> bool {
        let (now, survey, peers) = (context.time.now, inputs.survey, inputs.peers);
        if is_served
            || inputs.needs_relay
            || peers.is_congested() && (context.is_overloaded || !survey.is_starved)
            || !(survey.is_missing_units || survey.has_unheard_neighbour())
        {
            self.search.stop();
            return false;
        }
        let lacks_too =
            |(_, peer): (_, &Peer)| peer.announce.digest.live.difference_count(&survey.live) == 0;
        let is_represented = peers.hears_busy_relay(now)
            || !survey.has_unheard_neighbour()
                && (peers.hears_new_relay(now) || peers.iter_working(now).all(lacks_too));
        if is_represented && !survey.has_unheard_neighbour() && !survey.is_starved {
            // A holder that the relay does not reach would be overdue too, and so would be an unheard neighbour.
            self.search.stop();
            return false;
        }
        self.search.draw_turn(context, survey, is_represented)
    }

    fn get_interval(
        &self,
        context: &Context,
        inputs: &AnnounceInputs,
        relay: Option<&Relay>,
        is_repairing: bool,
    ) -> Duration {
        let (now, survey) = (context.time.now, inputs.survey);
        if self.burst_count > 0 {
            return ms(u64::from(context.radio.dwell_ms) + 2);
        }
        if let Some(relay) = relay {
            if relay.is_unheard(context, inputs.peers) && !context.send_queue.is_yielding {
                return NEEDY_INTERVAL;
            }
            if context.send_queue.is_yielding && relay.is_congested() {
                return YIELDING_RELAY_INTERVAL.mul_f64(self.jitter);
            }
            let is_needy = self.needy_budget.is_positive()
                && (survey.is_missing_units || survey.has_unheard_neighbour())
                && !is_repairing
                && !relay.is_congested()
                && !inputs.peers.is_congested();
            return match self.burst_count {
                0 => if is_needy {
                    // Usually every relay misses the same units, so only the first few announces are quick.
                    NEEDY_INTERVAL
                        .mul_f64(
                            1.0 + self.needy_budget.get_spent().max(0.0) / 2.0
                                * f64::from(u8::from(context.schedule.cadence > 1)),
                        )
                        .min(RELAY_INTERVAL * 2 / 3)
                } else {
                    RELAY_INTERVAL
                }
                .mul_f64(self.jitter),
                _ => ms(u64::from(context.radio.dwell_ms) + 2),
            };
        }
        let announce_s = (ANNOUNCE_BYTES + f64::from(context.radio.frame_overhead_bytes)) * 8.0
            / f64::from(context.radio.bitrate_bps);
        let fleet_s = announce_s * context.replica.directory.get_unit_count() as f64;
        // Callers out of range take airtime too, and a large fleet has little to spare.
        let fleet_scale = (fleet_s / USUAL_FLEET_AIRTIME_S).clamp(1.0, 3.0);

        let interval = match self.needy_since {
            Some(since)
                if now - since > ISOLATION_DELAY
                    && survey.iter_neighbours(context).next().is_none() =>
            {
                ISOLATED_INTERVAL
            }
            // A relay that is merely busy needs the airtime more.
            Some(since) if now - since > UNANSWERED_DELAY && inputs.peers.hears_busy_relay(now) => {
                (NEEDY_INTERVAL * 4).mul_f64(1.0 + self.count_rivals(now).min(30.0))
            }
            // The more nodes call, the less each must. A new node does not know how many will.
            Some(_) if context.get_listening_time() < ms(600) => {
                NEEDY_INTERVAL + Duration::from_secs_f64(fleet_s * 3.0 * fleet_scale)
            }
            Some(since) => NEEDY_INTERVAL
                .mul_f64(if now - since > ISOLATION_DELAY {
                    4.0
                } else {
                    1.0
                })
                .mul_f64(1.0 + self.count_rivals(now).min(60.0) / 3.0 * fleet_scale.powi(2)),
            None => Duration::from_secs_f64(fleet_s / BACKGROUND_SHARE).max(ms(1000)),
        };
        interval.mul_f64(self.jitter)
    }

    /// Tags cost a byte for each unit, so all units get one only where there is a sign of a flood.
    fn should_tag_all(
        &mut self,
        now: Monotonic,
        inputs: &AnnounceInputs,
        announce: &Announce,
    ) -> bool {
        let is_due = if announce.relay.is_some() {
            // A flooded relay in range would not hear of this one.
            let hears_flooded_relay =
                (self.relay_tags_heard_at).is_some_and(|at| now - at < 3 * TAG_INTERVAL);
            hears_flooded_relay && self.is_introducing
                || inputs.survey.is_flooded
                    && (self.burst_count > 0 || now - self.tagged_at > TAG_INTERVAL)
        } else {
            // The neighbours of a node that nobody answers may be flooded without its noticing.
            inputs.survey.is_flooded && (inputs.needs_relay || inputs.survey.is_missing_units)
                || self.is_unanswered(now)
                    && announce.primary.is_none()
                    && !inputs.peers.hears_busy_relay(now)
                    && self
                        .needy_since
                        .is_some_and(|since| now - since < ISOLATION_DELAY)
        };
        is_due && self.tag_budget.try_spend(now, 1.0)
    }

    fn add_tags(
        &mut self,
        context: &mut Context,
        inputs: &AnnounceInputs,
        announce: &Announce,
        frame: &mut Vec<u8>,
    ) {
        let (now, unit_count) = (context.time.now, context.replica.directory.get_unit_count());
        let room = usize::from(context.radio.max_frame_bytes).saturating_sub(frame.len() + 2);
        let requesters = self.tag_requesters.take();
        let indexes = if self.should_tag_all(now, inputs, announce) {
            let indexes = self.first_tagged_index..unit_count.min(self.first_tagged_index + room);
            (self.first_tagged_index, self.tagged_at) = (indexes.end % unit_count, now);
            indexes
        } else {
            let nominee = announce
                .nominees
                .choose(&mut context.replica.rng)
                .filter(|_| self.is_unanswered(now));
            let Some((first, last)) = requesters.or(nominee.map(|unit| (*unit, *unit))) else {
                return;
            };
            let is_affordable =
                last.0 - first.0 < MAX_DIRECTED_TAG_COUNT || self.tag_budget.try_spend(now, 1.0);
            let end = if is_affordable { last } else { first }.to_index() + 1;
            first.to_index()..end.min(first.to_index() + room)
        };
        append_tags(
            frame,
            UnitId(indexes.start as u16),
            indexes.map(|index| context.get_send_key(UnitId(index as u16))),
        );
    }

    fn count_rivals(&self, now: Monotonic) -> f64 {
        const HALF_LIFE_S: f64 = 0.15;
        self.rival_count * 0.5f64.powf((now - self.rival_counted_at).as_secs_f64() / HALF_LIFE_S)
    }
}

fn draw_jitter(context: &mut Context) -> f64 {
    rand::Rng::random_range(&mut context.replica.rng, 0.5..1.5)
}
