//! Decides when a head from before the boot may be a unit's first entry.
//!
//! An earlier boot may have shown a newer one, and no disk can rule that out. So each such head
//! waits until neighbours' signed digests show that they hold the same silent heads. No timeout
//! alone ends the wait: a slow mesh delays the entry, and never makes it go backwards.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_types::{Monotonic, Slot, UnitId};
use fixedbitset::FixedBitSet;

use super::context::{Context, ms};
use super::peers::Peers;
use super::survey::{Survey, compute_silent_age, get_silence_cutoff};
use super::wire::announce::Announce;
use crate::chains::Head;
use crate::replica::{LinkedLogs, Replica};
use firemesh_proto::common::replica::Time;

/// By this uptime every update from before the boot is silent, and so counts in a digest.
const MIN_UPTIME: Duration = ms(5000);
/// A head waits this long, so that the neighbours that object are heard too.
const MIN_WAIT: Duration = ms(700);
/// An objection can be overruled only from this uptime. Silent units are due 2 s later.
const OVERRULE_UPTIME: Duration = ms(11_000);
/// Time for a relay that does hold a newer head to supply it, on a channel that is not congested.
const SUPPLY_SPAN: Duration = ms(3000);
const OPINION_LIFETIME: Duration = ms(4000);
/// An objection that expired unanswered still counts for this long.
const EXPIRED_OBJECTION_SPAN: Duration = ms(30_000);
/// A node is alone when it has heard no frame for this long.
const ISOLATION_SPAN: Duration = ms(3000);
/// The same for a node that hears frames, but no digest that it can verify.
const JUNK_ISOLATION_SPAN: Duration = ms(30_000);
/// The node announces that it is catching up for no longer than this.
const MAX_CATCH_UP: Duration = ms(9000);
/// The channel counts as slow while the node's own updates take longer than this to come back.
const MAX_ROUND_TRIP_MS: i64 = 3000;
/// The last update of a silent unit reaches every node within this time.
const MAX_CONVERGENCE_TIME: Duration = ms(10_000);
/// A full channel counts as overload while more than one unit in this many is overdue.
const MIN_OVERDUE_DIVISOR: usize = 10;
const USUAL_OPINION_COUNT: usize = 12;
const MAX_OPINION_COUNT: usize = 64;
const CHECK_INTERVAL: Duration = ms(100);

#[derive(Default)]
pub struct HoldBack {
    opinions: BTreeMap<UnitId, Opinion>,
    frame_heard_at: Monotonic,
    digest_heard_at: Monotonic,
    /// When the last objection expired without a newer digest from its sender.
    objection_expired_at: Option<Monotonic>,
    /// When the node last could not expect answers to its pulls.
    impeded_at: Monotonic,
    slow_at: Monotonic,
    /// How much longer the mesh may need to spread the updates that an overload has held up.
    convergence_time: Duration,
    next_check_at: Monotonic,
}

/// How one neighbour's last digest compared with this node's heads.
struct Opinion {
    heard_at: Monotonic,
    /// Heads before this slot took part in the comparison.
    cutoff: Slot,
    comparison: Comparison,
    is_catching_up: bool,
    /// It is a relay whose bundles wait, so newer heads may be waiting for it too.
    is_congested: bool,
    live: FixedBitSet,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Comparison {
    Ahead,
    Equal,
    /// It lacks something, which may mask a newer head of another unit.
    Behind,
}

impl HoldBack {
    /// Returns whether the digest of `sender` is worth a signature check even if it asks for nothing.
    pub fn needs_digest(&self, context: &Context, sender: UnitId) -> bool {
        let (now, replica) = (context.time.now, &context.replica);
        replica.picture.iter_held_back().next().is_some()
            && replica.get_uptime(now) >= MIN_UPTIME / 2
            && self
                .opinions
                .get(&sender)
                .map_or(self.opinions.len() < USUAL_OPINION_COUNT, |opinion| {
                    now - opinion.heard_at > MIN_WAIT
                })
    }

    pub fn note_frame(&mut self, now: Monotonic) {
        self.frame_heard_at = now;
    }

    /// A relay that claims units and supplies none would object for ever.
    pub fn remove_opinion(&mut self, sender: UnitId) {
        self.opinions.remove(&sender);
    }

    /// Takes a verified announce.
    pub fn compare_digest(&mut self, context: &Context, sender: UnitId, announce: &Announce) {
        let (now, digest) = (context.time.now, &announce.digest);
        self.digest_heard_at = now;
        let picture = &context.replica.picture;
        if !picture.is_holding_back() && picture.iter_held_back().next().is_none()
            || self.opinions.len() >= MAX_OPINION_COUNT && !self.opinions.contains_key(&sender)
        {
            return;
        }
        let slot = context.replica.get_incident().to_slot(announce.time_ms);
        let opinion = Opinion {
            heard_at: now,
            cutoff: get_silence_cutoff(context, slot),
            comparison: match digest.silent_age.cmp(&compute_silent_age(context, slot)) {
                std::cmp::Ordering::Less => Comparison::Ahead,
                std::cmp::Ordering::Equal => Comparison::Equal,
                std::cmp::Ordering::Greater => Comparison::Behind,
            },
            is_catching_up: announce.is_catching_up,
            is_congested: (announce.relay.as_ref()).is_some_and(|state| state.is_congested),
            live: digest.live.clone(),
        };
        self.opinions.insert(sender, opinion);
    }

    pub fn poll(&mut self, context: &mut Context, peers: &Peers, survey: &Survey) {
        let is_restarting = context.is_restarting();
        let (now, replica) = (context.time.now, &mut context.replica);
        if peers.is_congested() || replica.hop_schedule.is_on_wrong_key() {
            self.impeded_at = now;
        }
        if now < self.next_check_at {
            return;
        }
        self.next_check_at = now + CHECK_INTERVAL;
        // On a full channel no relay starts to close a gap, and a fragment's own relays may be idle.
        let may_be_fragment = context.send_queue.is_channel_full()
            && survey.live.count_zeroes(..) * MIN_OVERDUE_DIVISOR > survey.live.len();
        let is_shedding = peers.is_overloaded()
            || is_restarting
            || may_be_fragment
            || context.is_grounded && peers.heard.values().any(|peer| peer.state.is_congested);
        self.convergence_time = if is_shedding {
            (self.convergence_time + 2 * CHECK_INTERVAL).min(MAX_CONVERGENCE_TIME)
        } else {
            self.convergence_time.saturating_sub(CHECK_INTERVAL)
        };
        if !is_channel_prompt(replica, context.time) {
            self.slow_at = now;
        }
        self.opinions.retain(|_, opinion| {
            let is_current = now - opinion.heard_at < OPINION_LIFETIME;
            if !is_current && opinion.comparison == Comparison::Ahead {
                self.objection_expired_at = Some(now);
            }
            is_current
        });
        let uptime = replica.get_uptime(now);
        let is_caught_up =
            |opinion: &Opinion| opinion.comparison == Comparison::Equal && !opinion.is_catching_up;
        if uptime >= MAX_CATCH_UP || self.opinions.values().any(is_caught_up) {
            replica.picture.finish_catching_up();
        }
        if uptime < MIN_UPTIME {
            return;
        }
        let released: Vec<_> = replica
            .picture
            .iter_held_back()
            .filter(|unit| {
                replica
                    .chains
                    .get_head(*unit)
                    .is_none_or(|head| self.is_confirmed(now, uptime, *unit, head))
            })
            .collect();
        for unit in released {
            replica.release_head(context.time, unit, &mut context.outputs);
        }
    }

    fn is_confirmed(&self, now: Monotonic, uptime: Duration, unit: UnitId, head: Head) -> bool {
        let waited = now - head.received_at;
        if self.opinions.is_empty() {
            return now - self.frame_heard_at > ISOLATION_SPAN
                || waited.min(now - self.digest_heard_at) > JUNK_ISOLATION_SPAN;
        }
        // Under overload, a whole neighbourhood agrees on old heads of units that are not silent.
        if !self.convergence_time.is_zero() {
            return false;
        }
        let (mut objection_count, mut support_count) = (0, 0);
        let (mut has_settled_support, mut has_informed_neighbour) = (false, false);
        for opinion in self.opinions.values() {
            if opinion.comparison == Comparison::Ahead
                || opinion.is_congested
                || opinion.live.contains(unit.to_index())
            {
                objection_count += 1;
            } else if opinion.heard_at > head.received_at && head.slot < opinion.cutoff {
                has_informed_neighbour = true;
                if opinion.comparison == Comparison::Equal {
                    support_count += 1;
                    has_settled_support |= !opinion.is_catching_up;
                }
            }
        }
        if uptime < OVERRULE_UPTIME || waited < SUPPLY_SPAN {
            // One neighbour alone may be the rogue that replayed the head.
            return waited >= MIN_WAIT
                && objection_count == 0
                && support_count >= 2
                && has_settled_support;
        }
        // An objector that is no longer heard may only be starved of airtime.
        if self
            .objection_expired_at
            .is_some_and(|at| now - at < EXPIRED_OBJECTION_SPAN)
        {
            objection_count = objection_count.max(1);
        }
        // Supporters may be the replayer and other restarted nodes, so it takes more than two thirds.
        // A tie suffices once an honest objector would long have supplied its head.
        let was_supply_possible = now - self.impeded_at > SUPPLY_SPAN;
        let is_supply_overdue = was_supply_possible && now - self.slow_at > 2 * SUPPLY_SPAN;
        support_count > (2 * objection_count).max(1)
            || was_supply_possible && objection_count == 0 && has_informed_neighbour
            || is_supply_overdue && support_count >= objection_count.max(1)
    }
}

/// A node without GNSS time makes no updates, so any unit's count there.
fn is_channel_prompt(replica: &Replica, time: Time) -> bool {
    let is_recent = |unit| {
        replica.chains.get_head(unit).is_some_and(|head| {
            time.unix_ms - replica.get_incident().to_start_ms(head.slot) < MAX_ROUND_TRIP_MS
        })
    };
    if replica.has_gnss_time() {
        is_recent(replica.get_own_key().unit)
    } else {
        replica.directory.iter_current().any(is_recent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::aggregate::test_node::{TestNode, TestUnit};
    use crate::aggregate::wire::announce::RelayState;

    const SILENT_UNIT: UnitId = UnitId(3);

    /// Returns whether an old head may be shown if units 1 and 2 agree on it now.
    fn is_confirmed_by_agreement(
        hold_back: &mut HoldBack,
        node: &TestNode,
        is_congested: bool,
    ) -> bool {
        let now = node.context.time.now;
        let make_opinion = || Opinion {
            heard_at: now,
            cutoff: node.context.time.slot,
            comparison: Comparison::Equal,
            is_catching_up: false,
            is_congested,
            live: FixedBitSet::new(),
        };
        hold_back.opinions = [1, 2].map(|index| (UnitId(index), make_opinion())).into();
        let head = Head {
            slot: 1,
            received_at: Monotonic::default(),
            run_length: 1,
            previous_run_length: 1,
        };
        hold_back.is_confirmed(now, now - Monotonic::default(), SILENT_UNIT, head)
    }

    #[test]
    fn agreement_counts_only_once_an_overload_has_long_been_over() {
        let mut node = TestNode::new(vec![TestUnit::new_crew(0.0); 4]);
        let mut hold_back = HoldBack::default();
        let mut run_for = |node: &mut TestNode, duration| {
            node.run_for(duration, |node| {
                hold_back.poll(&mut node.context, &node.peers, &node.survey)
            });
            [false, true]
                .map(|is_congested| is_confirmed_by_agreement(&mut hold_back, node, is_congested))
        };
        assert_eq!(run_for(&mut node, ms(6000)), [true, false]);
        node.context.is_grounded = true;
        node.units[1].relay = Some(|| RelayState {
            is_congested: true,
            ..RelayState::default()
        });
        assert_eq!(run_for(&mut node, ms(6000)), [false, false]);
        node.units[1].relay = Some(RelayState::default);
        assert_eq!(run_for(&mut node, ms(9000)), [false, false]);
        assert_eq!(run_for(&mut node, ms(2000)), [true, false]);
    }
}
