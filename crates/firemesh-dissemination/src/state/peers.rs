//! The senders of recent authentic broadcasts, and the loss and delay that their frames show.
//!
//! Every estimate is a percentile over senders, so that one liar does not move it.

use std::collections::BTreeMap;

use firemesh_link::budget::Budget;
use firemesh_link::transit::Transit;
use firemesh_link::window_minimum::WindowMinimum;
use firemesh_types::{KeyId, Ms, NEVER, UnitId, find_percentile, prefetch, select_percentile};
use smallvec::SmallVec;

use crate::parameters::{IP_DELAY_PERCENTILE, LIAR_UNFULFILLED_COUNT, ROUND_MS};
use crate::state::push_audit::PushAudit;
use crate::wire::broadcast::{Broadcast, REPORT_COUNT};

const RETENTION_MS: Ms = 10_000;
const MAX_DELAY_MS: Ms = 300;
/// A full buffer has a constant delay too. Two hops of this leave no time for a repeat, so the rest counts as a queue.
const MAX_LATENCY_MS: Ms = 900;
/// The latency follows the least round trip of one to two such windows. On an idle channel no queue can last, so the short one applies.
const LATENCY_WINDOW_MS: Ms = 300_000;
const IDLE_LATENCY_WINDOW_MS: Ms = 5000;
/// A queue stands if it has delayed every uplink of one to two such windows, by more than the margin.
const STANDING_WINDOW_MS: Ms = 1000;
const STANDING_MARGIN_MS: Ms = 15;
const MAX_JITTER_MS: Ms = 50;
/// At this spread of the transit times, a new frame weighs as much as all earlier ones.
const AVERAGED_SPREAD_MS: Ms = 25;
/// How long a peer's last frame counts towards the contention, besides the wait for the air.
const CONTENTION_WINDOW_MS: Ms = 100;
const LONG_DELAY_WINDOW_MS: Ms = 150;
const LONG_DELAY_PERCENTILE: usize = 75;
const BURST_DELAY_PERCENTILE: usize = 80;
const MAX_PEER_COUNT: usize = 256;
/// How long a peer's last frame counts towards the delay.
const DELAY_WINDOW_MS: Ms = 300;
/// The reported frames of one peer that make one estimate of a delivery ratio.
const MIN_SAMPLE_COUNT: u32 = 4;
/// A peer whose frames arrive this much more rarely than the others' has a bad link, or lies.
const MAX_RATIO_DEVIATION: f64 = 0.35;
/// Of 16 consecutive dwells.
const MAX_WITNESS_DWELL_COUNT: u32 = 10;

/// Each frame causes several scans of all peers, so the fields that those read share the first cache line.
#[repr(C, align(64))]
pub struct Peer {
    pub unit: UnitId,
    sequence: u16,
    pub is_busy: bool,
    /// The items that it alone has listed lately, and that never arrived.
    pub unfulfilled_count: u8,
    duty_mask: u8,
    pub heard_ms: Ms,
    next_round: u64,
    /// Bit `n` stands for the frame `n` before `sequence`.
    received_mask: u64,
    /// By how much its last frames took longer than its fastest, and the last one's airtime.
    pub delay_ms: Ms,
    pub airtime_ms: f64,

    pub signing_interval: u8,
    range_codes: [u8; 3],
    /// Requests since it last delivered something new: for items, and for records or heads.
    pub unanswered_count: u8,
    pub unanswered_sync_count: u8,
    pub push_audit: PushAudit,
    /// For bundles of few forwarders, which cost far more for each update.
    pub small_bundle_budget: Budget,
    /// A key in its last bundle for which this node has no certificate.
    pub unknown_key: Option<KeyId>,
    /// True if its last digest had another checksum of the first certificates.
    pub has_other_certificates: bool,
    /// When it first and last sent an invalid bundle that those may explain.
    pub invalid_bundle_ms: Option<[Ms; 2]>,
    /// Bit `n` is set if it was heard `n` dwells before `dwell`.
    dwell_mask: u16,
    dwell: u64,
    /// When it was last heard in more dwells than an honest sender is.
    pub dense_ms: Ms,
    /// When an unsigned frame in its name last had invalid data.
    pub polluted_ms: Ms,
    counted_mask: u64,
    /// The frames that it sends for each one received.
    mean_step_count: f64,
    /// For clear and for suspect frames: how many arrived, and how many were reported.
    sample_counts: [[u32; 2]; 2],
    /// The running means of their ratios.
    mean_ratios: [Option<f64>; 2],
}

pub struct Peers {
    peers: Vec<Peer>,
    /// Outlasts `peers`, so that a sender which returns during a queue is measured against its earlier frames.
    transits: BTreeMap<UnitId, Transit>,
    /// The least of the round trips that polls have stated, for the latency and for a standing queue.
    long_round_trip: WindowMinimum,
    short_round_trip: WindowMinimum,
    /// The time between the batches in which this node's radio delivers frames, or 0.
    pub batch_interval_ms: Ms,
    /// True if a large fleet reacts to each batch at once. The polled latency then includes that burst's
    /// queue, and only the senders of long frames show a full channel.
    pub has_batch_bursts: bool,
    /// How long the frames that arrive now have waited for this node's processor.
    pub receive_lag_ms: Ms,
    /// True if the fleet is too small to keep a queue standing.
    is_channel_idle: bool,
    /// The chance that a frame arrives if its sender found the dwell clear, and if it did not.
    pub delivery_ratios: [f64; 2],
    /// The samples of each so far.
    sample_counts: [f64; 2],
    /// How long broadcasts wait for the air.
    pub queue_delay_ms: Ms,
    /// That and the radio's latency: how long a frame takes to a neighbour.
    pub delay_ms: Ms,
    /// How long all of this node's last frames have waited.
    pub own_wait_ms: Ms,
    /// The part of the least transit time that is airtime, rounding or a usual wait.
    latency_margin_ms: Ms,
    delay_percentile: usize,
    /// The sum and the number of the values of `queue_delay_ms` in this slot.
    delay_samples: (Ms, u32),
    pub heard_ms: Ms,
    /// The share of the peers' frames that are lost.
    pub frame_loss: Option<f64>,
}

impl Peer {
    /// Returns whether it lists items that do not exist, or withholds those that it claims to send.
    /// That is no proof, so the node only prefers others.
    pub fn is_suspect(&self) -> bool {
        self.unfulfilled_count >= LIAR_UNFULFILLED_COUNT || self.push_audit.is_withholding()
    }

    pub fn claims_duty(&self, round: u64) -> bool {
        (self.next_round.checked_sub(round))
            .is_some_and(|age| age < 4 && self.duty_mask >> age & 1 == 1)
    }

    /// Returns whether its last signed frame claimed duty in its own round and the next.
    pub fn was_on_duty(&self) -> bool {
        self.duty_mask & 0b11 == 0b11
    }

    /// Returns whether its last frame tells whether it is a forwarder of `round`.
    pub fn knows_round(&self, round: u64) -> bool {
        self.next_round >= round
    }

    /// Returns whether enough of its frames arrive to rule out a chance replay from afar.
    pub fn has_working_link(&self) -> bool {
        (self.received_mask & 0xff).count_ones() >= 3
    }

    /// The same with a far lower chance of error, for a range, which one error lifts for a minute.
    pub fn has_steady_link(&self) -> bool {
        (self.received_mask & 0xfff).count_ones() >= 6
    }

    /// Returns whether its last frame arrived alone, as a replay from afar does.
    pub fn is_stray(&self) -> bool {
        (self.received_mask & 0xff).count_ones() < 2
    }

    /// Takes the sequence number of any authentic frame.
    pub fn count_frame(&mut self, sequence: u16) {
        let step_count = u32::from(sequence.wrapping_sub(self.sequence));
        if let age @ 1..=8 = self.sequence.wrapping_sub(sequence) {
            // The gap that it left was counted as a loss.
            self.mean_step_count = (self.mean_step_count - 0.15).max(1.0);
            self.received_mask |= 1 << age;
            return;
        }
        self.sequence = sequence;
        if (1..=2 * REPORT_COUNT).contains(&step_count) {
            self.mean_step_count += (f64::from(step_count) - self.mean_step_count) * 0.15;
        }
        self.received_mask = self.received_mask.unbounded_shl(step_count) | 1;
        // After a long gap the peer was out of reach, which is not loss.
        self.counted_mask = if step_count > REPORT_COUNT {
            !1
        } else {
            self.counted_mask << step_count
        };
    }

    /// Takes the dwell of any authentic frame.
    pub fn count_dwell(&mut self, now_ms: Ms, dwell: u64) {
        let step_count = dwell.abs_diff(std::mem::replace(&mut self.dwell, dwell));
        self.dwell_mask = self.dwell_mask.unbounded_shl(step_count.min(16) as u32) | 1;
        if self.dwell_mask.count_ones() > MAX_WITNESS_DWELL_COUNT {
            self.dense_ms = now_ms;
        }
    }

    /// The radio adds a random delay of about `spread_ms`. The greater that is, the more frames are averaged.
    fn add_delay(&mut self, delay_ms: Ms, spread_ms: Ms) {
        self.delay_ms =
            (AVERAGED_SPREAD_MS * delay_ms.max(0) + spread_ms * self.delay_ms + spread_ms / 2)
                / (AVERAGED_SPREAD_MS + spread_ms);
    }

    fn count_reports(&mut self, reports: u32) {
        for age in 1..=REPORT_COUNT {
            if let class @ (1 | 2) = reports >> (2 * (age - 1)) & 3
                && self.counted_mask >> age & 1 == 0
            {
                self.counted_mask |= 1 << age;
                let [received_count, reported_count] = &mut self.sample_counts[class as usize - 1];
                *received_count += (self.received_mask >> age & 1) as u32;
                *reported_count += 1;
            }
        }
    }
}

impl Peers {
    pub fn new(has_send_reports: bool, is_channel_slow: bool) -> Self {
        Self {
            peers: Vec::new(),
            transits: BTreeMap::new(),
            long_round_trip: WindowMinimum::default(),
            short_round_trip: WindowMinimum::default(),
            is_channel_idle: false,
            batch_interval_ms: 0,
            has_batch_bursts: false,
            receive_lag_ms: 0,
            delivery_ratios: [if is_channel_slow { 0.93 } else { 0.9 }, 0.3],
            sample_counts: [0.0; 2],
            delay_ms: 0,
            queue_delay_ms: 0,
            own_wait_ms: 0,
            latency_margin_ms: if has_send_reports || is_channel_slow {
                30
            } else {
                4
            },
            delay_percentile: if has_send_reports {
                49
            } else {
                IP_DELAY_PERCENTILE
            },
            delay_samples: (0, 0),
            heard_ms: NEVER,
            frame_loss: None,
        }
    }

    pub fn prefetch_peers(&self) {
        self.peers.iter().for_each(|peer| prefetch(&peer.unit));
    }

    pub fn iter(&self) -> impl Iterator<Item = &Peer> {
        self.peers.iter()
    }

    pub fn get(&self, unit: UnitId) -> Option<&Peer> {
        self.peers.iter().find(|peer| peer.unit == unit)
    }

    pub fn get_mut(&mut self, unit: UnitId) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|peer| peer.unit == unit)
    }

    pub fn is_suspect(&self, unit: UnitId) -> bool {
        self.get(unit).is_some_and(Peer::is_suspect)
    }

    /// Returns whether `unit` lists many items that do not exist. Its other claims then count for less.
    pub fn is_liar(&self, unit: UnitId) -> bool {
        self.get(unit)
            .is_some_and(|peer| peer.unfulfilled_count >= LIAR_UNFULFILLED_COUNT)
    }

    pub fn remove(&mut self, unit: UnitId) {
        self.peers.retain(|peer| peer.unit != unit);
    }

    pub fn count_heard(&self, now_ms: Ms, window_ms: Ms) -> usize {
        self.peers
            .iter()
            .filter(|peer| now_ms - peer.heard_ms < window_ms)
            .count()
    }

    /// The loss that senders cannot sense, and must cover with parity.
    pub fn get_unsensed_loss(&self) -> f64 {
        1.0 - self.delivery_ratios[0]
    }

    /// `round` is the frame's.
    pub fn observe_broadcast(
        &mut self,
        now_ms: Ms,
        unit: UnitId,
        sequence: u16,
        broadcast: &Broadcast,
        round: u64,
    ) {
        if self.get(unit).is_none() {
            if self.peers.len() == MAX_PEER_COUNT {
                self.peers.sort_by_key(|peer| -peer.heard_ms);
                self.peers.pop();
            }
            self.peers.push(Peer {
                unit,
                heard_ms: now_ms,
                is_busy: false,
                signing_interval: 0,
                range_codes: [0; 3],
                unanswered_count: 0,
                unanswered_sync_count: 0,
                unfulfilled_count: 0,
                push_audit: PushAudit::default(),
                small_bundle_budget: Budget::new(60.0, 40.0),
                unknown_key: None,
                has_other_certificates: false,
                invalid_bundle_ms: None,

                dwell_mask: 0,
                dwell: 0,
                dense_ms: NEVER,
                polluted_ms: NEVER,
                next_round: 0,
                duty_mask: 0,
                sequence: sequence.wrapping_sub(u64::BITS as u16),
                received_mask: 0,
                counted_mask: 0,
                mean_step_count: 1.0 / (1.0 - self.frame_loss.unwrap_or(0.3)),
                sample_counts: Default::default(),
                mean_ratios: [None; 2],
                delay_ms: 0,
                airtime_ms: 1.0,
            });
        }
        let transit = (self.transits.entry(unit))
            .or_insert_with(|| Transit::new(now_ms, sequence, broadcast.uptime_ms));
        let excess_transit_ms =
            transit.observe_frame(now_ms, sequence, broadcast.uptime_ms) - self.receive_lag_ms;
        let spread_ms = self.get_spread_ms();
        let peer = self.get_mut(unit).expect("the peer was added above");
        peer.count_frame(sequence);
        peer.count_reports(broadcast.sensor_reports);
        (peer.heard_ms, peer.is_busy) = (now_ms, broadcast.is_busy);

        peer.range_codes = broadcast
            .digest
            .as_ref()
            .map_or(peer.range_codes, |digest| digest.range_codes);
        (peer.next_round, peer.duty_mask) = (round + 1, broadcast.duty_mask);
        peer.signing_interval = broadcast.signing_interval;
        peer.add_delay(excess_transit_ms, spread_ms);
        self.update_delay(now_ms);
    }

    /// Takes a frame of a known peer that has only a token. Its time may be forged, so it lowers no transit time.
    pub fn observe_unsigned(&mut self, now_ms: Ms, unit: UnitId, sequence: u16, uptime_ms: u16) {
        let delay_ms = now_ms - self.to_own_time_ms(unit, uptime_ms, now_ms) - self.receive_lag_ms;
        let spread_ms = self.get_spread_ms();
        if let Some(peer) = self.get_mut(unit) {
            peer.count_frame(sequence);
            peer.heard_ms = now_ms;
            peer.add_delay(delay_ms, spread_ms);
        }
        self.update_delay(now_ms);
    }

    fn update_delay(&mut self, now_ms: Ms) {
        self.heard_ms = now_ms;
        let recent = self
            .peers
            .iter()
            .filter(|peer| now_ms - peer.heard_ms < DELAY_WINDOW_MS);
        // A replay from afar is late without having waited for the air.
        let has_neighbour = recent.clone().any(|peer| !peer.is_stray());
        let neighbours = recent.filter(|peer| !has_neighbour || !peer.is_stray());
        let delays_ms = neighbours.map(|peer| self.get_wait_ms(peer));
        let percentile = match self.has_batch_bursts {
            true => BURST_DELAY_PERCENTILE,
            false => self.delay_percentile,
        };
        self.queue_delay_ms =
            find_peer_percentile(delays_ms, percentile).map_or(0, |ms| ms.min(MAX_DELAY_MS));
        self.delay_ms = self.queue_delay_ms + self.get_latency_ms();
        self.delay_samples = (
            self.delay_samples.0 + self.queue_delay_ms,
            self.delay_samples.1 + 1,
        );
    }

    /// Returns how many times its airtime a frame waits. A sender's own queue adds to that, so a
    /// sender that has one slows down.
    pub fn estimate_contention(&self, now_ms: Ms) -> f64 {
        let recent = (self.peers.iter()).filter(|peer| {
            now_ms - peer.heard_ms < CONTENTION_WINDOW_MS + self.queue_delay_ms && !peer.is_stray()
        });
        let counts = recent.map(|peer| {
            ((self.get_wait_ms(peer).min(2 * MAX_DELAY_MS) - 2) as f64 / peer.airtime_ms) as u32
        });
        f64::from(find_peer_percentile(counts, 50).unwrap_or(0))
    }

    /// Returns how long the slower of the last frames have waited.
    pub fn find_long_delay_ms(&self, now_ms: Ms) -> Ms {
        let recent = (self.peers.iter()).filter(|peer| {
            now_ms - peer.heard_ms < LONG_DELAY_WINDOW_MS + self.queue_delay_ms && !peer.is_stray()
        });
        let delays_ms = recent.map(|peer| self.get_wait_ms(peer));
        find_peer_percentile(delays_ms, LONG_DELAY_PERCENTILE).unwrap_or(0)
    }

    /// Takes the round trip that a poll states. A liar can only lower the latency, unless no other unit polls.
    pub fn observe_round_trip(&mut self, now_ms: Ms, round_trip_ms: Ms, is_channel_idle: bool) {
        // The collector has added its margin.
        let round_trip_ms = round_trip_ms * 4 / 5;
        let window_ms = if is_channel_idle {
            IDLE_LATENCY_WINDOW_MS
        } else {
            LATENCY_WINDOW_MS
        };
        self.is_channel_idle = is_channel_idle;
        self.long_round_trip
            .add_sample(now_ms, window_ms, round_trip_ms);
        self.short_round_trip
            .add_sample(now_ms, STANDING_WINDOW_MS, round_trip_ms);
    }

    /// Returns how long a frame takes to a neighbour on an idle channel.
    pub fn get_latency_ms(&self) -> Ms {
        self.get_polled_latency_ms() + self.batch_interval_ms / 2
    }

    /// Returns the usual part of an idle channel's transit time that exceeds the least. A radio's jitter is taken to be as long as its latency.
    fn get_spread_ms(&self) -> Ms {
        let max_jitter_ms = if self.has_batch_bursts {
            0
        } else {
            MAX_JITTER_MS
        };
        self.get_polled_latency_ms().min(max_jitter_ms) + self.batch_interval_ms / 2
    }

    /// Returns half of the least round trip. Collectors leave the wait for a batch out of that.
    fn get_polled_latency_ms(&self) -> Ms {
        (self.long_round_trip.get_minimum().unwrap_or(0) / 2 - self.latency_margin_ms)
            .clamp(0, MAX_LATENCY_MS)
    }

    /// Returns how long the last frame of `peer` has waited for the air.
    fn get_wait_ms(&self, peer: &Peer) -> Ms {
        (peer.delay_ms - self.get_spread_ms()).max(self.get_standing_delay_ms())
    }

    /// Returns the wait that every frame has. A sender's transit times hide it if its first frames had it too.
    fn get_standing_delay_ms(&self) -> Ms {
        let round_trip_ms = self.short_round_trip.get_minimum().unwrap_or(0);
        let idle_round_trip_ms = match self.is_channel_idle {
            true => 2 * MAX_LATENCY_MS,
            false => (self.get_latency_ms() * 5 / 2).min(2 * MAX_LATENCY_MS),
        };
        (round_trip_ms - idle_round_trip_ms - STANDING_MARGIN_MS).max(self.own_wait_ms)
    }

    /// Returns when a frame that `unit` made at its `uptime_ms` would have arrived without any wait. It did at `now_ms`.
    pub fn to_own_time_ms(&self, unit: UnitId, uptime_ms: u16, now_ms: Ms) -> Ms {
        (self.transits.get(&unit)).map_or(now_ms, |transit| {
            now_ms - transit.measure_excess_ms(now_ms, uptime_ms).max(0)
        })
    }

    /// The inverse of `to_own_time_ms`.
    pub fn to_peer_time_ms(&self, unit: UnitId, now_ms: Ms) -> Option<u16> {
        Some(self.transits.get(&unit)?.to_sender_time_ms(now_ms))
    }

    /// Returns the mean wait for the air since the last call.
    pub fn take_mean_delay_ms(&mut self) -> f64 {
        let (sum_ms, count) = std::mem::take(&mut self.delay_samples);
        if count == 0 {
            self.short_round_trip = WindowMinimum::default();
            self.queue_delay_ms /= 2;
            self.delay_ms = self.queue_delay_ms + self.get_latency_ms();
        }
        sum_ms as f64 / f64::from(count.max(1))
    }

    /// Returns the median of the ranges that the peers use.
    pub fn find_range_codes(&self, now_ms: Ms) -> [Option<u8>; 3] {
        [0, 1, 2].map(|kind| {
            let recent = self
                .peers
                .iter()
                .filter(|peer| now_ms - peer.heard_ms < 2 * ROUND_MS);
            find_percentile(
                recent
                    .map(|peer| peer.range_codes[kind])
                    .filter(|code| *code > 0)
                    .collect(),
                49,
            )
        })
    }

    pub fn list_signing_intervals(&self, now_ms: Ms) -> Vec<u64> {
        let recent = self
            .peers
            .iter()
            .filter(|peer| now_ms - peer.heard_ms < ROUND_MS);
        recent.map(|peer| peer.signing_interval.into()).collect()
    }

    /// Call it once in each slot.
    pub fn update_estimates(
        &mut self,
        now_ms: Ms,
        has_send_reports: bool,
        is_selected: impl Fn(UnitId) -> bool,
    ) {
        self.peers
            .retain(|peer| now_ms - peer.heard_ms < RETENTION_MS);
        // Liars could outnumber the forwarders, but rarely are forwarders.
        if self.peers.iter().any(|peer| is_selected(peer.unit)) {
            let others = self.peers.iter_mut().filter(|peer| !is_selected(peer.unit));
            others.for_each(|peer| peer.sample_counts = Default::default());
        }

        for (class, ratio) in self.delivery_ratios.iter_mut().enumerate() {
            let mut samples = Vec::new();
            for peer in &mut self.peers {
                if peer.sample_counts[class][1] >= MIN_SAMPLE_COUNT {
                    let [received, reported] = std::mem::take(&mut peer.sample_counts[class]);
                    let sample = f64::from(received) / f64::from(reported);
                    let mean = peer.mean_ratios[class].get_or_insert(sample);
                    *mean += (sample - *mean) * 0.3;
                    samples.push((*mean, sample));
                }
            }
            // A slot has few samples, and liars send the most, so each is held against all peers.
            let means = self.peers.iter().filter_map(|peer| peer.mean_ratios[class]);
            let percents = Vec::from_iter(means.map(|mean| (100.0 * mean) as u32));
            let median = f64::from(find_percentile(percents, 50).unwrap_or(0)) / 100.0;
            samples.retain(|(mean, ..)| *mean >= median - MAX_RATIO_DEVIATION);

            let mut samples = Vec::from_iter(samples.into_iter().map(|(_, sample)| sample));
            samples.sort_by(f64::total_cmp);
            // The mean of the middle half has less noise than the median.
            let trimmed_count = (samples.len() + 1) / 4;
            for sample in &samples[trimmed_count..samples.len() - trimmed_count] {
                // The initial ratio is a guess, so it weighs as much as one sample.
                self.sample_counts[class] += 1.0;
                *ratio += (sample - *ratio) * (1.0 / (1.0 + self.sample_counts[class])).max(0.15);
            }
        }
        let recent = self
            .peers
            .iter()
            .filter(|peer| now_ms - peer.heard_ms < ROUND_MS);
        let step_counts = recent
            .map(|peer| (1000.0 * peer.mean_step_count) as u32)
            .collect();
        self.frame_loss = find_percentile(step_counts, 49)
            .map(|count| 1.0 - 1000.0 / f64::from(count))
            .or(self.frame_loss);
        // The promises end at 50% loss, and more parity would only fill the channel.
        self.delivery_ratios[0] = self.delivery_ratios[0].max(0.5);
        // Follows a clock that is behind. A frame that did not wait undoes it. An IP radio can
        // hold a queue in which every frame waits, and that must not pass for a clock offset.
        for peer in self
            .peers
            .iter()
            .filter(|peer| now_ms - peer.heard_ms < 2 * DELAY_WINDOW_MS)
        {
            if let Some(transit) = self.transits.get_mut(&peer.unit) {
                transit.add_drift(
                    1 + if has_send_reports {
                        peer.delay_ms / 16
                    } else {
                        0
                    },
                );
            }
        }
    }

    /// Call it once in each round, so that a peer that was out of luck is asked again.
    pub fn decay_failures(&mut self) {
        for peer in &mut self.peers {
            peer.unanswered_count = peer.unanswered_count.saturating_sub(1);
            peer.unanswered_sync_count = peer.unanswered_sync_count.saturating_sub(1);
            peer.push_audit.decay_score();
            peer.unfulfilled_count -= peer.unfulfilled_count.div_ceil(4);
        }
    }
}

/// Allocates nothing for a usual number of peers, because it runs for every frame.
fn find_peer_percentile<Value: Ord + Copy>(
    values: impl Iterator<Item = Value>,
    percent: usize,
) -> Option<Value> {
    select_percentile(&mut SmallVec::<[Value; 32]>::from_iter(values), percent)
}
