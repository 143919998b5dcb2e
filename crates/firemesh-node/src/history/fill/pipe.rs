//! Carries long messages over one backhaul connection, in what the live traffic leaves free.
//!
//! Fragments take the lane of the live bundles, so their round trips show the delay that they cause.
//! The window follows that delay, as in LEDBAT (RFC 6817). The transport repairs losses.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// Fits one packet.
const FRAGMENT_BYTES: usize = 1100;
pub const MAX_FRAME_BYTES: usize = FRAGMENT_BYTES + 16;
const MAX_MESSAGE_BYTES: usize = 512 * 1024;
/// In fragments. The largest leaves a quarter of QUIC's window to live traffic.
const MIN_WINDOW: f64 = 0.1;
pub const MAX_WINDOW: f64 = 44.0;
/// Keeps a fast link at half of the peer's budget for messages.
const MIN_SEND_INTERVAL: Duration = Duration::from_millis(3);
const TARGET_DELAY: Duration = Duration::from_millis(60);
/// The least of this many round trips counts, so that neither jitter nor a loss looks like a queue.
const SAMPLE_COUNT: usize = 4;
/// The least round trip rises by the elapsed time over this, in case the route has become longer.
const AGING_DIVISOR: u32 = 1000;

#[derive(Serialize, Deserialize)]
enum Frame<'a> {
    Fragment {
        number: u64,
        is_last: bool,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// With the microseconds for which the receiver has held it back, which are no sign of a queue.
    Acknowledgement(u64, u32),
}

/// The peer has sent what no honest node does.
#[derive(Debug, PartialEq, Eq)]
pub struct ProtocolError;

pub struct Pipe {
    unsent: VecDeque<(u64, Vec<u8>)>,
    next_number: u64,
    send_times: BTreeMap<u64, Instant>,
    window: f64,
    last_send_time: Option<Instant>,
    min_round_trip: Option<(Duration, Instant)>,
    round_trips: VecDeque<Duration>,
    acknowledgements: Vec<(u64, Instant)>,
    /// The fragments that have overtaken `expected_number`.
    early_fragments: BTreeMap<u64, (bool, Vec<u8>)>,
    expected_number: u64,
    partial_message: Vec<u8>,
}

impl Default for Pipe {
    fn default() -> Self {
        Self {
            unsent: VecDeque::new(),
            next_number: 0,
            send_times: BTreeMap::new(),
            window: 1.0,
            last_send_time: None,
            min_round_trip: None,
            round_trips: VecDeque::new(),
            acknowledgements: Vec::new(),
            early_fragments: BTreeMap::new(),
            expected_number: 0,
            partial_message: Vec::new(),
        }
    }
}

impl Pipe {
    pub fn is_idle(&self) -> bool {
        self.unsent.is_empty()
    }

    pub fn send_message(&mut self, message: &[u8]) {
        let mut fragments = message.chunks(FRAGMENT_BYTES).peekable();
        while let Some(bytes) = fragments.next() {
            let frame = Frame::Fragment {
                number: self.next_number,
                is_last: fragments.peek().is_none(),
                bytes,
            };
            self.unsent.push_back((self.next_number, frame.encode()));
            self.next_number += 1;
        }
    }

    /// Returns the messages that `frame` completes.
    pub fn receive_frame(
        &mut self,
        arrival: Instant,
        frame: &[u8],
    ) -> Result<Vec<Vec<u8>>, ProtocolError> {
        let mut messages = Vec::new();
        match postcard::from_bytes(frame).map_err(|_| ProtocolError)? {
            Frame::Acknowledgement(number, hold_us) => {
                let sent_at = self.send_times.remove(&number).ok_or(ProtocolError)?;
                let hold = Duration::from_micros(hold_us.into());
                self.adjust_window(arrival, (arrival - sent_at).saturating_sub(hold));
            }
            Frame::Fragment {
                number,
                is_last,
                bytes,
            } => {
                // A lost fragment is repaired long before this many have overtaken it.
                let max_lead = (2 * MAX_MESSAGE_BYTES / FRAGMENT_BYTES) as u64;
                if (number.checked_sub(self.expected_number)).is_none_or(|lead| lead > max_lead) {
                    return Err(ProtocolError);
                }
                self.acknowledgements.push((number, arrival));
                (self.early_fragments).insert(number, (is_last, bytes.to_vec()));
                while let Some((is_last, bytes)) =
                    self.early_fragments.remove(&self.expected_number)
                {
                    self.expected_number += 1;
                    self.partial_message.extend(bytes);
                    if self.partial_message.len() > MAX_MESSAGE_BYTES {
                        return Err(ProtocolError);
                    }
                    messages.extend(is_last.then(|| std::mem::take(&mut self.partial_message)));
                }
            }
        }
        Ok(messages)
    }

    /// Returns the frames that are due. `is_congested` says that live traffic alone fills the link.
    pub fn take_frames(&mut self, now: Instant, is_congested: bool) -> Vec<Vec<u8>> {
        let acknowledgements = self.acknowledgements.drain(..);
        let mut frames = Vec::from_iter(acknowledgements.map(|(number, arrival)| {
            let hold_us = (now - arrival).as_micros().try_into().unwrap_or(u32::MAX);
            Frame::Acknowledgement(number, hold_us).encode()
        }));
        if is_congested {
            self.window = MIN_WINDOW;
        } else if self.get_send_time(now).is_some_and(|time| time <= now)
            && let Some((number, frame)) = self.unsent.pop_front()
        {
            self.send_times.insert(number, now);
            self.last_send_time = Some(now);
            frames.push(frame);
        }
        frames
    }

    /// Returns `None` if the next fragment waits for a message or an acknowledgement.
    pub fn get_send_time(&self, now: Instant) -> Option<Instant> {
        if self.unsent.is_empty() || self.send_times.len() as f64 >= self.window {
            return None;
        }
        let round_trip = self.round_trips.iter().min().copied().unwrap_or_default();
        let interval = round_trip.div_f64(self.window).max(MIN_SEND_INTERVAL);
        Some(self.last_send_time.map_or(now, |time| time + interval))
    }

    fn adjust_window(&mut self, now: Instant, round_trip: Duration) {
        if self.round_trips.len() == SAMPLE_COUNT {
            self.round_trips.pop_front();
        }
        self.round_trips.push_back(round_trip);
        let aged = (self.min_round_trip).map(|(min, time)| min + (now - time) / AGING_DIVISOR);
        let min_round_trip = round_trip.min(aged.unwrap_or(round_trip));
        self.min_round_trip = Some((min_round_trip, now));
        let recent = self.round_trips.iter().min().unwrap_or(&round_trip);
        let load = (recent.saturating_sub(min_round_trip)).div_duration_f64(TARGET_DELAY);
        // In each round trip it grows by up to a fragment, or falls to as little as half.
        let change = match load < 1.0 {
            true if self.unsent.is_empty() => 0.0,
            true => (1.0 - load) * self.window.min(1.0),
            false => -(load - 1.0).min(1.0) * self.window / 2.0,
        };
        self.window = (self.window + change / self.window.max(1.0)).clamp(MIN_WINDOW, MAX_WINDOW);
    }
}

impl Frame<'_> {
    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("every sequence has a known length")
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns the share of the spare rate that the pipe gets in five minutes, and the 99th
    /// percentile of the live bundles' queueing delay in ms. They are those of 1,200 units.
    fn simulate_link(bitrate_bps: u64, round_trip_ms: u64, seed: u64) -> (f64, u64) {
        const DURATION_MS: u64 = 300_000;
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let (start, mut pipes) = (Instant::now(), [Pipe::default(), Pipe::default()]);
        let message = Vec::from_iter((0..140_000).map(|_| rng.random::<u8>()));
        let (mut arrivals, mut idle_us) = (BTreeMap::<u64, Vec<(usize, Vec<u8>)>>::new(), 0);
        let (mut delays_ms, mut received_bytes) = (Vec::new(), 0);
        pipes[1].send_message(b"request");
        for now_ms in 0..DURATION_MS {
            let now = start + Duration::from_millis(now_ms);
            let mut transmit_bytes = |length: usize| {
                idle_us =
                    idle_us.max(now_ms * 1000) + (length as u64 + 60) * 8_000_000 / bitrate_bps;
                idle_us / 1000
            };
            if now_ms % 62 == 0 {
                delays_ms.push(transmit_bytes(870) - now_ms);
            }
            for (index, frame) in arrivals.remove(&now_ms).unwrap_or_default() {
                for received in pipes[index].receive_frame(now, &frame).unwrap() {
                    if index == 1 {
                        assert_eq!(received, message);
                        received_bytes += received.len();
                    }
                    pipes[index].send_message([&message, &b"request"[..]][index]);
                }
            }
            for (index, pipe) in pipes.iter_mut().enumerate() {
                for frame in pipe.take_frames(now, false) {
                    let sent_ms = [transmit_bytes(frame.len() * (1 - index)), now_ms][index];
                    let repair_ms = u64::from(rng.random_bool(0.01)) * round_trip_ms;
                    let delay_ms = round_trip_ms / 2 + rng.random_range(1..=30) + repair_ms;
                    (arrivals.entry(sent_ms + delay_ms).or_default()).push((1 - index, frame));
                }
            }
        }
        delays_ms.sort_unstable();
        let spare_bytes = (bitrate_bps / 8 - 930 * 1000 / 62) * DURATION_MS / 1000;
        let share = received_bytes as f64 / spare_bytes as f64;
        (share, delays_ms[delays_ms.len() * 99 / 100])
    }

    #[test]
    fn transfer_uses_spare_rate_and_delays_live_bundles_little() {
        for (bitrate_bps, round_trip_ms) in [(256_000, 600), (1_000_000, 600), (1_000_000, 40)] {
            for seed in 0..3 {
                let (share, delay_ms) = simulate_link(bitrate_bps, round_trip_ms, seed);
                println!("{bitrate_bps} bit/s, {round_trip_ms} ms: {share:.2}, {delay_ms} ms");
                assert!(share > 0.25 && delay_ms < 250);
            }
        }
    }

    #[test]
    fn congested_link_gets_only_acknowledgements() {
        let (now, mut sender, mut receiver) = (Instant::now(), Pipe::default(), Pipe::default());
        sender.send_message(b"request");
        assert!(sender.take_frames(now, true).is_empty());
        let frame = &sender.take_frames(now, false)[0];
        assert_eq!(receiver.receive_frame(now, frame).unwrap(), [b"request"]);
        assert_eq!(receiver.take_frames(now, true).len(), 1);
        assert_eq!(receiver.receive_frame(now, frame), Err(ProtocolError));
    }
}
