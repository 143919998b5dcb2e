//! Paces a node's frames to the bit rate of an IP radio, which reports nothing of its own queue.
//!
//! The UDP radio, the stand-in and the simulator all use it. Nothing that the node receives
//! affects it, so no other device can slow a node down. See `journal/udp-congestion.md`.

use std::collections::VecDeque;
use std::time::Duration;

use firemesh_types::{Monotonic, RADIO_QUEUE_CAPACITY, RadioProfile};

use super::FlushOutcome;

/// The airtime that may wait in the radio. A burst of up to this much is not delayed, and a
/// wake-up that is late by less leaves the channel no idle time.
const MAX_LEAD: Duration = Duration::from_millis(20);

/// `Tag` is what the radio needs to know of each frame besides its bytes.
pub struct Pacer<Tag> {
    profile: RadioProfile,
    queue: VecDeque<(Vec<u8>, Tag)>,
    refused_frame_count: usize,
    /// When the released frames will have left the air, if no other radio takes airtime.
    idle_at: Monotonic,
}

impl<Tag> Pacer<Tag> {
    pub fn new(profile: RadioProfile) -> Self {
        Self {
            profile,
            queue: VecDeque::new(),
            refused_frame_count: 0,
            idle_at: Monotonic::default(),
        }
    }

    /// Refuses a frame that is too long, or for which the queue has no room.
    pub fn push_frame(&mut self, frame: Vec<u8>, tag: Tag) {
        if self.queue.len() < RADIO_QUEUE_CAPACITY
            && frame.len() <= usize::from(self.profile.max_frame_bytes)
        {
            self.queue.push_back((frame, tag));
        } else {
            self.refuse_frame();
        }
    }

    /// Counts a frame that is never sent in the next [`FlushOutcome`].
    pub fn refuse_frame(&mut self) {
        self.refused_frame_count += 1;
    }

    /// Hands the frames that are due at `now` to `send`.
    pub fn release_frames(
        &mut self,
        now: Monotonic,
        mut send: impl FnMut(Vec<u8>, Tag),
    ) -> FlushOutcome {
        let mut sent_frame_count = std::mem::take(&mut self.refused_frame_count);
        while self.idle_at <= now + MAX_LEAD
            && let Some((frame, tag)) = self.queue.pop_front()
        {
            self.idle_at = self.idle_at.max(now) + self.profile.compute_airtime(frame.len());
            send(frame, tag);
            sent_frame_count += 1;
        }
        FlushOutcome {
            sent_frame_count,
            next_flush: (!self.queue.is_empty()).then(|| self.idle_at.saturating_sub(MAX_LEAD / 2)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_burst_is_not_delayed_and_a_long_one_follows_the_bit_rate() {
        let mut pacer = Pacer::new(RadioProfile {
            bitrate_bps: 800_000,
            frame_overhead_bytes: 480,
            ..RadioProfile::default()
        });
        // Each frame takes 10 ms.
        for index in 0..RADIO_QUEUE_CAPACITY + 3 {
            pacer.push_frame(vec![0; 520], index);
        }
        let (mut next_flush, mut counted_frame_count) = (Some(Monotonic::default()), 0);
        let mut send_times_ms = Vec::new();
        while let Some(now) = next_flush {
            let outcome = pacer.release_frames(now, |_, index| {
                assert_eq!(index, send_times_ms.len());
                send_times_ms.push(now.micros / 1000);
            });
            counted_frame_count += outcome.sent_frame_count;
            next_flush = outcome.next_flush;
        }
        assert_eq!(counted_frame_count, RADIO_QUEUE_CAPACITY + 3);
        assert_eq!(send_times_ms.len(), RADIO_QUEUE_CAPACITY);
        assert_eq!(send_times_ms[..3], [0, 0, 0]);
        for (index, time_ms) in send_times_ms.into_iter().enumerate().skip(3) {
            let air_time_ms = 10 * index as u64;
            assert!((air_time_ms - 20..air_time_ms).contains(&time_ms));
        }
    }
}
