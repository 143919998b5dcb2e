//! Coded forwarding by a fractional cover, over the uplink and collection of `scheduled`. See journal/coded-forwarding-model.md.

mod collector;
mod forwarder;
mod listener;
mod origin;
mod parameters;
mod plan;
mod schedule;

use crate::designs::topology::{Entry, LinkReport, RANGES_M, Snapshot};
use crate::node::{
    Bundle, Context, Design, Frame, NodeConfig, SIGNATURE_LENGTH, SLOT_MS, Slot, hash_pair,
};
use crate::units::{Unit, UnitSet, estimate_set_length};
use parameters::*;
use plan::{Plan, get_plan};
use std::collections::BTreeMap;
use std::rc::Rc;

/// Kind, sender, token, send time, sequence, cadence, duty rounds and flags.
const HEADER_LENGTH: usize = 16;
/// The anchor of the token chain, once a second, as in `rotating`.
const ANCHOR_LENGTH: usize = 26;
const MAX_FRAME_LENGTH: usize = 1200;
/// Any `SYMBOL_COUNT` Reed-Solomon symbols over GF(2^16) decode a bundle. Each sender has its own range of indexes.
const SYMBOL_COUNT: usize = 12;
/// A 32-bit bundle identifier, the slot, the bundle's length, the first symbol's index and the symbol count.
const FRAGMENT_HEADER_LENGTH: usize = 7;
const MAX_MERGED_LENGTH: usize = 6000;
const RECEIPT_MS: i64 = 250;
const PEER_TIMEOUT_MS: i64 = 900;

/// A plan for `round`. The least rank wins: the slot in which the plan was first signed, and then its author's hash.
pub struct Proposal {
    round: i64,
    rank: (Slot, u64),
    plan: Rc<Plan>,
}

/// An optional part of a signed update.
#[derive(Clone)]
pub enum Attachment {
    Links(LinkReport),
    Proposal(Rc<Proposal>),
}

#[derive(Clone)]
pub struct Item {
    bundle: Rc<Bundle>,
    length: usize,
    attachments: Rc<Vec<(Unit, Attachment)>>,
}

/// Symbols of one bundle. A receiver reads only the identifier and length of `item` before it has decoded the bundle.
#[derive(Clone)]
/// A fragment with a `merger` is a whole bundle, which no other node forwards.
pub struct Fragment {
    item: Item,
    symbol_count: usize,
    merger: Option<Unit>,
}

#[derive(Clone, Copy)]
pub struct DigestEntry {
    id: u64,
    slot: Slot,
}

/// A sender adds `symbol_count` symbols to its share of each bundle up to `last_slot`.
#[derive(Clone, Copy, Default)]
pub struct Subscription {
    symbol_count: usize,
    last_slot: Slot,
}

impl Subscription {
    fn get_share(&self, slot: Slot) -> usize {
        if slot <= self.last_slot {
            self.symbol_count
        } else {
            0
        }
    }
}

/// The only frame that a forwarder sends.
pub struct Broadcast {
    sent_ms: i64,
    sequence: u64,
    cadence: i64,
    duty_rounds: Vec<i64>,
    has_plan: bool,
    polls: Vec<(Slot, UnitSet)>,
    receipts: Vec<(Unit, u64)>,
    digest: Option<Rc<Vec<DigestEntry>>>,
    subscription: Subscription,
    /// The bundles that this merger has recently received.
    acknowledged_ids: Vec<u64>,
    fragments: Vec<Fragment>,
}

#[derive(Clone)]
pub struct Deficit {
    slot: Slot,
    id: u64,
    symbol_count: usize,
}

#[derive(Clone)]
pub enum Message {
    Uplink {
        tags: Vec<Unit>,
        fix_count: i64,
        attachment: Option<Attachment>,
    },
    Request {
        target: Unit,
        deficits: Vec<Deficit>,
        subscription: Subscription,
    },
    Broadcast(Rc<Broadcast>),
}

struct Stored {
    item: Item,
    received_ms: i64,
    /// Symbols for the next frame, and the time at which they cause a frame.
    pending_count: usize,
    due_ms: i64,
    /// The share of this bundle, and the number of further frames that carry it against fading.
    share: usize,
    repeat_count: usize,
    loss_count: i64,
    is_forwarded: bool,
    is_escalated: bool,
    /// The pending symbols cause no frame.
    is_deferred: bool,
    /// Set while this node sends the bundle to a merger.
    handover: Option<Handover>,
    /// The time at which this node last received the bundle as its merger.
    tagged_ms: Option<i64>,
}

/// The times are on the reception clock.
struct Handover {
    merger: Unit,
    start_ms: i64,
    retry_ms: i64,
    is_acknowledged: bool,
}

/// A bundle that this node lacks. The times are on the reception clock.
struct Missing {
    id: u64,
    symbol_count: usize,
    first_ms: i64,
    progress_ms: i64,
}
struct Collected {
    bundle: Rc<Bundle>,
    fix_count: i64,
    attachment: Option<Attachment>,
    is_primary: bool,
    due_ms: i64,
}
struct SentFrame {
    broadcast: Rc<Broadcast>,
    length: usize,
    reception_ms: i64,
    miss_count: i64,
    is_lost: bool,
    suspect_ms: Option<i64>,
}

struct OwnUpdate {
    bundle: Rc<Bundle>,
    fix_count: i64,
    attachment: Option<Attachment>,
    tags: Vec<Unit>,
    failed_collectors: Vec<Unit>,
    due_ms: i64,
    copy_count: usize,
    attempt_count: usize,
    sent_ms: i64,
    /// On the reception clock: the last attempt, the first attempt to this collector, and its last frame.
    attempt_reception_ms: i64,
    signed_reception_ms: i64,
    tagged_reception_ms: i64,
    collector_reception_ms: i64,
    is_acknowledged: bool,
}

#[derive(Default)]
struct Peer {
    reception_ms: i64,
    cadence: i64,
    duty_rounds: Vec<i64>,
    subscription: Subscription,
    sequence: u64,
    received_mask: u64,
    sampled_sequence: u64,
}

#[derive(Default)]
struct SlotState {
    stored: Vec<Stored>,
    missing: Vec<Missing>,
    /// The reception time of the first fragment.
    first_ms: Option<i64>,
    /// The members of the bundles that senders forward.
    forwarded: UnitSet,
    /// The bundles that this node sums at `merge_due_ms`.
    unmerged: Vec<Item>,
    merge_due_ms: i64,
    uplinks: Vec<Collected>,
    received: UnitSet,
    poll_until_ms: i64,
}

impl SlotState {
    /// Returns the entry of a bundle that is not stored, and creates it with `first_ms` if there is none.
    fn find_missing(&mut self, id: u64, first_ms: i64) -> Option<&mut Missing> {
        if self.contains(id) {
            return None;
        }
        if self.missing.iter().all(|missing| missing.id != id) {
            self.missing.push(Missing {
                id,
                symbol_count: 0,
                first_ms,
                progress_ms: first_ms,
            });
        }
        self.missing.iter_mut().find(|missing| missing.id == id)
    }

    fn find_stored(&mut self, id: u64) -> Option<&mut Stored> {
        self.stored
            .iter_mut()
            .find(|stored| stored.item.bundle.id == id)
    }
    fn contains(&self, id: u64) -> bool {
        self.stored.iter().any(|stored| stored.item.bundle.id == id)
    }
}

pub struct Coded {
    config: NodeConfig,
    clock_error_ms: i64,
    start_ms: i64,
    /// The reception clock. It stops while no frame arrives, so a blackout expires no timer.
    reception_ms: i64,
    heard_ms: i64,
    /// The time and the queueing time of the slowest recent broadcast.
    worst_queueing: (i64, i64),
    exact_reception_ms: f64,
    planned_peer_heard_ms: i64,
    slot: Slot,
    heads: Vec<Slot>,
    snapshot: Snapshot,
    recent_fixes: Vec<(Unit, Slot, [f32; 2], Option<LinkReport>)>,
    plan_size: f64,
    is_crew_plan: bool,
    proposals: BTreeMap<i64, Rc<Proposal>>,
    drone_broadcast_ms: i64,
    cadence: i64,
    duty_rounds: Vec<i64>,
    beacon_until_ms: i64,
    report_slot: Slot,
    unheard_counts: Vec<u32>,
    overheard_ms: Vec<i64>,
    /// Decaying counts of the frames that a third node acknowledged: those that this node missed, and all.
    fading_counts: (f64, f64),
    signing_slot: Slot,
    signing_cadence: i64,
    phase: i64,
    sector_centroid: Option<[f64; 2]>,
    plans: BTreeMap<i64, Rc<Plan>>,
    /// The rounds in which this node sends whole copies because it knows no plan.
    fallback_rounds: Vec<i64>,
    copy_count: f64,
    subscription: Subscription,
    /// The reception time of each unit's last fragment.
    fragment_ms: Vec<i64>,
    /// Senders that have sent nothing of a slot in which they had a share.
    failed_senders: UnitSet,
    subscription_due_ms: i64,
    subscription_step: u32,
    /// No symbol is pending if this is false.
    has_pending_symbols: bool,
    failed_mergers: UnitSet,
    /// Until this time, this node may have a handover or an unmerged bundle.
    merging_until_ms: i64,
    acknowledgement_until_ms: i64,
    is_announcement_due: bool,
    digest_ms: i64,
    own: Option<OwnUpdate>,
    slots: BTreeMap<Slot, SlotState>,
    peers: BTreeMap<Unit, Peer>,
    receipts: Vec<(i64, Unit, u64)>,
    in_flight: Vec<SentFrame>,
    budget_full_ms: Vec<i64>,
    sequence: u64,
    broadcast_ms: i64,
    poll_ms: i64,
    anchor_due_ms: i64,
    request_due_ms: i64,
    request_step: u32,
    request_full_ms: i64,
    data_full_ms: i64,
    uplink_tokens: f64,
}

/// A whole copy is systematic, so it has no padding.
fn get_fragment_length(bundle_length: usize, symbol_count: usize) -> usize {
    FRAGMENT_HEADER_LENGTH
        + if symbol_count == SYMBOL_COUNT {
            bundle_length
        } else {
            2 * bundle_length.div_ceil(2 * SYMBOL_COUNT) * symbol_count
        }
}

fn get_attachment_length(attachment: &Option<Attachment>) -> usize {
    match attachment {
        None => 0,
        Some(Attachment::Links(drones)) => 2 + drones.len(),
        // For each sender or member, 11 bits of index, 2 of share and a member flag. Then the round and rank.
        Some(Attachment::Proposal(proposal)) => {
            let units = proposal
                .plan
                .members
                .union(&proposal.plan.shares.iter().map(|share| share.0).collect());
            6 + (14 * units.len() + 11 * proposal.plan.mergers.len()).div_ceil(8)
        }
    }
}

thread_local!(static STATISTICS: std::cell::RefCell<BTreeMap<Slot, BTreeMap<&'static str, usize>>> = Default::default());

/// Counts an event for `TRACE_COUNTS`. No node reads the counts.
fn count_event(slot: Slot, name: &'static str, count: usize) {
    if *TRACE_COUNTS > 0 {
        STATISTICS.with_borrow_mut(|statistics| {
            *statistics.entry(slot).or_default().entry(name).or_default() += count
        });
    }
}

impl Design for Coded {
    type Message = Message;

    fn new(config: NodeConfig, now_ms: i64) -> Self {
        let (unit_count, slot) = (config.unit_count, now_ms / SLOT_MS);
        Self {
            clock_error_ms: (hash_pair(7, config.unit as u64) % (2 * *CLOCK_ERROR_MS as u64 + 1))
                as i64
                - *CLOCK_ERROR_MS,
            start_ms: now_ms,
            reception_ms: 0,
            heard_ms: now_ms,
            worst_queueing: (0, 0),
            exact_reception_ms: 0.0,
            planned_peer_heard_ms: -1,
            slot,
            heads: vec![-1; unit_count],
            snapshot: Snapshot::new(unit_count),
            recent_fixes: Vec::new(),
            is_crew_plan: false,
            proposals: BTreeMap::new(),
            drone_broadcast_ms: i64::MIN / 2,
            plan_size: *FALLBACK_COUNT as f64,
            cadence: *START_CADENCE,
            duty_rounds: Vec::new(),
            beacon_until_ms: i64::MIN / 2,
            report_slot: 0,
            unheard_counts: vec![0; unit_count],
            overheard_ms: vec![i64::MIN; unit_count],
            fading_counts: (0.0, 5.0),
            signing_slot: slot + 2 + (config.unit as i64 - slot - 2).rem_euclid(4),
            signing_cadence: 4,
            phase: 0,
            sector_centroid: None,
            plans: BTreeMap::new(),
            fallback_rounds: Vec::new(),
            copy_count: *FALLBACK_COUNT as f64,
            subscription: Subscription::default(),
            fragment_ms: vec![i64::MIN / 2; unit_count],
            failed_senders: UnitSet::default(),
            subscription_due_ms: 0,
            subscription_step: 0,
            has_pending_symbols: false,
            failed_mergers: UnitSet::default(),
            merging_until_ms: 0,
            acknowledgement_until_ms: 0,
            is_announcement_due: false,
            digest_ms: 0,
            own: None,
            slots: BTreeMap::new(),
            peers: BTreeMap::new(),
            receipts: Vec::new(),
            in_flight: Vec::new(),
            budget_full_ms: vec![0; unit_count],
            sequence: 0,
            broadcast_ms: -1000,
            poll_ms: -1000,
            anchor_due_ms: 0,
            request_due_ms: 0,
            request_step: 0,
            request_full_ms: now_ms,
            data_full_ms: 0,
            uplink_tokens: *UPLINK_BURST as f64,
            config,
        }
    }

    fn get_label(message: &Message) -> &'static str {
        match message {
            Message::Uplink { .. } => "uplink",
            Message::Request { .. } => "request",
            Message::Broadcast(broadcast)
                if broadcast
                    .fragments
                    .iter()
                    .any(|fragment| fragment.merger.is_none()) =>
            {
                "data"
            }
            Message::Broadcast(broadcast)
                if !broadcast.fragments.is_empty() || !broadcast.acknowledged_ids.is_empty() =>
            {
                "handover"
            }
            Message::Broadcast(broadcast) if !broadcast.polls.is_empty() => "poll",
            Message::Broadcast(_) => "beacon",
        }
    }

    fn handle_frame(&mut self, context: &mut Context<Message>, frame: &Frame<Message>) {
        let now_ms = context.now_ms;
        (
            self.overheard_ms[frame.sender],
            self.unheard_counts[frame.sender],
        ) = (now_ms, 0);
        match &frame.message {
            Message::Uplink {
                tags,
                fix_count,
                attachment,
            } => {
                if let Some(tag_index) = tags.iter().position(|&tag| tag == self.config.unit) {
                    self.collect_uplink(
                        now_ms,
                        &frame.bundles[0],
                        *fix_count,
                        attachment,
                        tag_index,
                    );
                }
            }
            Message::Request {
                target,
                deficits,
                subscription,
            } => self.handle_request(now_ms, frame.sender, *target, deficits, *subscription),
            Message::Broadcast(broadcast) => self.handle_broadcast(context, frame, broadcast),
        }
    }

    fn handle_sent(
        &mut self,
        context: &mut Context<Message>,
        frame: &Frame<Message>,
        is_suspect: bool,
    ) {
        match &frame.message {
            Message::Uplink { .. } => {
                if is_suspect
                    && let Some(own) = &mut self.own
                    && !own.is_acknowledged
                    && own.copy_count == 0
                    && own.attempt_count < 4
                {
                    (own.due_ms, own.copy_count) = (context.now_ms, 1);
                }
            }
            Message::Request { .. } => {}
            Message::Broadcast(broadcast) => {
                if let Some(index) = self
                    .in_flight
                    .iter()
                    .position(|sent| sent.broadcast.sequence == broadcast.sequence)
                {
                    // The sensor also suspects clear dwells in which no neighbour sent, so receipts decide on a suspect frame.
                    if is_suspect && *HOP_RECEIPTS > 0 {
                        self.in_flight[index].suspect_ms = Some(context.now_ms);
                        return;
                    }
                    self.in_flight.remove(index);
                    if is_suspect {
                        self.handle_loss(context.now_ms, broadcast);
                    }
                }
            }
        }
    }

    fn handle_tick(&mut self, context: &mut Context<Message>) {
        if context.now_ms >= self.heard_ms + *BLACKOUT_MS {
            self.worst_queueing.1 = *TIMELY_MS * 3 / 2;
        }
        if context.now_ms < self.heard_ms + 130 || context.now_ms >= self.heard_ms + *BLACKOUT_MS {
            self.exact_reception_ms += crate::node::TICK_MS as f64
                * (*TIMELY_MS as f64 / self.worst_queueing.1.max(*TIMELY_MS) as f64)
                    .powi(*SLOWDOWN_EXPONENT as i32);
            self.reception_ms = self.exact_reception_ms as i64;
        }
        if context.now_ms / SLOT_MS > self.slot {
            self.slot = context.now_ms / SLOT_MS;
            self.start_slot(context);
        }
        self.send_uplink(context);
        self.bundle_uplinks(context);
        if context.now_ms < self.merging_until_ms {
            self.check_handovers(context);
            self.merge_bundles(context);
        }
        if context.is_leech && context.now_ms % 20 == 0 {
            self.send_leech_request(context);
        }
        self.send_request(context);
        self.send_subscription(context);
        self.send_broadcast(context);
    }
}
