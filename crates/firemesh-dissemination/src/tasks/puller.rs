//! Asks for the live items that neighbours list and this node lacks.

use firemesh_link::budget::Budget;
use firemesh_link::frame::SIGNATURE_BYTES;
use firemesh_link::radio::Ticket;
use firemesh_replica::item::ItemId;
use firemesh_types::{FrameType, UnitId, mix_pair};
use smallvec::SmallVec;

use crate::define_context;
use crate::parameters::*;
use crate::state::peers::Peer;
use crate::tasks::decoder::Decoder;
use crate::wire::broadcast::{Digest, MAX_DIGEST_ITEM_COUNT};
use crate::wire::item::is_notice_id;
use crate::wire::parity::Parity;
use crate::wire::request::Request;

define_context! {
    read: [Activity, Convergence, Load, RepairClock, Replica, Selector, Store],
    write: [Link, Peers, Random, Timer],
}

const MAX_MISSING_COUNT: usize = 512;
const OFFER_LIFETIME_MS: Ms = 1200;

/// After this many unanswered requests the next holder is asked.
const ATTEMPT_COUNT: u8 = 3;
/// A holder with this many is asked only from the upper half of the budget, and with twice as many, not at all.
const DOUBTFUL_COUNT: u8 = 5;
/// A request without its ids.
const REQUEST_BYTES: usize = 16;

pub struct Puller {
    missing: Vec<Missing>,
    /// The repair clock, but at the full rate for a forwarder, and for a node without one. Those are few,
    /// and no push reaches them or their listeners. With the monotonic and the repair clock's time at its last step.
    time_ms: Ms,
    stepped_ms: [Ms; 2],
    budget: Budget,
    repair_budget: Budget,
    /// The holder to ask next, and when. This and `retry_ms` follow `time_ms`.
    scheduled: Option<(UnitId, Ms)>,
    retry_ms: Ms,
    /// How often overheard requests have delayed the next one, for all items together.
    deferral_count: u8,
    /// When a new item last arrived.
    progress_ms: Ms,
    /// The items that another part of the mesh held when it returned.
    outdated_ids: Vec<ItemId>,
}

struct Missing {
    id: ItemId,
    /// By `Puller::time_ms`.
    listed_ms: Ms,
    request_count: u8,
    /// How often an overheard request has delayed the next one.
    deferral_count: u8,
    offers: SmallVec<[Offer; 4]>,
}

struct Offer {
    holder: UnitId,
    /// True if the holder has sent or queued the item.
    is_pushed: bool,
    /// From then on, the holder sends no more of the item unasked.
    finished_ms: Ms,
    /// False if the holder may not have made the offer.
    is_signed: bool,
    expiry_ms: Ms,
    request_count: u8,
}

impl Missing {
    fn retain_offers(&mut self, context: &mut Context, is_kept: impl Fn(&Offer) -> bool) {
        if let [offer] = &self.offers[..]
            && offer.is_signed
            && !is_kept(offer)
            && let Some(peer) = context.peers.get_mut(offer.holder)
        {
            peer.unfulfilled_count = peer.unfulfilled_count.saturating_add(1);
        }
        self.offers.retain(|offer| is_kept(offer));
    }

    /// Returns whether the item may not exist: reliable selected senders are heard, and none lists it.
    fn is_doubtful(&self, context: &Context) -> bool {
        let is_reliable = |peer: &Peer| context.is_reliable(peer);
        let mut holders = (self.offers.iter()).filter_map(|offer| context.peers.get(offer.holder));
        !holders.any(is_reliable) && context.has_reliable_peer()
    }
}

impl Default for Puller {
    fn default() -> Self {
        Self {
            missing: Vec::new(),
            time_ms: 0,
            stepped_ms: [0; 2],
            budget: Budget::default(),
            repair_budget: Budget::default(),
            scheduled: None,
            retry_ms: NEVER,
            deferral_count: 0,
            progress_ms: NEVER,
            outdated_ids: Vec::new(),
        }
    }
}

impl Puller {
    fn advance_time(&mut self, context: &Context) {
        let is_slowed = match context.is_forwarder() {
            true => !context.is_drone() && context.has_drones,
            // No forwarder set covers a viewer, so its neighbours may lack nothing, and ask for nothing.
            false => {
                has_forwarder(context)
                    && !context.has_independent_loss()
                    && context.replica.identity.certificate.kind.is_origin()
            }
        };
        let (times_ms, index) = (
            [context.now_ms, context.get_repair_ms()],
            usize::from(is_slowed),
        );
        self.time_ms += times_ms[index] - std::mem::replace(&mut self.stepped_ms, times_ms)[index];
    }

    fn is_due(&self, context: &mut Context, due_ms: Ms) -> bool {
        context.is_repair_due(context.get_repair_ms() + (due_ms - self.time_ms))
    }

    /// A digest replaces its sender's earlier offers.
    pub fn observe_digest(&mut self, context: &mut Context, holder: UnitId, digest: &Digest) {
        for missing in &mut self.missing {
            let is_listed = digest.items.iter().any(|(id, _)| *id == missing.id);
            missing.retain_offers(context, |offer| offer.holder != holder || is_listed);
        }
        let items = (0..).zip(&digest.items).map(|(index, &(id, is_pushed))| {
            let is_finished = is_pushed && index >= digest.queued_count;
            (
                id,
                is_pushed,
                if is_finished { context.now_ms } else { Ms::MAX },
            )
        });
        self.add_offers(context, holder, items.collect(), true);
    }

    /// The window of a parity frame adds to them.
    pub fn observe_window(
        &mut self,
        context: &Context,
        holder: UnitId,
        parity: &Parity,
        is_busy: bool,
        is_signed: bool,
    ) {
        let wait_ms = if is_busy {
            PARITY_HOLD_MS + 2 * context.peers.delay_ms
        } else {
            0
        };
        let items = (parity.window.iter()).map(|(id, _)| (*id, true, context.now_ms + wait_ms));
        self.add_offers(context, holder, items.collect(), is_signed);
    }

    /// Each of `items` is an id with its offer's `is_pushed` and `finished_ms`.
    fn add_offers(
        &mut self,
        context: &Context,
        holder: UnitId,
        mut items: Vec<(ItemId, bool, Ms)>,
        is_signed: bool,
    ) {
        self.advance_time(context);
        // What a node has missed before it joined is superseded by then.
        if context.now_ms - context.joined_ms < JOIN_QUIET_MS {
            return;
        }
        // So is what it has missed before a heal.
        let candidates = &context.selector.topology.candidates;
        match context.get_heal_age_ms() {
            None => self.outdated_ids.clear(),
            Some(_) if candidates.contains(holder.to_index()) => {}
            Some(age_ms) => {
                items.retain(|(id, ..)| !self.outdated_ids.contains(id));
                if age_ms < HEAL_QUIET_MS && self.outdated_ids.len() < MAX_MISSING_COUNT {
                    self.outdated_ids.extend(items.drain(..).map(|(id, ..)| id));
                }
            }
        }
        items.retain(|(id, ..)| !context.store.contains(*id));
        let is_offered =
            |missing: &&Missing| missing.offers.iter().any(|offer| offer.holder == holder);
        let room =
            MAX_DIGEST_ITEM_COUNT.saturating_sub(self.missing.iter().filter(is_offered).count());
        let (mut room, expiry_ms) = (room, context.now_ms + OFFER_LIFETIME_MS);
        for (id, is_pushed, finished_ms) in items {
            let offer = Offer {
                holder,
                is_pushed,
                finished_ms,
                is_signed,
                expiry_ms,
                request_count: 0,
            };
            let mut missing = self.missing.iter_mut().find(|missing| missing.id == id);
            if let Some(earlier) = missing.as_mut().and_then(|missing| {
                missing
                    .offers
                    .iter_mut()
                    .find(|offer| offer.holder == holder)
            }) {
                (earlier.is_pushed, earlier.expiry_ms) = (is_pushed, expiry_ms);
                earlier.finished_ms = finished_ms;
                earlier.is_signed |= is_signed;
                continue;
            }
            let Some(remaining) = room.checked_sub(1) else {
                continue;
            };
            room = remaining;
            if let Some(missing) = missing {
                missing.offers.push(offer);
            } else if self.missing.len() < MAX_MISSING_COUNT {
                self.missing.push(Missing {
                    id,
                    listed_ms: self.time_ms,
                    request_count: 0,
                    deferral_count: 0,
                    offers: SmallVec::from_iter([offer]),
                });
            }
        }
    }

    /// Takes a new item from `sender`. Returns whether the node had asked for it.
    pub fn observe_item(&mut self, context: &mut Context, sender: UnitId, id: ItemId) -> bool {
        self.progress_ms = context.now_ms;

        if let Some(peer) = context.peers.get_mut(sender) {
            peer.unanswered_count = 0;
        }
        let index = self.missing.iter().position(|missing| missing.id == id);
        index.is_some_and(|index| self.missing.remove(index).request_count > 0)
    }

    /// A request that this node overhears has reached its holder too, unless losses are independent.
    /// Nothing authenticates it, so it delays the request for an item a few times at most.
    pub fn observe_request(&mut self, context: &Context, ids: &[ItemId]) {
        self.advance_time(context);
        let max_deferral_count = if context.peers.get_unsensed_loss() < INDEPENDENT_LOSS {
            MAX_DEFERRAL_COUNT
        } else {
            1
        };
        let is_covered = |missing: &Missing| {
            ids.contains(&missing.id) && missing.deferral_count < max_deferral_count
        };
        let total_limit = if context.is_forwarder() {
            1
        } else {
            MAX_DEFERRAL_COUNT
        };
        if self.deferral_count < total_limit && self.missing.iter().any(is_covered) {
            self.deferral_count += 1;
            self.missing
                .iter_mut()
                .filter(|missing| ids.contains(&missing.id))
                .for_each(|missing| {
                    missing.deferral_count = missing.deferral_count.saturating_add(1)
                });
            (self.scheduled, self.retry_ms) =
                (None, self.time_ms + RETRY_MS + get_round_trip_ms(context));
        }
    }

    /// Data from the holder may be the answer to another node's request, so the backoff starts anew.
    pub fn observe_data(&mut self, context: &Context, sender: UnitId) {
        self.scheduled.take_if(|(holder, _)| {
            *holder == sender && context.peers.get_unsensed_loss() < INDEPENDENT_LOSS
        });
    }

    pub fn poll(&mut self, context: &mut Context, decoder: &Decoder) {
        self.advance_time(context);
        let now_ms = context.now_ms;
        self.missing.retain_mut(|missing| {
            missing.retain_offers(context, |offer| now_ms < offer.expiry_ms);
            !missing.offers.is_empty()
        });
        if self.missing.is_empty() {
            (self.scheduled, self.deferral_count) = (None, 0);
            return;
        }
        if !self.is_due(context, self.retry_ms)
            || self
                .scheduled
                .is_some_and(|(_, due_ms)| !self.is_due(context, due_ms))
        {
            return;
        }
        let Some((holder, items)) = self.choose_holder(context) else {
            self.scheduled = None;
            self.retry_ms = self.time_ms + RETRY_MS / 3;
            self.is_due(context, self.retry_ms);
            return;
        };
        // A forwarder's listeners wait for it, and it has few competitors.
        // Where losses are independent, a listener that has asked in vain is alone, and short of time.
        let is_finished = |offer: &Offer| offer.holder == holder && now_ms >= offer.finished_ms;
        let is_independent = context.peers.get_unsensed_loss() > INDEPENDENT_LOSS
            && (context.load.get_pressure() < 0.7
                || self.missing.iter().any(|missing| {
                    missing.request_count >= OPEN_REQUEST_COUNT
                        || missing.offers.iter().any(is_finished)
                }));
        let min_count = if is_independent {
            URGENT_REQUEST_COUNT
        } else {
            OPEN_REQUEST_COUNT
        };
        let is_repeated = self
            .missing
            .iter()
            .any(|missing| items.contains(&missing.id) && missing.request_count >= min_count);
        // A backoff gains nothing if no other node has asked since this one did.
        let is_alone = (self.missing.iter()).any(|missing| {
            items.contains(&missing.id) && missing.request_count > 0 && missing.deferral_count == 0
        }) && !context.link.radio.is_overrun(now_ms)
            && context.load.get_pressure() < 0.7;
        let is_urgent = is_repeated && is_independent;
        if self.scheduled.take().is_none() && !context.is_forwarder() && !is_urgent && !is_alone {
            // Where losses are independent, few others ask for the same.
            let max_backoff_ms = (BACKOFF_MS as f64
                * (1.0 - INDEPENDENT_BACKOFF_FACTOR * context.peers.get_unsensed_loss()))
                as Ms
                + (BACKOFF_DELAY_FACTOR
                    * context.peers.delay_ms as f64
                    * if context.load.is_scarce() && !context.has_independent_loss() {
                        1.0
                    } else {
                        context.load.get_pressure()
                    }) as Ms
                + (BACKOFF_FRAME_COUNT * context.load.get_frame_ms() as f64) as Ms;
            let max_backoff_ms = if is_independent {
                INDEPENDENT_BACKOFF_MS
            } else {
                max_backoff_ms
            };
            let due_ms = self.time_ms + 1 + context.draw_backoff_ms(max_backoff_ms);
            self.scheduled = Some((holder, due_ms));
            self.is_due(context, due_ms);
            return;
        }
        self.retry_ms = self.time_ms
            + if is_urgent { URGENT_RETRY_MS } else { RETRY_MS }
            + get_round_trip_ms(context);
        self.is_due(context, self.retry_ms);
        self.deferral_count = 0;
        let is_pushed = |missing: &Missing| {
            items.contains(&missing.id)
                && (missing.offers.iter()).any(|offer| offer.holder == holder && offer.is_pushed)
        };
        // A request to any other holder makes one more forwarder, and so has the smaller budget.
        let has_room = context.load.congestion < MAX_LONE_REPAIR_CONGESTION;
        let is_repair = is_urgent && has_room
            || !has_forwarder(context)
                && !context.has_independent_loss()
                && context.replica.directory.is_long_range(holder)
                && context
                    .peers
                    .get(holder)
                    .is_some_and(|peer| context.is_reliable(peer))
            || is_independent
                && has_room
                && !context.peers.is_suspect(holder)
                && self.missing.iter().any(is_pushed)
            || (context.selector.topology.drones.contains(holder.to_index())
                || context.is_picture_fresh())
                && context.peers.get(holder).is_some_and(|peer| {
                    peer.claims_duty(context.get_round())
                        || peer.claims_duty(context.get_round().saturating_sub(1))
                });
        let share = if is_repair && is_independent && !context.load.is_slow() {
            LONE_REPAIR_SHARE
        } else if is_repair {
            REPAIR_SHARE
        } else {
            REQUEST_SHARE
        };
        let budget = if is_repair {
            &mut self.repair_budget
        } else {
            &mut self.budget
        };
        let length = REQUEST_BYTES
            + size_of_val(&items[..])
            + usize::from(needs_signature(context)) * SIGNATURE_BYTES;
        if context.try_spend_share(budget, share, length) {
            for missing in self
                .missing
                .iter_mut()
                .filter(|missing| items.contains(&missing.id))
            {
                missing.request_count = missing.request_count.saturating_add(1);
                missing.deferral_count = 0;

                let offers = missing
                    .offers
                    .iter_mut()
                    .filter(|offer| offer.holder == holder);
                offers
                    .for_each(|offer| offer.request_count = offer.request_count.saturating_add(1));
            }
            if let Some(peer) = context.peers.get_mut(holder) {
                peer.unanswered_count = peer.unanswered_count.saturating_add(1);
            }
            let request = Request {
                is_repeated,
                symbol_counts: decoder.count_symbols(&context.narrow(), holder, &items),
                items,
                ..Request::default()
            };
            send_request(context, holder, request);
        }
    }

    /// Prefers a holder that has sent the items, whose parity repairs all of its listeners at once.
    fn choose_holder(&mut self, context: &Context) -> Option<(UnitId, Vec<ItemId>)> {
        let (now_ms, delay_ms, own_unit) = (
            context.now_ms,
            context.peers.delay_ms,
            context.get_own_unit(),
        );
        self.budget.has_balance(context.time.now);
        let max_unanswered_count = DOUBTFUL_COUNT
            * if self.budget.get_spent() <= self.budget.get_balance() {
                2
            } else {
                1
            };
        let round = context.get_round();
        let is_on_duty =
            |peer: &Peer| peer.claims_duty(round) || peer.claims_duty(round.saturating_sub(1));
        let has_forwarder = has_forwarder(context);
        let (hold_ms, is_idle) = match context.is_forwarder() {
            true => (FORWARDER_HOLD_MS, true),
            false => (
                if has_forwarder {
                    COVERED_HOLD_MS
                } else {
                    LISTENER_HOLD_MS
                },
                now_ms - self.progress_ms >= IDLE_MS + 2 * delay_ms,
            ),
        };

        let mut choices = Vec::new();

        // If a doubtful item exists, all neighbours lack it, and one answer serves them.
        let is_prober = context.is_forwarder()
            || mix_pair(round, u64::from_le_bytes(context.id_salt))
                % (context.selector.neighbour_count.max(1) as u64)
                < PROBER_COUNT;
        for missing in &self.missing {
            let is_doubtful = missing.is_doubtful(context);
            // A notice need not reach every node, but the reply to one must reach its author.
            let is_optional = is_notice_id(missing.id)
                && now_ms - context.activity.published_ms > SEARCH_TIMEOUT_MS;
            if !is_prober && (is_doubtful || is_optional)
                || is_optional
                    && !context.is_forwarder()
                    && has_forwarder
                    && context.load.idle_share == 0.0
            {
                continue;
            }
            // On a scarce channel, a forwarder's own repair comes first.
            let repair_ms = if context.load.is_scarce() && !context.has_independent_loss() {
                HOLD_LATENCY_COUNT * context.peers.get_latency_ms()
            } else {
                0
            };
            let wait_ms = self.time_ms
                - missing.listed_ms
                - delay_ms
                - repair_ms
                - if has_forwarder && !context.is_forwarder() {
                    context.load.get_backlog_ms()
                } else {
                    0
                };
            let wait_ms = (wait_ms as f64
                * (1.0 + UNCONGESTED_HOLD_SPEEDUP * (1.0 - context.load.get_pressure())))
                as Ms;
            let offers = missing
                .offers
                .iter()
                .filter_map(|offer| Some((offer, context.peers.get(offer.holder)?)));
            // A suspect is asked only where no reliable sender is heard, and no other has the item.
            let has_other = is_doubtful || offers.clone().any(|(_, peer)| !peer.is_suspect());
            let offers = offers.filter(|(_, peer)| !has_other || !peer.is_suspect());
            let is_on_its_way = |(offer, peer): (&Offer, &Peer)| {
                offer.is_pushed
                    && now_ms < offer.finished_ms
                    && peer.is_busy
                    && now_ms - peer.heard_ms
                        < IDLE_MS
                            + 3 * delay_ms
                            + (IDLE_FRAME_COUNT * context.load.get_frame_ms() as f64) as Ms
            };

            if wait_ms < MAX_HOLD_MS + (PRESSURE_HOLD_MS * context.load.get_pressure()) as Ms
                && offers.clone().any(is_on_its_way)
            {
                continue;
            }
            // Any other holder would become one more forwarder.
            let is_pushing = |(offer, peer): &(&Offer, &Peer)| {
                offer.is_pushed
                    && is_on_duty(peer)
                    && !context.is_out_of_reach(peer.unit)
                    && offer.request_count < ITEM_ATTEMPT_COUNT
            };
            let is_reserved =
                wait_ms < PUSHER_HOLD_MS && offers.clone().any(|entry| is_pushing(&entry));
            let is_overdue = wait_ms >= MAX_HOLD_MS || is_idle && wait_ms >= hold_ms;
            let offers = offers.filter(|entry| !is_reserved || is_pushing(entry));
            for (offer, peer) in offers.filter(|(offer, peer)| {
                (offer.is_pushed && (context.is_forwarder() || wait_ms >= PUSHED_HOLD_MS)
                    || is_overdue)
                    && peer.unanswered_count < max_unanswered_count
            }) {
                let distance_m = context
                    .selector
                    .get_distance_m(own_unit, peer.unit)
                    .map_or(u32::MAX, |metres| metres as u32);
                choices.push((
                    (
                        (peer.unanswered_count / ATTEMPT_COUNT)
                            .max(offer.request_count / ITEM_ATTEMPT_COUNT),
                        context.is_out_of_reach(peer.unit),
                        now_ms - peer.heard_ms > STALE_PEER_MS,
                        !offer.is_pushed,
                        distance_m,
                    ),
                    peer.unit,
                    missing.id,
                ));
            }
        }

        let (_, holder, _) = *choices.iter().min()?;
        let items = choices
            .iter()
            .filter(|choice| choice.1 == holder)
            .map(|choice| choice.2);
        Some((
            holder,
            items
                .take(MAX_DIGEST_ITEM_COUNT.min(context.load.get_max_payload() / 8))
                .collect(),
        ))
    }
}

/// Returns whether a neighbour will push this round's bundles.
fn has_forwarder(context: &Context) -> bool {
    let round = context.get_round();
    context.peers.iter().any(|peer| {
        peer.claims_duty(round)
            && context.now_ms - peer.heard_ms < FORWARDER_TIMEOUT_MS
            && !peer.is_suspect()
    })
}

fn get_round_trip_ms(context: &Context) -> Ms {
    2 * (context.peers.delay_ms + context.load.get_frame_ms())
}

/// Returns whether the holders may take this node for a frequent requester.
fn needs_signature(context: &Context) -> bool {
    let holders = context
        .peers
        .iter()
        .filter(|peer| context.is_reliable(peer));
    let counts = holders.map(|peer| u32::from(peer.unanswered_count));
    context.load.get_answer_rate() < 1.0 && counts.sum::<u32>() >= UNSIGNED_REQUEST_COUNT
}

fn send_request(context: &mut Context, holder: UnitId, mut request: Request) {
    request.is_signed = needs_signature(context);
    request.is_flooded = context.link.radio.is_flooded(context.now_ms);
    request.delivery_eighths = (8.0 * context.peers.delivery_ratios[0]).round() as u8;
    if let Some(key) = context.get_send_key(holder) {
        let mut frame = request.encode(context.get_own_unit(), holder, context.time.unix_ms, &key);
        if request.is_signed {
            frame.extend(context.replica.identity.sign_frame(&frame));
        }
        tracing::debug!(%holder, length = frame.len(), item_count = request.items.len(), ids = ?request.items, "request sent");
        context.transmit(frame, FrameType::Pull, Ticket::None);
    }
}
