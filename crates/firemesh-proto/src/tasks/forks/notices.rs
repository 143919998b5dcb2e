//! Publishes, admits and forwards notices, within the budgets of their authors and kinds.

use std::collections::BTreeMap;

use firemesh_dissemination::context::{Received, to_own_item};
use firemesh_dissemination::state::store::LiveItem;
use firemesh_dissemination::wire::broadcast::OVERHEAD_BYTES;
use firemesh_dissemination::wire::item::{
    NOTICE_OVERHEAD_BYTES, Notice, NoticeKind, encode_notice,
};
use firemesh_link::budget::Budget;
use firemesh_replica::item::ItemId;
use firemesh_types::{Slot, UnitId};

use super::Context;
use super::backoff::Backoff;
use crate::parameters::*;

/// One author's budget for one kind, in airtime before repeats. One more pays for its answers.
const AUTHOR_SHARE: f64 = 0.003;
const AUTHOR_BURST_S: f64 = 0.12;
/// The least burst in full frames, for slow channels.
const AUTHOR_BURST_FRAME_COUNT: f64 = 3.0;
/// The nodes that miss the first copy of an answer publish it too.
const ANSWER_COPY_COUNT: f64 = 2.0;
const MAX_DEBT_NOTICE_COUNT: f64 = 3.0;
/// Once an author has spent this many full frames, its notices delay no other, and are forwarded
/// within a common budget. An honest author stops earlier, so rogues that drain that budget harm none.
const PRIVATE_FRAME_COUNT: f64 = 2.0;
const OWN_FRAME_COUNT: f64 = 1.5;
const COMMON_SHARE: f64 = 0.005;
const COMMON_BURST_S: f64 = 0.06;
/// What full pressure adds to the cost of such a notice.
const PRESSURE_COST: f64 = 4.0;
/// The share of all authors together for each kind that contends, before repeats.
const URGENT_SHARE: f64 = 0.02;
const BACKGROUND_SHARE: f64 = 0.004;
/// While airtime is scarce, the share of every kind but evidence is divided by this.
const SCARCITY_DIVISOR: f64 = 4.0;
/// The steps of the backoff.
const IDLE_STEP_MS: Ms = 125;
const BUSY_STEP_MS: Ms = 333;
const SCARCE_STEP_MS: Ms = 625;
const BACKGROUND_STEP_MS: Ms = 1500;
/// Above this congestion, notices wait until no unit has returned for this long.
const OVERLOAD_CONGESTION: f64 = 2.0;
const OVERLOAD_RETURN_MS: Ms = 5000;
/// Units can keep returning, so the first rounds of each period have no pause. They have an inventory, and time for its answers.
const OVERLOAD_ROUND_COUNT: u64 = 64;
const OPEN_ROUND_COUNT: u64 = 12;
/// How often a notice that no neighbour lists is published. The audit finds its subject again.
const MAX_PUBLICATION_COUNT: u8 = 4;

#[derive(Default)]
pub struct Notices {
    author_budgets: BTreeMap<(UnitId, NoticeKind), Budget>,
    answer_budgets: BTreeMap<UnitId, Budget>,
    common_budgets: BTreeMap<NoticeKind, Budget>,
    backoffs: BTreeMap<NoticeKind, Backoff>,
    /// The node's own urgent notices that no neighbour has listed.
    unconfirmed: Vec<Publication>,
}

struct Publication {
    id: ItemId,
    kind: NoticeKind,
    content: Vec<u8>,
    count: u8,
    expiry_ms: Ms,
}

impl Notices {
    /// Returns whether the node has won the contention for the next notice of `kind`. `slot` is
    /// one that it has to publish something about, if any.
    pub fn is_turn(&mut self, context: &mut Context, kind: NoticeKind, slot: Option<Slot>) -> bool {
        let may_publish = slot.is_some()
            && (kind == NoticeKind::Evidence || !is_paused(context))
            && self.count_spent_frames(context, context.get_own_unit(), kind) <= OWN_FRAME_COUNT;
        let step_ms = match kind {
            _ if is_background(kind) => BACKGROUND_STEP_MS,
            _ if is_airtime_idle(context) => IDLE_STEP_MS,
            _ if is_airtime_scarce(context) && kind != NoticeKind::Evidence => SCARCE_STEP_MS,
            _ => BUSY_STEP_MS,
        };
        (self.backoffs.entry(kind).or_default()).is_over(
            context,
            slot.filter(|_| may_publish),
            step_ms,
        )
    }

    pub fn publish(&mut self, context: &mut Context, kind: NoticeKind, content: &[u8]) {
        self.publish_copy(context, kind, content.to_vec(), 1);
    }

    pub fn repeat_unconfirmed(&mut self, context: &mut Context) {
        let is_lost = |publication: &Publication| context.now_ms >= publication.expiry_ms;
        if !is_paused(context)
            && let Some(index) = self.unconfirmed.iter().position(is_lost)
        {
            let lost = self.unconfirmed.remove(index);
            self.publish_copy(context, lost.kind, lost.content, lost.count + 1);
        }
    }

    pub fn observe_listing(&mut self, is_listed: impl Fn(ItemId) -> bool) {
        (self.unconfirmed).retain(|publication| !is_listed(publication.id));
    }

    /// Returns whether the node acts on the notice. It forwards it if the budgets allow that too.
    pub fn admit(&mut self, context: &mut Context, notice: &Notice, item: &Received) -> bool {
        let (author, kind) = (notice.author, notice.kind);
        let is_authentic = (-context.timing.slot_ms..LIVE_MS)
            .contains(&context.get_slot_age_ms(notice.slot))
            && context.is_credible(author)
            && (context.replica.directory.get_current(author))
                .is_some_and(|certificate| notice.is_signed_by(certificate));
        let is_private =
            is_authentic && self.count_spent_frames(context, author, kind) <= PRIVATE_FRAME_COUNT;
        let is_admitted =
            is_authentic && self.charge_author(context, author, kind, item.bytes.len());
        if !is_admitted || kind != NoticeKind::Evidence && context.peers.is_liar(author) {
            return is_admitted;
        }
        // Rogues add up their budgets, so beyond its first notices an author shares one with all.
        let cost = compute_airtime_s(
            context,
            item.bytes.len().max(context.load.get_coded_payload()),
        );
        let common_budget = self.common_budgets.entry(kind).or_default();
        let idle_share = IDLE_ANSWER_FRACTION * context.load.idle_share;
        common_budget.set_rate(COMMON_SHARE + idle_share, COMMON_BURST_S);
        let cost = cost * (1.0 + PRESSURE_COST * context.load.get_pressure());
        if is_private || common_budget.try_spend(context.time.now, cost) {
            forward_notice(context, item, notice.slot);
        }
        if is_private {
            self.count_notice(context, kind, item.bytes.len());
        }
        true
    }

    /// Returns whether the author of `notice` pays for an urgent answer of `length` bytes.
    pub fn charge_answer(&mut self, context: &Context, notice: &Notice, length: usize) -> bool {
        let cost = compute_airtime_s(context, length.max(context.load.get_coded_payload()));
        let budget = self.answer_budgets.entry(notice.author).or_default();
        !context.peers.is_liar(notice.author)
            && set_author_rate(context, budget)
                .try_spend(context.time.now, ANSWER_COPY_COUNT * cost)
    }

    /// Charges `author` for a notice of `length` bytes, and returns whether its budget allowed it.
    /// A refused notice costs too. Otherwise each node would admit another part of a rogue's flood.
    fn charge_author(
        &mut self,
        context: &Context,
        author: UnitId,
        kind: NoticeKind,
        length: usize,
    ) -> bool {
        // A short notice takes a frame of its own at each forwarder, and parity.
        let cost = compute_airtime_s(context, length.max(context.load.get_coded_payload()));
        let budget = self.get_author_budget(context, author, kind);
        let is_allowed = budget.has_balance(context.time.now);
        if budget.get_balance() > -MAX_DEBT_NOTICE_COUNT * cost {
            budget.charge(cost);
        }
        is_allowed
    }

    fn publish_copy(
        &mut self,
        context: &mut Context,
        kind: NoticeKind,
        content: Vec<u8>,
        count: u8,
    ) {
        let bytes = encode_notice(&context.replica.identity, context.time.slot, kind, &content);
        let (length, item) = (bytes.len(), to_own_item(bytes.into()));
        tracing::debug!(?kind, length, count, "notice published");
        // The other nodes charge the same, and would drop a notice beyond this budget.
        self.charge_author(context, context.get_own_unit(), kind, length);
        if !context.is_forwarder() {
            context.advertise_for(VOLUNTEER_MS);
        }
        context.activity.published_ms = context.now_ms;
        self.count_notice(context, kind, length);
        forward_notice(context, &item, context.time.slot);
        let is_urgent = matches!(kind, NoticeKind::Evidence | NoticeKind::Fingerprints);
        if is_urgent && count < MAX_PUBLICATION_COUNT {
            self.unconfirmed.push(Publication {
                id: item.id,
                kind,
                content,
                count,
                expiry_ms: context.now_ms + LIVE_MS,
            });
        }
    }

    /// Spaces the next notice of `kind` by the airtime of this one.
    fn count_notice(&mut self, context: &Context, kind: NoticeKind, length: usize) {
        let mut share = match kind {
            NoticeKind::Evidence | NoticeKind::Fingerprints => URGENT_SHARE,
            NoticeKind::GapInventory => URGENT_SHARE / 2.0,
            NoticeKind::BackgroundFingerprints | NoticeKind::BackgroundEvidence => BACKGROUND_SHARE,
            NoticeKind::Inventory | NoticeKind::NoTime => return,
        };
        if kind != NoticeKind::Evidence && is_airtime_scarce(context) {
            share /= SCARCITY_DIVISOR;
        }
        let interval_ms = (1000.0 * compute_airtime_s(context, length) / share) as Ms;
        let backoff = self.backoffs.entry(kind).or_default();
        backoff.count_notice(context.now_ms, interval_ms, !is_background(kind));
    }

    fn count_spent_frames(&mut self, context: &Context, author: UnitId, kind: NoticeKind) -> f64 {
        let budget = self.get_author_budget(context, author, kind);
        budget.has_balance(context.time.now);
        budget.get_spent() / compute_airtime_s(context, context.load.get_max_payload())
    }

    fn get_author_budget(
        &mut self,
        context: &Context,
        author: UnitId,
        kind: NoticeKind,
    ) -> &mut Budget {
        set_author_rate(
            context,
            self.author_budgets.entry((author, kind)).or_default(),
        )
    }
}

fn is_background(kind: NoticeKind) -> bool {
    matches!(
        kind,
        NoticeKind::BackgroundFingerprints | NoticeKind::BackgroundEvidence
    )
}

fn set_author_rate<'a>(context: &Context, budget: &'a mut Budget) -> &'a mut Budget {
    let frame_s = compute_airtime_s(context, context.load.get_max_payload());
    // A node that was cut off alone is the only author of its side.
    budget.set_rate(
        AUTHOR_SHARE + context.load.idle_share / context.load.get_unit_count() as f64,
        AUTHOR_BURST_S.max(AUTHOR_BURST_FRAME_COUNT * frame_s),
    );
    budget
}

/// Returns whether notices cost nothing that a position needs.
pub fn is_airtime_idle(context: &Context) -> bool {
    context.load.idle_share > 0.0 && !context.load.is_slow() && !is_airtime_scarce(context)
}

/// In a blackout or at a start no notice would delay the others. In a heal, positions go first. So they do in a
/// large fleet's overload while units return, in which notices cross too few hops to space each other.
pub fn is_paused(context: &Context) -> bool {
    context.now_ms - context.peers.heard_ms >= ROUND_MS
        || context.load.is_fleet_large()
            && context.load.get_peak_congestion() > OVERLOAD_CONGESTION
            && context.now_ms - context.convergence.return_ms < OVERLOAD_RETURN_MS
            && context.get_round() % OVERLOAD_ROUND_COUNT >= OPEN_ROUND_COUNT
        || context.now_ms - context.joined_ms < JOIN_MS
        || context.convergence.is_active(context.now_ms)
            && (context.load.is_scarce() || context.is_congested())
            && context.load.idle_share <= 0.0
}

/// Returns whether the channel is full, or has just been congested or lossy.
pub fn is_airtime_scarce(context: &Context) -> bool {
    context.is_congested()
        || context.load.is_past_capacity
        || context.timing.is_thinning()
        || context.now_ms - context.load.disturbed_ms <= SEARCH_TIMEOUT_MS
}

/// Returns the airtime in which every forwarder sends `length` bytes once.
pub fn compute_airtime_s(context: &Context, length: usize) -> f64 {
    context.load.get_cost(length + OVERHEAD_BYTES) * context.load.forwarder_set_size
        / context.load.get_bytes_per_s()
}

pub fn get_max_content_length(context: &Context) -> usize {
    context.load.get_max_payload() - NOTICE_OVERHEAD_BYTES
}

fn forward_notice(context: &mut Context, item: &Received, slot: Slot) {
    let expiry_ms = context.now_ms + LIVE_MS - context.get_slot_age_ms(slot);
    context.store.insert(context.now_ms, item.id, &item.bytes);
    if let Some(stored) = context.store.get_mut(item.id) {
        stored.live = Some(LiveItem {
            slot,
            expiry_ms,
            units: Vec::new(),
            distance_m: 0.0,
            is_pushed: false,
        });
    }
    if item.sender.is_some() && context.timing.is_sparse {
        // Of two branches, neighbours hold one each somewhere, so the other kinds need only one hop.
        let is_evidence = item.bytes[0] == NoticeKind::Evidence as u8;
        context
            .store
            .set_relay(item.id, is_evidence.then(Default::default));
    } else if item.sender.is_none() || context.selector.is_on_duty(slot) {
        context.push_item(item.id, item.sender.is_none());
    }
}

#[cfg(test)]
mod tests {
    use firemesh_dissemination::testing::{SLOT, create_context, set_slot_age};

    use super::*;

    /// Returns the rounds without a pause in one period of a lasting overload.
    fn list_open_rounds(are_units_returning: bool) -> Vec<u64> {
        let mut context = create_context(SLOT).0;
        for slot in 0..8 {
            (context.load).update_signing_interval(slot, 0, 200.0, Vec::new(), false);
        }
        let find_open_round = |index| {
            set_slot_age(&mut context, index * ROUND_MS);
            context.peers.heard_ms = context.now_ms;
            if are_units_returning {
                context.convergence.return_ms = context.now_ms;
            }
            (!is_paused(&context.narrow())).then(|| context.get_round() % OVERLOAD_ROUND_COUNT)
        };
        (0..OVERLOAD_ROUND_COUNT as Ms)
            .filter_map(find_open_round)
            .collect()
    }

    #[test]
    fn a_lasting_overload_leaves_time_for_an_inventory_and_its_answers() {
        assert_eq!(list_open_rounds(false).len(), 64);
        assert_eq!(list_open_rounds(true), Vec::from_iter(0..12));
    }
}
