//! The senders of recent authentic broadcasts, and the loss and delay that their frames show.
//!
//! Every estimate is a percentile over senders, so that one liar does not move it.

use std::collections::BTreeMap;

use firemesh_link::budget::Budget;
use firemesh_link::transit::Transit;
use firemesh_types::{KeyId, Ms, NEVER, UnitId, find_percentile};

use crate::parameters::{IDLE_DELAY_MS, IP_DELAY_PERCENTILE, LIAR_UNFULFILLED_COUNT, ROUND_MS};
use crate::state::push_audit::PushAudit;
use crate::wire::broadcast::{Broadcast, REPORT_COUNT};

const RETENTION_MS: Ms = 10_000;
/// How far behind a sender's clock is taken to be at most, until its frames show otherwise.
const INITIAL_OFFSET_MS: Ms = 10;
/// A clock that a round trip shows to be this far behind has a late position source.
const LATE_SOURCE_MS: Ms = 200;
/// A sender that is further ahead does not stay so.
const MAX_LEAD_MS: Ms = 100;
const MAX_DELAY_MS: Ms = 300;
const QUEUE_MEMORY_MS: Ms = 60_000;
/// A shorter least transit time is airtime, and a longer one a standing queue or a late position source.
const IP_LATENCY_MS: std::ops::Range<Ms> = 15..150;
/// What the least transit time rises by in each slot.
const TRANSIT_DRIFT_MS: f64 = 0.25;
/// A constant part of a peer's delay that is no longer than this is airtime or rounding.
const MAX_AIRTIME_MS: Ms = 5;
/// A full buffer's delay is constant too, so the part of a peer's delay above this counts as a queue.
const MAX_CONSTANT_DELAY_MS: Ms = 400;
const MAX_PEER_COUNT: usize = 256;
/// How long a peer's last frame counts towards the delay.
const DELAY_WINDOW_MS: Ms = 300;
/// The reported frames of one peer that make one estimate of a delivery ratio.
const MIN_SAMPLE_COUNT: u32 = 4;
/// A peer whose frames arrive this much more rarely than the others' has a bad link, or lies.
const MAX_RATIO_DEVIATION: f64 = 0.35;
/// Of 16 consecutive dwells.
const MAX_WITNESS_DWELL_COUNT: u32 = 10;

pub struct Peer {
    pub unit: UnitId,
    pub heard_ms: Ms,
    pub is_busy: bool,

    pub cadence: u8,
    range_codes: [u8; 3],
    /// Requests since it last delivered something new: for items, and for records or heads.
    pub unanswered_count: u8,
    pub unanswered_sync_count: u8,
    /// The items that it alone has listed lately, and that never arrived.
    pub unfulfilled_count: u8,
    pub push_audit: PushAudit,
    /// For bundles of few members, which cost far more for each update.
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
    next_round: u64,
    duty_mask: u8,
    sequence: u16,
    /// Bit `n` stands for the frame `n` before `sequence`.
    received_mask: u64,
    counted_mask: u64,
    /// The frames that it sends for each one received.
    mean_step_count: f64,
    /// For clear and for suspect frames: how many arrived, and how many were reported.
    sample_counts: [[u32; 2]; 2],
    /// The running means of their ratios.
    mean_ratios: [Option<f64>; 2],

    pub delay_ms: Ms,
    /// By how much its last transit time exceeded the constant part.
    excess_transit_ms: Ms,
    /// When the last frame that it confirmed had left, and by how much `delay_ms` exceeded the round trip.
    round_trip: (Ms, Ms),
}

pub struct Peers {
    /// The least time that any signed frame has taken. It rises slowly, in case a clock was wrong.
    min_transit_ms: Option<f64>,
    /// Until then no delay counts as latency, because a longer one has shown a queue.
    queue_until_ms: Ms,
    peers: Vec<Peer>,
    /// By unit: the least difference between this node's time and a frame's, which is the clocks' offset.
    min_offsets_ms: Vec<Ms>,
    /// Outlasts `peers`, so that a sender which returns during a queue is measured against its earlier frames.
    transits: BTreeMap<UnitId, Transit>,
    /// The offset of the units whose frames have shown no lower one.
    initial_offset_ms: Ms,
    /// The chance that a frame arrives if its sender found the dwell clear, and if it did not.
    pub delivery_ratios: [f64; 2],
    /// The samples of each so far.
    sample_counts: [f64; 2],
    /// How long broadcasts wait for the air.
    pub delay_ms: Ms,
    /// The same without the constant part of each sender's delay.
    pub variable_delay_ms: Ms,
    /// The sum of the differences between the two in this slot.
    constant_delay_sum_ms: Ms,
    delay_percentile: usize,
    /// The sum and the number of the values of `delay_ms` in this slot.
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

    /// Returns whether its last frame tells whether it is a member of `round`.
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

    fn get_variable_delay_ms(&self) -> Ms {
        match self.delay_ms - self.excess_transit_ms > MAX_AIRTIME_MS {
            true => (self.excess_transit_ms).max(self.delay_ms - MAX_CONSTANT_DELAY_MS),
            false => self.delay_ms,
        }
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
            min_offsets_ms: Vec::new(),
            transits: BTreeMap::new(),
            initial_offset_ms: INITIAL_OFFSET_MS,
            min_transit_ms: None,
            queue_until_ms: NEVER,
            delivery_ratios: [if is_channel_slow { 0.93 } else { 0.9 }, 0.3],
            sample_counts: [0.0; 2],
            delay_ms: 0,
            variable_delay_ms: 0,
            constant_delay_sum_ms: 0,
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

    /// `offset_ms` is this node's time less the frame's, and `round` is the frame's.
    pub fn observe_broadcast(
        &mut self,
        now_ms: Ms,
        unit: UnitId,
        sequence: u16,
        broadcast: &Broadcast,
        offset_ms: Ms,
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
                cadence: 0,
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
                round_trip: (NEVER, 0),

                delay_ms: 0,
                excess_transit_ms: 0,
            });
        }
        if self.min_offsets_ms.len() <= unit.to_index() {
            self.min_offsets_ms
                .resize(unit.to_index() + 1, self.initial_offset_ms);
        }
        let min_offset_ms = &mut self.min_offsets_ms[unit.to_index()];
        // The sender was ahead, and one of the two clocks has been corrected.
        if *min_offset_ms < -MAX_LEAD_MS && offset_ms >= 0 {
            *min_offset_ms = INITIAL_OFFSET_MS;
        }
        *min_offset_ms = offset_ms.min(*min_offset_ms);
        let delay_ms = offset_ms - *min_offset_ms;
        let min_transit_ms = self.min_transit_ms.get_or_insert(f64::MAX);
        *min_transit_ms = min_transit_ms.min(offset_ms.max(0) as f64);
        let transit_ms = now_ms - broadcast.time_ms;
        let excess_transit_ms = (self.transits.entry(unit))
            .or_insert_with(|| Transit::new(now_ms, transit_ms))
            .observe_frame(now_ms, transit_ms);
        let peer = self.get_mut(unit).expect("the peer was added above");
        peer.excess_transit_ms = excess_transit_ms;
        peer.count_frame(sequence);
        peer.count_reports(broadcast.sensor_reports);
        (peer.heard_ms, peer.is_busy) = (now_ms, broadcast.is_busy);

        peer.range_codes = broadcast
            .digest
            .as_ref()
            .map_or(peer.range_codes, |digest| digest.range_codes);
        (peer.next_round, peer.duty_mask) = (round + 1, broadcast.duty_mask);
        (peer.delay_ms, peer.cadence) = (delay_ms, broadcast.cadence);
        self.update_delay(now_ms);
    }

    /// As `observe_broadcast`, for an unsigned frame of a known peer. Its time may be forged.
    pub fn observe_unsigned(&mut self, now_ms: Ms, unit: UnitId, sequence: u16, is_busy: bool) {
        if let Some(peer) = self.get_mut(unit) {
            peer.count_frame(sequence);
            (peer.heard_ms, peer.is_busy) = (now_ms, is_busy);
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
        let find_delay_ms = |get_delay_ms: fn(&Peer) -> Ms| {
            let delays = Vec::from_iter(neighbours.clone().map(get_delay_ms));
            find_percentile(delays, self.delay_percentile).map_or(0, |ms| ms.min(MAX_DELAY_MS))
        };
        self.delay_ms = find_delay_ms(|peer| peer.delay_ms);
        self.variable_delay_ms = find_delay_ms(Peer::get_variable_delay_ms);
        self.constant_delay_sum_ms += self.delay_ms - self.variable_delay_ms;
        let latency_ms = self.estimate_latency_ms();
        if latency_ms > 0 && self.delay_ms > latency_ms + IDLE_DELAY_MS {
            self.queue_until_ms = now_ms + QUEUE_MEMORY_MS;
        }
        self.delay_samples = (
            self.delay_samples.0 + self.delay_ms,
            self.delay_samples.1 + 1,
        );
    }

    /// Call it when the last broadcast of `unit` has a receipt for a frame of `departed_ms`. It cannot
    /// have waited longer than that round trip, so the rest of its delay is its clock, which a late
    /// position source has set back. That takes two frames, because receipts can collide.
    pub fn observe_round_trip(&mut self, now_ms: Ms, unit: UnitId, departed_ms: Ms) {
        let Some(peer) = self
            .get_mut(unit)
            .filter(|peer| peer.round_trip.0 != departed_ms)
        else {
            return;
        };
        let excess_ms = (peer.delay_ms - (now_ms - departed_ms)).max(0);
        let confirmed_ms = excess_ms.min(peer.round_trip.1);
        peer.round_trip = (departed_ms, excess_ms - confirmed_ms);
        peer.delay_ms -= confirmed_ms;
        self.min_offsets_ms[unit.to_index()] += confirmed_ms;
        // Other sources are likely as late, and each peer's receipts come only once in many rounds.
        if confirmed_ms >= LATE_SOURCE_MS && self.initial_offset_ms == INITIAL_OFFSET_MS {
            self.initial_offset_ms = self.min_offsets_ms[unit.to_index()];
            // Each peer's next frame lowers an offset that is too high.
            self.min_offsets_ms.fill(self.initial_offset_ms);
        }
    }

    /// Returns how long a frame of `unit` has waited, if this node's time is `offset_ms` past the frame's.
    pub fn compute_delay_ms(&self, unit: UnitId, offset_ms: Ms) -> Ms {
        (offset_ms - self.min_offsets_ms.get(unit.to_index()).unwrap_or(&0)).max(0)
    }

    /// Returns the part of `delay_ms` that is no wait for the air. A queue is empty at times, and a
    /// latency never is. Its jitter is taken to be as long again.
    pub fn estimate_latency_ms(&self) -> Ms {
        let latency_ms = (self.min_transit_ms.map(|ms| ms as Ms))
            .filter(|ms| IP_LATENCY_MS.contains(ms) && self.heard_ms >= self.queue_until_ms)
            .unwrap_or(0);
        let offsets_ms = (self.peers.iter()).map(|peer| self.min_offsets_ms[peer.unit.to_index()]);
        2 * latency_ms - offsets_ms.min().unwrap_or(0).clamp(0, latency_ms)
    }

    /// Returns the constant part of the value that `take_mean_delay_ms` returns next.
    pub fn get_mean_constant_delay_ms(&self) -> Ms {
        self.constant_delay_sum_ms / Ms::from(self.delay_samples.1.max(1))
    }

    /// Returns the mean delay since the last call.
    pub fn take_mean_delay_ms(&mut self) -> f64 {
        let (sum_ms, count) = std::mem::take(&mut self.delay_samples);
        self.constant_delay_sum_ms = 0;
        if count == 0 {
            self.delay_ms /= 2;
            self.variable_delay_ms /= 2;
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

    pub fn list_cadences(&self, now_ms: Ms) -> Vec<u64> {
        let recent = self
            .peers
            .iter()
            .filter(|peer| now_ms - peer.heard_ms < ROUND_MS);
        recent.map(|peer| peer.cadence.into()).collect()
    }

    /// Call it once in each slot.
    pub fn update_estimates(
        &mut self,
        now_ms: Ms,
        has_send_reports: bool,
        is_planned: impl Fn(UnitId) -> bool,
    ) {
        self.peers
            .retain(|peer| now_ms - peer.heard_ms < RETENTION_MS);
        self.min_transit_ms = self.min_transit_ms.map(|ms| ms + TRANSIT_DRIFT_MS);
        // Liars could outnumber the members, but rarely are members.
        if self.peers.iter().any(|peer| is_planned(peer.unit)) {
            let others = self.peers.iter_mut().filter(|peer| !is_planned(peer.unit));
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
            self.min_offsets_ms[peer.unit.to_index()] += 1 + if has_send_reports {
                peer.delay_ms / 16
            } else {
                0
            };
            if let Some(transit) = self.transits.get_mut(&peer.unit) {
                transit.add_drift(1);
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
