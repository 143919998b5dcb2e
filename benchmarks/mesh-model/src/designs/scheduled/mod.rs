//! Scheduled forwarding. The cadence and all frame rates follow from the roster, the plan's size and the frame overhead.
//! The only congestion signal is the transit time of recent broadcasts, which slows the repair clock. See journal/scheduled-model.md.

mod collector;
mod forwarder;
mod listener;
mod origin;
mod parameters;
mod plan;
mod schedule;
mod transit;

use crate::designs::topology::{Entry, LinkReport, RANGES_M, Snapshot};
use crate::node::{
    Bundle, Context, Design, Frame, NodeConfig, SIGNATURE_LENGTH, SLOT_MS, Slot, hash_pair,
};
use crate::units::{Unit, UnitSet, estimate_set_length};
use parameters::*;
use plan::{Plan, Standby, get_plan};
use std::collections::BTreeMap;
use std::rc::Rc;

/// Kind, sender, token, send time, sequence, cadence, plan size, duty rounds and flags.
const HEADER_LENGTH: usize = 17;
/// The anchor of the token chain, once a second, as in `rotating`.
const ANCHOR_LENGTH: usize = 26;
const MAX_FRAME_LENGTH: usize = 1200;
const SYMBOL_LENGTH: usize = 32;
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

#[derive(Clone)]
pub struct Parity {
    slot: Slot,
    window: Rc<Vec<Item>>,
    symbol_count: usize,
}

#[derive(Clone, Copy)]
pub struct DigestEntry {
    id: u64,
    slot: Slot,
    is_settled: bool,
}

/// The only frame that a forwarder sends.
#[derive(Clone)]
pub struct Broadcast {
    sent_ms: i64,
    sequence: u64,
    cadence: i64,
    duty_rounds: Vec<i64>,
    has_plan: bool,
    plan_size: f64,
    polls: Vec<(Slot, UnitSet)>,
    /// The sender is collecting, but left its poll out of this frame.
    is_poll_omitted: bool,
    receipts: Vec<(Unit, u64)>,
    digest: Option<Rc<Vec<DigestEntry>>>,
    items: Vec<Item>,
    parity: Option<Parity>,
}

#[derive(Clone)]
pub struct SlotRequest {
    slot: Slot,
    ids: Vec<u64>,
    held_symbol_count: usize,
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
        slots: Vec<SlotRequest>,
    },
    Broadcast(Rc<Broadcast>),
}

#[derive(PartialEq, Clone, Copy, Debug)]
enum SendState {
    Held,
    Queued,
    InFlight,
    Confirmed,
}

struct Stored {
    item: Item,
    state: SendState,
    received_ms: i64,
    send_count: i64,
    senders: Vec<Unit>,
    is_replacement: bool,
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
    repair_ms: i64,
    miss_count: i64,
    is_lost: bool,
    copy_count: i64,
    copy_due_ms: i64,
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
    /// On the repair clock: the last attempt, the first attempt to this collector, and its last frame.
    attempt_repair_ms: i64,
    signed_repair_ms: i64,
    tagged_repair_ms: i64,
    collector_repair_ms: i64,
    is_acknowledged: bool,
    /// The radio's sensor has shown that the last attempt was not jammed.
    is_clear: bool,
}

#[derive(Default)]
struct Peer {
    heard_ms: i64,
    repair_ms: i64,
    cadence: i64,
    duty_rounds: Vec<i64>,
    digest: Rc<Vec<DigestEntry>>,
    sequence: u64,
    received_mask: u64,
    sampled_sequence: u64,
    unanswered_count: i64,
}

#[derive(Default)]
struct SlotState {
    stored: Vec<Stored>,
    /// Listed bundles that this node lacks, with the repair time at which each was first listed.
    missing: Vec<(u64, i64)>,
    uplinks: Vec<Collected>,
    received: UnitSet,
    poll_until_ms: i64,
    parity_debt: f64,
    equations: Vec<(Unit, Parity)>,
}

impl SlotState {
    fn contains(&self, id: u64) -> bool {
        self.stored.iter().any(|stored| stored.item.bundle.id == id)
    }

    /// The rank of `sender`'s equations, and the largest window that they solve. One sender's windows are nested.
    fn solve_equations(&self, sender: Unit) -> (usize, Option<Rc<Vec<Item>>>) {
        let (mut rank, mut solved) = (0, None);
        for (_, parity) in self
            .equations
            .iter()
            .filter(|equation| equation.0 == sender)
        {
            let unknown_count = parity
                .window
                .iter()
                .filter(|item| !self.contains(item.bundle.id))
                .map(|item| count_symbols(item.length))
                .sum();
            rank = (rank + parity.symbol_count).min(unknown_count);
            if rank == unknown_count && rank > 0 {
                solved = Some(parity.window.clone());
            }
        }
        (rank, solved)
    }
}

pub struct Scheduled {
    config: NodeConfig,
    clock_error_ms: i64,
    start_ms: i64,
    /// The repair clock. It stops in a blackout, and slows while broadcasts arrive late.
    repair_ms: i64,
    heard_ms: i64,
    /// The time and the queueing time of the slowest recent broadcast.
    worst_queueing: (i64, i64),
    transit: transit::Transit,
    exact_repair_ms: f64,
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
    /// Round, duty, and whether this node has replaced the member since it last heard data from it.
    standby_duties: Vec<(i64, Standby, bool)>,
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

fn count_symbols(length: usize) -> usize {
    length.div_ceil(SYMBOL_LENGTH)
}

fn get_attachment_length(attachment: &Option<Attachment>) -> usize {
    match attachment {
        None => 0,
        Some(Attachment::Links(drones)) => 2 + drones.len(),
        // 11 bits for each unit, 3 for each list's length, and the round and rank.
        Some(Attachment::Proposal(proposal)) => {
            let standby_bits: usize = proposal
                .plan
                .standbys
                .iter()
                .map(|standby| 3 + 11 * standby.units.len())
                .sum();
            6 + (11 * proposal.plan.members.len() + standby_bits).div_ceil(8)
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

impl Scheduled {
    fn is_member(&self, slot: Slot) -> bool {
        self.duty_rounds.contains(&(slot / *ROUND_SLOTS))
    }

    fn get_airtime_ms(&self, length: usize) -> f64 {
        (length + self.config.frame_overhead) as f64 * 1000.0 / self.config.bytes_per_second
    }

    /// The share of frames that this node misses although another node receives them.
    fn get_fading_loss(&self) -> f64 {
        (self.fading_counts.0 / self.fading_counts.1 - 0.02).clamp(0.0, 0.45)
    }

    fn get_parity_factor(&self) -> f64 {
        (1.0 - self.get_fading_loss()).powf(-*PARITY_EXPONENT_PERCENT as f64 / 100.0)
    }

    /// The time from a frame's submission to its receipt, as far as it exceeds the clock error and the processing time.
    fn get_queueing_ms(&self, now_ms: i64, broadcast: &Broadcast) -> i64 {
        (now_ms + self.clock_error_ms - broadcast.sent_ms - *SLACK_MS).max(0)
    }
}

impl Design for Scheduled {
    type Message = Message;

    fn new(config: NodeConfig, now_ms: i64) -> Self {
        let (unit_count, slot) = (config.unit_count, now_ms / SLOT_MS);
        Self {
            clock_error_ms: (hash_pair(7, config.unit as u64) % (2 * *CLOCK_ERROR_MS as u64 + 1))
                as i64
                - *CLOCK_ERROR_MS,
            start_ms: now_ms,
            repair_ms: 0,
            heard_ms: now_ms,
            worst_queueing: (0, 0),
            transit: Default::default(),
            exact_repair_ms: 0.0,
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
            standby_duties: Vec::new(),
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
            Message::Broadcast(broadcast) if broadcast.parity.is_some() => "parity",
            Message::Broadcast(broadcast) if !broadcast.items.is_empty() => "plain",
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
            Message::Request { target, slots } => {
                let is_missing = |request: &SlotRequest| {
                    self.slots.get(&request.slot).is_some_and(|state| {
                        state
                            .missing
                            .iter()
                            .any(|missing| request.ids.contains(&missing.0))
                    })
                };
                if self.peers.contains_key(target) && slots.iter().any(is_missing) {
                    self.request_step = self.request_step.min(1);
                }
                self.handle_request(now_ms, frame.sender, *target, slots)
            }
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
                if let Some(own) = &mut self.own
                    && !own.is_acknowledged
                    && own.copy_count == 0
                {
                    own.is_clear = !is_suspect;
                    if is_suspect && own.attempt_count < *SENSED_ATTEMPT_COUNT as usize {
                        (own.due_ms, own.copy_count) = (context.now_ms, 1);
                    }
                }
            }
            Message::Request { .. } => {}
            Message::Broadcast(broadcast) => {
                if let Some(index) = self
                    .in_flight
                    .iter()
                    .position(|sent| sent.broadcast.sequence == broadcast.sequence)
                {
                    self.in_flight.remove(index);
                    self.resolve_frame(broadcast, !is_suspect);
                }
            }
        }
    }

    fn handle_tick(&mut self, context: &mut Context<Message>) {
        if context.now_ms >= self.heard_ms + *BLACKOUT_MS {
            self.worst_queueing.1 = *TIMELY_MS * 3 / 2;
        }
        if context.now_ms < self.heard_ms + *HEARD_MS + self.transit.get_round_trip_ms()
            || context.now_ms >= self.heard_ms + *BLACKOUT_MS
        {
            self.exact_repair_ms += crate::node::TICK_MS as f64
                * (*TIMELY_MS as f64 / self.worst_queueing.1.max(*TIMELY_MS) as f64)
                    .powi(*SLOWDOWN_EXPONENT as i32)
                    .max(*MIN_RATE_PERCENT as f64 / 100.0);
            self.repair_ms = self.exact_repair_ms as i64;
        }
        if context.now_ms / SLOT_MS > self.slot {
            self.slot = context.now_ms / SLOT_MS;
            self.start_slot(context);
        }
        self.send_uplink(context);
        self.bundle_uplinks(context);
        if context.is_leech && context.now_ms % 20 == 0 {
            self.send_leech_request(context);
        }
        self.send_request(context);
        if !self.standby_duties.is_empty() {
            self.replace_members(context);
        }
        self.send_copy(context);
        self.send_broadcast(context);
    }
}
