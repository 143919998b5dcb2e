//! Answers requests within each requester's budget. One broadcast answer serves all listeners.

use std::collections::BTreeMap;

use firemesh_dissemination::define_context;
use firemesh_dissemination::tasks::allowances::Allowances;
use firemesh_dissemination::tasks::link_reporter::may_use_spare_airtime;
use firemesh_dissemination::tasks::puller::Puller;
use firemesh_dissemination::wire::parity::{SYMBOL_BYTES, count_symbols};
use firemesh_dissemination::wire::request::{Envelope, Request};
use firemesh_link::budget::Budget;
use firemesh_link::drops::DropReason;
use firemesh_replica::item::ItemId;
use firemesh_types::{UnitId, UnitKind, UnixMs};

use crate::parameters::*;
use crate::tasks::admission::check_time;
use crate::tasks::live_volunteer::LiveVolunteer;

define_context! {
    read: [Convergence, Load, RepairClock],
    write: [Activity, Link, Outbox, Peers, Random, Replica, Selector, Store, Timer],
}

/// An honest node asks one holder no more often.
const MIN_REQUEST_INTERVAL_MS: Ms = 20;

#[derive(Default)]
pub struct Answers {
    /// Only authenticated units get an entry, so the roster bounds it.
    requesters: BTreeMap<UnitId, Requester>,
    allowances: Allowances,
}

struct Requester {
    time_ms: UnixMs,
    /// For the answers to a unit that seems to ask all the time.
    ration_budget: Budget,
    /// In seconds of the whole stream.
    item_budget: Budget,
}

/// This node's rank among the holders that one requester could ask.
struct Ranking {
    requester: UnitId,
    /// What each byte costs the requester.
    cost: f64,
    /// True for the nearest selected holder outside the round, which answers in case the forwarders lie.
    is_fallback: bool,
    /// True if the requester is believed against the copies that this node has overheard.
    is_exempt: bool,
    /// True if the requester seems to ask all the time, where a copy of the stream is expensive.
    is_rationed: bool,
    /// A marked unit has no position in the forwarder sets, and needs only the proof that says so.
    is_marked: bool,
}

impl Answers {
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        live_volunteer: &mut LiveVolunteer,
        puller: &mut Puller,
        unit: UnitId,
        frame: &[u8],
    ) -> Result<(), DropReason> {
        let envelope =
            Envelope::decode(frame, context.time.unix_ms).ok_or(DropReason::Malformed)?;
        let is_overrun = context.link.radio.is_overrun(context.now_ms);
        if envelope.target != context.get_own_unit() {
            let request = (!is_overrun)
                .then(|| envelope.read_request(context.time.slot))
                .flatten();
            if self
                .allowances
                .count_request(&context.narrow(), unit, &envelope, request.as_ref())
                && let Some(request) = request
            {
                puller.observe_request(&context.narrow(), &request.items);
                // The target may be a censor. Nothing authenticates the request here, so it only leads to an offer.
                if request.is_repeated
                    && request.items.iter().any(|id| {
                        context
                            .store
                            .get(*id)
                            .is_some_and(|item| item.live.is_some())
                    })
                {
                    live_volunteer.offer_items(&mut context.narrow());
                }
            }
            return Err(DropReason::NotAddressed);
        }
        check_time(context, unit, envelope.time_ms)?;
        if !context
            .get_receive_key(unit)
            .is_some_and(|key| envelope.is_authentic(&key))
        {
            return Err(DropReason::NotAddressed);
        }
        let is_liar = context.peers.is_liar(unit);
        let request = envelope
            .read_request(context.time.slot)
            .ok_or(DropReason::Malformed)?;
        let is_occasional =
            self.allowances
                .count_request(&context.narrow(), unit, &envelope, Some(&request))
                && !is_liar;
        let requester = self.requesters.entry(unit).or_insert_with(|| Requester {
            time_ms: 0,
            ration_budget: Budget::new(RATIONED_ANSWER_RATE_HZ, f64::EPSILON),
            item_budget: Budget::new(0.0, ANSWER_BURST_S),
        });
        if (envelope.time_ms - requester.time_ms) < MIN_REQUEST_INTERVAL_MS
            && requester.time_ms <= context.time.unix_ms + FRAME_AGE_MS
        {
            return Err(DropReason::Duplicate);
        }
        requester.time_ms = envelope.time_ms;
        if request.is_flooded {
            context
                .link
                .radio
                .flood_claims_ms
                .insert(unit, context.now_ms);
        }
        // A node that has listed nothing lately was asked by a rogue.
        if context.now_ms - context.activity.advertised_ms > LIVE_MS / 2 {
            return Err(DropReason::OverBudget);
        }
        let ranking = rank_holder(context, unit, is_occasional);
        // Its name may be forged in the other requests, so each of its nearest holders still sends one item.
        if ranking.is_rationed
            && !(ranking.cost <= FARTHER_HOLDER_COST
                && (context.is_forwarder() || ranking.is_fallback)
                && requester.ration_budget.has_balance(context.time.now))
        {
            return Ok(());
        }
        let byte_count = requester.answer_live(context, &request, &ranking);
        // No forwarder set can have a node without a position, and a chain of pulls misses the deadline.
        if byte_count > 0 && context.replica.own_log.get_fix().is_none() && !context.is_congested()
        {
            context.selector.forced_round = context.get_round() + FORCED_ROUND_COUNT;
        } else if byte_count > 0 && is_spare_forwarder(context) {
            context.selector.spare_round = context.get_round() + FORCED_ROUND_COUNT;
        }
        if ranking.is_rationed && byte_count > 0 {
            requester.ration_budget.charge(1.0);
        }
        Ok(())
    }
}

impl Requester {
    /// Answers the request's live items. Returns the bytes that it adds.
    fn answer_live(
        &mut self,
        context: &mut Context,
        request: &Request,
        ranking: &Ranking,
    ) -> usize {
        let (pressure, cost) = (get_pressure(context), ranking.get_burst_cost(context));
        let rate = context.load.get_answer_rate() / (1.0 + 3.0 * pressure);
        (self.item_budget).set_rate(rate * cost / ranking.cost, ANSWER_BURST_S);
        // Answers must leave a forwarder the budget for its pushes.
        if !self.item_budget.has_balance(context.time.now)
            || ranking.is_marked
            || cost >= MAX_ANSWER_COST
            || context.activity.push_fill_fraction <= ANSWER_RESERVE
        {
            return 0;
        }
        let byte_cost = cost / context.load.get_stream_rate();
        let max_byte_count = match ranking.is_rationed {
            true => 0,
            false => (self.item_budget.get_balance() / byte_cost) as usize,
        };
        let byte_count = answer_items(context, request, ranking, max_byte_count);
        tracing::debug!(unit = %ranking.requester, cost = ranking.cost, forwarder = context.is_forwarder(), fallback = ranking.is_fallback, byte_count, "request answered");
        self.item_budget.charge(byte_cost * byte_count as f64);
        byte_count
    }
}

/// Returns whether this node may continue a path that the forwarder set lacks: it is outside the forwarder set, like a
/// forwarder that it hears.
fn is_spare_forwarder(context: &Context) -> bool {
    let round = context.get_round();
    let is_unselected = |unit| !context.selector.is_selected(unit, round);
    is_unselected(context.get_own_unit())
        && may_use_spare_airtime(context)
        && (context.peers.iter()).any(|peer| peer.claims_duty(round) && is_unselected(peer.unit))
}

/// A flooder asks every holder at once, before any delay shows it.
fn get_pressure(context: &Context) -> f64 {
    match context.link.radio.is_overrun(context.now_ms) {
        true => context.load.get_pressure().max(FLOOD_PRESSURE),
        false => context.load.get_pressure(),
    }
}

/// Every holder has a budget of its own. Ranking by signed positions keeps a rogue from drawing
/// the stream out of all at once, and an honest requester asks its nearest holders first.
fn rank_holder(context: &Context, requester: UnitId, is_occasional: bool) -> Ranking {
    let (selector, round) = (&context.selector, context.get_round());
    let trusted_kind = context.replica.directory.get_trusted_kind(requester);
    let is_marked = trusted_kind.is_none();
    // A unit at the edge of a sparse mesh asks often too, and there a copy costs little.
    let is_rationed = !is_occasional
        && context.load.get_answer_rate() < 1.0
        && (!selector.is_forwarder(requester, round) || context.peers.is_liar(requester));
    let Some(own_distance_m) = selector.get_distance_m(requester, context.get_own_unit()) else {
        return Ranking {
            requester,
            cost: 1.0,
            is_fallback: false,
            // No forwarder set covers a viewer, so the copies that this node has overheard say nothing of it.
            is_exempt: is_occasional && trusted_kind == Some(UnitKind::Viewer),
            is_rationed,
            is_marked,
        };
    };
    let linked = context.peers.iter().filter(|peer| {
        context.now_ms - peer.heard_ms < ROUND_MS
            && peer.unit != requester
            && !peer.is_suspect()
            && selector
                .topology
                .is_linked(requester.to_index(), peer.unit.to_index())
    });
    // A holder far out of range does not hear its competitors, and a requester could report all as unheard.
    let (topology, own_index) = (&selector.topology, context.get_own_unit().to_index());
    let range_m = topology.get_range_m(requester.to_index(), own_index);
    let is_far = range_m > 0.0 && own_distance_m > FAR_REQUESTER_RATIO * range_m
        || topology.is_blocked(requester.to_index(), own_index);
    let (mut forwarder_count, mut selected_count, mut rank) = (0, 0, 2 * i32::from(is_far));
    for peer in linked {
        let is_forwarder = selector.is_forwarder(peer.unit, round);
        forwarder_count += i32::from(is_forwarder);
        // A forwarder that repairs its own pushes has only the others of its round as competitors.
        let is_competitor = match context.is_forwarder() {
            true => is_forwarder && selector.is_on_duty(context.time.slot),
            false => !is_forwarder && selector.is_selected(peer.unit, round),
        };
        rank += i32::from(
            is_competitor && selector.get_distance_m(requester, peer.unit) < Some(own_distance_m),
        );
        selected_count += i32::from(selector.is_selected(peer.unit, round));
    }
    // A rogue can make its nearest neighbours volunteer.
    let is_selected = selector.is_selected(context.get_own_unit(), round);
    if !is_selected {
        rank = rank.max(selected_count.min(2));
    }
    let is_forwarder = |round| selector.is_forwarder(requester, round);
    let cost = match is_forwarder(round) || is_forwarder(round.saturating_sub(1)) {
        // Where the forwarder set has a gap, a forwarder needs the whole stream from one holder.
        true => {
            FARTHER_HOLDER_COST.powi(rank.clamp(1, 2) - i32::from(context.load.idle_share > 0.0))
        }
        // A unit that hears many forwarders lacks little.
        false => FARTHER_HOLDER_COST.powi(rank) * f64::from(forwarder_count - 1).max(1.0).powi(2),
    };
    let is_fallback = rank == 0 && !context.is_forwarder() && is_selected;
    Ranking {
        requester,
        cost,
        is_fallback,
        is_exempt: is_occasional && (rank <= 1 || is_forwarder(round)),
        is_rationed,
        is_marked,
    }
}

impl Ranking {
    /// The burst is generous on an uncongested channel, and the rate, which only a rogue uses up, is not.
    fn get_burst_cost(&self, context: &Context) -> f64 {
        self.cost
            .powf(MIN_ANSWER_EXPONENT.max(get_pressure(context)))
    }

    /// Returns whether enough others have just sent the item to the requester. That bounds its
    /// copies however many rogues ask. Of its senders, the nearest repair it.
    fn is_redundant(&self, context: &Context, id: ItemId, is_repair: bool) -> bool {
        let Some(item) = context.store.get(id).filter(|_| !self.is_fallback) else {
            return false;
        };
        let (selector, own_unit) = (&context.selector, context.get_own_unit());
        let is_linked = |unit: UnitId| {
            (selector.topology).is_linked(self.requester.to_index(), unit.to_index())
        };
        let get_distance_m = |unit| selector.get_distance_m(self.requester, unit);
        // A far copy of a record must not count, because no later one supersedes it.
        let is_reach_unknown = match item.live {
            Some(_) => !is_linked(own_unit),
            None => !context
                .selector
                .topology
                .known
                .contains(self.requester.to_index()),
        };
        let copies = item.copies.iter().filter(|(sender, heard_ms)| {
            (item.live.is_some() || context.now_ms - heard_ms < ROUND_MS)
                && *sender != self.requester
                && (is_linked(*sender) || is_reach_unknown)
                && (!is_repair || get_distance_m(*sender) < get_distance_m(own_unit))
        });
        copies.count() + usize::from(is_repair) >= context.load.get_max_copy_count()
    }
}

/// Returns the bytes that the request adds.
fn answer_items(
    context: &mut Context,
    request: &Request,
    ranking: &Ranking,
    max_byte_count: usize,
) -> usize {
    let (mut byte_count, mut deficits) = (0, BTreeMap::new());
    let (now_ms, round_trip_ms) = (context.now_ms, 2 * context.peers.delay_ms + 5);
    let max_copy_count = match ranking.is_exempt {
        true => MAX_REPAIR_COUNT.max(context.load.get_max_copy_count() - 1),
        false => context.load.get_max_copy_count() - 1,
    };
    for &id in &request.items {
        let Some(length) = context
            .store
            .get(id)
            .filter(|item| item.live.is_some())
            .map(|item| item.bytes.len())
        else {
            continue;
        };
        if context.outbox.is_queued(id)
            || byte_count > max_byte_count
            || ranking.is_rationed && !deficits.is_empty()
        {
            continue;
        }
        let is_repair = context.outbox.find_generation(id).is_some();
        if !ranking.is_exempt && ranking.is_redundant(context, id, is_repair) {
            continue;
        }
        // Where listeners lose the same frames, parity gains nothing over the item itself.
        if is_repair && context.peers.get_unsensed_loss() < INDEPENDENT_LOSS {
            byte_count += (context
                .outbox
                .resend_item(id, now_ms - round_trip_ms, max_copy_count))
            .unwrap_or(0);
            continue;
        }
        match context.outbox.find_generation(id) {
            Some(generation) if generation.is_in_batch(id) && !request.is_repeated => {}
            Some(generation) => {
                deficits.entry(generation.id).or_insert((id, 0)).1 += count_symbols(length)
            }
            None => byte_count += context.push_item(id, false).unwrap_or(0),
        }
    }
    let ratio = (f64::from(request.delivery_eighths) / 8.0).clamp(0.5, 1.0)
        * if request.is_repeated && request.delivery_eighths < 7 {
            REPEATED_RATIO_FACTOR
        } else {
            1.0
        };
    let ratio = if ranking.is_rationed { 1.0 } else { ratio };
    for (generation_id, (id, deficit)) in deficits {
        let held = request
            .symbol_counts
            .iter()
            .find(|(slot, _)| *slot == generation_id.slot);
        let symbol_count = deficit
            .saturating_sub(held.map_or(0, |(_, count)| *count))
            .min(max_byte_count.max(context.load.get_coded_payload()) / SYMBOL_BYTES)
            .max(1);
        if (context.outbox.find_generation(id)).is_some_and(|generation| {
            generation.may_repair(max_copy_count)
                && generation.request_repair(now_ms, round_trip_ms, symbol_count, ratio)
        }) {
            byte_count += ((symbol_count * SYMBOL_BYTES) as f64 / ratio) as usize;
        }
    }
    if byte_count > 0 {
        context.outbox.mark_requested(&request.items);
        context.advertise_for(VOLUNTEER_MS);
    }
    byte_count
}

#[cfg(test)]
mod tests {
    use firemesh_dissemination::testing::{SLOT, UNIT_COUNT, create_context};
    use firemesh_log::{Authority, Record};

    use super::*;
    use crate::composition::add_record;

    #[test]
    fn a_forwarder_can_pull_the_whole_stream_from_one_holder_on_an_idle_channel() {
        let ((mut context, _), forwarder) = (create_context(SLOT - 1), UnitId(1));
        let (round, selector) = (context.get_round(), &mut context.selector);
        selector.advance(SLOT, &context.replica.directory, [0; 2], false);
        selector.topology.known.insert_range(..2);
        selector.topology.candidates.insert(forwarder.to_index());
        selector.replace_forwarders(round, &[], [forwarder].into_iter());
        assert!(selector.is_forwarder(forwarder, round));
        let mut compute_rate = |idle_share| {
            context.load.idle_share = idle_share;
            context.load.get_answer_rate() / rank_holder(&context.narrow(), forwarder, true).cost
        };
        assert!(compute_rate(0.3) >= 1.0, "{}", compute_rate(0.3));
        assert!(compute_rate(0.0) < 0.5);
    }

    #[test]
    fn holder_believes_an_occasional_request_of_a_viewer() {
        let (mut context, _) = create_context(SLOT - 1);
        let mut authority = Authority::new(&[1; 32], 500);
        let viewers = (0..=UNIT_COUNT)
            .map(|index| authority.enroll(&format!("{index}"), UnitKind::Viewer, &[index; 32]));
        let certificate = Vec::from_iter(viewers).pop().unwrap().unwrap().certificate;
        let (viewer, record) = (certificate.key.unit, Record::Certificate(certificate));
        add_record(&mut context, false, &record.encode()).unwrap();
        // Unit 1 is a crew whose position is unknown too.
        for (unit, is_occasional, expected) in [
            (viewer, true, true),
            (viewer, false, false),
            (UnitId(1), true, false),
        ] {
            let ranking = rank_holder(&context.narrow(), unit, is_occasional);
            assert_eq!(ranking.is_exempt, expected, "{unit}, {is_occasional}");
        }
    }
}
