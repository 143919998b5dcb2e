//! Queues new bundles for the stream. Past capacity, far bundles wait and are superseded.

use std::collections::BTreeMap;
use std::time::Duration;

use firemesh_log::VerifiedBundle;
use firemesh_types::{FeedEvent, Monotonic, Slot, UnitId, UnitKind};

use crate::aggregate::bundle_encoder::{WrittenHeads, encode_bundle};
use crate::aggregate::context::{Context, ms};
use crate::aggregate::stream::fragments::{Fragmenter, Lane};
use crate::aggregate::survey::get_head_slot;
use crate::aggregate::wire::bundle::WireBundle;
use crate::aggregate::wire::item::{Item, LOCAL_HOP_COUNT};
use firemesh_proto::Output;
use firemesh_proto::common::budget::Budget;

/// Bundles from this many hops or fewer are never held back.
const NEAR_HOP_COUNT: u8 = 8;
/// The same for a crew. Crews relay in large numbers when there are no drones.
const CREW_NEAR_HOP_COUNT: u8 = 2;
/// The same for any relay of a fleet that signs in every slot, whose congestion passes.
const SMALL_FLEET_NEAR_HOP_COUNT: u8 = 12;
/// Encoded this far ahead, so that the order can follow what arrives meanwhile.
const LANE_BYTES: usize = 800;
/// The same for a relay that sends a few symbols a second.
const YIELDING_LANE_BYTES: usize = 300;
/// Direct updates serve the first hops of a yielding relay, so its priorities fall more slowly with distance.
const YIELDING_HOP_OFFSET: u64 = 10;
const MAX_QUEUE_LENGTH: usize = 1024;
/// A queue delay that stays above the target for a whole interval means overload, as in CoDel.
/// Bursts do not count, and a flooder adds only its own share of the round robin.
const TARGET_QUEUE_DELAY: Duration = ms(30);
const CONTROL_INTERVAL: Duration = ms(500);
/// Bounds of the rate for far bundles, as shares of the channel.
const MAX_FAR_SHARE: f64 = 0.15;
const FAR_BURST_BYTES: f64 = 600.0;
const MIN_FAR_SHARE: f64 = 0.0005;
/// A relay that has not emptied its queue for this long is congested.
const CONGESTED_WAIT: Duration = ms(700);
/// After this wait, bundles whose members all have newer ones are dropped.
const SUPERSEDED_WAIT: Duration = ms(900);
const CONGESTION_MEMORY: Duration = ms(800);
/// Slow enough that a failover does not count.
const RATE_GAIN: f64 = 0.12;
/// Late uplinks make some relays close a second batch.
const BUNDLES_PER_TURN: f64 = 1.3;
/// A signature with its item header, frame overhead and repair.
const CODED_SIGNATURE_BYTES: f64 = 145.0;
/// Older updates on air are reported to the feed.
const OLD_UPDATE_MS: i64 = 5000;

pub struct Forwarding {
    queue: Vec<Queued>,
    written_heads: WrittenHeads,
    near_hop_count: u8,
    far_share: f64,
    far_budget: Budget,
    min_queue_delay: Duration,
    interval_started_at: Monotonic,
    /// A moving average of the bundles queued per second, and the count of this interval.
    bundle_rate: f64,
    bundle_count: u32,
    drained_at: Monotonic,
    is_backlogged: bool,
    congested_at: Option<Monotonic>,
}

struct Queued {
    bundle: VerifiedBundle,
    hop_count: u8,
    queued_at: Monotonic,
}

impl Forwarding {
    pub fn new(context: &Context) -> Self {
        let rate = get_byte_rate(context, MAX_FAR_SHARE);
        Self {
            queue: Vec::new(),
            // Before a new election, every node got a different part of the updates.
            written_heads: if context.is_reelecting() {
                WrittenHeads::default()
            } else {
                WrittenHeads::from_chains(&context.replica)
            },
            near_hop_count: match context.replica.identity.certificate.kind {
                _ if context.schedule.cadence == 1 => SMALL_FLEET_NEAR_HOP_COUNT,
                UnitKind::Drone => NEAR_HOP_COUNT,
                UnitKind::Crew => CREW_NEAR_HOP_COUNT,
            },
            far_share: MAX_FAR_SHARE,
            far_budget: Budget::new(rate, FAR_BURST_BYTES),
            min_queue_delay: Duration::MAX,
            interval_started_at: context.time.now,
            bundle_rate: 0.0,
            bundle_count: 0,
            drained_at: context.time.now,
            is_backlogged: false,
            congested_at: None,
        }
    }

    pub fn is_congested(&self) -> bool {
        self.congested_at.is_some()
    }

    /// Returns whether even near bundles have been waiting for a while.
    pub fn is_backlogged(&self) -> bool {
        self.is_backlogged
    }

    /// Estimates the share of the channel that all relays' copies of signatures take, if each relay makes a bundle every `cadence` slots.
    pub fn estimate_signature_share(&self, context: &Context, cadence: u8) -> f64 {
        let period_s =
            f64::from(cadence) * f64::from(context.replica.get_incident().slot_ms) / 1000.0;
        let relay_count = self.bundle_rate * period_s / BUNDLES_PER_TURN;
        relay_count * self.bundle_rate * CODED_SIGNATURE_BYTES / get_byte_rate(context, 1.0)
    }

    pub fn get_backlog(&self, now: Monotonic) -> Duration {
        now - self.drained_at
    }

    pub fn push_bundle(&mut self, context: &Context, bundle: VerifiedBundle, hop_count: u8) {
        self.bundle_count += u32::from(hop_count != LOCAL_HOP_COUNT);
        if self.queue.len() < MAX_QUEUE_LENGTH {
            self.queue.push(Queued {
                bundle,
                hop_count,
                queued_at: context.time.now,
            });
        }
    }

    /// Queues the newest bundle of each unit, with a run that reaches back to the slot that listeners hold.
    pub fn replay_heads(
        &mut self,
        context: &Context,
        held_slots: impl Iterator<Item = (UnitId, Slot)>,
    ) {
        let (chains, mut bundles) = (&context.replica.chains, BTreeMap::new());
        for (unit, held_slot) in held_slots {
            // A unit that started since then needs no more than its first update.
            let base = chains.iter_recent(unit).find(|held| held.slot >= held_slot);
            if let Some((base, head)) = base
                .zip(chains.get_newest(unit))
                .filter(|(base, head)| base.slot < head.slot)
            {
                self.written_heads.rewind(head.get_key(), base.slot);
                bundles
                    .entry((head.slot, head.bundle.id()))
                    .or_insert(&head.bundle);
            }
        }
        for bundle in bundles.into_values() {
            self.push_bundle(context, bundle.clone(), 1);
        }
    }

    pub fn note_queue_delay(&mut self, context: &Context, queue_delay: Duration) {
        let now = context.time.now;
        self.min_queue_delay = self.min_queue_delay.min(queue_delay);
        if now - self.interval_started_at >= CONTROL_INTERVAL {
            // Rogues alone can fill the channel, but leave each relay the share that it needs.
            let is_short_of_airtime = self.is_backlogged || self.near_hop_count < NEAR_HOP_COUNT;
            let factor = if self.min_queue_delay > TARGET_QUEUE_DELAY && is_short_of_airtime {
                0.5
            } else if self.min_queue_delay > TARGET_QUEUE_DELAY / 4 && is_short_of_airtime {
                1.1
            } else {
                1.6
            };
            let rate = f64::from(std::mem::take(&mut self.bundle_count))
                / (now - self.interval_started_at).as_secs_f64();
            self.bundle_rate += (rate - self.bundle_rate) * RATE_GAIN;
            self.far_share = (self.far_share * factor).clamp(MIN_FAR_SHARE, MAX_FAR_SHARE);
            let rate = get_byte_rate(context, self.far_share);
            self.far_budget.set_rate(rate, FAR_BURST_BYTES);
            (self.min_queue_delay, self.interval_started_at) = (Duration::MAX, now);
        }
    }

    /// Returns the unit and slot of each head that it has sent in the explicit form.
    pub fn fill_lane(
        &mut self,
        context: &mut Context,
        fragmenter: &mut Fragmenter,
    ) -> Vec<(UnitId, Slot)> {
        self.update_congestion(context, fragmenter);
        let (now, mut explicit_heads) = (context.time.now, Vec::new());
        let is_yielding = context.send_queue.is_yielding;
        let lane_bytes = if is_yielding {
            YIELDING_LANE_BYTES
        } else {
            LANE_BYTES
        };
        while fragmenter.count_bytes(Lane::Live) < lane_bytes {
            // The send queue limits a yielding relay as a whole.
            let allows_far = self.far_budget.has_balance(now) || is_yielding;
            let candidates = (0..self.queue.len())
                .filter(|index| allows_far || self.is_near(self.queue[*index].hop_count));
            // The relay's own first, then the oldest. Past capacity, the most overdue for its distance.
            let chosen = match self.congested_at {
                None => candidates.min_by_key(|index| self.queue[*index].hop_count > 0),
                Some(_) => candidates
                    .max_by_key(|index| self.compute_priority(&self.queue[*index], is_yielding)),
            };
            let Some(Queued {
                bundle, hop_count, ..
            }) = chosen.map(|index| self.queue.remove(index))
            else {
                break;
            };
            let is_behind_stream = (bundle.runs().iter())
                .all(|run| self.written_heads.get(run.certificate.key) > Some(bundle.slot()));
            if is_yielding && hop_count > 0 && self.count_new_slots(&bundle) == 0 {
                continue;
            }
            // Most listeners skip a local bundle, so nothing may build on it.
            let wire = match hop_count {
                LOCAL_HOP_COUNT => {
                    encode_bundle(&context.replica, context.time.slot, &bundle, |run| {
                        self.written_heads.get(run.certificate.key)
                    })
                }
                // Listeners come and go, and their pulls for predecessors would not be served.
                _ if is_yielding => (self.written_heads).encode_heads(&context.replica, &bundle),
                _ => self
                    .written_heads
                    .encode(&context.replica, context.time.slot, &bundle),
            };
            // Listeners have its members' newer updates, and its own would take their long form.
            let is_superseded = |wire: &WireBundle| {
                2 * wire
                    .members
                    .iter()
                    .filter(|(_, run)| run.start.is_some())
                    .count()
                    > wire.members.len().max(8)
                    && is_behind_stream
            };
            if let Some(wire) = wire.filter(|wire| !is_superseded(wire)) {
                explicit_heads.extend(
                    (wire.members.iter())
                        .filter(|(_, run)| run.start.is_some() && hop_count != LOCAL_HOP_COUNT)
                        .map(|(unit, _)| (*unit, wire.slot)),
                );
                let length =
                    push_bundle_item(context, fragmenter, Lane::Live, wire, hop_count, true);
                if !self.is_near(hop_count) && !is_yielding {
                    self.far_budget.charge(length as f64);
                }
            }
        }
        explicit_heads
    }

    fn update_congestion(&mut self, context: &Context, fragmenter: &Fragmenter) {
        let now = context.time.now;
        self.congested_at
            .take_if(|at| now - *at > CONGESTION_MEMORY);
        if fragmenter.count_bytes(Lane::Live) == 0
            && self
                .queue
                .iter()
                .all(|queued| !self.is_near(queued.hop_count))
        {
            self.drained_at = now;
        }
        self.is_backlogged = now - self.drained_at > CONGESTED_WAIT;
        if self.is_backlogged
            || self
                .queue
                .first()
                .is_some_and(|queued| now - queued.queued_at > CONGESTED_WAIT)
        {
            self.congested_at = Some(now);
        }
        if self
            .queue
            .first()
            .is_some_and(|queued| now - queued.queued_at > SUPERSEDED_WAIT)
        {
            let chains = &context.replica.chains;
            let has_head = |bundle: &VerifiedBundle| {
                bundle
                    .runs()
                    .iter()
                    .any(|run| get_head_slot(chains, run.certificate.key.unit) == bundle.slot())
            };
            self.queue.retain(|queued| has_head(&queued.bundle));
        }
    }

    fn is_near(&self, hop_count: u8) -> bool {
        hop_count <= self.near_hop_count || hop_count == LOCAL_HOP_COUNT
    }

    fn compute_priority(&self, queued: &Queued, is_yielding: bool) -> (bool, u64) {
        let hop_offset = if is_yielding { YIELDING_HOP_OFFSET } else { 1 };
        (
            queued.hop_count == 0,
            self.count_new_slots(&queued.bundle) * 1000
                / (hop_offset + u64::from(queued.hop_count)),
        )
    }

    /// Returns how far the bundle is ahead of the stream, for the member that has waited longest.
    fn count_new_slots(&self, bundle: &VerifiedBundle) -> u64 {
        const MAX_SLOT_COUNT: u64 = 1000;
        (bundle.runs().iter())
            .map(|run| self.written_heads.get(run.certificate.key).unwrap_or(0))
            .map(|written_slot| {
                bundle
                    .slot()
                    .saturating_sub(written_slot)
                    .min(MAX_SLOT_COUNT)
            })
            .max()
            .unwrap_or(0)
    }
}

/// Returns the item's length. `is_news` is false for evidence towards a proof.
pub fn push_bundle_item(
    context: &mut Context,
    fragmenter: &mut Fragmenter,
    lane: Lane,
    bundle: WireBundle,
    hop_count: u8,
    is_news: bool,
) -> usize {
    let get_first_slot = |run: &crate::aggregate::wire::run::WireRun| {
        run.get_base_slot(bundle.slot) + u64::from(run.start.is_none())
    };
    let oldest_slot = bundle
        .members
        .iter()
        .map(|(_, run)| get_first_slot(run))
        .min()
        .unwrap_or(bundle.slot);
    if is_news && context.compute_age_ms(oldest_slot) > OLD_UPDATE_MS {
        let updates = bundle
            .members
            .iter()
            .flat_map(|(unit, run)| (get_first_slot(run)..=bundle.slot).map(|slot| (*unit, slot)));
        context
            .outputs
            .push(Output::Feed(FeedEvent::RelayedOld(updates.collect())));
    }
    let (member_count, explicit_count) = (
        bundle.members.len(),
        bundle
            .members
            .iter()
            .filter(|(_, run)| run.start.is_some())
            .count(),
    );
    let age_ms = context.compute_age_ms(bundle.slot);
    tracing::trace!(target: "bundle_path", ?lane, hop_count, age_ms, explicit_count, units = ?bundle.list_members().iter().map(|(unit, _)| unit.0).collect::<Vec<_>>(), "sent");
    let item = Item::Bundle { hop_count, bundle }.encode(context.time.slot);
    let length = item.len();
    tracing::trace!(
        is_news,
        ?lane,
        hop_count,
        member_count,
        explicit_count,
        length,
        age_ms,
        "bundle"
    );
    fragmenter.push_item(lane, item);
    length
}

/// Returns `share` of the channel in bytes per second.
pub fn get_byte_rate(context: &Context, share: f64) -> f64 {
    share * f64::from(context.radio.bitrate_bps) / 8.0
}
