//! Decides what to ask of which relay. Progress is the only test of a relay.

use std::time::Duration;

use firemesh_types::{FrameType, Monotonic, Slot, UnitId, UnixMs};
use fixedbitset::FixedBitSet;

use super::context::{Context, Ticket, ms};
use super::intake::Intake;
use super::peer::Peer;
use super::peers::Peers;
use super::survey::{Survey, compute_silent_age, get_head_slot, get_silence_cutoff};
use super::wire::pull::{MAX_HEAD_COUNT, MAX_LIST_LENGTH, Pull};

const ROUND_INTERVAL: Duration = ms(40);
/// Time for an answer to arrive.
const RETRY_INTERVAL: Duration = ms(160);
const NACK_INTERVAL: Duration = ms(20);
/// What a digest offers may still be on its way for this long. Few units wait longer than many,
/// because a lost uplink makes a unit overdue at the far nodes first.
const FEW_UNITS_GRACE: Duration = ms(300);
const MANY_UNITS_GRACE: Duration = ms(120);
const FEW_UNIT_COUNT: usize = 4;
/// Without progress for this long, the node asks every relay that offers, and accepts volunteers.
const PROGRESS_TIMEOUT: Duration = ms(450);
/// Records and silent heads must differ for this long, without change, before they are pulled.
const SYNC_DELAY: Duration = ms(600);
const SUBSCRIPTION_DURATION: Duration = ms(3000);
/// A relay that was the only supplier twice within this time has no substitute.
const EXCLUSIVE_SPAN: Duration = ms(4000);
/// A relay signs its frames for a minute after each request.
const SIGNATURE_RENEWAL_INTERVAL: Duration = ms(15_000);
const WITNESS_REQUEST_DURATION: Duration = ms(2000);

/// What one relay offers that this node lacks.
#[derive(Default)]
pub struct PullState {
    lacking: FixedBitSet,
    lacking_since: Option<Monotonic>,
    /// When `lacking` last shrank or began.
    progressed_at: Monotonic,
    silent_heads_since: Option<Monotonic>,
    records_since: Option<Monotonic>,
    /// Bundles that contradict this node's history, and until when to ask for them.
    witnesses: Vec<(UnitId, Slot, Monotonic)>,
    round_index: u32,
    next_round_at: Monotonic,
    nack_round_index: u32,
    next_nack_at: Monotonic,
    next_renewal_at: Monotonic,
    last_pull_ms: UnixMs,
    ticket: Ticket,
}

/// The parts of the node that a pull depends on.
pub struct PullInputs<'a> {
    pub survey: &'a Survey,
    pub intake: &'a Intake,
    pub primary: Option<UnitId>,
    pub is_relay: bool,
}

impl PullState {
    /// Compares a relay's new digest with the node's own state.
    pub fn compare_digest(context: &Context, survey: &Survey, peer: &mut Peer) {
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
        } else if state.lacking_since.is_none() {
            (state.lacking_since, state.progressed_at) = (Some(now), now);
        }
        let slot = context
            .replica
            .get_incident()
            .to_slot(peer.announce.time_ms);
        let is_ahead =
            digest.silent_age < compute_silent_age(context, slot) && !peer.state.is_congested;
        state.silent_heads_since = is_ahead.then(|| state.silent_heads_since.unwrap_or(now));
        let is_ahead = digest
            .records
            .is_ahead_of(&context.replica.records.get_digest());
        state.records_since = is_ahead.then(|| state.records_since.unwrap_or(now));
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

    pub fn lacks_silent_heads(&self) -> bool {
        self.silent_heads_since.is_some()
    }

    fn is_progressing(&self, now: Monotonic) -> bool {
        self.lacking_since.is_some() && now - self.progressed_at < PROGRESS_TIMEOUT
    }

    fn remove_arrived(&mut self, now: Monotonic, survey: &Survey) {
        if self.lacking_since.is_some() && !self.lacking.is_disjoint(&survey.live) {
            self.lacking.difference_with(&survey.live);
            self.progressed_at = now;
            self.lacking_since.take_if(|_| self.lacking.is_clear());
        }
    }
}

/// Returns whether a relay is supplying what the node lacks, so that no volunteer is needed.
pub fn is_repairing(now: Monotonic, peers: &Peers) -> bool {
    peers
        .iter_working(now)
        .any(|(_, peer)| peer.pull.is_progressing(now))
}

/// Returns whether the node may ask the relay for repair symbols.
pub fn is_subscribed(now: Monotonic, unit: UnitId, peer: &Peer, inputs: &PullInputs) -> bool {
    inputs.is_relay
        || inputs.primary == Some(unit)
        || now < peer.subscribed_until
        || is_essential(now, peer)
}

pub fn send_pulls(context: &mut Context, peers: &mut Peers, inputs: &PullInputs) {
    let now = context.time.now;
    peers
        .heard
        .values_mut()
        .for_each(|peer| peer.pull.remove_arrived(now, inputs.survey));
    // One relay at a time is asked for each kind of data, the primary first.
    let find_supplier = |offers: fn(&PullState) -> bool| {
        let offering = peers
            .iter_working(now)
            .filter(|(_, peer)| offers(&peer.pull));
        offering
            .max_by_key(|(unit, peer)| (inputs.primary == Some(*unit), peer.subscribed_until))
            .map(|(unit, _)| unit)
    };
    let suppliers = Suppliers {
        heads: find_supplier(|state| state.lacking_since.is_some()),
        silent_heads: find_supplier(|state| state.silent_heads_since.is_some()),
        records: find_supplier(|state| state.records_since.is_some()),
    };
    for (unit, peer) in &mut peers.heard {
        if !context.is_sent(peer.pull.ticket) || context.time.unix_ms == peer.pull.last_pull_ms {
            continue;
        }
        let listener_count = usize::from(peer.state.follower_count) + peer.state.neighbours.len();
        let mut pull = Pull::default();
        if now >= peer.pull.next_round_at {
            pull = make_requests(context, *unit, peer, inputs, &suppliers);
            let state = &mut peer.pull;
            state.next_round_at = now + ROUND_INTERVAL;
            if pull == Pull::default() {
                state.round_index = 0;
            } else if inputs.is_relay
                || context.win_contention(state.round_index, 3.0, listener_count)
            {
                let is_urgent = pull.record_checksums.is_none()
                    && (state.lacking_since.is_some() || pull.heads.is_empty());
                state.next_round_at = now
                    + if is_urgent {
                        RETRY_INTERVAL
                    } else {
                        SYNC_DELAY
                    };
            } else {
                (pull, state.round_index) = (Pull::default(), state.round_index + 1);
            }
        }
        pull.nack = peer.make_nack();
        let is_nack_due = std::mem::take(&mut peer.is_nack_due)
            && now >= peer.pull.next_nack_at
            && is_subscribed(now, *unit, peer, inputs);
        let state = &mut peer.pull;
        let mut is_worth_sending = pull
            != Pull {
                nack: pull.nack,
                ..Pull::default()
            };
        if pull.nack.is_none() {
            state.nack_round_index = 0;
        } else if is_nack_due {
            // Jamming hits all listeners alike, so a few of them speak for the rest. A relay speaks
            // sooner, because others wait on it.
            is_worth_sending |= context.win_contention(
                state.nack_round_index,
                if inputs.is_relay { 8.0 } else { 1.5 },
                listener_count,
            );
            state.nack_round_index += 1;
        }
        if is_worth_sending && let Some(send_key) = context.get_send_key(*unit) {
            if !pull.heads.is_empty() || !pull.bundles.is_empty() || pull.record_checksums.is_some()
            {
                tracing::trace!(relay = %unit, head_count = pull.heads.len(), bundle_count = pull.bundles.len(), "pull");
                peer.subscribed_until = now + SUBSCRIPTION_DURATION;
            }
            if pull.requests_signatures {
                state.next_renewal_at = now + SIGNATURE_RENEWAL_INTERVAL;
            }
            pull.time_ms = context.time.unix_ms;
            (state.last_pull_ms, state.next_nack_at) = (pull.time_ms, now + NACK_INTERVAL);
            state.ticket = context.transmit(
                pull.encode(context.get_own_unit(), &send_key),
                FrameType::Pull,
            );
        }
    }
}

struct Suppliers {
    heads: Option<UnitId>,
    silent_heads: Option<UnitId>,
    records: Option<UnitId>,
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
            && (!peer.is_signing(now) || now >= state.next_renewal_at),
        is_dependent: peer.state.is_retiring
            && (inputs.primary == Some(unit) || is_essential(now, peer)),
        bundles: state
            .witnesses
            .iter()
            .map(|(unit, slot, _)| (*unit, *slot))
            .collect(),
        ..Pull::default()
    };
    inputs.intake.fill_pull(unit, &mut pull);
    // After a longer wait, every relay that offers is asked, so that liars cannot use up the deadline.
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
    if state
        .lacking_since
        .is_some_and(|since| now - since >= grace)
        && (suppliers.heads == Some(unit) || !state.is_progressing(now))
    {
        pull.heads.extend(
            state
                .lacking
                .ones()
                .map(|index| with_head(UnitId(index as u16))),
        );
    } else if is_due(state.silent_heads_since, SYNC_DELAY, suppliers.silent_heads)
        && suppliers.heads.is_none_or(|supplier| supplier != unit)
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
    if is_due(state.records_since, SYNC_DELAY, suppliers.records) {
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
    const OTHER_FIELD_BYTES: usize = 200;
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
