//! The order in which frames go to the radio, and which of them it has sent.
//!
//! Radios share airtime equally, so a hundred backlogged relays delay every frame by 100 ms. While
//! the node yields, its ordinary frames wait here instead, in proportion to the radio's own delay.
//! Their senders see a full channel, and urgent frames see a nearly idle one.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_types::{FrameType, Monotonic};

use super::context::ms;
use firemesh_proto::Output;

/// A frame that the radio has not reported after this long is presumed sent.
const SEND_TIMEOUT: Duration = ms(2000);
/// A wait for airtime up to this long causes no pause.
const FREE_DELAY: Duration = ms(3);
/// A frame of this length is followed by a pause as long as the rest of the mean wait.
const BYTES_PER_DELAY: f64 = 24.0;
const FRAME_OVERHEAD_BYTES: usize = 16;
/// Four radios that flood with the longest frames cause about this wait at 2.5 Mbit/s.
const PROMPT_DELAY: Duration = ms(16);
const MIN_DELAYED_COUNT: u8 = 3;
const MAX_PAUSE: Duration = ms(600);

/// A frame's position in the order of sending.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ticket(u64);

#[derive(Default)]
pub struct SendQueue {
    pub is_yielding: bool,
    /// Each sender waits for its last frame before it queues another, which bounds both queues.
    deferred: VecDeque<(Vec<u8>, FrameType)>,
    /// When each frame went to the radio, and its length unless it is urgent.
    in_radio: VecDeque<(Monotonic, Option<usize>)>,
    queued_count: u64,
    sent_count: u64,
    moved_at: Monotonic,
    mean_delay: Duration,
    paused_until: Monotonic,
    /// How many of the last frames in a row waited longer than `PROMPT_DELAY`.
    delayed_count: u8,
}

impl SendQueue {
    pub fn push_frame(
        &mut self,
        now: Monotonic,
        frame: Vec<u8>,
        frame_type: FrameType,
        outputs: &mut Vec<Output>,
    ) -> Ticket {
        self.deferred.push_back((frame, frame_type));
        self.queued_count += 1;
        // A record may be meant for the fallback window, which is short.
        if !self.is_yielding || frame_type == FrameType::Record {
            while self.release_frame(now, outputs) {}
        }
        Ticket(self.queued_count)
    }

    pub fn push_urgent_frame(
        &mut self,
        now: Monotonic,
        frame: Vec<u8>,
        frame_type: FrameType,
        outputs: &mut Vec<Output>,
    ) {
        self.note_handover(now, None);
        outputs.push(Output::Transmit { frame, frame_type });
    }

    pub fn is_sent(&self, ticket: Ticket) -> bool {
        ticket.0 <= self.sent_count
    }

    /// Returns whether many radios are backlogged, in range or not.
    pub fn is_channel_full(&self) -> bool {
        self.delayed_count >= MIN_DELAYED_COUNT
    }

    pub fn has_urgent_frame(&self) -> bool {
        self.in_radio.iter().any(|(_, length)| length.is_none())
    }

    pub fn count_sent_frames(&mut self, now: Monotonic, frame_count: usize) {
        self.moved_at = now;
        for (queued_at, length) in self.in_radio.drain(..frame_count.min(self.in_radio.len())) {
            self.mean_delay = (self.mean_delay * 3 + (now - queued_at)) / 4;
            let is_delayed = now - queued_at > PROMPT_DELAY;
            self.delayed_count = if is_delayed {
                self.delayed_count.saturating_add(1)
            } else {
                0
            };
            if let Some(length) = length {
                self.sent_count += 1;
                let factor = (length + FRAME_OVERHEAD_BYTES) as f64 / BYTES_PER_DELAY;
                let pause = self.mean_delay.saturating_sub(FREE_DELAY).mul_f64(factor);
                self.paused_until = now + pause.min(MAX_PAUSE);
            }
        }
    }

    pub fn expire_frames(&mut self, now: Monotonic) {
        if now - self.moved_at > SEND_TIMEOUT {
            self.in_radio.clear();
            self.sent_count = self.queued_count - self.deferred.len() as u64;
        }
    }

    /// Hands the radio the deferred frames that are due. Returns when the next one is.
    pub fn poll(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> Option<Monotonic> {
        while !self.is_yielding || self.in_radio.is_empty() && now >= self.paused_until {
            if !self.release_frame(now, outputs) {
                break;
            }
        }
        (self.in_radio.is_empty() && !self.deferred.is_empty()).then_some(self.paused_until)
    }

    /// Returns whether there was a frame.
    fn release_frame(&mut self, now: Monotonic, outputs: &mut Vec<Output>) -> bool {
        let Some((frame, frame_type)) = self.deferred.pop_front() else {
            return false;
        };
        self.note_handover(now, Some(frame.len()));
        outputs.push(Output::Transmit { frame, frame_type });
        true
    }

    fn note_handover(&mut self, now: Monotonic, length: Option<usize>) {
        if self.in_radio.is_empty() {
            self.moved_at = now;
        }
        self.in_radio.push_back((now, length));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FRAME_BYTES: usize = 240;

    fn to_time(milliseconds: u64) -> Monotonic {
        Monotonic::default() + ms(milliseconds)
    }

    /// Returns a yielding queue that holds one frame, after one that waited `delay_ms` for airtime.
    fn make_queue(delay_ms: u64) -> (SendQueue, Ticket) {
        let mut queue = SendQueue {
            is_yielding: true,
            mean_delay: ms(delay_ms),
            ..SendQueue::default()
        };
        let mut outputs = Vec::new();
        let [first, second] = [(); 2].map(|_| {
            queue.push_frame(
                to_time(0),
                vec![0; FRAME_BYTES],
                FrameType::Relay,
                &mut outputs,
            )
        });
        queue.poll(to_time(0), &mut outputs);
        assert_eq!(outputs.len(), 1);
        queue.count_sent_frames(to_time(delay_ms), 1);
        assert!(queue.is_sent(first) && !queue.is_sent(second));
        (queue, second)
    }

    #[test]
    fn only_a_busy_channel_delays_the_next_frame() {
        for (delay_ms, expected_count) in [(2, 1), (20, 0)] {
            let ((mut queue, _), mut outputs) = (make_queue(delay_ms), Vec::new());
            let due = queue.poll(to_time(delay_ms), &mut outputs);
            assert_eq!(outputs.len(), expected_count);
            queue.poll(due.unwrap_or_default(), &mut outputs);
            assert_eq!(outputs.len(), 1);
        }
    }

    #[test]
    fn an_urgent_frame_overtakes_and_settles_no_ticket() {
        let ((mut queue, ticket), mut outputs) = (make_queue(20), Vec::new());
        queue.push_urgent_frame(to_time(21), vec![1], FrameType::Uplink, &mut outputs);
        assert!(matches!(&outputs[..], [Output::Transmit { frame, .. }] if frame == &[1]));
        queue.count_sent_frames(to_time(22), 1);
        assert!(!queue.is_sent(ticket) && !queue.has_urgent_frame());
    }

    #[test]
    fn the_end_of_yielding_releases_the_deferred_frames() {
        let ((mut queue, ticket), mut outputs) = (make_queue(20), Vec::new());
        queue.is_yielding = false;
        assert_eq!(queue.poll(to_time(21), &mut outputs), None);
        queue.count_sent_frames(to_time(22), outputs.len());
        assert!(queue.is_sent(ticket));
    }
}
