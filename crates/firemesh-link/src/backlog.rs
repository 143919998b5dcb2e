//! An estimate of the queue in an IP radio, which takes every frame at once and reports no departure.
//!
//! Senders take turns on air, so a queued frame leaves about once per access delay. A node that
//! offers more builds a queue that it cannot see, whose frames are stale when they leave.

use crate::parameters::*;

pub struct Backlog {
    /// When the estimated queue is empty.
    empty_ms: Ms,
    /// When a frame last arrived that was too old to use.
    stale_frame_ms: Ms,
}

impl Default for Backlog {
    fn default() -> Self {
        Self {
            empty_ms: NEVER,
            stale_frame_ms: NEVER,
        }
    }
}

impl Backlog {
    pub fn observe_stale_frame(&mut self, now_ms: Ms) {
        self.stale_frame_ms = now_ms;
    }

    /// Returns when the queue has room for another frame.
    pub fn get_ready_ms(&self) -> Ms {
        self.empty_ms - MAX_IP_BACKLOG_MS
    }

    /// `delay_ms` is the delay of the neighbours' fresh broadcasts, the last of which came at `heard_ms`.
    pub fn add_frame(&mut self, now_ms: Ms, delay_ms: Ms, heard_ms: Ms) {
        // Anyone can replay stale frames, so they count only while no fresh one arrives.
        let is_saturated =
            now_ms - self.stale_frame_ms < RECENT_MS && now_ms - heard_ms > RECENT_MS;
        let service_ms = if is_saturated {
            SATURATED_SERVICE_MS
        } else {
            (delay_ms - IDLE_DELAY_MS).max(0) * SERVICE_DELAY_COUNT
        };
        self.empty_ms = self.empty_ms.max(now_ms) + service_ms;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many frames a node that always has one hands to its radio in 30 s.
    fn count_frames(delay_ms: Ms, has_stale_frames: bool, has_fresh_frames: bool) -> usize {
        let mut backlog = Backlog::default();
        let try_send = |now_ms: &Ms| {
            if has_stale_frames {
                backlog.observe_stale_frame(*now_ms);
            }
            let has_room = *now_ms >= backlog.get_ready_ms();
            if has_room {
                backlog.add_frame(
                    *now_ms,
                    delay_ms,
                    if has_fresh_frames { *now_ms } else { NEVER },
                );
            }
            has_room
        };
        (0..30_000).filter(try_send).count()
    }

    #[test]
    fn a_node_sends_less_than_one_frame_per_access_delay_on_a_full_channel() {
        assert_eq!(count_frames(IDLE_DELAY_MS, false, true), 30_000);
        assert!((50..30_000 / 200).contains(&count_frames(200, false, true)));
    }

    #[test]
    fn stale_frames_slow_a_node_only_while_it_hears_no_fresh_one() {
        assert_eq!(count_frames(0, true, true), 30_000);
        assert!((15..25).contains(&count_frames(0, true, false)));
    }
}
