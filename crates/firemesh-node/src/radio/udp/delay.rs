//! Estimates how long a frame waits for the channel, from the send times in neighbours' datagrams.
//!
//! An IP radio does not report its queue. Its neighbours share its channel, so their queueing
//! delay stands for its own. The constants are from `journal/udp-congestion.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use firemesh_types::Monotonic;

use super::cipher::{DelayReport, SendStamp, SenderId};

const MAX_SENDER_COUNT: usize = 4096;
/// A sender's least delay is forgotten after one to two windows, which follows clock drift.
const WINDOW: Duration = Duration::from_secs(15);
/// For a queue that has just formed. The signal is late, so the gain is high, and the decay is
/// short, so that an emptied channel is used again. A relay that is silent for longer than
/// `max_wait` is taken for failed, and elections add to the load.
const BURST_RESPONSE: Response = Response {
    allowance: Duration::from_millis(10),
    gain: 4.0,
    max_wait: Duration::from_millis(250),
    decay_time: Duration::from_millis(40),
};
/// For a queue that has grown all the same, and whose frames are heard too rarely for that decay.
const BACKLOG_RESPONSE: Response = Response {
    allowance: Duration::from_millis(200),
    gain: 0.3,
    max_wait: Duration::from_millis(1000),
    decay_time: Duration::from_millis(2000),
};
/// A backlog shows in this many successive datagrams of a sender, which a stray replay does not.
const BACKLOG_DATAGRAM_COUNT: usize = 3;
/// The delays of this many senders must agree, so that one faulty clock slows no node.
const QUORUM: usize = 2;
const REPORT_LIFETIME: Duration = Duration::from_millis(500);

pub(super) struct WaitEstimator {
    senders: BTreeMap<SenderId, Sender>,
    window_started_at: Monotonic,
    burst_peaks: PeakDetector,
    backlog_peaks: PeakDetector,
    /// The backlog that was heard last, and when.
    pending_report: Option<(DelayReport, Monotonic)>,
}

struct Sender {
    /// On the sender's clock.
    newest_send_time: Duration,
    /// The least arrival time minus send time in the previous window and in the current one.
    min_offsets_micros: [Option<i64>; 2],
    /// Of its last datagrams, newest first.
    delays: [Duration; BACKLOG_DATAGRAM_COUNT],
}

/// How a queueing delay becomes a wait: `gain` times its excess over `allowance`.
struct Response {
    allowance: Duration,
    gain: f64,
    max_wait: Duration,
    /// The time constant of the wait's exponential decay.
    decay_time: Duration,
}

struct PeakDetector {
    response: Response,
    /// The `QUORUM` largest, of different senders, in decreasing order, which the decay preserves.
    peaks: Vec<Peak>,
}

struct Peak {
    sender_id: SenderId,
    wait: Duration,
    measured_at: Monotonic,
}

impl WaitEstimator {
    pub fn new() -> Self {
        Self {
            senders: BTreeMap::new(),
            window_started_at: Monotonic::default(),
            burst_peaks: PeakDetector::new(BURST_RESPONSE),
            backlog_peaks: PeakDetector::new(BACKLOG_RESPONSE),
            pending_report: None,
        }
    }

    /// Takes an authentic datagram that arrived within `arrival`. Each bound is used where it
    /// understates the delay, so that a node that is slow to read sees no congestion.
    /// `own_delay` is what the datagram reports about this node's queue.
    pub fn add_datagram(
        &mut self,
        stamp: SendStamp,
        own_delay: Option<Duration>,
        arrival: Range<Monotonic>,
    ) {
        let now = arrival.end;
        self.advance_window(now);
        if let Some(delays) = self.measure_delays(stamp, arrival) {
            let least_delay = delays.into_iter().min().unwrap_or_default();
            self.burst_peaks.add_delay(now, stamp.sender_id, delays[0]);
            let backlog = least_delay.max(own_delay.unwrap_or_default());
            self.backlog_peaks.add_delay(now, stamp.sender_id, backlog);
            if least_delay > BACKLOG_RESPONSE.allowance {
                self.pending_report = Some((DelayReport::new(stamp.sender_id, least_delay), now));
            }
        }
    }

    /// Returns what the next datagram tells a neighbour about its backlog. Otherwise one sender
    /// could keep its queue, while all who hear it yield and so show it no delay.
    pub fn take_report(&mut self, now: Monotonic) -> Option<DelayReport> {
        let (report, heard_at) = self.pending_report.take()?;
        (now - heard_at < REPORT_LIFETIME).then_some(report)
    }

    pub fn estimate_wait(&self, now: Monotonic) -> Duration {
        (self.burst_peaks.compute_wait(now)).max(self.backlog_peaks.compute_wait(now))
    }

    /// Returns the sender's last one-way delays above its recent minimum, in which the offset
    /// between the clocks cancels. Returns `None` for its first datagram and for a copy.
    fn measure_delays(
        &mut self,
        stamp: SendStamp,
        arrival: Range<Monotonic>,
    ) -> Option<[Duration; BACKLOG_DATAGRAM_COUNT]> {
        let to_offset_micros = |time: Monotonic| time.micros as i64 - stamp.time.as_micros() as i64;
        let offset_micros = to_offset_micros(arrival.end);
        let Some(sender) = self.senders.get_mut(&stamp.sender_id) else {
            if self.senders.len() < MAX_SENDER_COUNT {
                let sender = Sender {
                    newest_send_time: stamp.time,
                    min_offsets_micros: [None, Some(offset_micros)],
                    delays: Default::default(),
                };
                self.senders.insert(stamp.sender_id, sender);
            }
            return None;
        };
        if stamp.time <= sender.newest_send_time {
            return None;
        }
        sender.newest_send_time = stamp.time;
        let current_min_micros = sender.min_offsets_micros[1].get_or_insert(offset_micros);
        *current_min_micros = offset_micros.min(*current_min_micros);
        let min_micros = sender.min_offsets_micros.into_iter().flatten().min()?;
        let delay_micros = (to_offset_micros(arrival.start) - min_micros).max(0);
        sender.delays.rotate_right(1);
        sender.delays[0] = Duration::from_micros(delay_micros as u64);
        Some(sender.delays)
    }

    fn advance_window(&mut self, now: Monotonic) {
        if now - self.window_started_at >= WINDOW {
            self.window_started_at = now;
            self.senders.retain(|_, sender| {
                sender.min_offsets_micros = [sender.min_offsets_micros[1], None];
                sender.min_offsets_micros[0].is_some()
            });
        }
    }
}

impl PeakDetector {
    fn new(response: Response) -> Self {
        Self {
            response,
            peaks: Vec::new(),
        }
    }

    fn add_delay(&mut self, now: Monotonic, sender_id: SenderId, delay: Duration) {
        let response = &self.response;
        let Some(excess) = delay.checked_sub(response.allowance) else {
            return;
        };
        let wait = excess.mul_f64(response.gain).min(response.max_wait);
        let is_larger = |peak: &Peak| response.decay_wait(peak, now) > wait;
        if !(self.peaks.iter()).any(|peak| peak.sender_id == sender_id && is_larger(peak)) {
            self.peaks.retain(|peak| peak.sender_id != sender_id);
            let peak = Peak {
                sender_id,
                wait,
                measured_at: now,
            };
            self.peaks
                .insert(self.peaks.partition_point(is_larger), peak);
            self.peaks.truncate(QUORUM);
        }
    }

    fn compute_wait(&self, now: Monotonic) -> Duration {
        (self.peaks.get(QUORUM - 1))
            .map_or(Duration::ZERO, |peak| self.response.decay_wait(peak, now))
    }
}

impl Response {
    fn decay_wait(&self, peak: &Peak, now: Monotonic) -> Duration {
        let decay_count = (now - peak.measured_at).div_duration_f64(self.decay_time);
        peak.wait.mul_f64((-decay_count).exp())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_ms(time_ms: u64) -> Monotonic {
        Monotonic::from_micros(time_ms * 1000)
    }

    /// The senders' clocks differ from each other's by hours.
    fn add_datagrams(
        estimator: &mut WaitEstimator,
        sender_ids: Range<SenderId>,
        send_ms: u64,
        arrival_ms: Range<u64>,
    ) -> u128 {
        for sender_id in sender_ids {
            let time = Duration::from_millis(send_ms + sender_id % 8 * 3_600_000);
            let arrival = at_ms(arrival_ms.start)..at_ms(arrival_ms.end);
            estimator.add_datagram(SendStamp { sender_id, time }, None, arrival);
        }
        estimator.estimate_wait(at_ms(arrival_ms.end)).as_millis()
    }

    /// Four senders have been heard with the 3 ms of an idle channel.
    fn start_estimator() -> WaitEstimator {
        let mut estimator = WaitEstimator::new();
        assert_eq!(add_datagrams(&mut estimator, 0..4, 0, 3..3), 0);
        estimator
    }

    #[test]
    fn wait_follows_the_second_most_delayed_sender_and_decays() {
        let mut estimator = start_estimator();
        assert_eq!(add_datagrams(&mut estimator, 0..4, 100, 112..112), 0);
        assert_eq!(add_datagrams(&mut estimator, 0..1, 200, 9000..9000), 0);
        assert_eq!(add_datagrams(&mut estimator, 0..1, 300, 9000..9000), 0);
        assert_eq!(add_datagrams(&mut estimator, 1..2, 8967, 9000..9000), 80);
        assert_eq!(add_datagrams(&mut estimator, 2..3, 8977, 9000..9000), 80);
        assert_eq!(add_datagrams(&mut estimator, 3..4, 200, 9000..9000), 250);
        assert_eq!(estimator.estimate_wait(at_ms(9040)).as_millis(), 91);
        assert_eq!(estimator.estimate_wait(at_ms(1 << 40)), Duration::ZERO);
    }

    #[test]
    fn only_successive_long_delays_give_a_lasting_wait() {
        let mut estimator = start_estimator();
        for (send_ms, expected_ms) in [(10, 0), (20, 0), (30, 778)] {
            add_datagrams(&mut estimator, 0..2, send_ms, 9000..9000);
            assert_eq!(
                estimator.estimate_wait(at_ms(9500)).as_millis(),
                expected_ms
            );
        }
    }

    #[test]
    fn backlog_is_reported_once_and_two_reports_slow_its_sender() {
        let mut neighbour = start_estimator();
        for send_ms in [10, 20, 30] {
            assert_eq!(neighbour.take_report(at_ms(2000)), None);
            add_datagrams(&mut neighbour, 0..1, send_ms, 2000..2000);
        }
        let expected = DelayReport::new(0, Duration::from_millis(1967));
        assert_eq!(neighbour.take_report(at_ms(2000)), Some(expected));
        assert_eq!(neighbour.take_report(at_ms(2000)), None);

        let mut sender = start_estimator();
        for (sender_id, is_slowed) in [(1, false), (2, true)] {
            let time = Duration::from_secs(2 + sender_id * 3600);
            let own_delay = expected.get_delay_of(0);
            sender.add_datagram(
                SendStamp { sender_id, time },
                own_delay,
                at_ms(2003)..at_ms(2003),
            );
            assert_eq!(
                sender.estimate_wait(at_ms(2003)) > BURST_RESPONSE.max_wait,
                is_slowed
            );
        }
    }

    #[test]
    fn replays_and_late_reads_are_not_congestion() {
        let mut estimator = start_estimator();
        assert_eq!(add_datagrams(&mut estimator, 0..4, 100, 103..103), 0);
        assert_eq!(add_datagrams(&mut estimator, 0..4, 100, 900..900), 0);
        assert_eq!(add_datagrams(&mut estimator, 0..4, 50, 900..900), 0);
        assert_eq!(add_datagrams(&mut estimator, 0..4, 1000, 990..5000), 0);
    }

    #[test]
    fn clock_step_is_forgotten_after_two_windows() {
        let mut estimator = start_estimator();
        for time_s in 2..40 {
            let time_ms = time_s * 1000;
            let wait_ms = add_datagrams(&mut estimator, 0..4, time_ms - 1000, time_ms..time_ms);
            assert_eq!(wait_ms >= 200, time_s < 30, "{wait_ms} ms at {time_s} s");
        }
    }

    #[test]
    fn sender_table_is_bounded_and_expires() {
        let mut estimator = start_estimator();
        add_datagrams(&mut estimator, 4..10_000, 0, 3..3);
        assert_eq!(estimator.senders.len(), MAX_SENDER_COUNT);
        for time_ms in [15_000, 30_000] {
            add_datagrams(&mut estimator, 0..1, time_ms, time_ms..time_ms);
        }
        assert_eq!(estimator.senders.len(), 1);
    }
}
