//! Collects followers' uplinks for a slot, and polls for the missing ones.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_log::{Bundle, Seal, VerifiedBundle};
use firemesh_types::{Monotonic, Slot, UnitId};

use crate::aggregate::context::{Context, ms};
use crate::aggregate::intake::{Intake, Source};
use crate::aggregate::schedule::Turn;
use crate::aggregate::survey::get_head_slot;
use crate::aggregate::wire::bundle::WireBundle;
use crate::aggregate::wire::item::LOCAL_HOP_COUNT;
use crate::aggregate::wire::stream_frame::Poll;
use crate::aggregate::wire::uplink::Uplink;
use firemesh_proto::common::drops::DropReason;

/// An uplink that arrives after its slot has closed waits this long for others.
const LATE_BATCH_DELAY: Duration = ms(50);
/// From this cadence on, slots close later and late batches are spaced, to make fewer bundles.
const SCARCE_AIRTIME_CADENCE: u8 = 3;
const CLOSE_EXTENSION: Duration = ms(100);
const MIN_LATE_BATCH_INTERVAL: Duration = ms(250);
/// A follower is dropped this long after its signature was due. It joins again by itself.
const FOLLOWER_TIMEOUT: Duration = ms(900);
const JOIN_ACKNOWLEDGEMENT_COUNT: u8 = 4;
/// The second distinct signature in a slot makes a proof. A third adds nothing.
const MAX_SIGNATURES_PER_SLOT: usize = 2;
/// Isolating an invalid signature costs several checks, so its origin is refused for a while.
const PENALTY_DURATION: Duration = ms(5000);
const MARKED_SLOT_COUNT: Slot = 3;
const MAX_POLLED_COUNT: usize = 128;

#[derive(Default)]
pub struct Collector {
    turn: Turn,
    /// How much longer a few rounds of polls take on a busy channel.
    poll_delay: Duration,
    /// Only authenticated units get an entry, so the roster bounds both maps.
    followers: BTreeMap<UnitId, Follower>,
    penalties: BTreeMap<UnitId, Penalty>,
    pending: Vec<(Bundle, Source)>,
    /// The node's own update needs no check.
    own_pending: Vec<(VerifiedBundle, bool)>,
    own_shared_slot: Slot,
    /// The slot and the arrival time of the oldest pending update.
    opened: Option<(Slot, Monotonic)>,
    closed_at: Monotonic,
    joined_at: Monotonic,
    /// Checked updates, waiting to be summed, and whether each is local.
    verified: Vec<(VerifiedBundle, bool)>,
}

#[derive(Default)]
struct Follower {
    newest_slot: Slot,
    /// The newest slot that is not local.
    shared_slot: Slot,
    joined_slot: Slot,
    signs_every_slot: bool,
    heard_at: Monotonic,
    /// How many more polls acknowledge its joining.
    acknowledgement_count: u8,
    /// Of the last few slots.
    signatures: Vec<(Slot, Seal)>,
}

struct Penalty {
    until: Monotonic,
    /// An implicit uplink also fails when the origin has forked, so its explicit form gets a try.
    allows_explicit: bool,
}

impl Follower {
    /// Returns whether it has signed conflicting updates in more than one of the last few slots.
    fn is_equivocating(&self) -> bool {
        let conflicting_count = (self.signatures.iter())
            .filter(|(slot, _)| self.count_signatures(*slot) > 1)
            .count();
        conflicting_count > MAX_SIGNATURES_PER_SLOT
    }

    fn count_signatures(&self, slot: Slot) -> usize {
        (self.signatures.iter())
            .filter(|(held_slot, _)| *held_slot == slot)
            .count()
    }
}

impl Collector {
    pub fn new(turn: Turn) -> Self {
        Self {
            turn,
            ..Self::default()
        }
    }

    pub fn get_turn(&self) -> Turn {
        self.turn
    }

    pub fn set_turn(&mut self, turn: Turn) {
        self.turn = turn;
    }

    pub fn note_queue_delay(&mut self, context: &Context, queue_delay: Duration) {
        let limit = ms(if context.is_overloaded { 600 } else { 150 });
        let poll_delay = (queue_delay.saturating_sub(ms(8)) * 8).min(limit);
        self.poll_delay = (self.poll_delay * 7 + poll_delay) / 8;
    }

    pub fn count_followers(&self) -> usize {
        self.followers.len()
    }

    /// Returns 0 unless `unit` is a follower.
    pub fn get_joined_slot(&self, unit: UnitId) -> Slot {
        self.followers
            .get(&unit)
            .map_or(0, |follower| follower.joined_slot)
    }

    /// Takes an uplink whose tag is valid and whose slot is recent.
    pub fn add_uplink(
        &mut self,
        context: &Context,
        origin: UnitId,
        uplink: Uplink,
    ) -> Result<(), DropReason> {
        let (now, slot, is_self_contained) =
            (context.time.now, uplink.slot, uplink.run.start.is_some());
        if self.penalties.get(&origin).is_some_and(|penalty| {
            now < penalty.until && !(penalty.allows_explicit && is_self_contained)
        }) {
            return Err(DropReason::OverBudget);
        }
        let follower = self.followers.entry(origin).or_default();
        (follower.heard_at, follower.signs_every_slot) = (now, uplink.signs_every_slot);
        let is_local = uplink.signs_every_slot
            && !uplink.is_joining
            && is_off_turn(self.turn, slot, follower.shared_slot);
        follower
            .signatures
            .retain(|(held_slot, _)| held_slot + 8 > context.time.slot);
        if follower
            .signatures
            .contains(&(slot, uplink.signature.clone()))
        {
            self.acknowledge(origin, uplink.is_joining, now);
            return Err(DropReason::Duplicate);
        }
        if follower.count_signatures(slot) >= MAX_SIGNATURES_PER_SLOT {
            return Err(DropReason::OverBudget);
        }
        let wire = WireBundle {
            slot,
            signature: uplink.signature.clone(),
            members: vec![(origin, uplink.run)],
        };
        // Without the predecessor the uplink is of no use. The origin is polled, and repeats it explicitly.
        let bundle = wire
            .resolve(&context.replica)
            .map_err(|_| DropReason::Stale)?;
        if !context
            .replica
            .directory
            .is_current(bundle.runs()[0].certificate.key)
        {
            return Err(DropReason::UnknownSender);
        }
        follower.newest_slot = follower.newest_slot.max(slot);
        follower.shared_slot = follower.shared_slot.max(if is_local { 0 } else { slot });
        follower.signatures.push((slot, uplink.signature));
        let is_equivocating = follower.is_equivocating();
        self.acknowledge(origin, uplink.is_joining, now);
        // A marked key can have a different update at every relay, each in the explicit form. Relays
        // wait for different times, so that one of them refreshes its position, unless it still equivocates.
        let wait_slot_count = MARKED_SLOT_COUNT + Slot::from(context.get_own_unit().0 % 3);
        if context.get_unmarked(origin).is_none()
            && (is_equivocating
                || slot < get_head_slot(&context.replica.chains, origin) + wait_slot_count)
        {
            return Err(DropReason::OverBudget);
        }
        self.pending.push((
            bundle,
            Source::Uplink {
                is_self_contained,
                is_local,
            },
        ));
        self.open(slot, now);
        Ok(())
    }

    fn acknowledge(&mut self, origin: UnitId, is_joining: bool, now: Monotonic) {
        if let Some(follower) = self.followers.get_mut(&origin).filter(|_| is_joining) {
            (follower.acknowledgement_count, self.joined_at) = (JOIN_ACKNOWLEDGEMENT_COUNT, now);
            follower.joined_slot = follower.newest_slot;
        }
    }

    pub fn add_own(&mut self, context: &Context, bundle: VerifiedBundle) {
        self.open(bundle.slot(), context.time.now);
        let is_local = is_off_turn(self.turn, bundle.slot(), self.own_shared_slot);
        self.own_shared_slot = if is_local {
            self.own_shared_slot
        } else {
            bundle.slot()
        };
        self.own_pending.push((bundle, is_local));
    }

    pub fn add_verified(&mut self, bundle: VerifiedBundle, is_local: bool) {
        self.verified.push((bundle, is_local));
    }

    pub fn penalize(&mut self, now: Monotonic, origin: UnitId, was_self_contained: bool) {
        self.penalties.insert(
            origin,
            Penalty {
                until: now + PENALTY_DURATION,
                allows_explicit: !was_self_contained,
            },
        );
        // The rest of the batch may be empty.
        self.verified.append(&mut self.own_pending);
        if let Some(follower) = self.followers.get_mut(&origin) {
            follower.signatures.clear();
        }
    }

    /// Hands the pending uplinks to `intake` once all are in, or time is up.
    pub fn poll(&mut self, context: &mut Context, intake: &mut Intake) {
        let now = context.time.now;
        let Some((slot, opened_at)) = self.opened else {
            return;
        };
        // A long cadence means scarce airtime, and every relay repeats each bundle's signature.
        let (extension, min_interval) = if self.turn.cadence >= SCARCE_AIRTIME_CADENCE {
            (CLOSE_EXTENSION, MIN_LATE_BATCH_INTERVAL)
        } else {
            (
                Duration::ZERO,
                if context.schedule.cadence > 1 {
                    MIN_LATE_BATCH_INTERVAL
                } else {
                    Duration::ZERO
                },
            )
        };
        let close_ms = context
            .replica
            .get_incident()
            .to_start_ms(slot.min(context.time.slot))
            + context.schedule.close_ms
            + (self.poll_delay + extension).as_millis() as i64;
        let opened_ms = context.time.unix_ms - (now - opened_at).as_millis() as i64;
        let close_at = if opened_ms < close_ms {
            context.time.to_monotonic(close_ms)
        } else {
            (opened_at + LATE_BATCH_DELAY + self.poll_delay).max(self.closed_at + min_interval)
        };
        // Nodes that have not joined yet are not known to be missing.
        let is_complete =
            now - self.joined_at > context.period && self.iter_missing(context).next().is_none();
        if !context.is_due(close_at) && !is_complete {
            return;
        }
        (self.opened, self.closed_at) = (None, now);
        let is_alone = self.pending.is_empty();
        for (bundle, source) in self.pending.drain(..) {
            intake.add_bundle(context, bundle, source);
        }
        if is_alone {
            self.verified.append(&mut self.own_pending);
        }
    }

    /// Sums the checked updates into as few bundles as possible. Returns each with its hop count.
    pub fn take_bundles(&mut self) -> Vec<(VerifiedBundle, u8)> {
        if self.verified.is_empty() {
            return Vec::new();
        }
        self.verified.append(&mut self.own_pending);
        let mut groups: Vec<(Vec<VerifiedBundle>, bool)> = Vec::new();
        let get_unit = |bundle: &VerifiedBundle| bundle.runs()[0].certificate.key.unit;
        // A proof holds the hash of every member of its two bundles, so an equivocator stays alone.
        let has_equivocated = |update: &VerifiedBundle| {
            self.followers
                .get(&get_unit(update))
                .is_some_and(|follower| follower.count_signatures(update.slot()) > 1)
        };
        for (update, is_local) in self.verified.drain(..) {
            let fits = |(group, is_group_local): &&mut (Vec<VerifiedBundle>, bool)| {
                (group[0].slot(), *is_group_local) == (update.slot(), is_local)
                    && group.len() < update.seal().get_merge_limit()
                    && !has_equivocated(&update)
                    && !has_equivocated(&group[0])
                    && group
                        .iter()
                        .all(|member| get_unit(member) != get_unit(&update))
            };
            match groups.iter_mut().find(fits) {
                Some((group, _)) => group.push(update),
                None => groups.push((vec![update], is_local)),
            }
        }
        groups.sort_by_key(|(group, _)| group[0].slot());
        let merge = |(group, is_local): &(Vec<_>, bool)| {
            Some((
                VerifiedBundle::merge(group).ok()?,
                if *is_local { LOCAL_HOP_COUNT } else { 0 },
            ))
        };
        groups.iter().filter_map(merge).collect()
    }

    pub fn make_poll(&mut self, context: &mut Context) -> Option<Poll> {
        let (time, schedule) = (context.time, context.schedule);
        self.followers.retain(|unit, follower| {
            let has_moved = get_head_slot(&context.replica.chains, *unit) > follower.newest_slot;
            !has_moved
                && time.now - follower.heard_at
                    < context.period + self.poll_delay + FOLLOWER_TIMEOUT
        });
        let mut joined = Vec::new();
        for (unit, follower) in self
            .followers
            .iter_mut()
            .filter(|(_, follower)| follower.acknowledgement_count > 0)
            .take(MAX_POLLED_COUNT)
        {
            follower.acknowledgement_count -= 1;
            joined.push(*unit);
        }
        let has_first_round_ended = time.slot_elapsed_ms >= schedule.first_poll_ms;
        let missing: Vec<_> = self
            .iter_missing(context)
            .filter(|(_, due_slot)| has_first_round_ended || *due_slot < time.slot)
            .map(|(unit, _)| unit)
            .take(MAX_POLLED_COUNT)
            .collect();
        (!missing.is_empty() || !joined.is_empty()).then_some(Poll {
            time_ms: time.unix_ms,
            missing,
            joined,
        })
    }

    fn open(&mut self, slot: Slot, now: Monotonic) {
        self.opened.get_or_insert((slot, now));
    }

    /// Returns each follower whose signature is due, with the slot in which it was.
    fn iter_missing(&self, context: &Context) -> impl Iterator<Item = (UnitId, Slot)> {
        let time = context.time;
        let (due_slot, is_open) = (
            self.turn.get_due_slot(time.slot),
            time.slot_elapsed_ms < context.schedule.close_ms,
        );
        self.followers.iter().filter_map(move |(unit, follower)| {
            let lacks_local =
                follower.signs_every_slot && is_open && follower.newest_slot < time.slot;
            (follower.shared_slot < due_slot)
                .then_some((*unit, due_slot))
                .or(lacks_local.then_some((*unit, time.slot)))
        })
    }
}

/// An update between two turns is local, unless the one of the last turn is still missing.
fn is_off_turn(turn: Turn, slot: Slot, shared_slot: Slot) -> bool {
    (turn.get_due_slot(slot)..slot).contains(&shared_slot)
}
