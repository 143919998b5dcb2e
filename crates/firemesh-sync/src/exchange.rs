//! Decides when a node asks a neighbour whose summary differs.
//!
//! Many nodes see one difference and one answer serves them all, so few ask at first. Nothing that a
//! third node sends cancels a request: it can only delay one, for a bounded time.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use firemesh_types::{Ms, NEVER, UnitId};
use rand::Rng;

use crate::{Collection, Orderings};

/// The time between two draws, and the pause after a new record, which others are likely to follow.
const INTERVAL_MS: Ms = 250;
/// The pause after a record without a deadline that the node has not asked for. A push is under way.
const PUSH_PAUSE_MS: Ms = 1000;
/// Records that keep arriving delay an urgent request by at most this, and another by twice as much, since they may not include the missing one.
const MAX_INTERVAL_MS: Ms = 1500;
/// A difference that no summary has shown for this long is a new one. Overheard requests delay the
/// node's own for as long.
const DIFFERENCE_TIMEOUT_MS: Ms = 3000;
/// The summaries of this time vote on whether a difference is common.
const VOTE_MS: Ms = 1000;
/// A rare difference, or one in which the neighbour ranks lower, is usually gone after this long.
const GRACE_MS: Ms = 1500;
/// After this many unanswered requests the interval for that neighbour doubles, up to `MAX_BACKOFF_MS`
/// for each collection that it claims, and about `PROBER_COUNT` of the nodes that hear it go on asking.
const MAX_FAILURE_COUNT: f32 = 5.0;
const MAX_BACKOFF_MS: Ms = 1000;
const PROBER_COUNT: usize = 8;
/// What another node's request counts for, so that hundreds need not each find out a liar.
const OVERHEARD_FAILURE_COUNT: f32 = 0.34;
/// The failures of a neighbour that agrees are forgotten after this long.
const FAILURE_TIMEOUT_MS: Ms = 30_000;
const NEIGHBOUR_TIMEOUT_MS: Ms = 60_000;

/// Selects a few of the nodes that have one reason to send, and more for as long as none is heard.
#[derive(Clone, Copy)]
pub struct Contention {
    /// About 2 to the power of this many nodes are selected.
    exponent: u32,
    drawn_ms: Ms,
}

#[derive(Default)]
pub struct Exchange {
    neighbours: BTreeMap<UnitId, Neighbour>,
    differences: [Difference; Collection::COUNT],
    pruned_ms: Ms,
}

struct Neighbour {
    heard_ms: Ms,
    orderings: Orderings,
    holdings: [Holding; Collection::COUNT],
}

/// One collection of one neighbour.
#[derive(Clone, Copy, Default)]
struct Holding {
    /// Since when its summaries have differed.
    start_ms: Option<Ms>,
    asked_ms: Ms,
    failure_count: f32,
    /// When that count last grew, or the node last drew whether to ask all the same.
    suspected_ms: Ms,
}

struct Difference {
    contention: Contention,
    /// When it began or last shrank.
    start_ms: Ms,
    pause_end_ms: Ms,
    asked_ms: Ms,
    /// When data with a deadline last waited for one of the records.
    awaited_ms: Ms,
    /// Of the neighbour that was asked last.
    failure_count: f32,
}

impl Default for Contention {
    fn default() -> Self {
        Self {
            exponent: 0,
            drawn_ms: NEVER,
        }
    }
}

impl Default for Difference {
    fn default() -> Self {
        Self {
            contention: Contention::default(),
            start_ms: NEVER,
            pause_end_ms: NEVER,
            asked_ms: NEVER,
            awaited_ms: NEVER,
            failure_count: 0.0,
        }
    }
}

impl Neighbour {
    /// Failures in other collections count half, and at most 1.5 each. One that cannot
    /// converge then delays no other, while a liar is soon found in all.
    fn weigh_failures(&self, collection: Collection) -> f32 {
        let weigh = |(index, holding): (usize, &Holding)| match index == collection as usize {
            true => holding.failure_count,
            false => (holding.failure_count / 2.0).min(1.5),
        };
        self.holdings.iter().enumerate().map(weigh).sum()
    }
}

impl Contention {
    /// Call it when another node has acted.
    pub fn reset(&mut self) {
        self.exponent = 0;
    }

    /// Returns whether this one of `node_count` nodes acts. A draw multiplies the chance by `2^step`,
    /// and there is one in each interval at most.
    pub fn draw(&mut self, now_ms: Ms, step: u32, node_count: usize, rng: &mut impl Rng) -> bool {
        let elapsed_ms = now_ms - self.drawn_ms;
        if elapsed_ms < INTERVAL_MS {
            return false;
        }
        if elapsed_ms > DIFFERENCE_TIMEOUT_MS {
            self.reset();
        }
        (self.exponent, self.drawn_ms) = (u16::BITS.min(self.exponent + step), now_ms);
        rng.random_range(0..node_count.max(1)) < 1 << self.exponent
    }
}

impl Exchange {
    pub fn observe_summary(&mut self, now_ms: Ms, sender: UnitId, orderings: Orderings) {
        if now_ms - self.pruned_ms > NEIGHBOUR_TIMEOUT_MS {
            self.pruned_ms = now_ms;
            (self.neighbours)
                .retain(|_, neighbour| now_ms - neighbour.heard_ms < NEIGHBOUR_TIMEOUT_MS);
        }
        let neighbour = self.neighbours.entry(sender).or_insert(Neighbour {
            heard_ms: now_ms,
            orderings,
            holdings: Default::default(),
        });
        (neighbour.heard_ms, neighbour.orderings) = (now_ms, orderings);
        for (index, holding) in neighbour.holdings.iter_mut().enumerate() {
            if orderings[index].is_ne() {
                holding.start_ms.get_or_insert(now_ms);
                continue;
            }
            holding.start_ms = None;
            // A liar can agree in between. An honest holder's records have come from another.
            if self.differences[index].pause_end_ms > holding.suspected_ms
                || now_ms - holding.suspected_ms > FAILURE_TIMEOUT_MS
            {
                holding.failure_count = 0.0;
            }
        }
    }

    /// Takes a new, verified record from `sender`.
    pub fn observe_progress(&mut self, now_ms: Ms, sender: UnitId, collection: Collection) {
        let difference = &mut self.differences[collection as usize];
        let holding = (self.neighbours.get_mut(&sender))
            .map(|neighbour| &mut neighbour.holdings[collection as usize]);
        let is_answer = holding.is_some_and(|holding| {
            holding.failure_count = 0.0;
            now_ms - holding.asked_ms < DIFFERENCE_TIMEOUT_MS
        });
        let is_prompt = is_answer || collection.is_urgent() || collection == Collection::Heads;
        difference.start_ms = now_ms;
        difference.pause_end_ms = difference.pause_end_ms.max(
            now_ms
                + if is_prompt {
                    INTERVAL_MS
                } else {
                    PUSH_PAUSE_MS
                },
        );
        difference.contention.reset();
    }

    /// Takes another node's request, whose answer may serve this node too. On a congested channel that
    /// answer is more likely queued than lost, so no further nodes join in unless it is urgent.
    pub fn observe_request(
        &mut self,
        now_ms: Ms,
        holder: UnitId,
        collection: Collection,
        is_congested: bool,
    ) {
        let difference = &mut self.differences[collection as usize];
        let is_suspect = (self.neighbours.get(&holder))
            .is_some_and(|neighbour| neighbour.weigh_failures(collection) >= MAX_FAILURE_COUNT);
        let may_wait = is_congested && !collection.is_urgent();
        if !is_suspect && (may_wait || now_ms - difference.start_ms < DIFFERENCE_TIMEOUT_MS) {
            difference.contention.reset();
        }
        if let Some(neighbour) = self.neighbours.get_mut(&holder)
            && now_ms >= difference.pause_end_ms
            && let holding = &mut neighbour.holdings[collection as usize]
            && holding.start_ms.is_some()
            && holding.failure_count < MAX_FAILURE_COUNT
        {
            holding.failure_count += OVERHEARD_FAILURE_COUNT;
            holding.suspected_ms = now_ms;
        }
    }

    /// Takes another node's request that says nothing of its holder, because each node lacks other records.
    pub fn defer_request(&mut self, collection: Collection) {
        self.differences[collection as usize].contention.reset();
    }

    /// Call it before a summary, while data with a deadline waits for a record of `collection`. The node then knows
    /// that it lacks one, so neither other records that arrive nor other summaries delay its request.
    pub fn await_record(&mut self, now_ms: Ms, collection: Collection) {
        self.differences[collection as usize].awaited_ms = now_ms;
    }

    /// Returns whether a record of `collection` has just arrived, and so may be on its way to others.
    pub fn is_progressing(&self, now_ms: Ms, collection: Collection) -> bool {
        now_ms < self.differences[collection as usize].pause_end_ms
    }

    /// Returns whether a third of the recent summaries have `ordering`. Senders that answer no request have no vote.
    pub fn is_common(&self, now_ms: Ms, collection: Collection, ordering: Ordering) -> bool {
        let voters = self.neighbours.values().filter(|neighbour| {
            now_ms - neighbour.heard_ms < VOTE_MS
                && neighbour.weigh_failures(collection) < MAX_FAILURE_COUNT
        });
        let votes = (voters.clone())
            .filter(|neighbour| neighbour.orderings[collection as usize] == ordering);
        3 * votes.count() >= voters.count().max(1)
    }

    /// Returns whether a summary of `unit` has just come.
    pub fn is_heard(&self, now_ms: Ms, unit: UnitId) -> bool {
        (self.neighbours.get(&unit)).is_some_and(|neighbour| now_ms - neighbour.heard_ms < VOTE_MS)
    }

    /// Returns whether the last summary of `holder` showed the same `collection` as this node's.
    pub fn is_agreeing(&self, holder: UnitId, collection: Collection) -> bool {
        (self.neighbours.get(&holder))
            .is_some_and(|neighbour| neighbour.orderings[collection as usize].is_eq())
    }

    /// Returns how many requests in a row `holder` has left unanswered.
    pub fn get_failure_count(&self, holder: UnitId, collection: Collection) -> f32 {
        (self.neighbours.get(&holder)).map_or(0.0, |neighbour| {
            neighbour.holdings[collection as usize].failure_count
        })
    }

    /// Returns whether to ask `holder`, whose summary has just been observed. A forwarder asks first,
    /// because it passes the answer on. Call `count_request` if the request is sent.
    pub fn select_request(
        &mut self,
        now_ms: Ms,
        holder: UnitId,
        collection: Collection,
        (is_forwarder, neighbour_count): (bool, usize),
        rng: &mut impl Rng,
    ) -> bool {
        let Some(neighbour) = self.neighbours.get_mut(&holder) else {
            return false;
        };
        let (ordering, holding) = (
            neighbour.orderings[collection as usize],
            neighbour.holdings[collection as usize],
        );
        let Some(start_ms) =
            (holding.start_ms).filter(|_| ordering.is_gt() || collection.has_removals())
        else {
            return false;
        };
        let failure_count = neighbour.weigh_failures(collection);
        if failure_count >= MAX_FAILURE_COUNT {
            let backoff_ms = INTERVAL_MS as f32 * (failure_count - MAX_FAILURE_COUNT + 1.0).exp2();
            let claim_count = (neighbour.orderings.iter())
                .filter(|ordering| ordering.is_gt())
                .count();
            let max_backoff_ms = MAX_BACKOFF_MS * claim_count.max(1) as Ms;
            if now_ms - holding.suspected_ms < max_backoff_ms.min(backoff_ms as Ms) {
                return false;
            }
            neighbour.holdings[collection as usize].suspected_ms = now_ms;
            return is_forwarder || rng.random_range(0..neighbour_count.max(1)) < PROBER_COUNT;
        }
        let is_prompt =
            ordering.is_gt() && (is_forwarder || self.is_common(now_ms, collection, ordering));
        let is_progressing = self.is_progressing(now_ms, collection);
        let difference = &mut self.differences[collection as usize];
        let elapsed_ms = now_ms - difference.asked_ms.max(start_ms);
        let may_wait = !is_prompt && now_ms - start_ms < GRACE_MS
            || is_progressing && elapsed_ms < MAX_INTERVAL_MS << u8::from(!collection.is_urgent());
        if may_wait && difference.awaited_ms < now_ms {
            return false;
        }
        if now_ms - difference.contention.drawn_ms > DIFFERENCE_TIMEOUT_MS {
            difference.start_ms = now_ms;
        }
        // A request that a liar is unlikely to answer delays no other.
        let is_better_holder = now_ms - difference.asked_ms < INTERVAL_MS
            && holding.failure_count + 1.0 < difference.failure_count;
        let competitor_count = match (is_forwarder, collection.is_urgent()) {
            (true, true) => 1,
            (true, false) => neighbour_count.min(8),
            (false, true) => neighbour_count / 2,
            (false, false) => neighbour_count,
        };
        is_better_holder || difference.contention.draw(now_ms, 2, competitor_count, rng)
    }

    /// A request that covers one of `part_count` parts of the collection is that part of a failure, until it is answered.
    pub fn count_request(
        &mut self,
        now_ms: Ms,
        holder: UnitId,
        collection: Collection,
        part_count: u8,
    ) {
        if let Some(neighbour) = self.neighbours.get_mut(&holder) {
            let is_suspect = neighbour.weigh_failures(collection) >= MAX_FAILURE_COUNT;
            let (holding, difference) = (
                &mut neighbour.holdings[collection as usize],
                &mut self.differences[collection as usize],
            );
            if !is_suspect {
                (difference.asked_ms, difference.failure_count) = (now_ms, holding.failure_count);
            }
            (holding.asked_ms, holding.suspected_ms) = (now_ms, now_ms);
            holding.failure_count += 1.0 / f32::from(part_count);
        }
    }
}
