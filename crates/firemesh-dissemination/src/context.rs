//! The operations that the tasks share, each with the parts of the node's state that it reads and writes.

use std::collections::BTreeSet;
use std::sync::Arc;

use firemesh_clock::Time;
use firemesh_link::budget::Budget;
use firemesh_link::radio::Ticket;
use firemesh_log::{Bundle, CodecError, VerifyJob, decode_received_bundle};
use firemesh_replica::ReplicaBoot;
use firemesh_replica::item::ItemId;
use firemesh_replica::ledger::Head;
use firemesh_replica::timing::Timing;
use firemesh_types::{FrameType, RadioProfile, UnitId};
use rand::{Rng, SeedableRng};

use crate::parameters::*;
use crate::rounds::RoundTiming;
use crate::state::outbox::{GenerationId, Outgoing};
use crate::state::peers::Peer;
use crate::state::sparse::{Census, count_squares};
use crate::state::store::LiveItem;
use crate::state::verifications::{Verification, Verifier};
use crate::view::parts::*;
use crate::view::{Access, NodeState, Reads, View, Writes};
use crate::wire::broadcast::MAX_ACKNOWLEDGER_COUNT;
use crate::wire::item::compute_item_id;

impl NodeState {
    /// `seed` must be secret and fresh for each boot.
    pub fn new(boot: &ReplicaBoot, radio: RadioProfile, may_relay: bool, seed: [u8; 32]) -> Self {
        let timing = Timing::new(&boot.identity.incident);
        let load = Load::new(radio, timing);
        let mut rng = Random::from_seed(seed);
        let own_unit = boot.identity.certificate.key.unit;
        let mut state = Self {
            replica: Box::new(Replica::new(boot, &mut rng)),
            id_salt: rng.random(),
            rng: Box::new(rng),
            time: Time::default(),
            now_ms: 0,
            timing,
            joined_ms: 0,
            may_relay,
            has_drones: (boot.roster.certificates.iter()).any(|unit| unit.kind.is_long_range()),
            link: Box::new(Link::new(radio, boot.identity)),
            peers: Box::new(Peers::new(radio.has_send_reports, load.is_slow())),
            selector: Box::new(Selector::new(timing, own_unit, load.is_slow())),
            load: Box::new(load),
            activity: Box::default(),
            convergence: Box::default(),
            outbox: Box::default(),
            outputs: Box::default(),
            repair_clock: Box::default(),
            sectors: Box::default(),
            store: Box::default(),
            timer: Box::default(),
            verifications: Box::default(),
        };
        state.schedule_hop_keys();
        state
    }

    pub fn set_stride(&mut self, stride: u64) {
        // A lower stride takes one period and the snapshot's lag to reach the forwarder sets.
        if stride >= self.timing.recent_stride || self.now_ms - self.activity.stride_ms > SILENCE_MS
        {
            (self.timing.recent_stride, self.activity.stride_ms) = (stride, self.now_ms);
        }
        self.timing.stride = stride;
        // The last forwarders are the first collectors of a sparse mesh.
        if !self.timing.is_sparse {
            self.selector.is_collector = self.selector.is_on_duty(self.time.slot);
        }
        self.timing.is_sparse = self.load.sparse.is_active();
        if self.timing.is_sparse {
            self.peers.delivery_ratios = SPARSE_DELIVERY_RATIOS;
        }
        self.replica.set_timing(self.timing);
        self.selector.timing = self.timing;
    }
}

impl<A: Access> View<A> {
    /// Call it after the replica may have got a hop key.
    pub fn schedule_hop_keys(&mut self)
    where
        A: Writes<Link> + Writes<Replica>,
    {
        for key in self.replica.take_changed_hop_keys() {
            self.link.hop_schedule.add_key(key);
        }
    }

    /// Call it once in each round. Crews' forwarder sets are not thinned: a mesh that they overload becomes sparse.
    pub fn update_thinning(&mut self)
    where
        A: Reads<Peers> + Reads<Replica> + Reads<Selector> + Writes<Load>,
    {
        let forwarders = self.selector.iter_forwarders(self.get_round() + 1);
        let drones = forwarders.filter(|unit| self.replica.directory.is_long_range(*unit));
        let (live_count, forwarder_count) = (self.count_live_units(), drones.count());
        (self.load).update_thinning(
            self.now_ms,
            live_count,
            forwarder_count,
            self.peers.frame_loss,
        );
        self.update_sparse();
    }

    fn update_sparse(&mut self)
    where
        A: Reads<Peers> + Reads<Replica> + Reads<Selector> + Writes<Load>,
    {
        let (directory, topology) = (&self.replica.directory, &self.selector.topology);
        if !self.load.sparse.is_active() {
            self.load.sparse.start_slot = self.time.slot;
        }
        // A sparse mesh's cutoff is long, so the units whose silence has caused it would count as live.
        let cutoff = (self.timing.get_silence_cutoff(self.time.slot))
            .max((self.load.sparse.start_slot).saturating_sub(self.timing.count_slots(SILENCE_MS)));
        let census = Census {
            uptime_ms: self.get_uptime_ms(),
            has_drones: self.has_drones,
            hears_only_crews: self.now_ms - self.peers.heard_ms < 2 * ROUND_MS
                && !self.peers.iter().any(|peer| {
                    self.now_ms - peer.heard_ms < SILENCE_MS && directory.is_long_range(peer.unit)
                }),
            roster_count: (directory.iter_current())
                .filter(|unit| !directory.is_imported(*unit))
                .count(),
            known_count: topology.known.count_ones(..),
            live_count: self
                .iter_local_heads()
                .filter(|head| head.slot >= cutoff)
                .count(),
            long_range_count: (self.iter_local_heads())
                .filter(|head| head.slot >= cutoff && directory.is_long_range(head.key.unit))
                .count(),
            square_count: count_squares(topology),
        };
        let proposals = self.peers.list_signing_intervals(self.now_ms);
        self.load.update_sparse(self.now_ms, &census, &proposals);
    }

    /// Returns whether the fleet's usual load nearly fills the channel, so that a queue is no sign of a surge.
    pub fn is_saturated(&self) -> bool
    where
        A: Reads<Load> + Reads<Selector>,
    {
        self.timing.is_thinning()
            || self.load.is_past_capacity && self.selector.topology.prefers_repeaters()
    }

    /// Returns the units that use the channel. Under overload, their heads are older than a silent unit's.
    pub fn count_live_units(&self) -> usize
    where
        A: Reads<Replica>,
    {
        let max_age_ms = 2 * SILENCE_MS + self.timing.get_far_delay_ms();
        self.iter_local_heads()
            .filter(|head| self.get_slot_age_ms(head.slot) < max_age_ms)
            .count()
    }

    /// Returns the age until which a bundle of `slot` is forwarded.
    pub fn get_live_ms(&self, slot: u64) -> Ms {
        LIVE_MS + Ms::from(self.timing.is_global_slot(slot)) * self.timing.get_far_delay_ms()
    }

    /// Returns the live bundles that only the units near their origins need.
    pub fn list_local_ids(&self) -> Vec<ItemId>
    where
        A: Reads<Store>,
    {
        let local = (self.store.iter_live())
            .filter(|(_, live)| !live.units.is_empty() && !self.timing.is_global_slot(live.slot));
        local.map(|(item, _)| item.id).collect()
    }

    pub fn get_own_unit(&self) -> UnitId
    where
        A: Reads<Replica>,
    {
        self.replica.get_own_key().unit
    }

    pub fn is_drone(&self) -> bool
    where
        A: Reads<Replica>,
    {
        self.replica.identity.certificate.kind.is_long_range()
    }

    /// Returns for how long units have been returning to this node, which has not just started itself.
    /// With long slots it returns `None`, because no newer run supersedes theirs in time.
    pub fn get_heal_age_ms(&self) -> Option<Ms>
    where
        A: Reads<Convergence> + Reads<Replica>,
    {
        (self.convergence.is_active(self.now_ms)
            && self.get_uptime_ms() >= STARTUP_MS
            && !self.timing.is_sparse
            && !self.timing.has_long_slots())
        .then(|| self.now_ms - self.convergence.start_ms)
    }

    pub fn get_round(&self) -> u64 {
        self.timing.to_round(self.time.slot)
    }

    pub fn get_uptime_ms(&self) -> Ms
    where
        A: Reads<Replica>,
    {
        self.replica.clock.get_uptime(self.time.now).as_millis() as Ms
    }

    /// Returns the time since `slot` began.
    pub fn get_slot_age_ms(&self, slot: u64) -> Ms
    where
        A: Reads<Replica>,
    {
        (self.time.unix_ms).saturating_sub(self.replica.get_incident().to_start_ms(slot))
    }

    /// Returns the last slot that a peer may have reached, if this node's source is late.
    pub fn get_max_peer_slot(&self) -> u64
    where
        A: Reads<Replica>,
    {
        self.replica.clock.get_max_peer_slot(self.time)
    }

    /// Returns whether the node pushes the bundles of this round, or may still push the last one's.
    pub fn is_forwarder(&self) -> bool
    where
        A: Reads<Selector>,
    {
        self.selector.is_on_duty(self.time.slot)
            || self.selector.is_on_duty(self.time.slot.saturating_sub(1))
    }

    /// Returns whether the node sends digests and answers requests.
    pub fn is_advertising(&self) -> bool
    where
        A: Reads<Activity> + Reads<Replica> + Reads<Selector>,
    {
        self.now_ms < self.activity.advertise_until_ms
            || self
                .selector
                .is_selected(self.get_own_unit(), self.get_round())
    }

    /// Returns the forwarders of the slot's round, in the order in which its origins choose a collector.
    pub fn rank_collectors(&self, slot: u64) -> Vec<UnitId>
    where
        A: Reads<Load> + Reads<Sectors> + Reads<Selector>,
    {
        let sector_count = self.load.get_sector_count();
        let forwarders = self.selector.iter_forwarders(self.timing.to_round(slot));
        (self.sectors).rank_collectors(
            &self.selector.topology,
            [slot % sector_count, sector_count],
            forwarders,
        )
    }

    pub fn advertise_for(&mut self, duration_ms: Ms)
    where
        A: Writes<Activity>,
    {
        self.activity.advertise_until_ms = self
            .activity
            .advertise_until_ms
            .max(self.now_ms + duration_ms);
    }

    /// Returns whether `due_ms` has come. If not, the node is polled then.
    pub fn is_due(&mut self, due_ms: Ms) -> bool
    where
        A: Writes<Timer>,
    {
        if due_ms > self.now_ms {
            self.timer.wake_ms = self.timer.wake_ms.min(due_ms);
        }
        due_ms <= self.now_ms
    }

    /// Returns the time of the repair clock.
    pub fn get_repair_ms(&self) -> Ms
    where
        A: Reads<RepairClock>,
    {
        self.repair_clock.get_time_ms(self.now_ms)
    }

    /// As `is_due`, for a time of the repair clock. That is never fast, so the node wakes early at worst.
    pub fn is_repair_due(&mut self, due_ms: Ms) -> bool
    where
        A: Reads<RepairClock> + Writes<Timer>,
    {
        let remaining_ms = due_ms.saturating_sub(self.get_repair_ms());
        let min_ms = if remaining_ms > 0 && self.repair_clock.get_rate() < 1.0 {
            5
        } else {
            Ms::MIN
        };
        self.is_due(self.now_ms.saturating_add(remaining_ms.max(min_ms)))
    }

    /// The node's own frames show a standing queue exactly, if the radio reports their departures.
    pub fn measure_own_wait(&mut self)
    where
        A: Reads<Link> + Reads<Load> + Writes<Peers>,
    {
        // On a fast channel, an uplink waits for the others of its slot even when the channel is uncongested.
        let (frame_count, uncongested_wait_ms, factor) = match self.load.is_slow() {
            true => (1, self.load.get_frame_ms(), SLOW_OWN_WAIT_FACTOR),
            false => (usize::MAX, UPLINK_BURST_WAIT_MS, OWN_WAIT_FACTOR),
        };
        let wait_ms = self.link.radio.get_least_wait_ms(self.now_ms, frame_count);
        self.peers.own_wait_ms =
            (factor * (wait_ms.min(ROUND_MS / 4) - uncongested_wait_ms).max(0) as f64) as Ms;
    }

    /// Call it when the peers' delays have changed.
    pub fn update_congestion(&mut self)
    where
        A: Reads<Load>
            + Reads<Peers>
            + Reads<Replica>
            + Reads<Selector>
            + Writes<Link>
            + Writes<RepairClock>,
    {
        let now_ms = self.now_ms;
        if !self.link.radio.profile.has_send_reports {
            // A sender that takes less than its share lets a standing queue drain.
            let contention =
                self.peers.estimate_contention(now_ms) * (1.0 + self.load.get_queue_persistence());
            // One drone replaces many crews, so they leave it the channel.
            let factor = if self.timing.is_sparse {
                1.0
            } else if self.has_drones && !self.is_drone() {
                CREW_CONTENTION_FACTOR
            } else if self.is_drone() && self.is_saturated() {
                THINNING_CONTENTION_FACTOR
            } else {
                1.0
            };
            (self.link.radio.backlog).set_contention(now_ms, contention * factor);
        }
        let frame_count = match self.link.radio.profile.has_send_reports {
            true => UNCONGESTED_FRAME_COUNT,
            // Each burst of uplinks delays all the frames that an IP radio has queued.
            false => UNCONGESTED_FRAME_COUNT * (2.0 - self.load.get_queue_persistence()),
        };
        let uncongested_delay_ms =
            (frame_count * self.load.get_airtime_ms(self.load.get_coded_payload())) as Ms;
        (self.repair_clock).set_queue_delay(
            now_ms,
            self.peers.find_long_delay_ms(now_ms),
            uncongested_delay_ms,
        );
    }

    /// Returns a delay of up to `max_ms` whose density doubles six times, so that few of many draw an early one.
    pub fn draw_backoff_ms(&mut self, max_ms: Ms) -> Ms
    where
        A: Writes<Random>,
    {
        (max_ms as f64 * self.rng.random_range(1.0..64f64).log2() / 6.0) as Ms
    }

    /// Returns true if the channel has room for an optional frame: always on an uncongested one, and never
    /// on one that is congested or silent.
    pub fn draw_slack(&mut self) -> bool
    where
        A: Reads<Load> + Reads<Peers> + Writes<Random>,
    {
        self.now_ms - self.peers.heard_ms < ROUND_MS
            && self
                .rng
                .random_bool((MAX_SLACK_CONGESTION - self.load.congestion).clamp(0.0, 1.0))
    }

    /// Returns how long the neighbours' frames wait for the air.
    pub fn get_queue_delay_ms(&self) -> Ms
    where
        A: Reads<Peers>,
    {
        self.peers.queue_delay_ms
    }

    /// Returns the latency if airtime is worth more than time, and otherwise 0. Waits that save frames grow by it.
    pub fn get_scarce_latency_ms(&self) -> Ms
    where
        A: Reads<Load> + Reads<Peers>,
    {
        self.peers.get_latency_ms() * Ms::from(self.load.is_scarce())
    }

    /// Returns how much longer than on an ideal radio a bundle may take to leave its collector, if airtime is scarce.
    pub fn get_repair_margin_ms(&self) -> Ms
    where
        A: Reads<Load> + Reads<Peers>,
    {
        (REPAIR_MARGIN_LATENCY_COUNT * self.get_scarce_latency_ms()).min(MAX_REPAIR_MARGIN_MS)
    }

    /// Returns whether the node's losses are its own, so that no repair for a neighbour serves it.
    pub fn has_independent_loss(&self) -> bool
    where
        A: Reads<Link> + Reads<Peers>,
    {
        self.link.radio.profile.has_send_reports
            && self.peers.get_unsensed_loss() > INDEPENDENT_LOSS
    }

    /// Returns whether a late item is more likely queued than lost.
    pub fn is_congested(&self) -> bool
    where
        A: Reads<Load>,
    {
        self.load.congestion > 1.0
    }

    /// Returns how long a frame waits for a receipt if no other frame is heard in its dwell.
    pub fn get_receipt_wait_ms(&self) -> Ms
    where
        A: Reads<Link> + Reads<Load> + Reads<Outbox> + Reads<Peers>,
    {
        if self.timing.is_sparse {
            let interval_ms = self.load.get_acknowledgement_interval_ms().unwrap_or(0);
            let delay_ms = self.load.sparse.data_delay_ms.max(self.peers.delay_ms);
            // After several losses in a row, the frames are more likely queued.
            return (MAX_ACKNOWLEDGER_COUNT as Ms * interval_ms + delay_ms * 3 / 2)
                << (self.outbox.loss_count / 3).min(3);
        }
        if !self.link.radio.has_sensor() {
            let margin_ms = RECEIPT_LATENCY_COUNT * self.peers.get_latency_ms()
                + TIMEOUT_DELAY_COUNT * self.get_queue_delay_ms();
            // A needless repeat costs less than a further round trip.
            return RECEIPT_TIMEOUT_MS
                + margin_ms / (1 + Ms::from(self.load.has_long_round_trip()));
        }
        if let Some(interval_ms) = self.load.get_acknowledgement_interval_ms() {
            return (MAX_ACKNOWLEDGER_COUNT as Ms - 1) * interval_ms + self.load.get_frame_ms();
        }
        let doubt = ((self.peers.delivery_ratios[1] - MIN_RECEIPT_RATIO) / 0.2).clamp(0.0, 1.0);
        (doubt * (RECEIPT_WAIT_MS + RECEIPT_FRAME_COUNT * self.load.get_frame_ms() as f64)) as Ms
    }

    /// Returns whether the peer is selected, and the items that it lists exist.
    pub fn is_reliable(&self, peer: &Peer) -> bool
    where
        A: Reads<Selector>,
    {
        peer.unfulfilled_count < MAX_UNFULFILLED_COUNT
            && !peer.is_suspect()
            && self.selector.is_selected(peer.unit, self.get_round())
    }

    /// Returns the heads of the units that share the node's channel.
    pub fn iter_local_heads(&self) -> impl Iterator<Item = &Head> + Clone
    where
        A: Reads<Replica>,
    {
        (self.replica.ledger.iter_heads())
            .filter(|head| !self.replica.directory.is_imported(head.key.unit))
    }

    /// Returns whether nearly all live units' runs arrive, so that few origins have a reason to retry.
    pub fn is_picture_fresh(&self) -> bool
    where
        A: Reads<Load> + Reads<Replica>,
    {
        let far_delay_ms = self.timing.get_far_delay_ms();
        let max_age_ms = self.load.signing_interval as Ms * self.timing.slot_ms
            + BUNDLE_TIMEOUT_MS
            + far_delay_ms;
        let ages_ms = self
            .iter_local_heads()
            .map(|head| self.get_slot_age_ms(head.slot));
        let (mut live_count, mut fresh_count) = (0, 0);
        for age_ms in ages_ms.filter(|age_ms| *age_ms < SILENCE_MS + far_delay_ms) {
            live_count += 1;
            fresh_count += usize::from(age_ms < max_age_ms);
        }
        self.now_ms - self.joined_ms >= JOIN_MS && fresh_count > live_count * FRESH_PERCENTILE / 100
    }

    /// Returns whether the delays show room for repairs, however many runs are late. A partition or a
    /// dead collector makes the picture stale on an uncongested channel.
    pub fn has_headroom(&self) -> bool
    where
        A: Reads<Load> + Reads<Peers>,
    {
        self.load.has_headroom()
            && self.now_ms - self.joined_ms >= JOIN_MS
            && self.peers.frame_loss < Some(MAX_REPLACEMENT_LOSS)
    }

    /// Returns whether a run that is overdue is more likely lost than queued, or a copy costs nothing.
    pub fn is_loss_likely(&self) -> bool
    where
        A: Reads<Convergence> + Reads<Load> + Reads<Peers> + Reads<Replica>,
    {
        // One dead collector's runs suffice to make the picture stale.
        let is_channel_uncongested = self.load.congestion < MAX_LOSS_CONGESTION;
        self.now_ms - self.joined_ms >= JOIN_MS
            && (!self.convergence.is_active(self.now_ms)
                && (is_channel_uncongested || self.is_picture_fresh())
                || self.has_headroom()
                || self.load.spare_forwarder_count > 0 && !self.is_congested())
    }

    pub fn has_reliable_peer(&self) -> bool
    where
        A: Reads<Peers> + Reads<Selector>,
    {
        (self.peers.iter())
            .any(|peer| self.now_ms - peer.heard_ms < ROUND_MS && self.is_reliable(peer))
    }

    /// Returns true for about `2^attempt` of the node's neighbours.
    pub fn draw_contention(&mut self, attempt: u32) -> bool
    where
        A: Reads<Selector> + Writes<Random>,
    {
        let neighbour_count = self.selector.neighbour_count.max(1);
        self.rng.random_range(0..neighbour_count) < 1 << attempt.min(16)
    }

    /// Spends the airtime of `length` bytes from this node's part of `share`. The frame only helps
    /// if the channel has room for what it causes, so it costs more under congestion.
    pub fn try_spend_share(&self, budget: &mut Budget, share: Share, length: usize) -> bool
    where
        A: Reads<Load> + Reads<Selector>,
    {
        budget.set_rate(
            self.load.get_unit_rate(share.fraction),
            share.burst_count * self.load.get_cost(share.frame_bytes),
        );
        let mut cost = self.load.get_cost(length);
        if self.is_forwarder() {
            cost *= (self.load.get_unit_rate(1.0) / self.load.get_forwarder_rate(0.5)).min(1.0);
        }
        let congestion = match self.load.is_slow() {
            true => self.load.get_peak_congestion(),
            false => self.load.congestion,
        };
        let surcharge = cost * (congestion / share.double_cost_congestion).powi(2);
        let is_allowed = budget.has_balance(self.time.now) && budget.get_balance() > surcharge;
        if is_allowed {
            budget.charge(cost + surcharge);
        }
        is_allowed
    }

    /// Drops the frame if an IP radio's queue is estimated to be full.
    pub fn transmit(&mut self, frame: Vec<u8>, frame_type: FrameType, ticket: Ticket)
    where
        A: Reads<Load> + Reads<Selector> + Writes<Link>,
    {
        if !self.link.radio.profile.has_send_reports {
            // Broadcasts wait for an empty queue. The other frames are repeated by their tasks.
            let backlog = &mut self.link.radio.backlog;
            if backlog.get_empty_ms() - self.now_ms > MAX_IP_BACKLOG_MS {
                return;
            }
            // Short frames measure the contention. A burst of them ends before a long frame has waited in proportion.
            let short_ms = self.load.get_airtime_ms(SHORT_FRAME_BYTES);
            let exponent =
                BURST_EXPONENT + (1.0 - BURST_EXPONENT) * self.load.get_queue_persistence();
            let ratio = self.load.get_airtime_ms(frame.len()) / short_ms;
            backlog.add_frame(self.now_ms, short_ms * ratio.powf(exponent));
        }
        self.transmit_at_once(frame, frame_type, ticket);
    }

    /// As `transmit`, whatever the estimate of an IP radio's queue is.
    pub fn transmit_at_once(&mut self, frame: Vec<u8>, frame_type: FrameType, ticket: Ticket)
    where
        A: Reads<Selector> + Writes<Link>,
    {
        tracing::debug!(
            ?frame_type,
            length = frame.len(),
            is_forwarder = self.is_forwarder(),
            "frame queued"
        );
        self.link.transmit(self.now_ms, frame, frame_type, ticket);
    }

    /// Queues a live item. Returns its length, or `None` if it is not live.
    pub fn push_item(&mut self, id: ItemId, is_own: bool) -> Option<usize>
    where
        A: Writes<Outbox> + Writes<Store>,
    {
        let item = self.store.get_mut(id)?;
        let live = item.live.as_mut().filter(|_| is_own || self.may_relay)?;
        live.is_pushed = true;
        let generation = GenerationId {
            slot: self.timing.to_first_slot(self.timing.to_round(live.slot)),
            is_live: !live.units.is_empty(),
        };
        self.outbox.push_item(Outgoing {
            id,
            bytes: item.bytes.clone(),
            generation,
            rank: if is_own {
                0
            } else {
                1 + (live.distance_m / NEAR_M) as u32
            },
            expiry_ms: live.expiry_ms,
            sends: Default::default(),
        });
        Some(item.bytes.len())
    }

    /// Drops the items that have expired or are superseded.
    pub fn retire_items(&mut self)
    where
        A: Reads<Load> + Reads<Replica> + Writes<Outbox> + Writes<Store>,
    {
        // A local run does not supersede a global one, which far units still need.
        let is_head = |unit, id, slot| {
            self.replica.ledger.get_head(unit).is_some_and(|head| {
                head.item.id == id
                    || self.timing.is_sparse
                    || self.timing.is_global_slot(slot) && !self.timing.is_global_slot(head.slot)
            })
        };
        let retired =
            (self.store).retire_items(self.now_ms, self.timing.get_far_delay_ms(), is_head);
        self.outbox.remove_items(self.now_ms, &retired);
        // On an overloaded channel, a small bundle from afar costs the most for what it brings.
        // Congestion alone does not show overload: bursts of uplinks raise it as high.
        if self.load.congestion > SHED_CONGESTION && !self.timing.is_thinning() {
            let is_shed = |live: &LiveItem| {
                (1..SHED_MEMBER_COUNT).contains(&live.units.len())
                    && live.distance_m > SHED_DISTANCE_M
                    && self.get_slot_age_ms(live.slot) > SHED_AGE_MS
            };
            let ids = Vec::from_iter(
                self.store
                    .iter_live()
                    .filter(|(_, live)| is_shed(live))
                    .map(|(item, _)| item.id),
            );
            if !ids.is_empty() && !self.is_picture_fresh() {
                self.outbox.remove_items(self.now_ms, &ids);
                ids.into_iter().for_each(|id| self.store.end_life(id));
            }
        }
    }

    /// Call it on evidence that `unit` is live, before its head changes.
    pub fn observe_live_unit(&mut self, unit: UnitId)
    where
        A: Reads<Load> + Reads<Selector> + Reads<Replica> + Writes<Convergence> + Writes<Outbox>,
    {
        let (cutoff, directory) = (
            self.timing.get_silence_cutoff(self.time.slot),
            &self.replica.directory,
        );
        if (self.replica.ledger.get_head(unit))
            .is_some_and(|head| head.slot >= directory.to_unit_cutoff(unit, cutoff))
        {
            return;
        }
        let is_newcomer = self.is_newcomer(unit);
        if directory.is_thinned(unit) {
            self.convergence.observe_import_return(self.time.now);
        } else if self
            .convergence
            .observe_return(self.time.now, self.now_ms, is_newcomer)
        {
            let silent = self.replica.ledger.iter_heads().filter(|head| {
                head.slot < self.replica.directory.to_unit_cutoff(head.key.unit, cutoff)
            });
            let ids = BTreeSet::from_iter(silent.map(|head| head.item.id));
            self.outbox.remove_items(self.now_ms, &Vec::from_iter(ids));
        }
    }

    /// Returns whether `unit` joins a large fleet's picture, which has most of the roster and no head of it.
    /// A shift switches on over many seconds, in which its first nodes need the silent heads.
    fn is_newcomer(&self, unit: UnitId) -> bool
    where
        A: Reads<Load> + Reads<Replica> + Reads<Selector>,
    {
        self.replica.ledger.get_head(unit).is_none()
            && self.is_saturated()
            && 4 * self.count_live_units() >= 3 * self.replica.directory.get_unit_count()
    }

    /// Returns when an idle processor finishes the job.
    pub fn start_verification(&mut self, verifier: Verifier, bundles: Vec<Bundle>) -> Ms
    where
        A: Reads<Activity>
            + Reads<Replica>
            + Reads<Selector>
            + Writes<Random>
            + Writes<Verifications>,
    {
        let job = VerifyJob {
            bundles,
            weight_seed: self.rng.random(),
        };
        let expected_end_ms = self.now_ms + (job.estimate_micros() / 1000) as Ms;
        let is_urgent = self.is_advertising();
        self.verifications.push(Verification {
            verifier,
            job,
            is_urgent,
        });
        expected_end_ms
    }

    pub fn decode_bundle(&self, bytes: &[u8]) -> Result<Bundle, CodecError>
    where
        A: Reads<Replica>,
    {
        decode_received_bundle(bytes, |key| self.replica.directory.get_certificate(key))
    }

    /// Decodes `bytes` as a node does that holds the refused certificates, if the bundle has such a key.
    pub fn decode_with_refused_certificates(&self, bytes: &[u8]) -> Option<Bundle>
    where
        A: Reads<Replica>,
    {
        let refused = Some(&self.replica.refused_certificates).filter(|map| !map.is_empty())?;
        let resolve = |key| (refused.get(&key)).or(self.replica.directory.get_certificate(key));
        let bundle = decode_received_bundle(bytes, resolve).ok()?;
        self.has_refused_certificate(&bundle).then_some(bundle)
    }

    pub fn has_refused_certificate(&self, bundle: &Bundle) -> bool
    where
        A: Reads<Replica>,
    {
        let refused = &self.replica.refused_certificates;
        (bundle.runs().iter())
            .any(|run| refused.get(&run.certificate.key) == Some(&run.certificate))
    }

    pub fn get_send_key(&mut self, unit: UnitId) -> Option<[u8; 16]>
    where
        A: Reads<Replica> + Writes<Link>,
    {
        self.link.get_send_key(&self.replica, unit)
    }

    pub fn get_receive_key(&mut self, unit: UnitId) -> Option<[u8; 16]>
    where
        A: Reads<Replica> + Writes<Link>,
    {
        self.link.get_receive_key(&self.replica, unit)
    }

    /// Call it only for a unit that signed a frame with data that no honest node sends.
    pub fn blame_sender(&mut self, unit: UnitId)
    where
        A: Reads<Replica> + Writes<Link> + Writes<Peers>,
    {
        (self.link).ignore_sender(self.now_ms, &self.replica.directory, unit);
        self.peers.remove(unit);
    }

    /// Returns whether the node takes `unit` for a forwarder, a collector or a requester.
    pub fn is_credible(&self, unit: UnitId) -> bool
    where
        A: Reads<Link> + Reads<Replica>,
    {
        let directory = &self.replica.directory;
        unit != self.get_own_unit()
            && directory.get_trusted_kind(unit).is_some()
            && !self.link.is_ignored(self.now_ms, directory, unit)
    }

    /// Takes data in the name of `unit` that no honest node sends. If it was not signed, the node
    /// needs signatures for a while, and says so in its uplinks.
    pub fn reject_data(&mut self, unit: UnitId, is_signed: bool)
    where
        A: Reads<Replica> + Writes<Link> + Writes<Peers>,
    {
        if is_signed {
            self.blame_sender(unit);
        } else if let Some(peer) = self.peers.get_mut(unit) {
            (peer.polluted_ms, self.link.radio.polluted_ms) = (self.now_ms, self.now_ms);
        }
    }

    /// Returns whether `unit` is beyond the nominal range, and its last frames may be replays.
    pub fn is_out_of_reach(&self, unit: UnitId) -> bool
    where
        A: Reads<Peers> + Reads<Replica> + Reads<Selector>,
    {
        let (topology, own_index) = (&self.selector.topology, self.get_own_unit().to_index());
        let range_m = topology.get_range_m(own_index, unit.to_index());
        range_m > 0.0
            && topology.get_distance_m(own_index, unit.to_index()) > Some(1.2 * range_m)
            && self
                .peers
                .get(unit)
                .is_none_or(|peer| !peer.has_working_link())
    }

    /// Returns whether the node has its own reason to expect that `unit` forwards nothing of use.
    pub fn is_distrusted(&self, unit: UnitId) -> bool
    where
        A: Reads<Link> + Reads<Peers> + Reads<Replica>,
    {
        unit != self.get_own_unit() && (self.peers.is_suspect(unit) || !self.is_credible(unit))
    }
}

/// A shared item, with the neighbour that vouched for it.
#[derive(Clone)]
pub struct Received {
    pub id: ItemId,
    pub bytes: Arc<[u8]>,
    /// `None` for the node's own, and for one from disk.
    pub sender: Option<UnitId>,
    /// False if a frame without a signature took part, so that `sender` is only a claim.
    pub is_signed: bool,
}

pub fn to_own_item(bytes: Arc<[u8]>) -> Received {
    Received {
        id: compute_item_id(&bytes),
        bytes,
        is_signed: true,
        sender: None,
    }
}
