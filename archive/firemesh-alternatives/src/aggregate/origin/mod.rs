//! Gets the node's own updates to a relay, and changes relay when that fails.

mod backup;
mod censorship;
mod copies;
mod selection;

use std::time::Duration;

use firemesh_log::VerifiedBundle;
use firemesh_types::{FrameType, Monotonic, Slot, UnitId, UnixMs};
use rand::Rng;

use self::backup::Backup;
use self::copies::Copies;
use super::context::{Context, Ticket, ms};
use super::peers::Peers;
use super::schedule::Turn;
use super::survey::Survey;
use super::wire::run::WireRun;
use super::wire::stream_frame::Poll;
use super::wire::uplink::Uplink;
use crate::chains::is_near_rotation;

/// A poll that seems older than the last uplink counts after this long, because clocks differ.
const CLOCK_ALLOWANCE_MS: i64 = 150;
const MAX_SENDS_PER_SLOT: u8 = 18;
const MAX_UPLINK_RUN_LENGTH: Slot = 6;
/// A run from the first update needs no link hash, which every relay would have to repeat.
const MAX_FIRST_RUN_LENGTH: Slot = 12;

const CONTRADICTION_MEMORY: Duration = ms(5000);
const BUSY_MEMORY: Duration = ms(1200);
/// A joining node assumes for this many uplinks that the relay holds its last confirmed update.
const IMPLICIT_JOIN_COUNT: u8 = 3;
/// A relay that keeps polling may lack the predecessor.
const IMPLICIT_REPEAT_COUNT: u8 = 5;
/// This late in a slot, a repeat waits for the next, and shares the bundle of that turn.
const LATE_SLOT_SHARE: f64 = 0.7;

#[derive(Default)]
pub struct Origin {
    /// The node is a relay that has not given notice, so it depends on no other.
    pub has_own_relay: bool,
    backup: Backup,
    /// Whether the primary relay is about to move out of range, and when to check again.
    is_primary_leaving: bool,
    next_reach_check_at: Monotonic,
    primary: Option<UnitId>,
    last_relay: Option<UnitId>,
    /// The last primary that stopped being a relay with no other in range, and when.
    lost_relay: Option<(UnitId, Monotonic)>,
    /// Since when the node has stayed with a retiring primary, for lack of another.
    vetoing_since: Option<Monotonic>,
    followed_at: Monotonic,
    /// The primary relay has acknowledged this node, and polls it when an uplink is lost.
    is_follower: bool,
    needs_relay: bool,
    /// The primary relay has not confirmed an uplink in time.
    is_overdue: bool,
    /// The newest own update in a verified bundle, and in any bundle.
    confirmed_slot: Slot,
    receipt_slot: Slot,
    /// A verified bundle with this unit in it that only a suspended relay has supplied so far.
    unwitnessed: Option<VerifiedBundle>,
    /// The slot and the activity clock of the oldest uplink that is not confirmed.
    unconfirmed: Option<(Slot, Duration)>,
    /// When an uplink last needed more than its own slot, which makes this unit overdue elsewhere.
    delayed_at: Monotonic,
    censored_since: Option<(UnitId, Monotonic)>,
    follower_witness: Option<(UnitId, Monotonic)>,
    /// Until then the mesh needs the airtime that signatures between turns would take.
    busy_until: Monotonic,
    scheduled_slot: Slot,
    send_at: Option<Monotonic>,
    sent_slot: Slot,
    /// The newest slot that was sent for the whole mesh, not only for near drones.
    shared_slot: Slot,
    send_count: u8,
    copies: Copies,
    /// When the bundles with `confirmed_slot` and `receipt_slot` arrived.
    confirmed_at: Monotonic,
    received_at: Monotonic,
    /// Uplinks since the node chose its relay that asked to join it.
    join_count: u8,

    /// `send_at` is for a repeat after a change of relay.
    is_resending: bool,
    contradicted_at: Option<Monotonic>,
    ticket: Ticket,
    queued_ms: UnixMs,
    /// When the last uplink left the radio, or `None` while it is queued.
    sent_ms: Option<UnixMs>,
}

impl Origin {
    pub fn get_primary(&self) -> Option<UnitId> {
        self.primary
    }

    pub fn get_last_relay(&self) -> Option<UnitId> {
        self.last_relay
    }

    pub fn get_followed_at(&self) -> Monotonic {
        self.followed_at
    }

    pub fn needs_relay(&self) -> bool {
        self.needs_relay && !self.has_own_relay
    }

    /// Returns whether the node's uplinks have not been confirmed for a while.
    pub fn is_unconfirmed(&self, context: &Context) -> bool {
        let slot_ms = u64::from(context.replica.get_incident().slot_ms);
        let head = context.replica.own_log.get_segment().last();
        head.is_some_and(|head| {
            ms(head.slot().saturating_sub(self.confirmed_slot).min(1000) * slot_ms)
                > context.period + ms(500) + context.schedule.jitter_allowance
        })
    }

    /// Takes a bundle that lists this unit and is not verified yet.
    pub fn note_receipt(&mut self, context: &Context, slot: Slot) {
        if (self.receipt_slot + 1..=self.sent_slot).contains(&slot) {
            (self.receipt_slot, self.received_at) = (slot, context.time.now);
        }
        if let Some(bundle) = self.unwitnessed.take_if(|bundle| bundle.slot() == slot) {
            self.confirm(context, &bundle);
        }
    }

    /// Takes a verified bundle from a suspended relay, which may show it to this node alone. It
    /// counts once another relay lists this unit too, because that copy is not verified again.
    pub fn note_unwitnessed(&mut self, context: &Context, bundle: &VerifiedBundle) {
        if self.receipt_slot >= bundle.slot() {
            self.confirm(context, bundle);
        } else if bundle.find_run(context.replica.get_own_key()).is_some() {
            self.unwitnessed = Some(bundle.clone());
        }
    }

    /// Takes a verified bundle, which may have this unit in it.
    pub fn confirm(&mut self, context: &Context, bundle: &VerifiedBundle) {
        let slot = bundle.slot();
        if slot <= self.sent_slot
            && slot > self.confirmed_slot
            && let Some(run) = bundle.find_run(context.replica.get_own_key())
        {
            let segment = context.replica.own_log.get_segment();
            if segment
                .iter()
                .any(|own| own.slot() == slot && own.hash() != run.head().hash())
            {
                // A clone of this key has signed. An explicit uplink gives the relay the proof.
                self.contradicted_at = Some(context.time.now);
                return;
            }
            (self.confirmed_slot, self.confirmed_at) = (
                slot,
                if slot == self.receipt_slot {
                    self.received_at
                } else {
                    context.time.now
                },
            );
            self.receipt_slot = self.receipt_slot.max(slot);
            if self
                .unconfirmed
                .take_if(|(oldest_slot, _)| *oldest_slot <= slot)
                .is_some_and(|(oldest_slot, _)| oldest_slot < slot || slot + 1 < context.time.slot)
            {
                self.delayed_at = context.time.now;
            }
        }
    }

    pub fn note_frames_sent(&mut self, context: &Context) {
        if context.is_sent(self.ticket) && self.sent_ms.is_none() {
            self.sent_ms = Some(context.time.unix_ms);
            if self.receipt_slot < self.sent_slot && self.copies.take_copy(context.time.now) {
                // Frames in one dwell share its jamming.
                self.send_at
                    .get_or_insert(context.time.now + ms(context.radio.dwell_ms.into()));
            }
        }
    }

    /// Takes a frame of the primary relay. An origin repeats only then, never on a timer, so that
    /// retries cannot starve the relay that would end them.
    pub fn handle_relay_frame(&mut self, context: &Context, poll: Option<&Poll>) {
        let (unit, now_ms) = (context.get_own_unit(), context.time.unix_ms);
        self.is_follower |= poll.is_some_and(|poll| poll.joined.contains(&unit));
        let Some(sent_ms) = self.sent_ms else { return };
        let is_asked = match poll {
            _ if !self.is_follower => {
                self.confirmed_slot < self.shared_slot
                    && now_ms - sent_ms
                        > 4 * (i64::from(context.radio.dwell_ms) + sent_ms - self.queued_ms)
                            .min(150)
            }
            Some(poll) => {
                poll.missing.contains(&unit)
                    && (poll.time_ms > sent_ms + 1 || now_ms - sent_ms > CLOCK_ALLOWANCE_MS)
            }
            None => false,
        };
        if is_asked && self.send_at.is_none() {
            self.send_at = Some(context.time.now);
            if self.unconfirmed.is_some() {
                self.copies.note_poll();
            }
        }
    }

    /// Returns the node's own signed update when it is due and the node is its own relay.
    pub fn poll(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        survey: &Survey,
        own_turn: Option<Turn>,
    ) -> Option<VerifiedBundle> {
        let own_update = self.poll_primary(context, peers, survey, own_turn);
        self.backup.poll(context, peers, self.primary);
        own_update
    }

    fn poll_primary(
        &mut self,
        context: &mut Context,
        peers: &mut Peers,
        survey: &Survey,
        own_turn: Option<Turn>,
    ) -> Option<VerifiedBundle> {
        let is_own_relay = own_turn.is_some();
        self.note_frames_sent(context);
        self.select_primary(context, peers, survey, is_own_relay);
        let peer = self.primary.and_then(|unit| peers.heard.get(&unit));
        let turn = own_turn
            .or(peer.map(|peer| peer.state.turn))
            .unwrap_or_default();
        let now = context.time.now;
        if survey.is_starved
            || peers.hears_busy_relay(now)
            || peers.hears_rogue_relay(now)
            || peers.is_merging(now)
            || survey.is_crowd_joining(now)
        {
            self.busy_until = context.time.now + BUSY_MEMORY;
        }
        let has_spare_airtime = context.schedule.has_spare_airtime
            && turn.cadence <= context.schedule.cadence
            && context.time.now >= self.busy_until;
        let signs_every_slot = has_spare_airtime && !survey.near_drones.is_empty();

        context.period = ms(u64::from(
            turn.cadence
                .clamp(context.schedule.cadence, context.schedule.max_cadence),
        ) * u64::from(context.replica.get_incident().slot_ms));
        let head_slot = context.replica.own_log.get_segment().last()?.slot();
        if head_slot != self.scheduled_slot {
            if signs_every_slot
                || turn.get_due_slot(head_slot) > self.shared_slot
                || head_slot < self.sent_slot
            {
                let stagger_ms = if is_own_relay {
                    0
                } else {
                    context
                        .replica
                        .rng
                        .random_range(0..=context.schedule.stagger_ms)
                };
                let start_ms = context.replica.get_incident().to_start_ms(head_slot);
                self.send_at
                    .get_or_insert(context.time.to_monotonic(start_ms + stagger_ms));
            }
            if head_slot < self.sent_slot {
                // Time was corrected backwards.
                (
                    self.sent_slot,
                    self.shared_slot,
                    self.confirmed_slot,
                    self.receipt_slot,
                ) = (0, 0, 0, 0);
                self.unconfirmed = None;
            }
            self.scheduled_slot = head_slot;
        }
        if !context.is_due(self.send_at?) || self.sent_ms.is_none() {
            return None;
        }
        self.send_at = None;
        let is_carried = peer.is_some_and(|peer| {
            peer.coverage.get_supplied_slot(context.get_own_unit()) >= self.shared_slot.max(1)
        });
        if std::mem::take(&mut self.is_resending)
            && is_carried
            && turn.get_due_slot(head_slot) <= self.shared_slot
        {
            // The new relay has the last update from elsewhere, so joining can wait for its turn.
            return None;
        }
        let max_run_length = match self.receipt_slot {
            0 if context.is_mesh_new && !context.has_reelected => MAX_FIRST_RUN_LENGTH,
            _ => MAX_UPLINK_RUN_LENGTH,
        };
        let run_length = head_slot
            .saturating_sub(self.receipt_slot)
            .clamp(1, max_run_length) as usize;
        let is_local = signs_every_slot
            && (is_own_relay || self.is_follower)
            && (turn.get_due_slot(head_slot)..head_slot).contains(&self.shared_slot);
        self.shared_slot = if is_local {
            self.shared_slot
        } else {
            head_slot
        };
        if is_own_relay {
            self.sent_slot = head_slot;
            return context.replica.own_log.sign_head(run_length).cloned();
        }
        let is_dependent = !self.has_own_relay
            && peers.iter_usable(context.time.now).all(|(unit, _)| {
                Some(unit) == self.primary || !selection::is_substitute(context, peers, unit)
            });
        self.send_uplink(context, run_length, is_dependent, signs_every_slot)?;
        if !is_local {
            self.unconfirmed
                .get_or_insert((head_slot, peers.get_activity()));
        }
        None
    }

    fn send_uplink(
        &mut self,
        context: &mut Context,
        run_length: usize,
        is_dependent: bool,
        signs_every_slot: bool,
    ) -> Option<()> {
        let send_key = context.get_send_key(self.primary?)?;
        let signature = context
            .replica
            .own_log
            .sign_head(run_length)?
            .seal()
            .clone();
        let slot = context.replica.own_log.get_segment().last()?.slot();
        self.send_count = if slot == self.sent_slot {
            self.send_count.saturating_add(1)
        } else {
            1
        };
        if self.send_count == 1 {
            self.copies.begin_slot();
        }
        if self.send_count > MAX_SENDS_PER_SLOT {
            return None;
        }
        self.join_count = self.join_count.saturating_add((!self.is_follower).into());

        let is_contradicted =
            (self.contradicted_at).is_some_and(|at| context.time.now - at <= CONTRADICTION_MEMORY);
        let run = encode_own_run(context, run_length, |base_slot| {
            !is_contradicted
                && match self.is_follower {
                    true => {
                        base_slot == self.receipt_slot && self.send_count <= IMPLICIT_REPEAT_COUNT
                    }
                    false => {
                        base_slot <= self.confirmed_slot && self.join_count <= IMPLICIT_JOIN_COUNT
                    }
                }
        });
        let uplink = Uplink {
            slot,
            signature,
            run,
            is_joining: !self.is_follower,
            is_dependent,
            signs_every_slot,
        };
        self.ticket = context.transmit(
            uplink.encode(context.get_own_unit(), &send_key),
            FrameType::Uplink,
        );
        (self.sent_slot, self.queued_ms, self.sent_ms) = (slot, context.time.unix_ms, None);
        Some(())
    }

    /// A relay that has failed may have kept the last updates to itself, whatever it confirmed.
    fn resend(&mut self, context: &mut Context) {
        self.receipt_slot = self.receipt_slot.saturating_sub(MAX_UPLINK_RUN_LENGTH);
        self.confirmed_slot = self.confirmed_slot.saturating_sub(1);
        self.send_soon(context);
    }

    /// All followers of a relay leave it together. Sent at once, their uplinks would starve the relays.
    fn send_soon(&mut self, context: &mut Context) {
        let slot_ms = i64::from(context.replica.get_incident().slot_ms);
        let mut delay_ms = (context.replica.rng).random_range(0..=2 * context.schedule.stagger_ms);
        let rest_ms = slot_ms - context.time.slot_elapsed_ms;
        if context.schedule.cadence > 1
            && ((slot_ms - rest_ms + delay_ms) as f64) > slot_ms as f64 * LATE_SLOT_SHARE
        {
            delay_ms = rest_ms + 1 + delay_ms / 2;
        }
        let now = context.time.now;
        self.is_resending = true;
        (self.send_at, self.delayed_at) = (Some(now + ms(delay_ms as u64)), now);
    }

    fn follow(&mut self, context: &mut Context, relay: Option<UnitId>) {
        if self.primary == relay {
            return;
        }
        tracing::trace!(?relay, previous = ?self.primary, "follow");
        if self.unconfirmed.take().is_some()
            || self.censored_since.take().is_some()
            || self.is_unconfirmed(context)
        {
            self.send_soon(context);
        }
        (
            self.primary,
            self.is_follower,
            self.send_count,
            self.join_count,
        ) = (relay, false, 0, 0);
        (self.last_relay, self.followed_at) = (relay.or(self.last_relay), context.time.now);
        (self.receipt_slot, self.is_primary_leaving) = (self.confirmed_slot, false);
    }
}

/// Encodes the node's newest `run_length` updates, implicitly if `is_held` for the slot before them.
fn encode_own_run(context: &Context, run_length: usize, is_held: impl Fn(Slot) -> bool) -> WireRun {
    let segment = context.replica.own_log.get_segment();
    let (older, run) = segment.split_at(segment.len().saturating_sub(run_length));
    let certificate = &context.replica.identity.certificate;
    // Soon after a rotation, a relay may take a thief's update under the old key as the predecessor.
    let base = older
        .last()
        .filter(|base| is_held(base.slot()) && !is_near_rotation(certificate, base.slot()));
    let updates: Vec<_> = run.iter().map(|update| update.update()).collect();
    WireRun::new(certificate, base.map(|base| base.update()), &updates)
}
