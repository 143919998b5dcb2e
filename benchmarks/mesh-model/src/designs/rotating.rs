//! Rotating forwarders: each round, every node computes a connected dominating set (the plan) from its own picture.
//! The plan's members push that round's bundles. Those of the adjacent rounds send digests and answer requests.

use crate::node::{
    Bundle, Context, Design, Frame, NodeConfig, SIGNATURE_LENGTH, SLOT_MS, Slot, hash_pair,
};
use crate::units::{Unit, UnitSet, estimate_set_length};
use std::cell::{OnceCell, RefCell};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap, VecDeque};
use std::rc::Rc;

define_parameters! {
    ROUND_SLOTS = 2;
    CLASS_COUNT = 3;
    SNAPSHOT_LAG_SLOTS = 3;
    RANGE_PERCENT = 98;
    PROBE_COUNT = 4;
    CADENCE = 0;
    TAG_COUNT = 2;
    UPLINK_SPREAD_MS = 60;
    QUIET_MS = 40;
    COLLECT_MS = 200;
    LOSSY_COLLECT_MS = 300;
    STANDBY_MS = 500;
    STANDBY_DELAY_FACTOR = 5;
    POLL_MS = 30;
    DIGEST_MS = 250;
    HOLD_MS = 150;
    FORWARDER_HOLD_MS = 120;
    BUSY_HOLD_MS = 700;
    BACKOFF_MS = 150;
    RETRY_MS = 60;
    PARITY_SIGMA_PERCENT = 200;
    REPAIR_SIGMA_PERCENT = 150;
    PARITY_HOLD_MS = 30;
    EXPIRY_SLOTS = 5;
    COLLECT_DELAY_FACTOR = 2;
    MIN_COLLECT_MS = 130;
    PARITY_LENGTH = 320;
    PACING_PERCENT = 60;
    IDLE_MS = 40;
    REPORT_SLOTS = 30;
    LOAD_PERCENT = 85;
    LEAD_MS = 700;
    LINGER_MS = 1000;
    BUDGET_BYTES_PER_S = 600;
    BUDGET_BURST_MS = 9000;
    REQUEST_PERCENT = 6;
    REQUEST_BURST_COUNT = 10;
    ACK_MISS_COUNT = 2;
    URGENT_MS = 600;
    PEER_TIMEOUT_MS = 750;
}
/// Nominal ranges by the number of drones on the link. They are incident parameters, and only the plan uses them.
const RANGES_M: [f32; 3] = [1500.0, 6000.0, 15000.0];
/// The forwarder header, plus a timestamp, the clear count, the duty rounds and flags.
const HEADER_LENGTH: usize = 12 + 4;
const ANNOUNCE_LENGTH: usize = 90;
const PAYLOAD_LIMIT: usize = 1200 - HEADER_LENGTH - 20;
const SYMBOL_LENGTH: usize = 32;
const RETENTION_SLOTS: Slot = 6;

#[derive(Clone)]
pub struct Header {
    cadence: i64,
    sent_ms: i64,
    sequence: u64,
    clear_count: u64,
    duty_rounds: Vec<i64>,
    is_busy: bool,
    charges: Vec<(Unit, usize)>,
    acknowledgements: Vec<(Unit, u64)>,
}

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "a frame is shared through an Rc")]
pub enum Body {
    Poll {
        slot: Slot,
        received: UnitSet,
    },
    /// Bundle id, slot, and whether the sender has sent or queued the bundle.
    Digest {
        entries: Vec<(u64, Slot, bool)>,
    },
    Plain {
        items: Vec<Item>,
    },
    Parity {
        items: Vec<Item>,
        symbol_count: usize,
    },
}

#[derive(Clone)]
#[expect(clippy::large_enum_variant, reason = "a frame is shared through an Rc")]
pub enum Message {
    Uplink {
        tags: Vec<Unit>,
        recruits: Vec<Unit>,
        base_slot: Option<Slot>,
        fix_count: i64,
        report: Option<LinkReport>,
    },
    Request {
        target: Unit,
        ids: Vec<u64>,
        symbol_counts: BTreeMap<Slot, usize>,
        sequence: u64,
    },
    Forwarder(Header, Body),
}

#[derive(Clone)]
pub struct Item {
    bundle: Rc<Bundle>,
    length: usize,
    reports: Rc<Vec<(Unit, LinkReport)>>,
}

/// Part of a signed update: the drones in nominal range that its origin does not overhear.
type LinkReport = Rc<Vec<Unit>>;

#[derive(PartialEq, Clone, Copy)]
enum SendState {
    Held,
    Queued,
    Sent,
}

struct Stored {
    item: Item,
    state: SendState,
    head_count: usize,
    received_ms: i64,
}
struct UnacknowledgedFrame {
    sequence: u64,
    departure_ms: i64,
    miss_count: i64,
    ids: Vec<u64>,
}
struct Missing {
    slot: Slot,
    listed_ms: i64,
    offers: BTreeMap<Unit, bool>,
}
struct OwnUpdate {
    bundle: Rc<Bundle>,
    base_slot: Option<Slot>,
    fix_count: i64,
    report: Option<LinkReport>,
    tags: Vec<Unit>,
    due_ms: Option<i64>,
    sent_ms: i64,
    attempt_count: usize,
    is_acknowledged: bool,
}
struct Collected {
    bundle: Rc<Bundle>,
    fix_count: i64,
    report: Option<LinkReport>,
    tag_index: usize,
    received_ms: i64,
}

#[derive(Default)]
struct Peer {
    heard_ms: i64,
    header: Option<Header>,
    unanswered_count: usize,
    equations: Vec<(Vec<Item>, usize)>,
}

#[derive(Default)]
struct SlotState {
    uplinks: Vec<Collected>,
    received: UnitSet,
    uplink_ms: i64,
    poll_ms: i64,
    unprotected_count: usize,
    plain_ms: i64,
    parity_debt: f64,
    frame_symbol_count: usize,
    send_log: Vec<(u64, usize)>,
}

type Snapshot = Vec<(Slot, [f32; 2], LinkReport)>;

pub struct Rotating {
    config: NodeConfig,
    slot: Slot,
    heads: Vec<(Slot, u64)>,
    snapshot: Snapshot,
    recent_fixes: Vec<(Unit, Slot, [f32; 2], Option<LinkReport>)>,
    plan_size: f64,
    cadence: i64,
    report_slot: Slot,
    /// For each unit, how many of its updates have arrived in bundles since it was last overheard.
    unheard_counts: Vec<u32>,
    data_heard_ms: i64,
    /// Decaying sums of the queueing delays and lengths of peers' frames.
    delay_sums: (f64, f64),
    overheard_ms: Vec<i64>,
    duty_rounds: Vec<i64>,
    active_until_ms: i64,
    own: Option<OwnUpdate>,
    store: BTreeMap<u64, Stored>,
    slots: BTreeMap<Slot, SlotState>,
    peers: BTreeMap<Unit, Peer>,
    missing: BTreeMap<u64, Missing>,
    /// For each requester, the time at which its token bucket is full again.
    budget_full_ms: Vec<i64>,
    charges: VecDeque<(Unit, usize)>,
    /// Decaying counts of peers' frames received, and of those that their jam sensors called clear.
    delivery_counts: (f64, f64),
    /// On an IP radio: own plain frames without an acknowledgement, and the time, sender and sequence of those received.
    unacknowledged: Vec<UnacknowledgedFrame>,
    acknowledgements: Vec<(i64, Unit, u64)>,
    sequence: u64,
    clear_count: u64,
    heard_ms: i64,
    announce_due_ms: i64,
    digest_due_ms: i64,
    data_due_ms: i64,
    data_sent_ms: i64,
    request_due_ms: Option<i64>,
    request_full_ms: i64,
    /// The target of the pending request, and the time until which other nodes' requests may defer it.
    request_target: (Unit, i64),
}

/// A greedy connected dominating set of `snapshot`. Each unit is preferred in one round out of `CLASS_COUNT`.
fn compute_plan(snapshot: &Snapshot, drones: &UnitSet, round: i64) -> UnitSet {
    let known: Vec<Unit> = (0..snapshot.len())
        .filter(|&unit| snapshot[unit].0 >= 0)
        .collect();
    let mut slots: Vec<Slot> = known.iter().map(|&unit| snapshot[unit].0).collect();
    slots.sort_unstable();
    // Liveness is relative to the picture, so a total outage leaves the candidates unchanged.
    let Some(&recent_slot) = slots.get(slots.len() * 9 / 10) else {
        return UnitSet::default();
    };
    let live: UnitSet = known
        .iter()
        .copied()
        .filter(|&unit| snapshot[unit].0 >= recent_slot - 4)
        .collect();
    let cells = vec![OnceCell::new(); snapshot.len()];
    let get_neighbors = |unit: Unit| -> &UnitSet {
        let is_in_range = |&other: &Unit| {
            let range_m = RANGES_M
                [usize::from(drones.contains(unit)) + usize::from(drones.contains(other))]
                * *RANGE_PERCENT as f32
                / 100.0;
            let (from, to) = (snapshot[unit].1, snapshot[other].1);
            (from[0] - to[0]).powi(2) + (from[1] - to[1]).powi(2) <= range_m * range_m
                && !snapshot[other].2.contains(&unit)
                && !snapshot[unit].2.contains(&other)
        };
        cells[unit].get_or_init(|| known.iter().copied().filter(is_in_range).collect())
    };
    let is_preferred = |&unit: &Unit| {
        (hash_pair((round / *CLASS_COUNT) as u64, unit as u64) >> 8) as i64 % *CLASS_COUNT
            == round % *CLASS_COUNT
    };
    let preferred: UnitSet = live.iter().filter(is_preferred).collect();
    let (mut uncovered, mut cover): (UnitSet, Vec<Unit>) =
        (known.iter().copied().collect(), Vec::new());
    for candidates in [
        preferred.intersection(drones),
        live.intersection(drones),
        preferred,
        live,
    ] {
        while !uncovered.is_empty() {
            let score_candidate = |unit| {
                (
                    get_neighbors(unit).intersection(&uncovered).len(),
                    hash_pair(round as u64, unit as u64),
                    unit,
                )
            };
            let score_crews = |unit| {
                (
                    get_neighbors(unit)
                        .intersection(&uncovered)
                        .difference(drones)
                        .len(),
                    score_candidate(unit),
                )
            };
            let Some((_, (1.., _, unit))) = candidates.iter().map(score_crews).max() else {
                break;
            };
            uncovered = uncovered.difference(get_neighbors(unit));
            cover.push(unit);
        }
    }
    let mut plan: UnitSet = cover.iter().copied().collect();
    for &unit in &cover {
        let others = plan.iter().filter(|&other| other != unit);
        if others
            .fold(*get_neighbors(unit), |rest, other| {
                rest.difference(get_neighbors(other))
            })
            .is_empty()
        {
            plan.remove(unit);
        }
    }
    // Connects the cover by repeated shortest paths from the connected part to the nearest other member.
    let mut connected = UnitSet::default();
    while let Some(first) = { plan.difference(&connected) }.iter().next() {
        let mut parents = vec![None; snapshot.len()];
        let mut unvisited = live.difference(&connected);
        let mut heap: BinaryHeap<_> = connected.iter().map(|unit| Reverse((0, 0, unit))).collect();
        let mut next = Some(first);
        while let Some(Reverse((cost, _, unit))) = heap.pop() {
            let reached = get_neighbors(unit).intersection(&unvisited);
            reached.iter().for_each(|other| parents[other] = Some(unit));
            if let Some(member) = reached.intersection(&plan).iter().next() {
                next = Some(member);
                break;
            }
            unvisited = unvisited.difference(&reached);
            let get_cost = |other| {
                cost + 4
                    + u32::from(!preferred.contains(other))
                    + 4 * u32::from(!drones.contains(other))
            };
            heap.extend(reached.iter().map(|other| {
                Reverse((
                    get_cost(other),
                    hash_pair(round as u64, other as u64),
                    other,
                ))
            }));
        }
        for unit in std::iter::successors(next, |&unit| parents[unit]) {
            plan.insert(unit);
            connected.insert(unit);
        }
    }
    plan
}

/// Memoizes the pure function `compute_plan` by a hash of its arguments. This only shortens the simulation.
fn get_plan(snapshot: &Snapshot, drones: &UnitSet, round: i64) -> UnitSet {
    thread_local!(static CACHE: RefCell<BTreeMap<u64, UnitSet>> = const { RefCell::new(BTreeMap::new()) });
    let key = snapshot.iter().fold(round as u64, |key, entry| {
        entry
            .2
            .iter()
            .fold(hash_pair(key, entry.0 as u64), |key, &unit| {
                hash_pair(key, !unit as u64)
            })
    });
    CACHE.with_borrow_mut(|cache| {
        *cache
            .entry(key)
            .or_insert_with(|| compute_plan(snapshot, drones, round))
    })
}

/// A member index, a count, and one gap-coded byte for each drone.
fn get_report_length(report: &Option<LinkReport>) -> usize {
    report.as_ref().map_or(0, |drones| 2 + drones.len())
}

fn count_symbols(length: usize) -> usize {
    length.div_ceil(SYMBOL_LENGTH)
}

/// The symbols to send so that `count` arrive, with a margin of `sigma_percent` of a standard deviation.
fn estimate_send_count(count: usize, ratio: f64, sigma_percent: i64) -> f64 {
    let variance = count.min(*PARITY_LENGTH as usize / SYMBOL_LENGTH) as f64
        * (1.0 - ratio)
        * (sigma_percent as f64 / 100.0).powi(2);
    (count as f64 + (count as f64 * variance).sqrt() + variance / 2.0) / ratio
}

impl Rotating {
    fn get_delivery_ratio(&self) -> f64 {
        (self.delivery_counts.0 / self.delivery_counts.1).clamp(0.5, 1.0)
    }
    fn estimate_delay_ms(&self, length: usize) -> i64 {
        ((length + self.config.frame_overhead) as f64 * self.delay_sums.0 / self.delay_sums.1)
            as i64
    }
    fn is_lossy(&self) -> bool {
        self.get_delivery_ratio() < 0.8
    }
    fn is_on_duty(&self, slot: Slot) -> bool {
        self.duty_rounds.contains(&(slot / *ROUND_SLOTS))
    }

    fn get_cadence(&self) -> i64 {
        if *CADENCE > 0 {
            return *CADENCE;
        }
        let (unit_count, overhead) = (
            self.config.unit_count as f64,
            self.config.frame_overhead as f64,
        );
        let predict_percent = |cadence: i64| {
            let copy_length =
                unit_count * (6.0 + 1.25 * cadence as f64) + self.plan_size * (90.0 + overhead);
            let period_length = unit_count * (62.0 + overhead) * 1.85
                + self.plan_size * copy_length * if self.is_lossy() { 2.9 } else { 1.85 };
            (period_length * 2.0 / cadence as f64 + self.plan_size * 20.0 * (64.0 + overhead))
                * 100.0
                / self.config.bytes_per_second
        };
        // A decrease needs a margin of 10%, so that the cadence does not oscillate.
        (1..4)
            .find(|&cadence| {
                predict_percent(cadence)
                    <= *LOAD_PERCENT as f64 - if cadence < self.cadence { 10.0 } else { 0.0 }
            })
            .unwrap_or(4)
    }

    fn create_link_report(&mut self, context: &mut Context<Message>) -> Option<LinkReport> {
        let (unit, drones) = (self.config.unit, &self.config.drones);
        if drones.contains(unit) || self.slot < self.report_slot {
            return None;
        }
        let position = context.get_position(unit)?;
        let is_in_range = |other: [f64; 2]| {
            (other[0] - position[0]).hypot(other[1] - position[1]) < f64::from(RANGES_M[1]) * 0.99
        };
        let is_blocked = |&drone: &Unit| {
            self.unheard_counts[drone]
                >= if self.is_lossy() {
                    5
                } else {
                    2 - u32::from(self.overheard_ms[drone] < 0)
                }
                && context.get_position(drone).is_some_and(is_in_range)
        };
        let report: LinkReport = Rc::new(drones.iter().filter(is_blocked).take(24).collect());
        let is_unchanged = report
            .iter()
            .all(|drone| self.snapshot[unit].2.contains(drone));
        if is_unchanged
            && (self.snapshot[unit].2.is_empty() || self.slot < self.report_slot + *REPORT_SLOTS)
        {
            return None;
        }
        self.report_slot = self.slot + context.rng.i64(2..6);
        Some(report)
    }

    fn start_slot(&mut self, context: &mut Context<Message>) {
        let (slot, now_ms, unit) = (self.slot, context.now_ms, self.config.unit);
        self.store
            .retain(|_, stored| stored.item.bundle.slot >= slot - RETENTION_SLOTS);
        self.store
            .values_mut()
            .filter(|stored| stored.item.bundle.slot <= slot - *EXPIRY_SLOTS)
            .for_each(|stored| stored.head_count = 0);
        self.slots.retain(|&other, _| other > slot - *EXPIRY_SLOTS);
        self.missing
            .retain(|_, missing| missing.slot > slot - *EXPIRY_SLOTS);
        self.peers.retain(|_, peer| peer.heard_ms > now_ms - 2000);
        if slot % *ROUND_SLOTS == 0 {
            let count_entries = |snapshot: &Snapshot| {
                snapshot
                    .iter()
                    .map(|entry| usize::from(entry.0 >= 0) + usize::from(!entry.2.is_empty()))
                    .sum::<usize>()
            };
            let previous_count = count_entries(&self.snapshot);
            for (origin, fix_slot, position, report) in self
                .recent_fixes
                .extract_if(.., |fix| fix.1 <= slot - *SNAPSHOT_LAG_SLOTS)
            {
                self.snapshot[origin] = (
                    fix_slot,
                    position,
                    report.unwrap_or_else(|| self.snapshot[origin].2.clone()),
                );
            }
            let round = slot / *ROUND_SLOTS + 1;
            self.duty_rounds
                .retain(|&other| (other + 1) * *ROUND_SLOTS > slot - RETENTION_SLOTS);
            let plan = get_plan(&self.snapshot, &self.config.drones, round);
            // A snapshot that is still gaining units or link reports understates the plan size.
            let is_settled = !plan.is_empty()
                && count_entries(&self.snapshot) <= previous_count + self.config.unit_count / 30;
            if is_settled || plan.len() as f64 > self.plan_size {
                self.plan_size += (plan.len().clamp(8, 26) as f64 - self.plan_size) * 0.6;
            }
            if plan.contains(unit) {
                if self.active_until_ms <= now_ms {
                    self.digest_due_ms = round * *ROUND_SLOTS * SLOT_MS - *LEAD_MS;
                }
                self.duty_rounds.push(round);
                self.active_until_ms = (round + 1) * *ROUND_SLOTS * SLOT_MS + *LINGER_MS;
            } else if context.rng.i64(0..self.config.unit_count as i64) < *PROBE_COUNT {
                self.active_until_ms = self.active_until_ms.max(now_ms + 1000);
            }
        }
        // The phase is the quantile of the east coordinate, so neighbours sign together and phases are equal in size.
        self.cadence = self.get_cadence();
        let mut cadences: Vec<_> = self
            .peers
            .values()
            .filter_map(|peer| Some(peer.header.as_ref()?.cadence))
            .chain([self.cadence])
            .collect();
        cadences.sort_unstable();
        let (cadence, east_m) = (cadences[(cadences.len() - 1) / 2], self.snapshot[unit].1[0]);
        let known = self.snapshot.iter().filter(|entry| entry.0 >= 0);
        let phase = known.clone().filter(|entry| entry.1[0] < east_m).count() as i64 * cadence
            / (known.count() as i64 + 1);
        let phase = if self.snapshot[unit].0 < 0 {
            unit as i64 % cadence
        } else {
            phase
        };
        // Once a slot, an update that no bundle holds is sent again if its primary collector has timed out.
        if let Some(own) = &mut self.own
            && self.heads[unit].0 < own.bundle.slot
            && own
                .tags
                .first()
                .and_then(|primary| self.peers.get(primary))
                .is_some_and(|peer| peer.heard_ms <= now_ms - *PEER_TIMEOUT_MS)
        {
            own.due_ms = Some(now_ms);
        }
        let signed_slot = self.own.as_ref().map(|own| own.bundle.slot);
        if slot % cadence == phase || signed_slot.is_some_and(|signed| slot - signed >= cadence) {
            let base_slot =
                signed_slot.filter(|&signed| self.heads[unit].0 == signed && slot - signed <= 4);
            let (fix_count, due_ms) = (
                signed_slot.map_or(1, |signed| (slot - signed).min(4)),
                Some(now_ms + context.rng.i64(0..=*UPLINK_SPREAD_MS)),
            );
            self.own = Some(OwnUpdate {
                bundle: context.sign_update(),
                base_slot,
                fix_count,
                report: self.create_link_report(context),
                tags: Vec::new(),
                due_ms,
                sent_ms: 0,
                attempt_count: 0,
                is_acknowledged: false,
            });
        }
    }

    fn send_uplink(&mut self, context: &mut Context<Message>) {
        let now_ms = context.now_ms;
        let Some(own) = &mut self.own else { return };
        if own.due_ms.is_none_or(|due_ms| due_ms > now_ms)
            || own.attempt_count >= 12
            || (own.attempt_count >= 5 && self.heard_ms <= own.sent_ms)
        {
            return;
        }
        let (round, position) = (
            own.bundle.slot / *ROUND_SLOTS,
            context.get_position(self.config.unit).unwrap(),
        );
        let get_distance = |unit| {
            context.get_position(unit).map_or(i64::MAX, |other| {
                (other[0] - position[0]).hypot(other[1] - position[1]) as i64
            })
        };
        let mut candidates: Vec<_> = self
            .peers
            .iter()
            .filter_map(|(&unit, peer)| {
                let offset = peer
                    .header
                    .as_ref()?
                    .duty_rounds
                    .iter()
                    .filter_map(|other| {
                        [0, 1, -1]
                            .iter()
                            .position(|&offset| other - round == offset)
                    })
                    .min()?;
                (peer.heard_ms > now_ms - *PEER_TIMEOUT_MS).then(|| {
                    (
                        offset,
                        !self.config.drones.contains(unit),
                        get_distance(unit),
                        unit,
                    )
                })
            })
            .collect();
        candidates.sort_unstable();
        // The standby is preferably a forwarder of the next round.
        if let Some(others) = candidates.get_mut(1..) {
            others.sort_by_key(|candidate| candidate.0 != 1);
        }
        let (mut recruits, min_peer_count) =
            (Vec::new(), if self.plan_size < 16.0 { 2 } else { 1 });
        if candidates.len() < min_peer_count {
            recruits.extend((0..self.config.unit_count).filter(|&unit| {
                self.overheard_ms[unit] > now_ms - 4000
                    && candidates.iter().all(|candidate| candidate.3 != unit)
            }));
            recruits.sort_by_cached_key(|&unit| {
                (
                    !self.config.drones.contains(unit),
                    hash_pair(round as u64, unit as u64),
                )
            });
            recruits.truncate(min_peer_count - candidates.len());
        }
        own.tags = candidates
            .iter()
            .map(|candidate| candidate.3)
            .take(*TAG_COUNT as usize)
            .chain(recruits.iter().copied())
            .collect();
        (own.due_ms, own.sent_ms, own.attempt_count) = (None, now_ms, own.attempt_count + 1);
        let length = if own.base_slot.is_some() { 58 } else { 63 }
            + 4 * own.tags.len().saturating_sub(1)
            + get_report_length(&own.report);
        context.transmit(
            length,
            Message::Uplink {
                tags: own.tags.clone(),
                recruits,
                base_slot: own.base_slot,
                fix_count: own.fix_count,
                report: own.report.clone(),
            },
            vec![own.bundle.clone()],
        );
    }

    fn collect_uplink(&mut self, uplink: Collected) {
        let state = self.slots.entry(uplink.bundle.slot).or_default();
        if state.received.contains(uplink.bundle.creator) {
            return;
        }
        state
            .uplinks
            .retain(|other| other.bundle.creator != uplink.bundle.creator);
        if uplink.tag_index == 0 {
            state.received.insert(uplink.bundle.creator);
            state.uplink_ms = uplink.received_ms;
        }
        state.uplinks.push(uplink);
    }

    fn bundle_uplinks(&mut self, context: &mut Context<Message>) {
        let (now_ms, is_lossy, mut items) = (
            context.now_ms,
            self.is_lossy() || self.config.is_ip_radio,
            Vec::new(),
        );
        let extension_ms =
            (*COLLECT_DELAY_FACTOR * (self.estimate_delay_ms(1000) - 30)).clamp(0, 200);
        let standby_ms = *STANDBY_MS
            + *STANDBY_DELAY_FACTOR * self.estimate_delay_ms(1000)
            + if is_lossy { 300 } else { 0 };
        for (&slot, state) in self
            .slots
            .iter_mut()
            .filter(|entry| !entry.1.uplinks.is_empty())
        {
            let standby_ms = standby_ms
                + if self.missing.values().any(|missing| missing.slot == slot) {
                    300
                } else {
                    0
                };
            state
                .uplinks
                .retain(|uplink| self.heads[uplink.bundle.creator].0 < slot);
            let is_standby_due = |uplink: &Collected| {
                self.heard_ms.max(now_ms - 450)
                    >= uplink.received_ms + standby_ms + 200 * (uplink.tag_index as i64 - 1)
            };
            let is_due = |uplink: &Collected| match (uplink.tag_index, is_lossy) {
                (0, true) => now_ms >= uplink.received_ms + *LOSSY_COLLECT_MS,
                (0, false) => {
                    now_ms - extension_ms
                        >= (state.uplink_ms + *QUIET_MS).clamp(
                            uplink.received_ms + *MIN_COLLECT_MS,
                            uplink.received_ms + *COLLECT_MS,
                        )
                }
                _ => is_standby_due(uplink),
            };
            if !state.uplinks.iter().any(is_due) {
                continue;
            }
            let tag_limit = state
                .uplinks
                .iter()
                .filter(|uplink| is_due(uplink))
                .map(|uplink| uplink.tag_index)
                .max()
                .unwrap();
            // The formula of `Bundle::get_length` in quarter bytes, with each member's own number of fixes.
            let mut quarter_length = 4 * (SIGNATURE_LENGTH + 10);
            let uplinks: Vec<_> = state
                .uplinks
                .extract_if(.., |uplink| {
                    let member_length =
                        24 + 5 * uplink.fix_count as usize + 4 * get_report_length(&uplink.report);
                    let is_member = uplink.tag_index <= tag_limit
                        && quarter_length + member_length <= 4 * PAYLOAD_LIMIT;
                    if is_member {
                        quarter_length += member_length;
                    }
                    is_member
                })
                .collect();
            let parts: Vec<_> = uplinks.iter().map(|uplink| uplink.bundle.clone()).collect();
            let reports = Rc::new(
                uplinks
                    .iter()
                    .filter_map(|uplink| Some((uplink.bundle.creator, uplink.report.clone()?)))
                    .collect(),
            );
            items.push(Item {
                bundle: context.sum_bundles(&parts),
                length: quarter_length.div_ceil(4),
                reports,
            });
        }
        for item in items {
            self.active_until_ms = self.active_until_ms.max(now_ms + 700);
            self.accept_bundle(context, item);
        }
    }

    fn accept_bundle(&mut self, context: &mut Context<Message>, item: Item) {
        let bundle = item.bundle.clone();
        if self.store.contains_key(&bundle.id) || bundle.slot < self.slot - RETENTION_SLOTS {
            return;
        }
        self.missing.remove(&bundle.id);
        let advanced: Vec<Unit> = bundle
            .members
            .iter()
            .filter(|&unit| self.heads[unit].0 < bundle.slot)
            .collect();
        if !advanced.is_empty() {
            context.show_bundle(&bundle);
        }
        for &unit in &advanced {
            if let Some(previous) = self.store.get_mut(&self.heads[unit].1) {
                previous.head_count = previous.head_count.saturating_sub(1);
            }
            self.heads[unit] = (bundle.slot, bundle.id);
            self.unheard_counts[unit] += 1;
            let report = item
                .reports
                .iter()
                .find(|entry| entry.0 == unit)
                .map(|entry| entry.1.clone());
            self.recent_fixes.push((
                unit,
                bundle.slot,
                context
                    .get_position(unit)
                    .unwrap()
                    .map(|metres| metres as f32),
                report,
            ));
        }
        let state = if self.is_on_duty(bundle.slot) || bundle.creator == self.config.unit {
            SendState::Queued
        } else {
            SendState::Held
        };
        self.store.insert(
            bundle.id,
            Stored {
                item,
                state,
                head_count: if bundle.slot > self.slot - *EXPIRY_SLOTS {
                    advanced.len()
                } else {
                    0
                },
                received_ms: context.now_ms,
            },
        );
    }

    /// Solves the equations of one sender. Verified bundles are the only side information, so pollution stays attributable.
    fn decode_parity(&mut self, context: &mut Context<Message>, sender: Unit) {
        let equations = &mut self.peers.get_mut(&sender).unwrap().equations;
        equations.iter_mut().for_each(|equation| {
            equation
                .0
                .retain(|item| !self.store.contains_key(&item.bundle.id))
        });
        equations.retain(|equation| {
            equation
                .0
                .first()
                .is_some_and(|item| item.bundle.slot >= self.slot - RETENTION_SLOTS)
        });
        equations.sort_by_key(|equation| equation.0.len());
        // A greedy matching of symbols to unknowns is a lower bound on the rank.
        let is_solvable = |unknowns: &&Vec<Item>| {
            let mut deficits: BTreeMap<u64, usize> = unknowns
                .iter()
                .map(|item| (item.bundle.id, count_symbols(item.length)))
                .collect();
            for (items, symbol_count) in equations.iter() {
                if !items
                    .iter()
                    .all(|item| deficits.contains_key(&item.bundle.id))
                {
                    continue;
                }
                items.iter().fold(*symbol_count, |available, item| {
                    let deficit = deficits.get_mut(&item.bundle.id).unwrap();
                    let used = available.min(*deficit);
                    *deficit -= used;
                    available - used
                });
            }
            deficits.values().all(|&deficit| deficit == 0)
        };
        let Some(items) = equations
            .iter()
            .map(|equation| &equation.0)
            .find(is_solvable)
            .cloned()
        else {
            return;
        };
        items
            .into_iter()
            .for_each(|item| self.accept_bundle(context, item));
        self.decode_parity(context, sender);
    }

    fn send_request(&mut self, context: &mut Context<Message>) {
        let now_ms = context.now_ms;
        if self.request_due_ms.is_some_and(|due_ms| due_ms > now_ms)
            || context.queue_depth.is_some_and(|depth| depth > 2)
        {
            return;
        }
        // All nodes' token buckets together refill at REQUEST_PERCENT of the channel.
        let interval_ms = ((self.config.unit_count * (24 + self.config.frame_overhead)) as f64
            * 1e5
            / self.config.bytes_per_second) as i64
            / *REQUEST_PERCENT;
        let is_exempt = self.is_on_duty(self.slot) || self.is_on_duty(self.slot - 1);
        if !is_exempt && self.request_full_ms > now_ms + interval_ms * (*REQUEST_BURST_COUNT - 1) {
            self.request_due_ms = None;
            return;
        }
        let (mut offers, frame_delay_ms) = (Vec::new(), self.estimate_delay_ms(1000));
        let is_idle = self.heard_ms >= self.data_heard_ms + *IDLE_MS + 2 * frame_delay_ms;
        for (&id, missing) in &self.missing {
            let holders = missing.offers.iter().filter_map(|(&unit, &is_committed)| {
                Some((
                    unit,
                    is_committed,
                    self.peers
                        .get(&unit)
                        .filter(|peer| peer.heard_ms > now_ms - 700)?,
                ))
            });
            let wait_ms = self.heard_ms - missing.listed_ms;
            let is_in_progress = holders.clone().any(|(_, is_committed, peer)| {
                is_committed
                    && peer.header.as_ref().unwrap().is_busy
                    && peer.heard_ms > self.heard_ms - 200 - 3 * frame_delay_ms
            });
            if is_in_progress && wait_ms < *BUSY_HOLD_MS + 3 * frame_delay_ms {
                continue;
            }
            let is_overdue = if self.is_on_duty(missing.slot) {
                wait_ms >= *FORWARDER_HOLD_MS + 2 * frame_delay_ms
            } else {
                is_idle && wait_ms >= *HOLD_MS + 2 * frame_delay_ms
            };
            for (unit, is_committed, peer) in holders.filter(|holder| {
                if holder.1 {
                    !holder.2.header.as_ref().unwrap().is_busy || !holder.2.equations.is_empty()
                } else {
                    is_overdue
                }
            }) {
                let failure_count = peer.unanswered_count
                    / if self.is_lossy() || self.config.is_ip_radio {
                        4
                    } else {
                        2
                    };
                offers.push((
                    (
                        failure_count,
                        missing.slot,
                        !is_committed,
                        !self.config.drones.contains(unit),
                        hash_pair(missing.slot as u64, unit as u64),
                    ),
                    unit,
                    id,
                ));
            }
        }
        let Some(&(_, target, id)) = offers.iter().min() else {
            self.request_due_ms = None;
            return;
        };
        let is_forwarder = offers.iter().any(|offer| self.is_on_duty(offer.0.1));
        // The density rises exponentially, so that few of many listeners request early.
        let backoff_ms = if is_forwarder {
            0
        } else {
            (*BACKOFF_MS as f64 * (1.0 + context.rng.f64() * 63.0).log2() / 6.0) as i64
        };
        let backoff_ms = if now_ms > self.missing[&id].listed_ms + *URGENT_MS && self.is_lossy() {
            backoff_ms / 5
        } else {
            backoff_ms
        };
        self.request_target = (target, self.missing[&id].listed_ms + 600);
        if self.request_due_ms.is_none() {
            self.request_due_ms = Some(now_ms + backoff_ms);
            return;
        }
        self.request_due_ms = Some(now_ms + *RETRY_MS + backoff_ms / 2);
        let ids: Vec<u64> = offers
            .iter()
            .filter(|offer| offer.1 == target)
            .map(|offer| offer.2)
            .take(40)
            .collect();
        let (peer, mut symbol_counts) = (self.peers.get_mut(&target).unwrap(), BTreeMap::new());
        peer.unanswered_count += 1;
        if !is_exempt {
            self.request_full_ms = self.request_full_ms.max(now_ms) + interval_ms;
        }
        for (items, symbol_count) in peer
            .equations
            .iter()
            .filter(|equation| equation.0.iter().all(|item| ids.contains(&item.bundle.id)))
        {
            *symbol_counts.entry(items[0].bundle.slot).or_default() += symbol_count;
        }
        let sequence = peer.header.as_ref().unwrap().sequence;
        context.transmit(
            12 + 2 * ids.len() + 2 * symbol_counts.len(),
            Message::Request {
                target,
                ids,
                symbol_counts,
                sequence,
            },
            Vec::new(),
        );
    }

    /// Requests every live bundle from a random overheard drone or peer, and claims to hold no parity.
    fn send_leech_request(&mut self, context: &mut Context<Message>) {
        let targets: Vec<Unit> = self
            .config
            .drones
            .iter()
            .filter(|&unit| self.overheard_ms[unit] > context.now_ms - 3000)
            .chain(self.peers.keys().copied())
            .collect();
        let Some(target) = context.rng.choice(targets) else {
            return;
        };
        let ids: Vec<u64> = self
            .store
            .iter()
            .filter(|entry| entry.1.head_count > 0)
            .map(|entry| *entry.0)
            .take(40)
            .collect();
        context.transmit(
            12 + 2 * ids.len(),
            Message::Request {
                target,
                ids,
                symbol_counts: BTreeMap::new(),
                sequence: u64::MAX,
            },
            Vec::new(),
        );
    }

    fn charge_budget(&mut self, requester: Unit, length: usize, now_ms: i64) {
        self.budget_full_ms[requester] =
            self.budget_full_ms[requester].max(now_ms) + length as i64 * 1000 / *BUDGET_BYTES_PER_S;
    }

    fn handle_request(
        &mut self,
        now_ms: i64,
        requester: Unit,
        ids: &[u64],
        symbol_counts: &BTreeMap<Slot, usize>,
        sequence: u64,
    ) {
        if self.budget_full_ms[requester] > now_ms + *BUDGET_BURST_MS {
            return;
        }
        let (mut deficits, mut length, ratio) =
            (BTreeMap::<Slot, usize>::new(), 0, self.get_delivery_ratio());
        for id in ids {
            let Some(stored) = self
                .store
                .get_mut(id)
                .filter(|stored| stored.head_count > 0)
            else {
                continue;
            };
            match stored.state {
                SendState::Held if now_ms > self.active_until_ms + 700 => {}
                SendState::Held => {
                    (stored.state, length) = (SendState::Queued, length + stored.item.length)
                }
                SendState::Queued => {}
                SendState::Sent => {
                    *deficits.entry(stored.item.bundle.slot).or_default() +=
                        count_symbols(stored.item.length)
                }
            }
        }
        for (slot, deficit) in deficits {
            let state = self.slots.entry(slot).or_default();
            let in_flight: usize = state
                .send_log
                .iter()
                .filter(|entry| entry.0 > sequence)
                .map(|entry| entry.1)
                .sum();
            let deficit = deficit
                .saturating_sub(*symbol_counts.get(&slot).unwrap_or(&0))
                .max(1);
            let debt =
                estimate_send_count(deficit, ratio, *REPAIR_SIGMA_PERCENT) - in_flight as f64;
            state.frame_symbol_count = deficit.max(if state.parity_debt >= 1.0 {
                state.frame_symbol_count
            } else {
                0
            });
            length += ((debt - state.parity_debt).max(0.0) as usize).min(deficit) * SYMBOL_LENGTH;
            state.parity_debt = state.parity_debt.max(debt);
        }
        if length == 0 {
            return;
        }
        self.charge_budget(requester, length, now_ms);
        self.charges.push_back((requester, length));
    }

    fn is_busy(&self) -> bool {
        self.store
            .values()
            .any(|stored| stored.state == SendState::Queued && stored.head_count > 0)
            || self
                .slots
                .values()
                .any(|state| state.parity_debt >= 1.0 || state.unprotected_count > 0)
    }

    fn transmit_body(
        &mut self,
        context: &mut Context<Message>,
        body_length: usize,
        body: Body,
        items: &[Item],
    ) {
        let charges: Vec<_> = self.charges.drain(..self.charges.len().min(4)).collect();
        let mut length = HEADER_LENGTH + 3 * charges.len() + body_length;
        self.acknowledgements
            .retain(|entry| entry.0 > context.now_ms - 200);
        let acknowledgements: Vec<_> = self
            .acknowledgements
            .iter()
            .rev()
            .map(|entry| (entry.1, entry.2))
            .take((1200 - length) / 2)
            .collect();
        length += 2 * acknowledgements.len();
        if context.now_ms >= self.announce_due_ms && length + ANNOUNCE_LENGTH <= 1200 {
            (length, self.announce_due_ms) = (length + ANNOUNCE_LENGTH, context.now_ms + 1000);
        }
        self.sequence += 1;
        if !items.is_empty() {
            self.data_sent_ms = context.now_ms;
        }
        let header = Header {
            cadence: self.cadence,
            sent_ms: context.now_ms,
            sequence: self.sequence,
            clear_count: self.clear_count,
            duty_rounds: self.duty_rounds.clone(),
            is_busy: self.is_busy(),
            charges,
            acknowledgements,
        };
        if !items.is_empty() && !header.is_busy && self.is_lossy() {
            self.digest_due_ms = self.digest_due_ms.min(context.now_ms + 40);
        }
        if self.config.is_ip_radio {
            let (departure_ms, ids) = (
                context.now_ms + 15 + self.estimate_delay_ms(length),
                items.iter().map(|item| item.bundle.id).collect(),
            );
            if let Body::Plain { .. } = body {
                self.unacknowledged.push(UnacknowledgedFrame {
                    sequence: self.sequence,
                    departure_ms,
                    miss_count: 0,
                    ids,
                });
            }
            self.data_due_ms = self.data_due_ms.max(context.now_ms)
                + (self.estimate_delay_ms(length) * *PACING_PERCENT / 100).max(10);
        }
        context.transmit(
            length,
            Message::Forwarder(header, body),
            items.iter().map(|item| item.bundle.clone()).collect(),
        );
    }

    fn send_control(&mut self, context: &mut Context<Message>) {
        let now_ms = context.now_ms;
        let (interval_ms, window_ms) = if self.is_lossy() || self.config.is_ip_radio {
            (*POLL_MS, 250)
        } else {
            (150, 250)
        };
        let is_poll_due = |(slot, state): &(&Slot, &mut SlotState)| {
            now_ms < state.uplink_ms + window_ms
                && !state.received.is_empty()
                && now_ms >= state.poll_ms.max(*slot * SLOT_MS + *UPLINK_SPREAD_MS) + interval_ms
        };
        if let Some((&slot, state)) = self.slots.iter_mut().find(is_poll_due) {
            state.poll_ms = now_ms;
            let received = state.received;
            self.transmit_body(
                context,
                1 + estimate_set_length(received.len(), self.config.unit_count),
                Body::Poll { slot, received },
                &[],
            );
        }
        if now_ms >= self.digest_due_ms
            && now_ms
                < self
                    .active_until_ms
                    .max(self.data_sent_ms + if self.is_lossy() { 800 } else { 0 })
        {
            self.digest_due_ms = now_ms
                + context.rng.i64(*DIGEST_MS * 3 / 4..*DIGEST_MS * 5 / 4)
                    * (self.get_delivery_ratio() * self.plan_size.min(16.0) * 12.5) as i64
                    / 100;
            let live = self.store.iter().filter(|entry| {
                entry.1.head_count > 0
                    && (now_ms < self.active_until_ms || entry.1.state != SendState::Held)
            });
            let entries: Vec<_> = live
                .map(|(&id, stored)| (id, stored.item.bundle.slot, stored.state != SendState::Held))
                .take(120)
                .collect();
            self.transmit_body(
                context,
                5 + (entries.len() * 17).div_ceil(8),
                Body::Digest { entries },
                &[],
            );
        }
    }

    fn send_data(&mut self, context: &mut Context<Message>) {
        let (is_lossy, ratio, now_ms) =
            (self.is_lossy(), self.get_delivery_ratio(), context.now_ms);
        let mut queued: Vec<_> = self
            .store
            .values_mut()
            .filter(|stored| stored.state == SendState::Queued && stored.head_count > 0)
            .collect();
        queued.sort_by_key(|stored| {
            (
                stored.item.bundle.creator != self.config.unit,
                stored.item.bundle.slot,
                stored.received_ms,
            )
        });
        let (mut items, mut length) = (Vec::new(), 0);
        for stored in queued {
            if length + stored.item.length > PAYLOAD_LIMIT {
                continue;
            }
            (stored.state, length) = (SendState::Sent, length + stored.item.length);
            let (state, symbol_count) = (
                self.slots.entry(stored.item.bundle.slot).or_default(),
                count_symbols(stored.item.length),
            );
            if is_lossy {
                (state.unprotected_count, state.plain_ms) =
                    (state.unprotected_count + symbol_count, now_ms);
            }
            state.send_log.push((self.sequence + 1, symbol_count));
            items.push(stored.item.clone());
        }
        if !items.is_empty() {
            return self.transmit_body(
                context,
                length,
                Body::Plain {
                    items: items.clone(),
                },
                &items,
            );
        }
        for state in self.slots.values_mut().filter(|state| {
            state.unprotected_count > 0 && now_ms >= state.plain_ms + *PARITY_HOLD_MS
        }) {
            let count = std::mem::take(&mut state.unprotected_count);
            let debt = estimate_send_count(count, ratio, *PARITY_SIGMA_PERCENT) - count as f64;
            state.frame_symbol_count = count.max(if state.parity_debt >= 1.0 {
                state.frame_symbol_count
            } else {
                0
            });
            state.parity_debt = debt.max(state.parity_debt + count as f64 * (1.0 / ratio - 1.0));
        }
        let Some((&slot, state)) = self
            .slots
            .iter_mut()
            .find(|entry| entry.1.parity_debt >= 1.0)
        else {
            return;
        };
        let is_in_window = |stored: &&Stored| {
            stored.item.bundle.slot == slot
                && stored.state == SendState::Sent
                && stored.head_count > 0
        };
        items.extend(
            self.store
                .values()
                .filter(is_in_window)
                .map(|stored| stored.item.clone())
                .take(60),
        );
        if items.is_empty() {
            state.parity_debt = 0.0;
            return;
        }
        let symbol_count = state
            .frame_symbol_count
            .max(1)
            .min((*PARITY_LENGTH as usize).min(PAYLOAD_LIMIT - 3 * items.len()) / SYMBOL_LENGTH);
        state.parity_debt = if state.parity_debt < 1.4 * symbol_count as f64 && is_lossy {
            0.0
        } else {
            (state.parity_debt - symbol_count as f64).max(0.0)
        };
        state.send_log.push((self.sequence + 1, symbol_count));
        let body = Body::Parity {
            items: items.clone(),
            symbol_count,
        };
        self.transmit_body(
            context,
            2 + 3 * items.len() + symbol_count * SYMBOL_LENGTH,
            body,
            &items,
        );
    }

    fn record_offer(
        &mut self,
        now_ms: i64,
        sender: Unit,
        (id, slot, is_committed): (u64, Slot, bool),
    ) {
        if self.store.contains_key(&id) || slot < self.slot - RETENTION_SLOTS {
            return;
        }
        self.missing
            .entry(id)
            .or_insert(Missing {
                slot,
                listed_ms: now_ms,
                offers: BTreeMap::new(),
            })
            .offers
            .insert(sender, is_committed);
    }

    /// Only a frame of the primary collector triggers a repeat, so repeats cannot block that collector.
    fn check_acknowledgement(
        &mut self,
        context: &mut Context<Message>,
        sender: Unit,
        header: &Header,
        body: &Body,
    ) {
        let delay_ms = 15 + 2 * self.estimate_delay_ms(62);
        let Some(own) = self
            .own
            .as_mut()
            .filter(|own| own.tags.first() == Some(&sender))
        else {
            return;
        };
        let received = match body {
            Body::Poll { slot, received } if *slot == own.bundle.slot => Some(received),
            _ => None,
        };
        own.is_acknowledged |= self.heads[self.config.unit].0 >= own.bundle.slot
            || received.is_some_and(|received| received.contains(self.config.unit));
        let timeout_ms = delay_ms + if received.is_some() { 0 } else { 200 };
        if own.is_acknowledged
            || header.sent_ms < own.sent_ms + timeout_ms
            || context.queue_depth.unwrap_or(0) > 0
        {
            return;
        }
        own.due_ms = Some(context.now_ms);
        if own.attempt_count >= 2 {
            own.base_slot = None;
        }
    }

    /// Replaces the jam sensor on an IP radio: a plain frame that the peers' later headers omit is queued again.
    fn infer_jamming(&mut self, header: &Header) {
        self.unacknowledged.retain_mut(|frame| {
            let is_acknowledged = header
                .acknowledgements
                .contains(&(self.config.unit, frame.sequence));
            self.clear_count += u64::from(is_acknowledged);
            let is_miss = header.sent_ms >= frame.departure_ms;
            frame.miss_count += i64::from(is_miss);
            if is_acknowledged || (is_miss && frame.miss_count == *ACK_MISS_COUNT) {
                let state = if is_acknowledged {
                    SendState::Sent
                } else {
                    SendState::Queued
                };
                frame.ids.iter().for_each(|&id| {
                    self.store
                        .entry(id)
                        .and_modify(|stored| stored.state = state);
                });
            }
            !is_acknowledged && header.sent_ms < frame.departure_ms + 500
        });
    }

    fn handle_forwarder_frame(
        &mut self,
        context: &mut Context<Message>,
        frame: &Frame<Message>,
        header: &Header,
        body: &Body,
    ) {
        let (now_ms, sender) = (context.now_ms, frame.sender);
        header
            .charges
            .iter()
            .for_each(|&(requester, length)| self.charge_budget(requester, length, now_ms));
        self.infer_jamming(header);
        self.acknowledgements.retain(|entry| entry.0 > now_ms - 200);
        if self.config.is_ip_radio
            && let Body::Plain { .. } = body
        {
            self.acknowledgements
                .push((now_ms, sender, header.sequence));
        }
        let peer = self.peers.entry(sender).or_default();
        if let Some(previous) = peer.header.replace(header.clone()) {
            let clear_count =
                (header.clear_count.saturating_sub(previous.clear_count)).min(5) as f64;
            self.delivery_counts = (
                self.delivery_counts.0 * 0.996
                    + f64::from(!self.config.is_ip_radio || matches!(body, Body::Plain { .. })),
                self.delivery_counts.1 * 0.996 + clear_count,
            );
        }
        (peer.heard_ms, self.heard_ms) = (now_ms, now_ms);
        if !frame.bundles.is_empty() {
            (peer.unanswered_count, self.data_heard_ms) = (0, now_ms);
        }
        if !frame.bundles.is_empty()
            && sender == self.request_target.0
            && now_ms < self.request_target.1
        {
            self.request_due_ms = None;
        }
        let delay_ms = (now_ms - header.sent_ms - 8).min(500) as f64;
        self.delay_sums = (
            self.delay_sums.0 * 0.97 + delay_ms,
            self.delay_sums.1 * 0.97 + (frame.length + self.config.frame_overhead) as f64,
        );
        // A censor replaces `frame.bundles`, so the bundles are taken from there.
        let get_items = |items: &[Item]| -> Vec<Item> {
            frame
                .bundles
                .iter()
                .zip(items)
                .map(|(bundle, item)| Item {
                    bundle: bundle.clone(),
                    ..item.clone()
                })
                .collect()
        };
        match body {
            Body::Poll { .. } => {}
            Body::Digest { entries } => {
                self.missing.values_mut().for_each(|missing| {
                    missing.offers.remove(&sender);
                });
                entries
                    .iter()
                    .for_each(|&entry| self.record_offer(now_ms, sender, entry));
                self.missing.retain(|_, missing| !missing.offers.is_empty());
            }
            Body::Plain { items } => get_items(items)
                .into_iter()
                .for_each(|item| self.accept_bundle(context, item)),
            Body::Parity {
                items,
                symbol_count,
            } => {
                peer.equations.push((get_items(items), *symbol_count));
                frame.bundles.iter().for_each(|bundle| {
                    self.record_offer(now_ms, sender, (bundle.id, bundle.slot, true))
                });
            }
        }
        self.check_acknowledgement(context, sender, header, body);
        if frame.bundles.is_empty() {
            return;
        }
        let senders: Vec<Unit> = self
            .peers
            .iter()
            .filter(|entry| !entry.1.equations.is_empty())
            .map(|entry| *entry.0)
            .collect();
        senders
            .into_iter()
            .for_each(|sender| self.decode_parity(context, sender));
    }
}

impl Design for Rotating {
    type Message = Message;

    fn new(config: NodeConfig, now_ms: i64) -> Self {
        let unit_count = config.unit_count;
        Self {
            slot: now_ms / SLOT_MS,
            heads: vec![(-1, 0); unit_count],
            snapshot: vec![(-1, [0.0; 2], Rc::default()); unit_count],
            plan_size: 24.0,
            cadence: 4,
            report_slot: 0,
            unheard_counts: vec![0; unit_count],
            data_heard_ms: 0,
            delay_sums: (20.0, 1000.0),
            recent_fixes: Vec::new(),
            overheard_ms: vec![i64::MIN; unit_count],
            duty_rounds: Vec::new(),
            active_until_ms: 0,
            own: None,
            store: BTreeMap::new(),
            slots: BTreeMap::new(),
            peers: BTreeMap::new(),
            missing: BTreeMap::new(),
            budget_full_ms: vec![0; unit_count],
            charges: VecDeque::new(),
            delivery_counts: (10.0, 10.0),
            unacknowledged: Vec::new(),
            acknowledgements: Vec::new(),
            sequence: 0,
            clear_count: 0,
            heard_ms: 0,
            announce_due_ms: 0,
            digest_due_ms: 0,
            data_due_ms: 0,
            data_sent_ms: -1000,
            request_due_ms: None,
            request_full_ms: 0,
            request_target: (0, 0),
            config,
        }
    }

    fn get_label(message: &Message) -> &'static str {
        match message {
            Message::Uplink { .. } => "uplink",
            Message::Request { .. } => "request",
            Message::Forwarder(_, Body::Poll { .. }) => "poll",
            Message::Forwarder(_, Body::Digest { .. }) => "digest",
            Message::Forwarder(_, Body::Plain { .. }) => "plain",
            Message::Forwarder(_, Body::Parity { .. }) => "parity",
        }
    }

    fn handle_frame(&mut self, context: &mut Context<Message>, frame: &Frame<Message>) {
        let (now_ms, unit) = (context.now_ms, self.config.unit);
        (
            self.overheard_ms[frame.sender],
            self.unheard_counts[frame.sender],
        ) = (now_ms, 0);
        match &frame.message {
            Message::Uplink {
                tags,
                recruits,
                base_slot,
                fix_count,
                report,
            } => {
                let Some(tag_index) = tags.iter().position(|&tag| tag == unit) else {
                    return;
                };
                if recruits.contains(&unit) {
                    self.active_until_ms =
                        self.active_until_ms.max(now_ms + fix_count * SLOT_MS + 200);
                }
                if base_slot.is_some_and(|slot| self.heads[frame.sender].0 != slot) {
                    return;
                }
                self.collect_uplink(Collected {
                    bundle: frame.bundles[0].clone(),
                    fix_count: *fix_count,
                    report: report.clone(),
                    tag_index,
                    received_ms: now_ms,
                });
            }
            Message::Request {
                target,
                ids,
                symbol_counts,
                sequence,
            } if *target == unit => {
                self.handle_request(now_ms, frame.sender, ids, symbol_counts, *sequence)
            }
            // An overheard request is unverified, so it defers the node's own only for a bounded time.
            Message::Request { target, .. } => {
                if *target == self.request_target.0 && now_ms < self.request_target.1 {
                    self.request_due_ms = self.request_due_ms.map(|due_ms| due_ms + *RETRY_MS);
                }
            }
            Message::Forwarder(header, body) => {
                self.handle_forwarder_frame(context, frame, header, body)
            }
        }
    }

    fn handle_sent(
        &mut self,
        context: &mut Context<Message>,
        frame: &Frame<Message>,
        is_suspect: bool,
    ) {
        if !is_suspect {
            return self.clear_count += u64::from(matches!(frame.message, Message::Forwarder(..)));
        }
        match &frame.message {
            Message::Uplink { .. } => {
                if let Some(own) = &mut self.own {
                    own.due_ms.get_or_insert(context.now_ms);
                }
            }
            Message::Request { target, .. } => {
                if let Some(peer) = self.peers.get_mut(target) {
                    peer.unanswered_count = peer.unanswered_count.saturating_sub(1)
                }
            }
            Message::Forwarder(header, body) => {
                self.slots
                    .values_mut()
                    .for_each(|state| state.send_log.retain(|entry| entry.0 != header.sequence));
                self.charges.extend(&header.charges);
                match body {
                    Body::Poll { slot, .. } => self.slots.entry(*slot).or_default().poll_ms = 0,
                    Body::Digest { .. } => self.digest_due_ms = context.now_ms + 20,
                    Body::Plain { .. } => frame.bundles.iter().for_each(|bundle| {
                        self.store
                            .entry(bundle.id)
                            .and_modify(|stored| stored.state = SendState::Queued);
                    }),
                    Body::Parity { symbol_count, .. } => {
                        self.slots
                            .entry(frame.bundles[0].slot)
                            .or_default()
                            .parity_debt += *symbol_count as f64
                    }
                }
            }
        }
    }

    fn handle_tick(&mut self, context: &mut Context<Message>) {
        if context.now_ms / SLOT_MS > self.slot {
            self.slot = context.now_ms / SLOT_MS;
            self.start_slot(context);
        }
        let is_radio_idle = context
            .queue_depth
            .map_or(context.now_ms >= self.data_due_ms, |depth| {
                depth <= usize::from(self.is_lossy())
            });
        self.send_uplink(context);
        self.bundle_uplinks(context);
        if context.is_leech && context.now_ms % 20 == 0 {
            self.send_leech_request(context);
        }
        self.send_request(context);
        if !is_radio_idle || context.now_ms > self.active_until_ms + 3000 {
            return;
        }
        self.send_control(context);
        self.send_data(context);
    }
}
