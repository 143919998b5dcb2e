//! The delay from the end of a frame's airtime until each receiver's node gets it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::RadioSet;

/// Latencies are drawn in steps of at most this, so that receivers of one frame share arrivals.
const MAX_LATENCY_STEP: Duration = Duration::from_millis(1);

/// Holds frames for their latency and until the next batch. Frames may overtake each other.
pub struct ReceiveQueue<F> {
    latency: RangeInclusive<Duration>,
    latency_step_count: u32,
    /// Zero disables batching.
    batch_interval: Duration,
    /// All radios share it, as Wi-Fi stations share a beacon.
    batch_phase: Duration,
    rng: ChaCha8Rng,
    /// By arrival time, then in the order of the calls of [`ReceiveQueue::push_frame`].
    arrivals: BTreeMap<(Duration, u64), (RadioSet, F)>,
    pushed_count: u64,
}

impl<F: Clone> ReceiveQueue<F> {
    /// `latency` must not be empty.
    pub fn new(
        latency: RangeInclusive<Duration>,
        batch_interval: Duration,
        seed: [u8; 32],
    ) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        let width = *latency.end() - *latency.start();
        Self {
            latency,
            latency_step_count: width.as_nanos().div_ceil(MAX_LATENCY_STEP.as_nanos()) as u32,
            batch_interval,
            batch_phase: batch_interval.mul_f64(rng.random()),
            rng,
            arrivals: BTreeMap::new(),
            pushed_count: 0,
        }
    }

    /// Queues a frame whose airtime ended at `end`, with one latency draw for each receiver.
    pub fn push_frame(&mut self, end: Duration, receivers: RadioSet, frame: F) {
        self.pushed_count += 1;
        if self.latency_step_count == 0 {
            let time = self.find_next_batch(end + *self.latency.start());
            (self.arrivals).insert((time, self.pushed_count), (receivers, frame));
            return;
        }
        let mut draws: Vec<(Duration, usize)> = (receivers.ones())
            .map(|radio| (self.draw_arrival_time(end), radio))
            .collect();
        draws.sort_unstable();
        for equal_draws in draws.chunk_by(|first, second| first.0 == second.0) {
            let mut radios = RadioSet::with_capacity(receivers.len());
            radios.extend(equal_draws.iter().map(|&(_, radio)| radio));
            let key = (equal_draws[0].0, self.pushed_count);
            self.arrivals.insert(key, (radios, frame.clone()));
        }
    }

    /// Removes the earliest arrival that is due by `now`, and returns its time, receivers and frame.
    pub fn pop_arrival(&mut self, now: Duration) -> Option<(Duration, RadioSet, F)> {
        let entry = (self.arrivals.first_entry()).filter(|entry| entry.key().0 <= now)?;
        let ((time, _), (receivers, frame)) = entry.remove_entry();
        Some((time, receivers, frame))
    }

    /// Discards the frames that wait for `radio`.
    pub fn clear_radio(&mut self, radio: usize) {
        for (receivers, _) in self.arrivals.values_mut() {
            receivers.remove(radio);
        }
    }

    fn draw_arrival_time(&mut self, end: Duration) -> Duration {
        let width = *self.latency.end() - *self.latency.start();
        let step_index = self.rng.random_range(0..=self.latency_step_count);
        let latency = *self.latency.start() + width * step_index / self.latency_step_count;
        self.find_next_batch(end + latency)
    }

    fn find_next_batch(&self, time: Duration) -> Duration {
        if self.batch_interval.is_zero() {
            return time;
        }
        let nanos = (time + self.batch_phase).as_nanos();
        let wait_nanos = nanos.next_multiple_of(self.batch_interval.as_nanos()) - nanos;
        time + Duration::from_nanos_u128(wait_nanos)
    }
}
