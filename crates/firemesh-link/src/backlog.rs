//! An estimate of the queue in an IP radio, which takes every frame at once and reports no departure.
//!
//! Radios share the air equally, so a queue drains at the channel's rate divided by the number of
//! radios that contend. A node that offers more builds a queue that it cannot see, whose frames are
//! stale when they leave. One that waits for its queue to drain sends fewer and fuller frames.

use crate::parameters::*;

pub struct Backlog {
    /// The airtime of the queued frames at `updated_ms`.
    airtime_ms: f64,
    updated_ms: Ms,
    /// How many times its airtime a frame takes to leave.
    contention: f64,
    /// When a frame last arrived that was too old to use, and when a fresh one did.
    stale_frame_ms: Ms,
    fresh_frame_ms: Ms,
}

impl Default for Backlog {
    fn default() -> Self {
        Self {
            airtime_ms: 0.0,
            updated_ms: NEVER,
            contention: 1.0,
            stale_frame_ms: NEVER,
            fresh_frame_ms: NEVER,
        }
    }
}

impl Backlog {
    /// Anyone can replay stale frames, so they count only while no fresh one arrives.
    pub fn observe_stale_frame(&mut self, now_ms: Ms) {
        self.stale_frame_ms = now_ms;
        if now_ms - self.fresh_frame_ms > RECENT_MS {
            self.drain_queue(now_ms);
            self.contention = SATURATED_CONTENTION;
        }
    }

    /// Returns whether the estimate rests on stale frames alone, which neighbours with an earlier time send too.
    pub fn has_only_stale_frames(&self, now_ms: Ms) -> bool {
        now_ms - self.fresh_frame_ms > RECENT_MS && now_ms - self.stale_frame_ms <= RECENT_MS
    }

    /// Takes what the neighbours' fresh frames show.
    pub fn set_contention(&mut self, now_ms: Ms, contention: f64) {
        self.drain_queue(now_ms);
        (self.contention, self.fresh_frame_ms) = (contention.max(1.0), now_ms);
    }

    /// Call it once in each slot. A silent channel has no queue.
    pub fn decay_contention(&mut self, now_ms: Ms) {
        if now_ms - self.fresh_frame_ms > RECENT_MS / 2 && now_ms - self.stale_frame_ms > RECENT_MS
        {
            self.drain_queue(now_ms);
            self.contention = (self.contention / 4.0).max(1.0);
        }
    }

    /// Returns when the queue is empty, if the contention stays as it is.
    pub fn get_empty_ms(&self) -> Ms {
        self.updated_ms + (self.airtime_ms * self.contention) as Ms
    }

    pub fn add_frame(&mut self, now_ms: Ms, airtime_ms: f64) {
        self.drain_queue(now_ms);
        self.airtime_ms += airtime_ms;
    }

    /// Takes evidence that frames of `airtime_ms` were still queued at `time_ms`, or have been added since.
    pub fn observe_queue(&mut self, now_ms: Ms, time_ms: Ms, airtime_ms: f64) {
        self.drain_queue(now_ms);
        let drained_ms = (now_ms - time_ms) as f64 / self.contention;
        self.airtime_ms = self.airtime_ms.max(airtime_ms - drained_ms);
    }

    fn drain_queue(&mut self, now_ms: Ms) {
        let elapsed_ms = now_ms - std::mem::replace(&mut self.updated_ms, now_ms);
        self.airtime_ms = (self.airtime_ms - elapsed_ms as f64 / self.contention).max(0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many frames of 1 ms a node that always has one hands to its radio in 30 s.
    fn count_frames(contention: Option<f64>, has_stale_frames: bool) -> usize {
        let mut backlog = Backlog::default();
        let try_send = |now_ms: &Ms| {
            contention.inspect(|contention| backlog.set_contention(*now_ms, *contention));
            if has_stale_frames {
                backlog.observe_stale_frame(*now_ms);
            }
            let is_empty = *now_ms >= backlog.get_empty_ms();
            if is_empty {
                backlog.add_frame(*now_ms, 1.0);
            }
            is_empty
        };
        (0..30_000).filter(try_send).count()
    }

    #[test]
    fn a_node_sends_its_equal_share_of_a_full_channel() {
        assert_eq!(count_frames(Some(1.0), false), 30_000);
        assert!((149..=151).contains(&count_frames(Some(200.0), false)));
    }

    #[test]
    fn stale_frames_slow_a_node_only_while_it_hears_no_fresh_one() {
        assert_eq!(count_frames(Some(1.0), true), 30_000);
        assert!((15..25).contains(&count_frames(None, true)));
    }

    /// Returns a backlog of 10 ms of airtime at time 0.
    fn create_backlog(contention: f64) -> Backlog {
        let mut backlog = Backlog::default();
        backlog.set_contention(0, contention);
        backlog.add_frame(0, 10.0);
        backlog
    }

    #[test]
    fn a_new_contention_applies_only_to_the_remaining_airtime() {
        let mut backlog = create_backlog(10.0);
        assert_eq!(backlog.get_empty_ms(), 100);
        backlog.set_contention(50, 2.0);
        assert_eq!(backlog.get_empty_ms(), 60);
        backlog.set_contention(50, 0.0);
        assert_eq!(backlog.get_empty_ms(), 55);
    }

    #[test]
    fn idle_time_gives_no_credit_for_later_frames() {
        let mut backlog = create_backlog(2.0);
        backlog.add_frame(500, 10.0);
        backlog.add_frame(500, 5.0);
        assert_eq!(backlog.get_empty_ms(), 530);
    }

    #[test]
    fn evidence_of_a_queue_is_reduced_by_its_age_and_never_lowers_the_estimate() {
        let mut backlog = create_backlog(4.0);
        backlog.observe_queue(20, 12, 1.0);
        assert_eq!(backlog.get_empty_ms(), 40);
        backlog.observe_queue(20, 12, 30.0);
        assert_eq!(backlog.get_empty_ms(), 12 + 4 * 30);
    }

    #[test]
    fn contention_decays_to_one_only_on_a_silent_channel() {
        let decay_contention = |backlog: &mut Backlog, now_ms| {
            backlog.decay_contention(now_ms);
            backlog.contention
        };
        let mut backlog = create_backlog(8.0);
        assert_eq!(decay_contention(&mut backlog, RECENT_MS / 2), 8.0);
        assert_eq!(decay_contention(&mut backlog, RECENT_MS), 2.0);
        assert_eq!(decay_contention(&mut backlog, 2 * RECENT_MS), 1.0);
        backlog.observe_stale_frame(3 * RECENT_MS);
        assert_eq!(
            decay_contention(&mut backlog, 4 * RECENT_MS),
            SATURATED_CONTENTION
        );
        assert!(decay_contention(&mut backlog, 4 * RECENT_MS + 1) < SATURATED_CONTENTION);
    }
}
