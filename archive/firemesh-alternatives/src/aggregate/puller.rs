//! Decides what to ask of which relay. Progress is the only test of a relay.

use std::time::Duration;

use firemesh_types::{FrameType, Monotonic, Slot, UnitId, UnixMs};
use fixedbitset::FixedBitSet;
use rand::Rng;

use super::bridge::choose_bridges;
use super::bundle_encoder::MAX_BASE_DISTANCE;
use super::context::{Context, Pacer, ms};
use super::intake::Intake;
use super::peer::Peer;
use super::peers::Peers;
use super::survey::{Survey, compute_silent_age, get_head_slot, get_silence_cutoff};
use super::wire::pull::{MAX_HEAD_COUNT, MAX_LIST_LENGTH, Pull};

const ROUND_INTERVAL: Duration = ms(40);
const BUSY_ROUND_DELAY: Duration = ms(250);
/// Time for an answer to arrive.
const RETRY_INTERVAL: Duration = ms(160);
/// A relay that is idle this long after a request has probably not received it.
const REPEAT_DELAY: Duration = ms(45);
const MAX_REPEAT_COUNT: u8 = 4;
/// A blocked bundle may only have overtaken its predecessor.
const BLOCKED_GRACE: Duration = ms(80);
const MAX_BATCH_PULL_COUNT: usize = 2;
/// A relay that claims more listeners would only silence them.
const MAX_LISTENER_COUNT: usize = 600;
/// A bridge's own listeners do not lack what the other side has missed before it joined.
const BRIDGE_LISTENER_COUNT: usize = 6;
/// A relay with a backlog goes on sending repair unasked.
const BUSY_NACK_FACTOR: f64 = 0.45;
const NACK_INTERVAL: Duration = ms(20);
/// What a digest offers may still be on its way for this long. Few units wait longer than many,
/// because a lost uplink makes a unit overdue at the far nodes first.
const FEW_UNITS_GRACE: Duration = ms(200);
const MANY_UNITS_GRACE: Duration = ms(120);
const BULK_UNIT_COUNT: usize = 100;
const PRIMARY_CATCH_UP_SPAN: Duration = ms(2200);
const PRIMARY_JOIN_SPAN: Duration = ms(2500);
const CATCH_UP_SPAN: Duration = ms(3500);
/// A relay that has not supplied what it offered is not believed for this long.
const DEFAULT_MEMORY: Duration = ms(8000);
const FEW_UNIT_COUNT: usize = 4;
/// Without progress for this long, the node asks every relay that offers, and accepts volunteers.
const PROGRESS_TIMEOUT: Duration = ms(450);
/// Records and silent heads must differ for this long, without change, before they are pulled.
const SYNC_DELAY: Duration = ms(600);

/// A relay that was the only supplier twice within this time has no substitute.
const EXCLUSIVE_SPAN: Duration = ms(4000);
const WITNESS_REQUEST_DURATION: Duration = ms(2000);

/// What one relay offers that this node lacks.
#[derive(Default)]
pub struct PullState {
    lacking: FixedBitSet,
    lacking_since: Option<Monotonic>,
    /// When `lacking` last shrank or began.
    progressed_at: Monotonic,
    /// When the relay last failed to supply what it kept offering.
    defaulted_at: Option<Monotonic>,
    bulk_progress_at: Option<Monotonic>,
    heads_pulled_at: Monotonic,
    silent_heads_since: Option<Monotonic>,
    records_since: Option<Monotonic>,
    records_pulled_at: Option<Monotonic>,
    /// Bundles that contradict this node's history, and until when to ask for them.
    witnesses: Vec<(UnitId, Slot, Monotonic)>,
    round_index: u32,
    next_round_at: Monotonic,
    /// When the relay last had nothing to send.
    idle_at: Monotonic,
    round_at: Monotonic,
    /// When the last request left, and how often it may still be repeated.
    unanswered: Option<(Monotonic, u8)>,
    next_nack_at: Monotonic,

    last_pull_ms: UnixMs,
}

/// The parts of the node that a pull depends on.
pub struct PullInputs<'a> {
    pub survey: &'a Survey,
    pub intake: &'a Intake,
    pub primary: Option<UnitId>,
    pub followed_at: Monotonic,
    pub is_relay: bool,
}

impl PullState {
    /// Compares a relay's new digest with the node's own state.
    pub fn compare_digest(context: &Context, survey: &Survey, peer: &mut Peer, is_busy: bool) {
        let (now, digest, state) = (context.time.now, &peer.announce.digest, &mut peer.pull);
        let mut offered = digest.live.clone();
        offered.difference_with(&survey.live);
        if state.lacking_since.is_some() {
            offered.intersect_with(&state.lacking);
        }
        let is_unknown = |index: &usize| {
            context
                .replica
                .directory
                .get_current(UnitId(*index as u16))
                .is_none()
        };
        offered
            .ones()
            .filter(is_unknown)
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|index| offered.remove(index));
        state.lacking = offered;
        if state.lacking.is_clear() || peer.state.is_congested {
            state.lacking_since = None;
        } else if state.lacking_since.is_some()
            && now - state.progressed_at
                > PROGRESS_TIMEOUT
                    * (1 + u32::from(state.lacking.count_ones(..) >= BULK_UNIT_COUNT))
            && !state.is_catching_up(now)
            && !is_busy
        {
            state.defaulted_at = Some(now);
        } else if state.lacking_since.is_none() {
            (state.lacking_since, state.progressed_at) = (Some(now), now);
        }
        let slot = context
            .replica
            .get_incident()
            .to_slot(peer.announce.time_ms);
        let is_ahead = digest.silent_age < compute_silent_age(context, slot)
            && !peer.state.is_congested
            && !context.is_restarting();
        state.silent_heads_since = is_ahead.then(|| state.silent_heads_since.unwrap_or(now));
        if state.is_supplying_bulk(now) {
            // Live units come first, and their time must not count as the supplier's failure.
            state.silent_heads_since = (state.silent_heads_since)
                .map(|since| since + (now - since).saturating_sub(SYNC_DELAY));
        }
        let is_ahead = digest
            .records
            .is_ahead_of(&context.replica.records.get_digest());
        state.records_since = is_ahead.then(|| state.records_since.unwrap_or(now));
    }

    pub fn get_lacking(&self) -> &FixedBitSet {
        &self.lacking
    }

    pub fn get_progress_time(&self) -> Monotonic {
        self.progressed_at
    }

    pub fn note_idle_relay(&mut self, now: Monotonic) {
        self.idle_at = now;
    }

    /// Records are arriving, so a difference is no reason to pull yet.
    pub fn note_new_record(&mut self) {
        self.records_since = None;
    }

    pub fn request_witness(&mut self, now: Monotonic, unit: UnitId, slot: Slot) {
        if self.witnesses.len() < MAX_LIST_LENGTH {
            self.witnesses
                .push((unit, slot, now + WITNESS_REQUEST_DURATION));
        }
    }

    pub fn has_pulled_records(&self, now: Monotonic) -> bool {
        self.records_pulled_at
            .is_some_and(|at| now - at < 5 * SYNC_DELAY)
    }

    fn is_progressing(&self, now: Monotonic) -> bool {
        // A few units arrive at once or not at all. Many take their time.
        match self.lacking_since {
            Some(_) if self.is_catching_up(now) => now - self.progressed_at < 2 * PROGRESS_TIMEOUT,
            Some(since) if self.lacking.count_ones(..) >= BULK_UNIT_COUNT => {
                now - since < 2 * PROGRESS_TIMEOUT && !self.has_defaulted(now)
            }
            Some(since) => now - since < PROGRESS_TIMEOUT && !self.has_defaulted(now),
            None => false,
        }
    }

    /// Returns whether the relay has recently been supplying many missing units.
    fn is_catching_up(&self, now: Monotonic) -> bool {
        self.bulk_progress_at
            .is_some_and(|at| now - at < CATCH_UP_SPAN)
    }

    fn is_supplying_bulk(&self, now: Monotonic) -> bool {
        self.lacking.count_ones(..) >= BULK_UNIT_COUNT && self.is_progressing(now)
            || self.is_catching_up(now) && now - self.progressed_at < 2 * PROGRESS_TIMEOUT
    }

    fn has_defaulted(&self, now: Monotonic) -> bool {
        self.defaulted_at
            .is_some_and(|at| now - at < DEFAULT_MEMORY)
    }

    fn remove_arrived(&mut self, now: Monotonic, survey: &Survey) {
        if self.lacking_since.is_some() && !self.lacking.is_disjoint(&survey.live) {
            if self.lacking.count_ones(..) >= BULK_UNIT_COUNT {
                self.bulk_progress_at = Some(now);
            }
            self.lacking.difference_with(&survey.live);
            (self.progressed_at, self.round_index) = (now, self.round_index / 2);
            self.lacking_since.take_if(|_| self.lacking.is_clear());
        }
    }
}

/// Returns whether a relay is supplying what the node lacks, so that no volunteer is needed.
pub fn is_repairing(now: Monotonic, peers: &Peers, survey: &Survey) -> bool {
    // A promise is not worth a wait when a large part of the fleet is overdue.
    let is_delivering = |peer: &Peer| {
        !survey.is_starved || now - peer.supplied_at < PROGRESS_TIMEOUT && peers.is_forwarding(peer)
    };
    (peers.iter_working(now)).any(|(_, peer)| peer.pull.is_progressing(now) && is_delivering(peer))
}

/// Returns whether the node may ask the relay for repair symbols.
pub fn is_subscribed(now: Monotonic, unit: UnitId, peer: &Peer, inputs: &PullInputs) -> bool {
    inputs.is_relay && !peer.bridge.is_foreign(now)
        || inputs.primary == Some(unit)
        || now < peer.subscribed_until
        || is_essential(now, peer)
}

pub fn send_pulls(
    context: &mut Context,
    peers: &mut Peers,
    inputs: &PullInputs,
    pacer: &mut Pacer,
) {
    let now = context.time.now;
    peers
        .heard
        .values_mut()
        .for_each(|peer| peer.pull.remove_arrived(now, inputs.survey));
    let is_quiet = |peer: &Peer| {
        now < peer.pull.next_round_at && !peer.is_stalled() && peer.pull.unanswered.is_none()
    };
    if context.is_reelecting() || !pacer.is_ready(context) || peers.heard.values().all(is_quiet) {
        return;
    }
    let suppliers = Suppliers::choose(context, peers, inputs);
    let is_congested = peers.is_congested();
    // Requests to a relay that has failed would only make it take more airtime.
    let failed: Vec<_> = (peers.heard.iter())
        .filter(|(unit, peer)| {
            inputs.primary != Some(**unit)
                && peers.is_suspended(now, **unit)
                && (!peer.has_seen_forgery(now) || peer.is_copied && !inputs.survey.is_starved)
                && (!peers.is_forwarding(peer) || peers.is_distrusted(now, **unit))
        })
        .map(|(unit, _)| *unit)
        .collect();
    let mut allowance = MAX_BATCH_PULL_COUNT;
    for (unit, peer) in &mut peers.heard {
        if allowance == 0 || failed.contains(unit) || context.time.unix_ms == peer.pull.last_pull_ms
        {
            continue;
        }
        let mut listener_count = count_listeners(peer, inputs.survey);
        if inputs.primary == Some(*unit)
            && now - inputs.followed_at < CATCH_UP_SPAN
            && inputs.survey.is_missing_units
            && !context.is_overloaded
        {
            // Only other new followers lack what a new follower lacks.
            listener_count =
                listener_count.min(2 + 3 * inputs.survey.count_joiners(now, PRIMARY_JOIN_SPAN));
        }
        if suppliers.bridges.contains(unit) {
            listener_count = BRIDGE_LISTENER_COUNT;
        }
        let requests = draw_requests(
            context,
            *unit,
            peer,
            inputs,
            &suppliers,
            listener_count,
            is_congested,
        );
        let is_nack_due = draw_nack(context, *unit, peer, inputs, listener_count);
        if let Some(requests) = requests.or_else(|| is_nack_due.then(Pull::default))
            && let Some(send_key) = context.get_send_key(*unit)
        {
            let pull = Pull {
                time_ms: context.time.unix_ms,
                nack: peer.make_nack(),
                ..requests
            };
            (peer.pull.last_pull_ms, peer.pull.next_nack_at) = (pull.time_ms, now + NACK_INTERVAL);
            pacer.transmit(
                context,
                pull.encode(context.get_own_unit(), &send_key),
                FrameType::Pull,
            );
            allowance -= 1;
        }
    }
}

/// Estimates how many nodes may need the same data from the relay. A new relay reports too few.
fn count_listeners(peer: &Peer, survey: &Survey) -> usize {
    let reported_count = usize::from(peer.state.follower_count) + peer.state.neighbours.len();
    reported_count
        .min(MAX_LISTENER_COUNT)
        .max((survey.crew_neighbour_count + survey.drone_neighbour_count) / 5)
}

/// Jamming hits all listeners alike, so a few of them ask for the rest. The odds grow with each
/// round that brings nothing, but on an overloaded channel only while the relay is idle.
fn draw_requests(
    context: &mut Context,
    unit: UnitId,
    peer: &mut Peer,
    inputs: &PullInputs,
    suppliers: &Suppliers,
    listener_count: usize,
    is_congested: bool,
) -> Option<Pull> {
    let (now, state) = (context.time.now, &mut peer.pull);
    let was_idle = state.idle_at > state.round_at;
    let is_crowded = !inputs.is_relay && inputs.survey.is_crowd_requesting(now);
    state
        .unanswered
        .take_if(|(sent_at, _)| is_crowded || now - *sent_at > RETRY_INTERVAL);
    let repeat_count = (state.unanswered)
        .take_if(|(sent_at, _)| state.idle_at > *sent_at + REPEAT_DELAY)
        .map(|(_, count)| count);
    let busy_delay = match (was_idle, context.is_overloaded, is_congested) {
        (false, true, _) => BUSY_ROUND_DELAY,
        (false, false, true) => 2 * ROUND_INTERVAL,
        (false, false, false) => ROUND_INTERVAL / 2,
        (true, ..) => Duration::ZERO,
    };
    // The first request for a whole side of a partition is not worth any delay.
    let is_opening = suppliers.bridges.contains(&unit) && peer.bridge.is_opening(now);
    if repeat_count.is_none() && now < state.next_round_at + busy_delay {
        return None;
    }
    let mut pull = make_requests(context, unit, peer, inputs, suppliers);
    if !is_opening && peer.is_stalled() && is_subscribed(now, unit, peer, inputs) {
        // What the node lacks may be in the symbols that it has not decoded yet.
        pull.heads.clear();
        pull.members.clear();
        if pull == Pull::default() {
            return None;
        }
    }
    let state = &mut peer.pull;
    (state.round_at, state.next_round_at) = (now, now + ROUND_INTERVAL);
    if pull == Pull::default() {
        state.round_index = 0;
        return None;
    }
    if is_crowded {
        // Requests that bring nothing must not spread to every listener.
        state.round_index = state.round_index.min(5).saturating_sub(2);
    }
    // A relay asks sooner, because others wait on it. A long list is asked for less often.
    let size_factor = 1.0 + pull.heads.len() as f64 / 200.0;
    let initial_count = if inputs.is_relay { 20.0 } else { 1.5 } / size_factor;
    if repeat_count.is_none()
        && !is_opening
        && !context.draw_contention(state.round_index, initial_count, listener_count)
    {
        // A neighbour's request may be the same.
        let is_shared = now - inputs.survey.pull_heard_at < ROUND_INTERVAL
            && context.replica.rng.random_bool(0.75);
        state.round_index += u32::from(!is_shared && (was_idle || !context.is_overloaded));
        return None;
    }
    state.unanswered = (repeat_count.unwrap_or(MAX_REPEAT_COUNT).checked_sub(1))
        .filter(|_| now - state.heads_pulled_at > CATCH_UP_SPAN / 8 || repeat_count.is_some())
        .map(|count| (now, count));
    let is_urgent = pull.record_checksums.is_none()
        && (state.lacking_since.is_some() || state.silent_heads_since.is_none());
    state.next_round_at = now
        + if is_opening {
            ROUND_INTERVAL
        } else if is_urgent {
            RETRY_INTERVAL.mul_f64(size_factor.min(3.0))
        } else {
            SYNC_DELAY
        };
    if pull.record_checksums.is_some() {
        state.records_pulled_at = Some(now);
    }

    if !pull.heads.is_empty()
        || !pull.bundles.is_empty()
        || !pull.members.is_empty()
        || pull.record_checksums.is_some()
    {
        tracing::trace!(relay = %unit, head_count = pull.heads.len(), member_count = pull.members.len(), bundle_count = pull.bundles.len(), "pull");
        state.heads_pulled_at = now;
        peer.subscribe(now);
        if is_opening {
            peer.bridge.note_request(now);
        }
    }
    Some(pull)
}

/// As [`draw_requests`], with one round for each frame of the relay.
fn draw_nack(
    context: &mut Context,
    unit: UnitId,
    peer: &mut Peer,
    inputs: &PullInputs,
    listener_count: usize,
) -> bool {
    let now = context.time.now;
    let Some(round_index) = peer.take_nack_round() else {
        return false;
    };
    // A relay can leave the same gap open for all of its listeners.
    let round_index = if inputs.survey.is_crowd_nacking(now) {
        0
    } else {
        round_index
    };
    now >= peer.pull.next_nack_at
        && is_subscribed(now, unit, peer, inputs)
        && context.draw_contention(
            round_index,
            if inputs.is_relay { 8.0 } else { 1.5 }
                * if now > peer.pull.idle_at && context.schedule.cadence > 1 {
                    BUSY_NACK_FACTOR
                } else {
                    1.0
                },
            listener_count,
        )
}

struct Suppliers {
    heads: Option<UnitId>,
    substitute: Option<UnitId>,
    /// Of what blocked bundles wait for.
    predecessors: Option<UnitId>,
    /// One for each other side of a partition that has just healed. Followers leave that to relays.
    bridges: Vec<UnitId>,
    /// One silent head costs its whole bundle, so live units come first.
    is_catching_up: bool,
    silent_heads: Option<UnitId>,
    records: Option<UnitId>,
}

impl Suppliers {
    /// One relay at a time is asked for each kind of data, the primary first. If that one makes no
    /// progress, the others take turns, so that rogues cannot use up the deadline.
    fn choose(context: &Context, peers: &Peers, inputs: &PullInputs) -> Self {
        let (now, primary, survey) = (context.time.now, inputs.primary, inputs.survey);
        let iter_offering = |offers: fn(&PullState) -> bool| {
            peers
                .iter_working(now)
                .filter(move |(_, peer)| offers(&peer.pull))
                .filter(move |(unit, peer)| !peer.bridge.is_foreign(now) || primary == Some(*unit))
        };
        let find_supplier = |offers| {
            iter_offering(offers)
                .max_by_key(|(unit, peer)| (primary == Some(*unit), peer.subscribed_until))
                .map(|(unit, _)| unit)
        };
        // In a merge, what has not arrived is in some relay's queue, and an answer would only delay it.
        let is_queueing = peers.is_merging(now) && !survey.is_starved && peers.is_congested();
        let offers_heads = |state: &PullState| state.lacking_since.is_some();
        // After a heal the primary fetches the same units, and sends them to all its listeners.
        let awaits_primary = primary
            .and_then(|unit| {
                peers
                    .heard
                    .get(&unit)
                    .filter(|_| peers.is_working(now, unit))
            })
            .is_some_and(|peer| {
                peer.pull.lacking.count_ones(..) < BULK_UNIT_COUNT
                    && iter_offering(offers_heads).any(|(_, other)| {
                        other.pull.lacking.count_ones(..) >= BULK_UNIT_COUNT
                            && other
                                .pull
                                .lacking_since
                                .is_some_and(|since| now - since < PRIMARY_CATCH_UP_SPAN)
                    })
                    && !survey.is_starved
            });
        let bridges = if inputs.is_relay {
            choose_bridges(context, peers)
        } else {
            Vec::new()
        };
        Self {
            bridges,
            heads: find_supplier(offers_heads)
                .filter(|unit| !awaits_primary && (!is_queueing || primary == Some(*unit))),
            substitute: iter_offering(offers_heads)
                .filter(|_| !awaits_primary && !is_queueing)
                .min_by_key(|(_, peer)| peer.pull.heads_pulled_at)
                .map(|(unit, _)| unit),
            predecessors: primary.or_else(|| {
                (peers.iter_working(now).map(|(unit, _)| unit)).find(|unit| {
                    inputs
                        .intake
                        .iter_behind(now, Some(*unit), BLOCKED_GRACE)
                        .next()
                        .is_some()
                })
            }),
            is_catching_up: (peers.iter_working(now)).any(|(_, peer)| {
                peer.pull.is_supplying_bulk(now)
                    || peers.is_busy(peer)
                        && (peer.state.is_answering && !context.is_overloaded
                            || peers.is_merging(now))
            }),
            // A primary that lacks them too fetches them for all its listeners.
            silent_heads: find_supplier(|state| state.silent_heads_since.is_some())
                .filter(|unit| primary.is_none_or(|primary| primary == *unit)),
            records: find_supplier(|state| state.records_since.is_some()),
        }
    }
}

fn is_essential(now: Monotonic, peer: &Peer) -> bool {
    peer.exclusive_at[0].is_some_and(|at| now - at < EXCLUSIVE_SPAN)
}

fn make_requests(
    context: &Context,
    unit: UnitId,
    peer: &mut Peer,
    inputs: &PullInputs,
    suppliers: &Suppliers,
) -> Pull {
    let (now, replica) = (context.time.now, &context.replica);
    peer.pull.witnesses.retain(|(.., until)| now < *until);
    let state = &peer.pull;
    let mut pull = Pull {
        requests_signatures: peer.has_seen_forgery(now)
            && (!peer.is_signing(now) || peer.is_signing_ending),
        is_dependent: peer.state.is_retiring
            && (inputs.primary == Some(unit) || is_essential(now, peer)),
        bundles: state
            .witnesses
            .iter()
            .map(|(unit, slot, _)| (*unit, *slot))
            .collect(),
        ..Pull::default()
    };
    if is_subscribed(now, unit, peer, inputs)
        || state.lacking_since.is_some() && !peer.bridge.is_foreign(now)
    {
        inputs.intake.fill_pull(unit, &mut pull);
    }
    // After a longer wait, every relay that offers is asked.
    let is_due = |since: Option<Monotonic>, delay: Duration, supplier| {
        since.is_some_and(|since| {
            now - since
                >= if supplier == Some(unit) {
                    delay
                } else {
                    4 * delay
                }
        })
    };
    let grace = if state.lacking.count_ones(..) < FEW_UNIT_COUNT {
        FEW_UNITS_GRACE
    } else {
        MANY_UNITS_GRACE
    };
    let with_head = |unit: UnitId| (unit, get_head_slot(&replica.chains, unit));
    // Units that have been gone for long are left to the digests, which choose one supplier.
    let is_recent =
        |unit| get_head_slot(&replica.chains, unit) + MAX_BASE_DISTANCE > context.time.slot;
    let is_bridge = suppliers.bridges.contains(&unit);
    let is_offered = state
        .lacking_since
        .is_some_and(|since| now - since >= grace)
        && (suppliers.heads == Some(unit)
            || suppliers.substitute == Some(unit) && !state.is_progressing(now))
        || is_bridge;
    let awaits_explicit_forms = context.is_starting()
        || context.is_overloaded && context.is_grounded
        || context.replica.picture.is_holding_back();
    let is_blocked = suppliers.predecessors == Some(unit)
        && !awaits_explicit_forms
        && (inputs.intake.iter_behind(now, Some(unit), BLOCKED_GRACE)).any(is_recent);
    if is_offered || is_blocked {
        // A bundle resolves only as a whole, so units that fell behind since then are listed too.
        let mut offered = peer.announce.digest.live.clone();
        offered.difference_with(&inputs.survey.live);
        if !is_offered {
            offered.clear();
        }
        (inputs.intake.iter_behind(now, None, Duration::ZERO))
            .filter(|member| is_offered || is_recent(*member))
            .for_each(|member| offered.grow_and_insert(member.to_index()));
        if now - peer.first_heard_at > CATCH_UP_SPAN
            && now - state.idle_at > REPEAT_DELAY
            && !context.replica.picture.is_holding_back()
        {
            // What a busy relay has not carried yet is in its queue.
            let is_queued = |unit: UnitId| {
                !is_recent(unit)
                    && peer.coverage.get_supplied_slot(unit) + MAX_BASE_DISTANCE < context.time.slot
            };
            offered = offered
                .ones()
                .filter(|index| !is_queued(UnitId(*index as u16)))
                .collect();
        }
        let with_hint = |(member, slot): (UnitId, Slot)| {
            (
                member,
                slot.max(inputs.intake.hints.get_newest_slot(unit, member)),
            )
        };
        pull.heads.extend(
            offered
                .ones()
                .map(|index| with_hint(with_head(UnitId(index as u16)))),
        );
    } else if is_due(state.silent_heads_since, SYNC_DELAY, suppliers.silent_heads)
        && suppliers.heads.is_none_or(|supplier| supplier != unit)
        && !suppliers.is_catching_up
    {
        let cutoff = get_silence_cutoff(context, context.time.slot);
        pull.heads.extend(
            replica
                .directory
                .iter_current()
                .map(with_head)
                .filter(|(_, slot)| *slot < cutoff),
        );
    }
    limit_heads(context, &mut pull.heads);
    // The other side's bundles may need certificates that only it holds.
    let needs_records = is_bridge
        && peer.bridge.is_opening(now)
        && peer.announce.digest.records != replica.records.get_digest();
    if needs_records || is_due(state.records_since, SYNC_DELAY, suppliers.records) {
        pull.record_checksums = Some(
            replica
                .records
                .compute_bucket_checksums(context.time.unix_ms as u8),
        );
    }
    pull
}

/// Keeps the part of `heads` that fits a frame. It starts at a moving offset, so that units which
/// the relay lacks too cannot crowd out the others.
fn limit_heads(context: &Context, heads: &mut Vec<(UnitId, Slot)>) {
    const OTHER_FIELD_BYTES: usize = 300;
    let mut bits_left = usize::from(context.radio.max_frame_bytes)
        .saturating_sub(OTHER_FIELD_BYTES)
        .max(40)
        * 8;
    let offset = (context.time.unix_ms as usize).wrapping_mul(7919) % heads.len().max(1);
    heads.rotate_left(offset);
    let mut slots = Vec::new();
    let fitting_count = heads
        .iter()
        .take(MAX_HEAD_COUNT)
        .take_while(|(_, slot)| {
            // Sorted by slot, an entry costs a unit gap, and each distinct slot a long difference.
            let is_new_slot = !slots.contains(slot);
            slots.extend(is_new_slot.then_some(*slot));
            bits_left
                .checked_sub(if is_new_slot { 96 } else { 12 })
                .inspect(|rest| bits_left = *rest)
                .is_some()
        })
        .count();
    heads.truncate(fitting_count);
    heads.sort_by_key(|(unit, slot)| (*slot, *unit));
}
