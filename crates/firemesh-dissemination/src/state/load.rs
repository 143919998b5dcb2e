//! The airtime arithmetic: the signing interval, and each sender's part of each share of the channel.
//!
//! It follows the fleet's size, the forwarder set's size and the loss. Delay can only lower the load.

use firemesh_replica::timing::Timing;
use firemesh_types::{RadioProfile, Slot, find_percentile};

use crate::parameters::*;
use crate::rounds::RoundTiming;
use crate::state::sparse::{Census, Sparse};
use crate::state::thinning::{Demand, Thinning};
use crate::wire::broadcast::{LENGTH_BITS, OVERHEAD_BYTES};

/// The mean sizes that the prediction uses.
const UPLINK_BYTES: f64 = 70.0;
const BUNDLE_HEADER_BYTES: f64 = 64.0;
const MEMBER_BYTES: f64 = 6.6;
const FIX_BYTES: f64 = 1.1;
const DIGEST_BYTES: f64 = 90.0;
/// With its part of a bundle's header.
pub const IMPORTED_RUN_BYTES: f64 = 12.5;
/// The channel's share for other nets' bundles, with every forwarder's copies.
pub const IMPORT_SHARE: f64 = 0.2;
/// What a forwarder sends for each byte of those, with parity and repairs at 40% loss.
pub const IMPORT_REDUNDANCY: f64 = 2.0;
/// Frames sent for each one needed at 40% loss, if the sender learns of every loss.
const REPEAT_FACTOR: f64 = 1.8;
/// A broadcast has four bits for it.
const MAX_PROPOSAL: u64 = 16;
/// The forwarder set's size for a large fleet of which nothing is known.
const INITIAL_FORWARDER_SET_SIZE: f64 = 10.0;
/// The units that are taken to run for each that has been heard, on a channel that stays uncongested.
const MIN_UNIT_FACTOR: f64 = 4.0;
/// Each congested round doubles that factor, and each other round multiplies it by this.
const UNIT_FACTOR_DECAY: f64 = 0.97;
/// The signing interval does not fall while the live units exceed their running mean by this factor.
const MAX_STEADY_GROWTH: f64 = 1.02;
/// A mass enrolment raises the signing interval, unless the idle share is at least this.
const MAX_ENROLMENT_IDLE_SHARE: f64 = 0.15;
/// A larger roster can fill the channel so that a node hears only few of its units.
const MAX_SMALL_ROSTER_COUNT: usize = 200;
pub(crate) const MIN_LARGE_UNIT_COUNT: f64 = 200.0;

pub struct Load {
    radio: RadioProfile,
    timing: Timing,
    unit_count: f64,
    /// The units of other nets that have arrived lately.
    pub imported_unit_count: usize,
    /// Until then every unit of the roster counts as running.
    full_roster_until_ms: Ms,
    unit_factor: f64,
    /// True if few units run, by an estimate that joining and congestion do not raise.
    pub is_fleet_small: bool,
    pub forwarder_set_size: f64,
    /// Fixes per signature.
    pub signing_interval: u64,
    /// The signing interval that this node asks for in its broadcasts.
    pub proposed_signing_interval: u64,
    predicted_signing_interval: u64,
    /// False until the first `update`.
    has_prediction: bool,
    /// Over the last rounds.
    mean_live_count: f64,
    is_near_flood: bool,
    /// When congestion last raised the signing interval.
    congested_ms: Ms,
    /// How long that outlasts the congestion.
    hold_ms: Ms,
    unsensed_loss: f64,
    repeat_factor: f64,
    /// From 0 while two fixes per signature fit, to 1 when airtime is worth more than latency, as on any
    /// slow channel.
    scarcity: f64,
    /// How far the predicted load is below `IDLE_LOAD_SHARE`.
    pub idle_share: f64,
    /// How many spare forwarders an idle channel has room for.
    pub spare_forwarder_count: usize,
    /// Of the runs that were new in this slot.
    arrival_ages_ms: Vec<Ms>,
    /// Of one hop on an idle channel.
    pub latency_ms: Ms,
    /// How much later than expected most runs arrive.
    lateness_ms: Ms,
    /// How long broadcasts wait for the air, where 1 is the most of a channel that keeps up. It
    /// only ever makes the node send less.
    pub congestion: f64,
    /// Its last values, by slot. A fleet that signs in one slot is congested once in each period.
    recent_congestion: [f64; 4],
    /// Until then the congestion is unknown, because of a blackout.
    unknown_until_ms: Ms,
    /// When congestion or loss last disturbed the channel.
    pub disturbed_ms: Ms,
    /// True if even the highest signing interval does not fit, so that far units age.
    pub is_past_capacity: bool,
    /// True during a mass enrolment.
    pub is_enrolling: bool,
    pub thinning: Thinning,
    pub sparse: Sparse,
}

/// Returns the usual size of a fleet's forwarder sets.
pub fn estimate_forwarder_set_size(unit_count: usize) -> f64 {
    INITIAL_FORWARDER_SET_SIZE.min((unit_count as f64).sqrt() / 2.0)
}

/// Returns the bytes of the bundles of one signing period.
fn predict_stream_bytes(unit_count: f64, forwarder_set_size: f64, signing_interval: u64) -> f64 {
    unit_count * (MEMBER_BYTES + FIX_BYTES * signing_interval as f64)
        + 2.0 * forwarder_set_size * BUNDLE_HEADER_BYTES
}

/// What a fleet needs of the channel, at the signing interval that its nodes choose.
pub struct LoadPrediction {
    /// Of uplinks and pushes.
    pub share: f64,
    pub signing_interval: u64,
    pub is_past_capacity: bool,
}

/// Returns the nodes' own prediction, which allows for jamming of 40%, with `fading_loss` on top.
pub fn predict_load(
    radio: RadioProfile,
    slot_ms: u32,
    unit_count: usize,
    forwarder_count: f64,
    fading_loss: f64,
) -> LoadPrediction {
    let mut load = Load::new(radio, Timing::from_slot_ms(slot_ms.into()));
    load.update(
        unit_count,
        unit_count,
        forwarder_count,
        [1.0 - fading_loss, 0.0],
        0.4,
        false,
    );
    LoadPrediction {
        share: load.predict_share(load.predicted_signing_interval, fading_loss),
        signing_interval: load.predicted_signing_interval,
        is_past_capacity: load.is_past_capacity,
    }
}

impl Load {
    pub fn new(radio: RadioProfile, timing: Timing) -> Self {
        Self {
            radio,
            timing,
            unit_count: 1.0,
            imported_unit_count: 0,
            full_roster_until_ms: NEVER,
            unit_factor: MIN_UNIT_FACTOR,
            is_fleet_small: false,
            forwarder_set_size: INITIAL_FORWARDER_SET_SIZE,
            signing_interval: timing.get_max_signing_interval(),
            is_past_capacity: false,
            is_enrolling: false,
            thinning: Thinning::default(),
            sparse: Sparse::default(),
            proposed_signing_interval: timing.get_max_signing_interval(),
            predicted_signing_interval: timing.get_max_signing_interval(),
            has_prediction: false,
            mean_live_count: 0.0,
            congested_ms: NEVER,
            hold_ms: SIGNING_INTERVAL_HOLD_MS,
            is_near_flood: false,
            unsensed_loss: 0.0,
            repeat_factor: REPEAT_FACTOR,
            scarcity: 1.0,
            idle_share: 0.0,
            spare_forwarder_count: 0,
            arrival_ages_ms: Vec::new(),
            latency_ms: 0,
            lateness_ms: 0,
            congestion: 0.0,
            recent_congestion: [0.0; 4],
            unknown_until_ms: NEVER,
            disturbed_ms: NEVER,
        }
    }

    /// Call it once in each round. Returns how many of `roster_count` units may be running, if
    /// `heard_count` have signed lately. Units out of reach use the same channel, so all count while
    /// the node is joining or alone, and congestion raises the estimate if it makes runs late.
    pub fn estimate_unit_count(
        &mut self,
        now_ms: Ms,
        joined_ms: Ms,
        roster_count: usize,
        heard_count: usize,
        is_picture_fresh: bool,
    ) -> usize {
        self.is_fleet_small = roster_count <= MAX_SMALL_ROSTER_COUNT
            && (MIN_UNIT_FACTOR * heard_count as f64).min(roster_count as f64)
                < MIN_PHASED_UNIT_COUNT;
        let start_ms = if heard_count <= 1 { now_ms } else { joined_ms };
        self.full_roster_until_ms = self.full_roster_until_ms.max(start_ms + JOIN_MS);
        let growth = match self.get_peak_congestion() > DISTURBED_CONGESTION && !is_picture_fresh {
            true => 2.0,
            false => UNIT_FACTOR_DECAY,
        };
        self.unit_factor = (growth * self.unit_factor)
            .min(roster_count as f64 / heard_count.max(1) as f64)
            .max(MIN_UNIT_FACTOR);
        match now_ms < self.full_roster_until_ms {
            true => roster_count,
            false => roster_count.min((self.unit_factor * heard_count as f64).round() as usize),
        }
    }

    /// `unit_count` is the result of `estimate_unit_count`.
    /// `live_count` of them are in the forwarder sets, whose size understates the rest.
    pub fn update(
        &mut self,
        unit_count: usize,
        live_count: usize,
        forwarder_set_size: f64,
        [clear_ratio, suspect_ratio]: [f64; 2],
        frame_loss: f64,
        is_near_flood: bool,
    ) {
        let unsensed_loss = 1.0 - clear_ratio;
        self.is_near_flood = is_near_flood;
        // A frame that seems lost is sent again although it has arrived.
        self.repeat_factor = REPEAT_FACTOR
            + if self.radio.has_send_reports {
                0.0
            } else {
                RECEIPT_REPEAT_FACTOR
            }
            + FALSE_REPEAT_FACTOR
                * (suspect_ratio - 0.2).max(0.0)
                * (1.0 - unsensed_loss / 0.4).max(0.0);
        // Junk hides from an origin which dwells are jammed.
        self.unsensed_loss = match self.radio.has_send_reports && is_near_flood {
            true => frame_loss,
            false => (unsensed_loss - MIN_PARITY_LOSS).max(0.0),
        };
        self.unit_count = unit_count.max(1) as f64;
        let missing_fraction = 1.0 - (live_count as f64 / self.unit_count).min(1.0);
        self.forwarder_set_size = (forwarder_set_size
            + missing_fraction * estimate_forwarder_set_size(unit_count))
        .max(1.0);
        let fits = |signing_interval: &u64| {
            let margin = if *signing_interval < self.predicted_signing_interval {
                LOAD_HYSTERESIS
            } else {
                0.0
            };
            let share = match (*signing_interval, self.is_slow()) {
                (1, true) => SLOW_UNBATCHED_LOAD_SHARE,
                (1, false) => UNBATCHED_LOAD_SHARE,
                (2, true) => SLOW_LOAD_SHARE,
                (3, true) => SLOW_STRAINED_LOAD_SHARE,
                _ => LOAD_SHARE,
            };
            self.predict_share(*signing_interval, unsensed_loss)
                <= share
                    - margin
                    - if (is_near_flood || unsensed_loss > INDEPENDENT_LOSS)
                        && self.get_period_s(*signing_interval) <= 1.0
                    {
                        FLOOD_SHARE
                    } else {
                        0.0
                    }
        };
        let signing_interval = (1..=self.timing.get_max_signing_interval()).find(fits);
        self.is_past_capacity = signing_interval.is_none();
        let signing_interval = signing_interval.unwrap_or(self.timing.get_max_signing_interval());
        // Just after a heal, the forwarder sets are those of one side. An IP radio would queue what does not fit.
        let is_growing = live_count as f64 > MAX_STEADY_GROWTH * self.mean_live_count;
        self.mean_live_count = self.mean_live_count.midpoint(live_count as f64);
        let is_held = !self.radio.has_send_reports
            && self.unit_count >= MIN_PHASED_UNIT_COUNT
            && self.has_prediction
            && (is_growing || self.get_peak_congestion() >= 1.0);
        if signing_interval > self.predicted_signing_interval || !is_held {
            self.predicted_signing_interval = signing_interval;
        }
        self.has_prediction = true;
        self.idle_share =
            (IDLE_LOAD_SHARE - self.predict_share(self.signing_interval, unsensed_loss)).max(0.0);
        // One burst fills a slow channel for seconds.
        let spare_share = if self.is_slow() { 0.0 } else { self.idle_share };
        self.spare_forwarder_count = (spare_share
            / self.predict_forwarder_share(self.signing_interval, unsensed_loss))
            as usize;
        self.scarcity = if self.is_slow() || self.get_period_s(self.signing_interval) > 1.0 {
            1.0
        } else {
            ((self.predict_share(2, unsensed_loss) / LOAD_SHARE - 0.95) * 4.0).clamp(0.0, 1.0)
        };
    }

    /// Call it once in each round. Unlike the signing interval, the stride follows only the units and
    /// the loss that the node observes.
    pub fn update_thinning(
        &mut self,
        now_ms: Ms,
        live_count: usize,
        forwarder_count: usize,
        frame_loss: Option<f64>,
    ) {
        let (signing_interval, unit_count) =
            (self.timing.get_max_signing_interval(), live_count as f64);
        let stream_bytes =
            predict_stream_bytes(unit_count, forwarder_count as f64, signing_interval);
        let factor = self.get_demand_factor();
        let demand = Demand {
            uplink_share: factor * self.predict_uplink_share(unit_count, signing_interval),
            forwarder_share: factor
                * self.predict_copy_share(stream_bytes, signing_interval, REPEAT_FACTOR),
            forwarder_count,
        };
        let was_disturbed = self.was_disturbed(now_ms);
        self.thinning.update(demand, frame_loss, was_disturbed);
    }

    /// Call it once in each round, with the neighbours' results of `encode_proposal`.
    pub fn update_sparse(&mut self, now_ms: Ms, census: &Census, proposals: &[u64]) {
        let interval = self.timing.get_max_signing_interval();
        let mut sparse = std::mem::take(&mut self.sparse);
        let predict_shares = |unit_count: usize, sender_count: f64| {
            // A sender is heard by about three others, of which one collects.
            let stream_bytes =
                predict_stream_bytes(unit_count as f64, sender_count / 3.0, interval);
            [
                self.predict_uplink_share(unit_count as f64, interval),
                self.predict_copy_share(stream_bytes, interval, REPEAT_FACTOR),
            ]
            .map(|share| self.get_demand_factor() * share)
        };
        // One long frame blocks a slow channel for longer than the turns of contention last.
        let was_disturbed = !self.is_slow() && self.was_disturbed(now_ms);
        let is_proposed = 2 * self.iter_sparse_strides(proposals).count() > proposals.len();
        sparse.update(census, predict_shares, was_disturbed, is_proposed);
        self.sparse = sparse;
    }

    fn get_demand_factor(&self) -> f64 {
        if self.radio.has_send_reports {
            1.0
        } else {
            IP_DEMAND_FACTOR
        }
    }

    fn was_disturbed(&self, now_ms: Ms) -> bool {
        now_ms - self.disturbed_ms < THINNING_ROUND_COUNT as Ms * ROUND_MS
    }

    /// A sparse mesh's proposals, from a stride of 2 on, follow those of the strides up to `MAX_STRIDE`.
    fn get_sparse_base(&self) -> u64 {
        self.timing.get_max_signing_interval() + MAX_STRIDE - 2
    }

    pub(crate) fn iter_sparse_strides(&self, proposals: &[u64]) -> impl Iterator<Item = u64> {
        let base = self.get_sparse_base();
        (proposals.iter())
            .map(move |proposal| proposal.saturating_sub(base))
            .filter(|stride| *stride >= 2)
    }

    /// Returns the signing interval for the node's broadcasts. Each step above the highest signing
    /// interval is one of the stride.
    pub fn encode_proposal(&self) -> u8 {
        if let Some(stride) = self.sparse.proposed_stride {
            return (self.get_sparse_base() + stride).min(MAX_PROPOSAL) as u8;
        }
        let is_max = self.proposed_signing_interval == self.timing.get_max_signing_interval();
        let step_count = if is_max {
            self.thinning.proposed_stride - 1
        } else {
            0
        };
        (self.proposed_signing_interval + step_count).min(MAX_PROPOSAL) as u8
    }

    /// Returns the stride, given the neighbours' results of `encode_proposal`.
    pub fn agree_on_stride(&self, proposals: &[u64]) -> u64 {
        if let Some(stride) = self.sparse.proposed_stride {
            let strides = self.iter_sparse_strides(proposals).chain([stride]);
            return find_percentile(strides.collect(), 49).unwrap_or(stride);
        }
        let max_signing_interval = self.timing.get_max_signing_interval();
        let strides = (proposals.iter())
            .map(|proposal| 1 + proposal.saturating_sub(max_signing_interval))
            .filter(|stride| *stride <= MAX_STRIDE);
        match self.signing_interval == max_signing_interval {
            true => self.thinning.agree_on_stride(strides),
            false => 1,
        }
    }

    /// Call it once in each slot. Neighbours must share a signing interval to share bundles, so the node
    /// takes the median of their proposals and its own.
    pub fn update_signing_interval(
        &mut self,
        slot: Slot,
        now_ms: Ms,
        mean_delay_ms: f64,
        mut proposals: Vec<u64>,
        is_joining: bool,
    ) {
        let age_ms = find_percentile(std::mem::take(&mut self.arrival_ages_ms), 50).unwrap_or(0);
        self.lateness_ms = (age_ms - ON_TIME_AGE_MS - ON_TIME_LATENCY_COUNT * self.latency_ms)
            .clamp(0, LIVE_MS / 2)
            .midpoint(self.lateness_ms);

        let scale = (self.unit_count / 600.0).sqrt().max(0.3);
        // Part of the delay is this node's own sleep, which must not weigh more in a small fleet.
        let sleep_ms = RECEIVE_DELAY_MS as f64 / 2.0 * (1.0 - scale).max(0.0);
        let mean_delay_ms = (mean_delay_ms - sleep_ms).max(0.0);
        // Each sender queues one frame, so the delay alone understates a backlog.
        let backlog_bytes = mean_delay_ms * self.get_bytes_per_s() / 1000.0
            * (1.0 + self.lateness_ms as f64 / DOUBLE_CONGESTION_LATENESS_MS);
        let congestion = backlog_bytes / (CONGESTED_BACKLOG_BYTES * scale);
        self.congestion = congestion
            .min(2.0 * self.congestion + 1.0)
            .midpoint(self.congestion.min(congestion + 1.0));
        if self.is_congestion_unknown(now_ms) {
            self.congestion = self.congestion.max(UNKNOWN_CONGESTION);
        }
        self.recent_congestion[slot as usize % 4] = self.congestion;

        // Each further fix takes half a second from the deadline, and saves less airtime.
        let may_increase = self.get_period_s(self.predicted_signing_interval) <= 1.0;
        let is_congested = self.congestion > SIGNING_INTERVAL_CONGESTION && may_increase;
        let uncongested_ms = now_ms - self.congested_ms;
        if is_congested && uncongested_ms > self.hold_ms + ROUND_MS {
            // Congestion that returns with the lower signing interval has a cause that the prediction lacks.
            self.hold_ms = match uncongested_ms < self.hold_ms + RECURRING_HOLD_MS {
                true => RECURRING_HOLD_MS,
                false => SIGNING_INTERVAL_HOLD_MS,
            };
        }
        if is_congested {
            self.congested_ms = now_ms;
        }
        // The longest interval would leave the bundles no time to wait behind the certificates.
        let min_interval =
            u64::from(self.is_enrolling && self.idle_share < MAX_ENROLMENT_IDLE_SHARE)
                * (self.timing.get_max_signing_interval() - 1);
        let increase = u64::from(may_increase && now_ms - self.congested_ms < self.hold_ms);
        self.proposed_signing_interval = (self.predicted_signing_interval + increase)
            .max(min_interval)
            .min(self.timing.get_max_signing_interval());
        proposals.push(self.proposed_signing_interval);
        let median = find_percentile(proposals, 49).unwrap_or(self.proposed_signing_interval);
        let target = median.clamp(1, self.timing.get_max_signing_interval());
        // Where two schedules begin together, a change makes no unit sign twice in a row.
        let is_aligned = |signing_interval: &u64| {
            slot.is_multiple_of(*signing_interval) && slot.is_multiple_of(self.signing_interval)
        };
        let between = self.signing_interval.min(target)..=self.signing_interval.max(target);
        let aligned = between
            .filter(is_aligned)
            .min_by_key(|signing_interval| signing_interval.abs_diff(target));
        // A flood or an enrolment fills the channel sooner than the schedules align.
        self.signing_interval = if is_joining
            || (self.is_near_flood || self.is_enrolling) && target > self.signing_interval
        {
            target
        } else {
            aligned.unwrap_or(self.signing_interval)
        };
    }

    /// Call it in each slot, before `update_signing_interval`, with the time since any frame arrived.
    ///
    /// In a blackout every origin loses its run, and an IP radio queues all their repeats. The first
    /// delays afterwards are short, because no bundle is on its way yet. So the congestion stays unknown
    /// until every unit has signed again, and those runs have spread. See `journal/blackouts.md`.
    pub fn observe_silence(&mut self, now_ms: Ms, silence_ms: Ms, neighbour_count: usize) {
        // Few neighbours are often silent together. A long blackout leaves none in the picture.
        let expects_frames =
            neighbour_count >= MIN_BLACKOUT_NEIGHBOUR_COUNT || self.is_congestion_unknown(now_ms);
        // A radio with send reports holds one frame, and an idle channel has room for every repeat.
        if silence_ms > MIN_BLACKOUT_MS
            && expects_frames
            && !self.radio.has_send_reports
            && self.idle_share == 0.0
        {
            self.unknown_until_ms =
                now_ms + self.signing_interval as Ms * self.timing.slot_ms + BUNDLE_TIMEOUT_MS;
        }
    }

    pub fn is_congestion_unknown(&self, now_ms: Ms) -> bool {
        now_ms <= self.unknown_until_ms
    }

    /// Takes the age at which `run_count` new runs have arrived.
    pub fn count_arrivals(&mut self, age_ms: Ms, run_count: usize) {
        // The hops make most of that age.
        if self.sparse.is_active() {
            return;
        }
        self.arrival_ages_ms
            .extend(std::iter::repeat_n(age_ms, run_count));
    }

    /// Returns how long bundles wait in the forwarders' queues. Lateness on an idle channel is not that.
    pub fn get_backlog_ms(&self) -> Ms {
        (self.lateness_ms as f64 * self.congestion.min(1.0) * BACKLOG_FACTOR) as Ms
    }

    /// Returns how long after the first uplinks a collector makes its first bundle.
    pub fn get_collect_ms(&self) -> Ms {
        if self.sparse.is_active() {
            return SPARSE_COLLECT_MS;
        }
        COLLECT_MS
            + self.get_fading_margin_ms()
            + (self.scarcity
                * (self.scale_wait_ms(SCARCE_COLLECT_MS) - SCARCE_COLLECT_MS).max(0) as f64)
                as Ms
            + (COLLECT_FRAME_COUNT * self.get_frame_ms() as f64) as Ms
    }

    /// Returns how often all units can repeat their uplinks within `BLIND_SHARE` of the channel.
    pub fn get_blind_interval_ms(&self) -> Ms {
        let uplink_share = self.unit_count * self.get_cost(UPLINK_BYTES as usize)
            / (self.get_period_s(self.signing_interval) * self.get_bytes_per_s());
        let end_ms = (self.timing.get_uplink_end_ms() as f64)
            .min(1000.0 * self.get_period_s(self.signing_interval));
        (end_ms * uplink_share / BLIND_SHARE) as Ms
    }

    /// Returns a value that rises from 0 while the channel has room, to 1 when it has none.
    pub fn get_pressure(&self) -> f64 {
        ((self.congestion - ZERO_PRESSURE_CONGESTION) / PRESSURE_SPAN).clamp(0.0, 1.0)
    }

    /// Returns a value that rises from 0 while queues come from bursts and drain, to 1 when they stand.
    pub fn get_queue_persistence(&self) -> f64 {
        ((self.congestion - BURST_CONGESTION) / PERSISTENCE_SPAN).clamp(0.0, 1.0)
    }

    /// Returns over how many slots the signatures of one period are spread. A small fleet signs in
    /// one, because its bundles would otherwise be mostly overhead.
    pub fn get_sector_count(&self) -> u64 {
        if self.unit_count < MIN_PHASED_UNIT_COUNT {
            1
        } else {
            self.signing_interval
        }
    }

    /// Returns the age of a slot at which the first fix of its runs is late.
    pub fn get_deadline_age_ms(&self) -> Ms {
        DEADLINE_MS - (self.signing_interval as Ms - 1) * self.timing.slot_ms
    }

    /// Stretches a wait for repairs by the time that the signing interval leaves.
    pub fn scale_wait_ms(&self, wait_ms: Ms) -> Ms {
        wait_ms * self.get_deadline_age_ms() / UNSCALED_BUDGET_MS
    }

    /// Returns how much longer a collector waits, because parity makes each further bundle expensive.
    pub fn get_fading_margin_ms(&self) -> Ms {
        (FADING_MARGIN_MS * self.unsensed_loss / 0.4) as Ms
    }

    pub fn get_peak_congestion(&self) -> f64 {
        self.recent_congestion.into_iter().fold(0.0, f64::max)
    }

    pub fn is_scarce(&self) -> bool {
        self.scarcity > 0.5
    }

    /// Returns whether a large fleet on a fast IP radio has time for only two or three repairs of a run.
    /// Copies then replace most of those. See `journal/long-round-trips.md`.
    pub fn has_long_round_trip(&self) -> bool {
        self.is_fleet_large() && self.is_scarce() && self.latency_ms >= LONG_LATENCY_MS
    }

    /// Returns the airtime of a typical data frame.
    pub fn get_frame_ms(&self) -> Ms {
        (1000.0 * self.get_cost(self.get_coded_payload()) / self.get_bytes_per_s()) as Ms
    }

    /// Returns the time between two acknowledgements of one frame, or `None` if the channel needs none.
    pub fn get_acknowledgement_interval_ms(&self) -> Option<Ms> {
        if self.sparse.is_active() {
            return Some(
                SPARSE_ACKNOWLEDGEMENT_MS + self.latency_ms + self.sparse.data_delay_ms / 5,
            );
        }
        (self.radio.has_send_reports && self.is_slow())
            .then(|| Ms::from(self.radio.dwell_ms) + self.get_frame_ms() / 2)
    }

    /// Returns whether one more forwarder or collector takes several percent of a fast IP channel.
    /// Hopping radios gained in some scenarios and lost in others: see `journal/set-agreement.md`.
    pub fn is_fleet_large(&self) -> bool {
        self.unit_count >= MIN_LARGE_UNIT_COUNT && !self.is_slow() && !self.radio.has_send_reports
    }

    /// Returns whether a large fleet has had no standing queue for the last slots.
    pub fn has_headroom(&self) -> bool {
        self.is_fleet_large() && self.get_peak_congestion() < MAX_LOSS_CONGESTION
    }

    pub fn is_slow(&self) -> bool {
        self.radio.bitrate_bps < SLOW_BITRATE_BPS
    }

    pub fn get_bytes_per_s(&self) -> f64 {
        f64::from(self.radio.bitrate_bps) / 8.0
    }

    /// Returns the bytes of airtime that a frame of `length` bytes takes.
    pub fn get_cost(&self, length: usize) -> f64 {
        length as f64 + f64::from(self.radio.frame_overhead_bytes)
    }

    pub fn get_airtime_ms(&self, length: usize) -> f64 {
        1000.0 * self.get_cost(length) / self.get_bytes_per_s()
    }

    /// Returns the estimated number of units that share the channel, at least 1.
    pub fn get_unit_count(&self) -> usize {
        (self.unit_count as usize).max(1)
    }

    /// Returns the bytes a second of `share` that fall to one of all units.
    pub fn get_unit_rate(&self, share: f64) -> f64 {
        share * self.get_bytes_per_s() / self.unit_count
    }

    /// Returns the bytes a second of `share` that fall to one forwarder.
    pub fn get_forwarder_rate(&self, share: f64) -> f64 {
        // A forwarder set that is out of date, or that liars have enlarged, must not throttle its forwarders.
        share * self.get_bytes_per_s() / self.forwarder_set_size.min(MAX_BUDGET_FORWARDER_COUNT)
    }

    /// Returns the bytes a second of all bundles, sent once.
    pub fn get_stream_rate(&self) -> f64 {
        predict_stream_bytes(
            self.unit_count,
            self.forwarder_set_size,
            self.signing_interval,
        ) / self.get_period_s(self.signing_interval)
    }

    /// Returns the airtime in which `forwarder_count` forwarders send one run of `unit_count` imported units.
    pub fn get_import_cost_s(&self, unit_count: usize, forwarder_count: f64) -> f64 {
        unit_count as f64 * IMPORTED_RUN_BYTES * forwarder_count * IMPORT_REDUNDANCY
            / self.get_bytes_per_s()
    }

    /// Returns how many senders of one item a requester may need.
    pub fn get_max_copy_count(&self) -> usize {
        ((COPY_SHARE / self.get_copy_share()) as usize).max(MIN_COPY_COUNT)
    }

    /// Returns the part of the stream that one holder may go on sending to one requester.
    pub fn get_answer_rate(&self) -> f64 {
        let share = ANSWER_SHARE + IDLE_ANSWER_FRACTION * self.idle_share;
        (share / self.get_copy_share()).clamp(MIN_ANSWER_RATE, FARTHER_HOLDER_COST)
    }

    /// The most item bytes in one frame.
    pub fn get_max_payload(&self) -> usize {
        let room = usize::from(self.radio.max_frame_bytes).saturating_sub(OVERHEAD_BYTES);
        room.clamp(128, (1 << LENGTH_BITS) - 1)
    }

    /// The payload of a frame whose loss only parity repairs. Shorter frames even out the losses,
    /// and longer ones spend less on overhead.
    pub fn get_coded_payload(&self) -> usize {
        ((CODED_PAYLOAD_FACTOR * self.get_cost(OVERHEAD_BYTES)) as usize)
            .min(self.get_max_payload())
    }

    /// How long the first uplinks of one slot take on air, over which they are spread.
    pub fn get_uplink_window_ms(&self) -> Ms {
        if self.sparse.is_active() {
            return MAX_SPARSE_WINDOW_MS.min(self.timing.slot_ms * SPARSE_WINDOW_PERCENT / 100);
        }
        let bytes =
            self.unit_count / self.get_sector_count() as f64 * self.get_cost(UPLINK_BYTES as usize);
        (((WINDOW_FACTOR + SCARCE_WINDOW_FACTOR * self.scarcity) * bytes / self.get_bytes_per_s())
            as Ms)
            .clamp(10, self.timing.slot_ms / 2)
    }

    /// The forwarders of three rounds share the digests' airtime, or all senders heard if those are more.
    pub fn get_digest_interval_ms(&self, heard_count: usize) -> Ms {
        if self.sparse.is_active() {
            return SPARSE_DIGEST_INTERVAL_MS;
        }
        let cost = self.get_cost(OVERHEAD_BYTES) + DIGEST_BYTES;
        let sender_count = CLASS_COUNT as f64 * self.forwarder_set_size;
        let interval_ms = (1000.0 * cost * sender_count / (DIGEST_SHARE * self.get_bytes_per_s()))
            .clamp(100.0, 500.0);
        (interval_ms * (heard_count as f64 / sender_count).max(1.0)) as Ms
    }

    /// Returns the share of the channel that one more sender of all bundles takes.
    fn get_copy_share(&self) -> f64 {
        self.get_stream_rate() * REPEAT_FACTOR / self.get_bytes_per_s()
    }

    fn get_period_s(&self, signing_interval: u64) -> f64 {
        signing_interval as f64 * self.timing.slot_ms as f64 / 1000.0
    }

    fn predict_share(&self, signing_interval: u64, unsensed_loss: f64) -> f64 {
        self.predict_uplink_share(self.unit_count, signing_interval)
            + self.forwarder_set_size
                * self.predict_forwarder_share(signing_interval, unsensed_loss)
            + (self.get_import_cost_s(self.imported_unit_count, self.forwarder_set_size)
                / self.get_period_s(signing_interval))
            .min(IMPORT_SHARE)
    }

    fn predict_uplink_share(&self, unit_count: f64, signing_interval: u64) -> f64 {
        let uplink_bytes = unit_count * self.get_cost(UPLINK_BYTES as usize) * REPEAT_FACTOR;
        uplink_bytes / self.get_period_s(signing_interval) / self.get_bytes_per_s()
    }

    fn predict_forwarder_share(&self, signing_interval: u64, unsensed_loss: f64) -> f64 {
        let stream_bytes =
            predict_stream_bytes(self.unit_count, self.forwarder_set_size, signing_interval);
        // Parity must also cover the variance of the losses that the sender cannot sense.
        let parity_factor = PARITY_FACTOR * (unsensed_loss - MIN_PARITY_LOSS).max(0.0).sqrt();
        self.predict_copy_share(
            stream_bytes,
            signing_interval,
            self.repeat_factor + parity_factor,
        )
    }

    fn predict_copy_share(
        &self,
        stream_bytes: f64,
        signing_interval: u64,
        repeat_factor: f64,
    ) -> f64 {
        let frame_count =
            stream_bytes / (1.5 * self.get_coded_payload() as f64) + signing_interval as f64;
        let copy_bytes = stream_bytes + frame_count * self.get_cost(OVERHEAD_BYTES);
        copy_bytes * repeat_factor / self.get_period_s(signing_interval) / self.get_bytes_per_s()
    }
}
